//! `unreliable.bed`

use std::{fmt::Write, ops::Range};

use logstep_align::Genome;
use serde::{Deserialize, Serialize};

/// Regions in the genome's order, which neither overlap nor leave their contigs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bed(Vec<(Range<u64>, Reason)>);

/// What a region has besides its depth. Its name is that of the filter which its records fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    ExcessHet,
    Imbalance,
    /// It is an array of satellite, and so has no records and no filter.
    Satellite,
    /// Its carriers may have a [copy](crate::genotype::contest) of it elsewhere.
    Copy,
}

impl Bed {
    pub const FILE: &str = "unreliable.bed";

    /// Adds regions that lie further on.
    pub fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
    }

    /// Adds these `arrays` of satellite, which must ascend, where it has no other region.
    pub fn with_arrays(self, arrays: impl Iterator<Item = Range<u64>>) -> Self {
        let (mut all, mut own) = (Vec::new(), self.0.into_iter().peekable());
        for Range { mut start, end } in arrays {
            while start < end {
                start = start.max(all.last().map_or(0, |(last, _): &(Range<u64>, _)| last.end));
                let next = own.next_if(|(next, _)| next.start < end);
                let free = start..next.as_ref().map_or(end, |(next, _)| next.start);
                all.extend((!free.is_empty()).then_some((free, Reason::Satellite)));
                all.extend(next);
            }
        }
        Self(all.into_iter().chain(own).collect())
    }

    /// The file. Regions that only a block's border parts are joined.
    pub fn text(mut self, genome: &Genome) -> String {
        self.0.dedup_by(|(next, next_reason), (last, reason)| {
            let continues = last.end == next.start
                && reason == next_reason
                && genome.contig_at(last.start).span.contains(&next.start);
            if continues {
                last.end = next.end;
            }
            continues
        });
        let mut text = String::new();
        for (span, reason) in self.0 {
            let contig = genome.contig_at(span.start);
            let [start, end] = [span.start, span.end].map(|it| it - contig.span.start);
            let name = String::from_utf8_lossy(contig.name);
            let _ = writeln!(text, "{name}\t{start}\t{end}\t{}", reason.name());
        }
        text
    }

    /// Cuts the last region short of `position`, unless it has this `reason`.
    pub(super) fn end_by(&mut self, position: u64, reason: Option<Reason>) {
        if let Some((last, _)) = self.0.last_mut().filter(|(_, own)| Some(*own) != reason) {
            last.end = last.end.min(position);
        }
    }

    /// Adds what of `span` lies beyond the last region.
    pub(super) fn add(&mut self, span: Range<u64>, reason: Reason) {
        match self.0.last_mut() {
            Some((last, own)) if last.end > span.start && *own == reason => {
                last.end = last.end.max(span.end);
            }
            last => {
                let start = last.map_or(0, |(last, _)| last.end).max(span.start);
                self.0.push((start..span.end, reason));
            }
        }
    }
}

impl Reason {
    /// Those that filter records.
    pub const ALL: [Self; 3] = [Self::ExcessHet, Self::Imbalance, Self::Copy];

    pub fn name(self) -> &'static str {
        match self {
            Self::ExcessHet => "DeepExcessHet",
            Self::Imbalance => "DeepImbalance",
            Self::Satellite => "Satellite",
            Self::Copy => "PossibleCopy",
        }
    }

    pub fn description(self) -> &'static str {
        match self {
            Self::ExcessHet => {
                "In unreliable.bed: deeper than usual (RD), with too many heterozygotes (HD, ExcessHet)"
            }
            Self::Imbalance => {
                "In unreliable.bed: deeper than usual (RD), with alleles out of balance (AB)"
            }
            Self::Satellite => "In unreliable.bed: an array of satellite",
            Self::Copy => {
                "In unreliable.bed: most carriers may have it from a further copy of this stretch, such as a spliced one"
            }
        }
    }
}
