//! Replaces placeholders with the bytes that they stand for.

use super::FIRST_PLACEHOLDER;

/// The byte that each symbol stands for. ASCII stands for itself.
#[derive(Clone, PartialEq, Eq)]
pub struct Legend {
    bytes: Box<[u8; 256]>,
    /// Only so many occur, from the first on.
    placeholders: usize,
}

impl Legend {
    /// The legend by which `symbols` spell `text`, if there is one.
    pub fn between(symbols: &[u8], text: &[u8]) -> Option<Self> {
        let mut bytes = [0; 256];
        symbols.iter().zip(text).for_each(|(&symbol, &byte)| bytes[usize::from(symbol)] = byte);
        (0..FIRST_PLACEHOLDER).for_each(|ascii| bytes[usize::from(ascii)] = ascii);
        let last = symbols.iter().fold(0, |last, &it| it.max(last));
        let placeholders = last.saturating_sub(FIRST_PLACEHOLDER - 1).into();
        let (legend, mut spelt) =
            (Self { bytes: bytes.into(), placeholders }, vec![0; symbols.len()]);
        legend.translate(symbols, &mut spelt);
        (spelt == text).then_some(legend)
    }

    pub fn byte(&self, symbol: u8) -> u8 {
        self.bytes[usize::from(symbol)]
    }

    /// Fills `text`, which is as long as `symbols`.
    pub fn translate(&self, symbols: &[u8], text: &mut [u8]) {
        #[cfg(target_arch = "x86_64")]
        let done = x86::translate(
            &self.bytes[FIRST_PLACEHOLDER.into()..],
            self.placeholders,
            symbols,
            text,
        );
        #[cfg(not(target_arch = "x86_64"))]
        let done = 0;
        for (byte, &symbol) in text[done..].iter_mut().zip(&symbols[done..]) {
            *byte = self.byte(symbol);
        }
    }
}

/// A compiler does not turn look-ups in a table into shuffles.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
mod x86 {
    use std::{arch::x86_64::*, mem::transmute};

    /// Translates whole vectors by the placeholders' `table`, of which so many are `used`.
    /// Says how many bytes those had.
    pub fn translate(table: &[u8], used: usize, symbols: &[u8], text: &mut [u8]) -> usize {
        let with_avx2 = match used.div_ceil(16) {
            ..=2 => with_avx2::<2>,
            3..=4 => with_avx2::<4>,
            _ => with_avx2::<8>,
        };
        if is_x86_feature_detected!("avx2") {
            // SAFETY: The processor has these instructions.
            unsafe { with_avx2(table, symbols, text) }
        } else {
            0
        }
    }

    /// Symbols come from main memory, and the processor does not fetch ahead past a page's end.
    const AHEAD_BYTES: usize = 8 << 10;

    /// A shuffle looks in one row of 16, and gives 0 for a negative index. So each row holds its
    /// difference from the one before, and those up to a placeholder's own add up to its byte.
    #[target_feature(enable = "avx2")]
    fn with_avx2<const ROWS: usize>(table: &[u8], symbols: &[u8], text: &mut [u8]) -> usize {
        // SAFETY: Both types are 32 bytes of integers.
        let load = |bytes: &[u8; 32]| unsafe { transmute::<[u8; 32], __m256i>(*bytes) };
        let (mut rows, mut before) = ([_mm256_setzero_si256(); ROWS], _mm256_setzero_si256());
        for (difference, row) in rows.iter_mut().zip(table.as_chunks::<16>().0) {
            let row = load(&std::array::from_fn(|lane| row[lane % 16]));
            (*difference, before) = (_mm256_xor_si256(row, before), row);
        }
        for (symbols, text) in symbols.as_chunks().0.iter().zip(text.as_chunks_mut().0) {
            _mm_prefetch::<_MM_HINT_T1>(symbols.as_ptr().wrapping_add(AHEAD_BYTES).cast());
            let symbols = load(symbols);
            let mut index = _mm256_xor_si256(symbols, _mm256_set1_epi8(i8::MIN));
            let mut bytes = _mm256_max_epi8(symbols, _mm256_setzero_si256());
            for row in rows {
                bytes = _mm256_xor_si256(bytes, _mm256_shuffle_epi8(row, index));
                index = _mm256_subs_epi8(index, _mm256_set1_epi8(16));
            }
            // SAFETY: As above.
            *text = unsafe { transmute::<__m256i, [u8; 32]>(bytes) };
        }
        symbols.len() / 32 * 32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_legend_is_found_only_if_it_spells_the_text_at_any_length() {
        let mut rng = fastrand::Rng::with_seed(1);
        for length in 0..300 {
            let mut symbols = Vec::from_iter((0..length).map(|_| rng.u8(..)));
            let meaning = |&it: &u8| if it.is_ascii() { it } else { it.wrapping_mul(it >> 1) };
            let text = Vec::from_iter(symbols.iter().map(meaning));
            assert!(Legend::between(&symbols, &text).is_some());
            symbols.extend([200, 200, b'A']);
            for wrong in [&b"CGA"[..], b"CCT", b"CC"] {
                assert!(Legend::between(&symbols, &[&text, wrong].concat()).is_none());
            }
        }
    }
}
