//! Memory for blocks, in one piece.
//!
//! Blocks are most of a node's memory. From the allocator, they would be faulted in one small page
//! at a time, and would stay with the thread that made them after they were freed. A large slab
//! comes from the kernel, in huge pages where it can, and goes back whole.

use std::ops::Range;

use bytes::Bytes;
use memmap2::{Advice, MmapMut, MmapOptions};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Anything smaller is not worth a mapping of its own.
const MAPPED_BYTES: usize = 256 << 10;

/// Room for a known number of bytes. Pages cost nothing until they are filled.
pub struct Slab {
    memory: Memory,
    filled: usize,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Slab {
    /// A slab that will be filled with `bytes`.
    pub fn exactly(bytes: usize) -> Self {
        let mapped = (bytes >= MAPPED_BYTES).then(|| map(bytes)).flatten();
        let memory = mapped.map_or_else(|| Memory::Heap(vec![0; bytes]), Memory::Mapped);
        Self { memory, filled: 0 }
    }

    /// A slab that may stay nearly empty, and should then take no huge page.
    pub fn at_most(bytes: usize) -> Self {
        let slab = Self::exactly(bytes);
        if let Memory::Mapped(memory) = &slab.memory {
            let _ = memory.advise_range(Advice::NoHugePage, 0, bytes.min(HUGE_PAGE_BYTES));
        }
        slab
    }

    /// Appends bytes, and says where they lie. Panics if there is no room.
    #[inline]
    pub fn push(&mut self, bytes: &[u8]) -> Range<usize> {
        let span = self.filled..self.filled + bytes.len();
        match &mut self.memory {
            Memory::Heap(memory) => memory[span.clone()].copy_from_slice(bytes),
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
            Memory::Heap(memory) => Bytes::from(memory),
            Memory::Mapped(memory) => Bytes::from_owner(memory),
        }
    }
}

/// Starts to load the cache line at `bytes[at]`, which need not exist. A merge reads from more
/// places, and a sort from less regular ones, than the processor can follow by itself.
#[inline]
pub(super) fn prefetch(bytes: &[u8], at: usize) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 has SSE, and a prefetch may be given any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(at).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (bytes, at);
}

fn map(capacity: usize) -> Option<MmapMut> {
    let whole = capacity / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // The kernel aligns a mapping to huge pages only if its size is a multiple of theirs.
    let size = if whole > 0 { capacity.next_multiple_of(HUGE_PAGE_BYTES) } else { capacity };
    let memory = MmapOptions::new().len(size).no_reserve_swap().map_anon().ok()?;
    // Advice may be refused. The tail must not take a huge page, which nobody has accounted for.
    let _ = memory.advise_range(Advice::HugePage, 0, whole);
    let _ = memory.advise_range(Advice::NoHugePage, whole, size - whole);
    Some(memory)
}
