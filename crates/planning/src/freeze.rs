//! Settling a launch's names and plan with other hosts, in as many rounds as that takes.

use anyhow::{Error, Result, bail};
use logstep_collective::view::Mounts;
use logstep_inputs::names::{self, Frozen, Unplanned, disputed, file::Reader, tables};
use logstep_io::{fs, thread, time::Instant};
use logstep_state::JobSpec;
use logstep_store::anchor::Anchor;
use logstep_timing::{OUTAGE, UNSEEN};

use super::{
    Outset,
    agreement::{Objection, Views},
    command::command_of,
    look::{Look, Outcome, Question},
    peers::{Peer, Peers},
    survey::{Survey, is_needless, survey},
};

/// Inputs whose names change through so many rounds are refused. They have no serial answer either.
const ROUNDS: usize = 3;

/// What the hosts have settled on.
pub(super) struct Settled {
    /// The launch's id. Its names are stored.
    pub id: u64,
    pub frozen: Frozen,
    pub survey: Survey,
    /// How many hosts have found all that, the planner included.
    pub witnesses: usize,
    /// Their tables of mounts.
    pub heard: Vec<Mounts>,
    /// A host that has another state folder, if one has answered.
    pub stranger: Option<Peer>,
}

/// One look and plan by this host, with the looks of others at them.
struct Round {
    frozen: Frozen,
    survey: Result<Survey>,
    views: Views,
}

/// The error is an [`Objection`], unless no other host has anything to say on it.
pub(super) fn settle(
    spec: &JobSpec,
    anchor: &Anchor,
    outset: Outset,
    peers: &mut Peers,
) -> Result<Settled> {
    let (mut earlier_names, mut pauses, mut first_missed) = (Vec::new(), UNSEEN.pauses(), None);
    loop {
        let id = fastrand::u64(..);
        let remove_draft = || _ = fs::remove_file(names::file::path_of(anchor.home(), id));
        let round = Round::run(spec, anchor, outset, id, peers).inspect_err(|_| remove_draft())?;
        let objection = match round.views.weigh() {
            Ok(unfit) => {
                peers.unfit = unfit;
                return round.accept(anchor, id, peers).inspect_err(|_| remove_draft());
            }
            Err(objection) => objection,
        };
        remove_draft();

        // Hosts look at different moments, so a difference counts only once it has stood still.
        let is_stable = earlier_names.last() == Some(&round.digests());
        if round.has_other_names() && !is_stable {
            earlier_names.push(round.digests());
            if earlier_names.len() <= ROUNDS {
                continue;
            }
        }
        // A mount may be about to come, as when thousands of hosts wait for an automounter. If this host
        // does find the file, it is no slip of the user's, and is awaited for longer.
        if round.views.are_others_blind() {
            let waited = first_missed.get_or_insert_with(Instant::now).elapsed();
            let is_found = round.survey.is_ok() && waited < OUTAGE.max(spec.options.start_wait);
            let may_come = round.survey.is_ok() || matches!(round.views.own, Outcome::Blind(_));
            let pause = pauses.next().or(is_found.then_some(UNSEEN.limit));
            if let Some(pause) = pause.filter(|_| may_come) {
                thread::sleep(pause);
                continue;
            }
        }
        if outset.records == 0 && matches!(objection, Objection::Final(_)) {
            // A job that was refused at once leaves nothing behind.
            let _ = fs::remove_dir(anchor.home().join("plans"));
            tables::forget_all(anchor);
        }
        return Err(round.reject(anchor, objection, is_stable));
    }
}

impl Round {
    /// The error is one that says nothing of the job, such as a full disk.
    fn run(
        spec: &JobSpec,
        anchor: &Anchor,
        outset: Outset,
        id: u64,
        peers: &Peers,
    ) -> Result<Self> {
        let (Outset { records, overwrites, .. }, began) = (outset, Instant::now());
        let (frozen, asked, survey) = peers.plan(|| {
            let (frozen, looked) = Frozen::look(&*spec.job);
            if !peers.others.is_empty() {
                names::file::write(anchor, id, &frozen.bytes)?;
            }
            let (names, command) = (frozen.digest, command_of(spec)?);
            let asked =
                peers.ask(&Question::Draft { launch: id, names, command, records, overwrites });
            // Planning meets most errors of the look too, and says more about them.
            let survey = survey(spec, anchor, records, overwrites.is_some()).and_then(|survey| {
                looked?;
                if survey.planned.plan.sources.is_empty() {
                    frozen.check_are_among(&survey.planned.dependencies.inputs)?;
                }
                names::put_back::check(spec, &frozen)?;
                Ok(survey)
            });
            anyhow::Ok((frozen, asked, survey))
        })?;
        let own = match &survey {
            Ok(survey) => Outcome::Plan(survey.sight.clone()),
            Err(error) => match Outcome::of_error(error) {
                Some(own) => own,
                None => return survey.map(|_| unreachable!("it is an error")),
            },
        };
        // Work that is discarded cannot be brought back by a host that is heard later.
        // A refusal is final too, and a host with other mounts may see why it is wrong.
        let suffice = |looks: &[(Peer, Look)], awaited: &[Peer]| match &survey {
            Ok(it) => {
                it.discard.is_none() && looks.iter().any(|(_, look)| look.confirms(&it.sight))
            }
            Err(_) => awaited.iter().all(|silent| {
                looks.iter().any(|(peer, it)| peer.mounts == silent.mounts && it.outcome.is_some())
            }),
        };
        let looks = peers.gather(asked, began.elapsed(), suffice)?;
        Ok(Self { frozen, views: Views::new(peers.me.address, own, looks), survey })
    }

    fn digests(&self) -> Vec<u64> {
        let others = self.views.looks.iter().map(|(_, look)| look.names.digest);
        others.chain([self.frozen.digest]).collect()
    }

    fn has_other_names(&self) -> bool {
        self.views.looks.iter().any(|(_, look)| look.names.differs())
            || self.survey.as_ref().is_err_and(Error::is::<Unplanned>)
    }

    fn accept(self, anchor: &Anchor, id: u64, peers: &mut Peers) -> Result<Settled> {
        let Self { frozen, survey, views } = self;
        if let Some(why) = disputed::objection(anchor, &Reader::in_memory(frozen.bytes.clone())?)? {
            bail!(Objection::Final(why));
        }
        let survey = survey?;
        if peers.others.is_empty() {
            names::file::write(anchor, id, &frozen.bytes)?;
        }
        let witnesses = views.looks.iter().filter(|(_, look)| look.confirms(&survey.sight));
        let mut heard =
            Vec::from_iter(witnesses.map(|(peer, _)| peer).chain([&peers.me]).map(|it| it.mounts));
        heard.sort_unstable();
        heard.dedup();
        // The hosts that have not been asked lack whatever those with their mounts do.
        for (asked, look) in &views.looks {
            if !heard.contains(&asked.mounts) && look.has_seen_all_it_may() {
                tables::note_heard(anchor, frozen.digest, asked.mounts)?;
            }
            let is_lacking = !look.names.less.is_empty() && !heard.contains(&asked.mounts);
            let alike = peers.others.iter().filter(|it| is_lacking && it.mounts == asked.mounts);
            let reason = format!("host {}, with the same mounts, {look}", asked.address.ip());
            peers.unfit.extend(alike.map(|it| (it.address, reason.clone())));
        }
        let stranger = views.stranger();
        Ok(Settled {
            id,

            witnesses: views.witnesses(&survey.sight),
            frozen,
            survey,
            heard,
            stranger,
        })
    }

    /// Keeps the names that the hosts differ over, if that `is_stable`.
    fn reject(self, anchor: &Anchor, objection: Objection, is_stable: bool) -> Error {
        let (Views { looks, .. }, objection) = (self.views, Error::from(objection));
        let is_complete = is_needless(&objection)
            && matches!(objection.downcast_ref(), Some(Objection::Final(_)));
        match self.survey {
            Err(refusal) if looks.is_empty() => return refusal,
            _ if is_stable && !is_complete => {
                let sides = looks.into_iter().flat_map(|(_, it)| [it.names.more, it.names.less]);
                disputed::remember(anchor, sides.flat_map(|it| it.names));
            }
            _ => {}
        }
        objection
    }
}
