//! A host's dealings with the commit log: finding its end, and opening epochs.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use logstep_collective::{
    membership::{LogStatus, Opening},
    view::{Epoch, Host, View, ViewId},
};
use logstep_protocol::{
    losses::Losses,
    message::record::{EpochRecord, Halt, Launch, Record, Sealed},
    stored,
};
use logstep_state::heartbeat::Heartbeat;
use logstep_store::log::{Appended, Log, LogId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::messages::Ending;

/// A durable record that opens an epoch, or revises its view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedEpoch {
    /// The record.
    pub opening: Arc<EpochRecord>,
    /// Its number in the log.
    pub position: u64,
}

/// What one host knows of the log's end. It reads only the records that it must.
#[derive(Debug)]
pub struct EpochLog {
    log: Log,
    /// The number of records known to be durable. `opened` is the last of them that opens an epoch.
    len: u64,
    opened: Option<LoggedEpoch>,
    last: Last,
    /// The latest epoch whose seal this host has found withdrawn.
    sealed_in: Option<Epoch>,
}

/// What to do about a view.
#[derive(Debug)]
pub enum Next {
    /// Do not propose it: the log has changed since the view was made.
    Yield,
    /// Plan a launch, and [`EpochLog::open`] the view with it.
    Launch,
    /// [`EpochLog::open`] the view with this launch, which goes on because a host of the last view
    /// survives.
    Continue(Box<Launch>),
}

#[derive(Debug)]
enum Last {
    Open,
    Halt(Halt),
    Sealed(Box<Sealed>),
}

impl EpochLog {
    /// Knows nothing yet.
    pub fn new(log: Log) -> Self {
        Self { log, len: 0, opened: None, last: Last::Open, sealed_in: None }
    }

    /// Takes in a record that a peer has passed on.
    pub fn learn(&mut self, opened: LoggedEpoch) {
        self.log.expect(opened.opening.launch.log);
        if opened.position >= self.len {
            (self.len, self.last) = (opened.position + 1, Last::Open);
            self.opened = Some(opened);
        }
    }

    /// Catches up with the log. With a recent heartbeat, that takes a constant number of requests.
    pub fn look(&mut self, heartbeat: Option<&Heartbeat>) -> Result<()> {
        let mut from = self.len;
        if let Some(heartbeat) = heartbeat.filter(|heartbeat| heartbeat.log_len > self.len)
            && self.confirm(heartbeat)?
        {
            from = self.len.max(heartbeat.log_len - 1);
        }
        let mut end = self.log.len(from)?;
        // The log lacks the last record that the heartbeat tells of, as when it has been restored.
        if end == from && from > self.len {
            (from, end) = (self.len, self.log.len(self.len)?);
        }
        let mut last = None;
        for position in (from..end).rev() {
            // A stale cache may hide a record. Stop then: being behind is harmless, but skipping a
            // record is not.
            let Some(record) = self.read(position)? else { return Ok(()) };
            let Record::Epoch(opening) = record else {
                last.get_or_insert((position, record));
                continue;
            };
            self.learn(LoggedEpoch { opening: Arc::new(opening), position });
            break;
        }
        if let Some((position, record)) = last {
            self.absorb(position, record);
        }
        Ok(())
    }

    /// Catches up with the log, and says whether and how `view` may be proposed.
    pub fn consider(&mut self, view: &View, heartbeat: Option<&Heartbeat>) -> Result<Next> {
        let len_when_judged = self.len;
        self.look(heartbeat)?;
        let latest = self.opened.as_ref().map(|opened| &*opened.opening);
        if latest.map_or(ViewId(0), |latest| latest.view.id()).next() != view.id() {
            return Ok(Next::Yield);
        }
        // Survivors come first in a view, so it is enough to look at its first host.
        let survives = |latest: &&EpochRecord| {
            view.hosts
                .first()
                .is_some_and(|first| latest.view.hosts.iter().any(|h| h.id == first.id))
        };
        Ok(match (latest.filter(survives), &self.last) {
            (Some(latest), Last::Open) => Next::Continue(
                Launch { discards: <_>::default(), review: None, ..latest.launch.clone() }.into(),
            ),
            // No host survives, so start a new launch, unless the log has grown. That would show
            // that the hosts which were taken for dead are alive.
            (None, Last::Open | Last::Halt(_)) if self.len == len_when_judged => Next::Launch,
            _ => Next::Yield,
        })
    }

    /// Makes a `view` that [continues](Next::Continue) the launch a revision, if the latest is of this `epoch` and has
    /// the same leader.
    pub fn revise(&self, view: &mut View, epoch: Epoch) {
        let latest = self.opened.as_ref().map(AsRef::<View>::as_ref).filter(|it| it.epoch == epoch);
        if let Some(latest) = latest.filter(|it| it.node_ids().next() == view.node_ids().next())
            && !self.follows_a_seal(view)
        {
            view.revise(latest);
        }
    }

    /// The losses so far, if `view` were opened at this time. A job that has failed, or that its user has
    /// stopped, starts afresh.
    pub fn losses_at(&self, view: &View, unix_ms: u64) -> Losses {
        let goes_on = matches!(self.last, Last::Open | Last::Halt(Halt::Deserted));
        let Some(LoggedEpoch { opening, .. }) = self.opened.as_ref().filter(|_| goes_on) else {
            return Losses::default();
        };
        let lasted = Duration::from_millis(unix_ms.saturating_sub(opening.unix_ms));
        let mut losses = opening.losses.carried_on(&opening.view, lasted, view);
        // Hosts that were told to leave have saved their work.
        losses.since_crash.take_if(|_| !matches!(self.last, Last::Open));
        losses
    }

    /// Appends the record that opens an epoch, unless another record stands in its way.
    pub fn open(&mut self, mut opening: EpochRecord, next: &Next) -> Result<()> {
        let known = self.opened.as_ref().map(|opened| opened.opening.launch.log);
        opening.launch.log = known.unwrap_or(LogId(opening.launch.id));
        let record = Record::Epoch(opening);
        // The old leader may take this position with a phase. If the launch goes on, try the next
        // position until the record is in, which fences that leader unless it is a revision.
        while let Some(Record::Phase(_)) = self.append(&record)?
            && matches!(next, Next::Continue(_))
        {}
        Ok(())
    }

    /// Records the end of a launch whose last host has no node left to do so.
    pub fn halt(&mut self, epoch: Epoch, halt: Halt) -> Result<()> {
        self.look(None)?;
        let is_ours = self.opened.as_ref().is_some_and(|opened| opened.as_ref().epoch == epoch);
        if is_ours && matches!(self.last, Last::Open) {
            self.append(&Record::Halt(halt))?;
        }
        Ok(())
    }

    /// How many records it is known to have.
    pub fn records(&self) -> u64 {
        self.len
    }

    /// Where the log begins.
    pub fn first_path(&self) -> PathBuf {
        self.log.path(0)
    }

    /// Where the record of the latest epoch lies.
    pub fn opened_path(&self) -> Option<PathBuf> {
        self.opened.as_ref().map(|opened| self.log.path(opened.position))
    }

    /// The record of the latest epoch.
    pub fn opened(&self) -> Option<&LoggedEpoch> {
        self.opened.as_ref()
    }

    /// The record that decides the output, if there is one.
    pub fn sealed(&self) -> Option<&Sealed> {
        if let Last::Sealed(sealed) = &self.last { Some(sealed) } else { None }
    }

    /// Notes that the sealed folder has been withdrawn, so that more records may follow the seal.
    pub fn void_seal(&mut self) {
        self.last = Last::Open;
        self.sealed_in = self.opened.as_ref().map(|opened| opened.as_ref().epoch);
    }

    /// Whether that has happened in the epoch before `view`'s.
    pub fn follows_a_seal(&self, view: &View) -> bool {
        self.sealed_in.map(Epoch::next) == Some(view.epoch)
    }

    /// Takes the seal for the end of an earlier launch, whose output this host means to replace.
    pub fn outdate_seal(&mut self) {
        self.last = Last::Halt(Halt::Stopped);
    }

    /// What membership needs to know.
    pub fn log_status(&self, heartbeat: Option<&Heartbeat>) -> LogStatus<LoggedEpoch, Ending> {
        let ending = match &self.last {
            Last::Open => None,
            Last::Halt(halt) => Some(Ending::Halted(halt.clone())),
            Last::Sealed(_) => Some(Ending::Complete),
        };
        let beat =
            heartbeat.map_or(0, |heartbeat| heartbeat.beat ^ u64::from(heartbeat.epoch.0) << 32);
        let heartbeat = xxh3_64_with_seed(&self.len.to_le_bytes(), beat);
        LogStatus { opening: self.opened.clone(), ending, heartbeat }
    }

    /// Whether the log holds the epoch that a heartbeat names. The heartbeat may be left over from
    /// a log that was deleted.
    fn confirm(&mut self, heartbeat: &Heartbeat) -> Result<bool> {
        let position = heartbeat.opening_position;
        if position >= self.len
            && let Some(Record::Epoch(opening)) = self.read(position)?
        {
            self.learn(LoggedEpoch { opening: Arc::new(opening), position });
        }
        Ok(self.opened.as_ref().is_some_and(|opened| {
            opened.position == position && opened.opening.launch.id == heartbeat.launch
        }))
    }

    /// Tries to append a record. If another took its position, returns that one.
    fn append(&mut self, record: &Record) -> Result<Option<Record>> {
        let position = self.len;
        let bytes = stored::encode(record)?;
        let appended = match record {
            Record::Epoch(it) => self.log.append_or_begin(position, &bytes, it.launch.log)?,
            _ => self.log.append(position, &bytes)?,
        };
        let rival = match appended {
            Appended::Won => None,
            Appended::Lost(bytes) => Some(self.decode(position, &bytes)?),
        };
        self.absorb(position, rival.as_ref().unwrap_or(record).clone());
        Ok(rival)
    }

    fn absorb(&mut self, position: u64, record: Record) {
        self.last = match record {
            Record::Epoch(opening) => {
                return self.learn(LoggedEpoch { opening: Arc::new(opening), position });
            }
            Record::Phase(_) => Last::Open,
            Record::Halt(halt) => Last::Halt(halt),
            Record::Sealed(sealed) => Last::Sealed(Box::new(sealed)),
        };
        self.len = position + 1;
    }

    fn read(&self, position: u64) -> Result<Option<Record>> {
        self.log.read(position)?.map(|bytes| self.decode(position, &bytes)).transpose()
    }

    fn decode(&self, position: u64, bytes: &[u8]) -> Result<Record> {
        stored::decode(bytes).with_context(|| {
            let path = self.log.path(position);
            format!("{} was written by another version of logstep: use that one", path.display())
        })
    }
}

impl Opening for LoggedEpoch {
    fn with_hosts(&self, hosts: Vec<Host>) -> Self {
        let mut opening = EpochRecord::clone(&self.opening);
        opening.view.hosts = hosts;
        Self { opening: Arc::new(opening), ..*self }
    }
}

impl AsRef<View> for LoggedEpoch {
    fn as_ref(&self) -> &View {
        &self.opening.view
    }
}
