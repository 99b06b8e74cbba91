//! Memory that calls borrow from their node, beyond their scratch space.

use std::{
    any::Any,
    ops::RangeInclusive,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use logstep_io::{sync::Mutex, thread, time::Instant};
use logstep_timing::BATCH_TIME;

use super::{Call, Context};

/// A node lends a quarter of its memory, and at least this.
const LEAST_CREDIT: u64 = 16 << 20;

/// Borrows for some buffers that one call holds together. It asks for all of them at once, since calls that
/// each had one could wait for the next for ever.
pub struct Borrower {
    cx: Context,
    buffers: u64,
    loan: Mutex<Weak<Loan>>,
}

/// Borrowed memory, which goes back when this is dropped.
pub struct Loan {
    call: Mutex<Arc<Call>>,
    bytes: AtomicU64,
}

/// All that one node has lent.
#[derive(Default)]
pub(super) struct Loans(Mutex<Vec<Weak<Loan>>>);

impl Context {
    /// For so many `buffers` whose size the input decides, such as the windows of decoders.
    pub fn borrower(&self, buffers: usize) -> Borrower {
        Borrower { cx: self.clone(), buffers: buffers as u64, loan: Mutex::default() }
    }
}

impl Borrower {
    /// Waits until each buffer may have the most of these `bytes`, or all that the node lends, and calls `make_room`
    /// now and then meanwhile. It fails if even the least would never fit.
    /// A buffer that is `held` under a loan, even another call's, stays under that one.
    pub fn borrow(
        &self,
        bytes: RangeInclusive<u64>,
        held: Option<Arc<dyn Any + Send + Sync>>,
        make_room: impl Fn(),
    ) -> Result<Arc<Loan>> {
        let cx @ Context { node, call, .. } = &self.cx;
        let [least, most] = [bytes.start(), bytes.end()].map(|it| it.saturating_mul(self.buffers));
        let credit = (node.memory_bytes / 4).max(LEAST_CREDIT);
        ensure!(least <= credit, "it needs at least --memory {}MiB", 4 * most.div_ceil(1 << 20));
        let bytes = most.min(credit);
        let new = || Arc::new(Loan { call: Mutex::default(), bytes: 0.into() });
        let held = held.and_then(|it| it.downcast().ok());
        let loan = held.or_else(|| self.loan.lock().upgrade()).unwrap_or_else(new);
        *loan.call.lock() = call.clone();
        *self.loan.lock() = Arc::downgrade(&loan);
        if bytes <= loan.bytes.load(Relaxed).max(cx.scratch_bytes() as u64 / 4) {
            return Ok(loan);
        }
        node.large_pair_hook.get().inspect(|make_room| make_room());
        // Those who have the memory may be waiting for this call's turn to end.
        let credit = || if call.is(&node.building.holder.lock()) { u64::MAX } else { credit };
        while !node.loans.grant(&loan, bytes, credit()) {
            cx.check_wanted()?;
            make_room();
            thread::sleep(BATCH_TIME);
            // This wait is none of the call's doing.
            cx.note_progress();
            cx.restart_timeout();
            call.waiting_since.lock().iter_mut().for_each(|since| *since = Instant::now());
        }
        Ok(loan)
    }
}

impl Loans {
    /// A loan that cannot be raised counts for nothing meanwhile. Nor does that of a cancelled call, which may have hung.
    fn grant(&self, loan: &Arc<Loan>, bytes: u64, credit: u64) -> bool {
        let mut all = self.0.lock();
        all.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(loan));
        let others = all
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|it| !it.call.lock().cancelled.load(Relaxed));
        let fits = others.map(|it| it.bytes.load(Relaxed)).sum::<u64>() + bytes <= credit;
        if fits {
            loan.bytes.store(bytes, Relaxed);
            all.push(Arc::downgrade(loan));
        }
        fits
    }
}
