//! The scripts that the environment leads to. Each host and each launch may have a copy of its own,
//! so they are known by the variable, and not by their path.

use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{
    mentions,
    search::{is_file, is_of_package, leads_to_system, unless_forbidden},
    words::Commands,
};
use crate::{look, survey::unreadable};

/// How a host finds a script.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Origin {
    /// By the path that was planned.
    Path,
    /// In the first of the variable's folders that has it.
    Module { variable: String, within: PathBuf },
    /// As the file `$BASH_ENV`. To have none is to have an empty one, as it is for bash.
    StartUp,
}

/// The folders that a variable lists, other than the system's and those for installed packages.
pub fn folders(variable: &str) -> Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for folder in env::var_os(variable).iter().flat_map(env::split_paths) {
        if !is_of_package(&folder) && !leads_to_system(&folder)? {
            folders.push(folder);
        }
    }
    Ok(folders)
}

/// Where this host has a module.
pub fn module(variable: &str, within: &Path) -> Result<Option<PathBuf>> {
    for folder in env::var_os(variable).iter().flat_map(env::split_paths) {
        let path = folder.join(within);
        if is_file(&path)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// The files and folders that an installer, such as `pip --target`, has put into a folder.
pub fn installed_in(folder: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut installed = BTreeSet::new();
    for entry in unless_forbidden(look::entries(folder))?.unwrap_or_default() {
        let record = entry.join("RECORD");
        if entry.extension().is_some_and(|it| it == "dist-info") && is_file(&record)? {
            let text = fs::read(&record).with_context(|| unreadable(&record));
            let text = unless_forbidden(text)?.unwrap_or_default();
            let text = String::from_utf8_lossy(&text);
            let names = text.lines().filter_map(|line| line.split(['/', ',']).next());
            installed.extend(names.map(|name| folder.join(name)));
        }
    }
    Ok(installed)
}

/// The file that bash reads before each command, unless it is the system's.
pub fn start_up() -> Result<Option<PathBuf>> {
    let Some(path) = start_up_path()? else { return Ok(None) };
    Ok(is_file(&path)?.then_some(path))
}

/// Where bash looks for that file, which may be missing.
pub fn start_up_path() -> Result<Option<PathBuf>> {
    let Some(given) = env::var("BASH_ENV").ok().filter(|it| !it.is_empty()) else {
        return Ok(None);
    };
    let given = given.strip_prefix("~/").map_or(given.clone(), |rest| format!("$HOME/{rest}"));
    let words = Commands::of(&format!(": \"{given}\"")).words.concat();
    let Some(path) = words.last().map(PathBuf::from) else { return Ok(None) };
    Ok((!leads_to_system(&path)?).then_some(path))
}

/// The text of that file, without the lines that only set a variable that is bound to differ.
pub fn lasting_part(text: &[u8]) -> Vec<u8> {
    let is_passing = |line: &[u8]| {
        let line = String::from_utf8_lossy(line);
        let Commands { words, assigned, written } = Commands::of(&line);
        let only_declares = |word: &String| ["export", "declare", "-x"].contains(&word.as_str());
        let name = line.split('=').next().and_then(|start| start.split_whitespace().last());
        assigned.len() == 1
            && written.is_empty()
            && words.iter().flatten().all(only_declares)
            && name.is_some_and(|name| mentions::is_passing(name) && !name.ends_with("PATH"))
    };
    let lines = text.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| !is_passing(line)).flatten().copied().collect()
}
