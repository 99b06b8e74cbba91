//! The genomes that a CRAM file may have been made with: the host's copy, and `--input-reference`.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    path::Path,
    sync::{Mutex, OnceLock, PoisonError},
};

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::{FileStamp, Receipt};
use logstep_io::fs::unreadable;

use crate::index::{self, Dictionary};

/// Tasks' receipts have that file under this name, so that they are held against whichever the option names later.
pub const INPUT_REFERENCE: &str = "--input-reference";

const PIECE_BASES: usize = 64 << 10;

/// All the letters of a FASTA file.
type Letters<'a> = (&'a Genome, &'a Dictionary);

/// The contigs of some genomes. Their numbers take turns.
pub struct Reference<'a> {
    genomes: Vec<(Letters<'a>, HashMap<&'a [u8], usize>)>,
    bases: RefCell<Vec<u8>>,
    has_taken_word: Cell<bool>,
}

/// A node's copy of `--input-reference`. That needs no index, so it is packed when it is first wanted.
#[derive(Default)]
pub struct InputReference {
    packed: OnceLock<(Genome, Dictionary, Receipt)>,
    packing: Mutex<()>,
}

impl<'a> Reference<'a> {
    /// Those of the job's `own`, after any that is `given` as `--input-reference`.
    pub fn new(given: Option<Letters<'a>>, own: Letters<'a>) -> Self {
        let numbers = |genome: &'a Genome| genome.contigs().map(|it| it.name).zip(0..).collect();
        let genomes = given.into_iter().chain([own]).map(|it| (it, numbers(it.0))).collect();
        Self { genomes, bases: RefCell::default(), has_taken_word: Cell::default() }
    }

    /// Whether any read has depended on letters of `--input-reference` that no MD5 has checked.
    pub fn has_taken_word(&self) -> bool {
        self.has_taken_word.get()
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

    fn note_unchecked(&self, contig: usize) {
        self.has_taken_word.update(|has| has || self.is_vouched_for(contig));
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
            let packed = Self::pack(path).context(INPUT_REFERENCE)?;
            self.packed.get_or_init(|| packed);
        }
        Ok(self.packed.get().map(|(genome, dictionary, _)| (genome, dictionary)))
    }

    /// That of the file that has been packed, and its [version](version_of_input_reference).
    pub fn receipt(&self) -> Option<(Receipt, String)> {
        self.packed.get().map(|&(.., receipt)| (receipt, version_in(receipt)))
    }

    fn pack(path: &Path) -> Result<(Genome, Dictionary, Receipt)> {
        let receipt = Receipt::of_file(path)?;
        let (genome, dictionary) = index::pack_letters(path)?;
        receipt.stamp.check_same(FileStamp::of(path)?, path)?;
        Ok((genome, dictionary, receipt))
    }
}

/// The size and the checksum of the file at `path`, unless it is gone.
pub fn version_of_input_reference(path: &Path) -> Result<Option<String>> {
    let is_there = path.try_exists().with_context(|| unreadable(path))?;
    is_there.then(|| Receipt::of_file(path).map(version_in)).transpose().context(INPUT_REFERENCE)
}

fn version_in(Receipt { sum, .. }: Receipt) -> String {
    let sum = sum.unwrap_or_default();
    format!("{} bytes ({:016x})", sum.bytes, sum.crc)
}
