//! A host that is alive but unwell is excluded, and a cause that is everywhere excludes nobody.

use std::thread;

use rustix::{io::Errno, process::Signal};

use crate::{
    bad_tasks::CRASH,
    harness::{
        Host, Job,
        file_faults::{Calls, Fault},
        machine, ms, wait_until,
    },
};

const MISSING_LIBRARY: &str = "echo 'libhts.so: not found' >&2; exit 127";

fn on_host(host: usize, script: &str) -> String {
    format!("if [ $HOST = {host} ] && [ ! -e mended ]; then {script}; fi")
}

#[test]
fn a_host_on_which_tasks_fail_is_excluded_and_named_everywhere() {
    for (count, sick, tasks) in [(4, 2, 100), (4, 0, 100), (2, 0, 8), (2, 1, 100)] {
        let job =
            Job::numbered(tasks, &format!("{}; sleep 0.05", on_host(sick, MISSING_LIBRARY)), "");
        job.finish(job.start_numbered(count, "--nodes 2 --threads 1"));
        job.assert_excluded(sick, "libhts.so");
        let host = job.status()["excluded_hosts"][0]["host"].as_str().unwrap().to_owned();
        for files in ["out.state/report.json", "out.state/report.html", "host-*.log"] {
            assert!(
                job.sh(&format!("grep -h -A1 '{host}' {files}")).contains("libhts.so"),
                "{files}"
            );
        }
    }
}

#[test]
fn so_is_one_on_which_they_crash_or_hang_or_on_which_reducers_fail() {
    for (map, reduce, words) in [
        (on_host(1, CRASH) + "; sleep 0.1", String::new(), "signal 9"),
        (on_host(1, "sleep 600") + "; sleep 0.1", String::new(), "--task-timeout"),
        (String::new(), on_host(1, MISSING_LIBRARY), "libhts.so"),
    ] {
        let job = Job::numbered(160, &map, &reduce);
        job.finish(job.start_numbered(3, "--threads 1 --task-timeout 1500ms"));
        job.assert_excluded(1, words);
    }
}

#[test]
fn one_sound_host_in_four_finishes_the_job() {
    let job = Job::numbered(100, &format!("[ $HOST = 2 ] || {{ {MISSING_LIBRARY}; }}"), "");
    job.finish(job.start_numbered(4, "--threads 1"));
    assert!(job.excluded().iter().all(|(host, _)| *host != 2));
}

#[test]
fn tasks_that_fail_once_on_any_host_exclude_nobody() {
    let job = Job::numbered(100, "mkdir tried-$LOGSTEP_TASK 2>/dev/null && exit 1", "");
    job.finish(job.start_numbered(4, "--threads 1"));
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn some_seconds_in_which_every_task_fails_exclude_nobody() {
    // The tasks time the outage themselves. If this thread did, and woke late, it would last longer.
    let map = r#"[ $LOGSTEP_TASK -lt 150 ] || until [ -e outage ]; do sleep 0.05; done
        [ -e outage ] && (($(date +%s%3N) < $(date +%s%3N -r outage) + 4000)) &&
        echo >>failed && exit 1; sleep 0.05"#;
    let job = Job::numbered(200, map, "");
    let hosts = job.start_numbered(4, "--threads 1");
    wait_until("tasks succeed", || job.attempts().len() > 20);
    job.write("outage", "");
    job.finish(hosts);
    assert!(job.path("failed").exists(), "the outage came too late");
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn nor_do_some_in_which_no_host_can_write_while_an_epoch_is_due() {
    let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "");
    let options = format!("{} --threads 1 --suspect-after 5s", Job::loopback_hosts(5));
    let start = |index| {
        job.start_faulty(
            Calls::all("fsync", "*"),
            Fault::Hold,
            &format!("{options} --host-index {index}"),
        )
    };
    let mut hosts: Vec<_> = (0..5).map(start).collect();
    wait_until("every host is at work", || job.attempts().len() >= 5);
    job.write("hold", "");
    hosts.pop().unwrap().kill();
    // Long enough for a junior to have its turn. Any record that it has written by then may win.
    std::thread::sleep(ms(17_000));
    assert_eq!(job.sh("grep -rl 'or does not answer' out.state/log || true"), "");
    job.sh("rm hold; touch go");
    job.finish(hosts);
}

#[test]
fn an_excluded_host_stays_out_while_its_tasks_fail_and_returns_once_they_succeed() {
    // Once host 1 has failed three tasks, the others may run 30, and must have excluded it by then.
    // Further tasks wait, and so keep the job running. A retry or a trial never waits.
    let sick = on_host(1, &format!("touch failed-$LOGSTEP_TASK; {MISSING_LIBRARY}"));
    let hold = r"until [ $(ls | grep -c ^failed-) -ge 3 ]; do sleep 0.1; done; sleep 0.1
        if [ ! -e failed-$LOGSTEP_TASK ] && [ $(grep -vc ' 1$' ran) -gt 30 ]; then
            until [ -e go ]; do sleep 0.1; done; fi";
    let job = Job::numbered(60, &format!("{sick}; {hold}"), "");
    let hosts = job.start_numbered(3, "--threads 1");
    wait_until("it is excluded", || !job.excluded().is_empty());
    let epoch = job.count("epoch");
    std::thread::sleep(ms(5000));
    assert_eq!((job.count("epoch"), job.count("live_nodes")), (epoch, 2));
    job.write("mended", "");
    wait_until("it is back", || job.count("live_nodes") == 3);
    job.write("go", "");
    job.finish(hosts);
    assert_eq!(job.excluded(), []);
}

#[test]
fn no_trial_changes_the_files_of_a_task_that_has_succeeded() {
    // A task that only appends can be tried, so its host stays out.
    let (back, out) = ("will rejoin", "until it is mended");
    for (write, options, end) in
        [(">", "--host-path res", back), (">>", "--host-path res", out), (">", "--unwatched", back)]
    {
        // Host 1 leaves its mark only in the file of a task that has been done elsewhere.
        let sick = on_host(1, &format!("[ -e $own ] && echo spoilt {write}$own; exit 1"));
        let map = format!("own=res/$LOGSTEP_TASK; {sick}; echo sound {write}$own; sleep 1");
        let job = Job::numbered(600, &map, "").comparing();
        job.sh("mkdir res");
        let hosts = job.start_numbered(3, &format!("--threads 1 {options}"));
        let is_spoilt = || !job.sh("grep -rl spoilt res || true").is_empty();
        wait_until("it has been tried", || hosts[1].stderr().contains(end) || is_spoilt());
        assert!(!is_spoilt(), "a trial has written to a finished task's file");
        hosts.into_iter().for_each(Host::kill);
    }
}

#[test]
fn no_trial_writes_in_place() {
    let write = "dd of=$own conv=notrunc status=none";
    let sick = on_host(1, &format!("[ -e $own ] && echo spoilt | {write}; exit 1"));
    let map = format!("own=res/$LOGSTEP_TASK; {sick}; echo sound | {write}; sleep 1");
    let job = Job::numbered(600, &map, "").comparing();
    job.sh("mkdir res");
    let hosts = job.start_numbered(3, "--threads 1 --host-path res");
    wait_until("it has been tried", || hosts[1].stderr().contains("will rejoin"));
    assert_eq!(job.sh("grep -rl spoilt res || true"), "");
    hosts.into_iter().for_each(Host::kill);
}

#[test]
fn a_task_that_leaves_files_can_be_tried_and_the_trials_files_do_not_count() {
    let own = "$LOGSTEP_OUT/$LOGSTEP_TASK";
    let sick = on_host(1, &format!("echo spoilt >{own}; exit 1"));
    let map = format!("{sick}; echo sound >{own}; [ -e go ] || sleep 1");
    let job = Job::numbered(600, &map, "").args(["--host-path", "go"]).comparing();
    let mut hosts = job.start_numbered(3, "--threads 1");
    wait_until("it has been tried", || hosts[1].stderr().contains("until it is mended"));
    job.write("go", "");
    let _sick = hosts.remove(1);
    job.finish(hosts);
    assert_eq!(job.sh("cat out/files/* | uniq -c"), "    600 sound\n");
}

#[test]
fn a_trial_may_sync_the_log_that_it_appends_to() {
    let map = "[ $HOST != 1 ] || [ -e own/mended ] || exit 1
        echo line | dd of=log oflag=append conv=notrunc,fsync status=none || exit 1; sleep 1";
    let job = Job::numbered(600, map, "").comparing();
    job.sh("mkdir own");
    let hosts = job.start_numbered(3, "--threads 1 --host-path own --host-path log");
    wait_until("it is excluded", || hosts[1].stderr().contains("until it is mended"));
    job.write("own/mended", "");
    wait_until("it has passed", || hosts[1].stderr().contains("will rejoin"));
    hosts.into_iter().for_each(Host::kill);
}

#[test]
fn an_excluded_host_whose_trial_hangs_takes_over_when_the_last_member_dies() {
    let hang = "touch on-trial; until [ -e go ]; do sleep 0.1; done";
    let sick = format!("[ -e excluded ] || {{ touch failed-$LOGSTEP_TASK; exit 1; }}; {hang}");
    // The other host keeps the job running with a task that this one has never failed.
    let hold = r"until [ $(ls | grep -c ^failed-) -ge 3 ]; do sleep 0.1; done; sleep 0.1
        if [ ! -e failed-$LOGSTEP_TASK ] && [ $(grep -vc ' 1$' ran) -gt 30 ]; then
            until [ -e go ]; do sleep 0.1; done; fi";
    let job = Job::numbered(60, &format!("{}; {hold}", on_host(1, &sick)), "");
    let mut hosts = job.start_numbered(2, "--nodes 1 --threads 1");
    wait_until("it is excluded", || hosts[1].stderr().contains("until it is mended"));
    job.write("excluded", "");
    wait_until("its trial hangs", || job.path("on-trial").exists());
    let epoch = job.count("epoch");
    hosts.remove(0).kill();
    wait_until("it has taken over", || job.count("epoch") > epoch);
    job.write("go", "");
    job.finish(hosts);
}

#[test]
fn a_probe_that_cannot_be_removed_fails_no_trial() {
    if !machine::have_root() {
        return;
    }
    let blind =
        ["unshare", "--mount", "sh", "-c", r#"mount -t tmpfs none data && exec "$@""#, "sh"];
    let job =
        Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "").args(["--input", "data/more"]);
    job.sh("mkdir data; echo more >data/more; cat data/more >>expected");
    let list = Job::loopback_hosts(3);
    let options = |index| format!("{list} --host-index {index} --threads 1");
    let (removals, error) = (Calls::all("unlink", "*/runs/*.probe"), Fault::Error(Errno::IO));
    let sick = job.start_faulty_under(&blind, removals, error, &options(0));
    let hosts = [sick, job.start(&options(1)), job.start(&options(2))];
    wait_until("it is on probation", || hosts[0].stderr().contains("until it is mended"));
    job.sh(&format!("nsenter --target {} --mount --wd umount data", hosts[0].pid()));
    wait_until("it passes", || hosts[0].stderr().contains("passed its trial"));
    assert!(job.matching_calls() > 0);
    job.write("go", "");
    job.finish(hosts);
}

#[test]
fn a_host_with_a_bad_mount_is_excluded_even_if_it_leads() {
    if !machine::have_root() {
        return;
    }
    let read_only = "mount --bind out.state out.state && mount -o remount,bind,ro out.state";
    for sick in [0, 2] {
        let job = Job::numbered(60, "until [ -e go ]; do sleep 0.1; done", "");
        let list = Job::loopback_hosts(3);
        let start = |index| {
            let options = format!("{list} --host-index {index} --threads 1 --save-every 100ms");
            job.start_under(&["unshare", "--mount"], &options)
        };
        let mut hosts: Vec<_> = (0..3).map(start).collect();
        wait_until("every host is at work", || job.attempts().len() >= 3);
        let pid = hosts[sick].nodes()[0].pid;
        job.sh(&format!("nsenter --target {pid} --mount --wd sh -c '{read_only}'"));
        job.write("go", "");
        let _sick = hosts.remove(sick);
        job.finish(hosts);
        job.assert_excluded(sick, "Read-only");
    }
}

#[test]
fn so_is_one_that_cannot_see_the_input_even_if_it_would_plan() {
    if !machine::have_root() {
        return;
    }
    let blind =
        ["unshare", "--mount", "sh", "-c", r#"mount -t tmpfs none data && exec "$@""#, "sh"];
    for (sick, file) in [(0, "--input"), (1, "--input"), (1, "--share")] {
        let job = Job::numbered(60, "sleep 0.05", "").args([file, "data/more"]);
        job.sh("mkdir data; echo more >data/more");
        if file == "--input" {
            job.sh("cat data/more >>expected");
        } else {
            // Large enough that every host reads a slice.
            job.sh("truncate -s 64M data/more");
        }
        let list = Job::loopback_hosts(3);
        let start = |index| {
            let wrapper: &[&str] = if index == sick { &blind } else { &[] };
            job.start_under(wrapper, &format!("{list} --host-index {index} --threads 1"))
        };
        let mut hosts: Vec<_> = (0..3).map(start).collect();
        let _sick = hosts.remove(sick);
        job.finish(hosts);
        // The one task that reads the file may never come to a host that does not plan.
        if (sick, file) != (1, "--input") {
            job.assert_excluded(sick, "data/more");
        }
    }
}

#[test]
fn so_is_one_that_loses_a_shared_file_while_the_others_cannot_write() {
    let job = Job::numbered(6, "", "").args(["--share", "table"]);
    // The sound host's reading is held up, or it might leave nothing for the other to read.
    job.sh("truncate -s 64M table; ln -s table R1; touch hold");
    let list = Job::loopback_hosts(2);
    let options = |index| format!("{list} --host-index {index} --threads 1 --start-wait 5m");
    let preloads = ["file_faults", "held_reads"].map(|name| job.preload(name));
    let preload = preloads.join(":").replace(":LD_PRELOAD=", ":");
    let full = "FAULT_LOG=writes FAULT_CALL=pwrite64 FAULT_PATH=*.probe FAULT_FIRST=1 FAULT_LAST=999999 FAULT=28";
    let wrapper = Vec::from_iter(["env", &preload].into_iter().chain(full.split(' ')));
    let sound = job.start_under(&wrapper, &options(0));
    // It still finds the file as it plans.
    let opens = Calls { name: "open64", path: "*table", numbers: 3..=1000 };
    let _sick = job.start_faulty(opens, Fault::Error(Errno::NOENT), &options(1));
    wait_until("it has missed the file", || job.matching_calls() > 2);
    job.sh("rm hold");
    job.finish([sound]);
    job.assert_excluded(1, "unlike other hosts");
}

#[test]
fn and_one_that_loses_it_just_as_its_witnesses_die() {
    let job = Job::numbered(6, "", "").args(["--share", "data/table"]);
    job.sh("mkdir data; truncate -s 64M data/table");
    let list = Job::loopback_hosts(4);
    let options = |index| format!("{list} --host-index {index} --threads 1 --start-wait 5m");
    // Only a witness opens the folder.
    let visits = || Calls { name: "open64", path: "*/data", numbers: 1..=2 };
    let others = [1, 2, 3].map(|index| job.start_faulty(visits(), Fault::Kill, &options(index)));
    // Its calls are counted apart from theirs.
    let fault =
        "FAULT_LOG=opens FAULT_CALL=open64 FAULT_PATH=*table FAULT_FIRST=3 FAULT_LAST=999 FAULT=2";
    let wrapper = format!("env {} {fault}", job.preload("file_faults"));
    let _sick = job.start_under(&Vec::from_iter(wrapper.split(' ')), &options(0));
    let codes = others.map(|host| host.wait().status.code());
    assert!(codes.contains(&Some(0)), "{codes:?}");
    job.assert_answer();
}

#[test]
fn a_miss_ends_nothing_once_the_file_has_been_loaded_in_a_later_epoch() {
    let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done; sleep 1", "");
    let job = job.args(["--share", "data/table"]);
    job.sh("mkdir data; truncate -s 64M data/table; touch hold");
    let list = Job::loopback_hosts(3);
    let options =
        |index| format!("{list} --host-index {index} --nodes 1 --threads 1 --start-wait 5m");
    // Only a witness opens the folder.
    let visits = || Calls::all("open64", "*/data");
    let [witness, lost] = [1, 2].map(|index| {
        let name = ["env", &format!("HOST={index}")];
        job.start_faulty_under(&name, visits(), Fault::Hold, &options(index))
    });
    let fault =
        "FAULT_LOG=opens FAULT_CALL=open64 FAULT_PATH=*table FAULT_FIRST=3 FAULT_LAST=3 FAULT=2";
    let wrapper = format!("env HOST=0 {} {fault}", job.preload("file_faults"));
    let mut first = job.start_under(&Vec::from_iter(wrapper.split(' ')), &options(0));
    // On a busy machine it may plan twice, and so meet its error sooner, or be excluded for it.
    let has_mapped = |host| !job.sh(&format!("grep ' {host}$' ran || true")).is_empty();
    let mut is_settled = || has_mapped("0") || !job.excluded().is_empty() || first.has_exited();
    wait_until("the witnesses are asked", || job.matching_calls() > 1 || is_settled());
    lost.kill();
    wait_until("the others have the file", || is_settled() && has_mapped("1"));
    // The witness now misses it too, so nothing shows that the first miss was that host's own.
    job.sh("mv data away; rm hold; touch go");
    job.finish([witness]);
}

#[test]
fn a_host_that_cannot_see_the_input_stays_out_until_it_can() {
    if !machine::have_root() {
        return;
    }
    let blind =
        ["unshare", "--mount", "sh", "-c", r#"mount -t tmpfs none data && exec "$@""#, "sh"];
    let job =
        Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "").args(["--input", "data/more"]);
    job.sh("mkdir data; echo more >data/more; cat data/more >>expected");
    let list = Job::loopback_hosts(3);
    let options = |index| format!("{list} --host-index {index} --threads 1");
    let hosts =
        [job.start_under(&blind, &options(0)), job.start(&options(1)), job.start(&options(2))];
    wait_until("it is on probation", || hosts[0].stderr().contains("until it is mended"));
    // Longer than a probation whose trials all pass.
    std::thread::sleep(ms(13_000));
    assert!(!hosts[0].stderr().contains("passed its trial"));
    job.sh(&format!("nsenter --target {} --mount --wd umount data", hosts[0].pid()));
    wait_until("it is back", || job.excluded().is_empty());
    job.write("go", "");
    job.finish(hosts);
}

#[test]
fn a_leader_whose_plans_are_hidden_hands_over() {
    hide_the_leaders_plans(true);
}

/// That opens no epoch, so the leader has no more need of them.
#[test]
fn but_not_for_the_loss_of_another_hosts_node() {
    hide_the_leaders_plans(false);
}

fn hide_the_leaders_plans(is_its_node_killed: bool) {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(6, "[ $LOGSTEP_TASK = 0 ] || until [ -e go ]; do sleep 0.1; done", "");
    let first = job.start("--threads 2 --save-every 100ms");
    job.await_saved_over(0);
    first.kill();
    let (attempts, list) = (job.attempts().len(), Job::loopback_hosts(2));
    let options = |index| format!("{list} --host-index {index} --threads 1");
    let (sick, sound) =
        (job.start_under(&["unshare", "--mount"], &options(0)), job.start(&options(1)));
    wait_until("both hosts are at work", || job.attempts().len() >= attempts + 2);
    // Nothing is saved yet, so the next leader too checks the earlier launch's plan.
    job.sh(&format!(
        "nsenter --target {} --mount --wd mount -t tmpfs none out.state/plans",
        sick.pid()
    ));
    if is_its_node_killed {
        sick.nodes()[0].signal(Signal::KILL);
        wait_until("the leader is gone", || !job.excluded().is_empty());
        job.write("go", "");
        job.finish([sound]);
    } else {
        let epoch = job.count("epoch");
        sound.nodes()[0].signal(Signal::KILL);
        wait_until("the node is replaced", || job.count("epoch") > epoch);
        job.write("go", "");
        job.finish([sick, sound]);
        assert_eq!(job.excluded(), []);
    }
}

#[test]
fn a_leader_whose_commits_meet_errors_that_no_other_host_does_hands_over() {
    let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "");
    let hosts = Job::loopback_hosts(2);
    let options = |index| format!("{hosts} --host-index {index} --threads 1");
    // The calls are counted by the size of a file, so the errors begin once that is made large.
    let listings = Calls { numbers: 1 << 20..=1 << 30, ..Calls::all("opendir", "*out.state/*") };
    let _sick = job.start_faulty(listings, Fault::Error(Errno::STALE), &options(0));
    let sound = job.start(&options(1));
    wait_until("both hosts are at work", || job.attempts().len() >= 2);
    job.sh("truncate -s 1M faults.log; touch go");
    job.finish([sound]);
}

#[test]
fn so_does_one_whose_client_says_for_a_moment_that_it_has_lost_its_server() {
    for error in [Errno::NOTCONN, Errno::SHUTDOWN, Errno::HOSTDOWN] {
        let (job, hosts) = (Job::numbered(6, "", ""), Job::loopback_hosts(2));
        let options = |index| format!("{hosts} --host-index {index} --threads 1 --start-wait 5m");
        let manifest = Calls::first("open64", "*.manifest");
        job.finish([
            job.start_faulty(manifest, Fault::Error(error), &options(0)),
            job.start(&options(1)),
        ]);
        assert!(job.matching_calls() > 0);
    }
}

#[test]
fn a_first_host_that_cannot_write_the_log_leaves_the_launch_to_another() {
    let (job, hosts) = (Job::numbered(6, "", ""), Job::loopback_hosts(3));
    let options = |index| format!("{hosts} --host-index {index} --threads 1");
    let appends = Calls::all("linkat", "*out.state/log/0*");
    let _sick = job.start_faulty(appends, Fault::Error(Errno::STALE), &options(0));
    job.finish([1, 2].map(|index| job.start(&options(index))));
    assert!(job.matching_calls() > 0);
}

#[test]
fn a_leader_that_alone_cannot_use_one_folder_is_excluded_and_exits_with_the_others() {
    let cases = [("@(linkat|fsync)", "*out.state/log/*"), ("open64", "*out.state/out")];
    thread::scope(|scope| {
        for (name, path) in cases {
            scope.spawn(move || {
                let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "");
                let hosts = Job::loopback_hosts(2);
                let options = |index| format!("{hosts} --host-index {index} --threads 1");
                let calls = Calls { numbers: 1 << 20..=1 << 30, ..Calls::all(name, path) };
                let sick = job.start_faulty(calls, Fault::Error(Errno::STALE), &options(0));
                let sound = job.start(&options(1));
                wait_until("both hosts are at work", || job.attempts().len() >= 2);
                job.sh("truncate -s 1M faults.log; touch go");
                job.finish([sound, sick]);
            });
        }
    });
}

#[test]
fn an_excluded_host_that_cannot_use_a_sealed_folder_waits_for_the_others_to_publish_it() {
    let job = Job::numbered(40, &format!("{}; sleep 0.05", on_host(1, MISSING_LIBRARY)), "");
    let list = format!("{} --threads 1 --suspect-after 2s", Job::loopback_hosts(2));
    job.write("hold", "");
    let (rename, sound) = (Calls::first("rename", "*.staging"), format!("{list} --host-index 0"));
    let sound = job.start_faulty_under(&["env", "HOST=0"], rename, Fault::Hold, &sound);
    // Its calls are counted apart from the other host's.
    let log = format!("FAULT_LOG={}", job.path("sick.log").display());
    let faults = "FAULT_CALL=open64 FAULT_PATH=*.withdrawn FAULT_FIRST=1 FAULT_LAST=999999 FAULT=5";
    let preload = job.preload("file_faults");
    let wrapper =
        Vec::from_iter(["env", "HOST=1", &preload, &log].into_iter().chain(faults.split(' ')));
    job.write("sick.log", "");
    let mut sick = job.start_under(&wrapper, &format!("{list} --host-index 1"));
    // A look is tried five times.
    wait_until("it looks again", || sick.has_exited() || job.sh("cat sick.log").len() > 5);
    job.sh("rm hold");
    job.finish([sound, sick]);
    job.assert_excluded(1, "libhts.so");
}

/// A mapper that gets host 1 excluded. Host 0 then keeps the job running until the `condition` holds,
/// with a task that the other has never failed.
fn fails_on_host_1(condition: &str) -> String {
    // A trial that changed a file would be given up, and the host would soon be back.
    let note = "[ -e failed-$LOGSTEP_TASK ] || touch failed-$LOGSTEP_TASK";
    let sick = on_host(1, &format!("{note}; {MISSING_LIBRARY}"));
    format!(
        r"{sick}; until [ $(ls | grep -c ^failed-) -ge 3 ]; do sleep 0.1; done; sleep 0.1
        if [ ! -e failed-$LOGSTEP_TASK ] && [ $(grep -vc ' 1$' ran) -gt 30 ]; then
            until {condition}; do sleep 0.1; done; fi"
    )
}

/// A member that is paused as it is about to publish, and an excluded host that meets errors in the
/// sealed folder until `sick.log` has a megabyte. That one has said `times` that it tries again.
fn outsider_that_cannot_publish(times: usize) -> (Job, Host, Host) {
    let job = Job::numbered(60, &fails_on_host_1("grep -q 'until it is mended' host-1.log"), "");
    let list = format!("{} --nodes 1 --threads 1 --start-wait 5m", Job::loopback_hosts(2));
    let (rename, member) = (Calls::first("rename", "*.staging"), format!("{list} --host-index 0"));
    job.write("hold", "");
    let member = job.start_faulty_under(&["env", "HOST=0"], rename, Fault::Hold, &member);
    let (preload, log) = (job.preload("file_faults"), job.path("sick.log"));
    let faults = "FAULT_CALL=open64 FAULT_PATH=*.withdrawn FAULT_FIRST=1 FAULT_LAST=999999 FAULT=5";
    let log = format!("FAULT_LOG={}", log.display());
    let wrapper =
        Vec::from_iter(["env", "HOST=1", &preload, &log].into_iter().chain(faults.split(' ')));
    let mut outsider = job.start_under(&wrapper, &format!("{list} --host-index 1"));
    wait_until("the member is about to publish", || job.matching_calls() > 0);
    member.signal_all(Signal::STOP);
    wait_until("the outsider has said why it waits", || {
        outsider.has_exited()
            || outsider.stderr().matches("(os error 5); trying again").count() >= times
    });
    (job, member, outsider)
}

#[test]
fn a_host_that_cannot_publish_waits_out_an_outage_but_not_for_ever_for_a_paused_member() {
    let (_job, _member, outsider) = outsider_that_cannot_publish(usize::MAX);
    let exit = outsider.wait();
    exit.assert_refused(&["(os error 5); trying again"]);
    assert!(exit.stderr.trim_end().ends_with("(os error 5)"), "{}", exit.stderr);
}

#[test]
fn it_says_why_it_waits_and_needs_no_paused_member_once_it_is_mended() {
    let (job, _member, outsider) = outsider_that_cannot_publish(1);
    job.sh("truncate -s 1M sick.log");
    job.finish([outsider]);
}

#[test]
fn an_excluded_host_that_is_mended_takes_over_from_a_last_member_whose_tasks_fail() {
    let lost_mount = "if [ $HOST = 0 ] && [ -e mended ]; then cat data/missing; exit 1; fi";
    let job = Job::numbered(60, &format!("{}; {lost_mount}", fails_on_host_1("[ -e mended ]")), "");
    let mut hosts = job.start_numbered(2, "--nodes 1 --threads 1");
    wait_until("it is excluded", || hosts[1].stderr().contains("until it is mended"));
    job.write("mended", "");
    job.finish(hosts.pop());
}

#[test]
fn a_host_that_can_sync_nothing_from_the_start_exits_with_the_others() {
    let (job, hosts) = (Job::numbered(6, "", ""), Job::loopback_hosts(3));
    let options = |index| format!("{hosts} --host-index {index} --threads 1 --start-wait 5m");
    job.sh("mkdir -m 700 out.state");
    let sick = job.start_faulty(Calls::all("fsync", "*"), Fault::Error(Errno::IO), &options(0));
    wait_until("it has met an error", || job.matching_calls() > 0);
    job.finish([sick, job.start(&options(1)), job.start(&options(2))]);
}

#[test]
fn a_host_that_wakes_after_the_last_member_has_failed_tries_for_itself() {
    for sound in [1, 2] {
        let map = format!("until [ -e go ]; do sleep 0.1; done; [ $HOST = {sound} ] || exit 1");
        let job = Job::numbered(4, &map, "");
        let mut hosts = job.start_numbered(2, "--threads 1 --start-wait 5m --suspect-after 2s");
        wait_until("the job runs", || job.count("live_nodes") == 2);
        hosts[1].signal_all(Signal::STOP);
        wait_until("one host is left", || job.count("live_nodes") == 1);
        job.write("go", "");
        hosts.remove(0).wait().assert_refused(&["failed"]);
        hosts[0].signal_all(Signal::CONT);
        match sound {
            1 => job.finish(hosts),
            _ => hosts.remove(0).wait().assert_refused(&["failed"]),
        }
    }
}

/// Calls that only a leader makes, and that no witness repeats: before the seal, and after it.
const LEADERS_CALLS: [(&str, &str, Errno); 4] = [
    ("mkdir", "*.staging", Errno::IO),
    ("linkat", "*out.state/log/000000000[1-9]", Errno::ROFS),
    ("rename", "*.staging", Errno::ACCESS),
    ("mkdir", "*.staging", Errno::NOENT),
];

/// Starts `count` hosts, of which the first few are `sick`: each of them meets the error in those calls.
fn start_with_sick_leaders(
    job: &Job,
    (sick, count): (usize, usize),
    (name, path, error): (&str, &str, Errno),
) -> Vec<Host> {
    let hosts = Job::loopback_hosts(count);
    let start = |index| {
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 5m");
        match index < sick {
            true => job.start_faulty(Calls::all(name, path), Fault::Error(error), &options),
            false => job.start(&options),
        }
    };
    (0..count).map(start).collect()
}

#[test]
fn a_leader_that_alone_cannot_use_one_file_leaves_the_job_to_another() {
    thread::scope(|scope| {
        for calls in LEADERS_CALLS {
            scope.spawn(move || {
                let job = Job::numbered(6, "", "");
                job.finish(start_with_sick_leaders(&job, (1, 3), calls));
                assert!(job.matching_calls() > 0);
            });
        }
    });
}

#[test]
fn leaders_whose_commits_hang_are_excluded_one_after_another() {
    let (mut job, hosts) = (Job::numbered(6, "", ""), Job::loopback_hosts(5));
    // Only a witness whose syncs are quick shows anything, and other tests keep the disk busy.
    let storage = tempfile::tempdir_in("/dev/shm").unwrap();
    job.store_in(storage.path());
    job.write("hold", "");
    let start = |index| {
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 5m");
        match index < 2 {
            true => job.start_faulty(Calls::all("fsync", "*/manifests/*"), Fault::Hold, &options),
            false => job.start(&options),
        }
    };
    let hosts = Vec::from_iter((0..5).map(start));
    for count in [1, 2] {
        wait_until("a leader is excluded", || job.excluded().len() >= count);
    }
    job.finish(hosts);
}

#[test]
fn a_host_whose_mount_is_read_only_now_and_then_ends_no_other_host() {
    let (job, hosts) = (Job::numbered(30, "sleep 0.1", ""), Job::loopback_hosts(3));
    let options = |index| {
        format!("{hosts} --host-index {index} --threads 1 --start-wait 5m --save-every 10ms")
    };
    // It passes its own check, which writes other files.
    let (writes, fault) = (Calls::all("pwrite64", "*.pack"), Fault::Error(Errno::ROFS));
    let sick = job.start_faulty(writes, fault, &options(1));
    job.finish([job.start(&options(0)), sick, job.start(&options(2))]);
}

#[test]
fn an_error_that_every_leader_meets_fails_the_job_and_blames_no_host() {
    for calls in [LEADERS_CALLS[0], LEADERS_CALLS[2]] {
        let job = Job::numbered(6, "", "");
        for host in start_with_sick_leaders(&job, (5, 5), calls) {
            host.wait().assert_refused(&["os error"]);
        }
        assert!(job.excluded().is_empty() && job.count("epoch") <= 5);
        job.finish([job.start("")]);
    }
}

#[test]
fn a_host_that_cannot_use_the_log_as_it_starts_exits_with_the_others() {
    let (job, hosts) =
        (Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", ""), Job::loopback_hosts(2));
    let options = |index| format!("{hosts} --host-index {index} --nodes 1 --start-wait 100ms");
    let sound = job.start(&options(0));
    wait_until("the job runs", || !job.attempts().is_empty());
    let syncs = Calls::all("fsync", "*out.state/log*");
    let mut sick = job.start_faulty(syncs, Fault::Error(Errno::ROFS), &options(1));
    wait_until("it has joined", || sick.has_exited() || job.count("live_nodes") == 2);
    job.write("go", "");
    job.finish([sound, sick]);
}

#[test]
fn so_does_one_that_cannot_read_the_secret_and_it_joins_if_it_is_mended() {
    for is_mended in [false, true] {
        let (job, hosts) =
            (Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", ""), Job::loopback_hosts(2));
        let options = |index| format!("{hosts} --host-index {index} --nodes 1 --start-wait 100ms");
        let sound = job.start(&options(0));
        wait_until("the job runs", || !job.attempts().is_empty());
        let reads = Calls { numbers: 1..=1 << 20, ..Calls::all("open64", "*/secret") };
        let mut sick = job.start_faulty(reads, Fault::Error(Errno::ACCESS), &options(1));
        wait_until("it has met the error", || sick.stderr().contains("Permission denied"));
        if is_mended {
            job.sh("truncate -s 1M faults.log");
            wait_until("it has joined", || sick.has_exited() || job.count("live_nodes") == 2);
        }
        job.write("go", "");
        job.finish([sound, sick]);
    }
}

#[test]
fn so_does_a_first_host_that_can_add_nothing_to_the_log() {
    let job = Job::numbered(6, "", "");
    job.finish(start_with_sick_leaders(&job, (1, 3), ("linkat", "*out.state/log/0*", Errno::ROFS)));
    job.assert_excluded(0, "Read-only");
}

#[test]
fn a_leader_that_meets_its_error_again_as_it_steps_down_ends_no_other_host() {
    let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "");
    let hosts = Job::loopback_hosts(3);
    let options = |index| {
        format!("{hosts} --host-index {index} --threads 1 --start-wait 5m --suspect-after 5m")
    };
    let records = Calls::all("@(open64|statx)", "*out.state/log/000000000[1-9]");
    let records = Calls { numbers: 1 << 20..=1 << 30, ..records };
    let mut sick = job.start_faulty(records, Fault::Error(Errno::ACCESS), &options(0));
    let sound = [1, 2].map(|index| job.start(&options(index)));
    wait_until("all hosts are at work", || job.attempts().len() >= 3);
    // The next epoch has to wait for these.
    sound.iter().for_each(|host| host.signal(Signal::STOP));
    job.sh("truncate -s 1M faults.log");
    wait_until("it has met the error again and again", || {
        sick.has_exited() || job.matching_calls() > (1 << 20) + 4
    });
    sound.iter().for_each(|host| host.signal(Signal::CONT));
    job.write("go", "");
    job.finish(sound.into_iter().chain([sick]));
}

#[test]
fn a_member_that_alone_cannot_read_a_shared_file_to_its_end_ends_no_other_host() {
    for sick in [0, 1] {
        let (job, hosts) = (Job::numbered(6, "", ""), Job::loopback_hosts(3));
        job.sh("head -c 40M /dev/zero >table");
        let start = |index| {
            let options =
                format!("{hosts} --host-index {index} --threads 1 --start-wait 5m --share table");
            match index == sick {
                true => {
                    let reads = Calls::all("pread64", "*/table");
                    let large = ["env", "FAULT_LEAST_READ=65536"];
                    job.start_faulty_under(&large, reads, Fault::Error(Errno::ACCESS), &options)
                }
                false => job.start(&options),
            }
        };
        job.finish([0, 1, 2].map(start));
    }
}
