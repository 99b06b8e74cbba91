//! The project quotas of XFS, ext4 and Lustre.

use std::{fs::File, io, path::Path};

use rustix::{
    io::Errno,
    ioctl::{Getter, Opcode, ioctl, opcode},
};

/// `struct fsxattr`.
#[repr(C)]
#[derive(Default)]
struct Attributes {
    flags: u32,
    _extents: [u32; 2],
    project: u32,
    _rest: [u32; 3],
}

const FS_IOC_FSGETXATTR: Opcode = opcode::read::<Attributes>(b'X', 31);
const FS_XFLAG_PROJINHERIT: u32 = 0x200;

pub fn is_shut_out(folder: &Path, into: &Path) -> io::Result<bool> {
    let target = attributes(into)?;
    Ok(target.flags & FS_XFLAG_PROJINHERIT != 0 && attributes(folder)?.project != target.project)
}

#[allow(unsafe_code)]
fn attributes(folder: &Path) -> io::Result<Attributes> {
    let folder = File::open(folder)?;
    // SAFETY: this request fills in one `struct fsxattr`, and does nothing else.
    match unsafe { ioctl(&folder, Getter::<FS_IOC_FSGETXATTR, Attributes>::new()) } {
        Err(error @ (Errno::IO | Errno::STALE)) => Err(error.into()),
        // File systems that have no projects say so in many ways.
        found => Ok(found.unwrap_or_default()),
    }
}
