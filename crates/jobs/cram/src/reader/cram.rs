//! Decodes a CRAM with a reference that is in memory, but not as the letters that htslib needs.
//!
//! Before each container, only the letters under its reads are filled in. A container of one contig
//! says which those are. For any other, a second handle first decodes where its reads lie.

use std::{fs::File, ops::Range};

use anyhow::{Result, anyhow, ensure};

use super::{Reference, header};
use crate::{
    StoredRead,
    htslib::{Container, Handle},
};

const SEVERAL_CONTIGS: i64 = -2;

pub struct Cram<'a> {
    decoder: Handle,
    /// Looks at each container before the decoder does.
    scout: Handle,
    size: u64,
    reference: &'a dyn Reference,
    /// Each contig's number in the reference, or why it has none.
    contigs: Vec<Result<usize, String>>,
}

impl<'a> Cram<'a> {
    pub fn new(
        mut decoder: Handle,
        again: File,
        header: &str,
        reference: &'a dyn Reference,
    ) -> Result<Self> {
        let (size, mut scout) = (again.metadata()?.len(), Handle::open(again)?);
        let contigs = header::contigs(header)?;
        let lengths: Vec<_> = contigs.iter().map(|contig| contig.length).collect();
        // The scout is lent blanks too, so that htslib never goes looking for a reference.
        decoder.lend(&lengths).and_then(|()| decoder.skip_derived_tags())?;
        scout.lend(&lengths).and_then(|()| scout.decode_only_places())?;
        let contigs = contigs.iter().map(|contig| find(contig, reference)).collect();
        Ok(Self { decoder, scout, size, reference, contigs })
    }

    /// Gives the offset of the first container from `offset` on that does not start before `end`.
    pub fn skim(&mut self, mut offset: u64, end: u64) -> Result<u64> {
        while offset < end.min(self.size) {
            offset = self.container(offset)?.next_offset as u64;
        }
        Ok(offset)
    }

    pub fn read(
        &mut self,
        mut offset: u64,
        end: u64,
        take: &mut dyn FnMut(StoredRead) -> Result<()>,
    ) -> Result<()> {
        while offset < end.min(self.size) {
            let container = self.container(offset)?;
            let missing = self.fill_letters(offset, container)?;
            let blame = |error| missing.as_ref().map_or(error, |why| anyhow!("{why}"));
            self.decoder.seek(offset)?;
            for _ in 0..container.records {
                ensure!(self.decoder.advance().map_err(blame)?, "a container ends too soon");
                // htslib checks the letters only for a container of one contig.
                if missing.is_some() && self.decoder.used_lent_bases() {
                    return Err(blame(anyhow!("its reference is missing")));
                }
                take(self.decoder.read())?;
            }
            offset = container.next_offset as u64;
        }
        Ok(())
    }

    fn container(&mut self, offset: u64) -> Result<Container> {
        let container = self.scout.container(offset)?;
        ensure!(container.next_offset as u64 <= self.size, "it is truncated");
        Ok(container)
    }

    /// Fills in the letters for a container. If some are not to be had, says why. It may not need
    /// them: a CRAM can hold its own reference, or do without.
    fn fill_letters(&mut self, offset: u64, container: Container) -> Result<Option<String>> {
        self.decoder.blank_letters()?;
        let mut missing = None;
        if let Ok(contig) = usize::try_from(container.contig) {
            let start = (container.start - 1).max(0) as u64;
            missing = self.fill(contig, start..start + container.span.max(0) as u64);
        } else if container.contig == SEVERAL_CONTIGS {
            self.scout.seek(offset)?;
            for _ in 0..container.records {
                ensure!(self.scout.advance()?, "a container ends too soon");
                let lacking = self.scout.place().and_then(|(contig, span)| self.fill(contig, span));
                missing = missing.or(lacking);
            }
        }
        Ok(missing)
    }

    fn fill(&mut self, contig: usize, span: Range<u64>) -> Option<String> {
        let (Some(number), Some(letters)) =
            (self.contigs.get(contig), self.decoder.letters(contig))
        else {
            return Some("a read is on a contig that the header does not list".to_owned());
        };
        let Ok(number) = number else { return number.clone().err() };
        let [start, end] = [span.start, span.end].map(|at| letters.len().min(at as usize));
        self.reference.fetch(*number, start as u64, &mut letters[start..end.max(start)]);
        None
    }
}

fn find(contig: &header::Contig, reference: &dyn Reference) -> Result<usize, String> {
    let is_same = |length, md5: [u8; 16]| {
        let has_md5 = |stated| u128::from_str_radix(stated, 16) == Ok(u128::from_be_bytes(md5));
        length == contig.length && length > 0 && contig.md5.is_none_or(has_md5)
    };
    let how = match reference.find(contig.name) {
        Some((number, length, md5)) if is_same(length, md5) => return Ok(number),
        Some(_) => "differs from",
        None => "is not in",
    };
    Err(format!(
        "it was made with another reference: its contig {} {how} the one given. Convert it to BAM \
         with its own reference first",
        contig.name
    ))
}
