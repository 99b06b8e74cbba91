//! The one rule for whether two versions of a path can go into one output.
//!
//! Two contents that have been read never can, whoever has made them. Only the user's options excuse that.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{Aspect, Job, Place, Question, Trust, Use, Version, portable};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{anchor::Anchor, storage::patiently};

use super::{Head, changes::Changes, working_folder};

/// Tells the versions of a path apart, as far as the job's answer can depend on them.
pub struct Comparer {
    /// Without it, all paths are shared.
    pub job: Option<Arc<dyn Job>>,
    /// Those of the job's commands.
    pub words: HashSet<String>,
    pub trust: Trust,
    pub working: PathBuf,
    /// The real path of the output.
    pub output: PathBuf,
    pub changes: Changes,
}

impl Comparer {
    pub fn new(spec: &JobSpec, trust: Trust, head: Option<&Head>) -> Result<Self> {
        let working = working_folder();
        let output = patiently(|| fs::resolve(&spec.output))
            .with_context(|| fs::unreadable(&spec.output))?;
        Ok(Self {
            job: Some(spec.job.clone()),
            words: spec.job.watching().into_iter().flat_map(|it| it.variables.words).collect(),
            changes: Changes::new(&spec.state, head, &working),
            trust,
            working,
            output,
        })
    }

    /// Two uses with one key must not differ. A path in the working folder may be spelt in full or not.
    pub fn key_of(&self, Use { path, version }: &Use) -> (PathBuf, Aspect) {
        (path.strip_prefix(&self.working).unwrap_or(path).to_owned(), version.aspect())
    }

    /// How another use's version contradicts one that was `used`, in a clause, if it does.
    pub fn difference(&self, used: &Use, other: &Version) -> Result<Option<String>> {
        if self.is_listing_of_working_folder(used) {
            return Ok(None);
        }
        let find = || self.difference_but(used, other, &|_| false);
        // Another node may have changed it since this one last looked.
        match find()? {
            Some(_) => self.changes.refresh().and_then(|()| find()),
            None => Ok(None),
        }
    }

    /// The same by the changes that are known, and but for each path that `is_excused`.
    pub fn difference_but(
        &self,
        used: &Use,
        other: &Version,
        is_excused: &dyn Fn(&Path) -> bool,
    ) -> Result<Option<String>> {
        let counts = |path: &Path| !self.may_differ(path) && !is_excused(path);
        let is_log = |name: &Path| used.is_full_listing() && working_folder::may_be_log(name);
        let mut of_note = |name: &Path| !is_log(name) && !self.changes.hold(name) && counts(name);
        let Some(how) = used.difference(other, &self.trust, &mut of_note) else { return Ok(None) };
        let differs = !self.is_harmless_change(used, other)? && counts(&used.path);
        Ok(differs.then(|| format!("{} {how}", used.name())))
    }

    /// Whether the job's own changes account for two versions, of which at most one is another's content.
    fn is_harmless_change(&self, Use { path, version }: &Use, other: &Version) -> Result<bool> {
        let both = [version, other];
        let reads = both.iter().filter(|it| it.is_read()).count();
        let is_missed = both.iter().any(|it| !it.is_read() && it.as_found().stamp().is_none());
        Ok(match both {
            _ if both.iter().all(|it| matches!(*it.as_found(), Version::Listing(_))) => false,
            _ if version.aspect() == Aspect::Answer(Question::Presence) => self.changes.hold(path),
            [&Version::Made { bytes, .. }, _] => {
                let is_no_shorter = other.stamp().is_some_and(|it| it.bytes >= bytes);
                self.changes.may_have_undone(path)
                    || is_no_shorter && self.changes.may_have_continued(path)
            }
            [Version::Answer(Question::Date, _), _] => self.changes.hold(path),
            [Version::Answer(..), Version::Answer(..)] => self.changes.have_set_attributes(path),
            // An attempt that reads its own writing depends on no other's.
            [Version::ReadBack(_), _] | [_, Version::ReadBack(_)]
                if self.changes.may_have_undone(path) =>
            {
                true
            }
            _ if reads == 2 || !self.changes.hold(path) => false,
            // A task may make a file where none was, but not take one away from the others.
            _ if reads == 1 && is_missed => {
                Version::of(&self.working.join(portable::path_of(path)))?.stamp().is_some()
            }
            _ => true,
        })
    }

    /// See [`Changes::note_met`]. A listing of the working folder knows a path by its first name.
    pub fn note_met(&self, anchor: &Anchor, Use { path, version }: &Use) -> Result<()> {
        let first_name = working_folder::name_in_folder(self, path).map(Path::new);
        [&**path]
            .into_iter()
            .chain(first_name)
            .try_for_each(|it| self.changes.note_met(anchor, it, version))
    }

    /// Whether the user's options say so, or it is the job's own output.
    pub fn may_differ(&self, path: &Path) -> bool {
        let path = &portable::path_of(path);
        self.place_of(path) == Place::Excused || self.is_output(path) || self.trust.assumes(path)
    }

    pub fn place_of(&self, path: &Path) -> Place {
        self.job.as_ref().map_or(Place::Shared, |job| job.place_of(&portable::path_of(path)))
    }

    /// Whether a path is of the output, or of the hidden folder in which that may be put together.
    pub fn is_output(&self, path: &Path) -> bool {
        let Ok(real) = fs::resolve(self.working.join(path)) else { return false };
        let name = self.output.file_name().unwrap_or_default().display();
        let hidden = ["logstep", "serial"].map(|kind| format!(".{name}.{kind}-"));
        let beside = self.output.parent().and_then(|it| real.strip_prefix(it).ok()?.iter().next());
        real.starts_with(&self.output)
            || beside.is_some_and(|it| {
                hidden.iter().any(|start| it.to_string_lossy().starts_with(start))
            })
    }

    /// Those have [a rule of their own](mod@super::working_folder).
    pub fn is_listing_of_working_folder(&self, used @ Use { path, version }: &Use) -> bool {
        version.aspect() == Aspect::Listing
            && !used.is_full_listing()
            && self.working.join(path) == self.working
    }
}
