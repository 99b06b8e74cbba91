//! The [`Dispute`] that has stopped the last launch, which the next one has to settle.
//!
//! One over the plan is kept in a file, since a refusal adds nothing to the log. One over a listing is
//! in the record that ends the launch.

use std::{io::ErrorKind::NotFound, net::SocketAddr};

use anyhow::{Context, Result, bail};
use logstep_collective::view::Mounts;
use logstep_io::fs;
use logstep_protocol::dispute::Dispute;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh, replace_within},
};

use super::panel::Objection;
use crate::{report, state::commit_log::CommitLog};

const DISPUTE: &str = "dispute";

/// The user makes this file to say that the hosts which have found less are right.
const OVERRULED: &str = "dispute-overruled";

/// Keeps a dispute over the plan, if there is one. The launch ends whether or not that can be done.
pub fn remember(anchor: &Anchor, dispute: Option<Dispute>) {
    let (Some(dispute), path) = (dispute, anchor.home().join(DISPUTE)) else { return };
    let bytes = postcard::to_stdvec(&dispute).expect("it is plain data");
    if let Err(error) = patiently(|| replace_within(anchor, &path, bytes.clone(), |_| Ok(()))) {
        report::warn(&[format!("cannot write {}: {error}", path.display())]);
    }
}

/// Refuses a launch after so many `records`, if all its `hosts` have the mounts that were found to lack
/// some inputs. Any other launch has had its own vote, and so the dispute is over.
pub fn settle(anchor: &Anchor, records: u64, hosts: &[(SocketAddr, Mounts)]) -> Result<()> {
    let [path, overruled] = [DISPUTE, OVERRULED].map(|name| anchor.home().join(name));
    refresh(anchor.home());
    let of_plan = match patiently(|| fs::read(&path)) {
        Ok(bytes) => Some(
            postcard::from_bytes::<Dispute>(&bytes)
                .with_context(|| format!("{} is damaged: delete it", path.display()))?,
        ),
        Err(error) if error.kind() == NotFound => None,
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    };
    let of_listing = CommitLog::anchored(anchor, "planner").dispute(records)?;
    if of_plan.is_none() && of_listing.is_none() {
        return Ok(());
    }
    if let Some(finder) = of_plan.iter().chain(&of_listing).find_map(|it| it.left_out(hosts))
        && !patiently(|| fs::try_exists(&overruled))?
    {
        bail!(Objection::Final(format!(
            "the last launch stopped because host {} found inputs that hosts with these mounts did not, \
             or a damaged one that they may lack. Mend the mounts, or run with that host again. If its \
             inputs are not wanted, first run `touch {}`",
            finder.ip(),
            overruled.display()
        )));
    }
    // One that stays does no more than refuse a later launch.
    let _ = [path, overruled].map(fs::remove_file);
    Ok(())
}
