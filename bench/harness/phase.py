"""Scores the phase of calls against a truth whose genotypes list its two haplotypes in order."""

import itertools
from collections import Counter
from collections.abc import Iterable

from . import score

# Neighbours are counted for each of these distances that they are nearer than.
DISTANCES = 50, 150, 400

Haplotype = tuple[tuple[int, int, str], ...]


def compare(
    bases: str, truth: Iterable[score.Record], calls: Iterable[score.Record]
) -> dict[int, Counter[str]]:
    """Of the neighbours among the heterozygotes that are called rightly: how many `pairs` there are,
    how many of those are `phased` together, and how many of these are `switched`."""
    known = (record for record in truth if record.phase_set is not None)
    true = {frozenset(sides): sides for _, sides in _heterozygotes(bases, known)}
    right = [
        (record, sides == true[frozenset(sides)])
        for record, sides in _heterozygotes(bases, calls)
        if frozenset(sides) in true
    ]
    counts: dict[int, Counter[str]] = {distance: Counter() for distance in DISTANCES}
    for (left, left_is_in_order), (record, is_in_order) in itertools.pairwise(right):
        is_phased = left.phase_set is not None and left.phase_set == record.phase_set
        is_switched = is_phased and left_is_in_order != is_in_order
        for distance in DISTANCES:
            if record.start - left.start < distance:
                counts[distance].update(pairs=1, phased=is_phased, switched=is_switched)
    return counts


def _heterozygotes(
    bases: str, records: Iterable[score.Record]
) -> Iterable[tuple[score.Record, tuple[Haplotype, ...]]]:
    """Each heterozygous record, with the left-aligned edits of its two haplotypes."""
    for record in records:
        if len(set(record.genotype)) == 2:
            edits = (score.decompose(bases, record, it) if it else () for it in record.genotype)
            yield record, tuple(tuple(allele.key for allele in side) for side in edits)
