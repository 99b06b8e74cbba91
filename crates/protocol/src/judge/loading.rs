//! Hosts that fall behind in loading the shared files.
//!
//! No wave can run until every member has them. A host is held against the others while they are
//! still loading too, since a new epoch costs next to nothing then.

use std::{collections::BTreeMap, time::Duration};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use logstep_timing::OVERDUE;

use super::gauges::{self, Mark, SLOWER};
use crate::{
    members::{Members, Party},
    message::evidence::Evidence,
};

/// Once most hosts have the files, they wait for the rest. So a host is then allowed only this many
/// times their time, and not [`SLOWER`].
const SLOWER_AT_THE_END: f64 = 1.5;

/// The loading in one epoch.
#[derive(Debug, Default)]
pub struct Loading {
    began: Duration,
    /// For how long most hosts were loading in earlier epochs.
    head_start: Duration,
    /// How long it was until most nodes had the files.
    most_took: Option<Duration>,
    /// How much each party that is loading had when it was last heard.
    percents: BTreeMap<Party, u8>,
}

impl Loading {
    /// Takes for how long the loading may have gone on under other leaders.
    pub fn inherit(&mut self, head_start: Duration) {
        self.head_start = head_start;
    }

    /// Starts afresh, but for the time that the loading has taken so far. Sound hosts end it some
    /// seconds apart, however late in it an epoch begins.
    pub fn restart(&mut self, now: Duration) {
        let head_start = match self.most_took {
            None => self.head_start + (now - self.began),
            Some(took) => self.head_start.max(took),
        };
        *self = Self { began: now, head_start, ..Self::default() };
    }

    /// Takes each report. A party that says between two marks that it has the files, and then falls
    /// silent, must not be held to what it said before.
    pub fn handle_report(&mut self, evidence: &Evidence, silent: &RangeSet, members: &Members) {
        self.percents.retain(|&party, _| {
            let ranks = members.ranks_of_all(std::iter::once(party));
            ranks.meets(&evidence.loading) || ranks.meets(silent)
        });
    }

    /// A bad mark for each party that is behind.
    pub fn mark(
        &mut self,
        evidence: &Evidence,
        silent: &RangeSet,
        members: &Members,
        now: Duration,
    ) -> BTreeMap<Party, Mark> {
        let took = now - self.began;
        if evidence.loading.plus(silent).len() <= u64::from(members.nodes() / 2) {
            self.most_took.get_or_insert(took);
        }
        // Percentages are rounded down, so give each host the benefit of one more.
        let share = |percent: u8| f64::from(percent.min(99) + 1) / 100.0;
        let allowed = match self.most_took {
            Some(usual) => {
                let limit = (self.head_start + usual).mul_f64(SLOWER_AT_THE_END);
                Some(limit.saturating_sub(self.head_start).as_secs_f64())
            }
            // Wait until the median host is halfway, when all that are far behind show at once.
            None => gauges::usual(evidence.loaded_percent.iter().map(|it| 1.0 / share(it.1)))
                .filter(|&pace| pace <= 2.0)
                .map(|pace| SLOWER * pace * took.as_secs_f64()),
        };
        // A host that gives no percentage has the files, but some of its nodes have yet to open them.
        let mut percents: BTreeMap<_, _> =
            members.parties_at(&evidence.loading).map(|party| (party, 100)).collect();
        let given = evidence.loaded_percent.iter();
        percents.extend(given.filter_map(|&(rank, it)| Some((members.party_at(rank)?, it))));
        // The files fill a slow link, so its reports are late. A silent rank hides those after it, and
        // only the first is held to what it last said. Once it has them all, they explain no silence.
        let heads = silent.ranges().iter().filter_map(|it| members.party_at(Rank(it.start as u32)));
        let last_said = heads.filter_map(|it| Some((it, *self.percents.get(&it)?)));
        for (party, percent) in last_said.filter(|&(_, percent)| percent < 100) {
            let known = percents.entry(party).or_insert(percent);
            *known = percent.min(*known);
        }
        self.percents = percents;

        let mark = |(&party, &percent)| {
            let is_behind = took.saturating_sub(OVERDUE).as_secs_f64() > allowed? * share(percent);
            let reason = format!(
                "its link is slow, or its processor: it lacks the shared files, of which it has \
                 {percent}%, long after most hosts had as much"
            );
            is_behind.then_some((party, Mark::bad(reason)))
        };
        self.percents.iter().filter_map(mark).collect()
    }
}
