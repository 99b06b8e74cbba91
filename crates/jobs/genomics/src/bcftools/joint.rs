//! `bcftools call` on the saved likelihoods of all samples.
//!
//! It keeps no more than three alleles of a site. So a candidate with more is put to it as several
//! queries: one for each set of alternate alleles that some sample's likeliest genotype has.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Seek, Write},
    process::Command,
};

use anyhow::{Context, Result};

use super::process::{self, Bcftools};
use crate::{
    evidence::{Observation, genotypes},
    genotype::{Call, Candidate, Class, Genotypes},
    study::{Inheritance, Ploidy, Study},
};

/// A [`Model`](crate::genotype::Model).
pub fn call(batch: &[Candidate], study: &Study) -> Result<Vec<Option<Genotypes>>> {
    if batch.is_empty() {
        return Ok(Vec::new());
    }
    let queries: Vec<_> = (0..).zip(batch).flat_map(|(index, it)| Query::all(index, it)).collect();
    let sexes =
        study.samples.iter().enumerate().map(|(n, sample)| format!("s{n} {}\n", sample.sex));
    let sexes = process::in_memory(&[sexes.collect::<String>().as_bytes()])?;
    let ploidies = process::in_memory(&[PLOIDIES.as_bytes()])?;
    let mut command = Command::new("bcftools");
    command.args(["call", "-m", "-v", "-A", "-f", "GQ", "-S", &process::path_of(&sexes)]);
    command.args(["--ploidy-file", &process::path_of(&ploidies), "-"]);
    let (bcftools, output) = Bcftools::start(command, write_vcf(&queries, study)?.into())?;

    let mut settled: Vec<_> = batch.iter().map(|_| None).collect();
    for line in BufReader::new(output).lines() {
        let line = line?;
        if !line.starts_with('#') {
            let unclear = || format!("bcftools wrote a record that is not understood: {line:.200}");
            read_answer(&line, &queries, &mut settled).with_context(unclear)?;
        }
    }
    bcftools.wait()?;
    Ok(settled)
}

/// For the contigs that stand for each [`Inheritance`], as [`Inheritance::ploidy`] has it.
const PLOIDIES: &str = "X 1 999999999 XY 1
Y 1 999999999 XX 0\nY 1 999999999 XY 1\nY 1 999999999 NA 1
M 1 999999999 XX 1\nM 1 999999999 XY 1\nM 1 999999999 NA 1
* * * XX 2\n* * * XY 2\n* * * NA 2\n";

const HEADER: &str = r#"##fileformat=VCFv4.2
##contig=<ID=A>
##contig=<ID=X>
##contig=<ID=Y>
##contig=<ID=M>
##INFO=<ID=QS,Number=R,Type=Float,Description="">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="">
#CHROM	POS	ID	REF	ALT	QUAL	FILTER	INFO	FORMAT"#;

/// A record for bcftools.
struct Query<'a> {
    index: usize,
    candidate: &'a Candidate,
    /// Two or three numbers of the candidate's alleles, from the reference's up.
    alleles: Vec<u32>,
}

impl<'a> Query<'a> {
    fn all(index: usize, candidate: &'a Candidate) -> impl Iterator<Item = Self> {
        let sets: BTreeSet<Vec<u32>> = match candidate.locus.alleles.len() as u32 {
            count @ ..=3 => [(0..count).collect()].into(),
            _ => candidate.classes.iter().map(|class| likeliest_alleles(&class.reads)).collect(),
        };
        let sets = sets.into_iter().filter(|alleles| alleles.len() > 1);
        sets.map(move |alleles| Self { index, candidate, alleles })
    }

    fn is_whole(&self) -> bool {
        self.alleles.len() == self.candidate.locus.alleles.len()
    }

    /// Whether these reads take part. Those of other alleles would pass for the reference's.
    fn includes(&self, reads: &Observation) -> bool {
        let fits = || likeliest_alleles(reads).iter().all(|allele| self.alleles.contains(allele));
        reads.reads() > 0 && (self.is_whole() || fits())
    }

    fn write(&self, out: &mut impl Write) -> Result<()> {
        let Candidate { classes, class_of, .. } = self.candidate;
        // QS, from which bcftools takes the frequencies, sums each allele's share of each sample.
        let mut shares = vec![0.0; self.alleles.len()];
        for Class { reads, samples, .. } in classes.iter().filter(|it| self.includes(&it.reads)) {
            for (share, &allele) in shares.iter_mut().zip(&self.alleles) {
                *share +=
                    f64::from(samples * reads.support(allele).reads) / f64::from(reads.reads());
            }
        }
        let shares: Vec<_> = shares.iter().map(|share| format!("{share:.4}")).collect();
        let alternates = if self.alleles.len() == 2 { "C" } else { "C,G" };
        write!(out, "\t.\tA\t{alternates}\t0\t.\tQS={}\tPL", shares.join(","))?;
        for &class in class_of {
            let reads = &classes[class as usize].reads;
            let included = self.includes(reads);
            let all = genotypes(self.alleles.len()).map(|pair| match included {
                true => reads.likelihood(pair.map(|allele| self.alleles[allele])),
                false => 0,
            });
            let best = all.clone().min().unwrap_or(0);
            for (index, likelihood) in all.enumerate() {
                write!(
                    out,
                    "{}{}",
                    if index == 0 { '\t' } else { ',' },
                    (likelihood - best).min(255)
                )?;
            }
        }
        Ok(writeln!(out)?)
    }
}

/// The reference's allele and those of the likeliest genotype, ascending.
fn likeliest_alleles(reads: &Observation) -> Vec<u32> {
    let best = genotypes(reads.alleles.len()).min_by_key(|&pair| reads.local_likelihood(pair));
    let [low, high] = best.unwrap_or_default().map(|index| reads.alleles[index].0);
    let mut alleles = vec![0, low, high];
    alleles.dedup();
    alleles
}

/// Each query's position is its number, from 1.
fn write_vcf(queries: &[Query], study: &Study) -> Result<File> {
    let mut out = BufWriter::new(process::in_memory(&[HEADER.as_bytes()])?);
    (0..study.samples.len()).try_for_each(|sample| write!(out, "\ts{sample}"))?;
    writeln!(out)?;
    for (position, query) in (1..).zip(queries) {
        let contig = match study.karyotype.at(query.candidate.locus.position) {
            Inheritance::Autosomal => 'A',
            Inheritance::X => 'X',
            Inheritance::Y => 'Y',
            Inheritance::Mitochondrial => 'M',
        };
        write!(out, "{contig}\t{position}")?;
        query.write(&mut out)?;
    }
    let mut file = out.into_inner()?;
    file.rewind()?;
    Ok(file)
}

/// Gives each sample of a query the genotype that bcftools found, unless it has been given an
/// alternate allele by another.
fn read_answer(line: &str, queries: &[Query], settled: &mut [Option<Genotypes>]) -> Option<()> {
    let mut fields = line.split('\t');
    let query = queries.get(fields.nth(1)?.parse::<usize>().ok()?.checked_sub(1)?)?;
    let quality: f64 = fields.nth(3)?.parse().ok()?;
    let quality_at = fields.nth(2)?.split(':').position(|key| key == "GQ");

    let Candidate { classes, class_of, .. } = query.candidate;
    let genotypes = settled[query.index].get_or_insert_with(|| Genotypes {
        quality,
        calls: classes.iter().map(|class| Call::missing(class.ploidy)).collect(),
    });
    genotypes.quality = genotypes.quality.max(quality);
    for (&class, field) in class_of.iter().zip(fields) {
        let (call, reads) = (&mut genotypes.calls[class as usize], &classes[class as usize].reads);
        let is_its_own = || query.is_whole() || likeliest_alleles(reads) == query.alleles;
        if !query.includes(reads)
            || call.ploidy == Ploidy::Absent
            || (call.is_carrier() && !is_its_own())
        {
            continue;
        }
        let allele = |text: &str| query.alleles.get(text.parse::<usize>().ok()?).copied();
        let genotype = field.split(':').next()?;
        let (first, second) = genotype.split_once('/').unwrap_or((genotype, genotype));
        if let Some((first, second)) = allele(first).zip(allele(second)) {
            call.alleles = Some([first.min(second), first.max(second)]);
            let quality = quality_at.and_then(|at| field.split(':').nth(at)?.parse().ok());
            call.quality = quality.unwrap_or(0).min(Call::BEST_QUALITY);
        }
    }
    Some(())
}
