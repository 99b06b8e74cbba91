//! Amplicons whose mates overlap. All pairs of an allele are alike, so none makes up for another.

use logstep_genomics::Caller::Builtin;

use crate::cohort::{Cohort, READ, reverse_complement};

const AMPLICONS: usize = 70;
const SPACING: usize = 400;
const LENGTH: usize = 150;

/// The records of each amplicon, 240 deep from both strands. One chromosome has an insertion of so
/// many `bases`, each time a base further on. It may also have a SNP in the mates' overlap.
fn call(bases: usize, has_snp: bool) -> Vec<Vec<Vec<String>>> {
    let mut cohort = Cohort::new(&[SPACING * AMPLICONS], &[]);
    let (mut rng, mut fragments) = (fastrand::Rng::with_seed(2), Vec::new());
    for number in 0..AMPLICONS {
        let start = number * SPACING + 100;
        let inserted: String =
            (0..bases).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])).collect();
        let mut edits = vec![(start + 40 + number, 0, &*inserted)];
        let snp = start + if number < 35 { 92 } else { 58 };
        edits.extend(has_snp.then(|| (snp, 1, cohort.other_base(snp))));
        edits.sort_unstable();
        for edits in [&edits[..], &[]] {
            let amplicon = cohort.chromosome(start..start + LENGTH, edits);
            fragments.extend([reverse_complement(&amplicon), amplicon]);
        }
    }
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>().repeat(60));
    let mut amplicons = vec![Vec::new(); AMPLICONS];
    for record in cohort.call(Builtin, "--keep-duplicates") {
        amplicons[record[1].parse::<usize>().unwrap() / SPACING].push(record);
    }
    amplicons
}

/// The bases that each record adds. All must be heterozygotes that pass.
fn changes(records: &[Vec<String>]) -> Vec<usize> {
    let change = |record: &Vec<String>| {
        assert_eq!([&record[6], &record[9][..3]], ["PASS", "0/1"], "{record:?}");
        record[4].len() - record[3].len()
    };
    let mut changes: Vec<_> = records.iter().map(change).collect();
    changes.sort_unstable();
    changes
}

#[test]
fn an_indel_does_not_put_the_alleles_on_different_strands() {
    for (number, records) in call(12, true).iter().enumerate() {
        assert_eq!(changes(records), [0, 12], "{number}: {records:?}");
    }
}

#[test]
fn an_insertion_at_which_both_mates_are_clipped_is_called() {
    for bases in [25, 30] {
        for (number, records) in call(bases, false).iter().enumerate() {
            assert_eq!(changes(records), [bases], "{number}: {records:?}");
        }
    }
}

/// Whether a base passes for a SNP that most forward mates misread, and no reverse one.
fn is_misread_base_called(pairs: usize) -> bool {
    let mut cohort = Cohort::new(&[SPACING], &[]);
    let misread = cohort.chromosome(100..200, &[(185, 1, cohort.other_base(185))]);
    let (mut first, mut second) = (Vec::new(), Vec::new());
    for number in 0..pairs {
        let forward = if number % 5 < 3 { &misread } else { &cohort.genome[100..200] };
        first.push(forward.to_owned());
        second.push(reverse_complement(&cohort.genome[170..270]));
        if number % 2 == 1 {
            std::mem::swap(&mut first[number], &mut second[number]);
        }
    }
    cohort.add_lane("a", &[first, second]);
    cohort.call(Builtin, "--keep-duplicates").iter().any(|record| record[6] == "PASS")
}

#[test]
fn a_base_that_only_forward_mates_misread_is_not_called() {
    assert!(!is_misread_base_called(300));
}

#[test]
fn a_base_that_only_forward_mates_misread_is_not_called_at_30x() {
    assert!(!is_misread_base_called(30), "a false SNP passes");
}

/// The SNP breaks a repeat that fills the overlap, so only its own mates are merged.
#[test]
fn mates_that_stay_apart_do_not_put_the_alleles_on_different_strands() {
    let mut cohort = Cohort::new(&[SPACING], &[(145, &"GATTCCGTCA".repeat(6))]);
    let mut fragments = Vec::new();
    for edits in [&[(153, 1, cohort.other_base(153))][..], &[]] {
        let amplicon = cohort.chromosome(100..100 + LENGTH, edits);
        fragments.extend([reverse_complement(&amplicon), amplicon]);
    }
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>().repeat(60));
    let records = cohort.call(Builtin, "--keep-duplicates");
    assert!(records.iter().any(|record| record[6] == "PASS"), "a true SNP is lost: {records:?}");
}

/// Each amplicon must have one record, of the right length or else imprecise. Gives how many pass.
fn passing_insertions(bases: usize) -> usize {
    let passes = |(number, records): &(usize, Vec<Vec<String>>)| {
        let [record] = &records[..] else { panic!("{number}: {records:?}") };
        let is_right = record[4].len() - record[3].len() == bases;
        assert!(is_right || record[6].contains("Imprecise"), "{number}: {record:?}");
        record[6] == "PASS"
    };
    call(bases, false).into_iter().enumerate().filter(passes).count()
}

/// The mates then share five or eight bases, and neither may reach far beyond the insertion.
#[test]
fn an_insertion_that_is_nearly_as_long_as_the_overlap_is_called() {
    assert!(passing_insertions(45) > AMPLICONS / 4);
    assert!(passing_insertions(42) > AMPLICONS * 4 / 5);
}

#[test]
fn an_insertion_with_bases_that_neither_mate_has_is_imprecise() {
    assert_eq!(passing_insertions(70), 0);
}

#[test]
fn the_tails_of_primers_are_no_insertions_though_another_amplicon_is_near() {
    for gap in [-60, 5, 100] {
        let mut cohort = Cohort::new(&[2000], &[]);
        let mut fragments = Vec::new();
        for chromosome in [cohort.chromosome(0..2000, &[cohort.snp(570)]), cohort.genome.clone()] {
            for start in [500, 640usize.strict_add_signed(gap)] {
                let inside = &chromosome[start..start + 140];
                fragments.push(format!("TGTAAAACGACGGCCAGT{inside}GGTCATAGCTGTTTCCTG"));
            }
        }
        cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>().repeat(40));
        let records = cohort.call(Builtin, "--keep-duplicates");
        assert_eq!(changes(&records), [0], "{gap}: {records:?}");
    }
}

#[test]
fn second_reads_that_go_dark_make_no_insertion() {
    let mut cohort = Cohort::new(&[SPACING * 20], &[]);
    let (mut rng, mut mates) = (fastrand::Rng::with_seed(1), [Vec::new(), Vec::new()]);
    for start in (100..SPACING * 20).step_by(SPACING) {
        for number in 0..200 {
            let edits = [cohort.snp(start + 80)];
            let amplicon = cohort.chromosome(start..start + 160, &edits[..number % 2]);
            let lit = if rng.u8(..10) < 3 { rng.usize(55..95) } else { READ };
            mates[0].push(amplicon[..READ].to_owned());
            mates[1].push(format!("{:G<READ$}", &reverse_complement(&amplicon)[..lit]));
        }
    }
    cohort.add_lane("a", &mates);
    assert_eq!(changes(&cohort.call(Builtin, "--keep-duplicates")), [0; 20]);
}

/// One chromosome has 25 bases in the place of 15.
#[test]
fn no_record_of_a_replaced_stretch_seems_biased_to_a_strand() {
    let mut cohort = Cohort::new(&[SPACING * AMPLICONS], &[]);
    let (mut rng, mut fragments) = (fastrand::Rng::with_seed(2), Vec::new());
    for start in (100..SPACING * AMPLICONS).step_by(SPACING) {
        let new = String::from_iter((0..25).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])));
        for edits in [&[(start + rng.usize(60..95), 15, &*new)][..], &[]] {
            fragments.push(cohort.chromosome(start..start + 160, edits));
        }
    }
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>().repeat(60));
    let records = cohort.call(Builtin, "--keep-duplicates");
    assert!(records.len() > AMPLICONS);
    let biased = Vec::from_iter(records.iter().filter(|it| it[6].contains("StrandBias")));
    assert!(biased.is_empty(), "true records are filtered: {biased:?}");
}

/// Five bases are replaced just before the first mates end, and the second ones barely reach there.
#[test]
fn nothing_passes_that_may_be_part_of_a_guessed_insertion() {
    let mut cohort = Cohort::new(&[2000], &[(583, "TTCTTCTTTTTGATGCTTGTCTTACTTCAT")]);
    let fragments = [&[(593, 5, "AAGCT")][..], &[]].map(|it| cohort.chromosome(500..697, it));
    cohort.sequence("a", &fragments.each_ref().map(String::as_str).repeat(40));
    let records = cohort.call(Builtin, "--keep-duplicates");
    assert_eq!(Vec::from_iter(records.iter().map(|it| &it[6])), ["Imprecise"; 2]);
}

#[test]
fn an_unknown_adapter_at_the_end_of_single_reads_is_no_insertion() {
    let mut cohort = Cohort::new(&[2000], &[]);
    let amplicon = cohort.genome[1000..1075].to_owned();
    let reads =
        [reverse_complement(&amplicon), amplicon].map(|it| it + "TTGACCATGCGTAACGTTAGCCTAG");
    cohort.add_lane("a", &[Vec::from_iter(reads.into_iter().cycle().take(200))]);
    assert_eq!(cohort.genotypes_with(Builtin, "--keep-duplicates"), [""; 0]);
}

#[test]
fn a_few_long_amplicons_among_short_ones_keep_their_variants() {
    let mut cohort = Cohort::new(&[40_000], &[]);
    let mut fragments = Vec::new();
    for (start, length) in (0..).step_by(2000).zip([160; 17].into_iter().chain([300, 600, 1900])) {
        for edits in [&[cohort.snp(start + 50)][..], &[]] {
            let amplicon = cohort.chromosome(start..start + length, edits);
            fragments.extend([reverse_complement(&amplicon), amplicon]);
        }
    }
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>().repeat(60));
    assert_eq!(changes(&cohort.call(Builtin, "--keep-duplicates")), [0; 20]);
}

/// The change in length and the genotype of each record that is at worst imprecise. One chromosome of an
/// amplicon of this `length` goes on at the second of two offsets from the first.
fn call_jump(length: usize, [from, to]: [usize; 2]) -> Vec<String> {
    const ADAPTER: &str = "AGATCGGAAGAGCACACGTCTGAACTCCAGTCACATCACGATCTCGTATGCCGTCTTCTGCTTG";
    let mut cohort = Cohort::new(&[2000], &[]);
    let plain = cohort.genome[1000..][..length].to_owned();
    let molecules = [[&plain[..from], &plain[to..]].concat(), plain];
    let read = |bases: String| (bases + ADAPTER)[..READ].to_owned();
    let [forward, reverse] = [str::to_owned, reverse_complement]
        .map(|turn| Vec::from_iter(molecules.iter().cycle().take(120).map(|it| read(turn(it)))));
    cohort.add_lane("a", &[[&forward[..], &reverse].concat(), [&reverse[..], &forward].concat()]);
    let records = cohort.call(Builtin, "--keep-duplicates").into_iter();
    let usable = records.filter(|it| ["PASS", "Imprecise"].contains(&&*it[6]));
    usable
        .map(|it| format!("{} {}", it[4].len() as isize - it[3].len() as isize, &it[9][..3]))
        .collect()
}

#[test]
fn a_deletion_that_leaves_less_than_a_read_is_called() {
    for from in 32..44 {
        assert_eq!(call_jump(220, [from, from + 145]), ["-145 0/1"], "at {from}");
        assert_eq!(call_jump(170, [from, from + 95]), ["-95 0/1"], "at {from}");
    }
}

#[test]
fn a_duplication_whose_junction_only_the_reverse_mate_has_is_called() {
    for from in 122..134 {
        assert_eq!(call_jump(150, [from, from - 50]), ["50 0/1"], "at {from}");
    }
}
