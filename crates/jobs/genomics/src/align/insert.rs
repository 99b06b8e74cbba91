//! The insert size of a lane, from its first batch.

use logstep_align::{Alignments, InsertSize};

/// Fits any short-read library loosely. The first batch is aligned with it, and only once.
pub const UNKNOWN: InsertSize = InsertSize { mean: 400, deviation: 250, least: 1, most: 1500 };

/// Estimates from the pairs among the first `reads` that face each other and are placed surely.
pub fn estimate(hits: &Alignments, reads: usize) -> InsertSize {
    let size = |pair: usize| {
        let (first, second) = (hits.get(2 * pair)?, hits.get(2 * pair + 1)?);
        let (forward, reverse) = if first.reverse { (second, first) } else { (first, second) };
        let sure = first.quality.min(second.quality) >= 20 && first.reverse != second.reverse;
        let size = reverse.end.checked_sub(forward.start)?;
        (sure && size < 10_000).then_some(size as i32)
    };
    from_sizes((0..reads / 2).filter_map(size).collect())
}

/// Quartiles are deaf to chimeras, and need no floating point.
fn from_sizes(mut sizes: Vec<i32>) -> InsertSize {
    if sizes.len() < 32 {
        return UNKNOWN;
    }
    sizes.sort_unstable();
    let [low, median, high] = [1, 2, 3].map(|quarter| sizes[sizes.len() * quarter / 4]);
    // Room for the indels of a library whose fragments are all of one size.
    let spread = (high - low).max(16);
    InsertSize {
        mean: median,
        deviation: spread * 3 / 4,
        least: (low - 3 * spread).max(1),
        most: high + 3 * spread,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_chimeras_do_not_move_the_estimate() {
        let sizes = (2000..2200).chain([9000; 5]).collect();
        let InsertSize { mean, least, most, .. } = from_sizes(sizes);
        assert!((2095..2110).contains(&mean));
        assert!((1500..2000).contains(&least) && (2200..2700).contains(&most));
    }

    #[test]
    fn too_few_pairs_leave_it_unknown() {
        assert_eq!(from_sizes(vec![300; 10]), UNKNOWN);
    }
}
