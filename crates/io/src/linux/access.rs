//! Reading and setting an [`Access`].

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::{LazyLock, Mutex},
};

use rustix::{
    fs::{
        Gid, Mode, OFlags, XattrFlags, fchown, fgetxattr, fremovexattr, fsetxattr, lgetxattr, open,
    },
    io::Errno,
};

use crate::access::{Access, Acl, Nfs4Acl, UNKNOWN, is_unknown};

const ACL: &str = "system.posix_acl_access";
const DEFAULT_ACL: &str = "system.posix_acl_default";
const NFS4_ACL: &str = "system.nfs4_acl";

/// The kernel's limit on the size of an extended attribute.
const MOST_ACL_BYTES: usize = 1 << 16;

static UNMAPPED_UID: LazyLock<Option<u32>> = LazyLock::new(|| unmapped("uid", user()));
static UNMAPPED_GID: LazyLock<Option<u32>> = LazyLock::new(|| unmapped("gid", group()));

/// The id of a `kind` that stands for all those which this process's user namespace does not map, if there are any.
fn unmapped(kind: &str, own: u32) -> Option<u32> {
    const USUAL: u32 = 65534;
    let map = fs::read_to_string(format!("/proc/self/{kind}_map")).ok()?;
    let told = fs::read_to_string(format!("/proc/sys/kernel/overflow{kind}")).unwrap_or_default();
    let maps_all = map.split_whitespace().eq(["0", "0", "4294967295"]);
    Some(told.trim().parse().unwrap_or(USUAL)).filter(|&id| !maps_all && id != own)
}

/// It does not open the file, which even its owner may have closed.
pub fn read(path: &Path) -> io::Result<Option<Access>> {
    let found = fs::symlink_metadata(path)?;
    let describe = || describe(&found, |name, buffer| lgetxattr(path, name, buffer));
    (found.is_dir() || found.is_file()).then(describe).transpose()
}

fn describe(
    found: &fs::Metadata,
    get: impl Fn(&str, &mut [u8]) -> Result<usize, Errno>,
) -> io::Result<Access> {
    let attribute = |name| {
        let mut buffer = vec![0; MOST_ACL_BYTES];
        match get(name, &mut buffer) {
            Ok(0) | Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
            bytes => io::Result::Ok(Some(buffer[..bytes?].to_vec())),
        }
    };
    let acl = |name, gid| {
        let decode = |bytes: Vec<u8>| Acl::decode(gid, &bytes).ok_or(ErrorKind::InvalidData);
        io::Result::Ok(attribute(name)?.map(decode).transpose()?)
    };
    let known = |id, unmapped| if Some(id) == unmapped { UNKNOWN } else { id };
    let (uid, gid) = (known(found.uid(), *UNMAPPED_UID), known(found.gid(), *UNMAPPED_GID));
    Ok(Access {
        uid,
        acl: acl(ACL, gid)?.unwrap_or_else(|| Acl::of_mode(gid, found.mode())),
        special: found.mode() & 0o7000,
        default_acl: if found.is_dir() { acl(DEFAULT_ACL, 0)? } else { None },
        nfs4_acl: attribute(NFS4_ACL)?.and_then(|it| Nfs4Acl::decode(&it)),
        is_folder: found.is_dir(),
    })
}

/// It changes only what differs, since some mounts let no user change a mode or an ACL. If one refuses, that is
/// an error only if the file is left more open than is wanted.
pub fn set(path: &Path, wanted: &Access) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = &File::from(open(path, flags, Mode::empty())?);
    let look = || describe(&file.metadata()?, |name, buffer| fgetxattr(file, name, buffer));
    match change(file, &look()?, wanted.clone()) {
        Err(error) if Errno::from_io_error(&error).is_some_and(is_refusal) => {
            let left = look()?;
            let has_its_list = left.nfs4_acl == wanted.nfs4_acl
                || !left.has_nfs4_entries() && !wanted.has_nfs4_entries();
            if has_its_list && left.acl.is_within(&wanted.acl) { Ok(()) } else { Err(error) }
        }
        changed => changed,
    }
}

fn is_refusal(error: Errno) -> bool {
    matches!(error, Errno::PERM | Errno::ACCESS | Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS)
}

fn change(file: &File, present: &Access, mut wanted: Access) -> io::Result<()> {
    if wanted.acl.gid != present.acl.gid {
        let gid = Some(wanted.acl.gid).filter(|it| !is_unknown(it));
        match gid.map_or(Err(Errno::INVAL), |it| fchown(file, None, Some(Gid::from_raw(it)))) {
            Err(error) if is_refusal(error) => wanted = wanted.for_group(present.acl.gid),
            changed => changed?,
        }
    }
    if wanted.default_acl != present.default_acl {
        let encoded = wanted.default_acl.as_ref().map(|it| it.without_unknown_ids().encode());
        match set_attribute(file, DEFAULT_ACL, encoded) {
            Err(error) if is_refusal(error) => {}
            set => set?,
        }
    }
    if !wanted.acl.has_entries_of(&present.acl) {
        wanted.acl = wanted.acl.without_unknown_ids();
        match set_attribute(file, ACL, (!wanted.acl.is_plain()).then(|| wanted.acl.encode())) {
            Err(Errno::OPNOTSUPP) => wanted.acl = wanted.acl.flattened(),
            set => set?,
        }
    }
    if wanted.nfs4_acl.is_some() && wanted.nfs4_acl != present.nfs4_acl {
        set_attribute(file, NFS4_ACL, wanted.nfs4_acl.as_ref().map(Nfs4Acl::encode))?;
    }
    let mode = wanted.special | wanted.acl.mode();
    if !wanted.has_nfs4_entries() && file.metadata()?.mode() & 0o7777 != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    Ok(())
}

fn set_attribute(file: &File, name: &str, value: Option<Vec<u8>>) -> Result<(), Errno> {
    match value {
        Some(value) => fsetxattr(file, name, &value, XattrFlags::empty()),
        None => fremovexattr(file, name).or_else(|error| match error {
            // Another process has been quicker.
            Errno::NODATA => Ok(()),
            error => Err(error),
        }),
    }
}

/// The owner of what this process makes.
pub fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// The group of what this process makes, unless its folder says otherwise.
pub fn group() -> u32 {
    rustix::process::getegid().as_raw()
}

/// This process's. The system call closes all threads' new files for a moment, so it is only for a kernel that is too old to tell.
pub fn umask() -> u32 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let told = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    told.and_then(|it| u32::from_str_radix(it.trim(), 8).ok()).unwrap_or_else(|| {
        static ASKING: Mutex<()> = Mutex::new(());
        let _alone = ASKING.lock();
        let own = rustix::process::umask(Mode::RWXG | Mode::RWXO);
        rustix::process::umask(own);
        own.as_raw_mode()
    })
}
