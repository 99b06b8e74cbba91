//! The probes of a [health check](logstep_protocol::health_check). A host also runs them on
//! request, as a *witness* whose readings another host compares with its own.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use logstep_collective::view::{Epoch, HostId};
use logstep_io::{
    fs::{self, File},
    net,
    sync::Mutex,
    task::{self, JoinSet},
    thread,
    time::{Instant, sleep, timeout},
};
use logstep_net::{Channel, Endpoint, Label, Link, LinkError, Receiver, Sender};
use logstep_protocol::health_check::reading::{Ailment, Finding, Reading, Resource, Scope};
use logstep_store::{anchor::Anchor, storage::refresh};
use serde::{Deserialize, Serialize};

use super::detached::detached;
use crate::state::files;

/// A link is probed with round trips of this size. Many small ones show loss as well as a low rate.
const ECHO_BYTES: usize = 64 << 10;

/// What each probe moves. It is well over the burst that a traffic shaper lets through.
const PROBE_BYTES: usize = 1 << 20;

/// A probe is stopped after this long, and judged by what it has moved.
const LINK_LIMIT: Duration = Duration::from_millis(500);
const STORAGE_LIMIT: Duration = Duration::from_secs(3);

/// A probe of storage that has not returned after this long no longer holds back the next.
const OVERDUE_LIFE: Duration = Duration::from_secs(60);

/// The first peer may be the slow one, so a second is tried if it has not answered by then.
const SECOND_PEER_AFTER: Duration = Duration::from_millis(60);

/// How long a witness has to answer. That takes five round trips, and on a slow link that is full
/// each takes seconds.
const WITNESS_LIMIT: Duration = Duration::from_secs(30);

/// A storage error counts only if it comes this many times in a row.
const STORAGE_TRIES: usize = 8;

/// For how many more checks the witnesses' answers serve, where asking them is slow.
const REUSES: u32 = 3;

/// Takes readings on this host.
pub(super) struct Prober {
    endpoint: Endpoint,
    me: HostId,
    state: Anchor,
    /// False on a loopback address, where the byte counts of the machine's interfaces say nothing
    /// about this host.
    has_own_interface: bool,
    files_made: AtomicU64,
    /// The last probe of storage that ran out of time, and when it began.
    overdue: Mutex<Option<(Weak<()>, Instant)>>,
    /// What the witnesses last said over a slow link, of what, and when.
    witnessed: Mutex<Option<(Resource, Instant, Vec<Reading>)>>,
}

/// What a check needs to know of the running job.
pub(super) struct Surroundings {
    pub epoch: Epoch,
    /// A few other members. The first two are the witnesses.
    pub peers: Vec<SocketAddr>,
    pub shared_files: Vec<PathBuf>,
}

/// The first frame on a link.
#[derive(Clone, Serialize, Deserialize)]
enum Request {
    /// Send every further frame back.
    Echo,
    /// Probe your link to these hosts.
    Link(Vec<SocketAddr>),
    /// Probe your storage, with these shared files.
    Storage(Epoch, Vec<PathBuf>),
    /// Read this file.
    Read(PathBuf),
}

/// A probe's file, which is deleted with this.
struct ProbeFile(PathBuf);

impl Surroundings {
    fn request(&self, resource: Resource, witness: SocketAddr) -> Request {
        match resource {
            Resource::Link => {
                Request::Link(self.peers.iter().copied().filter(|&it| it != witness).collect())
            }
            Resource::Storage => Request::Storage(self.epoch, self.shared_files.clone()),
        }
    }
}

impl Prober {
    /// Starts to answer other hosts.
    pub fn start(endpoint: Endpoint, me: HostId, address: SocketAddr, state: Anchor) -> Arc<Self> {
        let has_own_interface = !address.ip().is_loopback();
        let prober = Arc::new(Self {
            endpoint,
            me,
            state,
            has_own_interface,
            files_made: 0.into(),
            overdue: Mutex::default(),
            witnessed: Mutex::default(),
        });
        let witness = Arc::clone(&prober);
        task::spawn(async move {
            loop {
                let (_, link) = witness.endpoint.accept_any(Channel::HealthCheck).await;
                task::spawn(timeout(WITNESS_LIMIT, Arc::clone(&witness).answer(link)));
            }
        });
        prober
    }

    /// Takes this host's readings, and has witnesses take theirs if one of them is poor.
    pub async fn check(self: &Arc<Self>, scope: Scope, around: &Surroundings) -> Finding {
        let link = self.probe_link(&around.peers).await;
        if link.is_good(Resource::Link, scope) && scope == Scope::Link {
            return Finding::Sound;
        }
        if !link.is_good(Resource::Link, scope) {
            // With only two hosts, a slow link looks the same from both. The one at fault is the one
            // that reaches storage slowly too.
            let resource = if around.peers.len() > 1 { Resource::Link } else { Resource::Storage };
            let own = async {
                match resource {
                    Resource::Link => link,
                    Resource::Storage => {
                        self.probe_storage(around.epoch, &around.shared_files).await.0
                    }
                }
            };
            let (own, others) = tokio::join!(own, self.ask_over_slow_link(resource, around));
            tracing::debug!(?resource, ?own, ?others, "compared");
            match own.compare(&others, resource, scope) {
                _ if own.is_good(resource, scope) => {}
                // These witnesses may have answered before the disk filled up.
                _ if resource == Resource::Storage && matches!(own, Reading::Failed(_)) => {
                    return self.check_storage(scope, around).await;
                }
                Finding::Sound if scope == Scope::Link => return Finding::Sound,
                Finding::Sound => {}
                finding => return finding,
            }
        }
        if scope == Scope::Link { Finding::Sound } else { self.check_storage(scope, around).await }
    }

    async fn ask_over_slow_link(
        self: &Arc<Self>,
        resource: Resource,
        around: &Surroundings,
    ) -> Vec<Reading> {
        let life = REUSES * if resource == Resource::Link { LINK_LIMIT } else { STORAGE_LIMIT };
        let is_recent =
            |(of, then, _): &(Resource, Instant, _)| *of == resource && then.elapsed() < life;
        if let Some((.., readings)) = self.witnessed.lock().clone().filter(is_recent) {
            return readings;
        }
        let readings = self.ask(around, |witness| around.request(resource, witness)).await;
        *self.witnessed.lock() =
            (!readings.is_empty()).then(|| (resource, Instant::now(), readings.clone()));
        readings
    }

    async fn check_storage(self: &Arc<Self>, scope: Scope, around: &Surroundings) -> Finding {
        let (mut own, mut file) = self.probe_storage(around.epoch, &around.shared_files).await;
        if !own.is_good(Resource::Storage, scope) {
            let others =
                self.ask(around, |witness| around.request(Resource::Storage, witness)).await;
            // The witnesses came later, and a full disk may have been emptied meanwhile.
            if matches!(own, Reading::Failed(_)) {
                (own, file) = self.probe_storage(around.epoch, &around.shared_files).await;
            }
            tracing::debug!(?own, ?others, "compared storage");
            match own.compare(&others, Resource::Storage, scope) {
                Finding::Sound => {}
                finding => return finding,
            }
        }
        let Some(ProbeFile(path)) = file.as_ref().filter(|_| scope == Scope::Readmission) else {
            return Finding::Sound;
        };
        match &self.ask(around, |_| Request::Read(path.clone())).await[..] {
            [] => Finding::Unknown,
            readings if readings.iter().any(|it| matches!(it, Reading::Moved { .. })) => {
                Finding::Sound
            }
            _ => {
                let reason = format!("no other host can see {}, which it wrote", path.display());
                Finding::Ailing(Ailment { reason, is_slow: false })
            }
        }
    }

    /// The better of the readings to two peers.
    async fn probe_link(&self, peers: &[SocketAddr]) -> Reading {
        let (meter, echoed) = (self.meter(), AtomicU64::new(0));
        let probe = async |peer: Option<&SocketAddr>, delay| {
            sleep(delay).await;
            match peer {
                Some(&peer) if self.echo(peer, &echoed).await.is_ok() => {}
                _ => std::future::pending().await,
            }
        };
        tokio::select! {
            () = probe(peers.first(), Duration::ZERO) => {}
            () = probe(peers.get(1), SECOND_PEER_AFTER) => {}
            () = sleep(LINK_LIMIT) => {}
        }
        meter(echoed.into_inner(), u64::max)
    }

    async fn echo(&self, peer: SocketAddr, echoed: &AtomicU64) -> Result<(), LinkError> {
        let (mut sender, mut receiver) = self.call(peer, &Request::Echo).await?;
        let payload = vec![0; ECHO_BYTES];
        for _ in 0..PROBE_BYTES / ECHO_BYTES {
            sender.send(&payload).await?;
            echoed.fetch_add(receiver.recv().await?.len() as u64, Relaxed);
        }
        Ok(())
    }

    /// Times a durable write. Also returns the file, if it was written in time.
    async fn probe_storage(
        &self,
        epoch: Epoch,
        shared: &[PathBuf],
    ) -> (Reading, Option<ProbeFile>) {
        let path = files::probe_path(
            self.state.home(),
            epoch,
            self.me,
            self.files_made.fetch_add(1, Relaxed),
        );
        let (meter, sent) = (self.meter(), |_, sent| sent);
        if self.has_overdue_probe() {
            sleep(STORAGE_LIMIT).await;
            return (meter(0, sent), None);
        }
        let (shared, state) = (shared.to_vec(), self.state.clone());
        let probe = move |file: &ProbeFile| {
            files::check_state_mounts(&state).map_err(|error| error.to_string())?;
            shared.iter().try_for_each(|file| read_a_byte(file))?;
            write_durably(&file.0)
                .map_err(|error| format!("it cannot write {}: {error}", file.0.display()))
        };
        let running = Arc::new(());
        let probe_began = (Arc::downgrade(&running), Instant::now());
        let probing = detached(move || {
            let _running = running;
            let file = ProbeFile(path);
            let outcome =
                (1..STORAGE_TRIES).fold(probe(&file), |last, _| last.or_else(|_| probe(&file)));
            outcome.map(|()| file)
        });
        match timeout(STORAGE_LIMIT, probing).await {
            Ok(Ok(Ok(file))) => (meter(PROBE_BYTES as u64, sent), Some(file)),
            Ok(Ok(Err(message))) => (Reading::Failed(message), None),
            _ => {
                *self.overdue.lock() = Some(probe_began);
                (meter(0, sent), None)
            }
        }
    }

    /// Probes that piled up would choke a slow mount altogether.
    fn has_overdue_probe(&self) -> bool {
        let is_running = |(running, began): &(Weak<()>, Instant)| {
            running.strong_count() > 0 && began.elapsed() < OVERDUE_LIFE
        };
        self.overdue.lock().as_ref().is_some_and(is_running)
    }

    /// Starts a measurement, and returns the closure that ends it. That takes the probe's own
    /// bytes, and a function that combines the bytes which the whole host received and sent
    /// meanwhile.
    fn meter(&self) -> impl Fn(u64, fn(u64, u64) -> u64) -> Reading + use<> {
        let has_own_interface = self.has_own_interface;
        let counts = move || if has_own_interface { net::interface_bytes() } else { (0, 0) };
        let (before, began) = (counts(), Instant::now());
        move |bytes, count| {
            let (took, after) = (began.elapsed(), counts());
            let all = count(after.0.saturating_sub(before.0), after.1.saturating_sub(before.1));
            Reading::Moved { bytes: bytes.max(all), took }
        }
    }

    /// The readings of those witnesses that answer in time. A good one is enough.
    async fn ask(
        self: &Arc<Self>,
        around: &Surroundings,
        request: impl Fn(SocketAddr) -> Request,
    ) -> Vec<Reading> {
        let mut questions = JoinSet::new();
        for &witness in around.peers.iter().take(2) {
            let (prober, request) = (Arc::clone(self), request(witness));
            questions.spawn(timeout(WITNESS_LIMIT, async move {
                let (_sender, mut receiver) = prober.call(witness, &request).await.ok()?;
                postcard::from_bytes::<Reading>(&receiver.recv().await.ok()?).ok()
            }));
        }
        let mut readings = Vec::<Reading>::new();
        while !readings.iter().any(|it| it.is_good(Resource::Link, Scope::Readmission))
            && let Some(answer) = questions.join_next().await
        {
            readings.extend(answer.into_iter().flatten().flatten());
        }
        readings
    }

    async fn call(
        &self,
        peer: SocketAddr,
        request: &Request,
    ) -> Result<(Sender, Receiver), LinkError> {
        let label = Label { epoch: Epoch(0), channel: Channel::HealthCheck, from: self.me.0 };
        let link = self.endpoint.dial(peer, None, label, WITNESS_LIMIT).await?;
        let (mut sender, receiver) = link.split(PROBE_BYTES);
        sender.send(&postcard::to_stdvec(request).map_err(io::Error::other)?).await?;
        Ok((sender, receiver))
    }

    async fn answer(self: Arc<Self>, link: Link) -> Option<()> {
        let (mut sender, mut receiver) = link.split(PROBE_BYTES);
        let reading = match postcard::from_bytes(&receiver.recv().await.ok()?).ok()? {
            Request::Echo => loop {
                sender.send(&receiver.recv().await.ok()?).await.ok()?;
            },
            Request::Link(peers) => self.probe_link(&peers).await,
            Request::Storage(epoch, shared) => self.probe_storage(epoch, &shared).await.0,
            Request::Read(path) => {
                let meter = self.meter();
                let read = detached(move || read_a_byte(&path)).await.ok()?;
                read.map_or_else(Reading::Failed, |()| meter(1, |_, _| 0))
            }
        };
        sender.send(&postcard::to_stdvec(&reading).ok()?).await.ok()
    }
}

impl Drop for ProbeFile {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.0);
        // One that is left behind is swept up by a later epoch.
        let _ = thread::Builder::new().spawn(|| fs::remove_file(path));
    }
}

fn read_a_byte(path: &Path) -> Result<(), String> {
    path.parent().into_iter().for_each(refresh);
    let read = File::open(path).and_then(|file| file.read_at(&mut [0], 0));
    read.map(drop).map_err(|error| format!("it cannot read {}: {error}", path.display()))
}

fn write_durably(path: &Path) -> io::Result<()> {
    let file = File::create(path)?;
    file.write_all_at(&vec![1; PROBE_BYTES], 0)?;
    file.sync_all()
}
