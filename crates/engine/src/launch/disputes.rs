//! What some host found that others did not, if that has stopped the last launch. The next one must
//! find it too, whichever hosts take part and whatever their mounts.
//!
//! A dispute over the plan is kept in a file, since a refusal adds nothing to the log. Any
//! later one is in the record that ends the launch.

use std::{io::ErrorKind::NotFound, net::SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Setting, Source, parallel};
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

/// A dispute over the plan.
#[derive(Serialize, Deserialize)]
struct Dispute {
    /// It says nothing of a command that names other inputs.
    input_options: Vec<Setting>,
    demands: Vec<Demand>,
}

/// What one host's finding asks of the next plan.
#[derive(Serialize, Deserialize)]
pub struct Demand {
    finder: SocketAddr,
    inputs: Bound,
}

#[derive(Serialize, Deserialize)]
enum Bound {
    /// All that the host has found.
    AtLeast(Coverage),
    /// More than another host has found. The finder has refused, perhaps before it had seen everything,
    /// so this holds only while it is not there to look again.
    MoreThan(Coverage),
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
            let bounds = match finding {
                Finding::Sight(sight) => {
                    Vec::from_iter(short.next().map(|_| Bound::AtLeast(sight.inputs)))
                }
                _ => short.map(Bound::MoreThan).collect(),
            };
            demands.extend(bounds.into_iter().map(|inputs| Self { finder, inputs }));
        }
        demands
    }

    fn is_met_by(&self, plan: &Coverage, hosts: &[(SocketAddr, Mounts)]) -> bool {
        match &self.inputs {
            Bound::AtLeast(found) => !found.exceeds(plan),
            Bound::MoreThan(short) => {
                plan.exceeds(short) || hosts.iter().any(|&(host, _)| host == self.finder)
            }
        }
    }
}

/// Keeps a dispute over the plan, if there is one. The launch ends whether or not that can be done.
pub fn remember(spec: &JobSpec, anchor: &Anchor, demands: Vec<Demand>) {
    if demands.is_empty() {
        return;
    }
    let dispute = Dispute { input_options: spec.job.input_options(), demands };
    let (bytes, path) =
        (postcard::to_stdvec(&dispute).expect("it is plain data"), anchor.home().join(DISPUTE));
    if let Err(error) = patiently(|| replace_within(anchor, &path, bytes.clone(), |_| Ok(()))) {
        report::warn(&[format!("cannot write {}: {error}", path.display())]);
    }
}

/// Refuses the plan that has won the vote of these `hosts`, if it lacks what one was found to have.
pub fn check_plan(
    spec: &JobSpec,
    anchor: &Anchor,
    plan: &Coverage,
    hosts: &[(SocketAddr, Mounts)],
) -> Result<()> {
    let path = anchor.home().join(DISPUTE);
    refresh(anchor.home());
    let Dispute { input_options, demands } = match patiently(|| fs::read(&path)) {
        Ok(bytes) => postcard::from_bytes(&bytes)
            .with_context(|| format!("{} is damaged: delete it", path.display()))?,
        Err(error) if error.kind() == NotFound => return Ok(()),
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    };
    if input_options == spec.job.input_options()
        && let Some(unmet) = demands.iter().find(|it| !it.is_met_by(plan, hosts))
        && !is_overruled(anchor)?
    {
        bail!(Objection::Final(refusal(anchor, unmet.finder, "")));
    }
    Ok(())
}

/// Refuses if this host finds less than was claimed. Hosts that agree on a plan
/// may differ in this, so each checks it for itself, and they vote.
pub fn check_claims(
    spec: &JobSpec,
    anchor: &Anchor,
    sources: &[Source],
    claims: &[Claim],
) -> Result<()> {
    if claims.is_empty() || is_overruled(anchor)? {
        return Ok(());
    }
    for Claim { finder, found } in claims {
        if let Find::Count { input_options, inputs } = found
            && *input_options == spec.job.input_options()
        {
            let (ours, looked) = count::take(&*spec.job);
            if inputs.exceeds(&ours) {
                looked?;
                bail!(refusal(anchor, *finder, ""));
            }
        }
    }
    let check = |&(place, source): &(u32, &Source)| {
        let digest = digest_of(source)?;
        let claims = Vec::from_iter(claims.iter().filter_map(|claim| match &claim.found {
            Find::Listing { source_digest, totals } if *source_digest == digest => {
                Some((claim.finder, totals))
            }
            _ => None,
        }));
        if claims.is_empty() {
            return Ok(());
        }
        let ours = listing::list(&*spec.job, (place, source), |_, _| Ok(()))?;
        for (finder, theirs) in claims {
            ensure!(
                !theirs.exceeds(&ours),
                refusal(anchor, finder, &format!(" for {}", source.name))
            );
        }
        Ok(())
    };
    parallel::map(&Vec::from_iter((0..).zip(sources)), check).into_iter().collect()
}

/// For a launch that has passed both checks. A file that stays does no more than refuse a later one.
pub fn forget(anchor: &Anchor) {
    let _ = [DISPUTE, OVERRULED].map(|name| fs::remove_file(anchor.home().join(name)));
}

fn is_overruled(anchor: &Anchor) -> Result<bool> {
    refresh(anchor.home());
    let path = anchor.home().join(OVERRULED);
    patiently(|| fs::try_exists(&path)).with_context(|| format!("cannot read {}", path.display()))
}

fn refusal(anchor: &Anchor, finder: SocketAddr, place: &str) -> String {
    format!(
        "the last launch stopped because host {} found inputs{place} that are not found now. \
         Mend the mounts. If those inputs are not wanted, first \
         run `touch {}`",
        finder.ip(),
        anchor.home().join(OVERRULED).display()
    )
}
