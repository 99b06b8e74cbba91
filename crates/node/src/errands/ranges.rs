//! The errands of a last stage that is dealt as ranges of keys.

use std::sync::Arc;

use anyhow::{Error, Result};
use logstep_api::{BadGroup, parallel};
use logstep_collective::view::Rank;
use logstep_io::sync::Mutex;
use logstep_protocol::{
    message::{
        answer::{Answer, Survey},
        errand::{Pairs, RangeErrand},
    },
    saved::{
        files::SavedPart,
        manifest::{Manifest, ManifestId, Scan},
    },
};
use logstep_state::manifests::keys_of_parts;
use logstep_store::{
    ranges::RangeSet,
    run::{self, BLOCK_BYTES, BlockPacker, KeyRange, Merge, MergeLimits, Piece, Resolution},
};

use super::Runner;
use crate::{
    inbox::{Arrivals, Inbox},
    pair_memory::Claim,
    reducer::{Delivery, Reduction},
    saved_pieces,
    subranges::sum_sketches,
};

/// Most of a small range's loading is round trips, so even a node of one thread has so many under way.
const LOADERS: usize = 16;

/// What a shuffle of the last stage has left on a node.
pub struct HeldRange {
    /// By which the leader will ask for it.
    pub id: ManifestId,
    pub delivery: Option<Delivery>,
    /// Its share of giant keys, which other nodes read as they reduce.
    pub _parked: Vec<Piece>,
}

impl Runner<'_> {
    /// Sketches the `keys` of the pieces that some `scans` name, and finds those that are reduced already.
    pub(super) fn survey(
        &self,
        (keys, resolution): (&KeyRange, Resolution),
        scans: &[Scan],
        parts_ahead: &[Manifest],
    ) -> Result<Answer, Vec<Error>> {
        let (runtime, folder) = (self.runtime, &self.runtime.folders.runs);
        let share =
            saved_pieces::scanned(self.manifests, scans, &runtime.folders).map_err(erase)?;
        let recall = |piece| runtime.node_state.map_output.recall(piece);
        let pieces = Vec::from_iter(share.pieces.into_iter().flat_map(recall));
        let sketch_one = |piece: &Piece| {
            self.go_on()?;
            Ok(piece.run.sketch(folder)?.filter(|key| keys.contains(key)))
        };
        let sketch_some =
            |pieces: &&[Piece]| sum_sketches(pieces, &sketch_one, Some(resolution), runtime);
        let batches = Vec::from_iter(pieces.chunks(pieces.len().div_ceil(self.loaders()).max(1)));
        let sketches = all_of(parallel::map_on(self.loaders(), &batches, sketch_some))?;
        let sketch = run::Sketch::sum(&Vec::from_iter(&sketches), resolution, fastrand::u64(..));
        let reduced = keys_of_parts(parts_ahead, &runtime.folders).map_err(|it| erase(vec![it]))?;
        Ok(Answer::Surveyed(Survey { pieces: share.count, sketch, reduced, ..Survey::default() }))
    }

    /// Has parts `report`ed as they become durable. The answer has them all again, in case a report is lost.
    pub(super) fn reduce(
        &self,
        range: RangeErrand,
        report: &(dyn Fn(Vec<SavedPart>) + Sync),
    ) -> Result<Answer, Vec<Error>> {
        let (runtime, epoch) = (self.runtime, self.opening.view.epoch);
        let RangeErrand { pairs, write_id, stint, .. } = range;
        let held = runtime.node_state.held_range.lock().as_mut().and_then(|held| {
            let is_wanted = pairs == Pairs::Held && held.id == ManifestId { epoch, write_id };
            held.delivery.take().filter(|_| is_wanted)
        });
        // Its pairs may not be on storage yet. The leader deals it again once they are.
        if pairs == Pairs::Held && held.is_none() {
            let (saved_runs, fragments, parts) = Default::default();
            return Ok(Answer::Reduced { saved_runs, fragments, parts, has_more: true });
        }
        let delivery = held.map_or_else(|| self.load(range), Ok)?;
        let reported = Mutex::new(Vec::new());
        let early = |parts: Vec<SavedPart>| {
            reported.lock().extend_from_slice(&parts);
            report(parts)
        };
        let reduction = Reduction {
            runtime,
            cx: self.cx,
            launch: self.opening.launch.id,
            epoch,
            write_id,
            // All nodes of a host begin their held ranges together.
            shares_a_pack: pairs == Pairs::Held,
            even_if_empty: pairs == Pairs::None,
            has_whole_groups: true,
            stint,
            early: &early,
        };
        let reduced =
            reduction.run(delivery).and_then(|(answer, _)| runtime.sync_uses().map(|()| answer));
        let mut answer = reduced.or_else(|error| {
            let BadGroup { slot, cause } = error.downcast().map_err(|it| vec![it])?;
            Ok::<_, Vec<Error>>(Answer::BadGroups(vec![(slot, cause)]))
        })?;
        if let Answer::Reduced { parts, .. } = &mut answer {
            parts.append(&mut reported.lock());
        }
        Ok(answer)
    }

    /// Brings a range's pairs from every run into memory, as a shuffle would have. The runs may be far more than one
    /// merge can read, so a few at a time make one sender's.
    fn load(&self, range: RangeErrand) -> Result<Delivery, Vec<Error>> {
        let (runtime, map_output) = (self.runtime, &self.runtime.node_state.map_output);
        let manifests = if range.pairs == Pairs::None { &[] } else { self.manifests };
        let scans =
            Vec::from_iter(manifests.iter().map(|it| Scan { id: it.id, pieces: 0..it.pieces }));
        let saved = saved_pieces::scanned(manifests, &scans, &runtime.folders).map_err(erase)?;
        let pieces = Vec::from_iter(saved.pieces.into_iter().flat_map(|it| map_output.recall(it)));

        let loaders = self.loaders();
        let (inbox, limits) =
            (Inbox::new(runtime.clone()), runtime.node_state.budget.merge_limits(loaders));
        let batches = pieces.chunks(pieces.len().div_ceil(loaders).clamp(1, limits.fan_in()));
        let batches = Vec::from_iter((0..).map(Rank).zip(batches));
        let load = |&(sender, batch): &(Rank, &[Piece])| {
            self.load_some((batch, limits), &range, (&inbox, sender))
        };
        all_of(parallel::map_on(loaders, &batches, load))?;

        let Arrivals { pieces, parked, memory } = inbox.take();
        let RangeErrand { stage, keys, reduced, place, .. } = range;
        let claim: Arc<_> =
            map_output.memory.claim(Claim { bytes: 0, stage, units: RangeSet::default() });
        let bytes = pieces.iter().map(|it| it.run.bytes()).sum();
        let (range, _memory) = (Some((place, keys)), (claim, memory));
        Ok(Delivery { stage, range, reduced, pieces, bytes, parked, _memory })
    }

    fn load_some(
        &self,
        (pieces, limits): (&[Piece], MergeLimits),
        RangeErrand { keys, reduced, .. }: &RangeErrand,
        (inbox, sender): (&Inbox, Rank),
    ) -> Result<(), run::Error> {
        self.go_on()?;
        let mut records = Merge::open(pieces, keys.clone(), &self.runtime.folders.runs, limits)?;
        let (mut packer, mut tray) = (BlockPacker::new(BLOCK_BYTES), inbox.tray(self.loaders()));
        while let Some(record) = records.next_record()? {
            if reduced.contains(record.key) {
                continue;
            }
            if packer.is_too_full_for(&record) {
                self.go_on().and_then(|()| tray.push(sender, packer.block()))?;
                packer.clear();
            }
            packer.push(&record);
        }
        if !packer.block().is_empty() {
            tray.push(sender, packer.block())?;
        }
        tray.finish();
        Ok(())
    }

    /// Each takes a megabyte of the pool for its tray, and buffers for its merge.
    fn loaders(&self) -> usize {
        let budget = self.runtime.node_state.budget;
        (budget.least_inbox >> 20).min(budget.merge >> 18).clamp(1, LOADERS.max(budget.threads))
    }
}

/// Every result, or else every error.
fn all_of<T>(results: Vec<Result<T, run::Error>>) -> Result<Vec<T>, Vec<Error>> {
    let (mut all, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        result.map_or_else(|error| errors.push(error), |it| all.push(it));
    }
    if errors.is_empty() { Ok(all) } else { Err(erase(errors)) }
}

fn erase(errors: Vec<run::Error>) -> Vec<Error> {
    errors.into_iter().map(Error::from).collect()
}
