//! Everyday jobs whose files or variables change harmlessly. None may be refused, or lose saved work.

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    used_files::{assert_resumes, edited_as_it_runs, four_tasks, partly_saved},
};

const PYTHON: &str = "env -u PYTHONDONTWRITEBYTECODE /usr/bin/python3";

/// Four tasks that do `uses` race on two nodes. The job is then resumed, and run again.
fn assert_races_and_resumes(set_up: &str, uses: &str) {
    let map = format!("{{ {uses}; }} >&2 </dev/null && [ ! -e late-$LOGSTEP_TASK ] && cat");
    let job = four_tasks(&map, &format!("seq 10 21 | tee in >expected; touch late-11; {set_up}"));
    job.run("--nodes 2 --threads 2 --keep-going").assert_refused(&["task 11"]);
    assert_eq!(job.count("saved_tasks"), 11);
    job.sh("rm late-11 ran");
    for _ in 0..2 {
        job.finish([job.start("--nodes 2 --threads 2")]);
        assert_eq!(job.attempts(), [11]);
    }
}

#[test]
fn tasks_use_a_reference_that_has_been_indexed() {
    let set_up = "{ echo '>c'; yes ACGT | head -n 100000; } >ref.fa; samtools faidx ref.fa";
    assert_races_and_resumes(set_up, "REF_PATH=/nonexistent samtools faidx ref.fa c:1-4");
}

#[test]
fn tasks_race_to_fill_pythons_cache() {
    assert_races_and_resumes(": >own.py", &format!("{PYTHON} -c 'import own'"));
}

#[test]
fn tasks_add_to_numbas_cache() {
    let set_up = r"printf '%s\n' 'import numba, sys' '@numba.njit(cache=True)' 'def f(x): return x' \
        'f((1,) * (1 + int(sys.argv[1]) // 4))' >m.py";
    assert_races_and_resumes(set_up, &format!("{PYTHON} m.py $LOGSTEP_TASK"));
}

#[test]
fn tasks_race_to_make_matplotlibs_list_of_fonts() {
    let uses = format!("HOME=$PWD/home {PYTHON} -c 'import matplotlib.font_manager'");
    assert_races_and_resumes("mkdir home", &uses);
}

#[test]
fn tasks_only_read_a_database() {
    for (mode, name) in [("delete", "d/db"), ("wal", "file:d/db?immutable=1")] {
        let set_up =
            format!("mkdir d; sqlite3 d/db 'pragma journal_mode={mode}; create table t(x)'");
        let uses = format!("sqlite3 '{name}' 'select * from t' '.system ls d; sleep 0.1'");
        assert_races_and_resumes(&set_up, &uses);
    }
}

#[test]
fn a_kerberos_ticket_is_renewed() {
    let ticket = tempfile::Builder::new().prefix("krb5cc_").tempfile_in("/tmp").unwrap();
    let ticket = ticket.path().display();
    let (map, renew) = (format!("cat {ticket} >&2; cat"), format!("echo new >>{ticket}"));
    edited_as_it_runs(&map, ":", &renew).1.assert_success();
    let job = partly_saved(&map, ":", &[]);
    job.sh(&renew);
    assert_resumes(&job, &[], "");
}

#[test]
fn the_sources_are_touched() {
    let set_up = "echo 'import own; print(input())' >m.py; : >own.py; echo : >lib.sh";
    let job = partly_saved(&format!(". ./lib.sh; {PYTHON} m.py"), set_up, &[]);
    job.sh("touch -d tomorrow m.py own.py lib.sh");
    assert_resumes(&job, &[], "");
}

#[test]
fn a_requeue_brings_another_log_other_variables_and_another_folder_for_staged_files() {
    let scratch = tempfile::tempdir_in("/tmp").unwrap();
    let launch = |job: u32| {
        format!(
            r#"export TMPDIR={}/{job}; mkdir $TMPDIR; cp in $TMPDIR/table; : >slurm-{job}.out
            export TMP=$TMPDIR TEMP=$TMPDIR TEMPDIR=$TMPDIR NXF_TASK_WORKDIR=$TMPDIR ENVIRONMENT=BATCH
            for name in SLURM_JOB_ID SLURM_RESTART_COUNT SBATCH_TIMELIMIT VECLIB_MAXIMUM_THREADS \
                {{OMP,MKL,GOTO,OPENBLAS,NUMEXPR}}_NUM_THREADS; do export $name={job}; done
            "$@"; status=$?; rm -r $TMPDIR; exit $status"#,
            scratch.path().display()
        )
    };
    let map =
        "python3 -c 'import json'; : $TMP $SLURM_JOB_ID $MKL_NUM_THREADS; grep -f $TMPDIR/table";
    let job = partly_saved(map, ":", &["bash", "-c", &launch(1), "bash"]);
    assert_resumes(&job, &["bash", "-c", &launch(2), "bash"], "--overwrite");
}

#[test]
fn a_moved_project_goes_on_with_its_own_programs() {
    Job::new().sh(r#"mkdir -p a/bin; cd a; seq 4 >in; touch fail-3; cp $(which cat) bin/nl
        run() { PATH=$PWD/bin:$PATH logstep stream --input in --output out --task-lines 1 --threads 1 \
            --keep-going --overwrite --map '[ ! -e fail-$LOGSTEP_TASK ] && nl | tee -a log' --host-path log; }
        ! run && cd .. && mv a b && cd b && ! run && rm fail-3 && run && cmp in log"#);
}

#[test]
fn a_sites_functions_and_start_up_file_have_pipelines_that_may_fail() {
    let set_up =
        "echo 'false | cat; has() { echo | false || :; }' >start; echo 'which x || cat' >m.sh";
    let job = four_tasks("has; which x || bash m.sh", set_up);
    let site = ["env", "BASH_ENV=start", "BASH_FUNC_which%%=() { alias | false; }"];
    job.finish([job.start_under(&site, "")]);
}

#[test]
fn a_moved_job_of_many_small_files_keeps_its_work() {
    Job::new().sh(r#"mkdir -p a/in; cd a; seq 1000 1999 | split -l 10 - in/; touch fail-3
        run() { logstep stream --input in --output out --task-size 1KiB --threads 1 --keep-going \
            --map '[ ! -e fail-$LOGSTEP_TASK ] && tee -a log' --host-path log; }
        ! run && cd .. && mv a b && cd b && rm fail-3 && run && sort log | cmp - out/part-*"#);
}

#[test]
fn inputs_whose_tasks_are_saved_are_not_read_again_and_so_may_be_on_tape() {
    for cut in ["--task-lines 200000", "--task-size 1MiB"] {
        let map = "awk '/last/ { exit system(\"test -e go\") } 1'";
        let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", map]);
        job.sh("mkdir in; seq 5 >in/a; seq 500000 | gzip -1 >in/b.gz; (seq 500000; echo last) | gzip -1 >in/c.gz
            zcat -f in/* | grep -v last | sort >expected");
        job.run(&format!("{cut} --keep-going")).assert_refused(&["in/c.gz"]);
        job.write("go", "");
        for _ in 0..2 {
            job.finish([job.start_faulty(
                Calls::all("pread*", "*/in/[ab]*"),
                Fault::Error(Errno::ACCESS),
                cut,
            )]);
            assert_eq!(job.matching_calls(), 0);
        }
    }
}

#[test]
fn a_task_waits_for_a_lock_in_tmp_to_go() {
    let lock = tempfile::NamedTempFile::new_in("/tmp").unwrap();
    let map =
        format!("while [ -e {} ]; do touch waiting; sleep 0.1; done; cat", lock.path().display());
    let job = four_tasks(&map, ":");
    let host = job.start("--threads 1");
    wait_until("the first task waits", || job.path("waiting").exists());
    drop(lock);
    job.finish([host]);
}

#[test]
fn a_large_file_that_all_tasks_read_gets_another_mode() {
    let map = "head -c 1 large >&2; until [ $LOGSTEP_TASK = 0 -o -e go ]; do sleep 0.1; done; cat";
    let job = four_tasks(map, "printf a >large; truncate -s 100M large; touch fail-3");
    let host = job.start("--threads 1 --keep-going");
    wait_until("it is summed", || !job.sh("echo out.state/used/*/*.sum").contains('*'));
    job.write("go", "");
    host.wait().assert_refused(&["task 3"]);
    job.sh("rm fail-3 ran; printf b 1<>large");
    job.run("").assert_refused(&["cannot resume", "large was"]);
    job.sh("printf a 1<>large; chmod g+w large");
    assert_resumes(&job, &[], "");
}

#[test]
fn tasks_clear_up_their_temporary_files_by_a_pattern() {
    for start in ["$TMPDIR/t", "/tmp/t$RANDOM$RANDOM"] {
        assert_races_and_resumes(":", &format!("f={start}; touch $f.a $f.b; sleep 0.2; rm $f.*"));
    }
}

#[test]
fn each_allocation_makes_its_own_environment_and_has_a_number_that_a_file_has_too() {
    let scratch = tempfile::tempdir_in("/tmp").unwrap();
    let scratch = scratch.path().display();
    let launch = |job: u32| {
        format!(
            r#"export SLURM_JOB_ID={job} SLURM_TMPDIR={scratch}/{job}; python3 -m venv --without-pip $SLURM_TMPDIR
            "$@"; status=$?; rm -r $SLURM_TMPDIR; exit $status"#
        )
    };
    let map = format!("cat {scratch}/chr9 >&2; $SLURM_TMPDIR/bin/python -I -c 'print(input())'");
    let set_up = format!("echo 9 >{scratch}/chr9; echo 10 >{scratch}/chr10");
    let job = partly_saved(&map, &set_up, &["bash", "-c", &launch(9), "bash"]);
    assert_resumes(&job, &["bash", "-c", &launch(10), "bash"], "");
}
