//! Tunes glibc's allocator, so that the free memory it keeps stays within a node's budget, and large
//! buffers cost the kernel little.

#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rustix::mm::{Advice, madvise};

/// Allocations of this size get huge pages. Each may waste most of one, so a small node has none.
static HUGE_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// The system's allocator, with huge pages for a large node's large allocations. Those are several times
/// as quick to fault in and to free. A job's program may make it its `#[global_allocator]`.
pub struct Allocator;

// SAFETY: Each call is passed on to the system's allocator, and advice changes no byte.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's promises are the same.
        advised(unsafe { System.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        advised(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: As above.
        advised(unsafe { System.realloc(start, layout, bytes) }, bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: As above.
        unsafe { System.dealloc(start, layout) }
    }
}

#[inline]
fn advised(start: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= HUGE_BYTES.load(Relaxed) && !start.is_null() {
        // Advice for only part of a mapping would split it, and it could then no longer grow in place.
        let before = start.addr() % rustix::param::page_size();
        // SAFETY: It changes only how pages are provided. It may be refused.
        _ = unsafe {
            madvise(start.wrapping_sub(before).cast(), before + bytes, Advice::LinuxHugepage)
        };
    }
    start
}

/// Left alone, glibc gives each thread an arena, and lets every arena keep twice the largest
/// allocation that it has ever seen freed. Call this before the process starts its threads.
#[cfg(target_env = "gnu")]
pub fn tune(memory_bytes: u64, threads: usize) {
    use nix::libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};

    if memory_bytes / threads.max(1) as u64 >= 256 << 20 {
        HUGE_BYTES.store(4 << 20, Relaxed);
    }
    // Each arena but the first reserves 64 MiB of address space. Allow them an eighth of the limit
    // on that between them.
    let affordable =
        logstep_launcher::ulimits::address_space().map_or(256, |(limit, _)| limit >> 29);
    let arenas = (memory_bytes >> 26).clamp(2, 256).min(affordable.max(1)) as i32;
    // Frames and blocks of about a megabyte are allocated and freed all the time. With lower
    // thresholds their pages go back to the kernel, and faulting them in again is a seventh of a
    // shuffle's work. A job's buffers grow with its scratch space, and each task makes its own.
    let mapped = (memory_bytes / 32 / threads.max(1) as u64).clamp(2 << 20, 32 << 20) as i32;
    for (setting, value) in
        [(M_ARENA_MAX, arenas), (M_MMAP_THRESHOLD, mapped), (M_TRIM_THRESHOLD, 2 * mapped)]
    {
        // SAFETY: it takes the allocator's lock, and changes only how later requests are served.
        unsafe { mallopt(setting, value) };
    }
}

/// Other allocators have no such settings.
#[cfg(not(target_env = "gnu"))]
pub fn tune(_memory_bytes: u64, _threads: usize) {}

/// Gives the pages of freed allocations back to the kernel, also those that lie between live ones.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's locks, and touches only free memory.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}
