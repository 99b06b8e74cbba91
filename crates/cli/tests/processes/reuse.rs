//! `--reuse`: the answer of a run from scratch, without the old reads.

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
    machine, wait_until,
};
use crate::pinning::{GONE, LOST, TWO_VERSIONS};

const CALL: &str = "logstep call --reference sim/ref.fa --quiet";

/// Four patients. `sheet N...` writes the sheet of some of them, the first by patterns.
fn cohort() -> Job {
    let job = Job::new().args(CALL.split(' ')).args(["--samples", "sim/sheet.csv"]);
    job.write(
        "sheet",
        r#"{ head -1 sim/samples.csv
             for n; do
                 if [ $n = 1 ]; then echo 'P0001,P0001,1,reads/P0001/*_R1.fq.gz,reads/P0001/*_R2.fq.gz'
                 else grep P000$n sim/samples.csv; fi
             done; } >sim/sheet.csv"#,
    );
    job.sh(
        "logstep simulate --output sim --patients 4 --genome-size 200k --depth 12 --task-pairs 2000
            logstep index sim/ref.fa",
    );
    job
}

/// Puts a pinned sheet in the place of `sim/sheet.csv`.
#[track_caller]
fn pin(job: &Job, options: &str) {
    job.sh(&format!(
        "logstep pin sim/sheet.csv {options} >sim/pinned && mv sim/pinned sim/sheet.csv"
    ));
}

fn run_serially(job: &Job, patients: &str, output: &str, options: &str) {
    job.sh(&format!(
        "sh sheet {patients} && {CALL} --samples sim/sheet.csv --serial --output {output} {options}"
    ));
}

#[test]
fn two_campaigns_merge_with_one_patient_added_and_one_withdrawn() {
    let job = cohort();
    run_serially(&job, "1 2", "first", "");
    run_serially(&job, "3", "second", "");
    run_serially(&job, "4 3 1", "scratch", "--gvcf");
    job.sh("rm -r sim/reads/P0001 sim/reads/P0002 sim/reads/P0003/00001*");
    pin(&job, "--reuse first --reuse second");
    let job = job.args("--reuse first --reuse second --gvcf".split(' '));
    let same = "diff -r -x evidence -x checksums.tsv scratch out && ! grep -r P0002 out/evidence";

    job.run("--nodes 5 --threads 1").assert_success();
    job.sh(same);
    job.reset();
    let host = job.start("--nodes 1 --threads 1 --memory 32MiB --save-every 10ms");
    job.await_saved_over(0);
    host.kill();
    job.run("--nodes 3 --threads 1 --memory 32MiB").assert_success();
    job.sh(same);

    // The new output stands on its own, even once the whole project has moved.
    job.sh("rm -r first second sim/reads && mv sim moved && ln -s moved sim");
    job.sh(&format!("{CALL} --samples out/samples.csv --serial --output again --gvcf --reuse out"));
    job.sh("diff -r -x evidence -x checksums.tsv scratch again");
}

#[test]
fn a_missing_paralogue_is_masked_alike_on_any_nodes_and_from_the_evidence() {
    let job = Job::new().args(CALL.split(' ')).args(["--samples", "sim/samples.csv"]);
    // The genome is longer than a sample's usual depth is sent, and is cut into many ranges.
    job.sh(&format!(
        "logstep simulate --output sim --patients 1 --genome-size 2500k --depth 16
         logstep index sim/ref.fa
         (echo '>copy'; grep -v '>' sim/ref.fa | sed -n '9001,11000s/^A/C/;9001,11000p') >copy.fa
         logstep simulate --output sim/copy --patients 1 --reference copy.fa --depth 16
         echo 'P0001,P0001,copy,copy/reads/P0001/*_R1.fq.gz,copy/reads/P0001/*_R2.fq.gz' >>sim/samples.csv
         {CALL} --samples sim/samples.csv --serial --output serial && test -s serial/unreliable.bed"
    ));
    for options in ["--nodes 4 --threads 3", "--nodes 3 --threads 2 --reuse serial"] {
        job.reset();
        job.run(options).assert_success();
        job.sh("diff -r -x evidence -x checksums.tsv serial out");
    }
}

#[test]
fn a_sample_whose_files_have_changed_is_aligned_again() {
    let job = cohort();
    // Duplicates that tie. Which is flagged must not depend on the tasks of other samples.
    job.sh("cd sim/reads/P0003 && for r in R1 R2; do
            zcat 00000_$r.fq.gz | sed '1~4s/^@/@copy/' | gzip >00001_$r.fq.gz; done");
    job.sh("mkdir late && mv sim/reads/P0001/00001* late");
    run_serially(&job, "1 2 3", "old", "--cram");
    job.sh("mv late/* sim/reads/P0001 && cd sim/reads && cp P0004/00000* P0002");
    run_serially(&job, "1 2 3", "scratch", "--cram");
    job.sh("rm -r sim/reads/P0003");
    pin(&job, "--reuse old --only-gone");
    let job = job.args(["--reuse", "old", "--cram"]);
    job.run("--nodes 2").assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv scratch out");

    job.reset();
    job.sh("printf damage | dd of=old/samples/P0003.cram bs=1 seek=9000 conv=notrunc");
    job.run("--nodes 2").assert_refused(&["old/samples/P0003.cram is damaged"]);
}

#[test]
fn evidence_that_covers_the_targets_gives_what_their_reads_would() {
    let job = cohort();
    job.write("panel.bed", "chr1\t5000\t9000\nchr1\t65600\t65700\nchr2\t20000\t20300\n");
    let (wide, narrow) = ("--targets panel.bed --padding 3000", "--targets panel.bed --gvcf");
    run_serially(&job, "1", "genome", "");
    run_serially(&job, "2", "wide", wide);
    run_serially(&job, "1 2", "scratch", narrow);
    job.sh("rm -r sim/reads");
    pin(&job, "--reuse genome --reuse wide");
    job.run(&format!("--nodes 2 {narrow} --reuse genome --reuse wide")).assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv scratch out");
    // Narrower evidence has another id, and still answers to the one that it was made from.
    job.sh(&format!("{CALL} --samples sim/sheet.csv --serial --output again {narrow} --reuse out"));
    job.run(&format!("{narrow} --overwrite")).assert_success();
    assert_eq!(job.count("epoch"), 1);
    assert_eq!(job.sh("find genome out -name '*.evidence' -size +10k | cut -d/ -f1"), "genome\n");

    job.reset();
    job.run(&format!("--reuse scratch {wide}"))
        .assert_refused(&["--reuse scratch", "does not cover"]);
    job.run("--reuse wide").assert_refused(&["--targets was", "is now none"]);

    // The rest of the genome is kept with the old output.
    job.sh("cp genome/samples.csv sim/sheet.csv");
    job.run("--nodes 1 --reuse genome").assert_success();
    job.run(&format!("--overwrite {narrow}")).assert_success();
    job.sh("diff -r -x provenance.json genome/evidence out.replaced-*/evidence");
}

#[test]
fn the_provenance_names_the_reads_of_a_sample_however_often_it_is_reused() {
    let job = cohort();
    run_serially(&job, "2", "old", "--task-size 16KiB");
    job.sh("mv sim/reads/P0002 kept; sh sheet 3 2");
    pin(&job, "--reuse old");
    keep_output_as(&job, "newer", "--task-size 16KiB --reuse old");
    job.run("--nodes 2 --task-size 16KiB --reuse newer").assert_success();
    let provenance: serde_json::Value =
        serde_json::from_str(&job.sh("cat out/evidence/provenance.json")).unwrap();
    assert_eq!(provenance["command"][0], "call");
    assert!(provenance["settings"]["--reference"].as_str().unwrap().ends_with("sim/ref.fa"));

    let files = provenance["samples"][1]["inputs"]["files"].as_array().unwrap();
    assert_eq!(files.len(), job.sh("ls kept").lines().count());
    for file in files {
        let path = file["path"].as_str().unwrap().replace("reads/P0002", "kept");
        let sum = logstep_api::Sum::of(&std::fs::read(job.path(&path)).unwrap());
        assert_eq!(file["bytes"], sum.bytes);
        assert_eq!(file["crc64nvme"], format!("{:016x}", sum.crc));
    }
}

#[test]
fn evidence_that_does_not_fit_or_is_damaged_is_refused_by_name() {
    let job = cohort();
    run_serially(&job, "2", "old", "");
    job.run("--nodes 1 --reuse sim").assert_refused(&["--reuse sim", "manifest.json"]);
    let job = job.args(["--reuse", "old"]);
    job.run("--nodes 1 --keep-duplicates")
        .assert_refused(&["--reuse old", "--keep-duplicates was false"]);

    job.sh(
        "cp -rp old sound && printf x | dd of=$(echo old/evidence/*/*) bs=1 seek=3000 conv=notrunc",
    );
    job.run("--nodes 1").assert_refused(&["old/evidence/", ".evidence is damaged", "checksum"]);
    job.sh(r#"cp -r sound/evidence/* old/evidence && sed -i 's/"made_by": "/&x/' old/evidence/manifest.json && rm old/checksums.tsv"#);
    job.run("--nodes 1").assert_refused(&["in old", "caller version unlisted-x"]);
    job.sh("cp -r sound/evidence/* old/evidence && sed -i '9y/AC/CA/' sim/ref.fa && logstep index sim/ref.fa");
    job.run("--nodes 1").assert_refused(&["--reuse old", "the reference was"]);
    job.assert_no_output();
}

/// Its checksums are in order, so only its content can tell.
#[test]
fn evidence_that_reaches_past_the_genome_is_refused() {
    let job = Job::new().args(CALL.split(' ')).args(["--samples", "sim/samples.csv"]);
    let manifests = [("long", "20k"), ("short", "10k")].map(|(output, size)| {
        job.sh(&format!(
            "rm -rf sim && logstep simulate --output sim --patients 1 --genome-size {size} --depth 12 &&
             logstep index sim/ref.fa && {CALL} --samples sim/samples.csv --serial --output {output}"
        ));
        let manifest = job.sh(&format!("cat {output}/evidence/manifest.json"));
        serde_json::from_str::<serde_json::Value>(&manifest).unwrap()
    });
    let [mut forged, short] = manifests;
    forged["made_with"] = short["made_with"].clone();
    job.write("long/evidence/manifest.json", forged.to_string());
    job.sh("rm -r sim/reads long/checksums.tsv; cp long/samples.csv sim");
    let exit = job.run("--reuse long --serial");
    assert!(!exit.stderr.contains("panicked"), "{}", exit.stderr);
    exit.assert_refused(&["P0001", "past the genome's end"]);
}

/// A job whose one sample has the files in `s`. `deliver N...` puts some lanes there.
fn sample_that_comes_in_parts() -> Job {
    let job = cohort();
    job.write("deliver", "mkdir -p s; for n; do cp -p sim/reads/P0001/0000${n}_* s; done");
    job.write("sim/sheet.csv", format!("{HEADER}p,s,all,../s/*_R1.fq.gz,../s/*_R2.fq.gz\n"));
    job
}

const HEADER: &str = "patient,sample,lane,fastq_1,fastq_2\n";

fn keep_output_as(job: &Job, name: &str, options: &str) {
    job.sh(&format!("{CALL} --samples sim/sheet.csv --serial --output {name} {options}"));
}

#[test]
fn no_file_that_is_there_is_ignored_whatever_else_is_gone() {
    let job = sample_that_comes_in_parts();
    job.sh("sh deliver 0 1");
    keep_output_as(&job, "old", "");
    for (change, refusal) in [
        ("rm s/*; sh deliver 2", LOST[0]),
        ("sh deliver 2 3; rm s/00003_R2*", "00003_R1.fq.gz has no mate"),
        ("rm s/00000_R1*; cp sim/reads/P0002/00001_* s", "00000_R2.fq.gz has no mate"),
        ("rm s/*; ln -s 00000_R1.fq.gz s/00000_R1.fq.gz", "symbolic links"),
    ] {
        job.sh(&format!("rm -r s; sh deliver 0 1; {change}"));
        job.run("--serial --reuse old").assert_refused(&[refusal]);
        job.sh("! logstep pin sim/sheet.csv --reuse old");
    }
    job.sh("rm -r s; sh deliver 0 1; rm s/00000_R1* s/00001_R2*");
    job.run("--serial --reuse old").assert_refused(&GONE);
    pin(&job, "--reuse old");
    job.run("--serial --reuse old").assert_success();
    job.sh("logstep verify out && diff -r -x provenance.json -x checksums.tsv old out");
}

#[test]
fn a_new_run_whose_files_have_the_old_names_does_not_pass_for_the_whole_sample() {
    let job = sample_that_comes_in_parts();
    job.write("sim/sheet.csv", format!("{HEADER}p,s,all,../run*/R1.fq.gz,../run*/R2.fq.gz\n"));
    let deliver = |run: u32| {
        let copy = format!("cp -p sim/reads/P0001/0000{run}_$m.fq.gz run{run}/$m.fq.gz");
        job.sh(&format!("mkdir run{run}; for m in R1 R2; do {copy}; done"));
    };
    deliver(0);
    keep_output_as(&job, "old", "");
    deliver(1);
    job.sh("mv run0 away");
    job.run("--serial --reuse old").assert_refused(&LOST);
    job.sh("mv away run0; touch run0/*");
    job.run("--serial --reuse old").assert_success();
}

#[test]
fn a_file_that_comes_again_through_a_link_is_named() {
    let job = sample_that_comes_in_parts();
    // Mates often have one size and one time.
    job.sh("mkdir s; for m in R1 R2; do
                gzip -dc sim/reads/P0001/00000_$m.fq.gz >s/00000_$m.fq.gz; touch -r sim/ref.fa s/00000_$m.fq.gz
                ln -s 00000_$m.fq.gz s/again_$m.fq.gz
            done");
    let run = job.run("--serial");
    run.assert_success();
    assert!(run.stderr.contains("again_R1.fq.gz is the file ../s/00000_R1"), "{}", run.stderr);
}

#[test]
fn a_file_that_two_patterns_reach_by_way_of_a_link_never_counts_twice() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            ln -s reads/P0001 again");
    let row = |folder| format!("p,s,1,{folder}/*_R1.fq.gz,{folder}/*_R2.fq.gz\n");
    let rows = row("reads/P0001") + &row("again");
    job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2\n{rows}"));
    let exit = job.run("--serial");
    exit.assert_success();
    let warning = exit.stderr.lines().find(|line| line.contains("come twice"));
    let names_both = |line: &str| line.contains("again/0") && line.contains("reads/P0001/0");
    assert!(warning.is_some_and(names_both), "{}", exit.stderr);
    let calls = job.sh("gzip -dc out/cohort.vcf.gz");

    job.reset();
    let refusal = ["again/0", "reads/P0001/0", "--keep-duplicates would count them twice"];
    job.run("--nodes 2 --keep-duplicates").assert_refused(&refusal);

    job.reset();
    job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2\n{}", row("again")));
    let exit = job.run("--serial");
    exit.assert_success();
    assert!(!exit.stderr.contains("come twice"), "{}", exit.stderr);
    assert_eq!(job.sh("gzip -dc out/cohort.vcf.gz"), calls, "the copies counted");
}

#[test]
fn a_new_file_of_one_row_does_not_pass_for_a_lost_one_of_another() {
    let job = sample_that_comes_in_parts();
    let rows = ["a", "b"].map(|run| format!("p,s,{run},../{run}/fastq/*.fq.gz,\n"));
    job.write("sim/sheet.csv", HEADER.to_owned() + &rows.concat());
    let deliver = |file, to| job.sh(&format!("cp -p sim/reads/P0001/{file}.fq.gz {to}.fq.gz"));
    job.sh("mkdir -p a/fastq b/fastq");
    deliver("00000_R1", "a/fastq/L1");
    deliver("00000_R2", "a/fastq/L2");
    deliver("00001_R1", "b/fastq/L1");
    keep_output_as(&job, "old", "");
    deliver("00001_R2", "b/fastq/L2");
    job.sh("mv a/fastq/L2.fq.gz away");
    job.run("--serial --reuse old").assert_refused(&LOST);
    job.sh("mv away a/fastq/L2.fq.gz");
    // Nor does a file seem lost because its row is spelt in another way.
    let respelt = rows.concat().replace("../a/", &format!("{}/./", job.path("a").display()));
    job.write("sim/sheet.csv", HEADER.to_owned() + &respelt);
    job.run("--serial --reuse old").assert_success();
}

#[test]
fn of_two_outputs_only_the_one_with_the_sheets_id_is_taken() {
    let job = sample_that_comes_in_parts();
    for (name, lanes) in [("first", "0"), ("topped", "0 1"), ("other", "2")] {
        job.sh(&format!("sh deliver {lanes}"));
        keep_output_as(&job, name, "");
        job.sh("rm -r s");
    }
    for second in ["other", "topped"] {
        job.run(&format!("--serial --reuse first --reuse {second}")).assert_refused(&GONE);
        let said =
            job.sh(&format!("! logstep pin sim/sheet.csv --reuse first --reuse {second} 2>&1"));
        assert!([TWO_VERSIONS, "in first", second].iter().all(|it| said.contains(it)), "{said}");
    }
    // With its reads there, a correction needs no pin. But a top-up that is gone is missed.
    job.sh("sh deliver 0");
    job.run("--serial --reuse first --reuse topped").assert_refused(&LOST);
    keep_output_as(&job, "corrected", "--reuse other --reuse first");
    for meant in ["first", "topped", "other"] {
        job.sh(&format!("rm -rf out; cp {meant}/samples.csv sim/sheet.csv"));
        job.run("--serial --reuse first --reuse topped --reuse other").assert_success();
        job.sh(&format!("diff -r -x provenance.json -x checksums.tsv {meant} out"));
    }
}

#[test]
fn a_cram_is_not_copied_once_its_lanes_have_swapped_names() {
    let job = sample_that_comes_in_parts();
    let name_lanes = |names: [&str; 2]| {
        let row = |n: usize| format!("p,s,{},../s/*{n}_R1*,../s/*{n}_R2*\n", names[n]);
        job.write("sim/sheet.csv", format!("{HEADER}{}{}", row(0), row(1)));
    };
    job.sh("sh deliver 0 1");
    name_lanes(["A", "B"]);
    keep_output_as(&job, "old", "--cram");
    name_lanes(["B", "A"]);
    keep_output_as(&job, "scratch", "--cram");
    keep_output_as(&job, "new", "--cram --reuse old");
    job.sh("diff -r -x provenance.json -x checksums.tsv scratch new && rm s/00000*");
    job.run("--serial --cram --reuse old").assert_refused(&GONE);
}

#[test]
fn a_finished_job_needs_nothing_of_the_output_that_it_reused_and_still_notices_changes() {
    let job = cohort();
    run_serially(&job, "1", "old", "--cram");
    job.sh("sh sheet 1 2");
    let job = job.args(["--reuse", "old", "--cram"]);
    job.run("--nodes 1").assert_success();
    job.sh("rm -r old");
    job.run("--nodes 1").assert_success();
    job.sh("mv sim/reads/P0001 away");
    pin(&job, "--reuse out");
    job.run("--nodes 1").assert_success();
    job.run("--nodes 1 --overwrite").assert_success();
    job.sh("sh sheet 2");
    job.run("--nodes 1").assert_refused(&["list of samples"]);
    job.sh("mv away sim/reads/P0001 && sh sheet 1 2 && touch sim/reads/P0002/00000_R1*");
    job.run("--nodes 1").assert_success();
    job.sh("printf x | dd of=$(ls sim/reads/P0002/00000_R1*) bs=1 seek=5 conv=notrunc");
    job.run("--nodes 1").assert_refused(&["sample P0002 has changed"]);
}

#[test]
fn a_new_file_with_the_name_size_and_date_of_a_lost_one_is_not_ignored() {
    let call = "logstep call --reference ref.fa --samples sheet.csv";
    let job = Job::new().args(call.split(' '));
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,run*/L1.fq,\n");
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 20k --depth 5 && logstep index ref.fa &&
         mkdir run1 run2 && gzip -dc reads/*/*_R1.fq.gz >run1/L1.fq && {call} --serial --output old &&
         sed '2~4y/ACGT/CGTA/' run1/L1.fq >run2/L1.fq && touch -r run1/L1.fq run2/L1.fq && mv run1 away"
    ));
    job.run("--serial --reuse old").assert_refused(&LOST);
    // In the old one's very place, it is aligned.
    job.sh("mv run2 run1");
    let said = job.sh(&format!("{call} --serial --reuse old --output changed 2>&1"));
    assert!(said.contains("have changed"), "{said}");
    job.sh("rm -r run1; cp -a away run3");
    let said = job.sh(&format!("{call} --serial --reuse old --output moved 2>&1"));
    assert!(!said.contains("is not taken"), "{said}");
}

#[test]
fn other_rows_do_not_hide_that_a_pattern_has_lost_files() {
    let job = sample_that_comes_in_parts();
    let name_runs = |runs: &[&str]| {
        let rows = runs.iter().map(|run| format!("p,s,{run},../{run}/*.fq.gz,\n"));
        job.write("sim/sheet.csv", HEADER.to_owned() + &rows.collect::<String>());
    };
    job.sh("mkdir a b c; cd sim/reads/P0001; cp 00000_* ../../../a; cp 00001_R1* ../../../b
            cp 00001_R2* ../../../c/00000_R1.fq.gz");
    name_runs(&["a", "b"]);
    keep_output_as(&job, "old", "");
    job.sh("mv a/00000_R1.fq.gz away");
    for runs in [&["a", "b", "c"][..], &["a", "c"], &["a"]] {
        name_runs(runs);
        job.run("--serial --reuse old").assert_refused(&LOST);
    }
    // A file that has changed is not lost, and nor is one whose row has gone.
    job.sh("cp away a/00000_R1.fq.gz; rm -r b");
    name_runs(&["a", "c"]);
    job.run("--serial --reuse old").assert_success();
}

#[test]
fn other_rows_do_not_hide_a_loss_from_a_pattern_that_was_respelt_at_the_last_reuse() {
    let job = sample_that_comes_in_parts();
    let name_runs = |runs: &[&str]| {
        let rows = runs.iter().map(|run| format!("p,s,1,../{run}/*.fq.gz,\n"));
        job.write("sim/sheet.csv", HEADER.to_owned() + &rows.collect::<String>());
    };
    job.sh("mkdir a b; cp sim/reads/P0001/00000_* a; cp sim/reads/P0001/00001_R1* b");
    name_runs(&["a"]);
    keep_output_as(&job, "first", "");
    job.sh("mv a moved");
    name_runs(&["moved"]);
    keep_output_as(&job, "old", "--reuse first");
    keep_output_as(&job, "scratch", "");
    job.sh("diff -r -x provenance.json old/evidence scratch/evidence && rm moved/00000_R1.fq.gz");
    name_runs(&["moved", "b"]);
    job.run("--serial --reuse old").assert_refused(&LOST);
}

#[test]
fn no_spelling_of_its_folder_hides_that_a_pattern_has_lost_files() {
    let job = sample_that_comes_in_parts();
    let name = |patterns: &[&str]| {
        let rows = patterns.iter().map(|pattern| format!("p,s,1,{pattern},\n"));
        job.write("sim/sheet.csv", HEADER.to_owned() + &rows.collect::<String>());
    };
    job.sh("mkdir a b; cp sim/reads/P0001/00000_* a; cp sim/reads/P0001/00001_R1* b; ln -s a link");
    let absolute = format!("{}/*.fq.gz", job.path("a").canonicalize().unwrap().display());
    let spellings = ["../a/*.fq.gz", &absolute, "../link/*.fq.gz"];
    for (number, spelling) in spellings.iter().enumerate() {
        name(&[spelling]);
        let reuse = if number == 0 { "" } else { "--reuse old0" };
        keep_output_as(&job, &format!("old{number}"), reuse);
    }
    let assert_all_refused = |spellings: &[&str]| {
        for spelling in spellings {
            name(&[spelling, "../b/*.fq.gz"]);
            for old in 0..spellings.len() {
                let run = job.run(&format!("--serial --reuse old{old}"));
                run.assert_refused(&LOST);
            }
        }
    };
    // A file that has changed is not lost, under whatever spelling.
    job.sh("touch -d yesterday a/00000_R1.fq.gz");
    name(&[spellings[2], "../b/*.fq.gz"]);
    keep_output_as(&job, "changed", "--reuse old0");

    job.sh("rm a/00000_R1.fq.gz");
    assert_all_refused(&spellings);
    // This is the way out that the refusal names.
    name(&["../a/*_R2.fq.gz", "../b/*.fq.gz"]);
    keep_output_as(&job, "rest", "--reuse old0");
    // With no old file left, only the path tells that it is the same pattern.
    job.sh("rm a/*; cp sim/reads/P0001/00001_R2* a");
    assert_all_refused(&spellings[..2]);
}

/// A job that reuses the output `old`, which was made from `L1.fq`, of about 9 MB. Both have these `options`.
pub fn with_one_plain_lane(options: &str) -> Job {
    let call = format!("{CALL} --samples sheet.csv {options}");
    let job = Job::new().args(call.split_whitespace()).args(["--reuse", "old"]);
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,L1.fq,\n");
    job.sh(&format!(
        "logstep simulate --output sim --patients 1 --genome-size 400k --depth 20
         logstep index sim/ref.fa; gzip -dc sim/reads/*/*_R1.fq.gz >L1.fq && {call} --threads 2 --output old"
    ));
    job
}

/// Changes the bases on one `line` of that file, and neither its size nor its date.
pub fn hidden_edit(line: &str) -> String {
    format!(
        "sed {line}y/ACGT/CGTA/ L1.fq >new && ! cmp new L1.fq && touch -r L1.fq new && mv new L1.fq"
    )
}

#[test]
fn an_edit_that_keeps_a_lanes_size_and_date_is_noticed_and_a_copy_is_not() {
    for (options, line) in [("", "202"), ("--task-size 1MiB", "$(($(wc -l <L1.fq) - 202))")] {
        let job = with_one_plain_lane(options);
        for chore in ["cp -p L1.fq new; mv new L1.fq", "tar cf t L1.fq; tar xf t", "touch L1.fq"] {
            job.sh(chore);
            job.run("--threads 2").assert_success();
            assert_eq!(job.reported("total_tasks"), 1.0);
            job.sh("chmod g+w L1.fq");
            job.run("--threads 2").assert_success();
            job.sh("rm -r old out.state; mv out old");
        }

        job.sh(&hidden_edit(line));
        let exit = job.run("--threads 2");
        assert!(exit.stderr.contains("is not taken from old"), "{}", exit.stderr);
        exit.assert_success();
        job.sh(&format!("{CALL} --samples sheet.csv {options} --serial --output scratch"));
        job.sh("diff -r -x evidence -x checksums.tsv scratch out");
    }
}

#[test]
fn the_rerun_of_a_reuse_notices_an_edit_that_keeps_a_lanes_size_and_date() {
    let job = with_one_plain_lane("");
    job.run("--threads 1").assert_success();
    job.sh(&hidden_edit("202"));
    job.run("--threads 1").assert_refused(&["L1.fq"]);
}

/// The same job on a lane that is too large to read while it is listed, with a byte edited and its date put back.
fn with_an_edited_large_lane() -> Job {
    let job = with_one_plain_lane("--task-size 2GiB");
    job.sh(&format!(
        "mkdir reads; gzip -1n <L1.fq >reads/L1.fq; truncate -s 1025M reads/L1.fq
         sed -i s,L1,reads/L1, sheet.csv; rm -r old old.state
         {CALL} --samples sheet.csv --task-size 2GiB --threads 2 --output old; cd reads
         touch -r L1.fq date; printf x | dd of=L1.fq bs=1 seek=5 conv=notrunc; touch -r date L1.fq"
    ));
    job
}

#[test]
fn a_large_lane_is_compared_by_the_task_that_loads_its_evidence() {
    let job = with_an_edited_large_lane();
    job.run("--threads 2").assert_refused(&["L1.fq has other content", "`touch` it"]);
    job.sh("touch reads/L1.fq");
    let exit = job.run("--threads 2 --overwrite");
    assert!(exit.stderr.contains("is not taken from old"), "{}", exit.stderr);
    exit.assert_success();
}

#[test]
fn a_host_without_the_mount_of_a_large_lane_does_not_take_it_for_archived() {
    if !machine::have_root() {
        return;
    }
    let job = with_an_edited_large_lane();
    for blind in [0, 1] {
        job.sh("rm -rf out.state");
        let mut hosts = crate::views::start(&job, 3, (&[blind], "reads"), "");
        hosts.remove(2).wait().assert_refused(&["L1.fq has other content"]);
        job.assert_no_output();
    }
}

#[test]
fn a_renamed_sample_is_still_recognised_once_the_project_has_moved() {
    let job = with_one_plain_lane("");
    let call = format!("{CALL} --samples sheet.csv --threads 2 --output out --reuse old");
    job.sh(&format!(
        "mkdir here; mv sim sheet.csv L1.fq here; cd here
         {CALL} --samples sheet.csv --threads 2 --output old
         sed -i s/^p,s/p,renamed/ sheet.csv; {call}
         cd ..; mv here there; cd there; {call}"
    ));
}

#[test]
fn a_rerun_notices_an_edited_lane_on_a_mount_with_nocto() {
    let job = with_one_plain_lane("");
    job.sh("mkdir cache; rm -r old; mv L1.fq 1.lane.fq; sed -i s/L1/1.lane/ sheet.csv");
    let call = format!("{CALL} --samples sheet.csv --threads 1 --output out");
    let call = format!("env NOCTO=1 {} {call}", job.preload("cached_attributes"));
    job.sh(&call);
    job.sh("printf N | dd of=1.lane.fq bs=1 seek=50000 conv=notrunc");
    assert!(job.sh(&format!("{call} || echo refused")).contains("refused"));
}

#[test]
fn only_a_lane_that_has_been_touched_is_read_again() {
    let job = with_one_plain_lane("");
    let count_opens = || {
        let host = job.start_faulty(Calls::all("open64", "*L1.fq"), Fault::Hold, "--threads 1");
        host.wait().assert_success();
        job.reset();
        job.matching_calls()
    };
    assert_eq!(count_opens(), 0);
    job.sh("chmod g+w L1.fq");
    assert!(count_opens() > 0);
}

#[test]
fn the_evidence_never_vouches_for_a_version_that_came_just_after_its_task_had_read_the_lane() {
    let job = with_one_plain_lane("");
    let call = format!("{CALL} --samples sheet.csv");
    let mut first = Job::new().args(call.split(' '));
    first.set("--reference", &job.path("sim/ref.fa").to_string_lossy());
    first.set("--samples", &job.path("sheet.csv").to_string_lossy());
    let opens = Calls::all("open64", "*L1.fq");
    first.start_faulty(opens.clone(), Fault::Hold, "--threads 1").wait().assert_success();
    let last = first.matching_calls();
    first.reset();

    first.write("hold", "");
    let host =
        first.start_faulty(Calls { numbers: last..=last, ..opens }, Fault::Hold, "--threads 1");
    wait_until("it is about to hash the lane", || first.matching_calls() == last);
    job.sh(&hidden_edit("202~4000"));
    first.sh("rm hold");
    // Unless it stops, it has done the task again.
    if host.wait().status.success() {
        job.sh(&format!("{call} --serial --output scratch"));
        job.sh(&format!(
            "diff -r -x evidence -x checksums.tsv scratch {}",
            first.output().display()
        ));
    }
}

#[test]
fn copy_numbers_from_reused_evidence_on_small_nodes_are_those_of_the_serial_run() {
    let job = Job::new().args(CALL.split(' ')).args(["--samples", "sim/samples.csv"]);
    // Nobody has the stretch that this puts into the reference.
    job.sh(&format!(
        "logstep simulate --output sim --patients 4 --genome-size 400k --depth 30
         sed -n 101,150p sim/ref.fa | rev >extra; sed -i '500r extra' sim/ref.fa
         rm -f sim/ref.fa.*; logstep index sim/ref.fa
         {CALL} --samples sim/samples.csv --output serial --serial --cnv
         {CALL} --samples sim/samples.csv --output old --threads 2"
    ));
    job.run("--reuse old --cnv --nodes 3 --threads 1 --memory 32MiB").assert_success();
    let copies = job
        .sh("cmp serial/cnv.vcf.gz out/cnv.vcf.gz && tabix -l out/cnv.vcf.gz >contigs &&
         bcftools query -r $(cat contigs) -f '%ALT[ %CN]\\n' out/cnv.vcf.gz");
    assert_eq!(copies, "<DEL> 0 0 0 0\n");
}

#[test]
fn lanes_of_one_name_size_and_date_are_told_apart() {
    let job = Job::new();
    job.sh(r#"set -e; logstep simulate --output . --patients 1 --genome-size 30k --depth 1; logstep index ref.fa
        for run in A C; do mkdir $run; printf '@a\nACG%s\n+\nFFFF\n' $run >$run/R1.fq; done
        touch -d 2020-01-01 ?/R1.fq"#);
    let name_lanes = |first, second| {
        let rows = format!("p,s,{first},A/R1.fq,\np,s,{second},C/R1.fq,\n");
        job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2\n{rows}"));
    };
    let call = "logstep call --reference ref.fa --samples sheet.csv --cram --serial --output";
    let is_reused = || {
        let said = job.sh(&format!(
            "rm -rf new fresh; {call} fresh && {call} new --reuse old 2>&1 && diff -r fresh/samples new/samples"
        ));
        !said.contains("is not taken from old")
    };
    name_lanes(1, 2);
    job.sh(&format!("{call} old"));
    assert!(is_reused());
    name_lanes(2, 1);
    assert!(!is_reused());
    name_lanes(1, 2);
    job.sh("cp -p A/R1.fq C");
    assert!(!is_reused());
}

/// Three runs, whose files have one name. The first two have some molecules in common.
fn three_runs() -> Job {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("set -e; logstep simulate --output . --patients 1 --genome-size 30k --depth 2; logstep index ref.fa
        zcat reads/*/*0_R1.fq.gz >all; mkdir 0 1 2
        head -40 all >0/R1.fq; head -80 all >1/R1.fq; tail -n 120 all >2/R1.fq");
    job
}

fn name_libraries(job: &Job, libraries: [&str; 3]) {
    let rows = [0, 1, 2].map(|run| format!("p,s,{run},{},{run}/R1.fq,\n", libraries[run]));
    job.write(
        "sheet.csv",
        format!("patient,sample,lane,library,fastq_1,fastq_2\n{}", rows.concat()),
    );
}

#[test]
fn a_file_that_is_in_another_library_is_noticed_among_its_namesakes() {
    let job = three_runs();
    let qc = |options| {
        job.reset();
        job.run(options).assert_success();
        job.sh("cat out/qc.tsv")
    };
    name_libraries(&job, ["a", "a", "b"]);
    let old = qc("--serial");
    job.sh("cp -r out old");
    name_libraries(&job, ["a", "b", "a"]);
    let new = qc("--serial");
    assert_ne!(new, old);
    assert_eq!(qc("--serial --reuse old"), new);
    name_libraries(&job, ["a", "a", "b"]);
    job.sh("mv 1 spare; mv 2 1; mv spare 2");
    assert_eq!(qc("--serial --reuse old"), new);
}

#[test]
fn a_finished_job_stays_finished_if_its_only_library_is_named() {
    let job = three_runs();
    for libraries in [[""; 3], ["a"; 3]] {
        name_libraries(&job, libraries);
        job.run("--nodes 1").assert_success();
    }
    name_libraries(&job, ["a", "b", "a"]);
    job.run("--nodes 1").assert_refused(&["the job has changed"]);
}
