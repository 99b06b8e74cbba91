//! Holds today's types against the formats that have been released.

use std::{fs, ops::Range, path::Path, sync::Arc};

use logstep_api::Item;
use logstep_protocol::{
    message::record::{BadTasks, Record},
    saved::{
        files::{AppendedFile, SavedPart, SavedPiece},
        intake::Intake,
        manifest::Directory,
    },
    stored::examples,
};
use logstep_store::{
    ranges::RangeSet,
    run::{self, BLOCK_BYTES, BlockPacker, Folder, Index, KeyWriter, LargeWriter},
};
use serde_reflection::{Registry, Tracer, TracerConfig};
use xxhash_rust::xxh3::xxh3_64;

use super::plans::{Dependencies, NodePlan};

fn format_9() -> Registry {
    serde_json::from_str(include_str!("../../protocol/src/stored/format-9.json")).unwrap()
}

#[test]
fn every_shape_of_a_released_type_is_read() {
    examples::read::<Record>();
    examples::read::<BadTasks>();
    examples::read::<Directory>();
    examples::read::<SavedPiece>();
    examples::read::<AppendedFile>();
    examples::read::<SavedPart>();
    examples::read::<(String, RangeSet)>();
    examples::read::<(Range<u64>, Item)>();
    examples::read::<NodePlan>();
    examples::read::<Dependencies>();
    // That of format 9 is read as a type of its own.
    examples::hold::<Intake>();
}

/// Runs have no mark of their format, so every release must write them alike.
#[test]
fn runs_are_stored_as_they_were_released() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(xxh3_64(&block(dir.path())) as u32, 0xe1802abe);
    let mut tracer = Tracer::new(TracerConfig::default());
    tracer.trace_simple_type::<Index>().unwrap();
    let released = format_9();
    for (name, shape) in tracer.registry().unwrap() {
        assert_eq!(shape, released[&name], "{name}");
    }
}

/// A block with each kind of record that is coded differently, the file of its large pair, and
/// a list of keys as an index has it.
fn block(dir: &Path) -> Vec<u8> {
    let file = Folder::new(dir, Arc::default()).write_from("large".into(), 0).unwrap();
    let (mut packer, mut large) = (BlockPacker::new(BLOCK_BYTES), LargeWriter::new(file));
    let record = |key, order, unit, sequence, value| run::Record {
        key,
        order,
        unit,
        sequence,
        large: false,
        value,
    };
    let mut keys = KeyWriter::default();
    for key in [&b""[..], b"a", b"ab", &[b'b'; 20], &[b'b'; 32], &[b'b'; 33], &[b'b'; 300]] {
        keys.push(key, 1000);
        for (order, unit, sequence) in
            [(0, 7, 0), (0, 7, 1), (0, 7, 5), (0, 9, 1 << 40), (200, 2, 0)]
        {
            packer.push(&record(key, order, unit, sequence, &key[key.len() / 2..]));
        }
    }
    packer.push(&large.write(b"c", &record(b"key", 0, 0, 0, &[1; 70_000])).unwrap());
    let keys = postcard::to_stdvec(&keys.finish()).unwrap();
    [packer.block(), &fs::read(dir.join("large")).unwrap(), &keys].concat()
}
