//! What a host cannot get round when storage fails it.

use std::{fs, process::Command, time::Instant};

use rustix::io::Errno;

use crate::harness::{
    Host, Job, Signal,
    file_faults::{Calls, Fault},
    machine, wait_until,
};

const GATE: &str = "until [ -e go ]; do sleep 0.1; done";

/// A thread that waits for a FUSE server cannot be ended. Nor can one whose tracer never collects it.
#[test]
#[should_panic(expected = "a thread holds up the exit")]
fn a_call_that_never_returns_does_not_keep_the_command_from_exiting() {
    const TRACER: &str = "import ctypes, signal, sys
PTRACE_SEIZE = 0x4206
print('outcome', ctypes.CDLL(None).ptrace(PTRACE_SEIZE, int(sys.argv[1]), None, None), file=sys.stderr)
signal.pause()";
    let job = Job::numbered(2, GATE, "");
    let mut host = job.start("");
    wait_until("the job runs", || !job.attempts().is_empty());
    let writer =
        job.sh(&format!("grep -lx heartbeat /proc/{}/task/*/comm | cut -d/ -f5", host.pid()));
    let mut trace = Command::new("python3");
    let tracer = Host::spawn(trace.args(["-c", TRACER, writer.trim()]), job.path("tracer.log"));
    wait_until("the tracer has tried", || tracer.stderr().ends_with('\n'));
    let is_held = tracer.stderr() == "outcome 0\n" || machine::skip("it needs ptrace");
    job.write("go", "");
    let stat = format!("/proc/{}/stat", host.pid());
    wait_until("the host is done", || fs::read_to_string(&stat).unwrap().contains(") Z "));
    job.assert_answer();
    assert!(is_held && host.has_exited(), "a thread holds up the exit");
}

#[test]
#[should_panic(expected = "finished tasks were dropped")]
fn a_stop_outlasts_a_few_failed_writes_of_one_host() {
    const FINISHED: usize = 24;
    let input: String = (0..60).map(|line| format!("{line:03}\n")).collect();
    let job = Job::paced(input.as_bytes(), 60).unbatched();
    job.allow(FINISHED);
    let roster = Job::loopback_hosts(4);
    let mut hosts = [0, 1, 2, 3].map(|index| {
        let options =
            format!("{roster} --host-index {index} --threads 1 --save-every 1h --start-wait 5m");
        let calls = Calls::all("fsync", "*/runs/*");
        match index {
            2 => job.start_faulty(calls, Fault::Error(Errno::IO), &options),
            _ => job.start(&options),
        }
    });
    wait_until("every host is held up", || job.attempts().len() >= FINISHED + hosts.len());
    hosts.iter().for_each(|host| host.signal(Signal::TERM));
    // Storage is mended well within the 30 s for which a write is tried again.
    let began = Instant::now();
    wait_until("it has stopped", || hosts[0].has_exited() || began.elapsed().as_secs() >= 20);
    job.write("calls-mended", "");
    hosts.into_iter().for_each(|host| host.wait().assert_code(75));
    assert_eq!(job.count("saved_tasks"), FINISHED, "finished tasks were dropped");
}
