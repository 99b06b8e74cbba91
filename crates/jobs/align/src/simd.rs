//! Choosing vector instructions at run time.
//!
//! The hot loops are plain Rust on integers, compiled once for each level. So all levels give the
//! same answers, and the hosts of one job may differ.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod x86;

use std::{array, env, sync::LazyLock};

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
        static CHOSEN: LazyLock<Simd> = LazyLock::new(Simd::choose);
        *CHOSEN
    }

    fn choose() -> Self {
        // Setting it gains no speed: aligning takes as long with AVX2 as with AVX-512, and longer
        // without either. So it is off. Set it to test a narrower path, or to rule out a
        // processor's fault. See journal/aligner-work.md.
        let wanted = env::var("LOGSTEP_SIMD").unwrap_or_default();
        let available = Self::available();
        let named = available.iter().find(|simd| simd.name() == wanted);
        named.or(available.last()).copied().unwrap_or(Self(Level::Portable))
    }

    /// All that the processor has, narrowest first.
    pub fn available() -> Vec<Self> {
        let levels = [Level::Portable].into_iter();
        #[cfg(target_arch = "x86_64")]
        let levels = levels.chain(x86::levels());
        levels.map(Self).collect()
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
        self.specialize(
            #[inline(always)]
            |_| work(),
        )
    }

    /// As [`run`](Self::run). `work` gets `self` back as a constant, so that the methods below
    /// need not choose again.
    #[inline(always)]
    pub fn specialize<T>(self, work: impl FnOnce(Self) -> T) -> T {
        match self.0 {
            Level::Portable => work(Self(Level::Portable)),
            // SAFETY: A `Simd` is made only for a level that the processor has.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::with_avx2(work) },
            // SAFETY: As above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::with_avx512(work) },
        }
    }

    /// Whether each little-endian number of two `bytes`, if it is halved, is under `half`, and whether
    /// it is at most that. The answer is the bit of its second byte.
    #[inline(always)]
    pub(crate) fn compare_halved(self, bytes: &[u8; 64], half: u16) -> [u64; 2] {
        match self.0 {
            Level::Portable => bytes.as_chunks().0.iter().rev().fold([0; 2], |bits, &two| {
                let order = (u16::from_le_bytes(two) >> 1).cmp(&half);
                [
                    bits[0] << 2 | u64::from(order.is_lt()) << 1,
                    bits[1] << 2 | u64::from(order.is_le()) << 1,
                ]
            }),
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Avx512 => unsafe { x86::compare_halved_with_avx2(bytes, half) },
        }
    }

    /// The low and the high bit of the code of each of `letters`, and whether it is one of `ACGT`. The
    /// lowest bit is for the first letter, or for the last if they are read `backwards`.
    #[inline(always)]
    pub(crate) fn planes(self, mut letters: [u8; 64], backwards: bool) -> [u64; 3] {
        // Bits 1 and 2 of A, C, G and T count 0, 1, 3 and 2.
        let [low, high, known] = match self.0 {
            Level::Portable => {
                if backwards {
                    letters.reverse();
                }
                let known = letters
                    .map(|it| u8::from((it == b'A') | (it == b'C') | (it == b'G') | (it == b'T')));
                [gather(letters, 1), gather(letters, 2), gather(known, 0)]
            }
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Avx512 => unsafe { x86::planes_with_avx2(letters, backwards) },
        };
        [low ^ high, high, known]
    }

    /// The letters of 32 `codes` of two bits, the lowest first.
    #[inline(always)]
    pub(crate) fn letters(self, codes: u64) -> [u8; 32] {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2() {
            // SAFETY: As in `specialize`.
            return unsafe { x86::letters_with_avx2(codes) };
        }
        let fours = codes.to_le_bytes().map(|byte| UNPACKED[usize::from(byte)]);
        fours.as_flattened().as_chunks().0[0]
    }

    /// Whether it includes AVX2, BMI and `popcnt`.
    #[inline(always)]
    pub fn has_avx2(self) -> bool {
        self.0 != Level::Portable
    }

    /// The `bytes` at these `places`, each of which is under 16.
    #[inline(always)]
    pub fn pick(self, bytes: &[u8; 16], places: [u8; 8]) -> [u8; 8] {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2() {
            // SAFETY: As in `specialize`.
            return unsafe { x86::pick_with_avx2(bytes, places) };
        }
        places.map(|place| bytes[usize::from(place % 16)])
    }

    /// A bit for each byte that is the same in both.
    #[inline(always)]
    pub fn equal(self, one: &[u8; 64], two: &[u8; 64]) -> u64 {
        match self.0 {
            Level::Portable => gather(array::from_fn(|at| u8::from(one[at] == two[at])), 0),
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::equal_with_avx2(one, two) },
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::equal_with_avx512(one, two) },
        }
    }
}

/// Asks for the cache line of `bytes[at]`. It need not exist.
#[inline(always)]
pub fn prefetch(bytes: &[u8], at: usize) {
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

/// The four letters that each byte stands for.
static UNPACKED: [[u8; 4]; 256] = {
    let mut table = [[0; 4]; 256];
    let mut i = 0;
    while i < 1024 {
        table[i / 4][i % 4] = b"ACGT"[(i / 4) >> (i % 4 * 2) & 3];
        i += 1;
    }
    table
};

/// Bit number `bit` of each byte. A multiplication gathers eight at a time.
#[inline(always)]
fn gather(bytes: [u8; 64], bit: u32) -> u64 {
    bytes.as_chunks().0.iter().rev().fold(0, |bits, &eight| {
        let spread = u64::from_le_bytes(eight) >> bit & u64::from_le_bytes([1; 8]);
        bits << 8 | spread.wrapping_mul(0x0102_0408_1020_4080) >> 56
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_level_spells_the_same_letters() {
        let mut rng = fastrand::Rng::with_seed(1);
        for codes in (0..100).map(|_| rng.u64(..)) {
            let expected = array::from_fn(|at| b"ACGT"[(codes >> (2 * at) & 3) as usize]);
            Simd::available().iter().for_each(|simd| assert_eq!(simd.letters(codes), expected));
        }
    }
}
