//! Finds reads that two lanes of a sample share, in any order, format or division into files.
//!
//! Each task sends the reads whose names have the least hashes, and the shuffle brings those of one name together.
//! A lane and its copy choose the same names, and so do a file of many lanes and each of those. A name *meets* if two
//! lanes have it on reads that start alike, which trimming and recalibration leave as it is.
//!
//! Reads that are merely numbered meet by chance, and amplicons do so often. So meetings count only beyond what
//! reads of different names achieve. See `journal/copies-of-reads.md`.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{fastq::Batch, sheet::Library};

/// A task sends one of so many names, but at least one, and at most [`MOST_NAMES`].
const READS_FOR_A_NAME: usize = 32;
const MOST_NAMES: usize = 256;

/// No more reads of one name are sent by a task, or compared in a sample.
const MOST_OF_A_NAME: usize = 16;

/// The bases that a read starts with.
const START: usize = 24;

/// So many earlier names show how often a name would meet by chance.
const CONTROLS: usize = 16;

/// Fewer meetings prove nothing.
const FEWEST_MEETINGS: usize = 6;

/// What is sent of a read, beside the hash of its name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Witness {
    /// Hashes of its first bases, and of all.
    start: u32,
    bases: u32,
    length: u32,
    library: Library,
}

/// The witnesses of a task, by the hashes of their names.
#[derive(Default)]
pub struct Chosen {
    by_name: BTreeMap<u64, Vec<Witness>>,
    reads: usize,
}

/// The reads of one name, each with the path of its lane's first file.
type Namesakes = Vec<(String, Witness)>;

/// Takes all witnesses of a sample, in the order of their names.
#[derive(Default)]
pub struct Hearing {
    name: u64,
    reads: Namesakes,
    /// The last names that several lanes had.
    earlier: VecDeque<Namesakes>,
    all: Meetings,
    /// Those between two libraries, where no read is a duplicate of another.
    across_libraries: Meetings,
    /// How many names would have met by chance.
    chance: f64,
    /// The names whose reads have the same start and length, but other bases. No copy has such.
    near_misses: usize,
}

#[derive(Default)]
struct Meetings {
    names: usize,
    /// The first two lanes that have met.
    lanes: Option<[String; 2]>,
}

/// Two lanes that share reads, by their paths.
#[derive(Debug, PartialEq)]
pub struct Twins {
    pub lanes: [String; 2],
    pub are_of_two_libraries: bool,
}

impl Witness {
    fn new(bases: &[u8], library: Library) -> Self {
        let start = xxh3_64(&bases[..bases.len().min(START)]) as u32;
        Self { start, bases: xxh3_64(bases) as u32, length: bases.len() as u32, library }
    }

    fn is_like(&self, other: &Self) -> bool {
        self.start == other.start && (self.length != other.length || self.bases == other.bases)
    }
}

impl Chosen {
    pub fn add(&mut self, batch: &Batch) {
        for (index, name) in batch.hashes_of_names().enumerate() {
            self.offer(name, || {
                let read = batch.get(index);
                Witness::new(read.bases, read.library)
            });
        }
    }

    #[inline]
    fn offer(&mut self, name: u64, witness: impl FnOnce() -> Witness) {
        self.reads += 1;
        let is_full = self.by_name.len() == MOST_NAMES;
        if is_full && self.by_name.last_key_value().is_some_and(|(&last, _)| name > last) {
            return;
        }
        let namesakes = self.by_name.entry(name).or_default();
        namesakes.extend((namesakes.len() < MOST_OF_A_NAME).then(witness));
        if self.by_name.len() > MOST_NAMES {
            self.by_name.pop_last();
        }
    }

    /// Each with the hash of its name.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Witness)> {
        let names = self.by_name.iter().take(self.reads.div_ceil(READS_FOR_A_NAME));
        names.flat_map(|(&name, reads)| reads.iter().map(move |it| (name, it)))
    }
}

impl Hearing {
    pub fn add(&mut self, name: u64, lane: String, witness: Witness) {
        if name != self.name {
            self.end_name();
            self.name = name;
        }
        if self.reads.len() < MOST_OF_A_NAME {
            self.reads.push((lane, witness));
        }
    }

    /// Two lanes that share reads, if any do, and by preference two of different libraries. Lanes that are `known` to
    /// share theirs need no more proof.
    pub fn twins(mut self, known: Option<[String; 2]>) -> Option<Twins> {
        self.end_name();
        let needed = FEWEST_MEETINGS + (4.0 * self.chance).ceil() as usize + 8 * self.near_misses;
        let proven = |Meetings { names, lanes }| {
            lanes.filter(|it| names >= needed || known.as_ref() == Some(it))
        };
        let (across, any) = (proven(self.across_libraries), proven(self.all));
        let are_of_two_libraries = across.is_some();
        across.or(known).or(any).map(|lanes| Twins { lanes, are_of_two_libraries })
    }

    fn end_name(&mut self) {
        let reads = std::mem::take(&mut self.reads);
        if reads.iter().all(|it| it.0 == reads[0].0) {
            return;
        }
        let met = lanes_where(&reads, &reads, Witness::is_like);
        let is_near =
            met.is_none() && lanes_where(&reads, &reads, |a, b| a.start == b.start).is_some();
        self.near_misses += usize::from(is_near);
        self.all.add(met);
        self.across_libraries
            .add(lanes_where(&reads, &reads, |a, b| a.is_like(b) && a.library != b.library));
        let by_chance =
            self.earlier.iter().filter_map(|it| lanes_where(&reads, it, Witness::is_like));
        self.chance += by_chance.count() as f64 / self.earlier.len().max(1) as f64;
        self.earlier.truncate(CONTROLS - 1);
        self.earlier.push_front(reads);
    }
}

impl Meetings {
    fn add(&mut self, lanes: Option<[&String; 2]>) {
        self.names += usize::from(lanes.is_some());
        self.lanes = self.lanes.take().or_else(|| lanes.map(|it| it.map(String::clone)));
    }
}

/// The first two different lanes in which one of `these` reads and one of `those` pass a `test`.
fn lanes_where<'a>(
    these: &'a Namesakes,
    those: &'a Namesakes,
    test: impl Fn(&Witness, &Witness) -> bool,
) -> Option<[&'a String; 2]> {
    let pairs = these.iter().flat_map(|one| those.iter().map(move |other| (one, other)));
    let passed = pairs.filter(|(one, other)| test(&one.1, &other.1) && one.0 != other.0);
    passed.map(|((one, _), (other, _))| [one.min(other), one.max(other)]).min()
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// Each read's name and bases.
    type Reads = Vec<(String, Vec<u8>)>;

    fn random_bases(rng: &mut Rng) -> Vec<u8> {
        (0..60).map(|_| b"ACGT"[rng.usize(..4)]).collect()
    }

    /// Each lane has a library of its own.
    fn twins_among(lanes: &[Reads]) -> Option<Twins> {
        let mut sent = Vec::new();
        for (lane, reads) in lanes.iter().enumerate() {
            let mut chosen = Chosen::default();
            for (name, bases) in reads {
                chosen
                    .offer(xxh3_64(name.as_bytes()), || Witness::new(bases, Library(lane as u32)));
            }
            sent.extend(chosen.iter().map(|(name, it)| (name, format!("{lane:04}"), *it)));
        }
        sent.sort_by_key(|it| it.0);
        let mut hearing = Hearing::default();
        sent.into_iter().for_each(|(name, lane, witness)| hearing.add(name, lane, witness));
        hearing.twins(None)
    }

    #[test]
    fn a_trimmed_file_of_all_lanes_is_found_however_small_those_are() {
        let rng = &mut Rng::with_seed(1);
        for (count, reads) in [(1, 300), (3, 20_000), (500, 40), (2000, 1)] {
            let mut lane =
                |lane| (0..reads).map(|it| (format!("{lane}:{it}"), random_bases(rng))).collect();
            let mut lanes: Vec<Reads> = (0..count).map(&mut lane).collect();
            assert_eq!(twins_among(&lanes), None);
            let mut all = lanes.concat();
            rng.shuffle(&mut all);
            all.iter_mut().for_each(|(_, bases)| bases.truncate(rng.usize(30..=60)));
            lanes.push(all);
            let twins = twins_among(&lanes).expect("the copy is found");
            assert!(twins.are_of_two_libraries && twins.lanes[1] == format!("{count:04}"));
        }
    }

    #[test]
    fn numbered_amplicons_are_twins_only_if_they_are_copies() {
        let rng = &mut Rng::with_seed(2);
        for round in 0..600 {
            let kinds = [1, 2, 5, 20, 100, 1000][round % 6];
            let amplicons = Vec::from_iter((0..kinds).map(|_| random_bases(rng)));
            let (count, reads) = (rng.usize(2..6), rng.usize(500..4000));
            let mut read = |it: usize| (it.to_string(), amplicons[rng.usize(..kinds)].clone());
            let mut lanes: Vec<Reads> =
                (0..count).map(|_| (0..reads).map(&mut read).collect()).collect();
            assert_eq!(twins_among(&lanes), None, "{count} lanes of {kinds} amplicons");
            lanes = vec![lanes[0].clone(); 2];
            assert!(kinds < 100 || twins_among(&lanes).is_some(), "a copy of {kinds} amplicons");
        }
    }

    #[test]
    fn reads_that_were_sorted_and_numbered_alike_are_told_apart_by_their_errors() {
        let rng = &mut Rng::with_seed(3);
        let one: Reads = (0..5000).map(|it| (it.to_string(), random_bases(rng))).collect();
        let mut other = one.clone();
        other.iter_mut().step_by(5).for_each(|(_, bases)| bases[40] = b'N');
        assert_eq!(twins_among(&[one, other]), None);
    }
}
