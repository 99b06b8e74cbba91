//! The leader's check of the whole table, before it stages the output.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, bail};
use logstep_api::{Place, Use, Version, parallel};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{anchor::Anchor, retry::Outlast};

use super::{
    Comparer, Entry, Head, census, disagreement, dissent, each_entry,
    examiner::{Examiner, Finding, is_of_bulk},
    hash_of, launch_folder, read_head, second_look, work_folder,
};

/// Each time so many paths have passed, that is noted for later epochs.
pub(super) const BATCH: usize = 1 << 13;
/// Most only wait for a stamp.
const THREADS: usize = 32;

/// Fails if any two nodes of a `launch` have used two versions of a path. All its work must be saved.
/// It has so many `hosts`, with those that are excluded. `tick` is called as it gets on.
pub fn check_agreement(
    spec: &JobSpec,
    anchor: &Anchor,
    launch: u64,
    hosts: usize,
    tick: &(dyn Fn() + Sync),
) -> Result<()> {
    let Some(watching) = spec.job.watching() else { return Ok(()) };
    let (folder, head) = (launch_folder(&spec.state, launch), read_head(&spec.state, launch)?);
    census::check(&spec.state, launch)
        .context("cannot make the output (give --overwrite to do the work again)")?;
    let comparer = Comparer::new(spec, spec.options.trust().for_later_changes(), Some(&head))?;
    let found = disagreement(&folder, &comparer, |_| {
        tick();
        true
    })?;
    let look = || disagreement_with_storage(&folder, &comparer, &head, &watching.patterns, tick);
    // This host alone may have lost a mount for a while.
    let is_missed = |Use { path, version }: &Use| match version {
        Version::Absent => false,
        Version::Listing(_) if matches!(Version::of_listing(path), Ok(Version::Listing(now)) if now.is_empty()) => {
            true
        }
        _ => matches!(Version::of(path), Ok(Version::Absent)),
    };
    let may_pass =
        |looked: &Result<_>| hosts > 1 && matches!(looked, Ok(Some((used, _))) if is_missed(used));
    if found.is_none()
        && let Some((_, difference)) = Outlast::Outage.repeat(look, may_pass)?
    {
        bail!(
            "a path is not as the job's tasks have found it, so there is no output: {difference}. If a host has \
             lacked a mount, mend that and run the same command again. If the path has changed, give \
             --overwrite. If hosts may differ in it, give --host-path"
        );
    }
    let work = work_folder(&spec.state, head.work);
    if let Some(dissent) = dissent::find(anchor, &work, &comparer, Some(hosts))? {
        bail!(
            "{dissent}. Those whose work has counted may be the wrong ones. Check their mounts, and give \
             --overwrite to do the work again. If hosts may differ in it, give --host-path"
        );
    }
    // A copy of the state folder would lack the latest entries.
    anchor.find(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let Some((used, difference)) = found else {
        second_look::check_unheard(spec, anchor, (launch, head.work), &comparer, tick)?;
        return Ok(());
    };
    comparer.note_met(anchor, &used)?;
    bail!(
        "the job's tasks have used two versions of one path, so there is no output: {difference}. Give \
         --overwrite to do their work again. If hosts may differ in it, give --host-path"
    )
}

/// The first path that is not as a launch's entry has it, and how. If each task has files of its own, nothing
/// else shows a host that lacks their mount, or an edit of them all.
fn disagreement_with_storage(
    folder: &Path,
    comparer: &Comparer,
    head: &Head,
    patterns: &[String],
    tick: &(dyn Fn() + Sync),
) -> Result<Option<(Use, String)>> {
    // A file that one attempt alone has read cannot have shown two attempts two versions.
    let examiner = || Examiner::new(comparer, head, patterns, &|_| false);
    let examiners = [examiner().sparing_bulk(), examiner()];
    let examine = |batch: &[(Use, bool)]| {
        let sign = folder.join(format!("{:016x}.checked", hash_of(&postcard::to_stdvec(batch)?)));
        let is_full = batch.len() == BATCH;
        if is_full && matches!(fs::try_exists(&sign), Ok(true)) {
            return Ok(None);
        }
        let findings = parallel::map_on(THREADS, batch, |(used, is_repeated)| {
            examiners[usize::from(*is_repeated)].examine(used).inspect(|_| tick())
        });
        for ((used, _), finding) in batch.iter().zip(findings) {
            if let Finding::Differs(how) = finding? {
                return Ok(Some((used.clone(), how)));
            }
        }
        // Without it, the next leader looks at them again.
        let _ = is_full.then(|| fs::write(&sign, []));
        anyhow::Ok(None)
    };
    let (mut seen, mut batch, mut found) = (HashMap::<_, u8>::new(), Vec::new(), None);
    each_entry(folder, &comparer.unfenced, |entries| {
        tick();
        for Entry { used, .. } in entries {
            if found.is_none()
                && !matches!(used.version, Version::Former(_))
                && comparer.place_of(&used.path) == Place::Shared
            {
                let times = seen.entry(hash_of(&postcard::to_stdvec(&used)?)).or_default();
                *times = times.saturating_add(1);
                if *times == 1 || *times == 2 && is_of_bulk(&used) {
                    batch.push((used, *times == 2));
                }
            }
            if batch.len() == BATCH {
                found = examine(&std::mem::take(&mut batch))?;
            }
        }
        Ok(())
    })?;
    if found.is_some() { Ok(found) } else { examine(&batch) }
}
