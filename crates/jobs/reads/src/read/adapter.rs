//! Finds the adapter that a read runs into when its molecule is shorter than it is.
//!
//! A mate shows where the molecule ends, whatever the adapter. This is for reads that overlap none.

/// The number of `bases`, as sequenced, that come before an adapter or a dark tail. Only the last `clipped` and a
/// few more are searched, since an aligner clips all of an adapter but what matches by chance.
/// It may lie deep in a clip that starts at a long deletion, but there a part of it could be chance.
pub fn bases_before(bases: &[u8], clipped: usize) -> usize {
    let starts_adapter = |&first: &usize| {
        let rest = &bases[first..];
        let mismatches = |adapter: &[u8]| rest.iter().zip(adapter).filter(|(a, b)| a != b).count();
        let allowed = usize::from(rest.len() >= ADAPTERS[0].len());
        ADAPTERS.iter().any(|adapter| adapter[0] == rest[0] && mismatches(&adapter[..]) <= allowed)
    };
    let aligned = bases.len().saturating_sub(clipped);
    let whole = (bases.len() + 1).saturating_sub(ADAPTERS[0].len());
    let last = bases.len().saturating_sub(SHORTEST).min(aligned + SLACK).max(whole);
    (aligned.saturating_sub(SLACK)..last)
        .find(starts_adapter)
        .unwrap_or_else(|| bases.len() - dark_tail(&bases[aligned..]))
}

/// How many of a `clip`'s last bases are nearly all G, which is how a two-colour sequencer reads no signal.
fn dark_tail(clip: &[u8]) -> usize {
    let (mut score, mut best) = (0, (SHORTEST as isize, 0));
    for (length, &base) in (1..).zip(clip.iter().rev()) {
        score += if base == b'G' { 1 } else { -4 };
        if score > best.0 {
            best = (score, length);
        }
    }
    best.1
}

/// The first bases of those of TruSeq, Nextera, and MGI's two reads.
const ADAPTERS: [&[u8; 13]; 4] =
    [b"AGATCGGAAGAGC", b"CTGTCTCTTATAC", b"AAGTCGGAGGCCA", b"AAGTCGGATCGTA"];

/// A read that ends in no more of an adapter than this may well do so by chance.
const SHORTEST: usize = 5;

/// How far from the start of the clip an adapter may start.
const SLACK: usize = 12;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_adapter_is_found_whole_or_in_part_clipped_or_not() {
        let insert = "TTGACCATGCATTTGACCAGTACCATTGACA";
        let before = |tail, clipped| bases_before(format!("{insert}{tail}").as_bytes(), clipped);
        assert_eq!(before("AGATCGGAAGAGCACACGTC", 17), insert.len());
        assert_eq!(before("CTGTCTCTTGTACACATCT", 19), insert.len());
        assert_eq!(before("AGATCG", 0), insert.len());
        assert_eq!(before("AGAT", 0), insert.len() + 4);
    }
}
