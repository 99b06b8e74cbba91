//! Finding what all of a sheet's patterns match, for hosts to compare.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Found, parallel};

use super::{
    Cell, Row, Sheet,
    pattern::{DeadLinks, Folders, Matches, is_file, is_pattern, of_live_links, of_named_files},
};

/// Patterns that are searched at once. Each may take some megabytes.
const THREADS: usize = 8;

/// What a process holds for each file of a sample as it lists that, and as it also compares it with evidence.
const BYTES_A_FILE: u64 = 360;
const BYTES_A_COMPARED_FILE: u64 = 1800;

/// A node lists at most so many samples at once.
const LISTED_AT_ONCE: usize = 4;

/// What its code leaves of a node's allowance. Samples of a few files are taken to fit in that.
const SPARE_BYTES: u64 = 20 << 20;
const FEW_FILES: u64 = 1 << 15;

impl Sheet {
    /// See [`Job::find_inputs`](logstep_api::Job::find_inputs). Gives how many files each sample's patterns match.
    pub fn find_matches(
        &self,
        may_reuse: bool,
        add: &(dyn Fn(Found) -> Result<()> + Sync),
    ) -> Result<BTreeMap<u32, u64>> {
        let listings = Folders::new(self.folder.clone());
        let cells = self.rows.iter().flat_map(|row| row.files.iter().map(move |cell| (row, cell)));
        let patterns = Vec::from_iter(cells.filter(|(_, cell)| is_pattern(&cell.text)));
        let search = |(row, Cell { text, place }): &(&Row, &Cell)| {
            let Matches { files, mut folders } =
                listings.search(text, DeadLinks::Skip).with_context(|| place.to_string())?;
            // In either case no lane can go missing unnoticed: the row is refused, or its sample is reused.
            if row.lanes.is_some() || files.is_empty() {
                folders.clear();
            }
            // A link is matched even if it leads nowhere. Looking at two shows whether their files' mount is there.
            let mut ends = Vec::new();
            for end in files.iter().take(1).chain(files.iter().skip(1).last()).filter(|_| may_reuse)
            {
                let path = self.folder.join(end);
                if path.read_link().is_ok() && is_file(&path)? {
                    ends.push(end.clone());
                }
            }
            if !ends.is_empty() {
                let (pattern, base) = (of_live_links(text), self.folder.clone());
                add(Found { pattern, base, files: ends, folders: Vec::new() })?;
            }
            let count = (row.sample, files.len() as u64);
            add(Found { pattern: text.clone(), base: self.folder.clone(), files, folders })
                .map(|()| count)
        };
        let mut counts = BTreeMap::new();
        for found in parallel::map_on(THREADS, &patterns, search) {
            let (sample, files) = found?;
            *counts.entry(sample).or_default() += files;
        }
        Ok(counts)
    }

    /// Refuses samples of these `counts` of files, if a node with so much `memory` could not list them.
    pub fn check_lists_fit(
        &self,
        counts: BTreeMap<u32, u64>,
        may_reuse: bool,
        memory: u64,
    ) -> Result<()> {
        let mut large = Vec::from_iter(counts.into_iter().filter(|&(_, files)| files > FEW_FILES));
        large.sort_by_key(|&(_, files)| Reverse(files));
        let Some(&(sample, most)) = large.first() else { return Ok(()) };
        let files: u64 = large.iter().take(LISTED_AT_ONCE).map(|(_, files)| files).sum();
        let bytes = files * if may_reuse { BYTES_A_COMPARED_FILE } else { BYTES_A_FILE };
        let needed = bytes.saturating_sub(SPARE_BYTES);
        ensure!(
            needed <= memory,
            "sample {} has {most} files, and a node must hold their names: give at least --memory {}MiB, or join \
             small lanes with `cat`",
            self.samples[sample as usize],
            needed.div_ceil(1 << 20)
        );
        Ok(())
    }

    /// Finds which of the files that the sheet names one by one are there. Where evidence may stand for
    /// files that are gone, a missing mount hides these as silently as it does a pattern's.
    pub fn find_named(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        let mut by_folder = BTreeMap::<&Path, Vec<PathBuf>>::new();
        for cell in self.rows.iter().flat_map(|row| &row.files).filter(|it| !is_pattern(&it.text)) {
            let path = Path::new(&cell.text);
            if let Some((folder, name)) = path.parent().zip(path.file_name()) {
                by_folder.entry(folder).or_default().push(name.into());
            }
        }
        let search = |(folder, names): &(&Path, Vec<PathBuf>)| {
            let (base, mut files) = (self.folder.join(folder), Vec::new());
            for name in names {
                files.extend(is_file(&base.join(name))?.then(|| name.clone()));
            }
            add(Found { pattern: of_named_files(folder), base, files, folders: Vec::new() })
        };
        parallel::map_on(THREADS, &Vec::from_iter(by_folder), search).into_iter().collect()
    }
}
