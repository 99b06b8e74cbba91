//! One list of radices, laid over the teams.

use std::{fmt, sync::Arc};

use super::{Radix, gateways, teams::Teams};
use crate::view::Rank;

/// The most that is ever on its way over one link, in one direction. It fits a socket's receive
/// buffer under Linux's default limits, so TCP never takes a slow receiver for a lost one.
pub const MAX_WINDOW_BYTES: usize = 200 << 10;
const MIN_WINDOW_BYTES: usize = 1 << 10;
/// One part in so many of the buffers is for blocks that have arrived.
const SINK_SHARE: usize = 8;
const MAX_SINK_BYTES: usize = 512 << 10;

/// A route between every two nodes, and the size of the buffers along it.
#[derive(Clone, Debug)]
pub struct Plan {
    teams: Arc<Teams>,
    /// Empty if the plan uses [`gateways`].
    digits: Vec<Digit>,
    has_gateways: bool,
    buffer_bytes: usize,
    max_links: usize,
    /// The share of hops between teams that leave the host, in each digit, in thousandths.
    remote: Vec<u64>,
}

/// A round of a plan. A block passes through stages in rising order, and skips some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stage(pub u8);

/// What a round asks of a node.
pub(super) struct Round {
    pub peers: u32,
    /// The pairs of nodes whose blocks it sends.
    pub blocks: u32,
    /// The share of those blocks that leave the host, in thousandths.
    pub remote: u64,
}

/// A digit of the distance between two teams.
#[derive(Clone, Copy, Debug)]
struct Digit {
    stride: u32,
    radix: u32,
    /// The digit's value that stands for no step. Those below it step backwards.
    zero: u32,
    /// The sum of `zero * stride` over this digit and the higher ones.
    bias: u32,
}

impl Plan {
    /// The most hops that a block takes.
    pub fn rounds(&self) -> usize {
        self.round_shapes().count()
    }

    /// No node sends blocks to more peers than this.
    pub fn max_peers(&self) -> usize {
        max_peers([self])
    }

    /// Repeats the last of `radices` as needed, and trims the list to the number of teams.
    pub(super) fn new(teams: Arc<Teams>, radices: &[u32], buffer_bytes: usize) -> Self {
        let mut digits = Vec::new();
        let mut stride = 1;
        while stride < teams.count() {
            let asked = radices.get(digits.len()).or(radices.last()).map_or(2, |&radix| radix);
            let radix = asked.clamp(2, teams.count().div_ceil(stride));
            digits.push(Digit { stride, radix, zero: (radix - 1) / 2, bias: 0 });
            stride *= radix;
        }
        let mut bias = 0;
        for digit in digits.iter_mut().rev() {
            bias += digit.zero * digit.stride;
            digit.bias = bias;
        }
        let remote = digits.iter().map(|digit| digit.remote_thousandths(&teams)).collect();
        let plan = Self { teams, digits, has_gateways: false, buffer_bytes, max_links: 0, remote };
        Self { max_links: max_links([&plan]), ..plan }
    }

    /// One that crosses from team to team only once.
    pub(super) fn by_gateways(teams: Arc<Teams>, buffer_bytes: usize) -> Self {
        let direct = Self::new(teams, &[u32::MAX], buffer_bytes);
        if direct.rounds() < 2 {
            return direct;
        }
        let plan = Self { digits: Vec::new(), has_gateways: true, ..direct };
        Self { max_links: max_links([&plan]), ..plan }
    }

    pub(super) fn teams(&self) -> &Teams {
        &self.teams
    }

    /// The same teams under other radices.
    pub(super) fn with_radices(&self, radices: &[u32]) -> Self {
        Self::new(Arc::clone(&self.teams), radices, self.buffer_bytes)
    }

    pub(super) fn radices(&self) -> impl Iterator<Item = u32> {
        self.digits.iter().map(|digit| digit.radix)
    }

    /// What each round asks of a node in a team of the usual size.
    pub(super) fn round_shapes(&self) -> impl Iterator<Item = Round> {
        let (nodes, size) = (self.node_count(), self.teams.usual_size());
        let of_radix = move |(radix, remote): (u32, u64)| Round {
            peers: radix - 1,
            blocks: nodes - nodes / radix,
            remote,
        };
        let by_gateways = self.has_gateways.then(|| {
            let peers = gateways::reach(&self.teams, size);
            let blocks = peers.saturating_mul(self.pairs_per_link(gateways::ACROSS));
            [Round { peers, blocks, remote: self.remote[0] }, of_radix((size, 0))]
        });
        let in_team = (self.teams.lanes() > 1).then_some((size, 0));
        let steps = in_team.into_iter().chain(self.radices().zip(self.remote.iter().copied()));
        steps.map(of_radix).chain(by_gateways.into_iter().flatten())
    }

    pub(super) fn max_links(&self) -> usize {
        self.max_links
    }

    pub(super) fn need_bytes(&self) -> usize {
        (2 * self.max_links * MIN_WINDOW_BYTES * SINK_SHARE).div_ceil(SINK_SHARE - 1)
    }

    pub(super) fn fits(&self) -> bool {
        self.need_bytes() <= self.buffer_bytes
    }

    /// How many bytes may be in flight in one direction of a link. A node needs that much buffer
    /// both to send and to receive on each link.
    pub(crate) fn window_bytes(&self) -> usize {
        let each = (self.buffer_bytes - self.sink_bytes()) / (2 * self.max_links).max(1);
        each.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    pub(crate) fn sink_bytes(&self) -> usize {
        (self.buffer_bytes / SINK_SHARE).min(MAX_SINK_BYTES)
    }

    pub(crate) fn node_count(&self) -> u32 {
        self.teams.node_count()
    }

    pub(crate) fn stage_count(&self) -> usize {
        if self.has_gateways { gateways::STAGES.len() } else { 1 + self.digits.len() }
    }

    /// About how many pairs of nodes have their blocks carried by one link of a stage.
    pub(crate) fn pairs_per_link(&self, stage: Stage) -> u32 {
        let size = self.teams.usual_size();
        if self.has_gateways && stage == gateways::ACROSS {
            return size.saturating_mul(size);
        }
        let digit = stage.digit().and_then(|at| self.digits.get(at));
        self.node_count().div_ceil(digit.map_or(size, |digit| digit.radix))
    }

    /// Where a block for `destination` goes next, having reached `me` in stage `after`, if any.
    /// It goes nowhere if it has arrived, or if it should never have come here.
    pub(crate) fn next_hop(
        &self,
        me: Rank,
        after: Option<Stage>,
        destination: Rank,
    ) -> Option<(Rank, Stage)> {
        let teams = &self.teams;
        if self.has_gateways {
            return gateways::next_hop(teams, me, after, destination);
        }
        let ((here, _), (there, lane)) = (teams.locate(me), teams.locate(destination));
        if after.is_none() && teams.owner(here, lane) != me {
            return Some((teams.owner(here, lane), Stage::IN_TEAM));
        }
        let settled = after.map_or(0, |stage| stage.0.into());
        self.stages().skip(settled).find_map(|(stage, digit)| {
            // With the bias added, what is left of the distance lies in 0..count, so that taking
            // it modulo the number of teams changes none of its digits.
            let distance = (there + digit.bias + teams.count() - here) % teams.count();
            let step = digit.step(distance / digit.stride % digit.radix);
            (step != 0).then(|| (teams.owner(teams.after(here, step), lane), stage))
        })
    }

    /// The links on which `me` sends, in order.
    pub(crate) fn targets(&self, me: Rank) -> Vec<(Rank, Stage)> {
        self.links(me, 1)
    }

    /// The links on which `me` receives, in order.
    pub(crate) fn sources(&self, me: Rank) -> Vec<(Rank, Stage)> {
        self.links(me, -1)
    }

    fn links(&self, me: Rank, direction: i64) -> Vec<(Rank, Stage)> {
        let mut links = match self.has_gateways {
            true => gateways::links(&self.teams, me),
            false => self.digit_links(me, direction),
        };
        links.sort_unstable();
        links.dedup();
        links
    }

    fn digit_links(&self, me: Rank, direction: i64) -> Vec<(Rank, Stage)> {
        let (here, _) = self.teams.locate(me);
        let mates = self.teams.members(here).map(Rank).filter(|&mate| mate != me);
        let mut links: Vec<_> = mates.map(|mate| (mate, Stage::IN_TEAM)).collect();
        for (stage, digit) in self.stages() {
            for team in digit.steps().map(|step| self.teams.after(here, direction * step)) {
                let owners = self.teams.lanes_of(me).map(|lane| self.teams.owner(team, lane));
                links.extend(owners.map(|owner| (owner, stage)));
            }
        }
        links
    }

    fn stages(&self) -> impl Iterator<Item = (Stage, &Digit)> {
        (1..).map(Stage).zip(&self.digits)
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.has_gateways {
            true => Radix::Gateways.fmt(f),
            false => Radix::Digits(self.round_shapes().map(|it| it.peers + 1).collect()).fmt(f),
        }
    }
}

/// The most data in a frame of a stream with this window. That is half of it, so that one frame can
/// travel while another is passed on, unless the frames would then be too small to be worth a message.
pub(crate) fn frame_bytes(window: usize) -> usize {
    const WORTHWHILE_BYTES: usize = 64 << 10;
    WORTHWHILE_BYTES.clamp(window / 2, window)
}

/// The most nodes that one sends to, under any of several plans for the same teams.
pub(super) fn max_peers<'a>(plans: impl IntoIterator<Item = &'a Plan>) -> usize {
    max_reach(plans, &[1])
}

/// The most nodes that one sends to or hears from, under any of several plans for the same teams.
pub(super) fn max_links<'a>(plans: impl IntoIterator<Item = &'a Plan>) -> usize {
    max_reach(plans, &[1, -1])
}

fn max_reach<'a>(plans: impl IntoIterator<Item = &'a Plan>, directions: &[i64]) -> usize {
    let (mut reached, mut teams, mut has_gateways) = (Vec::new(), None, false);
    for plan in plans {
        for step in plan.digits.iter().flat_map(Digit::steps) {
            reached.extend(directions.iter().map(|way| plan.teams.after(0, way * step)));
        }
        teams = Some(&plan.teams);
        has_gateways |= plan.has_gateways;
    }
    reached.sort_unstable();
    reached.dedup();
    teams.map_or(0, |teams| {
        let as_gateway = |size| if has_gateways { gateways::reach(teams, size) } else { 0 };
        teams.max_peers(reached.len(), as_gateway)
    })
}

impl Stage {
    const IN_TEAM: Self = Self(0);

    pub fn index(self) -> usize {
        self.0.into()
    }

    fn digit(self) -> Option<usize> {
        self.index().checked_sub(1)
    }
}

impl Digit {
    fn step(&self, value: u32) -> i64 {
        (i64::from(value) - i64::from(self.zero)) * i64::from(self.stride)
    }

    fn steps(&self) -> impl Iterator<Item = i64> {
        (0..self.radix).map(|value| self.step(value)).filter(|&step| step != 0)
    }

    /// The share of this digit's hops that leave the host, in thousandths. For example, a step of
    /// half as many teams as a host has leaves the host from half of them.
    fn remote_thousandths(&self, teams: &Teams) -> u64 {
        if teams.host_count() == 1 {
            return 0;
        }
        let (hosts, count) = (u64::from(teams.host_count()), u64::from(teams.count()));
        let leaving =
            self.steps().map(|step| (1000 * step.unsigned_abs() * hosts / count).min(1000));
        leaving.sum::<u64>() / u64::from(self.radix - 1)
    }
}
