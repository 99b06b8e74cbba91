"""A cohort with known deletions and duplications, on real human sequence.

Each library has its own GC bias and its own slow waves of depth, and all share a local bias. One
pair in a hundred is a chimera. Inversions and mobile elements make breakpoints where no copy changes.
People differ in a SNP for each 1,300 bases, but not in a tenth of the genome. A `biased` cohort has 6x to 60x,
and further decoys: stretches in which a library has about half, or one and a half times, its usual depth.
Those biases are made up, as are the events, the SNPs and the reads.
"""

import random
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from . import human

READ, FRAGMENT, SPREAD = 150, 400, 70
ERRORS, CHIMERAS = 0.003, 0.01
# A hidden event lies between two copies of a repeat. No fragment crosses that of a long event, and no
# read crosses that of a short one, which is as long as an Alu.
REPEAT, ELEMENT = 1000, 300
LETTERS = np.frombuffer(b"ACGT", np.uint8)
COMPLEMENT = np.frombuffer(bytes.maketrans(b"ACGT", b"TGCA"), np.uint8)
SAMPLES = [f"S{number:02}" for number in range(12)]
# The least and the greatest factor by which each changes the depth of both chromosomes.
BIASES = {"DIP": (0.5, 0.65), "RISE": (1.35, 1.6)}


@dataclass
class Locus:
    contig: str
    start: int
    end: int
    # DEL or DUP, or else a decoy: INV, INS for a mobile element, or one of the BIASES.
    kind: str
    is_hidden: bool
    # Each a sample, and one of its chromosomes.
    carriers: set[tuple[str, int]]

    def copies(self, sample: str) -> int:
        change = sum(name == sample for name, _ in self.carriers)
        return ploidy(sample, self.contig) + change * {"DEL": -1, "DUP": 1}.get(self.kind, 0)


def sex(sample: str) -> str:
    return "XY" if SAMPLES.index(sample) % 2 else "XX"


def ploidy(sample: str, contig: str) -> int:
    return sex(sample).count(contig) if contig in "XY" else 2


def make(work: Path, megabases: int, spacing: int, seed: int, biased: bool) -> list[Locus]:
    """Writes ref.fa, samples.csv, and a sheet for each sample. Loci lie about `spacing` bases apart."""
    dice = random.Random(seed)
    contigs = _contigs(work, megabases * 10**6, dice)
    kinds = {"DEL": 4, "DUP": 2, "INS": 2, "INV": 1} | ({"DIP": 2, "RISE": 3} if biased else {})
    loci = [it for name in contigs for it in _plant(name, contigs[name], spacing, kinds, dice)]
    entries = (b">%s\n%s\n" % (name.encode(), bases) for name, bases in contigs.items())
    (work / "ref.fa").write_bytes(b"".join(entries))
    rows = {it: f"{it},{sex(it)},{it},1,{it}_1.fq.gz,{it}_2.fq.gz\n" for it in SAMPLES}
    for name, text in (rows | {"samples": "".join(rows.values())}).items():
        (work / f"{name}.csv").write_text("patient,sex,sample,lane,fastq_1,fastq_2\n" + text)
    return loci


def _contigs(work: Path, size: int, dice: random.Random) -> dict[str, bytearray]:
    """Another stretch of X stands in for Y."""

    def stretch(path: Path, megabases: tuple[int, int], length: int) -> bytearray:
        bases = path.read_bytes().split(b"\n", 1)[1].replace(b"\n", b"").upper()
        start = dice.randrange(megabases[0] * 10**6, megabases[1] * 10**6 - length)
        return bytearray(bases[start : start + length])

    autosome, x = human.chr20(work / "20.fa"), human.chr_x(work / "X.fa")
    return {
        "20": stretch(autosome, (0, 63), size * 8 // 10),
        "X": stretch(x, (10, 30), size * 3 // 20),
        "Y": stretch(x, (38, 48), size // 20),
    }


def _plant(
    contig: str, bases: bytearray, spacing: int, kinds: dict[str, int], dice: random.Random
) -> list[Locus]:
    """Half of the loci are one person's. Short ones are the commonest, and losses more than gains.

    A third are decoys. One event in ten overlaps another person's, which has other ends.
    """
    chromosomes = [(sample, it) for sample in SAMPLES for it in range(ploidy(sample, contig))]
    loci: list[Locus] = []
    end = 0
    while True:
        start = end + 5000 + int(dice.expovariate(1 / spacing))
        (kind,) = dice.choices(list(kinds), list(kinds.values()))
        length = 0 if kind == "INS" else int(1000 * 200 ** (dice.random() ** 2))
        end = start + length
        if end + 2 * length + 5000 > len(bases):
            return loci
        if b"N" in bases[start - REPEAT : end + 2 * length + REPEAT]:
            continue
        share = dice.choice([0, dice.uniform(0.05, 0.6)])
        carriers = {dice.choice(chromosomes), *(it for it in chromosomes if dice.random() < share)}
        repeat, odds = (REPEAT, 1 / 3) if length > 5000 else (ELEMENT, 1 / 5)
        is_hidden = kind in ("DEL", "DUP") and dice.random() < odds
        if is_hidden:
            bases[end : end + repeat] = bases[start : start + repeat]
        loci.append(Locus(contig, start, end, kind, is_hidden, carriers))
        others = [it for it in chromosomes if it[0] not in dict(carriers)]
        if length and others and dice.random() < 0.1:
            start, end = dice.randrange(start, end), end + int(length * dice.uniform(1, 2))
            loci.append(Locus(contig, start, end, kind, False, {dice.choice(others)}))


def sequence(work: Path, sample: str, loci: list[Locus], seed: int, biased: bool) -> list[Path]:
    """Writes a sample's two files of reads."""
    words = (work / "ref.fa").read_bytes().split()
    contigs = {
        name[1:].decode(): bases for name, bases in zip(words[::2], words[1::2], strict=True)
    }
    number = SAMPLES.index(sample)
    dice = np.random.default_rng([seed, number])
    depth = np.linspace(*((6, 60) if biased else (15, 45)), len(SAMPLES))[number]
    best_gc, width = dice.uniform(0.35, 0.5), dice.uniform(0.15, 0.35)
    paths, pairs = [work / f"{sample}_{mate}.fq.gz" for mate in (1, 2)], 0
    for contig, reference in contigs.items():
        shared = _waves(np.random.default_rng([seed, len(reference)]), len(reference), 2000, 0.05)
        bias = shared * _waves(dice, len(reference), 100_000, 0.03)
        here = [it for it in loci if it.contig == contig and sample in dict(it.carriers)]
        for it in here:
            if it.kind in BIASES:
                bias[it.start : it.end] *= dice.uniform(*BIASES[it.kind])
        varies = np.repeat(dice.random(1 + len(reference) // 50_000) > 0.1, 50_000)
        for chromosome in range(ploidy(sample, contig)):
            own = [
                it for it in here if (sample, chromosome) in it.carriers and it.kind not in BIASES
            ]
            bases, origins = _chromosome(_with_snps(reference, varies, dice), own)
            gc = np.cumsum(np.isin(bases, list(b"GC")))
            gc = (gc[FRAGMENT:] - gc[:-FRAGMENT]) / FRAGMENT
            rates = bias[origins[:-FRAGMENT]] * np.exp(-(((gc - best_gc) / width) ** 2) / 2)
            counts = dice.poisson(rates / rates.mean() * depth / 2 / (2 * READ))
            starts = dice.permutation(np.repeat(np.arange(len(rates)), counts))
            for batch in np.array_split(starts, 1 + len(starts) // 100_000):
                for path, reads in zip(paths, _mates(bases, batch, dice), strict=True):
                    with open(path, "ab") as file:
                        text = _fastq(reads, pairs)
                        subprocess.run(["bgzip", "-l", "1"], input=text, stdout=file, check=True)
                pairs += len(batch)
    return paths


def _waves(dice: Any, length: int, period: int, deviation: float) -> Any:
    knots = np.arange(0, length + period, period)
    return np.interp(np.arange(length), knots, dice.lognormal(0, deviation, len(knots)))


def _with_snps(reference: bytes, varies: Any, dice: Any) -> Any:
    bases = np.frombuffer(reference, np.uint8).copy()
    places = dice.integers(len(bases), size=len(bases) // 2600)
    places = places[varies[places]]
    bases[places] = COMPLEMENT[bases[places]]
    return bases


def _chromosome(reference: Any, loci: list[Locus]) -> tuple[Any, Any]:
    """The bases of a chromosome that has these loci, and the position of each in the reference."""
    pieces, done = [], 0
    for locus in loci:
        span = np.arange(locus.start, locus.end)
        element = np.arange(ELEMENT) + locus.start // 2
        within = {"DEL": [], "DUP": [span, span], "INV": [~span[::-1]], "INS": [element]}
        pieces += [np.arange(done, locus.start), *within[locus.kind]]
        done = locus.end
    # Those of the other strand are negative at first.
    origins = np.concatenate([*pieces, np.arange(done, len(reference))])
    inverted = np.flatnonzero(origins < 0)
    origins[inverted] = ~origins[inverted]
    bases = reference[origins]
    bases[inverted] = COMPLEMENT[bases[inverted]]
    known = bases != ord("N")
    return bases[known], origins[known]


def _mates(bases: Any, starts: Any, dice: Any) -> list[Any]:
    reads = np.lib.stride_tricks.sliding_window_view(bases, READ)
    seconds = starts + dice.normal(FRAGMENT - READ, SPREAD, len(starts)).astype(int).clip(0)
    chimeras = dice.random(len(starts)) < CHIMERAS
    seconds[chimeras] = dice.integers(len(reads), size=chimeras.sum())
    both = [reads[starts], COMPLEMENT[reads[seconds.clip(max=len(reads) - 1), ::-1]]]
    for mate in both:
        wrong = dice.integers(mate.size, size=int(mate.size * ERRORS))
        mate.flat[wrong] = dice.choice(LETTERS, len(wrong))
    swapped = dice.random((len(starts), 1)) < 0.5
    return [np.where(swapped, both[1], both[0]), np.where(swapped, both[0], both[1])]


def _fastq(reads: Any, first: int) -> bytes:
    digits = 9
    record = b"@" + b"0" * digits + b"\n" + b"N" * READ + b"\n+\n" + b"F" * READ + b"\n"
    text = np.tile(np.frombuffer(record, np.uint8), (len(reads), 1))
    numbers = np.arange(first, first + len(reads))[:, None]
    text[:, 1 : 1 + digits] = ord("0") + numbers // 10 ** np.arange(digits)[::-1] % 10
    text[:, digits + 2 : digits + 2 + READ] = reads
    return bytes(text.tobytes())
