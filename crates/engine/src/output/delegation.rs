//! The nodes' share in deleting the intermediate files, once a large output is in place.
//!
//! Nothing depends on the nodes: the leader deletes whatever they have left.

use std::path::PathBuf;

use logstep_protocol::message::record::Sealed;

use crate::state::{cleanup, files::Folders};

/// The leader is as quick to delete this many files alone.
const FEW_FILES: u64 = 1024;

/// The folders that hold about `files` files of work, if their deletion is worth sharing.
pub fn removals(sealed: &Sealed, folders: &Folders, files: u64, nodes: usize) -> Vec<PathBuf> {
    if nodes < 2 || files <= FEW_FILES {
        return Vec::new();
    }
    cleanup::writers_folders(folders.runs.path(), cleanup::epoch_of_seal(sealed))
}
