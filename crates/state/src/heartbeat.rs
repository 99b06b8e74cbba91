//! The file that the leader's host rewrites each second.
//!
//! It is only a hint, and no saved work rests on it. It tells a starting host where the log
//! ends, an outsider whether the job is alive, and `logstep status` what the job is doing. So nobody
//! waits long for it: a file server may keep it locked for minutes after its writer has vanished.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_collective::view::Epoch;
use logstep_io::{
    fs::{self, File},
    sync::mpsc,
    thread,
    time::Instant,
};
use logstep_protocol::saved::progress::Progress;
use logstep_timing::{FALTERING, POLL, STUCK_WRITE};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A sign of life from the leader's host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Counts its writer's heartbeats.
    pub beat: u64,
    /// The id of the launch.
    pub launch: u64,
    /// The epoch that its writer leads.
    pub epoch: Epoch,
    /// The position of that epoch's record.
    pub opening_position: u64,
    /// The log has at least so many records, and none of those opens a later epoch.
    pub log_len: u64,
    /// Where the job stands, once the leader has said.
    pub progress: Option<Progress>,
    /// What the hosts are waiting for, if anything. What the nodes are doing is in `progress`.
    pub waiting_for: Option<String>,
    /// The launch's `--suspect-after`. The heartbeat can pause for that long while a leader is replaced.
    pub suspect_after: Duration,
    /// When it was written, in milliseconds since 1970. For people only.
    pub unix_ms: u64,
}

/// Reads the heartbeat on other threads, and takes one that cannot be read in time to stand still.
#[derive(Default)]
pub struct HeartbeatReader {
    latest: Option<Heartbeat>,
    under_way: Option<(Instant, mpsc::Receiver<io::Result<Option<Heartbeat>>>)>,
    /// How many reads have been abandoned since the last that returned.
    abandoned: u32,
}

impl HeartbeatReader {
    /// The latest heartbeat that could be read, unless there is none or it is damaged.
    pub fn read(&mut self, state: &Path) -> io::Result<Option<Heartbeat>> {
        // A read may never return, though the next leader has long made a new file.
        let limit = STUCK_WRITE.after(self.abandoned);
        if self.under_way.take_if(|(began, _)| began.elapsed() > limit).is_some() {
            self.abandoned += 1;
        }
        let (began, result) = match self.under_way.take() {
            Some(earlier) => earlier,
            None => {
                let (state, (done, result)) = (state.to_owned(), mpsc::channel());
                thread::spawn("read", move || drop(done.send(Heartbeat::read(&state))))?;
                (Instant::now(), result)
            }
        };
        match result.recv_timeout(FALTERING.saturating_sub(began.elapsed())) {
            Ok(heartbeat) => (self.abandoned, self.latest) = (0, heartbeat?),
            Err(_) => self.under_way = Some((began, result)),
        }
        Ok(self.latest.clone())
    }

    /// Whether storage has yet to answer the last read.
    pub fn is_held_up(&self) -> bool {
        self.under_way.is_some()
    }
}

impl Heartbeat {
    /// Where it lies.
    pub fn path(state: &Path) -> PathBuf {
        state.join("heartbeat")
    }

    /// Unlike a [`HeartbeatReader`], this waits for as long as storage does.
    pub fn read(state: &Path) -> io::Result<Option<Self>> {
        // A read that meets a write may be torn.
        for _ in 0..3 {
            match fs::read(Self::path(state)).map(|bytes| Self::decode(&bytes)) {
                Ok(None) => thread::sleep(POLL.first),
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                result => return result,
            }
        }
        Ok(None)
    }

    /// Writes an epoch's first heartbeat, to a new file. If the last leader died in the middle of a
    /// write, the server may keep the old one locked for minutes.
    pub fn start(&self, state: &Path) -> io::Result<()> {
        let draft = Self::path(state).with_extension(self.epoch.to_string());
        self.write_to(&draft)?;
        fs::rename(draft, Self::path(state))
    }

    /// Writes over the last heartbeat. A rename would be atomic, but an NFS client can go on seeing
    /// the old file for a minute, whereas opening a file always shows its latest content.
    pub fn write(&self, state: &Path) -> io::Result<()> {
        self.write_to(&Self::path(state))
    }

    fn write_to(&self, path: &Path) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let file = File::options().write(true).create(true).truncate(false).no_follow().open(path);
        file?.write_all_at(&bytes, 0)
    }

    /// Ignores any bytes after the checksum, which are left over from an earlier, longer heartbeat.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (heartbeat, rest) = postcard::take_from_bytes(bytes).ok()?;
        let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
        rest.starts_with(&checksum.to_le_bytes()).then_some(heartbeat)
    }
}
