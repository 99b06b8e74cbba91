//! Choosing vector instructions at run time.
//!
//! The hot loops are plain Rust on integers, compiled once for each level. So all levels give the
//! same answers, and the hosts of one job may differ.

#![allow(unsafe_code)]

use std::env;

/// A set of instructions that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Simd(Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Simd {
    /// The widest that the processor has. `LOGSTEP_SIMD=portable` or `avx2` picks a narrower one.
    pub fn detect() -> Self {
        let wanted = env::var("LOGSTEP_SIMD").unwrap_or_default();
        let available = Self::available();
        let named = available.iter().find(|simd| simd.name() == wanted);
        named.or(available.last()).copied().unwrap_or(Self(Level::Portable))
    }

    /// All that the processor has, narrowest first.
    pub fn available() -> Vec<Self> {
        let mut levels = vec![Level::Portable];
        #[cfg(target_arch = "x86_64")]
        levels.extend(x86::levels());
        levels.into_iter().map(Self).collect()
    }

    /// As in `LOGSTEP_SIMD`.
    pub fn name(self) -> &'static str {
        match self.0 {
            Level::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
        }
    }

    /// Calls `work`. Whatever is inlined into it may use these instructions, so mark it, and the
    /// hot functions that it calls, `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self.0 {
            Level::Portable => work(),
            // SAFETY: A `Simd` is made only for a level that the processor has.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::with_avx2(work) },
            // SAFETY: As above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::with_avx512(work) },
        }
    }

    /// For each of `letters`, a bit for each byte of `text` that equals it.
    #[inline(always)]
    pub(crate) fn find(self, text: &[u8; 64], letters: [u8; 4]) -> [u64; 4] {
        match self.0 {
            Level::Portable => letters.map(|letter| find_portably(text, letter)),
            // SAFETY: As in `run`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::find_with_avx2(text, letters) },
            // SAFETY: As in `run`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::find_with_avx512(text, letters) },
        }
    }
}

/// Asks for the cache line of `bytes[at]`. It need not exist.
#[inline(always)]
pub(crate) fn prefetch(bytes: &[u8], at: usize) {
    let address = bytes.as_ptr().wrapping_add(at);
    // SAFETY: A prefetch cannot fault, and every x86-64 processor has the instruction.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: A prefetch cannot fault.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Eight bytes at a time: marks the top bit of each that differs, then gathers those by multiplying.
#[inline(always)]
fn find_portably(text: &[u8; 64], letter: u8) -> u64 {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let gather = |eight: &[u8; 8]| {
        let difference = u64::from_le_bytes(*eight) ^ (EACH * u64::from(letter));
        let differs = (((difference & (EACH * 0x7f)) + EACH * 0x7f) | difference) >> 7;
        (!differs & EACH).wrapping_mul(0x0102_0408_1020_4080) >> 56
    };
    text.as_chunks().0.iter().rev().fold(0, |bits, eight| bits << 8 | gather(eight))
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::Level;

    pub fn levels() -> impl Iterator<Item = Level> {
        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        let avx2 = has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
        let avx512 = avx2
            && has!("avx512bw", "avx512dq", "avx512vl", "avx512vbmi2", "avx512vpopcntdq", "gfni");
        [(avx2, Level::Avx2), (avx512, Level::Avx512)]
            .into_iter()
            .filter_map(|(has, level)| has.then_some(level))
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi2,avx512vpopcntdq,gfni")]
    pub fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn find_with_avx2(text: &[u8; 64], letters: [u8; 4]) -> [u64; 4] {
        let mut found = [0; 4];
        for half in [0, 32] {
            // SAFETY: The 32 bytes lie in `text`.
            let bytes = unsafe { _mm256_loadu_si256(text[half..].as_ptr().cast()) };
            for (bits, letter) in found.iter_mut().zip(letters) {
                let equal = _mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(letter as i8));
                *bits |= u64::from(_mm256_movemask_epi8(equal) as u32) << half;
            }
        }
        found
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    pub fn find_with_avx512(text: &[u8; 64], letters: [u8; 4]) -> [u64; 4] {
        // SAFETY: `text` has 64 bytes.
        let bytes = unsafe { _mm512_loadu_si512(text.as_ptr().cast()) };
        let mut found = [0; 4];
        for (bits, letter) in found.iter_mut().zip(letters) {
            *bits = _mm512_cmpeq_epi8_mask(bytes, _mm512_set1_epi8(letter as i8));
        }
        found
    }
}
