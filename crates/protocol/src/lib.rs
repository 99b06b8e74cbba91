//! The engine's messages and records, and the state machines that decide what happens next.
//!
//! The [`coordinator`] runs on the leader, and schedules tasks, saves and waves. The [`ledger`](saved::ledger) is
//! what the commit log adds up to. The [`aggregator`] merges reports on their way up the tree, and
//! splits orders on their way down. The state machines do no I/O, and are told the time.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

mod ages;
pub mod aggregator;
pub mod appended;
pub mod attempt_history;
pub mod broker;
pub mod budget;
pub mod coordinator;
pub mod file_names;
pub mod judge;
pub mod losses;
pub mod members;
pub mod message;
pub mod probation;
pub mod run_set;
pub mod saved;
pub mod sequences;
pub mod shape;
pub mod snapshot;
pub mod stored;
pub mod task_queue;
