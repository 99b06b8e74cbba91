//! Whether this build may go on from evidence that another has made.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::{
    Options,
    archive::{Maker, OF_KEPT},
    digests::{self, CallerVersion},
    study::Sample,
};

/// The last caller version whose evidence has neither phase nor the marks that came with it.
const LAST_WITHOUT_PHASE: u32 = 2;

/// A warning names so many samples.
const NAMED: usize = 5;

/// This build.
pub fn this(options: &Options) -> Maker {
    let kept = if options.keep_alignments { OF_KEPT } else { "" };
    new(&format!("{kept}{}", digests::EVIDENCE), digests::CRAM, options)
}

/// The release that wrote state format 9, whose saved samples do not name their maker.
pub fn of_format_9(options: &Options) -> Maker {
    new("d30769cc8a73df30", "057b6da0e10e91b7", options)
}

/// A `maker`'s caller version, and whose alignments it has taken if they were not its own.
pub fn description(maker: &Maker) -> String {
    let kept = if maker.has_kept_alignments() { " on kept alignments" } else { "" };
    format!("{}{kept}", CallerVersion::of_digest(&maker.evidence))
}

/// A `maker`'s caller version, unless that is this build's.
pub fn other_version(maker: &Maker) -> Option<CallerVersion> {
    Some(CallerVersion::of_digest(&maker.evidence)).filter(|it| *it != CallerVersion::this())
}

/// Fails unless `what` a `maker` has made is as this build would make it, or the user accepts that it is not.
pub fn check(maker: &Maker, what: &str, options: &Options) -> Result<()> {
    if options.mix_callers || maker.source().is_some() {
        return Ok(());
    }
    if let Some(version) = other_version(maker) {
        anyhow::bail!(
            "{what} was made by caller version {version}, and this build has version {}. Give \
             --mix-callers to accept that: the VCF's header then records each sample's version. To \
             have one version for all, call the samples afresh from their reads, for which the \
             sheet may name their CRAM files",
            CallerVersion::this()
        );
    }
    // The CRAM's digest covers the evidence's code too, so it tells nothing once that has changed.
    let cram = maker.cram.as_deref().filter(|_| maker.evidence.ends_with(digests::EVIDENCE));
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
pub fn warnings<'a>(samples: impl Iterator<Item = (&'a Sample, &'a Maker)>) -> Vec<String> {
    let mut names = BTreeMap::<_, Vec<&str>>::new();
    for (sample, maker) in samples {
        if let Some(version) = other_version(maker).filter(|_| maker.source().is_none()) {
            names.entry(version).or_default().push(&sample.name);
        }
    }
    names.iter().map(|(version, names)| warning(version, names)).collect()
}

fn new(evidence: &str, cram: &str, options: &Options) -> Maker {
    Maker {
        evidence: evidence.into(),
        cram: options.cram.then(|| cram.into()),
        has_format_1: false,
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
