//! A command's `{cram}` and its like, and the variables that they stand for.

pub const CRAM: &str = "LOGSTEP_CRAM";
pub const REFERENCE: &str = "LOGSTEP_REFERENCE";
pub const SAMPLE: &str = "LOGSTEP_SAMPLE";
pub const SEX: &str = "LOGSTEP_SEX";

pub const ALL: [(&str, &str); 5] = [
    ("{cram}", CRAM),
    ("{reference}", REFERENCE),
    ("{sample}", SAMPLE),
    ("{sex}", SEX),
    ("{out}", "LOGSTEP_OUT"),
];

/// Whether the results of a `script` may depend on the sample's sex.
pub fn names_sex(script: &str) -> bool {
    script.contains("{sex}") || script.contains(SEX)
}
