//! `evidence/manifest.json`: whose evidence an output holds, and what it was made with.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{FOLDER, Receipt};
use crate::study::{Provenance, Study};

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    made_with: Provenance,
    samples: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry {
    sample: String,
    #[serde(flatten)]
    receipt: Receipt,
}

const NAME: &str = "manifest.json";

impl Manifest {
    /// The name and the bytes of the manifest of a campaign whose samples' files have these receipts.
    pub fn write(study: &Study, mut receipts: BTreeMap<u32, Receipt>) -> Result<(String, Vec<u8>)> {
        let mut samples = Vec::new();
        for (number, sample) in (0..).zip(&study.samples) {
            let receipt = receipts.remove(&number);
            let receipt = receipt.with_context(|| format!("{} has no evidence", sample.name))?;
            samples.push(Entry { sample: sample.name.clone(), receipt });
        }
        let manifest = Self { made_with: study.provenance.clone(), samples };
        Ok((format!("{FOLDER}/{NAME}"), serde_json::to_vec_pretty(&manifest)?))
    }
}
