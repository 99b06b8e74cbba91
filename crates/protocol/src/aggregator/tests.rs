use logstep_api::Stage;
use logstep_store::run::{KeyRange, Resolution};
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::message::{
    orders::{AssemblyOp, WriteId},
    report::{Answer, Claims},
};

/// Of rank 0, and a child for each further rank.
fn aggregator(nodes: u32) -> Aggregator {
    Aggregator::new(Rank(0), &(1..nodes).map(|rank| rank..rank + 1).collect::<Vec<_>>())
}

fn tick(
    aggregator: &mut Aggregator,
    claims: impl IntoIterator<Item = Claims>,
    assignment: Assignment,
) -> Vec<Assignment> {
    let mut reports = claims.into_iter().map(|claims| Report { claims, ..Report::default() });
    aggregator.combine(reports.next().unwrap(), reports);
    aggregator
        .split(Orders { assignment, commands: vec![] })
        .into_iter()
        .map(|orders| orders.assignment)
        .collect()
}

fn command(aggregator: &mut Aggregator, command: Command) -> Vec<Command> {
    let shares = aggregator.split(Orders { commands: vec![command], ..Orders::default() });
    shares.into_iter().flat_map(|orders| orders.commands).collect()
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
    let assignment = Assignment { now: (4..6).into(), ..Assignment::default() };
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
    let having = |groups: Range<u64>| Report {
        step: Answer { groups: groups.into(), ..Answer::using(RangeSet::default()) },
        ..Report::default()
    };
    aggregator.combine(having(0..9), [having(0..9)]);
    let survey = Step::Survey { stage, keys: keys.clone(), unsaved: <_>::default(), saved: vec![] };
    command(&mut aggregator, Command::Step(survey));
    aggregator.combine(having(0..2), [having(3..4)]);
    aggregator.combine(Report::default(), [having(4..7)]);
    let scope = Scope { stage, groups: (1..6).into(), keys };
    let sample = Step::Sample(scope, Resolution { stride: 1, max_bytes: 1 });
    let groups =
        command(&mut aggregator, Command::Step(sample)).into_iter().map(|share| match share {
            Command::Step(Step::Sample(scope, _)) => scope.groups,
            other => panic!("{other:?}"),
        });
    assert!(groups.eq([1..2, 3..6].map(RangeSet::from)));
}

#[test]
fn everyone_gets_a_step_but_only_the_assembly_of_its_own_ranks() {
    let op =
        |rank| (Rank(rank), AssemblyOp::Copy { name: String::new(), offset: 0, sources: vec![] });
    let step = Step::Assemble { write_id: WriteId(1), assembly: [1, 4, 5].map(op).into() };
    let shares = command(&mut Aggregator::new(Rank(0), &[1..5, 5..9]), Command::Step(step));
    let ranks = |share: &Command| match share {
        Command::Step(Step::Assemble { assembly, .. }) => assembly.iter().map(|c| c.0.0).collect(),
        other => panic!("{other:?}"),
    };
    assert_eq!(shares.iter().map(ranks).collect::<Vec<Vec<_>>>(), [vec![], vec![1, 4], vec![5]]);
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
