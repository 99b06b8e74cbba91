//! The host's one loop. It connects its [`Conduct`], which decides, to links, storage, nodes and the user.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_collective::{
    membership::{Action, Config, LinkEvent, Local, LogStatus, Seat},
    view::{Epoch, HostId, Trial},
};
use logstep_io::{
    process::{self, Signal, Signals},
    task,
    time::{Instant, interval, sleep_until, timeout},
};
use logstep_launcher::Placement;
use logstep_net::Endpoint;
use logstep_planning as planning;
use logstep_protocol::{
    coordinator::HostStatus,
    message::{
        health::{Cause, Failure, Origin},
        record::Halt,
    },
};
use logstep_store::{anchor::WrongMount, storage::refresh};
use logstep_timing::GRACE;
use tokio::sync::{
    mpsc::{UnboundedReceiver, unbounded_channel},
    oneshot,
};

use super::{
    Workload,
    conduct::{Command, Conduct, Trouble},
    console::Console,
    detached::detached,
    epoch_log::LoggedEpoch,
    event::{Event, Events},
    files::Files,
    host_names::HostNames,
    late_looks::{LateLooks, Means},
    messages::{Ending, NodeConfig, ToHost, ToNode},
    namesakes::Namesakes,
    nodes::Nodes,
    peers::Peers,
    progress_reporter::ProgressReporter,
    reap_lock::ReapLock,
    recorder::Recorder,
    signals::{Stop, StopSignals},
    storage_threads::{LogClient, LogRequest, Sign, StorageThreads},
    supervisor::{ProcessCommand, Supervisor},
    watchdog::alive_period,
    witness::{Diagnosis, Witness},
};

/// So many of the most senior members [look after the hidden folder](super::hidden_folder).
const KEEPERS: usize = 16;

const OTHER_VERSION: &str = "warning: some host runs a version of logstep that cannot work with this \
                             one: compare `logstep --version`";

pub(super) struct EventLoop {
    workload: Arc<dyn Workload>,
    id: HostId,
    seat: Seat,
    has_met_another_version: bool,
    started: Instant,
    events: UnboundedReceiver<Event>,
    conduct: Conduct,
    /// The epoch whose leader is on this host, and would go on in a revised view.
    revisable: Option<Epoch>,
    /// Those at the last launch that this host has led.
    late_looks: Option<LateLooks>,
    witness: Arc<Witness>,
    sender: Events,
    reap_lock: ReapLock,
    nodes: Nodes,
    peers: Peers,
    namesakes: Namesakes,
    files: Files,
    storage_threads: StorageThreads,
    supervisor: Supervisor,
    progress_reporter: ProgressReporter,
    console: Console,
    recorder: Recorder,
}

impl EventLoop {
    pub fn new(
        config: Config,
        mut log_client: LogClient,
        log_status: LogStatus<LoggedEpoch, Ending>,
        placement: Placement,
        endpoint: Endpoint,
        node_config: NodeConfig,
    ) -> Result<Self> {
        let (workload, reap_lock) = (log_client.workload.clone(), log_client.reap_lock.clone());
        let host_names =
            HostNames::new(placement.roster.iter().copied().zip(placement.names.iter().cloned()));
        let (id, seat, patience) = (config.host.id, config.seat, config.suspect_after);
        let (sender, events) = unbounded_channel();
        let recorder = Recorder::start(log_client.anchor.clone(), id, &node_config.host_name)?;
        let console = Console::start(workload.options().quiet, recorder.clone())?;
        let supervisor = Supervisor::start(sender.clone(), reap_lock.clone(), recorder.clone())?;
        let witness = log_client.start_witness(endpoint.clone(), config.host.address);
        let namesakes = Namesakes::new(Arc::clone(&config.roster), log_status.opening.is_some());
        let state = log_client.anchor.clone();
        let files = Files::new(Arc::clone(&workload), state.clone(), id, endpoint.clone());
        Ok(Self {
            id,
            seat,
            has_met_another_version: false,
            started: Instant::now(),
            events,
            conduct: Conduct::new(config, log_status, log_client.is_blind),
            revisable: None,
            late_looks: None,
            witness,
            sender: sender.clone(),
            reap_lock,
            storage_threads: StorageThreads::start(log_client, sender.clone())?,
            namesakes,
            peers: Peers::start(endpoint.clone(), id, patience, sender.clone()),
            nodes: Nodes::start(
                &placement,
                node_config,
                state,
                patience,
                supervisor.clone(),
                sender,
                console.clone(),
            ),
            files,
            progress_reporter: ProgressReporter::new(console.clone(), host_names, patience),
            supervisor,
            console,
            recorder,
            workload,
        })
    }

    /// Runs until the host exits. `Ok` is how the whole launch ended, and an error ends only this
    /// host.
    pub async fn run(mut self, mut signals: StopSignals) -> Result<Ending> {
        let mut ending = self.turn(&mut signals).await;
        logstep_state::timeline::mark(&"Exit");
        self.peers.close().await;
        self.supervisor.kill_all().await;
        if let Ok(Ending::Complete) = ending {
            ending = tokio::select! {
                checked = self.check_completion() => checked.map(|()| Ending::Complete),
                _ = signals.next() => Ok(Ending::Halted(Halt::Stopped)),
            };
        }
        if let Some((epoch, halt)) = self.conduct.last_record(&ending) {
            let (done, written) = oneshot::channel();
            self.visit_log(LogRequest::Halt { epoch, halt, done });
            let _ = timeout(GRACE, written).await;
        }
        let is_complete = matches!(ending, Ok(Ending::Complete));
        let output = self.workload.output().filter(|_| is_complete).map(Path::to_owned);
        tokio::join!(self.files.close(), refresh_name(output));
        match &ending {
            Ok(Ending::Complete) if self.progress_reporter.is_leading() => {
                let seconds = self.started.elapsed().as_secs_f64();
                self.console.say(format!("complete after {seconds:.1} s"));
            }
            Ok(Ending::Halted(Halt::Stopped | Halt::Deserted))
                if self.progress_reporter.is_leading()
                    || !self.conduct.membership.is_member()
                        && self.conduct.stop() != Some(Stop::Host) =>
            {
                self.console.say("stopped; run the same command to go on".into());
            }
            _ => {}
        }
        if let Ok(Ending::Halted(halt)) = &ending
            && self.progress_reporter.is_leading()
        {
            if let Halt::Failed(cause) | Halt::BadReducer(cause) = halt {
                self.recorder.log(None, cause.clone());
            }
            self.recorder.report(true);
        }
        self.console.close().await;
        self.recorder.flush().await;
        if let (Ok(Ending::Measured(line)), Seat(0)) = (&ending, self.seat) {
            println!("{line}");
        }
        ending
    }

    /// Makes sure that the job which has been called complete is this command's, where that is in doubt.
    async fn check_completion(&self) -> Result<()> {
        let Some(epoch) = self.conduct.latest_epoch() else { return Ok(()) };
        let mut doubts = self.conduct.doubts(&epoch, self.witness.has_looked_at(epoch.launch.id));
        let has_other_options = |spec| planning::check_input_options(spec, &epoch.launch).is_err();
        if self.workload.job().is_some_and(has_other_options) {
            (doubts.of_inputs, doubts.may_lack_inputs) = (true, false);
        }
        if !doubts.of_inputs && !doubts.of_output {
            return Ok(());
        }
        let (workload, reap_lock) = (Arc::clone(&self.workload), self.reap_lock.clone());
        let state = self.witness.state().clone();
        let check = move || match workload.job() {
            Some(spec) => {
                reap_lock.hold(|| planning::check_completion(spec, &state, &epoch.launch, doubts))
            }
            None => Ok(()),
        };
        detached(check).await?
    }

    async fn turn(&mut self, signals: &mut StopSignals) -> Result<Ending> {
        let mut child_exits = Signals::catch(Signal::ChildExited)?;
        self.supervisor.ask(ProcessCommand::Reap);
        let mut rounds = interval(alive_period(self.workload.options().suspect_after));
        loop {
            tokio::select! {
                Some(event) = self.events.recv() => self.handle(event)?,
                () = sleep_until(self.started + self.conduct.membership.poll_timeout()) => self.step(),
                _ = rounds.tick() => self.nodes.watch(),
                _ = child_exits.recv() => self.supervisor.ask(ProcessCommand::Reap),
                loaded = self.files.arrival() => self.handle_files(loaded),
                stop = signals.next() => self.conduct().handle_signal(stop),
            }
            while let Some(command) = self.conduct.poll_command() {
                if let Some(ending) = self.obey(command)? {
                    return Ok(ending);
                }
            }
            // The others notice that this host is gone as they would a crash.
            let may_leave = || self.nodes.may_leave() || !self.conduct.membership.is_member();
            if self.conduct.stop() == Some(Stop::Host) && may_leave() {
                self.progress_reporter.step_down();
                self.console.say("this host has left the job".into());
                return Ok(Ending::Halted(Halt::Stopped));
            }
        }
    }

    fn step(&mut self) {
        if let Some((nodes, settling)) = self.nodes.take_change(self.conduct.membership.is_member())
        {
            self.tell(Local::Nodes { nodes, settling });
        }
        if self.peers.take_other_version() {
            self.tell(Local::OtherVersion);
            if !std::mem::replace(&mut self.has_met_another_version, true) {
                self.console.warn(OTHER_VERSION.into());
            }
        }
        if self.witness.state().take_trouble() {
            self.tell(Local::StorageError);
        }
        self.conduct.membership.handle_timeout(self.started.elapsed());
        self.tell_status();
        if self.storage_threads.is_planning_overdue() {
            if logstep_store::retry::has_lately_met_errors() {
                self.tell(Local::StorageError);
            }
            self.tell(Local::SlowToPlan);
        }
        self.start_trial();
        let speaks = self.progress_reporter.is_leading()
            || (self.conduct.entered().is_none() && self.seat == Seat(0));
        self.progress_reporter.handle_waiting(self.conduct.membership.waiting_for(), speaks);
        if let Some(heartbeat) = self.progress_reporter.poll_heartbeat() {
            self.storage_threads.show(Sign::Heartbeat(heartbeat));
        }
        // The first few hosts each write a note, since host 0 may be the one that they are waiting
        // for.
        if self.conduct.entered().is_none()
            && self.seat < Seat(4)
            && let Some(waiting) =
                self.progress_reporter.poll_waiting(self.conduct.membership.waiting_for())
        {
            self.storage_threads.show(Sign::Waiting(waiting));
        }
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        let now = self.started.elapsed();
        match event {
            Event::Peer(message) => self.conduct.membership.handle_message(now, message),
            Event::Link(id, event) if self.peers.note(id, event) => {
                tracing::debug!(?id, ?event, "link");
                if event == LinkEvent::Up {
                    self.namesakes.handle_peer(id.0);
                }
                self.conduct.membership.handle_link(now, id.0, event);
            }
            Event::Link(..) => {}
            Event::Namesake(seat) => {
                self.namesakes.handle_namesake(seat);
                if let Some(epoch) =
                    self.conduct.latest_epoch().filter(|_| self.conduct.membership.is_member())
                {
                    self.namesakes.check(epoch.view.hosts.len(), self.workload.state())?;
                }
            }
            Event::Reply(reply) => self.conduct().handle_reply(reply),
            Event::Node(serial, event) => {
                if let Some(message) = self.nodes.handle(serial, event)? {
                    self.handle_node(message);
                }
                if self.nodes.has_changed() {
                    self.conduct.membership.wake();
                }
            }
            Event::MountChecked(diagnosis) => self.conduct().handle_diagnosis(diagnosis),
            Event::Tried(id, took) => {
                tracing::debug!(?took, "trial");
                if self.conduct().handle_trial(id, took) {
                    self.load_again_if_failed()?;
                }
            }
            Event::FirstLook(log_status) => self.conduct().handle_first_look(log_status),
            Event::Trouble(trouble) => self.report(trouble),
            Event::Looked(answer) => {
                if let Some(late_looks) = &mut self.late_looks {
                    late_looks.handle_answer(*answer, now);
                }
                self.exclude_the_lacking();
                self.tell_status();
            }
            Event::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    fn exclude_the_lacking(&mut self) {
        let late_looks = self.late_looks.as_ref().filter(|_| self.progress_reporter.is_leading());
        for exclusion in late_looks.map(LateLooks::exclusions).unwrap_or_default() {
            self.tell(Local::Exclude(exclusion));
        }
    }

    fn tell_status(&mut self) {
        let status = self.status();
        self.nodes.tell_status(status);
    }

    fn status(&mut self) -> HostStatus {
        let mut late_looks =
            self.late_looks.as_mut().filter(|_| self.progress_reporter.is_leading());
        if let Some(late_looks) = &mut late_looks {
            late_looks.poll(self.conduct.membership.applicants(), self.started.elapsed());
        }
        HostStatus {
            is_storage_stalled: self.conduct.membership.is_storage_stalled(),
            doubts_the_inputs: late_looks.as_ref().is_some_and(|it| it.holds_deliveries()),
            awaits_a_look: late_looks.as_ref().is_some_and(|it| it.is_incomplete()),
            objection: late_looks.and_then(|it| it.objection()),
            has_storage_errors: self.conduct.membership.has_storage_errors(),
            is_checking_mount: self.conduct.is_checking_mount(),
            loaded_percent: self.files.loaded_percent(),
        }
    }

    fn start_trial(&mut self) {
        match self.conduct().poll_trial().zip(self.conduct.latest_epoch()) {
            Some(((id, Trial::Tasks { tasks, within }), _)) => {
                self.nodes.start_trial(id, tasks, within.is_some(), self.files.loaded().as_deref());
            }
            Some(((id, trial), epoch)) => {
                let witness = Arc::clone(&self.witness);
                self.spawn(async move { Event::Tried(id, witness.undergo(trial, &epoch).await) });
            }
            None => {}
        }
    }

    fn check_mount(&mut self, missed: Option<String>, may_end_the_launch: bool) {
        let Some(epoch) = self.conduct.latest_epoch() else { return };
        let witness = Arc::clone(&self.witness);
        self.spawn(async move {
            let diagnosis = witness.check_mount(&epoch, missed).await;
            let is_moot = may_end_the_launch && witness.is_left_behind(epoch.view.id()).await;
            Event::MountChecked(if is_moot { Diagnosis::LeftBehind } else { diagnosis })
        });
        self.tell_status();
    }

    fn spawn(&self, work: impl Future<Output = Event> + Send + 'static) {
        let events = self.sender.clone();
        task::spawn(async move { drop(events.send(work.await)) });
    }

    /// An outsider needs the shared files to join, and whatever kept it from loading them may be gone.
    fn load_again_if_failed(&mut self) -> Result<()> {
        match self.conduct.membership.opening().cloned() {
            Some(opened) if self.files.has_failed() && !self.conduct.is_on_probation() => {
                self.files.forget();
                self.follow(&opened)
            }
            _ => Ok(()),
        }
    }

    fn forget_failures_if_excluded(&mut self) {
        if self.conduct.is_on_probation() {
            self.nodes.forget_failures();
        }
    }

    fn handle_node(&mut self, message: ToHost) {
        if let ToHost::LacksRoom(cause)
        | ToHost::Failed(Failure { origin: Origin::FullDisk, message: cause, .. }) = &message
        {
            self.progress_reporter.handle_full_disk(cause);
        }
        match message {
            ToHost::LinkBroken { view_id, peer, timed_out } => {
                tracing::debug!(%view_id, %peer, timed_out, "a node's link broke");
                self.tell(Local::LinkBroken { view_id, peer, timed_out });
            }
            ToHost::MayRevise(epoch) => self.revisable = epoch,
            ToHost::Renew { epoch, without } if epoch == self.conduct.entered_epoch() => {
                without.into_iter().for_each(|exclusion| self.tell(Local::Exclude(exclusion)));
                self.tell(Local::Renew);
            }
            ToHost::Failed(Failure {
                attempt, host_name, cause: Cause::Stall, message, ..
            }) => {
                self.console
                    .say(format!("{attempt} on {host_name} is done again, since {message}"));
            }
            ToHost::Failed(failure @ Failure { origin: Origin::Killed, .. }) => {
                self.console.say(format!("{} was killed: {}", failure.attempt, failure.summary()));
            }
            ToHost::Failed(Failure { attempt, host_name, cause: Cause::Crash { .. }, .. }) => {
                self.console.warn(format!("warning: {attempt} was on {host_name} when that host was lost, and has been lost before"));
            }
            ToHost::Failed(failure) if !failure.attempt.work.is_call() => {
                self.report(Trouble::Work)
            }
            ToHost::CommitIsSilent => self.report(Trouble::Work),
            ToHost::WrongMount(path) => self.report(Trouble::WrongMount(WrongMount(path).into())),
            ToHost::CannotWork(cause) => self.report(Trouble::Starting(cause)),
            ToHost::CannotRecord(halt) => self.report(Trouble::Recording(halt)),
            ToHost::CannotCommit { cause, may_pass } => {
                self.report(Trouble::Committing { cause, may_pass })
            }
            ToHost::Log { task, text } => self.recorder.log(task, text),
            ToHost::Terminated => self.conduct().heed(Stop::Host),
            ToHost::Hurry => self.tell(Local::Hurry),
            ToHost::Fenced => self.tell(Local::Fenced),
            ToHost::Progress { progress, log_len, is_output_held } => {
                if let Some(late_looks) = &mut self.late_looks {
                    late_looks.handle_leader(is_output_held, self.started.elapsed());
                    self.tell_status();
                }
                self.recorder.report(false);
                self.progress_reporter.handle_progress(progress, log_len);
            }
            ToHost::Ended(ending) => self.tell(Local::Ended(ending)),
            _ => {}
        }
    }

    fn handle_files(&mut self, loaded: Result<()>) {
        match loaded {
            Ok(()) => self.offer_files(),
            Err(error) => self.report(Trouble::Loading(error, process::machine_name())),
        }
    }

    /// Gives the ending, if this host is to exit.
    fn obey(&mut self, command: Command) -> Result<Option<Ending>> {
        match command {
            Command::Act(action) => return self.act(action),
            Command::Say(line) => self.console.say(line),
            Command::Warn(line) => self.console.warn(line),
            Command::TellNodes(message) => self.nodes.tell_all(&message),
            Command::CheckMount { missed, may_end_the_launch } => {
                self.check_mount(missed, may_end_the_launch)
            }
            Command::FailIfLatest(epoch, fault) => {
                self.visit_log(LogRequest::FailIfLatest { epoch, fault })
            }
            Command::Exit(ending) => return ending.map(Some),
        }
        Ok(None)
    }

    fn act(&mut self, action: Action<LoggedEpoch, Ending>) -> Result<Option<Ending>> {
        match action {
            Action::Dial(seat, address) => self.peers.dial(seat, address),
            Action::HangUp(seat) => self.peers.hang_up(seat),
            Action::Send(seat, message) => self.peers.send(seat, &message),
            Action::Knock(hosts) => self.peers.knock(hosts),
            Action::Probe => self.storage_threads.probe(),
            Action::Look => self.visit_log(LogRequest::Look),
            Action::Propose(view) => {
                self.namesakes.check(view.hosts.len(), self.workload.state())?;
                let accusations = self.conduct.membership.accusations();
                tracing::info!(view = %view.id(), hosts = view.hosts.len(), ?accusations, "proposing");
                self.visit_log(LogRequest::Propose(view, self.revisable));
            }
            Action::Enter(opened) => self.enter(opened)?,
            Action::Leave if self.conduct.stop().is_some() => {
                return Ok(Some(Ending::Halted(Halt::Stopped)));
            }
            Action::Leave => {
                self.progress_reporter.step_down();
                self.storage_threads.keep_hidden_folder(None);
                if self.nodes.inability().is_some() {
                    // The links to the shared files may have gone with a wrong mount.
                    self.files.forget();
                }
                self.nodes.retire();
                self.conduct().handle_eviction();
                self.forget_failures_if_excluded();
                self.load_again_if_failed()?;
            }
            Action::Approach(opened) => {
                self.conduct().handle_being_outside();
                self.forget_failures_if_excluded();
                self.follow(&opened)?;
            }
            Action::Stop => self.conduct().heed(Stop::Job),
            Action::End(ending) => {
                // An outsider may hear of the end of a launch that it never got to join.
                if let (Ending::Complete, Some(epoch)) = (&ending, self.conduct.latest_epoch()) {
                    match self.workload.job() {
                        // Its inputs are compared as the host exits.
                        Some(spec) => planning::check_settings(spec, &epoch.launch)?,
                        None => self.workload.check_command(&epoch.launch)?,
                    }
                }
                return Ok(Some(ending));
            }
        }
        Ok(None)
    }

    fn enter(&mut self, opened: LoggedEpoch) -> Result<()> {
        let LoggedEpoch { opening, position } = opened.clone();
        tracing::debug!(epoch = %opening.view.epoch, position, "entering");
        self.storage_threads.handle_entry(opening.view.id());
        self.workload.check_command(&opening.launch)?;
        let mut hosts = opening.view.hosts.iter().enumerate();
        if let Some((index, host)) = hosts.find(|(_, host)| host.id == self.id) {
            self.storage_threads.handle_joining(opening.launch.id);
            if index == 0 {
                self.progress_reporter.lead(self.conduct.entered(), &opened);
                let means = Means {
                    witness: Arc::clone(&self.witness),
                    events: self.sender.clone(),
                    console: self.console.clone(),
                    suspect_after: self.workload.options().suspect_after,
                    has_company: self.conduct.has_company(),
                    is_watching: self.workload.job().is_some_and(|it| it.job.watching().is_some()),
                };
                self.late_looks = Some(LateLooks::lead(self.late_looks.take(), &opening, &means));
                if !opening.launch.discards.is_empty() {
                    // The report of the run that it overwrites must go.
                    self.recorder.report(true);
                }
            }
            let (status, epoch) =
                (self.status(), ToNode::Epoch { opening: Arc::clone(&opening), position });
            self.nodes.enter(&host.nodes, opening.view.hosts.len(), status, &epoch);
            self.storage_threads.keep_hidden_folder((index < KEEPERS).then_some(opening.launch.id));
        }
        // It may have resigned for want of the shared files, and be needed all the same.
        let loads_again = self.files.has_failed();
        if loads_again {
            self.files.forget();
        }
        self.follow(&opened)?;
        self.conduct().handle_entry(opened, loads_again);
        self.exclude_the_lacking();
        // A resignation lapses with the epoch in which it was asked for.
        self.nodes.inability().into_iter().for_each(|cause| self.report(Trouble::Starting(cause)));
        Ok(())
    }

    fn follow(&mut self, opened: &LoggedEpoch) -> Result<()> {
        self.workload.check_command(&opened.opening.launch)?;
        opened.opening.launch.umask.inspect(|it| process::set_umask(it.bits));
        self.files.follow(&opened.opening)?;
        self.offer_files();
        Ok(())
    }

    fn offer_files(&mut self) {
        if let Some(loaded) = self.files.loaded() {
            self.nodes.share(loaded);
            self.tell(Local::Loaded);
        }
    }

    fn visit_log(&self, request: LogRequest) {
        if let Some(opened) = self.conduct.membership.opening() {
            self.storage_threads.ask(LogRequest::Learn(opened.clone()));
        }
        self.storage_threads.ask(request);
    }

    /// Its conduct, up to date with the clock.
    fn conduct(&mut self) -> &mut Conduct {
        self.conduct.advance(self.started.elapsed());
        &mut self.conduct
    }

    fn tell(&mut self, local: Local<Ending>) {
        self.conduct().tell(local);
    }

    fn report(&mut self, trouble: Trouble) {
        self.conduct().handle_trouble(trouble);
    }
}

/// This host found the output absent at the start, and an NFS client remembers that for up to a minute.
/// Whatever runs after the command must see it, so have the client ask again, if storage answers in time.
async fn refresh_name(output: Option<PathBuf>) {
    if let Some(output) = output {
        let _ = timeout(GRACE, detached(move || output.parent().map(refresh))).await;
    }
}
