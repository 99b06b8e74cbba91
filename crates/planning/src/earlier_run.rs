//! Leaving the last launch alone while it exists, if this command would undo it.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use logstep_protocol::message::record::{EpochRecord, Launch, SharedFile};
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    heartbeat::Heartbeat,
    life::{self, Door},
    plans,
    resume::changed_settings,
    warn,
};
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    storage::{patiently, refresh},
};
use logstep_timing::FALTERING;

use super::{Planned, agreement::Objection, history::History, settings};

const LEFT_ALONE: &str = "so this changed command leaves it alone: stop it first";

/// Whether a refusal says only that the launch which this one would undo is alive.
pub fn is_still_running(refusal: &anyhow::Error) -> bool {
    format!("{refusal:#}").contains(LEFT_ALONE)
}

/// The last epoch of a launch that has not ended, if this command would undo it. It does so if it
/// `discards` work, or is another command. The same command only takes a paused launch's work over.
pub fn at_stake(
    spec: &JobSpec,
    history: &History,
    planned: &Planned,
    discards: bool,
) -> Result<Option<EpochRecord>> {
    let opening = life::open_epoch(history.commit_log, history.records)?;
    let Some(opening) = opening.filter(|_| history.finished.is_none()) else { return Ok(None) };
    Ok((discards || is_another_command(spec, planned, &opening.launch)?).then_some(opening))
}

/// Refuses to go on if the hosts of an `opening` are running or paused, in a log of so many `records`.
/// If they are out of reach, that cannot be told, so a command that `discards` saved work is refused too.
/// Otherwise they are fenced, and their work can be [taken back](super::undo).
///
/// `is_own` tells the addresses of this command's hosts, which may have taken the place of those.
pub fn check_has_ended(
    spec: &JobSpec,
    anchor: &Anchor,
    (opening, records): (&EpochRecord, u64),
    discards: bool,
    is_own: impl Fn(SocketAddr) -> bool,
) -> Result<()> {
    let (state, commit_log) = (&spec.state, CommitLog::anchored(anchor, "planner"));
    let look = || {
        refresh(state);
        // Under a wrong mount it would seem to have gone.
        let found =
            patiently(|| Heartbeat::read(state).and_then(|it| anchor.find(state).and(Ok(it))));
        let found = found.with_context(|| format!("cannot read {}", state.display()))?;
        anyhow::Ok(found.filter(|heartbeat| heartbeat.launch == opening.launch.id))
    };
    let first = look()?;
    // Only a launch of several hosts can replace its leader, and it does so in its own time.
    let theirs = first.as_ref().filter(|_| opening.view.hosts.len() > 1).map(|it| it.suspect_after);
    let patience = FALTERING.max(2 * spec.options.suspect_after.max(theirs.unwrap_or_default()));
    let mut doors = Door::of_hosts(state, &opening.view)?;
    doors.retain(|door| !is_own(door.address));
    let mut found = life::knock(&doors)?;
    if found.account().is_none() {
        if patience > FALTERING {
            warn(&[format!(
                "the last run in {} did not end, so this changed command first watches it for {patience:.0?}",
                state.display()
            )]);
        }
        found =
            life::watch(
                &doors,
                patience,
                || Ok(look()? != first || commit_log.count()? > records),
            )?;
    }
    if let Some(account) = found.account() {
        // A host that cannot reach it is not to overrule this one.
        bail!(Objection::Final(format!("the job in {} {account}, {LEFT_ALONE}", state.display())));
    }
    let has_lost_a_port = doors.len() < opening.view.hosts.len();
    if discards
        && first.is_some()
        && !has_lost_a_port
        && commit_log.last_progress()?.saved_tasks > 0
        && life::is_out_of_reach(opening, &doors)?
    {
        bail!(Objection::Final(format!(
            "the job in {} has not ended, and cannot be reached from here. It may be only paused on {}, \
             {LEFT_ALONE}. If it is dead, run `rm {}`, and then this command again",
            state.display(),
            Some(&*opening.launch.machine).filter(|it| !it.is_empty()).unwrap_or("its hosts"),
            logstep_api::shell_word(Heartbeat::path(state))
        )));
    }
    Ok(())
}

/// Both, for a command that starts no hosts.
pub fn check_none_is_at_stake(
    spec: &JobSpec,
    history: &History,
    planned: &Planned,
    discards: bool,
) -> Result<()> {
    let Some(opening) = at_stake(spec, history, planned, discards || planned.drops_parts)? else {
        return Ok(());
    };
    check_has_ended(
        spec,
        history.commit_log.anchor(),
        (&opening, history.records),
        discards,
        |_| false,
    )
}

/// Refuses a command that an `--overwrite` has superseded, if it `discards` all that the newer one has saved.
/// It may be that of a host which has started late, or of a job that was requeued. A user who does want it back
/// gets its work back too, by `undo`.
pub fn check_is_not_superseded(
    spec: &JobSpec,
    history: &History,
    discards: &RangeSet,
) -> Result<()> {
    let History { commit_log, records, superseded, .. } = history;
    if discards.is_empty() || !was_superseded(spec, commit_log, *records, superseded)? {
        return Ok(());
    }
    let saved = commit_log.ledger(*records)?.map(|it| it.settled_tasks()).unwrap_or_default();
    ensure!(
        saved.is_empty() || !discards.covers(&saved),
        "an --overwrite has replaced this command by another, which has saved work. To go back to this \
         one, first run `logstep undo {}`",
        logstep_api::shell_word(&spec.state)
    );
    Ok(())
}

/// Whether this command is that of a `superseded` launch, and not of the last among the first `records`.
pub fn was_superseded(
    spec: &JobSpec,
    commit_log: &CommitLog,
    records: u64,
    superseded: &[u64],
) -> Result<bool> {
    let was_given = |records| {
        anyhow::Ok(
            launch_before(commit_log, records)?.is_some_and(|it| !has_other_options(spec, &it)),
        )
    };
    for &earlier in superseded {
        if was_given(earlier)? {
            return Ok(!was_given(records)?);
        }
    }
    Ok(false)
}

/// Whether this is another command than that of the last launch.
pub fn differs_from_last(spec: &JobSpec, history: &History, planned: &Planned) -> Result<bool> {
    let last = launch_before(history.commit_log, history.records)?;
    last.map_or(Ok(false), |last| is_another_command(spec, planned, &last))
}

fn launch_before(commit_log: &CommitLog, records: u64) -> Result<Option<Launch>> {
    Ok(first_epoch(commit_log.backwards(records))?.map(|it| it.launch))
}

fn has_other_options(spec: &JobSpec, launch: &Launch) -> bool {
    !changed_settings(&launch.settings, &settings(spec), |_| true).is_empty()
        || launch.input_options != spec.job.input_options()
}

/// Whether its settings or shared files differ from those of a `launch`. Files that have come into
/// an input folder do not count.
fn is_another_command(spec: &JobSpec, planned: &Planned, launch: &Launch) -> Result<bool> {
    let was_shared = |new: &SharedFile| {
        let mut namesakes = launch.shared.iter().filter(|old| old.name == new.name);
        namesakes.any(|old| {
            // A restore moves the date. Whether saved work fits the file is settled by its content.
            old.stamp.bytes == new.stamp.bytes
                && old
                    .checksum
                    .as_ref()
                    .zip(new.checksum.as_ref())
                    .is_none_or(|(old, new)| old == new)
        })
    };
    // A plan that cannot be read may have had any.
    let has_other_planned_settings = || {
        plans::read_dependencies(&spec.state, launch.id).ok().is_none_or(|old| {
            !changed_settings(&old.settings, &planned.dependencies.settings, |_| true).is_empty()
        })
    };
    Ok(has_other_options(spec, launch)
        || !planned.shared.iter().all(was_shared)
        || (planned.dependencies.digest()? != launch.basis && has_other_planned_settings()))
}
