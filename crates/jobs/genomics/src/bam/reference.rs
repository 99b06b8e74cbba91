//! The host's copy of the genome, as the reference of a CRAM.

use std::collections::HashMap;

use logstep_align::Genome;

use crate::index::Dictionary;

const PIECE_BASES: usize = 64 << 10;

pub struct Reference<'a> {
    genome: &'a Genome,
    dictionary: &'a Dictionary,
    numbers: HashMap<&'a [u8], usize>,
}

impl<'a> Reference<'a> {
    pub fn new(genome: &'a Genome, dictionary: &'a Dictionary) -> Self {
        let numbers = genome.contigs().map(|contig| contig.name).zip(0..).collect();
        Self { genome, dictionary, numbers }
    }
}

impl logstep_cram::Reference for Reference<'_> {
    fn find(&self, name: &str) -> Option<(usize, u64, [u8; 16])> {
        let number = *self.numbers.get(name.as_bytes())?;
        let span = self.genome.contig(number).span;
        Some((number, span.end - span.start, *self.dictionary.checksums.get(number)?))
    }

    fn fetch(&self, contig: usize, start: u64, letters: &mut [u8]) {
        let (mut at, mut bases) = (self.genome.contig(contig).span.start + start, Vec::new());
        for piece in letters.chunks_mut(PIECE_BASES) {
            let span = at..at + piece.len() as u64;
            bases.clear();
            self.genome.fetch(span.clone(), &mut bases);
            self.dictionary.restore(&span, &mut bases);
            piece.copy_from_slice(&bases);
            at = span.end;
        }
    }
}
