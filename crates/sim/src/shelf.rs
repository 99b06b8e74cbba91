//! The job's own files on the file server: runs, spills and parts, each a list of pairs.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use logstep_store::run::{Extent, KeyRange, StoredRun};

use crate::job::{PAIR_BYTES, Pair};

/// The files. Bytes are durable once their file is synced, and names once their folder is.
#[derive(Debug, Default)]
pub(crate) struct Shelf {
    /// Whether a file's sync only pretends.
    pub skips_syncs: bool,
    /// Every file that a fault has damaged. No other may ever be found damaged.
    pub damaged: BTreeSet<String>,
    files: BTreeMap<String, File>,
}

#[derive(Clone, Debug, Default)]
struct File {
    runs: Vec<Run>,
    name_is_durable: bool,
    damage: Option<Damage>,
}

#[derive(Clone, Debug)]
struct Run {
    pairs: Rc<[Pair]>,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Written,
    Synced,
    Lost,
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// Found by whoever opens the file.
    Index,
    /// Found only by whoever reads this key.
    Block(u64),
}

/// Why a call failed.
#[derive(Clone, Debug)]
pub(crate) enum Trouble {
    /// This file is missing, or not what was written.
    Damaged(String),
    /// The server lost bytes before they were synced, and says so.
    SyncFailed,
}

impl Shelf {
    pub fn append(&mut self, name: &str, pairs: Rc<[Pair]>) -> StoredRun {
        let runs = &mut self.files.entry(name.to_owned()).or_default().runs;
        let (offset, bytes) = (runs.len() as u64, pairs.len() as u64 * PAIR_BYTES);
        runs.push(Run { pairs, state: State::Written });
        StoredRun { file: name.to_owned(), index: Extent { offset, bytes, checksum: 0 }, bytes }
    }

    /// A file that was swept away meanwhile is still open, so its sync succeeds.
    pub fn sync(&mut self, run: &StoredRun) -> Result<(), Trouble> {
        let file = self.files.get_mut(&run.file).filter(|_| !self.skips_syncs);
        match file.and_then(|file| file.runs.get_mut(run.index.offset as usize)) {
            Some(Run { state: State::Lost, .. }) => return Err(Trouble::SyncFailed),
            Some(run) => run.state = State::Synced,
            None => {}
        }
        Ok(())
    }

    pub fn sync_names(&mut self) {
        self.files.values_mut().for_each(|file| file.name_is_durable = true);
    }

    /// All pairs of a run, of which those within `checked` are known to be sound.
    pub fn read(
        &self,
        name: &str,
        extent: Extent,
        checked: &KeyRange,
    ) -> Result<Rc<[Pair]>, Trouble> {
        let is_sound = |file: &&File| match file.damage {
            None => true,
            Some(Damage::Index) => false,
            Some(Damage::Block(key)) => !checked.contains(&key.to_be_bytes()),
        };
        let run = self.files.get(name).filter(is_sound).and_then(|file| file.run(extent));
        let run = run.filter(|run| run.state != State::Lost);
        run.map(|run| run.pairs.clone()).ok_or_else(|| Trouble::Damaged(name.to_owned()))
    }

    pub fn link(&mut self, from: &str, to: String) -> Result<(), Trouble> {
        let file = self.files.get(from).ok_or_else(|| Trouble::Damaged(from.to_owned()))?;
        self.files.insert(to, File { name_is_durable: false, ..file.clone() });
        Ok(())
    }

    pub fn names(&self) -> Vec<String> {
        self.files.keys().cloned().collect()
    }

    pub fn remove(&mut self, name: &str) {
        self.files.remove(name);
    }

    /// What was written there, if any power cut would leave it. Damage does not count.
    pub fn durable(&self, name: &str, extent: Extent) -> Option<&[Pair]> {
        let run = self.files.get(name).filter(|file| file.name_is_durable)?.run(extent)?;
        (run.state == State::Synced).then_some(&run.pairs)
    }

    /// Often strikes a spill, which may be in a node's hands, a save and a wave all at once.
    pub fn damage(&mut self, rng: &mut fastrand::Rng) {
        let any_kind = rng.bool() || !self.files.keys().any(|name| name.ends_with(".spill"));
        let files = self.files.iter_mut().filter(|(name, _)| any_kind || name.ends_with(".spill"));
        let Some((name, file)) = rng.choice(files.collect::<Vec<_>>()) else { return };
        let pairs: Vec<_> = file.runs.iter().flat_map(|run| run.pairs.iter()).collect();
        let block = rng.choice(&pairs).filter(|_| rng.bool());
        file.damage = Some(block.map_or(Damage::Index, |pair| Damage::Block(pair.key)));
        self.damaged.insert(name.clone());
    }

    pub fn lose_unsynced_bytes(&mut self) {
        let runs = self.files.values_mut().flat_map(|file| &mut file.runs);
        runs.filter(|run| run.state == State::Written).for_each(|run| run.state = State::Lost);
    }

    /// Only where the clients die too, since no file server forgets a name behind their backs.
    pub fn lose_unsynced_names(&mut self) {
        self.files.retain(|_, file| file.name_is_durable);
    }
}

impl File {
    fn run(&self, extent: Extent) -> Option<&Run> {
        self.runs.get(extent.offset as usize)
    }
}
