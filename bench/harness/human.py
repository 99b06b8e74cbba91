"""Real human sequence: chromosome 20, reads of real variants on it, and errors against a truth."""

import gzip
import shutil
import sys
from pathlib import Path

from . import score, tools

HARNESS = Path(__file__).parent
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
    tools.need_packages("vt-examples", "samtools", "tabix", "art-nextgen-simulation-tools")
    files = tools.run("dpkg", "-L", "vt-examples").split()
    source = next(file for file in files if file.endswith("/20.fa.gz"))
    with gzip.open(source) as text, open(path, "wb") as copy:
        shutil.copyfileobj(text, copy)
    tools.run("samtools", "faidx", path)
    return path


def spike(reference, vcf, region, folder, *options):
    """Makes `folder` a set of ART reads of the variants in `vcf`. The options are spike.py's."""
    files = ["--reference", reference, "--vcf", vcf, "--region", region, "--output", folder]
    tools.run(sys.executable, HARNESS / "spike.py", *files, *options)
    return folder


def errors(folder, vcf, sample):
    """How many alleles of the set in `folder` there are, and how many `vcf` has wrong."""
    table, _ = score.score(str(folder), str(vcf), sample)
    rows = table["SNP"], table["indel"]
    return {
        "alleles": sum(row["TP"] + row["FN"] + row["GT"] for row in rows),
        "errors": sum(row["FP"] + row["FN"] + row["GT"] for row in rows),
    }
