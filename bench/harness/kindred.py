"""One contig for a very large cohort, just long and varied enough for kinship and copy numbers.

Its SNPs are ten times as dense as real ones, and its reads have no errors, so that they take little
room. Some haplotypes lack a stretch. One person in ten is the identical twin of an earlier one, since
so few SNPs cannot tell a child from the closest of 100,000 strangers.
"""

import gzip
import random
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from . import tools

NAME, BASES, SNP_EVERY = "2", 40_960, 80
READ, FRAGMENT = 150, 400
COMMON_DELETION, COMMON_SHARE, RARE_SHARE = range(4_000, 6_500), 0.1, 0.01
TWIN_EVERY = 10

_COMPLEMENTS = bytes.maketrans(b"ACGT", b"TGCA")
_TRANSITIONS = bytes.maketrans(b"ACGT", b"GTAC")


@cache
def reference(seed: int) -> bytes:
    """Its GC content is even, or so short a genome would have too few bins in each class."""
    dice = random.Random(seed)
    return b"".join(bytes(dice.sample(b"ACGT" * 16, 64)) for _ in range(BASES // 64))


@dataclass(frozen=True)
class Kindred:
    seed: int
    depth: float

    def eldest_twin(self, person: int) -> int:
        while person % TWIN_EVERY == TWIN_EVERY - 1:
            person = self._dice("twin", person).randrange(person)
        return person

    def haplotypes(self, person: int) -> tuple[int, int]:
        first = 2 * self.eldest_twin(person)
        return first, first + 1

    def deletion(self, haplotype: int) -> range:
        dice = self._dice("deletion", haplotype)
        draw, start = dice.random(), dice.randrange(10_000, BASES - 6_000)
        if draw < RARE_SHARE:
            return range(start, start + dice.randrange(2_000, 4_000))
        return COMMON_DELETION if draw < RARE_SHARE + COMMON_SHARE else range(0)

    def append_reads(self, person: int, lane: list[Path]) -> None:
        """Adds a gzip member to each file of the lane."""
        dice, step = self._dice("reads", person), round(4 * READ / self.depth)
        # If they were equal, one haplotype's reads would be duplicates of the other's.
        offsets = dice.sample(range(step), 2)
        haplotypes = map(self._sequence, self.haplotypes(person))
        fragments = sorted(
            (start, bases[start : start + FRAGMENT - start % 41])
            for bases, offset in zip(haplotypes, offsets, strict=True)
            for start in range(offset, len(bases) - FRAGMENT, step)
        )
        ends = [(it[:READ], it[-READ:].translate(_COMPLEMENTS)[::-1]) for _, it in fragments]
        record = b"@k%d\n%s\n+\n" + b"F" * READ + b"\n"
        for mate, path in enumerate(lane):
            text = b"".join(record % (number, pair[mate]) for number, pair in enumerate(ends))
            with path.open("ab") as file:
                file.write(gzip.compress(text, compresslevel=4))

    def score(self, output: Path, people: dict[str, int]) -> dict[str, int]:
        """Holds the `output` of these people, by their names, against the truth."""
        rows = map(str.split, (output / "kinship.tsv").read_text().splitlines()[1:])
        listed = {tuple(sorted((people[row[0]], people[row[1]]))) for row in rows}
        present = set(people.values())
        pairs = ((self.eldest_twin(person), person) for person in present)
        twins = {
            (elder, younger) for elder, younger in pairs if elder in present and elder < younger
        }
        strangers = [(a, b) for a, b in listed if self.eldest_twin(a) != self.eldest_twin(b)]

        tools.need_packages("bcftools")
        query = ["bcftools", "query", "-i", 'GT="alt"', "-f", r"[%SAMPLE\n]", "-t", NAME]
        called = {people[name] for name in tools.run(*query, output / "cnv.vcf.gz").split()}
        carriers = {it for it in present if any(map(self.deletion, self.haplotypes(it)))}
        return {
            "twins": len(twins),
            "missed_twins": len(twins - listed),
            "false_relatives": len(strangers),
            "carriers": len(carriers),
            "missed_carriers": len(carriers - called),
            "false_carriers": len(called - carriers),
        }

    def _sequence(self, haplotype: int) -> bytes:
        bases, dice = bytearray(reference(self.seed)), self._dice("SNPs", haplotype)
        for position in range(0, BASES, SNP_EVERY):
            if dice.random() < 0.4:
                bases[position] = _TRANSITIONS[bases[position]]
        lost = self.deletion(haplotype)
        return bytes(bases[: lost.start] + bases[lost.stop :])

    def _dice(self, what: str, number: int) -> random.Random:
        return random.Random(f"{self.seed} {what} {number}")
