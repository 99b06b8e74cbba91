//! Reads that share only a short stretch with the reference: a microbe's, or those of a spliced copy of a gene.

use std::{fs, ops::Range};

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::cohort::{
    Cohort, Edit, READ, fragments, random_bases, record_at, reverse_complement, value,
};

const GENOME: usize = 40_000;

/// Sequences a person who has the SNPs at `both` on each chromosome, and `one` on one of them. Gives
/// the calls that should pass.
fn person(cohort: &mut Cohort, both: &[usize], one: &[Edit]) -> Vec<(usize, String)> {
    let shared = Vec::from_iter(both.iter().map(|&it| cohort.snp(it)));
    let mut all = [&shared, one].concat();
    all.sort_unstable();
    for edits in [&shared, &all] {
        cohort.shear("a", &cohort.chromosome(0..GENOME, edits), 30);
    }
    let genotype = |it: &Edit| if shared.contains(it) { "1/1" } else { "0/1" };
    all.iter().map(|it| (it.0 - usize::from(it.2.is_empty()), genotype(it).into())).collect()
}

/// The bases of `span` with a SNP at its middle.
fn differing(cohort: &Cohort, span: Range<usize>) -> String {
    cohort.chromosome(span.clone(), &[cohort.snp(span.start.midpoint(span.end))])
}

/// Asserts that a `record` of the last call is filtered and in `unreliable.bed`, and that the gVCF claims nothing there.
#[track_caller]
fn assert_contested(cohort: &Cohort, record: &[String]) {
    assert_eq!(record[6], "PossibleCopy");
    let number = |text: &str| text.parse::<usize>().unwrap();
    let (first, last) = (number(&record[1]), number(&record[1]) + record[3].len() - 1);
    let bed = fs::read_to_string(cohort.path("out/unreliable.bed")).unwrap();
    let mut regions = bed.lines().map(|it| Vec::from_iter(it.split('\t')));
    let has_it =
        |it: Vec<&str>| number(it[1]) < first && last <= number(it[2]) && it[3] == record[6];
    assert!(regions.any(has_it), "{first}: {bed}");
    let blocks = cohort.records("out/samples/a.g.vcf.gz");
    let from = blocks.partition_point(|it| number(&it[1]) <= first) - 1;
    for block in blocks[from..].iter().take_while(|it| number(&it[1]) <= last) {
        assert_eq!([&*block[4], value(block, 0, "GQ")], ["<NON_REF>", "0"], "{block:?}");
    }
}

#[test]
fn a_microbes_reads_neither_make_a_variant_nor_change_a_genotype() {
    for depth in [15, 40, 600] {
        let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(5));
        let starts = Vec::from_iter((2000..GENOME - 2000).step_by(2500));
        let both = Vec::from_iter(starts.iter().step_by(2).map(|start| start + 10));
        let one = Vec::from_iter(starts.iter().skip(1).step_by(2).map(|it| cohort.snp(it + 10)));
        let expected = person(&mut cohort, &both, &one);
        let mut microbe = random_bases(500, &mut rng);
        for (&start, length) in starts.iter().zip([44, 60, 90, 160, 300].into_iter().cycle()) {
            microbe += &(differing(&cohort, start..start + length) + &random_bases(500, &mut rng));
        }
        cohort.shear("a", &microbe, depth);
        assert_eq!(cohort.passing(), expected, "{depth}x");
    }
}

#[test]
fn a_spliced_copy_of_a_gene_makes_no_variant_in_its_exons_and_deletes_no_intron() {
    let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(6));
    let (mut exons, mut start) = (Vec::new(), 5000);
    for (exon, intron) in [(140, 90), (90, 3000), (210, 280), (120, 150), (700, 1500), (160, 0)] {
        exons.push(start..start + exon);
        start += exon + intron;
    }
    let one = [cohort.snp(exons[0].end + 45), cohort.snp(exons[2].start + 30)];
    let expected = person(&mut cohort, &[exons[1].start + 20, exons[5].start + 40], &one);
    let spliced: String = exons.into_iter().map(|exon| differing(&cohort, exon)).collect();
    let copy = [random_bases(600, &mut rng), spliced, "A".repeat(25), random_bases(600, &mut rng)];
    cohort.shear("a", &copy.concat(), 30);
    assert_eq!(cohort.passing(), expected);
}

#[test]
fn an_intron_between_long_exons_is_deleted_only_if_it_has_lost_its_depth() {
    let introns = [(10_000, "GT"), (10_148, "AG"), (20_000, "CT"), (20_218, "AC")];
    let ends = [(9_999, "A"), (19_999, "G")];
    let edits = [(10_000, 150, ""), (20_000, 220, "")];
    let mut cohort = Cohort::new(&[GENOME], &[&introns[..], &ends].concat());
    cohort.shear("a", &cohort.chromosome(0..GENOME, &[]), 60);
    for edit in edits {
        cohort.shear("a", &cohort.chromosome(edit.0 - 2000..edit.0 + 2000, &[edit]), 30);
    }
    assert_eq!(cohort.passing(), []);

    let mut cohort = Cohort::new(&[GENOME], &[&introns[..], &ends].concat());
    let expected = person(&mut cohort, &[], &edits);
    assert_eq!(cohort.passing(), expected);
}

#[test]
fn an_intron_between_long_exons_is_not_deleted_however_many_reads_skip_it() {
    for (start, depth) in [(10_000, 55), (10_000, 70), (7000, 60), (17_000, 70), (21_000, 70)] {
        let mut cohort = Cohort::new(&[30_000], &[(start - 1, "AGT"), (start + 198, "AG")]);
        cohort.shear("a", &cohort.chromosome(0..30_000, &[]), 100);
        let copy = cohort.chromosome(start - 2000..start + 2000, &[(start, 200, "")]);
        cohort.shear("a", &copy, depth);
        assert_eq!(cohort.passing(), [], "{depth}x at {start}");
    }
}

#[test]
fn nor_at_30x_where_no_read_shows_the_exons_other_ends() {
    for start in (5000..25_000).step_by(1000) {
        let mut cohort = Cohort::new(&[30_000], &[(start - 1, "AGT"), (start + 198, "AG")]);
        cohort.shear("a", &cohort.chromosome(0..30_000, &[]), 30);
        cohort.shear("a", &cohort.chromosome(start - 2000..start + 2000, &[(start, 200, "")]), 15);
        assert_eq!(cohort.passing(), [], "a spliced copy's intron passes");
    }
}

#[test]
fn a_deletion_with_an_introns_ends_is_called_in_one_of_a_librarys_long_deep_stretches() {
    let mut cohort = Cohort::new(&[GENOME], &[(9_999, "AGT"), (10_098, "AG")]);
    let deletion = [(10_000, 100, "")];
    let expected = person(&mut cohort, &[], &deletion);
    for (span, own) in [(8000..12_000, &deletion[..]), (500..4500, &[]), (15_000..19_000, &[])] {
        for edits in [&[][..], own] {
            cohort.shear("a", &cohort.chromosome(span.clone(), edits), 20);
        }
    }
    assert_eq!(cohort.passing(), expected);
}

/// Its reads are those of a spliced copy, but for chance.
#[test]
fn and_in_its_only_one_it_passes_or_is_listed_as_contested() {
    for start in (5000..25_000).step_by(1000) {
        let mut cohort = Cohort::new(&[30_000], &[(start - 1, "AGT"), (start + 198, "AG")]);
        for edits in [&[][..], &[(start, 200, "")]] {
            cohort.shear("a", &cohort.chromosome(0..30_000, edits), 15);
            cohort.shear("a", &cohort.chromosome(start - 2000..start + 2000, edits), 9);
        }
        let records = cohort.call(Builtin, "--gvcf");
        let record = record_at(&records, start - 1);
        assert_eq!((records.len(), value(record, 0, "GT")), (1, "0/1"), "at {start}");
        if record[6] != "PASS" {
            assert_contested(&cohort, record);
        }
    }
}

#[test]
fn a_chromosome_with_two_long_deletions_keeps_them_and_the_snp_between() {
    let mut cohort =
        Cohort::new(&[GENOME], &[(9_999, "AC"), (10_119, "G"), (10_399, "AC"), (10_549, "G")]);
    let edits = [(10_000, 120, ""), cohort.snp(10_260), (10_400, 150, "")];
    let expected = person(&mut cohort, &[], &edits);
    assert_eq!(cohort.passing(), expected);
}

#[test]
fn a_snp_between_two_long_insertions_of_its_chromosome_is_called() {
    let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(7));
    let starts = Vec::from_iter((2000..GENOME - 2000).step_by(2000));
    let inserted =
        Vec::from_iter(starts.iter().map(|_| [(); 2].map(|()| random_bases(400, &mut rng))));
    let edits = starts.iter().zip(&inserted).flat_map(|(&start, [first, second])| {
        [(start, 0, &**first), cohort.snp(start + 60), (start + 120, 0, &**second)]
    });
    let edits = Vec::from_iter(edits);
    person(&mut cohort, &[], &edits);
    assert_eq!(
        cohort.passing(),
        Vec::from_iter(starts.iter().map(|it| (it + 60, "0/1".to_owned())))
    );
}

#[test]
fn a_spliced_copy_makes_no_variant_in_an_exon_of_over_a_kilobase() {
    let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(8));
    person(&mut cohort, &[], &[]);
    let exons = [5000..5150, 9000..10_800].map(|exon| differing(&cohort, exon));
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)];
    cohort.shear("a", &copy.concat(), 30);
    assert_eq!(cohort.passing(), [], "a spliced copy's SNP passes");
    // Nothing tells whose SNP it is, so it is listed.
    assert_contested(&cohort, record_at(&cohort.call(Builtin, "--gvcf"), 9900));
}

#[test]
fn one_persons_copy_costs_the_others_no_variant() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(12));
    let snps = [cohort.snp(9700), cohort.snp(9900)];
    let exons = [cohort.chromosome(5000..5150, &[]), cohort.chromosome(9000..10_800, &snps)];
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)];
    cohort.shear("a", &cohort.chromosome(0..20_000, &snps[..1]), 30);
    cohort.shear("a", &copy.concat(), 15);
    for edits in [&[][..], &[cohort.snp(9900)]] {
        cohort.shear("b", &cohort.chromosome(0..20_000, edits), 15);
    }
    let records = cohort.call(Builtin, "");
    let brief = |at| {
        let record = record_at(&records, at);
        [&*record[6], value(record, 0, "GT"), value(record, 1, "GT")]
    };
    assert_eq!([9700, 9900].map(brief), [["PASS", "1/1", "0/0"], ["PASS", "./.", "0/1"]]);
    assert_eq!(fs::read_to_string(cohort.path("out/unreliable.bed")).unwrap(), "");
}

#[test]
fn a_contested_sample_lends_the_others_neither_a_genotype_nor_quality() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(12));
    let snps = [cohort.snp(9700), cohort.snp(9900)];
    for edits in [&[][..], &snps[1..]] {
        cohort.shear("a", &cohort.chromosome(0..20_000, edits), 8);
    }
    // These are too few to make a variant.
    let strays = [9620..9920, 9650..9850].map(|span| cohort.chromosome(span, &snps[..1]));
    cohort.sequence("a", &[&strays[0][..260], &strays[1]]);
    assert_eq!(cohort.passing(), [(9900, "0/1".to_owned())]);
    let quality = |records: &[Vec<String>]| record_at(records, 9900)[5].parse::<f64>().unwrap();
    let alone = quality(&cohort.call(Builtin, ""));

    let exons = [cohort.chromosome(5000..5150, &[]), cohort.chromosome(9000..10_800, &snps)];
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)];
    cohort.shear("b", &cohort.chromosome(0..20_000, &[]), 30);
    cohort.shear("b", &copy.concat(), 15);
    let records = cohort.call(Builtin, "");
    assert_eq!(record_at(&records, 9700)[6], "PossibleCopy");
    assert_eq!(record_at(&records, 9900)[6], "PASS");
    assert_eq!(quality(&records), alone);
}

#[test]
fn a_copy_that_all_share_passes_no_variant_that_none_has_alone() {
    for seed in 0..12 {
        let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(seed));
        let exons = (1..10).map(|it| differing(&cohort, 4000 * it..4000 * it + 100 + 60 * it));
        let exons = String::from_iter(exons);
        let copy = [random_bases(600, &mut rng), exons, random_bases(600, &mut rng)].concat();
        for sample in ["a", "b", "c", "d"] {
            for (bases, depth) in [(&cohort.chromosome(0..GENOME, &[]), 16), (&copy, 8)] {
                let own = fragments(bases, depth, rng.u64(..));
                cohort.sequence(sample, &Vec::from_iter(own.iter().map(String::as_str)));
            }
        }
        assert_eq!(cohort.passing(), [], "seed {seed}");
    }
}

#[test]
fn a_variant_passes_if_others_who_have_the_copy_lack_it() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(14));
    let exons = [5000..5150, 9000..10_800].map(|exon| differing(&cohort, exon));
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)].concat();
    for (sample, own) in [("a", &[cohort.snp(9700)][..]), ("b", &[]), ("c", &[])] {
        for edits in [own, &[]] {
            cohort.shear(sample, &cohort.chromosome(0..20_000, edits), 15);
        }
        cohort.shear(sample, &copy, 15);
    }
    assert_eq!(cohort.passing(), [(9700, "0/1".to_owned())]);
}

#[test]
fn nor_at_half_that_depth() {
    for seed in 0..20 {
        let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(seed));
        cohort.shear("a", &cohort.chromosome(0..GENOME, &[]), 15);
        let start = rng.usize(9000..30_000);
        let exons = [5000..5150, start..start + 1800].map(|exon| differing(&cohort, exon));
        let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)];
        cohort.shear("a", &copy.concat(), 7);
        assert_eq!(cohort.passing(), [], "a spliced copy's SNP passes");
    }
}

#[test]
fn no_exon_of_a_gene_of_either_strand_passes_its_copys_snps_at_15x() {
    for seed in 0..8 {
        let (mut rng, is_reverse) = (Rng::with_seed(seed), seed % 2 == 1);
        let (mut exons, mut start) = (Vec::new(), 4000);
        for longest in [200, 3000, 200, 900, 3000] {
            exons.push(start..start + rng.usize(longest / 3..longest));
            start = exons[exons.len() - 1].end + (100 << rng.u8(..7));
        }
        let [donor, acceptor] = if is_reverse { ["CT", "AC"] } else { ["GT", "AG"] };
        let sites = exons.array_windows().map(|[a, b]| [(a.end, donor), (b.start - 2, acceptor)]);
        let mut cohort = Cohort::new(&[GENOME], Vec::from_iter(sites).as_flattened());
        cohort.shear("a", &cohort.chromosome(0..GENOME, &[]), 15);
        let with_snps = |exon: Range<usize>| {
            let snps = exon.clone().skip(40).step_by(250).map(|it| cohort.snp(it));
            cohort.chromosome(exon, &Vec::from_iter(snps))
        };
        let spliced: String = exons.into_iter().map(with_snps).collect();
        let transcript =
            if is_reverse { "T".repeat(25) + &spliced } else { spliced + &"A".repeat(25) };
        let copy = [random_bases(600, &mut rng), transcript, random_bases(600, &mut rng)];
        cohort.shear("a", &copy.concat(), 7);
        assert_eq!(cohort.passing(), [], "seed {seed}");
    }
}

#[test]
fn nor_in_an_exome_whose_baits_each_have_their_own_yield() {
    for seed in 0..6 {
        let mut rng = Rng::with_seed(seed);
        let (mut exons, mut start) = (Vec::new(), 4000);
        for longest in [3000, 300, 3000, 300, 3000] {
            exons.push(start..start + rng.usize(longest / 2..longest));
            start = exons[exons.len() - 1].end + (100 << rng.u8(..6));
        }
        let sites = exons.array_windows().map(|[a, b]| [(a.end, "GT"), (b.start - 2, "AG")]);
        let mut cohort = Cohort::new(&[GENOME], Vec::from_iter(sites).as_flattened());
        let with_snps = |exon: &Range<usize>| {
            let snps = exon.clone().skip(40).step_by(250).map(|it| cohort.snp(it));
            cohort.chromosome(exon.clone(), &Vec::from_iter(snps))
        };
        let spliced = exons.iter().map(with_snps).collect();
        let copy = [random_bases(600, &mut rng), spliced, random_bases(600, &mut rng)].concat();
        let (mut captured, mut in_copy) = (Vec::new(), 600);
        for exon in exons {
            for offset in (60..exon.len()).step_by(120) {
                let depth = rng.usize(2..20);
                let mut capture = |bases: &str, at: usize| {
                    captured.extend(fragments(&bases[at - 280..at + 280], depth, rng.u64(..)));
                };
                (0..2).for_each(|_| capture(&cohort.genome, exon.start + offset));
                capture(&copy, in_copy + offset);
            }
            in_copy += exon.len();
        }
        cohort.sequence("a", &Vec::from_iter(captured.iter().map(String::as_str)));
        assert_eq!(cohort.passing(), [], "seed {seed}");
    }
}

/// An open bug: see `journal/bugs/open/spliced-copy-passes-a-false-call.md`.
#[test]
#[should_panic(expected = "a spliced copy's SNP passes")]
fn an_exon_is_known_in_a_region_where_no_read_shows_its_end() {
    let sites = [(66_800, "GT"), (68_998, "AG")];
    let (mut cohort, mut rng) = (Cohort::new(&[90_000], &sites), Rng::with_seed(11));
    cohort.shear("a", &cohort.chromosome(45_000..85_000, &[]), 30);
    let first = cohort.chromosome(64_000..66_800, &[cohort.snp(64_800)]);
    let copy = [first, cohort.chromosome(69_000..69_200, &[]), random_bases(600, &mut rng)];
    cohort.shear("a", &copy.concat(), 15);
    assert_eq!(cohort.passing(), [], "a spliced copy's SNP passes");
}

/// The same open bug.
#[test]
#[should_panic(expected = "a spliced copy's SNP passes")]
fn and_where_it_reaches_into_a_region_that_is_mostly_deeper() {
    for end in [66_300, 66_550, 66_800] {
        let sites = [(61_150, "GT"), (63_598, "AG")];
        let (mut cohort, mut rng) = (Cohort::new(&[100_000], &sites), Rng::with_seed(13));
        cohort.shear("a", &cohort.chromosome(58_000..100_000, &[]), 30);
        cohort.shear("a", &cohort.chromosome(70_000..100_000, &[]), 18);
        let last = cohort.chromosome(63_600..end, &[cohort.snp(65_800)]);
        let spliced = cohort.chromosome(61_000..61_150, &[]) + &last;
        let copy = [random_bases(600, &mut rng), spliced, random_bases(600, &mut rng)];
        cohort.shear("a", &copy.concat(), 15);
        assert_eq!(cohort.passing(), [], "a spliced copy's SNP passes");
    }
}

#[test]
fn a_long_exon_is_known_on_both_sides_of_a_regions_border() {
    let exons = [60_000..60_150, 64_400..66_800, 69_000..69_200];
    let sites = [(60_150, "GT"), (64_398, "AG"), (66_800, "GT"), (68_998, "AG")];
    let (mut cohort, mut rng) = (Cohort::new(&[90_000], &sites), Rng::with_seed(9));
    cohort.shear("a", &cohort.chromosome(45_000..85_000, &[]), 40);
    let snps = [cohort.snp(65_200), cohort.snp(66_000)];
    let [first, long, last] = exons;
    let spliced = [(first, &[][..]), (long, &snps), (last, &[])];
    let spliced = spliced.map(|(exon, edits)| cohort.chromosome(exon, edits)).concat();
    let copy = [random_bases(600, &mut rng), spliced, random_bases(600, &mut rng)];
    cohort.shear("a", &copy.concat(), 20);
    assert_eq!(cohort.passing(), []);
}

#[test]
fn a_gain_that_has_been_put_in_nearby_is_no_exon() {
    let mut cohort = Cohort::new(&[GENOME], &[]);
    let copied = cohort.genome[10_000..12_500].to_owned();
    let edits = [cohort.snp(11_200), (20_000, 0, &*copied)];
    person(&mut cohort, &[], &edits);
    assert_eq!(cohort.passing(), [(11_200, "0/1".to_owned())]);
}

#[test]
fn what_lies_between_two_replaced_blocks_is_called_however_deep_the_place() {
    let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(10));
    let starts = Vec::from_iter((3000..GENOME - 3000).step_by(4000));
    let blocks =
        Vec::from_iter(starts.iter().map(|_| [(); 2].map(|()| random_bases(400, &mut rng))));
    let edits = starts.iter().zip(&blocks).map(|(&start, [first, second])| {
        [(start, 400, &**first), cohort.snp(start + 500), (start + 600, 400, &**second)]
    });
    let edits = Vec::from_iter(edits);
    person(&mut cohort, &[], edits.as_flattened());
    for (start, own) in starts.iter().zip(&edits).step_by(3) {
        for edits in [&[][..], own] {
            cohort.shear("a", &cohort.chromosome(start - 1000..start + 2000, edits), 20);
        }
    }
    let passing = cohort.passing();
    for start in starts {
        assert!(passing.contains(&(start + 500, "0/1".to_owned())), "{start}: {passing:?}");
    }
}

#[test]
fn a_deletion_with_an_introns_ends_is_called_where_both_chromosomes_are_deep() {
    let mut cohort = Cohort::new(&[GENOME], &[(9_999, "AGT"), (10_098, "AG")]);
    let deletion = [(10_000, 100, "")];
    let expected = person(&mut cohort, &[], &deletion);
    assert_eq!(cohort.passing(), expected);
    // A bait has captured this stretch well.
    for edits in [&[][..], &deletion] {
        cohort.shear("a", &cohort.chromosome(9200..10_900, edits), 30);
    }
    assert_eq!(cohort.passing(), expected, "a true deletion is taken for an intron");
}

#[test]
fn the_bases_in_which_reads_were_set_aside_are_counted_and_have_no_sure_homozygote() {
    let unsure_bases = |cohort: &Cohort| {
        let qc = fs::read_to_string(cohort.path("out/qc.tsv")).unwrap();
        let [headings, cells] = [0, 1].map(|it| qc.lines().nth(it).unwrap().split('\t'));
        headings.zip(cells).find(|it| it.0 == "unsure_bases").unwrap().1.parse::<usize>().unwrap()
    };
    let (mut cohort, mut rng) = (Cohort::new(&[GENOME], &[]), Rng::with_seed(15));
    person(&mut cohort, &[], &[]);
    cohort.call(Builtin, "");
    assert_eq!(unsure_bases(&cohort), 0);

    let shared = differing(&cohort, 20_000..20_060);
    let microbe = [random_bases(500, &mut rng), shared, random_bases(500, &mut rng)];
    cohort.shear("a", &microbe.concat(), 600);
    assert_eq!(cohort.call(Builtin, "--gvcf"), [[""; 0]; 0]);
    assert!((60..100).contains(&unsure_bases(&cohort)), "{}", unsure_bases(&cohort));
    let blocks = cohort.records("out/samples/a.g.vcf.gz");
    let block = blocks.iter().rfind(|it| it[1].parse::<usize>().unwrap() <= 20_030).unwrap();
    assert!(value(block, 0, "GQ").parse::<u8>().unwrap() <= 10, "{block:?}");
}

#[test]
fn two_peoples_copies_cost_a_third_no_variant() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(16));
    let exons = [5000..5150, 9000..10_800].map(|exon| cohort.chromosome(exon, &[]));
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)].concat();
    for sample in ["a", "b", "c"] {
        for edits in [&[][..], &[cohort.snp(9900)]] {
            cohort.shear(sample, &cohort.chromosome(0..20_000, edits), 15);
        }
        if sample != "a" {
            cohort.shear(sample, &copy, 15);
        }
    }
    let records = cohort.call(Builtin, "");
    let record = record_at(&records, 9900);
    assert_eq!(record[6], "PASS");
    assert_eq!([0, 1, 2].map(|it| value(record, it, "GT")), ["0/1", "./.", "./."]);
}

#[test]
fn reads_that_fade_beyond_a_grown_run_are_no_microbes() {
    let (run, grown) = ("A".repeat(34), "A".repeat(44));
    let mut cohort = Cohort::new(&[20_000], &[(9999, "C"), (10_000, &run), (10_034, "C")]);
    let (snp, mut rng) = (cohort.snp(9980), Rng::with_seed(17));
    cohort.tile("a", 0..20_000, &[]);
    let bases = cohort.chromosome(0..20_000, &[snp, (10_000, 34, &grown)]);
    let mut reads = Vec::new();
    for (bases, first) in [(reverse_complement(&bases), 9966), (bases, 10_000)] {
        for start in (0..19_900).step_by(10) {
            let sound = if start < first { (first + 44 - start).min(READ) } else { READ };
            reads.push(
                bases[start..start + sound].to_owned() + &random_bases(READ - sound, &mut rng),
            );
        }
    }
    let carrying = |cohort: &Cohort| {
        let records = cohort.call(Builtin, "");
        value(record_at(&records, 9980), 0, "AD").split_once(',').unwrap().1.parse::<u32>().unwrap()
    };
    cohort.add_lane("a", &[reads]);
    let alone = carrying(&cohort);
    // These come from another run, and leave this one at both its ends.
    let [before, after] = [(); 2].map(|()| random_bases(60, &mut rng));
    let other = before + &cohort.genome[9996..10_038] + &after;
    cohort.add_lane("a", &[Vec::from_iter((0..8).map(|it| other[it..it + 150].to_owned()))]);
    assert!(carrying(&cohort) >= alone, "the SNP's own reads are dropped");
}

#[test]
fn near_spliced_copies_a_join_of_the_gvcfs_passes_nothing_that_fails_from_reads() {
    const SIZE: usize = 120_000;
    let exons = Vec::from_iter((5000..SIZE - 5000).step_by(5000).map(|it| it..it + 1500));
    let sites = exons.array_windows().map(|[a, b]| [(a.end, "GT"), (b.start - 2, "AG")]);
    let mut cohort = Cohort::new(&[SIZE], Vec::from_iter(sites).as_flattened());
    let mut rng = Rng::with_seed(18);
    let with_snps = |exon: &Range<usize>| {
        let snps = exon.clone().skip(45).step_by(230).map(|it| cohort.snp(it));
        cohort.chromosome(exon.clone(), &Vec::from_iter(snps))
    };
    let copy = String::from_iter(exons.iter().map(with_snps));
    for sample in ["a", "b", "c", "d"] {
        for _ in 0..2 {
            let snps = (500..SIZE - 500).step_by(311).filter(|_| rng.f64() < 0.4);
            let snps = Vec::from_iter(snps.map(|it| cohort.snp(it)));
            cohort.shear(sample, &cohort.chromosome(0..SIZE, &snps), 10);
        }
        if sample < "c" {
            cohort.shear(sample, &copy, 10);
        }
    }
    let passing = |records: Vec<Vec<String>>| {
        Vec::from_iter(records.into_iter().filter(|it| it[6] == "PASS").map(|it| it[1].clone()))
    };
    let from_reads = passing(cohort.call(Builtin, "--gvcf"));
    cohort.join_gvcfs("");
    let mut more = passing(cohort.records("joined/cohort.vcf.gz"));
    assert!(more.len() > 300);
    more.retain(|it| !from_reads.contains(it));
    assert_eq!(more, [""; 0]);
}

#[test]
fn a_cohort_of_gvcfs_filters_a_copys_differences_as_one_of_reads_does() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(12));
    let snp = [cohort.snp(9900)];
    let exons = [cohort.chromosome(5000..5150, &[]), cohort.chromosome(9000..10_800, &snp)];
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)];
    cohort.shear("a", &cohort.chromosome(0..20_000, &[]), 30);
    cohort.shear("a", &copy.concat(), 15);
    // Too little is left of another's copy to be noticed.
    cohort.shear("b", &cohort.chromosome(0..20_000, &[]), 20);
    let strays = [9820..10_120, 9830..10_100].map(|it| cohort.chromosome(it, &snp));
    cohort.sequence("b", &strays.each_ref().map(String::as_str));
    assert_contested(&cohort, record_at(&cohort.call(Builtin, "--gvcf"), 9900));
    cohort.join_gvcfs("");
    let [of_reads, of_gvcfs] = ["out", "joined"].map(|output| {
        let records = cohort.records(&format!("{output}/cohort.vcf.gz"));
        let record = record_at(&records, 9900);
        [&record[6], value(record, 0, "GT"), value(record, 1, "GT")].map(str::to_owned)
    });
    assert_eq!(of_gvcfs, of_reads);
    let bed = fs::read_to_string(cohort.path("joined/unreliable.bed")).unwrap();
    assert!(bed.contains("PossibleCopy"), "{bed}");
}

#[test]
fn a_copy_that_lacks_a_variant_makes_no_sure_heterozygote_of_a_homozygote() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(14));
    let exons = [5000..5150, 9000..10_800].map(|exon| differing(&cohort, exon));
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)].concat();
    for (sample, own) in [("a", &[cohort.snp(9700)][..]), ("b", &[]), ("c", &[])] {
        cohort.shear(sample, &cohort.chromosome(0..20_000, own), 30);
        cohort.shear(sample, &copy, 15);
    }
    assert_eq!(Vec::from_iter(cohort.passing().into_iter().map(|it| it.0)), [9700]);
    let records = cohort.records("out/cohort.vcf.gz");
    let record = records.iter().find(|it| it[6] == "PASS").unwrap();
    let is_sure = |sample| value(record, sample, "GQ").parse::<u8>().unwrap() >= 20;
    assert_eq!([0, 1, 2].map(is_sure), [false, true, true], "{record:?}");
}

/// An open bug: see `journal/bugs/open/repeated-sequence-loses-true-calls.md`.
#[test]
#[should_panic(expected = "a homozygote passes as 0/1")]
fn a_copy_that_lacks_a_variant_makes_no_heterozygote_of_a_homozygote() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), Rng::with_seed(14));
    let exons = [5000..5150, 9000..10_800].map(|exon| differing(&cohort, exon));
    let copy = [random_bases(600, &mut rng), exons.concat(), random_bases(600, &mut rng)].concat();
    for (sample, own) in [("a", &[cohort.snp(9700)][..]), ("b", &[]), ("c", &[])] {
        cohort.shear(sample, &cohort.chromosome(0..20_000, own), 30);
        cohort.shear(sample, &copy, 15);
    }
    assert!(!cohort.passing().contains(&(9700, "0/1".to_owned())), "a homozygote passes as 0/1");
}
