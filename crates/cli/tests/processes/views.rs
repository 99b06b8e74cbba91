//! No one host's view of storage, and no other command's job, decides the output.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    ops::RangeInclusive,
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::io::Errno;
use tempfile::TempDir;

use crate::{
    harness::{
        Exit, Host, Job, Signal,
        file_faults::{Calls, Fault},
        machine, procfs, wait_until,
    },
    launchers::Step,
};

/// A command after which a host cannot tell what it has mounted, so that its table is like any such other's.
const HIDE_MOUNTS: &str = "mount --bind /dev/null /proc/$$/mountinfo";

/// What a launch says if it lacks a file that some host has found before.
pub const DISPUTED: [&str; 2] = ["some host has found", "disputed-inputs"];

/// What a job says if it stops since too few hosts have looked in `in/b`.
pub const BARREN: [&str; 2] = ["there is no input in in/b", "The work is saved"];

/// A grouping of the folder `in`, half of which lies in `in/b`. Its output is `results/out`.
pub fn two_folders(map: &str) -> Job {
    let mut job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "5"]);
    job.sh("mkdir -p in/a in/b results; seq 10 29 >in/a/1; seq 30 49 >in/b/1; seq 10 49 >expected");
    job.store_in(&job.path("results"));
    job.args(["--map", map])
}

/// Starts a host that has an empty folder in the place of `hidden`, unless that is "".
pub fn start_without(job: &Job, hidden: &str, options: &str) -> Host {
    let script = format!("[ -z '{hidden}' ] || mount -t tmpfs none '{hidden}' && exec \"$@\"");
    job.start_under(&["unshare", "--mount", "sh", "-c", &script, "sh"], options)
}

/// Starts a host that has only a marker in the place of `in/b`, so that the folder is not barren there.
pub fn start_with_a_marker(job: &Job, options: &str) -> Host {
    let script = r#"mkdir -p bare && touch -d 2020-01-01 bare/NOT_MOUNTED && mount --bind bare in/b && exec "$@""#;
    job.start_under(&in_own_mounts(script), options)
}

/// Starts so many hosts, of which those that are `blind` lack the folder `hidden`.
pub fn start(
    job: &Job,
    count: usize,
    (blind, hidden): (&[usize], &str),
    options: &str,
) -> Vec<Host> {
    let list = Job::loopback_hosts(count);
    let start = |index| {
        let options = format!("{list} --host-index {index} --threads 1 --start-wait 5m {options}");
        start_without(job, if blind.contains(&index) { hidden } else { "" }, &options)
    };
    (0..count).map(start).collect()
}

/// Waits for the sound hosts to give the right answer, and checks that the others were named.
pub fn finish_without(job: &Job, hosts: Vec<Host>, blind: &[usize]) {
    let (_blind, sound): (Vec<_>, Vec<_>) =
        hosts.into_iter().enumerate().partition(|(index, _)| blind.contains(index));
    job.finish(sound.into_iter().map(|(_, host)| host));
    let named = job.sh("cat host-*.log | grep -c 'is excluded'");
    assert!(named.trim().parse::<usize>().unwrap() >= blind.len());
}

#[test]
fn a_job_whose_only_host_lacks_a_mount_is_refused_if_its_fstab_shows_that() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mv in/b export; mkdir in/b; echo \"server:/b $PWD/in/b nfs defaults\" >fstab");
    let declare = "mount --bind fstab /etc/fstab";
    let run = |script: &str, options| {
        job.start_under(&in_own_mounts(&format!("{script} && exec \"$@\"")), options).wait()
    };
    for options in ["--threads 1", "--serial", "--dry-run"] {
        run(declare, options).assert_refused(&["no input in in/b", "/etc/fstab", "not mounted"]);
    }
    assert!(!job.path("results/out").exists(), "the files are skipped");
    run(&format!("{declare} && mount --bind export in/b"), "--threads 1").assert_success();
    assert_eq!(job.sh("cat results/out/part-* | wc -l").trim(), "40");
}

/// Nothing tells this from an empty folder: see `docs/limits.md`.
#[test]
fn otherwise_it_names_the_folder_that_has_no_input() {
    if !machine::have_root() {
        return;
    }
    let exit = start_without(&two_folders("cat"), "in/b", "--threads 1").wait();
    assert!(exit.stderr.contains(BARREN[0]), "{}", exit.stderr);
}

#[test]
fn hosts_that_lack_some_or_all_inputs_stay_out() {
    if !machine::have_root() {
        return;
    }
    for (count, blind, hidden) in [(3, &[0][..], "in/b"), (5, &[0, 1], "in/b"), (5, &[0, 1], "in")]
    {
        let job = two_folders("cat");
        finish_without(&job, start(&job, count, (blind, hidden), ""), blind);
    }
}

#[test]
fn one_that_is_mended_returns_though_an_input_has_been_added_meanwhile() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("until [ -e go ]; do sleep 0.1; done; cat");
    job.sh("mkdir own");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let sound = [0, 1].map(|index| job.start(&format!("{list} --host-index {index}")));
    let wrapper = ["unshare", "--mount", "sh", "-c", r#"mount --bind own in/b && exec "$@""#, "sh"];
    let third = job.start_under(&wrapper, &format!("{list} --host-index 2"));
    wait_until("it is excluded", || third.stderr().contains("this host is excluded"));
    job.sh("seq 50 59 >in/a/new; cp -p in/b/1 own");
    wait_until("it has passed", || third.stderr().contains("has passed its trial"));
    job.write("go", "");
    job.finish(sound);
}

#[test]
fn two_hosts_that_differ_stop_and_name_both_views() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    for host in start(&job, 2, (&[0], "in/b"), "") {
        host.wait().assert_refused(&["1 inputs of 60 bytes", "in/b/1"]);
    }
    job.assert_no_output();
}

#[test]
fn most_hosts_cannot_outvote_one_with_other_mounts_that_finds_more() {
    if !machine::have_root() {
        return;
    }
    for (count, blind) in [(3, &[0, 1][..]), (3, &[1, 2]), (6, &[0, 2, 3, 4, 5])] {
        let job = two_folders("cat");
        for host in start(&job, count, (blind, "in/b"), "") {
            host.wait().assert_refused(&["1 inputs of 60 bytes", "in/b/1"]);
        }
        job.assert_no_output();
    }
}

#[test]
fn nor_can_they_go_on_without_it_until_they_are_mended_or_the_user_says_so() {
    if !machine::have_root() {
        return;
    }
    for is_mended in [true, false] {
        let (calling, _data) = two_runs();
        for (job, hidden) in [(two_folders("cat"), "in/b"), (calling, "data/run2")] {
            for host in start(&job, 3, (&[0, 1], hidden), "") {
                host.wait().assert_refused(&["the hosts see different files"]);
            }
            for host in start(&job, 2, (&[0, 1], hidden), "") {
                host.wait().assert_refused(&DISPUTED);
            }
            if is_mended {
                job.finish(start(&job, 2, (&[], hidden), ""));
            } else {
                job.sh("rm $(find . -name disputed-inputs)");
                start(&job, 2, (&[0, 1], hidden), "")
                    .into_iter()
                    .for_each(|host| host.wait().assert_success());
            }
            assert_eq!(job.sh("find . -name 'dispute*'"), "");
        }
    }
}

#[test]
fn nor_once_an_unrelated_mount_has_come_or_gone_or_the_finder_has_lost_its_own() {
    if !machine::have_root() {
        return;
    }
    let (calling, _data) = two_runs();
    for (job, hidden) in [(two_folders("cat"), "in/b"), (calling, "data/run2")] {
        job.sh("mkdir one other");
        let blind = format!("mount -t tmpfs none {hidden}");
        let [with_one, with_both] = ["one", "one && mount -t tmpfs none other"]
            .map(|it| format!("{blind} && mount -t tmpfs none {it}"));
        for host in start_after(&job, [&with_one, &with_one, "true"]) {
            host.wait().assert_refused(&["the hosts see different files"]);
        }
        for mounts in [&with_both, &blind] {
            for host in start_after(&job, [mounts; 3]) {
                host.wait().assert_refused(&DISPUTED);
            }
        }
        // Once most are mended, the first stays out like any other.
        finish_without(&job, start_after(&job, [&blind, "true", "true"]).into(), &[0]);
    }
}

#[test]
fn a_dispute_ends_once_the_missing_files_have_been_copied_in() {
    if !machine::have_root() {
        return;
    }
    let job = disputed();
    job.sh("cp b/1 in/b");
    job.finish(start(&job, 2, (&[], ""), ""));
}

#[test]
fn but_not_once_files_have_come_though_hosts_have_its_finders_table_of_mounts() {
    if !machine::have_root() {
        return;
    }
    let job = disputed();
    job.sh("seq 99 >in/a/new; seq 99 >in/b/new; mkdir wrong; touch wrong/README");
    for mounts in ["true", "mount --bind wrong in/b"] {
        for host in start_after(&job, [mounts; 3]) {
            host.wait().assert_refused(&DISPUTED);
        }
    }
}

#[test]
fn but_not_by_other_inputs_or_options_or_a_later_dispute() {
    if !machine::have_root() {
        return;
    }
    let assert_refused = |job: &Job, options| {
        for host in start(job, 2, (&[], ""), options) {
            host.wait().assert_refused(&DISPUTED);
        }
    };
    let mut job = disputed();
    assert_refused(&job, "--share expected");
    job.set("--input", "in/a");
    assert_refused(&job, "");
    job.set("--input", "in");
    // These outweigh what is missing, and one of them is in its folder.
    job.sh("seq 99 >in/a/new; seq 99 >in/b/new");
    assert_refused(&job, "");

    let job = disputed();
    job.sh("mkdir c in/c; echo >c/1");
    for host in start_after(&job, ["true", "mount --bind c in/c", "true"]) {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    job.sh("cp c/1 in/c");
    assert_refused(&job, "");

    let (job, _data) = two_runs();
    for host in start(&job, 3, (&[0, 1], "data/run2"), "") {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    job.sh("sed -i s/,L,/,L1,/ data/samples.csv");
    for host in start(&job, 2, (&[0, 1], "data/run2"), "") {
        host.wait().assert_refused(&DISPUTED);
    }
}

#[test]
fn nor_by_the_users_word_on_an_earlier_one() {
    if !machine::have_root() {
        return;
    }
    let job = disputed();
    job.sh("rm $(find . -name disputed-inputs)");
    for host in start_after(&job, ["true", "true", "mount --bind b in/b"]) {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    for host in start(&job, 2, (&[], ""), "") {
        host.wait().assert_refused(&DISPUTED);
    }
}

/// Its launch has stopped, since only the third host has the mount `in/b`.
pub fn disputed() -> Job {
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir in/b");
    for host in start_after(&job, ["true", "true", "mount --bind b in/b"]) {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    job
}

/// Starts three hosts, each after its own commands.
pub fn start_after(job: &Job, mounts: [&str; 3]) -> [Host; 3] {
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    [0, 1, 2].map(|index| {
        let script = format!("{} && exec \"$@\"", mounts[index]);
        let wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"];
        job.start_under(&wrapper, &format!("{list} --host-index {index}"))
    })
}

#[test]
fn nor_one_that_finds_other_inputs_though_they_are_no_more_in_number() {
    if !machine::have_root() {
        return;
    }
    // The bare mount point holds a marker, or the third host lacks a larger mount that the others have.
    for (before, others) in [("touch in/b/NOT_MOUNTED", "true"), ("true", "mount --bind c in/c")] {
        let job = two_folders("cat");
        job.sh(&format!("mv in/b b; mkdir in/b in/c c; seq 99 >c/1; seq 99 >c/2; {before}"));
        for host in start_after(&job, [others, others, "mount --bind b in/b"]) {
            host.wait().assert_refused(&["the hosts see different files"]);
        }
    }
}

#[test]
fn nor_one_whose_first_looks_fail() {
    assert_is_heard_after_failed_looks(3);
}

#[test]
fn nor_one_whose_looks_fail_for_over_half_a_minute() {
    assert_is_heard_after_failed_looks(35);
}

fn assert_is_heard_after_failed_looks(failures: usize) {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
    let looks = Calls { numbers: 1..=failures, ..Calls::all("opendir", "in/b") };
    let _sound =
        job.start_faulty(looks, Fault::Error(Errno::IO), &format!("{list} --host-index 2"));
    for host in [0, 1].map(|at| start_without(&job, "in/b", &format!("{list} --host-index {at}"))) {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
}

#[test]
fn nor_one_that_finds_other_lanes() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.sh("cd data; cp -a run2 run3; mkdir empty");
    let (others, third) = ("mount --bind data/empty data/run2", "mount -t tmpfs none data/run3");
    for host in start_after(&job, [others, others, third]) {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
}

#[test]
fn nor_one_that_must_refuse_a_file_which_only_it_finds() {
    if !machine::have_root() {
        return;
    }
    for blind in [[0, 1], [1, 2]] {
        let job = two_folders("cat");
        job.sh("seq 9999 | gzip | head -c 999 >in/b/2.gz");
        for host in start(&job, 3, (&blind, "in/b"), "") {
            host.wait().assert_refused(&["the hosts see different files", "in/b/2.gz"]);
        }
    }
}

#[test]
fn nor_one_whose_first_listings_of_the_lanes_fail() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.sh("cd data; head -n 2 samples.csv >one.csv; mv one.csv samples.csv");
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(2));
    let listings = Calls { numbers: 1..=8, ..Calls::all("opendir", "*run2/P0001*") };
    let _sound =
        job.start_faulty(listings, Fault::Error(Errno::IO), &format!("{list} --host-index 1"));
    let blind = start_without(&job, "data/run2", &format!("{list} --host-index 0"));
    blind.wait().assert_refused(&["the hosts see different files"]);
}

#[test]
fn nor_the_first_host_if_it_is_overtaken_as_it_plans() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("touch begun; cat");
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
    let looks = Calls::all("opendir", "in/b");
    let _sound = job.start_faulty(looks, Fault::Hold, &format!("{list} --host-index 0"));
    let blind = [1, 2].map(|at| start_without(&job, "in/b", &format!("{list} --host-index {at}")));
    wait_until("the others have launched", || job.path("begun").exists());
    job.sh("rm hold");
    for host in blind {
        host.wait().assert_refused(&["Check their mounts"]);
    }
}

/// The `sound` host of three meets a `fault` as it looks in a folder that is `hidden` from the others.
fn assert_output_waits_for(job: &Job, sound: usize, hidden: &str, fault: Fault) {
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    job.write("hold", "");
    let _sound = job.start_faulty(
        Calls::all("opendir", &format!("*{}*", hidden.trim_start_matches("data/"))),
        fault,
        &options(sound),
    );
    let blind = [1, 2].map(|step| start_without(job, hidden, &options((sound + step) % 3)));
    blind.into_iter().for_each(|host| host.wait().assert_refused(&BARREN));
    job.assert_no_output();
}

#[test]
fn the_output_waits_for_a_host_with_other_mounts_whose_planning_hangs() {
    if machine::have_root() {
        assert_output_waits_for(&two_folders("cat"), 0, "in/b", Fault::Hold);
    }
}

#[test]
fn even_a_marker_in_the_place_of_a_mount_stops_the_job_until_the_user_has_spoken() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mkdir -p b/below; mv in/b/1 b/below; echo none >in/b/NOT_MOUNTED");
    let sound = "mount --bind b in/b";
    for host in start_after(&job, ["true", sound, sound]) {
        host.wait().assert_refused(&["in/b/NOT_MOUNTED", "in/b/below/1"]);
    }
    job.sh("rm $(find . -name disputed-inputs)");
    job.finish(start_after(&job, [sound; 3]));
}

/// The host at `place` has a truncated copy of the file `in/1.gz`, and the other two have a sound one.
pub fn start_with_a_damaged_copy(input: &str, place: usize) -> (Job, [Host; 3]) {
    let job = Job::new().args(["logstep", "stream", "--input", input, "--map", "cat"]);
    job.sh(
        "mkdir in own; seq 1000 9999 | tee expected | gzip >in/1.gz; head -c 999 in/1.gz >own/1.gz",
    );
    let mut mounts = ["true"; 3];
    mounts[place] = "mount --bind own in";
    let hosts = start_after(&job, mounts);
    (job, hosts)
}

#[test]
fn a_host_with_a_damaged_copy_of_a_file_that_is_named_stays_out() {
    if !machine::have_root() {
        return;
    }
    for place in [0, 2] {
        let (job, hosts) = start_with_a_damaged_copy("in/1.gz", place);
        finish_without(&job, hosts.into(), &[place]);
    }
}

#[test]
fn all_hosts_that_lack_a_mount_stay_out_though_only_two_of_them_are_asked() {
    if !machine::have_root() {
        return;
    }
    for blind in [&[0, 3, 6][..], &[1, 2, 3, 5, 6]] {
        let job = two_folders("cat");
        finish_without(&job, start(&job, 7, (blind, "in/b"), ""), blind);
    }
}

#[test]
fn the_output_goes_to_the_folder_that_most_hosts_see() {
    if !machine::have_root() {
        return;
    }
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    for state in ["state".to_owned(), format!("{}/state", elsewhere.path().display())] {
        let job = two_folders("cat");
        finish_without(&job, start(&job, 3, (&[0], "results"), &format!("--state {state}")), &[0]);
        assert_eq!(job.sh("ls -A results"), "out\n");
    }
}

#[test]
fn a_host_that_lacks_the_inputs_does_not_stop_an_overwrite() {
    if !machine::have_root() {
        return;
    }
    let mut job = two_folders("sed s/^/old/");
    job.run("").assert_success();
    job.set("--map", "cat");
    finish_without(&job, start(&job, 5, (&[0], "in"), "--overwrite"), &[0]);
}

#[test]
fn nor_does_one_whose_storage_fails_it_once_as_it_plans() {
    let mut job = two_folders("sed s/^/old/");
    job.run("").assert_success();
    job.set("--map", "cat");
    let list = format!("{} --threads 1 --start-wait 5m --overwrite", Job::loopback_hosts(2));
    let (calls, fault) = (Calls::first("opendir", "in/b"), Fault::Error(Errno::IO));
    let first = job.start_faulty(calls, fault, &format!("{list} --host-index 0"));
    job.finish([first, job.start(&format!("{list} --host-index 1"))]);
    assert_ne!(job.sh("cat faults.log"), "");
}

#[test]
fn a_plan_that_one_host_has_made_alone_is_checked_by_those_that_join() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let first = start_without(&job, "in/b", &format!("{list} --host-index 0"));
    wait_until("it maps", || job.path("mapping").exists());
    for host in [job.start(&format!("{list} --host-index 1")), first] {
        host.wait().assert_refused(&["1 inputs of 60 bytes", "in/b/1"]);
    }
    job.assert_no_output();
}

#[test]
fn so_is_the_folder_that_it_has_chosen_for_the_output() {
    if !machine::have_root() {
        return;
    }
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let (hosts, state) = (Job::loopback_hosts(2), elsewhere.path().join("state"));
    let list = format!("{hosts} --threads 1 --start-wait 100ms --state {}", state.display());
    let first = start_without(&job, "results", &format!("{list} --host-index 0"));
    wait_until("it maps", || job.path("mapping").exists());
    for host in [job.start(&format!("{list} --host-index 1")), first] {
        host.wait().assert_refused(&["no folder", "results/.out.logstep-"]);
    }
}

#[test]
fn a_host_that_finds_the_plan_only_at_its_last_look_agrees_with_it() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let first = job.start(&format!("{list} --host-index 0"));
    wait_until("it maps", || job.path("mapping").exists());
    // Its wait for the file is made up of one look more.
    let looks = Calls { name: "open64", path: "*.names", numbers: 1..=4 };
    let late =
        job.start_faulty(looks, Fault::Error(Errno::NOENT), &format!("{list} --host-index 1"));
    wait_until("it has found the plan", || job.matching_calls() > 4);
    job.write("go", "");
    job.finish([first, late]);
}

/// A job that has failed, with a `copy` of its output's and state's folder. It now waits for `go`.
pub fn copied() -> Job {
    let map = "[ -e copy ] && touch mapping && until [ -e go ]; do sleep 0.1; done && cat";
    let job = two_folders(map);
    job.run("").assert_refused(&["failed"]);
    job.sh("cp -a results copy");
    job
}

pub const ON_THE_COPY: [&str; 6] =
    ["unshare", "--mount", "sh", "-c", r#"mount --bind copy results && exec "$@""#, "sh"];

#[test]
fn a_host_that_sees_a_copy_of_the_state_folder_does_not_launch_there() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.write("go", "");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let _first = job.start_under(&ON_THE_COPY, &format!("{list} --host-index 0"));
    job.finish([1, 2].map(|index| job.start(&format!("{list} --host-index {index}"))));
}

#[test]
fn nor_does_it_open_a_later_epoch_there() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(6));
    // The first of six hosts asks the fourth and the last to look, and the second is its heir.
    let [first, others @ ..] =
        [0, 2, 3, 4, 5].map(|at| job.start(&format!("{list} --host-index {at}")));
    let _heir = job.start_under(&ON_THE_COPY, &format!("{list} --host-index 1"));
    wait_until("the job runs", || job.path("mapping").exists());
    let records = job.sh("ls copy/out.state/log");
    first.kill();
    job.write("go", "");
    job.finish(others);
    assert_eq!(job.sh("ls copy/out.state/log"), records);
}

#[test]
fn nor_does_it_launch_there_alone() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.write("go", "");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let exit = job.start_under(&ON_THE_COPY, &options).wait();
    exit.assert_refused(&["is a copy of the folder that the job last ran in"]);
    assert!(!exit.stderr.contains("saved phase") && !job.path("copy/out").exists());
    job.finish([job.start(&options)]);
}

#[test]
fn nor_do_most_hosts_while_one_has_the_original() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.write("go", "");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    let on_the_copy = [0, 1].map(|index| job.start_under(&ON_THE_COPY, &options(index)));
    for host in [job.start(&options(2))].into_iter().chain(on_the_copy) {
        host.wait().assert_refused(&["is a copy of the folder", "sees another"]);
    }
}

#[test]
fn a_job_goes_on_in_a_copy_that_two_hosts_share_or_that_its_only_host_has() {
    for count in [1, 2] {
        let job = copied();
        job.sh("mv results old; cp -a old results; touch go");
        job.finish(job.start_numbered(count, "--threads 1 --start-wait 5m"));
    }
}

#[test]
fn a_lone_host_whose_mount_has_other_inode_numbers_does_not_take_the_folder_for_a_copy() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.sh("mv copy later; mkdir top");
    // An overlay of two file systems numbers its folders afresh, as many clients do at each mount.
    let script = r#"mount -t tmpfs none top && mkdir top/upper top/work || exit 2
        remount() { mount -t overlay -o lowerdir=results,upperdir=top/upper,workdir=top/work,xino=off none results; }
        remount && ! "$@" && umount results && remount && mv later copy && touch go &&
        "$@" $0 && cat results/out/part-* | cmp - expected"#;
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let wrapper = ["unshare", "--mount", "sh", "-c", script, &options];
    job.start_under(&wrapper, "").wait().assert_success();
}

#[test]
fn a_lone_host_of_a_list_does_not_publish_into_a_snapshot() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.sh("touch go; mkdir top");
    let script = r#"mount -t tmpfs none top && mkdir top/upper top/work &&
        mount -t overlay -o lowerdir=results,upperdir=top/upper,workdir=top/work none results && exec "$@""#;
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"];
    job.start_under(&wrapper, &options)
        .wait()
        .assert_refused(&["may be a copy", "start a second host"]);
}

#[test]
fn hosts_that_join_a_launch_on_a_copy_of_the_state_folder_stop_it() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    // The first host has the folder that the job last ran in, and no table of mounts, so it cannot know.
    job.sh("mv results old; mv copy results; mv old copy; rm -r copy/out.state/mounts");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let first = job.start_under(&ON_THE_COPY, &format!("{list} --host-index 0"));
    wait_until("it maps", || job.path("mapping").exists());
    for host in [job.start(&format!("{list} --host-index 1")), first] {
        host.wait().assert_refused(&["no folder", "out.state/plans"]);
    }
}

#[test]
fn hosts_that_outnumber_those_that_excluded_them_must_see_the_output() {
    // The first of seven hosts asks the fourth and the last to look.
    excluded_by_hosts_on_a_copy([0, 3, 6], &[1, 2, 4, 5]);
}

#[test]
fn so_must_hosts_that_are_as_many_as_those() {
    excluded_by_hosts_on_a_copy([0, 3, 5], &[1, 2, 4]);
}

fn excluded_by_hosts_on_a_copy(polled: [usize; 3], sound: &[usize]) {
    if !machine::have_root() {
        return;
    }
    let map = "[ -e copy ] || exit 1; until [ -e go ]; do sleep 0.1; done
        [ $LOGSTEP_TASK != 19 ] || until [ -e end ]; do sleep 0.1; done";
    let mut job = Job::numbered(20, map, "");
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    job.run("").assert_refused(&["failed"]);
    job.sh("cp -a results copy; rm ran");
    let count = polled.len() + sound.len();
    let hosts = Job::loopback_hosts(count);
    let options = |index| {
        format!("{hosts} --host-index {index} --threads 1 --start-wait 5m --save-every 100ms")
    };
    // Their mounts look alike, so no host is asked for that.
    let start = |index, mount: &str| {
        let script = format!("{mount} && {HIDE_MOUNTS} && exec \"$@\"");
        job.start_under(&in_own_mounts(&script), &options(index))
    };
    let _polled = polled.map(|index| start(index, "mount --bind copy results"));
    let sound = Vec::from_iter(sound.iter().map(|&index| start(index, "true")));
    // The sound hosts are members too, until their first task takes them to the state folder.
    let is_excluded = |host: &Host| host.stderr().contains("this host is excluded");
    wait_until("they are excluded", || sound.iter().all(is_excluded));
    job.write("go", "");
    job.write("end", "");
    for host in sound {
        host.wait().assert_refused(&["finds no new output"]);
    }
}

#[test]
fn a_lone_plan_with_a_marker_gives_no_output_if_its_check_outlasts_the_job() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --threads 1", Job::loopback_hosts(2));
    // It has read the log before the launch, but comes too late to be asked.
    job.write("hold", "");
    let calls = Calls::all("opendir", "in/b");
    let second =
        job.start_faulty(calls, Fault::Hold, &format!("{list} --host-index 1 --start-wait 5m"));
    wait_until("it has started", || !second.nodes().is_empty());
    second.signal_all(Signal::STOP);
    let first = start_with_a_marker(&job, &format!("{list} --host-index 0 --start-wait 100ms"));
    wait_until("it maps", || job.path("mapping").exists());
    second.signal_all(Signal::CONT);
    wait_until("it checks the plan", || job.matching_calls() > 0);
    job.write("go", "");
    first.wait().assert_refused(&["in/b", "no second host"]);
    job.sh("rm hold");
    second.wait().assert_refused(&["in/b"]);
    job.assert_no_output();
}

#[test]
fn but_the_output_waits_a_while_for_that_check() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list =
        format!("{} --threads 1 --start-wait 100ms --suspect-after 5m", Job::loopback_hosts(2));
    let mut first = start_without(&job, "in/b", &format!("{list} --host-index 0"));
    wait_until("it maps", || job.path("mapping").exists());
    job.write("hold", "");
    let calls = Calls::all("opendir", "in/b");
    let second = job.start_faulty(calls, Fault::Hold, &format!("{list} --host-index 1"));
    wait_until("it checks the plan", || job.matching_calls() > 0);
    job.write("go", "");
    wait_until("the work is done", || {
        first.has_exited() || job.status().to_string().contains("to check the plan")
    });
    job.sh("rm hold");
    for host in [first, second] {
        host.wait().assert_refused(&["1 inputs of 60 bytes", "in/b/1"]);
    }
    job.assert_no_output();
}

#[test]
fn a_host_that_joins_with_other_mounts_stops_the_job_only_if_they_give_it_more_inputs() {
    if !machine::have_root() {
        return;
    }
    for hidden in ["in/b", "empty"] {
        let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
        job.sh("mkdir empty");
        let list =
            format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
        let [first, second, third] =
            [0, 1, 2].map(|at| start_without(&job, hidden, &format!("{list} --host-index {at}")));
        wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 3);
        third.kill();
        wait_until("two hosts are left", || job.count("live_nodes") == 2);
        job.sh("seq 50 59 >in/a/new");
        let mut late = job.start(&format!("{list} --host-index 2"));
        wait_until("it is in or out", || late.has_exited() || job.count("live_nodes") == 3);
        job.write("go", "");
        match hidden {
            "empty" => job.finish([first, second]),
            _ => first.wait().assert_refused(&["the hosts see different files", "in/b/1"]),
        }
    }
}

/// Two hosts of three lack `in/b`, and are about to finish. The third has started before they planned,
/// and now applies to join, but cannot load the shared files for as long as there is a file `hold`. Nor can
/// it look in the folder `held`, unless that is "".
pub fn with_a_sound_applicant(
    held: &str,
    options: &str,
    start_blind: fn(&Job, &str) -> Host,
) -> (Job, [Host; 3]) {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --threads 1 {options}", Job::loopback_hosts(3));
    job.write("hold", "");
    let paths = format!("@(*/logstep-shared-*|{held})");
    let calls = Calls::all(if held.is_empty() { "mkdir" } else { "@(mkdir|opendir)" }, &paths);
    let options = format!("{list} --host-index 2");
    let third = job.start_faulty(calls, Fault::Hold, &format!("{options} --start-wait 5m"));
    wait_until("it has started", || !third.nodes().is_empty());
    third.signal_all(Signal::STOP);
    let options = |index| format!("{list} --host-index {index} --start-wait 2s");
    let [first, second] = [0, 1].map(|index| start_blind(&job, &options(index)));
    wait_until("they map", || job.path("mapping").exists() && job.count("live_nodes") == 2);
    third.signal_all(Signal::CONT);
    wait_until("it loads the shared files", || job.matching_calls() > 0);
    job.write("go", "");
    (job, [first, second, third])
}

#[test]
fn the_output_waits_for_a_host_with_other_mounts_that_has_yet_to_be_let_in() {
    if !machine::have_root() {
        return;
    }
    let (job, mut hosts) = with_a_sound_applicant("in/b", "--suspect-after 5m", |job, it| {
        start_without(job, "in/b", it)
    });
    wait_until("the work is done", || {
        hosts[0].has_exited() || job.status().to_string().contains("to check the plan")
    });
    job.sh("rm hold");
    for host in hosts {
        host.wait().assert_refused(&["1 inputs of 60 bytes", "in/b/1"]);
    }
    job.assert_no_output();
}

#[test]
fn but_not_for_ever_and_the_job_then_stops() {
    if !machine::have_root() {
        return;
    }
    let (job, [first, second, third]) = with_a_sound_applicant("in/b", "", start_with_a_marker);
    for host in [first, second] {
        host.wait().assert_refused(&BARREN);
    }
    job.sh("rm hold");
    third.wait().assert_refused(&["in/b"]);
    job.assert_no_output();
}

#[test]
fn a_host_whose_writes_hang_as_it_plans_leaves_the_launch_to_the_next() {
    let job = two_folders("cat");
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 1s --suspect-after 2s", Job::loopback_hosts(3));
    let calls = Calls::all("fsync", "*/out.state/@(listings|manifests|out|plans|runs)*");
    let _first = job.start_faulty(calls, Fault::Hold, &format!("{list} --host-index 0"));
    wait_until("it hangs", || job.matching_calls() > 0);
    job.finish([1, 2].map(|index| job.start(&format!("{list} --host-index {index}"))));
}

#[test]
fn a_planner_that_awaits_a_silent_host_notices_that_the_job_has_been_finished_without_it() {
    let job = two_folders("cat");
    job.write("hold", "");
    let list =
        format!("{} --threads 1 --start-wait 5m --suspect-after 20m", Job::loopback_hosts(2));
    let planner = job.start(&format!("{list} --host-index 0"));
    let looks = Calls::all("opendir", "in/b");
    let other = job.start_faulty(looks, Fault::Hold, &format!("{list} --host-index 1"));
    wait_until("it is asked", || job.matching_calls() > 0);
    other.signal_all(Signal::STOP);
    job.finish([job.start(""), planner]);
}

/// A campaign with half of each sample's lanes in `data/run2`. The serial run has seen them all.
pub fn two_runs() -> (Job, TempDir) {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 4 --genome-size 30000 --task-pairs 1000");
    std::os::unix::fs::symlink(data.path(), job.path("data")).unwrap();
    job.sh(&format!(
        "cd data; echo patient,sample,lane,fastq_1,fastq_2 >samples.csv; mv reads run2
         for name in $(ls run2); do
             mkdir -p run1/$name; mv run2/$name/00000_* run1/$name
             echo \"$name,$name,L,run*/$name/*_R1.fq.gz,run*/$name/*_R2.fq.gz\" >>samples.csv
         done
         logstep call --reference $PWD/ref.fa --samples $PWD/samples.csv --output serial --serial
         (cd serial && {}) >'{}'",
        job.answer,
        job.path("expected").display()
    ));
    (job, data)
}

#[test]
fn no_lane_is_lost_with_the_mount_of_a_host_that_lists() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    finish_without(&job, start(&job, 3, (&[1], "data/run2"), ""), &[1]);
}

#[test]
fn nor_with_that_of_most_hosts() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    for host in start(&job, 4, (&[0, 1, 2], "data/run2"), "") {
        host.wait().assert_refused(&["the hosts see different files"]);
    }
    job.assert_no_output();
}

#[test]
fn a_host_that_joins_with_other_mounts_stops_the_job_only_if_they_give_it_more_lanes() {
    if !machine::have_root() {
        return;
    }
    for hidden in ["data/run2", "empty"] {
        let (job, _data) = two_runs();
        job.sh("mkdir empty; touch hold");
        let list = format!("{} --threads 1 --suspect-after 5m", Job::loopback_hosts(3));
        let options = |index| format!("{list} --host-index {index} --start-wait 5m");
        let script = format!("mount -t tmpfs none {hidden} && exec \"$@\"");
        let [first, second, third] = [0, 1, 2].map(|index| {
            let wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"];
            let calls = Calls::all("open64", "*.part");
            job.start_faulty_under(&wrapper, calls, Fault::Hold, &options(index))
        });
        wait_until("it makes the output", || job.matching_calls() > 0);
        third.kill();
        wait_until("two hosts are left", || job.count("live_nodes") == 2);
        // It is let in when the reducers that are held have stalled, which ends the epoch.
        let mut late = job.start(&options(2));
        wait_until("it is in or out", || late.has_exited() || job.count("live_nodes") == 3);
        job.sh("rm hold");
        if hidden == "empty" {
            job.finish([first, second, late]);
        } else {
            first.wait().assert_refused(&["the hosts see different files", "run2/"]);
            job.assert_no_output();
        }
    }
}

#[test]
fn a_host_that_lacks_some_lanes_stays_excluded_until_it_is_mended() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
    // The job cannot end meanwhile.
    job.write("hold", "");
    let _sound = [0, 1].map(|index| {
        let calls = Calls::all("*", "*.staging*");
        job.start_faulty(calls, Fault::Hold, &format!("{list} --host-index {index}"))
    });
    let script =
        r#"mount -t tmpfs none data/run2 && LOGSTEP_LOG=logstep_host::event_loop=debug exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"];
    let blind = job.start_under(&wrapper, &format!("{list} --host-index 2"));
    wait_until("it has been tried", || blind.stderr().contains("took="));
    assert!(!blind.stderr().contains("took=Some"), "it has passed a trial");
    job.sh(&format!("nsenter --target {} --mount --wd umount -l data/run2", blind.pid()));
    wait_until("it returns", || blind.stderr().contains("has passed its trial"));
}

#[test]
fn a_host_that_finds_more_than_saved_work_has_read_is_not_outvoted() {
    if !machine::have_root() {
        return;
    }
    let folders = two_folders("[ $LOGSTEP_TASK != 3 ] && cat");
    let (lanes, _data) = two_runs();
    lanes.sh("echo 'not FASTQ' >$(ls data/run2/*/*_R1.fq.gz | tail -n 1)");
    // What is hidden comes first, so the saved tasks would have other numbers.
    for (job, hidden) in [(folders, "in/a"), (lanes, "data/run1")] {
        start_without(&job, hidden, "--keep-going").wait().assert_refused(&["failed"]);
        for host in start(&job, 3, (&[0, 1], hidden), "") {
            host.wait().assert_refused(&["the hosts see different files", "the job has changed"]);
        }
    }
}

#[test]
fn a_lane_that_was_listed_and_has_vanished_is_refused_unless_it_is_to_be_overwritten() {
    let (job, _data) = two_runs();
    let bad = job.sh("ls data/run2/*/*_R1.fq.gz | tail -n 1");
    job.sh(&format!("echo 'not FASTQ' >{bad}"));
    job.run("--keep-going").assert_refused(&["_R1.fq.gz"]);
    job.sh(&format!("rm {}", bad.replace("_R1", "_R?")));
    let name = bad.trim().strip_prefix("data/").unwrap();
    job.run("").assert_refused(&[name, "has vanished", "--overwrite"]);
    let exit = job.run("--overwrite");
    exit.assert_success();
    assert!(exit.stderr.contains(name), "{}", exit.stderr);
}

#[test]
fn so_is_a_file_of_a_folder() {
    let job = two_folders("false");
    job.run("").assert_refused(&["failed"]);
    let mut job = job;
    job.set("--map", "cat");
    job.sh("rm in/b/1; seq 10 29 >expected");
    job.run("").assert_refused(&["in/b/1", "has vanished"]);
    job.finish([job.start("--overwrite")]);
}

#[test]
fn an_overwrite_gets_past_a_listing_that_is_lost() {
    let (job, _data) = two_runs();
    let bad = job.sh("ls data/run2/*/*_R1.fq.gz | tail -n 1");
    job.sh(&format!("mv {0} good; echo 'not FASTQ' >{0}", bad.trim()));
    job.run("--keep-going").assert_refused(&["_R1.fq.gz"]);
    let saved = job.count("saved_tasks");
    job.sh(&format!("mv good {}; find out.state -name '*.listing*' -delete", bad.trim()));
    job.finish([job.start("--overwrite")]);
    assert!(job.reported("tasks_run") < saved as f64 / 2.0);
}

/// Runs a job on the first of two hosts, and has `second` start the other meanwhile.
fn join(second: impl FnOnce(&mut Job)) -> (Job, Host, Host) {
    let map = "sleep 0.1; until [ $LOGSTEP_TASK != 7 -o -e go ]; do sleep 0.1; done; cat";
    let mut job = two_folders(map);
    let list = format!("{} --threads 1 --save-every 100ms", Job::loopback_hosts(2));
    let [first, other] = [0, 1].map(|at| job.start(&format!("{list} --host-index {at}")));
    // The last task takes the first host's only thread, so nothing else may be left to do.
    job.await_saved_over(6);
    other.kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    second(&mut job);
    let second = job.start(&format!("{list} --host-index 1 --overwrite"));
    (job, first, second)
}

#[test]
fn a_host_that_was_given_other_inputs_does_not_join() {
    let (job, first, mut second) = join(|job| job.set("--input", "in/a"));
    wait_until("it is in or out", || second.has_exited() || job.count("live_nodes") == 2);
    job.write("go", "");
    second.wait().assert_refused(&["--input", "in/a"]);
    job.finish([first]);
}

#[test]
fn a_host_that_started_after_an_input_was_edited_does_not_take_the_output_for_its_own() {
    let (job, first, second) = join(|job| drop(job.sh("seq 50 69 >in/a/1")));
    wait_until("it has joined", || job.count("live_nodes") == 2);
    job.write("go", "");
    second.wait().assert_refused(&["in/a/1"]);
    job.finish([first]);
}

#[test]
fn a_late_host_that_cannot_read_the_launchs_inputs_at_the_end_exits_as_the_others_do() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    job.write("table", "a shared file, which is checked for hidden edits too");
    let job = job.args(["--share", "table"]);
    let list = format!("{} --threads 1", Job::loopback_hosts(3));
    let early = [0, 1].map(|at| job.start(&format!("{list} --host-index {at} --start-wait 5s")));
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 2);
    let (calls, fault) = (Calls::all("open*", "*.basis?(-spare)"), Fault::Error(Errno::NOENT));
    let mut late = job.start_faulty(calls, fault, &format!("{list} --host-index 2"));
    wait_until("it is in or out", || late.has_exited() || job.count("live_nodes") == 3);
    assert!(!late.stderr().contains("excluded"), "it would be spared the check");
    job.write("go", "");
    let exit = late.wait();
    assert!(exit.status.success(), "the late host has failed: {}", exit.stderr);
    job.finish(early);
}

#[test]
fn a_leader_that_cannot_read_them_at_the_end_still_writes_the_report() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let host = job.start("");
    wait_until("it maps", || job.path("mapping").exists());
    job.sh("rm results/out.state/plans/*.basis*; touch go");
    job.finish([host]);
    assert_eq!(job.reported("input_bytes"), 120.0);
}

#[test]
fn a_late_host_that_is_excluded_for_not_seeing_the_inputs_ends_as_the_others_do() {
    if !machine::have_root() {
        return;
    }
    let mut job = two_folders("until [ -e go ]; do sleep 0.1; done; cat");
    job.set("--input", "in/a/1");
    job.sh("seq 10 29 >expected");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let first = job.start(&format!("{list} --host-index 0"));
    wait_until("the job runs", || job.count("live_nodes") == 1);
    let late = start_without(&job, "in", &format!("{list} --host-index 1"));
    wait_until("it is excluded", || job.sh("cat host-1.log").contains("is excluded"));
    job.write("go", "");
    job.finish([first, late]);
}

#[test]
fn but_not_if_it_sees_that_an_input_was_edited() {
    // Tasks that take a while are not batched with the last.
    let map = "sleep 0.1; until [ $LOGSTEP_TASK != 7 -o -e go ]; do sleep 0.1; done; cat";
    let job = two_folders(map);
    let list = format!("{} --threads 1 --save-every 100ms", Job::loopback_hosts(2));
    let [first, other] =
        [0, 1].map(|at| job.start(&format!("{list} --start-wait 5m --host-index {at}")));
    job.await_saved_over(6);
    other.kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.sh("seq 50 69 >in/a/1");
    let (calls, fault) = (Calls::all("open64", "*/.logstep-plan"), Fault::Error(Errno::NOENT));
    let late = job.start_faulty(calls, fault, &format!("{list} --host-index 1"));
    wait_until("it is excluded", || late.stderr().contains("this host is excluded"));
    job.write("go", "");
    late.wait().assert_refused(&["in/a/1"]);
    job.finish([first]);
}

/// Makes a `change` as `call` runs, and then starts a host that is excluded. Gives it once the job is over.
fn excluded_after(job: &Job, change: &str) -> Host {
    let list = format!("{} --threads 1 --suspect-after 5m", Job::loopback_hosts(2));
    let options = |index| format!("{list} --host-index {index} --start-wait 5m");
    job.write("hold", "");
    let lane = Calls::all("pread64", "*C/33.fq");
    let hosts = [0, 1].map(|index| job.start_faulty(lane.clone(), Fault::Hold, &options(index)));
    wait_until("a lane is being mapped", || job.matching_calls() > 0);
    let [first, other] = hosts;
    other.kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.sh(change);
    let (calls, fault) = (Calls::all("open64", "*/.logstep-plan"), Fault::Error(Errno::NOENT));
    let late = job.start_faulty(calls, fault, &options(1));
    wait_until("it is excluded", || late.stderr().contains("this host is excluded"));
    job.sh("rm hold");
    first.wait().assert_success();
    late
}

#[test]
fn nor_if_it_sees_that_a_lane_was_added() {
    let (job, _data) = large_patterns();
    let late = excluded_after(&job, "sed s/@r/@new/ A/1.fq >A/new.fq");
    late.wait().assert_refused(&["new.fq is a new input"]);
}

#[test]
fn lanes_that_it_finds_unchanged_do_not_fail_it() {
    let (job, _data) = large_patterns();
    excluded_after(&job, "true").wait().assert_success();
}

/// Waits until a host has checked the inputs of a finished job. Its verdict then stays fresh, however
/// late the next host starts.
pub fn await_verdict(job: &Job) {
    let find = "find . -name verdict -print -exec touch -d tomorrow {} + || true";
    wait_until("a host has checked the inputs", || !job.sh(find).is_empty());
}

#[test]
fn a_host_that_has_found_a_finished_job_changed_does_not_yield_to_one_with_the_old_inputs() {
    if !machine::have_root() {
        return;
    }
    for change in ["seq 50 59 >in/b/2", "seq 50 59 >in/b/1", "rm in/b/1"] {
        let job = two_folders("cat");
        job.run("").assert_success();
        job.sh(&format!("cp -a in old; {change}"));
        let list = Job::loopback_hosts(2);
        let sound = job.start(&format!("{list} --host-index 0"));
        await_verdict(&job);
        let wrapper =
            ["unshare", "--mount", "sh", "-c", r#"mount --bind old in && exec "$@""#, "sh"];
        let _stale = job.start_under(&wrapper, &format!("{list} --host-index 1")).wait();
        sound.wait().assert_refused(&["the job has changed", "in/b/"]);
    }
}

#[test]
fn a_new_input_of_a_finished_job_is_noticed_though_the_first_host_lacks_its_mount() {
    if !machine::have_root() {
        return;
    }
    // The second time, the hosts' tables of mounts are equal.
    for table in ["true", HIDE_MOUNTS] {
        let job = two_folders("cat");
        job.sh("mkdir in/c empty");
        job.run("").assert_success();
        job.sh("seq 50 59 >in/c/1");
        let list = Job::loopback_hosts(4);
        let start = |index, mount| {
            let script = format!("{mount} && {table} && exec \"$@\"");
            let options = format!("{list} --host-index {index}");
            job.start_under(&["unshare", "--mount", "sh", "-c", &script, "sh"], &options)
        };
        let _blind = start(0, "mount --bind empty in/c");
        await_verdict(&job);
        for host in [1, 2, 3].map(|index| start(index, "true")) {
            host.wait().assert_refused(&["in/c/1 is a new input"]);
        }
    }
}

#[test]
fn so_is_a_new_lane_but_only_a_run_that_no_host_has_passed_overwrites() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.sh("mv data/run2 data/later; mkdir data/run2");
    job.run("").assert_success();
    job.sh("mv data/later/* data/run2");
    let list = format!("{} --threads 1 --start-wait 5s --overwrite", Job::loopback_hosts(3));
    let blind = start_without(&job, "data/run2", &format!("{list} --host-index 0"));
    blind.wait().assert_success();
    await_verdict(&job);
    let others = || [1, 2].map(|index| job.start(&format!("{list} --host-index {index}")));
    for host in others() {
        host.wait().assert_refused(&["the hosts see different files", "sample P0001 has changed"]);
    }
    job.finish(others());
}

#[test]
fn most_hosts_cannot_overwrite_a_job_that_one_with_other_mounts_finds_unchanged() {
    overwrite_by_blind_hosts_is_refused(Duration::ZERO);
}

#[test]
fn nor_do_they_say_otherwise_if_that_one_pauses_before_it_answers() {
    overwrite_by_blind_hosts_is_refused(Duration::from_secs(7));
}

/// The sound host takes a `pause` as it is asked to look.
fn overwrite_by_blind_hosts_is_refused(pause: Duration) {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.run("").assert_success();
    // As for a job of an earlier release. With the tables, they would know that they lack a mount.
    std::fs::remove_dir_all(job.state().join("mounts")).unwrap();
    let list = format!("{} --threads 1 --start-wait 5m --overwrite", Job::loopback_hosts(3));
    let blind = [0, 1].map(|at| {
        let host = start_without(&job, "data/run2", &format!("{list} --host-index {at}"));
        wait_until("it has found the job changed", || !host.nodes().is_empty());
        await_verdict(&job);
        host
    });
    job.sh("mkdir other");
    let own_mounts = in_own_mounts(r#"mount -t tmpfs none other && exec "$@""#);
    let (draft, options) =
        (Calls::first("open64", "*/plans/*.names"), format!("{list} --host-index 2"));
    let sound = job.start_faulty_under(&own_mounts, draft, Fault::Stop, &options);
    wait_until("it is asked to look", || procfs::is_stopped(sound.pid()));
    thread::sleep(pause);
    sound.signal_all(Signal::CONT);
    for host in blind {
        host.wait().assert_refused(&["the hosts see different files", "nothing has changed"]);
    }
}

#[test]
fn a_log_that_is_hidden_as_the_lanes_are_checked_does_not_pass_them() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.run("").assert_success();
    job.sh("rm $(ls data/run2/*/*_R1.fq.gz | tail -n 1 | sed s/_R1/_R?/)");
    let read = Calls::first("open64", "*samples.csv");
    let host = job.start_faulty_under(&["unshare", "--mount"], read, Fault::Stop, "");
    wait_until("it plans", || procfs::is_stopped(host.pid()));
    job.sh(&format!("nsenter -t {} --mount --wd mount -t tmpfs none out.state/log", host.pid()));
    host.signal_all(Signal::CONT);
    host.wait().assert_refused(&["out.state/log"]);
}

#[test]
fn one_error_as_each_planner_writes_the_names_does_not_end_the_job() {
    let job = two_folders("cat");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(2));
    let hosts = [0, 1].map(|index| {
        let drafts = Calls { numbers: 1..=2, ..Calls::all("open64", "*/plans/*.names.*") };
        job.start_faulty(
            drafts,
            Fault::Error(Errno::STALE),
            &format!("{list} --host-index {index}"),
        )
    });
    job.finish(hosts);
    assert!(job.matching_calls() > 2, "they were not written again");
    assert!(!job.sh("cat host-*.log").contains("Stale file handle"));
}

/// Runs a finished job again on two hosts, and has the second come before the verdict of the first, which
/// lacks the folder `hidden`. `start` starts the second with the options that it is given.
fn rerun_in_time(job: &Job, hidden: &str, start: impl FnOnce(&str) -> Host) -> Host {
    let list = Job::loopback_hosts(2);
    match format!("{list} --host-index 0") {
        first if hidden.is_empty() => job.run(&first).assert_success(),
        first => start_without(job, hidden, &first).wait().assert_success(),
    };
    await_verdict(job);
    let verdict = job.sh("find . -name verdict");
    let round = verdict.trim().strip_suffix("/verdict").unwrap();
    let (signatures, progress) = (format!("ls {round}/host-*"), format!("{round}/../../progress"));
    // Its first look at the check's progress blocks, so it cannot lose patience.
    job.sh(&format!("mv {round}/verdict .; rm -f {progress}; mkfifo {progress}"));
    let second = start(&format!("{list} --host-index 1"));
    wait_until("it has come", || job.sh(&signatures).lines().count() == 2);
    job.sh(&format!("mv verdict {round}; exec 3<>{progress}; rm {progress}"));
    second
}

fn in_own_mounts(script: &str) -> [&str; 6] {
    ["unshare", "--mount", "sh", "-c", script, "sh"]
}

#[test]
fn a_later_host_whose_inputs_hang_takes_the_first_ones_word() {
    let job = two_folders("cat");
    job.run("").assert_success();
    job.write("hold", "");
    let start =
        |options: &str| job.start_faulty(Calls::all("opendir", "in/b"), Fault::Hold, options);
    let hung = rerun_in_time(&job, "", start);
    wait_until("it gives up", || hung.stderr().contains("takes another host's word"));
    hung.wait().assert_success();
}

#[test]
fn unless_it_has_other_mounts_and_so_may_be_the_only_one_with_a_new_input() {
    if !machine::have_root() {
        return;
    }
    for fault in [Fault::Hold, Fault::Error(Errno::ACCESS)] {
        let (job, list) = (two_folders("cat"), Job::loopback_hosts(2));
        start_without(&job, "in/b", "").wait().assert_success();
        start_without(&job, "in/b", &format!("{list} --host-index 0")).wait().assert_success();
        await_verdict(&job);
        job.write("hold", "");
        let looks = Calls::all("opendir", "in/b");
        let sick = job.start_faulty(looks, fault, &format!("{list} --host-index 1"));
        sick.wait().assert_refused(&["cannot tell whether they hold new inputs"]);
    }
}

#[test]
fn nor_does_it_pass_the_job_if_it_must_refuse_that_input() {
    if !machine::have_root() {
        return;
    }
    let (calling, _data) = two_runs();
    let sharing = two_folders("cat").args(["--share", "table"]);
    let naming = two_folders("cat").args(["--input", "table"]);
    [&sharing, &naming].into_iter().for_each(|job| drop(job.sh("seq 9999 >table")));
    for (job, hidden, unfit) in [
        (two_folders("cat"), "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (sharing, "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (naming, "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (
            calling,
            "data/run2",
            "for run in data/run2/*; do cp $run/00001_R1.fq.gz $run/lone_R1.fq.gz; done",
        ),
    ] {
        let list = Job::loopback_hosts(2);
        start_without(&job, hidden, "").wait().assert_success();
        start_without(&job, hidden, &format!("{list} --host-index 0")).wait().assert_success();
        await_verdict(&job);
        job.sh(unfit);
        let exit = job.run(&format!("{list} --host-index 1"));
        exit.assert_refused(&[hidden.trim_start_matches("data/")]);
    }
}

#[test]
fn a_host_with_other_mounts_that_cannot_look_refuses_though_it_has_come_in_time() {
    if !machine::have_root() {
        return;
    }
    for fault in [Fault::Hold, Fault::Error(Errno::ACCESS)] {
        let job = two_folders("cat");
        start_without(&job, "in/b", "").wait().assert_success();
        job.write("hold", "");
        let looks = Calls::all("opendir", "in/b");
        let sick = rerun_in_time(&job, "in/b", |options| job.start_faulty(looks, fault, options));
        sick.wait().assert_refused(&["cannot tell whether they hold new inputs"]);
    }
}

#[test]
fn and_so_does_one_that_must_refuse_a_new_input() {
    if !machine::have_root() {
        return;
    }
    let (calling, _data) = two_runs();
    let sharing = two_folders("cat").args(["--share", "table"]);
    let naming = two_folders("cat").args(["--input", "table"]);
    [&sharing, &naming].into_iter().for_each(|job| drop(job.sh("seq 9999 >table")));
    for (job, hidden, unfit) in [
        (two_folders("cat"), "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (sharing, "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (naming, "in/b", "seq 9999 | gzip | head -c 999 >in/b/2.gz"),
        (
            calling,
            "data/run2",
            "for run in data/run2/*; do cp $run/00001_R1.fq.gz $run/lone_R1.fq.gz; done",
        ),
    ] {
        start_without(&job, hidden, "").wait().assert_success();
        job.sh(unfit);
        let exit = rerun_in_time(&job, hidden, |options| job.start(options)).wait();
        exit.assert_refused(&["has not read", hidden.trim_start_matches("data/")]);
    }
}

#[test]
fn but_it_does_if_the_job_has_read_all_that_it_finds() {
    if !machine::have_root() {
        return;
    }
    let (calling, _data) = two_runs();
    let sharing = two_folders("cat").args(["--share", "in/a/1"]);
    // It can count the inputs, but it cannot plan for those that it lacks.
    let naming = two_folders("cat").args(["--input", "named/1", "--share", "in/a/1"]);
    sharing.sh("mkdir empty");
    naming.sh("mkdir named; touch named/1");
    calling.sh("mkdir data/more; cd data; name=$(ls run2 | head -n 1); mv run2/$name/00001_* more
        echo $name,$name,M,more/00001_R1.fq.gz,more/00001_R2.fq.gz >>samples.csv");
    for (job, hidden) in [(sharing, "empty"), (naming, "named"), (calling, "data/more")] {
        job.run("").assert_success();
        rerun_together_without(&job, hidden).wait().assert_success();
    }
}

/// Runs a finished job again on two hosts. The second lacks `hidden`, and comes as the first checks.
fn rerun_together_without(job: &Job, hidden: &str) -> Host {
    let script = format!("mount -t tmpfs none {hidden} && exec \"$@\"");
    let list = format!("{} --threads 1", Job::loopback_hosts(2));
    let [first, late] = [(0, &[][..]), (1, &in_own_mounts(&script)[..])].map(|(index, outer)| {
        let signing = Calls::first("open64", "*/reruns/*/host-?");
        let options = format!("{list} --host-index {index}");
        let host = job.start_faulty_under(outer, signing, Fault::Stop, &options);
        wait_until("it has come", || procfs::is_stopped(host.pid()));
        host
    });
    first.signal_all(Signal::CONT);
    first.wait().assert_success();
    await_verdict(job);
    late.signal_all(Signal::CONT);
    late
}

#[test]
fn a_change_just_after_other_hosts_have_run_the_job_again_is_refused() {
    if !machine::have_root() {
        return;
    }
    // The last two times, the later hosts have other mounts than the first.
    for (change, hidden) in [
        ("echo 1 >>in/b/1", ""),
        ("rm in/b/1", ""),
        ("echo 1 >in/b/2", "empty"),
        ("rm in/b/1", "empty"),
    ] {
        let (job, list) = (two_folders("cat"), Job::loopback_hosts(3));
        job.sh("mkdir empty");
        job.run("").assert_success();
        job.run(&format!("{list} --host-index 0")).assert_success();
        await_verdict(&job);
        let run =
            |index| start_without(&job, hidden, &format!("{list} --host-index {index}")).wait();
        run(1).assert_success();
        await_verdict(&job);
        job.sh(change);
        run(2).assert_refused(&["in/b/"]);
    }
}

#[test]
fn nor_does_a_host_that_cannot_look_take_a_pass_that_may_be_an_earlier_runs() {
    let (job, list) = (two_folders("cat"), Job::loopback_hosts(2));
    job.run("").assert_success();
    job.run(&format!("{list} --host-index 0")).assert_success();
    await_verdict(&job);
    job.sh("echo 1 >in/b/2");
    let (looks, denial) = (Calls::all("opendir", "in/b"), Fault::Error(Errno::ACCESS));
    let exit = job.start_faulty(looks, denial, &format!("{list} --host-index 1")).wait();
    exit.assert_refused(&["cannot tell whether they hold new inputs"]);
}

#[test]
fn nor_does_a_task_take_the_pass_of_another_step() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.run("").assert_success();
    run_as_task(&job, &Step::new(2, 1), 0, "").assert_success();
    await_verdict(&job);
    job.sh("mkdir empty; rm in/b/1");
    run_as_task(&job, &Step::new(2, 1), 1, "empty").assert_refused(&["in/b/1"]);
}

#[test]
fn nor_an_earlier_one_of_its_own_step_which_may_give_the_command_twice() {
    if !machine::have_root() {
        return;
    }
    for hidden in ["", "empty"] {
        let (job, step) = (two_folders("cat"), Step::new(2, 1));
        job.run("").assert_success();
        run_as_task(&job, &step, 0, "").assert_success();
        await_verdict(&job);
        job.sh("mkdir empty; rm in/b/1");
        run_as_task(&job, &step, 1, hidden).assert_refused(&["in/b/1"]);
    }
}

/// Runs a task that lacks the folder `hidden`, unless that is "".
fn run_as_task(job: &Job, step: &Step, rank: u32, hidden: &str) -> Exit {
    let mount = format!("[ -z '{hidden}' ] || mount -t tmpfs none '{hidden}'");
    let script = format!("{mount} && exec env {} \"$@\"", step.variables(rank));
    job.start_under(&in_own_mounts(&script), "").wait()
}

#[test]
fn but_a_later_host_that_only_lacks_inputs_takes_the_first_ones_word() {
    if !machine::have_root() {
        return;
    }
    for hidden in ["in", "in/b"] {
        let job = two_folders("cat");
        job.run("").assert_success();
        // It knows that the pass is its own run's, since it has waited for it.
        job.finish([rerun_together_without(&job, hidden)]);
    }
}

#[test]
fn a_host_with_a_state_folder_of_its_own_runs_no_job_there() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --start-wait 100ms", Job::loopback_hosts(3));
    let sound = [0, 1].map(|index| job.start(&format!("{list} --host-index {index} --nodes 1")));
    wait_until("the job runs", || job.count("live_nodes") == 2);
    let mut private = start_without(&job, "results", &format!("{list} --host-index 2"));
    wait_until("it has decided", || {
        private.has_exited() || job.sh("cat host-2.log").contains("epoch")
    });
    job.write("go", "");
    private.wait().assert_refused(&["sees another folder at", "results/out.state"]);
    job.finish(sound);
}

#[test]
fn a_stranger_on_a_missing_hosts_port_does_not_stop_a_minority() {
    let job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    let list = Job::loopback_hosts(2);
    let words = Vec::from_iter(list.split([' ', ',']));
    let [missing, present] = [1, 2].map(|at| format!("{}:{}", words[at], words[4]));

    // The stranger has an earlier command turn a call away, and gives that answer to every caller.
    let earlier = job.start(&format!("{list} --host-index 1 --start-wait 5m"));
    wait_until("it listens", || TcpStream::connect(&present).is_ok());
    let mut message = [0; 96];
    message[..8].copy_from_slice(b"logstep\x04");
    let mut call = TcpStream::connect(present).unwrap();
    call.write_all(&message).and_then(|()| call.read_exact(&mut message)).unwrap();
    earlier.signal(Signal::TERM);
    let _ = earlier.wait();
    let stranger = TcpListener::bind(missing).unwrap();
    let (answered, answers) = mpsc::channel();
    thread::spawn(move || {
        for mut call in stranger.incoming().flatten() {
            let _ = call.read_exact(&mut [0; 96]).and_then(|()| call.write_all(&message));
            let _ = answered.send(());
        }
    });

    let mut host = job.start(&format!("{list} --host-index 1 --start-wait 1s"));
    let mut calls = 0;
    wait_until("it has stopped, or works though it has heard the stranger", || {
        calls += answers.try_iter().count();
        host.has_exited() || calls > 3 && !job.attempts().is_empty()
    });
    job.write("go", "");
    assert!(!host.wait().stderr.contains("sees another folder"), "a stranger has stopped the job");
}

#[test]
fn files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not() {
    let job = two_folders("[ $LOGSTEP_TASK != 7 -o -e go ] && cat");
    job.sh("touch -d 2020-01-01 in/*/1");
    job.run("--keep-going").assert_refused(&["task 7"]);
    let swap = "mv in/a/1 spare; mv in/b/1 in/a/1; mv spare in/b/1; touch go";
    job.sh(swap);
    job.run("").assert_refused(&["in/a/1 was"]);
    job.sh(&format!("{swap}; cp -a in copy; rm -r in; mv copy in; chmod 400 in/*/1"));
    job.finish([job.start("")]);
    assert_eq!(job.reported("tasks_run"), 1.0);
}

/// Two samples, `A` and `C`, with many lanes, no two of a sample with one date.
pub fn large_patterns() -> (Job, TempDir) {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut job = Job::call(data.path(), "--patients 1 --genome-size 30000 --depth 2");
    job.sh("echo patient,sample,lane,fastq_1,fastq_2 >sheet.csv
        for name in A C; do
            mkdir $name; echo \"$name,$name,1,$name/*.fq,\" >>sheet.csv
            for lane in $(seq 65); do
                printf '@r%s\\n%sCGT\\n+\\nFFFF\\n' $lane $name >$name/$lane.fq
                touch -d @$((1600000000 + lane)) $name/$lane.fq
            done
        done");
    job.set("--samples", "sheet.csv");
    (job, data)
}

#[test]
fn so_are_lanes_of_large_patterns_which_are_read_again_only_once_their_inodes_have_changed() {
    let (job, _data) = large_patterns();
    job.run("").assert_success();
    let read_by_rerun = || {
        job.start_faulty(Calls::all("pread64", "*.fq"), Fault::Hold, "").wait().assert_success();
        job.matching_calls()
    };
    assert_eq!(read_by_rerun(), 0);
    let swap = "mv A/1.fq spare; mv C/1.fq A/1.fq; mv spare C/1.fq";
    job.sh(swap);
    job.run("").assert_refused(&["A/1.fq", "other content"]);
    job.sh(&format!("{swap}; cp -a A copy; mv A old; mv copy A; chmod 400 C/*"));
    assert_eq!(read_by_rerun(), 130);
}

#[test]
fn a_lane_that_cannot_be_read_fails_only_its_own_task_if_the_job_keeps_going() {
    let (job, _data) = large_patterns();
    let (calls, fault) = (Calls::all("*read*", "*A/1.fq"), Fault::Error(Errno::IO));
    job.start_faulty(calls, fault, "--keep-going").wait().assert_refused(&["A/1.fq"]);
    job.run("").assert_success();
    assert_eq!(job.reported("tasks_run"), 1.0);
}

#[test]
fn one_of_two_hosts_that_cannot_read_a_lane_does_not_stop_a_job_that_keeps_going() {
    let (job, _data) = large_patterns();
    let list = format!("{} --threads 1 --start-wait 5m --keep-going", Job::loopback_hosts(2));
    // So many tries does its listing make.
    let calls = Calls { numbers: 1..=5, ..Calls::all("*read*", "*A/1.fq") };
    let sick = job.start_faulty(calls, Fault::Error(Errno::IO), &format!("{list} --host-index 1"));
    for host in [job.start(&format!("{list} --host-index 0")), sick] {
        host.wait().assert_success();
    }
}

/// Whether a resume refuses an edit that keeps the size, the date, the middle and both ends of an input
/// of so many `lines`.
fn is_hidden_edit_refused(lines: u32, options: &str) -> bool {
    let input: String = (100_000..100_000 + lines).map(|line| format!("{line}\n")).collect();
    let map = "[ $LOGSTEP_TASK = 0 -o -e go ] && cat";
    let job = Job::grouping(input.as_bytes()).args(["--map", map]);
    job.run(&format!("--keep-going {options}")).assert_refused(&["task 1"]);
    job.sh("sed s/102000/xxxxxx/ in0 >edited; touch -r in0 edited; mv edited in0; touch go");
    let exit = job.run(options);
    if !exit.status.success() {
        exit.assert_refused(&["in0 was"]);
    }
    !exit.status.success()
}

#[test]
fn so_is_any_edit_of_a_file_that_is_small_or_that_planning_reads() {
    assert!(is_hidden_edit_refused(10_000, "--task-size 32KiB"));
    assert!(is_hidden_edit_refused(300_000, "--task-lines 150000"));
}

#[test]
fn an_edit_that_keeps_a_large_files_size_date_and_excerpts_is_refused() {
    assert!(is_hidden_edit_refused(300_000, "--task-size 1MiB"), "the edit went unnoticed");
}

#[test]
fn so_is_a_lane_with_other_content() {
    let (job, _data) = two_runs();
    let bad = job.sh("ls data/run2/*/*_R1.fq.gz | tail -n 1");
    job.sh(&format!("mv {0} good; echo 'not FASTQ' >{0}", bad.trim()));
    job.run("--keep-going").assert_refused(&["_R1.fq.gz"]);
    let saved = job.sh("ls data/run1/*/*_R1.fq.gz | head -n 1");
    let (bad, saved) = (bad.trim(), saved.trim());
    job.sh(&format!(
        "mv good {bad}; mv {saved} kept; tr A C <kept >{saved}; touch -r kept {saved}"
    ));
    job.run("").assert_refused(&[saved.strip_prefix("data/").unwrap(), "other content"]);
    job.sh(&format!("cp -p kept {saved}"));
    job.finish([job.start("")]);
}

/// Starts three hosts, of which the last two do not find the input at these of their looks for it.
fn start_with_most_blind(job: &Job, numbers: RangeInclusive<usize>, wait: &str) -> [Host; 3] {
    let list =
        format!("{} --threads 1 --start-wait {wait} --suspect-after 5m", Job::loopback_hosts(3));
    [0, 1, 2].map(|index| {
        let options = format!("{list} --host-index {index}");
        let looks = Calls { name: "statx", path: "*in0*", numbers: numbers.clone() };
        match index {
            0 => job.start(&options),
            _ => job.start_faulty(looks, Fault::Error(Errno::NOENT), &options),
        }
    })
}

#[test]
fn an_input_that_is_hidden_from_most_hosts_for_a_moment_does_not_end_the_launch() {
    let job = Job::grouping(b"b\na\n");
    job.finish(start_with_most_blind(&job, 1..=8, "5m"));
}

#[test]
fn nor_does_one_that_they_lack_for_longer_while_another_host_finds_it() {
    if !machine::have_root() {
        return;
    }
    // That is for over a minute, which only `--start-wait` allows.
    let (job, hosts) = start_with_most_unmounted(20);
    job.finish(hosts);
}

/// Starts three hosts, of which the last two get the input's mount once the first has planned so often.
fn start_with_most_unmounted(plans: usize) -> (Job, [Host; 3]) {
    let mut job = two_folders("cat");
    job.set("--input", "in/a");
    job.sh("cp in/a/1 expected");
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    // There is no file `hold`, so these calls are only counted. Each plan has a look before it.
    let mut first = job.start_faulty(Calls::all("opendir", "in/a"), Fault::Hold, &options(0));
    let [second, third] = [1, 2].map(|index| start_without(&job, "in", &options(index)));
    wait_until("it has planned again and again", || {
        first.has_exited() || job.matching_calls() >= 2 * plans
    });
    assert!(!first.has_exited(), "the launch has ended");
    for host in [&second, &third] {
        job.sh(&format!("nsenter --target {} --mount --wd umount -l in", host.pid()));
    }
    (job, [first, second, third])
}

#[test]
fn one_that_stays_hidden_from_them_is_refused_with_their_names() {
    let job = Job::grouping(b"b\na\n");
    for host in start_with_most_blind(&job, 1..=1000, "30s") {
        host.wait().assert_refused(&["on host", ".2", " and ", ".3", "in0"]);
    }
}

#[test]
fn a_leader_that_cannot_read_the_plan_at_the_end_still_writes_the_provenance() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let host = job.start("");
    wait_until("it maps", || job.path("mapping").exists());
    job.sh("rm results/out.state/plans/*.basis*; touch go");
    job.finish([host]);
    let provenance = job.sh("cat results/out.state/provenance.json");
    assert!(["--map", "omissions", ".basis"].iter().all(|it| provenance.contains(it)));
}

#[test]
fn a_host_that_is_alone_on_a_state_folder_that_the_others_have_left_announces_no_phase() {
    if !machine::have_root() {
        return;
    }
    let job = copied();
    job.sh("mv results old; mv copy results; mv old copy; touch go");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let exit = job.start_under(&ON_THE_COPY, &options).wait();
    assert!(!exit.stderr.contains("saved phase"), "it has announced a phase");
}

#[test]
fn a_host_that_lacks_some_inputs_of_a_finished_job_exits_as_the_others_do() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.run("").assert_success();
    let list = Job::loopback_hosts(2);
    let blind = start_without(&job, "in/b", &format!("{list} --host-index 0"));
    await_verdict(&job);
    start_without(&job, "", &format!("{list} --host-index 1")).wait().assert_success();
    let exit = blind.wait();
    assert!(!exit.stderr.contains("is no longer an input"), "it has refused the finished job");
    exit.assert_success();
}
