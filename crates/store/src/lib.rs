//! The commit log and sorted runs, on a shared POSIX file system.

pub mod log;
pub mod ranges;
pub mod run;
pub mod storage;

/// Whether `LOGSTEP_TRIAL` names a design that is being measured against the usual one.
pub fn on_trial(design: &str) -> bool {
    static NAMED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("LOGSTEP_TRIAL").unwrap_or_default());
    NAMED.split(',').any(|name| name == design)
}
