"""The campaign's workloads: two kinds of reads, against two references."""

import csv
import gzip
import json
import multiprocessing
import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import human, spike, tools
from .tools import CORES

SATELLITE_SHARE = 0.03


@dataclass(frozen=True)
class Workload:
    what: str
    reads: str
    reference: str


WORKLOADS = {
    "art": Workload("ART reads of real variants, on chr20", "art", "chr20"),
    "real": Workload("real reads, on chr20", "real", "chr20"),
    "repeats": Workload("real reads and 3% satellite, on the repeat-laden", "satellite", "laden"),
    "art-repeats": Workload("ART reads, on the repeat-laden", "art", "laden"),
}


@dataclass
class Sample:
    name: str
    files: list
    bases: int
    # The set with its truth, unless an earlier sample has the same reads.
    truth: str | None


def references(options, names):
    """Writes those that are named, and returns the path of each."""
    folder = tools.fresh(options.work / "references")
    paths = {"chr20": human.chr20(folder / "chr20.fa"), "laden": folder / "laden.fa"}
    if "laden" in names:
        sizes = "--filler 20 --satellite 3" if options.small else ""
        program = tools.build("--bin", "repeat-laden")
        script = f'"$1" "$2" --seed {options.seed} {sizes} >"$3"; samtools faidx "$3"'
        tools.shell(script, program, paths["chr20"], paths["laden"])
    return {name: paths[name] for name in names}


def make_reads(options, kind):
    """Writes the samples of one kind of reads."""
    folder = tools.fresh(options.work / kind)
    count = options.samples * (1 if kind == "art" else 8)
    make = {"art": _art, "real": _real, "satellite": _with_satellite}[kind]
    with ProcessPoolExecutor(CORES, multiprocessing.get_context("spawn")) as pool:
        samples = list(pool.map(partial(make, options, folder), range(count)))
    (folder / "samples.json").write_text(json.dumps(list(map(vars, samples))))


def load_reads(options, kind):
    path = options.work / kind / "samples.json"
    tools.check(path.exists(), "there is no data: run `prepare` first")
    samples = [Sample(**fields) for fields in json.loads(path.read_text())]
    folder = tools.fresh(path.parent / "copies")
    copies = [_copy(sample, n, folder) for n in range(1, options.copies) for sample in samples]
    return samples + copies


def write_sheet(path, samples):
    with open(path, "w", newline="") as file:
        rows = csv.writer(file, lineterminator="\n")
        rows.writerow(["patient", "sample", "lane", "fastq_1", "fastq_2"])
        rows.writerows([sample.name, sample.name, 1, *sample.files] for sample in samples)
    return path


def _copy(sample, number, folder):
    name = f"{sample.name}_{number}"
    files = [folder / f"{name}_R{mate}.fq.gz" for mate in (1, 2)]
    for link, file in zip(files, sample.files):
        link.symlink_to(file)
    return Sample(name, list(map(str, files)), sample.bases, None)


def _art(options, folder, number):
    """30x with PCR stutter, in BGZF. The samples cover 24 Mb between them, which no cache holds."""
    name, size = f"art{number}", 250_000 if options.small else 2_000_000
    start = 1_000_000 + number % 12 * 2_000_000
    region = f"20:{start + 1}-{start + size}"
    chr20, variants = options.work / "references" / "chr20.fa", options.data / human.VARIANTS
    made, library = folder / name, spike.Library(stutter=True)
    spike.simulate(made, name, chr20, variants, region, library, options.seed + number)
    return _sample(name, [made / "R1.fq.gz", made / "R2.fq.gz"], made)


def _real(options, folder, number):
    """A copy of one of the real sets. They cover only 100 kb, which caches do hold."""
    name, source = f"real{number}", options.data / human.REAL_SETS[number % 2]
    files = [folder / f"{name}_R{mate}.fq.gz" for mate in (1, 2)]
    for mate, file in enumerate(files, 1):
        shutil.copyfile(source / f"R{mate}.fq.gz", file)
    return _sample(name, files, source if number < 2 else None)


def _with_satellite(options, folder, number):
    """The same, and ART reads of the same length from a satellite array, new for each sample."""
    sample = _real(options, folder, number)
    laden = options.work / "references" / "laden.fa"
    names = [line.split()[0] for line in Path(f"{laden}.fai").read_text().splitlines()]
    arrays = [name for name in names if name.startswith("satellite")]
    with gzip.open(sample.files[0]) as reads:
        length = len([next(reads), next(reads)][1].strip())
    pairs = round(sample.bases / (2 * length) * SATELLITE_SHARE / (1 - SATELLITE_SHARE))
    script = f"""samtools faidx "$1" {arrays[number % len(arrays)]} >"$2.fa"
        art_illumina -q -ss HS25 -p -na -l {length} -m 400 -s 80 -c {pairs} -rs {options.seed + number} \
            -i "$2.fa" -o "$2."
        gzip <"$2.1.fq" >>"$3"; gzip <"$2.2.fq" >>"$4"; rm "$2.fa" "$2".[12].fq"""
    tools.shell(script, laden, folder / sample.name, *sample.files)
    return _sample(sample.name, sample.files, sample.truth)


def _sample(name, files, truth):
    bases = tools.shell(
        """gzip -dc "$@" | awk 'NR % 4 == 2 { n += length } END { print n }'""", *files
    )
    return Sample(name, list(map(str, files)), int(bases), truth and str(truth))
