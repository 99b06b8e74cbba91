//! `logstep python-script`, which watches one Python script for as long as that runs.

use std::{
    env, io,
    os::{fd::AsFd, unix::net::UnixListener},
    process::{Command, ExitCode},
    sync::Arc,
};

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};

/// Watch a Python script, which asks at the socket that is this command's input
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The script's process
    #[arg(long)]
    script: u32,
    /// Serve. Without this, it starts a process that does, and exits
    #[arg(long)]
    as_orphan: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        // A scheduler or a terminal signals every process, and the script would die with this one.
        for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU] {
            signal_hook::flag::register(signal, Arc::default())?;
        }
        if !self.as_orphan {
            let mut command = Command::new(env::current_exe()?);
            command.args(env::args_os().skip(1)).arg("--as-orphan").spawn()?;
            return Ok(ExitCode::SUCCESS);
        }
        logstep_io::thread::abort_on_panic(true);
        let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
        logstep_python::script::watch(self.script, listener)?;
        Ok(ExitCode::SUCCESS)
    }
}
