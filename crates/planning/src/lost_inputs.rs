//! Saved work whose inputs may be gone.
//!
//! A source's files may be archived once its tasks are saved. So `--overwrite` must neither take what is left of
//! them for the whole, nor delete unseen what was made of them.

use anyhow::{Result, ensure};
use logstep_api::{Stage, parallel};
use logstep_inputs::listing::changes::{digest_of, lists_earlier_work, look_for_files};
use logstep_output::{discarded, replaced::Tag};
use logstep_protocol::{
    message::record::Record,
    saved::{ledger::Ledger, listing::Listing},
};
use logstep_state::{JobSpec, commit_log::CommitLog, files::Folders, manifests, panics, plans};
use logstep_store::{ranges::RangeSet, run::Error};

use super::Planned;

/// Where the work lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// The job cannot see it there.
    State,
    /// The job weighs it by itself, and has another source then, unless the output is damaged.
    Output,
}

/// Refuses to give up the `discarded` tasks of a source that is wholly `saved`, and has lost files since.
pub fn check(
    JobSpec { job, state, output, .. }: &JobSpec,
    planned: &Planned,
    saved: &Ledger,
    discarded: &RangeSet,
    holder: Holder,
) -> Result<()> {
    let (job, saved_tasks) = (&**job, saved.saved_tasks());
    let check = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        let is_at_stake = saved_tasks.covers(&tasks) && discarded.meets(&tasks);
        let source = planned.plan.sources.get(listing.source as usize);
        let Some(source) = source.filter(|it| is_at_stake && !it.is_vacant()) else {
            return Ok(());
        };
        let is_as_before = digest_of(job, source)? == listing.source_digest;
        if !is_as_before && holder == Holder::Output {
            return Ok(());
        }
        let gone = look_for_files(job, listing, state).find(|it| !matches!(it, Ok((_, false))));
        let Some((gone, _)) = gone.transpose()? else { return Ok(()) };
        let way_on = match holder {
            Holder::State => {
                "To keep that work, take the source's other files away too, and finish the job with the \
                 options that it had. To give it up, leave the source out, or name its files in another way"
                    .to_owned()
            }
            Holder::Output => format!("To do without them, move {} elsewhere", output.display()),
        };
        ensure!(
            !is_as_before && !lists_earlier_work(job, (listing.source, source))?,
            "--overwrite would do the work on {} again, but files that it has read are gone, such as {}. \
             Restore them. {way_on}",
            source.name,
            gone.display()
        );
        Ok(())
    };
    // Other jobs' files are taken off their folders on purpose.
    let listings = Vec::from_iter(saved.listings().filter(|_| saved.shape().has_named_groups()));
    parallel::map(&listings, check).into_iter().collect()
}

/// [Keeps](discarded) the files of the groups that lose these `tasks` of the first `records`, and that have not
/// been delivered.
pub fn keep_files(spec: &JobSpec, folders: &Folders, records: u64, tasks: &RangeSet) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    let Some(saved) = log.ledger(records)?.filter(|it| it.shape().has_named_groups()) else {
        return Ok(());
    };
    let groups =
        saved.shape().groups_fed_by(Stage::FIRST, &tasks.within(&saved.consumed(Stage::FIRST)));
    let groups = groups.minus(saved.delivered());
    let files = match manifests::appended_by(&groups, &saved, folders) {
        // One lost manifest must not cost the files that others name.
        Err(Error::Damaged { .. }) => {
            let each =
                groups.iter().map(|group| manifests::appended_by(&group.into(), &saved, folders));
            each.filter(|it| !matches!(it, Err(Error::Damaged { .. })))
                .collect::<Result<Vec<_>, _>>()?
                .concat()
        }
        files => files?,
    };
    if files.is_empty() {
        return Ok(());
    }

    let places = plans::read_dependencies(&spec.state, saved.launch())?.slots.places();
    let noted = files.iter().filter(|it| !it.note.is_empty());
    let notes = Vec::from_iter(
        noted.filter_map(|it| Some(((*places.get(it.group as usize)?)?, it.note.clone()))),
    );
    let data = plans::read_data(&spec.state, saved.launch())?;
    let more = panics::catch("describe_discarded", || spec.job.describe_discarded(&data, &notes))?;
    for record in log.backwards(records).take_while(|_| !more.is_empty()) {
        if let Record::Epoch(last) = record? {
            let tag = Tag { log: last.launch.log, epoch: last.view.epoch };
            return discarded::keep(&files, more, folders, &tag.beside(&spec.output));
        }
    }
    Ok(())
}
