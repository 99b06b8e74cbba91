//! One small file for each that an attempt has begun and still has open. `watch` decides which those are.
//!
//! A sign is one line: who has put it up, a space, and the path. It outlasts `--overwrite`, as its file does.

use std::{
    io::{self, ErrorKind},
    num::NonZeroU64,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Error, Result, anyhow};
use logstep_api::{
    TaskId, Trust,
    begun::{self, Attempt, File, Writer},
    shell_word,
};
use logstep_collective::view::{HostId, NodeId, View};
use logstep_io::{fs, process, sync::Mutex};
use logstep_state::{JobSpec, files};
use logstep_store::{
    anchor::Anchor,
    storage::{ensure_dir, patiently, refresh},
};

use super::{FOLDER, HEAD, hash_of, journal::failed, launch_of, working_folder};

pub(super) const BEGUN: &str = "begun";

/// How far the clock of another file system is allowed to lag behind that of the state folder.
const SKEW_SECONDS: i64 = 3600;

/// In the place of a task's number.
const OF_REDUCER: u64 = u64::MAX;

/// The latest view that a node has been part of.
pub type LatestView = Arc<Mutex<Option<View>>>;

/// One node's access to the signs.
pub struct Signs {
    anchor: Anchor,
    folder: PathBuf,
    working: PathBuf,
    trust: Trust,
    launch: u64,
    node: NodeId,
    view: LatestView,
    /// The device of the state folder, and the second in which its oldest launch was planned.
    since: OnceLock<(u64, i64)>,
}

impl Signs {
    /// It touches no storage.
    pub fn new(
        spec: &JobSpec,
        anchor: Anchor,
        launch: u64,
        node: NodeId,
        view: LatestView,
    ) -> Self {
        let (folder, trust) = (spec.state.join(FOLDER).join(BEGUN), spec.options.trust());
        let (working, since) = (working_folder(), OnceLock::new());
        Self { anchor, folder, working, trust, launch, node, view, since }
    }

    fn parent(&self) -> &Path {
        self.folder.parent().unwrap_or(&self.folder)
    }

    /// It stays the same if the working folder is moved.
    fn name<'a>(&self, file: &'a File) -> &'a Path {
        file.real.strip_prefix(&self.working).unwrap_or(&file.real)
    }

    fn sign_of(&self, file: &File) -> PathBuf {
        let host = file.is_local.then(process::machine_name);
        self.folder.join(format!("{:016x}", hash_of(&(self.name(file), host))))
    }

    fn epoch(&self) -> u64 {
        self.view.lock().as_ref().map_or(0, |it| it.epoch.0.into())
    }

    /// Map tasks outlive an epoch if their node does.
    fn has_outlived(&self, epoch: u64, node: NodeId, task: u64) -> bool {
        self.view.lock().as_ref().is_some_and(|view| {
            epoch < view.epoch.0.into() && (task == OF_REDUCER || view.rank_of(node).is_none())
        })
    }

    #[allow(clippy::disallowed_methods, reason = "it is held against a real process's file")]
    fn find_since(&self) -> io::Result<(u64, i64)> {
        let mut oldest = (0, i64::MAX);
        refresh(self.parent());
        // Earlier launches may have left signs, and a copy of their work has other dates.
        if fs::try_exists(&self.folder)? {
            return Ok((0, 0));
        }
        for folder in files::list(self.parent(), |it| launch_of(it.as_ref()).is_some())? {
            let head = fs::if_present(std::fs::metadata(folder.join(HEAD)))?;
            if let Some(head) = head.filter(|it| it.mtime() < oldest.1) {
                oldest = (head.dev(), head.mtime());
            }
        }
        Ok(if oldest.1 == i64::MAX { (0, 0) } else { oldest })
    }
}

impl begun::Signs for Signs {
    fn may_be_of(&self, found: &std::fs::Metadata) -> Result<bool> {
        let &(device, since) = match self.since.get() {
            Some(known) => known,
            None => {
                let found =
                    patiently(|| self.find_since()).map_err(failed("read", self.parent()))?;
                self.since.get_or_init(|| found)
            }
        };
        let skew = if found.dev() == device { 0 } else { SKEW_SECONDS };
        Ok(found.mtime().max(found.ctime()).saturating_add(skew) >= since)
    }

    fn writer(&self, file: &File, asker: Attempt) -> Result<Option<Writer>> {
        let sign = self.sign_of(file);
        [self.parent(), &self.folder].into_iter().for_each(refresh);
        let read = || match fs::read(&sign) {
            // Another host has just taken it down.
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => fs::read(&sign),
            read => read,
        };
        let line = fs::if_present(patiently(read)).map_err(failed("read", &sign))?;
        // Nobody has got to the file while its sign is empty.
        let Some(line) = line.filter(|it| !it.is_empty()) else { return Ok(None) };
        let Some([launch, epoch, host, serial, task, id, is_lost, is_slow, file_id, inode]) =
            numbers_in(&line)
        else {
            return Ok(Some(Writer { id: 0, is_lost: true, is_slow: true, file_id: None }));
        };
        if launch != self.launch && self.trust.assumes(&file.real) {
            return self.remove(file).map(|()| None);
        }
        let node = NodeId { host: HostId(host), serial: serial as u32 };
        let is_lost = is_lost != 0
            || launch != self.launch
            || asker.task == Some(TaskId(task)) && asker.id != id
            || self.has_outlived(epoch, node, task);
        // If the sign has been copied, so has its file.
        let is_original =
            |_: &_| is_lost && fs::metadata(&sign).is_ok_and(|it| it.identity.0 == inode);
        let file_id = NonZeroU64::new(file_id).filter(is_original);
        Ok(Some(Writer { id, is_lost, is_slow: is_slow != 0, file_id }))
    }

    fn put(&self, file: &File, task: Option<TaskId>, writer: Writer) -> Result<()> {
        let (NodeId { host, serial }, task) = (self.node, task.map_or(OF_REDUCER, |it| it.0));
        let [is_lost, is_slow] = [writer.is_lost, writer.is_slow].map(u64::from);
        let (id, file_id) = (writer.id, writer.file_id.map_or(0, NonZeroU64::get));
        // All lines of one path are as long, so one covers another.
        let line = |inode| {
            let numbers = [
                self.launch,
                self.epoch(),
                host.0,
                serial.into(),
                task,
                id,
                is_lost,
                is_slow,
                file_id,
                inode,
            ];
            let start = numbers.map(|it| format!("{it:016x}")).join(",");
            [start.as_bytes(), b" ", self.name(file).as_os_str().as_bytes(), b"\n"].concat()
        };
        let sign = self.sign_of(file);
        let open = || match self.anchor.create_new(&sign) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                fs::File::options().write(true).create(true).open(&sign)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure_dir(&self.folder)?;
                fs::File::options().write(true).create(true).open(&sign)
            }
            created => created,
        };
        let write = || open().and_then(|it| it.write_all_at(&line(it.metadata()?.identity.0), 0));
        Ok(patiently(write).map_err(failed("write", &sign))?)
    }

    fn remove(&self, file: &File) -> Result<()> {
        let sign = self.sign_of(file);
        fs::if_present(patiently(|| fs::remove_file(&sign))).map_err(failed("remove", &sign))?;
        Ok(())
    }

    fn may_be_log(&self, file: &File) -> bool {
        working_folder::may_be_log(&file.real)
    }

    fn refusal(&self, file: &File) -> Error {
        let host = format!(" on {}", process::machine_name());
        anyhow!(
            "{}{} may be only half written: an attempt has not finished it, or has made it from such a file. Once the \
             job has stopped, `cut -d' ' -f2- {}/*` lists all such files. Remove them, and run the same \
             command again. For one that is whole, give --assume-unchanged (assume_unchanged= in Python). \
             To avoid this, write under another name and then rename",
            self.name(file).display(),
            if file.is_local { &host } else { "" },
            shell_word(&self.folder)
        )
    }
}

fn numbers_in(line: &[u8]) -> Option<[u64; 10]> {
    let start = str::from_utf8(line.split(|&it| it == b' ').next()?).ok()?;
    let numbers = start.split(',').map(|it| u64::from_str_radix(it, 16).ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}
