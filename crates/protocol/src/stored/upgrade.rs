//! What has changed since each released format, beyond fields that have come or gone.

use ciborium::Value;

/// Turns a value of the type that had this `name` in format 9 into one of today's.
pub(super) fn from_format_9(name: &str, value: &mut Value) {
    if name == "Setting" {
        // These named logstep's own code, and barred every other build from the work.
        let codes = ["joint", "stream", "python", "Python module"];
        let names = codes.map(|code| Value::Text(format!("the build's {code} digest")));
        let is_maker = field(value, "name").is_some_and(|name| names.contains(name));
        set(value, "is_maker", is_maker.into());
    }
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
