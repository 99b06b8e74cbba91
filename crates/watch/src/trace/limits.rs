//! Tells the kernel's `SIGKILL`, which a process brings on itself, from anybody else's. The signal names no sender.

use std::ptr;

use logstep_io::process::oom_kills;

use super::tracee::Tracee;

/// For what the kernel might kill a process.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    /// How many processes it had killed for their memory when the watching began.
    oom_kills: Option<u64>,
    has_cpu_limit: bool,
}

impl Limits {
    pub fn of(first: Tracee) -> Self {
        Self { oom_kills: oom_kills(), has_cpu_limit: has_cpu_limit(first) }
    }

    /// A shell sets limits before it runs a program.
    pub fn after_exec(self, tracee: Tracee) -> Self {
        Self { has_cpu_limit: has_cpu_limit(tracee), ..self }
    }

    /// What a process that has just been killed may have run out of.
    pub fn exceeded(self) -> Option<&'static str> {
        let memory = self.oom_kills.filter(|&before| oom_kills() > Some(before)).map(|_| "memory");
        memory.or(self.has_cpu_limit.then_some("processor time, which `ulimit -t` limits"))
    }
}

fn has_cpu_limit(tracee: Tracee) -> bool {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: it writes only to `limit`.
    #[allow(unsafe_code)]
    unsafe {
        libc::prlimit(tracee.0, libc::RLIMIT_CPU, ptr::null(), &mut limit)
    };
    limit.rlim_max != libc::RLIM_INFINITY
}
