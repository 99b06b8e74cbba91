//! The caches of FUSE clients, such as GlusterFS's, which do not ask their server as a file is opened.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    thread,
    time::Duration,
};

use logstep_io::fs::if_present;
use rustix::fs::{Advice, fadvise};

/// By default, the kernel and the client's own process each remember for a second.
const CACHE_TIME: Duration = Duration::from_secs(3);

pub fn writable_mounts() -> io::Result<Vec<PathBuf>> {
    let place = |line: &str| match Vec::from_iter(line.split(' '))[..] {
        [_, place, kind, options, ..] if kind.starts_with("fuse") && options.starts_with("rw") => {
            Some(PathBuf::from(place.replace(r"\040", " ")))
        }
        _ => None,
    };
    Ok(String::from_utf8_lossy(&fs::read("/proc/self/mounts")?).lines().filter_map(place).collect())
}

/// The kernel keeps pages for good if it takes a file's new date for its own doing. So it is told to drop
/// those of the files that `several` hosts have written.
pub fn outlast_caches<'a>(several: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
    thread::sleep(CACHE_TIME);
    for path in several {
        if if_present(fs::metadata(path))?.is_some_and(|it| it.is_file())
            && let Some(file) = if_present(File::open(path))?
        {
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}
