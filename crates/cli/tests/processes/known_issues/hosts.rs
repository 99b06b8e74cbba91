//! What hosts cannot tell of each other.

use crate::harness::{Job, machine, wait_until};

#[test]
#[should_panic(expected = "a stranger has stopped the job")]
fn a_stranger_who_runs_the_same_command_elsewhere_does_not_stop_a_minority() {
    assert!(machine::have_root(), "a stranger has stopped the job wherever that could be tried");
    let job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    let list = Job::loopback_hosts(2);
    let elsewhere =
        r#"mkdir -m 700 out.state && mount -t tmpfs -o mode=700 none out.state && exec "$@""#;
    let stranger = job.start_under(
        &["unshare", "--mount", "sh", "-c", elsewhere, "sh"],
        &format!("{list} --host-index 0 --start-wait 5m"),
    );
    let words = Vec::from_iter(list.split([' ', ',']));
    let missing = format!("{}:{}", words[1], words[4]);
    wait_until("it listens", || std::net::TcpStream::connect(&missing).is_ok());

    let mut host = job.start(&format!("{list} --host-index 1 --start-wait 1s"));
    wait_until("it has stopped, or works", || host.has_exited() || !job.attempts().is_empty());
    job.write("go", "");
    let said = host.wait().stderr;
    drop(stranger);
    assert!(!said.contains("sees another folder"), "a stranger has stopped the job");
}
