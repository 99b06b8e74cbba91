//! What a process can ask about a file's mode and attributes, by a call that shows which answer it wants.
//!
//! Only that answer is compared, so a `chmod` that leaves it alone is no change.

use std::{
    ffi::OsString,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use rustix::{
    fs::{Access, access, getxattr, listxattr},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::FileStamp;

/// Linux allows no longer value of an extended attribute, nor list of their names.
const ATTRIBUTE_BYTES: usize = 64 << 10;

/// A question about a path that exists.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// As `test -r` asks.
    MayRead,
    /// As `test -w` asks.
    MayWrite,
    /// As `test -x` asks.
    MayRun,
    /// The value of one extended attribute.
    Attribute(OsString),
    /// The names of the extended attributes that users have set.
    AttributeNames,
    /// When a file was last written, as `make` asks.
    Date,
    /// As `ls -l` asks of a file.
    ModeAndOwner,
    /// Whether anything is there. That is all that counts of a look in a host's own folder.
    Presence,
    /// Which names fit this pattern in `/tmp` or its like. Only 4d26361e has stored this, as a former version.
    Names(String),
}

impl Question {
    /// The answer to [`Presence`](Self::Presence).
    pub fn presence(is_there: bool) -> String {
        if is_there { "present" } else { "absent" }.into()
    }

    /// That for an attribute, unless it is the system's. `ls` and `cp` ask for access lists and security
    /// labels, which a `chmod` or a restore changes.
    pub fn of_attribute(name: OsString) -> Option<Self> {
        let is_in = |namespace: &str| name.as_bytes().starts_with(namespace.as_bytes());
        (is_in("user.") || is_in("trusted.")).then_some(Self::Attribute(name))
    }

    /// Whether every `stat` answers it, wanted or not.
    pub fn is_of_stat(&self) -> bool {
        matches!(self, Self::Date | Self::ModeAndOwner)
    }

    /// The answer, in words that can follow "is".
    pub(super) fn ask(&self, path: &Path) -> io::Result<String> {
        let may = |right, word: &str| match access(path, right) {
            Ok(()) => Ok(word.to_owned()),
            Err(Errno::ACCESS | Errno::PERM | Errno::ROFS | Errno::TXTBSY) => {
                Ok(format!("not {word}"))
            }
            Err(error) => Err(error.into()),
        };
        match self {
            Self::MayRead => may(Access::READ_OK, "readable"),
            Self::MayWrite => may(Access::WRITE_OK, "writable"),
            Self::MayRun => may(Access::EXEC_OK, "executable"),
            Self::Attribute(name) => {
                let value = attribute_bytes(|buffer| getxattr(path, name, buffer))?;
                let name = name.display();
                Ok(match value.as_deref().map(xxh3_64) {
                    Some(sum) => format!("marked with a {name} of checksum {sum:016x}"),
                    None => format!("without the attribute {name}"),
                })
            }
            Self::Date => {
                let file = std::fs::metadata(path)?;
                // An archive keeps no fraction of a second.
                let date = humantime::format_rfc3339_seconds(FileStamp::from(&file).modified());
                Ok(if file.is_file() { format!("dated {date}") } else { "no file".into() })
            }
            Self::ModeAndOwner => Ok(match std::fs::metadata(path)? {
                it if it.is_file() => {
                    format!("of mode {:o} and owner {}:{}", it.mode() & 0o7777, it.uid(), it.gid())
                }
                _ => "no file".into(),
            }),
            Self::Presence => std::fs::exists(path).map(Self::presence),
            Self::Names(_) => Err(io::ErrorKind::Unsupported.into()),
            Self::AttributeNames => {
                let list = attribute_bytes(|buffer| listxattr(path, buffer))?.unwrap_or_default();
                let list = String::from_utf8_lossy(&list);
                let mut names =
                    Vec::from_iter(list.split('\0').filter(|it| it.starts_with("user.")));
                names.sort_unstable();
                Ok(format!("marked with the attributes {names:?}"))
            }
        }
    }
}

/// What a call for extended attributes gives, if there is anything that this user can get.
fn attribute_bytes(
    call: impl FnOnce(&mut [u8]) -> Result<usize, Errno>,
) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = vec![0; ATTRIBUTE_BYTES];
    match call(&mut buffer) {
        Ok(bytes) => Ok(Some(buffer[..bytes].to_vec())),
        Err(Errno::NODATA | Errno::NOTSUP | Errno::PERM) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
