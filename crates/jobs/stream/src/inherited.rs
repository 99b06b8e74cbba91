//! The descriptors that logstep was started with, as by `3>>log` or `4<table`.
//!
//! No system call names their files, so the fence cannot see a write, and all tasks of a host would share one place in
//! what they read. To close them would hide that as well, since `echo x >&3; cat` succeeds. So a command gets a pipe
//! with one byte in the place of each, and fails if that has been read or written.

use std::{
    fs,
    io::{self, PipeReader, Write},
    os::{
        fd::{AsRawFd, RawFd},
        unix::fs::FileTypeExt,
    },
    path::{Path, PathBuf},
    process,
};

use logstep_api::shell_word;
use logstep_watch::Folders;
use rustix::{fs::OFlags, io::ioctl_fionread};

/// A descriptor that commands would inherit, and may not use.
pub struct Withheld {
    number: RawFd,
    /// It is `None` for a pipe, and for a file that has been deleted.
    path: Option<PathBuf>,
}

/// What one command has in the place of such a descriptor.
pub struct StandIn<'a> {
    withheld: &'a Withheld,
    pipe: PipeReader,
}

impl Withheld {
    /// Those of this process that are open on a file which tasks may not change, or that read a pipe. The rest lead to
    /// a device or a server, as the socket of an MPI launcher does.
    pub fn all(folders: &Folders) -> io::Result<Vec<Self>> {
        let names = fs::read_dir("/proc/self/fd")?.map(|it| Ok(it?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        let numbers = names.iter().filter_map(|it| it.to_str()?.parse().ok());
        Ok(numbers.filter(|&it| it > 2).filter_map(|it| Self::of(it, folders)).collect())
    }

    /// Other threads open and close their own descriptors meanwhile. None of those is inherited.
    #[allow(clippy::disallowed_methods, reason = "these are no files of storage")]
    fn of(number: RawFd, folders: &Folders) -> Option<Self> {
        let about = fs::read_to_string(format!("/proc/self/fdinfo/{number}")).ok()?;
        let flags = about.lines().find_map(|line| line.strip_prefix("flags:"))?;
        let flags = OFlags::from_bits_retain(u32::from_str_radix(flags.trim(), 8).ok()?);
        if flags.contains(OFlags::CLOEXEC) {
            return None;
        }
        let link = format!("/proc/self/fd/{number}");
        let target = fs::read_link(&link).ok()?;
        let is_deleted = target.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
        let path = (target.is_absolute() && !is_deleted).then_some(target);
        let is_harmless = |kind: fs::FileType| match kind.is_fifo() {
            true => flags.contains(OFlags::WRONLY),
            false => !kind.is_file(),
        };
        let is_allowed = path.as_deref().is_some_and(|it| folders.lets_tasks_change(it))
            || fs::metadata(link).is_ok_and(|it| is_harmless(it.file_type()));
        (!is_allowed).then_some(Self { number, path })
    }

    pub fn stand_in(&self) -> io::Result<StandIn<'_>> {
        let (pipe, mut writer) = io::pipe()?;
        writer.write_all(b"\n")?;
        Ok(StandIn { withheld: self, pipe })
    }
}

impl StandIn<'_> {
    /// The text with which bash puts it in its place.
    pub fn redirection(&self) -> String {
        let pipe = format!("/proc/{}/fd/{}", process::id(), self.pipe.as_raw_fd());
        format!("exec {}<>{pipe} || builtin exit 1; ", self.withheld.number)
    }

    /// Why the command fails, if it has used this.
    pub fn refusal(&self) -> io::Result<Option<String>> {
        let Withheld { number, path } = self.withheld;
        let words = |path: Option<&Path>| match path {
            Some(path) => format!(
                "it may not use {} through descriptor {number}, which all tasks of this host would \
                 share. Read it by its name, and write in $LOGSTEP_OUT or to stderr. If it does no \
                 harm that a task may use it twice or by halves, give --host-path {}",
                path.display(),
                shell_word(path)
            ),
            None => format!(
                "it may not use descriptor {number}, which all tasks of this host would share. \
                 Save its bytes in a file before the job, and read that by its name"
            ),
        };
        Ok((ioctl_fionread(&self.pipe)? != 1).then(|| words(path.as_deref())))
    }
}
