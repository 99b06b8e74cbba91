//! `evidence/manifest.json`: whose evidence an output holds, and what it was made with.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use logstep_api::{
    EVIDENCE_MANIFEST, Setting, Sum,
    checksums::{LIST, List},
};
use serde::{Deserialize, Serialize};

use super::{
    Extent, Maker, Premises, Receipt,
    cram_files::{self, Checksums},
    format_1,
};
use crate::{
    Sample,
    sheet::{EvidenceId, Paths, is_absence},
};

/// Everything but the reads that decides a sample's evidence, by the names that users know.
pub type Provenance = BTreeMap<String, String>;

/// The name under which that has the targets.
pub const TARGETS: &str = "--targets";

/// Their value for a whole genome.
pub const NO_TARGETS: &str = "none";

/// The name of an option that only a CRAM file depends on.
pub const TASK_SIZE: &str = "--task-size";

/// Whose evidence an output holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    made_with: Provenance,
    /// There is none without targets. Release 0.1.0 kept only their digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    windows: Option<Extent>,
    samples: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub sample: String,
    /// There is none in the evidence of release 0.2.0 and before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patient: Option<String>,
    pub paths: Paths,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub libraries: Option<u64>,
    /// The evidence digest of the build that aligned it. Without one, it is that in `made_with`.
    #[serde(skip_serializing_if = "Option::is_none")]
    made_by: Option<String>,
    #[serde(default, skip_serializing_if = "Premises::is_empty")]
    premises: Premises,
    /// The id that the sheet gave, if narrower targets or a later format have made other evidence of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    derived_from: Option<String>,
    pub cram: Option<CramEntry>,
    #[serde(flatten)]
    pub receipt: Receipt,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct CramEntry {
    pub read_groups: Vec<String>,
    #[serde(default, skip_serializing_if = "logstep_cram::Version::is_default")]
    pub version: logstep_cram::Version,
    /// Those in the output's list. Without them its files cannot be checked, and so are not reused.
    #[serde(skip)]
    pub checksums: Option<Checksums>,
    /// That of the code that wrote it.
    digest: String,
}

/// The name under which the provenance says whether the index has its fast path.
pub const FAST_PATH: &str = "the index's fast path";

/// That under which it has the ALT contigs.
pub const ALT_LIST: &str = "the list of ALT contigs";

/// The name under which the provenance has the digest of the index's files.
pub const INDEX_DIGEST: &str = "the index's digest";

/// That under which it has the size and the digest of the reference itself.
pub const REFERENCE: &str = "the reference";

/// The version of the folder: of this file, of the frames in the others, and of the windows in those. Each release
/// has a number of its own, so that none meets a kind of window that it does not know.
pub(super) const FORMAT: u32 = 5;

/// The formats from this one on have only been added to.
const FIRST_OF_TODAYS_LAYOUT: u32 = 4;

/// The name under which the provenance has the digest of the code that makes evidence.
pub fn name_of_build() -> String {
    Setting::maker("evidence", "").name
}

impl Entry {
    /// The ids by which a sheet may name it.
    pub fn ids(&self) -> impl Iterator<Item = EvidenceId> {
        let ids = [self.receipt.checksum()].into_iter().chain(self.derived_from.as_deref());
        ids.filter_map(|id| id.parse().ok())
    }
}

impl Manifest {
    /// The name and the bytes of the manifest of some `samples`, each with the receipt and the maker of its file.
    pub fn write<'a>(
        made_with: &Provenance,
        windows: Option<&Extent>,
        samples: impl IntoIterator<Item = (&'a Sample, (Receipt, Maker))>,
    ) -> Result<(String, Vec<u8>)> {
        let entry = |(sample, (receipt, maker)): (&Sample, (Receipt, Maker))| Entry {
            sample: sample.name.clone(),
            patient: Some(sample.patient.clone()),
            paths: sample.paths,
            libraries: sample.libraries,
            made_by: Some(maker.evidence),
            premises: maker.premises,
            derived_from: sample.pin.map(|id| id.to_string()).filter(|id| id != receipt.checksum()),
            cram: maker.cram.map(|digest| CramEntry {
                read_groups: sample.lanes.clone(),
                version: sample.cram_version,
                checksums: None,
                digest,
            }),
            receipt,
        };
        let samples = samples.into_iter().map(entry).collect();
        let (made_with, windows) = (made_with.clone(), windows.cloned());
        let manifest = Self { format: FORMAT, made_with, windows, samples };
        Ok((EVIDENCE_MANIFEST.into(), serde_json::to_vec_pretty(&manifest)?))
    }

    /// What its evidence was made with.
    pub fn made_with(&self) -> &Provenance {
        &self.made_with
    }

    /// The windows that its evidence has, if that was made with targets and says which.
    pub fn windows(&self) -> Option<&Extent> {
        self.windows.as_ref()
    }

    /// Whether a `folder` has one.
    pub fn is_in(folder: &Path) -> Result<bool> {
        let path = folder.join(EVIDENCE_MANIFEST);
        match path.try_exists() {
            Err(error) if is_absence(&error) => Ok(false),
            found => found.with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// Reads that of an earlier output, whatever build has made it.
    pub(super) fn read(output: &Path) -> Result<Self> {
        /// What every version's manifest has.
        #[derive(Deserialize)]
        struct Head {
            /// The manifests that came before digests have none.
            #[serde(default)]
            format: u32,
        }
        let path = output.join(EVIDENCE_MANIFEST);
        logstep_io::fs::revalidate(&path);
        let text = fs::read(&path).with_context(|| {
            format!(
                "it is no output of `logstep call` with evidence: cannot read {}",
                path.display()
            )
        })?;
        let damaged = || format!("{} is damaged", path.display());
        let Head { format } = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(
            format == format_1::FORMAT || (FIRST_OF_TODAYS_LAYOUT..=FORMAT).contains(&format),
            "another build of logstep made it. Its evidence has format {format}, and this build \
             reads formats 1 and {FIRST_OF_TODAYS_LAYOUT} to {FORMAT}. Use the build that made it, or call these \
             samples from their reads"
        );
        let mut manifest: Self = if format >= FIRST_OF_TODAYS_LAYOUT {
            serde_json::from_slice(&text).with_context(damaged)?
        } else {
            let mut old = serde_json::from_slice(&text).with_context(damaged)?;
            format_1::upgrade(&mut old).with_context(damaged)?;
            serde_json::from_value(old).with_context(damaged)?
        };
        // Without its list an output is still evidence, but none of its CRAM files can be checked.
        let list = read_list(&output.join(LIST))?;
        if let Some(listed) = list.0.get(EVIDENCE_MANIFEST) {
            ensure!(
                *listed == Sum::of(&text),
                "{}: it does not have the checksum in {LIST}",
                damaged()
            );
            for Entry { sample, cram, .. } in &mut manifest.samples {
                if let Some(cram) = cram {
                    cram.checksums = cram_files::checksums_in(&list, sample);
                }
            }
        }
        Ok(manifest)
    }

    /// Whether its evidence has every window that the `other`'s has.
    pub(super) fn has_windows_of(&self, other: &Self) -> bool {
        let targets = self.made_with.get(TARGETS);
        match (&self.windows, &other.windows) {
            (Some(own), Some(theirs)) => own.covers(theirs),
            _ => {
                targets.is_some_and(|it| it == NO_TARGETS)
                    || targets == other.made_with.get(TARGETS)
            }
        }
    }

    /// Whether the `other` was made with the same settings, and has just a part of its windows.
    pub(super) fn is_wider_than(&self, other: &Self) -> bool {
        let build = name_of_build();
        let [own, theirs] = [self, other].map(|it| {
            it.made_with
                .iter()
                .filter(|(name, _)| ![TARGETS, TASK_SIZE, &build].contains(&name.as_str()))
        });
        own.eq(theirs) && self.has_windows_of(other) && !other.has_windows_of(self)
    }

    pub(super) fn samples(&self) -> &[Entry] {
        &self.samples
    }

    /// Takes its samples out, each with its maker.
    pub(super) fn take_samples(&mut self) -> impl Iterator<Item = (Entry, Maker)> + use<> {
        let usual = self.made_with.get(&name_of_build()).cloned().unwrap_or_default();
        let has_format_1 = self.format == format_1::FORMAT;
        std::mem::take(&mut self.samples).into_iter().map(move |entry| {
            let evidence = entry.made_by.clone().unwrap_or_else(|| usual.clone());
            let cram = entry.cram.as_ref().map(|it| it.digest.clone());
            let premises = entry.premises.clone();
            (entry, Maker { evidence, cram, has_format_1, premises })
        })
    }
}

/// It is empty if it is gone or damaged.
fn read_list(path: &Path) -> Result<List> {
    logstep_io::fs::revalidate(path);
    let text = match fs::read(path) {
        Err(error) if is_absence(&error) => return Ok(List::default()),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(List::decode(&text).unwrap_or_default())
}
