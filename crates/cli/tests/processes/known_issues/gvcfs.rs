//! What other callers' gVCFs leave open, and what plink2 cannot be told.

use crate::{
    gvcf_input::{LAST_BLOCK, genotypes, project, write_gvcf},
    last_copy::call,
};

/// The cohort's records for two samples, `A` and `B`, that have these of their own within one block.
fn joined(both: [&[&str]; 2]) -> String {
    let job = project();
    for (sample, records) in ["A", "B"].into_iter().zip(both) {
        let block = "chr1 1 . G <*> . . END=3000 GT:DP 0/0:30";
        write_gvcf(&job, sample, "##", &[&[block], records, &[LAST_BLOCK]].concat());
    }
    job.sh("sh sheet A B");
    call(&job, "--serial --output out");
    genotypes(&job, "out")
}

#[test]
#[should_panic(expected = "one haplotype has two spellings")]
fn a_haplotype_that_comes_in_several_records_is_spelt_as_one_that_comes_in_one() {
    let several = ["chr1 9 . ACA A . . . GT:GQ 1/1:50", "chr1 12 . C T . . . GT:GQ 1/1:50"];
    let other = ["chr1 10 . C T . . . GT:GQ 1/1:50", "chr1 10 . CAC C . . . GT:GQ 1/1:50"];
    let records = joined([&several, &other]);
    assert!(records.lines().all(|it| it.ends_with("1/1 1/1")), "one haplotype has two spellings");
}

#[test]
#[should_panic(expected = "one copy counts twice")]
fn a_snp_that_is_written_homozygous_opposite_a_deletion_in_a_repeat_has_one_copy() {
    let deletion = "chr1 6 . GAC G . . . GT:GQ 0/1:50";
    let [as_two, as_one] = ["1/1", "0/1"].map(|it| format!("chr1 7 . A T . . . GT:GQ {it}:50"));
    let records = joined([&[deletion, &as_two], &[deletion, &as_one]]);
    assert!(records.contains("chr1 7 A T PASS 0/1 0/1"), "one copy counts twice");
}

#[test]
#[should_panic(expected = "plink2 takes it for an autosome")]
fn plink2_counts_a_mans_x_once_whatever_its_name() {
    let job = project();
    job.sh("sed -i s/chrX/NC_23/ ref.fa; echo 'NC_23 X' >ref.fa.roles");
    job.write("sheet.csv", "patient,sex,sample,gvcf\nS,XY,S,S.g.vcf\n");
    let records = [
        "chr1 1 . G <*> . . END=3000 GT:DP 0/0:30",
        "NC_23 1 . G A . . . GT:GQ 1:50",
        "NC_23 2 . T <*> . . END=3000 GT:DP 0:30",
    ];
    write_gvcf(&job, "S", "##", &records);
    call(&job, "--serial --output out --pgen");
    let counts = job.sh(
        "plink2 --silent --threads 1 --memory 1000 --pgen out/pgen/00000.pgen --pvar out/sites/00000.vcf.gz \\
             --psam out/samples.psam --allow-extra-chr --freq counts --out own && awk 'NR > 1 { print $NF }' own.acount",
    );
    assert_eq!(counts, "1\n", "plink2 takes it for an autosome");
}

#[test]
#[should_panic(expected = "plink2 refuses X")]
fn plink2_reads_x_beside_a_contig_that_is_named_96() {
    let job = project();
    job.sh("sed -i s/chr1/96/ ref.fa");
    job.write("sheet.csv", "patient,sex,sample,gvcf\nS,XX,S,S.g.vcf\n");
    let records = [
        "96 1 . G <*> . . END=3000 GT:DP 0/0:30",
        "chrX 1 . G A . . . GT:GQ 0/1:50",
        "chrX 2 . T <*> . . END=3000 GT:DP 0/0:30",
    ];
    write_gvcf(&job, "S", "##", &records);
    call(&job, "--serial --output out --pgen");
    let status = job.sh(
        "plink2 --silent --threads 1 --memory 1000 --pgen out/pgen/00000.pgen --pvar out/sites/00000.vcf.gz \\
             --psam out/samples.psam --allow-extra-chr --freq --out own; echo $?",
    );
    assert_eq!(status, "0\n", "plink2 refuses X");
}
