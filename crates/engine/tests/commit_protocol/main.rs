//! An exhaustive check of the commit protocol: epochs, phases, snapshots, the seal and the rename.
//!
//! Three hosts each try to take the job over, at any moment, as if they had given the others up for
//! dead. They run the engine's own code, on a file system in memory, and every interleaving of their
//! file calls is explored. A pause is an interleaving in which a host takes no step for a while, and a
//! crash is one in which it takes no more. So both are covered, at every call.
//!
//! Caches, power cuts and failing calls are not modelled here. The simulator has those.
#![allow(clippy::unwrap_used, reason = "this is a test")]

mod explorer;
mod host;
mod invariants;
mod machine;
mod processes;
mod storage;

use explorer::explore;
use host::Scenario;
use storage::Links;

#[test]
fn no_interleaving_breaks_a_promise() {
    let states = explore(Scenario { damages_first_seal: false }, Links::Exclusive).unwrap();
    eprintln!("{states} states");
}

#[test]
#[ignore = "it takes four minutes and 7 GB; `make simulate` runs it"]
fn nor_does_one_in_which_a_sealed_folder_is_damaged() {
    let states = explore(Scenario { damages_first_seal: true }, Links::Exclusive).unwrap();
    eprintln!("{states} states");
}

/// As if records were put in place by `rename`, which is the usual way to write a file atomically.
#[test]
fn a_log_whose_names_can_be_taken_twice_is_caught() {
    let violation =
        explore(Scenario { damages_first_seal: false }, Links::Overwriting).unwrap_err();
    assert!(
        !violation.starts_with("host"),
        "it must break a promise, not merely fail: {violation}"
    );
}
