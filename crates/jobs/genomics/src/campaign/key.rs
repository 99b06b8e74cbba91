//! A sample's *key*: all that its evidence has depended on, apart from its reads and the caller's version.
//!
//! It is the provenance of the sample's folder, less what had no say in a sample of that [`Kind`], and its maker's
//! [premises](crate::archive::Premises). `--reuse`, `--overwrite`, a finished job and a delivered folder all compare it
//! here, and a plan takes from here what its saved tasks depend on. Whatever is not named as having no say counts. See
//! `journal/one-key.md`.

use std::{collections::BTreeSet, sync::OnceLock};

use anyhow::{Result, anyhow};
use derive_more::Display;

use crate::{
    Options,
    archive::{
        ALT_LIST, Candidate, Catalogue, FAST_PATH, INDEX_DIGEST, Maker, Manifest, TASK_SIZE,
    },
    bam, bcftools,
    digests::{self, CallerVersion},
    study::{ALT_BY_NAME, MITOCHONDRION, NO_TARGETS, PAR_ON_Y, Sample, Study, TARGETS},
};

/// What only our aligner goes by.
pub const OF_ALIGNER: [&str; 3] = [FAST_PATH, ALT_LIST, INDEX_DIGEST];

/// What only the weighing of reads does.
const OF_READS: [&str; 7] = [
    "--caller",
    "--keep-duplicates",
    TASK_SIZE,
    bcftools::NAME,
    MITOCHONDRION,
    PAR_ON_Y,
    ALT_BY_NAME,
];

/// How a sample's evidence was made.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Aligned,
    /// From its files' own alignments.
    Kept,
    /// From a gVCF.
    Imported,
}

/// How a sample's key differs from the one that it would get now.
#[derive(Display)]
pub enum Misfit {
    /// In an option or the reference. The user may have named its folder by mistake.
    #[display(
        "its evidence would not give the answer of a run from scratch: {_0}. Make them agree, or call these samples \
         from their reads"
    )]
    Settings(String),
    /// Only in that it lacks some of the targets, or in whose alignments it has. Another copy may do.
    Extent(String),
    /// In what was taken for granted of its files, which must be read again.
    Premise(String),
}

/// Compares keys with those of a run from scratch.
pub struct Keys<'a> {
    study: &'a Study,
    options: &'a Options,
    /// Its [version](bam::version_of_input_reference) is taken once some sample has depended on one.
    input_reference: OnceLock<Option<String>>,
}

impl Kind {
    fn of(maker: &Maker) -> Self {
        match maker.source() {
            Some(_) => Self::Imported,
            None if maker.has_kept_alignments() => Self::Kept,
            None => Self::Aligned,
        }
    }

    fn depends_on(self, name: &str) -> bool {
        match self {
            Self::Aligned => true,
            Self::Kept => !OF_ALIGNER.contains(&name),
            Self::Imported => !OF_ALIGNER.contains(&name) && !OF_READS.contains(&name),
        }
    }
}

impl<'a> Keys<'a> {
    pub fn new(study: &'a Study, options: &'a Options) -> Self {
        Self { study, options, input_reference: OnceLock::new() }
    }

    /// Why a `candidate` of a `catalogue` is not what would be made of the `sample`'s files, if it is not.
    pub fn misfit(
        &self,
        sample: &Sample,
        candidate @ Candidate { maker, .. }: &Candidate,
        catalogue: &Catalogue,
    ) -> Result<Option<Misfit>> {
        let misfit = self.of_settings(catalogue.head_of(candidate), maker);
        let misfit = misfit.or_else(|| cut_for(sample, maker).map(Misfit::Premise));
        // The other options say how to read the sheet's files, and this sample has none.
        if misfit.is_some() || sample.pin.is_some() {
            return Ok(misfit);
        }
        let keeps_alignments = self.options.keep_alignments && !sample.has_fastq;
        let [then, now] = match (Kind::of(maker), keeps_alignments) {
            (Kind::Aligned, true) => ["without", "given"],
            (Kind::Kept, false) => ["with", "not given"],
            _ => return Ok(self.of_input_reference(maker)?.map(Misfit::Premise)),
        };
        Ok(Some(Misfit::Extent(format!(
            "it was made {then} --keep-alignments, which is {now} now"
        ))))
    }

    /// Whether all of a `catalogue` might fit, whoever its samples are.
    pub fn may_fit(&self, catalogue: &Catalogue) -> bool {
        catalogue.makers().all(|(head, maker)| self.of_settings(head, maker).is_none())
    }

    fn of_settings(&self, head: &Manifest, maker: &Maker) -> Option<Misfit> {
        let (Self { study, .. }, kind) = (self, Kind::of(maker));
        if kind == Kind::Aligned && !study.provenance.contains_key(INDEX_DIGEST) {
            let why = "it has samples that were aligned, and the reference's index is missing: run `logstep index`";
            return Some(Misfit::Settings(why.into()));
        }
        let names = BTreeSet::from_iter(study.provenance.keys().chain(head.made_with().keys()));
        let names = names.into_iter().filter(|name| kind.depends_on(name));
        let (names, changes): (Vec<_>, Vec<_>) =
            names.filter_map(|name| Some((name, self.change_of(name, head)?))).unzip();
        let misfit = Misfit::Settings(changes.join("; "));
        match names[..] {
            [] => None,
            [only] if only == TARGETS => Some(Misfit::Extent(misfit.to_string())),
            _ => Some(misfit),
        }
    }

    /// How what has this `name` has changed since the `head` was written, unless that makes no difference.
    fn change_of(&self, name: &str, head: &Manifest) -> Option<String> {
        let Self { study, .. } = self;
        let (then, now) = (head.made_with().get(name), study.provenance.get(name));
        if then == now {
            return None;
        }
        let build = digests::evidence().name;
        let version = CallerVersion::of_digest(head.made_with().get(&build).map_or("", |it| it));
        let [was, is] = [(then, "unknown"), (now, "none")].map(|(it, or)| it.map_or(or, |it| it));
        let change = format!("{name} was {was}, and is now {is}");
        match (name, head.windows(), &study.extent) {
            _ if name == build => None,
            // Another version may have had to use another index of the same reference.
            (INDEX_DIGEST, ..) if version != CallerVersion::this() => None,
            (TASK_SIZE, ..) if !study.has_crams() => None,
            // Release 0.2.0 did not record that an empty list had turned those off.
            (ALT_BY_NAME, ..)
                if version <= CallerVersion::Listed(6)
                    && then.is_none()
                    && study.alt_contigs.spans().is_empty() =>
            {
                None
            }
            (TARGETS, ..) if was == NO_TARGETS => None,
            (TARGETS, Some(own), Some(needed)) => {
                (!own.covers(needed)).then(|| format!("{change}, which it does not cover"))
            }
            _ => Some(change),
        }
    }

    /// The user's word stands until it is replaced by another.
    fn of_input_reference(&self, maker: &Maker) -> Result<Option<String>> {
        let (Some(then), Some(path)) =
            (&maker.premises.input_reference, &self.options.input_reference)
        else {
            return Ok(None);
        };
        let now = match self.input_reference.get() {
            Some(known) => known,
            None => {
                let version = bam::version_of_input_reference(path)?;
                self.input_reference.get_or_init(|| version)
            }
        };
        Ok(now.as_ref().filter(|&now| now != then).map(|now| {
            format!(
                "its reads were decoded with an --input-reference of {then}, and that now has {now}"
            )
        }))
    }
}

impl Misfit {
    /// In a few words, for a folder that the user has not asked to reuse.
    pub fn into_difference(self) -> anyhow::Error {
        let (Self::Settings(what) | Self::Extent(what) | Self::Premise(what)) = self;
        anyhow!(what)
    }
}

/// Why the gVCF that a `maker` has read is not whole for the sex that the `sample` now has, if it is not.
pub fn cut_for(Sample { sex, .. }: &Sample, maker: &Maker) -> Option<String> {
    maker.premises.cut_for.contains(sex).then(|| {
        format!(
            "its gVCF may be truncated: it stops before Y, and its sex is now {sex}. Copy the file again, or compress \
             it with bgzip if it is whole"
        )
    })
}
