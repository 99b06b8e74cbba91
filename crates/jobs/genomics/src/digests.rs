//! The digests of this build's code, which `build.rs` makes. Whatever is kept names the code that
//! made it, and no other code goes on from it.

use logstep_api::Setting;

use crate::Options;

/// Of the code that aligns reads and weighs them.
pub const EVIDENCE: &str = env!("EVIDENCE_DIGEST");

/// Of that, and the code that makes the VCFs and `qc.tsv` from the evidence.
pub const JOINT: &str = env!("JOINT_DIGEST");

/// Of the evidence's code, and that which writes CRAM files.
pub const CRAM: &str = env!("CRAM_DIGEST");

pub(crate) fn evidence() -> Setting {
    Setting::build("evidence", EVIDENCE)
}

/// Those that a campaign's saved work depends on.
pub(crate) fn settings(options: &Options) -> Vec<Setting> {
    let joint = Setting::build("joint", JOINT).for_last_reduce();
    let cram = options.cram.then(|| Setting::build("cram", CRAM));
    [evidence(), joint].into_iter().chain(cram).collect()
}
