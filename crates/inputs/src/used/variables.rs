//! Holding a launch's variables against those that the saved work began with.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use logstep_api::{Environment, Watching};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{ENVIRONMENT, Head, find_head, journal, work_folder, working_folder};

/// The environment that a launch goes on in.
pub struct Resumed {
    pub environment: Environment,
    /// Whether paths in it have followed a move of the job.
    pub has_moved: bool,
    /// The names of the variables that this process has otherwise.
    pub others: Vec<String>,
    /// Those that no command names, and in which the work's first hosts differed too. They are not among the `others`.
    pub of_hosts: Vec<String>,
}

impl Resumed {
    /// Gives nothing if the frozen one is gone. `own` is this process's.
    pub fn after(
        head: &Head,
        state: &Path,
        own: &Environment,
        watching: &Watching,
    ) -> Result<Option<Self>> {
        let Some(frozen) = super::load_environment(&head.environment_file(state))? else {
            return Ok(None);
        };
        if head.search_paths.is_none()
            && let Some(name) = own.names_once_unfrozen().find(|it| frozen.get(it).is_none())
        {
            bail!(
                "cannot tell which value of ${name} the work in {} has had, since version 0.2.0 did not \
                 keep it. If it is the same on every host and has not changed, give --host-var {name}. \
                 Otherwise start again with another --output and --state",
                state.display()
            );
        }
        let environment = frozen.following(own, head.working.as_ref(), &working_folder());
        let (mut others, mut of_hosts) = (Vec::new(), Vec::new());
        refresh(&work_folder(state, head.work));
        for name in environment.differences(own, &watching.variables) {
            let is_named = watching.variables.words.contains(&name);
            match !is_named && is_there(&sign_of(state, head, &name))? {
                true => of_hosts.push(name),
                false => others.push(name),
            }
        }
        Ok(Some(Self { has_moved: environment != frozen, environment, others, of_hosts }))
    }
}

/// If this `launch` has begun the work, notes the variables that this host has otherwise than its planner. Those come
/// from the hosts' profiles, so another value at a resume is no change of the user's.
pub fn note_hosts_variables(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<()> {
    let Some(Watching { environment: Some(own), variables, .. }) = spec.job.watching() else {
        return Ok(());
    };
    let Some(head) = find_head(&spec.state, launch)?.filter(|it| it.work == launch) else {
        return Ok(());
    };
    let frozen = super::load_environment(&head.environment_file(&spec.state))?;
    for name in frozen.iter().flat_map(|it| it.differences(&own, &variables)) {
        let sign = sign_of(&spec.state, &head, &name);
        if !is_there(&sign)? {
            journal::create(anchor, &sign, &[])?;
        }
    }
    Ok(())
}

/// The empty file that stands for such a variable.
fn sign_of(state: &Path, head: &Head, name: &str) -> PathBuf {
    let digest = xxh3_64(name.as_bytes());
    work_folder(state, head.work).join(format!("{ENVIRONMENT}.{digest:016x}.varies"))
}

fn is_there(sign: &Path) -> Result<bool> {
    patiently(|| fs::try_exists(sign)).with_context(|| fs::unreadable(sign))
}

/// Those of the named variables, as this process has them.
pub fn digests(watching: &Watching, seed: u64) -> Vec<(String, u64)> {
    let Some(environment) = &watching.environment else { return Vec::new() };
    let digest = |name: &String| {
        environment.get(name).map_or(0, |it| xxh3_64_with_seed(it.as_bytes(), seed))
    };
    let named =
        watching.variables.words.iter().filter(|it| !watching.variables.excused.contains(it));
    named.map(|name| (name.clone(), digest(name))).collect()
}

/// Describes the named variables in which this process differs from a finished launch.
pub fn changes_since(head: &Head, watching: &Watching) -> Vec<String> {
    let of_old_release = watching.environment.iter().filter(|_| head.search_paths.is_none());
    let unknown = Vec::from_iter(of_old_release.flat_map(Environment::names_once_unfrozen));
    let has_changed = |(name, digest): &(String, u64)| {
        !unknown.contains(name)
            && head.variables.iter().any(|was| was.0 == *name && was.1 != *digest)
    };
    let changed = digests(watching, head.work).into_iter().filter(has_changed);
    changed.map(|(name, _)| has_another_value(&name)).collect()
}

pub fn has_another_value(name: &str) -> String {
    match name.strip_prefix("BASH_FUNC_") {
        Some(function) => {
            format!("the exported function {} is another", function.trim_end_matches('%'))
        }
        None => format!(
            "the variable ${name} has another value (if it may differ, give --host-var {name})"
        ),
    }
}
