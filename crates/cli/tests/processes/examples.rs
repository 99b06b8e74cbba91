//! The worked examples in `examples/` give the right answers.

use std::collections::{BTreeMap, HashSet};

use crate::harness::{
    Job, Signal, data,
    file_faults::{Calls, Fault},
};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

/// A job that runs a script whose arguments are its inputs, its output and the cluster options.
fn script(name: &str, inputs: &str) -> Job {
    let call = format!(r#"shift; exec '{EXAMPLES}/{name}/run.sh' {inputs} "$@""#);
    Job::new().args(["sh", "-c", &call, "sh"])
}

/// Writes `ref.fa`, and `reads.fq`: interleaved pairs from a mutant of it.
fn simulate_reads(job: &Job, depth: u32) {
    simulate_reads_of(job, &["chr2", "chr9", "chr10"].map(|name| (name, 20_000)), depth);
}

/// The same for these contigs, each with its length.
fn simulate_reads_of(job: &Job, contigs: &[(&str, u32)], depth: u32) {
    let mut rng = fastrand::Rng::with_seed(1);
    let contig = |(name, length): &(&str, u32)| {
        let bases: String =
            (0..*length).map(|_| rng.choice(['A', 'C', 'G', 'T']).unwrap()).collect();
        format!(">{name}\n{bases}\n")
    };
    job.write("ref.fa", String::from_iter(contigs.iter().map(contig)));
    job.sh(&format!(
        r"dwgsim -z 1 -C {depth} -1 100 -2 100 -e 0.002 -E 0.002 -r 0.002 -R 0 -y 0 ref.fa sim
        for mate in 1 2; do gzip -dc sim.bwa.read$mate.fastq.gz | paste - - - - >mate$mate; done
        paste mate1 mate2 | tr '\t' '\n' >reads.fq"
    ));
}

#[test]
fn python_counts_kmers() {
    let job = script("python", "reads.fq");
    simulate_reads(&job, 5);
    let mut counts = BTreeMap::<_, u32>::new();
    let reads = job.sh("sed -n 2~4p reads.fq");
    for read in reads.lines() {
        (0..=read.len() - 11).for_each(|at| *counts.entry(&read[at..at + 11]).or_default() += 1);
    }
    job.write("expected", counts.iter().map(|(k, n)| format!("{k}\t{n}\n")).collect::<String>());
    job.check("--nodes 3");
}

#[test]
fn bwa_and_bcftools_find_the_planted_variants() {
    let job = script("bwa", "ref.fa reads.fq");
    simulate_reads(&job, 30);
    job.sh("bwa index ref.fa && samtools faidx ref.fa");
    job.run("--serial").assert_success();
    job.sh("cat out/part-* >expected; cut -f 1 expected | LC_ALL=C sort -c");
    job.reset();
    job.finish(job.start_hosts(&[2, 2], ""));

    let sites = |file| job.sh(&format!("grep -v '^#' {file} | cut -f 1,2,4,5"));
    let (planted, called) = (sites("sim.mutations.vcf"), sites("expected"));
    let [planted, called] = [&planted, &called].map(|sites| sites.lines().collect::<HashSet<_>>());
    let found = planted.intersection(&called).count();
    assert!(planted.len() > 50 && found * 100 >= 95 * planted.len().max(called.len()), "{found}");
}

#[test]
fn the_guides_calls_by_window_are_those_of_one_pipeline() {
    let guide = include_str!("../../../../docs/streaming.md");
    let example = guide.split("\n\n").find(|it| it.starts_with("    align()")).unwrap();
    let job = Job::new();
    job.write("example", format!(r#"{example} "$@""#));
    simulate_reads_of(&job, &[("chr2", 110_000), ("chr10", 5000)], 12);
    job.sh(r"export REF_PATH=/nonexistent; bwa index ref.fa && samtools faidx ref.fa &&
        bash example --serial && mv calls serial && rm -rf calls.state &&
        bash example --nodes 2 --threads 1 && logstep verify calls &&
        bwa mem -p ref.fa reads.fq | samtools sort -u - | bcftools mpileup -Ou -f ref.fa - |
            bcftools call -mv -Ou | bcftools view -H | sort -s -k1,1 >whole");
    assert_eq!(job.sh("cat calls/part-*"), job.sh("cat serial/part-*"));
    let genotypes = |files| job.sh(&format!("cut -f 1,2,4,5,10 {files} | cut -d : -f 1"));
    assert_eq!(genotypes("calls/part-*"), genotypes("whole"));
    job.sh("awk '$1 == \"chr10\" { a++ } $2 > 100000 { b++ } END { exit !(a && b && NR > 100) }' whole");
}

#[test]
fn a_rust_job_counts_words() {
    let job = Job::new().args(["word_count", "a", "b", "c"]);
    for (name, bytes) in [("a", 100_000), ("b", 0), ("c", 300_000)] {
        job.write(name, data::skewed(bytes));
    }
    job.sh(r#"cat a b c | tr '\t' '\n' | sort | uniq -c | awk '{ print $2 "\t" $1 }' >expected"#);
    job.check("--serial");
    job.check("--nodes 4");
}

#[test]
fn ten_million_tasks_each_count_once_across_a_kill() {
    let job = Job::new().args(["tiny_tasks"]);
    job.sh(r#"seq 0 1000 9999999 | awk '{ print $1 "\t" $1 + 999 }' >expected"#);
    // So that the job cannot end before the kill.
    job.write("hold", "");
    let parts = Calls::all("open64", "*.part");
    let host = job.start_faulty(parts, Fault::Hold, "--nodes 4 --threads 1 --save-every 100ms");
    job.await_saved_over(0);
    host.kill();
    job.assert_no_output();
    job.finish([job.start("--nodes 16")]);
    let files: usize = job.sh("find out out.state -type f | wc -l").trim().parse().unwrap();
    assert!(files < 1000, "{files} files");
}

/// `campaign.sbatch` with stand-ins for Slurm. While there is a file `killed`, tasks die at once.
pub fn batch_job() -> Job {
    let call = format!(
        r#"PATH=$PWD:$PATH SLURM_JOB_ID=1 exec bash '{EXAMPLES}/slurm/campaign.sbatch' "$@""#
    );
    let job = Job::new().args(["sh", "-c", &call, "sh", "stream", "--input", "in"]);
    job.sh(r#"echo line | tee in >expected; touch requeues
        echo '[ -e killed ] && exit 137; until [ $1 = logstep ]; do shift; done; exec "$@"' >srun
        echo 'echo "$@" >>requeues' >scontrol; chmod +x srun scontrol"#);
    job
}

#[test]
fn the_batch_script_does_not_take_an_earlier_ending_for_its_own() {
    let job = batch_job();
    job.finish([job.start("")]);
    job.sh("echo other | tee in >expected; touch killed");
    job.run("--overwrite").assert_code(75);
    job.sh("rm killed");
    job.finish([job.start("--overwrite")]);
}

#[test]
fn nor_an_earlier_output_that_its_command_has_only_published() {
    let job = batch_job();
    let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, "").wait();
    job.assert_no_output();
    // The first thing that `--overwrite` does is to publish the sealed folder.
    job.write("srun", "logstep stream --input in --output out; exit 75");
    job.run("--overwrite").assert_code(75);
}

#[test]
fn the_batch_job_succeeds_if_the_others_finish_without_a_host_that_has_failed() {
    let job = batch_job();
    job.write("srun", r#"until [ $1 = logstep ]; do shift; done; "$@"; exit 1"#);
    job.finish([job.start("")]);
    // Of a finished job, that host may be the only one to see a change.
    job.run("").assert_code(1);
    assert_eq!(job.sh("cat requeues; ls -A | grep logstep- || true"), "");
}

#[test]
fn but_not_if_it_is_refused_while_another_finishes_the_job() {
    let job = batch_job();
    let other = "env -u LOGSTEP_EXITS logstep stream --input in --output out --map tac";
    job.write("srun", format!(r#"{other}; until [ $1 = logstep ]; do shift; done; exec "$@""#));
    job.run("").assert_code(1);
}

#[test]
fn the_batch_script_requeues_a_stopped_campaign_that_has_a_bad_sample() {
    let job = batch_job();
    job.sh("logstep simulate --output c --patients 2 --genome-size 20k --depth 5; logstep index c/ref.fa
        echo junk | gzip >>c/reads/P0001/00000_R1.fq.gz");
    // The sound sample waits for its caller, so that the campaign is still running when it is stopped.
    job.write(
        "srun",
        r#"printf '#!/bin/sh\n[ $1 = mpileup ] && exec sleep 300; exec %s "$@"' $(command -v bcftools) >bcftools
        chmod +x bcftools
        logstep call --reference c/ref.fa --samples c/samples.csv --output out --keep-going --caller bcftools &
        until logstep status --json out.state | grep -q '"state":"failed"'; do sleep 0.1; done
        kill -USR1 $!; wait $!"#,
    );
    job.run("").assert_code(75);
    assert_eq!(job.sh("wc -l <requeues"), "1\n");
}

#[test]
fn the_batch_scripts_own_files_do_not_bar_its_resume() {
    // The last task meets the time limit, once the first has looked for its files.
    let map = r#"python3 -c 'import glob; glob.glob("*.bed")'
        [ $LOGSTEP_TASK = 0 ] || [ -s requeues ] || sleep 300; cat"#;
    let job = batch_job().comparing().args(["--map", map, "--host-path", "requeues"]);
    job.sh("seq 2 | tee in >expected");
    let options = "--task-lines 1 --threads 1 --save-every 1s";
    let first = job.start(options);
    job.await_saved_over(0);
    let engine = first.processes().into_iter().filter(|it| it.name == "logstep");
    engine.filter(|it| it.parent == first.pid()).for_each(|it| it.signal(Signal::USR1));
    first.wait().assert_code(75);
    job.finish([job.start(options)]);
}

#[test]
fn in_a_job_array_the_batch_script_requeues_only_its_own_task() {
    let job = batch_job();
    job.write("killed", "");
    // The last task's id is the array's.
    let last_task = ["env", "SLURM_ARRAY_JOB_ID=1", "SLURM_ARRAY_TASK_ID=3"];
    job.start_under(&last_task, "").wait().assert_code(75);
    job.run("").assert_code(75);
    assert_eq!(job.sh("cat requeues"), "requeue 1_3\nrequeue 1\n");
}

#[test]
fn the_batch_script_fails_if_it_cannot_requeue() {
    let job = batch_job();
    job.sh("touch killed; echo exit 1 >scontrol");
    job.run("").assert_refused(&["submit the job again"]);
}

#[test]
fn the_batch_script_does_not_requeue_for_ever() {
    let job = batch_job();
    job.run("--dry-run").assert_success();
    job.write("killed", "");
    (0..3).for_each(|_| job.run("").assert_code(75));
    job.run("").assert_refused(&["giving up"]);
    assert_eq!(job.sh("wc -l <requeues"), "3\n");
}

/// Nextflow fills in `${name}` as a shell does, and takes a backslash off `\$` and `\\`.
#[test]
fn the_nextflow_modules_scripts_work_and_a_second_attempt_finds_the_firsts_result() {
    let module = include_str!("../../../../examples/nextflow/logstep.nf");
    let module = module.replace(r"\$", "$").replace(r"\\", r"\");
    let [_, index, _, call, _] = Vec::from_iter(module.split(r#"""""#))[..] else { panic!() };
    let job = Job::new();
    job.sh("logstep simulate --output c --patients 1 --genome-size 50000 --depth 10");
    job.sh("gzip c/ref.fa; echo some_alt >c/ref.fa.gz.alt; ln -s c/ref.fa.gz staged");
    job.write("staged.roles", "chr1 none\n");
    job.sh(&format!("fasta=staged cpus=2; {index}"));
    assert_eq!(job.sh("cat index/reference.roles"), "chr1 none\n");
    assert_eq!(job.sh("cat index/reference.alt"), "some_alt\n");
    let attempt = |folder| {
        job.sh(&format!(
            "outdir=$PWD/results/calls index=index sheet=samples.csv cpus=2 launcher= args=--gvcf
            mkdir {folder}; cd {folder}; ln -s ../index ../c/samples.csv .; {call}
            stat -c '%i %y' calls/cohort.vcf.gz calls/qc.tsv"
        ))
    };
    // Without `-resume`, the index is made again too, in another work folder.
    let first = attempt("first");
    job.sh("mv index elsewhere && ln -s elsewhere index");
    assert_eq!(first, attempt("second"));
}

#[test]
fn a_moved_campaign_whose_sheet_has_absolute_paths_keeps_its_work_and_sees_an_edit() {
    let job = Job::new();
    job.sh(r#"logstep simulate --output old --patients 3 --genome-size 20k --depth 5 && cd old && logstep index ref.fa
        call() {
            echo patient,sample,lane,fastq_1,fastq_2 >sheet.csv
            for it in P0001 P0002 P0003; do echo "$it,$it,1,$PWD/reads/$it/*_R1.fq.gz,$PWD/reads/$it/*_R2.fq.gz"; done >>sheet.csv
            logstep call --reference ref.fa --samples sheet.csv --output out --keep-going
        }
        bad=reads/P0003/00000_R1.fq.gz; mv $bad sound; head -c -100 sound >$bad
        ! call && mv sound $bad && cd .. && mv old new && cd new || exit
        saved=reads/P0001/00000_R1.fq.gz; cp $saved sound; printf xx | dd of=$saved bs=1 seek=4 conv=notrunc
        call 2>&1 | grep "$saved was" && mv sound $saved && call && grep -E '"tasks_run": ?1,' out.state/report.json"#);
}

#[test]
fn an_index_in_a_new_work_folder_costs_no_saved_task() {
    let job = Job::new();
    job.sh("logstep simulate --output . --patients 3 --genome-size 20k --depth 5
        for work in a b; do mkdir $work && cp ref.fa $work && logstep index $work/ref.fa; done
        lane=reads/P0003/00000_R1.fq.gz; mv $lane sound; head -c -100 sound >$lane
        call() { logstep call --reference $1/ref.fa --samples samples.csv --output out --overwrite --keep-going; }
        ! call a && mv sound $lane && rm -r a && call b");
    assert_eq!(job.reported("tasks_run"), 1.0);
}

#[test]
fn the_word_count_in_the_help_equals_its_pipeline() {
    let job = Job::new();
    job.sh(r#"mkdir books; yes '"Hello there," she said.' | head -n 30000 >books/a.txt
        example=$(logstep stream --help | sed -n '/logstep stream --input books/,/--reduce/p')
        eval "$example"
        logstep() { until [ "$1" = --map ]; do shift; done; sh -c "$2" <books/a.txt | sort | sh -c "$4"; }
        eval "$example" >expected; cat counts/part-* | cmp - expected"#);
}
