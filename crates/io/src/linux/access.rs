//! Reading and setting an [`Access`].

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use rustix::{
    fs::{
        Gid, Mode, OFlags, XattrFlags, fchown, fgetxattr, fremovexattr, fsetxattr, lgetxattr, open,
    },
    io::Errno,
};

use crate::access::{Access, Acl};

const ACL: &str = "system.posix_acl_access";
const DEFAULT_ACL: &str = "system.posix_acl_default";
const NFS4_ACL: &str = "system.nfs4_acl";

/// The kernel's limit on the size of an extended attribute.
const MOST_ACL_BYTES: usize = 1 << 16;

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
    Ok(Access {
        uid: found.uid(),
        acl: acl(ACL, found.gid())?.unwrap_or_else(|| Acl::of_mode(found.gid(), found.mode())),
        special: found.mode() & 0o7000,
        default_acl: if found.is_dir() { acl(DEFAULT_ACL, 0)? } else { None },
        nfs4_acl: attribute(NFS4_ACL)?,
        is_folder: found.is_dir(),
    })
}

/// It changes only what differs, since some mounts let no user change a mode or an ACL.
pub fn set(path: &Path, wanted: &Access) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = &File::from(open(path, flags, Mode::empty())?);
    let present = describe(&file.metadata()?, |name, buffer| fgetxattr(file, name, buffer))?;
    let mut wanted = wanted.clone();
    if wanted.acl.gid != present.acl.gid {
        match fchown(file, None, Some(Gid::from_raw(wanted.acl.gid))) {
            Err(Errno::PERM | Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS) => {
                wanted = wanted.for_group(present.acl.gid);
            }
            changed => changed?,
        }
    }
    if wanted.default_acl != present.default_acl {
        match set_attribute(file, DEFAULT_ACL, wanted.default_acl.as_ref().map(Acl::encode)) {
            Err(Errno::OPNOTSUPP) => {}
            set => set?,
        }
    }
    let extended = |acl: &Acl| (!acl.is_plain()).then(|| acl.encode());
    if extended(&wanted.acl) != extended(&present.acl) {
        match set_attribute(file, ACL, extended(&wanted.acl)) {
            Err(Errno::OPNOTSUPP) => wanted.acl = wanted.acl.flattened(),
            set => set?,
        }
    }
    if wanted.nfs4_acl.is_some() && wanted.nfs4_acl != present.nfs4_acl {
        set_attribute(file, NFS4_ACL, wanted.nfs4_acl)?;
    }
    let mode = wanted.special | wanted.acl.mode();
    if file.metadata()?.mode() & 0o7777 != mode {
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

/// The group of what this process makes, unless its folder says otherwise.
pub fn group() -> u32 {
    rustix::process::getegid().as_raw()
}

/// This process's, or the strictest if the kernel is too old to tell. The system call would change it for a
/// moment, for all threads.
pub fn umask() -> u32 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let told = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    told.and_then(|it| u32::from_str_radix(it.trim(), 8).ok()).unwrap_or(0o077)
}
