//! The output equals the Unix pipeline's, whatever the cluster.

use std::fs;

use crate::harness::{Job, MIB, Pipeline, Signal, data, machine, wait_until};

/// Files cut in the middle of lines, with an empty one between them and no newline at the end.
fn awkward(pipeline: Pipeline) -> Job {
    let bytes = data::arbitrary(4 * MIB);
    let files = [&bytes[..1001], &[], &bytes[1001..1002], &bytes[1002..MIB], &bytes[MIB..]];
    Job::stream(&[&files[..], &[b"unended"]].concat(), pipeline).args(["--task-size", "16KiB"])
}

const COMMANDS: Pipeline = Pipeline { map: r"tr 'a-m\0' 'n-z\001'", reduce: "uniq -c" };

#[test]
fn the_serial_run_equals_the_pipeline() {
    awkward(Pipeline::default()).check("--serial");
    awkward(COMMANDS).check("--serial");
}

#[test]
fn a_few_nodes_equal_the_pipeline() {
    for job in [awkward(Pipeline::default()), awkward(COMMANDS)] {
        for nodes in [1, 2, 3, 7] {
            job.check(&format!("--nodes {nodes}"));
        }
    }
}

#[test]
fn many_nodes_equal_the_pipeline() {
    for job in [awkward(Pipeline::default()), awkward(COMMANDS)] {
        for nodes in [64, 257] {
            job.check(&format!("--nodes {nodes} --memory 32MiB"));
        }
    }
}

#[test]
fn every_kind_of_radix_equals_the_pipeline() {
    let job = awkward(Pipeline::default());
    for radix in ["auto", "2", "5", "2x3x4", "4x8", "direct"] {
        job.check(&format!("--nodes 23 --radix {radix}"));
    }
}

#[test]
fn hosts_with_unequal_node_counts_equal_the_pipeline() {
    let job = awkward(COMMANDS);
    for radix in ["auto", "2", "4x4", "gateways", "direct"] {
        job.finish(job.start_hosts(&[1, 7, 2, 3], &format!("--radix {radix}")));
        job.reset();
    }
}

#[test]
fn inputs_with_next_to_nothing_in_them_equal_the_pipeline() {
    for input in [&b""[..], b"\n", b"k", b"k\t\nk\n\t\n\nk\t\n"] {
        for pipeline in [Pipeline::default(), Pipeline { map: "cat", reduce: "uniq -c" }] {
            let job = Job::stream(&[input], pipeline);
            job.check("--serial");
            job.check("--nodes 3");
        }
    }
    let job = Job::stream(&[b"a\nb\n"], Pipeline { map: "true", reduce: "wc -l" });
    job.check("--serial");
    job.check("--nodes 3");
}

#[test]
fn a_combiner_shrinks_each_task_and_keeps_the_answer() {
    let sum = r#"awk -F '\t' '$1 "" != key { if (NR > 1) print key "\t" n; key = $1; n = 0 }
        { n += $2 } END { if (NR) print key "\t" n }'"#;
    let pipeline = Pipeline { map: r"sed 's/\t.*/\t1/'", reduce: sum };
    let combine = format!("{sum} | tee combined.$$");
    let job = Job::stream(&[&data::skewed(4 * MIB)], pipeline).args(["--combine", &combine]);
    job.check("--serial");
    let lines = |files| job.sh(&format!("cat {files} | wc -l")).trim().parse::<u64>().unwrap();
    assert!((1..lines("in0") * 3 / 4).contains(&lines("combined.*")));
    job.check("--nodes 5");
}

#[test]
fn task_lines_gives_each_mapper_whole_records_and_its_number() {
    let input = data::lines(40_000, |number, _, line| line.extend(format!("{number:09}").bytes()));
    let map = r#"paste - - - - | sed "s/$/ $LOGSTEP_TASK/""#;
    let job = Job::grouping(&input).args(["--task-lines", "40", "--map", map]);
    job.sh(r#"paste - - - - <in0 | awk '{ print $0, int((NR - 1) / 10) }' >expected"#);
    job.check("--serial");
    job.check("--nodes 3");
}

#[test]
fn shared_files_reach_every_command_and_storage_serves_them_once() {
    let map = r#"cmp "$LOGSTEP_SHARED/table" table && test ! -s "$LOGSTEP_SHARED/empty" && cat"#;
    let job = Job::grouping(&data::skewed(10_000)).args(["--task-size", "500"]);
    let job = job.args(["--map", map, "--reduce", map, "--share", "table", "--share", "empty"]);
    let table = data::arbitrary(20 * MIB);
    job.write("table", &table);
    job.write("empty", "");
    job.check("--serial");
    // A straggler's chunks are rightly read again, and on a crowded machine any host may straggle.
    job.finish(job.start_hosts(&[2, 1, 3], "--suspect-after 1h"));
    let read = job.reported("storage_read_bytes") / table.len() as f64;
    assert!((1.0..=1.05).contains(&read), "storage served {read} times the table");
}

#[test]
fn the_status_and_the_report_follow_the_job() {
    let job = Job::paced(&data::skewed(MIB), 40);
    job.allow(20);
    let host = job.start("--nodes 3 --threads 1 --save-every 200ms");
    job.await_saved_over(0);
    wait_until("all nodes are live", || job.count("live_nodes") == 3);
    let status = job.status();
    assert_eq!((&status["state"], &status["total_tasks"]), (&"running".into(), &40.into()));
    assert!(job.count("saved_tasks") <= 20 && job.count("saved_phases") > 0);
    assert!(status["epoch"].is_u64());
    job.assert_no_output();

    job.allow_all();
    job.finish([host]);
    assert_eq!((&job.status()["state"], job.count("saved_tasks")), (&"complete".into(), 40));
    assert_eq!(job.reported("total_tasks"), 40.0);
    assert!(job.reported("tasks_run") >= 40.0);
    assert!(job.reported("storage_read_bytes") >= MIB as f64);
    assert!(job.reported("storage_written_bytes") >= MIB as f64);
    for field in ["wall_seconds", "phases", "epochs", "max_peers", "peak_node_memory_bytes"] {
        assert!(job.reported(field) > 0.0, "{field}");
    }
    for field in ["shared_load_seconds", "shuffle_seconds", "spilled_bytes"] {
        assert!(job.reported(field) >= 0.0, "{field}");
    }
    let names = fs::read_dir(job.output()).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.into_iter().any(|name| name.to_string_lossy().starts_with("part-")));
}

#[test]
fn a_job_needs_no_disk_but_the_shared_one() {
    if !machine::have_root() {
        return;
    }
    let job = Job::grouping(&data::skewed(100 * MIB)).args(["--share", "expected"]);
    for options in ["--serial --memory 32MiB", "--nodes 2 --memory 32MiB"] {
        job.finish([job.start_under(&machine::DISKLESS, options)]);
        job.reset();
    }
}

#[test]
fn a_mappers_background_child_outlives_the_crash_of_another_node() {
    let map = "exec 3<&0; echo $LOGSTEP_TASK >>ran
        (until [ -e go ]; do sleep 0.1; done; cat <&3) &";
    let job = Job::grouping(&data::skewed(100_000)).args(["--task-size", "10000", "--map", map]);
    let host = job.start("--nodes 3 --threads 1");
    wait_until("every node waits for an orphan", || job.attempts().len() >= 3);
    let epoch = job.count("epoch");
    host.nodes()[0].signal(Signal::KILL);
    wait_until("the rest go on", || job.count("epoch") > epoch);
    job.write("go", "");
    job.finish([host]);
}
