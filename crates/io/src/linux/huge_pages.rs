//! Fills a shared file, in huge pages where the kernel grants them.
//!
//! An aligner reads its index at random, and with small pages spends as long on finding each page
//! as on its work. Few machines give memfds huge pages unasked, but from Linux 6.1 any process may ask.

#![allow(unsafe_code)]

use std::{
    ffi::c_void,
    fs::File,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use memmap2::{MmapOptions, MmapRaw};
use nix::libc;
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::traits::Filler;

const PAGE_BYTES: usize = 2 << 20;
/// A smaller file has few enough pages to fit in the TLB.
const LEAST_PAGES: usize = 8;
const MADV_COLLAPSE: i32 = 25;

/// Each request interrupts every core, so it is for many pages.
const REQUEST_PAGES: usize = 16;

/// One thread clears pages more slowly than the file is filled.
const MOST_THREADS: usize = 16;

/// A mapping of all of a file's whole huge pages.
struct Pages {
    /// Addresses with room to round up in.
    room: MmapRaw,
    /// For each request that has been made.
    are_granted: Vec<OnceLock<bool>>,
    count: usize,
    next_request: AtomicUsize,
}

/// Asks for huge pages on other threads, while the file is being filled, since clearing them takes
/// a while. That changes no byte, and a refusal costs only speed.
pub(super) fn request(memfd: &File) -> Option<Filler> {
    let pages = Arc::new(Pages::map(memfd)?);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    for _ in 0..cores.min(MOST_THREADS).min(pages.are_granted.len()) {
        let pages = pages.clone();
        let _ = thread::Builder::new().spawn(move || pages.ask_for_the_rest());
    }
    Some(Arc::new(move |bytes, offset, may_block| pages.write(bytes, offset as usize, may_block)))
}

impl Pages {
    fn map(memfd: &File) -> Option<Self> {
        let count = memfd.metadata().ok()?.len() as usize / PAGE_BYTES;
        let bytes = (count >= LEAST_PAGES).then_some(count * PAGE_BYTES)?;
        let room = MmapOptions::new().len(bytes + PAGE_BYTES).no_reserve_swap().map_anon().ok()?;
        let are_granted = vec![OnceLock::new(); count.div_ceil(REQUEST_PAGES)];
        let pages = Self { room: room.into(), are_granted, count, next_request: 0.into() };
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: The addresses lie within the room, which is ours alone.
        unsafe { mmap(pages.address(0), bytes, access, flags, memfd, 0) }.ok()?;
        Some(pages)
    }

    fn address(&self, offset: usize) -> *mut c_void {
        self.room.as_mut_ptr().map_addr(|start| start.next_multiple_of(PAGE_BYTES) + offset).cast()
    }

    fn pages_of(&self, request: usize) -> Range<usize> {
        request * REQUEST_PAGES..self.count.min((request + 1) * REQUEST_PAGES)
    }

    /// Makes a request, or waits for the thread that does.
    fn is_granted(&self, request: usize) -> bool {
        *self.are_granted[request].get_or_init(|| self.ask_for(self.pages_of(request)))
    }

    fn ask_for_the_rest(&self) {
        let next = || self.next_request.fetch_add(1, Relaxed);
        let requests = std::iter::repeat_with(next).take_while(|&it| it < self.are_granted.len());
        // A page that is on its way to a peer cannot be moved just then.
        let busy: Vec<_> = requests.filter(|&request| !self.is_granted(request)).collect();
        let pages = busy.into_iter().flat_map(|request| self.pages_of(request));
        let refused = pages.filter(|&page| !self.ask_for(page..page + 1)).count();
        tracing::debug!(refused, "asked for huge pages");
    }

    fn ask_for(&self, pages: Range<usize>) -> bool {
        let advise = |page, bytes, advice| {
            // SAFETY: The pages are mapped, and neither advice changes what they hold.
            unsafe { libc::madvise(self.address(page * PAGE_BYTES), bytes, advice) == 0 }
        };
        // The kernel passes over a stretch that has no page yet.
        pages.clone().for_each(|page| _ = advise(page, 1, libc::MADV_POPULATE_READ));
        advise(pages.start, pages.len() * PAGE_BYTES, MADV_COLLAPSE)
    }

    /// Writes only to pages that exist, since a lack of memory for another would kill the process.
    fn write(&self, bytes: &[u8], offset: usize, may_block: bool) -> bool {
        let request = offset / PAGE_BYTES / REQUEST_PAGES;
        let exist = offset.saturating_add(bytes.len().max(1))
            <= self.pages_of(request).end * PAGE_BYTES
            && (may_block || self.are_granted[request].get().is_some())
            && self.is_granted(request);
        if exist {
            // SAFETY: The pages are mapped, and there is no reference to them.
            unsafe { self.address(offset).cast::<u8>().copy_from(bytes.as_ptr(), bytes.len()) };
        }
        exist
    }
}
