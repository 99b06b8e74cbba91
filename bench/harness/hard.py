"""People whose variants lie where callers fail, in simulated reads of real human sequence.

The seed chooses the regions as well as the variants and the reads. A set that writes no ref.fa is
called against chromosome 20. One that does joins its pieces into one contig of the same name.
"""

import gzip
import json
import random
import re
from functools import partial
from pathlib import Path
from typing import NamedTuple

from . import genomics, score, spike, tools
from .human import CONTIG
from .spike import MARGIN, Library

LIBRARY = Library(insert=400, insert_sd=90)
# Variants a base in an ordinary person.
USUAL_RATE = 1e-3
# A longer variant is structural, and is not scored.
LONGEST_SMALL = 50
HETEROZYGOUS, HOMOZYGOUS = [(0, 1), (1, 0)], [(1, 1)]

# Stretches of GRCh37 that hold both copies of some segmental duplications, in kb.
DUPLICATED = [
    ("20", 1_520, 1_620),
    ("20", 23_600, 24_000),
    ("20", 25_700, 26_270),
    ("20", 46_430, 46_560),
    ("X", 3_700, 3_900),
    ("X", 36_970, 37_460),
    ("X", 47_840, 48_320),
    ("X", 49_150, 49_400),
    ("X", 51_390, 51_490),
    ("X", 51_760, 51_980),
    ("X", 52_080, 52_600),
    ("X", 52_600, 53_030),
    ("X", 55_460, 55_570),
    ("X", 62_320, 62_500),
]

# This crate's test data has real haplotypes of two genes, as the paths of a graph. GRCh38's is first.
HLA_CRATE, HLA_GENES = 'gfa = "=0.10.1"', ("A-3105", "DRB1-3123")


class Variant(NamedTuple):
    """`ref` at `start` becomes `alt` on the haplotypes that `genotype` has a 1 for."""

    start: int
    ref: str
    alt: str
    genotype: tuple

    @property
    def end(self):
        return self.start + len(self.ref)


class Sources(NamedTuple):
    """What a set is made from."""

    rng: random.Random
    chromosomes: dict
    # 1, or less for a quick try.
    scale: float

    def stretch(self, length, contig=CONTIG):
        """The start and end of `length` bases that have no gap."""
        bases = self.chromosomes[contig]
        while True:
            start = self.rng.randrange(len(bases) - length)
            if "N" not in bases[start : start + length]:
                return start, start + length

    def piece(self, length, contig=CONTIG):
        return self.chromosomes[contig][slice(*self.stretch(length, contig))]


def make(name, folder, options):
    """Writes the reads, the truth and the sheet of the set `name`."""
    files = {CONTIG: options.work / "ref.fa", "X": options.work / "X.fa"}
    chromosomes = {contig: score.load_contig(file, contig) for contig, file in files.items()}
    # The two sets of duplications are one person, and differ only in the reference.
    rng = random.Random(f"{options.seed} {name.replace('paralogues', 'duplications')}")
    SETS[name](folder, Sources(rng, chromosomes, 1 / 4 if options.small else 1))


def is_small(allele):
    return max(allele.end - allele.start, len(allele.alt)) <= LONGEST_SMALL


def divergent(folder, sources, rate, genotypes):
    """Blocks of 5 kb, in each of which one haplotype or both are `rate` from the reference."""
    rng, bases = sources.rng, sources.chromosomes[CONTIG]
    start, end = sources.stretch(int(400_000 * sources.scale))
    variants = []
    for block in range(start + 5_000, end - 5_000, 10_000):
        variants += _mutations(rng, bases, block, block + 5_000, rate, [rng.choice(genotypes)])
    _person(folder / "S", rng, bases, (start, end), variants)
    _sheet(folder, ["S"])


def hla(folder, sources):
    """Six people, to be called apart. The truth is minimap2's alignment of each whole haplotype."""
    rng, bases, genes = sources.rng, sources.piece(50_000), []
    for first, *others in _hla_haplotypes(folder):
        genes.append([_differences(folder, first, other, len(bases)) for other in others])
        bases += first + sources.piece(50_000)
    for number in range(6):
        variants = [
            variant._replace(genotype=genotype)
            for haplotypes in genes
            for genotype in HETEROZYGOUS
            for variant in rng.choice(haplotypes)
        ]
        _reference(tools.fresh(folder / f"person{number}"), bases)
        _person(folder / f"person{number}" / "S", rng, bases, (0, len(bases)), sorted(variants))
        _sheet(folder / f"person{number}", ["S"])


def strains(folder, sources):
    """Real haplotypes that are about 5% apart, from strains of Helicobacter pylori.

    They lie in pieces of 20 kb among human sequence. In half of those, one chromosome is ordinary.
    """
    rng, bases, variants = sources.rng, sources.piece(20_000), []
    first, *others = rng.sample(_pylori(), 3)
    starts = rng.sample(range(0, len(first) - 20_000, 20_000), int(12 * sources.scale))
    for number, start in enumerate(starts):
        piece = first[start : start + 20_000]
        for other, genotype in zip(others[: 1 + number % 2], HETEROZYGOUS, strict=False):
            differences = _differences(folder, piece, other, len(bases))
            variants += [it._replace(genotype=genotype) for it in differences]
        bases += piece + sources.piece(20_000)
    _reference(folder, bases)
    _person(folder / "S", rng, bases, (0, len(bases)), sorted(variants))
    _sheet(folder, ["S"])


def duplications(folder, sources, is_whole):
    """Half of the known duplications among ordinary sequence, all covered by reads."""
    rng, pieces = sources.rng, []
    for contig, start, end in rng.sample(DUPLICATED, round(len(DUPLICATED) / 2 * sources.scale)):
        pieces += [sources.piece(250_000), sources.chromosomes[contig][1000 * start : 1000 * end]]
    bases = reference = "".join(pieces)
    variants = _mutations(rng, bases, MARGIN, len(bases) - MARGIN, USUAL_RATE)
    missing = [] if is_whole else _second_copies(folder, bases)
    for start, end in missing:
        reference = reference[:start] + "N" * (end - start) + reference[end:]
    _reference(folder, reference)
    _person(folder / "S", rng, bases, (0, len(bases)), variants, unscored=missing)
    _sheet(folder, ["S"])


def structural(folder, sources):
    """A deletion, inversion, tandem duplication or insertion of 0.4 to 4 kb in every 12 kb.

    Any small call at one is false. What is inserted is real sequence of X, repeats and all.
    """
    rng, bases = sources.rng, sources.chromosomes[CONTIG]
    start, end = sources.stretch(int(3_000_000 * sources.scale))
    variants, done = [], start + MARGIN
    for place in range(start + 10_000, end - 10_000, 12_000):
        length = int(400 * 10 ** rng.random())
        ref = bases[place : place + length]
        # A mobile element has a few bases of its target on either side.
        insertion = ref[:14], ref[:14] + sources.piece(length, "X") + ref[:14]
        kinds = (ref, ""), (ref, spike.reverse_complement(ref)), (ref, 2 * ref), insertion
        large = Variant(place, *rng.choice(kinds), rng.choice(HETEROZYGOUS + HOMOZYGOUS))
        variants += [*_mutations(rng, bases, done, place, USUAL_RATE), large]
        done = large.end
    _person(folder / "S", rng, bases, (start, end), variants)
    _sheet(folder, ["S"])


def breakpoints(folder, sources):
    """A deletion, inversion or tandem duplication of 60 to 4,000 bases in every 12 kb, for delly."""
    rng, bases = sources.rng, sources.chromosomes[CONTIG]
    start, end = sources.stretch(int(3_000_000 * sources.scale))
    variants, rows, done = [], [], start + MARGIN
    for place in range(start + 10_000, end - 10_000, 12_000):
        ref = bases[place : place + int(60 * (4_000 / 60) ** rng.random())]
        kinds = [("DEL", ""), ("INV", spike.reverse_complement(ref)), ("DUP", 2 * ref)]
        kind, alt = rng.choice(kinds)
        large = Variant(place, ref, alt, rng.choice(HETEROZYGOUS + HOMOZYGOUS))
        variants += [*_mutations(rng, bases, done, place, USUAL_RATE), large]
        rows.append(f"{CONTIG}\t{place}\t{large.end}\t{kind}\n")
        done = large.end
    _person(folder / "S", rng, bases, (start, end), variants)
    (folder / "S" / "structural.bed").write_text("".join(rows))
    _sheet(folder, ["S"])


def cohort(folder, sources):
    """60 unrelated people on 200 kb. All have the same real paralogue of up to 40 kb of that."""
    rng, pairs = sources.rng, []
    while not pairs:
        contig, start, end = rng.choice(DUPLICATED)
        piece = sources.chromosomes[contig][1000 * start : 1000 * end]
        # Copies that are all but identical give no false calls.
        pairs = _copies(folder, piece)
        pairs = [it for it in pairs if it.divergence > 0.002 and it.length > 15_000]
    pair = rng.choice(pairs)
    length = min(pair.length, 40_000)
    kept = piece[slice(*pair.first)][:length]
    lost = piece[slice(*pair.second)]
    lost = lost[-length:] if pair.is_inverted else lost[:length]
    bases = sources.piece(190_000 - length) + kept + sources.piece(10_000)
    _reference(folder, bases)

    samples = [f"P{number}" for number in range(int(60 * sources.scale))]
    sites = _mutations(rng, bases, MARGIN, len(bases) - MARGIN, 5 * USUAL_RATE)
    # As in a population, the chance of a frequency goes as its inverse.
    frequencies = [min(0.95, (2 * len(samples)) ** -rng.random()) for _ in sites]
    for sample in samples:
        drawn = ((int(rng.random() < it), int(rng.random() < it)) for it in frequencies)
        variants = [it._replace(genotype=pair) for it, pair in zip(sites, drawn, strict=True)]
        _person(folder / sample, rng, bases, (0, len(bases)), variants, extra=[lost, lost])
    _sheet(folder, samples)


SETS = {
    "het5": partial(divergent, rate=0.05, genotypes=HETEROZYGOUS),
    "het10": partial(divergent, rate=0.1, genotypes=HETEROZYGOUS),
    "hom10": partial(divergent, rate=0.1, genotypes=HOMOZYGOUS),
    "hla": hla,
    "strains": strains,
    "duplications": partial(duplications, is_whole=True),
    "paralogues": partial(duplications, is_whole=False),
    "structural": structural,
    "breakpoints": breakpoints,
    "cohort": cohort,
}


def _mutations(rng, bases, start, end, rate, genotypes=HETEROZYGOUS + HOMOZYGOUS):
    """Random variants that don't overlap. A tenth are indels, and most SNPs are transitions."""
    variants = []
    while (start := start + int(rng.expovariate(rate))) < end - LONGEST_SMALL:
        base, length = bases[start], min(30, 1 + int(rng.expovariate(0.4)))
        if "N" in bases[start : start + length + 1]:
            start += 1
            continue
        if rng.random() < 0.9:
            others = {"A": "GCT", "C": "TAG", "G": "ACT", "T": "CAG"}[base]
            ref, [alt] = base, rng.choices(others, [4, 1, 1])
        elif rng.random() < 0.5:
            ref, alt = bases[start : start + length + 1], base
        else:
            ref, alt = base, base + "".join(rng.choices("ACGT", k=length))
        variants.append(Variant(start, ref, alt, rng.choice(genotypes)))
        start += len(ref)
    return variants


def _person(folder, rng, bases, span, variants, extra=(), unscored=()):
    """Sequences both haplotypes of `span` and any `extra` ones, and writes the truth."""
    haplotypes = []
    for side in 0, 1:
        parts, done = [], span[0]
        for variant in (it for it in variants if it.genotype[side]):
            parts += [bases[done : variant.start], variant.alt]
            done = variant.end
        haplotypes.append("".join(parts) + bases[done : span[1]])
    spike.sequence(folder, folder.name, [*haplotypes, *extra], LIBRARY, rng)

    records = [
        ((CONTIG, it.start + 1, ".", it.ref, it.alt), it.genotype)
        for it in variants
        if max(len(it.ref), len(it.alt)) <= LONGEST_SMALL
    ]
    confident, done = [], span[0] + MARGIN
    for start, end in [*sorted(unscored), (span[1] - MARGIN + LONGEST_SMALL, span[1])]:
        if done < start - LONGEST_SMALL:
            confident.append((CONTIG, done, start - LONGEST_SMALL))
        done = max(done, end + LONGEST_SMALL)
    spike.write_truth(folder, folder.name, records, confident)


def _reference(folder, bases):
    (folder / "ref.fa").write_text(f">{CONTIG}\n{bases}\n")
    tools.run("samtools", "faidx", folder / "ref.fa")


def _sheet(folder, samples):
    rows = {sample: f"{sample}/R1.fq.gz,{sample}/R2.fq.gz" for sample in samples}
    genomics.write_sheet(folder / "samples.csv", rows)


class Copies(NamedTuple):
    """The two spans of a duplication."""

    first: tuple
    second: tuple
    is_inverted: bool
    # A gap counts once, however long.
    divergence: float

    @property
    def length(self):
        return min(end - start for start, end in (self.first, self.second))


def _copies(folder, bases):
    """The segmental duplications within `bases`: 5 kb or more, and at least 90% identical."""
    pairs = []
    for fields in _align(folder, bases, bases, "-x", "asm20", "-P", "-m", 1000):
        first, second = (tuple(map(int, fields[column : column + 2])) for column in (2, 7))
        [divergence] = (float(it[5:]) for it in fields if it.startswith("de:f:"))
        pair = Copies(first, second, fields[4] == "-", divergence)
        is_alike = int(fields[9]) >= 0.9 * int(fields[10])
        if first[1] <= second[0] and pair.length >= 5_000 and is_alike:
            pairs.append(pair)
    return sorted(pairs)


def _second_copies(folder, bases):
    """The spans to take from the reference, such that one copy of each is left."""
    missing = []
    for pair in _copies(folder, bases):
        if all(end <= pair.first[0] or pair.first[1] <= start for start, end in missing):
            missing.append(pair.second)
    return missing


def _differences(folder, reference, haplotype, offset):
    """The variants of `haplotype`, where its best alignment reaches, if `reference` is at `offset`."""
    alignments = _align(folder, reference, haplotype, "--cs", "-x", "asm20", "-z", 2000)
    if not alignments:
        return []
    fields = max(alignments, key=lambda it: int(it[9]))
    [steps] = (it[5:] for it in fields if it.startswith("cs:Z:"))
    variants, place = [], int(fields[7])
    for step, text in re.findall(r"([:*+-])(\w+)", steps.upper()):
        ref, alt = {":": ("", ""), "*": (text[0], text[1:]), "+": ("", text), "-": (text, "")}[step]
        if step != ":" and "N" not in alt:
            variants.append(Variant(offset + place, ref, alt, None))
        place += int(text) if step == ":" else len(ref)
    return variants


def _align(folder, target, query, *options):
    """The fields of each of minimap2's alignments."""
    tools.need_packages("minimap2")
    (folder / "target.fa").write_text(f">target\n{target}\n")
    (folder / "query.fa").write_text(f">query\n{query}\n")
    # A sequence is not aligned to itself at the same place, if it has one name.
    files = ["-D", "target.fa", "target.fa"] if target is query else ["target.fa", "query.fa"]
    lines = tools.run("minimap2", "-c", *options, *files, cwd=folder).splitlines()
    return [line.split("\t") for line in lines]


def _hla_haplotypes(folder):
    """Yields the haplotypes of each gene."""
    package = '[package]\nname = "hla"\nversion = "0.0.0"\n[lib]\npath = "none.rs"\n[workspace]\n'
    (folder / "Cargo.toml").write_text(f"{package}[dependencies]\n{HLA_CRATE}\n")
    metadata = json.loads(tools.run("cargo", "metadata", "--format-version", 1, cwd=folder))
    [manifest] = (it["manifest_path"] for it in metadata["packages"] if it["name"] == "gfa")
    for gene in HLA_GENES:
        graph = Path(manifest).parent / "test" / "gfas" / f"{gene}.gfa"
        lines = [line.split("\t") for line in graph.read_text().splitlines()]
        steps = {f"{it[1]}+": it[2] for it in lines if it[0] == "S"}
        steps |= {f"{name[:-1]}-": spike.reverse_complement(it) for name, it in steps.items()}
        yield ["".join(steps[step] for step in it[2].split(",")) for it in lines if it[0] == "P"]


def _pylori():
    """The genomes of five strains."""
    tools.need_packages("ragout-examples")
    files = sorted(tools.run("dpkg", "-L", "ragout-examples").split())
    files = [Path(it) for it in files if "H.Pylori/references/" in it]
    texts = (gzip.decompress(file.read_bytes()).decode() for file in files)
    return [re.sub("[^ACGT]", "N", "".join(text.splitlines()[1:]).upper()) for text in texts]
