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
pub fn shift_with_avx2<const N: usize>(lanes: [u8; N], up: bool, fill: u8) -> [u8; N] {
    let (mut shifted, vectors) = ([0; N], lanes.as_chunks().0);
    // SAFETY: Both types are 32 bytes of integers.
    let load = |index: usize| unsafe {
        transmute::<[u8; 32], __m256i>(*vectors.get(index).unwrap_or(&[fill; 32]))
    };
    for (index, out) in shifted.as_chunks_mut().0.iter_mut().enumerate() {
        let this = load(index);
        let vector = if up {
            _mm256_alignr_epi8::<15>(
                this,
                _mm256_permute2x128_si256::<0x21>(load(index.wrapping_sub(1)), this),
            )
        } else {
            _mm256_alignr_epi8::<1>(_mm256_permute2x128_si256::<0x21>(this, load(index + 1)), this)
        };
        // SAFETY: As above.
        *out = unsafe { transmute::<__m256i, [u8; 32]>(vector) };
    }
    shifted
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn shift_with_avx512<const N: usize>(lanes: [u8; N], up: bool, fill: u8) -> [u8; N] {
    let (mut shifted, vectors) = ([0; N], lanes.as_chunks().0);
    // SAFETY: Both types are 64 bytes of integers.
    let load = |index: usize| unsafe {
        transmute::<[u8; 64], __m512i>(*vectors.get(index).unwrap_or(&[fill; 64]))
    };
    for (index, out) in shifted.as_chunks_mut().0.iter_mut().enumerate() {
        let this = load(index);
        let vector = if up {
            _mm512_alignr_epi8::<15>(
                this,
                _mm512_alignr_epi64::<6>(this, load(index.wrapping_sub(1))),
            )
        } else {
            _mm512_alignr_epi8::<1>(_mm512_alignr_epi64::<2>(load(index + 1), this), this)
        };
        // SAFETY: As above.
        *out = unsafe { transmute::<__m512i, [u8; 64]>(vector) };
    }
    shifted
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn among_with_avx2(numbers: &[u32; 16], least: u32, count: u32) -> u16 {
    // SAFETY: Both types are 64 bytes of integers.
    let [low, high] = unsafe { transmute::<[u32; 16], [__m256i; 2]>(*numbers) };
    // It can compare only signed numbers.
    let signed = |number: u32| _mm256_set1_epi32(number.cast_signed() ^ i32::MIN);
    let bits = |half| {
        let among = _mm256_cmpgt_epi32(signed(count), _mm256_sub_epi32(half, signed(least)));
        _mm256_movemask_ps(_mm256_castsi256_ps(among)) as u16
    };
    bits(low) | bits(high) << 8
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn among_with_avx512(numbers: &[u32; 16], least: u32, count: u32) -> u16 {
    // SAFETY: Both types are 64 bytes of integers.
    let numbers = unsafe { transmute::<[u32; 16], __m512i>(*numbers) };
    let offsets = _mm512_sub_epi32(numbers, _mm512_set1_epi32(least.cast_signed()));
    _mm512_cmplt_epu32_mask(offsets, _mm512_set1_epi32(count.cast_signed()))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn equal_halved_with_avx2(bytes: &[u8; 64], half: u16) -> u32 {
    // SAFETY: Both types are 64 bytes of integers.
    let [low, high] = unsafe { transmute::<[u8; 64], [__m256i; 2]>(*bytes) };
    let half = _mm256_set1_epi16(half.cast_signed());
    let equal = |numbers| _mm256_cmpeq_epi16(_mm256_srli_epi16::<1>(numbers), half);
    // Packing interleaves the halves of its two vectors.
    let packed = _mm256_packs_epi16(equal(low), equal(high));
    _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed)).cast_unsigned()
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn pick_with_avx2(bytes: &[u8; 16], places: [u8; 8]) -> [u8; 8] {
    // SAFETY: Both types are 16 bytes of integers.
    let bytes = unsafe { transmute::<[u8; 16], __m128i>(*bytes) };
    let places = _mm_cvtsi64_si128(i64::from_le_bytes(places));
    _mm_cvtsi128_si64(_mm_shuffle_epi8(bytes, places)).to_le_bytes()
}
