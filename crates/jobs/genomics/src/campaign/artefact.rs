//! A sample's *artefact*: all that is kept of its reads once they are weighed.
//!
//! It is what the first stage emits, and all that the later stages know of the sample. Nothing in it
//! depends on the other samples, on its place in the sheet, on its sex or on `--par`. The engine keeps
//! it until the output is in place, so no change to those costs an alignment. The evidence of an earlier
//! output becomes the same pairs. See `journal/sample-as-the-unit.md`.
//!
//! It has a key for each [`Kind`]. Any reducer of the first stage may add to both.

use anyhow::{Result, bail};
use logstep_api::Emit;
use serde::{Deserialize, Serialize};

use crate::{
    archive::{Chunk, Maker, Receipt},
    grid::{ArtefactKey, Kind},
    qc::Tally,
};

/// What a value under the [`Kind::Evidence`] key is. They come in this order, after the sample's [`Origin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece {
    /// A [`Chunk`]. They come in the genome's order.
    Windows,
    /// Some [`Counts`].
    Counts,
    /// An [`ArchivedCram`](crate::cram::ArchivedCram).
    ArchivedCram,
    /// Some of the [`Inventory`](crate::sheet::Inventory) of the sample's files.
    Inventory,
    /// Some of the [`Contents`](crate::archive::Contents) of those files.
    Contents,
    /// It has no bytes, and says that the sample was not aligned by this job.
    Reused,
    /// The [`Stretches`](crate::archive::Stretches) of its [original](Origin::original) file.
    Stretches,
    /// It has no bytes, and says that the windows stay [in place](super::in_place), in that file.
    InPlace,
}

/// Where an artefact comes from.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub maker: Maker,
    /// That of the file that it is reused from, if that holds just what the artefact does.
    pub original: Option<Receipt>,
}

/// What one reducer has found in the reads, apart from their evidence.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    pub tally: Tally,
    /// The paths of two lanes that have the same reads, wholly or in part, if any do.
    pub twins: Option<[String; 2]>,
}

/// Emits one reducer's share of an artefact.
pub struct Writer {
    key: Vec<u8>,
    chunk: Chunk,
}

impl Piece {
    /// Saved work has these numbers, so none may change.
    const ORDERS: [(Self, u64); 7] = [
        (Self::Counts, 1 << 32),
        (Self::ArchivedCram, (1 << 32) + 1),
        (Self::Inventory, (1 << 32) + 2),
        (Self::Contents, (1 << 32) + 5),
        (Self::Reused, (1 << 32) + 6),
        (Self::Stretches, (1 << 32) + 16),
        (Self::InPlace, (1 << 32) + 17),
    ];

    pub fn of_order(order: u64) -> Result<Self> {
        match Self::ORDERS.iter().find(|(_, own)| *own == order) {
            Some(&(piece, _)) => Ok(piece),
            None if order < 1 << 32 => Ok(Self::Windows),
            None => bail!("a saved sample has a piece that this build does not know"),
        }
    }
}

impl Writer {
    pub fn new(slot: u32) -> Self {
        Self { key: ArtefactKey { slot, kind: Kind::Evidence }.encode(), chunk: Chunk::default() }
    }

    /// Takes the encoded evidence of the windows that have reads, in the genome's order.
    pub fn add_window(&mut self, window: u32, evidence: &[u8], out: &mut dyn Emit) -> Result<()> {
        self.chunk.push(window, evidence)?;
        if self.chunk.is_full() { self.flush(out) } else { Ok(()) }
    }

    pub fn add(&self, piece: Piece, bytes: &[u8], out: &mut dyn Emit) -> Result<()> {
        let order = match Piece::ORDERS.iter().find(|(own, _)| *own == piece) {
            Some(&(_, order)) => order,
            None => 1 + u64::from(Chunk::first_window(bytes)?),
        };
        out.emit_ordered(&self.key, order, bytes)
    }

    /// One reducer of each sample says this.
    pub fn add_origin(&self, origin: &Origin, out: &mut dyn Emit) -> Result<()> {
        out.emit(&self.key, &postcard::to_stdvec(origin)?)
    }

    /// However the sample's keys were cut into ranges, their counts add up the same.
    pub fn finish(mut self, counts: &Counts, out: &mut dyn Emit) -> Result<()> {
        self.flush(out)?;
        self.add(Piece::Counts, &postcard::to_stdvec(counts)?, out)
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<()> {
        match std::mem::take(&mut self.chunk).bytes() {
            [] => Ok(()),
            chunk => self.add(Piece::Windows, chunk, out),
        }
    }
}
