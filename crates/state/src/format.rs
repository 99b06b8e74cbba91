//! Holds today's types against the formats that have been released.

use std::{fs, ops::Range, path::Path, sync::Arc};

use logstep_api::Item;
use logstep_protocol::{
    message::record::Record,
    saved::{
        files::{AppendedFile, SavedPart, SavedPiece},
        manifest::Directory,
    },
    stored::{self, Stored},
};
use logstep_store::{
    ranges::RangeSet,
    run::{self, BLOCK_BYTES, BlockPacker, Folder, Index, KeyWriter, LargeWriter},
};
use serde::Serialize;
use serde_reflection::{
    ContainerFormat, Format, Named, Registry, Tracer, TracerConfig, VariantFormat,
};
use xxhash_rust::xxh3::xxh3_64;

use super::plans::{Dependencies, NodePlan};

fn format_9() -> Registry {
    serde_json::from_str(include_str!("../../protocol/src/stored/format-9.json")).unwrap()
}

#[test]
fn every_shape_of_a_released_type_is_read() {
    read_examples::<Record>();
    read_examples::<Directory>();
    read_examples::<SavedPiece>();
    read_examples::<AppendedFile>();
    read_examples::<SavedPart>();
    read_examples::<(String, RangeSet)>();
    read_examples::<(Range<u64>, Item)>();
    read_examples::<NodePlan>();
    read_examples::<Dependencies>();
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

fn read_examples<T: Stored>() {
    let types = format_9();
    for seed in 0..500 {
        let mut example =
            Example { types: &types, rng: fastrand::Rng::with_seed(seed), bytes: vec![] };
        example.value(&Format::TypeName(T::NAME.into()));
        match stored::take::<T>(&example.bytes) {
            Ok((_, rest)) => assert!(rest.is_empty()),
            Err(error) => panic!("{error:#}. See crates/protocol/src/stored.rs for what to do"),
        }
    }
}

/// A value as a release would have written it, with variants and options chosen at random.
struct Example<'a> {
    types: &'a Registry,
    rng: fastrand::Rng,
    bytes: Vec<u8>,
}

impl Example<'_> {
    fn value(&mut self, format: &Format) {
        match format {
            Format::TypeName(name) => self.container(&self.types[name]),
            Format::Option(inner) | Format::Seq(inner) => self.none_or_one(&[inner]),
            Format::Map { key, value } => self.none_or_one(&[key, value]),
            Format::Tuple(items) => items.iter().for_each(|it| self.value(it)),
            Format::TupleArray { content, size } => (0..*size).for_each(|_| self.value(content)),
            Format::Unit => {}
            Format::F32 => self.push(1f32),
            Format::F64 => self.push(1f64),
            Format::Str | Format::Bytes => self.push("text"),
            _ => self.push(1u8),
        }
    }

    fn container(&mut self, container: &ContainerFormat) {
        match container {
            ContainerFormat::UnitStruct => {}
            ContainerFormat::NewTypeStruct(inner) => self.value(inner),
            ContainerFormat::TupleStruct(items) => items.iter().for_each(|it| self.value(it)),
            ContainerFormat::Struct(fields) => self.fields(fields),
            ContainerFormat::Enum(variants) => {
                let (number, variant) = self.rng.choice(variants).unwrap();
                self.push(number);
                match &variant.value {
                    VariantFormat::Unit | VariantFormat::Variable(_) => {}
                    VariantFormat::NewType(inner) => self.value(inner),
                    VariantFormat::Tuple(items) => items.iter().for_each(|it| self.value(it)),
                    VariantFormat::Struct(fields) => self.fields(fields),
                }
            }
        }
    }

    fn fields(&mut self, fields: &[Named<Format>]) {
        fields.iter().for_each(|field| self.value(&field.value));
    }

    fn none_or_one(&mut self, entry: &[&Format]) {
        let has_one = self.rng.u8(..4) > 0;
        self.push(has_one);
        entry.iter().filter(|_| has_one).for_each(|it| self.value(it));
    }

    fn push(&mut self, value: impl Serialize) {
        self.bytes.extend(postcard::to_stdvec(&value).unwrap());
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
