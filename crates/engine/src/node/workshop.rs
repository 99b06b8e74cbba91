//! What a node needs to work on pairs: the job, its plan and its folders.

use std::sync::Arc;

use anyhow::Result;
use logstep_collective::view::Epoch;
use logstep_store::{
    ranges::RangeSet,
    run::{Appender, Error, KeyRange, Merge, MergeLimits, Piece, Run},
};

use super::{
    mapper,
    pack::Pack,
    site::{Site, blocking},
};
use crate::{
    Job,
    files::{self, Folders, Own},
    job::{self, Context},
    launch::plans::{self, Blueprint},
    protocol::{local::Loaded, orders::Phase, usage::Usage},
};

/// A node whose host has the shared files.
pub struct Workshop {
    pub site: Arc<Site>,
    pub plan: Blueprint,
    pub node: Arc<job::Node>,
    pub folders: Folders,
}

/// Whether a spill may come to be named by a commit record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// It may, so it is synced while the file is at hand.
    Synced,
    /// It is gone with the wave.
    Passing,
}

impl Workshop {
    /// Reads the plan and starts the map workers.
    pub fn open_in_background(site: Arc<Site>, loaded: Loaded) {
        drop(blocking(move || {
            if let Err(error) = Self::open(&site, loaded) {
                site.fail(&error);
            }
        }));
    }

    pub fn job(&self) -> &dyn Job {
        self.site.assignment.job.as_ref()
    }

    pub fn context(&self) -> Context {
        Context::new(self.node.clone())
    }

    /// Joins the host's file of a phase.
    pub fn pack(&self, epoch: Epoch, phase: Phase) -> Appender {
        let name = files::pack_name(epoch, phase, self.site.id.host);
        let pack = Pack::new(self.site.clone(), self.folders.runs.path().join(&name));
        self.folders.runs.write_through(name, pack)
    }

    /// Merges the pieces' records within `keys` into a file of their own.
    pub fn spill(
        &self,
        pieces: &[Piece],
        keys: &KeyRange,
        durability: Durability,
    ) -> Result<Piece, Error> {
        let (file, owner) = self.folders.runs.create(self.site.file_name(Own::Spill))?;
        let merge = Merge::open(
            pieces,
            keys.clone(),
            &self.folders.runs,
            self.site.budget.merge_limits(1),
        )?;
        let run = merge.write_to(&file, pieces.iter().map(|piece| piece.run.bytes()).sum())?;
        if durability == Durability::Synced {
            file.sync()?;
        }
        self.site.usage().spilled_bytes += run.bytes;
        let units: RangeSet = pieces.iter().map(|piece| &piece.units).collect();
        Ok(Piece { run: Run::Stored { run, index: None, owner: Some(owner) }, units })
    }

    /// Merges the smallest stored runs, until one merge within `limits` can read all that are left.
    pub fn bound_fan_in(
        &self,
        pieces: &mut Vec<Piece>,
        keys: &KeyRange,
        limits: MergeLimits,
    ) -> Result<(), Error> {
        loop {
            let stored = pieces.iter().filter(|piece| !piece.run.in_memory()).count();
            if stored <= limits.fan_in() {
                return Ok(());
            }
            let merged =
                (stored - limits.fan_in() + 1).min(self.site.budget.merge_limits(1).fan_in());
            pieces.sort_by_key(|piece| {
                (!piece.run.in_memory(), std::cmp::Reverse(piece.run.bytes()))
            });
            let smallest = pieces.split_off(pieces.len() - merged);
            pieces.push(self.spill(&smallest, keys, Durability::Passing)?);
        }
    }

    fn open(site: &Arc<Site>, loaded: Loaded) -> Result<()> {
        let Loaded { dir, took, storage_read_bytes, .. } = loaded;
        let (plan, data) = plans::open_blueprint(&dir)?;
        let workshop = Arc::new(Self {
            site: site.clone(),
            node: job::Node::new(data, dir, site.budget.threads, site.memory_bytes),
            folders: Folders::new(&site.assignment.state, &plan.out, site.traffic.clone()),
            plan,
        });
        if site.workshop.set(workshop.clone()).is_ok() {
            site.usage().add(Usage { shared_load: took, storage_read_bytes, ..Usage::default() });
            mapper::start_workers(&workshop)?;
            site.news.notify_one();
        }
        Ok(())
    }
}
