//! A node's part in teams, one after another. A team needs no link, so it goes on whatever becomes of other nodes.
//!
//! Its steps and answers travel through the tree, and those on the way are lost when the view is revised. So the node
//! keeps its answers to the latest step, and sends no more until the leader has said which it lacks.

use std::iter;

use logstep_protocol::message::{
    answer::Answers,
    orders::Step,
    record::EpochRecord,
    team::{TeamId, TeamStep},
};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    communicator::Communicator,
    epoch::Site,
    steps::{Company, Order, Steps},
};

pub struct Teams {
    /// The latest that it has been in, until all nodes take a step.
    latest: Option<Team>,
    /// Takes the other ends of each team's channels.
    new: UnboundedSender<(UnboundedReceiver<Order>, UnboundedSender<Answers>)>,
}

/// Dropping it lets go of what the team's last step has left.
struct Team {
    id: TeamId,
    orders: UnboundedSender<Order>,
    answers: UnboundedReceiver<Answers>,
    /// That of its latest step.
    serial: u32,
    /// The answers to that so far. All but the last are [early](Answers::early).
    kept: Vec<Answers>,
    /// How many of those the leader has been sent. It is unknown from a revision until the leader's next word.
    sent: Option<usize>,
}

impl Teams {
    /// Also gives the loop that takes their steps, in the epoch of this `opening`.
    pub fn new(site: &Site, opening: &EpochRecord) -> (Self, impl Future) {
        let (new, mut teams) = unbounded_channel();
        let serving = async move {
            let (uplink, mut alone) = (&site.node_state.uplink, None);
            while let Some((ordered, answers)) = teams.recv().await {
                alone = alone.or_else(|| {
                    Communicator::alone(uplink, &site.endpoint, &opening.view, site.patience())
                });
                let steps = Steps::new(site.runtime.wait().await.clone(), opening, Company::Team);
                steps.serve(alone.as_mut()?, ordered, answers).await.ok()?;
            }
            Some(())
        };
        (Self { latest: None, new }, serving)
    }

    /// Starts a step, unless the leader only repeats it. `order_for` adds what the node holds.
    pub fn handle_step(
        &mut self,
        TeamStep { team: id, serial, answered, step }: TeamStep,
        order_for: impl FnOnce(Step) -> Order,
    ) {
        self.latest.take_if(|team| team.id != id);
        let team = self.latest.get_or_insert_with(|| {
            let ((orders, ordered), (answer, answers)) = (unbounded_channel(), unbounded_channel());
            let _ = self.new.send((ordered, answer));
            Team { id, orders, answers, serial: 0, kept: Vec::new(), sent: None }
        });
        if team.serial != serial {
            (team.serial, team.kept) = (serial, Vec::new());
            let _ = team.orders.send(order_for(step));
        }
        team.sent = Some(answered as usize);
    }

    /// Says whether it has a team.
    pub fn handle_revision(&mut self) -> bool {
        self.latest.as_mut().map(|team| team.sent = None).is_some()
    }

    /// All nodes are to take a step together.
    pub fn leave(&mut self) {
        self.latest = None;
    }

    /// The answers that the leader lacks, for the next report.
    pub fn poll_answers(&mut self) -> Vec<(TeamId, Answers)> {
        let Some(Team { id, answers, kept, sent: Some(sent), .. }) = &mut self.latest else {
            return Vec::new();
        };
        kept.extend(Answers::sum(iter::from_fn(|| answers.try_recv().ok()).collect(), 0));
        let new = Vec::from_iter(kept.iter().skip(*sent).map(|it| (*id, it.clone())));
        *sent += new.len();
        new
    }

    /// Whether there are any.
    pub fn is_answered(&self) -> bool {
        self.latest.as_ref().is_some_and(|team| {
            team.sent.is_some_and(|sent| sent < team.kept.len() + team.answers.len())
        })
    }

    /// Whether the leader waits for a step that has yet to end.
    pub fn is_at_work(&self) -> bool {
        let has_ended = |team: &Team| team.kept.last().is_some_and(|it| it.nodes > 0);
        self.latest.as_ref().is_some_and(|team| team.sent.is_some() && !has_ended(team))
            && !self.is_answered()
    }
}
