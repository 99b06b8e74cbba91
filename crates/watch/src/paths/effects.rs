//! What a call does to others than its own attempt.

use logstep_io::{fs, mounts::Nature};

use super::{Access, Named, Paths};
use crate::folders::is_database;

impl Paths {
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
