//! From the command line to a running host.

use std::{collections::BTreeSet, io::ErrorKind, net::SocketAddr, path::Path, pin::pin, sync::Arc};

use anyhow::{Context, Error, Result, bail, ensure};
use logstep_collective::{
    membership::{Config, LogStatus, Roster, Seat},
    view::{Host, HostId, Mounts, NodeId, Umask},
};
use logstep_inputs::names::tables::Table;
use logstep_io::{
    fs, process,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{self, Instant},
};
use logstep_launcher::Placement;
use logstep_net::{Endpoint, MAX_UNPROVEN, Origin, Secret};
use logstep_planning::again;
use logstep_protocol::message::record::Halt;
use logstep_state::{
    errors::{
        is_read_only, is_trouble, may_be_an_outage, outlast_at_launch, system_errors,
        wrong_mount_in,
    },
    last_check, ownership, secret,
};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    retry::Outlast,
    storage::sync_dir,
};
use logstep_timing::{FALTERING, GRACE, OUTAGE, OVERDUE, POLL};
use rustix::process::{Resource, getrlimit, setrlimit};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Workload, builds,
    detached::detached,
    epoch_log::LoggedEpoch,
    event_loop::EventLoop,
    messages::{Ending, NodeConfig},
    signals::StopSignals,
    storage_threads::{LogClient, is_log_unusable, may_pass},
};
use crate::status::{self, State, Status};

/// Descriptors that a host needs beside one for each node: its own, and those that strangers may hold.
const SPARE_DESCRIPTORS: u64 = 256 + MAX_UNPROVEN as u64;

const NO_OTHER_WRITERS: u16 = 0o022;

/// What a host must read from storage before it can start.
struct Findings {
    log_client: LogClient,
    log_status: LogStatus<LoggedEpoch, Ending>,
    placement: Placement,
    absent: BTreeSet<Seat>,
    mounts: Mounts,
    secret: Secret,
}

pub(super) async fn run(workload: Arc<dyn Workload>) -> Result<Ending> {
    let mut signals = StopSignals::catch()?;
    let id = HostId(u64::from_le_bytes(process::random_bytes()?));
    let umask = Umask {
        bits: process::umask(),
        is_users: logstep_launcher::is_users_own_host(workload.options()),
    };
    if workload.options().series.is_some() {
        // The launch's may be stricter than this one, and the state folder is then opened to readers.
        process::set_umask(umask.bits | NO_OTHER_WRITERS);
    }
    let log_client = LogClient::new(Arc::clone(&workload), id);
    let mut consulting = pin!(detached(move || consult_storage(log_client)));
    let findings = tokio::select! {
        findings = &mut consulting => match findings? {
            Err(_) if process::has_had_stop_signal() => return Ok(Ending::Halted(Halt::Stopped)),
            findings => findings?,
        },
        _ = signals.next() => {
            // The launcher's other hosts are to hear that this one will not come.
            if logstep_launcher::unique_launch(workload.options()).is_some() {
                let _ = time::timeout(OVERDUE, consulting).await;
            }
            return Ok(Ending::Halted(Halt::Stopped));
        }
    };
    let Some(findings) = findings else {
        // Say so only on a terminal. In a shared log, every host of a large job would repeat it.
        if process::stderr_is_terminal() && !workload.options().quiet {
            process::print_line("logstep: this job is complete already");
        }
        return Ok(Ending::Complete);
    };
    take_part(&*workload, (id, umask), findings, signals).await
}

async fn take_part(
    workload: &dyn Workload,
    (id, umask): (HostId, Umask),
    findings: Findings,
    signals: StopSignals,
) -> Result<Ending> {
    let Findings { log_client, log_status, placement, absent, mounts, secret } = findings;
    check_room(&placement)?;
    let secret = secret.found_at(workload.meeting_place());
    let origin = Origin::new(workload.meeting_place(), placement.index as u32);
    let endpoint = listen(placement.address(), id.0, secret, Some(origin)).await?;
    let config = configure(workload, &placement, absent, mounts, (id, umask), endpoint.port());
    let node_config = NodeConfig {
        id: NodeId { host: id, serial: 0 },
        address: placement.address(),
        host_name: placement.host_name().to_owned(),
        has_company: placement.roster.len() > 1,
        secret,
        state_place: log_client.anchor.place().map(|place| (place.mount.0, place.inode)),
        threads: placement.threads,
        memory_bytes: placement.memory_bytes,
    };
    EventLoop::new(config, log_client, log_status, placement, endpoint, node_config)?
        .run(signals)
        .await
}

/// Opens the port of a host or a node.
pub(super) async fn listen(
    address: SocketAddr,
    me: u64,
    secret: Secret,
    origin: Option<Origin>,
) -> Result<Endpoint> {
    let mut next_look = Instant::now() + GRACE;
    loop {
        // Check for a dying holder before trying the port. Checked afterwards, it may have exited
        // in between, and the port would be given up just as it came free.
        let mut is_last_attempt = false;
        if Instant::now() >= next_look {
            is_last_attempt = !process::has_dying_namesake();
            next_look = Instant::now() + GRACE;
        }
        match Endpoint::bind_with_origin(address, me, secret, origin) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => ensure!(
                !is_last_attempt,
                "port {} is in use on {}: choose another --port, with a free one after it for \
                 each node",
                address.port(),
                address.ip()
            ),
            Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
                bail!("{} is no address of this machine: check --host-index", address.ip())
            }
            bound => return bound.with_context(|| format!("cannot listen on {address}")),
        }
        time::sleep(POLL.first).await;
    }
}

/// `None` if the job is finished already.
fn consult_storage(mut log_client: LogClient) -> Result<Option<Findings>> {
    let workload = Arc::clone(&log_client.workload);
    let has_company = logstep_launcher::host_number(workload.options()).is_some();
    let mut has_variables = false;
    let mut log_status = explaining_delay(workload.options().quiet, workload.state(), || {
        let state = workload.state();
        workload.output().map(|output| ownership::check_are_apart(state, output)).transpose()?;
        if workload.options().series.is_some() {
            await_others(has_company, || ownership::guard_outer(state))?;
        }
        let claimed = await_others(has_company, || ownership::claim_state(state))?;
        log_client.anchor.settle_on(claimed)?;
        // They may decide whether a job has changed. A new job's folder must get its secret first.
        if find_secret(&log_client.anchor).is_some() {
            has_variables = true;
            adopt_users_variables(&*workload);
        }
        patiently(&mut log_client, has_company, |log_client| match log_client.first_look() {
            // Given the secret, it can hear from the other hosts what the log says.
            Err(error) if has_company && is_log_unusable(&error) => {
                find_secret(&log_client.anchor).ok_or(error)?;
                log_client.is_blind = true;
                Ok(LogStatus { opening: None, ending: None, heartbeat: 0 })
            }
            looked => looked,
        })
    })?;
    if log_status.ending == Some(Ending::Complete) {
        workload.job().into_iter().for_each(again::warn_of_earlier_output);
        return Ok(None);
    }
    // The secret comes first: until there is a log, it is all that marks the folder as a job's.
    let anchor = log_client.anchor.clone();
    let secret = match await_others(has_company, || obtain_secret(&anchor)) {
        Err(error) if has_company && (may_be_this_hosts(&error) || is_denied(&error)) => {
            stand_by(&mut log_client, error, || find_secret(&anchor))?
        }
        secret => Some(secret?),
    };
    let Some(mut secret) = secret else { return Ok(None) };
    // In a series that is for the planner, which has the launch's umask.
    if workload.options().series.is_none() {
        await_others(has_company, || {
            match ownership::keep_others_from_writing(workload.state()) {
                // What it has met is not the job's folder. The other hosts see to that one.
                Err(_) if has_company && wrong_mount_over(&log_client.anchor).is_some() => Ok(()),
                closed => closed,
            }
        })?;
    }
    if has_company && workload.meeting_place() != workload.state() {
        secret = await_others(has_company, || {
            ownership::claim(workload.meeting_place())?;
            secret::obtain(workload.meeting_place())
        })?;
    }
    // If a crash kept a later file and lost the secret, the same command would be refused.
    if log_status.opening.is_none() {
        let state = workload.state();
        await_others(has_company, || {
            match sync_dir(state).with_context(|| format!("cannot sync {}", state.display())) {
                // The others sync it too, and so does whoever begins the log.
                Err(error) if has_company && may_be_this_hosts(&error) => Ok(()),
                synced => synced,
            }
        })?;
    }
    if !has_variables {
        adopt_users_variables(&*workload);
    }
    let shared_files = workload.job().map(|spec| spec.job.shared_files()).unwrap_or_default();
    let placement = logstep_launcher::place(
        workload.options(),
        workload.meeting_place(),
        shared_files.into_iter().flat_map(fs::metadata).map(|it| it.len()).sum(),
        &mut || is_under_way(&mut log_client),
    );
    let placement = match placement {
        Err(error) if has_company && may_be_this_hosts(&error) => {
            return stand_by(&mut log_client, error, || None);
        }
        placement => placement?,
    };
    if placement.is_left_out {
        log_status = patiently(&mut log_client, has_company, LogClient::look)?;
        if log_status.ending == Some(Ending::Complete) {
            return Ok(None);
        }
    }
    log_client.learn_names(&placement);
    // The state folder exists by now, and is the one whose secret this host has.
    log_client.anchor.settle();
    // To discard anything takes most hosts, so those that were merely late are worth a wait.
    let may_discard =
        workload.options().overwrite && (log_status.opening.is_some() || log_client.is_blind);
    let absent = if may_discard { BTreeSet::new() } else { lost_by_previous_job(&placement) };
    let table = Table::own();
    let mounts = table.digest();
    if has_company {
        table.leave(&log_client.anchor, workload.options());
    }
    Ok(Some(Findings { log_client, log_status, placement, absent, mounts, secret }))
}

/// For a job that runs the user's commands. A script has had its own since it began.
fn adopt_users_variables(workload: &dyn Workload) {
    let (options, state) = (workload.options(), workload.state());
    let watching = workload.job().and_then(|it| it.job.watching());
    let Some(names) = watching.filter(|_| options.series.is_none()).map(|it| it.variables) else {
        return;
    };
    let adopt = || logstep_launcher::variables::adopt(options, state, &names);
    // A host whose storage fails it for good is left out by what follows.
    if let Err(error) = await_others(false, adopt) {
        process::print_line(&format!("logstep: warning: {error:#}"));
    }
}

/// The secret of the state folder that this host first found, even if a mount has come over that since.
fn obtain_secret(anchor: &Anchor) -> Result<Secret> {
    let obtained = secret::obtain(anchor.home());
    wrong_mount_over(anchor).map_or(obtained, |error| find_secret(anchor).ok_or(error))
}

/// The error, if a mount has come over the state folder that this host first found.
fn wrong_mount_over(anchor: &Anchor) -> Option<Error> {
    anchor.find(anchor.home()).err().filter(|it| WrongMount::of(it).is_some()).map(Error::from)
}

fn find_secret(anchor: &Anchor) -> Option<Secret> {
    let folder = anchor.held()?;
    let path =
        folder.lasting_path().or(anchor.find(anchor.home()).ok().map(|_| anchor.home().into()))?;
    secret::find(&path).ok()?
}

/// Watches the log, for a host that an `error` keeps from meeting the others, until `retry` gives what it
/// lacks. `None` if they have finished the job.
fn stand_by<T>(
    log_client: &mut LogClient,
    error: Error,
    retry: impl Fn() -> Option<T>,
) -> Result<Option<T>> {
    process::print_line(&format!("logstep: warning: this host only stands by: {error:#}"));
    let mut deadline = Instant::now() + log_client.workload.options().start_wait + OUTAGE;
    while Instant::now() < deadline {
        if log_client.look().is_ok_and(|log| log.ending == Some(Ending::Complete)) {
            return Ok(None);
        }
        if let Some(found) = retry() {
            return Ok(Some(found));
        }
        if is_under_way(log_client) {
            deadline = Instant::now() + OUTAGE;
        }
        thread::sleep(POLL.limit);
    }
    Err(error)
}

/// Makes something that any one host may make for all. If storage fails this host, it tries again for
/// a while, and so finds what another has made.
fn await_others<T>(has_company: bool, make: impl Fn() -> Result<T>) -> Result<T> {
    outlast_at_launch(
        |error| may_be_an_outage(error) || has_company && may_be_this_hosts(error),
        make,
    )
}

/// Whether it is an error that one host's mount may give while the others' work.
fn may_be_this_hosts(error: &Error) -> bool {
    is_trouble(error) || wrong_mount_in(error).is_some() || is_read_only(error)
}

/// Whether access was refused, as it is to all files on a host that lacks a ticket or maps accounts wrongly.
pub(crate) fn is_denied(error: &Error) -> bool {
    system_errors(error).any(|it| it.kind() == ErrorKind::PermissionDenied)
}

/// Whether other hosts are known to be at work on the job, or to have finished it.
fn is_under_way(log_client: &mut LogClient) -> bool {
    let is_at_work = |status: Status| status.state == State::Running && status.live_nodes > 0;
    status::read(log_client.workload.state()).is_ok_and(is_at_work)
        || log_client.look().is_ok_and(|log| log.ending == Some(Ending::Complete))
}

/// The other seats that the previous job of a series ended without. If its log cannot be read, this
/// job merely waits for them a little.
fn lost_by_previous_job(placement: &Placement) -> BTreeSet<Seat> {
    let previous = placement.previous_state.as_deref().filter(|_| placement.roster.len() > 1);
    let lost = previous.and_then(|state| status::lost_hosts(state).ok()).unwrap_or_default();
    let others = placement.places_named(&lost).filter(|&place| place != placement.index);
    others.map(|place| Seat(place as u32)).collect()
}

/// Says what a slow call to storage waits for, since there is no console yet.
fn explaining_delay<T>(quiet: bool, state: &Path, call: impl FnOnce() -> T) -> T {
    let state = state.to_owned();
    let (_calling, ended) = mpsc::channel::<()>();
    let _ = thread::spawn("delay", move || {
        if ended.recv_timeout(FALTERING) == Err(RecvTimeoutError::Timeout) && !quiet {
            // If it is storage that hangs, this read does too.
            let (noted, note) = mpsc::channel();
            let _ = thread::spawn("note", move || noted.send(last_check::is_under_way(&state)));
            let cause = match note.recv_timeout(POLL.limit) {
                Ok(true) => last_check::CAUSE,
                _ => "the file system to answer",
            };
            process::print_line(&format!("logstep: waiting for {cause}"));
        }
    });
    call()
}

/// Reads the end of the log, and retries for a while, since the file server may be restarting.
fn patiently(
    log_client: &mut LogClient,
    has_company: bool,
    look: impl Fn(&mut LogClient) -> Result<LogStatus<LoggedEpoch, Ending>>,
) -> Result<LogStatus<LoggedEpoch, Ending>> {
    let look = || {
        let result = look(log_client);
        let is_worth_a_wait = match &result {
            Err(error) => {
                may_pass(error) || is_trouble(error) || has_company && is_log_unusable(error)
            }
            // An earlier launch's ending would show later, and pass for this one's.
            Ok(_) => !log_client.is_blind && log_client.is_log_hidden(),
        };
        (result, is_worth_a_wait)
    };
    Outlast::Outage.repeat(look, |it| it.1).0
}

/// Makes sure of a port and a descriptor for each node. The nodes inherit the raised limit.
fn check_room(placement: &Placement) -> Result<()> {
    let (port, nodes) = (placement.address().port(), placement.nodes);
    ensure!(
        u32::from(port) + nodes <= u32::from(u16::MAX),
        "{nodes} nodes need as many ports after {port}: choose a lower --port"
    );
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit on open files")?;
    let (allowed, needed) =
        (limit.maximum.unwrap_or(u64::MAX), u64::from(nodes) + SPARE_DESCRIPTORS);
    ensure!(
        allowed >= needed,
        "{nodes} nodes need {needed} open files, and only {allowed} are allowed: raise `ulimit -Hn`"
    );
    Ok(())
}

fn configure(
    workload: &dyn Workload,
    placement: &Placement,
    absent: BTreeSet<Seat>,
    mounts: Mounts,
    (id, umask): (HostId, Umask),
    port: u16,
) -> Config {
    let options = workload.options();
    let mut addresses = placement.roster.clone();
    addresses[placement.index].set_port(port);
    let host = Host {
        id,
        address: addresses[placement.index],
        build: builds::of(workload),
        mounts,
        umask,
        threads: placement.threads,
        memory_bytes: placement.memory_bytes,
        nodes: Vec::new(),
    };
    // Nodes that disagreed on the radix would route past each other.
    let fingerprint = xxh3_64(format!("{addresses:?} {}", options.radix).as_bytes());
    // A copy of the state folder has the same secret, and its log names the same hosts.
    let job = xxh3_64(format!("{:?} {}", workload.state(), options.radix).as_bytes());
    Config {
        job,
        roster: Arc::new(Roster::new(addresses, fingerprint)),
        seat: Seat(placement.index as u32),
        host,
        suspect_after: options.suspect_after,
        start_wait: Some(options.start_wait),
        absent,
    }
}
