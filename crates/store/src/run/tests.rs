use std::{fs, sync::Arc};

use proptest::prelude::*;

use super::{record::Prefix, *};

type Pair = (Vec<u8>, u64, Vec<u8>);

const LIMITS: MergeLimits = MergeLimits { bytes: 1 << 20 };

fn folder() -> (tempfile::TempDir, Folder) {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path(), Arc::default());
    (dir, folder)
}

/// A run of one unit's pairs, in memory if the unit is even.
fn run_of(unit: u64, pairs: &[Pair], folder: &Folder) -> Run {
    let (large, large_file) = folder.create(format!("large-{unit}")).unwrap();
    large_file.keep();
    let (mut sorter, mut large) = (Sorter::new(usize::MAX), LargeWriter::new(large));
    for ((key, order, value), sequence) in pairs.iter().zip(0..) {
        let record = Record { key, order: *order, unit, sequence, large: false, value };
        if LargeWriter::is_needed(key.len(), value.len()) {
            sorter.push(&large.write(&[], &record).unwrap());
        } else {
            sorter.push(&record);
        }
    }
    let run = sorter.drain(Pool::new(0).charge(0));
    if unit.is_multiple_of(2) {
        return run;
    }
    let bytes = run.bytes();
    let merge = Merge::open(&[Piece::whole(run)], KeyRange::ALL, folder, LIMITS).unwrap();
    let (file, owner) = folder.create(format!("run-{unit}")).unwrap();
    Run::Stored { run: merge.write_to(&file, bytes).unwrap(), index: None, owner: Some(owner) }
}

fn read(pieces: &[Piece], range: KeyRange, folder: &Folder) -> Result<Vec<Pair>, Error> {
    let mut merged = Resolved::new(Merge::open(pieces, range, folder, LIMITS)?, folder.clone());
    let mut pairs = Vec::new();
    loop {
        merged.advance(|_| ())?;
        let Some(record) = merged.current() else { return Ok(pairs) };
        pairs.push((record.key.to_vec(), record.order, record.value.to_vec()));
    }
}

/// Keys that often tie, at each length where their handling changes.
fn keys() -> impl Strategy<Value = Vec<u8>> {
    let lengths = prop_oneof![30 => 0..20usize, 1 => Just((32 << 10) - 2), 1 => Just(70 << 10)];
    let tails = prop::collection::vec(prop::sample::select(&[0, 1, 255]), 0..4);
    (lengths, tails).prop_map(|(length, tail)| [vec![1; length], tail].concat())
}

fn pairs() -> impl Strategy<Value = Vec<Pair>> {
    let lengths = prop_oneof![10 => 0..9usize, 10 => Just(9000), 1 => Just(100_000)];
    let values = (any::<u8>(), lengths).prop_map(|(byte, length)| vec![byte; length]);
    prop::collection::vec((keys(), 0..2u64, values), 0..60)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_merge_is_a_stable_sort_of_the_units_that_count(
        units in prop::collection::vec(pairs(), 0..7),
        left_out in 0..7u64,
        from in keys(),
        to in prop::option::of(keys()),
    ) {
        let (_dir, folder) = folder();
        let counted = RangeSet::from(0..7).minus(&left_out.into());
        let piece = |(pairs, unit): (&Vec<Pair>, u64)| {
            Piece { run: run_of(unit, pairs, &folder), units: counted.clone() }
        };
        let pieces: Vec<_> = units.iter().zip(0..).map(piece).collect();
        // Ranges are cut from the keys that records hold.
        let cut = |key: Vec<u8>| key[..key.len().min(32 << 10)].to_vec();
        let range = KeyRange { from: cut(from), to: to.map(cut) };

        let counted_units = units.into_iter().zip(0..).filter(|(_, unit)| *unit != left_out);
        let mut expected: Vec<_> = counted_units.flat_map(|(pairs, _)| pairs).collect();
        expected.retain(|pair| range.contains(&pair.0));
        expected.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
        prop_assert!(read(&pieces, range, &folder).unwrap() == expected);
    }

    #[test]
    fn prefixes_never_contradict_their_keys(a in keys(), b in keys()) {
        let (prefix_a, prefix_b) = (Prefix::of(&a), Prefix::of(&b));
        if prefix_a != prefix_b || prefix_a.is_whole_key() {
            prop_assert_eq!(prefix_a.cmp(&prefix_b), a.cmp(&b));
        }
    }

    #[test]
    fn any_damage_to_a_stored_run_is_found(at in any::<prop::sample::Index>(), cut in any::<bool>()) {
        let (dir, folder) = folder();
        let pairs: Vec<_> = (0..40u8).map(|n| (vec![n], 0, vec![n; 5000])).collect();
        let pieces = [Piece::whole(run_of(1, &pairs, &folder))];
        let mut bytes = fs::read(dir.path().join("run-1")).unwrap();
        let at = at.index(bytes.len());
        if cut { bytes.truncate(at) } else { bytes[at] ^= 1 }
        fs::write(dir.path().join("run-1"), bytes).unwrap();
        let found = matches!(read(&pieces, KeyRange::ALL, &folder), Err(Error::Damaged { .. }));
        prop_assert!(found);
    }
}

#[test]
fn sketches_weigh_a_hot_key_among_long_shared_prefixes() {
    let (_dir, folder) = folder();
    let key = |n: u32| [&[b'p'; 500][..], &n.to_be_bytes()].concat();
    let resolution = Resolution { stride: 1000, max_bytes: 4000 };
    let mut sum = Sketch::default();
    for unit in 0..8u32 {
        let pair =
            |n: u32| (key(if n.is_multiple_of(4) { 77 } else { n * 8 + unit }), 0, Vec::new());
        let run = run_of(unit.into(), &(0..4000).map(pair).collect::<Vec<_>>(), &folder);
        sum = sum.plus(&run.sketch(&folder).unwrap(), resolution, unit.into());
    }
    let hot = sum.filter(|sample| sample == key(77)).weight() as f64 / sum.weight() as f64;
    assert!((0.23..0.27).contains(&hot), "{hot}");
    assert!(sum.bytes() < 7000, "{}", sum.bytes());
}

#[test]
fn a_spill_is_deleted_with_its_last_handle_unless_kept() {
    let (dir, folder) = folder();
    folder.create("kept".into()).unwrap().1.keep();
    drop(folder.create("dropped".into()).unwrap());
    let gone = || {
        std::thread::sleep(std::time::Duration::from_millis(10));
        !dir.path().join("dropped").exists()
    };
    assert!((0..6000).any(|_| gone()) && dir.path().join("kept").exists());
}
