//! `qc.tsv`

use std::{collections::HashMap, fs, ops::Range};

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::{
    callers,
    cohort::{Cohort, READ, reverse_complement},
};

/// Each sample's cells, by their headings.
pub fn table(cohort: &Cohort) -> HashMap<String, HashMap<String, String>> {
    let text = fs::read_to_string(cohort.path("out/qc.tsv")).unwrap();
    let mut rows = text.lines().map(|line| line.split('\t').map(str::to_owned));
    let headings = rows.next().unwrap();
    let rows = rows.map(|cells| headings.clone().zip(cells).collect::<HashMap<_, _>>());
    rows.map(|row| (row["sample"].clone(), row)).collect()
}

/// A person's two chromosomes over `span`, from a population with a common SNP every 100 bases.
pub fn person(cohort: &Cohort, span: Range<usize>, rng: &mut Rng) -> [String; 2] {
    [(); 2].map(|()| {
        let carried =
            span.clone().skip(50).step_by(100).filter(|at| rng.usize(..10) <= at / 100 % 6);
        let edits: Vec<_> = carried.map(|at| (at, 1, cohort.other_base(at))).collect();
        cohort.chromosome(span.clone(), &edits)
    })
}

fn sequence(cohort: &mut Cohort, sample: &str, chromosomes: &[String], depth: f64, rng: &mut Rng) {
    let length = chromosomes[0].len();
    let fragment = |_| {
        &chromosomes[rng.usize(..chromosomes.len())][rng.usize(..length - 400)..]
            [..rng.usize(250..400)]
    };
    let pairs = (depth * length as f64) as usize / (2 * READ);
    cohort.sequence(sample, &(0..pairs).map(fragment).collect::<Vec<_>>());
}

#[test]
fn depth_and_breadth_are_over_the_targets_or_the_known_bases() {
    let mut cohort = Cohort::new(&[5000], &[(3000, &"N".repeat(1000)), (1400, "A"), (1600, "A")]);
    cohort.tile("a", 1000..2000, &[(1400, 1, "G"), (1600, 1, "C")]);
    cohort.add_lane("a", &[vec!["N".repeat(READ); 19]]);
    cohort.add_lane("empty", &[Vec::new()]);
    cohort.call(Builtin, "");
    // Of the 18,100 bases that map, the aligner clips a few beside the SNPs.
    let expected = "sample\treads\tmapped_fraction\tduplicate_fraction\tmean_depth\tbreadth_10x\t\
                    ts_tv\thet_hom\tinferred_sex\tcontamination\twarnings\t\
                    proper_pair_fraction\tinsert_size\t\
                    autosome_depth\tautosome_breadth_10x\tx_depth\ty_depth\t\
                    breadth_20x\ton_target_fraction\tcall_rate\tunsure_bases\n\
                    a\t200\t0.9050\t0.0000\t4.524\t0.2275\t1.000\t0.000\tNA\tNA\t\tNA\tNA\t\
                    4.524\t0.2275\tNA\tNA\t0.2010\tNA\t1.0000\t0\n\
                    empty\t0\t0.0000\t0.0000\t0.000\t0.0000\tNA\tNA\tNA\tNA\tno_reads\tNA\tNA\t\
                    0.000\t0.0000\tNA\tNA\t0.0000\tNA\t0.0000\t0\n";
    assert_eq!(fs::read_to_string(cohort.path("out/qc.tsv")).unwrap(), expected);

    fs::write(cohort.path("panel.bed"), "c0\t1200\t1500\nc0\t4500\t4600\n").unwrap();
    cohort.call(Builtin, &format!("--targets {}", cohort.path("panel.bed").display()));
    let row = &table(&cohort)["a"];
    assert_eq!([&row["mean_depth"], &row["breadth_10x"]], ["14.985", "0.7500"]);
    // The targets have 300 of the 1,000 positions that were read, and all but the ends are equally deep.
    assert_eq!(row["on_target_fraction"], "0.3312");
}

#[test]
fn the_call_rate_is_over_a_samples_own_chromosomes_and_after_the_masks() {
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[3000, 4000, 5000], &[]);
    let snps = [500, 1500, 2000, 2500, 4500].map(|it| cohort.snp(it));
    cohort.tile("man", 0..3000, &snps[..4]);
    cohort.tile("man", 4000..5000, &snps[4..]);
    cohort.tile("woman", 1000..3000, &[]);
    cohort.tile("woman", 2200..3000, &[]);
    for (options, expected) in
        [("", ["1.0000", "0.7500"]), ("--pgen --min-dp 30", ["0.0000", "0.2500"])]
    {
        cohort.call(Builtin, options);
        assert_eq!(["man", "woman"].map(|it| table(&cohort)[it]["call_rate"].clone()), expected);
    }
}

#[test]
fn xxy_and_x0_are_named_whatever_the_sheet_says() {
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[20_000, 30_000, 40_000], &[]);
    let rng = &mut Rng::with_seed(1);
    let [autosome, x, y, repeat] = [0..20_000, 20_000..30_000, 30_000..40_000, 35_000..35_500]
        .map(|span| [cohort.chromosome(span, &[])]);
    let samples = [
        ("man", [1, 1], "XY", ""),
        ("woman", [2, 0], "XX", ""),
        ("man_xxy", [2, 1], "XXY", "sex_chromosomes:XXY"),
        ("woman_xxy", [2, 1], "XXY", "sex_chromosomes:XXY"),
        ("woman_x0", [1, 0], "X0", "sex_chromosomes:X0"),
        ("unknown_x0", [1, 0], "X0", "sex_chromosomes:X0"),
    ];
    for (sample, [of_x, of_y], ..) in samples {
        sequence(&mut cohort, sample, &autosome, 20.0, rng);
        sequence(&mut cohort, sample, &x, 10.0 * f64::from(of_x), rng);
        sequence(&mut cohort, sample, &y, 10.0 * f64::from(of_y), rng);
        // Without a Y, some reads still pile up on its repeats.
        sequence(&mut cohort, sample, &repeat, 150.0, rng);
    }
    // A panel that has nothing on Y says nothing of it.
    sequence(&mut cohort, "man_panel", &[autosome[0][..4000].to_owned()], 20.0, rng);
    sequence(&mut cohort, "man_panel", &[x[0][..4000].to_owned()], 10.0, rng);
    cohort.call(Builtin, "");
    let table = table(&cohort);
    for (sample, _, sex, warning) in samples.into_iter().chain([("man_panel", [1, 1], "XY", "")]) {
        let row = &table[sample];
        assert_eq!([&row["inferred_sex"], &row["warnings"]], [sex, warning], "{sample}");
    }
}

#[test]
fn contamination_a_wrong_sex_and_a_person_sequenced_twice_are_noticed() {
    let (mut cohort, rng) =
        (Cohort::with_names(&["1", "X"], &[30_000, 35_000], &[]), &mut Rng::with_seed(3));
    let people: Vec<_> = (0..6).map(|_| person(&cohort, 0..30_000, rng)).collect();
    let x = [cohort.chromosome(30_000..35_000, &[])];
    let samples = [
        ("man", 0, 1),
        ("woman", 1, 2),
        ("woman_not", 2, 1),
        ("twin", 3, 2),
        ("twin_too", 3, 2),
        ("mixed", 4, 2),
    ];
    for (sample, person, copies) in samples {
        sequence(&mut cohort, sample, &people[person], 24.0, rng);
        sequence(&mut cohort, sample, &x, 12.0 * f64::from(copies), rng);
    }
    sequence(&mut cohort, "mixed", &people[5], 24.0 * 5.0 / 95.0, rng);
    for caller in callers() {
        cohort.call(caller, "");
        let table = table(&cohort);
        let column = |heading: &str| samples.map(|(sample, ..)| table[sample][heading].as_str());
        let expected = [
            "",
            "",
            "sex_mismatch",
            "same_person_as:twin_too",
            "same_person_as:twin",
            "contamination",
        ];
        assert_eq!(column("warnings"), expected, "{caller}");
        assert_eq!(column("inferred_sex"), ["XY", "XX", "XY", "XX", "XX", "XX"]);
        let shares = column("contamination").map(|share| share.parse::<f64>().unwrap());
        assert!(shares[..5].iter().all(|&share| share < 0.01), "{caller}: {shares:?}");
        assert!((0.03..0.07).contains(&shares[5]), "{caller}: {shares:?}");
    }
}

#[test]
fn a_library_without_proper_pairs_gets_its_calls_and_a_warning() {
    let cohort = Cohort::new(&[16_000], &[(1500, "T")]);
    let chromosome = cohort.chromosome(0..16_000, &[(1500, 1, "G")]);
    let reads = |shift: usize, turn: fn(&str) -> String| {
        (1000..2000).step_by(5).map(|start| turn(&chromosome[start + shift..][..READ])).collect()
    };
    let (forward, reverse) = (str::to_owned, reverse_complement);
    let libraries = [
        ("sound", [reads(0, forward), reads(700, reverse)]),
        ("outward", [reads(0, reverse), reads(3000, forward)]),
        ("failed", [reads(0, forward), reads(0, |_| "N".repeat(READ))]),
        ("long", [reads(0, forward), reads(12_000, reverse)]),
    ];
    for (sample, files) in libraries {
        let mut cohort = Cohort::new(&[16_000], &[(1500, "T")]);
        cohort.add_lane(sample, &files);
        let records = cohort.call(Builtin, "");
        assert_eq!([&records[0][1], &records[0][6]], ["1501", "PASS"], "{sample}");
        let row = &table(&cohort)[sample];
        let expected = match sample {
            "sound" => ["1.0000", "800.0", ""],
            _ => ["0.0000", "NA", "few_proper_pairs"],
        };
        assert_eq!(
            ["proper_pair_fraction", "insert_size", "warnings"].map(|it| &row[it]),
            expected
        );
    }
}

#[test]
fn a_sample_whose_calls_are_mostly_filtered_gets_a_warning() {
    let planted: Vec<_> = (200..5000).step_by(200).map(|at| (at, "G")).collect();
    let mut cohort = Cohort::new(&[5000], &planted);
    let snps = |first: usize| -> Vec<_> {
        (first..first + 1200).step_by(200).map(|at| (at, 1, "A")).collect()
    };
    let (sound, lone) = (snps(200), snps(3000));
    cohort.tile("sound", 0..1500, &sound);
    let read = |&snp: &(usize, _, _)| cohort.chromosome(snp.0 - 50..snp.0 + 50, &[snp]);
    cohort.add_lane("shallow", &[lone.iter().map(read).collect()]);
    cohort.call(Builtin, "");
    let table = table(&cohort);
    assert_eq!(["sound", "shallow"].map(|it| &table[it]["warnings"]), ["", "mostly_filtered"]);
}

#[test]
fn the_autosomes_x_and_y_have_depths_of_their_own() {
    let names = ["chr1", "chrX", "chrY", "chrUn_decoy", "chrM"];
    let mut cohort = Cohort::with_names(&names, &[5000, 10_000, 15_000, 20_000, 22_000], &[]);
    for span in [0..5000, 0..5000, 5000..10_000, 20_000..22_000] {
        cohort.tile("a", span, &[]);
    }
    cohort.call(Builtin, "");
    let (row, columns) = (&table(&cohort)["a"], ["autosome_depth", "x_depth", "y_depth"]);
    assert_eq!(columns.map(|it| row[it].parse::<f64>().unwrap().round()), [39.0, 20.0, 0.0]);
    assert!(row["autosome_breadth_10x"].starts_with("0.99") && &*row["breadth_10x"] < "0.6");
}

#[test]
fn relatives_are_listed_and_a_wrong_parent_is_noticed_among_many_samples() {
    let (mut cohort, rng) = (Cohort::new(&[100_000], &[]), &mut Rng::with_seed(4));
    let [mother, father, stranger] = [(); 3].map(|()| person(&cohort, 0..100_000, rng));
    let child = [mother[0].clone(), father[1].clone()];
    sequence(&mut cohort, "child", &child, 20.0, rng);
    sequence(&mut cohort, "mother", &mother, 20.0, rng);
    // The rest are compared with these in another tile.
    (0..520).for_each(|number| cohort.add_lane(&format!("empty{number}"), &[Vec::new()]));
    sequence(&mut cohort, "stranger", &stranger, 20.0, rng);
    sequence(&mut cohort, "father", &father, 20.0, rng);
    let pedigree = "#FID IID PAT MAT\r\nf child stranger mother 1 0\r\nf mother 0 absent 2 0";
    fs::write(cohort.path("f.ped"), pedigree).unwrap();
    cohort.call(Builtin, &format!("--ped {}", cohort.path("f.ped").display()));

    assert!(table(&cohort)["child"]["warnings"].starts_with("not_the_child_of:stranger;outlier"));
    let text = fs::read_to_string(cohort.path("out/kinship.tsv")).unwrap();
    let rows = text.lines().skip(1).map(|line| line.split('\t').collect::<Vec<_>>());
    let rows: Vec<_> = rows.map(|cells| [cells[0], cells[1], cells[3]]).collect();
    assert_eq!(rows, [["child", "mother", "1"], ["child", "father", "1"]], "{text}");
}
