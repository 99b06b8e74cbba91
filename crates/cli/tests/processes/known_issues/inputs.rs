//! What a job cannot tell of its inputs.

use std::time::{Duration, Instant};

use crate::{
    edits::half_done,
    harness::{
        Host, Job, Signal,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::{await_verdict, disputed, start, start_after, start_without, two_folders, two_runs},
};

#[test]
#[should_panic(expected = "a sound host was excluded")]
fn a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded() {
    let job = half_done("seq 1000000 1999999 >in/a; echo 1 >in/b", 1, "cat", "--whole-files");
    job.sh("chmod g+w in/a; touch hold");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let (outer, reads) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/in/a"));
    let _slow =
        job.start_faulty_under(&outer, reads, Fault::Hold, &format!("{list} --host-index 0"));
    let others = [1, 2].map(|index| job.start(&format!("{list} --host-index {index}")));
    let is_blamed = others.map(|host| host.wait().stderr.contains("planned the job far sooner"));
    assert!(is_blamed == [false; 2], "a sound host was excluded");
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_by_a_host_that_finishes_alone() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(2));
    let exit = start_without(&job, "in/b", &options).wait();
    let is_right = !exit.status.success() || job.sh("cat results/out/part-*").contains("49");
    assert!(is_right, "the output lacks a folder");
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_by_hosts_that_finish_before_a_third_is_let_in() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    let list = format!("{} --threads 1", Job::loopback_hosts(3));
    let third = job.start(&format!("{list} --host-index 2 --start-wait 5m"));
    wait_until("it has started", || !third.nodes().is_empty());
    third.signal_all(Signal::STOP);
    let options = |index| format!("{list} --host-index {index} --start-wait 2s");
    let blind = [0, 1].map(|index| start_without(&job, "in/b", &options(index)));
    assert_has_both_folders(&job, blind);
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_by_most_hosts_if_their_tables_of_mounts_do_not_show_it() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    job.sh("mkdir empty");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let [_sound, blind @ ..] = [(2, "in/b"), (0, "empty"), (1, "empty")].map(|(index, folder)| {
        let script = format!("mount --bind {folder} in/b && exec \"$@\"");
        let wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"];
        job.start_under(&wrapper, &format!("{list} --host-index {index}"))
    });
    assert_has_both_folders(&job, blind);
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_mount_is_missed_if_the_others_find_more_in_its_bare_mount_point() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir in/b; yes | head -n 99 >in/b/NOT_MOUNTED");
    let [blind @ .., _third] = start_after(&job, ["true", "true", "mount --bind b in/b"]);
    assert_has_both_folders(&job, blind);
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_mount_is_missed_if_it_lies_below_thousands_of_folders_and_its_only_host_lacks_a_larger_one() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir -p in/z/b in/z/c c; yes | head -n 99 >c/1; touch in/z/b/NOT_MOUNTED
        seq -f in/%g 4100 | xargs mkdir; seq -f in/%g/empty 4100 | xargs touch");
    let others = "mount --bind c in/z/c";
    let [blind @ .., _third] = start_after(&job, [others, others, "mount --bind b in/z/b"]);
    assert_has_both_folders(&job, blind);
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_if_its_only_host_hangs_there_for_longer_than_the_output_waits() {
    assert_is_heard_in_spite_of(Fault::Hold);
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_if_its_only_host_meets_errors_there_for_as_long() {
    assert_is_heard_in_spite_of(Fault::Error(rustix::io::Errno::IO));
}

fn assert_is_heard_in_spite_of(fault: Fault) {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    let _sound = job.start_faulty(Calls::all("opendir", "in/b"), fault, &options(2));
    assert_has_both_folders(&job, [0, 1].map(|at| start_without(&job, "in/b", &options(at))));
}

#[test]
#[should_panic(expected = "it has passed a stale output")]
fn a_new_input_is_noticed_in_a_rerun_by_a_host_with_the_ninth_table_of_mounts() {
    assert!(machine::have_root(), "it has passed a stale output, but it takes root to show");
    let (job, list) = (two_folders("cat"), Job::loopback_hosts(10));
    job.run("").assert_success();
    let run = |index| {
        job.sh(&format!("mkdir own{index}"));
        start_without(&job, &format!("own{index}"), &format!("{list} --host-index {index}")).wait()
    };
    for index in 0..9 {
        run(index).assert_success();
        await_verdict(&job);
    }
    job.sh("echo 1 >in/b/2");
    assert!(!run(9).status.success(), "it has passed a stale output");
}

fn assert_has_both_folders(job: &Job, hosts: [Host; 2]) {
    let is_refused = hosts.map(|host| host.wait().status.success()) == [false; 2];
    let is_right = is_refused || job.sh("cat results/out/part-*").contains("49");
    assert!(is_right, "the output lacks a folder");
}

#[test]
#[should_panic(expected = "the edit went unnoticed")]
fn the_rerun_of_a_reuse_notices_an_edit_that_keeps_a_lanes_size_date_and_excerpts() {
    let job = crate::reuse::with_one_plain_lane("");
    job.run("--threads 1").assert_success();
    job.sh(&crate::reuse::hidden_edit("202"));
    assert!(!job.run("--threads 1").status.success(), "the edit went unnoticed");
}

#[test]
#[should_panic(expected = "a new file has kept the dispute alive")]
fn a_dispute_ends_once_all_its_hosts_agree_though_a_file_has_come() {
    assert!(
        machine::have_root(),
        "a new file has kept the dispute alive, but it takes root to show"
    );
    let job = disputed();
    job.sh("echo >in/a/new");
    for host in start_after(&job, ["mount --bind b in/b"; 3]) {
        let exit = host.wait();
        assert!(
            !exit.stderr.contains("dispute-overruled"),
            "a new file has kept the dispute alive"
        );
        exit.assert_success();
    }
}

#[test]
#[should_panic(expected = "a new lane has kept the dispute alive")]
fn a_dispute_over_lanes_ends_once_all_its_hosts_agree_though_a_lane_has_come() {
    assert!(
        machine::have_root(),
        "a new lane has kept the dispute alive, but it takes root to show"
    );
    let (job, _data) = two_runs();
    for host in start(&job, 3, (&[0, 1], "data/run2"), "") {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    job.sh("for run in data/run2/*; do for mate in R1 R2; do
        gzip </dev/null >$run/new_$mate.fq.gz; done; done");
    for host in start(&job, 3, (&[], ""), "") {
        let exit = host.wait();
        assert!(
            !exit.stderr.contains("dispute-overruled"),
            "a new lane has kept the dispute alive"
        );
        exit.assert_success();
    }
}

#[test]
#[should_panic(expected = "moving files have stopped the job")]
fn a_job_goes_on_while_new_files_move_from_one_input_folder_to_another() {
    assert!(machine::have_root(), "moving files have stopped the job, but it takes root to show");
    // It is a race, which the job mostly loses.
    for _ in 0..10 {
        let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
        job.sh("mkdir unrelated new; seq -f new/n%g 2000 | xargs touch");
        let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
        let options = |index| format!("{list} --host-index {index}");
        let [mut first, _second] =
            [0, 1].map(|index| start_without(&job, "unrelated", &options(index)));
        let _odd = job.start(&options(2));
        wait_until("the job runs", || job.path("mapping").exists());
        job.sh("mv new/* in/a");
        let began = Instant::now();
        let all = |folders| (1..=2000).map(move |file| (folders, file));
        let mut moves = all(["a", "b"]).chain(all(["b", "a"])).cycle();
        while !first.has_exited() && began.elapsed() < Duration::from_secs(30) {
            let (folders, file) = moves.next().unwrap();
            let [from, to] = folders.map(|it| job.path(&format!("in/{it}/n{file}")));
            std::fs::rename(from, to).unwrap();
            std::thread::sleep(Duration::from_millis(4));
        }
        let has_stopped = first.stderr().contains("the hosts see different files");
        assert!(!has_stopped, "moving files have stopped the job");
    }
}

#[test]
#[should_panic(expected = "the edit went unnoticed")]
fn reuse_notices_such_an_edit_though_the_lanes_are_hidden_from_its_task() {
    let job = crate::reuse::with_one_plain_lane("");
    job.sh(&crate::reuse::hidden_edit("202"));
    job.run("--threads 1").assert_refused(&["has other content"]);
    // The listing has been saved. So the lane is now hidden from the task alone, as on a host without its mount.
    job.sh("mv L1.fq hidden");
    assert!(!job.run("--threads 1").status.success(), "the edit went unnoticed");
}

#[test]
#[should_panic(expected = "an edited lane has passed")]
fn a_rerun_notices_an_edited_lane_on_a_mount_with_nocto() {
    let job = crate::reuse::with_one_plain_lane("");
    job.sh("mkdir cache; rm -r old; mv L1.fq 1.lane.fq; sed -i s/L1/1.lane/ sheet.csv");
    let call = "logstep call --reference sim/ref.fa --samples sheet.csv --threads 1 --output out";
    let call = format!("env NOCTO=1 {} {call}", job.preload("cached_attributes"));
    job.sh(&call);
    job.sh("printf N | dd of=1.lane.fq bs=1 seek=50000 conv=notrunc");
    assert!(
        job.sh(&format!("{call} || echo refused")).contains("refused"),
        "an edited lane has passed"
    );
}

#[test]
#[should_panic(expected = "the excuse has covered a later edit")]
fn the_way_out_for_a_touched_lane_covers_no_later_edit_on_a_server_whose_clock_lags() {
    let _turn = machine::take_turn(8);
    let (job, options) =
        (crate::large_files::campaign("cat"), "--nodes 1 --threads 1 --save-every 1ms");
    job.write("hold", "");
    let host = job.start_under(&["env", &job.preload("held_reads")], options);
    job.await_saved_over(10);
    host.kill();
    job.sh("rm hold; chmod g+w R1");
    job.run(options).assert_refused(&["R1 may have been edited"]);
    crate::edits::take_the_way_out(&job);
    // The state folder's server is this far ahead of the lanes'.
    job.sh("touch -d '1 hour' out.state/scratch/*");
    job.sh("touch -r R1 date; printf N | dd of=R1 bs=1 seek=5000 conv=notrunc; touch -r date R1");
    let said = job.run(options).stderr;
    assert!(said.contains("R1 may have been edited"), "the excuse has covered a later edit");
}
