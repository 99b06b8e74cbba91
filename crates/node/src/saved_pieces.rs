//! Finding a node's share of the saved pairs that a wave reads.
//!
//! A node sends the pieces that it wrote itself, since it may still have their records in memory.
//! It remembers them, so while no node has been lost, no manifest is read. The pieces of lost nodes
//! are found by scans, which the leader shares out evenly.

use std::collections::{BTreeMap, HashSet};

use logstep_api::parallel;
use logstep_collective::view::NodeId;
use logstep_io::sync::Mutex;
use logstep_protocol::saved::{
    files::SavedPiece,
    manifest::{Manifest, ManifestId, Scan},
};
use logstep_state::{files::Folders, manifests::ManifestReader};
use logstep_store::run::Error;

/// The pieces that this node has written, by the [write](Manifest::writes) that a manifest will name if
/// their phase is committed.
#[derive(Default)]
pub struct OwnPieces(Mutex<BTreeMap<ManifestId, Vec<SavedPiece>>>);

/// What one node brings to a wave from storage.
#[derive(Default)]
pub struct Share {
    /// The pieces, narrowed to the units that the wave reads.
    pub pieces: Vec<SavedPiece>,
    /// How many pieces it covers, for the leader's audit. That includes pieces with none of those
    /// units.
    pub count: u64,
}

impl OwnPieces {
    pub fn remember(&self, id: ManifestId, pieces: &[SavedPiece]) {
        if !pieces.is_empty() {
            self.0.lock().insert(id, pieces.to_vec());
        }
    }

    pub fn forget(&self, released: &[ManifestId]) {
        let mut own = self.0.lock();
        released.iter().for_each(|id| drop(own.remove(id)));
    }

    /// This node's pieces in `manifests`, and those in its `scans` whose writers are not `members`.
    pub fn share(
        &self,
        manifests: &[Manifest],
        scans: &[Scan],
        members: impl Iterator<Item = NodeId>,
        folders: &Folders,
    ) -> Result<Share, Vec<Error>> {
        let members: HashSet<_> = members.filter(|_| !scans.is_empty()).collect();
        let mut share = scan(manifests, scans, |piece| !members.contains(&piece.writer), folders)?;
        for manifest in manifests {
            let all = self.0.lock();
            let mut own =
                Vec::from_iter(manifest.writes().filter_map(|id| all.get(&id)).flatten().cloned());
            own.retain(|piece| !piece.units.meets(&manifest.left_out));
            share.add(own, manifest);
        }
        Ok(share)
    }
}

/// All the pieces that some `scans` of the `manifests` name.
pub fn scanned(
    manifests: &[Manifest],
    scans: &[Scan],
    folders: &Folders,
) -> Result<Share, Vec<Error>> {
    scan(manifests, scans, |_| true, folders)
}

fn scan(
    manifests: &[Manifest],
    scans: &[Scan],
    is_wanted: impl Fn(&SavedPiece) -> bool,
    folders: &Folders,
) -> Result<Share, Vec<Error>> {
    let by_id =
        BTreeMap::from_iter(manifests.iter().filter(|_| !scans.is_empty()).map(|it| (it.id, it)));
    let scans = Vec::from_iter(scans.iter().filter_map(|scan| Some((*by_id.get(&scan.id)?, scan))));
    let read = |&(manifest, scan): &(_, &Scan)| {
        ManifestReader::open(manifest, folders)?.pieces(scan.pieces.clone())
    };
    let (mut share, mut errors) = (Share::default(), Vec::new());
    for (pieces, (manifest, _)) in parallel::map(&scans, read).into_iter().zip(&scans) {
        match pieces {
            Ok(pieces) => share.add(pieces.into_iter().filter(&is_wanted).collect(), manifest),
            Err(error) => errors.push(error),
        }
    }
    if errors.is_empty() { Ok(share) } else { Err(errors) }
}

impl Share {
    fn add(&mut self, pieces: Vec<SavedPiece>, manifest: &Manifest) {
        self.count += pieces.len() as u64;
        let narrowed = pieces
            .into_iter()
            .map(|piece| SavedPiece { units: piece.units.within(&manifest.units), ..piece });
        self.pieces.extend(narrowed.filter(|piece| !piece.units.is_empty()));
    }
}
