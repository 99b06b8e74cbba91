//! `evidence/provenance.json`: what the output was made from. It is mostly for people.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{EVIDENCE_MANIFEST, FileStamp, Setting};
use logstep_io::fs::{unless_absent, unreadable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{FOLDER, Maker, StoredContents};
use crate::{
    digests::CallerVersion,
    study::{Sample, Study},
};

const NAME: &str = "provenance.json";

/// The samples share so many names of files, since one process collects them. But each may have a few.
const MOST_NAMED: usize = 1 << 17;
const LEAST_A_SAMPLE: usize = 8;
const MOST_A_SAMPLE: usize = 1 << 15;

/// So many names travel in one pair. A pair of over 64 KiB would take a file of its own.
const NAMES_A_PAIR: usize = 128;

/// The files that one sample was aligned from, however often it has been reused since. Evidence of
/// release 0.1.0 knows of none.
#[derive(Default, Serialize, Deserialize)]
pub struct Inputs {
    pub count: usize,
    pub bytes: u64,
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
    /// The outputs whose evidence the job had to choose from. A rerun need not look at them again.
    compared_with: &'a [Edition],
}

#[derive(Serialize)]
struct Origin<'a> {
    sample: &'a str,
    caller_version: String,
    inputs: Inputs,
}

/// Tells one making of an output from any other, even with the same bytes. A move keeps it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition(String);

/// As much of the file as later jobs go by.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Recorded {
    command: Vec<String>,
    settings: BTreeMap<String, String>,
    samples: Vec<RecordedSample>,
    compared_with: BTreeSet<Edition>,
}

#[derive(Deserialize)]
struct RecordedSample {
    sample: String,
    inputs: Inputs,
}

impl Edition {
    pub fn of(output: &Path) -> Result<Self> {
        let path = output.join(EVIDENCE_MANIFEST);
        let read = logstep_io::fs::fresh_metadata(&path).and_then(|it| Ok((it, fs::read(&path)?)));
        let (metadata, text) = read.with_context(|| unreadable(&path))?;
        let date = FileStamp::from(metadata).modified_ns;
        Ok(Self(format!("{:016x}", xxh3_64_with_seed(&text, date as u64))))
    }
}

impl Recorded {
    /// That of an `output`. It is empty, and so vouches for nothing, if the file is gone or damaged.
    pub fn read(output: &Path) -> Result<Self> {
        let path = output.join(FOLDER).join(NAME);
        let text = unless_absent(fs::read(&path)).with_context(|| unreadable(&path))?;
        Ok(text.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
    }

    /// Whether the job that made it had the evidence of an `earlier` output to choose from.
    pub fn was_compared_with(&self, earlier: &Path) -> Result<bool> {
        Ok(self.compared_with.contains(&Edition::of(earlier)?))
    }

    /// Whether that job was given `--reuse`.
    pub fn had_reuse(&self) -> bool {
        let none = Setting::of_paths("--reuse", None::<&PathBuf>);
        self.settings.get(&none.name).is_some_and(|it| *it != none.value)
    }

    /// Whether its `--reuse` may have named this `output` of `all` that are named now, which may have been spelt from another folder.
    pub fn may_have_reused(&self, output: &Path, all: &[PathBuf]) -> bool {
        let steps = |path: &Path| {
            PathBuf::from_iter(path.components().filter(|it| matches!(it, Component::Normal(_))))
        };
        let mut named = self.command.array_windows().filter_map(|[before, word]| {
            if before == "--reuse" { Some(&**word) } else { word.strip_prefix("--reuse=") }
        });
        self.command.is_empty()
            || named.any(|it| {
                let [then, now] = [Path::new(it), output];
                // A project may have been moved.
                let is_moved =
                    then.is_absolute() && now.is_absolute() && then.file_name() == now.file_name();
                let is_alike = is_moved || now.ends_with(steps(then)) || then.ends_with(steps(now));
                // One that is still named stands for no other.
                steps(now) == steps(then)
                    || is_alike && all.iter().all(|it| steps(it) != steps(then))
            })
    }

    /// Whether it was given `--mix-callers`.
    pub fn has_mixed_callers(&self) -> bool {
        self.settings.get("--mix-callers").is_some_and(|it| it == "true")
    }

    /// Each sample's name and files.
    pub fn into_inputs(self) -> BTreeMap<String, Inputs> {
        self.samples.into_iter().map(|it| (it.sample, it.inputs)).collect()
    }
}

impl Inputs {
    /// Those of one among so many `samples`, in pieces that are small enough for a pair. Each has the totals.
    pub fn pieces(contents: &StoredContents, samples: usize) -> Result<Vec<Self>> {
        let most = (MOST_NAMED / samples).clamp(LEAST_A_SAMPLE, MOST_A_SAMPLE);
        let Self { mut count, mut bytes, mut files } = Self::default();
        for part in contents.parts() {
            for file in part?.inputs() {
                (count, bytes) = (count + 1, bytes + file.bytes);
                files.extend((count <= most).then_some(file));
            }
        }
        let mut files = files.into_iter();
        let next =
            || Some(Vec::from_iter(files.by_ref().take(NAMES_A_PAIR))).filter(|it| !it.is_empty());
        Ok(std::iter::from_fn(next).map(|files| Self { count, bytes, files }).collect())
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
    (options, compared_with): (&[Setting], &[Edition]),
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
        compared_with,
    };
    Ok((format!("{FOLDER}/{NAME}"), serde_json::to_vec_pretty(&provenance)?))
}
