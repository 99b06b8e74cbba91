//! Reading many pieces as one, in order.

use std::mem;

use super::{
    Appender, BLOCK_BYTES, Error, Folder, KeyRange, Piece, Record, StoredRun, cursor::Cursor,
    record::Prefix, stored::RunWriter,
};

/// The records of some pieces within a range of keys, in order.
pub struct Merge {
    cursors: Vec<Cursor>,
    /// A tournament over the cursors: the winner, then the loser of each match.
    losers: Vec<u32>,
    range: KeyRange,
    /// The prefix of the range's end. Keys with a lower prefix are in the range without a full
    /// comparison.
    end: Prefix,
    started: bool,
    ended: bool,
}

/// A record's key, and all its bytes.
pub type Encoded<'a> = (&'a [u8], &'a [u8]);

/// What one merge may use for its stored runs.
#[derive(Clone, Copy, Debug)]
pub struct MergeLimits {
    /// For all their read buffers together.
    pub bytes: usize,
}

impl MergeLimits {
    /// How many stored runs it may read at once, each with a buffer and an open file.
    pub fn fan_in(self) -> usize {
        (self.bytes / BLOCK_BYTES).clamp(4, 128)
    }
}

impl Merge {
    /// Starts before the first record. The caller keeps the stored runs to the limits' fan-in.
    pub fn open(
        pieces: &[Piece],
        range: KeyRange,
        folder: &Folder,
        limits: MergeLimits,
    ) -> Result<Self, Error> {
        let stored = pieces.iter().filter(|piece| !piece.run.in_memory()).count();
        let read_bytes = (limits.bytes / stored.max(1)).min(1 << 20);
        let mut cursors = Vec::new();
        for piece in pieces {
            cursors.extend(Cursor::open(piece, &range, folder, read_bytes)?);
        }
        let end = range.to.as_deref().map_or(Prefix::END, Prefix::of);
        let (losers, ended) = (vec![0; cursors.len()], cursors.is_empty());
        let mut merge = Self { cursors, losers, range, end, started: false, ended };
        if !ended {
            merge.losers[0] = merge.play(1);
        }
        Ok(merge)
    }

    /// Moves to the next record, and says whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Error> {
        if self.ended {
            return Ok(false);
        }
        if mem::replace(&mut self.started, true) {
            self.replay()?;
        }
        let winner = self.winner();
        self.ended = winner.prefix >= self.end
            && (winner.prefix == Prefix::END || self.range.ends_by(winner.key()));
        Ok(!self.ended)
    }

    /// The record moved to.
    #[inline]
    pub fn current(&self) -> Option<Record<'_>> {
        (self.started && !self.ended).then(|| self.winner().record())
    }

    /// Moves to the next record, and gives it as it lies in its block.
    #[inline]
    pub fn next_encoded(&mut self) -> Result<Option<Encoded<'_>>, Error> {
        Ok(self.advance()?.then(|| (self.winner().key(), self.winner().encoded())))
    }

    /// Writes the remaining records, about `expected_bytes` of them, as one run.
    pub fn write_to(mut self, file: &Appender, expected_bytes: u64) -> Result<StoredRun, Error> {
        let seed = self.cursors.first().map_or(0, |cursor| cursor.place().1 << 32);
        let mut run = RunWriter::new(file, expected_bytes, seed ^ expected_bytes);
        while let Some((key, record)) = self.next_encoded()? {
            run.push(key, record)?;
        }
        run.finish()
    }

    #[inline]
    fn winner(&self) -> &Cursor {
        &self.cursors[self.losers[0] as usize]
    }

    /// Plays all matches below `node`, and gives their winner.
    fn play(&mut self, node: usize) -> u32 {
        if let Some(leaf) = node.checked_sub(self.cursors.len()) {
            return leaf as u32;
        }
        let (left, right) = (self.play(2 * node), self.play(2 * node + 1));
        let (winner, loser) = if self.beats(left, right) { (left, right) } else { (right, left) };
        self.losers[node] = loser;
        winner
    }

    /// Moves the winner on, and plays its matches again.
    #[inline]
    fn replay(&mut self) -> Result<(), Error> {
        let mut winner = self.losers[0];
        self.cursors[winner as usize].advance()?;
        let mut node = (winner as usize + self.cursors.len()) / 2;
        while node > 0 {
            let rival = self.losers[node];
            let upset = self.beats(rival, winner);
            (self.losers[node], winner) = if upset { (winner, rival) } else { (rival, winner) };
            node /= 2;
        }
        self.losers[0] = winner;
        Ok(())
    }

    #[inline]
    fn beats(&self, a: u32, b: u32) -> bool {
        let (a, b) = (&self.cursors[a as usize], &self.cursors[b as usize]);
        if a.prefix != b.prefix {
            a.prefix < b.prefix
        } else if a.prefix.is_whole_key() && a.place() != b.place() {
            a.place() < b.place()
        } else {
            a.record() < b.record()
        }
    }
}
