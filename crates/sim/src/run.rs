//! One seed's run: a user launches a job, and launches it again until there is an output.
//!
//! The user never restarts a machine to get a job unstuck. Once the faults have ended, whatever is
//! still running must finish by itself.
//!
//! In some seeds the user then edits the job, and does all that again with `--overwrite`.

use std::{mem, ops::Range, process::ExitCode, rc::Rc, time::Duration};

use anyhow::Context;
use logstep_api::Stage;
use logstep_engine::internals::CommitLog;
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::entry::Entry,
};

use crate::{
    blame, chance,
    check::{Checker, checker},
    cluster::{Cluster, STATE},
    cost::{self, Cost},
    excuses::{self, Excuse, Whom},
    executor,
    fake::{
        self, event, machines, network, processes,
        storage::{Caching, Server, server},
    },
    fault::{self, schedule, storm::Storm},
    job::{Spec, attempts, reference},
    leaving,
    site::{self, Term, site},
    trace::{self, note},
    verdict::{self, violation},
};

/// A job has hung if it has neither ended nor saved a phase for this long, with no new fault.
const PATIENCE: Duration = Duration::from_secs(300);

/// Nor may it go on saving phases for ever. The longest jobs take ten minutes.
const LIFETIME: Duration = Duration::from_secs(3600);

/// How long processes may outlive the last command.
const CLEAN_UP: Duration = Duration::from_secs(10);

/// The job is edited in one seed of so many.
const EDITED: u64 = 4;

/// From this seed up to the next limit, the job has three stages and names its groups, as a campaign does.
const FIRST_WITH_NAMED_GROUPS: u64 = 500_000_000_000;

/// In this seed and all later ones, a few hosts lack a mount from the start, and nothing else goes
/// wrong. Other faults could leave one of those alone with the job, and it has no way to know.
const FIRST_WITHOUT_MOUNTS: u64 = 1_000_000_000_000;

/// From this seed on, it is most of the hosts.
const FIRST_WITH_MOST_BLIND: u64 = 2 * FIRST_WITHOUT_MOUNTS;

/// In these seeds, a [killer](fault::killer) never lets some work end.
const KILLERS: Range<u64> = 300_000_000_000..400_000_000_000;

/// These seeds have a long job, and a [stream](fault::stream) of faults that lasts as long.
const STREAMS: Range<u64> = 400_000_000_000..410_000_000_000;

/// These have many hosts, and lose one every second.
const STORMS: [(Range<u64>, Storm); 7] = [
    (410_000_000_000..420_000_000_000, Storm::Kills),
    (420_000_000_000..430_000_000_000, Storm::Bystanders),
    (430_000_000_000..440_000_000_000, Storm::Silences),
    (440_000_000_000..450_000_000_000, Storm::LargeSamples),
    (450_000_000_000..460_000_000_000, Storm::SlowChain),
    (460_000_000_000..470_000_000_000, Storm::Leaders),
    (470_000_000_000..480_000_000_000, Storm::SlowChainsBystanders),
];

/// These seeds, of those with named groups, deliver each group.
const DELIVERIES: Range<u64> = 700_000_000_000..800_000_000_000;

/// These have so many groups that nodes reduce them as teams of one.
const TEAMS: Range<u64> = 200_000_000_000..210_000_000_000;

/// So have these, in which one host [pauses](fault::long_pause) for long, and is not given up.
const LONG_PAUSES: Range<u64> = 210_000_000_000..220_000_000_000;

/// In these, it pauses [in an errand](fault::straggler).
const STRAGGLERS: Range<u64> = 220_000_000_000..230_000_000_000;

/// And these, which lose one host or node after another [for a while](fault::squall).
const SQUALLS: Range<u64> = 240_000_000_000..250_000_000_000;

/// In these, each group needs a team of several nodes. Even seeds have a squall, and odd ones any faults.
const LARGE_TEAMS: Range<u64> = 260_000_000_000..270_000_000_000;

/// Runs a seed, and exits with its verdict.
pub fn seed(seed: u64, is_calm: bool) -> ! {
    let storm = STORMS.into_iter().find(|it| it.0.contains(&seed)).map(|it| it.1);
    let calm_cost = (storm.is_some() && !is_calm).then(|| Cost::of_calm_run(seed));
    chance::seed(seed);
    fake::install();
    verdict::watch_for_panics();
    let mut job = match storm {
        Some(storm) => storm.draw_job(),
        None if STREAMS.contains(&seed) => Spec::draw_long(),
        None if SQUALLS.contains(&seed) => Spec::draw_for_slow_teams(),
        None if LARGE_TEAMS.contains(&seed) => Spec::draw_for_large_teams(),
        None if TEAMS.contains(&seed) => Spec::draw_for_teams(),
        None if LONG_PAUSES.contains(&seed) => fault::long_pause::draw_job(),
        None if STRAGGLERS.contains(&seed) => fault::straggler::draw_job(),
        None => Spec::draw(),
    };
    if (FIRST_WITH_NAMED_GROUPS..FIRST_WITHOUT_MOUNTS).contains(&seed) {
        (job.names_groups, job.has_sources, job.stages) = (true, true, 3);
    }
    job.delivers |= DELIVERIES.contains(&seed);
    job.has_more_inputs = seed >= FIRST_WITHOUT_MOUNTS;
    note!(Events, "{job:?}");
    prepare(&job);
    calm_cost.into_iter().for_each(cost::bound_by);
    if is_calm {
        note!(Events, "there will be no faults")
    } else if let Some(storm) = storm {
        storm.begin()
    } else if seed >= FIRST_WITH_MOST_BLIND {
        fault::hide_inputs_from_most()
    } else if job.has_more_inputs {
        fault::leave_out_mounts()
    } else if STREAMS.contains(&seed) {
        fault::stream::begin()
    } else if LONG_PAUSES.contains(&seed) {
        fault::long_pause::begin()
    } else if STRAGGLERS.contains(&seed) {
        fault::straggler::begin()
    } else if SQUALLS.contains(&seed) || LARGE_TEAMS.contains(&seed) && seed.is_multiple_of(2) {
        fault::squall::begin()
    } else if KILLERS.contains(&seed) {
        fault::killer::begin()
    } else {
        schedule::draw()
    }
    event::observe(|event| {
        checker(|checker| checker.observe(event));
        blame::observe(event);
        leaving::observe(event);
        excuses::observe(event);
        schedule::observe(event);
        fault::killer::observe(event);
        fault::storm::observe(event);
        fault::straggler::observe(event);
    });
    see_through(&job);
    let is_edited = seed % EDITED == EDITED - 1 && (seed < TEAMS.end || job.delivers);
    let is_edited = is_edited && !STRAGGLERS.contains(&seed);
    if is_edited && !is_calm && checker(|it| it.is_committed() && !it.output_is_taken) {
        see_through(&edit(job));
    }
    verdict::pass()
}

fn see_through(job: &Spec) {
    while !checker(|checker| checker.is_committed()) && !was_refused(job) {
        launch();
    }
    schedule::call_off();
    finish(job);
    checker(|checker| checker.conclude());
}

/// Gives a finished job other inputs and settings, and draws new faults for it.
fn edit(old: Spec) -> Spec {
    note!(Events, "the job is edited");
    trace::count("jobs edited", 1);
    let mut job = old;
    (job.seed, job.is_edited) = (job.seed ^ 2, true);
    checker(|checker| checker.move_deliveries_away());
    server(|server| {
        reference::inputs(&job).into_iter().for_each(|(path, bytes)| server.put(&path, bytes));
        server.drop_caches();
    });
    checker(|checker| checker.begin_again(&job));
    excuses::forget_the_past();
    fault::forget_the_past();
    blame::forget_the_past();
    leaving::forget_the_past();
    site(|site| {
        site.clusters = vec![Cluster::draw(&job, 0, site.suspect_after)];
        (site.job, site.is_epidemic) = (job.clone(), false);
    });
    schedule::draw();
    schedule::draw_lasting_errors();
    job
}

fn prepare(job: &Spec) {
    let up_to = |most_ms| Duration::from_millis(if chance::one_in(2) { most_ms } else { 0 });
    let caching = Caching {
        absent: up_to(chance::among([1000, 3000])),
        present: up_to(1000),
        listings: up_to(500),
        // MooseFS was seen to take 0.65 s, and its clients keep a date for a second.
        dates: up_to(1650),
    };
    server(|server| {
        server.latency = Duration::from_micros(chance::among([200, 2000, 10_000]));
        server.caching = if chance::one_in(4) { Caching::default() } else { caching };
        note!(Events, "storage: {:?}, {:?}", server.latency, server.caching);
        reference::inputs(job).into_iter().for_each(|(path, bytes)| server.put(&path, bytes));
        server.put("/shared/readme".as_ref(), Vec::new());
        if job.delivers && chance::one_in(3) {
            server.mount(crate::deliveries::DESTINATION.as_ref());
        }
    });
    network::set_latency(Duration::from_micros(chance::among([1000, 5000, 20_000])));
    checker(|checker| *checker = Checker::new(job));
    site::open(job.clone());
}

/// Starts the command on every machine, and waits until all that can end have ended.
fn launch() {
    trace::count("launches", 1);
    let (machines, is_oversized) = site(|site| {
        site.last_fault = executor::now();
        (site.clusters[0].machines.clone(), site.job.oversized_task.is_some())
    });
    // A host that has slept through the last launch may still end with it, and pass that on.
    if site::all_processes().is_empty() {
        excuses::forget_the_past();
    }
    if is_oversized {
        Excuse::failure(&["too large"]).grant(Whom::Everyone, Term::UntilRelaunch);
    }
    let latest = if site(|site| site.job.has_more_inputs) { 500 } else { 3000 };
    let spread = Duration::from_millis(chance::among([1, 100, 100, latest]));
    // The guide says so, of hosts that do not start together.
    if spread > site(|site| site.suspect_after) || !fault::struck().is_empty() {
        fault::excuse_an_unconfirmed_discard();
    }
    for machine in machines {
        site::cure_after(Term::For(chance::up_to(spread)), move || site::start(machine));
    }
    let is_invalid = |machine| site(|site| site.invalids.contains(&machine));
    wait_until("the job has not ended", || {
        let is_gone = |machine| is_invalid(machine) || site::command_on(machine).is_none();
        !site(|site| site.awaits_a_cure()) && site::all_machines().all(is_gone)
    });
    site::cure_all(Term::UntilRelaunch);
    // To discard anything takes most of the hosts.
    if checker(|checker| checker.has_yet_to_discard()) {
        site::cure_all(Term::UntilCommitted);
        site(|site| site.invalids.clear());
    }
    // The next allocation may be another one.
    if site(|site| site.invalids.is_empty()) && chance::one_in(2) {
        site(|site| site.clusters = vec![Cluster::draw(&site.job, 0, site.suspect_after)]);
    }
}

/// A pair that no node has room for must be refused in so many words.
fn was_refused(job: &Spec) -> bool {
    let is_refusal = |complaint: &String| complaint.contains("too large");
    let refused =
        job.oversized_task.is_some() && checker(|it| it.complaints.iter().any(is_refusal));
    trace::count("oversized pairs refused", refused.into());
    refused
}

/// Mends what is still wrong, and holds the finished job to what the interface says of one.
fn finish(job: &Spec) {
    site::cure_all(Term::UntilCommitted);
    site(|site| site.invalids.clear());
    let has_commands = || site::all_machines().any(|machine| site::command_on(machine).is_some());
    wait_until("a command has not ended", || !has_commands() && !site(|it| it.awaits_a_cure()));
    if !executor::run_until(CLEAN_UP, || site::all_processes().is_empty()) {
        violation("a node has outlived every command");
    }
    if checker(|checker| checker.has_succeeded) && chance::one_in(2) {
        note!(Events, "the power is cut");
        fault::cut_power();
    }
    read_log();
    wait_until("the log has not been read", || !has_commands());
    if job.oversized_task.is_some() {
        return;
    }
    let (attempts_before, is_taken) = (attempts::all().len(), checker(|it| it.output_is_taken));
    note!(Events, "the finished job is run again");
    excuses::forget_the_past();
    if is_taken {
        fault::excuse_missing_output();
    }
    site(|site| site.last_fault = executor::now());
    site::start(0);
    wait_until("the finished job has not said so", || !has_commands());
    if attempts::all().len() > attempts_before {
        violation("a finished job has run tasks again");
    }
    if !is_taken {
        ask_for_status();
        wait_until("the status has not been told", || !has_commands());
    }
}

fn ask_for_status() {
    server(Server::drop_caches);
    let program = || match logstep_engine::status::read(STATE.as_ref()) {
        Ok(status) => {
            checker(|checker| checker.check_status(&status));
            ExitCode::SUCCESS
        }
        Err(error) => violation(format!("there is no status: {error:#}")),
    };
    processes::start(0, Rc::new(program));
}

fn read_log() {
    server(Server::drop_caches);
    let program = || {
        check_records().unwrap_or_else(|error| violation(format!("there is no log: {error:#}")));
        ExitCode::SUCCESS
    };
    machines::change(0, |health| health.is_off = false);
    let reader = processes::start(0, Rc::new(program));
    checker(|checker| checker.log_reader = Some(reader));
}

/// Judges each record that has saved work or given it up.
fn check_records() -> anyhow::Result<()> {
    let log = CommitLog::open(STATE.as_ref(), "checker");
    let records = log.count()?;
    for position in checker(|checker| mem::replace(&mut checker.records_judged, records))..records {
        let Record::Phase(SavedPhase { entries, .. }) = log.read(position)? else { continue };
        let before = log.ledger(position)?;
        let added = Vec::from_iter(entries.iter().filter_map(Entry::manifest));
        checker(|it| it.saved_work.check_files(position, before.as_ref(), &added));
        checker(|checker| added.iter().for_each(|it| checker.saved_work.check_save(it)));
        trace::count("records with several entries", (entries.len() > 1).into());
        for entry in &entries {
            if let Entry::Reduced(wave) = entry
                && wave.stage == Stage::FIRST
            {
                let by = if wave.measures.teams > 0 { "teams" } else { "all nodes" };
                trace::count(&format!("groups reduced by {by}"), wave.groups.len());
                let has_links = (1..wave.measures.nodes).contains(&wave.measures.teams);
                trace::count("records of teams of several", has_links.into());
            }
            let Entry::Discarded(loss) = entry else { continue };
            anyhow::ensure!(entries.len() == 1, "a discard shares its record");
            let after = log.ledger(position + 1)?.context("a phase has left no ledger")?;
            let before = log.ledger(position)?.unwrap_or_else(|| after.clone());
            checker(|checker| checker.saved_work.check_loss(loss, &before, &after));
        }
    }
    Ok(())
}

fn wait_until(complaint: &str, mut done: impl FnMut() -> bool) {
    // Asking is slow beside a turn, so it is not done after each.
    const EVERY: Duration = Duration::from_millis(50);
    while !done() {
        executor::run_until(EVERY, || false);
        let last_news =
            site(|site| site.last_fault).max(checker(|checker| checker.saved_work.latest().1));
        if executor::now() > LIFETIME.min(last_news + PATIENCE) && !replace_the_only_thread() {
            violation(format!(
                "hang: {complaint}, and has had no fault and no phase since {last_news:.0?}"
            ));
        }
    }
}

/// Nothing but `--task-timeout` can tell a hung task from a long one, so the engine only runs it again
/// on another thread. If the cluster has no other, the user has to step in.
fn replace_the_only_thread() -> bool {
    let Some(node) = site(|site| site.hung) else { return false };
    let machine = machines::of(node);
    let cluster = site(|it| it.clusters.iter().find(|it| it.machines.contains(&machine)).cloned());
    let nodes_on = |it| processes::on(it).into_iter().filter(|&pid| !processes::is_command(pid));
    let is_needed = cluster.is_some_and(|it| it.hangs_with_its_task())
        && checker(|checker| checker.epoch.nodes) == 1
        && nodes_on(machine).eq([node]);
    if excuses::needed("the only thread hung, and the user killed its node", is_needed) {
        site(|site| site.last_fault = executor::now());
        processes::kill(node);
    }
    is_needed
}
