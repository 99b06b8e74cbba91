//! `--pgen`, and the commands of `docs/analysis.md` as they stand there.

use crate::harness::Job;

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv --quiet";
const PLINK: &str = "plink2 --silent --threads 1 --memory 1000";

/// The commands of the guide's section that has this `heading`.
fn commands(heading: &str) -> String {
    let guide = include_str!("../../../../docs/analysis.md");
    let section = guide.split("\n#").find(|it| it.lines().next().unwrap().ends_with(heading));
    let lines = section.unwrap().lines().filter_map(|line| line.strip_prefix("    "));
    let script = Vec::from_iter(lines).join("\n");
    format!("set -e\n{}\n", script.replace("plink2 ", &format!("{PLINK} ")))
}

/// Has so many people, of whom every other is a man. The second of its contigs is X, and the third is Y.
fn with_cohort(people: usize, depth: usize) -> Job {
    let job = Job::new().args(CALL.split(' '));
    job.sh(&format!(
        r#"set -e
        logstep simulate --output . --patients {people} --genome-size 30k --depth {depth} --rare-variants
        sed -i 's/^>chr2/>chrX/; s/^>chr3/>chrY/' ref.fa; rm ref.fa.fai; logstep index ref.fa
        sed -i -E '1s/$/,sex/; /^P[0-9]*[13579],/s/$/,XY/; /^P[0-9]*[02468],/s/$/,XX/' samples.csv"#
    ));
    job
}

#[test]
fn the_genotypes_are_those_that_bcftools_and_plink2_make_of_the_vcf() {
    let job = with_cohort(40, 8);
    for (masks, import) in [("", ""), ("--min-gq 20 --min-dp 6", "--vcf-min-gq 20 --vcf-min-dp 6")]
    {
        job.sh(&format!(
            r#"set -e
            rm -rf calls calls.state; {CALL} --serial --output calls --pgen {masks}
            bcftools norm -m- -f ref.fa calls/cohort.vcf.gz |
                bcftools annotate --set-id %CHROM:%POS:%REF:%ALT -o split.vcf
            {PLINK} --vcf split.vcf {import} --psam calls/samples.psam --make-pgen --out theirs
            {PLINK} --pfile theirs --export vcf --out theirs
            {PLINK} --pgen calls/pgen/00000.pgen --pvar calls/sites/00000.vcf.gz --psam calls/samples.psam \
                --validate --export vcf --freq counts --geno-counts --missing --out ours
            for side in theirs ours; do grep -v '^##' $side.vcf | cut -f1-7,10- >$side.txt; done
            cmp theirs.txt ours.txt; grep -q '1|0' ours.txt; grep -q ^chrY split.vcf
            test $((10 * $(stat -c %s calls/pgen/00000.pgen))) -le $((12 * $(stat -c %s theirs.pgen)))"#
        ));
        let query = "%ID %AC %AN %NHET %NHOMALT %NHEMI\\n";
        let stated = job
            .sh(&format!("bcftools query -f '{query}' calls/sites/00000.vcf.gz | sed 's/\\.$/0/'"));
        let counted = job
            .sh("paste ours.acount ours.gcount | awk 'NR > 1 { print $2, $5, $6, $12, $13, $15 }'");
        assert_eq!(stated, counted);
        let stated = job.sh("bcftools query -f '%CR\\n' calls/sites/00000.vcf.gz");
        let missed = job.sh("sed 1d ours.vmiss | cut -f5");
        let numbers =
            |text: &str| Vec::from_iter(text.lines().map(|it| it.parse::<f64>().unwrap()));
        let sums = numbers(&stated).into_iter().zip(numbers(&missed)).map(|(a, b)| a + b);
        assert!(sums.into_iter().all(|sum| (sum - 1.0).abs() < 1e-5));
    }
}

#[test]
fn the_files_are_the_same_on_any_nodes_after_a_kill_and_from_evidence() {
    let job = with_cohort(12, 10);
    // So many shards that some have no record.
    let options = "--pgen --no-vcf --cnv --min-dp 5 --shards 150";
    job.sh(&format!(
        "{CALL} --serial --output single --pgen && {CALL} --serial --output serial {options}"
    ));
    let host =
        job.start(&format!("{options} --nodes 1 --threads 1 --memory 32MiB --save-every 10ms"));
    job.await_saved_over(0);
    host.kill();
    job.run(&format!("{options} --nodes 3 --threads 2")).assert_success();
    job.sh(&format!(
        r#"set -e
        {CALL} --output release --reuse single {options} --nodes 2 --threads 1
        for other in out release; do diff -r -x evidence -x checksums.tsv serial $other; done
        test ! -e out/cohort; test ! -e out/cohort.vcf.gz; test $(ls out/pgen | wc -l) -lt 150
        records() {{ gzip -dc "$@" | grep -v '^#' | cut -f1-7; }}
        records single/sites/00000.vcf.gz >all; records out/sites/*.gz | cmp - all
        while read contig start end shard; do
            bcftools query --regions-overlap pos -r $contig:$((start + 1))-$end -f '%ID\n' out/sites/$shard.vcf.gz
        done <out/shards.bed >located
        cut -f3 all | cmp - located
        logstep verify out
        printf x >>$(ls out/pgen/* | head -1); if logstep verify out; then exit 1; fi"#
    ));
}

#[test]
fn plink2_prunes_finds_components_and_tests_associations() {
    let job = with_cohort(60, 20);
    job.sh("(printf '#IID\\theight\\n'; seq 60 | awk '{ printf \"P%04d\\t%d\\n\", $1, 150 + $1 * 37 % 41 }') >traits.tsv");
    job.sh(&commands("From calls to analysis"));
    assert_eq!(job.sh("sed 1d ancestry.eigenvec | wc -l"), "60\n");
    job.sh("grep -q ADD study.height.glm.linear");
}

#[test]
fn a_name_that_plink2_cannot_take_is_refused() {
    let job = with_cohort(1, 1);
    job.sh("sed -i 's/P0001,/P 1,/g' samples.csv");
    job.run("--pgen").assert_refused(&["--pgen cannot name sample \"P 1\""]);
}

#[test]
fn more_given_sites_than_a_block_of_pgen_has_come_from_evidence_as_from_reads() {
    let job = with_cohort(9, 4);
    // Every SNP there can be, and from the last to the first.
    job.sh(&format!(
        r#"set -e
        awk -v OFS='\t' '/^>/ {{ contig = substr($1, 2); at = 0; next }} {{
            for (i = 1; i <= length; i++) for (j = 1; j <= 4; j++) {{
                at += j == 1; own = toupper(substr($0, i, 1)); other = substr("ACGT", j, 1)
                if (own != other) print contig, at, "rs" ++n, own, other
            }} }}' ref.fa | tac | gzip >panel.vcf.gz
        {CALL} --serial --output calls
        {CALL} --serial --output serial --sites panel.vcf.gz --pgen"#
    ));
    job.run("--sites panel.vcf.gz --pgen --nodes 2 --threads 2 --memory 32MiB").assert_success();
    job.sh(&format!(
        r#"{}
        diff -r -x evidence -x checksums.tsv serial out; cmp serial/cohort.vcf.gz panel/cohort.vcf.gz
        gzip -dc panel.vcf.gz | sort >asked; test $(wc -l <asked) -gt 65536
        gzip -dc out/cohort.vcf.gz | grep -v '^#' | cut -f1-5 | sort | cmp - asked
        bcftools query -f '%CHROM\t%POS\t%GIVEN_ID\t%REF\t%ALT\n' out/sites/00000.vcf.gz | sort | cmp - asked
        {PLINK} --pgen out/pgen/00000.pgen --pvar out/sites/00000.vcf.gz --psam out/samples.psam \
            --validate --export vcf --out ours
        {PLINK} --vcf out/cohort.vcf.gz --psam out/samples.psam --export vcf --out theirs
        for side in theirs ours; do grep -v '^##' $side.vcf | cut -f10- >$side.txt; done
        cmp theirs.txt ours.txt
        head -5 asked | gzip >panel.vcf.gz"#,
        commands("Given sites")
    ));
    job.run("--sites panel.vcf.gz --pgen").assert_refused(&["--sites"]);
}

/// A son has a new SNP at position 2,000 of each contig. His father has that at 4,000, and his mother has hardly
/// any reads around that at 6,000.
const TRIO: &str = r#"
import random
random.seed(1)
genome = {name: "".join(random.choices("ACGT", k=8000)) for name in ("chr1", "chrX")}
open("ref.fa", "w").writelines(f">{name}\n{bases}\n" for name, bases in genome.items())
people = {
    "FATHER": ("XY", [("chr1", [4000]), ("chr1", []), ("chrX", [])]),
    "MOTHER": ("XX", [("chr1", []), ("chr1", []), ("chrX", []), ("chrX", [])]),
    "CHILD": ("XY", [("chr1", [2000, 4000]), ("chr1", [6000]), ("chrX", [2000])]),
}
with open("samples.csv", "w") as sheet:
    print("patient,sex,sample,lane,fastq_1,fastq_2", file=sheet)
    for name, (sex, chromosomes) in people.items():
        print(f"{name},{sex},{name},1,{name}.fq,", file=sheet)
        with open(f"{name}.fq", "w") as reads:
            for number, (contig, snps) in enumerate(chromosomes):
                bases = list(genome[contig])
                for at in snps:
                    bases[at - 1] = "C" if bases[at - 1] == "A" else "A"
                for start in range(number, 7900, 5):
                    read = "".join(bases[start : start + 100])
                    if start % 2:
                        read = read[::-1].translate(str.maketrans("ACGT", "TGCA"))
                    if name != "MOTHER" or not 5800 < start < 6100 or start % 50 < 2:
                        print(f"@{number}.{start}\n{read}\n+\n{'F' * 100}", file=reads)
"#;

#[test]
fn the_recipes_find_a_sons_new_variants_and_annotate_the_sites() {
    let job = Job::new();
    job.write("trio.py", TRIO);
    let features = [
        ("gene", "ID=gene:G1;biotype=protein_coding;Name=ONE"),
        ("mRNA", "ID=transcript:T1;Parent=gene:G1;biotype=protein_coding"),
        ("exon", "Parent=transcript:T1"),
        ("CDS", "Parent=transcript:T1"),
    ];
    let line = |(kind, notes)| format!("chr1\t.\t{kind}\t1901\t2200\t.\t+\t0\t{notes}\n");
    job.write("genes.gff3", features.map(line).concat());
    job.sh(&format!(
        "set -e; python3 trio.py; logstep index ref.fa; {CALL} --serial --output calls --pgen
         bcftools view -t chr1:4000 calls/sites/00000.vcf.gz -Oz -o population.vcf.gz
         bcftools index population.vcf.gz"
    ));
    job.sh(&commands("De novo variants"));
    let positions = |file| job.sh(&format!("bcftools query -f '%CHROM:%POS ' {file}"));
    assert_eq!(positions("calls/cohort.vcf.gz"), "chr1:2000 chr1:4000 chr1:6000 chrX:2000 ");
    assert_eq!(positions("de-novo.vcf"), "chr1:2000 chrX:2000 ");
    job.sh(&commands("Annotating the sites"));
    assert_eq!(positions("-i 'POP_AF > 0' annotated.vcf.gz"), "chr1:4000 ");
    assert_eq!(job.sh("sed 1d genic.afreq | cut -f2 | cut -d: -f1,2"), "chr1:2000\n");
}

#[test]
fn annotation_leaves_each_allele_of_a_position_its_own_genotypes() {
    let job = Job::new();
    job.write("ref.fa", format!(">chr1\n{}\n", "GTCATGACACACTGGATCCTAGCAT".repeat(12)));
    let features = [
        "gene\t1\t300\t.\t+\t.\tID=gene:G;biotype=protein_coding;Name=G",
        "mRNA\t1\t300\t.\t+\t.\tID=transcript:T;Parent=gene:G;biotype=protein_coding",
        "exon\t1\t300\t.\t+\t.\tParent=transcript:T",
        "CDS\t1\t300\t.\t+\t0\tParent=transcript:T",
    ];
    job.write("genes.gff3", features.map(|it| format!("chr1\t.\t{it}\n")).concat());
    let mut sheet = String::from("patient,sample,gvcf\n");
    for (name, genotype) in [("a", "1/1"), ("b", "1/2"), ("c", "2/3"), ("d", "0/1")] {
        let lines = format!(
            "##fileformat=VCFv4.2\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {name}\n\
             chr1 28 . C T,G,CGG . . . GT:GQ {genotype}:50\nchr1 29 . A <*> . . END=300 GT:DP 0/0:30\n"
        );
        job.write(&format!("{name}.g.vcf"), lines.replace(' ', "\t"));
        sheet += &format!("{name},{name},{name}.g.vcf\n");
    }
    job.write("samples.csv", sheet);
    job.sh(&format!(
        "set -e; {CALL} --serial --output calls --pgen
         bcftools view -v indels calls/sites/00000.vcf.gz -Oz -o population.vcf.gz
         bcftools index population.vcf.gz"
    ));
    job.sh(&commands("Annotating the sites"));
    assert_eq!(
        job.sh("awk 'NR > 1 { print $4, $(NF - 1) }' genic.afreq"),
        "T 0.5\nG 0.25\nCGG 0.125\n"
    );
    assert_eq!(job.sh("bcftools query -f '%POP_AF ' annotated.vcf.gz"), ". . 0.125 ");
}
