//! The table of used paths under kills, pauses and errors of storage.

use rustix::io::Errno;

use crate::{
    harness::{
        Job, Signal,
        file_faults::{Calls, Fault},
    },
    used_files::four_tasks,
};

#[test]
fn no_task_is_saved_before_what_it_has_used_is_durable() {
    let job = four_tasks("cat", ":");
    let syncs = Calls::all("fsync", "*/used/launch-*/*.uses");
    job.start_faulty(syncs, Fault::Error(Errno::NOSPC), "--threads 1")
        .wait()
        .assert_refused(&["used/"]);
    assert_eq!(job.count("saved_tasks"), 0);
    job.finish([job.start("")]);
}

#[test]
fn kills_and_pauses_neither_lose_an_entry_nor_get_a_sound_job_refused() {
    let map = "cat common own/$LOGSTEP_TASK; ls own >/dev/null
        [ -e $TMPDIR/cache ] || : >$TMPDIR/cache; cat $TMPDIR/cache
        f=$LOGSTEP_OUT/$LOGSTEP_TASK; date +%N >$f; cat $f >/dev/null; [ -e go ] || sleep 0.2";
    let job = Job::numbered(300, map, "until [ -e go ]; do sleep 0.1; done");
    let job = job.args(["--host-path", "go"]).comparing();
    job.sh("touch common; mkdir own; cd own; seq 0 299 | xargs touch");
    let mut hosts = job.start_numbered(3, "--threads 1 --save-every 1ms");
    job.await_saved_over(3);
    hosts[2].signal_all(Signal::STOP);
    hosts.remove(0).kill();
    job.await_saved_over(9);
    hosts[1].signal_all(Signal::CONT);
    job.await_saved_over(18);
    hosts.into_iter().for_each(|host| host.kill());

    let saved = job.count("saved_tasks");
    job.sh("echo new | tee own/* >/dev/null");
    let said = job.run("").stderr;
    let more =
        said.split_once(" more\n").and_then(|it| it.0.rsplit(' ').next()?.parse::<usize>().ok());
    assert!(said.matches(" was 0 bytes").count() + more.unwrap_or(0) >= saved, "{saved}: {said}");
    job.sh("truncate -s 0 own/*; touch go");
    job.finish([job.start("--nodes 2")]);
}
