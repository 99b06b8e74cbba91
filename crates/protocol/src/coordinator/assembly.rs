//! Making a folder of output: the job's own, or that of a [delivery](super::deliveries).
//!
//! ```text
//!                  +--> Audit ---+
//!   Idle --> Staging <-- Join <--+      +--> Link --> the seal --> Unlink --> Check --> the rename --> Publish
//!                  +--------------------+--> Deliver --> Idle
//! ```
//!
//! The committer plans a *round* at a time, which the nodes do as [errands](super::errands). So no round waits for a
//! silent node, and a delivery goes on beside teams and waves.

use std::{collections::BTreeMap, mem, ops::RangeInclusive, time::Duration};

use super::{
    Coordinator, Effect, OutputOutcome,
    activity::Activity,
    audit_failed,
    errands::{Errands, Purpose, shares, shares_of_a_list},
};
use crate::{
    file_names::writer_of,
    message::{
        answer::{Answer, Damage},
        errand::{Errand, ErrandOrders, ErrandReport},
        orders::{AssemblyOp, WriteId},
    },
    saved::{intake::Reading, progress::Progress},
};

/// A node has so many small requests under way at once.
const AT_ONCE: usize = 16;

/// An errand of the last check has a few round trips' worth, and more only if all hosts have that much.
const FILES_TO_CHECK: RangeInclusive<usize> = 4 * AT_ONCE..=64 * AT_ONCE;

/// One folder at a time.
pub struct Assembly {
    state: State,
    /// Names the folder.
    write_id: WriteId,
    pub errands: Errands,
    /// Whether those must wait until the early readings have left their bookmarks.
    reads_back: bool,
}

enum State {
    Idle,
    /// The committer makes the folder, or plans the next round in it.
    Staging,
    /// Holds the sum of the answers so far.
    InRound(Round, Box<Answer>),
    /// It has been given up for this damage, which waits for all nodes to be free. The flag says whether nodes met it.
    Damaged(Vec<Damage>, bool),
    /// An errand has failed, and the next epoch will begin again.
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    /// The nodes read inputs that are in doubt.
    Audit,
    /// They join a few of its files, or read them back.
    Join,
    /// They link its other files.
    Link,
    /// They publish a folder for each of some groups.
    Deliver,
    /// They delete the saved names of a sealed folder's files.
    Unlink,
    /// They look at those files, for the last check.
    Check,
    /// They delete the work behind an output that is in place.
    Publish,
}

impl Assembly {
    pub fn new(is_storage_probed: bool) -> Self {
        let errands = Errands::new(Purpose::Assembly, is_storage_probed);
        Self { state: State::Idle, write_id: WriteId::default(), errands, reads_back: false }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.state, State::Staging | State::InRound(..))
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.state, State::Failed)
    }

    pub fn has_damage(&self) -> bool {
        matches!(self.state, State::Damaged(..))
    }

    /// Whether nodes are putting folders in place, which no record has yet.
    pub fn has_parcels_out(&self) -> bool {
        self.is_in(Round::Deliver)
    }

    /// The committer has been asked for a new folder.
    pub fn start(&mut self, write_id: WriteId) {
        (self.state, self.write_id) = (State::Staging, write_id);
    }

    fn start_round(
        &mut self,
        round: Round,
        nothing: Answer,
        errands: impl Iterator<Item = Errand>,
    ) {
        errands.for_each(|errand| self.errands.add(errand, None));
        (self.state, self.reads_back) = (State::InRound(round, Box::new(nothing)), false);
    }

    fn is_in(&self, round: Round) -> bool {
        matches!(self.state, State::InRound(it, _) if it == round)
    }
}

impl Coordinator {
    /// Starts to make the job's own output.
    pub(super) fn start_output(&mut self) {
        let write_id = self.next.write_id.advance();
        self.deliveries.handle_output_start();
        self.commits.request(Effect::PrepareOutput { write_id });
        self.assembly.start(write_id);
        self.activity = Activity::Assembling;
    }

    pub(super) fn handle_output(&mut self, outcome: OutputOutcome) {
        let is_sealing = matches!(self.activity, Activity::Sealing | Activity::Concluding);
        let hosts = self.members.hosts().len();
        let share_of = |files: usize| {
            files.div_ceil(hosts).clamp(*FILES_TO_CHECK.start(), *FILES_TO_CHECK.end())
        };
        match outcome {
            OutputOutcome::Unlinking(names) if is_sealing => {
                let errands =
                    names.chunks(share_of(names.len())).map(|it| Errand::Unlink(it.into()));
                self.help_to_publish(Round::Unlink, Answer::Done, errands);
            }
            OutputOutcome::Checking(trusted, files) if is_sealing => {
                let write_id = self.assembly.write_id;
                let errand = |files: &[_]| Errand::Check { write_id, trusted, files: files.into() };
                let errands = files.chunks(share_of(files.len())).map(errand);
                self.help_to_publish(Round::Check, Answer::Checked(Vec::new()), errands);
            }
            OutputOutcome::Delegated(folders) if is_sealing => {
                let errands = shares(folders, |_| u64::MAX, &self.members).into_iter();
                self.help_to_publish(Round::Publish, Answer::Done, errands.map(Errand::Publish));
            }
            OutputOutcome::Withdrawn(folder, problem) if is_sealing => {
                self.activity = Activity::Idle;
                match self.repairs.count(&problem) {
                    Ok(()) => self.discard(vec![folder]),
                    Err(halt) => self.halt(halt),
                }
            }
            OutputOutcome::Abandoned if is_sealing => self.activity = Activity::Idle,
            outcome if matches!(self.assembly.state, State::Staging) => self.handle_plan(outcome),
            // The folder has been given up meanwhile.
            _ => {}
        }
    }

    fn help_to_publish(
        &mut self,
        round: Round,
        nothing: Answer,
        errands: impl Iterator<Item = Errand>,
    ) {
        self.assembly.start_round(round, nothing, errands);
        self.activity = Activity::Publishing;
    }

    fn go_on_publishing(&mut self, effect: Effect) {
        self.commits.request(effect);
        self.activity = Activity::Concluding;
    }

    fn handle_plan(&mut self, outcome: OutputOutcome) {
        let Self { assembly, members, .. } = self;
        match outcome {
            OutputOutcome::Auditing(readings) => {
                let errands =
                    shares(readings, Reading::bytes, members).into_iter().map(Errand::Audit);
                assembly.start_round(Round::Audit, Answer::Audited(<_>::default()), errands);
            }
            OutputOutcome::Sharing(twins) => {
                let errands =
                    shares(twins, |it| it.bytes(), members).into_iter().map(Errand::Share);
                assembly.start_round(Round::Join, Answer::Assembled(Vec::new()), errands);
            }
            OutputOutcome::Joining(ops) => self.assemble(Round::Join, ops),
            OutputOutcome::Staged(ops) => self.assemble(Round::Link, ops),
            OutputOutcome::Packed(parcels) => {
                let (write_id, outbox) = (assembly.write_id, self.deliveries.outbox);
                // A node puts all of one errand in place together, and answers at once.
                let share = parcels.len().div_ceil(members.nodes() as usize).clamp(1, AT_ONCE);
                let errands = parcels.chunks(share).map(Vec::from);
                let errands = errands.map(|parcels| Errand::Deliver { write_id, outbox, parcels });
                assembly.start_round(Round::Deliver, Answer::Delivered(Vec::new()), errands);
            }
            OutputOutcome::Objection(halt) => {
                self.end_assembly(State::Idle);
                self.handle_objection(&halt);
            }
            OutputOutcome::Damaged(damage) => self.end_assembly(State::Damaged(damage, false)),
            OutputOutcome::Abandoned => self.end_assembly(State::Idle),
            OutputOutcome::Unlinking(_)
            | OutputOutcome::Checking(..)
            | OutputOutcome::Delegated(_)
            | OutputOutcome::Withdrawn(..) => {
                unreachable!("{outcome:?} without a seal")
            }
        }
    }

    /// A part is best linked by the node that has read it back, or else by the one that wrote it.
    fn assemble(&mut self, round: Round, ops: Vec<AssemblyOp>) {
        let Self { assembly, members, unread, .. } = self;
        let (write_id, is_for_delivery) = (assembly.write_id, self.deliveries.has_groups());
        assembly.start_round(round, Answer::Assembled(Vec::new()), std::iter::empty());
        assembly.reads_back = ops.iter().any(AssemblyOp::reads_back);
        if assembly.reads_back {
            unread.recall();
        }
        let writers = BTreeMap::from_iter(members.node_ids().map(|node| (node.to_string(), node)));
        let (length, mut by_node) = (ops.len(), BTreeMap::<_, Vec<_>>::new());
        for op in ops {
            let file = if let AssemblyOp::Link { part, .. } = &op { &*part.file } else { "" };
            let node = unread.readers.get(file).or_else(|| writers.get(writer_of(file)?));
            by_node.entry(node.copied()).or_default().push(op);
        }
        for (node, ops) in by_node {
            for ops in shares_of_a_list(length, ops, AssemblyOp::bytes, members) {
                assembly.errands.add(Errand::Assemble { write_id, is_for_delivery, ops }, node);
            }
        }
    }

    /// Takes the answers to its errands, and goes on once a round has all.
    pub(super) fn handle_assembly_errands(&mut self, report: &mut ErrandReport, now: Duration) {
        let nodes = (&self.members, &self.presence);
        let mut done = self.assembly.errands.handle_report(report, nodes, now);
        // The user may take a folder away as soon as it appears, so none waits for the others of its round.
        let arrivals = done.iter_mut().flat_map(|(_, answer, _)| match answer {
            Answer::Delivered(arrivals) => mem::take(arrivals),
            _ => Vec::new(),
        });
        self.handle_arrivals(arrivals.collect(), now);
        let (is_stopping, assembly) = (self.is_stopping(), &mut self.assembly);
        let State::InRound(round, sum) = &mut assembly.state else { return };
        for (_, answer, _) in done {
            **sum = mem::replace(&mut **sum, Answer::Done).plus(answer, 0);
        }
        if *round == Round::Deliver && assembly.errands.recall_if_all_are_lost() {
            self.deliveries.close_outbox();
        }
        // A launch that is stopping records the folders that are in place, and leaves the others to the next.
        if *round == Round::Deliver && is_stopping && assembly.errands.at_work().next().is_none() {
            assembly.errands.recall();
        }
        if matches!(**sum, Answer::Failed(_)) && !self.activity.is_sealed() {
            return self.end_assembly(State::Failed);
        }
        if assembly.errands.is_done()
            && let State::InRound(round, sum) = mem::replace(&mut assembly.state, State::Idle)
        {
            self.end_round(round, *sum, now);
        }
    }

    fn end_round(&mut self, round: Round, sum: Answer, now: Duration) {
        match (round, sum) {
            (Round::Unlink, _) => self.go_on_publishing(Effect::Unlinked),
            (Round::Check, Answer::Checked(sound)) => self.go_on_publishing(Effect::Checked(sound)),
            (Round::Check, _) => self.go_on_publishing(Effect::Checked(Vec::new())),
            (Round::Publish, _) => self.go_on_publishing(Effect::Conclude),
            (_, Answer::Damaged(damage)) => self.end_assembly(State::Damaged(damage, true)),
            (Round::Audit, Answer::Audited(findings)) => self.plan_next(Effect::Audited(findings)),
            (Round::Join, Answer::Assembled(stretches)) => {
                self.plan_next(Effect::Joined(stretches))
            }
            (Round::Link, Answer::Assembled(_)) => {
                self.commits.request(Effect::Seal { progress: Progress::default() });
                self.activity = Activity::Sealing;
            }
            (Round::Deliver, Answer::Delivered(_)) => self.deliveries.ended = now,
            _ => self.halt(audit_failed("the nodes' answers")),
        }
    }

    fn plan_next(&mut self, effect: Effect) {
        self.assembly.state = State::Staging;
        match self.deliveries.has_groups() {
            true => self.commits.request_for_delivery(effect),
            false => self.commits.request(effect),
        }
    }

    pub(super) fn poll_assembly_errands(&mut self, orders: &mut ErrandOrders, now: Duration) {
        if self.assembly.reads_back && !self.unread.errands.is_at_rest() {
            return;
        }
        if self.assembly.has_parcels_out() && self.is_stopping() {
            return self.assembly.errands.poll_recalls(orders);
        }
        // A parcel takes its files out of the folder, so a second attempt needs another delivery.
        let may_repeat = !self.assembly.is_in(Round::Deliver);
        let second = |errand: &Errand| may_repeat.then(|| errand.clone());
        self.assembly.errands.race_laggards(second, &self.members, now);
        let nodes = (&self.members, &self.presence);
        self.assembly.errands.poll((orders, self.next.sequence), nodes, may_repeat, now);
    }

    /// Has other hosts look at the damage that has ended an assembly. All nodes must be free.
    pub(super) fn verify_assembly(&mut self) {
        if let State::Damaged(damage, is_costly) =
            mem::replace(&mut self.assembly.state, State::Idle)
        {
            self.handle_damage(&damage, is_costly);
        }
    }

    /// Gives up the folder that is being made, if any, since the launch ends or the work behind it is in doubt.
    pub(super) fn abandon_assembly(&mut self) {
        if self.assembly.is_under_way() {
            self.commits.withdraw_request();
            self.end_assembly(State::Idle);
        }
    }

    fn end_assembly(&mut self, next: State) {
        if self.assembly.is_in(Round::Deliver) {
            self.deliveries.close_outbox();
        }
        self.assembly.errands.recall();
        if matches!(self.activity, Activity::Assembling) {
            self.activity = Activity::Idle;
        }
        self.assembly.state = next;
    }

    /// In a few words, unless nothing is being assembled.
    pub(super) fn describe_assembly(&self) -> Option<&'static str> {
        match self.assembly.state {
            State::Idle | State::Damaged(..) => None,
            State::Failed => Some("recovering from a failure"),
            State::InRound(Round::Audit, _) => Some("checking inputs that may have changed"),
            _ if self.deliveries.has_groups() => Some("delivering"),
            _ => Some("writing the output"),
        }
    }
}
