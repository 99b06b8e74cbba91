//! The variables that a job began with, which all its hosts and launches then use.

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

/// The variables that say where and when a process runs, and what it has been given there.
#[rustfmt::skip]
const HOSTS_OWN: &[&str] = &[
    "_", "PWD", "OLDPWD", "SHLVL", "HOST", "HOSTNAME", "TMPDIR", "TMP", "TEMP", "TEMPDIR",
    "TERM", "COLORTERM", "COLUMNS", "LINES", "DISPLAY", "WAYLAND_DISPLAY", "XAUTHORITY", "WINDOWID",
    "TMUX", "TMUX_PANE", "STY", "WINDOW", "GPG_TTY", "MOTD_SHOWN", "DBUS_SESSION_BUS_ADDRESS",
    "XDG_RUNTIME_DIR", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID",
    "KRB5CCNAME", "X509_USER_PROXY", "ENVIRONMENT", "JOB_ID", "JOB_NAME", "NSLOTS", "NCPUS",
    "CUDA_VISIBLE_DEVICES", "NVIDIA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES",
    "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK", "OMP_NUM_THREADS",
];
/// The same for whole families, by how their names start.
#[rustfmt::skip]
const HOSTS_OWN_FAMILIES: &[&str] = &[
    "LOGSTEP_", "SLURM_", "SLURMD_", "SRUN_", "PBS_", "LSB_", "SGE_", "OMPI_", "PRTE_", "PMI_", "PMIX_",
    "HYDRA_", "MPI_LOCAL", "MPIR_CVAR_", "I_MPI_", "FLUX_", "PALS_", "SLINGSHOT_", "SSH_", "XDG_SESSION_",
];

/// Whether a variable may differ between hosts and launches. `named` are those of `--host-var`.
pub fn is_host_variable(name: &OsStr, named: &[String]) -> bool {
    name.to_str().is_some_and(|name| {
        HOSTS_OWN.contains(&name)
            || HOSTS_OWN_FAMILIES.iter().any(|family| name.starts_with(family))
            || named.iter().any(|it| it == name)
    })
}

/// All variables but the [host's own](is_host_variable). Their values may be secrets, so it shows none.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Environment(BTreeMap<OsString, OsString>);

impl Environment {
    /// That of this process.
    pub fn of_this_process(host_variables: &[String]) -> Self {
        Self(env::vars_os().filter(|(name, _)| !is_host_variable(name, host_variables)).collect())
    }

    /// The value of a variable.
    pub fn get(&self, name: impl AsRef<OsStr>) -> Option<&OsStr> {
        self.0.get(name.as_ref()).map(OsString::as_os_str)
    }

    /// All variables for a command: these, and this process's for those that are the host's own.
    pub fn on_this_host(&self, host_variables: &[String]) -> BTreeMap<OsString, OsString> {
        let is_hosts = |(name, _): &(OsString, OsString)| is_host_variable(name, host_variables);
        let frozen = self.0.clone().into_iter().filter(|it| !is_hosts(it));
        frozen.chain(env::vars_os().filter(is_hosts)).collect()
    }

    /// The names of the variables in which another differs.
    pub fn differences(&self, other: &Self, host_variables: &[String]) -> Vec<String> {
        let names: BTreeSet<_> = self.0.keys().chain(other.0.keys()).collect();
        let differs = |name: &&OsString| {
            self.get(name) != other.get(name) && !is_host_variable(name, host_variables)
        };
        names.into_iter().filter(differs).map(|name| name.display().to_string()).collect()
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
