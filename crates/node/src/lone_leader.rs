//! A node that only leads, for the model checker. It has no links and maps nothing: its caller stands
//! in for the members and for the host.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use logstep_collective::view::Rank;
use logstep_host::{
    HostLine,
    epoch_log::LoggedEpoch,
    messages::{NodeConfig, ToHost},
};
use logstep_inputs::shared::Loaded;
use logstep_net::Endpoint;
use logstep_protocol::message::{orders::Orders, report::Report};
use logstep_state::JobSpec;

use super::{
    leader::Leader,
    node_state::NodeState,
    runtime::{JobRuntime, RuntimeSlot},
};

/// The leader of one epoch, with the node that it runs on.
pub struct LoneLeader {
    leader: Leader,
    told: Box<dyn FnMut() -> Option<ToHost>>,
}

impl LoneLeader {
    /// Starts the node, with the plan that lies in the folder `shared`.
    pub fn start(
        spec: JobSpec,
        config: &NodeConfig,
        shared: PathBuf,
        LoggedEpoch { opening, position }: LoggedEpoch,
    ) -> Result<Self> {
        let endpoint = Endpoint::bind(config.address, Rank::LEADER.0.into(), config.secret)?;
        let (to_host, told) = HostLine::tapped();
        let node_state = Arc::new(NodeState::new(spec, config, &endpoint, to_host));
        node_state.enter(&opening.view, |_| false);
        let (took, tally) = Default::default();
        let loaded = Loaded { dir: shared, took, tally };
        let runtime = RuntimeSlot::default();
        let _ = runtime.set(JobRuntime::open(&node_state, loaded)?);
        let leader = Leader::new(node_state, runtime, opening, position);
        Ok(Self { leader, told: Box::new(told) })
    }

    /// Takes a record that revises the view.
    pub fn handle_revision(&mut self, LoggedEpoch { opening, position }: LoggedEpoch) {
        self.leader.handle_revision(opening, position);
    }

    /// Takes a sum of reports, starts any storage work that is due, and returns the orders.
    pub fn decide(&mut self, report: Report) -> Orders {
        self.leader.decide(report)
    }

    /// The next thing that it has told its host.
    pub fn poll_message(&mut self) -> Option<ToHost> {
        (self.told)()
    }
}
