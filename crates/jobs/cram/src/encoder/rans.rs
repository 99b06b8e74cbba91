//! CRAM 3.0's rANS, for several blocks at once.
//!
//! The format gives a block only four states, each of which waits some twenty cycles for its last symbol.
//! Four blocks have sixteen, which fill two vectors. When one block ends, the next takes its lanes. A block's
//! bytes do not depend on those beside it. See `journal/cram-lanes.md` and `journal/whole-containers.md`.

mod states;
mod table;

use logstep_align::{Simd, prefetch};

use self::table::{Fit, Table, index};

/// The blocks that are encoded at once.
const BLOCKS: usize = 4;
const STATES: usize = 4;
const LANES: usize = BLOCKS * STATES;

/// The symbols that may follow one context share so many, less one.
const SLOT_BITS: u32 = 12;
const SLOTS: u32 = 1 << SLOT_BITS;
const LEAST_STATE: u32 = 1 << 23;

/// A symbol's *step* is its first slot, and its frequency from this bit on. So those upper bits are also
/// the least state that must give up a byte before it can take the symbol.
const FREQUENCY_SHIFT: u32 = 19;

/// The step that leaves a state as it is, for lanes that have no symbol.
const IDLE: u32 = SLOTS << FREQUENCY_SHIFT;

/// Each lane's steps are looked up so many at a time.
const ROUND: usize = 64;

/// Encodes blocks, each of which its owner knows by a `T`.
pub struct Rans<T> {
    simd: Simd,
    states: [u32; LANES],
    tables: [Table; BLOCKS],
    begun: [Option<Begun<T>>; BLOCKS],
}

/// A block, and what it has become.
pub struct Packed<T> {
    pub tag: T,
    pub block: Vec<u8>,
    pub packed: Vec<u8>,
}

/// A block that has lanes. It is taken backwards, and so written, since a decoder starts with what was encoded last.
struct Begun<T> {
    so_far: Packed<T>,
    order: Order,
    fit: Fit,
    rounds_left: usize,
}

/// What a symbol's context is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// Always zero. The states take turns.
    Zero,
    /// The symbol before. Each state has a quarter of the block, which starts after a zero.
    One,
}

/// The steps of some symbols of each lane. A block's lanes are its states, last first.
type Round = [[u32; LANES]; ROUND];

impl Order {
    /// The symbols of a `block` from the first of each lane on. In order 1 the last state has the remainder too.
    fn lanes(self, block: &[u8]) -> [&[u8]; STATES] {
        let length = block.len() / STATES;
        [3, 2, 1, 0].map(|state| match (self, state) {
            (Self::Zero, _) => block.get(state..).unwrap_or_default(),
            (Self::One, 3) => &block[state * length..],
            (Self::One, _) => &block[state * length..][..length],
        })
    }
}

impl<T> Rans<T> {
    pub fn new(simd: Simd) -> Self {
        let tables = std::array::from_fn(|_| Table::new());
        Self { simd, states: [LEAST_STATE; LANES], tables, begun: Default::default() }
    }

    /// Begins on a `block`, which must not be empty. If that leaves no lanes free, it [ends](Self::pop) one.
    pub fn push(&mut self, tag: T, order: Order, block: Vec<u8>) -> Option<Packed<T>> {
        let place = self.begun.iter().position(Option::is_none).expect("a place is kept free");
        let fit = self.tables[place].fit(self.simd, order, &block);
        let rounds_left = (block.len() / STATES + block.len() % STATES).div_ceil(ROUND);
        let so_far = Packed { tag, packed: Vec::with_capacity(block.len() / 8), block };
        self.begun[place] = Some(Begun { so_far, order, fit, rounds_left });
        self.begun.iter().all(Option::is_some).then(|| self.pop())?
    }

    /// Works on all blocks that it has until one ends, and gives that.
    pub fn pop(&mut self) -> Option<Packed<T>> {
        let left = |place: usize| Some((self.begun[place].as_ref()?.rounds_left, place));
        let (rounds, place) = (0..BLOCKS).filter_map(left).min()?;
        self.simd.specialize(
            #[inline(always)]
            |simd| self.run(simd, rounds),
        );
        let Begun { mut so_far, order, fit, .. } = self.begun[place].take()?;
        self.tables[place].clear(&fit);
        let (bytes, states) = (&mut so_far.packed, &mut self.states[STATES * place..][..STATES]);
        bytes.extend(states.iter().flat_map(|state| state.to_be_bytes()));
        states.fill(LEAST_STATE);
        bytes.extend(fit.bytes.iter().rev());
        let sizes = [so_far.block.len(), bytes.len()].map(|size| (size as u32).to_be_bytes());
        bytes.extend(sizes.as_flattened());
        bytes.push(order as u8);
        bytes.reverse();
        Some(so_far)
    }

    /// Takes all blocks through so many `rounds`.
    #[inline(always)]
    fn run(&mut self, simd: Simd, rounds: usize) {
        let Self { states, tables, begun, .. } = self;
        let blocks = begun.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        let mut usual_steps = [IDLE; LANES];
        for (place, steps) in usual_steps.as_chunks_mut::<STATES>().0.iter_mut().enumerate() {
            if let Some(usual) = begun[place].as_ref().and_then(|it| it.fit.usual) {
                steps.fill(tables[place].step(index(usual, usual) as u16));
            }
        }
        let (mut round, mut bytes) = ([usual_steps; ROUND], [[0; _]; _]);
        for _ in 0..rounds {
            for (place, block) in begun.iter_mut().enumerate() {
                if let Some(block) = block {
                    block.rounds_left -= 1;
                    block.look_up(simd, &tables[place], place, &mut round);
                }
            }
            let ends = states::take(simd, states, &round, blocks, &mut bytes);
            for ((block, bytes), end) in begun.iter_mut().zip(&bytes).zip(ends) {
                if let Some(block) = block {
                    block.so_far.packed.extend_from_slice(&bytes[..end]);
                }
            }
            round.fill(usual_steps);
        }
    }
}

impl<T> Begun<T> {
    /// Fills the lanes of its `place` in the `round` that is due. They have the step of its usual symbol already.
    #[inline(always)]
    fn look_up(&self, simd: Simd, table: &Table, place: usize, round: &mut Round) {
        let (order, block) = (self.order, &self.so_far.block);
        let (first, lanes) = (self.rounds_left * ROUND, STATES * (place % BLOCKS)..);
        let step_of = |context, symbol| table.step(index(context, symbol) as u16);
        if order == Order::Zero
            && let Some(symbols) = block.get(STATES * first..STATES * (first + ROUND))
        {
            for (steps, &[a, b, c, d]) in round.iter_mut().zip(symbols.as_chunks().0) {
                let own = [step_of(0, d), step_of(0, c), step_of(0, b), step_of(0, a)];
                steps[lanes.clone()][..STATES].copy_from_slice(&own);
            }
            return;
        }
        for (lane, symbols) in lanes.zip(order.lanes(block)) {
            let lane = lane % LANES;
            let window = symbols.get(first.wrapping_sub(1)..).filter(|_| order == Order::One);
            let Some(window) = window.and_then(<[u8]>::first_chunk::<{ ROUND + 1 }>) else {
                for (at, steps) in (first..).zip(&mut *round) {
                    let (context, symbol) = match order {
                        Order::Zero => (&0, symbols.get(STATES * at)),
                        Order::One => {
                            (symbols.get(at.wrapping_sub(1)).unwrap_or(&0), symbols.get(at))
                        }
                    };
                    steps[lane] = symbol.map_or(IDLE, |&it| step_of(*context, it));
                }
                continue;
            };
            prefetch(symbols, first.wrapping_sub(2 * ROUND));
            let mut indexes = [0; ROUND];
            for (at, it) in indexes.iter_mut().enumerate() {
                *it = index(window[at], window[at + 1]) as u16;
            }
            let (Some(usual), [before, own @ ..]) = (self.fit.usual, window) else {
                for (steps, index) in round.iter_mut().zip(indexes) {
                    steps[lane] = table.step(index);
                }
                continue;
            };
            let unusual = !simd.equal(own, &[usual; ROUND]);
            let mut left = unusual | unusual << 1 | u64::from(*before != usual);
            // A few needless look-ups cost less than a loop whose end cannot be foreseen.
            while left != 0 {
                for _ in 0..8 {
                    let at = left.trailing_zeros() as usize % ROUND;
                    round[at][lane] = table.step(indexes[at]);
                    left &= left.wrapping_sub(1);
                }
            }
        }
    }
}
