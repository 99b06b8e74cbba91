//! Parking keeps giant keys out of the shuffle. Each sender writes its values of such a key to a
//! file, and sends the key's reducer a *ticket* that says where they are.

use logstep_store::run::{Error, KeyRange, Piece, Run, StoredRun};

use super::runtime::{Durability, JobRuntime};

/// Marks a block as a ticket. No record can start with these bytes, since its value's length would
/// overflow.
const TICKET: [u8; 11] = [0xff; 11];

/// Writes the values of `key`. Gives the piece, which must be kept until they are reduced, and
/// its ticket.
pub fn park(pieces: &[Piece], key: &[u8], runtime: &JobRuntime) -> Result<(Piece, Vec<u8>), Error> {
    // Only a sync makes them visible to other hosts.
    let piece = runtime.spill(pieces, &KeyRange::only(key), Durability::Synced)?;
    let Run::Stored { run, .. } = &piece.run else { return Err(Error::Malformed) };
    let ticket = postcard::to_extend(run, TICKET.to_vec()).map_err(|_| Error::Malformed)?;
    Ok((piece, ticket))
}

/// The piece that a block stands for, if it is a ticket.
pub fn redeem(block: &[u8]) -> Option<Piece> {
    let run: StoredRun = postcard::from_bytes(block.strip_prefix(&TICKET)?).ok()?;
    Some(Piece::whole(Run::saved(run)))
}
