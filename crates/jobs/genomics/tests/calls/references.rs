//! References as UCSC and NCBI publish them.

use std::fs;

use logstep_align::IndexKind;
use logstep_api::Job;
use logstep_genomics::{Caller::Builtin, Campaign, Options, index};

use crate::cohort::Cohort;

/// X has 9,000 bases, and so has Y. Y starts with a copy of X's first 5,000, with these `changes`.
/// A man and a woman are heterozygous there, and the man has a variant in the rest of each.
fn with_unmasked_y(changes: &[usize]) -> Cohort {
    let plain = Cohort::new(&[18_000], &[]);
    let snp = |at: usize| (at, 1, plain.other_base(at));
    let copy = plain.chromosome(0..5000, &Vec::from_iter(changes.iter().map(|&at| snp(at))));
    let mut cohort = Cohort::with_names(&["chrX", "chrY"], &[9000, 18_000], &[(9000, &copy)]);
    for sample in ["man", "woman"] {
        cohort.tile(sample, 0..5000, &[snp(300), snp(2500), snp(4800)]);
        cohort.tile(sample, 0..5000, &[]);
    }
    cohort.tile("man", 6000..8000, &[snp(7000)]);
    cohort.tile("man", 15_000..17_000, &[snp(16_000)]);
    cohort
}

/// Each passing record's contig, position and genotypes.
fn passing(cohort: &Cohort, options: &str) -> Vec<String> {
    let brief = |record: Vec<String>| {
        let genotypes = record[9..].iter().filter_map(|call| call.split(':').next());
        let genotypes = genotypes.collect::<Vec<_>>().join(" ").replace('|', "/");
        format!("{} {} {}", record[0], record[1], genotypes.replace("1/0", "0/1"))
    };
    cohort.call(Builtin, options).into_iter().filter(|it| it[6] == "PASS").map(brief).collect()
}

const SHARED_AND_NOT: [&str; 5] = [
    "chrX 301 0/1 0/1",
    "chrX 2501 0/1 0/1",
    "chrX 4801 0/1 0/1",
    "chrX 7001 1 ./.",
    "chrY 7001 1 .",
];

#[test]
fn what_y_shares_with_x_is_called_on_x_with_any_kind_of_index() {
    let cohort = with_unmasked_y(&[]);
    for kind in [IndexKind::Fast, IndexKind::Lean, IndexKind::Compact] {
        index::build_with(&cohort.path("ref.fa"), kind, &mut |_| ()).unwrap();
        assert_eq!(passing(&cohort, ""), SHARED_AND_NOT, "{kind:?}");
    }
}

#[test]
fn up_to_the_boundaries_an_unmasked_y_gives_the_calls_of_a_masked_one() {
    // X and Y have 9,000 bases each, and share the first and the last 3,000.
    let plain = Cohort::new(&[18_000], &[]);
    let distances = [1, 30, 100, 170, 240, 320, 600];
    let mut sites = [distances.map(|it| 3000 - it), distances.map(|it| 5999 + it)].concat();
    sites.sort_unstable();
    let shared = plain.chromosome(0..9000, &Vec::from_iter(sites.iter().map(|&at| plain.snp(at))));
    let own = plain.chromosome(12_000..15_000, &[plain.snp(12_020), plain.snp(14_960)]);
    let call = |copy: &str, kind, options: &str| {
        let planted = [(9000, &copy[..3000]), (15_000, &copy[6000..9000])];
        let mut cohort = Cohort::with_names(&["chrX", "chrY"], &[9000, 18_000], &planted);
        index::build_with(&cohort.path("ref.fa"), kind, &mut |_| ()).unwrap();
        cohort.shear("man", &plain.genome[..9000], 25);
        cohort.shear("man", &[&shared[..3000], &own, &shared[6000..]].concat(), 25);
        fs::write(cohort.path("par.bed"), "chrX\t0\t3000\nchrX\t6000\t9000\n").unwrap();
        passing(&cohort, &format!("{options} --par {}", cohort.path("par.bed").display()))
    };
    // On X, a read that goes on into Y's own sequence is clipped before a SNP of the last base.
    sites.retain(|at| ![2999, 6000].contains(at));
    let on_x = sites.iter().map(|at| format!("chrX {} 0/1", at + 1));
    let expected = Vec::from_iter(on_x.chain(["chrY 3021 1".into(), "chrY 5961 1".into()]));
    assert_eq!(call(&"N".repeat(9000), IndexKind::Fast, ""), expected);
    for kind in [IndexKind::Fast, IndexKind::Lean, IndexKind::Compact] {
        assert_eq!(call(&plain.genome, kind, "--cram"), expected, "{kind:?}");
    }
}

#[test]
fn ys_copy_of_par_may_be_another_persons() {
    let cohort = with_unmasked_y(&Vec::from_iter((100..4800).step_by(200)));
    for lines in ["chrX\t0\t5000\n", "X\t0\t5000\nY\t0\t5000\n"] {
        fs::write(cohort.path("par.bed"), lines).unwrap();
        let options = format!("--par {}", cohort.path("par.bed").display());
        assert_eq!(passing(&cohort, &options), SHARED_AND_NOT);
    }
}

#[test]
fn the_titles_of_accessions_tell_x_y_and_alt_contigs_even_to_an_index_that_lacks_them() {
    let plain = Cohort::new(&[9000], &[]);
    let [on_x, on_y] = [1500, 4500].map(|at| [(at, 1, plain.other_base(at))]);
    let titles = [
        "NC_000086.8 Mus musculus chromosome X, GRCm39",
        "NC_000087.8 Mus musculus chromosome Y, GRCm39",
        "NT_187004.1 Mus musculus chromosome X genomic contig, alternate locus group 129S1",
    ];
    let alt = plain.chromosome(0..3000, &on_x);
    let mut cohort = Cohort::with_names(&titles, &[3000, 6000, 9000], &[(6000, &alt)]);
    cohort.tile("man", 1000..2000, &on_x);
    cohort.tile("man", 4000..5000, &on_y);
    let expected = ["NC_000086.8 1501 1", "NC_000087.8 1501 1"];
    assert_eq!(passing(&cohort, ""), expected);

    let manifest = fs::read_to_string(cohort.path("ref.fa.logstep")).unwrap();
    fs::write(cohort.path("ref.fa.logstep"), manifest.replace("roles", "unknown")).unwrap();
    assert_eq!(passing(&cohort, ""), expected);
    index::build(&cohort.path("ref.fa")).unwrap();
    assert_eq!(fs::read_to_string(cohort.path("ref.fa.logstep")).unwrap(), manifest);
}

#[test]
fn ensembls_and_gencodes_alt_contigs_cost_no_calls_even_if_a_list_lacks_them() {
    let plain = Cohort::new(&[3000], &[]);
    let ensembl = "HSCHR6_MHC_COX_CTG1 dna:scaffold scaffold:GRCh38:HSCHR6_MHC_COX_CTG1:1:9:1 HAP";
    for title in [ensembl, "GL000251.2 HSCHR6_MHC_COX_CTG1", "HG142_HG150_NOVEL_TEST"] {
        let mut cohort = Cohort::with_names(
            &["6", title, "other"],
            &[3000, 6000, 7000],
            &[(3000, &plain.genome)],
        );
        cohort.tile("a", 1000..2000, &[plain.snp(1500)]);
        assert_eq!(passing(&cohort, ""), ["6 1501 1/1"], "{title}");
        fs::write(cohort.path("ref.fa.alt"), "other\n").unwrap();
        assert_eq!(passing(&cohort, ""), ["6 1501 1/1"], "{title}");
    }
}

#[test]
fn a_second_mitochondrion_is_refused_until_one_is_listed_as_an_alt_contig() {
    let plain = Cohort::new(&[3000], &[]);
    let mut cohort =
        Cohort::with_names(&["chrM", "chrMT"], &[3000, 6000], &[(3000, &plain.genome)]);
    cohort.tile("a", 1000..2000, &[plain.snp(1500)]);
    fs::write(cohort.path("sheet.csv"), "patient,sample,fastq_1,fastq_2\np,s,a,b\n").unwrap();
    let campaign =
        Campaign::new(cohort.path("ref.fa"), cohort.path("sheet.csv"), Options::default());
    assert!(format!("{:#}", campaign.plan().unwrap_err()).contains("chrM and chrMT"));
    fs::write(cohort.path("ref.fa.alt"), "\u{feff}chrM\r\n").unwrap();
    assert_eq!(passing(&cohort, ""), ["chrMT 1501 1"]);
}

#[test]
fn the_chromosomes_of_a_phased_assembly_are_no_alt_contigs() {
    let plain = Cohort::new(&[3000], &[]);
    let alike = plain
        .chromosome(1000..2000, &Vec::from_iter((1020..2000).step_by(40).map(|at| plain.snp(at))));
    let mut cohort =
        Cohort::with_names(&["Chr01_hap1", "scaffold_3"], &[3000, 5000], &[(3500, &alike)]);
    cohort.tile("a", 500..2500, &[plain.snp(1500 + 10)]);
    for kind in [IndexKind::Fast, IndexKind::Lean] {
        index::build_with(&cohort.path("ref.fa"), kind, &mut |_| ()).unwrap();
        assert_eq!(passing(&cohort, ""), ["Chr01_hap1 1511 1/1"], "{kind:?}");
    }
}

#[test]
fn a_tenth_chromosome_is_diploid_in_men_even_if_an_earlier_index_took_it_for_x() {
    let titles =
        ["NC_001141.2 yeast chromosome IX, complete", "NC_001142.9 yeast chromosome X, complete"];
    for (names, expected) in
        [(["chrIX", "chrX"], "chrX 1501 1/1"), (titles, "NC_001142.9 1501 1/1")]
    {
        let mut cohort = Cohort::with_names(&names, &[3000, 6000], &[]);
        cohort.tile("man", 4000..5000, &[cohort.snp(4500)]);
        assert_eq!(passing(&cohort, ""), [expected]);

        let manifest = fs::read_to_string(cohort.path("ref.fa.logstep")).unwrap();
        let earlier = r#""roles_by_title": { "1": "X" }, "unknown""#;
        let manifest = manifest.replace(r#""roles_in_titles""#, earlier);
        assert!(manifest.contains(earlier));
        fs::write(cohort.path("ref.fa.logstep"), manifest).unwrap();
        assert_eq!(passing(&cohort, ""), [expected]);
    }
}

#[test]
fn the_user_has_the_last_word_on_roles() {
    let plain = Cohort::new(&[3000], &[]);
    let (names, ends) = (["chrX", "chr23", "ring", "copy"], [3000, 6000, 9000, 12_000]);
    let mut cohort = Cohort::with_names(&names, &ends, &[(9000, &plain.genome)]);
    for at in [1500, 4500, 7500] {
        cohort.tile("man", at - 500..at + 500, &[cohort.snp(at)]);
    }
    assert_eq!(passing(&cohort, ""), ["chr23 1501 1/1", "ring 1501 1/1"]);
    let roles = cohort.path("ref.fa.roles");
    fs::write(&roles, "\u{feff}# ours\r\nchr23\tx\r\n\r\n\"ring\";\"MT\"\r\ncopy,ALT").unwrap();
    assert_eq!(passing(&cohort, ""), ["chrX 1501 1/1", "chr23 1501 1", "ring 1501 1"]);

    let campaign =
        Campaign::new(cohort.path("ref.fa"), cohort.path("samples.csv"), Options::default());
    for (text, why) in [
        ("chr24 X", "line 1: the reference has no contig chr24"),
        ("chr23 X\nring", "line 2: it must have"),
        ("contig role", "but is \"contig role\""),
        ("# ours\rchr23 X\r", "bare CR"),
        ("chr23 X\nchr23 Y", "another role already"),
        ("chr23 X\nring X", "chr23 and ring would both be X"),
    ] {
        fs::write(&roles, text).unwrap();
        let refusal = format!("{:#}", campaign.plan().unwrap_err());
        assert!(refusal.contains(why) && refusal.contains("ref.fa.roles"), "{refusal}");
    }
}

#[test]
fn a_gvcf_has_the_references_own_bases_where_y_is_masked() {
    let cohort = with_unmasked_y(&[]);
    cohort.call(Builtin, "--gvcf");
    let records = cohort.records("out/samples/man.g.vcf.gz");
    let first = records.iter().find(|record| record[0] == "chrY").unwrap();
    assert_eq!([&first[1], &first[3]], ["1", &cohort.genome[9000..9001]]);
}
