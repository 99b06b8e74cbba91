//! A node's part in one view: tick after tick, a report up the tree and orders down.

use std::{collections::BTreeSet, convert::Infallible, future::pending, sync::Arc, time::Duration};

use anyhow::anyhow;
use logstep_api::Stage;
use logstep_collective::{
    tree::Place,
    view::{Rank, View, ViewId},
};
use logstep_host::messages::ToHost;
use logstep_io::{
    process, task,
    time::{Instant, sleep, sleep_until, thread_time},
};
use logstep_net::{LinkError, Received, Tree};
use logstep_protocol::{
    aggregator::Aggregator,
    message::{
        health::{HealthOrders, Work},
        orders::{Command, Orders, Step, ToChild},
        record::EpochRecord,
        report::{Claims, Report},
        team::{Askers, Company, Holders},
        usage::Usage,
    },
};
use logstep_store::ranges::RangeSet;
use logstep_timing::{FALTERING, IDLE_TICK, ROUND};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{
    communicator::{Break, Communicator},
    epoch::{Duties, Site},
    errands::Errands,
    leader::Leader,
    lister::Lister,
    map_output::LocalRuns,
    node_state::NodeState,
    runtime::RuntimeSlot,
    saves::Saves,
    steps::Order,
    team::Teams,
    test_writes::TestWrites,
    uplink::Uplink,
};

/// A node this full of unsaved pairs, in percent, takes no task while a wave is about to free some.
const FULL: u8 = 60;

/// Takes part in a view until the future is dropped for the next.
pub async fn take_part(site: &Site, opening: &EpochRecord, duties: &mut Duties) -> Infallible {
    let (Site { node_state, runtime, endpoint }, view, patience) =
        (site, &opening.view, site.patience());
    let Some(me) = view.rank_of(node_state.uplink.id) else { return pending().await };
    let mut tree = Tree::open(endpoint, view, me, patience);
    // It shows early if memory is too small for the team of all, and how many links that has.
    let communicator = Communicator::new(site, view, Company::Alone);
    let neighbours = communicator.iter().flat_map(Communicator::peers);
    let peers: BTreeSet<_> =
        neighbours.chain(tree.peers().filter_map(|rank| Some(view.node_at(rank)?.0))).collect();
    node_state.uplink.usage().add(Usage { max_peers: peers.len() as u32, ..Usage::default() });

    // After a broken link, mapping goes on over the rest of the tree. Keep the other links open until the next view,
    // since closing them would look like a failure to every neighbour.
    let (breaks, mut broken) = unbounded_channel();
    let aggregator = Aggregator::new(me, tree.children(), node_state.spec.options.suspect_after);
    let member = Member {
        site,
        node_state,
        runtime,
        view,
        me,
        started: Instant::now(),
        aggregator: if view.is_revision { aggregator.without_a_first_wait() } else { aggregator },
        leader: duties.leader.as_mut(),
        teams: &mut duties.teams,
        lister: Lister::new(opening.launch.id),
        errands: &mut duties.errands,
        seen: 0,
        not_before: Duration::ZERO,
        has_said_it_leaves: false,
        is_under_leader: Place::of(me, view.node_count() as u32).parent == Some(Rank::LEADER),
        hurry_at: None,
        saves: &mut duties.saves,
        test_writes: TestWrites::new(view, me),
    };
    let reporting = async {
        // Report only the first break. Later ones are mostly its consequences.
        if let Some(first) = broken.recv().await {
            report_break(&node_state.uplink, view.id(), first).await;
        }
    };
    tokio::join!(member.tick(&mut tree, &breaks), reporting);
    pending().await
}

async fn report_break(uplink: &Uplink, view_id: ViewId, Break { peer, link }: Break) {
    tracing::debug!(%view_id, error = %link, "a link broke");
    if let LinkError::TooLarge { .. } = link.error {
        uplink.fail_for_good(&anyhow!(
            "{}: please report this, with the job's counts of hosts, threads and samples",
            link.error
        ));
    }
    let timed_out = link.error.timed_out();
    if !timed_out {
        sleep(ROUND).await;
    }
    if let Some(peer) = peer {
        uplink.tell_host(ToHost::LinkBroken { view_id, peer, timed_out });
    }
}

struct Member<'a> {
    site: &'a Site,
    node_state: &'a Arc<NodeState>,
    runtime: &'a RuntimeSlot,
    view: &'a View,
    me: Rank,
    started: Instant,
    aggregator: Aggregator,
    leader: Option<&'a mut Leader>,
    teams: &'a mut Teams,
    lister: Lister,
    errands: &'a mut Errands,
    /// The sequence number of the last orders.
    seen: u64,
    /// Keeps the ticks of an idle cluster from spinning.
    not_before: Duration,
    /// Whether its last report said that it is leaving.
    has_said_it_leaves: bool,
    is_under_leader: bool,
    /// When to have a silent leader dropped in haste, if its last orders allow that and the next have not come.
    hurry_at: Option<Instant>,
    saves: &'a mut Saves,
    test_writes: TestWrites,
}

impl Member<'_> {
    /// Sends reports up and passes orders down. It never returns.
    async fn tick(mut self, tree: &mut Tree, breaks: &UnboundedSender<Break>) {
        loop {
            let is_ready = self.has_nothing_to_wait_for();
            let earliest = self
                .not_before
                .max(self.leader.as_deref().map_or(Duration::ZERO, Leader::first_tick));
            let deadline = self.aggregator.poll_deadline(is_ready).map(|at| at.max(earliest));
            tokio::select! {
                biased;
                received = tree.receive() => match received {
                    Ok(Received::FromChild(child, report)) => self.aggregator.handle_report(child, report),
                    Ok(Received::FromParent(message)) => self.pass_down(message, tree),
                    Err(link) => {
                        let peer = self.view.node_at(link.peer).map(|(id, _)| id);
                        let _ = breaks.send(Break { peer, link });
                    }
                },
                () = wait_until(deadline.map(|at| self.started + at)) => {
                    let own = self.report();
                    // If the host has died, its shared files are gone, and a command that missed
                    // them may have succeeded with the wrong output. So report nothing more. A host
                    // that has only hidden them sees this node exit.
                    if !process::shows_its_files(self.node_state.uplink.host_pid) {
                        process::die_with_family();
                    }
                    let start = thread_time();
                    let sum = self.aggregator.combine(own, self.started.elapsed());
                    match &mut self.leader {
                        Some(leader) => {
                            let orders = leader.decide(sum);
                            self.pass_down(ToChild::Orders(orders), tree);
                        }
                        None => {
                            self.note_message(tree.send_up(&sum));
                            self.hurry_at = self.hurry_at.map(|_| Instant::now() + FALTERING);
                        }
                    }
                    let slowest_tick = thread_time().saturating_sub(start);
                    self.node_state.uplink.usage().add(Usage { slowest_tick, ..Usage::default() });
                }
                () = wait_until(self.hurry_at), if deadline.is_none() => {
                    self.node_state.uplink.tell_host(ToHost::Hurry);
                    self.hurry_at = Some(Instant::now() + ROUND);
                }
                () = self.node_state.uplink.news.notified(), if deadline.is_some() => {}
            }
        }
    }

    fn pass_down(&mut self, message: ToChild, tree: &Tree) {
        let now = self.started.elapsed();
        if matches!(&message, ToChild::Orders(orders) if orders.commands.is_empty()) {
            self.not_before = now + IDLE_TICK * u32::from(self.leader.is_some());
        }
        let mut shares = self.aggregator.split(message, now).into_iter();
        let own = shares.next().flatten();
        for (child, share) in shares.enumerate() {
            share.inspect(|share| self.note_message(tree.send_down(child, share)));
        }
        let answers_a_report = matches!(own, Some(ToChild::Orders(_)));
        let (sequence, commands) = match own {
            Some(ToChild::Orders(Orders { sequence, assignment, commands })) => {
                let NodeState { mapper, map_output, .. } = &**self.node_state;
                let is_ready_to_leave = mapper.with_task_queue(|task_queue, now| {
                    map_output.release(&task_queue.handle_assignment(&assignment, now));
                    task_queue.is_ready_to_leave(now)
                });
                if is_ready_to_leave && self.has_said_it_leaves && assignment.pace.may_leave {
                    self.node_state.uplink.tell_host(ToHost::MayLeave);
                }
                mapper.note_assignment();
                let may_hurry = self.is_under_leader && assignment.pace.is_loss_cheap;
                self.hurry_at = may_hurry.then(Instant::now);
                (sequence, commands)
            }
            Some(ToChild::Commands(sequence, commands)) => (sequence, commands),
            None => return,
        };
        self.obey(commands);
        self.teams.leave_unless_confirmed();
        self.seen = sequence;
        if answers_a_report {
            self.errands.handle_answered_report();
        }
    }

    fn note_message(&self, bytes: usize) {
        self.node_state
            .uplink
            .usage()
            .add(Usage { largest_message_bytes: bytes as u64, ..Usage::default() });
    }

    /// Whether nothing more can happen here before the next orders.
    fn has_nothing_to_wait_for(&mut self) -> bool {
        let answered =
            self.teams.is_answered() || self.saves.is_answered() || self.errands.has_news();
        let at_work = self.teams.is_at_work()
            || self.saves.is_awaited() && !self.saves.is_answered()
            || self.errands.is_awaited();
        let committing = self.leader.as_deref_mut().is_some_and(Leader::is_waiting);
        // A lone node's tick waits for no other, so it is worth making for one thread.
        let is_alone = self.view.hosts.len() == 1 && self.view.node_count() == 1;
        let idle = || {
            let mapper = &self.node_state.mapper;
            self.runtime.initialized()
                && mapper.with_task_queue(|it, _| it.is_idle() || is_alone && it.has_run_dry())
        };
        !at_work && !committing && (answered || idle())
    }

    fn report(&mut self) -> Report {
        let node_state = self.node_state;
        let (fullest, loaded) = (node_state.map_output.fullness(), self.runtime.initialized());
        let (mut evidence, host) =
            (node_state.meter.report(self.me), node_state.uplink.host_status());
        if !loaded {
            evidence.loading = u64::from(self.me.0).into();
            evidence.loaded_percent.extend(host.loaded_percent.map(|percent| (self.me, percent)));
        }
        let idle = node_state.monitor.idle_time_of_tasks(host.is_storage_stalled);
        let (mut claims, leavers) = node_state.mapper.with_task_queue(|task_queue, now| {
            task_queue.handle_idle_node(idle, now);
            while let Some((tasks, idle)) = task_queue.poll_stuck(now) {
                node_state.monitor.give_up(tasks, idle);
            }
            if task_queue.is_wedged(now) {
                node_state.uplink.tell_host(ToHost::Stuck);
            }
            let hungry = loaded && !(fullest >= FULL && task_queue.pace().relief_due);
            evidence.tasks.extend(task_queue.poll_sample(now).map(|timed| (self.me, timed)));
            (task_queue.poll_claims(hungry, now), task_queue.as_leaver(self.me == Rank::LEADER))
        });
        self.sign(&mut claims);
        node_state.monitor.end_stints(node_state.mapper.is_closed());
        self.has_said_it_leaves = leavers.nodes > 0;
        if !claims.finished.is_empty() {
            node_state.uplink.measure_memory();
        }
        // The answers come first. The last may lead to the seal, after which no usage is recorded.
        let (save, (teams, broken)) = (self.saves.poll_answer(), self.teams.report());
        if let Some((peer, timed_out)) = broken {
            let view_id = self.view.id();
            node_state.uplink.tell_host(ToHost::LinkBroken { view_id, peer, timed_out });
        }
        let errands = self.errands.report();
        let usage = node_state.take_usage(self.runtime.get().map(|it| &*it.node_context));
        let mut report = Report {
            claims,
            seen: self.seen,
            silent: RangeSet::default(),
            unheard: RangeSet::default(),
            save,
            saving: self.saves.is_awaited().into(),
            teams,
            errands,
            listed: self.lister.take_results(),
            fullest,

            evidence,
            stop: node_state.uplink.is_stopping(),
            leavers,
            failure: node_state.uplink.failure(),
            // Taken last, so that the leader never hears of a returned task or a failed step before
            // the failure that caused it.
            health: node_state.monitor.report(self.me),
            usage,
        };
        let delays = &mut report.health.delays;
        for running in delays.most_silent.iter_mut().filter(|it| it.work != Work::Save) {
            running.awaited_file = node_state.files.traffic.awaited_file(running.age);
        }
        delays.is_checking_mount = host.is_checking_mount;
        if host.has_storage_errors {
            delays.erring = u64::from(self.me.0).into();
        }
        report
    }

    /// Says which node makes these `claims`, if the leader may deal whole groups.
    fn sign(&self, claims: &mut Claims) {
        let shape = self.runtime.get().map(|it| &it.plan.shape);
        let Some(shape) = shape.filter(|it| it.may_have_teams()) else { return };
        let groups_of = |tasks: &RangeSet| shape.groups_fed_by(Stage::FIRST, tasks);
        let groups = groups_of(&claims.finished.plus(&claims.inherited));
        claims.askers = Askers::one(self.me, claims.demand);
        claims.holders = Holders::one(self.me, &groups);
        if !groups.is_empty() {
            let tasks = shape.units_of(Stage::FIRST, &groups);
            let spilled = groups_of(&self.node_state.map_output.spilled_among(&tasks));
            claims.holders.full = Holders::one(self.me, &spilled).all;
        }
    }

    /// Carries out or starts each command. Anything that depends on which tasks the node holds is
    /// read at once, since the leader counts on exactly the tasks that it had accepted by these
    /// orders.
    fn obey(&mut self, commands: Vec<Command>) {
        let NodeState { mapper, map_output, .. } = &**self.node_state;
        for command in commands {
            match command {
                Command::Settle { saved, consumed } => {
                    mapper.with_task_queue(|task_queue, _| {
                        map_output.release(&task_queue.handle_saved(&saved))
                    });
                    map_output.release_copies(&consumed);
                    self.runtime.get().inspect(|it| it.receipt_book.forget(&saved));
                }
                Command::List(batches) => {
                    for (_, batch) in batches {
                        self.lister.start(batch, self.node_state.clone(), self.runtime.clone());
                    }
                }
                Command::Listed(_, listings) => self.node_state.items.insert(&listings),
                Command::Release(manifests) => self.node_state.files.own_pieces.forget(&manifests),
                Command::Forget(files) => mapper.with_task_queue(|task_queue, _| {
                    let tasks = map_output.tasks_in(&files);
                    task_queue.handle_lost(&tasks);
                    map_output.release(&tasks);
                }),
                Command::Save(id, slice) => {
                    self.saves.start((self.view.epoch, id), slice, self.site)
                }
                Command::ResumeSave(id) => self.saves.resume(id),
                Command::Health(orders) => self.obey_health(orders),
                Command::Remember(failures) => {
                    for (_, failure) in failures {
                        self.node_state.uplink.tell_host(ToHost::Remember(failure));
                    }
                }
                Command::Errands(orders) => self.errands.obey(orders, self.runtime),
                Command::Teams(orders) => {
                    for order in orders {
                        let has_all = order.ranks.len() == self.view.node_count() as u64;
                        let order_for = |step| order_for(step, has_all, self.site);
                        self.teams.handle_order(order, self.view, order_for);
                    }
                }
            }
        }
    }

    fn obey_health(&mut self, HealthOrders { retries, standing }: HealthOrders) {
        self.node_state.monitor.handle_milestone(standing.milestone);
        if let Some((call, runtime)) = standing.test_write.zip(self.runtime.get()) {
            self.test_writes.handle_call(call, runtime);
        }
        let retries = retries.into_iter().map(|(_, retry)| retry);
        self.node_state.mapper.with_task_queue(|task_queue, _| {
            task_queue.handle_health(self.me.0.into(), retries, &standing);
        });
    }
}

/// A step, with what the node holds for it just now.
fn order_for(step: Step, has_all_ranks: bool, site: &Site) -> Order {
    let NodeState { mapper, map_output, .. } = &*site.node_state;
    let tasks = match &step {
        Step::Survey { unsaved, .. } => mapper.held().within(unsaved),
        _ => RangeSet::default(),
    };
    let unsaved = if tasks.is_empty() { LocalRuns::default() } else { map_output.select(&tasks) };
    let counted = site.counted_in(&tasks);
    Order { step, tasks, unsaved, counted, has_all_ranks }
}

/// Sleeps until the deadline, or for ever if there is none. A deadline that has passed only yields,
/// which is quicker than a timer.
async fn wait_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) if deadline <= Instant::now() => task::yield_now().await,
        Some(deadline) => sleep_until(deadline).await,
        None => pending().await,
    }
}
