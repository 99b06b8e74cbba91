//! A node's part in waves and repairs, one step after another.

use std::{mem, sync::Arc};

use anyhow::{Error, Result, anyhow, ensure};
use logstep_api::{BadGroup, Context, Stage};
use logstep_collective::view::{Epoch, HostId, NodeId, Rank};
use logstep_net::BrokenLink;
use logstep_protocol::{
    message::{
        answer::{Answer, Damage, Shuffled, Survey},
        health::{Origin, Work},
        orders::{Step, WriteId},
        record::EpochRecord,
        splitters::Splitters,
        team::Company,
        usage::GroupCounters,
    },
    saved::manifest::{Manifest, ManifestId, Scan},
};
use logstep_state::{
    errors::{is_storage_error, origin_of, system_errors},
    manifests::keys_of_parts,
    timeline,
};
use logstep_store::{
    ranges::RangeSet,
    run::{self, KeyRange, Resolution, Sketch},
    storage::is_full,
};
use logstep_timing::FOR_EVER;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::{
    blocking::blocking,
    communicator::{Break, Communicator},
    errands::HeldRange,
    fragments::{Fragments, Stripes},
    inbox::{Arrivals, Inbox},
    map_output::LocalRuns,
    outbox::{Outbox, Routes, Sent},
    reducer::{Delivery, Reduction},
    runtime::JobRuntime,
    witness,
};

/// A step, with the unsaved tasks and pairs that were the node's when it was ordered.
pub struct Order {
    pub step: Step,
    pub tasks: RangeSet,
    pub unsaved: LocalRuns,
    /// What the job has counted in those tasks.
    pub counted: GroupCounters,
    /// Whether the places in its team are the ranks of the view.
    pub has_all_ranks: bool,
}

/// Takes the steps of one team.
pub struct Steps {
    company: Company,
    runtime: Arc<JobRuntime>,
    launch: u64,
    epoch: Epoch,
    /// The context of all calls into the job. It is cancelled when the team ends.
    cx: Context,
    wave: WaveState,
    /// Its share of the last wave's giant keys, which other nodes read as they reduce.
    parked: Vec<run::Piece>,
}

/// What a node holds between two steps.
#[derive(Default)]
enum WaveState {
    #[default]
    Idle,
    Surveyed(Outbox),
    Sampled(Outbox),
    Shuffled(Delivery),
    Reduced(Fragments),
}

/// Why a step has no result.
enum Trouble {
    /// Every error that it met, so that one repair can cover all damage.
    Errors(Vec<Error>),
    Link(BrokenLink),
}

impl Steps {
    pub fn new(runtime: Arc<JobRuntime>, opening: &EpochRecord, company: Company) -> Self {
        Self {
            company,
            cx: runtime.context(),
            runtime,
            launch: opening.launch.id,
            epoch: opening.view.epoch,
            wave: WaveState::Idle,
            parked: Vec::new(),
        }
    }

    /// Answers each order, until a link fails.
    pub async fn serve(
        mut self,
        peers: &mut Communicator,
        mut orders: UnboundedReceiver<Order>,
        answers: UnboundedSender<Answer>,
    ) -> Result<(), Break> {
        let node_state = self.runtime.node_state.clone();
        loop {
            let order = tokio::select! {
                order = orders.recv() => order,
                broken = peers.watch() => return Err(broken),
            };
            let Some(order) = order else { return Ok(()) };
            timeline::mark(&order.step);
            node_state.meter.end_shuffle();
            let work = work_of(&order.step);
            let watched = node_state.monitor.watch(work.clone());
            let answer = match self.take(order, peers).await {
                Ok(answer) => {
                    drop(watched);
                    answer
                }
                Err(Trouble::Link(link)) => return Err(peers.blame(link)),
                Err(Trouble::Errors(errors)) => match all_damage(errors, node_state.uplink.id.host)
                {
                    Ok(damage) => Answer::Damaged(damage),
                    Err(error) => {
                        let message = node_state.uplink.describe(&error);
                        // A step is cancelled when one of its reducers times out. That timeout has
                        // been reported already, so do not report the step too.
                        match work {
                            _ if self.cx.is_cancelled() => {}
                            // Other teams' successes would seem to show that its host is at fault. The
                            // leader has all nodes try the same keys instead.
                            Work::Store
                                if !is_storage_error(&error)
                                    && self.company == Company::AmongOthers => {}
                            Work::Store if !is_storage_error(&error) => {
                                watched.fail_reducer(origin_of(&error), message.clone())
                            }
                            _ => watched.fail(origin_in_own_work(&error), message.clone()),
                        }
                        Answer::Failed(message)
                    }
                },
            };
            let _ = answers.send(answer);
            node_state.uplink.news.notify_one();
        }
    }

    async fn take(&mut self, order: Order, peers: &mut Communicator) -> Result<Answer, Trouble> {
        let Order { step, tasks, unsaved, counted, has_all_ranks } = order;
        let (runtime, cx, epoch) = (self.runtime.clone(), self.cx.clone(), self.epoch);
        let (answer, next) = match (step, mem::take(&mut self.wave)) {
            (Step::Survey { stage, keys, manifests, scans, parts_ahead, .. }, abandoned) => {
                drop((abandoned, runtime.node_state.held_range.lock().take()));
                let outputs = crate::saved_outputs::OfWave::new(&manifests, runtime.clone());
                self.cx = cx.with_saved_outputs(Arc::new(outputs));
                let (saved, members) = ((manifests, scans), peers.nodes.clone());
                let survey = move || {
                    let ahead = Vec::from_iter(parts_ahead.into_iter().map(|(_, it)| it));
                    let reduced = keys_of_parts(&ahead, &runtime.folders).map_err(Error::from)?;
                    survey(stage, keys, (tasks, unsaved, counted), saved, &members, &runtime)
                        .map(|(survey, outbox)| (Survey { reduced, ..survey }, outbox))
                };
                let (survey, outbox) = blocking(survey).await?;
                (Answer::Surveyed(survey), WaveState::Surveyed(outbox))
            }
            (
                Step::Sample(scope, resolution),
                WaveState::Surveyed(mut outbox) | WaveState::Sampled(mut outbox),
            ) => {
                outbox.narrow(scope, &runtime);
                let sample =
                    move || sketch(&mut outbox, Some(resolution), &runtime).map(|it| (it, outbox));
                let (sketch, outbox) = blocking(sample).await?;
                (Answer::Sampled(sketch, resolution), WaveState::Sampled(outbox))
            }
            (
                Step::Shuffle { splitters, bytes_per_pair, giants, held_for },
                WaveState::Sampled(outbox),
            ) => {
                if has_all_ranks {
                    let (deliveries, nodes) = (peers.mesh.deliveries(), peers.nodes.clone());
                    runtime.node_state.meter.start_shuffle(deliveries, nodes);
                }
                let (shuffled, delivery) =
                    self.shuffle(outbox, peers, splitters, giants, bytes_per_pair).await?;
                let next = match held_for {
                    Some(write_id) => self.hold(delivery, write_id),
                    None => WaveState::Shuffled(delivery),
                };
                (Answer::Shuffled(shuffled), next)
            }
            (Step::Reduce { write_id, has_whole_groups }, WaveState::Shuffled(delivery)) => {
                let (launch, shares_a_pack) = (self.launch, self.company == Company::Alone);
                let reduce = move || {
                    Reduction {
                        runtime: &runtime,
                        cx: &cx,
                        launch,
                        epoch,
                        write_id,
                        shares_a_pack,
                        even_if_empty: false,
                        has_whole_groups,
                        stint: FOR_EVER,
                        early: &drop,
                    }
                    .run(delivery)
                    .and_then(|reduced| runtime.sync_uses().map(|()| reduced))
                };
                let (answer, fragments) = blocking(reduce).await.or_else(|error| {
                    let BadGroup { slot, cause } = error.downcast()?;
                    anyhow::Ok((Answer::BadGroups(vec![(slot, cause)]), Fragments::default()))
                })?;
                (answer, WaveState::Reduced(fragments))
            }
            (Step::Write { placements, bytes_per_pair }, WaveState::Reduced(fragments)) => {
                let placements = placements.into_iter().map(|(_, placement)| placement);
                let stripes = Stripes::new(fragments, placements, runtime, cx)?;
                (write(stripes, peers, bytes_per_pair).await?, WaveState::Idle)
            }
            (Step::Verify { reported, is_costly }, _) => (
                blocking(move || witness::verify(&reported, is_costly, &cx, &runtime)).await?,
                WaveState::Idle,
            ),
            _ => return Err(anyhow!("the leader's steps came out of order").into()),
        };
        self.wave = next;
        Ok(answer)
    }

    /// Ends a wave, and leaves what it has brought to the errand of this id.
    fn hold(&mut self, delivery: Delivery, write_id: WriteId) -> WaveState {
        let (id, _parked) =
            (ManifestId { epoch: self.epoch, write_id }, mem::take(&mut self.parked));
        *self.runtime.node_state.held_range.lock() =
            Some(HeldRange { id, delivery: Some(delivery), _parked });
        WaveState::Idle
    }

    /// Sends this node's pairs and receives its own. If its sending or receiving fails, it still
    /// relays for the others, and reports the error afterwards.
    async fn shuffle(
        &mut self,
        mut outbox: Outbox,
        Communicator { mesh, me, nodes }: &mut Communicator,
        splitters: Splitters,
        giants: Vec<Vec<u8>>,
        bytes_per_pair: u64,
    ) -> Result<(Shuffled, Delivery), Trouble> {
        check_ranks(&splitters, nodes.len())?;
        let rails = mesh.rails_for(bytes_per_pair);
        let channels = || -> (Vec<_>, Vec<_>) { (0..rails).map(|_| mpsc::channel(2)).unzip() };
        let ((to_routers, sources), (sinks, from_routers)) = (channels(), channels());
        let (me, scope) = (*me, outbox.scope().clone());
        let (runtime, range) = (self.runtime.clone(), splitters.range_of(me, &scope.keys));
        let node_count = nodes.len();
        let expected =
            range.as_ref().map_or(0, |_| bytes_per_pair.saturating_mul(node_count as u64));
        let claim = outbox.claim(expected, node_count, &runtime);
        let sending = runtime.node_state.monitor.watch(Work::Send);
        let inbox = Arc::new(Inbox::new(runtime.clone()));
        let for_sender = inbox.clone();
        let (first, reduced) = (mesh.topology().first_destination(me), scope.reduced.clone());
        let sent = blocking(move || {
            let _sending = sending;
            let routes = Routes {
                splitters: &splitters,
                reduced: &reduced,
                nodes: node_count,
                me,
                first,
                inbox: &for_sender,
                monitor: &runtime.node_state.monitor,
                routers: to_routers,
            };
            outbox.send(&giants, routes, &runtime)
        });
        let receive = |from_router| {
            let inbox = inbox.clone();
            blocking(move || inbox.receive(from_router, rails))
        };
        let receivers: Vec<_> = from_routers.into_iter().map(receive).collect();

        let ends = sources.into_iter().zip(sinks).collect();
        let tally = mesh.exchange_on_rails(bytes_per_pair, ends).await.map_err(Trouble::Link)?;
        let (sent, mut received) = (sent.await, Ok(()));
        for receiver in receivers {
            received = received.and(receiver.await);
        }
        let Sent { in_place, bytes_in_place, parked } = sent?;
        self.parked = parked;
        received.map_err(Error::from)?;
        let Arrivals { mut pieces, parked, memory } = inbox.take();
        let size = |pieces: &[run::Piece]| pieces.iter().map(|it| it.run.bytes()).sum::<u64>();
        let bytes = bytes_in_place + size(&pieces);
        let loads = vec![bytes.saturating_add(size(&parked))];
        pieces.extend(in_place);
        Ok((
            Shuffled { sent: tally.sent, received: tally.received, loads },
            Delivery {
                stage: scope.stage,
                range,
                reduced: scope.reduced,
                pieces,
                bytes,
                parked,
                _memory: (claim, memory),
            },
        ))
    }
}

impl Drop for Steps {
    fn drop(&mut self) {
        self.cx.cancel();
        // The errand for it may have been lost with the tree, and is then dealt from storage.
        self.runtime.node_state.held_range.lock().iter_mut().for_each(|it| it.delivery = None);
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        Self::Errors(vec![error])
    }
}

impl From<Vec<run::Error>> for Trouble {
    fn from(errors: Vec<run::Error>) -> Self {
        Self::Errors(errors.into_iter().map(Error::from).collect())
    }
}

/// Puts this node's fragments into their files. It relays for the others even if that fails.
async fn write(
    stripes: Stripes,
    peers: &mut Communicator,
    bytes_per_pair: u64,
) -> Result<Answer, Trouble> {
    let ((to_router, source), (sink, from_router)) = (mpsc::channel(2), mpsc::channel(2));
    let sender = Arc::new(stripes);
    let receiver = sender.clone();
    let written = blocking(move || sender.send_and_write(to_router));
    let received = blocking(move || receiver.receive(from_router));
    let tally = peers.mesh.exchange(bytes_per_pair, source, sink).await.map_err(Trouble::Link)?;
    written.await.and(received.await)?;
    // The answer is a shuffle's, since the leader checks in the same way that no block was lost.
    Ok(Answer::Shuffled(Shuffled { sent: tally.sent, received: tally.received, loads: Vec::new() }))
}

/// Gathers the pairs that this node brings to a wave: its unsaved ones, and its share of the saved.
fn survey(
    stage: Stage,
    keys: KeyRange,
    (tasks, unsaved, counted): (RangeSet, LocalRuns, GroupCounters),
    (manifests, scans): (Vec<Manifest>, Vec<(Rank, Scan)>),
    members: &[NodeId],
    runtime: &JobRuntime,
) -> Result<(Survey, Outbox), Trouble> {
    let (own_pieces, map_output) =
        (&runtime.node_state.files.own_pieces, &runtime.node_state.map_output);
    let scans: Vec<_> = scans.into_iter().map(|(_, scan)| scan).collect();
    let saved = own_pieces.share(&manifests, &scans, members.iter().copied(), &runtime.folders)?;
    let recalled = saved.pieces.into_iter().flat_map(|piece| map_output.recall(piece));
    let mut outbox = Outbox::new(recalled.chain(unsaved.pieces).collect(), stage, keys, runtime);
    let (groups, sketch) = (outbox.scope().groups.clone(), sketch(&mut outbox, None, runtime)?);
    let room = outbox.room(members.len(), runtime);
    Ok((
        Survey {
            tasks: runtime.used(tasks, counted)?,
            pieces: saved.count,
            groups,
            sketch,
            room,
            ..Survey::default()
        },
        outbox,
    ))
}

fn sketch(
    outbox: &mut Outbox,
    resolution: Option<Resolution>,
    runtime: &JobRuntime,
) -> Result<Sketch, Trouble> {
    match outbox.load_indexes(runtime) {
        errors if errors.is_empty() => {
            Ok(outbox.sketch(resolution, runtime).map_err(Error::from)?)
        }
        errors => Err(errors.into()),
    }
}

fn check_ranks(splitters: &Splitters, nodes: usize) -> Result<()> {
    let beyond = splitters.first_from(Rank(nodes as u32));
    ensure!(beyond.is_none(), "the leader gave keys to a node that does not exist");
    Ok(())
}

/// The damaged file that an error is about, which the leader can repair, or else the error.
pub fn damage_in(error: Error, seen_by: HostId) -> Result<Damage> {
    let Some(run::Error::Damaged { path, flaw }) = error.downcast_ref() else { return Err(error) };
    Ok(Damage {
        file: path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
        folder: path.parent().unwrap_or(path).to_owned(),
        flaw: *flaw,
        seen_by,
    })
}

/// The same for several, unless any is about something else.
pub fn all_damage(errors: Vec<Error>, seen_by: HostId) -> Result<Vec<Damage>> {
    errors.into_iter().map(|error| damage_in(error, seen_by)).collect()
}

/// All that the engine itself writes to is shared, such as the folder of deliveries.
pub fn origin_in_own_work(error: &Error) -> Origin {
    if system_errors(error).any(is_full) { Origin::FullDisk } else { origin_of(error) }
}

fn work_of(step: &Step) -> Work {
    match step {
        Step::Survey { .. } | Step::Sample(..) | Step::Verify { .. } => Work::Plan,
        Step::Shuffle { .. } | Step::Write { .. } => Work::Shuffle,
        Step::Reduce { .. } => Work::Store,
    }
}
