//! `logstep simulate`: a reference, a cohort's reads, and the variants that they really hold.
//!
//! Every random choice comes from a generator named by what it decides (see `dice`), so the
//! files are the same whatever the number of threads.

mod coverage;
mod genome;
mod lanes;
mod options;
pub(crate) mod ownership;
mod population;
mod sequencer;
mod territory;
mod truth;

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::coverage::Coverage;
use self::lanes::Lane;
pub use self::options::Options;
use self::ownership::Output;
use self::population::Population;
use self::sequencer::Sequencer;
use self::territory::Territory;

/// What was written.
#[derive(Debug)]
pub struct Cohort {
    /// The FASTA file that the reads come from.
    pub reference: PathBuf,
    /// The sample sheet.
    pub sheet: PathBuf,
    /// The VCF of true genotypes.
    pub truth: PathBuf,
    patients: u32,
    tasks: usize,
    bases: u64,
    variants: usize,
}

/// Writes a cohort into `options.output`, on all cores.
pub fn run(options: &Options) -> Result<Cohort> {
    let output = Output::open(&options.output)?;
    // This only spares the wait. Every name is checked in the end.
    let reference = options.reference.is_none().then_some(REFERENCE);
    for name in [lanes::SHEET, TRUTH].into_iter().chain(reference) {
        output.check_may_write(name.as_ref())?;
    }
    output.fill(options, |draft| write(options, draft))
}

/// Writes a cohort into an empty `folder`, and gives the paths that it will have in the output.
fn write(options: &Options, folder: &Path) -> Result<Cohort> {
    let reference = options.reference.clone().unwrap_or_else(|| folder.join(REFERENCE));
    if options.reference.is_none() {
        genome::write(&reference, options.genome_size, options.reference_seed)?;
    }
    let territory = Territory::load(&reference, options.targets)?;
    let population = Population::new(&territory, options);
    let coverage = Coverage::new(territory.len(), options);
    let sequencer = Sequencer::new(&territory, &population, &coverage, options);

    let tasks = cut_tasks(&coverage, options);
    let write =
        |lane: &Lane| lane.write(folder, sequencer.sequence(lane.patient, lane.pairs.clone()));
    let truth = folder.join(TRUTH);
    let (truth_written, reads_written) = rayon::join(
        || truth::write(&truth, &territory, &population),
        || tasks.par_iter().try_for_each(write),
    );
    truth_written.and(reads_written)?;
    lanes::write_sheet(folder, &tasks)?;

    let pairs: u64 = tasks.iter().map(|task| task.pairs.end - task.pairs.start).sum();
    Ok(Cohort {
        reference: options.reference.clone().unwrap_or_else(|| options.output.join(REFERENCE)),
        sheet: options.output.join(lanes::SHEET),
        truth: options.output.join(TRUTH),
        patients: options.patients,
        tasks: tasks.len(),
        bases: pairs * 2 * u64::from(options.read_length),
        variants: population.site_count(),
    })
}

impl fmt::Display for Cohort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { patients, tasks, bases, variants, .. } = self;
        writeln!(f, "{patients} patients, {variants} variants, {bases} bases in {tasks} tasks")?;
        writeln!(f, "  reference  {}", self.reference.display())?;
        writeln!(f, "  samples    {}", self.sheet.display())?;
        write!(f, "  truth      {}", self.truth.display())
    }
}

const REFERENCE: &str = "ref.fa";
const TRUTH: &str = "truth.vcf.gz";

const BASES: [u8; 4] = *b"ACGT";

fn cut_tasks(coverage: &Coverage, options: &Options) -> Vec<Lane> {
    let mut tasks = Vec::new();
    for patient in 0..options.patients {
        let pairs = coverage.pairs(patient);
        let count = pairs.div_ceil(options.task_pairs);
        tasks.extend((0..count).map(|number| Lane {
            patient,
            number,
            pairs: pairs * number / count..pairs * (number + 1) / count,
        }));
    }
    tasks
}

/// The generator for one decision, such as the errors of a certain read of a certain patient.
fn dice<const N: usize>(seed: u64, purpose: &str, subject: [u64; N]) -> Rng {
    let seed = xxh3_64_with_seed(purpose.as_bytes(), seed);
    Rng::with_seed(xxh3_64_with_seed(subject.map(u64::to_le_bytes).as_flattened(), seed))
}

fn random_bases(length: usize, rng: &mut Rng) -> Vec<u8> {
    (0..length).map(|_| BASES[rng.usize(..4)]).collect()
}

/// Any base but this one.
fn substitute(base: u8, rng: &mut Rng) -> u8 {
    let index = BASES.iter().position(|&known| known == base).unwrap_or(0);
    BASES[(index + rng.usize(1..4)) % 4]
}

fn reverse_complement(bases: &mut [u8]) {
    const COMPLEMENTS: [u8; 256] = {
        let mut table = [b'N'; 256];
        let mut index = 0;
        while index < 4 {
            table[BASES[index] as usize] = BASES[3 - index];
            index += 1;
        }
        table
    };
    bases.reverse();
    for base in bases {
        *base = COMPLEMENTS[usize::from(*base)];
    }
}
