//! A host's copy of the launch's shared files.
//!
//! Each file is a sealed memfd of the host's command, so it is gone the moment that the command is,
//! and no disk or `/dev/shm` need have room. A folder of symbolic links gives the files their names.
//! It lies on the host too, or else, if that has no file system of its own, in the state folder.

pub mod copies;
mod memory;
mod originals;
#[cfg(test)]
mod tests;

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_collective::view::{Host, HostId, View};
use logstep_io::{
    fs, task, thread,
    time::{self, Instant},
};
use logstep_launcher::resources::MemoryLimit;
use logstep_net::{
    Endpoint,
    allgather::{Allgather, Peers, Replica, Tally},
};
use logstep_protocol::message::record::{Launch, SharedFile};
use logstep_state::{commit_log::CommitLog, files, timeline};
use logstep_store::anchor::Anchor;
use logstep_timing::LINK_RENEWAL;
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use self::{memory::Links, originals::Originals};

/// A host's copy of the shared files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    /// A folder with each file under its name.
    pub dir: PathBuf,
    /// How long loading took.
    pub took: Duration,
    /// What this host took in. Only one of its nodes is told, so that it is counted once.
    pub tally: Tally,
}

/// Loads the shared files, and then supplies other hosts for as long as it lives.
///
/// It has a thread of its own, so that gigabytes of copying never delay the host's heartbeats.
pub struct SharedFiles {
    links: Arc<Links>,
    replica: ReplicaSlot,
    outcome: Option<oneshot::Receiver<Result<Loaded>>>,
    /// Dropping it ends the thread.
    _alive: oneshot::Sender<()>,
}

/// Where the loading thread puts the replica, once it has made room for it.
type ReplicaSlot = Arc<OnceLock<Arc<Replica>>>;

impl SharedFiles {
    /// Starts to load, and returns at once. Every later view of the launch must come through
    /// `views`, whether or not this host is in it.
    pub fn load(
        state: &Anchor,
        launch: &Launch,
        me: HostId,
        endpoint: Endpoint,
        views: watch::Receiver<Arc<View>>,
        suspect_after: Duration,
    ) -> Result<Self> {
        // This host's folder from an earlier load may be in the course of being removed.
        let dir =
            state.home().join(format!("hosts/{me}-{:x}-{:016x}", fastrand::u32(..), launch.id));
        let links = Arc::new(Links::new(me, state.clone(), dir));
        let peers = Peers { endpoint, me, launch: launch.id, views, patience: suspect_after };
        let (report, outcome) = oneshot::channel();
        let (alive, dropped) = oneshot::channel();
        let (files, replica) = (launch.shared.clone(), ReplicaSlot::default());
        let work =
            load_and_serve(files, state.clone(), links.clone(), peers, replica.clone(), report);

        thread::spawn("allgather", move || {
            // If the loop cannot start, the report is dropped, which tells the host.
            _ = task::run_event_loop(async {
                tokio::select! {
                    () = work => {}
                    _ = dropped => {}
                }
            });
        })?;
        Ok(Self { links, replica, outcome: Some(outcome), _alive: alive })
    }

    /// How much of the files has arrived.
    pub fn percent(&self) -> u8 {
        self.replica.get().map_or(0, |replica| replica.percent())
    }

    /// Waits until the files are in memory, or loading has failed. It returns once, and later calls
    /// wait for ever. It is cancel safe, so it can be a branch of the host's event loop.
    pub async fn loaded(&mut self) -> Result<Loaded> {
        let Some(outcome) = &mut self.outcome else { return std::future::pending().await };
        let outcome = outcome.await;
        self.outcome = None;
        outcome.context("the loader of shared files has died")?
    }
}

impl Drop for SharedFiles {
    fn drop(&mut self) {
        self.links.remove();
    }
}

/// The folders of links that do not belong to `launch`.
pub fn left_by_other_launches(state: &Path, launch: u64) -> Vec<PathBuf> {
    files::leftovers(&state.join("hosts"), |name| !name.ends_with(&format!("-{launch:016x}")))
}

/// Removes the links of all hosts but the `living`, which remove their own. Call it only once the
/// output is sealed: until then, a host that has been left out may come back and need them.
pub fn sweep(state: &Path, commit_log: &CommitLog, living: &[Host]) {
    let living: HashSet<_> = living.iter().map(|host| host.id.to_string()).collect();
    let is_stale =
        |name: &str| name.split_once('-').is_some_and(|(host, _)| !living.contains(host));
    let stale = files::leftovers(&state.join("hosts"), is_stale);
    // If the seal is still the last record, none of these links is of a launch with `--overwrite`.
    if !stale.is_empty() && matches!(commit_log.last_seal(), Ok(Some(_))) {
        parallel::map(&stale, |dir| _ = fs::remove_dir_all(dir));
    }
}

async fn load_and_serve(
    files: Vec<SharedFile>,
    state: Anchor,
    links: Arc<Links>,
    peers: Peers,
    slot: ReplicaSlot,
    report: oneshot::Sender<Result<Loaded>>,
) {
    timeline::mark(&"Load");
    let began = Instant::now();
    match load(files.clone(), state, links, peers, slot).await {
        Ok((mut allgather, replica, tally, dir)) => {
            let crcs = Vec::from_iter((0..files.len()).map(|index| replica.crc32(index)));
            let checked = check(&files, &crcs);
            let loaded = Loaded { dir, took: began.elapsed(), tally };
            // Go on supplying even a damaged file, so that the other hosts find that out too.
            _ = report.send(checked.map(|()| loaded));
            allgather.serve().await;
        }
        Err(error) => _ = report.send(Err(error)),
    }
}

/// Runs until its thread ends, and keeps open the copies that some of the links lead to.
async fn keep_fresh(links: Arc<Links>, names: Vec<(String, PathBuf)>, _copies: Vec<fs::File>) {
    loop {
        time::sleep(LINK_RENEWAL).await;
        links.renew(&names);
    }
}

/// Fails if a file does not hold what the job says that it must.
fn check(files: &[SharedFile], crcs: &[u32]) -> Result<()> {
    for (file, &crc) in files.iter().zip(crcs) {
        if let Some(checksum) = &file.checksum {
            checksum.check(crc, &file.path)?;
        }
        // Saved work records what has been loaded, and commands read the copy.
        anyhow::ensure!(
            file.copy_crc32.is_none_or(|copied| copied == crc),
            "{} was edited as it was being loaded, and so has changed while the job ran",
            file.path.display()
        );
    }
    Ok(())
}

async fn load(
    files: Vec<SharedFile>,
    state: Anchor,
    links: Arc<Links>,
    peers: Peers,
    slot: ReplicaSlot,
) -> Result<(Allgather, Arc<Replica>, Tally, PathBuf)> {
    let bytes = files.iter().fold(0, |sum, file| file.stamp.bytes.saturating_add(sum));
    MemoryLimit::of_this_machine().check_shared(bytes)?;
    let (memfds, paths): (_, Vec<_>) = files.iter().map(memory::create).collect::<Result<_>>()?;
    let replica = Arc::new(Replica::new(memfds)?);
    _ = slot.set(Arc::clone(&replica));

    let mut names = memory::names(&files, paths)?;
    let (own_files, own_state, own_links, launch) =
        (files.clone(), state.clone(), links.clone(), peers.launch);
    let naming = task::spawn_blocking(move || {
        let copies = copies::open(&own_files, &mut names, &own_state, launch)?;
        own_links.make(&names).map(|dir| (dir, names, copies))
    });

    let originals = Originals::new(files.clone(), state);
    let mut allgather = Allgather::start(peers, Arc::clone(&replica), originals)?;
    let tally = allgather.load().await?;
    for (file, memfd) in files.iter().zip(replica.files()) {
        memory::seal(memfd, file)
            .with_context(|| format!("cannot seal the copy of {}", file.name))?;
    }
    // Keep supplying other hosts while this one waits for the file system.
    let (dir, names, copies) = tokio::select! {
        named = naming => named??,
        () = allgather.serve() => anyhow::bail!("the shared files are no longer wanted"),
    };
    task::spawn(keep_fresh(links, names, copies));
    Ok((allgather, replica, tally, dir))
}
