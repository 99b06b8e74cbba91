//! On the rig: a host with a slow link or slow storage is excluded, and returns once it is mended.

use crate::harness::{Host, Job, MIB, Pipeline, Rig, data, ms, wait_until};

const OPTIONS: &str = "--threads 1 --memory 256MiB";

/// A job whose hosts are all at work, and that is held up until it is let go.
struct Scene {
    hosts: Vec<Host>,
    job: Job,
    rig: Rig,
}

impl Scene {
    fn new(count: usize, options: &str) -> Option<Self> {
        let rig = Rig::up(count)?;
        let mut job = Job::paced(&data::skewed(48 * MIB), 24);
        job.store_in(&rig.shared());
        job.write("hold", "");
        job.allow(0);
        let options = format!("{OPTIONS} {options}");
        let hosts = (0..count).map(|host| rig.start(&job, host, &options)).collect();
        wait_until("every host is at work", || job.attempts().len() >= count);
        Some(Self { hosts, job, rig })
    }

    /// Lets the map go, and waits for a host to be excluded.
    #[track_caller]
    fn await_exclusion(&self, host: usize, words: &str) {
        self.job.allow_all();
        wait_until("a host is excluded", || !self.job.excluded().is_empty());
        self.job.assert_excluded(host, words);
    }

    #[track_caller]
    fn finish(self) {
        self.job.sh("rm hold");
        wait_until("the output appears", || self.job.output().exists());
        self.rig.act("heal");
        self.job.finish(self.hosts);
    }
}

#[test]
fn a_host_with_a_slow_link_is_excluded_and_stays_out_until_it_is_mended() {
    let Some(scene) = Scene::new(4, "") else { return };
    scene.rig.act("throttle 2 2");
    scene.await_exclusion(2, "its link is slow");
    let epoch = scene.job.count("epoch");
    std::thread::sleep(ms(12_000));
    assert_eq!((scene.job.count("epoch"), scene.job.count("live_nodes")), (epoch, 3));

    // A held reducer is given up at last, and the next epoch takes in whoever is ready.
    scene.rig.act("throttle 10000 2");
    wait_until("it is back", || scene.job.count("live_nodes") == 4);
    assert_eq!(scene.job.excluded(), []);
    scene.finish();
}

#[test]
fn so_is_the_leader_and_one_host_of_two() {
    for (count, sick) in [(4, 0), (2, 0), (2, 1)] {
        let Some(scene) = Scene::new(count, "") else { return };
        scene.rig.act(&format!("throttle 2 {sick}"));
        scene.await_exclusion(sick, "is slow");
        scene.finish();
    }
}

#[test]
fn a_host_whose_writes_are_slow_or_never_return_is_excluded() {
    for kilobytes in [100, 0] {
        let Some(scene) = Scene::new(4, "--save-every 100ms") else { return };
        scene.rig.act(&format!("choke {kilobytes} 1"));
        scene.await_exclusion(1, "its storage is slow");
        scene.finish();
    }
}

#[test]
fn so_it_is_if_no_other_host_has_anything_to_save() {
    let Some(rig) = Rig::up(4) else { return };
    // The first task of host 1 ends before any other.
    let map = "echo 0 >>ran; sign=go; [ $(hostname) = host1 ] && mkdir once && sign=go-host1
        until [ -e $sign ]; do sleep 0.1; done; cat";
    let mut job = Job::paced(&data::skewed(4 * MIB), 4);
    job.set("--map", map);
    job.store_in(&rig.shared());
    let options = format!("{OPTIONS} --save-every 100ms");
    let hosts: Vec<_> = (0..4).map(|host| rig.start(&job, host, &options)).collect();
    wait_until("every host is at work", || job.path("once").exists() && job.attempts().len() >= 4);
    rig.act("choke 0 1");
    job.write("go-host1", "");
    wait_until("a host is excluded", || !job.excluded().is_empty());
    job.assert_excluded(1, "its storage is slow");
    job.write("go", "");
    wait_until("the output appears", || job.output().exists());
    rig.act("heal");
    job.finish(hosts);
}

/// With saves this frequent, the choked host may be the only one that writes in the first.
#[test]
fn the_job_finishes_even_if_such_a_host_has_nobody_to_be_compared_with() {
    for kilobytes in [100, 0] {
        let Some(scene) = Scene::new(4, "--save-every 100ms") else { return };
        scene.rig.act(&format!("choke {kilobytes} 1"));
        scene.job.allow_all();
        scene.finish();
    }
}

/// Each sender writes its values of a giant key to storage, in the middle of the shuffle.
#[test]
fn a_host_whose_writes_hang_in_a_shuffle_is_excluded() {
    let Some(rig) = Rig::up(3) else { return };
    // The last task holds the wave back. It has no pairs, so no save follows it.
    let map = "echo 0 >>ran; [ $LOGSTEP_TASK = 24 ] && until [ -e go ]; do sleep 0.1; done
        until [ $(wc -l <ran) -ge 3 ]; do sleep 0.1; done; sleep 0.1; grep -v '^last$' || true";
    let input = data::keyed(24 * MIB, |_, _| "giant".into());
    let lines = input.iter().filter(|&&byte| byte == b'\n').count().div_ceil(24).to_string();
    let mut job =
        Job::stream(&[&input, b"last\n"], Pipeline { map: "grep -v '^last$'", reduce: "" })
            .args(["--task-lines", &lines]);
    job.set("--map", map);
    job.store_in(&rig.shared());
    let options = "--threads 1 --memory 32MiB --save-every 500ms";
    let hosts: Vec<_> = (0..3).map(|host| rig.start(&job, host, options)).collect();
    job.await_saved_over(23);
    rig.act("choke 0 1");
    job.write("go", "");
    wait_until("the output appears", || job.output().exists());
    job.assert_excluded(1, "");
    rig.act("heal");
    job.finish(hosts);
}

/// The leader's host can no longer open an epoch, and neither can the next in seniority.
#[test]
fn the_job_finishes_though_no_write_of_the_first_two_hosts_returns() {
    let Some(scene) = Scene::new(5, "--save-every 100ms --suspect-after 2s") else { return };
    scene.rig.act("choke 0 0");
    scene.rig.act("choke 0 1");
    scene.job.allow_all();
    wait_until("a reducer runs", || scene.job.path("reducing").exists());
    scene.finish();
}

#[test]
fn a_lossy_link_does_not_keep_the_job_from_finishing() {
    let Some(scene) = Scene::new(4, "") else { return };
    scene.rig.act("lose 5 3");
    scene.job.allow_all();
    let job = &scene.job;
    wait_until("a reducer runs", || job.path("reducing").exists());
    assert!(job.count("epoch") <= 3 && job.excluded().iter().all(|(host, _)| *host == 3));
    scene.finish();
}

#[test]
fn a_slow_file_server_and_slow_links_all_round_are_blamed_on_nobody() {
    let Some(scene) = Scene::new(4, "--save-every 100ms") else { return };
    for slow in ["throttle 60", "throttle 30 0", "throttle 30 1", "throttle 30 2", "throttle 30 3"]
    {
        scene.rig.act(slow);
    }
    scene.job.allow_all();
    scene.job.sh("rm hold");
    scene.job.finish(scene.hosts);
    assert_eq!((scene.job.count("epoch"), scene.job.excluded()), (1, vec![]));
}

#[test]
fn a_host_whose_link_is_too_slow_to_plan_leaves_that_to_another() {
    let Some(rig) = Rig::up(4) else { return };
    // To cut by lines, the planner reads all of the input, which would take it two minutes.
    let mut job = Job::grouping(&data::skewed(32 * MIB)).args(["--task-lines", "20000"]);
    let input = rig.shared().join("in0");
    // A busy MooseFS sets a new file's date some seconds after it is closed, unless it is synced.
    job.sh(&format!("cp in0 {0} && sync {0} && touch -d yesterday {0}", input.display()));
    job.set("--input", input.to_str().unwrap());
    job.store_in(&rig.shared());
    rig.act("throttle 2 0");
    let hosts: Vec<_> = (0..4).map(|host| rig.start(&job, host, OPTIONS)).collect();
    wait_until("the output appears", || job.output().exists());
    job.assert_excluded(0, "its link is slow");
    assert_eq!(job.count("epoch"), 1);
    rig.act("heal");
    rig.act("throttle 10000 0");
    job.finish(hosts);
}
