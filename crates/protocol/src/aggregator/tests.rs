use logstep_api::Stage;
use logstep_store::run::{KeyRange, Resolution};
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::message::{
    answer::{Answer, Answers, Survey},
    errand::{Dealt, Errand, ErrandOrders},
    orders::{Command, Scope, Step},
    report::{Claims, Demand},
    team::{Company, TeamId, TeamOrder, TeamReport, TeamStep},
};

const SUSPECT_AFTER: Duration = Duration::from_secs(8);
const NOW: Duration = Duration::ZERO;

/// Of rank 0, and a child for each further rank.
fn aggregator(nodes: u32) -> Aggregator {
    let children: Vec<_> = (1..nodes).map(|rank| rank..rank + 1).collect();
    Aggregator::new(Rank(0), &children, SUSPECT_AFTER)
}

/// Adds up the reports of the first few branches.
fn combine(
    aggregator: &mut Aggregator,
    reports: impl IntoIterator<Item = Report>,
    now: Duration,
) -> Report {
    let mut reports = reports.into_iter();
    let own = reports.next().unwrap();
    reports.enumerate().for_each(|(child, report)| aggregator.handle_report(child, report));
    aggregator.combine(own, now)
}

fn answer(aggregator: &mut Aggregator, assignment: Assignment, now: Duration) -> Vec<Assignment> {
    let shares = aggregator.split(ToChild::Orders(Orders { assignment, ..Orders::default() }), now);
    let assignment = |share| match share {
        ToChild::Orders(orders) => orders.assignment,
        other => panic!("{other:?}"),
    };
    shares.into_iter().flatten().map(assignment).collect()
}

fn tick(
    aggregator: &mut Aggregator,
    claims: impl IntoIterator<Item = Claims>,
    assignment: Assignment,
) -> Vec<Assignment> {
    combine(aggregator, claims.into_iter().map(claiming), NOW);
    answer(aggregator, assignment, NOW)
}

fn command(aggregator: &mut Aggregator, command: Command) -> Vec<Command> {
    let commands = |share| match share {
        Some(ToChild::Commands(1, commands)) => commands,
        other => panic!("{other:?}"),
    };
    aggregator
        .split(ToChild::Commands(1, vec![command]), NOW)
        .into_iter()
        .flat_map(commands)
        .collect()
}

fn claiming(claims: Claims) -> Report {
    Report { claims, ..Report::default() }
}

fn finished(tasks: Range<u64>) -> Claims {
    Claims { finished: tasks.into(), ..Claims::default() }
}

fn asking(now: u64) -> Claims {
    Claims { demand: Demand { now, ahead: 0 }, ..Claims::default() }
}

#[test]
fn a_task_that_several_finished_is_accepted_from_the_first_alone() {
    let assignment = Assignment { accepted: (1..6).into(), ..Assignment::default() };
    let deals = tick(&mut aggregator(3), [0..3, 2..5, 0..6].map(finished), assignment);
    let accepted: Vec<_> = deals.into_iter().map(|assignment| assignment.accepted).collect();
    assert_eq!(accepted, [1..3, 3..5, 5..6].map(RangeSet::from));
}

#[test]
fn a_branch_hears_once_of_the_saved_tasks_that_it_finished_inherited_or_was_dealt() {
    let (mut aggregator, inherited) =
        (aggregator(3), Claims { inherited: (2..4).into(), ..asking(0) });
    let assignment =
        Assignment { accepted: (0..2).into(), now: (4..6).into(), ..Assignment::default() };
    tick(&mut aggregator, [finished(0..2), inherited, asking(2)], assignment);
    let mut settle = |saved: Range<u64>| {
        let shares =
            command(&mut aggregator, Command::Settle { saved: saved.into(), consumed: vec![] });
        let saved = |share| match share {
            Command::Settle { saved, .. } => saved,
            other => panic!("{other:?}"),
        };
        shares.into_iter().map(saved).collect::<Vec<_>>()
    };
    assert_eq!(settle(1..5), [1..2, 2..4, 4..5].map(RangeSet::from));
    assert_eq!(settle(0..100), [0..1, 0..0, 5..6].map(RangeSet::from));
}

#[test]
fn only_those_with_an_attempt_at_a_task_hear_that_it_is_decided() {
    let mut aggregator = aggregator(3);
    for asked in [[1, 0, 0], [0, 0, 1]] {
        tick(
            &mut aggregator,
            asked.map(asking),
            Assignment { now: 7.into(), ..Assignment::default() },
        );
    }
    let assignment = Assignment { decided: (0..100).into(), ..Assignment::default() };
    let deals = tick(&mut aggregator, [0; 3].map(asking), assignment);
    let decided: Vec<_> = deals.into_iter().map(|assignment| assignment.decided).collect();
    assert_eq!(decided, [7..8, 0..0, 7..8].map(RangeSet::from));
}

#[test]
fn a_branch_hears_of_the_groups_that_it_has_pairs_of_whenever_its_nodes_answered() {
    let (mut aggregator, stage, keys) = (aggregator(2), Stage::FIRST, KeyRange::ALL);
    let having = |groups: Range<u64>| {
        let survey = Answer::Surveyed(Survey { groups: groups.into(), ..Survey::default() });
        let answers = [((TeamId(1), 1), Answers::one(survey))].into();
        Report { teams: TeamReport { answers, broken: Vec::new() }, ..Report::default() }
    };
    let order = |serial, step| {
        let (ranks, step) = ((0..2).into(), Some(TeamStep { serial, step }));
        Command::Teams(vec![TeamOrder { team: TeamId(1), ranks, company: Company::Alone, step }])
    };
    combine(&mut aggregator, [having(0..9), having(0..9)], NOW);
    let survey = Step::Survey {
        parts_ahead: Vec::new(),
        stage,
        keys: keys.clone(),
        unsaved: <_>::default(),
        manifests: vec![],
        scans: vec![],
    };
    command(&mut aggregator, order(1, survey));
    combine(&mut aggregator, [having(0..2), having(3..4)], NOW);
    combine(&mut aggregator, [Report::default(), having(4..7)], NOW);
    let scope = Scope { stage, groups: (1..6).into(), keys, reduced: <_>::default() };
    let sample = Step::Sample(scope, Resolution { stride: 1, max_bytes: 1 });
    let groups = command(&mut aggregator, order(2, sample)).into_iter().map(|share| {
        let Command::Teams(mut orders) = share else { panic!("{share:?}") };
        match orders.remove(0).step {
            Some(TeamStep { step: Step::Sample(scope, _), .. }) => scope.groups,
            other => panic!("{other:?}"),
        }
    });
    assert!(groups.eq([1..2, 3..6].map(RangeSet::from)));
}

#[test]
fn everyone_hears_of_a_recall_but_only_of_the_errands_of_its_own_ranks() {
    let errand = |rank: u32| {
        let errand = Errand::Publish(Vec::new());
        (Rank(rank), Dealt { ticket: rank.into(), at: Duration::ZERO, errand })
    };
    let orders = ErrandOrders {
        dealt: [1, 4, 5].map(errand).into(),
        recalled: 9.into(),
        manifests: Vec::new(),
    };
    let mut aggregator = Aggregator::new(Rank(0), &[1..5, 5..9], SUSPECT_AFTER);
    let shares = command(&mut aggregator, Command::Errands(orders));
    let ranks = |share: &Command| match share {
        Command::Errands(it) if it.recalled.contains(9) => it.dealt.iter().map(|c| c.0.0).collect(),
        other => panic!("{other:?}"),
    };
    assert_eq!(shares.iter().map(ranks).collect::<Vec<Vec<_>>>(), [vec![], vec![1, 4], vec![5]]);
}

#[test]
fn a_late_child_is_waited_for_once_and_its_report_joins_a_later_sum() {
    let (mut aggregator, ms) = (aggregator(3), Duration::from_millis);
    let busy = Claims { outstanding: 4, ..Claims::default() };
    tick(&mut aggregator, [asking(0), asking(0), busy], Assignment::default());
    aggregator.handle_report(0, Report::default());
    assert_eq!(aggregator.poll_deadline(true), Some(LATE_REPORT));

    let sum = aggregator.combine(Report::default(), LATE_REPORT);
    assert!(sum.claims.outstanding == 4 && sum.silent.is_empty());
    assert_eq!(aggregator.poll_deadline(true), None);
    assert_eq!(answer(&mut aggregator, Assignment::default(), ms(60)).len(), 2);
    aggregator.handle_report(0, Report::default());
    assert_eq!(aggregator.poll_deadline(true), Some(ms(60)));

    aggregator.handle_report(1, claiming(finished(0..3)));
    assert_eq!(aggregator.combine(Report::default(), ms(70)).claims.finished, (0..3).into());
    let all = Assignment { accepted: (0..3).into(), ..Assignment::default() };
    assert_eq!(answer(&mut aggregator, all, ms(80))[2].accepted, (0..3).into());
}

#[test]
fn a_silent_child_is_named_and_keeps_its_share_of_the_reserve() {
    let mut aggregator = aggregator(3);
    let report = |seen| Report { seen, ..claiming(Claims { reserve: 10, ..Claims::default() }) };
    let reserve = Assignment { reserve: (0..30).into(), ..Assignment::default() };
    let mut tick = |reports: &[u64], now| {
        let sum = combine(&mut aggregator, reports.iter().copied().map(report), now);
        let shares = answer(&mut aggregator, reserve.clone(), now);
        assert_eq!(shares[1].reserve, (10..20).into());
        (sum.seen, sum.silent)
    };
    tick(&[1, 1, 1], NOW);
    assert_eq!(tick(&[2, 2], NOW), (1, RangeSet::default()));
    assert_eq!(tick(&[3, 3], SUSPECT_AFTER / 8), (3, 2.into()));
}

proptest! {
    #[test]
    fn every_task_goes_to_one_branch_and_none_gets_more_than_it_asked_for(
        asked in vec(prop_oneof![0..20u64, Just(u64::MAX)], 1..10),
        supply in prop_oneof![0..200u64, Just(u64::MAX)],
    ) {
        let supply = asked.iter().fold(0, |sum: u64, &now| sum.saturating_add(now)).min(supply);
        let assignment = Assignment { now: (0..supply).into(), ..Assignment::default() };
        let deals = tick(&mut aggregator(asked.len() as u32), asked.iter().copied().map(asking), assignment);
        let shares = || deals.iter().map(|assignment| &assignment.now);
        prop_assert_eq!(shares().collect::<RangeSet>(), (0..supply).into());
        prop_assert_eq!(shares().map(RangeSet::len).sum::<u64>(), supply);
        prop_assert!(supply == u64::MAX || shares().zip(asked).all(|(share, asked)| share.len() <= asked));
    }
}
