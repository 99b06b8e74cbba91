//! The stored form of a launch's names: a directory of the patterns, and then compressed pages of names.
//!
//! A reader takes only the pages of the pattern that it wants.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Found, FrozenNames};
use logstep_io::fs::{self, File};
use logstep_state::plans;
use logstep_store::{
    anchor::Anchor,
    run::Extent,
    storage::{refresh, replace_within, until_seen},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::listing::pages;

const NAMES_A_PAGE: usize = 4096;

/// The file starts with the size of its directory, and then that one's checksum.
const HEAD_BYTES: u64 = 16;

/// Each pattern's digest and pages. Their offsets count from the directory's end.
type Directory = BTreeMap<String, (u64, Vec<Extent>)>;

#[derive(Default)]
pub(super) struct Writer {
    directory: Directory,
    pages: Vec<u8>,
}

pub struct Reader {
    medium: Medium,
    directory: Directory,
    pages_start: u64,
}

enum Medium {
    File(File, PathBuf),
    Memory(Vec<u8>),
}

/// A launch's names, which are opened only once they are wanted. Most nodes never list a source.
pub struct OnDemand {
    anchor: Anchor,
    launch: u64,
    reader: OnceLock<Reader>,
}

pub fn path_of(state: &Path, launch: u64) -> PathBuf {
    plans::path_of(state, launch, "names")
}

/// Stores a launch's names. The file's own name becomes durable with the plan's.
pub fn write(anchor: &Anchor, launch: u64, bytes: &[u8]) -> Result<()> {
    let (path, folder) = (path_of(anchor.home(), launch), anchor.home().join("plans"));
    let write = || {
        anchor.find(anchor.home())?;
        fs::create_dir_all(&folder)?;
        replace_within(anchor, &path, bytes.to_vec(), |_| Ok(()))?;
        // A rename goes by paths, so a wrong mount that came and went may have taken it.
        anchor.find(&path)
    };
    let written = until_seen(|| anchor.patiently(write)).map(drop);
    written.with_context(|| format!("cannot write the plan in {}", folder.display()))
}

/// The pages of one pattern.
pub(super) fn pack(files: &[PathBuf]) -> Result<Vec<Vec<u8>>> {
    let page = |files: &[PathBuf]| {
        pages::pack(&postcard::to_stdvec(&Vec::from_iter(files.iter().map(|it| it.as_os_str())))?)
    };
    files.chunks(NAMES_A_PAGE).map(page).collect()
}

impl Writer {
    pub fn add(&mut self, found: &Found, pages: Vec<Vec<u8>>) {
        let mut extents = Vec::new();
        for page in pages {
            extents.push(Extent::of(&page, self.pages.len() as u64));
            self.pages.extend(page);
        }
        self.directory.insert(found.pattern.clone(), (super::digest_of(found), extents));
    }

    /// Gives the file's content, and the digest of all its names.
    pub fn finish(self) -> (Vec<u8>, u64) {
        let directory = postcard::to_stdvec(&self.directory).expect("it is plain data");
        let [size, checksum] = [directory.len() as u64, xxh3_64(&directory)].map(u64::to_le_bytes);
        let digest = self.directory.values().fold(0u64, |sum, (it, _)| sum.wrapping_add(*it));
        ([&size[..], &checksum, &directory, &self.pages].concat(), digest)
    }
}

impl Reader {
    /// Opens the names of a `launch`, unless the state folder has none. Another host may have just written
    /// them, so it waits a little for them to show.
    pub fn open(anchor: &Anchor, launch: u64) -> Result<Option<Self>> {
        let path = path_of(anchor.home(), launch);
        let find = || {
            path.ancestors().skip(1).take(3).for_each(refresh);
            anchor.find(&path)
        };
        let file = until_seen(find).with_context(|| format!("cannot read {}", path.display()))?;
        file.map(|file| Self::of(Medium::File(file, path))).transpose()
    }

    pub fn in_memory(bytes: Vec<u8>) -> Result<Self> {
        Self::of(Medium::Memory(bytes))
    }

    fn of(medium: Medium) -> Result<Self> {
        let word = |offset| anyhow::Ok(u64::from_le_bytes(medium.read(offset, 8)?[..].try_into()?));
        let (bytes, checksum) = (word(0)?, word(8)?);
        let directory = medium.read_checked(Extent { offset: HEAD_BYTES, bytes, checksum })?;
        let directory = postcard::from_bytes(&directory)?;
        Ok(Self { medium, directory, pages_start: HEAD_BYTES + bytes })
    }

    pub(super) fn patterns(&self) -> impl Iterator<Item = &str> {
        self.directory.keys().map(String::as_str)
    }

    pub(super) fn digest_of(&self, pattern: &str) -> Option<u64> {
        self.directory.get(pattern).map(|&(digest, _)| digest)
    }

    pub(super) fn files_of(&self, pattern: &str) -> Result<Option<Vec<PathBuf>>> {
        let Some((_, extents)) = self.directory.get(pattern) else { return Ok(None) };
        let mut files = Vec::new();
        for &extent in extents {
            let offset = self.pages_start.saturating_add(extent.offset);
            let page = self.medium.read_checked(Extent { offset, ..extent })?;
            let names: Vec<OsString> = postcard::from_bytes(&pages::unpack(&page)?)?;
            files.extend(names.into_iter().map(PathBuf::from));
        }
        Ok(Some(files))
    }
}

impl Medium {
    fn read_checked(&self, Extent { offset, bytes, checksum }: Extent) -> Result<Vec<u8>> {
        let read = self.read(offset, bytes)?;
        ensure!(xxh3_64(&read) == checksum, self.damage());
        Ok(read)
    }

    fn read(&self, offset: u64, bytes: u64) -> Result<Vec<u8>> {
        let end = offset.saturating_add(bytes);
        let read = match self {
            Self::Memory(all) => all.get(offset as usize..end as usize).map(Vec::from),
            Self::File(file, path) => {
                let read = || -> io::Result<_> {
                    // A damaged size must not cause a huge allocation.
                    if end > file.metadata()?.bytes {
                        return Ok(None);
                    }
                    let mut buffer = vec![0; bytes as usize];
                    file.read_exact_at(&mut buffer, offset).map(|()| Some(buffer))
                };
                read().with_context(|| format!("cannot read {}", path.display()))?
            }
        };
        read.with_context(|| self.damage())
    }

    fn damage(&self) -> String {
        let place = match self {
            Self::File(_, path) => format!(" in {}", path.display()),
            Self::Memory(_) => String::new(),
        };
        format!("the names of the inputs{place} are damaged: run the same command again")
    }
}

impl OnDemand {
    pub fn new(anchor: Anchor, launch: u64) -> Self {
        Self { anchor, launch, reader: OnceLock::new() }
    }
}

impl FrozenNames for Reader {
    fn of(&self, pattern: &str) -> Result<Option<Vec<PathBuf>>> {
        self.files_of(pattern)
    }
}

impl FrozenNames for OnDemand {
    fn of(&self, pattern: &str) -> Result<Option<Vec<PathBuf>>> {
        if let Some(reader) = self.reader.get() {
            return reader.files_of(pattern);
        }
        let reader = Reader::open(&self.anchor, self.launch)?.with_context(|| {
            let path = path_of(self.anchor.home(), self.launch);
            format!("{} is gone: run the same command again", path.display())
        })?;
        self.reader.get_or_init(|| reader).files_of(pattern)
    }
}
