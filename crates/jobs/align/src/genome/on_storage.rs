//! Reading a genome that lies on shared storage. If that were mapped, an error would kill the process.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, Result};

use super::{Genome, HEADER_BYTES, Sections};
use crate::mapping::Mapping;

/// Bases are read at least so many bytes at a time.
const WINDOW_BYTES: usize = 64 << 10;

/// The packed bases in a file.
pub(super) struct StoredBases {
    file: File,
    path: PathBuf,
    place: Range<usize>,
    reading: Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    /// The bytes that were read last, and where they start in the file.
    window: Vec<u8>,
    start: usize,
    error: Option<io::Error>,
}

impl Genome {
    /// Reads all but the bases of the index at `prefix`, which are read as they are [fetched](Self::fetch). Nothing that
    /// is made of those counts until [`check_fetches`](Self::check_fetches) has passed. It is not for aligning.
    pub fn read(prefix: &Path) -> Result<Self> {
        let path = Self::path(prefix);
        let read = || {
            let file = File::open(&path)?;
            let bytes = file.metadata()?.len() as usize;
            io::Result::Ok((Mapping::filled(bytes, |copy| read_layout(&file, copy))?, file))
        };
        let (layout, file) = read().with_context(|| format!("cannot read {}", path.display()))?;
        let genome =
            Self::parse(layout).with_context(|| format!("{} is damaged", path.display()))?;
        let stored =
            StoredBases { file, path, place: genome.bases.clone(), reading: Mutex::default() };
        Ok(Self { stored: Some(Arc::new(stored)), ..genome })
    }

    /// Fails if any bases could not be read since it was last asked.
    pub fn check_fetches(&self) -> Result<()> {
        let Some(StoredBases { path, reading, .. }) = self.stored.as_deref() else { return Ok(()) };
        let error = reading.lock().unwrap_or_else(PoisonError::into_inner).error.take();
        error.map_or(Ok(()), Err).with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Fills the `copy` of a `file`, but for its bases.
fn read_layout(file: &File, copy: &mut [u8]) -> io::Result<()> {
    let Some(header) = copy.get_mut(..HEADER_BYTES) else { return Ok(()) };
    file.read_exact_at(header, 0)?;
    let Some(Sections { bases, .. }) = Sections::of(copy) else { return Ok(()) };
    file.read_exact_at(&mut copy[HEADER_BYTES..bases.start], HEADER_BYTES as u64)?;
    file.read_exact_at(&mut copy[bases.end..], bases.end as u64)
}

impl StoredBases {
    /// Hands `take` these `bytes` of them. After an error they are not the file's.
    #[cold]
    pub(super) fn read(&self, bytes: Range<usize>, take: impl FnOnce(&[u8])) {
        let Reading { window, start, error } =
            &mut *self.reading.lock().unwrap_or_else(PoisonError::into_inner);
        let (first, end) = (self.place.start + bytes.start, self.place.start + bytes.end);
        if first < *start || end > *start + window.len() {
            *start = first - first % WINDOW_BYTES;
            window.resize(end.next_multiple_of(WINDOW_BYTES).min(self.place.end) - *start, 0);
            if error.is_none() {
                *error = self.file.read_exact_at(window, *start as u64).err();
            }
        }
        take(&window[first - *start..end - *start]);
    }
}
