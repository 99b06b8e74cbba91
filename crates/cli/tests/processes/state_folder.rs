//! The state folder is the job's alone: not the user's other files', another account's, or an earlier
//! job's.

use tempfile::TempDir;

use crate::{
    harness::{
        Host, Job, MIB, Signal, data,
        file_faults::{Calls, Fault},
        machine, procfs, wait_until,
    },
    publishing::{ON_ANOTHER_MACHINE, change, edited_job, job},
    python::PYTHON,
};

const ONE: &str = "--threads 1";

/// It can still reach the program, wherever that has been built.
const AS_A_USER: [&str; 4] =
    ["setpriv", "--reuid=4242", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"];

fn with_umask(umask: &str) -> [&str; 4] {
    ["sh", "-c", r#"umask $0 && exec "$@""#, umask]
}

fn path_of(folder: &TempDir) -> &str {
    folder.path().to_str().unwrap()
}

#[test]
fn the_output_and_the_state_folder_do_not_lie_in_one_another() {
    let mut job = job("old");
    job.sh("mkdir work; ln -s work link");
    for folder in ["work/scratch", "link/runs", "work/x/.."] {
        job.store_in(&job.path(folder));
        job.run("--state work").assert_refused(&["inside the state folder"]);
    }
    job.store_in(&job.path("work"));
    job.run("--state link/out/state").assert_refused(&["inside the output"]);
    assert_eq!(job.sh("ls -A work"), "");
}

#[test]
fn a_folder_with_anything_in_it_is_no_new_state_folder() {
    let job = job("old");
    let secret = "umask 077; seq 100 | head -c 47 >mine/secret";
    for fill in ["echo >mine/README", "mkdir mine/.git", secret] {
        job.sh(&format!("rm -rf mine; mkdir -m 755 mine; {fill}; touch -d 2020-01-01 mine"));
        let before = job.sh("ls -lAd mine mine/*; ls -A mine");
        for options in ["--state mine", "--state mine --dry-run"] {
            job.run(options).assert_refused(&["mine is not a job's state folder"]);
        }
        assert_eq!(job.sh("ls -lAd mine mine/*; ls -A mine"), before);
    }
}

#[test]
fn the_state_folder_is_private_and_a_new_output_follows_the_umask() {
    let job = job("old");
    for prepare in ["true", "mkdir -m 777 out.state"] {
        job.sh(prepare);
        job.finish([job.start_under(&with_umask("002"), ONE)]);
        assert_eq!(job.sh("stat -c %a out.state out | xargs"), "700 775\n");
        job.reset();
    }
}

#[test]
fn a_new_output_has_the_group_and_acl_of_its_own_folder_wherever_the_state_lies() {
    if !machine::have_root() {
        return;
    }
    let (group, acl) = ("chgrp 4242 $it; chmod g+s $it", "setfacl -d -m g:4243:rwX $it");
    for (folder, prepare) in [("lab", group), ("lab", acl), (".", group), (".", acl)] {
        let job = job("old");
        job.sh(&format!("mkdir lab; it={folder}; {prepare}"));
        job.finish([job.start_under(&with_umask("027"), "--threads 1 --state lab/state")]);
        job.sh("umask 027; mkdir plain; touch plain/part-00000");
        let access = |name| job.sh(&format!("cd {name}; getfacl . part-00000"));
        assert_eq!(access("out"), access("plain"), "{folder}: {prepare}");
    }
}

/// The owner may open the state folder for reading.
#[test]
fn that_acl_lets_nobody_into_the_folder_in_which_the_output_is_made() {
    let mut job = job("old");
    job.sh("mkdir lab; setfacl -d -m g::rwx .");
    job.set("--map", "stat -c %a lab/state/out >mode; sed 's/$/ old/'");
    job.finish([job.start_under(&with_umask("022"), "--threads 1 --state lab/state")]);
    assert_eq!(job.sh("cat mode"), "700\n");
}

#[test]
fn the_rights_of_a_group_that_the_user_is_not_in_do_not_pass_to_another() {
    if !machine::have_root() {
        return;
    }
    let job = job("old");
    job.sh("mkdir -m 777 lab; chgrp 4243 .; chmod 2777 .; setfacl -d -m g::rwx,o::- .");
    job.finish([job.start_under(&AS_A_USER, "--threads 1 --state lab/state")]);
    assert_eq!(
        job.sh("getfacl -cnE out out/part-00000 | grep -e ^group -e ^other | xargs"),
        "group::--- group:4243:rwx other::--- group::--- group:4243:rw- other::---\n"
    );
}

#[test]
fn an_empty_output_that_the_user_cannot_replace_is_refused_before_any_work() {
    if !machine::have_root() {
        return;
    }
    let job = job("old");
    job.sh("chmod 1777 .; chmod a+r in; mkdir -m 777 out; chown 4243 out");
    job.start_under(&AS_A_USER, ONE).wait().assert_refused(&["out belongs to another account"]);
    assert!(!job.path("ran").exists());
}

#[test]
fn a_state_folder_stays_open_only_to_those_who_cannot_write_below_it() {
    let job = job("old");
    job.finish([job.start_under(&with_umask("002"), ONE)]);
    job.sh("chmod g+rx out.state");
    job.run(ONE).assert_refused(&["other accounts can write in", "chmod -R go-w"]);
    job.sh("chmod -R go-w out.state");
    for (umask, mode) in [("022", "750\n"), ("002", "700\n")] {
        job.finish([job.start_under(&with_umask(umask), "--overwrite")]);
        assert_eq!(job.sh("stat -c %a out.state"), mode);
    }
}

#[test]
fn an_output_keeps_the_mode_of_the_folder_that_it_replaces() {
    for options in ["--overwrite", "--overwrite --serial"] {
        let mut job = job("old");
        for (close, mode, word) in [("mkdir -m", "700", "old"), ("chmod", "2750", "new")] {
            change(&mut job, word);
            job.sh(&format!("{close} {mode} out"));
            job.finish([job.start_under(&with_umask("022"), options)]);
            assert_eq!(job.sh("stat -c %a out").trim(), mode);
        }
    }
}

#[test]
fn an_output_keeps_the_group_and_the_acl_of_the_folder_that_it_replaces() {
    if !machine::have_root() {
        return;
    }
    let job = edited_job();
    job.sh("chgrp 4242 out; setfacl -m u:4243:rx,d:u:4244:r out");
    let before = job.sh("getfacl out");
    job.finish([job.start("--overwrite")]);
    assert_eq!(job.sh("getfacl out"), before);
}

/// Some mounts let no user change a mode or an ACL. Here it is not the owner who asks.
#[test]
fn permissions_that_are_the_same_already_need_not_be_changed() {
    if machine::have_root() {
        job("old").sh("mkdir a b; chown 65534 a b
            setpriv --bounding-set -fowner logstep python-folder copy-access a b");
    }
}

/// Puts a stranger's folder in the place of one of a running job's, and gives the files in it that the
/// job's lines are written to, as output or in its commands' log.
fn written_after_swap(folder: &str, options: &str) -> String {
    let mut job = job("old");
    job.set(
        "--map",
        "touch ran; until [ -e go ]; do sleep 0.05; done; sed 's/$/ old/' | tee /dev/stderr",
    );
    let mut host = job.start(&format!("{ONE} {options}"));
    wait_until("it maps", || job.path("ran").exists());
    let give_away = if machine::have_root() { "chown -R 65534 $it;" } else { "" };
    job.sh(&format!("it=$(echo {folder}); mv $it real; cp -r real $it; {give_away} touch go"));
    let written = || job.sh(&format!("grep -rls '1 old' {folder} out || true"));
    wait_until("it has tried to save", || host.has_exited() || !written().is_empty());
    written()
}

#[test]
fn no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_state_folder() {
    for options in ["", "--nodes 2"] {
        assert_eq!(written_after_swap("out.state", options), "");
    }
}

#[test]
fn nor_in_one_that_has_taken_the_place_of_the_hidden_folder() {
    if machine::have_root() {
        let elsewhere = TempDir::new_in("/dev/shm").unwrap();
        let options = format!("--state {}", path_of(&elsewhere));
        assert_eq!(written_after_swap(".out.logstep-*", &options), "");
    }
}

#[test]
fn no_plan_record_or_report_is_written_in_a_folder_that_has_taken_the_place_of_the_state_folder() {
    for draft in ["*.basis.*", "*/log/.*", "*/provenance.json.*"] {
        let job = job("old");
        job.write("hold", "");
        let host = job.start_faulty(Calls::first("open64", draft), Fault::Hold, "");
        wait_until("it is about to write", || job.matching_calls() > 0);
        job.sh("mv out.state real; cp -r real out.state; find out.state -type f >before; rm hold");
        let _ = host.wait();
        let written = job.sh("grep -rls hold-old out.state | grep -vxFf before || true");
        assert_eq!(written, "", "{draft} was written in a stranger's folder");
    }
}

#[test]
fn nothing_is_made_by_way_of_a_folder_that_has_taken_the_place_of_the_state_folder() {
    let job = job("old");
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("open64", "*.part"), Fault::Hold, "");
    wait_until("it is about to write a part", || job.matching_calls() > 0);
    job.sh("mv out.state real; mkdir out.state home; ln -s ../home out.state/out; rm hold");
    let _ = host.wait();
    assert!(job.sh("ls home").is_empty(), "a stranger's link was followed");
}

#[test]
fn a_swap_of_the_state_folder_just_after_its_check_diverts_no_call() {
    let job = Job::grouping(b"line\n");
    job.sh("chmod g+w .; touch hold");
    let host = job.start_faulty(Calls::first("mkdir", "*/out.state/log"), Fault::Hold, "");
    wait_until("it is about to make a folder", || job.matching_calls() > 0);
    job.sh("mv out.state real; mkdir out.state; rm hold");
    let _ = host.wait();
    assert!(!job.path("out.state/log").exists(), "a call was diverted");
}

#[test]
fn an_account_that_renames_the_state_folder_gets_no_scratch_file() {
    let job = Job::new().args(["scratching"]);
    let host = job.start(ONE);
    wait_until("it maps", || job.path("ran").exists());
    let stranger = if machine::have_root() {
        "setpriv --reuid 65534 --regid 65534 --clear-groups"
    } else {
        ""
    };
    job.sh(&format!(
        "chmod 777 .; {stranger} sh -c 'mv out.state real; mkdir out.state'; touch go"
    ));
    wait_until("it has written", || job.path("written").exists());
    host.wait().assert_refused(&["out.state"]);
    assert_eq!(
        job.sh("ls -A out.state; cat real/scratch/own real/scratch/shells"),
        "genotype\n".repeat(2)
    );
}

#[test]
fn a_launch_outlives_a_purge_that_takes_its_sentinel_before_any_host_has_seen_it() {
    let (job, elsewhere) = (job("old"), tempfile::tempdir_in("/dev/shm").unwrap());
    let options = format!("--threads 1 --state {}", elsewhere.path().display());
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("linkat", "*/log/*"), Fault::Hold, &options);
    wait_until("it is about to open its epoch", || job.matching_calls() > 0);
    job.sh("rm -r .out.logstep-*/.logstep && rm hold");
    let exit = host.wait();
    job.finish([job.start(&options)]);
    assert!(exit.status.success(), "the purge has failed the launch");
}

#[test]
fn a_link_or_a_folder_that_others_may_have_filled_is_refused() {
    let job = job("old");
    job.sh("mkdir elsewhere; ln -s elsewhere out.state");
    for options in [ONE, "--state out.state/", "--state out.state/."] {
        job.run(options).assert_refused(&["out.state is a link"]);
    }
    job.sh("rm out.state; mkdir -m 775 out.state; ln -s ../in out.state/heartbeat.1");
    job.run(ONE).assert_refused(&["other accounts can write in", "out.state"]);
}

#[test]
fn a_folder_of_another_account_is_refused() {
    if !machine::have_root() {
        return;
    }
    let job = job("old");
    job.finish([job.start(ONE)]);
    job.sh("chown 65534 out.state");
    job.run(ONE).assert_refused(&["out.state belongs to another account"]);

    // The hidden folder beside the output stays once it has a trash folder in it.
    job.reset();
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    let options = format!("--overwrite --state {}", elsewhere.path().display());
    job.finish([job.start(&options)]);
    job.finish([job.start(&options)]);
    job.sh("chown 65534 .out.logstep-*");
    job.run(&options).assert_refused(&[".out.logstep-", "belongs to another account"]);
}

#[test]
fn the_clean_up_follows_no_link() {
    let job = job("old");
    job.write("hold-old", "");
    let host = job.start(ONE);
    wait_until("it maps", || job.path("ran").exists());
    job.sh("mkdir -p home/thesis out.state/scratch; echo >home/thesis/draft
        for link in scratch/x runs/0 out/0; do ln -s $PWD/home out.state/$link; done; rm hold-old");
    job.finish([host]);
    assert!(job.path("home/thesis/draft").exists());
}

/// The old job is stopped at each kind of step that changes something: a record, a manifest, the last
/// check, the rename and the clean-up.
#[test]
fn a_job_that_outlives_its_state_folder_changes_nothing_of_the_next() {
    for (name, path) in [
        ("linkat", "*/log/0000000001"),
        ("open64", "*.part"),
        ("open64", "*.manifest"),
        ("opendir", "*.staging"),
        ("rename", "*.staging"),
        ("rmdir", "*/listings"),
    ] {
        let mut job = job("old");
        let mut old = job.start_faulty(Calls::first(name, path), Fault::Stop, ONE);
        wait_until("it has stopped", || procfs::is_stopped(old.pid()) || old.has_exited());
        assert!(!old.has_exited(), "{name} {path}");
        job.reset();
        change(&mut job, "new");
        let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, ONE).wait();
        let saved = || job.sh("cd out.state; cksum log/0* manifests/*/* out/*.staging/*");
        let before = saved();
        old.signal_all(Signal::CONT);
        let _ = old.wait();
        job.assert_no_output();
        assert_eq!(saved(), before, "{name} {path}");
        job.finish([job.start(ONE)]);
        assert_eq!(job.attempts().len(), 1, "{name} {path}");
    }
}

/// The next job has the same state folder, and the same hidden one beside the output.
#[test]
fn a_clean_up_that_is_paused_deletes_nothing_of_the_next_job() {
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    for (state, out) in [("out.state", "out.state/out"), (path_of(&elsewhere), ".out.logstep-*")] {
        let (mut job, options) = (job("old"), format!("{ONE} --state {state}"));
        let old = job.start_faulty(Calls::first("rmdir", "*/listings"), Fault::Stop, &options);
        wait_until("it has stopped", || procfs::is_stopped(old.pid()));
        job.sh(&format!("rm -r out {state}/*"));
        change(&mut job, "new");
        let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, &options).wait();
        let saved = || job.sh(&format!("cksum {state}/manifests/*/* {out}/*.staging/* || true"));
        let before = saved();
        old.signal_all(Signal::CONT);
        let _ = old.wait();
        assert_eq!(saved(), before, "{state}");
        job.finish([job.start(&options)]);
        assert_eq!(job.attempts().len(), 1, "{state}");
    }
}

#[test]
fn a_state_folder_that_has_been_moved_deletes_nothing_where_it_was() {
    let first = job("old");
    first.finish([first.start("--state work")]);
    first.sh("mv work out.state");
    let (second, options) = (job("new"), format!("--state {}", first.path("work").display()));
    let _ = second.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, &options).wait();
    first.finish([first.start(ONE)]);
    second.finish([second.start(&options)]);
    assert_eq!(second.attempts().len(), 1);
}

#[test]
fn one_that_is_moved_between_the_seal_and_the_rename_publishes_from_there() {
    let (job, rename) = (job("old"), Calls::first("rename", "*.staging"));
    let _ = job.start_faulty(rename, Fault::Kill, "--state work").wait();
    job.sh("mv work out.state");
    job.finish([job.start(ONE)]);
    assert_eq!(job.attempts().len(), 1);
    assert!(!job.path("work").exists());
}

#[test]
fn a_rerun_deletes_nothing_in_a_hidden_folder_that_another_account_has_made() {
    if !machine::have_root() {
        return;
    }
    let (job, elsewhere) = (job("old"), TempDir::new_in("/dev/shm").unwrap());
    let options = format!("--state {}", path_of(&elsewhere));
    job.write("hold-old", "");
    let host = job.start(&options);
    wait_until("it maps", || job.path("ran").exists());
    job.sh("echo .out.logstep-* >name; rm hold-old");
    job.finish([host]);
    job.sh("mkdir -p $(cat name)/1; echo >$(cat name)/1/theirs; chown -R 65534 $(cat name)");
    job.finish([job.start(&options)]);
    job.sh("test -e $(cat name)/1/theirs");
}

#[test]
fn a_sealed_job_is_finished_after_a_purge_has_taken_the_marker_of_the_hidden_folder() {
    let (job, elsewhere) = (job("old"), TempDir::new_in("/dev/shm").unwrap());
    let options = format!("{ONE} --state {}", path_of(&elsewhere));
    let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, &options).wait();
    job.sh("rm -r .out.logstep-*/.logstep");
    job.finish([job.start(&options)]);
    assert_eq!(job.attempts().len(), 1);
}

/// Deletes the marker of the hidden folder. No purge takes a file before the host has had one look at it.
fn purge_the_marker(job: &Job, host: &Host) {
    wait_until("it maps", || job.path("ran").exists());
    let home = job.output().parent().unwrap().canonicalize().unwrap();
    wait_until("the host knows the folder", || {
        let open = std::fs::read_dir(format!("/proc/{}/fd", host.pid())).unwrap();
        open.flatten().any(|it| it.path().read_link().is_ok_and(|path| path == home))
    });
    job.sh("rm -r .out.logstep-*/.logstep");
}

#[test]
fn so_is_a_running_one_whose_node_starts_after_that() {
    let (job, elsewhere) = (job("old"), TempDir::new_in("/dev/shm").unwrap());
    job.write("hold-old", "");
    let host = job.start(&format!("{ONE} --state {}", path_of(&elsewhere)));
    purge_the_marker(&job, &host);
    host.nodes()[0].signal(Signal::KILL);
    job.sh("rm hold-old");
    job.finish([host]);
}

#[test]
fn so_is_one_that_a_second_host_joins_after_that() {
    let (job, elsewhere) = (job("old"), TempDir::new_in("/dev/shm").unwrap());
    job.write("hold-old", "");
    let (list, state) = (Job::loopback_hosts(2), path_of(&elsewhere));
    let start = |index| {
        job.start(&format!("{ONE} --state {state} {list} --host-index {index} --start-wait 100ms"))
    };
    let first = start(0);
    purge_the_marker(&job, &first);
    let mut second = start(1);
    wait_until("it has joined", || second.has_exited() || first.stderr().contains("joined by"));
    job.sh("rm hold-old");
    job.finish([first, second]);
}

#[test]
fn a_purge_of_empty_folders_fails_no_job() {
    let job = job("old");
    job.write("hold-old", "");
    let host = job.start(ONE);
    wait_until("it maps", || job.path("ran").exists());
    job.sh("cd out.state; find manifests out -type d -empty -delete; rm ../hold-old");
    job.finish([host]);
}

#[test]
fn a_manifest_that_is_made_during_the_last_clean_up_is_deleted() {
    let job = job("old");
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("rmdir", "*/manifests"), Fault::Hold, ONE);
    wait_until("it has emptied the folder", || job.matching_calls() > 0);
    job.sh("cd out.state/manifests; mkdir 1; touch 1/1-9.manifest; rm ../../hold");
    job.finish([host]);
    assert!(!job.state().join("manifests").exists());
}

/// Whether `--overwrite` succeeds, though the old job's clean-up goes on from one of these `calls` meanwhile.
fn survives_a_clean_up_held_at(calls: Calls) -> bool {
    let mut job = job("old");
    job.write("hold", "");
    let number = *calls.numbers.start();
    let old = job.start_faulty(calls, Fault::Hold, ONE);
    wait_until("it clears up", || job.matching_calls() >= number);
    change(&mut job, "new");
    job.write("hold-new", "");
    let new = job.start(&format!("{ONE} --overwrite"));
    wait_until("the new run maps", || job.path("ran").exists());
    job.sh("rm hold");
    let _ = old.wait();
    job.sh("rm hold-new");
    new.wait().status.success() && job.sh("cat out/part-*") == job.sh("cat expected")
}

#[test]
fn a_slow_clean_up_leaves_the_folders_to_the_run_that_overwrites_its_job() {
    assert!(survives_a_clean_up_held_at(Calls::first("rmdir", "*/listings")));
}

#[test]
fn a_clean_up_that_is_paused_at_a_marker_does_not_fail_the_run_that_overwrites_its_job() {
    // The first is that of the listings, which this job does not use.
    for number in 2..=4 {
        let calls =
            Calls { numbers: number..=number, ..Calls::all("@(unlink|rmdir)", "*/.logstep") };
        assert!(survives_a_clean_up_held_at(calls), "the new run has lost a folder");
    }
}

/// The test stands for a clean-up that goes on between the new run's making of a marker and its lease.
#[test]
fn folders_that_a_clean_up_removes_as_they_are_made_are_made_again() {
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    for (state, out) in [("out.state", "out.state/out"), (path_of(&elsewhere), ".out.logstep-*")] {
        let (mut job, options) = (job("old"), format!("{ONE} --state {state}"));
        job.finish([job.start(&options)]);
        change(&mut job, "new");
        job.write("hold", "");
        let lease = format!("*/{out}/.logstep/*");
        let options = format!("{options} --overwrite");
        let new = job.start_faulty(Calls::first("open64", &lease), Fault::Hold, &options);
        wait_until("it has made the marker", || job.matching_calls() > 0);
        job.sh(&format!("rmdir {out}/.logstep {out}; rm hold"));
        job.finish([new]);
        job.sh(&format!("test ! -e {state}/runs -a ! -e {state}/manifests"));
    }
}

#[test]
fn the_drafts_and_probes_that_kills_leave_are_deleted_at_the_end_and_by_a_rerun() {
    let job = job("old");
    let drafts = ["report.html.", "report.json.", "waiting.", ".logstep-draft-"];
    let litter = drafts.map(|start| format!("{start}0123456789abcdef")).join(" ") + " heartbeat.1";
    let copies = "report.html.bad report.html.mine report.json.1 report.json.20250131";
    let probes = "log/1-9f-7.probe listings/1-9f-7.probe";
    let scatter = format!(
        "cd out.state; touch {litter} {copies}; mkdir -p {probes}; touch log/1-9f-7.probe/file"
    );
    job.write("hold-old", "");
    let mut first = Some(job.start(ONE));
    wait_until("it maps", || job.path("ran").exists() && job.state().join("heartbeat").exists());
    for _ in 0..2 {
        job.sh(&format!("{scatter}; rm -f ../hold-old"));
        job.finish([first.take().unwrap_or_else(|| job.start(ONE))]);
        let left = job.sh(&format!("cd out.state; ls -d {litter} {probes} {copies} 2>&- || true"));
        assert_eq!(left, copies.replace(' ', "\n") + "\n");
    }
}

#[test]
fn so_is_the_probe_beside_the_output() {
    let job = job("old");
    let _killed =
        job.start_faulty(Calls::first("rmdir", "*/.out.*.probe"), Fault::Kill, ONE).wait();
    let probe = job.sh("ls -d .out.*.probe");
    job.finish([job.start(ONE)]);
    // As by a host that is killed in its planning, while the others finish the job.
    job.sh(&format!("mkdir {probe}"));
    job.finish([job.start(ONE)]);
    assert!(!job.path(probe.trim()).exists());
}

#[test]
fn a_leader_that_wakes_after_the_end_deletes_its_manifest() {
    if !machine::have_root() {
        return;
    }
    let job = job("old");
    let old = job.start_faulty(Calls::first("linkat", "*/log/0000000001"), Fault::Stop, ONE);
    wait_until("it has stopped", || procfs::is_stopped(old.pid()));
    job.sh("cp -r out.state/manifests late");
    job.finish([job.start_under(&ON_ANOTHER_MACHINE, ONE)]);
    // As if it had been written after the clean-up.
    job.sh("mv late out.state/manifests");
    old.nodes().iter().for_each(|node| node.signal(Signal::CONT));
    wait_until("it is deleted", || !job.state().join("manifests/1").exists());
}

#[test]
fn a_gap_in_the_log_is_refused_by_name() {
    let job = Job::numbered(6, "[ ! -e fail-$LOGSTEP_TASK ] || exit", "");
    for failing in ["touch fail-2 fail-3 fail-4 fail-5", "rm fail-2 fail-3 fail-4"] {
        job.sh(failing);
        job.run("--threads 1 --keep-going").assert_refused(&["task 5"]);
    }
    job.remove_spares();
    // The search for the log's end lands on this one.
    job.sh("test -e out.state/log/0000000005; mv out.state/log/0000000004 kept; rm fail-5 ran");
    job.run(ONE).assert_refused(&["log/0000000004", "missing"]);
    job.sh("mv kept out.state/log/0000000004");
    job.finish([job.start(ONE)]);
    assert_eq!(job.attempts(), [5]);
}

#[test]
fn so_it_is_on_several_hosts_whose_first_look_reads_back_into_it() {
    let job = Job::numbered(6, "[ $LOGSTEP_TASK != 5 ] || exit", "");
    job.run("--threads 1 --keep-going").assert_refused(&["task 5"]);
    job.remove_spares();
    // The search for the log's end passes over this one.
    job.sh("cd out.state; test -e log/0000000002; test ! -e log/0000000003; rm heartbeat log/0000000001");
    for host in job.start_hosts(&[1, 1, 1], ONE) {
        host.wait().assert_refused(&["log/0000000001", "missing"]);
    }
}

#[test]
fn so_it_is_if_the_job_is_finished_and_its_own_records_are_needed() {
    let home = Job::new();
    let job = Job::call(&home.path("cohort"), "--patients 2 --genome-size 30k --depth 10");
    job.finish([job.start(ONE)]);
    job.remove_spares();
    job.sh("cd out.state/log; rm $(ls | sed '1d;$d')");
    job.run(ONE).assert_refused(&["log/000000000", "missing"]);
    for host in job.start_hosts(&[1, 1, 1], "") {
        host.wait().assert_refused(&["log/000000000", "missing"]);
    }
}

#[test]
fn a_finished_job_does_without_an_earlier_jobs_records_and_still_notices_an_edit() {
    let home = Job::new();
    let job = Job::call(&home.path("cohort"), "--patients 2 --genome-size 30k --depth 10");
    job.finish([job.start(ONE)]);
    job.run("--gvcf --overwrite").assert_success();
    job.remove_spares();
    job.sh("rm out.state/log/000000000[01]");
    job.sh("cp -a out before; ls out.state/log >records");
    job.run("--gvcf").assert_success();
    for host in job.start_hosts(&[1, 1, 1], "--gvcf") {
        host.wait().assert_success();
    }
    home.sh("lane=$(ls cohort/reads/P0001/*_R1.fq.gz | sed -n 1p); touch -r $lane date
             printf edit | dd of=$lane bs=1 seek=5000 conv=notrunc; touch -r date $lane");
    job.run("--gvcf").assert_refused(&["sample P0001 has changed"]);
    for host in job.start_hosts(&[1, 1, 1], "--gvcf") {
        host.wait().assert_refused(&["sample P0001 has changed"]);
    }
    job.sh("diff -r before out; ls out.state/log | cmp - records");
}

/// A host's search for the log's end begins where the heartbeat says, and so meets other records than a
/// search from the start.
#[test]
fn no_gap_in_the_log_is_filled_whatever_the_heartbeat_says() {
    let job = Job::numbered(6, "[ ! -e fail-$LOGSTEP_TASK ] || exit", "");
    job.sh("touch fail-2 fail-3 fail-4 fail-5");
    let first = job.start("--threads 1 --keep-going");
    wait_until("it leads", || job.state().join("heartbeat").exists());
    job.sh("cp out.state/heartbeat early");
    first.wait().assert_refused(&["task 5"]);
    for mended in 2..5 {
        job.sh(&format!("rm fail-{mended}"));
        job.run("--threads 1 --keep-going").assert_refused(&["task 5"]);
    }
    job.remove_spares();
    job.sh("mv out.state whole; test -e whole/log/0000000008");
    for record in 3..=5 {
        let record = format!("out.state/log/{record:010}");
        job.sh("rm -rf out.state; cp -a whole out.state; cp early out.state/heartbeat");
        job.sh(&format!("rm {record}"));
        let _ = job.run(ONE);
        assert!(!job.path(&record).exists(), "{record} was written again");
    }
}

#[test]
fn a_log_that_a_restore_has_spliced_from_two_histories_is_refused() {
    let job = Job::paced(&data::keyed(MIB, |line, _| line.to_string()), 8).unbatched();
    let save = |phases| {
        let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
        job.allow(attempts);
        let host = job.start("--nodes 1 --threads 1 --save-every 10ms");
        for phase in 0..phases {
            job.allow(attempts + phase + 1);
            job.await_saved_over(saved + phase);
        }
        host.kill();
    };
    save(1);
    job.sh("cp -a out.state early");
    save(1);
    job.sh("mv out.state backup; mv early out.state");
    save(2);
    job.sh("cp -a backup/. out.state");
    job.allow_all();
    job.run(ONE).assert_refused(&["two histories"]);
}

#[test]
fn the_report_of_an_overwritten_run_goes_as_the_new_one_begins() {
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    change(&mut job, "new");
    job.write("hold-new", "");
    let host = job.start(&format!("{ONE} --overwrite"));
    let files = ["report.json", "provenance.json"].map(|name| job.state().join(name));
    wait_until("the old report is gone", || !files.iter().any(|file| file.exists()));
    job.sh("rm hold-new");
    job.finish([host]);
    assert!(files.iter().all(|file| file.exists()));
}

#[test]
fn a_python_project_that_has_been_moved_is_complete_once_its_script_has_run_there() {
    let job = Job::new();
    job.sh("mkdir here");
    job.write(
        "here/job.py",
        "import logstep
with logstep.Job('out', nodes=1) as job:
    job.run(range(2), map=lambda n: [(n, n)])",
    );
    let python = PYTHON.join(" ");
    job.sh(&format!(
        "(cd here && {python} job.py) && mv here there && cd there && {python} job.py"
    ));
    let status = job.sh("logstep status there/out");
    assert!(
        status.starts_with("state        complete") && status.contains("there/out"),
        "{status}"
    );
}
