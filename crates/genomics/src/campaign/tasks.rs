//! The table of tasks, laid out so that a node can look one up without reading the rest.
//!
//! It is the offset of each entry, then the entries: the study, and each page of lanes.
//! Every host holds it, and neighbouring lanes have much in common, so the pages are compressed.

use anyhow::{Context, Result};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use logstep_api::TaskId;
use serde::Deserialize;

use crate::{sheet::Lane, study::Study};

const LANES_A_PAGE: usize = 64;

const DAMAGED: &str = "the plan is damaged";

#[derive(Clone, Copy)]
pub struct Tasks<'a>(pub &'a [u8]);

impl<'a> Tasks<'a> {
    pub fn encode(study: &Study, lanes: &[Lane]) -> Result<Vec<u8>> {
        let pages = lanes.chunks(LANES_A_PAGE);
        let offsets = vec![0; (pages.len() + 1) * 8];
        let mut starts = vec![offsets.len()];
        let mut table = postcard::to_extend(study, offsets)?;
        let mut compressor = Compressor::new(CompressionLvl::default());
        for lanes in pages {
            let page = postcard::to_stdvec(lanes)?;
            let mut packed = vec![0; compressor.deflate_compress_bound(page.len())];
            let bytes = compressor.deflate_compress(&page, &mut packed)?;
            starts.push(table.len());
            table = postcard::to_extend(&(page.len() as u32, &packed[..bytes]), table)?;
        }
        for (offset, start) in table.as_chunks_mut().0.iter_mut().zip(starts) {
            *offset = (start as u64).to_le_bytes();
        }
        Ok(table)
    }

    pub fn study(self) -> Result<Study> {
        self.entry(0)
    }

    pub fn lane(self, task: TaskId) -> Result<Lane> {
        let task = task.0 as usize;
        let (bytes, packed): (u32, &[u8]) = self.entry(task / LANES_A_PAGE + 1)?;
        let mut page = vec![0; bytes as usize];
        Decompressor::new().deflate_decompress(packed, &mut page).context(DAMAGED)?;
        let lanes: Vec<Lane> = postcard::from_bytes(&page).context(DAMAGED)?;
        lanes.into_iter().nth(task % LANES_A_PAGE).context(DAMAGED)
    }

    fn entry<T: Deserialize<'a>>(self, entry: usize) -> Result<T> {
        let offset = self.0.as_chunks().0.get(entry).map(|&offset| u64::from_le_bytes(offset));
        let bytes = offset.and_then(|offset| self.0.get(offset as usize..));
        bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).context(DAMAGED)
    }
}

#[cfg(test)]
mod tests {
    use logstep_api::FileStamp;

    use super::*;

    #[test]
    fn each_lane_of_a_long_table_is_found_and_takes_a_few_bytes() {
        let (count, mut dice) = (10 * LANES_A_PAGE + 1, fastrand::Rng::with_seed(1));
        let lane = |task: usize| {
            let file = |mate| {
                let modified_ns = 1_800_000_000_000_000_000 + dice.i64(0..1 << 32);
                let stamp = FileStamp { bytes: dice.u64(50_000_000..52_000_000), modified_ns };
                (format!("reads/patient/L0000-{task:06}_R{mate}.fq.gz").into(), stamp)
            };
            Lane {
                sample: task as u32 / 400,
                name: "L1".into(),
                files: [1, 2].map(file).into(),
                slice: crate::slice::Slice::WHOLE,
            }
        };
        let lanes: Vec<_> = (0..count).map(lane).collect();
        let table = Tasks::encode(&Study::default(), &lanes).unwrap();
        assert!(Tasks(&table).study().is_ok());
        for (task, lane) in (0..).zip(&lanes) {
            let found = Tasks(&table).lane(TaskId(task)).unwrap();
            assert_eq!((found.sample, &found.files), (lane.sample, &lane.files));
        }
        assert!(table.len() < 32 * count, "{} bytes", table.len());
    }
}
