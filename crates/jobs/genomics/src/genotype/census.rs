//! Sorts the samples of each locus of a window into classes.
//!
//! The evidence comes sample by sample, and a large cohort has hundreds of loci in a window. Their tables
//! would not fit the cache together. So at first each locus only lists a *mark* for each sample, from one table
//! that all share. Then one locus after another turns its marks into classes.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Candidate, Class};
use crate::{
    allele::Kind,
    evidence::{Evidence, Locus, NOT_PLAIN, Observation, Plain},
    grid::WINDOW,
    sheet::Sex,
    study::{Inheritance, Ploidy, Study},
};

/// Some [`Candidate`]s in the making.
pub struct Census<'a> {
    study: &'a Study,
    rolls: Vec<Roll>,
    /// Nearly all samples have little but the reference at a locus. A number below [`NOT_PLAIN`] is such a
    /// sample's [depth](Evidence::plain_depths), and the next numbers stand for these summaries.
    plains: Plains,
}

#[derive(Default)]
struct Plains {
    all: Vec<Plain>,
    numbers: FxHashMap<Plain, u32>,
    /// The numbers of the commonest at indels, or else 0: by the depth, and by how many of those reads do not cross.
    of_indels: Vec<[u32; 16]>,
}

/// One sample's evidence for the window.
pub struct Reading {
    pub sample: usize,
    pub sex: Sex,
    pub evidence: Evidence,
    /// See [`Evidence::plain_depths`]. Any offset may be left as [`NOT_PLAIN`].
    pub plain_depths: [u8; WINDOW],
}

/// The samples that have been counted at one locus.
struct Roll {
    locus: Locus,
    inheritance: Inheritance,
    /// The number of each one's reads, and its ploidy in the lowest two bits.
    marks: Vec<u32>,
    /// The reads of those whose number is [`UNUSUAL`].
    unusual: Vec<Observation>,
}

const UNUSUAL: u32 = u32::MAX >> 2;

impl Default for Reading {
    fn default() -> Self {
        let (sample, evidence) = Default::default();
        Self { sample, sex: Sex::Unknown, evidence, plain_depths: [NOT_PLAIN; _] }
    }
}

impl<'a> Census<'a> {
    pub fn new(loci: Vec<Locus>, study: &'a Study) -> Self {
        let roll = |locus: Locus| Roll {
            inheritance: study.karyotype.at(locus.position),
            locus,
            marks: Vec::with_capacity(study.samples.len()),
            unusual: Vec::new(),
        };
        Self { study, rolls: loci.into_iter().map(roll).collect(), plains: Plains::default() }
    }

    /// Counts some more samples, which come in order. Any that are skipped have no reads.
    pub fn count(&mut self, readings: &[Reading]) {
        for roll in &mut self.rolls {
            let (offset, is_snp) =
                (roll.locus.position as usize % WINDOW, roll.locus.kind == Kind::Snp);
            for Reading { sample, sex, evidence, plain_depths } in readings {
                roll.skip_to(*sample, self.study);
                let depth = Some(plain_depths[offset]).filter(|&it| it != NOT_PLAIN).map(u32::from);
                let number = if let Some(depth) = depth.filter(|_| is_snp) {
                    depth
                } else if let Some(depth) = depth
                    && let Some(crossing) = evidence.plain_crossing(offset as u32, &roll.locus)
                {
                    self.plains.number_at_an_indel(depth, crossing)
                } else if let Some(plain) = evidence.plain(offset as u32, &roll.locus) {
                    self.plains.number(plain)
                } else {
                    roll.unusual.push(evidence.observe(offset as u32, &roll.locus));
                    UNUSUAL
                };
                roll.push(number, *sex);
            }
        }
    }

    pub fn finish(self) -> impl Iterator<Item = Candidate> {
        self.rolls.into_iter().map(move |mut roll| {
            roll.skip_to(self.study.samples.len(), self.study);
            roll.into_candidate(&self.plains.all)
        })
    }
}

impl Plains {
    fn number(&mut self, plain: Plain) -> u32 {
        *self.numbers.entry(plain).or_insert_with(|| {
            self.all.push(plain);
            u32::from(NOT_PLAIN) + self.all.len() as u32 - 1
        })
    }

    /// Among many samples, errors make an indel's locus of many positions, so those are spared the hashing.
    #[inline(always)]
    fn number_at_an_indel(&mut self, depth: u32, crossing: u32) -> u32 {
        let (row, column) = (depth as usize, (depth - crossing) as usize);
        if let Some(&known) =
            self.of_indels.get(row).and_then(|it| it.get(column)).filter(|it| **it != 0)
        {
            return known;
        }
        let number = self.number(Plain::of_crossing(depth, crossing));
        self.of_indels.resize(self.of_indels.len().max(row + 1), [0; _]);
        if let Some(known) = self.of_indels[row].get_mut(column) {
            *known = number;
        }
        number
    }
}

impl Roll {
    #[inline(always)]
    fn push(&mut self, number: u32, sex: Sex) {
        self.marks.push(number << 2 | self.inheritance.ploidy(sex).copies() as u32);
    }

    #[inline(always)]
    fn skip_to(&mut self, sample: usize, study: &Study) {
        while self.marks.len() < sample {
            self.push(0, study.samples[self.marks.len()].sex);
        }
    }

    fn into_candidate(self, plains: &[Plain]) -> Candidate {
        let Self { locus, marks: mut class_of, unusual, .. } = self;
        let (mut classes, mut by_hash) = (Vec::<Class>::new(), FxHashMap::default());
        let mut by_mark = vec![None; (usize::from(NOT_PLAIN) + plains.len()) << 2];
        let mut unusual = unusual.into_iter();
        for mark in &mut class_of {
            let known = by_mark.get_mut(*mark as usize);
            *mark = if let Some(&mut Some(class)) = known {
                class
            } else {
                let reads = match (*mark >> 2).checked_sub(NOT_PLAIN.into()) {
                    _ if known.is_none() => unusual.next().unwrap_or_default(),
                    Some(place) => plains[place as usize].observe(&locus),
                    None => Plain::of_depth(*mark >> 2).observe(&locus),
                };
                let ploidy = [Ploidy::Absent, Ploidy::Haploid, Ploidy::Diploid][*mark as usize & 3];
                let new = classes.len() as u32;
                let found = *by_hash.entry(FxBuildHasher.hash_one((&reads, ploidy))).or_insert(new);
                let is_alike = |class: &Class| class.reads == reads && class.ploidy == ploidy;
                let is_new = !classes.get(found as usize).is_some_and(is_alike);
                classes.extend(is_new.then_some(Class { reads, ploidy, samples: 0 }));
                let class = if is_new { new } else { found };
                known.map_or(class, |known| *known.insert(class))
            };
            classes[*mark as usize].samples += 1;
        }
        Candidate { locus, classes, class_of }
    }
}
