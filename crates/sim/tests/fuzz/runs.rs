//! Run files. The mutations get past the checksums, which would otherwise stop nearly all.

use std::sync::Arc;

use logstep_store::run::{
    BlockPacker, Error, Extent, Folder, KeyRange, LargeWriter, Merge, MergeLimits, Piece, Record,
    Resolution, Resolved, Run, Sketch, Slices, StoredRun,
};

use crate::mutation::{fuzz, garble, mutate};

const LIMITS: MergeLimits = MergeLimits { bytes: 1 << 20, files: 128 };

fn record<'a>(key: &'a [u8], value: &'a [u8]) -> Record<'a> {
    Record { key, order: 0, unit: 1, sequence: 300, large: false, value }
}

fn block(keys: std::ops::Range<u8>, value: &[u8]) -> Vec<u8> {
    let mut packer = BlockPacker::new(usize::MAX);
    keys.for_each(|key| _ = packer.push(&record(&[b'k', key], value)));
    packer.block().to_vec()
}

fn in_memory(blocks: Vec<Vec<u8>>) -> Piece {
    Piece::whole(Run::from_blocks(blocks.into_iter().map(Into::into).collect()))
}

/// The values that a reducer would get.
fn read(pieces: &[Piece], from: &[u8], folder: &Folder) -> Result<Vec<Vec<u8>>, Error> {
    let merge = Merge::open(pieces, KeyRange { from: from.into(), to: None }, folder, LIMITS)?;
    let (mut pairs, mut values) = (Resolved::new(merge, folder.clone()), Vec::new());
    loop {
        pairs.advance(|_| Ok(()))?;
        let Some(pair) = pairs.current() else { return Ok(values) };
        values.push(pair.value.to_vec());
    }
}

#[test]
fn garbled_blocks_are_merged_or_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, sound) = (Folder::new(dir.path(), Arc::default()), block(0..9, b"value"));
    fuzz(50_000, |rng| {
        let garbled = in_memory(vec![mutate(&sound, rng), block(9..12, b""), mutate(&sound, rng)]);
        let _ = read(&[garbled, in_memory(vec![sound.clone()])], &[b'k', rng.u8(..12)], &folder);
    });
}

#[test]
fn a_garbled_location_yields_no_large_pair_that_was_not_written() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path(), Arc::default());
    let mut large = LargeWriter::new(folder.write_from("large".into(), 0).unwrap());
    // Keys this long are cut off, and then compared in their file.
    let stand_ins = [2, 1].map(|last| {
        let key = [&[0; 40_000][..], &[last]].concat();
        let stand_in = large.write(&[], &record(&key, b"value")).unwrap();
        (stand_in.key.to_vec(), stand_in.value.to_vec())
    });
    fuzz(3000, |rng| {
        let mut packer = BlockPacker::new(usize::MAX);
        for (key, location) in &stand_ins {
            let location = if rng.bool() { &mutate(location, rng) } else { location };
            packer.push(&Record { large: true, ..record(key, location) });
        }
        let block = packer.block().to_vec();
        // The border between key and value is under the block's checksum, not the pair's.
        let is_an_end = |value: &Vec<u8>| value.ends_with(b"value") || b"value".ends_with(value);
        assert!(read(&[in_memory(vec![block])], &[], &folder).iter().flatten().all(is_an_end));
    });
}

#[test]
fn a_garbled_index_yields_no_pair_that_was_not_written() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, value) = (Folder::new(dir.path(), Arc::default()), [7; 20_000]);
    let file = folder.write_from("run".into(), 0).unwrap();
    let pieces = [in_memory(vec![block(0..8, &value)])];
    let slices = Slices::cut(&pieces, &KeyRange::ALL, &folder, LIMITS, 1).unwrap();
    let run = StoredRun::write(&slices, &KeyRange::ALL, &file).unwrap();
    let sound = folder.open("run").unwrap().read(run.index).unwrap();
    fuzz(5000, |rng| {
        let index = mutate(&sound, rng);
        let index = Extent::of(&index, file.append(&index).unwrap());
        let garbled = StoredRun { index, ..run.clone() };
        let garbled = Run::saved(if rng.u8(..8) == 0 { garble(&run, rng) } else { garbled });
        let _ = garbled.sketch(&folder).map(|sketch| sketch.weight());
        let (pieces, limits) =
            ([Piece::whole(garbled)], MergeLimits { bytes: 64 << 20, files: 128 });
        let _ = Slices::cut(&pieces, &KeyRange::ALL, &folder, limits, 4);
        let values = read(&pieces, &[b'k', rng.u8(..8)], &folder);
        assert!(values.iter().flatten().all(|read| *read == value));
    });
}

#[test]
fn garbled_sketches_can_be_added_and_filtered() {
    let sound: Sketch = (0..40u8).map(|key| ([b'k', key / 8, key], 100 << (key % 9))).collect();
    let resolution = Resolution { stride: 300, max_bytes: 100 };
    fuzz(30_000, |rng| {
        let (sketch, resolution) = (garble(&sound, rng), garble(&resolution, rng));
        sketch.plus(&sound, resolution, rng.u64(..)).filter(|key| key.len() > 1).weight();
    });
}
