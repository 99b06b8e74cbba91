//! A manifest lists what one phase wrote: a piece or a few from each node, or parts of the output.
//!
//! The log and the ledger hold only a [`Manifest`], which points at the list. So they grow with the
//! phases, and not with nodes times phases. The list is cut into pages with checksums of their own,
//! so that many nodes can each read a little of it:
//!
//! ```text
//! | page of pieces | ... | page of pieces | files of large pairs | appended files | parts | directory |
//! ```

use std::{num::NonZeroUsize, ops::Range};

use derive_more::Display;
use logstep_collective::view::Epoch;
use logstep_store::{
    ranges::RangeSet,
    run::{Extent, KeyRange},
};
use serde::{Deserialize, Serialize};

use crate::{
    file_names::{WriteId, is_pack},
    saved::files::{AppendedFile, SavedPart, SavedRuns},
    stored,
};

/// The pieces in one page.
pub const PAGE_PIECES: u64 = 256;

/// A manifest's set of units is widened to at most this many ranges. A save's tasks have a gap for
/// each task that was still running, so the exact set would make the ledger grow with nodes times
/// phases.
const UNIT_STRETCHES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Names a manifest, and the folder of its phase's packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[display("{epoch}-{write_id}")]
pub struct ManifestId {
    /// The epoch that wrote it.
    pub epoch: Epoch,
    /// The command that the nodes wrote its files for.
    pub write_id: WriteId,
}

/// Points at a manifest, and sums it up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Its name.
    pub id: ManifestId,
    /// Where its [`Directory`] lies in the file.
    pub directory: Extent,
    /// A piece's pairs count only if they belong to these units. Units that have been consumed or
    /// discarded are removed from the set. It may include units of which the manifest never had
    /// pairs.
    pub units: RangeSet,
    /// Tasks that were to be in this save, but whose nodes did not answer in time. Those nodes may
    /// have written pieces, which the manifest does not list.
    pub left_out: RangeSet,
    /// The number of pieces.
    pub pieces: u64,
    /// The size of their records.
    pub bytes: u64,
    /// How many of its files are not packs: spills, large pairs, and files for the output.
    pub loose_files: u64,
    /// Whether it lists any [`AppendedFile`].
    pub has_appended: bool,
    /// If it lists parts that were saved before their wave ended: a range that holds all their keys, and others too.
    #[serde(default)]
    pub early_keys: Option<KeyRange>,
    /// If it lists what some teams have made: the numbers of the commands that they wrote it for.
    #[serde(default)]
    pub team_writes: RangeSet,
}

/// Where the lists of a manifest lie in its file.
#[derive(Debug, Serialize, Deserialize)]
pub struct Directory {
    /// Each holds [`PAGE_PIECES`] of [`SavedRuns::pieces`], apart from the last.
    pub pages: Vec<Extent>,
    /// Holds [`SavedRuns::large`].
    pub large: Extent,
    /// Holds the [`AppendedFile`]s.
    pub appended: Extent,
    /// Holds the parts.
    pub parts: Extent,
}

/// A range of a manifest's pieces, for one node to look through. The node sends on those whose
/// writers take no part in the wave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// The manifest.
    pub id: ManifestId,
    /// The places of the pieces in it.
    pub pieces: Range<u64>,
}

impl Manifest {
    /// Makes a manifest and the content of its file, unless there is nothing to list.
    pub fn encode(
        id: ManifestId,
        runs: &SavedRuns,
        appended: &[AppendedFile],
        parts: &[SavedPart],
    ) -> Option<(Self, Vec<u8>)> {
        let output_files = appended
            .iter()
            .map(|it| &it.content.file)
            .chain(parts.iter().flat_map(SavedPart::files));
        let files: Vec<_> = runs.files().map(|(file, _)| file).chain(output_files).collect();
        if files.is_empty() {
            return None;
        }
        let mut bytes = Vec::new();
        let pages = runs.pieces.chunks(PAGE_PIECES as usize);
        let directory = Directory {
            pages: pages.map(|page| append(&mut bytes, page)).collect(),
            large: append(&mut bytes, &runs.large),
            appended: append(&mut bytes, appended),
            parts: append(&mut bytes, parts),
        };
        let units: RangeSet = runs.files().map(|(_, units)| units).collect();
        let units =
            units.plus(&appended.iter().map(|it| it.group..it.group.saturating_add(1)).collect());
        let manifest = Self {
            id,
            directory: append(&mut bytes, &directory),
            units: units.coarsened(UNIT_STRETCHES),
            left_out: RangeSet::default(),
            pieces: runs.pieces.len() as u64,
            bytes: runs.pieces.iter().fold(0, |sum, piece| sum.saturating_add(piece.run.bytes)),
            loose_files: files.iter().filter(|file| !is_pack(file)).count() as u64,
            has_appended: !appended.is_empty(),
            early_keys: None,
            team_writes: RangeSet::default(),
        };
        Some((manifest, bytes))
    }

    /// The ids by which nodes remember their own pieces of it.
    pub fn writes(&self) -> impl Iterator<Item = ManifestId> {
        let of_teams = self
            .team_writes
            .iter()
            .map(|it| ManifestId { write_id: WriteId(it as u32), ..self.id });
        of_teams.chain(self.team_writes.is_empty().then_some(self.id))
    }

    /// The name of its file.
    pub fn file(&self) -> String {
        format!("{}.manifest", self.id)
    }

    /// Whether a file is the manifest itself, or a pack of the same phase.
    pub fn owns(&self, file: &str) -> bool {
        file.strip_prefix(&self.id.to_string()).is_some_and(|rest| rest.starts_with(['-', '.']))
    }
}

impl Scan {
    /// Cuts the pieces of some manifests into at most `nodes` even shares.
    pub fn shares<'m>(
        manifests: impl Iterator<Item = &'m Manifest> + Clone,
        nodes: u64,
    ) -> Vec<Vec<Self>> {
        let total = manifests.clone().fold(0, |sum: u64, it| sum.saturating_add(it.pieces));
        let size = total.div_ceil(nodes.max(1));
        let (mut shares, mut room) = (Vec::<Vec<Self>>::new(), 0);
        for manifest in manifests {
            let mut start = 0;
            while start < manifest.pieces {
                if room == 0 {
                    shares.push(Vec::new());
                    room = size;
                }
                let end = manifest.pieces.min(start.saturating_add(room));
                let scan = Self { id: manifest.id, pieces: start..end };
                shares.last_mut().into_iter().for_each(|share| share.push(scan.clone()));
                (room, start) = (room - (end - start), end);
            }
        }
        shares
    }
}

fn append(file: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) -> Extent {
    let bytes = stored::encode(value).expect("plain data serializes");
    let extent = Extent::of(&bytes, file.len() as u64);
    file.extend(bytes);
    extent
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::saved::ledger::fixtures::manifest;

    #[test]
    fn shares_are_even_and_take_each_piece_once() {
        let manifests = [(1, 5), (2, 0), (3, 2), (4, 3)]
            .map(|(number, pieces)| Manifest { pieces, ..manifest(number, 0..1) });
        let shares = Scan::shares(manifests.iter(), 3);
        let brief = |scan: &Scan| (scan.id.write_id.0, scan.pieces.clone());
        let shares: Vec<Vec<_>> = shares.iter().map(|it| it.iter().map(brief).collect()).collect();
        assert_eq!(
            shares,
            [vec![(1, 0..4)], vec![(1, 4..5), (3, 0..2), (4, 0..1)], vec![(4, 1..3)]]
        );
    }

    #[test]
    fn a_manifest_owns_the_files_of_its_phase_alone() {
        let manifest = manifest(7, 0..1);
        assert!(manifest.owns(&manifest.file()) && manifest.owns("1-7-00ab.pack"));
        assert!(!manifest.owns("1-70-00ab.pack") && !manifest.owns("1-7000000000000000.0-3.spill"));
    }
}
