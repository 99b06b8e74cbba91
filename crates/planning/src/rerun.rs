//! Lets the hosts that find a job finished share one check of its inputs.
//!
//! The check means planning the job again, and thousands of hosts doing that would swamp the file
//! server. So they meet in a *round*: a folder `reruns/COMMAND/NUMBER`. Whoever makes it does the
//! check, and leaves the verdict there. The others wait for that.
//!
//! A host leaves a file in the round that it joins, its *signature*, and never joins a round twice.
//! So a second run of the command gets a new check, however soon it follows the first.
//!
//! No one host's verdict stands for all. A refusal gets a second opinion. A pass may come of a missing
//! mount, so the other hosts share a [second look](Pass::look_again) with those that have their mounts.
//!
//! A host cannot tell whether it is late for one run or early for the next, even under a launcher: its tasks
//! may give the command twice. So a pass that was there before it came only spares it the publishing: its
//! second look is the whole check, and must succeed. Nor does it take an earlier verdict on that, so one
//! look follows another for as long as hosts come.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use logstep_io::{
    fs, process,
    sync::{Mutex, mpsc},
    thread,
    time::Instant,
};
use logstep_state::{
    errors::{is_not_found, system_errors},
    files::{self, RERUNS},
    last_check, warn,
};
use logstep_store::storage::{ensure_dir, refresh, replace};
use logstep_timing::{Backoff, FOR_EVER, OUTAGE, OVERDUE, POLL, ROUND, SILENCE};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::TABLES;

/// Refusals count once they weigh so much, since a host may merely have a bad mount.
const CONCLUSIVE: u8 = 8;

/// What a refusal weighs. One for a file that is not found weighs less, since several hosts may lack a mount.
const REFUSAL: u8 = CONCLUSIVE / 2;
const MISS: u8 = 1;

/// How long a verdict is awaited before another round begins.
const PATIENCE: Backoff = Backoff { first: OVERDUE, factor: 2, limit: FOR_EVER };

const UNCHECKED: &str =
    "this host cannot check the inputs, so it takes another host's word that they are unchanged";

#[derive(Serialize, Deserialize)]
enum Verdict {
    /// By a check that `took` so long, on a host with these `mounts`.
    Passed { took: Duration, mounts: u64 },
    /// Made `by` some hosts, one after another, whose refusals have this `weight`.
    Refused { message: String, weight: u8, by: Vec<u64> },
}

/// What one host does for all. A verdict on one purpose says nothing of another.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// It checks the inputs of this command line, and publishes.
    CheckInputs {
        /// The one that has finished. Under `--overwrite`, one command line may meet two.
        launch: u64,
        /// See [`logstep_launcher::unique_launch`].
        run: Option<u64>,
        /// How many hosts there are at most, and how long one may take to start.
        company: (u64, Duration),
    },
    /// It only publishes, for the hosts that have taken part in this launch.
    Publish(u64),
}

impl Purpose {
    fn digest(self) -> u64 {
        match self {
            Self::CheckInputs { launch, run, .. } => command_digest() ^ launch ^ run.unwrap_or(0),
            Self::Publish(launch) => launch,
        }
    }
}

/// The rounds of one command line, as one host sees them.
struct Rounds<'a> {
    /// Gives something that changes while a long check advances.
    progress: &'a dyn Fn() -> Option<Vec<u8>>,
    folder: PathBuf,
    host: u64,
    /// Whether a recent verdict counts, though it was there before this host came.
    takes_earlier: bool,
}

/// What is left for a host to do.
enum Turn {
    /// Take the verdict of a round, and whether that was there before this host came.
    Accept { round: u64, verdict: Verdict, is_earlier: bool },
    /// Make the check for this round, after refusals of this weight.
    Check { round: u64, refusals: u8, refusers: Vec<u64> },
}

/// Is called as a long check gets on.
pub type Tick<'a> = &'a (dyn Fn() + Sync);

/// Another host's word that a check has passed.
pub struct Pass {
    /// The folder of its round.
    round: PathBuf,
    /// The host that has taken it.
    host: u64,
    /// How long the check took.
    took: Duration,
    /// Whether it was made with this host's mounts.
    is_alike: bool,
    /// Whether it was over before this host came, and so may be of an earlier run.
    is_earlier: bool,
}

/// What a second look is to refuse.
#[derive(Clone, Copy)]
pub enum Look {
    /// Only inputs that are new or edited, since this host may lack a mount.
    Visible,
    /// Any change, since the pass may be of an earlier run.
    Full,
    /// Only new names, which takes no look at any file.
    Names,
}

/// Why a host cannot say that a finished job is unchanged. That is no reason to overwrite.
#[derive(Debug, thiserror::Error)]
pub enum Unchecked {
    /// It has other mounts than the host that has passed the job, or has come after it, so it may be alone
    /// in seeing a change.
    #[error(
        "the job is finished, and another host has found it unchanged. But this host has come later or has \
         other mounts, and cannot tell whether they hold new inputs. Check them, then run the same command again"
    )]
    LookHasFailed,
    /// Inputs seem to be archived, where it has another mount than the job had.
    #[error(
        "this host has another mount at {point} than the job had, and cannot tell whether inputs there have \
         changed. Mend that, or give --assume-unchanged {point} if they are gone for good. It misses them at",
        point = logstep_api::shell_word(.0)
    )]
    LacksMount(PathBuf),
}

/// One host has passed a finished job, and another finds it changed. Either may lack a mount, so that is
/// no reason to overwrite.
#[derive(Debug, thiserror::Error)]
#[error(
    "the hosts see different files, and the output stays as it is. Check their mounts, then run the \
     same command again. Another host has found this job unchanged, but here"
)]
pub struct Disputed;

/// Gives the result of `check`, as made by host number `host`, or else the pass of another.
pub fn check_once(
    state: &Path,
    purpose: Purpose,
    host: u64,
    check: impl FnOnce() -> Result<()>,
) -> Result<Option<Pass>> {
    let (folder, progress) = (folder_of(state, purpose.digest()), &|| last_check::progress(state));
    let company = match purpose {
        Purpose::CheckInputs { company, .. } => Some(company),
        Purpose::Publish(_) => None,
    };
    take_turn(&Rounds { progress, folder, host, takes_earlier: true }, company, check)
}

/// As [`check_once`], for the hosts that have this one's mounts and `question`. `check` calls its argument as
/// it gets on, and `tick` is then called on each of those hosts.
pub fn check_once_for_mounts(
    state: &Path,
    question: &str,
    host: u64,
    tick: Tick,
    check: impl FnOnce(Tick) -> Result<()>,
) -> Result<()> {
    let folder =
        folder_of(state, with_own_mounts(xxh3_64_with_seed(question.as_bytes(), command_digest())));
    take_ticking_turn(folder, host, tick, check)
}

impl Pass {
    /// Gives the result of `look`, as made by one of the hosts that have taken this pass and have this
    /// one's mounts. Only the first few sets of mounts get that, since every host may have its own. Beyond
    /// those, one host for each `signature` of the mounts that hold inputs compares their names.
    ///
    /// If the look hangs, the pass stands only for a host of the same run and with the same mounts. Planning
    /// does not tick, so it gets far longer than the check took.
    pub fn look_again(
        self,
        signature: u64,
        look: impl FnOnce(Look, Tick) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let patience = 3 * self.took + OUTAGE;
        let may_stand = self.is_alike && !self.is_earlier;
        let (passes, own_pass) = mpsc::channel();
        let take_part = move |tick: Tick| {
            let look = |kind, tick: Tick| look(kind, tick).inspect(|()| _ = passes.send(()));
            self.look_again_for((with_own_mounts(0), signature), tick, look)
        };
        let trouble = match while_it_advances(patience, take_part)? {
            Some(Err(error)) if is_storage_failure(&error) => error,
            Some(looked) => return looked.context(Disputed),
            // Only the telling of the others hangs.
            None if own_pass.try_recv().is_ok() => return Ok(()),
            None => anyhow!("its look does not get on"),
        };
        after_failed_look(trouble, may_stand)
    }

    fn look_again_for(
        &self,
        (mounts, signature): (u64, u64),
        tick: Tick,
        look: impl FnOnce(Look, Tick) -> Result<()>,
    ) -> Result<()> {
        let is_taken = |place: usize| {
            let made = fs::File::create_new(self.round.join(format!("envoy-{place}")));
            made.is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
        };
        let table = self.round.join(format!("{mounts:016x}"));
        let kind = if self.is_earlier { "_full" } else { "" };
        let folder = self.round.join(format!("{mounts:016x}{kind}"));
        // Later rounds of either kind keep the place that the first has taken.
        let placed = table.join("placed");
        take_ticking_turn(folder, self.host, tick, |tick| {
            if !fs::try_exists(&placed).unwrap_or(true) && (0..TABLES).all(is_taken) {
                let folder = self.round.join(format!("{signature:016x}_names"));
                return take_ticking_turn(folder, self.host, tick, |tick| look(Look::Names, tick));
            }
            let _ = fs::create_dir_all(&table).and_then(|()| fs::File::create_new(&placed));
            look(if self.is_earlier { Look::Full } else { Look::Visible }, tick)
        })
    }
}

/// What comes of a look that `trouble` has ended. What could not be checked is not unchanged, unless another
/// host's check `may_stand` for this one's.
pub fn after_failed_look(trouble: anyhow::Error, may_stand: bool) -> Result<()> {
    if !may_stand {
        return Err(trouble.context(Unchecked::LookHasFailed));
    }
    warn(&[format!("{UNCHECKED}: {trouble:#}")]);
    Ok(())
}

/// Runs `work` on another thread, and abandons it once it has not ticked for as long as `patience`.
pub fn while_it_advances<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce(Tick) -> T + Send + 'static,
) -> io::Result<Option<T>> {
    let ((sender, result), has_advanced) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
    let advances = Arc::clone(&has_advanced);
    thread::spawn("check", move || sender.send(work(&|| advances.store(true, Relaxed))))?;
    // It is counted in rounds, so that a pause of this host costs only one.
    let mut idle = Duration::ZERO;
    while idle <= patience {
        match result.recv_timeout(ROUND) {
            Ok(done) => return Ok(Some(done)),
            Err(_) if has_advanced.swap(false, Relaxed) => idle = Duration::ZERO,
            Err(_) => idle += ROUND,
        }
    }
    Ok(None)
}

fn with_own_mounts(seed: u64) -> u64 {
    xxh3_64_with_seed(&logstep_inputs::names::roots::table().to_le_bytes(), seed)
}

/// As [`take_turn`], for a check that shows how it gets on. That calls `tick` on each host that waits.
fn take_ticking_turn(
    folder: PathBuf,
    host: u64,
    tick: Tick,
    check: impl FnOnce(Tick) -> Result<()>,
) -> Result<()> {
    let (sign, seen, shown) =
        (Arc::new(folder.join("progress")), Mutex::new(None), Mutex::new(None));
    let progress = &|| {
        let now = fs::read(&*sign).ok()?;
        if seen.lock().replace(now.clone()).as_ref() != Some(&now) {
            tick();
        }
        Some(now)
    };
    let show = || {
        tick();
        let mut last = shown.lock();
        if last.is_none_or(|last: Instant| last.elapsed() >= ROUND) {
            *last = Some(Instant::now());
            drop(last);
            // It is only a hint, so the check does not wait for it. One write at a time may hang.
            if Arc::strong_count(&sign) == 1 {
                let sign = Arc::clone(&sign);
                let write = move || drop(fs::write(&*sign, fastrand::u64(..).to_le_bytes()));
                let _ = thread::spawn("progress", write);
            }
        }
    };
    take_turn(&Rounds { progress, folder, host, takes_earlier: false }, None, || check(&show))
        .map(drop)
}

fn folder_of(state: &Path, name: u64) -> PathBuf {
    state.join(RERUNS).join(format!("{name:016x}"))
}

/// A host that [lacks a mount](Unchecked::LacksMount) leaves the verdict to its `company`.
fn take_turn(
    rounds: &Rounds,
    company: Option<(u64, Duration)>,
    check: impl FnOnce() -> Result<()>,
) -> Result<Option<Pass>> {
    let accept = |round, verdict, is_earlier| match verdict {
        Verdict::Passed { took, mounts } => {
            let is_alike = mounts == with_own_mounts(0);
            Ok(Some(Pass {
                round: rounds.path(round),
                host: rounds.host,
                took,
                is_alike,
                is_earlier,
            }))
        }
        Verdict::Refused { message, .. } => Err(anyhow!(message)),
    };
    match rounds.await_turn() {
        Ok(Turn::Accept { round, verdict, is_earlier }) => accept(round, verdict, is_earlier),
        Ok(Turn::Check { round, refusals, refusers }) => {
            let began = Instant::now();
            let result = check().map(|()| None);
            let verdict = match &result {
                Ok(_) => Verdict::Passed { took: began.elapsed(), mounts: with_own_mounts(0) },
                // A storage failure says nothing about the inputs and may pass, so do not record it
                // as a verdict.
                Err(error) if is_storage_failure(error) => return result,
                Err(error) => Verdict::Refused {
                    message: format!("{error:#}"),
                    weight: refusals + if is_not_found(error) { MISS } else { REFUSAL },
                    by: refusers.into_iter().chain([rounds.host]).collect(),
                },
            };
            // Should this fail, the others lose only time.
            let _ = rounds.announce(round, &verdict);
            let company = company.filter(|_| result.as_ref().is_err_and(lacks_mount));
            match company.and_then(|it| rounds.await_better_placed(round, verdict, it)) {
                Some((round, verdict)) => accept(round, verdict, false),
                None => result,
            }
        }
        // The state folder of a finished job may well be read-only.
        Err(_) => check().map(|()| None),
    }
}

impl Rounds<'_> {
    fn await_turn(&self) -> Result<Turn> {
        fs::create_dir_all(&self.folder)?;
        let (mut joined, mut refusals, mut overdue) = (Vec::new(), 0, 0);
        let (mut latest, mut refusers) = (self.latest()?, Vec::new());
        refresh(&self.path(latest));
        let decided = fs::try_exists(self.path(latest).join("verdict"))?.then_some(latest);
        let may_join = decided.is_none() || self.takes_earlier;
        if latest > 0 && may_join && self.sign(latest, self.host) && self.is_fresh(latest) {
            joined.push(latest);
        }
        loop {
            match self.await_verdict(&mut joined, PATIENCE.after(overdue)) {
                Some((_, Verdict::Refused { weight, by, .. })) if weight < CONCLUSIVE => {
                    (refusals, refusers) = (weight, by);
                    // Another host is already giving the second opinion.
                    if joined.contains(&latest) {
                        continue;
                    }
                }
                Some((round, verdict)) => {
                    return Ok(Turn::Accept { round, verdict, is_earlier: decided == Some(round) });
                }
                None if joined.is_empty() => {}
                None => overdue += 1,
            }
            latest += 1;
            let made = self.claim(latest);
            self.sign(latest, self.host);
            // The hosts that refused have exited. Unsigned, this round would serve their next runs too.
            for &refuser in refusers.iter().filter(|_| made.is_ok()) {
                self.sign(latest, refuser);
            }
            match made {
                Ok(()) => return Ok(Turn::Check { round: latest, refusals, refusers }),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => joined.push(latest),
                Err(error) => return Err(error.into()),
            }
            // Checks that storage has failed leave rounds without a verdict. One wait does for them all.
            for round in latest + 1..=self.latest()? {
                self.sign(round, self.host);
                joined.push(round);
                latest = round;
            }
        }
    }

    /// The first verdict of any round that is `joined`, which it then leaves. `patience` starts
    /// afresh whenever a check has advanced.
    fn await_verdict(&self, joined: &mut Vec<u64>, patience: Duration) -> Option<(u64, Verdict)> {
        let began = Instant::now();
        let (mut progress, mut advanced) = (None, began);
        while !joined.is_empty() {
            for (place, &round) in joined.iter().enumerate() {
                refresh(&self.path(round));
                let bytes = fs::read(self.path(round).join("verdict")).unwrap_or_default();
                if let Ok(verdict) = postcard::from_bytes(&bytes) {
                    joined.remove(place);
                    return Some((round, verdict));
                }
            }
            let now = (self.progress)();
            if now.is_some() && now != progress {
                (progress, advanced) = (now, Instant::now());
            } else if advanced.elapsed() >= patience {
                break;
            }
            thread::sleep(POLL.having_waited(began.elapsed()));
        }
        None
    }

    /// The first verdict from that of this `round` on which rests on more than misses, if one of so many `hosts` gives it.
    fn await_better_placed(
        &self,
        mut round: u64,
        mut verdict: Verdict,
        (hosts, patience): (u64, Duration),
    ) -> Option<(u64, Verdict)> {
        while let Verdict::Refused { weight, by, .. } = &verdict
            && usize::from(*weight) == by.len() * usize::from(MISS)
        {
            if *weight >= CONCLUSIVE || by.len() as u64 >= hosts {
                return None;
            }
            (round, verdict) = self.await_verdict(&mut vec![round + 1], patience)?;
        }
        Some((round, verdict))
    }

    /// Begins a round, unless another host has. Making its folder would not tell, since NFS may repeat that call.
    fn claim(&self, round: u64) -> io::Result<()> {
        ensure_dir(self.path(round))?;
        fs::File::create_new(self.path(round).join("claimed")).map(drop)
    }

    fn announce(&self, round: u64, verdict: &Verdict) -> Result<()> {
        Ok(replace(&self.path(round).join("verdict"), postcard::to_stdvec(verdict)?, |_| Ok(()))?)
    }

    /// The number of the latest round, or 0 if there is none.
    fn latest(&self) -> io::Result<u64> {
        let number = |path: &PathBuf| path.file_name()?.to_str()?.parse().ok();
        Ok(files::list(&self.folder, |_| true)?.iter().filter_map(number).max().unwrap_or(0))
    }

    /// Says whether `host` had not signed the round before.
    fn sign(&self, round: u64, host: u64) -> bool {
        fs::File::create_new(self.signature(round, host)).is_ok()
    }

    /// Whether the round has no verdict, or a recent one. It compares the dates of two files, so
    /// only the file server's clock is used.
    fn is_fresh(&self, round: u64) -> bool {
        let date = |path: PathBuf| fs::metadata(path).ok().map(|metadata| metadata.modified);
        let dates =
            date(self.signature(round, self.host)).zip(date(self.path(round).join("verdict")));
        dates.is_none_or(|(now, verdict)| now <= verdict + SILENCE)
    }

    fn signature(&self, round: u64, host: u64) -> PathBuf {
        self.path(round).join(format!("host-{host}"))
    }

    fn path(&self, round: u64) -> PathBuf {
        self.folder.join(round.to_string())
    }
}

pub fn lacks_mount(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unchecked::LacksMount(_)))
}

pub fn is_storage_failure(error: &anyhow::Error) -> bool {
    system_errors(error).last().is_some_and(|cause| cause.kind() != io::ErrorKind::NotFound)
}

/// Tells apart commands that may have other inputs. It leaves out what differs from host to host.
fn command_digest() -> u64 {
    const OWN_OPTIONS: [&str; 5] =
        ["--host-index", "--host-var", "--nodes", "--threads", "--memory"];
    let (mut words, mut digest) = (process::command_line().into_iter(), 0);
    while let Some(word) = words.next() {
        let text = word.to_string_lossy();
        match text.split_once('=') {
            Some((option, _)) if OWN_OPTIONS.contains(&option) => {}
            None if OWN_OPTIONS.contains(&&*text) => drop(words.next()),
            _ => digest = xxh3_64_with_seed(word.as_encoded_bytes(), digest),
        }
    }
    digest
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use logstep_api::parallel;

    use super::*;

    const CHECK: Purpose = Purpose::CheckInputs { launch: 1, run: None, company: (50, ROUND) };

    /// Runs 50 hosts, and gives how many checked and how many refused.
    fn run(state: &Path, refuses: impl Fn(u32) -> bool + Sync) -> (u32, usize) {
        let checks = AtomicU32::new(0);
        let check = || match refuses(checks.fetch_add(1, Relaxed)) {
            true => Err(anyhow!("an input has changed")),
            false => Ok(()),
        };
        let results = parallel::each(0..50, |host| check_once(state, CHECK, host, check));
        (checks.into_inner(), results.iter().filter(|result| result.is_err()).count())
    }

    #[test]
    fn a_few_hosts_that_miss_a_file_end_no_other() {
        for (blind, is_passed) in [(2, true), (7, true), (8, false)] {
            let state = tempfile::tempdir().unwrap();
            let miss = || Err(io::Error::from(io::ErrorKind::NotFound).into());
            (0..blind)
                .for_each(|host| assert!(check_once(state.path(), CHECK, host, miss).is_err()));
            assert_eq!(check_once(state.path(), CHECK, blind, || Ok(())).is_ok(), is_passed);
        }
    }

    /// Under `--overwrite` it then joins the others.
    #[test]
    fn a_host_that_lacks_a_mount_goes_by_a_refusal_before_its_own() {
        let state = tempfile::tempdir().unwrap();
        assert!(check_once(state.path(), CHECK, 0, || Err(anyhow!("changed"))).is_err());
        let miss = || {
            Err(io::Error::from(io::ErrorKind::NotFound))
                .context(Unchecked::LacksMount("/in".into()))
        };
        assert!(check_once(state.path(), CHECK, 1, miss).is_err_and(|it| !lacks_mount(&it)));
    }

    #[test]
    fn their_verdict_does_not_serve_the_next_run_of_the_first_of_them() {
        let state = tempfile::tempdir().unwrap();
        let miss = || Err(io::Error::from(io::ErrorKind::NotFound).into());
        (0..8).for_each(|host| assert!(check_once(state.path(), CHECK, host, miss).is_err()));
        assert!(check_once(state.path(), CHECK, 0, || Ok(())).is_ok());
    }

    #[test]
    fn a_second_opinion_does_not_serve_the_next_run_of_the_host_that_refused() {
        let state = tempfile::tempdir().unwrap();
        let refuse = || Err(anyhow!("an input has changed"));
        assert!(check_once(state.path(), CHECK, 0, refuse).is_err());
        assert!(check_once(state.path(), CHECK, 1, || Ok(())).is_ok());
        assert!(check_once(state.path(), CHECK, 0, refuse).is_err());
    }

    /// As for a host that joins an `--overwrite` late.
    #[test]
    fn a_refusal_of_one_launch_is_not_taken_for_that_of_the_next() {
        let state = tempfile::tempdir().unwrap();
        for host in 0..2 {
            assert!(check_once(state.path(), CHECK, host, || Err(anyhow!("changed"))).is_err());
        }
        let next = Purpose::CheckInputs { launch: 2, run: None, company: (50, ROUND) };
        assert!(check_once(state.path(), next, 2, || Ok(())).is_ok());
    }

    #[test]
    fn a_pass_gets_one_more_look_for_each_of_the_first_few_sets_of_mounts() {
        let state = tempfile::tempdir().unwrap();
        for (sets, expected) in [(1, 1), (3, 3), (50, TABLES as u32), (1, 1)] {
            let take = |host| check_once(state.path(), CHECK, host, || Ok(())).unwrap();
            let passes = parallel::each(0..51, take).into_iter().flatten();
            let passes = Vec::from_iter(passes.map(|pass| Pass { is_earlier: false, ..pass }));
            assert_eq!(passes.len(), 50);
            let looks = AtomicU32::new(0);
            let look_again = |at: usize, company: &[&Pass]| {
                let mounts = (at % sets) as u64;
                let round = passes[at].round.join(format!("{mounts:016x}/1"));
                let look = |kind, tick: Tick| {
                    if matches!(kind, Look::Names) {
                        return Ok(());
                    }
                    looks.fetch_add(1, Relaxed);
                    while !company.iter().all(|it| round.join(format!("host-{}", it.host)).exists())
                    {
                        tick();
                        thread::sleep(ROUND / 100);
                    }
                    Ok(())
                };
                passes[at].look_again_for((mounts, 0), &|| {}, look).unwrap();
            };
            // All come while their look is under way.
            parallel::each(0..50, |at| {
                look_again(at, &Vec::from_iter(passes.iter().skip(at % sets).step_by(sets)));
            });
            assert_eq!(looks.swap(0, Relaxed), expected);
            // Those that come after it look again, if they have a place.
            (0..sets).for_each(|at| look_again(at, &[]));
            assert_eq!(looks.into_inner(), expected);
        }
    }

    #[test]
    fn a_verdict_is_awaited_for_as_long_as_the_last_check_advances() {
        let (state, looks) = (tempfile::tempdir().unwrap(), AtomicU32::new(0));
        let progress = &|| Some(vec![looks.fetch_add(1, Relaxed).min(4) as u8]);
        let rounds = Rounds { progress, folder: state.path().into(), host: 0, takes_earlier: true };
        assert!(rounds.await_verdict(&mut vec![1], Duration::ZERO).is_none());
        assert_eq!(looks.into_inner(), 6);
    }

    #[test]
    fn an_excluded_host_that_waits_for_a_check_sees_it_advance() {
        let (state, began) = (tempfile::tempdir().unwrap(), Instant::now());
        let (ticks, checks) = ([0, 0].map(AtomicU32::new), AtomicU32::new(0));
        let results = parallel::each(0..2, |host: usize| {
            let tick = || _ = ticks[host].fetch_add(1, Relaxed);
            check_once_for_mounts(state.path(), "", host as u64, &tick, |advance| {
                checks.fetch_add(1, Relaxed);
                while ticks[1 - host].load(Relaxed) < 2 {
                    assert!(began.elapsed() < 60 * ROUND, "the other host hears nothing");
                    advance();
                    thread::sleep(ROUND / 100);
                }
                Ok(())
            })
        });
        assert!(results.iter().all(Result::is_ok));
        assert_eq!(checks.into_inner(), 1);
    }

    #[test]
    fn a_host_does_not_wait_out_each_round_that_has_no_verdict() {
        let state = tempfile::tempdir().unwrap();
        let rounds = |progress| Rounds {
            progress,
            folder: state.path().into(),
            host: 0,
            takes_earlier: true,
        };
        let (others, looks) = (rounds(&|| None), AtomicU32::new(0));
        // While it waits, the first round ends in a refusal. Only the last of those that follow has a verdict.
        let progress = || {
            if looks.fetch_add(1, Relaxed) == 0 {
                (2..=3).for_each(|round| others.claim(round).unwrap());
                let refusal =
                    Verdict::Refused { message: String::new(), weight: REFUSAL, by: vec![1] };
                others
                    .announce(1, &refusal)
                    .and(others.announce(3, &Verdict::Passed { took: ROUND, mounts: 0 }))
                    .unwrap();
            }
            None
        };
        others.claim(1).unwrap();
        assert!(matches!(
            rounds(&progress).await_turn(),
            Ok(Turn::Accept { verdict: Verdict::Passed { .. }, .. })
        ));
        assert_eq!(looks.load(Relaxed), 1);
    }

    #[test]
    fn a_host_that_meets_a_refusal_late_waits_for_the_second_opinion_that_is_under_way() {
        let state = tempfile::tempdir().unwrap();
        let rounds = |progress| Rounds {
            progress,
            folder: state.path().into(),
            host: 0,
            takes_earlier: true,
        };
        let (others, looks) = (rounds(&|| None), AtomicU32::new(0));
        let refusal = Verdict::Refused { message: String::new(), weight: REFUSAL, by: vec![1] };
        // While it waits, two rounds end in a refusal, and a third begins.
        let progress = || {
            if looks.fetch_add(1, Relaxed) == 0 {
                (2..=3).for_each(|round| others.claim(round).unwrap());
                (1..=2).for_each(|round| others.announce(round, &refusal).unwrap());
            } else {
                others.announce(3, &Verdict::Passed { took: ROUND, mounts: 0 }).unwrap();
            }
            None
        };
        others.claim(1).unwrap();
        assert!(matches!(
            rounds(&progress).await_turn(),
            Ok(Turn::Accept { verdict: Verdict::Passed { .. }, .. })
        ));
    }

    #[test]
    fn a_check_does_not_wait_for_the_sign_of_its_progress() {
        use rustix::fs::{CWD, FileType, Mode, mknodat};
        let folder = tempfile::tempdir().unwrap();
        // A write to it never returns.
        mknodat(CWD, folder.path().join("progress"), FileType::Fifo, Mode::RWXU, 0).unwrap();
        let check = |tick: Tick| {
            tick();
            Ok(())
        };
        take_ticking_turn(folder.path().into(), 0, &|| {}, check).unwrap();
    }

    #[test]
    fn each_run_gets_a_check_of_its_own_and_a_refusal_a_second_opinion() {
        let state = tempfile::tempdir().unwrap();
        assert_eq!(run(state.path(), |_| false), (1, 0));
        assert_eq!(run(state.path(), |_| true), (2, 50));
        assert_eq!(run(state.path(), |check| check == 0), (2, 1));
        assert_eq!(run(state.path(), |_| false), (1, 0));
    }
}
