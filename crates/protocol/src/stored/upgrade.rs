//! What has changed since each released format, beyond fields that have come or gone.

mod stamps;

use ciborium::Value;

/// Turns a value of the type that had this `name` in a released `format` into one of today's. It is given each
/// value after those within it.
pub(super) fn to_today(format: u32, name: &str, value: &mut Value) {
    if format <= 9 {
        from_format_9(name, value);
    }
    if format <= 11
        && name == "SavedPhase"
        && let Some(only) = field(value, "entry").cloned()
    {
        set(value, "entries", Value::Array(vec![only]));
    }
}

fn from_format_9(name: &str, value: &mut Value) {
    if name == "Setting" {
        // These named logstep's own code, and barred every other build from the work.
        let codes = ["evidence", "cram", "joint", "stream", "python", "Python module"];
        let names = codes.map(|code| Value::Text(format!("the build's {code} digest")));
        let is_maker = field(value, "name").is_some_and(|name| names.contains(name));
        set(value, "is_maker", is_maker.into());
    }
    if name == "Halt"
        && let Some(cause) = field(value, "Disputed").and_then(|it| field(it, "cause")).cloned()
    {
        *value = Value::Map(vec![("Failed".into(), cause)]);
    }
    if name == "Trial" && field(value, "List").is_some() {
        *value = "Plan".into();
    }
    if ["Launch", "Dependencies"].contains(&name) {
        set_guesses_apart(value);
    }
    if name == "Dependencies" {
        give_a_campaign_its_third_stage(value);
        stamps::of_inputs(value);
    }
    if name == "Item" {
        stamps::of_item(value);
    }
}

/// `call` had two stages, and its groups had no names. The pairs that it saved for the last stage hold
/// what is now each sample's artefact, so they stay as they are, and feed a new stage before the last.
fn give_a_campaign_its_third_stage(dependencies: &mut Value) -> Option<()> {
    let is_named =
        |it: &mut Value, name: &str| field(it, "name").is_some_and(|it| it.as_text() == Some(name));
    let inputs = field(dependencies, "inputs")?.as_array_mut()?;
    // Only a campaign had this input.
    inputs.extract_if(.., |it| is_named(it, "the number of samples, rounded up,")).next()?;
    for setting in field(dependencies, "settings")?.as_array_mut()? {
        if is_named(setting, "--par") {
            set(setting, "last_reduce_only", true.into());
        }
    }
    let shape = field(dependencies, "shape")?;
    set(shape, "stages", 3.into());
    set(shape, "own_stages", 1.into());
    Some(())
}

/// What `stream` had found by searching its commands was among the settings. Today it watches them.
fn set_guesses_apart(value: &mut Value) {
    let is_guess = |setting: &mut Value| {
        let starts = ["the script ", "the variable $", "the exported functions "];
        let name = field(setting, "name").and_then(|name| name.as_text());
        name.is_some_and(|name| starts.iter().any(|start| name.starts_with(start)))
            || field(setting, "binding").is_some_and(|it| it.as_text() != Some("Strict"))
    };
    let Some(Value::Array(settings)) = field(value, "settings") else { return };
    let guesses = settings.extract_if(.., is_guess).collect();
    set(value, "guesses", Value::Array(guesses));
}

fn field<'v>(value: &'v mut Value, name: &str) -> Option<&'v mut Value> {
    let mut fields = value.as_map_mut()?.iter_mut();
    fields.find(|(key, _)| key.as_text() == Some(name)).map(|(_, value)| value)
}

/// Gives a structure a field, in the place of any that has that name.
fn set(value: &mut Value, name: &str, new: Value) {
    if let Value::Map(fields) = value {
        fields.retain(|(key, _)| key.as_text() != Some(name));
        fields.push((name.into(), new));
    }
}
