//! A node's opinion of files that have been reported as damaged.
//!
//! No call tells a file that is lost from one that is down for a while. So a witness waits for an unreadable file, and
//! the longer the more its loss may cost.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use logstep_api::{Context, parallel};
use logstep_collective::view::Rank;
use logstep_io::{fs, time};
use logstep_output::read_back::Bookmarks;
use logstep_protocol::message::answer::{Answer, Damage, Opinions};
use logstep_store::{log, retry::Outlast, run::Error};
use logstep_timing::{ENDLESS, HANGING};

use crate::{runtime::JobRuntime, steps::damage_in};

/// A costly file is waited for until it has been unreadable for this fraction of the job's age.
const SHARE_OF_AGE: u32 = 10;

/// Looks for the `reported` flaws. The loss of a file `is_costly` if the output is being made of it, since the
/// pairs that it was reduced from are gone by then.
pub fn verify(
    reported: &[(Rank, Damage)],
    is_costly: bool,
    cx: &Context,
    JobRuntime { node_state, folders, .. }: &JobRuntime,
) -> Result<Answer> {
    let (state, host) = (&node_state.spec.state, node_state.uplink.id.host);
    let patience = if is_costly { patience_in(state) } else { Duration::ZERO };
    let may_come_back =
        |error: &Error| matches!(error, Error::Damaged { flaw, .. } if flaw.may_pass());
    let wait_for = |(_, Damage { file, flaw, .. }): &(_, Damage)| {
        let look = || {
            node_state.monitor.note_progress();
            cx.check_wanted().map_err(|_| Error::Cancelled)?;
            folders.of(file).look_for(file, *flaw).map(|()| file.clone())
        };
        let began = time::date();
        loop {
            let found = Outlast::Outage.errors(may_come_back, look);
            let has_lasted = || note_outage(file, began, state, folders.runs.path()) >= patience;
            if !found.as_ref().is_err_and(may_come_back) || has_lasted() {
                return found;
            }
        }
    };
    let mut opinions = Opinions::default();
    for found in parallel::map(reported, wait_for) {
        match found {
            Ok(file) => opinions.sound.push((host, file)),
            Err(error) => opinions.damaged.push(damage_in(error.into(), host)?),
        }
    }
    Ok(Answer::Verified(opinions))
}

fn patience_in(state: &Path) -> Duration {
    let first = fs::metadata(log::path_of_first_record(state));
    first.map_or(Duration::ZERO, |it| (time::age(it.modified) / SHARE_OF_AGE).min(ENDLESS))
}

/// Notes that a `file` has been unreadable `since` then, and says for how long it has in all. Epochs may be shorter
/// than the wait, so this goes on from what any witness has noted in the last minutes.
fn note_outage(file: &str, since: SystemTime, state: &Path, work: &Path) -> Duration {
    let (notes, key) = (Bookmarks::new(state), format!("outage of {file}"));
    let earlier =
        notes.find_note::<[SystemTime; 2]>(&key).filter(|&[_, last]| since < last + 5 * HANGING);
    let first = earlier.map_or(since, |[first, _]| first.min(since));
    notes.put_note(&key, &[first, time::date()], work);
    time::age(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_witness_goes_on_with_the_wait_for_the_same_file() {
        let dir = tempfile::tempdir().unwrap();
        let note = |file, ago| note_outage(file, time::date() - ago, dir.path(), dir.path());
        note("a", ENDLESS);
        assert!(note("a", Duration::ZERO) >= ENDLESS && note("b", Duration::ZERO) < ENDLESS);
    }
}
