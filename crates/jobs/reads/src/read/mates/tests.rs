use super::*;

const MOLECULE: &str = "TTGACCATGCATTTGACGAGTACCATTGACAGGCTAAGCTCGATCCGTA";

/// A read of Q30 that is aligned without gaps from `start` on.
fn read(start: u64, bases: &str) -> Segment {
    let blocks = vec![Block { first: 0, start, length: bases.len() }];
    Segment { bases: bases.into(), qualities: vec![b'!' + 30; bases.len()], blocks, turn: 0 }
}

fn merged(forward: &Segment, reverse: &Segment) -> Option<Segment> {
    let mut merged = Segment::default();
    merge([forward, reverse], &mut merged).then_some(merged)
}

#[test]
fn the_better_base_wins_and_agreement_adds_up() {
    let (mut forward, reverse) = (read(100, &MOLECULE[..35]), read(110, &MOLECULE[10..]));
    (forward.bases[30], forward.qualities[30]) = (b'T', b'!' + 10);
    let merged = merged(&forward, &reverse).unwrap();
    assert_eq!((&merged.bases[..], merged.span()), (MOLECULE.as_bytes(), Some(100..149)));
    assert_eq!([5, 20, 30, 40].map(|index| merged.qualities[index] - b'!'), [30, 60, 20, 30]);
}

#[test]
fn adapters_go_even_if_they_were_aligned() {
    let forward = read(100, &format!("{MOLECULE}AGAT"));
    let reverse = read(96, &format!("ATCT{MOLECULE}"));
    let merged = merged(&forward, &reverse).unwrap();
    assert_eq!((&merged.bases[..], merged.span()), (MOLECULE.as_bytes(), Some(100..149)));
}

#[test]
fn a_gap_that_only_one_mate_was_given_is_kept() {
    let mut forward = read(100, &MOLECULE[..40]);
    forward.blocks = vec![
        Block { first: 0, start: 100, length: 15 },
        Block { first: 15, start: 118, length: 25 },
    ];
    let merged = merged(&forward, &read(115, &MOLECULE[12..])).unwrap();
    assert_eq!(merged.bases, MOLECULE.as_bytes());
    assert_eq!(merged.blocks, [forward.blocks[0], Block { first: 15, start: 118, length: 34 }]);
}

#[test]
fn mates_that_meet_inside_a_repeat_stay_apart_and_share_no_position() {
    let repeat = "CA".repeat(12);
    let mut forward = read(100, &format!("{}{repeat}", &MOLECULE[..20]));
    let mut reverse = read(124, &format!("{repeat}{}", &MOLECULE[20..]));
    assert_eq!(merged(&forward, &reverse), None);
    separate(&mut forward, &mut reverse, false);
    assert_eq!([forward.span(), reverse.span()], [Some(100..144), Some(144..177)]);
}

/// Mates of a molecule with `inserted` after its 20th base, clipped at that. The reverse one starts
/// at base `first` of the molecule, and its alignment takes in two inserted bases.
fn clipped_at(inserted: &str, first: usize) -> (String, [Segment; 2]) {
    let molecule = format!("{}{inserted}{}", &MOLECULE[..20], &MOLECULE[20..]);
    let (mut forward, mut reverse) = (read(100, &molecule[..45]), read(0, &molecule[first..]));
    forward.blocks[0].length = 20;
    reverse.blocks = vec![Block { first: 18 + inserted.len() - first, start: 118, length: 31 }];
    (molecule, [forward, reverse])
}

const INSERTED: &str = "CCGTAATCGGCTTAGGACTCAAGTGCCTAA";

#[test]
fn mates_that_are_clipped_at_an_insertion_are_merged_across_it() {
    let (molecule, [forward, reverse]) = clipped_at(INSERTED, 22);
    let merged = merged(&forward, &reverse).unwrap();
    assert_eq!(merged.bases, molecule.as_bytes());
    assert_eq!(merged.blocks, [forward.blocks[0], Block { first: 50, start: 120, length: 29 }]);
}

#[test]
fn a_clip_outlasts_a_chance_overlap_of_mates_that_stay_apart() {
    let (molecule, [mut forward, mut reverse]) = clipped_at(INSERTED, 35);
    assert_eq!(merged(&forward, &reverse), None);
    separate(&mut forward, &mut reverse, false);
    assert_eq!((&reverse.bases[..], reverse.span()), (&molecule.as_bytes()[35..], Some(120..149)));
}

#[test]
fn mates_that_barely_meet_in_a_repeat_are_not_merged_a_unit_further_on() {
    let molecule = format!("{}{}{}", &MOLECULE[..20], INSERTED.repeat(3), &MOLECULE[20..]);
    assert_eq!(
        merged(&read(100, &molecule[..65]), &read(160, &molecule[60..])).map(|it| it.blocks),
        None
    );
}

#[test]
fn no_single_pair_spells_a_very_long_insertion() {
    for (length, is_merged) in [(90, true), (160, false)] {
        let mut rng = fastrand::Rng::with_seed(1);
        let bases = (0..length + 80).filter_map(|_| rng.choice(['A', 'C', 'G', 'T']));
        let molecule: String = bases.collect();
        let middle = molecule.len() / 2;
        let mut forward = read(100, &molecule[..middle + 15]);
        let mut reverse = read(0, &molecule[middle - 15..]);
        forward.blocks[0].length = 40;
        reverse.blocks = vec![Block { first: reverse.bases.len() - 40, start: 140, length: 40 }];
        assert_eq!(merged(&forward, &reverse).is_some(), is_merged, "{length}");
    }
}

#[test]
fn mates_are_merged_across_a_further_unit_that_differs_by_a_few_bases() {
    let mut rng = fastrand::Rng::with_seed(1);
    let unit: Vec<u8> = (0..60).filter_map(|_| rng.choice(*b"ACGT")).collect();
    let version = |differing: &[usize]| {
        let mut bases = unit.clone();
        differing.iter().for_each(|&at| bases[at] = if unit[at] == b'A' { b'C' } else { b'A' });
        String::from_utf8(bases).unwrap()
    };
    // The mates share the middle unit, but are aligned as if they shared more.
    let molecule = [version(&[]), version(&[10, 20, 40]), version(&[30, 50])].concat();
    let whole = merged(&read(100, &molecule[..120]), &read(100, &molecule[60..])).unwrap();
    assert_eq!((&whole.bases[..], whole.span()), (molecule.as_bytes(), Some(100..220)));

    // One difference may be a misreading, though the mates agree a unit further on.
    let repeat = version(&[]).repeat(2);
    let [mut forward, mut reverse] = [read(100, &repeat[..90]), read(110, &repeat[10..])];
    forward.bases[20] = b'N';
    (forward.qualities[20], reverse.qualities[10]) = (b'!' + 60, b'!' + 60);
    assert!(merged(&forward, &reverse).is_none());
}
