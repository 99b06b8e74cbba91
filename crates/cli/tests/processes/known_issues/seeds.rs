//! What fresh seeds of the simulator have found, in a form that does not depend on a seed.

use crate::harness::{
    Job, Signal,
    file_faults::{Calls, Fault},
    machine, procfs, wait_until,
};

#[test]
#[should_panic(expected = "--overwrite was refused")]
fn a_host_whose_log_is_hidden_in_the_course_of_its_first_look_still_overwrites() {
    assert!(machine::have_root(), "--overwrite was refused, but it takes root to show");
    let mut job = Job::numbered(2, "", "");
    job.finish([job.start("")]);
    job.set("--map", "cat");
    let seal = format!("*/{}", job.sh("ls out.state/log/[0-9]* | tail -n 1").trim());
    let list = format!("{} --overwrite --start-wait 5m", Job::loopback_hosts(2));
    let (read, options) = (Calls::first("open64", &seal), format!("{list} --host-index 0"));
    let mut sick = job.start_faulty_under(&["unshare", "--mount"], read, Fault::Stop, &options);
    wait_until("it is about to read the seal", || procfs::is_stopped(sick.pid()));
    let there = format!("nsenter --target {} --mount --wd", sick.pid());
    job.sh(&format!("{there} mount -t tmpfs none out.state/log"));
    sick.signal_all(Signal::CONT);
    wait_until("it has started its nodes", || !sick.nodes().is_empty());
    job.sh(&format!("{there} umount -l out.state/log"));
    wait_until("it ends, or waits for the other", || {
        sick.has_exited() || sick.stderr().contains("1 more host")
    });
    if sick.has_exited() {
        sick.wait().assert_refused(&["--map was"]);
        panic!("--overwrite was refused");
    }
}
