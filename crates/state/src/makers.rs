//! Work that other builds have saved, in a job whose groups have names.
//!
//! Such a job may finish each group with another build. The engine keeps track of which, and the job
//! says whether it can go on from them. No group is ever the work of two.

use std::mem;

use anyhow::Result;
use logstep_api::{Job, Setting, Stage};
use logstep_protocol::saved::ledger::Ledger;

use super::resume::{changed_settings_or_makers, first_stage_makers};
use crate::plans::{Dependencies, EarlierMakers};

/// Those that the `kept` work of an `old` launch still has. Fails if the job does not accept one.
pub fn check(
    job: &dyn Job,
    kept: &Ledger,
    old: Dependencies,
    new: &Dependencies,
) -> Result<EarlierMakers> {
    let makers = earlier(kept, old, new);
    makers.iter().try_for_each(|(maker, _)| job.check_maker(maker))?;
    Ok(makers)
}

/// The same, unchecked.
pub fn earlier(kept: &Ledger, mut old: Dependencies, new: &Dependencies) -> EarlierMakers {
    let (mut left, ours) = (kept.reduced(Stage::FIRST), first_stage_makers(new));
    let mut makers = mem::take(&mut old.earlier_makers);
    makers.push((first_stage_makers(&old), left.clone()));
    // A vacant slot counts as reduced, and is nobody's work.
    left = left.within(&new.slots.taken());
    for (_, groups) in &mut makers {
        *groups = groups.within(&left);
        left.remove(groups);
    }
    makers.retain(|(maker, groups)| *maker != ours && !groups.is_empty());
    makers
}

/// Why `--overwrite` makes a finished job's output again: this build has other code for the last stage than
/// the one with the `old` settings. That is no reason if the job would not go on from that build's earlier
/// stages, since an upgrade must not cost a campaign.
pub fn reasons_to_reduce_again(job: &dyn Job, old: &[Setting]) -> Vec<String> {
    let is_of_last_stage = |it: &Setting| it.is_maker && it.last_reduce_only;
    let reasons = changed_settings_or_makers(old, &job.settings(), is_of_last_stage);
    if job.check_maker(old).is_ok() { reasons } else { Vec::new() }
}
