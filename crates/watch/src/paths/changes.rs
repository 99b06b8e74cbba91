//! Calls that change a path, which only processes without a fence get to make, such as a job's script.
//!
//! What they have changed is no use of theirs, and the record leaves it out.

use std::{
    fs,
    path::{Path, PathBuf},
};

use logstep_api::{Change, Version};

use super::{Access, Paths, Trouble, entry_at};

impl Paths {
    /// For a call that [may change](Access::may_change) the path. If it does not, it looks at it or reads it.
    pub(super) fn note_change(&mut self, path: &Path, access: Access) -> Result<(), Trouble> {
        let real = self.real_path(path, matches!(access, Access::Open { .. }));
        let holds_names = || fs::read_dir(&real).is_ok_and(|mut it| it.next().is_some());
        let change = match (access, entry_at(&real)?) {
            (Access::Open { absent, .. } | Access::Name { absent, .. }, None) => absent,
            // A device, a pipe or a folder holds nothing that opening it could change.
            (Access::Open { present, .. }, Some(entry)) => present.filter(|_| entry.is_file()),
            (Access::Name { present, .. }, Some(_)) => present,
            (Access::Unlink, Some(entry)) if !(entry.is_dir() && holds_names()) => {
                Some(Change::Remove)
            }
            _ => None,
        };
        if let Some(change) = change {
            self.change(real, change)?;
        }
        Ok(self.look(path, matches!(access, Access::Open { .. }))?)
    }

    /// Whether a write to some open file may be the first to one that could have been only read.
    pub fn has_updatable(&self) -> bool {
        !self.updatable.is_empty()
    }

    /// Notes that a call is about to write to an open file.
    pub fn note_write(&mut self, real: PathBuf) -> Result<(), Trouble> {
        if self.updatable.contains(&real) { self.change(real, Change::Write) } else { Ok(()) }
    }

    fn change(&mut self, real: PathBuf, change: Change) -> Result<(), Trouble> {
        if self.changed.get(&real).is_some_and(|&earlier| earlier >= change || !change.is_sure()) {
            return Ok(());
        }
        self.gate.as_mut().map_or(Ok(()), |gate| gate(&real, change)).map_err(Trouble::Refused)?;
        if change.is_sure() {
            self.updatable.remove(&real);
            self.changed.insert(real, change);
        } else {
            self.updatable.insert(real);
        }
        Ok(())
    }

    /// Whether the processes have changed it, or moved or linked a folder that holds it.
    pub(super) fn is_changed(&self, path: &Path) -> bool {
        let path = self.folders.working().join(path);
        let may_be_link =
            |it: &Path| !matches!(Version::of_link(it), Ok(Version::NoLink | Version::Absent));
        let is_changed = |it: &Path| {
            let change = self.changed.get(it);
            change.is_some_and(|&change| it == path || change != Change::Append || may_be_link(it))
        };
        !self.changed.is_empty() && path.ancestors().any(is_changed)
    }
}
