//! The fixed grids that the two shuffles are keyed by.
//!
//! Both run through the contigs laid end to end, so nothing costs more for having many contigs.
//! Reads are shuffled by sample and region. Evidence is shuffled by window, which is smaller:
//! a reducer holds one window of every sample at once. A block of windows shares a key.

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, bail};

/// The positions in a window.
pub const WINDOW: usize = 1024;

/// No alignment covers more positions.
pub const LONGEST_SPAN: u64 = logstep_align::Hit::LONGEST_SPAN;

/// Cuts the genome into regions.
#[derive(Clone, Copy, Debug)]
pub struct Regions {
    /// A whole number of windows.
    pub size: u64,
    /// A region is also sent the reads that come this near it.
    pub padding: u64,
}

/// A key of the first shuffle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKey {
    Region {
        sample: u32,
        region: u32,
    },
    /// A region's evidence from an earlier output, whose orders are window numbers.
    Archived {
        sample: u32,
        region: u32,
    },
    /// The earlier output that has the sample's CRAM file.
    ArchivedCram {
        sample: u32,
    },
    Tally {
        sample: u32,
    },
}

/// Groups windows into blocks, which are the keys of the second shuffle.
///
/// A block's records are compressed on their own, so the VCF has the same bytes wherever the keys
/// are cut into parts. The fewer the samples, the more windows it takes to compress well.
#[derive(Clone, Copy, Debug)]
pub struct Blocks {
    windows: u32,
    places: u64,
}

/// A key of the second shuffle. Blocks sort in the genome's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvidenceKey {
    /// Named by its first window. Its values are histograms of depth, and then evidence by window
    /// and sample.
    Block(u32),
    /// The pieces of one sample's file.
    File(FileKey),
}

/// Names a file that the output has for each sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileKey {
    /// The window that it sorts beside.
    beside: u32,
    pub sample: u32,
    pub kind: FileKind,
}

/// What such a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// Only its index is written in the last stage.
    Cram,
    /// The gVCF is written from it too.
    Evidence,
}

impl FileKey {
    /// A file's key can cost more than it weighs. Neighbours would then crowd a few reducers, so the
    /// samples are spread among the windows.
    pub fn new(kind: FileKind, sample: u32, places: usize, genome_size: u64) -> Self {
        let beside = genome_size / WINDOW as u64 * u64::from(sample) / places as u64;
        Self { beside: beside as u32, sample, kind }
    }
}

impl Regions {
    /// The positions of `region`. The last may reach past the genome's end.
    pub fn span(self, region: u32) -> Range<u64> {
        u64::from(region) * self.size..(u64::from(region) + 1) * self.size
    }

    /// The region that `position` is in.
    pub fn of(self, position: u64) -> u32 {
        (position / self.size) as u32
    }

    /// The regions that need a read which covers `span`.
    pub fn needing(self, span: &Range<u64>) -> RangeInclusive<u32> {
        let (first, last) = (span.start.saturating_sub(self.padding), span.end - 1 + self.padding);
        (first / self.size) as u32..=(last / self.size) as u32
    }

    /// Sorts a region's reads by their start, and those of one start best first.
    pub fn order(self, region: u32, start: u64, mean_quality: u8) -> u64 {
        let offset = start + LONGEST_SPAN + self.padding - self.span(region).start;
        offset << 4 | u64::from(15 - (mean_quality / 3).min(15))
    }

    /// The start of the read with this [`order`](Self::order).
    pub fn start(self, region: u32, order: u64) -> u64 {
        ((order >> 4) + self.span(region).start).saturating_sub(LONGEST_SPAN + self.padding)
    }
}

impl Blocks {
    /// With [places](crate::study::Study::places) for so many samples.
    pub fn new(places: usize) -> Self {
        let windows = (256 / places.next_power_of_two()).clamp(1, 64) as u32;
        Self { windows, places: places as u64 }
    }

    /// How many are in a block.
    pub fn windows(self) -> u32 {
        self.windows
    }

    /// The key and the order of one sample's evidence for `window`.
    pub fn place(self, window: u32, sample: u32) -> (EvidenceKey, u64) {
        let within = window % self.windows;
        let order = u64::from(within + 1) * self.places + u64::from(sample);
        (EvidenceKey::Block(window - within), order)
    }

    /// The same for a histogram of the sample's depths around `block`.
    pub fn place_histogram(self, block: u32, sample: u32) -> (EvidenceKey, u64) {
        (EvidenceKey::Block(block), sample.into())
    }

    /// The window and the sample that have this order in `block`. A histogram has no window.
    pub fn locate(self, block: u32, order: u64) -> (Option<u32>, usize) {
        let within = ((order / self.places) as u32).checked_sub(1);
        (within.map(|it| block.saturating_add(it)), (order % self.places) as usize)
    }
}

impl ReadKey {
    pub fn sample(self) -> u32 {
        let (Self::Region { sample, .. }
        | Self::Archived { sample, .. }
        | Self::ArchivedCram { sample }
        | Self::Tally { sample }) = self;
        sample
    }

    pub fn encode(self) -> [u8; 8] {
        match self {
            Self::Region { sample, region } => join(sample, region),
            Self::Archived { sample, region } => join(sample, ARCHIVED + region),
            Self::ArchivedCram { sample } => join(sample, ARCHIVED_CRAM),
            Self::Tally { sample } => join(sample, TALLY),
        }
    }

    pub fn decode(key: &[u8]) -> Result<Self> {
        Ok(match split(key)? {
            (sample, TALLY) => Self::Tally { sample },
            (sample, ARCHIVED_CRAM) => Self::ArchivedCram { sample },
            (sample, number @ ARCHIVED..) => Self::Archived { sample, region: number - ARCHIVED },
            (sample, region) => Self::Region { sample, region },
        })
    }
}

impl EvidenceKey {
    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::Block(window) => window.to_be_bytes().to_vec(),
            Self::File(FileKey { beside, sample, kind }) => {
                [&join(beside, sample)[..], &[kind as u8]].concat()
            }
        }
    }

    pub fn decode(key: &[u8]) -> Result<Self> {
        if let Some((both, &[kind])) = key.split_first_chunk::<8>() {
            let (beside, sample) = split(both)?;
            let kind =
                [FileKind::Cram, FileKind::Evidence].into_iter().find(|it| *it as u8 == kind);
            let kind = kind.context("a key names no file of this job's")?;
            return Ok(Self::File(FileKey { beside, sample, kind }));
        }
        let block = key.try_into().context("a key is not one of this job's")?;
        Ok(Self::Block(u32::from_be_bytes(block)))
    }
}

/// The first position of `window`.
pub fn window_start(window: u32) -> u64 {
    u64::from(window) * WINDOW as u64
}

/// No genome has this many regions.
const ARCHIVED: u32 = 1 << 31;
const ARCHIVED_CRAM: u32 = TALLY - 1;
const TALLY: u32 = u32::MAX;

fn join(high: u32, low: u32) -> [u8; 8] {
    (u64::from(high) << 32 | u64::from(low)).to_be_bytes()
}

fn split(key: &[u8]) -> Result<(u32, u32)> {
    let Ok(both) = key.try_into().map(u64::from_be_bytes) else {
        bail!("a key of {} bytes is not one of this job's", key.len());
    };
    Ok(((both >> 32) as u32, both as u32))
}
