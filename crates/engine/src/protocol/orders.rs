//! The second half of a tick: orders, split up on their way from the leader.

#[cfg(test)]
mod tests;

use std::{
    fmt,
    ops::Range,
    time::{Duration, SystemTime},
};

use logstep_collective::view::Rank;
use logstep_store::{
    ranges::RangeSet,
    run::{Extent, KeyList, KeyRange, Resolution},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    report::{Claimant, Demand},
    saved::{Content, SavedPiece},
};
use crate::job::Stage;

/// What some nodes are to do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// About map tasks.
    pub deal: Deal,
    /// For every node, in this order.
    pub commands: Vec<Command>,
}

/// The answer to some nodes' claims.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deal {
    /// The finished tasks that count. The rest were done elsewhere first.
    pub accepted: RangeSet,
    /// Tasks for idle threads.
    pub now: RangeSet,
    /// Tasks to queue.
    pub ahead: RangeSet,
    /// Accepted tasks of which another attempt may be under way. Every node hears of all.
    pub decided: RangeSet,
    /// The same for every node.
    pub pace: Pace,
}

/// How the map is going over the whole cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// How long a busy node waits before it reports again.
    pub pause: Duration,
    /// How long a task has taken lately, once that is known.
    pub task_time: Option<Duration>,
    /// How many tasks are left.
    pub supply: Supply,
    /// Whether a wave is under way that will free memory, so that a full node had better wait for
    /// it than spill.
    pub relief_due: bool,
    /// Whether slow nodes are few enough to leave the last tasks to the others.
    pub slow_excused: bool,
    /// For how long nodes may start tasks.
    pub grant: Grant,
}

/// The terms on which a tick renews each node's lease.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Grant {
    /// How much longer than usual it is, since ticks are slow.
    pub extra: Duration,
    /// It is not renewed, since another launch may have taken over.
    pub withheld: bool,
}

/// How many tasks are left to deal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// More than enough.
    #[default]
    Plenty,
    /// The last few.
    Short,
    /// Too few for the idle threads: queued tasks are to be given back.
    Recall,
    /// The job is stopping: running tasks are cancelled too.
    Closed,
}

/// Numbers the commands of an epoch that write files, so that no two write the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase(pub u32);

/// Something for every node to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Let go of what is durable.
    Settle {
        /// Tasks that are saved.
        saved: RangeSet,
        /// For each stage, the units whose pairs will not be read again.
        consumed: Vec<RangeSet>,
    },
    /// Let go of unsaved tasks whose pairs lie in these damaged files.
    Forget(Vec<String>),
    /// Write the pairs of all accepted, unsaved tasks to storage, and answer.
    Save(Phase),
    /// Take the next step, and answer. Steps do not overlap.
    Step(Step),
    /// Report what the job counted in the tasks that this is about to save.
    Count(Saver),
}

/// What saves tasks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Saver {
    /// The last save.
    Save,
    /// The last wave.
    Wave,
}

/// A step of a wave, or of the output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Gather the pairs of a new wave, and sketch their keys roughly.
    Survey {
        /// The keys that it may cover.
        scope: Scope,
        /// The tasks among them whose pairs are in nodes' hands only.
        unsaved: RangeSet,
        /// The pairs on storage, each with the node that is to send them.
        saved: Vec<(Rank, SavedPiece)>,
    },
    /// Sketch finely the keys that the wave does cover.
    Sample(Scope, Resolution),
    /// Send each pair to its reducer.
    Shuffle {
        /// The first key of each reducer's range, with its rank.
        cuts: KeyList,
        /// About how much each node sends each other.
        bytes_per_pair: u64,
        /// Keys too heavy for any inbox, ascending. Senders leave their values on storage.
        giants: Vec<Vec<u8>>,
    },
    /// Reduce what arrived, and make the result durable.
    Reduce {
        /// Names the files.
        phase: Phase,
        /// Whether to call the reducer though there are no pairs.
        even_if_empty: bool,
    },
    /// Fill the folder that will become the output.
    Assemble {
        /// Names the folder.
        phase: Phase,
        /// The work, each with its node.
        chores: Vec<(Rank, Chore)>,
    },
}

/// Some keys of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The stage.
    pub stage: Stage,
    /// Only keys of these groups,
    pub groups: RangeSet,
    /// and within this range.
    pub keys: KeyRange,
}

/// One node's share in assembling the output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Chore {
    /// Check a part's file, and give it a second name in the output.
    Link {
        /// The part.
        part: Content,
        /// Its name there.
        name: String,
        /// To date it with before the check, so that any later write shows.
        date: SystemTime,
    },
    /// Write a stretch of a joined file. Stretches meet at round offsets, so no two hosts write to
    /// one page.
    Copy {
        /// The file's name in the output.
        name: String,
        /// Where the stretch starts.
        offset: u64,
        /// What goes there: a file, an extent of it, and the bytes wanted from that.
        sources: Vec<(String, Extent, Range<u64>)>,
    },
}

impl Orders {
    /// Splits orders among those whose reports were added up for them. A task that several
    /// finished is accepted from the first alone.
    pub fn split(self, claimants: &[Claimant]) -> Vec<Self> {
        let Deal { mut accepted, now, ahead, decided, pace } = self.deal;
        let now = share_out(now, claimants, |demand| demand.now);
        let ahead = share_out(ahead, claimants, |demand| demand.ahead);
        let orders_for = |(claimant, (now, ahead)): (&Claimant, _)| {
            let own = claimant.finished.within(&accepted);
            accepted.remove(&own);
            Self {
                deal: Deal { accepted: own, now, ahead, decided: decided.clone(), pace },
                commands: self
                    .commands
                    .iter()
                    .map(|command| command.for_ranks(&claimant.ranks))
                    .collect(),
            }
        };
        claimants.iter().zip(now.into_iter().zip(ahead)).map(orders_for).collect()
    }
}

impl Pace {
    /// With times that are safe to calculate with, whatever a peer sent.
    #[must_use]
    pub fn bounded(self) -> Self {
        let task_time = self.task_time.map(|time| time.min(Duration::from_secs(u32::MAX.into())));
        Self { pause: self.pause.min(Duration::from_secs(1)), task_time, ..self }
    }
}

impl Command {
    fn for_ranks(&self, ranks: &Range<u32>) -> Self {
        fn addressed<T: Clone>(items: &[(Rank, T)], ranks: &Range<u32>) -> Vec<(Rank, T)> {
            items.iter().filter(|(rank, _)| ranks.contains(&rank.0)).cloned().collect()
        }
        match self {
            Self::Step(Step::Survey { scope, unsaved, saved }) => Self::Step(Step::Survey {
                scope: scope.clone(),
                unsaved: unsaved.clone(),
                saved: addressed(saved, ranks),
            }),
            Self::Step(Step::Assemble { phase, chores }) => {
                Self::Step(Step::Assemble { phase: *phase, chores: addressed(chores, ranks) })
            }
            for_all => for_all.clone(),
        }
    }
}

impl Phase {
    /// Gives the next number, and counts it as used.
    pub fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Consecutive tasks for each claimant, in proportion to what it asked for.
fn share_out(
    mut tasks: RangeSet,
    claimants: &[Claimant],
    asked: fn(Demand) -> u64,
) -> Vec<RangeSet> {
    // The limit keeps the products below from overflowing, whatever a peer sent.
    let asked = || claimants.iter().map(|claimant| u128::from(asked(claimant.demand).min(1 << 48)));
    let (supply, total) = (u128::from(tasks.len()), asked().sum::<u128>().max(1));
    // When tasks are scarce, rounding decides who gets one, and it must not favour the same hosts.
    let luck =
        u128::from(xxh3_64(&(tasks.first().unwrap_or(0) ^ total as u64).to_le_bytes())) % total;
    let (mut so_far, mut given) = (0, 0);
    let share = |asked| {
        so_far += asked;
        let due = (supply * so_far + luck) / total;
        tasks.take((due - std::mem::replace(&mut given, due)) as u64)
    };
    asked().map(share).collect()
}
