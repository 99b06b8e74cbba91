//! `logstep bench allgather`: one file to every host, loaded as a job's shared files are.

use std::{
    io::Read,
    ops::Add,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use logstep_io::{
    fs::{self, File},
    task::spawn_blocking,
    time::Instant,
};
use logstep_launcher::options::ClusterOptions;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{BenchNode, SHARED_NAME};

/// Runs the benchmark as a host or as one of its nodes. Host 0 prints the results.
///
/// If `every_node_reads`, there is no allgather: all nodes read the whole file at once.
pub fn allgather(file: &Path, every_node_reads: bool, options: &ClusterOptions) -> ExitCode {
    let shared = (!every_node_reads).then_some(file);
    super::run(
        &format!("allgather {file:?} {every_node_reads}"),
        shared,
        options,
        async |bench_node| {
            let own = if every_node_reads {
                read(bench_node, file).await?
            } else {
                gather(bench_node).await?
            };
            let all = bench_node.tree.all_reduce(own, Outcome::add).await?;
            let content =
                all.content.filter(|_| !all.copies_differ).context("the copies differ")?;
            let hosts = bench_node.opening.view.hosts.len();
            let line = json!({
                "nodes": bench_node.opening.view.node_count(),
                "hosts": hosts,
                "bytes": content.bytes,
                "crc32": format!("{:08x}", content.crc32),
                "seconds": all.slowest.as_secs_f64(),
                // Links are opened within the timed span.
                "connect_seconds": 0.0,
                "rounds": if every_node_reads { 0 } else { hosts.next_power_of_two().ilog2() },
                "max_peers": all.max_peers,
                "messages": all.messages,
                "wire_bytes": all.wire_bytes,
                "storage_read_bytes": all.storage_read_bytes,
            });
            Ok(line.to_string())
        },
    )
}

/// The measurements of one node, or their sum over many.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Outcome {
    slowest: Duration,
    storage_read_bytes: u64,
    wire_bytes: u64,
    messages: u64,
    max_peers: u32,
    content: Option<Content>,
    copies_differ: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Content {
    bytes: u64,
    crc32: u32,
}

/// Each chunk has been checked against its reader's checksum. To read the original once more would
/// double what storage serves, so the whole copies are compared with each other.
async fn gather(BenchNode { opening, me, tree, loaded, .. }: &mut BenchNode) -> Result<Outcome> {
    let loaded = loaded.recv().await.context("the host has gone")?;
    // Wait for all hosts first. Checking takes a core, which this host may need to supply a slower
    // one.
    tree.all_reduce((), |(), ()| ()).await?;
    if opening.view.host_ranks().all(|(_, ranks)| ranks.start != me.0) {
        return Ok(Outcome::default());
    }
    Ok(Outcome {
        slowest: loaded.took,
        storage_read_bytes: loaded.tally.read_bytes,
        wire_bytes: loaded.tally.received_bytes,
        messages: loaded.tally.messages,
        max_peers: loaded.tally.peers,
        content: Some(Content::of(loaded.dir.join(SHARED_NAME)).await?),
        copies_differ: false,
    })
}

async fn read(bench_node: &mut BenchNode, file: &Path) -> Result<Outcome> {
    bench_node.tree.all_reduce((), |(), ()| ()).await?;
    let start = Instant::now();
    let content = Content::of(file.to_owned()).await?;
    let (slowest, storage_read_bytes) = (start.elapsed(), content.bytes);
    Ok(Outcome { slowest, storage_read_bytes, content: Some(content), ..Outcome::default() })
}

impl Content {
    async fn of(path: PathBuf) -> Result<Self> {
        let reading = spawn_blocking(move || {
            Self::read(&path).with_context(|| format!("cannot read {}", path.display()))
        });
        reading.await?
    }

    fn read(path: &Path) -> Result<Self> {
        ensure!(fs::metadata(path)?.is_file(), "it is not a regular file");
        let (mut file, mut buffer) = (File::open(path)?, vec![0; 1 << 20]);
        let (mut bytes, mut hasher) = (0, crc32fast::Hasher::new());
        while let read @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..read]);
            bytes += read as u64;
        }
        Ok(Self { bytes, crc32: hasher.finalize() })
    }
}

impl Add for Outcome {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let differ = self.content.zip(other.content).is_some_and(|(ours, theirs)| ours != theirs);
        Self {
            slowest: self.slowest.max(other.slowest),
            storage_read_bytes: self.storage_read_bytes + other.storage_read_bytes,
            wire_bytes: self.wire_bytes + other.wire_bytes,
            messages: self.messages + other.messages,
            max_peers: self.max_peers.max(other.max_peers),
            content: self.content.or(other.content),
            copies_differ: differ || self.copies_differ || other.copies_differ,
        }
    }
}
