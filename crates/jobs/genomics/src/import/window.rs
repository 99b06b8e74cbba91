//! All that a file says of one window, and how that becomes evidence.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    evidence::{Band, Changes, Evidence, PROBES, Site, Statement, Thinning},
    grid::{WINDOW, window_start},
};

/// The same, or just one contig's part of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Window {
    pub number: u32,
    /// They ascend, and none overlaps another.
    pub stretches: Vec<(Range<u64>, Cover)>,
    #[serde(skip)]
    pub sites: Vec<Site>,
    pub changes: Changes,
    /// As [`Evidence::contested`].
    pub contested: Vec<Range<u32>>,
    /// As [`Statement::beyond`].
    pub beyond: Vec<(u32, Band)>,
}

/// What a record says of all its positions.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Cover {
    pub band: Band,
    /// Only logstep's own records have it.
    pub depth: Option<Depth>,
}

/// The mean reads of a record's positions.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Depth {
    pub kept: u32,
    /// Before thinning.
    pub full: u32,
}

impl Window {
    /// Takes in the part of a `later` contig.
    pub fn append(&mut self, later: Self) {
        self.stretches.extend(later.stretches);
        self.sites.extend(later.sites);
        self.changes += later.changes;
        self.contested.extend(later.contested);
        self.beyond = later.beyond;
    }

    pub fn into_bytes(mut self) -> Result<Vec<u8>> {
        let (sites, statement) = (std::mem::take(&mut self.sites), Some(Statement::default()));
        let mut encoded = Vec::new();
        Evidence { sites, statement, ..Evidence::default() }.encode(&mut encoded);
        Ok(postcard::to_stdvec(&(self, encoded))?)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (rest, encoded): (Self, &[u8]) = postcard::from_bytes(bytes)?;
        let mut evidence = Evidence::default();
        evidence.decode_sites(encoded)?;
        Ok(Self { sites: evidence.sites, ..rest })
    }

    /// There is none if it has no data.
    pub fn into_evidence(self) -> Option<Evidence> {
        let Self { number, stretches, sites, changes, contested, beyond } = self;
        let (start, end) = (window_start(number), window_start(number + 1));
        let mut bands: Vec<(u32, Band)> = Vec::with_capacity(stretches.len() + 2);
        let mut begin = |position: u64, band| {
            if position < end && bands.last().is_none_or(|it| it.1 != band) {
                bands.push(((position - start) as u32, band));
            }
        };
        let (mut probed_depths, mut thinning, mut covered) = (None, Thinning::default(), start);
        for (span, Cover { band, depth }) in stretches {
            if let Some(Depth { kept, full }) = depth {
                let [first, last] = [span.start, span.end]
                    .map(|it| ((it - start) as usize).div_ceil(WINDOW / PROBES));
                probed_depths.get_or_insert([0; PROBES])[first..last].fill(full);
                thinning.note((span.start - start) as i32, full, kept);
            }
            if span.start > covered {
                begin(covered, Band::default());
            }
            begin(span.start, band);
            covered = span.end;
        }
        begin(covered, Band::default());

        let has_data = bands.iter().any(|(_, it)| it.depth > 0 || it.quality.is_some());
        (has_data || !sites.is_empty() || changes != Changes::default()).then(|| {
            let statement = Some(Statement { bands, beyond, changes, probed_depths });
            Evidence { sites, contested, thinning, statement, ..Evidence::default() }
        })
    }
}
