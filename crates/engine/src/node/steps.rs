//! A node's part in waves and in assembling the output, one step after another.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_collective::view::{Epoch, Rank};
use logstep_net::{BrokenLink, Mesh};
use logstep_store::{
    ranges::RangeSet,
    run::{self, Resolution},
};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::{
    inbox,
    outbox::Outbox,
    parcel::Parcel,
    reducer::{Delivery, Reduction},
    site::{Site, blocking},
    workshop::Workshop,
};
use crate::{
    files,
    job::Context,
    output::chores,
    parallel,
    protocol::{
        cuts::Cuts,
        orders::{Chore, Phase, Step},
        report::{Answer, Damage},
    },
};

/// A step, with the unsaved tasks and pairs that were the node's when it was ordered.
pub type Order = (Step, RangeSet, Parcel);

/// Takes the steps of one epoch.
pub struct Steps {
    workshop: Arc<Workshop>,
    epoch: Epoch,
    me: Rank,
    /// Of all calls into the job. They are cancelled when the epoch ends.
    cx: Context,
    outbox: Option<Outbox>,
    delivery: Option<Delivery>,
    /// Its share of the last wave's giant keys.
    parked: Vec<run::Piece>,
}

impl Steps {
    pub fn new(workshop: Arc<Workshop>, epoch: Epoch, me: Rank) -> Self {
        Self {
            cx: workshop.context(),
            workshop,
            epoch,
            me,
            outbox: None,
            delivery: None,
            parked: Vec::new(),
        }
    }

    /// Answers each order, until a link fails.
    pub async fn serve(
        mut self,
        mesh: &mut Mesh,
        mut orders: UnboundedReceiver<Order>,
        answers: UnboundedSender<Answer>,
    ) -> Result<(), BrokenLink> {
        let workshop = self.workshop.clone();
        loop {
            let order = tokio::select! {
                order = orders.recv() => order,
                broken = mesh.watch() => return Err(broken),
            };
            let Some((step, tasks, unsaved)) = order else { return Ok(()) };
            let answer = match step {
                Step::Survey { stage, keys, saved, .. } => {
                    let saved = saved
                        .into_iter()
                        .flat_map(|(_, piece)| workshop.site.holdings.recall(piece));
                    self.delivery = None;
                    let pieces = saved.chain(unsaved.pieces).collect();
                    let outbox = self.outbox.insert(Outbox::new(pieces, stage, keys, &workshop));
                    let groups = outbox.scope().groups.clone();
                    self.sketch(tasks, None).await.map(|answer| Answer { groups, ..answer })
                }
                Step::Sample(scope, resolution) => {
                    self.outbox
                        .iter_mut()
                        .for_each(|outbox| outbox.narrow(scope.clone(), &workshop));
                    self.sketch(tasks, Some(resolution)).await
                }
                Step::Shuffle { cuts, bytes_per_pair, giants } => {
                    self.shuffle(mesh, cuts, giants, bytes_per_pair).await?
                }
                Step::Reduce { phase, even_if_empty } => self.reduce(phase, even_if_empty).await,
                Step::Assemble { phase, chores } => self.assemble(phase, chores).await,
                Step::Verify(damage) => Ok(self.verify(damage).await),
            };
            let _ = answers.send(answer.unwrap_or_else(|error| failed(&workshop.site, [error])));
            workshop.site.news.notify_one();
        }
    }

    async fn sketch(&mut self, tasks: RangeSet, resolution: Option<Resolution>) -> Result<Answer> {
        let (mut outbox, workshop) =
            (self.outbox.take().context(OUT_OF_ORDER)?, self.workshop.clone());
        let sketched = blocking(move || {
            let damage = outbox.load_indexes(&workshop);
            let answer = match damage.is_empty() {
                true => outbox.sketch(resolution, &workshop).map(|sketch| Answer {
                    sketch,
                    resolution,
                    ..Answer::using(tasks)
                }),
                false => Ok(failed(&workshop.site, damage.into_iter().map(Into::into))),
            };
            (outbox, answer)
        });
        let (outbox, answer) = sketched.await;
        self.outbox = Some(outbox);
        Ok(answer?)
    }

    /// A node whose own end fails still relays for the others, and says so afterwards.
    async fn shuffle(
        &mut self,
        mesh: &mut Mesh,
        cuts: Cuts,
        giants: Vec<Vec<u8>>,
        bytes_per_pair: u64,
    ) -> Result<Result<Answer>, BrokenLink> {
        if cuts.first_from(Rank(mesh.topology().node_count() as u32)).is_some() {
            return Ok(Err(anyhow::anyhow!("the leader gave keys to a node that does not exist")));
        }
        let Some(outbox) = self.outbox.take() else {
            return Ok(Err(anyhow::anyhow!(OUT_OF_ORDER)));
        };
        let ((to_router, source), (sink, from_router)) = (mpsc::channel(2), mpsc::channel(2));
        let (me, scope) = (self.me, outbox.scope().clone());
        let (workshop, ranges) = (self.workshop.clone(), cuts.ranges_of(me, &scope.keys));
        let sent = blocking(move || outbox.send(&cuts, &giants, me, to_router, &workshop));
        let workshop = self.workshop.clone();
        let received = blocking(move || inbox::receive(from_router, &workshop));
        let tally = mesh.exchange(bytes_per_pair, source, sink).await?;

        let sent = sent.await.map(|parked| self.parked = parked);
        Ok(sent.and(received.await.map_err(Into::into)).map(|pieces| {
            let loads = vec![pieces.iter().map(|piece| piece.run.bytes()).sum()];
            self.delivery = Some(Delivery { stage: scope.stage, ranges, pieces });
            let (sent, received) = (tally.sent, tally.received);
            Answer { sent, received, loads, ..Answer::using(RangeSet::default()) }
        }))
    }

    async fn reduce(&mut self, phase: Phase, even_if_empty: bool) -> Result<Answer> {
        let delivery = self.delivery.take().context(OUT_OF_ORDER)?;
        let (workshop, cx, epoch) = (self.workshop.clone(), self.cx.clone(), self.epoch);
        blocking(move || {
            Reduction { workshop: &workshop, cx: &cx, epoch, phase, even_if_empty }.run(delivery)
        })
        .await
    }

    async fn assemble(&mut self, phase: Phase, chores: Vec<(Rank, Chore)>) -> Result<Answer> {
        let folders = self.workshop.folders.clone();
        let staging = folders.out.child(&files::staging_name(self.epoch, phase));
        let threads = self.workshop.site.budget.threads;
        let run = move |(_, chore): &(_, Chore)| chores::run(chore.clone(), &folders, &staging);
        let (mut assembled, mut errors) = (Vec::new(), Vec::new());
        for done in blocking(move || parallel::map_on(threads, &chores, run)).await {
            match done {
                Ok(content) => assembled.push(content),
                Err(error) => errors.push(error.into()),
            }
        }
        Ok(Answer { assembled, ..failed(&self.workshop.site, errors) })
    }

    async fn verify(&mut self, reported: Vec<(Rank, Damage)>) -> Answer {
        let site = self.workshop.site.clone();
        blocking(move || {
            let look = |(_, damage): &(_, Damage)| {
                let folder = run::Folder::new(&damage.folder, site.traffic.clone());
                folder.look_for(&damage.file, damage.flaw).map(|()| damage.file.clone())
            };
            let (mut sound, mut errors) = (Vec::new(), Vec::new());
            for found in parallel::map(&reported, look) {
                match found {
                    Ok(file) => sound.push((site.id.host, file)),
                    Err(error) => errors.push(error.into()),
                }
            }
            Answer { sound, ..failed(&site, errors) }
        })
        .await
    }
}

impl Drop for Steps {
    fn drop(&mut self) {
        self.cx.cancel();
    }
}

const OUT_OF_ORDER: &str = "the leader's steps came out of order";

/// The answer of a node that could not do as it was told. Damage is for the leader to repair, and
/// anything else halts the job.
pub fn failed(site: &Site, errors: impl IntoIterator<Item = anyhow::Error>) -> Answer {
    let mut answer = Answer::using(RangeSet::default());
    for error in errors {
        match error.downcast_ref() {
            Some(run::Error::Damaged { path, flaw }) => answer.damaged.push(Damage {
                file: path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
                folder: path.parent().unwrap_or(path).to_owned(),
                flaw: *flaw,
                seen_by: site.id.host,
            }),
            _ => answer.failure = Some(site.describe(&error)),
        }
    }
    answer
}
