use proptest::{collection::vec, prelude::*};

use super::*;

/// What a node of 32 MiB gives its router.
const BUFFER_BYTES: usize = 4 << 20;

/// Hosts that are equal, nearly equal, or anything at all.
pub(crate) fn any_hosts(hosts: usize, nodes: u32) -> impl Strategy<Value = Vec<u32>> {
    prop_oneof![
        (1..=hosts, 1..=nodes).prop_map(|(hosts, nodes)| vec![nodes; hosts]),
        (2..nodes, vec(prop_oneof![8 => Just(1), 1 => 0..3u32], 1..=hosts))
            .prop_map(|(usual, more)| more.iter().map(|more| usual - 1 + more).collect()),
        vec(1..=nodes, 1..=hosts),
    ]
}

pub(crate) fn any_radix() -> impl Strategy<Value = Radix> {
    prop_oneof![
        2 => Just(Radix::Auto),
        1 => Just(Radix::Direct),
        2 => Just(Radix::Gateways),
        6 => vec(2..8u32, 1..5).prop_map(Radix::Digits),
    ]
}

fn topology(hosts: &[u32], radix: &str) -> Topology {
    Topology::new(hosts, &radix.parse().unwrap(), BUFFER_BYTES).unwrap()
}

fn ranks(topology: &Topology) -> impl Iterator<Item = Rank> + use<> {
    (0..topology.node_count() as u32).map(Rank)
}

proptest! {
    #[test]
    fn every_route_arrives_over_links_that_both_ends_know(
        hosts in any_hosts(20, 6),
        radix in any_radix(),
    ) {
        let topology = Topology::new(&hosts, &radix, BUFFER_BYTES).unwrap();
        for plan in &topology.plans {
            let targets: Vec<_> = ranks(&topology).map(|node| plan.targets(node)).collect();
            let sources: Vec<_> = ranks(&topology).map(|node| plan.sources(node)).collect();
            prop_assert_eq!(targets.concat().len(), sources.concat().len());
            for (origin, destination) in
                ranks(&topology).flat_map(|a| ranks(&topology).map(move |b| (a, b)))
            {
                let (mut at, mut after) = (origin, None);
                while let Some((peer, stage)) = plan.next_hop(at, after, destination) {
                    prop_assert!(Some(stage) > after);
                    prop_assert!(targets[at.index()].contains(&(peer, stage)));
                    prop_assert!(sources[peer.index()].contains(&(at, stage)));
                    (at, after) = (peer, Some(stage));
                }
                prop_assert_eq!(at, destination);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn auto_keeps_to_the_peer_limit(
        hosts in prop_oneof![any_hosts(8000, 9), any_hosts(300, 200), any_hosts(3, 3000)],
    ) {
        let topology = topology(&hosts, "auto");
        prop_assert!(topology.max_peers() <= PEER_LIMIT);
        // The first node of the smallest host owns the most lanes.
        let smallest = (0..hosts.len()).min_by_key(|&host| hosts[host]).unwrap();
        let busiest = Rank(hosts[..smallest].iter().sum());
        for node in ranks(&topology).step_by(topology.node_count() / 200 + 1).chain([busiest]) {
            prop_assert!(topology.neighbours(node).len() <= plan::max_links(&topology.plans));
            prop_assert!(topology.neighbours(node).len() <= PEER_LIMIT);
        }
    }
}

#[test]
fn auto_takes_three_rounds_at_full_size() {
    let even = topology(&[8; 1000], "auto");
    assert_eq!(even.plan_for(16 << 10).to_string(), "8x32x32");
    assert_eq!((even.rounds(), even.plan_for(16 << 10).max_peers()), (3, 69));
    assert!(even.plan_for(16).max_peers() < 40);

    let uneven = [&[9; 8][..], &[8; 991]].concat();
    assert_eq!(topology(&uneven, "auto").plan_for(16 << 10).to_string(), "8x32x32");
}

#[test]
fn auto_takes_at_most_log_n_rounds() {
    for (doublings, nodes) in (1..=13).flat_map(|it| [(it, 1), (it, 8)]) {
        let topology = topology(&vec![nodes; 1 << doublings], "auto");
        for bytes_a_pair in [16, 16 << 10, 16 << 20] {
            let (rounds, nodes) = (topology.plan_for(bytes_a_pair).rounds(), topology.node_count());
            assert!(1 << rounds <= nodes, "{rounds} rounds for {nodes} nodes");
        }
    }
}

#[test]
fn large_hosts_cross_the_network_once() {
    // Even after losses.
    for hosts in [vec![32; 250], [&[31; 3][..], &[32; 230]].concat()] {
        let topology = topology(&hosts, "auto");
        let plan = topology.plan_for(16 << 10);
        assert_eq!((plan.to_string().as_str(), plan.rounds()), ("gateways", 3));
        assert!(plan.max_peers() <= 64);
    }
}

#[test]
fn auto_copes_with_extreme_shapes() {
    for hosts in [&[8; 8000][..], &[1; 64_000], &[64_000], &[1, 200], &[1]] {
        assert!(topology(hosts, "auto").max_peers() <= PEER_LIMIT);
    }
}

#[test]
fn a_fixed_radix_adds_at_most_two_links_when_the_hosts_double() {
    for doublings in 1..=13 {
        let links = plan::max_links(&topology(&vec![8; 1 << doublings], "8x4").plans);
        assert!(links <= 7 + 2 * doublings, "{links} links after {doublings} doublings");
    }
}

#[test]
fn a_list_is_stretched_or_trimmed_to_the_nodes() {
    let plan = |hosts: &[u32], radix| topology(hosts, radix).plan_for(0).to_string();
    assert_eq!(plan(&[100], "2x5"), "2x5x5x2");
    assert_eq!(plan(&[10], "8x32x32"), "8x2");
    assert_eq!(plan(&[64], "4"), "4x4x4");
    assert_eq!(plan(&[3, 4], "direct"), "7");
}

#[test]
fn a_first_digit_that_matches_the_hosts_stays_inside_them() {
    let topology = topology(&[4, 4, 5, 4], "4x4");
    let in_team = topology.plan_for(0).targets(Rank(9)).into_iter().filter(|it| it.1 == Stage(0));
    assert!(in_team.map(|(peer, _)| peer.0).eq([8, 10, 11, 12]));
}

#[test]
fn direct_is_refused_when_its_buffers_cannot_fit() {
    let refusal = Topology::new(&[8; 1000], &Radix::Direct, BUFFER_BYTES).unwrap_err();
    assert_eq!((refusal.links, refusal.limit_bytes), (7999, BUFFER_BYTES));
    assert!(Topology::new(&[8; 1000], &Radix::Direct, refusal.need_bytes).is_ok());
}

#[test]
fn a_radix_reads_back_as_it_is_written() {
    for text in ["auto", "direct", "gateways", "2", "8x32x32"] {
        assert_eq!(text.parse::<Radix>().unwrap().to_string(), text);
    }
    for text in ["", "1", "0x4", "8x", "fast", "-2"] {
        assert!(text.parse::<Radix>().is_err());
    }
}
