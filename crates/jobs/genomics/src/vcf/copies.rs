//! `cnv.vcf.gz`: a record for each locus of `--cnv`.

use std::io::{self, Write};

use logstep_align::Genome;

use super::{Writer, fields::Fields};
use crate::copies::Locus;

pub const NAME: &str = "cnv.vcf.gz";

pub const DEFINITIONS: &str = r#"##source=logstep call --cnv
##ALT=<ID=DEL,Description="Some sample has fewer copies than its ploidy">
##ALT=<ID=DUP,Description="Some sample has more copies than its ploidy">
##FILTER=<ID=PASS,Description="All filters passed">
##FILTER=<ID=Unreliable,Description="Imprecise, and in or beside repeats, gaps or extreme GC content">
##FILTER=<ID=DepthOnly,Description="A bias of the library could explain the depth, and the carriers' breakpoints and SNPs do not rule that out">
##INFO=<ID=END,Number=1,Type=Integer,Description="The last position of the locus">
##INFO=<ID=SVLEN,Number=.,Type=Integer,Description="Its length, which is negative for a deletion">
##INFO=<ID=SVTYPE,Number=1,Type=String,Description="DEL or DUP">
##INFO=<ID=IMPRECISE,Number=0,Type=Flag,Description="One end or both are known from depth alone">
##INFO=<ID=CIPOS,Number=2,Type=Integer,Description="Confidence interval around POS, if it is imprecise">
##INFO=<ID=CIEND,Number=2,Type=Integer,Description="Confidence interval around END, if it is imprecise">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype, as CN implies it. Another event that covers the locus changes CN, and not GT">
##FORMAT=<ID=CN,Number=1,Type=Integer,Description="The sample's total copy number, up to 15. Missing if that changes along the locus">
##FORMAT=<ID=CNQ,Number=1,Type=Float,Description="The Phred-scaled chance that CN is wrong, up to 99">"#;

pub fn write(locus: &Locus, genome: &Genome, out: &mut Writer<impl Write>) -> io::Result<()> {
    let (span, mut base) = (&locus.span, Vec::new());
    // A symbolic allele is anchored on the base before it, if there is one.
    let origin = genome.contig_at(span.start).span.start;
    let anchor = span.start.saturating_sub(1).max(origin);
    genome.fetch(anchor..anchor + 1, &mut base);
    let (base, end, length) = (char::from(base[0]), span.end - origin, span.end - span.start);
    let (kind, sign) = if locus.is_gain { ("DUP", "") } else { ("DEL", "-") };
    let filter = match (locus.is_unreliable, locus.is_unconfirmed) {
        (true, true) => "Unreliable;DepthOnly",
        (true, false) => "Unreliable",
        (false, true) => "DepthOnly",
        (false, false) => "PASS",
    };
    let flag = locus.imprecise_ends.as_ref().map_or(String::new(), |[start, end]| {
        let [start, end] = [(start, span.start), (end, span.end)].map(|(range, stated)| {
            let offset = |position: u64| position as i64 - stated as i64;
            format!("{},{}", offset(origin.max(*range.start())), offset(*range.end()))
        });
        format!(";IMPRECISE;CIPOS={start};CIEND={end}")
    });
    let mut columns = Fields::default();
    for call in &locus.calls {
        let Some(call) = call else {
            columns.text("\t.:.:.");
            continue;
        };
        let unknown = if call.ploidy == 1 { "." } else { "./." };
        let genotypes = if call.ploidy == 1 { &["0", "1"][..] } else { &["0/0", "0/1", "1/1"] };
        columns.text("\t").text(call.alleles.map_or(unknown, |it| genotypes[usize::from(it)]));
        match call.count {
            Some(count) => columns.text(":").number(count.copies).text(":").number(count.quality),
            None => columns.text(":.:."),
        };
    }
    out.record(genome, anchor..span.end, |out| {
        write!(out, "{base}\t<{kind}>\t.\t{filter}\t")?;
        write!(out, "END={end};SVLEN={sign}{length};SVTYPE={kind}{flag}\tGT:CN:CNQ")?;
        out.write_all(&columns.0)
    })
}
