//! Ranges and lists of keys.

use serde::{Deserialize, Serialize};

use super::varint;

/// The keys from `from` up to, but without, `to`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The empty key is the first of all.
    pub from: Vec<u8>,
    /// Nothing means no end.
    pub to: Option<Vec<u8>>,
}

/// Ascending keys, each with a number. What a key shares with the one before is not repeated, so
/// a long common prefix costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyList {
    bytes: bytes::Bytes,
}

/// Walks a [`KeyList`]. A malformed list just ends early.
pub struct KeyReader<'a> {
    rest: &'a [u8],
    key: Vec<u8>,
}

/// Builds a [`KeyList`].
#[derive(Default)]
pub struct KeyWriter {
    bytes: Vec<u8>,
    last: Vec<u8>,
}

impl KeyRange {
    /// Every key.
    pub const ALL: Self = Self { from: Vec::new(), to: None };

    /// One key alone.
    pub fn only(key: &[u8]) -> Self {
        Self { from: key.to_vec(), to: Some([key, &[0]].concat()) }
    }

    /// Whether the range holds `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.from <= *key && !self.ends_by(key)
    }

    /// The keys that are in both, if any are.
    pub fn within(&self, other: &Self) -> Option<Self> {
        let from = (&self.from).max(&other.from).clone();
        let to = self.to.iter().chain(&other.to).min().cloned();
        Some(Self { from, to }).filter(|both| both.contains(&both.from))
    }

    /// Its keys before a `hole`, and then those after it, where there are any.
    pub fn around(&self, hole: &Self) -> impl Iterator<Item = Self> + use<> {
        let before = self.within(&Self { from: Vec::new(), to: Some(hole.from.clone()) });
        let after = hole.to.clone().and_then(|from| self.within(&Self { from, to: None }));
        before.into_iter().chain(after)
    }

    /// Whether `key` and all after it are beyond the range.
    #[inline]
    pub fn ends_by(&self, key: &[u8]) -> bool {
        self.to.as_deref().is_some_and(|to| to <= key)
    }
}

impl KeyList {
    /// Starts before the first key.
    pub fn reader(&self) -> KeyReader<'_> {
        KeyReader { rest: &self.bytes, key: Vec::new() }
    }

    /// The keys of several lists, each of which comes after the one before.
    pub(super) fn concat<'a>(lists: impl Iterator<Item = KeyReader<'a>>) -> Self {
        let mut all = KeyWriter::default();
        for mut list in lists {
            while let Some(number) = list.advance() {
                all.push(list.key(), number);
            }
        }
        all.finish()
    }

    /// The numbers alone, which is quicker than reading the keys too.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (_shared, fresh) = (varint::get(&mut rest)?, varint::get(&mut rest)?);
            rest.split_off(..usize::try_from(fresh).ok()?)?;
            varint::get(&mut rest)
        })
    }

    /// Its size in memory.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl<K: AsRef<[u8]>> FromIterator<(K, u64)> for KeyList {
    fn from_iter<I: IntoIterator<Item = (K, u64)>>(entries: I) -> Self {
        let mut writer = KeyWriter::default();
        entries.into_iter().for_each(|(key, number)| writer.push(key.as_ref(), number));
        writer.finish()
    }
}

impl KeyReader<'_> {
    /// Moves to the next key, and gives its number.
    #[inline]
    pub fn advance(&mut self) -> Option<u64> {
        let shared = usize::try_from(varint::get(&mut self.rest)?).ok()?;
        let fresh = usize::try_from(varint::get(&mut self.rest)?).ok()?;
        self.key.truncate(shared);
        self.key.extend_from_slice(self.rest.split_off(..fresh)?);
        varint::get(&mut self.rest)
    }

    /// The key moved to.
    pub fn key(&self) -> &[u8] {
        &self.key
    }
}

impl KeyWriter {
    /// Adds a key, which must not come before the last.
    pub fn push(&mut self, key: &[u8], number: u64) {
        let shared = shared_len(&self.last, key);
        varint::put(&mut self.bytes, shared as u64);
        varint::put(&mut self.bytes, (key.len() - shared) as u64);
        self.bytes.extend_from_slice(&key[shared..]);
        varint::put(&mut self.bytes, number);
        key.clone_into(&mut self.last);
    }

    /// The key that was added last.
    pub(super) fn last(&self) -> &[u8] {
        &self.last
    }

    /// The list's size so far.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Ends the list.
    pub fn finish(self) -> KeyList {
        KeyList { bytes: self.bytes.into_boxed_slice().into() }
    }
}

/// The shortest start of `key` that still comes after `before`; all of it if they are equal.
pub(super) fn separator<'a>(before: &[u8], key: &'a [u8]) -> &'a [u8] {
    &key[..key.len().min(shared_len(before, key) + 1)]
}

#[inline]
pub(super) fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}
