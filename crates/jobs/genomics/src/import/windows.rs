//! Gathers what a file's records say by window, and gives a window up once no later record can reach it.
//!
//! That takes little memory, however long a block is. Only a window that several contigs share waits for the file's end,
//! since those may come in any order.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::Range,
};

use anyhow::{Result, ensure};

use super::{atoms::FARTHEST_SHIFT, sites};
use crate::{
    allele::Kind,
    evidence::{Band, Changes, Evidence, PROBES, Site, Thinning},
    grid::{WINDOW, window_start},
};

/// A record may lie so far before an earlier one, as it may once a tool has moved its indels.
const DISORDER: u64 = 1000;

/// A record says nothing of positions that lie further than this before the furthest so far.
const REACH: u64 = DISORDER + FARTHEST_SHIFT + 1;

const SIZE: u64 = WINDOW as u64;

pub struct Windows<F> {
    take: F,
    contig: Range<u64>,
    /// The furthest position of that at which a record has started.
    furthest: u64,
    /// The windows before this position are done.
    done: u64,
    open: Pending,
    /// What is known of the windows at the ends of contigs.
    shared: BTreeMap<u32, Pending>,
    evidence: Evidence,
    bytes: Vec<u8>,
}

/// What a record says of all its positions.
#[derive(Clone, Copy, PartialEq)]
pub struct Cover {
    pub band: Band,
    /// Only logstep's own records have it.
    pub depth: Option<Depth>,
}

/// The mean reads of a record's positions.
#[derive(Clone, Copy, PartialEq)]
pub struct Depth {
    pub kept: u32,
    /// Before thinning.
    pub full: u32,
}

/// What has been said of some positions.
#[derive(Default)]
struct Pending {
    /// They ascend, and none overlaps another.
    stretches: VecDeque<(Range<u64>, Cover)>,
    sites: BTreeMap<(u64, Kind), Site>,
    /// By the position of their record.
    changes: BTreeMap<u64, Changes>,
}

impl<F: FnMut(u32, &[u8]) -> Result<()>> Windows<F> {
    /// See [`read`](super::read) for `take`.
    pub fn new(take: F) -> Self {
        let (open, shared, evidence, bytes) = Default::default();
        Self { take, contig: 0..0, furthest: 0, done: 0, open, shared, evidence, bytes }
    }

    /// Ends the last contig, and begins the one that has these positions.
    pub fn enter(&mut self, contig: Range<u64>) -> Result<()> {
        self.close_before(u64::MAX)?;
        (self.furthest, self.done, self.contig) = (contig.start, 0, contig);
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
        match self.furthest.saturating_sub(REACH) / SIZE * SIZE {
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

    pub fn finish(mut self) -> Result<()> {
        self.close_before(u64::MAX)?;
        for (window, mut pending) in std::mem::take(&mut self.shared) {
            pending.stretches.make_contiguous().sort_unstable_by_key(|it| it.0.start);
            self.open = pending;
            self.give(window)?;
        }
        Ok(())
    }

    /// Closes the windows that end by `end`.
    fn close_before(&mut self, end: u64) -> Result<()> {
        self.done = end;
        while let Some(first) = self.open.first_position().filter(|&it| it < end) {
            let window = (first / SIZE) as u32;
            let span = window_start(window)..window_start(window + 1);
            if self.contig.start <= span.start && span.end <= self.contig.end {
                self.give(window)?;
                continue;
            }
            let Pending { stretches, sites, changes } = self.shared.entry(window).or_default();
            stretches.extend(std::iter::from_fn(|| self.open.stretch_before(span.end)));
            sites.extend(self.open.sites.extract_if(..(span.end, Kind::Snp), |_, _| true));
            changes.extend(self.open.changes.extract_if(..span.end, |_, _| true));
        }
        Ok(())
    }

    /// Gives the first open `window` up, unless it has no data.
    fn give(&mut self, window: u32) -> Result<()> {
        let (start, end) = (window_start(window), window_start(window + 1));
        let Evidence { sites, statement, thinning, .. } = &mut self.evidence;
        let statement = statement.get_or_insert_default();
        sites.clear();
        sites.extend(self.open.sites.extract_if(..(end, Kind::Snp), |_, _| true).map(|it| it.1));
        statement.changes = Changes::default();
        self.open.changes.extract_if(..end, |_, _| true).for_each(|it| statement.changes += it.1);

        let (bands, mut covered) = (&mut statement.bands, start);
        bands.clear();
        let mut begin = |position: u64, band| {
            if position < end && bands.last().is_none_or(|it| it.1 != band) {
                bands.push(((position - start) as u32, band));
            }
        };
        (statement.probed_depths, *thinning) = (None, Thinning::default());
        while let Some((span, Cover { band, depth })) = self.open.stretch_before(end) {
            if let Some(Depth { kept, full }) = depth {
                let [first, last] = [span.start, span.end]
                    .map(|it| ((it - start) as usize).div_ceil(WINDOW / PROBES));
                statement.probed_depths.get_or_insert_default()[first..last].fill(full);
                thinning.note((span.start - start) as i32, full, kept);
            }
            if span.start > covered {
                begin(covered, Band::default());
            }
            begin(span.start, band);
            covered = span.end;
        }
        begin(covered, Band::default());

        let has_data = statement.bands.iter().any(|(_, it)| it.depth > 0 || it.quality.is_some());
        if !has_data && sites.is_empty() && statement.changes == Changes::default() {
            return Ok(());
        }
        self.evidence.encode(&mut self.bytes);
        (self.take)(window, &self.bytes)
    }
}

impl Pending {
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
            push(
                both.clone(),
                std::cmp::min_by_key(own, cover, |it| (it.band.quality, it.band.depth)),
            );
            push(both.end..old.end, own);
        }
        span.start = span.start.max(old.end);
    }
    push(span, cover);
}
