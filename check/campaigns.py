#!/usr/bin/env python3
"""Takes `logstep call` through seeded histories of faults, edits and chores, and judges each.

Needs root, for each history's own namespaces, and a C compiler. A seed fixes the project and much
of what happens to it, though not the timing. WORK/SEED.jsonl is its record. A history that fails
also keeps its folder.
"""

from __future__ import annotations

import argparse
import math
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import record
from history import History
from history_promises import PROMISES, judge, unnoticed_forgeries
from project import run
from venues import VENUES

ALONE = ["unshare", "--pid", "--net", "--mount-proc", "--fork", "--kill-child"]
NAMES = [promise.__name__ for promise in PROMISES]


def verdict(path: Path, promises: list[str]) -> bool:
    events = record.load(path)
    breaches = [breach for breach in judge(events) if breach[0] in promises]
    if not breaches and promises == NAMES:
        breaches = [("the judge missed", what) for what in unnoticed_forgeries(events)]
    lines = [f"{'FAIL' if breaches else 'ok  '} {path} at {events[0]['program']}"]
    lines[0] += f", {events[-1]['t'] - events[0]['t']:.0f} s"
    print(*lines, *(f"{name}: {breach}" for name, breach in breaches), sep="\n     ", flush=True)
    return not breaches


def sum_up(paths: list[Path]) -> None:
    events = [event for path in paths for event in record.load(path)]
    for kind in ("history", "launch", "exit", "reuse", "deliver", "fault", "edit", "chore"):
        names = Counter(it.get("name", it.get("status")) for it in record.select(events, kind))
        details = ", ".join(f"{name}: {n}" for name, n in names.most_common() if name is not None)
        print(f"{kind}: {sum(names.values())}", f"({details})" * bool(details))
    arrivals = [it for it in record.select(events, "folder", when="during") if it["files"]]
    print(f"folders seen to appear: {len(arrivals)}")


def run_apart(seed: int, options: argparse.Namespace, last_start: float) -> bool | None:
    if time.monotonic() > last_start:
        return None
    line = [*ALONE, sys.executable, __file__, *sys.argv[1:], "--inside", str(seed)]
    subprocess.run(line, check=False)
    folder, path = options.work / str(seed), options.work / f"{seed}.jsonl"
    (folder / "record.jsonl").rename(path)
    is_clean = verdict(path, options.promises)
    if is_clean:
        shutil.rmtree(folder)
    return is_clean


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="the folder for records")
    parser.add_argument("--binary", type=Path, default=Path("target/release/logstep"))
    parser.add_argument("--release", type=Path, help="0.1.0, to begin a quarter of the histories")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="0 judges the records in WORK")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start none after that")
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    parser.add_argument("--venue", choices=VENUES, default="loopback", help="nfs is for nfs.sh")
    parser.add_argument("--without", nargs="+", default=[], help="edits, chores or faults")
    parser.add_argument("--promises", nargs="+", choices=NAMES, default=NAMES, help="default: all")
    parser.add_argument("--inside", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.work = options.work.resolve()
    if options.inside is not None:
        run("ip", "link", "set", "lo", "up")
        folder = options.work / str(options.inside)
        folder.mkdir(parents=True)
        release = options.release and options.release.resolve()
        program, venue = options.binary.resolve(), VENUES[options.venue](folder)
        History(options.inside, program, release, folder, options.without, venue).run()
        return True

    last_start = time.monotonic() + 60 * options.minutes
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda seed: run_apart(seed, options, last_start), seeds))
    records = sorted(options.work.glob("*.jsonl"))
    verdicts = verdicts or [verdict(path, options.promises) for path in records]
    sum_up(records)
    print(f"{verdicts.count(True)} held, {verdicts.count(False)} failed")
    return False not in verdicts


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
