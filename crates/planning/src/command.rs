//! Holding a host's command against that of a launch.

use anyhow::{Result, ensure};
use logstep_api::Setting;
use logstep_protocol::message::record::{Halt, Launch, Record};
use logstep_state::{JobSpec, commit_log::CommitLog, refusal::refuse, relocation, resume};
use xxhash_rust::xxh3::xxh3_64;

pub(super) fn command_of(spec: &JobSpec) -> Result<u64> {
    let command = (settings(spec), spec.job.input_options(), spec.options.overwrite);
    Ok(xxh3_64(&postcard::to_stdvec(&command)?))
}

/// Refuses to take part in a running launch that was given other inputs.
pub fn check_input_options(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let ours = spec.job.input_options();
    let changed = resume::changed_settings(&launch.input_options, &ours, |_| true);
    ensure!(
        changed.is_empty() || relocation::names_inputs_alike(launch, &spec.state, &ours),
        "the job in {} is running with other inputs:\n  {}\nGive every host the same command. To \
         change it, first stop all of them.",
        spec.state.display(),
        changed.join("\n  ")
    );
    Ok(())
}

/// Refuses to join a launch that was started with another command.
pub fn check_settings(spec: &JobSpec, launch: &Launch) -> Result<()> {
    check_build(spec, &launch.settings, |it| it.is_maker)?;
    check_is_same_job(spec, launch)
}

/// The same for a launch that has finished, where any build of logstep will do. The project may have moved.
pub(super) fn check_is_same_job(spec: &JobSpec, launch: &Launch) -> Result<()> {
    check_build(spec, &launch.settings, |it| !it.is_maker)?;
    let ours = settings(spec);
    let theirs = relocation::settings_of(launch, &spec.state, &ours);
    refuse(&spec.state, resume::changed_settings(&theirs, &ours, |_| true))
}

/// Refuses a command that could not resume the work saved by `launch`. Planning would refuse it
/// too, but that would end the launch on every host, when this host may be the only one with the
/// wrong command.
pub fn check_can_resume(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let (ours, state) = (settings(spec), &spec.state);
    let theirs = relocation::settings_of(launch, state, &ours);
    let changed = resume::changed_settings(&theirs, &ours, |it| !it.last_reduce_only);
    let commit_log = CommitLog::open(state, "checker");
    // After an undo, the saved work is that of an earlier launch.
    let is_undone = || {
        let last = commit_log.backwards(commit_log.count()?).next().transpose()?;
        anyhow::Ok(matches!(last, Some(Record::Halt(Halt::Undone { .. }))))
    };
    if changed.is_empty() || commit_log.last_progress()?.saved_tasks == 0 || is_undone()? {
        return Ok(());
    }
    check_build(spec, &launch.settings, |it| !it.last_reduce_only && !it.is_maker)?;
    refuse(state, changed)
}

/// Refuses this host if it runs other code than `theirs` name, going by the `relevant` digests.
pub(super) fn check_build(
    spec: &JobSpec,
    theirs: &[Setting],
    relevant: fn(&Setting) -> bool,
) -> Result<()> {
    // Whether a job has a digest at all can depend on an option, which is then the one to name.
    let ours = settings(spec);
    let is_in_both = |it: &Setting| {
        [&ours, theirs].iter().all(|all| all.iter().any(|other| other.name == it.name))
    };
    let counts = |it: &Setting| it.is_build && relevant(it) && is_in_both(it);
    let changed = resume::changed_settings_or_makers(theirs, &ours, counts);
    ensure!(
        changed.is_empty(),
        "host {} runs another build of logstep than the job in {}:\n  {}\n\
         Run the job's build, whose `logstep --version` shows its digests, or start again with \
         another --output and --state.",
        logstep_launcher::host_name(&spec.options),
        spec.state.display(),
        changed.join("\n  ")
    );
    Ok(())
}

pub(super) fn settings(spec: &JobSpec) -> Vec<Setting> {
    let output = Setting::new(relocation::OUTPUT, spec.output.display());
    spec.job.settings().into_iter().chain([output]).collect()
}
