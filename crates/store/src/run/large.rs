//! Pairs too large for a block.
//!
//! A merge holds a record of every run, and a receiver a block from every sender, so many large
//! pairs could be in memory at once. Instead each is written to a file when it is emitted. A small
//! record travels in its place, and only its reducer reads it back.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::{Appender, Error, Extent, Folder, Merge, Record};

/// Pairs of more bytes than this are large.
pub(super) const MAX_INLINE_BYTES: usize = (64 << 10) + 64;

/// Pairs with a key this long are large, and their records hold only this much of the key.
const KEY_BYTES: usize = 32 << 10;

/// Writes large pairs to a file.
pub struct LargeWriter {
    file: Appender,
    stand_in: Vec<u8>,
}

/// A merge whose large pairs are read back, one at a time.
pub struct Resolved {
    merge: Merge,
    folder: Folder,
    /// Whether the merge's current record has yet to be handed out.
    ahead: bool,
    /// Large pairs that come before that record, last first.
    waiting: Vec<LargePair>,
    /// The current pair, if it is large.
    loaded: Option<(LargePair, Vec<u8>)>,
}

/// Where a large pair is stored. It is the value of the record that stands in for the pair.
#[derive(Serialize, Deserialize)]
struct Location {
    file: String,
    /// The key, then the value.
    extent: Extent,
    key_bytes: u64,
}

struct LargePair {
    location: Location,
    order: u64,
    unit: u64,
    sequence: u64,
}

impl LargeWriter {
    /// Whether a pair is too large for a block.
    #[inline]
    pub fn is_needed(key_bytes: usize, value_bytes: usize) -> bool {
        key_bytes >= KEY_BYTES || key_bytes + value_bytes > MAX_INLINE_BYTES
    }

    /// Writes to a file that nobody else does.
    pub fn new(file: Appender) -> Self {
        Self { file, stand_in: Vec::new() }
    }

    /// Writes a pair whose key is `prefix` and then the record's, and gives the record that stands
    /// in for it.
    pub fn write(&mut self, prefix: &[u8], record: &Record) -> Result<Record<'_>, Error> {
        let offset = self.file.append(prefix)?;
        self.file.append(record.key)?;
        self.file.append(record.value)?;
        let mut checksum = Xxh3::new();
        [prefix, record.key, record.value].iter().for_each(|bytes| checksum.update(bytes));
        let key_bytes = prefix.len() + record.key.len();
        let bytes = (key_bytes + record.value.len()) as u64;
        let extent = Extent { offset, bytes, checksum: checksum.digest() };
        let file = self.file.name().to_owned();
        let location = postcard::to_stdvec(&Location { file, extent, key_bytes: key_bytes as u64 });

        let kept = key_bytes.min(KEY_BYTES);
        let location = location.expect("a location can always be encoded");
        self.stand_in = [prefix, &record.key[..kept - prefix.len()], &location].concat();
        let (key, value) = self.stand_in.split_at(kept);
        Ok(Record { key, value, large: true, ..*record })
    }

    /// Makes the pairs durable, and so visible to other hosts.
    pub fn finish(self) -> Result<(), Error> {
        self.file.sync()
    }
}

impl Resolved {
    /// Starts before the first pair.
    pub fn new(merge: Merge, folder: Folder) -> Self {
        Self { merge, folder, ahead: false, waiting: Vec::new(), loaded: None }
    }

    /// Moves to the next pair. Before reading a large one it calls `make_room` with the size.
    #[inline]
    pub fn advance(
        &mut self,
        make_room: impl FnOnce(usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.loaded = None;
        if self.waiting.is_empty() {
            if !std::mem::take(&mut self.ahead) {
                self.merge.advance()?;
            }
            if !self.merge.current().is_some_and(|record| record.large) {
                return Ok(());
            }
            self.gather()?;
        }
        self.load(make_room)
    }

    #[cold]
    fn load(&mut self, make_room: impl FnOnce(usize) -> Result<(), Error>) -> Result<(), Error> {
        if let Some(pair) = self.waiting.pop() {
            let Location { file, extent, .. } = &pair.location;
            make_room(extent.bytes as usize)?;
            let bytes = self.folder.open(file)?.read(*extent)?;
            self.loaded = Some((pair, bytes));
        }
        Ok(())
    }

    /// The pair moved to.
    #[inline]
    pub fn current(&self) -> Option<Record<'_>> {
        let Some((pair, bytes)) = &self.loaded else { return self.merge.current() };
        let LargePair { order, unit, sequence, .. } = *pair;
        let (key, value) = bytes.split_at(pair.location.key_bytes as usize);
        Some(Record { key, order, unit, sequence, large: false, value })
    }

    /// Whether the next pair has the same key, or `None` if the key is not a long one. It reads
    /// unchecked bytes, but any damage is found when the next pair is loaded.
    #[inline]
    pub fn long_key_recurs(&self) -> Result<Option<bool>, Error> {
        let key = self.loaded.as_ref().and(self.current()).map(|record| record.key);
        let Some(key) = key.filter(|key| key.len() >= KEY_BYTES) else { return Ok(None) };
        let next = self.waiting.last().map(|pair| &pair.location);
        let Some(next) = next.filter(|next| next.key_bytes == key.len() as u64) else {
            return Ok(Some(false));
        };
        let (file, mut theirs) = (self.folder.open(&next.file)?, vec![0; KEY_BYTES]);
        for (start, ours) in (0..).step_by(KEY_BYTES).zip(key.chunks(KEY_BYTES)).skip(1) {
            let theirs = &mut theirs[..ours.len()];
            file.fill(theirs, next.extent.offset.saturating_add(start))?;
            if ours != theirs {
                return Ok(Some(false));
            }
        }
        Ok(Some(true))
    }

    /// Takes the merge's large record, and all that follow with the same cut-off key.
    #[cold]
    fn gather(&mut self) -> Result<(), Error> {
        let key = self.merge.current().map(|record| record.key.to_vec()).unwrap_or_default();
        let mut pairs = Vec::new();
        while let Some(record) = self.merge.current()
            && record.key == key
            && (pairs.is_empty() || key.len() == KEY_BYTES)
        {
            let sound = |location: &Location| location.key_bytes <= location.extent.bytes;
            let location = postcard::from_bytes(record.value).ok().filter(sound);
            let Record { order, unit, sequence, .. } = record;
            pairs.push(LargePair {
                location: location.ok_or(Error::Malformed)?,
                order,
                unit,
                sequence,
            });
            self.merge.advance()?;
        }
        self.ahead = true;
        self.waiting = self.sort_by_whole_key(pairs)?;
        self.waiting.reverse();
        Ok(())
    }

    /// A stable merge sort. The standard sort cannot be used, since comparing keys reads files and
    /// may fail.
    fn sort_by_whole_key(&self, mut pairs: Vec<LargePair>) -> Result<Vec<LargePair>, Error> {
        if pairs.len() < 2 {
            return Ok(pairs);
        }
        let later = pairs.split_off(pairs.len() / 2);
        let mut early = self.sort_by_whole_key(pairs)?.into_iter().peekable();
        let mut later = self.sort_by_whole_key(later)?.into_iter().peekable();
        let mut sorted = Vec::new();
        while let (Some(a), Some(b)) = (early.peek(), later.peek()) {
            let in_order = self.compare_keys(&a.location, &b.location)?.is_le();
            sorted.extend(if in_order { early.next() } else { later.next() });
        }
        sorted.extend(early.chain(later));
        Ok(sorted)
    }

    /// Reads unchecked bytes. Damage can only misplace a pair, and is found when that is loaded.
    fn compare_keys(&self, a: &Location, b: &Location) -> Result<Ordering, Error> {
        let (file_a, file_b) = (self.folder.open(&a.file)?, self.folder.open(&b.file)?);
        let common = a.key_bytes.min(b.key_bytes);
        for start in (KEY_BYTES as u64..common).step_by(KEY_BYTES) {
            let bytes = KEY_BYTES.min((common - start) as usize);
            let (mut ours, mut theirs) = (vec![0; bytes], vec![0; bytes]);
            file_a.fill(&mut ours, a.extent.offset.saturating_add(start))?;
            file_b.fill(&mut theirs, b.extent.offset.saturating_add(start))?;
            if ours != theirs {
                return Ok(ours.cmp(&theirs));
            }
        }
        Ok(a.key_bytes.cmp(&b.key_bytes))
    }
}
