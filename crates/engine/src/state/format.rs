//! Notices a change to what the state folder holds, if the format's version has stayed the same.
//!
//! It cannot notice a change of meaning that leaves the bytes as they were.

use std::{fmt::Write, fs, net::SocketAddr, path::Path, sync::Arc};

use logstep_api::{Binding, Item, Layout, Source, Width};
use logstep_collective::view::{Epoch, Trial};
use logstep_protocol::{
    dispute::Find,
    file_names::WriteId,
    message::record::{Halt, Record},
    saved::{
        entry::Entry,
        files::{AppendedFile, Body, SavedPart, SavedPiece},
        ledger::fixtures,
        manifest::{Directory, Manifest, ManifestId},
    },
};
use logstep_store::{
    log::Protocol,
    run::{self, BLOCK_BYTES, BlockPacker, Folder, Index, KeyWriter, LargeWriter},
    storage,
};
use serde_reflection::{Tracer, TracerConfig};
use xxhash_rust::xxh3::xxh3_64;

use super::plans::{Dependencies, NodePlan};

/// `FORMAT` of `store::log`, and the digests of what it stands for.
const PINNED: (u32, &str) =
    (9, "types a672758a, envelope 1135fef1, manifest 8e717cc8, run e1802abe");

#[test]
fn what_is_stored_changes_only_with_the_formats_version() {
    let dir = tempfile::tempdir().unwrap();
    let (version, envelope) = envelope(dir.path());
    let mut digests = String::new();
    for (name, bytes) in [
        ("types", types().into_bytes()),
        ("envelope", envelope),
        ("manifest", manifest()),
        ("run", block(dir.path())),
    ] {
        write!(digests, "{name} {:08x}, ", xxh3_64(&bytes) as u32).unwrap();
    }
    let found = (version, digests.trim_end_matches(", "));
    assert!(
        found.0 != PINNED.0 || found == PINNED,
        "the encoding of saved work has changed: raise the format's version, FORMAT in \
         crates/store/src/log/envelope.rs. If only a type or a field has been renamed, just pin \
         the new digests.\n pinned: {PINNED:?}\n found:  {found:?}"
    );
    assert!(found == PINNED, "the format has a new version, so set PINNED to {found:?}");
}

/// Every field and variant of the types in records, manifests, runs, plans and listings.
fn types() -> String {
    let mut tracer = Tracer::new(TracerConfig::default());
    macro_rules! trace {
        ($($type:ty),*) => { $(tracer.trace_simple_type::<$type>().unwrap();)* };
    }
    // The tracer follows only the first variant of an enum that it has not been given itself.
    trace!(Binding, Body, Entry, Find, Halt, Layout, SocketAddr, Trial, Width, Record);
    trace!(Directory, SavedPiece, AppendedFile, SavedPart, Index);
    trace!(NodePlan, Dependencies, Source, Item);
    let types = tracer.registry().expect("a new enum is to be listed, and the version raised");
    serde_json::to_string(&types).unwrap()
}

/// The format's version, and a record's file.
fn envelope(state: &Path) -> (u32, Vec<u8>) {
    let log =
        Protocol::new(storage::Folder::new(state.join("log"), storage::Purpose::Act), "writer", 0);
    storage::block_on(log.append(0, b"record")).unwrap();
    let file = fs::read(log.path(0)).unwrap();
    let line = file.split(|&byte| byte == b'\n').next().unwrap();
    let version = str::from_utf8(line).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    (version, file)
}

fn manifest() -> Vec<u8> {
    let id = ManifestId { epoch: Epoch(1), write_id: WriteId(2) };
    let mut runs = fixtures::saved_runs("pack", 3..5);
    runs.pieces = vec![runs.pieces[0].clone(); 1000];
    runs.large.push(("large".into(), (4..5).into()));
    Manifest::encode(id, &runs, &[], &[SavedPart::default()]).unwrap().1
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
