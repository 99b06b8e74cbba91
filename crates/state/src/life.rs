//! Whether a run that has not said that it has ended still exists. Silence is not death.
//!
//! A run that works moves its signs on storage, or answers a knock. One that is paused does neither, but
//! its machine goes on accepting connections for it. The engine, `status` and Python's scripts all ask here.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{self, Path},
    time::Duration,
};

use anyhow::Result;
use logstep_collective::view::{Host, View, ViewId};
use logstep_io::{
    net,
    process::random_bytes,
    sync::mpsc,
    task::{self, JoinSet},
    thread,
    time::{Instant, timeout},
};
use logstep_net::{Channel, Endpoint, Label, LinkError, Secret};
use logstep_protocol::message::record::{EpochRecord, Launch, Record};
use logstep_timing::{GRACE, LOOK_OFTEN};
use serde::{Deserialize, Serialize};

use crate::{commit_log::CommitLog, machine::Machine, secret};

/// So many doors of a run are tried, evenly spread.
const DOORS_TRIED: usize = 64;

/// Where one process of a run answers a knock. It holds a secret, so store it only in the state folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Door {
    pub address: SocketAddr,
    id: u64,
    secret: Secret,
}

/// What is known of a run, from the least life to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    /// Its doors are shut. That is no proof of death: a firewall may have reset the knock, or a loopback
    /// address may mean another machine. So whoever discards its work must keep a way back.
    Shut,
    /// Its machines are off, or out of reach. The same holds.
    Unreachable,
    /// The process at this address exists, and does not answer.
    Paused(SocketAddr),
    Running,
}

impl Door {
    /// Answers knocks at a free port of `ip`, for as long as this process lives.
    pub fn open(ip: IpAddr) -> io::Result<Self> {
        let (id, secret) = (fastrand::u64(..), Secret::new(random_bytes()?));
        let (opened, port) = mpsc::channel();
        let answer = move || {
            task::run_event_loop(async {
                match Endpoint::bind((ip, 0).into(), id, secret) {
                    Err(error) => _ = opened.send(Err(error)),
                    Ok(endpoint) => {
                        _ = opened.send(Ok(endpoint.port()));
                        loop {
                            endpoint.accept_if(|_| true).await;
                        }
                    }
                }
            })
        };
        thread::spawn("door", answer)?;
        let port = port.recv().map_err(|_| io::Error::other("cannot start an event loop"))??;
        Ok(Self { address: (ip, port).into(), id, secret })
    }

    /// Those of the hosts in a `view`. It takes the job's secret, so it works only for the job's owner.
    pub fn of_hosts(state: &Path, view: &View) -> Result<Vec<Self>> {
        // Even without the right secret, a knock shows a process that is paused.
        let secret = secret::find(state)?.unwrap_or(Secret::new([0; 32]));
        let secret = secret.found_at(&path::absolute(state)?);
        let door = |host: &Host| Self { address: host.address, id: host.id.0, secret };
        Ok(view.hosts.iter().map(door).collect())
    }

    /// Those of the last launch in a state folder, unless that has ended.
    pub fn of_last_launch(state: &Path) -> Result<Vec<Self>> {
        let commit_log = CommitLog::open(state, "checker");
        let opening = open_epoch(&commit_log, commit_log.count()?)?;
        opening.map_or(Ok(Vec::new()), |it| Self::of_hosts(state, &it.view))
    }
}

impl Life {
    /// For a run that is known to exist: words that say so, and can follow its name.
    pub fn account(self) -> Option<String> {
        match self {
            Self::Shut | Self::Unreachable => None,
            Self::Paused(address) => Some(format!("is paused at {address}, but is still running")),
            Self::Running => Some("is still running".into()),
        }
    }
}

/// The last epoch among a log's first `records`, unless its launch has halted since.
pub fn open_epoch(commit_log: &CommitLog, records: u64) -> Result<Option<EpochRecord>> {
    for record in commit_log.backwards(records) {
        match record? {
            Record::Halt(_) => break,
            Record::Epoch(opening) => return Ok(Some(opening)),
            Record::Phase(_) | Record::Sealed(_) => {}
        }
    }
    Ok(None)
}

/// Watches a run until its sign on storage `has_moved`, or has been still for as long as `patience`, and
/// then knocks at its `doors`.
pub fn watch(
    doors: &[Door],
    patience: Duration,
    mut has_moved: impl FnMut() -> Result<bool>,
) -> Result<Life> {
    let mut still_for = Duration::ZERO;
    while still_for < patience {
        let began = Instant::now();
        thread::sleep(LOOK_OFTEN);
        if has_moved()? {
            return Ok(Life::Running);
        }
        // While storage does not answer, the sign cannot move.
        still_for += began.elapsed().min(2 * LOOK_OFTEN);
    }
    Ok(knock(doors)?)
}

/// The most life that shows at any of the `doors`.
pub fn knock(doors: &[Door]) -> io::Result<Life> {
    Ok(answers(doors)?.pop_last().unwrap_or(Life::Shut))
}

/// Whether no knock from here gets to any machine of an `opening`, whose `doors` these are. A pause then
/// looks just like death.
pub fn is_out_of_reach(opening: &EpochRecord, doors: &[Door]) -> io::Result<bool> {
    let Launch { machine, unix_ms, .. } = &opening.launch;
    let is_on_loopback = doors.iter().all(|door| door.address.ip().is_loopback());
    let own = Machine::own();
    let is_namesake = doors.len() == 1 && own.is_namesake_of(machine, *unix_ms);
    let is_elsewhere = is_on_loopback && (own.has_other_name_than(machine) || is_namesake);
    Ok(is_elsewhere || answers(doors)? == [Life::Unreachable].into())
}

/// Those of some `addresses` at which nothing listens any more.
pub fn shut_among(addresses: Vec<SocketAddr>) -> io::Result<BTreeSet<SocketAddr>> {
    if addresses.is_empty() {
        return Ok(BTreeSet::new());
    }
    task::run_event_loop(async {
        let call = |it| async move { (call(it).await == Err(Life::Shut)).then_some(it) };
        let mut calls: JoinSet<_> = addresses.into_iter().map(call).collect();
        let mut shut = BTreeSet::new();
        while let Some(found) = calls.join_next().await {
            shut.extend(found.map_err(io::Error::other)?);
        }
        Ok(shut)
    })?
}

fn answers(doors: &[Door]) -> io::Result<BTreeSet<Life>> {
    task::run_event_loop(async {
        let tried = doors.iter().step_by(doors.len().div_ceil(DOORS_TRIED).max(1));
        let mut knocks: JoinSet<_> = tried.map(|&door| knock_at(door)).collect();
        let mut answers = BTreeSet::new();
        while !answers.contains(&Life::Running)
            && let Some(found) = knocks.join_next().await
        {
            answers.insert(found.map_err(io::Error::other)??);
        }
        Ok(answers)
    })?
}

async fn knock_at(Door { address, id, secret }: Door) -> io::Result<Life> {
    let (me, own_ip) = (fastrand::u64(..), IpAddr::from(Ipv4Addr::LOCALHOST));
    let endpoint = Endpoint::bind((own_ip, 0).into(), me, secret)?;
    let label = Label { view_id: ViewId(0), channel: Channel::Membership, from: me };
    if let Err(life) = call(address).await {
        return Ok(life);
    }
    Ok(match timeout(GRACE, endpoint.dial(address, Some(id), label, 2 * GRACE)).await {
        Ok(Ok(_)) => Life::Running,
        Ok(Err(LinkError::Stranger | LinkError::Replaced)) => Life::Shut,
        Ok(Err(LinkError::Io(error))) => life_after(&error),
        Ok(Err(_)) => Life::Unreachable,
        Err(_) => Life::Paused(address),
    })
}

/// Fails unless some process takes connections at an `address`.
async fn call(address: SocketAddr) -> Result<(), Life> {
    let called = net::connect(Ipv4Addr::LOCALHOST.into(), address, GRACE).await;
    called.map(drop).map_err(|error| match life_after(&error) {
        Life::Shut if net::is_filtered(address, GRACE).unwrap_or(false) => Life::Unreachable,
        life => life,
    })
}

fn life_after(error: &io::Error) -> Life {
    match error.kind() {
        ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset => Life::Shut,
        _ => Life::Unreachable,
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_knock_tells_a_running_process_from_a_paused_one_and_from_a_stranger() {
        let door = Door::open(Ipv4Addr::LOCALHOST.into()).unwrap();
        // On a loaded machine a knock may find any process silent.
        let answer = |door| loop {
            match knock(&[door]).unwrap() {
                Life::Paused(_) => {}
                life => break life,
            }
        };
        assert_eq!(answer(door), Life::Running);
        assert_eq!(answer(Door { id: door.id ^ 1, ..door }), Life::Shut);
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = silent.local_addr().unwrap();
        assert_eq!(knock(&[Door { address, ..door }]).unwrap(), Life::Paused(address));
    }
}
