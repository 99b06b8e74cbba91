//! Nodes' tables on one state folder. The tests on real processes cover resumes.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use clap::{Args, Command, FromArgMatches};
use logstep_api::{Context, Emit, Job, Pairs, Part, Plan, Setting, TaskId, UseTable, Watching};
use logstep_launcher::options::ClusterOptions;
use logstep_store::anchor::Anchor;
use tempfile::TempDir;

use super::*;

const LAUNCH: u64 = 7;

struct Watched;

impl Job for Watched {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn watching(&self) -> Option<Watching> {
        Some(Watching { is_watched: true, ..Watching::default() })
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(0))
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        Ok(())
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }
}

struct Cluster {
    folder: TempDir,
    spec: JobSpec,
}

impl Cluster {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let matches = ClusterOptions::augment_args(Command::new("job")).get_matches_from(["job"]);
        let options = ClusterOptions::from_arg_matches(&matches).unwrap();
        let spec = JobSpec::new(Arc::new(Watched), &folder.path().join("out"), &options).unwrap();
        fs::create_dir(&spec.state).unwrap();
        Review::default().write(&spec, &Anchor::new(&spec.state), LAUNCH, 0).unwrap();
        Self { folder, spec }
    }

    fn node(&self) -> Arc<Table> {
        Table::of(&self.spec, Some((Anchor::new(&self.spec.state), LAUNCH))).unwrap()
    }

    /// Has a node note an attempt that has found some paths as they are paired.
    fn attempt(&self, node: &Table, found: &[(&str, Version)]) -> Result<()> {
        let used = |(name, version): &(&str, Version)| Use {
            path: self.folder.path().join(name),
            version: version.clone(),
        };
        node.note_uses(found.iter().map(used).collect(), false).and_then(|()| node.sync())
    }

    fn files(&self) -> Vec<PathBuf> {
        files::list(&launch_folder(&self.spec.state, LAUNCH), |name| name.ends_with(USES)).unwrap()
    }
}

#[test]
fn nodes_that_use_what_the_first_has_used_write_nothing_and_must_agree_with_it() {
    let cluster = Cluster::new();
    for _ in 0..5 {
        cluster.attempt(&cluster.node(), &[("a", Version::Absent)]).unwrap();
    }
    assert_eq!(cluster.files().len(), 1);
    let odd = cluster.node();
    let error =
        cluster.attempt(&odd, &[("b", Version::Absent), ("a", Version::Folder)]).unwrap_err();
    assert!(error.to_string().contains("/a was absent, and is now a folder"), "{error}");
    cluster.attempt(&odd, &[("b", Version::Folder)]).expect("the failed attempt has added nothing");
    fs::create_dir(cluster.folder.path().join("b")).unwrap();
    check_agreement(&cluster.spec, &Anchor::new(&cluster.spec.state), LAUNCH, 1, &|| {}).unwrap();
}

#[test]
fn two_versions_that_no_node_has_both_seen_are_found_before_the_output_is_made() {
    let cluster = Cluster::new();
    cluster.attempt(&cluster.node(), &[("a", Version::Absent)]).unwrap();
    cluster.attempt(&cluster.node(), &[("rare", Version::Absent)]).unwrap();
    cluster.attempt(&cluster.node(), &[("rare", Version::Folder)]).unwrap();
    let error =
        check_agreement(&cluster.spec, &Anchor::new(&cluster.spec.state), LAUNCH, 1, &|| {})
            .unwrap_err();
    assert!(error.to_string().contains("/rare was"), "{error}");
}

#[test]
fn a_leader_shows_that_it_gets_on_and_the_next_goes_on_from_there() {
    let (cluster, paths) = (Cluster::new(), 2 * last_check::BATCH + 1);
    let names = Vec::from_iter((0..paths).map(|it| it.to_string()));
    let found = Vec::from_iter(names.iter().map(|it| (it.as_str(), Version::Absent)));
    cluster.attempt(&cluster.node(), &found).unwrap();
    let ticks = || {
        let (ticks, anchor) = (AtomicUsize::new(0), Anchor::new(&cluster.spec.state));
        check_agreement(&cluster.spec, &anchor, LAUNCH, 1, &|| _ = ticks.fetch_add(1, Relaxed))
            .unwrap();
        ticks.into_inner()
    };
    assert_eq!(ticks() - ticks(), 2 * last_check::BATCH);
}

#[test]
fn a_leader_waits_for_a_path_that_it_misses_for_a_moment() {
    let cluster = Cluster::new();
    cluster.attempt(&cluster.node(), &[("mounted", Version::Folder)]).unwrap();
    let mut mount = std::process::Command::new("sh");
    let mut mount = mount
        .args(["-c", "sleep 0.5; mkdir mounted"])
        .current_dir(&cluster.folder)
        .spawn()
        .unwrap();
    let checked =
        check_agreement(&cluster.spec, &Anchor::new(&cluster.spec.state), LAUNCH, 2, &|| {});
    assert!(mount.wait().unwrap().success());
    checked.unwrap();
}

#[test]
fn an_empty_log_of_a_database_that_an_earlier_release_has_stored_is_as_good_as_none() {
    let receipt = logstep_api::Receipt::without_sum(<_>::default());
    let used = Use { path: "db-wal".into(), version: Version::File { receipt, is_read: true } };
    assert_eq!(used.difference(&Version::Absent, &<_>::default(), &mut |_| true), None);
}

#[test]
fn a_file_that_is_cut_short_keeps_its_whole_frames_and_any_other_damage_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let (path, [first, second]) =
        (folder.path().join("f"), ["a", "b"].map(|it| journal::frame(it).unwrap()));
    let whole = [&first[..], &second].concat();
    let read = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        journal::read(&path).map(|frames| frames.unwrap().len())
    };
    for end in first.len()..whole.len() {
        assert_eq!(read(&whole[..end]).unwrap(), 1);
    }
    assert_eq!(read(&[first.clone(), vec![0; second.len()]].concat()).unwrap(), 1);
    for place in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[place] ^= 4;
        assert!(read(&damaged).is_err(), "{place}");
    }
}
