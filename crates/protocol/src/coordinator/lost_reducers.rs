//! Finding a reducer that takes down its whole host.
//!
//! A dead host can say nothing, but the leader knows which keys it had. Keys that are on a lost host
//! every time that one is lost in a wave are a *lead*. Hosts that are restarted in turn may all have
//! the same place in their views, and so about the same keys. So a lead is moved to another place.

use std::{collections::BTreeSet, net::SocketAddr};

use logstep_api::Stage;
use logstep_collective::view::{HostId, Rank};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, KeySet},
};

use crate::{
    members::{MemberHost, Members},
    message::{health::Work, orders::Scope, splitters::Splitters},
};

/// The job fails once the same keys have been lost with so many machines in a row.
const MACHINES: usize = 6;

/// It outlives epochs, in the leader's [`Memory`](super::Memory).
#[derive(Default)]
pub struct LostReducers {
    /// Who was reducing when the last epoch ended.
    wave: Option<(Members, Reducers)>,
    leads: Vec<Lead>,
}

/// Who has which keys.
pub enum Reducers {
    Wave(Scope, Splitters),
    Ranges(Stage, Vec<(HostId, KeyRange)>),
}

/// What those leads mean for one epoch.
#[derive(Default)]
pub struct Suspicion {
    /// The ranks that are to reduce nothing. They include the leader's host, which alone has the leads.
    pub avoided: RangeSet,
    /// Whether the same keys have been lost more than once.
    pub is_recurring: bool,
    /// Why the job has to fail, if it does.
    pub verdict: Option<String>,
}

struct Lead {
    stage: Stage,
    keys: KeyRange,
    machines: BTreeSet<SocketAddr>,
    /// The place that the last of them had in its view.
    place: usize,
}

impl LostReducers {
    /// Takes those that are at work as an epoch ends.
    pub fn handle_epoch_end(&mut self, members: Members, reducers: Reducers) {
        self.wave = Some((members, reducers));
    }

    /// Takes the hosts that the next epoch has lost.
    pub fn handle_epoch(&mut self, lost: &BTreeSet<HostId>) {
        let Some((members, reducers)) = self.wave.take() else { return };
        // Many hosts are bound to have some keys in common with the last.
        if lost.is_empty() || lost.len() > members.hosts().len().div_ceil(8) {
            return;
        }
        let mut leads = Vec::new();
        for (place, host) in members.hosts().iter().enumerate().filter(|it| lost.contains(&it.1.id))
        {
            let Some((stage, keys)) = reducers.keys_of(host) else { continue };
            let new = Lead { stage, keys, machines: [host.address].into(), place };
            let followed: Vec<_> = self.leads.iter().filter_map(|old| old.follow(&new)).collect();
            leads.extend(if followed.is_empty() { vec![new] } else { followed });
        }
        self.leads = leads;
    }

    pub fn suspicion(&self, members: &Members) -> Suspicion {
        let recurring = self.leads.iter().filter(|lead| lead.machines.len() > 1);
        let is_recurring = recurring.clone().next().is_some();
        // Among many hosts, sparing the leader's costs little.
        let is_many = members.hosts().len() >= MACHINES;
        let leader = (is_recurring || is_many && !self.leads.is_empty()).then_some(0);
        let places = recurring.map(|lead| lead.place).chain(leader);
        let hosts: Vec<_> =
            places.filter_map(|place| Some(members.hosts().get(place)?.rank_set())).collect();
        let verdict =
            self.leads.iter().find(|lead| lead.machines.len() >= MACHINES).map(Lead::error_message);
        Suspicion { avoided: hosts.iter().collect(), is_recurring, verdict }
    }
}

impl Lead {
    /// What is left of it after the `next` loss, if that had some of its keys.
    fn follow(&self, next: &Self) -> Option<Self> {
        let from = (&self.keys.from).max(&next.keys.from).clone();
        let to = self.keys.to.iter().chain(&next.keys.to).min().cloned();
        let (keys, machines) = (KeyRange { from, to }, &self.machines | &next.machines);
        (self.stage == next.stage && keys.contains(&keys.from)).then_some(Self {
            keys,
            machines,
            ..*next
        })
    }

    fn error_message(&self) -> String {
        let hosts: Vec<_> = self.machines.iter().map(|it| it.ip().to_string()).collect();
        let (reducer, times, hosts) =
            (Work::Reduce(self.keys.clone()), hosts.len(), hosts.join(", "));
        format!("{reducer} failed: tried {times} times, on {hosts}: its whole host was lost")
    }
}

impl Reducers {
    /// One range that has all of a host's keys. In a wave it has no others, since keys and ranks ascend together.
    fn keys_of(&self, host: &MemberHost) -> Option<(Stage, KeyRange)> {
        match self {
            Self::Wave(scope, splitters) => {
                let from = splitters.first_from(Rank(host.ranks.start))?;
                let to =
                    splitters.first_from(Rank(host.ranks.end)).or_else(|| scope.keys.to.clone());
                Some((scope.stage, KeyRange { from, to }))
                    .filter(|(_, keys)| keys.contains(&keys.from))
            }
            Self::Ranges(stage, ranges) => {
                let own =
                    ranges.iter().filter(|(id, _)| *id == host.id).map(|(_, keys)| keys.clone());
                Some((*stage, KeySet::from_iter(own).span()?))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twenty hosts share the keys below 200. In each wave one is lost, and comes back as the junior.
    /// `victim` picks its rank, given that of key 150. Gives the losses before a verdict, if any.
    fn losses_until_named(victim: fn(Rank) -> Rank) -> Option<usize> {
        let (mut hosts, mut lost_reducers) = (Vec::from_iter(0..20), LostReducers::default());
        (0..100).find(|_| {
            let mut members = Members::for_test(1, hosts.iter().map(|&id| (id, 1)));
            let Suspicion { avoided, verdict, .. } = lost_reducers.suspicion(&members);
            members.set_avoided(avoided);
            let reducers = members.reducers();
            let start =
                |(at, &(rank, _)): (usize, _)| (vec![(200 * at / reducers.len()) as u8], rank);
            let splitters = Splitters::new((0..).zip(&reducers).map(start), false);
            let lost = hosts.remove(victim(splitters.finder().reducer_of(&[150]).unwrap()).index());
            let scope = Scope {
                stage: Stage::FIRST,
                groups: 0.into(),
                keys: KeyRange::ALL,
                reduced: <_>::default(),
            };
            lost_reducers.handle_epoch_end(members, Reducers::Wave(scope, splitters));
            lost_reducers.handle_epoch(&[HostId(lost)].into());
            hosts.push(lost);
            verdict.is_some()
        })
    }

    #[test]
    fn a_key_that_takes_down_each_host_is_named() {
        // It may meet a machine again that has come back.
        let losses = losses_until_named(|rank_of_key| rank_of_key);
        assert!(losses.is_some_and(|it| (MACHINES..MACHINES + 3).contains(&it)), "{losses:?}");
    }

    #[test]
    fn hosts_that_are_restarted_in_turn_get_no_key_blamed() {
        assert_eq!(losses_until_named(|_| Rank(1)), None);
        assert_eq!(losses_until_named(|_| Rank(19)), None);
    }
}
