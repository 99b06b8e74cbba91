//! Sorted pairs in a node's hands, and making them durable.

use std::sync::Arc;

use logstep_collective::view::Epoch;
use logstep_store::{
    ranges::RangeSet,
    run::{Error, KeyRange, Merge, OwnedFile, Piece, Run},
};

use super::workshop::Workshop;
use crate::{
    bundle::Bundle,
    job::Stage,
    protocol::{
        orders::Phase,
        saved::{Deposit, SavedPiece},
    },
};

/// Pairs of one stage, in memory or in this node's own spills.
pub type Parcel = Bundle<Piece, Arc<OwnedFile>>;

impl Parcel {
    /// Takes out the pieces that are in memory.
    pub(super) fn take_memory(&mut self) -> Vec<Piece> {
        self.pieces.extract_if(.., |piece| piece.run.in_memory()).collect()
    }

    /// The units whose pairs depend on any of these files.
    pub(super) fn units_in(&self, files: &[String]) -> RangeSet {
        let spills = self.pieces.iter().filter_map(|piece| match &piece.run {
            Run::Stored { run, .. } => Some((run.file.as_str(), &piece.units)),
            Run::Memory(_) => None,
        });
        let all = spills.chain(self.large.iter().map(|(file, units)| (file.name(), units)));
        all.filter(|(name, _)| files.iter().any(|file| file == name))
            .map(|(_, units)| units)
            .collect()
    }

    /// Makes the pairs durable. Those in memory become one run in the host's file of the phase, and
    /// stay at hand while there is room. Spills are durable already, and are not written again.
    pub(super) fn save(
        mut self,
        stage: Stage,
        epoch: Epoch,
        phase: Phase,
        workshop: &Workshop,
    ) -> Result<Deposit, Error> {
        let (site, memory) = (&workshop.site, self.take_memory());
        let mut deposit = Deposit::default();
        if !memory.is_empty() {
            let pack = workshop.pack(epoch, phase);
            let merge = Merge::open(
                &memory,
                KeyRange::ALL,
                &workshop.folders.runs,
                site.budget.merge_limits(1),
            )?;
            let run = merge.write_to(&pack, memory.iter().map(|piece| piece.run.bytes()).sum())?;
            pack.sync()?;
            let units = memory.iter().map(|piece| &piece.units).collect();
            let saved = SavedPiece { run, units, writer: site.id };
            site.holdings.keep_copy(stage, &saved, memory);
            deposit.pieces.push(saved);
        }
        for Piece { run, units } in self.pieces {
            if let Run::Stored { run, owner, .. } = run {
                owner.inspect(|file| file.keep());
                deposit.pieces.push(SavedPiece { run, units, writer: site.id });
            }
        }
        for (file, units) in self.large {
            file.keep();
            deposit.large.push((file.name().to_owned(), units));
        }
        Ok(deposit)
    }
}
