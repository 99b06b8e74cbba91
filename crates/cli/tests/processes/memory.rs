//! Memory limits hold, as the kernel measures them, whatever the keys.

use std::{collections::HashMap, fs, path::PathBuf};

use crate::harness::{Host, Job, MIB, Pipeline, Signal, data, machine, wait_until};

const BUDGET: usize = 32 * MIB;
/// The budget, and the fixed allowance for the program.
const LIMIT: usize = BUDGET + 48 * MIB;

/// Runs the job, and checks its answer and the memory of its largest process.
///
/// The figure is the kernel's high-water mark, which no brief peak escapes. It counts the program's
/// mapped code and shared files too, so it is a little stricter than the promise.
#[track_caller]
pub fn assert_fits(job: &Job, options: &str) {
    let measured = ["time", "--format=%M", "--output=peak", "setpriv", "--pdeathsig=KILL"];
    job.finish([job.start_under(&measured, &format!("--memory {BUDGET} {options}"))]);
    let peak = job.sh("cat peak").trim().parse::<usize>().unwrap() << 10;
    let finding = format!("with {options}, a process held {} MiB", peak / MIB);
    println!("{finding}");
    assert!(peak <= LIMIT, "{finding}");
    // Otherwise the nodes were not measured.
    assert!(peak as f64 >= job.reported("peak_node_memory_bytes") * 0.9, "{finding}");
}

/// One key has 50 times the share of one node in 64, which is over twice a node's memory.
fn giant_key() -> Job {
    let key = |_, rng: &mut fastrand::Rng| match rng.u8(..64) {
        ..50 => "giant".to_owned(),
        _ => format!("{:x}", rng.u32(..)),
    };
    Job::stream(&[&data::keyed(128 * MIB, key)], Pipeline { map: "", reduce: "cat" })
}

#[test]
fn one_key_of_50_times_the_mean_and_three_times_the_memory() {
    assert_fits(&giant_key(), "--nodes 64");
}

#[test]
fn the_giant_key_with_the_limit_enforced_by_a_cgroup_for_each_node() {
    let Some(cgroups) = Cgroups::new() else { return };
    let job = giant_key().args(["--map", "until [ -e go ]; do sleep 0.2; done; cat"]);
    if job.sh("stat -f -c %T .") == "tmpfs\n" {
        machine::skip("on tmpfs, what a node spills is charged to its cgroup");
        return;
    }
    let host = job.start(&format!("--nodes 64 --threads 1 --memory {BUDGET}"));
    wait_until("the nodes are live", || job.count("live_nodes") == 64);
    let nodes = host.nodes();
    nodes.iter().for_each(|node| cgroups.confine(node.pid));
    job.write("go", "");
    job.finish([host]);
    assert_eq!(nodes.iter().map(|node| cgroups.kills(node.pid)).sum::<u64>(), 0);
}

#[test]
fn a_command_that_the_kernel_kills_for_its_memory_is_not_taken_for_an_outsiders_victim() {
    let Some(cgroups) = Cgroups::new() else { return };
    // The first attempt starts outside the cgroup.
    let map = "until [ -e go ]; do sleep 0.2; done; if mkdir first; then exit 1; fi
        if mkdir once; then head -c 1G /dev/zero | tail -n 1 | wc -c; fi; cat";
    let job = Job::grouping(b"a\n").args(["--map", map]);
    let host = job.start(&format!("--nodes 1 --threads 1 --memory {BUDGET}"));
    wait_until("the node is live", || job.count("live_nodes") == 1);
    host.nodes().iter().for_each(|node| cgroups.confine(node.pid));
    job.write("go", "");
    let exit = host.wait();
    assert!(exit.status.success() && !exit.stderr.contains("was killed: "), "{}", exit.stderr);
    job.sh("grep -r 'for want of memory' out.state/logs");
}

#[test]
fn another_jobs_want_of_memory_does_not_make_an_outsiders_kill_count() {
    let Some(cgroups) = Cgroups::new() else { return };
    let map = "if mkdir first; then touch waiting; until [ -e go ]; do sleep 0.2; done; fi; cat";
    let job = Job::grouping(b"a\n").args(["--map", map]);
    let host = job.start(&format!("--nodes 1 --threads 1 --memory {BUDGET}"));
    wait_until("the task runs", || job.path("waiting").exists());

    let greedy = "until [ -e confined ]; do sleep 0.1; done; head -c 1G /dev/zero | tail -n 1";
    let other = Host::spawn(job.command("/bin/sh").args(["-c", greedy]), job.path("other.log"));
    let other_pid = other.pid();
    cgroups.confine(other_pid);
    job.write("confined", "");
    let _ = other.wait();
    assert!(cgroups.kills(other_pid) > 0);

    let nodes = Vec::from_iter(host.nodes().iter().map(|node| node.pid));
    let commands = host.processes().into_iter().filter(|it| nodes.contains(&it.parent));
    commands.for_each(|command| command.signal(Signal::KILL));
    job.finish([host]);
    job.sh("! grep -r 'for want of memory' out.state/logs host-0.log");
}

#[test]
fn a_job_of_ten_times_the_clusters_memory() {
    let job = Job::grouping(&data::skewed(10 * 2 * BUDGET));
    assert_fits(&job, "--nodes 2");
}

#[test]
fn the_receipts_of_very_many_unsaved_tasks() {
    let lines: String = (0..250_000).map(|number| format!("{number}\n")).collect();
    let job = Job::grouping(lines.as_bytes()).args(["--task-lines", "1"]);
    assert_fits(&job, "--nodes 1 --threads 2 --save-every 1h");
}

#[test]
fn repeated_keys_of_twenty_kilobytes() {
    let input = data::lines(600 * MIB, |number, _, line| {
        let mut rng = fastrand::Rng::with_seed(number % 8000);
        line.extend((0..20_000).map(|_| rng.u8(b'A'..=b'Z')));
    });
    assert_fits(&Job::grouping(&input), "--nodes 2 --threads 8");
}

/// The commands that count lines.
const COUNTING: [&str; 4] =
    ["--map", r"wc -l | sed 's/^/lines\t/'", "--reduce", "awk '{n += $2} END {if (n) print n}'"];

/// Counts the lines of eight files, whose zstd windows have so many `bits`.
fn counting_in_zstd(bits: u8) -> Job {
    let job = Job::new().args(["logstep", "stream", "--input", "in"]);
    job.sh(&format!(
        "mkdir in; echo 8000000 >expected
        yes 'a line of a log, with some more text in it' | head -n 1000000 | zstd -q --long={bits} >in/0.zst
        for copy in 1 2 3 4 5 6 7; do cp in/0.zst in/$copy.zst; done"
    ));
    job.args(COUNTING)
}

#[test]
fn threads_take_turns_with_long_zstd_windows() {
    for task_size in ["1GiB", "15MiB"] {
        assert_fits(
            &counting_in_zstd(24).args(["--task-size", task_size]),
            "--nodes 1 --threads 8",
        );
    }
}

#[test]
fn a_zstd_window_that_fits_no_node_is_refused_with_the_memory_that_it_needs() {
    let job = counting_in_zstd(27).args(["--task-size", "15MiB"]);
    job.run("--nodes 1 --threads 4 --memory 32MiB").assert_refused(&["at least --memory 512MiB"]);
    job.finish([job.start("--nodes 1 --threads 4 --memory 512MiB")]);
}

#[test]
fn so_is_a_lane_whose_two_windows_do_not_fit_together() {
    let data = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job =
        Job::call(data.path(), "--patients 1 --genome-size 500k --depth 20 --task-pairs 999999");
    job.sh(&format!(
        "for lane in {}/reads/*/*.gz; do gzip -dc $lane | zstd -q --long=24 >packed; cat packed >$lane; done",
        data.path().display()
    ));
    for tasks in ["", "--task-size 400KiB"] {
        let options = |memory| format!("--nodes 1 --threads 4 {tasks} --memory {memory}MiB");
        job.run(&options(64)).assert_refused(&["at least --memory 128MiB"]);
        job.finish([job.start(&options(128))]);
        job.sh("rm -r out out.state");
    }
}

#[test]
fn a_long_zstd_window_that_its_text_does_not_fill_is_not_refused() {
    let job = Job::new().args(["logstep", "stream", "--input", "in.zst"]);
    job.sh("seq 1000000 | zstd -q --long >in.zst; echo 1000000 >expected");
    assert_fits(&job.args(COUNTING), "--nodes 1 --threads 2");
}

#[test]
fn the_plan_of_very_many_tasks_in_gzip_files() {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-size", "256KiB"]);
    let mut rng = fastrand::Rng::with_seed(1);
    let lines = Vec::from_iter(
        (1..=30_000).map(|at| if at % 100 == 0 { b'\n' } else { rng.u8(b'!'..=b'~') }),
    );
    job.write("text", lines.repeat(500));
    job.sh("mkdir in; gzip text; for copy in $(seq 30); do cp text.gz in/$copy.gz; done; echo 4500000 >expected");
    assert_fits(&job.args(COUNTING), "--nodes 1 --threads 4");
}

#[test]
fn nothing_is_spilled_while_memory_is_free() {
    let job = Job::new().args(["groups", "--one-group", "--bytes", "17000", "--save-every", "1h"]);
    job.run("--nodes 1 --threads 1 --memory 1GiB").assert_success();
    let pairs = job.reported("shuffled_bytes");
    assert!(pairs > 480e6 && job.reported("storage_written_bytes") < 1e6);
    assert!(job.reported("peak_node_memory_bytes") < 1.2 * pairs, "they were copied");
}

#[test]
fn a_shuffle_on_several_threads_keeps_the_order_of_each_keys_values() {
    Job::grouping(&data::skewed(160 * MIB)).check("--nodes 2 --threads 4 --memory 2GiB");
}

#[test]
fn one_task_of_five_times_the_memory_with_and_without_a_combiner() {
    let job = Job::grouping(&data::skewed(5 * BUDGET)).args(["--task-size", "1GiB"]);
    assert_fits(&job, "--nodes 2");
    assert!(job.reported("spilled_bytes") > 0.0);
    job.reset();
    assert_fits(&job.args(["--combine", "cat"]), "--nodes 2");
}

#[test]
fn the_largest_pairs_through_a_combiner_on_many_threads() {
    let line = |key| [format!("{key}\t").into_bytes(), vec![b'x'; 7 * MIB], vec![b'\n']].concat();
    let input: Vec<_> = (10..26).flat_map(line).collect();
    // While a combiner sleeps, the others could load their pairs.
    let job = Job::grouping(&input).args(["--task-lines", "1", "--combine", "sleep 0.3; cat"]);
    assert_fits(&job, "--threads 16");
}

#[test]
fn a_pair_that_was_saved_with_more_memory_is_refused_with_the_need() {
    let input = [&b"key\t"[..], &vec![b'x'; 9 * MIB], b"\n"].concat();
    let job = Job::grouping(&input).args(["--whole-files", "--reduce", "test -e go && cat"]);
    job.run("--threads 1 --memory 64MiB").assert_refused(&[]);
    assert_eq!(job.count("saved_tasks"), 1);
    job.write("go", "");
    job.run("--threads 1 --memory 32MiB").assert_refused(&["too large", "8 MiB", "--memory 40MiB"]);
    job.finish([job.start("--threads 1 --memory 40MiB")]);
}

#[test]
fn more_threads_than_the_memory_can_bear_are_refused() {
    let job = Job::grouping(&data::skewed(MIB));
    job.run("--threads 1024 --memory 32MiB").assert_refused(&["1024 threads", "8 GiB", "32 MiB"]);
    assert_fits(&job, "--threads 128");
}

#[test]
fn millions_of_tiny_pairs() {
    let input = data::lines(24 * MIB, |_, rng, line| line.push(rng.lowercase() as u8));
    assert_fits(&Job::grouping(&input), "--nodes 2");
}

/// Small pairs, and among them twelve of a quarter of the budget, less the tab.
fn with_large_pairs(large: impl Fn(u8) -> [Vec<u8>; 2]) -> Job {
    let mut input = Vec::new();
    for filler in *b"qazqwsxqedcr" {
        input.extend(data::skewed(100_000));
        input.extend(large(filler).join(&b'\t'));
        input.push(b'\n');
    }
    Job::grouping(&input)
}

#[test]
fn values_of_a_quarter_of_the_budget() {
    let job = with_large_pairs(|filler| [b"key1".to_vec(), vec![filler; BUDGET / 4 - 4]]);
    assert_fits(&job, "--nodes 3 --threads 4");
    job.reset();
    let job = job.args(["--map", "cat", "--combine", "cat", "--reduce", "cat"]);
    assert_fits(&job, "--nodes 3 --threads 4");
}

#[test]
fn large_values_leave_storage_alone_while_memory_has_room() {
    let line = |key: u8| [vec![b'a' + key % 3, b'\t'], vec![b'a' + key; MIB], vec![b'\n']].concat();
    let input = Vec::from_iter((0..16).flat_map(line));
    let job = Job::grouping(&input).args(["--task-lines", "2", "--combine", "cat"]);
    job.finish([job.start("--nodes 2 --threads 2 --memory 512MiB --save-every 1h")]);
    assert!(job.reported("storage_written_bytes") < 1.5 * input.len() as f64);
}

#[test]
fn keys_of_a_quarter_of_the_budget_that_differ_in_their_last_byte() {
    let key = |filler| [vec![b'k'; BUDGET / 4 - 9], vec![filler]].concat();
    let job = with_large_pairs(|filler| [key(filler), fastrand::u64(..).to_string()[..8].into()]);
    assert_fits(&job, "--nodes 3 --threads 4");
}

#[test]
fn a_rust_job_that_goes_key_by_key_through_keys_of_a_quarter_of_the_budget() {
    let job = Job::new().args(["long_keys", "--key-bytes", "8000000"]);
    job.run("--serial").assert_success();
    job.sh("cat out/part-* >expected");
    job.reset();
    assert_fits(&job, "--nodes 1 --threads 20");
}

#[test]
fn a_pair_too_large_is_refused_with_the_need_and_the_limit() {
    let job = Job::grouping(&vec![b'x'; 20_000_000]);
    let exit = job.run(&format!("--nodes 2 --memory {BUDGET}"));
    exit.assert_refused(&["20000000 bytes", "limit", "--memory 77MiB"]);
    job.assert_no_output();
}

/// Checks the answer and the memory, and then that no node of 64 reduces much more than its share.
#[track_caller]
fn assert_balanced(input: &[u8]) {
    let reduce = r#"tee "part.$$" && echo $PPID $(wc -c <"part.$$") >>loads"#;
    let job = Job::grouping(input).args(["--reduce", reduce]);
    assert_fits(&job, "--nodes 64 --suspect-after 60s");
    let mut loads = HashMap::<_, usize>::new();
    for line in fs::read_to_string(job.path("loads")).unwrap().lines() {
        let (node, bytes) = line.split_once(' ').unwrap();
        *loads.entry(node.to_owned()).or_default() += bytes.parse::<usize>().unwrap();
    }
    let busiest = *loads.values().max().unwrap() as f64 / (input.len() / 64) as f64;
    println!("the busiest reducer got {busiest:.2} times the mean");
    assert!(busiest <= 1.5, "the busiest reducer got {busiest:.2} times the mean");
}

#[test]
fn keys_with_a_long_shared_prefix_are_spread_evenly() {
    let prefix = "chromosome/".repeat(100);
    assert_balanced(&data::keyed(96 * MIB, |_, rng| format!("{prefix}{:x}", rng.u32(..))));
}

#[test]
fn sorted_keys_are_spread_evenly() {
    assert_balanced(&data::keyed(96 * MIB, |number, _| format!("{number:012}")));
}

#[test]
fn a_region_that_turns_hot_in_the_last_tasks_is_spread_evenly() {
    assert_balanced(&data::keyed(96 * MIB, |number, rng| match number {
        ..200_000 => format!("{:08x}", rng.u32(..)),
        _ => format!("7777{:04x}", rng.u16(..)),
    }));
}

#[test]
fn the_tasks_of_a_node_that_crawls_are_taken_over() {
    let map = r#"ln -s $PPID slow 2>/dev/null; [ "$(readlink slow)" != $PPID ] || sleep 3600; cat"#;
    let job = Job::grouping(&data::skewed(8 * MIB)).args(["--task-size", "64KiB", "--map", map]);
    job.check("--nodes 8 --threads 2");
}

#[test]
fn a_slow_reducer_is_not_taken_for_dead() {
    let job = Job::grouping(&data::skewed(64 * MIB));
    let job = job.args(["--reduce", "if mkdir slow; then sleep 12; fi; cat"]);
    assert_fits(&job, "--nodes 4 --suspect-after 5s");
    assert_eq!(job.reported("epochs"), 1.0);
}

#[test]
fn a_full_file_system_stops_the_job_and_it_resumes_once_there_is_room() {
    if !machine::have_root() {
        return;
    }
    let mut job = Job::paced(&data::skewed(32 * MIB), 64);
    job.store_in(&job.path("small"));
    job.sh("mkdir small && mount -t tmpfs -o size=16m tmpfs small");
    let _mounted = Mounted(&job);
    job.allow(10);
    let host = job.start("--nodes 3 --threads 1 --save-every 100ms");
    job.await_saved_over(0);
    let announced = job.count("saved_tasks");
    job.allow_all();
    host.wait().assert_refused(&["warning: storage is full", "No space left"]);
    job.sh("cat /dev/zero >small/rest || true");
    assert_eq!(job.status()["waiting_for"], "room on its storage, which is full");
    job.assert_no_output();

    job.sh("mount -o remount,size=256m small");
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    assert!(saved >= announced);
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.tasks_since(attempts), 64 - saved);
}

/// Unmounts a job's folder `small` when dropped.
struct Mounted<'a>(&'a Job);

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        self.0.sh("umount --lazy small");
    }
}

/// Memory cgroups below the test's own, one for each confined process.
struct Cgroups {
    dir: PathBuf,
    limit_file: &'static str,
    events_file: &'static str,
}

impl Cgroups {
    fn new() -> Option<Self> {
        if !machine::have_root() {
            return None;
        }
        let own = fs::read_to_string("/proc/self/cgroup").unwrap();
        let path = |key| own.lines().find_map(|line| Some(line.split_once(key)?.1));
        let (dir, limit_file, events_file) = match path(":memory:") {
            Some(v1) => (format!("memory{v1}"), "memory.limit_in_bytes", "memory.oom_control"),
            None => (path("0::").unwrap_or_default().to_owned(), "memory.max", "memory.events"),
        };
        let dir = PathBuf::from(format!("/sys/fs/cgroup/{dir}/logstep-{}", fastrand::u64(..)));
        let cgroups = Self { dir, limit_file, events_file };
        let probe = cgroups.dir.join("probe");
        let _ = fs::create_dir(&cgroups.dir);
        let _ = fs::write(cgroups.dir.join("cgroup.subtree_control"), "+memory");
        let usable = fs::create_dir(&probe).is_ok() && probe.join(limit_file).exists();
        (usable || machine::skip("its cgroup may not have memory cgroups below it"))
            .then_some(cgroups)
    }

    fn confine(&self, pid: u32) {
        let dir = self.dir.join(pid.to_string());
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join(self.limit_file), LIMIT.to_string()).unwrap();
        fs::write(dir.join("cgroup.procs"), pid.to_string()).unwrap();
    }

    /// How often the kernel had to kill to keep a confined process within the limit.
    fn kills(&self, pid: u32) -> u64 {
        let events = fs::read_to_string(self.dir.join(pid.to_string()).join(self.events_file));
        let events = events.unwrap();
        events.lines().find_map(|line| line.strip_prefix("oom_kill ")).unwrap().parse().unwrap()
    }
}

impl Drop for Cgroups {
    fn drop(&mut self) {
        for entry in fs::read_dir(&self.dir).into_iter().flatten().flatten() {
            let _ = fs::remove_dir(entry.path());
        }
        let _ = fs::remove_dir(&self.dir);
    }
}

#[test]
fn the_headers_and_indexes_of_a_reference_of_very_many_contigs() {
    let call = "logstep call --reference ref.fa --samples sheet.csv --cram --gvcf";
    let job = Job::new()
        .args(call.split(' '))
        .answered_by("samtools view -H samples/s.cram | grep -c ^@SQ");
    let rng = &mut fastrand::Rng::with_seed(1);
    let contig = |number| {
        let bases: String = (0..20).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])).collect();
        format!(">scaffold{number}\n{bases}\n")
    };
    job.write("ref.fa", (0..150_000).map(contig).collect::<String>());
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,none.fq,\n");
    job.sh("logstep index --no-minibwa ref.fa && touch none.fq && echo 150000 >expected");
    assert_fits(&job, "--nodes 1 --threads 2");
    job.sh("tabix out/samples/s.g.vcf.gz scaffold149999:5-6 | grep END=20");
}

#[test]
fn a_gvcf_of_very_many_scaffolds() {
    let call = "logstep call --reference ref.fa --samples sheet.csv";
    let job = Job::new().args(call.split(' ')).answered_by("zgrep -vc '^#' cohort.vcf.gz");
    job.write("sheet.csv", "patient,sample,gvcf\np,s,s.g.vcf.gz\n");
    job.sh(
        r#"set -e; echo 200000 >expected
        awk 'BEGIN { for (n = 0; n < 200000; n++) print ">s" n "\nGTCATGACACACTGGATCCTAGCAT" }' >ref.fa
        logstep index --no-minibwa ref.fa
        awk 'BEGIN {
            print "@@fileformat=VCFv4.2\n@CHROM POS ID REF ALT QUAL FILTER INFO FORMAT s"
            for (n = 0; n < 200000; n++) {
                print "s" n, "1 . G A . . . GT:GQ 0/1:50"
                for (at = 2; at < 25; at += 2) print "s" n, at, ". N <*> . . END=" at + 1, "GT:GQ 0/0:" at
            } }' | tr ' @' '\t#' | gzip -1 >s.g.vcf.gz"#,
    );
    assert_fits(&job, "--nodes 1 --threads 1");
}

#[test]
fn a_cram_of_one_deep_region_with_which_every_idle_thread_would_help() {
    let call = "logstep call --reference ref.fa --samples samples.csv --cram";
    let job = Job::new().args(call.split(' ')).answered_by("cat samples/*.cram | md5sum");
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 3000");
    job.sh(&format!("logstep index --no-minibwa ref.fa && {call} --serial --output serial"));
    job.sh("cat serial/samples/*.cram | md5sum >expected");
    assert_fits(&job, "--nodes 1 --threads 8");
}

#[test]
fn a_deep_spot_whose_reads_come_in_very_many_lanes() {
    let call = "logstep call --reference ref.fa --samples sheet.csv --cram";
    let answer =
        "samtools view -T ../ref.fa samples/s.cram >../sam && cut -f 4 ../sam | sort -cn &&
        cut -f 1,4,10 ../sam | sort";
    let job = Job::new().args(call.split(' ')).answered_by(answer);
    let rng = &mut fastrand::Rng::with_seed(1);
    let bases: String = (0..20_000).map(|_| rng.choice(['A', 'C', 'G', 'T']).unwrap()).collect();
    let complement = |base| b"TGCA"["ACGT".find(base).unwrap()] as char;
    let mut expected = String::new();
    for lane in 0..2000 {
        let mut mates = [String::new(), String::new()];
        for pair in 0..100 {
            let first = rng.usize(10_000..10_200);
            for (mate, start) in [first, first + rng.usize(250..350)].into_iter().enumerate() {
                let read = &bases[start..start + 150];
                expected += &format!("r{lane}:{pair}\t{}\t{read}\n", start + 1);
                let read = if mate == 0 {
                    read.into()
                } else {
                    String::from_iter(read.chars().rev().map(complement))
                };
                let qualities = String::from_iter((0..150).map(|_| rng.char('5'..='I')));
                mates[mate] += &format!("@r{lane}:{pair}\n{read}\n+\n{qualities}\n");
            }
        }
        (1..).zip(mates).for_each(|(mate, text)| job.write(&format!("{lane}_R{mate}.fq"), text));
    }
    job.write("ref.fa", format!(">chr1\n{bases}\n"));
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,*_R1.fq,*_R2.fq\n");
    job.write("expected", expected);
    job.sh("sort -o expected expected && logstep index ref.fa");
    assert_fits(&job, "--nodes 1 --threads 1");
    job.sh(&format!(
        "{call} --serial --output serial && cmp serial/samples/s.cram out/samples/s.cram"
    ));

    // The same reads, as one sorted BAM file.
    job.sh("samtools view -T ref.fa -o in.bam out/samples/s.cram");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in.bam\n");
    job.reset();
    assert_fits(&job, "--nodes 1 --threads 2");
}

#[test]
fn copy_numbers_spill_into_the_state_folder_and_not_into_a_hosts_own() {
    if !machine::have_root() {
        return;
    }
    let job =
        Job::new().args("logstep call --reference ref.fa --samples samples.csv --cnv".split(' '));
    job.sh(
        "logstep simulate --output . --patients 1 --genome-size 20M --depth 4 --task-pairs 50000
        logstep index --no-minibwa ref.fa",
    );
    // The program and the job's folder stay in sight, even if they lie in one of those.
    let cramped = r#"built=$(dirname "$(which logstep)") && mkdir small && for it in /tmp /dev/shm; do
        mount -t tmpfs -o size=64k none small && for kept in "$built" "$PWD"; do case $kept in $it/*)
            mkdir -p "small${kept#$it}" && mount --bind "$kept" "small${kept#$it}" || exit
        esac; done && mount --move small $it || exit
    done; cd "$PWD" && exec "$@""#;
    let cramped = ["unshare", "--mount", "sh", "-c", cramped, "sh"];
    job.start_under(&cramped, "--nodes 1 --threads 4 --memory 32MiB").wait().assert_success();
}

#[test]
fn a_sample_of_very_many_lanes() {
    let data = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 10k --depth 1");
    let mut job = job.answered_by("tail -n 1 qc.tsv | cut -f2");
    job.sh(r"mkdir lanes; echo 150000 >expected
        seq -f '@r%.0f GATTACA + FFFFFFF' 150000 | tr ' ' '\n' | split -l 4 -a 5 --additional-suffix .fq - lanes/
        printf 'patient,sample,lane,fastq_1,fastq_2\nP,P,1,lanes/*.fq,\n' >sheet.csv");
    job.set("--samples", "sheet.csv");
    job.run("--nodes 1 --threads 1 --memory 16MiB").assert_refused(&["at least --memory 32MiB"]);
    assert_fits(&job, "--nodes 1 --threads 2");

    // To compare them with evidence takes no more, and nor does its id.
    job.sh("mv out old; rm -r out.state");
    assert_fits(&job, "--nodes 1 --threads 2 --reuse old");
    assert_eq!(job.reported("total_tasks"), 1.0);
    job.sh("rm -r out out.state; cp old/samples.csv sheet.csv");
    assert_fits(&job, "--nodes 1 --threads 2 --reuse old");
}
