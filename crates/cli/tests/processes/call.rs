//! The campaign: one VCF from any cluster, within its limits, and right about real reads.

use std::{fs, path::Path};

use rustix::io::Errno;
use tempfile::TempDir;

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
    machine,
};

/// Three patients in about 30 tasks, with a hot region.
const COHORT: &str = "--patients 3 --genome-size 300k --depth 12 --skew 50 --task-pairs 2000";

/// The folder of the cohort must outlive the job.
fn campaign(cohort: &str) -> (Job, TempDir) {
    let data = TempDir::new().unwrap();
    (Job::call(data.path(), cohort), data)
}

fn have(tool: &str, sign: &str) -> bool {
    let found = Path::new(sign).exists();
    assert!(found || std::env::var_os("CI").is_none(), "CI must have {tool}");
    found || machine::skip(&format!("it needs Debian's {tool}"))
}

fn assert_one_answer(job: &Job) {
    for nodes in [1, 7, 64] {
        job.check(&format!("--nodes {nodes} --threads 1"));
    }
    let host = job.start("--nodes 1 --threads 1 --save-every 100ms");
    job.await_saved_over(0);
    host.kill();
    job.check("--nodes 5 --threads 2");
}

#[test]
fn any_number_of_nodes_gives_the_serial_vcf_even_across_a_kill() {
    assert_one_answer(&campaign(COHORT).0);
}

#[test]
fn so_it_does_with_bcftools_as_the_caller() {
    if have("bcftools", "/usr/bin/bcftools") {
        let (job, _data) = campaign(COHORT);
        let job = job.args(["--caller", "bcftools"]);
        job.run("--serial").assert_success();
        job.sh(&format!(
            "(cd out && {}) >expected && grep -q 'caller bcftools' expected",
            job.answer
        ));
        job.reset();
        assert_one_answer(&job);
    }
}

#[test]
fn bcftools_as_the_caller_needs_no_disk_but_the_shared_one() {
    if machine::have_root() && have("bcftools", "/usr/bin/bcftools") {
        let (job, _data) = campaign(COHORT);
        let job = job.args(["--caller", "bcftools"]);
        job.start_under(&machine::DISKLESS, "--nodes 2").wait().assert_success();
    }
}

#[test]
fn bcftools_and_tabix_read_a_vcf_of_many_parts_without_a_word() {
    if have("bcftools", "/usr/bin/bcftools") && have("tabix", "/usr/bin/tabix") {
        let (job, data) = campaign(COHORT);
        job.finish([job.start("--nodes 7 --threads 1")]);
        let complaints = job.sh(&format!(
            "set -e; exec 2>&1; vcf=out/cohort.vcf.gz
             test ! $vcf -nt $vcf.tbi
             grep -v '^#' expected >records
             test $(bcftools index --nrecords $vcf) = $(wc -l <records)
             tabix $vcf $(tabix --list-chroms $vcf) | cmp - records
             for region in chr1:1-9000 chr1:16000-50000 chr3:33000-999999; do
                 bcftools view -H -t $region --targets-overlap record $vcf >scanned
                 test -s scanned
                 bcftools view -H -r $region $vcf | cmp - scanned
             done
             bcftools norm --check-ref e -f '{}/ref.fa' $vcf 2>/dev/null | grep -v '^#' | cmp - records",
            data.path().display()
        ));
        assert_eq!(complaints, "");
    }
}

#[test]
fn gvcfs_cover_the_genome_agree_with_the_cohort_and_have_one_set_of_bytes() {
    if have("bcftools", "/usr/bin/bcftools") {
        let (job, data) = campaign(COHORT);
        let job = job.args(["--gvcf"]);
        job.run("--serial").assert_success();
        job.sh("mv out/samples gvcfs");
        job.reset();
        job.finish([job.start("--nodes 5 --threads 1 --memory 32MiB")]);
        let complaints = job.sh(&format!(
            r#"set -e; exec 2>&1; gvcf=out/samples/P0002.g.vcf.gz
             diff -r gvcfs out/samples
             bcftools convert --gvcf2vcf -f '{}/ref.fa' $gvcf | bcftools query -f '%CHROM %POS %REF\n' |
                 awk '{{ for (n = 0; n < length($3); n++) seen[$1, $2 + n] }} END {{ exit length(seen) != 300000 }}'
             carried() {{ bcftools query -s P0002 -i 'GT="alt" & GQ>30' -f '%CHROM:%POS\n' $1 | sort; }}
             carried out/cohort.vcf.gz >joint; carried $gvcf >alone
             test $(comm -12 joint alone | wc -l) -gt $(($(wc -l <joint) * 9 / 10))
             bcftools view -H -t chr2:20000-21000 --targets-overlap record $gvcf >scanned
             bcftools view -H -r chr2:20000-21000 $gvcf | cmp - scanned"#,
            data.path().display()
        ));
        assert_eq!(complaints, "");
    }
}

/// Changes the date in the gzip header of a lane, and so neither its size nor its reads.
const EDIT: &str = "printf x | dd of=00000_R1.fq.gz bs=1 seek=5 conv=notrunc";

#[test]
fn a_mended_file_resumes_with_the_work_that_did_not_depend_on_it() {
    let (mut job, data) = campaign(COHORT);
    let row = |n| format!("p{n},P000{n},1,reads/P000{n}/*_R1.fq.gz,reads/P000{n}/*_R2.fq.gz\n");
    let sheet = data.path().join("patterns.csv");
    let rows = [1, 2, 3].map(row).concat();
    fs::write(&sheet, format!("patient,sample,lane,fastq_1,fastq_2\n{rows}")).unwrap();
    job.set("--samples", sheet.to_str().unwrap());

    let path = data.path().join("reads/P0003/00005_R2.fq.gz");
    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..whole.len() - 8]).unwrap();
    let exit = job.run("--nodes 1 --threads 1 --save-every 50ms");
    exit.assert_refused(&["P0003/00005_R2.fq.gz", "truncated"]);
    job.assert_no_output();
    let (saved, total) = (job.count("saved_tasks"), job.count("total_tasks"));
    assert!(saved > 0);

    // A file that saved work does depend on may not change.
    job.sh(&format!(
        "cd '{}'/reads/P0001 && cp -p 00000_R1.fq.gz old && {EDIT}",
        data.path().display()
    ));
    fs::write(&path, whole).unwrap();
    job.run("--nodes 1").assert_refused(&["P0001/00000_R1.fq.gz"]);
    job.sh(&format!("cd '{}'/reads/P0001 && mv old 00000_R1.fq.gz", data.path().display()));

    job.finish([job.start("--nodes 1 --threads 2")]);
    assert_eq!(job.reported("tasks_run") as usize, total - saved);
}

#[test]
fn overwrite_does_a_changed_sample_again_and_keeps_the_others() {
    let (job, data) = campaign(COHORT);
    let path = data.path().join("reads/P0003/00005_R2.fq.gz");
    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..whole.len() - 8]).unwrap();
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    fs::write(&path, whole).unwrap();
    let edit = format!("cd '{}'/reads/P0001 && {EDIT} && ls *_R1* | wc -l", data.path().display());
    let tasks: usize = job.sh(&edit).trim().parse().unwrap();
    let unsaved = job.count("total_tasks") - job.count("saved_tasks");
    job.finish([job.start("--threads 2 --overwrite")]);
    assert_eq!(job.reported("tasks_run") as usize, unsaved + tasks);
}

#[test]
fn a_bad_sheet_a_stale_index_or_a_missing_caller_stops_the_job_before_it_starts() {
    let (job, data) = campaign("--patients 1 --genome-size 20k");
    let in_data = |script: &str| job.sh(&format!("cd '{}' && {script}", data.path().display()));
    in_data("echo p,S,1,gone.fq, >>samples.csv");
    job.run("--nodes 2").assert_refused(&["samples.csv", "line 3, column 4", "gone.fq"]);
    in_data("sed -i '$d' samples.csv && mv ref.fa.mbw aside");
    job.run("--nodes 2").assert_refused(&["ref.fa.mbw", "logstep index"]);
    in_data("mv aside ref.fa.mbw && sed -i '9y/AC/CA/' ref.fa");
    job.run("--nodes 2").assert_refused(&["ref.fa", "stale"]);
    in_data("logstep index ref.fa");

    job.sh("mkdir bare && ln -s $(command -v logstep) bare/");
    let job = job.args(["--caller", "bcftools"]);
    let exit = job.start_under(&["env", "PATH=bare"], "--nodes 2").wait();
    exit.assert_refused(&["cannot run bcftools", "install"]);
    job.assert_no_output();
}

#[test]
fn samples_that_lose_most_of_their_reads_are_named_in_warnings() {
    let (job, data) = campaign("--patients 1 --genome-size 20k");
    job.sh(&format!(
        "cd '{}' && for mate in 1 2; do
             gzip -dc reads/P0001/*_R$mate.fq.gz >once
             cat once once once >copied_$mate.fq
             sed '2~4y/ACGT/CATG/' once >foreign_$mate.fq
         done
         for name in copied foreign; do
             echo $name,$name,1,${{name}}_1.fq,${{name}}_2.fq >>samples.csv
         done",
        data.path().display()
    ));
    for options in ["--serial", "--nodes 3 --quiet", "--nodes 2 --keep-duplicates"] {
        job.reset();
        let exit = job.run(options);
        exit.assert_success();
        let times = |words: [&str; 2]| {
            let warnings = exit.stderr.lines().filter(|it| it.starts_with("logstep: warning:"));
            warnings.filter(|line| words.iter().all(|word| line.contains(word))).count()
        };
        let drops = usize::from(!options.contains("--keep-duplicates"));
        assert_eq!(times(["copied", "--keep-duplicates"]), drops, "{}", exit.stderr);
        assert_eq!(times(["foreign", "reads map"]), 1, "{}", exit.stderr);
        assert_eq!(times(["P0001", "reads"]), 0, "{}", exit.stderr);
    }
}

#[test]
fn storage_moves_little_more_than_the_input_even_at_6x() {
    let (job, data) = campaign("--patients 4 --genome-size 1M --depth 6");
    let lanes = format!("{}/reads/*/*.gz", data.path().display());
    let [(alone, opened_alone), (read, opened)] = [1, 4].map(|nodes| {
        job.reset();
        // No call meets the fault, and all are counted.
        let opens = Calls { name: "open64", path: &lanes, numbers: 0..=0 };
        job.finish([job.start_faulty(opens, Fault::Kill, &format!("--nodes {nodes} --threads 1"))]);
        (job.reported("storage_read_bytes"), job.matching_calls())
    });
    assert!(opened_alone > 0);
    // An idle thread repeats any task that is slow by chance. Only a lane that was opened again excuses its bytes.
    let largest: f64 =
        job.sh(&format!("stat -c %s {lanes} | sort -n | tail -n 1")).trim().parse().unwrap();
    let repeated = opened.saturating_sub(opened_alone) as f64 * largest;
    let files = format!("out/* '{0}'/reads/*/* '{0}'/ref.fa.[cklms]*", data.path().display());
    let needed: f64 = job.sh(&format!("cat {files} | wc -c")).trim().parse().unwrap();
    let (moved, read_again) = (read + job.reported("storage_written_bytes"), read - alone);
    let excused = repeated.min(read_again).max(0.0);
    assert!(
        moved - excused <= 1.25 * needed,
        "{moved} bytes moved for {needed}, {excused} of them again"
    );
    assert!(read_again < job.reported("input_bytes") / 2.0, "{read_again} bytes were read again");
}

#[test]
fn four_aligning_threads_and_a_hot_region_fit_in_32_mib() {
    let (job, _data) = campaign("--patients 2 --genome-size 1M --skew 50 --task-pairs 60000");
    crate::memory::assert_fits(&job, "--nodes 1 --threads 4");
}

/// One window of them all is more than a thread's share of the memory, so it has to spill.
#[test]
fn two_thousand_samples_fit_in_32_mib() {
    let (job, _data) = campaign("--patients 2000 --genome-size 3k --depth 20");
    crate::memory::assert_fits(&job, "--nodes 2 --threads 4");
}

#[test]
fn real_reads_give_all_14_true_snps_and_only_bcftools_two_deletions_besides() {
    const TINY: &str = "/usr/share/doc/freebayes/examples/tiny";
    if !have("freebayes", TINY) || !have("samtools", "/usr/bin/samtools") {
        return;
    }
    let job = Job::new();
    job.write("samples.csv", "patient,sample,lane,fastq_1,fastq_2\nNA12878,NA12878,1,1.fq,2.fq\n");
    let truth = job.sh(&format!(
        r"set -e; cp {TINY}/q.fa ref.fa; logstep index ref.fa
          samtools collate -Ou {TINY}/NA12878.chr22.tiny.bam collate |
              samtools fastq -1 1.fq -2 2.fq -s /dev/null -0 /dev/null
          (grep -v '^#' {TINY}/NA12878.chr22.tiny.giab.vcf | cut -f 2,4,5
           printf '5638\tCAT\tC\n9251\tGTTCT\tG\n') | sort -n"
    ));
    assert_eq!(truth.lines().count(), 16);
    for caller in ["builtin", "bcftools"] {
        let calls = job.sh(&format!(
            "logstep call --reference ref.fa --samples samples.csv --output {caller} --nodes 2 \
                 --caller {caller} && gzip -dc {caller}/cohort.vcf.gz | grep -v '^#' | cut -f 2,4,5"
        ));
        assert_eq!(calls, truth, "{caller}");
    }
}

#[test]
fn the_demo_deletes_no_calls_but_its_own() {
    let job = Job::new();
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 1
            mkdir calls; echo >calls/mine; logstep demo --output . 2>&1 | grep 'calls is in the way'");
    assert!(job.path("calls/mine").exists());
    job.sh("logstep demo --nodes 1 --output d && echo >d/calls/mine && { logstep demo --nodes 1 --output d; true; }");
    assert!(job.path("d/calls/mine").exists());
}

#[test]
fn simulate_overwrites_nothing_that_it_cannot_see() {
    let job = Job::new().args(["logstep", "simulate", "--patients", "1", "--genome-size", "20k"]);
    job.sh("mkdir out; echo mine >out/ref.fa");
    let (calls, fault) = (Calls::all("stat*", "*/ref.fa"), Fault::Error(Errno::IO));
    job.start_faulty(calls, fault, "--depth 1").wait().assert_refused(&["ref.fa"]);
    assert_eq!(job.sh("cat out/ref.fa"), "mine\n");
}

#[test]
fn the_demo_finds_its_variants_and_may_be_run_again() {
    let job = Job::new();
    for before in ["true", "true", "rm -r logstep-demo/calls.state"] {
        job.sh(before);
        let printed =
            job.sh("logstep demo --nodes 2 && test -s logstep-demo/calls.state/report.html");
        let snps = printed.lines().find_map(|line| line.strip_prefix("SNPs")).unwrap();
        let mut percents =
            snps.split('%').take(3).map(|score| score.trim().parse::<f64>().unwrap());
        assert!(percents.all(|percent| percent > 99.0), "{printed}");
    }
}
