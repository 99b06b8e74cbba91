//! `--keep-alignments`: the calls rest on what a BAM or CRAM file says of its reads.

use crate::harness::Job;

const CALL: &str = "logstep call --reference ref.fa --samples sheet.csv --keep-alignments";

/// The records of an output's VCF, and its counts of reads.
const ANSWER: &str = "gzip -dc cohort.vcf.gz | grep -v '^#'; cut -f 2-4 qc.tsv";

/// A patient whose reads bwa has aligned into `all.bam`, with duplicates flagged and some reads split. The reference has no index.
fn campaign() -> Job {
    let job = Job::new().answered_by(ANSWER);
    job.sh(r#"set -e
        logstep simulate --output sim --patients 1 --genome-size 150k --depth 20
        cp sim/ref.fa . && bwa index ref.fa && samtools faidx ref.fa
        for m in 1 2; do gzip -dc sim/reads/*/*_R$m.fq.gz >$m.fq; done
        head -n 400 1.fq | awk 'NR % 4 == 1 { $0 = "@single" NR } NR % 4 == 2 { s = $0
            $0 = substr(s, 1, 75) substr(last s, 1, 75); last = s } 1' >single.fq
        for m in 1 2; do head -n 4000 $m.fq | awk 'NR % 4 == 1 { $0 = "@copy" NR } 1' >copy.fq; cat copy.fq >>$m.fq; done
        { bwa mem ref.fa 1.fq 2.fq; bwa mem ref.fa single.fq | grep -v ^@; } |
            samtools fixmate -m - - | samtools sort | samtools markdup -S - all.bam
        test $(samtools view -c -f 2048 all.bam) -gt 0 && test $(samtools view -c -f 1024 all.bam) -gt 0
        printf 'patient,sample,lane,bam\np,s,1,in\n' >sheet.csv && cp all.bam in"#);
    job.write("answer", ANSWER);
    job.sh(&format!("{CALL} --serial --output first && cd first && sh ../answer >../expected"));
    job.args(CALL.split(' '))
}

/// Makes `in` of `all.bam` with an awk `program` run on its records.
fn edit(job: &Job, program: &str) {
    job.write("edit.awk", format!("/^@/ {{ print; next }}\n{program}\n{{ print }}"));
    job.sh(
        "samtools view -h all.bam | awk -F '\\t' -v OFS='\\t' -f edit.awk | samtools view -b >in",
    );
}

#[test]
fn the_calls_are_the_same_from_any_order_format_and_spelling_and_on_any_cluster() {
    let job = campaign();
    let score = job.sh("bcftools view -H -f PASS first/cohort.vcf.gz | wc -l");
    assert!(score.trim().parse::<u32>().unwrap() > 50, "{score}");
    for make in [
        "samtools sort -n all.bam",
        "{ samtools view -H all.bam; samtools view all.bam | shuf; } | samtools view -b",
        "samtools view -C -T ref.fa --output-fmt-option seqs_per_slice=1000 all.bam",
        "samtools view -b -F 2304 all.bam",
    ] {
        job.sh(&format!("{make} >in"));
        job.finish(job.start_hosts(&[1, 2], "--threads 1 --memory 32MiB --task-size 200KiB"));
        job.reset();
    }
    job.sh("samtools calmd -e -b all.bam ref.fa >in");
    job.check("--serial --input-reference ref.fa");
    // As DRAGEN and other aligners would have it.
    edit(&job, r#"$5 == 60 { $5 = 250 } $6 == "150M" { $6 = "3H100=1X2P49=" }"#);
    job.check("--serial");
}

#[test]
fn a_host_may_be_killed() {
    let job = campaign().args(["--task-size", "20KiB"]);
    let host = job.start("--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(2);
    host.kill();
    job.finish([job.start("--nodes 3 --threads 1")]);
}

#[test]
fn flags_qualities_and_positions_are_obeyed() {
    let job = campaign();
    let call = |program: &str, options: &str| {
        edit(&job, program);
        job.sh(&format!(
            "{CALL} {options} --serial --output edited && bcftools query -i 'FILTER=\"PASS\"' -f '%CHROM\\n' edited/cohort.vcf.gz |
             uniq | xargs && rm -r edited*"
        ))
    };
    assert_eq!(call("", ""), "chr1 chr2 chr3\n");
    let duplicates = r#"$3 == "chr2" && int($2 / 1024) % 2 == 0 { $2 += 1024 }"#;
    assert_eq!(call(duplicates, ""), "chr1 chr3\n");
    assert_eq!(call(duplicates, "--keep-duplicates"), "chr1 chr2 chr3\n");
    assert_eq!(call(r#"$3 == "chr1" { $2 += 512 } $3 == "chr3" { $5 = 0 }"#, ""), "chr2\n");

    // Copies that are not flagged are other molecules, as UMIs can tell.
    edit(&job, "int($2 / 1024) % 2 { $2 -= 1024 }");
    job.sh(&format!("{CALL} --serial --output unflagged"));
    let depth = |output: &str| {
        let sum = "awk '{ sum += $1 } END { print sum }'";
        let depths =
            job.sh(&format!("bcftools query -f '[%DP]\\n' {output}/cohort.vcf.gz | {sum}"));
        depths.trim().parse::<u32>().unwrap()
    };
    assert!(depth("unflagged") > depth("first"));
}

#[test]
fn an_intron_is_no_deletion_and_an_overhang_is_clipped() {
    let job = campaign();
    job.sh(r#"set -e
        part() { samtools faidx ref.fa chr1:$1 | tail -n +2 | tr -d '\n'; }
        end=$(awk '$1 == "chr1" { print $2 }' ref.fa.fai)
        read() { printf 'r%s\t0\tchr1\t%s\t60\t%s\t*\t0\t0\t%s\t%s\n' $1 $2 $3 $4 $(echo $4 | tr ACGTN FFFFF); }
        { samtools view -H all.bam
          for n in $(seq 30); do
              read $n $((1000 + n)) $((80 - n))M100N$((20 + n))M $(part $((1000 + n))-1079)$(part 1180-$((1199 + n)))
              read end$n $((end - 79)) 2I90M $(part $((end - 81))-$end)ACGTACGTAC
          done; } | samtools view -b >in"#);
    job.sh(&format!("{CALL} --serial --cram --output odd"));
    assert_eq!(job.sh("bcftools view -H odd/cohort.vcf.gz"), "");
    let cigars =
        job.sh("samtools view -T ref.fa odd/samples/s.cram | grep -E '^r(1|end1)\t' | cut -f 6");
    assert_eq!(cigars, "79M100N21M\n2I90M\n");
}

#[test]
fn the_cram_has_the_files_alignments_and_flags() {
    let job = campaign();
    job.sh(&format!("{CALL} --nodes 2 --threads 2 --cram --gvcf --cnv --output whole"));
    job.sh("cd whole && sh ../answer | cmp - ../expected");
    let records = |file: &str, options: &str| {
        let fields = r"awk '{ print $1, int($2 / 4) % 2, int($2 / 16) % 2, int($2 / 1024), $3, $4, $5, $6 }'";
        job.sh(&format!("samtools view -T ref.fa {options} {file} | {fields} | sort"))
    };
    assert!(records("whole/samples/s.cram", "-F 2052") == records("all.bam", "-F 2052"));
    let places = |file: &str| {
        job.sh(&format!("samtools view -T ref.fa -f 2048 {file} | cut -f 1,3,4 | sort"))
    };
    assert_eq!(places("whole/samples/s.cram"), places("all.bam"));
}

/// Adds records of every odd kind to those of `all.bam`, as `odd.bam`.
const ODD_RECORDS: &str = r#"set -ef
    part() { samtools faidx ref.fa chr1:$1 | tail -n +2 | tr -d '\n'; }
    end=$(awk '$1 == "chr1" { print $2 }' ref.fa.fai)
    record() { fields=$1 bases=$2; shift 2; echo $fields $bases $(echo $bases | tr ACGTNRY F:F,#55) $@ | tr ' ' '\t'; }
    { samtools view -h all.bam
      record "spliced 99 chr1 1001 255 5S20M100N50M40000N25M = 41301 40400" \
          ACGTA$(part 1001-1020)$(part 1121-1170)$(part 41171-41195) XS:A:+ NH:i:1
      record "spliced 147 chr1 41301 255 100M = 1001 -40400" $(part 41301-41400) jI:B:i,-1,70000 jM:B:c
      record "padded 0 chr1 2001 7 3H2S30M1P2I1P30M2D8M4H * 0 0" GG$(part 2001-2030)RY$(part 2031-2060)$(part 2063-2070)
      record "gaps 16 chr1 3001 60 2D40M40000D40M3I * 0 0" $(part 3003-3042)$(part 43043-43082)ACG
      record "failed 512 chr1 4001 60 50M * 0 0" $(part 4001-4050) RX:Z:ACG-TTA OQ:Z:ABC XF:f:0.5 XH:H:1AE3 XE:Z: XI:i:-70000
      record "overhang 0 chr1 $((end - 79)) 60 90M * 0 0" $(part $((end - 79))-$end)ACGTNCGTAC
      record "orphan 2048 chr1 5001 60 60H40M * 0 0" $(part 5001-5040)
      record "lone 65 chr1 6001 60 50M chr2 77 0" $(part 6001-6050)
      record "half 73 chr1 7001 60 50M = 7001 0" $(part 7001-7050)
      record "half 165 chr1 7001 0 * = 7001 0" ACGTNNRYAC
      record "nowhere 77 * 0 0 * * 0 0" AACCGGTTAA BC:Z:ACGT
      record "nowhere 141 * 0 0 * * 0 0" TTCCGGTTAA
      record "tied 99 chr1 10001 60 60M = 10001 60" $(part 10001-10060)
      record "tied 147 chr1 10001 60 50M = 10001 -60" $(part 10001-10050)
      record "stale 99 chr1 8001 60 50M = 8090 7" $(part 8001-8050)
      record "stale 147 chr1 8101 60 50M = 8001 -150" $(part 8101-8150)
      echo "failed 256 chr2 901 0 5S20M1I9N24M * 0 0 * * AS:i:9" | tr ' ' '\t'
      echo "failed 272 chr1 9001 0 50M * 0 0 $(part 9001-9050) *" | tr ' ' '\t'
    } | samtools sort -o odd.bam"#;

#[test]
fn the_cram_has_every_record_whole_as_it_came() {
    let job = campaign();
    job.sh(ODD_RECORDS);
    // samtools works out `MD` and `NM` where a CRAM file lacks them, and moves `RG`.
    let records = |file: &str| {
        let view = "samtools view -T ref.fa --input-fmt-option decode_md=0 -x RG";
        job.sh(&format!("{view} {file} 2>/dev/null | sort"))
    };
    for (make, options) in [
        ("cp odd.bam in", ""),
        (
            "samtools view -C -T ref.fa --output-fmt-option seqs_per_slice=1000 odd.bam >in",
            "--cram-version 3.1",
        ),
        ("cp before.cram in", "--keep-duplicates"),
    ] {
        job.sh(make);
        let call = format!("{CALL} --cram --task-size 200KiB {options}");
        job.sh(&format!("{call} --serial --output serial && {call} --nodes 2 --threads 1 --memory 32MiB --output many"));
        job.sh(
            "cmp serial/samples/s.cram many/samples/s.cram && cp many/samples/s.cram before.cram",
        );
        let (ours, theirs) = (records("before.cram"), records("in"));
        assert_eq!(ours.lines().zip(theirs.lines()).find(|(a, b)| a != b), None, "{make}");
        assert_eq!(ours.len(), theirs.len());
        let at = "samtools view -T ref.fa many/samples/s.cram chr1:41180-41180 | grep -c ^spliced";
        assert_eq!(job.sh(at), "1\n");
        job.sh("samtools view -H before.cram | grep -q '^@PG.ID:bwa' && rm -r serial* many*");
    }

    edit(
        &job,
        r#"$3 == "chr2" && !done++ { print "far", 256, $3, 900000, 0, "9M", "*", 0, 0, "*", "*" }"#,
    );
    job.run("--serial --cram").assert_refused(&["in", "`far`", "past its contig's end"]);
}

#[test]
fn other_contigs_and_reads_without_alignments_are_refused_by_name() {
    let job = campaign();
    let reheader = |script: &str| {
        format!("samtools view -H all.bam | sed '{script}' | samtools reheader - all.bam >in")
    };
    for (make, why) in [
        (reheader("s/SN:chr2/SN:2/"), "its contig 2 is not in --reference"),
        (reheader("/SN:chr2/s/LN:/LN:1/"), "its contig chr2 has 1"),
        (reheader(&format!("/SN:chr3/s/$/\\tM5:{:032}/", 1)), "its contig chr3 has other bases"),
        ("samtools import -1 1.fq -2 2.fq -O bam -o in".to_owned(), "no alignments to keep"),
    ] {
        job.sh(&make);
        job.run("--serial").assert_refused(&["in", why]);
        job.assert_no_output();
    }
    // A contig without reads does no harm.
    job.sh(&reheader("/SN:chr3/a @SQ\\tSN:decoy\\tLN:1000"));
    job.check("--serial");

    job.sh("printf 'patient,sample,lane,bam\\np,s,1,in\\np,s,2,twin\\n' >sheet.csv && cp in twin");
    job.run("--serial").assert_refused(&["twin", "same reads"]);
    job.reset();
    job.sh("printf 'patient,sample,lane,bam,fastq_1,fastq_2\\np,s,1,in,,\\np,s,2,,1.fq,\\n' >sheet.csv");
    job.run("--serial").assert_refused(&["sample s has FASTQ files", "--keep-alignments"]);
}

#[test]
fn another_reference_is_known_by_the_reads_bases_where_the_header_has_no_md5() {
    let job = campaign();
    edit(&job, r#"$3 == "chr2" { $4 += 7 }"#);
    job.run("--serial").assert_refused(&["in", "differ from --reference", "chr2:"]);
    job.assert_no_output();
    job.reset();

    // A few such reads are left out, and call nothing.
    job.sh(r#"set -e
        { samtools view -h all.bam
          for n in $(seq 9); do
              bases=$(samtools faidx ref.fa chr2:$((5000 + n))-$((5099 + n)) | tail -n +2 | tr -d '\n')
              printf 'odd%s\t0\tchr1\t%s\t60\t100M\t*\t0\t0\t%s\t%s\n' $n $((5000 + n)) $bases $(echo $bases | tr ACGTN FFFFF)
          done; } | samtools view -b >in"#);
    job.sh(&format!("{CALL} --serial --cram --output few"));
    assert_eq!(job.sh("samtools view -T ref.fa -F 4 few/samples/s.cram | grep -c ^odd"), "9\n");
    let records = |output: &str| job.sh(&format!("bcftools view -H {output}/cohort.vcf.gz"));
    assert!(records("few") == records("first"));
}

#[test]
fn alignments_to_both_copies_of_a_par_are_refused_where_that_is_called() {
    let job = campaign();
    // X is chr2, and Y starts with a copy of its first 20 kb.
    job.sh(r#"set -e
        part() { samtools faidx sim/ref.fa $1 | tail -n +2 | tr -d '\n'; }
        with_y() { printf '>chr1\n%s\n>chrX\n%s\n>chrY\n%s\n' $(part chr1) $(part chr2) $1$(part chr3); }
        rm ref.fa* && with_y $(part chr2:1-20000) >ref.fa
        with_y $(part chr2:1-20000 | tr ACGT NNNN) >masked.fa
        for name in ref masked; do
            bwa index $name.fa && bwa mem $name.fa 1.fq 2.fq | samtools sort -o $name.bam
        done
        printf 'chr1\t0\t20000\nchrX\t25000\t30000\n' >elsewhere.bed && cp ref.bam in"#);
    job.run("--serial").assert_refused(&["in", "pseudo-autosomal", "chrY:", "--keep-alignments"]);
    job.assert_no_output();
    let passing = |output: &str, options: &str, part: &str| {
        let count = format!("bcftools view -H -f PASS -t {part} {output}/cohort.vcf.gz | wc -l");
        let count = job.sh(&format!("{CALL} {options} --serial --output {output} && {count}"));
        count.trim().parse::<u32>().unwrap()
    };
    assert!(passing("elsewhere", "--targets elsewhere.bed", "chr1") > 5);
    job.sh("cp masked.bam in");
    assert!(passing("masked", "", "chrX:1-20000") > 5);
}

#[test]
fn evidence_says_how_it_was_made() {
    let job = campaign();
    job.sh("grep -q 'on kept alignments' first/evidence/provenance.json");
    let said = job.sh(&format!("{CALL} --serial --reuse first --output again 2>&1"));
    assert!(said.contains("1 reused"), "{said}");

    let plain = "logstep call --reference ref.fa --serial";
    job.sh(&format!("{plain} --samples first/samples.csv --reuse first --output pinned"));
    job.sh("cmp first/cohort.vcf.gz pinned/cohort.vcf.gz && logstep index ref.fa");
    let refusal = |command: &str| job.sh(&format!("! {command} --output refused 2>&1"));
    let said = refusal(&format!("{plain} --samples sheet.csv --reuse first"));
    assert!(said.contains("it was made with --keep-alignments"), "{said}");

    job.sh(&format!(
        "printf 'patient,sample,lane,fastq_1,fastq_2\\nq,t,1,1.fq,2.fq\\n' >reads.csv &&
         {plain} --samples reads.csv --output aligned &&
         logstep pin sheet.csv reads.csv --reuse first --reuse aligned >both.csv"
    ));
    let both = format!("{plain} --samples both.csv --reuse first --reuse aligned");
    assert!(refusal(&both).contains("Give --mix-callers"));
    let header = job
        .sh(&format!("{both} --mix-callers --output both && bcftools view -h both/cohort.vcf.gz"));
    // One sheet may have both.
    job.sh(&format!(
        "printf 'patient,sample,lane,bam,fastq_1,fastq_2\\np,s,1,in,,\\nq,t,1,,1.fq,2.fq\\n' >sheet.csv &&
         {CALL} --nodes 2 --threads 1 --mix-callers --cram --output one && cmp one/cohort.vcf.gz both/cohort.vcf.gz &&
         cmp one/qc.tsv both/qc.tsv && test $(samtools view -T ref.fa -c -f 1024 one/samples/t.cram) -gt 1000"
    ));
    assert!(refusal(CALL).contains("Give --mix-callers"));
    assert!(header.contains(" on kept alignments for s\n") && !header.contains("alignments for t"));
}
