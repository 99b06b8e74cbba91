//! Finding what all of a sheet's patterns match, for hosts to compare.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Found, parallel};

use super::{
    Cell, Row, Sheet,
    pattern::{DeadLinks, Folders, Matches, is_file, is_pattern, of_live_links, of_named_files},
};

/// Patterns that are searched at once. Each may take some megabytes.
const THREADS: usize = 8;

impl Sheet {
    /// See [`Job::find_inputs`](logstep_api::Job::find_inputs).
    pub fn find_matches(
        &self,
        may_reuse: bool,
        add: &(dyn Fn(Found) -> Result<()> + Sync),
    ) -> Result<()> {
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
            add(Found { pattern: text.clone(), base: self.folder.clone(), files, folders })
        };
        parallel::map_on(THREADS, &patterns, search).into_iter().collect()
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
