//! What a host decides for itself, as a state machine without I/O.
//!
//! It wraps [`Membership`], which agrees with the other hosts on who takes part, and adds this host's
//! own business: what to do about [`Trouble`] with storage, its [`Probation`], and signals. Call
//! [`Conduct::advance`] with the time, then `handle_*`, then [`Conduct::poll_command`] until it is empty.
//!
//! One rule covers all trouble: **what one host has met alone ends no other.** If the fault is surely
//! its own, the host *resigns*, and is excluded. If that is unclear, it first has a witness try the same.
//! If that shows nothing either, it *steps down* without blame, and lets another try.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Error, Result, anyhow};
use logstep_collective::{
    membership::{Action, Config, Local, LogStatus, Membership, Reply},
    view::{Epoch, Exclusion, Host, Trial},
};
use logstep_planning::Doubts;
use logstep_protocol::{
    message::record::{EpochRecord, Halt},
    probation::{Probation, TrialId},
};
use logstep_state::errors::{is_not_found, is_trouble, may_come_of_a_mount, wrong_mount_in};
use logstep_timing::{ENDLESS, OUTAGE, Outages};

use super::{
    epoch_log::LoggedEpoch,
    failure,
    messages::{Ending, ToNode},
    signals::Stop,
    witness::Diagnosis,
};

pub(super) struct Conduct {
    pub membership: Membership<LoggedEpoch, Ending>,
    me: Host,
    /// Whether the roster names other hosts too.
    has_company: bool,
    now: Duration,
    /// The latest epoch that this host has entered.
    entered: Option<LoggedEpoch>,
    /// The launch that was running when this host started. Its inputs may have changed in between.
    launched_before: Option<u64>,
    /// Whether that is unknown, since it could not read the log.
    is_blind: bool,
    /// Since when it has neither been able to use the log, nor had a member within reach.
    cut_off_since: Option<Duration>,
    log_outages: Outages,
    /// When it first failed to publish, as an outsider.
    unpublished_since: Option<Duration>,
    /// Set once this host is to leave, or the job to stop.
    stop: Option<Stop>,
    /// How the leader would have ended an epoch, had storage not failed it.
    unrecorded: Option<(Epoch, Halt)>,
    mount: Mount,
    /// What membership is to be told if the trouble that is being looked into is not this host's own.
    stake: Option<Local<Ending>>,
    probation: Probation,
    commands: VecDeque<Command>,
}

/// What is known of this member's mount.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mount {
    Trusted,
    BeingChecked,
    /// This host has asked to be excluded.
    Bad,
}

/// Something that has gone wrong on this host, and may not on others.
pub(super) enum Trouble {
    /// Storage has failed some work that the leader will have done again, or holds up a commit.
    Work,
    /// A node has met something else in the place of the shared storage.
    WrongMount(Error),
    /// A node could not begin to work.
    Starting(String),
    /// Storage has failed the leader's commit, which it tries again if that `may_pass`.
    Committing { cause: String, may_pass: bool },
    /// It would not even take the record that ends the launch.
    Recording(Halt),
    /// A request to the log has failed.
    Log { error: Error, is_proposal: bool },
    /// The same, with an error that may pass.
    LogOutage { error: Error, is_proposal: bool },
    /// A sealed output could not be put in place.
    Publishing(Error),
    /// The shared files could not be loaded on the machine of this name.
    Loading(Error, String),
}

/// Something for the event loop to do.
pub(super) enum Command {
    /// What membership asks for.
    Act(Action<LoggedEpoch, Ending>),
    Say(String),
    Warn(String),
    TellNodes(ToNode),
    /// Compare this host's mount with the others', given the shared file that it has `missed`, if any.
    /// Answer with [`Conduct::handle_diagnosis`].
    CheckMount {
        missed: Option<String>,
        may_end_the_launch: bool,
    },
    /// Exit with this fault, unless the log shows a later epoch.
    FailIfLatest(Epoch, Error),
    /// `Ok` is how the whole launch ended, and an error ends only this host.
    Exit(Result<Ending>),
}

impl Conduct {
    pub fn new(config: Config, first_look: LogStatus<LoggedEpoch, Ending>, is_blind: bool) -> Self {
        Self {
            me: config.host.clone(),
            has_company: config.roster.size() > 1,
            now: Duration::ZERO,
            entered: None,
            launched_before: first_look.opening.as_ref().map(|it| it.opening.launch.id),
            is_blind,
            cut_off_since: None,
            log_outages: Outages::default(),
            unpublished_since: None,
            stop: None,
            unrecorded: None,
            mount: Mount::Trusted,
            stake: None,
            probation: Probation::default(),
            commands: VecDeque::new(),
            membership: Membership::new(config, Duration::ZERO, first_look),
        }
    }

    /// Takes the time since this host started.
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
    }

    /// Passes news on to membership.
    pub fn tell(&mut self, local: Local<Ending>) {
        self.membership.handle_local(self.now, local);
    }

    pub fn handle_reply(&mut self, reply: Reply<LoggedEpoch, Ending>) {
        self.membership.handle_reply(self.now, reply);
    }

    /// Takes the first look at the log, if this host has started without one.
    pub fn handle_first_look(&mut self, log_status: LogStatus<LoggedEpoch, Ending>) {
        self.is_blind = false;
        if let Some(LoggedEpoch { opening, .. }) = &log_status.opening {
            self.launched_before = Some(opening.launch.id);
            if let Some(Ending::Halted(_)) = log_status.ending {
                self.tell(Local::EndedEarlier(opening.view.id()));
            }
        }
        self.handle_reply(Reply::Looked(Some(log_status)));
    }

    pub fn handle_trouble(&mut self, trouble: Trouble) {
        match (trouble, self.membership.is_member()) {
            (Trouble::LogOutage { error, is_proposal }, _) => {
                self.log_outages.handle_failure(self.now);
                if self.log_outages.lasted() > ENDLESS {
                    return self.handle_trouble(Trouble::Log { error, is_proposal });
                }
                self.warn(format!("{error:#}; trying again"));
                self.handle_reply(Reply::Looked(None));
            }
            (trouble, true) => self.handle_members_trouble(trouble),
            (Trouble::Log { error, is_proposal }, _) => self.wait_for_word(error, is_proposal),
            // The members are at it too, and will say how the job ends, unless they are paused.
            (Trouble::Publishing(error), _) if self.membership.reaches_a_member() => {
                if self.now > *self.unpublished_since.get_or_insert(self.now) + OUTAGE {
                    return self.exit(Err(error));
                }
                self.warn(format!("{error:#}; trying again"));
                self.handle_reply(Reply::Looked(None));
            }
            (Trouble::Loading(..), _) if self.is_on_probation() => {}
            (Trouble::Loading(error, _), _)
                if (escapes_witnesses(&error) || wrong_mount_in(&error).is_some())
                    && self.membership.reaches_a_member() =>
            {
                self.warn(format!("warning: this host only stands by: {error:#}"));
            }
            (Trouble::Publishing(error) | Trouble::Loading(error, _), _) => self.exit(Err(error)),
            // The rest is of nodes, which have been replaced since.
            _ => {}
        }
    }

    /// Takes the outcome of [`Command::CheckMount`].
    pub fn handle_diagnosis(&mut self, diagnosis: Diagnosis) {
        if self.mount != Mount::BeingChecked {
            return;
        }
        // The last member cannot be excluded, so it would wait for ever with what it has failed at.
        if let Diagnosis::Own(reason) = &diagnosis
            && !(self.was_alone() && self.stake.is_some())
        {
            self.mount = Mount::Bad;
            return self.resign(reason.clone());
        }
        self.mount = Mount::Trusted;
        match (diagnosis, self.stake.take()) {
            (Diagnosis::LeftBehind, _) => self.tell(Local::Fenced),
            (Diagnosis::Shared, Some(Local::StepDown(ending))) => self.tell(Local::Ended(ending)),
            (_, Some(stake)) => self.tell(stake),
            (_, None) => {}
        }
    }

    /// This host is in a new epoch. If it `loads_again` what it has failed to, a real error will come again.
    pub fn handle_entry(&mut self, opened: LoggedEpoch, loads_again: bool) {
        (self.entered, self.unpublished_since, self.cut_off_since) = (Some(opened), None, None);
        self.stop.inspect(|&stop| self.heed(stop));
        self.probation.handle_member();
        self.tell(Local::Probation(false));
        self.stake.take_if(|_| loads_again);
        // It had resigned, and that was not granted.
        if self.mount == Mount::Bad {
            self.mount = Mount::Trusted;
            self.check_mount(None, None);
        }
    }

    /// An epoch has opened without this host. If it has never been a member, that may be the last epoch
    /// of an earlier launch, whose exclusions have ended with it.
    pub fn handle_eviction(&mut self) {
        if self.entered.is_some() {
            self.handle_being_outside();
            if !self.is_on_probation() {
                self.say("the job went on without this host, which will try to rejoin");
            }
        }
    }

    /// The latest epoch runs without this host. If it names this one as excluded, that must pass a trial to join.
    pub fn handle_being_outside(&mut self) {
        let Some(epoch) = self.latest_epoch() else { return };
        (self.mount, self.stake) = (Mount::Trusted, None);
        let exclusion = epoch.view.excluded.iter().find(|it| it.address == self.me.address);
        if let Some(Exclusion { reason, trial, .. }) = exclusion
            && self.probation.handle_exclusion(trial.clone(), self.now)
        {
            self.warn(format!("warning: this host is excluded until it is mended: {reason}"));
        }
        self.tell(Local::Probation(self.is_on_probation()));
    }

    /// The next trial, if one is due.
    pub fn poll_trial(&mut self) -> Option<(TrialId, Trial)> {
        self.probation.poll_trial(self.now)
    }

    /// Takes how long it took, unless it failed. Says whether that has ended the probation.
    pub fn handle_trial(&mut self, id: TrialId, took: Option<Duration>) -> bool {
        let has_ended = self.probation.handle_outcome(id, took, self.now);
        if has_ended {
            self.say("this host has passed its trial, and will rejoin");
            self.tell(Local::Probation(false));
        }
        has_ended
    }

    pub fn handle_signal(&mut self, stop: Stop) {
        if stop == Stop::CtrlC && self.stop == Some(Stop::CtrlC) {
            return self
                .exit(Ok(failure(&anyhow!("interrupted; work that was not saved is lost"))));
        }
        if !self.membership.is_member() {
            return self.exit(Ok(Ending::Halted(Halt::Stopped)));
        }
        if stop == Stop::CtrlC {
            self.say("saving, then stopping; press Ctrl-C again to quit at once");
        }
        self.heed(stop);
        if stop != Stop::Host {
            self.tell(Local::Stop);
        }
    }

    /// Tells the nodes, which save what they have finished.
    pub fn heed(&mut self, stop: Stop) {
        self.stop = self.stop.max(Some(stop));
        let order = if self.stop == Some(Stop::Host) { ToNode::Leave } else { ToNode::Stop };
        self.commands.push_back(Command::TellNodes(order));
    }

    /// The next thing to do.
    pub fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front().or_else(|| self.membership.poll_action().map(Command::Act))
    }

    pub fn stop(&self) -> Option<Stop> {
        self.stop
    }

    pub fn has_company(&self) -> bool {
        self.has_company
    }

    pub fn is_on_probation(&self) -> bool {
        !self.probation.is_free()
    }

    pub fn is_checking_mount(&self) -> bool {
        self.mount == Mount::BeingChecked
    }

    pub fn entered(&self) -> Option<&LoggedEpoch> {
        self.entered.as_ref()
    }

    pub fn entered_epoch(&self) -> Epoch {
        self.entered.as_ref().map_or(Epoch(0), |entered| entered.opening.view.epoch)
    }

    pub fn latest_epoch(&self) -> Option<Arc<EpochRecord>> {
        self.membership.opening().map(|opened| Arc::clone(&opened.opening))
    }

    /// Its doubts of the job that this `epoch` is said to have completed.
    pub fn doubts(&self, epoch: &EpochRecord, has_looked_at_inputs: Option<bool>) -> Doubts {
        let EpochRecord { launch, view, .. } = epoch;
        // It may have been started because an input was edited.
        let is_late = self.is_blind || self.launched_before == Some(launch.id);
        let is_unconfirmed = launch.lone_planner.is_some_and(|planner| planner != self.me.address)
            && has_looked_at_inputs != Some(true);
        // If half of the hosts have been excluded, those that are left may have the wrong mount. Of
        // only two, both have made the plan.
        let is_outnumbered = view.excluded.len() >= view.hosts.len().max(2);
        // The output has not waited for this host, which may be the only one with some mount.
        let is_unheard = !launch.mounts.contains(&self.me.mounts)
            && (has_looked_at_inputs == Some(false) || self.entered.is_none());
        // A command that has just started may have been excluded for an earlier one at its address.
        let is_unfit =
            self.is_blind || self.is_on_probation() && (self.entered.is_some() || !is_late);
        Doubts {
            of_inputs: is_late || is_unconfirmed || is_unheard,
            of_output: is_unconfirmed || is_outnumbered,
            may_lack_inputs: is_unfit || !is_late && !is_unconfirmed,
        }
    }

    /// What to add to the log as this host exits, if no other would, so that `logstep status` can tell.
    pub fn last_record(&mut self, ending: &Result<Ending>) -> Option<(Epoch, Halt)> {
        match ending {
            Ok(Ending::Halted(ended)) => self.unrecorded.take_if(|(_, halt)| halt == ended),
            // A wrong mount is no reason to end the launch: hosts outside the view may take it over.
            Err(error) if self.was_alone() && wrong_mount_in(error).is_none() => {
                Some((self.entered_epoch(), Halt::Failed(format!("{error:#}"))))
            }
            _ => None,
        }
    }

    fn handle_members_trouble(&mut self, trouble: Trouble) {
        self.cut_off_since.take_if(|_| self.membership.reaches_a_member());
        if let Trouble::Log { .. } | Trouble::Publishing(_) = trouble {
            self.handle_reply(Reply::Looked(None));
        }
        match trouble {
            Trouble::Work => self.check_mount(None, None),
            // The work that has met it fails by itself.
            Trouble::WrongMount(_) if !self.has_company => {}
            Trouble::WrongMount(error) => self.resign_or_exit(error),
            // If this host was paused, the job may have gone on without it and swept its files away.
            Trouble::Starting(cause) if self.was_alone() => {
                self.commands
                    .push_back(Command::FailIfLatest(self.entered_epoch(), anyhow!(cause)));
                self.tell(Local::Fenced);
            }
            Trouble::Starting(cause) => self.resign(cause),
            Trouble::Committing { cause, may_pass: true } => {
                self.warn(format!("warning: a commit has failed: {cause}; trying again"));
                self.check_mount(None, None);
            }
            Trouble::Committing { cause, .. } => {
                self.warn(format!("warning: a commit has failed: {cause}"));
                let ending = self.leave_unrecorded(Halt::Failed(cause));
                self.check_mount(Some(Local::StepDown(ending)), None);
            }
            Trouble::Recording(halt) => {
                let ending = self.leave_unrecorded(halt);
                self.check_mount(Some(Local::Ended(ending)), None);
            }
            Trouble::Publishing(error) => self.tell(Local::StepDown(failure(&error))),
            // The others may be changing their links, for the very epoch that it cannot read.
            Trouble::Log { error, .. } if !self.membership.reaches_a_member() => {
                if self.was_alone() || !self.may_yet_hear() {
                    self.exit(Err(error));
                }
            }
            Trouble::Log { error, .. } | Trouble::Loading(error, _)
                if wrong_mount_in(&error).is_some() =>
            {
                self.resign_or_exit(error);
            }
            Trouble::Log { error, .. } | Trouble::LogOutage { error, .. } => {
                self.check_mount(Some(Local::StepDown(failure(&error))), None)
            }
            Trouble::Loading(error, machine) => {
                let missed = is_not_found(&error).then(|| format!("{error:#}"));
                // The other hosts repeat the ending, so it says where the error was met.
                let error = error.context(format!("on host {machine}"));
                let stake =
                    if may_come_of_a_mount(&error) { Local::StepDown } else { Local::Ended };
                self.check_mount(Some(stake(failure(&error))), missed);
            }
        }
    }

    /// An outsider that cannot use the log stays for as long as others can tell it how the job ends.
    fn wait_for_word(&mut self, error: Error, is_proposal: bool) {
        let is_patient = self.has_company && self.may_yet_hear();
        let has_stand_in = self.membership.can_leave_it_to_another();
        // An outage that strikes all hosts as they start may be over in a moment.
        let may_pass = is_patient && is_trouble(&error);
        if self.membership.reaches_a_member() {
            self.cut_off_since = None;
        } else if has_stand_in && is_proposal && !may_pass {
            return self
                .handle_reply(Reply::CannotLaunch(failure(&error), Some(format!("{error:#}"))));
        } else if !has_stand_in && !is_patient {
            return self.exit(Err(error));
        }
        self.handle_reply(Reply::Looked(None));
    }

    /// Whether a host that cannot use the log has been without a member for less than an outage.
    fn may_yet_hear(&mut self) -> bool {
        self.now < *self.cut_off_since.get_or_insert(self.now) + OUTAGE
    }

    /// One check serves all trouble that comes meanwhile, and the first `stake` stands.
    fn check_mount(&mut self, stake: Option<Local<Ending>>, missed: Option<String>) {
        self.stake = self.stake.take().or(stake);
        if self.mount == Mount::Trusted {
            self.mount = Mount::BeingChecked;
            let may_end_the_launch = self.stake.is_some();
            self.commands.push_back(Command::CheckMount { missed, may_end_the_launch });
        }
    }

    fn leave_unrecorded(&mut self, halt: Halt) -> Ending {
        self.unrecorded = Some((self.entered_epoch(), halt.clone()));
        Ending::Halted(halt)
    }

    /// The last member cannot be excluded.
    fn resign_or_exit(&mut self, fault: Error) {
        if self.was_alone() { self.exit(Err(fault)) } else { self.resign(format!("{fault:#}")) }
    }

    fn resign(&mut self, reason: String) {
        self.tell(Local::Exclude(Exclusion::for_setup(&self.me, reason)));
    }

    /// Whether the last epoch that it has entered had no other host.
    fn was_alone(&self) -> bool {
        self.entered.as_ref().is_some_and(|it| it.opening.view.hosts.len() == 1)
    }

    fn say(&mut self, line: &str) {
        self.commands.push_back(Command::Say(line.to_owned()));
    }

    fn warn(&mut self, line: String) {
        self.commands.push_back(Command::Warn(line));
    }

    fn exit(&mut self, ending: Result<Ending>) {
        self.commands.push_back(Command::Exit(ending));
    }
}

/// Whether an error in loading may be this host's own, though it passes its check. That finds a file
/// which is missing, but reads only its first byte.
fn escapes_witnesses(error: &Error) -> bool {
    may_come_of_a_mount(error) && !is_not_found(error)
}
