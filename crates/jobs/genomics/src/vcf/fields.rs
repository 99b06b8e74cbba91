//! The text of a record's fields.

use crate::{
    allele::Allele,
    evidence::{Observation, Phase, genotypes},
    genotype::Call,
    study::Ploidy,
};

/// A piece of a record that is being put together.
pub struct Fields(pub Vec<u8>);

impl Default for Fields {
    /// With room for most records. Growing took a tenth of the time of writing a gVCF.
    fn default() -> Self {
        Self(Vec::with_capacity(128))
    }
}

impl Fields {
    pub fn text(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    pub fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.text(itoa::Buffer::new().format(number))
    }

    /// A `value` that is not negative, rounded to so many decimal `places`, without final zeros.
    #[inline]
    pub fn decimal(&mut self, value: f64, places: u32) -> &mut Self {
        let mut unit = 10u64.pow(places);
        let scaled = (value * unit as f64).round() as u64;
        self.number(scaled / unit).text(if scaled.is_multiple_of(unit) { "" } else { "." });
        while !scaled.is_multiple_of(unit) {
            unit /= 10;
            self.0.push(b'0' + (scaled / unit % 10) as u8);
        }
        self
    }

    /// A list with commas, or `.` if it is empty.
    pub fn numbers(&mut self, mut numbers: impl Iterator<Item = u32>) -> &mut Self {
        let Some(first) = numbers.next() else { return self.text(".") };
        numbers.fold(self.number(first), |fields, number| fields.text(",").number(number))
    }

    /// REF and ALT. `reference` is the anchor and as many bases as the longest deletion removes.
    pub fn alleles(&mut self, reference: &[u8], alternates: &[Allele]) -> &mut Self {
        self.0.extend_from_slice(reference);
        for (index, allele) in alternates.iter().enumerate() {
            self.text(if index == 0 { "\t" } else { "," }).allele(reference, [allele, allele]);
        }
        self
    }

    /// One allele of ALT, whose first base is as `snp` has it, and the rest as `indel` has them.
    pub fn allele(&mut self, reference: &[u8], [snp, indel]: [&Allele; 2]) -> &mut Self {
        self.0.push(if let Allele::Base(base) = snp { *base } else { reference[0] });
        self.0.extend_from_slice(indel.inserted());
        self.0.extend_from_slice(&reference[1 + indel.deleted()..]);
        self
    }

    /// PS, for a record at `place` of its contig, counted from 0.
    pub fn phase_set(&mut self, phase: Option<Phase>, place: u64) -> &mut Self {
        match phase {
            Some(phase) => self.number((place + 1).saturating_add_signed(phase.set.into())),
            None => self.text("."),
        }
    }

    /// GT
    pub fn genotype(&mut self, call: &Call, phase: Option<Phase>) -> &mut Self {
        if let Some(Phase { alleles: [first, second], .. }) = phase {
            return self.number(first).text("|").number(second);
        }
        match (call.ploidy, call.alleles) {
            (Ploidy::Diploid, Some([low, high])) => self.number(low).text("/").number(high),
            (Ploidy::Diploid, None) => self.text("./."),
            (Ploidy::Haploid, Some([only, _])) => self.number(only),
            _ => self.text("."),
        }
    }

    /// PL, for the genotypes over the `local` indexes of some of the observation's alleles.
    pub fn likelihoods(
        &mut self,
        reads: &Observation,
        local: &[usize],
        ploidy: Ploidy,
    ) -> &mut Self {
        let possible = genotypes(local.len()).filter(|[a, b]| ploidy == Ploidy::Diploid || a == b);
        let all = possible.map(|pair| reads.local_likelihood(pair.map(|allele| local[allele])));
        let best = all.clone().min().unwrap_or(0);
        self.numbers(all.map(|likelihood| u32::from(likelihood - best)))
    }
}

/// The positions that a record's REF covers.
pub fn reference_span(position: u64, alleles: &[Allele]) -> std::ops::Range<u64> {
    position..position + 1 + alleles.iter().map(Allele::deleted).max().unwrap_or(0) as u64
}
