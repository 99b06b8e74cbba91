//! What the map tasks read: a sample's lanes, or else its evidence in an earlier output.

use anyhow::{Context as _, bail};
use logstep_api::{Context, Item, NoFiles, Result, Source, TaskId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{gone::Project, reuse::Candidates};
use crate::{
    Options,
    archive::{Archived, Candidate},
    bam,
    sheet::{EvidenceId, Format, Lane, ONE_GVCF, Roll, RowSet},
    slice::Slice,
    study::Sample,
};

/// What one of the plan's sources stands for.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    /// Some of one sample's rows, or all of them if it may be reused or has read groups to number. They come first, so
    /// that later builds can read them.
    pub sets: Vec<RowSet>,
    /// The evidence that the sheet names in their place.
    pub pin: Option<EvidenceId>,
    pub sample: String,
    pub candidates: Candidates,
}

/// What one task reads.
pub enum Work {
    Lane(Lane, Slice),
    Archived { sample: u32, archived: Archived },
}

/// The data of an item for evidence: the slot, the evidence, bytes that only earlier releases have used, and its files.
type StoredEvidence = (u32, Archived, Option<Vec<u8>>, Roll);

/// The last byte of an item's data.
const LANE: u8 = 0;
const ARCHIVED: u8 = 1;

impl Rows {
    /// The sources of the `sample` of this number, which has these `sets` of rows. It has only one if it
    /// `may_change_candidates`, so that its tasks keep their numbers.
    pub fn sources(
        (number, sample): (u64, &Sample),
        sets: Vec<RowSet>,
        (candidates, may_change_candidates): (Candidates, bool),
        options: &Options,
    ) -> Result<Vec<Source>> {
        let source = |sets: Vec<RowSet>, candidates| {
            let first = match sample.pin {
                Some(id) => format!("evidence {id}"),
                None => sets.first().context("a sample has no rows")?.name().display().to_string(),
            };
            let rows = Self { sets, pin: sample.pin, sample: sample.name.clone(), candidates };
            let name = format!("{first} of {}", sample.name);
            Ok(Source { name, group: number, data: postcard::to_stdvec(&rows)? })
        };
        let numbers_groups = options.cram && sets.iter().any(RowSet::has_bam);
        let has_candidates = !candidates.all.is_empty() || candidates.unlisted_files > 0;
        match has_candidates || numbers_groups || may_change_candidates {
            true => Ok(vec![source(sets, candidates)?]),
            false => sets.into_iter().map(|set| source(vec![set], Candidates::default())).collect(),
        }
    }

    /// All rows of the sample that has these `sources`, unless its slot is vacant.
    pub fn joined(sources: &[Source]) -> Result<Option<Self>> {
        let mut all: Option<Self> = None;
        for source in sources.iter().filter(|it| !it.is_vacant()) {
            let rows: Self = postcard::from_bytes(&source.data)?;
            match &mut all {
                Some(all) => all.sets.extend(rows.sets),
                None => all = Some(rows),
            }
        }
        Ok(all)
    }

    /// See [`Job::essence_of`](logstep_api::Job::essence_of). Digests of this are stored.
    pub fn essence(&self) -> impl Serialize {
        (Vec::from_iter(self.sets.iter().map(RowSet::essence)), self.pin)
    }

    /// Gives `add` an item for each lane of the sample in `slot`, or else one for its evidence.
    pub fn list(
        &self,
        slot: u32,
        project: Project,
        add: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let Self { sets, pin, sample, candidates } = self;
        let Project { folders, options, .. } = project;
        // Saved work needs the output that it has reused no more than it needs reads.
        let mark = |error, is_gone| if is_gone { NoFiles(error).into() } else { error };
        if let Some(id) = *pin {
            let is_gone = |it: &Candidate| matches!(it.archived.output.try_exists(), Ok(false));
            if candidates.all.iter().all(is_gone) {
                return Err(mark(project.lacks_evidence(sample, id), true));
            }
            let is_gone = || candidates.all.iter().all(|it| it.archived.is_gone());
            return add(item_of(slot, candidates.pinned().map_err(|it| mark(it, is_gone()))?)?);
        }
        let files = project.files(sample, sets, &candidates.all)?;
        let has_gvcf = sets.iter().flat_map(RowSet::libraries).any(|it| it.0 == Format::Gvcf);
        if let Some(set) = sets.first().filter(|_| has_gvcf && files.count() > 1) {
            bail!("{} matches {} files, and {ONE_GVCF}", set.name().display(), files.count());
        }
        let evidence = candidates.made_from(self, &files, project);
        if let Some(evidence) =
            evidence.map_err(|it| mark(it, candidates.has_lost_that_of(&files)))?
        {
            drop(files);
            return add(item_of(slot, evidence)?);
        }
        let add_lane = |lane: Lane| {
            let mut item = Lane { sample: slot, ..lane }.into_item(options.task_size)?;
            item.data.push(LANE);
            add(item)
        };
        if !options.cram || !sets.iter().any(RowSet::has_bam) {
            return files.lanes().try_for_each(add_lane);
        }
        let mut lanes = Vec::from_iter(files.lanes());
        bam::number_read_groups(&mut lanes, folders.root())?;
        lanes.into_iter().try_for_each(add_lane)
    }
}

/// The item that takes the evidence of the sample in `slot`.
fn item_of(slot: u32, Candidate { archived, is_own, .. }: &Candidate) -> Result<Item> {
    let stored: StoredEvidence = (slot, archived.clone(), None, archived.inventory()?.roll());
    let data = postcard::to_stdvec(&(stored, ARCHIVED))?;
    let mut item = Item { data, ..Item::file(archived.path())? };
    // The task reads only its own sample's section of the file.
    item.files[0].1.bytes = archived.receipt.bytes;
    // That of the job's own output is no input: it is meant to be deleted with that.
    item.files.retain(|_| !is_own);
    Ok(item)
}

impl Work {
    pub fn of(task: TaskId, cx: &Context) -> Result<Self> {
        let (item, index) = cx.item_of(task)?;
        Self::of_item(item, index).with_context(|| format!("task {task}"))
    }

    /// If an item is a sample's evidence, a hash of its checksum, and of whether a CRAM file comes with it.
    pub fn checksum_of(item: &Item) -> Option<u64> {
        let (_, data) = item.data.split_last().filter(|(kind, _)| **kind == ARCHIVED)?;
        let (slot, Archived { receipt, cram, .. }) = postcard::from_bytes::<(u32, _)>(data).ok()?;
        Some(xxh3_64(&postcard::to_stdvec(&(slot, receipt.checksum(), cram.is_some())).ok()?))
    }

    /// If an item is a sample's evidence, the files that this was made from. Releases up to 0.2.0 did not list them,
    /// and evidence of format 1 names none.
    pub fn roll_of(item: &Item) -> Option<Roll> {
        let (_, data) = item.data.split_last().filter(|(kind, _)| **kind == ARCHIVED)?;
        let (_, archived, _, roll) = postcard::from_bytes::<StoredEvidence>(data).ok()?;
        (archived.receipt.files() > 0).then_some(roll)
    }

    /// That of an item's task of this `index`.
    pub fn of_item(mut item: Item, index: u64) -> Result<Self> {
        match item.data.pop() {
            Some(LANE) => {
                let (lane, slice) = Lane::of_item(item, index)?;
                Ok(Self::Lane(lane, slice))
            }
            Some(ARCHIVED) => {
                let (sample, archived) = postcard::from_bytes(&item.data)?;
                Ok(Self::Archived { sample, archived })
            }
            _ => bail!("its listing is damaged"),
        }
    }
}
