//! A node's attempts at [errands](Errand). Each has a thread of its own, beside any step of a wave.
//!
//! A node that has been paused may wake in an errand that another has done since, and find its folder gone. So an
//! error counts only once the leader has answered a later report, and has not recalled the attempt.

mod output;

use std::{collections::BTreeMap, mem, sync::Arc};

use anyhow::Error;
use logstep_api::Context;
use logstep_io::time::Instant;
use logstep_protocol::message::{
    answer::Answer,
    errand::{Dealt, Errand, ErrandOrders, ErrandReport},
    health::Work,
    record::EpochRecord,
};
use logstep_state::timeline;
use logstep_timing::CANCELLATION;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    blocking::blocking,
    monitor::Watched,
    node_state::NodeState,
    runtime::RuntimeSlot,
    steps::{all_damage, origin_in_own_work},
};

/// The attempts that a node has yet to answer. They are cancelled when this is dropped.
pub struct Errands {
    opening: Arc<EpochRecord>,
    /// By their tickets.
    attempts: BTreeMap<u64, Attempt>,
    ends: UnboundedSender<(u64, Result<Answer, Error>)>,
    ended: UnboundedReceiver<(u64, Result<Answer, Error>)>,
    /// For the next report.
    answers: Vec<(u64, Answer)>,
}

struct Attempt {
    cx: Context,
    /// Nothing waits for an early reading, so that may take any time.
    watched: Option<Watched>,
    recalled: Option<Instant>,
    /// What it has ended in, before the last report.
    error: Option<Error>,
}

impl Errands {
    pub fn new(opening: Arc<EpochRecord>) -> Self {
        let (ends, ended) = unbounded_channel();
        Self { opening, attempts: BTreeMap::new(), ends, ended, answers: Vec::new() }
    }

    /// Whether the leader waits for any that is still running.
    pub fn is_awaited(&self) -> bool {
        self.attempts.values().filter(|it| it.watched.is_some()).count() > self.ended.len()
    }

    pub fn has_news(&self) -> bool {
        !self.ended.is_empty() || !self.answers.is_empty()
    }

    /// A node that lacks the plan starts nothing, and the leader sees that from its next report.
    pub fn obey(&mut self, ErrandOrders { dealt, recalled }: ErrandOrders, runtime: &RuntimeSlot) {
        for (_, attempt) in
            self.attempts.iter_mut().filter(|(ticket, _)| recalled.contains(**ticket))
        {
            attempt.cx.cancel();
            attempt.watched = None;
            attempt.recalled.get_or_insert_with(Instant::now);
        }
        let Some(runtime) = runtime.get() else { return };
        for (_, dealt) in dealt {
            let Dealt { ticket, errand, .. } = &dealt;
            timeline::mark(errand);
            let (ticket, cx, node_state) = (*ticket, runtime.context(), &runtime.node_state);
            let is_awaited = !matches!(errand, Errand::ReadBack(_));
            let watched = is_awaited.then(|| node_state.monitor.watch(Work::Assemble));
            self.attempts
                .insert(ticket, Attempt { cx: cx.clone(), watched, recalled: None, error: None });
            let (runtime, opening, ends) =
                (runtime.clone(), self.opening.clone(), self.ends.clone());
            drop(blocking(move || {
                let node_state = &runtime.node_state;
                let runner = output::Runner { runtime: &runtime, opening: &opening, cx: &cx };
                let damage = |errors| all_damage(errors, node_state.uplink.id.host);
                let answer =
                    runner.run(dealt).or_else(|errors| damage(errors).map(Answer::Damaged));
                let _ = ends.send((ticket, answer));
                node_state.uplink.news.notify_one();
            }));
        }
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
        ErrandReport { at_work, answers: mem::take(&mut self.answers) }
    }

    /// Call this once the orders that answer the last report have been obeyed.
    pub fn handle_answered_report(&mut self, node_state: &NodeState) {
        for (ticket, mut attempt) in self.attempts.extract_if(.., |_, it| it.error.is_some()) {
            if let Some((error, watched)) = attempt.error.take().zip(attempt.watched.take()) {
                let message = node_state.uplink.describe(&error);
                watched.fail(origin_in_own_work(&error), message.clone());
                self.answers.push((ticket, Answer::Failed(message)));
            }
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.cx.cancel();
    }
}
