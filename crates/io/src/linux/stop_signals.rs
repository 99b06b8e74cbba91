//! Tells any thread that this process has had a signal to stop, before its event loop gets round to that.

use std::{
    ffi::c_int,
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use nix::sys::signal::{SigSet, SigmaskHow};

static HAS_HAD_ONE: AtomicBool = AtomicBool::new(false);

/// From now on, `signal` is one.
#[allow(unsafe_code)]
pub(super) fn listen_for(signal: c_int) -> io::Result<()> {
    // SAFETY: the handler only stores to an atomic.
    unsafe { signal_hook_registry::register(signal, || HAS_HAD_ONE.store(true, SeqCst)) }.map(drop)
}

/// Whether this process has ever had a signal to stop, and has caught it.
pub fn has_had_stop_signal() -> bool {
    // A signal may be waiting for a thread that has no core. One that unblocks it takes it instead.
    let _ = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK).map(|it| it.thread_set_mask());
    HAS_HAD_ONE.load(SeqCst)
}
