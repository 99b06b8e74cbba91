//! Second opinions on damaged files.
//!
//! A host reports only damage that it has found on the shared storage, and never a wrong mount. But
//! its cache or its client may be at fault. So before saved work is discarded, other hosts look for
//! the same flaw. If they do not find it, the host that reported it is excluded instead.

use std::collections::{BTreeMap, BTreeSet};

use logstep_collective::view::{Exclusion, HostId, Rank};

use super::Members;
use crate::message::report::{Answer, Damage};

/// How many hosts look at a file, beside its reporter and its writer.
const WITNESSES: usize = 3;

/// What the second opinions add up to.
#[derive(Default)]
pub struct Findings {
    /// Files that are to be made again.
    pub confirmed: Vec<Damage>,
    /// Hosts whose view of storage differs from the others'.
    pub unfit: Vec<Exclusion>,
}

/// Chooses the nodes that check each reported file: one on each of a few other hosts, on the
/// writer's host, and on the reporter's, in case a stale cache misled it.
pub fn witnesses(reported: &[Damage], members: &Members) -> Vec<(Rank, Damage)> {
    let reporters: BTreeSet<_> = reported.iter().map(|damage| damage.seen_by).collect();
    let mut hosts: Vec<_> = members.hosts().iter().collect();
    // Hosts that have complained of nothing make the best witnesses.
    hosts.sort_by_key(|host| reporters.contains(&host.id));
    let mut checks = Vec::new();
    for damage in by_file(reported).into_values().map(|reports| reports[0]) {
        let is_involved = |host: HostId| host == damage.seen_by || wrote(host, &damage.file);
        let involved = hosts.iter().filter(|host| is_involved(host.id));
        let others = hosts.iter().filter(|host| !is_involved(host.id)).take(WITNESSES);
        checks.extend(involved.chain(others).map(|host| (Rank(host.ranks.start), damage.clone())));
    }
    checks
}

/// Weighs the witnesses' answers.
pub fn weigh(answers: &Answer, members: &Members) -> Findings {
    let (mut findings, mut reasons) = (Findings::default(), BTreeMap::new());
    for (file, reports) in by_file(&answers.damaged) {
        let readers = answers.sound.iter().filter(|(_, sound)| sound == file);
        let readers: Vec<_> = readers.map(|&(host, _)| host).collect();
        let (flaw, path) = (reports[0].flaw, reports[0].folder.join(file));
        // The writer may be reading from its own cache. If two other hosts cannot read the file,
        // believe them.
        let only_writer_reads = readers.iter().all(|&host| wrote(host, file));
        if readers.is_empty() || only_writer_reads && reports.len() > 1 {
            findings.confirmed.push(reports[0].clone());
        } else {
            let reason = format!("it cannot read {} ({flaw}), and other hosts can", path.display());
            reasons.extend(reports.iter().map(|report| (report.seen_by, reason.clone())));
        }
    }
    for host in members.hosts() {
        let exclusion = |reason| Exclusion { address: host.address, reason, is_slow: false };
        findings.unfit.extend(reasons.remove(&host.id).map(exclusion));
    }
    // If every host is found at fault, keep the first, so that the job can go on.
    if findings.unfit.len() == members.hosts().len() {
        findings.unfit.remove(0);
    }
    findings
}

fn by_file(reports: &[Damage]) -> BTreeMap<&String, Vec<&Damage>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    reports.iter().for_each(|damage| files.entry(&damage.file).or_default().push(damage));
    files
}

/// Whether `host` wrote `file`. Every file's name contains the id of its writer's host.
fn wrote(host: HostId, file: &str) -> bool {
    file.contains(&host.to_string())
}
