//! No chore makes `--overwrite` delete all that is left of some reads.

use rustix::io::Errno;

use crate::pinning::{pin, set_was};
use crate::{
    delivery::{IN_THE_WAY, clear_the_way},
    harness::{
        Job, Signal,
        file_faults::{Calls, Fault},
        wait_until,
    },
};

pub const CALL: &str = "logstep call --reference ref.fa --samples sheet.csv --threads 1";

/// Three patients with three lanes each, in `reads/A` to `reads/C`. `sh sheet A B=C` writes a sheet of A, and of
/// B with the files in `reads/C`.
pub fn project() -> Job {
    let job = Job::new().args(CALL.split(' '));
    job.write(
        "sheet",
        r#"{ echo patient,sample,lane,fastq_1,fastq_2
             for it; do
                 echo "${it%=*},${it%=*},1,reads/${it#*=}/*_R1.fq.gz,reads/${it#*=}/*_R2.fq.gz"
             done; } >sheet.csv"#,
    );
    job.sh("set -e; logstep simulate --output . --patients 3 --genome-size 20k --depth 15 --task-pairs 300
        logstep index ref.fa; sh sheet A B C; cd reads; rm -f */0000[3-9]*; mv P0001 A; mv P0002 B; mv P0003 C");
    job
}

/// Runs a command that has to succeed, and gives what it says.
#[track_caller]
pub fn call(job: &Job, options: &str) -> String {
    job.sh(&format!("{CALL} {options} 2>&1"))
}

pub const SWAP: &str = "mv reads/A x; mv reads/B reads/A; mv x reads/B";
pub const SPOIL_C: &str =
    "cp -p reads/C/00000_R2.fq.gz whole; truncate -s -8 reads/C/00000_R2.fq.gz";
pub const MEND_C: &str = "cp -p whole reads/C/00000_R2.fq.gz";

#[track_caller]
fn assert_says(said: &str, words: &[&str]) {
    assert!(words.iter().all(|it| said.contains(it)), "no {words:?} in:\n{said}");
}

fn kept(job: &Job) -> String {
    job.sh("find . -name '*.replaced-*' -prune")
}

#[test]
fn a_dropped_sample_is_kept_and_named_until_the_user_removes_it() {
    for options in ["--nodes 2", "--serial"] {
        let (job, options) = (project(), format!("--cram --overwrite --output 'o ut' {options}"));
        call(&job, &options);
        job.sh("cp -r 'o ut' before; chmod 700 'o ut'; rm -r reads/A reads/B; sh sheet C");
        assert_says(&call(&job, &options), &["the CRAM file of A, B, and the evidence of A, B"]);
        assert_says(&call(&job, &options), &["is kept from an --overwrite"]);
        assert_eq!(job.sh("diff -r before *.replaced-* && stat -c %a *.replaced-*"), "700\n");
        let said = call(&job, &options);
        job.sh(said.split("remove it: ").nth(1).unwrap().lines().next().unwrap());
        assert!(!call(&job, &options).contains("is kept") && kept(&job).is_empty());
    }
}

#[test]
fn what_is_kept_can_be_reused_and_stays_though_the_output_has_it_again() {
    let job = project().args(["--cram", "--overwrite"]);
    job.run("").assert_success();
    job.sh("cp -r out before; rm -r reads; sh sheet C");
    pin(&job, "--reuse out");
    job.run("").assert_success();
    job.sh("sh sheet A B C");
    pin(&job, "--reuse out.replaced-*");
    job.run(&format!("--reuse {}", kept(&job))).assert_success();
    job.sh("diff -r -x provenance.json -x checksums.tsv before out");
    assert_says(&call(&job, "--cram --output out"), &["may have the last copy of a sample"]);
    job.sh("diff -r before out.replaced-*");
}

#[test]
fn nothing_is_kept_after_a_top_up_a_corrected_mix_up_a_new_name_or_other_settings() {
    let job = project().args(["--cram", "--overwrite", "--deliver", "dir"]);
    let chores: [(_, _, &[_]); _] = [
        ("mkdir late; mv reads/A/00002* late", "", &[]),
        ("mv late/* reads/A", "", &["A"]),
        (SWAP, "", &["A", "B"]),
        ("sh sheet D=A B C", "", &[]),
        ("touch reads/*/*", "--keep-duplicates", &["D", "B", "C"]),
        ("rm out/evidence/*/*.evidence dir/B/B.cram", "--keep-duplicates --serial", &["B"]),
    ];
    for (chore, options, outdated) in chores {
        job.sh(chore);
        if !outdated.is_empty() {
            clear_the_way(&job, options, outdated);
        }
        job.run(options).assert_success();
        assert_eq!(kept(&job), "", "after `{chore}`");
    }
}

#[test]
fn a_cram_outlives_a_purge_of_its_lanes_in_the_course_of_the_run() {
    let job = project();
    job.run("--cram").assert_success();
    job.sh("cp -r out before");
    let mut host = job.start_faulty(Calls::first("rename", "*/out"), Fault::Stop, "--overwrite");
    wait_until("it is about to publish", || job.matching_calls() > 0);
    job.sh("rm -r reads");
    wait_until("it ends", || {
        host.signal_all(Signal::CONT);
        host.has_exited()
    });
    host.wait().assert_success();
    job.sh("diff -r before out.replaced-*");
}

#[test]
fn evidence_beyond_the_new_targets_is_kept() {
    let job = project();
    job.run("").assert_success();
    job.write("panel.bed", "chr1\t1000\t2000\n");
    assert_says(
        &call(&job, "--output out --overwrite --targets panel.bed"),
        &["evidence of A, B, C"],
    );
}

#[test]
fn an_old_output_that_cannot_be_read_is_kept() {
    let job = project().args(["--cram", "--overwrite"]);
    job.run("").assert_success();
    job.sh("cp -r out before");
    let manifest = Calls::all("open64", "*replaced*/manifest.json");
    job.start_faulty(manifest, Fault::Error(Errno::IO), "--gvcf").wait().assert_success();
    job.sh("diff -r before out.replaced-*");
}

#[test]
fn a_kill_while_an_old_output_is_moved_into_view_loses_none_of_it() {
    let job = project().args(["--cram", "--overwrite"]);
    for number in [1, 4, 7] {
        job.sh("rm -rf out* before; sh sheet A B");
        job.run("").assert_success();
        job.sh("cp -r out before; sh sheet A");
        let step = Calls { name: "rename", path: "*.replaced/*", numbers: number..=number };
        assert!(!job.start_faulty(step, Fault::Kill, "").wait().status.success());
        assert_says(&call(&job, "--cram --output out"), &["the CRAM file of B"]);
        job.sh("diff -r before out.replaced-*");
    }
}

#[test]
fn kept_folders_stay_whole_when_a_restored_job_is_overwritten_again() {
    let job = project();
    let release = |samples: &str| {
        job.sh(&format!("sh sheet {samples}"));
        call(&job, "--cram --overwrite --output out");
    };
    release("A B C");
    job.sh("tar cf backup.tar out out.state");
    ["A B", "A"].into_iter().for_each(release);
    job.sh("rm -r out out.state && tar xf backup.tar");
    ["A C", "A"].into_iter().for_each(release);
    let samples = "for it in out.replaced-*; do
        logstep verify $it >&2 || exit; ls $it/samples | cut -c1 | uniq | xargs; done >kept; sort kept";
    assert_eq!(job.sh(samples), "A B\nA B C\nA B C\nA C\n");
    assert_eq!(job.sh("find out.state -name '*.cram'"), "");
}

#[test]
fn a_delivered_cram_outlives_a_later_batch_with_a_top_up() {
    for options in ["--nodes 2", "--serial"] {
        let job = project();
        job.sh("mkdir reads/late; mv reads/A/00002* reads/late");
        call(&job, "--cram --deliver dir --output batch1");
        job.sh("cp -r dir/A before; rm -r reads/A batch1*; sh sheet A=late");
        let options = format!("--cram --deliver dir --overwrite {options}");
        clear_the_way(&job, &options, &["A"]);
        job.run(&options).assert_success();
        job.sh("diff -r before moved/A && logstep verify dir");
    }
}

#[test]
fn delivered_crams_outlive_a_swap_of_their_names() {
    let job = project();
    call(&job, "--cram --deliver dir --output batch");
    call(&job, "--reuse batch --output release");
    job.sh("cp -r dir before; rm -r reads batch* before/C; sh sheet A=B B=A");
    set_was(&job, "A", "B");
    set_was(&job, "B", "A");
    pin(&job, "--reuse release");
    clear_the_way(&job, "--reuse release --deliver dir --overwrite", &["A", "B"]);
    job.run("--reuse release --deliver dir --overwrite").assert_success();
    job.sh("diff -r before moved");
}

#[test]
fn no_command_replaces_what_another_kind_of_job_has_made() {
    let job = project();
    let stream = "logstep stream --input sheet.csv --threads 1";
    job.sh(&format!("{CALL} --cram --deliver dir --output results/A && {stream} --output lines"));
    let facts = || job.sh("find dir lines results/A -type f -printf '%p %i\\n' | sort");
    let before = facts();
    for (command, refusal) in [
        (format!("{stream} --output results/A"), "another kind of job"),
        (format!("{stream} --output results/A --serial"), "another kind of job"),
        (format!("{CALL} --output lines"), "another kind of job"),
        (format!("{CALL} --output lines --serial"), "another kind of job"),
        (format!("{CALL} --output dir/A --cram --serial"), "another kind of job"),
        (format!("{CALL} --output solo --cram --deliver results"), "no folder that --deliver"),
    ] {
        assert_says(&job.sh(&format!("! {command} --overwrite 2>&1")), &[refusal]);
    }
    assert_eq!(facts(), before);
}

#[test]
fn a_cram_that_the_sheet_names_stays_though_its_sample_is_reused() {
    let job = project();
    call(&job, "--cram --deliver dir --output batch");
    for (cram, options, refusal) in [
        ("dir/A", "--output again --deliver dir", IN_THE_WAY),
        ("batch/samples", "--output batch --reuse again", "would delete the input"),
    ] {
        job.write("sheet.csv", format!("patient,sample,lane,cram\nA,A,1,{cram}/A.cram\n"));
        call(&job, "--output again --overwrite");
        let said = job.sh(&format!("! {CALL} {options} --overwrite 2>&1"));
        assert_says(&said, &[refusal]);
    }
}

#[test]
fn a_saved_sample_of_an_unfinished_job_is_kept_when_its_row_is_dropped() {
    let job = project().args(["--cram", "--keep-going"]);
    call(&job, "--cram --serial --output fresh");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; rm -r reads/A; sh sheet B C"));
    let said = job.sh("! logstep stream --input sheet.csv --output out --overwrite 2>&1");
    assert_says(&said, &["another kind of job"]);
    assert_says(&call(&job, "--cram --output out --overwrite"), &["the CRAM file of A"]);
    job.sh("logstep verify out.replaced-* && sh sheet A B C");
    pin(&job, "--reuse out.replaced-*");
    job.run(&format!("--overwrite --reuse {}", kept(&job))).assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
}

#[test]
fn a_finished_sample_is_kept_though_a_later_launch_has_begun_to_finish_it_again() {
    let job = project().args(["--keep-going"]);
    call(&job, "--serial --output fresh");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; rm -r reads/A reads/B"));
    // Each launch saves work, and the second sweeps up after the first.
    for options in ["--gvcf", "--gvcf --diploid-gvcf"] {
        stop_before_the_second_stage(&job, options);
    }
    job.sh("sh sheet C");
    assert_says(&call(&job, "--output out --overwrite"), &["the evidence of A, B"]);
    job.sh("logstep verify out.replaced-* && sh sheet A B C");
    pin(&job, "--reuse out.replaced-*");
    call(&job, "--output again --reuse out.replaced-*");
    job.sh("cmp fresh/cohort.vcf.gz again/cohort.vcf.gz");
}

/// Runs a launch that cannot write a file for the output, as each sample's second stage does.
fn stop_before_the_second_stage(job: &Job, options: &str) {
    let files = Calls::all("open64", "*.part");
    assert!(!job.start_faulty(files, Fault::Kill, options).wait().status.success());
}

#[test]
fn a_sample_that_has_no_file_yet_is_not_dropped_once_its_reads_are_gone() {
    let job = project();
    job.sh("sh sheet A");
    stop_before_the_second_stage(&job, "");
    job.sh("mv reads/A archived; sh sheet B");
    job.run("--overwrite").assert_refused(&["all that is left of A", "Restore its inputs"]);
    job.sh("mv archived reads/A");
    job.run("--overwrite").assert_success();
}

#[test]
fn an_output_is_kept_if_an_earlier_command_replaces_it() {
    let job = Job::new();
    job.write("in", "1\n");
    let run = |word: &str| {
        job.sh(&format!(
            "logstep stream --input in --output out --threads 1 --overwrite --map \"sed 's/$/ {word}/'\" 2>&1"
        ))
    };
    for word in ["first", "mistaken", "corrected", "corrected"] {
        run(word);
        assert_eq!(kept(&job), "", "after {word}");
    }
    assert_says(&run("mistaken"), &["is kept from an --overwrite", "had run before"]);
    assert_eq!(job.sh("cat out/part* out.replaced-*/part*"), "1 mistaken\n1 corrected\n");
    assert_says(&run("another"), &["had run before"]);
    assert_eq!(job.sh("cat out.replaced-*/part*"), "1 corrected\n");
}

#[test]
fn a_discarded_cram_of_several_waves_is_kept_in_pieces() {
    let job =
        Job::new().args(CALL.split(' ')).args(["--cram", "--keep-going", "--memory", "16MiB"]);
    job.sh(&format!(
        "set -e; logstep simulate --output . --patients 1 --genome-size 2M --depth 30; logstep index ref.fa
         cp samples.csv sheet.csv; {CALL} --cram --serial --output fresh
         gzip -dc reads/*/00000_R1* | head -4000 | gzip >good.fq.gz; head -c -8 good.fq.gz >bad.fq.gz
         echo B,B,1,bad.fq.gz, >>sheet.csv"
    ));
    job.run("--save-every 100ms").assert_refused(&["truncated"]);
    job.sh("rm -r reads; sed -i /P0001/d sheet.csv; cp good.fq.gz bad.fq.gz");
    job.run("--overwrite").assert_success();
    job.sh("cat out.replaced-*/samples/P0001.cram/* | cmp - fresh/samples/P0001.cram");
    job.sh("cp samples.csv sheet.csv");
    pin(&job, "--reuse out.replaced-*");
    call(&job, "--cram --output again --reuse out.replaced-*");
    job.sh("cmp again/samples/P0001.cram fresh/samples/P0001.cram");
}

#[test]
fn a_mistaken_overwrite_is_refused_over_the_delivered_folders_and_leaves_nothing_to_undo() {
    let job = project().args(["--keep-going", "--deliver", "dir"]);
    call(&job, "--cram --serial --output fresh --deliver fresh-dir");
    job.sh(&format!(
        "{SPOIL_C}; cp -p reads/B/00000_R1.fq.gz b; truncate -s -8 reads/B/00000_R1.fq.gz"
    ));
    job.run("--cram").assert_refused(&["truncated"]);
    job.sh("cp -r dir before; cp -p b reads/B/00000_R1.fq.gz");
    for mistake in ["--overwrite", "--overwrite --keep-duplicates"] {
        job.run(mistake).assert_refused(&["dir/A", "--cram was true", IN_THE_WAY]);
    }
    job.sh(&format!("set -e; diff -r before dir; {MEND_C}; rm -r reads/A"));
    job.run("--cram").assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv fresh-dir dir");
    assert_eq!(kept(&job), "");
}

#[test]
fn undo_changes_no_delivered_folder_and_the_earlier_command_takes_none_for_its_own() {
    let job = project().args(["--cram", "--keep-going", "--deliver", "dir"]);
    job.sh("sh sheet A");
    job.run("").assert_success();
    job.sh(&format!("{SPOIL_C}; sh sheet A=B C"));
    clear_the_way(&job, "--overwrite", &["A"]);
    job.run("--overwrite").assert_refused(&["truncated"]);
    job.sh("set -e; mv moved/A first; cp -r dir before; logstep undo out; diff -r before dir; sh sheet A");
    clear_the_way(&job, "", &["A"]);
    job.sh("mv first dir/A");
    job.run("").assert_success();
    job.sh("cmp dir/A/A.cram out/samples/A.cram");
}

#[test]
fn undo_keeps_a_sample_that_only_the_undone_run_has_saved() {
    let job = project().args(["--cram", "--keep-going"]);
    job.sh("sh sheet A");
    job.run("").assert_success();
    job.sh(&format!("{SPOIL_C}; sh sheet A B C"));
    job.run("--overwrite").assert_refused(&["truncated"]);
    job.sh("rm -r reads/B; sh sheet A; logstep undo out");
    assert_says(&call(&job, "--cram --output out"), &["the CRAM file of B,"]);
    job.sh("logstep verify out.replaced-*");
}

#[test]
fn undo_in_a_project_that_is_moved_or_copied_changes_no_destination() {
    for destination in ["dir", "../dir"] {
        let job = project();
        let run =
            format!("{CALL} --cram --keep-going --overwrite --output out --deliver {destination}");
        job.sh(&format!(
            "set -e; mkdir here; mv re* sheet* here; cd here; sh sheet A; {run}; rm -r {destination}/A
             {SPOIL_C}; sh sheet A=B C; {run} || cp -r {destination} ../new; cd ..
             cp -a here copy; logstep undo copy/out; diff -r new here/{destination}; diff -r new copy/{destination}
             mv here there; logstep undo there/out; diff -r new there/{destination}"
        ));
    }
}

#[test]
fn undo_leaves_another_jobs_folders_in_place() {
    let job = project().args(["--cram", "--keep-going", "--overwrite", "--deliver", "dir"]);
    job.sh("sh sheet A B");
    job.run("").assert_success();
    job.sh(&format!("{SWAP}; mv dir moved"));
    call(&job, "--cram --overwrite --deliver dir --output other");
    job.sh(&format!("cp -r dir before; {SPOIL_C}; sh sheet A B C"));
    job.run("").assert_refused(&["truncated"]);
    job.sh("logstep undo out && diff -r before dir");
}

#[test]
fn a_second_patient_is_withdrawn_in_place_once_the_state_folder_has_been_deleted() {
    let job = project().args(["--cram"]);
    job.run("").assert_success();
    job.sh("cp -r out before; rm -r reads out.state; sh sheet A B");
    pin(&job, "--reuse out");
    for options in ["", "--overwrite --state elsewhere"] {
        job.run(options).assert_refused(&["is not this job's output"]);
    }
    job.sh("mv out/evidence .");
    job.run("--overwrite").assert_refused(&["is not this job's output"]);
    job.sh("mv evidence out");
    job.run("--overwrite").assert_success();
    job.sh("diff -r before out.replaced-* && cmp before/samples/A.cram out/samples/A.cram");
    assert!(!job.path("out/samples/C.cram").exists());
}

#[test]
fn such_an_output_comes_into_view_though_its_replacement_is_killed_and_replaced() {
    let job = project().args(["--cram", "--overwrite"]);
    job.run("").assert_success();
    job.sh("cp -r out before; rm -r reads out.state; sh sheet A B");
    pin(&job, "--reuse out");
    let first_move = Calls::first("rename", "*.replaced/*");
    assert!(!job.start_faulty(first_move, Fault::Kill, "").wait().status.success());
    assert_says(&call(&job, "--cram --gvcf --overwrite --output out"), &["is kept from"]);
    job.sh("diff -r before out.replaced-*");
}

#[test]
fn a_closed_file_stays_closed_when_two_names_are_swapped() {
    let cases = [
        ("sh sheet A=B B=A C", "B", ""),
        ("sh sheet A=B B=A C", "B", "--serial"),
        ("rm -r reads/B; mv reads/C reads/B; sh sheet A=B B=A", "B", ""),
        ("sh sheet A=B X=A C", "X", ""),
        (SWAP, "B", ""),
        (
            "mv reads old; mkdir reads; cp -r old/A reads/B; cp -r old/B reads/A; mv old/C reads",
            "B",
            "",
        ),
    ];
    for (chore, heir, options) in cases {
        let job = project();
        let call = format!("umask 022; {CALL} --cram --gvcf --output out --overwrite {options}");
        job.sh(&format!("{call} && chmod 600 out/samples/A.*"));
        job.sh(&format!("{chore}; {call}"));
        let open = job.sh("find out/samples -type f -perm -o=r");
        assert!(!open.contains(&format!("/{heir}.")), "the closed file is open: {open}");
        assert_eq!(open.contains("C.cram"), job.path("out/samples/C.cram").exists());
    }
}
