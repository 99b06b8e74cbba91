//! Commit records and tree messages, taken from small jobs, garbled, and then acted on.

use std::{fs, sync::LazyLock, time::Duration};

use fastrand::Rng;
use logstep_api::Plan;
use logstep_collective::view::{Epoch, Host, HostId, Node, Rank, View};
use logstep_protocol::{
    aggregator::Aggregator,
    coordinator::{Coordinator, Effect, Memory, Outcome, OutputOutcome, Settings, Startup},
    members::Members,
    message::{
        answer::{Answer, Answers, SaveAnswers, Shuffled, Survey},
        errand::Errand,
        orders::{Command, Orders, Step, ToChild},
        record::Record,
        report::Report,
        team::{TeamOrder, TeamStep},
    },
    saved::ledger::{
        Ledger,
        fixtures::{entry_for, saved_runs},
    },
    shape::Shape,
    snapshot::{PhaseWriter, Recovery},
    task_queue::{Batch, TaskQueue},
};
use logstep_store::log::{Log, LogError};

use crate::mutation::{fuzz, garble, mutate};

const SAVE_EVERY: Duration = Duration::from_millis(100);
const SUSPECT_AFTER: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(30);

/// What was said and written in a job on one node, which does at once whatever it is told.
struct Sample {
    shape: Shape,
    view: View,
    log: Vec<Record>,
    ticks: Vec<(Duration, Report, Orders)>,
}

static SAMPLES: LazyLock<[Sample; 2]> = LazyLock::new(|| [1, 2].map(Sample::of_stages));

impl Sample {
    fn of_stages(stages: u8) -> Self {
        let shape = Shape::of(&Plan { groups: vec![0, 5, 30], stages, ..Plan::new(40) }).unwrap();
        let (address, nodes) = (([127, 0, 0, 1], 1).into(), vec![Node { serial: 0, port: 2 }]);
        let host = Host {
            id: HostId(1),
            address,
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 2,
            memory_bytes: 1 << 19,
            nodes,
        };
        let view = View::new(Epoch(1), vec![host]);
        let mut sample = Self { shape, view, log: Vec::new(), ticks: Vec::new() };
        let mut leader = sample.leader(Ledger::new(1, sample.shape.clone()));
        let (mut task_queue, mut report) = (TaskQueue::new(2, SUSPECT_AFTER), Report::default());
        for now in (0..).map(|tick| TICK * tick) {
            report.claims = task_queue.poll_claims(true, now);
            let (orders, effect) = leader.decide(report.clone(), now);
            let next = obey(&orders, &mut task_queue, now);
            sample.ticks.push((now, std::mem::replace(&mut report, next), orders));
            if matches!(effect, Some(Effect::Seal { .. } | Effect::Halt(_))) {
                break;
            }
        }
        sample.log = leader.log;
        sample
    }

    fn any(rng: &mut Rng) -> &'static Self {
        rng.choice(&*SAMPLES).unwrap()
    }

    fn leader(&self, ledger: Ledger) -> Leader {
        let settings = Settings {
            save_every: SAVE_EVERY.into(),
            keep_going: false,
            task_bytes: 0,
            group_overhead: 0,
        };
        let startup = Startup::new(&self.view, &mut Memory::default(), None);
        let coordinator = Coordinator::new(startup, ledger.clone(), settings);
        Leader { coordinator, phases: PhaseWriter::new(ledger), log: Vec::new() }
    }

    /// Plays the reports to a coordinator, each at its time, and gives its last effect.
    fn direct(&self, ledger: Ledger, mut meddle: impl FnMut(&Report) -> Report) -> Option<Effect> {
        let (mut leader, mut aggregator, mut last) = (self.leader(ledger), aggregator(), None);
        for (now, report, _) in &self.ticks {
            aggregator.handle_report(0, meddle(report));
            let sum = aggregator.combine(Report { seen: u64::MAX, ..Report::default() }, *now);
            let (orders, effect) = leader.decide(sum, *now);
            aggregator.split(ToChild::Orders(orders), *now);
            leader.coordinator.progress();
            last = effect.or(last);
        }
        last
    }
}

/// A leader whose storage answers at once.
struct Leader {
    coordinator: Coordinator,
    phases: PhaseWriter,
    log: Vec<Record>,
}

impl Leader {
    fn decide(&mut self, report: Report, now: Duration) -> (Orders, Option<Effect>) {
        let Self { coordinator, phases, log } = self;
        coordinator.handle_report(report, now);
        let (orders, effect) = (coordinator.poll_orders(now), coordinator.poll_effect());
        match &effect {
            Some(Effect::PrepareOutput { .. }) => {
                coordinator.handle_outcome(Outcome::Output(OutputOutcome::Staged(Vec::new())))
            }
            Some(Effect::Commit { changes, progress, .. }) => {
                let (entries, (receipts, usage)) =
                    (changes.iter().map(entry_for).collect(), <_>::default());
                log.push(phases.record(entries, receipts, progress.clone(), usage, 0).0);
                coordinator.handle_outcome(Outcome::Committed(Box::new(phases.ledger().clone())));
            }
            _ => {}
        }
        (orders, effect)
    }
}

/// Gives the answers to the commands.
fn obey(orders: &Orders, task_queue: &mut TaskQueue, now: Duration) -> Report {
    let mut report = Report { seen: orders.sequence, ..Report::default() };
    task_queue.handle_assignment(&orders.assignment, now);
    for command in &orders.commands {
        let held = task_queue.held().clone();
        let sketch = (0..20u8).map(|key| ([key], 100)).collect();
        match command {
            Command::Settle { saved, .. } => drop(task_queue.handle_saved(saved)),
            Command::Save(write_id, _) => {
                let saved_runs = saved_runs("pack", held.ranges()[0].clone());
                report.save = Some(SaveAnswers {
                    id: *write_id,
                    nodes: 1,
                    has_more: false,
                    saved: Ok((held.into(), saved_runs)),
                });
            }
            Command::Teams(orders) => {
                let Some(TeamOrder { team, step: Some(TeamStep { serial, step }), .. }) =
                    orders.last()
                else {
                    continue;
                };
                let answer = match step {
                    Step::Survey { unsaved, manifests, .. } => {
                        let pieces = manifests.iter().map(|manifest| manifest.pieces).sum();
                        Answer::Surveyed(Survey {
                            sketch,
                            pieces,
                            room: 100_000,
                            tasks: held.within(unsaved).into(),
                            ..Survey::default()
                        })
                    }
                    Step::Sample(_, resolution) => Answer::Sampled(sketch, *resolution),
                    Step::Shuffle { .. } => Answer::Shuffled(Shuffled::default()),
                    Step::Reduce { .. } => nothing_reduced(),
                    _ => Answer::Mismatched,
                };
                report.teams.answers.insert((*team, *serial), Answers::one(answer));
            }
            Command::Errands(orders) => {
                let answer = |errand: &Errand| match errand {
                    Errand::Reduce(_) => nothing_reduced(),
                    _ => Answer::Assembled(Vec::new()),
                };
                let done = orders.dealt.iter().map(|(_, it)| (it.ticket, answer(&it.errand)));
                report.errands.answers.extend(done);
            }
            _ => {}
        }
    }
    if let Some(Batch { id, tasks, .. }) = task_queue.poll_batch(now) {
        task_queue.handle_batch_end(id, &tasks, now + TICK);
    }
    report
}

fn nothing_reduced() -> Answer {
    let (saved_runs, fragments, parts, has_more) = Default::default();
    Answer::Reduced { saved_runs, fragments, parts, has_more }
}

#[test]
fn the_reports_lead_to_the_output_unless_they_are_garbled() {
    for sample in &*SAMPLES {
        let last = sample.direct(Ledger::new(1, sample.shape.clone()), Report::clone);
        assert!(matches!(last, Some(Effect::Seal { .. })));
    }
}

#[test]
fn a_garbled_record_file_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let log = Log::open(dir.path(), "fuzz");
    log.append(0, &postcard::to_stdvec(&SAMPLES[0].log[0]).unwrap()).unwrap();
    let sound = fs::read(log.path(0)).unwrap();
    fuzz(500, |rng| {
        let (dir, garbled) = (tempfile::tempdir().unwrap(), mutate(&sound, rng));
        let log = Log::open(dir.path(), "fuzz");
        fs::create_dir_all(log.path(0).parent().unwrap()).unwrap();
        fs::write(log.path(0), &garbled).unwrap();
        assert!(garbled == sound || matches!(log.read(0), Err(LogError::Damaged { .. })));
    });
}

#[test]
fn a_coordinator_can_start_from_garbled_records() {
    fuzz(3000, |rng| {
        let sample = Sample::any(rng);
        let mut recovery = Recovery::default();
        for record in sample.log[..rng.usize(1..=sample.log.len())].iter().rev() {
            let record = if rng.u8(..4) == 0 { garble(record, rng) } else { record.clone() };
            if let Record::Epoch(opening) = &record {
                Members::of(&opening.view);
            }
            recovery.handle_earlier(record);
        }
        if let Ok(Some(ledger)) = recovery.finish() {
            sample.direct(ledger, Report::clone);
        }
    });
}

#[test]
fn a_coordinator_outlives_garbled_reports() {
    fuzz(5000, |rng| {
        let sample = Sample::any(rng);
        sample.direct(Ledger::new(1, sample.shape.clone()), |report| {
            let mut report = report.clone();
            match rng.u8(..60) {
                0 => report = garble(&report, rng),
                1 | 2 => report.claims = garble(&report.claims, rng),
                3..9 if !report.teams.answers.is_empty() => {
                    report.teams.answers.values_mut().for_each(|it| *it = garble(it, rng))
                }
                9..15 if report.save.is_some() => report.save = garble(&report.save, rng),
                15 | 16 => report.evidence = garble(&report.evidence, rng),
                _ => {}
            }
            report
        });
    });
}

#[test]
fn a_task_queue_outlives_garbled_orders() {
    fuzz(2000, |rng| {
        let (mut task_queue, mut running) = (TaskQueue::new(2, SUSPECT_AFTER), Vec::new());
        let mut aggregator = aggregator();
        for (now, report, orders) in &Sample::any(rng).ticks {
            // Slow enough for the task queue to trust its own timing.
            let now = *now * 10;
            let own = Report { claims: task_queue.poll_claims(true, now), ..Report::default() };
            aggregator.handle_report(0, report.clone());
            aggregator.combine(own, now);
            let orders = if rng.u8(..4) == 0 { garble(orders, rng) } else { orders.clone() };
            if let Some(ToChild::Orders(own)) = &aggregator.split(ToChild::Orders(orders), now)[0] {
                task_queue.handle_assignment(&own.assignment, now);
            }
            if rng.bool() {
                task_queue.handle_silence();
            }
            if let Some(Batch { id, mut tasks, .. }) = running.pop() {
                task_queue.handle_batch_end(id, &tasks.take(1000), now);
            }
            running.extend(task_queue.poll_batch(now));
        }
    });
}

/// The leader's, with one child.
fn aggregator() -> Aggregator {
    Aggregator::new(Rank(0), std::slice::from_ref(&(1..3)), SUSPECT_AFTER)
}
