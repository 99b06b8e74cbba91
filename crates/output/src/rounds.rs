//! The rounds in which the nodes fill a staging folder: they join files, read large ones back, and link the rest.

use std::{collections::BTreeSet, mem, time::SystemTime};

use anyhow::Result;
use logstep_protocol::{
    appended::STRIPE_BYTES, message::orders::AssemblyOp, saved::files::Content,
};
use logstep_store::run::Folder;

use super::{
    joining::{Joins, Workshop},
    layout::Making,
    read_back::Reading,
};

/// One node reads a saved file back, unless that is over so many times its share of all such files.
const MOST_SHARES: u64 = 4;

/// What the nodes are to do next.
pub enum Round {
    /// Join some files, or read them back.
    Joins(Vec<AssemblyOp>),
    /// Link all others. This is the last round.
    Links(Vec<AssemblyOp>),
}

/// The rounds that are left for one folder.
pub struct Rounds {
    joins: Joins,
    /// The saved files that are to be linked, by their names in the output.
    links: Vec<(String, Content)>,
    /// Those of them whose reading is still to be shared among the nodes.
    large: Vec<(String, Content)>,
    /// Where they lie, and the date that they are given.
    parts: Folder,
    date: SystemTime,
    launch: u64,
}

impl Round {
    /// The files that it links, under their names in the output.
    pub(super) fn linked(&self) -> impl Iterator<Item = Content> {
        let (Self::Joins(ops) | Self::Links(ops)) = self;
        ops.iter().filter_map(|op| match op {
            AssemblyOp::Link { part, name, .. } => Some(Content { file: name.clone(), ..*part }),
            _ => None,
        })
    }
}

impl Rounds {
    /// The files that are linked lie in `parts`, and get this `date`.
    pub fn new(
        shop: Workshop,
        date: SystemTime,
        makings: Vec<Making>,
        parts: &Folder,
    ) -> Result<Self> {
        let (mut links, mut recipes) = (Vec::new(), Vec::new());
        for making in makings {
            match making {
                Making::Link(name, part) => links.push((name, part)),
                Making::Join(recipe) => recipes.push(recipe),
            }
        }
        let share = links.iter().map(|(_, part)| part.sum.bytes).sum::<u64>() / shop.nodes as u64;
        let most = MOST_SHARES * share.max(STRIPE_BYTES);
        let large = links.iter().filter(|(_, part)| part.sum.bytes > most).cloned().collect();
        let (launch, parts) = (shop.launch, parts.clone());
        Ok(Self { joins: Joins::new(shop, recipes)?, links, large, parts, date, launch })
    }

    /// The saved files that will be linked before they are read back.
    pub fn linked_early(&self) -> BTreeSet<String> {
        self.large.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Takes the nodes' answers to the last round, if there was one, and gives the next.
    pub fn advance(&mut self, stretches: Vec<Content>) -> Result<Round> {
        if let Some(ops) = self.joins.advance(stretches)? {
            return Ok(Round::Joins(ops));
        }
        // These come last, so that the nodes go on from where their early readings have ended.
        let (folder, date, launch) = (&self.parts, self.date, self.launch);
        for (name, Content { file, sum, .. }) in &mem::take(&mut self.large) {
            self.joins.share_reading(&Reading { folder, file, name, sum: *sum, date, launch })?;
        }
        let link = |(name, part)| AssemblyOp::Link { part, name, date };
        Ok(match self.joins.advance(Vec::new())? {
            Some(ops) => Round::Joins(ops),
            None => Round::Links(mem::take(&mut self.links).into_iter().map(link).collect()),
        })
    }

    /// The files that have been joined, and how much of them the last check will have to read.
    pub fn into_joined(self) -> (Vec<Content>, u64) {
        (self.joins.contents, self.joins.unchecked_bytes)
    }
}
