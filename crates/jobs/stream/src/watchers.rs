//! Rewrites a command so that no failure in it goes unseen, or refuses it.
//!
//! Which statuses the command deals with is decided here, from its text. Two things are put in, and
//! both keep `$?`, `$_`, `set -e` and the line numbers as they were. `stages.bash` has the functions.
//!
//! - A *check* follows each pipeline and each program: `a` becomes `{ a; _ls_after ...; }`.
//! - A *watcher* waits for each part whose status the shell would drop: a pipeline's stage, a
//!   substitution or a background job. `a` becomes `( _ls_watch ...; ( a ); _ls_judge )`.
//!
//! What could see either is refused. What `eval` and `source` run is rewritten when they run it.
//! Bash has endless other ways to run text. A failure in those is caught by `reaper.c`.

mod inherited;
mod late;
mod refusals;
mod syntax;

use std::{
    io::Write,
    process::{self, Stdio},
};

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};

use self::syntax::{
    Command, Form, Kind, List, Pipeline, Role, Script, Span, Statement, Substitution,
};
pub use self::{inherited::inherited_functions, late::Request};

/// They start no program, so no check need slow them down.
const BUILTINS: [&str; 19] = [
    ":", "[", "break", "cd", "continue", "declare", "echo", "exit", "export", "false", "local",
    "printf", "read", "return", "set", "shift", "test", "trap", "true",
];

/// Their status is 1 for "no", and 2 for an error.
const QUESTIONS: [&str; 5] = ["cmp", "diff", "egrep", "fgrep", "grep"];

/// These may start a program, or take an assignment in front amiss.
const OTHER_BUILTINS: [&str; 6] = ["builtin", "command", "exec", "readonly", "typeset", "unset"];

/// Follows a call of ours. It keeps a status that is passed on from setting off `set -e` or a trap.
const QUIETLY: &str = r#"&& : "$_""#;

/// Starts the subshell that a watcher waits for.
const SUBSHELL: &str = r#"( _ls_restore "${_ls_watched[4]}" && : "$_"; "#;

/// A function that is exported takes its checks along to another shell.
const EXPORTS: &str = "export -f _ls_fail _ls_had_enough _ls_was_killed _ls_after _ls_watch \
                       _ls_judge _ls_restore _ls_return _ls_read _ls_ask; : \"$_ls_found\"; ";

/// A user's command.
#[derive(Default, Serialize, Deserialize)]
pub struct Watched {
    pub given: String,
    /// The definitions of the functions that it gets from the environment.
    pub inherited: String,
    /// What bash is to run.
    pub rewritten: String,
}

impl Watched {
    pub fn new(given: &str) -> Result<Self> {
        check_syntax(given)?;
        let inherited = inherited_functions(given)?;
        let text = inherited.clone() + &with_plain_end(given);
        let script = Script::parse(&text)?;
        let surroundings = Surroundings::of(&script);
        let has_functions = surroundings.has_late_text || !script.functions.is_empty();
        let exports = if has_functions { EXPORTS } else { "" };
        let rewritten =
            inherited::guards(given)? + exports + &rewrite(&text, &script, surroundings)?;
        check_syntax(&rewritten).context("logstep cannot follow it. Move it to a script")?;
        Ok(Self { given: given.to_owned(), inherited, rewritten })
    }
}

/// A backslash that ends a text stands for itself, but would not if a check followed.
fn with_plain_end(text: &str) -> String {
    let backslashes = text.len() - text.trim_end_matches('\\').len();
    text.to_owned() + if backslashes % 2 == 1 { "\\" } else { "" }
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', r"'\''"))
}

fn check_syntax(text: &str) -> Result<()> {
    // The text may be too long for an argument.
    let mut bash = process::Command::new("bash");
    bash.args(["-O", "extglob", "-n"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut bash = bash.spawn().context("cannot run bash")?;
    // It stops reading at the first error, which it then reports.
    let _ = bash.stdin.take().map(|mut stdin| stdin.write_all(text.as_bytes()));
    let said = bash.wait_with_output().context("cannot run bash")?;
    ensure!(said.status.success(), "{}", String::from_utf8_lossy(&said.stderr).trim_end());
    Ok(())
}

fn rewrite(text: &str, script: &Script, surroundings: Surroundings) -> Result<String> {
    let top = Place { status: Status::Unchecked, has_plain_stdin: true, loops: 0 };
    Rewriter { text, surroundings, edits: Vec::new(), barred: Vec::new() }.script(script, top)
}

/// What is known of the whole command, also while a trap of its is rewritten.
#[derive(Clone, Copy, Default)]
struct Surroundings<'a> {
    functions: &'a [String],
    words: &'a [String],
    /// It has an `eval` or a `source`, which may define any function.
    has_late_text: bool,
    /// The command is running already.
    is_late: bool,
}

impl<'a> Surroundings<'a> {
    fn of(script: &'a Script) -> Self {
        let has_late_text = script.plain_words.iter().any(|word| late::RUNNERS.contains(&&**word));
        Self {
            functions: &script.functions,
            words: &script.plain_words,
            has_late_text,
            is_late: false,
        }
    }
}

/// What becomes of a command's status.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// Nothing deals with a failure.
    Unchecked,
    /// An `if`, `while`, `until`, `!` or `||` does.
    Tested,
    /// It is a function's, so it depends on the call, which says so in `$_ls_tested`.
    Returned,
    /// An `&&` follows. That deals with the "no" of a question such as `grep -q`, and with no failure.
    Asked,
    /// An `&&` follows, at the end of a function.
    AskedAndReturned,
}

/// Where a command stands.
#[derive(Clone, Copy)]
struct Place {
    status: Status,
    /// No watcher can be above it. Otherwise bash may judge differently whether a background job
    /// gets the shell's input or `/dev/null`.
    has_plain_stdin: bool,
    /// How many loops are around it within the nearest watcher.
    loops: usize,
}

impl Status {
    /// For the functions of `stages.bash`.
    fn argument(self) -> &'static str {
        match self {
            Self::Unchecked => "''",
            Self::Tested => "tested",
            Self::Returned => r#""${_ls_tested-}""#,
            Self::Asked => "asked",
            Self::AskedAndReturned => r#""${_ls_tested:-asked}""#,
        }
    }

    /// That of a pipeline to the left of `&&`, in a statement that has this one.
    fn before_and(self) -> Self {
        match self {
            Self::Unchecked | Self::Asked => Self::Asked,
            Self::Tested => Self::Tested,
            Self::Returned | Self::AskedAndReturned => Self::AskedAndReturned,
        }
    }
}

impl Place {
    fn with(self, status: Status) -> Self {
        Self { status, ..self }
    }

    fn watched(status: Status) -> Self {
        Self { status, has_plain_stdin: false, loops: 0 }
    }
}

/// What a watcher takes for a failure.
#[derive(Clone, Copy)]
enum Duty {
    /// Any error of a stage, which has a number from 1, among so many.
    Stage(usize, usize),
    /// The same for the last of so many, whose status 1 means "no".
    Question(usize),
    Errors,
    Signals,
}

impl Duty {
    /// The start of a watcher.
    fn opening(self, status: Status) -> String {
        let duty = match self {
            Self::Stage(stage, stages) => format!("errors {stage} {stages}"),
            Self::Question(stages) => format!("question {stages} {stages}"),
            Self::Errors => "errors 0 0".to_owned(),
            Self::Signals => "signals 0 0".to_owned(),
        };
        format!(" _ls_watch {} {duty} \"$_\"; ", status.argument())
    }
}

struct Rewriter<'a> {
    text: &'a str,
    surroundings: Surroundings<'a>,
    /// Replacements. Those that start at one offset are in the order in which they are to appear.
    edits: Vec<(Span, String)>,
    /// The bodies of functions that fail the attempt if they are called.
    barred: Vec<Span>,
}

impl Rewriter<'_> {
    fn script(mut self, script: &Script, place: Place) -> Result<String> {
        self.list(&script.body, place)?;
        let mut runnable = self.text.as_bytes().to_owned();
        self.barred.iter().for_each(|function| runnable[function.clone()].fill(b' '));
        refusals::variables(&String::from_utf8_lossy(&runnable))?;
        for substitution in &script.in_documents {
            self.substitution(substitution, place.with(Status::Unchecked))?;
        }
        Ok(self.cut(0..self.text.len(), 0))
    }

    fn list(&mut self, list: &List, place: Place) -> Result<()> {
        for (index, statement) in list.iter().enumerate() {
            if statement.is_background {
                self.background(statement, place)?;
                continue;
            }
            let is_last = index + 1 == list.len();
            self.statement(statement, if is_last { place } else { place.with(Status::Unchecked) })?;
        }
        Ok(())
    }

    fn statement(&mut self, statement: &Statement, place: Place) -> Result<()> {
        for (pipeline, number) in statement.pipelines.iter().zip(1..) {
            let status = match pipeline.is_tested {
                true => Status::Tested,
                false if number < statement.pipelines.len() => place.status.before_and(),
                false => place.status,
            };
            self.pipeline(pipeline, place.with(status))?;
        }
        Ok(())
    }

    fn pipeline(&mut self, pipeline: &Pipeline, place: Place) -> Result<()> {
        let Pipeline { span, stages, .. } = pipeline;
        if let [lone] = &stages[..]
            && !self.may_be_killed(lone)
            && self.late_words(lone).is_none()
        {
            return self.command(lone, place);
        }
        self.insert(span.start, " { ");
        match &stages[..] {
            [lone] => self.command(lone, place)?,
            _ => {
                for (stage, number) in stages.iter().zip(1..) {
                    let is_last = number == stages.len();
                    let status = if is_last { place.status } else { Status::Unchecked };
                    let opening = match is_last && self.is_question(stage) {
                        true => Duty::Question(number).opening(status),
                        false => Duty::Stage(number, stages.len()).opening(status),
                    };
                    self.insert(stage.span.start, format!(" ({opening}{SUBSHELL}"));
                    self.command(stage, Place::watched(status))?;
                    self.close_watcher(stage);
                }
            }
        }
        let tested = place.status.argument();
        self.insert(
            span.end,
            format!(r#"; _ls_after {tested} "${{PIPESTATUS[@]}}" "$_" {QUIETLY}; }}"#),
        );
        Ok(())
    }

    fn close_watcher(&mut self, stage: &Command) {
        // What `|&` stands for must still come straight after the stage's own redirections.
        let stderr = if stage.stderr_pipe.is_some() { " 2>&1" } else { "" };
        self.insert(stage.span.end, format!("{stderr} ); _ls_judge )"));
        self.edits.extend(stage.stderr_pipe.map(|at| (at..at + 1, String::new())));
    }

    fn background(&mut self, job: &Statement, place: Place) -> Result<()> {
        let stages = match &job.pipelines[..] {
            [pipeline] if pipeline.span == job.span => &pipeline.stages[..],
            _ => &[],
        };
        refusals::background(self.text, stages, place.has_plain_stdin, self.surroundings)?;
        if stages.is_empty() {
            self.insert(
                job.span.start,
                format!(" ({}{SUBSHELL}", Duty::Signals.opening(Status::Unchecked)),
            );
            self.statement(job, Place::watched(Status::Unchecked))?;
            self.insert(job.span.end, " ); _ls_judge )");
        }
        for (stage, number) in stages.iter().zip(1..) {
            let duty =
                if stages.len() > 1 { Duty::Stage(number, stages.len()) } else { Duty::Signals };
            self.background_stage(stage, duty)?;
        }
        Ok(())
    }

    /// Its watcher takes over its redirections, and so holds nothing open that it has let go of.
    fn background_stage(&mut self, stage: &Command, duty: Duty) -> Result<()> {
        let first_edit = self.edits.len();
        self.command(stage, Place::watched(Status::Unchecked))?;
        let mut opening = format!(" ({}", duty.opening(Status::Unchecked));
        if !stage.redirections.is_empty() {
            opening += "exec";
            for redirection in &stage.redirections {
                opening = format!("{opening} {}", self.cut(redirection.span.clone(), first_edit));
            }
            opening += " || _ls_judge; ";
        }
        let start = stage.span.start;
        self.edits.insert(first_edit, (start..start, opening + SUBSHELL));
        self.close_watcher(stage);
        // Bash gives `/dev/null` to a job that does not redirect its input.
        if stage.redirections.iter().any(|it| it.is_of_stdin) {
            self.insert(stage.span.end, " <&0");
        }
        Ok(())
    }

    fn command(&mut self, command: &Command, place: Place) -> Result<()> {
        refusals::listing(self.text, command, self.surroundings)?;
        let first_edit = self.edits.len();
        match &command.kind {
            Kind::Simple(words) => self.simple(command.span.start, words, place)?,
            Kind::Subshell(body) => self.list(body, place)?,
            Kind::Function(body) => self.function(body)?,
            Kind::Compound(parts) => {
                let is_loop = parts.iter().any(|(role, _)| matches!(role, Role::Repeated));
                let place = Place { loops: place.loops + usize::from(is_loop), ..place };
                for (role, body) in parts {
                    let status = match role {
                        Role::Condition => Status::Tested,
                        Role::Branch => place.status,
                        Role::Repeated | Role::FallingThrough => Status::Unchecked,
                    };
                    self.list(body, place.with(status))?;
                }
            }
        }
        // Assignments have the status of their last substitution.
        let is_assignment = matches!(&command.kind, Kind::Simple(words) if words.is_empty());
        for (substitution, number) in command.substitutions.iter().zip(1..) {
            let is_passed_on = is_assignment && number == command.substitutions.len();
            let place = if is_passed_on { place } else { place.with(Status::Unchecked) };
            self.substitution(substitution, place)?;
        }
        self.ask_for_late_text(command, place, first_edit)
    }

    fn function(&mut self, body: &Command) -> Result<()> {
        let first_edit = self.edits.len();
        let rewritten = self.command(body, Place::watched(Status::Returned));
        match rewritten.and_then(|()| refusals::variables(&self.text[body.span.clone()])) {
            // A file that is sourced may be another's, with many functions that are never called.
            Err(refusal) if self.surroundings.is_late => {
                self.edits.truncate(first_edit);
                self.barred.push(body.span.clone());
                let why = quoted(&format!("cannot run a function: {refusal}"));
                self.insert(body.span.start, format!(" {{ echo {why} >&197; _ls_fail 1; "));
                self.insert(body.span.end, "; }");
                Ok(())
            }
            other => other,
        }
    }

    fn simple(&mut self, start: usize, spans: &[Span], place: Place) -> Result<()> {
        let Place { status, loops, .. } = place;
        let words: Vec<_> = spans.iter().map(|span| &self.text[span.clone()]).collect();
        refusals::command(&words, self.surroundings)?;
        refusals::jump(&words, loops)?;
        if words.first().is_some_and(|name| self.may_be_function(name))
            && status != Status::Returned
        {
            self.insert(start, format!("_ls_tested={} ", status.argument()));
        }
        if let Some(handler) = refusals::handler_of_trap(&words)? {
            let span = spans[words.len() - handler.len()].clone();
            let handler = self.handler(handler[0])?;
            self.edits.push((span, handler));
        }
        Ok(())
    }

    /// Rewrites the word that a trap is to run.
    fn handler(&self, word: &str) -> Result<String> {
        // It may end the shell before the check of the program that has set it off.
        let check = format!(r#"_ls_after '' "$?" "$_" {QUIETLY}"#);
        let inside = word.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
        if let Some(text) = inside.filter(|text| !text.replace(r"'\''", "").contains('\'')) {
            let text = &text.replace(r"'\''", "'");
            let text = rewrite(text, &Script::parse(text)?, self.surroundings)?;
            return Ok(quoted(&format!("{check}; {text}")));
        }
        refusals::expanded_handler(word)?;
        Ok(quoted(&format!("{check}; ")) + word + &quoted(&format!("\n{check}")))
    }

    fn substitution(&mut self, substitution: &Substitution, place: Place) -> Result<()> {
        let Substitution { form, inside, body, has_document } = substitution;
        let (duty, status) = match form {
            Form::Output | Form::Backquoted => (Duty::Signals, place.status),
            Form::Producer | Form::Consumer => (Duty::Errors, Status::Unchecked),
        };
        let lone = match &body[..] {
            [] => return Ok(()),
            [Statement { pipelines, is_background: false, .. }] => match &pipelines[..] {
                [Pipeline { stages, is_tested: false, .. }] if stages.len() == 1 => stages.first(),
                _ => None,
            },
            _ => None,
        };
        // Bash 5.2 prints a substitution and reads it again, and drops a `;` after a here-document.
        ensure!(
            !has_document || lone.is_some_and(|it| matches!(it.kind, Kind::Simple(_))),
            "a substitution has a here-document and more than one command. Write `<<<\"TEXT\"`"
        );
        // `$(<file)` runs nothing, and means that only as it stands.
        if let Some(lone @ Command { kind: Kind::Simple(words), redirections, .. }) = lone
            && words.is_empty()
            && redirections.len() == 1
        {
            return self.command(lone, place);
        }
        let Span { start, end } = *inside;
        let is_backquoted = *form == Form::Backquoted;
        self.edits.extend(is_backquoted.then(|| (start - 1..start, "$(".to_owned())));
        self.insert(start, duty.opening(status) + SUBSHELL);
        match lone {
            // The watcher sees all that a check would.
            Some(lone) => self.command(lone, Place::watched(status))?,
            None => self.list(body, Place::watched(status))?,
        }
        self.insert(end, if *has_document { " )\n_ls_judge " } else { " ); _ls_judge " });
        self.edits.extend(is_backquoted.then(|| (end..end + 1, ")".to_owned())));
        Ok(())
    }

    /// Whether the command's own status may be that of a process.
    fn may_be_killed(&self, command: &Command) -> bool {
        match &command.kind {
            Kind::Simple(words) => match words.first().map(|name| &self.text[name.clone()]) {
                Some(name) => !BUILTINS.contains(&name) || self.may_be_function(name),
                // Bash makes some redirections in a child, if there is no command.
                None => !command.substitutions.is_empty() || !command.redirections.is_empty(),
            },
            Kind::Subshell(_) => true,
            Kind::Compound(_) | Kind::Function(_) => false,
        }
    }

    fn may_be_function(&self, name: &str) -> bool {
        let is_named =
            |function: &String| name.contains('$') || *function == syntax::unquoted(name);
        // An assignment in front would change what `exec`, `command` or `unset` does.
        let is_builtin = [&BUILTINS[..], &late::RUNNERS, &OTHER_BUILTINS]
            .iter()
            .any(|names| names.contains(&syntax::unquoted(name).as_str()));
        self.surroundings.functions.iter().any(is_named)
            || self.surroundings.has_late_text && !is_builtin
    }

    /// Whether it exits with 1 only to say "no". A redirection that fails gives 1 too.
    fn is_question(&self, command: &Command) -> bool {
        let Kind::Simple(words) = &command.kind else { return false };
        let text = |span: &Span| &self.text[span.clone()];
        let cannot_fail = |it: &str| it.ends_with("/dev/null") || it == "2>&1";
        words.first().map(text).is_some_and(|name| QUESTIONS.contains(&name))
            && command.redirections.iter().all(|it| cannot_fail(text(&it.span)))
    }

    fn insert(&mut self, at: usize, text: impl Into<String>) {
        self.edits.push((at..at, text.into()));
    }

    /// Takes a stretch out of the text, and gives it as it has been edited since `first_edit`.
    fn cut(&mut self, span: Span, first_edit: usize) -> String {
        let is_whole = span == (0..self.text.len());
        let is_within = |(edit, _): &mut (Span, String)| {
            is_whole || span.start < edit.end && edit.start < span.end
        };
        let mut edits: Vec<_> = self.edits.extract_if(first_edit.., is_within).collect();
        edits.sort_by_key(|(edit, _)| (edit.start, edit.end));
        let (mut edited, mut at) = (String::new(), span.start);
        for (edit, text) in edits {
            edited.extend([&self.text[at..edit.start], &text]);
            at = edit.end;
        }
        edited += &self.text[at..span.end];
        self.edits.push((span, String::new()));
        edited
    }
}
