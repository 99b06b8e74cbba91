//! A node's share of a *pack*: the one file that all nodes of a host write in a phase.
//!
//! They share one page cache, so they can safely write one file, which two hosts could not. A small
//! share is handed to the host's write coalescer, so that storage gets a few requests for each host
//! and not for each node.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use logstep_host::messages::{Segment, ToHost, WriteRequest};
use logstep_io::{
    fs::{Advice, File, MountId},
    sync::Mutex,
};
use logstep_store::run::{Folder, Medium};

use super::uplink::Uplink;

/// With more than this, the bytes cost more than the requests, and the node writes them itself.
const SMALL_BYTES: usize = 64 << 10;

pub struct Pack {
    uplink: Arc<Uplink>,
    folder: Folder,
    name: String,
    unwritten: Mutex<Vec<Segment>>,
    file: OnceLock<File>,
}

impl Pack {
    pub fn new(uplink: Arc<Uplink>, folder: Folder, name: String) -> Self {
        Self { uplink, folder, name, unwritten: Mutex::default(), file: OnceLock::new() }
    }

    fn ask(&self, request: WriteRequest) -> io::Result<u64> {
        let path = self.folder.path_of(&self.name);
        let answered = self.uplink.ask_host(|request_id| ToHost::Ask { request_id, path, request });
        answered.recv().map_err(io::Error::other)?.map_err(io::Error::from_raw_os_error)
    }
}

impl Medium for Pack {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.ask(WriteRequest::Reserve(bytes.len() as u64))?;
        let mut unwritten = self.unwritten.lock();
        let held: usize = unwritten.iter().map(|segment| segment.bytes.len()).sum();
        let file = match self.file.get() {
            Some(file) => file,
            None if held + bytes.len() <= SMALL_BYTES => {
                unwritten.push(Segment { offset, bytes: bytes.to_vec() });
                return Ok(offset);
            }
            None => {
                let file = self.folder.open_to_write(&self.name)?;
                unwritten.iter().try_for_each(|it| file.write_all_at(&it.bytes, it.offset))?;
                unwritten.clear();
                self.file.get_or_init(|| file)
            }
        };
        drop(unwritten);
        file.write_all_at(bytes, offset)?;
        if bytes.len() > SMALL_BYTES {
            // This starts the writeback, so that the sync finds little left to do.
            file.advise(Some(offset..offset + bytes.len() as u64), Advice::DontNeed);
        }
        Ok(offset)
    }

    fn sync(&self) -> io::Result<()> {
        let mut unwritten = self.unwritten.lock();
        if !unwritten.is_empty() {
            let written = self.ask(WriteRequest::Write(std::mem::take(&mut unwritten)));
            let mount = written.map_err(|error| self.folder.explain(error))?;
            self.folder.admit(&self.name, MountId(mount))?;
        }
        self.file.get().map_or(Ok(()), File::sync_all)
    }

    fn file(&self) -> Option<&File> {
        self.file.get()
    }
}
