//! The letters that a CRAM's reads are stored as differences from.

use std::{cell::Cell, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use md5::{Digest, Md5};

use crate::reader::{CORRUPT, Reference, header};

/// The contigs of a file's header, and where they are in the reference.
pub struct Genome<'a> {
    reference: &'a dyn Reference,
    contigs: Vec<Contig>,
}

#[derive(Clone, Copy)]
struct Contig {
    length: u32,
    /// Its number in the reference, if that has the same name, length and MD5.
    number: Option<u32>,
    /// That of another, with other letters, which fits as well since the header has no MD5.
    rival: Option<u32>,
    /// Whether the header shows that it has the file's letters.
    has_md5: bool,
}

/// Where a slice gets its letters from.
#[derive(Clone, Copy)]
pub enum Letters<'a> {
    /// Its reads have all their bases.
    None,
    Lent,
    /// From the reference's contig of this number, which has the slice's MD5.
    Checked(u32),
    /// It holds them itself, from the offset `start` on.
    Embedded {
        start: u64,
        letters: &'a [u8],
    },
}

/// The reference lacks the contig that has this place in the header, or has other letters for it.
#[derive(Debug, thiserror::Error)]
#[error("it was made with another reference")]
pub struct MissingContig(pub usize);

impl<'a> Genome<'a> {
    /// The memory that it takes for this header.
    pub fn bytes_for(header: &[u8]) -> usize {
        header::contigs(header).count() * size_of::<Contig>()
    }

    pub fn new(header: &[u8], reference: &'a dyn Reference) -> Result<Self> {
        let mut genome = Self { reference, contigs: Vec::new() };
        for contig in header::contigs(header) {
            genome.contigs.push(genome.look_up(&contig?));
        }
        genome.contigs.shrink_to_fit();
        Ok(genome)
    }

    pub fn has_name_of(&self, contig: &header::Contig) -> bool {
        self.find(contig, &|_, _| true).is_some()
    }

    fn find(&self, contig: &header::Contig, fit: &dyn Fn(u64, [u8; 16]) -> bool) -> Option<u32> {
        self.reference.find(str::from_utf8(contig.name).ok()?, fit).map(|number| number as u32)
    }

    fn look_up(&self, contig: &header::Contig) -> Contig {
        let taken = Cell::new(None);
        let fits_anew = |length, md5| {
            let fits = length == u64::from(contig.length) && contig.may_have_md5(md5);
            fits && taken.replace(Some(md5)) != Some(md5)
        };
        let number = self.find(contig, &fits_anew);
        let rival = contig.md5.is_none().then(|| self.find(contig, &fits_anew)).flatten();
        Contig { length: contig.length, number, rival, has_md5: contig.md5.is_some() }
    }

    /// Fills `out` with letters that are probably a contig's, if any are known. No read may be made of those.
    pub fn peek(&self, contig: i32, start: u64, out: &mut [u8]) -> Option<()> {
        let Contig { number, has_md5, .. } = self.contig(contig).ok()?;
        let number = number?;
        if !has_md5 {
            self.reference.note_unchecked(number as usize);
        }
        self.fetch(Letters::Checked(number), contig, start, out).ok()
    }

    /// Fills `out` with a contig's letters from the offset `start` on. Past its end they are `N`.
    pub fn fetch(&self, from: Letters, contig: i32, start: u64, out: &mut [u8]) -> Result<()> {
        if matches!(from, Letters::None) || contig == -1 {
            out.fill(b'=');
            return Ok(());
        }
        let Contig { length, number, rival, has_md5 } = self.contig(contig)?;
        let inside = out.len().min(u64::from(length).saturating_sub(start) as usize);
        let (inside, beyond) = out.split_at_mut(inside);
        beyond.fill(b'N');
        if inside.is_empty() {
            return Ok(());
        }
        if let Letters::Embedded { start: first, letters } = from {
            let held = || letters.get(start.checked_sub(first)? as usize..)?.get(..inside.len());
            let held = held().context(CORRUPT)?;
            inside.copy_from_slice(held);
        } else if let Letters::Checked(number) = from {
            self.reference.fetch(number as usize, start, inside);
        } else {
            ensure!(
                rival.is_none(),
                "its header has no M5 to tell --reference from --input-reference. Add to its @SQ \
                 lines the M5 tags that `samtools dict` gives for its own, with `samtools reheader`"
            );
            let number = number.ok_or(MissingContig(contig as usize))?;
            ensure!(
                has_md5 || self.reference.is_vouched_for(number as usize),
                "it has no MD5 to show which reference it was made with, and another of the same \
                 lengths would give wrong bases. Name its own as --input-reference, even if that is \
                 --reference"
            );
            if !has_md5 {
                self.reference.note_unchecked(number as usize);
            }
            self.reference.fetch(number as usize, start, inside);
        }
        Ok(())
    }

    /// The letters under a slice that have the MD5 which it has for them.
    pub fn check<'b>(
        &self,
        from: Letters<'b>,
        contig: i32,
        span: Range<u64>,
        md5: [u8; 16],
    ) -> Result<Letters<'b>> {
        if let Letters::Embedded { letters, .. } = from {
            let letters = letters.get(..(span.end - span.start) as usize).context(CORRUPT)?;
            ensure!(Md5::digest(letters)[..] == md5, CORRUPT);
            return Ok(from);
        }
        let Contig { length, number, rival, .. } = self.contig(contig)?;
        let (end, mut piece) = (span.end.min(length.into()), [0; 16 << 10]);
        for from in
            [number.map_or(from, Letters::Checked)].into_iter().chain(rival.map(Letters::Checked))
        {
            let mut hasher = Md5::new();
            for start in (span.start..end).step_by(piece.len()) {
                let bytes = piece.len().min((end - start) as usize);
                self.fetch(from, contig, start, &mut piece[..bytes])?;
                hasher.update(&piece[..bytes]);
            }
            if hasher.finalize()[..] == md5 {
                return Ok(from);
            }
        }
        bail!(MissingContig(contig as usize))
    }

    fn contig(&self, index: i32) -> Result<Contig> {
        let contig = usize::try_from(index).ok().and_then(|index| self.contigs.get(index));
        contig.copied().context("a read is on a contig that the header does not list")
    }
}
