//! Benchmarks of the collectives, run by the same hosts and nodes as jobs are.

mod allgather;
mod shuffle;

use std::{
    env,
    path::{self, Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{FileStamp, Setting};
use logstep_collective::view::{Epoch, Rank};
use logstep_host::{
    self as host, Bootstrap, Workload,
    messages::{Ending, ToHost, ToNode},
};
use logstep_inputs::shared::Loaded;
use logstep_io::{fs, time};
use logstep_launcher::options::ClusterOptions;
use logstep_net::{BrokenLink, Endpoint, LinkError, Tree};
use logstep_planning::{Outset, peers::Peers};
use logstep_protocol::message::record::{EpochRecord, Halt, Launch, SharedFile};
use logstep_store::anchor::Anchor;
use logstep_timing::{FOR_EVER, ROUND};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64;

pub use self::{
    allgather::allgather,
    shuffle::{Exchanges, shuffle},
};

/// The name of a benchmark's shared file.
const SHARED_NAME: &str = "file";

/// One node of a benchmark, once all are present.
struct BenchNode {
    opening: Arc<EpochRecord>,
    me: Rank,
    endpoint: Endpoint,
    tree: Tree,
    /// Yields the host's copy of the shared file, if there is one.
    loaded: mpsc::UnboundedReceiver<Loaded>,
}

/// A benchmark, as its hosts see it.
#[derive(Clone)]
struct Benchmark {
    /// What is measured, on which all hosts must agree.
    setting: Setting,
    shared: Option<PathBuf>,
    options: ClusterOptions,
    /// A benchmark has nothing to resume, so each host keeps its log in a temporary folder.
    state: PathBuf,
    meeting_place: PathBuf,
}

/// Runs `measure` on every node. Host 0 prints what it returns on the leader.
fn run(
    description: &str,
    shared: Option<&Path>,
    options: &ClusterOptions,
    measure: impl AsyncFnOnce(&mut BenchNode) -> Result<String>,
) -> ExitCode {
    let benchmark = Benchmark::new(description, shared, options);
    let status = host::run(benchmark.clone(), async |mut bootstrap| {
        let ending = match benchmark.take_part(&mut bootstrap, measure).await {
            Ok(None) => return,
            Ok(Some(results)) => Ending::Measured(results),
            Err(error) => {
                // Let the failure that closed the link be reported first.
                if is_echo(&error) {
                    time::sleep(2 * ROUND).await;
                }
                Ending::Halted(Halt::Failed(format!("{error:#}")))
            }
        };
        bootstrap.to_host.tell(ToHost::Ended(ending));
    });
    let _ = fs::remove_dir_all(&benchmark.state);
    if status != ExitCode::SUCCESS {
        benchmark.clean_up();
    }
    status
}

impl Benchmark {
    fn new(description: &str, shared: Option<&Path>, options: &ClusterOptions) -> Self {
        // The same on all hosts, and different for a benchmark that runs beside this one.
        let name =
            xxh3_64(format!("{description} {:?}", (&options.hosts, options.port)).as_bytes());
        let place = options.state.clone().unwrap_or(format!("logstep-bench-{name:016x}").into());
        Self {
            setting: Setting::new("bench", description),
            shared: shared.map(Path::to_owned),
            // A measurement needs every host.
            options: ClusterOptions { start_wait: FOR_EVER, ..options.clone() },
            state: env::temp_dir().join(format!("logstep-bench-{:016x}", fastrand::u64(..))),
            meeting_place: path::absolute(&place).unwrap_or(place),
        }
    }

    /// Only the leader returns the results.
    async fn take_part(
        &self,
        bootstrap: &mut Bootstrap,
        measure: impl AsyncFnOnce(&mut BenchNode) -> Result<String>,
    ) -> Result<Option<String>> {
        let opening = loop {
            match bootstrap.from_host.recv().await {
                Some(ToNode::Epoch { opening, .. }) => break opening,
                Some(ToNode::Stop | ToNode::Leave) | None => bail!("the benchmark was stopped"),
                Some(_) => {}
            }
        };
        ensure!(opening.view.epoch == Epoch(1), "the benchmark lost a node");
        let me =
            opening.view.rank_of(bootstrap.node_config.id).context("a node is not in the view")?;
        let endpoint = bootstrap.endpoint.clone();
        let (arrival, loaded) = mpsc::unbounded_channel();
        let measuring = async {
            let patience = self.options.suspect_after;
            let tree = Tree::open(&endpoint, &opening.view, me, patience);
            let mut bench_node = BenchNode { opening, me, endpoint, tree, loaded };
            let results = measure(&mut bench_node).await?;
            // The leader's result makes every host exit, so wait until all other nodes have
            // finished.
            bench_node.tree.gather::<()>().await?;
            let _ = bench_node.tree.ask_parent::<()>(&()).await;
            anyhow::Ok((me == Rank::LEADER).then_some(results))
        };
        let stopped = async {
            loop {
                match bootstrap.from_host.recv().await {
                    Some(ToNode::Loaded(loaded)) => drop(arrival.send(loaded)),
                    Some(ToNode::Epoch { .. }) => break "the benchmark lost a node or a link",
                    Some(ToNode::Stop | ToNode::Leave) | None => break "the benchmark was stopped",
                    Some(_) => {}
                }
            }
        };
        let results = tokio::select! {
            results = measuring => results?,
            why = stopped => bail!(why),
        };
        // Clean up before any host exits, since the next run may then start in the same folder.
        Ok(results.inspect(|_| self.clean_up()))
    }

    fn clean_up(&self) {
        if self.options.state.is_none() {
            let _ = fs::remove_dir_all(&self.meeting_place);
        }
    }
}

impl Workload for Benchmark {
    fn options(&self) -> &ClusterOptions {
        &self.options
    }

    fn state(&self) -> &Path {
        &self.state
    }

    fn meeting_place(&self) -> &Path {
        &self.meeting_place
    }

    fn prepare(&self, _: &Anchor, _: Outset, _: &mut Peers) -> Result<Launch> {
        let (id, settings) = (fastrand::u64(..), vec![self.setting.clone()]);
        let share = |path: &PathBuf| {
            let stamp = FileStamp::of(path)?;
            Ok(SharedFile {
                name: SHARED_NAME.into(),
                path: path::absolute(path)?,
                stamp,
                checksum: None,
                copy_crc32: None,
            })
        };
        let shared = self.shared.iter().map(share).collect::<Result<_>>()?;
        Ok(Launch { id, settings, shared, ..Launch::default() })
    }

    fn check_command(&self, launch: &Launch) -> Result<()> {
        let agrees = launch.settings.contains(&self.setting);
        ensure!(agrees, "the hosts were given different benchmarks: run the same command on each");
        Ok(())
    }
}

/// Whether an error is only the consequence of some other node's exit.
fn is_echo(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|BrokenLink { error: link, .. }| {
        matches!(link, LinkError::Closed | LinkError::Io(_)) && !link.timed_out()
    })
}
