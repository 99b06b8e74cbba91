//! What the map tasks read: a sample's lanes, or else its evidence in an earlier output.

use anyhow::{Context as _, bail};
use logstep_api::{Context, Item, NoFiles, Result, Source, TaskId, Trust};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{renames, reuse::Candidates};
use crate::{
    Options,
    archive::{Archived, Choice},
    bam,
    sheet::{Folders, Lane, Roll, RowSet},
    slice::Slice,
};

/// What one of the plan's sources stands for.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    /// Some of one sample's rows, or all of them if it may be reused or has read groups to number.
    pub sets: Vec<RowSet>,
    pub candidates: Candidates,
}

/// What one task reads.
pub enum Work {
    Lane(Lane, Slice),
    Archived { sample: u32, archived: Archived },
}

/// The last byte of an item's data.
const LANE: u8 = 0;
const ARCHIVED: u8 = 1;

impl Rows {
    /// The sources of the sample `name`, which has these `sets` of rows. It has only one if it `may_change_candidates`,
    /// so that its tasks keep their numbers.
    pub fn sources(
        name: &str,
        sets: Vec<RowSet>,
        (candidates, may_change_candidates): (Candidates, bool),
        options: &Options,
    ) -> Result<Vec<Source>> {
        let numbers_groups = options.cram && sets.iter().any(RowSet::has_bam);
        let all = match candidates.is_empty() && !numbers_groups && !may_change_candidates {
            false => vec![Self { sets, candidates }],
            true => sets
                .into_iter()
                .map(|set| Self { sets: vec![set], candidates: Candidates::default() })
                .collect(),
        };
        let source = |rows: Self| {
            let first = rows.sets.first().context("a sample has no rows")?;
            let (name, group) =
                (format!("{} of {name}", first.name().display()), first.sample().into());
            Ok(Source { name, group, data: postcard::to_stdvec(&rows)? })
        };
        all.into_iter().map(source).collect()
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

    /// What the sample is made from.
    pub fn choose(&mut self, folders: &Folders, trust: &Trust) -> Result<Choice> {
        renames::choose(&mut self.candidates, &self.sets, folders, trust)
    }

    /// Finds the files of the sample in `slot`. An item for the evidence takes their place, if it can.
    pub fn list(mut self, slot: u32, folders: &Folders, options: &Options) -> Result<Vec<Item>> {
        let choice = self.choose(folders, &options.trust);
        let mark = |error| match RowSet::are_gone(&self.sets, folders) {
            Ok(true) => NoFiles(error).into(),
            _ if self.candidates.has_lost_that_of(&self.sets, folders) => NoFiles(error).into(),
            _ => error,
        };
        let mut lanes = match choice.map_err(mark)? {
            Choice::Reads(lanes) => lanes,
            Choice::Evidence(archived) => {
                let roll = archived.inventory()?.roll();
                let data = postcard::to_stdvec(&(slot, &archived, roll, ARCHIVED))?;
                let mut item = Item { data, ..Item::file(archived.path())? };
                // The task reads only its own sample's section of the file.
                item.files[0].1.bytes = archived.receipt.bytes;
                // That of the job's own output is no input: it is meant to be deleted with that.
                item.files.retain(|_| !self.candidates.is_own(&archived));
                return Ok(vec![item]);
            }
        };
        if options.cram {
            bam::number_read_groups(&mut lanes, folders.root())?;
        }
        let item = |lane: Lane| {
            let mut item = Lane { sample: slot, ..lane }.into_item(options.task_size)?;
            item.data.push(LANE);
            Ok(item)
        };
        lanes.into_iter().map(item).collect()
    }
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
        let (_, archived, roll) = postcard::from_bytes::<(u32, Archived, Roll)>(data).ok()?;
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
