//! The digests of this build's code, which `build.rs` makes. Whatever is kept names the code that
//! made it.

use derive_more::Display;
use logstep_api::Setting;

use crate::Options;

/// Of the code that aligns reads and weighs them, and that which reads gVCFs.
pub const EVIDENCE: &str = env!("EVIDENCE_DIGEST");

/// Of that, and the code that makes the VCFs and `qc.tsv` from the evidence.
pub const JOINT: &str = env!("JOINT_DIGEST");

/// Of the evidence's code, and that which writes CRAM files.
pub const CRAM: &str = env!("CRAM_DIGEST");

/// A row for each digest that has been released: its caller version, the digest, and more.
const VERSIONS: &str = include_str!("../caller-versions.tsv");

/// Builds of one version make the same evidence from the same reads or gVCF.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Display)]
pub enum CallerVersion {
    /// One that `caller-versions.tsv` lists.
    Listed(u32),
    /// Any other digest is a version of its own.
    #[display("unlisted-{_0}")]
    Unlisted(String),
}

impl CallerVersion {
    /// This build's.
    pub fn this() -> Self {
        Self::of_digest(EVIDENCE)
    }

    /// That of the code with this [`EVIDENCE`] digest.
    pub fn of_digest(digest: &str) -> Self {
        let version_in = |row: &str| {
            let mut fields = row.split('\t');
            fields.next()?.parse().ok().filter(|_| fields.next() == Some(digest))
        };
        let listed = VERSIONS.lines().find_map(version_in);
        listed.map_or_else(|| Self::Unlisted(digest.to_owned()), Self::Listed)
    }
}

pub(crate) fn evidence() -> Setting {
    Setting::maker("evidence", EVIDENCE)
}

/// Those that a campaign's saved work depends on.
pub(crate) fn settings(options: &Options) -> Vec<Setting> {
    let joint = Setting::maker("joint", JOINT).for_last_reduce();
    let cram = options.cram.then(|| Setting::maker("cram", CRAM));
    [evidence(), joint].into_iter().chain(cram).collect()
}
