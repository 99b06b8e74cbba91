//! The cohort VCF's header and records.

use std::io::{self, Write};

use logstep_align::Genome;

use super::{
    Writer,
    fields::{self, Fields},
};
use crate::{
    Caller,
    annotation::{Annotations, Filter},
    evidence::Observation,
    genotype::{Call, Reason, Variant, Verdict},
};

/// A variant, and how it fared with the filters.
pub struct Record<'a> {
    pub variant: &'a Variant,
    annotations: Annotations,
    verdict: Verdict,
    failed: Vec<&'static str>,
}

/// The header's lines that define the fields, and the `filters` of this `caller`.
pub fn definitions(caller: Caller, filters: &[Filter]) -> String {
    let filters = filter_definitions(filters);
    format!("##source=logstep call --caller {caller}\n{filters}{SITE_FIELDS}\n{SAMPLE_FIELDS}")
}

pub(super) fn filter_definitions(filters: &[Filter]) -> String {
    let mut definitions = format!("{PASS}\n");
    let of_records = filters.iter().map(|filter| (filter.name, filter.description));
    let of_regions = Reason::ALL.map(|reason| (reason.name(), reason.description()));
    for (name, description) in of_records.chain(of_regions) {
        definitions += &format!("##FILTER=<ID={name},Description=\"{description}\">\n");
    }
    definitions
}

/// `AC`, `AF` and `AN`, given the `copies` of each alternate allele, and those of all alleles.
pub(super) fn frequencies(copies: &[u32], total: u32, fields: &mut Fields) {
    fields.text("AC=").numbers(copies.iter().copied());
    for (index, &count) in copies.iter().enumerate().filter(|_| total > 0) {
        let frequency = f64::from(count) / f64::from(total);
        fields.text(if index == 0 { ";AF=" } else { "," }).decimal(frequency, 6);
    }
    fields.text(";AN=").number(total);
}

impl<'a> Record<'a> {
    pub fn new(variant: &'a Variant, verdict: Verdict, filters: &[Filter]) -> Self {
        let annotations = Annotations::of(variant, &verdict);
        // Its own caller has passed it.
        let filters = if variant.has_stated_carriers() { &[] } else { filters };
        let failed = filters.iter().filter(|filter| filter.rejects(variant, &annotations));
        let failed = failed.map(|filter| filter.name).chain(verdict.reason.map(Reason::name));
        Self { variant, annotations, verdict, failed: failed.collect() }
    }

    pub fn passes(&self) -> bool {
        self.failed.is_empty()
    }

    pub fn write(&self, genome: &Genome, out: &mut Writer<impl Write>) -> io::Result<()> {
        let Variant { locus, copies, classes, class_of, id, .. } = self.variant;
        let (span, mut reference) =
            (fields::reference_span(locus.position, &locus.alleles), vec![]);
        genome.fetch(span.clone(), &mut reference);
        out.named_record(genome, span, if id.is_empty() { b"." } else { id }, |out| {
            let mut fields = Fields::default();
            fields.alleles(&reference, &locus.alleles[1..]);
            self.quality_and_filters(&mut fields);
            frequencies(&copies[1..], copies.iter().sum(), &mut fields);
            self.figures(&mut fields);
            if self.variant.imprecise_alleles().any(|is_imprecise| is_imprecise) {
                fields.text(";IMPRECISE");
            }

            let is_local = self.needs_local_alleles();
            fields.text(if is_local { "\tGT:LAA:DP:AD:GQ:LPL" } else { "\tGT:DP:AD:GQ:PL" });
            let place = locus.position - genome.contig_at(locus.position).span.start;
            let phased_at = self.variant.is_phased().then_some(place);
            fields.text(if phased_at.is_some() { ":PS" } else { "" });
            out.write_all(&fields.0)?;

            let mut indexes = Vec::new();
            out.columns(class_of, classes.len(), |class, column| {
                let (class, call) = &classes[class];
                self.sample(column, &class.reads, call, is_local, &mut indexes);
                if let Some(place) = phased_at {
                    column.text(":").phase_set(call.phase(&class.reads), place);
                }
            })
        })
    }

    /// PL grows with the square of the alleles: 50 of them in 1,000 samples would take 5 MB.
    pub fn needs_local_alleles(&self) -> bool {
        let (alleles, samples) = (self.variant.locus.alleles.len(), self.variant.class_of.len());
        alleles > 16 && alleles * (alleles + 1) / 2 * samples > 100_000
    }

    /// QUAL and FILTER, between tabs.
    pub(super) fn quality_and_filters(&self, fields: &mut Fields) {
        fields.text("\t").decimal(self.variant.quality, 0).text("\t");
        fields.text(&self.failed.join(";")).text(if self.passes() { "PASS\t" } else { "\t" });
    }

    /// What INFO says of the reads.
    pub(super) fn figures(&self, fields: &mut Fields) {
        let classes = &self.variant.classes;
        let depth: u64 =
            classes.iter().map(|(it, _)| u64::from(it.reads.depth) * u64::from(it.samples)).sum();
        let Annotations { quality_by_depth, mapping_quality, strand_bias, .. } = self.annotations;
        fields.text(";DP=").number(depth);
        let figures = [
            (
                "FS",
                (mapping_quality.is_some() || !self.variant.has_stated_carriers())
                    .then_some(strand_bias),
            ),
            ("MQ", mapping_quality),
            ("QD", Some(quality_by_depth)),
            ("AB", self.verdict.allele_balance),
            ("ExcessHet", self.verdict.excess_het),
            ("HD", self.verdict.het_density),
            ("RD", self.verdict.relative_depth),
        ];
        for (name, figure) in figures.into_iter().filter_map(|(name, it)| Some((name, it?))) {
            fields.text(";").text(name).text("=").decimal(figure, 2);
        }
    }

    fn sample(
        &self,
        fields: &mut Fields,
        reads: &Observation,
        call: &Call,
        is_local: bool,
        indexes: &mut Vec<usize>,
    ) {
        let numbers = 0..self.variant.locus.alleles.len() as u32;
        fields.text("\t").genotype(call, call.phase(reads)).text(":");
        if is_local {
            fields.numbers(reads.alleles[1..].iter().map(|&(number, _)| number)).text(":");
        }
        fields.number(reads.depth).text(":");
        fields.numbers(numbers.clone().map(|number| reads.support(number).reads));
        fields.text(":").number(call.quality).text(":");
        indexes.clear();
        if is_local {
            indexes.extend(0..reads.alleles.len());
        } else {
            indexes.extend(numbers.map(|number| reads.local(number)));
        }
        match call.alleles {
            Some(_) => fields.likelihoods(reads, indexes, call.ploidy),
            None => fields.text("."),
        };
    }
}

const PASS: &str = r#"##FILTER=<ID=PASS,Description="All filters passed">"#;

pub(super) const SITE_FIELDS: &str = r#"##INFO=<ID=AC,Number=A,Type=Integer,Description="Copies of each alternate allele in the genotypes">
##INFO=<ID=AF,Number=A,Type=Float,Description="Frequency of each alternate allele in the genotypes">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Alleles in the called genotypes">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Reads of all samples">
##INFO=<ID=FS,Number=1,Type=Float,Description="Phred-scaled p-value of Fisher's exact test for strand bias in the carriers' reads">
##INFO=<ID=MQ,Number=1,Type=Float,Description="Root mean square mapping quality of the carriers' reads">
##INFO=<ID=QD,Number=1,Type=Float,Description="QUAL over the number of the carriers' reads">
##INFO=<ID=AB,Number=1,Type=Float,Description="Allele balance: the share of the heterozygotes' reads that show the later allele of their GT">
##INFO=<ID=ExcessHet,Number=1,Type=Float,Description="Phred-scaled p-value of the exact test for excess heterozygosity">
##INFO=<ID=HD,Number=1,Type=Float,Description="Heterozygous SNPs per kilobase in a sample, where they are deep enough and many enough to be a paralogue's">
##INFO=<ID=RD,Number=1,Type=Float,Description="Relative depth: the reads of up to 16 samples, over their own median depths within a megabase">
##INFO=<ID=IMPRECISE,Number=0,Type=Flag,Description="No read spans one of the alternate alleles, so its length is inferred">"#;

const SAMPLE_FIELDS: &str = r#"##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype, or missing where there are no reads">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Reads, less duplicates, thinned to about 250">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Reads that show each allele">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Phred-scaled chance that the genotype is wrong">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Phred-scaled likelihood of each genotype">
##FORMAT=<ID=PS,Number=1,Type=Integer,Description="Phase set: the sample's phased genotypes that share it list their chromosomes in one order">"#;

/// What the header also defines if some record [needs them](Record::needs_local_alleles). A tool that
/// makes these fields itself refuses a file that declares them.
pub const LOCAL_FIELDS: &str = r#"##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="At sites with too many alleles for PL: the alternate alleles that the sample's reads show">
##FORMAT=<ID=LPL,Number=.,Type=Integer,Description="At sites with too many alleles for PL: PL over the reference's allele and those of LAA">"#;
