//! Rewrites what `eval` and `source` run, which is known only once the command is running.
//!
//! `eval WORDS` becomes `_ls_read ... WORDS; eval "$_ls_text"`. That function starts a subshell, which
//! reports its process id and waits. Through `/proc`, the task's thread reads the text from that
//! subshell's stdin, and writes the rewritten text to descriptor 194. That is a copy of its stdout,
//! which itself may still be redirected for the report. What would have been refused beforehand fails
//! the attempt.

use std::{
    fs,
    io::{PipeReader, Write},
    os::fd::AsRawFd,
};

use anyhow::{Context as _, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    EXPORTS, Place, QUIETLY, Rewriter, Status, Surroundings, Watched, check_syntax, inherited,
    quoted, refusals, rewrite,
    syntax::{Command, Kind, Script, Span, unquoted},
    with_plain_end,
};
use crate::stages::take_report;

pub const RUNNERS: [&str; 3] = ["eval", "source", "."];
const MARK: &[u8] = b"\0logstep rewrite: ";

impl Rewriter<'_> {
    /// If this is an `eval` or a `source`, its words from that one on.
    pub(super) fn late_words<'c>(&self, command: &'c Command) -> Option<&'c [Span]> {
        let Kind::Simple(spans) = &command.kind else { return None };
        let words: Vec<_> = spans.iter().map(|span| unquoted(&self.text[span.clone()])).collect();
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        let rest = refusals::without_prefixes(&words);
        RUNNERS.contains(rest.first()?).then(|| &spans[spans.len() - rest.len()..])
    }

    /// Moves its arguments, with their edits since `first_edit`, to a call of `_ls_read` in front.
    pub(super) fn ask_for_late_text(
        &mut self,
        command: &Command,
        Place { status, loops, .. }: Place,
        first_edit: usize,
    ) -> Result<()> {
        let (Kind::Simple(words), Some([name, arguments @ ..])) =
            (&command.kind, self.late_words(command))
        else {
            return Ok(());
        };
        let (kind, runner) = match unquoted(&self.text[name.clone()]).as_str() {
            "eval" => ("eval", r#"command eval "$_ls_text""#),
            _ => ("source", r#"command source "${_ls_file[@]}" 196<<<"$_ls_text""#),
        };
        let names_descriptor =
            |file: &Span| self.text[file.clone()].contains("/dev/") && kind == "source";
        ensure!(
            command.redirections.is_empty() || !arguments.first().is_some_and(names_descriptor),
            "logstep cannot read what is sourced from a redirection. Write `eval \"$(COMMAND)\"`"
        );
        let mut assignments = self.text[command.span.start..name.start].split_whitespace();
        let is_searched = |file: &Span| kind == "source" && !self.text[file.clone()].contains('/');
        ensure!(
            !(arguments.first().is_some_and(is_searched)
                && assignments.any(|word| word.starts_with("PATH="))),
            "logstep cannot tell which file `PATH=... source` will find. Give its path"
        );
        let mut call = format!(" _ls_read {loops}-{kind} {}", status.argument());
        for argument in arguments {
            call = format!("{call} {}", self.cut(argument.clone(), first_edit));
        }
        for prefix in words.iter().take_while(|word| *word != name) {
            self.edits.push((prefix.clone(), String::new()));
        }
        self.edits.push((name.clone(), runner.to_owned()));
        call += &format!(r#" "$_" {QUIETLY}; "#);
        let start = command.span.start;
        self.edits.insert(first_edit, (start..start, call));
        Ok(())
    }
}

/// A shell that waits for a text to be rewritten.
pub struct Request {
    process: String,
    is_sourced: bool,
    /// The command's text does not show the call, so a function of ours runs it.
    is_hidden: bool,
    /// The text sets the traps that `$BASH_ENV` has set.
    is_of_traps: bool,
    place: Place,
}

impl Request {
    /// Takes the first one out of a command's stderr.
    pub fn extract(stderr: &mut Vec<u8>) -> Option<Self> {
        let report = take_report(stderr, MARK)?;
        let mut fields = report.split(' ');
        let (process, kind) = (fields.next()?.parse::<u32>().ok()?, fields.next()?);
        let status = match fields.next() {
            Some("tested") => Status::Tested,
            Some("asked") => Status::Asked,
            _ => Status::Unchecked,
        };
        let loops = kind.split('-').next()?.parse().unwrap_or(0);
        Some(Self {
            process: format!("/proc/{process}"),
            is_sourced: kind.ends_with("source"),
            is_hidden: kind.starts_with("hidden"),
            is_of_traps: kind == "traps",
            place: Place { loops, ..Place::watched(status) },
        })
    }

    /// Lets the shell go on, with the rewritten text or to its end.
    ///
    /// `defined` collects the functions that the attempt's texts have defined so far.
    pub fn answer(
        &self,
        command: &Watched,
        stderr: &PipeReader,
        defined: &mut Vec<String>,
    ) -> Result<()> {
        let unreached = "cannot reach a shell that runs `eval` or `source`";
        let path = |descriptor: u8| format!("{}/fd/{descriptor}", self.process);
        // The report may be mere data on that pipe, or come from another namespace of processes.
        let pipe = |path: String| fs::read_link(path).context(unreached);
        let ours = pipe(format!("/proc/self/fd/{}", stderr.as_raw_fd()))?;
        ensure!(pipe(path(197))? == ours && pipe(path(195)).is_ok(), unreached);
        let send = |descriptor, text: &str| {
            let bytes = Vec::from_iter(text.chars().map(|c| c as u8));
            fs::File::options().write(true).open(path(descriptor))?.write_all(&bytes)
        };
        let sent = bytewise(&fs::read(path(0)).context(unreached)?);
        // The here-string has added a newline.
        let sent = with_plain_end(sent.strip_suffix('\n').unwrap_or(&sent));
        let rewritten = match sent.split_once('\n') {
            Some((file, text)) if self.is_sourced => self
                .rewrite(text, Some(file), command, defined)
                .context(format!("cannot source {file}")),
            // They are the site's, so any that logstep cannot follow must do without checks.
            _ if self.is_of_traps => Ok(self.rewrite_traps(&sent, command).unwrap_or_default()),
            _ => self
                .rewrite(&sent, None, command, defined)
                .context("cannot run what `eval` was given"),
        };
        send(194, rewritten.as_deref().unwrap_or("builtin exit 1")).context(unreached)?;
        send(195, "\n").context(unreached)?;
        rewritten.map(drop)
    }

    fn rewrite_traps(&self, text: &str, command: &Watched) -> Result<String> {
        // Any word within a trap may be a function's name.
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && !"_-.:".contains(c));
        let text = &format!(": {}\n{text}", Vec::from_iter(words).join(" "));
        let conditions = bytewise(inherited::conditions(text)?.as_bytes());
        let rewritten = self.rewrite(text, None, command, &mut Vec::new())?;
        Ok(format!("if {conditions}:; then {EXPORTS}{rewritten}; fi"))
    }

    fn rewrite(
        &self,
        text: &str,
        file: Option<&str>,
        command: &Watched,
        defined: &mut Vec<String>,
    ) -> Result<String> {
        let text = &file.map_or(Ok(text.to_owned()), |file| with_own_name(text, file))?;
        let script = Script::parse(text)?;
        if self.is_hidden {
            refusals::hidden_text(text, &script.plain_words)?;
        }
        let outer_text = command.inherited.clone() + &with_plain_end(&command.given);
        let outer = Script::parse(&outer_text)?;
        defined.extend(outer.functions.iter().cloned());
        defined.sort_unstable();
        defined.dedup();
        let text = &(redefinitions(&inherited::called_by(text, defined)?) + text);
        defined.extend(script.functions);
        let script = Script::parse(text)?;

        // Either may kill a background job of the other's.
        let words = [&outer.plain_words[..], &script.plain_words].concat();
        let functions = [&outer.functions[..], &script.functions].concat();
        let surroundings = Surroundings {
            functions: &functions,
            words: &words,
            has_late_text: true,
            is_late: true,
        };
        rewrite(&outer_text, &outer, Surroundings { is_late: false, ..surroundings })?;

        let rewriter = Rewriter { text, surroundings, edits: Vec::new(), barred: Vec::new() };
        let rewritten = rewriter.script(&script, self.place)?;
        check_syntax(&rewritten)?;
        // In a subshell, bash 5.2 may `exec` a program that ends a file, and never come back. And a
        // substitution would drop the newline after a last backslash.
        Ok(rewritten + if file.is_some() || text.trim_end().ends_with('\\') { "\n\n#" } else { "" })
    }
}

/// What a shell sends need not be UTF-8, so each byte passes for a character until it is sent back.
fn bytewise(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// Defines exported functions anew, so that they get checks, unless the command has unset them.
fn redefinitions(exported: &[(String, String)]) -> String {
    let each = exported.iter().map(|(name, definition)| {
        format!("if declare -F {name} >/dev/null; then {definition}fi; ")
    });
    keeping_status(&bytewise(each.collect::<String>().as_bytes()))
}

/// Runs some commands, each of which has its `;`, and then gives `$?` back.
fn keeping_status(commands: &str) -> String {
    match commands {
        "" => String::new(),
        _ => format!("_ls_before=$?; {commands}_ls_return $_ls_before && :; "),
    }
}

/// Bash will know a sourced file by another name, and such files often look for their own folder.
pub(super) fn with_own_name(text: &str, file: &str) -> Result<String> {
    let uses = Script::parse(text)?.own_names;
    let name = format!("_ls_source_{:x}", xxh3_64(file.as_bytes()));
    let mut text = text.to_owned();
    uses.iter().rev().for_each(|span| text.replace_range(span.clone(), &name));
    if !uses.is_empty() {
        let naming = format!(r#"{name}=({} "${{BASH_SOURCE[@]:1}}"); "#, quoted(file));
        text = keeping_status(&naming) + &text;
    }
    Ok(text)
}
