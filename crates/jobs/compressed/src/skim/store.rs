//! Memory for a slice's text. A thread uses it again for its next slice, because clearing new pages
//! took a sixth as long as inflating.

use std::cell::RefCell;

use memmap2::{Advice, MmapMut};

/// One for each file of a pair.
const MOST_SPARES: usize = 2;

thread_local! {
    static SPARES: RefCell<Vec<MmapMut>> = const { RefCell::new(Vec::new()) };
}

/// Bytes of no particular value. There are none if the kernel has refused them.
pub struct Store(Option<MmapMut>);

impl Store {
    pub fn new(bytes: usize) -> Self {
        if bytes == 0 {
            return Self(None);
        }
        // The two files of a pair ask for slightly different sizes. If neither fits, the older is freed.
        let spare = SPARES.with_borrow_mut(|spares| {
            let at = spares.iter().position(|spare| spare.len() == bytes).unwrap_or(0);
            (at < spares.len()).then(|| spares.remove(at))
        });
        Self(spare.filter(|spare| spare.len() == bytes).or_else(|| {
            let memory = MmapMut::map_anon(bytes).ok()?;
            // Faulting in small pages took half as long as inflating. Advice may be refused.
            let _ = memory.advise(Advice::HugePage);
            Some(memory)
        }))
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.0.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        SPARES.with_borrow_mut(|spares| {
            if spares.len() < MOST_SPARES {
                spares.extend(self.0.take());
            }
        });
    }
}
