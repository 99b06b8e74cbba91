//! The user's choice of rounds.

use std::{fmt, str::FromStr};

/// How many peers a node has in each round of a shuffle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Radix {
    /// Chosen from the number of nodes and hosts.
    #[default]
    Auto,
    /// The same radix in every round.
    Uniform(u32),
    /// A radix for each round.
    List(Vec<u32>),
    /// One round, from every node to every other.
    Direct,
}

impl FromStr for Radix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let radices = text.split('x').map(|radix| radix.parse().ok().filter(|&radix| radix >= 2));
        match (text, radices.collect::<Option<Vec<u32>>>()) {
            ("auto", _) => Ok(Self::Auto),
            ("direct", _) => Ok(Self::Direct),
            (_, Some(radices)) if radices.len() == 1 => Ok(Self::Uniform(radices[0])),
            (_, Some(radices)) => Ok(Self::List(radices)),
            (_, None) => {
                Err("expected auto, direct, a number from 2 up, or a list such as 8x32x32".into())
            }
        }
    }
}

impl fmt::Display for Radix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::Uniform(radix) => radix.fmt(f),
            Self::List(radices) => {
                f.write_str(&radices.iter().map(u32::to_string).collect::<Vec<_>>().join("x"))
            }
            Self::Direct => f.write_str("direct"),
        }
    }
}
