//! What tasks leave in `$LOGSTEP_OUT` appears in the output, whole and once, and `$TMPDIR` is thrown away.

use crate::{
    harness::{Job, MIB, Signal, wait_until},
    memory::assert_fits,
};

/// The parts, and every file's name and checksum.
const WITH_FILES: &str = "cat part-* && find files -type f -exec cksum {} + | sort";

/// A job of so many tasks, whose answer is that of its serial run.
fn leaving_files(tasks: usize, map: &str, reduce: &str) -> Job {
    like_serial(Job::numbered(tasks, map, reduce))
}

fn like_serial(job: Job) -> Job {
    let job = job.answered_by(WITH_FILES);
    job.run("--serial").assert_success();
    job.sh(&format!("(cd out && {WITH_FILES}) >expected; logstep verify out; rm -f ran"));
    job.reset();
    job
}

#[test]
fn the_files_of_mappers_combiners_and_reducers_appear_and_are_verified() {
    let map = r#"cd "$LOGSTEP_OUT"; n=$LOGSTEP_TASK; mkdir -p "a b/$n" empty; seq ${n}0000 >"a b/$n/rows"
        : >none-$n; ln -s "a b/$n/rows" link-$n; echo $n >$TMPDIR/n; cp $TMPDIR/n .copy-$n"#;
    let reduce = "while read -r key; do echo $key | tee $LOGSTEP_OUT/key-$key; done";
    let combine = "read -r key; echo $key | tee $LOGSTEP_OUT/combined-$key";
    let job = like_serial(Job::numbered(12, map, reduce).args(["--combine", combine]));
    job.check("--threads 1");
    job.finish(job.start_numbered(3, "--threads 2"));
    assert_eq!(job.sh("find out/files -type f | wc -l"), "72\n");
    job.sh("seq 110000 | cmp - out/files/link-11; ! [ -e out.state/scratch ]");
    job.sh("echo 0 >>'out/files/a b/3/rows'; ! logstep verify out");
}

#[test]
fn a_reducers_large_file_is_taken_as_it_is_unless_a_copy_would_differ() {
    let reduce = r#"cat; cd "$LOGSTEP_OUT"; seq 200000 | tee plain secret >twin; chmod 600 secret
        ln twin twin-2; ln -s plain view; stat -c '%i %n' plain >&2"#;
    let job = leaving_files(1, "true", reduce);
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.sh("logstep verify out >&2; stat -c '%a %h' out/files/* | uniq | wc -l"), "1\n");
    job.sh("logstep logs out | grep \"$(stat -c %i out/files/plain) plain\"");
}

#[test]
fn so_do_those_of_every_stage_of_a_rust_job() {
    let job = like_serial(Job::new().args(["leaving_files"]));
    assert_eq!(job.sh("wc -l <expected"), "280\n");
    ["--threads 1", "--nodes 3 --threads 2"].into_iter().for_each(|options| job.check(options));
}

#[test]
fn a_finished_job_takes_none_of_its_own_folders_for_a_stray_file() {
    let map =
        r#"cd "$LOGSTEP_OUT"; n=$LOGSTEP_TASK; mkdir folder-$n; cat >folder-$n/rows; : >file-$n"#;
    let job = leaving_files(2, map, "cat");
    job.finish([job.start("--threads 1")]);
    job.run("--threads 1").assert_success();
    job.sh(": >out/files/stray");
    assert!(job.run("--threads 1").stderr.contains("stray would pass for a file of the output"));
}

#[test]
fn a_reducer_is_not_run_for_files_alone_and_overwrite_replaces_them() {
    let map = "cat >$LOGSTEP_OUT/$LOGSTEP_TASK";
    let mut job = leaving_files(6, map, "exit 1");
    job.finish([job.start("--nodes 2")]);
    job.set("--map", "cat >$LOGSTEP_OUT/new-$LOGSTEP_TASK");
    job.run("--overwrite").assert_success();
    assert_eq!(job.sh("cd out; cat part-*; echo files/*-5 files/5*"), "files/new-5 files/5*\n");
}

#[test]
fn a_failed_attempt_leaves_nothing() {
    let map = r#"[ -z "$(ls -A $LOGSTEP_OUT)$(ls -A $TMPDIR)" ] || exit 1; echo $TMPDIR >>temps
        echo half | tee $TMPDIR/t >>$LOGSTEP_OUT/$LOGSTEP_TASK
        if mkdir once-$LOGSTEP_TASK; then touch $LOGSTEP_OUT/stray; exit 1; fi"#;
    for options in ["--serial", "--threads 2", "--unwatched"] {
        let job = Job::numbered(3, map, "");
        job.finish([job.start(options)]);
        assert_eq!(job.sh("cd out/files; echo *; cat *"), "0 1 2\nhalf\nhalf\nhalf\n");
        assert_eq!(job.sh("ls -d $(cat temps) 2>&1 | grep -c 'No such'"), "6\n");
    }
}

#[test]
fn what_cannot_be_a_file_of_the_output_is_refused_by_name() {
    for (map, words) in [
        ("echo >$LOGSTEP_OUT/same", "files/same"),
        ("cd $LOGSTEP_OUT; [ $LOGSTEP_TASK = 0 ] && echo >a || { mkdir a; echo >a/b; }", "files/a"),
        ("mkfifo $LOGSTEP_OUT/pipe", "pipe cannot go into the output"),
        ("ln -s $PWD/in0 $LOGSTEP_OUT/link", "link cannot go into the output"),
        (r"echo >$LOGSTEP_OUT/$'a\nb'", "cannot name a file of the output"),
    ] {
        for options in ["--serial", "--nodes 2"] {
            let job = Job::numbered(2, map, "");
            job.run(options).assert_refused(&[words]);
            job.assert_no_output();
        }
    }
}

#[test]
fn kills_pauses_and_a_resume_leave_every_file_whole_and_no_litter() {
    let map = r#"f=$LOGSTEP_OUT/$LOGSTEP_TASK; seq 20000 >>$f; echo $TMPDIR >>temps
        if [ -e limit ]; then
            until [ $LOGSTEP_TASK -lt "$(cat limit)" ]; do touch waits-$HOST; sleep 0.1; done
        fi; seq ${LOGSTEP_TASK}000 >>$f"#;
    let job = leaving_files(60, map, "");
    let allow = |tasks: usize| job.sh(&format!("echo {tasks} >new; mv new limit; rm -f waits-*"));
    let await_half_files = |hosts: &[usize]| {
        let waits = |host| job.path(&format!("waits-{host}")).exists();
        wait_until("half files are there", || hosts.iter().all(waits));
    };
    allow(0);
    let mut hosts = job.start_numbered(3, "--threads 1 --save-every 1ms");
    await_half_files(&[0, 1, 2]);
    hosts[2].signal_all(Signal::STOP);
    hosts.remove(0).kill();
    wait_until("the lost hosts' folders are swept", || {
        job.sh("find out.state/scratch/attempts -name '*.token' 2>&- | wc -l") == "1\n"
    });
    hosts[1].signal_all(Signal::CONT);
    allow(40);
    job.await_saved_over(3);
    await_half_files(&[1]);
    hosts.into_iter().for_each(|host| host.kill());
    allow(60);
    job.finish([job.start("--nodes 2")]);
    // A sweep by another test may have begun with one.
    wait_until("no temporary folder is left", || {
        job.sh("ls -d $(cat temps) 2>&- | cat").is_empty()
    });
}

#[test]
fn an_attempt_whose_folder_has_been_swept_does_not_count() {
    let map =
        "cd $LOGSTEP_OUT; echo 1 >a; echo 2 >b; if mkdir $OLDPWD/once; then rm $PWD.token a; fi";
    let job = Job::numbered(1, map, "");
    job.finish([job.start("")]);
    assert_eq!(job.sh("cat out/files/*; wc -l <ran"), "1\n2\n2\n");
}

#[test]
fn a_file_of_many_times_the_memory_fits() {
    let make = format!("seq 1000000000 | head -c {}", 300 * MIB);
    let job = Job::numbered(2, &format!("[ $LOGSTEP_TASK = 0 ] || {make} >$LOGSTEP_OUT/large"), "");
    let job = job.answered_by("cksum <files/large");
    job.sh(&format!("{make} | cksum >expected"));
    assert_fits(&job, "--nodes 2 --threads 2");
}

#[test]
fn a_combiner_can_name_its_files_after_its_task_and_its_input() {
    let combine = r#"tee "$LOGSTEP_OUT/$LOGSTEP_TASK-$(basename "$LOGSTEP_INPUT")""#;
    for options in ["--serial", "--threads 2"] {
        let stream = ["logstep", "stream", "--input", "in", "--whole-files", "--combine", combine];
        let job = Job::new().args(stream).comparing();
        job.sh("mkdir in; echo x >in/a; echo y >in/b; cat in/* >expected");
        job.finish([job.start(options)]);
        assert_eq!(job.sh("cd out/files; grep . *"), "0-a:x\n1-b:y\n");
    }
}
