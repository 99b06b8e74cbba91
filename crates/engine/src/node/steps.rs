//! A node's part in waves and in assembling the output, one step after another.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_api::{Context, Stage, parallel};
use logstep_collective::view::{NodeId, Rank};
use logstep_net::BrokenLink;
use logstep_protocol::{
    message::{
        health::Work,
        orders::{AssemblyOp, PublishOp, Step, WriteId},
        record::EpochRecord,
        report::{Answer, Damage},
        splitters::Splitters,
    },
    saved::manifest::{Manifest, Scan},
};
use logstep_store::{
    ranges::RangeSet,
    run::{self, KeyRange, Resolution},
};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::{
    blocking::blocking,
    communicator::{Break, Communicator},
    inbox::Inbox,
    map_output::LocalRuns,
    node_state::NodeState,
    outbox::{Outbox, Routes},
    reducer::{Delivery, Reduction},
    runtime::JobRuntime,
    saved_pieces::Share,
};
use crate::{
    output::{assembly, delegation},
    state::files,
};

/// A step, with the unsaved tasks and pairs that were the node's when it was ordered.
pub struct Order {
    pub step: Step,
    pub tasks: RangeSet,
    pub unsaved: LocalRuns,
}

/// Takes the steps of one epoch.
pub struct Steps {
    runtime: Arc<JobRuntime>,
    opening: Arc<EpochRecord>,
    /// The context of all calls into the job. It is cancelled when the epoch ends.
    cx: Context,
    outbox: Option<Outbox>,
    delivery: Option<Delivery>,
    /// Its share of the last wave's giant keys.
    parked: Vec<run::Piece>,
}

impl Steps {
    pub fn new(runtime: Arc<JobRuntime>, opening: Arc<EpochRecord>) -> Self {
        Self {
            cx: runtime.context(),
            runtime,
            opening,
            outbox: None,
            delivery: None,
            parked: Vec::new(),
        }
    }

    /// Answers each order, until a link fails.
    pub async fn serve(
        mut self,
        peers: &mut Communicator,
        mut orders: UnboundedReceiver<Order>,
        answers: UnboundedSender<Answer>,
    ) -> Result<(), Break> {
        let runtime = self.runtime.clone();
        loop {
            let order = tokio::select! {
                order = orders.recv() => order,
                broken = peers.watch() => return Err(broken),
            };
            let Some(Order { step, tasks, unsaved }) = order else { return Ok(()) };
            let watched = runtime.node_state.monitor.watch(work_of(&step));
            let is_reduce = work_of(&step) == Work::Store;
            let answer = match step {
                Step::Survey { stage, keys, manifests, scans, .. } => {
                    (self.outbox, self.delivery) = (None, None);
                    match self.saved_share(manifests, scans, peers.nodes.clone()).await {
                        Ok(saved) => self.survey(stage, keys, tasks, unsaved, saved).await,
                        Err(errors) => {
                            Ok(failed(&runtime.node_state, errors.into_iter().map(Into::into)))
                        }
                    }
                }
                Step::Sample(scope, resolution) => {
                    self.outbox
                        .iter_mut()
                        .for_each(|outbox| outbox.narrow(scope.clone(), &runtime));
                    self.sketch(tasks, Some(resolution)).await
                }
                Step::Shuffle { splitters, bytes_per_pair, giants } => {
                    let shuffled = self.shuffle(peers, splitters, giants, bytes_per_pair).await;
                    shuffled.map_err(|link| peers.blame(link))?
                }
                Step::Reduce { write_id, even_if_empty } => {
                    self.reduce(write_id, even_if_empty).await
                }
                Step::Assemble { write_id, assembly } => self.assemble(write_id, assembly).await,
                Step::Publish(ops) => Ok(self.publish(ops).await),
                Step::Verify(damage) => Ok(self.verify(damage).await),
            };
            let is_job_error = is_reduce && answer.as_ref().is_err_and(|it| !is_storage_error(it));
            let answer = answer.unwrap_or_else(|error| failed(&runtime.node_state, [error]));
            // A step is cancelled when one of its reducers times out. That timeout has been
            // reported already, so do not report the step too.
            match answer.failure.clone().filter(|_| !self.cx.is_cancelled()) {
                Some(message) if is_job_error => watched.fail_reducer(message),
                Some(message) => watched.fail(message),
                None => drop(watched),
            }
            let _ = answers.send(answer);
            runtime.node_state.news.notify_one();
        }
    }

    async fn saved_share(
        &mut self,
        manifests: Vec<Manifest>,
        scans: Vec<(Rank, Scan)>,
        members: Arc<[NodeId]>,
    ) -> Result<Share, Vec<run::Error>> {
        let runtime = self.runtime.clone();
        let scans: Vec<_> = scans.into_iter().map(|(_, scan)| scan).collect();
        blocking(move || {
            let (own, members) = (&runtime.node_state.own_pieces, members.iter().copied());
            own.share(&manifests, &scans, members, &runtime.folders)
        })
        .await
    }

    async fn survey(
        &mut self,
        stage: Stage,
        keys: KeyRange,
        tasks: RangeSet,
        unsaved: LocalRuns,
        saved: Share,
    ) -> Result<Answer> {
        let recall = |piece| self.runtime.node_state.map_output.recall(piece);
        let pieces = saved.pieces.into_iter().flat_map(recall).chain(unsaved.pieces).collect();
        let outbox = self.outbox.insert(Outbox::new(pieces, stage, keys, &self.runtime));
        let (groups, piece_count) = (outbox.scope().groups.clone(), saved.count);
        self.sketch(tasks, None).await.map(|answer| Answer { groups, piece_count, ..answer })
    }

    async fn sketch(&mut self, tasks: RangeSet, resolution: Option<Resolution>) -> Result<Answer> {
        let (mut outbox, runtime) =
            (self.outbox.take().context(OUT_OF_ORDER)?, self.runtime.clone());
        let sketched = blocking(move || {
            let damage = outbox.load_indexes(&runtime);
            let answer = match damage.is_empty() {
                true => outbox.sketch(resolution, &runtime).map(|sketch| Answer {
                    sketch,
                    resolution,
                    ..Answer::using(tasks)
                }),
                false => Ok(failed(&runtime.node_state, damage.into_iter().map(Into::into))),
            };
            (outbox, answer)
        });
        let (outbox, answer) = sketched.await;
        self.outbox = Some(outbox);
        Ok(answer?)
    }

    /// Sends this node's pairs and receives its own. If its sending or receiving fails, it still
    /// relays for the others, and reports the error afterwards.
    async fn shuffle(
        &mut self,
        Communicator { mesh, me, .. }: &mut Communicator,
        splitters: Splitters,
        giants: Vec<Vec<u8>>,
        bytes_per_pair: u64,
    ) -> Result<Result<Answer>, BrokenLink> {
        if splitters.first_from(Rank(mesh.topology().node_count() as u32)).is_some() {
            return Ok(Err(anyhow::anyhow!("the leader gave keys to a node that does not exist")));
        }
        let Some(outbox) = self.outbox.take() else {
            return Ok(Err(anyhow::anyhow!(OUT_OF_ORDER)));
        };
        let ((to_router, source), (sink, from_router)) = (mpsc::channel(2), mpsc::channel(2));
        let (me, scope) = (*me, outbox.scope().clone());
        let (runtime, ranges) = (self.runtime.clone(), splitters.ranges_of(me, &scope.keys));
        let sending = runtime.node_state.monitor.watch(Work::Send);
        let inbox = Arc::new(Inbox::new(runtime.clone()));
        let (for_sender, for_receiver) = (inbox.clone(), inbox.clone());
        let sent = blocking(move || {
            let _sending = sending;
            let routes =
                Routes { splitters: &splitters, me, inbox: &for_sender, router: to_router };
            outbox.send(&giants, routes, &runtime)
        });
        let received = blocking(move || for_receiver.receive(from_router));
        let tally = tokio::select! {
            biased;
            tally = mesh.exchange(bytes_per_pair, source, sink) => tally?,
            never = self.runtime.node_state.monitor.complain_of_shuffle() => match never {},
        };

        let sent = sent.await.map(|parked| self.parked = parked);
        Ok(sent.and(received.await.map_err(Into::into)).map(|()| {
            let pieces = inbox.take();
            let loads =
                vec![self.delivery.insert(Delivery { stage: scope.stage, ranges, pieces }).bytes()];
            let (sent, received) = (tally.sent, tally.received);
            Answer { sent, received, loads, ..Answer::using(RangeSet::default()) }
        }))
    }

    async fn reduce(&mut self, write_id: WriteId, even_if_empty: bool) -> Result<Answer> {
        let delivery = self.delivery.take().context(OUT_OF_ORDER)?;
        let (runtime, cx, epoch) = (self.runtime.clone(), self.cx.clone(), self.opening.view.epoch);
        blocking(move || {
            Reduction { runtime: &runtime, cx: &cx, epoch, write_id, even_if_empty }.run(delivery)
        })
        .await
    }

    async fn assemble(
        &mut self,
        write_id: WriteId,
        assembly: Vec<(Rank, AssemblyOp)>,
    ) -> Result<Answer> {
        let folders = self.runtime.folders.clone();
        let staging = folders.out.child(&files::staging_name(self.opening.view.epoch, write_id));
        let threads = self.runtime.node_state.budget.threads;
        let cx = self.cx.clone();
        let run = move |(_, op): &(_, AssemblyOp)| {
            cx.check_wanted()?;
            anyhow::Ok(assembly::run(op.clone(), &folders, &staging)?)
        };
        let (mut assembled, mut errors) = (Vec::new(), Vec::new());
        for done in blocking(move || parallel::map_on(threads, &assembly, run)).await {
            match done {
                Ok(content) => assembled.push(content),
                Err(error) => errors.push(error),
            }
        }
        Ok(Answer { assembled, ..failed(&self.runtime.node_state, errors) })
    }

    async fn publish(&mut self, ops: Vec<(Rank, PublishOp)>) -> Answer {
        let folders = self.runtime.folders.clone();
        let run = move || ops.iter().try_for_each(|(_, op)| delegation::run(op, &folders));
        let has_left_work = blocking(run).await.is_err();
        Answer { has_left_work, ..Answer::using(RangeSet::default()) }
    }

    async fn verify(&mut self, reported: Vec<(Rank, Damage)>) -> Answer {
        let (node_state, folders) = (self.runtime.node_state.clone(), self.runtime.folders.clone());
        blocking(move || {
            let look = |(_, damage): &(_, Damage)| {
                let folder = folders.of(&damage.file);
                folder.look_for(&damage.file, damage.flaw).map(|()| damage.file.clone())
            };
            let (mut sound, mut errors) = (Vec::new(), Vec::new());
            for found in parallel::map(&reported, look) {
                match found {
                    Ok(file) => sound.push((node_state.id.host, file)),
                    Err(error) => errors.push(error.into()),
                }
            }
            Answer { sound, ..failed(&node_state, errors) }
        })
        .await
    }
}

impl Drop for Steps {
    fn drop(&mut self) {
        self.cx.cancel();
    }
}

/// Whether it was the engine's own reading or writing that failed, however the job passed that on.
fn is_storage_error(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        let wrapped = cause.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref);
        cause.is::<run::Error>() || wrapped.is_some_and(|inner| inner.is::<run::Error>())
    })
}

fn work_of(step: &Step) -> Work {
    match step {
        Step::Shuffle { .. } => Work::Shuffle,
        Step::Reduce { .. } => Work::Store,
        Step::Assemble { .. } | Step::Publish(_) => Work::Assemble,
        _ => Work::Plan,
    }
}

const OUT_OF_ORDER: &str = "the leader's steps came out of order";

/// The answer of a node whose command failed. It separates damaged files, which the leader can
/// repair, from other errors.
pub fn failed(node_state: &NodeState, errors: impl IntoIterator<Item = anyhow::Error>) -> Answer {
    let mut answer = Answer::using(RangeSet::default());
    for error in errors {
        match error.downcast_ref() {
            Some(run::Error::Damaged { path, flaw }) => answer.damaged.push(Damage {
                file: path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
                folder: path.parent().unwrap_or(path).to_owned(),
                flaw: *flaw,
                seen_by: node_state.id.host,
            }),
            _ => answer.failure = Some(node_state.describe(&error)),
        }
    }
    answer
}
