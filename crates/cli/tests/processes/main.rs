//! Tests of `logstep` as its users meet it: real processes, sockets and files, watched from outside.
//!
//! Those that need root say so and pass without it, except in CI. With root, each has mounts and a
//! network of its own. A test that fails keeps its folder under `target/tmp`, with every host's
//! stderr.

// A test's helpers are part of the test.
#![allow(clippy::unwrap_used)]

mod access;
mod answers;
mod appending;
mod bad_input;
mod bad_samples;
mod bad_tasks;
mod bam_input;
mod bench;
mod builds;
mod caches;
mod call;
mod caller_version;
mod choice_of_evidence;
mod consortium;
mod cram;
mod cram_round_trip;
mod crashes;
mod delivery;
mod edits;
mod examples;
mod faults;
mod file_sweep;
mod groups;
mod harness;
mod known_issues;
mod large_files;
mod last_copy;
mod late_looks;
mod launchers;
mod leaving;
mod linked_crams;
mod linked_evidence;
mod listing;
mod loading;
mod memory;
mod mounts;
mod mpirun;
mod named_outputs;
mod networks;
mod odd_hosts;
mod old_bugs;
mod ordinary_use;
mod outside_faults;
mod overwrite;
mod places;
mod publishing;
mod python;
mod reference;
mod rehearsal;
mod reruns;
mod resume;
mod reuse;
mod saved_work;
mod scale;
mod schedules;
mod sealing;
mod shards;
mod sheet_edits;
mod sick_hosts;
mod silence;
mod slow_hosts;
mod slow_reducers;
mod stalls;
mod starting;
mod state_folder;
mod strangers;
mod strays;
mod streaming;
mod striping;
mod two_versions;
mod undoing;
mod unreadable;
mod upgrades;
mod used_files;
mod used_under_faults;
mod variables;
mod verify;
mod views;
mod watching;
