//! `evidence/provenance.json`: what the output was made from. It is mostly for people.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::Setting;
use logstep_io::fs::{unless_absent, unreadable};
use serde::{Deserialize, Serialize};

use super::{FOLDER, StoredContents};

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
    count: usize,
    bytes: u64,
    /// By path. Where there are very many, the first.
    files: Vec<Input>,
}

/// One of those.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Input {
    /// As the sheet had it.
    pub path: String,
    /// Its size.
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

/// As much of the file as later jobs go by.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Recorded {
    command: Vec<String>,
    settings: BTreeMap<String, String>,
    samples: Vec<RecordedSample>,
}

#[derive(Deserialize)]
struct RecordedSample {
    sample: String,
    inputs: Inputs,
}

impl Recorded {
    /// That of an `output`. It is empty, and so vouches for nothing, if the file is gone or damaged.
    pub fn read(output: &Path) -> Result<Self> {
        let path = output.join(FOLDER).join(NAME);
        let text = unless_absent(fs::read(&path)).with_context(|| unreadable(&path))?;
        Ok(text.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
    }

    /// The same without its samples, which are nearly all of the file and come last.
    pub fn read_head(output: &Path) -> Result<Self> {
        let (path, mut text) = (output.join(FOLDER).join(NAME), Vec::new());
        let mut read = || {
            for line in BufReader::new(File::open(&path)?).split(b'\n') {
                match line? {
                    line if line.starts_with(br#"  "samples":"#) => break,
                    line => text.extend(line),
                }
            }
            Ok(())
        };
        unless_absent(read()).with_context(|| unreadable(&path))?;
        text.extend(br#""samples": []}"#);
        Ok(serde_json::from_slice(&text).unwrap_or_default())
    }

    /// Whether it was given `--mix-callers`.
    pub fn has_mixed_callers(&self) -> bool {
        self.settings.get("--mix-callers").is_some_and(|it| it == "true")
    }

    /// Where the output was made, from the root of the file system.
    pub fn place(&self) -> Option<PathBuf> {
        self.places_of("--output").next()
    }

    /// Where the paths led that were given to an `option`, from the root of the file system.
    pub fn places_of(&self, option: &str) -> impl Iterator<Item = PathBuf> {
        let working = self.working_folder().unwrap_or(Path::new(""));
        self.paths_after(option).map(|it| working.join(it)).filter(|it| it.is_absolute())
    }

    /// The two spellings of a relative path show it.
    fn working_folder(&self) -> Option<&Path> {
        ["--samples", "--reference", "--reuse"].into_iter().find_map(|option| {
            let typed = self.paths_after(option).next().filter(|it| it.is_relative())?;
            let in_full = Path::new(self.settings.get(option)?.split(" /").next()?);
            in_full.ancestors().nth(typed.iter().filter(|&it| it != ".").count())
        })
    }

    fn paths_after(&self, option: &str) -> impl Iterator<Item = &Path> {
        let values = self.command.iter().enumerate().filter_map(move |(place, word)| {
            match word.strip_prefix(option)? {
                "" => self.command.get(place + 1).map(String::as_str),
                rest => rest.strip_prefix('='),
            }
        });
        values.map(Path::new)
    }

    /// How many files each sample was made from.
    pub fn counts_of_files(self) -> BTreeMap<String, usize> {
        self.samples.into_iter().map(|it| (it.sample, it.inputs.count)).collect()
    }
}

impl Inputs {
    /// Those of one among so many `samples`, in pieces that are small enough for a pair. Each has the totals.
    pub fn pieces(contents: &mut StoredContents, samples: usize) -> Result<Vec<Self>> {
        let most = (MOST_NAMED / samples).clamp(LEAST_A_SAMPLE, MOST_A_SAMPLE);
        let Self { mut count, mut bytes, mut files } = Self::default();
        contents.for_each_part(|part| {
            for file in part.inputs() {
                (count, bytes) = (count + 1, bytes + file.bytes);
                files.extend((count <= most).then_some(file));
            }
            Ok(())
        })?;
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

/// The file's name and bytes. Each of the `samples` is a name and a caller version, and the `inputs` are by their places.
pub fn file<'a>(
    made_with: &super::Provenance,
    options: &[Setting],
    samples: impl Iterator<Item = (&'a str, String)>,
    mut inputs: BTreeMap<u32, Inputs>,
) -> Result<(String, Vec<u8>)> {
    let origins = samples.zip(0..).map(|((sample, caller_version), column)| Origin {
        sample,
        caller_version,
        inputs: inputs.remove(&column).unwrap_or_default().sorted(),
    });
    let options = options.iter().map(|option| (&option.name, &option.value));
    // A node's own words come before the user's.
    let words = logstep_io::process::command_line().into_iter().skip_while(|word| word != "call");
    let provenance = Provenance {
        version: env!("CARGO_PKG_VERSION"),
        command: words.map(|word| word.to_string_lossy().into_owned()).collect(),
        settings: options.chain(made_with).collect(),
        samples: origins.collect(),
    };
    Ok((format!("{FOLDER}/{NAME}"), serde_json::to_vec_pretty(&provenance)?))
}
