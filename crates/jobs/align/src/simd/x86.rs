//! The levels of x86-64, and the few operations that a compiler does not find by itself.

use std::{arch::x86_64::*, mem::transmute};

use super::{Level, Simd};

pub fn levels() -> impl Iterator<Item = Level> {
    macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
    let avx2 = has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
    let avx512 =
        avx2 && has!("avx512bw", "avx512dq", "avx512vl", "avx512vbmi2", "avx512vpopcntdq", "gfni");
    [(avx2, Level::Avx2), (avx512, Level::Avx512)]
        .into_iter()
        .filter_map(|(has, level)| has.then_some(level))
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub fn with_avx2<T>(work: impl FnOnce(Simd) -> T) -> T {
    work(Simd(Level::Avx2))
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,avx512vpopcntdq,gfni")]
pub fn with_avx512<T>(work: impl FnOnce(Simd) -> T) -> T {
    work(Simd(Level::Avx512))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn equal_with_avx2(one: &[u8; 64], two: &[u8; 64]) -> u64 {
    // SAFETY: Both types are 64 bytes of integers.
    let [one, two] = unsafe { transmute::<[[u8; 64]; 2], [[__m256i; 2]; 2]>([*one, *two]) };
    let bits = |half: usize| {
        u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(one[half], two[half])) as u32)
    };
    bits(0) | bits(1) << 32
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn equal_with_avx512(one: &[u8; 64], two: &[u8; 64]) -> u64 {
    // SAFETY: Both types are 64 bytes of integers.
    let [one, two] = unsafe { transmute::<[[u8; 64]; 2], [__m512i; 2]>([*one, *two]) };
    _mm512_cmpeq_epi8_mask(one, two)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn planes_with_avx2(letters: [u8; 64], backwards: bool) -> [u64; 3] {
    // SAFETY: Both types are 64 bytes of integers.
    let [mut one, mut two] = unsafe { transmute::<[u8; 64], [__m256i; 2]>(letters) };
    // SAFETY: Both types are 32 bytes of integers.
    let twice = |bytes| unsafe { transmute::<[[u8; 16]; 2], __m256i>([bytes; 2]) };
    if backwards {
        let reversal = twice([15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0]);
        let reverse =
            |it| _mm256_permute4x64_epi64::<0b0100_1110>(_mm256_shuffle_epi8(it, reversal));
        (one, two) = (reverse(two), reverse(one));
    }
    // The table has the base with the same low four bits, or else a byte with other ones.
    let is_known = |it| _mm256_cmpeq_epi8(it, _mm256_shuffle_epi8(twice(*b"!A CT  G        "), it));
    let top_bits = |it| u64::from(_mm256_movemask_epi8(it).cast_unsigned());
    [
        top_bits(_mm256_slli_epi16::<6>(one)) | top_bits(_mm256_slli_epi16::<6>(two)) << 32,
        top_bits(_mm256_slli_epi16::<5>(one)) | top_bits(_mm256_slli_epi16::<5>(two)) << 32,
        top_bits(is_known(one)) | top_bits(is_known(two)) << 32,
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn compare_halved_with_avx2(bytes: &[u8; 64], half: u16) -> [u64; 2] {
    // SAFETY: Both types are 64 bytes of integers.
    let [low, high] = unsafe { transmute::<[u8; 64], [__m256i; 2]>(*bytes) };
    let [low, high] = [_mm256_srli_epi16::<1>(low), _mm256_srli_epi16::<1>(high)];
    let half = _mm256_set1_epi16(half.cast_signed());
    let greater = |a, b| u64::from(_mm256_movemask_epi8(_mm256_cmpgt_epi16(a, b)).cast_unsigned());
    [
        greater(half, low) | greater(half, high) << 32,
        !(greater(low, half) | greater(high, half) << 32),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn pick_with_avx2(bytes: &[u8; 16], places: [u8; 8]) -> [u8; 8] {
    // SAFETY: Both types are 16 bytes of integers.
    let bytes = unsafe { transmute::<[u8; 16], __m128i>(*bytes) };
    let places = _mm_cvtsi64_si128(i64::from_le_bytes(places));
    _mm_cvtsi128_si64(_mm_shuffle_epi8(bytes, places)).to_le_bytes()
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn letters_with_avx2(codes: u64) -> [u8; 32] {
    // SAFETY: Both types are 32 bytes of integers.
    let vector = |bytes: [u8; 32]| unsafe { transmute::<[u8; 32], __m256i>(bytes) };
    let sources = vector(std::array::from_fn(|lane| lane as u8 / 4));
    let bytes = _mm256_shuffle_epi8(_mm256_set1_epi64x(codes.cast_signed()), sources);
    // Each lane keeps its own code, in the lower or the upper half of its four low bits.
    let near = _mm256_and_si256(bytes, _mm256_set1_epi32(0x0000_0c03));
    let far = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), _mm256_set1_epi32(0x0c03_0000));
    let table = vector(*b"ACGTC   G   T   ACGTC   G   T   ");
    let letters = _mm256_shuffle_epi8(table, _mm256_or_si256(near, far));
    // SAFETY: As above.
    unsafe { transmute::<__m256i, [u8; 32]>(letters) }
}
