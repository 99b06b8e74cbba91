"""Where one machine's time goes while a job runs on it. `host` records that, and `table` reads it.

It needs nothing of the program but its timeline's marks. Processor time comes from /proc, and calls
to storage from stopwatch.c.
"""

import mmap
import os
import re
import subprocess
import tempfile
import threading
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_SECONDS, LOOKS_A_SAMPLE = 0.5, 10
MARK = re.compile(r"timeline: (\w+)")
# As in stopwatch.c.
REQUESTS = "open create stat list read_input read write sync close rename remove"
CLASSES, FIRST_CLASS = 128, 3
CLIENT = "mfsmount"


class Sample(NamedTuple):
    """What has happened since the sample before. Processor time is in the kernel's ticks."""

    milliseconds: int
    # The nodes' threads that map, sort, merge and reduce.
    computing: int
    # The nodes' event loops and the host, which drive all links.
    links: int
    # The file system's client.
    client: int
    # This script.
    sampler: int
    # All else that kept the processor busy: the kernel, and whatever carries its packets.
    rest: int
    stolen: int
    idle: int
    # At how many of the LOOKS_A_SAMPLE a call to storage was under way.
    storage_looks: int
    input_kib: int
    other_kib: int


class Sampler:
    """Give the job `environment`, then `start` this, `note` each line of the job's, and `finish`."""

    def __init__(self, shared: Path) -> None:
        self.folder = tempfile.TemporaryDirectory()
        library, counts = (Path(self.folder.name, name) for name in ("stopwatch.so", "counts"))
        source = Path(__file__).with_name("stopwatch.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        counts.write_bytes(bytes(8 * (FIRST_CLASS + len(REQUESTS.split()) * CLASSES)))
        with counts.open("r+b") as file:
            self.counts = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.environment = {
            "LD_PRELOAD": str(library),
            "STOPWATCH_ROOT": str(shared),
            "STOPWATCH_COUNTS": str(counts),
        }
        self.speed = measure_speed()
        self.clients = [it for it in Path("/proc").glob("[0-9]*") if name_of(it) == CLIENT]
        self.samples: list[Sample] = []
        self.marks: list[tuple[int, str]] = []
        # The latest figure of each process and thread, which outlasts it.
        self.ticks: dict[Path, int] = {}
        self.nodes: set[Path] = set()
        self.storage_looks = 0
        self.is_over = threading.Event()

    def start(self, host: int) -> None:
        self.host, self.started = Path(f"/proc/{host}"), time.time()
        self.thread = threading.Thread(target=self._sample, daemon=True)
        self.thread.start()

    def note(self, line: str) -> bool:
        """Keeps a line if it is a mark of the timeline, and says whether it was."""
        if mark := MARK.search(line):
            self.marks.append((self._milliseconds(), mark[1]))
        return bool(mark)

    def finish(self) -> dict[str, Any]:
        self.is_over.set()
        self.thread.join()
        requests = {}
        for row, name in enumerate(REQUESTS.split()):
            first = FIRST_CLASS + row * CLASSES
            classes = enumerate(self.counts[first : first + CLASSES])
            requests[name] = [(number, calls) for number, calls in classes if calls]
        return {
            "started": self.started,
            "ticks_a_second": os.sysconf("SC_CLK_TCK"),
            "speed": self.speed,
            "samples": dict(zip(Sample._fields, zip(*self.samples, strict=True), strict=False)),
            "marks": self.marks,
            "requests": requests,
        }

    def _milliseconds(self) -> int:
        return round((time.time() - self.started) * 1000)

    def _sample(self) -> None:
        before = self._totals()._replace(milliseconds=0)
        while not self.is_over.is_set():
            for _ in range(LOOKS_A_SAMPLE):
                if not self.is_over.wait(SAMPLE_SECONDS / LOOKS_A_SAMPLE):
                    self.storage_looks += self.counts[0] > 0
            now = self._totals()
            self.samples.append(Sample(*(new - old for new, old in zip(now, before, strict=True))))
            before = now

    def _totals(self) -> Sample:
        with suppress(OSError):
            for children in self.host.glob("task/*/children"):
                self.nodes.update(Path("/proc", pid) for pid in children.read_text().split())
        loops = sum(self._ticks_of(node / "task" / node.name) for node in self.nodes)
        computing = sum(map(self._ticks_of, self.nodes)) - loops
        links = loops + self._ticks_of(self.host)
        client, own = sum(map(self._ticks_of, self.clients)), self._ticks_of(Path("/proc/self"))
        machine = map(int, Path("/proc/stat").read_text().split()[1:9])
        user, nice, system, idle, waiting, hard, soft, stolen = machine
        return Sample(
            milliseconds=self._milliseconds(),
            computing=computing,
            links=links,
            client=client,
            sampler=own,
            rest=user + nice + system + hard + soft - computing - links - client - own,
            stolen=stolen,
            idle=idle + waiting,
            storage_looks=self.storage_looks,
            input_kib=self.counts[1] >> 10,
            other_kib=self.counts[2] >> 10,
        )

    def _ticks_of(self, process: Path) -> int:
        with suppress(OSError, IndexError):
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            self.ticks[process] = int(fields[11]) + int(fields[12])
        return self.ticks.get(process, 0)


def name_of(process: Path) -> str:
    with suppress(OSError):
        return (process / "comm").read_text().strip()
    return ""


def measure_speed() -> float:
    """How many MB this machine deflates in a second."""
    text = str(list(range(400_000))).encode()
    began = time.monotonic()
    zlib.compress(text)
    return round(len(text) / 1e6 / (time.monotonic() - began), 2)
