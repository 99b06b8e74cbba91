"""A consortium's project folder, and what people do to it: edits, which matter, and chores."""

from __future__ import annotations

import gzip
import hashlib
import os
import random
import re
import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

NOT_COMPARED = ("evidence", "checksums.tsv", "samples.csv")  # These depend on the inputs' dates.
RELEASE_HEADER = "##logstepJointDigest=357a07be2bec0820"  # Of a VCF that 0.1.0 wrote.
# These need only the evidence, and 0.1.0 has none of them.
JOINT_OPTIONS = ["--cnv", "--shards=3"]


def run(*command: object, cwd: Path | None = None) -> None:
    done = subprocess.run([str(word) for word in command], cwd=cwd, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command} ended with {done.returncode}: {done.stderr}")


def digests(folder: Path, without: tuple[str, ...] = NOT_COMPARED) -> dict[str, str]:
    files = (path.relative_to(folder) for path in sorted(folder.rglob("*")) if path.is_file())
    return {
        str(name): hashlib.sha256((folder / name).read_bytes()).hexdigest()[:16]
        for name in files
        if name.parts[0] not in without
    }


def delivered_folders(destination: Path) -> list[Path]:
    return sorted(it for it in destination.glob("[!.]*") if it.name != "_replaced")


def delivered(destination: Path | None) -> dict[str, dict[str, str]]:
    return {it.name: digests(it) for it in delivered_folders(destination)} if destination else {}


class Answer(NamedTuple):
    """The digests of an output's files, and of those in each sample's own folder."""

    files: dict[str, str]
    folders: dict[str, dict[str, str]]


@dataclass
class Sample:
    name: str
    folder: str
    sex: str
    is_pattern: bool
    suffix: str
    lanes: list[str] = field(default_factory=list)  # Such as "run0/lane-P0001-3".
    has_libraries: bool = False

    def rows(self) -> list[str]:
        stems = ["run*/lane-*"] if self.is_pattern else self.lanes
        return [
            ",".join(
                [self.name, self.sex, self.name, stem.rpartition("-")[2].replace("*", "all")]
                + [f"{self.folder}/{stem}_R{mate}{self.suffix}" for mate in (1, 2)]
                + [f"lib{stem[3]}" * (self.has_libraries and not self.is_pattern)]
            )
            for stem in stems
        ]

    def lane_names(self) -> list[str]:
        return [Path(stem).name for stem in self.lanes]


class Edit(NamedTuple):
    """`costs` are the lanes that may be aligned again for it."""

    costs: list[str]
    takes_overwrite: bool


class Project:
    def __init__(self, rng: random.Random, program: Path, folder: Path) -> None:
        self.rng, self.folder, self.root = rng, folder, folder / "project"
        self.options = rng.choice([["--cram", "--gvcf"]] * 4 + [["--cram"], ["--gvcf"]])
        self.options = self.options + rng.choice([[], [], [], ["--task-size", "48KiB"]])
        self.joint_options: set[str] = set()
        self.is_absolute = rng.random() < 0.3
        self.output = "out"
        self.reused: list[str] = []
        self.destination = ""  # That of --deliver, if any.
        self._serial_number = 0
        self._simulated = folder / "simulated"
        patients = rng.choice([4, 7, 10])
        shape = ["--patients", patients + 3, "--genome-size", "60k", "--depth", 14]
        shape += ["--task-pairs", rng.choice([500, 1000]), "--skew", rng.choice([1, 20])]
        run(program, "simulate", "--output", self._simulated, "--seed", rng.randrange(9999), *shape)
        self.root.mkdir()
        reference = (self._simulated / "ref.fa").read_text().replace(">chr3", ">chrX")
        (self.root / "ref.fa").write_text(reference)
        run(program, "index", self.root / "ref.fa")
        self._spares = sorted((self._simulated / "reads").iterdir())
        self.samples = [self._receive() for _ in range(patients)]
        self.write_sheet()

    def _number(self) -> int:
        self._serial_number += 1
        return self._serial_number

    def _receive(self) -> Sample:
        source, rng = self._spares.pop(0), self.rng
        sex, suffix = rng.choice(["XX", "XY", "NA"]), rng.choice([".fq", ".fq.gz", ".fq.gz"])
        sample = Sample(source.name, f"reads/{source.name}", sex, rng.random() < 0.5, suffix)
        for first in sorted(source.glob("*_R1.fq.gz")):
            second = first.with_name(first.name.replace("_R1", "_R2"))
            self._add_lane(sample, [gzip.decompress(it.read_bytes()) for it in (first, second)])
        return sample

    def _add_lane(self, sample: Sample, texts: list[bytes]) -> None:
        number = self._number()
        sample.lanes.append(f"run{number % 2}/lane-{Path(sample.folder).name}-{number}")
        self._write(sample, sample.lanes[-1], texts)

    def _files(self, sample: Sample, lane: str) -> list[Path]:
        return [self.root / sample.folder / f"{lane}_R{mate}{sample.suffix}" for mate in (1, 2)]

    def _write(self, sample: Sample, lane: str, texts: list[bytes]) -> None:
        for path, text in zip(self._files(sample, lane), texts):
            path.parent.mkdir(parents=True, exist_ok=True)
            # Stored, so that an edit can keep the size.
            path.write_bytes(gzip.compress(text, 0, mtime=0) if path.suffix == ".gz" else text)

    def _read(self, sample: Sample, lane: str) -> list[bytes]:
        contents = [path.read_bytes() for path in self._files(sample, lane)]
        return [gzip.decompress(it) if sample.suffix.endswith("gz") else it for it in contents]

    def lane_names(self) -> list[str]:
        return [name for sample in self.samples for name in sample.lane_names()]

    def write_sheet(self, name: str = "samples.csv", only: list[str] | None = None) -> None:
        samples = [sample for sample in self.samples if only is None or sample.name in only]
        rows = [row for sample in samples for row in sample.rows()]
        header = "patient,sex,sample,lane,fastq_1,fastq_2,library"
        (self.root / name).write_text("\n".join([header, *rows, ""]))

    def arguments(self, output: str | None = None, sheet: str = "samples.csv") -> list[str]:
        """The job's own arguments. With `output`, those of a run from scratch."""

        def path(name: str) -> str:
            return str(self.root / name) if self.is_absolute else name

        words = ["call", "--reference", path("ref.fa"), "--samples", path(sheet)]
        words += [*self.options, *sorted(self.joint_options)]
        words += ["--output", output or path(self.output)]
        words += ["--deliver", path(self.destination)] * bool(self.destination and not output)
        return words + [
            word for old in self.reused if not output for word in ("--reuse", path(old))
        ]

    def serial_answer(self, program: Path, *options: object, may_deliver: bool = True) -> Answer:
        output, destination = self.folder / "serial", self.folder / "serial-delivered"
        options += ("--deliver", destination) * bool(self.destination and may_deliver)
        run(program, *self.arguments(str(output)), "--serial", *options, cwd=self.root)
        answer = Answer(digests(output), delivered(destination))
        shutil.rmtree(output)
        shutil.rmtree(destination, ignore_errors=True)
        return answer

    def mixed_answer(self, program: Path, release: Path) -> Answer:
        """The answer if the release aligns from scratch what the output's header says it did."""
        output = self.root / self.output
        vcf = min(output.glob("cohort/*.vcf.gz"), default=output / "cohort.vcf.gz")
        with gzip.open(vcf, "rt") as file:
            header = "".join(line for line in file if line.startswith("##"))
        if RELEASE_HEADER in header:
            return self.serial_answer(release, may_deliver=False)
        old_samples = re.findall(r"##logstepCallerVersion=2 for (.*)", header)
        if not old_samples:
            return self.serial_answer(program)
        return self.upgraded_answer(program, release, old_samples)

    def upgraded_answer(self, program: Path, release: Path, only: list[str] | None) -> Answer:
        """The answer if the release aligns `only` those samples, or else all."""
        self.write_sheet("old.csv", only)
        old = self.folder / "serial-old"
        words = [word for word in self.arguments(str(old), "old.csv") if word not in JOINT_OPTIONS]
        run(release, *words, "--serial", cwd=self.root)
        answer = self.serial_answer(program, "--reuse", old, "--mix-callers")
        shutil.rmtree(old)
        (self.root / "old.csv").unlink()
        return answer

    def spoil(self, sample: Sample) -> tuple[Path, bytes]:
        """Cuts off the end of one of its files, and returns that file with what it held."""
        path = self.rng.choice(self._files(sample, self.rng.choice(sample.lanes)))
        whole = path.read_bytes()
        path.write_bytes(whole[: -self.rng.choice([5, 100])])
        return path, whole

    # Edits. Each leaves the sheet to be written.

    def add_sample(self) -> Edit:
        if not self._spares:
            return self.reorder()
        sample = self._receive()
        self.samples.insert(self.rng.randint(0, len(self.samples)), sample)
        return Edit(sample.lane_names(), False)

    def drop_sample(self) -> Edit:
        if len(self.samples) < 3:
            return self.reorder()
        sample = self.samples.pop(self.rng.randrange(len(self.samples)))
        if self.rng.random() < 0.5:
            shutil.rmtree(self.root / sample.folder)
        return Edit([], True)

    def reorder(self) -> Edit:
        self.rng.shuffle(self.samples)
        return Edit([], False)

    def rename_sample(self) -> Edit:
        sample = self.rng.choice(self.samples)
        sample.name = f"S{self._number()}"
        return Edit(sample.lane_names(), True)

    def swap_names(self) -> Edit:
        one, other = self.rng.sample(self.samples, 2)
        one.name, other.name = other.name, one.name
        return Edit(one.lane_names() + other.lane_names(), True)

    def change_sex(self) -> Edit:
        sample = self.rng.choice(self.samples)
        sample.sex = "XX" if sample.sex == "XY" else "XY"
        return Edit([], False)

    def change_libraries(self) -> Edit:
        sample = self.rng.choice(self.samples)
        sample.has_libraries = not sample.has_libraries
        return Edit(sample.lane_names(), True)

    def toggle_gvcf(self) -> Edit:
        others = [word for word in self.options if word != "--gvcf"]
        self.options = others + ["--gvcf"] * (others == self.options)
        return Edit([], False)

    def toggle_joint_option(self) -> Edit:
        self.joint_options ^= {self.rng.choice(JOINT_OPTIONS)}
        return Edit([], False)

    def split_lane(self, keep_rest: bool = True) -> Edit:
        sample = self.rng.choice(self.samples)
        lane = self.rng.choice(sample.lanes)
        mates = [text.splitlines(keepends=True) for text in self._read(sample, lane)]
        cut = len(mates[0]) // 8 * 4
        self._write(sample, lane, [b"".join(lines[:cut]) for lines in mates])
        if keep_rest:
            self._add_lane(sample, [b"".join(lines[cut:]) for lines in mates])
        return Edit(sample.lane_names(), True)

    def shorten_lane(self) -> Edit:
        return self.split_lane(keep_rest=False)

    def add_lane(self) -> Edit:
        sample = self.rng.choice(self.samples)
        texts, mark = self._read(sample, sample.lanes[0]), b"@%d:" % self._number()
        mates = [text.splitlines(keepends=True)[:400] for text in texts]
        for lines in mates:
            lines[::4] = [mark + name[1:] for name in lines[::4]]
        self._add_lane(sample, [b"".join(lines) for lines in mates])
        return Edit(sample.lane_names(), True)

    def drop_lane(self) -> Edit:
        """As the guide says, the others are then named one by one, so that none seems lost."""
        sample = self.rng.choice(self.samples)
        if len(sample.lanes) > 1:
            sample.is_pattern = False
            for path in self._files(sample, sample.lanes.pop(self.rng.randrange(2))):
                path.unlink()
        return Edit(sample.lane_names(), True)

    def edit_in_secret(self) -> Edit:
        """Changes some bases in the second quarter of one file, and keeps its size and date."""
        sample = self.rng.choice(self.samples)
        lane = self.rng.choice(sample.lanes)
        lines = self._read(sample, lane)[0].splitlines(keepends=True)
        for at in range(len(lines) // 16 * 4 + 1, len(lines) // 10 * 4, 4):
            lines[at] = lines[at].translate(bytes.maketrans(b"ACGT", b"CATG"))
        path, text = self._files(sample, lane)[0], b"".join(lines)
        was = path.stat()
        with open(path, "r+b") as file:
            file.write(gzip.compress(text, 0, mtime=0) if path.suffix == ".gz" else text)
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
        return Edit(sample.lane_names(), True)

    def swap_mates(self) -> Edit:
        """Two files of one size and date trade places."""
        sample = self.rng.choice(self.samples)
        first, second = self._files(sample, self.rng.choice(sample.lanes))
        first.rename(self.folder / "aside")
        second.rename(first)
        (self.folder / "aside").rename(second)
        return Edit(sample.lane_names(), True)

    # Chores that may come while the job runs.

    def _inputs(self) -> list[Path]:
        return [*self.root.glob("ref.fa*"), self.root / "samples.csv", self.root / "reads"]

    def chmod(self) -> None:
        run("chmod", "-R", self.rng.choice(["o-r", "o+r"]), *self._inputs())

    def hard_link(self) -> None:
        backup = self.folder / f"links-{self._number()}"
        backup.mkdir()
        run("cp", "-al", *self._inputs(), backup)

    def migrate(self) -> None:
        """As a tiering tool does: each lane gets a new inode, and keeps its date."""
        for path in sorted(self.root.glob("reads/*/*/lane-*")):
            shutil.copy2(path, self.folder / "migrated")
            (self.folder / "migrated").rename(path)

    # Chores between launches.

    def touch(self) -> None:
        run("find", *self._inputs(), "-type", "f", "-exec", "touch", "{}", "+")

    def _elsewhere(self) -> tuple[Path, Path]:
        was = self.root
        self.root = self.folder / self.rng.choice([".", "a b/c"]) / f"project-{self._number()}"
        self.root.parent.mkdir(parents=True, exist_ok=True)
        return was, self.root

    def move(self) -> None:
        run("mv", *self._elsewhere())

    def copy(self) -> None:
        """Work goes on in the copy."""
        run("cp", self.rng.choice(["-a", "-r"]), *self._elsewhere())

    def restore(self) -> None:
        """From tar, which rounds the dates, to the same place or another."""
        archive = self.folder / "project.tar"
        run("tar", "-cf", archive, "-C", self.root, ".")
        shutil.rmtree(self.root)
        if self.rng.random() < 0.5:
            self._elsewhere()
        self.root.mkdir()
        run("tar", "-xf", archive, "-C", self.root)
        archive.unlink()


EDITS = [Project.add_sample, Project.drop_sample] * 2
EDITS += [Project.reorder, Project.rename_sample, Project.swap_names, Project.change_sex]
EDITS += [Project.change_libraries, Project.toggle_gvcf, Project.split_lane, Project.shorten_lane]
EDITS += [Project.add_lane, Project.drop_lane, Project.swap_mates, *[Project.edit_in_secret] * 2]
EDITS += [Project.toggle_joint_option] * 2
RUNNING_CHORES = [Project.chmod, Project.hard_link, Project.migrate]
CHORES = [*RUNNING_CHORES, Project.touch, Project.move, Project.move, Project.copy, Project.restore]
