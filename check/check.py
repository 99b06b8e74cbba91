#!/usr/bin/env python3
"""Runs logstep under seeded faults, and holds what a user sees against what is promised.

Needs root, loop devices and the rig. A seed fixes the job and the faults, though not their timing.
Every clean record is also doctored, to show that the checker would have objected.
"""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import faults
import forgeries
import needs
import promises
import record
import schedule
import sites

ROOT = Path(__file__).resolve().parent.parent


def verdict(path):
    """Prints one record's verdict, and returns whether it is clean."""
    events = record.load(path)
    job = record.select(events, "job")[0]
    breaches = promises.judge(events)
    if not breaches:
        breaches = [("the checker missed", what) for what in forgeries.unnoticed(events)]
    names = " ".join(fault["name"] for fault in record.select(events, "fault"))
    print(
        f"{'FAIL' if breaches else 'ok  '} seed {job['seed']} at {job['version']}:",
        f"{job['workload']} on {job['site']}, {events[-1]['t'] - job['t']:.0f} s: {names}",
        *(f"\n     {promise}: {breach}" for promise, breach in breaches),
        flush=True,
    )
    return not breaches


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="how many seeds to run")
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/logstep")
    parser.add_argument("--work", type=Path, help="the folder for records; default: a new one")
    parser.add_argument("--port", type=int, default=27000, help="the first of ten ports")
    parser.add_argument("--faults", choices=faults.SPECIAL, help="default: all the usual ones")
    parser.add_argument("--workload", choices=schedule.WORKLOADS, help="default: Stream or Call")
    # Gains a check on a real NFS client; nothing was timed. Off, because it works only in that
    # guest. nfs.sh turns it on. See journal/independent-check.md.
    parser.add_argument("--nfs", action="store_true", help="for nfs.sh, inside its guest")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD", help="run nothing")
    options = parser.parse_args()
    if options.judge:
        return all([verdict(path) for path in options.judge])

    needs.require(needs.PROGRAMS)
    sites.hide_mounts()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    work = (options.work or Path(tempfile.mkdtemp(prefix="logstep-check-"))).resolve()
    print(f"records are in {work}", flush=True)
    version = sites.run("git", "-C", ROOT, "rev-parse", "--short", "HEAD")
    clean = True
    for seed in range(options.seed, options.seed + options.count):
        folder = work / str(seed)
        folder.mkdir(parents=True)
        # A copy, so that a rebuild cannot change the program in the middle of a schedule.
        binary = Path(shutil.copy(options.binary, folder / "logstep"))
        choices = options.faults, options.workload, options.nfs
        schedule.run(seed, binary, folder, options.port, version, *choices)
        binary.unlink()
        clean &= verdict(folder / "record.jsonl")
    return clean


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
