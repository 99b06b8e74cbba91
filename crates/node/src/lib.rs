//! A node: one process that maps, shuffles and reduces.
//!
//! Its event loop only handles ticks and routes shuffles. All calls into the job and to storage are
//! on other threads, so a node that is busy or whose storage has stalled still answers.
//!
//! What it does alone outlives epochs (`mapper`, `map_output`). Its `team` and its duty as the `leader`
//! outlive only revisions of the view. What it is doing with all others does not even that (`member`, `steps`): a new
//! view simply drops it.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod attempt;
mod blocking;
mod collector;
mod communicator;
mod epoch;
mod errands;
mod fragments;
mod handover;
mod inbox;
mod leader;
mod links;
mod lister;
mod local_runs;
pub mod lone_leader;
mod map_output;
mod map_worker;
mod mapper;
mod member;
mod meter;
mod monitor;
mod node_files;
mod node_state;
mod outbox;
mod pack;
mod pair_memory;
mod pair_reader;
mod parking;
mod receipt_book;
mod reducer;
mod runtime;
mod saved_outputs;
mod saved_pieces;
mod saves;
mod standing;
mod steps;
mod subranges;
mod task_counters;
mod team;
mod test_writes;
mod trial;
mod uplink;
mod witness;

use std::{
    future::{Future, pending},
    pin::{Pin, pin},
    sync::Arc,
};

use blocking::blocking;
use epoch::Site;
use logstep_collective::view::Epoch;
use logstep_host::{
    Bootstrap,
    messages::{ToHost, ToNode},
};
use logstep_inputs::shared::Loaded;
use logstep_io::{
    fs::{MountId, Place},
    task,
};
use logstep_state::{JobSpec, timeline};
use logstep_store::log::Log;
use node_state::NodeState;
use runtime::{JobRuntime, RuntimeSlot};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// Obeys the host's messages until the channel from it closes.
pub async fn run(spec: JobSpec, bootstrap: Bootstrap) {
    let Bootstrap { node_config, endpoint, mut from_host, to_host } = bootstrap;
    let node_state = Arc::new(NodeState::new(spec, &node_config, &endpoint, to_host));
    if let Some((mount, inode)) = node_config.state_place {
        node_state.files.anchor.inherit(Place { mount: MountId(mount), inode });
    }
    let (runtime, mut starting) = (RuntimeSlot::default(), None);
    let mut epoch: Pin<Box<dyn Future<Output = ()>>> = Box::pin(pending());
    // The epoch that this node is in, and where the revisions of its view go.
    let mut revisions: Option<(Epoch, _)> = None;
    let mut silence = pin!(node_state.mapper.watch_for_silence());
    let monitor = node_state.monitor.clone();
    task::spawn(async move { monitor.enforce_timeout().await });
    loop {
        let message = tokio::select! {
            biased;
            message = from_host.recv() => message,
            () = &mut epoch => None,
            never = &mut silence => match never {},
        };
        match message {
            Some(ToNode::Epoch { opening, position }) => {
                endpoint.retire_before(opening.view.id());
                opening.launch.umask.inspect(|it| logstep_io::process::set_umask(it.bits));

                // No copy of the state folder that was made before this epoch has its record.
                node_state
                    .files
                    .anchor
                    .expect(Log::anchored(&node_state.files.anchor, "").path(position));
                node_state.handovers.enter(opening.clone());
                match &revisions {
                    Some((current, sender)) if *current == opening.view.epoch => {
                        _ = UnboundedSender::send(sender, (opening, position))
                    }
                    _ => {
                        let (sender, later) = unbounded_channel();
                        revisions = Some((opening.view.epoch, sender));
                        let site = Site {
                            node_state: node_state.clone(),
                            runtime: runtime.clone(),
                            endpoint: endpoint.clone(),
                        };
                        epoch = Box::pin(epoch::take_part(site, (opening, position), later));
                    }
                }
            }
            Some(ToNode::Loaded(loaded)) => {
                timeline::mark(&"Map");
                node_state.meter.note_loading(loaded.took);
                let (node_state, runtime) = (node_state.clone(), runtime.clone());
                starting = Some(blocking(move || {
                    let uplink = &node_state.uplink;
                    start_work(&node_state, &runtime, loaded).map_err(|error| {
                        uplink.tell_host(ToHost::CannotWork(uplink.describe(&error)))
                    })
                }));
            }
            Some(ToNode::History { view_id, failures, has_recovered }) => {
                node_state.monitor.handle_history(view_id, failures, has_recovered);
            }
            Some(ToNode::Trial { tasks, is_timed }) => {
                let (node_state, runtime) = (node_state.clone(), runtime.clone());
                let starting = starting.take();
                task::spawn(async move {
                    if let Some(starting) = starting
                        && starting.await.is_err()
                    {
                        return node_state.uplink.tell_host(ToHost::Tried(None));
                    }
                    let runtime = runtime.wait().await.clone();
                    let took = blocking(move || trial::run(&runtime, tasks, is_timed)).await;
                    node_state.uplink.tell_host(ToHost::Tried(took.ok()));
                });
            }
            Some(ToNode::Status(status)) => node_state.uplink.handle_host_status(status),
            Some(ToNode::Stop) => node_state.uplink.request_stop(),
            Some(ToNode::Leave) => {
                node_state.mapper.with_task_queue(|task_queue, now| task_queue.leave(now));
                node_state.uplink.news.notify_one();
            }
            Some(ToNode::Answer { request_id, answer }) => {
                node_state.uplink.handle_answer(request_id, answer)
            }
            None => return,
        }
    }
}

/// Reads the plan and starts the map workers.
fn start_work(
    node_state: &Arc<NodeState>,
    slot: &RuntimeSlot,
    loaded: Loaded,
) -> anyhow::Result<()> {
    let runtime = JobRuntime::open(node_state, loaded)?;
    if slot.set(runtime.clone()).is_ok() {
        map_worker::start_workers(&runtime)?;
        node_state.uplink.news.notify_one();
    }
    Ok(())
}
