//! Hosts that are lost or lose their address, and cost more than their share.

use std::{
    collections::BTreeMap,
    fs,
    time::{Duration, Instant},
};

use crate::harness::{Host, Job, Signal, machine, wait_until};

/// A job of one task and one key, whose pairs take no time to make, and are reduced to one line.
/// The reducer notes its host, and waits for a file `go`.
struct OneKey {
    job: Job,
    /// Those that are left, by their index.
    hosts: BTreeMap<usize, Host>,
}

impl OneKey {
    /// Returns once the key is being reduced, on one of so many hosts.
    fn start(count: usize) -> Self {
        let map =
            "until [ -e joined ]; do sleep 0.2; done; awk '{ for (n = 0; n < 100000; n++) print }'";
        let reduce = "echo $HOST >>reducers; uniq; until [ -e go ]; do sleep 0.2; done";
        let job = Job::numbered(1, map, reduce);
        let hosts = job.start_numbered(count, "--threads 1 --save-every 1h --suspect-after 10m");
        wait_until("all have joined", || job.count("live_hosts") == count);
        job.write("joined", "");
        let started = Self { job, hosts: hosts.into_iter().enumerate().collect() };
        wait_until("the key is being reduced", || !started.reducers().is_empty());
        started
    }

    /// The host of each attempt at the key.
    fn reducers(&self) -> Vec<usize> {
        let noted = fs::read_to_string(self.job.path("reducers")).unwrap_or_default();
        noted.lines().map(|host| host.parse().unwrap()).collect()
    }

    /// Kills the host that has the key, and waits until another has taken it up.
    fn kill_the_reducers_host(&mut self) {
        self.hosts.remove(self.reducers().last().unwrap()).unwrap().kill();
        wait_until("the key is taken up", || {
            self.hosts.contains_key(self.reducers().last().unwrap())
        });
    }

    fn finish(self) -> Job {
        self.job.write("go", "");
        self.job.finish(self.hosts.into_values());
        self.job
    }
}

#[test]
#[should_panic(expected = "the key was reduced again")]
fn an_idle_hosts_loss_costs_no_reducer() {
    let mut run = OneKey::start(4);
    let busy = run.job.sh("cut -d ' ' -f 2 ran; cat reducers");
    let idle = (1..4).rfind(|host| !busy.contains(&host.to_string())).unwrap();
    run.hosts.remove(&idle).unwrap().kill();
    wait_until("the others go on", || run.job.count("live_hosts") == 3);
    assert!(run.finish().sh("wc -l <reducers") == "1\n", "the key was reduced again");
}

#[test]
#[should_panic(expected = "the pairs were saved")]
fn two_losses_do_not_have_a_quick_map_saved() {
    let mut run = OneKey::start(5);
    run.kill_the_reducers_host();
    run.kill_the_reducers_host();
    assert!(run.job.count("saved_tasks") == 0, "the pairs were saved");
    run.finish();
}

#[test]
#[should_panic(expected = "it has exited for want of its address")]
fn a_host_waits_for_its_address_to_come_back() {
    assert!(machine::have_root(), "it has exited for want of its address, but that takes root");
    let job = Job::numbered(1, "until [ -e go ]; do sleep 0.2; done", "");
    job.sh("ip address add 10.0.0.1/32 dev lo && ip address add 10.0.0.2/32 dev lo");
    let options = "--hosts 10.0.0.1,10.0.0.2 --port 19000 --threads 1 --suspect-after 10m";
    let [first, mut second] = [0, 1].map(|it| job.start(&format!("{options} --host-index {it}")));
    wait_until("both work", || job.count("live_nodes") == 2);

    job.sh("ip address del 10.0.0.2/32 dev lo");
    second.nodes().iter().for_each(|node| node.signal(Signal::KILL));
    let back = Instant::now() + Duration::from_secs(120);
    wait_until("the address is due back", || second.has_exited() || Instant::now() > back);
    let has_given_up = second.has_exited() && second.stderr().contains("no address of this");
    assert!(!has_given_up, "it has exited for want of its address");
    job.sh("ip address add 10.0.0.2/32 dev lo; touch go");
    job.finish([first, second]);
}
