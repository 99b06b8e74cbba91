use logstep_collective::view::ViewId;
use logstep_store::run::KeyRange;

use super::*;
use crate::attempt_history::AttemptHistory;
use crate::members::MemberHost;
use crate::message::{
    health::{Attempt, Cause, Delays, Mode, Origin, Retry, Work},
    report::Claims,
};

const HOSTS: u64 = 4;

/// A leader of four hosts with a node each, whose reports a test writes by hand.
struct Bench {
    health: Health,
    scheduler: Scheduler,
    members: Members,
    now: Duration,
    serial: u64,
}

impl Bench {
    fn new() -> Self {
        Self::of(HOSTS)
    }

    fn of(hosts: u64) -> Self {
        Self::with_nodes(hosts, 1)
    }

    fn with_nodes(hosts: u64, nodes_each: u32) -> Self {
        let members = Members::for_test(9, (0..hosts).map(|id| (id, nodes_each)));
        let health = Health::new(Judge::default(), Orphans::default(), &members);
        let scheduler = Scheduler::new(RangeSet::default(), &members, Default::default());
        let mut bench = Self { health, scheduler, members, now: Duration::ZERO, serial: 0 };
        bench.tick(
            Claims { finished: (900..1000).into(), ..Claims::default() },
            HealthReport::default(),
        );
        bench
    }

    /// A tick takes long enough for any retry to be due.
    fn tick(&mut self, claims: Claims, report: HealthReport) -> Vec<(Rank, Retry)> {
        let mut retries = Vec::new();
        self.scheduler.handle_claims(claims, self.now);
        for report in [report, HealthReport::default()] {
            self.health.handle_report(report, &mut self.scheduler, &mut self.members, self.now);
            retries.extend(self.health.poll_orders().into_iter().flat_map(|it| it.retries));
            self.now += Duration::from_secs(2);
        }
        retries
    }

    fn failure(&mut self, host: u64, work: Work, cause: Cause) -> Failure {
        self.serial += 1;
        Failure {
            attempt: Attempt::unreported(self.serial, work, Milestone::default()),
            node: NodeId { host: HostId(host), serial: 0 },
            host_name: format!("n{host}"),
            view_id: ViewId(9),
            cause,
            message: "it broke".into(),
            origin: Origin::Unknown,
            has_worked: true,
            has_recovered: false,
            was_solitary: false,
            age: Duration::ZERO,
        }
    }

    fn fail(&mut self, host: u64, Retry { task, mode, .. }: Retry) -> Vec<(Rank, Retry)> {
        let mut failure = self.failure(host, Work::Map(task.into()), Cause::Error);
        failure.attempt.is_trial = mode == Mode::Trial;
        let claims = Claims { returned: task.into(), ..Claims::default() };
        self.tick(claims, HealthReport { failures: vec![failure], ..HealthReport::default() })
    }

    fn report(&mut self, failures: Vec<Failure>) -> Vec<(Rank, Retry)> {
        self.tick(Claims::default(), HealthReport { failures, ..HealthReport::default() })
    }

    /// An attempt at task 7 that its node has given up, and that has not returned.
    fn hang(&mut self, host: u64) -> Failure {
        Failure { origin: Origin::Idle, ..self.failure(host, Work::Map(7.into()), Cause::Stall) }
    }

    /// Fails three tasks on host 1, and gives the trials that follow once one of them succeeds.
    fn raise_suspicion(&mut self) -> Vec<(Rank, Retry)> {
        (0..3).for_each(|task| drop(self.fail(1, shared(task))));
        assert_eq!(self.health.standing.drained, 1.into());
        self.tick(Claims { finished: 2.into(), ..Claims::default() }, HealthReport::default())
    }

    /// Says whether a reducer on host 1 is given up after so many seconds of silence.
    fn gives_up(&mut self, seconds: u64) -> bool {
        self.gives_up_on(delay(1, Work::Reduce(KeyRange::ALL), seconds))
    }

    fn gives_up_on(&mut self, delays: Delays) -> bool {
        self.tick(Claims::default(), HealthReport { delays, ..HealthReport::default() });
        self.health.is_renewing()
    }

    /// Has hosts repeat a failure of this work for each epoch and host.
    fn replay(&mut self, work: Work, cause: Cause, places: &[(u32, u64)]) {
        let failure = |&(epoch, host)| Failure {
            view_id: ViewId(epoch),
            ..self.failure(host, work.clone(), cause)
        };
        let failures = places.iter().map(failure).collect();
        self.report(failures);
    }

    fn excluded(&mut self) -> usize {
        self.health.consult_judge(false, &self.members, self.now);
        self.health
            .poll_renewal(&self.scheduler, &self.members, self.now)
            .map_or(0, |renewal| renewal.without.len())
    }
}

/// Work on a host that has been silent for so many seconds.
fn running(host: u64, work: Work, seconds: u64) -> Running {
    let (node, silence) = (NodeId { host: HostId(host), serial: 0 }, Duration::from_secs(seconds));
    let usual_silence = Duration::ZERO;
    Running {
        work,
        node,
        host_name: String::new(),
        age: silence,
        silence,
        usual_silence,
        awaited_file: None,
    }
}

fn delay(host: u64, work: Work, seconds: u64) -> Delays {
    let most_silent = vec![running(host, work, seconds)];
    Delays { ranks: host.into(), most_silent, ..Delays::default() }
}

fn shared(task: u64) -> Retry {
    Retry { task, mode: Mode::Shared, hangs: 0 }
}

#[test]
fn a_retry_avoids_the_node_on_which_its_task_has_failed() {
    let mut bench = Bench::with_nodes(1, 2);
    for task in 0..2 {
        assert_eq!(bench.fail(0, shared(task)), [(Rank(1), shared(task))]);
    }
}

#[test]
fn a_task_is_bad_once_it_has_failed_on_four_hosts() {
    let (mut bench, mut hosts) = (Bench::new(), vec![0]);
    while let [(rank, _)] = bench.fail(*hosts.last().unwrap(), shared(7))[..] {
        hosts.push(rank.0.into());
    }
    hosts.sort_unstable();
    assert_eq!(hosts, [0, 1, 2, 3]);
    let message = bench.health.fatal(&bench.members, false).unwrap();
    assert_eq!(message, "task 7 failed: tried 4 times, on n0, n1, n2, n3: it broke");
    assert_eq!(bench.excluded(), 0);
}

#[test]
fn a_task_that_has_failed_within_moments_starts_afresh_once_if_the_job_goes_on_for_long() {
    let mut bench = Bench::new();
    for (other, retries) in [(8, 1), (9, 0)] {
        while !bench.fail(bench.serial % HOSTS, shared(7)).is_empty() {}
        assert_eq!(*bench.health.bad_tasks(), 7.into());
        bench.now += OUTAGE;
        let claims = Claims { finished: other.into(), ..Claims::default() };
        assert_eq!(bench.tick(claims, HealthReport::default()).len(), retries);
        assert_eq!(bench.health.bad_tasks().is_empty(), retries == 1);
    }
}

#[test]
fn the_rest_of_a_broken_sequence_is_recalled_until_the_task_at_the_break_succeeds() {
    let cases = [
        (Origin::Damage, 7..8, 8..20),
        (Origin::Unknown, 7..8, 0..0),
        (Origin::Unknown, 7..9, 9..20),
    ];
    for (origin, failed, stranded) in cases {
        let (mut bench, stranded) = (Bench::new(), RangeSet::from(stranded));
        let failure = |task: u64| {
            let mut failure = bench.failure(0, Work::Map(task.into()), Cause::Error);
            (failure.origin, failure.attempt.successors) = (origin, 19 - task);
            failure
        };
        let failures = failed.clone().map(failure).collect();
        bench.report(failures);
        assert_eq!(bench.health.standing.recalled, stranded);

        let claims = Claims { returned: stranded.clone(), ..Claims::default() };
        bench.tick(claims, HealthReport::default());
        assert!(bench.scheduler.pending().is_empty());
        bench
            .tick(Claims { finished: failed.into(), ..Claims::default() }, HealthReport::default());
        assert_eq!(*bench.scheduler.pending(), stranded);
    }
}

#[test]
fn silence_counts_only_from_when_storage_answers_again() {
    let mut bench = Bench::new();
    bench.health.host_status.is_storage_stalled = true;
    assert!(!bench.gives_up(100));
    bench.health.host_status.is_storage_stalled = false;
    let recovered = bench.now;
    while !bench.gives_up(100) {}
    assert!((20..30).contains(&(bench.now - recovered).as_secs()));
}

#[test]
fn stalls_of_storage_do_not_add_up_against_a_host_that_is_loading() {
    let Bench { mut health, members, .. } = Bench::new();
    let holdup = Holdup::default();
    for second in 0..60 {
        // Each stall is noticed only after some seconds.
        health.host_status.is_storage_stalled = second % 10 >= 5;
        let evidence = Evidence { loading: 3.into(), ..Evidence::default() };
        health.handle_evidence(&evidence, &holdup, &members, Duration::from_secs(second));
        assert!(!health.judge.wants_an_epoch(&members), "at {second} s");
    }
}

#[test]
fn work_that_is_given_up_names_each_cause_once() {
    let mut bench = Bench::new();
    for (epoch, message) in [(7, "a.pack: disk full"), (8, "b.pack: disk full"), (9, "a panic")] {
        let failure = bench.failure(1, Work::Save, Cause::Error);
        let failures = vec![Failure { view_id: ViewId(epoch), message: message.into(), ..failure }];
        bench.report(failures);
    }
    let message = bench.health.fatal(&bench.members, false).unwrap();
    assert_eq!(message, "a panic\nanother attempt, on n1: b.pack: disk full");
}

#[test]
fn a_host_that_alone_is_denied_its_saves_is_excluded_and_ends_no_other() {
    let mut bench = Bench::new();
    for epoch in (6..=9).map(ViewId) {
        let failure = bench.failure(1, Work::Save, Cause::Error);
        bench.report(vec![Failure { view_id: epoch, origin: Origin::Denied, ..failure }]);
        assert_eq!(bench.health.fatal(&bench.members, false), None);
    }
    assert_eq!(bench.excluded(), 1);
}

#[test]
fn errors_of_an_earlier_epoch_do_not_end_the_job_before_this_one_has_tried() {
    let mut bench = Bench::new();
    for (epoch, is_fatal) in [(8, false), (9, true)] {
        let fail = |host| Failure {
            view_id: ViewId(epoch),
            ..bench.failure(host, Work::Save, Cause::Error)
        };
        let failures = (0..HOSTS).map(fail).collect();
        bench.report(failures);
        assert_eq!(bench.health.fatal(&bench.members, false).is_some(), is_fatal);
    }
}

#[test]
fn a_task_is_never_bad_while_it_has_failed_only_on_sick_hosts() {
    for sick in 1..HOSTS {
        let mut bench = Bench::new();
        for attempt in 0..150 {
            bench.fail(attempt / 3 % sick, shared(attempt % 3));
            assert_eq!(bench.health.fatal(&bench.members, false), None, "{sick} sick hosts");
        }
    }
}

#[test]
fn a_host_is_excluded_only_once_it_fails_a_task_that_has_succeeded_elsewhere() {
    let mut bench = Bench::new();
    let trials = bench.raise_suspicion();
    assert_eq!(
        (&trials[..], bench.excluded()),
        (&[(Rank(1), Retry { task: 2, mode: Mode::Trial, hangs: 0 })][..], 0)
    );
    bench.fail(1, trials[0].1);
    assert_eq!(bench.excluded(), 1);
}

#[test]
fn a_host_that_passes_its_trial_takes_tasks_again() {
    let mut bench = Bench::new();
    bench.raise_suspicion();
    bench.tick(Claims::default(), HealthReport { recovered: 1.into(), ..HealthReport::default() });
    assert!(bench.health.standing.drained.is_empty() && bench.excluded() == 0);
}

#[test]
fn a_host_takes_tasks_again_if_those_that_it_failed_never_end_elsewhere() {
    let mut bench = Bench::new();
    (0..3).for_each(|task| drop(bench.fail(1, shared(task))));
    for (seconds, drained) in [(30, 1.into()), (30, RangeSet::default())] {
        bench.now += Duration::from_secs(seconds);
        bench.tick(Claims::default(), HealthReport::default());
        assert_eq!(bench.health.standing.drained, drained);
    }
    bench.fail(1, shared(3));
    assert_eq!(bench.health.standing.drained, 1.into());
}

#[test]
fn where_many_attempts_fail_by_chance_a_host_must_fail_many_more_trials() {
    let mut bench = Bench::new();
    let chance = |task: u64| Failure {
        has_recovered: true,
        ..bench.failure(2, Work::Map(task.into()), Cause::Error)
    };
    let failures = (900..1000).map(chance).collect();
    bench.report(failures);
    assert!(bench.raise_suspicion().len() >= 10);
}

#[test]
fn io_errors_take_many_trials_and_a_full_disk_or_a_single_task_none() {
    for (origin, tasks, trials) in [
        (Origin::Io, [0, 1, 2], 29),
        (Origin::FullDisk, [0, 1, 2], 0),
        (Origin::Unknown, [2; 3], 0),
    ] {
        let mut bench = Bench::new();
        let fail = |task: u64| Failure {
            origin,
            ..bench.failure(1, Work::Map(task.into()), Cause::Error)
        };
        let failures = tasks.map(fail).into();
        bench.report(failures);
        let retries =
            bench.tick(Claims { finished: 2.into(), ..Claims::default() }, HealthReport::default());
        assert_eq!(retries.iter().filter(|(_, it)| it.mode == Mode::Trial).count(), trials);
    }
}

#[test]
fn io_errors_that_have_passed_on_one_host_no_longer_count_against_another() {
    let mut bench = Bench::new();
    let fail = |(host, task): (u64, u64)| Failure {
        origin: Origin::Io,
        ..bench.failure(host, Work::Map(task.into()), Cause::Error)
    };
    let failures = [(1, 0), (1, 1), (1, 2), (2, 3)].map(fail).into();
    bench.report(failures);
    assert_eq!(bench.health.standing.drained, 1.into());
    bench.tick(Claims::default(), HealthReport { recovered: 2.into(), ..HealthReport::default() });
    assert!(bench.health.standing.drained.is_empty());
}

#[test]
fn but_they_do_once_they_keep_outlasting_those_of_others() {
    let mut bench = Bench::new();
    let is_drained = [0, 4, 8, 12].map(|first: u64| {
        let fail = |(host, task): (u64, u64)| Failure {
            origin: Origin::Io,
            ..bench.failure(host, Work::Map((first + task).into()), Cause::Error)
        };
        let failures = [(1, 0), (1, 1), (1, 2), (2, 3)].map(fail).into();
        let report = HealthReport { failures, recovered: 2.into(), ..HealthReport::default() };
        bench.tick(Claims::default(), report);
        bench.health.standing.drained == 1.into()
    });
    assert_eq!(is_drained, [false, false, false, true]);
}

#[test]
fn a_task_that_has_gone_bad_does_not_add_up_with_a_hosts_other_mishaps() {
    let mut bench = Bench::new();
    let crash = bench.failure(1, Work::Map(0.into()), Cause::Crash { alone: true });
    bench.tick(Claims::default(), HealthReport { failures: vec![crash], ..Default::default() });
    (0..2).for_each(|_| drop(bench.fail(1, shared(2))));
    bench.tick(Claims { finished: 2.into(), ..Claims::default() }, HealthReport::default());
    bench.fail(1, Retry { task: 2, mode: Mode::Trial, hangs: 0 });
    assert_eq!(bench.excluded(), 0);
}

#[test]
fn a_new_leader_too_allows_more_attempts_in_an_outage() {
    for (has_worked, is_fatal) in [(true, false), (false, true)] {
        let mut bench = Bench::new();
        let fail = |attempt: u64| Failure {
            has_worked,
            ..bench.failure(attempt % HOSTS, Work::Map((attempt / HOSTS).into()), Cause::Error)
        };
        let failures = (0..8 * HOSTS).map(fail).collect();
        bench.report(failures);
        assert_eq!(bench.health.fatal(&bench.members, false).is_some(), is_fatal);
    }
}

#[test]
fn a_reducer_that_is_given_up_names_each_cause_of_its_crashes() {
    let (mut bench, mut steps) = (Bench::new(), FailedSteps::default());
    for epoch in 0..5 {
        let crash = bench.failure(1, Work::Reduce(KeyRange::ALL), Cause::Crash { alone: true });
        let message = if epoch == 0 { "killed" } else { "crashed beside task 7" }.into();
        steps.handle_failure(&Failure { view_id: ViewId(epoch), message, ..crash }, Duration::ZERO);
    }
    let message = steps.fatal(Milestone::default(), &bench.members).unwrap();
    assert!(
        message.ends_with("killed\nanother attempt, on n1: crashed beside task 7"),
        "{message}"
    );
}

#[test]
fn a_crash_in_a_batch_blames_no_task_and_has_each_run_by_itself() {
    let mut bench = Bench::new();
    let failures = vec![bench.failure(1, Work::Map((10..50).into()), Cause::Crash { alone: true })];
    assert_eq!(bench.report(failures), []);
    assert_eq!(bench.health.standing.watched, (10..50).into());
}

#[test]
fn work_that_has_stalled_on_another_host_is_given_four_times_as_long() {
    let mut bench = Bench::new();
    assert!(!bench.gives_up(19) && bench.gives_up(21));

    let mut bench = Bench::new();
    let failures =
        vec![Failure { view_id: ViewId(8), ..bench.failure(2, Work::Store, Cause::Stall) }];
    bench.report(failures);
    assert!(!bench.gives_up(79) && bench.gives_up(81));
}

#[test]
fn a_host_on_which_work_stalls_twice_is_excluded() {
    let mut bench = Bench::new();
    let failures =
        vec![Failure { view_id: ViewId(8), ..bench.failure(1, Work::Save, Cause::Stall) }];
    bench.report(failures);
    assert!(bench.gives_up(21));
    assert_eq!(bench.excluded(), 1);
}

#[test]
fn and_as_soon_though_the_same_work_has_stalled_on_another_before() {
    let mut bench = Bench::new();
    bench.replay(Work::Plan, Cause::Stall, &[(7, 2), (8, 1)]);
    assert!(bench.gives_up_on(delay(1, Work::Plan, 21)));
    assert_eq!(bench.excluded(), 1);
}

#[test]
fn a_command_that_fails_on_every_thread_of_8000_hosts_still_fits_a_report() {
    let mut bench = Bench::new();
    let mut of_host = |host: u64| {
        let mut fail = |task: u64| Failure {
            message: "e".repeat(2048),
            ..bench.failure(host, Work::Map(task.into()), Cause::Error)
        };
        let failures = (32 * host..32 * (host + 1)).map(&mut fail).collect();
        HealthReport { failures, ..HealthReport::default() }
    };
    let add = |mut sum: HealthReport, more| {
        sum.add(more);
        sum
    };
    let of_branch = |branch: u64| (100 * branch..100 * (branch + 1)).map(&mut of_host).reduce(add);
    let sum = (0..80).filter_map(of_branch).reduce(add).unwrap();
    assert_eq!((sum.failures.len(), sum.failures[0].message.len()), (256_000, 2048));
    assert!(postcard::to_stdvec(&sum).unwrap().len() < 16 << 20);
}

#[test]
fn a_task_that_hangs_gets_longer_each_time_and_is_never_bad_for_that_alone() {
    let mut bench = Bench::new();
    for hangs in 1..=6 {
        let hang = bench.hang(u64::from(hangs) % HOSTS);
        bench.report(vec![hang]);
        bench.now += Duration::from_secs(60);
        let retries =
            bench.tick(Claims { returned: 7.into(), ..Claims::default() }, <_>::default());
        assert_eq!((retries[0].1.hangs, bench.health.fatal(&bench.members, false)), (hangs, None));
    }
}

/// Ten times the host of task 7 is lost, each time after so many `others`. They are on so many
/// `machines` in turn. Gives how many of these losses are held against the task.
fn losses_held_against_a_task(others: usize, machines: u8) -> usize {
    let (members, attempts) = (Bench::new().members, Default::default());
    let (mut orphans, mut now, mut found) = (Orphans::default(), Duration::ZERO, 0);
    orphans.handle_epoch([].into(), false, now);
    for loss in 0..10 {
        let (id, address) = (10 + u64::from(loss), ([10, 0, 1, loss % machines], 1).into());
        orphans.handle_retry(
            7,
            &MemberHost { id: HostId(id), address, mounts: Default::default(), ranks: 1..2 },
        );
        for host in std::iter::repeat_n(2, others).chain([id]) {
            now += Duration::from_secs(30);
            orphans.handle_epoch([HostId(host)].into(), false, now);
            found += orphans.review(&7.into(), &attempts, &members).len();
        }
    }
    found
}

#[test]
fn a_lost_host_counts_against_its_task_unless_the_others_are_lost_too() {
    assert_eq!([0, 3].map(|others| losses_held_against_a_task(others, 10)), [8, 0]);
}

#[test]
fn a_machine_that_keeps_being_lost_counts_against_a_task_only_once() {
    assert_eq!(losses_held_against_a_task(0, 2), 2);
}

#[test]
fn nor_does_it_count_again_under_another_leader() {
    let (members, mut orphans) = (Bench::new().members, Orphans::default());
    let host = &members.hosts()[1];
    orphans.machines.insert(HostId(100), host.address);
    orphans.handle_suspect(7, HostId(100));
    orphans.handle_retry(7, host);
    orphans.handle_epoch([host.id].into(), false, Duration::from_secs(1));
    assert!(orphans.review(&7.into(), &Default::default(), &members).is_empty());
}

#[test]
fn the_victims_of_one_task_do_not_excuse_another() {
    let (members, mut orphans, mut found) = (Bench::of(13).members, Orphans::default(), 0);
    // Each has taken down two hosts before it is suspected.
    orphans.handle_epoch((100..106).map(HostId).collect(), false, Duration::ZERO);
    orphans.review(&RangeSet::default(), &Default::default(), &members);
    (0..3).for_each(|task| orphans.handle_suspect(task, HostId(100)));
    for round in 0..4 {
        let victims = &members.hosts()[1 + 3 * round..][..3];
        (0..).zip(victims).for_each(|(task, host)| orphans.handle_retry(task, host));
        let now = Duration::from_secs(1 + round as u64);
        orphans.handle_epoch(victims.iter().map(|host| host.id).collect(), false, now);
        found += orphans.review(&(0..3).into(), &Default::default(), &members).len();
    }
    assert_eq!(found, 3 * 4);
}

#[test]
fn nor_do_the_losses_under_an_earlier_leader() {
    let (members, mut orphans) = (Bench::new().members, Orphans::default());
    for (lost, has_lost_leader) in [(100..110, false), (110..111, true)] {
        orphans.handle_epoch(lost.map(HostId).collect(), has_lost_leader, Duration::ZERO);
        orphans.review(&RangeSet::default(), &Default::default(), &members);
    }
    orphans.handle_suspect(7, HostId(100));
    orphans.handle_retry(7, &members.hosts()[1]);
    orphans.handle_epoch([HostId(1)].into(), false, Duration::from_secs(1));
    assert_eq!(orphans.review(&7.into(), &Default::default(), &members).len(), 1);
}

#[test]
fn a_task_that_an_outage_has_held_up_does_not_lengthen_the_wait_for_other_work() {
    let (members, second) = (Bench::new().members, Duration::from_secs(1));
    for (outage, stalls) in [(0, 0), (30, 1)] {
        let (mut steps, delays) = (FailedSteps::default(), delay(1, Work::Store, 21));
        (0..outage).for_each(|at| steps.handle_outage(at * second));
        let (task_time, now) = (Some(30 * second), 60 * second);
        let found = steps.find_stalls(&delays, Default::default(), task_time, &members, now);
        assert_eq!(found.len(), stalls);
    }
}

#[test]
fn a_node_whose_saves_are_always_slow_is_given_longer() {
    let gives_up = |seconds| {
        let mut delays = delay(1, Work::Save, seconds);
        delays.most_silent[0].usual_silence = Duration::from_secs(15);
        Bench::new().gives_up_on(delays)
    };
    assert_eq!([40, 50].map(gives_up), [false, true]);
}

#[test]
fn a_task_that_was_finished_or_never_dealt_is_no_suspect() {
    let (members, mut orphans) = (Bench::new().members, Orphans::default());
    for _ in 0..2 {
        orphans.handle_epoch_end(150.into());
        orphans.handle_epoch([HostId(1)].into(), false, Duration::ZERO);
        orphans.review(&(0..200).into(), &Default::default(), &members);
    }
    assert_eq!(*orphans.suspects(), 150.into());
}

#[test]
fn a_reducer_is_given_up_after_five_crashes_among_those_of_8000_hosts() {
    let (mut bench, mut steps) = (Bench::new(), FailedSteps::default());
    let key = |number: u32| number.to_be_bytes().to_vec();
    let mut crash = |epoch, keys: std::ops::Range<u32>| {
        let work = Work::Reduce(KeyRange { from: key(keys.start), to: Some(key(keys.end)) });
        Failure { view_id: ViewId(epoch), ..bench.failure(1, work, Cause::Crash { alone: true }) }
    };
    for number in 0..100_000 {
        steps.handle_failure(&crash(number % 5, number..number + 1), Duration::ZERO);
    }
    (0..3).for_each(|epoch| steps.handle_failure(&crash(epoch, 200_000..200_010), Duration::ZERO));
    steps.handle_failure(&crash(3, 200_005..200_020), Duration::ZERO);
    let (last, members) = (crash(4, 200_009..200_011), Bench::new().members);
    assert_eq!(steps.fatal(Milestone::default(), &members), None);
    steps.handle_failure(&last, Duration::ZERO);
    assert!(steps.fatal(Milestone::default(), &members).unwrap().contains("tried 5 times"));
}

#[test]
fn a_reducers_crashes_count_against_its_host_only_once_all_its_keys_are_reduced() {
    for (next_key, excluded) in [("a", 0), ("m", 0), ("n", 1)] {
        let mut bench = Bench::new();
        bench.health.steps.next_keys = vec![next_key.into()];
        let work = Work::Reduce(KeyRange { from: "k".into(), to: Some("n".into()) });
        let crash = |epoch| {
            let mut crash = bench.failure(1, work.clone(), Cause::Crash { alone: true });
            (crash.view_id, crash.attempt.milestone.waves) = (ViewId(epoch), 1);
            crash
        };
        let failures = [7, 8].map(crash).into();
        bench.report(failures);
        assert_eq!(bench.excluded(), excluded, "from {next_key} on");
    }
}

#[test]
fn a_failed_reducer_does_not_count_against_a_host_that_has_rejoined_since() {
    for (serial, excluded) in [(0, 1), (5, 0)] {
        let mut bench = Bench::new();
        let mut failure = bench.failure(1, Work::Reduce(KeyRange::ALL), Cause::Error);
        (failure.view_id, failure.node.serial) = (ViewId(8), serial);
        failure.attempt.milestone.waves = 1;
        let failures = vec![failure];
        bench.report(failures);
        assert_eq!(bench.excluded(), excluded);
    }
}

#[test]
fn nor_against_one_that_has_made_it_good_alone() {
    for (was_alone, excluded) in [(false, 1), (true, 0)] {
        let (mut bench, mut history) = (Bench::new(), AttemptHistory::default());
        let mut failure = bench.failure(1, Work::Reduce(KeyRange::ALL), Cause::Error);
        (failure.view_id, failure.attempt.milestone.waves) = (ViewId(7), 1);
        history.handle_failure(failure, Duration::ZERO);
        if was_alone {
            history.handle_solitude();
        }
        let failures = history.replay(Duration::ZERO);
        bench.report(failures);
        assert_eq!(bench.excluded(), excluded);
    }
}

#[test]
fn a_shuffle_that_a_sender_holds_up_counts_against_its_host_however_long_tasks_are() {
    let mut bench = Bench::new();
    bench
        .tick(Claims { timed: (1, Duration::from_secs(600)), ..Claims::default() }, <_>::default());
    bench.replay(Work::Send, Cause::Stall, &[(8, 1)]);
    let shuffle = Some(running(2, Work::Shuffle, 21));
    assert!(bench.gives_up_on(Delays { shuffle, ..delay(1, Work::Send, 21) }));
    assert_eq!(bench.excluded(), 1);
}

#[test]
fn a_commit_that_stalls_again_gets_four_times_as_long_and_costs_a_leader_only_at_its_second_stall()
{
    for (earlier, patience, excluded) in [
        (&[][..], 20, 0),
        (&[(8, 0)], 80, 1),
        (&[(7, 3), (8, 3)], 80, 0),
        (&[(6, 3), (7, 3), (8, 0)], 320, 1),
        (&[(6, 0), (7, 0), (8, 0)], 1280, 1),
    ] {
        let mut bench = Bench::new();
        bench.replay(Work::Commit, Cause::Stall, earlier);
        assert!(!bench.gives_up_on(delay(0, Work::Commit, patience - 1)));
        assert!(bench.gives_up_on(delay(0, Work::Commit, patience + 1)));
        let Some(Command::Remember(copies)) = bench.health.poll_copies(&bench.members) else {
            panic!("no other host hears of the stall");
        };
        assert_eq!(Vec::from_iter(copies.iter().map(|(rank, _)| rank.0)), [1, 2]);
        assert_eq!(bench.excluded(), excluded);
    }
}

#[test]
fn a_second_leader_whose_commit_keeps_stalling_is_excluded_too() {
    let mut bench = Bench::new();
    bench.replay(Work::Commit, Cause::Stall, &[(5, 3), (6, 3), (7, 0), (8, 0)]);
    assert!(bench.excluded() == 1, "it is waited for");
}

#[test]
fn a_task_that_keeps_crashing_the_leader_during_one_commit_does_not_get_it_excluded() {
    let (mut bench, places) = (Bench::new(), [(6, 0), (7, 0), (8, 0)]);
    for work in [Work::Map(7.into()), Work::Commit] {
        bench.replay(work, Cause::Crash { alone: false }, &places);
    }
    assert!(bench.excluded() == 0, "a sound leader is excluded");
}

#[test]
fn a_file_is_given_up_once_two_hosts_have_waited_for_it_three_times_unless_many_hang() {
    let is_given_up = |hosts: &[u64], files: usize| {
        let (mut bench, mut stalls) = (Bench::new(), Vec::new());
        for ((epoch, &host), file) in (1..).zip(hosts).flat_map(|it| repeat(it).zip(0..files)) {
            let mut stall = bench.failure(host, Work::Assemble, Cause::Stall);
            (stall.view_id, stall.attempt.input) = (ViewId(epoch), Some(format!("{file}.part")));
            stalls.push(stall);
        }
        bench.report(stalls);
        !bench.health.hung_files(&bench.members).is_empty()
    };
    assert!(is_given_up(&[1, 2, 1], 1));
    assert!(!is_given_up(&[1, 2], 1) && !is_given_up(&[1, 1, 1], 1) && !is_given_up(&[1, 2, 3], 8));
    // A host that has left the job is no witness.
    assert!(!is_given_up(&[HOSTS, 2, HOSTS], 1) && is_given_up(&[HOSTS, 2, HOSTS, 1], 1));
}

#[test]
fn stalls_of_different_commits_do_not_add_up() {
    let mut bench = Bench::new();
    bench.replay(Work::Commit, Cause::Stall, &[(8, 0)]);
    bench.health.orders.standing.milestone.saves += 1;
    assert!(bench.gives_up_on(delay(0, Work::Commit, 21)));
    assert_eq!(bench.excluded(), 0);
}

#[test]
fn a_reading_of_the_log_that_stalls_is_given_up() {
    let Bench { mut health, members, now, .. } = Bench::new();
    let mut gives_up = |seconds| {
        let report = HealthReport { delays: delay(0, Work::Commit, seconds), ..<_>::default() };
        health.handle_early_report(report, &members, now).is_some()
    };
    assert!(!gives_up(19) && gives_up(21));
}

#[test]
fn a_stall_of_most_hosts_counts_against_none_of_the_few_that_a_report_names() {
    let mut bench = Bench::new();
    bench.replay(Work::Save, Cause::Stall, &[(8, 1)]);
    assert!(bench.gives_up_on(Delays { ranks: (0..HOSTS).into(), ..delay(1, Work::Save, 401) }));
    assert_eq!(bench.excluded(), 0);
}

#[test]
fn a_task_is_not_given_up_for_errors_of_earlier_epochs_alone() {
    let mut bench = Bench::new();
    bench.replay(Work::Map(7.into()), Cause::Error, &[(8, 0), (8, 1), (8, 2), (8, 3)]);
    assert_eq!(bench.health.fatal(&bench.members, false), None);
    bench.fail(1, shared(7));
    assert!(bench.health.fatal(&bench.members, false).is_some());
}

/// Whether a task that fails on two hosts of three is named, once it has hung so often on the last.
fn is_named_beside_a_hung_host(has_worked: bool, hangs: u32) -> bool {
    let mut bench = Bench::of(3);
    let fail = |attempt: u64| Failure {
        has_worked,
        ..bench.failure(attempt % 2, Work::Map(7.into()), Cause::Error)
    };
    let failures = (0..6).map(fail).collect();
    bench.report(failures);
    let failures = (0..hangs).map(|_| bench.hang(2)).collect();
    bench.report(failures);
    bench.health.fatal(&bench.members, false).is_some()
}

#[test]
fn a_task_that_fails_on_two_hosts_of_three_and_hangs_on_the_last_is_named() {
    assert_eq!([0, 1].map(|hangs| is_named_beside_a_hung_host(true, hangs)), [false, true]);
}

#[test]
fn so_it_is_if_those_two_have_finished_no_task() {
    assert!(is_named_beside_a_hung_host(false, 5), "the job still waits");
}

#[test]
fn a_task_that_has_failed_on_every_host_goes_back_to_where_it_only_seemed_to_hang() {
    for able in 0..3 {
        let mut bench = Bench::of(3);
        let failure = |host| Failure {
            origin: if host == able { Origin::Idle } else { Origin::Unknown },
            ..bench.failure(host, Work::Map(7.into()), Cause::Error)
        };
        let report = HealthReport { failures: (0..3).map(failure).collect(), ..<_>::default() };
        let retries = bench.tick(Claims { returned: 7.into(), ..Claims::default() }, report);
        assert_eq!(Vec::from_iter(retries.iter().map(|(rank, _)| rank.0)), [able as u32]);
    }
}

#[test]
fn a_reducers_stall_does_not_lengthen_the_wait_for_planning_or_a_shuffle() {
    for (work, is_given_up) in [(Work::Plan, true), (Work::Send, true), (Work::Store, false)] {
        let mut bench = Bench::new();
        bench.replay(Work::Reduce(KeyRange::ALL), Cause::Stall, &[(8, 2)]);
        assert_eq!(bench.gives_up_on(delay(1, work, 21)), is_given_up);
    }
}

#[test]
fn a_stall_does_not_lengthen_the_wait_for_an_unrelated_one() {
    let reducer = |key: &[u8]| Work::Reduce(KeyRange::only(key));
    for (key, is_unrelated) in [(b"a", false), (b"b", true)] {
        let mut bench = Bench::new();
        bench.replay(reducer(b"a"), Cause::Stall, &[(8, 2)]);
        assert_eq!(bench.gives_up_on(delay(1, reducer(key), 21)), is_unrelated);
    }
}

#[test]
fn an_outage_under_a_step_costs_only_a_few_epochs() {
    let (mut failed_at, mut clock) = (Vec::new(), Duration::ZERO);
    while clock < OUTAGE {
        failed_at.push(clock);
        let mut bench = Bench::of(1);
        bench.members = Members::for_test(failed_at.len() as u32, [(0, 1)]);
        let failure = |(epoch, &at): (u32, &Duration)| Failure {
            view_id: ViewId(epoch),
            origin: Origin::Io,
            age: clock - at,
            ..bench.failure(0, Work::Store, Cause::Error)
        };
        let (failures, began) = ((1..).zip(&failed_at).map(failure).collect(), bench.now);
        bench.report(failures);
        let Bench { health, scheduler, members, .. } = &mut bench;
        let mut pauses = (0..60).map(Duration::from_secs);
        let is_due =
            |&pause: &Duration| health.poll_renewal(scheduler, members, began + pause).is_some();
        clock += pauses.find(is_due).unwrap();
    }
    assert!(failed_at.len() <= 8, "{failed_at:?}");
}

#[test]
fn a_commit_that_hangs_however_long_it_is_given_ends_the_launch() {
    let is_hopeless = |work: Work, earlier: &[(u32, u64)]| {
        let mut bench = Bench::of(1);
        bench.replay(work.clone(), Cause::Stall, earlier);
        assert!(bench.gives_up_on(delay(0, work, 1300)));
        let renewal = bench.health.poll_renewal(&bench.scheduler, &bench.members, bench.now);
        renewal.unwrap().hopeless.is_some()
    };
    let thrice = [(6, 0), (7, 0), (8, 0)];
    assert!(is_hopeless(Work::Commit, &thrice) && is_hopeless(Work::Save, &thrice));
    assert!(!is_hopeless(Work::Commit, &thrice[1..]));
    assert!(!is_hopeless(Work::Reduce(KeyRange::ALL), &thrice));
}

#[test]
fn a_slow_commit_does_not_count_as_stalled_beside_a_reducer_that_has() {
    let mut bench = Bench::of(16);
    bench.replay(Work::Commit, Cause::Stall, &[(8, 0)]);
    let mut delays = delay(1, Work::Reduce(KeyRange::ALL), 21);
    delays.most_silent.push(running(0, Work::Commit, 19));
    assert!(bench.gives_up_on(delays));
    assert_eq!(bench.excluded(), 0);
}

#[test]
fn a_task_is_not_blamed_for_the_loss_of_hosts_that_have_come_back() {
    for (gone, is_blamed) in [(10..14, true), (1..5, false)] {
        let (mut bench, crash) = (Bench::new(), Cause::Crash { alone: true });
        let loss = |host| Failure {
            origin: Origin::LostHost,
            ..bench.failure(host, Work::Map(7.into()), crash)
        };
        let losses = gone.map(loss).collect();
        bench.report(losses);
        assert_eq!(bench.health.bad_tasks().contains(7), is_blamed);
    }
}

/// The kill at which a lone host's job fails, if some work is killed every so many `seconds`, and a phase is saved
/// after every so many `kills`.
fn fatal_kill(work: &Work, cause: Cause, seconds: u64, kills: u64) -> Option<u64> {
    let mut bench = Bench::of(1);
    (1..400).find(|&kill| {
        let mut failure = bench.failure(0, work.clone(), cause);
        let milestone = Milestone { waves: kill / kills, ..Milestone::default() };
        (failure.attempt.milestone, bench.health.orders.standing.milestone) =
            (milestone, milestone);
        bench.members = Members::for_test(kill as u32, [(0, 1)]);
        bench.now = Duration::from_secs(kill * seconds);
        bench.report(vec![Failure {
            origin: Origin::Killed,
            view_id: ViewId(kill as u32),
            ..failure
        }]);
        let Bench { health, members, .. } = &bench;
        health.fatal(members, false).or(health.fatal_commit(members)).is_some()
    })
}

#[test]
fn work_that_is_always_killed_is_named_only_once_nothing_has_been_saved_for_half_an_hour() {
    let (task, reducer) = (Work::Map(7.into()), Work::Reduce(KeyRange::ALL));
    let crash = Cause::Crash { alone: true };
    for (work, cause, attempts) in [
        (&task, crash, 5),
        (&reducer, crash, 5),
        (&Work::Commit, crash, 5),
        (&task, Cause::Error, 4),
        (&reducer, Cause::Error, 2),
    ] {
        assert_eq!(fatal_kill(work, cause, 10, u64::MAX), Some(181 + attempts), "{work}");
        assert_eq!(fatal_kill(work, cause, 100, 15), None, "{work}");
    }
}

#[test]
fn a_task_that_crashes_does_not_go_back_to_where_it_has_hung() {
    let (mut bench, task) = (Bench::of(3), || Work::Map(7.into()));
    let hang = bench.hang(2);
    let crashes = [0, 1].map(|host| bench.failure(host, task(), Cause::Crash { alone: true }));
    let failures = crashes.into_iter().chain([hang]).collect();
    let claims = Claims { returned: 7.into(), ..Claims::default() };
    let retries = bench.tick(claims, HealthReport { failures, ..HealthReport::default() });
    assert!(retries[0].0 != Rank(2), "it goes back");
}

#[test]
fn nor_does_one_whose_node_was_killed_before_its_host_had_finished_any_task() {
    let (mut bench, task) = (Bench::of(2), || Work::Map(7.into()));
    let hang = bench.hang(1);
    let kill =
        Failure { has_worked: false, ..bench.failure(0, task(), Cause::Crash { alone: true }) };
    let report = HealthReport { failures: vec![kill, hang], ..HealthReport::default() };
    let retries = bench.tick(Claims { returned: 7.into(), ..Claims::default() }, report);
    assert_eq!(retries[0].0, Rank(0));
}

#[test]
fn a_hung_task_is_tried_on_another_host_at_once_though_its_second_attempts_are_held_back() {
    let mut bench = Bench::with_nodes(3, 2);
    bench.scheduler.second_attempts.hold_back(&7.into());
    let report = HealthReport { failures: vec![bench.hang(1)], ..HealthReport::default() };
    let retries = bench.tick(Claims { returned: 7.into(), ..Claims::default() }, report);
    assert!(matches!(retries[..], [(Rank(0 | 1 | 4 | 5), Retry { task: 7, .. })]));
}

#[test]
fn wrong_mounts_on_every_member_do_not_fail_the_job_unless_there_is_only_one() {
    for (hosts, origin, fails) in
        [(2, Origin::WrongMount, false), (2, Origin::Unknown, true), (1, Origin::WrongMount, true)]
    {
        let mut bench = Bench::of(hosts);
        let failure = |host| Failure { origin, ..bench.failure(host, Work::Save, Cause::Error) };
        let report = HealthReport { failures: (0..hosts).map(failure).collect(), ..<_>::default() };
        bench.tick(Claims::default(), report);
        assert_eq!(bench.health.fatal(&bench.members, false).is_some(), fails);
    }
}

#[test]
fn a_failed_save_is_not_made_again_while_its_host_checks_its_mount_unless_that_hangs() {
    for (is_checking_mount, seconds, is_due) in
        [(true, 0, false), (false, 0, true), (true, 30, true)]
    {
        let mut bench = Bench::new();
        bench.replay(Work::Save, Cause::Error, &[(9, 1)]);
        bench.now += Duration::from_secs(seconds);
        let Bench { mut health, mut scheduler, mut members, now, .. } = bench;
        let delays = Delays { is_checking_mount, ..Delays::default() };
        let report = HealthReport { delays, ..HealthReport::default() };
        health.handle_report(report, &mut scheduler, &mut members, now);
        assert_eq!(health.poll_renewal(&scheduler, &members, now).is_some(), is_due);
    }
}

#[test]
fn a_new_leader_tries_no_task_again_until_it_has_heard_how_often_that_has_failed() {
    for (silent, seconds, retries) in [(1..4, 1, 0), (0..0, 1, 1), (1..4, 6, 1)] {
        let mut bench = Bench::new();
        let holdup = Holdup { silent: silent.into(), ..Holdup::default() };
        let now = Duration::from_secs(seconds);
        bench.health.handle_evidence(&Evidence::default(), &holdup, &bench.members, now);
        assert_eq!(bench.fail(0, shared(7)).len(), retries);
    }
}

#[test]
fn a_host_whose_saves_keep_failing_is_excluded_unless_others_meet_errors_too() {
    // Whether the job fails, and how many hosts are excluded.
    let outcome = |origin, epochs: Range<u32>, erring: RangeSet| {
        let mut bench = Bench::new();
        let failure = |epoch| Failure {
            view_id: ViewId(epoch),
            origin,
            age: (9 - epoch) * OUTAGE / 2,
            ..bench.failure(2, Work::Save, Cause::Error)
        };
        let failures = epochs.map(failure).collect();
        let delays = Delays { erring, ..Delays::default() };
        bench.report(failures);
        let Bench { health, scheduler, members, now, .. } = &mut bench;
        health.handle_report(HealthReport { delays, ..<_>::default() }, scheduler, members, *now);
        (bench.health.fatal(&bench.members, false).is_some(), bench.excluded())
    };
    assert_eq!(outcome(Origin::Io, 7..10, 2.into()), (false, 0));
    assert_eq!(outcome(Origin::Io, 6..10, 2.into()), (false, 1));
    assert_eq!(outcome(Origin::Io, 6..10, 0.into()), (false, 0));
    assert_eq!(outcome(Origin::Io, 4..10, 0.into()), (true, 0));
    assert_eq!(outcome(Origin::FullDisk, 6..10, 2.into()), (true, 0));
}

#[test]
fn a_lone_member_saves_again_after_an_error_that_may_have_passed() {
    let mut bench = Bench::of(1);
    bench.replay(Work::Save, Cause::Error, &[(9, 0)]);
    assert!(bench.health.fatal(&bench.members, false).is_none(), "one error has failed the job");
    bench.replay(Work::Save, Cause::Error, &[(8, 0)]);
    assert!(bench.health.fatal(&bench.members, false).is_some());
}

#[test]
fn a_save_that_fails_on_every_host_is_tried_again_if_the_file_server_may_have_restarted() {
    let is_fatal = |origin, epochs: Range<u32>, seconds_each| {
        let mut bench = Bench::of(2);
        let failure = |(epoch, host)| Failure {
            view_id: ViewId(epoch),
            origin,
            age: Duration::from_secs(seconds_each) * (9 - epoch),
            ..bench.failure(host, Work::Save, Cause::Error)
        };
        let failures = epochs.flat_map(|epoch| [(epoch, 0), (epoch, 1)]).map(failure).collect();
        bench.report(failures);
        bench.health.fatal(&bench.members, false).is_some()
    };
    for origin in [Origin::Io, Origin::FullDisk] {
        assert!(!is_fatal(origin, 1..10, 1));
        assert!(!is_fatal(origin, 7..10, 600));
        assert!(is_fatal(origin, 7..10, 20));
        assert!(is_fatal(origin, 1..10, 600));
    }
}
