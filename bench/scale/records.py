"""One job on many machines, as `host` and `server` have recorded it.

All times are seconds since the first machine started its command, so the clocks must agree.
"""

import bisect
import json
import math
import tarfile
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path, PurePath
from typing import Any

from sampler import LOOKS_A_SAMPLE, Sample

COMPUTING, SENDING, STORAGE = "computing", "sending", "in calls to storage"
STOLEN, MEASURING = "taken by the hypervisor", "measuring"
FOR_THE_SERVER = "its turn at the busy server"
# What an idle machine waits for, by its latest mark.
AWAITED = {
    "Start": "the first epoch",
    "Load": "the index from its peers",
    "Map": "tasks",
    "Survey": "a wave's plan",
    "Sample": "a wave's plan",
    "Shuffle": "pairs from its peers",
    "Reduce": "others' reducers",
    "Calls": "others' reducers",
    "Save": "others' reducers",
    "Write": "others' writes, and the commit",
    "Committed": "tasks or the next wave",
    "Assemble": "the output's assembly",
    "Sealed": "the last check",
    "Exit": "its exit",
}
# The server's link counts as busy from this share of its rate on.
BUSY_SHARE = 0.8


def files_in(source: Path) -> Iterator[tuple[PurePath, bytes]]:
    """Those of a folder, or of an archive."""
    if source.is_dir():
        yield from ((path, path.read_bytes()) for path in source.rglob("*") if path.is_file())
        return
    with tarfile.open(source) as archive:
        for member in archive:
            if file := archive.extractfile(member):
                yield PurePath(member.name), file.read()


class Link:
    """The bytes that the server's busiest link has received and sent."""

    def __init__(self, counters: str, started: float, bytes_a_second: float) -> None:
        rows = [row for line in counters.splitlines() if len(row := line.split()) == 4]
        busiest = max(rows, key=lambda row: int(row[2]) + int(row[3]))[1]
        rows = [row for row in rows if row[1] == busiest]
        self.times = [float(row[0]) - started for row in rows]
        self.totals = [(int(row[2]), int(row[3])) for row in rows]
        self.rate = bytes_a_second

    def traffic(self, start: float, end: float) -> tuple[int, int]:
        first, last = (
            self.totals[max(bisect.bisect(self.times, at) - 1, 0)] for at in (start, end)
        )
        return last[0] - first[0], last[1] - first[1]

    def is_busy(self, at: float) -> bool:
        """Whether it was, either way, in the three seconds around a moment."""
        return max(self.traffic(at - 1.5, at + 1.5)) >= 3 * BUSY_SHARE * self.rate


@dataclass
class Stretch:
    """One sample of a machine, with its seconds by what they went to."""

    start: float
    end: float
    sample: Sample
    seconds: dict[str, float]


class Machine:
    def __init__(self, record: dict[str, Any], log: str, run: "Run") -> None:
        profile = record["profile"]
        lines = (line.partition(" ") for line in log.splitlines())
        self.log = [(float(at) - run.started, text) for at, _, text in lines]
        self.index, self.speed, self.requests = (
            record["index"],
            profile["speed"],
            profile["requests"],
        )
        self.status = record["status"]
        planned = [at for kind, _, at in record["faults"] if kind != "timed out"]
        self.is_lost, self.lost_at = bool(planned), min(planned, default=math.inf) - run.started
        self.cores, self.nodes = record["cores"], record["nodes"]
        self.started, self.ended = profile["started"] - run.started, record["ended"] - run.started
        self.marks = [(self.started + at / 1000, name) for at, name in profile["marks"]]
        # Nodes leave no mark when a wave is over, so the log's records stand in.
        self.steps = [(self.started, "Start"), *(it for it in self.marks if it[1] in AWAITED)]
        self.steps += [(at, "Committed") for at, _ in run.waves] + [(run.sealed, "Sealed")]
        self.steps.sort()
        self.stretches: list[Stretch] = []
        start = self.started
        for sample in map(Sample, *(profile["samples"][name] for name in Sample._fields)):
            end = start + sample.milliseconds / 1000
            self.stretches.append(Stretch(start, end, sample, self._split(sample, start, end, run)))
            start = end

    def said(self, words: str) -> list[float]:
        return [at for at, text in self.log if words in text]

    def marked(self, name: str) -> list[float]:
        return [at for at, mark in self.marks if mark == name]

    def seconds(self, start: float, end: float) -> dict[str, float]:
        """What the time between two moments went to."""
        found: dict[str, float] = defaultdict(float)
        for stretch in self.stretches:
            if (overlap := min(end, stretch.end) - max(start, stretch.start)) > 0:
                for use, seconds in stretch.seconds.items():
                    found[use] += seconds * overlap / (stretch.end - stretch.start)
        return found

    def _split(self, sample: Sample, start: float, end: float, run: "Run") -> dict[str, float]:
        stalled = sample.idle * sample.storage_looks / LOOKS_A_SAMPLE
        step = self.steps[max(bisect.bisect(self.steps, ((start + end) / 2, "")) - 1, 0)][1]
        is_behind_server = step != "Start" and run.link.is_busy((start + end) / 2)
        ticks = {
            COMPUTING: sample.computing,
            SENDING: sample.links + sample.rest,
            STORAGE: sample.client + stalled,
            STOLEN: sample.stolen,
            MEASURING: sample.sampler,
            FOR_THE_SERVER if is_behind_server else AWAITED[step]: sample.idle - stalled,
        }
        total = sum(ticks.values()) or 1
        return {use: count / total * (end - start) for use, count in ticks.items()}


class Run:
    """`name` is the run's folder and the part's name, such as calm/1-campaign_cohort."""

    def __init__(self, source: Path, name: str, server_mbit: float) -> None:
        by_folder, logs, counters = {}, {}, ""
        # A job that was given up has none.
        self.report: dict[str, Any] = {}
        for path, content in files_in(source):
            if path.name == "links.tsv":
                counters += content.decode()
            elif path.match(f"{name}.json"):
                by_folder[path.parent] = json.loads(content)
            elif path.match(f"{name}.log"):
                logs[path.parent] = content.decode()
            elif path.match(f"{name}.job"):
                self.report = json.loads(content)
        by_folder = {folder: it for folder, it in by_folder.items() if "profile" in it}
        records = list(by_folder.values())
        if not (records and counters):
            raise SystemExit(f"{source} lacks {name}.json or links.tsv")
        self.started = min(record["started"] for record in records)
        self.hosts, self.options = records[0]["hosts"], records[0]["options"]
        self.link = Link(counters, self.started, server_mbit * 125_000)
        timeline = self.report.get("timeline", [])
        events = [(it["unix_ms"] / 1000 - self.started, it) for it in timeline]
        # When each was committed.
        self.waves = [(at, event) for at, event in events if event["event"] == "wave"]
        self.sealed = events[-1][0] if events else math.inf
        self.machines = [
            Machine(it, logs.get(folder, ""), self) for folder, it in by_folder.items()
        ]
        self.survivors = [machine for machine in self.machines if not machine.is_lost]
        self.ended = max(machine.ended for machine in self.survivors)

    def stage_at(self, moment: float) -> int | None:
        """That of the next wave to be committed."""
        return next((wave["stage"] for at, wave in self.waves if at >= moment), None)
