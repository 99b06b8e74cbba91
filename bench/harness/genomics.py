"""Cohorts on disk, and the pipeline that a scientist would run instead of `logstep call`."""

import csv
import gzip
import hashlib
import json
import math
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import tools
from .tools import CORES

PIPELINE = "bwa + samtools + bcftools"


def read_sheet(sheet):
    """Each sample's files, as a list of first mates and a list of second mates."""
    samples = {}
    with open(sheet, newline="") as rows:
        for row in csv.DictReader(rows):
            first, second = samples.setdefault(row["sample"], ([], []))
            first.append(sheet.parent / row["fastq_1"])
            second.append(sheet.parent / row["fastq_2"])
    return samples


def write_sheet(sheet, rows):
    """`rows` has each sample's two files, with a comma between them."""
    lines = "".join(f"{sample},{sample},1,{files}\n" for sample, files in rows.items())
    sheet.write_text("patient,sample,lane,fastq_1,fastq_2\n" + lines)


def score(logstep, calls, cohort, *options):
    """Scores `calls` against the truth in the folder `cohort`."""
    files = ["--truth", cohort / "truth.vcf.gz", "--reference", cohort / "ref.fa"]
    return json.loads(tools.run(logstep, "score", calls, *files, *options, "--json"))


def digest(vcf):
    with gzip.open(vcf) as text:
        return hashlib.file_digest(text, "sha256").hexdigest()


def index_for_pipeline(cohort):
    """Builds the pipeline's index, which is no more part of its time than ours is of ours."""
    tools.need_packages("bwa", "samtools", "bcftools")
    if not (cohort / "bwa.sa").exists():
        tools.run("bwa", "index", "-p", "bwa", "ref.fa", cwd=cohort)


def run_pipeline(cohort, folder):
    """Calls the cohort jointly into `folder`/cohort.vcf.gz, keeping every core busy.

    Returns the time until the last BAM file was ready, and bwa's own CPU time.
    """
    start = time.monotonic()
    samples = read_sheet(cohort / "samples.csv")
    with ThreadPoolExecutor(CORES) as pool:
        # Twice as many threads as cores, so that the last samples use what the first ones leave.
        threads = min(CORES, math.ceil(2 * CORES / min(CORES, len(samples))))
        align_cpu = sum(
            pool.map(lambda s: _align(cohort, s, *samples[s], threads, folder), samples)
        )
        align_seconds = time.monotonic() - start
        bams = [f"{sample}.bam" for sample in samples]
        windows = enumerate(_windows(cohort))
        parts = list(pool.map(lambda window: _call(cohort, *window, bams, folder), windows))
    join = 'bcftools concat --threads 4 -Oz -o cohort.vcf.gz "$@"; bcftools index -t cohort.vcf.gz'
    tools.shell(join, *parts, cwd=folder)
    return {"align_seconds": align_seconds, "align_cpu_seconds": align_cpu}


def _align(cohort, sample, first, second, threads, folder):
    """One stream from FASTQ to an indexed BAM file, compressed once and lightly."""
    group = rf"@RG\tID:{sample}\tSM:{sample}"
    mates = [subprocess.Popen(["cat", *files], stdout=subprocess.PIPE) for files in (first, second)]
    inputs = [mate.stdout.fileno() for mate in mates]
    bwa = subprocess.Popen(
        ["bwa", "mem", "-t", str(threads), "-K", "10000000", "-R", group, cohort / "bwa"]
        + [f"/dev/fd/{fd}" for fd in inputs],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        pass_fds=inputs,
    )
    finish = """samtools fixmate -mu - - | samtools sort -u -m 1G -T "$1.sort" - |
        samtools markdup -@ "$2" --output-fmt bam,level=1 --write-index - "$1.bam" """
    with bwa.stdout, mates[0], mates[1]:
        tools.shell(finish, sample, min(threads, 4), stdin=bwa.stdout, cwd=folder)
    _, status, usage = os.wait4(bwa.pid, 0)
    tools.check(status == 0, f"bwa failed on {sample}")
    return usage.ru_utime + usage.ru_stime


def _windows(cohort):
    """Regions small enough that a hot one does not leave the other cores waiting."""
    contigs = [line.split("\t")[:2] for line in (cohort / "ref.fa.fai").read_text().splitlines()]
    size = max(20_000, sum(int(length) for _, length in contigs) // (16 * CORES))
    for name, length in contigs:
        for start in range(0, int(length), size):
            yield f"{name}:{start + 1}-{min(start + size, int(length))}"


def _call(cohort, number, window, bams, folder):
    script = """bcftools mpileup -Ou -d 1000 -L 1000 -a AD,DP -f "$1" -r "$2" "${@:4}" |
        bcftools call -mv -f GQ -Ou | bcftools norm -f "$1" -Ou -o "$3" """
    tools.shell(script, cohort / "ref.fa", window, f"{number}.bcf", *bams, cwd=folder)
    return f"{number}.bcf"
