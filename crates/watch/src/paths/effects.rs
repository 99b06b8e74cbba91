//! What a call does to others than its own attempt.

use logstep_api::Change;
use logstep_io::{fs, mounts::Nature};

use super::{Access, Named, Paths};
use crate::folders::Kind;

impl Paths {
    /// For a call that is yet to be noted. Whether its effect may matter beyond the attempt.
    pub fn may_last(&self, named: &Named, access: Access) -> bool {
        let change = match access {
            Access::Open { present, .. } | Access::Name { present, .. } => present,
            Access::Unlink => Some(Change::Remove),
            _ => return false,
        };
        match self.classify(named, access) {
            (Kind::Shared, _) => true,
            (Kind::Local, path) => {
                !matches!(change, None | Some(Change::Write)) && !self.is_changed(&path)
            }
            // It may be a database.
            _ => change == Some(Change::Update) && !named.absolute.starts_with("/dev"),
        }
    }

    /// Whether it opens a file on NFS, in which other hosts' tasks may write other parts. The client would send whole
    /// pages from its cache, with old bytes in those parts, unless the writes are synchronous.
    pub fn may_undo_others_writes(&self, named: &Named, access: Access) -> bool {
        let is_in_place =
            matches!(access, Access::Open { present: Some(change), .. } if !change.is_sure());
        is_in_place && !self.is_script && {
            let nearest = named.absolute.ancestors().take(2).find_map(|it| fs::metadata(it).ok());
            nearest.is_some_and(|it| it.mount == Nature::Nfs)
        }
    }
}
