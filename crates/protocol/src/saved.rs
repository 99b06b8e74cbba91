//! Saved work: the files of a phase, their manifest, its entry in the log, and the ledger of all.

pub mod entry;
pub mod files;
pub mod intake;
pub mod ledger;
pub mod listing;
pub mod manifest;
pub mod progress;
