//! Evidence of format 1, which knows a sample's files only by how many lanes they are, and by one digest
//! of their names, sizes and dates.
//!
//! It has no inventory, and keeps those two numbers in the place of a [`Digest`] through all later
//! outputs. Its windows are recoded as they are first reused.

use anyhow::Result;
use logstep_caller::evidence::Evidence;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::Chunk;
use crate::sheet::{Digest, Files, Lane};

pub(super) const FORMAT: u32 = 1;

/// Gives a manifest's samples the fields of today's.
pub(super) fn upgrade(manifest: &mut Value) -> Option<()> {
    for sample in manifest.get_mut("samples")?.as_array_mut()? {
        for digest in sample.get_mut("paths")?.as_object_mut()?.values_mut() {
            *digest = json!({ "files": digest, "read_groups": 0 });
        }
        let reads = sample.get("reads")?;
        let later = json!({
            "reads": { "files": reads.get("lanes")?, "read_groups": reads.get("digest")? },
            "inventory_bytes": 0,
            "inventory_xxh64": xxh3_64(&[]),
            "contents_bytes": 0,
            "contents_xxh64": xxh3_64(&[]),
        });
        sample.as_object_mut()?.extend(later.as_object()?.clone());
    }
    Some(())
}

/// Whether these are the `files` that some evidence was made from.
pub(super) fn is_made_from(reads: Digest, files: &Files) -> bool {
    let digest_of = |lane: Lane| {
        let files = lane.files.iter().map(|(path, stamp)| {
            let name = path.file_name().unwrap_or_default().display();
            format!("{name}\0{} {}\0", stamp.bytes, stamp.modified_ns)
        });
        xxh3_64(files.collect::<String>().as_bytes())
    };
    let digest = files.lanes().map(digest_of).fold(0, u64::wrapping_add);
    reads == Digest { files: files.lanes().count() as u64, read_groups: digest }
}

/// Whether some evidence was made from more lanes than these `files` are.
pub fn has_more_than(reads: Digest, files: &Files) -> bool {
    reads.files > files.lanes().count() as u64
}

/// A chunk's windows, as they are coded today.
pub fn recode(chunk: &[u8]) -> Result<Chunk> {
    let (mut recoded, mut coded) = (Chunk::default(), Vec::new());
    for window in Chunk::windows(chunk) {
        let (number, bytes) = window?;
        Evidence::from_format_1(bytes)?.encode(&mut coded);
        recoded.push(number, &coded)?;
    }
    Ok(recoded)
}
