//! A reducer's named outputs. Each is saved like a part, and linked into the output by its name.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Result, ensure};
use logstep_api::{Context, FileSink, LinkedPairs, NamedOutputs};
use logstep_io::{
    fs::{self, FileKind},
    sync::mpsc,
};
use logstep_protocol::saved::files::Content;
use logstep_store::{
    checksums::List,
    run::{Appender, Error, Folder, OwnedFile},
    sum::{Sum, Summer},
};

use super::writer::Writer;

/// A finished file: its name in the output, its bytes, and the handle that deletes it when dropped.
type Finished = (String, Content, Arc<OwnedFile>);

/// The named outputs of one attempt. Unless they are kept, they are deleted with it.
pub struct Attempt {
    pub outputs: Arc<NamedOutputs>,
    finished: mpsc::Receiver<Finished>,
}

struct Sink {
    name: String,
    writer: Writer<Arc<Appender>, Summer>,
    file: Arc<Appender>,
    owner: Arc<OwnedFile>,
    finished: mpsc::Sender<Finished>,
}

impl Attempt {
    /// `new_name` names a file of the node's own in a `folder`, which is written `buffer_bytes` at a time. `link` takes
    /// one from an earlier output, if it can.
    pub fn new(
        folder: Folder,
        new_name: impl Fn() -> String + Clone + Send + Sync + 'static,
        link: impl Fn(
            (&str, &Path),
            Option<&LinkedPairs>,
            &Context,
        ) -> Result<Option<(Sum, Arc<OwnedFile>)>>
        + Send
        + Sync
        + 'static,
        buffer_bytes: usize,
    ) -> Self {
        let (sender, finished) = mpsc::channel();
        let linked = sender.clone();
        let link =
            move |source @ (name, _): (&str, &Path), pairs: Option<&LinkedPairs>, cx: &Context| {
                let Some((sum, owner)) = link(source, pairs, cx)? else { return Ok(false) };
                let content = Content { file: owner.name().to_owned(), offset: 0, sum };
                Ok(linked.send((name.to_owned(), content, owner)).is_ok())
            };
        let adopt = {
            let (folder, new_name, adopted) = (folder.clone(), new_name.clone(), sender.clone());
            move |name: &str, source: &Path, cx: &Context| {
                let (_, owner) = folder.create(new_name())?;
                let Some(sum) = adopt(source, &folder, owner.name(), cx)? else { return Ok(false) };
                let content = Content { file: owner.name().to_owned(), offset: 0, sum };
                Ok(adopted.send((name.to_owned(), content, owner)).is_ok())
            }
        };
        let open = move |name: &str| -> Result<Box<dyn FileSink>> {
            let (file, owner) = folder.create(new_name())?;
            let file = Arc::new(file);
            let writer = Writer::new(file.clone(), buffer_bytes);
            let finished = sender.clone();
            Ok(Box::new(Sink { name: name.to_owned(), writer, file, owner, finished }))
        };
        Self { outputs: NamedOutputs::with_links(open, link, adopt), finished }
    }

    /// Keeps the files, so that they can be committed along with the part. Gives each with its name.
    pub fn keep(self) -> Result<Vec<(String, Content)>> {
        self.outputs.check_finished()?;
        let keep = |(name, content, owner): Finished| {
            owner.keep();
            (name, content)
        };
        Ok(self.finished.try_iter().map(keep).collect())
    }
}

/// Links a file that an attempt has left in the place of the empty `file` that has just been made in `folder`, and
/// makes it durable. It gives nothing if the file has another name or other permissions, or if the link is refused.
fn adopt(source: &Path, folder: &Folder, file: &str, cx: &Context) -> Result<Option<Sum>> {
    let path = &folder.path_of(file);
    let link = || -> io::Result<Option<u64>> {
        let found = fs::symlink_metadata(source)?;
        if found.kind != FileKind::File || found.links > 1 || !fs::have_same_access(source, path)? {
            return Ok(None);
        }
        fs::remove_file(path)?;
        fs::hard_link(source, path).map(|()| Some(found.bytes))
    };
    let Ok(Some(bytes)) = link() else { return Ok(None) };
    let reader = folder.open(file)?;
    let sum = reader.stream(0..bytes, |_| {
        cx.note_progress();
        cx.restart_timeout();
        if cx.is_cancelled() { Err(Error::Cancelled) } else { Ok(()) }
    })?;
    folder.write_from(file.to_owned(), bytes)?.sync()?;
    ensure!(
        reader.size()? == bytes,
        "{} was still being written as its task ended",
        source.display()
    );
    Ok(Some(sum))
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl FileSink for Sink {
    fn finish(self: Box<Self>) -> Result<()> {
        let sum = self.writer.finish()?.sum();
        let content = Content { file: self.file.name().to_owned(), offset: 0, sum };
        self.file.sync()?;
        // If the attempt is over, nobody wants the file, and dropping its owner deletes it.
        let _ = self.finished.send((self.name, content, self.owner));
        Ok(())
    }
}

/// The folders below the output that these files lie in, each after its parent.
pub fn subfolders<'a>(names: impl IntoIterator<Item = &'a str>) -> BTreeSet<&'a Path> {
    let folders = names.into_iter().flat_map(|name| Path::new(name).ancestors().skip(1));
    folders.filter(|folder| !folder.as_os_str().is_empty()).collect()
}

/// Refuses two files of one name, or a file and a folder, of which the output could hold only one.
pub fn check_distinct<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<()> {
    let mut seen = BTreeSet::new();
    for name in names {
        ensure!(seen.insert(name), "the job made two files named {name}");
    }
    for folder in subfolders(seen.iter().copied()).into_iter().filter_map(Path::to_str) {
        ensure!(!seen.contains(folder), "the job made both a file and a folder named {folder}");
    }
    Ok(())
}

/// Adds up the stretches of each file, which may come in any order.
pub fn list_of(mut stretches: Vec<Content>) -> Result<List> {
    stretches.sort_by_key(|stretch| stretch.offset);
    let mut list = List::default();
    for Content { file, offset, sum } in stretches {
        ensure!(!file.contains('\n'), "{file:?} cannot name a file within the output folder");
        let head = list.0.entry(file.clone()).or_default();
        ensure!(head.bytes == offset, "the stretches of {file} do not meet at byte {offset}");
        *head = head.followed_by(sum);
    }
    Ok(list)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stretch(file: &str, offset: u64, bytes: &[u8]) -> Content {
        Content { file: file.into(), offset, sum: Sum::of(bytes) }
    }

    #[test]
    fn a_file_has_one_sum_however_it_was_cut() {
        let whole = list_of(vec![stretch("a", 0, b"abcde")]).unwrap();
        assert_eq!(list_of(vec![stretch("a", 2, b"cde"), stretch("a", 0, b"ab")]).unwrap(), whole);
        assert!(list_of(vec![stretch("a", 3, b"de"), stretch("a", 0, b"ab")]).is_err());
    }
}
