//! The files, installed programs and variables that a command's answer may or may not depend on.
//!
//! Nothing in a text tells a table from a log. But a table stands still while the job runs, and each
//! attempt looks whether it has. What has, and differs at a resume, keeps the job from resuming.
//! A variable cannot change as a job runs, but may differ by host, and then that host does no work.

use std::{
    collections::BTreeMap,
    env,
    fs::File,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, FileStamp, Setting};
use serde::{Deserialize, Serialize};

use super::{conventions, value_of, version_of};
use crate::{look, survey::unreadable};

/// A larger file is known by its size and its date. Hardly any
/// program is, whose date may differ from host to host.
const READ_BYTES: u64 = 256 << 20;

/// One of them, as it was planned.
#[derive(Debug, Serialize, Deserialize)]
pub struct Bystander {
    pub setting: Setting,
    kind: Kind,
}

#[derive(Debug, Serialize, Deserialize)]
enum Kind {
    File(PathBuf, FileStamp),
    Variable(String),
    Convention,
    SystemProgram,
}

impl Bystander {
    /// The file at `path`, which the user knows as `name`.
    pub fn file(name: &str, path: &Path) -> Result<Self> {
        let stamp = FileStamp::of(path)?;
        let version = match stamp.bytes {
            ..=READ_BYTES => {
                File::open(path).and_then(version_of).with_context(|| unreadable(path))?
            }
            _ => stamp.to_string(),
        };
        let kind = Kind::File(path.to_owned(), stamp);
        Ok(Self { setting: Setting::while_still(name, version), kind })
    }

    /// A program that each host has a version of. Only another of its name is a change.
    pub fn system_program(name: &str) -> Self {
        Self { setting: Setting::while_still(name, "the system's"), kind: Kind::SystemProgram }
    }

    /// The environment's `variable`, which the user knows as `name`.
    pub fn variable(name: &str, variable: String) -> Self {
        Self {
            setting: Setting::while_still(name, state_of(&variable)),
            kind: Kind::Variable(variable),
        }
    }

    /// The [`conventions`] of the command that was given to `option`. All commands share their excuses.
    pub fn conventions(option: &str) -> impl Iterator<Item = Self> {
        conventions::all().map(move |(name, value)| Self {
            setting: Setting {
                name: format!("{name} for {option}"),
                ..Setting::while_still(&name, value)
            },
            kind: Kind::Convention,
        })
    }

    /// Fails if it is a variable, and this host has another value than the one that planned.
    pub fn check(&self) -> Result<()> {
        let Setting { name, value, .. } = &self.setting;
        let differs = matches!(&self.kind, Kind::Variable(it) if state_of(it) != *value);
        ensure!(!differs, "{name} differs by host");
        Ok(())
    }

    /// Tells the engine if it is a file that is not as it was planned. A look that fails tells nothing.
    pub fn look(&self, cx: &Context) {
        if let Kind::File(path, planned) = &self.kind
            && let Ok(Some(found)) = look::metadata(path)
            && let found = FileStamp::from(&found)
            && !found.is_like(*planned)
            && (found.bytes != planned.bytes
                || found.bytes > READ_BYTES
                || has_been_edited(path, found, &self.setting.value))
        {
            cx.note_varying(&self.setting);
        }
    }
}

/// Whether a file with a new date has had another version than the `planned` one. It may only have been
/// touched, or be this host's own copy. It is read once for each date, until it has.
fn has_been_edited(path: &Path, stamp: FileStamp, planned: &str) -> bool {
    static READ: Mutex<BTreeMap<PathBuf, (FileStamp, String)>> = Mutex::new(BTreeMap::new());
    let read = || READ.lock().unwrap_or_else(PoisonError::into_inner);
    let known = read().get(path).cloned();
    let version = match known {
        Some((then, version)) if then == stamp || version != planned => version,
        _ => match File::open(path).and_then(version_of) {
            Ok(version) => version,
            Err(_) => return false,
        },
    };
    let is_edited = version != planned;
    read().insert(path.to_owned(), (stamp, version));
    is_edited
}

fn state_of(variable: &str) -> String {
    env::var_os(variable).map_or("not set".to_owned(), |value| value_of(&value))
}
