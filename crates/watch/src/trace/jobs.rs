//! Judges a shell's background jobs, whose statuses a bare `wait` drops.
//!
//! One that has written a file and fails may have left half of it. So the attempt fails too, unless a `wait` has
//! returned that very failure for the command to deal with.

use std::{collections::HashMap, os::unix::process::ExitStatusExt, process::ExitStatus};

use crate::{
    Fault,
    tree::{Doubt, State},
};

#[derive(Default)]
pub struct Jobs {
    /// By each process whose status is a job's.
    running: HashMap<i32, Job>,
}

struct Job {
    /// Those that `$!` may have for it.
    ids: [i32; 2],
    /// Whether the status 1 of its shell would be the "no" of a test.
    may_say_no: bool,
}

/// A process that has ended.
pub struct Ended<'a> {
    pub process: i32,
    pub parent: Option<i32>,
    pub program: &'a str,
    pub is_shell: bool,
    /// Its status, if that is a failure which nothing excuses.
    pub failure: Option<ExitStatus>,
}

impl Jobs {
    /// A job of several commands has a subshell, which may be the `parent`.
    pub fn handle_start(&mut self, process: i32, parent: Option<i32>, may_say_no: bool) {
        let ids = [process, parent.unwrap_or(process)];
        self.running.entry(process).or_insert(Job { ids, may_say_no });
    }

    pub fn handle_end(&mut self, ended: &Ended, state: &mut State) {
        let (job, Some(status)) = (self.running.remove(&ended.process), ended.failure) else {
            return;
        };
        if let Some(parent) = ended.parent.and_then(|it| self.running.get_mut(&it)) {
            parent.may_say_no = false;
        }
        if let Some(Job { ids, may_say_no }) = job
            && state.writers.contains_key(&ended.process)
            && !(may_say_no && ended.is_shell && status.code() == Some(1))
        {
            let fault = Fault::Background { program: ended.program.to_owned(), status };
            state.doubts.insert(Doubt::Job(ids), fault);
        }
    }
}

/// For a `shell` whose `wait` has returned, in the `words` of [`AWAITED`](crate::AWAITED).
pub fn handle_wait(shell: i32, words: &str, state: &mut State) {
    let [code, first, last] = Vec::from_iter(words.splitn(3, ' '))[..] else { return };
    let has_that_status = |(doubt, fault): (&Doubt, &Fault)| match (doubt, fault) {
        (&Doubt::Job([process, parent]), Fault::Background { status, .. })
            if status.code().or(status.signal().map(|it| 128 + it)) == code.parse().ok() =>
        {
            Some(if parent == shell { process } else { parent })
        }
        _ => None,
    };
    let is_for_any = first.starts_with('-') && first.contains('n') || last == "-n";
    let job = match is_for_any || last.starts_with('%') {
        true => state.doubts.iter().find_map(has_that_status),
        false => last.parse().ok(),
    };
    let Some(job) = job else { return };
    state.doubts.retain(|it, _| !matches!(it, Doubt::Job(ids) if ids.contains(&job)));
}
