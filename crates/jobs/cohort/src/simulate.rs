//! `logstep simulate`: a reference, a cohort's reads, and the variants that they really hold.
//!
//! Every random choice comes from a generator named by what it decides (see `dice`), so the
//! files are the same whatever the number of threads.

mod coverage;
mod genome;
mod lanes;
mod options;
mod population;
mod sequencer;
mod territory;
mod truth;

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use fastrand::Rng;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::coverage::Coverage;
use self::lanes::Lane;
pub use self::options::Options;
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
    let folder = &options.output;
    claim(options)?;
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
        reference,
        sheet: folder.join(lanes::SHEET),
        truth,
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

/// Records the options, and marks the folder as one whose files may be replaced.
const MARK: &str = "simulated.txt";

const BASES: [u8; 4] = *b"ACGT";

/// Whether anything has this name, even a link that leads nowhere.
pub(crate) fn is_taken(path: &Path) -> Result<bool> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub(crate) fn refuse_taken(paths: impl IntoIterator<Item = PathBuf>) -> Result<()> {
    for path in paths {
        if is_taken(&path)? {
            bail!("{} is in the way: choose another --output", path.display());
        }
    }
    Ok(())
}

/// Readies the output folder, unless that would overwrite files that we did not make.
fn claim(options: &Options) -> Result<()> {
    let folder = &options.output;
    let reference = options.reference.is_none().then_some(REFERENCE);
    let outputs = [lanes::SHEET, lanes::READS, TRUTH].into_iter().chain(reference);
    if !is_taken(&folder.join(MARK))? {
        refuse_taken(outputs.map(|name| folder.join(name)))?;
    }
    // An old sheet must never list files that are half rewritten.
    let sheet = folder.join(lanes::SHEET);
    fs::create_dir_all(folder)
        .and_then(|()| fs::write(folder.join(MARK), format!("{options:#?}\n")))
        .and_then(|()| if sheet.try_exists()? { fs::remove_file(sheet) } else { Ok(()) })
        .with_context(|| format!("writing in {}", folder.display()))
}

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
