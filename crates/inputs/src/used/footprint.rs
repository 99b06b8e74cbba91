//! What one piece of work has used, in a form that is published beside its result.
//!
//! A pattern shows a command the names of all patients' files, and its result goes to people who may know only one. So of a
//! listing only a digest is kept, and so it is of each name that came from one. Those are found again by a look in their folder.
//! What has changed is then for the [`Examiner`] to say, as it is for the job's table.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ffi::{OsStr, OsString},
    path::{Path, PathBuf},
};

use anyhow::Result;
use glob::{MatchOptions, Pattern};
use logstep_api::{Aspect, EntryKind, Place, Use, Version, portable, temporary_folders};
use logstep_io::fs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Comparer,
    examiner::{Examiner, Finding},
    working_folder::may_be_log,
};

type Names = BTreeMap<OsString, EntryKind>;

#[derive(Serialize, Deserialize)]
pub struct Footprint {
    /// The folder that it ran in.
    working: OsString,
    /// See [`Watching::patterns`](logstep_api::Watching::patterns).
    patterns: Vec<String>,
    marks: Vec<Mark>,
    first_listings: Vec<FirstListing>,
}

/// One of a [folder for temporary files](temporary_folders). That is emptied between launches, so only new names count,
/// and the loss of just a part of what the work has read there.
#[derive(Serialize, Deserialize)]
struct FirstListing {
    folder: OsString,
    /// Each login makes folders and sockets there. They count only if the work has read in one of their kind.
    kinds: Vec<EntryKind>,
    /// The digests of its names of those kinds.
    names: BTreeSet<u64>,
    /// Those of the files that the work has read.
    read: BTreeSet<u64>,
}

/// One [`Use`].
#[derive(Serialize, Deserialize)]
struct Mark {
    path: Vec<Part>,
    found: Found,
}

#[derive(Serialize, Deserialize)]
enum Part {
    Name(OsString),
    Digest(u64),
}

#[derive(Serialize, Deserialize)]
enum Found {
    /// One that has no name in it.
    Plain(Version),
    /// The digest of those that [count](Reader::counts).
    Listing(u64),
    /// That of its target.
    Link(u64),
}

/// Holds a footprint against storage.
struct Reader<'a> {
    comparer: &'a Comparer,
    working: &'a Path,
    patterns: Vec<Pattern>,
    /// The names in each folder that has been looked in, by their digests.
    folders: HashMap<PathBuf, HashMap<u64, OsString>>,
}

impl Footprint {
    /// That of some `uses`. It also lacks each name that `is_private`.
    pub fn of(
        uses: Vec<Use>,
        comparer: &Comparer,
        patterns: Vec<String>,
        is_private: &dyn Fn(&OsStr) -> bool,
    ) -> Self {
        let (former, uses): (Vec<_>, Vec<_>) =
            uses.into_iter().partition(|it| matches!(it.version, Version::Former(_)));
        let first_listings = former.iter().filter_map(|it| FirstListing::of(it, &uses)).collect();
        let (working, mut listed) = (&comparer.working, HashMap::new());
        let reader = Reader::new(comparer, working, &patterns);
        for used in uses.iter().chain(&former) {
            if let Version::Listing(names) = used.version.as_found() {
                listed.insert(working.join(&used.path), names);
            }
        }
        let mark = |used @ Use { path, version }: &Use| {
            let (mut reached, is_shared) =
                (working.clone(), comparer.place_of(path) == Place::Shared);
            let part = |name: &OsStr| {
                let was_listed = listed.get(&reached).is_some_and(|it| it.contains_key(name));
                reached.push(name);
                let is_hidden =
                    (was_listed || is_shared && is_private(name)) && !working.starts_with(&reached);
                if is_hidden { Part::Digest(digest(name)) } else { Part::Name(name.into()) }
            };
            let found = match version {
                Version::Listing(names) => Found::Listing(reader.digest_of_listing(used, names)),
                Version::Link(target) => Found::Link(digest(target)),
                plain => Found::Plain(plain.clone()),
            };
            Mark { path: path.iter().map(part).collect(), found }
        };
        Self {
            working: working.into(),
            marks: uses.iter().map(mark).collect(),
            patterns,
            first_listings,
        }
    }

    /// The uses as they are now, or else how one of them differs. `first_listing` gives those that this launch's tasks get.
    pub fn retrace(
        &self,
        comparer: &Comparer,
        first_listing: &dyn Fn(&Path) -> Result<Option<Names>>,
    ) -> Result<Result<Vec<Use>, String>> {
        let working = Path::new(&self.working);
        let examiner =
            Examiner::since(comparer, working, &self.patterns, &|_| false).sparing_bulk();
        let (mut reader, mut standing) =
            (Reader::new(comparer, working, &self.patterns), Vec::new());
        for FirstListing { folder, kinds, names, read } in &self.first_listings {
            let (path, place) = (PathBuf::from(folder), portable::path_of(folder.as_ref()));
            let now =
                first_listing(&path)?.map_or_else(|| temporary_folders::list(&place, None), Ok)?;
            let is_new = |(name, kind): &(&OsString, &EntryKind)| {
                kinds.contains(kind)
                    && !names.contains(&digest(name))
                    && !comparer.may_differ(&place.join(name))
            };
            if let Some((name, _)) = now.iter().find(is_new) {
                return Ok(Err(format!(
                    "{} now has the entry {}",
                    place.display(),
                    name.display()
                )));
            }
            let left = now.keys().filter(|it| read.contains(&digest(it))).count();
            let vouched = reader.vouched_in(&place);
            let is_excused = |it: &&OsString| read.contains(&digest(it)) && !now.contains_key(*it);
            if left > 0
                && left + vouched.iter().filter(is_excused).count() < read.len()
                && !comparer.may_differ(&place)
            {
                return Ok(Err(format!("{} has lost an entry", place.display())));
            }
            standing.push(Use { path, version: Version::Listing(now).into_former() });
        }
        for mark in &self.marks {
            let finding = match reader.read(mark)? {
                Finding::Stands(uses) if uses.is_empty() => continue,
                Finding::Stands(uses) => examiner.examine(&uses[0])?,
                differs => differs,
            };
            match finding {
                Finding::Stands(uses) => standing.extend(uses),
                Finding::Differs(how) => return Ok(Err(how)),
            }
        }
        Ok(Ok(standing))
    }
}

impl FirstListing {
    /// That of a `former` use, if it is one, among the other `uses`.
    fn of(former: &Use, uses: &[Use]) -> Option<Self> {
        let Version::Listing(all) = former.version.as_found() else { return None };
        let kind_above =
            |it: &Use| all.get(it.path.strip_prefix(&former.path).ok()?.iter().next()?);
        let mut kinds = vec![EntryKind::File];
        for kind in uses.iter().filter(|it| it.version.is_read()).filter_map(kind_above) {
            kinds.extend((!kinds.contains(kind)).then_some(*kind));
        }
        let names = all.iter().filter(|it| kinds.contains(it.1)).map(|it| digest(it.0)).collect();
        let read =
            uses.iter().filter(|it| it.version.is_read() && it.path.parent() == Some(&former.path));
        let read = read
            .filter_map(|it| it.path.file_name())
            .filter(|it| all.get(*it) == Some(&EntryKind::File));
        let read = read.map(digest).collect();
        Some(Self { folder: former.path.clone().into(), kinds, names, read })
    }
}

impl<'a> Reader<'a> {
    fn new(comparer: &'a Comparer, working: &'a Path, patterns: &[String]) -> Self {
        let patterns = patterns.iter().flat_map(|it| Pattern::new(it)).collect();
        Self { comparer, working, patterns, folders: HashMap::new() }
    }

    /// The use that a `mark` stands for, if any, unless the digests already show a change.
    fn read(&mut self, Mark { path: parts, found }: &Mark) -> Result<Finding> {
        let mut path = PathBuf::new();
        for part in parts {
            let name = match part {
                Part::Name(name) => Some(name.clone()),
                Part::Digest(digest) => self.name_in(&path, *digest)?,
            };
            let Some(name) = name else {
                let is_excused = matches!(found, Found::Plain(Version::Absent))
                    || self.may_be_emptied(&path)
                    || !matches!(found, Found::Plain(it) if it.is_read())
                        && self.comparer.may_differ(&Path::new(".").join(&path));
                let folder = Use { path, version: Version::Folder };
                return Ok(match is_excused {
                    true => Finding::Stands(Vec::new()),
                    false => Finding::Differs(format!("{} has lost an entry", folder.name())),
                });
            };
            path.push(name);
        }
        let place = self.place_of(&path)?;
        let (version, was) = match found {
            Found::Plain(version) => {
                return Ok(Finding::Stands(vec![Use { path, version: version.clone() }]));
            }
            Found::Listing(was) => (Version::of_listing(&place)?, *was),
            Found::Link(was) => (Version::of_link(&place)?, *was),
        };
        if version == Version::Absent && self.may_be_emptied(&path) {
            return Ok(Finding::Stands(Vec::new()));
        }
        let used = Use { path, version };
        let stands = match &used.version {
            Version::Listing(names) => self.digests_of_listing(&used, names).contains(&was),
            Version::Link(target) => digest(target) == was,
            _ => false,
        };
        Ok(match (stands || self.comparer.may_differ(&place), used.version.aspect()) {
            (true, _) => Finding::Stands(vec![used]),
            (false, Aspect::Listing) => {
                Finding::Differs(format!("{} has other entries", used.name()))
            }
            (false, _) => Finding::Differs(format!(
                "{} is not the link or the folder that it was",
                used.name()
            )),
        })
    }

    fn name_in(&mut self, folder: &Path, wanted: u64) -> Result<Option<OsString>> {
        if !self.folders.contains_key(folder) {
            let names = match Version::of_listing(&self.place_of(folder)?)? {
                Version::Listing(names) => names.into_keys().collect(),
                _ => Vec::new(),
            };
            // The user may vouch for one that is gone.
            let vouched = self.vouched_in(folder).into_iter();
            let all = names.into_iter().chain(vouched).map(|it| (digest(&it), it));
            self.folders.insert(folder.to_owned(), all.collect());
        }
        Ok(self.folders[folder].get(&wanted).cloned())
    }

    /// Whether a path is in one of each host's own folders, which are emptied between launches.
    fn may_be_emptied(&self, path: &Path) -> bool {
        let path = self.working.join(path);
        self.comparer.place_of(&path) == Place::Local && !path.starts_with(self.working)
    }

    /// Where to look for a path. A full one may have moved with the working folder.
    fn place_of(&self, path: &Path) -> Result<PathBuf> {
        Ok(match path.strip_prefix(self.working) {
            Ok(within) if Version::of(path)? == Version::Absent => {
                self.comparer.working.join(within)
            }
            _ => self.comparer.working.join(portable::path_of(path)),
        })
    }

    /// The names in a `folder` for which the user has given `--assume-unchanged`.
    fn vouched_in(&self, folder: &Path) -> Vec<OsString> {
        let trust = &self.comparer.trust;
        let names = trust.assumed.iter().filter_map(|it| it.file_name());
        names.filter(|it| trust.assumes(&folder.join(it))).map(Into::into).collect()
    }

    /// Those that a listing may have had which now has these `names`, since any that the user vouches for may have come or gone.
    fn digests_of_listing(&self, listing: &Use, names: &Names) -> Vec<u64> {
        /// Each doubles the number of digests.
        const MOST_VOUCHED: usize = 12;
        let mut digests = vec![self.digest_of_listing(listing, names)];
        for name in self.vouched_in(&listing.path).into_iter().take(MOST_VOUCHED) {
            let kind = names.get(&name).copied().unwrap_or(EntryKind::File);
            let own = self.digest_of_listing(listing, &[(name, kind)].into());
            digests.extend(digests.clone().iter().map(|it| it ^ own));
        }
        digests
    }

    fn digest_of_listing(&self, listing: &Use, names: &Names) -> u64 {
        let real = fs::resolve(self.comparer.working.join(&listing.path)).ok();
        let has_output = real.as_deref() == self.comparer.output.parent();
        let counted = names.iter().filter(|(name, _)| {
            let path = listing.path.join(name);
            self.counts(listing, &path) && !(has_output && self.comparer.is_output(&path))
        });
        counted.fold(0, |all, (name, &kind)| all ^ digest(name).wrapping_mul(2 * kind as u64 + 1))
    }

    /// Whether the entry with this `path` could have made a difference to a `listing`.
    fn counts(&self, listing: &Use, path: &Path) -> bool {
        let as_in_bash = MatchOptions { require_literal_leading_dot: true, ..MatchOptions::new() };
        let name = Path::new(path.file_name().unwrap_or_default());
        let is_of_note = match self.working.join(&listing.path) == self.working {
            true if listing.is_full_listing() => !may_be_log(name),
            true => self.patterns.iter().any(|it| it.matches_path_with(name, as_in_bash)),
            false => true,
        };
        is_of_note
            && !Version::is_of_database_log(name)
            && self.comparer.place_of(path) != Place::Excused
    }
}

fn digest(name: &OsStr) -> u64 {
    xxh3_64(name.as_encoded_bytes())
}
