//! Putting the output in place, and replacing an old one: no error passes for an answer, and nothing
//! is deleted that the job has not made.

use rustix::io::Errno;
use tempfile::TempDir;

use crate::harness::{
    Job, Signal,
    file_faults::{Calls, Fault},
    machine, wait_until,
};

const ONE: &str = "--threads 1";
const AGAIN: &str = "--threads 1 --overwrite";
const SERIAL: &str = "--serial --overwrite";
pub const ON_ANOTHER_MACHINE: [&str; 6] =
    ["unshare", "--net", "sh", "-c", r#"ip link set lo up && exec "$@""#, "sh"];

/// Its lines get a `word`. It waits while there is a file `hold-WORD`.
pub fn job(word: &str) -> Job {
    let mut job = Job::new().args(["logstep", "stream", "--input", "in", "--map", ""]);
    job.write("in", "1\n2\n");
    change(&mut job, word);
    job
}

pub fn change(job: &mut Job, word: &str) {
    let map = "echo 0 >>ran; while [ -e hold-WORD ]; do sleep 0.05; done; sed 's/$/ WORD/'";
    job.set("--map", &map.replace("WORD", word));
    job.sh(&format!("sed 's/$/ {word}/' in >expected; rm -f ran"));
}

/// A finished job whose command has been edited since.
pub fn edited_job() -> Job {
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    change(&mut job, "new");
    job
}

fn kill_before_the_rename(job: &Job, options: &str) {
    let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, options).wait();
    job.assert_no_output();
    job.sh("rm ran");
}

#[test]
fn the_old_output_is_not_taken_for_a_new_one_that_cannot_be_listed() {
    let job = edited_job();
    let fault = Fault::Error(Errno::ACCESS);
    let exit = job.start_faulty(Calls::all("opendir", "*.staging"), fault, AGAIN).wait();
    exit.assert_refused(&[".staging", "denied"]);
    job.sh("grep old out/part-*; rm ran");
    job.finish([job.start(ONE)]);
    assert!(job.attempts().is_empty());
}

#[test]
fn a_sealed_folder_that_cannot_be_seen_is_not_discarded() {
    let job = job("old");
    kill_before_the_rename(&job, ONE);
    let fault = Fault::Error(Errno::ACCESS);
    let exit = job.start_faulty(Calls::all("open*", "*.staging"), fault, AGAIN).wait();
    exit.assert_refused(&[".staging", "denied"]);
    job.finish([job.start(AGAIN)]);
    assert!(job.attempts().is_empty());
}

#[test]
fn errors_that_pass_do_not_make_a_finished_job_look_changed() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start(ONE)]);
    let (calls, fault) = (Calls::first("open64", "*/out/part-00000"), Fault::Error(Errno::STALE));
    job.finish([job.start_faulty(calls, fault, AGAIN)]);
    assert!(job.matching_calls() > 1 && job.count("epoch") == 1);

    // Nor does one that keeps a sealed output from its place.
    job.reset();
    job.write("ran", "");
    kill_before_the_rename(&job, ONE);
    let (calls, fault) = (Calls::first("rename", "*.staging"), Fault::Error(Errno::ACCESS));
    job.start_faulty(calls, fault, AGAIN).wait().assert_refused(&["denied"]);
    job.finish([job.start(AGAIN)]);
}

#[test]
fn the_work_is_done_again_if_the_sealed_output_is_deleted_but_not_if_it_was_published() {
    let job = job("old");
    kill_before_the_rename(&job, ONE);
    job.sh("rm -r out.state/out");
    job.finish([job.start(ONE)]);

    // Killed just after the rename, or at the end.
    job.reset();
    let receipt = Calls::first("open64", "*/out/checksums.tsv");
    let _ = job.start_faulty(receipt, Fault::Kill, ONE).wait();
    for _ in 0..2 {
        job.sh("mv out moved");
        job.run(ONE).assert_refused(&["moved or removed"]);
        job.sh("test ! -e out; mv moved out");
        job.finish([job.start(ONE)]);
    }
}

#[test]
fn a_sync_that_finds_the_file_system_read_only_is_no_success() {
    let fault = Fault::Error(Errno::ROFS);
    let job = job("old");
    let exit = job.start_faulty(Calls::all("fsync", "*/log/0000000001"), fault, ONE).wait();
    exit.assert_refused(&["Read-only"]);
    assert!(!exit.stderr.contains("saved phase"), "{}", exit.stderr);

    kill_before_the_rename(&job, ONE);
    let here = job.path("").canonicalize().unwrap();
    let exit = job.start_faulty(Calls::all("fsync", here.to_str().unwrap()), fault, ONE).wait();
    exit.assert_refused(&["Read-only"]);
}

#[test]
fn the_folders_that_are_made_above_the_output_are_synced() {
    for options in ["--state state", "--serial"] {
        let mut job = job("old");
        job.store_in(&job.path("above/below"));
        let syncs = Calls { numbers: 0..=0, ..Calls::all("fsync", "*/above") };
        job.finish([job.start_faulty(syncs, Fault::Kill, options)]);
        assert!(job.matching_calls() > 0, "{options}");
    }
}

#[test]
fn an_input_in_the_old_output_is_refused() {
    let mut job = edited_job();
    job.sh("ln -s out/part-00000 link");
    for (input, options) in [("out/part-00000", AGAIN), ("link", AGAIN), ("link", SERIAL)] {
        job.set("--input", input);
        job.run(options).assert_refused(&[input, "copy it"]);
    }
    job.sh("grep -v new out/part-00000");
}

#[test]
fn so_is_one_that_is_reached_by_another_mount_but_not_a_hard_link() {
    if !machine::have_root() {
        return;
    }
    let mut job = edited_job();
    job.sh("mkdir alias; ln out/part-00000 hard; sed 's/$/ new/' hard >expected");
    job.set("--input", "alias/part-00000");
    let bound = ["unshare", "--mount", "sh", "-c", r#"mount --bind out alias && exec "$@""#, "sh"];
    for options in [AGAIN, SERIAL] {
        job.start_under(&bound, options).wait().assert_refused(&["alias/part-00000", "copy it"]);
    }
    job.set("--input", "hard");
    job.finish([job.start(AGAIN)]);
}

#[test]
fn so_are_targets_in_it() {
    let data = TempDir::new().unwrap();
    let job = job_with_subfolders(&data);
    let contig = format!("$(cut -f1 {}/ref.fa.fai | head -n 1)", data.path().display());
    job.sh(&format!("printf '%s\\t100\\t2000\\n' {contig} >>out/unreliable.bed"));
    job.run("--overwrite --targets out/unreliable.bed").assert_refused(&["unreliable", "copy it"]);
}

#[test]
fn the_remedy_for_an_output_without_its_list_works() {
    let job = job("old");
    job.finish([job.start(ONE)]);
    job.sh("rm out/checksums.tsv");
    job.run(ONE).assert_refused(&["move the folder away, and run the job again with --overwrite"]);
    job.sh("mv out away");
    job.finish([job.start(AGAIN)]);
}

#[test]
fn a_script_in_the_old_output_is_refused() {
    let mut job = job("old").comparing();
    job.set("--map", "echo cat");
    job.run(ONE).assert_success();
    job.set("--map", "sh out/part-00000");
    for options in [AGAIN, SERIAL] {
        job.run(options).assert_refused(&["out/part-00000", "copy it"]);
    }
}

fn job_with_subfolders(data: &TempDir) -> Job {
    let job = Job::call(data.path(), "--patients 1 --genome-size 30k --depth 5").args(["--cram"]);
    job.run(ONE).assert_success();
    job
}

#[test]
fn the_old_output_can_be_reused_in_place() {
    let data = TempDir::new().unwrap();
    let job = job_with_subfolders(&data);
    job.sh("cp -r out first");
    for _ in 0..2 {
        job.run("--overwrite --reuse out --gvcf").assert_success();
        job.sh("logstep verify out && test -s out/samples/P0001.g.vcf.gz");
        job.sh(
            "for it in samples/P0001.cram cohort.vcf.gz; do cmp first/$it out/$it || exit; done",
        );
    }
}

#[test]
fn a_cram_file_in_the_old_output_is_refused() {
    let data = TempDir::new().unwrap();
    let mut job = job_with_subfolders(&data);
    job.sh("mkdir sheets");
    job.write("sheets/again.csv", "patient,sample,lane,cram\nP,P,1,../out/samples/P0001.cram\n");
    job.set("--samples", "sheets/again.csv");
    for options in [AGAIN, SERIAL] {
        job.run(options).assert_refused(&["P0001.cram", "copy it"]);
    }
    job.sh("logstep verify out");
}

#[test]
fn no_link_is_followed_out_of_the_old_output() {
    let data = TempDir::new().unwrap();
    let job = job_with_subfolders(&data);
    let options = "--overwrite --keep-duplicates";
    job.sh("cp -r out first; mv out/samples archive; ln -s $PWD/archive out/samples");
    job.run(options).assert_refused(&["out/samples", "did not write"]);

    job.sh("rm out/samples");
    job.run(options).assert_success();
    // As if the link had been made at the last moment, and the run killed before it cleared up.
    job.sh("rm -r first/samples; ln -s $PWD/archive first/samples
        cp -a first/* out.state/out/*.replaced");
    let exit = job.run("--keep-duplicates");
    exit.assert_success();
    assert!(exit.stderr.contains("samples is left of the old output"), "{}", exit.stderr);
    job.sh("test -s archive/P0001.cram && test ! -e out.state/out/*.replaced/cohort.vcf.gz");
}

#[test]
fn a_file_that_is_put_in_the_old_output_during_the_run_stays_there() {
    for options in [AGAIN, SERIAL] {
        let job = edited_job();
        job.write("hold-new", "");
        let host = job.start(options);
        wait_until("it maps", || job.path("ran").exists());
        job.sh("echo mine >out/.RData; rm hold-new");
        host.wait().assert_refused(&["out/.RData"]);
        job.sh("mv out/.RData .; rm ran");
        job.finish([job.start(options)]);
        assert_eq!(job.attempts().is_empty(), options == AGAIN);
    }
}

#[test]
fn a_serial_run_whose_renames_fail_keeps_an_output() {
    let job = edited_job();
    let first = Calls::first("rename", "*/out");
    job.finish([job.start_faulty(first, Fault::ErrorAfterwards(Errno::NOENT), SERIAL)]);

    let later = Calls { numbers: 2..=9, ..Calls::all("rename", "*") };
    let exit = job.start_faulty(later, Fault::Error(Errno::IO), SERIAL).wait();
    exit.assert_refused(&["the old output is kept in"]);
    job.sh("logstep verify out.replaced-*");
}

#[test]
fn a_trash_of_an_earlier_job_is_in_nobodys_way() {
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    let options = format!("{AGAIN} --state {}/state", elsewhere.path().display());
    let mut job = job("old");
    for _ in 0..2 {
        for word in ["old", "new"] {
            change(&mut job, word);
            job.finish([job.start(&options)]);
        }
        job.sh(&format!("rm -r out {}/state", elsewhere.path().display()));
    }
}

#[test]
fn a_job_that_runs_on_another_machine_is_not_overwritten() {
    a_running_job_outlasts_a_command_with_another("--map", "--overwrite");
}

#[test]
fn nor_is_it_taken_over_by_a_changed_command_that_could_resume_it() {
    a_running_job_outlasts_a_command_with_another("--reduce", "");
    a_running_job_outlasts_a_command_with_another("--map", "");
}

#[test]
fn nor_by_one_with_other_inputs_or_an_edited_shared_file() {
    a_running_job_outlasts(|job| job.set("--input", "other"), "");
    a_running_job_outlasts(|job| job.set("--share", "other"), "");
    a_running_job_outlasts(|job| drop(job.sh("echo : >>table")), "");
}

fn a_running_job_outlasts_a_command_with_another(option: &str, overwrite: &str) {
    a_running_job_outlasts(|job| job.set(option, "sed s/^/new/"), overwrite);
}

fn a_running_job_outlasts(change: impl FnOnce(&mut Job), overwrite: &str) {
    if !crate::harness::machine::have_root() {
        return;
    }
    let mut job = job("old").args(["--reduce", "bash reduce.sh", "--share", "table"]);
    job.sh(
        "echo cat >reduce.sh; echo 1 >table; echo 3 >other; mkdir kept; cp -p reduce.sh table kept",
    );
    job.write("hold-old", "");
    let running = job.start(ONE);
    wait_until("it maps", || job.path("ran").exists());
    change(&mut job);
    let mut second =
        job.start_under(&ON_ANOTHER_MACHINE, &format!("{overwrite} --suspect-after 2m"));
    // If it sees the heartbeat move before it plans, it waits for the job instead.
    wait_until("it gives way", || {
        assert_eq!(job.count("epoch"), 1, "it has taken over");
        second.has_exited() || second.stderr().contains("hold this job")
    });
    second.signal_all(Signal::KILL);
    job.sh(
        "for it in reduce.sh table; do cmp -s kept/$it $it || cp -p kept/$it .; done; rm hold-old",
    );
    job.finish([running]);
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn a_run_that_is_paused_as_it_buries_the_old_output_puts_back_another_jobs() {
    let mut job = edited_job();
    job.write("hold", "");
    let paused = job.start_faulty(Calls::first("rename", "*/out"), Fault::Hold, AGAIN);
    wait_until("it is about to rename", || job.matching_calls() > 0);
    job.sh("mv out out.old");
    change(&mut job, "rival");
    job.finish([job.start("--threads 1 --state rival.state")]);
    job.sh("rm hold");
    paused.wait().assert_refused(&["out exists and is not this job's output"]);
    job.assert_answer();

    job.sh("mv out rival");
    change(&mut job, "new");
    job.finish([job.start(ONE)]);
    assert!(job.attempts().is_empty());
}

#[test]
fn an_old_output_that_is_restored_with_its_state_folder_is_named_and_costs_no_work() {
    let mut job = job("old");
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    let state = elsewhere.path().join("state").display().to_string();
    let options = format!("{AGAIN} --state {state}");
    job.finish([job.start(&options)]);
    job.sh(&format!("mkdir backup; cp -a out {state} backup"));
    change(&mut job, "new");
    job.finish([job.start(&options)]);
    job.sh(&format!("rm -r out {state}; cp -a backup/out .; cp -a backup/state {state}"));
    change(&mut job, "newer");
    job.run(&options).assert_refused(&["out has been put back", "move it elsewhere"]);
    job.sh("mv out restored; rm ran");
    job.finish([job.start(&options)]);
    assert!(job.attempts().is_empty());
}

#[test]
fn a_sealed_output_is_not_published_if_a_file_of_its_command_has_changed_meanwhile() {
    let mut job = job("old").comparing();
    job.set("--map", r#"echo 0 >>ran; sed "s/$/ $(cat table)/""#);
    job.write("table", "old");
    kill_before_the_rename(&job, ONE);
    job.write("table", "new");
    job.run(ONE).assert_refused(&["has changed", "table"]);
    job.assert_no_output();
    job.sh("sed -i s/old/new/ expected");
    job.finish([job.start(AGAIN)]);
}

#[test]
fn the_word_on_which_a_sealed_job_is_published_serves_a_host_that_comes_after_that() {
    let mut job = job("old").comparing();
    job.set("--map", "echo 0 >>ran; . ./start; sed 's/$/ old/'");
    job.write("start", "");
    kill_before_the_rename(&job, ONE);
    job.write("start", "K=1\n");
    job.run(ONE).assert_refused(&["start was", "--assume-unchanged"]);
    for _ in 0..2 {
        job.finish([job.start(&format!("{ONE} --assume-unchanged start"))]);
    }
    job.write("start", "K=2\n");
    job.run(ONE).assert_refused(&["start was"]);
}

#[test]
fn one_failed_look_at_a_folder_that_another_host_has_made_does_not_end_an_overwrite() {
    let job = job("same");
    job.finish([job.start(ONE)]);
    let list = Job::loopback_hosts(2);
    let options = [0, 1].map(|it| format!("--overwrite --start-wait 5m {list} --host-index {it}"));
    let first = job.start(&options[0]);
    wait_until("it is made", || !job.sh("ls -d out.state/reruns/again-* || true").is_empty());
    let look = Calls::first("statx", "*/reruns/again-+([0-9a-f])");
    job.finish([job.start_faulty(look, Fault::Error(Errno::STALE), &options[1]), first]);
    assert!(job.matching_calls() > 0);
}

#[test]
fn an_overwrite_in_a_copy_of_a_sealed_project_publishes_nothing_in_the_original() {
    let job = job("old");
    kill_before_the_rename(&job, ONE);
    let said = job.sh("set -e; mkdir copy; cp -a in out.state copy; cd copy
         logstep stream --input in --map cat --output out --overwrite
         cat out/part-* | cmp - in
         rm -r out out.state; cp -a ../out.state .
         ! logstep stream --input in --map cat --output other --state out.state --overwrite 2>&1");
    job.assert_no_output();
    assert!(said.contains("is a copy"), "{said}");
    job.finish([job.start(ONE)]);
}

#[test]
fn but_a_link_to_the_project_is_no_copy() {
    let job = job("old");
    kill_before_the_rename(&job, ONE);
    job.sh("ln -s . alias; logstep stream --input in --map cat --output $PWD/alias/out --overwrite
            cat out/part-* | cmp - in");
}

#[test]
fn an_output_in_another_mount_of_the_state_folder_is_refused() {
    if !machine::have_root() {
        return;
    }
    let said = job("old")
        .sh("mkdir real alias; ! unshare --mount sh -c 'mount --bind real alias &&
         logstep stream --input in --state real/state --output alias/state/scratch' 2>&1");
    assert!(said.contains("lies inside the state folder"), "{said}");
}

#[test]
fn a_rerun_writes_the_report_for_which_the_disk_had_no_room() {
    for name in ["report.json", "provenance.json"] {
        let (job, drafts) = (job("old"), format!("*/{name}.*"));
        let drafts = Calls::all("fsync", &drafts);
        job.finish([job.start_faulty(drafts, Fault::Error(Errno::NOSPC), "--threads 1")]);
        job.finish([job.start("--threads 1")]);
        assert!(job.state().join(name).exists(), "there is no {name}");
    }
}
