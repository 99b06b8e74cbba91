//! How a launcher's hosts learn each other's addresses, through the state folder.
//!
//! Host names would not do. A scheduler's names need not resolve, a name does not say which
//! interface to use, and a thousand hosts that each look up a thousand names send the name server a
//! million queries.
//!
//! The first host posts a call with a random nonce. Each host answers by creating an empty file in
//! a folder named after that nonce. Its whole answer is in the file's name, so that one listing
//! collects every answer. The first host then posts the list of answers in place of the call. A
//! host accepts only a list that has its own nonce in it, so nothing left by an earlier launch can
//! mislead it.

use std::{
    fmt, fs,
    io::{self, ErrorKind},
    net::SocketAddr,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{HostEntry, task::LauncherRank, wait_for};

/// Finds all hosts, and lists them in the order of their ranks.
pub(super) fn meet(state: &Path, task: &LauncherRank, address: SocketAddr) -> Result<HostEntry> {
    let (rank, tasks, nonce) = (task.rank, task.local_tasks, fastrand::u64(..));
    let mine = &HostAnswer { rank, tasks, nonce, address, name: task.host_name() };
    let board = Board { dir: state.join("rendezvous"), job: task.job };
    let answers =
        if task.rank == 0 { collect(&board, mine, task.tasks) } else { answer(&board, mine) };
    let answers = answers.with_context(|| {
        format!("cannot meet the other hosts in {}, which all must share", board.dir.display())
    })?;
    let index = answers.iter().position(|answer| answer == mine).expect("the list was checked");
    let (roster, names) = answers.into_iter().map(|answer| (answer.address, answer.name)).unzip();
    Ok(HostEntry { roster, names, index })
}

/// The first host's part.
fn collect(board: &Board, mine: &HostAnswer, tasks: u32) -> Result<Vec<HostAnswer>> {
    let tray = board.tray(mine.nonce);
    fs::create_dir_all(&tray)?;
    let own_file = tray.join(mine.to_string());
    fs::File::create(&own_file)?;
    board.post(&Post::Call(mine.nonce))?;
    let answers = wait_for("every host to start", || {
        let names = fs::read_dir(&tray)?.collect::<io::Result<Vec<_>>>()?;
        let answers = names.iter().filter_map(|name| name.file_name().to_str()?.parse().ok());
        let mut answers: Vec<HostAnswer> = answers.collect();
        answers.sort_unstable();
        let answered: u64 = answers.iter().map(|answer| u64::from(answer.tasks)).sum();
        Ok((answered >= tasks.into() && answers.contains(mine)).then_some(answers))
    })?;
    board.post(&Post::List(answers.clone()))?;
    tidy(&own_file);
    Ok(answers)
}

/// Every other host's part.
fn answer(board: &Board, mine: &HostAnswer) -> Result<Vec<HostAnswer>> {
    let mut own_file = None;
    let answers = wait_for("every host to start", || {
        match board.read()? {
            Some(Post::List(answers)) if answers.contains(mine) => return Ok(Some(answers)),
            Some(Post::Call(nonce)) => {
                let file = board.tray(nonce).join(mine.to_string());
                if own_file.as_ref() != Some(&file) {
                    own_file = unless_absent(fs::File::create(&file))?.map(|_| file);
                }
            }
            _ => {}
        }
        Ok(None)
    })?;
    own_file.as_deref().map(tidy);
    Ok(answers)
}

/// The last host to leave removes the folder.
fn tidy(own_file: &Path) {
    _ = fs::remove_file(own_file);
    _ = own_file.parent().map(fs::remove_dir);
}

struct Board {
    dir: PathBuf,
    job: u64,
}

#[derive(Serialize, Deserialize)]
enum Post {
    Call(u64),
    List(Vec<HostAnswer>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct HostAnswer {
    rank: u32,
    tasks: u32,
    nonce: u64,
    address: SocketAddr,
    name: String,
}

impl Board {
    fn tray(&self, nonce: u64) -> PathBuf {
        self.dir.join(format!("answers-{nonce:016x}"))
    }

    fn file(&self) -> PathBuf {
        self.dir.join(format!("job-{:016x}", self.job))
    }

    fn post(&self, post: &Post) -> Result<()> {
        let draft = self.file().with_extension("draft");
        fs::write(&draft, postcard::to_stdvec(post)?)?;
        Ok(fs::rename(draft, self.file())?)
    }

    fn read(&self) -> io::Result<Option<Post>> {
        // Opening a folder makes NFS forget what it remembers of the names in it.
        for dir in self.dir.ancestors().take(3) {
            if unless_absent(fs::File::open(dir))?.is_some() {
                break;
            }
        }
        let bytes = unless_absent(fs::read(self.file()))?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
    }
}

impl fmt::Display for HostAnswer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rank, tasks, nonce, address, name } = self;
        write!(f, "{rank},{tasks},{nonce},{address},{name}")
    }
}

impl FromStr for HostAnswer {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let mut fields = name.splitn(5, ',');
        let mut next = || fields.next().context("too few fields");
        let (rank, tasks) = (next()?.parse()?, next()?.parse()?);
        let (nonce, address) = (next()?.parse()?, next()?.parse()?);
        Ok(Self { rank, tasks, nonce, address, name: next()?.to_owned() })
    }
}

/// A file that was replaced a moment ago is as good as absent.
fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{NotFound, StaleNetworkFileHandle};
    match result {
        Err(error) if matches!(error.kind(), NotFound | StaleNetworkFileHandle) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    /// Hosts of two tasks each. The first comes last, so that the others see what was there before.
    fn launch(state: &Path, hosts: u32, port: u16) {
        let address = |host| SocketAddr::from(([127, 0, 0, host as u8 + 1], port));
        let roster: Vec<_> = (0..hosts).map(address).collect();
        let host = |host: u32| {
            let (rank, tasks) = (2 * host, 2 * hosts);
            let task = LauncherRank {
                rank,
                tasks,
                local_rank: 0,
                local_tasks: 2,
                job: 1,
                slurm_host: None,
            };
            thread::sleep(Duration::from_millis(if host == 0 { 30 } else { 0 }));
            let seat = meet(state, &task, address(host)).unwrap();
            assert_eq!((&seat.roster, seat.index), (&roster, host as usize));
        };
        thread::scope(|scope| (0..hosts).for_each(|index| _ = scope.spawn(move || host(index))));
    }

    #[test]
    fn a_list_from_an_earlier_launch_misleads_nobody() {
        let state = tempfile::tempdir().unwrap();
        launch(state.path(), 12, 80);
        launch(state.path(), 5, 81);
        assert_eq!(fs::read_dir(state.path().join("rendezvous")).unwrap().count(), 1);
    }

    #[test]
    fn a_call_whose_host_died_misleads_nobody() {
        let state = tempfile::tempdir().unwrap();
        let board = Board { dir: state.path().join("rendezvous"), job: 1 };
        fs::create_dir_all(board.tray(7)).unwrap();
        fs::write(board.tray(7).join("2,2,99,127.0.0.9:1,h9"), "").unwrap();
        board.post(&Post::Call(7)).unwrap();
        launch(state.path(), 3, 80);
    }
}
