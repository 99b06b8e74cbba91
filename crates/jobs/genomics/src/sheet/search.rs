//! Finding what all of a sheet's patterns match, for hosts to compare.

use anyhow::{Context, Result};
use logstep_api::{Found, parallel};

use super::{
    Cell, Row, Sheet,
    pattern::{DeadLinks, Folders, Matches, is_pattern},
};

/// Patterns that are searched at once. Each may take some megabytes.
const THREADS: usize = 8;

impl Sheet {
    /// See [`Job::find_inputs`](logstep_api::Job::find_inputs).
    pub fn find_matches(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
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
            add(Found { pattern: text.clone(), base: self.folder.clone(), files, folders })
        };
        parallel::map_on(THREADS, &patterns, search).into_iter().collect()
    }
}
