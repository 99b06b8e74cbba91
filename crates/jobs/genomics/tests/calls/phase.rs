//! Which chromosome has which allele.

use logstep_genomics::Caller::Builtin;

use crate::{
    BORDER,
    cohort::{Cohort, Edit, record_at, value},
};

/// Adds the reads of two chromosomes over `span`, each 20 deep.
fn add_person(cohort: &mut Cohort, name: &str, span: [usize; 2], chromosomes: [&[Edit]; 2]) {
    for edits in chromosomes {
        cohort.shear(name, &cohort.chromosome(span[0]..span[1], edits), 20);
    }
}

/// Each record's `GT:PS` for the sample in this `column`.
fn phases(records: &[Vec<String>], column: usize) -> Vec<String> {
    let variants = records.iter().filter(|record| record[4] != "<NON_REF>");
    variants.map(|it| format!("{}:{}", value(it, column, "GT"), value(it, column, "PS"))).collect()
}

#[test]
fn heterozygotes_that_reads_or_mates_connect_are_phased() {
    let mut cohort = Cohort::new(&[6000], &[(1059, "GTCAG"), (1299, "GT")]);
    let [a, b, c, d, lone, both] = [1000, 1001, 1030, 1500, 3000, 1100].map(|it| cohort.snp(it));
    let first = [a, b, (1060, 3, ""), both, d];
    add_person(&mut cohort, "a", [0, 6000], [&first, &[c, both, (1300, 0, "CC"), lone]]);
    add_person(&mut cohort, "b", [0, 6000], [&[b], &[c, d]]);
    let records = cohort.call_with_phase(Builtin, "--gvcf");
    let expected =
        ["0|1:1001", "0|1:1001", "1|0:1001", "0|1:1001", "1/1:.", "1|0:1001", "0|1:1001", "0/1:."];
    assert_eq!(phases(&records, 0), expected);
    assert_eq!(phases(&cohort.records("out/samples/a.g.vcf.gz"), 0), expected);
    assert_eq!(phases(&records, 1)[..4], ["0/0:.", "0|1:1002", "1|0:1002", "0/0:."]);
    // No fragment is long enough to link these.
    assert_eq!(phases(&records, 1)[6], "0/1:.");
}

#[test]
fn a_gvcf_repeats_the_phase_in_the_fields_that_gatk_leaves_alone() {
    let mut cohort = Cohort::new(&[4000], &[(1100, "T")]);
    let [a, b, lone] = [1000, 1030, 3000].map(|it| cohort.snp(it));
    add_person(&mut cohort, "a", [0, 4000], [&[a, (1100, 1, "A")], &[b, (1100, 1, "G"), lone]]);
    cohort.call(Builtin, "--gvcf");
    let records = cohort.records("out/samples/a.g.vcf.gz");
    let phase = |at| ["GT", "PGT", "PID"].map(|key| value(record_at(&records, at), 0, key));
    let expected =
        [["0|1", "0|1", "1001"], ["1|0", "1|0", "1001"], ["2|1", "2|1", "1001"], ["0/1", ".", "."]];
    assert_eq!([1000, 1030, 1100, 3000].map(phase), expected);
    let text = cohort.unzipped("out/samples/a.g.vcf.gz");
    assert!(text.contains("##FORMAT=<ID=PGT,") && text.contains("##FORMAT=<ID=PID,"));
}

#[test]
fn a_phase_set_crosses_the_border_of_two_regions() {
    let mut cohort = Cohort::new(&[BORDER + 2000], &[]);
    let [a, b, c, d] = [BORDER - 200, BORDER - 1, BORDER, BORDER + 150].map(|it| cohort.snp(it));
    add_person(&mut cohort, "a", [BORDER - 2000, BORDER + 2000], [&[a, d], &[b, c]]);
    add_person(&mut cohort, "b", [BORDER - 2000, BORDER + 2000], [&[b], &[d]]);
    let records = cohort.call_with_phase(Builtin, "");
    assert_eq!(phases(&records, 0), ["1|0:262145", "0|1:262145", "0|1:262145", "1|0:262145"]);
    assert_eq!(phases(&records, 1), ["0/0:.", "1|0:262295", "0/0:.", "0|1:262295"]);
}

#[test]
fn a_deep_pile_is_phased_across_its_batches_and_alike_on_any_threads() {
    let mut cohort = Cohort::new(&[30_000], &[]);
    let snps: Vec<_> = (1000..29_000).step_by(200).map(|it| cohort.snp(it)).collect();
    for side in 0..2 {
        let edits: Vec<_> = snps.iter().copied().skip(side).step_by(2).collect();
        cohort.shear("a", &cohort.chromosome(0..30_000, &edits), 100);
    }
    let records = cohort.call_with_phase(Builtin, "--threads 1");
    assert_eq!(phases(&records, 0), ["0|1:1001", "1|0:1001"].repeat(70));
    assert_eq!(cohort.call_with_phase(Builtin, "--threads 5 --memory 32MiB"), records);
}

#[test]
fn amplicons_are_phased_by_their_own_mates_though_all_have_the_same_ends() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let [a, b, c] = [1020, 1080, 1350].map(|it| cohort.snp(it));
    for edits in [&[a, c][..], &[b]] {
        cohort.sequence("a", &[cohort.chromosome(1000..1400, edits).as_str(); 5000]);
    }
    let records = cohort.call_with_phase(Builtin, "--keep-duplicates");
    assert_eq!(phases(&records, 0), ["0|1:1021", "1|0:1021", "0|1:1021"]);
    assert_eq!(cohort.call_with_phase(Builtin, "--keep-duplicates --cram"), records);
}

#[test]
fn a_snp_opposite_a_deletion_has_no_reads_of_the_reference_and_lies_on_the_other_chromosome() {
    let mut cohort = Cohort::new(&[12_000], &[]);
    let places = (1..).map(|step| 2000 * step).zip([4, 12, 30, 60, 120]);
    let deletions: Vec<Edit> = places.clone().map(|(at, it)| (at - it / 2, it, "")).collect();
    let snps: Vec<Edit> = places.map(|(at, _)| cohort.snp(at)).collect();
    add_person(&mut cohort, "a", [0, 12_000], [&deletions, &snps]);
    for records in
        [cohort.call_with_phase(Builtin, "--gvcf"), cohort.records("out/samples/a.g.vcf.gz")]
    {
        let records: Vec<_> = records.into_iter().filter(|it| it[4] != "<NON_REF>").collect();
        assert_eq!(records.len(), 10, "{records:?}");
        for [deletion, snp] in records.as_chunks().0 {
            let calls = [deletion, snp].map(|record| value(record, 0, "GT"));
            assert_eq!(calls, ["0|1", "1|0"], "{deletion:?} {snp:?}");
            assert_eq!(value(deletion, 0, "PS"), value(snp, 0, "PS"));
            let depths = format!("0,{}", value(snp, 0, "DP"));
            assert!(value(snp, 0, "AD").starts_with(&depths), "{snp:?}");
        }
    }
}

#[test]
fn reads_that_end_in_a_homozygous_deletion_show_no_allele_of_another_samples_snp() {
    let mut cohort = Cohort::new(&[3000], &[(1499, "GTCAGGATTCCAGTACGGTCATG")]);
    let snps = [cohort.snp(1502), cohort.snp(1517)];
    add_person(&mut cohort, "deleted", [0, 3000], [&[(1500, 20, "")]; 2]);
    add_person(&mut cohort, "other", [0, 3000], [&snps; 2]);
    let records = cohort.call(Builtin, "");
    for position in [1502, 1517] {
        assert_eq!(record_at(&records, position)[9], "./.:0:0,0:0:.");
    }
}

#[test]
fn a_long_deletion_that_starts_just_before_a_border_has_the_reads_of_its_far_end() {
    let mut cohort = Cohort::new(&[BORDER + 2000], &[(BORDER - 6, "GT"), (BORDER + 294, "TC")]);
    let chromosomes: [&[Edit]; 2] = [&[(BORDER - 5, 300, "")], &[cohort.snp(BORDER + 100)]];
    add_person(&mut cohort, "a", [BORDER - 2000, BORDER + 2000], chromosomes);
    let records = cohort.call_with_phase(Builtin, "");
    assert_eq!(phases(&records, 0), ["1|0:262245", "0|1:262245"]);
    let reads: u32 = value(&records[0], 0, "AD").split(',').nth(1).unwrap().parse().unwrap();
    assert!(records[0][6] == "PASS" && reads >= 14, "{records:?}");
}

#[test]
fn one_reads_error_does_not_link_its_neighbours() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let [left, error, right] = [1020, 1090, 1160].map(|it| cohort.snp(it));
    let read = |start: usize, edits: &[Edit]| cohort.chromosome(start..start + 100, edits);
    let mut reads = vec![read(1000, &[left, error])];
    for step in 0..4 {
        reads.extend([read(950 + step, &[left]), read(960 + step, &[])]);
        reads.extend([read(1075 + step, &[right]), read(1120 + step, &[])]);
    }
    cohort.add_lane("a", &[reads]);
    let records = cohort.call_with_phase(Builtin, "");
    let [left, right] = [left, right].map(|snp| value(record_at(&records, snp.0), 0, "PS"));
    assert!(left == "." || left != right, "{records:?}");
}

/// Two regions thin a deep pile differently, and so may number the alleles of a site differently.
#[test]
fn phase_does_not_flip_at_a_border_before_two_different_insertions() {
    let mut cohort = Cohort::new(&[BORDER + 1000], &[(BORDER + 29, "GT")]);
    let [before, after] = [BORDER - 50, BORDER + 90].map(|it| cohort.snp(it));
    for sample in 0..12 {
        for edits in [&[(BORDER + 30, 0, "AA")][..], &[before, (BORDER + 30, 0, "AAAA"), after]] {
            let chromosome = cohort.chromosome(BORDER - 700..BORDER + 700, edits);
            cohort.shear(&format!("s{sample}"), &chromosome, 200);
        }
    }
    let records = cohort.call_with_phase(Builtin, "");
    for phases in (0..12).map(|column| phases(&records, column)) {
        assert!(phases[0].contains('|') && phases[0] == phases[2], "{phases:?}");
    }
}

#[test]
fn the_guides_command_finds_the_consequence_of_a_heterozygote_without_phase() {
    let gene = format!("ATG{0}CGA{0}TAA", "GCTAGCTTCCAGGATCGTACC");
    let mut cohort = Cohort::new(&[3000], &[(1500, &gene)]);
    add_person(&mut cohort, "a", [0, 3000], [&[(1524, 1, "T")], &[]]);
    cohort.call(Builtin, "");
    let features = [
        ("gene", "ID=gene:G;biotype=protein_coding;Name=G"),
        ("mRNA", "ID=transcript:T;Parent=gene:G;biotype=protein_coding"),
        ("CDS", "Parent=transcript:T"),
    ];
    let lines =
        features.map(|(kind, tags)| format!("c0\t.\t{kind}\t1501\t1551\t.\t+\t0\t{tags}\n"));
    std::fs::write(cohort.path("genes.gff"), lines.concat()).unwrap();
    let guide = include_str!("../../../../../docs/calling.md");
    let [view, csq] = ["bcftools view ", "bcftools csq "]
        .map(|start| guide.split('`').find(|it| it.starts_with(start)).unwrap());
    if crate::callers().len() > 1 {
        let script = format!("{view} out/cohort.vcf.gz | {csq} -f ref.fa -g genes.gff");
        let mut shell = std::process::Command::new("sh");
        let output = shell.args(["-c", &script]).current_dir(cohort.path("")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("stop_gained"), "{output:?}");
    }
}
