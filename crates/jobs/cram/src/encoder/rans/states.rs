//! The arithmetic of rANS, on the states of all blocks at once.

use logstep_align::Simd;

use super::{BLOCKS, FREQUENCY_SHIFT, LANES, ROUND, Round, SLOT_BITS, SLOTS, STATES};

/// No state gives up more than two bytes a step.
const ROOM: usize = 2 * STATES * ROUND;

/// What a block's states give up in a round. A whole word is stored each time, which spares a branch.
type Bytes = [u8; ROOM + 8];

/// Has the `states` of so many `blocks` take the steps of a `round`, last first. Says how many `bytes` each
/// block's have given up.
#[inline(always)]
#[allow(unsafe_code)]
pub fn take(
    simd: Simd,
    states: &mut [u32; LANES],
    round: &Round,
    blocks: usize,
    bytes: &mut [Bytes; BLOCKS],
) -> [usize; BLOCKS] {
    match simd.has_avx2() {
        #[cfg(target_arch = "x86_64")]
        true => {
            let take = if blocks <= 2 { take_with_avx2::<1> } else { take_with_avx2::<2> };
            // SAFETY: The processor has AVX2 and `popcnt`.
            unsafe { take(states, round, bytes) }
        }
        _ => take_portably(states, round, &mut bytes[..blocks]),
    }
}

fn take_portably(states: &mut [u32; LANES], round: &Round, bytes: &mut [Bytes]) -> [usize; BLOCKS] {
    std::array::from_fn(|block| {
        let Some(bytes) = bytes.get_mut(block) else { return 0 };
        let (mut own, mut end) = (states.as_chunks::<STATES>().0[block], 0);
        for steps in round.iter().rev() {
            for (state, step) in own.iter_mut().zip(steps.as_chunks::<STATES>().0[block]) {
                let (frequency, top) = (step >> FREQUENCY_SHIFT, *state >> FREQUENCY_SHIFT);
                let given = usize::from(top >= frequency) + usize::from(top >> 8 >= frequency);
                bytes[end % ROOM..][..4].copy_from_slice(&state.to_le_bytes());
                end += given;
                let kept = *state >> (8 * given);
                *state = ((kept / frequency) << SLOT_BITS) + kept % frequency + step % SLOTS;
            }
        }
        states.as_chunks_mut().0[block] = own;
        end
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
#[expect(unsafe_code)]
#[inline(never)]
fn take_with_avx2<const HALVES: usize>(
    states: &mut [u32; LANES],
    round: &Round,
    bytes: &mut [Bytes; BLOCKS],
) -> [usize; BLOCKS] {
    use std::{arch::x86_64::*, mem::transmute};

    /// The bytes that a block's states give up, by a bit for each that gives one and then for each that
    /// gives a second.
    static GIVEN: [[u8; 8]; 256] = {
        let (mut table, mut index, mut count) = ([[0; 8]; 256], 0, 0);
        while index < 8 * 256 {
            let (bits, state, byte) = (index / 8, index / 2 % STATES, index % 2);
            table[bits][count] = (4 * state + byte) as u8;
            index += 1;
            count = if index % 8 == 0 { 0 } else { count + (bits >> (STATES * byte + state) & 1) };
        }
        table
    };

    // SAFETY: Both types are 64 bytes of integers.
    let vectors = |lanes| unsafe { transmute::<[u32; LANES], [__m256i; 2]>(lanes) };
    let all = |number: u32| _mm256_set1_epi32(number as i32);
    // By this, a quotient of floats is never too large, and at most one too small.
    let nearly_one = _mm256_set1_ps(1.0 - 4.0 * f32::EPSILON);
    let (mut halves, mut ends) = (vectors(*states), [0; BLOCKS]);
    for steps in round.iter().rev() {
        for (half, (state, step)) in halves[..HALVES].iter_mut().zip(vectors(*steps)).enumerate() {
            let most = _mm256_sub_epi32(_mm256_or_si256(step, all(SLOTS - 1)), all(SLOTS));
            let gives_one = _mm256_cmpgt_epi32(*state, most);
            let gives_two = _mm256_cmpgt_epi32(_mm256_srli_epi32::<8>(*state), most);
            let givers = _mm256_packs_epi32(gives_one, gives_two);
            let givers = _mm256_movemask_epi8(_mm256_packs_epi16(givers, givers)) as u32;
            let givers = [givers & 255, givers >> 24];
            let [first, second] = givers.map(|it| i64::from_le_bytes(GIVEN[it as usize]));
            let places =
                _mm256_blend_epi32::<0xf0>(_mm256_set1_epi64x(first), _mm256_set1_epi64x(second));
            let given = _mm256_shuffle_epi8(*state, places);
            let given = [_mm256_extract_epi64::<0>(given), _mm256_extract_epi64::<2>(given)];
            for which in 0..2 {
                let (bytes, end) = (&mut bytes[2 * half + which], &mut ends[2 * half + which]);
                bytes[*end % ROOM..][..8].copy_from_slice(&given[which].to_le_bytes());
                *end += givers[which].count_ones() as usize;
            }

            // The division need not wait for the shift, which can as well follow it.
            let shift =
                _mm256_madd_epi16(_mm256_add_epi32(gives_one, gives_two), all(-8i16 as u16 as u32));
            let frequency = _mm256_srli_epi32::<{ FREQUENCY_SHIFT as i32 }>(step);
            let inverse = _mm256_div_ps(nearly_one, _mm256_cvtepi32_ps(frequency));
            let quotient = _mm256_cvttps_epi32(_mm256_mul_ps(_mm256_cvtepi32_ps(*state), inverse));
            let [kept, quotient] = [*state, quotient].map(|it| _mm256_srlv_epi32(it, shift));
            let product = _mm256_mullo_epi32(quotient, frequency);
            let is_exact = _mm256_cmpgt_epi32(product, _mm256_sub_epi32(kept, frequency));
            let missing = _mm256_andnot_si256(is_exact, _mm256_sub_epi32(all(SLOTS), frequency));
            let sum = _mm256_add_epi32(kept, _mm256_and_si256(step, all(SLOTS - 1)));
            let sum = _mm256_add_epi32(sum, _mm256_slli_epi32::<{ SLOT_BITS as i32 }>(quotient));
            *state = _mm256_add_epi32(_mm256_sub_epi32(sum, product), missing);
        }
    }
    // SAFETY: As above.
    *states = unsafe { transmute::<[__m256i; 2], [u32; LANES]>(halves) };
    ends
}
