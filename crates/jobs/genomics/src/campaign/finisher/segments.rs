//! Cuts a sample's windows into segments, and writes its file of evidence on the way.
//!
//! The cuts depend on the windows alone, and not on the chunks that they came in. So the gVCF and the file
//! of evidence have the same bytes on any cluster.

use std::{iter, mem, ops::Range};

use anyhow::Result;

use super::EvidenceFile;
use crate::{
    archive::Chunk,
    evidence::Evidence,
    grid::{WINDOW, window_start},
};

/// A segment has about this much evidence: a sixth of a megabase at 30x.
const SEGMENT_BYTES: usize = 48 << 10;

/// Some positions, and the evidence of those of their windows that have reads.
pub struct Segment {
    pub span: Range<u64>,
    pub windows: Chunk,
}

/// Gives segments that cover the genome. Only one thread can do this at a time, so it copies each byte once.
pub struct Segments<'a, F> {
    /// Extends a chunk by the sample's next, and says whether there was one.
    fetch: F,
    file: &'a mut EvidenceFile,
    mitochondrion: Range<u64>,
    /// The rest of the genome, and those of its windows that have been fetched.
    rest: Option<Segment>,
}

impl<'a, F: FnMut(&mut Chunk) -> Result<bool>> Segments<'a, F> {
    pub(super) fn new(
        fetch: F,
        file: &'a mut EvidenceFile,
        genome_size: u64,
        mitochondrion: Range<u64>,
    ) -> Self {
        let rest = Some(Segment { span: 0..genome_size, windows: Chunk::default() });
        Self { fetch, file, mitochondrion, rest }
    }

    /// Gives ever more at a time, up to `most`. Passing a turn on to a sleeping thread takes longer than one segment does.
    pub fn batches(mut self, most: usize) -> impl Iterator<Item = Result<Vec<Segment>>> {
        (1..).map_while(move |size: usize| {
            let segments = iter::from_fn(|| self.next_segment().transpose());
            let batch: Result<Vec<_>> = segments.take(size.min(most)).collect();
            (!batch.as_ref().is_ok_and(Vec::is_empty)).then_some(batch)
        })
    }

    fn next_segment(&mut self) -> Result<Option<Segment>> {
        let Some(Segment { mut span, mut windows }) = self.rest.take() else { return Ok(None) };
        // So many bytes belong to this segment, and so many of those are in the file.
        let (mut taken, mut written) = (0, 0);
        while self.rest.is_none() && (taken < windows.bytes().len() || (self.fetch)(&mut windows)?)
        {
            let mut later = &windows.bytes()[taken..];
            let (window, bytes) = Chunk::take_window(&mut later)?;
            taken = windows.bytes().len() - later.len();
            let end = window_start(window + 1);
            // No block of a gVCF starts within a deletion. One on the mitochondrion may span many windows.
            if taken >= SEGMENT_BYTES
                && !self.mitochondrion.contains(&end)
                && !deletes_from_next_window(bytes)?
            {
                let cut = end.min(span.end);
                let mut rest = Chunk::with_capacity(SEGMENT_BYTES + 2 * Chunk::FULL);
                rest.extend(later);
                self.rest =
                    Some(Segment { span: cut..mem::replace(&mut span.end, cut), windows: rest });
            } else if taken >= written + Chunk::FULL {
                self.file.push(&windows.bytes()[mem::replace(&mut written, taken)..taken])?;
            }
        }
        windows.truncate(taken);
        if written < taken {
            self.file.push(&windows.bytes()[written..])?;
        }
        Ok(Some(Segment { span, windows }))
    }
}

/// Whether a deletion may run past the end of the window that has this evidence.
fn deletes_from_next_window(bytes: &[u8]) -> Result<bool> {
    let mut evidence = Evidence::default();
    evidence.decode_sites(bytes)?;
    Ok(evidence.sites.iter().any(|site| {
        site.alleles.iter().any(|(allele, _)| site.offset as usize + allele.deleted() >= WINDOW)
    }))
}
