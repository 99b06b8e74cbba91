"""A cohort with the real campaign's counts of contigs, patients and lanes, and next to no reads."""

import gzip
import os
import random
from itertools import accumulate

CHROMOSOMES = [f"chr{name}" for name in [*range(1, 23), "X", "Y"]]
# Patients are links to this many folders of lanes.
FOLDERS = 8
READ, FRAGMENT = 100, 300
# So many lanes have their pairs in one stretch of the reference, which is this long.
LANES_A_STRETCH, STRETCH = 4, 900
# One lane in ten has a pair over a variant, and so many of those share the same one.
VARIANT_EVERY, VARIANT_DEPTH = 10, 8

_BASES = bytes(b"ACGT"[byte % 4] for byte in range(256))
_COMPLEMENTS = bytes.maketrans(b"ACGT", b"TGCA")
_OTHER_BASE = bytes.maketrans(b"ACGT", b"GTAC")


class Reference:
    """Random bases, nearly all in 24 chromosomes of falling size, and the rest in many scaffolds."""

    def __init__(self, path, bases, contigs, seed):
        self.path, self.seed, dice = path, seed, random.Random(seed)
        scaffolds = contigs - len(CHROMOSOMES)
        longest = max(2000, bases // 15 // scaffolds)
        small = [dice.randrange(1000, longest) for _ in range(scaffolds)]
        weights = range(30, 30 - len(CHROMOSOMES), -1)
        self.sizes = [(bases - sum(small)) * weight // sum(weights) for weight in weights] + small
        self.names = CHROMOSOMES + [f"scaffold{number}" for number in range(scaffolds)]
        lines = (len(name) + size + 3 for name, size in zip(self.names, self.sizes, strict=True))
        ends = zip(accumulate(lines), self.sizes, strict=True)
        self.offsets = [end - size - 1 for end, size in ends]

    def write(self):
        dice = random.Random(self.seed)
        with self.path.open("wb") as fasta:
            for name, size in zip(self.names, self.sizes, strict=True):
                fasta.write(f">{name}\n".encode())
                for done in range(0, size, 1 << 24):
                    fasta.write(dice.randbytes(min(1 << 24, size - done)).translate(_BASES))
                fasta.write(b"\n")

    def stretches(self, dice, count):
        """Random stretches. A third are from any contig alike, so that the scaffolds get some."""
        contigs = range(len(self.sizes))
        chosen = dice.choices(contigs, self.sizes, k=count - count // 3)
        chosen += dice.choices(contigs, k=count // 3)
        dice.shuffle(chosen)
        with self.path.open("rb") as fasta:
            starts = (self.offsets[it] + dice.randrange(self.sizes[it] - STRETCH) for it in chosen)
            return [os.pread(fasta.fileno(), STRETCH, start) for start in starts]


def write_cohort(folder, reference, patients, lanes):
    """Writes `folder`/samples.csv and the lanes that it names. Returns each sample's reads."""
    dice = random.Random(reference.seed + 1)
    sites = reference.stretches(dice, lanes // (VARIANT_EVERY * VARIANT_DEPTH) + 1)
    folders = min(FOLDERS, patients)
    reads = [
        _write_lanes(folder / f"lanes{n}", reference, sites, lanes, dice) for n in range(folders)
    ]
    rows, expected = ["patient,sample,lane,fastq_1,fastq_2"], {}
    for name in (f"P{number:05}" for number in range(patients)):
        linked = dice.randrange(folders)
        (folder / name).symlink_to(f"lanes{linked}")
        rows.append(f"{name},{name},1,{name}/*_R1.fq.gz,{name}/*_R2.fq.gz")
        expected[name] = reads[linked]
    (folder / "samples.csv").write_text("\n".join(rows) + "\n")
    return expected


def _write_lanes(folder, reference, sites, lanes, dice):
    """Lanes of up to three pairs each. Returns the number of reads."""
    folder.mkdir(parents=True)
    counts = dice.choices(range(4), [1, 14, 2, 1], k=lanes)
    stretches = reference.stretches(dice, lanes // LANES_A_STRETCH + 1)
    carried, reads = [dice.random() < 0.5 for _ in sites], 0
    for lane, count in enumerate(counts):
        starts = dice.sample(range(STRETCH - FRAGMENT), count)
        fragments = [stretches[lane // LANES_A_STRETCH][it : it + FRAGMENT] for it in starts]
        if lane % VARIANT_EVERY == 0:
            site, copy = divmod(lane // VARIANT_EVERY, VARIANT_DEPTH)
            fragments.append(_over_variant(sites[site], carried[site], copy))
        mates = [it[:READ] for it in fragments], [_reverse(it[-READ:]) for it in fragments]
        for mate, sequences in enumerate(mates, 1):
            record = b"@L%d.%d\n%s\n+\n" + b"F" * READ + b"\n"
            text = b"".join(record % (lane, n, bases) for n, bases in enumerate(sequences))
            path = folder / f"{lane:05}_R{mate}.fq.gz"
            path.write_bytes(gzip.compress(text))
            # Like real input, it was not written in the last minute, so it need not be opened.
            os.utime(path, (1e9, 1e9))
        reads += 2 * len(fragments)
    return reads


def _over_variant(site, is_carried, copy):
    """Each copy starts elsewhere, so that none is a duplicate, and they take turns in strand."""
    at = READ // 2 + VARIANT_DEPTH
    base = site[at : at + 1].translate(_OTHER_BASE) if is_carried else site[at : at + 1]
    fragment = (site[:at] + base + site[at + 1 : FRAGMENT])[2 * copy :]
    return _reverse(fragment) if copy % 2 else fragment


def _reverse(bases):
    return bases.translate(_COMPLEMENTS)[::-1]
