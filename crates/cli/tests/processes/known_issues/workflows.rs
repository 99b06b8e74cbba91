//! Needless failures under Slurm or Snakemake, and as a cohort grows.

use crate::{
    examples::batch_job,
    harness::{Job, machine},
    last_copy::{MEND_C, SPOIL_C, project},
};

const SIMULATE: &str = "logstep simulate --output . --patients 3 --genome-size 5k --depth 5 &&
    logstep index ref.fa";
const CALL: &str = "logstep call --reference ref.fa --samples sheet.csv --output out --threads 1";

#[test]
#[should_panic(expected = "it has given up")]
fn the_batch_script_goes_on_while_each_allocation_finishes_a_command() {
    const COMMANDS: usize = 6;
    let job = batch_job();
    job.sh(&format!("{SIMULATE} && head -n 2 samples.csv >sheet.csv"));
    // The second command of an allocation meets its time limit.
    let command = "mkdir marks/first || { touch marks/second; sleep 300; }; echo >{out}/result";
    let each = String::from_iter((0..COMMANDS).map(|it| format!(" --each 'tool{it}={command}'")));
    job.write(
        "srun",
        format!(
            "mkdir -p marks; rm -rf marks/*; {CALL} --host-path marks {each} &
            until [ -e marks/second ] || [ -e out ]; do sleep 0.1; done
            [ -e out ] || kill -USR1 $!; wait $!"
        ),
    );
    for _ in 1..COMMANDS {
        let exit = job.run("");
        assert!(!exit.stderr.contains("giving up"), "it has given up");
        exit.assert_code(75);
    }
    job.run("").assert_success();
}

#[test]
#[should_panic(expected = "the command has run again")]
fn a_script_that_was_accepted_once_stays_accepted() {
    let job = Job::new();
    job.write("tool.sh", "echo $LOGSTEP_SAMPLE >>marks/ran; echo >$LOGSTEP_OUT/result\n");
    job.sh(&format!(
        r#"set -e; {SIMULATE}; mkdir marks
        call() {{ head -n $(($1 + 1)) samples.csv >sheet.csv; shift
                 {CALL} --each 'tool=sh tool.sh' --host-path marks "$@"; }}
        call 1; echo '# A comment.' >>tool.sh
        call 2 --overwrite --assume-unchanged tool.sh
        call 3 --overwrite"#
    ));
    assert_eq!(job.sh("cat marks/ran"), "P0001\nP0002\nP0003\n", "the command has run again");
}

/// Snakemake makes the folder of each of a rule's outputs before the rule runs.
#[test]
#[should_panic(expected = "exists and is not this job's output")]
fn an_output_that_holds_only_empty_folders_is_free() {
    let job = Job::grouping(b"line\n");
    job.sh("mkdir -p out/samples");
    job.finish([job.start("--threads 1")]);
}

#[test]
#[should_panic(expected = "results of two versions")]
fn overwrite_takes_a_new_program_of_the_systems_while_the_job_is_unfinished() {
    assert!(machine::have_root(), "results of two versions cannot be shown without root");
    let job = project().args(["--each", "n=/usr/bin/factor >{out}/word", "--keep-going"]);
    job.sh(&format!("echo echo old >tool.sh; chmod +x tool.sh; {SPOIL_C}"));
    let mount = r#"mount --bind tool.sh /usr/bin/factor && exec "$@""#;
    let run =
        || job.start_under(&["unshare", "--mount", "sh", "-c", mount, "sh"], "--overwrite").wait();
    run().assert_refused(&["truncated"]);
    job.sh(&format!("echo echo newer >tool.sh; {MEND_C}"));
    run().assert_success();
    assert_eq!(job.sh("cat out/samples/*/n/word | uniq"), "newer\n", "results of two versions");
}
