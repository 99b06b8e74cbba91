//! The folders below which a look has searched, and the mounts that make a difference to it.
//!
//! Thousands of hosts may all have tables of mounts of their own, as in containers. Those with the same
//! [`signature`] find the same inputs all the same, so one look does for them all.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsString,
    io,
    path::{self, Path, PathBuf},
};

use logstep_api::Found;
use logstep_io::{
    fs::{self, FileKind},
    mounts::Mount,
};

use super::tables::Table;

/// More roots than this are replaced by folders above them.
const MOST: usize = 64;

/// The folders in which the search for a pattern has started, or to which it has followed a link.
pub fn of(found: &Found) -> Vec<PathBuf> {
    let searched = HashSet::<&Path>::from_iter(found.folders.iter().map(PathBuf::as_path));
    let roots_at = |folder: &Path| -> io::Result<Vec<PathBuf>> {
        let path = path::absolute(Path::new(".").join(found.path_of(folder)))?;
        let is_inner = folder.parent().is_some_and(|parent| searched.contains(parent));
        if is_inner && fs::symlink_metadata(&path)?.kind == FileKind::Folder {
            return Ok(Vec::new());
        }
        Ok(vec![fs::resolve(&path)?, path])
    };
    let base = searched.is_empty().then_some(Path::new(""));
    let folders = found.folders.iter().map(PathBuf::as_path).chain(base);
    // If it cannot be told where a folder lies, every mount counts.
    folders.flat_map(|folder| roots_at(folder).unwrap_or_else(|_| vec!["/".into()])).collect()
}

/// A few folders that hold all these `roots`.
pub fn summarise(roots: BTreeSet<PathBuf>) -> Vec<OsString> {
    let mut roots = Vec::from_iter(roots);
    loop {
        roots.dedup_by(|inner, outer| inner.starts_with(outer));
        if roots.len() <= MOST {
            return roots.into_iter().map(OsString::from).collect();
        }
        let deepest = roots.iter().map(|it| it.iter().count()).max();
        roots
            .iter_mut()
            .filter(|it| Some(it.iter().count()) == deepest)
            .for_each(|it| _ = it.pop());
        roots.sort_unstable();
    }
}

/// The digest of this host's mounts that hold one of the `roots`, or lie below one.
pub fn signature(roots: &[OsString]) -> u64 {
    signature_in(&fs::mounts(), roots)
}

/// The same for a look that began with these `mounts`. It is nothing if they have changed since.
pub fn signature_since(mounts: &[Mount], roots: &[OsString]) -> Option<u64> {
    Some(signature_in(mounts, roots)).filter(|&before| before == signature(roots))
}

/// The digest of all its mounts that may hold inputs.
pub fn table() -> u64 {
    signature(&["/".into()])
}

fn signature_in(mounts: &[Mount], roots: &[OsString]) -> u64 {
    Table::of(mounts).signature(roots)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_mounts_at_and_below_a_root_count() {
        let of = |table: &[(&str, &str)]| {
            let mount = |&(point, source): &(&str, &str)| Mount {
                point: point.into(),
                source: source.into(),
                ..Mount::default()
            };
            signature_in(&Vec::from_iter(table.iter().map(mount)), &["/data/runs".into()])
        };
        let usual = of(&[("/", "image"), ("/data", "nfs")]);
        assert_eq!(
            usual,
            of(&[("/", "other"), ("/data", "nfs"), ("/data/old", "x"), ("/tmp", "y")])
        );
        assert_ne!(usual, of(&[("/", "image"), ("/data", "another")]));
        assert_ne!(usual, of(&[("/", "image"), ("/data", "nfs"), ("/data/runs/7", "x")]));
    }

    #[test]
    fn a_folder_for_each_sample_comes_to_one_root() {
        let samples = (0..1000).map(|sample| PathBuf::from(format!("/data/reads/{sample}")));
        assert_eq!(
            summarise(samples.chain(["/mnt/b".into()]).collect()),
            ["/data/reads", "/mnt/b"]
        );
    }
}
