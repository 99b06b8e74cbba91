//! The fixed grids that the shuffles are keyed by.
//!
//! Both run through the contigs laid end to end, so nothing costs more for having many contigs.
//! Reads are shuffled by sample and region. Evidence is shuffled by window, which is smaller:
//! a reducer holds one window of every sample at once. A block of windows shares a key.

use anyhow::{Result, bail};
pub use logstep_caller::grid::{LONGEST_SPAN, Regions, WINDOW, window_start};

/// A key of the first shuffle. It names its sample by its [slot](logstep_api::Plan::group_names).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKey {
    Region {
        sample: u32,
        region: u32,
    },
    /// The chunks of an earlier output's evidence that start in a region, in the order of their windows.
    Archived {
        sample: u32,
        region: u32,
    },
    /// Some of the [marks](crate::bam::marks) of the pairs in its BAM and CRAM files.
    Marks {
        sample: u32,
        share: u32,
    },
    Tally {
        sample: u32,
    },
}

/// A key of the second shuffle, which carries each sample's artefact to a reducer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArtefactKey {
    pub slot: u32,
    pub kind: Kind,
}

/// A half of an artefact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// What the index of the sample's CRAM file is made from.
    Cram,
    Evidence,
}

/// Groups windows into blocks, which are the keys of the last shuffle.
///
/// A block's records are compressed on their own, so the VCF has the same bytes wherever the keys
/// are cut into parts. The fewer the samples, the more windows it takes to compress well.
#[derive(Clone, Copy, Debug)]
pub struct Blocks {
    windows: u32,
    samples: u64,
}

/// A key of the last shuffle. Blocks sort in the genome's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvidenceKey {
    /// The VCF's header. Its values are the samples' [makers](crate::archive::Maker), by column.
    Header,
    /// Named by its first window. Its values are histograms of depth, then evidence by window
    /// and sample, and then any sites that are given.
    Block(u32),
    /// What the output is to say of the sample in a `column`. It sorts `beside` a window.
    Sample { beside: u32, column: u32 },
    /// A tract in which copy numbers are called. Tracts sort after all blocks, as their file does.
    Tract(u32),
    /// The fingerprints of two groups of samples, which are to be [compared](crate::qc::Kinships).
    Tile { beside: u32, tile: u32 },
    /// The samples that have an input file with this checksum.
    File { beside: u32, crc: u64 },
}

impl Blocks {
    /// For a cohort of so many samples.
    pub fn new(samples: usize) -> Self {
        let windows = (256 / samples.next_power_of_two()).clamp(1, 64) as u32;
        Self { windows, samples: samples as u64 }
    }

    /// How many are in a block.
    pub fn windows(self) -> u32 {
        self.windows
    }

    /// The key and the order of one sample's evidence for `window`.
    pub fn place(self, window: u32, sample: u32) -> (EvidenceKey, u64) {
        let within = window % self.windows;
        let order = u64::from(within + 1) * self.samples + u64::from(sample);
        (EvidenceKey::Block(window - within), order)
    }

    /// The same for a histogram of the sample's depths around `block`.
    pub fn place_histogram(self, block: u32, sample: u32) -> (EvidenceKey, u64) {
        (EvidenceKey::Block(block), sample.into())
    }

    /// The same for sites that are [given](crate::given) in `window`, and whose value has this `number`
    /// among those of their file. They come after all evidence.
    pub fn place_requests(self, window: u32, number: u64) -> (EvidenceKey, u64) {
        (
            self.place(window, 0).0,
            REQUESTS + u64::from(window) * REQUESTS_A_WINDOW + number % REQUESTS_A_WINDOW,
        )
    }

    /// The window of the given sites that have this order, if such have it.
    pub fn locate_requests(order: u64) -> Option<u32> {
        order.checked_sub(REQUESTS).map(|it| (it / REQUESTS_A_WINDOW) as u32)
    }

    /// The window and the sample that have this order in `block`. A histogram has no window.
    pub fn locate(self, block: u32, order: u64) -> (Option<u32>, usize) {
        let within = ((order / self.samples) as u32).checked_sub(1);
        (within.map(|it| block.saturating_add(it)), (order % self.samples) as usize)
    }
}

impl ReadKey {
    pub fn sample(self) -> u32 {
        let (Self::Region { sample, .. }
        | Self::Archived { sample, .. }
        | Self::Marks { sample, .. }
        | Self::Tally { sample }) = self;
        sample
    }

    pub fn encode(self) -> [u8; 8] {
        match self {
            Self::Region { sample, region } => join(sample, region),
            Self::Archived { sample, region } => join(sample, ARCHIVED + region),
            Self::Marks { sample, share } => join(sample, MARKS + share),
            Self::Tally { sample } => join(sample, TALLY),
        }
    }

    pub fn decode(key: &[u8]) -> Result<Self> {
        Ok(match split(key)? {
            (sample, TALLY) => Self::Tally { sample },
            (sample, number @ MARKS..) => Self::Marks { sample, share: number - MARKS },
            (sample, number @ ARCHIVED..) => Self::Archived { sample, region: number - ARCHIVED },
            (sample, region) => Self::Region { sample, region },
        })
    }
}

impl ArtefactKey {
    pub fn encode(self) -> Vec<u8> {
        [&self.slot.to_be_bytes()[..], &[self.kind as u8]].concat()
    }

    /// Whether a `key` was saved in state format 9. Four more bytes then come first, and there is also a
    /// key for each block, which [`decode`](Self::decode) passes over.
    pub fn is_of_format_9(key: &[u8]) -> bool {
        key.len() != 5
    }

    pub fn decode(key: &[u8]) -> Option<Self> {
        let &[slot @ .., kind] = key.last_chunk::<5>()?;
        let kind = if kind == Kind::Cram as u8 { Kind::Cram } else { Kind::Evidence };
        Some(Self { slot: u32::from_be_bytes(slot), kind })
    }
}

impl EvidenceKey {
    /// A sample's key can cost more than it weighs, if its CRAM file is reused. Neighbours would then
    /// crowd a few reducers, so the samples are spread among the windows.
    pub fn of_sample(column: u32, samples: usize, genome_size: u64) -> Self {
        let beside = genome_size / WINDOW as u64 * u64::from(column) / samples as u64;
        Self::Sample { beside: beside as u32, column }
    }

    /// Tiles are spread in the same way.
    pub fn of_tile(tile: u32, tiles: u32, genome_size: u64) -> Self {
        let beside = genome_size / WINDOW as u64 * u64::from(tile) / u64::from(tiles);
        Self::Tile { beside: beside as u32, tile }
    }

    /// And so are files.
    pub fn of_file(crc: u64, genome_size: u64) -> Self {
        Self::File { beside: (crc % (genome_size / WINDOW as u64).max(1)) as u32, crc }
    }

    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::Header => Vec::new(),
            Self::Block(window) => window.to_be_bytes().to_vec(),
            Self::Sample { beside, column } => join(beside, column).to_vec(),
            Self::Tract(tract) => join(NO_WINDOW, tract).to_vec(),
            Self::Tile { beside, tile } => join(beside, TILES + tile).to_vec(),
            Self::File { beside, crc } => [&beside.to_be_bytes()[..], &crc.to_be_bytes()].concat(),
        }
    }

    pub fn decode(key: &[u8]) -> Result<Self> {
        if let Some((beside, crc)) = key.split_first_chunk()
            && let Ok(crc) = crc.try_into().map(u64::from_be_bytes)
        {
            return Ok(Self::File { beside: u32::from_be_bytes(*beside), crc });
        }
        match key.try_into() {
            Ok(block) => Ok(Self::Block(u32::from_be_bytes(block))),
            Err(_) if key.is_empty() => Ok(Self::Header),
            Err(_) => Ok(match split(key)? {
                (NO_WINDOW, tract) => Self::Tract(tract),
                (beside, number @ TILES..) => Self::Tile { beside, tile: number - TILES },
                (beside, column) => Self::Sample { beside, column },
            }),
        }
    }
}

const NO_WINDOW: u32 = u32::MAX;

/// No evidence has this order.
const REQUESTS: u64 = 1 << 48;
const REQUESTS_A_WINDOW: u64 = 1 << 30;

/// No genome has this many regions.
const ARCHIVED: u32 = 1 << 31;
const MARKS: u32 = 3 << 30;
const TALLY: u32 = u32::MAX;

/// No cohort has this many samples.
const TILES: u32 = 1 << 31;

fn join(high: u32, low: u32) -> [u8; 8] {
    (u64::from(high) << 32 | u64::from(low)).to_be_bytes()
}

fn split(key: &[u8]) -> Result<(u32, u32)> {
    let Ok(both) = key.try_into().map(u64::from_be_bytes) else {
        bail!("a key of {} bytes is not one of this job's", key.len());
    };
    Ok(((both >> 32) as u32, both as u32))
}
