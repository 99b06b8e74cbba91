#!/usr/bin/env python3
"""Revises a tiny study again and again, and holds each `logstep call` against a run from scratch.

The histories of campaigns.py have many faults and a few edits. These have many edits, of all that
decides the answer, among several outputs and destinations that feed each other by `--reuse`.
Edits are taken back, reads go to tape and return, and launches are cut short or undone.

Needs samtools. WORK/SEED.jsonl is a seed's record. One that fails keeps its folder.
"""

from __future__ import annotations

import argparse
import copy
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterator, NamedTuple

import processes
from project import Answer, delivered, digests, run
from record import Record
from study import REVISIONS, SIMPLE, Revision, Study, draw_study, encode

PATIENCE_SECONDS = 150
OUTPUTS = ["out1", "out2", "out3"]
DESTINATIONS = ["delivered1", "delivered2"]


class Folder:
    """Keeps a study's inputs on disk, and touches only those that have changed."""

    def __init__(self, program: Path, root: Path, has_one_date: bool = False) -> None:
        self._program, self.root, self._has_one_date = program, root, has_one_date
        self._files: dict[str, bytes] = {}
        self._indexed = ("", "")

    def write(self, study: Study, gone: set[str], keep_dates: bool) -> None:
        files = {name: it for name, it in study.files().items() if gone.isdisjoint(name.split("/"))}
        for name in self._files.keys() - files.keys():
            (self.root / name).unlink()
        for name, contents in files.items() - self._files.items():
            path = self.root / name
            path.parent.mkdir(parents=True, exist_ok=True)
            was = path.stat() if keep_dates and path.exists() else None
            path.write_bytes(contents)
            if self._has_one_date:
                os.utime(path, (10**9, 10**9))
            elif was:
                os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
        self._files = files
        if self._indexed != (study.reference, study.index_option):
            # An index keeps its kind unless another is named.
            option = study.index_option or ("--full" if self._indexed[1] else "")
            self._indexed = study.reference, study.index_option
            run(self._program, "index", "ref.fa", *option.split(), cwd=self.root)

    def holdings(self) -> dict[str, dict[str, str]]:
        """The digests in each output and each delivered folder."""
        folders = [self.root / name for name in OUTPUTS]
        folders += self.root.glob("delivered?/[!._]*")
        return {str(it.relative_to(self.root)): digests(it) for it in folders if it.exists()}


def folders_in_the_way(said: str) -> list[str]:
    return sorted(set(re.findall(r"(delivered\d/[^/\n]+?) was made from other inputs", said)))


def breaches(call: dict[str, Any], wanted: dict[str, dict[str, str]]) -> Iterator[str]:
    """Holds the record of one call against an answer."""
    status, before, after = call["status"], call["before"], call["after"]
    for name in sorted({*before, *after, *wanted}):
        was, now = before.get(name), after.get(name)
        may_change = name in wanted and (was is None or "--overwrite" in call["line"])
        may_change &= was is None or name in OUTPUTS
        if now != was and status and now in call["interrupted"].get(name, []):
            continue  # That launch had sealed it, and this one has put it in place.
        if now != was and not may_change:
            yield f"{name} was changed"
        elif name in wanted and now != wanted[name] and (status == 0 or now not in (was, None)):
            wrong = sorted({file for file, _ in (now or {}).items() ^ wanted[name].items()})
            yield f"a wrong answer in {name}, with status {status}: {wrong}"
    for donor, crams in call["crams_of_gone_reads"].items():
        had, has = (
            any(it in crams for files in held.values() for it in files.values())
            for held in (before, after)
        )
        if had and not has and not call["signal"]:
            yield f"the last copy of {donor}'s reads was deleted"
    may_refuse = call["may_refuse"] or bool(folders_in_the_way(call["said"]))
    allowed = [0, *[1] * may_refuse, *[75, -call["signal"]] * bool(call["signal"])]
    if status not in allowed or "panicked" in call["said"]:
        yield f"status {status}: {call['said'][-600:]}"
    yield from call["flaws"]


class Call(NamedTuple):
    process: subprocess.Popen[str]
    before: dict[str, dict[str, str]]
    answers: list[dict[str, dict[str, str]]]  # Any one of them is right.


class Breach(Exception):
    """Ends a seed, so that its folder stays as it is."""


class Revisions:
    def __init__(self, seed: int, program: Path, work: Path) -> None:
        self.rng, self.program, folder = random.Random(seed), program, work / str(seed)
        folder.mkdir(parents=True)
        self.record = Record(work / f"{seed}.jsonl")
        shape = ["--patients", 5, "--genome-size", "30k", "--depth", 8, "--task-pairs", 400]
        run(program, "simulate", "--output", folder / "simulated", "--seed", seed, *shape)
        self.study = draw_study(self.rng, folder / "simulated")
        self.earlier: list[Study] = []
        self.project = Folder(program, folder / "project", has_one_date=self.rng.random() < 0.3)
        self.twin = Folder(program, folder / "twin")  # The same inputs, of which none ever goes.
        self.gone: set[str] = set()
        self.crams: dict[str, list[str]] = {}  # The digest of each that a donor has had.
        self.output, self.destination = OUTPUTS[0], self.rng.choice(["", *DESTINATIONS])
        self.reused: list[str] = []
        self.serial_outputs: set[str] = set()  # No job with a state folder may replace these.
        self.interrupted: dict[str, list[dict[str, str]]] = {}  # What each output was to be.
        self.answer = Answer({}, {})
        self.usual_seconds = 1.0

    def find_answer(self) -> None:
        root = self.twin.root
        self.twin.write(self.study, set(), keep_dates=False)
        line = [*self.study.arguments(), "--serial", "--output=out", "--deliver=delivered"]
        run(self.program, *line, cwd=root)
        self.answer = Answer(digests(root / "out"), delivered(root / "delivered"))
        for name in ("out", "delivered"):
            shutil.rmtree(root / name)
        for sample in self.study.samples:
            if cram := self.answer.files.get(f"samples/{sample.name}.cram"):
                self.crams.setdefault(sample.donor, []).append(cram)

    def apply(self, revisions: list[Revision]) -> None:
        """Revises the study, but not yet its files, unless a run from scratch would refuse it."""
        self.earlier.append(copy.deepcopy(self.study))
        for revision in revisions:
            revision(self.study, self.rng)
            self.record.add("edit", name=revision.__name__)
        try:
            self.find_answer()
        except RuntimeError as refusal:
            self.record.add("senseless", said=str(refusal))
            self.study = self.earlier.pop()
            self.find_answer()

    def revise(self) -> None:
        rng = self.rng
        if self.earlier and rng.random() < 0.2:
            self.study = copy.deepcopy(rng.choice(self.earlier[-3:]))
            self.record.add("edit", name="take_back")
        self.apply(rng.choices(REVISIONS, k=rng.choice([0, 1, 1, 1, 2, 3])))
        if rng.random() < 0.3:
            self.gone = {it.donor for it in self.study.samples if it.may_go} - self.gone
            self.record.add("gone", donors=sorted(self.gone))
        self.project.write(self.study, self.gone, keep_dates=rng.random() < 0.5)

    def delete_output(self, with_state: bool) -> None:
        self.record.add("delete", name=self.output, with_state=with_state)
        for name in [self.output, *[f"{self.output}.state"] * with_state]:
            shutil.rmtree(self.project.root / name, ignore_errors=True)

    def choose_folders(self) -> None:
        rng, root = self.rng, self.project.root
        if rng.random() < 0.25:
            self.destination = rng.choice(["", *DESTINATIONS])
        if rng.random() < 0.35:
            self.output = rng.choice(OUTPUTS)
            if rng.random() < 0.6:
                self.delete_output(with_state=rng.random() < 0.7)
            sources = [it for it in OUTPUTS + DESTINATIONS if (root / it).exists()]
            self.reused = rng.sample(sources, min(len(sources), rng.choice([0, 1, 1, 2, 3])))

    def flaws(self) -> Iterator[str]:
        for name in OUTPUTS + DESTINATIONS:
            if any((self.project.root / name).glob("[!.]*")):
                try:
                    run(self.program, "verify", name, cwd=self.project.root)
                except RuntimeError as flaw:
                    yield str(flaw)

    def wanted(self) -> dict[str, dict[str, str]]:
        folders = self.answer.folders if self.destination else {}
        delivered = {f"{self.destination}/{name}": files for name, files in folders.items()}
        return {self.output: self.answer.files, **delivered}

    def start(self, *options: str) -> Call:
        line = [str(self.program), *self.study.arguments(), f"--output={self.output}", *options]
        line += [f"--reuse={it}" for it in self.reused]
        line += [f"--deliver={self.destination}"] * bool(self.destination)
        before = self.project.holdings()
        process = subprocess.Popen(line, cwd=self.project.root, stderr=subprocess.PIPE, text=True)
        return Call(process, before, [self.wanted()])

    def judge(self, call: Call, may_refuse: bool = True, ending: int = 0) -> int:
        """Awaits, records and judges a command. `ending` is a signal that it has been sent."""
        try:
            said = call.process.communicate(timeout=PATIENCE_SECONDS)[1]
        except subprocess.TimeoutExpired:
            processes.send(processes.family(call.process.pid), signal.SIGKILL)
            said, ending = f"{call.process.communicate()[1]}(it hung)", 0
        gone = self.gone & {sample.donor for sample in self.study.samples}
        self.record.add(
            "call",
            line=call.process.args,
            signal=ending,
            may_refuse=may_refuse,
            status=call.process.returncode,
            said=said,
            before=call.before,
            after=self.project.holdings(),
            answers=call.answers,
            interrupted=self.interrupted,
            crams_of_gone_reads={donor: self.crams.get(donor, []) for donor in gone},
            flaws=list(self.flaws()),
        )
        if found := min(
            (list(breaches(self.record.events[-1], it)) for it in call.answers), key=len
        ):
            raise Breach("\n     ".join(found))
        if call.process.returncode == 0:
            self.interrupted.pop(self.output, None)
        return call.process.returncode

    def call(self, *options: str, may_refuse: bool = True) -> int:
        """A delivered folder that is in the way is moved, and the command is given again."""
        start = time.monotonic()
        status = self.judge(self.start(*options), may_refuse)
        said = self.record.events[-1]["said"]
        if "saved phase" in said:
            self.usual_seconds = time.monotonic() - start
        if status and "--overwrite" in options and (names := folders_in_the_way(said)):
            self.record.add("move", names=names)
            aside = self.project.root / f"moved-{len(self.record.events)}"
            aside.mkdir()
            for name in names:
                shutil.move(self.project.root / name, aside)
            return self.call(*options, may_refuse=may_refuse)
        return status

    def start_and_wait(self) -> Call:
        """Returns at some moment of the launch."""
        overwrite = ["--overwrite"] * (self.rng.random() < 0.8)
        call = self.start("--threads=1", "--save-every=20ms", *overwrite)
        time.sleep(self.rng.uniform(0, 0.8) * self.usual_seconds)
        return call

    def interrupt(self) -> None:
        call, ending = self.start_and_wait(), self.rng.choice([signal.SIGKILL, signal.SIGINT])
        processes.send(processes.family(call.process.pid), ending)
        if self.judge(call, ending=ending):
            self.interrupted.setdefault(self.output, []).append(self.answer.files)
        if self.rng.random() < 0.3:
            line = [str(self.program), "undo", f"{self.output}.state"]
            done = subprocess.run(line, cwd=self.project.root, capture_output=True, text=True)
            self.record.add("undo", status=done.returncode, said=done.stdout + done.stderr)

    def revise_midway(self) -> None:
        """The answer may be that from before the edit or after, though a node starts after it."""
        earlier = self.wanted()
        self.apply([self.rng.choice(SIMPLE)])
        self.record.add("midway")
        call = self.start_and_wait()
        call.answers.append(earlier)
        self.project.write(self.study, self.gone, keep_dates=False)
        if self.rng.random() < 0.5:
            processes.send(processes.nodes(call.process.pid), signal.SIGKILL)
        self.judge(call)

    def run_serially(self) -> None:
        if self.call("--serial", *["--overwrite"] * (self.rng.random() < 0.8)) == 0:
            self.serial_outputs.add(self.output)

    def finish(self) -> None:
        """After each refusal the user gives way a little more, until nothing can excuse one."""
        options = ["--threads=2", f"--nodes={self.rng.randint(1, 2)}"]
        has_excuse = bool(self.reused) or self.output in self.serial_outputs
        if status := self.call(*options):
            status = self.call(*options, "--overwrite", may_refuse=has_excuse or bool(self.gone))
        if status and self.gone:
            self.gone = set()
            self.record.add("gone", donors=[])
            self.project.write(self.study, self.gone, keep_dates=False)
            status = self.call(*options, "--overwrite", may_refuse=has_excuse)
        if self.output in self.serial_outputs and status:
            self.serial_outputs.remove(self.output)
            self.delete_output(with_state=False)
        if status:
            self.reused = []
            status = self.call(*options, "--overwrite", may_refuse=False)
        if not status and self.rng.random() < 0.3 and self.output not in self.reused:
            self.call(*options, may_refuse=bool(self.gone))

    def run(self, steps: int) -> None:
        for _ in range(steps):
            self.revise()
            self.choose_folders()
            ways = [self.finish, self.interrupt, self.revise_midway, self.run_serially]
            self.rng.choices(ways, [12, 5, 3, 1])[0]()


def run_seed(options: argparse.Namespace, last_start: float, seed: int) -> bool | None:
    if time.monotonic() > last_start:
        return None
    encode.cache_clear()
    revisions, breach = Revisions(seed, options.binary.resolve(), options.work.resolve()), ""
    try:
        revisions.run(options.steps)
        shutil.rmtree(options.work / str(seed))
    except Breach as found:
        breach = f"\n     {found}"
    calls = sum(event["kind"] == "call" for event in revisions.record.events)
    print(f"{'FAIL' if breach else 'ok  '} seed {seed}: {calls} calls{breach}", flush=True)
    return not breach


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="the folder for records")
    parser.add_argument("--binary", type=Path, default=Path("target/release/logstep"))
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="how many seeds to run")
    parser.add_argument("--steps", type=int, default=20, help="how often each study is revised")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start none after that")
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    options = parser.parse_args()
    os.environ["REF_PATH"] = "/nonexistent"  # Or samtools may look for a reference on the network.
    seeds = range(options.seed, options.seed + options.count)
    run_one = partial(run_seed, options, time.monotonic() + 60 * options.minutes)
    with ProcessPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(run_one, seeds))
    print(f"{verdicts.count(True)} held, {verdicts.count(False)} failed")
    return False not in verdicts


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
