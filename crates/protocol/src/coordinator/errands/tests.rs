use logstep_timing::{CONGESTED, LOOK_OFTEN};

use super::*;

/// The leader of some hosts of one thread, and the attempts that those are at work on.
struct Bench {
    errands: Errands,
    members: Members,
    presence: Presence,
    at_work: RangeSet,
    stuck: RangeSet,
    sequence: u64,
    now: Duration,
}

impl Bench {
    fn new(hosts: u64, errands: usize) -> Self {
        let mut all = Errands::new(Purpose::Assembly, true);
        (0..errands).for_each(|_| all.add(Errand::Publish(Vec::new()), None));
        let members = Members::for_test(1, (0..hosts).map(|id| (id, 1)));
        let (presence, at_work, stuck, sequence, now) = Default::default();
        Self { errands: all, members, presence, at_work, stuck, sequence, now }
    }

    /// Some tickets are answered. Gives how many errands that has ended, and the next orders.
    fn tick(&mut self, answered: &[u64]) -> (usize, ErrandOrders) {
        answered.iter().for_each(|&ticket| self.at_work.remove(&ticket.into()));
        let answers = answered.iter().map(|&ticket| (ticket, Answer::Done)).collect();
        let (at_work, stuck) = (self.at_work.clone(), self.stuck.clone());
        let mut report = ErrandReport { at_work, stuck, answers, parts: Vec::new() };
        let (nodes, mut orders) = ((&self.members, &self.presence), ErrandOrders::default());
        let done = self.errands.handle_report(&mut report, nodes, self.now);
        self.sequence += 1;
        self.errands.race_laggards(|it| Some(it.clone()), &self.members, self.now);
        self.errands.poll((&mut orders, self.sequence), nodes, true, self.now);
        (done.len(), orders)
    }

    /// The same, and all obey at once. Gives the ranks that get an errand.
    fn deal(&mut self, answered: &[u64]) -> Vec<u32> {
        let (_, orders) = self.tick(answered);
        orders.dealt.iter().for_each(|(_, it)| self.at_work.add(&it.ticket.into()));
        self.presence.seen = self.sequence;
        orders.dealt.iter().map(|(rank, _)| rank.0).collect()
    }
}

#[test]
fn whoever_has_answered_gets_the_next() {
    let mut bench = Bench::new(2, 4);
    assert_eq!(bench.deal(&[]), [1, 0]);
    assert_eq!([bench.deal(&[]), bench.deal(&[1]), bench.deal(&[2])], [vec![], vec![0], vec![0]]);
    assert_eq!(bench.tick(&[0, 3]).0, 2);
    assert!(bench.errands.is_done());
}

#[test]
fn an_errand_is_dealt_again_once_its_orders_are_known_to_be_lost() {
    let mut bench = Bench::new(1, 1);
    assert_eq!(bench.tick(&[]).1.dealt.len(), 1);
    assert!(bench.tick(&[]).1.dealt.is_empty());
    bench.presence.seen = 1;
    assert_eq!(bench.deal(&[]), [0]);
}

#[test]
fn that_of_a_silent_node_is_dealt_again_after_a_while_and_only_the_first_answer_counts() {
    for wakes_in_time in [false, true] {
        let mut bench = Bench::new(2, 1);
        assert_eq!(bench.deal(&[]), [1]);
        (bench.presence.silent, bench.at_work) = (1.into(), RangeSet::default());
        assert!(bench.deal(&[]).is_empty());
        bench.now += FALTERING;
        assert_eq!(bench.deal(&[]), [0]);

        (bench.presence.silent, bench.at_work) = (RangeSet::default(), (0..2).into());
        let (first, second) = if wakes_in_time { (0, 1) } else { (1, 0) };
        let (done, orders) = bench.tick(&[first]);
        assert_eq!((done, orders.recalled), (1, second.into()));
        assert_eq!(bench.tick(&[second]).0, 0);
    }
}

/// Three hosts of four nodes.
fn on_large_hosts(errands: usize) -> Bench {
    Bench { members: Members::for_test(1, (0..3).map(|id| (id, 4))), ..Bench::new(0, errands) }
}

#[test]
fn no_host_gets_a_second_errand_while_another_has_none() {
    let mut bench = on_large_hosts(4);
    assert_eq!(bench.deal(&[]), [11, 7, 3, 10]);
    bench.errands.add(Errand::Publish(Vec::new()), None);
    assert_eq!(bench.deal(&[2]), [3]);
}

#[test]
fn one_that_takes_far_longer_than_the_others_races_another_host_which_then_comes_first() {
    let mut bench = on_large_hosts(3);
    assert_eq!(bench.deal(&[]), [11, 7, 3]);
    bench.now += SILENCE / 2;
    assert!(bench.deal(&[1, 2]).is_empty());
    bench.now += SILENCE;
    assert!(bench.deal(&[]).is_empty());
    bench.now += SILENCE;
    assert_eq!([bench.deal(&[]), bench.deal(&[])], [vec![7], vec![]]);

    let (done, orders) = bench.tick(&[3]);
    assert_eq!((done, orders.recalled), (1, 0.into()));
    bench.at_work = RangeSet::default();
    bench.errands.add(Errand::Publish(Vec::new()), None);
    assert_eq!(bench.deal(&[]), [7]);
}

#[test]
fn one_that_is_stuck_counts_as_a_stall_only_if_the_second_attempt_is_stuck_too() {
    let mut bench = on_large_hosts(1);
    assert_eq!(bench.deal(&[]), [11]);
    let node = bench.members.node_at(Rank(11)).unwrap();
    bench.stuck = 0.into();
    assert_eq!(bench.deal(&[]), [7]);
    assert!(bench.errands.is_relieved(node));
    bench.stuck = (0..2).into();
    assert!(bench.deal(&[]).is_empty() && !bench.errands.is_relieved(node));
}

#[test]
fn none_races_if_many_are_stuck() {
    let mut bench = on_large_hosts(3);
    bench.deal(&[]);
    bench.stuck = (0..2).into();
    assert!(bench.deal(&[]).is_empty());
}

#[test]
fn a_congested_server_gets_few_readers() {
    let mut bench = Bench::new(200, 1000);
    let first = bench.deal(&[]).len() as u64;
    assert_eq!(first, 32);
    for cut in 0..4 {
        bench.errands.handle_storage_delay(2 * CONGESTED, cut * LOOK_OFTEN);
    }
    assert_eq!(bench.deal(&Vec::from_iter(0..first)).len(), 12);
}

#[test]
fn a_long_list_has_errands_of_a_bounded_size_and_a_short_one_reaches_every_node() {
    let members = Members::for_test(1, (0..4).map(|id| (id, 1)));
    let lengths = |count, bytes| {
        Vec::from_iter(shares(vec![(); count], |()| bytes, &members).iter().map(Vec::len))
    };
    assert_eq!(lengths(8, 1), [2; 4]);
    assert_eq!(lengths(8, 1 << 30), [1; 8]);
    assert_eq!(lengths(2048, 0), [256; 8]);
}
