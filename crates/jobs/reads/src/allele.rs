//! What a read can show at a site.

/// One version of a site. An indel's site is the base before it, its anchor.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allele {
    Reference,
    /// One of [`BASES`].
    Base(u8),
    Deletion(u32),
    Insertion(Vec<u8>),
}

/// SNPs and indels are genotyped apart, even at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Snp,
    Indel,
}

/// The letters, by their two-bit codes.
pub const BASES: [u8; 4] = *b"ACTG";

/// The two-bit code of one of [`BASES`].
#[inline]
pub fn code(base: u8) -> u8 {
    base >> 1 & 3
}

/// Whether `letter` is one of [`BASES`].
#[inline]
pub fn is_base(letter: u8) -> bool {
    BASES[usize::from(code(letter))] == letter
}

impl Allele {
    /// How many bases of the reference it removes.
    pub fn deleted(&self) -> usize {
        if let Self::Deletion(length) = self { *length as usize } else { 0 }
    }

    /// The bases that it adds.
    pub fn inserted(&self) -> &[u8] {
        if let Self::Insertion(bases) = self { bases } else { &[] }
    }

    /// How many bases longer it is than the reference's.
    pub fn change(&self) -> i32 {
        self.inserted().len() as i32 - self.deleted() as i32
    }

    /// Moves an indel as far left as it can go, and returns its new anchor. There is none if the
    /// repeat that it lies in runs past the start of `reference`.
    pub fn left_align(&mut self, reference: &[u8], mut anchor: usize) -> Option<usize> {
        loop {
            let before = *reference.get(anchor)?;
            match self {
                Self::Deletion(length) if *reference.get(anchor + *length as usize)? == before => {}
                Self::Insertion(bases) if bases.last() == Some(&before) => bases.rotate_right(1),
                _ => return Some(anchor),
            }
            anchor = anchor.checked_sub(1)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REFERENCE: &[u8] = b"GTCACACAGG";

    #[test]
    fn an_indel_moves_to_the_start_of_its_repeat() {
        assert_eq!(Allele::Deletion(2).left_align(REFERENCE, 5), Some(1));
        let mut insertion = Allele::Insertion(b"AC".to_vec());
        assert_eq!(insertion.left_align(REFERENCE, 6), Some(1));
        assert_eq!(insertion.inserted(), b"CA");
    }

    #[test]
    fn a_repeat_with_no_start_gives_no_anchor() {
        assert_eq!(Allele::Deletion(1).left_align(b"AAAAC", 2), None);
    }
}
