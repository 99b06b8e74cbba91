//! Finds out whether a thread reads a file that it has opened for both reading and writing.
//!
//! Tasks that each fill in a part of one file open it so, and depend on nothing in it. To stop every `read` of
//! every process would cost too much. So only that thread stops at all its calls, and only until the answer
//! is known. In any doubt it has read the file.

use std::path::PathBuf;

use libc::*;

use super::tracee::Tracee;
use crate::paths::files_held_by;

/// A thread that has only written the file by then is taken to go on so. Each call has two.
const MOST_STOPS: u32 = 20_000;

#[derive(Clone)]
pub struct Following {
    /// The file's real path.
    pub file: PathBuf,
    stops: u32,
    has_written: bool,
}

impl Following {
    pub fn new(file: PathBuf) -> Self {
        Self { file, stops: 0, has_written: false }
    }

    /// For the start or the end of any call. Says whether the file is read, once that is known.
    #[allow(non_upper_case_globals)]
    pub fn is_read(&mut self, tracee: Tracee) -> Option<bool> {
        let Some((Some(number), arguments)) = tracee.call() else { return Some(true) };
        let is_at =
            |place: usize| tracee.file(arguments[place] as i32).as_ref() == Some(&self.file);
        let is_closed = || files_held_by(&[tracee.0]).is_ok_and(|held| !held.contains(&self.file));
        match number {
            SYS_read | SYS_readv | SYS_pread64 | SYS_preadv | SYS_preadv2 | SYS_splice
            | SYS_copy_file_range
                if is_at(0) =>
            {
                return Some(true);
            }
            SYS_sendfile if is_at(1) => return Some(true),
            SYS_mmap if is_at(4) => return Some(true),
            // Another thread or process may read it.
            SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork | SYS_sendmsg | SYS_io_submit => {
                return Some(true);
            }
            SYS_futex if !self.has_written => return Some(true),
            SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev if is_at(0) => {
                self.has_written = true
            }
            SYS_close if is_closed() => return Some(false),
            SYS_exit_group => return Some(false),
            _ => {}
        }
        self.stops += 1;
        (self.stops == MOST_STOPS).then_some(!self.has_written)
    }
}
