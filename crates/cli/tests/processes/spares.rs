//! No one damaged file of the state folder bars the saved work.

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    last_copy::{MEND_C, SPOIL_C, call, project},
    python::PYTHON,
    used_files::side_by_side,
};

/// What may befall the file `$it`.
const DAMAGES: [&str; 4] = [
    "rm $it",
    "truncate -s 0 $it",
    "truncate -s -3 $it",
    "printf damage | dd conv=notrunc bs=1 seek=20 of=$it 2>/dev/null",
];

/// Does a `damage` to all the files that cannot be made again: records, plans, and those in some `more` folders.
fn damage_all(job: &Job, more: &str, damage: &str) {
    job.sh(&format!(
        "set -e; cd out.state; for it in $(find log plans {more} -type f ! -name '*-spare' -size +0 \
         ! -name '*.names' ! -name '*.published' 2>/dev/null); do {damage}; done"
    ));
}

#[test]
fn a_job_of_commands_keeps_its_work_and_still_notices_an_edit() {
    side_by_side(&DAMAGES, |damage| {
        let map =
            "[ $LOGSTEP_TASK != 1 ] || cat table; [ $LOGSTEP_TASK != 3 ] || [ -e go ] || exit 1";
        let job = Job::numbered(4, map, "").comparing().args(["--host-path", "ran"]);
        job.write("table", "");
        job.run("--keep-going --threads 1").assert_refused(&["task 3"]);
        damage_all(&job, "used", damage);
        job.sh("echo new >table; touch go; rm ran");
        job.run("").assert_refused(&["table"]);
        job.write("table", "");
        job.finish([job.start("")]);
        assert_eq!(job.attempts(), [3]);
    });
}

#[test]
fn a_campaign_keeps_the_samples_whose_reads_are_gone() {
    side_by_side(&DAMAGES, |damage| {
        let job = project().args(["--keep-going"]);
        call(&job, "--output fresh");
        job.sh(SPOIL_C);
        job.run("").assert_refused(&["truncated"]);
        damage_all(&job, "listings manifests", damage);
        job.sh(&format!("{MEND_C}; rm -r reads/A reads/B"));
        job.run("").assert_success();
        job.sh("diff -r -x evidence -x checksums.tsv fresh out && cp out/samples.csv sheet.csv");
        damage_all(&job, "listings manifests", damage);
        job.run("").assert_success();
    });
}

#[test]
fn a_host_that_spoils_its_records_plans_or_tables_ends_no_other() {
    side_by_side(&["log", "plans", "used"], |folder| {
        let job = Job::numbered(12, "[ -e flag-$LOGSTEP_TASK ] || true", "").comparing();
        let options =
            format!("{} --threads 1 --host-path ran --host-index", Job::loopback_hosts(3));
        let path = format!("*/out.state/{folder}/!(*.names*)");
        let writes = Calls::all("@(write|pwrite64)", &path);
        let _sick = job.start_faulty(writes, Fault::Spoil, &format!("{options} 0"));
        job.finish([1, 2].map(|index| job.start(&format!("{options} {index}"))));
        assert!(job.matching_calls() > 0);
    });
}

#[test]
fn a_record_that_is_spoilt_after_its_writer_has_read_it_back_ends_no_job() {
    let job = Job::grouping(b"b\na\n");
    job.write("hold", "");
    let link = Calls::first("linkat", "*/log/0000000001");
    let host = job.start_faulty(link, Fault::Hold, "--threads 1");
    wait_until("the record is written", || job.matching_calls() > 0);
    job.sh("for draft in out.state/log/.??*; do printf spoilt | dd conv=notrunc bs=1 seek=40 of=$draft; done
            rm hold");
    assert!(host.wait().status.success(), "a spoilt record has ended the job");
}

#[test]
fn a_script_keeps_its_steps_though_its_records_are_cut_short() {
    let job = Job::new();
    job.write(
        "job.py",
        "import logstep, os
def count(task):
    assert task == 0 or os.path.exists('go')
    yield task, 1
with logstep.Job('out', threads=1) as job:
    job.run([0], map=count)
    job.run([1], map=count)
",
    );
    let script = format!("{} job.py", PYTHON.join(" "));
    let cut =
        "find out.state/script out.state/inputs -type f ! -name '.*' -exec truncate -s -1 {} +";
    assert!(
        job.sh(&format!("! {script} && {cut} && touch go && {script} 2>&1"))
            .contains("step 1 is reused")
    );
}
