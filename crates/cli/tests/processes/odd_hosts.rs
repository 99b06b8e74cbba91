//! Hosts that lack a mount never finish a job on what is left, while another host could say so.

use crate::{
    harness::{Job, machine, wait_until},
    views::{BARREN, start, start_without, two_folders},
};

#[test]
fn hosts_do_not_finish_with_an_empty_folder_before_a_named_host_has_started() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (two_folders("cat"), Job::loopback_hosts(3));
    let options = |index| format!("{list} --threads 1 --host-index {index} --start-wait 2s");
    let blind = [0, 1].map(|index| start_without(&job, "in/b", &options(index)));
    blind.into_iter().for_each(|host| host.wait().assert_refused(&BARREN));
    job.assert_no_output();
}

#[test]
fn nor_do_those_of_a_rust_job_that_does_not_say_where_it_searches() {
    if !machine::have_root() {
        return;
    }
    let job = Job::new().args(["folder_sizes"]);
    job.sh("mkdir -p in/a in/b; echo >in/a/1; echo 1 >in/b/1; seq 2 >expected");
    for host in start(&job, 4, (&[0, 1, 2], "in/b"), "") {
        host.wait().assert_refused(&["see different files"]);
    }
    job.finish(start(&job, 4, (&[], ""), ""));
}

#[test]
fn a_host_that_lacks_the_files_which_only_its_own_tasks_use_gives_no_output() {
    if !machine::have_root() {
        return;
    }
    for blind in [0, 1] {
        let map =
            "cat notes/$LOGSTEP_TASK; touch go/at-$PPID; until [ -e go/on ]; do sleep 0.1; done";
        let job = Job::numbered(40, map, "").args(["--host-path", "go"]).comparing();
        job.sh("mkdir go notes; cd notes; seq 0 39 | xargs touch");
        let hosts = start(&job, 2, (&[blind], "notes"), "");
        wait_until("both are at work", || job.sh("echo go/at-*").contains(' '));
        job.write("go/on", "");
        hosts.into_iter().for_each(|host| host.wait().assert_refused(&["notes/"]));
        job.assert_no_output();
    }
}

#[test]
fn nor_does_one_that_finishes_a_task_first_and_so_has_the_others_excluded() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(400, "cat notes/all; [ -e go ] || sleep 0.2", "");
    let (job, list) = (job.args(["--host-path", "go"]).comparing(), Job::loopback_hosts(2));
    job.sh("mkdir notes; touch notes/all");
    let options = |index| format!("{list} --threads 1 --host-index {index} --start-wait 100ms");
    let blind = start_without(&job, "notes", &options(0));
    wait_until("a task has been done", || job.attempts().len() > 1);
    let sound = job.start(&options(1));
    wait_until("the sound host is excluded", || !job.excluded().is_empty());
    job.write("go", "");
    blind.wait().assert_refused(&["see different files", "notes/all"]);
    sound.kill();
    start_without(&job, "notes", "").wait().assert_refused(&["see different files", "notes/all"]);
    job.assert_no_output();
}

#[test]
fn nor_does_one_with_an_old_copy_outvote_two_that_have_the_new() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(400, "cat notes/all >&2; [ -e go ] || sleep 0.2", "");
    let (job, list) = (job.args(["--host-path", "go"]).comparing(), Job::loopback_hosts(3));
    job.sh("mkdir notes old; echo new >notes/all; echo older >old/all");
    let options = |index| format!("{list} --threads 1 --host-index {index} --start-wait 100ms");
    let on_the_copy = ["unshare", "-m", "sh", "-c", r#"mount --bind old notes && exec "$@""#, "sh"];
    let stale = job.start_under(&on_the_copy, &options(0));
    wait_until("a task has been done", || job.attempts().len() > 1);
    let sound = [1, 2].map(|index| job.start(&options(index)));
    wait_until("both have differed", || job.sh("echo out.state/used/*/*.dissent").contains(' '));
    sound.into_iter().for_each(|host| host.kill());
    job.write("go", "");
    stale.wait().assert_refused(&["notes/all"]);
    job.assert_no_output();
}

#[test]
fn a_sound_host_is_heard_though_none_of_its_attempts_ends() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(400, "[ ! -e notes/all ] || sleep 9999; [ -e go ] || sleep 0.5", "");
    let job = job.args(["--host-path", "go"]).comparing();
    job.sh("mkdir notes; touch notes/all");
    let mut hosts = start(&job, 2, (&[0], "notes"), "");
    wait_until("it has differed", || !job.sh("echo out.state/used/*/*.dissent").contains('*'));
    hosts.remove(1).kill();
    job.write("go", "");
    hosts.remove(0).wait().assert_refused(&["see different files", "notes/all"]);
}
