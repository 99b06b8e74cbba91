//! Pairs too large for a block.
//!
//! A merge holds a record of every run, and a receiver a block from every sender, so many large
//! pairs could be in memory at once. Instead a large value is cut into *fragments*, which travel and
//! spill like any other records, and only its reducer joins them. Each fragment repeats the key. So a
//! pair with a long key is written to a file, and a small record travels in its place.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::{Appender, BLOCK_BYTES, Error, Extent, Folder, Merge, Record};

/// Pairs of more bytes than this are large.
pub(super) const MAX_INLINE_BYTES: usize = (64 << 10) + 64;

/// Pairs with a key this long are large, and their records hold only this much of the key.
const KEY_BYTES: usize = 32 << 10;

/// Starts the value of a fragment. No [`Location`] starts so, since its file has a name.
const FRAGMENT: u8 = 0;

/// After that come an id of its pair, the value's size, and where the fragment lies in the value.
const HEADING_BYTES: usize = 1 + 3 * size_of::<u64>();

/// Writes pairs with long keys to a file.
pub struct LargeWriter {
    file: Appender,
    stand_in: Vec<u8>,
}

/// A merge whose large pairs are joined or read back, one at a time.
pub struct Resolved {
    merge: Merge,
    folder: Folder,
    /// Whether the merge's current record has yet to be handed out.
    ahead: bool,
    /// Large pairs that come before that record, last first.
    waiting: Vec<LargePair>,
    /// The current pair, if it is large.
    loaded: Option<Loaded>,
}

struct Loaded {
    /// It has neither key nor value.
    place: Record<'static>,
    key_bytes: usize,
    /// The key, then the value.
    bytes: Vec<u8>,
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
    place: Record<'static>,
}

/// Whether a pair is too large for a block.
#[inline]
pub fn is_large(key_bytes: usize, value_bytes: usize) -> bool {
    LargeWriter::is_needed(key_bytes) || key_bytes + value_bytes > MAX_INLINE_BYTES
}

/// Gives `take` the fragments of a large pair that needs no [`LargeWriter`]. They sort in this order, and side by side,
/// whatever decides ties, provided that no other pair of that key has this `id`.
pub fn each_fragment<E>(
    pair: &Record,
    id: u64,
    mut take: impl FnMut(&Record) -> Result<(), E>,
) -> Result<(), E> {
    let room = BLOCK_BYTES - HEADING_BYTES - pair.key.len();
    let mut value = Vec::with_capacity(BLOCK_BYTES);
    for (offset, bytes) in (0..).step_by(room).zip(pair.value.chunks(room)) {
        value.clear();
        value.push(FRAGMENT);
        value.extend([id, pair.value.len() as u64, offset].map(u64::to_be_bytes).as_flattened());
        value.extend_from_slice(bytes);
        take(&Record { large: true, value: &value, ..*pair })?;
    }
    Ok(())
}

/// The numbers of its heading and its bytes, if a record is a fragment.
fn as_fragment<'a>(record: &Record<'a>) -> Option<([u64; 3], &'a [u8])> {
    let ([FRAGMENT, numbers @ ..], bytes) = record.value.split_first_chunk::<HEADING_BYTES>()?
    else {
        return None;
    };
    let numbers = <[[u8; 8]; 3]>::try_from(numbers.as_chunks().0).ok()?;
    record.large.then(|| (numbers.map(u64::from_be_bytes), bytes))
}

fn place_of(record: &Record) -> Record<'static> {
    let Record { order, unit, sequence, .. } = *record;
    Record { key: &[], order, unit, sequence, large: false, value: &[] }
}

impl LargeWriter {
    /// Whether a key is too long for a record.
    #[inline]
    pub fn is_needed(key_bytes: usize) -> bool {
        key_bytes >= KEY_BYTES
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
            let Some(record) = self.merge.current().filter(|record| record.large) else {
                return Ok(());
            };
            if let Some((heading, _)) = as_fragment(&record) {
                return self.join(heading, make_room);
            }
            self.gather()?;
        }
        self.load(make_room)
    }

    /// From the merge's current fragment, which has this heading, up to its pair's last.
    #[cold]
    fn join(
        &mut self,
        [id, size, _]: [u64; 3],
        make_room: impl FnOnce(usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let first = self.merge.current().ok_or(Error::Malformed)?;
        let (place, key_bytes, mut bytes) = (place_of(&first), first.key.len(), Vec::new());
        let all = key_bytes.saturating_add(size as usize);
        make_room(all)?;
        bytes.try_reserve_exact(all).map_err(|_| Error::Malformed)?;
        bytes.extend_from_slice(first.key);
        loop {
            let due = [id, size, (bytes.len() - key_bytes) as u64];
            let next = self.merge.current().and_then(|it| as_fragment(&it));
            bytes.extend_from_slice(next.filter(|it| it.0 == due).ok_or(Error::Malformed)?.1);
            if bytes.len() >= all {
                self.loaded = Some(Loaded { place, key_bytes, bytes });
                return Ok(());
            }
            self.merge.advance()?;
        }
    }

    #[cold]
    fn load(&mut self, make_room: impl FnOnce(usize) -> Result<(), Error>) -> Result<(), Error> {
        if let Some(LargePair { location, place }) = self.waiting.pop() {
            let Location { file, extent, key_bytes } = location;
            make_room(extent.bytes as usize)?;
            let bytes = self.folder.open(&file)?.read(extent)?;
            self.loaded = Some(Loaded { place, key_bytes: key_bytes as usize, bytes });
        }
        Ok(())
    }

    /// The pair moved to.
    #[inline]
    pub fn current(&self) -> Option<Record<'_>> {
        let Some(Loaded { place, key_bytes, bytes }) = &self.loaded else {
            return self.merge.current();
        };
        let (key, value) = bytes.split_at(*key_bytes);
        Some(Record { key, value, ..*place })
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
            let location = location.ok_or(Error::Malformed)?;
            pairs.push(LargePair { location, place: place_of(&record) });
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
