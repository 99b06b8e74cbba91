use std::{fs, sync::Arc};

use proptest::prelude::*;

use super::{record::Prefix, *};

type Pair = (Vec<u8>, u64, Vec<u8>);

const LIMITS: MergeLimits = MergeLimits { bytes: 1 << 20, files: 128 };

fn folder() -> (tempfile::TempDir, Folder) {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path(), Arc::default());
    (dir, folder)
}

/// A run of one unit's pairs, in memory if the unit is even.
fn run_of(unit: u64, pairs: &[Pair], folder: &Folder) -> Run {
    let (large, large_file) = folder.create(format!("large-{unit}")).unwrap();
    large_file.keep();
    let (mut sorter, mut large) =
        (Sorter::new(usize::MAX, Ties::ByArrival), LargeWriter::new(large));
    for ((key, order, value), id) in pairs.iter().zip(0..) {
        let record = Record { key, order: *order, unit, sequence: 0, large: false, value };
        if LargeWriter::is_needed(key.len()) {
            sorter.push(&large.write(&[], &record).unwrap());
        } else if is_large(key.len(), value.len()) {
            push_fragments(&record, id, &mut sorter);
        } else {
            sorter.push(&record);
        }
    }
    let run = sorter.drain().share(Pool::new(0).charge(0));
    if unit.is_multiple_of(2) { run } else { store(&[Piece::whole(run)], unit, 1, folder) }
}

fn push_fragments(pair: &Record, id: u64, sorter: &mut Sorter) {
    let Ok(()) = each_fragment::<std::convert::Infallible>(pair, id, |it| {
        sorter.push(it);
        Ok(())
    });
}

#[test]
fn equal_large_pairs_stay_apart_though_their_content_decides_ties() {
    let (_dir, folder) = folder();
    let value = Vec::from_iter((0..200_000).map(|at| (at % 251) as u8));
    let pair = Record { key: b"key", order: 3, unit: 1, sequence: 7, large: false, value: &value };
    let piece = |ids: &[u64]| {
        let mut sorter = Sorter::new(usize::MAX, Ties::ByContent);
        ids.iter().for_each(|&id| push_fragments(&pair, id, &mut sorter));
        Piece::whole(sorter.drain().share(Pool::new(0).charge(0)))
    };
    let found = read(&[piece(&[5, 1]), piece(&[2])], KeyRange::ALL, &folder).unwrap();
    assert!(found == vec![(b"key".to_vec(), 3, value.clone()); 3]);
}

/// As d638dbd3 has saved it.
#[test]
fn a_large_value_may_lie_in_a_file() {
    let (_dir, folder) = folder();
    let value = vec![1; 100_000];
    let pair = Record { key: b"key", order: 0, unit: 0, sequence: 0, large: false, value: &value };
    let mut file = LargeWriter::new(folder.write_from("large".into(), 0).unwrap());
    let mut sorter = Sorter::new(usize::MAX, Ties::ByArrival);
    sorter.push(&file.write(&[], &pair).unwrap());
    push_fragments(&pair, 0, &mut sorter);
    let piece = Piece::whole(sorter.drain().share(Pool::new(0).charge(0)));
    let found = read(&[piece], KeyRange::ALL, &folder).unwrap();
    assert!(found == vec![(b"key".to_vec(), 0, value.clone()); 2]);
}

fn store(pieces: &[Piece], number: u64, threads: usize, folder: &Folder) -> Run {
    let limits = MergeLimits { bytes: threads << 21, files: 128 };
    let slices = Slices::cut(pieces, &KeyRange::ALL, folder, limits, threads).unwrap();
    assert_eq!(slices.count(), threads);
    let (file, owner) = folder.create(format!("run-{number}")).unwrap();
    let run = StoredRun::write(&slices, &KeyRange::ALL, &file).unwrap();
    Run::Stored { run, index: None, owner: Some(owner) }
}

fn read(pieces: &[Piece], range: KeyRange, folder: &Folder) -> Result<Vec<Pair>, Error> {
    let mut merged = Resolved::new(Merge::open(pieces, range, folder, LIMITS)?, folder.clone());
    let mut pairs = Vec::new();
    loop {
        merged.advance(|_| Ok(()))?;
        let Some(record) = merged.current() else { return Ok(pairs) };
        pairs.push((record.key.to_vec(), record.order, record.value.to_vec()));
    }
}

/// Keys that often tie, at each length where their handling changes.
fn keys() -> impl Strategy<Value = Vec<u8>> {
    let lengths = prop_oneof![30 => 0..20usize, 5 => 29..35usize, 1 => Just((32 << 10) - 2), 1 => Just(70 << 10)];
    let tails = prop::collection::vec(prop::sample::select(&[0, 1, 255]), 0..4);
    (lengths, tails).prop_map(|(length, tail)| [vec![1; length], tail].concat())
}

/// Numbers that often tie, and those at which differences wrap.
fn numbers() -> impl Strategy<Value = u64> {
    let edges = prop::sample::select(&[(1 << 32) - 1, 1 << 32, 1 << 63, u64::MAX]);
    prop_oneof![8 => 0..3u64, 1 => edges, 1 => any::<u64>()]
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
    fn a_block_gives_back_any_records(
        mut records in prop::collection::vec((keys(), [numbers(), numbers(), numbers()], 0..20usize), 1..40),
    ) {
        records.sort();
        let records: Vec<_> = records
            .iter()
            .map(|&(ref key, [order, unit, sequence], bytes)| {
                Record { key, order, unit, sequence, large: bytes == 7, value: &[9; 20][..bytes] }
            })
            .collect();
        let mut packer = BlockPacker::new(usize::MAX);
        for record in &records {
            let framing = packer.push(record).saturating_sub(record.key.len() + record.value.len());
            prop_assert!(framing <= block::MAX_FRAMING_BYTES);
        }
        prop_assert!(block::first_key(packer.block()) == records[0].key);
        let mut decoder = block::BlockDecoder::default();
        for record in records {
            prop_assert!(decoder.advance(packer.block()).is_some());
            prop_assert!(decoder.record(packer.block()) == record);
        }
        prop_assert_eq!(decoder.end(), packer.block().len());
    }

    #[test]
    fn a_sort_by_content_is_the_order_of_records(
        mut records in prop::collection::vec((keys(), [numbers(), numbers(), numbers()], 0..3u8), 0..300),
    ) {
        let mut sorter = Sorter::new(usize::MAX, Ties::ByContent);
        records.retain(|(key, ..)| key.len() < 100);
        let mut records: Vec<_> = records
            .iter()
            .map(|&(ref key, [order, unit, sequence], ref value)| {
                // Units are numbered from 0 and counted in a `u64`, so none has the last number.
                let unit = unit.min(u64::MAX - 1);
                Record { key, order, unit, sequence, large: false, value: std::slice::from_ref(value) }
            })
            .collect();
        records.iter().for_each(|record| sorter.push(record));
        let pieces = [Piece::whole(sorter.drain().share(Pool::new(0).charge(0)))];
        let mut merge = Merge::open(&pieces, KeyRange::ALL, &folder().1, LIMITS).unwrap();
        records.sort();
        for record in records {
            prop_assert_eq!(merge.next_record().unwrap(), Some(record));
        }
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

/// Three units' pairs, with many ties, from a sorter that is often emptied.
fn small_runs(count: u32) -> (Vec<Pair>, Vec<Piece>) {
    let (mut sorter, mut rng) =
        (Sorter::new(785 << 10, Ties::ByArrival), fastrand::Rng::with_seed(1));
    let (mut pairs, mut pieces) = (Vec::new(), Vec::new());
    for number in 0..count {
        let (key, order) = (rng.u64(..300).to_be_bytes(), rng.u64(..100));
        let (unit, value) = (u64::from(number * 3 / count), [number.to_le_bytes(); 3].concat());
        sorter.push(&Record { key: &key, order, unit, sequence: 0, large: false, value: &value });
        pairs.push((key.to_vec(), order, value));
        if sorter.is_full() || number + 1 == count {
            pieces.push(Piece::whole(sorter.drain().share(Pool::new(0).charge(0))));
        }
    }
    pairs.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
    (pairs, pieces)
}

#[test]
fn a_key_an_order_a_unit_and_a_sequence_number_take_about_two_bytes_together() {
    let (pairs, pieces) = small_runs(50_000);
    let bytes: u64 = pieces.iter().map(|piece| piece.run.bytes()).sum();
    let framing = bytes as f64 / pairs.len() as f64 - 12.0;
    assert!(framing < 2.2, "{framing}");
}

#[test]
fn a_run_written_by_several_threads_keeps_ties_in_order_and_is_read_by_any_range() {
    let ((_dir, folder), (pairs, mut pieces)) = (folder(), small_runs(500_000));
    pieces.reverse();
    let stored = [Piece::whole(store(&pieces, 0, 4, &folder))];
    for start in (0..300u64).step_by(10) {
        let [from, to] = [start, start + 10].map(|key| key.to_be_bytes().to_vec());
        let range = KeyRange { from, to: Some(to) };
        let expected = pairs.iter().filter(|pair| range.contains(&pair.0));
        assert!(read(&stored, range.clone(), &folder).unwrap().iter().eq(expected));
    }
    let weight = stored[0].run.sketch(&folder).unwrap().weight();
    assert!(weight.abs_diff(stored[0].run.bytes()) < weight / 50);
}

#[test]
fn long_repeated_keys_keep_the_index_small_and_are_all_found() {
    let (_dir, folder) = folder();
    for prefix in [0, 500] {
        let key = |number: u16| {
            let (group, last) = ((number / 4).to_be_bytes(), [number as u8 % 4]);
            [&vec![1; prefix][..], &group, &[2; 20_000], &last].concat()
        };
        let pairs = Vec::from_iter((0..800).map(|at| (key(at / 4), 0, vec![at as u8; 9000])));
        let run = store(&[Piece::whole(run_of(0, &pairs, &folder))], prefix as u64, 1, &folder);
        let Run::Stored { run: stored, .. } = &run else { unreachable!() };
        assert!(stored.index(&None, &folder).unwrap().borders.bytes() < 64 << 10);
        for pairs in pairs.chunks(4) {
            let found = read(&[Piece::whole(run.clone())], KeyRange::only(&pairs[0].0), &folder);
            assert!(found.unwrap() == pairs);
        }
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
            |n: u32| (key(if n.is_multiple_of(4) { 77 } else { n * 8 + unit }), 0, vec![0; 1500]);
        let run = run_of(unit.into(), &(0..4000).map(pair).collect::<Vec<_>>(), &folder);
        sum = sum.plus(&run.sketch(&folder).unwrap(), resolution, unit.into());
    }
    let hot = sum.filter(|sample| sample == key(77)).weight() as f64 / sum.weight() as f64;
    // A quarter of the pairs, but their key is written only once.
    assert!((0.18..0.22).contains(&hot), "{hot}");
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

#[test]
fn a_writer_makes_its_subfolder_but_never_a_folder_that_has_gone() {
    let (dir, folder) = folder();
    let nested = folder.child("work").nested(|_| "epoch".into());
    for gone in [&nested, &folder.child("staging")] {
        assert!(gone.write_from("file".into(), 0).is_err());
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    fs::create_dir(nested.path()).unwrap();
    nested.write_from("file".into(), 0).unwrap();
}
