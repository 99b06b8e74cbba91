//! The process that watches one Python script for as long as that runs.
//!
//! Every host runs the whole script. Of those copies, one leads, and only that may change shared files.
//! The guard stops any other before its first change. It also keeps a resume from taking up a file that an
//! earlier launch has written. The watcher holds all steps to the first versions of their inputs, and starts
//! the script's engines, which must not inherit the watch.
//!
//! `python/logstep/_watcher.py` is the other side. See `journal/python-one-driver.md` for the reasons.

mod changes;
pub(crate) mod deeds;
mod engine;
mod first_versions;
mod guard;
pub(crate) mod host_files;
mod job;
mod lead;
mod records;
mod requests;
mod seen;
mod watched;
mod written;

use std::{
    fs::File,
    os::unix::{fs::FileExt, net::UnixListener},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Result;
use rustix::{
    net::sockopt::socket_peercred,
    process::{Resource, Rlimit, geteuid, getrlimit, setrlimit},
};

pub use self::engine::report_end;
pub(crate) use self::first_versions::FirstVersions;
use self::watched::Script;

/// How often it looks whether the script runs, is stopped or has ended.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// Answers the script with this `process` id at a socket, and returns once that has ended.
pub fn watch(process: u32, listener: UnixListener) -> Result<()> {
    // It holds two descriptors for each job, and a script may run thousands.
    let limit = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
    let status = File::open(format!("/proc/{process}/stat"))?;
    let script = Arc::new(Script::default());
    let [serving, beating] = [(); 2].map(|()| Arc::clone(&script));
    thread::spawn(move || serve(&listener, &serving));
    thread::spawn(move || beating.show_life());
    while let Some(is_stopped) = is_stopped(&status) {
        script.note_running(!is_stopped, LOOK_PERIOD);
        script.await_end(LOOK_PERIOD);
    }
    script.handle_end();
    Ok(())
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
