//! A node's part in one epoch, view after view.

use std::{sync::Arc, time::Duration};

use logstep_collective::view::Rank;
use logstep_net::Endpoint;
use logstep_protocol::message::{health::Work, record::EpochRecord, usage::GroupCounters};
use logstep_store::ranges::RangeSet;
use logstep_timing::HICCUP;
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    errands::Errands, leader::Leader, member, node_state::NodeState, runtime::RuntimeSlot,
    saves::Saves, team::Teams,
};

/// The record of a view, and its position in the log.
pub type LoggedView = (Arc<EpochRecord>, u64);

/// What a node has in every epoch.
pub struct Site {
    pub node_state: Arc<NodeState>,
    pub runtime: RuntimeSlot,
    pub endpoint: Endpoint,
}

/// What it goes on with when the view is revised.
pub struct Duties {
    pub leader: Option<Leader>,
    pub teams: Teams,
    pub saves: Saves,
    pub errands: Errands,
}

impl Site {
    /// How long a link may be silent. That is a little longer than a host waits, so that a paused node is reported first
    /// by its own host.
    pub fn patience(&self) -> Duration {
        self.node_state.spec.options.suspect_after + HICCUP
    }

    /// What the job has counted in some held tasks. The record that saves them has that too.
    pub fn counted_in(&self, tasks: &RangeSet) -> GroupCounters {
        let shape = self.runtime.get().filter(|_| !tasks.is_empty()).map(|it| &it.plan.shape);
        shape.map(|shape| self.node_state.map_output.counted_in(tasks, shape)).unwrap_or_default()
    }
}

/// Takes part from the `first` view that has this node, through its `revisions`, until the future is dropped for the
/// next epoch.
pub async fn take_part(
    site: Site,
    first: LoggedView,
    mut revisions: UnboundedReceiver<LoggedView>,
) {
    let (Site { node_state, runtime, .. }, (first, position)) = (&site, first);
    node_state.enter(&first.view, |_| false);
    let is_leader = first.view.rank_of(node_state.uplink.id) == Some(Rank::LEADER);
    let leader = is_leader
        .then(|| Leader::new(node_state.clone(), runtime.clone(), first.clone(), position));
    let (teams, in_teams) = Teams::new(&site, &first);
    let in_views = async {
        let (mut duties, mut opening) = (
            Duties {
                leader,
                teams,
                saves: Saves::default(),
                errands: Errands::new(node_state.clone(), first.clone()),
            },
            first.clone(),
        );
        loop {
            let (next, position) = tokio::select! {
                biased;
                Some(next) = revisions.recv() => next,
                never = member::take_part(&site, &opening, &mut duties) => match never {},
            };
            if let Some(leader) = &mut duties.leader {
                leader.handle_revision(next.clone(), position);
            }
            let has_errands = duties.errands.handle_revision(next.clone());
            let (has_team, has_save) =
                (duties.teams.handle_revision(), duties.saves.handle_revision());
            node_state.enter(&next.view, |work| match work {
                Work::Commit => true,
                Work::Save => has_save,
                _ => has_team || has_errands,
            });
            opening = next;
        }
    };
    tokio::join!(in_views, in_teams);
}
