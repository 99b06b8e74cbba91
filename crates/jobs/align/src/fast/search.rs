//! Looks for one pair's place with more and more effort, until more could change nothing.

use std::ops::Range;

use self::Seeding::{Dense, Guessed, Sparse};
use super::{
    findings::{Budget, Findings},
    gaps::WIDEST_GAP,
    lookup::{Guess, Lookup},
    mate::Mate,
    minimizer::WINDOW,
    pairing::{Choice, Pair, Verdict},
    penalty::{DECISIVE, INFINITE, MATCH, MISMATCH, UNPAIRED},
    place::Place,
    queues::Queues,
    reference::Reference,
    seeds::{Seed, Seeds},
    table::Entry,
};
use crate::{Alignments, Hit, InsertSize, Method, Operation, Sensitivity};

/// What one round of a search may do.
#[derive(Clone, Copy)]
struct Effort {
    seeding: Seeding,
    /// It checks the seeds that have at most this many places...
    longest_list: usize,
    /// ...rarest first, until it has had this many. With 0, it checks them all.
    places: usize,
    /// How many places it tries of each read's rarest unchecked seed.
    sample: usize,
}

/// Which seeds a round has.
#[derive(Clone, Copy)]
enum Seeding {
    /// The minimizers of disjoint windows.
    Sparse,
    /// All minimizers.
    Dense,
    /// The last resort, for a haplotype that is far from the reference.
    Guessed(Guess),
}

const ROUNDS: [Effort; 9] = [
    Effort { longest_list: 2, ..Effort::rare(Sparse) },
    Effort::rare(Sparse),
    Effort::rare(Dense),
    Effort { seeding: Dense, longest_list: 40, places: 50, sample: 4 },
    Effort { seeding: Dense, longest_list: COMMON, places: 1, sample: 0 },
    Effort { seeding: Dense, longest_list: COMMON, places: 150, sample: 0 },
    Effort { seeding: Dense, longest_list: COMMON, places: 300, sample: 32 },
    Effort::rare(Guessed(Guess::Exact)),
    Effort { longest_list: 100, ..Effort::rare(Guessed(Guess::Transition)) },
];

/// With this [margin](Mate::margin), more seeds would tell nothing about a mate.
const AMPLE: i32 = 3 * MISMATCH;

/// A read fits poorly if more than one in so many of its bases differs.
const POOR_FIT: i32 = 25;

/// A seed with at most so many places is checked even if it overlaps one that has been.
const RARE: usize = 8;

/// A seed with more places than this is never checked in full.
const COMMON: usize = 500;

/// A shorter read has so few minimizers that errors can spoil them all. Unless its rare ones settle
/// the matter, it goes to minibwa.
const SHORTEST_TO_GUESS: usize = 2 * WINDOW;

/// One thread's search, which is used for pair after pair.
#[derive(Default)]
pub struct Search {
    pub sensitivity: Sensitivity,
    /// Whether there is a minibwa to leave pairs to.
    pub has_fallback: bool,
    found: Findings,
    verdict: Verdict,
    /// About how many unseen places resemble the chosen one, if there is a sign that any do.
    copies: Option<usize>,
    queues: Queues,
    lookup: Lookup,
}

impl Effort {
    /// A round that checks the rare seeds only.
    const fn rare(seeding: Seeding) -> Self {
        Self { seeding, longest_list: RARE, places: 0, sample: 0 }
    }
}

impl Search {
    /// Places one read or pair and says how, unless it is better left to minibwa.
    #[inline(always)]
    pub fn run<'a>(
        &mut self,
        reads: &mut [Seeds<'a>],
        name: &[u8],
        insert: Option<InsertSize>,
        reference: &Reference<'a>,
    ) -> Option<Method> {
        let shortest = reads.iter().map(Seeds::len).min().filter(|&len| len > 0)?;
        let is_keen = self.sensitivity != Sensitivity::Low;
        let prefers_minibwa = self.has_fallback && is_keen && shortest < SHORTEST_TO_GUESS;
        if self.place_in_array(reads, name, insert, reference) {
            return Some(Method::Search);
        }
        self.found.reset(Budget::FULL);
        self.queues.reset();
        self.verdict = Verdict::default();
        let mut has_enough = false;
        for effort in &ROUNDS {
            let Effort { seeding, longest_list, places, sample } = *effort;
            let (doubtful, mut has_news) = (self.doubtful_mates(reads.len()), false);
            match seeding {
                Sparse | Dense if has_enough => continue,
                Dense if places > 0 && prefers_minibwa => {
                    return None;
                }
                Dense if reads[doubtful.clone()].iter().any(|read| !read.is_dense) => {
                    self.lookup.densify(&mut reads[doubtful.clone()], reference);
                    has_news = true;
                }
                Sparse | Dense => {}
                Guessed(guess) if self.needs(guess, reads) => {
                    self.lookup.guess(guess, &mut reads[doubtful.clone()], longest_list, reference);
                }
                Guessed(_) => break,
            }
            // Without a mate to vouch for a place, the last lists may overlap those before them.
            if longest_list == COMMON && sample > 0 && !self.verdict.proper {
                self.queues.reset();
            }
            let rare = if places == 0 { longest_list } else { RARE };
            has_news |= self.queues.add_rare(reads, &self.found.mates, rare);
            has_news |= self.queues.add_common(reads, doubtful.clone(), longest_list, places);
            has_news |= self.queues.add_sample(reads, doubtful, sample, name);
            if has_news {
                self.found.check(&mut self.queues.diagonals, reads, reference);
                self.found.settle(reads, insert, reference);
                self.verdict = Verdict::new(&self.found.mates, &self.found.pairs, name);
                if self.is_in_array(reads.len(), reference) {
                    return Some(Method::Search);
                }
                if self.is_final(reads.len()) {
                    break;
                }
                has_enough = self.is_chimeric()
                    || self.is_lasting_tie(reads.len())
                    || sample > 0 && self.is_in_satellite(reads);
            }
        }
        let is_dense = reads.iter().any(|read| read.is_dense);
        self.copies = if is_dense && !self.is_distinct() { copies(reads) } else { None };
        let method = if is_dense { Method::Search } else { Method::Proof };
        let stands =
            !self.has_fallback || self.is_sound(reference) || self.is_foreign(reads, reference);
        stands.then_some(method)
    }

    /// Gives reads some place in an array of satellite, if their seeds lead to none that is better.
    #[inline(always)]
    fn place_in_array<'a>(
        &mut self,
        reads: &mut [Seeds<'a>],
        name: &[u8],
        insert: Option<InsertSize>,
        reference: &Reference<'a>,
    ) -> bool {
        let leads_there = |seed: &Seed| match seed.list {
            [first, ..] if seed.list.len() <= RARE => {
                reference.arrays.contains(Entry::decode(first).position().into(), &reference.table)
            }
            list => reference.arrays.is_crowded(list),
        };
        if !reads.iter().flat_map(|read| &read.seeds).any(leads_there) {
            return false;
        }
        self.found.reset(Budget::LEAST);
        self.copies = None;
        for is_second_try in [false, true] {
            if is_second_try {
                self.lookup.densify(reads, reference);
            }
            self.queues.add_closest(reads, RARE, name);
            self.found.check(&mut self.queues.diagonals, reads, reference);
            self.found.settle(reads, insert, reference);
            self.verdict = Verdict::new(&self.found.mates, &self.found.pairs, name);
            if self.spans().any(|span| !reference.is_in_array(span)) {
                break;
            }
            if self.is_in_array(reads.len(), reference) {
                return true;
            }
        }
        false
    }

    /// Whether all `mates` have been placed in arrays of satellite, where no other copy would be any surer.
    #[inline(always)]
    fn is_in_array(&self, mates: usize, reference: &Reference) -> bool {
        let both = self.spans().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        self.spans().filter(|span| reference.is_in_array(span.clone())).count() == mates
            && (!self.verdict.proper || both.is_some_and(|it| reference.ordinary.contains(it)))
    }

    /// Those of the chosen places.
    #[inline(always)]
    fn spans(&self) -> impl Iterator<Item = Range<i64>> {
        let choices = self.found.mates.iter().zip(self.verdict.choices);
        choices.filter_map(|(mate, choice)| Some(mate.places[choice?.place].span()))
    }

    /// Tells `out` where [`run`](Self::run) has put mate number `mate`, which is its read `number`.
    #[inline(always)]
    pub fn report(
        &self,
        mate: usize,
        read: &Seeds,
        reference: &Reference,
        (out, number): (&mut Alignments, usize),
    ) {
        let (Some(choice), mate) = (self.verdict.choices[mate], &self.found.mates[mate]) else {
            return;
        };
        let place = &mate.places[choice.place];
        let ungapped = [Operation::Match(place.aligned().len() as u32)];
        let hit = Hit {
            start: place.span().start as u64,
            end: place.span().end as u64,
            clipped: [place.sides[0].clipped as u32, place.sides[1].clipped as u32],
            reverse: place.reverse,
            proper: self.verdict.proper,
            quality: choice.quality(self.verdict.proper, self.copies),
            cigar: if place.cigar.is_empty() {
                &ungapped
            } else {
                &mate.cigars[place.cigar.clone()]
            },
        };
        out.set(number, hit);
        let is_whole = place.cigar.is_empty() && hit.clipped == [0; 2];
        if is_whole && !read.strands[0].has_unknown && reference.ordinary.contains(place.span()) {
            out.mismatches[number] = Some(place.differences.0);
        }
    }

    /// The mates about which more seeds could tell something.
    #[inline(always)]
    fn doubtful_mates(&self, mates: usize) -> Range<usize> {
        match self.found.mates.each_ref().map(|mate| mate.margin() >= AMPLE) {
            [true, false] if mates == 2 => 1..2,
            [false, true] => 0..1,
            _ => 0..mates,
        }
    }

    /// Whether the reads fit so poorly that a better place may have no minimizer in common with them.
    #[inline(always)]
    fn needs(&self, guess: Guess, reads: &[Seeds]) -> bool {
        let is_poor =
            |(mate, read): &(&Mate, &Seeds)| mate.least > MISMATCH * read.len() as i32 / POOR_FIT;
        let poor_fits = self.found.mates.iter().zip(reads).filter(is_poor).count();
        match guess {
            // In a proper pair, one mate that fits well vouches for the other.
            Guess::Exact => poor_fits > usize::from(self.verdict.proper),
            Guess::Transition => self.sensitivity == Sensitivity::High && poor_fits == reads.len(),
        }
    }

    #[inline(always)]
    fn is_final(&self, mates: usize) -> bool {
        let Verdict { choices, proper, .. } = self.verdict;
        let is_perfect = self.found.mates[..mates].iter().all(|mate| mate.least == 0);
        let is_final = choices[..mates]
            .iter()
            .all(|choice| choice.is_some_and(|it| it.is_final() || is_perfect && it.is_tie()));
        is_final && (proper || mates == 1)
    }

    /// Whether each mate has two equal places, and the seeds show that no other is better.
    #[inline(always)]
    fn is_lasting_tie(&self, mates: usize) -> bool {
        let [first, second] = &self.found.mates;
        first.support + second.support > first.exposed + second.exposed
            && self.verdict.choices[..mates].iter().all(|it| it.is_some_and(Choice::is_tie))
    }

    /// Whether each mate has its own clear place, and no proper pair could rival them.
    #[inline(always)]
    fn is_chimeric(&self) -> bool {
        let is_settled = |(mate, choice): (&Mate, Option<Choice>)| {
            choice
                .is_some_and(|it| it.is_final() && it.is_clear() && mate.places[it.place].searched)
        };
        let unseen_margin: i32 = self.found.mates.iter().map(Mate::margin).sum();
        !self.verdict.proper
            && unseen_margin >= UNPAIRED + DECISIVE
            && self.found.mates.iter().zip(self.verdict.choices).all(is_settled)
    }

    /// Whether checked seeds led to the verdict, and showed no copy that comes near it.
    #[inline(always)]
    fn is_distinct(&self) -> bool {
        if self.verdict.proper {
            return self.found.mates[0].support + self.found.mates[1].support > 0
                && self.pairs_elsewhere(UNPAIRED + DECISIVE) == 0;
        }
        let mut mates = self.found.mates.iter().zip(self.verdict.choices);
        mates
            .all(|(mate, choice)| choice.is_none_or(|choice| mate.support > 0 && choice.is_clear()))
    }

    /// Whether the reads lie in a long array of one repeat: most of their seeds are common, and they
    /// make a pair at one copy after another. Their place can seldom be told, at any price.
    #[inline(always)]
    fn is_in_satellite(&self, reads: &[Seeds]) -> bool {
        let is_common = |read: &Seeds| {
            2 * read.seeds.iter().filter(|seed| seed.list.len() > COMMON).count() > read.seeds.len()
        };
        self.pairs_elsewhere(INFINITE) >= 2 && reads.iter().all(is_common)
    }

    /// How many proper pairs there are in which neither mate overlaps its chosen place, and which are
    /// less than `margin` behind the best.
    #[inline(always)]
    fn pairs_elsewhere(&self, margin: i32) -> usize {
        let has_moved = |pair: &Pair, number: usize| {
            let places = &self.found.mates[number].places;
            self.verdict.choices[number].is_some_and(|choice| {
                let (chosen, other) = (&places[choice.place], &places[pair.places[number]]);
                chosen.origins[0].abs_diff(other.origins[0]) >= chosen.len as u64
            })
        };
        let limit = self.found.best_pair() + margin;
        let close = self.found.pairs.iter().filter(|pair| pair.penalty < limit);
        close.filter(|pair| has_moved(pair, 0) && has_moved(pair, 1)).count()
    }

    /// Whether the reads come from something else than the genome: they have many seeds, all have
    /// been checked, and none led to more than a chance match or to an ALT contig.
    #[inline(always)]
    fn is_foreign(&self, reads: &[Seeds], reference: &Reference) -> bool {
        const MANY: usize = 27;
        /// A large genome has a match of about this score for any read.
        const CHANCE: i32 = 18 * MATCH;
        let seeds = || reads.iter().flat_map(|read| &read.seeds);
        let is_on_alt = |entry| reference.alt.contains(Entry::decode(entry).position().into());
        let places = self.found.mates.iter().flat_map(|mate| &mate.places);
        let beyond_chance: i32 = places.map(|place| (place.score() - CHANCE).max(MATCH)).sum();
        self.sensitivity == Sensitivity::Low && self.verdict.choices.iter().all(Option::is_none)
            || beyond_chance < 8 * MATCH
                && seeds().count() >= MANY
                && seeds().all(|seed| seed.checked && !seed.list.iter().any(is_on_alt))
    }

    /// Whether the verdict can stand. It cannot if nothing was found, if a read runs off
    /// its contig, or if one may have a gap of [`WIDEST_GAP`] or more.
    #[inline(always)]
    fn is_sound(&self, reference: &Reference) -> bool {
        let (mut contig, mut middle) = (None, None);
        for (mate, choice) in self.found.mates.iter().zip(self.verdict.choices) {
            let Some(choice) = choice else { continue };
            let (place, genome) = (&mate.places[choice.place], reference.genome);
            let Range { start, end } = place.span();
            if start < 0 || end as u64 > genome.size() {
                return false;
            }
            if contig.is_none() || !self.verdict.proper {
                contig = Some(genome.contig_at(start as u64).span);
            }
            let is_inside =
                |contig: &Range<u64>| contig.start <= start as u64 && end as u64 <= contig.end;
            let continues = |other: &Place| {
                let distance = other.origins[0].abs_diff(place.origins[0]) as usize;
                (WIDEST_GAP..2 * WIDEST_GAP).contains(&distance)
                    && other.reverse == place.reverse
                    && !other.rivals(place)
            };
            // In a tandem repeat the read continues on many diagonals, and minibwa takes milliseconds.
            let has_wide_gap = mate.places.len() <= 3 && mate.places.iter().any(continues);
            if !contig.as_ref().is_some_and(is_inside) || has_wide_gap {
                return false;
            }
            middle = Some(start.midpoint(end) as u64);
        }
        middle.is_some_and(|middle| !reference.alt.contains(middle))
    }
}

/// The number of places of the rarest seed that has not been checked. One with few was only passed
/// over for overlapping another, so it counts only if there is no other.
#[inline(always)]
fn copies(reads: &[Seeds]) -> Option<usize> {
    const FEW: usize = 64;
    let unchecked = reads.iter().flat_map(|read| &read.seeds).filter(|seed| !seed.checked);
    unchecked.map(|seed| seed.list.len()).min_by_key(|&places| (places <= FEW, places))
}
