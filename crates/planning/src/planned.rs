//! A job's plan as one host has made it, and the saved work that it can go on from.

use std::{
    cell::Cell,
    collections::BTreeMap,
    mem,
    path::{self, Path},
};

use anyhow::{Context, Result, bail};
use logstep_api::{Checksum, FileStamp, Input, Plan};
use logstep_inputs::{
    listing,
    receipts::{Work, review::Reviewed},
    used::Review,
};
use logstep_protocol::{
    message::record::{SharedFile, Sight},
    saved::ledger::Ledger,
    shape::Shape,
};
use logstep_state::{
    JobSpec, bad_tasks,
    commit_log::{CommitLog, first_epoch},
    errors::{is_not_found, is_trouble},
    makers, panics,
    plans::{self, Dependencies},
    refusal::refuse,
    resume,
    slots::Slots,
};
use logstep_store::ranges::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    command::settings,
    edits,
    history::{History, saved_by},
    upgrade,
};

/// A job as one host has planned it.
pub struct Planned {
    /// The plan, without its inputs and settings, which are in `dependencies`.
    pub plan: Plan,
    pub dependencies: Dependencies,
    pub shared: Vec<SharedFile>,
    /// What has been made of the saved work's receipts.
    pub(super) receipts: Reviewed,
    /// A sequence may find cursors that were made from other bytes, and would pass those on.
    pub(super) distrusts_cursors: bool,
    /// It gives up parts of the output that are saved.
    pub(super) drops_parts: bool,
    /// For a job that is watching.
    pub(super) review: Option<Review>,
    /// See [`logstep_api::Delivery::former_names`].
    pub(super) former_names: Vec<[String; 2]>,
}

/// What a launch has to give up.
pub struct Discard {
    /// Numbered as the saved work is.
    pub tasks: RangeSet,
    /// What they are and why they go, for the user.
    pub account: String,
}

impl Planned {
    /// What hosts compare: all that the answer depends on, where it goes, and what is given up for it.
    pub(super) fn sight(&self, out: &Path, discard: Option<&Discard>) -> Result<Sight> {
        let Dependencies { shape, settings, inputs, .. } = &self.dependencies;
        let all = (shape, settings, inputs, &self.plan.sources, out, discard.map(|it| &it.tasks));
        let summary = format!(
            "{} inputs of {} bytes, for an output by way of {}{}",
            inputs.len(),
            self.dependencies.input_bytes(&[]),
            out.display(),
            discard.map(|it| format!(", discarding {}", it.account)).unwrap_or_default()
        );
        Ok(Sight { digest: xxh3_64(&postcard::to_stdvec(&all)?), summary })
    }

    /// Gives the saved work that this plan can go on from once the tasks in `discards` are given
    /// up, or refuses the plan.
    pub fn resume(
        &mut self,
        spec @ JobSpec { state, .. }: &JobSpec,
        &History { commit_log, records, .. }: &History,
        discards: &RangeSet,
    ) -> Result<Option<Ledger>> {
        let (sources, bad) = (&self.plan.sources, bad_tasks::read(commit_log, records)?);
        self.distrusts_cursors = !(bad.damaged.is_empty() && discards.is_empty());
        let mut ledger = commit_log.ledger(records)?;
        if let Some(ledger) = &mut ledger {
            ledger.overwrite(discards);
            let outdated = upgrade::tasks_to_read_again(spec, ledger, self)?;
            self.dependencies.repaired =
                edits::repaired(spec, sources, ledger, &bad)?.plus(&outdated);
        }
        let parts = ledger.as_ref().map_or(0, |it| it.parts().len());
        let ledger = ledger.map(|it| resume::check(state, it, &self.dependencies)).transpose()?;
        let Some(mut ledger) = self.review_uses(spec, ledger)? else { return Ok(None) };
        let edits = edits::find(
            spec,
            Work { commit_log, records, ledger: &ledger, planned: &self.dependencies },
            &bad,
        )?;
        refuse(state, edits.differences)?;
        self.distrusts_cursors |= !edits.mended.is_empty();
        ledger.redo(&edits.mended);
        self.dependencies.repaired.add(&edits.mended);
        (self.receipts, self.drops_parts) = (edits.reviewed, ledger.parts().len() < parts);
        if ledger.has_work() && self.dependencies.shape.has_named_groups() {
            let old = plans::read_dependencies(state, ledger.launch())?;
            self.dependencies.earlier_makers =
                makers::check(&*spec.job, &ledger, old, &self.dependencies)?;
        }
        Ok(Some(ledger))
    }

    /// Gives what is left of the saved work by what it has [used](logstep_inputs::used), or refuses the plan.
    fn review_uses(&mut self, spec: &JobSpec, mut saved: Option<Ledger>) -> Result<Option<Ledger>> {
        if let Some(review) = Review::of(spec, saved.as_mut())? {
            refuse(&spec.state, review.differences.clone())?;
            self.dependencies.watched_tasks = Some(review.tasks.clone());
            self.dependencies.outdates_later_stages = review.outdates_later_stages;
            self.review = Some(review);
        }
        Ok(saved)
    }
}

/// Each shared file by the name that the job will find it under.
pub fn name_shared_files(plan: &Plan) -> Result<BTreeMap<&str, &Path>> {
    let mut named = BTreeMap::new();
    for file in &plan.shared {
        let name = file
            .file_name()
            .and_then(|name| name.to_str())
            .filter(|&name| name != plans::SHARED_NAME);
        let name = name.with_context(|| format!("{} cannot be a shared file", file.display()))?;
        match named.insert(name, file.as_path()) {
            Some(twin) if twin != file => bail!(
                "the shared files {} and {} have the same name: rename one",
                twin.display(),
                file.display()
            ),
            _ => {}
        }
    }
    Ok(named)
}

/// The job's plan, with what saved work would depend on, and its shared files.
pub fn plan(spec: &JobSpec) -> Result<Planned> {
    note_own_deliveries(spec)?;
    complete(spec, plan_of_job(spec)?)
}

/// The plan as the job gives it. If it has none by the saved work either, its first error stands.
pub fn plan_of_job(JobSpec { job, state, .. }: &JobSpec) -> Result<Plan> {
    let by_saved = || {
        let log = CommitLog::open(state, "planner");
        match log.ledger(log.count()?)? {
            Some(saved) if saved.has_work() && log.last_seal()?.is_none() => {
                let (data, _) = plans::read_sections(state, saved.launch())?;
                panics::catch("plan", || job.plan_by_saved(&data))
            }
            _ => Ok(None),
        }
    };
    let read_data = || {
        let log = CommitLog::open(state, "planner");
        let records = log.count()?;
        let data_of = |launch| unless_damaged(plans::read_sections(state, launch).map(|it| it.0));
        // The last launch may know more than the one that has last saved work.
        let last = unless_damaged(first_epoch(log.backwards(records)))?.flatten();
        match last.map(|it| data_of(it.launch.id)).transpose()?.flatten() {
            None => unless_damaged(log.ledger(records))?
                .flatten()
                .map_or(Ok(None), |it| data_of(it.launch())),
            data => Ok(data),
        }
    };
    // The job's guards go by that, so a plan that was made without it does not count.
    let trouble = Cell::new(None);
    let saved_data = || {
        unless_damaged(read_data()).unwrap_or_else(|error| {
            trouble.set(Some(error));
            None
        })?
    };
    let plan = panics::catch("plan", || job.plan_again(&saved_data));
    trouble.take().map_or(Ok(()), Err)?;
    match plan {
        Err(error) if is_not_found(&error) => by_saved().ok().flatten().ok_or(error),
        plan => plan,
    }
}

/// Fails only if storage is in trouble, which says nothing of what is stored.
fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if is_trouble(&error) => Err(error),
        other => Ok(other.ok()),
    }
}

/// See [`logstep_api::Delivery::note_own`].
pub fn note_own_deliveries(spec: &JobSpec) -> Result<()> {
    let Some(delivery) = spec.job.delivery() else { return Ok(()) };
    let log = CommitLog::open(&spec.state, "planner");
    let earlier = if starts_afresh(spec)? { None } else { saved_by(&spec.state)? };
    let saved = log.ledger(log.count()?)?.map(|it| it.saved_tasks()).unwrap_or_default();
    let names = earlier.iter().flat_map(|earlier| {
        // Once a group's work is lost, its folder is as good as any other job's.
        let is_own = |&(slot, _): &(u64, _)| {
            earlier.deliveries.iter().any(|it| it.own.contains(slot))
                && saved.meets(&earlier.shape.tasks_of(slot..slot + 1).into())
        };
        earlier.slots.names().into_iter().filter(is_own).map(|(_, name)| name.to_owned())
    });
    delivery.note_own(names.collect());
    Ok(())
}

/// Whether a launch would be that of `--overwrite` after a finished job.
fn starts_afresh(spec: &JobSpec) -> Result<bool> {
    Ok(spec.options.overwrite && CommitLog::open(&spec.state, "planner").last_seal()?.is_some())
}

/// Numbers a plan's sources, and stamps its shared files.
pub fn complete(spec: &JobSpec, mut plan: Plan) -> Result<Planned> {
    let earlier = if plan.group_names.is_empty() { None } else { saved_by(&spec.state)? };
    let slots = earlier.as_ref().map(|it| it.slots.completed(&it.shape, &it.inputs, &plan));
    let slots = Slots::assign(&mut plan, &slots.unwrap_or_default())?;
    listing::set_numbers_aside(&mut plan)?;
    let mut inputs = mem::take(&mut plan.inputs);
    let mut stamps = mem::take(&mut plan.stamps);
    let settings = [settings(spec), mem::take(&mut plan.settings)].concat();
    let mut shared = Vec::new();
    for (name, file) in name_shared_files(&plan)? {
        let (path, stamp) = (path::absolute(file)?, FileStamp::of(file)?);
        let mut input = Input::file(&path, stamp, 0..plan.tasks);
        let checksum = plan.checksums.get(file).cloned();
        if let Some(Checksum { crc32, .. }) = checksum {
            input.version = format!("{}{}{crc32:08x}", stamp.bytes, plans::WITH_CHECKSUM);
        } else {
            input.version = format!("{} bytes", stamp.bytes);
            stamps.insert(input.name.clone(), stamp);
        }
        let is_listed =
            |it: &Input| it.name == input.name && (it.tasks == input.tasks || it.is_unused());
        if !inputs.iter().any(is_listed) {
            inputs.push(input);
        }
        shared.push(SharedFile { name: name.to_owned(), path, stamp, checksum, copy_crc32: None });
    }
    let mut shape = Shape::of(&plan)?;
    if let Some(earlier) = &earlier {
        // Deliveries need all groups of the plan, and an overwrite of a finished job keeps no pair that lacks them.
        let following = shape.clone().following(&earlier.shape);
        if following == shape || spec.job.delivery().is_none() || !starts_afresh(spec)? {
            shape = following;
        }
    }
    let (repaired, earlier_makers) = Default::default();
    let dependencies = Dependencies {
        shape,
        settings,
        inputs,
        stamps,
        repaired,
        slots,
        earlier_makers,
        watched_tasks: None,
        guesses: Vec::new(),
        deliveries: None,
        excerpts: BTreeMap::new(),
        outdates_later_stages: false,
    };
    Ok(Planned {
        plan,
        dependencies,
        shared,
        receipts: Reviewed::default(),
        distrusts_cursors: false,
        drops_parts: false,
        review: None,
        former_names: Vec::new(),
    })
}
