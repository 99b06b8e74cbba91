//! BAM and CRAM files as input: every read comes back, with its mate, whatever their order.

use std::fs;

use crate::harness::Job;

/// Each read with its number in its pair, as `samtools fastq` gives them.
const READS: &str = "samtools fastq -N --reference $REF - 2>/dev/null | paste - - - - | sort";

/// A patient whose reads bwa has aligned into `all.bam`, with supplementary records, single reads
/// and reads that have lost their mates. The job reads `in`, and its answer is its CRAM's reads.
fn campaign() -> Job {
    let job = Job::new().answered_by("REF=../ref.fa sh ../reads <samples/s.cram");
    job.write("reads", READS);
    job.sh("logstep simulate --output sim --patients 1 --genome-size 200k --depth 15 &&
        cp sim/ref.fa . && logstep index ref.fa && bwa index ref.fa && samtools faidx ref.fa &&
        for m in 1 2; do gzip -dc sim/reads/*/*_R$m.fq.gz >$m.fq; done");
    job.sh(r#"
        head -n 400 1.fq | awk 'NR % 4 == 1 { $0 = "@single" NR } NR % 4 == 2 { s = $0
            $0 = substr(s, 1, 75) substr(last s, 1, 75); last = s } 1' >single.fq
        { bwa mem ref.fa 1.fq 2.fq | awk 'NR < 99 || NR % 500'; bwa mem ref.fa single.fq | grep -v ^@; } |
            samtools view -b -o all.bam
        test $(samtools view -c -f 2048 all.bam) -gt 0
        printf 'patient,sample,lane,bam\np,s,1,in\n' >sheet.csv
        # A read without its mate comes back as a single one.
        samtools view -h -F 2304 all.bam | samtools sort -n -O sam | awk -v OFS='\t' '
            function put() { if (held != "") { $0 = held; $2 = int($2 / 16) % 2 * 16 + 4; print } }
            /^@/ { print; next }
            { line = $0; name = $1 }
            name == held_name { print held; print line; held = ""; next }
            { put(); held = line; held_name = name }
            END { put() }' | REF=ref.fa sh reads >expected"#);
    job.args(["logstep", "call", "--reference", "ref.fa", "--samples", "sheet.csv", "--cram"])
}

/// A few whole pairs, and nothing else.
const PAIRS: &str =
    "head -n 40 1.fq >a.fq; head -n 40 2.fq >b.fq; samtools import -1 a.fq -2 b.fq -O bam";

const SHUFFLED: &str = "{ samtools view -H all.bam; samtools view all.bam | shuf; }";

#[test]
fn every_read_comes_back_with_its_mate_from_any_order_and_format() {
    let mut job = campaign().args(["--task-size", "1GiB"]);
    for make in [
        "cat all.bam".to_owned(),
        "samtools sort all.bam".to_owned(),
        format!("{SHUFFLED} | samtools view -b"),
        "samtools sort all.bam | samtools view -C -T ref.fa --output-fmt-option seqs_per_slice=1000".to_owned(),
        format!("{SHUFFLED} | samtools view -T ref.fa -O cram,version=3.1,multi_seq_per_slice=1"),
    ] {
        job.sh(&format!("{make} >in"));
        job.set("--task-size", "1GiB");
        job.check("--nodes 1 --threads 4 --memory 32MiB");

        job.set("--task-size", "100KiB");
        job.run("--serial").assert_success();
        job.sh("mv out serial");
        job.finish(job.start_hosts(&[1, 2], "--threads 1 --memory 32MiB"));
        job.sh("cmp serial/cohort.vcf.gz out/cohort.vcf.gz && rm -r serial");
        job.reset();
    }
}

#[test]
fn strays_that_are_lost_or_damaged_are_found_again() {
    let job = campaign().args(["--task-size", "20KiB"]);
    job.sh(&format!("{SHUFFLED} | samtools view -b >in"));
    let host = job.start("--nodes 1 --threads 1 --save-every 1ms");
    job.await_saved_over(2);
    host.kill();
    job.sh("cd out.state/scratch/strays/* && rm 0 && truncate -s -20 1 &&
            printf x | dd of=2 bs=1 seek=300 conv=notrunc");
    job.finish([job.start("--nodes 3 --threads 1")]);
}

#[test]
fn a_file_that_is_damaged_or_needs_another_reference_is_refused_by_name() {
    let job = campaign().args(["--task-size", "500KiB"]);
    job.sh("samtools sort all.bam | samtools view -C -T ref.fa >all.cram
            sed '100y/ACGT/CGTA/' ref.fa >other.fa");
    let spoil = "printf xyz | dd of=in bs=1 seek=300000 conv=notrunc";
    for (make, why) in [
        ("head -c -28 all.bam >in".to_owned(), "truncated"),
        ("head -c -38 all.cram >in".to_owned(), "truncated"),
        (format!("cp all.bam in; {spoil}"), "corrupt"),
        (format!("cp all.cram in; {spoil}"), "corrupt"),
        ("gzip <1.fq >in".to_owned(), "neither BAM nor CRAM"),
        (
            "samtools view -T other.fa -O cram,multi_seq_per_slice=1 all.bam >in".to_owned(),
            "another reference",
        ),
        ("samtools cat all.bam all.bam | samtools sort >in".to_owned(), "two primary records"),
        (format!("{PAIRS} >some.bam; samtools cat some.bam some.bam >in"), "two primary records"),
        // No slice has both copies of a read.
        (
            "samtools import -1 1.fq -2 2.fq -o once.bam; samtools cat once.bam once.bam >in"
                .to_owned(),
            "two primary records",
        ),
    ] {
        job.sh(&make);
        job.run("--serial").assert_refused(&["in", why]);
        job.assert_no_output();
    }
    // Such a CRAM needs no reference. It also has a rarer codec.
    job.sh("samtools view -T other.fa -O cram,no_ref,use_bzip2,level=9 all.bam >in");
    job.check("--serial");

    job.sh("samtools sort all.bam | samtools view -C -T other.fa >in && gzip other.fa");
    job.run("--serial --input-reference 1.fq").assert_refused(&["--input-reference", "FASTA"]);
    job.check("--nodes 2 --threads 2 --input-reference other.fa.gz");
    job.sh("cp all.cram in");
    job.check("--serial --input-reference other.fa.gz");
}

/// Makes `in` with this reference and these options, and gives it the header of `all.bam`.
fn cram_without_m5(job: &Job, reference: &str, options: &str) {
    job.sh(&format!(
        "sed '100y/ACGT/CGTA/' ref.fa >other.fa && samtools view -H all.bam >header.sam &&
         samtools sort all.bam | samtools view -T {reference} -O cram,{options} -o in &&
         samtools reheader -P -i header.sam in"
    ));
}

#[test]
fn a_cram_without_m5_gets_the_reference_that_its_slices_name_or_is_refused() {
    let job = campaign();
    for reference in ["ref.fa", "other.fa"] {
        cram_without_m5(&job, reference, "multi_seq_per_slice=0");
        job.check("--serial --input-reference other.fa");
    }
    cram_without_m5(&job, "ref.fa", "multi_seq_per_slice=1,seqs_per_slice=1000000");
    job.check("--serial --input-reference ref.fa");

    cram_without_m5(&job, "other.fa", "multi_seq_per_slice=1,seqs_per_slice=1000000");
    job.run("--serial --input-reference other.fa").assert_refused(&["in", "has no M5"]);
    job.assert_no_output();
    job.sh(
        "samtools dict other.fa >dict.sam && samtools reheader -P dict.sam in >anew && mv anew in",
    );
    job.check("--serial --input-reference other.fa");
}

#[test]
fn a_file_without_any_md5_is_not_decoded_with_a_reference_that_merely_has_its_lengths() {
    let job = campaign();
    cram_without_m5(&job, "other.fa", "multi_seq_per_slice=1,seqs_per_slice=1000000");
    job.run("--serial").assert_refused(&["in", "has no MD5", "--input-reference"]);
    // Nor does the user's word for another assembly vouch for this one.
    job.sh("sed 's/^>/>other_/' ref.fa >renamed.fa");
    job.run("--serial --input-reference renamed.fa").assert_refused(&["has no MD5"]);
    job.sh("samtools sort all.bam | samtools calmd -e -b - ref.fa >in");
    job.run("--serial").assert_refused(&["has `=`", "has no MD5"]);
    job.assert_no_output();
    job.check("--serial --input-reference ref.fa");
    // Each slice's own MD5 will do.
    cram_without_m5(&job, "ref.fa", "multi_seq_per_slice=0");
    job.check("--serial");
}

#[test]
fn only_the_samples_that_have_reads_count_in_whichever_slice_those_are() {
    let job = tiny_campaign();
    job.sh(r#"for m in 1 2; do gzip -dc sim/reads/*/*_R$m.fq.gz >$m.fq; done
        samtools import -1 1.fq -2 2.fq -r ID:a | grep -v ^@ >a.sam
        sed 's/^/other/; s/RG:Z:a/RG:Z:b/' a.sam >b.sam
        printf '@RG\tID:b\tSM:t\tLB:secret\n@RG\tID:a\tSM:s\n' >header
        logstep call --reference ref.fa --samples sim/samples.csv --serial --output fresh"#);
    for format in ["bam", "cram,seqs_per_slice=50"] {
        for options in ["--serial --cram", "--serial --cram --task-size 8KiB"] {
            job.sh(&format!("cat header a.sam | samtools view -O {format} -o in"));
            job.run(options).assert_success();
            assert_eq!(job.sh("cut -f 2- out/qc.tsv"), job.sh("cut -f 2- fresh/qc.tsv"));
            assert!(!job.sh("samtools view -H out/samples/s.cram").contains("secret"));
            job.reset();
            // Joined so, no block has reads of both.
            job.sh(&format!(
                "for it in a b; do cat header $it.sam | samtools view -O {format} -o $it.part; done
                 samtools cat -o in a.part b.part"
            ));
            job.run(options).assert_refused(&["in", "several samples (s, t)"]);
            job.reset();
        }
    }
}

#[test]
fn mates_whose_names_have_umis_are_paired_in_fastq_and_in_bam() {
    let job = tiny_campaign();
    job.write("fastq.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,1.fq,2.fq\n");
    job.sh("logstep call --reference ref.fa --samples sim/samples.csv --serial --output plain");
    // Each name has the read's number, and then the mate's, or a UMI that is the mate's own.
    for (name, in_cram) in [
        (r#""V3L1R" NR "/" m "_ACGT""#, "V3L1R1_ACGT"),
        (r#""V3L1R" NR "/" m ":UMI_" umi[m]"#, "V3L1R1:UMI_ACGT+UMI_TTAG"),
        (r#""A7:8:HC:1:2:3:" NR ":" umi[m]"#, "A7:8:HC:1:2:3:1:ACGT+TTAG"),
    ] {
        job.sh(&format!(
            r#"for m in 1 2; do gzip -dc sim/reads/*/*_R$m.fq.gz |
                awk -v m=$m 'BEGIN {{ split("ACGT TTAG", umi) }} NR % 4 == 1 {{ $0 = "@" {name} }} 1' >$m.fq
            done; samtools import -1 1.fq -2 2.fq -O bam -o in"#
        ));
        for sheet in ["fastq.csv", "sheet.csv"] {
            job.sh(&format!(
                "rm -rf out; logstep call --reference ref.fa --samples {sheet} --serial --cram --output out"
            ));
            assert_eq!(job.sh("cut -f 2- out/qc.tsv"), job.sh("cut -f 2- plain/qc.tsv"), "{name}");
            let names = job.sh("samtools view -T ref.fa out/samples/s.cram | cut -f 1");
            assert_eq!(names.lines().filter(|it| *it == in_cram).count(), 2, "{sheet}: {name}");
        }
    }
}

/// Amplicons of 240 bases overlap by 70, and the sample has a SNP under each left primer.
const AMPLICONS: &str = r#"
import random
rng = random.Random(1)
genome = "".join(rng.choices("ACGT", k=4000))
starts = range(500, 3000, 170)
own = list(genome)
for start in starts[1:]:
    own[start + 10] = {"A": "G", "G": "A", "C": "T", "T": "C"}[own[start + 10]]
    print(start + 11, "1/1", file=open("truth", "a"))
print(">c", genome, sep="\n", file=open("ref.fa", "w"))
with open("1.fq", "w") as first, open("2.fq", "w") as second, open("primers.bed", "w") as bed:
    for start in starts:
        end = start + 240
        print(f"c\t{start}\t{start + 22}\tl\t0\t+\nc\t{end - 22}\t{end}\tr\t0\t-", file=bed)
        amplicon = genome[start : start + 22] + "".join(own[start + 22 : end - 22]) + genome[end - 22 : end]
        strands = [amplicon, amplicon[::-1].translate(str.maketrans("ACGT", "TGCA"))]
        for copy in range(40):
            strands.reverse()
            for file, strand in zip((first, second), strands):
                print(f"@r{start}x{copy}", strand[:150], "+", "F" * 150, sep="\n", file=file)
"#;

#[test]
fn primers_that_were_soft_clipped_stay_out_as_hard_clipped_ones_do() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in\n");
    job.write("make.py", AMPLICONS);
    job.sh("python3 make.py && logstep index ref.fa && bwa index ref.fa &&
            bwa mem ref.fa 1.fq 2.fq | samtools sort -o raw.bam");
    let calls = |clip: &str, then: &str| {
        job.reset();
        job.sh(&format!("samtools ampliconclip {clip} -b primers.bed raw.bam | {then} >in"));
        job.run("--serial --keep-duplicates").assert_success();
        job.sh("bcftools query -f '%POS [%GT %AD]\\n' out/cohort.vcf.gz")
    };
    let hard = calls("--strand --hard-clip", "cat");
    job.write("hard", &hard);
    job.sh("cut -d ' ' -f 1,2 hard | cmp - truth");
    for then in ["cat", "samtools sort | samtools view -C -T ref.fa"] {
        for clip in ["--strand", "--strand --no-PG", "--strand --both-ends --no-PG"] {
            assert_eq!(calls(clip, then), hard, "{clip} | {then}");
        }
    }
    // The header is all there is to go by if the reads were aligned to another reference.
    let renamed = "samtools view -h | sed 's/SN:c/SN:d/; s/\\tc\\t/\\td\\t/' | samtools view -b";
    assert_eq!(calls("--strand", renamed), hard);
    job.reset();
    job.sh(&format!(
        "samtools ampliconclip --strand --no-PG -b primers.bed raw.bam | {renamed} >in
         sed 's/>c/>d/' ref.fa >other.fa"
    ));
    job.run("--serial --keep-duplicates").assert_refused(&["primers", "--input-reference"]);
    job.reset();
    job.run("--serial --keep-duplicates --input-reference other.fa").assert_success();
    job.sh("bcftools query -f '%POS [%GT %AD]\\n' out/cohort.vcf.gz | cmp - hard");

    job.write("raw.csv", "patient,sample,fastq_1,fastq_2\np,s,1.fq,2.fq\n");
    job.sh("logstep call --reference ref.fa --samples raw.csv --serial --keep-duplicates --cram --output own
            samtools view -b -T ref.fa -o raw.bam own/samples/s.cram");
    assert_eq!(calls("--strand --no-PG", "cat"), hard, "logstep has aligned them");
}

/// The checksums are in order, so only the decoder can tell.
#[test]
fn a_soft_clip_that_is_longer_than_its_read_is_refused() {
    const READS: usize = 9000;
    let (job, clip) = (tiny_campaign(), "CATTAG".repeat(15));
    // The last read lies apart, so that the others stay within the slice once their clips are short.
    job.sh(&format!(
        "seq {READS} | awk -v OFS='\t' -v s={clip}A -v q={} -v c=$(cut -f1 ref.fa.fai | head -n 1) \
           '{{ print $1, 0, c, ($1 < {READS} ? $1 : $1 + 100), 60, \"90S1M\", \"*\", 0, 0, s, q }}' |
         samtools view -T ref.fa -O cram,version=3.0,level=0 >in",
        "F".repeat(91)
    ));
    let mut file = fs::read(job.path("in")).unwrap();
    let clips = format!("{clip}\0").repeat(READS).into_bytes();
    let start = file.windows(clips.len()).position(|bytes| bytes == clips).unwrap();
    let end = start + clips.len();
    let checksum = |bytes: &[u8]| crc32fast::hash(bytes).to_le_bytes();
    let head = (0..start).rfind(|&at| checksum(&file[at..end]) == file[end..end + 4]).unwrap();
    // Each clip ends with a zero. All become one letter, but the last, which gets the rest.
    for (offset, byte) in file[start..end - 1].iter_mut().enumerate() {
        *byte = if offset % 2 == 1 && offset < 2 * (READS - 1) { 0 } else { b'C' };
    }
    let forged = checksum(&file[head..end]);
    file[end..end + 4].copy_from_slice(&forged);
    job.write("in", file);
    job.run("--serial").assert_refused(&["in", "corrupt"]);
}

#[test]
fn a_record_far_larger_than_the_memory_is_refused_without_being_held() {
    let job = tiny_campaign();
    for format in ["bam", "cram"] {
        job.sh(&format!(
            r"long() {{ head -c 100000000 /dev/zero | tr '\0' $1; }}
              {{ printf 'r\t4\t*\t0\t0\t*\t*\t0\t0\t'; long A; printf '\t'; long F; echo; }} |
              samtools view -T ref.fa -O {format},level=1 >in"
        ));
        let timed = ["time", "--quiet", "--format=%M", "--output=peak"];
        let exit = job.start_under(&timed, "--threads 1 --memory 32MiB").wait();
        let peak_kib: usize = job.sh("cat peak").trim().parse().unwrap();
        assert!(peak_kib < (32 + 48) << 10, "{format}: {peak_kib} KiB");
        exit.assert_refused(&["in", "raise --memory"]);
        job.reset();
    }
}

/// A job that reads `in`, which the test has yet to make.
fn tiny_campaign() -> Job {
    let job = Job::new();
    job.sh("logstep simulate --output sim --patients 1 --genome-size 50k --depth 1 &&
            cp sim/ref.fa . && logstep index ref.fa && samtools faidx ref.fa");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in\n");
    job.args(["logstep", "call", "--reference", "ref.fa", "--samples", "sheet.csv"])
}

#[test]
fn one_pair_that_comes_again_in_another_slice_is_refused() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz >$m.fq; head -n 4 $m.fq >>$m.fq; done &&
            samtools import -1 1.fq -2 2.fq -o in.bam");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in.bam\n");
    job.run("--serial").assert_refused(&["two primary records"]);
    job.run("--serial --task-size 20KiB").assert_refused(&["in.bam", "two primary records"]);
}

#[test]
fn joined_cram_files_that_store_no_names_keep_their_pairs_apart() {
    let job = tiny_campaign();
    job.sh("logstep call --reference ref.fa --samples sim/samples.csv --serial --cram --output whole &&
            for half in 0 1; do
                samtools view -T ref.fa -e \"(pos + pnext) % 2 == $half\" whole/samples/*.cram \\
                    -O cram,lossy_names -o $half.cram || exit
            done && samtools cat -o in 0.cram 1.cram");
    job.run("--serial").assert_success();
    assert_eq!(job.sh("cut -f2,3 out/qc.tsv"), job.sh("cut -f2,3 whole/qc.tsv"));
}

#[test]
fn a_lane_that_comes_again_in_another_format_and_order_never_counts_twice() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz >$m.fq; done &&
            logstep call --reference ref.fa --samples samples.csv --serial --cram --output old &&
            samtools view -T ref.fa -o in.bam old/samples/*.cram");
    let rows = "p,s,1,1.fq,2.fq,\np,s,2,,,in.bam\n";
    job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2,bam\n{rows}"));
    for options in ["--serial", "--nodes 2 --task-size 20KiB"] {
        job.reset();
        let refusal = ["1.fq and in.bam", "--keep-duplicates would count them twice"];
        job.run(&format!("{options} --keep-duplicates")).assert_refused(&refusal);
    }
}

#[test]
fn nor_do_lanes_beside_one_file_of_them_all_whatever_its_library() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 60k --depth 10 --task-pairs 200 &&
            logstep index ref.fa && for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz | cut -c -120 >$m.fq; done &&
            samtools import -1 1.fq -2 2.fq -r ID:x -r LB:A | samtools collate -o in.bam - scratch");
    let write_sheet = |library: &str, more: &str| {
        job.reset();
        let lanes = format!("p,s,{library},reads/*/*_R1.fq.gz,reads/*/*_R2.fq.gz,");
        job.write(
            "sheet.csv",
            format!("patient,sample,library,fastq_1,fastq_2,bam\n{lanes}\n{more}"),
        );
    };
    for options in ["--serial", "--nodes 2 --task-size 50KiB"] {
        write_sheet("", "p,s,,,,in.bam\n");
        job.run(options)
            .assert_refused(&["in.bam and reads/", "two libraries would count them twice"]);
    }
    write_sheet("A", "p,s,,,,in.bam\n");
    job.run("--serial --keep-duplicates")
        .assert_refused(&["--keep-duplicates would count them twice"]);
    // In one library they are duplicates, as the warning says.
    let depths = [("p,s,,,,in.bam\n", true), ("", false)].map(|(more, has_warning)| {
        write_sheet("A", more);
        let exit = job.run("--serial");
        exit.assert_success();
        assert_eq!(exit.stderr.contains("come twice"), has_warning, "{}", exit.stderr);
        job.sh("awk 'NR == 2 { print $5 }' out/qc.tsv").trim().parse::<f64>().unwrap()
    });
    assert!(depths[0] < 1.1 * depths[1], "{depths:?}");
}

#[test]
fn placeholder_qualities_are_refused_though_some_reads_have_true_ones() {
    let job =
        Job::new().args("logstep call --reference ref.fa --samples sheet.csv --serial".split(' '));
    job.sh(r#"logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
              for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz >true_$m.fq; done"#);
    let fastq = "patient,sample,fastq_1,fastq_2\np,s,1.fq,2.fq\n";
    let set_qualities = |[first, second]: [&str; 2], to: char| {
        job.reset();
        job.sh(&format!(
            "sed '{first}s/./{to}/g' true_1.fq >1.fq; sed '{second}s/./{to}/g' true_2.fq >2.fq"
        ));
    };
    job.write("sheet.csv", fastq);
    // Two runs were joined, or one mate's file has them.
    for (lines, to) in [(["404~4"; 2], '"'), (["404~4"; 2], '#'), (["/none/", "4~4"], '!')] {
        set_qualities(lines, to);
        job.run("").assert_refused(&["1.fq", "placeholders"]);
    }
    // A mate has failed, or a few reads have.
    for (lines, to) in [(["/none/", "4~4"], '#'), (["4~400"; 2], '!')] {
        set_qualities(lines, to);
        job.run("").assert_success();
    }
    // The read groups of a sorted file alternate.
    set_qualities(["4~12"; 2], '"');
    job.sh("samtools import -1 1.fq -2 2.fq -o in.bam");
    job.write("sheet.csv", "patient,sample,bam\np,s,in.bam\n");
    job.run("").assert_refused(&["in.bam", "placeholders"]);
}

#[test]
fn a_cram_file_without_names_that_comes_again_with_another_header_never_counts_twice() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            logstep call --reference ref.fa --samples samples.csv --serial --cram --output old &&
            samtools view -T ref.fa -O cram,lossy_names -o a.cram old/samples/*.cram &&
            samtools view -H a.cram >header && printf '@CO\\tagain\\n' >>header &&
            samtools reheader header a.cram >b.cram");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,a.cram\np,s,2,b.cram\n");
    job.run("--serial --keep-duplicates").assert_refused(&["would count them twice"]);
}

/// In a file sorted by position they are paired apart from all others, and must not pass for the usual.
#[test]
fn chimeras_are_doubted_as_they_are_in_fastq() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.write("fastq.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,1.fq,2.fq\n");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in.bam\n");
    job.sh("logstep simulate --output . --patients 1 --genome-size 100k --depth 20 && logstep index ref.fa &&
            gzip -dc reads/*/*_R1.fq.gz >1.fq && gzip -dc reads/*/*_R2.fq.gz |
                awk 'NR % 4 == 2 { own = $0; if (NR % 20 == 18) $0 = last; last = own } 1' >2.fq &&
            logstep call --reference ref.fa --samples fastq.csv --serial --cram --output old &&
            samtools view -T ref.fa -o in.bam old/samples/*.cram");
    job.run("--serial --task-size 100KiB").assert_success();
    let [fastq, bam] = ["old", "out"].map(|output| {
        let mean = "awk '{ sum += $1 } END { print sum / NR }'";
        let mean = job.sh(&format!("bcftools query -f '%MQ\\n' {output}/cohort.vcf.gz | {mean}"));
        mean.trim().parse::<f64>().unwrap()
    });
    assert!(fastq < 57.0 && (fastq - bam).abs() < 0.3, "mapping qualities: {fastq} and {bam}");
}

#[test]
fn mates_meet_across_the_chunks_of_a_slice_in_any_memory() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in\n");
    // With a long read group, few reads fill a chunk.
    job.sh("logstep simulate --output . --patients 1 --genome-size 30k --depth 20 && logstep index ref.fa &&
            logstep call --reference ref.fa --samples samples.csv --serial --cram --output old &&
            samtools view -T ref.fa -u old/samples/*.cram |
                samtools addreplacerg -r ID:$(printf %029000d 0) -o all.bam -");
    let reads =
        |output| job.sh(&format!("REF=ref.fa; cat {output}/samples/*.cram | {READS} | cksum"));
    for (format, task_size) in
        [("bam", "1GiB"), ("bam", "300KiB"), ("cram", "1GiB"), ("cram", "50KiB")]
    {
        job.reset();
        job.sh(&format!("samtools view -T ref.fa -O {format},seqs_per_slice=300 all.bam >in"));
        job.run(&format!("--cram --task-size {task_size} --serial")).assert_success();
        job.sh("rm -rf serial; mv out serial");
        job.run(&format!("--cram --task-size {task_size} --threads 2 --memory 64MiB"))
            .assert_success();
        job.sh("cmp serial/samples/s.cram out/samples/s.cram");
        assert_eq!(reads("out"), reads("old"), "{format} in slices of {task_size}");
        if (format, task_size) == ("cram", "1GiB") {
            assert!(job.reported("storage_written_bytes") > 50e6, "the sorter's runs do not count");
        }

        // The reads take over 100 MB as they are sorted.
        job.reset();
        job.run(&format!("--task-size {task_size} --threads 1 --memory 512MiB")).assert_success();
        assert!(job.reported("storage_written_bytes") < 5e6, "{format} in slices of {task_size}");
    }
    assert!(!reads("old").trim().ends_with(" 0"));

    // Two chunks of a slice have a mate each, and another slice has one of those again.
    job.reset();
    job.sh("samtools sort -n -O sam all.bam | awk '/^@/ { print; next } ++n == 1 { first = $0 } n == 2 { second = $0; next }
                n == 600 { print second } { print } END { print first }' | samtools view -b >in");
    job.run("--task-size 300KiB --serial").assert_refused(&["in", "two primary records"]);
}
