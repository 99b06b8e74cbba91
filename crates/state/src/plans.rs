//! The files that a launch's plan is kept in.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, Input, Layout, Setting, Source};
use logstep_io::{
    fs::{self, File, Mapping},
    time,
};
use logstep_protocol::{
    message::record::SharedFile,
    shape::Shape,
    stored::{self, Stored},
};
use logstep_store::{anchor::Anchor, ranges::RangeSet, retry::Outlast, spare, storage};
use logstep_timing::CACHE_LIFE;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::slots::Slots;

/// The node plan's name among the shared files.
pub const SHARED_NAME: &str = ".logstep-plan";

/// In the version of a shared file, these words stand before the checksum of all of it.
pub const WITH_CHECKSUM: &str = " bytes with checksum ";

/// What every node needs of the plan. It travels as a shared file, followed by the job's own data,
/// and then by its sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodePlan {
    pub shape: Shape,
    pub combine: bool,
    pub layout: Layout,
    /// What a task reads, on average.
    pub task_bytes: u64,
    /// See [`Folders::out`](crate::files::Folders::out).
    pub out: PathBuf,
    /// See [`Folders::leave_sentinel`](crate::files::Folders::leave_sentinel).
    #[serde(rename = "witness")]
    pub sentinel: Option<PathBuf>,
    /// The size of the job's own data.
    pub data_bytes: usize,
    /// See [`Slots::places`].
    #[serde(default)]
    pub places: Vec<Option<u32>>,
    /// The launch that it is of.
    #[serde(default)]
    pub launch: u64,
    /// Where deliveries are made ready, if the output's files cannot be linked into them.
    #[serde(default)]
    pub copies: Option<PathBuf>,
    /// See [`Delivery::former_names`](logstep_api::Delivery::former_names).
    #[serde(default)]
    pub former_names: Vec<[String; 2]>,
}

/// What the saved work of a launch depends on. Its first leader reads it, and so does a later launch.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependencies {
    pub shape: Shape,
    pub settings: Vec<Setting>,
    pub inputs: Vec<Input>,
    /// See [`Plan::stamps`](logstep_api::Plan::stamps). Those of shared files are among them.
    pub stamps: BTreeMap<String, FileStamp>,
    /// The tasks whose earlier work it drops, since their input has been repaired.
    pub repaired: RangeSet,
    #[serde(default)]
    pub slots: Slots,
    /// Set if it keeps a table of what its work has used: the tasks whose entries it has
    /// taken over. It drops any other work, and the output's parts unless these are all numbers.
    #[serde(default)]
    pub watched_tasks: Option<RangeSet>,
    #[serde(default)]
    pub earlier_makers: EarlierMakers,
    /// What version 0.1.0 had in the place of that table. See `used::guesses`.
    #[serde(default)]
    pub guesses: Vec<Setting>,
    #[serde(default)]
    pub deliveries: Option<Deliveries>,
    /// The checksums that version 0.1.0 took of a few bytes of each input, by its name.
    #[serde(default)]
    pub excerpts: BTreeMap<String, u32>,
    /// Whether something has changed that the later stages of named groups have used.
    #[serde(default)]
    pub outdates_later_stages: bool,
}

/// The [makers](Setting::maker) of earlier launches that differ from a launch's own, each with the
/// groups that it has taken through the first stage.
pub type EarlierMakers = Vec<(Vec<Setting>, RangeSet)>;

/// What a launch has made of its destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deliveries {
    /// As an absolute path.
    pub destination: PathBuf,
    /// The slots that had no folder there when this launch or an earlier one was planned.
    pub own: RangeSet,
    /// Those that earlier launches have delivered, and that are not to be delivered again.
    pub standing: RangeSet,
}

logstep_protocol::stored!(NodePlan, Dependencies);

/// A stretch of the plan, in the host's one copy.
#[derive(Clone)]
pub struct Section {
    file: Arc<Mapping>,
    bytes: Range<usize>,
    /// Where each source in it starts, once any has been asked for.
    starts: OnceLock<Vec<usize>>,
}

/// Makes both files of a launch durable, and gives the one to be shared.
pub fn write(
    anchor: &Anchor,
    launch: u64,
    dependencies: &Dependencies,
    node_plan: &NodePlan,
    data: &[u8],
) -> Result<SharedFile> {
    let (state, folder) = (anchor.home(), anchor.home().join("plans"));
    let [basis, path] = ["basis", "blueprint"].map(|kind| path_of(state, launch, kind));
    let write_both = || {
        fs::create_dir_all(&folder)?;
        write_checked(anchor, &basis, dependencies, &[])?;
        write_checked(anchor, &path, node_plan, data)?;
        anchor.open(&basis)?;
        let stamp = FileStamp::from(anchor.open(&path)?.metadata()?);
        anchor.sync_dir(&folder)?;
        anchor.sync_dir(state)?;
        anyhow::Ok(stamp)
    };
    let stamp =
        write_both().with_context(|| format!("cannot write the plan in {}", folder.display()))?;
    Ok(SharedFile { name: SHARED_NAME.to_owned(), stamp, path, checksum: None, copy_crc32: None })
}

/// The launches that have been planned in a state folder.
pub fn launches(state: &Path) -> Result<Vec<u64>> {
    let folder = state.join("plans");
    let paths = crate::files::list(&folder, |name| name.ends_with(".blueprint"));
    let id = |path: &PathBuf| u64::from_str_radix(path.file_stem()?.to_str()?, 16).ok();
    Ok(paths.with_context(|| fs::unreadable(&folder))?.iter().filter_map(id).collect())
}

pub fn read_dependencies(state: &Path, launch: u64) -> Result<Dependencies> {
    read_head(&basis_path(state, launch))
}

/// The file of a launch's [`Dependencies`].
pub fn basis_path(state: &Path, launch: u64) -> PathBuf {
    path_of(state, launch, "basis")
}

/// A launch's plan, without the sections that follow it.
pub fn read_node_plan(state: &Path, launch: u64) -> Result<NodePlan> {
    read_head(&path_of(state, launch, "blueprint"))
}

/// The job's own [data](logstep_api::Plan::data) in a launch's plan, and its sources.
pub fn read_sections(state: &Path, launch: u64) -> Result<(Vec<u8>, Vec<Source>)> {
    let path = path_of(state, launch, "blueprint");
    let read = |path: &Path| {
        let bytes = fs::read(path)?;
        let (node_plan, rest): (NodePlan, _) = decode(&bytes)?;
        let (data, sources) =
            rest.split_at_checked(node_plan.data_bytes).context("it is cut short")?;
        anyhow::Ok((data.to_vec(), postcard::from_bytes(sources)?))
    };
    spare::read_either(&path, read)
        .with_context(|| format!("cannot read the plan {}", path.display()))
}

/// Opens the node plan in a host's folder of shared files, with the two sections that follow it.
pub fn open_node_plan(shared_dir: &Path) -> Result<(NodePlan, [Section; 2])> {
    let path = shared_dir.join(SHARED_NAME);
    let open = || {
        let file = open_patiently(&path)?.map_sealed()?;
        let (node_plan, rest): (NodePlan, _) = decode((*file).as_ref())?;
        let sources = rest.get(node_plan.data_bytes..).context("it is cut short")?;
        let end = (*file).as_ref().len();
        let (start, middle, file) = (end - rest.len(), end - sources.len(), Arc::new(file));
        let sections = [start..middle, middle..end].map(|bytes| Section {
            file: file.clone(),
            bytes,
            starts: OnceLock::new(),
        });
        anyhow::Ok((node_plan, sections))
    };
    open().with_context(|| format!("cannot read the plan {}", path.display()))
}

/// The copy is in memory, but the link to it is on storage, which may fail for a while.
fn open_patiently(link: &Path) -> io::Result<File> {
    Outlast::Outage
        .errors(|it: &io::Error| it.kind() != io::ErrorKind::NotFound, || File::open(link))
}

impl Dependencies {
    /// Whether these are release 0.1.0's, whose groups had no names, and the `new` ones have names.
    pub fn predates_slots_of(&self, new: &Self) -> bool {
        self.slots == Slots::default() && new.slots != Slots::default()
    }

    /// Equal only for plans that a finished job does not tell apart.
    pub fn digest(&self) -> Result<u64> {
        Ok(xxh3_64(&postcard::to_stdvec(&(&self.shape, &self.settings, &self.inputs))?))
    }

    /// The size of the inputs, apart from the shared files among them.
    pub fn input_bytes(&self, shared: &[SharedFile]) -> u64 {
        let is_shared =
            |input: &&Input| shared.iter().any(|file| file.path.as_os_str() == &*input.name);
        self.inputs.iter().filter(|input| !is_shared(input)).map(|input| input.bytes).sum()
    }
}

impl Section {
    /// Some of the sources in it. The others are not kept, so that they take no memory.
    pub fn select(&self, places: impl Iterator<Item = u32>) -> Result<BTreeMap<u32, Source>> {
        let starts = self.starts_of_sources()?;
        let known = places.filter_map(|place| Some((place, *starts.get(place as usize)?)));
        known.map(|(place, at)| Ok((place, postcard::from_bytes(&self.as_ref()[at..])?))).collect()
    }

    fn starts_of_sources(&self) -> Result<&[usize]> {
        if let Some(starts) = self.starts.get() {
            return Ok(starts);
        }
        let (count, mut rest): (u32, _) = postcard::take_from_bytes(self.as_ref())?;
        let mut starts = Vec::new();
        for _ in 0..count {
            starts.push(self.bytes.len() - rest.len());
            rest = postcard::take_from_bytes::<Source>(rest)?.1;
        }
        Ok(self.starts.get_or_init(|| starts))
    }
}

impl AsRef<[u8]> for Section {
    fn as_ref(&self) -> &[u8] {
        &(**self.file).as_ref()[self.bytes.clone()]
    }
}

pub fn path_of(state: &Path, launch: u64, extension: &str) -> PathBuf {
    state.join(format!("plans/{launch:016x}.{extension}"))
}

fn write_checked(anchor: &Anchor, path: &Path, head: &impl Serialize, rest: &[u8]) -> Result<()> {
    let mut bytes = stored::encode(head)?;
    bytes.extend_from_slice(rest);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.rotate_right(8);
    storage::patiently(|| spare::write(anchor, path, &bytes))?;
    // Backdate the file. Any later write then changes its time, so taking its stamp need not wait
    // for the clock to tick.
    Ok(storage::replace_within(anchor, path, bytes, |file| {
        file.set_modified(time::date() - CACHE_LIFE)
    })?)
}

fn read_head<T: Stored>(path: &Path) -> Result<T> {
    spare::read_either(path, check_and_read_head).with_context(|| {
        format!("cannot read {}: check this host's mount, restore the file, or start again with another --state", path.display())
    })
}

/// Checks all of the file, but holds little more than its head. The sections may be larger than a node's memory.
fn check_and_read_head<T: Stored>(path: &Path) -> Result<T> {
    const STEP: u64 = 4 << 20;
    let (file, mut summer) = (File::open(path)?, Xxh3::new());
    let size = file.metadata()?.bytes;
    if size <= STEP {
        return Ok(decode(&file.read_all()?)?.0);
    }
    let read = |start: u64, most: u64| {
        let mut bytes = vec![0; most.min(size - start) as usize];
        file.read_exact_at(&mut bytes, start).map(|()| bytes)
    };
    for start in (8..size).step_by(STEP as usize) {
        summer.update(&read(start, STEP)?);
    }
    anyhow::ensure!(read(0, 8)? == summer.digest().to_le_bytes(), "it is damaged");
    let mut most = STEP;
    loop {
        match stored::take(&read(8, most)?) {
            Err(_) if most < size => most *= 2,
            taken => return Ok(taken?.0),
        }
    }
}

fn decode<T: Stored>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let checked =
        bytes.split_first_chunk().filter(|(sum, rest)| **sum == xxh3_64(rest).to_le_bytes());
    stored::take(checked.context("it is damaged")?.1)
}

#[cfg(test)]
mod tests {
    use logstep_protocol::saved::intake::Intake;

    use super::*;

    #[test]
    fn the_head_of_a_large_file_is_read_only_if_all_of_the_file_is_sound() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("plan");
        for sums in [1, 1 << 20] {
            let head = Intake { files: vec![Default::default(); sums], ..Intake::default() };
            let mut bytes = [vec![0; 8], stored::encode(&head).unwrap(), vec![7; 9 << 20]].concat();
            let checksum = xxh3_64(&bytes[8..]);
            bytes[..8].copy_from_slice(&checksum.to_le_bytes());
            fs::write(&path, &bytes).unwrap();
            assert!(check_and_read_head::<Intake>(&path).unwrap() == head);
            *bytes.last_mut().unwrap() = 8;
            fs::write(&path, &bytes).unwrap();
            assert!(check_and_read_head::<Intake>(&path).is_err());
        }
    }
}
