//! The lowest rank's extra duty: running the [`Director`], and doing on storage what it asks.

mod clerk;
mod gauge;

use std::{
    future::pending,
    mem,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

pub use clerk::Books;
use clerk::Clerk;
use gauge::Gauge;

use super::site::{Site, blocking};
use crate::{
    director::{Crew, Director, Effect, Outcome},
    job::Stage,
    protocol::{
        local::ToHost,
        orders::{Command, Orders, Saver},
        record::{Halt, Opening},
        report::Report,
        saved::Change,
        usage::Usage,
    },
};

/// How often the host hears of progress, apart from commits.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

/// Leads one epoch.
pub struct Leader {
    site: Arc<Site>,
    /// Away while it works.
    clerk: Option<Clerk>,
    back: Option<mpsc::Receiver<(Clerk, Outcome)>>,
    /// Missing until the log has been read.
    director: Option<Director>,
    /// Only where tasks read from storage.
    gauge: Option<Gauge>,
    /// A commit that waits one tick, for the counters of its tasks.
    counting: Option<Effect>,
    log_len: u64,
    /// Since the last record.
    usage: Usage,
    started: Instant,
    told_host: Option<(Instant, bool)>,
}

impl Leader {
    /// For the epoch whose record is at `position`.
    pub fn new(site: Arc<Site>, opening: Arc<Opening>, position: u64) -> Self {
        Self {
            clerk: Some(Clerk::new(site.clone(), opening, position + 1)),
            site,
            back: None,
            director: None,
            gauge: None,
            counting: None,
            log_len: position + 1,
            usage: Usage::default(),
            started: Instant::now(),
            told_host: None,
        }
    }

    /// Waits for the plan and reads the log, if it has not yet. Should that fail, the launch ends.
    pub async fn get_ready(&mut self) {
        let Some(mut clerk) = self.clerk.take_if(|_| self.director.is_none()) else { return };
        let site = self.site.clone();
        while !site.workshop.initialized() {
            let halt =
                site.failure().map(Halt::Failed).or(site.is_stopping().then_some(Halt::Stopped));
            if let Some(halt) = halt {
                blocking(move || clerk.halt(halt)).await;
                return pending().await;
            }
            site.news.notified().await;
        }
        let task_bytes = site.workshop.get().map_or(0, |workshop| workshop.plan.task_bytes);
        self.gauge = (task_bytes > 0).then(|| Gauge::start(site.assignment.state.join("log")));
        let crew = Crew::of(clerk.view());
        let (clerk, Some(ledger)) = blocking(move || clerk.catch_up()).await else {
            return pending().await;
        };
        self.director = Some(
            Director::new(crew, ledger, site.assignment.options.save_every).reading(task_bytes),
        );
        (self.clerk, self.started) = (Some(clerk), Instant::now());
    }

    /// Whether storage is at work on something that the director needs.
    pub fn is_waiting(&mut self) -> bool {
        self.take_outcome();
        self.clerk.is_none()
    }

    /// Answers the sum of all reports.
    pub fn decide(&mut self, mut report: Report) -> Orders {
        self.take_outcome();
        let Some(director) = &mut self.director else { return Orders::default() };
        let now = self.started.elapsed();
        if self.told_host.is_none() {
            tracing::info!("every node has reported, and work goes on");
        }
        self.usage.add(mem::take(&mut report.usage));
        if let Some(delay) = self.gauge.as_ref().and_then(Gauge::read) {
            director.handle_storage_delay(delay, now);
        }
        director.handle_report(report, now);
        let mut orders = director.poll_orders(now);
        for exclusion in director.poll_exclusions() {
            self.site.tell_host(ToHost::Exclude(exclusion));
        }
        let effect = director.poll_effect();
        if let Some(saver) = effect.as_ref().and_then(saver) {
            orders.commands.push(Command::Count(saver));
            self.counting = effect;
        } else if let Some(effect) = effect.or(self.counting.take())
            && let Some(mut clerk) = self.clerk.take()
        {
            let (site, usage, (done, back)) =
                (self.site.clone(), mem::take(&mut self.usage), mpsc::channel());
            self.back = Some(back);
            drop(blocking(move || {
                // Without an outcome the epoch is over, and the clerk has told the host why.
                if let Some(outcome) = clerk.carry_out(effect, usage) {
                    let _ = done.send((clerk, outcome));
                    site.news.notify_one();
                }
            }));
        }
        self.tell_host(false);
        orders
    }

    fn take_outcome(&mut self) {
        if let Some((clerk, outcome)) = self.back.as_ref().and_then(|back| back.try_recv().ok())
            && let Some(director) = &mut self.director
        {
            director.handle_outcome(outcome);
            self.log_len = clerk.log_len();
            self.clerk = Some(clerk);
            self.tell_host(true);
        }
    }

    fn tell_host(&mut self, at_once: bool) {
        let Some(director) = &self.director else { return };
        let busy = director.is_busy();
        let told = self
            .told_host
            .is_some_and(|(when, was)| was == busy && when.elapsed() < PROGRESS_EVERY);
        if at_once || !told {
            self.told_host = Some((Instant::now(), busy));
            self.site.tell_host(ToHost::Progress {
                progress: director.progress(),
                log_len: self.log_len,
                busy,
            });
        }
    }
}

fn saver(effect: &Effect) -> Option<Saver> {
    match effect {
        Effect::Commit { change: Change::Mapped { .. }, .. } => Some(Saver::Save),
        Effect::Commit { change: Change::Reduced(wave), .. } if wave.stage == Stage::FIRST => {
            Some(Saver::Wave)
        }
        _ => None,
    }
}

impl Drop for Leader {
    /// The next epoch's leader will put it in a record.
    fn drop(&mut self) {
        self.site.usage().add(mem::take(&mut self.usage));
    }
}
