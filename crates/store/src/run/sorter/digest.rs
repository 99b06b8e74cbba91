//! Squeezing what tells some entries apart into one word each.

use super::Entry;

/// Gives digests that never contradict the order of the entries that it was made for.
///
/// An entry sorts as four words: two of its key's first bytes, their count, and its order.
/// A digest is their bits end to end, for as many as fit, without those at either end of a word that all
/// entries agree in.
pub(super) struct Digester([Field; 4]);

/// Where the bits of one word go.
#[derive(Clone, Copy, Default)]
struct Field {
    mask: u64,
    /// The bits above the mask.
    skipped: u32,
    /// The bits of the digest that earlier fields have taken.
    taken: u32,
}

impl Digester {
    /// Gives nothing if the entries do not differ. Otherwise the digests' top bits do.
    pub fn new(mut entries: impl Iterator<Item = Entry>) -> Option<Self> {
        let first = entries.next()?;
        let (mut varying, mut keys_are_whole) = ([0; 4], first.prefix.is_whole_key());
        let first = words_of(first);
        for entry in entries {
            let words = words_of(entry);
            varying = std::array::from_fn(|at| varying[at] | words[at] ^ first[at]);
            keys_are_whole &= entry.prefix.is_whole_key();
        }
        // The order counts only after the whole key.
        let words = if keys_are_whole { 4 } else { 3 };
        let (mut fields, mut taken) = ([Field::default(); 4], 0);
        for (field, mask) in fields.iter_mut().zip(varying).take(words) {
            if mask != 0 && taken < u64::BITS {
                *field = Field { mask, skipped: mask.leading_zeros(), taken };
                taken += u64::BITS - mask.leading_zeros() - mask.trailing_zeros();
            }
        }
        (taken > 0).then_some(Self(fields))
    }

    #[inline]
    pub fn digest(&self, entry: Entry) -> u64 {
        let placed =
            |(field, word): (&Field, u64)| (word & field.mask) << field.skipped >> field.taken;
        self.0.iter().zip(words_of(entry)).map(placed).fold(0, |all, bits| all | bits)
    }
}

#[inline]
fn words_of(entry: Entry) -> [u64; 4] {
    let [high, low] = entry.prefix.words();
    // The count stands apart, or one shorter key would bring all the zeros before it into the digest.
    [high, low >> 8, low & 0xff, entry.order]
}
