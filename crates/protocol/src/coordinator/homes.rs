//! Dealing by group: all tasks of a group go to the few nodes that it needs, its *home*.
//!
//! Those then reduce it as a [team](super::teams), and no other node's loss costs it anything. A group that would need
//! most nodes is *spread*: its tasks go to whoever asks, and it waits for the team of all.
//!
//! A home grows. Any node that comes to have one of its tasks is part of it, whether by a second attempt, a retry or
//! a lost leader's deal. A member that is lost or has to spill is made up for, and nodes that would be idle help out.
//!
//! The throttle counts tasks. Those of open groups come first, so only as many groups are open as storage can feed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, btree_map::Entry},
    mem,
    ops::Range,
};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;

use super::placement::{Placement, Vacancies};
use crate::{
    members::{Members, Renumbering},
    message::{
        report::Demand,
        team::{Deal, Holders},
    },
    sequences::Sequences,
    shape::Shape,
};

/// If so many groups in a row are to be spread, the search for one that is not ends for this tick.
const LOOKAHEAD: usize = 64;

/// While hosts keep being lost, helpers make a home at most so many times as large as it has to be.
const MOST_GROWTH: u64 = 2;

/// The homes of one epoch.
#[derive(Default)]
pub struct Homes {
    by_group: BTreeMap<u64, Home>,
    /// The groups that are to have none.
    spread: RangeSet,
    /// What each node has asked for in the last report.
    askers: BTreeMap<Rank, Demand>,
    /// Tasks that are not to be queued again. Their node may have queued them behind one that hangs.
    returned: RangeSet,
    placement: Placement,
    /// Whether threads were left idle at the last deal, for want of a group to begin.
    has_idle_threads: bool,
}

#[derive(Default)]
struct Home {
    /// Every unsaved task of its group that counts is on one of these.
    ranks: RangeSet,
    /// Those of them that get no more tasks, since they have no room.
    full: RangeSet,
    need: Need,
    /// Whether it is only where its tasks were found to be.
    is_found: bool,
    /// The rank with which the next deal begins, so that all get alike when tasks are scarce.
    turn: u64,
}

/// What a group needs of its home.
#[derive(Clone, Copy, Default)]
pub struct Need {
    /// How many nodes that are not full.
    pub size: u64,
    /// Whether they are several, and would each have to spill if they took another such group meanwhile.
    pub is_heavy: bool,
}

/// What there is to deal at one tick.
pub struct Stock<'a> {
    pub shape: &'a Shape,
    pub sequences: &'a Sequences,
    pub pending: &'a RangeSet,
    pub done: &'a RangeSet,
    /// Tasks that any node may get: second attempts.
    pub for_anyone: &'a RangeSet,
    /// The tasks that are known, of which nodes have those that are neither pending, done nor `withheld`.
    pub known: &'a RangeSet,
    pub withheld: &'a RangeSet,
    /// Whether no more tasks will become known.
    pub is_all: bool,
    /// Whether any task is under way that is not overdue.
    pub is_moving: bool,
    /// That of a group that has not been begun, if it may have a home.
    pub need_of: &'a dyn Fn(u64) -> Option<Need>,
    pub nodes: &'a Nodes<'a>,
}

/// The nodes that it is dealt to.
pub struct Nodes<'a> {
    pub members: &'a Members,
    /// Those that do not answer, or cannot work yet.
    pub silent: &'a RangeSet,
    /// Those that are reducing, or are about to.
    pub reducing: &'a RangeSet,
    /// Whether hosts keep being lost.
    pub are_short_lived: bool,
}

/// What has been dealt by group.
pub struct Dealt {
    pub deals: Vec<(Rank, Deal)>,
    /// The task numbers that no other node is to get.
    pub kept: RangeSet,
    /// What is left to deal to whoever asks.
    pub allowance: Demand,
}

/// One tick's dealing, so far.
struct Dealer<'a> {
    stock: &'a Stock<'a>,
    askers: BTreeMap<Rank, Demand>,
    /// Those that still ask for an idle thread, and those that do for their queue, once open groups are dealt.
    idle: RangeSet,
    queueing: RangeSet,
    allowance: Demand,
    returned: &'a RangeSet,
    deals: BTreeMap<Rank, Deal>,
    /// For each group with a home, the tasks that are left to deal, if any are.
    left: BTreeMap<u64, RangeSet>,
    /// The ranks that those tasks wait for, and others that are to begin no group.
    occupied: RangeSet,
    /// The ranks of all homes.
    housed: RangeSet,
}

impl Stock<'_> {
    /// Whether any work is under way that is worth waiting for.
    fn will_free_nodes(&self) -> bool {
        self.is_moving || !self.nodes.reducing.is_empty()
    }
}

impl Home {
    fn takers(&self) -> RangeSet {
        self.ranks.minus(&self.full)
    }

    fn vacancies(&self) -> u64 {
        self.need.size.saturating_sub(self.takers().len())
    }
}

impl Homes {
    pub fn is_empty(&self) -> bool {
        self.by_group.is_empty()
    }

    /// Those of some `groups` that have a home, each with its ranks.
    pub fn among<'a>(&'a self, groups: &'a RangeSet) -> impl Iterator<Item = (u64, &'a RangeSet)> {
        let homes = groups.ranges().iter().flat_map(|it| self.by_group.range(it.clone()));
        homes.map(|(&group, home)| (group, &home.ranks))
    }

    /// The groups that have one.
    pub fn groups(&self) -> RangeSet {
        self.by_group.keys().map(|&group| group..group + 1).collect()
    }

    /// The task numbers of those.
    pub fn tasks(&self, shape: &Shape) -> RangeSet {
        shape.units_of(Stage::FIRST, &self.groups())
    }

    /// Whether to put off a team would keep some node waiting.
    pub fn are_teams_urgent(&self) -> bool {
        self.has_idle_threads || self.by_group.values().any(|home| home.ranks.len() > 1)
    }

    /// Keeps what a revised view has of each home. Any other group may get a new one, unless claims spread it again.
    pub fn handle_revision(&mut self, ranks: &Renumbering) {
        let revised = |(&group, home): (&u64, &Home)| {
            let (kept, full) = (ranks.of_all(&home.ranks), ranks.of_all(&home.full));
            (!kept.is_empty()).then_some((group, Home { ranks: kept, full, ..*home }))
        };
        let by_group = self.by_group.iter().filter_map(revised).collect();
        *self = Self { by_group, placement: self.placement, ..Self::default() };
    }

    /// Leaves these groups without a home, for as long as the view lasts.
    pub fn spread(&mut self, groups: &RangeSet) {
        if !self.spread.covers(groups) {
            self.spread.add(groups);
            self.by_group.retain(|&group, _| !groups.contains(group));
        }
    }

    /// Takes who asks for tasks, and who has some. A group that was begun in an earlier view is at home on its holders,
    /// if it may have one.
    pub fn handle_claims(
        &mut self,
        (askers, holders): (BTreeMap<Rank, Demand>, Holders),
        (members, are_short_lived): (&Members, bool),
        need_of: impl Fn(u64) -> Option<Need>,
    ) {
        self.askers = askers;
        let mut homeless = Vec::new();
        for (group, ranks) in holders.all.into_iter().filter(|it| !self.spread.contains(it.0)) {
            let home = match self.by_group.entry(group) {
                Entry::Occupied(entry) => Some(entry.into_mut()),
                Entry::Vacant(entry) => need_of(group)
                    .map(|need| entry.insert(Home { need, is_found: true, ..Home::default() })),
            };
            let is_kept = home.is_some_and(|home| {
                home.ranks.add(&ranks.within(&members.rank_set()));
                holders
                    .full
                    .get(&group)
                    .into_iter()
                    .for_each(|full| home.full.add(&full.within(&home.ranks)));
                // More of its sources may have been listed, or pairs have turned out larger.
                home.need =
                    need_of(group).filter(|it| it.size > home.need.size).unwrap_or(home.need);
                // While hosts keep being lost, even a large team is safer than the team of all.
                are_short_lived && !home.is_found
                    || home.ranks.len() + home.vacancies() <= members.largest_team()
            });
            homeless.extend((!is_kept).then_some(group..group.saturating_add(1)));
        }
        self.spread(&homeless.into_iter().collect());
    }

    /// Takes tasks that a node has given back.
    pub fn handle_returned(&mut self, tasks: &RangeSet) {
        self.returned.add(tasks);
    }

    /// Deals up to an `allowance` of tasks: first of the groups that have homes, and then of new ones.
    pub fn deal(&mut self, stock: &Stock, allowance: Demand) -> Dealt {
        let returned = &mem::take(&mut self.returned).within(stock.pending);
        let askers = mem::take(&mut self.askers);
        let (idle, queueing, deals, left, occupied) = Default::default();
        let housed = self.by_group.values().map(|home| &home.ranks).collect();
        let mut dealer = Dealer {
            stock,
            askers,
            idle,
            queueing,
            allowance,
            returned,
            deals,
            left,
            occupied,
            housed,
        };

        let mut set_aside =
            vec![dealer.set_aside(stock.for_anyone.within(&self.tasks(stock.shape)))];
        self.by_group.iter_mut().for_each(|(&group, home)| dealer.open(group, home));
        (dealer.idle, dealer.queueing) = (dealer.asking(|it| it.now), dealer.asking(|it| it.ahead));
        let waited_for = dealer.left.keys().map(|group| self.by_group[group].takers());
        dealer.occupied = Vec::from_iter(waited_for).iter().collect();
        // If nothing moves, no memory will be freed, and it is better to spill.
        if stock.will_free_nodes() || !dealer.deals.is_empty() {
            dealer.occupied.add(&self.heavily_laden(stock));
        }
        for (&group, home) in &mut self.by_group {
            if home.vacancies() > 0 && dealer.left.contains_key(&group) {
                dealer.recruit(group, home, &mut self.placement);
            }
        }
        // Spread groups take up memory until they are complete, so they go before any that is new.
        let of_spread = stock.shape.units_of(Stage::FIRST, &self.spread);
        set_aside.push(dealer.set_aside(stock.pending.within(&of_spread)));
        let unbegun = stock.pending.minus(&of_spread).minus(&self.tasks(stock.shape));
        let waiting = self.begin_groups(&unbegun, &mut dealer, &mut set_aside);

        self.has_idle_threads = stock.is_all && waiting.is_empty() && dealer.allowance.now > 0;
        if self.has_idle_threads && !dealer.left.is_empty() {
            self.call_helpers(&mut dealer);
        }
        for (group, home) in &self.by_group {
            dealer.give_reserves(*group, home);
        }

        self.returned = returned.clone();
        let add =
            |sum: Demand, it: Demand| Demand { now: sum.now + it.now, ahead: sum.ahead + it.ahead };
        Dealt {
            allowance: set_aside.into_iter().fold(dealer.allowance, add),
            deals: Vec::from_iter(dealer.deals),
            kept: self.tasks(stock.shape).minus(stock.for_anyone).plus(&waiting),
        }
    }

    /// The nodes that are to begin no group until they are rid of a [heavy](Need::is_heavy) one.
    fn heavily_laden(&self, stock: &Stock) -> RangeSet {
        let held_up = stock.shape.groups_fed_by(Stage::FIRST, stock.withheld);
        let homes = self.by_group.iter().filter(|(group, _)| !held_up.contains(**group));
        homes.filter(|(_, home)| home.need.is_heavy).map(|(_, home)| &home.ranks).collect()
    }

    /// Finds homes for the groups of some `unbegun` tasks, and gives the tasks that have to wait for one.
    fn begin_groups(
        &mut self,
        unbegun: &RangeSet,
        dealer: &mut Dealer,
        set_aside: &mut Vec<Demand>,
    ) -> RangeSet {
        let (stock, mut last) = (dealer.stock, RangeSet::default());
        let (mut from, mut misfits) = (0, 0);
        while let Some(task) = unbegun.first_within(&(from..u64::MAX).into()) {
            let group = stock.shape.group_of(task);
            let tasks = tasks_of(group, stock.shape);
            // A garbled report may have given back tasks that the job does not have.
            if task >= tasks.end {
                break;
            }
            from = tasks.end;
            let Some(need) = (stock.need_of)(group) else {
                set_aside.push(dealer.set_aside(unbegun.within(&tasks.into())));
                misfits += 1;
                if misfits >= LOOKAHEAD && dealer.allowance.is_empty() {
                    break;
                }
                continue;
            };
            let mut home = Home { need, ..Home::default() };
            // Within a tick, a node takes small groups until it has enough.
            if need.size == 1 && last.len() == 1 && dealer.eager().covers(&last) {
                home.ranks = last;
            }
            dealer.open(group, &mut home);
            dealer.recruit(group, &mut home, &mut self.placement);
            if home.ranks.is_empty() {
                dealer.left.remove(&group);
                return unbegun.within(&(task..u64::MAX).into());
            }
            if need.is_heavy || dealer.left.contains_key(&group) {
                dealer.occupied.add(&home.ranks);
            }
            (last, misfits) = (home.ranks.clone(), 0);
            self.by_group.insert(group, home);
        }
        RangeSet::default()
    }

    /// Adds nodes that would be idle to the homes that have most left to do. A node that another team will soon need
    /// is left alone, or one would have to wait for the other.
    fn call_helpers(&mut self, dealer: &mut Dealer) {
        let Stock { shape, known, pending, done, withheld, nodes, .. } = dealer.stock;
        let given = dealer.deals.values().flat_map(|it| [&it.now, &it.ahead]).collect();
        let running = known.minus(done).minus(pending).minus(withheld).plus(&given);
        let running = shape.groups_fed_by(Stage::FIRST, &running);
        let needed: RangeSet = self.among(&running).map(|(_, ranks)| ranks).collect();
        let mut idle = dealer.eager().minus(&needed).minus(nodes.reducing);
        let mut too_large = Vec::new();
        let want = |group: u64, home: &Home, dealer: &Dealer| {
            Some((dealer.left.get(&group)?.len() / home.ranks.len().max(1), Reverse(group)))
        };
        let wants = self.by_group.iter().filter_map(|(&group, home)| want(group, home, dealer));
        let mut neediest = BinaryHeap::from_iter(wants);
        while !idle.is_empty()
            && dealer.allowance.now > 0
            && let Some((_, Reverse(group))) = neediest.pop()
        {
            let home = self.by_group.get_mut(&group).expect("it has just been found");
            let may_grow = !nodes.are_short_lived
                || home.ranks.len()
                    < nodes.members.largest_team().min(MOST_GROWTH * home.need.size)
                || !running.contains(group) && !dealer.is_dealt_to(home);
            if !may_grow {
                continue;
            }
            let (members, laden) = (nodes.members, &dealer.housed);
            let vacancies = Vacancies { members, eager: &idle, free: &idle, laden };
            let helper = self.placement.choose(1, &home.ranks, &vacancies);
            idle.remove(&helper);
            if !dealer.give(group, &helper, home) {
                break;
            }
            home.ranks.add(&helper);
            neediest.extend(want(group, home, dealer));
            too_large
                .extend((home.ranks.len() > members.largest_team()).then_some(group..group + 1));
        }
        if !nodes.are_short_lived {
            self.spread(&too_large.into_iter().collect());
        }
    }
}

impl Dealer<'_> {
    /// Deals a group's pending tasks to its home.
    fn open(&mut self, group: u64, home: &mut Home) {
        let Stock { shape, pending, for_anyone, .. } = self.stock;
        let tasks = pending.within(&tasks_of(group, shape).into()).minus(for_anyone);
        if !tasks.is_empty() {
            self.left.insert(group, tasks);
            self.give(group, &home.takers(), home);
        }
    }

    /// Fills the vacancies of a `home` as far as nodes are free, and deals to the newcomers.
    fn recruit(&mut self, group: u64, home: &mut Home, placement: &mut Placement) {
        let Nodes { members, silent, .. } = self.stock.nodes;
        if home.vacancies() == 0 || self.allowance.is_empty() {
            return;
        }
        let eager = &self.eager().minus(&home.ranks);
        let unfit = self.occupied.plus(silent).plus(&members.flawed());
        let free = &members.rank_set().minus(&unfit).minus(&home.ranks).plus(eager);
        let vacancies = Vacancies { members, eager, free, laden: &self.housed };
        let room = members.largest_team().saturating_sub(home.ranks.len());
        let newcomers = placement.choose(home.vacancies().min(room), &home.ranks, &vacancies);
        home.ranks.add(&newcomers);
        self.housed.add(&newcomers);
        // Full nodes spill rather than have the group wait.
        let takers = if home.takers().is_empty() { home.ranks.clone() } else { newcomers };
        self.give(group, &takers, home);
        if self.left.contains_key(&group) {
            self.occupied.add(&takers);
        }
    }

    /// Deals what is allowed of a group's tasks to some `ranks`, as far as they ask. Says whether any got one.
    fn give(&mut self, group: u64, ranks: &RangeSet, home: &mut Home) -> bool {
        let Stock { sequences, done, .. } = self.stock;
        let Some(mut kept) = self.left.remove(&group) else { return false };
        let mut tasks = kept.take(kept.len().saturating_sub(self.share_of_vacancies(group, home)));
        let (count, later) = (tasks.len(), ranks.within(&(home.turn..u64::MAX).into()));
        let in_turn = Vec::from_iter(later.iter().chain(ranks.minus(&later).iter()));
        // Idle threads come before queues.
        for (is_now, &number) in
            [true, false].into_iter().flat_map(|it| std::iter::repeat(it).zip(&in_turn))
        {
            let rank = Rank(number as u32);
            let Some(asked) = self.askers.get_mut(&rank) else { continue };
            let (mut now, mut ahead) = <(RangeSet, RangeSet)>::default();
            match (asked.now.min(self.allowance.now), asked.ahead.min(self.allowance.ahead)) {
                (count @ 1.., _) if is_now => {
                    now = sequences.choose(&tasks, &RangeSet::default(), done, count)
                }
                (_, count @ 1..) if !is_now => {
                    ahead = sequences.queueable(&tasks.minus(self.returned)).take(count)
                }
                _ => {}
            }
            if now.is_empty() && ahead.is_empty() {
                continue;
            }
            for left in [&mut *asked, &mut self.allowance] {
                *left = left.less(now.len(), ahead.len());
            }
            let asking = [(asked.now, &mut self.idle), (asked.ahead, &mut self.queueing)];
            for (_, ranks) in asking.into_iter().filter(|(left, _)| *left == 0) {
                ranks.remove(&number.into());
            }
            tasks.remove(&now.plus(&ahead));
            let deal = self.deals.entry(rank).or_default();
            deal.now.add(&now);
            deal.ahead.add(&ahead);
            home.turn = number + 1;
        }
        let has_dealt = tasks.len() < count;
        tasks.add(&kept);
        self.left.extend((!tasks.is_empty()).then_some((group, tasks)));
        has_dealt
    }

    /// How many of a group's tasks are kept for the nodes that its home still lacks, since the others would spill them.
    fn share_of_vacancies(&self, group: u64, home: &Home) -> u64 {
        let Stock { shape, known, nodes, .. } = self.stock;
        let may_come =
            self.stock.will_free_nodes() && home.ranks.len() < nodes.members.largest_team();
        if !(home.need.is_heavy && home.vacancies() > 0 && may_come) {
            return 0;
        }
        known.within(&tasks_of(group, shape).into()).len().saturating_mul(home.vacancies())
            / home.need.size
    }

    /// Shares out what is left of a group, for its home to go on with should the next orders not come.
    fn give_reserves(&mut self, group: u64, home: &Home) {
        let (Some(left), takers) = (self.left.get(&group), home.takers()) else { return };
        // A node that is out of touch could not get the cursors of a sequence.
        let mut tasks = left.minus(self.stock.sequences.tasks());
        // Its fellows would soon be dealt the first half.
        if takers.len() > 1 {
            tasks.take(tasks.len() / 2);
        }
        let each = tasks.len() / takers.len().max(1);
        for rank in takers.iter().filter(|_| each > 0) {
            self.deals.entry(Rank(rank as u32)).or_default().reserve.add(&tasks.take(each));
        }
    }

    fn is_dealt_to(&self, home: &Home) -> bool {
        home.ranks.iter().any(|rank| self.deals.contains_key(&Rank(rank as u32)))
    }

    /// Keeps the allowance for some `tasks` that go to whoever asks.
    fn set_aside(&mut self, tasks: RangeSet) -> Demand {
        let now = tasks.len().min(self.allowance.now);
        let ahead = (tasks.len() - now).min(self.allowance.ahead);
        self.allowance = self.allowance.less(now, ahead);
        Demand { now, ahead }
    }

    /// The nodes that could begin another group now. Idle threads come before queues.
    fn eager(&self) -> RangeSet {
        match self.allowance {
            Demand { now: 1.., .. } => self.idle.minus(&self.occupied),
            Demand { ahead: 1.., .. } => self.queueing.minus(&self.occupied),
            _ => RangeSet::default(),
        }
    }

    fn asking(&self, count: impl Fn(&Demand) -> u64) -> RangeSet {
        let askers = self.askers.iter().filter(|(_, asked)| count(asked) > 0);
        askers.map(|(&Rank(rank), _)| u64::from(rank)..u64::from(rank) + 1).collect()
    }
}

fn tasks_of(group: u64, shape: &Shape) -> Range<u64> {
    shape.tasks_of(group..group + 1)
}
