//! What the leader's host reports: lines for the user, and the heartbeat file.

use std::{
    mem::{Discriminant, discriminant},
    time::Duration,
};

use logstep_collective::membership::Waiting;
use logstep_io::time::Instant;
use logstep_protocol::{message::record::ExcludedHost, saved::progress::Progress};
use logstep_state::{date::unix_ms, errors::full_disk_warning, heartbeat::Heartbeat, waiting};
use logstep_timing::{FALTERING, OUTAGE, ROUND};

use super::{console::Console, epoch_log::LoggedEpoch, host_names::HostNames, status::ROOM};

pub(super) struct ProgressReporter {
    console: Console,
    host_names: HostNames,
    suspect_after: Duration,
    /// Set while this host leads.
    heartbeat: Option<Heartbeat>,
    next_heartbeat: Instant,
    announced_phases: u64,
    wait: Option<Wait>,
    /// When storage was last found full, unless work has been saved since.
    found_full: Option<Instant>,
}

struct Wait {
    kind: Discriminant<Waiting>,
    since: Instant,
    is_told: bool,
}

impl ProgressReporter {
    pub fn new(console: Console, host_names: HostNames, suspect_after: Duration) -> Self {
        // Delay the first note, so that a launch that starts at once writes none.
        let next_heartbeat = Instant::now() + ROUND / 4;
        Self {
            console,
            host_names,
            suspect_after,
            heartbeat: None,
            next_heartbeat,
            announced_phases: 0,
            wait: None,
            found_full: None,
        }
    }

    pub fn is_leading(&self) -> bool {
        self.heartbeat.is_some()
    }

    /// This host leads an epoch, which follows `before`.
    pub fn lead(
        &mut self,
        before: Option<&LoggedEpoch>,
        LoggedEpoch { opening, position }: &LoggedEpoch,
    ) {
        let before = before.filter(|before| before.opening.launch.id == opening.launch.id);
        self.console.say(self.host_names.describe(before.map(AsRef::as_ref), &opening.view));
        let is_news = |it: &&_| before.is_none_or(|before| !before.opening.excluded.contains(it));
        for ExcludedHost { host, reason } in opening.excluded.iter().filter(is_news) {
            self.console.warn(format!("warning: host {host} is excluded: {reason}"));
        }
        self.next_heartbeat = Instant::now();
        self.heartbeat = Some(Heartbeat {
            beat: 0,
            launch: opening.launch.id,
            epoch: opening.view.epoch,
            opening_position: *position,
            log_len: position + 1,
            progress: self.heartbeat.take().and_then(|heartbeat| heartbeat.progress),
            waiting_for: None,
            suspect_after: self.suspect_after,
            unix_ms: 0,
        });
    }

    pub fn step_down(&mut self) {
        self.heartbeat = None;
        self.console.clear();
    }

    /// The leader reports a phase only once its record is durable.
    pub fn handle_progress(&mut self, progress: Progress, log_len: u64) {
        let Some(heartbeat) = &mut self.heartbeat else { return };
        let Progress { saved_phases: phases, saved_tasks: saved, total_tasks: total, .. } =
            progress;
        if phases > self.announced_phases {
            let is_inherited =
                heartbeat.progress.is_none() && log_len <= heartbeat.opening_position + 1;
            let news = if is_inherited { "going on from" } else { "saved" };
            self.console.say(format!("{news} phase {phases}: {saved} of {total} tasks"));
            (self.announced_phases, self.found_full) = (phases, None);
        }
        heartbeat.log_len = heartbeat.log_len.max(log_len);
        heartbeat.progress = Some(progress.clone());
        self.console.progress(progress);
    }

    /// Says that storage is full, once for as long as it stays so.
    pub fn handle_full_disk(&mut self, cause: &str) {
        if !self.is_disk_full() {
            self.console.warn(full_disk_warning(cause.lines().last().unwrap_or("no room is left")));
        }
        self.found_full = Some(Instant::now());
    }

    fn is_disk_full(&self) -> bool {
        self.found_full.is_some_and(|then| then.elapsed() < OUTAGE)
    }

    /// Says what this host waits for, once for each kind of wait.
    pub fn handle_waiting(&mut self, waiting: Option<Waiting>, speaks_for_all: bool) {
        let room = self.is_disk_full().then(|| ROOM.to_owned());
        if let Some(heartbeat) = &mut self.heartbeat {
            heartbeat.waiting_for = room.or(waiting.map(|waiting| waiting.to_string()));
        }
        let Some(waiting) = waiting else { return self.wait = None };
        let kind = discriminant(&waiting);
        self.wait.take_if(|wait| wait.kind != kind);
        let wait = self.wait.get_or_insert(Wait { kind, since: Instant::now(), is_told: false });
        let is_ours_to_tell =
            speaks_for_all || !matches!(waiting, Waiting::Members(_) | Waiting::Arrivals(_));
        if is_ours_to_tell && !wait.is_told && wait.since.elapsed() >= FALTERING {
            wait.is_told = true;
            self.console.say(format!("waiting for {waiting}"));
        }
    }

    /// What to leave for `logstep status` before the first epoch, if it is due.
    pub fn poll_waiting(&mut self, waiting: Option<Waiting>) -> Option<waiting::Waiting> {
        (Instant::now() >= self.next_heartbeat).then(|| {
            self.next_heartbeat = Instant::now() + ROUND / 2;
            let cause = waiting.map_or("the job to be planned".into(), |it| it.to_string());
            waiting::Waiting { cause, unix_ms: unix_ms() }
        })
    }

    /// The next heartbeat, if one is due. A host that storage has failed may still be able to write it,
    /// and would then keep outsiders from taking over.
    pub fn poll_heartbeat(&mut self) -> Option<Heartbeat> {
        if self.wait.as_ref().is_some_and(|wait| wait.kind == discriminant(&Waiting::Storage)) {
            return None;
        }
        let heartbeat =
            self.heartbeat.as_mut().filter(|_| Instant::now() >= self.next_heartbeat)?;
        self.next_heartbeat = Instant::now() + ROUND.mul_f64(0.8);
        heartbeat.beat += 1;
        heartbeat.unix_ms = unix_ms();
        Some(heartbeat.clone())
    }
}
