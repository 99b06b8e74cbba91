//! A node's share of the file that all nodes of its host write in a phase.
//!
//! They have one page cache, so this is sound even where two hosts could not do the same. A small
//! share is left to the host's scribe: storage then gets a few requests a host, not a node.

use std::{
    collections::HashMap,
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use logstep_store::run::{Medium, open_to_write};

use super::site::{Site, lock};
use crate::protocol::local::{Favour, Passage, Ticket, ToHost};

/// With more than this, the bytes cost more than the requests, and the node writes them itself.
const SMALL_BYTES: usize = 64 << 10;

pub struct Pack {
    site: Arc<Site>,
    path: PathBuf,
    unwritten: Mutex<Vec<Passage>>,
    file: OnceLock<File>,
}

/// The favours that a node has asked of its host, and waits for.
#[derive(Default)]
pub struct Favours {
    tickets: AtomicU64,
    waiting: Mutex<HashMap<Ticket, mpsc::Sender<Result<u64, i32>>>>,
}

impl Pack {
    pub fn new(site: Arc<Site>, path: PathBuf) -> Self {
        Self { site, path, unwritten: Mutex::default(), file: OnceLock::new() }
    }

    fn ask(&self, favour: Favour) -> io::Result<u64> {
        let Favours { tickets, waiting } = &self.site.favours;
        let (ticket, (answer, answered)) = (Ticket(tickets.fetch_add(1, Relaxed)), mpsc::channel());
        lock(waiting).insert(ticket, answer);
        self.site.tell_host(ToHost::Ask { ticket, path: self.path.clone(), favour });
        answered.recv().map_err(io::Error::other)?.map_err(io::Error::from_raw_os_error)
    }
}

impl Medium for Pack {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.ask(Favour::Reserve(bytes.len() as u64))?;
        let mut unwritten = lock(&self.unwritten);
        let held: usize = unwritten.iter().map(|passage| passage.bytes.len()).sum();
        let file = match self.file.get() {
            Some(file) => file,
            None if held + bytes.len() <= SMALL_BYTES => {
                unwritten.push(Passage { offset, bytes: bytes.to_vec() });
                return Ok(offset);
            }
            None => {
                let file = open_to_write(&self.path)?;
                unwritten.iter().try_for_each(|it| file.write_all_at(&it.bytes, it.offset))?;
                unwritten.clear();
                self.file.get_or_init(|| file)
            }
        };
        drop(unwritten);
        file.write_all_at(bytes, offset).map(|()| offset)
    }

    fn sync(&self) -> io::Result<()> {
        let mut unwritten = lock(&self.unwritten);
        if !unwritten.is_empty() {
            self.ask(Favour::Write(std::mem::take(&mut unwritten)))?;
        }
        self.file.get().map_or(Ok(()), File::sync_all)
    }

    fn file(&self) -> Option<&File> {
        self.file.get()
    }
}

impl Favours {
    pub fn handle_answer(&self, ticket: Ticket, answer: Result<u64, i32>) {
        if let Some(waiting) = lock(&self.waiting).remove(&ticket) {
            let _ = waiting.send(answer);
        }
    }
}
