//! A host whose mount goes wrong in mid-job saves nothing that counts, and is named.

use std::thread;

use crate::harness::{
    Host, Job, Signal,
    file_faults::{Calls, Fault},
    machine, procfs, wait_until,
};

const TASKS: usize = 40;

/// The first tasks wait for the file `go`, and the last for `end`.
const GATES: &str = "until [ -e go ]; do sleep 0.1; done; sleep 0.1
    [ $LOGSTEP_TASK != 39 ] || until [ -e end ]; do sleep 0.1; done";

/// Three hosts that have begun their first tasks, each with mounts of its own.
fn start(job: &Job, options: &str) -> Vec<Host> {
    start_under(job, &[], options)
}

fn start_under(job: &Job, wrapper: &[&str], options: &str) -> Vec<Host> {
    let list = Job::loopback_hosts(3);
    let start = |index| {
        let options =
            format!("{list} --host-index {index} --threads 2 --save-every 100ms {options}");
        job.start_under(&[&["unshare", "--mount"], wrapper].concat(), &options)
    };
    let hosts = (0..3).map(start).collect();
    wait_until("every host is at work", || job.attempts().len() >= 6);
    hosts
}

/// Runs a script among a host's own mounts.
fn on_host(job: &Job, host: &Host, script: &str) {
    let pid = host.pid();
    job.sh(&format!("nsenter --target {pid} --mount --wd sh -c '{script}'"));
}

fn empty(folder: &str) -> String {
    format!("mount -t tmpfs none {folder}")
}

/// The copy is on the same file system. Files may be deleted while it is made.
fn copy(folder: &str) -> String {
    format!("cp -a {folder} copy; mount --bind copy {folder}")
}

/// Has the job save all that it can, and then resumes it on a sound host.
fn assert_saved_work_holds(job: &Job, hosts: Vec<Host>) {
    job.await_saved_over(TASKS - 2);
    hosts.into_iter().for_each(Host::kill);
    let attempts = job.attempts().len();
    job.write("end", "");
    job.finish([job.start("")]);
    assert_eq!(job.tasks_since(attempts), 1, "tasks that were announced as saved ran again");
}

#[test]
fn an_old_kernel_tells_two_mounts_of_one_file_system_apart() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let hosts = start_under(&job, &["env", &job.preload("old_kernel")], "");
    on_host(&job, &hosts[1], &copy("out.state/runs"));
    job.write("go", "");
    assert_saved_work_holds(&job, hosts);
}

#[test]
fn no_phase_counts_a_file_that_went_to_a_private_folder() {
    if !machine::have_root() {
        return;
    }
    let cases = [
        (2, empty("out.state/runs")),
        (0, empty("out.state/runs")),
        (1, copy("out.state/runs")),
        (0, empty("out.state/manifests")),
        (0, empty("out.state/log")),
        (0, copy("out.state/log")),
        (2, empty("out.state")),
        (0, copy("out.state")),
    ];
    thread::scope(|scope| {
        for (sick, script) in &cases {
            scope.spawn(move || {
                let job = Job::numbered(TASKS, GATES, "");
                let hosts = start(&job, "");
                on_host(&job, &hosts[*sick], script);
                job.write("go", "");
                job.await_saved_over(TASKS - 2);
                job.assert_excluded(*sick, "not on the storage that the job shares");
                assert_saved_work_holds(&job, hosts);
            });
        }
    });
}

#[test]
fn nor_one_that_went_to_a_mount_which_comes_and_goes() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let hosts = start(&job, "");
    let flap = "cp -a out.state/runs copy; touch go; for turn in $(seq 100); do
        mount --bind copy out.state/runs; sleep 0.01; umount -l out.state/runs; done";
    on_host(&job, &hosts[0], flap);
    assert_saved_work_holds(&job, hosts);
}

#[test]
fn the_shared_storage_may_be_mounted_afresh() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let hosts = start(&job, "");
    hosts.iter().for_each(|host| on_host(&job, host, "mount --bind out.state out.state"));
    job.write("go", "");
    job.await_saved_over(TASKS - 2);
    assert_eq!((job.count("epoch"), job.excluded()), (1, vec![]));
    assert_saved_work_holds(&job, hosts);
}

#[test]
fn parts_count_only_in_the_shared_folder_on_whichever_file_system_that_is() {
    if !machine::have_root() {
        return;
    }
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let apart = format!("--state {}/state", elsewhere.path().display());
    for (sick, options, folder) in [(0, "", "out.state/out"), (1, &*apart, ".out.logstep-*")] {
        let job = Job::numbered(TASKS, GATES, "");
        let mut hosts = start(&job, options);
        on_host(&job, &hosts[sick], &empty(folder));
        job.sh("touch go end");
        let _sick = hosts.remove(sick);
        hosts.into_iter().for_each(|host| host.wait().assert_success());
        job.assert_answer();
        let log = job.sh(&format!("cat host-{sick}.log"));
        assert!(log.contains("excluded") && log.contains("that the job shares"), "{log}");
    }
}

#[test]
fn a_host_that_starts_alone_on_a_copy_of_the_hidden_folder_does_not_launch_there() {
    if !machine::have_root() {
        return;
    }
    // Those that go on are a lone host with the original, or two that have moved to the copy.
    for (moving, later) in [("true", &[0][..]), ("mv results old; mv copy results", &[0, 1])] {
        let mut job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
        job.sh("mkdir results");
        job.store_in(&job.path("results"));
        let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
        let state = format!("--state {} --threads 1", elsewhere.path().display());
        let earlier = job.start(&state);
        wait_until("the job runs", || !job.attempts().is_empty());
        earlier.kill();
        job.sh("cp -a results copy; touch go");
        let list = format!("{state} {}", Job::loopback_hosts(2));
        let alone = format!("{list} --host-index 0 --start-wait 100ms");
        let exit = job.start_under(&crate::views::ON_THE_COPY, &alone).wait();
        exit.assert_refused(&[".out.logstep-", "is a copy of the folder"]);
        assert!(!job.path("copy/out").exists());
        job.sh(moving);
        let wait = if later.len() == 1 { "100ms" } else { "5m" };
        let start = |index| job.start(&format!("{list} --host-index {index} --start-wait {wait}"));
        job.finish(later.iter().map(start));
        assert_eq!(job.sh("ls -A results"), "out\n");
    }
}

#[test]
fn a_host_that_joins_with_an_older_copy_of_the_hidden_folder_is_excluded() {
    if !machine::have_root() {
        return;
    }
    let (mut job, elsewhere) =
        (Job::numbered(TASKS, GATES, ""), tempfile::tempdir_in("/dev/shm").unwrap());
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    let state = format!("--state {} --threads 1", elsewhere.path().display());
    let earlier = job.start(&state);
    wait_until("the job runs", || !job.attempts().is_empty());
    earlier.kill();
    job.sh("cp -a results copy; rm ran");
    let list = Job::loopback_hosts(3);
    let options = |index| format!("{state} {list} --host-index {index} --start-wait 100ms");
    let sound = [0, 1].map(|index| job.start(&options(index)));
    wait_until("both are at work", || job.attempts().len() >= 2);
    let on_the_copy = r#"mount --bind copy results && exec "$@""#;
    let sick = job.start_under(&["unshare", "--mount", "sh", "-c", on_the_copy, "sh"], &options(2));
    let is_excluded = || sick.stderr().contains("this host is excluded");
    wait_until("it has joined", || job.attempts().len() >= 3 || is_excluded());
    job.sh("touch go end");
    wait_until("it is done", || {
        is_excluded() || job.output().exists() || job.attempts().len() > 2 * TASKS
    });
    assert_eq!(job.sh("find copy -name '*.part' -size +0"), "");
    job.finish(sound);
}

#[test]
fn a_leader_with_a_copy_of_the_old_output_leaves_its_replacement_to_the_others() {
    if !machine::have_root() {
        return;
    }
    let mut job = Job::numbered(TASKS, GATES, "");
    job.store_in(&job.path("results"));
    job.sh("touch go end");
    job.finish([job.start("--state state --threads 4")]);
    job.sh("rm go ran; touch -d yesterday results/out");
    let mut hosts = start(&job, "--state state --overwrite");
    on_host(&job, &hosts[0], &copy("results"));
    job.write("go", "");
    let _sick = hosts.remove(0);
    job.finish(hosts);
    job.sh("test results/out -nt copy/out");
}

#[test]
fn a_mount_that_goes_wrong_during_planning_leaves_nothing_beside_the_output() {
    if !machine::have_root() {
        return;
    }
    let data = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 30000 --depth 2");
    // Planning asks this program for its version.
    job.write(
        "bcftools",
        "#!/bin/sh\ntouch planning; until [ -e go ]; do sleep 0.1; done; echo 1\n",
    );
    job.sh("chmod +x bcftools");
    let wrapper = ["unshare", "--mount", "sh", "-c", r#"PATH=$PWD:$PATH exec "$@""#, "sh"];
    let host = job.start_under(&wrapper, "--caller bcftools");
    wait_until("the host is planning", || job.path("planning").exists());
    on_host(&job, &host, &copy("out.state"));
    job.write("go", "");
    host.wait().assert_refused(&["not on the storage that the job shares"]);
    assert_eq!(job.sh("find . -name '.out.logstep-*'"), "");
}

#[test]
fn a_host_that_has_lost_its_links_to_the_shared_files_resigns_and_makes_them_again() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let hosts = start(&job, "");
    let node = &hosts[2].nodes()[0];
    let folder = job.sh(&format!("readlink /proc/{}/fd/* | grep /logstep-shared-", node.parent));
    job.sh(&format!("find {} -type l -delete", folder.trim()));
    job.sh(&format!("kill -9 {}", node.pid));
    wait_until("it is excluded", || !job.excluded().is_empty());
    job.assert_excluded(2, "cannot read the plan");
    wait_until("it is back", || job.excluded().is_empty() && job.count("live_nodes") == 3);
    job.sh("touch go end");
    job.finish(hosts);
}

#[test]
fn the_last_member_leaves_the_job_to_a_host_that_is_mended() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let mut hosts = start(&job, "");
    hosts.remove(2).kill();
    on_host(&job, &hosts[1], &empty("out.state/runs"));
    job.write("go", "");
    wait_until("one host is left", || job.count("live_nodes") == 1);
    on_host(&job, &hosts[1], "umount -l out.state/runs");
    on_host(&job, &hosts[0], &empty("out.state/runs"));
    job.write("end", "");
    hosts.remove(1).wait().assert_success();
    job.assert_answer();
}

#[test]
fn a_job_whose_runs_are_deleted_under_it_says_how_to_go_on() {
    let job = Job::numbered(TASKS, GATES, "");
    let host = job.start("--nodes 2 --threads 2 --save-every 100ms");
    wait_until("it is at work", || !job.attempts().is_empty());
    job.sh("rm -r out.state/runs; touch go");
    host.wait().assert_refused(&["out.state/runs has been removed", "same command again"]);
    job.write("end", "");
    job.finish([job.start("--nodes 4")]);
}

#[test]
fn commands_find_the_shared_files_while_the_state_folder_is_hidden() {
    if !machine::have_root() {
        return;
    }
    let map = r#"touch waiting; until [ -e hidden ]; do sleep 0.1; done
        cat "$LOGSTEP_SHARED/tag" >seen; touch looked; until [ -e go ]; do sleep 0.1; done"#;
    let job = Job::numbered(1, map, "").args(["--share", "tag"]);
    job.write("tag", "there");
    let host = job.start_under(&["unshare", "--mount"], "--threads 1");
    wait_until("it maps", || job.path("waiting").exists());
    on_host(&job, &host, &format!("{}; touch hidden", empty("out.state")));
    wait_until("it has looked", || job.path("looked").exists());
    assert_eq!(job.sh("cat seen"), "there");
}

#[test]
fn a_host_whose_log_is_hidden_is_excluded_and_stays() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(TASKS, GATES, "");
    let mut hosts = start(&job, "");
    on_host(&job, &hosts[0], &copy("out.state/log"));
    // The first host has to open the epoch that follows, so it is its command that meets the mount.
    hosts.remove(2).kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.assert_excluded(0, "not on the storage that the job shares");
    job.write("go", "");
    job.await_saved_over(TASKS - 2);
    assert!(!hosts[0].has_exited());
    job.write("end", "");
    job.finish(hosts);
}

#[test]
fn a_host_whose_log_is_hidden_as_it_is_about_to_launch_leaves_that_to_another() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (Job::numbered(TASKS, GATES, ""), Job::loopback_hosts(3));
    start(&job, "").into_iter().for_each(Host::kill);
    job.sh("touch go end");
    let options = |index| format!("{list} --host-index {index} --start-wait 5m");
    let draft = Calls::first("open64", "*out.state/log/.*");
    let sick = job.start_faulty_under(&["unshare", "--mount"], draft, Fault::Stop, &options(0));
    let others = [1, 2].map(|index| job.start(&options(index)));
    wait_until("it is about to write the record", || procfs::is_stopped(sick.pid()));
    on_host(&job, &sick, &copy("out.state/log"));
    sick.signal_all(Signal::CONT);
    job.finish(others.into_iter().chain([sick]));
}

#[test]
fn so_does_one_that_has_joined_late_and_meets_that_only_at_the_end() {
    if !machine::have_root() {
        return;
    }
    let ((job, _data), list) = (crate::views::two_runs(), Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index} --threads 1 --start-wait 100ms");
    job.write("hold", "");
    let (rename, outer) = (Calls::first("rename", "*.staging"), ["unshare", "--mount"]);
    let first = job.start_faulty(rename, Fault::Hold, &options(0));
    wait_until("the job runs", || job.count("epoch") > 0);
    let late = job.start_under(&outer, &options(2));
    wait_until("it has started its nodes", || !late.nodes().is_empty());
    on_host(&job, &late, &empty("out.state/log"));
    job.sh("rm hold");
    job.finish([first, late]);
}

/// Starts host 0 of two with an empty folder over the log, and lets the job go to its end.
fn resume_without_the_log(job: &Job, list: &str) -> Host {
    let host = job.start("--threads 1");
    wait_until("the job runs", || !job.attempts().is_empty());
    job.sh("touch go");
    host.signal(Signal::TERM);
    host.wait().assert_code(75);
    job.sh("touch end");
    let hide = format!(r#"{} && exec "$@""#, empty("out.state/log"));
    let options = format!("{list} --host-index 0 --start-wait 5m");
    let mut sick = job.start_under(&["unshare", "--mount", "sh", "-c", &hide, "sh"], &options);
    wait_until("it has started its nodes", || sick.has_exited() || !sick.nodes().is_empty());
    sick
}

#[test]
fn a_host_whose_log_is_hidden_from_its_start_exits_with_the_others() {
    if !machine::have_root() {
        return;
    }
    for is_mended in [false, true] {
        let (job, list) = (Job::numbered(TASKS, GATES, ""), Job::loopback_hosts(2));
        let sick = resume_without_the_log(&job, &list);
        if is_mended {
            // The ending that it then finds is the earlier launch's.
            on_host(&job, &sick, "umount -l out.state/log");
        }
        job.finish([sick, job.start(&format!("{list} --host-index 1 --start-wait 5m"))]);
    }
}

#[test]
fn so_does_one_whose_state_folder_is_hidden_as_it_makes_the_secret() {
    if !machine::have_root() {
        return;
    }
    // What the mount shows may well be another account's.
    for owner in [0, 1] {
        let (job, list) = (Job::numbered(TASKS, GATES, ""), Job::loopback_hosts(3));
        job.sh("touch go end");
        let options = |index| format!("{list} --host-index {index} --start-wait 5m");
        let link = Calls::first("linkat", "*out.state/secret");
        let sick = job.start_faulty_under(&["unshare", "--mount"], link, Fault::Stop, &options(2));
        wait_until("it is about to make the secret", || procfs::is_stopped(sick.pid()));
        on_host(&job, &sick, &format!("{} -o uid={owner}", empty("out.state")));
        sick.signal_all(Signal::CONT);
        job.finish([job.start(&options(0)), job.start(&options(1)), sick]);
    }
}
