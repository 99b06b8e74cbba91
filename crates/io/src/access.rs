//! Who may use a file or a folder, and who may use one that is moved into its place.
//!
//! Everything is made in a private folder and then renamed, which keeps the access that it got there.
//! It should be [as if made](Access::as_if_made_under) in its new folder, and then be held against what it
//! is [replacing](Access::replacing).
//!
//! In a container, all ids but the user's own may look alike. What is made in a folder still inherits the real
//! ones. But none can be copied or compared, so nothing that replaces a file has a right that rests on them.

mod acl;
mod nfs4;

pub(crate) use acl::{Acl, UNKNOWN, is_unknown};
pub(crate) use nfs4::Nfs4Acl;

use crate::linux;

pub(crate) const SETGID: u32 = 0o2000;

/// The owner, group, mode and ACLs of a regular file or a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub(crate) uid: u32,
    pub(crate) acl: Acl,
    /// The setuid, setgid and sticky bits of its mode.
    pub(crate) special: u32,
    /// That of a folder. Its group is of no meaning, and always 0.
    pub(crate) default_acl: Option<Acl>,
    /// NFS 4 shows this in the place of the two above.
    pub(crate) nfs4_acl: Option<Nfs4Acl>,
    pub(crate) is_folder: bool,
}

/// What a folder passes on to whatever is made in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Legacy {
    /// Its group, if it has the setgid bit.
    gid: Option<u32>,
    default_acl: Option<Acl>,
}

impl Access {
    /// Whether it is a folder's.
    pub fn is_folder(&self) -> bool {
        self.is_folder
    }

    /// Whether only its owner has any rights, by its mode.
    pub fn is_closed(&self) -> bool {
        self.acl.mode() & 0o077 == 0
    }

    /// Whether it has an NFS 4 ACL that a `chmod` might discard.
    pub fn has_nfs4_entries(&self) -> bool {
        self.nfs4_acl.as_ref().is_some_and(|it| !it.is_plain())
    }

    /// Whether what this folder passes on can only be had by being made in it.
    pub fn has_legacy_that_cannot_be_copied(&self) -> bool {
        self.has_nfs4_entries() || self.legacy().of_new_files().has_unknown_ids()
    }

    /// Whether somebody who may read this could not read what replaces it, since a container hides the ids.
    pub fn has_unknown_readers(&self) -> bool {
        self.acl.passing(self.uid, linux::access::user()).has_unknown_readers()
            || self.is_folder
                && !self.is_closed()
                && self.legacy().of_new_files().has_unknown_readers()
    }

    /// What this folder passes on.
    pub fn legacy(&self) -> Legacy {
        let gid = (self.special & SETGID != 0).then_some(self.acl.gid);
        Legacy { gid, default_acl: self.default_acl.clone() }
    }

    /// What this is to have in the place of `old`. A folder takes that one's access. A file is open to
    /// nobody who was shut out of either.
    pub fn replacing(self, old: &Self) -> Self {
        if old.is_folder != self.is_folder {
            return self;
        }
        if !self.is_folder {
            return self.narrowed_to(old);
        }
        let mut kept = self.like(old);
        // The owner needs to write in a folder in order to rename it.
        kept.acl.owner = 0o7;
        kept
    }

    /// The `other` one, for this one's owner.
    pub fn like(&self, other: &Self) -> Self {
        let acl = other.acl.passing(other.uid, self.uid).without_unknown_ids();
        Self { uid: self.uid, acl, ..other.clone() }
    }

    /// This, without the rights that `other` denies.
    pub fn narrowed_to(&self, other: &Self) -> Self {
        let Self { acl, nfs4_acl, .. } = self.like(other);
        let nfs4_acl = match (&self.nfs4_acl, nfs4_acl) {
            (Some(own), Some(theirs)) if !(own.is_plain() && theirs.is_plain()) => {
                Some(own.meet(&theirs))
            }
            (own, _) => own.clone(),
        };
        Self { acl: self.acl.meet(&acl), nfs4_acl, ..self.clone() }
    }

    /// This, with no rights for anybody but the owner.
    pub fn closed(&self) -> Self {
        let nfs4_acl = self.nfs4_acl.clone().map(|it| if it.is_plain() { it } else { it.closed() });
        Self { acl: self.acl.clone().limited_to(0o700), nfs4_acl, ..self.clone() }
    }

    /// Whether each account is known to have the same rights under both.
    pub fn grants_as(&self, other: &Self) -> bool {
        (self.uid, self.acl.owner, &self.nfs4_acl) == (other.uid, other.acl.owner, &other.nfs4_acl)
            && self.acl.is_within(&other.acl)
            && other.acl.is_within(&self.acl)
            && !self.acl.has_unknown_readers()
    }

    /// This folder's, changed so that it passes on the `legacy`.
    pub fn passing_on(&self, legacy: &Legacy) -> Self {
        let mut acl = self.acl.clone();
        acl.gid = legacy.gid.unwrap_or(acl.gid);
        let special = if legacy.gid.is_some() { SETGID } else { 0 };
        Self { acl, special, default_acl: legacy.default_acl.clone(), ..self.clone() }
    }

    /// For a user who is not in its group, and has to leave it to `gid`. That gains no right by it.
    pub(crate) fn for_group(&self, gid: u32) -> Self {
        let mut default_acl = self.default_acl.clone();
        if self.special & SETGID != 0 {
            // New files will not get the group, so a default ACL has to give that its rights.
            let by_umask = || Acl::of_mode(0, !linux::access::umask());
            let mut acl = default_acl.clone().unwrap_or_else(by_umask);
            acl.gid = self.acl.gid;
            acl = acl.for_group(gid);
            acl.gid = 0;
            default_acl = (default_acl.is_some() || !acl.is_plain()).then_some(acl);
        }
        let special = self.special & !SETGID;
        let nfs4_acl =
            self.nfs4_acl.clone().map(|it| if it.is_plain() { it } else { it.for_another_group() });
        Self { acl: self.acl.for_group(gid), special, default_acl, nfs4_acl, ..self.clone() }
    }

    /// What this would have under the `wanted` legacy, having been made under the `actual` one. Whatever
    /// neither decides stays as the file system has made it, which may have rules of its own.
    pub fn as_if_made_under(&self, actual: &Legacy, wanted: &Legacy) -> Self {
        let own_gid = if actual.gid.is_some() { linux::access::group() } else { self.acl.gid };
        let mode = if self.is_folder { 0o777 } else { 0o666 };
        let mut acl = match (&wanted.default_acl, &actual.default_acl) {
            (Some(default_acl), _) => default_acl.clone().limited_to(mode),
            (None, Some(_)) => Acl::of_mode(own_gid, mode & !linux::access::umask()),
            (None, None) => self.acl.clone(),
        };
        acl.gid = wanted.gid.unwrap_or(own_gid);
        if !self.is_folder {
            return Self { acl, ..self.clone() };
        }
        let special = if wanted.gid.is_some() { SETGID } else { 0 };
        Self { acl, special, default_acl: wanted.default_acl.clone(), ..self.clone() }
    }
}

impl Legacy {
    fn of_new_files(&self) -> Acl {
        let by_umask = || Acl::of_mode(0, !linux::access::umask());
        let mut acl = self.default_acl.clone().unwrap_or_else(by_umask).limited_to(0o666);
        acl.gid = self.gid.unwrap_or_else(linux::access::group);
        acl
    }
}
