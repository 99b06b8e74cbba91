//! Chooses a place for each mate, and says by how much it beats the alternatives.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    mate::Mate,
    penalty::{self, DECISIVE, INFINITE, LEAST_SCORE, MISMATCH, SHORTEST_GAP, UNPAIRED},
    place::Place,
    planes::LONGEST_READ,
};
use crate::InsertSize;

/// With this many copies, a place is taken for one of a family of repeats.
const FAMILY: u32 = 3;

/// The best that is known for a pair, or for a single read.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    pub choices: [Option<Choice>; 2],
    pub proper: bool,
}

/// The place of one read.
#[derive(Clone, Copy)]
pub struct Choice {
    /// Its index among the mate's places.
    pub place: usize,
    /// How much worse the best known rival is.
    seen_margin: i32,
    /// How much worse the best copy is, [discounted](discount) for how poorly the read fits here.
    copy_margin: i32,
    /// How many rivals are hardly worse.
    close_rivals: u32,
    /// How many copies have been seen.
    seen_copies: u32,
    /// How much worse a rival that has not been found must be.
    unseen_margin: i32,
}

/// A place of each mate, by index, that make a proper pair.
#[derive(Clone, Copy)]
pub struct Pair {
    pub places: [usize; 2],
    pub penalty: i32,
}

/// Replaces `pairs` with all that the places of `mates` make.
#[inline(always)]
pub fn list_pairs([first, second]: &[Mate; 2], insert: InsertSize, pairs: &mut Vec<Pair>) {
    pairs.clear();
    for (one, place) in first.places.iter().enumerate() {
        let reach = insert.most as u64 + 2 * LONGEST_READ as u64;
        let is_near = |other: &Place| other.origins[0].abs_diff(place.origins[0]) < reach;
        for (two, other) in second.places.iter().enumerate().filter(|(_, it)| is_near(it)) {
            let (forward, reverse) = if place.reverse { (other, place) } else { (place, other) };
            if let Some(fragment) =
                penalty::fragment(reverse.span().end - forward.span().start, insert)
                && place.reverse != other.reverse
                && is_mapped(place)
                && is_mapped(other)
            {
                pairs.push(Pair {
                    places: [one, two],
                    penalty: place.penalty() + other.penalty() + fragment,
                });
            }
        }
    }
}

impl Verdict {
    /// The best of `pairs`, unless the mates fit much better apart. Ties are broken by `name`.
    #[inline(always)]
    pub fn new(mates: &[Mate; 2], pairs: &[Pair], name: &[u8]) -> Self {
        let apart = mates[0].least + mates[1].least;
        let origin = |pair: &Pair| {
            mates[0].places[pair.places[0]].origins[0] + mates[1].places[pair.places[1]].origins[0]
        };
        match pick(pairs.iter(), |pair| pair.penalty, |pair| origin(pair), name) {
            Some(best) if best.penalty <= apart + UNPAIRED => {
                let choices = [
                    Some(Choice::paired(mates, pairs, best, 0)),
                    Some(Choice::paired(mates, pairs, best, 1)),
                ];
                Self { choices, proper: true }
            }
            best => {
                let paired = best.map_or(INFINITE, |best| best.penalty - apart - UNPAIRED);
                let choices = [
                    Choice::alone(&mates[0], paired, name),
                    Choice::alone(&mates[1], paired, name),
                ];
                Self { choices, proper: false }
            }
        }
    }
}

impl Choice {
    /// Whether more searching could change neither the place nor, by much, its quality.
    #[inline(always)]
    pub fn is_final(self) -> bool {
        self.unseen_margin >= DECISIVE.min(self.seen_margin + MISMATCH)
    }

    #[inline(always)]
    pub fn is_clear(self) -> bool {
        self.seen_margin >= DECISIVE
    }

    #[inline(always)]
    pub fn is_tie(self) -> bool {
        self.seen_margin == 0
    }

    /// The Phred-scaled chance that it is wrong. As in minibwa, a point is worth three in a proper
    /// pair, and less for a read alone. Unseen rivals count in full if there are signs of `copies`.
    /// Otherwise both mates would have to recur side by side by chance, as in two Alus.
    #[inline(always)]
    pub fn quality(self, proper: bool, copies: Option<usize>) -> u8 {
        let phred = |margin: i32, quarters: i32| {
            if margin >= DECISIVE * 12 / quarters { 60 } else { margin * quarters / 4 }
        };
        let is_in_family = copies.is_some() || self.seen_copies >= FAMILY;
        let margin =
            if is_in_family { self.seen_margin.min(self.copy_margin) } else { self.seen_margin };
        let seen =
            phred(margin, if proper { 12 } else { 6 }) - 3 * (self.close_rivals + 1).ilog2() as i32;
        let unseen = match copies {
            Some(copies) => {
                3 * (self.unseen_margin.min(4 * DECISIVE) - copies.max(1).ilog2() as i32)
            }
            None => (3 * self.unseen_margin.min(DECISIVE)).max(if proper { 40 } else { 15 }),
        };
        seen.min(unseen).clamp(0, 60) as u8
    }

    /// Weighs every way in which mate number `this` could lie elsewhere than in `best`.
    #[inline(always)]
    fn paired(mates: &[Mate; 2], pairs: &[Pair], best: &Pair, this: usize) -> Self {
        let (mate, other) = (&mates[this], &mates[1 - this]);
        let chosen = &mate.places[best.places[this]];
        let differences = chosen.penalty() + other.places[best.places[1 - this]].penalty();
        let mut choice = Self::unrivalled(best.places[this]);
        for pair in pairs.iter().filter(|pair| pair.places[this] != best.places[this]) {
            if chosen.rivals(&mate.places[pair.places[this]]) {
                choice.add_copy(pair.penalty - best.penalty, differences);
            }
        }
        let mut unseen = mate.unseen + other.unseen.min(other.least + UNPAIRED);
        for (_, place) in
            mate.places.iter().enumerate().filter(|&(index, _)| index != best.places[this])
        {
            if chosen.rivals(place) {
                choice.add_rival(place.penalty() + other.least + UNPAIRED - best.penalty);
                unseen = unseen.min(if place.searched {
                    INFINITE
                } else {
                    place.penalty() + other.unseen
                });
            }
        }
        for place in other.places.iter().filter(|place| !place.searched) {
            unseen = unseen.min(place.penalty() + mate.unseen);
        }
        // An unseen pair's fragment would on average be no likelier than this one's.
        Self { unseen_margin: unseen - differences, ..choice }
    }

    /// The best place of `mate` on its own. A proper pair would be worse by `paired`.
    #[inline(always)]
    fn alone(mate: &Mate, paired: i32, name: &[u8]) -> Option<Self> {
        let mapped = mate.places.iter().enumerate().filter(|(_, place)| is_mapped(place));
        let (index, best) =
            pick(mapped, |(_, place)| place.penalty(), |(_, place)| place.origins[0], name)?;
        let mut choice = Self::unrivalled(index);
        choice.add_rival(paired);
        for place in mate.places.iter().filter(|place| best.rivals(place)) {
            choice.add_copy(place.penalty() - best.penalty(), 2 * best.penalty());
        }
        Some(Self { unseen_margin: mate.unseen - best.penalty(), ..choice })
    }

    #[inline(always)]
    fn unrivalled(place: usize) -> Self {
        Self {
            place,
            seen_margin: INFINITE,
            copy_margin: INFINITE,
            seen_copies: 0,
            close_rivals: 0,
            unseen_margin: INFINITE,
        }
    }

    /// Adds another copy of the sequence, for a read or pair whose `differences` have this penalty.
    #[inline(always)]
    fn add_copy(&mut self, margin: i32, differences: i32) {
        self.add_rival(margin);
        self.copy_margin = self.copy_margin.min(discount(margin, differences));
        self.seen_copies += 1;
    }

    #[inline(always)]
    fn add_rival(&mut self, margin: i32) {
        self.seen_margin = self.seen_margin.min(margin);
        self.close_rivals += u32::from(margin <= SHORTEST_GAP);
    }
}

/// What a `margin` over a rival is worth, if the best place itself has this penalty for `differences`.
/// A read that is far from two copies of a repeat is likely to come from a third, which the
/// reference lacks, and it tells little that it is nearer to one of them.
#[inline(always)]
fn discount(margin: i32, differences: i32) -> i32 {
    const USUAL: i32 = 2 * MISMATCH;
    const HALVING: i32 = 4 * MISMATCH;
    margin * HALVING / (HALVING + (differences - USUAL).max(0))
}

#[inline(always)]
fn is_mapped(place: &Place) -> bool {
    place.score() >= LEAST_SCORE
}

/// The item with the least penalty. Of equals, a hash of the read's name picks one, so that the
/// reads of a repeat are spread over its copies.
#[inline(always)]
fn pick<T>(
    mut items: impl Iterator<Item = T>,
    penalty: impl Fn(&T) -> i32,
    position: impl Fn(&T) -> i64,
    name: &[u8],
) -> Option<T> {
    let lot = |item: &T| xxh3_64_with_seed(name, position(item) as u64);
    let mut best = items.next()?;
    for item in items {
        if penalty(&item).cmp(&penalty(&best)).then_with(|| lot(&item).cmp(&lot(&best))).is_lt() {
            best = item;
        }
    }
    Some(best)
}
