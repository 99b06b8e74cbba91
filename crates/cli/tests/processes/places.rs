//! Projects that are moved, restored or copied, and state folders from which no rename reaches the output.

use rustix::io::Errno;

use crate::harness::{
    Host, Job,
    file_faults::{Calls, Fault},
    machine, wait_until,
};

/// Notes its task. On a host that is called `held`, the last five wait.
const MAP: &str = r#"echo $LOGSTEP_TASK >>ran
while [ $LOGSTEP_TASK -ge 5 ] && [ "$(uname -n)" = held ]; do sleep 0.05; done; sh "$LOGSTEP_SHARED/tag.sh""#;

const STREAM: &str = r#"logstep stream --input in --task-lines 1 --share tag.sh --map "$(cat map)" \
    --output out --host-path ran --threads 1 --save-every 10ms --suspect-after 1s"#;

/// Each takes the project from `old` to `new`.
const MOVES: [&str; 4] = [
    "mv old new",
    "mv old new && ln -s new old",
    "mkdir new && tar -cC old . | tar -xC new && rm -r old",
    "cp -a old new",
];

/// A job of ten tasks in the folder `old`.
fn project() -> Job {
    let job = Job::new();
    job.sh(
        "mkdir old; seq 0 9 >old/in; echo 'sed s/$/x/' >old/tag.sh; sed s/$/x/ old/in >expected",
    );
    job.write("old/map", MAP);
    job
}

/// Starts the job in `old`, and waits until it has saved all that it can.
fn start_held(job: &Job) -> Host {
    let script = format!("hostname held && cd old && exec {STREAM}");
    let mut command = job.command("/usr/bin/unshare");
    let host = Host::spawn(command.args(["--uts", "sh", "-c", &script]), job.path("log"));
    let saved = || job.sh("logstep status --json old/out.state || true");
    wait_until("work is saved", || {
        serde_json::from_str::<serde_json::Value>(&saved())
            .is_ok_and(|it| it["saved_tasks"].as_u64() > Some(0))
    });
    host
}

#[track_caller]
fn finish_in(job: &Job, folder: &str) -> String {
    job.sh(&format!("cd {folder} && {STREAM} 2>&1 && cat out/part-* | cmp - ../expected"))
}

#[test]
fn a_stopped_project_resumes_wherever_it_is_taken() {
    if !machine::have_root() {
        return;
    }
    for how in MOVES {
        let job = project();
        let host = start_held(&job);
        host.kill();
        job.sh(&format!("{how} && rm new/ran"));
        finish_in(&job, "new");
        assert!(!job.sh("cat new/ran").lines().any(|task| task == "0"), "{how}");
        job.sh("[ -L old ] || [ ! -e old/out ]");
    }
}

#[test]
fn a_finished_project_is_complete_wherever_it_is_taken() {
    for how in MOVES {
        let job = project();
        finish_in(&job, "old");
        job.sh(&format!("{how} && rm new/ran"));
        let status = job.sh("logstep status new/out.state");
        assert!(status.contains("complete") && status.contains("new/out"), "{how}: {status}");
        finish_in(&job, "new");
        job.sh("[ ! -e new/ran ]");
    }
}

#[test]
fn every_host_finds_a_moved_project_complete() {
    let job = project();
    let on_three_hosts = |folder: &str| {
        let hosts = Job::loopback_hosts(3);
        job.sh(&format!(
            "cd {folder}; for index in 0 1 2; do {STREAM} {hosts} --host-index $index & all=\"$all $!\"; done
             for host in $all; do wait $host || exit; done"
        ));
    };
    on_three_hosts("old");
    job.sh("mv old new && rm new/ran");
    on_three_hosts("new");
    job.sh("[ ! -e new/ran ]");
}

#[test]
fn a_project_that_has_lost_an_input_on_its_way_is_refused() {
    let job = Job::new();
    let stream = "logstep stream --input in --whole-files --map 'grep -v bad' --output out";
    job.sh(&format!(
        "mkdir -p old/in; cd old; echo good >in/1; echo bad >in/2; ! {stream} --keep-going 2>/dev/null"
    ));
    let said = job.sh(&format!("mv old new; cd new; rm in/2; ! {stream} 2>&1"));
    assert!(said.contains("in/2") && said.contains("vanished"), "{said}");
}

#[test]
fn an_overwrite_that_was_killed_between_its_renames_finishes_wherever_it_is_taken() {
    let job = Job::new();
    let call = "logstep call --reference ref.fa --samples samples.csv --output out --overwrite";
    let preload = job.preload("file_faults");
    job.sh(&format!(
        "set -e; logstep simulate --output old --patients 2 --genome-size 20k; cd old; logstep index ref.fa
         {call}; sed -i /P0002/d samples.csv
         env {preload} FAULT_LOG=../calls FAULT_CALL=rename FAULT_PATH='*.staging' FAULT=kill \
             FAULT_FIRST=1 FAULT_LAST=1 setsid --wait {call} || [ ! -e out ]
         cd ..; mv old new; cd new; {call}; logstep verify out"
    ));
    assert_eq!(job.sh("bcftools query -l new/out/cohort.vcf.gz"), "P0001\n");
}

#[test]
fn a_copy_of_a_running_project_neither_joins_it_nor_waits_for_it() {
    if !machine::have_root() {
        return;
    }
    let job = project();
    let mut original = start_held(&job);
    // The heartbeat's drafts come and go.
    job.sh("until cp -a old new; do rm -r new; done");
    finish_in(&job, "new");
    assert!(!original.has_exited());
    assert!(job.sh("logstep status old/out.state").contains("running"));
    job.sh("[ ! -e old/out ]");
}

#[test]
fn a_state_folder_that_cannot_rename_into_the_outputs_folder_still_publishes() {
    let job = crate::publishing::job("old");
    // So it is between two project quotas of one mount.
    let (renames, refusal) =
        (Calls::all("rename", "*/.logstep-draft-*"), Fault::Error(Errno::XDEV));
    job.write("hold-old", "");
    let host = job.start_faulty(renames, refusal, "--threads 1");
    wait_until("it maps", || job.path("ran").exists());
    job.sh("[ -d .out.logstep-* ] && [ ! -e out.state/out ] && rm hold-old");
    job.finish([host]);
    assert_eq!(job.sh("ls -A . out.state | grep logstep- || true"), "");
}

#[test]
fn the_same_paths_on_two_file_systems_are_not_taken_for_nested() {
    if !machine::have_root() {
        return;
    }
    let mut job = crate::publishing::job("old");
    // The roots have the same inode, and most often get the same change time.
    job.sh("mkdir a b && mount -t tmpfs none a && mount -t tmpfs none b && mkdir a/me b/me");
    job.store_in(&job.path("b/me"));
    job.finish([job.start("--state a/me/out")]);
    job.sh("umount a b");
}

#[test]
fn no_command_succeeds_until_a_file_of_the_output_has_been_synced_under_its_new_name() {
    for options in ["--threads 1", "--serial"] {
        let job = crate::publishing::job("old");
        let (syncs, failure) = (Calls::all("fsync", "*/out/checksums.tsv"), Errno::IO);
        let exit = job.start_faulty(syncs, Fault::Error(failure), options).wait();
        exit.assert_refused(&["Input/output error"]);
    }
}

#[test]
fn an_output_with_a_project_quota_of_its_own_is_refused_before_any_work() {
    if !machine::have_root() {
        return;
    }
    let job = Job::new();
    let mounted = job.sh("truncate -s 400M image && mkfs.xfs -q image && mkdir lab &&
        if mount -o loop image lab; then echo mounted; fi");
    if mounted.is_empty() {
        return println!("this kernel cannot mount XFS");
    }
    let said = job.sh("trap 'umount lab' EXIT; set -e; chattr -p 1 +P lab; echo a >in
        run() { logstep stream --input in --output lab/out --overwrite --threads 1 --map \"$1\" 2>&1; }
        run cat; run rev; chattr -R -p 2 lab/out
        if run 'touch ran; cat'; then exit 1; fi");
    assert!(said.contains("another project quota") && !job.path("ran").exists(), "{said}");
}

#[test]
fn a_url_is_refused_wherever_a_path_is_taken() {
    let job = Job::new();
    let (call, stream) = ("call --reference ref.fa --samples sheet.csv", "stream --input in0");
    for command in [
        format!("{stream} --output s3://bucket/out"),
        format!("{stream} --output out --state gs:/bucket/state"),
        format!("{stream} --input https://host.invalid/in --output out"),
        format!("{call} --output out --deliver s3://bucket/each"),
        format!("{call} --output out --reuse az://bucket/old"),
        "simulate --output s3://bucket/cohort".into(),
        "status s3://bucket/out".into(),
    ] {
        let said = job.sh(&format!("touch in0; ! logstep {command} 2>&1"));
        assert!(said.contains("is a URL"), "{said}");
    }
    assert_eq!(job.sh("find . -name '*:' -o -name 'out*'"), "");
    job.sh("mkdir run: && logstep stream --input in0 --output run:/out --threads 1");
}
