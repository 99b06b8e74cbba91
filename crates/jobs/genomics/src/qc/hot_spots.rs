//! The windows where the most reads start, which is what skews the shuffle.

use std::cmp::Reverse;

use logstep_align::Genome;
use logstep_api::Table;
use serde::{Deserialize, Serialize};

use crate::grid::{self, WINDOW};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HotSpots {
    /// Reads and their window, most first.
    hottest: Vec<(u64, u32)>,
    /// The same for the window that is still being added to.
    current: Option<(u64, u32)>,
    windows: u64,
    reads: u64,
}

const SHOWN: usize = 10;

impl HotSpots {
    /// Takes the reads of one sample that start in `window`. A window's samples come together.
    pub fn add(&mut self, window: u32, reads: u32) {
        if let Some(last) = self.current.take_if(|&mut (_, current)| current != window) {
            self.rank(last);
        }
        self.windows += u64::from(self.current.is_none());
        self.current.get_or_insert((0, window)).0 += u64::from(reads);
        self.reads += u64::from(reads);
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.hottest.into_iter().chain(other.current).for_each(|spot| self.rank(spot));
        self.windows += other.windows;
        self.reads += other.reads;
    }

    /// The table of those that have been merged in.
    pub(super) fn table(&self, genome: &Genome) -> Table {
        let mean = self.reads.max(1) as f64 / self.windows.max(1) as f64;
        let row =
            |&(reads, window)| (locate(genome, window), vec![reads as f64, reads as f64 / mean]);
        Table {
            title: "The hottest regions".into(),
            subject: "Region".into(),
            columns: vec!["Reads".into(), "Times the mean".into()],
            rows: self.hottest.iter().map(row).collect(),
            ..Table::default()
        }
    }

    fn rank(&mut self, spot: (u64, u32)) {
        let key = |(reads, window): (u64, u32)| (Reverse(reads), window);
        self.hottest.insert(self.hottest.partition_point(|&other| key(other) < key(spot)), spot);
        self.hottest.truncate(SHOWN);
    }
}

/// A window as samtools would name it, up to the end of its first contig.
fn locate(genome: &Genome, window: u32) -> String {
    let start = grid::window_start(window);
    let contig = genome.contig_at(start);
    let end = contig.span.end.min(start + WINDOW as u64);
    let name = String::from_utf8_lossy(contig.name);
    format!("{name}:{}-{}", start - contig.span.start + 1, end - contig.span.start)
}
