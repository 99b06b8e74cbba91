//! The folder in which an index is made, beside its reference.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use logstep_io::{fs::create_private_dir, process::random_bytes};

/// It is private, since its files have known names, at which nobody else may put a link.
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn make_in(folder: &Path) -> io::Result<Self> {
        let path =
            folder.join(format!(".logstep-index-{:016x}", u64::from_le_bytes(random_bytes()?)));
        match create_private_dir(&path) {
            // Nobody else knows the name, but NFS may repeat the call.
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => Ok(Self(path)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}
