//! Asks the kernel to keep a shared file in huge pages.
//!
//! An aligner reads its index at random, and with small pages spends as long on finding each page
//! as on its work. Few machines give memfds huge pages unasked, but from Linux 6.1 any process may ask.

#![allow(unsafe_code)]

use std::{ffi::c_void, fs::File, io, ops::Range, ptr, thread};

use nix::libc;
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A smaller file has few enough pages to fit in the TLB.
const LEAST_BYTES: u64 = 16 << 20;
const MADV_COLLAPSE: i32 = 25;

/// Each request interrupts every core, so it is for many pages.
const REQUEST_PAGES: usize = 16;
const REQUEST_BYTES: usize = REQUEST_PAGES * HUGE_PAGE_BYTES;

/// One thread clears pages more slowly than the file is filled.
const MOST_THREADS: usize = 8;

/// Asks for huge pages on other threads, while the file is being filled, since clearing them takes
/// a while. It changes no byte, and a refusal costs only speed.
pub(super) fn request(memfd: &File, bytes: u64) {
    if bytes < LEAST_BYTES {
        return;
    }
    let pages = bytes as usize / HUGE_PAGE_BYTES;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(MOST_THREADS).min(pages.div_ceil(REQUEST_PAGES));
    for thread in 0..threads {
        let starts = (thread * REQUEST_PAGES..pages).step_by(threads * REQUEST_PAGES);
        let requests = starts.map(move |start| start..pages.min(start + REQUEST_PAGES));
        if let Ok(memfd) = memfd.try_clone() {
            let _ = thread::Builder::new().spawn(move || collapse(&memfd, requests));
        }
    }
}

fn collapse(memfd: &File, requests: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    let room_bytes = REQUEST_BYTES + HUGE_PAGE_BYTES;
    // SAFETY: The kernel picks the place.
    let room = unsafe {
        mmap_anonymous(ptr::null_mut(), room_bytes, ProtFlags::empty(), MapFlags::PRIVATE)
    }?;
    let window = room.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: The window lies within the room, which is ours alone.
    let is_refused = |pages: &Range<usize>| unsafe { ask(memfd, pages, window) }.is_err();
    // A page that is on its way to a peer cannot be moved just then.
    let busy: Vec<_> = requests.filter(is_refused).collect();
    let refused = busy.into_iter().flatten().map(|page| page..page + 1).filter(is_refused).count();
    tracing::debug!(refused, "asked for huge pages");
    // SAFETY: Nothing points into it.
    Ok(unsafe { munmap(room, room_bytes) }?)
}

/// # Safety
/// [`REQUEST_BYTES`] of addresses from `window` on must be free for this to map.
unsafe fn ask(memfd: &File, pages: &Range<usize>, window: *mut c_void) -> io::Result<()> {
    let (offset, bytes) = (pages.start * HUGE_PAGE_BYTES, pages.len() * HUGE_PAGE_BYTES);
    assert!(bytes <= REQUEST_BYTES, "a request is larger than its window");
    let flags = MapFlags::SHARED | MapFlags::FIXED;
    // SAFETY: The caller vouches for the place, and only the kernel looks at it.
    unsafe {
        mmap(window, bytes, ProtFlags::READ, flags, memfd, offset as u64)?;
        // The kernel passes over a stretch that has no page yet.
        for start in (0..bytes).step_by(HUGE_PAGE_BYTES) {
            libc::madvise(window.byte_add(start), 1, libc::MADV_POPULATE_READ);
        }
        match libc::madvise(window, bytes, MADV_COLLAPSE) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
