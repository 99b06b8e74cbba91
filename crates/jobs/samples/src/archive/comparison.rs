//! Whether some evidence was made from the files that a sample's rows name.

use anyhow::Result;
use logstep_api::Trust;

use super::{Candidate, Recogniser, catalogue::Likeness, format_1};
use crate::sheet::{Files, Folders, RowSet};

/// What a [`Candidate`] makes of a sample's files, which are all there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It was made from just these.
    Same {
        /// Whether each is in its old library. Otherwise other reads count as duplicates.
        has_same_libraries: bool,
        /// Whether each is in its old read group, which only a CRAM file shows.
        has_same_lanes: bool,
    },
    /// These rows once found files that it was made from, and no longer do.
    Lost {
        /// Whether it was made from any of the files that are there.
        has_some: bool,
    },
    /// They are other files, and none of the old ones is lost.
    Other,
}

impl Comparison {
    /// Whether it shows the files to be only a part of their sample. A loss of all old files shows nothing if the new ones
    /// `are_known` to other evidence: that is a mix-up which has been put right.
    pub fn shows_loss(self, are_known: impl FnOnce() -> bool) -> bool {
        matches!(self, Self::Lost { has_some } if has_some)
            || matches!(self, Self::Lost { .. }) && !are_known()
    }

    /// The place of the first of `all` of a sample's that does.
    pub fn first_loss(all: &[Self]) -> Option<usize> {
        let are_known = || all.iter().any(|it| matches!(it, Self::Same { .. }));
        all.iter().position(|it| it.shows_loss(are_known))
    }
}

impl Candidate {
    /// Compares it with the `files` of some `sets` of rows. See [`Recogniser::survey`] for `is_thorough`.
    pub fn compare(
        &self,
        (sets, files): (&[RowSet], &Files),
        folders: &Folders,
        trust: &Trust,
        is_thorough: bool,
    ) -> Result<Comparison> {
        let (reads, has_same_rows) = (self.archived.receipt.reads, self.has_same_rows());
        let rows_have_same_lanes = self.likeness == Likeness::Rows { has_same_lanes: true };
        let same = |has_same_lanes: bool| {
            // Files may have changed places under the same rows.
            let have_moved = self.has_libraries && rows_have_same_lanes && !has_same_lanes;
            Comparison::Same {
                has_same_libraries: self.has_same_libraries && !have_moved,
                has_same_lanes,
            }
        };
        let recogniser = Recogniser::new(&self.archived, folders.root(), trust, None)?;
        let then = recogniser.inventory();
        if then.files() == 0 {
            return Ok(match format_1::is_made_from(reads, files) {
                true => same(true),
                false if has_same_rows && format_1::has_more_than(reads, files) => {
                    Comparison::Lost { has_some: true }
                }
                false => Comparison::Other,
            });
        }
        let (now, digest) = recogniser.survey(files, is_thorough)?;
        let tells_files_apart = recogniser.tells_files_apart();
        if digest.files == reads.files && (tells_files_apart || has_same_rows) {
            return Ok(same(digest == reads && (tells_files_apart || rows_have_same_lanes)));
        }
        let has_lost = match has_same_rows {
            true => !now.includes(then) && !now.includes_names_of(then),
            // Other rows may have come or gone beside a pattern that has lost files.
            false => now.has_pattern_that_lost_files_of(then, &RowSet::aliases(sets, folders)?),
        };
        Ok(if has_lost {
            Comparison::Lost { has_some: now.meets(&then.roll()) }
        } else {
            Comparison::Other
        })
    }

    /// Whether it has all that would be made of the files with which it has been so `compared`.
    pub fn stands_for(&self, compared: Comparison) -> bool {
        let Comparison::Same { has_same_libraries, has_same_lanes } = compared else {
            return false;
        };
        has_same_libraries && !self.lacks_cram && (self.archived.cram.is_none() || has_same_lanes)
    }
}
