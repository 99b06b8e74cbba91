//! One host's copy of the shared files, cut into chunks.

use std::{
    io,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use crc32fast::Hasher;
use logstep_collective::swarm::Chunk;
use logstep_io::{
    fs::{File, Filler},
    sync::Mutex,
};

/// The size of every chunk but a file's last.
pub const CHUNK_BYTES: usize = 512 << 10;

/// Files that fill up in any order. Chunks are numbered through the files, one after another.
pub struct Replica {
    files: Vec<File>,
    /// For each file, until all are whole.
    fillers: Mutex<Vec<Option<Filler>>>,
    places: Vec<Place>,
    /// Set once the chunk is stored.
    checksums: Vec<OnceLock<u32>>,
    stored_chunks: AtomicUsize,
}

/// Where a chunk lies.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub file: usize,
    pub offset: u64,
    pub bytes: usize,
}

impl Replica {
    /// Takes files that have their final sizes, but not yet their content.
    pub fn new(files: Vec<File>) -> io::Result<Self> {
        let mut places = Vec::new();
        for (file, handle) in files.iter().enumerate() {
            let size = handle.metadata()?.len();
            places.extend((0..size).step_by(CHUNK_BYTES).map(|offset| Place {
                file,
                offset,
                bytes: (size - offset).min(CHUNK_BYTES as u64) as usize,
            }));
        }
        let checksums = vec![OnceLock::new(); places.len()];
        let fillers = Mutex::new(files.iter().map(File::request_huge_pages).collect());
        Ok(Self { files, fillers, places, checksums, stored_chunks: AtomicUsize::new(0) })
    }

    /// How much of it is stored.
    pub fn percent(&self) -> u8 {
        let stored = self.stored_chunks.load(Relaxed);
        (100 * stored).checked_div(self.places.len()).unwrap_or(100) as u8
    }

    /// The files, in the order that they were given.
    pub fn files(&self) -> &[File] {
        &self.files
    }

    /// The CRC-32 of the file at this index, once it is whole. It follows from the chunks'
    /// checksums, so no byte is read.
    pub fn crc32(&self, file: usize) -> u32 {
        let mut whole = Hasher::new();
        let stored = (0..self.chunks()).filter_map(|chunk| Some((chunk, self.find(Chunk(chunk))?)));
        for (chunk, (place, checksum)) in stored.filter(|(_, (place, _))| place.file == file) {
            // The checksum starts from the chunk's number. Combining is linear, so doing it again
            // takes the number out.
            let mut plain = Hasher::new_with_initial(chunk);
            plain.combine(&Hasher::new_with_initial_len(checksum, place.bytes as u64));
            whole.combine(&Hasher::new_with_initial_len(plain.finalize(), place.bytes as u64));
        }
        whole.finalize()
    }

    pub(super) fn chunks(&self) -> u32 {
        self.places.len() as u32
    }

    pub(super) fn place(&self, chunk: Chunk) -> Option<Place> {
        self.places.get(chunk.index()).copied()
    }

    /// Where a stored chunk lies, and its checksum.
    pub(super) fn find(&self, chunk: Chunk) -> Option<(Place, u32)> {
        Some((self.place(chunk)?, *self.checksums[chunk.index()].get()?))
    }

    /// Stores a chunk that has a place, unless it is stored already. If it `may_block` for its huge page,
    /// the kernel need not move it there later.
    pub(super) fn store(
        &self,
        chunk: Chunk,
        bytes: &[u8],
        checksum: u32,
        may_block: bool,
    ) -> io::Result<()> {
        let (place, stored) = (self.places[chunk.index()], &self.checksums[chunk.index()]);
        if stored.get().is_none() {
            let filler = self.fillers.lock().get(place.file).cloned().flatten();
            if !filler.is_some_and(|fill| fill(bytes, place.offset, may_block)) {
                self.files[place.file].write_all_at(bytes, place.offset).map_err(|error| {
                    io::Error::other(format!("cannot hold the shared files in memory: {error}"))
                })?;
            }
            let is_new = stored.set(checksum).is_ok();
            if is_new && self.stored_chunks.fetch_add(1, Relaxed) + 1 == self.places.len() {
                self.fillers.lock().clear();
            }
        }
        Ok(())
    }
}

/// Covers a chunk's number too, so that sound bytes in the wrong place do not pass.
pub(super) fn checksum(chunk: Chunk, bytes: &[u8]) -> u32 {
    let mut hasher = Hasher::new_with_initial(chunk.0);
    hasher.update(bytes);
    hasher.finalize()
}
