#!/usr/bin/env python3
"""Runs schedules of every kind side by side, and sums up their verdicts.

Each seed draws its kind, and is run once. WORK/SEED.txt has its command and its verdict, and
WORK/SEED its record. An interrupted batch ends its schedules, and counts them as unfinished.

On a crowded machine, run the kinds on NFS, and `Gigabytes`, as a batch on cores of their own.
An emulated guest that gets half a core takes longer than the check waits.
"""

import argparse
import json
import math
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, namedtuple
from pathlib import Path

import cases
import needs

HERE = Path(__file__).resolve().parent
PORTS_A_SCHEDULE = 10

# `at_once` limits the kinds that take much memory, or several cores each.
Kind = namedtuple("Kind", "weight command at_once", defaults=[math.inf])
KINDS = {
    "Stream": Kind(12, "check.py --workload Stream"),
    "Attempts": Kind(6, "check.py --workload Attempts"),
    "Call": Kind(7, "check.py --workload Call"),
    "Files": Kind(6, "check.py --workload Files"),
    "Formats": Kind(4, "check.py --workload Formats"),
    "Gzip": Kind(4, "check.py --workload Gzip"),
    "Python": Kind(5, "check.py --workload Python"),
    "ChangingStream": Kind(7, "check.py --workload ChangingStream"),
    "ChangingCall": Kind(3, "check.py --workload ChangingCall"),
    "ChangingPython": Kind(3, "check.py --workload ChangingPython"),
    "short-cuts": Kind(4, "check.py --faults short-cuts"),
    "mounts": Kind(9, "check.py --faults mounts"),
    "mounts-overwrite": Kind(3, "check.py --faults mounts --workload ChangingStream"),
    "mounts-Python": Kind(1, "check.py --faults mounts --workload Python"),
    "mounts-Files": Kind(3, "check.py --faults mounts --workload Files"),
    "errors": Kind(6, "check.py --faults errors"),
    "errors-overwrite": Kind(3, "check.py --faults errors --workload ChangingStream"),
    "sickness": Kind(5, "check.py --faults sickness --workload Long"),
    "sickness-Call": Kind(2, "check.py --faults sickness --workload Call"),
    "Gigabytes": Kind(3, "check.py --workload Gigabytes", at_once=2),
    "nfs": Kind(3, "nfs.sh", at_once=2),
    "nfs-overwrite": Kind(2, "nfs.sh --workload ChangingSmall", at_once=1),
    "nfs-Python": Kind(2, "nfs.sh --workload SmallPython", at_once=1),
    "nfs-Python-overwrite": Kind(2, "nfs.sh --workload ChangingSmallPython", at_once=1),
    "nfs-Call": Kind(2, "nfs.sh --workload SmallCall", at_once=1),
    **{case.__name__: Kind(1, f"cases.py --case {case.__name__}") for case in cases.CASES},
    **{case.__name__: Kind(2, f"cases.py --case {case.__name__}") for case in cases.UPGRADES},
    "upgraded_for_real": Kind(5, "cases.py --case upgraded_for_real"),
    "python_under_slurm": Kind(5, "cases.py --case python_under_slurm"),
    "campaign_under_slurm": Kind(5, "cases.py --case campaign_under_slurm"),
}


class Schedule:
    def __init__(self, kind, seed, port, options):
        self.kind, self.port = kind, port
        self.folder, self.log = options.work / str(seed), options.work / f"{seed}.txt"
        program, *line = KINDS[kind].command.split()
        line = [HERE / program, *line, "--seed", seed, "--count", 1, "--port", port]
        line = list(map(str, [*line, "--binary", options.binary, "--work", options.work]))
        with open(self.log, "x") as log:
            print(kind, shlex.join(line), sep="\n", file=log, flush=True)
            self.process = subprocess.Popen(line, stdout=log, stderr=log, start_new_session=True)

    def finish(self):
        """Prints a failure. Of a clean schedule, keeps only the record."""
        if self.process.returncode:
            said = self.log.read_text().splitlines()[2:]
            print(f"{self.log} ({self.kind}):", *said[-12:], sep="\n  ", flush=True)
            return
        for path in self.folder.glob("*"):
            if path.is_dir():
                shutil.rmtree(path, ignore_errors=True)
            elif path.suffix != ".jsonl":
                path.unlink()


def run(options):
    kinds = [kind for kind in options.kinds or KINDS if kind not in options.without]
    seeds = range(options.seed, options.seed + options.count)
    weights = [KINDS[kind].weight for kind in kinds]
    waiting = [(random.Random(f"kind {s}").choices(kinds, weights)[0], s) for s in seeds]
    ports = {options.port + slot * PORTS_A_SCHEDULE for slot in range(options.jobs)}
    last_start, running = time.monotonic() + 60 * options.minutes, []
    try:
        while running or (waiting and time.monotonic() < last_start):
            for schedule in [it for it in running if it.process.poll() is not None]:
                running.remove(schedule)
                schedule.finish()
            busy = Counter(schedule.kind for schedule in running)
            ready = next((it for it in waiting if busy[it[0]] < KINDS[it[0]].at_once), None)
            free = ports - {schedule.port for schedule in running}
            if ready and free and time.monotonic() < last_start:
                waiting.remove(ready)
                running.append(Schedule(*ready, min(free), options))
            time.sleep(0.3)
    except KeyboardInterrupt:
        for schedule in running:
            schedule.process.terminate()
        for schedule in running:
            schedule.process.wait()


def sum_up(work):
    """Prints a table of schedules by kind, and the faults by name. Returns whether all passed."""
    rows, faults = {}, Counter()
    for log in sorted(work.glob("*.txt")):
        text = log.read_text()
        row = rows.setdefault(text.split("\n")[0], {"judged": 0, "faults": 0, "FAIL": [], "": []})
        verdict = re.search(r"^(ok|FAIL) +seed \d+.*", text, re.MULTILINE)
        if not verdict:
            row[""].append(log.stem)
            continue
        row["judged"] += 1
        row["FAIL"] += [log.stem] * (verdict[1] == "FAIL")
        if counted := re.search(r"(\d+) faults", verdict[0]):
            struck = ["(in cases.py)"] * int(counted[1])
        else:
            struck = verdict[0].rpartition(" s:")[2].split()
        row["faults"] += len(struck)
        faults.update(struck)
    print("| Kind | Judged | Faults | Failed | Without a verdict |\n" + "| --- " * 5 + "|")
    for kind, row in sorted(rows.items()):
        cells = kind, row["judged"], row["faults"], " ".join(row["FAIL"]), " ".join(row[""])
        print(f"| {' | '.join(map(str, cells))} |")
    failed = sum(len(row["FAIL"]) for row in rows.values())
    print(f"{sum(row['judged'] for row in rows.values())} judged, {failed} failed")
    print(f"{faults.total()} faults: {json.dumps(dict(faults.most_common()))}")
    return not any(row["FAIL"] or row[""] for row in rows.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="the folder for records")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=100, help="0 only sums up what has run")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start none after that")
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND", help=" ".join(KINDS))
    parser.add_argument("--without", nargs="+", choices=KINDS, metavar="KIND", default=[])
    parser.add_argument("--binary", type=Path, default=HERE.parent / "target/release/logstep")
    parser.add_argument("--port", type=int, default=27000, help="the first of ten for each job")
    options = parser.parse_args()
    options.work, options.binary = options.work.resolve(), options.binary.resolve()
    options.work.mkdir(parents=True, exist_ok=True)
    needs.require()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run(options)
    return sum_up(options.work)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
