//! `--cram`, with samtools as the judge.

use crate::harness::Job;

/// Sample `a` has two paired lanes, one of which repeats pairs of the other and has some that map
/// nowhere or by half. `b` has single reads, and `c` none. The reference has IUPAC codes.
const SAMPLES: &str = r#"
logstep simulate --output sim --patients 2 --genome-size 400k --depth 15 --task-pairs 1000000
awk '/^>/ || NR % 50 { print; next } { print "R" tolower(substr($0, 2)) }' sim/ref.fa >ref.fa
logstep index ref.fa
lane() { awk -F, -v row=$1 -v mate=$2 'NR == row { print "sim/" $(3 + mate) }' sim/samples.csv; }
for mate in 1 2; do
    zcat $(lane 2 $mate) >a1_$mate.fq
    head -n 4000 a1_$mate.fq | awk -v mate=$mate '
        NR % 4 == 1 { $0 = "@again" NR }
        NR % 4 == 2 && NR > 3000 + 500 * (mate - 1) { gsub(/[AC]/, "N") } 1' >a2_$mate.fq
done
zcat $(lane $(wc -l <sim/samples.csv) 1) >b.fq
touch c.fq
printf '%s\n' patient,sample,lane,fastq_1,fastq_2 p,a,L1,a1_1.fq,a1_2.fq p,a,L2,a2_1.fq,a2_2.fq \
    q,b,L1,b.fq, r,c,L1,c.fq, >sheet.csv
"#;

const JUDGE: &str = r#"
view() { samtools view --reference ref.fa "$@"; }
reads() { paste - - - - | awk -F'\t' '{ sub(/(\/[12])?( .*)?$/, "", $1); print $1, $2, $4 }' | sort; }
samtools quickcheck out/samples/{a,b,c}.cram
for sample in a b c; do
    cmp <(cat $sample*.fq | reads) <(view -u out/samples/$sample.cram | samtools fastq - | reads)
    samtools index -o $sample.crai out/samples/$sample.cram
    cmp <(zcat $sample.crai | sed 's/^-1\t0\t0/-1\t0\t1/') <(zcat out/samples/$sample.cram.crai)
done
cmp <(samtools dict ref.fa | grep ^@SQ | cut -f 1-4) <(view -H out/samples/a.cram | grep ^@SQ)
test $(view -c -r a.L2 out/samples/a.cram) = 2000
test $(view -c -f 12 out/samples/a.cram) -gt 200
test $(view -c -f 8 -F 4 out/samples/a.cram) -gt 100

# samtools works out the same fields of mates, and finds as many duplicates among mapped pairs.
view -u out/samples/a.cram | samtools sort -n -u | samtools fixmate -m - - | samtools sort -o fixed.bam
mates() { view "$1" | awk '{ match($0, /MQ:i:[0-9]+/)
    print $1, int($2 / 4), $3, $4, $7, $8, substr($0, RSTART, RLENGTH) }' | sort; }
cmp <(mates fixed.bam) <(mates out/samples/a.cram)
ours=$(view -c -f 1024 -F 12 out/samples/a.cram)
test $ours -ge 1400
test $ours = $(samtools markdup -c fixed.bam - | samtools view -c -f 1024 -F 12)
test -z "$(view -f 1024 -F 12 out/samples/a.cram | cut -f 1 | sort | uniq -u)"
"#;

/// Reads cross a deletion and an inversion, and run into their adapters in short molecules.
const SPLIT_READS: &str = r#"
python3 - <<'END'
import random
random.seed(1)
other = lambda bases: bases[::-1].translate(str.maketrans("ACGT", "TGCA"))
ref = "".join(random.choices("ACGT", k=20000))
open("ref.fa", "w").write(f">c\n{ref}\n")
person = ref[:5000] + ref[7000:12000] + other(ref[12000:13000]) + ref[13000:]
files = [open(f"{mate}.fq", "w") for mate in (1, 2)]
for start in range(0, len(person) - 500, 7):
    molecule = person[start : start + random.randrange(100, 500)]
    for file, bases in zip(files, (molecule, other(molecule))):
        file.write(f"@r{start}\n{(bases + 'AGATCGGAAGAGC' * 4)[:150]}\n+\n{'F' * 150}\n")
END
logstep index ref.fa
printf '%s\n' patient,sample,lane,fastq_1,fastq_2 p,a,L1,1.fq,2.fq >sheet.csv
logstep call --reference ref.fa --samples sheet.csv --serial --output plain
logstep call --reference ref.fa --samples sheet.csv --serial --output out --cram
cmp <(bcftools view -H plain/cohort.vcf.gz) <(bcftools view -H out/cohort.vcf.gz)

view() { samtools view --reference ref.fa "$@" out/samples/a.cram; }
test $(view -c -F 0x900) = $(cat [12].fq | grep -c ^@)
bwa index ref.fa
test $((10 * $(view -c -f 0x800))) -ge $((9 * $(bwa mem ref.fa [12].fq | samtools view -c -f 0x800)))
# Each record of a split read is named, as it is, by the tag of the other.
cmp <(view -d SA | awk '{ match($0, /NM:i:[0-9]+/); nm = substr($0, RSTART + 5, RLENGTH - 5)
        strand = int($2 / 16) % 2 ? "-" : "+"
        print $1, "SA:Z:" $3 "," $4 "," strand "," $6 "," $5 "," nm ";" }' | sort) \
    <(view -d SA | awk '{ match($0, /SA:Z:[^\t]+/); print $1, substr($0, RSTART, RLENGTH) }' | sort)
test $(view -c -f 0x800 -e '[NM] > 2') = 0
"#;

/// Library A has each molecule twice, B once. Some reads are split, in A's poorer copy alone too, and
/// some have a mate that is unmapped.
const LIBRARIES: &str = r#"
python3 - <<'END'
import random
random.seed(1)
dna = lambda length: "".join(random.choices("ACGT", k=length))
other = lambda bases: bases[::-1].translate(str.maketrans("ACGT", "TGCA"))
ref = dna(300000)
open("ref.fa", "w").write(f">c\n{ref}\n")
for lane, quality in ("a1", "F"), ("a2", ":"), ("b", "F"):
    files = [open(f"{lane}_{mate}.fq", "w") for mate in (1, 2)]
    for n, at in enumerate(range(100, 20100, 50)):
        reads = [ref[at : at + 150], other(ref[at + 250 : at + 400])]
        if n % 10 == 1 or n % 10 == 2 and lane == "a2":
            reads[0] = reads[0][:90] + ref[270000 + at :][:60]
        if n % 10 == 3 or n % 10 == 4 and lane == "a1":
            reads[1] = dna(150)
        for file, read in zip(files, reads):
            file.write(f"@{lane}.{n}\n{read}\n+\n{quality * 150}\n")
END
logstep index ref.fa
call() { logstep call --reference ref.fa --samples $1.csv --output $1 --cram "${@:2}"; }
view() { samtools view --reference ref.fa "${@:2}" $1/samples/s.cram; }
printf '%s\n' patient,sample,lane,library,platform,fastq_1,fastq_2 p,s,1,A,,a1_1.fq,a1_2.fq \
    p,s,2,A,,a2_1.fq,a2_2.fq p,s,2,B,dnbseq,b_1.fq,b_2.fq >sheet.csv
call sheet --serial
view sheet -H | grep -P '^@RG\tID:s.2.2\tSM:s\tLB:B\t.*PL:DNBSEQ'
# One of A's copies is flagged, with all its records, and the other not at all.
test $(view sheet -f 1024 | cut -f 1 | grep ^a | cut -d . -f 2 | sort -u | wc -l) = 400
test $(view sheet -f 1024 | cut -f 1 | sort -u | wc -l) = 400
test -z "$(comm -12 <(view sheet -f 1024 | cut -f 1 | sort) <(view sheet -F 1024 | cut -f 1 | sort))"
test $(view sheet -c -f 0xc00) = 40 && test $(view sheet -c -f 0x404) = 80
test -z "$(view sheet | cut -f 6 | grep H)"

# A BAM's libraries are its read groups' own. This one has `=` for the reference's bases.
view sheet -u | samtools calmd -e -b - ref.fa >all.bam
printf '%s\n' patient,sample,bam p,s,all.bam >bam.csv
call bam --nodes 2 --threads 1 --task-size 8KiB
records() { view $1 | cut -f 1-4,10 | sort; }
cmp <(records sheet) <(records bam)
share() { awk 'NR == 1 { while ($++c != "duplicate_fraction"); next } { print $c }' $1/qc.tsv; }
test $(share sheet) = $(share bam) && [[ $(share sheet) = 0.3[0-3]* ]]

# Evidence stands for a sample only with the libraries that it was made with.
sed 's/,B,/,A,/' sheet.csv >one.csv
logstep call --reference ref.fa --samples one.csv --output one --reuse sheet --serial
[[ $(share one) = 0.6* ]]

for quality in '!' '"' '#'; do
    sed -i "0~4s/./$quality/g" b_?.fq
    rm -rf sheet sheet.state
    call sheet --serial 2>error && exit 1
    grep 'b_1.fq.*placeholders' error
done
"#;

/// Three libraries have the same pairs under the same names, and one of them has them twice. Separate files give them
/// other names, or they would be copies.
const READ_GROUPS: &str = r#"
logstep simulate --output . --patients 1 --genome-size 20k --depth 10 && logstep index ref.fa
for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz >$m.fq; done
import() { samtools import -1 1.fq -2 2.fq -o $1.bam "${@:2}"; }
import a1 -r ID:a1 -r LB:A -r PL:dnbseq && import a2 -r ID:a2 -r LB:A && import b -r ID:b -r LB:B
import none && import clash -r ID:a1 -r LB:C
samtools merge -n -o all.bam a1.bam a2.bam b.bam none.bam
samtools merge -n -o part1.bam a1.bam a2.bam
samtools merge -n -O sam - clash.bam b.bam | sed '/^@/!s/^/x/' | samtools view -o part2.bam
sed -i '1~4s/^@/@y/' [12].fq
call() {
    printf '%s\n' patient,sample,lane,bam,fastq_1,fastq_2 "${@:2}" >$1.csv
    logstep call --reference ref.fa --samples $1.csv --output $1 --cram --nodes 2 --threads 1 --task-size 30KiB
}
share() { awk 'NR == 1 { while ($++c != "duplicate_fraction"); next } { print $c }' $1/qc.tsv; }
view() { samtools view --reference ref.fa "${@:2}" $1/samples/s.cram; }
libraries() { view $1 -H | grep -oP '\tLB:\K\S+' | xargs; }
call one p,s,1,all.bam,,
call several 'p,s,1,part*.bam,,' p,s,1,,1.fq,2.fq
test "$(libraries one)" = 'A A B s'
# The simulated reads have 6% of duplicates of their own.
[[ $(share one) = 0.29* ]]
test "$(libraries several)" = 's A A C B'
[[ $(share several) = 0.24* ]]
view one -H | grep -P '^@RG\tID:s.1\tSM:s\tLB:A\tPU:a1\tPL:DNBSEQ'
for first in one several; do
    call $first.again p,s,1,$first/samples/s.cram,,
    test "$(libraries $first) $(share $first)" = "$(libraries $first.again) $(share $first.again)"
    test $(view $first -c -f 1024) = $(view $first.again -c -f 1024)
    test $(view $first -c -r s.1.2) = $(cat [12].fq | paste - - - - | wc -l)
done
"#;

pub fn bash(job: &Job, script: &str) {
    job.write("script", script);
    job.sh("bash -eux script");
}

#[test]
fn a_dry_run_foretells_the_traffic_and_what_avoids_a_spill() {
    let call = "logstep call --reference ref.fa --samples samples.csv --nodes 2 --threads 1";
    let job = Job::new().args(call.split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 1M --depth 100");
    job.sh("logstep index ref.fa");
    let foretell = |options: &str, row: &str| {
        job.sh(&format!("{call} --output out {options} --dry-run | sed -n 's/^{row}  *//p'"))
    };
    let advice = foretell("--cram --memory 16MiB", "spills");
    let memory = advice.split("--memory ").nth(1).and_then(|it| it.split(',').next()).unwrap();
    for (options, spills) in [
        ("--memory 1GiB".to_owned(), false),
        ("--cram --memory 16MiB".to_owned(), true),
        (format!("--cram --memory {}", memory.trim()), false),
    ] {
        let traffic = foretell(&options, "traffic");
        let mebibytes = traffic.strip_prefix("about ").and_then(|it| it.split_once(" MiB:"));
        let foretold = 1048576.0 * mebibytes.unwrap().0.parse::<f64>().unwrap();
        job.run(&options).assert_success();
        let moved = job.reported("storage_read_bytes") + job.reported("storage_written_bytes");
        assert!((0.75..1.25).contains(&(foretold / moved)), "{options}: {moved}, and {traffic}");
        assert_eq!(job.reported("spilled_bytes") > 0.0, spills, "{options}");
        job.reset();
    }
}

#[test]
fn every_read_is_kept_and_the_bytes_are_the_same_on_any_cluster() {
    let job =
        Job::new().args("logstep call --reference ref.fa --samples sheet.csv --cram".split(' '));
    bash(&job, SAMPLES);
    job.run("--serial").assert_success();
    bash(&job, JUDGE);
    job.sh("mv out serial");

    job.run("--nodes 5 --threads 2").assert_success();
    job.sh("diff -r serial/samples out/samples");
    let gzipped: f64 = job.sh("cat *.fq | gzip | wc -c").trim().parse().unwrap();
    assert!(job.reported("shuffled_bytes") < gzipped);
    // The caller sees what it would without `--cram`.
    job.sh("logstep call --reference ref.fa --samples sheet.csv --serial --output plain");
    job.sh("cmp plain/cohort.vcf.gz out/cohort.vcf.gz && cmp plain/qc.tsv out/qc.tsv");
    job.reset();
    let host = job.start("--nodes 1 --threads 1 --memory 32MiB --save-every 100ms");
    job.await_saved_over(0);
    host.kill();
    job.run("--nodes 3 --threads 1 --memory 32MiB").assert_success();
    job.sh("diff -r serial/samples out/samples");
}

#[test]
fn split_reads_have_supplementary_records_as_from_bwa() {
    bash(&Job::new(), SPLIT_READS);
}

#[test]
fn libraries_are_kept_apart_and_a_duplicate_is_flagged_in_all_its_records() {
    bash(&Job::new(), LIBRARIES);
}

#[test]
fn the_read_groups_of_bam_files_are_kept_so_that_calling_again_finds_the_same_duplicates() {
    bash(&Job::new(), READ_GROUPS);
}

#[test]
fn a_row_that_is_taken_out_costs_only_its_own_samples_work() {
    let call = "logstep call --reference ref.fa --samples sheet.csv --cram --keep-going";
    let job = Job::new().args(call.split(' '));
    job.sh(r#"logstep simulate --output . --patients 2 --genome-size 50k --depth 12 --task-pairs 500
        logstep index ref.fa && echo patient,sample,lane,fastq_1,fastq_2 >sheet.csv
        for p in P0001 P0002; do for n in 0 1 2; do
            echo $p,$p,L$n,reads/$p/0000${n}_R1.fq.gz,reads/$p/0000${n}_R2.fq.gz; done; done >>sheet.csv
        truncate -s -40 reads/P0002/00002_R2.fq.gz"#);
    job.run("--nodes 1").assert_refused(&["00002_R2.fq.gz"]);
    job.sh("sed -i '$d' sheet.csv");
    let run = job.run("--nodes 1 --overwrite");
    run.assert_success();
    assert!(run.stderr.contains("discards 2 of the 5 tasks"), "{}", run.stderr);
    job.sh(&format!("{call} --serial --output serial && diff -r serial/samples out/samples"));
}

#[test]
fn a_read_that_spans_a_great_stretch_comes_back_with_all_others() {
    let script = r#"
python3 - <<'END'
import random
random.seed(1)
ref = "".join(random.choices("ACGT", k=300000))
open("ref.fa", "w").write(f">c\n{ref}\n")
spliced = "".join(ref[start : start + 3000] for start in range(47000, 227000, 18000))
reads = [spliced] + [ref[start : start + 150] for start in range(0, 60000, 1000)]
open("r.fq", "w").writelines(f"@r{n}\n{read}\n+\n{'I' * len(read)}\n" for n, read in enumerate(reads))
END
logstep index ref.fa
printf '%s\n' patient,sample,lane,fastq_1,fastq_2 p,a,L1,r.fq, >sheet.csv
logstep call --reference ref.fa --samples sheet.csv --serial --output out --cram
cmp <(paste - - - - <r.fq | sort) <(samtools fastq --reference ref.fa out/samples/a.cram | paste - - - - | sort)
"#;
    bash(&Job::new(), script);
}

#[test]
fn a_reused_cram_equals_a_fresh_one_after_its_lanes_have_changed_places() {
    let job = Job::new();
    job.sh(
        r#"logstep simulate --output . --patients 1 --genome-size 40k && logstep index ref.fa &&
        mkdir a b && gzip -dc reads/*/*_R1.fq.gz >a/1.fq && sed '1~4s/^@/@x/' a/1.fq >b/2.fq &&
        printf 'patient,sample,lane,fastq_1,fastq_2\np,s,1,a/1.fq,\np,s,2,b/2.fq,\n' >sheet.csv &&
        call() { logstep call --reference ref.fa --samples sheet.csv --serial --cram "$@"; } &&
        call --output old && mv a c && sed -i s,a/,c/, sheet.csv &&
        call --output reused --reuse old && call --output fresh"#,
    );
    job.sh("cmp reused/samples/s.cram fresh/samples/s.cram");
}
