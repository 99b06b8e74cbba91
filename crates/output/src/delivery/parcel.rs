//! Packing one group's folder, and putting it in place.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    path::{self, Path, PathBuf},
    slice,
    sync::Arc,
};

use anyhow::{Context as _, Result, bail};
use logstep_api::{Context, Delivery, Job};
use logstep_io::fs::{self, unreadable};
use logstep_protocol::message::{answer::Arrival, orders::Parcel};
use logstep_state::{errors::is_trouble, files, panics, warn};
use logstep_store::{
    run::{Error, Folder},
    storage::{create_dir_durably, patiently, refresh},
    sum::Sum,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Depot, imprints, outbox};
use crate::{
    access::{Links, close_as, close_as_output, take_over_access},
    check_sizes,
    checksums::{LIST, List},
    inspection, make_folder, named, sync_rename,
    whereabouts::is_empty,
    write_file, write_list,
};

/// Delivers the parcels of one batch.
pub struct Courier<'a> {
    pub job: &'a dyn Job,
    pub delivery: &'a dyn Delivery,
    pub cx: &'a Context,
    pub state: &'a Path,
    pub depot: &'a Depot,
    /// Has their files, by the names in the job's output.
    pub staging: PathBuf,
    pub outbox: Folder,
    /// Tells the batch from others in the same outbox.
    pub batch: u32,
    /// The output that the job is to replace, if there may be one.
    pub old_output: Option<&'a Path>,
    /// See [`Delivery::former_names`].
    pub former_names: &'a [[String; 2]],
}

/// How far a parcel has come.
pub enum Packed {
    /// It lies in the outbox beside a `stub`, and has this [`mark`](mark_of).
    Ready { stub: PathBuf, mark: u64 },
    /// There is nothing to put in place.
    Settled(Arrival),
}

/// What has the name of a group's folder in the destination.
pub enum Occupant {
    /// Nothing, or an empty folder.
    None,
    /// A folder with all the files in its list, at their right sizes.
    Whole,
    /// One with a list, and this flaw.
    Damaged(String),
    /// Something that no job has delivered.
    Foreign(String),
}

impl Courier<'_> {
    /// Fails only if storage or the job does.
    pub fn deliver(&self, parcel: &Parcel) -> Result<Arrival> {
        self.send(parcel, &self.pack(parcel)?)
    }

    /// The first half of that, which leaves the destination alone.
    pub fn pack(&self, parcel: &Parcel) -> Result<Packed> {
        let folder = self.folder_of(parcel);
        match self.fill(parcel, &folder) {
            Ok(list) => self.label(parcel, folder.path(), list.crc),
            Err(error) if matches!(error.downcast_ref(), Some(Error::Damaged { .. })) => {
                self.forget_joins(parcel);
                let _ = fs::remove_dir_all(folder.path());
                Ok(Packed::Settled(Arrival::Damaged(error.to_string())))
            }
            Err(error) => Err(error),
        }
    }

    /// The second half.
    pub fn send(&self, parcel: &Parcel, packed: &Packed) -> Result<Arrival> {
        let (stub, mark) = match packed {
            Packed::Ready { stub, mark } => (stub, *mark),
            Packed::Settled(arrival) => return Ok(arrival.clone()),
        };
        let folder = self.folder_of(parcel);
        let arrival = self.put_in_place(parcel, folder.path(), mark)?;
        // Unless the very same folder is in place, its stub would tell of one that has never left.
        if !matches!(arrival, Arrival::InPlace(found) if found == mark) {
            outbox::remove_stubs(slice::from_ref(stub))?;
        }
        let _ = fs::remove_dir_all(folder.path());
        Ok(arrival)
    }

    /// Leaves the stub of a packed `folder`, unless the very same has gone to the same place before.
    fn label(&self, parcel: &Parcel, folder: &Path, mark: u64) -> Result<Packed> {
        let place = self.delivery.destination().join(&parcel.name);
        let label = xxh3_64_with_seed(path::absolute(&place)?.as_os_str().as_encoded_bytes(), mark);
        if parcel.departed != Some(label) {
            return outbox::leave_stub(folder, label).map(|stub| Packed::Ready { stub, mark });
        }
        if matches!(files::describe(&place), Ok(None)) {
            warn(&[format!(
                "{} was delivered, and is gone from there. Only --overwrite delivers it again",
                place.display()
            )]);
        }
        let _ = fs::remove_dir_all(folder);
        Ok(Packed::Settled(Arrival::InPlace(mark)))
    }

    fn folder_of(&self, parcel: &Parcel) -> Folder {
        self.outbox.child(&format!("{}-{}", self.batch, parcel.slot))
    }

    /// Fills a new `folder` durably, and gives it the last check of any output. Gives the sum of its list.
    fn fill(&self, Parcel { slot, files, notes, .. }: &Parcel, folder: &Folder) -> Result<Sum> {
        let more = panics::catch("more_files", || self.delivery.more_files(*slot, notes, self.cx))?;
        let names = files.keys().map(|name| self.delivery.rename(name));
        let names = names.chain(more.iter().map(|(name, _)| name.as_str()));
        named::check_distinct(names.clone().chain([LIST]))?;
        let dates = make_folder(folder, names)?;

        let (mut list, mut aliases) = (List::default(), BTreeMap::new());
        for (name, &sum) in files {
            let own = self.delivery.rename(name);
            files::rename(&self.staging.join(name), &folder.path_of(own))
                .with_context(|| format!("cannot create {}", folder.path_of(own).display()))?;
            list.0.insert(own.to_owned(), sum);
            aliases.insert(own.to_owned(), name.clone());
        }
        for (name, bytes) in more {
            list.0.insert(name.clone(), write_file(folder, name, &bytes)?.sum);
        }
        let sum = write_list(folder, &list)?;
        // No file bears this date, so only a bookmark spares one its reading.
        let bookmarks = self.depot.bookmarks.clone().with_aliases(aliases);
        inspection::inspect(&list, folder, &[dates.written], &bookmarks).map(|()| sum)
    }

    /// Has the next delivery join the parcel's files afresh.
    fn forget_joins(&self, parcel: &Parcel) {
        let is_its_own = |(_, crc)| parcel.files.values().any(|sum| sum.crc == crc);
        let is_kept = |name: &str| files::parse_joined(name).is_some_and(is_its_own);
        files::delete_all(&files::leftovers(self.depot.folder.path(), is_kept));
    }

    /// The `new` folder's `mark` is known beforehand, since the user may take the folder away as soon as it appears.
    fn put_in_place(&self, parcel: &Parcel, new: &Path, mut mark: u64) -> Result<Arrival> {
        let destination = self.delivery.destination();
        let place = destination.join(&parcel.name);
        // The user may have moved it away. If a mount is missing instead, the rename fails.
        if !self.depot.takes_copies
            && !patiently(|| fs::try_is_dir(destination))
                .with_context(|| fs::unreadable(destination))?
        {
            create_dir_durably(destination).with_context(|| cannot_create(destination))?;
        }
        self.give_access(parcel, &place, new)?;
        // This replaces an empty folder, and fails on anything else.
        let is_taken = |kind| {
            matches!(
                kind,
                ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists | ErrorKind::NotADirectory
            )
        };
        match files::rename(new, &place) {
            Err(error) if is_taken(error.kind()) => {
                match self.check_is_alike(parcel, &place, new) {
                    Ok(found) => mark = found,
                    Err(error) if is_trouble(&error) => return Err(error),
                    // The user has taken it away just now.
                    Err(_) if files::rename(new, &place).is_ok() => {}
                    Err(refusal) => {
                        imprints::take_or_warn(self.state, &place);
                        return Ok(Arrival::Refused(format!("{refusal:#}")));
                    }
                }
            }
            renamed => renamed.with_context(|| cannot_create(&place))?,
        }
        // A node that has put it there before may not have got this far.
        sync_rename(&place).with_context(|| format!("cannot sync {}", destination.display()))?;
        imprints::discard(self.state, &place);
        Ok(Arrival::InPlace(mark))
    }

    /// Readies the `new` folder for its `place`. It is open to nobody who is shut out of the same group's data,
    /// in the old output or in a folder of a former name.
    fn give_access(&self, parcel: &Parcel, place: &Path, new: &Path) -> Result<()> {
        let takes_copies = self.depot.takes_copies;
        let links = if takes_copies { Links::ArePrivate } else { Links::MayBePublished };
        take_over_access(place, new, links)?;
        let formers = self.former_names.iter().filter(|[name, _]| *name == parcel.name);
        let mut names = Vec::from_iter(formers.map(|[_, former]| former.as_str()));
        imprints::apply(self.state, place, new)?;
        for former in names.iter().map(|it| self.delivery.destination().join(it)) {
            // The imprint comes first, since it goes as the next folder arrives.
            imprints::apply(self.state, &former, new).and_then(|()| close_as(&former, new))?;
        }
        // Copies may be meant for other people than the output is.
        names.extend((!takes_copies).then_some(&*parcel.name));
        let Some(output) = self.old_output else { return Ok(()) };
        let files = parcel.files.keys().map(|it| (&**it, new.join(self.delivery.rename(it))));
        let (files, workplace) = (Vec::from_iter(files), self.depot.folder.path());
        close_as_output((output, self.job), (&parcel.name, &names), &files, workplace)
    }

    /// Fails unless what is in the `place` of the `new` folder will do instead. Gives its mark.
    fn check_is_alike(&self, parcel: &Parcel, place: &Path, new: &Path) -> Result<u64> {
        refresh(self.delivery.destination());
        let problem = match Occupant::of(place, self.delivery, true)? {
            Occupant::None => bail!("{} keeps changing", place.display()),
            Occupant::Foreign(refusal) => bail!(refusal),
            Occupant::Damaged(flaw) => flaw,
            Occupant::Whole => {
                let compare = || self.delivery.compare(parcel.slot, place, new, self.cx);
                match panics::catch("compare", compare)? {
                    Some(difference) => describe_misfit(place, &difference),
                    None => {
                        let (list, sum) = List::read(&Folder::new(place, Arc::default()))?;
                        let Some(damage) = self.find_damage(list, place, new)? else {
                            return Ok(sum.crc);
                        };
                        damage
                    }
                }
            }
        };
        bail!("{problem}. {REMEDY}")
    }

    /// Reads those files in the `list` of a `place` that the `new` one has sound copies of, before that is dropped.
    fn find_damage(&self, list: List, place: &Path, new: &Path) -> Result<Option<String>> {
        let folder = Folder::new(place, Arc::default());
        let inode = |path: PathBuf| {
            let found = files::describe(&path).with_context(|| unreadable(&path))?;
            anyhow::Ok(found.map(|it| it.identity.0))
        };
        let progress = |_: &[u8]| {
            self.cx.note_progress();
            if self.cx.is_cancelled() { Err(Error::Cancelled) } else { Ok(()) }
        };
        for (name, sum) in list.0 {
            if inode(place.join(&name))? != inode(new.join(&name))? {
                match folder.open(&name).and_then(|it| it.verify(0, sum, progress)) {
                    Err(damage @ Error::Damaged { .. }) => return Ok(Some(damage.to_string())),
                    checked => checked?,
                }
            }
        }
        Ok(None)
    }
}

/// What the user can do about a folder that is in the way.
pub const REMEDY: &str = "A delivered folder is never replaced: move it elsewhere, and give --overwrite \
                          if this job has delivered it. To keep its permissions, leave an empty one \
                          with those in its place. Or choose another folder for --deliver";

impl Occupant {
    /// If it is `thorough`, it also finds a file that has been edited.
    pub fn of(place: &Path, delivery: &dyn Delivery, thorough: bool) -> Result<Self> {
        let describe = |path: &Path| files::describe(path).with_context(|| unreadable(path));
        let Some(found) = describe(place)? else { return Ok(Self::None) };
        let was_delivered = || match List::read(&Folder::new(place, Arc::default())) {
            Ok((list, _)) => Ok(delivery.could_have_delivered(&list)),
            // The check of its sizes names that flaw.
            Err(Error::Damaged { .. }) => Ok(true),
            Err(error) => Err(error),
        };
        let flawed = if found.is_dir()
            && describe(&place.join(LIST))?.is_some_and(|it| it.is_file())
            && was_delivered()?
        {
            match check_sizes(place).and_then(|()| Ok(thorough && is_edited(place)?)) {
                Ok(false) => return Ok(Self::Whole),
                Ok(true) => Self::Damaged(format!("a file in {} has been edited", place.display())),
                Err(error) if is_trouble(&error) => return Err(error),
                Err(error) => Self::Damaged(format!("{error:#}")),
            }
        } else {
            Self::Foreign(format!(
                "{} exists, and is no folder that --deliver has made: move it elsewhere",
                place.display()
            ))
        };
        let is_free = match patiently(|| is_empty(place)) {
            Ok(is_empty) => is_empty,
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        Ok(if found.is_dir() && is_free { Self::None } else { flawed })
    }
}

/// The CRC of a folder's list of checksums, which tells it from one that has taken its place.
pub fn mark_of(place: &Path) -> Option<u64> {
    patiently(|| fs::read(place.join(LIST))).ok().map(|list| Sum::of(&list).crc)
}

/// Says that the folder in a `place` has this `difference` from the job's.
pub fn describe_misfit(place: &Path, difference: &str) -> String {
    format!("{} was made from other inputs or settings: {difference}", place.display())
}

/// Whether a file has been changed since its folder was delivered. Only those that are no older than the
/// list are read.
fn is_edited(place: &Path) -> Result<bool> {
    let folder = Folder::new(place, Arc::default());
    let ((list, _), (_, listed)) = (List::read(&folder)?, folder.open(LIST)?.size_and_date()?);
    for ((name, &sum), date) in list.0.iter().zip(inspection::dates(&list, &folder)) {
        if date? >= listed {
            match folder.open(name)?.verify(0, sum, |_| Ok(())) {
                Err(Error::Damaged { .. }) => return Ok(true),
                checked => checked?,
            }
        }
    }
    Ok(false)
}

fn cannot_create(path: &Path) -> String {
    format!("cannot create {}", path.display())
}
