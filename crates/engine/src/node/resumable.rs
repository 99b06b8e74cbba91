//! A reduce that outlives its epoch.
//!
//! Once a shuffle is over, a node can reduce what it received without the others. So if a new epoch
//! still has every node of a wave, because the lost host was in another cell or because hosts only
//! joined, they go on reducing, and the next leader has the result saved in its own epoch. This is
//! done for waves of whole groups of the first stage, which are nearly all the waves of a campaign.

use std::{collections::HashSet, sync::Arc};

use logstep_api::{Context, Stage};
use logstep_collective::view::{NodeId, View};
use logstep_io::sync::Mutex;
use logstep_protocol::{
    message::{
        record::EpochRecord,
        report::{Answer, Resumable},
    },
    saved::manifest::ManifestId,
};
use logstep_store::{ranges::RangeSet, run::Piece};
use tokio::sync::SetOnce;

use super::map_output::LocalRuns;

/// A node's latest such reduce, until it is saved or of no more use.
#[derive(Default)]
pub struct ResumableSlot(Mutex<Option<(Arc<ResumableReduce>, Arc<EpochRecord>)>>);

pub struct ResumableReduce {
    pub wave: ManifestId,
    pub summary: Resumable,
    pub nodes: Arc<[NodeId]>,
    pub cx: Context,
    /// The bytes that this node received.
    pub load: u64,
    /// The pairs for the next stage, or the answer that says why there are none.
    pub result: SetOnce<Result<LocalRuns, Box<Answer>>>,
    /// This node's share of giant keys, which other nodes are reading.
    pub _parked: Vec<Piece>,
}

impl ResumableSlot {
    pub fn keep(&self, reduce: Arc<ResumableReduce>, epoch: Arc<EpochRecord>) {
        *self.0.lock() = Some((reduce, epoch));
    }

    pub fn get(&self, wave: ManifestId) -> Option<Arc<ResumableReduce>> {
        self.0
            .lock()
            .as_ref()
            .map(|(reduce, _)| reduce.clone())
            .filter(|reduce| reduce.wave == wave)
    }

    /// Gives what the new leader is to be told, if the reduce can go on.
    pub fn handle_epoch(&self, next: &Arc<EpochRecord>) -> Option<(ManifestId, Resumable)> {
        // Cancel it if the members are unchanged: such an epoch is opened only to abandon a step
        // that has failed or stalled.
        self.cancel_if(|reduce, last| {
            last.hosts == next.view.hosts || reduce.has_failed() || !reduce.is_within(&next.view)
        });
        let mut slot = self.0.lock();
        let (reduce, epoch) = slot.as_mut()?;
        *epoch = next.clone();
        Some((reduce.wave, reduce.summary.clone()))
    }

    /// Takes the units of each stage whose pairs will not be read again.
    pub fn handle_consumed(&self, consumed: &[RangeSet], tasks_of: impl Fn(&RangeSet) -> RangeSet) {
        if let Some(consumed) = consumed.get(usize::from(Stage::FIRST.0)) {
            self.cancel_if(|reduce, _| consumed.covers(&tasks_of(&reduce.summary.groups)));
        }
    }

    pub fn cancel(&self) {
        self.cancel_if(|_, _| true);
    }

    fn cancel_if(&self, is_over: impl FnOnce(&ResumableReduce, &View) -> bool) {
        let over = self.0.lock().take_if(|(reduce, epoch)| is_over(reduce, &epoch.view));
        over.inspect(|(reduce, _)| reduce.cx.cancel());
    }
}

impl ResumableReduce {
    fn has_failed(&self) -> bool {
        self.cx.is_cancelled() || self.result.get().is_some_and(Result::is_err)
    }

    fn is_within(&self, view: &View) -> bool {
        let members: HashSet<_> = view.node_ids().collect();
        self.nodes.iter().all(|node| members.contains(node))
    }
}
