#!/usr/bin/env python3
"""Does a consortium's chores in a random order, and holds each command to four rules.

1. No lane loses its last copy, as reads or as evidence.
2. An output with status 0 has the newest version of each sample that its command could see.
   It sees the folders kept beside or in those that it names, and remembers a shipped one.
3. Whatever is kept of a replaced folder is named, and nothing stays hidden.
4. A command is not refused if nothing is in doubt, nor is any step of docs/consortium.md.

Needs samtools. A seed that fails keeps its folder, with all that was done and said in `record`.
"""

from __future__ import annotations

import argparse
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import processes
from holdings import (
    FOLDERS,
    MATES,
    Held,
    Holdings,
    Lanes,
    Pool,
    file_name,
    lanes_of_donor,
    sheet_of,
)

PATIENCE_SECONDS = 600
OUTPUTS = ["out1", "out2", "out3", "serial"]
DESTINATION = "delivered"
SHELVED = "_replaced/*/*"
BAD_ROW = "bad,bad,1,bad.fq.gz,\n"


class Breach(Exception):
    """Ends a seed, so that its folder stays as it is."""


def require(holds: object, breach: str) -> None:
    if not holds:
        raise Breach(breach)


def is_earlier(output: str, folder: Path) -> bool:
    return folder.name.startswith(f"{output}.replaced-") and (folder / "qc.tsv").exists()


def is_superseded(folder: Path) -> bool:
    return folder.match(SHELVED) and ".undone" not in folder.parent.name


class Command(NamedTuple):
    output: str
    cram: bool
    reuse: tuple[str, ...] = ()
    deliver: str = ""
    overwrite: bool = False

    def options(self) -> list[str]:
        return [
            f"--output={self.output}",
            *(f"--reuse={it}" for it in self.reuse),
            *[f"--deliver={self.deliver}"] * bool(self.deliver),
            *["--cram"] * self.cram,
            *["--overwrite"] * self.overwrite,
            *(["--serial"] if self.output == "serial" else ["--suspect-after=1s", "--keep-going"]),
        ]


class Consortium:
    """A project, and what its people know of it."""

    def __init__(self, seed: int, program: Path, pool: Pool, root: Path) -> None:
        self.rng, self.program, self.pool, self.root = random.Random(seed), program, pool, root
        self.holdings = Holdings(pool, root)
        self.tally: Counter[str] = Counter()
        self.rows = {folder.upper(): folder for folder in FOLDERS[:-1]}
        self.versions: dict[str, Lanes] = {}  # All that has come to each folder of reads.
        self.present: dict[str, Lanes] = {}  # What is there now.
        self.clock = 0
        self.last_present: dict[tuple[str, Lanes], int] = {}
        self.ages: dict[tuple[Path, Held], int] = {}  # That, as of when the sample came there.
        self.saved: dict[str, dict[Held, int]] = {}  # The same for each unfinished job.
        self.shipped: dict[str, dict[Held, int]] = {}  # And for each output that is gone.
        self.killed: set[str] = set()  # The state of these may have files that no record names.
        self.taken: set[str] = set()  # The samples whose delivered folders have been deleted.
        self.usual_seconds = 0.5
        self.has_renamed = self.has_worked = False
        for donor, folder in enumerate(FOLDERS):
            (root / "reads" / folder).mkdir(parents=True)
            self.versions[folder] = frozenset(lanes_of_donor(donor)[:2])
            self.put(folder, self.versions[folder])
        (root / "bad.fq.gz").write_bytes(pool.files[9, "R1"][:-8])

    def note(self, line: str) -> None:
        with open(self.root / "record", "a") as record:
            print(line, file=record)

    def put(self, folder: str, lanes: Lanes) -> None:
        """Leaves just these lanes in a folder of reads."""
        before, path = self.present.get(folder, frozenset()), self.root / "reads" / folder
        for mate in MATES:
            for lane in before - lanes:
                (path / file_name(lane, mate)).unlink()
            for lane in lanes - before:
                (path / file_name(lane, mate)).write_bytes(self.pool.files[lane, mate])
        self.present[folder] = lanes

    def any_folder(self) -> str:
        return self.rng.choice(list(self.rows.values()))

    def top_up(self) -> None:
        folder = self.any_folder()
        late = {lanes_of_donor(min(self.versions[folder]))[-1]}
        self.versions[folder] |= late
        self.put(folder, self.present[folder] | late)

    def mix_up(self) -> None:
        """Or puts one right."""
        one, other = self.rng.sample(FOLDERS[:3], 2)
        for old, new in [(one, "aside"), (other, one), ("aside", other)]:
            (self.root / "reads" / old).rename(self.root / "reads" / new)
        for lanes in self.versions, self.present:
            lanes[one], lanes[other] = lanes[other], lanes[one]

    def rename(self) -> None:
        name = self.rng.choice(list(self.rows))
        self.rows[f"{name}{self.clock}"] = self.rows.pop(name)
        self.has_renamed = True

    def swap_names(self) -> None:
        one, other = self.rng.choices(list(self.rows), k=2)
        self.rows[one], self.rows[other] = self.rows[other], self.rows[one]
        self.has_renamed = True

    def withdraw(self) -> None:
        if len(self.rows) > 1:
            del self.rows[self.rng.choice(list(self.rows))]

    def enrol(self) -> None:
        folder = self.rng.choice(FOLDERS)
        if folder not in self.rows.values():
            self.rows.setdefault(folder.upper(), folder)

    def archive(self) -> None:
        for folder in self.rng.choice([[self.any_folder()], list(self.rows.values())]):
            self.put(folder, frozenset())

    def purge(self) -> None:
        folder = self.any_folder()
        self.put(folder, self.present[folder] - {self.rng.choice(sorted(self.versions[folder]))})

    def recall(self) -> None:
        for folder, lanes in self.versions.items():
            self.put(folder, lanes)

    def take_delivery(self) -> None:
        """A clinic has what it wanted, and deletes the folder."""
        name = self.rng.choice(list(self.rows))
        shutil.rmtree(self.root / DESTINATION / name, ignore_errors=True)
        self.taken.add(name)
        self.take_stock()

    def lose_saved_work(self) -> None:
        folder = self.rng.choice(["runs", "manifests", "listings"])
        for output in self.saved:
            shutil.rmtree(self.root / f"{output}.state" / folder, ignore_errors=True)

    def ship(self) -> None:
        output = self.root / self.rng.choice(OUTPUTS[:2])
        if output.exists() and output.name not in self.saved:
            own = {it: age for (path, it), age in self.ages.items() if path == output}
            self.shipped[output.name] = own
            output.rename(self.root / f"shipped-{output.name}-{self.clock}")
            self.take_stock()

    def run(self, line: list[str], output: str, is_killed: bool = False) -> tuple[int, str]:
        """Runs any command of a job, and holds it to rule 1."""
        self.note(f"\n{self.rows} { {it: sorted(self.present[it]) for it in FOLDERS} }")
        self.note(f"$ logstep {' '.join(line)}")
        before = {path: it for path, it in self.holdings.copies().items() if self.counts(path)}
        process = subprocess.Popen(
            [str(self.program), *line], cwd=self.root, stderr=subprocess.PIPE, text=True
        )
        patience = (
            self.rng.uniform(0.2, 1.1) * self.usual_seconds if is_killed else PATIENCE_SECONDS
        )
        try:
            said = process.communicate(timeout=patience)[1]
        except subprocess.TimeoutExpired:
            processes.send(processes.family(process.pid), signal.SIGKILL)
            said = process.communicate()[1]
            self.killed.add(output)
        status = process.returncode
        self.note(f"{said}status {status}")
        require(status in (0, 1) or is_killed, f"status {status}")
        require("panicked" not in said, "it has panicked")

        after = self.holdings.copies().values()
        for path, (kind, lanes) in before.items():
            others = [it for other, it in after if other == kind]
            lost = lanes.difference(*others, *self.present.values())
            require(not lost, f"lost {kind}: {path} had the last of the lanes {sorted(lost)}")
        return status, said

    def counts(self, copy: Path) -> bool:
        """Whether a file is more than a draft."""
        is_work = copy.parts[0].endswith(".state") and ".replaced" not in str(copy)
        is_hidden = any(part.startswith(".") for part in copy.parts)
        return not is_hidden and not (is_work and Path(copy.parts[0]).stem in self.killed)

    def visible_to(self, command: Command) -> list[tuple[Path, Held, int]]:
        """Each sample in the folders that a command names, with its age."""
        named = [self.root / it for it in (command.output, *command.reuse)]
        named += [kept for it in named for kept in self.root.glob(f"{it.name}.replaced-*")]
        named += [parcel for it in command.reuse for parcel in (self.root / it).glob("[A-Z]*")]
        named += [kept for it in command.reuse for kept in (self.root / it).glob(SHELVED)]
        named += [self.root / command.deliver / name for name in self.rows if command.deliver]
        return [(path, it, age) for (path, it), age in self.ages.items() if path in named]

    def take_stock(self) -> None:
        folders = [*self.root.iterdir(), *self.root.glob(f"{DESTINATION}*/*")]
        folders += self.root.glob(f"{DESTINATION}*/{SHELVED}")
        self.ages = {
            (path, it): self.ages.get((path, it), self.last_present.get((it.folder, it.lanes), 0))
            for path in folders
            for it in self.holdings.samples(path)
        }

    def call(self, command: Command, ending: str = "", must_succeed: bool = False) -> bool:
        """The `ending` may be `killed`, or `unfinished` for a bad sample."""
        self.clock += 1
        self.last_present.update(dict.fromkeys(self.present.items(), self.clock))
        (self.root / "sheet.csv").write_text(
            sheet_of(self.rows) + BAD_ROW * (ending == "unfinished")
        )
        visible = self.visible_to(command)
        must_succeed |= not ending and self.is_beyond_doubt(command, visible)
        saved = self.saved.get(command.output, {})
        line = ["call", f"--reference={self.pool.reference}", "--samples=sheet.csv", "--threads=1"]
        line += ["--assume-unchanged=reads"] * self.has_renamed
        start = time.monotonic()
        status, said = self.run(line + command.options(), command.output, ending == "killed")
        while status == 1 and self.clear_the_way(said):
            visible = self.visible_to(command)
            must_succeed &= self.is_beyond_doubt(command, visible)
            status, said = self.run(line + command.options(), command.output)
        self.has_worked = "saved phase" in said
        if status == 0 and self.has_worked and command.output not in self.killed:
            self.usual_seconds = time.monotonic() - start
        self.take_stock()

        must_succeed &= not ("two patients" in said and self.has_lane_twice(visible))
        must_succeed &= not self.names_uncounted_evidence(command, said)
        require(status == 0 or not must_succeed, "a needless refusal")
        if status == 0:
            state = self.root / f"{command.output}.state"
            visible += [(state, it, age) for it, age in saved.items()]
            shipped = self.shipped.pop(command.output, {})
            visible += [(state, it, age) for it, age in shipped.items()]
            # An output or saved work stands, whatever is undone, or kept beside another output.
            if command.output in self.saved or not self.has_worked:
                others = tuple(f"{it}.replaced-" for it in command.reuse if it != command.output)
                visible = [it for it in visible if ".undone" not in it[0].name]
                visible = [it for it in visible if not it[0].match(SHELVED)]
                visible = [it for it in visible if not it[0].name.startswith(others)]
            self.judge_samples(command, visible)
            self.judge_top_ups(command, list(shipped))
            self.judge_what_is_kept(command, said)
            self.saved.pop(command.output, None)
            self.killed.discard(command.output)
        elif status < 0:
            self.saved[command.output] = {}
        elif self.has_worked:
            kept = {it: age for it, age in saved.items() if self.rows.get(it.name) == it.folder}
            read = [
                Held(name, it, self.present[it], command.cram) for name, it in self.rows.items()
            ]
            # A sample that is refused holds back no other, and has not been read.
            refusals = "".join(it for it in said.splitlines() if "sheet.csv: " in it)
            read = [it for it in read if f"reads/{it.folder}/" not in refusals]
            self.saved[command.output] = {
                **{it: age for it, age in kept.items() if not self.present[it.folder]},
                **{it: self.clock for it in read if it.lanes},
            }
        outcomes = {0: "succeeded", 1: "left unfinished" if self.has_worked else "refused"}
        self.tally[f"calls {outcomes.get(status, 'killed')}"] += 1
        self.tally["calls that had to succeed"] += must_succeed
        return status == 0

    def clear_the_way(self, said: str) -> bool:
        """Moves away the delivered folders that a refusal names, and says whether it has."""
        names = re.findall(rf"^  ({DESTINATION}\w*/\w+) was made from other", said, re.MULTILINE)
        for name in names:
            (self.root / name).rename(self.root / f"moved-{Path(name).name}-{self.clock}")
            self.taken.add(Path(name).name)
            self.tally["delivered folders moved away"] += 1
        self.take_stock()
        return bool(names)

    def names_uncounted_evidence(self, command: Command, said: str) -> bool:
        """Whether a refusal is over work beside a reused output, whose lanes nothing shows."""
        found = re.search(r"sample (\S+) would be .* (\S+)(\.replaced-\S+) (has|may)", said)
        if not found or Path(found[2]).name not in set(command.reuse) - {command.output}:
            return False
        kept = self.root / (found[2] + found[3])
        counted = [it.folder for it in self.holdings.samples(kept)]
        return not (kept / "qc.tsv").exists() and self.rows[found[1]] not in counted

    def has_lane_twice(self, visible: list[tuple[Path, Held, int]]) -> bool:
        """Whether a mix-up has left one sample's evidence with a lane that another has too."""
        held = [(it.folder, it.lanes) for _, it, _ in visible if not self.present[it.folder]]
        return any(
            folder != other and lanes & others
            for folder, lanes in held
            for other, others in [*held, *self.present.items()]
        )

    def is_beyond_doubt(self, command: Command, visible: list[tuple[Path, Held, int]]) -> bool:
        def is_clear(name: str, folder: str) -> bool:
            same = [(path, it) for path, it, _ in visible if it.folder == folder]
            for output in {path.name for path, _ in same} & {command.output, *command.reuse}:
                same = [(path, it) for path, it in same if not is_earlier(output, path)]
            if any(path.parent.name in command.reuse for path, _ in same):
                same = [(path, it) for path, it in same if not is_superseded(path)]
            if self.present[folder]:
                names = {file_name(lane, "") for lane in self.present[folder]}
                return all(file_name(lane, "") in names for _, it in same for lane in it.lanes)
            parcel, folders = self.root / command.deliver / name, self.rows.values()
            if any(path == parcel and it.folder not in folders for path, it, _ in visible):
                return False
            named = (command.output, *command.reuse)
            inputs = [(path, it) for path, it in same if not path.match(SHELVED)]
            usable = [it for path, it in inputs if path.relative_to(self.root).parts[0] in named]
            return len({it.lanes for _, it in same}) == 1 and (
                any(it.has_cram and it.name == name for it in usable)
                if command.cram
                else bool(usable) and not any(it.has_cram for _, it in same)
            )

        is_free = command.overwrite and command.output not in {*self.saved, *self.shipped}
        is_free &= all((self.root / it).exists() for it in command.reuse)
        return is_free and all(is_clear(*row) for row in self.rows.items())

    def judge_samples(self, command: Command, visible: list[tuple[Path, Held, int]]) -> None:
        output = self.root / command.output
        samples = list(self.holdings.samples(output))
        require([it.name for it in samples] == list(self.rows), "other samples than the sheet's")
        for name, _, lanes, _ in samples:
            folder = self.rows[name]
            wrong, left = f"a wrong sample: {name} has {sorted(lanes)}", self.present[folder]
            age = self.last_present.get((folder, lanes), 0)
            require(age and lanes >= left, f"{wrong}, and its folder {sorted(left)}")
            for path, other, others_age in visible:
                is_better = other.lanes > lanes or not other.lanes <= lanes and others_age > age
                is_its_own = other.folder == folder and other.lanes >= left
                require(
                    not (is_better and is_its_own), f"{wrong}, and {path} {sorted(other.lanes)}"
                )
            crams = [output / "samples" / f"{name}.cram"]
            parcel = self.root / command.deliver / name
            # Only --overwrite delivers a folder again.
            is_taken = name in self.taken and not command.overwrite and not parcel.exists()
            if command.deliver and not is_taken:
                delivered = [it.lanes for it in self.holdings.samples(parcel)]
                require(delivered == [lanes], f"{wrong}, and {parcel} {delivered}")
                crams.append(parcel / f"{name}.cram")
            for cram in crams * command.cram:
                require(self.holdings.in_cram(cram) == lanes, f"{wrong}, unlike {cram}")

    def judge_top_ups(self, command: Command, shipped: list[Held]) -> None:
        """No new lane makes up for one that a shipped output had."""
        for new in self.holdings.samples(self.root / command.output):
            for old in shipped:
                is_same = old.folder == new.folder and old.lanes & new.lanes
                require(not is_same or old.lanes <= new.lanes, f"a lost lane: {new} had been {old}")

    def judge_what_is_kept(self, command: Command, said: str) -> None:
        state = f"{command.output}.state"
        hidden = [path for path in self.holdings.copies() if path.parts[0] == state]
        require(not hidden, f"unmentioned: {hidden}")
        outputs = [it.lanes for it in self.holdings.samples(self.root / command.output)]
        kept = list(self.root.glob(f"{command.output}.replaced-*"))
        kept += self.root.glob(f"{command.deliver}/{SHELVED}") if command.deliver else []
        for folder in kept:
            tag = folder.name if folder.parent == self.root else folder.parent.name
            words = " ".join(it for it in said.splitlines() if tag in it and "rm -r" in it)
            require(words, f"unmentioned: {folder}")
            if "may have the last copy" in words:  # An earlier output has weighed it.
                continue
            for name, _, lanes, _ in self.holdings.samples(folder):
                is_replaced = any(lanes <= it for it in outputs)
                require(is_replaced or f" {name}" in words, f"unmentioned: {name} in {folder}")
        self.tally["calls that named a kept folder"] += bool(kept)

    def do_chore(self, weights: dict[str, int]) -> None:
        [chore] = self.rng.choices(list(weights), list(weights.values()))
        getattr(self, chore)()
        self.note(chore)
        self.tally["chores"] += 1

    def draw_command(self, last: Command) -> Command:
        rng = self.rng
        if rng.random() < 0.4:
            return last._replace(overwrite=rng.random() < 0.8)
        made = sorted({path.relative_to(self.root).parts[0] for path, _ in self.ages})
        sources = [it for it in made if it in (*OUTPUTS, DESTINATION)]
        return Command(
            output=rng.choices(OUTPUTS, [3, 3, 1, 1])[0],
            cram=last.cram ^ (rng.random() < 0.2),
            reuse=tuple(rng.sample(sources, min(len(sources), rng.choice([0, 1, 1, 1, 2])))),
            deliver=rng.choice(["", DESTINATION]),
            overwrite=rng.random() < 0.8,
        )

    def improvise(self, calls: int) -> None:
        rng = self.rng
        command = self.draw_command(Command(OUTPUTS[0], cram=rng.random() < 0.7))
        of_files = {"top_up": 3, "mix_up": 3, "archive": 5, "purge": 1, "recall": 2}
        of_rows = {"rename": 1, "swap_names": 1, "withdraw": 2, "enrol": 2}
        of_results = {"take_delivery": 1, "lose_saved_work": 2, "ship": 1}
        for _ in range(calls):
            [ending] = rng.choices(["", "unfinished", "killed"], [7, 2, 1])
            if self.call(command, ending):
                if rng.random() < 0.3 and self.has_worked:
                    self.archive()
                    self.call(command._replace(overwrite=rng.random() < 0.5), must_succeed=True)
            elif ending and rng.random() < 0.5:
                if self.run(["undo", f"{command.output}.state"], command.output)[0] == 0:
                    self.saved[command.output] = {}
                    self.take_stock()
                    self.tally["overwrites undone"] += 1
            elif rng.random() < 0.4:
                self.recall()
            for _ in range(rng.choice([0, 1, 1, 2, 3])):
                self.do_chore({**of_files, **of_rows, **of_results})
            command = self.draw_command(command)

    def follow_the_guide(self) -> None:
        """Three releases, with what may come between their steps."""
        step = partial(self.call, must_succeed=True)
        batch = Command("batch1", cram=True, deliver=f"{DESTINATION}1")
        if self.rng.random() < 0.5:
            self.call(batch, "unfinished")
            self.archive()
            batch = batch._replace(overwrite=True)
        step(batch)
        self.recall()
        self.do_chore({"top_up": 1, "mix_up": 1, "archive": 1, "purge": 1, "rename": 1})
        release = Command("release1", cram=False, reuse=("batch1",))
        step(release)
        self.archive()
        step(release)
        self.do_chore({"withdraw": 1, "swap_names": 1, "rename": 1})
        step(release._replace(overwrite=True, reuse=("release1",)))
        everybody, self.rows = self.rows, {"D": "d"}
        step(Command("batch2", cram=True, deliver=f"{DESTINATION}2"))
        self.rows.update(everybody)
        self.archive()
        self.withdraw()
        step(Command("release2", cram=False, reuse=("release1", "batch2")))
        for folder in [*self.root.glob("release1*"), *self.root.glob("batch*")]:
            shutil.rmtree(folder)
        self.take_stock()
        step(Command("release3", cram=False, reuse=("release2",)))


def run_seed(options: argparse.Namespace, pool: Pool, seed: int) -> Counter[str]:
    consortium = Consortium(seed, options.binary, pool, options.work / str(seed))
    try:
        if seed % 8 == 0:
            consortium.follow_the_guide()
        else:
            consortium.improvise(options.calls)
        shutil.rmtree(consortium.root)
        return consortium.tally + Counter(["seeds held"])
    except Breach as breach:
        print(f"FAIL seed {seed}: {breach}", flush=True)
        return consortium.tally + Counter([f"seeds failed: {str(breach).split(':')[0]}"])


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="a new folder")
    parser.add_argument("--binary", type=Path, default=Path("target/release/logstep"))
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=24, help="how many seeds to run")
    parser.add_argument("--calls", type=int, default=10, help="how many commands a seed draws")
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    options = parser.parse_args()
    options.work, options.binary = options.work.resolve(), options.binary.resolve()
    os.environ["REF_PATH"] = "/nonexistent"  # Or samtools may look for a reference on the network.
    options.work.mkdir(parents=True)
    run_one = partial(run_seed, options, Pool(options.binary, options.work / "pool"))
    tally: Counter[str] = Counter()
    with ProcessPoolExecutor(options.jobs) as workers:
        for counts in workers.map(run_one, range(options.seed, options.seed + options.count)):
            tally += counts
    for what, count in sorted(tally.items()):
        print(f"{count:7} {what}")
    return bool(tally["seeds held"] == options.count)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
