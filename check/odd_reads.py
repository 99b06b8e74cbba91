#!/usr/bin/env python3
"""Gives `logstep call --cram` odd but valid reads in odd but valid files, and then damages those.

Each seed must give the plain files' serial output on any cluster and instruction set, samtools must
read every read back, also after a second run from that CRAM or a BAM, bcftools must read every
record, and a damaged gzip file must be refused. A seed that fails keeps its folder.
"""

from __future__ import annotations

import argparse
import gzip
import os
import random
import shutil
import struct
import subprocess
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator, NamedTuple

import odd_deflate
from project import digests

COMPLEMENT = bytes.maketrans(b"ACGTRYKMBVDH", b"TGCAYRMKVBHD")
NAME_LETTERS = bytes(set(range(33, 127)) - set(b"@/"))
PAIRED, UNMAPPED, MATE_UNMAPPED, REVERSE, MATE_REVERSE = 0x1, 0x4, 0x8, 0x10, 0x20
SECOND, DUPLICATE, SUPPLEMENTARY = 0x80, 0x400, 0x800


class Read(NamedTuple):
    name: bytes
    is_second: bool
    bases: bytes
    qualities: bytes


def reverse(bases: bytes) -> bytes:
    return bases.translate(COMPLEMENT)[::-1]


def letters(rng: random.Random, alphabet: bytes, count: int) -> bytes:
    return bytes(rng.choices(alphabet, k=count))


def make_genome(rng: random.Random) -> dict[str, bytes]:
    """It has repeats, gaps, ambiguous bases, a circle, and contigs shorter than a read."""
    repeat = letters(rng, b"ACGT", 400)

    def contig(pieces: int) -> bytes:
        oddities = [repeat, reverse(repeat), b"N" * 70, b"N", b"R", b"CA" * 40, b"T" * 30]
        return b"".join(letters(rng, b"ACGT", 2000) + rng.choice(oddities) for _ in range(pieces))

    scraps = {f"scrap{n}": letters(rng, b"ACGT", rng.choice([40, 200, 900])) for n in range(9)}
    return {"chr1": contig(rng.choice([3, 70])), **scraps, "chrX": contig(4), "chrM": contig(1)}


def make_fragment(rng: random.Random, contigs: list[bytes], length: int) -> bytes:
    contig = rng.choice(contigs[:1] * 20 + contigs)
    start = rng.choice([0, 1000, len(contig) - length, *[rng.randrange(len(contig))] * 30])
    bases = contig[max(0, start) :][:length]
    at, size = rng.randint(0, len(bases)), rng.choice([1, 2, 9, 40])
    if rng.random() < 0.2:
        tails = [bases[at + size :], letters(rng, b"ACGT", size) + bases[at:], b"G" * length]
        tails += [letters(rng, b"ACGT", length), *[make_fragment(rng, contigs, length)] * 2]
        bases = bases[:at] + rng.choice(tails)
    return rng.choice([bases, reverse(bases)])


def make_name(rng: random.Random, style: int, number: int) -> bytes:
    numbers = [0, 7, 255, 256, 65536, 2**31, 2**32 - 1, 2**32, 10**19, rng.randrange(30000)]
    fields = [b"%0*d" % (rng.choice([1, 1, 3, 12]), rng.choice(numbers)) for _ in range(4)]
    return [
        b"A00123:45:HXXXXDSXY:2:%d:%d:%d" % (1101 + number // 500, rng.randrange(32000), number),
        b"SRR062634.%d" % number,
        b"%d" % number,
        b"V300L1C001R%09d" % number,
        b":".join([b"%d" % number, *fields[: rng.randint(0, 4)]]),
        b"%dx" % number + letters(rng, NAME_LETTERS, rng.choice([0, 9, 240])),
        (b"%d" % number + b":1" * 130)[: rng.choice([60, 253, 254])],
    ][style]


def make_lane(rng: random.Random, contigs: list[bytes], first: int) -> list[list[Read]]:
    lengths = rng.choice(
        [[150], [151], [100], [250, 256, 257, 301], [*range(1, 160)], [150] * 50 + [0, 1, 3000]]
    )
    scores = rng.choice([b"F", b"FFFF:,#", b"F#", b"FA<7-#J", b"5?DFI", bytes(range(33, 127))])
    errors = rng.choice([b"ACGT", b"ACGTN", b"ACGTNRYKMSWBDHV"])
    styles, error_counts = rng.sample(range(7), rng.choice([1, 1, 7])), [0, 0, 0, 1, 1, 2, 5, 30]
    files: list[list[Read]] = [[] for _ in range(rng.choice([1, 2, 2, 2]))]
    for number in range(first, first + rng.choice([0, 1, 257, 2000, 2000, 7000])):
        name = make_name(rng, rng.choice(styles), number)
        sizes = rng.choices(lengths, k=2)
        fragment = make_fragment(rng, contigs, max(1, max(sizes) + rng.randint(-4, 30) * 10))
        for mate, file in enumerate(files):
            bases = bytearray((reverse(fragment) if mate else fragment)[: sizes[mate]])
            for _ in range(rng.choice(error_counts) if bases else 0):
                bases[rng.randrange(len(bases))] = rng.choice(errors)
            # The first score shows that they are Phred+33, and no placeholders.
            qualities = (scores[:1].replace(b"!", b"5") + letters(rng, scores, len(bases)))[:-1]
            file.append(Read(name, bool(mate), bytes(bases), qualities))
    return files


def fastq(reads: list[Read], is_odd: bool, rng: random.Random) -> bytes:
    """`rng` must start alike for both files of a lane."""
    marks, comments, repeats, lowers, has_returns, ends_early = (
        is_odd and rng.random() < 0.3 for _ in range(6)
    )
    comment, lines = rng.choice([b" 1:N:0:ACGT+TTGA", b"\tBC:Z:@+", b" " + b"x" * 300]), []
    for read in reads:
        title = read.name + b"/%d" % (1 + read.is_second) * marks + comment * comments
        bases = read.bases[:70] + read.bases[70:].lower() if lowers else read.bases
        lines += [b"@" + title, bases, b"+" + title * repeats, read.qualities]
    if not (ends_early and lines and lines[-1]):
        lines.append(b"")
    return (b"\r\n" if has_returns else b"\n").join(lines)


def pieces(rng: random.Random, text: bytes, most: int) -> Iterator[bytes]:
    start = 0
    while start <= len(text):
        size = rng.choice([0, 1, most, most, rng.randint(1, most)])
        yield text[start : start + size]
        start += size


def gzip_member(rng: random.Random, text: bytes, is_bgzf: bool) -> bytes:
    strategy = rng.choice(
        [0] * 6 + [zlib.Z_FILTERED, zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE, zlib.Z_FIXED]
    )
    level, window = rng.choice([0, 1, 1, 1, 2, 4, 6]), rng.choice([-9, -15, -15])
    coder = zlib.compressobj(level, zlib.DEFLATED, window, rng.choice([1, 8, 9]), strategy)
    flushes = [zlib.Z_NO_FLUSH, zlib.Z_SYNC_FLUSH, zlib.Z_FULL_FLUSH, zlib.Z_PARTIAL_FLUSH]
    parts = pieces(rng, text, rng.choice([700, 100_000, 10**9]))
    body = b"".join(coder.compress(part) + coder.flush(rng.choice(flushes)) for part in parts)
    body += coder.flush()
    # A generator of its own leaves the rest of the seed as it was.
    own_rng = random.Random(zlib.crc32(body))
    if not is_bgzf and len(text) < 10**6 and own_rng.random() < 0.3:
        body = odd_deflate.deflate(own_rng, text)
        assert zlib.decompress(body, -15) == text
    body += struct.pack("<II", zlib.crc32(text), len(text))
    if is_bgzf:
        return (
            b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\6\0BC\2\0" + struct.pack("<H", len(body) + 17) + body
        )
    if rng.random() < 0.5:
        return b"\x1f\x8b\x08\0\0\0\0\0\0\xff" + body
    header = b"\x1f\x8b\x08\x1f\0\0\0\0\0\3\7\0XY\3\0\x1f\x8b\x08name\0comment\0"
    return header + struct.pack("<H", zlib.crc32(header) & 0xFFFF) + body


def compress(rng: random.Random, text: bytes, has_mates: bool) -> bytes:
    is_bgzf = rng.random() < 0.25
    most = 50_000 if is_bgzf else rng.choice([3000, 300_000, 10**9, 10**9])
    members = [gzip_member(rng, part, is_bgzf) for part in pieces(rng, text, most)]
    if is_bgzf and not has_mates:
        # Nothing else shows that such a file is whole.
        members.append(bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000"))
    return b"".join(members) + bytes(0 if is_bgzf else rng.choice([0, 0, 0, 1, 512]))


def damage(rng: random.Random, whole: bytes) -> bytes:
    """Returns a file that Python's gzip refuses too."""
    while True:
        at = rng.choice([rng.randrange(2, len(whole)), len(whole) - rng.randint(1, 12)])
        flipped = bytes([whole[at] ^ 1 << rng.randrange(8)]) + whole[at + 1 :]
        tails = [b"", flipped, flipped, whole[at + 512 :], bytes(4096) + whole[at + 4096 :]]
        spoilt = whole[:at] + rng.choice(tails)
        try:
            gzip.decompress(spoilt)
        except (OSError, EOFError, zlib.error):
            return spoilt


def faults_of_mates(one: list[bytes], other: list[bytes]) -> Iterator[str]:
    flag, mate_flag = int(one[1]), int(other[1])
    tags = {tag[:2]: tag[5:] for tag in one[11:]}
    said = [one[2] if one[6] == b"=" else one[6], one[7]]
    bits = [(MATE_UNMAPPED, UNMAPPED), (MATE_REVERSE, REVERSE), (DUPLICATE, DUPLICATE)]
    if said != other[2:4] or any(bool(flag & own) != bool(mate_flag & its) for own, its in bits):
        yield "a record is wrong about its mate's place or flags"
    if not mate_flag & UNMAPPED and [tags.get(b"MQ"), tags.get(b"MC")] != other[4:6]:
        yield "MQ or MC is not the mate's"
    if not flag & SUPPLEMENTARY and int(one[8]) != -int(other[8]):
        yield "mates disagree on TLEN"


class Case:
    def __init__(self, seed: int, program: Path, folder: Path) -> None:
        self.rng, self.program, self.folder = random.Random(seed), program, folder
        self.reads: list[Read] = []

    def run(self, *line: object, simd: str = "") -> subprocess.CompletedProcess[bytes]:
        variables = os.environ | {"REF_PATH": "/nonexistent"}
        variables |= {"LOGSTEP_SIMD": simd} if simd else {}
        words = ["timeout", "600", *map(str, line)]
        return subprocess.run(words, cwd=self.folder, env=variables, capture_output=True)

    def call(self, kind: str, output: str, *options: object, simd: str = "") -> tuple[int, str]:
        line = ["call", "--reference", "ref.fa", "--samples", f"{kind}/sheet.csv", "--cram"]
        done = self.run(self.program, *line, "--gvcf", "--output", output, *options, simd=simd)
        return done.returncode, done.stderr.decode(errors="replace")

    def write_inputs(self) -> None:
        rng, genome = self.rng, make_genome(self.rng)
        entries = (b">%s\n%s\n" % (name.encode(), bases) for name, bases in genome.items())
        (self.folder / "ref.fa").write_bytes(b"".join(entries))
        self.run(self.program, "index", "ref.fa").check_returncode()
        lanes = [make_lane(rng, [*genome.values()], n * 10**4) for n in range(rng.randint(1, 3))]
        self.reads = [read for files in lanes for file in files for read in file]
        for kind in ("plain", "odd"):
            (self.folder / kind).mkdir()
            rows = ["patient,sample,lane,fastq_1,fastq_2"]
            for number, files in enumerate(lanes):
                rows.append(f"p,s,{number},{number}_1.fq," + f"{number}_2.fq" * (len(files) - 1))
                style = rng.random()
                for mate, reads in enumerate(files, 1):
                    text = fastq(reads, kind == "odd", random.Random(style))
                    is_packed = kind == "odd" and (number == 0 or rng.random() < 0.7)
                    path = self.folder / kind / f"{number}_{mate}.fq"
                    path.write_bytes(compress(rng, text, len(files) > 1) if is_packed else text)
            (self.folder / kind / "sheet.csv").write_text("\n".join(rows))

    def faults_of_cram(self, output: str) -> Iterator[str]:
        view = ["samtools", "view", "-T", "ref.fa", f"{output}/samples/s.cram"]
        done = self.run(*view)
        if done.returncode or done.stderr:
            yield f"samtools said {done.stderr[-300:]!r}"
        records = [line.split(b"\t") for line in done.stdout.splitlines()]
        primaries, found, starts = {}, Counter[Read](), defaultdict(list)
        for fields in records:
            flag, bases = int(fields[1]), fields[9].strip(b"*")
            qualities = fields[10][: len(bases)]
            starts[fields[2]].append(int(fields[3]))
            if flag & REVERSE:
                bases, qualities = reverse(bases), qualities[::-1]
            if not flag & SUPPLEMENTARY:
                primaries[fields[0], flag & SECOND] = fields
                found[Read(fields[0], bool(flag & SECOND), bases, qualities)] += 1
        lost, made_up = Counter(self.reads) - found, found - Counter(self.reads)
        if lost or made_up:
            yield f"{len(lost)} reads lost, {sorted(lost)[:1]}; made up: {sorted(made_up)[:1]}"
            return
        for fields in records:
            if int(fields[1]) & PAIRED:
                yield from faults_of_mates(fields, primaries[fields[0], ~int(fields[1]) & SECOND])
        for contig, places in starts.items():
            if places != sorted(places):
                yield f"{contig!r} is not sorted"
            if int(self.run(*view, "-c", contig.decode()).stdout or 0) != len(places):
                yield f"the index misses reads of {contig!r}"

    def faults_of_vcfs(self, output: str) -> Iterator[str]:
        for path in sorted((self.folder / output).rglob("*.vcf.gz")):
            lines = [it for it in gzip.decompress(path.read_bytes()).splitlines() if it[:1] != b"#"]
            contigs = dict.fromkeys(line.split(b"\t")[0].decode() for line in lines)
            done = self.run("bcftools", "view", "-H", "-r", ",".join(contigs) or "chr1", path)
            if done.returncode or done.stderr or len(done.stdout.splitlines()) != len(lines):
                yield f"bcftools misses records of {path.name}: {done.stderr[-300:]!r}"

    def faults_as_input(self, cram: str, options: list[object]) -> Iterator[str]:
        """Every read must come through again, from the `cram` or from samtools' copy of it."""
        forms = ["", "bam,level=0", "bam,level=1", "bam,level=9", "cram,version=2.1", "cram,no_ref"]
        forms += ["cram,version=3.1,archive", "cram,embed_ref,seqs_per_slice=99"]
        form, folder = self.rng.choice(forms), self.folder / "aligned"
        column = form.partition(",")[0] or "cram"
        folder.mkdir()
        (folder / "sheet.csv").write_text(f"patient,sample,lane,{column}\np,s,1,s.{column}\n")
        convert = ["samtools", "view", "-T", "ref.fa", "-O", form, cram, "-o"]
        self.run(*(convert if form else ["cp", cram]), folder / f"s.{column}").check_returncode()
        status, said = self.call("aligned", "again", *options)
        faults = [f"status {status}: {said[-500:]}"] if status else self.faults_of_cram("again")
        yield from (f"from {form or 'its own CRAM'}, {fault}" for fault in faults)

    def faults(self) -> Iterator[str]:
        self.write_inputs()
        rng = self.rng
        cluster = ["--nodes", rng.randint(1, 3), "--threads", rng.randint(1, 4)]
        cluster += ["--memory", rng.choice(["32MiB", "256MiB"])]
        options = rng.choice([[], [], ["--keep-duplicates"]])
        options += ["--cram-version", rng.choice(["3.0", "3.1"])]
        # Slices lie where the files' bytes put them, so only the same files give the same output.
        slices = rng.choice([[], ["--task-size", rng.choice(["48KiB", "200KiB"])]])
        options += slices
        simd = rng.choice(["", "avx2", "portable"])
        for status, said in (
            self.call("odd" if slices else "plain", "serial", "--serial", *options),
            self.call("odd", "out", *cluster, *options, simd=simd),
        ):
            if status:
                yield f"valid reads gave status {status}: {said[-500:]}"
                return
        expected, actual = (digests(self.folder / name).items() for name in ("serial", "out"))
        if wrong := sorted({name for name, _ in expected ^ actual}):
            yield f"{wrong} differ from the serial run's, with {cluster} {options} {simd}"
        yield from self.faults_of_cram("out")
        path = rng.choice(sorted(self.folder.glob("odd/0_*")))
        path.write_bytes(damage(rng, path.read_bytes()))
        places: list[list[object]] = [cluster, ["--serial"]]
        status, said = self.call("odd", "damaged", *rng.choice(places), *options)
        if status != 1 or path.name not in said or "panicked" in said:
            yield f"a damaged {path.name} gave status {status}: {said[-500:]}"
        yield from self.faults_of_vcfs("out")
        yield from self.faults_as_input("out/samples/s.cram", [*cluster, *options])


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="the folder for the seeds' files")
    parser.add_argument("--binary", type=Path, default=Path("target/release/logstep"))
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="how many seeds to run")
    options = parser.parse_args()
    is_clean = True
    for seed in range(options.seed, options.seed + options.count):
        folder = options.work.resolve() / str(seed)
        folder.mkdir(parents=True)
        faults = sorted(set(Case(seed, options.binary.resolve(), folder).faults()))
        print(f"{'FAIL' if faults else 'ok  '} {folder}", *faults, sep="\n     ", flush=True)
        is_clean &= not faults
        if not faults:
            shutil.rmtree(folder)
    return is_clean


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
