//! Whether the evidence of an earlier output will do for a study.

use anyhow::{Result, ensure};

use super::{ALT_BY_NAME, NO_TARGETS, Study, TARGETS};
use crate::{
    archive::{
        ALT_LIST, Demands, FAST_PATH, INDEX_DIGEST, Manifest, OF_GVCF, OF_KEPT, REFERENCE,
        TASK_SIZE,
    },
    digests::{self, CallerVersion},
};

/// The names under which the provenance has what only our aligner goes by.
const OF_ALIGNER: [&str; 3] = [FAST_PATH, ALT_LIST, INDEX_DIGEST];

impl Demands for Study {
    fn check(&self, manifest: &Manifest) -> Result<()> {
        check_in(self, manifest, |_| true)
    }

    fn check_but_for_targets(&self, manifest: &Manifest) -> Result<()> {
        check_in(self, manifest, |name| name != TARGETS)
    }
}

fn check_in(study: &Study, manifest: &Manifest, counts: fn(&str) -> bool) -> Result<()> {
    let has_only_gvcfs = manifest.are_all_made_by(&[OF_GVCF]);
    let is_unaligned = manifest.are_all_made_by(&[OF_GVCF, OF_KEPT]);
    ensure!(
        is_unaligned || study.provenance.contains_key(INDEX_DIGEST),
        "it has samples that were aligned, and the reference's index is missing: run `logstep index`"
    );
    // No aligner or caller of ours has had a say in what a gVCF gives.
    let counts =
        |name: &str| counts(name) && (!has_only_gvcfs || [REFERENCE, TARGETS].contains(&name));
    let counts = |name: &str| counts(name) && !(is_unaligned && OF_ALIGNER.contains(&name));
    let then = |name: &str| manifest.made_with().get(name).map_or("unknown", String::as_str);
    let build = digests::evidence().name;
    let difference = |(name, now): (&String, &String)| {
        let change = format!("{name} was {}, and is now {now}", then(name));
        match (name.as_str(), manifest.windows(), &study.extent) {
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
                    && !manifest.made_with().contains_key(name)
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
    let dropped = manifest
        .made_with()
        .iter()
        .filter(|(name, _)| counts(name) && !study.provenance.contains_key(*name));
    differences.extend(dropped.map(|(name, then)| format!("{name} was {then}, and is now none")));
    ensure!(
        differences.is_empty(),
        "its evidence would not give the answer of a run from scratch: {}. Make them agree, or \
             call these samples from their reads",
        differences.join("; ")
    );
    Ok(())
}
