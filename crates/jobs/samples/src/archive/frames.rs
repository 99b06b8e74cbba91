//! Reading a section of evidence: from end to end, or by stretches that each have a checksum.

use std::{
    fs::File,
    io::{BufReader, Read, Seek, SeekFrom, Take},
    path::Path,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, Extent};
use logstep_io::fs::unreadable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Chunk, Receipt,
    pack::{MAGIC, damaged, open_to},
};
use crate::Tally;

/// A stretch must fit one of the engine's blocks, and the last needs room for the tally.
const STRETCH_BYTES: u64 = 60 << 10;

/// It ends sooner, once it has one in so many of the bytes before it. So ranges of the genome are read with little to
/// spare, however small the file is.
const STRETCH_SHARE: u64 = 256;

/// Each of some whole frames, with the number of its first window. Together they are all of a file of one section, up to
/// its inventory.
#[derive(Default, Serialize, Deserialize)]
pub struct Stretches(pub Vec<(u32, Extent)>);

/// Takes a section's frames, for its checksum and its stretches.
pub struct Surveyor {
    section: Xxh3,
    stretches: Stretches,
    /// Of the last of those.
    checksum: Xxh3,
    has_ended: bool,
}

/// Gives a section's chunks. Only at its end is it known to be sound.
pub struct Frames<'a> {
    path: &'a Path,
    receipt: &'a Receipt,
    section: BufReader<Take<File>>,
    left: u64,
    frame: Vec<u8>,
    surveyor: Surveyor,
    cx: &'a Context,
}

impl Stretches {
    /// The chunks in the `bytes` of one.
    pub fn chunks(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut rest = bytes.strip_prefix(MAGIC).unwrap_or(bytes);
        std::iter::from_fn(move || {
            let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            rest.split_off(..length as usize).filter(|it| !it.is_empty())
        })
    }
}

impl Surveyor {
    pub fn new() -> Self {
        let (section, mut checksum) = (Xxh3::new(), Xxh3::new());
        checksum.update(MAGIC);
        let first = Extent { offset: 0, bytes: MAGIC.len() as u64, checksum: 0 };
        Self { section, stretches: Stretches(vec![(0, first)]), checksum, has_ended: false }
    }

    pub fn add(&mut self, frame: &[u8]) {
        self.has_ended |= frame.is_empty();
        let (window, Extent { offset, bytes, .. }) = *self.last();
        let is_first = offset == 0 && bytes == MAGIC.len() as u64;
        let first_window = || Chunk::first_window(frame).unwrap_or(window);
        let is_full = bytes + frame.len() as u64 > STRETCH_BYTES || bytes >= offset / STRETCH_SHARE;
        if is_first {
            self.last().0 = first_window();
        } else if !self.has_ended && is_full {
            self.close();
            let next = Extent { offset: offset + bytes, bytes: 0, checksum: 0 };
            self.stretches.0.push((first_window(), next));
        }
        for bytes in [&(frame.len() as u32).to_le_bytes(), frame] {
            self.section.update(bytes);
            self.checksum.update(bytes);
            self.last().1.bytes += bytes.len() as u64;
        }
    }

    /// Gives the section's checksum too.
    pub fn finish(mut self) -> (Xxh3, Stretches) {
        self.close();
        (self.section, self.stretches)
    }

    fn close(&mut self) {
        self.last().1.checksum = self.checksum.digest();
        self.checksum.reset();
    }

    fn last(&mut self) -> &mut (u32, Extent) {
        let last = self.stretches.0.len() - 1;
        &mut self.stretches.0[last]
    }
}

impl<'a> Frames<'a> {
    /// Opens the section of a `receipt` in the file at `path`.
    pub fn open(path: &'a Path, receipt: &'a Receipt, cx: &'a Context) -> Result<Self> {
        let (mut file, left) = (open_to(path, receipt.offset, receipt.bytes)?, receipt.bytes);
        file.seek(SeekFrom::Start(receipt.offset)).with_context(|| unreadable(path))?;
        let section = BufReader::with_capacity(256 << 10, file.take(left));
        Ok(Self { path, receipt, section, left, frame: Vec::new(), surveyor: Surveyor::new(), cx })
    }

    /// Gives nothing after the last.
    pub fn next_chunk(&mut self) -> Result<Option<&[u8]>> {
        if !self.surveyor.has_ended {
            self.read_frame()?;
        }
        Ok(Some(&self.frame[..]).filter(|it| !it.is_empty()))
    }

    /// Call it once there are no more chunks.
    pub fn finish(mut self) -> Result<(Tally, Stretches)> {
        self.read_frame()?;
        let (checksum, stretches) = self.surveyor.finish();
        self.receipt.check(&checksum, self.path)?;
        Ok((postcard::from_bytes(&self.frame)?, stretches))
    }

    fn read_frame(&mut self) -> Result<()> {
        self.fill(4)?;
        self.fill(self.frame.first_chunk().copied().map_or(0, u32::from_le_bytes) as usize)?;
        self.surveyor.add(&self.frame);
        Ok(())
    }

    fn fill(&mut self, length: usize) -> Result<()> {
        let fits = length as u64 <= self.left && length <= self.cx.max_pair_bytes();
        ensure!(fits, damaged(self.path, "a frame is too long"));
        self.frame.resize(length, 0);
        self.section.read_exact(&mut self.frame).with_context(|| unreadable(self.path))?;
        self.cx.count_read(length as u64);
        self.left -= length as u64;
        Ok(())
    }
}

/// Hands `take` each chunk of a section of the file at `path`. Nothing may be made of them unless this succeeds.
pub fn read(
    path: &Path,
    receipt: &Receipt,
    cx: &Context,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<(Tally, Stretches)> {
    let mut frames = Frames::open(path, receipt, cx)?;
    while let Some(chunk) = frames.next_chunk()? {
        take(chunk)?;
    }
    frames.finish()
}

#[cfg(test)]
mod tests {
    use logstep_api::LinkedPairs;

    use super::*;

    #[test]
    fn stretches_check_every_byte_and_give_every_chunk_however_large() {
        let mut rng = fastrand::Rng::with_seed(1);
        let chunk = |window| {
            let (mut chunk, most) =
                (Chunk::default(), if rng.u8(..20) == 0 { 60_000 } else { 13_000 });
            chunk.push(window, &vec![7; rng.usize(..most)]).unwrap();
            chunk.bytes().to_vec()
        };
        let chunks = Vec::from_iter((5..3000).map(chunk));
        let (mut file, mut surveyor) = (MAGIC.to_vec(), Surveyor::new());
        for frame in chunks.iter().chain(&[Vec::new(), Tally::default().encode().unwrap()]) {
            file.extend((frame.len() as u32).to_le_bytes().iter().chain(frame));
            surveyor.add(frame);
        }
        let (Stretches(stretches), mut end, mut found) = (surveyor.finish().1, 0, Vec::new());
        for &(window, stretch) in &stretches {
            let bytes = &file[end as usize..stretch.end() as usize];
            assert_eq!(stretch, Extent::of(bytes, std::mem::replace(&mut end, stretch.end())));
            assert_eq!(
                Chunk::first_window(Stretches::chunks(bytes).next().unwrap()).unwrap(),
                window
            );
            found.extend(Stretches::chunks(bytes));
        }
        assert!(end == file.len() as u64 && found == chunks && stretches.len() < chunks.len() / 2);
        let stretches = stretches.into_iter().map(|it| (Vec::new(), it.1)).collect();
        assert!(LinkedPairs { recipe: Vec::new(), stretches }.fit_blocks());
    }
}
