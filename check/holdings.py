"""Which reads the folders of a project hold, as other people's tools show it.

Each lane has twice as many reads as the one before, so a count of reads tells a set of lanes.
"""

from __future__ import annotations

import csv
import gzip
import hashlib
import json
import subprocess
from pathlib import Path
from typing import FrozenSet, Iterator, NamedTuple

from project import run

FOLDERS = "abcd"
LANES_A_DONOR = 3
MATES = ["R1", "R2"]

Lanes = FrozenSet[int]


class Held(NamedTuple):
    """One sample of an output or of a delivered folder."""

    name: str
    folder: str  # That of reads which its row has named.
    lanes: Lanes
    has_cram: bool
    evidence: str  # Its id.
    paths: int  # The digest of its row's absolute paths.


def lanes_of_donor(donor: int) -> list[int]:
    return [donor + len(FOLDERS) * place for place in range(LANES_A_DONOR)]


def file_name(lane: int, mate: str) -> str:
    """All donors' files have the same names."""
    return f"L{lane // len(FOLDERS)}_{mate}.fq.gz"


def lanes_with(reads: int) -> Lanes:
    return frozenset(lane for lane in range(reads.bit_length()) if reads // 2 >> lane & 1)


class Row(NamedTuple):
    """What a sheet says of one sample: a folder of reads, or else the id of some evidence."""

    folder: str = ""
    evidence: str = ""
    was: str = ""


def sheet_of(rows: dict[str, Row]) -> str:
    lines = ["patient,sample,evidence,was,lane,fastq_1,fastq_2"]
    for name, (folder, evidence, was) in rows.items():
        files = [f"reads/{folder}/*_{mate}.fq.gz" * bool(folder) for mate in MATES]
        lines.append(",".join([name, name, evidence, was, "1" * bool(folder), *files]))
    return "\n".join([*lines, ""])


def rows_in(sheet: str) -> dict[str, Row]:
    """Those of a sheet that logstep has written."""
    return {
        it["sample"]: Row(Path(it.get("fastq_1") or ".").parent.name, it["evidence"], it["was"])
        for it in csv.DictReader(sheet.splitlines())
    }


class Pool:
    """The reference and the lanes that all seeds share."""

    def __init__(self, program: Path, root: Path) -> None:
        shape = ["--patients", len(FOLDERS), "--genome-size", "20k", "--depth", 60]
        run(program, "simulate", "--output", root, "--task-pairs", 10**6, *shape)
        self.reference = root / "ref.fa"
        run(program, "index", self.reference)
        self.files: dict[tuple[int, str], bytes] = {}
        for donor, folder in enumerate(FOLDERS):
            (root / "reads" / folder).symlink_to(f"P{donor + 1:04}")
            for mate in MATES:
                whole = (root / "reads" / folder / f"00000_{mate}.fq.gz").read_bytes()
                lines = gzip.decompress(whole).splitlines(keepends=True)
                for lane in lanes_of_donor(donor):
                    self.files[lane, mate] = gzip.compress(b"".join(lines[: 4 << lane]))
                    del lines[: 4 << lane]
        # A manifest has only a digest of each sample's rows.
        (root / "sheet.csv").write_text(sheet_of({folder: Row(folder) for folder in FOLDERS}))
        line = ["call", "--reference=ref.fa", "--samples=sheet.csv", "--serial", "--output=all"]
        run(program, *line, cwd=root)
        entries = json.loads((root / "all/evidence/manifest.json").read_text())["samples"]
        self.folders = {it["paths"]["as_written"]["files"]: it["sample"] for it in entries}


class Holdings:
    """Reads one project."""

    def __init__(self, pool: Pool, root: Path) -> None:
        self._pool, self._root = pool, root
        self._lanes: dict[bytes, Lanes] = {}  # By the digest of a CRAM or of a file of evidence.

    def samples(self, output: Path) -> Iterator[Held]:
        manifest, table = output / "evidence/manifest.json", output / "qc.tsv"
        if not manifest.exists():
            return
        lines = table.read_text().splitlines() if table.exists() else []
        rows = csv.DictReader(lines, delimiter="\t")
        counted = {row["sample"]: lanes_with(int(row["reads"])) for row in rows}
        for entry in json.loads(manifest.read_text())["samples"]:
            name, evidence = entry["sample"], output / "evidence" / entry["file"]
            folder = self._pool.folders.get(entry["paths"]["as_written"]["files"])
            cram = output / "samples" / f"{name}.cram"
            # What is kept of an unfinished job has no table.
            lanes = counted.get(name) or (self.in_cram(cram) if cram.is_file() else None)
            if folder and lanes and evidence.is_file():
                self._lanes[digest(evidence)] = lanes
                paths = entry["paths"]["absolute"]["files"]
                yield Held(name, folder, lanes, bool(entry["cram"]), entry["xxh128"], paths)

    def in_cram(self, path: Path) -> Lanes:
        if digest(path) not in self._lanes:
            line = ["samtools", "view", "-c", "-F0x900", f"-T{self._pool.reference}", str(path)]
            counted = subprocess.run(line, capture_output=True)
            self._lanes[digest(path)] = lanes_with(0 if counted.returncode else int(counted.stdout))
        return self._lanes[digest(path)]

    def copies(self) -> dict[Path, tuple[str, Lanes]]:
        """Each CRAM and each file of evidence, even among a job's work, with its kind and lanes."""
        for manifest in self._root.rglob("manifest.json"):
            # A kill may have cut a draft short. Its list comes last.
            if manifest.stat().st_size and (manifest.parent.parent / "checksums.tsv").exists():
                list(self.samples(manifest.parent.parent))
        found = {}
        for path in self._root.rglob("*"):
            if path.suffix in (".cram", ".evidence", ".part") and path.is_file():
                if path.read_bytes().startswith(b"CRAM"):
                    found[path.relative_to(self._root)] = "reads", self.in_cram(path)
                elif digest(path) in self._lanes:
                    found[path.relative_to(self._root)] = "evidence", self._lanes[digest(path)]
        return found


def digest(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()
