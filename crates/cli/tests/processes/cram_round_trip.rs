//! Reads of every odd kind go into a CRAM file of each version, and samtools gives them back.

use crate::{cram::bash, harness::Job};

/// A sample for each kind of names and qualities. The contigs cross a region's edge, and have unknown
/// and ambiguous letters. `deep` has a pile that takes several batches, and `lone` has no mates.
const MAKE: &str = r##"
import random, string
random.seed(1)
dna = lambda length, letters="ACGT": "".join(random.choices(letters, k=length))
other = lambda bases: bases[::-1].translate(str.maketrans("ACGTRYKMBVDH", "TGCAYRMKVBHD"))
contigs = [list(dna(length)) for length in (70000, 400, 9000)]
for contig in contigs:
    for at in range(100, len(contig), 900):
        contig[at] = random.choice("NRYKMSWB")
contigs = ["".join(contig) for contig in contigs]
open("ref.fa", "w").writelines(f">c{n}\n{contig}\n" for n, contig in enumerate(contigs))

def spoil(read):
    for _ in range(random.choice([0, 0, 0, 1, 1, 2, 4])):
        at, size = random.randrange(len(read) + 1), random.randrange(1, 12)
        far = contigs[0][random.randrange(60000) :][:70]
        read = random.choice([
            read[:at] + dna(1) + read[at + 1 :], read[:at] + dna(1, "NNRYSWBD") + read[at + 1 :],
            read[:at] + dna(size, "ACGTACGTNM") + read[at:], read[:at] + read[at + size :],
            read[:at], read[:at] + far, other(far) + read, dna(3 * size) + read, dna(at, "ACGTNV"),
        ])
    return read

def molecule(start):
    contig = contigs[0] if start else random.choices(contigs, [20, 1, 4])[0]
    start = start or random.randrange(-100, len(contig))
    # It may hang over either end of its contig.
    bases = (dna(100) + contig + dna(700) if not 0 < start < len(contig) - 700 else "." * 100 + contig)
    bases = bases[start + 100 :][: random.choice([90, 150, 151, 290, 400, 401, 600])]
    return random.choice([bases, other(bases)])

letters = "".join(map(chr, range(33, 127)))
kinds = {
    "binned": (3000, "F" * 40 + "::,#", lambda n: f"A01:7:HXY:{n % 4}:{1101 + n // 99}:{n * 37}:{n}"),
    "forty": (3000, letters[2:42], lambda n: f"V3L1C{n % 7:03}R{n:012}"),
    "any": (3000, letters, lambda n: f"{n}_" + dna(random.choice([0, 9, 240]), random.choice(
        [string.ascii_letters + "!#:~", "09", "0:", "1234567890:"]))),
    "deep": (25000, "I" * 20 + "9-#5A", lambda n: f"SRR1.{n}"),
    "lone": (2000, "F" * 9 + ":", str),
}
sheet = open("sheet.csv", "w")
print("patient,sample,fastq_1,fastq_2", file=sheet)
for sample, (count, qualities, name) in kinds.items():
    paths = [f"{sample}_1.fq", f"{sample}_2.fq" * (sample != "lone")]
    print(sample, sample, *paths, sep=",", file=sheet)
    files = [open(path, "w") for path in paths if path]
    for n in range(count):
        bases, title = molecule(sample == "deep" and random.randrange(63000, 66000)), name(n)
        reads = [spoil(bases[:150]), spoil((other(bases) if n % 50 else molecule(0))[:150])]
        if n == 7:
            reads[0] = "".join(dna(1) if at % 15 == 0 else base for at, base in enumerate(contigs[2][:8000]))
            reads[0] = contigs[2][:500] + reads[0][500:]
        for file, read in zip(files, reads):
            scores = dna(len(read), qualities if n != 1500 else "!~")
            # A lone `*` would mean that the read has no qualities.
            file.write(f"@{title}\n{read}\n+\n{scores if len(read) != 1 else 'F'}\n")
    for file in files:
        file.close()
sheet.close()
"##;

/// Holds SAM text against the FASTQ files that follow it, and each record against its mate's.
const CHECK: &str = r#"
import collections, re, sys
other = lambda bases: bases[::-1].translate(str.maketrans("ACGTRYKMBVDH", "TGCAYRMKVBHD"))
expected, primaries = {}, {}
for number, path in enumerate(sys.argv[2:]):
    lines = open(path).read().split("\n")
    for title, bases, qualities in zip(lines[::4], lines[1::4], lines[3::4]):
        expected[title[1:], number] = bases or "*", qualities or "*"

class Record:
    def __init__(self, line):
        self.name, flag, self.contig, start, self.quality, self.cigar, *self.rest = line[:-1].split("\t")
        self.flag, self.start = int(flag), int(start)
        self.number = self.flag >> 7 & 1
        self.tags = {tag[:2]: tag[5:] for tag in self.rest[5:]}
        self.end = self.start + sum(map(int, re.findall(r"(\d+)[MD]", self.cigar)))
        clip = lambda pattern: sum(map(int, re.findall(pattern, self.cigar)))
        origin = self.end + clip(r"(\d+)S$") if self.flag & 16 else self.start - clip(r"^(\d+)S")
        self.origin = self.contig, origin, self.flag & 16

records = [Record(line) for line in open(sys.argv[1])]
for it in records:
    bases, qualities = it.rest[3:5]
    found = (other(bases), qualities[::-1]) if it.flag & 16 else (bases, qualities)
    assert found == expected[it.name, it.number], vars(it)
    assert it.flag & 2048 or primaries.setdefault((it.name, it.number), it) is it
assert len(primaries) == len(expected)
assert all(any(it.flag & flag for it in records) for flag in (4, 1024, 2048))

junctions = collections.defaultdict(set)
for it in (it for it in records if it.flag & 2048):
    primary = primaries[it.name, it.number]
    assert it.flag & 1024 == primary.flag & 1024, vars(it)
    junctions[it.name].add((primary.origin, it.origin))

molecules = collections.defaultdict(list)
for it in (it for it in records if it.flag & 1):
    mate = primaries[it.name, 1 - it.number]
    are_mapped, length = not it.flag & 12, 0
    if are_mapped and it.contig == mate.contig:
        length = max(it.end, mate.end) - min(it.start, mate.start)
        length *= 1 if (it.start, it.number) < (mate.start, mate.number) else -1
    contig = "=" if it.contig == mate.contig != "*" else mate.contig
    assert it.rest[:3] == [contig, str(mate.start), str(length)], vars(it)
    assert it.flag & 40 == (mate.flag & 20) << 1, vars(it)
    tags = (None, None) if mate.flag & 4 else (mate.cigar, mate.quality)
    assert (it.tags.get("MC"), it.tags.get("MQ")) == tags, vars(it)
    assert it.flag & 1024 == mate.flag & 1024, vars(it)
    if are_mapped and it.number == 0 and not it.flag & 2048:
        molecules[frozenset([it.origin, mate.origin])].append(it)

# Among pairs with the same ends, one is flagged just if another that is not has all its junctions.
for pairs in molecules.values():
    kept = [it for it in pairs if not it.flag & 1024]
    for it in pairs:
        is_copy = any(junctions[it.name] <= junctions[best.name] for best in kept if best is not it)
        assert is_copy == bool(it.flag & 1024), vars(it)
"#;

const RUN: &str = r#"
python3 make.py && logstep index ref.fa
call() { logstep call --reference ref.fa --samples sheet.csv --cram --task-size 1MiB --output "$@"; }
for version in 3.0 3.1; do
    call $version --cram-version $version --serial
    for cram in $version/samples/*.cram; do
        test $(od -An -j4 -N2 -tu1 $cram | xargs | tr ' ' .) = $version
        samtools view --reference ref.fa --input-fmt-option decode_md=0 -o $cram.sam $cram
        samtools index -o index $cram
        cmp <(zcat index | sed 's/^-1\t0\t0/-1\t0\t1/') <(zcat $cram.crai)
    done
done
for sample in binned forty any deep lone; do
    cmp 3.[01]/samples/$sample.cram.sam
    python3 check.py 3.0/samples/$sample.cram.sam ${sample}_?.fq
done
test $(stat -c %s 3.1/samples/binned.cram) -lt $(stat -c %s 3.0/samples/binned.cram)

# samtools alone takes an unknown base for a mismatch even where the reference has one.
edits() { samtools view -e 'seq !~ "N"' "$@" | grep -o 'NM:i:[0-9]*'; }
samtools view --reference ref.fa -o forty.bam 3.0/samples/forty.cram
cmp <(edits forty.bam) <(samtools calmd -Q forty.bam ref.fa | edits)
grep -qP '\tNM:i:[3-9]\d\d' 3.0/samples/lone.cram.sam

LOGSTEP_SIMD=portable call portable --nodes 2 --threads 3
diff -r -x '*.sam' 3.0/samples portable/samples
# A file of the other version is never taken for this one.
LOGSTEP_SIMD=avx2 call avx2 --cram-version 3.1 --reuse 3.0 --nodes 1 --threads 4
diff -r -x '*.sam' 3.1/samples avx2/samples
call avx2 --nodes 1 --threads 4 2>error && exit 1
grep -e --cram-version error
call avx2 --nodes 1 --threads 4 --overwrite
diff -r -x '*.sam' 3.0/samples avx2/samples
"#;

#[test]
fn any_read_comes_back_from_either_version_and_the_bytes_are_the_same_on_any_processor() {
    let job = Job::new();
    job.write("make.py", MAKE);
    job.write("check.py", CHECK);
    bash(&job, RUN);
}

/// Trimmers leave such reads.
#[test]
fn a_container_whose_reads_have_no_bases_can_be_read() {
    let script = r#"
logstep simulate --output . --patients 1 --genome-size 20k --depth 1
logstep index ref.fa
printf '@r%s\n\n+\n\n' 1 2 3 >empty.fq
printf '%s\n' patient,sample,fastq_1,fastq_2 p,s,empty.fq, >sheet.csv
for version in 3.0 3.1; do
    logstep call --reference ref.fa --samples sheet.csv --cram --cram-version $version --serial --output $version
    test "$(samtools view --reference ref.fa $version/samples/s.cram | cut -f 1 | xargs)" = 'r1 r2 r3'
done
"#;
    bash(&Job::new(), script);
}
