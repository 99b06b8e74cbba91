//! A node's part in teams, one after another. A team has links of its own, so it goes on whatever becomes of other nodes.
//!
//! Its steps and answers travel through the tree, and those on the way are lost when the view is revised. So the node
//! keeps its answer to the latest step, and sends it again once the leader has repeated that step.

use std::future::pending;

use logstep_collective::view::{Epoch, Host, NodeId, View};
use logstep_io::time::Instant;
use logstep_protocol::message::{
    answer::{Answer, Answers},
    orders::Step,
    record::EpochRecord,
    team::{Company, TeamId, TeamOrder, TeamReport, TeamStep},
};
use logstep_store::ranges::RangeSet;
use logstep_timing::ROUND;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    communicator::{Break, Communicator},
    epoch::Site,
    standing::Standing,
    steps::{Order, Steps},
};

pub struct Teams {
    current: Option<Team>,
    /// Takes the other half of each.
    new: UnboundedSender<Duty>,
}

/// Dropping it cancels the step under way, closes the team's links, and lets go of what its last step has left.
struct Team {
    id: TeamId,
    company: Company,
    orders: UnboundedSender<Order>,
    answers: UnboundedReceiver<Answer>,
    breaks: UnboundedReceiver<Break>,
    /// That of its latest step.
    serial: u32,
    /// The answer to that.
    answer: Option<Answer>,
    /// A link that has broken and when, until that is reported.
    broken: Option<(Break, Instant)>,
    is_broken: bool,
    standing: Standing,
}

/// What the loop that takes a team's steps needs.
struct Duty {
    id: TeamId,
    company: Company,
    /// It has only the team's nodes.
    view: View,
    orders: UnboundedReceiver<Order>,
    answers: UnboundedSender<Answer>,
    breaks: UnboundedSender<Break>,
}

impl Teams {
    /// Also gives the loop that takes their steps, in the epoch of this `opening`.
    pub fn new(site: &Site, opening: &EpochRecord) -> (Self, impl Future) {
        let (new, mut duties) = unbounded_channel::<Duty>();
        let serving = async move {
            site.endpoint.retire_teams_before(number_of(opening.view.epoch, TeamId::default()));
            while let Some(duty) = duties.recv().await {
                let (number, breaks) =
                    (number_of(opening.view.epoch, duty.id), duty.breaks.clone());
                site.endpoint.retire_teams_before(number);
                tokio::select! {
                    biased;
                    () = breaks.closed() => {}
                    _ = duty.serve(number, site, opening) => {}
                }
                site.endpoint.retire_teams_before(number + 1);
            }
        };
        (Self { current: None, new }, serving)
    }

    /// Starts a step, unless the leader only repeats it. `order_for` adds what the node holds.
    pub fn handle_order(
        &mut self,
        TeamOrder { team: id, ranks, company, step }: TeamOrder,
        view: &View,
        order_for: impl FnOnce(Step) -> Order,
    ) {
        let Some(TeamStep { serial, step }) = step else {
            return drop(self.current.take_if(|team| team.id == id));
        };
        self.current.take_if(|team| team.id != id);
        let team = self.current.get_or_insert_with(|| {
            let (team, duty) = Team::new(id, company, view_of(&ranks, view));
            let _ = self.new.send(duty);
            team
        });
        if team.serial != serial {
            (team.serial, team.answer) = (serial, None);
            let _ = team.orders.send(order_for(step));
        }
        team.standing = Standing::Awaited;
    }

    /// Says whether it has a team.
    pub fn handle_revision(&mut self) -> bool {
        self.current.as_mut().map(|team| team.standing = Standing::InDoubt).is_some()
    }

    /// Call it after each of the leader's orders. The first of a view name every team that goes on.
    pub fn leave_unless_confirmed(&mut self) {
        self.current.take_if(|team| team.standing == Standing::InDoubt);
    }

    /// What the leader lacks, for the next report. Also gives a peer for the host to look into, and whether its link has
    /// timed out or was closed.
    pub fn report(&mut self) -> (TeamReport, Option<(NodeId, bool)>) {
        let mut report = TeamReport::default();
        let Some(team) = self.current.as_mut().filter(|it| it.standing != Standing::InDoubt) else {
            return (report, None);
        };
        let suspect = team.poll_break();
        report.broken.extend(team.is_broken.then_some(team.id));
        team.answer = team.answer.take().or_else(|| team.answers.try_recv().ok());
        if let Some(answer) = team.answer.as_ref().filter(|_| team.standing == Standing::Awaited) {
            report.answers.insert((team.id, team.serial), Answers::one(answer.clone()));
            team.standing = Standing::Answered;
        }
        (report, suspect)
    }

    /// Whether it has an answer that the leader lacks.
    pub fn is_answered(&self) -> bool {
        self.awaited().is_some_and(|team| team.answer.is_some() || !team.answers.is_empty())
    }

    /// Whether the leader waits for a step that has yet to end.
    pub fn is_at_work(&self) -> bool {
        self.awaited().is_some() && !self.is_answered()
    }

    fn awaited(&self) -> Option<&Team> {
        self.current.as_ref().filter(|team| team.standing == Standing::Awaited)
    }
}

impl Team {
    fn new(id: TeamId, company: Company, view: View) -> (Self, Duty) {
        let ((orders, ordered), (answer, answers)) = (unbounded_channel(), unbounded_channel());
        let (broken, breaks) = unbounded_channel();
        let standing = Standing::Awaited;
        (
            Self {
                id,
                company,
                orders,
                answers,
                breaks,
                serial: 0,
                answer: None,
                broken: None,
                is_broken: false,
                standing,
            },
            Duty { id, company, view, orders: ordered, answers: answer, breaks: broken },
        )
    }

    /// A closed link says little, since its node may have left the team a moment sooner. Another team may do without it.
    /// One of all nodes cannot, so there the host is told too, if the team is still at work a moment later.
    fn poll_break(&mut self) -> Option<(NodeId, bool)> {
        let news = || Some((self.breaks.try_recv().ok()?, Instant::now()));
        self.broken = self.broken.take().or_else(news);
        let timed_out = self.broken.as_ref()?.0.link.error.timed_out();
        let is_needed = self.company == Company::Alone && self.standing == Standing::Awaited;
        let (broken, _) = self
            .broken
            .take_if(|(_, since)| timed_out || !is_needed || since.elapsed() >= ROUND)?;
        self.is_broken = true;
        Some((broken.peer.filter(|_| timed_out || is_needed)?, timed_out))
    }
}

impl Duty {
    /// Takes the steps of the team whose links have this `number`.
    async fn serve(self, number: u64, site: &Site, opening: &EpochRecord) -> Option<()> {
        let mut peers = Communicator::new(site, &self.view, self.company)?.for_team(number);
        let steps = Steps::new(site.runtime.wait().await.clone(), opening, self.company);
        let broken = steps.serve(&mut peers, self.orders, self.answers).await.err()?;
        tracing::debug!(error = %broken.link, "a team's link broke");
        self.breaks.send(broken).ok()?;
        // To close its other links now would look like a failure to every neighbour.
        pending().await
    }
}

/// What labels a team's links.
fn number_of(epoch: Epoch, team: TeamId) -> u64 {
    u64::from(epoch.0) << u32::BITS | u64::from(team.0)
}

/// The nodes of some `ranks`, as a view of their own.
fn view_of(ranks: &RangeSet, view: &View) -> View {
    let share = |(host, all): (&Host, std::ops::Range<u32>)| {
        let nodes = all.zip(&host.nodes).filter(|(rank, _)| ranks.contains((*rank).into()));
        let nodes = Vec::from_iter(nodes.map(|(_, &node)| node));
        (!nodes.is_empty()).then(|| Host { nodes, ..host.clone() })
    };
    View::new(view.epoch, view.host_ranks().filter_map(share).collect())
}
