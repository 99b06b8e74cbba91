//! The chance that the reads of a further copy lie on each part of a region.
//!
//! This is a hidden Markov model. Its state is what the sample has at a place, and how well the library has
//! captured that place. The depth tells of both together. What the sample has changes easily at an [`End`] whose
//! way suits the change, and seldom elsewhere. All extents of all stories are summed over, so the answer is as
//! unsure as the reads are.

use std::{array, sync::LazyLock};

use super::{
    depth::nats,
    end::{End, Way},
    trail::Leg,
};
use crate::{errors::chance, pile::Side};

/// What the sample has at a place.
#[derive(Clone, Copy)]
enum State {
    Plain,
    /// The same, but a copy has left it not long before, and may come back.
    Intron,
    /// One chromosome lacks it.
    Missing,
    /// One has it twice, nearby. That is a variant of its own, and `--cnv` calls it.
    Gain,
    /// A copy lies elsewhere, on one chromosome, in more cells or reads than that would give, or on both.
    Exon,
    DeepExon,
    DoubleExon,
}

/// How a library's depth varies.
struct Library {
    /// The standard deviation of its logarithm in most places.
    spread: f64,
    /// The decibels against a place's being deeper than that allows, as under a bait.
    bump: f64,
    /// The mean length over which a level lasts.
    length: f64,
    /// The same for a copy that leaves the depth hardly above the usual, although it adds reads.
    shallow: f64,
    /// The decibels that a copy gains where it runs out of sight, since the end that would prove it cannot be seen.
    /// The less the depth can tell, the more this must.
    cut: f64,
}

/// A number for each state at each level of the library's own depth.
type Table = [[f64; LEVELS]; STATES];

/// The odds of each change of state, by the old state and the new.
type Moves = [[f64; STATES]; STATES];

const STATES: usize = 7;
const COPIES: [State; 3] = [State::Exon, State::DeepExon, State::DoubleExon];

/// The levels rise in equal ratios, from a quarter of the usual depth to six times that.
const LEVELS: usize = 24;
const USUAL: usize = 10;
const DOUBLING: usize = 5;

/// The steps of depth that states and levels give together, and that of two chromosomes at the usual level.
const DEPTHS: usize = LEVELS + 2 * DOUBLING;
const PLAIN: usize = USUAL + DOUBLING;

/// The steps by which each state is deeper than one chromosome.
const STEPS: [usize; STATES] = [5, 5, 0, 8, 8, 9, 10];

/// Each region is taken to be of one of these, whichever suits it.
const LIBRARIES: [Library; 4] = [
    Library { spread: 0.06, bump: 33.0, length: 2000.0, shallow: 300.0, cut: 5.0 },
    Library { spread: 0.12, bump: 20.0, length: 2000.0, shallow: 300.0, cut: 5.0 },
    Library { spread: 0.25, bump: 5.0, length: 2000.0, shallow: 600.0, cut: 5.0 },
    BAITED,
];
const BAITED: Library = Library { spread: 0.5, bump: -5.0, length: 200.0, shallow: 1e6, cut: 14.0 };

/// From this level on a place is on a bump, whose slopes may have any level, however even the library is elsewhere.
const BUMP: usize = USUAL + 3;

/// The decibels against a place's being shallower than any library's spread allows, as in a repeat.
const DIP: f64 = 17.0;

/// The mean lengths of a stretch without reads, and of these states.
const BARE_LENGTH: f64 = 2000.0;
const EXON_LENGTH: f64 = 2000.0;
const GENE_LENGTH: f64 = 10_000.0;
const MISSING_LENGTH: f64 = 2000.0;

/// An end's weight is for so many positions, and so are the decibels against these changes.
const PLACE: f64 = 400.0;
const FIRST_EXON: f64 = 37.0;
const NEXT_EXON: f64 = 13.0;
const EXON_END: f64 = 7.0;
const DELETION: f64 = 26.0;
const DELETION_END: f64 = 7.0;
const GAIN: f64 = 40.0;
const GAIN_END: f64 = 8.0;

/// The decibels against a copy's having more reads than one chromosome, and the further ones against an unseen end
/// if it is on both.
const MORE: f64 = 6.0;
const TWICE_UNSEEN: f64 = 7.0;

/// Unless some stretch has so many decibels for a copy, from its depth and its ends, the chances are all small.
const HINT: f64 = 15.0;

/// The share of the usual depth at each step, from one chromosome at the lowest level on.
static SHARES: LazyLock<[f64; DEPTHS]> =
    LazyLock::new(|| array::from_fn(|it| libm::exp(logarithm(it as f64 - PLAIN as f64))));

/// For each of the `legs`, the chance that a copy lies on it. `fragments` gives those that it has, and would usually have.
/// Each side `is_cut` if there are reads beyond it, which are out of sight.
pub fn chances(legs: &[Leg], is_cut: [bool; 2], fragments: impl Fn(&Leg) -> [f64; 2]) -> Vec<f64> {
    let mut chances = vec![0.0; legs.len()];
    if !has_hint(legs, &fragments) {
        return chances;
    }
    let mut unseen = [[0.0; STATES]; STATES];
    add_changes(&mut unseen, Side::Left, Way::Unseen, 1.0, [0.0; 2]);
    add_changes(&mut unseen, Side::Right, Way::Unseen, 1.0, [0.0; 2]);
    let lengths = [0].into_iter().chain(legs.iter().map(|it| it.span.len()));
    let steps = legs.iter().zip(lengths).map(|(leg, last)| Step {
        moves: moves(leg.end.as_ref(), last as f64, &unseen),
        last: last as f64,
        is_at_border: leg.is_at_border,
        fits: fits(fragments(leg)),
        length: leg.span.len() as f64,
    });
    let steps = Vec::from_iter(steps);
    let passes = LIBRARIES.map(|it| Pass::forward(it, is_cut, &steps));
    let best = passes.iter().map(|it| it.likelihood).fold(f64::NEG_INFINITY, f64::max);
    let weights = passes.each_ref().map(|it| libm::exp(it.likelihood - best));
    let sum: f64 = weights.iter().sum();
    for (pass, weight) in passes.iter().zip(weights).filter(|it| it.1 > 1e-4) {
        pass.backward(&steps, |leg, chance| chances[leg] += chance * weight / sum);
    }
    chances
}

/// A quick test, which most regions fail.
fn has_hint(legs: &[Leg], fragments: impl Fn(&Leg) -> [f64; 2]) -> bool {
    let (more, mut best) = (STEPS[State::Exon as usize] - DOUBLING, 0.0);
    let decibel = nats(1.0);
    legs.iter().any(|leg| {
        let [seen, usual] = fragments(leg);
        best += leg.end.as_ref().map_or(0.0, |it| (it.weight - it.way.decibels()[0]).max(0.0));
        let depth = seen * logarithm(more as f64) - usual * (SHARES[PLAIN + more] - 1.0);
        let is_enough = best + (decibel * depth).max(0.0) >= HINT;
        best = (best + decibel * depth).max(0.0);
        is_enough
    })
}

/// All that happens from the start of one leg to its end.
struct Step {
    moves: Moves,
    length: f64,
    /// That of the leg before.
    last: f64,
    is_at_border: bool,
    /// The likelihood of its reads.
    fits: Table,
}

/// What one library makes of the reads up to each step.
struct Pass {
    library: Library,
    /// The chance of each level that is drawn off a bump, on one, and at a contig's border.
    levels: [[f64; LEVELS]; 3],
    /// The odds of each state after the last step.
    last: [f64; STATES],
    tables: Vec<Table>,
    /// The logarithm of that of all steps.
    likelihood: f64,
}

impl Pass {
    fn forward(library: Library, is_cut: [bool; 2], steps: &[Step]) -> Self {
        let [before, after] =
            is_cut.map(|it| if it { -library.cut } else { Way::Unseen.decibels()[0] });
        // What is met first has begun sooner.
        let (exon, intron) = (before + FIRST_EXON - EXON_END, before + FIRST_EXON - NEXT_EXON);
        let (missing, gain) = (DELETION - DELETION_END, GAIN - GAIN_END);
        let first = [0.0, intron, missing, gain, exon, exon + MORE, exon + MORE].map(chance);
        let last = [0.0, 0.0, 0.0, 0.0, after, after, after].map(chance);
        let (own, any) = (library.levels(), BAITED.levels());
        let levels = [own, array::from_fn(|it| 0.8 * own[it] + 0.2 * any[it]), any];
        let mut table: Table = first.map(|it| own.map(|level| level * it));
        let (mut tables, mut likelihood) = (Vec::with_capacity(steps.len()), 0.0);
        for step in steps {
            let (stays, [low, high]) = step.redrawing(&library, &levels);
            table = mix(&table, |old, new| step.moves[old][new]);
            for row in &mut table {
                let left: [f64; LEVELS] = array::from_fn(|it| (1.0 - stays[it]) * row[it]);
                let drawn = [&left[..BUMP], &left[BUMP..]].map(|it| it.iter().sum::<f64>());
                *row = array::from_fn(|it| {
                    stays[it] * row[it] + drawn[0] * low[it] + drawn[1] * high[it]
                });
            }
            likelihood += libm::log(step.observe(&mut table, &library));
            tables.push(table);
        }
        let ended = table.iter().zip(last).map(|(row, odds)| odds * row.iter().sum::<f64>());
        Self { library, levels, last, tables, likelihood: likelihood + libm::log(ended.sum()) }
    }

    /// Hands `take` each step's number, and its chance of having a copy.
    fn backward(&self, steps: &[Step], mut take: impl FnMut(usize, f64)) {
        let mut table = self.last.map(|it| [it; LEVELS]);
        for (number, (step, before)) in steps.iter().zip(&self.tables).enumerate().rev() {
            let states: [f64; STATES] = array::from_fn(|it| dot(&before[it], &table[it]));
            let copied: f64 = COPIES.iter().map(|&it| states[it as usize]).sum();
            take(number, copied / states.iter().sum::<f64>());
            step.observe(&mut table, &self.library);
            let (stays, levels) = step.redrawing(&self.library, &self.levels);
            for row in &mut table {
                let drawn = levels.map(|it| dot(row, it));
                *row = array::from_fn(|it| {
                    stays[it] * row[it] + (1.0 - stays[it]) * drawn[usize::from(it >= BUMP)]
                });
            }
            table = mix(&table, |new, old| step.moves[old][new]);
        }
    }
}

impl Library {
    /// The chance of each.
    fn levels(&self) -> [f64; LEVELS] {
        let near: [f64; LEVELS] = array::from_fn(|level| {
            let distance = logarithm(level as f64 - USUAL as f64) / self.spread;
            libm::exp(-distance * distance / 2.0)
        });
        let far = |level| chance(if level > USUAL { self.bump } else { self.bump.min(DIP) });
        let sum: f64 = near.iter().sum();
        let all: [f64; LEVELS] = array::from_fn(|it| near[it] / sum + far(it) / USUAL as f64);
        let sum: f64 = all.iter().sum();
        all.map(|it| it / sum)
    }
}

impl Step {
    /// The chance that each level lasts into it, and which of a [`Pass`]'s `levels` follow otherwise, off a bump and on one.
    fn redrawing<'a>(
        &self,
        library: &Library,
        levels: &'a [[f64; LEVELS]; 3],
    ) -> ([f64; LEVELS], [&'a [f64; LEVELS]; 2]) {
        if self.is_at_border {
            return ([0.0; LEVELS], [&levels[2]; 2]);
        }
        let mut stays = [lasts(library.length, self.last); LEVELS];
        stays[0] = lasts(BARE_LENGTH, self.last);
        (stays, [&levels[0], &levels[1]])
    }

    /// Weighs a `table` by the reads, and makes it sum to 1. Gives what it was divided by.
    fn observe(&self, table: &mut Table, library: &Library) -> f64 {
        let stays = lasts(library.shallow, self.length);
        for copy in COPIES.map(|it| it as usize) {
            table[copy][..=PLAIN + 1 - STEPS[copy]].iter_mut().for_each(|it| *it *= stays);
        }
        let sum: f64 = table.iter().zip(&self.fits).map(|(row, fits)| dot(row, fits)).sum();
        let (scale, fits) = (sum.recip(), self.fits.as_flattened());
        table.as_flattened_mut().iter_mut().zip(fits).for_each(|(it, fit)| *it *= fit * scale);
        sum
    }
}

/// Those at the start of a leg that has this `end`, after one of this `length`. `unseen` has those of a [`PLACE`].
fn moves(end: Option<&End>, length: f64, unseen: &Moves) -> Moves {
    let mut moves = unseen.map(|row| row.map(|it| it * length / PLACE));
    let mut add = |old: State, new: State, odds| moves[old as usize][new as usize] += odds;
    add(State::Plain, State::Plain, 1.0);
    add(State::Intron, State::Intron, lasts(GENE_LENGTH, length));
    add(State::Intron, State::Plain, 1.0 - lasts(GENE_LENGTH, length));
    add(State::Missing, State::Missing, lasts(MISSING_LENGTH, length));
    add(State::Gain, State::Gain, 1.0);
    COPIES.into_iter().for_each(|it| add(it, it, lasts(EXON_LENGTH, length)));
    if let Some(end) = end {
        add_changes(&mut moves, end.side, end.way, chance(-end.weight), end.split);
    }
    moves
}

/// Adds those that fragments make by leaving on this `side` and in this `way`, with these `odds` against an artefact.
fn add_changes(moves: &mut Moves, side: Side, way: Way, odds: f64, split: [f64; 2]) {
    use State::{DoubleExon, Exon, Gain, Intron, Missing, Plain};
    let mut add = |old: State, new: State, decibels| {
        moves[old as usize][new as usize] += odds * chance(decibels);
    };
    let [copy, deletion, gain] = way.decibels();
    let copies = COPIES.map(|exon| {
        let unseen =
            if way == Way::Unseen && matches!(exon, DoubleExon) { TWICE_UNSEEN } else { 0.0 };
        (exon, copy + unseen + against_split(exon, split))
    });
    if side == Side::Left {
        for (exon, copy) in copies {
            let copy = copy + if matches!(exon, Exon) { 0.0 } else { MORE };
            add(Plain, exon, copy + FIRST_EXON);
            add(Intron, exon, copy + if way.may_splice() { NEXT_EXON } else { FIRST_EXON });
        }
        add(Plain, Gain, gain + GAIN);
        add(Missing, Plain, deletion + DELETION_END);
    } else {
        let next = if way.may_splice() && way != Way::Unseen { Intron } else { Plain };
        for (exon, copy) in copies {
            add(exon, next, copy + EXON_END);
        }
        add(Gain, Plain, gain + GAIN_END);
        add(Plain, Missing, deletion + DELETION);
    }
}

/// One end's half of the decibels against the [split](End::split) of a `copy`. A deletion's is even.
fn against_split(copy: State, [skipping, straight]: [f64; 2]) -> f64 {
    let own = SHARES[PLAIN + DOUBLING - STEPS[copy as usize]];
    -nats(skipping * libm::log(2.0 * (1.0 - own)) + straight * libm::log(2.0 * own)) / 2.0
}

/// The chance that what has this `mean` length lasts over a short one.
fn lasts(mean: f64, length: f64) -> f64 {
    mean / (mean + length)
}

/// Poisson's likelihoods of the fragments that are `seen`, if so many are `usual`.
fn fits([seen, usual]: [f64; 2]) -> Table {
    /// One leg can rule nothing out by more than this logarithm.
    const WORST: f64 = -40.0;
    // A depth that no level reaches is no reason for a further copy.
    let seen = seen.clamp(usual * SHARES[DOUBLING], usual * SHARES[DOUBLING + LEVELS - 1]);
    let base = libm::log(usual / seen);
    let fits: [f64; DEPTHS] = array::from_fn(|step| {
        let ratio = base + logarithm(step as f64 - PLAIN as f64);
        libm::exp((seen * ratio + seen - usual * SHARES[step]).max(WORST))
    });
    STEPS.map(|first| array::from_fn(|level| fits[first + level]))
}

/// That of the ratio of two levels which are so many `steps` apart.
fn logarithm(steps: f64) -> f64 {
    steps * std::f64::consts::LN_2 / DOUBLING as f64
}

/// The table in which each row is the sum of the old rows, each with these `odds` from the old to the new.
fn mix(table: &Table, odds: impl Fn(usize, usize) -> f64) -> Table {
    array::from_fn(|new| {
        let mut row = [0.0; LEVELS];
        for (old, odds) in (0..STATES).map(|old| (old, odds(old, new))).filter(|it| it.1 > 0.0) {
            row.iter_mut().zip(&table[old]).for_each(|(sum, it)| *sum += odds * it);
        }
        row
    })
}

fn dot(a: &[f64; LEVELS], b: &[f64; LEVELS]) -> f64 {
    // Several sums at once, in a fixed order, make a vector loop.
    let mut sums = [0.0; 4];
    for (a, b) in a.as_chunks::<4>().0.iter().zip(b.as_chunks::<4>().0) {
        sums = array::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
    }
    sums.iter().sum()
}
