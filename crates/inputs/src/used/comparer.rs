//! The one rule for whether two versions of a path can go into one output.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{Aspect, Job, Place, Trust, Use, Version, portable};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{anchor::Anchor, storage::patiently};

use super::{Head, Unfenced, meetings::Meetings, working_folder};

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
    pub meetings: Meetings,
    pub unfenced: Unfenced,
}

impl Comparer {
    pub fn new(spec: &JobSpec, trust: Trust, head: Option<&Head>) -> Result<Self> {
        let working = working_folder();
        let output = patiently(|| fs::resolve(&spec.output))
            .with_context(|| fs::unreadable(&spec.output))?;
        Ok(Self {
            job: Some(spec.job.clone()),
            words: spec.job.watching().into_iter().flat_map(|it| it.variables.words).collect(),
            meetings: Meetings::new(&spec.state, head, &working),
            unfenced: Unfenced::default(),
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
    pub fn difference(&self, used: &Use, other: &Version) -> Option<String> {
        let is_compared = !self.is_listing_of_working_folder(used);
        is_compared.then(|| self.difference_but(used, other, &|_| false))?
    }

    /// The same but for each path that `is_excused`.
    pub fn difference_but(
        &self,
        used: &Use,
        other: &Version,
        is_excused: &dyn Fn(&Path) -> bool,
    ) -> Option<String> {
        let counts = |path: &Path| !self.may_differ(path) && !is_excused(path);
        let is_log = |name: &Path| used.is_full_listing() && working_folder::may_be_log(name);
        let how = used.difference(other, &self.trust, &mut |name| !is_log(name) && counts(name))?;
        counts(&used.path).then(|| format!("{} {how}", used.name()))
    }

    /// See [`Meetings::note`]. A listing of the working folder knows a path by its first name.
    pub fn note_met(&self, anchor: &Anchor, Use { path, version }: &Use) -> Result<()> {
        let first_name = working_folder::name_in_folder(self, path).map(Path::new);
        [&**path]
            .into_iter()
            .chain(first_name)
            .try_for_each(|it| self.meetings.note(anchor, it, version))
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
