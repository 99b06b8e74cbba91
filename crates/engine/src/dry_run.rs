//! `--dry-run`: every check that a launch makes, and what the job would need. Nothing is left behind.

mod forecast;

use std::{
    io::{ErrorKind, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Proportions, Stage, size::format_size};
use logstep_collective::{topology::Topology, tree::FAN_OUT};
use logstep_inputs::{
    listing::checks::{self, Size},
    names::{Frozen, put_back},
};
use logstep_io::{
    fs::{self, Striping},
    time::Instant,
};
use logstep_launcher::{
    Interface, hostlist,
    options::ClusterOptions,
    resources::{PROGRAM_BYTES, Resources},
};
use logstep_planning::{self as planning, Discard, Planned, history::History, overwrite};
use logstep_protocol::{
    budget::Budget,
    saved::{ledger::Ledger, progress::Progress},
};
use logstep_state::{JobSpec, commit_log::CommitLog, ownership, panics, secret, warn};
use logstep_store::storage::sync_dir;

use self::forecast::{Cluster, Workload};

/// For a job that gives no estimates of its own.
const AS_LARGE_AS_THE_INPUT: Proportions =
    Proportions { mapped: 1.0, chained: 1.0, appended: 0.0, reduced: 1.0 };

/// Prints the plan for the hosts of `--hosts` or of the allocation, or else for this one. The hosts
/// need not exist: each is taken to be like this machine.
pub fn run(spec: &JobSpec) -> Result<()> {
    let JobSpec { state, options, .. } = spec;
    ownership::check_are_apart(state, &spec.output)?;
    ownership::check(state)?;
    if secret::find(state)?.is_none() {
        ownership::check_is_free(state)?;
    }
    planning::note_own_deliveries(spec)?;
    let commit_log = CommitLog::open(state, "dry-run");
    let mut history = History::read(&commit_log, commit_log.count()?, &spec.output)?;
    history.adopt_output(spec)?;
    let stands = planning::would_stand(spec, &history)?;
    if !stands {
        history.reopen(spec)?;
    }
    let plan = match planning::plan_of_job(spec) {
        Err(_) if stands => return Ok(writeln!(std::io::stdout(), "The job is finished.")?),
        plan => plan?,
    };
    let (frozen, looked) = Frozen::look(&*spec.job);
    looked?;
    if !stands {
        put_back::check(spec, &frozen)?;
    }
    frozen.warn();
    let estimated = match panics::catch("proportions", || spec.job.proportions(&plan)) {
        Err(_) if stands => None,
        estimated => estimated?,
    };
    let mut planned = planning::complete(spec, plan)?;
    let ledger = if stands {
        // Its sources may not be those that were listed, and nothing of them is left to read.
        let saved = commit_log.ledger(history.records)?;
        planned.plan.tasks = saved.as_ref().map_or(0, |it| it.known_tasks().len());
        planned.plan.sources.clear();
        saved
    } else {
        saved_work(spec, &history, &mut planned)?
    };
    let Planned { plan, dependencies, shared, .. } = planned;
    let Size { tasks, bytes: input } = match &plan.sources[..] {
        [] => Size { tasks: plan.tasks, bytes: dependencies.input_bytes(&shared) },
        sources => checks::all(&*spec.job, sources, ledger.as_ref(), state)?,
    };
    let saved = ledger.map_or(0, |ledger| ledger.progress(Progress::default()).saved_tasks);
    // A folder that cannot be looked at fails the trial.
    let place = state.ancestors().find(|dir| fs::try_is_dir(dir).unwrap_or(true)).unwrap_or(state);
    let (commit_time, striping) = try_file_system(place)?;
    let free = rustix::fs::statvfs(place).map(|space| space.f_bavail * space.f_frsize)?;

    let shared_bytes = shared.iter().map(|file| file.stamp.bytes).sum();
    let (hosts, nodes_a_host) = (host_count(options)?, options.nodes.unwrap_or(1));
    let resources = Resources::of_this_machine();
    let (memory, threads) = resources.node_size(options, nodes_a_host, shared_bytes)?;
    let budget = Budget::new(memory, threads);
    let topology = Topology::new(&vec![nodes_a_host; hosts], &options.radix, budget.router)?;

    let nodes = topology.node_count() as u64;
    let groups = dependencies.shape.groups(Stage::FIRST).len();
    let (stages, proportions) = (plan.stages, estimated.unwrap_or(AS_LARGE_AS_THE_INPUT));
    let workload = Workload { input, shared: shared_bytes, tasks, groups, stages, proportions };
    let cluster = Cluster { starved: 0, nodes, threads, memory };
    let waves = workload.pairs().div_ceil(cluster.wave()).max(1) + u64::from(stages) - 1;
    let peers = (topology.max_peers() as u64 + u64::from(FAN_OUT) + 1).min(nodes - 1);
    let a_host = u64::from(nodes_a_host) * (memory + PROGRAM_BYTES) + shared_bytes;
    let [input, shared, wave, free, memory, a_host] =
        [input, shared_bytes, cluster.wave(), free, memory, a_host].map(format_size);
    let [pairs, output, kept] =
        [workload.pairs(), workload.output(), workload.kept(cluster)].map(format_size);
    let [reduce_every, save_every] = options
        .save_every
        .limits(dependencies.shape.has_named_groups())
        .map(humantime::format_duration);
    let shuffle = match (topology.rounds(), topology.plan_for(u64::MAX)) {
        (0, _) => "none, with one node".to_owned(),
        (rounds, radices) => format!("rounds: {rounds} ({radices}); peers a node: at most {peers}"),
    };
    let rows = [
        ("input", format!("{input}, and {shared} of shared files")),
        ("tasks", format!("{tasks}, of which {saved} are saved; groups: {groups}")),
        ("nodes", format!("{nodes}; hosts: {hosts}; threads a node: {threads}")),
        ("memory", format!("{memory} a node, and up to {a_host} a host")),
        ("shuffle", shuffle),
        (
            "phases",
            format!("about {waves}, of up to {wave} each, and at least one every {reduce_every}"),
        ),
        ("pairs", format!("about {pairs}")),
        ("storage", format!("about {output} of output, and {kept} of work; {free} is free")),
        ("traffic", workload.traffic(cluster).to_string()),
        ("spills", workload.advice(cluster).unwrap_or_else(|| "none".to_owned())),
        ("file system", format!("links and renames work; a durable file takes {commit_time:.0?}")),
        ("striping", striping),
        ("network", network(options)?),
    ];
    let table: String = rows.iter().map(|(name, value)| format!("{name:12} {value}\n")).collect();
    let sizes = match estimated {
        Some(_) => "The sizes are estimated from a little of the input.",
        None => "The sizes assume that the pairs and the output are as large as the input.",
    };
    let caveat = format!(
        "{sizes}\nPairs are also written if they wait over {save_every} for the rest of their group: \
         a longer --save-every avoids that."
    );
    Ok(writeln!(std::io::stdout(), "{table}\n{caveat}")?)
}

/// Makes the checks that a launch would, and gives the saved work.
fn saved_work(spec: &JobSpec, history: &History, planned: &mut Planned) -> Result<Option<Ledger>> {
    overwrite::check_output(spec, history.old_output)?;
    if history.finished.is_none() || spec.options.overwrite {
        logstep_output::access::check_can_be_kept(&spec.output, None)?;
    }
    let (discard, saved) = planning::examine(spec, history, planned, spec.options.overwrite)?;
    if let Some(Discard { account, .. }) = &discard {
        warn(&[format!("--overwrite would discard {account}")]);
    }
    planning::check_none_is_at_stake(spec, history, planned, discard.is_some())?;
    warn(&planning::deliveries::admit(spec, planned, saved.as_ref(), spec.options.overwrite)?);
    Ok(saved)
}

fn host_count(options: &ClusterOptions) -> Result<usize> {
    match &options.hosts {
        Some(list) => Ok(hostlist::expand(list)?.len()),
        None => Ok(logstep_launcher::allocated_hosts().unwrap_or(1)),
    }
}

fn network(options: &ClusterOptions) -> Result<String> {
    let all = Vec::from_iter(Interface::usable(None)?.iter().map(Interface::describe));
    Ok(match (&options.hosts, &options.interface) {
        (Some(_), _) => "that of the addresses in --hosts".to_owned(),
        (None, Some(name)) => name.clone(),
        _ if all.is_empty() => "this machine has none".to_owned(),
        _ => format!("the first of these that joins the hosts: {}", all.join(", ")),
    })
}

fn try_striping(folder: &Path) -> String {
    match fs::stripe(folder, folder) {
        Ok(Striping::NotOffered) => "none is set, since this is not Lustre".to_owned(),
        Ok(Striping::Kept) => "Lustre, striped already, which is kept".to_owned(),
        Ok(Striping::Progressive) => {
            "Lustre with one stripe, so logstep will stripe large files".to_owned()
        }
        Err(error) => planning::out_folder::cannot_stripe(&error),
    }
}

/// Tries the file calls that a commit depends on. It returns the time to make one file durable, and
/// what there is to say of striping.
fn try_file_system(place: &Path) -> Result<(Duration, String)> {
    let dir = place.join(format!(".logstep-dry-run-{:x}", fastrand::u64(..)));
    let (draft, record) = (dir.join("staging/draft"), dir.join("staging/record"));
    let attempt = || {
        fs::create_dir_all(dir.join("staging")).context("cannot make a folder")?;
        let started = Instant::now();
        let mut file = fs::File::create_new(&draft).context("cannot make a file")?;
        file.write_all(b"record").and_then(|()| file.sync_all()).context("cannot sync a file")?;
        fs::hard_link(&draft, &record).context("cannot make a hard link")?;
        sync_dir(&dir.join("staging")).context("cannot sync a folder")?;
        let took = started.elapsed();
        let refused =
            fs::hard_link(&draft, &record).is_err_and(|e| e.kind() == ErrorKind::AlreadyExists);
        ensure!(refused, "a hard link can replace a name, so two writers could both commit");
        std::os::unix::fs::symlink("record", dir.join("staging/name"))
            .context("cannot make a symbolic link")?;
        fs::rename(dir.join("staging"), dir.join("output")).context("cannot rename a folder")?;
        ensure!(fs::read(dir.join("output/name"))? == b"record", "a file reads back wrong");
        Ok((took, try_striping(&dir)))
    };
    let tried = attempt();
    let _ = fs::remove_dir_all(&dir);
    tried.with_context(|| {
        format!("{} will not do for the state folder: choose another --state", place.display())
    })
}
