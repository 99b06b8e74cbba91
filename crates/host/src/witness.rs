//! What one host does for another that is in doubt about itself.
//!
//! An error of storage may come of a bad mount, or of a full disk, and a hang of a bad mount or a slow
//! server. Only the mount is the host's fault, so it asks a *witness* to try the same. A witness is
//! also the other end of a trial, and [looks](logstep_planning::look) at a launch for the host that plans or leads it.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    io::{self, ErrorKind},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use logstep_collective::view::{Epoch, HostId, Mounts, Trial, ViewId};
use logstep_inputs::names::{self, Name};
use logstep_io::{
    fs::{self, File},
    sync::Mutex,
    task::{self, JoinSet},
    time::{Instant, timeout},
};
use logstep_net::{Channel, Endpoint, Label, Link, LinkError, Receiver, Sender};
use logstep_planning::{
    look::{self, Look, Outcome, Question},
    peers::{Answers, Peer, Peers},
};
use logstep_protocol::{
    message::record::{EpochRecord, Launch, Record},
    probation::TRIAL_BYTES,
};
use logstep_state::{commit_log::CommitLog, files};
use logstep_store::{
    anchor::Anchor,
    log::Log,
    storage::{refresh, sync_dir},
};
use logstep_timing::{OUTAGE, OVERDUE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{Workload, detached::detached, reap_lock::ReapLock};

/// A trial sends blocks of this size there and back. Many round trips show loss as well as a low rate.
const BLOCK_BYTES: usize = 64 << 10;

/// An error of storage counts only if it comes this many times in a row.
const TRIES: usize = 16;

/// How many members are asked for a second opinion.
const WITNESSES: usize = 2;

/// Answers other hosts, and asks them.
pub(super) struct Witness {
    endpoint: Endpoint,
    me: HostId,
    address: SocketAddr,
    state: Anchor,
    planner: Planner,
    questions: UnboundedSender<(SocketAddr, Question, Answers)>,
    /// The running launch that this host was last asked to look at, and whether it has got to the end.
    last_look: Mutex<Option<(u64, bool)>>,
    /// Some inputs that it lacked in its last trial.
    lacked: Mutex<Vec<Name>>,
}

/// What a host needs to plan the job.
#[derive(Clone)]
pub(super) struct Planner {
    pub workload: Arc<dyn Workload>,
    pub reap_lock: ReapLock,
    /// The only launch whose work it may agree to discard.
    pub overwritable: Arc<Mutex<Option<u64>>>,
}

/// What a host must be able to do on storage: read these files, write one for this epoch, and use each
/// of the job's folders.
#[derive(Clone, Serialize, Deserialize)]
struct Chore {
    epoch: Epoch,
    shared_files: Vec<PathBuf>,
}

impl Chore {
    fn of(epoch: &EpochRecord) -> Self {
        let shared_files = epoch.launch.shared.iter().map(|file| file.path.clone()).collect();
        Self { epoch: epoch.view.epoch, shared_files }
    }
}

/// Whose fault an error of storage is.
pub(super) enum Diagnosis {
    /// This host's, for this reason.
    Own(String),
    /// Other hosts fail too.
    Shared,
    /// The chore has not met the error, or no other host has answered.
    Unclear,
    /// It does not matter, since the job has gone on without this host. It may even be complete.
    LeftBehind,
}

/// How a host has failed its own chore.
#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error("{0}")]
    Error(String),
    #[error("some of its calls to storage do not return")]
    Hang,
}

/// Why a host has not answered.
pub(super) enum Unanswered {
    /// Nothing listens there.
    Gone,
    /// It runs another command, or another build.
    Stranger,
    Unknown,
}

/// The first frame on a link.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Send every further frame back.
    Echo,
    /// Try this, and answer whether it worked.
    Try(Chore),
    /// Answer whether these files can be read.
    Read(Vec<PathBuf>),
    /// Answer with a look, if any.
    Look(Question),
    /// Answer with those of these inputs that are not there. A cache may hide a new one for a while.
    Lacks { names: Vec<Name>, may_be_new: bool },
}

impl Witness {
    pub fn start(
        endpoint: Endpoint,
        (me, address): (HostId, SocketAddr),
        state: Anchor,
        planner: Planner,
    ) -> Arc<Self> {
        let (questions, mut queue) = unbounded_channel();
        let witness = Arc::new(Self {
            endpoint,
            me,
            address,
            state,
            planner,
            questions,
            last_look: Mutex::default(),
            lacked: Mutex::default(),
        });
        let serving = Arc::clone(&witness);
        task::spawn(async move {
            loop {
                tokio::select! {
                    (_, link) = serving.endpoint.accept_any(Channel::Witness) => {
                        task::spawn(Arc::clone(&serving).answer(link));
                    }
                    Some((peer, question, answers)) = queue.recv() => {
                        let witness = Arc::clone(&serving);
                        task::spawn(async move {
                            drop(answers.send((peer, witness.ask(peer, question).await.ok())));
                        });
                    }
                }
            }
        });
        witness
    }

    /// Runs the job's planning, in which it may ask the `others`. This host has these `mounts`. It blocks.
    pub fn with_peers<T>(
        &self,
        mounts: Mounts,
        others: Vec<Peer>,
        plan: impl FnOnce(&dyn Workload, &Anchor, &mut Peers) -> T,
    ) -> T {
        let Planner { workload, reap_lock, .. } = &self.planner;
        let ask = &|peer, question, answers| drop(self.questions.send((peer, question, answers)));
        let patience = workload.options().suspect_after.max(2 * OVERDUE);
        let mut peers = Peers { others, ask, patience, ..Peers::none(self.address) };
        peers.me.mounts = mounts;
        reap_lock.hold(|| plan(&**workload, &self.state, &mut peers))
    }

    /// The state folder, as this host first found it.
    pub fn state(&self) -> &Anchor {
        &self.state
    }

    /// Whether this host has told the leader all that it finds for a `launch`, if it has been asked.
    pub fn has_looked_at(&self, launch: u64) -> Option<bool> {
        self.last_look.lock().filter(|&(last, _)| last == launch).map(|(_, is_whole)| is_whole)
    }

    /// Compares this host with other members of an `epoch` by a chore. A shared file that it has `missed` counts even
    /// if it is back, or its error would end the launch for all. The peers then only read, since their
    /// errors in writing would not show that the file is gone.
    pub async fn check_mount(
        self: &Arc<Self>,
        epoch: &EpochRecord,
        missed: Option<String>,
    ) -> Diagnosis {
        let (chore, peers) = (Chore::of(epoch), self.peers(epoch));
        if peers.is_empty() {
            return Diagnosis::Shared;
        }
        let own_trouble = async || match &missed {
            Some(missed) => Some(Trouble::Error(missed.clone())),
            None => match self.try_chore(chore.clone()).await {
                Some(tried) => tried.err().map(Trouble::Error),
                None => Some(Trouble::Hang),
            },
        };
        let ask = |peer, patience| {
            let witness = Arc::clone(self);
            let request = match missed {
                Some(_) => Request::Read(chore.shared_files.clone()),
                None => Request::Try(chore.clone()),
            };
            timeout(patience, async move {
                let (_sender, mut receiver) = witness.call(peer, &request).await.ok()?;
                postcard::from_bytes::<bool>(&receiver.recv().await.ok()?).ok()
            })
        };
        let mut trouble = own_trouble().await;
        // A disk that is nearly full has room at one moment and none at the next, so take turns.
        for _ in 0..2 {
            let patience = match trouble {
                None => break,
                Some(Trouble::Error(_)) => OUTAGE,
                // Storage may be slow for all, so only a witness that is far quicker shows anything.
                Some(Trouble::Hang) => OVERDUE,
            };
            let mut answers: JoinSet<_> = peers.iter().map(|&peer| ask(peer, patience)).collect();
            let mut so_far = Diagnosis::Unclear;
            loop {
                match answers.join_next().await {
                    Some(Ok(Ok(Some(true)))) => break,
                    Some(Ok(Ok(Some(false)))) => so_far = Diagnosis::Shared,
                    Some(_) => {}
                    None => {
                        return match (so_far, &missed) {
                            // If the file is gone for all, the next host to miss it will find that out.
                            (Diagnosis::Unclear, Some(missed)) => Diagnosis::Own(missed.clone()),
                            (so_far, _) => so_far,
                        };
                    }
                }
            }
            trouble = own_trouble().await;
        }
        trouble.map_or(Diagnosis::Unclear, |it| Diagnosis::Own(format!("{it}, unlike other hosts")))
    }

    /// Whether the log shows in time that an epoch after this one has opened without this host.
    pub async fn is_left_behind(&self, view_id: ViewId) -> bool {
        let (state, me) = (self.state.clone(), self.me);
        let look = move || {
            refresh(&state.home().join("log"));
            let log = CommitLog::anchored(&state, "witness");
            let mut records = log.backwards(log.count().ok()?).map_while(Result::ok);
            records.find_map(|record| match record {
                Record::Epoch(EpochRecord { view, .. }) => {
                    Some(view.id() > view_id && view.hosts.iter().all(|host| host.id != me))
                }
                _ => None,
            })
        };
        matches!(timeout(OVERDUE, detached(look)).await, Ok(Ok(Some(true))))
    }

    /// How long this host takes over a trial that needs no nodes, unless it fails.
    pub async fn undergo(self: Arc<Self>, trial: Trial, epoch: &EpochRecord) -> Option<Duration> {
        let peer = self.peers(epoch).pop();
        if let Trial::Send { .. } = trial {
            return self.exchange(peer?).await;
        }
        let took = self.try_chore(Chore::of(epoch)).await?.ok()?;
        if trial == Trial::Plan {
            self.try_plan(&epoch.launch, peer).await?;
        }
        Some(took)
    }

    /// A few other members, chosen at random so that none is asked by many.
    fn peers(&self, epoch: &EpochRecord) -> Vec<SocketAddr> {
        let addresses = epoch.view.hosts.iter().map(|host| host.address);
        fastrand::choose_multiple(addresses.filter(|&peer| peer != self.address), WITNESSES)
    }

    /// How long a chore takes, or why it fails. Gives nothing if storage does not answer in time.
    async fn try_chore(&self, chore: Chore) -> Option<Result<Duration, String>> {
        // Two names, since the file may be left behind.
        let [path, subfolder] = [(); 2].map(|()| {
            files::probe_path(self.state.home(), chore.epoch, self.me, fastrand::u64(..))
        });
        let state = self.state.clone();
        let folders = files::written_folders(state.home(), self.planner.workload.output());
        let attempt = move || {
            files::check_state_mounts(&state).map_err(|wrong| wrong.to_string())?;
            chore.shared_files.iter().try_for_each(|file| insist(|| read_a_byte(file)))?;
            insist(|| read_the_log(state.home()))?;
            let took = insist(|| write_durably(&path));
            // A file that is left behind is swept up by a later epoch.
            let _ = fs::remove_file(&path);
            let took =
                took.map_err(|error| format!("it cannot write {}: {error}", path.display()))?;
            for folder in &folders {
                use_folder(folder, subfolder.file_name().unwrap_or_default())
                    .map_err(|error| format!("it cannot use {}: {error}", folder.display()))?;
            }
            Ok(took)
        };
        timeout(OUTAGE, detached(attempt)).await.ok()?.ok()
    }

    /// Succeeds if this host has all of the inputs of `launch` that a `peer` still has. If files have come
    /// or gone since, it need not plan as the launch did.
    async fn try_plan(self: Arc<Self>, launch: &Launch, peer: Option<SocketAddr>) -> Option<()> {
        let lacks_none = async |names: Vec<Name>| {
            let lacked = match names.is_empty() {
                true => names,
                false => self.found_only_by(peer?, self.address, names).await.ok()?,
            };
            let lacks_none = lacked.is_empty();
            *self.lacked.lock() = lacked;
            lacks_none.then_some(())
        };
        // A whole rack may be on trial, so it looks at all only once it has what it lacked last time.
        let lacked = self.lacked.lock().clone();
        lacks_none(lacked).await?;
        let (witness, question) = (Arc::clone(&self), Question::about(launch, true, Vec::new()));
        let look = detached(move || witness.look(&question)).await.ok()??;
        lacks_none(look.names.less.names.clone()).await?;
        let can_plan = matches!(look.outcome, Some(Outcome::Plan(_)));
        (look.confirms(&launch.sight) || can_plan && look.names.differs()).then_some(())
    }

    /// How long it takes to send [`TRIAL_BYTES`] to a peer and back, unless that fails.
    async fn exchange(&self, peer: SocketAddr) -> Option<Duration> {
        let exchange = async {
            // The time to connect counts too: it is all that shows of a link that fails and mends.
            let (began, block) = (Instant::now(), vec![0; BLOCK_BYTES]);
            let (mut sender, mut receiver) = self.call(peer, &Request::Echo).await?;
            for _ in 0..TRIAL_BYTES / BLOCK_BYTES {
                sender.send(&block).await?;
                receiver.recv().await?;
            }
            Ok::<_, LinkError>(began.elapsed())
        };
        timeout(OUTAGE, exchange).await.ok()?.ok()
    }

    /// Has a host look, which may be this one.
    pub async fn ask(
        self: &Arc<Self>,
        host: SocketAddr,
        question: Question,
    ) -> Result<Look, Unanswered> {
        self.request::<Option<Look>>(host, Request::Look(question))
            .await?
            .ok_or(Unanswered::Stranger)
    }

    /// Those of the inputs that a `finder` has found which a `control` lacks. Files may come and go, so the
    /// finder must still have them afterwards.
    pub async fn found_only_by(
        self: &Arc<Self>,
        finder: SocketAddr,
        control: SocketAddr,
        names: Vec<Name>,
    ) -> Result<Vec<Name>, Unanswered> {
        let mut lacking: Vec<Name> =
            self.request(control, Request::Lacks { names, may_be_new: true }).await?;
        let again = Request::Lacks { names: lacking.clone(), may_be_new: false };
        let gone = BTreeSet::from_iter(self.request::<Vec<Name>>(finder, again).await?);
        lacking.retain(|name| !gone.contains(name));
        Ok(lacking)
    }

    async fn request<T: DeserializeOwned>(
        self: &Arc<Self>,
        host: SocketAddr,
        request: Request,
    ) -> Result<T, Unanswered> {
        // A host cannot dial itself.
        let answer = if host == self.address {
            Arc::clone(self).serve(request).await
        } else {
            match self.call(host, &request).await {
                Ok((_sender, mut receiver)) => receiver.recv().await.ok().map(|it| it.to_vec()),
                Err(error) if error.is_refusal() => return Err(Unanswered::Gone),
                Err(_) => None,
            }
        };
        answer.and_then(|answer| postcard::from_bytes(&answer).ok()).ok_or(Unanswered::Unknown)
    }

    async fn call(
        &self,
        peer: SocketAddr,
        request: &Request,
    ) -> Result<(Sender, Receiver), LinkError> {
        let label = Label { view_id: ViewId(0), channel: Channel::Witness, from: self.me.0 };
        let link = self.endpoint.dial(peer, None, label, OUTAGE).await?;
        let (mut sender, receiver) = link.split(TRIAL_BYTES);
        sender.send(&postcard::to_stdvec(request).map_err(io::Error::other)?).await?;
        Ok((sender, receiver))
    }

    async fn answer(self: Arc<Self>, link: Link) -> Option<()> {
        let (mut sender, mut receiver) = link.split(TRIAL_BYTES);
        let request = timeout(OUTAGE, receiver.recv()).await.ok()?.ok()?;
        match postcard::from_bytes(&request).ok()? {
            Request::Echo => loop {
                let block = timeout(OUTAGE, receiver.recv()).await.ok()?.ok()?;
                sender.send(&block).await.ok()?;
            },
            request => sender.send(&self.serve(request).await?).await.ok(),
        }
    }

    /// Gives the answer to a request that has just one.
    async fn serve(self: Arc<Self>, request: Request) -> Option<Vec<u8>> {
        let answer = match request {
            Request::Echo => return None,
            Request::Try(chore) => {
                let has_worked = self.try_chore(chore).await?.is_ok();
                postcard::to_stdvec(&self.testify(has_worked).await?)
            }
            Request::Read(files) => {
                let read = move || files.iter().all(|file| insist(|| read_a_byte(file)).is_ok());
                let has_worked = detached(read).await.ok()?;
                postcard::to_stdvec(&self.testify(has_worked).await?)
            }
            Request::Look(question) => {
                let note = |is_whole| {
                    if let Question::Running { launch, .. } = question {
                        *self.last_look.lock() = Some((launch, is_whole));
                    }
                };
                note(false);
                let (witness, asked) = (Arc::clone(&self), question.clone());
                let look = detached(move || witness.look(&asked)).await.ok()?;
                note(look.as_ref().is_some_and(|it| it.names.is_whole));
                postcard::to_stdvec(&look)
            }
            Request::Lacks { names, may_be_new } => postcard::to_stdvec(
                &detached(move || names::absent(names, may_be_new)).await.ok()?.ok()?,
            ),
        };
        answer.ok()
    }

    /// Whether a chore has worked here, unless it has failed on a wrong mount. That says nothing of the
    /// shared storage, and must not pass for a second opinion.
    async fn testify(&self, has_worked: bool) -> Option<bool> {
        let state = self.state.clone();
        let is_mounted = move || files::check_state_mounts(&state).is_ok();
        (has_worked || detached(is_mounted).await.ok()?).then_some(has_worked)
    }

    fn look(&self, question: &Question) -> Option<Look> {
        let Planner { workload, reap_lock, overwritable } = &self.planner;
        match question {
            Question::Draft { overwrites: Some(it), .. } if Some(*it) != *overwritable.lock() => {
                None
            }
            _ => reap_lock.hold(|| look::answer(workload.job()?, &self.state, question)),
        }
    }
}

fn read_a_byte(path: &Path) -> Result<(), String> {
    path.parent().into_iter().for_each(refresh);
    let read = File::open(path).and_then(|file| file.read_at(&mut [0], 0));
    read.map(drop).map_err(|error| format!("it cannot read {}: {error}", path.display()))
}

/// Lists the log and reads its first record, as a leader must be able to.
fn read_the_log(state: &Path) -> Result<(), String> {
    let log = state.join("log");
    let listed = fs::read_dir(&log).map(drop);
    listed.map_err(|error| format!("it cannot list {}: {error}", log.display()))?;
    read_a_byte(&Log::open(state, "witness").path(0))
}

/// Makes each kind of call that a commit does, in a new subfolder of that `name`. It is no error if
/// the folder is not there, or if a sweep takes the subfolder away.
fn use_folder(folder: &Path, name: &OsStr) -> io::Result<()> {
    let probe = folder.join(name);
    let [file, link, renamed] = ["file", "link", "renamed"].map(|name| probe.join(name));
    let calls: [&dyn Fn() -> io::Result<()>; 7] = [
        &|| fs::read_dir(folder).map(drop),
        &|| fs::create_dir(&probe),
        &|| File::create(&file).and_then(|it| it.write_all_at(&[1], 0).and(it.sync_all())),
        &|| fs::hard_link(&file, &link),
        &|| fs::rename(&link, &renamed),
        &|| fs::metadata(&renamed).and(fs::read(&renamed)).map(drop),
        &|| sync_dir(folder),
    ];
    let used = calls.into_iter().try_for_each(|call| {
        insist(|| match call() {
            // An earlier try may have failed, and yet have taken effect.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        })
    });
    // By name, since this host may be unable to list it.
    [file, link, renamed].iter().for_each(|path| _ = fs::remove_file(path));
    let _ = fs::remove_dir(&probe);
    used
}

/// Says how long that took, unless the file reads back wrong.
fn write_durably(path: &Path) -> io::Result<Duration> {
    let (bytes, began, file) = (vec![1; TRIAL_BYTES], Instant::now(), File::create(path)?);
    file.write_all_at(&bytes, 0)?;
    file.sync_all()?;
    let took = began.elapsed();
    match fs::read(path) {
        Ok(read) if read != bytes => Err(io::Error::other("other bytes are read back")),
        // A sweep may have taken it, and the chore has other calls that try reading.
        _ => Ok(took),
    }
}

fn insist<T, E>(call: impl Fn() -> Result<T, E>) -> Result<T, E> {
    (1..TRIES).fold(call(), |last, _| last.or_else(|_| call()))
}
