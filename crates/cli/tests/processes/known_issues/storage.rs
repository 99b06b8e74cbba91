//! What a host cannot get round when storage fails it.

use std::{fs, process::Command};

use crate::harness::{Host, Job, machine, wait_until};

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
