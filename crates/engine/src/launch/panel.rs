//! Second opinions on a plan.
//!
//! The host that plans has a few others do the same meanwhile, and they [vote](Ballot). So no one
//! host's mounts decide which inputs there are, where the output goes, what `--overwrite` discards,
//! or that the command is refused.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Error, Result};
use logstep_collective::view::Mounts;
use logstep_io::{
    sync::{Mutex, mpsc},
    thread,
    time::Instant,
};
use logstep_protocol::{
    ballot::{Ballot, Electorate},
    coverage::Coverage,
    message::record::Sight,
};
use logstep_timing::{ROUND, STORAGE_WAIT, UNSEEN};
use serde::{Deserialize, Serialize};

use super::disputes::Demand;
use crate::{
    errors::{system_errors, wrong_mount_in},
    state::refusal::inputs_in,
};

/// No more hosts are asked one question, however many give no answer.
const MOST_ASKED: usize = 8;

/// What a host is asked to find out for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// What it would launch after so many `records` of the log.
    Launch {
        /// A digest of the command. A host with another has no opinion.
        command: u64,
        /// How many records the log has.
        records: u64,
        /// The launch whose work may be discarded.
        overwrites: Option<u64>,
    },
    /// What it would plan in the place of the running launch with this id.
    Plan(u64),
    /// Whether it sees this file.
    File(PathBuf),
}

/// An answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// It would go ahead with this.
    Sight(Sight),
    /// It refuses, because of something that it sees.
    Refusal {
        /// For the user.
        why: String,
        /// The inputs that it finds, if it is saved work that they do not fit.
        inputs: Coverage,
    },
    /// It refuses, because it cannot find or use some file.
    Blind(String),
}

/// Where a host's answer goes. It has none if it cannot be reached, or if storage has failed it.
pub type Answers = mpsc::Sender<(SocketAddr, Option<Finding>)>;

/// The hosts that one host may ask.
pub struct Panel<'a> {
    /// The host that asks.
    pub me: SocketAddr,
    /// It and all that it may ask, in the roster's order.
    pub hosts: Vec<(SocketAddr, Mounts)>,
    /// Sends a question, and returns at once.
    ask: &'a dyn Fn(SocketAddr, Question, Answers),
    /// How much longer another host may take than it should.
    patience: Duration,
    /// When this host began the look that it is at. The wait for other hosts does not count.
    pub looking_since: Arc<Mutex<Option<Instant>>>,
    /// Whether another host has launched the job meanwhile, so that no answer is worth waiting for.
    pub is_overtaken: Box<dyn Fn() -> bool>,
    /// The hosts that have been outvoted, each with the reason.
    pub dissenters: Vec<(SocketAddr, String)>,
    /// Whether a host is asked for each set of mounts, or only the voters.
    pub asks_envoys: bool,
    /// The mounts of the hosts that have answered the last question.
    pub heard: Vec<Mounts>,
    /// What some have found beyond others, if a question could not be settled for that reason.
    pub demands: Vec<Demand>,
    /// Whether the last question was settled by hosts that could not find or use some file.
    blindness: Option<Blindness>,
}

/// Which of the hosts that have answered could not find some file.
enum Blindness {
    OfMost,
    OfAll,
}

/// Why a host does not go ahead with what it has found.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    /// Most hosts would go ahead with something else, so the fault is this host's.
    #[error("{0}")]
    Outvoted(String),
    /// Most hosts refuse, or it cannot be told who is right.
    #[error("{0}")]
    Final(String),
}

impl<'a> Panel<'a> {
    /// One that has yet to be asked anything.
    pub fn new(
        me: SocketAddr,
        hosts: Vec<(SocketAddr, Mounts)>,
        ask: &'a dyn Fn(SocketAddr, Question, Answers),
        patience: Duration,
    ) -> Self {
        let (looking_since, dissenters, heard) = Default::default();
        Self {
            me,
            hosts,
            ask,
            patience,
            looking_since,
            is_overtaken: Box::new(|| false),
            dissenters,
            asks_envoys: true,
            heard,
            demands: Vec::new(),
            blindness: None,
        }
    }

    /// As [`Self::settle`], but it asks again for a few seconds while most hosts cannot find some file.
    /// Its mount may be about to come, as when thousands of hosts wait for an automounter. If
    /// some host does find the file, it is no slip of the user's, and is awaited for longer.
    pub fn settle_patiently<T>(
        &mut self,
        question: &Question,
        look: impl Fn() -> Result<(T, Sight)>,
    ) -> Result<(T, usize)> {
        let (mut pauses, mut first_missed) = (UNSEEN.pauses(), None);
        loop {
            let settled = self.settle(question, None, &look);
            let waited = first_missed.get_or_insert_with(Instant::now).elapsed();
            let pause = match self.blindness.take() {
                Some(Blindness::OfAll) => pauses.next(),
                Some(Blindness::OfMost) => {
                    pauses.next().or((waited < STORAGE_WAIT).then_some(UNSEEN.limit))
                }
                None => None,
            };
            match pause {
                Some(pause) => thread::sleep(pause),
                None => return settled,
            }
        }
    }

    /// Has other hosts answer `question` while this one does, by `look`. Gives what it has found if
    /// that wins, with the number of hosts that agree. A vote that is `known` counts too.
    ///
    /// The error is an [`Objection`], unless no other host has an opinion on it.
    pub fn settle<T>(
        &mut self,
        question: &Question,
        known: Option<(SocketAddr, Finding)>,
        look: impl FnOnce() -> Result<(T, Sight)>,
    ) -> Result<(T, usize)> {
        let mut ballot = Ballot::default();
        known.into_iter().for_each(|(host, finding)| ballot.cast(host, finding));
        let first = self.hosts.iter().position(|&(host, _)| host == self.me).unwrap_or(0);
        let electorate = Electorate::new(self.hosts.iter().map(|&(_, mounts)| mounts));
        let order = electorate.voters(first).map(|place| self.hosts[place].0);
        let unasked = order.filter(|host| *host != self.me && !ballot.has_voted(host));
        let mut unasked = Vec::from_iter(unasked.take(MOST_ASKED)).into_iter();
        let voters = 1 + ballot.votes().len() + unasked.len();
        let (answers, inbox) = mpsc::channel();
        let ask = |host| {
            (self.ask)(host, question.clone(), answers.clone());
            (host, Instant::now())
        };
        let mut asked = vec![self.me];
        let mut ask_more = |awaited: &mut Vec<_>, wanted: usize| {
            for host in unasked.by_ref().take(wanted.saturating_sub(awaited.len())) {
                awaited.push(ask(host));
                asked.push(host);
            }
        };
        let (mut awaited, began) = (Vec::new(), Instant::now());
        ask_more(&mut awaited, ballot.wanted(voters).saturating_sub(1));

        *self.looking_since.lock() = Some(began);
        let own = look();
        *self.looking_since.lock() = None;
        let patience = 3 * began.elapsed() + self.patience;
        let sight = own.as_ref().map(|(_, sight)| sight.clone());
        let Some(finding) = Finding::of(sight) else { return own.map(|(found, _)| (found, 1)) };
        ballot.cast(self.me, finding.clone());
        // Waits a short while for an answer, and gives up on a host that has had its time.
        let listen = |awaited: &mut Vec<(SocketAddr, Instant)>| {
            anyhow::ensure!(!(self.is_overtaken)(), "another host has launched the job");
            let (oldest, since) = awaited[0];
            let answer = inbox.recv_timeout(patience.saturating_sub(since.elapsed()).min(ROUND));
            if answer.is_err() && since.elapsed() < patience {
                return Ok(None);
            }
            let (host, answer) = answer.unwrap_or((oldest, None));
            awaited.retain(|&(other, _)| other != host);
            Ok(answer.map(|answer| (host, answer)))
        };
        while ballot.wanted(voters) > 0 {
            ask_more(&mut awaited, ballot.wanted(voters));
            if awaited.is_empty() {
                break;
            }
            listen(&mut awaited)?.into_iter().for_each(|(host, answer)| ballot.cast(host, answer));
        }
        let mut findings = ballot.votes().to_vec();
        if self.asks_envoys && matches!(finding, Finding::Sight(_)) {
            let heard = Vec::from_iter(findings.iter().map(|(host, _)| self.mounts_of(*host)));
            let envoys = electorate.envoys(first, |place| {
                let (host, mounts) = self.hosts[place];
                !asked.contains(&host) && !heard.contains(&Some(mounts))
            });
            awaited = envoys.into_iter().map(|place| ask(self.hosts[place].0)).collect();
            while !awaited.is_empty() {
                findings.extend(listen(&mut awaited)?);
            }
        }
        self.heard = findings.iter().filter_map(|(host, _)| self.mounts_of(*host)).collect();
        if findings.len() > 1 {
            self.weigh(&ballot, &findings, &finding)?;
        }
        own.map(|(found, _)| (found, findings.iter().filter(|(_, it)| *it == finding).count()))
    }

    fn mounts_of(&self, host: SocketAddr) -> Option<Mounts> {
        self.hosts.iter().find(|&&(other, _)| other == host).map(|&(_, mounts)| mounts)
    }

    /// Whether some host finds more inputs, and has other mounts than all that find the `winner`.
    fn is_contested(&self, winner: &Finding, findings: &[(SocketAddr, Finding)]) -> bool {
        let Finding::Sight(Sight { inputs, .. }) = winner else { return false };
        let backers = findings.iter().filter(|(_, finding)| finding == winner);
        let theirs = Vec::from_iter(backers.map(|(host, _)| self.mounts_of(*host)));
        findings.iter().any(|(host, finding)| {
            finding.inputs().exceeds(inputs) && !theirs.contains(&self.mounts_of(*host))
        })
    }

    /// Fails unless this host's `own` finding has won, and is no refusal. The `findings` are the
    /// voters' and the envoys'.
    fn weigh(
        &mut self,
        ballot: &Ballot<SocketAddr, Finding>,
        findings: &[(SocketAddr, Finding)],
        own: &Finding,
    ) -> Result<(), Objection> {
        // A host that cannot find a file yields to as many others that can.
        let mut seeing = Ballot::default();
        for (host, finding) in ballot.votes() {
            if !matches!(finding, Finding::Blind(_)) {
                seeing.cast(*host, finding);
            }
        }
        let winner = ballot.winner().map(|(_, finding)| finding);
        let winner = winner.or(seeing.winner().map(|&(_, finding)| finding));
        let Some(winner) = winner.filter(|winner| !self.is_contested(winner, findings)) else {
            let views =
                findings.iter().filter_map(|(host, it)| Some((*host, self.mounts_of(*host)?, it)));
            self.demands = Demand::among(&Vec::from_iter(views));
            return Err(Objection::Final(tie(findings)));
        };
        let reason = |odd: &Finding| match odd {
            Finding::Sight(_) => format!("it finds {odd}, and other hosts find {winner}"),
            _ => format!("it cannot plan the job, and another host can: {odd}"),
        };
        let is_seen = findings.iter().any(|(_, it)| matches!(it, Finding::Sight(_)));
        let blindness = if is_seen { Blindness::OfMost } else { Blindness::OfAll };
        self.blindness = matches!(winner, Finding::Blind(_)).then_some(blindness);
        let odd = findings.iter().filter(|(_, finding)| finding != winner);
        match winner {
            Finding::Sight(_) if winner == own => {
                self.dissenters.extend(odd.map(|(host, finding)| (*host, reason(finding))));
                Ok(())
            }
            Finding::Sight(_) => Err(Objection::Outvoted(reason(own))),
            Finding::Refusal { .. } if winner == own => Err(Objection::Final(own.to_string())),
            // Other hosts repeat the refusal, and may well see the file.
            _ => {
                let refusers = ballot.votes().iter().filter(|(_, finding)| finding == winner);
                let refusers = Vec::from_iter(refusers.map(|(host, _)| host.ip().to_string()));
                Err(Objection::Final(format!("on host {}: {winner}", refusers.join(" and "))))
            }
        }
    }
}

impl Finding {
    /// What the result of a look says about storage. An error that may pass says nothing, and nor does
    /// a mount that is known to be wrong.
    pub fn of(looked: Result<Sight, &Error>) -> Option<Self> {
        use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
        let error = match looked {
            Ok(sight) => return Some(Self::Sight(sight)),
            Err(error) if wrong_mount_in(error).is_some() => return None,
            // It finds all that the output was made of, which hosts that lack a mount must not discard.
            Err(error) if super::is_needless(error) => {
                let inputs = Coverage { count: u64::MAX, ..Coverage::default() };
                return Some(Self::Refusal { why: format!("{error:#}"), inputs });
            }
            Err(error) => error,
        };
        match system_errors(error).last().map(std::io::Error::kind) {
            None => Some(Self::Refusal { why: format!("{error:#}"), inputs: inputs_in(error) }),
            Some(NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem) => {
                Some(Self::Blind(format!("{error:#}")))
            }
            Some(_) => None,
        }
    }

    /// The inputs that the host has found, as far as it tells.
    pub fn inputs(&self) -> Coverage {
        match self {
            Self::Sight(Sight { inputs, .. }) | Self::Refusal { inputs, .. } => *inputs,
            Self::Blind(_) => Coverage::default(),
        }
    }
}

/// Refusals agree whatever their words, which may name the host.
impl PartialEq for Finding {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Sight(ours), Self::Sight(theirs)) => ours.digest == theirs.digest,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}

impl std::fmt::Display for Finding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Sight(sight) => write!(f, "{} ({:08x})", sight.summary, sight.digest as u32),
            Self::Refusal { why, .. } | Self::Blind(why) => f.write_str(why),
        }
    }
}

fn tie(votes: &[(SocketAddr, Finding)]) -> String {
    let views = votes.iter().map(|(host, finding)| format!("\n  on host {}: {finding}", host.ip()));
    format!(
        "the hosts see different files, and it cannot be told which are right:{}\n\
         Check their mounts, and that no input is being written. Then run the same command again.",
        String::from_iter(views)
    )
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_planner_that_has_been_overtaken_stops_waiting_for_a_silent_host() {
        let hosts = Vec::from([1, 2].map(|last| (([10, 0, 0, last], 1).into(), Mounts(0))));
        let mut panel = Panel::new(hosts[0].0, hosts, &|_, _, _| {}, 30 * ROUND);
        let has_waited = Cell::new(false);
        panel.is_overtaken = Box::new(move || has_waited.replace(true));
        let look = || Ok(((), Sight::default()));
        assert!(panel.settle(&Question::Plan(0), None, look).is_err());
    }
}
