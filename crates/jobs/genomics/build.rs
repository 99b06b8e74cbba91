//! Makes the digests of `src/digests.rs`.
//!
//! All code of this crate and of those below it counts as making the evidence, unless it is listed
//! here. List a module only if nothing in a sample's artefact can depend on it.

use logstep_digest::Code;

/// What runs only once a sample has its artefact. A resume does all that again if this has changed.
pub(crate) const JOINT: &[&str] = &[
    "logstep-genomics/src/annotation",
    "logstep-genomics/src/baseline",
    "logstep-genomics/src/bcftools/joint",
    "logstep-genomics/src/campaign/delivery",
    "logstep-genomics/src/campaign/each",
    "logstep-genomics/src/campaign/finisher",
    "logstep-genomics/src/campaign/joint",
    "logstep-genomics/src/campaign/outline",
    "logstep-genomics/src/copies",
    "logstep-genomics/src/genotype",
    "logstep-genomics/src/pgen",
    "logstep-genomics/src/qc/contamination",
    "logstep-genomics/src/qc/depth",
    "logstep-genomics/src/qc/fingerprint",
    "logstep-genomics/src/qc/genotypes",
    "logstep-genomics/src/qc/hot_spots",
    "logstep-genomics/src/qc/kinship",
    "logstep-genomics/src/qc/metrics",
    "logstep-genomics/src/qc/outliers",
    "logstep-genomics/src/qc/profile",
    "logstep-genomics/src/qc/report",
    "logstep-genomics/src/qc/sources",
    "logstep-genomics/src/qc/warnings",
    "logstep-genomics/src/vcf",
];

/// What runs only under `--cram`.
pub(crate) const CRAM: &[&str] = &[
    "logstep-cram/src/encoder",
    "logstep-cram/src/layout",
    "logstep-genomics/src/cram",
    "logstep-samples/src/archive/cram_files",
];

/// What runs only in `logstep index`. Saved work names the index by its checksums instead.
pub(crate) const INDEXER: &[&str] =
    &["logstep-align/src/builder", "logstep-genomics/src/index/fasta"];

fn main() -> anyhow::Result<()> {
    let code = Code::of_this_crate()?;
    code.export("EVIDENCE_DIGEST", &[INDEXER, CRAM, JOINT].concat());
    code.export("CRAM_DIGEST", &[INDEXER, JOINT].concat());
    code.export("JOINT_DIGEST", &[INDEXER, CRAM].concat());
    Ok(())
}
