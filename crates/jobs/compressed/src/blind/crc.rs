//! Arithmetic on the polynomials of gzip's CRC-32.
//!
//! The register takes a byte `b` as `r = (r + b) * x^8`. So `n` bytes make it
//! `(r + b[0] * w[0] + b[1] * w[1] + ...) * x^(8n)`, where the *weight* `w[k]` is `x^(-8k)`. The
//! weights of all places that hold one unknown byte can be added up before that byte is known.

use std::ops::{BitXor, BitXorAssign, Mul};

/// The modulus without its `x^32`.
const MODULUS: u32 = 0xedb8_8320;

/// A remainder. As in gzip, the highest bit is the constant term.
#[derive(Clone, Copy, Default)]
pub struct Polynomial(pub u32);

impl Polynomial {
    pub const ONE: Self = Self(1 << 31);

    /// `x^(8 * bytes)`.
    pub fn shift(bytes: u64) -> Self {
        let (mut power, mut square) = (Self::ONE, Self(Self::ONE.0 >> 8));
        for bit in 0..u64::BITS - bytes.leading_zeros() {
            power = if bytes >> bit & 1 == 1 { power * square } else { power };
            square = square * square;
        }
        power
    }

    /// The weight of the next byte, if this is a byte's weight.
    pub fn next_weight(self) -> Self {
        let over_x = |it: u32, _| if it >> 31 == 1 { (it ^ MODULUS) << 1 | 1 } else { it << 1 };
        Self((0..8).fold(self.0, over_x))
    }

    /// A quicker way to multiply many others by this one.
    pub fn multiplier(self) -> impl Fn(Self) -> Self {
        let (mut tables, mut term) = ([[Self(0); 256]; 4], self);
        for table in tables.iter_mut().rev() {
            for bit in (0..8).rev().map(|bit| 1 << bit) {
                (0..256).step_by(2 * bit).for_each(|it| table[it + bit] = table[it] ^ term);
                term = term.times_x();
            }
        }
        move |other| {
            let products = tables.iter().zip(other.0.to_le_bytes());
            products.fold(Self(0), |sum, (table, byte)| sum ^ table[usize::from(byte)])
        }
    }

    fn times_x(self) -> Self {
        Self(self.0 >> 1 ^ (MODULUS * (self.0 & 1)))
    }
}

impl Mul for Polynomial {
    type Output = Self;

    fn mul(mut self, other: Self) -> Self {
        let mut product = 0;
        for bit in (0..32).rev() {
            product ^= self.0 * (other.0 >> bit & 1);
            self = self.times_x();
        }
        Self(product)
    }
}

impl BitXor for Polynomial {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitXorAssign for Polynomial {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}
