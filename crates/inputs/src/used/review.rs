//! Holding the table of saved work against storage, and starting the next launch's from it.

use std::{
    collections::{BTreeSet, HashSet},
    path::Path,
};

use anyhow::{Context, Result};
use logstep_api::{Place, Watching, parallel, portable, shell_word};
use logstep_io::fs;
use logstep_protocol::saved::ledger::Ledger;
use logstep_state::{JobSpec, plans, refusal::listed, warn};
use logstep_store::{anchor::Anchor, ranges::RangeSet, storage::patiently};

use super::{
    Comparer, Entry, FOLDER, HEAD, Head, MOST_COMMON_ENTRIES, SearchPaths, USES, Unfenced,
    accepted, census, disagreement, dissent, each_entry,
    examiner::{Examiner, Finding},
    find_head, first_listings, first_path, guesses, hash_of,
    journal::{self, Damaged},
    large_files, launch_folder, read_head,
    search_paths::Sought,
    variables::{self, Resumed, has_another_value},
    work_folder, working_folder,
};

/// No message lists more.
const MOST_DIFFERENCES: usize = 1000;

/// What a new launch finds of the paths and the variables that saved work has used.
#[derive(Default)]
pub struct Review {
    /// What rules out all the work.
    pub differences: Vec<String>,
    /// Those of them that come of an upgrade alone, for which `--overwrite` discards nothing.
    of_upgrade: Vec<String>,
    /// Unless the work begins with this launch, or had no table.
    variables: Option<Resumed>,
    /// The task numbers whose work it is of.
    pub tasks: RangeSet,
    /// Whether named groups must go through their later stages again.
    pub outdates_later_stages: bool,
    warnings: Vec<String>,
    /// That of the launch before, in the same case.
    head: Option<Head>,
    sought: Sought,
    temporary_folders: first_listings::Saved,
    /// The files that have come into those, and that tasks will not find by a listing.
    unlisted: Vec<String>,
    /// The launch before, and its entries that the user has vouched for, as they are now.
    accepted: (u64, Vec<Entry>),
    mappers: Carried,
    /// Those that only reducers have used, unless any has changed.
    reducers: Option<Carried>,
}

/// Entries for the next launch, as they are now.
#[derive(Default)]
struct Carried {
    common: Vec<Entry>,
    /// The rest, in frames.
    rare: Vec<Vec<u8>>,
}

impl Review {
    /// Gives nothing unless the job is watching. The `saved` work loses its parts of the output if
    /// something has changed that only reducers have used.
    pub fn of(spec: &JobSpec, saved: Option<&mut Ledger>) -> Result<Option<Self>> {
        let Some(watching) = spec.job.watching() else { return Ok(None) };
        let mut review = Self::default();
        let Some(saved) = saved.filter(|it| it.has_work()) else { return Ok(Some(review)) };
        let has_names = saved.shape().has_named_groups();
        let has_reduced = has_names || saved.is_finished() || !saved.parts().is_empty();
        review.reducers = has_reduced.then(Carried::default);
        match head_of(&spec.state, saved.launch())? {
            Some(head) => {
                review.compare_variables(&spec.state, &head, &watching)?;
                if watching.is_watched {
                    review.compare_paths(spec, saved.launch(), &head, false)?;
                }
                let folder = head.is_fenced.then(|| launch_folder(&spec.state, saved.launch()));
                review.temporary_folders.listings.follow(folder.as_deref())?;
                review.head = Some(head);
            }
            // Its saved work has run none of the user's code.
            None if has_names => {}
            None => {
                review.temporary_folders.listings.follow(None)?;
                review.differences = changed_guesses(spec, saved.launch(), &watching, false)?;
                if !changed_guesses(spec, saved.launch(), &watching, true)?.is_empty() {
                    review.reducers = None;
                }
                review.warnings.push(
                    "the saved work is of a release that did not watch what it used, so only the \
                     files and variables that its commands name have been compared"
                        .to_owned(),
                );
            }
        }
        if review.reducers.is_none() {
            saved.restart_last_stage();
        }
        review.outdates_later_stages = has_names && review.reducers.is_none();
        if review.outdates_later_stages {
            saved.restart_from_kept_pairs();
        }
        if !saved.has_work() {
            return Ok(Some(Self::default()));
        }
        Ok(Some(Self { tasks: saved.settled_tasks(), ..review }))
    }

    /// Why `--overwrite` has all the work done again, if it does. It takes the new variables, and new files in `/tmp`.
    pub fn reasons_to_overwrite(self) -> Vec<String> {
        let variables =
            self.variables.iter().flat_map(|it| &it.others).map(|name| has_another_value(name));
        let unlisted =
            self.unlisted.iter().map(|it| format!("{it} is new in a folder that tasks list"));
        let all = self.differences.into_iter().filter(|it| !self.of_upgrade.contains(it));
        let all = all.chain(variables).chain(unlisted);
        Vec::from_iter(BTreeSet::from_iter(all))
    }

    /// Makes the table of a new `launch`, which was planned after so many `records`.
    pub fn write(self, spec: &JobSpec, anchor: &Anchor, launch: u64, records: u64) -> Result<()> {
        let Self { variables, mut warnings, head: earlier, mappers, reducers, accepted, .. } = self;
        let (watching, state) = (spec.job.watching().unwrap_or_default(), anchor.home());
        let work = earlier.as_ref().map_or(launch, |it| it.work);
        let (folder, work_folder) = (launch_folder(state, launch), work_folder(state, work));
        let make = || {
            [&folder, &work_folder].into_iter().try_for_each(fs::create_dir_all)?;
            anchor.sync_dir(&state.join(FOLDER)).and_then(|()| anchor.sync_dir(state))
        };
        patiently(make).with_context(|| format!("cannot create {}", folder.display()))?;
        if let (base, entries @ [_, ..]) = (accepted.0, &accepted.1[..]) {
            accepted::keep(anchor, &launch_folder(state, base), entries)?;
        }
        let has_moved = variables.as_ref().is_some_and(|it| it.has_moved);
        let environment =
            variables.as_ref().map(|it| &it.environment).or(watching.environment.as_ref());
        let head = Head {
            work,
            records,
            working: working_folder().into(),
            variables: variables::digests(&watching, work),
            search_paths: Some(environment.map(SearchPaths::of).unwrap_or_default()),
            moved_by: has_moved.then_some(launch).or(earlier.as_ref().and_then(|it| it.moved_by)),
            is_fenced: true,
            allocations_folders: portable::allocations_folders()
                .filter(|it| spec.job.place_of(it) == Place::Local)
                .map(Into::into)
                .collect(),
        };
        journal::create_twice(anchor, &folder.join(HEAD), &journal::frame(&head)?)?;
        if watching.is_watched {
            self.temporary_folders.listings.completed(spec).write(anchor, &folder)?;
        }
        if let Some(environment) = environment.filter(|_| earlier.is_none() || has_moved) {
            let file = head.environment_file(state);
            environment.save(&file)?;
            environment.save(&logstep_store::spare::path_of(&file))?;
        }
        for (is_of_reducer, Carried { common, rare }) in
            [(false, mappers), (true, reducers.unwrap_or_default())]
        {
            if !common.is_empty() {
                journal::create_twice(
                    anchor,
                    &first_path(&folder, is_of_reducer),
                    &journal::frame(&common)?,
                )?;
            }
            for frame in rare {
                journal::create_twice(
                    anchor,
                    &folder.join(format!("{:016x}{USES}", fastrand::u64(..))),
                    &frame,
                )?;
            }
        }
        if let Some(of_hosts) =
            variables.as_ref().map(|it| &it.of_hosts).filter(|it| !it.is_empty())
        {
            warnings.push(format!(
                "the job's hosts differ in these variables, and all tasks go on with the values that it began \
                 with: {}. Give --host-var for one that may differ",
                listed(of_hosts.clone()).join(", ")
            ));
        }
        if let Some(other_variables) = variables.map(|it| it.others).filter(|it| !it.is_empty()) {
            warnings.push(format!(
                "the job goes on with the variables that it began with, though these now differ: {}. \
                 Give --overwrite to do its work again with the new ones, or --host-var for one that may differ",
                listed(other_variables).join(", ")
            ));
        }
        if !self.unlisted.is_empty() {
            warnings.push(format!(
                "tasks' patterns and listings go on finding the temporary files that the job began with, \
                 and not these: {}. Give --overwrite to do its work again with them",
                listed(self.unlisted).join(", ")
            ));
        }
        warn(&warnings);
        Ok(())
    }

    fn compare_variables(&mut self, state: &Path, head: &Head, watching: &Watching) -> Result<()> {
        let Some(own) = &watching.environment else { return Ok(()) };
        self.variables = Resumed::after(head, state, own, watching)?;
        let Some(Resumed { others, .. }) = &self.variables else {
            let path = head.environment_file(state);
            self.differences
                .push(format!("{}, which had the job's variables, is gone", path.display()));
            return Ok(());
        };
        let named = others.iter().filter(|it| watching.variables.words.contains(*it));
        self.differences.extend(named.map(|name| has_another_value(name)));
        Ok(())
    }

    fn compare_paths(
        &mut self,
        spec: &JobSpec,
        launch: u64,
        head: &Head,
        is_finished: bool,
    ) -> Result<()> {
        let (folder, mut trust) = (launch_folder(&spec.state, launch), spec.options.trust());
        trust.assumed.extend(accepted::standing(&folder, &trust.for_later_changes())?);
        self.accepted.0 = launch;
        let mut comparer = Comparer::new(spec, trust, Some(head))?;
        match Unfenced::of(&spec.state, head, &comparer.working) {
            Err(error) if error.is::<Damaged>() => self.differences.push(error.to_string()),
            unfenced => comparer.unfenced = unfenced?,
        }
        comparer.unfenced.forgets_products = is_finished;
        let patterns = spec.job.watching().unwrap_or_default().patterns;
        let (examiner, mut seen) =
            (Examiner::new(&comparer, head, &patterns, &|_| false), HashSet::new());
        let (work, mut differing) = (work_folder(&spec.state, head.work), Vec::new());
        let compare = |mut entries: Vec<Entry>| {
            entries.retain(|it| {
                let is_needed = if it.is_of_reducer { self.reducers.is_some() } else { true };
                // The next launch lists that folder itself, so the user is asked only once.
                let is_vouched_for = first_listings::has_no_names(&it.used)
                    && comparer.trust.assumes(&portable::path_of(&it.used.path));
                is_needed && !is_vouched_for && seen.insert(hash_of(&postcard::to_stdvec(it).ok()))
            });
            let findings = parallel::map(&entries, |it| {
                let used = large_files::with_sum(&work, it.used.clone())?;
                large_files::doubt(&comparer, &used)
                    .map_or_else(|| examiner.examine(&used), |it| Ok(Finding::Differs(it)))
            });
            entries.iter().filter(|_| is_finished).for_each(|it| self.sought.add(&it.used));
            entries.iter().for_each(|it| self.temporary_folders.add(it));
            for (Entry { used, is_of_reducer }, finding) in entries.into_iter().zip(findings) {
                let carried =
                    if is_of_reducer { self.reducers.as_mut() } else { Some(&mut self.mappers) };
                let finding = finding?;
                if matches!(finding, Finding::Differs(_))
                    && !is_of_reducer
                    && differing.len() < dissent::MOST_OF_A_HOST
                {
                    differing.push(used.clone());
                }
                match finding {
                    Finding::Stands(_) if is_finished => {}
                    Finding::Stands(uses) => {
                        let new = uses.iter().filter(|&it| {
                            *it != used && comparer.trust.assumes(&portable::path_of(&it.path))
                        });
                        self.accepted
                            .1
                            .extend(new.map(|it| Entry { used: it.clone(), is_of_reducer }));
                        if let Some(carried) = carried {
                            carried
                                .add(uses.into_iter().map(|used| Entry { used, is_of_reducer }))?;
                        }
                    }
                    Finding::Differs(_) if is_of_reducer && !is_finished => self.reducers = None,
                    Finding::Differs(_) if self.differences.len() >= MOST_DIFFERENCES => {}
                    Finding::Differs(how) => self.differences.push(format!(
                        "{how} (if the answer does not depend on that, give --assume-unchanged {})",
                        shell_word(Path::new(".").join(portable::path_of(&used.path)))
                    )),
                }
            }
            Ok(())
        };
        let is_whole = census::check(&spec.state, launch);
        // A launch that was stopped has not compared its nodes' entries, and some need not match storage.
        let compared = is_whole
            .and_then(|()| each_entry(&folder, &comparer.unfenced, compare))
            .and_then(|()| {
                let is_due = !is_finished && self.differences.is_empty();
                let counts = |it: &Entry| !it.is_of_reducer || self.reducers.is_some();
                if is_due { disagreement(&folder, &comparer, counts) } else { Ok(None) }
            });
        match compared {
            Err(error) if error.is::<Damaged>() => self.differences.push(error.to_string()),
            compared => self.differences.extend(compared?.map(|(_, how)| how)),
        }
        let news = self.temporary_folders.news(&spec.state, &comparer)?;
        let has_news = !(news.wanted.is_empty() && news.others.is_empty());
        if has_news
            && spec.options.overwrite
            && !is_finished
            && !self.temporary_folders.are_of_mappers
        {
            // The reducers start again with a new listing, and the mappers' work stands.
            (self.reducers, self.temporary_folders.listings) = Default::default();
        } else {
            self.differences.extend(news.wanted.into_iter().take(MOST_DIFFERENCES));
            self.unlisted = news.others;
        }
        if !is_finished {
            self.of_upgrade.extend(self.temporary_folders.unknown(&comparer));
            self.differences.extend_from_slice(&self.of_upgrade);
            let (anchor, host) =
                (Anchor::new(&spec.state), logstep_launcher::host_number(&spec.options));
            self.differences.extend(dissent::find(&anchor, &work, &comparer, None)?);
            // Hosts that lack a mount may launch without this one.
            for used in differing.iter().filter(|_| host.is_some()) {
                let now = used.now(&comparer.trust)?;
                if let Some(how) = comparer.difference(used, &now) {
                    dissent::note(&anchor, &work, host, used, &now, &how)?;
                }
            }
        }
        self.differences.sort();
        self.differences.dedup();
        Ok(())
    }
}

impl Carried {
    /// The first entries are those that all nodes have known, and stay so.
    fn add(&mut self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        self.common.extend(entries);
        if self.common.len() >= 2 * MOST_COMMON_ENTRIES {
            self.rare.push(journal::frame(&self.common.split_off(MOST_COMMON_ENTRIES))?);
        }
        Ok(())
    }
}

/// Describes what has changed of all that a finished `launch` has used.
pub fn changes_since_finished(spec: &JobSpec, launch: u64) -> Result<Vec<String>> {
    let Some(watching) = spec.job.watching().filter(|it| it.checks_finished) else {
        return Ok(Vec::new());
    };
    let Some(head) = head_of(&spec.state, launch)? else {
        let [mappers, reducers] =
            [false, true].map(|it| changed_guesses(spec, launch, &watching, it));
        return Ok([mappers?, reducers?].concat());
    };
    let mut review = Review { reducers: Some(Carried::default()), ..Review::default() };
    if watching.is_watched {
        review.compare_paths(spec, launch, &head, true)?;
    }
    review.differences.extend(variables::changes_since(&head, &watching));
    if let Some(paths) = &head.search_paths {
        let comparer = Comparer::new(spec, spec.options.trust(), Some(&head))?;
        let moved = paths.differences(&review.sought, &watching, &comparer, head.working.as_ref());
        review.differences.extend(moved?);
    }
    Ok(review.differences)
}

/// For a `launch` that kept no table.
fn changed_guesses(
    spec: &JobSpec,
    launch: u64,
    watching: &Watching,
    of_reducer: bool,
) -> Result<Vec<String>> {
    let Some(environment) = &watching.environment else { return Ok(Vec::new()) };
    let old = plans::read_dependencies(&spec.state, launch)?;
    let (variables, trust) = (&watching.variables, &spec.options.trust());
    let present = guesses::Present { state: &spec.state, environment, variables, trust };
    let commands = spec.job.settings().into_iter().filter(|it| it.last_reduce_only == of_reducer);
    Ok(commands.map(|it| present.changes(&it, &old.guesses)).collect::<Result<Vec<_>>>()?.concat())
}

/// That of a launch, unless it was of a release that kept no table.
pub(super) fn head_of(state: &Path, launch: u64) -> Result<Option<Head>> {
    match find_head(state, launch)? {
        None if plans::read_dependencies(state, launch)?.watched_tasks.is_some() => {
            read_head(state, launch).map(Some)
        }
        found => Ok(found),
    }
}
