//! Sorts the samples of one locus into classes as their evidence goes by.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Candidate, Class};
use crate::{
    evidence::{Evidence, Locus, Observation, Plain},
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
    by_hash: FxHashMap<u64, u32>,
}

impl<'a> Census<'a> {
    pub fn new(locus: Locus, study: &'a Study) -> Self {
        let inheritance = study.karyotype.at(locus.position);
        let (classes, by_depth, by_hash) = Default::default();
        let class_of = Vec::with_capacity(study.samples.len());
        Self { locus, study, inheritance, classes, class_of, by_depth, by_hash }
    }

    /// Takes the evidence of `sample` for the window at `origin`. Any that were skipped have none.
    pub fn count(&mut self, sample: usize, evidence: &Evidence, origin: u64) {
        self.skip_to(sample);
        self.count_next(evidence, (self.locus.position - origin) as u32);
    }

    pub fn finish(mut self) -> Candidate {
        self.skip_to(self.study.samples.len());
        Candidate { locus: self.locus, classes: self.classes, class_of: self.class_of }
    }

    fn skip_to(&mut self, sample: usize) {
        while self.class_of.len() < sample {
            self.count_next(&Evidence::default(), 0);
        }
    }

    fn count_next(&mut self, evidence: &Evidence, offset: u32) {
        let Some(sample) = self.study.samples.get(self.class_of.len()) else { return };
        let ploidy = self.inheritance.ploidy(sample.sex);
        let key = evidence.plain(offset, &self.locus).map(|plain| (plain, ploidy));
        let class = key.and_then(|key| self.by_depth.get(&key).copied()).unwrap_or_else(|| {
            let class = self.class_with(evidence.observe(offset, &self.locus), ploidy);
            self.by_depth.extend(key.map(|key| (key, class)));
            class
        });
        self.classes[class as usize].samples += 1;
        self.class_of.push(class);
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
