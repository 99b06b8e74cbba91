//! Keeps what the C library's allocator holds in reserve within a node's allowance.

/// Left alone, glibc gives each thread an arena, and lets every arena keep twice the largest
/// allocation that it has ever seen freed. Call this before the process starts its threads.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
pub fn tune(memory_bytes: u64) {
    use nix::libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};

    // Each arena but the first reserves 64 MiB of address space. Together they get an eighth.
    let affordable =
        logstep_launcher::ulimits::address_space().map_or(256, |(limit, _)| limit >> 29);
    let arenas = (memory_bytes >> 26).clamp(2, 256).min(affordable.max(1)) as i32;
    // Frames and blocks come and go by the megabyte. With lower thresholds, faulting their pages in
    // afresh is a seventh of a shuffle's work.
    for (setting, value) in
        [(M_ARENA_MAX, arenas), (M_MMAP_THRESHOLD, 2 << 20), (M_TRIM_THRESHOLD, 4 << 20)]
    {
        // SAFETY: it takes the allocator's lock, and changes only how later requests are served.
        unsafe { mallopt(setting, value) };
    }
}

/// Other allocators have no such settings.
#[cfg(not(target_env = "gnu"))]
pub fn tune(_memory_bytes: u64) {}
