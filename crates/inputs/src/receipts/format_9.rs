//! Lanes that release 0.1.0 has listed. It took no receipts, but a checksum of a few excerpts of each file.
//! The end of a gzip file has the checksum of all its text, so the job may be able to vouch for it by those.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, Receipt, Verdict, parallel};
use logstep_io::fs::unreadable;
use logstep_protocol::{
    saved::{intake::Reading, ledger::Ledger},
    stored::Stored,
};
use logstep_state::{JobSpec, errors::outlast_trouble};
use serde::{Deserialize, Serialize};

use super::THREADS;
use crate::listing::pages;

#[derive(Serialize, Deserialize)]
struct NumberedItem(Range<u64>, Item);

#[derive(Serialize, Deserialize)]
struct Item {
    files: Vec<(PathBuf, FileStamp)>,
    excerpts: Vec<u32>,
}

impl Stored for NumberedItem {
    const NAME: &'static str = "NumberedItem";
}

/// Gives real receipts to those `readings` that have none, are in doubt, and that the job vouches for. It
/// does so only if they come to at most so many bytes. `of_inputs` has the excerpts of that release's plan.
///
/// Under `--trust-dates` a file's size and excerpts are enough, since there is no checksum to settle a doubt.
pub fn vouch(
    spec: &JobSpec,
    (ledger, of_inputs): (&Ledger, BTreeMap<String, u32>),
    readings: &mut [Reading],
    most_bytes: u64,
) -> Result<()> {
    // Only that release has left inodes out of its stamps.
    let is_old = |stamp: &FileStamp| stamp.inode == 0 && stamp.changed_ns != 0;
    let mut excerpts =
        HashMap::<PathBuf, _>::from_iter(of_inputs.into_iter().map(|(name, it)| (name.into(), it)));
    if readings.iter().any(|it| is_old(&it.receipt.stamp)) {
        let items =
            ledger.listings().flat_map(|it| pages::items_as::<NumberedItem>(it, &spec.state));
        for NumberedItem(_, item) in items.flatten() {
            excerpts.extend(item.files.into_iter().map(|(file, _)| file).zip(item.excerpts));
        }
    }
    let (job, trust) = (&*spec.job, spec.options.trust());
    let is_in_doubt = |Reading { file, receipt, .. }: &Reading| {
        let path = job.path_of(file);
        let verdict = |now| trust.verdict(&path, receipt.stamp, now);
        excerpts.contains_key(file)
            && FileStamp::of(&path).map(verdict).ok() == Some(Verdict::InDoubt)
    };
    let in_doubt = parallel::map_on(THREADS, readings, is_in_doubt);
    let in_doubt =
        Vec::from_iter(readings.iter_mut().zip(in_doubt).filter(|it| it.1).map(|it| it.0));
    if !trust.dates && in_doubt.iter().map(|it| it.receipt.stamp.bytes).sum::<u64>() > most_bytes {
        return Ok(());
    }
    let receipts = parallel::map_on(THREADS, &in_doubt, |Reading { file, .. }| {
        outlast_trouble(|| {
            let path = job.path_of(file);
            if trust.dates {
                let now = FileStamp::of(&path)?;
                let found = logstep_api::excerpts::of(&path, now.bytes)
                    .with_context(|| unreadable(&path))?;
                return Ok((found == excerpts[file]).then(|| Receipt::without_sum(now)));
            }
            let receipt = Receipt::of_file(&path)?;
            Ok(job.excerpts_vouch_for(file, excerpts[file])?.then_some(receipt))
        })
    });
    for (reading, receipt) in in_doubt.into_iter().zip(receipts) {
        reading.receipt = receipt?.unwrap_or(reading.receipt);
    }
    Ok(())
}
