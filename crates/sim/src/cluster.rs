//! The commands that a user starts: one on each of some machines, all with the same options.

use std::{ops::Range, path::Path, rc::Rc, time::Duration};

use logstep_engine::{ClusterOptions, options::SaveEvery};

use crate::{
    chance,
    fake::{
        machines::{self, Health, MachineId},
        processes,
        storage::server,
    },
    job::Spec,
    trace::note,
};

pub const INPUTS: &str = "/data";
pub const MORE_INPUTS: &str = "/data/more";
pub const OUTPUT: &str = "/shared/out";
pub const STATE: &str = "/shared/out.state";

/// The most hosts that a cluster has, unless its job says how many.
pub const MAX_HOSTS: usize = 6;

/// Some machines, and the command for each.
#[derive(Clone)]
pub struct Cluster {
    pub machines: Range<MachineId>,
    job: Spec,
    options: ClusterOptions,
    /// The nodes of each host.
    nodes: Vec<u32>,
}

impl Cluster {
    /// A cluster from machine `first` on. Its nodes have little memory, so that small jobs spill.
    pub fn draw(job: &Spec, first: MachineId, suspect_after: Duration) -> Self {
        let least = if job.is_long() && first == 0 { 4 } else { 1 };
        let hosts = chance::among([1, 2, 2, 3, 3, 3, 4, MAX_HOSTS]).max(least);
        let machines = first..first + job.hosts.unwrap_or(hosts);
        for machine in machines.clone() {
            let clock_skew = chance::up_to(2 * Health::MAX_SKEW);
            machines::change(machine, |health| health.clock_skew = clock_skew);
        }
        let addresses: Vec<_> =
            machines.clone().map(|it| machines::address(it).to_string()).collect();
        let mut options = ClusterOptions {
            hosts: Some(addresses.join(",")),
            memory: Some(
                chance::among([256 << 10, 256 << 10, 1 << 20, 16 << 20]).max(job.least_memory()),
            ),
            threads: Some(chance::among([1, 1, 2])),
            radix: chance::among(["auto", "auto", "2", "3", "gateways"]).parse().expect("a radix"),
            save_every: match chance::among([100, 500, 2000, 60_000]) {
                60_000 => SaveEvery::Auto,
                millis => SaveEvery::Fixed(Duration::from_millis(millis)),
            },
            suspect_after,
            start_wait: chance::among([suspect_after, 3 * suspect_after]),
            task_timeout: chance::one_in(4).then_some(Duration::from_secs(90)),
            keep_going: chance::one_in(4),
            overwrite: job.is_edited,
            ..ClusterOptions::default()
        };
        let mut nodes = Vec::from_iter(machines.clone().map(|_| chance::among([1, 1, 2, 2, 3])));
        if job.hosts.is_some() {
            // As a campaign is run: each host has room for a sample, and the engine decides when to save.
            nodes.fill(1);
            (options.memory, options.threads) = (Some(16 << 20), Some(1));
            (options.save_every, options.radix) =
                (SaveEvery::Auto, ClusterOptions::default().radix);
        }
        let ClusterOptions { memory, threads, radix, save_every, .. } = &options;
        note!(
            Events,
            "{nodes:?} nodes: {memory:?} bytes, {threads:?} threads, radix {radix},  \
             saves every {save_every:?}, suspects after {suspect_after:?}"
        );
        Self { machines, job: job.clone(), options, nodes }
    }

    /// Whether a node that hangs in a task has no other thread, and no limit on the task.
    pub fn hangs_with_its_task(&self) -> bool {
        self.options.threads == Some(1) && self.options.task_timeout.is_none()
    }

    /// Starts the command on a machine, as the production program would run it.
    pub fn start(&self, machine: MachineId) {
        note!(Events, "machine {machine}: the command starts");
        let (job, index) = (self.job.clone(), machine - self.machines.start);
        let (host_index, nodes) = (Some(index), Some(self.nodes[index]));
        let options = ClusterOptions { host_index, nodes, ..self.options.clone() };
        machines::change(machine, |health| health.is_off = false);
        server(|server| server.mend_mount(machine, STATE.as_ref()));
        let program = move || logstep_engine::run(job.clone(), Path::new(OUTPUT), &options);
        processes::start(machine, Rc::new(program));
    }
}
