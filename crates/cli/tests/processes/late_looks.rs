//! The only host with some mount is heard, though it comes late or cannot plan the job.

use std::time::Duration;

use rustix::io::Errno;

use crate::{
    harness::{
        Host, Job, Signal,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::{
        BARREN, DISPUTED, await_verdict, disputed, finish_without, start, start_after,
        start_with_a_damaged_copy, start_without, two_folders, two_runs, with_a_sound_applicant,
    },
};

const DIFFERENT: &str = "the hosts see different files";

const WAITS: &str = "touch mapping; until [ -e go ]; do sleep 0.1; done; cat";

/// The options of each of so many hosts.
fn options_of<const HOSTS: usize>() -> [String; HOSTS] {
    let list =
        format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(HOSTS));
    std::array::from_fn(|index| format!("{list} --host-index {index}"))
}

fn assert_all_stop(job: &Job, hosts: impl IntoIterator<Item = Host>, words: &[&str]) {
    hosts.into_iter().for_each(|host| host.wait().assert_refused(words));
    job.assert_no_output();
}

#[test]
fn it_is_heard_though_its_first_looks_are_denied_or_find_nothing() {
    if !machine::have_root() {
        return;
    }
    for (error, last) in [(Errno::ACCESS, 1), (Errno::ACCESS, 3), (Errno::NOENT, 3)] {
        let job = two_folders("cat");
        let looks = Calls { numbers: 1..=last, ..Calls::all("opendir", "in/b") };
        let [blind @ .., sound] = options_of::<3>();
        let _sound = job.start_faulty(looks, Fault::Error(error), &sound);
        assert_all_stop(&job, blind.map(|it| start_without(&job, "in/b", &it)), &[DIFFERENT]);
    }
}

#[test]
fn or_it_gets_that_mount_only_once_it_has_been_excluded() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders(WAITS);
    job.sh("mv in/b b; mkdir in/b");
    let [first, second, third] = start_after(&job, ["true", "true", "mount -t tmpfs none in/a"]);
    wait_until("it is excluded", || third.stderr().contains("this host is excluded"));
    let mend = "umount -l in/a && mount --bind b in/b";
    job.sh(&format!("nsenter --target {} --mount --wd sh -c '{mend}'", third.pid()));
    job.write("go", "");
    assert_all_stop(&job, [first, second], &[DIFFERENT, "in/b/1"]);
}

#[test]
fn or_it_is_a_member_that_has_at_first_found_what_the_others_do() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders(WAITS);
    job.sh("mv in/b b; mkdir in/b");
    let [first, second, third] = start_after(&job, ["true", "true", "mount -t tmpfs none in/b"]);
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 3);
    job.sh(&format!("nsenter --target {} --mount --wd mount --bind b in/b", third.pid()));
    job.write("go", "");
    assert_all_stop(&job, [first, second, third], &[DIFFERENT, "in/b/1"]);
}

#[test]
fn or_it_is_the_leaders_host() {
    if !machine::have_root() {
        return;
    }
    // Whichever of them leads.
    for odd in 0..3 {
        let (job, mut mounts) = (two_folders(WAITS), ["true"; 3]);
        job.sh("mv in/b b; mkdir in/b");
        mounts[odd] = "mount -t tmpfs none in/b";
        let hosts = start_after(&job, mounts);
        let is_running = || job.path("mapping").exists() && job.count("live_nodes") == 3;
        wait_until("the job runs", is_running);
        job.sh(&format!("nsenter --target {} --mount --wd mount --bind b in/b", hosts[odd].pid()));
        job.write("go", "");
        assert_all_stop(&job, hosts, &[DIFFERENT, "in/b/1"]);
    }
}

#[test]
fn two_hosts_whose_mounts_differ_harmlessly_do_not_wait_for_a_look() {
    if !machine::have_root() {
        return;
    }
    for odd in 0..2 {
        let job = two_folders("cat");
        job.sh("mkdir unrelated");
        // The output would wait for longer than the test does.
        job.finish(start(&job, 2, (&[odd], "unrelated"), "--suspect-after 1h"));
    }
}

#[test]
fn or_it_joins_late_and_must_refuse_a_file_that_only_it_finds() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders(WAITS);
    job.sh("seq 9999 | gzip | head -c 999 >in/b/2.gz");
    let options = options_of::<3>();
    let [blind @ .., other] = options.each_ref().map(|it| start_without(&job, "in/b", it));
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 3);
    other.kill();
    wait_until("two hosts are left", || job.count("live_nodes") == 2);
    let mut late = job.start(&options[2]);
    wait_until("it is in or out", || late.has_exited() || job.count("live_nodes") == 3);
    job.write("go", "");
    assert_all_stop(&job, blind, &[DIFFERENT, "in/b/2.gz"]);
}

#[test]
fn or_its_planning_hangs_as_it_reads_those_files() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.write("hold", "");
    let [sound, blind @ ..] = options_of::<3>();
    let _sound = job.start_faulty(Calls::all("open64", "in/b/1"), Fault::Hold, &sound);
    let blind = blind.map(|it| start_without(&job, "in/b", &it));
    assert_all_stop(&job, blind, &[DIFFERENT]);
}

#[test]
fn or_it_is_never_let_in() {
    if machine::have_root() {
        let (job, [first, second, _third]) =
            with_a_sound_applicant("", "--suspect-after 5m", |job, it| {
                start_without(job, "in/b", it)
            });
        assert_all_stop(&job, [first, second], &[DIFFERENT, "in/b/1"]);
    }
}

#[test]
fn so_is_the_only_one_with_some_lanes_though_it_refuses_one_or_is_excluded_at_the_launch() {
    if !machine::have_root() {
        return;
    }
    for commands in [
        "for run in data/run2/*; do cp $run/00001_R1.fq.gz $run/lone_R1.fq.gz; done",
        "mount --bind -o ro out.state out.state",
    ] {
        let (job, _data) = two_runs();
        job.sh("mkdir -m 700 out.state");
        let others = "mount -t tmpfs none data/run2";
        let [first, second, _third] = start_after(&job, [others, others, commands]);
        assert_all_stop(&job, [first, second], &[DIFFERENT]);
    }
}

#[test]
fn the_output_waits_while_it_meets_errors_and_no_launch_goes_on_without_those_lanes() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    // Its errors last for as long as this folder is in the place of its mount.
    job.sh("cd data; mkdir loops; for name in $(ls run2); do ln -s $name loops/$name; done");
    let script = r#"mount --bind data/loops data/run2 && exec "$@""#;
    let [blind @ .., third] = options_of::<3>();
    let third = job.start_under(&["unshare", "--mount", "sh", "-c", script, "sh"], &third);
    let mut blind = blind.map(|it| start_without(&job, "data/run2", &it));
    wait_until("the work is done", || {
        blind[0].has_exited() || job.status().to_string().contains("to check the plan")
    });
    assert!(!blind[0].has_exited(), "the output has not waited");
    job.sh(&format!("nsenter --target {} --mount --wd umount -l data/run2", third.pid()));
    assert_all_stop(&job, blind, &[DIFFERENT]);
    let _ = third.wait();
    let again = start(&job, 2, (&[0, 1], "data/run2"), "");
    assert_all_stop(&job, again, &DISPUTED);
    job.finish(start(&job, 2, (&[], ""), "--overwrite"));
}

#[test]
fn most_hosts_discard_no_work_while_it_refuses_a_file_that_only_it_finds() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.run("").assert_success();
    job.sh("seq 9999 | gzip | head -c 999 >in/b/2.gz");
    let [blind @ .., sound] = options_of::<3>().map(|it| it + " --overwrite");
    let _sound = job.start(&sound);
    for host in blind.map(|it| start_without(&job, "in/b", &it)) {
        host.wait().assert_refused(&[DIFFERENT, "in/b/2.gz"]);
    }
    assert!(!job.sh("cat host-*.log").contains("--overwrite discards"));
}

#[test]
fn but_one_with_a_damaged_copy_of_a_file_in_a_folder_stays_out() {
    if !machine::have_root() {
        return;
    }
    for place in [0, 2] {
        let (job, hosts) = start_with_a_damaged_copy("in", place);
        finish_without(&job, hosts.into(), &[place]);
    }
}

#[test]
fn reads_whose_evidence_is_reused_are_inputs_like_any_others() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.run("").assert_success();
    job.sh("mv out old; rm -r out.state");
    assert_all_stop(
        &job,
        start(&job, 3, (&[0, 1], "data/run2"), "--reuse old"),
        &[DIFFERENT, "run2/"],
    );
    finish_without(&job, start(&job, 3, (&[0], "data/run2"), "--reuse old"), &[0]);
}

#[test]
fn it_is_heard_though_its_mount_holds_what_planning_refuses() {
    if !machine::have_root() {
        return;
    }
    let loops = "for n in $(seq 50); do ln -s . in/b/$n.up; done";
    for unfit in [r"rm in/b/1; printf '#crc64nvme\t' >in/b/checksums.tsv", loops] {
        let job = two_folders("cat");
        job.sh(unfit);
        assert_all_stop(&job, start(&job, 3, (&[0, 1], "in/b"), ""), &[DIFFERENT]);
    }
}

#[test]
fn so_is_the_leaders_host_if_no_table_of_mounts_is_the_commonest() {
    if !machine::have_root() {
        return;
    }
    let (odd, other) = ("mount -t tmpfs none in/b", "mount -t tmpfs none unrelated");
    let assert_stops = |job: &Job, hosts: Vec<Host>| {
        wait_until("the job runs", || {
            job.path("mapping").exists() && job.count("live_nodes") == hosts.len()
        });
        job.sh(&format!("nsenter --target {} --mount --wd mount --bind b in/b", hosts[0].pid()));
        job.write("go", "");
        assert_all_stop(job, hosts, &[DIFFERENT, "in/b/1"]);
    };
    let [two, three] = [(); 2].map(|()| two_folders(WAITS));
    two.sh("mv in/b b; mkdir in/b");
    assert_stops(&two, start(&two, 2, (&[0], "in/b"), ""));
    three.sh("mv in/b b; mkdir in/b unrelated");
    assert_stops(&three, start_after(&three, [odd, "true", other]).into());
}

#[test]
fn but_a_latecomer_that_lacks_inputs_does_not_stop_the_only_other_host() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders(WAITS);
    let [first, second] = options_of::<2>();
    let [first, other] = [&first, &second].map(|it| job.start(it));
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 2);
    other.kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    let late = start_without(&job, "in/b", &second);
    wait_until("it is in or out", || {
        job.count("live_nodes") == 2
            || late.stderr().contains("is excluded")
            || job.status().to_string().contains(DIFFERENT)
    });
    job.write("go", "");
    job.finish([first]);
}

#[test]
fn a_look_ends_though_folders_link_to_each_other_or_to_the_root() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir in/b; cp in/a/1 expected; rm b/1; ln -s / b/root
        for a in $(seq 14); do mkdir b/$a; for b in $(seq 14); do ln -s ../$b b/$a/$b; done; done");
    let hosts = start_after(&job, ["true", "true", "mount --bind b in/b"]);
    finish_without(&job, hosts.into(), &[2]);
    assert!(!job.sh("cat host-*.log").contains("waits no longer"));
}

#[test]
fn it_is_heard_though_it_lacks_a_larger_mount_and_the_others_find_a_marker_in_its_own() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir in/b in/c c; yes | head -n 99 >c/1; touch in/b/NOT_MOUNTED");
    let others = "mount --bind c in/c";
    let [blind @ .., _third] = start_after(&job, [others, others, "mount --bind b in/b"]);
    assert_all_stop(&job, blind, &[DIFFERENT, "in/b/1"]);
}

#[test]
fn a_file_that_comes_as_the_hosts_look_does_not_stop_the_job_whether_it_stays_or_not() {
    for then in ["true", "rm in/a/scratch"] {
        let job = two_folders("cat");
        let [first, second] = options_of::<2>();
        job.write("hold", "");
        let planner = job.start(&first);
        let other = job.start_faulty(Calls::all("opendir", "in/a"), Fault::Hold, &second);
        wait_until("the names are frozen", || job.matching_calls() > 0);
        planner.signal_all(Signal::STOP);
        job.sh("touch in/a/scratch; rm hold");
        wait_until("the other host has found it, and plans", || job.matching_calls() > 1);
        job.sh(then);
        planner.signal_all(Signal::CONT);
        job.finish([planner, other]);
    }
}

#[test]
fn it_is_heard_though_its_table_of_mounts_is_the_twentieth() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    let [blind @ .., sound] = options_of::<22>();
    let _sound = job.start(&sound);
    // The first three have one table, and do the voting.
    let [first, second, _others @ ..]: [Host; 21] = std::array::from_fn(|index| {
        let own = format!("own{}", index.max(2));
        let script = format!(
            "mkdir -p {own}; mount -t tmpfs none {own} && mount -t tmpfs none in/b && exec \"$@\""
        );
        job.start_under(&["unshare", "--mount", "sh", "-c", &script, "sh"], &blind[index])
    });
    assert_all_stop(&job, [first, second], &[DIFFERENT]);
}

#[test]
fn a_lone_host_of_several_does_not_seal_with_a_barren_folder_and_keeps_its_work() {
    if !machine::have_root() {
        return;
    }
    let (calling, _data) = two_runs();
    for (job, hidden) in [(two_folders("cat"), "in/b"), (calling, "data/run2")] {
        let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(2));
        let exit = start_without(&job, hidden, &options).wait();
        exit.assert_refused(&["no second host", hidden.trim_start_matches("data/")]);
        job.assert_no_output();
        // The folder is empty for both, so the job is right to end, and warns.
        let saved = job.count("saved_tasks");
        start(&job, 2, (&[0, 1], hidden), "").into_iter().for_each(|it| it.wait().assert_success());
        assert!(saved > 0 && job.reported("tasks_run") == 0.0);
    }
}

#[test]
fn a_barren_folder_gets_a_warning_however_the_job_is_run() {
    let (calling, _data) = two_runs();
    for (job, folder) in [(two_folders("cat"), "in/c"), (calling, "data/run3")] {
        assert!(!job.run("--dry-run").stderr.contains("there is no input"));
        job.sh(&format!("mkdir -p {folder}/below"));
        for how in ["--dry-run", "--serial", ""] {
            let exit = job.run(how);
            exit.assert_success();
            let name = folder.trim_start_matches("data/");
            let is_warning = |line: &str| {
                line.contains("there is no input in") && line.contains(&format!("{name}."))
            };
            assert!(exit.stderr.lines().any(is_warning), "{how}: {}", exit.stderr);
            job.sh("rm -rf out results/out");
        }
    }
}

#[test]
fn the_sheets_count_of_lanes_shows_a_mount_that_every_host_lacks() {
    let (job, _data) = two_runs();
    job.sh(r#"cd data; sed -i '1s/$/,lanes/' samples.csv
        for name in $(ls run1); do sed -i "/^$name,/s/$/,$(ls run*/$name/*_R1.fq.gz | wc -l)/" samples.csv; done
        mv run2 away; mkdir run2"#);
    for how in ["--serial", ""] {
        job.run(how).assert_refused(&["line 2", "matches 1 files", "`lanes`"]);
    }
    job.sh("cd data; mv away run3");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(2));
    job.finish([job.start(&options)]);
    assert!(!job.sh("cat host-*.log").contains("there is no input"));
    job.sh("sed -i '2s/,[0-9]*$/,all/' data/samples.csv");
    job.run("").assert_refused(&["line 2", "no number of lanes"]);
}

#[test]
fn it_is_heard_though_all_have_a_mount_there() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mkdir empty");
    let blind = "mount --bind empty in/b";
    assert_all_stop(
        &job,
        start_after(&job, [blind, blind, "mount --bind in/b in/b"]),
        &[DIFFERENT, "in/b/1"],
    );
}

#[test]
fn or_the_others_find_more_in_its_bare_mount_point() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir in/b; yes | head -n 99 >in/b/NOT_MOUNTED");
    assert_all_stop(
        &job,
        start_after(&job, ["true", "true", "mount --bind b in/b"]),
        &[DIFFERENT, "in/b/1"],
    );
}

#[test]
fn or_its_mount_lies_below_thousands_of_folders_and_it_lacks_a_larger_one() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mv in/b b; mkdir -p in/z/b in/z/c c; yes | head -n 99 >c/1; touch in/z/b/NOT_MOUNTED
        seq -f in/%g 4100 | xargs mkdir; seq -f in/%g/empty 4100 | xargs touch");
    let others = "mount --bind c in/z/c";
    let [blind @ .., _third] = start_after(&job, [others, others, "mount --bind b in/z/b"]);
    assert_all_stop(&job, blind, &[DIFFERENT, "in/z/b/1"]);
}

#[test]
fn if_it_hangs_there_for_longer_than_the_output_waits_the_job_stops() {
    assert_stops_in_spite_of(Fault::Hold);
}

#[test]
fn and_so_it_does_if_it_meets_errors_there_for_as_long() {
    assert_stops_in_spite_of(Fault::Error(Errno::IO));
}

fn assert_stops_in_spite_of(fault: Fault) {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    let _sound = job.start_faulty(Calls::all("opendir", "in/b"), fault, &options(2));
    assert_all_stop(&job, [0, 1].map(|at| start_without(&job, "in/b", &options(at))), &BARREN);
}

#[test]
fn a_dispute_ends_once_all_its_hosts_agree_though_a_file_has_come() {
    if !machine::have_root() {
        return;
    }
    let job = disputed();
    job.sh("touch in/a/new");
    job.finish(start_after(&job, ["mount --bind b in/b"; 3]));
}

#[test]
fn so_does_one_over_lanes_though_a_lane_has_come() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    assert_all_stop(&job, start(&job, 3, (&[0, 1], "data/run2"), ""), &[DIFFERENT]);
    job.sh("for run in data/run2/*; do for mate in R1 R2; do
        gzip </dev/null >$run/new_$mate.fq.gz; done; done");
    job.finish(start(&job, 3, (&[], ""), ""));
}

#[test]
fn a_late_host_names_the_files_that_have_come_and_they_do_not_stop_the_job_even_as_they_move() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders(WAITS);
    job.sh("mkdir new; seq -f new/n%g 2000 | xargs touch");
    let options = options_of::<3>();
    let [mut first, second, third] = options.each_ref().map(|it| job.start(it));
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 3);
    third.kill();
    wait_until("two hosts are left", || job.count("live_nodes") == 2);
    job.sh("mv new/* in/a");
    let script = r#"mount --bind in/a in/a && exec "$@""#;
    let _odd = job.start_under(&["unshare", "--mount", "sh", "-c", script, "sh"], &options[2]);
    let all = |folders| (1..=2000).map(move |file| (folders, file));
    let mut moves = all(["a", "b"]).chain(all(["b", "a"])).cycle();
    wait_until("they are named", || {
        for (folders, file) in moves.by_ref().take(10) {
            let [from, to] = folders.map(|it| job.path(&format!("in/{it}/n{file}")));
            std::fs::rename(from, to).unwrap();
            std::thread::sleep(Duration::from_millis(4));
        }
        first.has_exited() || job.sh("cat host-*.log").contains("the job does not read in/")
    });
    job.write("go", "");
    job.finish([first, second]);
}

#[test]
fn lanes_that_come_after_the_launch_are_not_listed() {
    let (job, _data) = two_runs();
    job.write("hold", "");
    let host = job.start_faulty(Calls::all("open64", "*/.logstep-plan"), Fault::Hold, "");
    wait_until("it has launched", || job.matching_calls() > 0);
    job.sh("for run in data/run2/*; do echo 'half of a lane' >$run/new_R1.fq.gz; done; rm hold");
    job.finish([host]);
}

#[test]
fn and_a_mount_that_goes_after_the_launch_fails_the_job() {
    let (job, _data) = two_runs();
    job.write("hold", "");
    let host = job.start_faulty(Calls::all("open64", "*/.logstep-plan"), Fault::Hold, "");
    wait_until("it has launched", || job.matching_calls() > 0);
    job.sh("mv data/run2 data/away; mkdir data/run2; rm hold");
    assert_all_stop(&job, [host], &["run2/", "No such file"]);
    // No source has been listed, so only the frozen names tell what is missing.
    assert_all_stop(&job, [job.start("")], &["run2/", "has vanished"]);
    job.run("--overwrite").assert_success();
}

#[test]
fn a_new_input_is_noticed_in_a_rerun_by_a_host_with_the_ninth_table_of_mounts() {
    if !machine::have_root() {
        return;
    }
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
    run(9).assert_refused(&["in/b/2"]);
}

/// Has `start` start so many hosts, each after its own commands.
fn start_many<const HOSTS: usize>(
    mounts_of: impl Fn(usize) -> String,
    start: impl Fn(&[&str], &str) -> Host,
) -> Vec<Host> {
    let start = |(index, options): (usize, &String)| {
        let script = format!("{} && exec \"$@\"", mounts_of(index));
        start(&["unshare", "--mount", "sh", "-c", &script, "sh"], options)
    };
    options_of::<HOSTS>().iter().enumerate().map(start).collect()
}

#[test]
fn it_is_heard_though_the_others_have_another_folder_of_the_same_file_system_mounted_there() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("cat");
    job.sh("mkdir wrong; touch wrong/README");
    let mounts = |index| format!("mount --bind {} in/b", if index == 1 { "in/b" } else { "wrong" });
    let hosts = start_many::<7>(mounts, |outer, options| job.start_under(outer, options));
    assert_all_stop(&job, hosts, &[DIFFERENT, "in/b/1"]);
}

#[test]
fn hosts_whose_tables_differ_only_away_from_the_inputs_do_not_all_look_but_one_behind_a_link_does()
{
    if !machine::have_root() {
        return;
    }
    for last_mount in ["true", "mount --bind more far/below"] {
        let job = two_folders("cat");
        job.sh("mkdir -p far/below more; echo 50 | tee -a far/below/1 more/1 more/new >>expected; ln -s ../far in/link");
        let mounts = |index| {
            let last = if index == 13 { last_mount } else { "true" };
            format!("mkdir own{index} && mount -t tmpfs none own{index} && {last}")
        };
        // There is no file `hold`, so these calls are only counted.
        let looks = Calls::all("opendir", "in/b");
        let hosts = start_many::<14>(mounts, |outer, options| {
            job.start_faulty_under(outer, looks.clone(), Fault::Hold, options)
        });
        if last_mount == "true" {
            job.finish(hosts);
            // The planner and the eight hosts that it asks each look, and plan.
            assert_eq!(job.matching_calls(), 2 * 9);
        } else {
            assert_all_stop(&job, hosts, &[DIFFERENT, "in/link/below/new"]);
        }
    }
}

#[test]
fn hosts_that_take_the_lanes_for_gone_do_not_keep_an_overwrite_from_an_edited_one() {
    if !machine::have_root() {
        return;
    }
    let (job, _data) = two_runs();
    job.sh("cd data; mkdir runs; mv run1 run2 runs; sed -i 's|,run|,runs/run|g' samples.csv");
    let lanes = "data/runs/run2/P0001/00001_R?.fq.gz";
    job.sh(&format!(
        "mkdir whole; cp -p {lanes} whole
        for lane in {lanes}; do zcat $lane | head -n 400 | gzip >cut; mv cut $lane; done"
    ));
    job.run("").assert_success();
    job.sh("cp -p whole/* data/runs/run2/P0001");
    let run = |blind| start(&job, 3, (blind, "data/runs"), "--overwrite");
    run(&[0, 1]).into_iter().for_each(|host| host.wait().assert_refused(&["mount"]));
    finish_without(&job, run(&[0]), &[0]);
    // Once they are gone for all, the output stands only for a sheet that names its evidence.
    run(&[0, 1, 2])
        .into_iter()
        .for_each(|host| host.wait().assert_refused(&["--assume-unchanged"]));
    job.sh("cp out/samples.csv data");
    job.finish(run(&[0, 1, 2]));
}

#[test]
fn a_name_that_an_earlier_leader_has_heard_of_keeps_the_output_from_being_made() {
    if !machine::have_root() {
        return;
    }
    let (other, job) = (disputed(), two_folders(WAITS));
    job.sh("rm in/b/1");
    let host = job.start("");
    wait_until("it maps", || job.path("mapping").exists());
    let file = "results/out.state/disputed-inputs";
    std::fs::copy(other.path(file), job.path(file)).unwrap();
    job.write("go", "");
    assert_all_stop(&job, [host], &DISPUTED);
}
