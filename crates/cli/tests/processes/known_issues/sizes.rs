//! Costs that grow faster than their job, or past their limit.

use crate::harness::{Job, wait_until};

fn bases(seed: u64, count: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    String::from_iter((0..count).map(|_| rng.choice(['A', 'C', 'G', 'T']).unwrap()))
}

/// The processor time that `call` takes, with these options, for `ref.fa` and `samples.csv`.
fn seconds_to_call(job: &Job, options: &str) -> f64 {
    job.sh(&format!(
        "logstep index ref.fa && /usr/bin/time --format=%U --output=seconds \
         logstep call --reference ref.fa --samples samples.csv --output out --serial {options}"
    ));
    job.sh("cat seconds").trim().parse().unwrap()
}

/// Each sample has a few reads with an insertion, all at one place. There are so many `spellings` of it.
fn seconds_for_a_cohort(spellings: u64) -> f64 {
    const SAMPLES: u64 = 300;
    let (job, genome) = (Job::new(), bases(u64::MAX, 600));
    job.write("ref.fa", format!(">chr1\n{genome}\n"));
    let opposite = |base| ['T', 'G', 'C', 'A']["ACGT".find(base).unwrap()];
    let mate = String::from_iter(genome[400..550].chars().rev().map(opposite));
    let record = |number, text: &str| format!("@r{number}\n{text}\n+\n{}\n", "F".repeat(150));
    let mates = (0..24).map(|number| record(number, &mate));
    let (mates, mut sheet) =
        (String::from_iter(mates), "patient,sample,lane,fastq_1,fastq_2\n".to_owned());
    for sample in 0..SAMPLES {
        let insertion = format!("A{}A", bases(sample % spellings, 10));
        let misread = [&genome[..200], &insertion, &genome[200..]].concat();
        let read = |number: usize| {
            let source = if number % 12 == 4 { &misread } else { &genome };
            record(number, &source[110 + number..][..150])
        };
        job.write(&format!("{sample}_1.fq"), String::from_iter((0..24).map(read)));
        job.write(&format!("{sample}_2.fq"), &mates);
        sheet += &format!("p{sample},s{sample},1,{sample}_1.fq,{sample}_2.fq\n");
    }
    job.write("samples.csv", sheet);
    seconds_to_call(&job, "")
}

/// In a repeat, misread insertions are new alleles, whose number grows with the cohort.
#[test]
#[should_panic(expected = "the alleles cost far more than their reads")]
fn a_weak_allele_in_each_sample_costs_little_more_than_one_that_all_share() {
    let [shared, own] = [1, u64::MAX].map(seconds_for_a_cohort);
    assert!(own < 3.0 * shared, "the alleles cost far more than their reads: {own} s for {shared}");
}

/// `--sites` lists insertions that are so many bases `apart`.
fn seconds_for_sites(apart: usize) -> f64 {
    let job = Job::new();
    job.sh("logstep simulate --output . --patients 1 --genome-size 30k --depth 10");
    let contig = job.sh("sed -n '2,/^>/p' ref.fa | grep -v '^>' | tr -d '\n'");
    let line = |number: usize| {
        let position = 500 + number * apart;
        let base = &contig[position - 1..position];
        // So that it cannot be moved to the left.
        let last = if base == "A" { 'C' } else { 'A' };
        format!("chr1\t{position}\t.\t{base}\t{base}{}{last}\n", bases(number as u64, 12))
    };
    job.write("sites.vcf", String::from_iter((0..1200).map(line)));
    seconds_to_call(&job, "--sites sites.vcf")
}

#[test]
#[should_panic(expected = "one locus costs far more")]
fn sites_at_one_locus_cost_little_more_than_as_many_that_lie_apart() {
    let [together, apart] = [0, 3].map(seconds_for_sites);
    assert!(together < 0.5 + 3.0 * apart, "one locus costs far more: {together} s for {apart}");
}

#[test]
#[should_panic(expected = "it has run out of open files")]
fn threads_that_need_more_open_files_than_are_allowed_are_refused_at_once() {
    const THREADS: usize = 256;
    let job = Job::numbered(THREADS, "until [ -e go ]; do sleep 3; done", "");
    let options = format!("--threads {THREADS} --memory 8GiB");
    let mut host = job.start_under(&["prlimit", "--nofile=520"], &options);
    wait_until("it has ended, or all tasks run", || {
        host.has_exited() || job.tasks_since(0) == THREADS
    });
    job.write("go", "");
    let exit = host.wait();
    assert!(!exit.stderr.contains("Too many open files"), "it has run out of open files");
    if !exit.status.success() {
        exit.assert_refused(&["raise `ulimit -Hn`"]);
    }
}
