//! The extra duty of the node of rank 0: it runs the [`Coordinator`], and has the [`Committer`]
//! carry out its effects on storage.

mod committer;
mod latency_probe;
mod publication;

use std::{future::pending, mem, sync::Arc, time::Duration};

use committer::Committer;
use latency_probe::LatencyProbe;
use logstep_collective::view::Epoch;
use logstep_io::{sync::mpsc, time::Instant};
use logstep_protocol::{
    coordinator::{Coordinator, Effect, Members, Outcome, Renewal},
    message::{
        health::Work,
        local::ToHost,
        orders::{Command, Orders},
        record::{EpochRecord, Halt},
        report::Report,
        usage::Usage,
    },
};

use super::{blocking::blocking, node_state::NodeState, runtime::RuntimeSlot};

/// How often the host hears of progress, apart from commits.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

/// Leads one epoch.
pub struct Leader {
    node_state: Arc<NodeState>,
    runtime: RuntimeSlot,
    epoch: Epoch,
    /// `None` while it carries out an effect on another thread. It then returns through `back`.
    committer: Option<Committer>,
    back: Option<mpsc::Receiver<(Committer, Outcome)>>,
    /// Missing until the log has been read.
    coordinator: Option<Coordinator>,
    /// Present only if tasks read from storage.
    latency_probe: Option<LatencyProbe>,
    /// A commit that waits for the nodes to report its tasks' counters, and the sequence number of
    /// the orders that asked for them.
    counting: Option<(Effect, u64)>,
    log_len: u64,
    /// The resources used since the last record.
    usage: Usage,
    started: Instant,
    told_host: Option<(Instant, bool)>,
}

impl Leader {
    /// For the epoch whose record is at `position`.
    pub fn new(
        node_state: Arc<NodeState>,
        runtime: RuntimeSlot,
        opening: Arc<EpochRecord>,
        position: u64,
    ) -> Self {
        Self {
            epoch: opening.view.epoch,
            committer: Some(Committer::new(
                node_state.clone(),
                runtime.clone(),
                opening,
                position + 1,
            )),
            node_state,
            runtime,
            back: None,
            coordinator: None,
            latency_probe: None,
            counting: None,
            log_len: position + 1,
            usage: Usage::default(),
            started: Instant::now(),
            told_host: None,
        }
    }

    /// Waits for the plan and reads the log, if it has not yet. Should that fail, the launch ends.
    pub async fn get_ready(&mut self) {
        let Some(mut committer) = self.committer.take_if(|_| self.coordinator.is_none()) else {
            return;
        };
        let node_state = self.node_state.clone();
        while !self.runtime.initialized() {
            let halt = node_state
                .failure()
                .map(Halt::Failed)
                .or(node_state.is_stopping().then_some(Halt::Stopped));
            if let Some(halt) = halt {
                blocking(move || committer.halt(halt)).await;
                return pending().await;
            }
            node_state.news.notified().await;
        }
        let task_bytes = self.runtime.get().map_or(0, |runtime| runtime.plan.task_bytes);
        self.latency_probe =
            (task_bytes > 0).then(|| LatencyProbe::start(node_state.spec.state.join("log")));
        let members = Members::of(committer.view());
        let (committer, Some(ledger)) = blocking(move || committer.catch_up()).await else {
            return pending().await;
        };
        let (losses, now) = node_state.losses.lock().read();
        self.coordinator = Some(
            Coordinator::new(members, ledger, node_state.spec.options.save_every)
                .after(&losses, now)
                .reading(task_bytes)
                .keeping_going(node_state.spec.options.keep_going),
        );
        (self.committer, self.started) = (Some(committer), Instant::now());
    }

    /// Whether the committer is carrying out an effect.
    pub fn is_waiting(&mut self) -> bool {
        self.take_outcome();
        self.committer.is_none()
    }

    /// Takes a sum of reports, starts any storage work that is due, and returns the orders.
    pub fn decide(&mut self, mut report: Report) -> Orders {
        self.take_outcome();
        let Some(coordinator) = &mut self.coordinator else { return Orders::default() };
        let now = self.started.elapsed();
        if self.told_host.is_none() {
            tracing::info!("the nodes have reported, and work goes on");
        }
        self.usage.add(mem::take(&mut report.usage));
        if let Some(delay) = self.latency_probe.as_ref().and_then(LatencyProbe::read) {
            coordinator.handle_storage_delay(delay, now);
        }
        let counted = self.counting.take_if(|(_, sequence)| report.seen >= *sequence);
        coordinator.handle_report(report, now);
        let mut orders = coordinator.poll_orders(now);
        if let Some(Renewal { without, stalls }) = coordinator.poll_renewal(now) {
            stalls.into_iter().for_each(|stall| self.node_state.tell_host(ToHost::Failed(stall)));
            self.node_state.tell_host(ToHost::Renew { epoch: self.epoch, without });
        }
        let effect = coordinator.poll_effect();
        if let Some(tasks) = effect.as_ref().and_then(|effect| coordinator.tasks_saved_by(effect)) {
            orders.commands.push(Command::Count(tasks));
            self.counting = effect.map(|effect| (effect, orders.sequence));
        } else if let Some(effect) = effect.or(counted.map(|(effect, _)| effect))
            && let Some(mut committer) = self.committer.take()
        {
            let (node_state, usage, (done, back)) =
                (self.node_state.clone(), mem::take(&mut self.usage), mpsc::channel());
            self.back = Some(back);
            let watched = node_state.monitor.watch(Work::Commit);
            drop(blocking(move || {
                let _watched = watched;
                // Without an outcome the epoch is over, and the committer has told the host why.
                if let Some(outcome) = committer.carry_out(effect, usage) {
                    let _ = done.send((committer, outcome));
                    node_state.news.notify_one();
                }
            }));
        }
        self.tell_host(false);
        orders
    }

    fn take_outcome(&mut self) {
        if let Some((committer, outcome)) = self.back.as_ref().and_then(|back| back.try_recv().ok())
            && let Some(coordinator) = &mut self.coordinator
        {
            coordinator.handle_outcome(outcome);
            self.log_len = committer.log_len();
            self.committer = Some(committer);
            self.tell_host(true);
        }
    }

    fn tell_host(&mut self, at_once: bool) {
        let Some(coordinator) = &self.coordinator else { return };
        let busy = coordinator.is_busy();
        let told = self
            .told_host
            .is_some_and(|(when, was)| was == busy && when.elapsed() < PROGRESS_EVERY);
        if at_once || !told {
            self.told_host = Some((Instant::now(), busy));
            self.node_state.tell_host(ToHost::Progress {
                progress: coordinator.progress(),
                log_len: self.log_len,
                busy,
            });
        }
    }
}

impl Drop for Leader {
    /// Hands unrecorded usage back to the node, which reports it to the next epoch's leader.
    fn drop(&mut self) {
        self.node_state.usage().add(mem::take(&mut self.usage));
    }
}
