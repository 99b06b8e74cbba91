//! Makes sure that all of a job's work is done by one version of each script.
//!
//! The plan holds a version of each script that a command names. The engine compares those between
//! launches, and each attempt compares them with the files, before and after it runs. What else
//! they name is in [`bystanders`].

mod bystanders;
pub mod conventions;
mod environment;
pub mod mentions;
mod modules;
mod names;
mod search;
#[cfg(test)]
mod tests;
mod words;

use std::{
    env,
    ffi::OsStr,
    fs::File,
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Binding, Excuse, FileStamp, Setting};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use self::{bystanders::Bystander, environment::Origin};

/// How the names of settings start.
const SCRIPT: &str = "the script ";
const VARIABLE: &str = "the variable $";
const START_UP: &str = "$BASH_ENV";
/// The version of a file with nothing in it.
const EMPTY: &str = "empty";

/// The scripts of one command.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Scripts {
    scripts: Vec<Script>,
    bystanders: Vec<Bystander>,
}

/// A script as it was planned.
#[derive(Debug, Serialize, Deserialize)]
struct Script {
    path: PathBuf,
    origin: Origin,
    /// Saves reading it again. A missing `$BASH_ENV` has none.
    stamp: Option<FileStamp>,
    version: String,
    binding: Binding,
}

impl Scripts {
    /// Those of the command that was given to `option`. A file that `is_known` is compared elsewhere.
    pub fn of(option: &str, command: &str, is_known: &dyn Fn(&Path) -> bool) -> Result<Self> {
        let found = search::search(command)?;
        let mut all = Self::default();
        for (path, origin, binding) in found.scripts {
            all.scripts.push(Script::plan(path, origin, binding)?);
        }
        all.scripts.extend(search::unless_forbidden(Script::plan_start_up())?);
        for (name, path) in found.files.iter().filter(|(_, path)| !is_known(path)) {
            let kind = |error: &anyhow::Error| error.downcast_ref().map(io::Error::kind);
            match Bystander::file(&format!("{name} of {option}"), path) {
                // It may be another's, or one that the running job makes and deletes.
                Err(error)
                    if matches!(
                        kind(&error),
                        Some(ErrorKind::PermissionDenied | ErrorKind::NotFound)
                    ) => {}
                file => all.bystanders.push(file?),
            }
        }
        let programs = found.system_programs.iter().map(|name| format!("{name} of {option}"));
        all.bystanders.extend(programs.map(|name| Bystander::system_program(&name)));
        for variable in found.variables.difference(&mentions::variables(command)) {
            let name = format!("{VARIABLE}{variable} that {option} reads");
            all.bystanders.push(Bystander::variable(&name, variable.clone()));
        }
        all.bystanders.extend(Bystander::conventions(option));
        Ok(all)
    }

    pub fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.scripts.iter().filter(|it| it.stamp.is_some()).map(|script| script.path.clone())
    }

    /// A setting for each script and bystander of the command that was given to `option`.
    pub fn settings(&self, option: &str) -> impl Iterator<Item = Setting> {
        let scripts = self.scripts.iter().filter(|it| !it.is_no_start_up()).map(move |script| {
            let name = format!("{SCRIPT}{} of {option}", script.name());
            Setting { binding: script.binding, ..Setting::new(&name, &script.version) }
        });
        scripts.chain(self.bystanders.iter().map(|it| it.setting.clone()))
    }

    /// Whether a setting is one of those, or of the [`variables`].
    pub fn have_made(setting: &Setting) -> bool {
        setting.binding != Binding::Strict
            || [SCRIPT, VARIABLE].iter().any(|start| setting.name.starts_with(start))
    }

    /// Tells the engine of each bystander that is not as it was planned.
    pub fn look_at_bystanders(&self, cx: &logstep_api::Context) {
        self.bystanders.iter().for_each(|it| cx.await_storage(|| it.look(cx)));
    }

    /// Runs a command, and fails unless its scripts and their variables were the planned ones all along.
    pub fn guard(&self, cx: &logstep_api::Context, run: impl FnOnce() -> Result<()>) -> Result<()> {
        self.bystanders
            .iter()
            .try_for_each(|it| unless_excused(it.setting.binding, it.check(), cx).map(drop))?;
        let check = |script: &Script| cx.await_storage(|| script.check());
        let before = self.scripts.iter().map(|it| unless_excused(it.binding, check(it), cx));
        let before = before.collect::<Result<Vec<_>>>()?;
        let ran = run();
        // An edit explains a failure better than the command's own error does.
        for (script, before) in self.scripts.iter().zip(before) {
            let Some(before) = before else { continue };
            let has_stood_still = check(script).and_then(|after| {
                ensure!(after == before, "the script {} was written while it ran", script.name());
                Ok(())
            });
            unless_excused(script.binding, has_stood_still, cx)?;
        }
        ran
    }
}

/// Gives nothing for a failure that the user has excused, and adds the way out to any other that has one.
fn unless_excused<T>(
    binding: Binding,
    checked: Result<T>,
    cx: &logstep_api::Context,
) -> Result<Option<T>> {
    match (checked, binding.excuse()) {
        (Err(_), Some(excuse)) if cx.await_storage(|| excuse.is_given(cx.scratch_dir()))? => {
            Ok(None)
        }
        (Err(error), Some(excuse)) if !error.is::<io::Error>() => {
            bail!("{error:#} (if it may differ, {excuse})")
        }
        (checked, _) => checked.map(Some),
    }
}

impl Script {
    fn plan(path: PathBuf, origin: Origin, binding: Binding) -> Result<Self> {
        let stamp = Some(FileStamp::of(&path)?);
        let mut script = Self::empty(path, origin, binding);
        script.version = read(&script.path, |file| script.version_in(file))?;
        Ok(Self { stamp, ..script })
    }

    /// A missing one is planned too, since another host may have it.
    fn plan_start_up() -> Result<Self> {
        let (origin, binding) = (Origin::StartUp, Binding::Strict);
        match environment::start_up_path()? {
            Some(path) if search::is_file(&path)? => Self::plan(path, origin, binding),
            path => Ok(Self::empty(path.unwrap_or_default(), origin, binding)),
        }
    }

    fn empty(path: PathBuf, origin: Origin, binding: Binding) -> Self {
        let mut script = Self { path, origin, stamp: None, version: EMPTY.to_owned(), binding };
        // What the environment leads to is the site's as often as the user's, or may never be loaded.
        if !matches!(script.origin, Origin::Path) {
            script.binding = Binding::UnlessExcused(Excuse::of(&script.name()));
        }
        script
    }

    /// Whether it is a `$BASH_ENV` that is as good as none.
    fn is_no_start_up(&self) -> bool {
        matches!(self.origin, Origin::StartUp) && self.version == EMPTY
    }

    /// What it is called on every host and in every launch.
    fn name(&self) -> String {
        match &self.origin {
            Origin::Path => self.path.display().to_string(),
            Origin::Module { variable, within } => format!("${variable}/{}", within.display()),
            Origin::StartUp => START_UP.to_owned(),
        }
    }

    /// Fails if this host's copy has other content. Gives its stamp, which shows an edit that was
    /// undone.
    fn check(&self) -> Result<Option<FileStamp>> {
        let name = self.name();
        let path = match &self.origin {
            Origin::Path => self.path.clone(),
            Origin::Module { variable, within } => environment::module(variable, within)?
                .with_context(|| format!("cannot read the script {name}: this host has none"))?,
            Origin::StartUp => match environment::start_up()? {
                Some(path) => path,
                None if self.is_no_start_up() => return Ok(None),
                None => bail!("cannot read the script {name}: this host has none"),
            },
        };
        let (stamp, version) = read(&path, |file| {
            let stamp = FileStamp::from(&file.metadata()?);
            let is_same = path == self.path && self.stamp.is_some_and(|it| it.is_like(stamp));
            Ok((stamp, if is_same { self.version.clone() } else { self.version_in(file)? }))
        })?;
        let how = if path == self.path { "changed while the job ran" } else { "differs by host" };
        ensure!(
            version == self.version,
            "the script {name} {how}: it was {}, and is {version}",
            self.version
        );
        Ok(Some(stamp))
    }

    fn version_in(&self, mut file: File) -> io::Result<String> {
        let Origin::StartUp = self.origin else { return version_of(file) };
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        version_of(&environment::lasting_part(&text)[..])
    }
}

/// Opening a script anew makes a network file system drop what it has cached.
fn read<T>(path: &Path, read: impl FnOnce(File) -> io::Result<T>) -> Result<T> {
    let result = File::open(path).and_then(read);
    result.with_context(|| format!("cannot read the script {}", path.display()))
}

/// A setting for each variable of the environment that a command names. They are as much part of it
/// as its text, so hosts that have other values do not work together.
pub fn variables(option: &str, command: &str) -> impl Iterator<Item = Setting> {
    mentions::variables(command).into_iter().filter_map(move |name| {
        Some(Setting::new(
            &format!("{VARIABLE}{name} of {option} (if it may differ, write `$(printenv {name})`)"),
            value_of(&env::var_os(&name)?),
        ))
    })
}

/// A variable's value may be a secret, so it is not kept.
fn value_of(value: &OsStr) -> String {
    format!("a value with checksum {:016x}", xxh3_64(value.as_encoded_bytes()))
}

fn version_of(mut file: impl Read) -> io::Result<String> {
    let mut hash = Xxh3::new();
    let bytes = io::copy(&mut file, &mut hash)?;
    Ok(match bytes {
        0 => EMPTY.to_owned(),
        _ => format!("{bytes} bytes with checksum {:016x}", hash.digest()),
    })
}
