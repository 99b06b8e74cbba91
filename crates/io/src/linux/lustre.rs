//! Striping on Lustre, where by default a file lies on one storage target (OST), however large it is.
//!
//! A folder's extended attribute `lustre.lov` holds the layout that new files and folders in it
//! inherit, as the structures of `lustre_user.h`. The layout that is set here is progressive (PFL,
//! from Lustre 2.10), so no file's size need be known beforehand. This has been tested against a
//! mock, and has never run on Lustre. See journal/sites.md.

use std::{ffi::CStr, fs::File, io, os::fd::AsRawFd, path::Path};

use nix::libc;

use super::storage_kinds::{self, StorageKind};
use crate::traits::{STRIPE_BYTES, Striping};

/// Up to which offset a file has how many stripes. Lustre gives no more than it has targets. Each sync and each
/// `stat` goes to all of a file's, and one that is full stops it, so even the largest has a bounded number.
const COMPONENTS: [(u64, u16); 3] = [(256 << 20, 1), (4 << 30, 8), (END_OF_FILE, 32)];
const END_OF_FILE: u64 = u64::MAX;
const ANY_TARGET: u16 = u16::MAX;

const ATTRIBUTE: &CStr = c"lustre.lov";
const LONGEST_ATTRIBUTE: usize = 1 << 16;

/// `lov_user_md_v1`, which is a plain layout, and the offsets of its fields.
const PLAIN: u32 = 0x0BD1_0BD0;
const PLAIN_BYTES: usize = 32;
const STRIPE_SIZE_AT: usize = 24;
const STRIPE_COUNT_AT: usize = 28;
const FIRST_TARGET_AT: usize = 30;
const RAID0: u32 = 1;

/// `lov_user_md_v3`, which adds the name of a pool of targets.
const POOLED: u32 = 0x0BD3_0BD0;
const POOLED_BYTES: usize = 48;

/// `lov_comp_md_v1`. After it come a `lov_comp_md_entry_v1` for each component, and their plain layouts.
const COMPOSITE: u32 = 0x0BD6_0BD0;
const HEADER_BYTES: usize = 32;
const ENTRY_BYTES: usize = 48;

/// See [`FileSystem::stripe`](crate::traits::FileSystem::stripe).
pub fn stripe(folder: &Path, model: &Path) -> io::Result<Striping> {
    let is_lustre = |it: &File| storage_kinds::of(it) == Some(StorageKind::Lustre);
    let open = |path| File::open(path).ok().filter(is_lustre);
    let Some(folder) = open(folder) else { return Ok(Striping::NotOffered) };
    let present = layout_of(&folder)?;
    let inherited = open(model).map_or(Ok(present.clone()), |model| layout_of(&model))?;
    let (layout, outcome) = match single_stripe(&inherited) {
        Some(plain) => (progressive(plain), Striping::Progressive),
        None => (inherited, Striping::Kept),
    };
    if layout != present {
        set_layout(&folder, &layout)?;
    }
    Ok(outcome)
}

/// The plain layout, if it has one stripe or leaves that to the file system, whose default is one.
fn single_stripe(layout: &[u8]) -> Option<&[u8]> {
    let plain = match u32::from_le_bytes(field(layout, 0)?) {
        PLAIN => layout.get(..PLAIN_BYTES)?,
        POOLED => layout.get(..POOLED_BYTES)?,
        _ => return None,
    };
    (u16::from_le_bytes(field(plain, STRIPE_COUNT_AT)?) <= 1).then_some(plain)
}

/// The [`COMPONENTS`], each with the pool of a `plain` layout. A stripe is what one node writes, so that no two
/// nodes want a lock on the same one.
fn progressive(plain: &[u8]) -> Vec<u8> {
    let plains_at = HEADER_BYTES + COMPONENTS.len() * ENTRY_BYTES;
    let (mut entries, mut plains, mut start) = (Vec::new(), Vec::new(), 0u64);
    for (end, stripes) in COMPONENTS {
        let mut entry = vec![0; 8]; // Its id and its flags.
        entry.extend(start.to_le_bytes());
        entry.extend(end.to_le_bytes());
        entry.extend(((plains_at + plains.len()) as u32).to_le_bytes());
        entry.extend((plain.len() as u32).to_le_bytes());
        entry.resize(ENTRY_BYTES, 0);
        entries.extend(entry);

        let mut own = plain.to_vec();
        own[STRIPE_SIZE_AT..][..4].copy_from_slice(&(STRIPE_BYTES as u32).to_le_bytes());
        own[STRIPE_COUNT_AT..][..2].copy_from_slice(&stripes.to_le_bytes());
        own[FIRST_TARGET_AT..][..2].copy_from_slice(&ANY_TARGET.to_le_bytes());
        plains.extend(own);
        start = end;
    }
    let mut header = COMPOSITE.to_le_bytes().to_vec();
    header.extend(((plains_at + plains.len()) as u32).to_le_bytes());
    header.extend([0; 6]); // Its generation and its flags.
    header.extend((COMPONENTS.len() as u16).to_le_bytes());
    header.resize(HEADER_BYTES, 0);
    [header, entries, plains].concat()
}

fn field<const N: usize>(layout: &[u8], at: usize) -> Option<[u8; N]> {
    layout.get(at..)?.first_chunk().copied()
}

/// A folder without a layout gets one that leaves every choice to the file system.
fn layout_of(folder: &File) -> io::Result<Vec<u8>> {
    let mut layout = vec![0u8; LONGEST_ATTRIBUTE];
    let (descriptor, buffer) = (folder.as_raw_fd(), layout.as_mut_ptr().cast());
    // These two calls go through the C library, so that the tests' mock can stand in for them.
    #[expect(unsafe_code)]
    // SAFETY: The name ends in NUL, and the buffer has the length that is given.
    let length = unsafe { libc::fgetxattr(descriptor, ATTRIBUTE.as_ptr(), buffer, layout.len()) };
    match usize::try_from(length).map_err(|_| io::Error::last_os_error()) {
        Ok(length) => layout.truncate(length),
        Err(error) if error.raw_os_error() == Some(libc::ENODATA) => {
            layout = [PLAIN.to_le_bytes(), RAID0.to_le_bytes()].concat();
            layout.resize(PLAIN_BYTES, 0);
        }
        Err(error) => return Err(error),
    }
    Ok(layout)
}

fn set_layout(folder: &File, layout: &[u8]) -> io::Result<()> {
    let (descriptor, value) = (folder.as_raw_fd(), layout.as_ptr().cast());
    #[expect(unsafe_code)]
    // SAFETY: The name ends in NUL, and the value has the length that is given.
    let status = unsafe { libc::fsetxattr(descriptor, ATTRIBUTE.as_ptr(), value, layout.len(), 0) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
