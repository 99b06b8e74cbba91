//! The phase sets of one contig. Evidence names each by a position, and a file may name them in any way.

use std::collections::HashMap;

use super::record::integer;

/// A heterozygote lies less far than this from the position that names its set.
pub const FARTHEST: u32 = 1 << 30;

/// Its record lies less far than this, since the record's sites have other positions.
const FARTHEST_RECORD: u64 = FARTHEST as u64 / 2;

/// Where each set has begun whose name is not a position nearby.
#[derive(Default)]
pub struct PhaseSets(HashMap<Vec<u8>, u64>);

impl PhaseSets {
    /// The position that stands for the set with this `name`, which a record at `position` has. Both count from 0.
    pub fn position_of(&mut self, name: &[u8], position: u64) -> i64 {
        let is_near = |other: u64| other.abs_diff(position) < FARTHEST_RECORD;
        if let Some(given) = integer(name).filter(|&it| is_near(it.into())) {
            return i64::from(given) - 1;
        }
        let first = self.0.entry(name.to_vec()).or_insert(position);
        if !is_near(*first) {
            *first = position;
        }
        *first as i64
    }
}
