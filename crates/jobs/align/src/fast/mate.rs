//! The places found so far for one read, and how good one that has not been found could be.

use super::{
    extension::Extender,
    findings::Budget,
    gaps::WIDEST_GAP,
    minimizer::{K, WINDOW},
    penalty::{self, DECISIVE, INFINITE, LEAST_SCORE, MISMATCH, UNPAIRED},
    place::{Diagonal, Place},
    planes::Bits,
    reference::Reference,
    seeds::Seeds,
};
use crate::Operation;

/// What is known of one read.
#[derive(Default)]
pub struct Mate {
    pub places: Vec<Place>,
    /// The CIGARs of those that have gaps.
    pub cigars: Vec<Operation>,
    /// The least penalty among `places`.
    pub least: i32,
    /// The least penalty that a place not in `places` could have.
    pub unseen: i32,
    /// How many disjoint seeds that have been checked lead to the best place.
    pub support: i32,
    /// How many of its differences an unseen place might lack.
    pub exposed: i32,
    /// Whether no place has come since [`settle`](Self::settle) found none left to try with gaps.
    pub is_settled: bool,
    /// The least estimate among the candidates that there was no room for.
    pub crowded_out: i32,
}

impl Mate {
    #[inline(always)]
    pub fn reset(&mut self) {
        self.places.clear();
        self.cigars.clear();
        (self.least, self.crowded_out) = (INFINITE, INFINITE);
        (self.unseen, self.support, self.exposed) = (0, 0, 0);
    }

    /// How much worse than its best any place must be that has not been found.
    #[inline(always)]
    pub fn margin(&self) -> i32 {
        self.unseen - self.least
    }

    /// The index of the place that starts or ends on `diagonal`.
    #[inline(always)]
    pub fn place_on(&self, diagonal: Diagonal) -> Option<usize> {
        self.places.iter().position(|place| place.lies_on(diagonal))
    }

    /// Aligns the read on a new `diagonal`, and keeps the place if it could matter. One that was
    /// `rescued` lies beside the mate, so it matters even if it is a good deal worse.
    #[inline(never)]
    pub fn consider(
        &mut self,
        diagonal: Diagonal,
        rescued: bool,
        read: &Seeds,
        reference: &Reference,
    ) -> Option<usize> {
        reference.simd.run(
            #[inline(always)]
            || {
                let mismatches = read.mismatches(diagonal, &reference.table);
                if self.is_hopeless(mismatches, rescued, read.len()) {
                    return None;
                }
                let place = Place::ungapped(diagonal, mismatches, read.len() as i32);
                if place.hope() > self.limit(rescued) || 2 * place.score() < LEAST_SCORE {
                    return None;
                }
                (self.least, self.is_settled) = (self.least.min(place.penalty()), false);
                self.places.push(Place { rescued, ..place });
                Some(self.places.len() - 1)
            },
        )
    }

    /// Whether a place with these `mismatches` is sure to change nothing. It has no branch.
    #[inline(always)]
    pub fn is_hopeless(&self, mismatches: Bits, rescued: bool, len: usize) -> bool {
        // The worse the best fits, the less evenly may a rival's mismatches be spread.
        let limit = self.limit(rescued) + self.least.min(20 * MISMATCH) / 4;
        // Even with a gap, a good place has one end that is good on this diagonal.
        let (first, last) = (mismatches.within(0..len / 3), mismatches.within(len - len / 3..len));
        2 * MISMATCH * first.count().min(last.count()) > limit
    }

    /// Aligns with gaps those places that gaps could make the best or its rival, and works out
    /// [`unseen`](Self::unseen).
    #[inline(always)]
    pub fn settle(
        &mut self,
        read: &Seeds,
        budget: Budget,
        extender: &mut Extender,
        reference: &Reference,
    ) {
        for _ in 0..budget.extensions {
            let Some(index) = self.most_hopeful() else {
                self.is_settled = true;
                break;
            };
            let is_worth_many_gaps =
                budget.allows_many_gaps && !reference.is_in_array(self.places[index].span());
            let limit = if is_worth_many_gaps { self.limit(self.places[index].rescued) } else { 0 };
            let place = &mut self.places[index];
            let strand = &read.strands[usize::from(place.reverse)];
            let tried = place.origins[0];
            extender.extend(place, limit, strand, reference, &mut self.cigars);
            self.least = self.least.min(place.penalty());
            if !place.cigar.is_empty() {
                self.absorb(index, tried, read, reference);
            }
        }
        // It must differ in each window whose places have all been checked.
        let windows = read.seeds[..read.windows].iter().filter(|seed| seed.checked).count();
        let mut unseen = MISMATCH * windows as i32;
        if let Some(best) = self.places.iter().find(|place| place.penalty() == self.least) {
            (self.support, self.exposed) = weigh_seeds(best, read);
            unseen = unseen.max(best.penalty() + MISMATCH * (self.support - self.exposed));
        }
        self.unseen = unseen.min(self.crowded_out);
    }

    /// Drops the places that are only a part of the one at `index`, which has gaps. But if its anchor
    /// lay in a tandem repeat, the diagonal of one of its ends may do better on its own
    /// than that of the anchor, which has been `tried`.
    #[inline(always)]
    fn absorb(&mut self, index: usize, tried: i64, read: &Seeds, reference: &Reference) {
        let mut best = self.places.swap_remove(index);
        let (reverse, rescued) = (best.reverse, best.rescued);
        for origin in best.origins {
            let diagonal = Diagonal { origin, reverse };
            self.places
                .retain(|other| other.penalty() < best.penalty() || !other.lies_on(diagonal));
            let mismatches = read.mismatches(diagonal, &reference.table);
            if origin != tried
                && penalty::estimate(mismatches) < 2 * best.penalty()
                && let plain = Place::ungapped(diagonal, mismatches, best.len)
                && plain.penalty() < best.penalty()
            {
                best = Place { rescued, ..plain };
            }
        }
        self.least = self.least.min(best.penalty());
        self.places.push(best);
    }

    #[inline(always)]
    fn most_hopeful(&self) -> Option<usize> {
        let (mut best, mut least) = (None, INFINITE);
        for (index, place) in self.places.iter().enumerate() {
            let hope = place.hope();
            if hope < self.limit(place.rescued).min(place.penalty())
                && hope + place.penalty() < least
                && !self.is_eclipsed(place)
            {
                (best, least) = (Some(index), hope + place.penalty());
            }
        }
        best
    }

    /// Whether gaps could not make `place` matter, given those that are as good as it hopes to be.
    /// One of those nearby is where its gaps would lead. Two elsewhere are the best and its rival.
    #[inline(always)]
    fn is_eclipsed(&self, place: &Place) -> bool {
        let mut as_good = 0;
        for other in self.places.iter().filter(|other| other.penalty() <= place.hope()) {
            as_good += 1;
            if as_good >= 2 && !place.rescued
                || other.reverse == place.reverse
                    && other.origins[0].abs_diff(place.origins[0]) < WIDEST_GAP as u64
            {
                return true;
            }
        }
        false
    }

    /// A place with a greater penalty changes neither the choice nor its mapping quality.
    #[inline(always)]
    fn limit(&self, rescued: bool) -> i32 {
        self.least + DECISIVE + if rescued { UNPAIRED } else { 0 }
    }
}

/// How many times a place that no checked seed leads to must differ from the read where the `best`
/// that was found does not, and how many times it might match where `best` differs.
///
/// It lacks each checked seed that `best` has. It may do better where `best` differs from
/// the read, but only if the read's version is in the genome at all: that is, if the seeds there are
/// common ones, which have not been checked. Otherwise the difference is a variant or an error,
/// and costs every place alike. So does a base of low quality.
#[inline(always)]
fn weigh_seeds(best: &Place, read: &Seeds) -> (i32, i32) {
    // The starts of the seeds that have not been checked, and of those that have.
    let mut starts = [Bits::default(); 2];
    for seed in &read.seeds {
        starts[usize::from(seed.checked)].set(seed.offset_on(best.reverse, read.len()));
    }
    // A clip counts as one difference.
    let aligned = best.aligned().start as usize..best.aligned().end as usize;
    let differences = best.differences.within(aligned.start.saturating_sub(1)..aligned.end + 1);
    let (mut disjoint, mut from) = (0, aligned.start);
    let intact = starts[1].zip(differences.spread_down(K - 1), |starts, spoilt| starts & !spoilt);
    while let Some(start) =
        intact.within(from..(aligned.end + 1).saturating_sub(K)).ascending().next()
    {
        (disjoint, from) = (disjoint + 1, start + K);
    }
    let is_exposed = |&at: &usize| {
        // Until the others are known, a seed speaks for the bases around it.
        let reach = if read.is_dense { 0 } else { WINDOW };
        !starts[0].within((at + 1).saturating_sub(K + reach)..at + 1 + reach).is_empty()
            & starts[1].within((at + 1).saturating_sub(K)..at + 1).is_empty()
    };
    let (mut trusted, mut exposed) = (0, 0);
    for at in differences.ascending().filter(|&at| !read.is_doubtful(at, best.reverse)) {
        trusted += 1;
        exposed += i32::from(!starts[0].is_empty() && is_exposed(&at));
    }
    // A few seeds say little about a read that may come from a copy which the reference lacks.
    (disjoint, exposed + if read.is_dense { 0 } else { trusted / 2 })
}
