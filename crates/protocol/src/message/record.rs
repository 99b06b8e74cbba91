//! The records of the commit log.

use std::{ffi::OsString, net::SocketAddr, path::PathBuf, time::SystemTime};

use logstep_api::{Checksum, FileStamp, Setting, Table};
use logstep_collective::view::{Epoch, Mounts, Umask, View};
use logstep_store::{log::LogId, ranges::RangeSet, sum::Sum};
use serde::{Deserialize, Serialize};

use super::usage::Usage;
use crate::{
    losses::{Gaps, Losses},
    saved::{
        entry::Entry,
        intake::{Intake, Review},
        ledger::Ledger,
        progress::Progress,
    },
};

/// One entry of the log. Each is created only if its number is free, so whoever appends one has
/// seen all that came before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Opens an epoch, and so fences every earlier one. Or else it only [revises](View::is_revision) the view of the
    /// latest, whose leader goes on after it. Written by a host.
    Epoch(EpochRecord),
    /// Saves work. Written by the epoch's leader.
    Phase(SavedPhase),
    /// Ends a launch with the job unfinished.
    Halt(Halt),
    /// Decides the output. Nothing follows it, unless its folder is withdrawn, or
    /// a launch discards all work.
    Sealed(Sealed),
}

/// The start of an epoch, or a revision of its view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Its members.
    pub view: View,
    /// What they work on. It is carried from epoch to epoch for as long as any host survives.
    pub launch: Launch,
    /// The hosts that were named at the start and are not members, as a Slurm hostlist.
    pub missing: String,
    /// The view's exclusions, with the hosts named as the user knows them.
    pub excluded: Vec<ExcludedHost>,
    /// When it was opened, in milliseconds since 1970. No answer depends on it.
    pub unix_ms: u64,
    /// The latest losses of hosts, this epoch's included.
    #[serde(default)]
    pub losses: Losses,
}

impl EpochRecord {
    /// The intervals between the latest losses, once there have been two.
    pub fn gaps(&self) -> Option<Gaps> {
        self.losses.gaps(self.view.hosts.len())
    }
}

/// A host that is left out because something is wrong with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcludedHost {
    /// As in `--hosts`.
    pub host: String,
    /// What is wrong.
    pub reason: String,
}

/// A job as it was planned when its command was last started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// Drawn at random.
    pub id: u64,
    /// The log that it is in, which is named after its first launch. Set as its first epoch opens.
    pub log: LogId,
    /// When its command was started, in milliseconds since 1970.
    pub unix_ms: u64,
    /// What its planner's machine calls itself.
    #[serde(default)]
    pub machine: String,
    /// That of all its hosts and nodes. A host that joins later may change it. Earlier releases had none.
    #[serde(default)]
    pub umask: Option<Umask>,
    /// Every host compares these with its own before it does anything else.
    pub settings: Vec<Setting>,
    /// The same goes for these, which name the inputs. They may change from one launch to the next.
    pub input_options: Vec<Setting>,
    /// What its planner found.
    pub sight: Sight,
    /// That host, unless another has found the same.
    pub lone_planner: Option<SocketAddr>,
    /// The mounts of the hosts that have found the same, the planner included.
    pub mounts: Vec<Mounts>,
    /// The digest of the inputs' frozen names.
    #[serde(default)]
    pub names: u64,
    /// The folders below which they were searched for, without links. Mounts elsewhere make no difference.
    #[serde(default)]
    pub roots: Vec<OsString>,
    /// The digest of the planner's mounts that do, unless they changed as it looked.
    #[serde(default)]
    pub signature: Option<u64>,
    /// The first folder that was searched for inputs in vain, if any was.
    #[serde(default)]
    pub barren_folder: Option<String>,
    /// In that case, the hosts that the user has named and that had not started.
    #[serde(default)]
    pub unstarted: Vec<SocketAddr>,
    /// Tells the state folder that it ran in from a copy.
    pub state_mark: Option<FolderMark>,
    /// The digest of what its work depends on. A host that finds the same need not read the plan's files.
    pub basis: u64,
    /// The size of the plan's inputs, apart from shared files and what sources hold.
    pub input_bytes: u64,
    /// How much of the inputs its planning has read, on all hosts.
    #[serde(default)]
    pub read_bytes: u64,
    /// The number of map tasks, or 0 if that is unknown until the nodes have listed them.
    pub tasks: u64,
    /// What every host loads before its nodes work: the job's shared files, and the plan itself.
    pub shared: Vec<SharedFile>,
    /// The tasks whose saved work `--overwrite` gives up. Only the launch's first record has them.
    pub discards: RangeSet,
    /// What planning has made of earlier launches' receipts. Only the launch's first record has it.
    #[serde(default)]
    pub review: Option<Review>,
    /// How many records the log had before each launch that `undo` can take back. The files of
    /// those ledgers are kept until the output is in place.
    #[serde(default)]
    pub superseded: Vec<u64>,
    /// What the job's output is to replace.
    pub replaces: Option<OldOutput>,
}

impl Launch {
    /// The job's shared files that come with no checksum of their own.
    pub fn files_with_receipts(&self) -> impl Iterator<Item = &SharedFile> {
        let of_the_job = self.shared.split_last().map_or(&[][..], |(_plan, others)| others);
        of_the_job.iter().filter(|file| file.checksum.is_none())
    }
}

/// Two facts about a state folder, or the hidden one beside the output, that a copy cannot keep. Either
/// alone may change without one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderMark {
    /// Its inode's number. Some clients make up their own, at each mount.
    pub inode: u64,
    /// When the inode of its secret, or of its witness, last changed, as by a `chmod`.
    pub secret_changed: i64,
}

impl FolderMark {
    /// Whether the two are of different folders.
    pub fn differs_from(self, other: Self) -> bool {
        self.inode != other.inode && self.secret_changed != other.secret_changed
    }
}

/// What one host has found on storage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sight {
    /// Equal for hosts that have found the same.
    pub digest: u64,
    /// For people.
    pub summary: String,
}

/// An output that a job made before `--overwrite` had it run again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldOutput {
    /// The log that has its seal.
    pub log: LogId,
    /// The epoch that sealed it.
    pub epoch: Epoch,
    /// The sum of its list of checksums, which tells it from any other folder.
    pub list: Sum,
}

/// A file that every host holds in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedFile {
    /// Its name in the folder of shared files.
    pub name: String,
    /// Where it lies on shared storage.
    pub path: PathBuf,
    /// The version that the job was planned with.
    pub stamp: FileStamp,
    /// What it must hold, if the job knows.
    pub checksum: Option<Checksum>,
    /// Set if the planner has put a copy in the state folder, for programs that need a real path.
    #[serde(default)]
    pub copy_crc32: Option<u32>,
}

/// Work that is durable: all that was ready when the record was begun.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedPhase {
    /// What is saved, in the order in which it applies. A [discard](Entry::Discarded) is always alone.
    pub entries: Vec<Entry>,
    /// The launch that has saved it.
    pub launch: u64,
    /// A snapshot of the ledger with these entries applied, in some records only. See
    /// [`snapshot`](crate::snapshot).
    pub snapshot: Option<Box<Ledger>>,
    /// What the tasks have read whose work it is the first to save.
    #[serde(default)]
    pub receipts: Intake,
    /// For a job that is watching: names a list of the files that say which paths its work has used.
    #[serde(default)]
    pub use_census: Option<u64>,
    /// What the nodes have used since the last record.
    pub usage: Usage,
    /// Where the job stands with this phase, so that one record tells its status.
    pub progress: Progress,
    /// When it was saved, in milliseconds since 1970. For people only.
    pub unix_ms: u64,
}

impl SavedPhase {
    /// The groups that it has [delivered](Entry::Delivered), latest first, each with the CRC of its list of checksums.
    pub fn delivered(&self) -> impl Iterator<Item = (u32, u64)> {
        self.entries.iter().rev().flat_map(|entry| match entry {
            Entry::Delivered(groups) => groups.clone(),
            _ => Vec::new(),
        })
    }
}

/// Why a launch ended early.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// On request, with its work saved.
    Stopped,
    /// The user has taken back an `--overwrite`.
    Undone {
        /// Only so many of the earlier records count from here on.
        records: u64,
    },
    /// With this message for the user.
    Failed(String),
    /// Because of tasks that have failed for good.
    BadTasks {
        /// The message for the user.
        cause: String,
        /// The tasks.
        tasks: BadTasks,
    },
    /// Its last hosts were told to leave, and its work is saved. Any other host goes on with the job.
    Deserted,
    /// Because a reducer has failed for good, with this message for the user.
    BadReducer(String),
}

/// Tasks that have failed for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadTasks {
    /// All of them. Their input may be about to be repaired.
    pub all: RangeSet,
    /// Those that have found [damage](logstep_api::Damage) in it.
    pub damaged: RangeSet,
}

impl Halt {
    /// What went wrong, if anything did.
    pub fn cause(&self) -> Option<&str> {
        match self {
            Self::Stopped | Self::Deserted => None,
            Self::Undone { .. } => Some("`logstep undo` has taken this run back"),
            Self::Failed(cause) | Self::BadReducer(cause) | Self::BadTasks { cause, .. } => {
                Some(cause)
            }
        }
    }

    /// Whether calls into the job are to blame, and not its storage, its hosts or its saved work.
    pub fn is_of_calls(&self) -> bool {
        matches!(self, Self::BadTasks { .. } | Self::BadReducer(_))
    }
}

/// A complete, durable output that waits for one rename.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// The folder that holds it until then.
    pub staging: PathBuf,
    /// The folder that it becomes.
    pub output: PathBuf,
    /// What may be there, and is then renamed aside.
    pub replaces: Option<OldOutput>,
    /// See [`Launch::superseded`]. The files of that work outlast the last check.
    #[serde(default)]
    pub superseded: Vec<u64>,
    /// The sum of its list of checksums, which has those of its other files.
    pub list: Sum,
    /// The size of those other files.
    pub bytes: u64,
    /// The modification time of the files that nodes read back as they linked them into it.
    pub checked: Option<SystemTime>,
    /// The job's last progress.
    pub progress: Progress,
    /// What the nodes have used since the last record.
    pub usage: Usage,
    /// What the job has to say in the report.
    pub tables: Vec<Table>,
    /// What the job finds doubtful.
    pub warnings: Vec<String>,
    /// What it says that it has done.
    #[serde(default)]
    pub summary: Option<String>,
    /// When it was sealed, in milliseconds since 1970.
    pub unix_ms: u64,
}
