//! The places that have been found for the two mates, and the pairs that they make.

use super::{
    candidate::{Candidate, Candidates},
    extension::Extender,
    mate::Mate,
    pairing::{Pair, list_pairs},
    penalty::{self, DECISIVE, INFINITE, SHORTEST_GAP, UNPAIRED},
    place::Diagonal,
    reference::Reference,
    rescue,
    seeds::Seeds,
};
use crate::InsertSize;

/// How much one round may do.
#[derive(Clone, Copy, Default)]
pub struct Budget {
    /// Of the candidates that come together, so many become places, or half as many beside the mate.
    candidates: usize,
    /// Beside how many places it may seek the mate.
    rescues: usize,
    /// At how many origins a probe of that mate may match. In a simple satellite, some match at hundreds.
    probe_matches: Option<u32>,
    /// How many places of a mate may be aligned with gaps at one time.
    pub extensions: usize,
    /// Whether a flank may have more than one gap.
    pub allows_many_gaps: bool,
}

impl Budget {
    /// More would tell nothing.
    pub const FULL: Self = Self {
        candidates: 8,
        rescues: 3,
        probe_matches: None,
        extensions: 3,
        allows_many_gaps: true,
    };
    /// It finds a place, and nothing of its rivals.
    pub const LEAST: Self = Self {
        candidates: 2,
        rescues: 1,
        probe_matches: Some(8),
        extensions: 1,
        allows_many_gaps: false,
    };
}

/// So many diagonals are prefetched at once.
const CHUNK: usize = 64;

/// What is known of a pair, or of a single read.
#[derive(Default)]
pub struct Findings {
    pub mates: [Mate; 2],
    pub pairs: Vec<Pair>,
    budget: Budget,
    candidates: Candidates,
    extender: Extender,
}

/// Where one mate of the best pair has the other.
///
/// Most copies of a long repeat have it at the same distance. A look there spares a scan, and tells
/// apart the copies that fit the first mate equally well.
#[derive(Clone, Copy)]
struct Spacing {
    /// From origin to origin, if the first is forward, and if it is reverse.
    distances: [i64; 2],
    /// That of the other mate, in the best pair.
    penalty: i32,
}

impl Findings {
    #[inline(always)]
    pub fn reset(&mut self, budget: Budget) {
        self.budget = budget;
        self.mates[0].reset();
        self.mates[1].reset();
        self.pairs.clear();
    }

    /// The least penalty of a proper pair.
    #[inline(always)]
    pub fn best_pair(&self) -> i32 {
        self.pairs.iter().map(|pair| pair.penalty).min().unwrap_or(INFINITE)
    }

    /// Compares each read with the genome on the diagonals of its queue, which it empties.
    #[inline(always)]
    pub fn check(&mut self, queues: &mut [Vec<Diagonal>], reads: &[Seeds], reference: &Reference) {
        let table = &reference.table;
        for queue in &*queues {
            table.prefetch_planes(queue.iter().take(CHUNK).map(|it| it.origin));
        }
        for (this, (read, queue)) in reads.iter().zip(queues).enumerate() {
            let spacing = if queue.is_empty() { continue } else { self.spacing(this) };
            self.candidates.clear();
            for (number, chunk) in queue.chunks(CHUNK).enumerate() {
                if number > 0 {
                    table.prefetch_planes(chunk.iter().map(|it| it.origin));
                }
                if let Some(spacing) = spacing {
                    table.prefetch_planes(chunk.iter().map(|&it| spacing.beside(it).origin));
                }
                for &diagonal in chunk {
                    let mismatches = read.mismatches(diagonal, table);
                    if !self.mates[this].is_hopeless(mismatches, false, read.len()) {
                        let estimate = penalty::estimate(mismatches);
                        let mut candidate = Candidate { estimate, has_mate: false, diagonal };
                        if let Some(spacing) = spacing {
                            spacing.weigh(&mut candidate, &reads[1 - this], reference);
                        }
                        self.candidates.add(candidate);
                    }
                }
            }
            queue.clear();
            self.consider_best(this, false, spacing, reads, reference);
        }
    }

    /// Where mate number `this` has the other, if there is a pair.
    #[inline(always)]
    fn spacing(&self, this: usize) -> Option<Spacing> {
        let places = self.pairs.iter().min_by_key(|pair| pair.penalty)?.places;
        let [ours, theirs] = [this, 1 - this].map(|mate| &self.mates[mate].places[places[mate]]);
        let distance = theirs.origins[0] - ours.origins[0];
        let mirrored = i64::from(ours.len - theirs.len) - distance;
        let distances = if ours.reverse { [mirrored, distance] } else { [distance, mirrored] };
        Some(Spacing { distances, penalty: theirs.penalty() })
    }

    /// Makes places of the best candidates, which are those of mate number `this`.
    #[inline(always)]
    fn consider_best(
        &mut self,
        this: usize,
        rescued: bool,
        spacing: Option<Spacing>,
        reads: &[Seeds],
        reference: &Reference,
    ) {
        let [first, second] = &mut self.mates;
        let (mate, other) = if this == 0 { (first, second) } else { (second, first) };
        let mut room = self.budget.candidates >> u8::from(rescued);
        for Candidate { estimate, has_mate, diagonal } in self.candidates.best_first() {
            let middle = (diagonal.origin + reads[this].len() as i64 / 2) as u64;
            if mate.place_on(diagonal).is_some() || !rescued && reference.alt.contains(middle) {
                continue;
            }
            if room == 0 || !rescued && estimate >= mate.crowded_out {
                mate.crowded_out = mate.crowded_out.min(estimate);
                break;
            }
            room -= 1;
            let ours = mate.consider(diagonal, rescued, &reads[this], reference);
            let (Some(ours), Some(spacing), true) = (ours, spacing, has_mate) else { continue };
            let beside = spacing.beside(diagonal);
            let known = other.place_on(beside);
            if let Some(theirs) =
                known.or_else(|| other.consider(beside, true, &reads[1 - this], reference))
            {
                (mate.places[ours].searched, other.places[theirs].searched) = (true, true);
            }
        }
    }

    /// Tries gaps, pairs the places, and seeks each mate beside the best of the other's.
    #[inline(always)]
    pub fn settle(&mut self, reads: &[Seeds], insert: Option<InsertSize>, reference: &Reference) {
        let rescues = self.budget.rescues;
        for rescues_left in (0..=rescues).rev() {
            let mut has_news = false;
            for (mate, read) in self.mates.iter_mut().zip(reads) {
                if rescues_left == rescues || !mate.is_settled {
                    mate.settle(read, self.budget, &mut self.extender, reference);
                    has_news = true;
                }
            }
            let Some(insert) = insert else { return };
            if has_news {
                list_pairs(&self.mates, insert, &mut self.pairs);
            }
            let Some((mate, index)) = self.most_promising().filter(|_| rescues_left > 0) else {
                return;
            };
            // Only a mate that is about as good as the best so far matters.
            let paired = self.best_pair();
            let anchor = &mut self.mates[mate].places[index];
            anchor.searched = true;
            let (read, limit) = (&reads[1 - mate], paired + DECISIVE - anchor.penalty());
            let origins = rescue::origins(anchor.span(), anchor.reverse, read.len(), insert);
            let sought = (origins, !anchor.reverse);
            rescue::scan(
                read,
                sought,
                limit,
                self.budget.probe_matches,
                reference,
                &mut self.candidates,
            );
            self.consider_best(1 - mate, true, None, reads, reference);
        }
    }

    /// The place beside which a mate that has not been found yet would make the best pair, if that
    /// could rival the best there is. Without a proper pair, any good place is worth a look.
    #[inline(always)]
    fn most_promising(&self) -> Option<(usize, usize)> {
        let differences = |pair: &Pair| {
            self.mates[0].places[pair.places[0]].penalty()
                + self.mates[1].places[pair.places[1]].penalty()
        };
        let paired =
            self.pairs.iter().min_by_key(|pair| pair.penalty).map_or(INFINITE, differences);
        let apart = self.mates[0].least + self.mates[1].least + UNPAIRED;
        let (mut best, mut least) = (None, paired.min(apart) + DECISIVE);
        for (number, mate) in self.mates.iter().enumerate() {
            let other = &self.mates[1 - number];
            let hope = if paired <= apart { other.unseen } else { other.unseen.min(other.least) };
            for (index, place) in mate.places.iter().enumerate() {
                if !place.searched && place.penalty() + hope < least {
                    (best, least) = (Some((number, index)), place.penalty() + hope);
                }
            }
        }
        best
    }
}

impl Spacing {
    #[inline(always)]
    fn beside(self, Diagonal { origin, reverse }: Diagonal) -> Diagonal {
        Diagonal { origin: origin + self.distances[usize::from(reverse)], reverse: !reverse }
    }

    /// Adds to the estimate of `candidate` how much worse its `mate` fits than in the best pair.
    #[inline(always)]
    fn weigh(self, candidate: &mut Candidate, mate: &Seeds, reference: &Reference) {
        let mismatches = mate.mismatches(self.beside(candidate.diagonal), &reference.table);
        let excess = penalty::MISMATCH * mismatches.count() - self.penalty;
        candidate.has_mate = excess < UNPAIRED + DECISIVE;
        // If it does not fit, there may be a gap between them.
        candidate.estimate += if candidate.has_mate { excess.min(UNPAIRED) } else { SHORTEST_GAP };
    }
}
