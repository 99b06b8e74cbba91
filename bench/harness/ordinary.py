"""Ordinary people with planted variants, and their reads. Nobody has a microbe, a spliced copy of a
gene or a paralogue that the reference lacks, so no filter has anything to remove.

Each of the `SHAPES` makes a `Study` of about a given size. Its genome is random, with a SNP at one
base in 500, which each chromosome has with a chance of 0.4.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

Array: TypeAlias = Any
Rng: TypeAlias = np.random.Generator
Span = tuple[int, int]

BASES = np.frombuffer(b"ACGT", np.uint8)
COMPLEMENT = np.frombuffer(bytes.maketrans(b"ACGT", b"TGCA"), np.uint8)
TRANSITION = np.frombuffer(bytes.maketrans(b"ACGT", b"GTAC"), np.uint8)
ERROR_RATE = 0.002
# The caller weighs a genome in regions of this size. With chr1 to chr22 before X, GRCh38's PAR1
# ends so far into one.
REGION, END_OF_PAR = 65_536, 31_705
# A deletion of up to so many bases should get a record of its own.
LONGEST_CALLED = 100


def dna(rng: Rng, length: int) -> Array:
    return BASES[rng.integers(0, 4, length)]


def between(rng: Rng, least: int, most: int) -> int:
    """Each doubling of the length is as likely."""
    return int(least * (most / least) ** rng.random())


@dataclass
class Edit:
    """A structural variant. The positions from `start` to `end` give way to new bases, or to a
    copy of another span."""

    start: int
    end: int
    new: int = 0
    copied: Span = (0, 0)


@dataclass
class Chromosome:
    contig: str
    bases: Array
    # Each base's position in the contig. A new base has that of the place where it was put in.
    origins: Array
    is_new: Array
    edits: list[Edit]


@dataclass
class Person:
    sex: str
    chromosomes: list[Chromosome]
    # By pair, mate and cycle.
    reads: Array


@dataclass
class Study:
    rng: Rng
    contigs: dict[str, Array] = field(default_factory=dict)
    sites: dict[str, Array] = field(default_factory=dict)
    people: dict[str, Person] = field(default_factory=dict)
    # Each with the text of the file that follows it, if any.
    options: dict[str, str] = field(default_factory=dict)

    def add_contig(self, name: str, length: int) -> Array:
        self.contigs[name] = dna(self.rng, length)
        starts = np.arange(1000, length - 1500, 500)
        self.sites[name] = starts + self.rng.integers(0, 480, len(starts))
        return self.contigs[name]

    def chromosome(self, contig: str, edits: list[Edit] | None = None) -> Chromosome:
        own, sites = self.contigs[contig].copy(), self.sites[contig]
        sites = sites[self.rng.random(len(sites)) < 0.4]
        own[sites] = TRANSITION[own[sites]]
        parts, done = [], 0
        for edit in edits or []:
            parts += [np.arange(done, edit.start), np.full(edit.new, -edit.start)]
            parts += [np.arange(*edit.copied)]
            done = edit.end
        signed = np.concatenate([*parts, np.arange(done, len(own))])
        bases = np.where(signed < 0, dna(self.rng, len(signed)), own[abs(signed)])
        return Chromosome(contig, bases, abs(signed), signed < 0, edits or [])

    def pair(self, contig: str, edits: list[Edit] | None = None) -> list[Chromosome]:
        return [self.chromosome(contig), self.chromosome(contig, edits)]

    def add(self, chromosomes: list[Chromosome], library: "Library", sex: str = "NA") -> Person:
        reads = np.concatenate([library(self.rng, it) for it in chromosomes])
        person = self.people[f"P{len(self.people)}"] = Person(sex, chromosomes, reads)
        return person

    def truth(self, person: Person) -> Iterator[tuple[str, int, str, str, str]]:
        """The contig, POS, REF, ALT and zygosity of each SNP and short deletion that one has."""
        for contig, sites in self.sites.items():
            reference = self.contigs[contig]
            own = [it for it in person.chromosomes if it.contig == contig]
            copies, changed = np.zeros((2, len(reference)), int)
            for it in own:
                np.add.at(copies, it.origins[~it.is_new], 1)
                np.add.at(changed, it.origins[~it.is_new & (it.bases != reference[it.origins])], 1)
            edits = [edit for it in own for edit in it.edits]
            for edit in edits:
                # Within a deletion that has a record, a SNP is rightly 0/1, and without one 1/1.
                if edit.end - edit.start < 400:
                    changed[edit.start : edit.end] = 0
            for at in sites[changed[sites] > 0]:
                zygosity = "hom" if changed[at] == copies[at] else "het"
                yield contig, at + 1, chr(reference[at]), chr(TRANSITION[reference[at]]), zygosity
            for edit in edits:
                start, end = edit.start, edit.end
                if 0 < end - start <= LONGEST_CALLED and not edit.new:
                    while reference[start - 1] == reference[end - 1]:
                        start, end = start - 1, end - 1
                    bases = reference[start - 1 : end].tobytes().decode()
                    yield contig, start, bases, bases[0], "het"

    def write(self, folder: Path) -> None:
        """Writes the reference, the reads, the sheet, the options and the truth."""
        contigs = (b">%s\n%s\n" % (it.encode(), own.tobytes()) for it, own in self.contigs.items())
        (folder / "ref.fa").write_bytes(b"".join(contigs))
        sheet, truth = "patient,sex,sample,lane,fastq_1,fastq_2\n", []
        for name, person in self.people.items():
            write_reads(self.rng, person.reads, folder, name)
            sheet += f"{name},{person.sex},{name},1,{name}_1.fq,{name}_2.fq\n"
            truth += ["\t".join(map(str, (name, *it))) + "\n" for it in self.truth(person)]
        (folder / "samples.csv").write_text(sheet)
        words = []
        for option, text in self.options.items():
            words += [option, f"{option[2:]}.bed"] if text else [option]
            if text:
                (folder / words[-1]).write_text(text)
        (folder / "options.txt").write_text(" ".join(words))
        (folder / "truth.tsv").write_text("".join(truth))


def write_reads(rng: Rng, reads: Array, folder: Path, name: str) -> None:
    """Most misread bases are marked as poor, and so are a few others."""
    reads = reads[rng.permutation(len(reads))]
    for mate in 0, 1:
        bases = reads[:, mate]
        wrong, luck = rng.random((2, *bases.shape), np.float32)
        wrong = wrong < ERROR_RATE
        bases[wrong] = BASES[
            (BASES.searchsorted(bases[wrong]) + rng.integers(1, 4, wrong.sum())) % 4
        ]
        qualities = np.where(wrong & (luck < 0.85) | (luck < 0.02), *np.frombuffer(b",F", np.uint8))
        with open(folder / f"{name}_{mate + 1}.fq", "wb") as file:
            for number, (own, marks) in enumerate(zip(bases, qualities, strict=True)):
                head = f"@{name}.{number}\n".encode()
                file.write(b"%s%s\n+\n%s\n" % (head, own.tobytes(), marks.tobytes()))


Library = Callable[[Rng, Chromosome], Array]


def pairs(rng: Rng, bases: Array, starts: Array, sizes: Array, cycles: int) -> Array:
    windows = np.lib.stride_tricks.sliding_window_view(bases, cycles)
    reads = np.stack([windows[starts], COMPLEMENT[windows[starts + sizes - cycles, ::-1]]], 1)
    is_turned = rng.random(len(reads)) < 0.5
    reads[is_turned] = reads[is_turned, ::-1]
    return reads


def shotgun(depth: float, insert: int = 400, cycles: int = 150, yields: Array = None) -> Library:
    """Two chromosomes give this `depth`, times the `yields` of each fragment's middle."""

    def library(rng: Rng, it: Chromosome) -> Array:
        weights = np.ones(len(it.bases)) if yields is None else yields[it.origins]
        middles = np.repeat(np.arange(len(weights)), rng.poisson(weights * depth / 4 / cycles))
        sizes = np.maximum(rng.gamma(25, insert / 25, len(middles)), cycles).astype(int)
        starts = middles - sizes // 2
        fits = (starts >= 0) & (starts + sizes <= len(it.bases))
        return pairs(rng, it.bases, starts[fits], sizes[fits], cycles)

    return library


def uneven(rng: Rng, length: int) -> Array:
    """Stretches of 1 to 8 kb, each with its own yield. One in twenty is half as deep again."""
    lengths = [between(rng, 1000, 8000) for _ in range(length // 1000)]
    levels = rng.lognormal(0, 0.12, len(lengths)) * (1 + (rng.random(len(lengths)) < 0.05) / 2)
    return np.repeat(levels, lengths)[:length]


def plain(study: Study, size: int, depth: int = 30, insert: int = 400) -> None:
    study.add_contig("chr1", size * 30 // max(depth, 30))
    study.add(study.pair("chr1"), shotgun(depth, insert, 100 if insert < 200 else 150))


def large_deletions(study: Study, size: int) -> None:
    edits, at = [], 20_000
    while (end := at + between(study.rng, 30_000, 150_000)) < size - 20_000:
        edits.append(Edit(at, end))
        at = end + between(study.rng, 15_000, 80_000)
    study.add_contig("chr1", size)
    study.add(study.pair("chr1", edits), shotgun(30))


def duplications(study: Study, size: int) -> None:
    """Every other one is tandem. The rest are put in further on."""
    edits: list[Edit] = []
    at = 20_000
    while (end := at + between(study.rng, 2000, size // 8)) < size - 40_000:
        place = end + len(edits) % 2 * between(study.rng, 3000, 30_000)
        edits.append(Edit(place, place, copied=(at, end)))
        at = place + 3 * (end - at) + 10_000
    study.add_contig("chr1", size)
    study.add(study.pair("chr1", edits), shotgun(30))


def neighbouring_edits(rng: Rng, size: int) -> list[list[Edit]]:
    """Pairs of deletions, insertions or replaced blocks, 200 to 3,000 bases apart."""
    loci = []
    for at in range(5000, size - 20_000, 20_000):
        edits = []
        for kind in rng.choice(["deletion", "deletion", "deletion", "insertion", "block"], 2):
            removed = 0 if kind == "insertion" else between(rng, 40, 4000)
            new = 0 if kind == "deletion" else between(rng, 300, 3000)
            edits.append(Edit(at, at + removed, new))
            at += removed + between(rng, 200, 3000)
        loci.append(edits)
    return loci


def neighbours(study: Study, size: int, depth: int = 30, people: int = 1) -> None:
    """In a library of uneven depth, which a cohort shares. Each person has most of the pairs."""
    size = size // min(people, 3)
    study.add_contig("chr1", size)
    loci, yields = neighbouring_edits(study.rng, size), uneven(study.rng, size)
    middles = [(first.end + second.start) // 2 for first, second in loci]
    ends = [at for locus in loci for it in locus for at in (it.start, it.end)]
    sites = np.union1d(study.sites["chr1"], np.add.outer(middles, [-40, 40]))
    study.sites["chr1"] = sites[abs(sites[:, None] - ends).min(1) > 30]
    for _ in range(people):
        edits = [it for locus in loci if people == 1 or study.rng.random() < 0.6 for it in locus]
        study.add(study.pair("chr1", edits), shotgun(depth, yields=yields))


def replaced_blocks(study: Study, size: int) -> None:
    """Pairs of deletions of 1 to 3 kb, under a kilobase apart, with new bases in their places."""
    rng, edits, sites = study.rng, [], []
    for at in range(5000, size - 15_000, 15_000):
        start = at + between(rng, 1000, 3000)
        end = start + int(rng.integers(100, 900))
        sites += [start + (end - start) // 3, end - (end - start) // 3]
        for first, last in (at, start), (end, end + between(rng, 1000, 3000)):
            edits.append(Edit(first, last, between(rng, 1, 3000)))
    study.add_contig("chr1", size)
    study.sites["chr1"] = np.array(sites)
    study.add(study.pair("chr1", edits), shotgun(30, yields=uneven(rng, size)))


def intron_ends(study: Study, size: int) -> None:
    """A deletion from GT to AG in each region of an uneven library. One true deletion in seventy
    has such ends, so this has those of a whole genome for each megabase or two."""
    reference, edits = study.add_contig("chr1", size), []
    for region in range(0, size - REGION, REGION):
        start = region + int(study.rng.integers(1000, REGION - 6000))
        edits.append(Edit(start, end := start + between(study.rng, 40, 5000)))
        reference[[start, start + 1, end - 2, end - 1]] = list(b"GTAG")
    study.add(study.pair("chr1", edits), shotgun(30, yields=uneven(study.rng, size)))


def trisomy(study: Study, size: int) -> None:
    """A child with three copies of chr21, and its parents."""
    study.add_contig("chr1", size // 2)
    study.add_contig("chr21", size // 6)
    mother, father = ([*study.pair("chr1"), *study.pair("chr21")] for _ in range(2))
    for chromosomes in mother, father, [mother[0], father[0], *mother[2:], father[2]]:
        study.add(chromosomes, shotgun(30))


def sex_chromosomes(study: Study, size: int, has_y: bool = True) -> None:
    """Men, or women with one X. The autosome ends within a region too."""
    autosome = REGION + 22_000
    par = 2 * REGION + END_OF_PAR - autosome
    study.add_contig("chr1", autosome)
    study.add_contig("chrX", par + 70_000)
    study.add_contig("chrY", 20_000)
    study.options["--par"] = f"chrX\t0\t{par}\n"
    for _ in range(max(size // 200_000, 2)):
        y = [study.chromosome("chrX", [Edit(par, par + 70_000)]), study.chromosome("chrY")]
        own = [*study.pair("chr1"), study.chromosome("chrX"), *y * has_y]
        study.add(own, shotgun(30), "XY" if has_y else "XX")


def exome(study: Study, size: int, flaw: str) -> None:
    """At 100x. A tenth of the fragments are chimeras, or have a second read of G alone."""
    rng, size = study.rng, 2 * size
    study.add_contig("chr1", size)
    other = study.add_contig("chr2", size // 3)
    exons, edits, at, yields = [], [], 5000, np.full(size, 0.004)
    while at < size - 15_000:
        end = at + int(np.clip(rng.lognormal(4.9, 0.7), 40, 3000))
        exons.append((at, end))
        near = np.arange(at - 400, end + 400)
        distances = np.maximum(np.maximum(at - near, near - end), 0)
        yields[near] += rng.lognormal(0, 0.45) * np.exp(-((distances / 70) ** 2) / 2)
        if end - at > 400:
            edits += [Edit(it, it + between(rng, 40, 70)) for it in (at + 30, at + 330)]
        at = end + int(np.clip(rng.lognormal(7.2, 1.1), 90, 8000))
    middles = [min((start + end) // 2, start + 200) for start, end in exons]
    study.sites = {"chr1": np.array(middles)}
    study.options["--targets"] = "".join(f"chr1\t{start}\t{end}\n" for start, end in exons)
    reads = study.add(study.pair("chr1", edits), shotgun(100, 260, 100, yields)).reads
    for pair in np.flatnonzero(rng.random(len(reads)) < 0.1):
        junction, start = rng.integers(20, 280), rng.integers(len(other) - 300)
        if flaw == "dark":
            reads[pair, 1] = ord("G")
        else:
            reads[pair, 0, junction:] = other[start : start + 100][junction:]
            far_end = COMPLEMENT[other[start + 200 : start + 300]][::-1]
            reads[pair, 1, : 300 - junction] = far_end[: 300 - junction]


def amplicons(study: Study, size: int) -> None:
    """Rows of six that overlap, each at its own depth near 300x. In half of the rows two of them
    have a deletion. Two more have a SNP that gives the base of a run nearby."""
    rng, size = study.rng, size // 2
    reference = study.add_contig("chr1", size)
    tiles, edits, sites = [], [], []
    for at in range(3000, size - 5000, 5000):
        has_deletions = rng.random() < 0.5
        for number in range(6):
            end = at + int(rng.integers(240, 280))
            tiles.append((at, end, 150 * rng.lognormal(0, 0.7)))
            sites.append(at + int(rng.integers(25, 55)))
            if number in (2, 3) and has_deletions:
                edits.append(Edit(at + 90, at + 90 + between(rng, 40, 70)))
            if number in (1, 5):
                reference[sites[-1] + 6 :][: rng.integers(8, 13)] = TRANSITION[reference[sites[-1]]]
            at = end - int(rng.integers(40, 60))
    study.sites["chr1"] = np.array(sites)
    study.options["--keep-duplicates"] = ""

    def library(rng: Rng, it: Chromosome) -> Array:
        starts, ends = it.origins.searchsorted(np.array(tiles).T[:2])
        counts = rng.poisson([count for *_, count in tiles])
        return pairs(rng, it.bases, starts.repeat(counts), (ends - starts).repeat(counts), 150)

    study.add(study.pair("chr1", edits), library)


def gene_families(study: Study, size: int) -> None:
    """Rows of 16 genes of 6 kb, each 2% from their ancestor."""
    reference = study.add_contig("chr1", size // 2)
    for start in range(20_000, len(reference) - 110_000, 200_000):
        genes = np.tile(dna(study.rng, 6000), 16)
        differs = study.rng.random(len(genes)) < 0.02
        reference[start : start + len(genes)] = np.where(differs, COMPLEMENT[genes], genes)
    study.add(study.pair("chr1"), shotgun(30))


SHAPES: dict[str, Callable[[Study, int], None]] = {
    **{f"{it}x": partial(plain, depth=it) for it in (5, 15, 300)},
    **{f"inserts-{it}": partial(plain, insert=it) for it in (150, 850, 1200)},
    "large-deletions": large_deletions,
    "duplications": duplications,
    "neighbours": neighbours,
    "neighbours-15x": partial(neighbours, depth=15),
    "replaced-blocks": replaced_blocks,
    "intron-ends": intron_ends,
    "cohort": partial(neighbours, depth=20, people=8),
    "trisomy": trisomy,
    "men": sex_chromosomes,
    "x0": partial(sex_chromosomes, has_y=False),
    "exome-chimeras": partial(exome, flaw="chimeras"),
    "exome-dark": partial(exome, flaw="dark"),
    "amplicons": amplicons,
    "gene-families": gene_families,
}
