//! One pass of the lead's script through a job. It adds to the job's [`History`], and is stopped before
//! it does what one plain run would not.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Receipt, Trust, Version};
use logstep_io::fs::if_present;
use logstep_watch::Act;
use serde::Deserialize;

use super::{
    history::{Deed, Event, Hindrance, History, Need, Obstacle, Pattern, names_in},
    made::{Leftovers, Unclosed, Writing, is_there},
    records::TermLines,
};

/// A file of up to this size counts by its content, since it may be rewritten within one tick of a clock.
const SUMMED_BYTES: u64 = 64 << 10;

/// Each is recorded with all the names in its folder, so further ones count as a whole listing.
const PATTERNS_A_FOLDER: usize = 8;

/// What the script says as it sets out on a pass.
#[derive(Default, Deserialize)]
pub struct Outset {
    /// The last step that has saved work.
    pub last_saved: u64,
    /// Whether a step is done again if the script clears its files.
    pub overwrites: bool,
    /// From a lead that may only be paused. A new launch has knocked, and found none.
    pub takes_over: bool,
    pub trusts_dates: bool,
    /// A digest of the user's own.
    pub code: String,
    /// The files and folders that the user vouches for, without links.
    pub assumed: Vec<PathBuf>,
}

pub struct Pass {
    lines: TermLines,
    term: u64,
    working: PathBuf,
    pub outset: Outset,
    pub history: History,
    /// They matter only once something is changed, and are written before that.
    unwritten: Vec<Event>,
    /// The last stretch in which earlier passes have changed each path.
    changed_before: HashMap<PathBuf, u64>,
    /// Those of them that this pass has read, though a plain run would not have made them yet.
    read_too_early: HashSet<PathBuf>,
    /// Those that it must clear before it adds to them. See [`History::begun_after_a_look`].
    owed: HashSet<PathBuf>,
    pub leftovers: Leftovers,
    pub unclosed: Unclosed,
    /// The files that a paused script may still have open.
    may_be_held: HashSet<PathBuf>,
    /// The latest stretch in which this pass has cleared each path.
    cleared: HashMap<PathBuf, u64>,
    /// What it has done in this stretch.
    done: HashSet<(PathBuf, Act)>,
    searched: HashMap<PathBuf, HashSet<Pattern>>,
    needs_content_of: HashSet<PathBuf>,
    /// The file that the latest call has opened for an update, as it was then.
    just_opened: Option<(PathBuf, Need)>,
    /// Whether a later step may be running.
    pub may_be_overtaken: bool,
    has_synced: bool,
    is_failing: bool,
}

/// What a call relies on, if the script has not made that itself.
pub fn need_of(path: &Path, act: Act) -> Result<Option<Need>> {
    Ok(Some(match act {
        Act::Look => Need::Status(Version::of(path)?),
        Act::List => Need::Names(names_in(path)?),
        Act::Read | Act::Update | Act::Append | Act::Move => {
            let version = Version::of(path)?;
            let small = version.stamp().filter(|it| it.bytes <= SUMMED_BYTES);
            let summed = small.and_then(|_| Receipt::of_file(path).ok());
            let receipt = summed.or(version.stamp().map(Receipt::without_sum));
            Need::Content(
                receipt.map_or(version, |receipt| Version::File { receipt, is_read: true }),
            )
        }
        Act::Resolve | Act::MakeName | Act::Retouch | Act::Begin | Act::Remove => return Ok(None),
    }))
}

impl Pass {
    /// Reads what the earlier ones have recorded.
    pub fn begin(lines: TermLines, term: u64, working: &Path, outset: Outset) -> Result<Self> {
        let (mut history, mut may_be_held) = (History::default(), HashSet::new());
        for (its_term, events) in lines.read::<Event>()? {
            let may_run = its_term != term && !matches!(events.last(), Some(Event::Ended));
            for event in events {
                if let Event::At(_, path, Deed::Changes | Deed::Clears) = &event {
                    may_be_held.extend(may_run.then(|| working.join(path)));
                }
                history.apply(event, working);
            }
        }
        let mut made = history.made.clone();
        made.retain(|path, _| !outset.assumed.iter().any(|it| path.starts_with(it)));
        let mut pass = Self {
            lines,
            term,
            working: working.to_owned(),
            changed_before: history.left_by_script(),
            leftovers: Leftovers::new(made, history.code_of_changes == outset.code),
            unclosed: Unclosed::default(),
            may_be_overtaken: outset.takes_over,
            outset,
            history,
            may_be_held,
            unwritten: Vec::new(),
            read_too_early: HashSet::new(),
            owed: HashSet::new(),
            cleared: HashMap::new(),
            done: HashSet::new(),
            searched: HashMap::new(),
            needs_content_of: HashSet::new(),
            just_opened: None,
            has_synced: false,
            is_failing: false,
        };
        pass.add(Event::Code(pass.outset.code.clone()));
        Ok(pass)
    }

    /// Where the same script has come to in an `earlier` one, whose history has been replaced.
    pub fn go_on_from(&mut self, earlier: &mut Self) {
        if earlier.term == self.term {
            earlier.cleared.iter().for_each(|(path, &stretch)| self.take_for_own(stretch, path));
            earlier.unwritten.iter().for_each(|event| self.add(event.clone()));
            self.unclosed = std::mem::take(&mut earlier.unclosed);
        }
    }

    /// See [`History::obstacle`].
    pub fn obstacle(
        &mut self,
        replays: bool,
        is_shared: impl Fn(&Path) -> bool,
    ) -> Result<Option<Obstacle>> {
        self.owed = self.history.begun_after_a_look().cloned().collect();
        let counts =
            |path: &Path| is_shared(path) && !self.is_assumed(path) && !self.owed.contains(path);
        self.history.obstacle(replays, self.outset.last_saved, &self.trust(), counts)
    }

    /// As the script reaches a step, which `is_new` unless its saved result is to stay. Step 0 voids all.
    pub fn reach(&mut self, step: u64, is_new: bool) -> io::Result<()> {
        self.done.clear();
        self.searched.clear();
        self.is_failing = false;
        if is_new {
            self.outset.last_saved = step;
            self.may_be_overtaken = false;
            self.changed_before.clear();
            self.leftovers.forget_all();
            let voids = self.history.began >= Some(step);
            self.add(Event::Began(step));
            // The rows of the history that is now void are still there.
            for path in Vec::from_iter(self.owed.iter().filter(|_| voids).cloned()) {
                for need in [Need::Status, Need::Content] {
                    self.note(0, &path, Deed::Needs(need(Version::Absent)));
                }
            }
            self.write()?.sync_data()?;
        }
        Ok(())
    }

    pub fn add_running_step(&mut self, step: u64, changed: Vec<PathBuf>) {
        self.outset.last_saved = step;
        if self.history.began == Some(step - 1) {
            // The lost lead has not come to record that.
            self.history.began = Some(step);
        }
        self.history.add_step(step, changed);
    }

    /// Records a call that is about to be made, unless it must not be.
    pub fn admit(&mut self, stretch: u64, path: &Path, act: Act) -> Result<Option<Obstacle>> {
        let just_opened = self.just_opened.take().filter(|it| it.0 == path);
        if matches!(act, Act::Append | Act::Begin)
            && self.history.made.contains_key(path)
            && self.cleared.contains_key(path)
        {
            // It opens its file once more.
            self.unclosed.add(path);
        }
        if self.done.contains(&(path.to_owned(), act)) {
            return Ok(None);
        }
        let obstacle = self.obstacle_to(stretch, path, act)?;
        let obstacle = obstacle.or_else(|| self.leftover_behind(stretch, path, act));
        if let Some(obstacle) = obstacle.filter(|it| !self.is_assumed(&it.path)) {
            return Ok(Some(obstacle));
        }
        if act == Act::Begin
            && let Some((_, was)) = just_opened
            && need_of(path, Act::Update)? == Some(was)
        {
            self.note(stretch, path, Deed::NeedsNoContent);
        }
        self.note_needs(stretch, path, act)?;
        if act.is_change() {
            self.note_change(stretch, path, act)?;
        }
        self.done.insert((path.to_owned(), act));
        Ok(None)
    }

    /// Records a listing from which the script gets only the names that fit a pattern.
    pub fn note_search(&mut self, stretch: u64, folder: &Path, pattern: &Pattern) -> Result<()> {
        let patterns = self.searched.entry(folder.to_owned()).or_default();
        if patterns.len() == PATTERNS_A_FOLDER {
            self.admit(stretch, folder, Act::List)?;
        } else if patterns.insert(pattern.clone()) {
            self.note(
                stretch,
                folder,
                Deed::Needs(Need::Matches(pattern.clone(), names_in(folder)?)),
            );
        }
        Ok(())
    }

    fn obstacle_to(&mut self, stretch: u64, path: &Path, act: Act) -> Result<Option<Obstacle>> {
        let spent = || Some(Obstacle { path: path.to_owned(), kind: Hindrance::Spent });
        if clears(act)
            && let Some(lost) = self.history.work_within(path, stretch, self.outset.last_saved)
            && !(self.outset.overwrites && Version::of_link(path)? != Version::Absent)
        {
            return Ok(Some(Obstacle { path: lost, kind: Hindrance::Clears }));
        }
        if self.outset.takes_over
            && act == Act::Begin
            && self.may_be_held.contains(path)
            && if_present(fs::metadata(path))?.is_some_and(|it| it.nlink() > 1)
        {
            return Ok(Some(Obstacle { path: path.to_owned(), kind: Hindrance::Held }));
        }
        if clears(act) && self.read_too_early.contains(path) {
            return Ok(spent());
        }
        if needs_content(act)
            && self.owed.contains(path)
            && Version::of(path)?.stamp().is_some_and(|it| it.bytes > 0)
        {
            return Ok(spent());
        }
        if !needs_content(act) || self.is_own(stretch, path) {
            return Ok(None);
        }
        let is_later = |step| step > stretch && step <= self.outset.last_saved;
        let left_in = self.changed_before.get(path).copied();
        let left_in =
            left_in.into_iter().chain(self.history.steps_changing(path).filter(|&it| is_later(it)));
        let Some(left_in) = left_in.max().filter(|&it| it >= stretch) else { return Ok(None) };
        let has_data = Version::of(path)?.stamp().is_some_and(|it| it.bytes > 0);
        if !has_data || self.history.has_found(path, &self.trust())? {
            return Ok(None);
        }
        if act == Act::Read && left_in == stretch {
            // It may be a cache. If it is a running total, the script goes on to write it.
            self.read_too_early.insert(path.to_owned());
            return Ok(None);
        }
        Ok(spent())
    }

    fn leftover_behind(&self, stretch: u64, path: &Path, act: Act) -> Option<Obstacle> {
        let is_new = self.history.began > Some(stretch) && !self.changed_before.contains_key(path);
        act.is_change().then(|| self.leftovers.behind(path, act, is_new))?
    }

    /// Records which of its files are still `held` open.
    pub fn note_held(&mut self, stretch: u64, held: &HashSet<PathBuf>) {
        let news = self.unclosed.update(held);
        for (path, writing) in &news {
            self.note(stretch, path, Deed::Writes(*writing));
        }
        if !news.is_empty() && self.lines.extend(self.term, &self.unwritten).is_ok() {
            self.unwritten.clear();
        }
    }

    fn note_needs(&mut self, stretch: u64, path: &Path, act: Act) -> Result<()> {
        if act == Act::Move {
            // With a folder goes all that tasks have put there, whoever has made the folder.
            let within = self.history.by_tasks_within(path).filter(|it| *it != path);
            for moved in Vec::from_iter(within.cloned()) {
                self.note(stretch, &moved, Deed::Needs(Need::Status(Version::of(&moved)?)));
            }
        }
        let has_done = |act| self.done.contains(&(path.to_owned(), act));
        let is_known = needs_content(act) && CONTENT_ACTS.into_iter().any(has_done);
        // As `ln -f` does.
        let moves_new_link = act == Act::Move
            && has_done(Act::MakeName)
            && fs::symlink_metadata(path).is_ok_and(|it| !it.is_dir());
        if is_known || moves_new_link || act != Act::List && self.is_own(stretch, path) {
            return Ok(());
        }
        if let Some(need) = need_of(path, act)? {
            self.just_opened = (act == Act::Update).then(|| (path.to_owned(), need.clone()));
            self.note(stretch, path, Deed::Needs(need));
        }
        Ok(())
    }

    fn note_change(&mut self, stretch: u64, path: &Path, act: Act) -> io::Result<()> {
        self.note(stretch, path, if clears(act) { Deed::Clears } else { Deed::Changes });
        if act != Act::Retouch {
            self.owed.remove(path);
        }
        if !is_there(path) {
            self.note(stretch, path, Deed::Makes);
        }
        if act == Act::Begin && self.history.made.contains_key(path) {
            self.note(stretch, path, Deed::Writes(Writing::Begun));
            self.unclosed.add(path);
            // Otherwise, what the script reads may rightly have been edited.
            if self.changed_before.get(path) == Some(&stretch)
                && self.history.began > Some(stretch)
                && !self.outset.overwrites
            {
                self.leftovers.hold_if_asked(path);
            }
        }
        if clears(act) {
            self.take_for_own(stretch, path);
        }
        if self.is_failing && act == Act::Remove {
            self.miss(stretch, path);
        }
        match self.write() {
            // One broken need is enough to refuse a resume.
            Ok(file) if !self.has_synced && self.needs_content_of.contains(path) => {
                file.sync_data()?;
                self.has_synced = act != Act::Update;
            }
            Err(error) if !TermLines::is_closed(&error) => return Err(error),
            _ => {}
        }
        if matches!(act, Act::Begin | Act::Append) && self.may_be_held.remove(path) {
            part_from_holders(path, act)?;
        }
        Ok(())
    }

    /// The script is leaving its block with an error. If it `has_tidied` up on its way, what it has
    /// removed in this stretch may be missing from a run without that error.
    pub fn fail(&mut self, stretch: u64, has_tidied: bool) {
        self.is_failing = true;
        let removed =
            self.done.iter().filter(|it| has_tidied && it.1 == Act::Remove).map(|it| it.0.clone());
        Vec::from_iter(removed).iter().for_each(|path| self.miss(stretch, path));
        _ = self.write().and_then(|file| file.sync_data());
    }

    fn miss(&mut self, stretch: u64, path: &Path) {
        if self.history.steps_changing(path).next().is_some() {
            self.note(stretch, path, Deed::Needs(Need::Presence));
        }
    }

    pub fn meet_other_job(&mut self) {
        self.add(Event::OtherJob);
        _ = self.write();
    }

    pub fn end(&mut self) {
        self.add(Event::Ended);
        _ = self.write();
    }

    pub fn note(&mut self, stretch: u64, path: &Path, deed: Deed) {
        if matches!(deed, Deed::Needs(Need::Content(_))) {
            self.needs_content_of.insert(path.to_owned());
        }
        let stored = path.strip_prefix(&self.working).unwrap_or(path);
        self.add(Event::At(stretch, stored.into(), deed));
    }

    /// What the script finds there from now on, it would make again in any pass.
    pub fn take_for_own(&mut self, stretch: u64, path: &Path) {
        self.cleared.insert(path.to_owned(), stretch);
        self.owed.remove(path);
        self.leftovers.forget(path);
    }

    fn is_own(&self, stretch: u64, path: &Path) -> bool {
        let since = path.ancestors().filter_map(|it| self.cleared.get(it)).max();
        since.is_some_and(|&at| {
            !self.history.steps_changing(path).any(|it| at < it && it <= stretch)
        })
    }

    fn add(&mut self, event: Event) {
        self.history.apply(event.clone(), &self.working);
        self.unwritten.push(event);
    }

    fn write(&mut self) -> io::Result<File> {
        let file = self.lines.append(self.term, &self.unwritten)?;
        self.unwritten.clear();
        Ok(file)
    }

    fn trust(&self) -> Trust {
        Trust { dates: self.outset.trusts_dates, ..Trust::default() }
    }

    pub fn is_assumed(&self, path: &Path) -> bool {
        self.outset.assumed.iter().any(|it| path.starts_with(it))
    }
}

const CONTENT_ACTS: [Act; 4] = [Act::Read, Act::Update, Act::Append, Act::Move];

fn needs_content(act: Act) -> bool {
    CONTENT_ACTS.contains(&act)
}

pub fn clears(act: Act) -> bool {
    matches!(act, Act::Begin | Act::Remove | Act::Move)
}

/// Puts an empty file in the place of one that is empty, or about to be. A script that wakes then
/// writes to the old one, which has no name.
fn part_from_holders(path: &Path, act: Act) -> io::Result<()> {
    let old = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        old => old?,
    };
    if old.nlink() > 1 || act == Act::Append && old.len() > 0 {
        return Ok(());
    }
    // Only what the script's own call could do.
    File::options().write(true).open(path)?;
    fs::remove_file(path)?;
    File::create(path)?.set_permissions(old.permissions())
}
