//! An open file on the server.

use std::{
    ffi::OsStr,
    io,
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use logstep_io::traits::{Advice, Mapping, Metadata, MountId, OpenFile, Place};

use super::{
    mount::{Lookup, View},
    server::{call, server},
    tree::{Inode, Node},
};
use crate::{chance, fake::event::Call, trace};

#[derive(Debug)]
pub struct ServerFile {
    inode: Inode,
    mount: MountId,
    /// The name that it was opened by.
    path: PathBuf,
    appends: bool,
    position: AtomicU64,
    /// The file's losses that this handle knows of.
    losses: AtomicU32,
}

impl ServerFile {
    pub fn new(view: &mut View<'_>, inode: Inode, path: PathBuf, appends: bool) -> Self {
        let losses = view.tree.node(inode).losses.into();
        let mount = view.tree.node(inode).mount;
        Self { inode, mount, path, appends, position: AtomicU64::new(0), losses }
    }

    fn on_node<T>(&self, kind: Call, effect: impl FnOnce(&mut Node) -> T) -> io::Result<T> {
        call(kind, &self.path, |view| Ok(effect(view.tree.node(self.inode))))
    }

    fn advance(&self, bytes: usize, offset: Option<u64>) -> usize {
        self.position.fetch_add(if offset.is_none() { bytes as u64 } else { 0 }, Relaxed);
        bytes
    }
}

/// Fills as much of a buffer as a file has bytes for from an offset.
pub fn copy_out(file: &[u8], offset: u64, buffer: &mut [u8]) -> usize {
    let rest = file.get(offset as usize..).unwrap_or_default();
    let bytes = rest.len().min(buffer.len());
    buffer[..bytes].copy_from_slice(&rest[..bytes]);
    bytes
}

impl OpenFile for ServerFile {
    fn read(&self, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
        let at = offset.unwrap_or(self.position.load(Relaxed));
        let read = |node: &mut Node| node.bytes().map(|bytes| copy_out(bytes, at, buffer));
        Ok(self.advance(self.on_node(Call::Read, read)??, offset))
    }

    fn write(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<usize> {
        trace::mix_bytes(bytes);
        call(Call::Write, &self.path, |view| {
            let node = view.tree.node(self.inode);
            let own =
                if self.appends { node.metadata().bytes } else { self.position.load(Relaxed) };
            node.touch(chance::up_to(view.caching.dates));
            node.write(view.machine, offset.unwrap_or(own) as usize, bytes)
        })?;
        server(|server| server.received_bytes += bytes.len() as u64);
        Ok(self.advance(bytes.len(), offset))
    }

    /// Like Linux, it tells each handle of lost writes once, and then succeeds again.
    fn sync(&self) -> io::Result<()> {
        call(Call::Sync, &self.path, |view| {
            view.tree.sync(self.inode, view.machine);
            let losses = view.tree.node(self.inode).losses;
            let is_whole = self.losses.swap(losses, Relaxed) == losses;
            is_whole.then_some(()).ok_or_else(|| io::Error::other("writes were lost in a crash"))
        })
    }

    fn metadata(&self) -> io::Result<Metadata> {
        self.on_node(Call::Stat, |node| node.metadata())
    }

    fn place(&self) -> io::Result<Place> {
        Ok(Place { mount: self.mount, inode: self.inode as u64 })
    }

    fn holds(&self, name: &OsStr) -> io::Result<bool> {
        call(Call::Stat, &self.path.join(name), |view| {
            Ok(view.find_in(self.inode, name, Lookup::Cached).is_some())
        })
    }

    fn set_modified(&self, date: SystemTime) -> io::Result<()> {
        self.on_node(Call::SetAttribute, |node| node.set_modified(date))
    }

    fn set_mode(&self, mode: u32) -> io::Result<()> {
        self.on_node(Call::SetAttribute, |node| node.mode = mode)
    }

    fn advise(&self, _bytes: Option<Range<u64>>, _advice: Advice) -> io::Result<()> {
        Ok(())
    }

    fn seal(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn map_sealed(&self) -> io::Result<Mapping> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
