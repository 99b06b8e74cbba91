//! Has a call seem to succeed, though it changes nothing.

use libc::{MFD_CLOEXEC, O_CLOEXEC, SYS_creat, SYS_memfd_create, SYS_open, SYS_openat, c_long};

use super::tracee::Tracee;

/// For a thread that is about to make that call. A file that it opens is a new one in memory.
pub fn pretend(tracee: Tracee, number: Option<c_long>, arguments: [u64; 5]) {
    #[allow(non_upper_case_globals)]
    let (name, flags) = match number {
        Some(SYS_open) => (arguments[0], arguments[1] as i32),
        Some(SYS_openat) => (arguments[1], arguments[2] as i32),
        Some(libc::SYS_openat2) => (arguments[1], O_CLOEXEC),
        Some(SYS_creat) => (arguments[0], 0),
        _ => return tracee.fail_call(0),
    };
    // A path may be too long for the name of such a file, but its end is an empty string.
    let end = name + tracee.read_string(name).map_or(0, |it| it.len() as u64);
    let flags = if flags & O_CLOEXEC == 0 { 0 } else { MFD_CLOEXEC };
    tracee.replace_call(SYS_memfd_create, [end, flags.into()]);
}
