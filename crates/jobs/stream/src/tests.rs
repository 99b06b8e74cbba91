//! The job's calls, made directly. The command's own tests run it on nodes.

mod against_bash;

use std::{
    fs,
    num::NonZeroU64,
    thread,
    time::{Duration, Instant},
};

use logstep_api::{Attempt, NodeContext};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;

const MEMORY_BYTES: u64 = 1 << 20;

/// A planned job on one node.
struct Fixture {
    job: Stream,
    plan: Plan,
    cx: Context,
    dir: TempDir,
}

#[derive(Default)]
struct Collected(Vec<(Vec<u8>, Vec<u8>)>);

impl Emit for Collected {
    fn emit_ordered(&mut self, key: &[u8], _: u64, value: &[u8]) -> Result<()> {
        self.0.push((key.to_vec(), value.to_vec()));
        Ok(())
    }
}

impl Fixture {
    fn new(files: &[Vec<u8>], task_size: TaskSize, map: Option<&str>) -> Self {
        let dir = TempDir::new().unwrap();
        let inputs: Vec<_> = (0..files.len()).map(|i| dir.path().join(i.to_string())).collect();
        inputs.iter().zip(files).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        let map = map.map(|script| format!("cd {}; {script}", dir.path().display()));
        let watch = logstep_watch::Options { host_path: vec![dir.path().into()], ..<_>::default() };
        let job = Stream::new(Options { inputs, task_size, map, watch, ..Options::default() });
        let plan = job.plan().unwrap();
        let cx = context(&plan, &dir);
        Self { job, plan, cx, dir }
    }

    fn one_task(input: &[u8], map: Option<&str>) -> Self {
        Self::new(&[input.to_vec()], TaskSize::Bytes(NonZeroU64::MAX), map)
    }

    fn map(&self, task: u64) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let (mut out, _attempt) = (Collected::default(), Attempt::begin(&self.cx));
        self.job.map(TaskId(task), &mut out, &self.cx).map(|()| out.0)
    }

    fn error(&self) -> String {
        format!("{:#}", self.map(0).unwrap_err())
    }

    fn task_bytes(&self, task: u64) -> Vec<u8> {
        let cx = context(&self.plan, &self.dir);
        let tasks = Table::new(cx.plan_data()).unwrap();
        let mut all = Vec::new();
        let sink = &mut |bytes: &[u8]| Ok(all.write_all(bytes)?);
        read::task(&tasks, TaskId(task), &self.job.parked, sink, &cx).unwrap();
        all
    }
}

fn context(plan: &Plan, dir: &TempDir) -> Context {
    Context::new(NodeContext::new(plan.data.clone(), dir.path().join("shared"), 1, MEMORY_BYTES))
}

/// `text` as it is, or in gzip members or zstd frames of `member_bytes`.
fn encode(text: &[u8], format: u8, member_bytes: usize) -> Vec<u8> {
    let member = |text: &[u8]| match format {
        0 => text.to_vec(),
        1 => zstd::encode_all(text, 1).unwrap(),
        _ => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(text).and_then(|()| encoder.finish()).unwrap()
        }
    };
    text.chunks(member_bytes).chain([&[][..]]).flat_map(member).collect()
}

fn pairs(pairs: &[(&str, &str)]) -> Vec<(Vec<u8>, Vec<u8>)> {
    pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect()
}

fn file() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop::sample::select(b"\n\tab\0".to_vec()), 0..12)
}

/// A few, or so many that they are batched.
fn files() -> impl Strategy<Value = Vec<Vec<u8>>> {
    prop_oneof![prop::collection::vec(file(), 1..5), prop::collection::vec(file(), 33..36)]
}

fn task_size() -> impl Strategy<Value = TaskSize> {
    let count = || (1..6u64).prop_map(|count| NonZeroU64::new(count).unwrap());
    let large = (1..60u64).prop_map(|bytes| TaskSize::Bytes(NonZeroU64::new(bytes).unwrap()));
    prop_oneof![large, count().prop_map(TaskSize::Bytes), count().prop_map(TaskSize::Lines)]
}

proptest! {
    #[test]
    fn compressed_files_give_the_tasks_of_their_text_in_any_order(
        files in prop::collection::vec((file(), 0..3u8, 1..12usize), 1..5),
        size in task_size(),
        order in prop::collection::vec(any::<prop::sample::Index>(), 20),
    ) {
        let texts: Vec<_> = files.iter().map(|(text, ..)| text.clone()).collect();
        let encoded: Vec<_> = files.iter().map(|file| encode(&file.0, file.1, file.2)).collect();
        let (plain, packed) = (Fixture::new(&texts, size, None), Fixture::new(&encoded, size, None));
        let tasks = plain.plan.tasks;
        prop_assert_eq!(packed.plan.tasks, tasks);
        for task in (0..tasks).chain(order.iter().map(|at| at.index(tasks as usize) as u64)) {
            prop_assert_eq!(packed.task_bytes(task), plain.task_bytes(task));
        }
    }

    #[test]
    fn tasks_are_the_input_cut_at_line_ends(
        files in files(),
        size in task_size(),
    ) {
        let fixture = Fixture::new(&files, size, None);
        let mut joined = Vec::new();
        for bytes in (0..fixture.plan.tasks).map(|task| fixture.task_bytes(task)) {
            prop_assert!(bytes.is_empty() || joined.last().is_none_or(|&last| last == b'\n'));
            if let TaskSize::Lines(lines) = size {
                prop_assert!(bytes.split_inclusive(|&b| b == b'\n').count() as u64 <= lines.get());
            }
            joined.extend(bytes);
        }
        prop_assert_eq!(joined, files.concat());
    }

    #[test]
    fn a_task_whose_inputs_look_unchanged_reads_the_same_lines(
        files in files(),
        size in task_size(),
        (victim, new_bytes) in (any::<prop::sample::Index>(), file()),
    ) {
        let mut fixture = Fixture::new(&files, size, None);
        let old_plan = fixture.plan.clone();
        let old_bytes: Vec<_> = (0..old_plan.tasks).map(|task| fixture.task_bytes(task)).collect();
        let victim = victim.index(files.len());
        fs::write(&fixture.job.options.inputs[victim], new_bytes).unwrap();
        fixture.plan = fixture.job.plan().unwrap();
        // The clock may not have ticked.
        let name = fixture.job.options.inputs[victim].display().to_string();
fixture.plan.inputs.iter_mut().find(|input| input.name == name).unwrap().version.push('!');

        let inputs = |plan: &Plan, task| -> Vec<_> {
            plan.inputs.iter().filter(|input| input.tasks.contains(&task)).cloned().collect()
        };
        for task in 0..old_plan.tasks {
            if inputs(&old_plan, task) == inputs(&fixture.plan, task) {
                prop_assert_eq!(&fixture.task_bytes(task), &old_bytes[task as usize]);
            }
        }
    }
}

#[test]
fn ending_a_files_last_line_changes_the_next_file_if_tasks_count_lines() {
    let size = TaskSize::Lines(NonZeroU64::new(2).unwrap());
    let mut fixture = Fixture::new(&[b"a".to_vec(), b"1\n2\n3\n4\n5\n".to_vec()], size, None);
    let old = fixture.plan.inputs[1].clone();
    assert_eq!(fixture.task_bytes(2), b"4\n5\n");
    fs::write(&fixture.job.options.inputs[0], "").unwrap();
    fixture.plan = fixture.job.plan().unwrap();
    assert_eq!(fixture.task_bytes(2), b"5\n");
    assert_ne!(fixture.plan.inputs[1].version, old.version);
}

#[test]
fn the_key_ends_at_the_first_tab_which_stays_in_the_value() {
    let expected = pairs(&[("k", ""), ("k", "\t"), ("", ""), ("", "\ta\tb\r"), ("\0end", "")]);
    for map in [None, Some("cat")] {
        assert_eq!(Fixture::one_task(b"k\nk\t\n\n\ta\tb\r\n\0end", map).map(0).unwrap(), expected);
    }
}

#[test]
fn an_empty_input_still_runs_the_mapper_once() {
    let fixture = Fixture::new(&[vec![], vec![]], TaskSize::Auto, Some("echo $LOGSTEP_TASK"));
    assert_eq!(fixture.plan.tasks, 1);
    assert_eq!(fixture.map(0).unwrap(), pairs(&[("0", "")]));
}

#[test]
fn a_command_may_leave_its_input_unread_and_flood_its_stderr() {
    let script = "head -c 5000000 /dev/zero >&2; head -n 1";
    let fixture = Fixture::one_task(&b"line\n".repeat(1 << 20), Some(script));
    assert_eq!(fixture.map(0).unwrap(), pairs(&[("line", "")]));
}

#[test]
fn a_command_may_write_more_than_a_pipe_holds_before_it_reads() {
    let fixture = Fixture::one_task(&b"line\n".repeat(200_000), Some("seq 200000; cat"));
    assert_eq!(fixture.map(0).unwrap().len(), 400_000);
}

#[test]
fn output_from_a_background_child_counts_as_in_a_pipeline() {
    let fixture = Fixture::one_task(b"", Some("(sleep 0.2; echo late) &"));
    assert_eq!(fixture.map(0).unwrap(), pairs(&[("late", "")]));
}

#[test]
fn a_failure_gives_the_status_and_the_end_of_stderr_though_a_child_holds_the_pipes() {
    let script = "(while echo; do sleep 0.05; done) & seq 100000 >&2; exit 3";
    let error = Fixture::one_task(b"", Some(script)).error();
    assert!(error.contains("exit status: 3") && error.ends_with("99999\n100000"), "{error}");
    assert!(error.len() < 4096);
}

#[test]
fn cancelling_kills_a_silent_command_and_its_children() {
    let fixture = Fixture::one_task(b"", Some("sleep 600 & echo $! >new; mv new pid; wait"));
    let pid_file = fixture.dir.path().join("pid");
    thread::scope(|scope| {
        scope.spawn(|| {
            wait_until(|| pid_file.exists());
            fixture.cx.cancel();
        });
        assert_eq!(fixture.error(), "cancelled");
    });
    let stat = format!("/proc/{}/stat", fs::read_to_string(pid_file).unwrap().trim());
    wait_until(|| !fs::read_to_string(&stat).is_ok_and(|stat| !stat.contains(") Z")));
}

#[test]
fn a_command_that_was_called_off_before_it_had_started_never_runs() {
    let Fixture { job, cx, dir, .. } = Fixture::one_task(b"", None);
    let ran = dir.path().join("ran");
    let script = format!("touch {}", ran.display());
    cx.cancel();
    // A command that has been let run gets the time to.
    let source = |_: Sink| {
        wait_until(|| ran.exists());
        Ok(())
    };
    let _attempt = Attempt::begin(&cx);
    let error =
        job.shell("--map", &script, &cx).unwrap().filter(source, &mut |_| Ok(())).unwrap_err();
    assert_eq!(error.to_string(), "cancelled");
    assert!(!ran.exists());
}

#[test]
fn a_command_that_was_called_off_while_storage_hung_never_sees_its_input_end() {
    let Fixture { job, cx, dir, .. } = Fixture::one_task(b"line\n", Some("cat"));
    let script = format!("cd {}; : >began; read -r || : >ended", dir.path().display());
    let source = |_: Sink| {
        while !dir.path().join("began").exists() {
            thread::sleep(Duration::from_millis(10));
        }
        cx.cancel();
        Ok(())
    };
    let _attempt = Attempt::begin(&cx);
    let error =
        job.shell("--map", &script, &cx).unwrap().filter(source, &mut |_| Ok(())).unwrap_err();
    assert_eq!(error.to_string(), "cancelled");
    assert!(!dir.path().join("ended").exists());
}

#[test]
fn a_command_that_is_called_off_is_killed_while_storage_still_hangs() {
    let Fixture { job, cx, dir, .. } = Fixture::one_task(b"line\n", Some("cat"));
    let script = format!("cd {}; sleep 600 & echo $! >new; mv new pid; wait", dir.path().display());
    let pid_file = dir.path().join("pid");
    let source = |_: Sink| {
        wait_until(|| pid_file.exists());
        cx.cancel();
        let stat = format!("/proc/{}/stat", fs::read_to_string(&pid_file)?.trim());
        wait_until(|| !fs::read_to_string(&stat).is_ok_and(|stat| !stat.contains(") Z")));
        Ok(())
    };
    let _attempt = Attempt::begin(&cx);
    let error =
        job.shell("--map", &script, &cx).unwrap().filter(source, &mut |_| Ok(())).unwrap_err();
    assert_eq!(error.to_string(), "cancelled");
}

#[test]
fn a_mapper_whose_input_does_not_come_is_idle() {
    let fixture = Fixture::one_task(b"line\n", Some("cat"));
    // Opening it waits for a writer.
    let input = fixture.dir.path().join("0");
    fs::remove_file(&input).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&input).status().unwrap().success());
    thread::scope(|scope| {
        let task = scope.spawn(|| fixture.map(0));
        let started = Instant::now();
        while fixture.cx.idle_time() < Duration::from_secs(1) && started.elapsed().as_secs() < 60 {
            thread::sleep(Duration::from_millis(10));
        }
        let idle = fixture.cx.idle_time();
        fs::File::options().write(true).open(&input).unwrap();
        assert!(task.join().unwrap().is_err() && idle >= Duration::from_secs(1));
    });
}

#[test]
fn a_line_may_take_a_quarter_of_the_memory_and_no_more() {
    let quarter = vec![b'x'; MEMORY_BYTES as usize / 4];
    let two = [&quarter[..], b"\n", &quarter[..]].concat();
    assert_eq!(Fixture::one_task(&two, None).map(0).unwrap(), vec![(quarter.clone(), vec![]); 2]);

    let error = Fixture::one_task(&quarter.repeat(2), Some("cat")).error();
    for figure in ["524288 bytes", "262208 bytes", "--memory 2MiB"] {
        assert!(error.contains(figure), "{error}");
    }
}

#[test]
fn a_file_that_changes_after_planning_is_not_read() {
    let fixture = Fixture::one_task(b"old\n", None);
    fs::write(&fixture.job.options.inputs[0], "newer\n").unwrap();
    assert!(fixture.error().contains("changed while the job ran"));
}

/// As for a host that misreads: the plan is of one content, and the task gets another under the same stamp.
#[test]
fn a_task_fails_if_it_reads_other_bytes_than_planning_has() {
    let (lines, blocks) = (b"one\ntwo\nsix\nten\n", 100_000);
    // The text of a stored block can change without breaking its code.
    let block = |is_last| [&[is_last, 16, 0, !16, !0][..], lines].concat();
    let head = vec![0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3];
    let end = [0x58f5_64c3, 16 * blocks as u32].map(u32::to_le_bytes).concat();
    let gzip = [head, block(0).repeat(blocks - 1), block(1), end].concat();
    let size = NonZeroU64::new(999).unwrap();
    for (mut file, size) in
        [(lines.repeat(blocks), TaskSize::Lines(size)), (gzip, TaskSize::Bytes(size))]
    {
        let fixture = Fixture::new(&[file.clone()], size, None);
        let path = &fixture.job.options.inputs[0];
        let date = fs::metadata(path).unwrap().modified().unwrap();
        *file.iter_mut().find(|it| **it == b'w').unwrap() = b'o';
        fs::write(path, file).unwrap();
        fs::File::open(path).unwrap().set_modified(date).unwrap();
        assert!(fixture.error().contains("two readings differ"), "{size}");
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "waited in vain");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn the_tasks_of_a_large_compressed_file_do_not_each_read_it_from_its_start() {
    let text: Vec<u8> = (0..400_000u64).flat_map(|n| format!("{}\n", n * n).into_bytes()).collect();
    let count = |count| NonZeroU64::new(count).unwrap();
    for size in [TaskSize::Bytes(count(300_000)), TaskSize::Lines(count(25_000))] {
        let plain = Fixture::new(std::slice::from_ref(&text), size, None);
        // One zstd frame has to be read in order.
        for (format, member_bytes, backwards) in
            [(1, text.len(), false), (1, 100_000, true), (2, text.len(), true)]
        {
            let bytes = encode(&text, format, member_bytes);
            let packed = Fixture::new(std::slice::from_ref(&bytes), size, None);
            let node = NodeContext::new(packed.plan.data.clone(), PathBuf::new(), 1, MEMORY_BYTES);
            for task in 0..plain.plan.tasks {
                let task = if backwards { plain.plan.tasks - 1 - task } else { task };
                let mut out = Collected::default();
                packed.job.map(TaskId(task), &mut out, &Context::new(node.clone())).unwrap();
                assert!(out.0 == plain.map(task).unwrap());
            }
            assert!(node.take_read_bytes() < 3 * bytes.len() as u64);
        }
    }
}

#[test]
fn a_stage_that_fails_anywhere_in_the_command_fails_the_attempt() {
    for script in [
        "false | cat",
        "(head -n 5; exit 1) | while read l; do echo $l; done",
        "{ cat; false; } | (cat)",
        "( (false) | (cat) ); echo",
        "echo $( (false) | (cat) )",
        "cat <( (false) | while read l; do :; done)",
        "eval 'false | cat'",
        "c='false | cat'; eval $c >/dev/null; echo",
        "command -p eval 'false | cat'",
        "e=eval; command $e 'false | cat'",
        "e=eval; command $e 'cat | false; echo'",
        "sleep 9 & p=$!; false | cat & wait $!; kill $p",
        "cat | false && echo; echo",
        "cat | grep -q line >absent/file && echo; echo",
        "cat <<E | false &\nx\nE\nwait",
        "cat | false & wait",
        "echo 'shopt -s last''pipe' >e; . ./e; f() { gzip -d; }; g() { cat | f; echo; }; g",
        "shopt -s lastpipe; cat | { gzip -d; } && echo; echo",
        "echo 'shopt -s last''pipe; f() { gzip -d; }' >e; . ./e; cat | f && echo; echo",
        "shopt -s lastpipe; f() { cat | while read x; do false; done; echo; }; f",
        "echo | (exec >&-; sleep 0.2; false) &",
        "IFS=,; cat | false; echo",
        "IFS=0; c='cat | false; echo'; eval \"$c\"",
        "echo $(cat | false ERR001.gz)",
        "f() { if true; then cat | false; return; fi; }; f; echo",
        "f() { cat | false; status=$?; return $status; }; f; echo",
        "f() { cat | grep ERR; echo; }; f",
        "for p in false true; do echo | $p; done || exit 2",
        "c='cat | false; echo'; eval \"$c\" || exit 2",
        "trap : ERR; f() { cat | false; echo; }; f",
        "[ -n \"$(cat | false)\" ] && echo; echo",
        "f() { echo | false; }; f || echo; f && echo; echo",
        "f() { false | cat; echo; }; export -f f; bash -c f",
        "cat | grep -q absent; echo",
        "false | cat & wait",
        "(false) | cat >/dev/null & wait; echo",
        "if true; then (false) | { cat; }; fi",
        "cat | false; echo",
        "false | cat; true",
        "false | cat && echo",
        "false | cat || true",
        "{ false | cat; } | cat; echo",
        "echo $(false | cat)",
        "f() { false | cat; }; f; echo",
        "for i in 1; do false | cat; done",
        "cat <(false | cat)",
        "cat <(gzip -dc /absent)",
        "trap 'echo bye' EXIT; false | cat",
        "exec 2>/dev/null; false | cat; exit 0",
        "echo $(false | cat; true); head -c 1000000 /dev/zero >&2",
        "cat <<E | false | cat & wait\nx\nE",
        "cat <<E | false &\nx\nE\nwait $!",
        "false <<E | cat &\nx\nE\nwait",
        "cat | false & wait $!",
        "tee >(false)",
        "tee >(cat >/dev/null; exit 1) | cat",
        "echo `(false) | (cat)`",
        "exec false | cat",
        "set -e; { false; echo; } | cat & wait",
        "for i in 1; do (exit 1) 2>/dev/null | (cat) & done; wait",
    ] {
        let error = Fixture::one_task(b"line\n", Some(script)).map(0).expect_err(script);
        assert!(error.to_string().contains("exit status: 1"), "{error}");
    }
    let error = Fixture::one_task(b"", Some("cat | sh -c 'kill -9 $$' | sort")).error();
    assert!(error.contains("`sh` has crashed") && error.contains("SIGKILL"), "{error}");
}

#[test]
fn sigpipe_fails_the_attempt_if_the_next_stage_still_reads() {
    // It writes to a socket that is closed, as a client does when its server has gone.
    const CLIENT: &str = "client() { perl -MSocket -e \
        'socketpair A, B, AF_UNIX, SOCK_STREAM, 0; close B; syswrite A, 1'; }";
    for script in [
        "client | cat",
        "cat | client | sort",
        "cat | client; echo",
        "client; echo",
        "{ client; echo; } | cat",
        "client >file; echo",
        "client | head -n 1",
        "if client | grep -q y; then :; fi",
        "echo $(client | cat)",
        "cat <(client)",
        "client | cat & wait",
        "client & wait",
        "client >file & wait",
        "(exit 141) | cat",
        "sh -c 'exit 141' | cat",
    ] {
        let mapped = Fixture::one_task(b"line\n", Some(&format!("{CLIENT}; {script}"))).map(0);
        let error = mapped.expect_err(script).to_string();
        assert!(error.contains("exit status: 141") || error.contains("SIGPIPE"), "{error}");
    }
}

#[test]
fn sigpipe_and_failures_that_the_command_deals_with_are_excused() {
    for script in [
        "yes | head -n 1",
        "(yes | cat) | head -n 1",
        "set -eu; yes | head -n 1 >/dev/null && echo y",
        "if yes | grep -q y; then echo y; fi",
        "cat | grep absent || echo y",
        "if cat | grep -q x; then :; else ((n++)); fi; echo y",
        "cat | false || [[ a = b ]]; echo y",
        "[ -z \"$(cat | grep absent)\" ] && echo y",
        "f() { g && :; cat | false; }; g() { :; }; f || echo y",
        "c='cat | grep absent'; eval \"$c\" || echo y",
        "eval \"cat | false || echo y\"",
        "w=y; eval \"cat | false || echo $w\"",
        "has() { cat | false; return $?; }; has || echo y",
        "has() { [ -n \"$(cat | grep absent)\" ]; }; has || echo y",
        "has() { grep -q $1; }; cat | has absent && echo n; echo y",
        "((echo y) | cat); echo | false || :",
        "f() { cat | sed s/line/y/; }; declare -f f >e; sh -c '. ./e; f'",
        "coproc cat; echo | false || echo y",
        "echo y >data; echo cat >e; . ./e <data",
        "f() { cat | sed s/line/y/; }; sh -c \"$(declare -f f); f\"",
        "echo 'cat | false || echo y' >e; . ./e",
        "trap 'cat | false || echo y' EXIT",
        "{ grep absent || test $? = 1; } | cat; echo y",
        "false; test $? = 1 && echo y",
        "false; (test $? = 1 && echo y | cat)",
        "eval 'yes | head -n 1 # comment'",
        "echo ':; env true' >e; { . ./e || :; echo y; } | cat",
        "echo ':; env true' >e; echo $(. ./e || :; echo y)",
        "eval false || eval set -- y; echo $1",
        "yes | head -n 1 & wait",
        "head -n 1 <(yes)",
        "yes | head -n 100000 | sort | head -n 1",
        "{ echo y; seq 300000; } | gzip -1 | zcat | awk '{ print; exit }'",
        "yes |& grep -m1 y",
        "{ yes; yes; } | head -n 1",
        "while echo y; do :; done | head -n 1",
        "f() { yes | cat; }; x=$(f | head -n 1); echo $x",
        "set -eu; IFS=$'\\n'; yes | head -n 1",
        "false; echo $? | tr 1 y",
        "x=n; x=y && echo $x 2>/dev/null | cat; test $x = y",
        "echo y | cat 2>/dev/null | cat",
        "! echo n | grep -q y && echo y",
        "time -p echo y | cat",
        "echo y | # comment\n cat \\\n | cat",
        "cat <<E | tr n y | cat\n$(echo n | cat)\nE",
        "cat <<E | tr 3 y\n$((1 | 2))\nE",
        "cat <<-'E' | awk '\n/a . b &$/ { print \"y\" }'\n\ta | b &\n\tE",
        "cat <<E | grep -cx 'a | b' | tr 1 y & wait\na | b\na | b &\nE",
        "sh -c 'echo n >&2' >/dev/null |& cat; echo y",
        "case y in n|y) echo y;; esac | cat",
        "[[ y =~ n|y ]] && ((1 | 2)) && echo y",
        "tee >(wc -l | tr 1 y) >/dev/null",
        "grep -q absent & wait; echo y",
        "join <(echo y) <(echo y | sort # comment\n)",
        "cat <(cat <(eval echo y))",
        "(yes | eval head -n 1 & wait)",
        "echo $(( 1 | 2 )) '( (a) | b ) &' | grep -q '^3 ( (a) | b ) &$' && echo y",
    ] {
        let mapped = Fixture::one_task(b"line\n", Some(script)).map(0);
        assert_eq!(mapped.expect(script), pairs(&[("y", "")]), "{script}");
    }
}

#[test]
fn under_pipefail_a_last_stage_that_has_had_enough_fails_as_in_bash_and_gets_advice() {
    let error = Fixture::one_task(b"", Some("set -o pipefail; yes | head -n 1")).error();
    assert!(
        error.contains("exit status: 141") && error.contains("Leave that option out"),
        "{error}"
    );
}

#[test]
fn a_stage_that_fails_is_noticed_also_if_commands_are_not_watched() {
    let unwatched = |script| {
        let mut fixture = Fixture::one_task(b"line\n", Some(script));
        fixture.job.options.watch.unwatched = true;
        fixture.map(0)
    };
    for script in [
        "false | cat",
        "false | cat; true",
        "cat | false; true",
        "false | cat || true",
        "(head -n 5; exit 1) | while read l; do echo $l; done",
        "echo $(false | cat)",
        "f() { false | cat; }; f; echo",
        "trap 'echo bye' EXIT; false | cat",
        "exec 2>/dev/null; false | cat; exit 0",
        "sh -c 'kill -9 $$' >t && cat t; true",
    ] {
        let error = unwatched(script).expect_err(script).to_string();
        assert!(error.contains("a stage of a pipeline has failed"), "{error}");
    }
    for script in [
        "yes | head -n 1",
        "if yes | grep -q y; then echo y; fi",
        "cat | grep absent || echo y",
        "false; test $? = 1 && : y && echo $_",
    ] {
        assert_eq!(unwatched(script).expect(script), pairs(&[("y", "")]), "{script}");
    }
}

#[test]
fn a_grep_that_finds_nothing_gets_advice() {
    for script in ["grep absent", "grep absent | sort"] {
        assert!(Fixture::one_task(b"line\n", Some(script)).error().contains("|| test $? = 1"));
    }
}

#[test]
fn files_within_one_line_cannot_change_places_unnoticed() {
    let files = ["a", "b", "c", "d\n"].map(Vec::from);
    let mut fixture = Fixture::new(&files, TaskSize::Lines(NonZeroU64::MIN), None);
    fixture.job.options.inputs.swap(1, 2);
    let inputs = fixture.job.plan().unwrap().inputs;
    assert!(inputs.iter().any(|it| it.tasks.contains(&0) && !fixture.plan.inputs.contains(it)));
}
