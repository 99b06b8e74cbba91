//! What each stopped system call means.

use std::{ffi::OsString, os::unix::ffi::OsStringExt};

use libc::*;
use logstep_api::{Change, Question};

use super::tracee::{Tracee, number_in};
use crate::{mark::SECOND_DESCRIPTOR, paths::Access};

/// Linux has had these since 6.13.
pub const SYS_SETXATTRAT: c_long = 463;
pub const SYS_GETXATTRAT: c_long = 464;
pub const SYS_LISTXATTRAT: c_long = 465;
pub const SYS_REMOVEXATTRAT: c_long = 466;

/// Those of `ioctl` that change a file which is open only for reading. They set its flags and its generation, as `chattr`
/// does in two sizes and by two names, its project, its encryption policy, and `fs-verity`.
#[rustfmt::skip]
pub const CHANGING_REQUESTS: [u32; 9] = [
    0x4008_6602, 0x4004_6602, 0x4008_7602, 0x4004_7602, 0x4008_6604, 0x4004_6604, 0x401c_5820, 0x800c_6613, 0x4080_6685,
];

const CREATE: Access = Access::CREATE;
const REPLACE: Access = Access::Name { present: Some(Change::Write), absent: Some(Change::Write) };
const TAKE_IF_FREE: Access = Access::Name { present: None, absent: Some(Change::Write) };
pub const REMOVE: Access = Access::Name { present: Some(Change::Remove), absent: None };

/// What a stopped call is about to do.
pub enum Call {
    Paths([Option<Target>; 2]),
    /// The same for a call that matters only behind a fence.
    Fenced(Option<Target>),
    /// It changes an open file, in the ways that databases do.
    Write {
        descriptor: i32,
    },
    Duplicate {
        from: i32,
        to: i32,
    },
    CloseInput,
    /// It closes a descriptor of a [`Mark`](crate::Mark).
    Mark {
        descriptor: i32,
    },
    Kill {
        whom: Whom,
        signal: i32,
    },
    /// It asks to be killed when its parent ends.
    DieWithParent,
    /// It takes signals without their being delivered.
    AwaitSignals,
    Trace,
    /// It calls a server, which may then do anything.
    Connect,
    /// It puts calls out of the watcher's sight, in the way described.
    Hides(&'static str),
    Harmless,
}

/// A path among a call's arguments.
pub struct Target {
    /// The descriptor that a relative name starts from.
    pub folder: i32,
    /// The name's address. Without one, the descriptor itself is meant.
    pub name: Option<u64>,
    pub access: Access,
    pub is_run: bool,
    /// It acts on a link itself, though its kind of access follows one.
    pub spares_link: bool,
    /// It gives the file a further name.
    pub is_linked: bool,
    /// The address of the target of the symbolic link that it makes.
    pub leads_to: Option<u64>,
    /// What it is about to set, if that may be so already.
    pub setting: Option<Setting>,
    /// Even a name that starts with `/` starts from the descriptor.
    pub is_rooted: bool,
    /// What the call finds out, besides what is there.
    pub questions: Vec<Question>,
}

#[derive(Clone, Copy)]
pub enum Setting {
    Mode(u32),
    /// The user and the group. `u32::MAX` leaves one as it is.
    Owner([u32; 2]),
}

/// To whom a signal is sent.
pub enum Whom {
    /// As `kill` takes it, in the numbers of the sender's namespace.
    Named(i32),
    /// A process, by the watcher's number for it.
    Process(i32),
}

#[allow(non_upper_case_globals)]
pub fn decode(tracee: Tracee, number: Option<c_long>, arguments: [u64; 5]) -> Call {
    let Some(number) = number else { return Call::Hides("is a 32-bit program") };
    let int = |place: usize| arguments[place] as i32;
    let target = |folder, name, access| {
        Some(Target {
            folder,
            name,
            access,
            is_run: false,
            spares_link: false,
            is_linked: false,
            leads_to: None,
            setting: None,
            is_rooted: false,
            questions: Vec::new(),
        })
    };
    // The path at one place among the arguments, and the same after the descriptor of its folder.
    let path = |place: usize, access| target(AT_FDCWD, Some(arguments[place]), access);
    let path_at = |place: usize, access| target(int(place), Some(arguments[place + 1]), access);
    let one = |target| Call::Paths([target, None]);
    let ask = |target: Option<Target>, questions| one(target.map(|it| Target { questions, ..it }));
    let run =
        |target: Option<Target>| ask(target.map(|it| Target { is_run: true, ..it }), rights(X_OK));
    let stat = |target| ask(target, vec![Question::Date, Question::ModeAndOwner]);
    let open_file = |access| target(int(0), None, access);
    let attribute = |place: usize| {
        let name = tracee.read_string(arguments[place]).map(OsString::from_vec);
        Vec::from_iter(name.ok().and_then(Question::of_attribute))
    };
    let look = |flags: i32| match flags & AT_SYMLINK_NOFOLLOW {
        0 => Access::Look,
        _ => Access::LookAtLink,
    };
    let with_flags = |target: Option<Target>, flags: i32| {
        target.map(|it| Target { spares_link: flags & AT_SYMLINK_NOFOLLOW != 0, ..it })
    };
    let of_link = |target| with_flags(target, AT_SYMLINK_NOFOLLOW);
    let linked = |target: Option<Target>, flags: i32| {
        target.map(|it| Target {
            is_linked: true,
            spares_link: flags & AT_SYMLINK_FOLLOW == 0,
            ..it
        })
    };
    let symlink =
        |name: Option<Target>| one(name.map(|it| Target { leads_to: Some(arguments[0]), ..it }));
    let attributes = Access::SetAttributes;
    let set = |target: Option<Target>, to| target.map(|it| Target { setting: Some(to), ..it });
    let mode = |place: usize| Setting::Mode(arguments[place] as u32);
    let owner = |place: usize| Setting::Owner([place, place + 1].map(|it| arguments[it] as u32));
    match number {
        SYS_open => one(path(0, opening(int(1)))),
        SYS_openat => one(path_at(0, opening(int(2)))),
        SYS_openat2 => {
            let mut how = [[0; 8]; 3];
            _ = tracee.read(arguments[2], how.as_flattened_mut());
            let [flags, _mode, resolve] = how.map(u64::from_le_bytes);
            let is_rooted = resolve & RESOLVE_IN_ROOT != 0;
            one(path_at(0, opening(flags as i32)).map(|it| Target { is_rooted, ..it }))
        }
        // No later call names what these give access to.
        SYS_open_tree | SYS_name_to_handle_at => one(path_at(0, Access::Read)),
        SYS_creat => one(path(0, opening(O_CREAT | O_WRONLY | O_TRUNC))),
        SYS_truncate => one(path(0, opening(O_WRONLY | O_TRUNC))),
        SYS_execve => run(path(0, Access::Read)),
        SYS_execveat => run(path_at(0, Access::Read)),
        SYS_chdir => one(path(0, Access::Look)),
        SYS_stat => stat(path(0, Access::Look)),
        SYS_lstat => stat(path(0, Access::LookAtLink)),
        SYS_access => ask(path(0, Access::Look), rights(int(1))),
        SYS_faccessat | SYS_faccessat2 => ask(path_at(0, Access::Look), rights(int(2))),
        SYS_getxattr | SYS_lgetxattr => ask(path(0, Access::Look), attribute(1)),
        SYS_GETXATTRAT => ask(path_at(0, Access::Look), attribute(3)),
        SYS_LISTXATTRAT => ask(path_at(0, Access::Look), vec![Question::AttributeNames]),
        SYS_fgetxattr => ask(open_file(Access::Ask), attribute(1)),
        SYS_listxattr | SYS_llistxattr => {
            ask(path(0, Access::Look), vec![Question::AttributeNames])
        }
        SYS_flistxattr => ask(open_file(Access::Ask), vec![Question::AttributeNames]),
        SYS_chmod => one(set(path(0, attributes), mode(1))),
        SYS_setxattr | SYS_removexattr => one(path(0, attributes)),
        SYS_lsetxattr | SYS_lremovexattr => one(of_link(path(0, attributes))),
        SYS_fchmodat => one(set(path_at(0, attributes), mode(2))),
        SYS_fchmodat2 => one(with_flags(path_at(0, attributes), int(3))),
        SYS_fchmod => one(set(open_file(attributes), mode(1))),
        SYS_fsetxattr | SYS_fremovexattr => one(open_file(attributes)),
        SYS_SETXATTRAT | SYS_REMOVEXATTRAT => one(with_flags(path_at(0, attributes), int(2))),
        SYS_utime | SYS_utimes | SYS_chown => Call::Fenced(path(0, attributes)),
        SYS_lchown => Call::Fenced(of_link(path(0, attributes))),
        SYS_utimensat | SYS_futimesat if arguments[1] == 0 => Call::Fenced(open_file(attributes)),
        SYS_ioctl if CHANGING_REQUESTS.contains(&(arguments[1] as u32)) => {
            Call::Fenced(open_file(attributes))
        }
        SYS_fchown => Call::Fenced(set(open_file(attributes), owner(1))),
        SYS_futimesat => Call::Fenced(path_at(0, attributes)),
        SYS_utimensat => Call::Fenced(with_flags(path_at(0, attributes), int(3))),
        SYS_fchownat => Call::Fenced(with_flags(path_at(0, attributes), int(4))),
        SYS_bind => Call::Fenced(
            socket_name(tracee, arguments[1]).and_then(|it| target(AT_FDCWD, Some(it), CREATE)),
        ),
        SYS_statfs => Call::Fenced(path(0, Access::Ask)),
        SYS_readlink => one(path(0, Access::LookAtLink)),
        SYS_readlinkat => one(path_at(0, Access::LookAtLink)),
        SYS_newfstatat => stat(path_at(0, look(int(3)))),
        SYS_statx => stat(path_at(0, look(int(2)))),
        SYS_getdents | SYS_getdents64 => one(open_file(Access::List)),
        SYS_mkdir | SYS_mknod => one(path(0, CREATE)),
        SYS_mkdirat | SYS_mknodat => one(path_at(0, CREATE)),
        SYS_symlink => symlink(path(1, CREATE)),
        SYS_symlinkat => symlink(path_at(1, CREATE)),
        SYS_link => Call::Paths([linked(path(0, Access::Read), 0), path(1, CREATE)]),
        SYS_linkat => Call::Paths([linked(path_at(0, Access::Read), int(4)), path_at(2, CREATE)]),
        SYS_rename => Call::Paths([path(0, REMOVE), path(1, REPLACE)]),
        SYS_renameat2 if arguments[4] as u32 & RENAME_NOREPLACE != 0 => {
            Call::Paths([path_at(0, REMOVE), path_at(2, TAKE_IF_FREE)])
        }
        SYS_renameat | SYS_renameat2 => Call::Paths([path_at(0, REMOVE), path_at(2, REPLACE)]),
        SYS_unlink | SYS_rmdir => one(path(0, Access::Unlink)),
        SYS_unlinkat => one(path_at(0, Access::Unlink)),
        SYS_pwrite64 | SYS_ftruncate => Call::Write { descriptor: int(0) },
        SYS_close if int(0) >= SECOND_DESCRIPTOR => Call::Mark { descriptor: int(0) },
        SYS_close if int(0) == 0 => Call::CloseInput,
        SYS_dup2 => Call::Duplicate { from: int(0), to: int(1) },
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo => {
            Call::Kill { whom: Whom::Named(int(0)), signal: int(1) }
        }
        SYS_tgkill => Call::Kill { whom: Whom::Named(int(0)), signal: int(2) },
        SYS_pidfd_send_signal => {
            let process = number_in(&tracee.entry(&format!("fdinfo/{}", int(0))), "Pid:");
            Call::Kill { whom: Whom::Process(process.unwrap_or(0)), signal: int(1) }
        }
        SYS_rt_sigtimedwait | SYS_signalfd4 => Call::AwaitSignals,
        SYS_prctl if int(0) == PR_SET_PDEATHSIG => Call::DieWithParent,
        SYS_connect if !is_name_service(tracee, arguments[1]) => Call::Connect,
        SYS_ptrace => Call::Trace,
        SYS_seccomp
            if arguments[1] & SECCOMP_FILTER_FLAG_NEW_LISTENER != 0 && arguments[2] != 0 =>
        {
            Call::Hides("has another process answer its system calls")
        }
        _ => Call::Harmless,
    }
}

/// Where the path is in the socket address at a place, if that has one.
fn socket_name(tracee: Tracee, place: u64) -> Option<u64> {
    let mut family = [0; size_of::<sa_family_t>()];
    tracee.read(place, &mut family).ok()?;
    (c_int::from(sa_family_t::from_ne_bytes(family)) == AF_UNIX)
        .then_some(place + family.len() as u64)
}

/// Whether the socket address at a place is one at which the C library looks up users.
fn is_name_service(tracee: Tracee, place: u64) -> bool {
    let path = tracee.read_string(place + size_of::<sa_family_t>() as u64).unwrap_or_default();
    ["/nscd/", "/sss/pipes/", "/systemd/userdb/"]
        .iter()
        .any(|it| String::from_utf8_lossy(&path).contains(it))
}

/// What `access` asks, given its mode.
fn rights(mode: i32) -> Vec<Question> {
    let all = [(R_OK, Question::MayRead), (W_OK, Question::MayWrite), (X_OK, Question::MayRun)];
    all.into_iter().filter(|(bit, _)| mode & bit != 0).map(|(_, question)| question).collect()
}

/// What `open` does, given its flags.
fn opening(flags: i32) -> Access {
    let has = |flag| flags & flag == flag;
    if has(O_PATH) || has(O_TMPFILE) {
        return Access::Look;
    }
    let present = match flags & O_ACCMODE {
        _ if has(O_CREAT | O_EXCL) => None,
        _ if has(O_TRUNC) => Some(Change::Write),
        O_RDONLY => None,
        _ if has(O_APPEND) => Some(Change::Append),
        O_RDWR => Some(Change::Update),
        _ => Some(Change::WriteInPlace),
    };
    let only_adds = has(O_APPEND) || flags & O_ACCMODE == O_RDONLY;
    let absent = has(O_CREAT).then_some(if only_adds { Change::Append } else { Change::Write });
    match (present, absent) {
        (None, None) => Access::Read,
        _ => {
            let may_read = flags & O_ACCMODE != O_WRONLY && !has(O_CREAT | O_EXCL);
            Access::Open { present, absent, may_read }
        }
    }
}
