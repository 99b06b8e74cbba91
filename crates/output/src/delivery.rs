//! Giving each named group [an output of its own](logstep_api::Delivery), as soon as it is finished.
//!
//! The leader stages the files of a few groups as it would the job's output ([`Batch`]), and the nodes join,
//! read back and link them by the same steps. That leaves second names and bookmarks, so the job's output
//! neither joins nor reads them again. One node then packs each group's [`parcel`] in the epoch's
//! [`outbox`], and renames it to the destination. See `journal/delivery.md`.

pub mod imprints;
pub mod outbox;
pub mod parcel;
pub mod twins;

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use logstep_protocol::{
    message::orders::{AssemblyOp, Parcel},
    saved::files::{AppendedFile, Body, Content},
};
use logstep_state::files::Folders;
use logstep_store::run::Folder;

use super::{
    Round, Rounds,
    joining::{Recipe, Workshop},
    layout::{self, Making},
    make_folder,
    read_back::Bookmarks,
};

/// Where deliveries are made ready. A folder can be renamed from there to the destination.
#[derive(Clone)]
pub struct Depot {
    pub folder: Folder,
    /// Those of the files in it.
    pub bookmarks: Bookmarks,
    /// Whether saved files cannot be linked into it.
    pub takes_copies: bool,
}

/// The files of some groups, as they are assembled.
pub struct Batch {
    /// There is none once the last round has been given out.
    rounds: Option<Rounds>,
    pub parcels: Vec<Parcel>,
}

impl Depot {
    /// That of the job's own output, unless the launch has chosen a folder for `copies`.
    pub fn new(folders: &Folders, copies: Option<&Path>) -> Self {
        let bookmarks = Bookmarks::new(folders.runs.anchor().home());
        let (folder, bookmarks) = match copies {
            Some(path) => (Folder::new(path, folders.out.traffic().clone()), bookmarks.of_copies()),
            None => (folders.out.clone(), bookmarks),
        };
        Self { folder, bookmarks, takes_copies: copies.is_some() }
    }

    /// Makes the staging folder `name` for the `files` of some `groups`, each given by its slot and its name.
    pub fn stage(
        &self,
        name: &str,
        groups: impl Iterator<Item = (u32, String)>,
        files: Vec<AppendedFile>,
        (launch, nodes): (u64, usize),
    ) -> Result<Batch> {
        let parcel = |(slot, name)| (u64::from(slot), Parcel { slot, name, ..Parcel::default() });
        let mut parcels = BTreeMap::from_iter(groups.map(parcel));
        for AppendedFile { group, name, content, note } in &files {
            let Some(parcel) = parcels.get_mut(group) else { continue };
            let sum = parcel.files.entry(name.clone()).or_default();
            *sum = sum.followed_by(content.sum);
            parcel.notes.extend((!note.is_empty()).then(|| note.clone()));
        }
        let staging = self.folder.child(name);
        let dates = make_folder(&staging, files.iter().map(|it| &*it.name))?;
        let copy_if_need_be = |making| match making {
            Making::Link(name, part) if self.takes_copies => {
                Making::Join(Recipe::new(name, vec![Body::File(part)]))
            }
            making => making,
        };
        let makings = layout::appended_files(files).into_iter().map(copy_if_need_be).collect();
        let (bookmarks, date) = (self.bookmarks.clone(), dates.joined);
        let shop = Workshop {
            staging,
            bookmarks,
            launch,
            date,
            nodes,
            is_output_small: false,
            is_partial: true,
        };
        let rounds = Some(Rounds::new(shop, dates.linked, makings, &self.folder)?);
        Ok(Batch { rounds, parcels: parcels.into_values().collect() })
    }
}

impl Batch {
    /// Takes the nodes' answers to the last round, and gives the next, unless the parcels can be packed.
    pub fn advance(&mut self, stretches: Vec<Content>) -> Result<Option<Vec<AssemblyOp>>> {
        let Some(rounds) = &mut self.rounds else { return Ok(None) };
        Ok(match rounds.advance(stretches)? {
            Round::Joins(ops) => Some(ops),
            Round::Links(ops) => {
                self.rounds = None;
                Some(ops).filter(|ops| !ops.is_empty())
            }
        })
    }
}
