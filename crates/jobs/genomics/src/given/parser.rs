//! Turns a line of a VCF into the alleles that evidence knows: single bases, and left-aligned gaps.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use logstep_align::Genome;
use rustc_hash::FxHashMap;

use super::{Request, Wanted};
use crate::allele::{Allele, is_base};

/// What ALT may have in place of an allele.
const PLACEHOLDERS: [&[u8]; 4] = [b".", b"*", b"<*>", b"<NON_REF>"];

pub struct Parser<'a> {
    genome: &'a Genome,
    contigs: FxHashMap<&'a [u8], Range<u64>>,
    /// The genome's, under the line's REF.
    reference: Vec<u8>,
    around: Vec<u8>,
}

impl<'a> Parser<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        let contigs = genome.contigs().map(|contig| (contig.name, contig.span)).collect();
        Self { genome, contigs, reference: Vec::new(), around: Vec::new() }
    }

    /// What a `line` asks for. Unless it `is_whole`, this is only its start.
    pub fn parse(&mut self, line: &[u8], is_whole: bool) -> Result<Vec<Request>> {
        ensure!(!line.contains(&b'\r'), "lines end with a bare CR: save the file with LF or CRLF");
        // Files that were joined with `cat` may each start with a byte order mark.
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        if line.is_empty() || line.starts_with(b"#") {
            return Ok(Vec::new());
        }
        let mut fields = line.split(|&byte| byte == b'\t');
        let [Some(name), Some(place), Some(id), Some(stated), Some(alternates)] =
            [(); 5].map(|()| fields.next())
        else {
            bail!("a VCF has CHROM, POS, ID, REF and ALT, with tabs between them");
        };
        ensure!(is_whole || fields.next().is_some(), "its alleles are over a megabase long");
        let site = || {
            let [name, place, id, stated, alternates] =
                [name, place, id, stated, alternates].map(String::from_utf8_lossy);
            let id = if id == "." { String::new() } else { format!(" ({id:.100})") };
            format!("{name:.100}:{place:.20} {stated:.30}>{alternates:.30}{id}")
        };
        ensure!(!id.contains(&b' '), "{}: an ID has no spaces", site());
        let (contig, position) = self.locate(name, place, stated).with_context(site)?;

        let mut requests = Vec::<Request>::new();
        for alternate in alternates.split(|&it| it == b',').filter(|it| !PLACEHOLDERS.contains(it))
        {
            let found = self.normalise(&contig, position, &alternate.to_ascii_uppercase());
            let (position, allele) = found.with_context(site)?;
            let allele = Wanted(allele);
            match requests
                .iter_mut()
                .find(|it| (it.position, it.kind()) == (position, allele.kind()))
            {
                Some(known) if known.alleles.contains(&allele) => {}
                Some(known) => known.alleles.push(allele),
                None => {
                    let id = if id == b"." { Vec::new() } else { id.to_vec() };
                    requests.push(Request { position, id, alleles: vec![allele] });
                }
            }
        }
        Ok(requests)
    }

    /// A record's contig and its position in the genome, if that has the `stated` bases there.
    fn locate(&mut self, name: &[u8], place: &[u8], stated: &[u8]) -> Result<(Range<u64>, u64)> {
        let contig = self.contigs.get(name).cloned().with_context(|| {
            let first = self.genome.contig(0).name.escape_ascii();
            format!(
                "the reference has no such contig, and its first is {first}. Rename the contigs \
                 with `bcftools annotate --rename-chrs`, or leave these sites out"
            )
        })?;
        let place = str::from_utf8(place).ok().and_then(|it| it.parse::<u64>().ok());
        let offset =
            place.and_then(|it| it.checked_sub(1)).context("POS is no number from 1 up")?;
        let (length, bases) = (contig.end - contig.start, stated.len() as u64);
        ensure!(bases > 0, "REF is empty");
        ensure!(
            offset.saturating_add(bases) <= length,
            "the contig has only {length} bases. Give sites of the same assembly as --reference"
        );
        let position = contig.start + offset;
        self.genome.fetch(position..position + bases, &mut self.reference);
        let letter =
            |it: &u8| Some(it.to_ascii_uppercase()).filter(|&it| is_base(it)).unwrap_or(b'N');
        ensure!(
            stated.iter().map(letter).eq(self.reference.iter().copied()),
            "REF is not the reference's, which has {:.30}. Give sites of the same assembly as \
             --reference, or mend them with `bcftools norm --check-ref`",
            String::from_utf8_lossy(&self.reference)
        );
        Ok((contig, position))
    }

    /// The locus and the allele that an `alternate` to the REF at `position` comes to.
    fn normalise(
        &mut self,
        contig: &Range<u64>,
        position: u64,
        mut alternate: &[u8],
    ) -> Result<(u64, Allele)> {
        const REMEDY: &str = "Only SNPs, insertions and deletions can be genotyped. Take other \
                              alleles apart with `bcftools norm --atomize`, or leave them out";
        let is_symbolic = alternate.is_empty() || !alternate.iter().all(u8::is_ascii_alphabetic);
        ensure!(!is_symbolic, "ALT is no sequence. {REMEDY}");
        let mut reference = &self.reference[..];
        // The first base stays for now, as it may be the anchor.
        while let ([_, .., a], [_, .., b]) = (reference, alternate)
            && a == b
        {
            reference.split_off_last();
            alternate.split_off_last();
        }
        let shared = reference.iter().zip(alternate).take_while(|(a, b)| a == b).count();
        let (mut reference, mut alternate) = (&reference[shared..], &alternate[shared..]);
        if !reference.is_empty() && reference.last() == alternate.last() {
            reference.split_off_last();
            alternate.split_off_last();
        }
        ensure!(alternate.iter().copied().all(is_base), "ALT has a base other than A, C, G and T");
        let start = position + shared as u64;
        let mut allele = match (reference, alternate) {
            ([_], &[base]) => return Ok((start, Allele::Base(base))),
            ([], []) => bail!("ALT is the same as REF"),
            ([], added) => Allele::Insertion(added.to_vec()),
            (removed, []) => Allele::Deletion(removed.len() as u32),
            _ => bail!("several bases are replaced. {REMEDY}"),
        };
        let (mut after_anchor, deleted) = (start, allele.deleted() as u64);
        // Each round moves it left by up to so many bases.
        const STEP: u64 = 64;
        while after_anchor > contig.start {
            let first = after_anchor.saturating_sub(STEP).max(contig.start);
            self.genome.fetch(first..after_anchor + deleted, &mut self.around);
            match allele.left_align(&self.around, (after_anchor - 1 - first) as usize) {
                Some(anchor) => return Ok((first + anchor as u64, allele)),
                None => after_anchor = first,
            }
        }
        bail!("a gap that reaches its contig's start cannot be genotyped: leave it out")
    }
}
