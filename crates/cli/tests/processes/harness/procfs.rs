//! Processes as the kernel sees them. Any of them may vanish while it is looked at.

use std::{collections::HashSet, fs, path::PathBuf};

use rustix::process::{Pid, Signal, kill_process};

#[derive(Clone, Debug)]
pub struct Process {
    pub pid: u32,
    pub parent: u32,
    pub name: String,
}

/// The living members of a process group.
pub fn group(leader: u32) -> Vec<Process> {
    let read = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
        let mut fields = rest.split(' ');
        let (state, parent, group) = (fields.next()?, fields.next()?, fields.next()?);
        let process = Process { pid, parent: parent.parse().ok()?, name: name.to_owned() };
        // Since it was listed, the number may have passed to a thread, which has no exit signal.
        let is_thread = fields.nth(32)? == "-1";
        (state != "Z" && !is_thread && group.parse() == Ok(leader)).then_some(process)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(read).collect()
}

/// The file that a process runs.
pub fn program(pid: u32) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/exe")).ok()
}

/// Whether a process has been stopped by a signal.
pub fn is_stopped(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") T "))
}

impl Process {
    pub fn signal(&self, signal: Signal) {
        let _ = kill_process(Pid::from_raw(self.pid as i32).unwrap(), signal);
    }

    /// The inode of each socket that it has open.
    pub fn sockets(&self) -> HashSet<String> {
        let inode = |entry: fs::DirEntry| {
            let target = fs::read_link(entry.path()).ok()?;
            Some(target.to_str()?.strip_prefix("socket:[")?.trim_end_matches(']').to_owned())
        };
        let files = fs::read_dir(format!("/proc/{}/fd", self.pid));
        files.into_iter().flatten().flatten().filter_map(inode).collect()
    }

    /// How many of its sockets cannot lead off this machine.
    pub fn unix_socket_count(&self) -> usize {
        let table = fs::read_to_string(format!("/proc/{}/net/unix", self.pid)).unwrap();
        let unix: HashSet<_> =
            table.lines().flat_map(|row| row.split_whitespace().nth(6)).collect();
        self.sockets().iter().filter(|inode| unix.contains(inode.as_str())).count()
    }

    pub fn listening_ports(&self) -> Vec<u16> {
        const LISTEN: &str = "0A";
        self.tcp_ports(LISTEN)
    }

    pub fn is_connected(&self) -> bool {
        const ESTABLISHED: &str = "01";
        !self.tcp_ports(ESTABLISHED).is_empty()
    }

    /// The local port of each of its TCP sockets that is in this state.
    fn tcp_ports(&self, state: &str) -> Vec<u16> {
        let sockets = self.sockets();
        let table = fs::read_to_string(format!("/proc/{}/net/tcp", self.pid)).unwrap();
        let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
        rows.filter(|row| row[3] == state && sockets.contains(row[9]))
            .map(|row| u16::from_str_radix(row[1].split_once(':').unwrap().1, 16).unwrap())
            .collect()
    }
}
