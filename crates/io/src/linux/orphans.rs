//! Kills the job's commands when no process of ours is left to do so.
//!
//! A host cleans up after a dead node, and a node after its dead host. But `kill -9` of both leaves
//! neither. So a small shell outside the process group waits on a pipe that only the host can write
//! to. If the pipe closes with nothing written, the shell kills every process that has the host's
//! mark in its environment, with their descendants. Then it removes the host's
//! [local folders](super::local_dir), which have the mark in their names. Any account can give a folder
//! such a name, so it deletes nothing but links, and those only in the user's own folders. It enters
//! a folder before it checks it, since the name may come to mean another.

use std::{
    env,
    io::{self, PipeReader, PipeWriter, Write},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
};

use super::local_dir;

/// Every process that a host starts inherits this variable.
pub(super) const MARK_VARIABLE: &str = "LOGSTEP_RUN";

/// It goes into the background, so that it is not the host's child. It stops a whole family before
/// it kills any member, since a dead parent's children could no longer be found.
const SCRIPT: &str = r#"exec 3<&0
{
    trap '' HUP INT TERM USR1 USR2 XCPU
    read -r _ <&3 && exit
    matching() { grep -ls "$@" | cut -d / -f 3; }
    for _ in 1 2 3; do
        family=
        generation=$(matching -zxF "$1" /proc/[0-9]*/environ)
        while [ -n "$generation" ]; do
            kill -STOP $generation
            family="$family $generation"
            parents=$(echo $generation | tr ' ' '|')
            generation=$(matching -E "^PPid:.($parents)\$" /proc/[0-9]*/status)
        done
        kill -KILL $family || sleep 0.2
    done
    mark=${1#*=} prefix=$2
    shift 2
    for place; do
        for folder in "$place/$prefix"*"-$mark"; do
            (
                cd -P "$folder" && [ "${PWD##*/}" = "${folder##*/}" ] && [ -O . ] || exit
                for link in ./* ./.*; do [ -h "$link" ] && rm -f "$link"; done
                rmdir "$folder"
            )
        done
    done
} &"#;

/// Keeps that shell waiting. Dropping this dismisses it.
pub struct OrphanKiller {
    pipe: PipeWriter,
    /// Closes when the shell has exited.
    output: PipeReader,
}

impl OrphanKiller {
    /// Marks all that this process starts from now on. Call this before starting any thread.
    #[allow(unsafe_code)]
    pub fn start() -> io::Result<Self> {
        let mark = format!("{:016x}", fastrand::u64(..) ^ u64::from(std::process::id()));
        let ((their_input, pipe), (output, their_output)) = (io::pipe()?, io::pipe()?);
        Command::new("/bin/sh")
            .args(["-c", SCRIPT, "sh", &format!("{MARK_VARIABLE}={mark}"), local_dir::PREFIX])
            .args(local_dir::PLACES)
            .env_clear()
            .envs(env::var_os("PATH").map(|path| ("PATH", path)))
            .current_dir("/")
            .process_group(0)
            .stdin(their_input)
            .stdout(their_output)
            .stderr(Stdio::null())
            .status()?;
        // SAFETY: no other thread has been started that could be reading the environment.
        unsafe { env::set_var(MARK_VARIABLE, mark) };
        Ok(Self { pipe, output })
    }
}

impl Drop for OrphanKiller {
    fn drop(&mut self) {
        if self.pipe.write_all(b"\n").is_ok() {
            let _ = io::copy(&mut self.output, &mut io::sink());
        }
    }
}
