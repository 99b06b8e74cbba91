//! `unreliable.bed`: what a missing paralogue does to calls, and all else that looks a little like it.

use std::{fs, ops::Range};

use fastrand::Rng;
use logstep_genomics::Caller::{self, Builtin};

use crate::{
    callers,
    cohort::{Cohort, READ, reverse_complement},
};

const GENOME: usize = 40_000;

/// That of most genomes, and one at which reads are thinned everywhere.
const DEPTHS: [usize; 2] = [30, 300];

/// Where something happens, in most tests.
const ODD: Range<usize> = 20_000..24_000;

/// Sequences pieces of chromosomes, whose reads fall at random.
struct Lab {
    cohort: Cohort,
    rng: Rng,
}

/// The positions of the records, by their fate.
#[derive(Debug, PartialEq)]
struct Calls {
    passing: Vec<usize>,
    unreliable: Vec<usize>,
    bed: String,
}

impl Lab {
    fn new(names: &[&str], ends: &[usize]) -> Self {
        Self { cohort: Cohort::with_names(names, ends, &[]), rng: Rng::with_seed(3) }
    }

    fn of_one_contig() -> Self {
        Self::new(&["c0"], &[GENOME])
    }

    /// Adds one copy of `span` to `sample`, with those of the `snps` that lie in it.
    fn copy(&mut self, sample: &str, span: Range<usize>, depth: usize, snps: &[usize]) {
        let snps = snps.iter().filter(|at| span.contains(at));
        let edits: Vec<_> = snps.map(|&at| (at, 1, self.cohort.other_base(at))).collect();
        let bases = self.cohort.chromosome(span, &edits);
        let fragment = |_| {
            let length = self.rng.usize(250..350);
            &bases[self.rng.usize(..=bases.len() - length)..][..length]
        };
        let fragments: Vec<_> = (0..bases.len() * depth / 200).map(fragment).collect();
        self.cohort.sequence(sample, &fragments);
    }

    /// Adds two copies, one of them with the `snps`.
    fn heterozygote(&mut self, sample: &str, span: Range<usize>, depth: usize, snps: &[usize]) {
        self.copy(sample, span.clone(), depth / 2, snps);
        self.copy(sample, span, depth / 2, &[]);
    }

    /// Also checks that the same records pass if the samples come in through their gVCFs.
    fn call(&self, caller: Caller, options: &str) -> Calls {
        if caller != Builtin || options.contains("--reuse") {
            self.cohort.call(caller, options);
            return self.calls_in("out");
        }
        self.cohort.call(caller, &format!("--gvcf {options}"));
        self.cohort.join_gvcfs(options);
        let [of_reads, of_gvcfs] = ["out", "joined"].map(|output| self.calls_in(output));
        assert_eq!(of_gvcfs.passing, of_reads.passing, "other calls pass from the gVCFs");
        of_reads
    }

    /// Also checks that the records in `unreliable.bed` are just those that fail its filters.
    fn calls_in(&self, output: &str) -> Calls {
        let records = self.cohort.records(&format!("{output}/cohort.vcf.gz"));
        let bed = fs::read_to_string(self.cohort.path(output).join("unreliable.bed")).unwrap();
        let regions: Vec<Vec<_>> = bed.lines().map(|line| line.split('\t').collect()).collect();
        let (mut passing, mut unreliable) = (Vec::new(), Vec::new());
        for record in records {
            let position = record[1].parse::<usize>().unwrap() - 1;
            let mut around = regions.iter().filter(|region| {
                let span = region[1].parse::<usize>().unwrap()..region[2].parse().unwrap();
                region[0] == record[0] && span.contains(&position)
            });
            let filter = record[6].split(';').find(|name| name.starts_with("Deep"));
            assert_eq!(around.next().map(|region| region[3]), filter, "{record:?}\n{bed}");
            assert!(around.next().is_none(), "{bed}");
            if filter.is_some() {
                assert!(record[7].contains(";RD="), "{record:?}");
                unreliable.push(position);
            } else if record[6] == "PASS" {
                passing.push(position);
            }
        }
        Calls { passing, unreliable, bed }
    }

    #[track_caller]
    fn assert_all_pass(&self, options: &str, snps: &[usize]) {
        let expected = Calls { passing: snps.into(), unreliable: vec![], bed: String::new() };
        assert_eq!(self.call(Builtin, options), expected);
    }
}

/// SNPs so far `apart`, that keep clear of the ends of `span`.
fn snps(span: Range<usize>, apart: usize) -> Vec<usize> {
    (span.start + 400..span.end - 400).step_by(apart).collect()
}

/// An ordinary person's SNPs, but for those in [`ODD`], which are so far `apart`.
fn snps_with_odd(apart: usize) -> Vec<usize> {
    [snps(0..ODD.start, 1300), snps(ODD, apart), snps(ODD.end..GENOME, 1300)].concat()
}

#[test]
fn a_missing_paralogue_is_masked_against_each_samples_own_depth() {
    let (own, differences) = (snps_with_odd(GENOME), snps(ODD.start + 50..ODD.end, 100));
    for depth in [20, 60, 300] {
        let mut lab = Lab::of_one_contig();
        lab.heterozygote("a", 0..GENOME, depth, &own);
        lab.copy("a", ODD, depth, &differences);
        for caller in callers() {
            let Calls { passing, unreliable, bed } = lab.call(caller, "");
            let outside: Vec<_> = own.iter().copied().filter(|at| !ODD.contains(at)).collect();
            assert_eq!(passing, outside, "{caller}");
            assert!(differences.iter().all(|at| unreliable.contains(at)), "{caller}");
            assert!(bed.lines().count() == 1 && bed.ends_with("\tDeepExcessHet\n"), "{bed}");
        }
    }
}

#[test]
fn a_copy_among_many_is_known_by_its_small_share_of_the_reads() {
    for depth in DEPTHS {
        let (mut lab, differences) = (Lab::of_one_contig(), snps(ODD, 200));
        lab.heterozygote("a", 0..GENOME, depth, &[]);
        lab.copy("a", ODD, 3 * depth, &[]);
        lab.copy("a", ODD, depth, &differences);
        let Calls { unreliable, bed, .. } = lab.call(Builtin, "");
        assert_eq!(unreliable, differences, "{depth}x");
        assert!(bed.ends_with("\tDeepImbalance\n"), "{bed}");
    }
}

#[test]
fn copies_so_many_that_the_references_reads_seem_strays_are_masked() {
    for depth in DEPTHS {
        let (mut lab, differences) = (Lab::of_one_contig(), snps(ODD, 100));
        lab.heterozygote("a", 0..GENOME, depth, &[]);
        lab.copy("a", ODD, 7 * depth, &differences);
        let Calls { passing, unreliable, .. } = lab.call(Builtin, "--keep-duplicates");
        assert_eq!((passing, unreliable), (vec![], differences), "{depth}x");
    }
}

/// The homozygous SNPs of a hot spot of `depth` in a genome of 30x, and its calls, if 8% of its reads are strays.
fn hot_spot_with_strays(depth: usize) -> (Vec<usize>, Calls) {
    let (mut lab, own) = (Lab::of_one_contig(), snps(ODD, 300));
    let strays = depth * 8 / 100;
    lab.copy("a", 0..GENOME, 30, &own);
    lab.copy("a", ODD, depth - 30 - strays, &own);
    lab.copy("a", ODD, strays, &[]);
    (own, lab.call(Builtin, "--keep-duplicates"))
}

#[test]
fn a_hot_spot_with_a_few_strays_keeps_its_homozygotes() {
    let (own, calls) = hot_spot_with_strays(150);
    assert_eq!(calls.passing, own);
}

/// An open bug: see `journal/bugs/calls/new-call-hot-spot-with-strays-masked.md`.
#[test]
#[should_panic(expected = "true homozygotes are masked")]
fn a_hot_spot_whose_strays_are_as_deep_as_the_genome_keeps_its_homozygotes() {
    let (own, calls) = hot_spot_with_strays(375);
    assert_eq!(calls.passing, own, "true homozygotes are masked");
}

#[test]
#[should_panic(expected = "other calls pass from the gVCFs")]
fn a_shallow_homozygote_beside_a_paralogue_fares_alike_from_its_gvcf() {
    let (mut lab, differences) = (Lab::of_one_contig(), snps(ODD, 100));
    lab.heterozygote("a", 0..GENOME, 30, &[]);
    lab.copy("a", ODD, 30, &differences);
    lab.copy("b", 0..GENOME, 9, &differences);
    for sample in ["c", "d"] {
        lab.heterozygote(sample, 0..GENOME, 15, &[]);
    }
    lab.call(Builtin, "");
}

#[test]
fn the_relative_depth_is_that_before_thinning() {
    for depth in [150, 300, 600] {
        let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(1300));
        lab.heterozygote("a", 0..GENOME, depth, &own);
        lab.heterozygote("a", ODD, depth, &own);
        for record in lab.cohort.call(Builtin, "--keep-duplicates") {
            let copies = if ODD.contains(&record[1].parse().unwrap()) { 2.0 } else { 1.0 };
            let figure = record[7].split(';').find_map(|it| it.strip_prefix("RD="));
            let figure: f64 = figure.unwrap().parse().unwrap();
            assert!((0.75..1.25).contains(&(figure / copies)), "{depth}x: {record:?}");
        }
    }
}

#[test]
fn a_paralogue_is_masked_alike_under_targets_and_reuse() {
    // It lies across the border of two regions of reads, and of two blocks.
    let (mut lab, span) = (Lab::new(&["c0"], &[150_000]), 63_000..68_000);
    lab.heterozygote("a", 0..150_000, 30, &snps(0..60_000, 1300));
    lab.copy("a", span.clone(), 30, &snps(span.clone(), 50));
    let [targets, old] = ["targets.bed", "old"].map(|name| lab.cohort.path(name));
    fs::write(&targets, "c0\t10000\t30000\nc0\t62000\t67000\nc0\t140000\t141000\n").unwrap();
    for (options, end) in
        [(String::new(), 68_000), (format!("--targets {}", targets.display()), 67_000)]
    {
        let calls = lab.call(Builtin, &options);
        let differences = snps(span.clone(), 50).into_iter().filter(|&at| at < end);
        assert_eq!(calls.unreliable, differences.collect::<Vec<_>>());
        assert_eq!(calls.bed.lines().count(), 1, "{}", calls.bed);

        let _ = fs::remove_dir_all(&old);
        fs::rename(lab.cohort.path("out"), &old).unwrap();
        let options = format!("{options} --reuse {} --threads 3 --memory 32MiB", old.display());
        assert_eq!(lab.call(Builtin, &options), calls);
        assert_eq!(
            lab.cohort.records("out/cohort.vcf.gz"),
            lab.cohort.records("old/cohort.vcf.gz")
        );
    }
}

#[test]
fn in_a_cohort_only_what_everybody_shows_alike_is_masked() {
    // A block is several windows of the first cohort, and one of the second. In the second,
    // few of the paralogue's reads are placed.
    for (people, usual, depth) in [(24, 30, 30), (130, 30, 14), (24, 300, 300)] {
        let (mut lab, span) = (Lab::new(&["c0"], &[16_000]), 8000..12_000);
        // The paralogue differs too seldom for one sample to give it away.
        let (variants, differences) = (snps(0..16_000, 300), snps(span.clone(), 970));
        for person in (0..people).map(|number| format!("p{number}")) {
            for _ in 0..2 {
                let own: Vec<_> =
                    variants.iter().copied().filter(|_| lab.rng.u8(..5) == 0).collect();
                lab.copy(&person, 0..16_000, usual / 2, &own);
            }
            lab.copy(&person, span.clone(), depth, &differences);
        }
        let Calls { passing, unreliable, .. } = lab.call(Builtin, "");
        assert_eq!((passing, unreliable), (variants, differences), "{people} people at {usual}x");
    }
}

/// Sequences both chromosomes of `span` in molecules of these `lengths`, in which each C is a T with this
/// `chance`, and any base is misread with a tenth of it.
fn damaged(lab: &mut Lab, span: Range<usize>, depth: usize, lengths: Range<usize>, chance: f64) {
    let (bases, rng) = (lab.cohort.chromosome(span, &[]), &mut lab.rng);
    let (mut mates, mut left) = ([Vec::new(), Vec::new()], depth * bases.len());
    while left > 0 {
        let length = rng.usize(lengths.clone());
        let molecule = &bases[rng.usize(..=bases.len() - length)..][..length];
        let molecule = if rng.bool() { reverse_complement(molecule) } else { molecule.into() };
        let spoil = |base| match rng.f64() {
            draw if draw < chance / 10.0 => ['A', 'C', 'G', 'T'][rng.usize(..4)],
            draw if draw < chance && base == 'C' => 'T',
            _ => base,
        };
        let molecule: String = molecule.chars().map(spoil).collect();
        mates[0].push(molecule[..length.min(READ)].to_owned());
        mates[1].push(reverse_complement(&molecule)[..length.min(READ)].to_owned());
        left = left.saturating_sub(length.min(2 * READ));
    }
    lab.cohort.add_lane("a", &mates);
}

#[test]
fn noisy_and_damaged_reads_make_few_calls_and_are_masked_only_where_they_are_too_deep() {
    // As in SRA Lite, in FFPE and in ancient DNA.
    for (depth, lengths, chance) in [(9, 250..400, 0.06), (14, 110..220, 0.12), (28, 50..90, 0.16)]
    {
        let mut lab = Lab::of_one_contig();
        damaged(&mut lab, 0..GENOME, depth, lengths, chance);
        let Calls { passing, bed, .. } = lab.call(Builtin, "");
        assert_eq!(bed, "", "{depth}x");
        assert!(passing.len() <= 3, "{depth}x: damage is called at {passing:?}");

        let differences = snps(ODD, 100);
        lab.copy("a", ODD, depth, &differences);
        let Calls { passing, unreliable, .. } = lab.call(Builtin, "");
        assert!(differences.iter().all(|at| !passing.contains(at)), "{depth}x: {passing:?}");
        let near = ODD.start - 1000..ODD.end + 1000;
        assert!(unreliable.iter().all(|at| near.contains(at)), "{depth}x: {unreliable:?}");
    }
}

#[test]
fn depth_alone_condemns_nothing() {
    let shallow = [(30, 2, 1300), (30, 3, 1300), (30, 50, 1300), (30, 50, 40)];
    for (depth, times, apart) in shallow.into_iter().chain([(300, 2, 1300), (300, 5, 40)]) {
        let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(apart));
        lab.heterozygote("a", 0..GENOME, depth, &own);
        lab.heterozygote("a", ODD, depth * (times - 1), &own);
        lab.assert_all_pass("", &own);
    }
}

#[test]
fn a_divergent_haplotype_passes_even_if_some_of_its_reads_are_lost() {
    for times in [1, 10] {
        let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(40));
        lab.copy("a", 0..GENOME, 25 * times, &[]);
        lab.copy("a", 0..GENOME, 12 * times, &own);
        lab.assert_all_pass("", &own);
    }
}

#[test]
fn a_few_stray_reads_pass_no_more_often_for_being_ten_times_as_many() {
    assert_depth_adds_no_false_calls(10);
}

/// An open bug: see `journal/bugs/calls/new-call-strays-pass-at-300x.md`.
#[test]
#[should_panic(expected = "more false calls pass at 300x")]
fn strays_that_are_a_fifth_of_the_reads_pass_no_more_often_for_being_ten_times_as_many() {
    assert_depth_adds_no_false_calls(6);
}

/// Short stretches gain one read from elsewhere for so many of their own.
fn assert_depth_adds_no_false_calls(own_reads: usize) {
    let false_calls = DEPTHS.map(|depth| {
        let (mut lab, own) = (Lab::of_one_contig(), snps(0..GENOME, 2000));
        lab.heterozygote("a", 0..GENOME, depth, &own);
        for start in own.iter().map(|at| at + 500) {
            lab.copy("a", start..start + 900, depth / own_reads, &[start + 450]);
        }
        let Calls { passing, .. } = lab.call(Builtin, "");
        assert!(own.iter().all(|at| passing.contains(at)), "{depth}x: {passing:?}");
        passing.len() - own.len()
    });
    assert!(false_calls[1] <= false_calls[0], "more false calls pass at 300x: {false_calls:?}");
}

#[test]
fn a_true_duplication_and_its_neighbours_pass() {
    for depth in [40, 300] {
        let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(1300));
        lab.heterozygote("a", 0..GENOME, depth, &own);
        lab.copy("a", ODD, depth / 2, &[]);
        lab.assert_all_pass("", &own);
    }
}

#[test]
fn an_exomes_deep_targets_pass() {
    let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(40));
    lab.heterozygote("a", 0..GENOME, 30, &own);
    for (start, depth) in (0..GENOME).step_by(4000).zip([0, 30, 100, 10, 60, 120, 0, 200, 40, 20]) {
        if depth > 0 {
            lab.heterozygote("a", start..start + 4000, depth, &own);
        }
    }
    lab.assert_all_pass("", &own);
}

#[test]
fn amplicons_of_unequal_depth_pass() {
    let mut lab = Lab::of_one_contig();
    let own: Vec<_> = (5020..5200).step_by(25).collect();
    for start in (1000..GENOME).step_by(1000) {
        let inside = own.iter().filter(|_| start == 5000);
        let edits: Vec<_> = inside.map(|&at| (at, 1, lab.cohort.other_base(at))).collect();
        for edits in [&edits[..], &[]] {
            let amplicon = lab.cohort.chromosome(start..start + 200, edits);
            lab.cohort.sequence("a", &vec![&*amplicon; if start == 5000 { 80 } else { 40 }]);
        }
    }
    lab.assert_all_pass("--keep-duplicates", &own[..]);
}

#[test]
fn a_mans_x_and_a_mitochondrion_have_their_own_depths() {
    let mut lab = Lab::new(&["X", "1", "MT"], &[60_000, 76_000, 92_000]);
    let [on_x, on_1, on_mt] = [(0..60_000, 1300), (60_000..76_000, 100), (76_000..92_000, 100)]
        .map(|(span, apart)| snps(span, apart));
    let differences = snps(ODD.start + 30..ODD.end, 100);
    lab.copy("man", 0..60_000, 20, &on_x);
    lab.copy("man", ODD, 20, &differences);
    lab.heterozygote("man", 60_000..76_000, 40, &on_1);
    lab.copy("man", 76_000..92_000, 70, &on_mt);
    lab.copy("man", 80_000..84_000, 20, &[]);
    let Calls { passing, bed, .. } = lab.call(Builtin, "");
    let outside = on_x.iter().filter(|at| !ODD.contains(at)).count();
    assert_eq!(passing.len(), outside + on_1.len() + on_mt.len());
    assert!(bed.lines().count() == 1 && bed.starts_with("X\t20"), "{bed}");
}

#[test]
fn a_gvcfs_relative_depth_is_that_of_its_reads() {
    for depth in DEPTHS {
        let (mut lab, own) = (Lab::new(&["c0"], &[16_000]), snps(0..16_000, 1300));
        lab.heterozygote("a", 0..16_000, depth, &own);
        lab.heterozygote("b", 0..16_000, depth, &[]);
        lab.assert_all_pass("--keep-duplicates", &own);
        let [of_reads, of_gvcfs] = ["out", "joined"].map(|output| {
            let records = lab.cohort.records(&format!("{output}/cohort.vcf.gz"));
            let figures = records.iter().map(|it| it[7].rsplit_once(";RD=").unwrap().1);
            figures.map(|it| it.parse::<f64>().unwrap()).sum::<f64>()
        });
        assert!((of_gvcfs / of_reads - 1.0).abs() < 0.06, "{depth}x: {of_gvcfs}, {of_reads}");
    }
}

#[test]
fn relatives_who_are_all_heterozygous_pass() {
    let (mut lab, shared) = (Lab::new(&["c0"], &[16_000]), snps(0..16_000, 200));
    let segregating = snps(100..16_000, 600);
    for child in 0..20 {
        lab.copy(&format!("c{child}"), 0..16_000, 15, &shared);
        lab.copy(
            &format!("c{child}"),
            0..16_000,
            15,
            if child % 3 == 0 { &segregating } else { &[] },
        );
    }
    let mut all = [shared, segregating].concat();
    all.sort_unstable();
    lab.assert_all_pass("", &all);
}

#[test]
fn copies_of_one_person_pass_even_where_they_are_deep() {
    let (mut lab, own) = (Lab::new(&["c0"], &[16_000]), snps(0..16_000, 1300));
    for copy in (0..24).map(|number| format!("c{number}")) {
        lab.heterozygote(&copy, 0..16_000, 30, &own);
        lab.heterozygote(&copy, 8000..12_000, 30, &own);
    }
    lab.assert_all_pass("", &own);
}

#[test]
fn a_missing_copy_of_a_short_repeat_is_masked() {
    let (own, repeat) = (snps_with_odd(GENOME), 21_800..22_230);
    let differences = Vec::from_iter((21_870..22_170).step_by(21));
    let mut lab = Lab::of_one_contig();
    lab.heterozygote("a", 0..GENOME, 30, &own);
    lab.copy("a", repeat, 36, &differences);
    let calls = lab.call(Builtin, "");
    assert_eq!(calls.passing, own);
    assert!(calls.unreliable.len() > differences.len() / 2, "{calls:?}");
}

/// SNPs at random, about so far `apart`.
fn scattered(lab: &mut Lab, span: Range<usize>, apart: usize) -> Vec<usize> {
    (span.start + 400..span.end - 400).step_by(20).filter(|_| lab.rng.usize(..apart) < 20).collect()
}

#[test]
fn a_trisomy_filters_no_call() {
    for depth in [30, 60] {
        let (mut lab, third) = (Lab::new(&["1", "21"], &[200_000, 280_000]), 200_000..280_000);
        lab.heterozygote("a", 0..third.start, depth, &[]);
        let mut all = Vec::new();
        for _ in 0..3 {
            let own = scattered(&mut lab, third.clone(), 1800);
            lab.copy("a", third.clone(), depth / 2, &own);
            all.extend(own.iter().map(|at| at - third.start));
        }
        all.sort_unstable();
        all.dedup();
        lab.assert_all_pass("", &all);
    }
}

#[test]
fn one_persons_extra_copies_filter_no_variant_of_a_relative_who_has_none() {
    let (mut lab, own) = (Lab::of_one_contig(), snps_with_odd(100));
    lab.heterozygote("mother", 0..GENOME, 30, &own);
    for child in ["first", "second"] {
        lab.heterozygote(child, 0..GENOME, 30, &own);
        lab.heterozygote(child, ODD, 30, &own);
    }
    lab.assert_all_pass("", &own);
}
