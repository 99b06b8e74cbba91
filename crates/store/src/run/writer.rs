//! Writing a run to a file. Each slice of it is merged and written by a thread of its own.

use logstep_io::thread;

use super::{
    Appender, BLOCK_BYTES, BlockPacker, Error, Extent, Index, KeyList, KeyRange, Record,
    Resolution, Sketch, Slices, StoredRun,
    keys::{KeyWriter, separator, shared_len},
    sketch::Sampler,
};

/// Blocks are written together, in pieces of about this size.
const WRITE_BYTES: usize = 512 << 10;

/// A small run has small blocks, about so many. A wave reads whole blocks of every run, so many short
/// waves would otherwise read each byte several times.
const BLOCKS: usize = 512;

/// A border adds at most so much to the index, however long its key is.
const BORDER_BYTES: usize = 64;

/// Writes the blocks of one slice, from its records in order.
struct SliceWriter<'a> {
    file: &'a Appender,
    packer: BlockPacker,
    /// Blocks not yet written.
    buffer: Vec<u8>,
    /// Every block's extent. From index `written` on, their offsets are relative to the buffer.
    blocks: Vec<Extent>,
    written: usize,
    borders: KeyWriter,
    /// No key of an earlier block comes after this.
    last_key: Vec<u8>,
    sampler: Sampler,
}

impl StoredRun {
    /// Writes the records within `keys` as one run. The slices' blocks lie in the file in any
    /// order, and the run's index puts them right.
    pub fn write(slices: &Slices, keys: &KeyRange, file: &Appender) -> Result<Self, Error> {
        let ranges = slices.split(keys.clone());
        let mut resolution = Resolution::for_run(slices.run_bytes());
        resolution.max_bytes /= ranges.len() as u32;
        let block_bytes =
            (slices.run_bytes() as usize / BLOCKS).clamp(BLOCK_BYTES / 16, BLOCK_BYTES);
        let write_slice = |range: KeyRange| {
            let mut writer = SliceWriter::new(file, range.from.clone(), resolution, block_bytes);
            let mut merge = slices.merge(range)?;
            while let Some(record) = merge.next_record()? {
                writer.push(&record)?;
            }
            writer.finish()
        };
        let parts = match <[_; 1]>::try_from(ranges) {
            Ok([only]) => vec![write_slice(only)?],
            Err(many) => thread::each(many, write_slice).into_iter().collect::<Result<_, _>>()?,
        };
        let index = Index {
            blocks: parts.iter().flat_map(|part| part.blocks.iter().copied()).collect(),
            borders: KeyList::concat(parts.iter().map(|part| part.borders.reader())),
            sketch: Sketch::concat(parts.iter().map(|part| &part.sketch)),
            link: None,
        };
        let bytes = index.blocks.iter().map(|block| block.bytes).sum();
        let index = postcard::to_stdvec(&index).expect("an index can always be encoded");
        let index = Extent::of(&index, file.append(&index)?);
        Ok(Self { file: file.name().to_owned(), index, bytes })
    }
}

impl<'a> SliceWriter<'a> {
    fn new(file: &'a Appender, from: Vec<u8>, resolution: Resolution, block_bytes: usize) -> Self {
        Self {
            file,
            packer: BlockPacker::new(block_bytes),
            buffer: Vec::new(),
            blocks: Vec::new(),
            written: 0,
            borders: KeyWriter::default(),
            last_key: from,
            sampler: Sampler::new(resolution, fastrand::u64(..)),
        }
    }

    #[inline]
    fn push(&mut self, record: &Record) -> Result<(), Error> {
        if self.packer.is_too_full_for(record) {
            self.close_block();
            if self.buffer.len() >= WRITE_BYTES {
                self.write()?;
            }
        }
        if self.packer.block().is_empty() {
            let whole = separator(&self.last_key, record.key);
            let kept = whole.len().min(shared_len(self.borders.last(), whole) + BORDER_BYTES);
            self.borders.push(&whole[..kept], u64::from(kept < whole.len()));
        }
        self.sampler.add_record(record.key, self.packer.push(record));
        Ok(())
    }

    /// Gives the index of the slice alone.
    fn finish(mut self) -> Result<Index, Error> {
        if !self.packer.block().is_empty() {
            self.close_block();
            self.write()?;
        }
        let (borders, sketch) = (self.borders.finish(), self.sampler.finish());
        Ok(Index { blocks: self.blocks, borders, sketch, link: None })
    }

    fn close_block(&mut self) {
        self.blocks.push(Extent::of(self.packer.block(), self.buffer.len() as u64));
        self.buffer.extend_from_slice(self.packer.block());
        self.packer.last_key().clone_into(&mut self.last_key);
        self.packer.clear();
    }

    fn write(&mut self) -> Result<(), Error> {
        let offset = self.file.append(&self.buffer)?;
        self.blocks[self.written..].iter_mut().for_each(|block| block.offset += offset);
        self.written = self.blocks.len();
        self.buffer.clear();
        Ok(())
    }
}
