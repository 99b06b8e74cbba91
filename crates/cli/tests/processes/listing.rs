//! The nodes list a job's sources, and check them against the saved work.

use std::fs;

use tempfile::TempDir;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::await_verdict,
};

/// For each of four samples. Together they are more than the planning host previews.
const EMPTY_FILES: usize = 9000;

/// A campaign whose samples have thousands of empty lanes too, which must not change its calls.
fn campaign() -> (Job, TempDir, usize) {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 4 --genome-size 30000 --depth 20");
    std::os::unix::fs::symlink(data.path(), job.path("data")).unwrap();
    job.finish([job.start("")]);
    let tasks = job.reported("total_tasks") as usize + 4 * EMPTY_FILES;
    job.reset();

    let mut sheet = fs::read_to_string(job.path("data/samples.csv")).unwrap();
    let names = job.sh("tail -n +2 data/samples.csv | cut -d, -f1,2 | uniq");
    for (number, names) in names.lines().enumerate() {
        fs::create_dir(job.path(&format!("data/empty{number}"))).unwrap();
        (0..EMPTY_FILES)
            .for_each(|file| job.write(&format!("data/empty{number}/{file:04}.fq"), ""));
        sheet += &format!("{names},E,empty{number}/*.fq,\n");
    }
    job.write("data/samples.csv", sheet);
    (job, data, tasks)
}

#[test]
fn a_file_that_cannot_be_read_is_named_and_once_it_is_mended_the_calls_are_the_serial_runs() {
    let (job, _data, tasks) = campaign();
    job.sh("ln -sf nowhere data/empty3/8999.fq");
    job.run("--nodes 2").assert_refused(&["empty3/8999.fq", "line "]);
    job.sh("rm data/empty3/8999.fq; touch data/empty3/8999.fq");
    job.finish(job.start_hosts(&[1, 2], "--memory 32MiB"));
    assert!(job.state().join("listings").exists(), "the nodes did not do the listing");
    assert_eq!((job.count("saved_tasks"), job.count("total_tasks")), (tasks, tasks));
    assert_eq!(job.reported("total_tasks") as usize, tasks);
    job.reset();
    job.check("--serial");
}

#[test]
fn a_file_that_saved_work_has_read_is_refused_by_name_if_it_changes_comes_or_goes() {
    let (job, _data, tasks) = campaign();
    job.write("data/empty3/8999.fq", "not FASTQ\n");
    job.run("--nodes 2 --keep-going").assert_refused(&["empty3/8999.fq"]);
    assert_eq!(job.count("saved_tasks"), tasks - 1);
    job.write("data/empty3/8999.fq", "");

    let refuses_changes = || {
        job.sh("mv data/empty1/0500.fq kept; echo >data/empty1/0500.fq");
        job.run("--nodes 2").assert_refused(&["empty1/0500.fq was 0 bytes"]);
        job.sh("rm data/empty1/0500.fq");
        job.run("--nodes 2").assert_refused(&["empty1/0500.fq"]);
        job.sh("mv kept data/empty1/0500.fq; touch data/empty0/more.fq");
        job.run("--nodes 2").assert_refused(&["empty0/more.fq is a new input"]);
        job.sh("rm data/empty0/more.fq");
    };
    refuses_changes();
    // Tasks run while other sources are listed, so a refused launch may have saved the mended one.
    let unsaved = tasks - job.count("saved_tasks");
    assert!(unsaved <= 1);
    job.finish([job.start("--nodes 3")]);
    assert_eq!(job.reported("tasks_run"), unsaved as f64);
    refuses_changes();
    job.finish([job.start("")]);
}

#[test]
fn saved_work_stands_if_all_its_files_are_archived_but_not_if_only_some_are() {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job =
        Job::call(data.path(), "--patients 2 --genome-size 30000 --depth 20 --task-pairs 500");
    std::os::unix::fs::symlink(data.path(), job.path("data")).unwrap();
    let bad = "data/reads/P0002/00000_R1.fq.gz";
    job.sh(&format!("mv {bad} good; echo 'not FASTQ' >{bad}"));
    job.run("--nodes 2 --keep-going").assert_refused(&["00000_R1"]);
    job.sh(&format!("mv good {bad}; mkdir archive; mv data/reads/P0001/00000_* archive"));
    job.run("--nodes 2").assert_refused(&["P0001/00000_R1"]);
    job.sh("mv data/reads/P0001/* archive");
    job.finish(job.start_hosts(&[1, 1], ""));
    assert_eq!(job.reported("tasks_run"), 1.0);
    job.sh("rm -r data/reads/P0002");
    job.run("").assert_refused(&crate::pinning::GONE);
    job.sh("cp out/samples.csv data");
    job.run("").assert_success();
}

#[test]
fn a_damaged_listing_is_made_again_unless_its_files_have_changed() {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job =
        Job::call(data.path(), "--patients 2 --genome-size 30000 --depth 20 --task-pairs 100000");
    std::os::unix::fs::symlink(data.path(), job.path("data")).unwrap();
    let files = job.sh("ls data/reads/*/*_R1.fq.gz");
    let (saved, bad) = (files.lines().next().unwrap(), files.lines().last().unwrap());
    job.sh(&format!("mv {bad} good; echo 'not FASTQ' >{bad}"));
    job.run("--nodes 2 --keep-going").assert_refused(&[bad.rsplit_once('/').unwrap().1]);
    job.sh(&format!("mv good {bad}"));
    job.sh("find out.state/listings -type f -exec truncate -s 9 {} +");

    job.sh(&format!("cp -p {saved} kept; touch -d yesterday {saved}"));
    job.run("--nodes 2").assert_refused(&["have changed", "cannot read the list of inputs"]);
    job.sh(&format!("mv kept {saved}"));
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.reported("tasks_run"), 1.0);
    let named = job.sh("grep -c '_R1.fq.gz\",$' out.state/provenance.json");
    assert!(named.trim().parse::<usize>().unwrap() >= files.lines().count());
}

#[test]
fn the_hosts_of_a_rerun_share_one_check_and_all_refuse_a_changed_input() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start("")]);
    let list = Job::loopback_hosts(6);
    let rerun = || (0..6).map(|index| job.start(&format!("{list} --host-index {index}")));
    job.run(&format!("{list} --host-index 0")).assert_success();
    await_verdict(&job);
    // A host that came after the second look would make another, so that is held until all have signed.
    job.write("hold", "");
    let later = [1, 2, 3, 4, 5].map(|index| {
        let look = Calls::all("open64", "*/reruns/*/placed");
        job.start_faulty(look, Fault::Hold, &format!("{list} --host-index {index}"))
    });
    let signatures = "for look in out.state/reruns/*/1/*/; do
        [ ! -d $look ] || { date +%N >$look/progress; find $look -path '*/1/host-?'; }; done";
    wait_until("all have signed", || job.sh(signatures).lines().count() == 5);
    job.sh("rm hold");
    job.finish(later);
    // The check, and one second look.
    assert_eq!(job.sh("find out.state/reruns -name verdict").lines().count(), 2);
    job.sh("echo b >>in0");
    rerun().collect::<Vec<_>>().into_iter().for_each(|host| host.wait().assert_refused(&["in0"]));
}

#[test]
fn two_listers_with_a_wrong_mount_do_not_fail_the_third() {
    if !machine::have_root() {
        return;
    }
    let ((job, _data, _), list) = (campaign(), Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index} --nodes 1 --start-wait 5m");
    let sick = [1, 2].map(|index| job.start_under(&["unshare", "--mount"], &options(index)));
    wait_until("they wait for the first", || sick.iter().all(|host| !host.nodes().is_empty()));
    // Only the first epoch's folder, so that no check finds the mount before a listing does.
    job.sh("mkdir -p out.state/listings/1");
    for pid in sick.iter().map(|host| host.pid()) {
        job.sh(&format!("nsenter -t {pid} --mount --wd mount -t tmpfs none out.state/listings/1"));
    }
    job.finish(sick.into_iter().chain([job.start(&options(0))]));
}
