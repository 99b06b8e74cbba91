//! All files of some rows, found and stamped.

use std::{
    ffi::OsStr,
    iter,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::FileStamp;

use super::{Folders, Lane, Row, RowSet, origin::Source};

/// A sample may have millions of files, so this holds only a path and a stamp for each, and makes its lanes as they
/// are asked for.
#[derive(Default)]
pub struct Files<'a>(Vec<OfSet<'a>>);

/// Those of one [`RowSet`].
pub(super) struct OfSet<'a> {
    pub source: Source,
    /// Each with its number of lanes.
    pub rows: Vec<(&'a Row, usize)>,
    /// Row by row, and lane by lane.
    pub paths: PathList,
    pub stamps: Vec<FileStamp>,
}

/// Paths in one piece of memory, each ended by a zero byte, which no path has.
#[derive(Default)]
pub(super) struct PathList(Vec<u8>);

impl PathList {
    pub fn extend(&mut self, paths: Vec<PathBuf>) {
        self.0.reserve(paths.iter().map(|it| it.as_os_str().len() + 1).sum());
        for path in paths {
            self.0.extend_from_slice(path.as_os_str().as_bytes());
            self.0.push(0);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Path> {
        let paths = self.0.split_inclusive(|&byte| byte == 0);
        paths.map(|bytes| Path::new(OsStr::from_bytes(&bytes[..bytes.len() - 1])))
    }
}

impl<'a> Files<'a> {
    /// Fails unless each row of the `sets` has all its files.
    pub fn find(sets: &'a [RowSet], folders: &Folders) -> Result<Self> {
        Ok(Self(sets.iter().map(|set| set.find(folders)).collect::<Result<_>>()?))
    }

    /// In order.
    pub fn lanes(&self) -> impl Iterator<Item = Lane> {
        self.0.iter().flat_map(|set @ &OfSet { source, .. }| {
            let mut files = set.paths.iter().map(Path::to_owned).zip(set.stamps.iter().copied());
            set.rows.iter().flat_map(|&(row, lanes)| iter::repeat_n(row, lanes)).map(move |row| {
                Lane {
                    sample: row.sample,
                    name: row.lane.clone(),
                    format: row.format,
                    files: files.by_ref().take(row.files.len()).collect(),
                    source,
                    numbering: None,
                }
            })
        })
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.iter().map(|set| set.stamps.len()).sum()
    }

    /// The size of them all.
    pub fn bytes(&self) -> u64 {
        self.0.iter().flat_map(|set| &set.stamps).map(|stamp| stamp.bytes).sum()
    }
}
