//! Getting back into the working folder after its file system has been mounted again.
//!
//! A process holds the folder itself, and not its path. Once that is cut off, no relative path works.

use std::{env, fs, io, os::unix::fs::MetadataExt, sync::OnceLock};

/// Tells a child what [`noted`] gives, since it may be started in a folder that has no path any more.
pub const VARIABLE: &str = "LOGSTEP_WORKING_FOLDER";

static NOTED: OnceLock<Option<String>> = OnceLock::new();

/// The inode number and the path of the folder in which [`regain`] was first called.
pub fn noted() -> Option<&'static str> {
    NOTED.get()?.as_deref()
}

/// See [`regain_working_folder`](crate::process::regain_working_folder).
pub fn regain() -> io::Result<()> {
    let here = env::current_dir();
    NOTED.get_or_init(|| match &here {
        Ok(path) => Some(format!("{}:{}", fs::metadata(".").ok()?.ino(), path.to_str()?)),
        Err(_) => env::var(VARIABLE).ok(),
    });
    let (Err(lost), Some((inode, path))) = (here, noted().and_then(|it| it.split_once(':'))) else {
        return Ok(());
    };
    // The bare mount point would stay the working folder under the new mount.
    if fs::metadata(path)?.ino().to_string() == inode {
        env::set_current_dir(path)
    } else {
        Err(lost)
    }
}
