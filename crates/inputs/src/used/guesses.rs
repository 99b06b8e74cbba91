//! Checking saved work of version 0.1.0, which kept no table.
//!
//! That version searched a command's text for scripts, files and variables, and stored a checksum of each.
//! Those that have plain names are compared once more, at the first resume.

use std::{os::unix::ffi::OsStrExt, path::Path};

use anyhow::Result;
use logstep_api::{Environment, Setting, Trust, Version};
use logstep_io::fs;
use logstep_state::files::SCRATCH;
use xxhash_rust::xxh3::xxh3_64;

/// Describes each of the `guesses` that no longer holds.
pub fn changed<'a>(
    guesses: impl Iterator<Item = &'a Setting>,
    state: &Path,
    environment: &Environment,
    trust: &Trust,
) -> Result<Vec<String>> {
    let mut differences = Vec::new();
    for Setting { name, value, .. } in guesses {
        // It left out what had changed while the job ran, as a log does.
        let mark = format!("{SCRATCH}/varies-{:016x}", xxh3_64(name.as_bytes()));
        if fs::exists(state.join(mark)) {
            continue;
        }
        let file = name.strip_prefix("the script ").or_else(|| name.strip_prefix("the file "));
        let path = file.and_then(|it| it.rsplit_once(" of --")).map(|it| Path::new(it.0));
        let is_summed = value == "empty" || value.contains(" bytes with checksum ");
        if let Some(path) = path.filter(|it| is_summed && !it.to_string_lossy().starts_with('$')) {
            if !trust.assumes(path) && version_of(path)?.as_ref() != Some(value) {
                let path = path.display();
                differences.push(format!(
                    "{path} has changed (if the answer does not depend on that, give --assume-unchanged {path})"
                ));
            }
        } else if let Some(variable) = name.strip_prefix("the variable $")
            && let Some((variable, _)) = variable.split_once(' ')
            && let Some(now) = environment.get(variable)
            && value
                .strip_prefix("a value with checksum ")
                .is_some_and(|was| was != format!("{:016x}", xxh3_64(now.as_bytes())))
        {
            differences.push(super::variables::has_another_value(variable));
        }
    }
    Ok(differences)
}

fn version_of(path: &Path) -> Result<Option<String>> {
    Ok(match Version::of(path)?.stamp().map(|it| it.bytes) {
        // It summed no larger file.
        None | Some(0x1000_0001..) => None,
        Some(0) => Some("empty".to_owned()),
        Some(bytes) => {
            Some(format!("{bytes} bytes with checksum {:016x}", xxh3_64(&fs::read(path)?)))
        }
    })
}
