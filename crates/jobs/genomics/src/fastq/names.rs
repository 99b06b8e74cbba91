//! The names of mates, which may differ in a mark such as `/1`, and in the UMIs that follow it.

use std::borrow::Cow;

const MARKS: [[&[u8]; 2]; 7] = [
    [b"1", b"2"],
    [b"1", b"3"],
    [b"1", b"4"],
    [b"R1", b"R2"],
    [b"R1", b"R3"],
    [b"f", b"r"],
    [b"F", b"R"],
];

/// What instruments and UMI extractors put between a name's fields.
const SEPARATORS: &[u8] = b":_#+-|;=";

/// A shorter run of such letters is taken for a part of the name.
const SHORTEST_UMI: usize = 3;

/// The name of a pair whose mates have these names, if they can be mates. It has no mark, and all UMIs.
#[inline]
pub fn template_name<'n>(first: &'n [u8], second: &[u8]) -> Option<Cow<'n, [u8]>> {
    match without_last_marks(first, second) {
        Some(name) => Some(name.into()),
        None => joined_with_umis(first, second).map(Cow::Owned),
    }
}

/// The `name` of the mate that has this `number`, without any `/1` or `/2` that ends it or one of its fields.
pub fn without_mark(name: &[u8], number: u8) -> Cow<'_, [u8]> {
    let Some(slash) = memchr::memrchr(b'/', name) else { return name.into() };
    match name[slash + 1..].split_first() {
        Some((&digit, [])) if digit == b'0' + number => name[..slash].into(),
        Some((&digit, rest)) if digit == b'0' + number && SEPARATORS.contains(&rest[0]) => {
            [&name[..slash], rest].concat().into()
        }
        _ => name.into(),
    }
}

/// What a mate's `name`, without its mark, has in common with the other's. Each may have a UMI of its own if
/// the rest is an Illumina cluster's place, or `had_mark`. Otherwise only the UMI may tell two pairs apart.
pub fn cluster_name(name: &[u8], had_mark: bool) -> &[u8] {
    const ILLUMINA_COLONS: usize = 6;
    let is_unique =
        |stem: &&[u8]| had_mark || memchr::memchr_iter(b':', stem).count() >= ILLUMINA_COLONS;
    split_off_umis(name).map(|(stem, _)| stem).filter(is_unique).unwrap_or(name)
}

/// What two names share, if only a last mark differs, as the Sequence Read Archive's `.1` and `.2` do.
#[inline]
fn without_last_marks<'n>(first: &'n [u8], second: &[u8]) -> Option<&'n [u8]> {
    if first == second {
        return Some(first);
    }
    // Each read's name is held against its neighbour's, and most are told apart here.
    if !matches!(first.last().zip(second.last())?, (b'1', b'2'..=b'4') | (b'f' | b'F', _)) {
        return None;
    }
    MARKS.into_iter().find_map(|[one, two]| {
        let shared = first.strip_suffix(one).filter(|&it| Some(it) == second.strip_suffix(two))?;
        let (separator, name) = shared.split_last()?;
        b"./_:-#".contains(separator).then_some(name)
    })
}

fn joined_with_umis(first: &[u8], second: &[u8]) -> Option<Vec<u8>> {
    // Anything may follow `/1` and `/2`, such as a cell's barcode, if both mates have it.
    if let (Cow::Owned(one), Cow::Owned(two)) = (without_mark(first, 1), without_mark(second, 2))
        && one == two
    {
        return Some(one);
    }
    let ((one, its_umis), (two, others)) = (split_off_umis(first)?, split_off_umis(second)?);
    let mut name = [without_last_marks(one, two)?, its_umis].concat();
    if others != its_umis {
        name.push(b'+');
        name.extend_from_slice(&others[1..]);
    }
    Some(name)
}

/// Cuts a name before its last fields, if those are UMIs, as in `:ACGT+TTAG`, `:rACGT`, `_ACGT` or `:UMI_ACGT`.
/// What is left must have a number, or the letters may be all that tells two pairs apart.
fn split_off_umis(name: &[u8]) -> Option<(&[u8], &[u8])> {
    let is_umi = |field: &[u8]| {
        let bases = field.strip_prefix(b"r").unwrap_or(field);
        bases.len() >= SHORTEST_UMI && bases.iter().all(|base| b"ACGTN".contains(base))
    };
    let is_label =
        |field: &[u8]| [&b"UMI"[..], b"RX", b"Z"].iter().any(|it| field.eq_ignore_ascii_case(it));
    let fields = name.rsplit(|byte| SEPARATORS.contains(byte));
    let bytes: usize =
        fields.take_while(|it| is_umi(it) || is_label(it)).map(|it| it.len() + 1).sum();
    let (stem, umis) = name.split_at(name.len().checked_sub(bytes)?);
    (!umis.is_empty() && stem.iter().any(u8::is_ascii_digit)).then_some((stem, umis))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shared(first: &str, second: &str) -> Option<String> {
        template_name(first.as_bytes(), second.as_bytes()).map(|it| it.escape_ascii().to_string())
    }

    #[test]
    fn mates_may_have_umis_after_their_marks_and_each_its_own() {
        let (mgi, illumina) = ("V350012345L1C001R0010000007", "A7:89:HCL:1:2101:1425:1016");
        for (stem, [first, second, expected]) in [
            (mgi, ["/1_ACGTAC", "/2_ACGTAC", "_ACGTAC"]),
            (mgi, ["/1:umi_TTCAC_TTAGA", "/2:umi_TTCAC_TTAGA", ":umi_TTCAC_TTAGA"]),
            (mgi, ["/1:CELL_7:UMI_ACG", "/2:CELL_7:UMI_ACG", ":CELL_7:UMI_ACG"]),
            (mgi, ["/1#ACGT", "/2#TTNA", "#ACGT+TTNA"]),
            ("HS2:1:5:6:7#0", ["/1:ACGT", "/3:ACGT", ":ACGT"]),
            ("SRR7.12", [".1_ACGT", ".2_ACGT", "_ACGT"]),
            (illumina, [":ACGT+rTTAG", ":ACGT+rTTAG", ":ACGT+rTTAG"]),
            (illumina, [":ACGT", ":rTTAG", ":ACGT+rTTAG"]),
            (illumina, ["_ACGT-TTAG", "_TTAG-ACGT", "_ACGT-TTAG+TTAG-ACGT"]),
        ] {
            let found = shared(&format!("{stem}{first}"), &format!("{stem}{second}"));
            assert_eq!(found, Some(format!("{stem}{expected}")));
        }
    }

    #[test]
    fn a_umi_makes_no_mates_of_other_reads() {
        for [first, second] in [
            ["V3L1R007/1_ACGT", "V3L1R008/2_ACGT"],
            ["V3L1R007/2_ACGT", "V3L1R007/1_ACGT"],
            ["A7:1:1425:1016:ACGT", "A7:1:1425:1017:ACGT"],
            ["A7:1:1425:1016:ACGT", "A7:1:1425:1016"],
            ["read_ACGT", "read_ACGA"],
            ["ACGT", "ACGA"],
        ] {
            assert_eq!(shared(first, second), None);
        }
    }
}
