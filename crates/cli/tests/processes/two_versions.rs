//! If tasks have read two contents of a path there is no output, whoever has changed it and wherever it lies.

use crate::{
    harness::{Job, wait_until},
    used_files::{assert_resumes, edited_as_it_runs, four_tasks, partly_saved, side_by_side},
};

#[test]
fn a_task_that_would_rewrite_what_others_read_stops_the_job() {
    let uses = [
        "cat word; [ $LOGSTEP_TASK != 1 ] || echo new >word",
        "cat word; [ $LOGSTEP_TASK != 0 ] || sed -i s/old/new/ word",
        "cat word; rm -f word",
        "echo $LOGSTEP_TASK >>word; tail -1 word",
        r#"python3 -c 'f = open("word", "a+"); f.write("more"); f.seek(0); f.read()'"#,
        r#"python3 -c 'f = open("word", "r+"); f.write(f.read())'"#,
        r#"python3 -c 'import mmap; f = open("word", "r+"); mmap.mmap(f.fileno(), 0)[0] += 1'"#,
        "sqlite3 word.db \"create table t$LOGSTEP_TASK(x)\"",
    ];
    side_by_side(&uses, |uses| {
        let mut job = four_tasks(&format!("{{ {uses}; }} >&2 </dev/null && cat"), "echo old >word");
        job.run("--threads 1").assert_refused(&["--map", "--host-path"]);
        job.assert_no_output();
        assert_eq!(job.sh("cat word*"), "old\n");
        job.set("--map", &format!("{{ {uses}; }} >&2 </dev/null; cat"));
        job.finish([job.start("--threads 1 --overwrite --host-path .")]);
    });
}

#[test]
fn an_edit_does_not_hide_behind_an_open_for_writing() {
    let map = "{ read -r line <>word || read -r line <word; }; cat";
    let (job, exit) = edited_as_it_runs(map, "echo old >word", "echo new 1<>word");
    exit.assert_refused(&["word was", "changed while the job ran"]);
    job.assert_no_output();
}

#[test]
fn nor_in_the_log_of_a_database() {
    let set_up =
        "sqlite3 db '.dbconfig no_ckpt_on_close on' 'pragma journal_mode=wal; create table t(x)'";
    let edit =
        "sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(1)'; test -s db-wal";
    let map = "sqlite3 db 'select * from t'";
    edited_as_it_runs(map, set_up, edit).1.assert_refused(&["db", "changed while the job ran"]);
    let job = partly_saved(map, set_up, &[]);
    job.sh(edit);
    job.run("").assert_refused(&["cannot resume", "db-wal"]);
}

#[test]
fn a_table_in_tmp_is_compared() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let table = folder.path().join("table").display().to_string();
    let (map, edit) = (format!("cat {table} >&2; cat"), format!("echo more >>{table}"));
    edited_as_it_runs(&map, &edit, &edit).1.assert_refused(&["table was"]);
    let job = partly_saved(&map, ":", &[]);
    job.sh(&edit);
    job.run("").assert_refused(&["cannot resume", "table was"]);
    job.sh(&format!("rm {table}"));
    job.run("").assert_refused(&["table was", "is now absent"]);
    job.finish([job.start("--overwrite")]);
}

#[test]
fn so_is_a_cached_module_there_and_a_link_to_a_shared_file() {
    for [set_up, uses, edit] in [
        [
            ": >$T/own.py; python3 -m compileall -q $T",
            "PYTHONPATH=$T python3 -c 'import own'",
            "echo 1 >$T/own.py",
        ],
        ["ln -s $PWD/in $T/own", "cat $T/own", "echo new >other; ln -sf $PWD/other $T/own"],
    ] {
        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let within = |text: &str| text.replace("$T", folder.path().to_str().unwrap());
        let job = partly_saved(&within(uses), &within(set_up), &[]);
        job.sh(&within(edit));
        job.run("").assert_refused(&["cannot resume", "/own"]);
    }
}

#[test]
fn so_are_a_listing_and_a_flag_there() {
    let cases = [
        ["ls $T", ": >$T/new", "now has the entry new"],
        ["[ -e $T/flag ]", ": >$T/flag", "flag was absent"],
        ["[ -e $T/old ]", "rm $T/old", "old was present"],
        ["[ -e $T/old ]", "echo more >$T/old", ""],
    ];
    side_by_side(&cases, |[uses, edit, said]| {
        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let within = |text: &str| text.replace("$T", folder.path().to_str().unwrap());
        let job =
            partly_saved(&within(&format!("{{ {uses}; }} >&2; cat")), &within(": >$T/old"), &[]);
        job.sh(&within(edit));
        if said.is_empty() {
            return assert_resumes(&job, &[], "");
        }
        job.run("").assert_refused(&[said]);
        job.finish([job.start("--overwrite")]);
    });
}

#[test]
fn a_number_in_a_variable_called_host_is_compared() {
    let job = partly_saved("echo $HOST", ":", &["env", "HOST=9606"]);
    job.start_under(&["env", "HOST=10090"], "").wait().assert_refused(&["$HOST has another value"]);
}

#[test]
fn a_new_file_that_the_commands_pattern_fits_is_refused() {
    let job = partly_saved("echo *.sh >&2; cat", ": >a.sh", &[]);
    job.sh(": >b.sh; : >slurm-2.out");
    job.run("").assert_refused(&["cannot resume", "b.sh"]);
    assert_resumes(&job, &[], "--assume-unchanged b.sh");
    job.sh(": >c.sh");
    job.run("").assert_refused(&["c.sh"]);
}

#[test]
fn so_is_one_that_any_other_kind_of_pattern_fits() {
    let cases = [
        ["echo */genes", "mkdir b; : >b/genes", "entry b"],
        ["echo *.txt; own", ": >b.bam", "entry b.bam"],
        ["echo *.{bam,log}", ": >b.log", "entry b.log"],
        ["echo panel[[:digit:]].txt", ": >panel2.txt", "entry panel2.txt"],
        ["echo $PWD/*.txt", ": >b.txt", "entry b.txt"],
        ["p='*.bam'; echo *.txt $p", ": >b.bam", "entry b.bam"],
        ["echo *.txt; compgen -G '*.bam'", ": >b.bam", "entry b.bam"],
        ["echo *.txt here/*.bam", ": >b.bam", "entry b.bam"],
        ["ln -s \"$PWD\" $TMPDIR/w; echo *.txt $TMPDIR/w/*.bam", ": >b.bam", "entry b.bam"],
        ["echo $?; . ./list.sh", ": >b.txt", "entry b.txt"],
        ["python3 list.py", ": >b.txt", "entry b.txt"],
    ];
    let set_up = "echo 'echo *.txt' >list.sh; echo 'own() { echo *.bam; }' >start; ln -s . here
        echo 'import pathlib; print(*pathlib.Path(__file__).parent.glob(\"*.txt\"))' >list.py";
    side_by_side(&cases, |[uses, edit, said]| {
        let map = format!("{{ {uses}; }} >&2; [ ! -e .late-$LOGSTEP_TASK ] && cat");
        let job = four_tasks(&map, &format!("touch .late-3; {set_up}"));
        let run = |options: &str| job.start_under(&["env", "BASH_ENV=start"], options).wait();
        run("--threads 1 --keep-going").assert_refused(&["task 3"]);
        job.sh(&format!("rm .late-3; {edit}"));
        run("").assert_refused(&["cannot resume", said]);
    });
}

#[test]
fn a_name_that_comes_or_goes_in_the_working_folder_stops_the_job_once_a_task_uses_it() {
    let (map, set_up) =
        (": *.none; . ./all; cat", "echo 'for x in *.sh; do sh $x; done' >all; touch a.sh b.sh");
    for (edit, name) in [(": >c.sh", "c.sh"), ("rm b.sh", "b.sh")] {
        let (job, exit) = edited_as_it_runs(map, set_up, edit);
        exit.assert_refused(&[&format!("the entry {name}"), "changed while the job ran"]);
        job.assert_no_output();
    }
    // An import's listing counts only for the names that some task uses.
    let map = "python3 -Bc 'import json'; [ $LOGSTEP_TASK -lt 3 ] || sh c.sh; cat";
    edited_as_it_runs(map, ":", ": >c.sh").1.assert_refused(&["c.sh", "listing"]);
    let job = partly_saved(map, ":", &[]);
    job.sh(": >c.sh");
    job.run("").assert_refused(&["c.sh", "listing"]);
    job.finish([job.start("--overwrite")]);
}

#[test]
fn any_name_there_but_a_logs_counts_for_a_program_that_may_only_count_them() {
    let counts = [
        "ls | grep -c txt",
        "p='*.txt'; set -- $p; echo $#",
        "sh -c 'set -- *.txt; echo $#'",
        "python3 -c 'import os; os.listdir()'",
    ];
    for count in counts {
        let map = format!("{count} >&2; [ ! -e .late-$LOGSTEP_TASK ] && cat");
        let job = four_tasks(&map, "touch a.txt .late-3");
        job.run("--threads 1 --keep-going").assert_refused(&["task 3"]);
        job.sh("rm .late-3 ran; touch b.txt slurm-2.out job.e77");
        job.run("")
            .assert_refused(&["cannot resume", "the working folder now has the entry b.txt"]);
        job.sh("rm b.txt");
        assert_resumes(&job, &[], "");
    }
}

#[test]
fn a_moved_project_stops_if_its_command_looks_for_a_table_in_the_old_place() {
    let said = Job::new().sh(r#"top=$PWD; mkdir a; cd a; seq 4 >in; touch fail-3 word
        run() { logstep stream --input in --output out --task-lines 1 --threads 1 --keep-going \
            --map "[ ! -e fail-\$LOGSTEP_TASK ] && { cat $top/a/word; cat; }" 2>&1; }
        run >/dev/null; rm fail-3; cd ..; mv a b; cd b; ! run"#);
    assert!(said.contains("a/word was") && said.contains("is now absent"), "{said}");
}

/// Runs a `stream` job with these options, edits `$FILE` so that none of its times moves, and runs it again.
/// Gives what that says. A write to a page that is mapped already is such an edit.
fn rerun_after_a_timeless_edit(options: &str) -> String {
    let job = Job::new();
    job.write("run", format!("logstep stream --output out {options} 2>&1"));
    job.write(
        "edit.py",
        "import mmap, os, tempfile
with tempfile.NamedTemporaryFile(dir='/dev/shm') as file:
    file.truncate(4)
    os.environ['FILE'], page = file.name, mmap.mmap(file.fileno(), 4)
    page[:] = b'old\\n'
    assert os.system('sh run >/dev/null') == 0
    page[:] = b'new\\n'
    os.system('sh run')",
    );
    job.sh("python3 edit.py")
}

#[test]
fn an_edit_of_a_table_is_noticed_without_true_change_times() {
    let said = rerun_after_a_timeless_edit("--input run --map 'cat $FILE'");
    assert!(said.contains("has other content"), "{said}");
}

#[test]
fn inputs_that_are_all_edited_as_the_job_runs_and_keep_their_dates_give_no_output() {
    let map =
        "[ $LOGSTEP_TASK != 1 ] || { touch waiting; until [ -e go ]; do sleep 0.1; done; }; cat";
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", map]);
    let write = |word| {
        job.sh(&format!("mkdir -p in; for n in 0 1 2; do echo {word} >t; touch -d 2020-01-01 t; mv t in/$n; done"))
    };
    write("old");
    let host = job.start("--threads 1");
    wait_until("the second task waits", || job.path("waiting").exists());
    write("new");
    job.write("go", "");
    host.wait().assert_refused(&["in/0 was edited"]);
}

#[test]
fn a_shared_file_that_is_damaged_or_swept_away_as_the_job_runs_gives_no_output() {
    let damage = "f=$(echo out.state/used/*/shared/word); chmod u+w $f; echo new 1<>$f";
    for (fault, said) in [(damage, "is damaged"), ("rm -r $(cat at/where)", "has been removed")] {
        let map = "echo $LOGSTEP_SHARED >at/draft; mv at/draft at/where; until [ -e go ]; do sleep 0.1; done
            cat $LOGSTEP_SHARED/word >&2; cat";
        let job = four_tasks(map, "mkdir at; echo old >word");
        let job = job.args(["--share", "word", "--host-path", "at"]);
        let host = job.start("--threads 1");
        wait_until("the first task waits", || job.path("at/where").exists());
        job.sh(&format!("{fault}; touch go"));
        host.wait().assert_refused(&["word", said]);
        job.finish([job.start("--threads 1")]);
    }
}
