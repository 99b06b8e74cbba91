//! Reducing a node's ranges of keys, one on each thread, and making the result durable.

use std::time::Instant;

use anyhow::{Context as _, Result};
use logstep_collective::view::Epoch;
use logstep_store::{
    ranges::RangeSet,
    run::{Appender, KeyRange, MergeLimits, Piece, Run, Sorter},
};

use super::{collector::Collector, feed::Feed, parcel::Parcel, workshop::Workshop};
use crate::{
    attempt,
    files::Own,
    job::{Context, Layout, Pairs, Part, Stage},
    output::writer::ContentWriter,
    panics, parallel,
    protocol::{orders::Phase, report::Answer, saved::SavedPart, usage::Usage},
};

/// What a shuffle has brought to one node.
pub struct Delivery {
    pub stage: Stage,
    /// Its ranges, each with its place among all of the wave.
    pub ranges: Vec<(u32, KeyRange)>,
    pub pieces: Vec<Piece>,
}

/// One call to reduce a delivery.
pub struct Reduction<'a> {
    pub workshop: &'a Workshop,
    pub cx: &'a Context,
    pub epoch: Epoch,
    pub phase: Phase,
    pub even_if_empty: bool,
}

impl Delivery {
    /// What the inbox does not hold is free for reading spills, which may save a pass over them.
    fn limits(&self, workshop: &Workshop) -> MergeLimits {
        let runs = self.pieces.iter().map(|piece| &piece.run).filter(|run| run.in_memory());
        let (budget, held) = (workshop.site.budget, runs.map(Run::bytes).sum::<u64>() as usize);
        let bytes = budget.merge + budget.inbox.saturating_sub(held);
        MergeLimits { bytes: bytes / self.ranges.len().max(1) }
    }
}

impl Reduction<'_> {
    pub fn run(&self, mut delivery: Delivery) -> Result<Answer> {
        let Self { workshop, epoch, phase, .. } = *self;
        let mut answer = Answer::using(RangeSet::default());
        if delivery.ranges.is_empty() || delivery.pieces.is_empty() && !self.even_if_empty {
            return Ok(answer);
        }
        let limits = delivery.limits(workshop);
        workshop.bound_fan_in(&mut delivery.pieces, &KeyRange::ALL, limits)?;

        if !workshop.plan.shape.is_last(delivery.stage) {
            let mut chained = Parcel::default();
            let parcels =
                self.on_each_range(&delivery, |_, feed, cx| self.chain(delivery.stage, feed, cx))?;
            parcels.into_iter().for_each(|parcel| chained.append(parcel));
            let next = delivery.stage.next();
            drop(delivery);
            answer.deposit = chained.save(next, epoch, phase, workshop)?;
        } else if workshop.plan.layout == Layout::Parts {
            let parts = self
                .on_each_range(&delivery, |place, feed, cx| self.write_own_file(place, feed, cx))?;
            answer.parts.extend(parts.into_iter().flatten());
        } else {
            let pack = workshop.pack(epoch, phase);
            let write = |place, feed: &mut Feed, cx: &Context| {
                self.has_part(feed)?.then(|| self.write_part(place, feed, &pack, cx)).transpose()
            };
            answer.parts.extend(self.on_each_range(&delivery, write)?.into_iter().flatten());
            pack.sync()?;
        }
        workshop.site.measure_memory();
        Ok(answer)
    }

    /// The pairs stay in the delivery, so a failed attempt can be made again.
    fn on_each_range<T: Send>(
        &self,
        delivery: &Delivery,
        work: impl Fn(u32, &mut Feed, &Context) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let workshop = self.workshop;
        let (prefixed, limits) =
            (workshop.plan.shape.has_prefix(delivery.stage), delivery.limits(workshop));
        let reduce = |(place, keys): &(u32, KeyRange)| {
            let (cx, started) = (self.cx.fork(), Instant::now());
            let done = attempt::retry(&cx, || {
                let mut feed =
                    Feed::open(&delivery.pieces, keys.clone(), prefixed, limits, workshop, &cx)?;
                let done = work(*place, &mut feed, &cx);
                feed.conclude(done)
            });
            let usage = Usage {
                reducing: started.elapsed(),
                counters: cx.take_counters(),
                ..Usage::default()
            };
            workshop.site.usage().add(usage);
            done.with_context(|| {
                format!("the reducer of the keys from \"{}\" failed", abridged(&keys.from))
            })
        };
        parallel::each(&delivery.ranges, reduce).into_iter().collect()
    }

    fn chain(&self, stage: Stage, feed: &mut Feed, cx: &Context) -> Result<Parcel> {
        let mut sorter = Sorter::new(self.workshop.site.budget.sorter);
        let (mut out, mut groups) = (Collector::new(self.workshop, cx, &mut sorter), Vec::new());
        while let Some(group) = feed.next_group()? {
            out.begin_group(group);
            let job = self.workshop.job();
            panics::catch("chain", || job.chain(stage, &mut Pairs::new(feed), &mut out, cx))?;
            groups.push(group..group + 1);
        }
        out.check()?;
        Ok(out.finish(&groups.into_iter().collect())?)
    }

    fn has_part(&self, feed: &mut Feed) -> Result<bool> {
        Ok(feed.next_group()?.is_some() || self.even_if_empty)
    }

    fn write_own_file(
        &self,
        place: u32,
        feed: &mut Feed,
        cx: &Context,
    ) -> Result<Option<SavedPart>> {
        if !self.has_part(feed)? {
            return Ok(None);
        }
        let (file, owner) =
            self.workshop.folders.out.create(self.workshop.site.file_name(Own::Part))?;
        let part = self.write_part(place, feed, &file, cx)?;
        file.sync()?;
        owner.keep();
        Ok(Some(part))
    }

    fn write_part(
        &self,
        place: u32,
        feed: &mut Feed,
        file: &Appender,
        cx: &Context,
    ) -> Result<SavedPart> {
        let mut writer =
            ContentWriter::new(file, self.workshop.site.budget.sorter.clamp(1 << 16, 1 << 20));
        let mut part = Part::new(&mut writer);
        let job = self.workshop.job();
        panics::catch("reduce", || job.reduce(&mut Pairs::new(feed), &mut part, cx))?;
        let note = part.note;
        Ok(SavedPart { place, note, content: writer.finish()? })
    }
}

fn abridged(key: &[u8]) -> impl std::fmt::Display {
    key[..key.len().min(40)].escape_ascii()
}
