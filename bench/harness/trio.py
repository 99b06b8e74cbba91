"""Real NovaSeq reads of a child and both parents, whole and in random parts.

The parts of a sample share no pair, so each is a shallower run of the same person. The reference's one
contig gets the name that the other sets have.
"""

import gzip
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from . import genomics, score, tools
from .human import CONTIG

FOLDER = "novaseq_trio"
CHILD, *PARENTS = PEOPLE = "HG002", "HG003", "HG004"
# By the child's depth without duplicates, the parts that give it.
PARTS = {7: 8, 13: 4, 25: 2, 45: 1}
# SRA Lite gives every base this quality.
FLAT = "?"

Pair = tuple[list[str], list[str]]


def child(folder: Path, data: Path, rng: random.Random, parts: int, is_flat: bool) -> None:
    """Each part of the child's reads, to be called apart and scored against the truth."""
    for number, pairs in enumerate(_deal(data, CHILD, parts, rng)):
        campaign = folder / f"part{number}"
        _campaign(campaign, data, {"S": pairs}, is_flat)


def halves(folder: Path, data: Path, rng: random.Random) -> None:
    """Two halves of each person, to be called apart and compared."""
    for person in PEOPLE:
        for number, pairs in enumerate(_deal(data, person, 2, rng)):
            _campaign(folder / person / f"half{number}", data, {"S": pairs})


def family(folder: Path, data: Path, rng: random.Random, parts: int) -> None:
    """Each part of all three people's reads, to be called together."""
    dealt = [_deal(data, person, parts, rng) for person in PEOPLE]
    for number, pairs in enumerate(zip(*dealt, strict=True)):
        _campaign(folder / f"part{number}", data, dict(zip(PEOPLE, pairs, strict=True)))


SCORED = {
    f"{name}{depth}": partial(child, parts=parts, is_flat=name == "flat")
    for name in ("novaseq", "flat")
    for depth, parts in PARTS.items()
}
FAMILIES = {f"trio{depth}": partial(family, parts=parts) for depth, parts in PARTS.items()}
SETS: dict[str, Callable[..., None]] = {**SCORED, "halves": halves, **FAMILIES}


def make(name: str, folder: Path, data: Path, seed: int) -> None:
    """Writes the reads, the reference and the sheets of the set `name`."""
    # The flat sets have the same reads as the others.
    SETS[name](folder, data / FOLDER, random.Random(f"{seed} {name.replace('flat', 'novaseq')}"))


def disagreements(bases: str, halves: list[list[score.Record]]) -> list[score.Verdict]:
    """The alleles of which two call sets have different numbers, also outside the truth's regions."""
    first, second = (score.alleles_of(bases, calls) for calls in halves)
    verdicts = score.compare(bases, first, second, [(0, len(bases))])
    return [it for it in verdicts if it.outcome != "TP"]


def mendelian_errors(bases: str, calls: list[list[score.Record]]) -> list[tuple[int, str]]:
    """The places and kinds of the sites at which the child's genotype cannot come from the parents'.

    `calls` are in the order of `PEOPLE`. A site at which somebody has no genotype is left out.
    """
    sites = defaultdict[tuple[int, str], list[list[object]]](lambda: [[], [], []])
    unknown = set()
    for person, records in enumerate(calls):
        for allele in score.alleles_of(bases, records):
            sites[_site(allele)][person] += [allele.key] * allele.copies
        for record in (it for it in records if not it.genotype):
            every = record._replace(genotype=tuple(range(len(record.alleles))))
            unknown |= set(map(_site, score.alleles_of(bases, [every])))
    errors = []
    for site in sorted(sites.keys() - unknown):
        own, *parents = ([*alleles, None, None][:2] for alleles in sites[site])
        if not any(set(own) == set(given) for given in itertools.product(*parents)):
            errors.append(site)
    return errors


def _site(allele: score.Allele) -> tuple[int, str]:
    return allele.key[0], score.kind(allele)


def _deal(data: Path, person: str, parts: int, rng: random.Random) -> list[list[Pair]]:
    mates = []
    for mate in "R1", "R2":
        with gzip.open(data / f"{person}_{mate}.fq.gz", "rt") as file:
            lines = file.readlines()
        mates.append([lines[first : first + 4] for first in range(0, len(lines), 4)])
    pairs = list(zip(mates[0], mates[1], strict=True))
    rng.shuffle(pairs)
    return [pairs[part::parts] for part in range(parts)]


def _campaign(
    folder: Path, data: Path, samples: dict[str, list[Pair]], is_flat: bool = False
) -> None:
    """Each sample's folder gets the child's truth, which tells the rivals where to call."""
    for sample, pairs in samples.items():
        own = tools.fresh(folder / sample)
        for mate, name in enumerate(["R1.fq.gz", "R2.fq.gz"]):
            _write_reads(own / name, (pair[mate] for pair in pairs), is_flat)
        for name in "truth.vcf.gz", "confident.bed":
            _rename_contig(data / name, own / name)
    _rename_contig(data / "ref.fa.gz", folder / "ref.fa")
    tools.run("samtools", "faidx", folder / "ref.fa")
    rows = {sample: f"{sample}/R1.fq.gz,{sample}/R2.fq.gz" for sample in samples}
    genomics.write_sheet(folder / "samples.csv", rows)


def _write_reads(path: Path, reads: Iterable[list[str]], is_flat: bool) -> None:
    with gzip.open(path, "wt", compresslevel=1) as file:
        for name, bases, plus, qualities in reads:
            scores = FLAT * (len(bases) - 1) + "\n" if is_flat else qualities
            file.write(name + bases + plus + scores)


def _rename_contig(source: Path, copy: Path) -> None:
    with score.text(source) as file:
        text = file.read().replace("chr21", CONTIG).encode()
    copy.write_bytes(gzip.compress(text) if copy.suffix == ".gz" else text)
