#!/usr/bin/env python3
"""Does a consortium's chores in a random order, and holds each command to five rules.

1. No lane loses its last copy, as reads or as evidence.
2. An output with status 0 has just what its sheet names: all reads in a row's folder, or the
   evidence with a row's id. Only an unfinished job does without reads, and only if nothing is new.
   No row passes that has lost lanes which the command's folders, those that are kept beside them,
   or its state folder know of.
3. `pin` gives a sample only evidence of its name, that has all its reads which are there. It never
   chooses between two versions, nor takes another site's evidence
   unless a file shows it to be right.
4. Whatever is kept of a replaced folder is named, and nothing stays hidden.
5. A command is not refused if nothing is in doubt, nor is any step of docs/consortium.md.
   Whatever a refusal cites, no row is said to have lost lanes unless a call has found more there,
   or its sample has had some of these very lanes together with others.

Needs samtools. A seed that fails keeps its folder, with all that was done and said in `record`.
"""

from __future__ import annotations

import argparse
import os
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Dict, NamedTuple, Tuple, Union

import processes
from holdings import FOLDERS, Held, Holdings, Lanes, Pool, Row, rows_in, sheet_of
from read_folders import Site, names_of

PATIENCE_SECONDS = 600
OUTPUTS = ["out1", "out2", "out3", "serial"]
DESTINATION = "delivered"
BAD_ROW = "bad,bad,,,1,bad.fq.gz,\n"

Sheet = Dict[str, Row]
# What a launch was given for each sample: an id, or a folder of reads and the lanes in it.
Inputs = Dict[str, Union[str, Tuple[Path, Lanes]]]


class Breach(Exception):
    """Ends a seed, so that its folder stays as it is."""


def require(holds: object, breach: str) -> None:
    if not holds:
        raise Breach(breach)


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


class Ended(NamedTuple):
    status: int
    printed: str
    said: str


class Consortium:
    """A project, and what its people know of it."""

    def __init__(self, seed: int, program: Path, pool: Pool, root: Path) -> None:
        self.rng, self.program, self.pool, self.root = random.Random(seed), program, pool, root
        self.holdings = Holdings(pool, root)
        self.tally: Counter[str] = Counter()
        self.sites = [Site(self.rng, pool, root, 0), Site(self.rng, pool, root / "south", 1)]
        self.site.recall()
        self.rows: Sheet = {folder.upper(): Row(folder) for folder in FOLDERS[:-1]}
        self.clock = 0
        self.lanes_of_evidence: dict[str, Lanes] = {}
        self.launches: dict[str, list[Inputs]] = {}  # Those of each job that is unfinished.
        self.remembered: dict[str, list[Held]] = {}  # What each job has read for its last output.
        self.frozen: dict[str, dict[str, Lanes]] = {}  # What each job has last found in a folder.
        self.forerunners: dict[str, set[str]] = {}  # The outputs that each job's has come of.
        self.found: dict[Path, set[str]] = {}  # The names of all lanes that calls have had there.
        self.given: dict[str, set[Lanes]] = {}  # The lanes that calls have had under each name.
        self.killed: set[str] = set()  # The state of these may have files that no record names.
        self.taken: set[str] = set()  # The samples whose delivered folders have been taken away.
        self.usual_seconds = 0.5
        self.last = Ended(0, "", "")
        for site in self.sites:
            (site.root / "bad.fq.gz").write_bytes(pool.files[9, "R1"][:-8])
        self.first_sites_paths = self.learn_paths()

    @property
    def site(self) -> Site:
        """The one whose sheet is called."""
        return self.sites[0]

    def learn_paths(self) -> set[int]:
        """The digests by which a manifest knows this site's folders of reads."""
        sheet = self.write({folder: Row(folder) for folder in FOLDERS})
        line = ["call", f"--reference={self.pool.reference}", f"--samples={sheet}", "--serial"]
        require(self.run([*line, "--output=all"]).status == 0, "a needless refusal")
        paths = {it.paths for it in self.holdings.samples(self.root / "all")}
        shutil.rmtree(self.root / "all")
        return paths

    def is_of_this_site(self, held: Held) -> bool:
        return (held.paths in self.first_sites_paths) == (self.site.root == self.root)

    def note(self, line: str) -> None:
        with open(self.root / "record", "a") as record:
            print(line, file=record)

    # Chores. Those of the reads are a site's.

    def rename(self) -> None:
        name = self.rng.choice(list(self.rows))
        row = self.rows.pop(name)
        self.rows[f"{name}{self.clock}"] = row._replace(was=self.rng.choice([row.was or name, ""]))

    def swap_names(self) -> None:
        one, other = self.rng.choices(list(self.rows), k=2)
        was = self.rng.choice([(one, other), ("", "")])
        rows = self.rows[one]._replace(was=was[0]), self.rows[other]._replace(was=was[1])
        self.rows[other], self.rows[one] = rows

    def withdraw(self) -> None:
        if len(self.rows) > 1:
            del self.rows[self.rng.choice(list(self.rows))]

    def enrol(self) -> None:
        folder = self.rng.choice(FOLDERS)
        if all(folder != it.folder for it in self.rows.values()):
            self.rows.setdefault(folder.upper(), Row(folder))

    def bring_other_site(self) -> None:
        """Its sheet has the same names and rows, and its reads may not have come."""
        self.sites.reverse()
        if self.rng.random() < 0.4:
            self.site.recall()

    def take_delivery(self) -> None:
        """A clinic has what it wanted, and deletes the folder."""
        name = self.rng.choice(list(self.rows))
        shutil.rmtree(self.root / DESTINATION / name, ignore_errors=True)
        self.taken.add(name)

    def lose_saved_work(self) -> None:
        folder = self.rng.choice(["runs", "manifests", "listings"])
        for output in self.launches:
            shutil.rmtree(self.root / f"{output}.state" / folder, ignore_errors=True)
            self.remembered.pop(output, None)

    def ship(self) -> None:
        """The output goes, and its state folder stays."""
        output = self.root / self.rng.choice(OUTPUTS[:2])
        if output.exists() and output.name not in self.launches:
            output.rename(self.root / f"shipped-{output.name}-{self.clock}")

    def move_output(self) -> None:
        """It takes another job's name, with its state folder, and leaves its kept folders."""
        old, new = self.rng.sample(OUTPUTS[:3], 2)
        is_free = not any((self.root / it).exists() for it in (new, f"{new}.state"))
        if is_free and (self.root / old).exists() and not {old, new} & set(self.launches):
            for suffix in "", ".state":
                (self.root / f"{old}{suffix}").rename(self.root / f"{new}{suffix}")
            self.remembered[new] = self.remembered.pop(old, [])
            self.frozen[new] = self.frozen.pop(old, {})
            self.forerunners[new] = self.forerunners.pop(old, set()) | {old}

    def do_chore(self, weights: dict[str, int]) -> None:
        [chore] = self.rng.choices(list(weights), list(weights.values()))
        if hasattr(self.site, chore):
            getattr(self.site, chore)(self.rng.choice([it.folder for it in self.rows.values()]))
        else:
            getattr(self, chore)()
        self.note(chore)
        self.tally["chores"] += 1

    # What the folders hold.

    def held_in(self, folders: list[str]) -> list[Held]:
        """A destination stands for the folders in it."""
        paths = [self.root / it for it in folders]
        paths += [parcel for it in paths for parcel in it.glob("[A-Z]*")]
        held = [it for path in paths for it in self.holdings.samples(path)]
        self.lanes_of_evidence.update({it.evidence: it.lanes for it in held})
        return held

    def kept_beside(self, outputs: list[str]) -> list[str]:
        return [it.name for output in outputs for it in self.root.glob(f"{output}.replaced-*")]

    def lineage_of(self, command: Command) -> list[str]:
        """The command's outputs, and all that those have come of."""
        outputs = [command.output, *command.reuse]
        for output in outputs:
            # A kept folder still says where it was made.
            earlier = self.forerunners.get(output, set()) | {output.split(".replaced-")[0]}
            outputs.extend(sorted(earlier - set(outputs)))
        return outputs

    def note_launch(self, command: Command, sheet: Sheet, is_sure: bool) -> None:
        """One that was killed may or may not have frozen its names."""
        frozen = self.frozen.setdefault(command.output, {})
        for folder in (it.folder for it in sheet.values() if it.folder):
            before = frozenset() if is_sure else frozen.get(folder, frozenset())
            frozen[folder] = before | self.site.lanes_in(folder)
        self.forerunners.setdefault(command.output, set()).update(command.reuse)

    def dropped_from(self, command: Command) -> list[Held]:
        """What is kept beside the command's outputs, of rows that those no longer have."""
        dropped = []
        for output in [command.output, *command.reuse]:
            folders = {it.folder for it in self.held_in([output])}
            kept = self.held_in(self.kept_beside([output]))
            dropped += [it for it in kept if it.folder not in folders]
        return dropped

    def sources(self) -> list[str]:
        """The folders that may be reused."""
        outputs = [it.parent.name for it in sorted(self.root.glob("[!.]*/qc.tsv"))]
        return outputs + [DESTINATION] * any((self.root / DESTINATION).glob("[A-Z]*"))

    def run(self, line: list[str], output: str = "", is_killed: bool = False) -> Ended:
        """Runs any command, and holds it to rule 1."""
        self.note(f"\n{ {it: sorted(self.site.lanes_in(it)) for it in FOLDERS} }")
        self.note(f"$ logstep {' '.join(line)}")
        before = {path: it for path, it in self.holdings.copies().items() if self.counts(path)}
        pipe = subprocess.PIPE
        process = subprocess.Popen(
            [str(self.program), *line], cwd=self.root, stdout=pipe, stderr=pipe, text=True
        )
        patience = (
            self.rng.uniform(0.2, 1.1) * self.usual_seconds if is_killed else PATIENCE_SECONDS
        )
        try:
            printed, said = process.communicate(timeout=patience)
        except subprocess.TimeoutExpired:
            processes.send(processes.family(process.pid), signal.SIGKILL)
            printed, said = process.communicate()
            self.killed.add(output)
        status = process.returncode
        self.note(f"{printed}{said}status {status}")
        require(status in (0, 1) or is_killed, f"status {status}")
        require("panicked" not in said, "it has panicked")

        after = self.holdings.copies().values()
        present = [lanes for site in self.sites for lanes in site.present.values()]
        for path, (kind, lanes) in before.items():
            lost = lanes.difference(*(it for other, it in after if other == kind), *present)
            require(not lost, f"lost {kind}: {path} had the last of the lanes {sorted(lost)}")
        return Ended(status, printed, said)

    def counts(self, copy: Path) -> bool:
        """Whether a file is more than a draft."""
        is_work = copy.parts[0].endswith(".state") and ".replaced" not in str(copy)
        is_hidden = any(part.startswith(".") for part in copy.parts)
        return not is_hidden and not (is_work and Path(copy.parts[0]).stem in self.killed)

    def write(self, sheet: Sheet, more: str = "") -> str:
        path = self.site.root / "sheet.csv"
        path.write_text(sheet_of(sheet) + more)
        self.note(f"\n{path.relative_to(self.root)}:\n{path.read_text()}".rstrip())
        return str(path.relative_to(self.root))

    # `logstep pin`

    def pin(self, reuse: list[str], *options: str, must_succeed: bool = False) -> Sheet | None:
        held = self.held_in(reuse)
        line = ["pin", self.write(self.rows), *(f"--reuse={it}" for it in reuse), *options]
        status, printed, _ = self.run(line)
        must_succeed |= all(self.is_clear_to_pin(*it, held) for it in self.rows.items())
        must_succeed &= all((self.root / it).exists() for it in reuse)
        require(status == 0 or not must_succeed, "a needless refusal to pin")
        require(status == 0 or not printed, "half a sheet")
        self.tally["pins refused" if status else "pins made"] += 1
        if status:
            return None
        sheet = rows_in(printed)
        for name, row in sheet.items():
            folder, _, was = self.rows[name]
            left = self.site.lanes_in(folder)
            versions = [it for it in held if it.name == was] or [
                it for it in held if it.name == name
            ]
            if not row.evidence:
                may_stay = left or "--only-gone" in options and not versions
                require(row.folder == folder and may_stay, f"a wrong pin: {name} has {row}")
                continue
            ids = {it.evidence for it in versions}
            require(ids == {row.evidence}, f"a wrong pin: {name} has {row}, of {ids}")
            require(versions[0].lanes >= left, f"a wrong pin: {name} lacks reads that are there")
            is_shown = was or left or any(map(self.is_of_this_site, versions))
            require(is_shown, f"a wrong pin: {name} has the other site's evidence")
        return sheet

    def is_clear_to_pin(self, name: str, row: Row, held: list[Held]) -> bool:
        versions, left = (
            [it for it in held if it.name == (row.was or name)],
            self.site.lanes_in(row.folder),
        )
        if row.was and any(it.name == name for it in held):
            return False
        if not versions:
            return bool(left) and not row.was
        is_its_own = all(it.folder == row.folder and it.lanes >= left for it in versions)
        is_its_own &= bool(row.was or left) or any(map(self.is_of_this_site, versions))
        return is_its_own and len({it.evidence for it in versions}) == 1

    def pin_as_told(self, command: Command) -> tuple[Command, Sheet] | None:
        """Follows the last refusal, if that has a `pin` command."""
        told = re.search("`logstep pin ([^`]*) >", self.last.said)
        if not told:
            return None
        reuse = [it for it in shlex.split(told[1])[2::2] if it != "OLD_OUT"]
        reuse = reuse or self.rng.sample(self.sources(), min(1, len(self.sources())))
        options = ["--only-gone"] * (self.rng.random() < 0.5)
        sheet = self.pin(reuse, *options) if reuse else None
        return (command._replace(reuse=tuple(reuse), overwrite=True), sheet) if sheet else None

    def pin_by_hand(self, command: Command) -> Sheet:
        """Gives some samples any id that there is, with or without the `was` that this takes."""
        held, sheet = self.held_in([command.output, *command.reuse]), dict(self.rows)
        for name in sheet:
            namesakes = [it for it in held if it.name == name or self.rng.random() < 0.1]
            if namesakes and self.rng.random() < 0.8:
                chosen = self.rng.choice(namesakes)
                sheet[name] = Row("", chosen.evidence, self.rng.choice([chosen.name, ""]))
        return sheet

    # `logstep call`

    def call(
        self,
        command: Command,
        sheet: Sheet | None = None,
        ending: str = "",
        must_succeed: bool = False,
    ) -> bool:
        """The `ending` may be `killed`, or `unfinished` for a bad sample."""
        self.clock += 1
        sheet, output = sheet or self.rows, command.output
        path = self.write(sheet, BAD_ROW * (ending == "unfinished"))
        line = ["call", f"--reference={self.pool.reference}", f"--samples={path}", "--threads=1"]
        while True:
            named, own = self.held_in(list(command.reuse)), self.held_in([output])
            dropped = self.dropped_from(command)
            is_due = (
                must_succeed or not ending and self.is_beyond_doubt(command, sheet, named + own)
            )
            start = time.monotonic()
            self.last = status, _, said = self.run(
                line + command.options(), output, ending == "killed"
            )
            if status != 1 or not self.clear_the_way(said):
                break
        has_worked = "saved phase" in said or status == 0 and output == "serial"
        if status == 0 and has_worked and output not in self.killed:
            self.usual_seconds = time.monotonic() - start

        inputs = self.inputs_of(sheet)
        self.judge_claims_of_loss(sheet, said)
        is_due &= not ("two patients" in said and self.has_lane_twice(inputs))
        require(status == 0 or not is_due, "a needless refusal")
        if status == 0:
            samples = self.held_in([output])
            self.judge_samples(command, sheet, samples, named + own)
            if has_worked:
                self.judge_losses(command, sheet, named + own * command.overwrite + dropped)
                self.judge_summary(command, sheet, said)
                self.remembered[output] = [it for it in samples if sheet[it.name].folder]
            self.judge_what_is_kept(command, said)
            self.launches.pop(output, None)
            self.killed.discard(output)
        elif output != "serial" and (status < 0 or "epoch" in said):
            self.launches.setdefault(output, []).append(inputs)
        if has_worked or status < 0 or "epoch" in said:
            self.note_launch(command, sheet, "saved phase" in said)
        outcomes = {0: "succeeded", 1: "left unfinished" if has_worked else "refused"}
        kind = "pinned calls" if any(it.evidence for it in sheet.values()) else "calls"
        self.tally[f"{kind} {outcomes.get(status, 'killed')}"] += 1
        self.tally["calls that had to succeed"] += is_due
        return status == 0

    def inputs_of(self, sheet: Sheet) -> Inputs:
        return {
            name: evidence or (self.site.root / folder, self.site.lanes_in(folder))
            for name, (folder, evidence, _) in sheet.items()
        }

    def clear_the_way(self, said: str) -> bool:
        """Moves away the delivered folders that a refusal names, and says whether it has."""
        names = re.findall(rf"^  ({DESTINATION}\w*/\w+) was made from other", said, re.MULTILINE)
        for name in names:
            (self.root / name).rename(self.root / f"moved-{Path(name).name}-{self.clock}")
            self.taken.add(Path(name).name)
            self.tally["delivered folders moved away"] += 1
        return bool(names)

    def has_lane_twice(self, inputs: Inputs) -> bool:
        """Whether two samples have one lane, as after a mix-up."""
        known = self.lanes_of_evidence
        each = [known[it] if isinstance(it, str) else it[1] for it in inputs.values()]
        return len(frozenset().union(*each)) < sum(map(len, each))

    def is_beyond_doubt(self, command: Command, sheet: Sheet, held: list[Held]) -> bool:
        witnesses = held + self.remembered.get(command.output, [])
        witnesses += self.held_in([command.deliver] * bool(command.deliver))
        lineage = self.lineage_of(command)
        witnesses += self.held_in(lineage + self.kept_beside(lineage))

        def is_clear(name: str, row: Row) -> bool:
            if row.evidence:
                copies = [it for it in held if it.evidence == row.evidence]
                if command.cram:
                    return any(it.name == name and it.has_cram for it in copies)
                return any(it.name in (name, row.was) for it in copies)
            left = names_of(self.site.lanes_in(row.folder))
            same_rows = [it for it in witnesses if it.folder == row.folder or it.name == name]
            frozen = [self.frozen.get(it, {}).get(row.folder, frozenset()) for it in lineage]
            known = [it.lanes for it in same_rows] + frozen
            return bool(left) and all(names_of(it) <= left for it in known)

        is_free = command.overwrite and command.output not in self.launches
        is_free &= all(self.held_in([it]) for it in command.reuse)
        return is_free and all(is_clear(*it) for it in sheet.items())

    def judge_samples(
        self, command: Command, sheet: Sheet, samples: list[Held], given: list[Held]
    ) -> None:
        output, inputs = self.root / command.output, self.inputs_of(sheet)
        require([it.name for it in samples] == list(sheet), "other samples than the sheet's")
        pinned = {it.name: Row("", it.evidence) for it in samples}
        require(rows_in((output / "samples.csv").read_text()) == pinned, "a wrong samples.csv")
        made: Inputs = {}
        for name, _, lanes, _, evidence, _ in samples:
            wrong, row = f"a wrong sample: {name} has {sorted(lanes)}", sheet[name]
            made[name] = evidence if row.evidence else (self.site.root / row.folder, lanes)
            require(
                made[name] == inputs[name]
                or not row.evidence
                and not self.site.lanes_in(row.folder),
                wrong,
            )
            names = {it.name for it in given if it.evidence == row.evidence}
            require(not names or names & {name, row.was}, f"{wrong}, which was made for {names}")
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
        if made != inputs:
            launches = self.launches.get(command.output, [])
            is_of_a_launch = any(made.items() <= it.items() for it in launches)
            require(is_of_a_launch, f"a wrong sample: {made} rests on reads that are gone")
            self.tally["resumes without reads"] += 1

    def judge_losses(self, command: Command, sheet: Sheet, given: list[Held]) -> None:
        """No row passes that lacks a lane of some evidence of it, whatever new lane has come."""
        if command.output in self.launches:
            return
        for name, row in sheet.items():
            left = self.site.lanes_in(row.folder)
            old = [it for it in given if it.name == name]
            old += self.remembered.get(command.output, []) * (command.output != "serial")
            for it in old:
                is_same = it.folder == row.folder and it.lanes & left
                require(
                    not is_same or names_of(it.lanes) <= names_of(left),
                    f"a lost lane: {name} had been {it}",
                )

    def judge_claims_of_loss(self, sheet: Sheet, said: str) -> None:
        """Goes by what has been in the folders, and not by what logstep may know of that."""
        for name in re.findall(r"files of sample (\w+) are gone: its rows once found", said):
            folder = sheet[name].folder
            lanes = self.site.lanes_in(folder)
            left = names_of(lanes)
            here, there = (self.found.get(it.root / folder, set()) - left for it in self.sites)
            is_part = any(it & lanes and it - lanes for it in self.given.get(name, ()))
            require(here or there or is_part, f"a needless refusal: {name} has lost no lane")
            self.tally[f"losses claimed {'truly' if here or is_part else 'by the other site'}"] += 1
        for name, (folder, _, _) in sheet.items():
            lanes = self.site.lanes_in(folder)
            self.found.setdefault(self.site.root / folder, set()).update(names_of(lanes))
            self.given.setdefault(name, set()).add(lanes)

    def judge_summary(self, command: Command, sheet: Sheet, said: str) -> None:
        # An output that only awaited its rename has a line of its own, before that.
        counts = re.search(r"(?s).*samples: (\d+) aligned, (\d+) reused, \d+ dropped", said)
        pinned = sum(bool(it.evidence) for it in sheet.values())
        is_right = (
            counts and int(counts[1]) + int(counts[2]) == len(sheet) and int(counts[2]) >= pinned
        )
        require(is_right, f"a wrong count: {counts and counts.groups()} for {command.output}")

    def judge_what_is_kept(self, command: Command, said: str) -> None:
        state = f"{command.output}.state"
        hidden = [path for path in self.holdings.copies() if path.parts[0] == state]
        require(not hidden, f"unmentioned: {hidden}")
        outputs = [it.lanes for it in self.holdings.samples(self.root / command.output)]
        kept = list(self.root.glob(f"{command.output}.replaced-*"))
        for folder in kept:
            words = " ".join(it for it in said.splitlines() if folder.name in it and "rm -r" in it)
            require(words, f"unmentioned: {folder}")
            if "may have the last copy" in words:  # An earlier output has weighed it.
                continue
            for it in self.holdings.samples(folder):
                is_replaced = any(it.lanes <= lanes for lanes in outputs)
                require(
                    is_replaced or f" {it.name}" in words, f"unmentioned: {it.name} in {folder}"
                )
        self.tally["calls that named a kept folder"] += bool(kept)

    # Whole sequences.

    def draw_command(self, last: Command) -> Command:
        rng, sources = self.rng, self.sources()
        if rng.random() < 0.4:
            return last._replace(overwrite=rng.random() < 0.8)
        return Command(
            output=rng.choices(OUTPUTS, [3, 3, 1, 1])[0],
            cram=last.cram ^ (rng.random() < 0.2),
            reuse=tuple(rng.sample(sources, min(len(sources), rng.choice([0, 1, 1, 1, 2])))),
            deliver=rng.choice(["", DESTINATION]),
            overwrite=rng.random() < 0.8,
        )

    def check_stands_once_archived(self, command: Command) -> None:
        """A finished job is refused without its reads, and is up to date with its own sheet."""
        for folder in FOLDERS:
            self.site.put(folder, frozenset())
        self.call(command._replace(overwrite=self.rng.random() < 0.5))
        require("`logstep pin " in self.last.said, "no way on")
        own = rows_in((self.root / command.output / "samples.csv").read_text())
        overwrite = command.output == "serial" or self.rng.random() < 0.5
        self.call(command._replace(overwrite=overwrite), own, must_succeed=True)
        require("saved phase" not in self.last.said, "needless work")

    def improvise(self, calls: int) -> None:
        rng = self.rng
        command = self.draw_command(Command(OUTPUTS[0], cram=rng.random() < 0.7))
        of_files = {"top_up": 3, "mix_up": 2, "archive": 5, "purge": 2, "recall": 3}
        of_paths = {"swap_lanes": 2, "reuse_path": 2, "bring_other_site": 1}
        of_rows = {"rename": 1, "swap_names": 1, "withdraw": 2, "enrol": 2}
        of_results = {"take_delivery": 1, "lose_saved_work": 2, "ship": 2, "move_output": 2}
        for _ in range(calls):
            [ending] = rng.choices(["", "unfinished", "killed"], [7, 2, 1])
            sheet = self.pin_by_hand(command) if rng.random() < 0.2 else self.rows
            if self.call(command, sheet, ending):
                if rng.random() < 0.2 and "saved phase" in self.last.said:
                    self.check_stands_once_archived(command)
            elif rng.random() < 0.8 and (told := self.pin_as_told(command)):
                command, sheet = told
                self.call(command, sheet, ending)
            elif ending and rng.random() < 0.4:
                if self.run(["undo", f"{command.output}.state"], command.output).status == 0:
                    self.launches.setdefault(command.output, [])
                    self.tally["overwrites undone"] += 1
            elif ending and rng.random() < 0.6:
                self.do_chore({"archive": 1})
                self.do_chore(
                    {"withdraw": 2, "top_up": 1, "enrol": 1, "mix_up": 1, "bring_other_site": 1}
                )
                self.call(command._replace(overwrite=True))
            elif rng.random() < 0.6:
                self.site.recall()
            for _ in range(rng.choice([0, 1, 1, 2, 3])):
                self.do_chore({**of_files, **of_paths, **of_rows, **of_results})
            command = self.draw_command(command)

    def follow_the_guide(self) -> None:
        """Three releases, with what may come between their steps."""
        step = partial(self.call, must_succeed=True)
        batch = Command("batch1", cram=True, deliver=f"{DESTINATION}1")
        if self.rng.random() < 0.5:
            self.call(batch, ending="unfinished")
            self.do_chore({"archive": 1})
            batch = batch._replace(overwrite=True)
        step(batch)
        self.do_chore({"archive": 1, "purge": 1, "recall": 1})
        release = Command("release1", cram=False, reuse=("batch1",))
        first = rows_in((self.root / "batch1/samples.csv").read_text())
        step(release, first)
        self.do_chore({"archive": 1})
        step(release, first)
        everybody, self.rows = self.rows, {"D": Row("d")}
        self.site.put("d", self.site.versions["d"])
        step(Command("batch2", cram=True, deliver=f"{DESTINATION}2"))
        self.rows.update(everybody)
        self.do_chore({"archive": 1})
        withdrawn = self.rng.choice(list(self.rows))
        (self.root / "withdrawn.txt").write_text(f"{withdrawn}\n")
        second = self.pin(["release1", "batch2"], "--without=withdrawn.txt", must_succeed=True)
        require(set(second or {}) == set(self.rows) - {withdrawn}, "a wrong withdrawal")
        step(Command("release2", cram=False, reuse=("release1", "batch2")), second)
        require("0 aligned, 3 reused, 1 dropped" in self.last.said, "a wrong count")
        for folder in [*self.root.glob("release1*"), *self.root.glob("batch*")]:
            shutil.rmtree(folder)
        step(Command("release3", cram=False, reuse=("release2",)), second)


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
