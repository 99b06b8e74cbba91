//! This process: its signals, its standard error, and what `/proc` says of it.

use std::{
    any::Any,
    env,
    ffi::OsString,
    fs,
    io::{self, IsTerminal, Write},
    task::{Context, Poll},
};

use nix::sys::signal;
use rustix::{
    fs::Mode,
    rand::{GetRandomFlags, getrandom},
};
use tokio::signal::unix::{self, SignalKind};

use super::{
    Linux, access,
    children::{self, Family},
    orphans::OrphanKiller,
    procfs, stop_signals,
};
use crate::traits::{Channel, Children, Processes, Signal, Signals, Vitals};

impl Processes for Linux {
    fn command_line(&self) -> Vec<OsString> {
        [env::current_dir().unwrap_or_default().into()].into_iter().chain(env::args_os()).collect()
    }

    fn channel_to_parent(&self) -> io::Result<Option<Channel>> {
        children::channel_to_parent()
    }

    fn parent_id(&self) -> u32 {
        std::os::unix::process::parent_id()
    }

    fn regain_working_folder(&self) -> io::Result<()> {
        super::working_folder::regain()
    }

    fn children(&self) -> io::Result<Box<dyn Children>> {
        Ok(Box::new(Family::adopt()?))
    }

    fn guard_descendants(&self) -> io::Result<Box<dyn Any>> {
        let killer = OrphanKiller::start();
        // That had to come before any thread, and this must before any file of the job's is opened.
        super::starter::prepare();
        Ok(Box::new(killer?))
    }

    fn die_with_family(&self) -> ! {
        procfs::die_with_family()
    }

    fn catch(&self, signal: Signal) -> io::Result<Box<dyn Signals>> {
        let numbers: &[signal::Signal] = match signal {
            Signal::Interrupt => &[signal::SIGINT],
            Signal::Terminate => &[signal::SIGTERM],
            Signal::Warning => &[signal::SIGUSR1, signal::SIGUSR2, signal::SIGXCPU],
            Signal::ChildExited => &[signal::SIGCHLD],
        };
        let mut streams = Vec::new();
        for &number in numbers {
            streams.push(unix::signal(SignalKind::from_raw(number as i32))?);
            if signal != Signal::ChildExited {
                stop_signals::listen_for(number as i32)?;
            }
        }
        Ok(Box::new(streams))
    }

    fn vitals(&self, pid: u32) -> Option<Vitals> {
        procfs::vitals(pid)
    }

    fn machine_name(&self) -> String {
        rustix::system::uname().nodename().to_string_lossy().into_owned()
    }

    fn umask(&self) -> u16 {
        access::umask() as u16
    }

    fn set_umask(&self, bits: u16) {
        rustix::process::umask(Mode::from_raw_mode(bits.into()));
    }

    fn shows_its_files(&self, pid: u32) -> bool {
        fs::read_link(format!("/proc/{pid}/fd/2")).is_ok()
    }

    fn has_dying_namesake(&self) -> bool {
        procfs::has_dying_namesake()
    }

    fn resident_bytes(&self) -> u64 {
        let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
        let mut pages = statm.split(' ').skip(1).map(|pages| pages.parse::<u64>().unwrap_or(0));
        let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
        resident.saturating_sub(shared) * rustix::param::page_size() as u64
    }

    fn write_stderr(&self, text: &str) {
        _ = io::stderr().write_all(text.as_bytes());
    }

    fn stderr_is_terminal(&self) -> bool {
        io::stderr().is_terminal()
    }

    fn fill_random(&self, buffer: &mut [u8]) -> io::Result<()> {
        getrandom(buffer, GetRandomFlags::empty())?;
        Ok(())
    }
}

/// Has the kernel keep the status of each child for us. It keeps none if our parent ignored `SIGCHLD`.
#[allow(unsafe_code)]
pub fn keep_exit_statuses() {
    // SAFETY: the default action runs no code of ours, and the old one is not looked at.
    let _ = unsafe { signal::signal(signal::SIGCHLD, signal::SigHandler::SigDfl) };
}

impl Signals for Vec<unix::Signal> {
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let has_come = self.iter_mut().any(|stream| stream.poll_recv(cx).is_ready());
        if has_come { Poll::Ready(()) } else { Poll::Pending }
    }
}
