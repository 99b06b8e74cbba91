//! Takes an allele apart into SNPs and at most one indel, each as far left as it can go.
//!
//! So one haplotype gives the same records however its caller has spelt it, and whatever other alleles it came with.

use std::ops::Range;

use logstep_align::Genome;
use smallvec::SmallVec;

use crate::allele::{self, Allele, Kind};

/// An indel is moved by at most so many bases, as in `bcftools norm`.
pub const FARTHEST_SHIFT: u64 = 1000;

/// A SNP or an indel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Atom {
    /// In the genome. An indel's is that of its anchor.
    pub position: u64,
    pub allele: Allele,
    /// The positions that it deletes, before it was moved.
    pub deleted: Range<u64>,
}

pub type Atoms = SmallVec<[Atom; 1]>;

impl Atom {
    pub fn place(&self) -> (u64, Kind) {
        (self.position, if self.allele.change() == 0 { Kind::Snp } else { Kind::Indel })
    }
}

/// Those that make `alternate` of the `reference` at `start` of a contig that begins at `floor`. Both are in upper case.
/// There is no answer if it is symbolic, or brings in a letter that is no base.
pub fn of(
    (reference, alternate): (&[u8], &[u8]),
    start: u64,
    (genome, floor): (&Genome, u64),
) -> Option<Atoms> {
    if alternate.is_empty() || !alternate.iter().all(u8::is_ascii_uppercase) {
        return None;
    }
    // The gap lies after so many bases. At a contig's start there is no base before the first to anchor it.
    let paired = reference.len().min(alternate.len());
    let before = place_of_gap(reference, alternate, usize::from(start == floor));
    let [deleted, inserted] = [reference, alternate].map(|it| it.len() - paired);

    let (mut atoms, mut floor) = (Atoms::new(), floor);
    for index in 0..paired {
        let [old, new] =
            if index < before { [index; 2] } else { [index + deleted, index + inserted] };
        if reference[old] != alternate[new] {
            let position = start + old as u64;
            atoms.push(Atom { position, allele: Allele::Base(alternate[new]), deleted: 0..0 });
            // To move the gap past a SNP would make another haplotype.
            floor = if index < before { position } else { floor };
        }
    }
    let bases = atoms
        .iter()
        .filter_map(|it| if let Allele::Base(it) = it.allele { Some(it) } else { None });
    let inserted = &alternate[before..before + inserted];
    if !bases.chain(inserted.iter().copied()).all(allele::is_base) {
        return None;
    }
    if reference.len() != alternate.len() {
        let allele = if deleted > 0 {
            Allele::Deletion(deleted as u32)
        } else {
            Allele::Insertion(inserted.into())
        };
        let first = start + before as u64;
        let mut indel =
            Atom { position: first - 1, allele, deleted: first..first + deleted as u64 };
        move_left(&mut indel, genome, floor);
        atoms.push(indel);
    }
    Some(atoms)
}

/// How many bases lie before the one gap that leaves the fewest mismatches: the most that do, and at least `least`.
fn place_of_gap(reference: &[u8], alternate: &[u8], least: usize) -> usize {
    let paired = reference.len().min(alternate.len());
    let [old, new] = [reference, alternate].map(|it| &it[it.len() - paired..]);
    let (mut best, mut excess) = ((isize::MAX, paired), 0);
    for before in 0..=paired {
        if before >= least && excess <= best.0 {
            best = (excess, before);
        }
        if before < paired {
            excess += isize::from(reference[before] != alternate[before])
                - isize::from(old[before] != new[before]);
        }
    }
    best.1
}

/// Its anchor stays at `floor` or after.
fn move_left(indel: &mut Atom, genome: &Genome, floor: u64) {
    let (first, mut bases) = (floor.max(indel.position.saturating_sub(FARTHEST_SHIFT)), Vec::new());
    genome.fetch(first..indel.deleted.end, &mut bases);
    // No base matches this, so the indel stops here.
    bases[0] = 0;
    let anchor = indel.allele.left_align(&bases, (indel.position - first) as usize);
    indel.position = first + anchor.unwrap_or(0) as u64;
}
