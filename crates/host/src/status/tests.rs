use std::{net::Ipv4Addr, time::Duration};

use logstep_collective::view::{Epoch, Host, HostId, Node, View};
use logstep_net::Endpoint;
use logstep_output::checksums::{LIST, List};
use logstep_protocol::{
    message::{
        record::{Launch, Record, SavedPhase},
        usage::Usage,
    },
    saved::entry::Entry,
};
use tempfile::TempDir;

use logstep_store::{log::Log, sum::Sum};

use super::*;
use logstep_state::secret;

/// A state folder with a secret and these records.
fn state(records: &[Record]) -> TempDir {
    let dir = TempDir::new().unwrap();
    secret::obtain(dir.path()).unwrap();
    append(&dir, records);
    dir
}

fn append(dir: &TempDir, records: &[Record]) {
    let log = Log::open(dir.path(), "test");
    for record in records {
        log.append(log.len(0).unwrap(), &logstep_protocol::stored::encode(record).unwrap())
            .unwrap();
    }
}

/// An epoch of one host with two nodes. Nothing listens on port 1.
fn epoch(epoch: u32, port: u16) -> Record {
    let host = Host {
        id: HostId(1),
        address: (Ipv4Addr::LOCALHOST, port).into(),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 0,
        nodes: vec![Node { serial: 0, port: 0 }, Node { serial: 1, port: 0 }],
    };
    Record::Epoch(EpochRecord {
        view: View::new(Epoch(epoch), vec![host]),
        launch: Launch { id: 9, tasks: 100, ..Launch::default() },
        missing: "h[2-3]".into(),
        excluded: Vec::new(),
        unix_ms: 0,
        losses: Default::default(),
    })
}

fn progress(saved_phases: u64, saved_tasks: u64) -> Progress {
    Progress { saved_phases, saved_tasks, total_tasks: 100, ..Progress::default() }
}

fn phase(saved_phases: u64, saved_tasks: u64) -> Record {
    Record::Phase(SavedPhase {
        launch: 0,
        receipts: <_>::default(),
        use_census: None,
        entries: vec![Entry::Discarded(Default::default())],
        snapshot: None,
        usage: Usage::default(),
        progress: progress(saved_phases, saved_tasks),
        unix_ms: 0,
    })
}

#[test]
fn a_folder_with_no_record_is_a_stopped_job_and_no_folder_is_an_error() {
    let dir = TempDir::new().unwrap();
    assert_eq!(read(dir.path()).unwrap(), Status::default());
    assert!(read(&dir.path().join("typo")).unwrap_err().to_string().contains("typo"));
}

#[test]
fn saved_work_comes_from_the_log_whatever_the_heartbeat_says() {
    let dir = state(&[epoch(1, 1), phase(1, 10), phase(2, 30), epoch(2, 1), epoch(3, 1)]);
    let heartbeat = Heartbeat {
        beat: 1,
        launch: 9,
        epoch: Epoch(1),
        opening_position: 0,
        log_len: 2,
        progress: Some(progress(7, 70)),
        waiting_for: None,
        suspect_after: Duration::from_secs(10),
        unix_ms: 0,
    };
    heartbeat.write(dir.path()).unwrap();
    let status = read(dir.path()).unwrap();
    assert_eq!((status.epoch, status.saved_phases, status.saved_tasks), (3, 2, 30));
    assert_eq!((status.total_tasks, status.lost_hosts.as_str()), (100, "h[2-3]"));
}

#[tokio::test]
async fn a_job_runs_for_as_long_as_one_of_its_hosts_answers() {
    let dir = state(&[]);
    let secret = secret::obtain(dir.path()).unwrap().found_at(dir.path());
    let endpoint = Endpoint::bind((Ipv4Addr::LOCALHOST, 0).into(), 1, secret).unwrap();
    append(&dir, &[epoch(1, endpoint.port())]);
    let look = async || {
        let dir = dir.path().to_owned();
        let status = tokio::task::spawn_blocking(move || read(&dir)).await.unwrap().unwrap();
        (status.state, status.live_nodes)
    };
    assert_eq!(look().await, (State::Running, 2));
    drop(endpoint);
    assert_eq!(look().await, (State::Stopped, 0));
}

#[test]
fn a_heartbeat_that_cannot_be_read_has_not_stopped() {
    let dir = state(&[epoch(1, 1)]);
    let history = LogTail::read(dir.path()).unwrap();
    // To open a pipe takes as long as to open a file that the server has locked.
    let heartbeat = Heartbeat::path(dir.path());
    rustix::fs::mkfifoat(rustix::fs::CWD, &heartbeat, rustix::fs::Mode::RWXU).unwrap();
    assert!(matches!(liveness::find(dir.path(), &history), Life::Dead), "its door is shut");

    // Without the secret, no host can be reached.
    fs::remove_file(dir.path().join("secret")).unwrap();
    fs::create_dir(dir.path().join("secret")).unwrap();
    let status = read(dir.path()).unwrap();
    assert_eq!((status.state, status.live_nodes), (State::Running, 0));
    assert!(status.waiting_for.unwrap().contains("the file system"));

    fs::remove_file(heartbeat).unwrap();
    assert_eq!(read(dir.path()).unwrap().state, State::Stopped);
}

#[test]
fn a_failed_job_gives_its_cause() {
    let dir = state(&[epoch(1, 1), phase(1, 10), Record::Halt(Halt::Failed("no room".into()))]);
    let status = read(dir.path()).unwrap();
    assert_eq!((status.state, status.saved_tasks), (State::Failed, 10));
    assert!(status.to_string().contains("cause        no room"));
}

#[test]
fn a_sealed_job_is_complete_only_once_its_output_is_in_place() {
    let dir = state(&[epoch(1, 1)]);
    let (staging, output) = (dir.path().join("staging"), dir.path().join("out"));
    fs::create_dir(&staging).unwrap();
    let (progress, list) =
        (progress(3, 100), List([("part".into(), Sum::of(b""))].into()).encode());
    append(
        &dir,
        &[Record::Sealed(Sealed {
            staging: staging.clone(),
            output: output.clone(),
            replaces: None,
            superseded: Vec::new(),
            list: Sum::of(&list),
            bytes: 0,
            checked: None,
            progress,
            usage: Usage::default(),
            tables: Vec::new(),
            warnings: Vec::new(),
            summary: None,
            unix_ms: 0,
        })],
    );
    assert_eq!(read(dir.path()).unwrap().state, State::Stopped);
    assert!(
        read(dir.path()).unwrap().to_string().contains("finished, so a change takes --overwrite")
    );
    fs::write(staging.join("part"), "").unwrap();
    fs::write(staging.join(LIST), list).unwrap();
    fs::rename(staging, &output).unwrap();
    assert_eq!(read(dir.path()).unwrap().state, State::Complete);
    fs::remove_file(output.join("part")).unwrap();
    assert_eq!(read(dir.path()).unwrap().state, State::Failed);
    fs::remove_file(output.join(LIST)).unwrap();
    assert_eq!(read(dir.path()).unwrap().state, State::Failed);
}
