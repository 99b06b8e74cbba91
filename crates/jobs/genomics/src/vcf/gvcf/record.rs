//! A gVCF's variant records.

use std::{
    io::{self, Write},
    ops::Range,
};

use logstep_align::Genome;

use super::{Writer, fields::Fields};
use crate::{
    allele::{Allele, Kind},
    annotation::{Annotations, Filter},
    evidence::{Locus, Observation, Phase, Site, Support, genotype_index, genotypes},
    genotype::{Call, Candidate, Class, Genotypes, Variant, Verdict, surely_mixed_reads},
    import::WEAK,
    study::Ploidy,
};

/// What a sample has at one position.
pub struct Record<'a> {
    /// Each is an allele of the SNP there and one of the indel. The reference's comes first.
    pub alleles: Vec<([&'a Allele; 2], Support)>,
    pub depth: u32,
    /// As [`Site::likelihoods`], with the genotype's at 0.
    pub likelihoods: Vec<u16>,
    /// In the order of its phase set, if it has one, and otherwise ascending.
    pub genotype: [usize; 2],
    /// As [`Phase::set`].
    pub phase_set: Option<i32>,
    /// Whether a cohort might drop or filter it.
    pub is_weak: bool,
}

/// As in GATK, no prior counts. But a hint of fewer decibels than this only brings the quality of a
/// block down to 0.
const LEAST_HINT: u16 = 10;

/// The decibels against a variant at any one position, which only QUAL allows for.
const PRIOR: u16 = 30;

/// From this QUAL on, a variant is called even if one sample of 100,000 has it.
const SURE_QUALITY: u16 = 70;

/// From this GQ on, a cohort's frequencies seldom overrule a genotype.
const SURE_LEAD: u16 = 20;

impl<'a> Record<'a> {
    /// That of a site whose likeliest genotype has an alternate allele, that is heteroplasmic, or whose reads are so
    /// mixed that a cohort needs them to find a paralogue. One that `is_withheld` needs only a read of another allele, since
    /// what is left of a copy's reads may be a faint hint.
    pub fn of(
        site: &'a Site,
        ploidy: Ploidy,
        is_mitochondrial: bool,
        is_withheld: bool,
    ) -> Option<Self> {
        let all = possible(&site.likelihoods, site.alleles.len(), ploidy);
        let seen = all.filter(|([_, high], _)| *high < site.alleles.len());
        let (genotype, best) = seen.min_by_key(|&(_, likelihood)| likelihood)?;
        let notable = || site.notable_alleles().filter(|_| is_mitochondrial);
        let is_mixed = || match is_mitochondrial {
            true => notable().next().is_some(),
            false => surely_mixed_reads(site).is_some(),
        };
        let is_hinted =
            site.likelihoods[0] - best >= LEAST_HINT || is_withheld && site.alleles.len() > 1;
        if !is_hinted && !is_mixed() {
            return None;
        }
        let mut likelihoods: Vec<_> =
            site.likelihoods.iter().map(|likelihood| likelihood.saturating_sub(best)).collect();
        // Other tools genotype anew from PL, so that must not vouch for the reference either.
        for minor in notable().filter(|_| genotype == [0, 0]) {
            likelihoods[genotype_index([0, minor])] = 0;
            likelihoods[genotype_index([minor, minor])] = 0;
        }
        // Mixed reads make a haploid reference no surer than a diploid one.
        if ploidy == Ploidy::Haploid && !is_mitochondrial && genotype == [0, 0] {
            for allele in 1..site.alleles.len() {
                let [one, two] = [0, allele].map(|other| genotype_index([other, allele]));
                likelihoods[two] = likelihoods[two].min(likelihoods[one]);
            }
        }
        let alleles = site.alleles.iter().map(|(allele, support)| match site.kind {
            Kind::Snp => ([allele, &Allele::Reference], *support),
            Kind::Indel => ([&Allele::Reference, allele], *support),
        });
        let quality = likelihoods[0].saturating_sub(PRIOR);
        let lead = lead_of(genotype, possible(&likelihoods, site.alleles.len(), ploidy));
        let is_unsure = quality < SURE_QUALITY || lead < SURE_LEAD;
        let order = |phase: &Phase| phase.alleles.map(|allele| allele as usize);
        let phase = site.phase.filter(|it| genotype_index(order(it)) == genotype_index(genotype));
        Some(Self {
            alleles: alleles.collect(),
            depth: site.depth,
            likelihoods,
            genotype: phase.as_ref().map_or(genotype, order),
            phase_set: phase.map(|phase| phase.set),
            is_weak: genotype != [0, 0]
                && (is_unsure || fails_a_filter(site, genotype, ploidy, quality)),
        })
    }

    /// The locus of its genotype's indels.
    pub fn locus(&self, genome: &Genome, position: u64) -> Locus {
        let indels = self.genotype.iter().map(|&index| self.alleles[index].0[1].clone());
        Locus::in_genome(genome, position, Kind::Indel, indels.collect())
    }

    /// Returns the position after the record's last. Its `full_depth` is that before thinning.
    pub fn write(
        &self,
        position: u64,
        ploidy: Ploidy,
        full_depth: u32,
        genome: &Genome,
        out: &mut Writer<impl Write>,
    ) -> io::Result<u64> {
        let Self { alleles, depth, likelihoods, genotype, phase_set, is_weak } = self;
        let (span, [reference, alternates]) = self.spell(position, genome);
        let mut fields = Fields::default();
        fields.0.extend([reference, alternates].join(&b'\t'));
        fields.text("\t").number(likelihoods[0].saturating_sub(PRIOR));

        let sides = self.sides();
        fields.text("\t").text(if *is_weak { WEAK } else { "." }).text("\tDP=").number(*depth);
        self.write_figures(full_depth, &mut fields);

        let numbers = genotype.map(|index| index as u32);
        let phase = phase_set.map(|set| Phase { set, alleles: numbers });
        let all = || possible(likelihoods, alleles.len(), ploidy);
        let quality = lead_of(*genotype, all());
        fields.text("\tGT:AD:DP:GQ:PL:SB");
        fields.text(if phase.is_some() { ":PS:PGT:PID\t" } else { "\t" });
        fields.genotype(&Call { ploidy, alleles: Some(numbers), quality: 0 }, phase);
        fields.text(":").numbers(alleles.iter().map(|(_, support)| support.reads).chain([0]));
        fields.text(":").number(*depth).text(":").number(quality);
        fields.text(":").numbers(all().map(|(_, likelihood)| likelihood.into()));
        fields.text(":").numbers(sides.iter().flat_map(|it| [it.forward, it.reverse]));
        if phase.is_some() {
            let place = position - genome.contig_at(position).span.start;
            let [first, second] = physical_genotype(numbers);
            fields.text(":").phase_set(phase, place);
            fields.text(":").number(first).text("|").number(second);
            fields.text(":").phase_set(phase, place);
        }
        out.record(genome, span.clone(), |out| out.write_all(&fields.0))?;
        Ok(span.end)
    }

    /// Writes a block of one position in its place, which claims nothing. Only logstep reads the record from its `HELD`, with the
    /// `contested` stretch around it.
    pub fn withhold(
        &self,
        (position, contested): (u64, Range<u64>),
        ploidy: Ploidy,
        full_depth: u32,
        genome: &Genome,
        out: &mut Writer<impl Write>,
    ) -> io::Result<()> {
        let Self { alleles, depth, likelihoods, genotype, .. } = self;
        let (_, [reference, alternates]) = self.spell(position, genome);
        let (origin, mut fields) = (genome.contig_at(position).span.start, Fields::default());
        fields.0.push(reference[0]);
        fields.text("\t<NON_REF>\t.\t.\tEND=").number(position + 1 - origin);
        fields.text(";CONTESTED=").number(contested.start.max(origin) + 1 - origin);
        fields.text(",").number(contested.end - origin);
        self.write_figures(full_depth, &mut fields);
        let call = |alleles| Call { ploidy, alleles: Some(alleles), quality: 0 };
        fields.text("\tGT:DP:GQ:MIN_DP:PL:HELD\t").genotype(&call([0, 0]), None);
        fields.text(":").number(*depth).text(":0:").number(*depth);
        fields.text(if ploidy == Ploidy::Diploid { ":0,0,0:" } else { ":0,0:" });
        fields.0.extend([reference, alternates].join(&b'|'));
        fields.text("|").genotype(&call(genotype.map(|it| it as u32)), None);
        fields.text("|").numbers(alleles.iter().map(|it| it.1.reads).chain([0]));
        let all = possible(likelihoods, alleles.len(), ploidy);
        fields.text("|").numbers(all.map(|(_, likelihood)| likelihood.into()));
        fields.text("|").numbers(self.sides().iter().flat_map(|it| [it.forward, it.reverse]));
        out.record(genome, position..position + 1, |out| out.write_all(&fields.0))
    }

    /// The positions of its REF, and the texts of that and of its ALT.
    fn spell(&self, position: u64, genome: &Genome) -> (Range<u64>, [Vec<u8>; 2]) {
        let deleted = self.alleles.iter().map(|([_, indel], _)| indel.deleted()).max().unwrap_or(0);
        let (span, mut reference) = (position..position + 1 + deleted as u64, Vec::new());
        genome.fetch(span.clone(), &mut reference);
        let mut alternates = Fields::default();
        for &(allele, _) in &self.alleles[1..] {
            alternates.allele(&reference, allele).text(",");
        }
        alternates.text("<NON_REF>");
        (span, [reference, alternates.0])
    }

    /// The reads of the reference's allele, and those of all others.
    fn sides(&self) -> [Support; 2] {
        let mut alternates = Support::default();
        self.alleles[1..].iter().for_each(|it| alternates.add(it.1));
        [self.alleles[0].1, alternates]
    }

    /// Adds to INFO what the cohort's filters need.
    fn write_figures(&self, full_depth: u32, fields: &mut Fields) {
        if full_depth > self.depth {
            fields.text(";FULL_DP=").number(full_depth);
        }
        if self.genotype.iter().any(|&index| self.alleles[index].1.is_imprecise) {
            fields.text(";IMPRECISE");
        }
        let sides = self.sides();
        fields.text(";RAW_MQandDP=").number(sides[0].mapq_squares + sides[1].mapq_squares);
        fields.text(",").number(sides[0].known() + sides[1].known());
    }
}

/// The GQ of a `genotype` whose likelihood is 0, among `all`.
fn lead_of(genotype: [usize; 2], all: impl Iterator<Item = ([usize; 2], u16)>) -> u16 {
    let rivals = all.filter(|&(pair, _)| genotype_index(pair) != genotype_index(genotype));
    rivals.map(|it| it.1).fold(Call::BEST_QUALITY.into(), u16::min)
}

/// Whether a `site` that has a variant `genotype` and this QUAL would fail a filter by itself.
fn fails_a_filter(site: &Site, genotype: [usize; 2], ploidy: Ploidy, quality: u16) -> bool {
    let (alleles, supports): (_, Vec<_>) = site.alleles.iter().cloned().unzip();
    let reads = Observation { alleles: (0..).zip(supports).collect(), ..Observation::default() };
    let candidate = Candidate {
        locus: Locus::new(0, site.kind, alleles, Vec::new()),
        classes: vec![Class { reads, ploidy, samples: 1 }],
        class_of: vec![0],
    };
    let calls = vec![Call { ploidy, alleles: Some(genotype.map(|it| it as u32)), quality: 0 }];
    let variant = Variant::new(candidate, Genotypes { quality: quality.into(), calls }, Vec::new());
    let figures = Annotations::of(&variant, &Verdict::default());
    let is_imprecise = |&allele: &usize| site.alleles[allele].1.is_imprecise;
    genotype.iter().any(is_imprecise) || Filter::ALL.iter().any(|it| it.rejects(&variant, &figures))
}

/// GATK's `PGT`. GenotypeGVCFs sorts and renumbers the alleles of `GT`, and copies this. So it says only
/// which chromosome has the reference's allele, if either does.
fn physical_genotype(phased: [u32; 2]) -> [u32; 2] {
    if phased.contains(&0) { phased.map(|allele| allele.min(1)) } else { phased }
}

/// The genotypes over so many `alleles` and `<NON_REF>`, each with its likelihood.
fn possible(
    likelihoods: &[u16],
    alleles: usize,
    ploidy: Ploidy,
) -> impl Iterator<Item = ([usize; 2], u16)> {
    let all = genotypes(alleles + 1).zip(likelihoods.iter().copied());
    all.filter(move |([a, b], _)| ploidy == Ploidy::Diploid || a == b)
}
