//! Damage to the output at the very last moment.

use crate::harness::{
    Job, MIB, Signal, data,
    file_faults::{Calls, Fault},
    procfs, wait_until,
};

#[test]
#[should_panic(expected = "a damaged output was published")]
fn damage_between_the_last_check_and_the_rename_is_not_published() {
    let job = Job::grouping(&data::skewed(MIB));
    let host = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Stop, "--nodes 1");
    wait_until("the job is about to rename", || procfs::is_stopped(host.pid()));
    job.sh("file=$(ls -S out.state/out/*.staging/part-* | sed -n 1p)
            printf damage | dd conv=notrunc bs=1 seek=9 of=$file");
    host.signal_all(Signal::CONT);
    host.wait().assert_success();
    let verdict = job.sh("logstep verify out >/dev/null 2>&1 && echo sound || true");
    assert_eq!(verdict.trim(), "sound", "a damaged output was published");
}
