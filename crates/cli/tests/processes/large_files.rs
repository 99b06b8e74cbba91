//! One large pair of FASTQ files, spread over the nodes.

use std::fs;

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
    wait_until,
};

/// One patient, whose reads `pack` turns into the files `R1` and `R2`, in about 50 tasks.
pub fn campaign(pack: &str) -> Job {
    let mut job = Job::new().answered_by("cat cohort.vcf.gz");
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 1M --depth 30 && logstep index ref.fa
         for mate in R1 R2; do gzip -dc reads/*/*_$mate.fq.gz | {pack} >$mate; done
         printf 'patient,sample,lane,fastq_1,fastq_2\\np,s,1,R1,R2\\n' >one.csv"
    ));
    let task_size = (fs::metadata(job.path("R1")).unwrap().len() / 50).to_string();
    job = job.args(["logstep", "call", "--reference", "ref.fa", "--samples", "one.csv"]);
    job = job.args(["--task-size", &task_size]);
    job.run("--serial").assert_success();
    job.sh("cp out/cohort.vcf.gz expected");
    job.reset();
    job
}

#[test]
fn gzip_bgzf_and_plain_files_give_the_serial_vcf_on_any_cluster() {
    for pack in ["gzip -1", "bgzip", "cat"] {
        let job = campaign(pack);
        job.finish(job.start_hosts(&[2, 1, 3], "--threads 1 --memory 32MiB"));
        assert!(job.reported("total_tasks") >= 50.0);
        assert!(!job.state().join("scratch").exists());
        job.reset();
        job.check("--nodes 2 --threads 3");
    }
}

#[test]
fn threads_inflate_their_slices_of_one_file_side_by_side() {
    let job = campaign("split -b 9000000 --filter 'gzip -4'");
    job.finish([job.start("--nodes 2 --threads 16 --memory 1GiB")]);
    let text_bytes = 2.0 * job.reported("counters/bases");
    assert!(job.reported("counters/text_bytes_inflated_ahead") > text_bytes / 10.0);

    // A wrong checksum in the middle of the file, and a quality that is wrong but well-formed. Only
    // the sums that are handed from slice to slice can show either.
    job.sh("gzip -dc R2 >text; head -c 9000000 text | gzip -1 >first; tail -c +9000001 text | gzip -1 >rest");
    for spoil in [
        "head -c -8 first; printf 1234; tail -c 4 first",
        "head -c 9000000 text | sed '40000s/./!/' | gzip -1 | head -c -8; tail -c 8 first",
    ] {
        job.reset();
        job.sh(&format!("({spoil}; cat rest) >R2"));
        job.run("--nodes 2 --threads 16 --memory 1GiB")
            .assert_refused(&["R2", "checksum is wrong"]);
        job.assert_no_output();
    }
}

#[test]
fn a_job_resumes_from_the_middle_of_a_file() {
    let job = campaign("gzip -1");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    // Cursors are stored in the background. Each file's first ten have 40 bytes each in an index.
    let indexed = "cat out.state/scratch/cursors/*/*.index 2>/dev/null | wc -c";
    wait_until("its cursors are stored", || job.sh(indexed).trim().parse::<u64>().unwrap() >= 800);
    host.kill();
    job.sh("cp -a out.state backup");
    // With the start of each file spoilt, only a job that does not go back there can succeed. Its first
    // bytes are spared, since they tell its format.
    job.sh("for f in R1 R2; do cp -p $f $f.whole
            head -c 5000 /dev/zero | dd of=$f seek=8 conv=notrunc; touch -r $f.whole $f; done");
    job.run("--nodes 3 --threads 1").assert_refused(&["R1 was edited"]);
    job.finish([job.start("--nodes 3 --threads 1 --trust-dates")]);

    // Cursors are only a help.
    job.reset();
    job.sh("mv R1.whole R1; mv R2.whole R2; mv backup out.state; rm -r out.state/scratch/cursors");
    job.finish([job.start("--nodes 3 --threads 1")]);
}

#[test]
fn a_kill_between_a_save_and_its_cursors_costs_no_saved_task() {
    let job = campaign("gzip -1");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    host.kill();
    // Whenever that kill has come, an index now lags behind the saved tasks, and ends within an entry.
    job.sh("find out.state -name '*.index' -path '*/cursors/*' -exec truncate -s '<100' {} +");
    let saved = job.count("saved_tasks") as f64;
    job.finish([job.start("--nodes 3 --threads 1")]);
    assert_eq!(job.reported("tasks_run"), job.reported("total_tasks") - saved);
}

#[test]
fn evidence_stands_for_all_of_a_lane_that_was_touched_while_half_read() {
    let job = campaign("cat");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    host.kill();
    job.sh("touch R1 R2");
    job.finish([job.start("--threads 3")]);
    job.sh("mv out old");
    job.reset();
    job.finish([job.start("--threads 3 --reuse old")]);
    assert_eq!(job.reported("total_tasks"), 1.0);

    job.reset();
    job.sh("sed -i 202y/ACGT/CGTA/ R1");
    job.run("--threads 3 --reuse old").assert_success();
    assert!(job.reported("total_tasks") >= 50.0);
}

#[test]
fn hosts_may_die_while_they_hand_over_cursors() {
    let job = campaign("gzip -1");
    let mut hosts = job.start_hosts(&[1; 4], "--threads 1 --save-every 1ms");
    for saved in [0, 5] {
        job.await_saved_over(saved);
        hosts.remove(0).kill();
    }
    job.finish(hosts);
}

#[test]
fn damage_anywhere_in_a_large_file_gives_an_error_and_no_output() {
    let job = campaign("gzip -1");
    job.sh("cp R1 R1.whole; cp R2 R2.whole");
    for (spoil, file) in [
        ("head -c -8 R1.whole >R1; printf 1234 >>R1; tail -c 4 R1.whole >>R1", "R1"),
        ("head -c -8 R2.whole >R2; printf 1234 >>R2; tail -c 4 R2.whole >>R2", "R2"),
        ("printf x | dd of=R2 bs=1 seek=3000000 conv=notrunc", "R2"),
        ("head -c 5000000 R1.whole >R1", "R1"),
        ("gzip -dc R1.whole | head -n -4 | gzip -1 >R1", "R1"),
    ] {
        job.sh(&format!("cp R1.whole R1; cp R2.whole R2; {spoil}"));
        job.run("--nodes 4 --threads 1").assert_refused(&[file]);
        job.assert_no_output();
        job.reset();
    }
}

#[test]
fn a_truncated_file_can_be_repaired_though_some_of_it_is_saved() {
    let job = campaign("gzip -1");
    job.sh("mv R1 R1.whole; head -c 9000000 R1.whole >R1");
    job.run("--nodes 2 --threads 1 --save-every 1ms").assert_refused(&["R1", "truncated"]);
    assert!(job.count("saved_tasks") > 0);
    job.sh("mv R1.whole R1");
    job.finish([job.start("--nodes 3 --threads 1")]);
}

/// A campaign with `R1.sound`, and `R1.damaged`, which only its last checksum gives away.
fn campaign_with_hidden_damage() -> Job {
    // Stored blocks, in which one base can be changed in place.
    let job = campaign(
        "python3 -c 'import gzip, sys; sys.stdout.buffer.write(gzip.compress(sys.stdin.buffer.read(), 0))'",
    );
    let mut damaged = fs::read(job.path("R1")).unwrap();
    let bases = damaged[100_000..].split_mut(|&byte| byte == b'\n');
    for line in bases.filter(|line| line.iter().all(|it| b"ACGT".contains(it))).take(5000) {
        line.reverse();
    }
    job.sh("mv R1 R1.sound");
    job.write("R1.damaged", damaged);
    job
}

#[test]
fn damage_that_is_repaired_before_any_task_has_noticed_it_is_not_committed() {
    let job = campaign_with_hidden_damage();
    job.sh("cp R1.damaged R1; touch -r R1.sound R1");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    host.kill();
    job.sh("cp -p R1.sound R1; rm -r out.state/scratch");
    job.run("--nodes 2 --threads 1").assert_refused(&["R1 was edited", "--overwrite"]);
    // Where dates are trusted, the slices still fail to fit.
    job.run("--nodes 2 --threads 1 --trust-dates").assert_refused(&[
        "sample s",
        "touch",
        "--overwrite",
    ]);
    job.assert_no_output();
    job.sh("touch R1");
    job.finish([job.start("--nodes 2 --threads 1 --overwrite")]);
}

#[test]
fn no_slice_of_a_damaged_file_survives_a_repair_that_keeps_its_size_and_time() {
    let job = campaign_with_hidden_damage();
    // Without its last record, the log is that of a job which was killed before it could fail.
    for loss in [
        "true",
        "rm -r out.state/scratch",
        "rm out.state/log/.*-spare $(ls out.state/log/[0-9]* | tail -n 1)",
    ] {
        job.reset();
        job.sh("cp R1.damaged R1; touch -r R1.sound R1");
        job.run("--nodes 2 --threads 1 --save-every 1ms")
            .assert_refused(&["R1", "checksum is wrong"]);
        assert!(job.count("saved_tasks") > 0);
        job.sh(&format!("cp -p R1.sound R1; {loss}"));
        job.finish([job.start("--nodes 2 --threads 1")]);
    }
}

#[test]
fn the_slices_of_a_lane_never_mix_two_versions_of_it() {
    let job = campaign("cat");
    job.sh("sed '5002,9002{/^[ACGT]*$/y/ACGT/TGCA/}' R1 >edited; touch -r R1 edited");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    job.sh("cp -p R1 R1.sound; mv edited R1; rm hold");
    host.wait().assert_refused(&["R1 was edited", "changed while the job ran"]);
    job.assert_no_output();
    job.sh("mv R1.sound R1");
    job.finish([job.start("--nodes 2 --threads 1")]);
}

#[test]
fn a_chore_as_a_lane_is_read_stops_nothing() {
    let job = campaign("gzip -1");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(10);
    job.sh("chmod g+w R1; ln R1 link; cp -p R2 moved; mv moved R2; rm hold");
    job.finish([host]);
    assert_eq!(job.reported("tasks_run"), job.reported("total_tasks"));
}

#[test]
fn lanes_that_are_restored_from_tar_cost_no_saved_work_and_hide_no_later_edit() {
    let job = campaign("cat");
    job.write("hold", "");
    let (held, options) =
        (["env", &job.preload("held_reads")], "--nodes 1 --threads 1 --save-every 1ms");
    let host = job.start_under(&held, options);
    job.await_saved_over(10);
    host.kill();
    let saved = job.count("saved_tasks");
    job.sh("rm hold; tar cf archive R1 R2; rm R1 R2; tar xf archive");
    let _ = job.start_faulty(Calls::first("mkdir", "*.staging"), Fault::Kill, options).wait();
    job.assert_no_output();
    assert!(job.count("saved_tasks") > saved);
    job.sh("touch -r R1 date; printf N | dd of=R1 bs=1 seek=5000 conv=notrunc; touch -r date R1");
    job.run(options).assert_refused(&["R1 was edited"]);
    job.sh("tar xf archive");
    job.finish([job.start(options)]);
    assert_eq!(job.reported("tasks_run"), 0.0);
}

#[test]
fn each_byte_of_a_lane_is_asked_for_once() {
    let mut job = campaign("gzip -1");
    let bytes =
        ["R1", "R2"].map(|file| job.path(file).metadata().unwrap().len()).iter().sum::<u64>()
            as f64;
    for (task_size, most) in [("1GiB", 1.0), ("4MiB", 1.05)] {
        job.reset();
        job.set("--task-size", task_size);
        job.run("--nodes 1 --threads 1 --memory 1GiB").assert_success();
        let read = job.reported("counters/input_bytes_read");
        assert!(bytes <= read && read <= most * bytes, "{read} of {bytes} bytes");
    }
}

#[test]
fn a_lane_that_is_touched_before_any_of_it_is_saved_stops_nothing() {
    let job = campaign("cat");
    job.write("hold", "");
    let held = ["env", &job.preload("held_reads")];
    let host = job.start_under(&held, "--nodes 1 --threads 1 --save-every 1h");
    wait_until("it is listed, and at work", || job.count("done_tasks") > 0);
    host.kill();
    job.sh("chmod g+w R1 R2");
    job.finish([job.start("--nodes 2 --threads 1")]);
}
