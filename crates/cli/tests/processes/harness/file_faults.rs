//! Making chosen file calls of a job fail, or killing or stopping it at one.

use std::{fs, ops::RangeInclusive};

use rustix::io::Errno;

use super::{Host, Job};

/// What a chosen call meets.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Error(Errno),
    /// The call is carried out, and its reply is lost.
    ErrorAfterwards(Errno),
    /// The call is carried out twice, as by an NFS client whose first reply was lost.
    Repeat,
    /// A byte of what the call writes or reads is changed.
    Spoil,
    Kill,
    /// Only the process that makes the call is killed.
    KillCaller,
    Stop,
    /// The call waits for as long as there is a file `hold`.
    Hold,
}

/// Some of a job's file calls.
#[derive(Clone)]
pub struct Calls<'a> {
    /// A pattern for their names in the C library.
    pub name: &'a str,
    /// A pattern for their paths.
    pub path: &'a str,
    /// Which of the matching calls, counted from 1.
    pub numbers: RangeInclusive<usize>,
}

impl<'a> Calls<'a> {
    pub fn all(name: &'a str, path: &'a str) -> Self {
        Self { name, path, numbers: 1..=i32::MAX as usize }
    }

    pub fn first(name: &'a str, path: &'a str) -> Self {
        Self { name, path, numbers: 1..=1 }
    }
}

impl Job {
    /// Starts a host whose `calls` meet a `fault`.
    pub fn start_faulty(&self, calls: Calls, fault: Fault, options: &str) -> Host {
        self.start_faulty_under(&[], calls, fault, options)
    }

    /// The same, by way of the command `outer`.
    pub fn start_faulty_under(
        &self,
        outer: &[&str],
        calls: Calls,
        fault: Fault,
        options: &str,
    ) -> Host {
        self.write("faults.log", "");
        let fault = match fault {
            Fault::Error(error) => error.raw_os_error().to_string(),
            Fault::ErrorAfterwards(error) => format!("+{}", error.raw_os_error()),
            Fault::Repeat => "repeat".into(),
            Fault::Spoil => "spoil".into(),
            Fault::KillCaller => "kill-caller".into(),
            Fault::Kill => "kill".into(),
            Fault::Stop => "stop".into(),
            Fault::Hold => "hold".into(),
        };
        let wrapper = [
            "env".into(),
            self.preload("file_faults"),
            format!("FAULT_LOG={}", self.path("faults.log").display()),
            format!("FAULT_CALL={}", calls.name),
            format!("FAULT_PATH={}", calls.path),
            format!("FAULT_FIRST={}", calls.numbers.start()),
            format!("FAULT_LAST={}", calls.numbers.end()),
            format!("FAULT={fault}"),
        ];
        self.start_under(&[outer, &wrapper.each_ref().map(String::as_str)].concat(), options)
    }

    /// How many calls of the latest faulty host have matched its patterns.
    pub fn matching_calls(&self) -> usize {
        fs::metadata(self.path("faults.log")).unwrap().len() as usize
    }
}
