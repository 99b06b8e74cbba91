//! A node's attempts at [errands](Errand). Each has a thread of its own, beside any step of a wave.
//!
//! A node that has been paused may wake in an errand that another has done since, and find its folder gone. So an
//! error counts only once the leader has answered a later report, and has not recalled the attempt.

mod output;
mod ranges;

use std::{collections::BTreeMap, mem, sync::Arc};

use anyhow::Error;
use logstep_api::Context;
use logstep_io::{
    pulse::{self, Pulse},
    sync::Mutex,
    time::Instant,
};
use logstep_protocol::{
    message::{
        answer::Answer,
        errand::{Dealt, Errand, ErrandOrders, ErrandReport},
        health::Work,
        record::EpochRecord,
    },
    saved::{files::SavedPart, manifest::Manifest},
};
use logstep_state::{
    errors::{is_storage_error, origin_of},
    timeline,
};
use logstep_store::run;
use logstep_timing::CANCELLATION;
pub use ranges::HeldRange;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    blocking::start_blocking,
    monitor::Watched,
    node_state::NodeState,
    runtime::{JobRuntime, RuntimeSlot},
    steps::{all_damage, origin_in_own_work},
};

/// See [`ErrandReport::parts`].
type EarlyParts = Vec<(u64, Vec<SavedPart>)>;

/// The attempts that a node has yet to answer. They are cancelled when this is dropped.
pub struct Errands {
    node_state: Arc<NodeState>,
    opening: Arc<EpochRecord>,
    /// By their tickets.
    attempts: BTreeMap<u64, Attempt>,
    ends: UnboundedSender<(u64, Result<Answer, Error>)>,
    ended: UnboundedReceiver<(u64, Result<Answer, Error>)>,
    /// For the next report.
    answers: Vec<(u64, Answer)>,
    /// Those of the last, until orders show that it has arrived.
    reported: Vec<(u64, Answer)>,
    parts: Arc<Mutex<EarlyParts>>,
}

/// Makes one attempt, on as many threads as the node has.
struct Runner<'a> {
    runtime: &'a Arc<JobRuntime>,
    opening: &'a EpochRecord,
    cx: &'a Context,
    /// See [`ErrandOrders::manifests`].
    manifests: &'a [Manifest],
}

struct Attempt {
    cx: Context,
    /// Nothing waits for an early reading, so that may take any time.
    watched: Option<Watched>,
    has_reducers: bool,
    recalled: Option<Instant>,
    /// What it has ended in, before the last report.
    error: Option<Error>,
}

impl Errands {
    pub fn new(node_state: Arc<NodeState>, opening: Arc<EpochRecord>) -> Self {
        let ((ends, ended), (attempts, answers, parts)) = (unbounded_channel(), <_>::default());
        Self { node_state, opening, attempts, ends, ended, answers, reported: Vec::new(), parts }
    }

    /// Repeats the answers that may have been lost with the tree, and says whether any attempt goes on.
    pub fn handle_revision(&mut self, opening: Arc<EpochRecord>) -> bool {
        self.opening = opening;
        self.answers.append(&mut self.reported);
        !self.attempts.is_empty()
    }

    /// Whether the leader waits for any that is still running.
    pub fn is_awaited(&self) -> bool {
        self.attempts.values().filter(|it| it.watched.is_some()).count() > self.ended.len()
    }

    pub fn has_news(&self) -> bool {
        !self.ended.is_empty() || !self.answers.is_empty()
    }

    /// A node that lacks the plan starts nothing, and the leader sees that from its next report.
    pub fn obey(&mut self, orders: ErrandOrders, runtime: &RuntimeSlot) {
        let ErrandOrders { dealt, recalled, manifests } = orders;
        for (_, attempt) in
            self.attempts.iter_mut().filter(|(ticket, _)| recalled.contains(**ticket))
        {
            attempt.cx.cancel();
            attempt.watched = None;
            attempt.recalled.get_or_insert_with(Instant::now);
        }
        if self.node_state.held_range.lock().is_some() {
            self.node_state.meter.end_shuffle();
        }
        if let Some(runtime) = runtime.get() {
            let manifests = Arc::from(manifests);
            dealt
                .into_iter()
                .for_each(|(_, it)| self.start(it, Arc::clone(&manifests), runtime.clone()));
        }
    }

    fn start(&mut self, dealt: Dealt, manifests: Arc<[Manifest]>, runtime: Arc<JobRuntime>) {
        timeline::mark(&dealt.errand);
        let (ticket, cx) = (dealt.ticket, runtime.context());
        let work = match dealt.errand {
            Errand::ReadBack(_) => None,
            Errand::Survey { .. } => Some(Work::Plan),
            Errand::Reduce(_) => Some(Work::Store),
            _ => Some(Work::Assemble),
        };
        let has_reducers = work == Some(Work::Store);
        let watched = work.map(|work| self.node_state.monitor.watch(work));
        // An early reading is no part of a wave either.
        let pulse = watched.as_ref().map_or_else(|| Some(Pulse::default()), Watched::pulse);
        let attempt =
            Attempt { cx: cx.clone(), watched, has_reducers, recalled: None, error: None };
        self.attempts.insert(ticket, attempt);
        let (opening, ends, parts) = (self.opening.clone(), self.ends.clone(), self.parts.clone());
        start_blocking(pulse, move || {
            let uplink = &runtime.node_state.uplink;
            let runner =
                Runner { runtime: &runtime, opening: &opening, cx: &cx, manifests: &manifests };
            let answer = runner.run(dealt, &|more| parts.lock().push((ticket, more)));
            let damage = |errors| all_damage(errors, uplink.id.host).map(Answer::Damaged);
            let _ = ends.send((ticket, answer.or_else(damage)));
            uplink.news.notify_one();
        });
    }

    /// One that is recalled is listed until it has left its bookmarks, or seems to hang.
    pub fn report(&mut self) -> ErrandReport {
        while let Ok((ticket, end)) = self.ended.try_recv() {
            let Some(mut attempt) = self.attempts.remove(&ticket) else { continue };
            match end {
                _ if attempt.recalled.is_some() => {}
                Ok(answer) => self.answers.push((ticket, answer)),
                Err(error) => {
                    attempt.error = Some(error);
                    self.attempts.insert(ticket, attempt);
                }
            }
        }
        self.attempts
            .retain(|_, it| it.recalled.is_none_or(|since| since.elapsed() < CANCELLATION));
        let at_work = self.attempts.keys().map(|&it| it..it.saturating_add(1)).collect();
        let is_stuck = |it: &Attempt| it.watched.as_ref().is_some_and(Watched::is_stuck);
        let stuck = self.attempts.iter().filter(|(_, it)| is_stuck(it));
        self.reported = mem::take(&mut self.answers);
        ErrandReport {
            at_work,
            stuck: stuck.map(|(&it, _)| it..it.saturating_add(1)).collect(),
            answers: self.reported.clone(),
            parts: mem::take(&mut *self.parts.lock()),
        }
    }

    /// Call this once the orders that answer the last report have been obeyed.
    pub fn handle_answered_report(&mut self) {
        self.reported.clear();
        for (ticket, mut attempt) in self.attempts.extract_if(.., |_, it| it.error.is_some()) {
            if let Some((error, watched)) = attempt.error.take().zip(attempt.watched.take()) {
                let message = self.node_state.uplink.describe(&error);
                match attempt.has_reducers && !is_storage_error(&error) {
                    // One of its reducers has timed out, and that has been reported.
                    _ if attempt.cx.is_cancelled() => {}
                    true => watched.fail_reducer(origin_of(&error), message.clone()),
                    false => watched.fail(origin_in_own_work(&error), message.clone()),
                }
                self.answers.push((ticket, Answer::Failed(message)));
            }
        }
    }
}

impl Runner<'_> {
    /// Fails with every error that it has met, so that one repair can cover all damage.
    fn run(
        &self,
        Dealt { errand, at, .. }: Dealt,
        report: &(dyn Fn(Vec<SavedPart>) + Sync),
    ) -> Result<Answer, Vec<Error>> {
        match errand {
            Errand::Survey { keys, scans, parts_ahead, resolution } => {
                self.survey((&keys, resolution), &scans, &parts_ahead)
            }
            Errand::Reduce(range) => self.reduce(range, report),
            Errand::ReadBack(files) => Ok(self.read_early(files, at)),
            Errand::Audit(readings) => self.audit(&readings).map_err(|error| vec![error]),
            Errand::Share(twins) => Ok(self.share(&twins)),
            Errand::Assemble { write_id, is_for_delivery, ops } => {
                self.assemble(write_id, is_for_delivery, &ops)
            }
            Errand::Deliver { write_id, outbox, parcels } => {
                self.deliver(write_id, outbox, &parcels).map_err(|error| vec![error])
            }
            Errand::Unlink(names) => Ok(self.unlink(&names)),
            Errand::Check { write_id, trusted, files } => Ok(self.check(write_id, trusted, &files)),
            Errand::Publish(folders) => Ok(self.remove(&folders)),
        }
    }

    /// Notes that long work gets on, and fails if it is no longer wanted.
    fn go_on(&self) -> Result<(), run::Error> {
        if !pulse::beat() {
            self.runtime.node_state.monitor.note_traffic_of_wave();
        }
        self.cx.check_wanted().map_err(|_| run::Error::Cancelled)
    }
}

impl Drop for Errands {
    fn drop(&mut self) {
        self.node_state.held_range.lock().take();
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.cx.cancel();
    }
}
