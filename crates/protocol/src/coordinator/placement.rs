//! Choosing the nodes of a new home or team.
//!
//! The turn goes round the hosts, so that teams share as few links and cores as they can. It goes downwards, so that the
//! leader's host comes last. One team's nodes are of one host if any has enough, so that its pairs cross no link.

use logstep_store::ranges::RangeSet;

use crate::members::Members;

/// So many hosts are looked at for one that has room for a whole team.
const LOOKAHEAD: usize = 64;

/// Whose turn it is.
#[derive(Clone, Copy, Default)]
pub struct Placement {
    /// The place in the view of the host that was chosen last.
    last_host: Option<usize>,
}

/// The nodes to choose from.
pub struct Vacancies<'a> {
    pub members: &'a Members,
    /// A host is chosen only for one of these.
    pub eager: &'a RangeSet,
    /// Those that may then come with it. They include the eager.
    pub free: &'a RangeSet,
    /// Those to choose last, since they hold other groups' pairs.
    pub laden: &'a RangeSet,
}

impl Placement {
    /// Up to `count` more nodes for a team that has some `ranks` already.
    pub fn choose(&mut self, count: u64, ranks: &RangeSet, vacancies: &Vacancies) -> RangeSet {
        let Vacancies { eager, free, laden, .. } = vacancies;
        let first = self.choose_among(
            count,
            ranks,
            &Vacancies { eager: &eager.minus(laden), ..*vacancies },
        );
        let rest =
            Vacancies { eager: &eager.minus(&first), free: &free.minus(&first), ..*vacancies };
        first.plus(&self.choose_among(count - first.len(), &ranks.plus(&first), &rest))
    }

    fn choose_among(&mut self, count: u64, ranks: &RangeSet, vacancies: &Vacancies) -> RangeSet {
        let Vacancies { members, eager, free, laden } = vacancies;
        if count == 0 || eager.is_empty() {
            return RangeSet::default();
        }
        let (hosts, mut chosen) = (members.hosts(), RangeSet::default());
        let mut take_from = |host: RangeSet| {
            let (eager, free) = (eager.within(&host), free.within(&host));
            for nodes in [eager.minus(laden), free.minus(laden), eager, free] {
                let mut nodes = nodes.minus(&chosen);
                nodes.take(nodes.len().saturating_sub(count - chosen.len()));
                chosen.add(&nodes);
            }
            count - chosen.len()
        };
        let mut missing = count;
        for host in members.hosts_of(ranks).filter(|it| eager.meets(&it.rank_set())) {
            missing = take_from(host.rank_set());
        }

        let own = members.hosts_of(ranks).map(|it| it.rank_set()).collect::<Vec<_>>();
        let eager = eager.minus(&own.iter().collect());
        let top = self.last_host.unwrap_or(hosts.len()).min(hosts.len());
        let in_turn = (0..top).rev().chain((top..hosts.len()).rev());
        let in_turn = in_turn.filter(|&place| eager.meets(&hosts[place].rank_set()));
        let has_room = |&place: &usize| free.within(&hosts[place].rank_set()).len() >= missing;
        let roomy = in_turn.clone().take(LOOKAHEAD).find(has_room);
        for place in roomy.into_iter().chain(in_turn) {
            if missing == 0 {
                break;
            }
            (self.last_host, missing) = (Some(place), take_from(hosts[place].rank_set()));
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The teams of these `sizes`, one after another, among three hosts of four nodes.
    fn teams<const N: usize>(sizes: [u64; N]) -> [Vec<u64>; N] {
        let members = &Members::for_test(1, [(0, 4), (1, 4), (2, 4)]);
        let (mut placement, mut free, none) =
            (Placement::default(), members.rank_set(), RangeSet::default());
        sizes.map(|size| {
            let vacancies = Vacancies { members, eager: &free, free: &free, laden: &none };
            let chosen = placement.choose(size, &none, &vacancies);
            free.remove(&chosen);
            chosen.iter().collect()
        })
    }

    #[test]
    fn each_host_gets_a_team_before_any_gets_a_second() {
        assert_eq!(teams([1; 4]), [[11], [7], [3], [10]]);
    }

    #[test]
    fn a_team_has_one_host_if_any_has_room_for_it() {
        let [first, _, _, whole, split] = teams([3, 1, 1, 3, 4]);
        assert_eq!([first, whole, split], [vec![9, 10, 11], vec![4, 5, 6], vec![0, 1, 2, 8]]);
    }
}
