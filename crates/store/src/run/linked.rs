//! Runs whose records are never written, since a file on storage has them already, in a job's own form.
//!
//! Only the index is written. It lists stretches of that file in the place of blocks, and a cursor has the job unpack each
//! one that it has read and checked. See `journal/old-evidence.md`.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Appender, BLOCK_BYTES, BlockPacker, Error, Extent, Index, Record, StoredRun};

/// The pairs that a file holds.
#[derive(Clone, Debug, Default)]
pub struct LinkedPairs {
    /// A few bytes that say how to unpack them.
    pub recipe: Vec<u8>,
    /// Each stretch of the file, with the key of its first pair. The pairs of all of them ascend by key and order, and no
    /// two have both alike.
    pub stretches: Vec<(Vec<u8>, Extent)>,
}

/// Knows the form of linked files.
pub trait Unpacker: Send + Sync {
    /// Gives `take` the key, the order and the value of each pair in a `stretch`.
    fn unpack(&self, recipe: &[u8], stretch: &[u8], take: &mut TakePair) -> Result<(), Error>;

    /// Hears that such a file is damaged.
    fn note_damage(&self);
}

/// See [`Unpacker::unpack`].
pub type TakePair<'a> = dyn FnMut(&[u8], u64, &[u8]) + Send + 'a;

/// What follows the index of a linked run.
#[derive(Serialize, Deserialize)]
pub(super) struct Link {
    pub file: String,
    recipe: Vec<u8>,
    unit: u64,
}

/// Turns the stretches of one run into blocks.
pub(super) struct Unpacking {
    pub link: Arc<Link>,
    pub unpacker: Arc<dyn Unpacker>,
}

impl LinkedPairs {
    /// Whether each stretch can stand for a block.
    pub fn fit_blocks(&self) -> bool {
        self.stretches.iter().all(|(_, it)| it.bytes <= BLOCK_BYTES as u64)
    }

    /// Writes the `index` of their run, as the work of a `unit`. The file that has them lies in the same folder, under
    /// the name `linked`.
    pub fn write(&self, linked: &str, unit: u64, index: &Appender) -> Result<StoredRun, Error> {
        let of_one_key = self.stretches.chunk_by(|a, b| a.0 == b.0);
        let weights = of_one_key.map(|all| (&all[0].0, all.iter().map(|it| it.1.bytes).sum()));
        let own = Index {
            blocks: self.stretches.iter().map(|it| it.1).collect(),
            borders: self.stretches.iter().map(|it| (&it.0, 0)).collect(),
            sketch: weights.collect(),
            link: None,
        };
        let link = Link { file: linked.to_owned(), recipe: self.recipe.clone(), unit };
        let encoded = postcard::to_stdvec(&(&own, link)).expect("an index can always be encoded");
        let place = Extent::of(&encoded, index.append(&encoded)?);
        Ok(StoredRun { file: index.name().to_owned(), index: place, bytes: own.sketch.weight() })
    }
}

impl Unpacking {
    /// The block for a stretch that has been `read`, if there was one.
    pub fn block(&self, read: Result<Option<Bytes>, Error>) -> Result<Option<Bytes>, Error> {
        if matches!(read, Err(Error::Damaged { .. })) {
            self.unpacker.note_damage();
        }
        let Some(stretch) = read? else { return Ok(None) };
        let (mut packer, unit) = (BlockPacker::new(usize::MAX), self.link.unit);
        self.unpacker.unpack(&self.link.recipe, &stretch, &mut |key, order, value| {
            packer.push(&Record { key, order, unit, sequence: 0, large: false, value });
        })?;
        Ok(Some(Bytes::copy_from_slice(packer.block())))
    }
}
