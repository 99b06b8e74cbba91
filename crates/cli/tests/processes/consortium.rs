//! The commands of `docs/consortium.md`, as they stand there.

use crate::harness::Job;

fn commands() -> Vec<&'static str> {
    let guide = include_str!("../../../../docs/consortium.md");
    guide.lines().filter_map(|line| line.strip_prefix("    ")).collect()
}

fn withdrawal() -> &'static str {
    commands().into_iter().find(|line| line.contains("withdrawn.txt")).unwrap()
}

#[test]
fn the_guide_leads_through_two_releases_and_a_withdrawal() {
    let job = Job::new();
    job.sh(r#"set -e
        logstep simulate --output . --patients 3 --genome-size 120k --depth 20 >/dev/null
        sed -i 's/^>chr2/>chrX/; s/^>chr3/>chr1_KI270706v1_random/' ref.fa; rm ref.fa.fai
        grep -v ^P0003 samples.csv >batch1.csv; grep -v '^P000[12]' samples.csv >batch2.csv
        printf 'P0002\r\n' >withdrawn.txt
        printf 'F %s 0 0 2 0\n' P0001 P0003 >families.ped
        printf '#IID SEX\nP0001 2\nP0003 2\n' >sexes.txt
        logstep simulate --output far --reference ref.fa --patients 1 --depth 10 --seed 7 >/dev/null
        logstep index ref.fa; logstep call --reference ref.fa --samples far/samples.csv --output far/out --cram --serial
        bcftools mpileup -f ref.fa -a AD,DP -g 5 far/out/samples/P0001.cram | bcftools call -m -g 5 -Oz -o far.g.vcf.gz
        printf 'patient,sex,sample,gvcf\nfar,XX,far,far.g.vcf.gz\n' >partner.csv
        printf 'patient,sex,sample,cram\nold,XX,old,far/out/samples/P0001.cram\n' >archive.csv
        printf 'chr1\t5000\t20000\n' >genes.bed"#);
    let script = commands().join("\n").replace("plink2 ", "plink2 --memory 1000 ");
    job.write("multiqc_config.yaml", "no_version_check: true\n");
    job.sh(&format!("set -e\n{script}"));

    assert_eq!(job.sh("bcftools query -l all.vcf.gz | xargs"), "P0001 P0003\n");
    assert_eq!(job.sh("find release2 -path '*P0002*'; grep -rl P0002 release2 || true"), "");
    let passed = job.sh("bcftools query -i 'FILTER=\"PASS\"' -f '%CHROM\\t%POS\\n' all.vcf.gz");
    assert!(passed.contains("_random\t") && passed.contains("chrX\t"));
    assert_eq!(job.sh("cat 0*.pvar | grep -v '^#'").lines().count(), passed.lines().count());
    let carried = |vcf| {
        job.sh(&format!("bcftools view -H -i 'GT[0]=\"alt\" && TYPE=\"snp\"' {vcf} | cut -f 1,2"))
    };
    job.sh("bcftools view -s far joint/cohort.vcf.gz >far.vcf; grep '^far.*bcftools' joint/qc.tsv");
    assert!(!carried("far.vcf").is_empty() && carried("far.vcf") == carried("far.g.vcf.gz"));
    job.sh("set -e; logstep verify tools2; diff -r tools1/samples/P0001 tools2/samples/P0001
        delly call -g ref.fa -o plain.bcf batch2/samples/P0003.cram; bcftools view -H plain.bcf >plain
        bcftools view -H tools2/samples/P0003/sv/sv.bcf | cmp - plain; bcftools view -h tools2/cohort.vcf.gz | grep -qi freebayes");
    job.sh("bcftools view -h wider/cohort.vcf.gz | grep 'on kept alignments for old$'");
    job.sh("grep -q P0002 multiqc/multiqc_report.html");
}

/// Has the guide's batches, of these patients. Each has one sample, of one read.
fn with_batches(first: &[&str], second: &[&str], save: impl Fn(Vec<String>) -> String) -> Job {
    let job = Job::new().args("logstep call --reference ref.fa --samples release2.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 1; logstep index ref.fa");
    let mut numbers = 0..;
    for (names, sheet, output) in
        [(first, "batch1.csv", "release1"), (second, "batch2.csv", "batch2")]
    {
        let mut lines = vec!["patient,sample,lane,fastq_1,fastq_2".to_owned()];
        for (name, number) in names.iter().zip(&mut numbers) {
            job.write(&format!("{number}.fq"), "@r\nGATTACA\n+\nFFFFFFF\n");
            lines.push(format!("{name},{name},1,{number}.fq,"));
        }
        job.write(sheet, save(lines));
        job.sh(&format!(
            "logstep call --reference ref.fa --samples {sheet} --output {output} --serial"
        ));
    }
    job
}

#[test]
fn the_withdrawal_removes_exactly_the_people_named_however_the_files_were_saved() {
    const MOTHER: &str = "\"HB-12, mother\"";
    for (start, ending, end) in [("", "\n", "\n"), ("\u{feff}", "\r\n", "\r\n\r\n"), ("", "\r", "")]
    {
        let save = |lines: Vec<String>| [start, &lines.join(ending), end].concat();
        let job = with_batches(&["HB-12", "HB-12-M", "HB-1", "HB-12", "007"], &[MOTHER, "7"], save);
        for (withdrawn, left) in [
            (&["\tHB-12 ", "\"7\""][..], &["HB-12-M", "HB-1", "007", MOTHER][..]),
            (&["HB-12, mother", "007;;"], &["HB-12", "HB-12-M", "HB-1", "7"]),
            (&[], &["HB-12", "HB-12-M", "HB-1", "007", MOTHER, "7"]),
        ] {
            job.write(
                "withdrawn.txt",
                save(withdrawn.iter().map(|&name| name.to_owned()).collect()),
            );
            let made = job.sh(&format!("{} && sed '1d; s/,NA,.*//' release2.csv", withdrawal()));
            assert_eq!(Vec::from_iter(made.lines()), left);
        }
    }
}

#[test]
fn a_withdrawal_that_is_not_one_name_gives_no_release() {
    let job = with_batches(&["P0001", "P0002"], &["P0003"], |lines| lines.join("\n"));
    let said = job.sh(&format!("echo P0001,P0002 >withdrawn.txt; ! ({}) 2>&1", withdrawal()));
    assert!(said.contains("no sheet has a patient \"P0001,P0002\""), "{said}");
    job.run("").assert_refused(&["release2.csv"]);
}
