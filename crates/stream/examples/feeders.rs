//! Times the map side alone: no command, the poll loop, and blocking pipes with a thread for each.
//!
//!     cargo run --release --example feeders -- FILE TASK_BYTES WORKERS

use std::{
    env, fs,
    io::{Read, Write},
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Instant,
};

use anyhow::Context as _;
use logstep_engine::job::*;
use logstep_stream::{Stream, TaskSize};

struct Count(u64);

impl Emit for Count {
    fn emit_ordered(&mut self, key: &[u8], _: u64, value: &[u8]) -> Result<()> {
        self.0 += (key.len() + value.len() + 1) as u64;
        Ok(())
    }
}

fn main() -> Result<()> {
    let args: Vec<_> = env::args().collect();
    let (path, task_bytes, workers) = (&args[1], args[2].parse::<u64>()?, args[3].parse::<u32>()?);
    let task_size = TaskSize::Bytes(task_bytes.try_into()?);
    let identity = Stream { inputs: vec![path.into()], task_size, ..Stream::default() };
    let cat = Stream { map: Some("cat".into()), ..identity.clone() };
    let plan = identity.plan()?;
    let cx = Context::new(Node::new(plan.data.clone(), ".".into(), 1, 1 << 30));
    let file = fs::File::open(path)?;
    let total = file.metadata()?.len();

    let threads = |task: u64, out: &mut Count, pipe_bytes| -> Result<()> {
        let mut command = Command::new("sh");
        command.args(["-c", "cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.stderr(Stdio::piped()).spawn()?;
        let mut stdin = child.stdin.take().context("stdin")?;
        let mut stdout = child.stdout.take().context("stdout")?;
        let mut stderr = child.stderr.take().context("stderr")?;
        rustix::pipe::fcntl_setpipe_size(&stdin, pipe_bytes)?;
        rustix::pipe::fcntl_setpipe_size(&stdout, pipe_bytes)?;
        let (file, end) = (&file, total.min((task + 1) * task_bytes));
        thread::scope(|scope| {
            scope.spawn(move || stderr.read_to_end(&mut Vec::new()));
            scope.spawn(move || {
                let mut buffer = vec![0; 512 << 10];
                (task * task_bytes..end).step_by(buffer.len()).try_for_each(|at| {
                    buffer.truncate((end - at) as usize);
                    file.read_exact_at(&mut buffer, at).and_then(|()| stdin.write_all(&buffer))
                })
            });
            let mut buffer = vec![0; 256 << 10];
            while let bytes @ 1.. = stdout.read(&mut buffer)? {
                for line in split(&buffer[..bytes]) {
                    let key = memchr::memchr(b'\t', line).unwrap_or(line.len());
                    out.emit(&line[..key], &line[key..])?;
                }
                // The piece after the last newline was counted with one.
                out.0 -= 1;
            }
            Ok(child.wait().map(drop)?)
        })
    };
    let time = |name: &str, map: &(dyn Fn(u64, &mut Count) -> Result<()> + Sync)| {
        let (next, bytes, start) = (AtomicU64::new(0), AtomicU64::new(0), Instant::now());
        thread::scope(|scope| {
            for _ in 0..workers {
                scope.spawn(|| {
                    let mut out = Count(0);
                    while let task = next.fetch_add(1, Relaxed)
                        && task < plan.tasks
                    {
                        map(task, &mut out).expect("a task failed");
                    }
                    bytes.fetch_add(out.0, Relaxed);
                });
            }
        });
        assert_eq!(bytes.into_inner(), total);
        print!("{name} {:.2}   ", total as f64 / 1e9 / start.elapsed().as_secs_f64());
    };
    for _ in 0..3 {
        time("identity", &|task, out| identity.map(TaskId(task), out, &cx));
        time("poll", &|task, out| cat.map(TaskId(task), out, &cx));
        for kib in [64, 256, 1024] {
            time(&format!("threads/{kib}KiB"), &|task, out| threads(task, out, kib << 10));
        }
        println!("GB/s");
    }
    Ok(())
}

fn split(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'\n', bytes).chain([bytes.len()]);
    ends.map(move |end| &bytes[std::mem::replace(&mut start, end + 1)..end])
}
