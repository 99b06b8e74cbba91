//! The variables that logins, schedulers, launchers and workflow managers set by themselves.

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    path::Path,
};

use super::VariableNames;

/// They say where a process runs and what it has been given there, and a command names them to learn just
/// that. A name that ends in `*` stands for a family.
#[rustfmt::skip]
const OF_THE_PLACE: &[&str] = &[
    "_", "PWD", "OLDPWD", "SHLVL", "HOSTNAME", "TMPDIR", "XDG_RUNTIME_DIR", "XAUTHORITY",
    "KRB5CCNAME", "X509_USER_PROXY", "SSH_*", "LOGSTEP_*",
    "CUDA_VISIBLE_DEVICES", "NVIDIA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES",
    "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK", "NSLOTS",
    "OMP_NUM_THREADS", "MKL_NUM_THREADS", "GOTO_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMEXPR_NUM_THREADS",
    "VECLIB_MAXIMUM_THREADS",
    "SLURM_*", "SLURMD_*", "SRUN_*", "OMPI_*", "PRTE_*", "PMIX_*", "MPI_LOCAL*", "MPIR_CVAR_*", "I_MPI_*",
    "PMI_RANK", "PMI_SIZE", "PBS_JOBID", "PBS_O_WORKDIR", "LSB_JOBID", "FLUX_JOB_ID", "FLUX_TASK_*",
    "PALS_RANKID", "PALS_LOCAL_RANKID", "NXF_TASK_WORKDIR",
];

/// Users give such names to variables of their own too.
#[rustfmt::skip]
const UNLESS_NAMED: &[&str] = &[
    "TMP", "TEMP", "TEMPDIR", "COLORTERM", "COLUMNS", "LINES", "DISPLAY", "WAYLAND_DISPLAY", "WINDOWID",
    "HOST", "TERM", "TMUX", "TMUX_PANE", "STY", "WINDOW", "GPG_TTY", "MOTD_SHOWN", "DBUS_SESSION_BUS_ADDRESS",
    "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "XDG_SESSION_*",
    "ENVIRONMENT", "JOB_ID", "JOB_NAME", "NCPUS", "SBATCH_*", "SALLOC_*", "SLURM_ARRAY_TASK_ID", "PBS_*",
    "LSB_*", "SGE_*", "PMI_*", "HYDRA_*", "FLUX_*", "PALS_*", "SLINGSHOT_*", "NXF_*", "SNAKEMAKE_*",
];

/// Whether one of `all` a process's variables may differ between hosts and launches.
pub fn is_hosts_own(name: &str, all: &BTreeMap<OsString, OsString>, names: &VariableNames) -> bool {
    let value = |name: &str| all.get(OsStr::new(name));
    let is_for_temporary_files = ["TMP", "TEMP", "TEMPDIR"].contains(&name);
    if names.excused.iter().any(|it| it == name)
        || is_for_temporary_files && value(name) == value("TMPDIR")
        || name == "HOST" && value(name).and_then(|it| it.to_str()).is_some_and(tells_which_host)
    {
        return true;
    }
    if closest_in(UNLESS_NAMED, name) <= closest_in(OF_THE_PLACE, name) {
        return is_listed(name);
    }
    // A script may name what the command does not, so an everyday word must also show who has set it.
    let is_set_by_others = match name {
        _ if is_for_temporary_files => value(name).is_some_and(|it| Path::new(it).is_absolute()),
        "HOST" => false,
        "WINDOW" => value("STY").is_some(),
        "LINES" | "COLUMNS" => value("LINES").and(value("COLUMNS")).is_some(),
        "JOB_ID" | "JOB_NAME" => value("NSLOTS").is_some(),
        "NCPUS" => value("PBS_JOBID").is_some(),
        "ENVIRONMENT" => value(name).is_some_and(|it| it == "BATCH"),
        _ => true,
    };
    is_set_by_others && !names.words.contains(name)
}

/// Whether a variable of this name is ever the host's own without the user's word.
pub fn is_listed(name: &str) -> bool {
    closest_in(OF_THE_PLACE, name).or(closest_in(UNLESS_NAMED, name)).is_some()
}

/// As it does under tcsh and zsh. Otherwise `$HOST` may be an organism, or a server.
fn tells_which_host(value: &str) -> bool {
    let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
    value.split('.').next() == machine.split('.').next()
}

/// The length of the longest entry that fits a name.
fn closest_in(list: &[&str], name: &str) -> Option<usize> {
    let fits =
        |it: &&&str| it.strip_suffix('*').map_or(**it == name, |start| name.starts_with(start));
    list.iter().filter(fits).map(|it| it.len()).max()
}

#[test]
fn the_closer_entry_decides_for_a_variable_that_the_command_names() {
    let may_differ = |name: &str| {
        VariableNames { excused: Vec::new(), words: [name.into()].into() }.may_differ(name)
    };
    assert_eq!(
        ["PBS_JOBID", "PMI_RANK", "FLUX_TASK_RANK", "SLURM_JOB_ID"].map(may_differ),
        [true; 4]
    );
    assert_eq!(["PBS_ARRAYID", "SLURM_ARRAY_TASK_ID", "WORD"].map(may_differ), [false; 3]);
}
