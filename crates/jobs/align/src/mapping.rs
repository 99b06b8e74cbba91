//! A file mapped for reading at random.

#![allow(unsafe_code)]

use std::{ffi::c_void, fs::File, io, ops::Deref, path::Path, ptr, slice};

use anyhow::{Context, Result};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A whole file, at an address that is a multiple of 2 MiB. Only there can the kernel map the huge
/// pages that a host keeps its copy in.
pub struct Mapping {
    /// Address space with room to round up in. Only the file's part is ever backed by memory.
    reserved: *mut c_void,
    start: *const u8,
    bytes: usize,
}

// SAFETY: Once it is made, the memory is only ever read.
unsafe impl Send for Mapping {}
// SAFETY: As for `Send`.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn open(path: &Path) -> Result<Self> {
        Self::map(path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// So many `bytes` of zeros, which take no memory until `fill` writes them.
    pub fn filled(
        bytes: usize,
        fill: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: The kernel chooses the address.
        let reserved =
            unsafe { mmap_anonymous(ptr::null_mut(), bytes + HUGE_PAGE_BYTES, access, flags) }?;
        let mapping = Self { reserved, start: reserved.cast(), bytes };
        // SAFETY: These bytes have just been mapped, and nothing else refers to them.
        fill(unsafe { slice::from_raw_parts_mut(reserved.cast(), bytes) }).map(|()| mapping)
    }

    fn map(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len() as usize;
        let (room, private) = (bytes + HUGE_PAGE_BYTES, MapFlags::PRIVATE);
        // SAFETY: The kernel chooses the address.
        let reserved =
            unsafe { mmap_anonymous(ptr::null_mut(), room, ProtFlags::empty(), private) }?;
        let start = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let mapping = Self { reserved, start: start.cast(), bytes };
        if bytes > 0 {
            // SAFETY: The range lies in what was just reserved. Index files are replaced by
            // renaming and never written in place, so the bytes do not change.
            unsafe {
                mmap(start, bytes, ProtFlags::READ, MapFlags::SHARED | MapFlags::FIXED, &file, 0)
            }?;
        }
        Ok(mapping)
    }
}

impl Deref for Mapping {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: These bytes are mapped until `drop`.
        unsafe { slice::from_raw_parts(self.start, self.bytes) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: This is the range that was reserved, and nothing borrows from it any more.
        let _ = unsafe { munmap(self.reserved, self.bytes + HUGE_PAGE_BYTES) };
    }
}
