//! A node's part in one epoch: tick after tick, a report up the tree and orders down.

use std::{collections::BTreeMap, mem, rc::Rc, time::Duration};

use logstep_api::Stage;
use logstep_collective::{router::Router, tree::Place, view::Rank};
use logstep_engine::state::files;
use logstep_protocol::{
    aggregator::Aggregator,
    budget::Budget,
    message::{
        orders::{Command, Orders, WriteId},
        report::{Answer, Report},
    },
};
use logstep_store::ranges::RangeSet;

use super::{
    Actor, Node, Plant,
    leader::Leader,
    map_output, size,
    steps::{self, Wave},
    wires::{Message, Wires},
};

/// A node this full, in percent, takes no task while a wave is about to free some memory.
const FULL: u8 = 60;

/// What a new epoch drops.
pub(super) struct Member {
    pub wires: Rc<Wires>,
    pub me: Rank,
    pub leader: Option<Box<Leader>>,
    pub router: Router,
    pub wave: Wave,
    pub step: Awaited,
    /// After a link has failed, the node only waits for the next epoch.
    pub is_broken: bool,
    save: Awaited,
    place: Place,
    reports: BTreeMap<Rank, Report>,
    aggregator: Aggregator,
    /// Its own claim, while it waits for orders.
    claimed: Option<RangeSet>,
    due: Duration,
}

/// One kind of command, of which one at a time is under way.
#[derive(Default)]
pub(super) enum Awaited {
    #[default]
    Nothing,
    UnderWay,
    Answered(Box<Answer>),
}

impl Member {
    pub fn new(wires: Rc<Wires>, me: Rank) -> Self {
        let place = Place::of(me, wires.nodes());
        Self {
            me,
            leader: None,
            router: Router::new(wires.topology.clone(), me),
            wave: Wave::default(),
            step: Awaited::Nothing,
            is_broken: false,
            save: Awaited::Nothing,
            aggregator: Aggregator::new(me, &place.children),
            place,
            reports: BTreeMap::new(),
            claimed: None,
            due: Duration::ZERO,
            wires,
        }
    }
}

impl Actor<'_> {
    pub fn begin_epoch(&mut self) {
        self.node().task_queue.handle_epoch();
        let Node { traffic, member, .. } = self.node();
        traffic.peers.clear();
        let links = member.wires.topology.neighbours(member.me).len();
        traffic.most_links = traffic.most_links.max(links);
        if member.me == Rank::LEADER {
            traffic.has_led = true;
            self.catch_up();
        }
        self.read_mail();
    }

    pub fn read_mail(&mut self) {
        let Member { wires, me, is_broken: false, .. } = self.member() else { return };
        for (from, message) in wires.take_mail(*me) {
            self.node().traffic.count_bytes(&message);
            match message {
                Message::Report(report) => _ = self.member().reports.insert(from, *report),
                Message::Orders(orders) => self.pass_on(*orders),
                Message::Frame(frame) => self.handle_frame(from, &frame),
            }
        }
        self.tick();
    }

    /// Reports, if it is time to or if nothing more can happen before the next orders.
    pub fn tick(&mut self) {
        let (now, node) = (self.world.now(), self.node());
        let member = &node.member;
        let commands = [&member.step, &member.save];
        let at_work = commands.iter().any(|command| matches!(command, Awaited::UnderWay))
            || member.leader.as_ref().is_some_and(|leader| leader.is_waiting());
        let answered = commands.iter().any(|command| matches!(command, Awaited::Answered(_)));
        let is_time = now >= member.due || !at_work && (answered || node.task_queue.is_idle());
        let is_ready = member.claimed.is_none()
            && member.reports.len() == member.place.children.len()
            && (member.me != Rank::LEADER || member.leader.is_some());
        if !is_time || !is_ready || member.is_broken {
            return;
        }
        node.traffic.ticks += 1;
        let own = self.report();
        let held = self.task_sets() + size(&(&own, &self.member().reports));
        self.node().traffic.count_held(held);
        let member = self.member();
        member.claimed = Some(own.claims.finished.clone());
        let report = member.aggregator.combine(own, mem::take(&mut member.reports).into_values());
        match member.place.parent {
            Some(parent) => self.send(parent, Message::Report(Box::new(report))),
            None => {
                let orders = self.decide(report);
                self.pass_on(orders);
            }
        }
    }

    pub fn budget(&self) -> Budget {
        Budget::new(self.world.setup.memory_bytes, self.world.setup.threads)
    }

    fn report(&mut self) -> Report {
        let (now, budget, node) = (self.world.now(), self.budget(), self.node());
        let fullest = (node.map_output.bytes() * 100 / budget.map_output as u64).min(100) as u8;
        let hungry = !(fullest >= FULL && node.task_queue.pace().relief_due);
        Report {
            claims: node.task_queue.poll_claims(node.member.me, hungry, now),
            save: node.member.save.take(),
            step: node.member.step.take(),
            fullest,
            stop: node.stop,
            failure: node.failure.clone(),
            ..Report::default()
        }
    }

    /// The size of the sets of tasks that it keeps, for itself and for the nodes below it.
    fn task_sets(&mut self) -> usize {
        let Node { task_queue, member, .. } = self.node();
        size(task_queue.held()) + member.aggregator.sets().map(size).sum::<usize>()
    }

    fn pass_on(&mut self, orders: Orders) {
        let (keeps, node) = (self.task_sets(), self.node());
        let stage = node.member.wave.scope.as_ref().map_or(Stage::FIRST, |scope| scope.stage);
        node.traffic.count_orders(&orders, stage, keeps);
        let (now, pause, member) = (self.world.now(), orders.assignment.pace.pause, self.member());
        member.due = now + pause;
        let claimed = member.claimed.take().expect("orders answer a report");
        let (children, mut shares) =
            (member.place.children.clone(), member.aggregator.split(orders).into_iter());
        let mut own = shares.next().unwrap_or_default();
        if self.world.nodes.plant == Some(Plant::AcceptedTwice) {
            own.assignment.accepted = claimed;
        }
        self.obey(own);
        for (child, orders) in children.into_iter().zip(shares) {
            self.send(Rank(child.start), Message::Orders(Box::new(orders)));
        }
        self.after(pause, |node| node.tick());
    }

    fn obey(&mut self, orders: Orders) {
        let now = self.world.now();
        let rejected = self.node().task_queue.handle_assignment(&orders.assignment, now);
        self.release(&rejected);
        if !rejected.is_empty() {
            self.world.nodes.mark("claims rejected");
        }
        for command in orders.commands {
            match command {
                Command::Settle { saved, .. } => {
                    let released = self.node().task_queue.handle_saved(&saved);
                    self.release(&released);
                }
                Command::Forget(files) => {
                    let lost = self.node().map_output.tasks_in(&files);
                    self.node().task_queue.handle_lost(&lost);
                    self.release(&lost);
                    if !lost.is_empty() {
                        self.world.nodes.mark("unsaved tasks lost to damage");
                    }
                }
                Command::Save(write_id) => self.save(write_id),
                Command::Count(_) => {}
                Command::Step(step) => self.take_step(step),
            }
        }
        self.employ_workers();
    }

    fn release(&mut self, tasks: &RangeSet) {
        self.node().map_output.release(tasks);
        self.delete_unused_spills();
    }

    fn save(&mut self, write_id: WriteId) {
        let (epoch, mount, node) = (self.epoch(), self.mount(), self.node());
        let tasks = node.task_queue.held().clone();
        let pack = files::pack_name(epoch, write_id, node.id.host);
        let saving = map_output::save(node.map_output.select(&tasks), pack, node.id, mount);
        node.member.save = Awaited::UnderWay;
        let saving = self.slowly(saving);
        self.spawn_in_epoch(saving, |node, saved| {
            let answer = saved.map(|saved_runs| Answer { saved_runs, ..Answer::using(tasks) });
            node.member().save = Awaited::Answered(Box::new(answer.unwrap_or_else(steps::failed)));
        });
    }
}

impl Awaited {
    fn take(&mut self) -> Answer {
        match mem::take(self) {
            Self::Answered(answer) => return *answer,
            unanswered => *self = unanswered,
        }
        Answer::default()
    }
}
