//! What some host found that others did not, if that has stopped the last launch. The next one must
//! find the very same, whichever hosts take part and whatever their mounts. Only that shows that they have
//! been mended: new files, or another command, could make up for those that are missing. After any such
//! change, it takes the user's word.
//!
//! A dispute over the plan is kept in a file, since a refusal adds nothing to the log. Any
//! later one is in the record that ends the launch.

use std::{io::ErrorKind::NotFound, net::SocketAddr};

use anyhow::{Context, Result, bail};
use logstep_api::{Source, parallel};
use logstep_collective::view::Mounts;
use logstep_io::fs;
use logstep_protocol::{
    coverage::Coverage,
    dispute::{Claim, Find},
};
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh, replace_within},
};
use serde::{Deserialize, Serialize};

use super::{
    count,
    panel::{Finding, Objection},
};
use crate::{
    JobSpec,
    listing::{self, changes::digest_of},
    report,
};

const DISPUTE: &str = "dispute";

/// The user makes this file to say that the hosts which have found less are right.
const OVERRULED: &str = "dispute-overruled";

/// What one host's finding asks of the next plan.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Demand {
    finder: SocketAddr,
    inputs: Bound,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Bound {
    /// All that the host has found.
    Found(Coverage),
    /// The finder has refused, perhaps before it had seen everything, so it has to look again.
    Unknown,
}

impl Demand {
    /// Those of the hosts that have found more than one with other mounts.
    pub fn among(views: &[(SocketAddr, Mounts, &Finding)]) -> Vec<Self> {
        let mut demands = Vec::new();
        for &(finder, mounts, finding) in views {
            let others = views.iter().filter(|(_, theirs, _)| *theirs != mounts);
            // A host that cannot find some file will refuse by itself.
            let mut short = others
                .map(|(_, _, other)| other.inputs())
                .filter(|other| other.count > 0 && finding.inputs().exceeds(other));
            let inputs = match finding {
                Finding::Sight(sight) => Bound::Found(sight.inputs),
                _ => Bound::Unknown,
            };
            demands.extend(short.next().map(|_| Self { finder, inputs }));
        }
        demands
    }

    fn outcome(&self, plan: &Coverage, hosts: &[(SocketAddr, Mounts)]) -> Outcome {
        match &self.inputs {
            Bound::Found(found) => Outcome::of(found == plan, found.exceeds(plan)),
            Bound::Unknown if hosts.iter().any(|&(host, _)| host == self.finder) => Outcome::Same,
            Bound::Unknown => Outcome::Less,
        }
    }
}

/// What is found now, beside what one host has found.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Same,
    Less,
    Other,
}

impl Outcome {
    fn of(is_same: bool, is_less: bool) -> Self {
        match (is_same, is_less) {
            (true, _) => Self::Same,
            (_, true) => Self::Less,
            _ => Self::Other,
        }
    }
}

/// A host whose find keeps the dispute alive, if any does.
fn unsatisfied(outcomes: &[(SocketAddr, Outcome)]) -> Option<SocketAddr> {
    let first = |wanted| outcomes.iter().find(|&&(_, it)| it == wanted).map(|&(host, _)| host);
    first(Outcome::Less)
        .or_else(|| first(Outcome::Other).filter(|_| first(Outcome::Same).is_none()))
}

/// Keeps a dispute over the plan, if there is one, with any earlier one that is not settled. The launch
/// ends whether or not that can be done.
pub fn remember(anchor: &Anchor, new: Vec<Demand>) {
    if new.is_empty() {
        return;
    }
    let path = anchor.home().join(DISPUTE);
    let write = |mut demands: Vec<Demand>| {
        // The user's word was on the earlier dispute alone.
        if is_overruled(anchor)? {
            patiently(|| fs::remove_file(anchor.home().join(OVERRULED)))?;
            demands.clear();
        }
        demands.retain(|old| !new.contains(old));
        demands.extend(new);
        let bytes = postcard::to_stdvec(&demands).expect("it is plain data");
        Ok(patiently(|| replace_within(anchor, &path, bytes.clone(), |_| Ok(())))?)
    };
    if let Err(error) = recall(anchor).and_then(write) {
        report::warn(&[format!("cannot write {}: {error:#}", path.display())]);
    }
}

fn recall(anchor: &Anchor) -> Result<Vec<Demand>> {
    let path = anchor.home().join(DISPUTE);
    refresh(anchor.home());
    match patiently(|| fs::read(&path)) {
        Ok(bytes) => postcard::from_bytes(&bytes)
            .with_context(|| format!("{} is damaged: delete it", path.display())),
        Err(error) if error.kind() == NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Refuses the plan that has won the vote of these `hosts`, unless it settles the dispute.
pub fn check_plan(anchor: &Anchor, plan: &Coverage, hosts: &[(SocketAddr, Mounts)]) -> Result<()> {
    let outcome = |it: Demand| (it.finder, it.outcome(plan, hosts));
    if let Some(finder) = unsatisfied(&Vec::from_iter(recall(anchor)?.into_iter().map(outcome)))
        && !is_overruled(anchor)?
    {
        bail!(Objection::Final(refusal(anchor, finder)));
    }
    Ok(())
}

/// Refuses unless this host finds what was claimed. Hosts that agree on a plan may differ in this, so
/// each checks it for itself, and they vote.
pub fn check_claims(
    spec: &JobSpec,
    anchor: &Anchor,
    sources: &[Source],
    claims: &[Claim],
) -> Result<()> {
    if claims.is_empty() || is_overruled(anchor)? {
        return Ok(());
    }
    let digests = sources.iter().map(digest_of).collect::<Result<Vec<_>>>()?;
    let outcome = |Claim { finder, found }: &Claim| {
        let outcome = match found {
            Find::Count(theirs) => {
                let (ours, looked) = count::take(&*spec.job);
                if *theirs != ours {
                    looked?;
                }
                Outcome::of(*theirs == ours, theirs.exceeds(&ours))
            }
            Find::Listing { source_digest, totals } => {
                match digests.iter().position(|it| it == source_digest) {
                    None => Outcome::Other,
                    Some(place) => {
                        let source = (place as u32, &sources[place]);
                        let ours = listing::list(&*spec.job, source, |_, _| Ok(()))?;
                        let is_same = (totals.tasks, totals.bytes) == (ours.tasks, ours.bytes);
                        Outcome::of(is_same && !totals.exceeds(&ours), totals.exceeds(&ours))
                    }
                }
            }
        };
        Ok((*finder, outcome))
    };
    let outcomes = parallel::map(claims, outcome).into_iter().collect::<Result<Vec<_>>>()?;
    unsatisfied(&outcomes).map_or(Ok(()), |finder| bail!(refusal(anchor, finder)))
}

/// For a launch that has passed both checks. A dispute that stays does no more than refuse a later one,
/// but the user's word would settle the next.
pub fn forget(anchor: &Anchor) -> Result<()> {
    let _ = fs::remove_file(anchor.home().join(DISPUTE));
    let path = anchor.home().join(OVERRULED);
    match patiently(|| fs::remove_file(&path)) {
        Err(error) if error.kind() == NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", path.display())),
    }
}

fn is_overruled(anchor: &Anchor) -> Result<bool> {
    refresh(anchor.home());
    let path = anchor.home().join(OVERRULED);
    patiently(|| fs::try_exists(&path)).with_context(|| format!("cannot read {}", path.display()))
}

fn refusal(anchor: &Anchor, finder: SocketAddr) -> String {
    format!(
        "the last launch stopped because host {} found inputs that others did not, and this one does \
         not find the same as that host. Mend the mounts. If they are right, and the inputs or the \
         command have changed, first run `touch {}`",
        finder.ip(),
        anchor.home().join(OVERRULED).display()
    )
}
