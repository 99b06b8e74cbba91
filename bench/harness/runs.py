"""Alternating runs, and ratios that never hide the worst of them."""

import json
import os
import platform
import re
import resource
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from . import tools


def timed(action, *arguments):
    """Calls `action`. Returns the wall time, and the CPU time of the processes that it ran.

    If the action returns a dictionary of figures of its own, they are added.
    """
    os.sync()  # An earlier run's writes must not be flushed on this one's time.
    cpu, start = _children_cpu(), time.monotonic()
    figures = action(*arguments)
    times = {"seconds": time.monotonic() - start, "cpu_seconds": _children_cpu() - cpu}
    return times | figures if isinstance(figures, dict) else times


def job(command, folder, run=tools.run):
    """Times one logstep job from scratch, with its output in `folder`/out. Adds its report."""
    tools.fresh(folder)
    result = timed(run, *command, "--output", folder / "out", "--quiet")
    return result | {"report": json.loads((folder / "out.state" / "report.json").read_text())}


def forecast(command):
    """The bytes that `--dry-run` says this logstep job will move through storage."""
    said = tools.run(*command, "--dry-run")
    number, prefix = re.search(r"^traffic +about ([\d.]+) (.)iB", said, re.MULTILINE).groups()
    return round(float(number) * 1024 ** " KMGT".index(prefix))


def forecast_ratio(results):
    moved = [it["storage_read_bytes"] + it["storage_written_bytes"] for it in results]
    return Ratio.of("--dry-run's forecast over the bytes moved", column(results, "forecast"), moved)


def alternate(contenders, repeats):
    """Runs each contender in turn, `repeats` times over. Returns each one's list of results."""
    results = {name: [] for name in contenders}
    for repeat in range(1, repeats + 1):
        for name, contender in contenders.items():
            results[name].append(contender())
            tools.say(
                f"run {repeat} of {repeats}: {name} took {results[name][-1]['seconds']:.2f} s"
            )
    return results


def read_all(paths):
    """Gives every contender the same warm cache. Returns the bytes a second of a second reading."""
    sizes, piece = {path: path.stat().st_size for path in paths}, 64 << 20
    pieces = [(path, start) for path, size in sizes.items() for start in range(0, size, piece)]

    def read(place):
        with open(place[0], "rb", buffering=0) as file:
            file.seek(place[1])
            buffer, left = bytearray(1 << 20), piece
            while left > 0 and (got := file.readinto(buffer)):
                left -= got

    with ThreadPoolExecutor(tools.CORES) as pool:
        for _ in range(2):
            start = time.monotonic()
            list(pool.map(read, pieces))
    return sum(sizes.values()) / (time.monotonic() - start)


def column(results, key="seconds"):
    return [result[key] for result in results]


@dataclass
class Ratio:
    """One ratio for each round of alternating runs, held against a goal."""

    what: str
    values: list
    at_most: float | None = None
    at_least: float | None = None

    @classmethod
    def of(cls, what, numerators, denominators, **goal):
        return cls(what, [a / b for a, b in zip(numerators, denominators, strict=True)], **goal)

    def __str__(self):
        median = f"{self.what}: {statistics.median(self.values):.2f}x"
        least, most = min(self.values), max(self.values)
        if self.at_most:
            verdict = "met" if most <= self.at_most else "MISSED"
            return f"{median}, worst {most:.2f}x (at most {self.at_most}x: {verdict})"
        if self.at_least:
            verdict = "met" if least >= self.at_least else "MISSED"
            return f"{median}, worst {least:.2f}x (at least {self.at_least}x: {verdict})"
        return f"{median}, from {least:.2f}x to {most:.2f}x"


def publish(options, results, plot, headlines):
    """Saves the results and the plot, then prints the headlines, last of all."""
    folder = options.work if options.small else tools.ROOT / "bench" / "results"
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{options.name}.json"
    settings = {k: v for k, v in vars(options).items() if isinstance(v, (int, float, str))}
    record = {
        "headlines": list(map(str, headlines)),
        "commit": tools.shell("git describe --always --dirty || true", cwd=tools.ROOT).strip(),
        "machine": {"cores": tools.CORES, "architecture": platform.machine()},
        "settings": settings,
        "results": results,
    }
    path.write_text(json.dumps(record, indent=1, default=asdict) + "\n")
    path.with_suffix(".svg").write_text(plot)
    tools.say(f"\nThe results are in {path}, and the plot is beside them.")
    tools.say("\n".join(record["headlines"]))


class IdleCores:
    """A context manager that notes how long our cores have been idle, ten times a second."""

    def __enter__(self):
        self.samples, self.done = [], threading.Event()
        self.cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self.thread = threading.Thread(target=self._watch)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.done.set()
        self.thread.join()

    def share_of_last(self, seconds):
        end, idle_at_end = self.samples[-1]
        start, idle_at_start = min(self.samples[:-1], key=lambda it: abs(end - seconds - it[0]))
        return (idle_at_end - idle_at_start) / (end - start) / len(self.cores)

    def _watch(self):
        self._sample()
        while not self.done.wait(0.1):
            self._sample()
        self._sample()

    def _sample(self):
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        # The two columns are idle and iowait.
        ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in self.cores)
        self.samples.append((time.monotonic(), ticks / os.sysconf("SC_CLK_TCK")))


def _children_cpu():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
