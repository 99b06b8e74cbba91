//! What a new file inherits from the old ones whose data it may hold, whatever they were called.
//!
//! Each file has a *holder*: one named group, or else everybody. A new file is closed to whoever was shut out of its
//! holder's old files of the same [`Kind`], or of any of them if none was of that kind. A group that is not known from the
//! old output may be any of those that have left it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    io, mem,
    path::{Path, PathBuf},
};

use logstep_api::{FILES, Job, Succession, parallel};
use logstep_io::access::Access;

use super::{access_of, entries_in};

/// What an old output has denied. All its paths are relative to an output.
#[derive(Default)]
pub struct Heritage {
    /// By the holders' old names. Everybody has none.
    holders: BTreeMap<Option<String>, Holdings>,
    /// Those of all groups that have no successor.
    departed: Barriers,
    places: Places,
    /// The names that each group of the new output may have had.
    names: BTreeMap<String, Vec<String>>,
    /// The new files then lie in none of the old folders, whatever their names.
    is_for_delivery: bool,
}

/// Each of the [places](Job::places_of_group) of some groups, with the group and its own number.
#[derive(Default)]
struct Places(BTreeMap<PathBuf, (String, usize)>);

/// Data may move among a holder's files of one kind.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// One of a group's places, and the last name of what lies in that.
    OfGroup(usize, Option<OsString>),
    /// The path without its numbers, since shards and parts are cut anew.
    Numbered(Vec<u8>),
    /// One that a task has named.
    Named(PathBuf),
}

#[derive(Default)]
struct Holdings {
    files: BTreeMap<Kind, Barriers>,
    all_files: Barriers,
    folders: BTreeMap<Kind, Barriers>,
}

/// Each different access of some files and of the folders above them. A folder's comes with its path, since it need not
/// be repeated in what still lies there.
#[derive(Default)]
struct Barriers(Vec<(Access, Option<PathBuf>)>);

impl Heritage {
    /// That of a whole `old` output. Without a `job`, no group has a name.
    pub fn of_output(old: &Path, job: Option<(&dyn Job, Succession)>) -> io::Result<Self> {
        let mut found = BTreeMap::new();
        survey(old, vec![PathBuf::new()], &mut found)?;
        Ok(Self::new(&found, job))
    }

    /// What the `old` output has for one `group`, under some `names`, for files that are to leave it. Folders that all groups
    /// share do not count, since a delivery is meant to be read where the output is not.
    pub fn of_group(old: &Path, job: &dyn Job, group: &str, names: &[&str]) -> io::Result<Self> {
        let places =
            Vec::from_iter(names.iter().flat_map(|it| job.places_of_group(it)).map(PathBuf::from));
        let mut found = BTreeMap::new();
        survey(old, places, &mut found)?;
        let succession = Succession {
            old: names.iter().map(|&it| it.to_owned()).collect(),
            new: vec![group.to_owned()],
            former_names: names.iter().map(|&it| [group, it].map(str::to_owned)).collect(),
        };
        Ok(Self { is_for_delivery: true, ..Self::new(&found, Some((job, succession))) })
    }

    fn new(found: &BTreeMap<PathBuf, Access>, job: Option<(&dyn Job, Succession)>) -> Self {
        let (mut heritage, mut old_places) = (Self::default(), Places::default());
        if let Some((job, Succession { old, new, former_names })) = job {
            (old_places, heritage.places) = (Places::of(job, &old), Places::of(job, &new));
            for [name, former] in new.into_iter().map(|it| [it.clone(), it]).chain(former_names) {
                heritage.names.entry(name).or_default().push(former);
            }
        }
        let succeeded = BTreeSet::from_iter(heritage.names.values().flatten());
        for (path, access) in found {
            let (group, kind) = old_places.classify(path);
            let holdings = heritage.holders.entry(group.cloned()).or_default();
            if access.is_folder() {
                if group.is_some() {
                    holdings.folders.entry(kind).or_default().add(access, Some(path));
                }
                continue;
            }
            let has_departed = group.is_some_and(|it| !succeeded.contains(it));
            let lists = [holdings.files.entry(kind).or_default(), &mut holdings.all_files];
            for list in lists.into_iter().chain(has_departed.then_some(&mut heritage.departed)) {
                list.add(access, None);
                let above = path.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty());
                above
                    .for_each(|it| found.get(it).into_iter().for_each(|of| list.add(of, Some(it))));
            }
        }
        heritage
    }

    /// What is left of the access that is otherwise `due` to a new file or folder.
    pub fn narrow(&self, path: &Path, due: Access) -> Access {
        let (group, kind) = self.places.classify(path);
        let names = match group {
            Some(group) => self.names[group].iter().cloned().map(Some).collect(),
            None => vec![None],
        };
        let holders = Vec::from_iter(names.iter().filter_map(|it| self.holders.get(it)));
        let lists = match (due.is_folder(), &holders[..]) {
            (true, _) => holders.iter().filter_map(|it| it.folders.get(&kind)).collect(),
            (false, []) => vec![&self.departed],
            (false, _) => {
                holders.iter().map(|it| it.files.get(&kind).unwrap_or(&it.all_files)).collect()
            }
        };
        let barriers = lists.into_iter().flat_map(|it| &it.0);
        let still_holds_it = |folder: &PathBuf| !self.is_for_delivery && path.starts_with(folder);
        let left = barriers.filter(|(_, folder)| !folder.as_ref().is_some_and(still_holds_it));
        left.fold(due, |due, (barrier, _)| due.narrowed_to(barrier))
    }
}

impl Places {
    fn of(job: &dyn Job, groups: &[String]) -> Self {
        let of_group = |group: &String| {
            let (group, places) = (group.clone(), job.places_of_group(group));
            places.into_iter().enumerate().map(move |(at, it)| (it.into(), (group.clone(), at)))
        };
        Self(groups.iter().flat_map(of_group).collect())
    }

    /// The holder and the kind of a file or a folder.
    fn classify(&self, path: &Path) -> (Option<&String>, Kind) {
        match path.ancestors().find_map(|it| self.0.get_key_value(it)) {
            Some((place, (group, number))) => {
                let name = path.file_name().filter(|_| path != place);
                (Some(group), Kind::OfGroup(*number, name.map(Into::into)))
            }
            None if path.starts_with(FILES) => (None, Kind::Named(path.to_owned())),
            None => {
                let bytes = path.as_os_str().as_encoded_bytes().iter().copied();
                (None, Kind::Numbered(bytes.filter(|it| !it.is_ascii_digit()).collect()))
            }
        }
    }
}

impl Barriers {
    fn add(&mut self, access: &Access, folder: Option<&Path>) {
        let Some((_, known)) = self.0.iter_mut().find(|it| it.0 == *access) else {
            return self.0.push((access.clone(), folder.map(Path::to_owned)));
        };
        *known = known.take().zip(folder).and_then(|(known, folder)| {
            let inner = if known.starts_with(folder) { known.clone() } else { folder.to_owned() };
            inner.starts_with(known).then_some(inner)
        });
    }
}

/// Adds the access of some `paths` in a `root`, and of all below them.
fn survey(
    root: &Path,
    mut paths: Vec<PathBuf>,
    found: &mut BTreeMap<PathBuf, Access>,
) -> io::Result<()> {
    let look = |path: &PathBuf| {
        let Some(access) = access_of(&root.join(path))? else { return Ok(None) };
        let entries = if access.is_folder() { entries_in(&root.join(path))? } else { Vec::new() };
        io::Result::Ok(Some((access, entries)))
    };
    while !paths.is_empty() {
        let level = mem::take(&mut paths);
        for (path, looked) in level.iter().zip(parallel::map(&level, look)) {
            let Some((access, entries)) = looked? else { continue };
            // A hidden file at the top is some other program's, such as Snakemake's.
            let is_foreign = |name: &OsString| {
                path.as_os_str().is_empty() && name.as_encoded_bytes().starts_with(b".")
            };
            let names = entries.iter().map(|it| it.file_name()).filter(|it| !is_foreign(it));
            paths.extend(names.map(|it| path.join(it)));
            found.insert(path.clone(), access);
        }
    }
    Ok(())
}
