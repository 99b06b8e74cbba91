//! What one host does for another that is in doubt about itself.
//!
//! An error of storage may come of a bad mount, or of a full disk, and a hang of a bad mount or a slow
//! server. Only the mount is the host's fault, so it asks a *witness* to try the same. A witness is
//! also the other end of a trial, and sits on the [`Panel`] of a host that plans.

use std::{
    ffi::OsStr,
    io::{self, ErrorKind},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use logstep_api::Setting;
use logstep_collective::view::{Epoch, HostId, Mounts};
use logstep_io::{
    fs::{self, File},
    sync::Mutex,
    task::{self, JoinSet},
    time::{Instant, timeout},
};
use logstep_net::{Channel, Endpoint, Label, Link, LinkError, Receiver, Sender};
use logstep_protocol::{coverage::Coverage, probation::TRIAL_BYTES, saved::listing::Totals};
use logstep_store::{
    anchor::Anchor,
    log::Protocol,
    storage::{Folder, Purpose, refresh, sync_dir},
};
use logstep_timing::{OVERDUE, SECOND_OPINION};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{Workload, detached::detached, peers::is_refusal, supervisor::ReapLock};
use crate::{
    launch::{
        count::Count,
        panel::{Answers, Finding, Panel, Question},
    },
    state::files,
};

/// A trial sends blocks of this size there and back. Many round trips show loss as well as a low rate.
const BLOCK_BYTES: usize = 64 << 10;

/// An error of storage counts only if it comes this many times in a row.
const TRIES: usize = 16;

/// Answers other hosts, and asks them.
pub(super) struct Witness {
    endpoint: Endpoint,
    me: HostId,
    state: Anchor,
    planner: Planner,
    questions: UnboundedSender<(SocketAddr, Question, Answers)>,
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
pub(super) struct Chore {
    pub epoch: Epoch,
    pub shared_files: Vec<PathBuf>,
}

/// Whose fault an error of storage is.
pub(super) enum Diagnosis {
    /// This host's, for this reason.
    Own(String),
    /// Other hosts fail too.
    Shared,
    /// The chore has not met the error, or no other host has answered.
    Unclear,
}

/// How a host has failed its own chore.
#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error("{0}")]
    Error(String),
    #[error("some of its calls to storage do not return")]
    Hang,
}

/// What has come of asking a host to count the inputs.
pub(super) enum Counted {
    Found(Count),
    /// It is not running this command.
    Gone,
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
    /// Answer with a finding, if any.
    Find(Question),
    /// Answer with a count of the inputs, if these are the options that name them.
    Count(Vec<Setting>),
}

impl Witness {
    pub fn start(endpoint: Endpoint, me: HostId, state: Anchor, planner: Planner) -> Arc<Self> {
        let (questions, mut queue) = unbounded_channel();
        let witness = Arc::new(Self { endpoint, me, state, planner, questions });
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
                            drop(answers.send((peer, witness.ask(peer, question).await)));
                        });
                    }
                }
            }
        });
        witness
    }

    /// Runs the job's planning with a panel of `hosts`, of which this one is `me`. It blocks.
    pub fn with_panel<T>(
        &self,
        me: SocketAddr,
        hosts: Vec<(SocketAddr, Mounts)>,
        plan: impl FnOnce(&dyn Workload, &Anchor, &mut Panel) -> T,
    ) -> T {
        let Planner { workload, reap_lock, .. } = &self.planner;
        let ask = &|peer, question, answers| drop(self.questions.send((peer, question, answers)));
        let patience = workload.options().suspect_after.max(2 * OVERDUE);
        let mut panel = Panel::new(me, hosts, ask, patience);
        reap_lock.hold(|| plan(&**workload, &self.state, &mut panel))
    }

    /// Compares this host with its `peers` by a chore. A shared file that it has `missed` counts even
    /// if it is back, or its error would end the launch for all. The peers then only read, since their
    /// errors in writing would not show that the file is gone.
    pub async fn check_mount(
        self: Arc<Self>,
        chore: Chore,
        missed: Option<String>,
        peers: Vec<SocketAddr>,
    ) -> Diagnosis {
        let own_trouble = async || match &missed {
            Some(missed) => Some(Trouble::Error(missed.clone())),
            None => match self.try_chore(chore.clone()).await {
                Some(tried) => tried.err().map(Trouble::Error),
                None => Some(Trouble::Hang),
            },
        };
        let ask = |peer, patience| {
            let witness = Arc::clone(&self);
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
                Some(Trouble::Error(_)) => SECOND_OPINION,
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

    /// How long a chore takes, or why it fails. Gives nothing if storage does not answer in time.
    pub async fn try_chore(&self, chore: Chore) -> Option<Result<Duration, String>> {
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
        timeout(SECOND_OPINION, detached(attempt)).await.ok()?.ok()
    }

    /// How long a chore takes, if it works and this host then plans the job as `launch` did. If it finds
    /// more than that one's `inputs`, they may have been added since, and it must plan as `peer` does now.
    pub async fn try_plan(
        self: Arc<Self>,
        chore: Chore,
        (launch, inputs): (u64, Coverage),
        peer: Option<SocketAddr>,
    ) -> Option<Duration> {
        let took = self.try_chore(chore).await?.ok()?;
        let witness = Arc::clone(&self);
        let plan = move || {
            let Planner { workload, reap_lock, .. } = &witness.planner;
            reap_lock.hold(|| workload.plans_alike(&witness.state, launch))
        };
        if detached(plan).await.ok()?.ok()? {
            return Some(took);
        }
        let (witness, began) = (Arc::clone(&self), Instant::now());
        let own = detached(move || witness.find(&Question::Plan(launch))).await.ok()?;
        let own = own.filter(|own| own.inputs().exceeds(&inputs))?;
        let patience = 3 * began.elapsed() + SECOND_OPINION;
        let theirs = timeout(patience, self.ask(peer?, Question::Plan(launch))).await.ok()??;
        (theirs == own).then_some(took)
    }

    /// What this host finds in a source, unless it cannot list it.
    pub async fn try_listing(&self, source: u32) -> Option<Totals> {
        let Planner { workload, reap_lock, .. } = self.planner.clone();
        detached(move || reap_lock.hold(|| workload.list_source(source))).await.ok()?.ok()
    }

    /// How long it takes to send [`TRIAL_BYTES`] to a peer and back, unless that fails.
    pub async fn exchange(&self, peer: SocketAddr) -> Option<Duration> {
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
        timeout(SECOND_OPINION, exchange).await.ok()?.ok()
    }

    /// Counts the inputs that these options name, on this host. It cannot dial itself.
    pub async fn count_here(&self, input_options: Vec<Setting>) -> Counted {
        let Planner { workload, reap_lock, .. } = self.planner.clone();
        match detached(move || reap_lock.hold(|| workload.count(&input_options))).await {
            Ok(count) => count.map_or(Counted::Gone, Counted::Found),
            Err(_) => Counted::Unknown,
        }
    }

    /// Has another host count them.
    pub async fn count(&self, host: SocketAddr, input_options: Vec<Setting>) -> Counted {
        let (_sender, mut receiver) = match self.call(host, &Request::Count(input_options)).await {
            Ok(link) => link,
            Err(error) if is_refusal(&error) => return Counted::Gone,
            Err(_) => return Counted::Unknown,
        };
        match receiver.recv().await.map(|answer| postcard::from_bytes(&answer)) {
            Ok(Ok(Some(count))) => Counted::Found(count),
            Ok(Ok(None)) => Counted::Gone,
            _ => Counted::Unknown,
        }
    }

    async fn call(
        &self,
        peer: SocketAddr,
        request: &Request,
    ) -> Result<(Sender, Receiver), LinkError> {
        let label = Label { epoch: Epoch(0), channel: Channel::Witness, from: self.me.0 };
        let link = self.endpoint.dial(peer, None, label, SECOND_OPINION).await?;
        let (mut sender, receiver) = link.split(TRIAL_BYTES);
        sender.send(&postcard::to_stdvec(request).map_err(io::Error::other)?).await?;
        Ok((sender, receiver))
    }

    async fn ask(&self, peer: SocketAddr, question: Question) -> Option<Finding> {
        let (_sender, mut receiver) = self.call(peer, &Request::Find(question)).await.ok()?;
        postcard::from_bytes(&receiver.recv().await.ok()?).ok()?
    }

    async fn answer(self: Arc<Self>, link: Link) -> Option<()> {
        let (mut sender, mut receiver) = link.split(TRIAL_BYTES);
        let request = timeout(SECOND_OPINION, receiver.recv()).await.ok()?.ok()?;
        let answer = match postcard::from_bytes(&request).ok()? {
            Request::Echo => loop {
                let block = timeout(SECOND_OPINION, receiver.recv()).await.ok()?.ok()?;
                sender.send(&block).await.ok()?;
            },
            Request::Try(chore) => postcard::to_stdvec(&self.try_chore(chore).await?.is_ok()),
            Request::Read(files) => {
                let read = move || files.iter().all(|file| insist(|| read_a_byte(file)).is_ok());
                postcard::to_stdvec(&detached(read).await.ok()?)
            }
            Request::Find(question) => {
                postcard::to_stdvec(&detached(move || self.find(&question)).await.ok()?)
            }
            Request::Count(options) => postcard::to_stdvec(&match self.count_here(options).await {
                Counted::Found(count) => Some(count),
                Counted::Gone => None,
                Counted::Unknown => return None,
            }),
        };
        sender.send(&answer.ok()?).await.ok()
    }

    fn find(&self, question: &Question) -> Option<Finding> {
        let Planner { workload, reap_lock, overwritable } = &self.planner;
        match question {
            Question::Launch { overwrites: Some(it), .. } if Some(*it) != *overwritable.lock() => {
                None
            }
            _ => reap_lock.hold(|| workload.answer(&self.state, question)),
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
    read_a_byte(&Protocol::new(Folder::new(log, Purpose::Report), "witness", 0).path(0))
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

fn write_durably(path: &Path) -> io::Result<Duration> {
    let (began, file) = (Instant::now(), File::create(path)?);
    file.write_all_at(&vec![1; TRIAL_BYTES], 0)?;
    file.sync_all().map(|()| began.elapsed())
}

fn insist<T, E>(call: impl Fn() -> Result<T, E>) -> Result<T, E> {
    (1..TRIES).fold(call(), |last, _| last.or_else(|_| call()))
}
