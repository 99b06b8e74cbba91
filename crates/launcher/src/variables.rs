//! Gives all hosts of one `mpirun` the variables of the shell in which it was typed.
//!
//! Open MPI starts other hosts' tasks by a login, so they have another `$PATH`, and would outvote the user's own host.
//! That host therefore posts its variables in the state folder, and the others take them before they look at the job.
//! Nothing tells a host whether `mpirun`'s own has a task. So each signs in, and once all have, the first posts its own.
//! The post may hold secrets, and is deleted as soon as all have read it.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use logstep_api::{Environment, VariableNames};
use logstep_io::process::has_had_stop_signal;
use logstep_store::storage::refresh;
use logstep_timing::POLL;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    is_users_own_host, launched, options::ClusterOptions, task::LauncherRank, wait_for, warn,
};

/// How the empty files end that hosts leave as they come, and once they have read the post.
const CAME: &str = "came";
const TOOK: &str = "took";

/// Waits for the other hosts to read this one's post, and gives the folder.
static POSTED: Mutex<Option<JoinHandle<PathBuf>>> = Mutex::new(None);

#[derive(Clone)]
struct Board {
    folder: PathBuf,
    task: LauncherRank,
}

/// Replaces this process's variables, but for those that its `names` leave to each host. It does nothing unless Open MPI
/// has started several hosts. No other thread may be at work.
pub fn adopt(options: &ClusterOptions, state: &Path, names: &VariableNames) -> Result<()> {
    let is_needed = |it: &LauncherRank| it.is_of_open_mpi() && it.tasks > it.local_tasks;
    let Some(task) = launched(options).filter(is_needed) else { return Ok(()) };
    // Open MPI 4 has only 16 bits for a launch's own number, but also makes a random key.
    let key = env::var_os("OMPI_MCA_orte_precondition_transports").unwrap_or_default();
    let name = format!("variables-{:016x}", task.job ^ xxh3_64(key.as_encoded_bytes()));
    let board = Board { folder: state.join("rendezvous").join(name), task };
    let users = board.exchange(options, names).with_context(|| {
        format!("cannot share the variables of mpirun's host through {}", board.folder.display())
    })?;
    let all = users.on_this_host(names);
    #[allow(unsafe_code)]
    // SAFETY: Rust's own readers take a lock, and no other thread is running code in C.
    unsafe {
        env::vars_os().filter(|it| !all.contains_key(&it.0)).for_each(|it| env::remove_var(it.0));
        all.iter().for_each(|(name, value)| env::set_var(name, value));
    }
    Ok(())
}

/// For a host that is about to exit. It waits for the others to read its post, for up to `--start-wait` in all.
pub fn withdraw() {
    let posted = POSTED.lock().unwrap_or_else(PoisonError::into_inner).take();
    posted.into_iter().flat_map(JoinHandle::join).for_each(|it| _ = fs::remove_dir_all(it));
}

impl Board {
    fn exchange(&self, options: &ClusterOptions, names: &VariableNames) -> Result<Environment> {
        let (own, post) = (Environment::of_this_process(names), self.folder.join("post"));
        let (is_users, is_first) = (is_users_own_host(options), self.task.rank == 0);
        let patience = options.start_wait * (1 + u32::from(!is_first));
        fs::create_dir_all(&self.folder)?;
        // So whoever finds that all have come knows that the user's host is not among them.
        if !is_users {
            self.sign(CAME)?;
        }
        let (began, mut has_posted) = (Instant::now(), false);
        let users = wait_for("the user's variables", Duration::MAX, || {
            refresh(&self.folder);
            let found = Environment::load(&post)?;
            if found.is_some() || has_had_stop_signal() {
                return Ok(found.or(Some(own.clone())));
            }
            let is_late = began.elapsed() > patience;
            if is_users || is_late || is_first && self.have_all_signed(CAME)? {
                // The first post stands.
                own.save(&post)?;
                has_posted = true;
            }
            Ok(None)
        })?;
        if is_users && users != own {
            warn("this host has come after --start-wait, so commands have a login's variables");
        }
        self.sign(TOOK)?;
        if has_posted {
            let (board, patience) = (self.clone(), options.start_wait);
            let waiting = thread::Builder::new().spawn(move || board.await_readers(patience))?;
            *POSTED.lock().unwrap_or_else(PoisonError::into_inner) = Some(waiting);
        }
        Ok(users)
    }

    /// If some host stays away, the post is left for it.
    fn await_readers(self, patience: Duration) -> PathBuf {
        let began = Instant::now();
        while began.elapsed() < patience && !has_had_stop_signal() {
            if self.have_all_signed(TOOK).unwrap_or(false) {
                _ = fs::remove_dir_all(&self.folder);
                break;
            }
            thread::sleep(POLL.having_waited(began.elapsed()));
        }
        self.folder
    }

    fn sign(&self, ending: &str) -> io::Result<()> {
        let LauncherRank { rank, local_tasks, .. } = self.task;
        fs::File::create(self.folder.join(format!("{rank},{local_tasks}.{ending}"))).map(drop)
    }

    fn have_all_signed(&self, ending: &str) -> io::Result<bool> {
        let tasks_of = |entry: &fs::DirEntry| {
            let name = entry.file_name();
            let stem = name.to_str()?.strip_suffix(ending)?.strip_suffix('.')?;
            stem.split_once(',')?.1.parse::<u64>().ok()
        };
        let entries = fs::read_dir(&self.folder)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().filter_map(tasks_of).sum::<u64>() >= self.task.tasks.into())
    }
}
