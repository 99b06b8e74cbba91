//! Keeps a task's changes within its own folders.
//!
//! Every call that would change something is stopped first, and is judged by where its path really leads. See
//! `journal/fence.md`.

mod claims;
mod resolve;
mod view;

use std::{
    collections::HashSet,
    env, fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_api::{Change, Context, TaskFolders, shell_word, temporary_folders};
use logstep_io::fs::TempFolder;
use rustix::{
    fs::{Access as Rights, access},
    io::Errno,
};

use self::claims::Claims;
pub use self::resolve::resolve;
use crate::{
    Gate,
    folders::{Folders, Kind, is_folder_of_caches},
    paths::{Access, Named, entry_at},
};

/// What a job's users call the things that a refusal tells them to use.
#[derive(Clone, Copy, Debug)]
pub struct Wording {
    /// The folder whose files are published.
    pub out: &'static str,
    /// Goes before a path, and after it, to make the option that excuses it.
    pub host_path: [&'static str; 2],
}

/// A stopped call on one path.
pub struct Request<'a> {
    pub named: &'a Named,
    pub access: Access,
    /// Whether it acts on a link itself, though its kind of access follows one.
    pub spares_link: bool,
    /// Whether it gives the file a further name, by which that could be changed.
    pub is_linked: bool,
    /// The target of the symbolic link that it makes.
    pub leads_to: Option<&'a Path>,
    pub thread: i32,
}

/// What becomes of a call.
pub enum Ruling {
    /// It goes on, and acts on nothing that is compared.
    Free,
    /// The same for this real path, which is the attempt's own.
    Own(PathBuf),
    /// It goes on, and changes something under `--host-path`.
    HasEffect,
    /// It goes on, and only uses this.
    Uses(Named, Access),
    /// It fails with this error, which its program may well expect.
    Declined(Errno),
    /// It fails to open this real path for an update. Unless its process then reads that, the task fails with these words.
    Deferred(PathBuf, String),
    /// It fails, and so does the task. The words follow the program's name.
    Refused(String),
}

pub struct Fence {
    folders: Folders,
    wording: Wording,
    gate: Option<Gate>,
    attempt: Option<Attempt>,
    claims: Claims,
    /// See [`lend`](Self::lend).
    lent: HashSet<PathBuf>,
    /// The latest file that could not be opened for an update.
    declined: Option<PathBuf>,
    /// The logs that it [ignores](Self::ignore) in host paths. The gate still hears of those.
    host_logs: HashSet<PathBuf>,
    /// What the call that is being judged renames.
    moved: Option<PathBuf>,
}

struct Attempt {
    cx: Context,
    folders: Arc<TaskFolders>,
    /// The real path of the folder for its files, once that has been made.
    out: Option<PathBuf>,
    has_succeeded: bool,
}

impl Default for Wording {
    fn default() -> Self {
        Self { out: "$LOGSTEP_OUT", host_path: ["--host-path ", ""] }
    }
}

impl Fence {
    pub fn new(folders: Folders, wording: Wording, gate: Option<Gate>) -> Self {
        let (attempt, claims, lent, declined, host_logs, moved) = Default::default();
        Self { folders, wording, gate, attempt, claims, lent, declined, host_logs, moved }
    }

    pub fn ignore(&mut self, path: &Path) {
        if self.folders.kind_of(path) == Kind::HostPath {
            self.host_logs.insert(path.to_owned());
        }
        self.folders = self.folders.clone().ignoring(path);
    }

    pub fn begin_attempt(&mut self, cx: &Context) -> Result<()> {
        let folders = cx.folders()?;
        self.claims.set_job(folders.place_of_job());
        self.attempt = Some(Attempt { cx: cx.clone(), folders, out: None, has_succeeded: false });
        self.declined = None;
        Ok(())
    }

    /// The call that the processes work for.
    pub fn call(&self) -> Option<&Context> {
        self.attempt.as_ref().map(|it| &it.cx)
    }

    /// The real path of the folder for the attempt's files, if it has used that.
    pub fn out(&self) -> Option<&Path> {
        self.attempt.as_ref()?.out.as_deref()
    }

    pub fn handle_success(&mut self) -> Result<()> {
        self.claims.settle()?;
        self.attempt.iter_mut().for_each(|it| it.has_succeeded = true);
        Ok(())
    }

    /// What a failed attempt has made in the likes of `/tmp` would stand in the way of the next.
    pub fn end_attempt(&mut self) {
        if self.attempt.take().is_some_and(|it| !it.has_succeeded) {
            self.claims.throw_away();
        }
    }

    /// What may explain why the attempt has failed by itself.
    pub fn hint(&self) -> Option<String> {
        let path = self.declined.as_ref()?;
        Some(format!("It could open {} only for reading. {}", self.shown(path), self.remedy(path)))
    }

    /// Whether a real path lies in the folder for the attempt's files.
    pub fn publishes(&self, real: &Path) -> bool {
        let is_named_so = |it: &Attempt| real.starts_with(it.folders.name_of_out());
        self.out().is_some_and(|out| real.starts_with(out))
            || self.attempt.as_ref().is_some_and(is_named_so)
    }

    /// Whether the processes have made a real path, or a folder that holds it.
    pub fn owns(&self, real: &Path) -> bool {
        self.out().is_some_and(|out| real.starts_with(out))
            || self.claims.hold(real)
            || temp_folder_of(real).is_some()
    }

    pub fn judge(&mut self, request: &Request) -> Result<Ruling> {
        let &Request { named, access, thread, .. } = request;
        let moved = self.moved.take();
        self.make_out_for(&named.absolute)?;
        request.leads_to.map_or(Ok(()), |it| self.make_out_for(it))?;
        self.lend(&named.absolute, access);
        let may_change = request.is_linked || access.may_change();
        // Only those can lead to what an attempt has made.
        if !(may_change || self.is_in_a_temporary_place(&named.absolute)) {
            return Ok(Ruling::Uses(named.clone(), access));
        }
        let follows = !request.spares_link
            && !matches!(access, Access::LookAtLink | Access::Unlink | Access::Name { .. });
        let Some(real) = resolve(&named.absolute, follows, thread)? else {
            return Ok(self.only_uses(named, None, access));
        };
        if matches!(access, Access::Name { present: Some(Change::Remove), .. }) {
            self.moved = Some(real.clone());
        }
        if self.owns(&real) {
            if matches!(access, Access::Unlink | Access::Name { present: Some(_), .. }) {
                self.claims.note_removal(&real);
            }
            return Ok(Ruling::Own(real));
        }
        let top = self.folders.name_in_common_folder(&real);
        if let Some(top) = top.filter(|_| access != Access::LookAtLink)
            && let Some(refusal) = self.claims.refusal_of(top)?
        {
            return Ok(self.refuse_anothers(top, &refusal));
        }
        let entry = if may_change { entry_at(&real)? } else { None };
        let change = match (access, &entry) {
            (Access::Open { absent, .. } | Access::Name { absent, .. }, None) => absent,
            (_, None) => None,
            // A device, a pipe or a folder holds nothing that opening it could change.
            (Access::Open { present, .. }, Some(entry)) => present.filter(|_| entry.is_file()),
            (Access::Name { present, .. }, _) => present,
            (Access::Unlink, _) => Some(Change::Remove),
            // No folder can be linked.
            (Access::Read, Some(entry)) if entry.is_dir() => None,
            _ => Some(Change::WriteInPlace),
        };
        let Some(change) = change else { return Ok(self.only_uses(named, Some(real), access)) };
        Ok(match self.folders.kind_of(&real) {
            // Nothing would publish it. A worker, or a pool that it keeps, may remember an earlier call's folder.
            Kind::HostPath | Kind::Ignored if self.is_in_any_out(&real)? => {
                Ruling::Refused(format!(
                    "may not change {}, since that folder was another call's. Take {} anew in each \
                     call, and pass its path to a pool that is kept, such as joblib's",
                    self.shown(&real),
                    self.wording.out
                ))
            }
            Kind::HostPath => {
                if let Some(gate) = &mut self.gate {
                    gate(&real, change)?;
                    let moved = moved.filter(|_| matches!(access, Access::Name { .. }));
                    moved.map_or(Ok(()), |from| tell_of_all_below(&from, &real, gate))?;
                }
                Ruling::HasEffect
            }
            Kind::Ignored if self.host_logs.contains(&real) => {
                self.gate.as_mut().map_or(Ok(()), |gate| gate(&real, change))?;
                Ruling::Free
            }
            Kind::Ignored if access == Access::CREATE || !is_folder_of_caches(&real) => {
                Ruling::Free
            }
            _ if entry.is_none() && top == Some(&real) => match self.claims.claim(&real)? {
                None => Ruling::Own(real),
                Some(refusal) => self.refuse_anothers(&real, &refusal),
            },
            // SQLite and its like then open it for reading.
            _ if change == Change::Update => {
                self.declined = Some(real.clone());
                match self.refuse(&real, request, true) {
                    Ruling::Refused(refusal) => Ruling::Deferred(real, refusal),
                    declined => declined,
                }
            }
            _ => self.refuse(&real, request, entry.is_some()),
        })
    }

    /// A program that could not have made the change in any case may be ready for that.
    fn refuse(&self, real: &Path, request: &Request, is_there: bool) -> Ruling {
        let written = match request.access {
            Access::Open { .. } if is_there => Some(real),
            Access::Open { .. } | Access::Name { .. } | Access::Unlink => real.parent(),
            _ => None,
        };
        if let Some(Err(errno @ (Errno::ACCESS | Errno::ROFS))) =
            written.map(|it| access(it, Rights::WRITE_OK))
        {
            return Ruling::Declined(errno);
        }
        // `rmdir -p` climbs until it meets this error.
        if request.access == Access::Unlink && self.is_folder_in_use(real) {
            return Ruling::Declined(Errno::NOTEMPTY);
        }
        let path = self.shown(real);
        Ruling::Refused(match request.is_linked {
            true => format!("may not make a hard link to {path}. Copy it, or use `ln -s`"),
            false => format!("may not change {path}. {}", self.remedy(real)),
        })
    }

    /// Whether a real path is of a folder that holds names, or that attempts keep their own folders in.
    fn is_folder_in_use(&self, real: &Path) -> bool {
        let has_names = || fs::read_dir(real).is_ok_and(|mut it| it.next().is_some());
        temporary_folders::ALL.contains_key(real)
            || self.out().is_some_and(|it| it.starts_with(real))
            || matches!(entry_at(real), Ok(Some(it)) if it.is_dir()) && has_names()
    }

    fn refuse_anothers(&self, real: &Path, refusal: &str) -> Ruling {
        let [before, after] = self.wording.host_path;
        Ruling::Refused(format!(
            "may not use {}, {refusal}. Keep temporary files in $TMPDIR, share a table that all tasks \
             read, or give {before}{}{after}",
            real.display(),
            shell_word(real)
        ))
    }

    fn remedy(&self, real: &Path) -> String {
        let Wording { out, host_path: [before, after] } = self.wording;
        let name = &PathBuf::from(self.shown(real));
        let is_new = matches!(entry_at(real), Ok(None));
        let folder = name.parent().filter(|it| is_new && it.file_name().is_some());
        let way_out = format!("give {before}{}{after}", shell_word(folder.unwrap_or(name)));
        match logstep_api::Version::is_of_database_log(real) {
            true => {
                format!("To read such a database, open it as `file:NAME?immutable=1`, or {way_out}")
            }
            false => format!(
                "Write it in {out} to keep it, or in $TMPDIR, or make it before the job. If it does no \
                 harm that a task may write it twice or by halves, {way_out}"
            ),
        }
    }

    fn shown(&self, real: &Path) -> String {
        let name = self.folders.name_of(real);
        if name.as_os_str().is_empty() { real } else { name }.display().to_string()
    }

    /// For a call that changes nothing. A link of the attempt's own counts by what it leads to.
    fn only_uses(&self, named: &Named, real: Option<PathBuf>, access: Access) -> Ruling {
        let access = match access {
            Access::Open { may_read: true, .. } => Access::Read,
            _ if access.may_change() => Access::Look,
            _ => access,
        };
        match real {
            _ if !self.is_named_as_own(&named.absolute) => Ruling::Uses(named.clone(), access),
            Some(absolute) => Ruling::Uses(Named { absolute, was_relative: false }, access),
            // What lies behind a link may be missing, and that counts.
            None => match resolve::as_far_as_it_goes(&named.absolute) {
                absolute if self.owns(&absolute) => Ruling::Free,
                absolute => Ruling::Uses(Named { absolute, was_relative: false }, access),
            },
        }
    }

    /// Whether a real path lies in the folder for files of any of the job's attempts.
    fn is_in_any_out(&self, real: &Path) -> io::Result<bool> {
        let Some(Attempt { folders, .. }) = &self.attempt else { return Ok(false) };
        let digits = folders.name_of_out().file_name().map_or(0, |it| it.len());
        let is_named_alike =
            |name: &[u8]| name.len() == digits && name.iter().all(u8::is_ascii_hexdigit);
        // The name spares most changes a look at shared storage.
        Ok(real.iter().any(|it| is_named_alike(it.as_encoded_bytes()))
            && real.starts_with(logstep_io::fs::resolve(folders.place_of_job())?))
    }

    fn is_named_as_own(&self, path: &Path) -> bool {
        let is_in_out = |it: &Attempt| path.starts_with(it.folders.name_of_out());
        self.owns(path) || self.attempt.as_ref().is_some_and(is_in_out)
    }

    fn is_in_a_temporary_place(&self, path: &Path) -> bool {
        self.is_named_as_own(path) || self.folders.name_in_common_folder(path).is_some()
    }

    /// Makes the folder for the attempt's files once a call names it or links to it, or one of the two folders above it, as
    /// `mkdir -p` does. Most tasks leave no file, and cost shared storage nothing.
    fn make_out_for(&mut self, path: &Path) -> Result<()> {
        let Some(attempt) = self.attempt.as_mut().filter(|it| it.out.is_none()) else {
            return Ok(());
        };
        let name = attempt.folders.name_of_out();
        let is_on_the_way = name.iter().rev().take(3).any(|it| path.file_name() == Some(it));
        if is_on_the_way || path.iter().any(|it| name.file_name() == Some(it)) {
            attempt.out = Some(logstep_io::fs::resolve(attempt.folders.out()?)?);
        }
        Ok(())
    }

    /// Batch scripts stage files in the host's `$TMPDIR`, and tasks look for them in their own. So a name that is missing
    /// there becomes a link to the host's, once it is looked for. The attempt may still begin its own in that place.
    fn lend(&mut self, path: &Path, access: Access) {
        let Some((folder, name)) = temp_folder_of(path).and_then(|folder| {
            Some((folder, path.strip_prefix(folder).ok()?.iter().next().filter(|&it| it != "..")?))
        }) else {
            return;
        };
        let (own, hosts) = (folder.join(name), folder.with_file_name(name));
        match access {
            Access::Open { present: Some(Change::Write), .. }
                if own == path && self.lent.contains(&own) && is_link_to(&own, &hosts) =>
            {
                _ = fs::remove_file(own);
            }
            Access::Look | Access::Read if !self.lent.contains(&own) => {
                let may_be_staged = env::var_os("TMPDIR").is_some_and(|it| !it.is_empty());
                if may_be_staged
                    && is_users_own(&hosts).unwrap_or(false)
                    && symlink(hosts, &own).is_ok()
                {
                    self.lent.insert(own);
                }
            }
            _ => {}
        }
    }
}

/// The folder for an attempt's temporary files that a path lies in, or is. No task is told the name of another's.
fn temp_folder_of(path: &Path) -> Option<&Path> {
    path.ancestors().find(|it| it.file_name().is_some_and(TempFolder::may_have_name))
}

/// A folder that is renamed makes each of its names anew.
fn tell_of_all_below(from: &Path, to: &Path, gate: &mut Gate) -> Result<()> {
    if entry_at(from)?.is_some_and(|it| it.is_dir()) {
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            gate(&to.join(&name), Change::Write)?;
            tell_of_all_below(&from.join(&name), &to.join(&name), gate)?;
        }
    }
    Ok(())
}

fn is_link_to(link: &Path, target: &Path) -> bool {
    fs::read_link(link).is_ok_and(|it| it == target)
}

fn is_users_own(path: &Path) -> io::Result<bool> {
    logstep_io::fs::symlink_metadata(path).map(|it| it.owner.0 == logstep_io::fs::user())
}
