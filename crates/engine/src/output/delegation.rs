//! The nodes' share in publishing a large output.
//!
//! Between the seal and the rename, each part's original name is deleted and its size and date are
//! checked, and a joined file is read once more. After the rename, the intermediate files are
//! deleted. That takes a few requests for every file that any node wrote, which is too much for one
//! process.
//!
//! Nothing depends on the nodes. If one finds anything amiss, the leader makes the whole check
//! itself, and it deletes whatever they have left.

use std::collections::HashSet;

use logstep_io::fs;
use logstep_protocol::{
    message::{
        orders::{PublishOp, SealedFile},
        record::Sealed,
    },
    saved::files::Content,
};
use logstep_store::run::{Error, Folder};

use super::{Staged, inspection};
use crate::state::{
    cleanup,
    files::{self, Folders},
};

/// With at most this many files, and [`FEW_BYTES`] to read, the leader is as quick alone.
const FEW_FILES: u64 = 64;
const FEW_BYTES: u64 = 256 << 20;

/// The last check of the staging folder `name`, in a share for each node. There are none if it is not worth sharing.
pub fn inspections(sealed: &Sealed, name: &str, staged: &Staged, nodes: usize) -> Vec<PublishOp> {
    let Sealed { staging, files: contents, .. } = sealed;
    let is_small =
        contents.len() as u64 <= FEW_FILES && staged.unchecked_bytes(contents) <= FEW_BYTES;
    if nodes < 2 || is_small {
        return Vec::new();
    }
    let mut files = inspection::sealed_files(contents);
    for file in &mut files {
        file.first_name = staged.first_names.get(&file.content.file).cloned();
    }
    let checked = inspection::trusted(staged.checked(), contents, staging);
    let op = |files: &[_]| PublishOp::Inspect {
        staging: name.to_owned(),
        files: files.to_vec(),
        checked,
    };
    files.chunks(files.len().div_ceil(nodes)).map(op).collect()
}

/// Checks the dates of files that several nodes have each read a stretch of. One node may have
/// finished long before another, and would have missed a later write to its stretch.
pub fn conclude_inspection(
    sealed: &Sealed,
    staged: &Staged,
    staging: &Folder,
) -> Result<(), Error> {
    let mut seen = HashSet::new();
    let shared: HashSet<_> =
        sealed.files.iter().map(|it| &it.file).filter(|it| !seen.insert(*it)).collect();
    let contents: Vec<Content> =
        sealed.files.iter().filter(|it| shared.contains(&it.file)).cloned().collect();
    inspection::inspect(&inspection::sealed_files(&contents), staging, Some(staged.dates.unchecked))
}

/// The deletion of about `files` files of work, a folder at a time, if that is worth sharing.
pub fn removals(folders: &Folders, files: u64, nodes: usize) -> Vec<PublishOp> {
    if nodes < 2 || files <= 16 * FEW_FILES {
        return Vec::new();
    }
    cleanup::writers_folders(folders.runs.path()).into_iter().map(PublishOp::Remove).collect()
}

/// Does one node's operation.
pub fn run(op: &PublishOp, folders: &Folders) -> Result<(), Error> {
    match op {
        PublishOp::Inspect { staging, files, checked } => {
            let path = |file: &SealedFile| Some(folders.path_of(file.first_name.as_ref()?));
            files::delete_all(&files.iter().filter_map(path).collect::<Vec<_>>());
            inspection::inspect(files, &folders.out.child(staging), *checked)
        }
        PublishOp::Remove(folder) if folder.starts_with(folders.runs.path()) => {
            files::delete_all(&files::list(folder, |_| true));
            let _ = fs::remove_dir(folder);
            Ok(())
        }
        PublishOp::Remove(_) => Err(Error::Malformed),
    }
}
