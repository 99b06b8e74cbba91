//! Which build a launch is for, when its hosts run several.
//!
//! A host that could not resume the saved work never gets this far. Among the others the most
//! common build wins, so that one stale host cannot turn all the rest away by being the first.

use std::collections::BTreeMap;

use logstep_api::Setting;
use logstep_collective::view::{Build, Exclusion, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Why a host is left out.
pub(super) const OTHER_BUILD: &str =
    "it runs another build of logstep than the other hosts: compare `logstep --version`";

/// The build that a job's settings name.
pub(crate) fn named_in(settings: &[Setting]) -> Build {
    let digests = settings.iter().filter(|setting| setting.is_build);
    Build(digests.fold(0, |sum, digest| xxh3_64_with_seed(digest.value.as_bytes(), sum)))
}

/// Whether the hosts of `view` prefer another build to `ours`. A tie goes to that of the last
/// launch, and otherwise to ours.
pub(super) fn is_outvoted(ours: Build, view: &View, last: Option<Build>) -> bool {
    let mut votes = BTreeMap::<_, usize>::new();
    view.hosts.iter().for_each(|host| *votes.entry(host.build).or_default() += 1);
    let standing = |build: Build| (votes.get(&build), Some(build) == last);
    votes.keys().any(|&build| standing(build) > standing(ours))
}

/// Leaves out the hosts that run another build than `ours`.
pub(super) fn exclude_others(ours: Build, view: &mut View) {
    for host in view.hosts.extract_if(.., |host| host.build != ours) {
        view.excluded.push(Exclusion::for_setup(&host, OTHER_BUILD.into()));
    }
}

/// The build that this host runs.
pub fn of(workload: &dyn super::Workload) -> Build {
    workload.job().map(|spec| named_in(&spec.job.settings())).unwrap_or_default()
}
