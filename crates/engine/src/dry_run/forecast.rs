//! How many bytes a job will move through storage if nothing fails, and what would make them fewer.

use std::fmt;

use logstep_api::{Proportions, size::format_size};
use logstep_protocol::budget::Budget;

/// The job. Its groups are taken to be of one size, and its tasks too.
pub struct Workload {
    pub input: u64,
    pub shared: u64,
    pub tasks: u64,
    pub groups: u64,
    pub stages: u8,
    pub proportions: Proportions,
}

/// Nodes that are all alike.
#[derive(Clone, Copy)]
pub struct Cluster {
    pub nodes: u64,
    /// How many of them are too slow to map anything.
    pub starved: u64,
    pub threads: u16,
    pub memory: u64,
}

/// Bytes read plus bytes written.
pub struct Traffic {
    /// With the shared files.
    pub input: u64,
    /// It is written, and read back by the last check.
    pub output: u64,
    /// The pairs between two stages are always saved.
    pub checkpoints: u64,
    /// All that more memory would avoid.
    pub spills: u64,
}

impl Traffic {
    pub fn total(&self) -> u64 {
        self.input + self.output + self.checkpoints + self.spills
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [total, input, output, checkpoints, spills] =
            [self.total(), self.input, self.output, self.checkpoints, self.spills].map(format_size);
        write!(
            f,
            "about {total}: {input} to read the input, {output} to write and check the output, \
             {checkpoints} of checkpoints, {spills} of spills"
        )
    }
}

impl Workload {
    /// The size of the pairs that the tasks emit.
    pub fn pairs(&self) -> u64 {
        self.scaled(self.proportions.mapped)
    }

    pub fn output(&self) -> u64 {
        self.scaled(self.proportions.appended + self.proportions.reduced)
    }

    /// The size of the pairs of all later stages.
    fn chained(&self) -> u64 {
        self.scaled(self.proportions.chained) * u64::from(self.stages.saturating_sub(1))
    }

    /// The most that the state folder holds beside the output.
    pub fn kept(&self, cluster: Cluster) -> u64 {
        let sections = if self.group_fits(cluster) { 0.0 } else { self.proportions.appended };
        self.chained() + self.scaled(sections) + self.group().max(self.pairs().min(cluster.wave()))
    }

    pub fn traffic(&self, cluster: Cluster) -> Traffic {
        // A node keeps copies of what it saves, while they fit.
        let is_read_back = self.chained() > cluster.map_output();
        Traffic {
            input: self.input + self.shared,
            output: 2 * self.output(),
            checkpoints: self.chained() * (1 + u64::from(is_read_back)),
            spills: self.spills(cluster),
        }
    }

    /// Says what would avoid a spill, if there will be one.
    pub fn advice(&self, cluster: Cluster) -> Option<String> {
        if self.spills(cluster) == 0 {
            return None;
        }
        // Each is the least that would do, and a fifth more, since sizes are uneven. So are speeds, and
        // of a few nodes one may get hardly any tasks.
        let enough = |from: u64, with: &dyn Fn(u64) -> Cluster| {
            let growing = std::iter::successors(Some(from), |it| it.checked_add(it / 32 + 1));
            let mut growing = growing.take_while(|&it| it / from.max(1) < 1 << 20);
            let uneven = |it: Cluster| Cluster { starved: u64::from(it.nodes > 1), ..it };
            growing.find(|&it| self.spills(uneven(with(it))) == 0).map(|it| it + it / 5)
        };
        let memory = enough(cluster.memory, &|memory| Cluster { memory, ..cluster });
        let nodes = enough(cluster.nodes, &|nodes| Cluster { nodes, ..cluster });
        let remedies = [
            memory.map(|it| format!("--memory {}MiB", it.div_ceil(1 << 20))),
            nodes.map(|it| format!("{it} nodes")),
            self.group_fits(cluster).then(|| "a smaller --task-size".to_owned()),
        ];
        let remedies: Vec<_> = remedies.into_iter().flatten().collect();
        let (whose, bytes) = match (self.group_fits(cluster), self.groups) {
            (true, _) => ("the pairs of a node's running tasks", self.running(cluster)),
            (false, 0 | 1) => ("the pairs", self.group()),
            (false, _) => ("the pairs of one group", self.group()),
        };
        let (bytes, remedies) = (format_size(bytes), remedies.join(", or "));
        Some(format!("{whose}, about {bytes}, do not fit; these would avoid it: {remedies}"))
    }

    fn spills(&self, cluster: Cluster) -> u64 {
        let overflows = self.running(cluster) > cluster.map_output() / cluster.mappers()
            || self.group() > cluster.map_output();
        // A group of several waves is saved first, and the files that it appends to are vetted and joined.
        let (saves, joins) = match self.group_fits(cluster) {
            true => (0, 0),
            false => (self.pairs(), 3 * self.scaled(self.proportions.appended)),
        };
        joins + if overflows { 2 * self.pairs() } else { saves }
    }

    fn group_fits(&self, cluster: Cluster) -> bool {
        self.group() <= cluster.wave()
    }

    /// The size of one group's pairs.
    fn group(&self) -> u64 {
        self.pairs() / self.groups.max(1)
    }

    /// The size of the pairs of the tasks that a node runs at once.
    fn running(&self, cluster: Cluster) -> u64 {
        let tasks = self.tasks.div_ceil(cluster.nodes).min(cluster.threads.into());
        self.pairs() / self.tasks.max(1) * tasks
    }

    fn scaled(&self, proportion: f64) -> u64 {
        (self.input as f64 * proportion) as u64
    }
}

impl Cluster {
    /// The size of the largest wave.
    pub fn wave(self) -> u64 {
        // A node holds its share of the pairs, and beside that what the others send it.
        let (budget, in_place) = (self.budget(), 1.0 / self.nodes as f64);
        let arriving = Budget::room_for(1 << 20, in_place) as f64 / f64::from(1 << 20);
        match self.nodes {
            1 => budget.wave_bytes(budget.pairs, in_place),
            nodes => {
                (budget.pairs as f64 / (1.0 / self.mappers() as f64 + arriving / nodes as f64))
                    as u64
            }
        }
    }

    fn map_output(self) -> u64 {
        let budget = self.budget();
        let limit = budget.pairs - budget.kept_free(self.nodes == 1);
        self.mappers().saturating_mul((limit - Budget::spill_margin(limit)) as u64)
    }

    fn mappers(self) -> u64 {
        (self.nodes - self.starved).max(1)
    }

    fn budget(self) -> Budget {
        Budget::new(self.memory, self.threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    #[test]
    fn the_advice_ends_a_spill() {
        let proportions = Proportions { mapped: 0.7, chained: 0.0, appended: 0.2, reduced: 0.0 };
        let (input, tasks) = (5000 * GB, 40_000);
        let workload = Workload { input, shared: 0, tasks, groups: 10, stages: 2, proportions };
        let small = Cluster { nodes: 10, starved: 0, threads: 32, memory: 32 * GB };
        assert_eq!(workload.traffic(small).total(), (5000 + 2 * 3500 + 5 * 1000) * GB);

        let advice = workload.advice(small).unwrap();
        let numbers = advice.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u64>);
        let [.., mebibytes, nodes] = numbers.collect::<Vec<_>>()[..] else { panic!("{advice}") };
        for better in [Cluster { memory: mebibytes << 20, ..small }, Cluster { nodes, ..small }] {
            assert_eq!(workload.traffic(better).total(), 7000 * GB, "{advice}");
            assert_eq!(workload.advice(better), None);
        }
    }
}
