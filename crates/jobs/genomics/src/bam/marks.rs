//! Finds a pair that comes twice in a file, though no one chunk has both copies.
//!
//! Each whole pair and each stray sends its [`Mark`] through the shuffle, where equal ones meet. They would be half
//! of a CRAM file's size, so storage is no place for them.

use anyhow::{Context as _, Result, bail};
use logstep_api::{BadGroup, Emit, Values};
use xxhash_rust::xxh3::xxh3_64;

use super::sorter::Sorted;
use crate::{grid::ReadKey, sheet::Lane};

/// A hash of a read group and a name. Among three billion pairs, two share one in one file of 10^10.
pub type Mark = [u8; 12];

/// The byte after a mark, which says what it stands for.
pub const WHOLE: u8 = 1;
pub const STRAY: u8 = 0;

/// A sample's marks have so many keys. A file takes one for each of its slices.
const KEYS: u64 = 4096;

/// The order of a value that has a file's tag and its path. Those of marks come later.
const PATH: u64 = 0;

/// A few bits of a hash of a file's path, for messages.
type Tag = [u8; 2];

/// Emits the marks of one file.
pub struct Sender<'a> {
    lane: &'a Lane,
    /// That of its path.
    hash: u64,
    keys: u64,
}

impl<'a> Sender<'a> {
    /// For a `lane` of so many `slices`.
    pub fn new(lane: &'a Lane, slices: u64) -> Self {
        let hash = xxh3_64(lane.files[0].0.as_os_str().as_encoded_bytes());
        Self { lane, hash, keys: slices.clamp(1, KEYS) }
    }

    /// Tells each of the file's keys of its path. One task must do so.
    pub fn introduce(&self, out: &mut dyn Emit) -> Result<()> {
        let value = [&self.tag(), self.lane.files[0].0.as_os_str().as_encoded_bytes()].concat();
        (0..self.keys).try_for_each(|number| out.emit_ordered(&self.key(number), PATH, &value))
    }

    /// Each of the `entries` is a mark, and [`WHOLE`] or [`STRAY`].
    pub fn send(&self, entries: &Sorted, out: &mut dyn Emit) -> Result<()> {
        let (mut entries, mut entry, [low, high]) = (entries.merge()?, Vec::new(), self.tag());
        while entries.next(&mut entry)? {
            let [first @ .., a, b, c, d, kind]: [u8; 13] = entry[..].try_into()?;
            let key = self.key(u64::from(u16::from_le_bytes([a, b])) % self.keys);
            let order = (u64::from_be_bytes(first) ^ self.hash).max(PATH + 1);
            out.emit_ordered(&key, order, &[low, high, a, b, c, d, kind])?;
        }
        Ok(())
    }

    fn tag(&self) -> Tag {
        ((self.hash >> 48) as u16).to_le_bytes()
    }

    fn key(&self, number: u64) -> [u8; 8] {
        let share = (self.hash.wrapping_add(number) % KEYS) as u32;
        ReadKey::Marks { sample: self.lane.sample, share }.encode()
    }
}

/// Fails if a mark stands for over two reads among the `values` of one key, of the sample in a `slot`.
pub fn check(slot: u32, values: &mut Values) -> Result<()> {
    let (mut paths, mut order, mut alike) = (Vec::new(), PATH, Vec::<([u8; 6], u8)>::new());
    while let Some(pair) = values.next_pair()? {
        if pair.order == PATH {
            paths.push(pair.value.to_vec());
            continue;
        }
        let [rest @ .., kind]: [u8; 7] = pair.value.try_into().context("a mark is damaged")?;
        if std::mem::replace(&mut order, pair.order) != order {
            alike.clear();
        }
        let reads = if kind == WHOLE { 2 } else { 1 };
        match alike.iter_mut().find(|(other, _)| *other == rest) {
            None => alike.push((rest, reads)),
            Some((_, seen)) if *seen + reads <= 2 => *seen += reads,
            Some(_) => {
                let own = paths.iter().filter_map(|it| it.strip_prefix(&rest[..size_of::<Tag>()]));
                let cause = format!(
                    "{} has two primary records for a mate of some pair, far apart, so its reads cannot be \
                     paired. `samtools sort -n` brings them together",
                    Vec::from_iter(own.map(String::from_utf8_lossy)).join(" or ")
                );
                bail!(BadGroup { slot, cause });
            }
        }
    }
    Ok(())
}
