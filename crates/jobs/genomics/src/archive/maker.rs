//! Which build has made a sample's evidence, and whether this one may go on from that.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use logstep_api::Setting;
use serde::{Deserialize, Serialize};

use crate::{
    Options,
    digests::{self, CallerVersion},
    study::Sample,
};

/// The last caller version whose evidence has neither phase nor the marks that came with it.
const LAST_WITHOUT_PHASE: u32 = 2;

/// A warning names so many samples.
const NAMED: usize = 5;

/// The [`digests`] of the build that has aligned a sample. They stay with it through any number of reuses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maker {
    pub evidence: String,
    /// There is none unless the sample's CRAM file is wanted.
    pub cram: Option<String>,
    /// Whether the windows are still as it has coded them in [`format_1`](super::format_1).
    pub has_format_1: bool,
}

impl Maker {
    /// This build.
    pub fn this(options: &Options) -> Self {
        let kept = if options.keep_alignments { digests::OF_KEPT } else { "" };
        Self::new(&format!("{kept}{}", digests::EVIDENCE), digests::CRAM, options)
    }

    /// The release that wrote state format 9, whose saved samples do not name their maker.
    pub fn of_format_9(options: &Options) -> Self {
        Self::new("d30769cc8a73df30", "057b6da0e10e91b7", options)
    }

    /// The caller that has written a gVCF. Any build may go on from its genotypes.
    pub fn of_gvcf(source: &str) -> Self {
        Self { evidence: format!("{}{source}", digests::OF_GVCF), cram: None, has_format_1: false }
    }

    /// That caller, if it is one.
    pub fn source(&self) -> Option<&str> {
        self.evidence.strip_prefix(digests::OF_GVCF)
    }

    /// Whether it has called from a file's own alignments.
    pub fn has_kept_alignments(&self) -> bool {
        self.evidence.starts_with(digests::OF_KEPT)
    }

    /// Its caller version, and whose alignments it has taken if they were not its own.
    pub fn description(&self) -> String {
        let kept = if self.has_kept_alignments() { " on kept alignments" } else { "" };
        format!("{}{kept}", CallerVersion::of_digest(&self.evidence))
    }

    /// Why its evidence cannot stand for files whose alignments `are_kept` now, or are not.
    pub fn other_alignments(&self, are_kept: bool) -> Option<String> {
        let (then, now) = if are_kept { ("without", "given") } else { ("with", "not given") };
        (self.source().is_none() && self.has_kept_alignments() != are_kept)
            .then(|| format!("it was made {then} --keep-alignments, which is {now} now"))
    }

    /// The build that has these among its [`digests::settings`].
    pub fn of_settings(settings: &[Setting]) -> Self {
        let digest = |code| {
            let name = Setting::maker(code, "").name;
            settings.iter().find(|it| it.name == name).map(|it| it.value.clone())
        };
        Self {
            evidence: digest("evidence").unwrap_or_default(),
            cram: digest("cram"),
            has_format_1: false,
        }
    }

    /// Its caller version, unless that is this build's.
    pub fn other_version(&self) -> Option<CallerVersion> {
        Some(CallerVersion::of_digest(&self.evidence)).filter(|it| *it != CallerVersion::this())
    }

    /// Fails unless `what` it has made is as this build would make it, or the user accepts that it is not.
    pub fn check(&self, what: &str, options: &Options) -> Result<()> {
        if options.mix_callers || self.source().is_some() {
            return Ok(());
        }
        if let Some(version) = self.other_version() {
            anyhow::bail!(
                "{what} was made by caller version {version}, and this build has version {}. Give \
                 --mix-callers to accept that: the VCF's header then records each sample's version. To \
                 have one version for all, call the samples afresh from their reads, for which the \
                 sheet may name their CRAM files",
                CallerVersion::this()
            );
        }
        // The CRAM's digest covers the evidence's code too, so it tells nothing once that has changed.
        let cram = self.cram.as_deref().filter(|_| self.evidence.ends_with(digests::EVIDENCE));
        ensure!(
            cram.is_none_or(|cram| cram == digests::CRAM),
            "{what} comes with CRAM files that this build would write otherwise: the build's cram \
             digest was {}, and is now {}. Give --mix-callers to keep them as they are",
            cram.unwrap_or_default(),
            digests::CRAM
        );
        Ok(())
    }

    /// A warning for each other caller version that has made some of the `samples`.
    pub fn warnings<'a>(samples: impl Iterator<Item = (&'a Sample, &'a Self)>) -> Vec<String> {
        let mut names = BTreeMap::<_, Vec<&str>>::new();
        for (sample, maker) in samples {
            if let Some(version) = maker.other_version().filter(|_| maker.source().is_none()) {
                names.entry(version).or_default().push(&sample.name);
            }
        }
        names.iter().map(|(version, names)| warning(version, names)).collect()
    }

    fn new(evidence: &str, cram: &str, options: &Options) -> Self {
        Self {
            evidence: evidence.into(),
            cram: options.cram.then(|| cram.into()),
            has_format_1: false,
        }
    }
}

fn warning(version: &CallerVersion, names: &[&str]) -> String {
    let mut listed = names[..names.len().min(NAMED)].join(", ");
    if names.len() > NAMED {
        listed += &format!(" and {} more", names.len() - NAMED);
    }
    let lacks = match version {
        CallerVersion::Listed(..=LAST_WITHOUT_PHASE) => {
            " It has no phase, heteroplasmy or Imprecise marks, may lack deletions that enter a target, \
             and counts a deletion's reads for the reference at a SNP within it."
        }
        _ => "",
    };
    format!(
        "the evidence of {listed} is from caller version {version}, and this build has version {}, \
         which may show as a batch effect.{lacks} To be rid of that, call them from their reads or \
         their CRAM files",
        CallerVersion::this()
    )
}
