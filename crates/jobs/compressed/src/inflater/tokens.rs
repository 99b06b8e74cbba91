//! Cuts a block's bits into tokens, at several places side by side.
//!
//! A Huffman code synchronises itself: a decoder that starts at any bit gives nonsense, until by chance
//! it stops where a true token starts. That takes about 15 tokens, and from there on it is right. So in
//! a *round*, several *lanes* start at even distances, and each runs a little way into the next. Tokens
//! are taken from a lane only from a bit at which true ones have ended.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::{
    TRUNCATED,
    code::{Codes, Meaning, Words},
    with_avx2,
};
use crate::input::Input;

const LANES: usize = 4;

/// So many tokens are usually taken from one load of the input, which has at least [`LOADED_BITS`].
const GROUP: usize = 3;
const LOADED_BITS: u32 = 57;

const LANE_GROUPS: usize = 128;
pub const LANE_TOKENS: usize = GROUP * LANE_GROUPS;

/// About so many of a lane's tokens lie within the next lane.
const OVERLAP_TOKENS: usize = 16;

/// What a round can reach. A load of eight bytes may start at any of its bits.
const ROUND_BITS: u32 = 1 << 16;
type RoundBytes = [u8; ROUND_BITS as usize / 8 + 8];

/// Some tokens: the meaning of each, and the input from each of its words on.
pub struct Tokens<'a> {
    pub meanings: &'a [Meaning],
    pub inputs: [&'a [u32]; 2],
}

pub struct Tokenizer {
    codes: Codes,
    /// The first lane is always right. It is also used to bridge the gaps between the others.
    lanes: [Lane; LANES],
    /// The lane whose tokens are being taken, and those that are left. Nothing between rounds.
    unread: Option<(usize, Range<usize>)>,
    /// Between the starts of two lanes. It follows the size of the latest tokens.
    spacing_bits: u32,
    /// How many of the round's bits the file has.
    known_bits: u32,
}

struct Lane {
    meanings: [Meaning; LANE_TOKENS],
    inputs: [[u32; LANE_TOKENS]; 2],
    /// The bit of the round at which each group starts, and that at which the last ends.
    starts: [u32; LANE_GROUPS + 1],
}

impl Tokenizer {
    pub fn new() -> Box<Self> {
        const EMPTY: Lane =
            Lane { meanings: [Meaning::INVALID; _], inputs: [[0; _]; _], starts: [0; _] };
        Box::new(Self {
            codes: Codes::EMPTY,
            lanes: [EMPTY; _],
            unread: None,
            spacing_bits: 12 * LANE_TOKENS as u32,
            known_bits: 0,
        })
    }

    /// See [`Codes::build`].
    pub fn start_block(&mut self, lengths: &[u8], distances: &[u8], literals: u32) {
        self.codes.build(lengths, distances, literals);
        self.unread = None;
    }

    /// Some of the next tokens, which stay unread. Those after the end of the block are nonsense.
    pub fn peek(&mut self, input: &mut Input) -> Result<Tokens<'_>> {
        let mut unread = self.unread.take();
        if let Some((lane, tokens)) = unread.take_if(|(_, tokens)| Range::is_empty(tokens)) {
            let bit = self.lanes[lane].start_of(tokens.start);
            unread = with_round(input, |bytes, _| self.tokens_from(bytes, bit))?;
            unread.take_if(|(_, tokens)| Range::is_empty(tokens));
            if unread.is_none() {
                input.consume_to_bit(bit as usize);
            }
        }
        let unread = match unread {
            Some(unread) => unread,
            None => with_round(input, |bytes, known| self.start_round(bytes, known))?,
        };
        let (lane, tokens) = self.unread.insert(unread).clone();
        ensure!(!tokens.is_empty(), TRUNCATED);
        let Lane { meanings, inputs, .. } = &self.lanes[lane];
        let inputs = inputs.each_ref().map(|inputs| &inputs[tokens.clone()]);
        Ok(Tokens { meanings: &meanings[tokens], inputs })
    }

    /// Marks tokens that [`peek`](Self::peek) gave as read.
    pub fn consume(&mut self, count: usize) {
        self.unread.iter_mut().for_each(|(_, tokens)| tokens.start += count);
    }

    /// Moves the input, which stays at the start of a round, past the tokens that have been read.
    pub fn end_round(&mut self, input: &mut Input) {
        if let Some((lane, tokens)) = self.unread.take() {
            input.consume_to_bit(self.lanes[lane].start_of(tokens.start) as usize);
        }
    }

    /// Fills all lanes from the `known` bits, and gives the first's tokens.
    fn start_round(&mut self, bytes: &RoundBytes, known: Range<u32>) -> (usize, Range<usize>) {
        for (number, lane) in (0..).zip(&mut self.lanes) {
            lane.starts[0] = known.start + number * self.spacing_bits;
        }
        with_avx2(
            #[inline(always)]
            || {
                for group in 0..LANE_GROUPS {
                    decode_group(&mut self.lanes, group, &self.codes, bytes);
                }
            },
        );
        let bits: u32 = self.lanes.iter().map(|it| it.starts[LANE_GROUPS] - it.starts[0]).sum();
        let spacing = bits as usize * (LANE_TOKENS - OVERLAP_TOKENS) / (LANES * LANE_TOKENS);
        (self.spacing_bits, self.known_bits) = (spacing as u32, known.end);
        self.known(0, 0..LANE_TOKENS)
    }

    /// More of this round's tokens, if a true one starts at `bit`.
    fn tokens_from(&mut self, bytes: &RoundBytes, mut bit: u32) -> Option<(usize, Range<usize>)> {
        let (bridge, others) = self.lanes.split_first_mut()?;
        let (lane, Lane { starts, .. }) =
            (1..).zip(&*others).find(|(_, lane)| bit < lane.starts[LANE_GROUPS])?;
        let (mut group, mut bridged) = (starts.partition_point(|&start| start < bit), 0);
        while group < LANE_GROUPS && starts[group] != bit && bridged < LANE_TOKENS {
            bit = bridge.decode_slowly(bridged..bridged + 1, bit, &self.codes, bytes);
            bridged += 1;
            group += starts[group..].iter().take_while(|&&start| start < bit).count();
        }
        Some(match bridged {
            0 => self.known(lane, GROUP * group..LANE_TOKENS),
            _ => self.known(0, 0..bridged),
        })
    }

    /// Those of a lane's `tokens` that lie wholly within the known bits.
    fn known(&self, lane: usize, mut tokens: Range<usize>) -> (usize, Range<usize>) {
        while !tokens.is_empty() && self.lanes[lane].start_of(tokens.end) > self.known_bits {
            tokens.end -= 1;
        }
        (lane, tokens)
    }
}

/// Decodes this `group` of each lane. Each lane's look-ups wait for each other, so the lanes take turns.
#[inline(always)]
fn decode_group(lanes: &mut [Lane; LANES], group: usize, codes: &Codes, bytes: &RoundBytes) {
    let tokens = GROUP * group..GROUP * (group + 1);
    let mut inputs = [0; LANES];
    for (input, lane) in inputs.iter_mut().zip(&*lanes) {
        *input = load(bytes, lane.starts[group]);
    }
    for token in 0..GROUP {
        for (input, lane) in inputs.iter_mut().zip(&mut *lanes) {
            lane.set(GROUP * group + token, codes.take_quickly(input));
        }
    }
    for lane in lanes {
        let (bit, meanings) = (lane.starts[group], &lane.meanings[tokens.clone()]);
        let bits = meanings.iter().fold(0u8, |sum, it| sum.wrapping_add(it.bits() as u8));
        lane.starts[group + 1] = bit.wrapping_add(bits.into());
        if u32::from(bits) > LOADED_BITS {
            lane.decode_slowly(tokens.clone(), bit, codes, bytes);
        }
    }
}

impl Lane {
    /// Decodes these `tokens` one by one from `bit` on, and says where they end.
    #[cold]
    fn decode_slowly(
        &mut self,
        tokens: Range<usize>,
        mut bit: u32,
        codes: &Codes,
        bytes: &RoundBytes,
    ) -> u32 {
        self.starts[tokens.start.div_ceil(GROUP)] = bit;
        for token in tokens.clone() {
            let words = codes.next(load(bytes, bit));
            self.set(token, words);
            bit += words.0.bits();
        }
        self.starts[tokens.end.div_ceil(GROUP)] = bit;
        bit
    }

    #[inline(always)]
    fn set(&mut self, token: usize, words: Words) {
        (self.meanings[token], [self.inputs[0][token], self.inputs[1][token]]) = words;
    }

    /// The bit at which a token starts, or at which the last ends.
    fn start_of(&self, token: usize) -> u32 {
        let before = &self.meanings[token - token % GROUP..token];
        self.starts[token / GROUP] + before.iter().map(|it| it.bits()).sum::<u32>()
    }
}

/// The input from `bit` on. Past the round's end it is nonsense.
#[inline(always)]
fn load(bytes: &RoundBytes, bit: u32) -> u64 {
    let eight = bytes[(bit % ROUND_BITS / 8) as usize..].first_chunk();
    eight.map_or(0, |&eight| u64::from_le_bytes(eight)) >> (bit % 8)
}

/// Gives `work` the bytes of the round that starts where the input is, and which of their bits are unread
/// ones of the file.
fn with_round<T>(input: &mut Input, work: impl FnOnce(&RoundBytes, Range<u32>) -> T) -> Result<T> {
    let (bytes, first_bit) = input.peek_bits(size_of::<RoundBytes>())?;
    let known = first_bit as u32..ROUND_BITS.min(8 * bytes.len() as u32);
    Ok(match bytes.first_chunk() {
        Some(bytes) => work(bytes, known),
        None => work(&std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)), known),
    })
}
