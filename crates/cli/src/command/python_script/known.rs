//! Finds the jobs of a script's earlier launches, before the script has come to them.
//!
//! logstep writes only to a job's output and its state folder, so there is no list of jobs to ask. Each
//! has notes in `STATE/commands`, and those are searched for near the paths that the script has or names.

use std::{
    collections::{HashSet, VecDeque},
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::process::geteuid;
use serde::Deserialize;

use super::job::real;

const FOLDERS_LISTED: usize = 200;
const ENTRIES_A_FOLDER: usize = 10_000;

/// See `python/logstep/_known_jobs.py`.
#[derive(Deserialize)]
pub struct Search {
    /// The name of this very command's notes, and that of any launch of this script.
    notes: [String; 2],
    working: PathBuf,
    /// Of the command and its code.
    words: Vec<PathBuf>,
    #[serde(skip)]
    tried: HashSet<PathBuf>,
    #[serde(skip)]
    listed: HashSet<PathBuf>,
}

/// A job that an earlier launch has entered. In the note, paths start from the state folder.
#[derive(Deserialize)]
pub struct Known {
    #[serde(skip)]
    pub state: PathBuf,
    pub output: PathBuf,
    pub working: PathBuf,
    pub run: u64,
    /// The same for the jobs of one launch.
    pub first: String,
    #[serde(skip)]
    is_of_other_command: bool,
}

impl Search {
    /// Those that it has not found before, and this very command's first.
    pub fn near(&mut self, path: &Path) -> Vec<Known> {
        let words = Vec::from_iter(self.words.drain(..).map(|it| self.working.join(it)));
        let mut places = Vec::new();
        for word in &words {
            places
                .extend([word.components().as_path().with_added_extension("state"), word.clone()]);
        }
        let above = path.ancestors().skip(1).take_while(|it| !self.listed.contains(*it));
        let named = words.iter().flat_map(|it| it.ancestors().take(2));
        let starts = [self.working.as_path()].into_iter().chain(named).chain(above);
        let mut unlisted = VecDeque::from_iter(starts.map(|it| (it.to_owned(), true)));
        while self.listed.len() < FOLDERS_LISTED
            && let Some((folder, goes_deeper)) = unlisted.pop_front()
        {
            let is_new = !self.listed.contains(&folder);
            let Some(Ok(entries)) = is_new.then(|| fs::read_dir(&folder)) else { continue };
            // Others' folders may be mounts that hang.
            let goes_deeper = goes_deeper && folder.parent().is_some() && is_the_users(&folder);
            for entry in entries.take(ENTRIES_A_FOLDER).flatten() {
                let is_folder = entry.file_type().is_ok_and(|it| it.is_dir());
                if is_folder && entry.file_name().to_string_lossy().contains("state") {
                    places.push(entry.path());
                } else if is_folder && goes_deeper {
                    unlisted.push_back((entry.path(), false));
                }
            }
            places.push(folder.clone());
            self.listed.insert(folder);
        }
        let mut found = Vec::from_iter(places.iter().filter_map(|it| self.note_in(it)));
        found.retain(|it| self.tried.insert(it.state.clone()));
        found.sort_by_key(|it| it.is_of_other_command);
        found
    }

    /// As the script comes to a job, which is then no longer searched for.
    pub fn come_to(&mut self, state: &Path) -> Option<Known> {
        self.tried.insert(state.to_owned());
        self.note_in(state)
    }

    fn note_in(&self, state: &Path) -> Option<Known> {
        let [own, any] = self.notes.each_ref().map(|it| state.join("commands").join(it));
        let text = is_the_users(&any).then(|| fs::read(&any).ok())??;
        let (note, state) = (serde_json::from_slice::<Known>(&text).ok()?, real(state));
        let [output, working] = [&note.output, &note.working].map(|it| real(&state.join(it)));
        Some(Known { state, output, working, is_of_other_command: !is_the_users(&own), ..note })
    }
}

/// Whoever can write in the folder above may have put a link or a folder of their own there.
pub fn is_the_users(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.uid() == geteuid().as_raw())
}
