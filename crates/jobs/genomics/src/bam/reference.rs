//! The genomes that a CRAM file may have been made with: the host's copy, and `--input-reference`.

use std::{
    cell::RefCell,
    collections::HashMap,
    path::Path,
    sync::{Mutex, OnceLock, PoisonError},
};

use anyhow::{Context, Result};
use logstep_align::Genome;

use crate::index::{self, Dictionary};

const PIECE_BASES: usize = 64 << 10;

/// All the letters of a FASTA file.
type Letters<'a> = (&'a Genome, &'a Dictionary);

/// The contigs of some genomes. Their numbers take turns.
pub struct Reference<'a> {
    genomes: Vec<(Letters<'a>, HashMap<&'a [u8], usize>)>,
    bases: RefCell<Vec<u8>>,
}

/// A node's copy of `--input-reference`. That needs no index, so it is packed when it is first wanted.
#[derive(Default)]
pub struct InputReference {
    packed: OnceLock<(Genome, Dictionary)>,
    packing: Mutex<()>,
}

impl<'a> Reference<'a> {
    /// Those of the job's `own`, after any that is `given` as `--input-reference`.
    pub fn new(given: Option<Letters<'a>>, own: Letters<'a>) -> Self {
        let numbers = |genome: &'a Genome| genome.contigs().map(|it| it.name).zip(0..).collect();
        let genomes = given.into_iter().chain([own]).map(|it| (it, numbers(it.0))).collect();
        Self { genomes, bases: RefCell::default() }
    }

    /// The job's.
    pub(super) fn own(&self) -> Letters<'a> {
        self.genomes[self.genomes.len() - 1].0
    }
}

impl logstep_cram::Reference for Reference<'_> {
    fn find(&self, name: &str, fits: &dyn Fn(u64, [u8; 16]) -> bool) -> Option<usize> {
        self.genomes.iter().enumerate().find_map(|(place, ((genome, dictionary), numbers))| {
            let number = *numbers.get(name.as_bytes())?;
            let (span, md5) = (genome.contig(number).span, *dictionary.checksums.get(number)?);
            fits(span.end - span.start, md5).then_some(number * self.genomes.len() + place)
        })
    }

    fn is_vouched_for(&self, contig: usize) -> bool {
        contig % self.genomes.len() < self.genomes.len() - 1
    }

    fn fetch(&self, contig: usize, start: u64, letters: &mut [u8]) {
        let ((genome, dictionary), _) = self.genomes[contig % self.genomes.len()];
        let contig = genome.contig(contig / self.genomes.len());
        let (mut at, mut bases) = (contig.span.start + start, self.bases.borrow_mut());
        for piece in letters.chunks_mut(PIECE_BASES) {
            let span = at..at + piece.len() as u64;
            genome.fetch(span.clone(), &mut bases);
            dictionary.restore(&span, &mut bases);
            piece.copy_from_slice(&bases);
            at = span.end;
        }
    }
}

impl InputReference {
    /// Gives nothing unless the option has named a `path`.
    pub fn get(&self, path: Option<&Path>) -> Result<Option<Letters<'_>>> {
        let _turn = self.packing.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(path) = path.filter(|_| self.packed.get().is_none()) {
            let packed = index::pack_letters(path).context("--input-reference")?;
            self.packed.get_or_init(|| packed);
        }
        Ok(self.packed.get().map(|(genome, dictionary)| (genome, dictionary)))
    }
}
