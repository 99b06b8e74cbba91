//! The read groups of BAM and CRAM inputs, and their places in the header of their sample's CRAM file.
//!
//! A CRAM record names its read group by its place in the header, so every task must know that
//! without hearing from the others. The sheet's rows come first, and the first group of a row's first
//! file takes the row's place. All others are *extra* groups, numbered from 1 as the sample's files
//! are listed. See `journal/libraries.md`.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    path::Path,
};

use anyhow::{Context, Result, bail};
use logstep_api::parallel;
use logstep_cram::{Limits, Reader, Reference, StoredGroup};

use super::samples::OneSample;
use crate::{
    fastq::source,
    sheet::{Format, Lane, Library, Numbering, ReadGroup, ReadOrigin},
};

/// The read groups of one file, as a task finds them.
#[derive(Default)]
pub struct ReadGroups {
    by_id: HashMap<Box<[u8]>, ReadOrigin>,
    /// Each one's [number](ReadOrigin::extra_group), and its [`ReadGroup`] as text.
    described: Vec<(u32, String)>,
    /// That of the reads which name none of them.
    unlisted: ReadOrigin,
    has_unlisted_reads: bool,
}

/// A header is read without one.
struct NoReference;

/// Gives a [`Numbering`] to those of a sample's `lanes` that need one. Their paths start from `folder`.
pub fn number(lanes: &mut [Lane], folder: &Path) -> Result<()> {
    if lanes.len() < 2 {
        return Ok(());
    }
    let (files, others): (Vec<_>, Vec<_>) =
        lanes.iter_mut().partition(|lane| lane.format == Format::Bam);
    let mut taken: HashSet<_> = others.iter().map(|lane| lane.name.clone()).collect();
    let count = |path: &Path| read_header(path, |it| it.read_groups().len() as u32);
    let counts = parallel::map_on(8, &files, |lane| count(&folder.join(&lane.files[0].0)));
    let (mut starts, mut extras_of_sample) = (Vec::new(), 0);
    for (lane, count) in files.iter().zip(counts) {
        let takes_place_of_row = taken.insert(lane.name.clone());
        starts.push((takes_place_of_row, extras_of_sample));
        extras_of_sample += count?.max(1) - u32::from(takes_place_of_row);
    }
    for (lane, (takes_place_of_row, extras_before)) in files.into_iter().zip(starts) {
        let numbering = Numbering { takes_place_of_row, extras_before, extras_of_sample };
        lane.numbering = (extras_of_sample > 0).then_some(numbering);
    }
    Ok(())
}

/// The libraries that `--cram` has given to reads without one: the sample's name. If that was taken, earlier
/// releases added `.2`.
fn made_up_libraries(reader: &Reader) -> HashSet<Box<[u8]>> {
    let groups = || reader.read_groups().iter().filter(|_| reader.history().has_logstep);
    // If another tool has changed `SM`, the `ID` still starts with the former name.
    let is_named_for = |group: &StoredGroup, name: &[u8]| {
        matches!(group.id.strip_prefix(name), Some([] | [b'.', ..]))
    };
    let is_made_up = |it: &&StoredGroup| {
        it.library == it.sample || is_named_for(it, &it.library) && !is_named_for(it, &it.sample)
    };
    let mut names = HashSet::from_iter(groups().filter(is_made_up).map(|it| it.library.clone()));
    let numbered =
        groups().filter(|it| it.library.strip_suffix(b".2").is_some_and(|it| names.contains(it)));
    names.extend(Vec::from_iter(numbered.map(|it| it.library.clone())));
    names
}

/// Refuses a `sample` if one of its `lanes` names the library that `--cram` has made up for another, under
/// the sample's former name. Those two would be parted.
pub fn check_libraries(sample: &str, lanes: &[Lane], folder: &Path) -> Result<()> {
    let library_of = |lane: &Lane| ReadGroup::parse(&lane.name).library.to_owned();
    let unnamed = lanes.iter().filter(|it| it.format == Format::Bam && library_of(it).is_empty());
    for path in unnamed.map(|it| folder.join(&it.files[0].0)) {
        let made_up = read_header(&path, made_up_libraries)?;
        let mut named = lanes.iter().map(library_of).filter(|it| it != sample);
        if let Some(library) = named.find(|it| made_up.contains(it.as_bytes())) {
            bail!(
                "a row of sample {sample} has the `library` {library}, which in {} stands for none. Give \
                 that file's row this `library` too, so that duplicates are found between them",
                path.display()
            );
        }
    }
    Ok(())
}

/// Has `take` look at a file's header. If that is damaged, it is left for the file's tasks to report.
fn read_header<T: Default>(path: &Path, take: impl FnOnce(&Reader) -> T) -> Result<T> {
    const MOST_BYTES: usize = 256 << 20;
    let limits =
        Limits { usual_bytes: MOST_BYTES, most_bytes: MOST_BYTES, take_turn: &|| Box::new(()) };
    let read = || {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        anyhow::Ok(take(&Reader::open(file, size, &NoReference, limits)?))
    };
    let is_of_storage = |cause: &io::Error| cause.raw_os_error().is_some();
    match read() {
        Err(error) if !error.chain().any(|it| it.downcast_ref().is_some_and(is_of_storage)) => {
            Ok(T::default())
        }
        found => found.with_context(|| source::unreadable(path)),
    }
}

impl ReadGroups {
    /// For the file of `lane`, which `reader` has open.
    pub fn new(reader: &Reader, sample: &OneSample, lane: &Lane) -> Self {
        let (stored, nameless) = (reader.read_groups(), [StoredGroup::default()]);
        let made_up = made_up_libraries(reader);
        let stored = if stored.is_empty() { &nameless } else { stored };
        let numbering = lane.numbering.unwrap_or(Numbering {
            takes_place_of_row: true,
            extras_before: 0,
            extras_of_sample: stored.len() as u32 - 1,
        });
        let of_row = numbering.takes_place_of_row.then_some(0);
        let numbers = of_row.into_iter().chain(numbering.extras_before + 1..);

        let (row, mut groups) = (ReadGroup::parse(&lane.name), Self::default());
        for (group, extra_group) in stored.iter().zip(numbers) {
            // Nothing of another sample's unused group is passed on.
            let mut group = if sample.is_foreign(&group.id) { &nameless[0] } else { group }.clone();
            if made_up.contains(&*group.library) {
                group.library = Box::default();
            }
            let library = Library::named(&group.library);
            if !group.id.is_empty() || stored[0].id.is_empty() {
                groups.by_id.insert(group.id.clone(), ReadOrigin { library, extra_group });
            }
            groups.described.push((extra_group, row.completed_by(&group)));
        }
        // Without a library in the sheet they have none, and so share a last group with all such.
        groups.unlisted.extra_group = match row.library {
            "" if !stored[0].id.is_empty() => numbering.extras_of_sample + 1,
            _ => groups.described[0].0,
        };
        groups
    }

    /// That of a read whose `RG` tag is `id`.
    pub fn origin_of(&mut self, id: &[u8]) -> ReadOrigin {
        let listed = self.by_id.get(id).copied();
        self.has_unlisted_reads |= listed.is_none();
        listed.unwrap_or(self.unlisted)
    }

    /// The number and the text of each group that the header must be told of by the slice of this `index`.
    pub fn into_described(mut self, index: u64) -> Vec<(u32, String)> {
        let last = self.unlisted.extra_group;
        let needs_last = self.has_unlisted_reads && last != self.described[0].0;
        self.described.retain(|_| index == 0);
        self.described.extend(needs_last.then(|| (last, String::new())));
        self.described
    }
}

impl Reference for NoReference {
    fn find(&self, _: &str, _: &dyn Fn(u64, [u8; 16]) -> bool) -> Option<usize> {
        None
    }

    fn fetch(&self, _: usize, _: u64, _: &mut [u8]) {}
}
