//! `evidence/provenance.json`: what the output was made from, for people. Nothing reads it back.

use std::collections::BTreeMap;

use anyhow::Result;
use logstep_api::Setting;
use serde::{Deserialize, Serialize};

use super::{FOLDER, Maker};
use crate::{
    digests::CallerVersion,
    study::{Sample, Study},
};

/// The samples share so many names of files, since one process collects them. But each may have a few.
const MOST_NAMED: usize = 1 << 18;
const LEAST_A_SAMPLE: usize = 8;

/// So many names travel in one pair. A pair of over 64 KiB would take a file of its own.
const NAMES_A_PAIR: usize = 128;

/// The files that one sample was aligned from, however often it has been reused since. Evidence of
/// release 0.1.0 knows of none.
#[derive(Default, Serialize, Deserialize)]
pub struct Inputs {
    count: usize,
    bytes: u64,
    /// By path. Where there are very many, the first.
    files: Vec<Input>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Input {
    /// As the sheet had it.
    pub path: String,
    pub bytes: u64,
    /// As in `checksums.tsv`. There is none unless the file was read from end to end.
    pub crc64nvme: Option<String>,
}

#[derive(Serialize)]
struct Provenance<'a> {
    version: &'a str,
    /// Of the launch that finished the job.
    command: Vec<String>,
    /// The options, and the digests of the reference and of the code.
    settings: BTreeMap<&'a String, &'a String>,
    samples: Vec<Origin<'a>>,
}

#[derive(Serialize)]
struct Origin<'a> {
    sample: &'a str,
    caller_version: String,
    inputs: Inputs,
}

impl Inputs {
    /// Those of one among so many `samples`, in pieces that are small enough for a pair. Each has the totals.
    pub fn pieces(mut files: Vec<Input>, samples: usize) -> Vec<Self> {
        let (count, bytes) = (files.len(), files.iter().map(|file| file.bytes).sum());
        files.truncate((MOST_NAMED / samples).max(LEAST_A_SAMPLE));
        files.chunks(NAMES_A_PAIR).map(|some| Self { count, bytes, files: some.to_vec() }).collect()
    }

    /// Adds a piece. They may come in any order.
    pub fn merge(&mut self, piece: Self) {
        (self.count, self.bytes) = (piece.count, piece.bytes);
        self.files.extend(piece.files);
    }

    fn sorted(mut self) -> Self {
        self.files.sort();
        self
    }
}

/// The file's name and bytes. The `inputs` are by their place among the `samples`.
pub fn file(
    study: &Study,
    options: &[Setting],
    samples: &[(&Sample, &Maker)],
    mut inputs: BTreeMap<u32, Inputs>,
) -> Result<(String, Vec<u8>)> {
    let origins = samples.iter().zip(0..).map(|((sample, maker), column)| Origin {
        sample: &sample.name,
        caller_version: CallerVersion::of_digest(&maker.evidence).to_string(),
        inputs: inputs.remove(&column).unwrap_or_default().sorted(),
    });
    let options = options.iter().map(|option| (&option.name, &option.value));
    // A node's own words come before the user's.
    let words = logstep_io::process::command_line().into_iter().skip_while(|word| word != "call");
    let provenance = Provenance {
        version: env!("CARGO_PKG_VERSION"),
        command: words.map(|word| word.to_string_lossy().into_owned()).collect(),
        settings: options.chain(&study.provenance).collect(),
        samples: origins.collect(),
    };
    Ok((format!("{FOLDER}/provenance.json"), serde_json::to_vec_pretty(&provenance)?))
}
