//! Feeding a reducer for one [`Stint`].
//!
//! A pipe holds hours of work for some reducers. So when the time is up, the lines that are still in it are
//! taken back, and left to the next call.

use std::{
    fs::File,
    io::{self, Read, Write},
    mem,
    os::fd::AsRawFd,
    time::Instant,
};

use anyhow::{Context as _, Result};
use logstep_api::{Pairs, Stint};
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

impl Shell<'_> {
    /// As [`filter`](Self::filter), with a line for each pair.
    pub fn reduce(self, pairs: &mut Pairs, sink: Sink) -> Result<()> {
        let cx = self.cx;
        let mut running = self.start(sink)?;
        let mut feed = |running: &mut Running, bytes| {
            lines::join_up_to(bytes, pairs, &mut |lines| running.feed(lines), cx)
        };
        let mut fed = 0;
        while fed < DOSED_BYTES
            && let dose @ 1.. = feed(&mut running, 1 + fed / DOSE_SHARE)?
        {
            running.await_reading()?;
            fed += dose;
        }
        feed(&mut running, u64::MAX)?;
        running.await_reading()?;
        running.finish()
    }
}

impl Running<'_> {
    /// A reducer that only waits, as for a server, shows its progress by reading.
    pub(super) fn note_reading(&mut self) -> io::Result<()> {
        let Some(stint) = self.shell.cx.stint() else { return Ok(()) };
        let unread = self.unread()?;
        if unread < mem::replace(&mut self.last_unread, unread) {
            self.shell.cx.note_progress();
            stint.note_reading();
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
        let Some(stint) = self.shell.cx.stint() else { return Ok(()) };
        if self.last_try_to_end.elapsed() < LONGEST_WAIT || !stint.is_over() {
            return Ok(());
        }
        self.last_try_to_end = Instant::now();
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
        stdin.write_all(&unread[..end.map_or(unread.len(), |(at, _)| at)])?;
        Ok(end.map(|(_, key)| key.to_vec()))
    }

    /// How many bytes the command may yet read from its pipe.
    fn unread(&self) -> io::Result<u64> {
        let stdin = self.stdin.as_ref().filter(|_| !self.is_done());
        Ok(stdin.map(ioctl_fionread).transpose()?.unwrap_or(0))
    }
}
