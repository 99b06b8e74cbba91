//! What an earlier plan has learnt of the input files. One that still has its stamp is not read again, and so
//! is not recalled from tape.
//!
//! Most of it is in that plan's [`Table`]. The rest follows the table, and then its size.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use logstep_api::{FileStamp, Trust};
use serde::{Deserialize, Serialize};

use crate::{
    DIGEST,
    survey::{Cut, InputFile, Survey},
    table::{File, Table},
};

/// What a table lacks of a plan's surveys.
#[derive(Serialize, Deserialize)]
pub struct Notes {
    /// That of the code that has planned.
    digest: String,
    cut: Cut,
    /// The last byte and the checksum of each file's text.
    files: Vec<(Option<u8>, Option<u64>)>,
}

pub struct Recollection<'a> {
    table: Table<'a>,
    notes: Notes,
    /// The files' places in both.
    places: HashMap<&'a Path, usize>,
}

impl Notes {
    pub fn new(cut: Cut) -> Self {
        Self { digest: DIGEST.to_owned(), cut, files: Vec::new() }
    }

    /// For the table's next file.
    pub fn push(&mut self, survey: &Survey) {
        self.files.push((survey.last_byte, survey.checksum));
    }

    pub fn after(&self, table: Vec<u8>) -> Result<Vec<u8>> {
        let notes = postcard::to_stdvec(self)?;
        let bytes = (notes.len() as u64).to_le_bytes().to_vec();
        Ok([table, notes, bytes].concat())
    }
}

impl<'a> Recollection<'a> {
    /// That of a plan's `data`, unless another build has made those, or the plan has looked into no file.
    pub fn of(data: &'a [u8]) -> Option<Self> {
        let (rest, &bytes) = data.split_last_chunk()?;
        let (table, notes) =
            rest.split_at(rest.len().checked_sub(u64::from_le_bytes(bytes) as usize)?);
        postcard::take_from_bytes::<&str>(notes).ok().filter(|(digest, _)| *digest == DIGEST)?;
        let notes = postcard::from_bytes(notes).ok().filter(|it: &Notes| it.cut != Cut::Whole)?;
        let table = Table::new(table).ok()?;
        let places = table.files(0).map(|file| (file.path, file.index)).collect();
        Some(Self { table, notes, places })
    }

    /// As [`InputFile::recognise`].
    pub fn recognise<'p>(&self, path: &'p Path, stamp: FileStamp) -> Option<InputFile<'p>> {
        let File { index, is_compressed, .. } = self.file(path, stamp)?;
        Some(InputFile { path, stamp, is_compressed, last_byte: self.notes.files.get(index)?.0 })
    }

    /// As [`InputFile::survey`].
    pub fn survey(&self, input: &InputFile, cut: Cut) -> Option<Survey> {
        let file = self.file(input.path, input.stamp)?;
        let (its_cut, starts) = match self.notes.cut {
            Cut::Lines { lines, .. } => (
                Cut::Lines { lines, opens_mid_line: file.opens_mid_line },
                self.table.starts(&file)?,
            ),
            cut => (cut, Vec::new()),
        };
        let &(last_byte, checksum) = self.notes.files.get(file.index).filter(|_| its_cut == cut)?;
        let (bytes, sum, bookmarks) =
            (file.text_bytes, file.surveyed, self.table.bookmarks(&file).ok()?);
        Some(Survey {
            bytes,
            last_byte,
            checksum,
            sum,
            starts,
            bookmarks,
            seams: self.table.seams(&file),
        })
    }

    /// The checksum that a file has gone by, if it has the same bytes in this `survey`, or as much text and the
    /// user's word.
    pub fn checksum(&self, path: &Path, survey: &Survey, trust: &Trust) -> Option<u64> {
        let file = self.table.files(*self.places.get(path)?).next()?;
        let stands = || file.surveyed == survey.sum || trust.assumes(path);
        self.notes.files.get(file.index)?.1.filter(|_| file.text_bytes == survey.bytes && stands())
    }

    fn file(&self, path: &Path, stamp: FileStamp) -> Option<File<'a>> {
        self.table
            .files(*self.places.get(path)?)
            .next()
            .filter(|file| file.stamp == stamp && stamp.shows_edits())
    }
}
