mod ranges;

use std::{ops::Range, time::UNIX_EPOCH};

use logstep_api::{Counters, Plan, Source};
use logstep_collective::{
    router::Audit,
    view::{Epoch, Host, HostId, Node, NodeId, Rank, View, ViewId},
};

use logstep_store::run::{Extent, Resolution, Sketch};

use super::*;
use crate::{
    file_names::{Own, own_name},
    message::{
        answer::{
            Answer, Answers, Arrival, Damage, Opinions, SaveAnswers, Shuffled, Survey, UsedTasks,
        },
        errand::{Dealt, Errand, ErrandReport},
        health::{Attempt, Cause, HealthReport, Milestone, Origin, Work},
        orders::{AssemblyOp, Parcel, Supply},
        report::{Claims, Demand},
        team::{TeamId, TeamReport},
    },
    saved::{
        files::{Content, SavedRuns},
        ledger::fixtures::{self, entry_for, saved_runs, shape},
        listing::{BatchResult, Listing, Totals},
    },
    shape::{Shape, reserved_for},
};

const SAVE_EVERY: Duration = Duration::from_secs(60);

/// The coordinator of one small node, whose reports a test writes by hand.
struct Bench {
    coordinator: Coordinator,
    now: Duration,
    last_save: WriteId,
    /// The team and the serial number of the last step.
    last_step: (TeamId, u32),
}

impl Bench {
    fn new(stages: u8) -> Self {
        Self::with_hosts(stages, 1)
    }

    fn with_hosts(stages: u8, hosts: u8) -> Self {
        Self::of(shape(stages), hosts)
    }

    fn of(shape: Shape, hosts: u8) -> Self {
        let view = view_of(hosts);
        let settings = Settings {
            save_every: SAVE_EVERY.into(),
            keep_going: false,
            task_bytes: 0,
            group_overhead: 0,
        };
        let startup = Startup::new(&view, &mut Memory::default(), None);
        let coordinator = Coordinator::new(startup, Ledger::new(1, shape), settings);
        Self {
            coordinator,
            now: Duration::ZERO,
            last_save: WriteId::default(),
            last_step: <_>::default(),
        }
    }

    /// A job of one stage, whose committer is making the output's folder. A save is still under way.
    fn with_its_output_begun() -> Self {
        let mut bench = Self::new(1);
        bench.finish(0..30);
        bench.await_save();
        bench.answer_step(surveyed(Sketch::default()));
        bench.finish_wave();
        assert!(matches!(bench.commit(), Some(Change::Reduced(_))));
        bench.tick(Report::default());
        assert!(matches!(bench.effect(), Some(Effect::PrepareOutput { .. })));
        bench
    }

    fn tick(&mut self, report: Report) -> Orders {
        let report = Report { seen: self.coordinator.next.sequence - 1, ..report };
        let orders = self.tick_as_it_is(report);
        for command in &orders.commands {
            if let Command::Save(write_id, _) = command {
                self.last_save = *write_id;
            }
        }
        orders
    }

    fn tick_as_it_is(&mut self, report: Report) -> Orders {
        self.coordinator.handle_report(report, self.now);
        let orders = self.coordinator.poll_orders(self.now);
        for command in &orders.commands {
            let Command::Teams(orders) = command else { continue };
            let steps = orders.iter().filter_map(|it| Some((it.team, it.step.as_ref()?.serial)));
            self.last_step = steps.last().unwrap_or(self.last_step);
        }
        orders
    }

    fn claim(&mut self, claims: Claims) -> Orders {
        self.tick(Report { claims, ..Report::default() })
    }

    fn finish(&mut self, tasks: Range<u64>) -> Orders {
        self.claim(Claims { finished: tasks.into(), ..Claims::default() })
    }

    /// Has all nodes give this answer between them.
    fn answer_step(&mut self, sum: Answer) -> Orders {
        let answers = Answers { nodes: self.coordinator.members.nodes(), sum };
        let teams = TeamReport { answers: [(self.last_step, answers)].into(), broken: Vec::new() };
        self.tick(Report { teams, ..Report::default() })
    }

    /// Answers a wave's steps after its survey, and in the last stage its errands.
    fn finish_wave(&mut self) {
        let reduced = || {
            let (saved_runs, fragments, parts, has_more) = Default::default();
            Answer::Reduced { saved_runs, fragments, parts, has_more }
        };
        self.answer_step(sampled());
        let mut dealt = errands_in(self.answer_step(Answer::Shuffled(Shuffled::default())));
        if dealt.is_empty() {
            self.answer_step(reduced());
        }
        while !dealt.is_empty() {
            let answers = dealt.iter().map(|(_, it)| (it.ticket, reduced())).collect();
            let errands = ErrandReport { answers, ..ErrandReport::default() };
            dealt = errands_in(self.tick(Report { errands, ..Report::default() }));
        }
    }

    fn effect(&mut self) -> Option<Effect> {
        self.coordinator.poll_effect()
    }

    fn answer_save(&mut self, file: &str, tasks: Range<u64>) -> Orders {
        let save = saved(self.last_save, saved_runs(file, tasks.clone()), tasks);
        self.tick(Report { save, ..Report::default() })
    }

    fn await_save(&mut self) {
        self.now += SAVE_EVERY;
        assert!(orders_a_save(&self.tick(Report::default())));
    }

    /// Makes the next record durable, if there is one. Gives its changes, and the job's counters.
    fn record(&mut self) -> Option<(Vec<Change>, Counters)> {
        let Effect::Commit { changes, counters, .. } = self.effect()? else { return None };
        self.confirm(&changes);
        Some((changes, counters))
    }

    /// The same for a record that has one change.
    fn commit(&mut self) -> Option<Change> {
        let (changes, _) = self.record()?;
        let [only] = changes.try_into().unwrap();
        Some(only)
    }

    /// Tells the coordinator that some changes are durable.
    fn confirm(&mut self, changes: &[Change]) {
        let mut ledger = self.coordinator.ledger.clone();
        changes.iter().for_each(|change| drop(ledger.apply(entry_for(change))));
        self.coordinator.handle_outcome(Outcome::Committed(Box::new(ledger)));
    }

    fn failure(&mut self) -> String {
        match self.coordinator.poll_effect() {
            Some(Effect::Halt(
                Halt::Failed(why) | Halt::BadReducer(why) | Halt::BadTasks { cause: why, .. },
            )) => why,
            other => panic!("{other:?}"),
        }
    }
}

/// So many hosts, of one small node each.
fn view_of(hosts: u8) -> View {
    let host = |number: u8| Host {
        id: HostId(number.into()),
        address: ([127, 0, 0, number], 1).into(),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 1 << 20,
        nodes: vec![Node { serial: 0, port: 2 }],
    };
    View::new(Epoch(1), (1..=hosts).map(host).collect())
}

fn errands_in(orders: Orders) -> Vec<(Rank, Dealt)> {
    let dealt = |command| if let Command::Errands(it) = command { it.dealt } else { Vec::new() };
    orders.commands.into_iter().flat_map(dealt).collect()
}

fn orders_a_save(orders: &Orders) -> bool {
    orders.commands.iter().any(|command| matches!(command, Command::Save(..)))
}

fn asking(now: u64) -> Claims {
    Claims { demand: Demand { now, ahead: 0 }, ..Claims::default() }
}

fn missing(file: &str) -> Damage {
    let flaw = logstep_store::run::Flaw::Missing;
    Damage { file: file.into(), folder: "runs".into(), flaw, seen_by: HostId(1) }
}

fn error(host: u64, work: Work) -> Failure {
    let milestone = Milestone::default();
    Failure {
        attempt: Attempt::new(0, work, milestone),
        node: NodeId { host: HostId(host), serial: 0 },
        host_name: format!("n{host}"),
        view_id: ViewId(1),
        cause: Cause::Error,
        message: "it failed".into(),
        origin: Origin::Unknown,
        has_worked: true,
        has_recovered: false,
        was_solitary: false,
        age: Duration::from_secs(1),
    }
}

fn surveyed(sketch: Sketch) -> Answer {
    let tasks = RangeSet::from(0..30).into();
    Answer::Surveyed(Survey { tasks, sketch, room: 100_000, ..Survey::default() })
}

fn sampled() -> Answer {
    Answer::Sampled(Sketch::default(), Resolution { stride: 1, max_bytes: 1000 })
}

fn saved(id: WriteId, runs: SavedRuns, tasks: Range<u64>) -> Option<SaveAnswers> {
    Some(SaveAnswers {
        id,
        nodes: 1,
        has_more: false,
        saved: Ok((RangeSet::from(tasks).into(), runs)),
    })
}

#[test]
fn a_task_is_accepted_once() {
    let mut bench = Bench::new(1);
    assert_eq!(bench.finish(0..5).assignment.accepted, (0..5).into());
    assert_eq!(bench.finish(3..8).assignment.accepted, (5..8).into());
}

#[test]
fn what_survivors_have_finished_or_are_running_is_not_dealt_again() {
    let claims = Claims { finished: (0..5).into(), inherited: (5..7).into(), ..asking(100) };
    assert_eq!(Bench::new(1).claim(claims).assignment.now, (7..30).into());
}

#[test]
fn an_overdue_task_is_dealt_once_more_when_threads_idle_and_the_loser_is_told() {
    let mut bench = Bench::new(1);
    let overdue = || Claims { overdue: 0.into(), ..asking(1) };
    assert_eq!(bench.claim(asking(29)).assignment.now, (0..29).into());
    assert_eq!(bench.claim(overdue()).assignment.now, 29.into());
    assert_eq!(bench.claim(overdue()).assignment.now, 0.into());
    assert!(bench.claim(overdue()).assignment.now.is_empty());
    assert_eq!(bench.finish(0..2).assignment.decided, 0.into());
}

#[test]
fn a_retry_that_is_given_back_goes_to_another_host_even_if_it_failed_there() {
    let mut bench = Bench::with_hosts(1, 2);
    bench.claim(asking(1));
    let failure = error(1, Work::Map(0.into()));
    let mut give_back = |failures| {
        let claims = Claims { returned: 0.into(), ..Claims::default() };
        let health = HealthReport { failures, ..HealthReport::default() };
        let orders = bench.tick(Report { claims, health, ..Report::default() });
        orders.commands.into_iter().find_map(|command| match command {
            Command::Health(orders) => Some(orders.retries.first()?.0),
            _ => None,
        })
    };
    assert_eq!(give_back(vec![failure]), Some(Rank(1)));
    assert_eq!(give_back(Vec::new()), Some(Rank(0)));
}

#[test]
fn a_save_is_announced_only_once_it_is_durable() {
    let mut bench = Bench::new(1);
    bench.finish(0..5);
    bench.await_save();
    bench.answer_save("pack", 0..5);
    let Some(Effect::Commit { changes, .. }) = bench.effect() else { panic!() };
    assert!(bench.tick(Report::default()).commands.is_empty());
    assert_eq!(bench.coordinator.progress().saved_tasks, 0);
    bench.confirm(&changes);
    assert_eq!(bench.coordinator.progress().saved_tasks, 5);
}

#[test]
fn a_saved_task_is_neither_dealt_nor_accepted_again() {
    let mut bench = Bench::new(1);
    bench.finish(0..5);
    bench.await_save();
    bench.answer_save("pack", 0..5);
    bench.commit();
    let saved = RangeSet::from(0..5);
    let (finished, returned, overdue) = (saved.clone(), saved.clone(), saved.clone());
    let assignment = bench.claim(Claims { finished, returned, overdue, ..asking(100) }).assignment;
    assert_eq!((assignment.now, assignment.accepted), ((5..30).into(), RangeSet::default()));
}

#[test]
fn time_spent_unsaved_in_earlier_epochs_counts_towards_a_save() {
    let mut bench = Bench::new(1);
    let claims = Claims { finished: (0..5).into(), waited: SAVE_EVERY / 2, ..Claims::default() };
    assert!(!orders_a_save(&bench.claim(claims)));
    bench.now += SAVE_EVERY / 2;
    assert!(orders_a_save(&bench.tick(Report::default())));
}

#[test]
fn full_nodes_wait_for_a_wave_even_if_all_its_groups_are_saved() {
    let mut bench = Bench::new(2);
    let (tasks, saved_runs) = (RangeSet::from(0..10), saved_runs("pack", 0..10));
    let saved = Change::Mapped {
        write_id: WriteId(9),
        tasks,
        saved_runs,
        left_out: <_>::default(),
        intake: <_>::default(),
        counted: <_>::default(),
    };
    bench.coordinator.commits.push(saved);
    bench.commit();
    bench.now += SAVE_EVERY;
    let orders = bench.tick(Report::default());
    assert!(orders.commands.iter().any(|it| matches!(it, Command::Teams(_))));
    assert!(orders.assignment.pace.relief_due && !bench.coordinator.is_relief_due());
}

#[test]
fn a_save_of_other_tasks_than_were_accepted_halts_the_job() {
    let mut bench = Bench::new(1);
    bench.finish(0..5);
    bench.await_save();
    bench.answer_save("pack", 0..4);
    assert!(bench.failure().contains("the tasks of a save"));
}

#[test]
fn a_shuffle_that_lost_a_block_halts_the_job() {
    let mut bench = Bench::new(1);
    bench.finish(0..30);
    bench.answer_step(surveyed(Sketch::default()));
    bench.answer_step(sampled());
    let sent = Audit { blocks: 1, bytes: 1, checksum: 1 };
    bench.answer_step(Answer::Shuffled(Shuffled { sent, ..Shuffled::default() }));
    assert!(bench.failure().contains("a shuffle"));
}

#[test]
fn a_stop_whose_save_fails_saves_again_in_a_new_epoch_unless_it_fails_on_every_host() {
    for failing in [1, 2] {
        let mut bench = Bench::with_hosts(1, 2);
        bench.finish(0..5);
        assert!(orders_a_save(&bench.tick(Report { stop: true, ..Report::default() })));
        let failures = (1..=failing).map(|host| error(host, Work::Save)).collect();
        let health = HealthReport { failures, ..HealthReport::default() };
        let save = Some(SaveAnswers {
            id: bench.last_save,
            nodes: 2,
            has_more: false,
            saved: Err("broke".into()),
        });
        assert!(!orders_a_save(&bench.tick(Report { save, health, ..Report::default() })));
        if failing == 2 {
            assert_eq!(bench.failure(), "broke");
        } else {
            assert!(bench.coordinator.poll_effect().is_none(), "the launch has ended");
            assert!(bench.coordinator.poll_renewal(SAVE_EVERY).is_some());
        }
    }
}

#[test]
fn a_stop_saves_what_is_finished_and_then_halts() {
    let mut bench = Bench::new(1);
    bench.finish(0..5);
    let orders = bench.tick(Report { stop: true, claims: asking(1), ..Report::default() });
    assert!(orders_a_save(&orders) && orders.assignment.now.is_empty());
    assert_eq!(orders.assignment.pace.supply, Supply::Closed);
    bench.answer_save("pack", 0..5);
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })));
    bench.tick(Report::default());
    assert!(matches!(bench.coordinator.poll_effect(), Some(Effect::Halt(Halt::Stopped))));
}

#[test]
fn part_of_a_group_is_committed_only_after_the_tasks_that_it_read() {
    let mut bench = Bench::new(1);
    bench.finish(0..30);
    let sketch = (0..100u8).map(|key| ([key], 10_000)).collect();
    assert!(orders_a_save(&bench.answer_step(surveyed(sketch))));
    bench.finish_wave();
    assert_eq!(bench.commit(), None);
    bench.answer_save("pack", 0..30);
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })));
    bench.tick(Report::default());
    assert!(matches!(bench.commit(), Some(Change::Reduced(wave)) if wave.until.is_some()));
}

/// Committed, it would put the old attempts in the place of new ones that a wave may have read.
#[test]
fn a_save_that_was_under_way_when_damage_was_found_is_not_committed() {
    let mut bench = Bench::new(1);
    bench.finish(0..30);
    bench.await_save();
    bench.answer_step(Answer::Damaged(vec![missing("spill")]));
    assert!(matches!(bench.commit(), Some(Change::Discarded(_))));
    assert_eq!(
        bench.claim(Claims { lost: (0..3).into(), ..asking(3) }).assignment.now,
        (0..3).into()
    );
    let orders = bench.answer_save("spill", 0..30);
    assert_eq!(bench.commit(), None);
    assert!(orders_a_save(&orders));
    bench.answer_save("pack", 3..30);
    assert!(
        matches!(bench.commit(), Some(Change::Mapped { tasks, .. }) if tasks == (3..30).into())
    );
}

#[test]
fn any_number_of_damaged_spills_is_repaired_unless_the_same_task_keeps_being_lost() {
    let survives = |task_of: fn(u64) -> u64| {
        let mut bench = Bench::new(1);
        bench.finish(0..30);
        (0..30).all(|turn| {
            let task = task_of(turn);
            bench.answer_step(Answer::Damaged(vec![missing(&format!("spill-{turn}"))]));
            let is_repaired = matches!(bench.commit(), Some(Change::Discarded(_)));
            bench.claim(Claims { lost: task.into(), ..asking(1) });
            bench.finish(task..task + 1);
            is_repaired
        })
    };
    assert!(survives(|turn| turn));
    assert!(!survives(|_| 7));
}

/// Reading takes a while, so an outage of many files may end when only the first few have been tried.
#[test]
fn an_unreadable_file_is_kept_if_it_or_another_can_be_read_again() {
    let flaw = logstep_store::run::Flaw::Unreadable { offset: 0, bytes: 1 };
    let unreadable = |file: &&str| Damage { flaw, ..missing(file) };
    for still_unreadable in 0..=2 {
        let (mut bench, files) = (Bench::new(1), ["first", "second"]);
        bench.finish(0..30);
        bench.answer_step(Answer::Damaged(files.iter().map(unreadable).collect()));
        assert_eq!(bench.commit(), None);
        let (damaged, sound) = files.split_at(still_unreadable);
        bench.answer_step(Answer::Verified(Opinions {
            damaged: damaged.iter().map(unreadable).collect(),
            sound: sound.iter().map(|&file| (HostId(1), file.into())).collect(),
        }));
        assert_eq!(matches!(bench.commit(), Some(Change::Discarded(_))), sound.is_empty());
    }
}

#[test]
fn a_lost_task_is_not_dealt_while_a_save_of_it_is_being_committed() {
    let mut bench = Bench::new(1);
    bench.finish(0..30);
    bench.await_save();
    bench.answer_save("spill", 0..30);
    bench.answer_step(Answer::Damaged(vec![missing("spill")]));
    assert!(bench.claim(Claims { lost: (0..3).into(), ..asking(3) }).assignment.now.is_empty());
    while bench.commit().is_some() {}
    assert_eq!(bench.claim(asking(3)).assignment.now, (0..3).into());
}

#[test]
fn a_part_is_checked_by_its_writer_if_that_is_still_a_member() {
    let mut bench = Bench::with_its_output_begun();
    bench.coordinator.members = members(3);
    let links = [9, 2, 1].map(|serial| {
        let file = own_name(Epoch(1), NodeId { host: HostId(1), serial }, 0, Own::Part);
        AssemblyOp::Link {
            part: Content { file, ..Content::default() },
            name: serial.to_string(),
            date: UNIX_EPOCH,
        }
    });
    bench.coordinator.handle_outcome(Outcome::Output(OutputOutcome::Staged(links.into())));
    let brief = |(Rank(rank), Dealt { errand, .. })| match errand {
        Errand::Assemble { ref ops, .. } if let [AssemblyOp::Link { name, .. }] = &ops[..] => {
            format!("{name} on {rank}")
        }
        other => panic!("{other:?}"),
    };
    let dealt = errands_in(bench.tick(Report::default())).into_iter().map(brief);
    assert_eq!(Vec::from_iter(dealt), ["1 on 1", "2 on 2", "9 on 0"]);
}

#[test]
fn a_stop_records_the_folders_that_nodes_are_delivering_and_deals_no_more() {
    let mut bench = Bench::new(2);
    bench.coordinator.deliver((0..3).into(), false);
    bench.coordinator.handle_commit(fixtures::ledger(
        shape(2),
        [fixtures::reduced(Stage::FIRST, 0..3, None, 9)],
    ));
    bench.tick(Report::default());
    assert!(matches!(bench.effect(), Some(Effect::PrepareDelivery { .. })));
    // They are more than one errand takes.
    let parcels = (0..100).map(|slot| Parcel { slot, ..Parcel::default() }).collect();
    bench.coordinator.handle_outcome(Outcome::Output(OutputOutcome::Packed(parcels)));
    let [(_, Dealt { ticket, .. })] = errands_in(bench.tick(Report::default()))[..] else {
        panic!()
    };

    let at_work = ErrandReport { at_work: ticket.into(), ..ErrandReport::default() };
    bench.tick(Report { stop: true, errands: at_work, ..Report::default() });
    assert!(bench.effect().is_none(), "it halts while a folder is on its way");
    let answers = vec![(ticket, Answer::Delivered(vec![(0, Arrival::InPlace(7))]))];
    let errands = ErrandReport { answers, ..ErrandReport::default() };
    assert!(errands_in(bench.tick(Report { errands, ..Report::default() })).is_empty());
    assert_eq!(bench.commit(), Some(Change::Delivered(vec![(0, 7)])));
    bench.tick(Report::default());
    assert!(matches!(bench.effect(), Some(Effect::Halt(Halt::Stopped))));
}

#[test]
fn a_folder_is_recorded_while_others_of_its_round_are_still_on_their_way() {
    let mut bench = Bench::with_hosts(2, 3);
    bench.coordinator.deliver((0..3).into(), false);
    let waves = [fixtures::reduced(Stage::FIRST, 0..3, None, 9)];
    bench.coordinator.handle_commit(fixtures::ledger(shape(2), waves));
    bench.tick(Report::default());
    assert!(matches!(bench.effect(), Some(Effect::PrepareDelivery { .. })));
    let parcels = (0..3).map(|slot| Parcel { slot, ..Parcel::default() }).collect();
    bench.coordinator.handle_outcome(Outcome::Output(OutputOutcome::Packed(parcels)));
    assert_eq!(errands_in(bench.tick(Report::default())).len(), 3);

    let answers = vec![(0, Answer::Delivered(vec![(0, Arrival::InPlace(7))]))];
    let errands = ErrandReport { at_work: (1..3).into(), answers, ..ErrandReport::default() };
    bench.tick(Report { errands, ..Report::default() });
    assert_eq!(bench.commit(), Some(Change::Delivered(vec![(0, 7)])));
}

#[test]
fn the_seal_counts_a_save_that_ended_together_with_the_output() {
    let mut bench = Bench::with_its_output_begun();
    bench.coordinator.handle_outcome(Outcome::Output(OutputOutcome::Staged(Vec::new())));
    bench.answer_save("pack", 0..30);
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })));
    let seal = bench.effect();
    assert!(matches!(seal, Some(Effect::Seal { progress, .. }) if progress.saved_phases == 2));
}

#[test]
fn the_reserve_is_the_last_tasks_and_groups_begun_from_it_are_dealt_first() {
    let mut bench = Bench::new(2);
    let assignment = bench.claim(Claims { reserve: 5, ..asking(2) }).assignment;
    assert_eq!((assignment.now, assignment.reserve), ((0..2).into(), (25..30).into()));
    let claims = Claims { finished: (20..27).into(), inherited: (20..28).into(), ..asking(3) };
    assert!(bench.claim(claims).assignment.now.covers(&(28..30).into()));
}

#[test]
fn a_save_goes_on_without_silent_nodes_and_drops_their_late_answers() {
    let mut bench = Bench::new(1);
    bench.coordinator.members = members(3);
    bench.finish(0..9);
    bench.await_save();
    let (first, silent) = (bench.last_save, || Report { silent: 2.into(), ..Report::default() });
    bench.answer_save("pack", 0..3);
    bench.tick(Report { saving: 1, ..silent() });
    assert_eq!(bench.commit(), None);
    bench.tick(Report { save: saved(first, SavedRuns::default(), 3..6), ..silent() });
    assert!(matches!(bench.commit(), Some(Change::Mapped { tasks, .. }) if tasks == (0..6).into()));
    assert!(!orders_a_save(&bench.tick(silent())));

    assert!(orders_a_save(&bench.tick(Report::default())));
    let late = saved(first, SavedRuns::default(), 6..9);
    bench.tick_as_it_is(Report { save: late, ..Report::default() });
    for tasks in [0..0, 0..0, 6..9] {
        assert_eq!(bench.commit(), None);
        bench.answer_save("later", tasks);
    }
    assert!(matches!(bench.commit(), Some(Change::Mapped { tasks, .. }) if tasks == (6..9).into()));
}

fn members(nodes: u32) -> Members {
    let nodes = (0..nodes).map(|serial| Node { serial, port: 2 }).collect();
    let address = ([127, 0, 0, 1], 1).into();
    let host = Host {
        id: HostId(1),
        address,
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 1 << 20,
        nodes,
    };
    Members::of(&View::new(Epoch(1), vec![host]))
}

#[test]
fn listings_do_not_queue_up_behind_a_slow_commit() {
    let groups = (0..10).map(|source| reserved_for(source).start).collect();
    let sources = vec![Source::default(); 10];
    let plan = Plan { groups, sources, stages: 2, ..Plan::new(reserved_for(10).start) };
    let mut bench = Bench::of(Shape::of(&plan).unwrap(), 1);
    let mut listed = Vec::new();
    for _ in 0..20 {
        bench.now += Duration::from_secs(1);
        let orders = bench.tick(Report { listed: mem::take(&mut listed), ..Report::default() });
        for command in orders.commands {
            let Command::List(batches) = command else { continue };
            listed.extend(batches.into_iter().map(|(_, batch)| {
                let listing = |&(source, _): &(u32, _)| Listing {
                    source,
                    source_digest: 0,
                    lone_lister: None,
                    launch: 1,
                    batch: batch.id,
                    directory: Extent::of(&[], 0),
                    totals: Totals { tasks: 5, ..Totals::default() },
                    sequences: Default::default(),
                };
                BatchResult {
                    id: batch.id,
                    listings: Ok(batch.sources.iter().map(listing).collect()),
                }
            }));
        }
    }
    let sizes = std::iter::from_fn(|| {
        let Change::Listed(listings) = bench.commit()? else { return None };
        assert!(bench.coordinator.commits.is_settled(), "no wave could start");
        bench.tick(Report::default());
        Some(listings.len())
    });
    assert_eq!(Vec::from_iter(sizes), [2, 8]);
}

/// Tasks in each of which the job has counted 1.
fn counted(tasks: Range<u64>) -> UsedTasks {
    let mut used = UsedTasks::from(RangeSet::from(tasks.clone()));
    tasks.for_each(|task| used.counted.count(task / 10, &[("tasks".into(), 1)].into()));
    used
}

#[test]
fn a_task_in_both_a_save_and_a_wave_counts_once_whichever_is_first_and_whether_or_not_they_share_a_record()
 {
    for (is_save_first, share_a_record) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut bench = Bench::new(2);
        bench.finish(0..5);
        bench.await_save();
        bench.finish(5..30);
        let survey = Survey { tasks: counted(0..30), room: 100_000, ..Survey::default() };
        bench.answer_step(Answer::Surveyed(survey));
        let mut records = Vec::new();
        for is_save in [is_save_first, !is_save_first] {
            if is_save {
                let saved = Ok((counted(0..5), saved_runs("pack", 0..5)));
                let save = SaveAnswers { id: bench.last_save, nodes: 1, has_more: false, saved };
                bench.tick(Report { save: Some(save), ..Report::default() });
            } else {
                bench.finish_wave();
            }
            records.extend((!share_a_record).then(|| bench.record()).flatten());
        }
        records.extend(bench.record());
        let counts = Vec::from_iter(records.iter().filter_map(|(_, it)| it.get("tasks").copied()));
        assert_eq!(records.len(), if share_a_record { 1 } else { 2 });
        assert_eq!(counts, if is_save_first && !share_a_record { vec![5, 25] } else { vec![30] });
    }
}

#[test]
fn a_commit_waits_for_no_node() {
    let mut bench = Bench::new(1);
    bench.finish(0..5);
    bench.await_save();
    let save = saved(bench.last_save, saved_runs("pack", 0..5), 0..5);
    bench.tick_as_it_is(Report { save, seen: 0, ..Report::default() });
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })));
}

#[test]
fn a_discard_shares_no_record_with_the_save_that_it_may_undo() {
    let mut bench = Bench::new(1);
    bench.finish(0..30);
    bench.await_save();
    bench.answer_save("spill", 0..30);
    bench.answer_step(Answer::Damaged(vec![missing("spill")]));
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })));
    assert!(matches!(bench.commit(), Some(Change::Discarded(_))));
}
