//! Memory for blocks, in one piece.
//!
//! Blocks are most of a node's memory. From the allocator, they would be faulted in one small page
//! at a time, and would stay with the thread that made them after they were freed. A large slab
//! comes from the kernel, in huge pages where it can, and goes back whole.

use std::ops::Range;

use bytes::Bytes;
use memmap2::{Advice, MmapMut, MmapOptions};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Anything smaller is not worth a mapping of its own. Making one holds up all threads of the process.
const MAPPED_BYTES: usize = 256 << 10;

/// Room for a bounded number of bytes. Pages cost nothing until they are filled.
pub struct Slab {
    memory: Memory,
    filled: usize,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Slab {
    /// A slab with room for `most` bytes. Only the `least` that are sure to be filled take huge
    /// pages, since nobody has accounted for the rest of a page that is partly filled.
    pub fn new(least: usize, most: usize) -> Self {
        let mapped = (least >= MAPPED_BYTES || most > 2 * HUGE_PAGE_BYTES)
            .then(|| map(least, most))
            .flatten();
        let memory = mapped.map_or_else(|| Memory::Heap(Vec::with_capacity(most)), Memory::Mapped);
        Self { memory, filled: 0 }
    }

    /// Appends bytes, and says where they lie. Panics if there is no room.
    #[inline]
    pub fn push(&mut self, bytes: &[u8]) -> Range<usize> {
        let span = self.filled..self.filled + bytes.len();
        match &mut self.memory {
            Memory::Heap(memory) => memory.extend_from_slice(bytes),
            Memory::Mapped(memory) => memory[span.clone()].copy_from_slice(bytes),
        }
        self.filled = span.end;
        span
    }

    /// The bytes pushed so far.
    #[inline]
    pub fn filled(&self) -> usize {
        self.filled
    }

    /// Its bytes, which are freed with the last slice of them.
    pub fn freeze(self) -> Bytes {
        match self.memory {
            Memory::Heap(memory) => Bytes::copy_from_slice(&memory),
            Memory::Mapped(memory) if self.filled < MAPPED_BYTES => {
                Bytes::copy_from_slice(&memory[..self.filled])
            }
            Memory::Mapped(memory) => Bytes::from_owner(memory),
        }
    }
}

/// Starts to load the cache line at `items[at]`, which need not exist. A merge reads from more
/// places, and a sort from less regular ones, than the processor can follow by itself.
#[inline]
pub(super) fn prefetch<T>(items: &[T], at: usize) {
    prefetch_line(items.as_ptr().wrapping_add(at).cast());
}

/// The same for the first two lines of an item.
#[inline]
pub(super) fn prefetch_start<T>(items: &[T], at: usize) {
    let start = items.as_ptr().wrapping_add(at).cast::<u8>();
    [start, start.wrapping_add(64)].into_iter().for_each(prefetch_line);
}

#[inline]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 has SSE, and a prefetch may be given any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

fn map(least: usize, capacity: usize) -> Option<MmapMut> {
    let whole = least.min(capacity) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // The kernel aligns a mapping to huge pages only if its size is a multiple of theirs.
    let size = if whole > 0 { capacity.next_multiple_of(HUGE_PAGE_BYTES) } else { capacity };
    let memory = MmapOptions::new().len(size).no_reserve_swap().map_anon().ok()?;
    // Advice may be refused.
    let _ = memory.advise_range(Advice::HugePage, 0, whole);
    let _ = memory.advise_range(Advice::NoHugePage, whole, size - whole);
    // One call costs far less than a fault for each small page.
    let _ = memory.advise_range(Advice::PopulateWrite, whole, least.min(capacity) - whole);
    Some(memory)
}
