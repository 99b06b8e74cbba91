"""A tiny study as a value: all that decides the answer of `call`, and each way to revise it."""

from __future__ import annotations

import gzip
import random
import re
import subprocess
import tempfile
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import Callable, NamedTuple, Tuple

FORMATS = ["fq", "fq.gz", "fq.gz", "fq.gz", "bam", "cram", "aligned.cram"]
OLD_CONTIG = "ACGGT" * 100  # All of the reference that an `aligned.cram` has.
HEADINGS = "patient,sex,sample,lane,library,platform,fastq_1,fastq_2,bam,cram"
# Each is a choice among ways to write part of the command. The first is the usual one.
OPTIONS = [
    ["--cram", "", "--cram --cram-version=3.1"],
    ["--gvcf", "", "--diploid-gvcf"],
    ["", "--targets=targets.bed", "--targets=targets.bed --padding=120", "--cnv"],
    ["", "--par=par.bed"],
    ["", "--ped=families.ped"],
    ["", "--shards=1", "--shards=3"],
    ["", "--keep-duplicates"],
    ["", "--task-size=16KiB"],
    ["", "--keep-going", "--mix-callers"],
]


class Read(NamedTuple):
    name: str
    bases: str
    qualities: str


Pairs = Tuple[Tuple[Read, ...], ...]


def convert_with_samtools(pairs: Pairs, suffix: str, level: int) -> bytes:
    flags, place = (77, 141), "*\t0\t0\t*\t*\t0\t0"
    if suffix == "aligned.cram":
        flags, place = (65, 129), "old\t1\t60\t150M\t=\t1\t0"
    records = "".join(
        f"{read.name}\t{flag}\t{place}\t{read.bases}\t{read.qualities}\n"
        for pair in pairs
        for read, flag in zip(pair, flags)
    )
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "old.fa").write_text(f">old\n{OLD_CONTIG}\n")
        line = ["samtools", "view", "--no-PG", "-O", f"{suffix.split('.')[-1]},level={level}"]
        line += ["-T", "old.fa"] * (suffix == "aligned.cram")
        return subprocess.check_output(line, input=f"@HD\tVN:1.6\n{records}".encode(), cwd=folder)


@lru_cache(maxsize=None)
def encode(pairs: Pairs, suffix: str, level: int) -> list[bytes]:
    """The contents of a lane's files."""
    if not suffix.startswith("fq"):
        return [convert_with_samtools(pairs, suffix, level)]
    texts = [
        "".join("@{}\n{}\n+\n{}\n".format(*pair[mate]) for pair in pairs).encode()
        for mate in (0, 1)
    ]
    return [gzip.compress(it, level, mtime=0) for it in texts] if suffix == "fq.gz" else texts


@dataclass
class Lane:
    stem: str
    label: str
    pairs: Pairs
    suffix: str
    level: int = 0  # Of compression. At 0, an edit can keep the size.
    library: str = ""
    platform: str = ""
    mates: tuple[int, ...] = (1, 2)  # The FASTQ files that the sheet names, in its order.

    def files(self) -> dict[str, bytes]:
        ends = ["_R1", "_R2"] if self.suffix.startswith("fq") else [""]
        contents = encode(self.pairs, self.suffix, self.level)
        return {f"{self.stem}{end}.{self.suffix}": it for end, it in zip(ends, contents)}

    def cells(self) -> list[str]:
        if self.suffix.startswith("fq"):
            paths = [f"{self.stem}_R{mate}.{self.suffix}" for mate in self.mates]
        else:
            paths = [""] * (2 if self.suffix == "bam" else 3) + list(self.files())
        return [self.label, self.library, self.platform, *paths, "", "", ""][:7]


@dataclass
class Sample:
    donor: str  # Whose reads it began with. Nothing changes this.
    name: str
    patient: str
    sex: str
    lanes: list[Lane]
    # The files of such a sample never change, so that the answer is known while they are gone.
    may_go: bool
    has_pattern: bool
    first_lanes: int  # How many it began with.

    def rows(self) -> list[str]:
        """A pattern is the first lane's row, with a wildcard for its number.

        It is used only while it matches all that it ever did, since `--reuse` keeps what it loses.
        """
        rows = [",".join([self.patient, self.sex, self.name, *it.cells()]) for it in self.lanes]
        patterns = {(re.sub(r"/\d", "/*", it.stem), it.suffix) for it in self.lanes}
        if self.has_pattern and len(patterns) == 1 and len(rows) == self.first_lanes:
            return [re.sub(r"/\d", "/*", rows[0])]
        return rows


@dataclass
class Study:
    reference: str
    samples: list[Sample]
    spares: list[Sample]
    options: list[str]
    index_option: str = ""
    side_files: dict[str, str] = field(default_factory=dict)

    def files(self) -> dict[str, bytes]:
        rows = [row for sample in self.samples for row in sample.rows()]
        texts = {"ref.fa": self.reference, "samples.csv": "\n".join([HEADINGS, *rows, ""])}
        files = {name: text.encode() for name, text in {**texts, **self.side_files}.items()}
        for sample in self.samples + self.spares:
            for lane in sample.lanes:
                files.update(lane.files())
        return files

    def arguments(self) -> list[str]:
        words = ["call", "--reference=ref.fa", "--samples=samples.csv"]
        if any(lane.suffix == "aligned.cram" for it in self.samples for lane in it.lanes):
            words.append("--input-reference=old.fa")
        return words + " ".join(self.options).split()

    def _lane(self, rng: random.Random) -> Lane:
        return rng.choice(rng.choice(self.samples).lanes)

    def _editable_lane(self, rng: random.Random) -> Lane:
        samples = [it for it in self.samples if not it.may_go]
        return rng.choice(rng.choice(samples or [it for it in self.spares if not it.may_go]).lanes)

    # Revisions of the sheet.

    def add_sample(self, rng: random.Random) -> None:
        if self.spares:
            self.samples.insert(rng.randint(0, len(self.samples)), self.spares.pop(0))

    def drop_sample(self, rng: random.Random) -> None:
        if len(self.samples) > 1:
            self.spares.append(self.samples.pop(rng.randrange(len(self.samples))))

    def reorder_samples(self, rng: random.Random) -> None:
        rng.shuffle(self.samples)

    def rename_sample(self, rng: random.Random) -> None:
        rng.choice(self.samples).name = f"S{rng.randrange(10**9)}"

    def swap_names(self, rng: random.Random) -> None:
        one, other = rng.sample(self.samples + self.spares, 2)
        one.name, other.name = other.name, one.name

    def change_sex(self, rng: random.Random) -> None:
        rng.choice(self.samples).sex = rng.choice(["XX", "XY", "NA"])

    def change_patient(self, rng: random.Random) -> None:
        sample, other = rng.choices(self.samples, k=2)
        sample.patient, sample.sex = other.donor, other.sex

    def toggle_pattern(self, rng: random.Random) -> None:
        sample = rng.choice(self.samples)
        sample.has_pattern = not sample.has_pattern

    def rename_lane(self, rng: random.Random) -> None:
        self._lane(rng).label = f"L{rng.randrange(4)}"

    def swap_lanes_names(self, rng: random.Random) -> None:
        one, other = rng.choices(rng.choice(self.samples).lanes, k=2)
        one.label, other.label = other.label, one.label

    def change_library(self, rng: random.Random) -> None:
        lanes, library = rng.choice(self.samples).lanes, rng.choice(["", "a", "b"])
        for lane in rng.choice([lanes, [rng.choice(lanes)]]):
            lane.library = library

    def change_platform(self, rng: random.Random) -> None:
        self._lane(rng).platform = rng.choice(["", "DNBSEQ", "ELEMENT"])

    def reorder_lanes(self, rng: random.Random) -> None:
        rng.choice(self.samples).lanes.reverse()

    def name_other_mates(self, rng: random.Random) -> None:
        self._lane(rng).mates = rng.choice([(1, 2), (2, 1), (2, 1), (1,), (2,)])

    def reassign_lane(self, rng: random.Random) -> None:
        giver, taker = rng.sample([it for it in self.samples + self.spares if not it.may_go], 2)
        if len(giver.lanes) > 1:
            taker.lanes.append(giver.lanes.pop())

    # Revisions of the reads.

    def edit_one_read(self, rng: random.Random) -> None:
        """Keeps the size, and often changes the CRAM file alone."""
        lane = self._editable_lane(rng)
        at = rng.randrange(len(lane.pairs))
        first, second = lane.pairs[at]
        name = first.name.swapcase()
        edited = [
            (first._replace(name=name), second._replace(name=name)),
            (first, second._replace(qualities=second.qualities[:-1] + rng.choice("CDE"))),
            (first._replace(bases=first.bases[::-1]), second),
            (second, first),
        ]
        lane.pairs = (*lane.pairs[:at], rng.choice(edited), *lane.pairs[at + 1 :])

    def reorder_reads(self, rng: random.Random) -> None:
        lane = self._editable_lane(rng)
        lane.pairs = rng.choice([lane.pairs[::-1], tuple(pair[::-1] for pair in lane.pairs)])

    def swap_contents(self, rng: random.Random) -> None:
        one, other = self._editable_lane(rng), self._editable_lane(rng)
        one.pairs, other.pairs = other.pairs, one.pairs

    def recompress(self, rng: random.Random) -> None:
        self._editable_lane(rng).level = rng.choice([0, 1, 6])

    def convert(self, rng: random.Random) -> None:
        self._editable_lane(rng).suffix = rng.choice(FORMATS)

    def rename_files(self, rng: random.Random) -> None:
        self._editable_lane(rng).stem += "x"

    # Revisions of the settings.

    def change_option(self, rng: random.Random) -> None:
        at = rng.randrange(len(OPTIONS))
        self.options[at] = rng.choice([it for it in OPTIONS[at] if it != self.options[at]])

    def edit_targets(self, rng: random.Random) -> None:
        starts = {contig: rng.choice([500, 2000]) for contig in ("chr1", "chrX")}
        rows = [f"{contig}\t{start}\t5000\n" for contig, start in starts.items()]
        self.side_files["targets.bed"] = "".join(rows)

    def edit_par(self, rng: random.Random) -> None:
        self.side_files["par.bed"] = f"chrX\t0\t{rng.choice([1000, 3000, 5000])}\n"

    def edit_pedigree(self, rng: random.Random) -> None:
        child, father = (it.name for it in rng.sample((self.samples + self.spares)[:3], 2))
        self.side_files["families.ped"] = f"f {father} 0 0 0 0\nf {child} {father} 0 0 0\n"

    def change_reference(self, rng: random.Random) -> None:
        """Its ALT contigs, its index, or the order or the case of a line of its bases."""
        way = rng.randrange(4)
        if way == 0:
            if not self.side_files.pop("ref.fa.alt", ""):
                self.side_files["ref.fa.alt"] = "chr2\n"
        elif way == 1:
            self.index_option = rng.choice(["", "--no-minibwa", "--no-fast-path"])
        else:
            lines = self.reference.split("\n")
            lines[40] = lines[40][::-1] if way == 2 else lines[40].swapcase()
            self.reference = "\n".join(lines)


Revision = Callable[[Study, random.Random], None]
# These leave the reads and the command alone, so a launch that meets one has two possible answers.
SIMPLE: list[Revision] = [Study.add_sample, Study.change_sex] * 2
SIMPLE += [Study.drop_sample, Study.reorder_samples, Study.rename_sample, Study.swap_names]
SIMPLE += [Study.change_patient, Study.rename_lane, Study.swap_lanes_names, Study.change_library]
SIMPLE += [Study.change_platform, Study.reorder_lanes, Study.name_other_mates, Study.toggle_pattern]
SIMPLE += [Study.reassign_lane, Study.edit_targets, Study.edit_par, Study.edit_pedigree]
SIMPLE += [Study.change_reference]
REVISIONS: list[Revision] = [*SIMPLE, *[Study.change_option] * 5, *[Study.edit_one_read] * 2]
REVISIONS += [Study.reorder_reads, Study.swap_contents, Study.recompress, Study.convert]
REVISIONS += [Study.rename_files]


def read_fastq(path: Path) -> list[Read]:
    lines = gzip.decompress(path.read_bytes()).decode().splitlines()
    # With names of one length, lanes have one size.
    names = [line[1:].split()[0].rjust(12, "r") for line in lines[::4]]
    return list(map(Read, names, lines[1::4], lines[3::4]))


def draw_study(rng: random.Random, simulated: Path) -> Study:
    """A study of what `logstep simulate` has written."""
    samples, most_pairs = [], rng.choice([12, None, None])
    # Each lane may have a folder of its own, with the same names in it.
    ending, formats = rng.choice(["", "/reads"]), rng.choice([FORMATS, [rng.choice(FORMATS)]])
    for number, folder in enumerate(sorted((simulated / "reads").iterdir())):
        lanes, name = [], folder.name
        for at, first in enumerate(sorted(folder.glob("*_R1.fq.gz"))):
            second = first.with_name(first.name.replace("_R1", "_R2"))
            pairs = tuple(zip(read_fastq(first), read_fastq(second)))[:most_pairs]
            lanes.append(Lane(f"reads/{name}/{at}{ending}", f"L{at}", pairs, rng.choice(formats)))
        sex, has_pattern = rng.choice(["XX", "XY"]), rng.random() < 0.5
        samples.append(
            Sample(name, name, name, sex, lanes, number % 2 == 1, has_pattern, len(lanes))
        )
    reference = (simulated / "ref.fa").read_text().replace(">chr3", ">chrX")
    options = [rng.choice([ways[0], rng.choice(ways)]) for ways in OPTIONS]
    study = Study(reference, samples[:3], samples[3:], options)
    study.side_files["old.fa"] = f">old\n{OLD_CONTIG}\n"
    for write in (study.edit_targets, study.edit_par, study.edit_pedigree):
        write(rng)
    return study
