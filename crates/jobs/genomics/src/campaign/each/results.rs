//! What one command has made of one sample, in an output, in a delivered folder or on the job's shelf.
//!
//! ```text
//! samples/SAMPLE/NAME/                     its files, which a delivered folder has in NAME/
//! evidence/commands/SAMPLE/NAME.json       what they are of, and their checksums
//! evidence/commands/SAMPLE/NAME.uses       the programs and files that it has used
//! ```

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{
    Context, FileSink, NamedOutputs, Sum, Summer, TaskFolders, Unwritable,
    checksums::{LIST, List},
};
use logstep_io::fs::{remove_tree, unreadable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Task, used::Used};
use crate::{archive, archive::unless_trouble, campaign::delivery::name_in_parcel, sheet::Sex};

/// Within the job's scratch folder.
const SHELF: &str = "commands";

/// A link takes more requests than the copy of a smaller file.
const LEAST_LINKED_BYTES: u64 = 1 << 20;

/// All that decides some results, but for what their command uses.
pub struct Subject<'a> {
    pub sample: &'a str,
    /// The command's.
    pub name: &'a str,
    pub command: String,
    /// The sample's, if the command names it.
    pub sex: Option<Sex>,
    pub cram: Sum,
}

#[derive(Serialize, Deserialize)]
struct Record {
    /// See [`Subject::describe`].
    of: BTreeMap<String, String>,
    /// The size and the checksum of each, by its name in an output.
    files: BTreeMap<String, (u64, String)>,
}

/// Results that have been found whole.
pub struct Held {
    folder: PathBuf,
    is_parcel: bool,
    /// With the record.
    files: List,
    of: BTreeMap<String, String>,
    name_of_record: String,
    name_of_uses: String,
}

/// A file on its way to the shelf.
struct Shelving {
    name: String,
    file: BufWriter<File>,
    summer: Summer,
    finished: Arc<Mutex<List>>,
}

impl Record {
    fn encode(of: BTreeMap<String, String>, files: &BTreeMap<String, Sum>) -> Result<Vec<u8>> {
        let entry =
            |(name, it): (&String, &Sum)| (name.clone(), (it.bytes, format!("{:016x}", it.crc)));
        Ok(serde_json::to_vec_pretty(&Self { of, files: files.iter().map(entry).collect() })?)
    }
}

impl Subject<'_> {
    /// The folder that has its results, once this job has made them.
    pub fn shelf(&self, cx: &Context) -> PathBuf {
        let key = format!("{:?}", (self.sample, self.name, self.describe()));
        cx.scratch_dir().join(format!("{SHELF}/{:032x}", xxh3_128(key.as_bytes())))
    }

    fn describe(&self) -> BTreeMap<String, String> {
        let Sum { bytes, crc } = self.cram;
        let all = [
            ("command", Some(self.command.clone())),
            ("sex", self.sex.map(|it| it.to_string())),
            ("cram", Some(format!("{bytes} bytes with checksum {crc:016x}"))),
        ];
        all.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
    }

    fn folder(&self) -> String {
        format!("samples/{}/{}", self.sample, self.name)
    }

    fn file_beside(&self, ending: &str) -> String {
        format!("{}/commands/{}/{}.{ending}", archive::FOLDER, self.sample, self.name)
    }
}

impl Held {
    /// Those of a `subject` in a `folder`. Any that are damaged are as good as none, since the command can make them again.
    pub fn open(folder: &Path, subject: &Subject, cx: &Context) -> Result<Option<Self>> {
        Ok(unless_trouble(Self::check(folder, subject, cx))?.ok())
    }

    fn check(folder: &Path, subject: &Subject, cx: &Context) -> Result<Self> {
        let (name, name_of_uses) = (subject.file_beside("json"), subject.file_beside("uses"));
        let path = folder.join(&name);
        let text = fs::read(&path).with_context(|| unreadable(&path))?;
        let (record, prefix) = (serde_json::from_slice::<Record>(&text)?, subject.folder() + "/");
        ensure!(record.of == subject.describe(), "{} is of another command", path.display());
        let mut files = List([(name.clone(), Sum::of(&text))].into());
        for (name, (bytes, crc)) in record.files {
            let is_own = name.starts_with(&prefix) && name.split('/').all(|it| it != "..");
            ensure!(is_own || name == name_of_uses, "{} is damaged", path.display());
            files.0.insert(name, Sum { bytes, crc: u64::from_str_radix(&crc, 16)? });
        }
        let path = folder.join(format!("{}.cram", subject.sample));
        let is_parcel = path.try_exists().with_context(|| unreadable(&path))?;
        let held = Self {
            folder: folder.to_owned(),
            is_parcel,
            files,
            of: record.of,
            name_of_record: name,
            name_of_uses,
        };
        held.files.0.keys().try_for_each(|name| held.read(name, &mut io::sink(), cx))?;
        Ok(held)
    }

    /// What their command has used.
    pub fn used(&self, task: &Task) -> Result<Used> {
        Used::decode(&self.bytes_of_uses(task.cx)?, &self.of["command"], task)
    }

    fn bytes_of_uses(&self, cx: &Context) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.read(&self.name_of_uses, &mut bytes, cx).map(|()| bytes)
    }

    /// Adds them to the job's output.
    pub fn publish(&self, task @ Task { cx, .. }: &Task) -> Result<()> {
        let mut files = self.files.0.clone();
        // An earlier release's list of uses may name other patients.
        if !Used::is_current_form(&self.bytes_of_uses(cx)?) {
            let uses = self.used(task)?.encode()?;
            files.remove(&self.name_of_record);
            files.insert(self.name_of_uses.clone(), Sum::of(&uses));
            write(&self.name_of_uses, &uses, cx)?;
            write(&self.name_of_record, &Record::encode(self.of.clone(), &files)?, cx)?;
            files.remove(&self.name_of_uses);
        }
        for (name, sum) in &files {
            let may_link = !self.is_parcel && sum.bytes >= LEAST_LINKED_BYTES;
            if !(may_link && cx.link_output(name, &self.folder)?) {
                let mut copy = cx.create_output(name)?;
                self.read(name, &mut copy, cx)?;
                copy.finish()?;
            }
        }
        Ok(())
    }

    /// Has the job's later attempts run the command again, since these results have proved unfit.
    pub fn reject(&self, subject: &Subject, cx: &Context) -> Result<()> {
        if self.folder == subject.shelf(cx) {
            clear_shelf(subject, cx);
            return Ok(());
        }
        let sign = self.sign_of_rejection(cx);
        fs::create_dir_all(&sign).with_context(|| Unwritable(sign))
    }

    /// Whether that has happened to these results of an earlier output.
    pub fn is_rejected(&self, cx: &Context) -> Result<bool> {
        let sign = self.sign_of_rejection(cx);
        sign.try_exists().with_context(|| unreadable(&sign))
    }

    fn sign_of_rejection(&self, cx: &Context) -> PathBuf {
        let record = self.files.0[&self.name_of_record];
        cx.scratch_dir().join(format!("{SHELF}/rejected-{:016x}", record.crc))
    }

    /// The name and the path of each of the command's own files.
    pub fn files(&self) -> impl Iterator<Item = (&str, PathBuf)> {
        let own = self.files.0.keys().filter(|it| !it.starts_with(archive::FOLDER));
        own.filter_map(|name| Some((name.splitn(4, '/').nth(3)?, self.path_of(name))))
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.folder.join(if self.is_parcel { name_in_parcel(name) } else { name })
    }

    /// Writes the file of this `name` to `out`, and fails unless it has had its checksum.
    fn read(&self, name: &str, out: &mut dyn Write, cx: &Context) -> Result<()> {
        let (path, mut summer) = (self.path_of(name), Summer::default());
        let file = File::open(&path).with_context(|| unreadable(&path))?;
        let mut file = BufReader::with_capacity(256 << 10, file);
        while let bytes @ [_, ..] = file.fill_buf().with_context(|| unreadable(&path))? {
            // That must not pass for damage.
            cx.check_wanted().map_err(io::Error::other)?;
            cx.note_progress();
            cx.restart_timeout();
            cx.count_read(bytes.len() as u64);
            summer.add(bytes);
            out.write_all(bytes)?;
            let read = bytes.len();
            file.consume(read);
        }
        ensure!(self.files.0.get(name) == Some(&summer.sum()), "{} is damaged", path.display());
        Ok(())
    }
}

/// Removes results that will not do.
pub fn clear_shelf(subject: &Subject, cx: &Context) {
    remove_tree(&subject.shelf(cx));
}

/// Puts what the attempt has left on the shelf, all at once. If another attempt has been sooner, it gives that one's.
pub fn shelve(subject: &Subject, used: &Used, cx: &Context) -> Result<Held> {
    let (drafts, shelf) = (TaskFolders::new(cx)?, subject.shelf(cx));
    let draft = drafts.out()?.join("results");
    let (outputs, finished) = files_in(draft.clone());
    let drafting = cx.with_outputs(outputs);
    let list = || List(finished.lock().unwrap_or_else(PoisonError::into_inner).0.clone());

    cx.folders()?.publish(&subject.folder(), &drafting)?;
    write(&subject.file_beside("uses"), &used.encode()?, &drafting)?;
    write(
        &subject.file_beside("json"),
        &Record::encode(subject.describe(), &list().0)?,
        &drafting,
    )?;
    write(LIST, &list().encode(), &drafting)?;

    let placed = fs::create_dir_all(cx.scratch_dir().join(SHELF)).and(fs::rename(&draft, &shelf));
    match Held::open(&shelf, subject, cx)? {
        Some(held) => Ok(held),
        None => Err(placed.err().unwrap_or(io::Error::from(rustix::io::Errno::IO)))
            .with_context(|| Unwritable(shelf)),
    }
}

fn write(name: &str, bytes: &[u8], cx: &Context) -> Result<()> {
    let mut file = cx.create_output(name)?;
    file.write_all(bytes)?;
    file.finish()
}

/// Outputs that go below a `folder`, and the list of those that are finished.
fn files_in(folder: PathBuf) -> (Arc<NamedOutputs>, Arc<Mutex<List>>) {
    let list = Arc::<Mutex<List>>::default();
    let finished = list.clone();
    let open = move |name: &str| -> Result<Box<dyn FileSink>> {
        let path = folder.join(name);
        let file = fs::create_dir_all(path.parent().unwrap_or(&folder));
        let file = file.and_then(|()| File::create_new(&path));
        let file = BufWriter::new(file.with_context(|| Unwritable(folder.clone()))?);
        let (name, finished) = (name.to_owned(), finished.clone());
        Ok(Box::new(Shelving { name, file, summer: Summer::default(), finished }))
    };
    (NamedOutputs::new(open), list)
}

impl Write for Shelving {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.summer.add(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl FileSink for Shelving {
    fn finish(mut self: Box<Self>) -> Result<()> {
        self.file.flush().and_then(|()| self.file.get_ref().sync_all())?;
        let mut finished = self.finished.lock().unwrap_or_else(PoisonError::into_inner);
        finished.0.insert(self.name.clone(), self.summer.sum());
        Ok(())
    }
}
