//! What a command has used on one sample, as it is kept beside the results, and whether that is still the same.
//!
//! What is unknown counts as changed, unless the user vouches for it by `--unwatched`.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    fs,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    time::SystemTime,
};

use anyhow::Result;
use logstep_api::{FileStamp, Place, Question, Receipt, Use, Version};
use serde::{Deserialize, Serialize};

use super::Task;

/// How the file starts. That of 4d26361e has no such mark, and has its paths and listings in full.
const MARK: &[u8] = b"uses 2\n";

/// A larger program or file is known by its size alone.
const MOST_SUMMED_BYTES: u64 = 1 << 30;

/// The system's programs that only start others. Their updates would have every command run again.
const STARTERS: [&str; 4] = ["bash", "sh", "dash", "env"];

#[derive(Serialize, Deserialize)]
pub struct Used {
    /// The user's own that it has found on `$PATH`.
    programs: Vec<PathBuf>,
    /// Unless it was not watched.
    footprint: Option<Vec<u8>>,
    /// The content of the system's programs that it has run, or else, if it was not watched, of the files that it names. Those
    /// may differ between hosts, so only `--overwrite` compares them.
    uncompared: BTreeMap<OsString, Content>,
}

/// A file's size and checksum.
type Content = (u64, Option<u64>);

impl Used {
    /// For a `script` that has `begun` at this time, with these `programs`, and has had these `uses`.
    pub fn of(
        (script, begun): (&str, SystemTime),
        programs: &[PathBuf],
        uses: Vec<Use>,
        task: &Task,
    ) -> Result<Self> {
        let shell = &task.commands.shell;
        let (files, footprint) = match shell.is_watched() {
            true => {
                (systems_programs(&uses, task), Some(footprint_of(uses, (script, programs), task)?))
            }
            false => (files_named_by(script), None),
        };
        let mut uncompared = BTreeMap::new();
        for path in files {
            // One that it has written is no input.
            let is_input = |it: &fs::Metadata| it.modified().is_ok_and(|date| date <= begun);
            if fs::metadata(&path).is_ok_and(|it| shell.is_watched() || is_input(&it)) {
                uncompared.extend(content_of(&path)?.map(|it| (path.into(), it)));
            }
        }
        Ok(Self { programs: programs.to_vec(), footprint, uncompared })
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_extend(self, MARK.to_vec())?)
    }

    /// Whether some `bytes` are as [`Self::encode`] gives them, and so fit to be published.
    pub fn is_current_form(bytes: &[u8]) -> bool {
        bytes.starts_with(MARK)
    }

    /// Reads either form, for the results of a `script`.
    pub fn decode(bytes: &[u8], script: &str, task: &Task) -> Result<Self> {
        let unknown = Self { programs: Vec::new(), footprint: None, uncompared: BTreeMap::new() };
        if let Some(bytes) = bytes.strip_prefix(MARK) {
            return Ok(postcard::from_bytes(bytes).unwrap_or(unknown));
        }
        let Ok((programs, uses)) = postcard::from_bytes::<(Vec<PathBuf>, Vec<Use>)>(bytes) else {
            return Ok(unknown);
        };
        // That release has left an empty list if it did not watch.
        let is_own = |path: &PathBuf| task.commands.place_of(path) != Place::Excused;
        if uses.is_empty() && files_named_by(script).iter().any(is_own) {
            return Ok(unknown);
        }
        let footprint = Some(footprint_of(uses, (script, &programs), task)?);
        Ok(Self { programs, footprint, ..unknown })
    }

    /// The uses as they are now, for a command that would find these `programs`, or else what has changed.
    pub fn now(&self, programs: &[PathBuf], task: &Task) -> Result<Result<Vec<Use>, String>> {
        let trust = task.cx.trust();
        for (path, content) in self.uncompared.iter().filter(|_| task.options.replaces.is_some()) {
            let path = Path::new(path);
            // Another host may have it.
            if !trust.assumes(path) && content_of(path)?.is_some_and(|now| now != *content) {
                return Ok(Err(format!("{} has other content", path.display())));
            }
        }
        if !task.commands.shell.is_watched() {
            return Ok(Ok(Vec::new()));
        }
        let Some(footprint) = &self.footprint else {
            return Ok(Err("it was made under --unwatched, so nobody knows what it used".into()));
        };
        let mut new = programs.iter().filter(|it| !self.programs.contains(it));
        if self.programs != programs && !new.any(|it| trust.assumes(it)) {
            return Ok(Err(format!("$PATH had {:?}, and now has {programs:?}", self.programs)));
        }
        task.cx.retrace(footprint)
    }
}

/// It has no other sample's name, even one that the command has read in a list. But the `script` and its `programs` are
/// published with it, so their names are not hidden: only a listing could find them again, and their folders may allow none.
fn footprint_of(
    uses: Vec<Use>,
    (script, programs): (&str, &[PathBuf]),
    task: &Task,
) -> Result<Vec<u8>> {
    let paths = words_of(script).map(Path::new).chain(programs.iter().map(PathBuf::as_path));
    let published = BTreeSet::from_iter(paths.flatten());
    let all = || task.study.samples.iter().map(|it| it.name.clone()).collect();
    let samples = task.commands.samples.get_or_init(all);
    let is_private = |name: &OsStr| {
        !published.contains(name)
            && runs_of_words(&name.to_string_lossy())
                .any(|it| it != task.sample.name && samples.contains(it))
    };
    task.cx.footprint(uses, &is_private)
}

/// Each stretch of a `name` that splits no word, such as `b-7` in `a_b-7.txt`.
fn runs_of_words(name: &str) -> impl Iterator<Item = &str> {
    let gaps = || name.match_indices(|it: char| !it.is_alphanumeric());
    let starts = gaps().map(|(at, gap)| at + gap.len()).chain([0]);
    starts.flat_map(move |start| {
        let ends = gaps().map(|(at, _)| at).chain([name.len()]);
        ends.filter(move |&end| end > start).map(move |end| &name[start..end])
    })
}

fn systems_programs(uses: &[Use], task: &Task) -> BTreeSet<PathBuf> {
    let is_tool = |Use { path, version }: &&Use| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        matches!(version.as_found(), Version::Answer(Question::MayRun, _))
            && ["/usr", "/bin", "/sbin"].iter().any(|it| path.starts_with(it))
            && task.commands.place_of(path) == Place::Excused
            && !(Version::is_of_library(path)
                || name.starts_with("ld-")
                || STARTERS.contains(&&*name))
    };
    uses.iter().filter(is_tool).map(|it| it.path.clone()).collect()
}

/// Those that a word of a `script` leads to, by itself or by `$PATH`.
fn files_named_by(script: &str) -> BTreeSet<PathBuf> {
    let folders = Vec::from_iter(env::var_os("PATH").iter().flat_map(env::split_paths));
    let file_of = |word: &str| {
        let on_path = folders.iter().filter(|_| !word.contains('/')).map(|it| it.join(word));
        // Most words are no paths at all, and any error says so.
        [word.into()]
            .into_iter()
            .chain(on_path)
            .find(|it| fs::metadata(it).is_ok_and(|it| it.is_file()))
    };
    words_of(script).filter(|it| !STARTERS.contains(it)).filter_map(file_of).collect()
}

/// Those that may be paths.
fn words_of(script: &str) -> impl Iterator<Item = &str> {
    script.split(|it: char| !it.is_alphanumeric() && !"_.+-/".contains(it))
}

/// That of a file, if there is one. A node reads each version once.
fn content_of(path: &Path) -> Result<Option<Content>> {
    static SUMS: Mutex<BTreeMap<(PathBuf, FileStamp), Option<u64>>> = Mutex::new(BTreeMap::new());
    let Some(stamp) = Version::of(path)?.stamp() else { return Ok(None) };
    let (key, sums) =
        ((path.to_owned(), stamp), || SUMS.lock().unwrap_or_else(PoisonError::into_inner));
    if stamp.bytes <= MOST_SUMMED_BYTES && !sums().contains_key(&key) {
        let sum = match Receipt::of_file(path) {
            // A program may be one that can be run, but not read.
            Err(error) if error.root_cause().downcast_ref().is_some_and(is_denial) => None,
            receipt => receipt?.sum.map(|it| it.crc),
        };
        sums().insert(key.clone(), sum);
    }
    Ok(Some((stamp.bytes, sums().get(&key).copied().flatten())))
}

fn is_denial(error: &std::io::Error) -> bool {
    error.kind() == std::io::ErrorKind::PermissionDenied
}
