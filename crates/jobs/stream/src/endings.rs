//! Finds the statements that may end in a test which only chooses what to do, as `[ -e a ] && b` does.
//!
//! If that says "no", the status is 1 though nothing has failed. No system call tells that from `exit 1`.

use std::collections::HashSet;

use crate::syntax::{Command, Kind, Pipeline, Place, Statement};

const TESTS: [&str; 4] = ["[ ", "[[", "((", "test "];
/// By these a text may give the status 1 on purpose.
const FAILURES: [&str; 3] = ["exit", "return", "false"];

/// Those in one text.
pub struct Endings<'a> {
    text: &'a str,
    /// The functions so far that may end so.
    saying_no: HashSet<&'a str>,
    /// Those that may end their shell.
    exiting: HashSet<&'a str>,
}

impl<'a> Endings<'a> {
    pub fn of(text: &'a str) -> Self {
        Self { text, saying_no: HashSet::new(), exiting: HashSet::new() }
    }

    pub fn add_function(&mut self, definition: &Command, body: &Command) {
        let text = &self.text[definition.span.clone()];
        let Some(name) = words_of(text).find(|&it| it != "function") else { return };
        if words_of(text).any(|it| it == "exit" || self.exiting.contains(it)) {
            self.exiting.insert(name);
        } else if self.has_such_an_end(body) && !self.may_fail_on_purpose(body) {
            self.saying_no.insert(name);
        }
    }

    /// Whether a statement may end so, and has no other way to the status 1 than a program's failure.
    pub fn may_say_no(&self, statement: &Statement) -> bool {
        let mut commands = statement.pipelines.iter().flat_map(|it| &it.stages);
        self.ends_in_test(statement) && !commands.any(|it| self.may_fail_on_purpose(it))
    }

    fn may_fail_on_purpose(&self, command: &Command) -> bool {
        words_of(&self.text[command.span.clone()])
            .any(|it| FAILURES.contains(&it) || self.exiting.contains(it))
    }

    fn ends_in_test(&self, statement: &Statement) -> bool {
        let Some((last, early)) = statement.pipelines.split_last() else { return false };
        let is_test = |pipeline: &Pipeline| match &pipeline.stages[..] {
            [lone] => TESTS.iter().any(|it| self.text[lone.span.clone()].starts_with(it)),
            _ => false,
        };
        early.iter().any(|it| !it.is_tested && is_test(it))
            || last.stages.last().is_some_and(|it| self.has_such_an_end(it))
    }

    fn has_such_an_end(&self, command: &Command) -> bool {
        match &command.kind {
            Kind::Simple(words) => {
                words.first().is_some_and(|it| self.saying_no.contains(&self.text[it.clone()]))
            }
            Kind::Compound(parts) => parts.iter().any(|(place, list)| {
                *place != Place::Condition && list.last().is_some_and(|it| self.ends_in_test(it))
            }),
            Kind::Function(_) => false,
        }
    }
}

fn words_of(text: &str) -> impl Iterator<Item = &str> {
    let is_in_word = |it: char| it.is_ascii_alphanumeric() || "_-".contains(it);
    text.split(move |it| !is_in_word(it)).filter(|it| !it.is_empty())
}
