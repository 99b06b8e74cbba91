//! The shared files as they lie on storage.

use std::{io, ops::Range};

use anyhow::{Context, Result};
use logstep_api::FileStamp;
use logstep_io::fs::{Advice, File};
use logstep_net::allgather::Storage;
use logstep_protocol::message::record::SharedFile;
use logstep_state::errors::{is_not_found, is_trouble, wrong_mount_in};
use logstep_store::{anchor::Anchor, retry::Outlast};

/// Reads the shared files from storage. A file is opened only when this host has to read some of
/// it, which most hosts never do.
pub(super) struct Originals {
    files: Vec<SharedFile>,
    /// The state folder, in which the plan lies.
    state: Anchor,
    open: Option<(usize, File)>,
}

impl Originals {
    pub fn new(files: Vec<SharedFile>, state: Anchor) -> Self {
        Self { files, state, open: None }
    }

    fn try_read(
        &mut self,
        index: usize,
        at: u64,
        buffer: &mut [u8],
        sequential: bool,
    ) -> Result<()> {
        let SharedFile { ref name, ref path, stamp, .. } = self.files[index];
        let unreadable = || format!("cannot read {}", path.display());
        let open = || match path.starts_with(self.state.home()) {
            true => self.state.find(path)?.ok_or(io::ErrorKind::NotFound.into()),
            false => File::open_input(path),
        };
        let file = match self.open.take() {
            Some((open, file)) if open == index => file,
            _ => open().with_context(unreadable)?,
        };
        advise(&file, at..at + buffer.len() as u64, sequential);
        let read = file.read_exact_at(buffer, at);
        // Check its size and date before any host gets these bytes. It is opened again since that makes
        // NFS drop its cached attributes. An edit that keeps both is found by the audit.
        // The job's own plan has a checksum instead, so a sweep that touches the state does no harm.
        if name != logstep_state::plans::SHARED_NAME {
            let found = open().and_then(|file| file.metadata()).with_context(unreadable)?;
            stamp.check_same(FileStamp::from(found), path)?;
        }
        self.open = Some((index, file));
        read.with_context(unreadable)
    }
}

impl Clone for Originals {
    fn clone(&self) -> Self {
        Self::new(self.files.clone(), self.state.clone())
    }
}

impl Storage for Originals {
    fn read(
        &mut self,
        file: usize,
        at: u64,
        buffer: &mut [u8],
        sequential: bool,
    ) -> io::Result<()> {
        let read =
            Outlast::Outage.errors(is_trouble, || self.try_read(file, at, buffer, sequential));
        read.map_err(|error| match wrong_mount_in(&error) {
            Some(wrong) => io::Error::other(wrong.clone()),
            None if is_not_found(&error) => {
                io::Error::new(io::ErrorKind::NotFound, format!("{error:#}"))
            }
            // The host goes by what the system said, so that stays in the chain.
            None => io::Error::other(error),
        })
    }
}

/// Turns read-ahead off, unless this host reads everything, and asks for the whole range at once.
fn advise(file: &File, range: Range<u64>, sequential: bool) {
    /// The kernel cuts each piece of advice down to its read-ahead window, which may be this small.
    const PIECE_BYTES: u64 = 128 << 10;
    if sequential {
        return file.advise(None, Advice::Sequential);
    }
    file.advise(None, Advice::Random);
    for at in range.step_by(PIECE_BYTES as usize) {
        file.advise(Some(at..at + PIECE_BYTES), Advice::WillNeed);
    }
}
