//! `--cram`, with samtools as the judge.

use crate::harness::{Job, machine};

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
    cmp <(zcat $sample.crai) <(zcat out/samples/$sample.cram.crai)
done
cmp <(samtools dict ref.fa | grep ^@SQ | cut -f 1-4) <(view -H out/samples/a.cram | grep ^@SQ)
test $(view -c -r a.L2 out/samples/a.cram) = 2000
test $(view -c -f 12 out/samples/a.cram) -gt 200
test $(view -c -f 8 -F 4 out/samples/a.cram) -gt 100

# samtools works out the same fields of mates, and finds as many duplicates among mapped pairs.
view -u out/samples/a.cram | samtools sort -n -u | samtools fixmate -m - - | samtools sort -o fixed.bam
mates() { view "$1" | awk '{ print $1, int($2 / 4), $3, $4, $7, $8 }' | sort; }
cmp <(mates fixed.bam) <(mates out/samples/a.cram)
ours=$(view -c -f 1024 -F 12 out/samples/a.cram)
test $ours -ge 1400
test $ours = $(samtools markdup -c fixed.bam - | samtools view -c -f 1024 -F 12)
test -z "$(view -f 1024 -F 12 out/samples/a.cram | cut -f 1 | sort | uniq -u)"
"#;

fn bash(job: &Job, script: &str) {
    job.write("script", script);
    job.sh("bash -eux script");
}

#[test]
fn every_read_is_kept_and_the_bytes_are_the_same_on_any_cluster() {
    let _turn = machine::take_turn(4);
    let job =
        Job::new().args("logstep call --reference ref.fa --samples sheet.csv --cram".split(' '));
    bash(&job, SAMPLES);
    job.run("--serial").assert_success();
    bash(&job, JUDGE);
    job.sh("mv out serial");

    job.run("--nodes 5 --threads 2").assert_success();
    job.sh("diff -r serial/samples out/samples");
    job.reset();
    let host = job.start("--nodes 1 --threads 1 --memory 32MiB --save-every 100ms");
    job.await_saved_over(0);
    host.kill();
    job.run("--nodes 3 --threads 1 --memory 32MiB").assert_success();
    job.sh("diff -r serial/samples out/samples");
}
