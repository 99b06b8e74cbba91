//! Reading many pieces as one, in order.
//!
//! The pieces' cursors play a tournament, in a tree of losers with *offset-value codes*. A record's code
//! says where it first differs from a lesser record, and what it has there. All that have lost to one record
//! are coded against it, and so is its successor. So nearly every match compares two words, and
//! leaves the loser's code as it is.

use std::mem;

use super::{
    BLOCK_BYTES, Error, Folder, KeyRange, Piece, Record, cursor::Cursor, record::Prefix,
    slab::prefetch_start,
};

/// More cursors than this do not stay in the processor's nearest cache.
const CACHED_CURSORS: usize = 64;

/// The records of some pieces within a range of keys, in order.
pub struct Merge {
    cursors: Vec<Cursor>,
    /// The winner, then the loser of each match.
    losers: Vec<Player>,
    range: KeyRange,
    /// The prefix of the range's end. Keys with a lower prefix are in the range without a full
    /// comparison.
    end: Prefix,
    started: bool,
    ended: bool,
}

/// A cursor in the tournament: its record's code, and below that its index.
///
/// A code is of the first 32-bit column in which two [positions](Cursor::position) differ: how many
/// columns follow it, and then its value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Player(u64);

/// No node has the memory for more cursors.
const INDEX_BITS: u32 = 29;

/// What one merge may use for its stored runs.
#[derive(Clone, Copy, Debug)]
pub struct MergeLimits {
    /// For all their read buffers together.
    pub bytes: usize,
    /// How many it may have open.
    pub files: usize,
}

/// What a merge holds for each run in memory.
pub(super) const CURSOR_BYTES: usize = 512;

impl MergeLimits {
    /// A larger buffer for a stored run would gain nothing.
    pub const READ_BYTES: usize = 1 << 20;

    /// How many runs in memory it may read at once.
    pub fn runs_in_memory(self) -> usize {
        self.bytes / CURSOR_BYTES
    }

    /// How many stored runs it may read at once, each with a buffer and an open file.
    pub fn fan_in(self) -> usize {
        (self.bytes / BLOCK_BYTES).min(self.files).max(4)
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
        let read_bytes = (limits.bytes / stored.max(1)).min(MergeLimits::READ_BYTES);
        let mut cursors = Vec::new();
        for piece in pieces {
            cursors.extend(Cursor::open(piece, &range, folder, read_bytes)?);
        }
        let end = range.to.as_deref().map_or(Prefix::END, Prefix::of);
        let (losers, ended) = (vec![Player(0); cursors.len()], cursors.is_empty());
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

    /// Moves to the next record, and gives it.
    #[inline]
    pub fn next_record(&mut self) -> Result<Option<Record<'_>>, Error> {
        Ok(self.advance()?.then(|| self.winner().record()))
    }

    #[inline]
    fn winner(&self) -> &Cursor {
        &self.cursors[self.losers[0].index()]
    }

    /// Plays all matches below `node`, and gives their winner.
    fn play(&mut self, node: usize) -> Player {
        if let Some(leaf) = node.checked_sub(self.cursors.len()) {
            return Player(leaf as u64);
        }
        let (left, right) = (self.play(2 * node), self.play(2 * node + 1));
        let (winner, loser) = play_in_full(left, right, &self.cursors);
        self.losers[node] = loser;
        winner
    }

    /// Moves the winner on, and plays its matches again.
    #[inline]
    fn replay(&mut self) -> Result<(), Error> {
        let (cursors, losers) = (&mut *self.cursors, &mut *self.losers);
        let index = losers[0].index();
        let before = cursors[index].position();
        cursors[index].advance()?;
        let mut winner = Player::new(index, cursors[index].position(), before);
        let mut node = (index + losers.len()) / 2;
        while node > 0 {
            let rival = losers[node];
            (winner, losers[node]) = match (rival.0 ^ winner.0) >> INDEX_BITS {
                0 => play_in_full(winner, rival, cursors),
                _ => (Player(winner.0.min(rival.0)), Player(winner.0.max(rival.0))),
            };
            node /= 2;
        }
        losers[0] = winner;
        if losers.len() > CACHED_CURSORS {
            self.prefetch_runners_up();
        }
        Ok(())
    }

    /// The next winner has lost to this one, and seven times in eight in one of the last three matches.
    #[inline]
    fn prefetch_runners_up(&self) {
        let leaf = self.losers[0].index() + self.losers.len();
        for depth in 0..3 {
            prefetch_start(&self.cursors, self.losers[leaf >> (leaf.ilog2() - depth)].index());
        }
    }
}

impl Player {
    /// For a record at `position`, coded against a `lesser` one.
    #[inline]
    fn new(index: usize, position: [u64; 4], lesser: [u64; 4]) -> Self {
        let code = |columns_after: u64, value: u64| {
            Self((columns_after << 32 | value & u64::from(u32::MAX)) << INDEX_BITS | index as u64)
        };
        for ((word, other), columns_after) in position.into_iter().zip(lesser).zip([6, 4, 2, 0]) {
            match word ^ other {
                0 => {}
                1..=0xffff_ffff => return code(columns_after, word),
                _ => return code(columns_after + 1, word >> 32),
            }
        }
        code(0, 0)
    }

    #[inline]
    fn index(self) -> usize {
        self.0 as usize % (1 << INDEX_BITS)
    }
}

/// Gives the winner and the loser of a match that the codes cannot settle.
#[cold]
fn play_in_full(a: Player, b: Player, cursors: &[Cursor]) -> (Player, Player) {
    let (of_a, of_b) = (&cursors[a.index()], &cursors[b.index()]);
    let (at_a, at_b) = (of_a.position(), of_b.position());
    match at_a.cmp(&at_b).then_with(|| of_a.record().cmp(&of_b.record())).is_lt() {
        true => (a, Player::new(b.index(), at_b, at_a)),
        false => (b, Player::new(a.index(), at_a, at_b)),
    }
}
