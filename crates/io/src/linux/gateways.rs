//! Mounts that make up parts of a file's metadata, as sshfs and the gateways to object stores do.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Mutex, PoisonError},
};

use rustix::fs::{major, minor};

use crate::{fs::Metadata, mounts::Mount};

const KINDS: [&str; 6] = ["fuse", "fuseblk", "vfat", "exfat", "9p", "vboxsf"];
/// Those under FUSE that are known to keep true metadata, or never to change, by their type or source.
const SOUND: [&str; 8] =
    ["glusterfs", "mfs", "moosefs", "lizardfs", "ceph-fuse", "juicefs", "squashfuse", "cvmfs2"];

/// What can be believed of a file with so many `blocks`, on a `device`.
pub fn believable(mut found: Metadata, device: u64, blocks: u64) -> Metadata {
    let modified = found.modified.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
    let has_own_change_time = i128::from(found.identity.1) > modified.as_nanos().cast_signed();
    let has_no_blocks = found.is_offline && blocks == 0;
    if found.is_file() && (has_no_blocks || !has_own_change_time) && is_gateway(device) {
        found.is_offline &= !has_no_blocks;
        found.identity.1 *= i64::from(has_own_change_time);
    }
    found
}

fn is_gateway(device: u64) -> bool {
    static KNOWN: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());
    let look_up = || {
        let number = format!("{}:{}", major(device), minor(device));
        let mounts = Mount::all_in(&fs::read("/proc/self/mountinfo").unwrap_or_default());
        mounts.iter().find(|it| it.device == number).is_some_and(
            |Mount { kind, source, .. }| {
                let (kind, subtype) = kind.split_once('.').unwrap_or((kind, ""));
                KINDS.contains(&kind)
                    && !SOUND.iter().any(|it| subtype.starts_with(it) || source.starts_with(it))
            },
        )
    };
    *KNOWN.lock().unwrap_or_else(PoisonError::into_inner).entry(device).or_insert_with(look_up)
}
