//! Whatever changes between two launches, and however the second comes by the first one's work, its result is that of a
//! run from scratch, or it is refused before any work.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use clap::Args;

use crate::harness::{
    Exit, Job,
    file_faults::{Calls, Fault},
};

/// The options of the first launch and of the second, and what is done between them.
type Change = (&'static str, &'static str, &'static str);

const CHANGES: &[Change] = &[
    ("", "--caller bcftools", ""),
    ("", "--keep-duplicates", ""),
    ("", "--keep-alignments", ""),
    ("--keep-alignments", "", ""),
    ("", "--targets some.bed", ""),
    ("--targets some.bed", "", ""),
    ("--targets some.bed", "--targets some.bed --padding 2000", ""),
    ("", "--sites sites.vcf", ""),
    ("", "--ped family.ped", ""),
    ("", "--par par.bed", ""),
    ("", "--cram", ""),
    ("--cram", "--cram --cram-version 3.1", ""),
    ("--cram", "--cram --task-size 16KiB", ""),
    ("--input-reference wrong.fa", "--input-reference right.fa", ""),
    ("--input-reference wrong.fa", "--input-reference wrong.fa", "cp right.fa wrong.fa"),
    ("", "--allow-missing-eof", ""),
    ("", "--diploid-gvcf", ""),
    ("", "--gvcf-bands 5,50", ""),
    ("", "--cnv", ""),
    ("", "--shards 2", ""),
    ("", "--pgen", ""),
    ("--pgen", "--pgen --no-vcf", ""),
    ("--pgen", "--pgen --min-gq 60", ""),
    ("--pgen", "--pgen --min-dp 9", ""),
    ("", "--mix-callers", ""),
    ("--each x=true", "--each x=>{out}/file", ""),
    ("--each x=true", "--each x=true --each-cores x=1 --each-memory x=64MiB", ""),
    (
        "--each x=cp${IFS}A.g.vcf${IFS}{out}",
        "--each x=cp${IFS}A.g.vcf${IFS}{out} --gvcf-from x",
        "",
    ),
    ("", "", "sed -i s/XY/XX/ sheet.csv"),
    ("", "", "sed -i 's|,A\\.|,B.|g' sheet.csv"),
    ("", "", "for it in A.*; do cp -p $it was; cat B${it#A} >$it; touch -r was $it; done"),
    ("", "", "echo 'chr3 X' >ref.fa.roles"),
    ("", "", "echo 'chr3 M' >ref.fa.roles"),
    ("", "", "logstep index ref.fa --no-fast-path"),
    ("", "", "sed -i '40y/ACGT/CGTA/' ref.fa && logstep index ref.fa"),
];

/// Every launch has these, or they are how it comes by old work.
const ALWAYS_GIVEN: [&str; 3] = ["gvcf", "deliver", "reuse"];

/// The calls at which the first launch is killed: once the samples are weighed, and once its output is sealed.
const STOPS: [Option<(&str, &str)>; 3] =
    [Some(("open64", "*.part")), Some(("rename", "*.staging")), None];

/// Two people, A and B, each as FASTQ files, as a BAM file and as a gVCF. The BAM files have `=` for the bases of
/// `right.fa`, and no MD5s.
const PROJECT: &str = r#"set -e
    logstep simulate --output sim --patients 2 --genome-size 12k --depth 12; mkdir project; cd project
    cp ../sim/ref.fa .; logstep index ref.fa; cp ref.fa right.fa
    logstep call --reference ref.fa --samples ../sim/samples.csv --output ../made --cram --gvcf --serial
    for it in A:P0001 B:P0002; do
        for mate in 1 2; do cat ../sim/reads/${it#*:}/*_R$mate.fq.gz | gzip -d >${it%:*}.$mate.fq; done
        gzip -dc ../made/samples/${it#*:}.g.vcf.gz >${it%:*}.g.vcf
        samtools view -b -T ref.fa ../made/samples/${it#*:}.cram | samtools calmd -e - ref.fa 2>/dev/null |
            awk -F'\t' '/^@SQ/ { $0 = $1 "\t" $2 "\tLN:" substr($3, 4) + 1 } 1' | samtools view -b -o ${it%:*}.bam
    done
    awk '/^>/ && NR > 1 { print "A" } 1; END { print "A" }' ref.fa >right.fa
    awk 'NR % 9 == 0 && !/^>/ { $0 = (/^A/ ? "C" : "A") substr($0, 2) } 1' right.fa >wrong.fa
    printf 'chr1\t100\t900\n' >some.bed; printf 'chr3\t0\t500\n' >par.bed; echo 'f p 0 0 1 0' >family.ped
    gzip -dc ../made/cohort.vcf.gz | cut -f 1-8 | head -n -5 >sites.vcf"#;

/// A folder in which one thread tries changes, on a sheet of one kind of file.
struct Bench {
    job: Job,
    sheet: &'static str,
}

impl Bench {
    fn new(sheet: &'static str) -> Self {
        let command = "logstep call --reference ref.fa --samples sheet.csv --threads 1 --gvcf";
        let job = Job::new().args(command.split(' '));
        job.sh(PROJECT);
        Self { job, sheet }
    }

    /// Puts the project back as it was made.
    fn restore(&self) {
        self.job.sh("rm -rf out* dir* ref.fa*; cp -p project/* .");
        self.job.write("sheet.csv", self.sheet);
    }

    /// BAM files cannot be read without some reference.
    fn complete(&self, options: &str) -> String {
        let needs_one = self.sheet.contains("bam") && !options.contains("--input-reference");
        format!("{options}{}", if needs_one { " --input-reference right.fa" } else { "" })
    }

    /// Runs the job into the folder `out`, and delivers to `dir`.
    fn run(&self, options: &str) -> Exit {
        self.job.run(&format!("{} --deliver dir", self.complete(options)))
    }

    fn try_change(&self, change @ (before, after, edit): Change) {
        let job = &self.job;
        self.restore();
        job.sh(edit);
        let has_answer = self.run(after).status.success();
        job.sh(
            "rm -rf fresh; mkdir fresh; for it in out dir; do test ! -e $it || mv $it fresh; done",
        );
        // Says whether it has succeeded.
        let judge = |entrance: &str, exit: Exit| {
            let case = format!("{change:?} by {entrance}: {}", exit.stderr);
            if exit.status.success() {
                let differences = job.sh(
                    "for it in out dir; do diff -rq -x evidence -x checksums.tsv -x samples.csv fresh/$it $it; done; :",
                );
                assert!(has_answer && differences.is_empty(), "{differences}{case}");
            } else {
                assert!(!has_answer || !exit.stderr.contains("saved phase"), "late: {case}");
            }
            exit.status.success()
        };
        for stop in STOPS {
            self.restore();
            let first = format!("{} --deliver dir", self.complete(before));
            let exit = match stop {
                Some((name, path)) => job.start_faulty(Calls::all(name, path), Fault::Kill, &first),
                None => job.start(&first),
            }
            .wait();
            if exit.status.code() == Some(1) {
                return assert!(!before.is_empty(), "{change:?}: {}", exit.stderr);
            }
            assert_eq!(exit.status.success(), stop.is_none(), "{change:?} at {stop:?}");
            job.sh(edit);
            if stop.is_none() {
                job.sh("mkdir outer; cp -a dir outer; mv out out.state outer");
                judge("its delivered folders", self.run(after));
                job.sh("rm -rf out out.state dir");
                judge("--reuse", self.run(&format!("{after} --reuse outer/out")));
                job.sh("rm -rf out out.state dir; mv outer/* .");
            }
            let overwrite = || self.run(&format!("{after} --overwrite"));
            if !judge(&format!("a resume at {stop:?}"), self.run(after))
                && !judge(&format!("--overwrite at {stop:?}"), overwrite())
            {
                job.sh("rm -rf dir");
                assert_eq!(
                    judge("--overwrite alone", overwrite()),
                    has_answer,
                    "{change:?} at {stop:?}"
                );
            }
        }
    }
}

fn try_all_changes(sheet: &'static str) {
    let (next, name) = (AtomicUsize::new(0), thread::current().name().unwrap().to_owned());
    thread::scope(|scope| {
        for _ in 0..4 {
            let work = || {
                let bench = Bench::new(sheet);
                while let Some(&change) = CHANGES.get(next.fetch_add(1, Relaxed)) {
                    bench.try_change(change);
                }
            };
            thread::Builder::new().name(name.clone()).spawn_scoped(scope, work).unwrap();
        }
    });
}

const FASTQ: &str = "patient,sex,sample,lane,fastq_1,fastq_2\np,XY,s,1,A.1.fq,A.2.fq\n";
const BAM: &str = "patient,sex,sample,bam\np,XY,s,A.bam\n";
const GVCF: &str = "patient,sex,sample,gvcf\np,XY,s,A.g.vcf\n";

#[test]
fn every_option_is_among_the_changes() {
    let command = logstep_genomics::Options::augment_args(clap::Command::new("call"));
    for option in command.get_arguments().filter_map(clap::Arg::get_long) {
        let is_given = |it: &Change| it.1.split(' ').any(|word| word == format!("--{option}"));
        assert!(CHANGES.iter().any(is_given) || ALWAYS_GIVEN.contains(&option), "--{option}");
    }
}

#[test]
fn no_change_leaves_old_work_on_fastq_files_in_the_answer() {
    try_all_changes(FASTQ);
}

#[test]
fn nor_on_bam_files() {
    try_all_changes(BAM);
}

#[test]
fn nor_on_gvcfs() {
    try_all_changes(GVCF);
}

/// Runs a launch that is killed once its samples are weighed.
fn weigh(job: &Job, options: &str) {
    let exit = job.start_faulty(Calls::all("open64", "*.part"), Fault::Kill, options).wait();
    assert_eq!(exit.status.code(), None, "{}", exit.stderr);
}

#[test]
fn an_index_that_no_sample_needs_may_come_and_go() {
    let bench = Bench::new(GVCF);
    let job = &bench.job;
    for (first, then) in [("rm ref.fa.*", "logstep index ref.fa"), (":", "rm ref.fa.*")] {
        bench.restore();
        job.sh(first);
        weigh(job, "--deliver dir");
        job.sh(&format!("{then}; rm A.g.vcf"));
        bench.run("").assert_success();
        job.sh("cp -p project/A.g.vcf .; test -e ref.fa.contigs && rm ref.fa.* || logstep index ref.fa");
        let again = bench.run("--overwrite");
        again.assert_success();
        assert!(!again.stderr.contains("discard"), "{}", again.stderr);
    }
}

#[test]
fn another_input_reference_costs_nothing_where_no_word_was_taken_for_the_first() {
    let bench = Bench::new("patient,sample,cram\np,s,made/samples/P0001.cram\n");
    let job = &bench.job;
    bench.restore();
    job.sh("cp ref.fa own.fa");
    weigh(job, "--input-reference own.fa");
    job.run("--input-reference wrong.fa").assert_success();
    job.sh("mv out old; rm -r out.state");
    let reusing = job.run("--input-reference right.fa --reuse old");
    reusing.assert_success();
    assert!(!reusing.stderr.contains("is not taken"), "{}", reusing.stderr);
}

#[test]
fn the_word_for_a_reference_stays_with_evidence_through_a_release_that_gives_none() {
    let bench = Bench::new(BAM);
    let call = "logstep call --reference ref.fa --samples sheet.csv --serial";
    bench.restore();
    bench.job.sh(&format!(
        "set -e; {call} --output first --input-reference wrong.fa; {call} --output second --reuse first
         {call} --output third --reuse second --input-reference right.fa; {call} --output out --input-reference right.fa
         cmp first/cohort.vcf.gz second/cohort.vcf.gz; cmp third/cohort.vcf.gz out/cohort.vcf.gz
         ! cmp -s first/cohort.vcf.gz out/cohort.vcf.gz"
    ));
}

#[test]
fn a_plain_gvcf_that_stops_before_y_is_refused_everywhere_once_it_is_a_mans() {
    let bench = Bench::new("patient,sex,sample,gvcf\np,XX,s,A.g.vcf\n");
    let job = &bench.job;
    for entrance in ["a resume", "", "--overwrite", "--reuse old", "--reuse old/pinned"] {
        bench.restore();
        job.sh("rm -rf old; printf 'chr2 X\\nchr3 Y\\n' >ref.fa.roles; sed -i /^chr3/d A.g.vcf");
        match entrance {
            "a resume" => weigh(job, ""),
            _ => job.run("").assert_success(),
        }
        match entrance {
            "--reuse old" => job.sh("mv out old; rm -r out.state"),
            "--reuse old/pinned" => job
                .sh("mkdir old; cp out/samples.csv sheet.csv; mv out old/pinned; rm -r out.state"),
            _ => String::new(),
        };
        job.sh("sed -i s/XX/XY/ sheet.csv");
        let exit = job.run(if entrance == "a resume" { "" } else { entrance });
        exit.assert_refused(if entrance.is_empty() { &["sexes"] } else { &["may be truncated"] });
    }
}

#[test]
fn a_manifest_that_is_damaged_into_another_key_is_refused() {
    let bench = Bench::new(FASTQ);
    bench.restore();
    bench.job.run("--keep-duplicates").assert_success();
    bench.job.sh("mv out old; rm -r out.state; sed -i '/keep-duplicates/s/true/false/' old/evidence/manifest.json");
    bench.job.run("--reuse old").assert_refused(&["manifest.json is damaged"]);
}
