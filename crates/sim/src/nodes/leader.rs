//! The lowest rank's extra duty: running the production coordinator, and doing what it asks.

use std::{collections::BTreeSet, time::Duration};

use logstep_engine::state::files;
use logstep_protocol::{
    coordinator::{CONGESTED, Coordinator, Effect, Members, Outcome},
    ledger::Ledger,
    message::{
        local::{Ending, ToHost},
        orders::{AssemblyOp, Orders},
        record::{Record, SavedPhase, Sealed},
        report::Report,
        saved::SavedPart,
    },
};
use logstep_store::log::{Appended, Protocol};

use super::{Actor, Plant};
use crate::storage::Mount;

pub(super) struct Leader {
    coordinator: Coordinator,
    started: Duration,
    log_len: u64,
    is_waiting: bool,
    staging: String,
    told_host: Option<(u64, bool)>,
}

/// What a leader heard and said.
pub struct Tick {
    /// By the coordinator's clock.
    pub now: Duration,
    /// Whether an effect was under way.
    pub is_waiting: bool,
    /// The sum of all reports.
    pub report: Report,
    /// The answer.
    pub orders: Orders,
}

impl Leader {
    /// Whether storage is at work on something that the coordinator needs.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }
}

impl Actor<'_> {
    /// Reads the log up to this epoch, and starts sweeping up after the earlier ones.
    pub fn catch_up(&mut self) {
        let (log, records) = (self.log(), self.member().wires.position);
        let mut ledger = Ledger::new(self.world.nodes.job.shape.clone());
        let reading = async move {
            let mut position = 0;
            while position < records {
                let Ok(Some(bytes)) = log.read(position).await else { continue };
                if let Ok(Record::Phase(phase)) = postcard::from_bytes(&bytes) {
                    ledger.apply(phase.change);
                }
                position += 1;
            }
            ledger
        };
        self.spawn_in_epoch(reading, move |node, ledger| {
            node.sweep(ledger.files().into_iter().cloned().collect());
            let members = Members::of(&node.member().wires.opening.view);
            node.member().leader = Some(Box::new(Leader {
                coordinator: Coordinator::new(members, ledger, node.world.nodes.save_every)
                    .reading(node.world.nodes.job.task_bytes),
                started: node.world.now(),
                log_len: records + 1,
                is_waiting: false,
                staging: String::new(),
                told_host: None,
            }));
        });
    }

    /// Answers the sum of all reports.
    pub fn decide(&mut self, report: Report) -> Orders {
        let time = self.world.now();
        let heard = self.world.nodes.transcript.is_some().then(|| report.clone());
        let now = time - self.leader().started;
        if self.world.nodes.job.task_bytes > 0 {
            let delay = self.world.up_to(2 * CONGESTED);
            self.leader().coordinator.handle_storage_delay(delay, now);
        }
        let Leader { coordinator, log_len, told_host, .. } = self.leader();
        coordinator.handle_report(report, now);
        let (orders, effect) = (coordinator.poll_orders(now), coordinator.poll_effect());
        let (log_len, busy) = (*log_len, coordinator.is_busy());
        if told_host.replace((log_len, busy)) != Some((log_len, busy)) {
            let progress = coordinator.progress();
            self.world.see_announced(&progress);
            self.tell_host(ToHost::Progress { progress, log_len, busy });
        }

        let (epoch, is_waiting, nodes) =
            (self.epoch(), self.leader().is_waiting, &mut self.world.nodes);
        nodes.moments += orders.commands.len() as u64 + u64::from(effect.is_some());
        if let Some((transcript, report)) = nodes.transcript.as_mut().zip(heard) {
            transcript.push(Tick { now, is_waiting, report, orders: orders.clone() });
        }
        self.world.see_dealt(epoch, &orders.assignment.now.plus(&orders.assignment.ahead), log_len);
        for command in &orders.commands {
            self.world.trace(format_args!("epoch {epoch} orders {command:?}"));
        }
        effect.into_iter().for_each(|effect| self.carry_out(effect));
        orders
    }

    /// Deletes files one by one, at whatever later time the thread gets to them.
    pub fn delete(&mut self, names: Vec<String>) {
        for name in names {
            let mount = self.mount();
            let removal = self.slowly(async move {
                mount.on_shelf(|_| ()).await;
                name
            });
            self.spawn(removal, |node, name| node.world.delete_file(&name));
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let (epoch, leader) = (self.epoch(), self.leader());
        leader.is_waiting = true;
        let (usage, unix_ms) = Default::default();
        match effect {
            Effect::Commit { change, progress, superseded } => {
                let phase = SavedPhase { change, usage, progress, unix_ms };
                self.append(Record::Phase(phase), superseded);
            }
            Effect::PrepareOutput { write_id, parts } => {
                leader.staging = files::staging_name(epoch, write_id);
                let link = |(at, part): (usize, SavedPart)| AssemblyOp::Link {
                    part: part.content,
                    name: format!("part-{at:09}"),
                    date: std::time::UNIX_EPOCH,
                };
                let assembly = parts.into_iter().enumerate().map(link).collect();
                let staging = self.slowly(async { Outcome::Staged(assembly) });
                self.spawn_in_epoch(staging, |node, outcome| node.conclude(outcome));
            }
            Effect::Seal { files, progress } => {
                let (staging, output, tables, warnings) =
                    (leader.staging.clone().into(), "out".into(), vec![], vec![]);
                let sealed =
                    Sealed { staging, output, files, progress, usage, tables, warnings, unix_ms };
                self.append(Record::Sealed(sealed), Vec::new());
            }
            Effect::Halt(halt) => self.append(Record::Halt(halt), Vec::new()),
        }
    }

    fn append(&mut self, record: Record, superseded: Vec<String>) {
        let (epoch, position) = (self.epoch(), self.leader().log_len);
        let (log, mount) = (self.log(), self.mount());
        let bytes = postcard::to_stdvec(&record).expect("it is plain data");
        let appending = self.slowly(async move {
            mount.on_shelf(|shelf| shelf.sync_names()).await;
            loop {
                if let Ok(appended) = log.append(position, &bytes).await {
                    return appended;
                }
            }
        });
        self.spawn(appending, move |node, appended| {
            if appended != Appended::Won {
                node.world.nodes.mark("leaders fenced");
                return node.tell_host(ToHost::Fenced);
            }
            node.world.see_committed(epoch, position, &record);
            node.world.audit();
            node.delete(superseded);
            match record {
                Record::Halt(halt) => node.tell_host(ToHost::Ended(Ending::Halted(halt))),
                Record::Sealed(_) => node.tell_host(ToHost::Ended(Ending::Complete)),
                _ if node.epoch() == epoch => {
                    node.leader().log_len += 1;
                    node.conclude(Outcome::Committed);
                    node.tick();
                }
                _ => {}
            }
        });
    }

    fn conclude(&mut self, outcome: Outcome) {
        self.leader().coordinator.handle_outcome(outcome);
        self.leader().is_waiting = false;
    }

    fn sweep(&mut self, saved: BTreeSet<String>) {
        let (mount, opening) = (self.mount(), self.member().wires.opening.clone());
        let listing = self.slowly(async move { mount.on_shelf(|shelf| shelf.names()).await });
        self.spawn(listing, move |node, mut names| {
            let mut view = opening.view.clone();
            if node.world.nodes.plant == Some(Plant::EagerSweep) {
                view.hosts.clear();
            }
            let is_litter = files::litter(&view, &saved);
            names.retain(|name| name.split('/').next().is_some_and(&is_litter));
            node.delete(names);
        });
    }

    fn log(&mut self) -> Protocol<Mount> {
        let writer = format!("{}-{}", self.node().id.clone(), self.epoch());
        Protocol::new(self.mount(), &writer, self.world.rng.u64(..u64::MAX / 2))
    }

    fn leader(&mut self) -> &mut Leader {
        self.member().leader.as_mut().expect("only a leader that has caught up decides")
    }
}
