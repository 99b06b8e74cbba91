//! Other callers' gVCFs join a cohort, by the sheet's column `gvcf`.

use std::collections::BTreeSet;

use crate::{
    harness::Job,
    last_copy::{CALL, call},
    pinning::pin,
};

/// `ref.fa` has no index. `sh sheet A B` writes a sheet of `A.g.vcf` and `B.g.vcf`.
pub fn project() -> Job {
    let job = Job::new().args(CALL.split(' '));
    let letters = "GTCATGACACACTGGATCCTAGCAT".repeat(120);
    job.write("ref.fa", format!(">chr1\n{letters}\n>chrX\n{letters}\n"));
    job.write(
        "sheet",
        r#"{ echo patient,sample,gvcf; for it; do echo "$it,$it,$it.g.vcf"; done; } >sheet.csv"#,
    );
    job
}

/// Writes the gVCF of a sample, whose header has this `line`. Its records have spaces for tabs.
pub fn write_gvcf(job: &Job, sample: &str, line: &str, records: &[&str]) {
    let columns = format!("#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {sample}");
    let rest = [&[&*columns], records].concat().join("\n").replace(' ', "\t");
    job.write(&format!("{sample}.g.vcf"), format!("##fileformat=VCFv4.2\n{line}\n{rest}\n"));
}

/// A block without reads, by which a plain file shows that it is whole.
pub const LAST_BLOCK: &str = "chrX 2999 . A <*> . . END=3000 GT:DP 0/0:0";

/// Has a sample of each of four callers.
fn four_callers() -> Job {
    let job = project();
    write_gvcf(
        &job,
        "G",
        "##source=HaplotypeCaller",
        &[
            "chr1 1 . G <NON_REF> . . END=9 GT:DP:GQ:MIN_DP:PL 0/0:31:60:30:0,60,900",
            "chr1 10 . CAC C,<NON_REF> 300 . . GT:AD:DP:GQ:PL 0/1:9,8,0:17:99:300,0,320,330,350,680",
            "chr1 11 . A *,G,<NON_REF> 90 . . GT:AD:DP:GQ:PL 1/2:0,8,9,0:17:80:600,300,280,290,0,270,600,300,290,600",
            "chr1 13 . T <NON_REF> . . END=1500 GT:DP:GQ:MIN_DP:PL 0/0:31:60:30:0,60,900",
            "chr1 1501 . G <NON_REF> . . END=3000 GT:DP:GQ:MIN_DP:PL 0/0:0:0:0:0,0,0",
            "chrX 3 . C A,<NON_REF> 40 . . GT:GQ 0/1:40",
            LAST_BLOCK,
        ],
    );
    write_gvcf(
        &job,
        "V",
        "##DeepVariant_version=1.6.1",
        &[
            "chr1 1 . G <*> 0 . END=2 GT:GQ:MIN_DP:PL 0/0:50:45:0,135,1349",
            "chr1 3 . C T,<*> 2 PASS . GT:GQ:DP:AD:PL 0/1:2:2:1,1,0:2,0,25,990,990,990",
            "chr1 4 . A <*> 0 . END=10 GT:GQ:MIN_DP:PL 0/0:50:45:0,135,1349",
            "chr1 11 . A G,<*> 0 RefCall . GT:GQ:DP:AD:PL 0/0:33:40:36,4,0:0,33,50,990,990,990",
            "chr1 2001 . GTC CTA,<*> 50 PASS . GT:GQ:DP:AD:PL 1/1:45:30:0,30,0:50,45,0,990,990,990",
            LAST_BLOCK,
        ],
    );
    write_gvcf(
        &job,
        "D",
        "##DRAGENVersion=<ID=dragen,Version=\"SW: 4.2.4, HW: 1\">",
        &[
            "chrX 1 . G <NON_REF> . PASS END=3000 GT:DP:GQ:MIN_DP 0:15:40:12",
            "chr1 3 . C G,<NON_REF> 3 DRAGENSnpHardQUAL . GT:DP:GQ 0/1:9:3",
            "chr1 4 . A <NON_REF> . PASS END=3000 GT:DP:GQ:MIN_DP 0/0:35:99:31",
        ],
    );
    write_gvcf(
        &job,
        "B",
        "##bcftools_callVersion=1.16+htslib-1.16",
        &[
            "chr1 1 . G . . . END=5;MinDP=12 GT:DP 0/0:12",
            "chr1 6 . GACACAC GACAC 200 . INDEL GT:PL:DP 1/1:230,40,0:14",
            LAST_BLOCK,
        ],
    );
    job.sh("sh sheet G V D B");
    job
}

pub fn genotypes(job: &Job, output: &str) -> String {
    job.sh(&format!(
        "bcftools query -f '%CHROM %POS %REF %ALT %FILTER[ %GT]\\n' {output}/cohort.vcf.gz"
    ))
}

#[test]
fn every_passing_genotype_of_each_caller_is_kept_without_an_index() {
    let job = four_callers();
    job.sh("sed -i '1s/$/,sex/; 1!s/$/,XY/' sheet.csv; bgzip V.g.vcf; gzip D.g.vcf; sed -i -E 's/[VD].g.vcf/&.gz/' sheet.csv");
    let exit = job.run("--nodes 2");
    exit.assert_success();
    assert!(
        exit.stderr.contains("0 aligned, 0 reused, 0 dropped, 4 read from gVCFs"),
        "{}",
        exit.stderr
    );
    assert_eq!(
        genotypes(&job, "out"),
        "chr1 3 C T PASS 0/0 0/1 ./. 0/0\n\
         chr1 6 GAC G PASS 0/1 0/0 0/0 1/1\n\
         chr1 11 A G PASS 0/1 0/0 0/0 0/0\n\
         chr1 2001 G C PASS ./. 1/1 0/0 ./.\n\
         chr1 2003 C A PASS ./. 1/1 0/0 ./.\n\
         chrX 3 C A PASS 0/1 . 0 .\n"
    );
    assert_eq!(
        job.sh("zgrep -m1 ^chr1 out/cohort.vcf.gz | cut -f 9-"),
        "GT:DP:AD:GQ:PL\t0/0:30:30,0:60:0,60,60\t0/1:2:1,1:2:2,0,25\t./.:9:0,0:0:.\t0/0:12:12,0:36:0,36,36\n"
    );
    assert_eq!(
        job.sh(
            "awk -F '\\t' -v OFS=, '{ print $1, $2, $(NF - 3), $(NF - 2), $(NF - 1) }' out/qc.tsv"
        ),
        "sample,reads,source,split_genotypes,spanned_genotypes\n\
         G,NA,GATK,0,1\nV,NA,DeepVariant 1.6.1,1,0\nD,NA,DRAGEN 4.2.4,0,0\nB,NA,bcftools 1.16,0,0\n"
    );
    assert_eq!(job.sh("ls ref.*"), "ref.fa\n");
    call(&job, "--serial --output serial");
    job.sh("diff -r -x provenance.json -x checksums.tsv serial out");
}

#[test]
fn drawn_people_have_their_own_records_counts_and_pgen_whichever_caller_has_written_them() {
    const DIALECTS: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/dialects.py");
    for seed in 1..=3 {
        let records = Job::new().sh(&format!(
            "set -e; python3 {DIALECTS} write {seed}
             logstep call --reference ref.fa --samples sheet.csv --output out --pgen --serial --quiet
             plink2 --silent --threads 1 --memory 1000 --pgen out/pgen/00000.pgen --pvar out/sites/00000.vcf.gz \\
                 --psam out/samples.psam --export vcf --out plink
             python3 {DIALECTS} check {seed}"
        ));
        assert!(records.trim().parse::<u32>().unwrap() > 400, "{records}");
    }
}

#[test]
fn plink2_reads_a_fishs_autosomes_and_an_allele_of_any_length() {
    let (job, letters) = (project(), "GTCATGACACACTGGATCCTAGCAT".repeat(800));
    let names = Vec::from_iter((1..=26).map(|it| it.to_string()).chain(["X".into()]));
    job.write("ref.fa", String::from_iter(names.iter().map(|it| format!(">{it}\n{letters}\n"))));
    let records = names.iter().map(|name| {
        format!(
            "{name} 3 . C T . . . GT 0/1\n{name} 5 . {} T . . . GT 0/1\n{name} 17006 . N <*> . . END=20000 GT:DP 0/0:9",
            &letters[4..17_006]
        )
    });
    let records = Vec::from_iter(records);
    write_gvcf(&job, "S", "##", &Vec::from_iter(records.iter().map(|it| &**it)));
    job.write("sheet.csv", "patient,sex,sample,gvcf\nS,XX,S,S.g.vcf\n");
    job.run("--serial --pgen").assert_success();
    job.sh("bcftools view out/sites/00000.vcf.gz -o copy.vcf");
    let expected = String::from_iter(names.iter().map(|it| format!("{it}\t0.5\n").repeat(2)));
    for sites in ["out/sites/00000.vcf.gz", "copy.vcf"] {
        let found = job.sh(&format!(
            "plink2 --silent --threads 1 --memory 1000 --pgen out/pgen/00000.pgen --pvar {sites} \\
                 --psam out/samples.psam --freq cols=chrom,altfreq --out own && sed 1d own.afreq | cut -f 1,3",
        ));
        assert_eq!(found, expected, "{sites}");
    }
}

#[test]
fn a_deep_amplicon_keeps_its_counts_or_else_their_shares() {
    let job = project();
    let records = [
        "chr1 3 . C T . . . GT:AD:DP 0/1:140000,70000:210000",
        "chr1 4 . A T . . . GT:AD:DP 0/1:6000000,2000000:8000000",
        "chr1 5 . T <*> . . END=3000 GT:MIN_DP 0/0:90000",
        LAST_BLOCK,
    ];
    write_gvcf(&job, "A", "##", &records);
    write_gvcf(&job, "B", "##", &["chr1 6 . G T . . . GT 0/1", LAST_BLOCK]);
    job.sh("sh sheet A B");
    call(&job, "--serial --output out");
    assert_eq!(
        job.sh("bcftools query -s A -f '[%AD:%DP ]' out/cohort.vcf.gz"),
        "140000,70000:210000 3000000,1000000:4000000 90000,0:90000 "
    );
}

#[test]
fn two_batches_equal_one_run_once_their_files_are_gone_and_with_or_without_an_index() {
    let job = four_callers();
    let options = "--shards 2 --gvcf --cnv";
    call(&job, &format!("--serial --output whole {options}"));
    job.sh("cp sheet.csv all.csv; sh sheet G V");
    call(&job, "--output first --deliver delivered");
    job.sh("logstep index ref.fa; sh sheet D B");
    call(&job, "--output second");
    job.sh("cp all.csv sheet.csv");
    assert!(
        call(&job, "--output again --reuse first")
            .contains("2 reused, 0 dropped, 2 read from gVCFs")
    );
    job.sh("rm *.g.vcf");
    pin(&job, "--reuse delivered --reuse second");
    for chore in ["true", "rm ref.fa.*"] {
        job.sh(chore);
        job.reset();
        job.run(&format!("--reuse delivered --reuse second {options}")).assert_success();
        job.sh("diff -r -x evidence -x checksums.tsv whole out");
    }
}

#[test]
fn given_sites_and_plinks_files_have_the_same_genotypes() {
    let job = four_callers();
    job.sh("sed -i '1s/$/,sex/; 1!s/$/,XY/' sheet.csv");
    write_gvcf(
        &job,
        "sites",
        "##source=a panel",
        &["chr1 3 a C T . . .", "chr1 1000 b T A . . .", "chrX 3 c C A . . ."],
    );
    job.run("--sites sites.g.vcf --pgen").assert_success();
    assert_eq!(
        job.sh("bcftools query -f '%ID[ %GT]\\n' out/cohort.vcf.gz"),
        "a 0/0 0/1 ./. 0/0\nb 0/0 ./. 0/0 ./.\nc 0/1 . 0 .\n"
    );
    job.sh("plink2 --silent --memory 1000 --pgen out/pgen/*.pgen --pvar out/sites/*.vcf.gz --psam out/samples.psam \\
                --chr 1 --export Av --out table");
    assert_eq!(job.sh("sed 1d table.traw | cut -f 7-"), "2\t1\tNA\t2\n2\tNA\t2\tNA\n");
}

#[test]
fn a_bad_file_or_row_is_refused_by_name() {
    let job = four_callers();
    job.sh("cp G.g.vcf sound");
    for (chore, options, cause) in [
        ("bgzip <sound | head -c -28 >G.g.vcf", "", "truncated"),
        ("gzip <sound | head -c -9 >G.g.vcf", "", "truncated"),
        ("head -c -3 sound >G.g.vcf", "", "truncated"),
        ("sed '1a##contig=<ID=chr1,length=248956422>' sound >G.g.vcf", "", "another reference"),
        ("sed '/^##/!s/$/\\tT/' sound >G.g.vcf", "", "2 samples"),
        ("grep -v END= sound >G.g.vcf", "", "no reference blocks"),
    ] {
        job.sh(chore);
        job.reset();
        job.run(options).assert_refused(&["G.g.vcf", cause]);
    }
    for (rows, options, cause) in [
        ("G,G,G.g.vcf\nG,G,V.g.vcf", "", "line 3: line 2 has this sample too"),
        ("G,G,*.g.vcf", "", "matches 4 files"),
        ("G,G,G.g.vcf", "--cram", "no reads for --cram"),
    ] {
        job.write("sheet.csv", format!("patient,sample,gvcf\n{rows}\n"));
        job.reset();
        job.run(options).assert_refused(&[cause]);
    }
}

#[test]
fn plain_text_is_refused_unless_it_ends_where_a_whole_file_does() {
    let job = project();
    job.sh("sh sheet S; printf 'chr1\\t0\\t900\\n' >exons.bed");
    let block = |contig, start, end, depth| {
        format!("{contig} {start} . N <*> . . END={end} GT:DP 0/0:{depth}")
    };
    let halves = |contig| [block(contig, 1, 900, 30), block(contig, 901, 3000, 30)];
    let whole = [halves("chr1"), halves("chrX")].concat();
    let [deep, tapering] = [30, 1].map(|it| [block("chrX", 5, 2990, it)]);
    let joined = "##bcftools_viewCommand=view -r chr1 all.gz\n##bcftools_concatCommand=concat a b";
    let bcftools = "##bcftools_callVersion=1.16";
    let [of_x, of_both] = ["", " --intervals chr1"]
        .map(|more| format!("##GATKCommandLine=<CommandLine=\"--intervals chrX{more}\">"));
    let reversed = [halves("chrX"), halves("chr1")].concat();
    let [deep, tapering] = [deep, tapering].map(|it| [&whole[..2], &it].concat());
    for (records, line, options, refusal) in [
        (&whole[..], "##", "", None),
        (&whole[..3], "##", "", Some("stops at chrX:900")),
        (&whole[..2], "##", "", Some("stops before chrX")),
        (&whole[..1], "##", "", Some("stops at chr1:900")),
        (&whole[..1], "##", "--targets exons.bed", None),
        (&whole[..1], "##", "--targets exons.bed --padding 9", Some("stops at chr1:900")),
        (&reversed, "##", "", None),
        (&reversed[..2], "##", "", Some("stops before chr1")),
        (&reversed[..2], &of_x, "", None),
        (&reversed[..2], &of_both, "", Some("stops before chr1")),
        (&whole[..2], "##bcftools_viewCommand=view -r chr1 all.g.vcf.gz; Date=today", "", None),
        (&whole[..2], joined, "", Some("stops before chrX")),
        (&tapering, bcftools, "", None),
        (&tapering, "##", "", Some("stops at chrX:2990")),
        (&deep, bcftools, "", Some("stops at chrX:2990")),
    ] {
        write_gvcf(&job, "S", line, &Vec::from_iter(records.iter().map(|it| &**it)));
        job.reset();
        if let Some(place) = refusal {
            job.run(options).assert_refused(&["S.g.vcf", "truncated", place, "bgzip"]);
            job.sh("bgzip S.g.vcf; mv S.g.vcf.gz S.g.vcf");
            job.reset();
        }
        job.run(&format!("--serial {options}")).assert_success();
    }
}

#[test]
fn plain_text_is_refused_if_a_contig_that_it_lacks_may_have_come_next() {
    let (job, letters) = (project(), "GTCATGACACACTGGATCCTAGCAT".repeat(120));
    let names = ["chr1", "chr2", "chrX", "chrY", "chrM", "chrUn_1"];
    job.write("ref.fa", names.map(|name| format!(">{name}\n{letters}\n")).concat());
    for (contigs, sex, next) in [
        ("1 2 X Y M Un_1", "XY", None),
        ("X Y M Un_1", "XY", Some("chr1")),
        ("1 2 X Y M", "XY", Some("chrUn_1")),
        ("1 2 X", "NA", Some("chrY")),
        ("1 2 X", "XX", Some("chrM")),
        ("1 2 X Un_1", "NA", None),
        ("1 2 X M Un_1", "XY", Some("chrY")),
        ("Un_1 M X 2 1", "XX", None),
        ("Un_1 X 2 1", "XX", Some("chrM")),
    ] {
        let block = |name| format!("chr{name} 1 . G <*> . . END=3000 GT:DP 0/0:30");
        let records = Vec::from_iter(contigs.split(' ').map(block));
        write_gvcf(&job, "S", "##", &Vec::from_iter(records.iter().map(|it| &**it)));
        job.write("sheet.csv", format!("patient,sex,sample,gvcf\nS,{sex},S,S.g.vcf\n"));
        job.reset();
        match next {
            Some(next) => job.run("").assert_refused(&["S.g.vcf", "stops before", next]),
            None => job.run("--serial").assert_success(),
        }
    }
}

#[test]
fn a_deletion_that_reaches_a_target_from_afar_is_kept_with_everybodys_genotype() {
    let job = project();
    let deleted = &"GTCATGACACACTGGATCCTAGCAT".repeat(120)[2..2511];
    let rest = ["chr1 2512 . N <*> . . END=3000 GT:GQ 0/0:50", LAST_BLOCK];
    let deletion = format!("chr1 3 . {deleted} C,<*> 90 . . GT:GQ 0/1:50");
    write_gvcf(&job, "A", "##", &[&deletion, rest[0], rest[1]]);
    write_gvcf(&job, "B", "##", &["chr1 1 . G <*> . . END=2511 GT:GQ 0/0:50", rest[0], rest[1]]);
    job.sh("sh sheet A B; printf 'chr1\\t2400\\t2600\\n' >exons.bed");
    call(&job, "--serial --output whole");
    assert_eq!(genotypes(&job, "whole"), format!("chr1 3 {deleted} C PASS 0/1 0/0\n"));
    for (output, options) in [("fresh", ""), ("reused", "--reuse whole")] {
        call(&job, &format!("--serial --targets exons.bed --output {output} {options}"));
        assert_eq!(genotypes(&job, output), genotypes(&job, "whole"), "{output}");
    }
}

/// Has the output `reads` of some simulated people, and `sheet.csv` names its gVCFs.
fn our_own(shape: &str) -> Job {
    let job = Job::new().args(CALL.split(' '));
    job.sh(&format!(
        r#"set -e; logstep simulate --output sim {shape}; mv sim/ref.fa .; logstep index ref.fa
        logstep call --reference ref.fa --samples sim/samples.csv --output reads --gvcf --serial
        echo patient,sample,gvcf >sheet.csv
        for it in $(ls sim/reads); do echo $it,$it,reads/samples/$it.g.vcf.gz; done >>sheet.csv"#
    ));
    job
}

#[test]
fn our_own_gvcf_gives_the_genotypes_of_its_reads_and_mixes_with_them_only_if_asked() {
    let job = our_own("--patients 2 --genome-size 100k --depth 40");
    job.run("").assert_success();
    let carried = |output: &str, sample: &str| {
        let query = "bcftools query -i 'GT=\"alt\"' -f '%CHROM %POS[ %TGT]\\n'";
        let all = job.sh(&format!("bcftools view -s {sample} {output}/cohort.vcf.gz | {query}"));
        BTreeSet::from_iter(all.lines().map(str::to_owned))
    };
    let assert_alike = |one: &BTreeSet<_>, other| {
        let differences = Vec::from_iter(one.symmetric_difference(other));
        assert!(one.len() > 50 && 25 * differences.len() < one.len(), "{differences:?}");
    };
    let (of_gvcf, of_reads) = (carried("out", "P0001"), carried("reads", "P0001"));
    assert_alike(&of_gvcf, &of_reads);

    job.sh("sed '1s/$/,gvcf/; 1!s/$/,/' reads/samples.csv >sheet.csv
            echo P0001,NA,again,,,reads/samples/P0001.g.vcf.gz >>sheet.csv");
    job.reset();
    job.run("--reuse reads").assert_refused(&["sample again comes from a gVCF", "--mix-callers"]);
    job.run("--reuse reads --mix-callers").assert_success();
    assert_eq!(carried("out", "again"), of_gvcf);
    assert_alike(&carried("out", "P0001"), &of_reads);
    job.sh(
        "grep 'P0001.*again' out/kinship.tsv && zgrep 'gVCF of logstep for again' out/cohort.vcf.gz
            grep ^P0001.*reads out/qc.tsv",
    );
}

#[test]
fn the_cohort_weighs_the_weak_calls_of_our_own_gvcfs_as_it_does_their_reads() {
    for depth in [30, 6] {
        let job = our_own(&format!("--patients 30 --genome-size 40k --depth {depth}"));
        job.run("").assert_success();
        let [of_gvcfs, of_reads] = ["out", "reads"].map(|output| {
            let query = "bcftools query -i 'GT=\"alt\"' -f '[%SAMPLE %CHROM %POS\\n]'";
            let all = job.sh(&format!("bcftools view -f PASS {output}/cohort.vcf.gz | {query}"));
            BTreeSet::from_iter(all.lines().map(str::to_owned))
        });
        let extra = Vec::from_iter(of_gvcfs.difference(&of_reads));
        let lost = of_reads.difference(&of_gvcfs).count();
        assert!(of_reads.len() > 1000 && 500 * extra.len() < of_reads.len(), "{extra:?}");
        assert!(20 * lost < of_reads.len(), "{lost} are lost");
    }
}

#[test]
fn our_own_gvcfs_tell_of_their_depths_through_gvcf_from_as_through_the_sheet() {
    let job = our_own("--patients 2 --genome-size 100k --depth 20");
    call(&job, "--serial --output named");
    job.sh("logstep call --reference ref.fa --samples sim/samples.csv --output copied \\
             --each 'x=cp reads/samples/{sample}.g.vcf.gz {out}/' --gvcf-from x");
    let [named, copied] =
        ["named", "copied"].map(|it| job.sh(&format!("zgrep -v '^#' {it}/cohort.vcf.gz")));
    assert!(named.contains(";RD="), "{named}");
    assert_eq!(copied, named);
}

#[test]
fn a_source_whose_calls_differ_is_named() {
    let job = project();
    for (sample, source) in
        [("A", "HaplotypeCaller"), ("B", "HaplotypeCaller"), ("C", "logstep call --gvcf")]
    {
        let record = |it: usize| {
            let genotype =
                if sample == "C" && it.is_multiple_of(2) { "./." } else { ["0/1", "1/1"][it % 2] };
            format!("chr1 {} . G A . . . GT {genotype}", 25 * it + 1)
        };
        let records = Vec::from_iter(
            (0..120).map(record).chain(["chrX 1 . G . . . END=3000 GT:DP 0/0:9".into()]),
        );
        write_gvcf(
            &job,
            sample,
            &format!("##source={source}"),
            &Vec::from_iter(records.iter().map(|it| &**it)),
        );
    }
    job.sh("sh sheet A B C");
    let said = call(&job, "--output out");
    assert!(
        said.contains("call rate is 0.5000 in samples from logstep (n = 1), and 1.0000"),
        "{said}"
    );
    assert_eq!(
        job.sh("grep 'source_call_rate;source_heterozygosity' out/qc.tsv | cut -f 1"),
        "C\n"
    );
    assert_eq!(job.sh("grep -c source_ out/qc.tsv"), "1\n");
}

#[test]
fn hosts_of_little_memory_give_the_serial_runs_bytes_across_a_kill() {
    let job = our_own("--patients 12 --genome-size 100k --depth 15");
    job.sh("rm ref.fa.*");
    call(&job, "--serial --output serial");
    let first = job.start("--nodes 1 --save-every 100ms");
    job.await_saved_over(0);
    first.kill();
    job.start_hosts(&[1, 2, 1], "--memory 32MiB")
        .into_iter()
        .for_each(|host| host.wait().assert_success());
    job.sh("diff -r -x provenance.json -x checksums.tsv serial out");
}
