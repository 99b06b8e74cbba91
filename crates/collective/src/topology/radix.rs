//! The `--radix` option.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// How many peers a node has in each round of a shuffle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Radix {
    /// Whatever is quickest for each exchange, within the limits on peers and memory.
    #[default]
    Auto,
    // Gains speed once a pair of 128 nodes exchanges about 16 KiB or more. Off, because it needs a
    // link to every node, and `Auto` already goes direct where that wins and fits. Choose it only
    // to compare. See journal/shuffle.md.
    /// One round, and a link between every two nodes.
    Direct,
    // Gains on many hosts of many nodes: 4.8 s against 8.7 on 125 of 64. Off, because it loses
    // where hosts are few, and `Auto` already weighs it. Choose it to try it where `Auto` leaves it
    // out, as on 1,000 hosts of 8, which was not measured. See journal/gateways.md.
    /// Inside the host, once across the network, and inside the host again.
    Gateways,
    /// A radix for each round, the last repeated as often as needed. If the first of several is
    /// the number of nodes on most hosts, its round stays inside the host.
    Digits(Vec<u32>),
}

/// Text that names no radix.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "`{0}` is no radix: give auto, direct, gateways, a number from 2 up, or a list such as 8x32x32"
)]
pub struct BadRadix(String);

impl FromStr for Radix {
    type Err = BadRadix;

    fn from_str(text: &str) -> Result<Self, BadRadix> {
        match text {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "gateways" => Ok(Self::Gateways),
            _ => text
                .split('x')
                .map(|digit| digit.parse().ok().filter(|&radix| radix >= 2))
                .collect::<Option<_>>()
                .map(Self::Digits)
                .ok_or_else(|| BadRadix(text.to_owned())),
        }
    }
}

impl fmt::Display for Radix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::Direct => f.write_str("direct"),
            Self::Gateways => f.write_str("gateways"),
            Self::Digits(digits) => {
                f.write_str(&digits.iter().map(u32::to_string).collect::<Vec<_>>().join("x"))
            }
        }
    }
}
