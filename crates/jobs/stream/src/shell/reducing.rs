//! Feeding a reducer for one [`Stint`].
//!
//! A pipe holds hours of work for some reducers. So when the time is up, the lines that are still in it are
//! taken back, and left to the next call. If it has read too much for that, the call is given up: see
//! [`Ration`](logstep_api::Ration).

use std::{
    cell::Cell,
    fs::File,
    io::{self, Read, Write},
    mem,
    os::fd::AsRawFd,
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail};
use logstep_api::{Overrun, Pairs, Stint};
use logstep_timing::ROUND;
use logstep_watch::{Fault, Watcher};
use rustix::{
    fs::{Mode, OFlags, open},
    io::ioctl_fionread,
};

use super::{Awaited, LONGEST_WAIT, Running, Shell, try_again};
use crate::{Sink, lines};

/// A program's own buffer may hold as much work, and nothing can be taken back from that. So the first bytes
/// come in doses, each of one in so many of those that it has read.
const DOSED_BYTES: u64 = 64 << 10;
const DOSE_SHARE: u64 = 4;

/// After its last reading, a reducer that reads key by key may have the one at hand and two more to do.
const PAUSES_OF_PATIENCE: u32 = 4;

/// How a command gets on with its input.
pub(super) struct Intake {
    /// The bytes that have been left in its pipe, and those that it had read at the last turn.
    pub fed: u64,
    read: u64,
    /// Whether it has since it last read.
    pub has_written: bool,
    /// For how long it has not read, and the longest earlier such time. This thread's own stalls are left out.
    pause: Duration,
    longest_pause: Duration,
    /// The size of the first key's lines, once another has come.
    first_key_bytes: Rc<Cell<u64>>,
    last_turn: Instant,
    last_try_to_end: Instant,
}

impl Intake {
    pub fn new() -> Self {
        let (fed, read, has_written, pause, longest_pause) = Default::default();
        let (first_key_bytes, now) = (Rc::new(u64::MAX.into()), Instant::now());
        Self {
            fed,
            read,
            has_written,
            pause,
            longest_pause,
            first_key_bytes,
            last_turn: now,
            last_try_to_end: now,
        }
    }
}

impl Shell<'_> {
    /// As [`filter`](Self::filter), with a line for each pair.
    pub fn reduce(self, pairs: &mut Pairs, sink: Sink) -> Result<()> {
        let cx = self.cx;
        let mut running = self.start(sink)?;
        let done = running.reduce(pairs);
        let Some(stint) = cx.stint() else { return done };
        let (bytes, took) = (running.intake.fed, running.started.elapsed());
        let ration = &mut *stint.ration.lock();
        match &done {
            Ok(()) => ration.handle_success(bytes, took, stint.time()),
            Err(error) if error.is::<Overrun>() => {
                cx.log(
                    None,
                    &format!(
                        "{error}, so it starts again with fewer. A longer --save-every spares that"
                    ),
                );
                ration.handle_overrun(bytes, took);
            }
            Err(_) if ration.bytes().is_some() && running.has_given_up() => {
                ration.handle_failure();
                bail!(Overrun);
            }
            Err(_) => {}
        }
        done
    }
}

impl Running<'_> {
    fn reduce(&mut self, pairs: &mut Pairs) -> Result<()> {
        let (cx, first_key_bytes) = (self.shell.cx, self.intake.first_key_bytes.clone());
        let ration = cx.stint().and_then(|it| it.ration.lock().bytes()).unwrap_or(u64::MAX);
        let (mut first_key, mut given, gate) = (None, 0, self.intake.fed);
        let mut note_line = |key: &[u8], bytes| {
            let start = &key[..key.len().min(Stint::KEY_BYTES)];
            if first_key_bytes.get() == u64::MAX
                && first_key.get_or_insert_with(|| start.to_vec()) != start
            {
                first_key_bytes.set(gate + given);
            }
            given += bytes;
            cx.stint().filter(|_| given >= ration).inspect(|it| it.take_no_more_keys());
        };
        let mut feed = |running: &mut Running, bytes| {
            lines::join_up_to(bytes, pairs, &mut note_line, &mut |lines| running.feed(lines), cx)
        };
        let mut fed = 0;
        while fed < DOSED_BYTES
            && let dose @ 1.. = feed(self, 1 + fed / DOSE_SHARE)?
        {
            self.await_reading()?;
            fed += dose;
        }
        feed(self, u64::MAX)?;
        self.await_reading()?;
        self.note_reading()?;
        self.finish()
    }

    /// Whether it has failed of its own accord, and not by a signal.
    fn has_given_up(&self) -> bool {
        match self.child.watcher().and_then(Watcher::fault) {
            Some(fault) => matches!(fault, Fault::Stage { status, .. } if status.code().is_some()),
            None => matches!(self.child.try_wait(), Ok(Some(status)) if status.code() > Some(0)),
        }
    }

    /// A reducer that only waits, as for a server, shows its progress by reading.
    pub(super) fn note_reading(&mut self) -> io::Result<()> {
        let Some(stint) = self.shell.cx.stint() else { return Ok(()) };
        let (read, intake) = (self.intake.fed.saturating_sub(self.unread()?), &mut self.intake);
        intake.pause +=
            mem::replace(&mut intake.last_turn, Instant::now()).elapsed().min(2 * LONGEST_WAIT);
        if read > mem::replace(&mut intake.read, read) {
            self.shell.cx.note_progress();
            stint.note_reading();
            intake.longest_pause = intake.longest_pause.max(mem::take(&mut intake.pause));
            intake.has_written = false;
        }
        Ok(())
    }

    /// Gives up a call that is at work on several keys that it has read long ago, unless that could leave a trace.
    pub(super) fn check_for_overrun(&self) -> Result<()> {
        let Some(stint) = self.shell.cx.stint().filter(|_| !self.exited) else { return Ok(()) };
        let Intake { read, has_written, pause, longest_pause, ref first_key_bytes, .. } =
            self.intake;
        // One that neither reads nor writes may still be starting.
        if (has_written || self.stdin.is_none())
            && read > first_key_bytes.get()
            && pause
                > stint.ration.lock().patience(stint.time()).max(PAUSES_OF_PATIENCE * longest_pause)
            && !stint.is_job_stopping()
            && let Some(watcher) = self.child.watcher()
            && watcher.kill_if_repeatable()
        {
            watcher.await_end(ROUND);
            bail!(Overrun);
        }
        Ok(())
    }

    /// Waits until the pipe is empty.
    fn await_reading(&mut self) -> Result<()> {
        while self.unread()? > 0 {
            self.turn(Awaited::Reading)?;
            self.end_if_due()?;
        }
        Ok(())
    }

    /// Once a reducer's stint is over, gives it only the next key or two of those in its pipe.
    pub(super) fn end_if_due(&mut self) -> Result<()> {
        // The values of one key cannot be parted, whatever they look like.
        let Some(stint) = self.shell.cx.stint().filter(|_| self.shell.key.is_none()) else {
            return Ok(());
        };
        if self.intake.last_try_to_end.elapsed() < LONGEST_WAIT || !stint.is_over() {
            return Ok(());
        }
        self.intake.last_try_to_end = Instant::now();
        let last_key = self.take_back().context("cannot write to a command")?;
        last_key.map_or(Ok(()), |key| {
            stint.end_after(&key);
            self.finish()
        })
    }

    /// Leaves in the pipe only the lines up to the end of some key, and gives that. Leaves all if no key ends there.
    fn take_back(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut unread = vec![0; self.unread()? as usize];
        let Some(stdin) = &mut self.stdin else { return Ok(None) };
        // A reading end that was kept open would hide that the command has closed its own.
        let path = format!("/proc/self/fd/{}", stdin.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let Ok(mut pipe) = open(path, flags, Mode::empty()).map(File::from) else {
            return Ok(None);
        };
        // One read takes all, so the command cannot get a later byte before an earlier one.
        match pipe.read(&mut unread) {
            Err(error) if try_again(&error) => return Ok(None),
            bytes => unread.truncate(bytes?),
        }
        if ioctl_fionread(&pipe)? > 0 {
            return Err(io::Error::other("its pipe could not be emptied at once"));
        }
        let end = lines::end_of_a_key(&unread, Stint::KEY_BYTES);
        let (left, taken) = unread.split_at(end.map_or(unread.len(), |(at, _)| at));
        stdin.write_all(left)?;
        self.intake.fed -= taken.len() as u64;
        Ok(end.map(|(_, key)| key.to_vec()))
    }

    /// How many bytes the command may yet read from its pipe.
    fn unread(&self) -> io::Result<u64> {
        let stdin = self.stdin.as_ref().filter(|_| !self.is_done());
        Ok(stdin.map(ioctl_fionread).transpose()?.unwrap_or(0))
    }
}
