//! Tells of every call on a shared path, in their order, and before each takes effect.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use anyhow::Result;
use logstep_api::Change;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::{Access, Named, Paths};
use crate::folders::Kind;

/// The calling process waits for it. The `errno` of an error is what its call then gets.
pub type Observer = Box<dyn Fn(Touch) -> io::Result<()> + Send + Sync>;

/// A call on a shared path.
pub struct Touch<'a> {
    /// The process that makes it.
    pub process: u32,
    /// The start of that one's name.
    pub program: &'a str,
    /// What it acts on, without links.
    pub path: PathBuf,
    /// What it is about to do there.
    pub act: Act,
    /// Set if the call asks for a change, and only looks since it is about to fail with this `errno`.
    /// It takes effect after all if another process changes the path first.
    pub fails_with: Option<i32>,
}

/// What a call does to a path, given what is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// It finds out what is there, or that nothing is.
    Look,
    /// It asks for the names in a folder.
    List,
    /// It reads or runs a file.
    Read,
    /// It makes a folder or a link.
    MakeName,
    /// It sets a mode or an attribute, or writes without emptying the file or reading it.
    Retouch,
    /// It opens a file for reading and writing, and may well only read it.
    Update,
    /// It adds to a file, which need not be there.
    Append,
    /// It makes a file, or empties it.
    Begin,
    /// It removes the name, or gives it to another file.
    Remove,
    /// It gives a file or folder another name.
    Move,
    /// It changes something in a host path, or in the likes of `/tmp`. No other act is told of there.
    Unshared(Change),
}

impl Act {
    /// Whether it may leave anything other than it was.
    pub fn is_change(self) -> bool {
        !matches!(self, Self::Look | Self::List | Self::Read)
    }

    /// What it does to the content, if anything.
    pub fn change(self) -> Option<Change> {
        match self {
            Self::Look | Self::List | Self::Read | Self::MakeName => None,
            Self::Retouch => Some(Change::WriteInPlace),
            Self::Update => Some(Change::Update),
            Self::Append => Some(Change::Append),
            Self::Begin => Some(Change::Write),
            Self::Remove | Self::Move => Some(Change::Remove),
            Self::Unshared(change) => Some(change),
        }
    }
}

impl Paths {
    /// An NFS client remembers that a name was absent, until it learns that the folder has changed. It
    /// also remembers sizes. Other hosts' tasks may have changed either during a pause.
    fn refresh_names(&mut self, path: &Path) {
        static HAS_NFS: LazyLock<bool> =
            LazyLock::new(|| fs::exists("/proc/fs/nfsfs").unwrap_or(true));
        let folders = Vec::from_iter(path.ancestors().filter(|_| *HAS_NFS));
        for folder in folders.into_iter().rev() {
            if self.refreshed.insert(folder.to_owned()) {
                _ = statx(CWD, folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
            }
        }
    }

    /// [The act](Self::act_of) of a call that names a `file` by its descriptor, or by which it `is_linked`. Its new name may
    /// change a file in a host path unseen, so a link there counts as an opening.
    pub fn act_by_alias(
        &mut self,
        file: PathBuf,
        named: &Named,
        access: Access,
        is_linked: bool,
    ) -> Result<Option<(PathBuf, Act, Option<i32>)>> {
        let file = Named { absolute: file, was_relative: false };
        let opening = Access::Open { present: Some(Change::Append), absent: None, may_read: false };
        match self.act_of(&file, if is_linked { opening } else { access })? {
            found @ Some((_, Act::Unshared(_), _)) => Ok(found),
            _ => self.act_of(named, access),
        }
    }

    /// The last three fields of a [`Touch`]. None unless the call is on a shared path, or [changes](Act::Unshared) another.
    pub fn act_of(
        &mut self,
        named: &Named,
        access: Access,
    ) -> Result<Option<(PathBuf, Act, Option<i32>)>> {
        let (place, path) = self.classify(named, access);
        let is_hosts_own = || {
            let real = (!path.as_os_str().is_empty()).then_some(&path);
            matches!(
                self.folders.kind_of(real.unwrap_or(&named.absolute)),
                Kind::HostPath | Kind::Local
            )
        };
        let path = match place {
            Kind::Shared => {
                self.refresh_names(&named.absolute);
                path
            }
            _ if access.may_change() && is_hosts_own() => named.absolute.clone(),
            _ => return Ok(None),
        };
        let follows = !matches!(access, Access::LookAtLink | Access::Unlink | Access::Name { .. });
        let real = self.real_path(&path, follows);
        let entry = super::entry_at(&real)?;
        let kind = entry.as_ref().map(fs::Metadata::file_type);
        let is_file = kind.is_some_and(|it| it.is_file());
        let act = match access {
            Access::Ask => return Ok(None),
            Access::List => Act::List,
            Access::Read if is_file => Act::Read,
            Access::SetAttributes if kind.is_some() => Act::Retouch,
            Access::Unlink if kind.is_some() => Act::Remove,
            Access::Open { present, absent, may_read } if is_file || kind.is_none() => {
                match if is_file { present } else { absent } {
                    Some(Change::Update) => Act::Update,
                    Some(Change::Append) => Act::Append,
                    Some(Change::WriteInPlace) => Act::Retouch,
                    Some(Change::Write | Change::Remove) => Act::Begin,
                    None if is_file && may_read => Act::Read,
                    None => Act::Look,
                }
            }
            Access::Name { present, absent } => match kind.map_or(absent, |_| present) {
                Some(Change::Remove) => Act::Move,
                Some(Change::Append) => Act::MakeName,
                Some(_) => Act::Remove,
                None => Act::Look,
            },
            _ => Act::Look,
        };
        if place != Kind::Shared {
            let change = act.change().filter(|_| access != Access::SetAttributes);
            return Ok(change.map(|it| (real, Act::Unshared(it), None)));
        }
        let fails_with = match access {
            _ if act.is_change() => None,
            Access::Name { .. } if kind.is_some() => Some(libc::EEXIST),
            Access::Open { may_read: false, .. } if is_file => Some(libc::EEXIST),
            Access::Unlink | Access::SetAttributes | Access::Name { .. } | Access::Open { .. } => {
                kind.is_none().then_some(libc::ENOENT)
            }
            _ => None,
        };
        Ok(Some((real, act, fails_with)))
    }
}

/// Signals the first thread of a process. Another thread might get a signal for the whole process, and
/// an [`Observer`] could then not count on the handler's running as the refused call returns.
#[allow(unsafe_code)]
pub fn interrupt(process: u32, signal: i32) {
    // SAFETY: it takes only numbers.
    unsafe { libc::syscall(libc::SYS_tgkill, process, process, signal) };
}
