//! An edit of the sheet costs the samples that it changes, and the output is that of a run from scratch.

use crate::{
    harness::Job,
    pinning::{GONE, LOST, pin},
};

const CALL: &str = "logstep call --reference ref.fa --samples sheet.csv";

/// A campaign on the first seven of eight patients, each in a few tasks.
struct Campaign {
    job: Job,
    options: &'static str,
}

impl Campaign {
    fn new(options: &'static str) -> Self {
        let job = Job::new().args(CALL.split(' ')).args(options.split_whitespace());
        job.sh("logstep simulate --output . --patients 8 --genome-size 50k --depth 12 --task-pairs 1000
                logstep index ref.fa; grep -v P0008 samples.csv >sheet.csv");
        Self { job, options }
    }

    /// It has saved all but the first task of P0004, and that one's file has been mended since.
    fn unfinished(options: &'static str) -> Self {
        let campaign = Self::new(options);
        let job = &campaign.job;
        job.sh("cp reads/P0004/00000_R2.fq.gz whole; truncate -s -8 reads/P0004/00000_R2.fq.gz");
        job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
        assert_eq!(job.count("saved_tasks") + 1, job.count("total_tasks"));
        job.sh("cp whole reads/P0004/00000_R2.fq.gz");
        campaign
    }

    fn finished(options: &'static str) -> Self {
        let campaign = Self::new(options);
        campaign.job.run("--nodes 2 --threads 1").assert_success();
        campaign
    }

    /// Runs it to its end, and checks the output against a serial run's from scratch.
    #[track_caller]
    fn finish(&self, options: &str) {
        let job = &self.job;
        job.sh(&format!("rm -rf fresh; {CALL} {} {options} --serial --output fresh", self.options));
        job.run(&format!("--nodes 2 --threads 1 {options}")).assert_success();
        job.sh("diff -r -x evidence -x checksums.tsv fresh out && logstep verify out");
    }

    fn tasks_of(&self, patient: &str) -> usize {
        self.job.sh(&format!("ls reads/{patient}/*_R1*")).lines().count()
    }

    fn tasks_run(&self) -> usize {
        self.job.reported("tasks_run") as usize
    }
}

#[test]
fn adding_and_reordering_samples_costs_no_saved_task_and_needs_no_overwrite() {
    let campaign = Campaign::unfinished("--cram --gvcf");
    campaign.job.sh("cp -r reads/P0008 reads/P0009
         (head -1 samples.csv; grep P0008 samples.csv | sed s/P0008/P0009/g; sed 1d samples.csv | tac) >sheet.csv");
    campaign.finish("");
    assert_eq!(campaign.tasks_run(), 1 + 2 * campaign.tasks_of("P0008"));
}

#[test]
fn dropping_a_finished_sample_takes_overwrite_and_costs_nothing_of_the_others() {
    let campaign = Campaign::unfinished("--cram --gvcf");
    campaign.job.sh("sed -i /P0002/d sheet.csv");
    campaign.job.run("--nodes 1").assert_refused(&["P0002 is no longer an input", "--overwrite"]);
    campaign.finish("--overwrite");
    assert_eq!(campaign.tasks_run(), 1);
    campaign.job.sh("! grep -r P0002 out && test $(find out -name '*.evidence' | wc -l) = 6");
}

#[test]
fn dropping_a_sample_that_has_no_saved_work_needs_no_overwrite() {
    let campaign = Campaign::new("--cram");
    let job = &campaign.job;
    job.sh("truncate -s -8 reads/P0001/*_R2.fq.gz");
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    job.sh("sed -i /P0001/d sheet.csv; rm -r reads/P0001");
    campaign.finish("");
    assert_eq!(campaign.tasks_run(), 0);
    // The finished job is still known for what it is.
    job.run("--nodes 1").assert_success();
}

#[test]
fn renaming_a_sample_or_giving_it_another_pattern_costs_that_sample() {
    let pattern =
        "echo 'P0002,P0002,more,reads/P0008/*_R1.fq.gz,reads/P0008/*_R2.fq.gz' >>sheet.csv";
    for (edit, added) in [("sed -i s/^P0002,P0002/P0002,other/ sheet.csv", 0), (pattern, 1)] {
        let campaign = Campaign::unfinished("--cram --gvcf");
        campaign.job.sh(edit);
        campaign.finish("--overwrite");
        let own = campaign.tasks_of("P0002") + added * campaign.tasks_of("P0008");
        assert_eq!(campaign.tasks_run(), 1 + own, "after `{edit}`");
    }
}

#[test]
fn a_lone_sample_keeps_its_work_when_others_join_it() {
    let campaign = Campaign::new("");
    let job = &campaign.job;
    job.sh("sed -i '1b;/P0004/!d' sheet.csv; cp reads/P0004/00000_R2.fq.gz whole
            truncate -s -8 reads/P0004/00000_R2.fq.gz");
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    job.sh("cp whole reads/P0004/00000_R2.fq.gz; grep 'fastq\\|P000[14]' samples.csv >sheet.csv");
    campaign.finish("");
    assert_eq!(campaign.tasks_run(), 1 + campaign.tasks_of("P0001"));
}

#[test]
fn a_new_sex_or_par_costs_no_alignment() {
    let campaign = Campaign::new("");
    let job = &campaign.job;
    job.sh("sed -i s/chr3/chrX/ ref.fa; logstep index ref.fa
            cp reads/P0004/00000_R2.fq.gz whole; truncate -s -8 reads/P0004/00000_R2.fq.gz");
    job.run("--threads 1 --keep-going --gvcf").assert_refused(&["truncated"]);
    job.sh("cp whole reads/P0004/00000_R2.fq.gz; sed -i '1s/$/,sex/;1!s/$/,XY/' sheet.csv");
    job.write("par.bed", "chrX\t0\t2000\n");
    campaign.finish("--gvcf --par par.bed");
    assert_eq!(campaign.tasks_run(), 1);
    let genotypes =
        job.sh("gzip -dc out/samples/P0001.g.vcf.gz | grep ^chrX | cut -f 10 | cut -d: -f1");
    assert!(genotypes.starts_with("0/0\n") && genotypes.ends_with("\n0\n"), "{genotypes}");
}

#[test]
fn overwrite_takes_a_finished_jobs_other_samples_from_its_output() {
    let campaign = Campaign::finished("--cram --gvcf");
    let job = &campaign.job;
    job.sh("(head -1 samples.csv; sed '1d;/P0002/d' samples.csv | tac) >sheet.csv
            cp reads/P0002/00000_* reads/P0005");
    job.run("--nodes 1").assert_refused(&["--overwrite"]);
    campaign.finish("--overwrite");
    // Each of the other five takes one task, which reads its evidence.
    let tasks = || job.reported("total_tasks") as usize;
    assert_eq!(tasks(), 5 + campaign.tasks_of("P0005") + campaign.tasks_of("P0008"));
    job.sh("! grep -r P0002 out && ! find out* | grep P0002 && test $(find out* -name '*.evidence' | wc -l) = 7
            test $(du -s -k out.state | cut -f1) -lt 500");

    // It is finished in its turn, and still notices a change.
    let epoch = job.count("epoch");
    for options in ["", "--overwrite", "--dry-run"] {
        job.run(&format!("--nodes 1 {options}")).assert_success();
    }
    assert_eq!(job.count("epoch"), epoch);
    job.sh("cp reads/P0002/00000_* reads/P0001");
    job.run("--nodes 1").assert_refused(&["sample P0001 has changed", "--overwrite"]);
    campaign.finish("--overwrite");
    assert_eq!(tasks(), 6 + campaign.tasks_of("P0001"));
}

#[test]
fn overwrite_needs_no_reads_of_a_finished_sample_and_resumes_like_any_job() {
    let campaign = Campaign::finished("--cram");
    let job = &campaign.job;
    job.sh(&format!(
        "cp samples.csv sheet.csv; {CALL} --cram --serial --output fresh; rm -r reads/P0003
            cp -p reads/P0008/00000_R2.fq.gz whole; truncate -s -8 reads/P0008/00000_R2.fq.gz"
    ));
    job.run("--threads 1 --overwrite --keep-going").assert_refused(&GONE);
    pin(job, "--reuse out");
    job.run("--threads 1 --overwrite --keep-going").assert_refused(&["truncated"]);
    job.sh("logstep verify out && cp -p whole reads/P0008/00000_R2.fq.gz");
    job.run("--nodes 2 --overwrite").assert_success();
    assert_eq!(campaign.tasks_run(), 1);
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
    job.run("--nodes 1").assert_success();
}

#[test]
fn overwrite_takes_no_evidence_that_a_run_from_scratch_would_not_make() {
    let campaign = Campaign::new("");
    let job = &campaign.job;
    // The second lane has the same reads under other names, so they are duplicates unless it is another library's.
    job.sh("cp -r reads/P0002 copy; gzip -d copy/*; sed -i '1~4s/^@/@again/' copy/*; gzip copy/*");
    let rows = |library: &str| {
        let row = |sample, folder, library| {
            format!("p{sample},{sample},1,{folder}/*_R1.fq.gz,{folder}/*_R2.fq.gz,{library}\n")
        };
        let rows = [("a", "reads/P0001", ""), ("b", "reads/P0002", ""), ("b", "copy", library)];
        let rows = rows.map(|(sample, folder, library)| row(sample, folder, library.to_owned()));
        job.write(
            "sheet.csv",
            format!("patient,sample,lane,fastq_1,fastq_2,library\n{}", rows.concat()),
        );
    };
    rows("");
    job.run("--nodes 1").assert_success();
    rows("other");
    campaign.finish("--overwrite");
    assert_eq!(campaign.tasks_run(), 1 + 2 * campaign.tasks_of("P0002"));
    job.write("panel.bed", "chr1\t0\t5000\n");
    campaign.finish("--overwrite --targets panel.bed");
}

#[test]
fn overwrite_aligns_a_sample_whose_files_in_the_output_are_lost() {
    let campaign = Campaign::finished("--cram");
    campaign.job.sh("truncate -s -100 out/samples/P0001.cram; rm out/samples/P0002.cram.crai");
    campaign.finish("--overwrite");
    assert_eq!(campaign.tasks_run(), 5 + campaign.tasks_of("P0001") + campaign.tasks_of("P0002"));
    campaign.job.sh("rm $(ls out/evidence/*/* | head -1)");
    campaign.finish("--overwrite");
    assert_eq!(campaign.tasks_run(), 6 + campaign.tasks_of("P0001"));
}

#[test]
fn overwrite_deletes_nothing_that_is_all_that_is_left_of_some_reads() {
    let campaign = Campaign::new("");
    let job = &campaign.job;
    let write_sheet = |first: &str, others: &[u32]| {
        let row = |n: u32, files: &str| {
            format!("p{n},s{n},1,reads/P000{n}/{files}_R1.fq.gz,reads/P000{n}/{files}_R2.fq.gz\n")
        };
        let others: String = others.iter().map(|&n| row(n, "*")).collect();
        job.write(
            "sheet.csv",
            format!("patient,sample,lane,fastq_1,fastq_2\n{}{others}", row(1, first)),
        );
    };
    write_sheet("*", &[2]);
    job.run("--nodes 1 --cram").assert_success();
    job.sh("cp out/samples/s1.cram whole.cram; mkdir purged; mv reads/P0001/00000_* purged");
    write_sheet("*", &[2, 3]);
    for options in ["--cram", "--cram --serial", "--cram --keep-duplicates", ""] {
        job.run(&format!("--overwrite {options}")).assert_refused(&LOST);
    }
    // A lane that comes after the purge is not the whole sample either.
    job.sh("for m in R1 R2; do cp reads/P0008/00000_$m.fq.gz reads/P0001/late_$m.fq.gz; done");
    job.run("--overwrite --cram").assert_refused(&LOST);
    job.sh("rm reads/P0001/late_*");

    // These are the two ways out that the refusal names.
    pin(job, "--reuse out");
    job.run("--overwrite --cram").assert_success();
    job.sh("cmp whole.cram out/samples/s1.cram && test -e out/samples/s3.cram");
    write_sheet("0*", &[2, 3]);
    campaign.finish("--overwrite --cram");

    job.sh("rm -r reads/P0002");
    job.run("--overwrite").assert_refused(&GONE);
    job.sh("logstep verify out && cp out/samples/s2.cram .");
    pin(job, "--reuse out");
    job.run("--overwrite").assert_success();
    job.sh("for it in out.replaced-*; do cmp s2.cram $it/samples/s2.cram && exit; done");
}

#[test]
fn a_large_damaged_file_of_the_old_output_is_named_and_its_sample_aligned_by_the_next_run() {
    let campaign = Campaign::finished("--cram");
    campaign.job.sh("cram=out/samples/P0002.cram; tail -c 99 $cram >end
                     truncate -s 17M $cram; cat end >>$cram; sed -i /P0001/d sheet.csv");
    campaign
        .job
        .run("--overwrite")
        .assert_refused(&["out/samples/P0002.cram is damaged", "delete it"]);
    campaign.finish("--overwrite");
    assert_eq!(campaign.tasks_run(), campaign.tasks_of("P0002"));
}

#[test]
fn a_reused_sample_is_known_by_its_evidence_wherever_the_old_output_goes() {
    let campaign = Campaign::new("--cram");
    let job = &campaign.job;
    job.sh(&format!(
        "{CALL} --cram --serial --output old; cp samples.csv sheet.csv
         cp reads/P0008/00000_R2.fq.gz whole; truncate -s -8 reads/P0008/00000_R2.fq.gz"
    ));
    job.run("--threads 1 --keep-going --reuse old").assert_refused(&["truncated"]);
    job.sh(&format!(
        "cp whole reads/P0008/00000_R2.fq.gz; mv old moved; {CALL} --cram --serial --output fresh"
    ));
    job.run("--nodes 2 --reuse moved").assert_success();
    assert_eq!(campaign.tasks_run(), 1);
    job.sh("diff -r -x evidence -x checksums.tsv fresh out && cp -r moved copy");
    job.run("--nodes 1 --reuse copy").assert_success();
}

#[test]
fn overwrite_aligns_a_sample_again_whose_old_cram_file_or_evidence_is_damaged() {
    let campaign = Campaign::finished("--cram");
    let job = &campaign.job;
    job.sh("printf damage | dd of=out/samples/P0002.cram bs=1 seek=9000 conv=notrunc
            cp samples.csv sheet.csv");
    campaign.finish("--overwrite");
    job.sh("for file in out/evidence/*/*; do printf damage | dd of=$file bs=1 seek=900 conv=notrunc; done
            sed -i /P0001/d sheet.csv");
    campaign.finish("--overwrite");
    campaign.finish("");
}
