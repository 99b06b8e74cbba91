//! What a command may not do, since it would hide a failure or mean something else once rewritten.
//! Each refusal says what to write instead.

use anyhow::{Result, bail, ensure};

use super::{
    Surroundings,
    syntax::{Command, Form, Kind, unquoted},
};

const USE_A_SCRIPT: &str = "move that part to a script of your own, which starts with \
                            `#!/bin/bash` and `set -eo pipefail`";

/// Looks at the text of a whole command.
pub fn variables(text: &str) -> Result<()> {
    ensure!(
        !text.contains("PIPESTATUS"),
        "it uses PIPESTATUS. Leave that out, since logstep checks every stage. To let one fail, \
         write `{{ STAGE || true; }}`"
    );
    ensure!(!text.contains("BASH_SUBSHELL"), "it uses BASH_SUBSHELL. Use $BASHPID");
    let takes_ours = text.contains("exec 197>") || text.contains("exec 197<");
    ensure!(!takes_ours, "logstep needs descriptor 197. Use another");
    Ok(())
}

/// Looks at the words of a simple command.
pub fn command(words: &[&str], surroundings: Surroundings) -> Result<()> {
    let words: Vec<_> = without_prefixes(words).iter().map(|word| unquoted(word)).collect();
    let Some((name, arguments)) = words.split_first() else { return Ok(()) };
    let has = |word: &str| arguments.iter().any(|it| it == word);
    let has_flag = |flag| {
        let mut flags = arguments.iter().take_while(|it| *it != "--");
        flags.any(|it| it.starts_with('-') && it.contains(flag) && !it.contains('$'))
    };
    let mentions = |word: &str| surroundings.words.iter().any(|it| it == word);
    let what = match name.as_str() {
        "shopt" if has("expand_aliases") && has_flag('s') => "an alias",
        "jobs" => "`jobs`",
        "shopt" if has("lastpipe") => "`lastpipe`",
        "set" if has_flag('m') || has("monitor") => "job control",
        "set" if (has_flag('E') || has("errtrace")) && mentions("ERR") => {
            "`set -E` with an ERR trap"
        }
        "trap" if has("DEBUG") || has("RETURN") || has("CHLD") || has("SIGCHLD") => "that trap",
        _ => return Ok(()),
    };
    bail!("{what} would work otherwise under logstep's checks. Leave it out, or {USE_A_SCRIPT}")
}

/// Looks at a simple command that has so many `loops` around it, in the same shell.
pub fn jump(words: &[&str], loops: usize) -> Result<()> {
    let [name @ ("break" | "continue"), rest @ ..] = words else { return Ok(()) };
    ensure!(
        rest.first().and_then(|levels| levels.parse().ok()).unwrap_or(1) <= loops,
        "`{name}` cannot leave a pipeline's stage, a substitution or a function. Use `exit` or `return`"
    );
    Ok(())
}

/// Looks at a background job. `stages` is empty unless it is just one pipeline.
pub fn background(
    text: &str,
    stages: &[Command],
    has_plain_stdin: bool,
    surroundings: Surroundings,
) -> Result<()> {
    let is_killer = |word: &str| ["kill", "pkill", "killall"].contains(&word);
    let in_word = |word: &String| word.split([' ', ';']).next().is_some_and(is_killer);
    let in_trap = text.lines().any(|line| line.contains("trap ") && line.contains("kill "));
    ensure!(
        !surroundings.words.iter().any(in_word) && !in_trap,
        "it has a background job and uses `kill`, so logstep could not tell a failure of that job \
         from its planned end. Use `timeout`, or {USE_A_SCRIPT}"
    );
    let redirects_stdin = |stage: &Command| stage.redirections.iter().any(|it| it.is_of_stdin);
    ensure!(
        has_plain_stdin || stages.first().is_some_and(redirects_stdin),
        "a background job within a pipeline, a function, a substitution or another job must say \
         what it reads. Write `{{ JOB; }} </dev/null &`, or `{{ JOB; }} <&0 &`"
    );
    for stage in stages.iter().filter(|stage| !stage.redirections.is_empty()) {
        // Bash expands a simple command's words before it redirects, and the watcher after.
        let Kind::Simple(words) = &stage.kind else { continue };
        let is_redirected = |at| stage.redirections.iter().any(|it| it.span.contains(at));
        let mut early = stage.substitutions.iter().filter(|it| !is_redirected(&it.inside.start));
        ensure!(
            !words.is_empty()
                && !early.any(|it| it.form == Form::Consumer || redirects_stdin(stage)),
            "a background job has both a substitution and a redirection. Write `{{ JOB; }} &`, \
             with the redirection outside the braces unless the substitution must not see it"
        );
    }
    Ok(())
}

/// If this sets a trap, its words from the one that the trap is to run.
pub fn handler_of_trap<'a>(words: &'a [&'a str]) -> Result<Option<&'a [&'a str]>> {
    let rest = match without_prefixes(words) {
        ["trap", "--", rest @ ..] | ["trap", rest @ ..] if rest.len() > 1 => rest,
        _ => return Ok(None),
    };
    let handler = unquoted(rest[0]);
    let runs_nothing = handler.is_empty() || handler.starts_with('-');
    Ok((!runs_nothing).then_some(rest))
}

/// Looks at a trap's text that is expanded before it is read as a command.
pub fn expanded_handler(word: &str) -> Result<()> {
    ensure!(
        !word.contains(['|', '&', ';', '(', '`', '\n']) && !unquoted(word).starts_with('$'),
        "logstep cannot see what the trap {word} will run. Put it in single quotes, or in a function"
    );
    command(&unquoted(word).split(' ').collect::<Vec<_>>(), Surroundings::default())
}

/// Looks at a text that a function of ours is to run, which has its own arguments and variables.
pub fn hidden_text(text: &str, words: &[String]) -> Result<()> {
    let is_argument = |rest: &str| {
        rest.trim_start_matches('{').starts_with(|c: char| c.is_ascii_digit() || "@*#".contains(c))
    };
    let scoped = ["declare", "getopts", "local", "return", "set", "shift", "typeset"];
    ensure!(
        !text.split('$').skip(1).any(is_argument)
            && !words.iter().any(|it| scoped.contains(&&**it)),
        "the command does not show this `eval` or `source`. Write it out, not as a variable"
    );
    Ok(())
}

/// Looks at a command that may print a function, and so its checks.
pub fn listing(text: &str, command: &Command, surroundings: Surroundings) -> Result<()> {
    let Kind::Simple(words) = &command.kind else { return Ok(()) };
    let words: Vec<_> = words.iter().map(|word| &text[word.clone()]).collect();
    // Red Hat's exported `which` lists them all, to look for its operand among their names.
    if surroundings.is_late && words.len() == 2 {
        return Ok(());
    }
    let mut redirections = command.redirections.iter().map(|it| &text[it.span.clone()]);
    ensure!(
        !matches!(without_prefixes(&words), ["declare" | "typeset", rest @ ..] if rest.contains(&"-f"))
            || redirections.any(|it| it.starts_with(['>', '&']) && it.ends_with("/dev/null")),
        "`declare -f` would print logstep's checks. Use `export -f`, or {USE_A_SCRIPT}"
    );
    Ok(())
}

pub fn without_prefixes<'a>(mut words: &'a [&'a str]) -> &'a [&'a str] {
    while let ["command", "-p" | "--", rest @ ..] | ["builtin" | "command", rest @ ..] = words {
        words = rest;
    }
    words
}
