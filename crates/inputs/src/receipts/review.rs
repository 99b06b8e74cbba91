//! Holding saved work against its inputs, on a host that plans a launch or finds the job finished.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use logstep_api::{FileStamp, Receipt, Trust, Verdict, parallel, size::format_size};
use logstep_io::fs;
use logstep_protocol::saved::intake::{Findings, Intake, Reading, Review};
use logstep_state::{
    JobSpec,
    files::{RERUNS, SCRATCH},
    relocation, warn,
};
use logstep_store::{anchor::Anchor, ranges::RangeSet};

use super::{
    Seen, THREADS, Work,
    audit::hash_of,
    format_9,
    selection::{Bookmark, MOST_READINGS, Selection},
    settle,
    shares::{self, Doubt},
    store,
    trail::Trail,
};
use crate::listing::pages;

/// Planning reads at most so much, which takes seconds. Any more is left to the nodes, at the end.
const MOST_BYTES: u64 = 4 << 30;

/// What planning has found.
#[derive(Default)]
pub struct Reviewed {
    pub findings: Findings,
    /// How much it has read.
    pub read_bytes: u64,
    /// The size of what is in doubt and has not been read, as far as that is known.
    deferred_bytes: u64,
    is_complete: bool,
    renewed: Intake,
}

/// Settles what is quick to settle. That always includes the files that `bad` tasks have read, and those
/// that the user has vouched for.
pub fn of_unfinished(spec: &JobSpec, work: Work, bad: &RangeSet) -> Result<Reviewed> {
    let (job, trust, trail) = (&*spec.job, spec.options.trust(), trail_of(spec, work)?);
    let Some(mut trail) = trail else {
        return Ok(Reviewed { is_complete: true, ..Reviewed::default() });
    };
    let is_urgent = |it: &Reading| it.tasks.meets(bad) || trust.assumes(&job.path_of(&it.file));
    let is_urgent = (!bad.is_empty() || !trust.assumed.is_empty()).then_some(&is_urgent as _);
    let Work { records, ledger, planned, .. } = work;
    let (tasks, inputs) = (
        ledger.saved_tasks().within(&ledger.known_tasks()),
        Vec::from_iter(planned.inputs.iter().map(|it| &it.name)),
    );
    let key = hash_of(&(
        &spec.state,
        ledger.launch(),
        records,
        tasks.ranges(),
        inputs,
        bad.ranges(),
        &trust.assumed,
    ));
    let scratch = &spec.state.join(SCRATCH);
    let bookmark = (!spec.options.dry_run).then_some(Bookmark { scratch, key });
    let Selection { readings, urgent, is_partial, .. } =
        Selection::of(&mut trail, is_urgent, bookmark)?;
    let mut is_complete = !is_partial;
    // Later launches will have other stamps in their plans, so these are saved with this one.
    let substitutes = with_sums(spec, by_stamps_alone(spec, work, &trail.unexplained())?);
    let mut renews = BTreeSet::from_iter(substitutes.iter().map(|it| it.file.clone()));
    let mut readings = store::merged([readings, substitutes].concat());

    let in_doubt = doubts_of(spec, &readings);
    let is_urgent = |it: &Reading| urgent.contains(&it.file);
    let costs = || readings.iter().zip(&in_doubt).filter(|(it, _)| !is_urgent(it));
    let bytes: u64 = costs().filter_map(|(_, doubt)| *doubt).map(|it| it.bytes).sum();
    let (mut deferred, deferred_bytes) = (Vec::new(), if bytes > MOST_BYTES { bytes } else { 0 });
    if deferred_bytes > 0 {
        let mut in_doubt = in_doubt.iter().map(Option::is_some);
        deferred
            .extend(readings.extract_if(.., |it| in_doubt.next() == Some(true) && !is_urgent(it)));
        is_complete = false;
    }

    let readings = with_one_for_each_assumed(spec, &trust, readings);
    let read_bytes = AtomicU64::new(0);
    let count = |bytes| {
        read_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    };
    let in_doubt = match in_doubt.iter().any(Option::is_some) && in_doubt.len() != readings.len() {
        true => doubts_of(spec, &readings),
        false => in_doubt,
    };
    let known = shares::settle(spec, SCRATCH, (&readings, &in_doubt), &count);
    let (findings, receipts) = settle(job, &trust, (&readings, &known), &count)?;
    let mut renewed = deferred;
    for (reading, receipts) in readings.into_iter().zip(receipts) {
        // A file can be renewed only as a whole.
        if receipts != [reading.receipt] && (is_complete || is_urgent(&reading)) {
            renews.insert(reading.file.clone());
        }
        renewed.extend(receipts.into_iter().map(|receipt| Reading { receipt, ..reading.clone() }));
    }
    renewed.retain(|reading| renews.contains(&reading.file));
    let renewed = Intake { tasks: trail.unexplained(), readings: renewed, files: Vec::new() };
    // This host may merely lack a mount, so the nodes look again.
    let (is_complete, read_bytes) =
        (is_complete && findings.gone.is_empty(), read_bytes.into_inner());
    Ok(Reviewed { findings, read_bytes, deferred_bytes, is_complete, renewed })
}

/// Settles all of it, however long that takes. It stops soon after it has found a change. `tick` is called
/// as it reads.
pub fn of_finished(spec: &JobSpec, work: Work, tick: &(dyn Fn() + Sync)) -> Result<Findings> {
    let (trust, mut findings) = (spec.options.trust(), Findings::default());
    let Some(mut trail) = trail_of(spec, work)? else { return Ok(findings) };
    let (mut seen, mut is_over) = (Seen::default(), false);
    while !is_over && findings.changed.is_empty() {
        let mut readings = Vec::new();
        while !is_over && readings.len() < MOST_READINGS {
            let batch = trail.next_batch()?.map(|batch| batch.readings);
            is_over = batch.is_none();
            let last = || by_stamps_alone(spec, work, &trail.unexplained());
            readings.extend(batch.map_or_else(last, Ok)?);
        }
        seen.make_room();
        readings.retain(|it| seen.insert(it) && !trust.assumes(&spec.job.path_of(&it.file)));
        let in_doubt = doubts_of(spec, &readings);
        let bytes: u64 = in_doubt.iter().flatten().map(|it| it.bytes).sum();
        if bytes > MOST_BYTES {
            warn(&[format!("{}. They are read now{SPARING}", doubt_of(bytes))]);
        }
        let progress = |_| {
            tick();
            Ok(())
        };
        // The first host to pass the job clears its scratch folder, and others then take a second look.
        let known = shares::settle(spec, RERUNS, (&readings, &in_doubt), &progress);
        findings = findings.plus(settle(&*spec.job, &trust, (&readings, &known), &progress)?.0);
    }
    Ok(findings)
}

/// Of the files that some work was made from, and that this host does not find, one for each folder. Also says
/// whether any source has read no file, and has taken in earlier work instead. `tick` is called as it gets on.
///
/// Unless it `is_thorough`, it looks for only one of the consecutive files of a folder.
pub fn gone(
    spec: &JobSpec,
    work: Work,
    is_thorough: bool,
    tick: &(dyn Fn() + Sync),
) -> Result<(Vec<PathBuf>, bool)> {
    let Some(mut trail) = trail_of(spec, work)? else { return Ok((Vec::new(), false)) };
    let (mut readers, mut is_over, mut gone) = (RangeSet::default(), false, BTreeMap::new());
    while !is_over {
        let batch = trail.next_batch()?.map(|batch| batch.readings);
        is_over = batch.is_none();
        let mut readings =
            batch.map_or_else(|| by_stamps_alone(spec, work, &trail.unexplained()), Ok)?;
        readers.add(&readings.iter().map(|it| &it.tasks).collect());
        readings.dedup_by(|a, b| {
            a.file == b.file || !is_thorough && a.file.parent() == b.file.parent()
        });
        let look = |it: &Reading| fs::try_exists(spec.job.path_of(&it.file)).inspect(|_| tick());
        let folder_of = |it: &Reading| it.file.with_file_name("");
        readings.retain(|it| !gone.contains_key(&folder_of(it)));
        for (reading, is_there) in
            readings.iter().zip(parallel::map_on(4 * THREADS, &readings, look))
        {
            if !is_there? {
                gone.insert(folder_of(reading), spec.job.path_of(&reading.file));
            }
        }
    }
    let mut sources = work.ledger.listings().map(|it| it.task_range());
    let has_unread = sources.any(|tasks| !tasks.is_empty() && !readers.meets(&tasks.into()));
    Ok((gone.into_values().collect(), has_unread))
}

const SPARING: &str = ", to see if they have changed. --trust-dates spares that";

fn doubt_of(bytes: u64) -> String {
    let size = format_size(bytes);
    format!("{size} of the inputs that saved work has read have been touched or copied since")
}

impl Reviewed {
    /// Tells the user what is left, and makes the record of a review that the log's first `records` had.
    pub fn save(self, records: u64, state: &Anchor) -> Result<Review> {
        let Self { deferred_bytes, is_complete, renewed, .. } = self;
        let deferral = (deferred_bytes > 0).then(|| {
            let doubt = doubt_of(deferred_bytes);
            format!("at least {doubt}. They will be read before the output is made{SPARING}")
        });
        warn(deferral.as_slice());
        Ok(Review {
            records,
            is_complete,
            renewed: store::save(renewed, store::IN_A_RECORD, state)?,
        })
    }
}

/// There is none if nothing is saved that could have receipts.
fn trail_of(spec: &JobSpec, work: Work) -> Result<Option<Trail>> {
    let may_have_some = spec.job.takes_receipts() || !work.planned.stamps.is_empty();
    (may_have_some && work.ledger.has_work())
        .then(|| Trail::of(work.commit_log, work.records, work.ledger, &work.planned.inputs))
        .transpose()
}

/// What has to be read to settle each reading, if anything. A file that cannot be stamped is left to [`settle`].
fn doubts_of(spec: &JobSpec, readings: &[Reading]) -> Vec<Option<Doubt>> {
    let (trust, files) = (spec.options.trust(), readings.chunk_by(|a, b| a.file == b.file));
    let doubts = parallel::map_on(4 * THREADS, &Vec::from_iter(files), |readings| {
        let path = spec.job.path_of(&readings[0].file);
        let now = FileStamp::of(&path).ok();
        let doubt = |Reading { receipt: Receipt { stamp, sum, .. }, .. }: &Reading| {
            let now = now.filter(|&now| trust.verdict(&path, *stamp, now) == Verdict::InDoubt)?;
            Some(Doubt { now, bytes: sum.map(|it| it.bytes).filter(|&bytes| bytes > 0)? })
        };
        Vec::from_iter(readings.iter().map(doubt))
    });
    doubts.concat()
}

/// A file that the user has vouched for is read whole, so once is enough for all its tasks.
fn with_one_for_each_assumed(spec: &JobSpec, trust: &Trust, all: Vec<Reading>) -> Vec<Reading> {
    let of_one_file = |readings: &[Reading]| match readings {
        [first, ..] if trust.assumes(&spec.job.path_of(&first.file)) => {
            let (receipt, tasks) =
                (Receipt::without_sum(FileStamp::default()), readings.iter().map(|it| &it.tasks));
            vec![Reading { file: first.file.clone(), receipt, tasks: tasks.collect() }]
        }
        _ => readings.to_vec(),
    };
    all.chunk_by(|a, b| a.file == b.file).flat_map(of_one_file).collect()
}

/// Readings for `tasks` whose receipts are lost, or that an earlier release has run. They have the stamps
/// with which the saved work was last planned or listed, and no checksums.
fn by_stamps_alone(
    spec: &JobSpec,
    Work { ledger, planned, .. }: Work,
    tasks: &RangeSet,
) -> Result<Vec<Reading>> {
    if tasks.is_empty() {
        return Ok(Vec::new());
    }
    let (planned, mut readings) =
        (relocation::dependencies_of(ledger.launch(), &spec.state, planned)?, vec![]);
    let mut add = |file: &Path, stamp, readers: RangeSet| {
        let (file, tasks) = (PathBuf::from(file), readers.within(tasks));
        let receipt = Receipt::without_sum(stamp);
        readings.extend((!tasks.is_empty()).then_some(Reading { file, receipt, tasks }));
    };
    for input in &planned.inputs {
        if let Some(&stamp) = planned.stamps.get(&input.name) {
            add(input.name.as_ref(), stamp, input.tasks.clone().into());
        }
    }
    let listings = ledger.listings().filter(|it| tasks.meets(&it.task_range().into()));
    for listing in listings.filter(|_| spec.job.takes_receipts()) {
        // What a damaged listing means is decided as it is compared with the new one.
        let items = pages::items(listing, &spec.state).map_while(Result::ok);
        for (readers, item) in items.filter(|(_, item)| spec.job.checksum_of(item).is_none()) {
            item.files.iter().for_each(|(file, stamp)| add(file, *stamp, readers.clone().into()));
        }
    }
    format_9::vouch(spec, (ledger, planned.excerpts), &mut readings, MOST_BYTES)?;
    Ok(readings)
}

/// Takes the checksums of those files that still have the stamps of their `readings`, if that is quick.
/// A later `chmod` or copy then costs their work nothing either.
fn with_sums(spec: &JobSpec, readings: Vec<Reading>) -> Vec<Reading> {
    if readings.iter().map(|it| it.receipt.stamp.bytes).sum::<u64>() > MOST_BYTES {
        return readings;
    }
    parallel::map_on(THREADS, &readings, |reading @ Reading { file, receipt: old, .. }| {
        let path = spec.job.path_of(file);
        let stands = |now| Trust::default().verdict(&path, old.stamp, now) == Verdict::Stands;
        let new = old.sum.is_none().then(|| Receipt::of_file(&path).ok()).flatten();
        // An edit as it was read would show in its stamp by now.
        let new = new.filter(|_| FileStamp::of(&path).is_ok_and(stands));
        Reading { receipt: new.unwrap_or(*old), ..reading.clone() }
    })
}
