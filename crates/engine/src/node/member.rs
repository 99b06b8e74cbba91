//! A node's part in one epoch: tick after tick, a report up the tree and orders down.

use std::{collections::BTreeSet, future::pending, mem, sync::Arc, time::Duration};

use logstep_api::{Counters, Stage};
use logstep_collective::view::{Epoch, Rank, View};
use logstep_net::{BrokenLink, Endpoint, Mesh, Tree};
use logstep_protocol::{
    aggregator::Aggregator,
    budget::Budget,
    message::{
        local::ToHost,
        orders::{Command, Orders, Saver, Step, WriteId},
        record::EpochRecord,
        report::{Answer, Report},
        usage::{Usage, add_counters},
    },
};
use logstep_store::ranges::RangeSet;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, sleep, timeout_at},
};

use super::{
    leader::Leader,
    local_runs::{self, LocalRuns},
    node_state::{NodeState, blocking},
    steps::{self, Order, Steps},
};
use crate::os::process;

/// A link closes when its peer dies or moves on to the next epoch. Either way a new epoch is
/// normally here within this time, and nobody need be accused.
const GRACE: Duration = Duration::from_secs(1);

/// A node this full of unsaved pairs, in percent, takes no task while a wave is about to free some.
const FULL: u8 = 60;

/// Takes part in an epoch until the future is dropped for the next.
pub async fn take_part(
    node_state: Arc<NodeState>,
    endpoint: Endpoint,
    opening: Arc<EpochRecord>,
    position: u64,
) {
    let view = &opening.view;
    let Some(me) = view.rank_of(node_state.id) else { return pending().await };
    node_state.enter(view.epoch);
    // A paused peer is for its own host to find, which should be the first to speak.
    let patience = node_state.spec.options.suspect_after + Duration::from_millis(250);
    let (orders, ordered) = unbounded_channel();
    let (answers, answered) = unbounded_channel();
    // The links outlive a failure, since closing them would set off one at every neighbour.
    let (mut tree, mut mesh) = (None, open_mesh(&node_state, &endpoint, view, me, patience));

    let neighbours = mesh.iter().flat_map(|mesh| mesh.topology().neighbours(me));
    let mut peers: BTreeSet<Rank> = neighbours.collect();
    let ticking = async {
        let tree = tree.insert(Tree::open(&endpoint, view, me, patience).await?);
        peers.extend(tree.peers());
        node_state.usage().add(Usage { max_peers: peers.len() as u32, ..Usage::default() });
        let leader = (me == Rank::LEADER)
            .then(|| Leader::new(node_state.clone(), opening.clone(), position));
        let (steps, saves) = (Awaited::on(answered), Awaited::new());
        let (node_state, epoch, counts) = (&node_state, view.epoch, Counts::default());
        Member { node_state, epoch, me, leader, orders, steps, saves, counts }.tick(tree).await
    };
    let stepping = async {
        let Some(mesh) = &mut mesh else { return pending().await };
        mesh.connect().await?;
        let runtime = node_state.runtime.wait().await.clone();
        Steps::new(runtime, view.epoch, me).serve(mesh, ordered, answers).await
    };
    let broken = tokio::select! {
        Err(broken) = ticking => broken,
        Err(broken) = stepping => broken,
    };
    report_broken_link(&node_state, view, broken).await;
    pending().await
}

fn open_mesh(
    node_state: &NodeState,
    endpoint: &Endpoint,
    view: &View,
    me: Rank,
    patience: Duration,
) -> Option<Mesh> {
    let buffers = view.hosts.iter().map(|host| Budget::new(host.memory_bytes, host.threads).router);
    let radix = node_state.spec.options.radix.clone();
    Mesh::new(endpoint.clone(), view, me, radix, buffers.min().unwrap_or(0), patience)
        .map_err(|too_small| node_state.fail(&too_small.into()))
        .ok()
}

async fn report_broken_link(
    node_state: &NodeState,
    view: &View,
    BrokenLink { peer, error }: BrokenLink,
) {
    tracing::debug!(epoch = %view.epoch, %peer, %error, "a link broke");
    let timed_out = error.timed_out();
    if !timed_out {
        sleep(GRACE).await;
    }
    if let Some((peer, _)) = view.node_at(peer) {
        node_state.tell_host(ToHost::LinkBroken { epoch: view.epoch, peer, timed_out });
    }
}

struct Member<'a> {
    node_state: &'a Arc<NodeState>,
    epoch: Epoch,
    me: Rank,
    leader: Option<Leader>,
    orders: UnboundedSender<Order>,
    steps: Awaited,
    saves: (UnboundedSender<Answer>, Awaited),
    counts: Counts,
}

/// The job's counters go in the record that saves their tasks, so that each task counts once.
#[derive(Default)]
struct Counts {
    in_save: RangeSet,
    in_wave: RangeSet,
    /// For the next report. They are not for another epoch's.
    asked_for: Counters,
}

/// The answers to one kind of command, of which one at a time is under way.
struct Awaited {
    answers: UnboundedReceiver<Answer>,
    under_way: bool,
}

impl Member<'_> {
    async fn tick(mut self, tree: &mut Tree) -> Result<std::convert::Infallible, BrokenLink> {
        let (mut aggregator, mut due) = (Aggregator::new(self.me, tree.children()), Instant::now());
        loop {
            let (children, ()) = tokio::try_join!(tree.gather::<Report>(), async {
                self.wait(due).await;
                Ok(())
            })?;
            let report = aggregator.combine(self.report(), children);
            // A command that missed a shared file may have succeeded, with the wrong output.
            if !process::shows_its_files(self.node_state.host_pid) {
                return pending().await;
            }
            let orders = match &mut self.leader {
                Some(leader) => leader.decide(report),
                None => tree.ask_parent::<Orders>(&report).await?.unwrap_or_default(),
            };
            due = Instant::now() + orders.assignment.pace.bounded().pause;
            let mut orders = aggregator.split(orders).into_iter();
            self.obey(orders.next().unwrap_or_default());
            tree.scatter(orders).await?;
        }
    }

    /// Waits until it is time to report, or until nothing more can happen before the next orders.
    /// So a tick takes its pause while anyone works, and no longer than the work.
    async fn wait(&mut self, due: Instant) {
        if let Some(leader) = &mut self.leader {
            leader.get_ready().await;
        }
        while !self.has_nothing_to_wait_for()
            && timeout_at(due, self.node_state.news.notified()).await.is_ok()
        {}
    }

    fn has_nothing_to_wait_for(&mut self) -> bool {
        let commands = [&self.steps, &self.saves.1];
        let answered = commands.iter().any(|awaited| !awaited.answers.is_empty());
        let at_work =
            commands.iter().any(|awaited| awaited.under_way && awaited.answers.is_empty());
        let committing = self.leader.as_mut().is_some_and(Leader::is_waiting);
        let idle = || {
            self.node_state.runtime.initialized()
                && self.node_state.mapper.with_task_queue(|task_queue, _| task_queue.is_idle())
        };
        !at_work && !committing && (answered || idle())
    }

    fn report(&mut self) -> Report {
        let node_state = self.node_state;
        let (fullest, loaded) =
            (node_state.map_output.fullness(), node_state.runtime.initialized());
        let claims = node_state.mapper.with_task_queue(|task_queue, now| {
            let hungry = loaded && !(fullest >= FULL && task_queue.pace().relief_due);
            task_queue.poll_claims(self.me, hungry, now)
        });
        if !claims.finished.is_empty() {
            node_state.measure_memory();
        }
        let mut usage = node_state.take_usage();
        add_counters(&mut usage.counters, mem::take(&mut self.counts.asked_for));
        Report {
            claims,
            save: self.saves.1.take(),
            step: self.steps.take(),
            fullest,
            loading: u32::from(!loaded),
            stop: node_state.is_stopping(),
            failure: node_state.failure(),
            usage,
        }
    }

    /// Does at once whatever depends on which tasks the node holds, since the leader's orders count
    /// on just those that it has accepted so far.
    fn obey(&mut self, orders: Orders) {
        let NodeState { mapper, map_output, .. } = &**self.node_state;
        mapper.with_task_queue(|task_queue, now| {
            map_output.release(&task_queue.handle_assignment(&orders.assignment, now))
        });
        for command in orders.commands {
            match command {
                Command::Settle { saved, consumed } => {
                    mapper.with_task_queue(|task_queue, _| {
                        map_output.release(&task_queue.handle_saved(&saved))
                    });
                    map_output.release_copies(&consumed);
                }
                Command::Forget(files) => mapper.with_task_queue(|task_queue, _| {
                    let tasks = map_output.tasks_in(&files);
                    task_queue.handle_lost(&tasks);
                    map_output.release(&tasks);
                }),
                Command::Save(write_id) => self.save(write_id),
                Command::Count(saver) => {
                    self.counts.asked_for = map_output.counted_in(match saver {
                        Saver::Save => &self.counts.in_save,
                        Saver::Wave => &self.counts.in_wave,
                    });
                }
                Command::Step(step) => {
                    let tasks = match &step {
                        Step::Survey { unsaved, .. } => {
                            self.counts.in_wave = mapper.held().within(unsaved);
                            self.counts.in_wave.clone()
                        }
                        _ => RangeSet::default(),
                    };
                    let pairs = if tasks.is_empty() {
                        LocalRuns::default()
                    } else {
                        map_output.select(&tasks)
                    };
                    self.steps.under_way = self.orders.send((step, tasks, pairs)).is_ok();
                }
            }
        }
    }

    fn save(&mut self, write_id: WriteId) {
        let (node_state, epoch, answers) =
            (self.node_state.clone(), self.epoch, self.saves.0.clone());
        let tasks = node_state.mapper.held();
        let local_runs = node_state.map_output.select(&tasks);
        (self.saves.1.under_way, self.counts.in_save) = (true, tasks.clone());
        drop(blocking(move || {
            // A node without the plan has run no task.
            let saved = node_state.runtime.get().map(|runtime| {
                local_runs::save(local_runs, Stage::FIRST, epoch, write_id, runtime)
            });
            let _ = answers.send(match saved.transpose() {
                Ok(saved_runs) => {
                    Answer { saved_runs: saved_runs.unwrap_or_default(), ..Answer::using(tasks) }
                }
                Err(error) => steps::failed(&node_state, [error.into()]),
            });
            node_state.news.notify_one();
        }));
    }
}

impl Awaited {
    fn new() -> (UnboundedSender<Answer>, Self) {
        let (sender, answers) = unbounded_channel();
        (sender, Self::on(answers))
    }

    fn on(answers: UnboundedReceiver<Answer>) -> Self {
        Self { answers, under_way: false }
    }

    fn take(&mut self) -> Answer {
        self.answers.try_recv().inspect(|_| self.under_way = false).unwrap_or_default()
    }
}
