//! What a phase does to the saved work, as the commit log records it.
//!
//! An [`Entry`] is a [`Change`] with its lists of files replaced by a pointer to a manifest.

use logstep_api::Stage;
use logstep_collective::view::Epoch;
use logstep_store::{ranges::RangeSet, run::KeySet};
use serde::{Deserialize, Serialize};

use crate::saved::{
    files::{Change, SavedRuns, WaveMeasures},
    listing::Listing,
    manifest::{Manifest, ManifestId},
};

/// One change to the ledger. Its size does not depend on the number of nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// The pairs of these tasks are on storage.
    Mapped {
        /// The tasks, including any that emitted nothing.
        tasks: RangeSet,
        /// Their pairs, if there are any.
        manifest: Option<Manifest>,
    },
    /// These sources are listed, and agree with the saved work.
    Listed(Vec<Listing>),
    /// A range of keys is reduced.
    Reduced(Box<SavedWave>),
    /// Some work is to be done again, since its files are damaged or it was [abandoned](Change::Abandoned).
    Discarded(Loss),
    /// The folders of these groups are in place, and durable. Each comes with the CRC of its list of checksums.
    Delivered(Vec<(u32, u64)>),
    /// Some ranges of the last stage are reduced, though their wave has not ended.
    Parts(Option<Manifest>),
}

/// The result of one wave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedWave {
    /// The stage whose keys were reduced.
    pub stage: Stage,
    /// Their groups.
    pub groups: RangeSet,
    /// The key at which the next wave goes on, if this one covered only part of a single group.
    pub until: Option<Vec<u8>>,
    /// The pairs for the next stage, or from the last stage the parts of the output.
    pub manifest: Option<Manifest>,
    /// How it went.
    pub measures: WaveMeasures,
    /// What the job finds doubtful about the groups.
    #[serde(default)]
    pub warnings: GroupWarnings,
}

/// See [`Job::warnings_in`](logstep_api::Job::warnings_in).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupWarnings {
    /// The groups that the job has judged. Any earlier warnings about them no longer count.
    pub judged: RangeSet,
    /// Each warning, with its group.
    pub all: Vec<(u64, String)>,
}

/// The saved work that lay in some damaged files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The files, for the report.
    pub files: Vec<String>,
    /// For each stage, the units that had pairs in them.
    pub units: Vec<RangeSet>,
    /// Whether they held a part of the output.
    pub parts: bool,
}

impl Entry {
    /// The entry for a change of `epoch`, and the content of its manifest if it has one. The [`Loss`]
    /// of damaged files is returned with only those: the caller reads manifests to fill in the rest.
    pub fn of(change: &Change, epoch: Epoch) -> (Self, Vec<u8>) {
        let no_runs = SavedRuns::default();
        let encode = |write_id, runs, appended, parts| {
            let encoded = Manifest::encode(ManifestId { epoch, write_id }, runs, appended, parts);
            encoded.map_or((None, Vec::new()), |(manifest, bytes)| (Some(manifest), bytes))
        };
        match change {
            Change::Mapped { write_id, tasks, saved_runs, left_out, .. } => {
                let (manifest, bytes) = encode(*write_id, saved_runs, &[], &[]);
                let manifest = manifest.map(|it| Manifest { left_out: left_out.clone(), ..it });
                (Self::Mapped { tasks: tasks.clone(), manifest }, bytes)
            }
            Change::Reduced(wave) => {
                let (manifest, bytes) =
                    encode(wave.write_id, &wave.saved_runs, &wave.appended, &wave.parts);
                let team_writes = wave.team_writes.clone();
                let manifest = manifest.map(|it| Manifest { team_writes, ..it });
                let wave = SavedWave {
                    stage: wave.stage,
                    groups: wave.groups.clone(),
                    until: wave.until.clone(),
                    manifest,
                    measures: wave.measures.clone(),
                    warnings: GroupWarnings::default(),
                };
                (Self::Reduced(Box::new(wave)), bytes)
            }
            Change::Parts { write_id, parts } => {
                let early_keys =
                    KeySet::from_iter(parts.iter().flat_map(|it| it.keys.clone())).span();
                let (manifest, bytes) = encode(*write_id, &no_runs, &[], parts);
                (Self::Parts(manifest.map(|it| Manifest { early_keys, ..it })), bytes)
            }
            Change::Listed(listings) => (Self::Listed(listings.clone()), Vec::new()),
            Change::Delivered(groups) => (Self::Delivered(groups.clone()), Vec::new()),
            &Change::Abandoned { stage, group } => {
                // What a group's reducers make is one unit of the next stage.
                let mut units = vec![RangeSet::default(); stage.next().0.into()];
                units.push(group.into());
                (Self::Discarded(Loss { units, ..Loss::default() }), Vec::new())
            }
            Change::Discarded(files) => {
                (Self::Discarded(Loss { files: files.clone(), ..Loss::default() }), Vec::new())
            }
        }
    }

    /// The manifest that it adds.
    pub fn manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Mapped { manifest, .. } | Self::Parts(manifest) => manifest.as_ref(),
            Self::Reduced(wave) => wave.manifest.as_ref(),
            Self::Listed(_) | Self::Discarded(_) | Self::Delivered(_) => None,
        }
    }
}
