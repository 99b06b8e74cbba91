//! `call --deliver`: each sample's folder appears whole as soon as that sample is done, and is final.

use rustix::io::Errno;

use crate::harness::{
    Host, Job, Signal,
    file_faults::{Calls, Fault},
    machine, wait_until,
};
use crate::{
    pinning::{GONE, pin},
    views,
};

const CALL: &str = "logstep call --reference ref.fa --samples sheet.csv --cram --gvcf";

const SPOIL: &str =
    "cp -p reads/P0002/00000_R2.fq.gz whole; truncate -s -8 reads/P0002/00000_R2.fq.gz";
const MEND: &str = "cp -p whole reads/P0002/00000_R2.fq.gz";
pub const MAKE_P0001_A_MAN: &str = "sed -i '1s/$/,sex/;1!s/$/,NA/;/P0001/s/NA$/XY/' sheet.csv";

/// A campaign that delivers to `dir`.
pub fn campaign_of(simulate_options: &str) -> Job {
    let job = Job::new().args(CALL.split(' ')).args(["--deliver", "dir"]);
    job.sh(&format!(
        "logstep simulate --output . {simulate_options} && sed -i s/chr3/chrX/ ref.fa &&
         logstep index ref.fa && cp samples.csv sheet.csv"
    ));
    job
}

fn campaign() -> Job {
    campaign_of("--patients 3 --genome-size 30k --depth 12 --task-pairs 700")
}

/// Has a serial run from scratch put what is expected in `fresh` and `fresh-dir`.
pub fn run_afresh(job: &Job) {
    job.sh(&format!("rm -rf fresh fresh-dir; {CALL} --serial --output fresh --deliver fresh-dir"));
}

/// Checks the output and every folder, and that nothing is left of the work.
#[track_caller]
pub fn assert_as_fresh(job: &Job) {
    job.sh("set -e; diff -r -x evidence -x checksums.tsv fresh out; logstep verify out
            diff -r -x evidence -x checksums.tsv fresh-dir dir/; logstep verify dir");
}

#[track_caller]
fn assert_nothing_is_copied(job: &Job) {
    job.sh("set -e; for file in dir/*/P*; do test $file -ef out/samples/${file##*/}; done");
}

/// What a refusal says of the folders that are in a delivery's way.
pub const IN_THE_WAY: &str = "A delivered folder is never replaced: move it elsewhere";

/// Checks that a run with these `options` is refused over just these `samples`' folders in `dir`, and changes none.
/// Then it moves them to `moved`, as the refusal asks.
#[track_caller]
pub fn clear_the_way(job: &Job, options: &str, samples: &[&str]) {
    let (before, exit) = (facts(job, "dir"), job.run(options));
    exit.assert_refused(&["--deliver finds other folders in its way", IN_THE_WAY]);
    assert_eq!(facts(job, "dir"), before);
    let problems = exit.stderr.split("in its way:").nth(1).unwrap().lines();
    let problems = Vec::from_iter(problems.filter(|it| it.starts_with("  ")));
    assert_eq!(problems.len(), samples.len(), "{}", exit.stderr);
    for (problem, sample) in problems.iter().zip(samples) {
        assert!(problem.contains(&format!("dir/{sample}")), "{}", exit.stderr);
        job.sh(&format!("mkdir -p moved; rm -rf moved/{sample}; mv dir/{sample} moved"));
    }
}

/// All that shows whether the files below a folder have been touched.
fn facts(job: &Job, folder: &str) -> String {
    job.sh(&format!("find {folder}/ -type f -printf '%p %i %s %T@\\n' | sort"))
}

#[test]
fn a_folder_that_is_taken_away_does_not_come_again_though_its_host_is_lost_before_it_can_say_so() {
    let job = campaign();
    let list = Job::loopback_hosts(3);
    let start = |index| {
        let options = format!("{list} --host-index {index} --nodes 1 --threads 1 --start-wait 5m");
        // That is the first call after a folder's rename.
        let sync = Calls::first("open64", "*dir/P*/checksums.tsv");
        job.start_faulty(sync, Fault::Hold, &options)
    };
    job.write("hold", "");
    let hosts = Vec::from_iter((0..3).map(start));
    wait_until("a folder appears", || job.matching_calls() > 0);
    // Whichever has renamed it, it is lost, and so is the leader's memory.
    hosts.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.sh("mkdir taken; mv dir/P* taken");
    hosts.iter().flat_map(|host| host.nodes()).for_each(|node| node.signal(Signal::KILL));
    hosts.iter().for_each(|host| host.signal(Signal::CONT));
    hosts.into_iter().for_each(|host| host.wait().assert_success());
    assert_eq!(job.sh("(ls -A taken; ls -A dir) | sort"), "P0001\nP0002\nP0003\n");
}

/// Starts a host, and moves the first folders to `taken` just after their rename.
fn take_folders_as_they_appear(job: &Job) -> Host {
    job.write("hold", "");
    let after_rename = Calls::all("open64", "*dir/P*/checksums.tsv");
    let host = job.start_faulty(after_rename, Fault::Hold, "--nodes 1 --threads 1");
    wait_until("a folder appears", || job.matching_calls() > 0);
    job.sh("mkdir taken; mv dir/P* taken");
    host
}

#[test]
fn nor_does_it_come_again_after_the_loss_of_all_hosts_unless_it_is_asked_for() {
    for (options, folder, comes_again) in
        [("", "dir", false), ("--overwrite", "dir", true), ("", "other", true)]
    {
        let mut job = campaign();
        take_folders_as_they_appear(&job).kill();
        job.sh("rm hold");
        job.set("--deliver", folder);
        let exit = job.run(options);
        exit.assert_success();
        assert_eq!(exit.stderr.contains("Only --overwrite delivers it again"), !comes_again);
        let folders =
            if comes_again { format!("ls -A {folder}") } else { "ls -A taken; ls -A dir".into() };
        assert_eq!(job.sh(&format!("({folders}) | sort")), "P0001\nP0002\nP0003\n");
        assert_eq!(job.sh("find . -name '*.stub'"), "");
    }
}

#[test]
fn nor_does_it_if_its_work_is_lost_and_the_launch_that_finds_that_is_killed() {
    for options in ["", "--each x=true"] {
        let job = campaign().args(options.split_whitespace());
        let kill_at = |name, path| {
            let exit = job.start_faulty(Calls::all(name, path), Fault::Kill, "--threads 1").wait();
            assert_eq!(exit.status.code(), None, "{}", exit.stderr);
        };
        kill_at("*", "*.staging/cohort*");
        job.sh(
            "mkdir taken; mv dir/P* taken; test -d taken/P0003; rm -r out.state/runs out.state/out",
        );
        kill_at("pread64", "*.fq.gz");
        job.run("").assert_success();
        assert_eq!(job.sh("ls -A dir"), "", "{options}");
    }
}

#[test]
fn nor_does_it_if_a_call_fails_by_which_the_resume_finds_that_it_has_left() {
    for (name, path) in [("fsync", "*/dir"), ("fsync", "*.closed"), ("*", "*.closed/*.stub")] {
        let job = campaign();
        take_folders_as_they_appear(&job).kill();
        job.sh("rm hold");
        let calls = Calls { name, path, numbers: 1..=2 };
        job.start_faulty(calls, Fault::Error(Errno::IO), "").wait().assert_success();
        assert_eq!(job.sh("(ls -A taken; ls -A dir) | sort"), "P0001\nP0002\nP0003\n", "{path}");
    }
}

#[test]
fn a_folder_that_is_taken_away_as_it_appears_is_still_the_jobs_once_it_is_put_back() {
    let job = campaign();
    let host = take_folders_as_they_appear(&job);
    job.sh("rm hold");
    host.wait().assert_success();
    job.sh("mv taken/* dir");
    job.run("").assert_success();
}

#[test]
fn the_hidden_folder_that_planning_has_left_is_gone_by_the_end() {
    let job = campaign();
    let removal = Calls::first("rmdir", "*/.deliver.logstep-+([0-9a-f])");
    let host = job.start_faulty(removal, Fault::Error(Errno::NOTEMPTY), "--nodes 1");
    host.wait().assert_success();
    assert!(job.matching_calls() > 0);
    assert_eq!(job.sh("ls -A dir"), "P0001\nP0002\nP0003\n");
}

#[test]
fn a_bad_sample_holds_back_nobody_and_no_file_is_copied_or_touched_again() {
    let job = campaign();
    job.sh(SPOIL);
    job.run("--nodes 2 --threads 1 --keep-going").assert_refused(&["truncated"]);
    assert_eq!(job.sh("ls -A dir"), "P0001\nP0003\n");
    let delivered = facts(&job, "dir/P0003");

    job.sh(&format!("{MEND}; sleep 1; (head -1 samples.csv; sed 1d samples.csv | tac) >sheet.csv"));
    run_afresh(&job);
    job.run("--nodes 2 --threads 1").assert_success();
    assert_as_fresh(&job);
    assert_eq!(facts(&job, "dir/P0003"), delivered);
    assert_nothing_is_copied(&job);
    assert!(!job.state().join("out").exists());

    let names = job.sh("ls dir/P0001").replace('\n', " ");
    assert_eq!(
        names,
        "P0001.cram P0001.cram.crai P0001.g.vcf.gz P0001.g.vcf.gz.tbi checksums.tsv evidence qc.tsv "
    );
    let own = job.sh("cat dir/P0001/qc.tsv");
    assert_eq!(own, job.sh("grep -e ^sample -e ^P0001 out/qc.tsv | cut -f 1-6,9,11-19"));
    assert!(["ts_tv", "het_hom", "contamination"].iter().all(|it| !own.contains(it)), "{own}");
}

#[test]
fn files_of_several_waves_are_joined_and_read_once_or_copied_to_another_file_system() {
    let job = campaign_of("--patients 1 --genome-size 4M --depth 30");
    run_afresh(&job);
    let options = "--nodes 2 --threads 1 --memory 16MiB";
    job.run(options).assert_success();
    assert_as_fresh(&job);
    assert!(job.reported("phases") > 3.0);
    job.sh("test dir/P0001/P0001.cram -ef out/samples/P0001.cram && rm -r dir");

    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    job.sh(&format!("ln -s {} dir", elsewhere.path().display()));
    job.reset();
    job.run(options).assert_success();
    assert_as_fresh(&job);
    job.sh("test ! dir/P0001/P0001.cram -nt dir/P0001/P0001.cram.crai && rm -r dir/* out");
    job.run("--serial --reuse fresh").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn a_folder_of_other_inputs_or_settings_is_refused_at_the_start_until_it_is_moved() {
    let job = campaign();
    job.run("--nodes 1").assert_success();
    let untouched = facts(&job, "dir/P0003");
    let edit_a_cram = "printf edit | dd of=dir/P0001/P0001.cram bs=1 seek=900 conv=notrunc";
    let edits = [
        (MAKE_P0001_A_MAN, "P0001", "was made from other inputs or settings: its sex was NA"),
        ("cp reads/P0003/00000_* reads/P0002", "P0002", "was made from other inputs"),
        ("rm dir/P0001/P0001.g.vcf.gz", "P0001", "P0001.g.vcf.gz is damaged"),
        (edit_a_cram, "P0001", "has been edited"),
    ];
    for (edit, sample, refusal) in edits {
        job.reset();
        job.sh(edit);
        for options in ["--nodes 1", "--serial", "--dry-run", "--serial --overwrite"] {
            job.run(options).assert_refused(&[refusal, IN_THE_WAY]);
        }
        clear_the_way(&job, "--nodes 2 --overwrite", &[sample]);
        assert_eq!(job.count("epoch"), 0);
        job.run("--nodes 2").assert_success();
        run_afresh(&job);
        assert_as_fresh(&job);
    }
    assert_eq!(facts(&job, "dir/P0003"), untouched);
}

#[test]
fn overwrite_deletes_nothing_of_the_users_and_no_input() {
    let job = campaign();
    job.sh("mkdir -p dir/P0001 dir/P0002; touch dir/P0002/mine");
    job.run("--nodes 1 --overwrite").assert_refused(&["dir/P0002 exists", "move it"]);
    job.sh("rm dir/P0002/mine");
    job.run("--nodes 1").assert_success();

    job.sh(&format!("{MAKE_P0001_A_MAN}; touch dir/P0001/mine"));
    clear_the_way(&job, "--nodes 1 --overwrite", &["P0001"]);
    job.sh("test -e moved/P0001/mine");
    job.reset();
    job.write("sheet.csv", "patient,sample,lane,cram\nP0002,P0002,other,dir/P0002/P0002.cram\n");
    clear_the_way(&job, "--nodes 1 --overwrite", &["P0002"]);
}

#[test]
fn edits_of_the_sheet_deliver_what_has_changed_and_leave_a_dropped_sample() {
    let job = campaign();
    job.sh(SPOIL);
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    let dropped = facts(&job, "dir/P0003");
    job.sh(&format!("{MEND}; {MAKE_P0001_A_MAN}"));
    job.run("--nodes 1").assert_refused(&["dir/P0001", "its sex", IN_THE_WAY]);

    job.sh("sed -i /P0003/d sheet.csv");
    clear_the_way(&job, "--nodes 2 --overwrite", &["P0001"]);
    let exit = job.run("--nodes 2 --overwrite");
    exit.assert_success();
    assert!(exit.stderr.contains("left as they are: P0003"), "{}", exit.stderr);
    assert_eq!((facts(&job, "dir/P0003"), job.reported("tasks_run")), (dropped, 1.0));
    job.sh("rm -r dir/P0003");
    run_afresh(&job);
    assert_as_fresh(&job);
}

#[test]
fn a_row_may_be_dropped_above_a_delivered_sample_whose_reads_are_gone() {
    let job = campaign();
    job.sh(SPOIL);
    job.run("--nodes 2 --keep-going").assert_refused(&["P0002"]);
    job.sh("sed -i /P0002/d sheet.csv");
    run_afresh(&job);
    job.sh("rm -r reads/P0003");
    job.run("--nodes 2 --overwrite").assert_success();
    job.run("--nodes 2").assert_refused(&GONE);
    pin(&job, "--reuse dir");
    job.run("--nodes 2").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn overwrite_may_be_added_once_a_delivered_samples_input_cram_is_gone() {
    let job = campaign();
    job.sh(&format!(
        "set -e; {CALL} --serial --output old; cp old/samples/P000[12].cram .; truncate -s -99 P0002.cram
         printf 'patient,sample,lane,cram\\na,a,1,P0001.cram\\nb,b,1,P0002.cram\\n' >sheet.csv"
    ));
    job.run("--nodes 2 --keep-going").assert_refused(&["P0002"]);
    job.sh("test -d dir/a && rm P0001.cram && cp old/samples/P0002.cram .");
    job.run("--nodes 2 --overwrite").assert_success();
    job.run("--nodes 2").assert_refused(&GONE);
    pin(&job, "--reuse dir");
    job.run("--nodes 2").assert_success();
    job.sh("test dir/a/a.cram -ef out/samples/a.cram && logstep verify out");
}

#[test]
fn a_folder_that_is_taken_away_or_edited_spoils_no_output_and_comes_back_only_on_request() {
    let job = campaign();
    run_afresh(&job);
    job.sh(SPOIL);
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    job.sh(&format!(
        "{MEND}; rm -r dir/P0001; printf edit | dd of=dir/P0003/P0003.cram bs=1 seek=900 conv=notrunc"
    ));
    for _ in ["unfinished", "finished"] {
        let exit = job.run("--nodes 2");
        exit.assert_success();
        assert!(exit.stderr.contains("delivers them again: P0001"), "{}", exit.stderr);
        job.sh("diff -r fresh/samples out/samples && test ! -e dir/P0001 && ! logstep verify dir");
    }
    job.sh("rm -r reads; cp out/samples.csv sheet.csv");
    clear_the_way(&job, "--nodes 2 --overwrite", &["P0003"]);
    job.run("--nodes 2 --overwrite").assert_success();
    assert_as_fresh(&job);
    assert_nothing_is_copied(&job);
}

#[test]
fn deliver_may_be_added_to_an_unfinished_job_or_a_finished_one() {
    let job = campaign();
    run_afresh(&job);
    job.sh(&format!("{SPOIL}; ! {CALL} --output out --threads 1 --keep-going && {MEND}"));
    job.run("--nodes 1").assert_success();
    assert_as_fresh(&job);
    assert_eq!(job.reported("tasks_run"), 1.0);

    job.sh(&format!("rm -r dir out out.state; {CALL} --output out --nodes 1 && rm -r reads"));
    pin(&job, "--reuse out");
    job.run("--nodes 1").assert_refused(&["--deliver", "--overwrite"]);
    job.run("--nodes 1 --overwrite").assert_success();
    assert_as_fresh(&job);
    job.sh(&format!("{CALL} --output out --deliver other 2>&1 | grep 'other/P0001 is missing'"));
}

#[test]
fn reuse_takes_a_folder_or_all_of_them_and_what_is_reused_is_delivered() {
    let job = campaign();
    run_afresh(&job);
    job.sh("rm -r reads/P0001");
    pin(&job, "--reuse fresh-dir/P0001");
    for options in [
        "--nodes 2 --reuse fresh-dir/P0001",
        "--serial --reuse fresh-dir",
        "--nodes 1 --reuse fresh-dir",
    ] {
        job.run(options).assert_success();
        assert_as_fresh(&job);
        job.sh(&format!(
            "test dir/P0001/P0001.cram -ef fresh/samples/P0001.cram && rm -rf reads &&
             cp out/samples.csv sheet.csv && {CALL} --reuse dir --serial --output again && rm -r dir again"
        ));
        job.reset();
    }
}

#[test]
fn a_job_that_reuses_its_own_destination_resumes() {
    let job = campaign().args(["--reuse", "dir"]);
    run_afresh(&job);
    job.sh(&format!("{SPOIL}; mkdir dir; cp -a fresh-dir/P0001 dir; rm -r reads/P0001"));
    pin(&job, "--reuse dir");
    let reused = facts(&job, "dir/P0001");
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND}; test -e dir/P0003"));
    for _ in ["unfinished", "finished"] {
        job.run("--nodes 1").assert_success();
    }
    assert_as_fresh(&job);
    assert_eq!((facts(&job, "dir/P0001"), job.reported("tasks_run")), (reused, 1.0));

    // Nor is a folder an input that it delivers in the place of one that was moved.
    job.reset();
    job.sh("cp reads/P0003/00000_* reads/P0002; rm -r fresh fresh-dir/P0002");
    job.sh(&format!("{CALL} --serial --reuse fresh-dir --output fresh --deliver fresh-dir"));
    clear_the_way(&job, "--nodes 1 --overwrite", &["P0002"]);
    for options in ["--nodes 1 --overwrite", "--nodes 1"] {
        job.run(options).assert_success();
    }

    job.sh("rm -r out reads");
    pin(&job, "--reuse dir");
    job.run("--nodes 1 --overwrite").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn a_run_that_wakes_before_a_rename_publishes_no_folder() {
    if !machine::have_root() {
        return;
    }
    for is_taken_away in [true, false] {
        let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
        let rename = Calls::first("rename", "*.outbox/*");
        let paused = job.start_faulty(rename, Fault::Stop, "--nodes 1 --overwrite");
        wait_until("it is about to rename", || job.matching_calls() > 0);
        job.sh(MAKE_P0001_A_MAN);
        machine::move_out_of_reach();
        job.run("--nodes 1 --overwrite --suspect-after 1s").assert_success();
        run_afresh(&job);
        assert_as_fresh(&job);
        if is_taken_away {
            job.sh("rm -r dir/P0001");
        }
        let before = facts(&job, "dir");
        paused.signal_all(Signal::CONT);
        assert_ne!(paused.wait().status.code(), Some(101));
        assert_eq!(facts(&job, "dir"), before);
    }
}

#[test]
fn a_destination_or_a_name_that_cannot_work_is_refused() {
    let mut job = campaign();
    for (destination, refusal) in
        [("out/dir", "lies in the output"), ("out.state/dir", "lies in the state")]
    {
        job.set("--deliver", destination);
        job.run("--nodes 1").assert_refused(&[refusal]);
    }
    job.set("--deliver", ".");
    for (name, refusal) in [("out", "where the output lies"), ("..", "cannot name a folder")] {
        job.sh(&format!("sed s/,P0001,/,{name},/ samples.csv >sheet.csv"));
        job.run("--nodes 1").assert_refused(&[refusal]);
    }
    job.sh("sed 's/,P0001,/,.a b*é,/' samples.csv >sheet.csv");
    job.run("--nodes 1").assert_success();
    job.sh("logstep verify '.a b*é'");
}

#[test]
fn the_status_and_the_report_of_an_unfinished_job_show_each_sample_with_its_warnings() {
    let job = campaign();
    job.sh(&format!("{SPOIL}; for file in reads/P0003/*; do gzip </dev/null >$file; done"));
    let states = || {
        let samples = job.status()["samples"].as_array().unwrap().clone();
        Vec::from_iter(
            samples.iter().map(|it| format!("{} {} {}", it["sample"], it["state"], it["warnings"])),
        )
    };
    let expected = |done: &str, second: &str| {
        [
            format!(r#""P0001" "{done}" []"#),
            format!(r#""P0002" "{second}" []"#),
            format!(r#""P0003" "{done}" ["no_reads: its files hold no reads"]"#),
        ]
    };
    job.sh(&format!("! {CALL} --output out --threads 1 --keep-going"));
    assert_eq!(states(), expected("done", "failed"));
    job.run("--threads 1 --keep-going").assert_refused(&["truncated"]);
    assert_eq!(states(), expected("delivered", "failed"));
    job.sh("logstep status out | grep 'P0003.*delivered.*no reads' &&
            grep 'P0003.*delivered.*no reads' out.state/report.html && grep 'P0002.*>failed' out.state/report.html");
    job.sh(MEND);
    job.run("--threads 1").assert_success();
    assert_eq!(states(), expected("delivered", "delivered"));
}

#[test]
fn a_reused_sample_whose_cram_is_damaged_or_gone_holds_back_nobody() {
    let job = campaign().args(["--reuse", "fresh"]);
    run_afresh(&job);
    job.sh("printf edit | dd of=fresh/samples/P0001.cram bs=1 seek=900 conv=notrunc; rm fresh/samples/P0002.cram");
    job.run("--nodes 2 --keep-going").assert_refused(&["P0001.cram is damaged", "P0002.cram"]);
    assert_eq!(job.sh("ls dir"), "P0003\n");
}

#[test]
fn a_folder_that_is_all_there_is_of_a_sample_is_moved_and_reused_for_other_settings() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    job.sh(&format!(
        "{CALL} --serial --output old --deliver dir && rm -r old && {MAKE_P0001_A_MAN}"
    ));
    run_afresh(&job);
    job.sh("rm -r reads");
    pin(&job, "--reuse dir");
    clear_the_way(&job, "--nodes 1 --overwrite --reuse dir", &["P0001"]);
    job.run("--nodes 1 --reuse moved").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn the_folders_that_an_earlier_release_has_replaced_are_named_and_left_alone() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    job.sh(&format!("{CALL} --serial --output old --deliver given; {}", SPOIL.replace("2/", "1/")));
    job.run("--nodes 1").assert_refused(&["truncated"]);
    let places = ["dir/_replaced/1-0-0", "out.state/out/1-0-0.outbox/0-0.grave"];
    for place in places {
        job.sh(&format!("mkdir -p {place}; cp -r given/P0001 {place}"));
    }
    job.sh(&MEND.replace("2/", "1/"));
    let exit = job.run("--nodes 1");
    exit.assert_success();
    for words in ["rm -r dir/_replaced", "0-0.grave has a delivered folder"] {
        assert!(exit.stderr.contains(words), "{}", exit.stderr);
    }
    job.sh("set -e; diff -r given dir/_replaced/*; diff -r given out.state/out/*/*.grave");
    job.sh("logstep verify dir");
}

#[test]
fn two_jobs_share_a_destination_and_neither_replaces_a_folder_of_the_other() {
    let job = campaign();
    run_afresh(&job);
    let first = job.start("--nodes 1");
    job.sh(&format!("{CALL} --output twin --deliver dir --nodes 1"));
    first.wait().assert_success();
    assert_as_fresh(&job);

    let other = CALL.replace("sheet.csv", "other.csv --output other --deliver dir --overwrite");
    job.sh(&format!(
        "set -e; sed '/^P000[23]/d;s#reads/P0001#reads/P0002#g' sheet.csv >other.csv
         {other} 2>&1 | grep 'dir/P0001 was made from other inputs'; rm -r dir/P0001; {other}"
    ));
    clear_the_way(&job, "--nodes 1", &["P0001"]);
    job.run("--nodes 1 --overwrite").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn a_folder_that_appears_while_the_job_runs_is_not_replaced() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    job.sh(&format!("{CALL} --serial --output old --deliver given --keep-duplicates; touch hold"));
    let list = Calls::first("open64", "*.outbox/*/checksums.tsv");
    let host = job.start_faulty(list, Fault::Hold, "--nodes 1 --overwrite");
    wait_until("the folder is being packed", || job.matching_calls() > 0);
    job.sh("cp -a given/P0001 dir && rm hold");
    host.wait().assert_refused(&["dir/P0001 was made from other inputs", IN_THE_WAY]);
    job.sh("diff -r given dir && rm -r dir/P0001");
    run_afresh(&job);
    job.run("--nodes 1").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn a_destination_of_another_group_gets_copies_that_the_group_can_read() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    for options in ["--serial", "--nodes 1"].into_iter().filter(|_| machine::have_root()) {
        job.sh(&format!(
            "rm -rf dir out; mkdir -m 2770 dir; chgrp 12345 dir; umask 007; {CALL} --output out --deliver dir {options}"
        ));
        assert_eq!(job.sh("find dir ! -gid 12345 -o ! -perm -040; find out -gid 12345"), "");
    }
}

#[test]
fn folders_go_to_the_destination_that_most_hosts_see() {
    if !machine::have_root() {
        return;
    }
    let job = campaign();
    run_afresh(&job);
    job.sh("mkdir dir");
    let options = format!("{} --threads 1", Job::loopback_hosts(3));
    let blind = ["unshare", "-m", "sh", "-c", "mount -t tmpfs none dir && exec \"$@\"", "sh"];
    let hosts = [&blind[..], &[], &[]].into_iter().enumerate();
    let hosts = Vec::from_iter(
        hosts.map(|(at, it)| job.start_under(it, &format!("{options} --host-index {at}"))),
    );
    hosts.into_iter().rev().take(2).for_each(|host| host.wait().assert_success());
    assert_as_fresh(&job);
}

/// Deliveries wait for the look of the host that has other mounts, and the failure must wait for them.
#[test]
fn a_bad_sample_holds_back_nobody_though_a_host_lacks_a_mount_of_the_inputs() {
    if !machine::have_root() {
        return;
    }
    let job = campaign();
    job.sh(&format!(
        "set -e; {SPOIL}; echo patient,sample,lane,fastq_1,fastq_2 >sheet.csv
         for it in P0001 P0002 P0003; do
             echo \"$it,$it,1,reads/$it/*/*_R1.fq.gz,reads/$it/*/*_R2.fq.gz\" >>sheet.csv
             (cd reads/$it; mkdir a b; mv 00000_* a; mv *.gz b)
         done"
    ));
    for host in views::start(&job, 3, (&[0], "reads/P0003/b"), "--keep-going") {
        host.wait().assert_refused(&["P0002", "truncated"]);
    }
    assert_eq!(job.sh("ls dir"), "P0001\nP0003\n");
}

#[test]
fn the_output_copies_a_delivered_file_that_may_no_longer_be_linked() {
    let job = campaign();
    run_afresh(&job);
    let refused = Fault::Error(rustix::io::Errno::PERM);
    job.start_faulty(Calls::all("linkat", "*.staging/*"), refused, "--nodes 1")
        .wait()
        .assert_success();
    assert!(job.matching_calls() > 0);
    assert_as_fresh(&job);
}

#[test]
fn a_folder_is_in_the_way_if_the_same_files_are_paired_otherwise_but_not_if_they_are_touched() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    let call = CALL.replace("--cram", "--output out --deliver dir --nodes 1 --overwrite");
    job.write(
        "sheet.csv",
        "patient,sample,lane,fastq_1,fastq_2\nP0001,P0001,1,reads/P0001/*.gz,\n",
    );
    job.sh(&format!(
        "set -e; {call}; cp samples.csv sheet.csv; {call} 2>&1 | grep '{IN_THE_WAY}'
         rm -r dir/P0001; {call}; cmp dir/P0001/*.gz out/samples/*.gz"
    ));
    let before = facts(&job, "dir");
    job.sh(&format!("rm -r out out.state; touch -d yesterday reads/*/*; {call}"));
    assert_eq!(facts(&job, "dir"), before);
}

/// The mates are alike but for one quality, so the two CRAM files have blocks of the same sizes.
#[test]
fn a_cram_of_swapped_mates_is_not_taken_for_the_old_one() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 1");
    let crams = [["5", "I"], ["I", "5"]].map(|qualities| {
        for (mate, quality) in ["R1", "R2"].into_iter().zip(qualities) {
            job.sh(&format!(
                "printf '@a\\nACGT\\n+\\nFFF{quality}\\n' | gzip >reads/P0001/00000_{mate}.fq.gz"
            ));
        }
        if job.path("dir/P0001").exists() {
            clear_the_way(&job, "--nodes 1 --overwrite", &["P0001"]);
        }
        job.run("--nodes 1 --overwrite").assert_success();
        job.sh("cmp dir/P0001/P0001.cram out/samples/P0001.cram");
        std::fs::read(job.path("out/samples/P0001.cram")).unwrap()
    });
    assert_ne!(crams[0], crams[1]);
    assert_eq!(crc32fast::hash(&crams[0]), crc32fast::hash(&crams[1]));

    job.sh("mv out old && rm -r out.state dir");
    job.write("old/samples/P0001.cram", &crams[0]);
    job.run("--nodes 1 --reuse old").assert_refused(&["old/samples/P0001.cram is damaged"]);
}

#[test]
fn a_finished_job_whose_reads_are_gone_takes_no_other_jobs_folder_for_its_own() {
    let job = campaign();
    job.sh(&format!(
        "{CALL} --serial --output old --deliver dir; cp reads/P0003/00000_* reads/P0002"
    ));
    run_afresh(&job);
    job.sh(&format!("{CALL} --nodes 1 --output out --deliver other && rm -r reads"));
    pin(&job, "--reuse out");
    for options in ["--nodes 1", "--nodes 1 --overwrite"] {
        job.run(options).assert_refused(&["dir/P0002", IN_THE_WAY]);
    }
    job.sh("mv dir/P0002 wrong");
    job.run("--nodes 1 --overwrite").assert_success();
    assert_as_fresh(&job);
}

/// A file server may move the date of a write only a second later.
#[test]
fn a_file_that_is_damaged_after_it_was_read_back_is_not_delivered_though_its_date_is_the_same() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    run_afresh(&job);
    job.write("hold", "");
    let list = Calls::first("open64", "*.outbox/*/checksums.tsv");
    let host = job.start_faulty(list, Fault::Hold, "--nodes 1");
    wait_until("the folder is being packed", || job.matching_calls() > 0);
    job.sh("set -e; cram=$(echo out.state/out/*.outbox/*/P0001.cram); touch -r $cram date
            printf damage | dd of=$cram bs=1 seek=2000 conv=notrunc status=none
            touch -r date $cram; rm hold");
    assert!(host.wait().status.success());
    assert_as_fresh(&job);
}

#[test]
fn a_planner_goes_on_though_another_has_removed_the_hidden_folder_that_both_were_trying() {
    let job = campaign_of("--patients 1 --genome-size 30k --depth 12");
    job.write("hold", "");
    let probe = Calls::first("open64", "*/.deliver.logstep-*/*.probe");
    let host = job.start_faulty(probe, Fault::Hold, "--nodes 1");
    wait_until("it tries the destination", || job.matching_calls() > 0);
    job.sh("rmdir dir/.deliver.logstep-* && rm hold");
    host.wait().assert_success();
}
