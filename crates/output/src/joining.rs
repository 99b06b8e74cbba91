//! Joining files of the output from their parts, and reading them back, a few files at a time.
//!
//! All of that may take longer than a cluster goes without a failure, so it is done in *rounds*. In
//! each, all nodes share a few files, and the next epoch keeps what the finished rounds have done.
//!
//! Once a file is whole and its [register](super::register) is closed, nobody can write to it, and the leader gives it a
//! second name beside the staging folder. Later staging folders link it from there. They also
//! [go on](super::begun) with a file whose round did not end.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    io::ErrorKind,
    iter, mem,
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::parallel;
use logstep_io::{fs, time::Instant};
use logstep_protocol::{
    appended::STRIPE_BYTES,
    message::orders::AssemblyOp,
    saved::files::{Body, Content},
};
use logstep_state::files;
use logstep_store::{run::Folder, storage::patiently, sum::Sum};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{
    assembly,
    begun::Stretches,
    inspection::await_dates,
    named::list_of,
    read_back::{Bookmark, Bookmarks, Reading},
    register::{self, Register},
    vetting,
};

/// An epoch's first rounds have so many bytes for each node, or else one file.
const FIRST_BYTES: u64 = 8 << 20;

/// A later round adds this fraction to what the epoch has done. So there are few rounds, and yet a
/// failure costs little of the epoch's work.
const GROWTH: u64 = 4;

/// A round takes no further file once it has so many operations, which the leader must send.
const MOST_OPS: usize = 1 << 15;

/// So many nodes are enough to keep storage busy. In a large cluster most losses then cost a file nothing.
const MOST_WRITERS: usize = 256;

/// A lost writer costs its stretch. That is no longer than this, unless there would be more than so many.
const STRETCH_BYTES: u64 = 1 << 30;
const MOST_STRETCHES: u64 = 1 << 14;

/// A writer that falls silent costs all of its file. The next try has so many times fewer, so one succeeds in the end.
const NARROWING: usize = 4;

/// A file that is to be joined.
pub struct Recipe {
    /// Its name in the output.
    pub name: String,
    pub bodies: Vec<Body>,
    /// Stands for its name and its bytes.
    key: u128,
    /// Whether nodes report a part that is damaged, for which they may have to read all of it.
    is_thorough: bool,
    /// How far it has come, if a later epoch could go on with it.
    begun: Option<Stretches>,
    /// The second name that it then has in its next or latest try. Its register is named after that.
    begun_path: Option<PathBuf>,
    /// See [`Stretches::restarts`].
    restarts: u32,
}

/// Where and when files are joined.
pub struct Workshop {
    pub staging: Folder,
    pub bookmarks: Bookmarks,
    pub launch: u64,
    /// The date that files are given before they are read back. The last check does not trust it.
    pub date: SystemTime,
    pub nodes: usize,
    /// Whether the last check will read every file, so that the nodes need not.
    pub is_output_small: bool,
    /// Whether the folder gets only some groups' files, so that those of others are to be kept.
    pub is_partial: bool,
}

/// How far the joined files of one staging folder have come.
pub struct Joins {
    shop: Workshop,
    unjoined: VecDeque<Recipe>,
    /// Files that came out wrong. They are tried again together, after all others, so that one repair
    /// covers all their damaged parts, and an outage shows by how many it hides.
    suspects: VecDeque<Recipe>,
    /// Joined files that have not been dated.
    undated: Vec<Joined>,
    unread: VecDeque<(Joined, Bookmark)>,
    round: Round,
    /// When the last round of joins ended.
    last_write: Option<Instant>,
    /// The bytes of all rounds so far.
    done: u64,
    /// Every file that has been joined.
    pub contents: Vec<Content>,
    /// How much of them the last check will have to read.
    pub unchecked_bytes: u64,
}

/// A file that has no writer any more.
struct Joined {
    name: String,
    sum: Sum,
    /// The name by which later epochs find it. A part that is only [read here](Joins::share_reading) has none.
    kept: Option<PathBuf>,
}

/// Where such a file of an earlier staging folder lies, and its CRC.
type Earlier = (PathBuf, u64);

/// What earlier staging folders have left.
#[derive(Default)]
struct Leftovers {
    /// The files that were joined, by their keys.
    kept: BTreeMap<u128, Earlier>,
    /// Those that were only begun.
    begun: BTreeMap<u128, Earlier>,
    withdrawn: Vec<PathBuf>,
}

/// What the nodes are doing.
#[derive(Default)]
enum Round {
    #[default]
    None,
    /// They prepare for the same files' [`Self::Joining`].
    Vetting,
    Joining(Vec<Recipe>),
    Reading(Vec<(Joined, Bookmark)>),
}

impl Recipe {
    pub fn new(name: String, bodies: Vec<Body>) -> Self {
        let key = xxh3_128(&postcard::to_stdvec(&(&name, &bodies)).expect("plain data serializes"));
        let mut recipe = Self {
            name,
            bodies,
            key,
            is_thorough: false,
            begun: None,
            begun_path: None,
            restarts: 0,
        };
        recipe.is_thorough = recipe.expected().is_none();
        recipe
    }

    /// One of whose `bodies` some come with their bytes, since the job has added them as it finished. Each epoch
    /// stores those in another place, so their bytes count.
    pub fn with_added_bytes(name: String, bodies: Vec<(Body, Option<&[u8]>)>) -> Self {
        let contents = Vec::from_iter(bodies.iter().map(|(body, bytes)| bytes.ok_or(body)));
        let key =
            xxh3_128(&postcard::to_stdvec(&(&name, contents)).expect("plain data serializes"));
        let bodies = bodies.into_iter().map(|(body, _)| body).collect();
        Self { name, bodies, key, is_thorough: true, begun: None, begun_path: None, restarts: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bodies.iter().map(Body::bytes).sum()
    }

    /// The sum of the whole, if those of all its parts are known.
    fn expected(&self) -> Option<Sum> {
        self.bodies.iter().try_fold(Sum::default(), |head, body| match body {
            Body::File(part) => Some(head.followed_by(part.sum)),
            Body::Packed { .. } | Body::Stretch { .. } => None,
        })
    }

    /// The operations that join it.
    pub fn copies(&self, nodes: usize) -> Vec<AssemblyOp> {
        let names = (&*self.name, self.register().map(|it| it.number));
        assembly::copies(names, &self.bodies, self.open_stretches(nodes), self.is_thorough)
    }

    fn register(&self) -> Option<Register> {
        self.begun_path.as_deref().map(Register::of)
    }

    /// What is left to write, in one stretch for each writer.
    fn open_stretches(&self, nodes: usize) -> Vec<Range<u64>> {
        if let Some(stretches) = &self.begun {
            return stretches.open.clone();
        }
        // Do not have many nodes read all of one part.
        let read_whole = |body: &&Body| self.is_thorough && matches!(body, Body::File(_));
        let longest = self.bodies.iter().filter(read_whole).map(Body::bytes).max().unwrap_or(0);
        let stripe = longest.max(1).next_multiple_of(STRIPE_BYTES);
        let (bytes, writers) = (self.bytes(), nodes.min(MOST_WRITERS));
        let count = match self.restarts {
            0 => writers.max(bytes.div_ceil(STRETCH_BYTES).min(MOST_STRETCHES) as usize),
            restarts => writers.div_ceil(NARROWING.saturating_pow(restarts)),
        };
        assembly::divide(bytes, count, stripe)
    }
}

impl Joins {
    /// Links into the staging folder the files that earlier epochs have joined, and deletes those that
    /// are of no more use.
    pub fn new(shop: Workshop, recipes: Vec<Recipe>) -> Result<Self> {
        let Leftovers { mut kept, mut begun, withdrawn } =
            if recipes.is_empty() { Default::default() } else { shop.find_earlier()? };
        let found: Vec<_> =
            recipes.iter().map(|it| (it, kept.remove(&it.key), begun.remove(&it.key))).collect();
        let useless = kept.into_values().chain(begun.into_values()).filter(|_| !shop.is_partial);
        parallel::map(&Vec::from_iter(useless), |(path, _)| fs::remove_file(path));
        let adopted = parallel::map(&found, |(recipe, kept, begun)| {
            let earlier = kept.clone().or_else(|| shop.find_withdrawn(recipe, &withdrawn));
            let whole = earlier.map_or(Ok(None), |(path, crc)| shop.adopt(recipe, path, crc))?;
            if let Some((path, _)) = begun.as_ref().filter(|_| whole.is_some()) {
                let _ = fs::remove_file(path);
            }
            anyhow::Ok((whole, begun.clone()))
        });
        let (mut unjoined, mut undated, mut begun) = (VecDeque::new(), Vec::new(), Vec::new());
        for (recipe, adopted) in recipes.into_iter().zip(adopted) {
            match adopted? {
                (Some(file), _) => undated.push(file),
                (None, None) => unjoined.push_back(shop.next_try(recipe)),
                (None, Some((path, _))) => begun.push((shop.next_try(recipe), path)),
            }
        }
        shop.take_over(begun)?.into_iter().for_each(|recipe| unjoined.push_front(recipe));
        Ok(Self {
            shop,
            unjoined,
            suspects: VecDeque::new(),
            undated,
            unread: VecDeque::new(),
            round: Round::None,
            last_write: None,
            done: 0,
            contents: Vec::new(),
            unchecked_bytes: 0,
        })
    }

    /// Has all nodes read back a saved file that is to be linked. Its link then finds the bookmark, or else
    /// reads it again and judges it.
    pub fn share_reading(
        &mut self,
        reading @ &Reading { folder, file, name, sum, .. }: &Reading,
    ) -> Result<()> {
        let mark = folder.open(file).map(|reader| self.shop.bookmarks.resume(reading, &reader));
        if let Some(mark) = mark.ok().filter(|mark| !mark.has_read(sum))
            && self.shop.link(&folder.path_of(file), name)?
        {
            self.unread.push_back((Joined { name: name.to_owned(), sum, kept: None }, mark));
        }
        Ok(())
    }

    /// Takes all nodes' answers to the last round, and gives the next round, unless all is done.
    pub fn advance(&mut self, stretches: Vec<Content>) -> Result<Option<Vec<AssemblyOp>>> {
        let is_vetted = matches!(self.round, Round::Vetting);
        match mem::take(&mut self.round) {
            Round::None | Round::Vetting => {}
            Round::Joining(recipes) => self.keep(recipes, stretches)?,
            Round::Reading(files) => self.vouch(&files, stretches),
        }
        let nodes = self.shop.nodes;
        let budget = (nodes as u64 * FIRST_BYTES).max(self.done / GROWTH);
        let (ops, bytes);
        if self.unjoined.is_empty() && self.suspects.is_empty() {
            self.date();
            if self.unread.is_empty() {
                return Ok(None);
            }
            let reads = |(Joined { name, sum, .. }, mark): &(Joined, Bookmark)| {
                (assembly::reads(name, mark.expiry, mark.read.bytes..sum.bytes, nodes), sum.bytes)
            };
            let files;
            (files, ops, bytes) = take_round(&mut self.unread, budget, reads);
            parallel::map(&files, |(file, mark)| {
                self.shop.bookmarks.start(&self.shop.reading(file), *mark)
            });
            self.round = Round::Reading(files);
        } else {
            let (waiting, budget) = match self.unjoined.is_empty() {
                true => (&mut self.suspects, u64::MAX),
                false => (&mut self.unjoined, budget),
            };
            let mut recipes;
            (recipes, ops, bytes) =
                take_round(waiting, budget, |it| (it.copies(nodes), it.bytes()));
            let new = recipes.iter().filter(|it| it.begun.is_none());
            let vettings = Vec::from_iter(new.flat_map(|it| vetting::ops_for(&it.bodies)));
            if !is_vetted && !vettings.is_empty() {
                recipes.into_iter().rev().for_each(|recipe| waiting.push_front(recipe));
                self.round = Round::Vetting;
                return Ok(Some(vettings));
            }
            let started = parallel::map(&recipes, |recipe| self.shop.start(recipe));
            for (recipe, new) in iter::zip(&mut recipes, started) {
                recipe.begun = recipe.begun.take().or(new?);
            }
            self.round = Round::Joining(recipes);
        }
        self.done += bytes;
        Ok(Some(ops))
    }

    /// Gives the files of a round their second names. One that has the wrong sum is written over, by
    /// nodes that check its parts, and so find the damaged one.
    fn keep(&mut self, mut recipes: Vec<Recipe>, mut stretches: Vec<Content>) -> Result<()> {
        let registers = Vec::from_iter(recipes.iter().flat_map(Recipe::register));
        let are_closed = register::close_all(&registers, recipes.iter().map(Recipe::bytes).sum())?;
        let mut needless = Vec::new();
        for recipe in &mut recipes {
            let Some(earlier) = recipe.begun.take() else { continue };
            let content = |(offset, sum)| Content { file: recipe.name.clone(), offset, sum };
            stretches.extend(earlier.written.into_iter().map(content));
            needless.extend(recipe.begun_path.clone());
        }
        let (staging, written, mut files) = (&self.shop.staging, list_of(stretches)?, Vec::new());
        for (recipe, is_closed) in recipes.into_iter().zip(are_closed) {
            if !is_closed {
                self.shop.give_up(&recipe)?;
                let recipe = Recipe { restarts: recipe.restarts + 1, ..recipe };
                self.unjoined.push_back(self.shop.next_try(recipe));
                continue;
            }
            let sum = written.0.get(&recipe.name).filter(|sum| sum.bytes == recipe.bytes());
            match sum.filter(|&&sum| recipe.expected().is_none_or(|expected| expected == sum)) {
                Some(&sum) => {
                    let kept = files::joined_path(staging.path(), recipe.key, sum.crc);
                    files.push(Joined { name: recipe.name, sum, kept: Some(kept) });
                }
                None => {
                    ensure!(!recipe.is_thorough, "{} is not the sum of its parts", recipe.name);
                    let recipe = Recipe { is_thorough: true, ..recipe };
                    self.suspects.push_back(self.shop.next_try(recipe));
                }
            }
        }
        // A failure costs only time.
        parallel::map(&files, |file| {
            file.kept.as_ref().map(|kept| fs::hard_link(staging.path_of(&file.name), kept))
        });
        files::delete_all(&needless);
        self.undated.append(&mut files);
        self.last_write = Some(Instant::now());
        Ok(())
    }

    /// Gives a date to each file, unless its last reading still counts.
    fn date(&mut self) {
        let (shop, mut files) = (&self.shop, mem::take(&mut self.undated));
        // In this order no index gets an earlier date than its data.
        files.sort_by(|a, b| a.name.cmp(&b.name));
        // A file server may yet move the date for that write.
        if let Some(last_write) = self.last_write.take()
            && !shop.is_output_small
        {
            await_dates(shop.staging.path(), last_write);
        }
        // A file that cannot be opened is left for the last check to report.
        let marks = parallel::map(&files, |file| {
            let reader = shop.staging.open(&file.name).ok()?;
            let mark = shop.bookmarks.resume(&shop.reading(file), &reader);
            (!shop.is_output_small && shop.bookmarks.are_kept_for(file.sum)).then_some(mark)
        });
        for (file, mark) in files.into_iter().zip(marks) {
            self.contents.push(Content { file: file.name.clone(), offset: 0, sum: file.sum });
            match mark {
                Some(mark) if mark.has_read(file.sum) => {}
                Some(mark) => self.unread.push_back((file, mark)),
                None => self.unchecked_bytes += file.sum.bytes,
            }
        }
    }

    /// Leaves a bookmark for each file that has been read back with its sum. The last check reads any
    /// other itself, so it takes more than one node's word to withdraw the folder.
    fn vouch(&mut self, files: &[(Joined, Bookmark)], mut stretches: Vec<Content>) {
        stretches.sort_by_key(|stretch| stretch.offset);
        let mut read =
            BTreeMap::from_iter(files.iter().map(|(file, mark)| (file.name.clone(), mark.read)));
        for Content { file, sum, .. } in stretches {
            let head = read.entry(file).or_default();
            *head = head.followed_by(sum);
        }
        let unchecked = parallel::map(files, |(file, mark)| {
            if read.get(&file.name) == Some(&file.sum) {
                self.shop.bookmarks.finish(&self.shop.reading(file), *mark);
                return 0;
            }
            let _ = file.kept.as_ref().map(fs::remove_file);
            self.shop.bookmarks.remove(&file.name, file.sum);
            file.sum.bytes
        });
        self.unchecked_bytes += unchecked.into_iter().sum::<u64>();
    }
}

impl Workshop {
    fn find_earlier(&self) -> Result<Leftovers> {
        let out = self.staging.path().parent().context("a staging folder has no parent")?;
        let paths = files::list(out, |name| name.contains('.'))
            .with_context(|| format!("cannot read {}", out.display()))?;
        let by_key = |parse: fn(&str) -> Option<(u128, u64)>| {
            let entry = |path: &PathBuf| {
                let (key, number) = parse(path.file_name()?.to_str()?)?;
                Some((key, (path.clone(), number)))
            };
            paths.iter().filter_map(entry).collect()
        };
        let (kept, begun) = (by_key(files::parse_joined), by_key(files::parse_begun));
        let is_withdrawn =
            |path: &PathBuf| path.extension().is_some_and(|it| it == files::WITHDRAWN);
        Ok(Leftovers { kept, begun, withdrawn: paths.into_iter().filter(is_withdrawn).collect() })
    }

    /// Publishing deletes the second names, and one damaged file must not cost the joining of all the
    /// others. The last check has removed that one's bookmark.
    fn find_withdrawn(&self, recipe: &Recipe, withdrawn: &[PathBuf]) -> Option<Earlier> {
        let sum = recipe.expected()?;
        let is_sound = |path: &PathBuf| {
            fs::metadata(path)
                .is_ok_and(|it| self.bookmarks.vouch_for(&recipe.name, sum, it.modified))
        };
        Some((withdrawn.iter().map(|folder| folder.join(&recipe.name)).find(is_sound)?, sum.crc))
    }

    /// Gives nothing only if no link has been made, so that nodes may write under that name.
    fn adopt(&self, recipe: &Recipe, kept: PathBuf, crc: u64) -> Result<Option<Joined>> {
        let (name, sum) = (recipe.name.clone(), Sum { bytes: recipe.bytes(), crc });
        if !fs::symlink_metadata(&kept).is_ok_and(|it| it.is_file() && it.bytes == sum.bytes) {
            let _ = fs::remove_file(&kept);
            return Ok(None);
        }
        Ok(self.link(&kept, &name)?.then_some(Joined { name, sum, kept: Some(kept) }))
    }

    /// The same for files that were only begun, each at some path. One that a writer may still have open is begun again.
    fn take_over(&self, begun: Vec<(Recipe, PathBuf)>) -> Result<Vec<Recipe>> {
        let registers = Vec::from_iter(begun.iter().map(|(_, path)| Register::of(path)));
        let bytes = begun.iter().map(|(recipe, _)| recipe.bytes()).sum();
        let begun = Vec::from_iter(begun.into_iter().zip(register::close_all(&registers, bytes)?));
        let taken = parallel::map(&begun, |((recipe, earlier), is_closed)| {
            let found = Stretches::find(earlier, &self.bookmarks);
            let restarts = found.as_ref().map_or(0, |it| it.restarts + u32::from(!is_closed));
            if let Some((found, own)) = found.filter(|_| *is_closed).zip(recipe.begun_path.as_ref())
            {
                Register::of(own).open()?;
                if let Some(rest) = found.take_over((earlier, own), &self.staging, &self.bookmarks)
                    && self.link(own, &recipe.name)?
                {
                    return Ok((Some(rest), restarts));
                }
                let _ = fs::remove_file(own);
            }
            let _ = fs::remove_file(earlier);
            anyhow::Ok((None, restarts))
        });
        let recipes = begun.into_iter().map(|((recipe, _), _)| recipe).zip(taken);
        recipes
            .map(|(recipe, it)| it.map(|(begun, restarts)| Recipe { begun, restarts, ..recipe }))
            .collect()
    }

    /// Gives a file's next try names that no other has had.
    fn next_try(&self, recipe: Recipe) -> Recipe {
        let last = recipe.begun_path.as_deref().unwrap_or(self.staging.path());
        let last = last.file_name().unwrap_or_default().as_encoded_bytes();
        let number = xxh3_64_with_seed(last, recipe.key as u64);
        let path = files::begun_path(self.staging.path(), recipe.key, number);
        Recipe { begun_path: Some(path), ..recipe }
    }

    /// Opens the register of a file that is about to be begun, and lets later epochs go on with it. A small one is
    /// not worth that.
    fn start(&self, recipe: &Recipe) -> Result<Option<Stretches>> {
        let Some(path) = recipe.begun_path.as_ref().filter(|_| recipe.begun.is_none()) else {
            return Ok(None);
        };
        Register::of(path).open()?;
        let is_suspect = recipe.is_thorough && recipe.expected().is_some();
        if !self.is_large(recipe) || is_suspect {
            return Ok(None);
        }
        let (open, restarts) = (recipe.open_stretches(self.nodes), recipe.restarts);
        let stretches = Stretches { written: Vec::new(), open, restarts };
        Ok(stretches
            .start(path, (&self.staging, &recipe.name), &self.bookmarks)
            .map(|()| stretches))
    }

    /// Takes its names from a file that a writer may still have open. While its register is there, a later epoch sees
    /// that too. Once that is gone, no more writers can sign in, so the name in the folder is free for a new file.
    fn give_up(&self, recipe: &Recipe) -> Result<()> {
        let Some(begun) = &recipe.begun_path else { return Ok(()) };
        tracing::info!(
            file = recipe.name,
            "a writer may yet wake in a file, so it is joined again"
        );
        let _ = fs::remove_file(begun);
        Register::of(begun).discard()?;
        // To delete an open file would leave another name in the folder, on NFS.
        let (path, swept) =
            (self.staging.path_of(&recipe.name), begun.with_extension(files::SWEPT));
        patiently(|| files::rename(&path, &swept))
            .with_context(|| format!("cannot remove {}", path.display()))?;
        let _ = fs::remove_file(swept);
        Ok(())
    }

    fn is_large(&self, recipe: &Recipe) -> bool {
        self.bookmarks.are_kept_for(Sum { bytes: recipe.bytes(), crc: 0 })
    }

    /// Gives a file a name in the staging folder, unless it is gone, or no longer the user's.
    fn link(&self, kept: &Path, name: &str) -> Result<bool> {
        let path = self.staging.path_of(name);
        // No other process makes this name. If it exists, an earlier try made it.
        let is_made = || patiently(|| fs::try_exists(&path)).with_context(|| fs::unreadable(&path));
        match patiently(|| fs::hard_link(kept, &path)) {
            Err(error) if error.kind() == ErrorKind::NotFound && !is_made()? => Ok(false),
            Err(error) if assembly::is_given_away(&error) && !is_made()? => Ok(false),
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(error).with_context(|| format!("cannot create {}", path.display()))
            }
            _ => Ok(true),
        }
    }

    fn reading<'a>(&'a self, Joined { name, sum, .. }: &'a Joined) -> Reading<'a> {
        let Self { staging, date, launch, .. } = self;
        Reading { folder: staging, file: name, name, sum: *sum, date: *date, launch: *launch }
    }
}

/// Takes the first few files, and gives them with their operations and their size.
fn take_round<T>(
    waiting: &mut VecDeque<T>,
    budget: u64,
    work: impl Fn(&T) -> (Vec<AssemblyOp>, u64),
) -> (Vec<T>, Vec<AssemblyOp>, u64) {
    let (mut files, mut ops, mut bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(file) = waiting.pop_front_if(|_| bytes < budget && ops.len() < MOST_OPS) {
        let (more, size) = work(&file);
        ops.extend(more);
        bytes += size;
        files.push(file);
    }
    (files, ops, bytes)
}
