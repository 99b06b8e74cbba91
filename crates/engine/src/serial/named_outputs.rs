//! The reference run's output files: plain files, written in place and summed on the way.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{AppendSink, FileSink, LinkedPairs, NamedOutputs};
use logstep_io::sync::Mutex;
use logstep_output::{
    checksums::List,
    linked::{Check, Linked, Linker},
};
use logstep_store::{run::Folder, storage::sync_dir, sum::Summer};

/// What one reducer appends to files, and to their notes.
#[derive(Default)]
pub struct Appended(Mutex<(ByName, ByName)>);

type ByName = BTreeMap<String, Vec<u8>>;

struct Sink {
    name: String,
    path: PathBuf,
    file: BufWriter<File>,
    summer: Summer,
    /// Those between the staging folder and the file.
    folders: BTreeSet<PathBuf>,
    finished: Arc<Mutex<List>>,
}

/// Outputs that go below `staging`, and the list of those that are finished.
pub fn below(staging: &Path, linker: &Arc<Linker>) -> (Arc<NamedOutputs>, Arc<Mutex<List>>) {
    let (staging, list) =
        (Arc::new(Folder::new(staging, Arc::default())), Arc::<Mutex<List>>::default());
    let open = {
        let (staging, list) = (staging.clone(), list.clone());
        move |name: &str| {
            Ok(Box::new(Sink::create(staging.path(), name, &list)?) as Box<dyn FileSink>)
        }
    };
    let (linker, finished) = (linker.clone(), list.clone());
    let link = move |(name, earlier): (&str, &Path),
                     pairs: Option<&LinkedPairs>,
                     cx: &logstep_api::Context| {
        if pairs.is_some() {
            return Ok(false);
        }
        let Sink { path, folders, .. } = Sink::create(staging.path(), name, &finished)?;
        let Some(Linked { sum, .. }) =
            linker.link((earlier, name), (&staging, name), Check::Now, cx)
        else {
            // If it stays, the copy that follows fails.
            let _ = fs::remove_file(path);
            return Ok(false);
        };
        let synced = folders.iter().try_for_each(|folder| sync_dir(folder));
        synced.with_context(|| format!("cannot write {}", path.display()))?;
        finished.lock().0.insert(name.to_owned(), sum);
        Ok(true)
    };
    (NamedOutputs::with_links(open, link, |_, _, _| Ok(false)), list)
}

impl Sink {
    fn create(staging: &Path, name: &str, finished: &Arc<Mutex<List>>) -> Result<Self> {
        let path = staging.join(name);
        let folders = path.ancestors().skip(1).take_while(|folder| *folder != staging);
        let folders: BTreeSet<_> = folders.map(Path::to_owned).collect();
        let file = fs::create_dir_all(path.parent().unwrap_or(staging));
        let file = file.and_then(|()| File::create_new(&path));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        let (name, file, finished) = (name.to_owned(), BufWriter::new(file), finished.clone());
        Ok(Self { name, path, file, summer: Summer::default(), folders, finished })
    }
}

impl Appended {
    pub fn take(&self) -> (ByName, ByName) {
        std::mem::take(&mut self.0.lock())
    }
}

impl AppendSink for Appended {
    fn append(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.0.lock().0.entry(name.to_owned()).or_default().extend_from_slice(bytes);
        Ok(())
    }

    fn note(&self, name: &str, bytes: &[u8]) {
        self.0.lock().1.entry(name.to_owned()).or_default().extend_from_slice(bytes);
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(bytes).map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot write {}: {cause}", self.path.display()))
        })?;
        self.summer.add(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl FileSink for Sink {
    fn finish(mut self: Box<Self>) -> Result<()> {
        let synced = self.file.flush().and_then(|()| self.file.get_ref().sync_all());
        synced
            .and_then(|()| self.folders.iter().try_for_each(|folder| sync_dir(folder)))
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.finished.lock().0.insert(self.name, self.summer.sum());
        Ok(())
    }
}
