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

/// This build, as the reader of a gVCF that the caller `source` has written.
pub fn of_gvcf(source: &str) -> Maker {
    Maker::of_gvcf(source, digests::EVIDENCE)
}

/// The release that wrote state format 9, whose saved samples do not name their maker.
pub fn of_format_9(options: &Options) -> Maker {
    new("d30769cc8a73df30", "057b6da0e10e91b7", options)
}

/// A `maker`'s caller version, and whose alignments or genotypes it has taken if they were not its own.
pub fn description(maker: &Maker) -> String {
    let version = CallerVersion::of_digest(maker.digest());
    match (maker.source(), other_version(maker)) {
        (Some(source), None) => format!("gVCF of {source}"),
        (Some(source), Some(_)) => format!("gVCF of {source} as version {version} has read it"),
        (None, _) if maker.has_kept_alignments() => format!("{version} on kept alignments"),
        (None, _) => version.to_string(),
    }
}

/// A `maker`'s caller version, unless that is this build's.
pub fn other_version(maker: &Maker) -> Option<CallerVersion> {
    Some(CallerVersion::of_digest(maker.digest())).filter(|it| *it != CallerVersion::this())
}

/// Why the gVCF that a `sample`'s row names is to be read again, if another version has made its evidence. That is cheap,
/// and `--mix-callers` is no leave to do without, since any cohort that has reads too needs it.
pub fn reason_to_read_again(maker: &Maker, sample: &Sample) -> Option<String> {
    let version = other_version(maker).filter(|_| maker.source().is_some() && sample.pin.is_none());
    version.map(|it| format!("caller version {it} has read the gVCF of sample {}", sample.name))
}

/// Fails unless `what` a `maker` has made is as this build would make it, or the user accepts that it is not.
pub fn check(maker: &Maker, what: &str, options: &Options) -> Result<()> {
    if options.mix_callers {
        return Ok(());
    }
    if let Some(version) = other_version(maker) {
        anyhow::bail!(
            "{what} was made by caller version {version}, and this build has version {}. Give \
             --mix-callers to accept that: the VCF's header then records each sample's version. To \
             have one version for all, {}",
            CallerVersion::this(),
            remedy(maker.source().is_some())
        );
    }
    // The CRAM's digest covers the evidence's code too, so it tells nothing once that has changed.
    let cram = maker.cram.as_deref().filter(|_| maker.digest() == digests::EVIDENCE);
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
        if let Some(version) = other_version(maker) {
            names.entry((version, maker.source().is_some())).or_default().push(&sample.name);
        }
    }
    names
        .iter()
        .map(|((version, is_of_gvcfs), names)| warning(version, *is_of_gvcfs, names))
        .collect()
}

fn remedy(is_of_gvcfs: bool) -> &'static str {
    match is_of_gvcfs {
        true => "name the samples' gVCFs in the sheet, without --reuse of that evidence",
        false => {
            "call the samples afresh from their reads, for which the sheet may name their CRAM files"
        }
    }
}

fn new(evidence: &str, cram: &str, options: &Options) -> Maker {
    Maker { evidence: evidence.into(), cram: options.cram.then(|| cram.into()), ..Maker::default() }
}

/// The first few of some samples' `names`, in words.
pub fn some_of(names: &[&str]) -> String {
    let listed = names[..names.len().min(NAMED)].join(", ");
    match names.len().saturating_sub(NAMED) {
        0 => listed,
        more => format!("{listed} and {more} more"),
    }
}

fn warning(version: &CallerVersion, is_of_gvcfs: bool, names: &[&str]) -> String {
    let listed = some_of(names);
    let lacks = match version {
        CallerVersion::Listed(..=LAST_WITHOUT_PHASE) => {
            " It has no phase, heteroplasmy or Imprecise marks, may lack deletions that enter a target, \
             and counts a deletion's reads for the reference at a SNP within it."
        }
        _ => "",
    };
    format!(
        "the evidence of {listed} is from caller version {version}, and this build has version {}, \
         which may show as a batch effect.{lacks} To be rid of that, {}",
        CallerVersion::this(),
        remedy(is_of_gvcfs)
    )
}
