//! Judges a shell's background jobs, whose statuses a bare `wait` drops.
//!
//! One that has written a file and fails may have left half of it. So the attempt fails too, unless the shell is
//! told to wait for that very job, which gives the command its status to deal with.

use std::{
    collections::{HashMap, HashSet},
    process::ExitStatus,
};

use crate::{
    Fault,
    tree::{Doubt, State},
};

#[derive(Default)]
pub struct Jobs {
    /// Each process whose status is a job's, with the ids that `$!` may have for that job.
    running: HashMap<i32, [i32; 2]>,
    awaited: HashSet<i32>,
    /// The shell has waited for a job that it has not named by its id, as with `wait -n`.
    awaits_any: bool,
}

impl Jobs {
    /// A job of several commands has a subshell, which may be the `parent`.
    pub fn handle_start(&mut self, process: i32, parent: Option<i32>) {
        self.running.entry(process).or_insert([process, parent.unwrap_or(process)]);
    }

    /// For an argument of `wait`.
    pub fn handle_wait(&mut self, argument: &str, state: &mut State) {
        match argument.parse() {
            Ok(id) => drop(self.awaited.insert(id)),
            Err(_) => self.awaits_any |= argument == "-n" || argument.starts_with('%'),
        }
        state.doubts.retain(|it, _| !matches!(it, Doubt::Job(ids) if self.is_awaited(ids)));
    }

    /// For a process that has ended with a `failure` that nothing excuses, or with none.
    pub fn handle_end(
        &mut self,
        process: i32,
        program: &str,
        failure: Option<ExitStatus>,
        state: &mut State,
    ) {
        if let Some((ids, status)) = self.running.remove(&process).zip(failure)
            && state.writers.contains_key(&process)
            && !self.is_awaited(&ids)
        {
            let fault = Fault::Background { program: program.to_owned(), status };
            state.doubts.insert(Doubt::Job(ids), fault);
        }
    }

    fn is_awaited(&self, ids: &[i32; 2]) -> bool {
        self.awaits_any || ids.iter().any(|it| self.awaited.contains(it))
    }
}
