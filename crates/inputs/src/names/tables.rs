//! The hosts' tables of mounts, on record.
//!
//! Nothing tells a host that it lacks a mount, and the one that has it may be paused, cut off or dead by the
//! time it is asked. So each host leaves its table in the state folder as it starts. A table that is then
//! never *heard* on some paths still shows whether its host could have found anything else there.
//!
//! ```text
//! mounts/table-DIGEST          one for each table
//! mounts/host-N-of-ALL         the name and the table of one host of a command for several
//! mounts/heard-TOPIC-DIGEST    a host with that table has looked, and has found no more
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fmt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result};
use logstep_api::parallel;
use logstep_collective::view::Mounts;
use logstep_io::{fs, mounts::Mount, sync::mpsc, thread};
use logstep_launcher::options::ClusterOptions;
use logstep_protocol::message::record::Launch;
use logstep_state::files;
use logstep_store::{
    anchor::Anchor,
    retry::Outlast,
    storage::{create_once, ensure_dir, patiently, refresh, replace_within},
    stuck::Patience,
};
use logstep_timing::GRACE;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

const FOLDER: &str = "mounts";

/// One host's mounts that may hold inputs, in order. Each is its point, and its [description](Mount::describe).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Table(Vec<(OsString, String)>);

/// A host that has started, and whose table nobody has been heard for.
pub struct Unheard {
    pub table: Table,
    name: String,
}

/// Why there is no output: an [`Unheard`] host has another mount at this point.
#[derive(Debug)]
pub struct Doubt {
    point: PathBuf,
    host: String,
    folder: PathBuf,
}

impl Table {
    /// This host's, as it is now.
    pub fn own() -> Self {
        Self::of(&fs::mounts())
    }

    pub fn of(mounts: &[Mount]) -> Self {
        Self(mounts.iter().map(|it| (it.point.clone().into(), it.describe())).collect())
    }

    /// What hosts tell each other of it.
    pub fn digest(&self) -> Mounts {
        Mounts(self.signature(&["/".into()]) as u32)
    }

    /// The digest of the mounts that hold one of the `roots`, or lie below one.
    pub fn signature(&self, roots: &[OsString]) -> u64 {
        xxh3_64(Vec::from_iter(self.around(roots).map(|(_, it)| it.as_str())).join("\n").as_bytes())
    }

    /// The points of those mounts that are not in both tables.
    pub fn points_unlike(&self, other: &Self, roots: &[OsString]) -> BTreeSet<PathBuf> {
        let [ours, theirs] = [self, other].map(|it| BTreeSet::from_iter(it.around(roots)));
        ours.symmetric_difference(&theirs).map(|(point, _)| point.into()).collect()
    }

    fn point_unlike(&self, other: &Self, roots: &[OsString]) -> Option<PathBuf> {
        self.points_unlike(other, roots).pop_last()
    }

    fn around<'a>(&'a self, roots: &'a [OsString]) -> impl Iterator<Item = &'a (OsString, String)> {
        let is_within = |inner: &OsString, outer| Path::new(inner).starts_with(outer);
        let holder = move |root| self.0.iter().rfind(|(point, _)| is_within(root, point));
        let is_below = move |point| roots.iter().any(|root| is_within(point, root));
        roots.iter().filter_map(holder).chain(self.0.iter().filter(move |(it, _)| is_below(it)))
    }

    /// Puts it on record, as that of the host with these `options`. One that cannot write may still be asked.
    pub fn leave(self, anchor: &Anchor, options: &ClusterOptions) {
        let (anchor, options) = (anchor.clone(), options.clone());
        let (done, stored) = mpsc::channel();
        let _ = thread::spawn("table", move || done.send(self.store(&anchor, &options)));
        // The others may launch without a host that waits longer. The write goes on.
        let _ = stored.recv_timeout(GRACE);
    }

    fn store(&self, anchor: &Anchor, options: &ClusterOptions) -> Result<()> {
        let (digest, all) = (self.digest(), logstep_launcher::share(options).all);
        let path = table_path(anchor, digest);
        match read::<Self>(&path) {
            Ok(Some(_)) => {}
            Ok(None) => write(anchor, &path, self, Writers::Many)?,
            Err(_) => write(anchor, &path, self, Writers::One)?,
        }
        let Some(number) = logstep_launcher::host_number(options) else { return Ok(()) };
        let path = folder_of(anchor).join(format!("host-{number}-of-{all}"));
        write(anchor, &path, &(digest, logstep_launcher::host_name(options)), Writers::One)
    }
}

impl Unheard {
    pub fn doubt(&self, anchor: &Anchor, point: PathBuf) -> Doubt {
        Doubt { point, host: self.name.clone(), folder: folder_of(anchor) }
    }
}

impl std::error::Error for Doubt {}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (host, point, folder) = (&self.host, self.point.display(), self.folder.display());
        write!(
            f,
            "host {host} has another mount at {point} than the hosts that did the work, and has not said \
             what it finds there. The work is saved. Mend the mounts, and run the same command with that \
             host. If it is the one that is wrong, you may instead delete {folder}/host-*"
        )
    }
}

/// Refuses to make the output of a `launch` if a host that has not been heard may find further inputs.
pub fn check(
    anchor: &Anchor,
    options: &ClusterOptions,
    launch: &Launch,
    tick: &dyn Fn(),
) -> Result<()> {
    let Launch { names, mounts, roots, .. } = launch;
    if roots.is_empty() {
        return Ok(());
    }
    awaiting_hosts(tick, || {
        let hosts = unheard(anchor, options, *names, mounts)?;
        if hosts.is_empty() {
            return Ok(());
        }
        let known = recall(anchor, &[heard(anchor, *names)?, mounts.clone()].concat())?;
        let (known, own) =
            (BTreeSet::from_iter(known.iter().map(|it| it.signature(roots))), Table::own());
        let mut others = hosts.iter().filter(|it| !known.contains(&it.table.signature(roots)));
        let doubt = |it: &Unheard| Some(it.doubt(anchor, own.point_unlike(&it.table, roots)?));
        others.find_map(doubt).map_or(Ok(()), |doubt| Err(doubt.into()))
    })
}

/// Repeats a `check` for a while if it ends in a [`Doubt`], since that host may only just have started. `tick` is
/// called each time.
pub fn awaiting_hosts(tick: &dyn Fn(), mut check: impl FnMut() -> Result<()>) -> Result<()> {
    Outlast::Outage.errors(Error::is::<Doubt>, || check().inspect_err(|_| tick()))
}

/// Notes that a host with this `table` has been heard on a `topic`, which is a digest or an id.
pub fn note_heard(anchor: &Anchor, topic: u64, table: Mounts) -> Result<()> {
    write(anchor, &heard_path(anchor, topic, table), &(), Writers::Many)
}

/// The same for this host's own, unless that has been noted. A failure can only make the leader doubt it.
pub fn note_own_heard(anchor: &Anchor, topic: u64) {
    let (anchor, table) = (anchor.clone(), Table::own().digest());
    let _ = Patience::default().wait_for(move || {
        Ok(fs::try_exists(heard_path(&anchor, topic, table))?
            || note_heard(&anchor, topic, table).is_ok())
    });
}

/// One host of this command for each table that has not been heard on a `topic`, and is not `known`.
pub fn unheard(
    anchor: &Anchor,
    options: &ClusterOptions,
    topic: u64,
    known: &[Mounts],
) -> Result<Vec<Unheard>> {
    if logstep_launcher::host_number(options).is_none() {
        return Ok(Vec::new());
    }
    let ending = format!("-of-{}", logstep_launcher::share(options).all);
    let records = list(anchor, |name| name.ends_with(&ending))?;
    let mut hosts = BTreeMap::new();
    for host in parallel::map(&records, |it| read::<(Mounts, String)>(it)) {
        hosts.extend(host?);
    }
    heard(anchor, topic)?.iter().chain(known).for_each(|table| _ = hosts.remove(table));
    let describe = |(&table, name): (&Mounts, &String)| {
        let table = read(&table_path(anchor, table))?;
        Ok(table.map(|table| Unheard { table, name: name.clone() }))
    };
    let found = parallel::map(&Vec::from_iter(&hosts), |&it| describe(it));
    found.into_iter().filter_map(Result::transpose).collect()
}

/// The tables that have been noted as heard on a `topic`.
pub fn heard(anchor: &Anchor, topic: u64) -> Result<Vec<Mounts>> {
    let start = format!("heard-{topic:016x}-");
    let digest_in = |path: &PathBuf| {
        u32::from_str_radix(path.file_name()?.to_str()?.strip_prefix(&start)?, 16).ok().map(Mounts)
    };
    Ok(list(anchor, |name| name.starts_with(&start))?.iter().filter_map(digest_in).collect())
}

/// Those with these `digests`, as far as they are on record.
pub fn recall(anchor: &Anchor, digests: &[Mounts]) -> Result<Vec<Table>> {
    let found = parallel::map(digests, |&it| read(&table_path(anchor, it)));
    found.into_iter().filter_map(Result::transpose).collect()
}

/// For a job that is refused before it has begun.
pub fn forget_all(anchor: &Anchor) {
    files::delete_all(&[folder_of(anchor)]);
}

fn folder_of(anchor: &Anchor) -> PathBuf {
    anchor.home().join(FOLDER)
}

fn table_path(anchor: &Anchor, Mounts(digest): Mounts) -> PathBuf {
    folder_of(anchor).join(format!("table-{digest:08x}"))
}

fn heard_path(anchor: &Anchor, topic: u64, Mounts(digest): Mounts) -> PathBuf {
    folder_of(anchor).join(format!("heard-{topic:016x}-{digest:08x}"))
}

fn list(anchor: &Anchor, wanted: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
    let folder = folder_of(anchor);
    refresh(&folder);
    files::list(&folder, wanted).with_context(|| fs::unreadable(&folder))
}

/// How many hosts write a file at once.
#[derive(Clone, Copy)]
enum Writers {
    One,
    /// They all write the same. GlusterFS deadlocks if they each rename a draft to its name.
    Many,
}

fn write(anchor: &Anchor, path: &Path, value: &impl Serialize, writers: Writers) -> Result<()> {
    let mut bytes = postcard::to_stdvec(value)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let write = || {
        anchor.find(anchor.home())?;
        ensure_dir(folder_of(anchor))?;
        match writers {
            Writers::One => replace_within(anchor, path, bytes.clone(), |_| Ok(())),
            Writers::Many => create_once(path, &bytes, |draft| anchor.create_new(draft)),
        }
    };
    patiently(write).with_context(|| format!("cannot write {}", path.display()))
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let decode = |bytes: Vec<u8>| {
        let (value, sum) = bytes.split_last_chunk()?;
        postcard::from_bytes(value).ok().filter(|_| xxh3_64(value).to_le_bytes() == *sum)
    };
    let bytes =
        fs::if_present(patiently(|| fs::read(path))).with_context(|| fs::unreadable(path))?;
    let damaged = || format!("{} is damaged: delete it", path.display());
    bytes.map(|it| decode(it).with_context(damaged)).transpose()
}
