//! What users and benchmarks rely on in a simulated cohort.
#![allow(clippy::unwrap_used)]

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::read_to_string;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use logstep_cohort::simulate::{self, Options};

/// A cohort's files, as text.
#[derive(PartialEq)]
struct Files {
    reference: String,
    truth: String,
    /// Both mates of each task.
    tasks: Vec<[String; 2]>,
}

fn simulate(adjust: impl FnOnce(&mut Options)) -> Files {
    let folder = tempfile::tempdir().unwrap();
    let mut options = Options::new(folder.path().to_owned());
    (options.genome_size, options.patients, options.task_pairs) = (60_000, 2, 1000);
    adjust(&mut options);
    let cohort = simulate::run(&options).unwrap();
    let inflate =
        |path: &Path| read_to_string(MultiGzDecoder::new(File::open(path).unwrap())).unwrap();
    let task = |row: &str| {
        let fields: Vec<_> = row.split(',').collect();
        [3, 4].map(|column| inflate(&folder.path().join(fields[column])))
    };
    Files {
        reference: fs::read_to_string(cohort.reference).unwrap(),
        truth: inflate(&cohort.truth),
        tasks: fs::read_to_string(cohort.sheet).unwrap().lines().skip(1).map(task).collect(),
    }
}

impl Files {
    fn reads(&self) -> impl Iterator<Item = &str> {
        self.tasks.iter().flatten().flat_map(|text| text.lines().skip(1).step_by(4))
    }

    /// The contigs, end to end.
    fn genome(&self) -> String {
        self.reference.lines().filter(|line| !line.starts_with('>')).collect()
    }

    /// Where the reads start that match the forward strand.
    fn starts(&self) -> Vec<usize> {
        let genome = self.genome();
        let seeds: HashMap<_, _> =
            (0..genome.len() - 40).map(|at| (&genome[at..at + 40], at)).collect();
        self.reads().filter_map(|read| seeds.get(&read[..40]).copied()).collect()
    }
}

#[test]
fn the_files_do_not_depend_on_the_number_of_threads() {
    let on = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| simulate(|_| ()))
    };
    assert!(on(1) == on(5));
}

#[test]
fn another_seed_gives_new_patients_on_the_same_reference() {
    let (first, second) = (simulate(|_| ()), simulate(|options| options.seed = 2));
    assert_eq!(first.genome().len(), 60_000);
    assert!(first.reference == second.reference);
    assert!(first.truth != second.truth && first.tasks[0] != second.tasks[0]);
}

#[test]
fn reads_hold_a_snp_exactly_when_the_truth_gives_it_to_their_patient() {
    let files = simulate(|options| options.depth = 60.0);
    let genome = files.genome();
    let mut checked = 0;
    for record in files.truth.lines().filter(|line| line.starts_with("chr1\t")) {
        let fields: Vec<_> = record.split('\t').collect();
        let at = fields[1].parse::<usize>().unwrap() - 1;
        assert!(genome[at..].starts_with(fields[3]), "{record}");
        let mutant = format!("{}{}{}", &genome[at - 5..at], fields[4], &genome[at + 1..at + 6]);
        if fields[3].len() != fields[4].len() || genome.contains(&mutant) {
            continue;
        }
        for (patient, genotype) in ["@P0001", "@P0002"].into_iter().zip(&fields[9..]) {
            let texts = files.tasks.iter().flatten().filter(|text| text.starts_with(patient));
            let support: usize = texts.map(|text| text.matches(&mutant).count()).sum();
            assert_eq!(support >= 3, *genotype != "0/0", "{patient} has {support} of {record}");
            checked += 1;
        }
    }
    assert!(checked > 40, "{checked}");
}

#[test]
fn the_hot_region_has_its_depth_and_can_leave_the_total_unchanged() {
    let hot = simulate(|options| (options.skew, options.same_total) = (50.0, true));
    assert_eq!(hot.reads().count(), simulate(|_| ()).reads().count());
    let starts = hot.starts();
    let within = starts.iter().filter(|at| (29_600..30_600).contains(*at)).count();
    // A hundredth of the genome at 50 times the depth holds a third of the reads.
    let share = within as f64 / starts.len() as f64;
    assert!((0.31..0.38).contains(&share), "{share}");
}

#[test]
fn targets_confine_the_reads_and_are_spread_over_the_genome() {
    let files = simulate(|options| (options.genome_size, options.targets) = (400_000, Some(8000)));
    assert_eq!(files.reads().count() / 100, 2 * 8000 * 30 / 150 / 100);
    let starts = files.starts();
    for middle in [50_000, 150_000, 250_000, 350_000] {
        let near = starts.iter().filter(|at| at.abs_diff(middle) < 1500).count();
        assert!(near > starts.len() / 6, "{near} of {} at {middle}", starts.len());
    }
}

#[test]
fn it_replaces_its_own_files_but_nobody_elses() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { genome_size: 2000, ..Options::new(folder.path().to_owned()) };
    fs::write(folder.path().join("ref.fa"), "mine").unwrap();
    let refusal = simulate::run(&options).unwrap_err().to_string();
    assert!(refusal.contains("ref.fa is in the way"), "{refusal}");

    fs::remove_file(folder.path().join("ref.fa")).unwrap();
    simulate::run(&options).unwrap();
    simulate::run(&options).unwrap();
}

#[test]
fn an_earlier_simulation_vouches_for_no_file_that_the_user_has_put_there_since() {
    for name in
        ["ref.fa", "ref.fa.fai", "samples.csv", "reads/P0002/00000_R1.fq.gz", "simulated.txt"]
    {
        let folder = tempfile::tempdir().unwrap();
        let options = |patients| Options {
            genome_size: 2000,
            patients,
            ..Options::new(folder.path().to_owned())
        };
        simulate::run(&options(1)).unwrap();
        let (path, truth) = (folder.path().join(name), folder.path().join("truth.vcf.gz"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "mine").unwrap();
        let before = fs::read(&truth).unwrap();
        let refusal = simulate::run(&options(2)).unwrap_err().to_string();
        assert!(refusal.contains(&format!("{name} is in the way")), "{refusal}");
        assert_eq!((fs::read(path).unwrap(), fs::read(truth).unwrap()), (b"mine".into(), before));
    }
}
