//! Files in a process's memory, which the machine's other processes open through `/proc`.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ffi::OsStr,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{SystemTime, UNIX_EPOCH},
};

use logstep_io::{
    sync::Mutex,
    traits::{Advice, FileKind, Mapping, Metadata, OpenFile, Place},
};

use super::file::copy_out;
use crate::{
    executor::{self, Pid},
    fake::machines,
};

/// The error of a path into a process that has closed the file, or has been killed.
pub const GONE: &str = "the file's holder has gone";

#[derive(Debug)]
pub struct MemoryFile {
    bytes: Arc<Mutex<Vec<u8>>>,
    position: AtomicU64,
    /// Only its holder's handle has this.
    _holding: Option<Arc<()>>,
}

struct Held {
    holder: Pid,
    is_open: Weak<()>,
    bytes: Arc<Mutex<Vec<u8>>>,
}

thread_local!(static HELD: RefCell<BTreeMap<PathBuf, Held>> = RefCell::default());

pub fn create(bytes: u64) -> (MemoryFile, PathBuf) {
    let (holder, holding) = (executor::current_pid(), Arc::new(()));
    let bytes = Arc::new(Mutex::new(vec![0; bytes as usize]));
    let held = Held { holder, is_open: Arc::downgrade(&holding), bytes: Arc::clone(&bytes) };
    HELD.with_borrow_mut(|all| {
        let path = PathBuf::from(format!("/proc/{holder}/fd/{}", all.len()));
        all.insert(path.clone(), held);
        (MemoryFile { bytes, position: AtomicU64::new(0), _holding: Some(holding) }, path)
    })
}

pub fn open(path: &Path) -> io::Result<MemoryFile> {
    HELD.with_borrow(|all| {
        let is_here = |held: &&Held| machines::of(held.holder) == machines::current();
        let held = all.get(path).filter(is_here).ok_or(ErrorKind::NotFound)?;
        held.is_open.upgrade().ok_or_else(|| io::Error::new(ErrorKind::NotFound, GONE))?;
        Ok(MemoryFile { bytes: held.bytes.clone(), position: AtomicU64::new(0), _holding: None })
    })
}

/// Closes the files of a process that has been killed.
pub fn free_memory(pid: Pid) {
    HELD.with_borrow_mut(|all| {
        let own = all.values_mut().filter(|held| held.holder == pid);
        own.for_each(|held| held.is_open = Weak::new());
    });
}

impl OpenFile for MemoryFile {
    fn read(&self, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
        let at = offset.unwrap_or(self.position.load(Relaxed));
        let bytes = copy_out(&self.bytes.lock(), at, buffer);
        self.position.fetch_add(if offset.is_none() { bytes as u64 } else { 0 }, Relaxed);
        Ok(bytes)
    }

    fn write(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<usize> {
        let at = offset.ok_or(ErrorKind::Unsupported)? as usize;
        self.bytes.lock()[at..][..bytes.len()].copy_from_slice(bytes);
        Ok(bytes.len())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let (kind, bytes) = (FileKind::File, self.bytes.lock().len() as u64);
        Ok(Metadata {
            kind,
            bytes,
            modified: UNIX_EPOCH,
            mode: 0o500,
            owner: (0, 0),
            identity: (0, 0),
            mount: logstep_io::mounts::Nature::Plain,
            is_offline: false,
            links: 1,
        })
    }

    fn place(&self) -> io::Result<Place> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn holds(&self, _name: &OsStr) -> io::Result<bool> {
        Err(io::ErrorKind::NotADirectory.into())
    }

    fn set_modified(&self, _date: SystemTime) -> io::Result<()> {
        Ok(())
    }

    fn set_mode(&self, _mode: u32) -> io::Result<()> {
        Ok(())
    }

    fn advise(&self, _bytes: Option<Range<u64>>, _advice: Advice) -> io::Result<()> {
        Ok(())
    }

    fn seal(&self) -> io::Result<()> {
        Ok(())
    }

    fn map_sealed(&self) -> io::Result<Mapping> {
        Ok(Box::new(self.bytes.lock().clone()))
    }
}
