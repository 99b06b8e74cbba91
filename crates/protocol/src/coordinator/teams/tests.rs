use std::collections::BTreeSet;

use logstep_api::Plan;
use logstep_collective::view::{Epoch, Host, HostId, Node, Rank, View};
use logstep_store::run::Sketch;

use super::*;
use crate::{
    coordinator::{Effect, Memory, Outcome, Settings, Startup},
    losses::Gaps,
    message::{
        answer::{Shuffled, Survey},
        orders::{Command, Orders},
        report::{Demand, Report},
        team::{Askers, Holders},
    },
    saved::ledger::{Ledger, fixtures::entry_for},
    shape::Shape,
};

const NODES: u32 = 4;

mod saves;
mod several;

/// The leader of a few nodes. Each has one thread, and needs one tick for a task or a step.
struct Cluster {
    coordinator: Coordinator,
    nodes: u32,
    now: Duration,
    next: Report,
    /// The nodes that have run tasks of each group.
    mappers: BTreeMap<u64, BTreeSet<Rank>>,
    /// The groups of the first stage that teams have committed, and those that all nodes have.
    by_teams: RangeSet,
    by_all: RangeSet,
    /// Teams of this node get no answer to their last step.
    stuck: Option<Rank>,
    /// Teams of this node fail in it.
    failing: Option<Rank>,
    /// This node only ever asks for a task to queue, and gives that back.
    hung: Option<Rank>,
    /// The node that has run each task last.
    holders: BTreeMap<u64, Rank>,
    /// Each team so far, with its groups.
    teams: Vec<(RangeSet, RangeSet)>,
    /// A team of fewer nodes finds that its group is too large.
    least_team: u64,
    /// Between losses, as its next revision tells.
    gaps: Option<Gaps>,
}

impl Cluster {
    /// For a job with groups of these `sizes`, in tasks.
    fn new(sizes: &[u64], memory: &mut Memory) -> Self {
        Self::of((0..NODES.into()).map(host).collect(), sizes, memory)
    }

    fn of(hosts: Vec<Host>, sizes: &[u64], memory: &mut Memory) -> Self {
        let groups = (0..sizes.len()).map(|group| sizes[..group].iter().sum()).collect();
        let plan = Plan { groups, stages: 2, ..Plan::new(sizes.iter().sum()) };
        Self::planned(hosts, (&plan, 10_000), memory)
    }

    fn planned(hosts: Vec<Host>, (plan, task_bytes): (&Plan, u64), memory: &mut Memory) -> Self {
        let (view, shape) = (View::new(Epoch(1), hosts), Shape::of(plan));
        let save_every = Duration::from_secs(600).into();
        let settings = Settings { save_every, keep_going: false, task_bytes, group_overhead: 0 };
        let startup = Startup::new(&view, memory, None);
        let coordinator = Coordinator::new(startup, Ledger::new(1, shape.unwrap()), settings);
        let (now, next, mappers, by_teams, by_all, stuck, failing) = Default::default();
        let (nodes, (hung, holders, teams, least_team)) =
            (view.node_count() as u32, Default::default());
        Self {
            coordinator,
            nodes,
            now,
            next,
            mappers,
            by_teams,
            by_all,
            stuck,
            failing,
            hung,
            holders,
            teams,
            least_team,
            gaps: None,
        }
    }

    /// Goes on for long enough to get through the first stage.
    fn run(mut self) -> Self {
        (0..500).for_each(|_| self.tick());
        self
    }

    fn tick(&mut self) {
        self.now += Duration::from_millis(100);
        // The nodes are so full that a wave is always due.
        let mut report = Report { fullest: CROWDED, ..mem::take(&mut self.next) };
        for rank in (0..self.nodes).map(Rank) {
            let ahead = u64::from(self.hung == Some(rank));
            report.claims.askers.add(Askers::one(rank, Demand { now: 1 - ahead, ahead }));
            report.claims.demand.now += 1 - ahead;
            report.claims.demand.ahead += ahead;
        }
        self.coordinator.handle_report(report, self.now);
        let orders = self.coordinator.poll_orders(self.now);
        let mut deals = BTreeMap::from_iter(orders.assignment.deals);
        let mut for_anyone = orders.assignment.now;
        self.next.claims.returned = deals.values().map(|it| &it.ahead).collect();
        self.next.claims.returned.add(&orders.assignment.ahead);
        for rank in (0..self.nodes).map(Rank) {
            if self.hung == Some(rank) {
                continue;
            }
            let own = deals.remove(&rank).map(|it| it.now).filter(|it| !it.is_empty());
            self.map(rank, &own.unwrap_or_else(|| for_anyone.take(1)));
        }
        assert!(for_anyone.is_empty(), "more was dealt than was asked for");
        orders.commands.into_iter().for_each(|command| self.obey(command));
        if let Some(Effect::Commit { changes, .. }) = self.coordinator.poll_effect() {
            self.commit(&changes);
        }
    }

    fn map(&mut self, rank: Rank, tasks: &RangeSet) {
        let groups = self.coordinator.ledger.shape().groups_fed_by(Stage::FIRST, tasks);
        groups.iter().for_each(|group| _ = self.mappers.entry(group).or_default().insert(rank));
        self.holders.extend(tasks.iter().map(|task| (task, rank)));
        self.next.claims.finished.add(tasks);
        self.next.claims.holders.add(Holders::one(rank, &groups));
    }

    fn obey(&mut self, command: Command) {
        if let Command::Teams(orders) = command {
            orders.into_iter().for_each(|it| self.obey_in_team(it))
        }
    }

    fn obey_in_team(&mut self, TeamOrder { team, ranks, company, step }: TeamOrder) {
        let Some(TeamStep { serial, step }) = step else { return };
        if company == Company::Alone {
            let teams = &self.coordinator.teams;
            let is_alone = teams.at_work.len() == 1 && teams.ready.is_empty();
            assert!(
                is_alone && teams.committing.1.is_empty(),
                "all nodes take a step beside a team"
            );
            let answers = answer(&step).map(|sum| Answers { nodes: self.nodes, sum });
            return self.next.teams.answers.extend(answers.map(|it| ((team, serial), it)));
        }
        if let Step::Survey { unsaved, .. } = &step {
            let is_within = |task| ranks.contains(self.holders[&task].0.into());
            assert!(unsaved.iter().all(is_within), "a team has reduced it without that task");
            let groups = self.coordinator.ledger.shape().groups_fed_by(Stage::FIRST, unsaved);
            self.teams.push((ranks.clone(), groups));
        }
        for rank in ranks.iter().map(|it| Rank(it as u32)) {
            let answer = match &step {
                Step::Reduce { .. } if self.stuck == Some(rank) => None,
                Step::Reduce { .. } if self.failing == Some(rank) => {
                    Some(Answer::Failed("no".into()))
                }
                Step::Survey { unsaved, keys, .. } => {
                    let own = unsaved.iter().filter(|task| self.holders[task] == rank);
                    let tasks = RangeSet::from_iter(own.map(|task| task..task + 1)).into();
                    let heavy = (0..8).map(|key| ([&keys.from[..], &[key]].concat(), 1 << 20));
                    let sketch = heavy.filter(|_| ranks.len() < self.least_team).collect();
                    Some(Answer::Surveyed(Survey {
                        tasks,
                        sketch,
                        room: 1 << 20,
                        ..<_>::default()
                    }))
                }
                _ => answer(&step),
            };
            self.next.teams.add(report_of(team, serial, answer), 0);
        }
    }

    fn commit(&mut self, changes: &[Change]) {
        let mut ledger = self.coordinator.ledger.clone();
        for change in changes {
            let Change::Reduced(wave) = change else { panic!("{change:?}") };
            assert!(!ledger.reduced(wave.stage).meets(&wave.groups), "a group is reduced twice");
            ledger.apply(entry_for(change));
            (if change.is_of_teams() { &mut self.by_teams } else { &mut self.by_all })
                .add(&wave.groups);
        }
        self.coordinator.handle_outcome(Outcome::Committed(Box::new(ledger)));
    }

    /// Revises the view to these `hosts`. The next report is lost.
    fn revise<const N: usize>(&mut self, hosts: [u64; N], memory: &mut Memory) {
        let view = View::new(Epoch(1), hosts.map(host).into());
        let ranks = self.coordinator.members.renumbering(&Members::of(&view));
        self.holders.retain(|_, rank| ranks.of(*rank).map(|new| *rank = new).is_some());
        let view =
            View { revisions: self.coordinator.members.view_id().0, is_revision: true, ..view };
        self.coordinator.handle_revision((&view, self.gaps), (memory, self.now), self.now);
        self.next = Report::default();
    }

    /// The orders that answer a report in which every node asks for a task, though some are `unheard`.
    fn orders(&mut self, unheard: RangeSet) -> Orders {
        let mut report = Report { unheard, ..Report::default() };
        report.claims.demand.now = self.nodes.into();
        (0..self.nodes).for_each(|rank| {
            report.claims.askers.add(Askers::one(Rank(rank), Demand { now: 1, ahead: 0 }))
        });
        self.coordinator.handle_report(report, self.now);
        self.coordinator.poll_orders(self.now)
    }

    fn homes_on(&self, rank: Rank) -> RangeSet {
        let own = self.mappers.iter().filter(|(_, ranks)| **ranks == [rank].into());
        own.map(|(&group, _)| group..group + 1).collect()
    }
}

fn host(id: u64) -> Host {
    Host {
        id: HostId(id),
        address: ([10, 0, 0, id as u8], 1).into(),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 1 << 20,
        nodes: vec![Node { serial: 0, port: 2 }],
    }
}

fn report_of(team: TeamId, serial: u32, answer: Option<Answer>) -> TeamReport {
    let answers = answer.map(|it| ((team, serial), Answers::one(it)));
    TeamReport { answers: answers.into_iter().collect(), broken: Vec::new() }
}

/// The last stage gets none, which ends the test.
fn answer(step: &Step) -> Option<Answer> {
    Some(match step {
        Step::Survey { stage: Stage::FIRST, unsaved, .. } => Answer::Surveyed(Survey {
            tasks: unsaved.clone().into(),
            room: 1 << 20,
            ..Survey::default()
        }),
        Step::Sample(_, resolution) => Answer::Sampled(Sketch::default(), *resolution),
        Step::Shuffle { .. } => Answer::Shuffled(Shuffled::default()),
        Step::Reduce { .. } => {
            let (saved_runs, fragments, parts, has_more) = Default::default();
            Answer::Reduced { saved_runs, fragments, parts, has_more }
        }
        _ => return None,
    })
}

fn run(sizes: &[u64]) -> Cluster {
    Cluster::new(sizes, &mut Memory::default()).run()
}

#[test]
fn each_of_many_small_groups_is_mapped_and_reduced_by_one_node() {
    let cluster = run(&[10; 40]);
    assert!(cluster.mappers.values().all(|ranks| ranks.len() == 1));
    assert_eq!((cluster.by_teams, cluster.by_all), ((0..40).into(), RangeSet::default()));
}

#[test]
fn a_lone_group_and_each_of_a_few_have_all_nodes() {
    for sizes in [&[40][..], &[40; 3]] {
        let cluster = run(sizes);
        assert!(cluster.mappers.values().all(|ranks| ranks.len() == NODES as usize));
        assert_eq!(cluster.by_all.len(), sizes.len() as u64);
    }
}

#[test]
fn so_has_a_group_that_needs_most_nodes_and_the_others_stay_at_home() {
    let mut sizes = [10; 100];
    sizes[48] = 100;
    let cluster = run(&sizes);
    assert_eq!(cluster.mappers[&48].len(), NODES as usize);
    assert!(cluster.by_all.contains(48) && cluster.by_teams.len() >= 90, "{:?}", cluster.by_all);
    assert_eq!(cluster.by_all.plus(&cluster.by_teams), (0..100).into());
}

#[test]
fn idle_nodes_share_the_last_group() {
    let cluster = run(&[10; 41]);
    assert_eq!(cluster.mappers[&40].len(), NODES as usize);
    assert!(cluster.by_all.contains(40));
}

#[test]
fn a_team_that_never_answers_delays_only_the_groups_of_its_node() {
    let cluster = Cluster::new(&[10; 40], &mut Memory::default());
    let cluster = Cluster { stuck: Some(Rank(2)), ..cluster }.run();
    assert_eq!(cluster.by_teams, RangeSet::from(0..40).minus(&cluster.homes_on(Rank(2))));
    assert_eq!(cluster.by_teams.len(), 30);
}

#[test]
fn the_groups_of_a_team_that_fails_are_left_to_all_nodes() {
    let cluster = Cluster::new(&[10; 40], &mut Memory::default());
    let cluster = Cluster { failing: Some(Rank(2)), ..cluster }.run();
    assert!(cluster.by_all.covers(&cluster.homes_on(Rank(2))) && !cluster.by_teams.is_empty());
    assert_eq!(cluster.by_all.plus(&cluster.by_teams), (0..40).into());
}

/// Only there can the leader tell a key that takes its host down from a host that is lost by chance.
#[test]
fn so_is_a_group_under_whose_team_three_epochs_have_ended() {
    let mut memory = Memory::default();
    for _ in 0..CUT_OFFS {
        let cluster = Cluster::new(&[10; 40], &mut memory);
        let cluster = Cluster { stuck: Some(Rank(3)), ..cluster }.run();
        assert_eq!(cluster.mappers[&0], [Rank(3)].into());
        cluster.coordinator.retire(&mut memory, cluster.now);
    }
    assert!(Cluster::new(&[10; 40], &mut memory).run().by_all.contains(0), "it has a team again");
}

#[test]
fn a_group_of_which_another_node_has_a_task_gets_a_team_with_that_node() {
    let mut cluster = Cluster::new(&[10; 40], &mut Memory::default());
    cluster.tick();
    cluster.tick();
    // The leader hears of it in a report that has nothing of the group's home.
    cluster.next.claims.holders.all.remove(&0);
    cluster.map(Rank(0), &9.into());
    let cluster = cluster.run();
    assert!(cluster.by_teams.contains(0));
    assert!(cluster.teams.contains(&(RangeSet::from(0).plus(&3.into()), 0.into())));
}

/// It may have queued that behind a task that hangs.
#[test]
fn a_task_that_its_home_keeps_giving_back_is_run_elsewhere() {
    let mut cluster = Cluster::new(&[10; 40], &mut Memory::default());
    cluster.tick();
    let task = cluster.next.claims.finished.take(1);
    cluster.holders.remove(&0);
    (cluster.next.claims.returned, cluster.hung) = (task, Some(Rank(3)));
    let cluster = cluster.run();
    assert_eq!(cluster.by_all.plus(&cluster.by_teams), (0..40).into());
}

/// All is saved but the groups of one node, which has a team that is reducing the first of them.
fn stuck_on(rank: Rank, memory: &mut Memory) -> Cluster {
    Cluster { stuck: Some(rank), ..Cluster::new(&[10; 40], memory) }.run()
}

fn team_steps(orders: &Orders) -> Vec<(RangeSet, TeamId, TeamStep)> {
    let of_teams =
        |it: &Command| if let Command::Teams(orders) = it { orders.clone() } else { Vec::new() };
    let orders = orders.commands.iter().flat_map(of_teams);
    orders.filter_map(|it| Some((it.ranks, it.team, it.step?))).collect()
}

fn dealt(Orders { assignment, .. }: &Orders) -> RangeSet {
    assignment.deals.iter().map(|(_, it)| &it.now).chain([&assignment.now]).collect()
}

#[test]
fn a_team_outlives_another_host_and_is_told_its_step_again_at_its_new_rank() {
    let memory = &mut Memory::default();
    let mut cluster = stuck_on(Rank(2), memory);
    let groups = cluster.coordinator.teams.groups();
    cluster.revise([0, 2, 3, 4], memory);
    // The newcomer's silence must not hold it up.
    let steps = team_steps(&cluster.orders(3.into()));
    let [(ranks, team, TeamStep { serial, step: step @ Step::Reduce { .. } })] = &steps[..] else {
        panic!("its step is not repeated: {steps:?}");
    };
    assert_eq!(*ranks, 1.into());
    cluster.next.teams = report_of(*team, *serial, answer(step));
    cluster.next.unheard = 3.into();
    cluster.tick();
    assert!(cluster.by_teams.covers(&groups));
}

#[test]
fn no_task_is_dealt_again_while_a_node_that_may_have_it_is_unheard() {
    let memory = &mut Memory::default();
    let mut cluster = stuck_on(Rank(2), memory);
    cluster.revise([0, 1, 3, 4], memory);
    assert!(dealt(&cluster.orders(2.into())).is_empty(), "a task is dealt too soon");
    assert!(
        !dealt(&cluster.orders(RangeSet::default())).is_empty(),
        "the lost tasks are forgotten"
    );
}

/// Its node may get the order before its tasks are accepted again, and the audit would then fail the job.
#[test]
fn a_survey_of_unsaved_tasks_is_not_repeated() {
    let memory = &mut Memory::default();
    let mut cluster = Cluster::new(&[10; 40], memory);
    while cluster.coordinator.teams.is_empty() {
        cluster.tick();
    }
    cluster.revise([0, 1, 2, 4], memory);
    assert!(team_steps(&cluster.orders(1.into())).is_empty(), "a survey is repeated");
}

#[test]
fn a_group_that_three_hosts_have_been_lost_with_is_left_to_all_nodes_within_one_epoch() {
    let memory = &mut Memory::default();
    let mut cluster = stuck_on(Rank(3), memory);
    for newcomer in (4..).take(CUT_OFFS as usize) {
        let (_, team) = cluster.coordinator.teams.at_work.first_key_value().unwrap();
        assert!(team.wave.groups().contains(0));
        let mut hosts =
            Vec::from_iter(cluster.coordinator.members.hosts().iter().map(|it| it.id.0));
        hosts[team.ranks.first().unwrap() as usize] = newcomer;
        cluster.revise::<4>(hosts.try_into().unwrap(), memory);
        cluster.stuck = None;
        cluster.tick();
        let group = 0.into();
        let home = cluster.coordinator.map.scheduler.homes.among(&group).next();
        cluster.stuck = home.and_then(|(_, ranks)| Some(Rank(ranks.first()? as u32)));
        cluster = cluster.run();
    }
    let is_given_up = cluster.coordinator.teams.left_to_all().contains(0);
    assert!(is_given_up && cluster.by_all.contains(0), "it has a team again");
}
