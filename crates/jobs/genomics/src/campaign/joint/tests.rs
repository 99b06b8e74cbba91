//! The leader's merging of this job's own notes, as many and as full as the real campaign's.

use std::{fs, sync::Arc};

use logstep_api::{Job, NodeContext, parallel};
use logstep_collective::view::{Epoch, HostId};
use logstep_engine::internals::{
    Folders, append_to_pack, merge_all_notes, pack_name, tune_allocator,
};
use logstep_protocol::{
    file_names::WriteId,
    saved::files::{Body, SavedPart},
};
use logstep_store::anchor::Anchor;
use serde_json::{Value, from_value, json};

use super::*;
use crate::Campaign;

const NODES: u32 = 8000;
const SAMPLES: u32 = 10_000;
/// The windows of the VCF's index in a node's share of 3.1 Gb.
const WINDOWS: u32 = 24;
const PART_BYTES: u64 = 300 << 20;

/// What a node has counted for each sample, in about 600 of its variants.
fn genotypes() -> Result<Note> {
    let counts = json!({
        "variants": 600, "filtered": 30, "missing": 20, "transitions": 350, "transversions": 170,
        "heterozygous": 320, "homozygous": 200,
        "contamination": {"slopes": vec![-20_000; 9], "telltales": 5000},
    });
    let genotypes = vec![counts; SAMPLES as usize];
    let hot_spots = Summary::default().hot_spots;
    let summary = json!({
        "profiles": {}, "genotypes": genotypes, "passing": 11_000, "passing_on_y": 0,
        "changes": {}, "unsure_bases": {}, "hot_spots": hot_spots, "kinships": [],
    });
    Ok(Note { summary: from_value(summary)?, ..Note::default() })
}

/// A node's stretch of the index, with a record across each border, and the samples whose files it
/// has written.
fn share_of(node: u32) -> Result<Note> {
    let tile = |half: u32| {
        let (window, start) = (node * WINDOWS + half / 2, u64::from(half) << 38);
        let offsets = start..start + (1 << 38);
        postcard::to_stdvec(&(0u32, [window, window + half % 2], offsets, 500u32))
    };
    let packed = (0..2 * WINDOWS).map(tile).collect::<Result<Vec<_>, _>>()?.concat();
    let (stretch, tiles) = (0..PART_BYTES, (packed, None::<()>));
    let section = (crate::vcf::shards::Section::Shard(0), vec![stretch], PART_BYTES, tiles);
    let placement = postcard::to_stdvec(&(vec![section], false, Vec::<()>::new()))?;
    let mut note = Note { placement: postcard::from_bytes(&placement)?, ..Note::default() };
    for sample in (node..SAMPLES).step_by(NODES as usize) {
        let profile = filled(serde_json::to_value(crate::qc::Profile::default())?);
        note.summary.add_profile(sample, from_value(profile)?);
        let receipt = json!({
            "file": format!("{sample:08}.evidence"), "offset": 0, "bytes": 1 << 30,
            "xxh128": "f".repeat(32), "reads": {"files": u64::MAX, "read_groups": u64::MAX},
            "inventory_bytes": 9000, "inventory_xxh64": u64::MAX,
            "contents_bytes": 9000, "contents_xxh64": u64::MAX,
        });
        note.receipts
            .insert(sample, (from_value(receipt)?, crate::maker::this(&Options::default())));
    }
    Ok(note)
}

/// Makes every count as large as a deep genome's.
fn filled(value: Value) -> Value {
    match value {
        Value::Number(_) => json!(1u64 << 40),
        Value::Object(fields) => fields.into_iter().map(|(name, it)| (name, filled(it))).collect(),
        other => other,
    }
}

#[test]
#[ignore = "it writes 3 GB of notes"]
fn the_notes_of_the_real_campaign_are_merged_in_little_memory() -> Result<()> {
    tune_allocator(100 << 30, 32);
    let dir = tempfile::tempdir()?;
    let folders = Folders::new(&Anchor::new(dir.path()), &dir.path().join("out"), Arc::default());
    folders.create()?;
    let job = Campaign::new("ref.fa".into(), "samples.csv".into(), Options::default());
    let cx = Context::new(NodeContext::new([], dir.path().into(), 1, 1 << 30));
    let written = |note| WrittenPart { note, ..WrittenPart::default() };
    let genotypes = postcard::to_stdvec(&genotypes()?)?;
    let save = |&place: &u32| -> Result<_> {
        let own = [genotypes.clone(), postcard::to_stdvec(&share_of(place)?)?];
        let note = job.merge_notes(&own.map(written), &cx)?;
        let name = pack_name(Epoch(1), WriteId(1), HostId(place.into()));
        let note = append_to_pack(&folders.runs.write_from(name, 0)?, &note)?;
        let bodies = vec![Body::Packed { table: note.clone(), bytes: PART_BYTES }];
        Ok(SavedPart { keys: None, bodies, note: Some(note), named: Vec::new() })
    };
    let parts = parallel::map(&Vec::from_iter(0..NODES), save);
    let parts = parts.into_iter().collect::<Result<Vec<_>>>()?;
    let read: u64 = parts.iter().flat_map(|it| &it.note).map(|it| it.extent.bytes).sum();

    let whole = merge_all_notes(&parts, &folders, &job, &cx)?;
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    let peak: u64 = peak.context("the kernel does not tell the peak memory")?.parse()?;
    eprintln!("{read} bytes of notes became {}, in at most {peak} KiB", whole.note.len());
    assert!(peak < 256 << 10);

    let all = Note::merge(&[whole])?;
    assert_eq!(all.receipts.len(), SAMPLES as usize);
    assert_eq!(serde_json::to_value(all.summary)?["genotypes"][9999]["variants"], 600 * NODES);
    Ok(())
}
