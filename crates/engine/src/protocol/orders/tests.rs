use proptest::{collection::vec, prelude::*};

use super::*;

fn claimant(rank: u32, finished: Range<u64>, now: u64) -> Claimant {
    Claimant { ranks: rank..rank + 1, finished: finished.into(), demand: Demand { now, ahead: 0 } }
}

#[test]
fn a_task_that_several_finished_is_accepted_from_the_first_alone() {
    let deal = Deal { accepted: (1..6).into(), ..Deal::default() };
    let claimants = [claimant(0, 0..3, 0), claimant(1, 2..5, 0), claimant(2, 0..6, 0)];
    let shares = Orders { deal, commands: vec![] }.split(&claimants);
    let accepted: Vec<_> = shares.into_iter().map(|orders| orders.deal.accepted).collect();
    assert_eq!(accepted, [1..3, 3..5, 5..6].map(RangeSet::from));
}

#[test]
fn everyone_gets_a_step_but_only_the_chores_of_its_own_ranks() {
    let chore =
        |rank| (Rank(rank), Chore::Copy { name: String::new(), offset: 0, sources: vec![] });
    let step = Step::Assemble { phase: Phase(1), chores: [1, 4, 5].map(chore).into() };
    let claimants = [0..1, 1..5, 5..9].map(|ranks| Claimant { ranks, ..claimant(0, 0..0, 0) });
    let shares = Orders { commands: vec![Command::Step(step)], ..<_>::default() }.split(&claimants);
    let ranks = |orders: &Orders| match &orders.commands[..] {
        [Command::Step(Step::Assemble { chores, .. })] => chores.iter().map(|c| c.0.0).collect(),
        other => panic!("{other:?}"),
    };
    assert_eq!(shares.iter().map(ranks).collect::<Vec<Vec<_>>>(), [vec![], vec![1, 4], vec![5]]);
}

proptest! {
    #[test]
    fn every_task_goes_to_one_claimant_and_none_gets_more_than_it_asked_for(
        asked in vec(prop_oneof![0..20u64, Just(u64::MAX)], 1..10),
        supply in prop_oneof![0..200u64, Just(u64::MAX)],
    ) {
        let supply = asked.iter().fold(0, |sum: u64, &now| sum.saturating_add(now)).min(supply);
        let claimants: Vec<_> = asked.iter().map(|&now| claimant(0, 0..0, now)).collect();
        let deal = Deal { now: (0..supply).into(), ..Deal::default() };
        let shares = Orders { deal, commands: vec![] }.split(&claimants);
        let shares = || shares.iter().map(|orders| &orders.deal.now);
        prop_assert_eq!(shares().collect::<RangeSet>(), (0..supply).into());
        prop_assert_eq!(shares().map(RangeSet::len).sum::<u64>(), supply);
        prop_assert!(supply == u64::MAX || shares().zip(asked).all(|(share, asked)| share.len() <= asked));
    }
}
