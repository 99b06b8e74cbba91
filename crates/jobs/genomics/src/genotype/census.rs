//! Sorts the samples of one locus into classes as their evidence goes by.

use std::{hash::BuildHasher, sync::LazyLock};

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Candidate, Class};
use crate::{
    allele::Kind,
    evidence::{Evidence, Locus, NOT_PLAIN, Observation, Plain},
    grid::WINDOW,
    sheet::Sex,
    study::{Inheritance, Ploidy, Study},
};

/// A [`Candidate`] in the making.
pub struct Census<'a> {
    locus: Locus,
    study: &'a Study,
    inheritance: Inheritance,
    classes: Vec<Class>,
    /// For the samples that have been counted, which come in order.
    class_of: Vec<u32>,
    /// Most samples have nothing but the reference here, and find their class by their depth alone.
    by_depth: FxHashMap<(Plain, Ploidy), u32>,
    /// At a SNP, a quicker way to most of those: by ploidy, and then by [`Evidence::plain_depths`].
    by_byte: Box<[[Option<u16>; NOT_PLAIN as usize]; 3]>,
    by_hash: FxHashMap<u64, u32>,
}

/// One sample's evidence for the window that is being counted.
pub struct Reading {
    pub sample: usize,
    pub sex: Sex,
    pub evidence: Evidence,
    /// See [`Evidence::plain_depths`]. Any offset may be left as [`NOT_PLAIN`].
    pub plain_depths: [u8; WINDOW],
}

impl Default for Reading {
    fn default() -> Self {
        let (sample, evidence) = Default::default();
        Self { sample, sex: Sex::Unknown, evidence, plain_depths: [NOT_PLAIN; _] }
    }
}

impl<'a> Census<'a> {
    pub fn new(locus: Locus, study: &'a Study) -> Self {
        let inheritance = study.karyotype.at(locus.position);
        let (classes, by_depth, by_hash) = Default::default();
        let by_byte = Box::new([[None; _]; _]);
        let class_of = Vec::with_capacity(study.samples.len());
        Self { locus, study, inheritance, classes, class_of, by_depth, by_byte, by_hash }
    }

    /// Counts some more samples. Any that are skipped have no reads.
    pub fn count(&mut self, readings: &[Reading]) {
        let offset = self.locus.position as usize % WINDOW;
        for Reading { sample, sex, evidence, plain_depths } in readings {
            self.skip_to(*sample);
            self.count_next(*sex, evidence, offset as u32, plain_depths[offset]);
        }
    }

    pub fn finish(mut self) -> Candidate {
        self.skip_to(self.study.samples.len());
        self.class_of.iter().for_each(|&class| self.classes[class as usize].samples += 1);
        Candidate { locus: self.locus, classes: self.classes, class_of: self.class_of }
    }

    #[inline(always)]
    fn skip_to(&mut self, sample: usize) {
        static NO_READS: LazyLock<Evidence> = LazyLock::new(Evidence::default);
        while self.class_of.len() < sample {
            self.count_next(self.study.samples[self.class_of.len()].sex, &NO_READS, 0, 0);
        }
    }

    #[inline(always)]
    fn count_next(&mut self, sex: Sex, evidence: &Evidence, offset: u32, plain_depth: u8) {
        let ploidy = self.inheritance.ploidy(sex);
        let class = match self.by_byte[ploidy.copies()].get(usize::from(plain_depth)) {
            Some(&Some(class)) => class.into(),
            _ => self.find_class(evidence, offset, plain_depth, ploidy),
        };
        self.class_of.push(class);
    }

    #[inline(never)]
    fn find_class(
        &mut self,
        evidence: &Evidence,
        offset: u32,
        plain_depth: u8,
        ploidy: Ploidy,
    ) -> u32 {
        let key = evidence.plain(offset, &self.locus).map(|plain| (plain, ploidy));
        let class = key.and_then(|key| self.by_depth.get(&key).copied()).unwrap_or_else(|| {
            let class = self.class_with(evidence.observe(offset, &self.locus), ploidy);
            self.by_depth.extend(key.map(|key| (key, class)));
            class
        });
        if let Some(known) = self.by_byte[ploidy.copies()].get_mut(usize::from(plain_depth)) {
            *known = u16::try_from(class).ok().filter(|_| self.locus.kind == Kind::Snp);
        }
        class
    }

    fn class_with(&mut self, reads: Observation, ploidy: Ploidy) -> u32 {
        let new = self.classes.len() as u32;
        let found = *self.by_hash.entry(FxBuildHasher.hash_one((&reads, ploidy))).or_insert(new);
        let is_alike = |class: &Class| class.reads == reads && class.ploidy == ploidy;
        if self.classes.get(found as usize).is_some_and(is_alike) {
            return found;
        }
        self.classes.push(Class { reads, ploidy, samples: 0 });
        new
    }
}
