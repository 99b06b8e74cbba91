//! The nodes' share in publishing a large output.
//!
//! Before the last check they read back the files that were written in the staging folder, so that
//! the check need only look at dates. After the rename they delete the intermediate files.
//!
//! Nothing depends on the nodes. If one finds anything amiss, the last check reads those files
//! itself, and the leader deletes whatever they have left.

use logstep_protocol::{
    message::{orders::PublishOp, record::Sealed},
    saved::files::Content,
};
use logstep_store::run::Error;

use super::inspection::FEW_BYTES;
use crate::state::{cleanup, commit_log::CommitLog, files::Folders};

/// The leader is as quick to delete this many files alone.
const FEW_FILES: u64 = 1024;

/// The reading of some stretches in the folder `staging`, if that is worth sharing.
pub fn readings(staging: &str, stretches: &[Content], nodes: usize) -> Vec<PublishOp> {
    if nodes < 2 || stretches.iter().map(|it| it.sum.bytes).sum::<u64>() <= FEW_BYTES {
        return Vec::new();
    }
    let op = |it: &Content| PublishOp::Read { staging: staging.to_owned(), stretch: it.clone() };
    stretches.iter().map(op).collect()
}

/// The deletion of about `files` files of work, a folder at a time, if that is worth sharing.
pub fn removals(sealed: &Sealed, folders: &Folders, files: u64, nodes: usize) -> Vec<PublishOp> {
    if nodes < 2 || files <= FEW_FILES {
        return Vec::new();
    }
    let work = cleanup::writers_folders(folders.runs.path(), cleanup::epoch_of_seal(sealed));
    work.into_iter().map(PublishOp::Remove).collect()
}

/// Does one node's operation.
pub fn run(op: &PublishOp, folders: &Folders, commit_log: &CommitLog) -> Result<(), Error> {
    match op {
        PublishOp::Read { staging, stretch } => {
            let file = folders.out.child(staging).open(&stretch.file)?;
            file.distrust_cache();
            file.verify(stretch.offset, stretch.sum, |_| Ok(()))
        }
        PublishOp::Remove(folder) if folder.starts_with(folders.runs.path()) => {
            cleanup::remove_writers_folder(folder, folders, commit_log);
            Ok(())
        }
        PublishOp::Remove(_) => Err(Error::Malformed),
    }
}
