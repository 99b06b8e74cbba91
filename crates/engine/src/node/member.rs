//! A node's part in one epoch: tick after tick, a report up the tree and orders down.

use std::{collections::BTreeSet, future::pending, mem, sync::Arc, time::Duration};

use logstep_collective::view::{Epoch, Rank, View};
use logstep_net::{BrokenLink, Mesh, Switchboard, Tree};
use logstep_store::ranges::RangeSet;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, sleep, timeout_at},
};

use super::{
    leader::Leader,
    parcel::Parcel,
    site::{Site, blocking},
    steps::{self, Order, Steps},
};
use crate::{
    budget::Budget,
    job::{Counters, Stage},
    process,
    protocol::{
        junction::Junction,
        local::ToHost,
        orders::{Command, Orders, Phase, Saver, Step},
        record::Opening,
        report::{Answer, Report},
        usage::{Usage, add_counters},
    },
};

/// A link closes when its peer dies or moves on to the next epoch. Either way a new epoch is
/// normally here within this time, and nobody need be accused.
const GRACE: Duration = Duration::from_secs(1);

/// A node this full of unsaved pairs, in percent, takes no task while a wave is about to free some.
const FULL: u8 = 60;

/// Takes part in an epoch until the future is dropped for the next.
pub async fn take_part(
    site: Arc<Site>,
    switchboard: Switchboard,
    opening: Arc<Opening>,
    position: u64,
) {
    let view = &opening.view;
    let Some(me) = view.rank_of(site.id) else { return pending().await };
    site.enter(view.epoch);
    // A paused peer is for its own host to find, which should be the first to speak.
    let patience = site.assignment.options.suspect_after + Duration::from_millis(250);
    let (orders, ordered) = unbounded_channel();
    let (answers, answered) = unbounded_channel();
    // The links outlive a failure, since closing them would set off one at every neighbour.
    let (mut tree, mut mesh) = (None, open_mesh(&site, &switchboard, view, me, patience));

    let neighbours = mesh.iter().flat_map(|mesh| mesh.topology().neighbours(me));
    let mut peers: BTreeSet<Rank> = neighbours.collect();
    let ticking = async {
        let tree = tree.insert(Tree::open(&switchboard, view, me, patience).await?);
        peers.extend(tree.peers());
        site.usage().add(Usage { max_peers: peers.len() as u32, ..Usage::default() });
        let leader =
            (me == Rank::LEADER).then(|| Leader::new(site.clone(), opening.clone(), position));
        let (steps, saves) = (Awaited::on(answered), Awaited::new());
        let (site, epoch, counts) = (&site, view.epoch, Counts::default());
        Member { site, epoch, me, leader, orders, steps, saves, counts }.tick(tree).await
    };
    let stepping = async {
        let Some(mesh) = &mut mesh else { return pending().await };
        mesh.connect().await?;
        let workshop = site.workshop.wait().await.clone();
        Steps::new(workshop, view.epoch, me).serve(mesh, ordered, answers).await
    };
    let broken = tokio::select! {
        Err(broken) = ticking => broken,
        Err(broken) = stepping => broken,
    };
    report_broken_link(&site, view, broken).await;
    pending().await
}

fn open_mesh(
    site: &Site,
    switchboard: &Switchboard,
    view: &View,
    me: Rank,
    patience: Duration,
) -> Option<Mesh> {
    let buffers = view.hosts.iter().map(|host| Budget::new(host.memory_bytes, host.threads).router);
    let radix = site.assignment.options.radix.clone();
    Mesh::new(switchboard.clone(), view, me, radix, buffers.min().unwrap_or(0), patience)
        .map_err(|too_small| site.fail(&too_small.into()))
        .ok()
}

async fn report_broken_link(site: &Site, view: &View, BrokenLink { peer, error }: BrokenLink) {
    tracing::debug!(epoch = %view.epoch, %peer, %error, "a link broke");
    let timed_out = error.timed_out();
    if !timed_out {
        sleep(GRACE).await;
    }
    if let Some((peer, _)) = view.node_at(peer) {
        site.tell_host(ToHost::LinkBroken { epoch: view.epoch, peer, timed_out });
    }
}

struct Member<'a> {
    site: &'a Arc<Site>,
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
        let (mut junction, mut due) = (Junction::new(self.me, tree.children()), Instant::now());
        loop {
            let (children, ()) = tokio::try_join!(tree.gather::<Report>(), async {
                self.wait(due).await;
                Ok(())
            })?;
            let report = junction.combine(self.report(), children);
            // A command that missed a shared file may have succeeded, with the wrong output.
            if !process::shows_its_files(self.site.host_pid) {
                return pending().await;
            }
            let orders = match &mut self.leader {
                Some(leader) => leader.decide(report),
                None => tree.ask_parent::<Orders>(&report).await?.unwrap_or_default(),
            };
            due = Instant::now() + orders.deal.pace.bounded().pause;
            let mut orders = junction.split(orders).into_iter();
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
            && timeout_at(due, self.site.news.notified()).await.is_ok()
        {}
    }

    fn has_nothing_to_wait_for(&mut self) -> bool {
        let commands = [&self.steps, &self.saves.1];
        let answered = commands.iter().any(|awaited| !awaited.answers.is_empty());
        let at_work =
            commands.iter().any(|awaited| awaited.under_way && awaited.answers.is_empty());
        let committing = self.leader.as_mut().is_some_and(Leader::is_waiting);
        let idle = || {
            self.site.workshop.initialized() && self.site.mapper.with_desk(|desk, _| desk.is_idle())
        };
        !at_work && !committing && (answered || idle())
    }

    fn report(&mut self) -> Report {
        let site = self.site;
        let (fullest, loaded) = (site.holdings.fullness(), site.workshop.initialized());
        let claims = site.mapper.with_desk(|desk, now| {
            let hungry = loaded && !(fullest >= FULL && desk.pace().relief_due);
            desk.poll_claims(self.me, hungry, now)
        });
        if !claims.finished.is_empty() {
            site.measure_memory();
        }
        let mut usage = site.take_usage();
        add_counters(&mut usage.counters, mem::take(&mut self.counts.asked_for));
        Report {
            claims,
            save: self.saves.1.take(),
            step: self.steps.take(),
            fullest,
            loading: u32::from(!loaded),
            stop: site.is_stopping(),
            failure: site.failure(),
            usage,
        }
    }

    /// Does at once whatever depends on which tasks the node holds, since the leader's orders count
    /// on just those that it has accepted so far.
    fn obey(&mut self, orders: Orders) {
        let Site { mapper, holdings, .. } = &**self.site;
        mapper.with_desk(|desk, now| holdings.release(&desk.handle_deal(&orders.deal, now)));
        for command in orders.commands {
            match command {
                Command::Settle { saved, consumed } => {
                    mapper.with_desk(|desk, _| holdings.release(&desk.handle_saved(&saved)));
                    holdings.release_copies(&consumed);
                }
                Command::Forget(files) => mapper.with_desk(|desk, _| {
                    let tasks = holdings.tasks_in(&files);
                    desk.handle_lost(&tasks);
                    holdings.release(&tasks);
                }),
                Command::Save(phase) => self.save(phase),
                Command::Count(saver) => {
                    self.counts.asked_for = holdings.counted_in(match saver {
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
                    let pairs =
                        if tasks.is_empty() { Parcel::default() } else { holdings.select(&tasks) };
                    self.steps.under_way = self.orders.send((step, tasks, pairs)).is_ok();
                }
            }
        }
    }

    fn save(&mut self, phase: Phase) {
        let (site, epoch, answers) = (self.site.clone(), self.epoch, self.saves.0.clone());
        let tasks = site.mapper.held();
        let parcel = site.holdings.select(&tasks);
        (self.saves.1.under_way, self.counts.in_save) = (true, tasks.clone());
        drop(blocking(move || {
            // A node without the plan has run no task.
            let saved = site
                .workshop
                .get()
                .map(|workshop| parcel.save(Stage::FIRST, epoch, phase, workshop));
            let _ = answers.send(match saved.transpose() {
                Ok(deposit) => {
                    Answer { deposit: deposit.unwrap_or_default(), ..Answer::using(tasks) }
                }
                Err(error) => steps::failed(&site, [error.into()]),
            });
            site.news.notify_one();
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
