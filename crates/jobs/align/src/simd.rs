//! Choosing vector instructions at run time.
//!
//! The hot loops are plain Rust on integers, compiled once for each level. So all levels give the
//! same answers, and the hosts of one job may differ.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod x86;

use std::{env, sync::LazyLock};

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
        // Setting it gains no speed: a pair takes 4.4 µs on the portable path, 2.4 with AVX2 and
        // 2.2 with AVX-512. So it is off. Set it to test a narrower path, or to rule out a
        // processor's fault. See journal/aligner-speed.md.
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

    /// Moves each lane one place up or down, and puts `fill` in the place that is left. `N` is a
    /// multiple of 32. A compiler would go through memory, and stall on the unaligned load.
    #[inline(always)]
    pub(crate) fn shift<const N: usize>(self, lanes: [u8; N], up: bool, fill: u8) -> [u8; N] {
        match self.0 {
            Level::Portable => {
                let mut shifted = [fill; N];
                let (from, to) = if up { (0, 1) } else { (1, 0) };
                shifted[to..to + N - 1].copy_from_slice(&lanes[from..from + N - 1]);
                shifted
            }
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 if N == 64 => unsafe { x86::shift_with_avx512(lanes, up, fill) },
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Avx512 => unsafe { x86::shift_with_avx2(lanes, up, fill) },
        }
    }

    /// A vector with the bytes of `text` from `at` on, and how many others come before those. Near
    /// the end it starts early, and only a text that is too short is padded, with zeros.
    #[inline(always)]
    pub(crate) fn load(text: &[u8], at: usize) -> ([u8; 64], usize) {
        let start = at.min(text.len().saturating_sub(64));
        let mut vector = [0; 64];
        match text[start..].first_chunk() {
            Some(whole) => vector = *whole,
            None => vector[..text.len()].copy_from_slice(text),
        }
        (vector, at - start)
    }

    /// A bit for each of `numbers` that is among the `count` from `least` on, which may wrap round.
    /// `N` is a multiple of 16.
    #[inline(always)]
    pub(crate) fn among<const N: usize>(self, numbers: &[u32; N], least: u32, count: u32) -> u64 {
        let mut bits = 0;
        for sixteen in numbers.as_chunks::<16>().0.iter().rev() {
            let is_among = |lane: usize| u16::from(sixteen[lane].wrapping_sub(least) < count);
            let more = match self.0 {
                Level::Portable => (0..16).fold(0, |bits, lane| bits | is_among(lane) << lane),
                // SAFETY: As in `specialize`.
                #[cfg(target_arch = "x86_64")]
                Level::Avx2 => unsafe { x86::among_with_avx2(sixteen, least, count) },
                // SAFETY: As in `specialize`.
                #[cfg(target_arch = "x86_64")]
                Level::Avx512 => unsafe { x86::among_with_avx512(sixteen, least, count) },
            };
            bits = bits << 16 | u64::from(more);
        }
        bits
    }

    /// A bit for each little-endian number of two `bytes` that gives `half` if it is halved.
    #[inline(always)]
    pub(crate) fn equal_halved(self, bytes: &[u8; 64], half: u16) -> u32 {
        match self.0 {
            Level::Portable => {
                bytes.as_chunks().0.iter().rev().fold(0, |bits, &two| {
                    bits << 1 | u32::from(u16::from_le_bytes(two) >> 1 == half)
                })
            }
            // SAFETY: As in `specialize`.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Avx512 => unsafe { x86::equal_halved_with_avx2(bytes, half) },
        }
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
            Level::Portable => equal_portably(one, two),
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

/// Eight bytes at a time: marks the top bit of each that differs, then gathers those by multiplying.
#[inline(always)]
fn equal_portably(one: &[u8; 64], two: &[u8; 64]) -> u64 {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let gather = |(one, two): (&[u8; 8], &[u8; 8])| {
        let difference = u64::from_le_bytes(*one) ^ u64::from_le_bytes(*two);
        let differs = (((difference & (EACH * 0x7f)) + EACH * 0x7f) | difference) >> 7;
        (!differs & EACH).wrapping_mul(0x0102_0408_1020_4080) >> 56
    };
    one.as_chunks()
        .0
        .iter()
        .zip(two.as_chunks().0)
        .rev()
        .fold(0, |bits, eight| bits << 8 | gather(eight))
}
