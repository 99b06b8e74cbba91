//! The variables that a job began with, which all its hosts and launches then use.

mod hosts_own;

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    fmt,
    io::ErrorKind,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use anyhow::{Context as _, Result, ensure};
use logstep_io::fs::{self, File};
use logstep_store::storage::{create_once, patiently, sync_dir};
use xxhash_rust::xxh3::xxh3_64;

use self::hosts_own::is_hosts_own;

/// All variables but those that are each host's own. Their values may be secrets, so it shows none.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Environment(BTreeMap<OsString, OsString>);

/// What decides which of a job's variables may differ between hosts and launches.
#[derive(Clone, Debug, Default)]
pub struct VariableNames {
    /// Those of `--host-var`.
    pub excused: Vec<String>,
    /// All words of the job's commands. A variable among them is as good as a part of the command, so a
    /// resume with another value is refused, where it would otherwise go on with the frozen one.
    pub words: BTreeSet<String>,
}

impl VariableNames {
    /// Whether a variable is each host's own, whatever its value.
    pub fn may_differ(&self, name: &str) -> bool {
        is_hosts_own(name, &[(name.into(), OsString::new())].into(), self)
    }
}

impl Environment {
    /// That of this process.
    pub fn of_this_process(names: &VariableNames) -> Self {
        Self::of(&env::vars_os().collect(), names)
    }

    /// That of a process with `all` these variables.
    pub fn of(all: &BTreeMap<OsString, OsString>, names: &VariableNames) -> Self {
        let mut shared = all.clone();
        shared.retain(|name, _| !name.to_str().is_some_and(|it| is_hosts_own(it, all, names)));
        Self(shared)
    }

    /// The value of a variable.
    pub fn get(&self, name: impl AsRef<OsStr>) -> Option<&OsStr> {
        self.0.get(name.as_ref()).map(OsString::as_os_str)
    }

    /// Those of its variables.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.0.keys().map(|name| name.display().to_string())
    }

    /// Those among them that version 0.2.0 took for each host's own, and so did not keep.
    pub fn names_once_unfrozen(&self) -> impl Iterator<Item = String> {
        self.names().filter(|name| hosts_own::is_listed(name))
    }

    /// All variables for a command: these, and this process's for those that are the host's own.
    pub fn on_this_host(&self, names: &VariableNames) -> BTreeMap<OsString, OsString> {
        let shared = Self::of_this_process(names);
        // The host that has frozen these may have taken its `$HOST` for its index.
        let hosts = env::vars_os().filter(|(name, _)| shared.get(name).is_none() || name == "HOST");
        hosts.chain(Self::of(&self.0, names).0).collect()
    }

    /// The names of the variables in which another differs.
    pub fn differences(&self, other: &Self, names: &VariableNames) -> Vec<String> {
        let own = Self::of(&self.0, names);
        let all: BTreeSet<_> = own.0.keys().chain(other.0.keys()).collect();
        let differing = all.into_iter().filter(|name| own.get(name) != other.get(name));
        differing.map(|name| name.display().to_string()).collect()
    }

    /// The same, with those of `other`'s values that differ only by a folder's move `from` one path `to` another.
    #[must_use]
    pub fn following(&self, other: &Self, from: &Path, to: &Path) -> Self {
        let moved = |value: &OsStr| Some(value.to_str()?.replace(from.to_str()?, to.to_str()?));
        let mut all = self.0.clone();
        for (name, value) in &mut all {
            if let Some(moved) = moved(value).filter(|it| other.get(name) == Some(it.as_ref())) {
                *value = moved.into();
            }
        }
        Self(all)
    }

    /// Makes it durable in a file that only its owner can read, unless there is such a file already. So
    /// of hosts that race, all [load](Self::load) the winner's.
    pub fn save(&self, path: &Path) -> Result<()> {
        let variables =
            self.0.iter().map(|(name, value)| [name.as_bytes(), b"\0", value.as_bytes(), b"\0"]);
        let text = Vec::from_iter(variables.flatten()).concat();
        let bytes = [&xxh3_64(&text).to_le_bytes()[..], &text].concat();
        let private = File::options().write(true).create_new(true).mode(0o600);
        let save = || {
            create_once(path, &bytes, |draft| private.open(draft))?;
            path.parent().map_or(Ok(()), sync_dir)
        };
        patiently(save).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads such a file, if it is there.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let bytes = match patiently(|| fs::read(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (sum, text) = bytes.split_at(bytes.len().min(8));
        ensure!(sum == xxh3_64(text).to_le_bytes(), "{} is damaged", path.display());
        let fields = Vec::from_iter(text.split(|&byte| byte == 0).map(OsStr::from_bytes));
        Ok(Some(Self(
            fields.as_chunks().0.iter().map(|&[name, value]| (name.into(), value.into())).collect(),
        )))
    }
}

impl fmt::Debug for Environment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}
