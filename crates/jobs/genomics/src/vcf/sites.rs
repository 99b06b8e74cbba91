//! The sites of `--pgen`: a VCF without samples, which plink2 takes for a `.pvar` file.

use std::io::{self, Write};

use logstep_align::{Contig, Genome};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Writer,
    cohort::{self, Record},
    fields::{self, Fields},
};
use crate::{
    Options,
    annotation::Filter,
    pgen::Split,
    study::{Inheritance, Karyotype},
};

/// plink2 refuses a file that has a longer ID.
const LONGEST_ID: usize = 16_000;

/// The header's lines that define the fields, these `filters` and the chromosomes of the `genome`.
pub fn definitions(
    options: &Options,
    filters: &[Filter],
    (genome, karyotype): (&Genome, &Karyotype),
) -> String {
    let Options { caller, min_gq, min_dp, .. } = options;
    let (filters, site) = (cohort::filter_definitions(filters), cohort::SITE_FIELDS);
    let masks = format!("--min-gq {min_gq} --min-dp {min_dp}");
    let given = if options.sites.is_some() { GIVEN_ID } else { "" };
    let set = chromosome_set(genome, karyotype).map(|it| format!("\n##chrSet=<ID=1,{it}>"));
    let set = set.unwrap_or_default();
    format!(
        "##source=logstep call --caller {caller} --pgen {masks}\n{filters}{site}\n{COUNTS}{given}{set}"
    )
}

/// What plink2 must be told, unless the autosomes are a human's. It takes the four numbers after theirs for X, Y, XY and MT.
fn chromosome_set(genome: &Genome, karyotype: &Karyotype) -> Option<String> {
    let number = |contig: Contig| {
        let name = contig.name.to_ascii_lowercase();
        let digits = name.strip_prefix(b"chr").unwrap_or(&name);
        // To plink2, a larger number is a name like any other.
        let number = str::from_utf8(digits).ok()?.parse::<u8>().ok().filter(|&it| it < 100)?;
        karyotype.split(contig.span).all(|it| it.1 == Inheritance::Autosomal).then_some(number)
    };
    match genome.contigs().filter_map(number).max()? {
        ..=22 => None,
        // plink2 looks for these names between commas. Outside quotes, they would make bcftools drop the line.
        pairs @ ..=95 => Some(format!(r#"autosomePairCt={pairs},Others=",X,Y,XY,M,""#)),
        // It allows for no more. Without sex chromosomes it refuses the last few, and does not misread them.
        _ => Some("autosomePairCt=95".into()),
    }
}

/// Writes one alternate allele of a `record`, with no more of the reference than that takes.
pub fn write(
    record: &Record,
    split: &Split,
    genome: &Genome,
    out: &mut Writer<impl Write>,
) -> io::Result<()> {
    let locus = &record.variant.locus;
    let allele = std::slice::from_ref(&locus.alleles[split.number as usize]);
    let (span, mut reference) = (fields::reference_span(locus.position, allele), Vec::new());
    genome.fetch(span.clone(), &mut reference);
    let mut fields = Fields::default();
    fields.alleles(&reference, allele);

    let (contig, mut id) = (genome.contig_at(span.start), Fields::default());
    id.0.extend(contig.name);
    id.text(":").number(span.start - contig.span.start + 1).text(":");
    if id.0.len() + fields.0.len() <= LONGEST_ID {
        id.0.extend(fields.0.iter().map(|&byte| if byte == b'\t' { b':' } else { byte }));
    } else {
        let [old, new] = [reference.len(), 1 + allele[0].inserted().len()];
        id.text(&format!("{old}bp:{new}bp:{:016x}", xxh3_64(&fields.0)));
    }

    record.quality_and_filters(&mut fields);
    let counts = split.counts;
    cohort::frequencies(&[counts.copies()], counts.chromosomes, &mut fields);
    record.figures(&mut fields);
    if record.variant.imprecise_alleles().nth(split.number as usize - 1) == Some(true) {
        fields.text(";IMPRECISE");
    }
    fields.text(";NS=").number(counts.called);
    if counts.callable > 0 {
        fields.text(";CR=").decimal(f64::from(counts.called) / f64::from(counts.callable), 6);
    }
    fields.text(";NHET=").number(counts.heterozygous).text(";NHOMALT=").number(counts.homozygous);
    if counts.hemizygous > 0 {
        fields.text(";NHEMI=").number(counts.hemizygous);
    }
    if !record.variant.id.is_empty() {
        let ids = record.variant.id.iter().map(|&byte| if byte == b';' { b',' } else { byte });
        fields.text(";GIVEN_ID=").0.extend(ids);
    }
    out.named_record(genome, span, &id.0, |out| out.write_all(&fields.0))
}

const COUNTS: &str = r#"##INFO=<ID=NS,Number=1,Type=Integer,Description="Samples that have a genotype">
##INFO=<ID=CR,Number=1,Type=Float,Description="Call rate: NS over the samples that have this chromosome">
##INFO=<ID=NHET,Number=A,Type=Integer,Description="Diploid samples with one copy of the alternate allele">
##INFO=<ID=NHOMALT,Number=A,Type=Integer,Description="Diploid samples with two copies of it">
##INFO=<ID=NHEMI,Number=A,Type=Integer,Description="Haploid samples that have it, if there are any">"#;

const GIVEN_ID: &str = r#"
##INFO=<ID=GIVEN_ID,Number=.,Type=String,Description="Its ID in the file of --sites">"#;
