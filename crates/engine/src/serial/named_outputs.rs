//! The reference run's named outputs: plain files, written in place.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{FileSink, NamedOutputs};
use logstep_store::storage::sync_dir;

struct Sink {
    file: BufWriter<File>,
    /// Those between the staging folder and the file.
    folders: BTreeSet<PathBuf>,
}

/// Outputs that go below `staging`.
pub fn below(staging: &Path) -> Arc<NamedOutputs> {
    let staging = staging.to_owned();
    NamedOutputs::new(move |name| {
        let path = staging.join(name);
        let folders = path.ancestors().skip(1).take_while(|folder| *folder != staging);
        let folders: BTreeSet<_> = folders.map(Path::to_owned).collect();
        let file = folders.iter().try_for_each(fs::create_dir_all);
        let file = file.and_then(|()| File::create_new(&path));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Box::new(Sink { file: BufWriter::new(file), folders }))
    })
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl FileSink for Sink {
    fn finish(self: Box<Self>) -> Result<()> {
        self.file.into_inner()?.sync_all()?;
        Ok(self.folders.iter().try_for_each(|folder| sync_dir(folder))?)
    }
}
