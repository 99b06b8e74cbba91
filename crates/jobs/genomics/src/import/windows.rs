//! Gathers what a file's records say by window, and gives a window up once no later record can reach it.
//!
//! That takes little memory, however long a block is. Only a window that several contigs share waits for the file's end,
//! since those may come in any order. Its parts lie in a spool until then.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::Range,
};

use anyhow::{Result, ensure};

use super::{
    atoms::FARTHEST_SHIFT,
    deletions::Deletions,
    sites,
    window::{Cover, Window},
};
use crate::{
    allele::Kind,
    evidence::{Band, Changes, OVERHANG, Site},
    grid::{WINDOW, window_start},
    spool::Spool,
};

/// A record may lie so far before an earlier one, as it may once a tool has moved its indels.
const DISORDER: u64 = 1000;

/// A record says nothing of positions that lie further than this before the furthest so far.
const REACH: u64 = DISORDER + FARTHEST_SHIFT + 1;

const SIZE: u64 = WINDOW as u64;

pub struct Windows<'a, F> {
    take: F,
    contig: Range<u64>,
    /// The furthest position of that at which a record has started.
    furthest: u64,
    /// The windows before this position are done.
    done: u64,
    open: Pending,
    /// They are those of the sites before the position `settled`.
    deletions: Deletions<'a>,
    settled: u64,
    /// The parts of the windows at the ends of contigs, and where each starts.
    shared: Spool<'a>,
    starts: Vec<u64>,
}

/// What has been said of some positions.
#[derive(Default)]
struct Pending {
    /// They ascend, and none overlaps another.
    stretches: VecDeque<(Range<u64>, Cover)>,
    sites: BTreeMap<(u64, Kind), Site>,
    /// By the position of their record.
    changes: BTreeMap<u64, Changes>,
    /// Where each such stretch starts and ends. It lies in one window, which has a site.
    contested: BTreeMap<u64, u64>,
}

impl<'a, F: FnMut(u32, &[u8]) -> Result<()>> Windows<'a, F> {
    /// See [`read`](super::read) for `take`.
    pub fn new(take: F, deletions: Deletions<'a>, shared: Spool<'a>) -> Self {
        let (contig, furthest, done, open, settled, starts) = Default::default();
        Self { take, contig, furthest, done, open, deletions, settled, shared, starts }
    }

    /// Ends the last contig, and begins the one that has these positions.
    pub fn enter(&mut self, contig: Range<u64>) -> Result<()> {
        self.close_before(u64::MAX)?;
        (self.furthest, self.done, self.settled, self.contig) = (contig.start, 0, 0, contig);
        Ok(())
    }

    /// Takes the position of the next record.
    #[inline]
    pub fn advance_to(&mut self, position: u64) -> Result<()> {
        ensure!(
            position + DISORDER >= self.furthest,
            "it is out of order: sort the file, as `bcftools sort` does"
        );
        self.furthest = self.furthest.max(position);
        match self.furthest.saturating_sub(REACH + u64::from(OVERHANG)) / SIZE * SIZE {
            end if end > self.done => self.close_before(end),
            _ => Ok(()),
        }
    }

    /// Where records overlap, the less sure one counts.
    #[inline]
    pub fn cover(&mut self, span: Range<u64>, cover: Cover) {
        let stretches = &mut self.open.stretches;
        match stretches.back_mut() {
            _ if span.is_empty() => {}
            Some((last, own)) if last.end == span.start && *own == cover => last.end = span.end,
            Some((last, _)) if last.end > span.start => overlay(stretches, span, cover),
            _ => stretches.push_back((span, cover)),
        }
    }

    pub fn add_site(&mut self, position: u64, site: Site) {
        let site = Site { offset: (position % SIZE) as u32, ..site };
        match self.open.sites.entry((position, site.kind)) {
            Entry::Vacant(place) => _ = place.insert(site),
            Entry::Occupied(place) => {
                let (place, earlier) = place.remove_entry();
                let (site, has_lost_allele) = sites::merge(earlier, site);
                self.open.sites.insert(place, site);
                self.count(
                    position,
                    Changes { unnamed: has_lost_allele.into(), ..Changes::default() },
                );
            }
        }
    }

    pub fn count(&mut self, position: u64, changes: Changes) {
        if changes != Changes::default() {
            *self.open.changes.entry(position).or_default() += changes;
        }
    }

    /// Takes the contested stretch around a site at `position`.
    pub fn contest(&mut self, position: u64, span: Range<u64>) {
        let origin = position / SIZE * SIZE;
        let start = span.start.clamp(origin.max(self.contig.start), position);
        let end = span.end.clamp(position + 1, self.contig.end.min(origin + SIZE));
        self.open.contested.insert(start, end);
    }

    pub fn finish(mut self) -> Result<()> {
        self.close_before(u64::MAX)?;
        let Self { mut take, mut shared, starts, .. } = self;
        let (mut numbers, mut whole) = (Vec::from_iter(0..starts.len()), Window::default());
        numbers.sort_unstable_by_key(|&it| starts[it]);
        for run in numbers.chunk_by(|a, b| a + 1 == *b) {
            shared.for_each(run[0]..run[0] + run.len(), |_, bytes| {
                let part = Window::from_bytes(bytes)?;
                if part.number != whole.number {
                    return give(std::mem::replace(&mut whole, part), &mut take);
                }
                whole.append(part);
                Ok(())
            })?;
        }
        give(whole, &mut take)
    }

    /// Closes the windows that end by `end`.
    fn close_before(&mut self, end: u64) -> Result<()> {
        self.done = end;
        self.settle_before(end.saturating_add(OVERHANG.into()));
        while let Some(first) = self.open.first_position().filter(|&it| it < end) {
            let number = (first / SIZE) as u32;
            let window = self.open.take_window(number, self.contig.end);
            if self.contig.start <= window_start(number)
                && window_start(number + 1) <= self.contig.end
            {
                give(window, &mut self.take)?;
            } else {
                self.starts.push(first);
                self.shared.push(&window.into_bytes()?)?;
            }
        }
        Ok(())
    }

    /// Allows for the deletions that start before `end`, which no later record can change.
    fn settle_before(&mut self, end: u64) {
        let (start, mut lacking) = (std::mem::replace(&mut self.settled, end), Vec::new());
        let sites = self.open.sites.range_mut((start, Kind::Snp)..(end, Kind::Snp));
        sites.for_each(|(place, site)| self.deletions.add(place.0, site, &mut lacking));
        lacking.into_iter().for_each(|span| self.cover(span, Cover::default()));
        for span in self.deletions.spans() {
            let first = self.open.stretches.partition_point(|it| it.0.end <= span.start);
            let within = self.open.stretches.range_mut(first..);
            within
                .take_while(|it| it.0.start < span.end)
                .for_each(|it| it.1.band.is_haploid = false);
        }
        self.deletions.forget_before(end);
    }
}

/// Has `take` take the evidence of a `window`, unless that has no data.
fn give(window: Window, take: &mut impl FnMut(u32, &[u8]) -> Result<()>) -> Result<()> {
    let (number, mut bytes) = (window.number, Vec::with_capacity(512));
    let Some(evidence) = window.into_evidence() else { return Ok(()) };
    evidence.encode(&mut bytes);
    take(number, &bytes)
}

impl Pending {
    /// Takes out the first window, which has this `number`. Its contig ends at `contig_end`.
    fn take_window(&mut self, number: u32, contig_end: u64) -> Window {
        let (start, end) = (window_start(number), window_start(number + 1));
        let mut window = Window { number, ..Window::default() };
        window.stretches.reserve(self.stretches.partition_point(|it| it.0.start < end));
        window.stretches.extend(std::iter::from_fn(|| self.stretch_before(end)));
        let sites = self.sites.extract_if(..(end, Kind::Snp), |_, _| true);
        window.sites.extend(sites.map(|it| it.1));
        self.changes.extract_if(..end, |_, _| true).for_each(|it| window.changes += it.1);
        let contested = self.contested.extract_if(..end, |_, _| true);
        window.contested.extend(contested.map(|(a, b)| (a - start) as u32..(b - start) as u32));
        if let Some((_, last)) = window.stretches.last().filter(|it| it.0.end == end) {
            window.beyond = self.falls(last.band, end..contig_end.min(end + u64::from(OVERHANG)));
        }
        window
    }

    /// The bands of the first positions, which are these, that are less sure than the `least` and than all before them.
    fn falls(&self, mut least: Band, Range { start, end }: Range<u64>) -> Vec<(u32, Band)> {
        let (mut falls, mut covered, mut stretches) = (Vec::new(), start, self.stretches.iter());
        while covered < end {
            let next = stretches.next().filter(|it| it.0.start == covered);
            let (until, band) = next.map_or((end, Band::default()), |it| (it.0.end, it.1.band));
            if band.sureness() < least.sureness() {
                falls.push(((covered - start) as u32, band));
                least = band;
            }
            covered = until;
        }
        falls
    }

    fn first_position(&self) -> Option<u64> {
        let stretch = self.stretches.front().map(|it| it.0.start);
        let (site, change) = (self.sites.keys().next(), self.changes.keys().next());
        [stretch, site.map(|it| it.0), change.copied()].into_iter().flatten().min()
    }

    /// Takes out the first stretch, as far as it lies before `end`.
    #[inline]
    fn stretch_before(&mut self, end: u64) -> Option<(Range<u64>, Cover)> {
        let (span, cover) = self.stretches.front_mut().filter(|it| it.0.start < end)?;
        if span.end <= end {
            return self.stretches.pop_front();
        }
        Some((std::mem::replace(&mut span.start, end)..end, *cover))
    }
}

/// Lays a `cover` over a `span` that starts before the last of the `stretches` ends.
#[cold]
fn overlay(stretches: &mut VecDeque<(Range<u64>, Cover)>, mut span: Range<u64>, cover: Cover) {
    let later = stretches.split_off(stretches.partition_point(|it| it.0.end <= span.start));
    let mut push =
        |span: Range<u64>, cover| stretches.extend((!span.is_empty()).then_some((span, cover)));
    for (old, own) in later {
        let both = old.start.max(span.start).min(old.end)..old.end.min(span.end).max(old.start);
        push(span.start..span.end.min(old.start), cover);
        if span.is_empty() || both.is_empty() {
            push(old.clone(), own);
        } else {
            push(old.start..both.start, own);
            push(both.clone(), std::cmp::min_by_key(own, cover, |it| it.band.sureness()));
            push(both.end..old.end, own);
        }
        span.start = span.start.max(old.end);
    }
    push(span, cover);
}
