//! Finds the functions that a command gets from its environment, so that they are rewritten with it.

use std::{
    env,
    process::{Command, Stdio},
    sync::LazyLock,
};

use anyhow::{Context as _, Result, anyhow, ensure};

use super::{Surroundings, late::with_own_name, quoted, rewrite, syntax::Script, with_plain_end};
use crate::scripts::mentions;

/// Defines those that a command may call.
pub fn inherited_functions(command: &str) -> Result<String> {
    Ok(called_by(command, &[])?.into_iter().map(|(_, definition)| definition).collect())
}

/// The name and definition of each that a text may call, but for the `defined`.
pub(super) fn called_by(text: &str, defined: &[String]) -> Result<Vec<(String, String)>> {
    let (mut names, mut found) = (defined.to_vec(), Vec::new());
    let mut words = Script::parse(&with_plain_end(text))?.plain_words;
    // A variable may as well hold a message. These come last, and so does all that they call.
    let mut guesses = first_words_of_variables(text);
    while let (is_guess, Some(word)) = (words.is_empty(), words.pop().or_else(|| guesses.pop())) {
        if names.contains(&word) {
            continue;
        }
        let (definition, calls) = match checked_definition(&word) {
            Ok(Some(function)) => function,
            Ok(None) => continue,
            Err(_) if is_guess => (barred(&word), Vec::new()),
            Err(refusal) => {
                let whose = "which it gets from the environment";
                return Err(refusal.context(format!("it calls the function `{word}`, {whose}")));
            }
        };
        (if is_guess { &mut guesses } else { &mut words }).extend(calls);
        guesses.extend(first_words_of_variables(&definition));
        names.push(word.clone());
        found.push((word, definition));
    }
    Ok(found)
}

/// A function's definition and its words. It is an error if it cannot be rewritten.
fn checked_definition(name: &str) -> Result<Option<(String, Vec<String>)>> {
    let Some(definition) = definition(name)? else { return Ok(None) };
    ensure!(!definition.contains(char::REPLACEMENT_CHARACTER), "it is not UTF-8");
    let script = Script::parse(&definition)?;
    rewrite(&definition, &script, Surroundings::default())?;
    Ok(Some((definition, script.plain_words)))
}

/// A definition that fails the attempt if it is called.
fn barred(name: &str) -> String {
    let why =
        format!("logstep cannot check the function `{name}`. Write out its name to learn why");
    format!("{name} () {{ echo {} >&197; _ls_fail 1; }}\n", quoted(&why))
}

/// The first word of each variable that a text gets from the environment.
fn first_words_of_variables(text: &str) -> Vec<String> {
    let values = mentions::variables(text).into_iter().flat_map(env::var);
    values.filter_map(|value| value.split_whitespace().next().map(str::to_owned)).collect()
}

/// Fails an attempt in which `$BASH_ENV` has defined one of a command's functions otherwise than at
/// planning, since the planned definition is about to replace it.
pub(super) fn guards(command: &str) -> Result<String> {
    let mut guards = String::new();
    for (name, _) in called_by(command, &[])? {
        let Some(function) = at_start(&name)? else { continue };
        let why = quoted(&format!(
            "$BASH_ENV defines `{name}` otherwise on this host or for this task. Unset BASH_ENV, \
             and `source` that file in the command"
        ));
        guards += &format!("{} || {{ echo {why} >&197; _ls_fail 1; }}; ", function.condition());
    }
    Ok(guards)
}

/// What [`guards`] would test, with an `&&` after each.
pub(super) fn conditions(text: &str) -> Result<String> {
    let mut conditions = String::new();
    for (name, _) in called_by(text, &[])? {
        conditions.extend(at_start(&name)?.map(|function| function.condition() + " && "));
    }
    Ok(conditions)
}

fn at_start(name: &str) -> Result<Option<&'static Function>> {
    static AT_START: LazyLock<Result<Vec<Function>>> = LazyLock::new(defined_at_start);
    let all = AT_START.as_ref().map_err(|error| anyhow!("{error:#}"))?;
    Ok(all.iter().find(|function| function.name == name))
}

fn definition(name: &str) -> Result<Option<String>> {
    // Bash reads that file after the exported functions, so it has the last word.
    match at_start(name)? {
        Some(Function { definition, file, .. }) => with_own_name(definition, file).map(Some),
        None => Ok(env::var_os(format!("BASH_FUNC_{name}%%"))
            .map(|body| format!("{name} {}\n", body.display()))),
    }
}

struct Function {
    name: String,
    file: String,
    definition: String,
}

impl Function {
    /// Holds in a shell that has this very definition.
    fn condition(&self) -> String {
        let (name, planned) = (quoted(&self.name), quoted(self.definition.trim_end()));
        format!("[[ $(declare -f {name}) == {planned} ]]")
    }
}

/// The functions that the file `$BASH_ENV` defines, which bash reads before any command.
fn defined_at_start() -> Result<Vec<Function>> {
    // Amid whatever that file and its traps print: `NAME LINE FILE` and the definition, for each function.
    const LIST: &str = r#"set +e; IFS=$'\n'; shopt -s extdebug; set -f
        for f in $(compgen -A function); do printf '\0'; declare -F "$f"; declare -f "$f"; done
        printf '\0'"#;
    if env::var_os("BASH_ENV").is_none() {
        return Ok(Vec::new());
    }
    let said = Command::new("bash").args(["--norc", "-c", LIST]).stdin(Stdio::null()).output();
    let said = said.context("cannot run bash")?;
    ensure!(said.status.code().is_some(), "bash was killed as it read $BASH_ENV");
    let function = |text: &str| {
        let (place, definition) = text.split_once('\n')?;
        let mut fields = place.splitn(3, ' ');
        let (name, line, file) = (fields.next()?, fields.next()?, fields.next()?);
        // An exported one is at line 0.
        let [name, file, definition] = [name, file, definition].map(str::to_owned);
        (line != "0").then_some(Function { name, file, definition })
    };
    let said = String::from_utf8_lossy(&said.stdout);
    let listed = said.rsplit_once('\0').map_or("", |(listed, _)| listed);
    Ok(listed.split('\0').skip(1).filter_map(function).collect())
}
