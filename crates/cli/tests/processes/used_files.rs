//! All tasks of a `stream` job see one version of each file, folder or absence that they really use.

use std::{path::Path, thread};

use rustix::io::Errno;

use crate::harness::{
    Exit, Host, Job,
    file_faults::{Calls, Fault},
    machine, wait_until,
};

const WITH_PATH: [&str; 4] = ["sh", "-c", r#"PATH=$PWD/bin:$PATH exec "$@""#, "sh"];
const MODULES: [&str; 5] =
    ["env", "PYTHONPATH=lib", "PERL5LIB=lib", "BASH_ENV=start", "PYTHONDONTWRITEBYTECODE="];

/// A job of four tasks, each a number. A task fails if there is a file such as `fail-3`.
pub fn four_tasks(map: &str, set_up: &str) -> Job {
    let map = format!("echo $LOGSTEP_TASK >>ran; [ ! -e fail-$LOGSTEP_TASK ] && {{ {map}\n}}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "1"]);
    job.sh(&format!("seq 4 | tee in >expected; {set_up}"));
    job.args(["--map", &map, "--host-path", "go"]).comparing()
}

/// Such a job that has saved three of its tasks, when started under `wrapper`.
pub fn partly_saved(map: &str, set_up: &str, wrapper: &[&str]) -> Job {
    let job = four_tasks(map, &format!("touch fail-3; {set_up}"));
    job.start_under(wrapper, "--threads 1 --keep-going").wait().assert_refused(&["task 3"]);
    assert_eq!(job.count("saved_tasks"), 3, "{map}");
    job.sh("rm fail-3 ran");
    job
}

/// Checks that such a job finishes with only its last task.
#[track_caller]
pub fn assert_resumes(job: &Job, wrapper: &[&str], options: &str) {
    job.finish([job.start_under(wrapper, &format!("--threads 1 {options}"))]);
    assert_eq!(job.attempts(), [3]);
}

/// Runs such a job, and makes an `edit` after its second task.
pub fn edited_as_it_runs(map: &str, set_up: &str, edit: &str) -> (Job, Exit) {
    let wait = "until [ $LOGSTEP_TASK -lt 2 ] || [ -e go ]; do sleep 0.1; done";
    let job = four_tasks(&format!("{wait}; {map}"), set_up);
    let host = job.start_under(&MODULES, "--threads 1");
    wait_until("the third task waits", || job.attempts().contains(&2));
    job.sh(&format!("{edit}; touch go"));
    let exit = host.wait();
    (job, exit)
}

/// Tries some cases a few at a time, since each mostly waits.
pub fn side_by_side<T: Sync>(cases: &[T], try_one: impl Fn(&T) + Sync) {
    thread::scope(|scope| {
        for some in cases.chunks(4) {
            scope.spawn(|| some.iter().for_each(&try_one));
        }
    });
}

/// The set-up, what the mapper does before it passes its input on, an edit, and the path that it is of.
#[rustfmt::skip]
const CHANGES: &[[&str; 4]] = &[
    ["echo old >word", "cat w?rd", "echo new >word", "word was"],
    ["echo old >t1", "cat t$((0 + 1))", "cp -p t1 was; echo new >t1; touch -r was t1", "t1 has other content"],
    [":", "cat word || :", "echo new >word", "word was absent"],
    ["echo old >word", "cat word || :", "rm word", "is now absent"],
    [":", "python3 -c 'import os; os.path.exists(\"f\" + \"1\")'", "touch f1", "f1 was absent"],
    ["mkdir d; : >d/a", "find d -type f | xargs cat", ": >d/b", "d now has the entry b"],
    ["mkdir steps; echo : >steps/1.sh", "for s in steps/*.sh; do sh $s; done", ": >steps/2.sh", "2.sh"],
    ["mkdir v1 v2; echo 1 >v1/t; echo 2 >v2/t; ln -s v1 now", "(cd now; cat t)", "ln -sfn v2 now", "now was a link"],
    ["echo old >word", "t=$(mktemp -d); ln -s $PWD/word $t; cat $t/word; rm -r $t", "echo new >word", "word was"],
    ["echo old >word", "l=$LOGSTEP_OUT/l; ln -s $PWD/word $l; cat $l; rm $l", "echo new >word", "word was"],
    ["echo old >word", "l=/tmp/l$RANDOM$RANDOM; ln -s $PWD/word $l; cat $l; rm $l", "echo new >word", "word was 4 bytes"],
    [":", "ln -s $PWD/d $TMPDIR; cat $TMPDIR/d/word", "mkdir d; : >d/word", "d/word was absent"],
    ["mkdir d; echo old >d/t", "cat /dev/fd/7/t 7<d", "echo new >d/t", "d/t was"],
    ["echo old >word", "cat /proc/self/cwd/word", "echo new >word", "word was"],
    ["cp $(which true) tool", "env -i ./tool", "cp $(which echo) tool", "tool was"],
    ["mkdir bin; cp /bin/sh bin/own; echo \"#!$PWD/bin/own\" >m; chmod +x m", "./m", "echo >>bin/own", "bin/own was"],
    ["mkdir 1 2; cp /bin/sh 1; cp /bin/bash 2/sh; ln -s 1 now; echo \"#!$PWD/now/sh\" >m; chmod +x m", "./m", "ln -sfn 2 now", "now/sh was"],
    ["echo '#!/bin/sh' >own; echo '#!own' >m; chmod +x m own", "./m", "echo >>own", "own was"],
    ["cp /lib64/ld-linux-x86-64.so.2 ld; echo 'int main() {}' | cc -xc - -o m -Wl,-I$PWD/ld", "./m", "echo >>ld", "ld was"],
    ["echo old >word", "cat /proc/$$/cwd/word", "echo new >word", "word was"],
    ["echo old >word", "cat /proc/thread-self/root$PWD/word", "echo new >word", "word was"],
    ["echo old >word", r#"perl -e 'syscall 437, -100, $n = "/word", $how = pack("Q3", 0, 0, 16), 24'"#, "echo new >word", "word was"],
    ["echo old >word", r#"perl -e 'syscall 332, 3, $n = "word", 4096, 0, $to = "x" x 256' 3<."#, "echo new >word", "word was"],
    ["echo old >word", r#"perl -e 'syscall 428, -100, $n = "word", 0'"#, "echo new >word", "word was"],
    ["echo old >word", r#"perl -e 'syscall 303, -100, $n = "word", 0, 0, 0'"#, "echo new >word", "word was"],
    ["mkdir bin; echo '. \"${0%/*}/h\"' >bin/m; : >bin/h", "sh bin/m", "echo : >bin/h", "bin/h was"],
    ["mkdir own; : >own/h.sh", "python3 -c 'import os; os.system(\"sh \" + os.path.join(\"own\", \"h.sh\"))'", "echo : >own/h.sh", "own/h.sh was"],
    ["mkdir lib; : >lib/own.py; python3 -m compileall -q lib", "python3 -c '__import__(\"ow\" + \"n\")'", "echo 1 >lib/own.py", "lib/own.py was"],
    ["mkdir lib; echo '1;' >lib/Own.pm", "perl -e 'use parent qw(Own)'", "echo '11;' >lib/Own.pm", "Own.pm was"],
    ["mkdir lib data; : >data/t; echo 'open(__file__[:-6] + \"../data/t\")' >lib/own.py", "python3 -c 'import own'", "echo 1 >data/t", "data/t was"],
    ["python3 -c 'import sqlite3; sqlite3.connect(\"db\").execute(\"create table t(x)\")'",
        "python3 -c 'import sqlite3; sqlite3.connect(\"db\").execute(\"select * from t\")'",
        "python3 -c 'import sqlite3; sqlite3.connect(\"db\").execute(\"create table u(x)\")'", "db was"],
    ["echo K=1 >start", ":", "echo K=22 >start", "start was"],
    ["echo K=1 >start", ":", "rm start", "start was"],
    [":", ":", "echo K=1 >start", "start was absent"],
    ["mkdir d", "mkdir -p d; cat d/word", ": >d/word", "d/word was absent"],
    ["mkdir d", "mkdir -p d; ls d", ": >d/new", "d now has the entry new"],
    ["mkdir d; : >d/a", "find d -type f", "ln -sf ../in d/a", "another type of file as the entry a"],
    ["touch -d 2020-01-01 word", "[ word -nt in ]", "touch word", "word was dated 2020"],
    ["touch -d 2020-01-01 word; echo 'import os; os.path.getmtime(\"word\")' >m.py", "python3 m.py", "touch word", "word was dated"],
    ["touch -d 2020-01-01 word", "ls -t word in", "touch word", "word was dated"],
    ["touch -d 2020-01-01 word", "perl -e 'print -M q(word) < 1'; cat word", "touch word", "word was dated"],
    ["touch -d 2020-01-01 word", "python3 -c 'import os; os.stat(\"word\")[8]'", "touch word", "word was dated"],
    ["touch -d 2020-01-01 word; echo '[ word -nt in ]' >lib.sh", ". ./lib.sh", "touch word", "word was dated"],
    ["install -m 644 in word", "python3 -c 'import os; os.stat(\"word\")[0]'", "chmod g+w word", "word was of mode 644"],
    ["install -m 644 in word", "ls -l word; cat word", "chmod g+w word", "word was of mode 644"],
    [": >word", "[ -L word ]", "mv word old; ln -s old word", "word was no link"],
    [": >word", "[ -d word ]", "rm word; mkdir word", "is now a folder"],
    [": >word", "[ -x word ]", "chmod +x word", "word was not executable"],
    [": >word", "python3 -c 'import os; os.getxattr(\"word\", \"user.a\")'",
        "python3 -c 'import os; os.setxattr(\"word\", \"user.a\", b\"1\")'", "word was without the attribute user.a"],
    ["echo old >\"$(printf 'a \\351')\"", "cat a\\ *", "echo newer >\"$(printf 'a \\351')\"", " was 4 bytes"],
];

#[test]
fn a_resume_refuses_any_change_to_what_saved_tasks_have_used() {
    side_by_side(CHANGES, |[set_up, uses, edit, named]| {
        let job = partly_saved(&format!("{{ {uses}; }} >&2; cat"), set_up, &MODULES);
        job.sh(edit);
        job.start_under(&MODULES, "--threads 1").wait().assert_refused(&["cannot resume", named]);
        assert!(job.attempts().is_empty(), "{uses}");
    });
}

#[test]
fn such_a_change_stops_a_running_job() {
    side_by_side(CHANGES, |[set_up, uses, edit, named]| {
        let (job, exit) = edited_as_it_runs(&format!("{{ {uses}; }} >&2; cat"), set_up, edit);
        exit.assert_refused(&["changed while the job ran", named]);
        job.assert_no_output();
    });
}

/// The same for what no task uses.
#[rustfmt::skip]
const HARMLESS: &[[&str; 3]] = &[
    ["echo : | tee plot.sh >m.sh", "for x in m; do sh $x.sh; done", "echo true >plot.sh; : >new.sh"],
    ["mkdir d; : >d/a.sh; : >m.sh", "for x in *.{sh,bash} d/*; do echo $x; done", ": >notes.txt"],
    [": >log", "sed s/log/ln/ </dev/null", "echo message >>log"],
    ["mkdir lib; : >lib/own.py; : >lib/plot.py", "python3 -c 'import own; plot = 1'", "echo 1 >lib/plot.py; rm -r lib/__pycache__"],
    [":", "python3 -c 'import json'", ": >slurm-2.out"],
    [":", "python3 -c 'import json'", ": >notes.txt"],
    ["echo old >word", "[ -s word ]; find word -type f", "touch -d tomorrow word; chmod g+w word"],
    ["echo old >word", "python3 -c 'import os; os.stat(\"word\"); open(\"word\")'", "touch -d tomorrow word; chmod g+w word"],
    [":", "t=$(mktemp -d); cp in $t; ls $t /tmp; [ -e $t/in ]; rm -r $t", ":"],
    ["truncate -s 20M table", "head -c 1 table", "cp table new; mv new table"],
    ["echo : >m.sh; chmod 755 m.sh", "chmod +x m.sh; ./m.sh", "touch m.sh"],
    ["echo : >m.sh; chmod 755 m.sh", "[ -r m.sh ] && ./m.sh; ls m.sh", "chmod g+w,o-rx m.sh"],
    [":", "python3 -c 'import json'; expr 2 '*' 3", ": >slurm-2.out"],
];

#[test]
fn a_change_to_anything_else_neither_stops_a_job_nor_keeps_it_from_resuming() {
    side_by_side(HARMLESS, |[set_up, uses, edit]| {
        let map = format!("{{ {uses}; }} >&2; cat");
        let (job, exit) = edited_as_it_runs(&map, set_up, edit);
        exit.assert_success();
        job.assert_answer();
        let job = partly_saved(&map, set_up, &MODULES);
        job.sh(edit);
        assert_resumes(&job, &MODULES, "");
        job.finish([job.start_under(&MODULES, "--threads 1")]);
    });
}

#[test]
fn a_resume_notices_a_new_file_in_tmp_like_one_that_tasks_have_listed_and_read() {
    for start in ["staged", "tmp"] {
        let ending = format!(".{}", fastrand::u64(..));
        let stage = || tempfile::Builder::new().prefix(start).suffix(&ending).tempfile_in("/tmp");
        let _first = stage().unwrap();
        let job = partly_saved(&format!("cat /tmp/*{ending} >&2; cat"), ":", &[]);
        let second = stage().unwrap();
        job.run("").assert_refused(&["/tmp", second.path().file_name().unwrap().to_str().unwrap()]);
        job.assert_no_output();
        if start == "staged" {
            drop(second);
            assert_resumes(&job, &[], "");
        } else {
            job.finish([job.start("--overwrite")]);
        }
    }
}

/// Checks that all four tasks of a job have printed this line.
#[track_caller]
fn assert_all_print(job: &Job, line: &str) {
    assert_eq!(job.sh("cat out/part-*"), format!("{line}\n").repeat(4));
}

#[test]
fn tasks_that_only_count_names_in_tmp_find_those_that_the_job_began_with() {
    let cases = [
        ("/var/tmp", "cd FOLDER; echo *END | wc -w"),
        ("/tmp", "P=FOLDER/ E=END; set -- FOLDER/zz$$*END $P*$E; echo $(($# - 1))"),
        ("/tmp", "rm -f FOLDER/zz$$*; . ./count.sh"),
        ("/tmp", "export PYTHONPATH=$PWD; cd /tmp; python3 -B -c 'import count'"),
        ("/tmp", "rm -f FOLDER/mine$$.*; echo $(cat pattern) | wc -w"),
        ("/tmp", "sh -c 'rm -f FOLDER/mine$$.*; read it <pattern; echo $it' | wc -w"),
        ("/dev/shm", "ls FOLDER | grep -cF END"),
        ("/tmp", "python3 -c 'import glob; print(len(glob.glob(\"FOLDER/*END\")))'"),
        ("/tmp", "cd /tmp; python3 -c 'import os; print(str(os.listdir()).count(\"END\"))'"),
    ];
    for (number, (folder, uses)) in cases.into_iter().enumerate() {
        let (start, ending) = (["staged", "tmp"][number % 2], format!(".{}", fastrand::u64(..)));
        let stage = || tempfile::Builder::new().prefix(start).suffix(&ending).tempfile_in(folder);
        let uses = uses.replace("FOLDER", folder).replace("END", &ending);
        let _first = stage().unwrap();
        let set_up = format!(
            "echo 'echo {folder}/*{ending} | wc -w' >count.sh; echo '{folder}/*{ending}' >pattern
             echo 'import os; print(str(os.listdir(\"/tmp\")).count(\"{ending}\"))' >count.py"
        );
        let job = partly_saved(&format!("({uses})"), &set_up, &[]);
        let _second = stage().unwrap();
        if number == 0 {
            job.run("--overwrite").assert_success();
            assert_all_print(&job, "2");
        } else {
            let exit = job.run("--threads 1");
            exit.assert_success();
            let said = &exit.stderr;
            assert_eq!(job.attempts(), [3], "{uses}: {said}");
            assert!(said.contains("and not these"), "{uses}: {said}");
            assert_all_print(&job, "1");
        }
    }
}

#[test]
fn so_they_do_while_other_programs_and_accounts_make_names_there() {
    let name = fastrand::u64(..);
    // More than one call gives, with one of the task's own among them.
    let names = format!("/tmp/tmp{name}-{{1..2000}}");
    let map = format!(
        "touch /tmp/tmp{name}-own$$; set -- /tmp/tmp{name}-*; echo $# $(ls -A /tmp | wc -l); rm /tmp/*{name}-own*"
    );
    let edit =
        format!("touch /tmp/tmp{name}-new; chown nobody /tmp/tmp{name}-new; rm /tmp/tmp{name}-7");
    let (job, exit) = edited_as_it_runs(&map, &format!("bash -c 'touch {names}'"), &edit);
    job.sh(&format!("rm /tmp/tmp{name}-*"));
    exit.assert_success();
    assert_eq!(job.sh("uniq -c out/part-* | awk '{ print $1, $2 }'"), "4 2001\n");
}

#[test]
fn nor_do_they_count_each_others_names_even_in_a_serial_run() {
    for options in ["--serial", "--threads 4"] {
        let start = format!("/tmp/own{}-", fastrand::u64(..));
        let map = format!("touch {start}$$; sleep 0.2; set -- {start}*; echo $#; rm {start}$$");
        let job = four_tasks(&map, ":");
        job.run(options).assert_success();
        assert_all_print(&job, "1");
    }
}

#[test]
fn find_passes_over_a_folder_there_that_has_gone() {
    let other = tempfile::tempdir_in("/tmp").unwrap();
    let name = other.path().file_name().unwrap().display();
    let map = format!("find /tmp -maxdepth 1 -type d -name {name} | wc -l");
    let (job, exit) = edited_as_it_runs(&map, ":", &format!("rmdir /tmp/{name}"));
    exit.assert_success();
    assert_all_print(&job, "1");
}

#[test]
fn nor_does_python_import_a_package_that_is_new_there() {
    let name = format!("package{}", fastrand::u64(..));
    let map = format!("cd /tmp; python3 -B -c 'import {name}' 2>&- && echo found || echo none");
    let job = partly_saved(&map, ":", &[]);
    let package = tempfile::Builder::new().prefix(&name).rand_bytes(0).tempdir_in("/tmp").unwrap();
    std::fs::write(package.path().join("__init__.py"), "").unwrap();
    job.run("--threads 1").assert_success();
    assert_all_print(&job, "none");
}

#[test]
fn an_old_kernels_order_of_stops_gives_the_same_listing() {
    let ending = format!(".{}", fastrand::u64(..));
    let stage = || tempfile::Builder::new().suffix(&ending).tempfile_in("/tmp");
    let _first = stage().unwrap();
    let job = partly_saved(&format!("ls -a /tmp | grep -cF {ending}"), ":", &[]);
    let _second = stage().unwrap();
    let preload = job.preload("old_stops");
    job.start_under(&["env", &preload], "--threads 1").wait().assert_success();
    assert_all_print(&job, "1");
}

#[test]
fn other_names_in_tmp_bar_no_resume() {
    let own = "touch /tmp/mine$$.a /tmp/mine$$.b; rm /tmp/mine$$.*";
    for (uses, new) in [
        (own, "notes"),
        ("sh m.sh", "notes"),
        ("f=$(mktemp /tmp/my.XXXXXX); rm -f $f*", "notes"),
        ("echo $((2*3)) >/tmp/p$$.1; grep '[0-9]*' /tmp/p$$.1; rm /tmp/p$$.*", "notes"),
        ("cd /tmp; python3 -c 'import json'", "notes"),
        ("echo $(date) >/tmp/p$$.1; for it in /tmp/p$$.* /tmp/*.fq; do rm -f $it; done", "notes"),
        ("ls /tmp", "ssh-"),
        ("python3 -c 'import glob; glob.glob(\"/tmp/mine*\")'", "notes"),
    ] {
        let job = partly_saved(&format!("({uses}) >&2; cat"), &format!("echo '{own}' >m.sh"), &[]);
        let _new = tempfile::Builder::new().prefix(new).tempfile_in("/tmp").unwrap();
        assert_resumes(&job, &[], "");
    }
    let job = four_tasks(&format!("for n in $(seq 50); do {own}; done; cat"), ":");
    job.finish([job.start("--threads 4")]);
    assert_eq!(job.attempts().len(), 4);
}

#[test]
fn an_edited_script_gives_neither_a_mix_nor_a_stale_output() {
    let job = partly_saved("sh m.sh", "echo cat >m.sh", &[]);
    job.write("m.sh", "tac\n");
    job.run("").assert_refused(&["m.sh", "cannot resume"]);
    job.write("m.sh", "cat\n");
    assert_resumes(&job, &[], "");
    job.sh("touch m.sh");
    job.finish([job.start("")]);
    job.write("m.sh", "tac\n");
    job.run("").assert_refused(&["m.sh"]);
    job.run("--dry-run").assert_refused(&["m.sh"]);
}

#[test]
fn an_attempt_does_not_count_if_a_file_changes_under_it() {
    let map = "cat word; touch waiting; until [ -e go ]; do sleep 0.1; done; cat word";
    let job = four_tasks(map, "echo old >word; yes new | head -n 8 >expected");
    let host = job.start("--threads 1");
    wait_until("the first task waits", || job.path("waiting").exists());
    job.sh("echo new >word; touch go");
    job.finish([host]);
}

#[test]
fn nor_does_it_if_that_change_is_undone_before_it_ends() {
    let wait = |file| format!("touch go/at-{file}; until [ -e go/{file} ]; do sleep 0.1; done");
    let map = format!("cat word; {}; cat word; {}", wait(1), wait(2));
    let job = four_tasks(&map, "mkdir go; echo old >word; yes old | head -n 8 >expected");
    let host = job.start("--threads 1");
    for (step, word) in [(1, "new"), (2, "old")] {
        wait_until("the first task waits", || job.path(&format!("go/at-{step}")).exists());
        job.sh(&format!("echo {word} >word; touch go/{step}"));
    }
    job.finish([host]);
}

#[test]
fn a_file_that_only_failed_attempts_have_used_can_be_mended() {
    let map = "{ [ $LOGSTEP_TASK != 3 ] || grep -q good own; } && cat";
    let job = four_tasks(map, "echo bad >own");
    job.run("--threads 1 --keep-going").assert_refused(&["task 3"]);
    job.sh("rm ran; echo good >own");
    assert_resumes(&job, &[], "");
}

#[test]
fn a_mended_reducer_script_keeps_the_maps_work() {
    let job = four_tasks("cat", "echo 'until [ -e go ]; do sleep 0.1; done; exit 3' >r.sh");
    let job = job.args(["--reduce", "sh r.sh"]);
    let host = job.start("--nodes 2 --save-every 1ms");
    job.await_saved_over(0);
    job.write("go", "");
    host.wait().assert_refused(&["exit status: 3"]);
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.write("r.sh", "cat");
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.attempts().len() - attempts, 4 - saved);
}

#[test]
fn the_saved_parts_of_an_edited_reducer_are_made_again() {
    // It fails in the last wave.
    let reduce = "sh r.sh | awk '{ print } /k9499999/ { late = 1 } END { exit late }' || [ -e go ]";
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", "cat"]).comparing();
    let job = job.args(["--reduce", reduce, "--host-path", "go"]);
    job.sh("seq -f 'k%07.0f' 1500000 | sed 's/^k1/k9/' >in; echo 'sed s/^/old/' >r.sh");
    job.run("--threads 1 --memory 16MiB").assert_refused(&["--reduce"]);
    job.sh("ls out.state/used/*/first-reduce.uses");
    job.sh("echo 'sed s/^/new/' >r.sh; sort in | sh r.sh >expected; touch go");
    job.finish([job.start("--threads 1 --memory 16MiB")]);
}

#[test]
fn a_changed_file_costs_the_saved_work_only_if_the_user_says_so() {
    let changed = || {
        let job = partly_saved(r#"sed "s/^/$(cat word)/""#, ": >word", &[]);
        job.write("word", "new\n");
        job
    };
    let job = changed();
    job.sh("sed -i s/^/new/ expected");
    job.finish([job.start("--threads 1 --overwrite")]);

    let job = changed();
    job.run("--threads 1").assert_refused(&["--assume-unchanged ./word"]);
    job.sh("sed -i s/4/new4/ expected");
    assert_resumes(&job, &[], "--assume-unchanged ./word");
    job.finish([job.start("--threads 1")]);
}

#[test]
fn the_users_word_covers_no_later_edit() {
    let job = partly_saved("cat word >&2 && cat", ": >word", &[]);
    job.sh("touch fail-3; echo one >word");
    job.run("--threads 1 --assume-unchanged word").assert_refused(&["task 3"]);
    job.sh("rm fail-3; echo two >word");
    job.run("--threads 1").assert_refused(&["word was"]);
    job.finish([job.start("--threads 1 --assume-unchanged word")]);
    job.write("word", "three\n");
    job.run("--threads 1").assert_refused(&["word was"]);
    job.finish([job.start("--threads 1 --assume-unchanged word")]);
    job.run("--threads 1").assert_refused(&["word was"]);
}

#[test]
fn a_file_that_discarded_work_has_changed_is_compared_again() {
    let mut job = four_tasks("cp in word; cat", "touch word fail-3");
    job.run("--threads 1 --keep-going --host-path word").assert_refused(&["task 3"]);
    job.set("--map", r#"[ ! -e fail-$LOGSTEP_TASK ] && sed "s/^/$(head -1 word)/""#);
    job.run("--threads 1 --keep-going --overwrite").assert_refused(&["task 3"]);
    job.sh("rm fail-3; echo new >word");
    job.run("--threads 1").assert_refused(&["word was"]);
}

#[test]
fn a_resume_never_mixes_two_versions_of_an_input_that_every_task_reads() {
    let map = "[ ! -e fail-$LOGSTEP_TASK ] && paste - in/wildtype";
    let job =
        Job::new().args(["logstep", "stream", "--input", "in", "--whole-files", "--map", map]);
    let job = job.comparing();
    job.sh("mkdir in; echo 1 >in/sample; echo old >in/wildtype; touch fail-1");
    job.run("--threads 1 --keep-going").assert_refused(&["task 1"]);
    job.sh("rm fail-1; echo new >in/wildtype");
    job.run("--threads 1").assert_refused(&["in/wildtype was"]);
}

#[test]
fn a_program_that_comes_or_goes_on_the_path_is_a_change() {
    let job = partly_saved("nl -bn -w1 -s '' | tr -d ' '", "mkdir bin", &WITH_PATH);
    job.sh("cp $(which cat) bin/nl");
    job.start_under(&WITH_PATH, "").wait().assert_refused(&["bin/nl was absent"]);
    let job = partly_saved("nl", "mkdir bin; cp $(which cat) bin/nl", &WITH_PATH);
    job.sh("rm bin/nl");
    job.start_under(&WITH_PATH, "").wait().assert_refused(&["bin/nl was"]);
}

#[test]
fn a_script_that_cannot_be_seen_for_once_costs_no_saved_work() {
    let set_up = "mkdir bin; printf '#!/bin/sh\ncat' >bin/flaky.sh; chmod +x bin/*; ln -s flaky.sh bin/flaky";
    let job = partly_saved("flaky", set_up, &WITH_PATH);
    let failing = job.preload("flaky_stat");
    let wrapper = [&WITH_PATH[..], &["env", &failing]].concat();
    job.start_under(&wrapper, "--overwrite").wait().assert_refused(&["bin/flaky", "Input/output"]);
    assert_resumes(&job, &WITH_PATH, "--overwrite");
}

#[test]
fn a_moved_project_resumes_and_a_copy_is_compared_by_its_own_files() {
    let job = Job::new();
    let said =
        job.sh(r#"mkdir a; cd a; seq 4 >in; touch fail-3; : >own.py; echo 'import own' >m.py
        run() { logstep stream --input in --output out --task-lines 1 --threads 1 --keep-going \
            --map '[ ! -e fail-$LOGSTEP_TASK ] && python3 m.py && tee -a log' --host-path log 2>&1; }
        run >/dev/null; rm fail-3; cd ..; cp -a a copy; echo 1 >copy/own.py
        (cd copy; ! run) && mv a b && cd b && run >/dev/null && cmp in log"#);
    assert!(said.contains("copy/own.py was"), "{said}");
}

#[test]
fn a_copy_of_a_project_in_tmp_is_held_to_the_originals_files_that_its_command_names() {
    let said = Job::new().sh(r#"top=$(mktemp -d -p /tmp); trap 'rm -r $top' EXIT; cd $top
        mkdir a; cd a; seq 4 >in; touch fail-3 word
        run() { logstep stream --input in --output out --task-lines 1 --threads 1 --keep-going \
            --map "[ ! -e fail-\$LOGSTEP_TASK ] && cat $top/a/word -" 2>&1; }
        run >/dev/null; rm fail-3; cp -a . ../copy; echo new >word; cd ../copy; ! run"#);
    assert!(said.contains("a/word was"), "{said}");
}

#[test]
fn overwrite_does_not_delete_an_output_that_the_commands_read() {
    for options in ["--overwrite", "--overwrite --serial"] {
        let mut job = four_tasks("cat", ":");
        job.finish([job.start("--threads 1")]);
        job.set("--map", "cat - o?t/part-*");
        job.run(options).assert_refused(&["would delete the input", "out/part-"]);
        job.assert_answer();
    }
}

#[test]
fn damage_to_the_table_is_never_taken_for_no_change() {
    let damages = [
        "printf damage | dd conv=notrunc bs=1 seek=40 of=first-map.uses",
        "rm first-map.uses",
        "rm [0-9a-f]???????????????.uses",
        "truncate -s -1 [0-9a-f]???????????????.uses",
        "truncate -s 0 *.uses",
        "rm *.census",
    ];
    side_by_side(&damages, |damage| {
        let job = partly_saved("cat word -", ": >word", &[]);
        job.remove_spares();
        job.sh(&format!("cd out.state/used/launch-* && {damage}"));
        job.run("").assert_refused(&["out.state/used/launch-", "damaged or missing"]);
        job.finish([job.start("--overwrite")]);
        assert_eq!(job.tasks_since(0), 4);
    });
}

#[test]
fn entries_that_are_lost_as_the_job_runs_keep_it_from_making_an_output() {
    let map =
        "{ [ $LOGSTEP_TASK -lt 3 ] || until [ -e go ]; do sleep 0.1; done; } && sleep 0.1 && cat";
    let job = four_tasks(map, ":");
    let host = job.start("--threads 1 --save-every 1ms");
    job.await_saved_over(0);
    job.sh("rm out.state/used/launch-*/first-map.uses*; touch go");
    host.wait().assert_refused(&["first-map.uses", "--overwrite"]);
    job.finish([job.start("--overwrite")]);
}

/// Starts one of two hosts. Each has a folder of its own, such as `0`, mounted as `site`.
fn start_with_own_site(job: &Job, hosts: &str, index: usize, options: &str) -> Host {
    let mount = format!(r#"mount --bind {index} site && HOST={index} exec "$@""#);
    let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 100ms {options}");
    job.start_under(&["unshare", "-m", "sh", "-c", &mount, "sh"], &options)
}

fn with_two_sites(second: &str) -> Job {
    let job = Job::numbered(400, "sh site/m.sh; touch at/$HOST; [ -e go ] || sleep 0.2", "");
    job.sh(&format!("mkdir site at 0 1; echo : >0/m.sh; echo '{second}' >1/m.sh"));
    job.args(["--host-path", "go", "--host-path", "at"]).comparing()
}

#[test]
fn hosts_work_together_with_their_own_copies_of_a_file() {
    if !machine::have_root() {
        return;
    }
    for (second, options) in [(":", ""), (": other", "--host-path site")] {
        let (job, hosts) = (with_two_sites(second), Job::loopback_hosts(2));
        let hosts = [0, 1].map(|index| start_with_own_site(&job, &hosts, index, options));
        wait_until("both are at work", || job.path("at/0").exists() && job.path("at/1").exists());
        job.write("go", "");
        job.finish(hosts);
        assert!(!job.sh("logstep logs out.state").contains("does not count"));
    }
}

#[test]
fn a_host_with_another_version_of_a_file_is_excluded_and_none_of_its_work_counts() {
    if !machine::have_root() {
        return;
    }
    let (job, hosts) = (with_two_sites("echo wrong"), Job::loopback_hosts(2));
    let first = start_with_own_site(&job, &hosts, 0, "");
    wait_until("a task has been done", || job.attempts().len() > 1);
    let _odd = start_with_own_site(&job, &hosts, 1, "");
    wait_until("it is excluded", || !job.excluded().is_empty());
    job.assert_excluded(1, "site/m.sh");
    job.write("go", "");
    job.finish([first]);
}

#[test]
fn a_file_that_a_container_has_under_another_name_is_compared() {
    if !machine::have_root() {
        return;
    }
    let map = "unshare -m sh -c 'mount --bind data /mnt && cd / && cat /mnt/word -'";
    let job = partly_saved(map, "mkdir data; : >data/word", &[]);
    job.write("data/word", "new\n");
    job.run("").assert_refused(&["data/word was"]);
}

#[test]
fn small_shared_files_have_real_paths() {
    let map = r#"python3 "$LOGSTEP_SHARED/m.py""#;
    let job = four_tasks(
        map,
        r#"echo 'import sqlite3; db = sqlite3.connect(__file__[:-6] + "db")' >own.py
        echo 'import own; print(input() + own.db.execute("select * from t").fetchone()[0])' >m.py
        python3 -c 'import sqlite3; sqlite3.connect("db").executescript("create table t as select \"x\"")'
        sed -i 's/$/x/' expected"#,
    );
    let job = job.args(["--share", "m.py", "own.py", "db"]);
    job.check("--serial");
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.sh("find out.state -name db"), "");
}

#[test]
fn a_shared_file_cannot_be_changed_by_a_task() {
    let job = four_tasks(r#"echo stray >>"$LOGSTEP_SHARED/tag"; cat"#, "echo old >tag");
    let job = job.args(["--share", "tag"]);
    for options in ["--serial", "--threads 1", "--threads 1 --host-path ."] {
        job.run(options).assert_refused(&["may not change", "tag"]);
    }
    assert_eq!(job.sh("cat tag out.state/used/*/shared/tag | uniq"), "old\n");
}

#[test]
fn a_shared_data_file_can_be_opened_by_its_real_path() {
    let map = r#"cat "$(realpath -m "$LOGSTEP_SHARED/in0")" || true"#;
    let job = Job::grouping(b"line\n").args(["--share", "in0", "--map", map]);
    job.run("").assert_success();
    assert!(
        job.sh("find out -name 'part-*' -exec cat {} +") == "line\n",
        "a shared data file has no real path"
    );
}

#[test]
fn a_shared_script_finds_the_other_shared_files_beside_its_real_path() {
    let map = r#"sh "$LOGSTEP_SHARED/m.sh""#;
    let job = Job::grouping(b"line\n").args(["--share", "m.sh", "in0", "--map", map]);
    job.write("m.sh", r#"cat "$(dirname "$(realpath -m "$0")")/in0" || true"#);
    job.run("").assert_success();
    assert!(
        job.sh("find out -name 'part-*' -exec cat {} +") == "line\n",
        "a shared script has found nothing beside itself"
    );
}

#[test]
fn where_processes_cannot_be_traced_the_job_says_so_and_runs_only_on_the_users_word() {
    // The inner job's processes have a tracer already.
    let inner = "logstep stream --input in --output inner --threads 1 --map cat";
    let job = Job::grouping(b"a\n")
        .args(["--map", &format!("unset LOGSTEP_NODE; {inner} $(cat more) 2>said; cat")]);
    job.sh("echo a >in; : >more");
    job.check("--threads 1");
    let said = job.sh("cat said; test ! -e inner.state");
    assert!(said.contains("cannot watch") && said.contains("--unwatched"), "{said}");
    job.write("more", "--unwatched");
    job.check("--threads 1");
    job.sh("cmp in inner/part-*");
}

#[test]
fn a_setuid_program_fails_its_task_and_names_the_way_out() {
    if !machine::have_root() {
        return;
    }
    let job = four_tasks("./tool", "cp $(which cat) tool; chown 1 tool; chmod u+s tool");
    job.run("").assert_refused(&["tool is setuid", "--unwatched"]);
    job.finish([job.start("--unwatched")]);
}

#[test]
fn a_file_is_not_compared_once_it_is_the_hosts_own_or_the_job_is_unwatched() {
    for option in ["--host-path word", "--unwatched"] {
        let job = partly_saved("cat word >&2 && cat", ": >word", &[]);
        job.write("word", "new\n");
        assert_resumes(&job, &[], option);
    }
}

#[test]
fn a_last_stage_that_fails_by_a_builtin_under_another_texts_lastpipe_is_judged() {
    let job = four_tasks(
        ". ./lib; f() { return 3; }; cat | f && echo; echo",
        "echo shopt -s lastpipe >lib",
    );
    assert!(!job.run("").status.success(), "a failed stage has counted");
}

#[test]
fn a_copy_in_a_folder_that_is_named_after_the_allocation_is_compared() {
    let local = tempfile::tempdir_in("/tmp").unwrap();
    let local = local.path().display();
    for (folder, export, remedy) in [
        ("$TMPDIR".into(), "export", "--overwrite".into()),
        (
            format!("{local}/job$SLURM_JOB_ID"),
            ":",
            format!("--assume-unchanged {local}/job903/table"),
        ),
    ] {
        let allocation = |number| {
            format!(
                r#"export SLURM_JOB_ID={number}; own={local}/job{number}; {export} TMPDIR=$own; mkdir $own; cp table $own
                "$@"; status=$?; rm -r $own; exit $status"#
            )
        };
        let map = format!("cat {folder}/table >&2; cat");
        let job = partly_saved(&map, "echo old >table", &["sh", "-c", &allocation(901), "sh"]);
        job.write("table", "new\n");
        let start =
            |number, options| job.start_under(&["sh", "-c", &allocation(number), "sh"], options);
        start(902, "").wait().assert_refused(&["job902/table"]);
        job.finish([start(903, &remedy)]);
    }
}

#[test]
fn so_is_a_name_that_only_the_later_allocation_has_there() {
    let local = tempfile::tempdir_in("/tmp").unwrap();
    let allocation = |number, set_up| {
        format!(
            r#"export TMPDIR={0}/link/{number}; ln -sfn . {0}/link; mkdir -p $TMPDIR/d; (cd $TMPDIR/d; {set_up})
            "$@"; status=$?; rm -r $TMPDIR; exit $status"#,
            local.path().display()
        )
    };
    for (uses, named) in [
        ("ls $TMPDIR/d", "entry b"),
        ("cat $TMPDIR/d/b || :", "d/b was"),
        ("(cd $TMPDIR; cat d/a)", "d/a was"),
    ] {
        let job = partly_saved(
            &format!("{uses}; cat"),
            ":",
            &["sh", "-c", &allocation(1, "touch a"), "sh"],
        );
        let host = job.start_under(&["sh", "-c", &allocation(2, "echo | tee a b"), "sh"], "");
        host.wait().assert_refused(&[named]);
    }
}

/// Saves three tasks that read `$SLURM_TMPDIR/*.fq`, which is a link in the folder `links` to one in `folders`.
/// Gives the job, and the script of a later allocation that makes an edit there.
fn staged_by_slurm(tmpdir: &str, links: &Path, folders: &Path) -> (Job, impl Fn(&str) -> String) {
    let allocation = move |number: u32, edit: &str| {
        format!(
            r#"export SLURM_TMPDIR={}/link{number}; export TMPDIR={tmpdir}; real={}/job{number}
            mkdir $real; ln -s $real $SLURM_TMPDIR; (cd $real; echo old >a.fq; : >ompi.{number}; {edit})
            "$@"; status=$?; rm -r $real $SLURM_TMPDIR; exit $status"#,
            links.display(),
            folders.display()
        )
    };
    let map = "(cd $SLURM_TMPDIR; cat *.fq) >&2; cat";
    let job = partly_saved(map, ":", &["sh", "-c", &allocation(1, ":"), "sh"]);
    (job, move |edit: &str| allocation(2, edit))
}

#[test]
fn slurms_folder_is_the_hosts_own_wherever_it_lies() {
    let in_tmp = tempfile::tempdir_in("/tmp").unwrap();
    let elsewhere = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for (tmpdir, links, folders) in [
        ("/tmp", &in_tmp, &in_tmp),
        ("/tmp", &in_tmp, &elsewhere),
        ("$SLURM_TMPDIR", &elsewhere, &elsewhere),
    ] {
        let (job, later) = staged_by_slurm(tmpdir, links.path(), folders.path());
        let edited = job.start_under(&["sh", "-c", &later("echo new >a.fq"), "sh"], "").wait();
        edited.assert_refused(&["link2/a.fq"]);
        assert_resumes(&job, &["sh", "-c", &later(":"), "sh"], "");
    }
}

#[test]
fn the_names_in_the_hosts_own_tmpdir_are_compared() {
    let local = tempfile::tempdir_in("/tmp").unwrap();
    let (job, later) = staged_by_slurm("$SLURM_TMPDIR", local.path(), local.path());
    let added = job.start_under(&["sh", "-c", &later(": >b.fq"), "sh"], "").wait();
    added.assert_refused(&["entry b.fq"]);
}

#[test]
fn one_failed_look_at_a_script_costs_no_saved_work() {
    let set_up = "printf '#!/bin/sh\ncat' >map.sh; chmod +x map.sh";
    for call in ["statx", "open64"] {
        let job = partly_saved("./map.sh", set_up, &[]);
        let (look, options) = (Calls::first(call, "*map.sh"), "--threads 1 --overwrite");
        if !job.start_faulty(look, Fault::Error(Errno::IO), options).wait().status.success() {
            job.run(options).assert_success();
        }
        assert!(job.matching_calls() > 0, "no {call} has failed");
        job.assert_answer();
        assert_eq!(job.attempts(), [3], "{call}");
    }
}
