//! `logstep python-script`, which watches one Python script for as long as that runs.
//!
//! Its [guard] stops a script that does not [lead] before that changes a shared file. Of one that does,
//! it keeps a [ledger], by which saved steps are judged, and a [history], by which the script's own code
//! is. It also starts the script's [engine]s, which must not inherit the watch.
//! `python/logstep/_watcher.py` is the other side. See `journal/python-scripts.md` for the reasons.

mod cleared;
mod engine;
mod firsts;
mod fuse;
mod guard;
mod history;
mod job;
mod known;
mod lead;
mod ledger;
mod made;
mod pass;
mod records;
mod requests;
mod script;
mod seen;

use std::{
    env,
    fs::File,
    io,
    os::{
        fd::AsFd,
        unix::{fs::FileExt, net::UnixListener},
    },
    process::{Command, ExitCode},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Result;
use rustix::{
    net::sockopt::socket_peercred,
    process::{Resource, Rlimit, geteuid, getrlimit, setrlimit},
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};

use self::script::Script;
pub use self::{engine::report_end, firsts::Firsts};

/// How often it looks whether the script runs, is stopped or has ended.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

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
        // It holds two descriptors for each job, and a script may run thousands.
        let limit = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
        let status = File::open(format!("/proc/{}/stat", self.script))?;
        let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
        let script = Arc::new(Script::default());
        let [serving, beating, following] = [(); 3].map(|()| Arc::clone(&script));
        thread::spawn(move || serve(&listener, &serving));
        thread::spawn(move || beating.show_life());
        thread::spawn(move || following.follow_files(LOOK_PERIOD));
        while let Some(is_stopped) = is_stopped(&status) {
            script.note_running(!is_stopped, LOOK_PERIOD);
            script.await_end(LOOK_PERIOD);
        }
        script.handle_end();
        Ok(ExitCode::SUCCESS)
    }
}

fn serve(listener: &UnixListener, script: &Arc<Script>) {
    // Anyone can reach an abstract socket.
    let is_the_users = |it: &_| socket_peercred(it).is_ok_and(|peer| peer.uid == geteuid());
    for connection in listener.incoming().flatten().filter(is_the_users) {
        let script = Arc::clone(script);
        thread::spawn(move || requests::answer(&connection, &script));
    }
}

/// None once it has ended. An open `stat` file leads to no later process of the same id.
fn is_stopped(status: &File) -> Option<bool> {
    let mut text = [0; 256];
    let bytes = status.read_at(&mut text, 0).ok()?;
    let name_end = text[..bytes].iter().rposition(|&byte| byte == b')')?;
    match text.get(name_end + 2)? {
        b'Z' | b'X' => None,
        state => Some(state.eq_ignore_ascii_case(&b'T')),
    }
}
