"""Twelve samples with the faults that QC should find, in ART's reads of real sequence.

The common variants are one real person's, with frequencies drawn at random. Each founder also has
SNPs that nobody else has, which a cohort's frequencies know nothing of.
"""

import gzip
import random
from concurrent.futures import ThreadPoolExecutor

from . import spike, tools

# The stretches of chromosome 20 that stand for each contig.
CONTIGS = {"20": (2_000_000, 2_500_000), "X": (3_000_000, 3_050_000)}
DEPTH, PRIVATE_RATE, DE_NOVO = 30, 1e-4, 5

# A sample's person, its sex in the sheet, and whose reads make up what share of it.
SAMPLES = {
    "father": ("father", "XY", None, 0),
    "mother": ("mother", "XX", None, 0),
    "son": ("son", "XY", None, 0),
    "donor": ("donor", "XX", None, 0),
    "of_donor": ("a", "XX", "donor", 0.05),
    "of_outsider": ("b", "XX", "outsider", 0.05),
    "slightly": ("c", "XX", "outsider", 0.01),
    "heavily": ("d", "XX", "outsider", 0.15),
    "twice": ("e", "XX", None, 0),
    "twice_too": ("e", "XX", None, 0),
    "wrong_sex": ("f", "XY", None, 0),
    "plain": ("g", "NA", None, 0),
}
MEN = "father", "son"


def make(folder, chr20, variants, seed):
    """Writes ref.fa, samples.csv, the reads and pedigrees. Returns each sample's contamination."""
    rng, bases = random.Random(seed), {}
    for contig, (start, end) in CONTIGS.items():
        fasta = tools.run("samtools", "faidx", chr20, f"20:{start + 1}-{end}")
        bases[contig] = "".join(fasta.split("\n")[1:]).upper()
    (folder / "ref.fa").write_text("".join(f">{name}\n{text}\n" for name, text in bases.items()))
    tools.run("samtools", "faidx", folder / "ref.fa")
    for person, chromosomes in _people(rng, bases, variants).items():
        _write_vcf(folder / f"{person}.vcf.gz", chromosomes)

    lanes = [
        (sample, sex, source, contig, DEPTH * part, rng.randrange(10**6))
        for sample, (person, sex, stranger, share) in SAMPLES.items()
        for source, part in ((person, 1 - share), (stranger, share))
        for contig in CONTIGS
        if source
    ]

    def sequence(sample, sex, person, contig, depth, seed):
        depth /= 2 if contig == "X" and person in MEN else 1
        lane, region = f"{sample}.{person}.{contig}", f"{contig}:1-{len(bases[contig])}"
        inputs = folder / "ref.fa", folder / f"{person}.vcf.gz", region
        spike.simulate(folder / lane, lane, *inputs, spike.Library(depth), seed)
        return f"{sample},{sex},{sample},{lane},{lane}/R1.fq.gz,{lane}/R2.fq.gz\n"

    with ThreadPoolExecutor(tools.CORES) as pool:
        rows = "".join(pool.map(lambda lane: sequence(*lane), lanes))
    (folder / "samples.csv").write_text("patient,sex,sample,lane,fastq_1,fastq_2\n" + rows)
    codes = {"XY": 1, "XX": 2, "NA": "NA"}
    sexes = "".join(f"{sample}\t{codes[sex]}\n" for sample, (_, sex, *_) in SAMPLES.items())
    (folder / "people.psam").write_text("#IID\tSEX\n" + sexes)
    (folder / "trio.fam").write_text("family son father mother 1 0\n")
    return {sample: share for sample, (*_, share) in SAMPLES.items()}


def _people(rng, bases, variants):
    """For each person and contig, two sets of (position, reference, alternate)."""
    common = {contig: [] for contig in CONTIGS}
    with gzip.open(variants, "rt") as lines:
        for fields in (line.split("\t") for line in lines if line[0] != "#"):
            for contig, (start, end) in CONTIGS.items():
                if start < int(fields[1]) < end:
                    variant = int(fields[1]) - start, fields[3], fields[4].split(",")[0]
                    common[contig].append((variant, rng.random()))

    def snps(contig, count):
        places = rng.sample(range(1000, len(bases[contig]) - 1000), count)
        found = ((at + 1, bases[contig][at]) for at in places)
        return {(at, base, rng.choice("ACGT".replace(base, ""))) for at, base in found}

    def chromosome(contig):
        shared = {variant for variant, frequency in common[contig] if rng.random() < frequency}
        return shared | snps(contig, int(PRIVATE_RATE * len(bases[contig])))

    founders = sorted({person for person, *_ in SAMPLES.values()} | {"outsider"})
    people = {name: {c: [chromosome(c), chromosome(c)] for c in CONTIGS} for name in founders}
    father, mother = people["father"], people["mother"]
    father["X"][1] = father["X"][0]
    autosomes = [father["20"][0] | snps("20", DE_NOVO), mother["20"][1]]
    people["son"] = {"20": autosomes, "X": [mother["X"][0] | snps("X", 1)] * 2}
    return people


def _write_vcf(path, chromosomes):
    with gzip.open(path, "wt") as vcf:
        for contig, (first, second) in chromosomes.items():
            for variant in sorted(first | second):
                call = f"{int(variant in first)}|{int(variant in second)}"
                fields = contig, variant[0], ".", *variant[1:], ".", "PASS", ".", "GT", call
                print(*fields, sep="\t", file=vcf)
