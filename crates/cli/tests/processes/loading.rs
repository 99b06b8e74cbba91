//! Shared files on the rig: what the file server really serves, and faults in mid-load.

use crate::harness::{Host, Job, MIB, Pipeline, Rig, Signal, data, wait_until};

const HOSTS: usize = 5;
const TABLE_BYTES: usize = 160 * MIB;
/// The link's counter includes every packet's headers.
const ONE_READ_BYTES: usize = TABLE_BYTES / 1448 * 1514;

struct Scene {
    hosts: Vec<Host>,
    job: Job,
    rig: Rig,
    served_before: usize,
}

impl Scene {
    /// A job whose every task checks its host's copy of a table that no host has cached.
    fn start() -> Option<Self> {
        let rig = Rig::up(HOSTS)?;
        let table = rig.shared().join("table").to_str().unwrap().to_owned();
        let mut job = Job::stream(&[&data::skewed(10_000)], Pipeline::default()).args([
            "--task-size",
            "500",
            "--share",
            &table,
            "--map",
            r#"cmp "$LOGSTEP_SHARED/table" table && cat"#,
        ]);
        job.sh(&format!("head -c {TABLE_BYTES} /dev/urandom | tee table >'{table}'"));
        job.store_in(&rig.shared());
        let served_before = rig.act("served").parse().unwrap();
        let hosts = (0..HOSTS).map(|host| rig.start(&job, host, "--threads 1 --suspect-after 3s"));
        Some(Self { hosts: hosts.collect(), job, rig, served_before })
    }

    /// What storage has served, over what one read of the table takes.
    fn served(&self) -> f64 {
        let bytes = self.rig.act("served").parse::<usize>().unwrap() - self.served_before;
        bytes as f64 / ONE_READ_BYTES as f64
    }

    /// Strikes a quarter of the way through. The rest must finish with the fault still in place,
    /// and read again only the little that was lost.
    fn survives(fault: impl FnOnce(&mut Self)) {
        let Some(mut scene) = Self::start() else { return };
        wait_until("the load is under way", || scene.served() > 0.25);
        fault(&mut scene);
        wait_until("the output appears", || scene.job.output().exists());
        assert!(scene.served() < 1.25, "storage served {:.2}x", scene.served());
        scene.rig.act("heal");
        scene.hosts.iter().for_each(|host| host.signal_all(Signal::CONT));
        scene.job.finish(scene.hosts);
    }
}

#[test]
fn the_file_server_serves_each_byte_once() {
    let Some(mut scene) = Scene::start() else { return };
    scene.job.finish(scene.hosts.drain(..));
    assert!(scene.served() <= 1.05, "storage served {:.3}x", scene.served());
}

#[test]
fn a_load_outlives_its_dealer_and_feeds_the_host_that_replaces_it() {
    Scene::survives(|scene| {
        scene.hosts.remove(0).kill();
        scene.hosts.push(scene.rig.start(&scene.job, 0, "--threads 1 --suspect-after 3s"));
    });
}

#[test]
fn a_load_outlives_a_paused_reader() {
    Scene::survives(|scene| scene.hosts[4].signal_all(Signal::STOP));
}

#[test]
fn a_load_outlives_a_reader_that_is_cut_off() {
    Scene::survives(|scene| _ = scene.rig.act("cut 3 0,1,2,4"));
}
