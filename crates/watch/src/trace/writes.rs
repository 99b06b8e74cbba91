//! Sees how each write to an attempt's own files ends, since many programs ignore that, and exit with 0.
//!
//! To stop at every write would slow each pipeline down. So a program's writes are stopped only once it has such a file
//! open, by a second filter that it is made to install. That filter knows the program by the addresses of its code, and
//! so lets go of the next program that the process runs. See `journal/failed-writes.md`.

use std::{
    fs, io,
    os::{fd::IntoRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use libc::*;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::{
    Tracer,
    filters::{self, WRITES},
    tracee::{Answer, Tracee},
};
use crate::{Fault, tree::Doubt};

/// Linux writes no more in one call.
const MOST_BYTES: u64 = 0x7fff_f000;

/// Which of a program's writes are stopped.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Coverage {
    #[default]
    None,
    /// It has inherited a file, and installs the filter as it makes its first call.
    Due,
    /// Its standard output is a pipe.
    AllButOutput,
    All,
}

/// A call at whose end its thread is to stop.
pub enum Awaited {
    /// It has taken the place of the thread's own.
    Substitute(Answer),
    /// That too, and it installs the filter.
    Filter(Answer, Coverage),
    /// It may be asked for a number of bytes.
    Write { descriptor: i32, bytes: Option<u64> },
    /// It makes, opens, renames or removes this real path.
    Change(PathBuf),
}

impl Tracer<'_> {
    /// For any stopped call. Says whether it has been put off, and will be made again.
    #[allow(non_upper_case_globals)]
    pub(super) fn watch_writes(&mut self, tracee: Tracee, number: c_long, given: [u64; 5]) -> bool {
        let (coverage, int) =
            (self.threads[&tracee.0].coverage, |place: usize| given[place] as i32);
        let opens_nameless = |place| int(place) & O_TMPFILE == O_TMPFILE;
        let closed = match number {
            _ if coverage == Coverage::Due => return self.cover(tracee),
            SYS_open | SYS_openat if opens_nameless(1 + usize::from(number == SYS_openat)) => {
                return coverage == Coverage::None
                    && self.tree.fence.is_some()
                    && self.cover(tracee);
            }
            _ if coverage == Coverage::None => return false,
            SYS_close => int(0)..=int(0),
            SYS_dup2 | SYS_dup3 => int(1)..=int(1),
            SYS_close_range => int(0)..=given[1].min(i32::MAX as u64) as i32,
            SYS_execve | SYS_execveat | SYS_exit_group => {
                self.own_files(tracee).iter().for_each(|it| self.flush(tracee, it));
                return false;
            }
            _ => {
                if let Some(&(_, place)) = WRITES.iter().find(|it| it.0 == number) {
                    let bytes = [SYS_write, SYS_pwrite64].contains(&number).then_some(given[2]);
                    self.awaited.insert(tracee.0, Awaited::Write { descriptor: int(place), bytes });
                }
                return false;
            }
        };
        if coverage == Coverage::AllButOutput && closed.contains(&STDOUT_FILENO) {
            return self.cover(tracee);
        }
        let mut files = match closed.start() == closed.end() {
            true => Vec::from_iter(self.own_file(tracee, *closed.start())),
            false => self.own_files(tracee),
        };
        files.retain(|(descriptor, _)| closed.contains(descriptor));
        files.iter().for_each(|it| self.flush(tracee, it));
        false
    }

    /// For a call that is about to change a `real` path of the attempt's own, and that `opens` it for that, or not.
    pub(super) fn watch_change(&mut self, tracee: Tracee, real: PathBuf, opens: bool) {
        if opens && self.threads[&tracee.0].coverage == Coverage::None {
            self.cover(tracee);
        } else {
            self.awaited.insert(tracee.0, Awaited::Change(real));
        }
    }

    /// For a process that has begun a new program, and whose last one had this `coverage`.
    pub(super) fn coverage_after_exec(&mut self, tracee: Tracee, coverage: Coverage) -> Coverage {
        if coverage == Coverage::None || self.own_files(tracee).is_empty() {
            return Coverage::None;
        }
        self.note_writer(tracee, false);
        Coverage::Due
    }

    /// Has a thread that is about to make a call install the filter first. Says whether it does.
    pub(super) fn cover(&mut self, tracee: Tracee) -> bool {
        let spares_output = self.threads[&tracee.0].coverage != Coverage::AllButOutput
            && tracee.file(STDOUT_FILENO).is_none();
        let coverage = if spares_output { Coverage::AllButOutput } else { Coverage::All };
        let filter = tracee.code().map(|code| filters::of_writes(&code, spares_output));
        match filter.and_then(|it| tracee.install_first(&it)) {
            Ok(answer) => {
                self.awaited.insert(tracee.0, Awaited::Filter(answer, coverage));
                true
            }
            Err(error) => {
                self.handle_filter(tracee, coverage, Err(error));
                false
            }
        }
    }

    fn handle_filter(&mut self, tracee: Tracee, coverage: Coverage, outcome: io::Result<()>) {
        let process = self.threads[&tracee.0].process;
        let threads = self.threads.values_mut().filter(|it| it.process == process);
        threads.for_each(|it| it.coverage = coverage);
        // Otherwise it has been killed.
        if let Some(error) = outcome.err().filter(|_| tracee.call().is_some()) {
            self.give_up_on(tracee, &format!("takes no filter for its writes ({error})"));
        }
    }

    /// For a thread at the end of a call, which has this `result`.
    pub(super) fn handle_result(&mut self, tracee: Tracee, awaited: Awaited, result: i64) {
        let errno = i32::try_from(-result).ok().filter(|&it| it > 0);
        match awaited {
            Awaited::Substitute(answer) => tracee.give(answer, result),
            Awaited::Filter(answer, coverage) => {
                tracee.give(answer, result);
                // A number above 0 is that of a thread with a filter of its own.
                let error = io::Error::from_raw_os_error(errno.unwrap_or(EBUSY));
                self.handle_filter(tracee, coverage, if result == 0 { Ok(()) } else { Err(error) });
            }
            Awaited::Change(real) => match errno {
                Some(errno) => self.handle_error(tracee, &real, errno),
                None => {
                    let is_published = self.tree.fence().is_some_and(|it| it.publishes(&real));
                    self.note_writer(tracee, is_published);
                }
            },
            Awaited::Write { descriptor, bytes } => {
                let is_short = bytes.is_some_and(|it| result.cast_unsigned() < it.min(MOST_BYTES));
                let is_known = self.tree.state().writers.contains_key(&tracee.0);
                if is_known && errno.is_none() && !is_short && self.tree.state().doubts.is_empty() {
                    return;
                }
                let Some((_, real)) = self.own_file(tracee, descriptor) else { return };
                if !is_known {
                    // It has only inherited the file, as a subshell does.
                    self.note_writer(tracee, false);
                }
                match errno {
                    Some(errno) => self.handle_error(tracee, &real, errno),
                    // So a disk fills up. Most programs then write the rest, or get the error.
                    None if is_short => {
                        let fault = self.unwritten(tracee, &real, ENOSPC);
                        self.tree.state().doubts.insert(Doubt::ShortWrite(real), fault);
                    }
                    None => drop(self.tree.state().doubts.remove(&Doubt::ShortWrite(real))),
                }
            }
        }
    }

    pub(super) fn handle_error(&self, tracee: Tracee, real: &Path, errno: i32) {
        if comes_of_storage(errno) {
            self.tree.note_fault(self.unwritten(tracee, real, errno));
        }
    }

    fn unwritten(&self, tracee: Tracee, real: &Path, errno: i32) -> Fault {
        let is_shared = self.tree.fence().is_some_and(|it| it.publishes(real));
        let program = self.threads[&tracee.0].program.to_string();
        Fault::Unwritten { program, path: real.to_owned(), errno, is_shared }
    }

    /// A client of network storage takes a write at once, and gives its error to the next `close`. That may be one whose
    /// result nobody gets, as at an exit. So the watcher closes a copy first.
    #[allow(unsafe_code)]
    fn flush(&self, tracee: Tracee, (descriptor, real): &(i32, PathBuf)) {
        let process = Pid::from_raw(self.threads[&tracee.0].process);
        let process = process.and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
        let copy =
            process.and_then(|it| pidfd_getfd(it, *descriptor, PidfdGetfdFlags::empty()).ok());
        let error = match copy {
            // SAFETY: nothing else has this descriptor.
            Some(copy) => (unsafe { close(copy.into_raw_fd()) } < 0).then(io::Error::last_os_error),
            // Linux gives no copy before 5.6. NFS also tells whoever else syncs the file.
            None if self.tree.fence().is_some_and(|it| it.publishes(real)) => {
                let file = fs::File::open(tracee.entry(&format!("fd/{descriptor}")));
                file.and_then(|it| it.sync_data()).err()
            }
            None => None,
        };
        if let Some(errno) = error.and_then(|it| it.raw_os_error()) {
            self.handle_error(tracee, real, errno);
        }
    }

    /// Each of the attempt's own files that a process has open for writing.
    fn own_files(&self, tracee: Tracee) -> Vec<(i32, PathBuf)> {
        let links = fs::read_dir(tracee.entry("fd")).into_iter().flatten().flatten();
        let descriptors = links.filter_map(|it| it.file_name().to_str()?.parse().ok());
        descriptors.filter_map(|it| self.own_file(tracee, it)).collect()
    }

    /// It asks only `/proc`, since a look at the file itself may wait for its server.
    fn own_file(&self, tracee: Tracee, descriptor: i32) -> Option<(i32, PathBuf)> {
        let real = self.host_path(tracee, tracee.file(descriptor)?)?;
        let is_nameless = real.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
        let link = || fs::symlink_metadata(tracee.entry(&format!("fd/{descriptor}"))).ok();
        let is_own = is_nameless || self.tree.fence()?.owns(&real);
        (is_own && link()?.mode() & S_IWUSR != 0).then_some((descriptor, real))
    }

    /// What a process writes, its ancestors write too.
    fn note_writer(&mut self, tracee: Tracee, is_published: bool) {
        let process = self.threads[&tracee.0].process;
        let ancestors = std::iter::successors(Some(process), |&it| self.signals.parent_of(it));
        let writers = &mut self.tree.state().writers;
        // An id may have been used again, and so seem to be its own ancestor.
        for id in ancestors.take(self.threads.len()).chain([tracee.0]) {
            *writers.entry(id).or_default() |= is_published;
        }
    }
}

/// Programs provoke the other errors on purpose, as to learn what a file system can do.
fn comes_of_storage(errno: i32) -> bool {
    let of_room = [ENOSPC, EDQUOT, EFBIG];
    let of_faults = [EIO, EROFS, ESTALE, EREMOTEIO, ENOLINK, ECOMM];
    of_room.contains(&errno)
        || of_faults.contains(&errno)
        || (ENETDOWN..=EHOSTUNREACH).contains(&errno)
}
