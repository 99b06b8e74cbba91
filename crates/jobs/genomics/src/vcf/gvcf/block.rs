//! A gVCF's reference blocks.

use std::{io, ops::Range};

use logstep_align::{Contig, Genome};

use super::{Bands, Writer, confidence::Confidence};
use crate::{genotype::Call, grid::WINDOW, study::Ploidy};

/// Neighbouring positions whose qualities lie in one band.
pub struct Block {
    pub span: Range<u64>,
    pub ploidy: Ploidy,
    /// The least of each figure.
    pub least: Confidence,
    pub bases: u64,
    /// Those that thinning has taken besides.
    pub dropped_bases: u64,
}

/// Writes the lines of blocks, in the genome's order.
pub struct Lines<'a> {
    genome: &'a Genome,
    /// The contig of the last block, and its `letters` from position `first` on.
    contig: Contig<'a>,
    first: u64,
    letters: Vec<u8>,
    /// It starts with the contig's name, and has room for the rest.
    line: Vec<u8>,
}

/// Some text, in a buffer with room to spare.
struct Text<'a> {
    bytes: &'a mut [u8],
    end: usize,
}

/// The most positions of a block. GLnexus skips any record of 100,000.
pub const LONGEST: u64 = 99_000;

/// The quality plus 1, or 0 without reads. As bytes, a vector takes four times as many to their bands.
#[inline(always)]
pub fn grade(confidence: Confidence, ploidy: Ploidy) -> u8 {
    if confidence.depth == 0 { 0 } else { quality(confidence, ploidy) as u8 + 1 }
}

#[inline(always)]
fn quality(Confidence { against: [one, two], .. }: Confidence, ploidy: Ploidy) -> u32 {
    let least = if ploidy == Ploidy::Haploid { two } else { one.min(two) };
    least.min(Call::BEST_QUALITY.into())
}

impl Block {
    /// Takes in the `next`, if that is of its band and there is room.
    pub fn extend(&mut self, next: &Self, bands: Bands) -> bool {
        let band = |least| bands.of_grade(grade(least, self.ploidy));
        let fits =
            band(next.least) == band(self.least) && next.span.end - self.span.start <= LONGEST;
        if fits {
            self.span.end = next.span.end;
            self.least = self.least.min(next.least);
            self.bases += next.bases;
            self.dropped_bases += next.dropped_bases;
        }
        fits
    }
}

impl<'a> Lines<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        Self { genome, contig: genome.contig(0), first: 0, letters: Vec::new(), line: Vec::new() }
    }

    #[inline(always)]
    pub fn write(&mut self, block: &Block, out: &mut Writer<Vec<u8>>) -> io::Result<()> {
        let Block { span: Range { start, end }, ploidy, least, bases, dropped_bases } = *block;
        if start >= self.first + self.letters.len() as u64 {
            self.move_to(start);
        }
        let letter = self.letters[(start - self.first) as usize];
        let span = start - self.contig.span.start..end - self.contig.span.start;
        let mean = |bases| (bases + (end - start) / 2) / (end - start);
        let depth = mean(bases);
        let [one, two] = least.against.map(u64::from);

        let mut line = Text { bytes: &mut self.line, end: self.contig.name.len() };
        let place = line.text(b"\t").number(span.start + 1).end;
        let alleles = line
            .text(b"\t.\t")
            .text(&[letter])
            .text(b"\t<NON_REF>\t.\t.\tEND=")
            .number(span.end)
            .end;
        if dropped_bases > 0 {
            line.text(b";FULL_DP=").number(mean(bases + dropped_bases));
        }
        line.text(b"\tGT:DP:GQ:MIN_DP:PL\t0");
        if ploidy == Ploidy::Diploid {
            line.text(b"/0");
        }
        let genotype = line.text(b":").number(depth).end;
        line.text(b":")
            .number(quality(least, ploidy).into())
            .text(b":")
            .number(least.depth.into())
            .text(b":0,");
        if ploidy == Ploidy::Diploid {
            line.number(one).text(b",");
        }
        let whole = line.number(two).text(b"\n").end;

        // Where each piece ends, and what decides its text, if only at its start.
        let pieces = [
            (place, 0),
            (alleles, letter.into()),
            (genotype, (1 + depth) << 8),
            (whole, (1 + one) << 16 | two << 32 | u64::from(least.depth) << 48),
        ];
        let before = out.virtual_offset();
        out.out.write_pieces(&self.line, pieces)?;
        out.tiles.add(self.contig.number, span, before..out.virtual_offset());
        Ok(())
    }

    fn move_to(&mut self, position: u64) {
        (self.contig, self.first) = (self.genome.contig_at(position), position);
        let end = self.contig.span.end.min(position + WINDOW as u64);
        self.genome.fetch(position..end, &mut self.letters);
        self.contig.name.clone_into(&mut self.line);
        self.line.extend([0; 256]);
    }
}

impl Text<'_> {
    #[inline(always)]
    fn text<const N: usize>(&mut self, text: &[u8; N]) -> &mut Self {
        self.bytes[self.end..self.end + N].copy_from_slice(text);
        self.end += N;
        self
    }

    /// It has at most 16 digits. Up to eight, no branch depends on how many.
    #[inline(always)]
    fn number(&mut self, number: u64) -> &mut Self {
        const EIGHT_DIGITS: u64 = 100_000_000;
        match number {
            ..EIGHT_DIGITS => self.digits(number, 1),
            _ => self.digits(number / EIGHT_DIGITS, 1).digits(number % EIGHT_DIGITS, 8),
        }
    }

    /// Writes at least so many, and at most eight.
    #[inline(always)]
    fn digits(&mut self, number: u64, least: u32) -> &mut Self {
        // Each step divides all fields of a word at once, and halves their width.
        let fours = (number / 10_000) | (number % 10_000) << 32;
        let hundreds = (fours * 10_486) >> 20 & 0x7f_0000_007f;
        let twos = hundreds | (fours - 100 * hundreds) << 16;
        let tens = (twos * 103) >> 10 & 0x000f_000f_000f_000f;
        let digits = tens | (twos - 10 * tens) << 8;
        let zeros = (digits.trailing_zeros() / 8).min(8 - least);
        self.text(&((digits | u64::from_le_bytes([b'0'; 8])) >> (8 * zeros)).to_le_bytes());
        self.end -= zeros as usize;
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_have_their_digits() {
        let mut rng = fastrand::Rng::with_seed(1);
        for number in
            (0..20_000).chain((0..20_000).map(|it| rng.u64(..1 << (it % 52)))).chain([100_000_000])
        {
            let mut text = Text { bytes: &mut [0; 24], end: 0 };
            text.number(number);
            assert_eq!(&text.bytes[..text.end], number.to_string().as_bytes());
        }
    }
}
