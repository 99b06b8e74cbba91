//! Files that a reducer adds to the output under names of its own, beside its part.

use std::{
    collections::HashMap,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, bail, ensure};
use logstep_io::sync::Mutex;

use crate::{Context, LinkedPairs, Sum};

/// A file from [`Context::create_output`](crate::Context::create_output) or
/// [`Context::appender`](crate::Context::appender). It is buffered.
#[must_use = "an output file must be finished"]
pub struct OutputFile {
    name: String,
    sink: Box<dyn FileSink>,
    outputs: Arc<NamedOutputs>,
    bytes: u64,
    has_failed: bool,
}

/// The named outputs of one attempt at a reduce call. Jobs need this only for their own tests.
pub struct NamedOutputs {
    open: Box<OpenSink>,
    link: Box<Link>,
    adopt: Box<Adopt>,
    /// Whether each name is finished.
    names: Mutex<HashMap<String, bool>>,
}

/// Where the bytes of an [`OutputFile`] go. Jobs need this only for their own tests.
pub trait FileSink: Write + Send {
    /// Makes the file durable.
    fn finish(self: Box<Self>) -> Result<()>;
}

/// Takes what [`Context::append_output`](crate::Context::append_output) is given. Jobs need this only
/// for their own tests.
pub trait AppendSink: Send + Sync {
    /// Adds `bytes` to the file `name`.
    fn append(&self, name: &str, bytes: &[u8]) -> Result<()>;

    /// Adds `bytes` to its [note](crate::Context::note_output).
    fn note(&self, _name: &str, _bytes: &[u8]) {}
}

/// What the first stage has saved of the output's files. Jobs need this only for their own tests.
pub trait SavedOutputs: Send + Sync {
    /// See [`Context::sum_of_saved_output`].
    fn sum(&self, slot: u32, name: &str) -> Result<Option<Sum>>;

    /// See [`Context::pieces_of_saved_output`].
    fn pieces(&self, slot: u32, name: &str, cx: &Context) -> Result<Vec<PathBuf>>;
}

type OpenSink = dyn Fn(&str) -> Result<Box<dyn FileSink>> + Send + Sync;
type Link = dyn Fn((&str, &Path), Option<&LinkedPairs>, &Context) -> Result<bool> + Send + Sync;
type Adopt = dyn Fn(&str, &Path, &Context) -> Result<bool> + Send + Sync;

/// The file of this name, as an [`AppendSink`] takes it.
struct Appending(String, Arc<dyn AppendSink>);

impl OutputFile {
    /// Its size so far.
    pub fn bytes_written(&self) -> u64 {
        self.bytes
    }

    /// Completes the file. A reducer that returns without this has failed.
    pub fn finish(self) -> Result<()> {
        ensure!(!self.has_failed, "the job ignored an error while it wrote {}", self.name);
        self.sink.finish()?;
        self.outputs.names.lock().insert(self.name, true);
        Ok(())
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes += bytes.len() as u64;
        self.sink.write_all(bytes).map(|()| bytes.len()).inspect_err(|_| self.has_failed = true)
    }

    fn flush(&mut self) -> io::Result<()> {
        // The engine flushes once, when it makes the file durable.
        Ok(())
    }
}

impl Write for Appending {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.append(&self.0, bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl FileSink for Appending {
    /// The engine makes it durable with the rest of its wave.
    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}

impl NamedOutputs {
    /// `open` starts the file of a name.
    pub fn new(
        open: impl Fn(&str) -> Result<Box<dyn FileSink>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Self::with_links(open, |_, _, _| Ok(false), |_, _, _| Ok(false))
    }

    /// `link` also does the work of [`Context::link_output`] and [`Context::link_pairs`]. `adopt` takes a file that the
    /// attempt has made as it is, if a copy would be no different.
    pub fn with_links(
        open: impl Fn(&str) -> Result<Box<dyn FileSink>> + Send + Sync + 'static,
        link: impl Fn((&str, &Path), Option<&LinkedPairs>, &Context) -> Result<bool>
        + Send
        + Sync
        + 'static,
        adopt: impl Fn(&str, &Path, &Context) -> Result<bool> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (open, link, adopt) = (Box::new(open), Box::new(link), Box::new(adopt));
        Arc::new(Self { open, link, adopt, names: Mutex::default() })
    }

    /// Fails if the call has left a file unfinished.
    pub fn check_finished(&self) -> Result<()> {
        let names = self.names.lock();
        match names.iter().filter(|(_, is_finished)| !**is_finished).min() {
            Some((name, _)) => bail!("the job did not finish its output file {name}"),
            None => Ok(()),
        }
    }

    pub(crate) fn appending_to(sink: Arc<dyn AppendSink>) -> Arc<Self> {
        Self::new(move |name| Ok(Box::new(Appending(name.to_owned(), sink.clone()))))
    }

    pub(crate) fn link(
        &self,
        source @ (name, _): (&str, &Path),
        pairs: Option<&LinkedPairs>,
        cx: &Context,
    ) -> Result<bool> {
        self.take_by(name, || (self.link)(source, pairs, cx))
    }

    pub(crate) fn adopt(&self, name: &str, file: &Path, cx: &Context) -> Result<bool> {
        self.take_by(name, || (self.adopt)(name, file, cx))
    }

    fn take_by(&self, name: &str, link: impl FnOnce() -> Result<bool>) -> Result<bool> {
        check_name(name)?;
        ensure!(!self.names.lock().contains_key(name), "the job made two files named {name}");
        let is_linked = link()?;
        self.names.lock().extend(is_linked.then(|| (name.to_owned(), true)));
        Ok(is_linked)
    }

    pub(crate) fn create(self: &Arc<Self>, name: &str) -> Result<OutputFile> {
        check_name(name)?;
        let mut names = self.names.lock();
        ensure!(names.insert(name.into(), false).is_none(), "the job made two files named {name}");
        drop(names);
        let sink = (self.open)(name)?;
        Ok(OutputFile {
            name: name.to_owned(),
            sink,
            outputs: self.clone(),
            bytes: 0,
            has_failed: false,
        })
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    ensure!(
        name.split('/').all(|step| !matches!(step, "" | "." | "..") && step.len() <= 255)
            && !name.contains('\n'),
        "{name:?} cannot name a file within the output folder"
    );
    Ok(())
}
