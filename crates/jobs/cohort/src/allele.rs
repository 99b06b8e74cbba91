//! One change to the reference, and its one canonical spelling.

/// A variant as a VCF spells it: an indel carries the base before it.
#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Allele {
    /// Where `reference` starts, from 0.
    pub position: usize,
    pub reference: Vec<u8>,
    pub alternate: Vec<u8>,
}

impl Allele {
    /// The first position after the bases that this replaces.
    pub fn end(&self) -> usize {
        self.position + self.reference.len()
    }

    /// The shortest and leftmost spelling of the same change to `sequence`.
    pub fn left_aligned(mut self, sequence: &[u8]) -> Self {
        while self.reference.last() == self.alternate.last() {
            if self.shorter_len() <= 1 {
                let before = self.position.checked_sub(1).and_then(|at| sequence.get(at));
                let Some(&base) = before else { break };
                self.position -= 1;
                self.reference.insert(0, base);
                self.alternate.insert(0, base);
            }
            self.reference.pop();
            self.alternate.pop();
        }
        while self.shorter_len() > 1 && self.reference[0] == self.alternate[0] {
            self.position += 1;
            self.reference.remove(0);
            self.alternate.remove(0);
        }
        self
    }

    fn shorter_len(&self) -> usize {
        self.reference.len().min(self.alternate.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allele(position: usize, reference: &str, alternate: &str) -> Allele {
        Allele { position, reference: reference.into(), alternate: alternate.into() }
    }

    #[test]
    fn an_indel_moves_to_the_start_of_its_repeat() {
        let sequence = b"GGTCACACAGT";
        assert_eq!(allele(6, "ACA", "A").left_aligned(sequence), allele(2, "TCA", "T"));
        assert_eq!(allele(7, "C", "CAC").left_aligned(sequence), allele(2, "T", "TCA"));
    }

    #[test]
    fn padding_on_either_side_is_dropped() {
        assert_eq!(allele(1, "GTC", "GAC").left_aligned(b"GGTCA"), allele(2, "T", "A"));
    }
}
