//! Notices a change to the folder's layout, if the format's version has stayed the same.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use logstep_api::{AppendSink, Context, NodeContext};
use serde_json::{Value, json};

use super::{Chunk, Manifest, Section, Sorter, manifest::FORMAT};
use crate::{Tally, sheet::Inventory};

const INVENTORY: &[u8] = b"version place   pattern path    ";
const CONTENTS: &[u8] = b"a piece ";

const ADVICE: &str = "the encoding of evidence has changed: raise the format's version, FORMAT in \
                      archive/manifest.rs, and then bring this test up to date";

#[derive(Default)]
struct Sink(Mutex<Vec<u8>>);

impl AppendSink for Sink {
    fn append(&self, _: &str, bytes: &[u8]) -> Result<()> {
        self.0.lock().unwrap().extend_from_slice(bytes);
        Ok(())
    }
}

#[test]
fn the_layout_changes_only_with_the_formats_version() {
    assert_eq!(FORMAT, 5, "the format has a new version, so bring this test up to date");
    let pinned = json!({
        "format": 5,
        "made_with": { "name": "value" },
        "samples": [{
            "sample": "a",
            "paths": {
                "absolute": { "files": 1, "read_groups": 2 },
                "as_written": { "files": 3, "read_groups": 4 },
            },
            "cram": { "read_groups": ["lane"], "digest": "d" },
            "file": "00001.evidence",
            "offset": 5,
            "bytes": 6,
            "xxh128": "x",
            "reads": { "files": 7, "read_groups": 8 },
            "inventory_bytes": 9,
            "inventory_xxh64": 10,
            "contents_bytes": 11,
            "contents_xxh64": 12,
        }],
    });
    let manifest: Manifest = serde_json::from_value(pinned.clone()).expect(ADVICE);
    assert_eq!(serde_json::to_value(manifest).ok(), Some::<Value>(pinned), "{ADVICE}");

    // What a window and a tally hold is covered by the evidence's digest.
    let tally = Tally::default().encode().unwrap();
    let pinned = [
        &b"logstep evidence\n"[..],
        b"\x07\0\0\0\xac\x02\x04data",
        b"\0\0\0\0",
        &(tally.len() as u32).to_le_bytes(),
        &tally,
        INVENTORY,
        CONTENTS,
    ];
    assert_eq!(file_of_one_window(300, b"data").unwrap(), pinned.concat(), "{ADVICE}");
}

fn file_of_one_window(window: u32, evidence: &[u8]) -> Result<Vec<u8>> {
    let (file, mut chunk) = (Arc::<Sink>::default(), Chunk::default());
    let cx =
        Context::new(NodeContext::new([], "".into(), 1, 1 << 20)).with_append_sink(file.clone());
    chunk.push(window, evidence)?;
    let mut section = Section::create("a", &cx)?;
    section.push(chunk.bytes())?;
    let mut contents = Sorter::new("".as_ref());
    contents.add(CONTENTS)?;
    section.finish(
        &Tally::default(),
        &Inventory::from_bytes(INVENTORY),
        &mut contents.finish()?,
    )?;
    Ok(file.0.lock().unwrap().clone())
}
