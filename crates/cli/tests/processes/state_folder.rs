//! The state folder is the job's alone: not the user's other files', another account's, or an earlier
//! job's.

use tempfile::TempDir;

use crate::{
    harness::{
        Job, Signal,
        file_faults::{Calls, Fault},
        machine, procfs, wait_until,
    },
    publishing::{change, edited_job, job},
};

const ONE: &str = "--threads 1";

fn with_umask(umask: &str) -> [&str; 4] {
    ["sh", "-c", r#"umask $0 && exec "$@""#, umask]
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
        job.sh(&format!("rm -rf mine; mkdir -m 755 mine; {fill}"));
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

#[test]
fn a_link_or_a_folder_that_others_may_have_filled_is_refused() {
    let job = job("old");
    job.sh("mkdir elsewhere; ln -s elsewhere out.state");
    job.run(ONE).assert_refused(&["out.state is a link"]);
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

    // The hidden folder beside the output stays once it has a grave in it.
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

#[test]
fn a_gap_in_the_log_is_refused_by_name() {
    let job = Job::numbered(6, "[ ! -e fail-$LOGSTEP_TASK ] || exit", "");
    for failing in ["touch fail-2 fail-3 fail-4 fail-5", "rm fail-2 fail-3 fail-4"] {
        job.sh(failing);
        job.run("--threads 1 --keep-going").assert_refused(&["task 5"]);
    }
    // The search for the log's end lands on this one.
    job.sh("test -e out.state/log/0000000005; mv out.state/log/0000000004 kept; rm fail-5 ran");
    job.run(ONE).assert_refused(&["log/0000000004", "missing"]);
    job.sh("mv kept out.state/log/0000000004");
    job.finish([job.start(ONE)]);
    assert_eq!(job.attempts(), [5]);
}
