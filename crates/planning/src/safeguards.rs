//! What a launch must never destroy: the job's own inputs, and the work of a job that is running.

use std::{
    collections::HashSet,
    io::{
        self,
        ErrorKind::{InvalidFilename, NotADirectory},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Input, Item, Job, NoFiles, Plan, Source, parallel};
use logstep_inputs::listing;
use logstep_io::{fs, thread, time::Instant};
use logstep_output as output;
use logstep_protocol::message::record::{Launch, OldOutput, Record, SharedFile};
use logstep_state::{JobSpec, files, heartbeat::Heartbeat, plans, resume::changed_settings, warn};
use logstep_store::{
    ranges::RangeSet,
    storage::{patiently, refresh},
};
use logstep_timing::{FALTERING, LOOK_OFTEN};

use super::{Planned, history::History, settings};

/// Sources that are listed at once. Each may take some megabytes.
const THREADS: usize = 8;

/// Refuses a job that reads a file of the output that it is to replace.
pub fn check_inputs_outlive(
    spec: &JobSpec,
    old_output: Option<OldOutput>,
    Planned { plan, dependencies, .. }: &Planned,
) -> Result<()> {
    if !old_output.map_or(Ok(false), |old| output::is_output(&spec.output, old.list))? {
        return Ok(());
    }
    check_none_lies_in(&spec.output, &*spec.job, &dependencies.inputs, plan)
}

/// Refuses any of the `inputs`, `scripts` and files in `sources` that lies in `output`, by whatever links
/// and mounts.
pub fn check_none_lies_in(
    output: &Path,
    job: &dyn Job,
    inputs: &[Input],
    Plan { scripts, sources, .. }: &Plan,
) -> Result<()> {
    let doomed = patiently(|| Doomed::of(output))
        .with_context(|| format!("cannot read {}", output.display()))?;
    let check = |file: &Path| {
        let look = || doomed.holds(file);
        let is_doomed = match patiently(look) {
            // Not every input is a file.
            Err(error) if matches!(error.kind(), InvalidFilename | NotADirectory) => false,
            found => found.with_context(|| format!("cannot read {}", file.display()))?,
        };
        ensure!(
            !is_doomed,
            "--overwrite would delete the input {} with the old output {}: copy it elsewhere first, \
             or choose another --output",
            file.display(),
            output.display()
        );
        Ok(())
    };
    parallel::map(inputs, |it| check(it.name.as_ref())).into_iter().collect::<Result<()>>()?;
    scripts.iter().try_for_each(|script| check(script))?;
    let check_item =
        |_, item: Item| item.files.iter().try_for_each(|it| check(&job.path_of(&it.0)));
    let check_source = |&source: &(u32, &Source)| listing::list(job, source, check_item).map(drop);
    parallel::map_on(THREADS, &Vec::from_iter((0..).zip(sources)), check_source)
        .into_iter()
        .collect()
}

/// Refuses to replace any of the delivered `folders` that holds an input of the job's. What an item
/// [verifies by itself](Job::checksum_of) is earlier work, and the new folder will have it too.
/// Gives the groups whose items are of any other kind.
pub fn check_none_is_read(
    folders: &[PathBuf],
    job: &dyn Job,
    sources: &[Source],
) -> Result<RangeSet> {
    let real = |path: &Path| {
        patiently(|| fs::resolve(path)).with_context(|| format!("cannot read {}", path.display()))
    };
    let doomed: HashSet<_> =
        parallel::map(folders, |it| real(it)).into_iter().collect::<Result<_>>()?;
    let check = |file: &Path| {
        ensure!(
            !real(&job.path_of(file))?.ancestors().any(|it| doomed.contains(it)),
            "--overwrite would delete the input {} with the folder that it was delivered in: copy it \
             elsewhere first, or choose another folder for --deliver",
            file.display()
        );
        Ok(())
    };
    let check_source = |&source @ (_, &Source { group, .. }): &(u32, &Source)| {
        let mut readers = RangeSet::default();
        let listed = listing::list(job, source, |_, item| match job.checksum_of(&item) {
            Some(_) => Ok(()),
            None => {
                readers = group.into();
                item.files.iter().try_for_each(|(file, _)| check(file))
            }
        });
        match listed {
            Err(error) if !error.chain().any(|it| it.is::<NoFiles>()) => Err(error),
            _ => Ok(readers),
        }
    };
    let sources = Vec::from_iter((0..).zip(sources).filter(|_| !doomed.is_empty()));
    let readers = parallel::map_on(THREADS, &sources, check_source);
    Ok(readers.into_iter().collect::<Result<Vec<_>>>()?.iter().collect())
}

/// The folders of an old output.
struct Doomed {
    path: PathBuf,
    /// Another mount of a folder has another path, and may have another device.
    identities: HashSet<(u64, i64)>,
}

impl Doomed {
    fn of(output: &Path) -> io::Result<Self> {
        let path = fs::resolve(output)?;
        let (mut identities, mut unseen) = (HashSet::new(), vec![path.clone()]);
        while let Some(entry) = unseen.pop() {
            if let Some(folder) = files::describe(&entry)?.filter(|it| it.is_dir()) {
                // A file system without inodes gives every folder the number 0.
                identities.extend(Some(folder.identity).filter(|&(inode, _)| inode != 0));
                unseen.extend(files::list(&entry, |_| true)?);
            }
        }
        Ok(Self { path, identities })
    }

    /// It goes by the file's folder, since a hard link elsewhere outlives the output.
    fn holds(&self, file: &Path) -> io::Result<bool> {
        let real = fs::resolve(file)?;
        let is_within = real.starts_with(&self.path)
            || files::describe(real.parent().unwrap_or(&real))?
                .is_some_and(|folder| self.identities.contains(&folder.identity));
        Ok(is_within && fs::try_exists(file)?)
    }
}

const STILL_RUNNING: &str =
    "is still running, so this changed command leaves it alone: stop it first";

/// Whether a refusal says only that the launch which this one would undo is alive.
pub fn is_still_running(refusal: &anyhow::Error) -> bool {
    format!("{refusal:#}").contains(STILL_RUNNING)
}

/// Refuses to undo a launch that has not ended, unless its heartbeat stands still for as long as it
/// takes to replace a leader. This command undoes it if it `discards` work, or is another command.
/// A job that is only paused is fenced then, and its work can be [taken back](super::undo).
///
/// That its hosts refuse connections is enough for the same command, but proves nothing: a firewall may reject
/// this machine, and a job of one host listens only on its own.
pub fn await_stillness(
    spec: &JobSpec,
    history: &History,
    planned: &Planned,
    discards: bool,
) -> Result<()> {
    let History { commit_log, records, finished, .. } = history;
    let mut opening = None;
    for record in commit_log.backwards(*records).take_while(|_| finished.is_none()) {
        match record? {
            Record::Halt(_) => break,
            Record::Epoch(found) => {
                opening = Some(found);
                break;
            }
            Record::Phase(_) | Record::Sealed(_) => {}
        }
    }
    let Some(opening) = opening else { return Ok(()) };
    if !discards && !is_another_command(spec, planned, &opening.launch)? {
        return Ok(());
    }

    let (state, anchor) = (&spec.state, commit_log.anchor());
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
    if patience > FALTERING {
        warn(&[format!(
            "the last run in {} did not end, so this changed command first watches it for {patience:.0?}",
            state.display()
        )]);
    }
    let mut still_for = Duration::ZERO;
    while still_for < patience {
        let began = Instant::now();
        thread::sleep(LOOK_OFTEN);
        if look()? != first || commit_log.count()? > *records {
            bail!("the job in {} {STILL_RUNNING}", state.display());
        }
        // While storage does not answer, the heartbeat cannot move.
        still_for += began.elapsed().min(2 * LOOK_OFTEN);
    }
    Ok(())
}

/// Whether its settings or shared files differ from those of a `launch`. Files that have come into
/// an input folder do not count.
fn is_another_command(spec: &JobSpec, planned: &Planned, launch: &Launch) -> Result<bool> {
    let was_shared = |new: &SharedFile| {
        let mut namesakes = launch.shared.iter().filter(|old| old.name == new.name);
        namesakes.any(|old| {
            old.checksum == new.checksum && (new.checksum.is_some() || old.stamp.is_like(new.stamp))
        })
    };
    // A plan that cannot be read may have had any.
    let has_other_planned_settings = || {
        plans::read_dependencies(&spec.state, launch.id).ok().is_none_or(|old| {
            !changed_settings(&old.settings, &planned.dependencies.settings, |_| true).is_empty()
        })
    };
    Ok(!changed_settings(&launch.settings, &settings(spec), |_| true).is_empty()
        || launch.input_options != spec.job.input_options()
        || !planned.shared.iter().all(was_shared)
        || (planned.dependencies.digest()? != launch.basis && has_other_planned_settings()))
}
