//! Commit records and tree messages, taken from simulated jobs, garbled, and then acted on.

use std::{fs, sync::LazyLock, time::Duration};

use fastrand::Rng;
use logstep_collective::view::{Rank, View};
use logstep_protocol::{
    aggregator::Aggregator,
    coordinator::{
        Coordinator, Effect, Members, Outcome,
        task_queue::{Batch, TaskQueue},
    },
    ledger::Ledger,
    message::{record::Record, report::Report},
    shape::Shape,
};
use logstep_sim::{Command, Job, Nodes, Setup, World, nodes::Tick};
use logstep_store::log::{Log, LogError};

use crate::mutation::{fuzz, garble, mutate};

const SAVE_EVERY: Duration = Duration::from_millis(100);

/// What was said and written in a job without faults.
struct Sample {
    shape: Shape,
    log: Vec<Record>,
    ticks: Vec<Tick>,
}

static SAMPLES: LazyLock<[Sample; 2]> = LazyLock::new(|| [1, 2].map(Sample::of_stages));

impl Sample {
    fn of_stages(stages: u8) -> Self {
        let job = Job {
            most_pairs: 8,
            task_time: SAVE_EVERY / 3,
            ..Job::new(40, vec![0, 5, 30], stages)
        };
        let setup = Setup { nodes_per_host: 3, memory_bytes: 1 << 19, ..Setup::default() };
        let mut world = World::new(setup, Nodes::new(job.clone()));
        (world.nodes.transcript, world.nodes.save_every) = (Some(Vec::new()), SAVE_EVERY);
        world.launch(&Command::new(0..1), Duration::ZERO);
        let is_over = |world: &World<Nodes>| world.nodes.marks.contains_key("outputs");
        world.run_until(Duration::from_secs(100), is_over).unwrap();
        let (log, ticks) = (world.nodes.log().to_vec(), world.nodes.transcript.unwrap());
        Self { shape: job.shape, log, ticks }
    }

    fn any(rng: &mut Rng) -> &'static Self {
        rng.choice(&*SAMPLES).unwrap()
    }

    fn view(&self) -> &View {
        let Record::Epoch(opening) = &self.log[0] else { panic!("a log starts with an epoch") };
        &opening.view
    }

    /// Plays the reports to a coordinator, each at its time, and gives the effect under way at the end.
    fn direct(&self, ledger: Ledger, mut meddle: impl FnMut(&Report) -> Report) -> Option<Effect> {
        let mut coordinator = Coordinator::new(Members::of(self.view()), ledger, SAVE_EVERY);
        let (mut aggregator, mut effect) = (aggregator(), None);
        for &Tick { now, ref report, is_waiting, .. } in &self.ticks {
            match effect.take_if(|_| !is_waiting) {
                Some(Effect::PrepareOutput { .. }) => {
                    coordinator.handle_outcome(Outcome::Staged(Vec::new()))
                }
                Some(_) => coordinator.handle_outcome(Outcome::Committed),
                None => {}
            }
            coordinator.handle_report(aggregator.combine(Report::default(), [meddle(report)]), now);
            aggregator.split(coordinator.poll_orders(now));
            coordinator.progress();
            effect = effect.or(coordinator.poll_effect());
        }
        effect
    }
}

#[test]
fn the_reports_lead_to_the_output_unless_they_are_garbled() {
    for sample in &*SAMPLES {
        let last = sample.direct(Ledger::new(sample.shape.clone()), Report::clone);
        assert!(matches!(last, Some(Effect::Seal { .. })));
    }
}

#[test]
fn a_garbled_record_file_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let log = Log::open(dir.path(), "fuzz").unwrap();
    log.append(0, &postcard::to_stdvec(&SAMPLES[0].log[0]).unwrap()).unwrap();
    let sound = fs::read(log.path(0)).unwrap();
    fuzz(500, |rng| {
        let (dir, garbled) = (tempfile::tempdir().unwrap(), mutate(&sound, rng));
        let log = Log::open(dir.path(), "fuzz").unwrap();
        fs::create_dir_all(log.path(0).parent().unwrap()).unwrap();
        fs::write(log.path(0), &garbled).unwrap();
        assert!(garbled == sound || matches!(log.read(0), Err(LogError::Damaged { .. })));
    });
}

#[test]
fn a_coordinator_can_start_from_garbled_records() {
    fuzz(3000, |rng| {
        let sample = Sample::any(rng);
        let mut ledger = Ledger::new(sample.shape.clone());
        for record in &sample.log[..rng.usize(1..=sample.log.len())] {
            match if rng.u8(..4) == 0 { garble(record, rng) } else { record.clone() } {
                Record::Phase(phase) => drop(ledger.apply(phase.change)),
                Record::Epoch(opening) => drop(Members::of(&opening.view)),
                Record::Halt(_) | Record::Sealed(_) => {}
            }
        }
        sample.direct(ledger, Report::clone);
    });
}

#[test]
fn a_coordinator_outlives_garbled_reports() {
    fuzz(5000, |rng| {
        let sample = Sample::any(rng);
        sample.direct(Ledger::new(sample.shape.clone()), |report| {
            let mut report = report.clone();
            match rng.u8(..60) {
                0 => report = garble(&report, rng),
                1 | 2 => report.claims = garble(&report.claims, rng),
                3..9 if report.step.nodes > 0 => report.step = garble(&report.step, rng),
                9..15 if report.save.nodes > 0 => report.save = garble(&report.save, rng),
                _ => {}
            }
            report
        });
    });
}

#[test]
fn a_task_queue_outlives_garbled_orders() {
    fuzz(2000, |rng| {
        let (mut task_queue, mut running) = (TaskQueue::new(2), Vec::new());
        let mut aggregator = aggregator();
        for Tick { now, report, orders, .. } in &Sample::any(rng).ticks {
            // Slow enough for the task queue to trust its own timing.
            let now = *now * 10;
            let own =
                Report { claims: task_queue.poll_claims(Rank(0), true, now), ..Report::default() };
            aggregator.combine(own, [report.clone()]);
            let orders = if rng.u8(..4) == 0 { garble(orders, rng) } else { orders.clone() };
            task_queue.handle_assignment(&aggregator.split(orders)[0].assignment, now);
            if let Some(Batch { id, mut tasks }) = running.pop() {
                task_queue.handle_batch_end(id, &tasks.take(1000), now);
            }
            running.extend(task_queue.poll_batch(now));
        }
    });
}

/// The leader's, with one child.
fn aggregator() -> Aggregator {
    Aggregator::new(Rank(0), std::slice::from_ref(&(1..3)))
}
