//! Mounts that make up parts of a file's metadata, as sshfs and the gateways to object stores do, or that keep
//! their files in memory or on another mount.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Mutex, PoisonError},
};

use rustix::fs::{major, minor};

use crate::{
    fs::Metadata,
    mounts::{Mount, Nature},
};

const KINDS: [&str; 6] = ["fuse", "fuseblk", "vfat", "exfat", "9p", "vboxsf"];
/// Those under FUSE that are known to keep true metadata, or never to change, by their type or source.
const SOUND: [&str; 8] =
    ["glusterfs", "mfs", "moosefs", "lizardfs", "ceph-fuse", "juicefs", "squashfuse", "cvmfs2"];

/// What can be believed of a file with so many `blocks`, on a `device`.
pub fn believable(mut found: Metadata, device: u64, blocks: u64) -> Metadata {
    let modified = found.modified.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
    let has_own_change_time = i128::from(found.identity.1) > modified.as_nanos().cast_signed();
    let has_no_blocks = found.is_offline && blocks == 0;
    found.mount = nature_of(device);
    if found.is_file() && (has_no_blocks || !has_own_change_time) && found.mount == Nature::Gateway
    {
        found.is_offline &= !has_no_blocks;
        found.identity.1 *= i64::from(has_own_change_time);
    }
    found
}

fn nature_of(device: u64) -> Nature {
    static KNOWN: Mutex<BTreeMap<u64, Nature>> = Mutex::new(BTreeMap::new());
    let look_up = || {
        let number = format!("{}:{}", major(device), minor(device));
        let mounts = Mount::all_in(&fs::read("/proc/self/mountinfo").unwrap_or_default());
        let Some(Mount { kind, source, .. }) = mounts.iter().find(|it| it.device == number) else {
            return Nature::Plain;
        };
        let (kind, subtype) = kind.split_once('.').unwrap_or((kind, ""));
        let is_sound = SOUND.iter().any(|it| subtype.starts_with(it) || source.starts_with(it));
        match kind {
            "tmpfs" | "ramfs" | "hugetlbfs" => Nature::Memory,
            "nfs" | "nfs4" => Nature::Nfs,
            "overlay" => Nature::Overlay,
            _ if KINDS.contains(&kind) && !is_sound => Nature::Gateway,
            _ => Nature::Plain,
        }
    };
    *KNOWN.lock().unwrap_or_else(PoisonError::into_inner).entry(device).or_insert_with(look_up)
}
