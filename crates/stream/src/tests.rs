//! The job's calls, made directly. The command's own tests run it on nodes.

use std::{
    fs,
    num::NonZeroU64,
    thread,
    time::{Duration, Instant},
};

use logstep_api::NodeContext;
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
        let job = Stream { inputs, task_size, map, ..Stream::default() };
        let plan = job.plan().unwrap();
        let cx =
            Context::new(NodeContext::new(plan.data.clone(), dir.path().into(), 1, MEMORY_BYTES));
        Self { job, plan, cx, dir }
    }

    fn one_task(input: &[u8], map: Option<&str>) -> Self {
        Self::new(&[input.to_vec()], TaskSize::Bytes(NonZeroU64::MAX), map)
    }

    fn map(&self, task: u64) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut out = Collected::default();
        self.job.map(TaskId(task), &mut out, &self.cx).map(|()| out.0)
    }

    fn error(&self) -> String {
        format!("{:#}", self.map(0).unwrap_err())
    }

    fn task_bytes(&self, task: u64) -> Vec<u8> {
        let cuts = Cuts::new(&self.job.inputs, &self.plan.data).unwrap();
        let mut all = Vec::new();
        read::task(&cuts, TaskId(task), &mut |bytes| Ok(all.write_all(bytes)?), &self.cx).unwrap();
        all
    }
}

fn pairs(pairs: &[(&str, &str)]) -> Vec<(Vec<u8>, Vec<u8>)> {
    pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect()
}

fn file() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop::sample::select(b"\n\tab\0".to_vec()), 0..12)
}

fn task_size() -> impl Strategy<Value = TaskSize> {
    let count = || (1..6u64).prop_map(|count| NonZeroU64::new(count).unwrap());
    prop_oneof![count().prop_map(TaskSize::Bytes), count().prop_map(TaskSize::Lines)]
}

proptest! {
    #[test]
    fn tasks_are_the_input_cut_at_line_ends(
        files in prop::collection::vec(file(), 1..5),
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
        files in prop::collection::vec(file(), 1..5),
        size in task_size(),
        (victim, new_bytes) in (any::<prop::sample::Index>(), file()),
    ) {
        let mut fixture = Fixture::new(&files, size, None);
        let old_plan = fixture.plan.clone();
        let old_bytes: Vec<_> = (0..old_plan.tasks).map(|task| fixture.task_bytes(task)).collect();
        let victim = victim.index(files.len());
        fs::write(&fixture.job.inputs[victim], new_bytes).unwrap();
        fixture.plan = fixture.job.plan().unwrap();
        // The clock may not have ticked.
        fixture.plan.inputs[victim].version.push('!');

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
    fs::write(&fixture.job.inputs[0], "").unwrap();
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
    fs::write(&fixture.job.inputs[0], "newer\n").unwrap();
    assert!(fixture.error().contains("changed while the job ran"));
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "waited in vain");
        thread::sleep(Duration::from_millis(5));
    }
}
