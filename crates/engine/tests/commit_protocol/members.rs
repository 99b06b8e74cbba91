//! Stands in for the nodes of an epoch. They do at once what the leader orders, and write files with
//! the names that real nodes would give them.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use logstep_collective::view::{Epoch, HostId, NodeId, Rank, View};
use logstep_engine::{
    JobSpec,
    internals::{
        Bookmarks, Folders,
        assembly::{self, Site},
        pack_name, staging_name,
    },
};
use logstep_protocol::{
    file_names::{Own, WriteId, own_name},
    message::{
        answer::{Answer, Answers, Damage, Opinions, SaveAnswers, Shuffled, Survey, UsedTasks},
        errand::{Dealt, Errand},
        orders::{AssemblyOp, Command, Orders, Step, Supply},
        report::{Demand, Report},
        team::{Askers, Company, Holders, TeamId, TeamOrder, TeamReport, TeamStep},
    },
    saved::{
        files::{Body, Content, SavedPart, SavedRuns},
        ledger::fixtures,
    },
};
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    run::{Error, Sketch},
    sum::Sum,
};

use crate::{
    Scenario, Timing, Trouble,
    host::Rival,
    storage::{STAGING_AREA, STATE},
};

/// The name of the output's only part.
pub const PART: &str = "part-00000";

/// The job's counter, to which each task adds 1.
pub const COUNTER: &str = "tasks";

/// With teams, each node maps so many. Its first team then takes only some of its groups.
const TASKS_A_TICK: u32 = 2;

/// The host that joins in a revision.
pub const NEWCOMER: HostId = HostId(6);

/// The node in the name of every file but a team's.
const WRITER: NodeId = NodeId { host: HostId(0), serial: 0 };

pub struct Members {
    epoch: Epoch,
    launch: u64,
    nodes: u32,
    /// By rank.
    hosts: Vec<HostId>,
    folders: Folders,
    save_every: Duration,
    team_size: u64,
    trouble: Trouble,
    timing: Timing,
    /// The answer to a save, while that is slow.
    late_save: Option<SaveAnswers>,
    /// The node that has fallen silent, and what it was about to do.
    asleep: Option<(Rank, WriteId, AssemblyOp)>,
    /// The tasks that are accepted and not saved.
    held: RangeSet,
    /// Those that each host has run, and that are not saved.
    run_by: BTreeMap<HostId, RangeSet>,
    /// The serial number of the latest step of each member of each team, and its answer to that.
    answered: BTreeMap<(TeamId, HostId), (u32, Answer)>,
    /// The answers of each team's later members, which come a tick after its first's.
    stragglers: TeamReport,
    /// The tasks of the latest wave of each team, or of all nodes.
    surveyed: BTreeMap<Option<TeamId>, RangeSet>,
    next: Report,
}

/// The file that a wave writes its part in. The part holds this name, too.
pub fn part_name(epoch: Epoch, write_id: WriteId) -> String {
    own_name(epoch, WRITER, write_id.0.into(), Own::Part)
}

/// The file that a save or a wave writes its pairs in.
pub fn pairs_name(epoch: Epoch, write_id: WriteId) -> String {
    pack_name(epoch, write_id, WRITER.host)
}

/// The file that a team writes its pairs in.
pub fn team_pairs_name(epoch: Epoch, write_id: WriteId, host: HostId) -> String {
    own_name(epoch, NodeId { host, serial: 0 }, write_id.0.into(), Own::Run)
}

pub fn folders() -> Folders {
    Folders::new(&Anchor::new(STATE.as_ref()), STAGING_AREA.as_ref(), Arc::default())
}

impl Members {
    pub fn new(view: &View, launch: u64, spec: &JobSpec, scenario: Scenario) -> Self {
        let Scenario { team_size, trouble, timing, .. } = scenario;
        Self {
            epoch: view.epoch,
            launch,
            nodes: view.node_count() as u32,
            hosts: view.hosts.iter().map(|it| it.id).collect(),
            run_by: BTreeMap::new(),
            stragglers: TeamReport::default(),
            answered: BTreeMap::new(),
            folders: folders(),
            save_every: spec.options.save_every.limits(false)[1],
            team_size,
            trouble,
            timing,
            late_save: None,
            asleep: None,
            held: RangeSet::default(),
            surveyed: BTreeMap::new(),
            next: Report::default(),
        }
    }

    /// The fellow's tasks are lost, and so is the report that was on its way. Only the fellow's team is still heard, as
    /// if it had woken late.
    pub fn handle_revision(&mut self, view: &View) {
        self.hosts = view.hosts.iter().map(|it| it.id).collect();
        let (mut teams, fellow) = (mem::take(&mut self.next).teams, HostId(Rival::Member as u64));
        teams.add(mem::take(&mut self.stragglers), 0);
        teams.answers.retain(|(team, _), _| self.answered.contains_key(&(*team, fellow)));
        (self.held, self.next.teams) = (RangeSet::default(), teams);
        self.run_by.remove(&fellow);
        for (rank, host) in (0..).map(Rank).zip(self.hosts.clone()) {
            self.claim(rank, &self.run_by.get(&host).cloned().unwrap_or_default());
        }
    }

    fn claim(&mut self, rank: Rank, tasks: &RangeSet) {
        self.run_by.entry(self.hosts[rank.index()]).or_default().add(tasks);
        self.next.claims.finished.add(tasks);
        self.next.claims.holders.add(Holders::one(rank, &self.groups_of(tasks)));
    }

    pub fn report(&mut self) -> Report {
        let mut report = mem::take(&mut self.next);
        self.next.teams = mem::take(&mut self.stragglers);
        report.claims.demand.now = 1;
        report.silent =
            self.asleep.iter().map(|(Rank(it), ..)| u64::from(*it)..u64::from(it + 1)).collect();
        if self.team_size > 0 {
            // So full that a team starts as soon as it can.
            report.fullest = 100;
            report.claims.demand.now = (TASKS_A_TICK * self.nodes).into();
            let demand = Demand { now: TASKS_A_TICK.into(), ahead: 0 };
            (0..self.nodes)
                .for_each(|rank| report.claims.askers.add(Askers::one(Rank(rank), demand)));
        } else if report.claims.finished.contains(0) {
            report.claims.waited = self.save_every;
            report.failure = (self.trouble == Trouble::Failure).then(|| "a node has failed".into());
        }
        report
    }

    pub fn obey(&mut self, orders: Orders) -> Result<(), Error> {
        let Orders { sequence, assignment, commands } = orders;
        self.next.seen = sequence;
        self.held.add(&assignment.accepted);
        if assignment.pace.supply != Supply::Closed {
            self.next.claims.finished = assignment.now;
            assignment.deals.into_iter().for_each(|(rank, deal)| self.claim(rank, &deal.now));
        }
        for command in commands {
            match command {
                Command::Settle { saved, .. } => {
                    self.held.remove(&saved);
                    self.run_by.values_mut().for_each(|tasks| tasks.remove(&saved));
                }
                Command::Save(id, _) => {
                    let runs = self.write_pairs(pairs_name(self.epoch, id), &self.held)?;
                    let saved = Ok((self.used(self.held.clone()), runs));
                    let answers =
                        Some(SaveAnswers { id, nodes: self.nodes, has_more: false, saved });
                    match self.timing {
                        Timing::SlowSaves => self.late_save = answers,
                        Timing::Prompt | Timing::SlowCommits => self.next.save = answers,
                    }
                }
                Command::Teams(orders) => {
                    orders.into_iter().try_for_each(|it| self.obey_in_team(it))?
                }
                Command::Errands(orders) => {
                    orders.dealt.into_iter().try_for_each(|(rank, it)| self.attempt(rank, it))?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Only the first member's pairs have a byte, by which a manifest shows how often it has those.
    fn obey_in_team(
        &mut self,
        TeamOrder { team, ranks, company, step }: TeamOrder,
    ) -> Result<(), Error> {
        let Some(TeamStep { serial, step }) = step else { return Ok(()) };
        if company == Company::Alone {
            if matches!(step, Step::Reduce { .. }) && self.late_save.is_some() {
                self.next.save = self.late_save.take();
            }
            let answers = Answers { nodes: self.nodes, sum: self.take(step, None)? };
            self.next.teams.answers.insert((team, serial), answers);
            return Ok(());
        }
        for rank in ranks.iter() {
            let host = self.hosts[rank as usize];
            let is_first = Some(rank) == ranks.first();
            let mut answer = match self.answered.get(&(team, host)) {
                Some((latest, answer)) if *latest == serial => answer.clone(),
                _ => self.take(step.clone(), Some((team, host)))?,
            };
            if let Answer::Reduced { saved_runs, .. } = &mut answer {
                saved_runs.pieces[0].run.bytes = is_first.into();
            }
            self.answered.insert((team, host), (serial, answer.clone()));
            let answers = [((team, serial), Answers::one(answer))].into();
            let report = if is_first { &mut self.next.teams } else { &mut self.stragglers };
            report.add(TeamReport { answers, broken: Vec::new() }, 0);
        }
        Ok(())
    }

    /// The first attempt under [`Trouble::Silence`] is put off until [`Self::wake`].
    fn attempt(&mut self, rank: Rank, Dealt { ticket, errand, .. }: Dealt) -> Result<(), Error> {
        let answer = match errand {
            Errand::Assemble { write_id, mut ops, .. }
                if self.trouble == Trouble::Silence && self.asleep.is_none() =>
            {
                self.asleep = Some((rank, write_id, ops.remove(0)));
                return Ok(());
            }
            Errand::Assemble { write_id, mut ops, .. } => self.assemble(write_id, ops.remove(0))?,
            Errand::Survey { scans, .. } => {
                let pieces = scans.iter().map(|it| it.pieces.end - it.pieces.start).sum();
                Answer::Surveyed(Survey { pieces, ..Survey::default() })
            }
            Errand::Reduce(range) => self.write_part(range.write_id)?,
            other => unreachable!("so small a job needs no {other:?}"),
        };
        self.next.errands.answers.push((ticket, answer));
        Ok(())
    }

    /// Whether some node is silent in an errand.
    pub fn has_sleeper(&self) -> bool {
        self.asleep.is_some()
    }

    /// Has the silent node make its attempt after all. Nobody hears what comes of it.
    pub fn wake(&mut self) {
        if let Some((_, write_id, op)) = self.asleep.take() {
            let _ = self.assemble(write_id, op);
        }
    }

    fn groups_of(&self, tasks: &RangeSet) -> RangeSet {
        let group_of = |task: u64| task.checked_div(self.team_size).unwrap_or(0);
        tasks.iter().map(|task| group_of(task)..group_of(task) + 1).collect()
    }

    fn used(&self, tasks: RangeSet) -> UsedTasks {
        let (mut used, one) = (UsedTasks::from(tasks.clone()), [(COUNTER.into(), 1)].into());
        tasks.iter().for_each(|task| {
            used.counted.count(task.checked_div(self.team_size).unwrap_or(0), &one)
        });
        used
    }

    fn take(&mut self, step: Step, team: Option<(TeamId, HostId)>) -> Result<Answer, Error> {
        let (team, host) = team.unzip();
        Ok(match step {
            Step::Survey { unsaved, manifests, .. } => {
                let pieces = manifests.iter().map(|manifest| manifest.pieces).sum();
                let own = host.map_or(Some(&self.held), |host| self.run_by.get(&host));
                let tasks =
                    self.used(self.held.within(&unsaved).within(own.unwrap_or(&<_>::default())));
                self.surveyed.insert(team, unsaved);
                Answer::Surveyed(Survey { tasks, pieces, ..Survey::default() })
            }
            Step::Sample(_, resolution) => Answer::Sampled(Sketch::default(), resolution),
            Step::Shuffle { .. } => Answer::Shuffled(Shuffled::default()),
            Step::Reduce { write_id, .. } => {
                let name = match host {
                    Some(host) => team_pairs_name(self.epoch, write_id, host),
                    None => pairs_name(self.epoch, write_id),
                };
                let groups = match self.team_size {
                    0 => 0.into(),
                    _ => self.groups_of(&self.surveyed[&team]),
                };
                let saved_runs = self.write_pairs(name, &groups)?;
                Answer::Reduced {
                    saved_runs,
                    fragments: Vec::new(),
                    parts: Vec::new(),
                    has_more: false,
                }
            }
            Step::Verify { reported, .. } => {
                let damaged = reported.into_iter().map(|(_, damage)| damage).collect();
                Answer::Verified(Opinions { damaged, sound: Vec::new() })
            }
            other => unreachable!("so small a job needs no {other:?}"),
        })
    }

    fn write_part(&self, write_id: WriteId) -> Result<Answer, Error> {
        let file = part_name(self.epoch, write_id);
        self.write(&file)?;
        let body = Body::File(Content { sum: Sum::of(file.as_bytes()), file, offset: 0 });
        let parts = vec![SavedPart { bodies: vec![body], ..SavedPart::default() }];
        let (saved_runs, fragments, has_more) = Default::default();
        Ok(Answer::Reduced { saved_runs, fragments, parts, has_more })
    }

    fn assemble(&mut self, write_id: WriteId, op: AssemblyOp) -> Result<Answer, Error> {
        let staging = self.folders.out.child(&staging_name(self.epoch, write_id, self.launch));
        let bookmarks = Bookmarks::new(STATE.as_ref());
        let (folders, address) = (&self.folders, ([127, 0, 0, 1], 0).into());
        let site = Site { folders, staging: staging.clone(), bookmarks, launch: 0, address };
        match assembly::run(op, &site, &|| Ok(())).map_err(|mut errors| errors.remove(0)) {
            Ok(content) => {
                if mem::replace(&mut self.trouble, Trouble::None) == Trouble::Damage {
                    let bytes = vec![0; content.sum.bytes as usize];
                    staging.write_from(PART.into(), 0)?.append(&bytes)?;
                }
                Ok(Answer::Assembled(vec![content]))
            }
            Err(Error::Damaged { path, flaw }) => {
                let file = path.file_name().unwrap().to_str().unwrap().to_owned();
                let (folder, seen_by) = (path.parent().unwrap().into(), WRITER.host);
                Ok(Answer::Damaged(vec![Damage { file, folder, flaw, seen_by }]))
            }
            Err(error) => Err(error),
        }
    }

    fn write_pairs(&self, file: String, units: &RangeSet) -> Result<SavedRuns, Error> {
        self.write(&file)?;
        let mut runs = fixtures::saved_runs(&file, 0..0);
        runs.pieces[0].units = units.clone();
        Ok(runs)
    }

    fn write(&self, file: &str) -> Result<(), Error> {
        self.folders.of(file).write_from(file.into(), 0)?.append(file.as_bytes()).map(drop)
    }
}
