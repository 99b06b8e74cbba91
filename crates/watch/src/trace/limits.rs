//! Tells the kernel's `SIGKILL`, which a task brings on itself, from anybody else's. The signal names no sender.

use std::ptr;

use logstep_io::process::oom_kills;

use super::tracee::Tracee;

/// Why the kernel may have killed a process that is yet to be reaped, given its [`oom_kills`] as the watching began.
pub fn kernels_reason(dead: Tracee, earlier_oom_kills: Option<u64>) -> Option<&'static str> {
    if cpu_seconds(dead).is_some_and(|used| used > 0.9 * cpu_limit(dead) as f64) {
        Some("for want of processor time, which `ulimit -t` limits")
    } else if dead.has_own("pid").unwrap_or(false) {
        Some("for want of memory, or because its container has ended")
    } else {
        (oom_kills() > earlier_oom_kills).then_some("for want of memory")
    }
}

/// By the clock that the kernel holds against the limit. On a busy machine, `/proc` gives far less.
fn cpu_seconds(tracee: Tracee) -> Option<f64> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    #[allow(unsafe_code)]
    let status = unsafe { libc::clock_gettime(!tracee.0 << 3, &mut time) };
    (status == 0).then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

fn cpu_limit(tracee: Tracee) -> u64 {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: it writes only to `limit`.
    #[allow(unsafe_code)]
    unsafe {
        libc::prlimit(tracee.0, libc::RLIMIT_CPU, ptr::null(), &mut limit)
    };
    limit.rlim_max
}
