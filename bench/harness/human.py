"""Real human sequence: chromosomes 20 and X, and errors on 20 against a truth."""

import gzip
import shutil
from functools import cache

from . import score, spike, tools

CONTIG = "20"
REAL_SETS = "hg002_hiseq2500", "na12878_platinum"
VARIANTS = "variants/hg001_chr20_0-30Mb.vcf.gz"


def add_data_option(parser):
    parser.add_argument(
        "--data",
        type=tools.absolute,
        required=True,
        help="the folder of real reads and variants that bench/README.md describes",
    )


def chr20(path):
    """Writes GRCh37's chromosome 20 to `path`, with its .fai."""
    return _unpack("vt-examples", "20.fa.gz", path)


def chr_x(path):
    """The same for the first 70 Mb of its X."""
    return _unpack("smalt-examples", "hs37chrXtrunc.fa.gz", path)


def _unpack(package, name, path):
    tools.need_packages(package, *spike.PACKAGES)
    files = tools.run("dpkg", "-L", package).split()
    source = next(file for file in files if file.endswith(f"/{name}"))
    with gzip.open(source) as text, open(path, "wb") as copy:
        shutil.copyfileobj(text, copy)
    tools.run("samtools", "faidx", path)
    return path


def errors(reference, folder, vcf, sample):
    """How many alleles the truth in `folder` has, and how many of them `vcf` has wrong."""
    calls = [record for record in records(vcf, sample) if record.passes]
    outcomes = [verdict.outcome for verdict in Truth(reference, folder).judge(calls)]
    total = len(outcomes)
    return {"alleles": total - outcomes.count("FP"), "errors": total - outcomes.count("TP")}


def records(vcf, sample=None):
    return [record for contig, record in score.read_vcf(vcf, sample) if contig == CONTIG]


class Truth:
    """One person's, from the truth.vcf.gz and confident.bed in `folder`."""

    def __init__(self, reference, folder):
        self.bases = _bases(reference)
        true = (record for record in records(f"{folder}/truth.vcf.gz") if record.passes)
        self.alleles = score.alleles_of(self.bases, true)
        self.confident = score.read_bed(f"{folder}/confident.bed")[CONTIG]

    def judge(self, calls):
        called = score.alleles_of(self.bases, calls)
        return score.compare(self.bases, self.alleles, called, self.confident)

    def covers(self, record):
        return any(start <= record.start < end for start, end in self.confident)


@cache
def _bases(reference):
    return score.load_contig(reference, CONTIG)
