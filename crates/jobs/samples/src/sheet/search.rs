//! Finding what all of a sheet's patterns match, for hosts to compare.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::{Context, Result, ensure};
use logstep_api::{Found, parallel};

use super::{
    Cell, Row, Sheet,
    pattern::{DeadLinks, Folders, Matches, is_pattern},
};

/// Patterns that are searched at once. Each may take some megabytes.
const THREADS: usize = 8;

/// What a process holds for each file of a sample as it lists that, or compares it with evidence.
const BYTES_A_FILE: u64 = 360;

/// A node lists at most so many samples at once.
const LISTED_AT_ONCE: usize = 4;

/// What its code leaves of a node's allowance. Samples of a few files are taken to fit in that.
const SPARE_BYTES: u64 = 20 << 20;
const FEW_FILES: u64 = 1 << 15;

impl Sheet {
    /// See [`Job::find_inputs`](logstep_api::Job::find_inputs). Gives how many files each sample's patterns match.
    pub fn find_matches(
        &self,
        add: &(dyn Fn(Found) -> Result<()> + Sync),
    ) -> Result<BTreeMap<u32, u64>> {
        let listings = Folders::new(self.folder.clone());
        let cells = self.rows.iter().flat_map(|row| row.files.iter().map(move |cell| (row, cell)));
        let patterns = Vec::from_iter(cells.filter(|(_, cell)| is_pattern(&cell.text)));
        let search = |(row, Cell { text, place }): &(&Row, &Cell)| {
            let Matches { files, mut folders } =
                listings.search(text, DeadLinks::Skip).with_context(|| place.to_string())?;
            // In either case no lane can go missing unnoticed: the row is refused.
            if row.lanes.is_some() || files.is_empty() {
                folders.clear();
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

    /// The sample that has a `pattern` in a row which does not say how many lanes that must find.
    pub fn sample_that_trusts(&self, pattern: &str) -> Option<&str> {
        let has_it =
            |row: &&Row| row.lanes.is_none() && row.files.iter().any(|it| it.text == pattern);
        self.rows.iter().find(has_it).map(|row| &*self.samples[row.sample as usize])
    }

    /// Refuses samples of these `counts` of files, if a node with so much `memory` could not list them.
    pub fn check_lists_fit(&self, counts: BTreeMap<u32, u64>, memory: u64) -> Result<()> {
        let mut large = Vec::from_iter(counts.into_iter().filter(|&(_, files)| files > FEW_FILES));
        large.sort_by_key(|&(_, files)| Reverse(files));
        let Some(&(sample, most)) = large.first() else { return Ok(()) };
        let files: u64 = large.iter().take(LISTED_AT_ONCE).map(|(_, files)| files).sum();
        let bytes = files * BYTES_A_FILE;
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
}
