//! A task changes nothing but its own folders, ordinary tools work within that, and an attempt lasts until its last
//! process has ended.

use crate::{
    harness::{Job, machine, wait_until},
    used_files::{assert_resumes, four_tasks, partly_saved, side_by_side},
};

/// Every name in `data` with its size, mode, owner and times, and all their bytes.
const SNAPSHOT: &str = r"find data -name __pycache__ -prune -o -printf '%p\n' ! -type d -printf '%s %m %u %T@ %C@\n' |
    sort; find data -type f ! -name '*.pyc' ! -name '*.nb?' ! -name '*-shm' | sort | xargs cat | cksum";

/// A job of one task, which runs a `script` in the folder `data`.
fn in_data(set_up: &str, script: &str) -> Job {
    let job =
        Job::grouping(b"key\n").args(["--map", "cd data; . ../script </dev/null"]).comparing();
    job.write("script", script);
    job.sh(&format!("mkdir data home; cd data; export REF_PATH=/nonexistent; {set_up}"));
    job
}

fn run_at_home(job: &Job, options: &str) -> crate::harness::Exit {
    let home = format!("HOME={}", job.path("home").display());
    let wrapper = ["env", "-u", "PYTHONDONTWRITEBYTECODE", "REF_PATH=/nonexistent", &home];
    job.start_under(&wrapper, &format!("--threads 1 {options}")).wait()
}

const READS: &str = "logstep simulate --output c --patients 1 --genome-size 20k --depth 8; cp c/ref.fa .
    bwa index ref.fa; samtools faidx ref.fa; zcat $(find c -name '*R1*gz') >r.fq; bwa mem ref.fa r.fq >r.sam
    { cat r.sam; for i in $(seq 20); do grep -v ^@ r.sam; done; } >many.sam";
const DATABASE: &str = "sqlite3 db 'create table t(x); insert into t values(1)'";

/// A set-up, and an everyday use of a tool.
#[rustfmt::skip]
const ORDINARY: &[[&str; 2]] = &[
    ["seq 200000 >n", "sort -S 100k n | md5sum"],
    [":", "cat <<X | md5sum\n$(seq 30000)\nX\nf=$(mktemp); cat <(seq 3) >$f; cat $f | tac"],
    [":", "echo a >/dev/null; awk 'BEGIN { print 1 >\"/dev/stdout\" }'; echo 2 | tee /dev/stderr >(cat) | cat; ln -s /dev/stdout $TMPDIR/l; echo 3 >$TMPDIR/l"],
    [":", "perl -MFile::Temp=tempfile -e 'tempfile(UNLINK => 1); print 2'"],
    [READS, "bwa mem ref.fa r.fq | grep -v ^@ | md5sum"],
    [READS, "samtools sort -u r.sam | bcftools mpileup -Ou -f ref.fa - | bcftools call -mv | grep -vc '^#'"],
    [READS, "samtools sort -m 1M -T $LOGSTEP_OUT/s - <many.sam | samtools view -c"],
    [READS, "bcftools sort c/truth.vcf.gz | grep -vc '^#'"],
    [DATABASE, "sqlite3 db 'select * from t'"],
    [":", "sqlite3 $LOGSTEP_OUT/db 'pragma journal_mode=wal; create table t(x); select 1'"],
    [":", "java -version 2>/dev/null; echo $?"],
    [":", "echo 'int main() {}' | cc -x c -o $TMPDIR/a - && $TMPDIR/a; echo $?"],
    ["mkdir d; seq 3 >d/a; ln -s $PWD/d/a d/l; tar cf d.tar d", "tar xf d.tar -C $TMPDIR && cp -a $TMPDIR/d $TMPDIR/e && mv $TMPDIR/d/a $LOGSTEP_OUT && cat $TMPDIR/e/l"],
    [":", "mkdir -p $LOGSTEP_OUT/a/b && install -D /bin/true $LOGSTEP_OUT/c/t && $LOGSTEP_OUT/c/t; echo $?"],
    [":", "cd $TMPDIR; ln -s $LOGSTEP_OUT results; echo 1 >results/f; cat results/f"],
    [":", "mkdir -p $TMPDIR/a/b; rmdir -p --ignore-fail-on-non-empty $TMPDIR/a/b; echo $?"],
    ["mkdir d; : >d/a", "rmdir d; echo $?"],
    ["echo keep >table", "echo x >$TMPDIR/f; mv -n $TMPDIR/f table; cat table"],
    [": >lock", "flock lock echo 1; mkdir -p . && rm -f none && echo 2"],
    [":", "/usr/bin/python3 -c 'import os, shutil, socket; print(shutil.disk_usage(os.environ[\"LOGSTEP_OUT\"]).total > 0); socket.socket(socket.AF_UNIX).bind(os.environ[\"TMPDIR\"] + \"/s\")'"],
    ["echo X=1 >own.py", "/usr/bin/python3 -c 'import own, numpy, pandas, scipy.stats; print(own.X)'"],
    ["/usr/bin/python3 -c 'import h5py; h5py.File(\"a.h5\", \"w\")[\"x\"] = [1, 2]'", "/usr/bin/python3 -c 'import h5py; print(h5py.File(\"a.h5\")[\"x\"][:])'"],
    [":", "/usr/bin/python3 -c 'import multiprocessing as m; print(m.Pool(2).map(abs, [-1]), m.Manager().list([1]))'"],
    [":", "/usr/bin/python3 -c 'import joblib as j, numpy as n; print(j.Parallel(2)(j.delayed(n.sum)(n.ones(10**6)) for _ in range(2)))'"],
    [":", "/usr/bin/python3 -c 'import matplotlib.pyplot as p, os; p.plot([1]); p.savefig(os.environ[\"LOGSTEP_OUT\"] + \"/a.png\"); print(1)'"],
    [r"printf 'import numba\n@numba.njit(cache=True)\ndef f(x): return x + 1\n' >nb.py", "/usr/bin/python3 -c 'import nb; print(nb.f(1))'"],
];

#[test]
fn ordinary_tools_give_what_they_give_without_a_fence() {
    side_by_side(ORDINARY, |[set_up, script]| {
        let job = in_data(set_up, script);
        let before = job.sh(SNAPSHOT);
        run_at_home(&job, "").assert_success();
        assert_eq!(job.sh(SNAPSHOT), before, "{script}");
        let fenced = job.sh("cat out/part-*");
        job.reset();
        run_at_home(&job, "--unwatched").assert_success();
        assert!(!fenced.is_empty() && fenced == job.sh("cat out/part-*"), "{script}: {fenced}");
    });
}

const TABLE: &str = "echo keep >table; mkdir d e; : >d/a; ln -s d link";

/// A set-up, a script that would change something, and what the refusal says.
#[rustfmt::skip]
const CHANGES: &[[&str; 3]] = &[
    [TABLE, "echo x >>table; true", "may not change data/table. Write it in $LOGSTEP_OUT"],
    [TABLE, ": >table; true", "--host-path data/table"],
    [TABLE, "echo x >d/new; true", "may not change data/d/new"],
    [TABLE, "echo x >link/new; true", "--host-path data/d"],
    [TABLE, "rm -f table; true", "`rm` may not change data/table"],
    [TABLE, "mv table $TMPDIR; true", "data/table"],
    [TABLE, "echo x >$TMPDIR/t; mv $TMPDIR/t table; true", "data/table"],
    [TABLE, "sed -i s/keep/x/ table; true", "may not change data/sed"],
    [TABLE, "echo x | dd of=table bs=1 seek=1 conv=notrunc; true", "data/table"],
    [TABLE, "truncate -s 1 table; perl -e 'truncate q(table), 0'; true", "data/table"],
    [TABLE, "chmod 0 table; true", "data/table"],
    [TABLE, "perl -e 'open F, q(table); chmod 0, *F'; true", "data/table"],
    [TABLE, "perl -e 'utime 1, 1, q(table)'; true", "data/table"],
    [TABLE, "perl -e 'open F, q(table); utime 1, 1, *F'; true", "data/table"],
    [TABLE, "perl -e 'open F, q(table); ioctl F, 0x40086602, $flags = pack q(Q), 64'; true", "data/table"],
    [TABLE, "echo x >$TMPDIR/t; mv -n $TMPDIR/t new; true", "data/new"],
    [TABLE, "chown 1 table; true", "data/table"],
    [TABLE, "touch -h link; true", "data/link"],
    [TABLE, "python3 -c 'import os; os.setxattr(\"table\", \"user.a\", b\"1\")'; true", "data/table"],
    [TABLE, "mkdir -p d/b/c; true", "data/d/b"],
    [TABLE, "rmdir e; true", "data/e"],
    [TABLE, "ln -s table l; true", "data/l"],
    [TABLE, "mkfifo p; true", "data/p"],
    [TABLE, "mktemp -p .; true", "data/tmp."],
    [TABLE, "flock lock true; true", "data/lock"],
    [TABLE, "echo x >.cache; true", "data/.cache"],
    [TABLE, "python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind(\"s\")'; true", "data/s"],
    [TABLE, "ln -s $PWD/table $TMPDIR/l; echo x >$TMPDIR/l; true", "data/table"],
    [TABLE, "ln -s $PWD/new $LOGSTEP_OUT/l; echo x >$LOGSTEP_OUT/l; true", "data/new"],
    [TABLE, "ln table $LOGSTEP_OUT/l; echo x >>$LOGSTEP_OUT/l; true", "a hard link to data/table"],
    [TABLE, "exec 3<table; echo x >/dev/fd/3; true", "data/table"],
    [TABLE, "exec 3<d; echo x >/proc/self/fd/3/a; true", "data/d/a"],
    [TABLE, "echo x >$LOGSTEP_OUT/../other; true", "/other"],
    [TABLE, "(sleep 0.3; echo x >>table) >/dev/null 2>&1 &", "data/table"],
    [TABLE, "python3 -c 'open(\"table\", \"a+\")'; true", "data/table"],
    [TABLE, "python3 -c 'open(\"table\", \"r+\").write(\"x\")'", "could open data/table only for reading"],
    [TABLE, "python3 -c 'open(\"table\", \"r+\").write(\"x\")'; cat table", "`python3` may not change data/table"],
    [TABLE, "echo x 1<>table; true", "may not change data/table"],
    [DATABASE, "sqlite3 db 'insert into t values(2)'", "could open data/db only for reading"],
    ["sqlite3 db 'pragma journal_mode=wal; create table t(x)'", "sqlite3 db 'select * from t'", "immutable=1"],
    [r"printf '>c\nACGT\n' >ref.fa", "samtools faidx ref.fa c:1-2", "data/ref.fa.fai"],
    [READS, "samtools sort -m 1M - <many.sam | samtools view -c", "may not change data/samtools."],
];

#[test]
fn any_other_change_fails_the_task_by_name_before_it_happens() {
    side_by_side(CHANGES, |[set_up, script, said]| {
        let job = in_data(set_up, script);
        let before = job.sh(SNAPSHOT);
        run_at_home(&job, "").assert_refused(&["task 0", said]);
        assert_eq!(job.sh(SNAPSHOT), before, "{script}");
        job.assert_no_output();
    });
}

/// Starts logstep with descriptors of a log, a table, a pipe that it reads, a lock and a pipe that it writes.
const WITH_DESCRIPTORS: [&str; 4] = [
    "bash",
    "-c",
    r#"exec "$@" 3>>data/log 4<data/table 5< <(seq 3) 200>data/lock 6> >(cat >&2)"#,
    "bash",
];
const DESCRIBED: &str = "echo keep | tee log >table; : >lock";

#[test]
fn a_task_that_uses_a_descriptor_of_the_batch_script_fails_by_name() {
    let uses = [
        ["echo x >&3; true", "data/log through descriptor 3"],
        ["seq 100000 >/dev/fd/3; true", "data/log through descriptor 3"],
        ["perl -e 'open F, q(>&=3); print F 1'", "data/log through descriptor 3"],
        ["read -r line <&4; echo $line", "data/table through descriptor 4"],
        ["cat /dev/fd/5", "may not use descriptor 5"],
    ];
    side_by_side(&uses, |[script, said]| {
        let job = in_data(DESCRIBED, script);
        job.start_under(&WITH_DESCRIPTORS, "--threads 1").wait().assert_refused(&["task 0", said]);
        assert_eq!(job.sh("cat data/log"), "keep\n", "{script}");
        job.assert_no_output();
    });
}

#[test]
fn one_that_is_unused_or_of_a_host_path_or_a_server_does_no_harm() {
    for options in ["--serial", "--threads 1"] {
        let job = in_data(DESCRIBED, "echo x >&3; echo y >&6; flock 200; echo key");
        let options = format!("{options} --host-path data/log");
        job.finish([job.start_under(&WITH_DESCRIPTORS, &options)]);
        assert_eq!(job.sh("uniq data/log"), "keep\nx\n");
    }
}

#[test]
fn so_it_does_in_a_combiner_a_reducer_and_a_serial_run_and_a_host_path_lets_it_happen() {
    for option in ["--map", "--combine", "--reduce"] {
        for options in ["--serial", "--threads 1"] {
            let job = Job::grouping(b"key\n").args([option, "tee -a logs/all"]).comparing();
            job.sh("mkdir logs");
            job.run(options).assert_refused(&[option, "logs/all", "--host-path logs"]);
            job.finish([job.start(&format!("{options} --host-path logs"))]);
            job.sh("cmp logs/all expected");
        }
    }
}

#[test]
fn a_folder_in_tmp_that_was_there_before_is_fenced_too() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let folder = folder.path().display();
    let job = four_tasks(&format!("tee {folder}/$LOGSTEP_TASK"), ":");
    job.run("--threads 1").assert_refused(&[&format!("may not change {folder}/0")]);
    job.finish([job.start(&format!("--host-path {folder}"))]);
}

#[test]
fn to_add_a_host_path_keeps_the_saved_work() {
    let job =
        partly_saved("if [ $LOGSTEP_TASK = 3 ]; then tee res/3; else cat; fi", "mkdir res", &[]);
    job.run("--threads 1").assert_refused(&["task 3", "may not change res/3", "--host-path res"]);
    job.sh("rm ran");
    assert_resumes(&job, &[], "--host-path res");
}

#[test]
fn a_host_path_covers_the_working_folder_below_it() {
    Job::new().sh("mkdir a; cd a; seq 4 >in
        logstep stream --input in --output out --task-lines 1 --map 'ls >&2; tee -a log' --host-path ..
        sort log | cmp - in");
}

#[test]
fn a_container_is_fenced_under_its_own_names_and_may_write_in_its_own_mounts() {
    if !machine::have_root() {
        return;
    }
    let own = "import ctypes, os
libc = ctypes.CDLL(None)
assert libc.unshare(0x20000) == 0 == libc.mount(None, b\"/\", None, 0x44000, None) == libc.mount(b\"t\", b\"/mnt\", b\"tmpfs\", 0, None)
os.mkdir(\"/mnt/root\")";
    run_at_home(&in_data(TABLE, &format!("python3 -c '{own}'")), "").assert_success();
    let job =
        in_data(TABLE, "unshare -m sh -c 'mount -n --bind . /mnt && echo x >/mnt/table'; true");
    run_at_home(&job, "").assert_refused(&["may not change data/table"]);
}

#[test]
fn a_task_without_files_makes_no_folder_on_shared_storage() {
    let job = Job::numbered(1, "[ -z \"$(ls out.state/scratch)\" ] || exit 1", "");
    job.finish([job.start("")]);
}

#[test]
fn a_task_may_begin_its_own_file_where_the_hosts_tmpdir_has_one() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let tmpdir = format!("TMPDIR={}", folder.path().display());
    std::fs::write(folder.path().join("a"), "staged\n").unwrap();
    let job = four_tasks("cp in $TMPDIR/a && cmp in $TMPDIR/a && cat", ":");
    job.finish([job.start_under(&["env", &tmpdir], "")]);
    assert_eq!(job.sh(&format!("{tmpdir}; ls -A $TMPDIR; cat $TMPDIR/a")), "a\nstaged\n");
}

#[test]
fn work_in_the_background_is_awaited() {
    let map =
        "{ touch waiting; until [ -e go ]; do sleep 0.1; done; seq 3; } >$LOGSTEP_OUT/late 2>&- &
        echo $$ >shell";
    for options in ["", "--unwatched"] {
        let job = Job::numbered(1, map, "");
        let host = job.start(options);
        wait_until("the shell has ended", || {
            job.sh("[ -e waiting -a -s shell ] && ! grep -qs 'State:.[^Z]' /proc/$(cat shell)/status; echo $?") == "0\n"
        });
        job.write("go", "");
        job.finish([host]);
        assert_eq!(job.sh("cat out/files/late"), "1\n2\n3\n");
    }
}

#[test]
fn a_process_that_is_left_idle_fails_its_attempt_by_name() {
    side_by_side(&["", "--unwatched"], |options| {
        let map = "if mkdir once; then sleep 900 >/dev/null 2>&1 & echo $! >left; fi";
        let job = Job::numbered(1, map, "");
        job.finish([job.start(options)]);
        let said =
            job.sh("logstep logs out.state; ! grep -qs 'State:.[^Z]' /proc/$(cat left)/status");
        assert!(said.contains("it has left `sleep` running, and idle"), "{said}");
    });
}
