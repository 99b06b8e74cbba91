//! Pairs on their way out of a job and back into it.

use anyhow::Result;

/// Takes the pairs that a job makes.
///
/// A key's values reach its reducer by ascending `order`. Among map output, values with equal
/// `order` come in the order of their tasks, and then in the order of emission. Among the output of
/// [`Job::chain`](super::Job::chain), they come in the order of their groups, and then in a fixed
/// order that depends on their content: byte order, for pairs under 16 KiB.
///
/// A pair may have up to [`Context::max_pair_bytes`]. It travels in memory while that has room,
/// unless its key has 32 KiB or more.
///
/// [`Context::max_pair_bytes`]: super::Context::max_pair_bytes
pub trait Emit: Send {
    /// Emits a pair with a place among its key's values, such as a position on a genome.
    fn emit_ordered(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()>;

    /// Emits a pair with order 0.
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.emit_ordered(key, 0, value)
    }
}

/// One pair, borrowed until the next is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair<'a> {
    /// The key.
    pub key: &'a [u8],
    /// See [`Emit::emit_ordered`].
    pub order: u64,
    /// The value.
    pub value: &'a [u8],
}

/// Where [`Pairs`] come from. Jobs need this only to test their reducers.
pub trait PairSource: Send {
    /// Moves to the next pair, or to the first.
    fn advance(&mut self) -> Result<()>;

    /// The pair moved to, or nothing at the end.
    fn current(&self) -> Option<Pair<'_>>;

    /// Both in one call.
    fn next_pair(&mut self) -> Result<Option<Pair<'_>>> {
        self.advance()?;
        Ok(self.current())
    }

    /// If the current key is too long to be copied, whether the next pair has the same key.
    /// Otherwise `None`.
    fn long_key_recurs(&mut self) -> Result<Option<bool>> {
        Ok(None)
    }
}

/// A stream of pairs in the byte order of their keys. No key needs to fit in memory.
///
/// Read it pair by pair with [`next_pair`](Self::next_pair), or key by key with
/// [`next_key`](Self::next_key).
pub struct Pairs<'a> {
    source: &'a mut dyn PairSource,
    /// Whether the source's current pair is still to be handed out.
    unread: bool,
    /// The key that `next_key` gave last, unless it is a long one.
    key: Option<Vec<u8>>,
    /// Set while the current key is a long one, which is not copied but left in the source. It says
    /// whether more pairs with that key follow.
    long_key_recurs: Option<bool>,
}

/// A source without pairs.
pub(crate) struct Nothing;

impl PairSource for Nothing {
    fn advance(&mut self) -> Result<()> {
        Ok(())
    }

    fn current(&self) -> Option<Pair<'_>> {
        None
    }
}

/// The values of one key.
pub struct Values<'p, 'a>(&'p mut Pairs<'a>);

impl<'a> Pairs<'a> {
    /// Reads from a source that has not been advanced yet.
    pub fn new(source: &'a mut dyn PairSource) -> Self {
        Self { source, unread: false, key: None, long_key_recurs: None }
    }

    /// The next pair, whatever its key.
    pub fn next_pair(&mut self) -> Result<Option<Pair<'_>>> {
        if self.long_key_recurs.is_some() && !self.key_goes_on()? {
            self.long_key_recurs = None;
        }
        self.look_ahead()?;
        self.unread = false;
        Ok(self.source.current())
    }

    /// Moves to the next key, past any unread values of the last.
    pub fn next_key(&mut self) -> Result<Option<Values<'_, 'a>>> {
        while self.key_goes_on()? {
            self.unread = false;
        }
        self.long_key_recurs = None;
        self.look_ahead()?;
        if self.source.current().is_none() {
            return Ok(None);
        }
        self.long_key_recurs = self.source.long_key_recurs()?;
        match self.source.current().filter(|_| self.long_key_recurs.is_none()) {
            Some(pair) => pair.key.clone_into(self.key.get_or_insert_default()),
            None => self.key = None,
        }
        Ok(Some(Values(self)))
    }

    /// Emits every remaining pair unchanged.
    pub fn copy_to(&mut self, out: &mut dyn Emit) -> Result<()> {
        while let Some(pair) = self.next_pair()? {
            out.emit_ordered(pair.key, pair.order, pair.value)?;
        }
        Ok(())
    }

    fn look_ahead(&mut self) -> Result<()> {
        if !self.unread {
            self.source.advance()?;
            self.unread = true;
        }
        Ok(())
    }

    fn key_goes_on(&mut self) -> Result<bool> {
        if let Some(recurs) = self.long_key_recurs {
            if recurs && !self.unread {
                self.look_ahead()?;
                self.long_key_recurs = self.source.long_key_recurs()?.or(Some(false));
            }
            return Ok(self.unread);
        }
        self.look_ahead()?;
        Ok(self.source.current().is_some_and(|pair| Some(pair.key) == self.key.as_deref()))
    }
}

impl Values<'_, '_> {
    /// The key.
    pub fn key(&self) -> &[u8] {
        let in_place = || self.0.source.current().map(|pair| pair.key);
        self.0.key.as_deref().or_else(in_place).unwrap_or_default()
    }

    /// The key's next pair.
    #[inline]
    pub fn next_pair(&mut self) -> Result<Option<Pair<'_>>> {
        if self.0.unread || self.0.long_key_recurs.is_some() {
            return if self.0.key_goes_on()? { self.0.next_pair() } else { Ok(None) };
        }
        let Pairs { source, unread, key, .. } = self.0;
        let pair = source.next_pair()?.filter(|pair| Some(pair.key) == key.as_deref());
        *unread = pair.is_none();
        Ok(pair)
    }

    /// The key's next value.
    pub fn next_value(&mut self) -> Result<Option<&[u8]>> {
        Ok(self.next_pair()?.map(|pair| pair.value))
    }
}

/// The tie-breaker for chained values with the same key, order and group. The order of emission
/// depends on where ranges were cut, so only their content may decide. Large pairs get a hash of
/// the value, and small ones 0, so that their bytes are compared directly.
#[doc(hidden)]
pub fn chained_sequence(key: &[u8], value: &[u8]) -> u64 {
    if key.len() + value.len() < 16 << 10 { 0 } else { xxhash_rust::xxh3::xxh3_64(value) | 1 }
}
