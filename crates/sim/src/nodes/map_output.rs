//! The pairs that a node keeps, in memory or in spills, and making them durable.

use std::{cell::Cell, rc::Rc};

use logstep_collective::view::NodeId;
use logstep_protocol::message::saved::{SavedPiece, SavedRuns};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, StoredRun},
};

use crate::{
    job::{PAIR_BYTES, Pair},
    shelf::Trouble,
    storage::Mount,
};

/// A node's unsaved map output.
#[derive(Default)]
pub(super) struct MapOutputStore {
    pieces: Vec<Piece>,
    /// Its spills, until their last other handle is gone.
    spills: Vec<Rc<Stored>>,
    pub is_spilling: bool,
}

/// The pairs of a run that count.
#[derive(Clone)]
pub(super) struct Piece {
    pub run: Run,
    pub units: RangeSet,
}

#[derive(Clone)]
pub(super) enum Run {
    Memory(Rc<[Pair]>),
    Stored(Rc<Stored>),
}

pub(super) struct Stored {
    run: StoredRun,
    /// Whether a commit record may name it.
    is_kept: Cell<bool>,
}

impl MapOutputStore {
    pub fn add(&mut self, pairs: Vec<Pair>, units: RangeSet) {
        if !pairs.is_empty() && !units.is_empty() {
            self.pieces.push(Piece { run: Run::Memory(pairs.into()), units });
        }
    }

    pub fn select(&self, tasks: &RangeSet) -> Vec<Piece> {
        let narrowed = |piece: &Piece| Piece { units: piece.units.within(tasks), ..piece.clone() };
        self.pieces.iter().map(narrowed).filter(|piece| !piece.units.is_empty()).collect()
    }

    pub fn release(&mut self, tasks: &RangeSet) {
        self.pieces.iter_mut().for_each(|piece| piece.units.remove(tasks));
        self.pieces.retain(|piece| !piece.units.is_empty());
    }

    pub fn tasks_in(&self, files: &[String]) -> RangeSet {
        let is_named = |piece: &&Piece| match &piece.run {
            Run::Stored(stored) => files.contains(&stored.run.file),
            Run::Memory(_) => false,
        };
        self.pieces.iter().filter(is_named).map(|piece| &piece.units).collect()
    }

    /// Those in memory.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().filter_map(Piece::memory).map(|run| run.len() as u64 * PAIR_BYTES).sum()
    }

    /// Puts a spill in the place of its pieces. Some of their tasks may have been released since.
    pub fn replace(&mut self, victims: &[Piece], run: StoredRun) {
        let mut units = RangeSet::default();
        for piece in &mut self.pieces {
            let is_same = |victim: &&Piece| {
                victim.memory().zip(piece.memory()).is_some_and(|(a, b)| Rc::ptr_eq(a, b))
            };
            if let Some(victim) = victims.iter().find(is_same) {
                units.add(&piece.units.within(&victim.units));
                piece.units.remove(&victim.units);
            }
        }
        let spill = Rc::new(Stored { run, is_kept: Cell::new(false) });
        self.spills.push(spill.clone());
        self.pieces.push(Piece { run: Run::Stored(spill), units });
        self.pieces.retain(|piece| !piece.units.is_empty());
    }

    /// The spills to delete.
    pub fn take_unused(&mut self) -> Vec<String> {
        let unused = self.spills.extract_if(.., |spill| Rc::strong_count(spill) == 1);
        unused.filter(|spill| !spill.is_kept.get()).map(|spill| spill.run.file.clone()).collect()
    }
}

impl Piece {
    pub fn saved(SavedPiece { run, units, .. }: SavedPiece) -> Self {
        Self { run: Run::Stored(Rc::new(Stored { run, is_kept: Cell::new(true) })), units }
    }

    pub fn memory(&self) -> Option<&Rc<[Pair]>> {
        if let Run::Memory(pairs) = &self.run { Some(pairs) } else { None }
    }

    /// All pairs of the run, counted or not. See [`Shelf::read`](crate::shelf::Shelf::read).
    pub async fn read(&self, checked: &KeyRange, mount: &Mount) -> Result<Rc<[Pair]>, Trouble> {
        match &self.run {
            Run::Memory(pairs) => Ok(pairs.clone()),
            Run::Stored(stored) => {
                let StoredRun { file, index, .. } = &stored.run;
                mount.on_shelf(|shelf| shelf.read(file, *index, checked)).await
            }
        }
    }
}

/// The pairs that count within a range of keys, in order.
pub(super) async fn merge(
    pieces: &[Piece],
    keys: &KeyRange,
    mount: &Mount,
) -> Result<Vec<Pair>, Trouble> {
    let mut pairs = Vec::new();
    for piece in pieces {
        let counts = |pair: &&Pair| {
            piece.units.contains(pair.unit) && keys.contains(&pair.key.to_be_bytes())
        };
        pairs.extend(piece.read(keys, mount).await?.iter().filter(counts));
    }
    pairs.sort();
    Ok(pairs)
}

/// Adds a run to a file, and syncs it.
pub(super) async fn write(
    file: &str,
    pairs: Vec<Pair>,
    mount: &Mount,
) -> Result<StoredRun, Trouble> {
    let run = mount.on_shelf(|shelf| shelf.append(file, pairs.into())).await;
    mount.on_shelf(|shelf| shelf.sync(&run)).await.map(|()| run)
}

/// The pairs in memory become one run in `pack`. Spills are durable already.
pub(super) async fn save(
    mut pieces: Vec<Piece>,
    pack: String,
    writer: NodeId,
    mount: Mount,
) -> Result<SavedRuns, Trouble> {
    let memory: Vec<_> = pieces.extract_if(.., |piece| piece.memory().is_some()).collect();
    let mut saved_runs = SavedRuns::default();
    if !memory.is_empty() {
        let run = write(&pack, merge(&memory, &KeyRange::ALL, &mount).await?, &mount).await?;
        let units = memory.iter().map(|piece| &piece.units).collect();
        saved_runs.pieces.push(SavedPiece { run, units, writer });
    }
    for Piece { run, units } in pieces {
        if let Run::Stored(spill) = run {
            spill.is_kept.set(true);
            saved_runs.pieces.push(SavedPiece { run: spill.run.clone(), units, writer });
        }
    }
    Ok(saved_runs)
}
