//! Runs a step's engine for the script, as if the script had started it.

use std::{
    collections::BTreeMap,
    env,
    ffi::OsString,
    io::{self, BufRead, BufReader, Read, Write},
    os::unix::{ffi::OsStringExt, net::UnixStream, process::ExitStatusExt},
    process::{Command, ExitCode, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::{
    fs::Mode,
    process::{Pid, Signal, getppid, kill_process, umask},
};
use serde::Deserialize;

use super::{lead::BEAT, watched::Script};

/// Starts a line that gives the engine's exit status, or minus the signal that has killed it.
const END: &[u8] = b"\0end ";

/// Tells the engine's first process from its nodes, which run the same command.
const PARENT: &str = "LOGSTEP_SCRIPT_WATCHER";

/// An engine that has reported its end gets this long to exit. It cannot while one of its threads waits
/// for a file that the server keeps locked, which may take minutes.
const EXIT_TIME: Duration = Duration::from_secs(2);

/// Bytes, each as the letter of that number, since JSON has only text.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bytes(String);

impl From<&Bytes> for OsString {
    fn from(bytes: &Bytes) -> Self {
        Self::from_vec(bytes.0.chars().map(|letter| letter as u8).collect())
    }
}

#[derive(Deserialize)]
pub struct Launch {
    program: Bytes,
    arguments: Vec<Bytes>,
    environment: BTreeMap<Bytes, Bytes>,
    folder: Bytes,
    umask: u32,
}

/// Passes on what the engine says, and then its [`END`]. Each byte from the script is a signal for it.
/// If the script hangs up, the engine is killed, and it is stopped while the `watched` script is suspended.
pub fn run(launch: &Launch, mut script: &UnixStream, watched: &Script) -> Result<()> {
    let (said, its_stderr) = io::pipe()?;
    umask(Mode::from_raw_mode(launch.umask));
    let mut engine = Command::new(OsString::from(&launch.program))
        .args(launch.arguments.iter().map(OsString::from))
        .env_clear()
        .envs(launch.environment.iter().map(|it| (OsString::from(it.0), OsString::from(it.1))))
        .env(PARENT, std::process::id().to_string())
        .current_dir(OsString::from(&launch.folder))
        .stdin(Stdio::null())
        .stderr(its_stderr)
        .spawn()
        .context("cannot start the engine")?;
    writeln!(script, r#"{{"answer": null}}"#)?;

    let (events, next_events) = mpsc::channel();
    let (requests, theirs) = (script.try_clone()?, events.clone());
    thread::spawn(move || {
        let numbers = BufReader::new(requests).bytes().map_while(Result::ok);
        for signal in numbers.filter_map(|it| Signal::from_named_raw(it.into())) {
            _ = theirs.send(Event::Signal(signal));
        }
        _ = theirs.send(Event::Signal(Signal::KILL));
    });
    thread::spawn(move || {
        for line in BufReader::new(said).split(b'\n').map_while(Result::ok) {
            _ = events.send(Event::Line(line));
        }
        _ = events.send(Event::Closed);
    });

    let mut reported: Option<Vec<u8>> = None;
    let mut is_stopped = false;
    loop {
        if is_stopped != watched.is_suspended() {
            is_stopped = !is_stopped;
            let signal = if is_stopped { Signal::STOP } else { Signal::CONT };
            _ = kill_process(Pid::from_child(&engine), signal);
        }
        match next_events.recv_timeout(reported.as_ref().map_or(BEAT, |_| EXIT_TIME)) {
            Err(mpsc::RecvTimeoutError::Timeout) if reported.is_none() => {}
            Ok(Event::Signal(signal)) => _ = kill_process(Pid::from_child(&engine), signal),
            Ok(Event::Line(line)) if line.starts_with(END) => reported = Some(line),
            Ok(Event::Line(line)) => _ = script.write_all(&[&line[..], b"\n"].concat()),
            Ok(Event::Closed) | Err(_) => break,
        }
    }
    let end = match reported {
        Some(line) => line,
        None => {
            let status = engine.wait()?;
            let number = status.code().or(status.signal().map(|it| -it)).unwrap_or(1);
            [END, number.to_string().as_bytes()].concat()
        }
    };
    watched.note_engines_end();
    script.write_all(&[&end[..], b"\n"].concat())?;
    engine.wait()?;
    Ok(())
}

enum Event {
    Signal(Signal),
    Line(Vec<u8>),
    /// The engine and its nodes have all closed their stderr.
    Closed,
}

/// In the engine, which is about to exit with this status.
pub fn report_end(status: ExitCode) {
    let parent = getppid().map(|it| it.as_raw_pid().to_string());
    let number = (0..=u8::MAX).find(|&it| ExitCode::from(it) == status);
    if let Some(number) = number.filter(|_| env::var(PARENT).ok() == parent) {
        _ = io::stderr().write_all(&[END, format!("{number}\n").as_bytes()].concat());
    }
}
