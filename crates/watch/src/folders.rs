//! Which paths are the same for all hosts, and which are each host's own.

use std::{
    collections::HashSet,
    env,
    ffi::OsStr,
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use logstep_api::{Place, temporary_folders::COMMON};
use logstep_io::fs::TempFolder;

/// The system's programs, settings and state.
#[rustfmt::skip]
const SYSTEM: &[&str] = &[
    "/dev", "/run", "/etc", "/usr", "/lib", "/lib32", "/lib64", "/bin", "/sbin",
    "/var/cache", "/var/db", "/var/lib/dbus", "/var/lib/sss", "/var/lock", "/var/log", "/var/run",
    "/var/spool", "/var/yp",
];
/// What of that any program may write in.
const SYSTEM_FOR_ALL: &[&str] = &["/proc", "/sys", "/run/user", "/var/cache/fontconfig"];
/// Where users keep their own files on one host.
const LOCAL: &[&str] = &["/tmp", "/var", "/dev/shm", "/usr/local"];

/// The variables that name a user's credentials, which are renewed as a job runs.
const CREDENTIALS: &[&str] = &["KRB5CCNAME", "X509_USER_PROXY", "XAUTHORITY"];

/// How the paths end of caches that programs fill by themselves, and check before use.
const CACHES: &[&str] = &[
    ".cache/fontconfig",
    ".cache/hts-ref",
    ".cache/matplotlib",
    ".cache/numba",
    ".nv/ComputeCache",
    ".parallel/tmp",
];
/// The same for the folders that they make on the way. What else those hold is compared.
const FOLDERS_OF_CACHES: &[&str] = &[".cache", ".config", ".config/matplotlib", ".nv", ".parallel"];

/// How the names start of Python's cache, of credentials in their usual places, and of Java's counters.
const HOUSEKEEPING: &[&str] = &["__pycache__", "krb5cc_", "x509up_u", "hsperfdata_"];

/// The same for the files that [a script](Folders::for_script) keeps in `$TMPDIR`, unless they have `tmp` in them.
#[rustfmt::skip]
const TEMPORARY: &[&str] = &[
    ".", "dask-", "joblib_", "logstep-shared-", "matplotlib-", "ompi.", "openmpi-", "pmix", "pymp-", "sh-thd",
    "torchinductor_",
];

/// Sorts paths by the innermost of some folders that holds them. A host path covers all of the user's below it.
#[derive(Clone, Debug)]
pub struct Folders {
    working: PathBuf,
    /// Of two with one path, the later counts.
    known: Vec<(PathBuf, Kind)>,
    skipped: Option<PathBuf>,
    /// `$TMPDIR`, if that [holds the project](Self::for_script).
    scratch: Vec<PathBuf>,
    inputs: Arc<HashSet<PathBuf>>,
    pub(crate) has_patterns: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Shared,
    /// See [`Place::Local`]. A link in it may lead to something shared.
    Local,
    /// Only what its links lead to counts.
    Links,
    /// It is not compared, and tasks may change it.
    Ignored,
    /// The same on the user's word, so a change may matter.
    HostPath,
    /// It is not compared, and tasks may change it only if it lies in a host path.
    System,
    /// It is not compared, and may not be changed.
    Sealed,
}

impl Folders {
    /// All is shared but the system's folders, those for temporary files, and `host_paths`. The working
    /// folder is shared even if it lies in one of those.
    pub fn new(host_paths: &[PathBuf]) -> io::Result<Self> {
        let mut folders = Self {
            working: env::current_dir()?,
            known: Vec::new(),
            skipped: None,
            scratch: Vec::new(),
            inputs: Arc::default(),
            has_patterns: false,
        };
        for (list, kind) in
            [(SYSTEM, Kind::System), (SYSTEM_FOR_ALL, Kind::Ignored), (LOCAL, Kind::Local)]
        {
            folders.known.extend(list.iter().map(|folder| (folder.into(), kind)));
        }
        folders.add_caches();
        if let Some(folder) = env::var_os("TMPDIR").filter(|it| !it.is_empty()) {
            folders.add(folder.as_ref(), Kind::Local);
        }
        for value in CREDENTIALS.iter().flat_map(env::var) {
            // Kerberos puts a type in front, as in `FILE:/home/me/ticket`.
            let path = value.find('/').map(|start| &value[start..]);
            path.into_iter().for_each(|path| folders.add(path.as_ref(), Kind::Ignored));
        }
        folders.known.push((folders.working.clone(), Kind::Shared));
        folders.add_host_paths(host_paths);
        Ok(folders)
    }

    pub(crate) fn add_host_paths(&mut self, paths: &[PathBuf]) {
        paths.iter().for_each(|path| self.add(path, Kind::HostPath));
    }

    /// Those that the user has moved from their usual places.
    fn add_caches(&mut self) {
        let given = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
        let names = CACHES.iter().filter_map(|it| it.strip_prefix(".cache/"));
        let moved = names.filter_map(|name| Some(given("XDG_CACHE_HOME")?.join(name)));
        moved.chain(given("NUMBA_CACHE_DIR")).for_each(|it| self.add(&it, Kind::Ignored));
    }

    /// The same, with a folder that is shared wherever it lies, unless it is the host's own by name.
    #[must_use]
    pub fn sharing(mut self, folder: &Path) -> Self {
        self.add_unless_known(folder, Kind::Shared);
        self
    }

    /// The same, with the folder that Slurm gives an allocation on each host. A working folder there is still shared.
    #[must_use]
    pub fn with_allocations_folder(mut self) -> Self {
        if let Some(folder) = env::var_os("SLURM_TMPDIR").filter(|it| !it.is_empty()) {
            self.add_unless_known(folder.as_ref(), Kind::Local);
        }
        self
    }

    /// The same for a script, which compares nothing of a host's own. On a host without a disk, `$TMPDIR` may
    /// be the user's folder on shared storage. So if it holds the `project`, all but its temporary files is shared.
    #[must_use]
    pub fn for_script(mut self, project: &Path) -> Self {
        let Some(folder) = env::var_os("TMPDIR").map(|it| self.working.join(it)) else {
            return self;
        };
        let Ok(real) = fs::canonicalize(&folder) else { return self };
        let holds_it = project.starts_with(&real) || project.starts_with(&folder);
        if holds_it
            && self.kind_of(&real) == Kind::Local
            && !LOCAL.iter().any(|it| real == Path::new(it))
        {
            self.add(&folder, Kind::Shared);
            self.scratch = vec![folder, real];
        }
        self
    }

    /// The same, without a folder that tasks have no business to change, as the system's.
    #[must_use]
    pub fn with_system(mut self, folder: &Path) -> Self {
        self.add(folder, Kind::System);
        self
    }

    /// The same, without a file, or a folder and all below it. Tasks may change that.
    #[must_use]
    pub fn ignoring(mut self, path: &Path) -> Self {
        self.add(path, Kind::Ignored);
        self
    }

    /// The same, without a folder in which even root may change nothing.
    #[must_use]
    pub fn sealing(mut self, folder: &Path) -> Self {
        self.add(folder, Kind::Sealed);
        self
    }

    /// The same, with a folder of the host's own whose links count as what they lead to.
    #[must_use]
    pub fn with_links_in(mut self, folder: &Path) -> Self {
        self.add(folder, Kind::Links);
        self
    }

    /// The same, without the uses of one file by this very name. Its folder's listing still has it.
    #[must_use]
    pub fn skipping(self, file: Option<&Path>) -> Self {
        Self { skipped: file.map(|file| self.working.join(file)), ..self }
    }

    /// The same, with the files that tasks name. Together they get as many bytes summed as one other.
    #[must_use]
    pub fn with_inputs(self, files: &[PathBuf]) -> Self {
        Self { inputs: Arc::new(files.iter().map(|it| self.working.join(it)).collect()), ..self }
    }

    /// The same, for a job that knows all the [patterns](logstep_api::Watching::patterns) for which its shell lists the
    /// working folder, if there `are_any`.
    #[must_use]
    pub fn with_patterns(self, are_any: bool) -> Self {
        Self { has_patterns: are_any, ..self }
    }

    /// How many inputs there are, if this absolute path is one of them.
    pub(crate) fn inputs_like(&self, path: &Path) -> Option<u64> {
        self.inputs.contains(path).then_some(self.inputs.len() as u64)
    }

    /// Whether a path is the same for all hosts. It goes by the name alone.
    pub fn shares(&self, path: &Path) -> bool {
        self.kind_of(&self.working.join(path)) == Kind::Shared
    }

    /// Whether the fence lets any task change a real path.
    pub fn lets_tasks_change(&self, real: &Path) -> bool {
        matches!(self.kind_of(real), Kind::HostPath | Kind::Ignored)
    }

    /// How much of a path is compared. It goes by the name alone.
    pub fn place_of(&self, path: &Path) -> Place {
        match self.kind_of(&self.working.join(path)) {
            Kind::Shared => Place::Shared,
            Kind::Local => Place::Local,
            _ => Place::Excused,
        }
    }

    /// The name directly in the likes of `/tmp` that an absolute path starts with, if that is the host's own.
    pub(crate) fn name_in_common_folder<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let is_common = |folder: &Path| COMMON.iter().any(|it| folder == Path::new(it));
        let name = path.ancestors().find(|it| it.parent().is_some_and(is_common))?;
        (self.kind_of(path) == Kind::Local).then_some(name)
    }

    /// How records and messages name a real path.
    pub(crate) fn name_of<'a>(&self, real: &'a Path) -> &'a Path {
        real.strip_prefix(&self.working).unwrap_or(real)
    }

    pub(crate) fn skips(&self, path: &Path) -> bool {
        self.skipped.as_deref() == Some(path)
    }

    fn add(&mut self, path: &Path, kind: Kind) {
        let path = self.working.join(path);
        self.known.push((without_dots(&path), kind));
        self.known.push((with_real_folder(&path), kind));
        self.known.extend(fs::canonicalize(&path).map(|real| (real, kind)));
    }

    fn add_unless_known(&mut self, path: &Path, kind: Kind) {
        let before = self.known.len();
        self.add(path, kind);
        let added = self.known.len() - before;
        self.known.rotate_right(added);
    }

    pub(crate) fn working(&self) -> &Path {
        &self.working
    }

    /// That of an absolute path.
    pub(crate) fn kind_of(&self, path: &Path) -> Kind {
        let path = without_dots(path);
        if is_housekeeping(&path) || is_folder_of_caches(&path) {
            return Kind::Ignored;
        }
        if path.iter().any(TempFolder::may_have_name) {
            return Kind::Links;
        }
        let mut holders = self.known.iter().filter(|(folder, _)| path.starts_with(folder));
        match holders.clone().max_by_key(|(folder, _)| folder.as_os_str().len()) {
            Some((_, Kind::Shared | Kind::Local | Kind::System))
                if holders.any(|it| it.1 == Kind::HostPath) =>
            {
                Kind::HostPath
            }
            Some((folder, Kind::Shared))
                if self.scratch.contains(folder) && is_temporary(&path, folder) =>
            {
                Kind::Local
            }
            holder => holder.map_or(Kind::Shared, |it| it.1),
        }
    }
}

/// Whether its first name within a `folder` is such as programs give their own files in `$TMPDIR`.
fn is_temporary(path: &Path, folder: &Path) -> bool {
    let name = path.iter().nth(folder.iter().count()).unwrap_or_default().to_string_lossy();
    // `sort` and compilers add six letters.
    let stem = name.split('.').next().unwrap_or_default();
    let is_a_tools =
        ["sort", "cc"].iter().any(|it| stem.strip_prefix(it).is_some_and(|it| it.len() == 6));
    is_a_tools || name.contains("tmp") || TEMPORARY.iter().any(|it| name.starts_with(it))
}

/// Whether a file is one that whoever comes first makes, that others make again with other bytes, and that holds
/// nothing of an answer. The caches among them are checked against their sources, and the watcher sees that.
fn is_housekeeping(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_numbas = name.contains(".py3") && (name.ends_with(".nbi") || name.ends_with(".nbc"));
    let is_matplotlibs = name.starts_with("fontlist-v") && name.contains(".json");
    let is_listed = |name: &OsStr| {
        HOUSEKEEPING.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()))
    };
    let is_cache = |folder: &Path| CACHES.iter().any(|it| folder.ends_with(it));
    let is_hidden = |name: &OsStr| name.as_encoded_bytes().starts_with(b".");
    is_numbas
        || is_matplotlibs
        || path.iter().any(is_listed)
        || path.iter().any(is_hidden) && path.ancestors().any(is_cache)
        || name.strip_suffix("-shm").is_some_and(|it| is_database(&path.with_file_name(it)))
}

/// Whether a path is one of the [`FOLDERS_OF_CACHES`], or may become one.
pub(crate) fn is_folder_of_caches(path: &Path) -> bool {
    FOLDERS_OF_CACHES.iter().any(|it| path.ends_with(it))
        && !fs::metadata(path).is_ok_and(|it| it.is_file())
}

/// Whether a file is known to be SQLite's.
pub fn is_database(path: &Path) -> bool {
    let mut start = [0; 16];
    let file = fs::File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path);
    file.and_then(|it| it.read_exact_at(&mut start, 0)).is_ok() && start == *b"SQLite format 3\0"
}

/// An absolute path with the links in its folders followed, if they exist.
pub(crate) fn with_real_folder(path: &Path) -> PathBuf {
    let real = || Some(fs::canonicalize(path.parent()?).ok()?.join(path.file_name()?));
    real().unwrap_or_else(|| without_dots(path))
}

/// What an absolute path would be if there were no links.
fn without_dots(path: &Path) -> PathBuf {
    let mut plain = PathBuf::with_capacity(path.as_os_str().len());
    for component in path.components() {
        match component {
            Component::ParentDir => drop(plain.pop()),
            component => plain.push(component),
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_folder_decides() {
        let folders = Folders::new(&["/data/cache".into()]).unwrap();
        let folders = folders.sharing("/var/project".as_ref()).sharing("/tmp".as_ref());
        for (path, kind) in [
            ("/data/table", Kind::Shared),
            ("/data/cache/a", Kind::HostPath),
            ("/data/cached", Kind::Shared),
            ("/data/cache/../table", Kind::Shared),
            ("/data/__pycache__/m.pyc", Kind::Ignored),
            ("/data/igh-shm", Kind::Shared),
            ("/data/model.nbc", Kind::Shared),
            ("/data/m.f-2.py311.1.nbc", Kind::Ignored),
            ("/tmp/krb5cc_1000", Kind::Ignored),
            ("/usr/local/bin/tool", Kind::Local),
            ("/usr/bin/sort", Kind::System),
            ("/var/project/m.sh", Kind::Shared),
            ("/tmp/sort123", Kind::Local),
            ("/dev/shm/a", Kind::Local),
        ] {
            assert_eq!(folders.kind_of(path.as_ref()), kind, "{path}");
        }
    }
}
