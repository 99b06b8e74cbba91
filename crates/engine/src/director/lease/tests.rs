use super::*;

const SUSPECT_AFTER: Duration = Duration::from_secs(10);

/// Two nodes, which report at the same moments.
struct Pair {
    lessor: Lessor,
    nodes: [Lessee; 2],
    now: Duration,
}

impl Pair {
    fn new() -> Self {
        let nodes = [SUSPECT_AFTER; 2].map(Lessee::new);
        Self { lessor: Lessor::default(), nodes, now: Duration::ZERO }
    }

    /// A tick whose orders reach only so many of the nodes.
    fn tick(&mut self, millis: u64, reached: usize) {
        self.now += Duration::from_millis(millis);
        self.nodes.iter_mut().for_each(|node| node.handle_claims(self.now));
        let grant = self.lessor.poll_grant(false, self.now);
        self.nodes[..reached].iter_mut().for_each(|node| node.handle_grant(grant));
    }

    /// For how long the second node holds up the saves of a new epoch.
    fn wait_of_next_epoch(&mut self) -> Duration {
        let survivor = &mut self.nodes[1];
        survivor.handle_epoch();
        let mut waits = (0..).map(Duration::from_millis);
        let is_over = |wait: &Duration| {
            survivor.handle_claims(self.now + *wait);
            !survivor.old_leases_run()
        };
        waits.find(is_over).unwrap()
    }
}

#[test]
fn a_survivor_waits_out_a_lease_that_it_never_heard_of() {
    let rng = &mut fastrand::Rng::with_seed(0);
    for _ in 0..300 {
        let (mut pair, most) = (Pair::new(), rng.u64(1..4000));
        (0..rng.u8(..6)).for_each(|_| pair.tick(rng.u64(..most), 2));
        pair.tick(rng.u64(..most), 1);
        assert!(pair.now + pair.wait_of_next_epoch() >= pair.nodes[0].end());
    }
}

#[test]
fn leases_grow_to_outlast_slow_ticks_and_shrink_again() {
    let mut pair = Pair::new();
    (0..3).for_each(|_| pair.tick(2000, 2));
    assert!(pair.nodes[0].end() > pair.now + Duration::from_millis(2000));
    (0..100).for_each(|_| pair.tick(200, 2));
    assert_eq!(pair.wait_of_next_epoch(), USUAL);
}

#[test]
fn silence_costs_no_second_wait() {
    let mut pair = Pair::new();
    (0..3).for_each(|_| pair.tick(5000, 2));
    pair.now += SUSPECT_AFTER;
    assert_eq!(pair.wait_of_next_epoch(), Duration::ZERO);
}
