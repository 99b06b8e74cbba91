//! The rows that one process finds the files of: a pattern, or the plain rows of one sample.

use std::{
    collections::HashSet,
    iter,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Cell, Lane, Place, Row,
    pattern::{self, Folders, Glob},
    stamps,
};

/// Consecutive rows of one sample.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowSet {
    rows: Vec<Row>,
    /// The cells of other rows that might name one of its files too.
    rivals: Vec<Cell>,
    /// With no more files than this, it opens each. See [`stamps::FEW_FILES`].
    few_files: usize,
}

impl RowSet {
    /// Divides the sorted rows of a sheet whose relative paths start from `root`.
    pub(super) fn all(rows: &[Row], root: &Path) -> Vec<Self> {
        let cells = rows.iter().flat_map(|row| row.files.iter().map(move |cell| (row, cell)));
        let mut cells: Vec<_> =
            cells.map(|(row, it)| (Glob::new(root, &it.text), row, it)).collect();
        cells.sort_by(|a, b| a.0.cmp(&b.0));
        let rivals_of = |row: &Row| {
            let globs = row.files.iter().map(|cell| Glob::new(root, &cell.text));
            let mut rivals = Vec::new();
            for glob in globs.filter(Glob::has_wildcard) {
                // Of two that overlap, one starts with the other's stem, so one of them looks.
                let near =
                    &cells[cells.partition_point(|(other, ..)| other.text() < glob.stem())..];
                let near =
                    near.iter().take_while(|(other, ..)| other.text().starts_with(glob.stem()));
                let is_rival = |(other, its_row, _): &&(_, &Row, _)| {
                    !std::ptr::eq(*its_row, row) && glob.may_overlap(other)
                };
                rivals.extend(near.filter(is_rival).map(|&(.., cell)| cell.clone()));
            }
            rivals
        };
        // The leader keeps a record for each source, so a row for each lane must not make one each.
        let go_together = |a: &Row, b: &Row| a.sample == b.sample && a.is_plain() && b.is_plain();
        let sets: Vec<_> = rows.chunk_by(go_together).collect();
        let few_files = stamps::FEW_FILES / sets.len().max(1);
        let set =
            |rows: &[Row]| Self { rows: rows.to_vec(), rivals: rivals_of(&rows[0]), few_files };
        sets.into_iter().map(set).collect()
    }

    /// Its place in [`Sheet::samples`](super::Sheet::samples).
    pub fn sample(&self) -> u32 {
        self.rows.first().map_or(0, |row| row.sample)
    }

    /// The pattern, or the first file.
    pub fn name(&self) -> &Path {
        self.rows.first().map_or(Path::new(""), Row::first_path)
    }

    /// Finds and stamps its files, in order.
    pub fn lanes(&self, folders: &Folders) -> Result<Vec<Lane>> {
        let mut found = Vec::new();
        for row in &self.rows {
            found.extend(iter::repeat(row).zip(expand(row, folders)?));
        }
        let files = found.iter().flat_map(|(row, paths)| paths.iter().zip(&row.files));
        let files: Vec<_> = files.map(|(path, cell)| (path.as_path(), &cell.place)).collect();
        self.refuse_twins(&files, folders.root())?;
        let mut stamps = stamps::of_all(&files, folders.root(), self.few_files)?.into_iter();
        let lane = |(row, paths): (&Row, Vec<_>)| {
            let files = paths.into_iter().zip(&mut stamps).collect();
            Lane { sample: row.sample, name: row.lane.clone(), format: row.format, files }
        };
        Ok(found.into_iter().map(lane).collect())
    }

    /// Plain paths have been held against each other already, when the sheet was read.
    fn refuse_twins(&self, files: &[(&Path, &Place)], root: &Path) -> Result<()> {
        let mut seen = HashSet::new();
        for &(path, place) in files {
            ensure!(seen.insert(path), "{place}: {} is listed twice", path.display());
        }
        for rival in &self.rivals {
            let names = Glob::new(root, &rival.text).matcher(root);
            if let Some((path, place)) = files.iter().find(|(path, _)| names(path)) {
                bail!("{place}: {} is listed twice, here and on {}", path.display(), rival.place);
            }
        }
        Ok(())
    }
}

/// The paths of each lane that a row stands for.
fn expand(row: &Row, folders: &Folders) -> Result<Vec<Vec<PathBuf>>> {
    let expand = |cell: &Cell| folders.expand(&cell.text).with_context(|| cell.place.to_string());
    let firsts = expand(row.files.first().context("a row has no file")?)?;
    let Some(cell) = row.files.get(1) else {
        return Ok(firsts.into_iter().map(|path| vec![path]).collect());
    };
    let seconds = expand(cell)?;
    if let Some(orphan) = pattern::first_without_mate(&firsts, &seconds) {
        let (place, ones, twos) = (&cell.place, firsts.len(), seconds.len());
        bail!("{place}: {twos} files for the {ones} of fastq_1: {} has no mate", orphan.display());
    }
    Ok(firsts.into_iter().zip(seconds).map(|(first, second)| vec![first, second]).collect())
}
