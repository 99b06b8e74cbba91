//! The first reduce's part: one pass over a bin's values serves both the file and the caller.
//!
//! The reducer's own thread finds the duplicates, and cuts the values into batches. The node's idle
//! threads help to encode those, so a bin with very many reads is not left to one core.

use std::{collections::VecDeque, ops::Range, thread};

use anyhow::{Context, Result};
use logstep_align::{Genome, Simd};
use logstep_api::Values;

use super::{
    Cram,
    backlog::Backlog,
    batch::Batch,
    section::Section,
    shelf::Shelf,
    sorter::Sorter,
    stand_ins::{StandIns, Upcoming},
    value::{self, DAMAGED, ForCaller, Records},
    verbatim::Copied,
    writer::Writer,
};
use crate::{
    crew::{Crew, Place},
    grid::Regions,
    sieve::RegionReads,
};

/// About what a batch takes while it is encoded. Threads help only if the node's scratch space has that.
const BYTES_A_BATCH: usize = 8 << 20;

/// So many unfinished containers keep the encoder's lanes full, if there is memory for them.
const MOST_WAITING: usize = 5;

/// The file and the caller take turns, so that each finds its tables in the cache. A turn has about so many
/// bytes for the caller.
const TURN_BYTES: usize = 8 << 10;

/// Gives the caller its values of a bin, and meanwhile appends the bin's records to the file.
pub struct Tee<'t, 's, 'p, 'a> {
    values: &'t mut Values<'p, 'a>,
    sorter: Sorter,
    regions: Regions,
    /// Nothing in a bin of reads that have no position.
    region: Option<u32>,
    space: &'t mut Workspace<'s>,
    upcoming: Upcoming<'t>,
    turn: Turn,
    cutter: Cutter<'t, 's>,
}

/// Cuts batches from the backlog, and appends them to the file.
struct Cutter<'t, 's> {
    cram: &'t Cram<'t>,
    crew: &'t Crew,
    is_placed: bool,
    section: &'t mut Section<'s>,
    shelf: Shelf<'t>,
    /// The batches that idle threads will encode. Their memory goes when their places do.
    waiting: Vec<((Batch, Writer), Place<'t>)>,
}

/// Memory that serves bin after bin.
pub struct Workspace<'s> {
    backlog: Backlog,
    own: Option<(Batch, Writer)>,
    stand_ins: StandIns<'s>,
}

/// The caller's values of one turn.
#[derive(Default)]
struct Turn {
    bytes: Vec<u8>,
    /// The order and the place of those that it has yet to take.
    untaken: VecDeque<(u64, Range<usize>)>,
}

impl<'t, 's, 'p, 'a> Tee<'t, 's, 'p, 'a> {
    /// The `crew` is that of the node's reducers.
    pub fn new(
        cram: &'t Cram<'t>,
        (crew, space): (&'t Crew, &'t mut Workspace<'s>),
        region: Option<u32>,
        values: &'t mut Values<'p, 'a>,
        section: &'t mut Section<'s>,
    ) -> Self {
        let regions = cram.options.caller.regions();
        space.backlog.begin(region.map_or(0, |region| regions.span(region).start));
        let [shelf, for_values] =
            [4, 16].map(|share| Shelf::new(cram.cx.scratch_bytes() / share, cram.cx.scratch_dir()));
        let (upcoming, (sorter, turn)) = (Upcoming::new(for_values), Default::default());
        let (is_placed, waiting) = (region.is_some(), Vec::new());
        let cutter = Cutter { cram, crew, is_placed, section, shelf, waiting };
        Self { values, sorter, regions, region, space, upcoming, turn, cutter }
    }

    /// Encodes the last reads.
    pub fn finish(mut self) -> Result<()> {
        while self.next_read()?.is_some() {}
        self.cutter.take_back_mates(self.space, u64::MAX)?;
        self.cutter.cut(self.space, true)
    }

    /// Gives the backlog its parts of the next values, and keeps the caller's.
    #[inline(always)]
    fn take_turn(&mut self) -> Result<()> {
        let Self { values, sorter, regions, region, space, upcoming, turn, cutter } = self;
        turn.bytes.clear();
        while turn.bytes.len() < TURN_BYTES {
            let next = if region.is_some() {
                let last = sorter.peek(values)?.unwrap_or(u64::MAX);
                if upcoming.release(last, |order, value| turn.push(order, value))? {
                    continue;
                }
                sorter.pop()
            } else {
                // Each batch has an order of its own, and its names compress best as they came.
                values.next_read()?
            };
            let Some((order, value)) = next else { break };
            let (part, for_caller) = value::parts(value).context(DAMAGED)?;
            if let ForCaller::Value(read @ [_, ..]) = for_caller {
                turn.push(order, read);
            }
            if part.is_empty() {
                continue;
            }
            let (start, rank) =
                (region.map_or(0, |it| regions.start(it, order)), Regions::rank(order));
            cutter.take_back_mates(space, start)?;
            if let Some(candidate) = value::candidate(part) {
                space.backlog.add_candidate(candidate?);
                continue;
            }
            if let Some(copy) = Copied::in_part(part) {
                space.backlog.add_copy(part, start, &copy?.head);
                if space.backlog.is_full() {
                    cutter.cut(space, false)?;
                }
                continue;
            }
            let records = Records::read(part, start).context(DAMAGED)?;
            if let ForCaller::Restored { has_mismatches } = for_caller {
                let region = region.context(DAMAGED)?;
                space.stand_ins.pack(
                    &records,
                    has_mismatches,
                    #[inline(always)]
                    |own_start, read| {
                        if own_start > start {
                            return upcoming.push(regions.order(region, own_start, rank), read);
                        }
                        debug_assert_eq!(own_start, start);
                        turn.push(order, read);
                        Ok(())
                    },
                )?;
            }
            space.backlog.add(
                part,
                &records,
                cutter.cram.options.finds_duplicates().then_some(rank),
            );
            if space.backlog.is_full() {
                cutter.cut(space, false)?;
            }
        }
        Ok(())
    }
}

impl Turn {
    #[inline(always)]
    fn push(&mut self, order: u64, value: &[u8]) {
        self.untaken.push_back((order, self.bytes.len()..self.bytes.len() + value.len()));
        self.bytes.extend_from_slice(value);
    }
}

impl<'s> Workspace<'s> {
    pub fn new(genome: &'s Genome) -> Self {
        Self { backlog: Backlog::default(), own: None, stand_ins: StandIns::new(genome) }
    }

    /// Appends the containers that are still unfinished.
    pub fn flush(&mut self, section: &mut Section) -> Result<()> {
        self.own.as_mut().map_or(Ok(()), |(_, writer)| section.take(writer.flush()))
    }
}

impl Cutter<'_, '_> {
    /// Gives the backlog all shelved mates that start no later than `start`.
    #[inline(always)]
    fn take_back_mates(&mut self, space: &mut Workspace, start: u64) -> Result<()> {
        while space.backlog.take_back(&mut self.shelf, start)? {
            if space.backlog.is_full() {
                self.cut(space, false)?;
            }
        }
        Ok(())
    }

    /// Cuts a batch. If a thread is idle, it waits for that. Otherwise it is encoded, with all that wait.
    fn cut(&mut self, space: &mut Workspace, is_last: bool) -> Result<()> {
        let (Cram { header, options, cx, .. }, is_placed) = (self.cram, self.is_placed);
        let new = || (Batch::default(), Writer::new(options.cram_version));
        let affordable = cx.threads() * cx.scratch_bytes().min(BYTES_A_BATCH) / BYTES_A_BATCH;
        if !is_last && let Some(place) = self.crew.recruit(affordable) {
            let mut work = new();
            space.backlog.cut(false, &mut work.0, &mut self.shelf)?;
            self.waiting.push((work, place));
            return Ok(());
        }

        let own = space.own.get_or_insert_with(new);
        space.backlog.cut(is_last, &mut own.0, &mut self.shelf)?;
        // The helpers' containers lie between this thread's earlier ones and its next.
        if !self.waiting.is_empty() {
            self.section.take(own.1.flush())?;
        }
        let encode = |(batch, writer): &mut (Batch, Writer), most_waiting| {
            writer.encode(batch, is_placed, header, most_waiting)
        };
        thread::scope(|scope| {
            let helpers = self.waiting.iter_mut().map(|(work, _)| scope.spawn(|| encode(work, 0)));
            let helpers = Vec::from_iter(helpers);
            encode(own, MOST_WAITING.min(cx.scratch_bytes() / BYTES_A_BATCH / 2))?;
            let mut outcomes = helpers.into_iter().map(|helper| helper.join());
            outcomes.try_for_each(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })?;
        for ((_, mut writer), _) in self.waiting.drain(..) {
            self.section.take(&mut writer.ready)?;
        }
        self.section.take(&mut own.1.ready)
    }
}

impl RegionReads for Tee<'_, '_, '_, '_> {
    fn next_read(&mut self) -> Result<Option<(u64, &[u8])>> {
        if self.turn.untaken.is_empty() {
            Simd::detect().run(
                #[inline(always)]
                || self.take_turn(),
            )?;
        }
        let Turn { bytes, untaken } = &mut self.turn;
        Ok(untaken.pop_front().map(|(order, place)| (order, &bytes[place])))
    }
}
