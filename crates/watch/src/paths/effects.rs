//! What a call does to others than its own attempt.

use logstep_io::{fs, mounts::Nature};

use super::{Access, Named, Paths, entry_at};
use crate::folders::{Kind, is_database, is_housekeeping};

impl Paths {
    /// For a call that is yet to be noted. Whether its effect may matter beyond the attempt. It `makes_temporary` if
    /// the name is known to be a random one.
    pub fn may_last(&mut self, named: &Named, access: Access, makes_temporary: bool) -> bool {
        if !matches!(access, Access::Open { .. } | Access::Name { .. } | Access::Unlink) {
            return false;
        }
        let (path, kind) = (&named.absolute, self.classify(named, access).0);
        let is_below = |folder| path.starts_with(folder);
        match kind {
            Kind::Shared => true,
            _ if self.temporary.contains(path) => false,
            Kind::Local if makes_temporary && matches!(entry_at(path), Ok(None)) => {
                self.temporary.insert(path.clone());
                false
            }
            Kind::Local => true,
            _ if is_below("/proc") || is_below("/dev") && !is_below("/dev/shm") => false,
            _ => !is_housekeeping(path),
        }
    }

    /// Whether it opens a file on NFS, in which other hosts' tasks may write other parts. The client would send whole
    /// pages from its cache, with old bytes in those parts, unless the writes are synchronous.
    pub fn may_undo_others_writes(&self, named: &Named, access: Access) -> bool {
        let Access::Open { present: Some(change), may_read, .. } = access else { return false };
        if change.is_sure() || self.is_script {
            return false;
        }
        let path = &named.absolute;
        let nearest = path.ancestors().take(2).find_map(|it| fs::metadata(it).ok());
        let Some(found) = nearest.filter(|it| it.mount == Nature::Nfs) else { return false };
        // SQLite takes locks, and its small writes would be twenty times slower.
        let is_log =
            ["-journal", "-wal", "-shm"].iter().any(|it| path.to_string_lossy().ends_with(it));
        !may_read || found.is_file() && found.bytes > 0 && !is_log && !is_database(path)
    }
}
