//! Whether a file has genotypes that can be used. An odd record costs only itself, but a file of them is refused.

use anyhow::{Result, ensure};

/// What a record has for a genotype.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Typing {
    /// One of one or two alleles.
    Typed,
    /// None, though it has reads and passes.
    Untyped,
    Polyploid,
    /// None, as befits a record that fails or has no reads.
    Bare,
}

/// By [`Typing`], the numbers of a file's records.
#[derive(Default)]
pub struct Typings {
    pub blocks: [u64; 4],
    pub variants: [u64; 4],
}

/// A file is refused if it has more than so many useless records for each that is typed.
const MOST_USELESS: u64 = 9;

impl Typings {
    pub fn check(&self) -> Result<()> {
        let all = |typing: Typing| self.blocks[typing as usize] + self.variants[typing as usize];
        let most = MOST_USELESS * all(Typing::Typed);
        ensure!(
            all(Typing::Polyploid) <= most,
            "nearly every GT has more than two alleles: call the sample with a ploidy of 1 or 2"
        );
        let [typed, untyped, ..] = self.variants;
        ensure!(
            all(Typing::Untyped) <= most && untyped <= MOST_USELESS * (typed + 1),
            "it has reads, but hardly any genotypes: its GT is ./., as in a sample that is taken from CombineGVCFs or \
             GenomicsDB. Give the sample's own gVCF, as its caller wrote it"
        );
        Ok(())
    }
}
