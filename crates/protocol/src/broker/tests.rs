use logstep_collective::view::{Epoch, Host, HostId, Node};

use super::*;

const SEQUENCE: SequenceId = SequenceId(7);
const PATIENCE: Duration = Duration::from_secs(10);
const OWN: u64 = u64::MAX;
const ZERO: Duration = Duration::ZERO;

fn cursor(position: u64) -> Cursor {
    Cursor { position, state: vec![1; if position == 0 { 0 } else { 1000 }] }
}

fn joined<const N: usize>(positions: [u64; N]) -> (Broker, [Claim; N]) {
    let mut broker = Broker::new(4000, PATIENCE);
    let claims = positions.map(|position| broker.handle_join(SEQUENCE, position));
    (broker, claims)
}

#[test]
fn each_task_starts_when_the_one_before_has_published() {
    let (mut broker, [first, second, third]) = joined([0, 1, 2]);
    assert_eq!(broker.handle_ask(first, OWN, ZERO), BrokerReply::Start(cursor(0)));
    assert_eq!(
        [second, third].map(|task| broker.handle_ask(task, OWN, ZERO)),
        [const { BrokerReply::Expected }; 2]
    );
    broker.handle_publish(SequenceId(8), &cursor(2));
    broker.handle_publish(SEQUENCE, &cursor(1));
    assert_eq!([0; 2].map(|_| broker.poll_due(SEQUENCE, 1)), [Some(second), None]);
    assert_eq!(broker.handle_ask(second, OWN, ZERO), BrokerReply::Start(cursor(1)));
}

#[test]
fn when_a_task_is_gone_only_the_next_catches_up() {
    let (mut broker, [first, second, third]) = joined([4, 5, 6]);
    broker.handle_publish(SEQUENCE, &cursor(4));
    broker.handle_leave(first);
    assert_eq!(broker.handle_ask(second, OWN, ZERO), BrokerReply::Unknown);
    assert_eq!(broker.handle_ask(third, OWN, ZERO), BrokerReply::Expected);
    assert_eq!(broker.handle_ask(second, OWN, HICCUP), BrokerReply::Start(cursor(4)));
    assert_eq!(broker.handle_ask(third, OWN, HICCUP), BrokerReply::Expected);
}

#[test]
fn a_task_that_hangs_is_passed_over_but_a_long_line_that_moves_is_not() {
    let (mut broker, [_hanging, second, third]) = joined([3, 4, 5]);
    for step in 0..3 {
        let now = PATIENCE / 2 * step;
        broker.handle_publish(SEQUENCE, &cursor(u64::from(step) + 1));
        assert_eq!(broker.handle_ask(second, OWN, now), BrokerReply::Expected);
        assert_eq!(broker.handle_ask(third, OWN, now), BrokerReply::Expected);
    }
    assert_eq!(broker.handle_ask(second, OWN, 2 * PATIENCE), BrokerReply::Start(cursor(3)));
    assert_eq!(broker.handle_ask(third, OWN, 2 * PATIENCE), BrokerReply::Expected);
}

#[test]
fn the_oldest_cursors_make_room_for_new_ones() {
    let (mut broker, [old, new]) = joined([2, 100]);
    assert!((1..=100).all(|position| broker.handle_publish(SEQUENCE, &cursor(position))));
    assert!(broker.bytes <= 4000);
    assert_eq!(broker.handle_ask(old, OWN, ZERO), BrokerReply::Unknown);
    assert_eq!(broker.handle_ask(new, OWN, ZERO), BrokerReply::Start(cursor(100)));
}

#[test]
fn a_task_may_ask_to_be_told_when_its_turn_is_near() {
    let (mut broker, [_first, late]) = joined([0, 9]);
    assert_eq!(broker.handle_ask(late, 0, ZERO), BrokerReply::Near(cursor(0)));
    assert_eq!(broker.handle_ask(late, 5, ZERO), BrokerReply::Expected);
    assert_eq!([4, 10, 6].map(|at| broker.poll_due(SEQUENCE, at)), [None, None, Some(late)]);
    broker.handle_publish(SEQUENCE, &cursor(6));
    assert_eq!(broker.handle_ask(late, 5, ZERO), BrokerReply::Near(cursor(6)));
    assert!(broker.wanted.is_empty());
}

#[test]
fn while_storage_is_slow_only_the_first_task_that_waits_catches_up() {
    let (mut broker, [_reading, first, _also_reading, second]) = joined([0, 1, 2, 3]);
    for now in [ZERO, PATIENCE / 2] {
        for task in [first, second] {
            assert_eq!(broker.handle_ask(task, OWN, now), BrokerReply::Expected);
        }
    }
    assert_eq!(broker.handle_ask(second, OWN, PATIENCE), BrokerReply::Expected);
    assert_eq!(broker.handle_ask(first, OWN, PATIENCE), BrokerReply::Start(cursor(0)));
    assert_eq!(broker.handle_ask(second, OWN, PATIENCE), BrokerReply::Expected);
}

#[test]
fn one_host_brokers_a_whole_shard_on_all_its_nodes() {
    let host = |id| Host {
        id: HostId(id),
        address: ([10, 0, 0, 1], id as u16).into(),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 1 << 30,
        nodes: (0..3).map(|serial| Node { serial, port: 0 }).collect(),
    };
    let view = View::new(Epoch(1), (0..7).map(host).collect());
    let mut brokers = BTreeMap::<_, BTreeSet<_>>::new();
    for sequence in (0..1000).map(SequenceId) {
        let Rank(rank) = broker_of(sequence, &view).unwrap();
        brokers.entry(shard_of(sequence, shard_bits(7))).or_default().insert(rank);
    }
    assert_eq!(brokers.len(), 8);
    for ranks in brokers.values() {
        let first = ranks.first().unwrap() / 3 * 3;
        assert!(ranks.iter().copied().eq(first..first + 3), "{ranks:?}");
    }
}
