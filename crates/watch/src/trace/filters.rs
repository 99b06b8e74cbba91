//! The seccomp filters, which say what calls are stopped.

use std::ops::{Range, RangeInclusive};

use libc::*;

use super::{
    calls::{
        CHANGING_REQUESTS, SYS_GETXATTRAT, SYS_LISTXATTRAT, SYS_REMOVEXATTRAT, SYS_SETXATTRAT,
    },
    tracee::FOREIGN_CALL,
};
use crate::mark::SECOND_DESCRIPTOR;

/// The calls that are always stopped.
#[rustfmt::skip]
const STOPPED: [c_long; 79] = [
    SYS_openat, SYS_open, SYS_openat2, SYS_creat, SYS_execve, SYS_execveat, SYS_stat, SYS_lstat,
    SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_chdir, SYS_getdents,
    SYS_getdents64, SYS_truncate, SYS_ftruncate, SYS_pwrite64, SYS_mkdir, SYS_mkdirat, SYS_mknod,
    SYS_mknodat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_symlink,
    SYS_symlinkat, SYS_unlink, SYS_unlinkat, SYS_rmdir, SYS_kill, SYS_tkill, SYS_tgkill,
    SYS_rt_sigqueueinfo, SYS_pidfd_send_signal, SYS_rt_sigtimedwait, SYS_signalfd4, SYS_dup2,
    SYS_seccomp, SYS_ptrace, SYS_prctl, SYS_chmod, SYS_fchmod, SYS_fchmodat, SYS_fchmodat2,
    SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr,
    SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
    SYS_newfstatat, SYS_statx, SYS_open_tree, SYS_name_to_handle_at, SYS_GETXATTRAT, SYS_LISTXATTRAT,
    SYS_connect, SYS_utime, SYS_utimes, SYS_futimesat, SYS_utimensat, SYS_chown, SYS_lchown, SYS_fchown,
    SYS_fchownat, SYS_SETXATTRAT, SYS_REMOVEXATTRAT, SYS_bind, SYS_statfs,
];

/// The calls that write to an open file, or tell how that has gone. Each has the place of its descriptor.
#[rustfmt::skip]
pub const WRITES: [(c_long, usize); 12] = [
    (SYS_write, 0), (SYS_writev, 0), (SYS_pwrite64, 0), (SYS_pwritev, 0), (SYS_pwritev2, 0), (SYS_sendfile, 0),
    (SYS_splice, 2), (SYS_copy_file_range, 2), (SYS_ftruncate, 0), (SYS_fsync, 0), (SYS_fdatasync, 0),
    (SYS_fallocate, 0),
];

/// Those that close files, and are not always stopped.
const CLOSES: [c_long; 4] = [SYS_close, SYS_close_range, SYS_dup3, SYS_exit_group];

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
/// The calls of x32 programs have this bit in their numbers.
const X32: u32 = 0x4000_0000;

/// The places of the fields of `seccomp_data`.
const NUMBER: u32 = 0;
const ARCHITECTURE: u32 = 4;
const UPPER_HALF_OF_ADDRESS: u32 = 12;
const FIRST_ARGUMENT: u32 = 16;
const SECOND_ARGUMENT: u32 = 24;

const ALLOW: sock_filter = answer(SECCOMP_RET_ALLOW);
const STOP: sock_filter = answer(SECCOMP_RET_TRACE);

/// The one that all watched processes have.
pub fn basic() -> Vec<sock_filter> {
    let stop_foreign = answer(SECCOMP_RET_TRACE | u32::from(FOREIGN_CALL));
    let mut filter = vec![load(ARCHITECTURE), skip_if(BPF_JEQ, AUDIT_ARCH_X86_64, 1), stop_foreign];
    filter.extend([load(NUMBER), skip_unless(BPF_JGE, X32, 1), stop_foreign]);
    // A ring could open files unseen. Programs do without, as they must on older kernels.
    filter.push(skip_unless(BPF_JEQ, SYS_io_uring_setup as u32, 1));
    filter.push(answer(SECCOMP_RET_ERRNO | ENOSYS as u32));
    filter.extend([
        skip_unless(BPF_JEQ, SYS_close as u32, 5),
        load(FIRST_ARGUMENT),
        skip_if(BPF_JEQ, 0, 2),
        skip_if(BPF_JGE, SECOND_DESCRIPTOR as u32, 1),
        ALLOW,
        STOP,
    ]);
    let requests = Vec::from_iter(allow_all_but(&CHANGING_REQUESTS.map(c_long::from)));
    filter.push(skip_unless(BPF_JEQ, SYS_ioctl as u32, requests.len() as u8 + 2));
    filter.extend([load(SECOND_ARGUMENT)].into_iter().chain(requests).chain([STOP]));
    filter.extend(allow_all_but(&STOPPED));
    filter.push(STOP);
    filter
}

/// The one that [watches the writes](super::writes) of a program, which has its `code` at these addresses so far. It
/// `spares_output`, or not.
pub fn of_writes(code: &[Range<u64>], spares_output: bool) -> Vec<sock_filter> {
    let calls = WRITES.iter().map(|it| it.0).chain(CLOSES).filter(|it| !STOPPED.contains(it));
    let mut filter = vec![load(NUMBER)];
    filter.extend(allow_all_but(&Vec::from_iter(calls)));
    if spares_output {
        filter.extend([
            skip_if(BPF_JEQ, SYS_write as u32, 1),
            skip_unless(BPF_JEQ, SYS_writev as u32, 3),
            load(FIRST_ARGUMENT),
            skip_unless(BPF_JEQ, STDOUT_FILENO as u32, 1),
            ALLOW,
        ]);
    }
    filter.push(load(UPPER_HALF_OF_ADDRESS));
    for region in regions_around(code) {
        let (first, last) = region.into_inner();
        filter.extend([skip_unless(BPF_JGE, first, 2), skip_if(BPF_JGT, last, 1), STOP]);
    }
    filter.push(ALLOW);
    filter
}

/// The upper halves of some ascending addresses, and those on either side, where later libraries are put.
fn regions_around(code: &[Range<u64>]) -> Vec<RangeInclusive<u32>> {
    let mut regions = Vec::<RangeInclusive<u32>>::new();
    for range in code {
        let [first, last] = [range.start, range.end].map(|it| (it >> 32) as u32);
        let first = first.saturating_sub(1);
        let met = regions.pop_if(|it| first <= *it.end());
        regions.push(met.map_or(first, |it| *it.start())..=last.saturating_add(1));
    }
    regions
}

/// For a call whose number or request has been loaded.
fn allow_all_but(calls: &[c_long]) -> impl Iterator<Item = sock_filter> {
    let distances = (1..=calls.len() as u8).rev();
    calls.iter().zip(distances).map(|(&it, far)| skip_if(BPF_JEQ, it as u32, far)).chain([ALLOW])
}

fn load(field: u32) -> sock_filter {
    sock_filter { code: (BPF_LD | BPF_W | BPF_ABS) as u16, jt: 0, jf: 0, k: field }
}

fn skip_if(test: u32, k: u32, count: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | test) as u16, jt: count, jf: 0, k }
}

fn skip_unless(test: u32, k: u32, count: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | test) as u16, jt: 0, jf: count, k }
}

const fn answer(action: u32) -> sock_filter {
    sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: action }
}
