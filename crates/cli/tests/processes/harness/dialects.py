"""Draws people, writes each one's gVCF as six callers would, and holds a cohort against them.

`write SEED` makes ref.fa, sheet.csv and the files. `check SEED` reads out/ and plink2's plink.vcf.
The expected genotypes come from the drawn chromosomes alone.
"""

from __future__ import annotations

import gzip
import random
import sys
from dataclasses import dataclass
from typing import Callable, NamedTuple

CONTIGS = ["chr1", "chrX", "chrY"]
LOCI, SPACING, PEOPLE = 60, 103, 10
LENGTH = (LOCI + 1) * SPACING


class Event(NamedTuple):
    """A SNP or a left-aligned indel, as a VCF has it, but counted from 0."""

    start: int
    old: str
    new: str

    @property
    def is_snp(self) -> bool:
        return len(self.old) == len(self.new)

    @property
    def site(self) -> tuple[int, bool]:
        return self.start, self.is_snp

    @property
    def end(self) -> int:
        return self.start + len(self.old)

    @property
    def deleted(self) -> range:
        return range(self.start + 1, self.end)


@dataclass
class Locus:
    """What one person has at one place: the events of each chromosome."""

    bases: str
    chromosomes: list[list[Event]]

    def events(self) -> list[Event]:
        return sorted({it for own in self.chromosomes for it in own})

    def lacking(self, position: int) -> list[bool]:
        return [any(position in it.deleted for it in own) for own in self.chromosomes]

    def spell(self, events: list[Event], start: int, end: int) -> str:
        letters = list(self.bases[start:end])
        for it in events:
            if it.is_snp:
                letters[it.start - start] = it.new
            else:
                letters[it.start - start] += it.new[1:]
                for position in it.deleted:
                    letters[position - start] = ""
        return "".join(letters)


class Record(NamedTuple):
    start: int
    old: str
    alleles: list[str]  # One for each chromosome that the caller gives.


def by_position(locus: Locus, opposite: str) -> list[Record]:
    """A record for each site. A chromosome that lacks it is written as `opposite` says."""
    records = []
    for site in sorted({it.site for it in locus.events()}):
        start = site[0]
        here = [[it for it in own if it.site == site] for own in locus.chromosomes]
        end = max(it.end for own in here for it in own)
        alleles = [locus.spell(own, start, end) for own in here]
        if True in locus.lacking(start):
            gone = locus.lacking(start).index(True)
            other = alleles[1 - gone]
            alleles = {
                "star": ["*", other],
                "reference": alleles,
                "haploid": [other],
                "homozygous": [other, other],
            }[opposite]
        records.append(Record(start, locus.bases[start:end], alleles))
    return records


def as_one(locus: Locus, before: int, after: int) -> list[Record]:
    """One record for the whole haplotypes, with so many bases on either side."""
    start = min(it.start for it in locus.events()) - before
    end = max(it.end for it in locus.events()) + after
    alleles = [locus.spell(own, start, end) for own in locus.chromosomes]
    return [Record(start, locus.bases[start:end], alleles)]


def repeat_after(bases: str, record: Record) -> int:
    """How far the indels of a record could all move right."""
    changes = {abs(len(it) - len(record.old)) for it in record.alleles} - {0}
    end = record.start + len(record.old)
    count = 0
    while changes and all(bases[end + count] == bases[end + count - it] for it in changes):
        count += 1
    return count


def as_bcftools(locus: Locus) -> list[Record]:
    """It pads an indel with its repeat, and sees only one allele opposite a deletion."""
    records = by_position(locus, "homozygous")
    ends = [it.start + len(it.old) for it in records]
    pads = [locus.bases[end:][: repeat_after(locus.bases, it)] for it, end in zip(records, ends)]
    return [
        Record(it.start, it.old + pad, [allele + pad for allele in it.alleles])
        for it, pad in zip(records, pads)
    ]


class Caller(NamedTuple):
    header: str
    records: Callable[[Locus], list[Record]]
    any_allele: str
    knows_sex: bool


CALLERS = {
    "gatk": Caller(
        "##source=HaplotypeCaller", lambda it: by_position(it, "star"), "<NON_REF>", False
    ),
    "deepvariant": Caller("##DeepVariant_version=1.6", lambda it: as_one(it, 0, 0), "<*>", False),
    "dragen": Caller(
        "##DRAGENVersion=<ID=dragen>", lambda it: by_position(it, "reference"), "<NON_REF>", True
    ),
    "strelka": Caller("##source=strelka", lambda it: by_position(it, "haploid"), ".", True),
    "bcftools": Caller("##bcftools_callVersion=1.16", as_bcftools, ".", False),
    "freebayes": Caller("##source=a freebayes", lambda it: as_one(it, 2, 3), "<*>", False),
}


def draw_locus(rng: random.Random, bases: list[str], at: int) -> list[list[Event]]:
    """Plants a context from `at` on, and gives the haplotypes that people have there."""

    def snp(position: int) -> Event:
        old = bases[position]
        return Event(position, old, rng.choice([it for it in "ACGT" if it != old]))

    def deletion(anchor: int, length: int) -> Event:
        return Event(anchor, "".join(bases[anchor : anchor + 1 + length]), bases[anchor])

    kind = rng.randrange(4)
    if kind == 0:
        first = snp(at)
        return [[first], [snp(at)], [first, snp(at + rng.randint(1, 2))]]
    if kind == 1:
        unit = rng.choice(["A", "CA", "CAT"])
        context = "G" + unit * 5 + "GG"
        bases[at : at + len(context)] = context
        indels = [deletion(at, len(unit)), deletion(at, 2 * len(unit)), Event(at, "G", "G" + unit)]
        return [[it] for it in [*indels, snp(at + 5 * len(unit))]]
    if kind == 2:
        bases[at : at + 8] = "GTATATGG"
        return [[deletion(at, 2), Event(at + 5, "T", "C")], [deletion(at, 2)]]
    # Two deletions overlap, and neither can move.
    while bases[at] == bases[at + 9] or bases[at + 1] == bases[at + 10]:
        bases[at : at + 2] = rng.choices("ACGT", k=2)
    while bases[at + 4] == bases[at + 16] or bases[at + 5] == bases[at + 17]:
        bases[at + 4 : at + 6] = rng.choices("ACGT", k=2)
    events = [deletion(at, 9), deletion(at + 4, 12), snp(at + 2), snp(at + 7), snp(at + 14)]
    return [[it] for it in events]


def copies(contig: str, person: int) -> int:
    """Every other person is a man."""
    return {"chr1": [2, 2], "chrX": [2, 1], "chrY": [0, 1]}[contig][person % 2]


def draw(seed: int) -> tuple[dict[str, str], list[dict[str, list[Locus]]]]:
    """A woman has one Y here, of mismapped reads."""
    rng = random.Random(seed)
    genome = {}
    people: list[dict[str, list[Locus]]] = [{} for _ in range(PEOPLE)]
    for contig in CONTIGS:
        bases = rng.choices("ACGT", k=LENGTH)
        loci = [[[], *draw_locus(rng, bases, SPACING * (it + 1))] for it in range(LOCI)]
        genome[contig] = "".join(bases)
        for number, person in enumerate(people):
            count = max(copies(contig, number), 1)
            person[contig] = [Locus(genome[contig], rng.choices(it, k=count)) for it in loci]
    return genome, people


def lines_of(name: str, contig: str, loci: list[Locus]) -> list[str]:
    caller, bases = CALLERS[name], loci[0].bases
    if not caller.knows_sex:
        loci = [Locus(bases, (it.chromosomes * 2)[:2]) for it in loci]
    ploidy = len(loci[0].chromosomes)
    lines, done = [], 0

    def add(start: int, old: str, new: str, info: str, fields: str) -> None:
        lines.append(f"{contig} {start + 1} . {old} {new} 90 PASS {info} {fields}")

    def block(start: int, end: int, count: int) -> None:
        genotype = "/".join("0" * count) or "."
        if start < end and name == "dragen":
            fields = f"GT:DP:GQ:LEN {genotype}:30:60:{end - start}"
            add(start, bases[start], caller.any_allele, ".", fields)
        elif start < end:
            add(start, bases[start], caller.any_allele, f"END={end}", f"GT:DP {genotype}:30")

    for locus in (it for it in loci if it.events()):
        records = caller.records(locus)
        for record in records:
            block(done, record.start, ploidy)
            known = [record.old, *sorted(set(record.alleles) - {record.old})]
            genotype = "/".join(map(str, sorted(map(known.index, record.alleles))))
            alternates = known[1:] + [it for it in [caller.any_allele] if it != "."]
            add(record.start, record.old, ",".join(alternates), ".", f"GT:DP:GQ {genotype}:30:60")
            done = max(done, record.start + len(record.old))
            if name == "strelka":
                later = [it.start for it in records if it.start > record.start]
                for position in range(record.start + 1, min([*later, done])):
                    block(position, position + 1, locus.lacking(position).count(False))
    block(done, LENGTH, ploidy)
    return lines


def write(seed: int) -> None:
    genome, people = draw(seed)
    with open("ref.fa", "w") as fasta:
        fasta.writelines(f">{name}\n{bases}\n" for name, bases in genome.items())
    with open("sheet.csv", "w") as sheet:
        print("patient,sex,sample,gvcf", file=sheet)
        for number, person in enumerate(people):
            for name, caller in CALLERS.items():
                sample, sex = f"{name}{number}", ["XX", "XY"][number % 2]
                print(f"{sample},{sex},{sample},{sample}.gz", file=sheet)
                lines = [f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {sample}"]
                lines += [it for own in CONTIGS for it in lines_of(name, own, person[own])]
                with gzip.open(f"{sample}.gz", "wt") as file:
                    print("##fileformat=VCFv4.5", caller.header, sep="\n", file=file)
                    print("\n".join(lines).replace(" ", "\t"), file=file)


def expected(event: Event, rivals: list[Event], locus: Locus, count: int) -> str:
    """The genotype of an event whose site has these `rivals`, itself among them."""
    carried = sorted(int(event in own) for own in locus.chromosomes)
    needed = {event.start}.union(*(it.deleted for it in rivals))
    is_seen = any(it in rivals for it in locus.events())
    if count == 0 or not is_seen and any(all(locus.lacking(it)) for it in needed):
        return "."
    return "/".join(map(str, carried))


def rows_of(lines: list[str]) -> dict[str, list[str]]:
    rows = [it.rstrip("\n").split("\t") for it in lines if not it.startswith("#")]
    return {row[2]: row for row in rows}


def check(seed: int) -> None:
    people = draw(seed)[1]
    with open("plink.vcf") as file:
        found = rows_of(list(file))
    with gzip.open("out/sites/00000.vcf.gz", "rt") as file:
        sites = rows_of(list(file))
    names = set()
    for contig in CONTIGS:
        for place in range(LOCI):
            loci = [(it[contig][place], copies(contig, number)) for number, it in enumerate(people)]
            events = {it for locus, count in loci if count for it in locus.events()}
            for event in events:
                name = f"{contig}:{event.start + 1}:{event.old}:{event.new}"
                names.add(name)
                rivals = [it for it in events if it.site == event.site]
                truth = [expected(event, rivals, *it) for it in loci for _ in CALLERS]
                given = [sorted(it.replace("|", "/").split("/")) for it in found[name][9:]]
                got = ["." if "." in it else "/".join(it) for it in given]
                wrong = [(at, *it) for at, it in enumerate(zip(truth, got)) if it[0] != it[1]]
                assert not wrong, f"{name} has these columns, truths and genotypes: {wrong}"
                info = dict(it.split("=") for it in sites[name][7].split(";"))
                ones, zeros = ("".join(truth).count(it) for it in "10")
                assert [info["AC"], info["AN"]] == [str(ones), str(ones + zeros)], (name, info)
    assert names == set(found), set(found) - names
    print(len(names))


if __name__ == "__main__":
    {"write": write, "check": check}[sys.argv[1]](int(sys.argv[2]))
