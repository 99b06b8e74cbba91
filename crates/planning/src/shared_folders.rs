//! Making sure that the hosts of a launch have the same state folder, and the same folder for the output.
//!
//! A copy of either has the same secret and the same log. So only a file that has just been made tells.

use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
};
use logstep_timing::ROUND;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use logstep_io::fs;
use logstep_protocol::message::record::{Launch, Sight};
use logstep_store::{anchor::Anchor, storage::patiently};

use super::{
    agreement::{Objection, Views},
    copies,
    look::{Look, Outcome, Question},
    mounts,
    peers::{Peer, Peers},
};

/// Whether another host has this one's `out` folder, given whether one `shares_state` with it. Those that
/// have another are to stay out.
pub(super) fn is_out_shared(
    spec: &JobSpec,
    anchor: &Anchor,
    out: &Path,
    shares_state: bool,
    peers: &mut Peers,
) -> Result<bool> {
    if out.starts_with(&spec.state) {
        return Ok(shares_state);
    }
    let is_copy = copies::is_copy(out)?;
    let (mut is_shared, mut stranger) = (false, None);
    if shares_state {
        let seen = Sight::default();
        let views = Views::new(peers.me.address, Outcome::Plan(seen.clone()), probe(out, peers)?);
        peers.unfit.extend(views.weigh()?);
        is_shared = views.witnesses(&seen) > 1;
        stranger = views.stranger();
    }
    if is_copy {
        check_all_have_moved(spec, anchor, out, is_shared, stranger, peers)?;
    }
    Ok(is_shared)
}

/// For a `folder` that is a copy of the one that the job last ran in. If several hosts are named, that is
/// right only if the user has moved it. So it must be shared, and no `stranger` may have another.
pub(super) fn check_all_have_moved(
    spec: &JobSpec,
    anchor: &Anchor,
    folder: &Path,
    is_shared: bool,
    stranger: Option<Peer>,
    peers: &Peers,
) -> Result<()> {
    if logstep_launcher::host_number(&spec.options).is_none() {
        return Ok(());
    }
    let copy = format!("{} is a copy of the folder that the job last ran in", folder.display());
    if !is_shared {
        return Err(anchor.refuse(folder)).context(format!(
            "{copy}, and no other host has been seen to share it. If you have moved it, start a \
             second host too, or run on one host only"
        ));
    }
    let Some(other) = stranger else { return Ok(()) };
    bail!(Objection::Final(format!(
        "on host {}, {copy}, and host {} sees another. Check their mounts, then run the same command \
         again",
        peers.me.address.ip(),
        other.address.ip()
    )))
}

/// For a host that no other has confirmed. A snapshot may keep all by which a folder
/// is known, but it is another mount.
pub(super) fn check_are_as_before(
    spec: &JobSpec,
    anchor: &Anchor,
    out: &Path,
    records: u64,
) -> Result<()> {
    let is_lone = logstep_launcher::host_number(&spec.options).is_none();
    if is_lone && out.starts_with(&spec.state) {
        return Ok(());
    }
    let last = first_epoch(CommitLog::anchored(anchor, "planner").backwards(records))?;
    if is_lone {
        return last
            .iter()
            .try_for_each(|it| check_results_are_as_before(spec, anchor, out, &it.launch));
    }
    for folder in [anchor.home(), out] {
        if last
            .as_ref()
            .map_or(Ok(false), |it| mounts::is_on_another(folder, anchor, &it.launch))?
        {
            return Err(anchor.refuse(folder)).context(format!(
                "{} lies on another mount than the job last had, so it may be a copy, and no other host has \
                 been seen to share it. If it is the right one, start a second host too, or run on one host only",
                folder.display()
            ));
        }
    }
    Ok(())
}

/// A command for one host has nobody to ask but the user, if it finds the `last` launch's hidden folder `out` on another mount.
/// Where the state's mount differs too, as in a container, it must also be a copy.
fn check_results_are_as_before(
    spec: &JobSpec,
    anchor: &Anchor,
    out: &Path,
    last: &Launch,
) -> Result<()> {
    let (results, trust) = (out.parent().unwrap_or(out), spec.options.trust());
    let is_in_doubt = !results.ancestors().any(|it| trust.assumes(it))
        && mounts::is_on_another(out, anchor, last)?
        && (copies::is_copy(out)? || !mounts::is_on_another(anchor.home(), anchor, last)?);
    ensure!(
        !is_in_doubt,
        "{0} lies on another mount than the job last had, so it may be a copy. Check the mount. If it is the \
         right one, give --assume-unchanged {0}",
        logstep_api::shell_word(results)
    );
    Ok(())
}

/// Has other hosts look for a file that this one makes in `folder`.
fn probe(folder: &Path, peers: &Peers) -> Result<Vec<(Peer, Look)>> {
    // It is named as an old epoch's file, so a sweep of the output's folder deletes it too.
    let probe = folder.join(format!("0-{:016x}.probe", fastrand::u64(..)));
    let write = patiently(|| fs::create_dir_all(folder).and_then(|()| fs::write(&probe, "")));
    write.with_context(|| format!("cannot write in {}", folder.display()))?;
    let is_seen = |looks: &[(Peer, Look)], _: &[Peer]| {
        looks.iter().any(|(_, it)| it.confirms(&Sight::default()))
    };
    let looks = peers.gather(peers.ask(&Question::File(probe.clone())), ROUND, is_seen);
    let _ = fs::remove_file(probe);
    looks
}
