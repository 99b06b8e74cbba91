//! Hearing the hosts with other mounts on what the job's tasks have missed.
//!
//! A host that lacks a mount may do every task, and lead as well. So before the output is made, one host of
//! each table of mounts looks for all that tasks have found absent, and lists what they have listed.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result};
use logstep_api::{Place, Use, Version, parallel};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{anchor::Anchor, storage::patiently};

use super::{Comparer, dissent, each_entry, launch_folder, read_head, work_folder};
use crate::names::{
    barren::is_bare,
    tables::{self, Table},
};

/// Linux follows no more.
const MOST_LINKS: usize = 40;

/// Leaves word if this host finds more than the tasks of a `launch` have.
pub fn take(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<()> {
    let head = read_head(&spec.state, launch)?;
    let comparer = Comparer::new(spec, spec.options.trust().for_later_changes(), Some(&head))?;
    let (work, host) =
        (work_folder(&spec.state, head.work), logstep_launcher::host_number(&spec.options));
    let mut room = dissent::MOST_OF_A_HOST;
    each_miss(spec, launch, &comparer, |misses| {
        for (used, now) in misses.iter().zip(parallel::map(misses, |it| it.now(&comparer.trust))) {
            let now = now?;
            if room > 0
                && dissent::is_more(&now, &used.version)
                && let Some(how) = comparer.difference_but(used, &now, &|_| false)
            {
                dissent::note(anchor, &work, host, used, &now, &how)?;
                room -= 1;
            }
        }
        Ok(())
    })
}

/// Fails if a host that has neither worked nor looked has another mount where tasks have missed something, and this host finds
/// that mount's point bare.
pub(super) fn check_unheard(
    spec: &JobSpec,
    anchor: &Anchor,
    (launch, work): (u64, u64),
    comparer: &Comparer,
    tick: &dyn Fn(),
) -> Result<()> {
    tables::awaiting_hosts(tick, || {
        let own = Table::own();
        let known = [tables::heard(anchor, work)?, vec![own.digest()]].concat();
        let hosts = tables::unheard(anchor, &spec.options, launch, &known)?;
        let mut points = BTreeMap::new();
        for host in &hosts {
            points.extend(
                own.points_unlike(&host.table, &["/".into()]).into_iter().map(|it| (it, host)),
            );
        }
        if points.is_empty() {
            return Ok(());
        }
        each_miss(spec, launch, comparer, |misses| {
            tick();
            let real = |it: &Use| through_links(comparer.working.join(&it.path));
            for folder in parallel::map(misses, real).iter().flat_map(|it: &PathBuf| it.ancestors())
            {
                if let Some((point, host)) = points.remove_entry(folder)
                    && patiently(|| is_bare(&point)).with_context(|| fs::unreadable(&point))?
                {
                    return Err(host.doubt(anchor, point).into());
                }
            }
            Ok(())
        })
    })
}

/// Where a path leads, even by a link whose target is missing.
fn through_links(mut path: PathBuf) -> PathBuf {
    for _ in 0..MOST_LINKS {
        path = fs::resolve(&path).unwrap_or(path);
        let followed = path.ancestors().find_map(|link| match Version::of_link(link) {
            Ok(Version::Link(target)) => {
                Some(link.parent()?.join(target).join(path.strip_prefix(link).ok()?))
            }
            _ => None,
        });
        let Some(next) = followed else { break };
        path = next.components().collect();
    }
    path
}

/// Gives `take` the uses of shared paths that a further mount could add to, some at a time.
fn each_miss(
    spec: &JobSpec,
    launch: u64,
    comparer: &Comparer,
    mut take: impl FnMut(&[Use]) -> Result<()>,
) -> Result<()> {
    let is_miss = |it: &Use| {
        matches!(it.version, Version::Absent | Version::Forbidden | Version::Listing(_))
            && comparer.place_of(&it.path) == Place::Shared
            && !comparer.is_listing_of_working_folder(it)
    };
    each_entry(&launch_folder(&spec.state, launch), &comparer.unfenced, |entries| {
        take(&Vec::from_iter(entries.into_iter().map(|it| it.used).filter(is_miss)))
    })
}
