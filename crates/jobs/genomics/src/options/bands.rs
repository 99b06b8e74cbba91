//! The ranges of quality within which neighbouring positions share a reference block.

use std::{fmt, str::FromStr};

/// The lowest quality of each band, ascending from 0. The rest are [`UNUSED`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bands([u8; MOST]);

const MOST: usize = 8;

/// No grade is above it.
const UNUSED: u8 = u8::MAX;

impl Bands {
    /// The highest quality that a genotype is given.
    pub(crate) const BEST_QUALITY: u8 = 99;

    /// The number of the band of a grade, which is one more than a quality. Positions without reads have the
    /// grade 0, and a band of their own, so that they can be told from doubtful ones.
    #[inline(always)]
    pub(crate) fn of_grade(self, grade: u8) -> u8 {
        self.0.iter().map(|&low| u8::from(low < grade)).sum()
    }

    pub(crate) fn lows(self) -> impl Iterator<Item = u8> {
        self.0.into_iter().take_while(|&low| low != UNUSED)
    }
}

impl Default for Bands {
    /// At 30x most positions have a quality of over 40, and any stray base would cut a finer band.
    fn default() -> Self {
        Self([0, 1, 10, 20, 30, 40, UNUSED, UNUSED])
    }
}

impl FromStr for Bands {
    type Err = String;

    /// Takes the borders between the bands.
    fn from_str(text: &str) -> Result<Self, String> {
        let (mut lows, best) = ([UNUSED; MOST], Self::BEST_QUALITY);
        let rule = format!("give up to {} ascending numbers from 1 to {best}", MOST - 1);
        lows[0] = 0;
        for (place, border) in (1..).zip(text.split(',')) {
            let fits = |low: &u8| place < MOST && (lows[place - 1] + 1..=best).contains(low);
            let low = border.trim().parse().ok().filter(fits).ok_or(&rule)?;
            lows[place] = low;
        }
        Ok(Self(lows))
    }
}

impl fmt::Display for Bands {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.lows().skip(1).map(|low| low.to_string())).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borders_are_few_ascending_qualities() {
        for text in ["20", "1,10,20,30,40,50,60", "1,99"] {
            assert_eq!(text.parse::<Bands>().unwrap().to_string(), text);
        }
        for text in ["", "0,20", "20,20", "30,20", "100", "300", "a", "1,2,3,4,5,6,7,8"] {
            assert!(text.parse::<Bands>().is_err(), "{text}");
        }
    }
}
