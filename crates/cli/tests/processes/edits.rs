//! Edits of inputs that keep their size and their date, and chores that look like such edits.

use rustix::io::Errno;

use crate::{
    harness::{
        Job, MIB, Signal, data,
        file_faults::{Calls, Fault},
        wait_until,
    },
    views::two_runs,
};

const OPTIONS: &str = "--nodes 3 --threads 1 --save-every 100ms";

/// Changes a byte of a file in place. In the input, the first attempt has read it.
fn edit(job: &Job, file: &str) {
    let task_bytes = job.path(file).metadata().unwrap().len() / 12;
    let offset = job.attempts().first().unwrap_or(&0) * task_bytes + 20_000;
    job.sh(&format!(
        "touch -r {file} date; printf '~' | dd of={file} bs=1 seek={offset} conv=notrunc; touch -r date {file}"
    ));
}

/// Gives a file the same bytes under another inode.
fn copy(job: &Job, file: &str) {
    job.sh(&format!("cp -p {file} copy; mv copy {file}"));
}

/// A job with a shared file, whose hosts have been killed twice. Its first attempt is saved.
fn interrupted() -> Job {
    let job = Job::paced(&data::keyed(3 * MIB, |line, _| line.to_string()), 12).unbatched();
    let job = job.args(["--share", "table"]);
    job.sh("cp in0 table; cp -p in0 old-in0; cp -p table old-table");
    for _ in 0..2 {
        let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
        job.allow(attempts + 4);
        let host = job.start(OPTIONS);
        job.await_saved_over(saved + 3);
        host.kill();
        job.sh("[ -e first-records ] || ls out.state/log/?????????? >first-records");
    }
    job.allow_all();
    job
}

#[test]
fn an_edit_is_refused_before_the_end_and_after_it_and_a_copy_costs_nothing() {
    let job = interrupted();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    for _ in ["unfinished", "finished"] {
        for file in ["in0", "table"] {
            edit(&job, file);
            job.run(OPTIONS).assert_refused(&[&format!("{file} was edited")]);
            job.sh(&format!("cp -p old-{file} {file}"));
            copy(&job, file);
        }
        job.finish([job.start(OPTIONS)]);
        assert!(job.tasks_since(attempts) <= 12 - saved);
    }
}

#[test]
fn so_is_one_of_input_that_was_reduced_without_a_save() {
    let job = Job::grouping(&data::keyed(3 * MIB, |line, _| line.to_string()));
    job.finish([job.start("--nodes 3")]);
    copy(&job, "in0");
    job.finish([job.start("")]);
    edit(&job, "in0");
    job.run("").assert_refused(&["in0 was edited"]);
}

#[test]
fn overwrite_does_again_only_the_phases_that_have_read_the_old_bytes() {
    let job = interrupted();
    let attempts = job.attempts().len();
    edit(&job, "in0");
    job.sh("sort -s -t '\t' -k1,1 in0 >expected");
    job.finish([job.start(&format!("{OPTIONS} --overwrite"))]);
    assert!(job.tasks_since(attempts) < 12);
    copy(&job, "in0");
    job.finish([job.start(OPTIONS)]);
}

#[test]
fn a_copy_needs_no_plan_of_an_earlier_launch() {
    let job = interrupted();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.remove_spares();
    job.sh("rm $(ls -tr out.state/plans/*.basis | sed -n 1p)");
    copy(&job, "in0");
    job.finish([job.start(OPTIONS)]);
    assert!(job.tasks_since(attempts) <= 12 - saved);
}

#[test]
fn damaged_old_records_cost_only_the_tasks_that_they_told_of() {
    let job = interrupted();
    let attempts = job.attempts().len();
    job.remove_spares();
    job.sh("for record in $(sed 1d first-records); do
             printf ZZZZ | dd of=$record bs=1 seek=50 conv=notrunc
         done");
    copy(&job, "in0");
    copy(&job, "table");
    job.run(OPTIONS).assert_refused(&["in0 may have been edited", "is lost", "--overwrite"]);
    job.finish([job.start(&format!("{OPTIONS} --overwrite"))]);
    assert!(job.tasks_since(attempts) < 12);
}

/// Runs `stream` on the folder `in`, which `script` fills. Tasks from `held` on fail until there is a file `go`.
pub fn half_done(script: &str, held: u64, command: &str, options: &str) -> Job {
    let map = format!("[ $LOGSTEP_TASK -lt {held} -o -e go ] && {command}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", &map]);
    let job = job.args(options.split(' '));
    job.sh(&format!("mkdir in; {script}"));
    job.run("--nodes 1 --threads 1 --keep-going").assert_refused(&["saved phase"]);
    job.sh("touch go");
    job
}

/// Writes `EDITED` into a file.
fn mark(job: &Job, file: &str) {
    job.sh(&format!(
        "touch -r {file} date; printf EDITED | dd of={file} bs=1 seek=80000 conv=notrunc; touch -r date {file}"
    ));
}

#[test]
fn a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded() {
    let job = half_done("seq 1000000 1999999 >in/a; echo 1 >in/b", 1, "cat", "--whole-files");
    job.sh("chmod g+w in/a; touch hold");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let (outer, reads) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/in/a"));
    let _slow =
        job.start_faulty_under(&outer, reads, Fault::Hold, &format!("{list} --host-index 0"));
    let others = [1, 2].map(|index| job.start(&format!("{list} --host-index {index}")));
    let is_blamed = others.map(|host| host.wait().stderr.contains("planned the job far sooner"));
    assert!(is_blamed == [false; 2], "a sound host was excluded");
}

#[test]
fn two_tasks_that_have_read_one_stretch_differently_are_both_done_again() {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "in", "--whole-files"]);
    job.sh("seq 10000 >in; sort in in >expected");
    let host = job.start_faulty(Calls::first("pread64", "*/in"), Fault::Spoil, "");
    host.wait().assert_refused(&["gave two tasks different bytes"]);
    job.finish([job.start("")]);
}

#[test]
fn one_error_in_reading_again_does_not_end_a_resume() {
    let job = half_done("seq 1000000 1999999 >in/a; echo 1 >in/b", 1, "cat", "--whole-files");
    copy(&job, "in/a");
    // Planning reads only its start and its end.
    let (outer, calls) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/in/a"));
    let host = job.start_faulty_under(&outer, calls, Fault::Error(Errno::IO), "--nodes 1");
    host.wait().assert_success();
    assert!(job.matching_calls() > 1);
}

#[test]
fn an_edit_is_noticed_in_a_task_that_begins_with_a_compressed_file() {
    let files = "echo first | gzip >in/a.gz; seq 100000 299999 >in/b; seq 1000000 2999999 >in/d
                 for i in $(seq 10 45); do echo $i >in/c$i; done";
    let job = half_done(files, 1, "cat", "--task-size 8MiB");
    mark(&job, "in/b");
    job.run("").assert_refused(&["in/b was edited"]);
}

#[test]
fn an_edit_is_noticed_though_another_input_of_its_phase_has_changed() {
    let files = "seq 1000000 1299999 >in/a; seq 2000000 2299999 >in/b; echo 1 >in/c";
    let job = half_done(files, 2, "cat", "--task-size 8MiB");
    job.sh("echo more >>in/b");
    mark(&job, "in/a");
    job.run("--overwrite").assert_success();
    job.sh("grep -q EDITED out/part-*");
}

#[test]
fn an_edit_is_noticed_though_the_record_of_a_task_that_was_done_again_is_damaged() {
    let job = half_done("seq 1000000 1299999 >in/a; echo 1 >in/b", 1, "cat", "--task-size 8MiB");
    let options = "--nodes 1 --threads 1 --keep-going";
    job.sh("rm go; sed -i 9s/1/2/ in/a");
    job.run(&format!("{options} --overwrite")).assert_refused(&["discards", "saved phase"]);
    // Only the halt follows it.
    let redone = job.sh("ls out.state/log/?????????? | tail -n 2 | head -n 1");
    job.sh("touch go");
    job.run(options).assert_success();
    job.remove_spares();
    job.sh(&format!("printf ZZZZ | dd of={} bs=1 seek=50 conv=notrunc", redone.trim()));
    mark(&job, "in/a");
    job.run("").assert_refused(&["in/a may have been edited"]);
}

#[test]
fn an_edit_is_refused_though_the_mapper_has_stopped_reading_early() {
    let files = "seq 1000000 2999999 >in/a; echo 1 >in/b; cp -p in/a kept";
    let job = half_done(files, 1, "head -n 100000", "--whole-files");
    mark(&job, "in/a");
    job.run("").assert_refused(&["in/a was edited"]);
    job.sh("cp -p kept in/a");
    job.run("").assert_success();
}

/// Its second task runs `command`. The file `new` is its input, with some lines edited.
fn disturbed(lines: u64, command: &str) -> Job {
    let map = format!("cat; [ $LOGSTEP_TASK != 1 ] || ! mkdir once 2>/dev/null || {command}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", &map]);
    job.sh(&format!(
        "seq 1000001 {} | tee in >expected; sed 's/^...[0-9]000$/EDITED!/' in >new",
        1_000_000 + lines
    ));
    job.sh("touch -r in new");
    job.args(["--nodes", "1", "--threads", "1", "--task-size", &(2 * lines).to_string()])
}

#[test]
fn an_input_that_is_replaced_as_the_job_runs_is_not_mixed_with_the_old_one() {
    for (lines, command) in [
        (5600, "mv new in"),
        (201_600, "mv new in"),
        (201_600, "cp -p new in"),
        (201_300, "mv new in"),
    ] {
        let job = disturbed(lines, command);
        job.run("").assert_refused(&["in ", "changed while the job ran"]);
        job.assert_no_output();
        job.sh("sort in >expected");
        job.finish([job.start("--overwrite")]);
    }
}

#[test]
fn the_serial_run_tells_a_chore_from_an_edit_too() {
    let job = disturbed(201_600, "chmod g+w in");
    job.finish([job.start("--serial")]);
    let job = disturbed(201_600, "cp -p new in");
    job.run("--serial").assert_refused(&["in was edited", "changed while the job ran"]);
    job.assert_no_output();
}

#[test]
fn the_same_command_mends_a_job_that_an_edit_has_stopped() {
    let job = disturbed(201_600, "cp -p new $(echo ni | rev)");
    job.run("").assert_refused(&["in was edited", "Run the same command again"]);
    job.sh("sort in >expected");
    job.finish([job.start("")]);
}

#[test]
fn no_chore_stops_a_job() {
    for chore in [
        "chmod g+w in",
        "ln in link",
        "{ cp -p in copy; mv copy in; }",
        "{ tar cf t in; tar xf t; }",
    ] {
        let job = disturbed(201_600, chore);
        job.finish([job.start("")]);
        job.finish([job.start("")]);
    }
}

#[test]
fn an_input_that_keeps_being_replaced_by_a_copy_fails_no_task() {
    let job = Job::grouping(&data::keyed(3 * MIB, |line, _| line.to_string()));
    let job = job.args(["--map", "cat; cp -p in0 copy; mv copy in0"]);
    job.finish([job.start("--nodes 1 --threads 1 --task-size 1MiB")]);
}

#[test]
fn a_whole_file_is_held_to_one_version_only_while_its_own_task_runs() {
    let with_map = |map: &str| {
        let job = Job::new().args(["logstep", "stream", "--input", "in", "--whole-files"]);
        job.sh(
            "mkdir in; seq 1000001 1201300 | tee in/a >in/b; printf '1000001\n1000001\n' >expected
             sed 9999s/1/2/ in/b >new; touch -r in/b new",
        );
        job.args(["--threads", "1", "--map", &format!("head -n 1; cat >/dev/null; {map}")])
    };
    for map in [r#"ln "$LOGSTEP_INPUT" link; rm link"#, "[ $LOGSTEP_TASK = 1 ] || mv new in/b"] {
        let job = with_map(map);
        job.finish([job.start("")]);
    }
    let job = with_map("[ $LOGSTEP_TASK = 0 ] || mv new in/b");
    job.run("").assert_refused(&["in/b was edited", "changed while the job ran"]);
    job.assert_no_output();
}

#[test]
fn a_compressed_input_is_held_to_the_version_that_was_planned() {
    for (chore, is_harmless) in [("chmod g+w in.gz", true), ("cp -p new.gz in.gz", false)] {
        let map = format!("cat; [ $LOGSTEP_TASK != 1 ] || {chore}");
        let job = Job::new().args(["logstep", "stream", "--input", "in.gz", "--map", &map]);
        // The two differ only in the date in their headers.
        job.sh("seq 1000001 1201600 >expected; gzip -n <expected >in.gz; cp in.gz new.gz
                printf x | dd of=new.gz bs=1 seek=5 conv=notrunc; touch -r in.gz new.gz");
        let exit = job.run("--nodes 1 --threads 1 --task-size 256KiB");
        if is_harmless {
            exit.assert_success()
        } else {
            exit.assert_refused(&["in.gz was edited"])
        };
    }
}

#[test]
fn an_edit_that_keeps_a_lanes_size_and_date_is_refused() {
    let (job, _data) = two_runs();
    job.finish([job.start("")]);
    job.sh("lane=$(ls -S data/run1/*/*_R1.fq.gz | sed -n 1p); touch -r $lane date
            printf edit | dd of=$lane bs=1 seek=4100 conv=notrunc; touch -r date $lane");
    job.run("").assert_refused(&["_R1.fq.gz was edited"]);
}

#[test]
fn a_chmod_of_lanes_costs_no_work_even_under_overwrite() {
    let (job, _data) = two_runs();
    job.sh("cd data; for lane in run*/*/*.gz; do gzip -dc $lane >text; gzip <text >$lane; done
            for lane in run1/*/*.gz; do gzip -dc $lane >text; split -b 50K --filter gzip text >$lane; done");
    job.finish([job.start("")]);
    job.sh("touch started");
    for chore in ["chmod -R g+w data/run2", "chmod -R g+w data/run1", "chmod -R g-w data/run1"] {
        job.sh(chore);
        job.finish([job.start("--overwrite")]);
        job.sh("test started -nt out");
    }
    job.sh("rm -r out");
    job.finish([job.start("--overwrite")]);
}

#[test]
fn hosts_that_resume_a_job_share_the_reading_of_what_is_in_doubt_and_miss_no_edit() {
    for is_edited in [false, true] {
        let job = Job::new()
            .args("logstep call --reference ref.fa --samples samples.csv --threads 1".split(' '));
        job.sh("set -e; logstep simulate --output . --patients 2 --genome-size 30k --depth 30 --task-pairs 100
                logstep index ref.fa; mv reads/P0002/00000_R2.fq.gz late; head -c -8 late >last.gz
                ln -s ../../last.gz reads/P0002/00000_R2.fq.gz");
        job.run("--keep-going").assert_refused(&["truncated"]);
        job.sh("cp late last.gz; chmod g+w reads/*/*; touch served hold");
        if is_edited {
            job.sh("it=reads/P0001/00009_R1.fq.gz; touch -r $it date
                    printf '~' | dd of=$it bs=1 seek=99 conv=notrunc; touch -r date $it");
        }
        let (preload, hosts) = (job.preload("counted_reads"), Job::loopback_hosts(3));
        let start =
            |index| job.start_under(&["env", &preload], &format!("{hosts} --host-index {index}"));
        let hosts = [0, 1, 2].map(start);
        // One host has eight threads for it.
        wait_until("several hosts are reading", || job.sh("cat served").lines().count() > 8);
        job.sh("rm hold");
        for exit in hosts.map(|it| it.wait()) {
            match is_edited {
                true => exit.assert_refused(&["00009_R1.fq.gz was edited"]),
                false => exit.assert_success(),
            }
        }
        let number = |script| job.sh(script).trim().parse::<f64>().unwrap();
        let times = number("awk '{ sum += $1 } END { print sum }' served")
            / number("cat reads/*/* | wc -c");
        assert!(is_edited || times < 1.5, "the inputs were read {times} times");
    }
}

#[test]
fn a_restore_from_tar_costs_no_saved_work() {
    let job = interrupted();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    for _ in ["unfinished", "finished"] {
        job.sh("touch in0 table; tar cf archive in0 table; rm in0 table; tar xf archive");
        job.finish([job.start(OPTIONS)]);
        assert!(job.tasks_since(attempts) <= 12 - saved);
    }
}

#[test]
fn dates_are_trusted_only_by_the_launch_that_is_told_to() {
    let job = interrupted();
    edit(&job, "table");
    job.finish([job.start(&format!("{OPTIONS} --trust-dates"))]);
    job.finish([job.start("--trust-dates")]);
    job.run("").assert_refused(&["table was edited"]);
    job.sh("touch table");
    job.run("--trust-dates").assert_refused(&["table was 3"]);
}

#[test]
fn the_users_word_for_a_file_outlasts_its_launch_and_covers_no_later_edit() {
    let job =
        half_done("seq 1000000 1299999 >in/a; seq 3 >in/b; seq 3 >in/c", 1, "cat", "--whole-files");
    mark(&job, "in/a");
    job.run("--assume-unchanged in/b").assert_refused(&["in/a was edited"]);
    job.sh("rm go");
    job.run("--assume-unchanged ./in/a").assert_refused(&["failed: tried"]);
    job.sh("touch go; cp -p in/a assumed; printf LATER | dd of=in/a bs=1 seek=90000 conv=notrunc");
    job.run("").assert_refused(&["in/a was 2400000 bytes"]);
    job.sh("cp assumed in/a");
    job.run("").assert_success();
    job.sh("! grep -q EDITED out/part-*");
}

#[test]
fn more_than_planning_reads_is_checked_by_the_nodes_before_the_output_is_made() {
    let files = "for f in a b; do echo $f >in/$f; truncate -s 2100M in/$f; done; echo c >in/c";
    let job = half_done(files, 2, "head -n 1", "--whole-files");
    job.sh("chmod g+w in/a");
    mark(&job, "in/b");
    job.run("--nodes 2").assert_refused(&[
        "4.1 GiB",
        "before the output is made",
        "in/b was edited",
    ]);
    job.assert_no_output();
    job.run("--nodes 2").assert_success();
    assert!(job.reported("tasks_run") < 3.0);
}

#[test]
fn a_shared_file_that_is_edited_as_it_is_loaded_is_not_used() {
    let job = Job::grouping(b"line\n").args(["--share", "table", "--map", "cat"]);
    job.sh("seq 1000000 1999999 >table; touch hold");
    let (outer, calls) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/table"));
    let host = job.start_faulty_under(&outer, calls, Fault::Hold, "--nodes 1");
    wait_until("it is being loaded", || job.matching_calls() > 0);
    mark(&job, "table");
    job.sh("rm hold");
    host.wait().assert_success();
    // The edit came before the first byte was loaded, so all work has used the new version.
    job.finish([job.start("--nodes 1")]);

    job.reset();
    job.sh("touch hold");
    let later = Calls { numbers: 2..=2, ..Calls::all("pread*", "*/table") };
    let host = job.start_faulty_under(&outer, later, Fault::Hold, "--nodes 1");
    wait_until("it is partly loaded", || job.matching_calls() > 1);
    job.sh("touch -r table date; tr 1 2 <table >new; cp new table; touch -r date table; rm hold");
    host.wait().assert_refused(&["table was edited", "changed while the job ran"]);
    job.assert_no_output();
    job.finish([job.start("--nodes 1")]);
}

#[test]
fn a_new_leader_goes_on_with_the_last_check_of_the_inputs() {
    let job = Job::new().args(["logstep", "stream", "--input", "in"]);
    // So many have their receipts in a file.
    job.sh("mkdir in; seq 3000 | split -l 1 -a 4 - in/; touch hold");
    let host = job.start_faulty(Calls::first("mkdir", "*.staging"), Fault::Hold, "--threads 1");
    wait_until("the check is passed", || job.matching_calls() > 0);
    // Only a check that begins again fails to read them.
    job.sh("for file in out.state/receipts/*/*; do rm $file && mkdir $file; done");
    host.nodes().iter().for_each(|node| node.signal(Signal::KILL));
    assert!(host.wait().status.success(), "the last check of the inputs began again");
}
