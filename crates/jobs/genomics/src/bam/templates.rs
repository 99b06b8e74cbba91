//! Reads as sortable entries, and the pairs that they form once they are sorted.

use std::{collections::VecDeque, mem, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use logstep_align::Simd;
use logstep_cram::{StoredRead, flags};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{
    kept::Verdict,
    marks::{Mark, STRAY, WHOLE},
    sorter::{Merge, Sorted, Sorter},
};
use crate::{
    fastq::{Batch, LONGEST_READ, Reads, cluster_name, without_mark},
    sheet::{Library, ReadOrigin},
};

/// A read, decoded from bytes that sort mates together, and pairs in a random order. So the first
/// few are a fair sample of the insert sizes, which those of a file sorted by position are not.
///
/// The bytes are a [`Mark`], the read group and the name after their lengths, the read's place in the file, its number in
/// its pair, its origin, any [`Verdict`] after its length, its bases and its qualities.
pub struct Entry<'a> {
    /// The [`Mark`], which mates have in common.
    key: &'a [u8],
    /// `@` and the name.
    title: &'a [u8],
    /// 1 or 2, or 0 if it is not one of a pair.
    number: u8,
    /// Whether another pair may have its key. First and second mates are then paired in their order.
    may_have_namesakes: bool,
    origin: ReadOrigin,
    /// It is empty unless alignments are kept.
    verdict: &'a [u8],
    letters: &'a [u8],
}

/// The bit of an entry's number that says that it may have namesakes.
const NAMESAKES: u8 = 0x80;

/// The one that says that it has a verdict.
const HAS_VERDICT: u8 = 0x40;

/// If more pairs than this have one name and one place, some of their reads are aligned alone.
const MOST_NAMESAKES: usize = 256;

/// What the reads of one name turn out to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Pair,
    Single,
    /// One of a pair, whose mate is not among these reads.
    Stray,
}

/// What a chunk leaves to be compared with the others.
pub struct Rest<'a> {
    pub strays: &'a mut Sorter,
    pub marks: &'a mut Sorter,
}

/// One pass over sorted entries, which gives those of one kind.
pub struct Templates<'a> {
    merge: Merge<'a>,
    wanted: Kind,
    rest: Option<Rest<'a>>,
    path: &'a Path,
    /// The latest read, and its mate if it is a pair's.
    current: [Vec<u8>; 2],
    /// The entry after those. It is empty at the end.
    next: Vec<u8>,
    /// Entries that come before that, and have the key and the number of the latest read.
    namesakes: VecDeque<Vec<u8>>,
    seen: [bool; 3],
}

impl<'a> Entry<'a> {
    /// Replaces `bytes` with the entry of the file's read number `serial`.
    ///
    /// `--cram` gives all lanes of a row one read group, though their reads may have the same names. So in a
    /// file that `is_aligned_by_logstep`, mates must also agree on where they lie.
    pub fn encode(
        (read, verdict): (StoredRead, Option<Verdict>),
        origin: ReadOrigin,
        serial: u64,
        is_aligned_by_logstep: bool,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        const PAIR_FLAGS: u16 = flags::PAIRED | flags::FIRST_OF_PAIR | flags::SECOND_OF_PAIR;
        let number = match (read.flags & PAIR_FLAGS) ^ flags::PAIRED {
            flags::FIRST_OF_PAIR => 1,
            flags::SECOND_OF_PAIR => 2,
            _ => 0,
        };
        // Some tools keep FASTQ's suffixes.
        let name = &*without_mark(read.name, number);
        let (shown, length) = (name.escape_ascii(), read.bases());
        ensure!(
            length <= LONGEST_READ,
            "`{shown}` has {length} bases, and the limit is {LONGEST_READ}"
        );
        ensure!(read.read_group.len() <= LONGEST_READ, "the read group of `{shown}` is too long");
        bytes.clear();
        let has_inner_mark = name.len() < read.name.len() && !read.name.starts_with(name);
        let shared = cluster_name(name, has_inner_mark);
        let mut hash = xxh3_128_with_seed(shared, xxh3_64(read.read_group));
        if is_aligned_by_logstep && number > 0 {
            // The first half of the mark stays, so that the file's format does not decide the order.
            hash ^= u128::from(xxh3_64(read.pair.map(u64::to_le_bytes).as_flattened())) << 16;
        }
        bytes.extend_from_slice(&hash.to_be_bytes()[..size_of::<Mark>()]);
        bytes.extend((read.read_group.len() as u16).to_le_bytes());
        bytes.extend((1 + name.len() as u16).to_le_bytes());
        bytes.extend_from_slice(read.read_group);
        bytes.push(b'@');
        bytes.extend_from_slice(name);
        bytes.extend(serial.to_be_bytes());
        let has_verdict = HAS_VERDICT * u8::from(verdict.is_some());
        bytes.push(number | has_verdict | (NAMESAKES * u8::from(is_aligned_by_logstep)));
        bytes.extend(origin.library.0.to_le_bytes());
        bytes.extend(origin.extra_group.to_le_bytes());
        if let Some(verdict) = verdict {
            let start = bytes.len() + size_of::<u32>();
            bytes.resize(start, 0);
            *bytes = postcard::to_extend(&verdict, mem::take(bytes))?;
            let length = (bytes.len() - start) as u32;
            bytes[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
        }
        Simd::detect().run(
            #[inline(always)]
            || read.append_as_sequenced(bytes),
        )
    }

    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        let decode = || {
            let rest = bytes.get(size_of::<Mark>()..)?;
            let (&group_bytes, rest) = rest.split_first_chunk()?;
            let (&title_bytes, rest) = rest.split_first_chunk()?;
            let rest = rest.get(u16::from_le_bytes(group_bytes).into()..)?;
            let (title, rest) = rest.split_at_checked(u16::from_le_bytes(title_bytes).into())?;
            let key = &bytes[..size_of::<Mark>()];
            let (&[.., number], rest) = rest.split_first_chunk::<9>()?;
            let (&library, rest) = rest.split_first_chunk()?;
            let (&group, rest) = rest.split_first_chunk()?;
            let (verdict, letters) = match number & HAS_VERDICT {
                0 => rest.split_at(0),
                _ => {
                    let (&length, rest) = rest.split_first_chunk()?;
                    rest.split_at_checked(u32::from_le_bytes(length) as usize)?
                }
            };
            let [library, extra_group] = [library, group].map(u32::from_le_bytes);
            let origin = ReadOrigin { library: Library(library), extra_group };
            let (number, may_have_namesakes) =
                (number & !(NAMESAKES | HAS_VERDICT), number & NAMESAKES != 0);
            Some(Self { key, title, number, may_have_namesakes, origin, verdict, letters })
        };
        decode().context("a sorted read is damaged")
    }
}

impl<'a> Templates<'a> {
    /// The `wanted` kind among reads that came from the file at `path`.
    pub fn new(
        sorted: &'a Sorted,
        wanted: Kind,
        rest: Option<Rest<'a>>,
        path: &'a Path,
    ) -> Result<Self> {
        let (mut merge, mut next) = (sorted.merge()?, Vec::new());
        merge.next(&mut next)?;
        let (current, namesakes, seen) = Default::default();
        Ok(Self { merge, wanted, rest, path, current, next, namesakes, seen })
    }

    /// Whether it has given or skipped any of this kind.
    pub fn has_seen(&self, kind: Kind) -> bool {
        self.seen[kind as usize]
    }

    /// The entries of the next pair, first mate first, or of the next lone read.
    pub fn next(&mut self) -> Result<Option<&[Vec<u8>]>> {
        while !(self.next.is_empty() && self.namesakes.is_empty()) {
            match self.namesakes.pop_front() {
                Some(namesake) => self.current[0] = namesake,
                None => self.take(0)?,
            }
            let kind = self.classify()?;
            self.seen[kind as usize] = true;
            let is_pair = kind == Kind::Pair;
            if is_pair {
                self.take(1)?;
                let mate = Entry::decode(&self.current[1])?;
                if !mate.may_have_namesakes
                    && let Some(number @ 1..) = self.number_of_next(&mate)
                {
                    return Err(self.twice(&mate, number));
                }
                if mate.number == 1 {
                    self.current.swap(0, 1);
                }
            }
            if let Some(Rest { strays, marks }) =
                self.rest.as_mut().filter(|_| kind != Kind::Single)
            {
                let read = Entry::decode(&self.current[0])?;
                if !read.may_have_namesakes {
                    let mut entry = [if is_pair { WHOLE } else { STRAY }; size_of::<Mark>() + 1];
                    entry[..size_of::<Mark>()].copy_from_slice(read.key);
                    marks.push(&entry)?;
                }
                if !is_pair {
                    strays.push(&self.current[0])?;
                }
            }
            if kind == self.wanted {
                return Ok(Some(&self.current[..1 + usize::from(is_pair)]));
            }
        }
        Ok(None)
    }

    fn take(&mut self, slot: usize) -> Result<()> {
        mem::swap(&mut self.current[slot], &mut self.next);
        if !self.merge.next(&mut self.next)? {
            self.next.clear();
        }
        Ok(())
    }

    fn classify(&mut self) -> Result<Kind> {
        let read = Entry::decode(&self.current[0])?;
        while read.may_have_namesakes
            && read.number > 0
            && self.namesakes.len() < MOST_NAMESAKES
            && self.number_of_next(&read) == Some(read.number)
        {
            self.namesakes.push_back(mem::take(&mut self.next));
            if !self.merge.next(&mut self.next)? {
                self.next.clear();
            }
        }
        match (read.number, self.number_of_next(&read).unwrap_or(0)) {
            (0, _) => Ok(Kind::Single),
            (_, 0) => Ok(Kind::Stray),
            (number, its_number) if number != its_number => Ok(Kind::Pair),
            _ if read.may_have_namesakes => Ok(Kind::Stray),
            (number, _) => Err(self.twice(&read, number)),
        }
    }

    /// The next entry's number in its pair, if it has the name of `read`.
    fn number_of_next(&self, read: &Entry) -> Option<u8> {
        self.next.starts_with(read.key).then(|| Some(Entry::decode(&self.next).ok()?.number))?
    }

    fn twice(&self, read: &Entry, number: u8) -> anyhow::Error {
        anyhow!(
            "{} has two primary records for mate {number} of `{}`, so its reads cannot be paired",
            self.path.display(),
            read.title[1..].escape_ascii()
        )
    }
}

impl Reads for Templates<'_> {
    fn fill(&mut self, batch: &mut Batch) -> Result<()> {
        let path = self.path;
        batch.clear();
        while !batch.is_full()
            && let Some(entries) = self.next()?
        {
            let mut verdicts = SmallVec::<[Verdict; 2]>::new();
            for entry in entries {
                let Entry { title, origin, verdict, letters, .. } = Entry::decode(entry)?;
                if !verdict.is_empty() {
                    verdicts.push(postcard::from_bytes(verdict)?);
                }
                let (bases, qualities) = letters.split_at(letters.len() / 2);
                let pushed = Simd::detect().run(
                    #[inline(always)]
                    || batch.push([title, bases, b"+", qualities], origin),
                );
                pushed.with_context(|| {
                    format!(
                        "{}: the read `{}` is malformed",
                        path.display(),
                        title[1..].escape_ascii()
                    )
                })?;
            }
            batch.kept.add(&verdicts);
        }
        Ok(())
    }
}
