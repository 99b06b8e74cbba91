//! What a listing of `/tmp` and its like says.
//!
//! All programs of a host make names there, so two listings are seldom equal. A name counts if it fits the pattern
//! for which the folder was listed, and the user may have staged it or the attempt has used it. See
//! `journal/bugs/commands/used-names-in-tmp.md`.

use std::{
    collections::{BTreeMap, HashSet},
    ffi::{OsStr, OsString},
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use glob::Pattern;
use xxhash_rust::xxh3::xxh3_64;

/// How the names start that programs give their own temporary files, unless they have `tmp` in them.
#[rustfmt::skip]
const TEMPORARY: &[&str] = &[
    ".", "dask-", "joblib_", "logstep-shared-", "matplotlib-", "ompi.", "openmpi-", "pmix", "pymp-", "sh-thd",
    "torchinductor_",
];
/// The same for what only goes into the likes of `/tmp`.
#[rustfmt::skip]
const OF_SESSIONS: &[&str] = &[
    "hsperfdata_", "krb5cc_", "psm_", "sem.", "slurm", "ssh-", "systemd-", "tmux-", "vader_", "x509up_u", "__KMP_",
];

/// An answer spells out so many names.
const MOST_NAMED: usize = 8;

/// A listing of such a folder.
pub struct CommonFolder {
    path: PathBuf,
    /// Each with whether the user may have staged it.
    names: BTreeMap<OsString, bool>,
}

impl CommonFolder {
    /// The pattern of all that Python could import.
    pub const MODULES: &str = "*.py or */*.py";

    /// As it is now.
    pub fn list(folder: &Path) -> io::Result<Self> {
        let list = || -> io::Result<HashSet<_>> {
            fs::read_dir(folder)?.map(|it| Ok(it?.file_name())).collect()
        };
        // A note is there for longer than its name, so one that is missing from the later listing never was.
        let (names, later) = (list()?, list()?);
        let noted = HashSet::<_>::from_iter(
            later.iter().filter_map(|it| it.to_str()?.rsplit_once('-')).map(|it| it.0),
        );
        let may_be_staged = |name: &OsStr| {
            !Self::is_temporary(name)
                && !OF_SESSIONS.iter().any(|it| name.as_bytes().starts_with(it.as_bytes()))
                && !noted.contains(&*start_of_note(name))
                && fs::symlink_metadata(folder.join(name))
                    .is_ok_and(|it| it.uid() == logstep_io::fs::user())
        };
        let names = names.into_iter().map(|name| (name.clone(), may_be_staged(&name))).collect();
        Ok(Self { path: folder.into(), names })
    }

    /// That to [`Question::Names`](super::Question::Names).
    pub fn answer(&self, pattern: &str, is_used: &dyn Fn(&OsStr) -> bool) -> String {
        let counts = |&(name, &may_be_staged): &(&OsString, _)| {
            (may_be_staged || is_used(name)) && self.fits(name, pattern)
        };
        let names = Vec::from_iter(self.names.iter().filter(counts).map(|it| it.0));
        let (shown, rest) = names.split_at(names.len().min(MOST_NAMED));
        let more = match rest.len() {
            0 => String::new(),
            count => {
                format!(" and {count} more ({:016x})", xxh3_64(format!("{rest:?}").as_bytes()))
            }
        };
        format!("a folder in which {pattern} finds {shown:?}{more}")
    }

    /// Whether a `name` may fit a shell's `pattern`.
    pub fn fits(&self, name: &OsStr, pattern: &str) -> bool {
        if pattern != Self::MODULES {
            return Pattern::new(pattern).map_or(true, |it| it.matches(&name.to_string_lossy()));
        }
        let is_module = |name: &OsStr| {
            [".py", ".pyc", ".so"].iter().any(|it| name.as_bytes().ends_with(it.as_bytes()))
        };
        let within = || fs::read_dir(self.path.join(name)).into_iter().flatten().flatten();
        is_module(name) || within().any(|it| is_module(&it.file_name()))
    }

    /// Whether a name is such as programs give their own files in `$TMPDIR`.
    pub fn is_temporary(name: &OsStr) -> bool {
        let name = name.to_string_lossy();
        // `sort` and compilers add six letters.
        let stem = name.split('.').next().unwrap_or_default();
        let is_a_tools =
            ["sort", "cc"].iter().any(|it| stem.strip_prefix(it).is_some_and(|it| it.len() == 6));
        is_a_tools || name.contains("tmp") || TEMPORARY.iter().any(|it| name.starts_with(it))
    }

    /// The *note* beside a `path` there, which says that an attempt of some `job` has made that.
    pub fn note_of(path: &Path, job: &Path) -> PathBuf {
        let start = start_of_note(path.file_name().unwrap_or_default());
        path.with_file_name(format!("{start}-{:016x}", xxh3_64(job.as_os_str().as_bytes())))
    }
}

fn start_of_note(name: &OsStr) -> String {
    format!(".logstep-{:016x}", xxh3_64(name.as_bytes()))
}
