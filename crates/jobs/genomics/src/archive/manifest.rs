//! `evidence/manifest.json`: whose evidence an output holds, and what it was made with.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use logstep_api::{
    EVIDENCE_MANIFEST, Sum,
    checksums::{LIST, List},
};
use serde::{Deserialize, Serialize};

use super::{Extent, Maker, Receipt, format_1};
use crate::{
    cram::{self, Checksums},
    digests::{self, CallerVersion},
    options::TASK_SIZE,
    sheet::{EvidenceId, Paths, is_absence},
    study::{ALT_BY_NAME, NO_TARGETS, Provenance, Sample, Study, TARGETS},
};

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

/// The names under which the provenance has what only our aligner goes by.
pub const FAST_PATH: &str = "the index's fast path";
pub const ALT_LIST: &str = "the list of ALT contigs";
const OF_ALIGNER: [&str; 3] = [FAST_PATH, ALT_LIST, INDEX_DIGEST];

/// The name under which the provenance has the digest of the index's files.
pub const INDEX_DIGEST: &str = "the index's digest";

/// That under which it has the size and the digest of the reference itself.
pub const REFERENCE: &str = "the reference";

/// The version of the folder's layout: of this file, and of the frames in the others. What the
/// frames hold is covered by the evidence's digest.
pub(super) const FORMAT: u32 = 4;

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
        study: &Study,
        samples: impl IntoIterator<Item = (&'a Sample, (Receipt, Maker))>,
    ) -> Result<(String, Vec<u8>)> {
        let entry = |(sample, (receipt, maker)): (&Sample, (Receipt, Maker))| Entry {
            sample: sample.name.clone(),
            patient: Some(sample.patient.clone()),
            paths: sample.paths,
            libraries: sample.libraries,
            made_by: Some(maker.evidence),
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
        let (made_with, windows) = (study.provenance.clone(), study.extent.clone());
        let manifest = Self { format: FORMAT, made_with, windows, samples };
        Ok((EVIDENCE_MANIFEST.into(), serde_json::to_vec_pretty(&manifest)?))
    }

    /// What its evidence was made with.
    pub(super) fn made_with(&self) -> &Provenance {
        &self.made_with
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
            [format_1::FORMAT, FORMAT].contains(&format),
            "another build of logstep made it. Its evidence has format {format}, and this build \
             (evidence digest {}) reads formats 1 and {FORMAT}. Use the build that made it, or call these \
             samples from their reads",
            digests::EVIDENCE
        );
        let mut manifest: Self = if format == FORMAT {
            serde_json::from_slice(&text).with_context(damaged)?
        } else {
            let mut old = serde_json::from_slice(&text).with_context(damaged)?;
            format_1::upgrade(&mut old).with_context(damaged)?;
            serde_json::from_value(old).with_context(damaged)?
        };
        if manifest.samples.iter().any(|it| it.cram.is_some()) {
            manifest.look_up_crams(&output.join(LIST), Sum::of(&text))?;
        }
        Ok(manifest)
    }

    /// Takes the checksums of its CRAM files from the list at `path`, if that has its `own` too. Any other
    /// list is of another output.
    fn look_up_crams(&mut self, path: &Path, own: Sum) -> Result<()> {
        let list = match fs::read(path) {
            Err(error) if is_absence(&error) => None,
            read => List::decode(&read.with_context(|| format!("cannot read {}", path.display()))?),
        };
        let is_its_own = |list: &List| list.0.get(EVIDENCE_MANIFEST) == Some(&own);
        let list = list.filter(is_its_own).unwrap_or_default();
        for Entry { sample, cram, .. } in &mut self.samples {
            if let Some(cram) = cram {
                cram.checksums = cram::checksums_in(&list, sample);
            }
        }
        Ok(())
    }

    /// Fails unless its evidence holds all that a run from scratch would make for the `study`.
    pub(super) fn check_fits(&self, study: &Study) -> Result<()> {
        self.check_fits_in(study, |_| true)
    }

    /// The same, if the study had its targets.
    pub(super) fn check_fits_but_for_targets(&self, study: &Study) -> Result<()> {
        self.check_fits_in(study, |name| name != TARGETS)
    }

    fn check_fits_in(&self, study: &Study, counts: fn(&str) -> bool) -> Result<()> {
        let are_all_of = |kinds: &[&str]| {
            let is_of_one = |maker: &String| kinds.iter().any(|it| maker.starts_with(it));
            self.samples.iter().all(|it| it.made_by.as_ref().is_some_and(is_of_one))
        };
        let has_only_gvcfs = are_all_of(&[digests::OF_GVCF]);
        let is_unaligned = are_all_of(&[digests::OF_GVCF, digests::OF_KEPT]);
        ensure!(
            is_unaligned || study.provenance.contains_key(INDEX_DIGEST),
            "it has samples that were aligned, and the reference's index is missing: run `logstep index`"
        );
        // No aligner or caller of ours has had a say in what a gVCF gives.
        let counts =
            |name: &str| counts(name) && (!has_only_gvcfs || [REFERENCE, TARGETS].contains(&name));
        let counts = |name: &str| counts(name) && !(is_unaligned && OF_ALIGNER.contains(&name));
        let then = |name: &str| self.made_with.get(name).map_or("unknown", String::as_str);
        let build = digests::evidence().name;
        let difference = |(name, now): (&String, &String)| {
            let change = format!("{name} was {}, and is now {now}", then(name));
            match (name.as_str(), &self.windows, &study.extent) {
                _ if then(name) == now || *name == build || !counts(name) => None,
                // Another version may have had to use another index of the same reference.
                (INDEX_DIGEST, ..)
                    if CallerVersion::of_digest(then(&build)) != CallerVersion::this() =>
                {
                    None
                }
                (TASK_SIZE, ..) if !study.has_crams() => None,
                // Release 0.2.0 did not record that an empty list had turned those off.
                (ALT_BY_NAME, ..)
                    if CallerVersion::of_digest(then(&build)) <= CallerVersion::Listed(6)
                        && !self.made_with.contains_key(name)
                        && study.alt_contigs.spans().is_empty() =>
                {
                    None
                }
                (TARGETS, ..) if then(name) == NO_TARGETS => None,
                (TARGETS, Some(own), Some(needed)) => {
                    (!own.covers(needed)).then(|| format!("{change}, which it does not cover"))
                }
                _ => Some(change),
            }
        };
        let mut differences = Vec::from_iter(study.provenance.iter().filter_map(difference));
        let dropped = self
            .made_with
            .iter()
            .filter(|(name, _)| counts(name) && !study.provenance.contains_key(*name));
        differences
            .extend(dropped.map(|(name, then)| format!("{name} was {then}, and is now none")));
        ensure!(
            differences.is_empty(),
            "its evidence would not give the answer of a run from scratch: {}. Make them agree, or \
             call these samples from their reads",
            differences.join("; ")
        );
        Ok(())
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
        let build = digests::evidence().name;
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
        let usual = self.made_with.get(&digests::evidence().name).cloned().unwrap_or_default();
        let has_format_1 = self.format == format_1::FORMAT;
        std::mem::take(&mut self.samples).into_iter().map(move |entry| {
            let evidence = entry.made_by.clone().unwrap_or_else(|| usual.clone());
            let cram = entry.cram.as_ref().map(|it| it.digest.clone());
            (entry, Maker { evidence, cram, has_format_1 })
        })
    }
}
