//! Asks the kernel to keep a shared file in huge pages.
//!
//! An aligner reads its index at random, and with small pages spends as long on finding each page
//! as on its work. Few machines give memfds huge pages unasked, but from Linux 6.1 any process may ask.

#![allow(unsafe_code)]

use std::{ffi::c_void, fs::File, io, ptr, thread};

use nix::libc;
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A smaller file has few enough pages to fit in the TLB.
const LEAST_BYTES: u64 = 16 << 20;
const MADV_COLLAPSE: i32 = 25;

/// Asks for huge pages on another thread, while the file is being filled, since clearing them takes
/// a while. It changes no byte, and a refusal costs only speed.
pub(super) fn request(memfd: &File, bytes: u64) {
    if let (LEAST_BYTES.., Ok(memfd)) = (bytes, memfd.try_clone()) {
        let _ = thread::Builder::new().spawn(move || collapse(&memfd, bytes));
    }
}

fn collapse(memfd: &File, bytes: u64) -> io::Result<()> {
    let room_bytes = 2 * HUGE_PAGE_BYTES;
    // SAFETY: The kernel picks the place.
    let room = unsafe {
        mmap_anonymous(ptr::null_mut(), room_bytes, ProtFlags::empty(), MapFlags::PRIVATE)
    }?;
    let window = room.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let offsets = (0..bytes / HUGE_PAGE_BYTES as u64).map(|page| page * HUGE_PAGE_BYTES as u64);
    // SAFETY: The window lies within the room, which is ours alone.
    let ask = |offset: &u64| unsafe { collapse_one(memfd, *offset, window) }.is_err();
    // A page that is on its way to a peer cannot be moved just then.
    let busy: Vec<_> = offsets.filter(ask).collect();
    let refused = busy.into_iter().filter(ask).count();
    tracing::debug!(bytes, refused, "asked for huge pages");
    // SAFETY: Nothing points into it.
    Ok(unsafe { munmap(room, room_bytes) }?)
}

/// # Safety
/// A huge page's worth of addresses from `window` on must be free for this to map.
unsafe fn collapse_one(memfd: &File, offset: u64, window: *mut c_void) -> io::Result<()> {
    let flags = MapFlags::SHARED | MapFlags::FIXED;
    // SAFETY: The caller vouches for the place, and only the kernel looks at it.
    unsafe {
        mmap(window, HUGE_PAGE_BYTES, ProtFlags::READ, flags, memfd, offset)?;
        // The kernel passes over a stretch that has no page yet.
        libc::madvise(window, 1, libc::MADV_POPULATE_READ);
        match libc::madvise(window, HUGE_PAGE_BYTES, MADV_COLLAPSE) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
