"""One seed of a campaign's life: launches, with edits and chores between. It judges nothing."""

from __future__ import annotations

import json
import random
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Iterator

from deliveries import Watcher
from launch import ENDINGS, FAULTS, Launch, wait_until
from project import (
    CHORES,
    EDITS,
    JOINT_OPTIONS,
    Answer,
    Edit,
    Project,
    delivered_folders,
    digests,
    run,
)
from record import Record
from venues import Loopback


class History:
    def __init__(
        self,
        seed: int,
        program: Path,
        release: Path | None,
        folder: Path,
        without: list[str],
        venue: Loopback,
    ) -> None:
        self.venue = venue
        self.rng, self.program, self.without = random.Random(seed), program, without
        # A generator of its own leaves the histories that do not deliver as they were.
        self.delivery_rng = random.Random(f"delivery {seed}")
        self.release = release if self.rng.random() < 0.25 else None
        if self.release:
            # Its state folder has no checksums of lanes, so any that are in doubt are refused.
            self.without = [*without, "do_chore", "edit_while_running"]
            self.without += [it.__name__ for it in CHORES if it is not Project.move]
        self.record = Record(folder / "record.jsonl")
        self.record.add("history", seed=seed, program=program.resolve().name)
        self.shim = folder / "lane_reads.so"
        run("cc", "-shared", "-fPIC", "-o", self.shim, Path(__file__).with_name("lane_reads.c"))
        self.project = Project(self.rng, self.release or program, venue.shared)
        self.launches = 0
        self.is_finished = False
        self.is_overwriting = False
        self.spoilt: tuple[str, Path] | None = None  # A sample, and its bad file.
        self.originals: dict[Path, dict[str, str]] = {}

    def note_edit(self, name: str, edit: Edit) -> None:
        self.record.add("edit", name=name, costs=edit.costs, takes_overwrite=edit.takes_overwrite)

    def edit(self) -> None:
        edit = self.rng.choice([it for it in EDITS if it.__name__ not in self.without])
        self.note_edit(edit.__name__, edit(self.project))
        self.project.write_sheet()

    def do_chore(self) -> None:
        chore = self.rng.choice(CHORES)
        if chore.__name__ in self.without:
            return
        was = self.project.root
        self.record.add("chore", name=chore.__name__)
        chore(self.project)
        if was != self.project.root and was.exists():
            self.originals[was] = digests(was, without=())

    def torment(self, launch: Launch, to_the_end: bool) -> None:
        """A stream of faults, until the launch has got far enough or has had its share."""
        rng, share = self.rng, self.rng.choice([0.1, 0.4, 0.7, 1, 1])
        gap = rng.choice([0.3, 1, 3]) * self.venue.slowness

        def is_over() -> bool:
            return not launch.running() or (not to_the_end and launch.share_saved() >= share)

        wait_until(lambda: launch.has_said("epoch") or is_over(), 60)
        menu = [it for it in FAULTS if it.__name__ not in self.without]
        for fault in rng.choices(menu, k=rng.choice([0, 1, 3, 8])):
            if wait_until(is_over, rng.uniform(0, 2 * gap)):
                break
            launch.note("fault", name=fault.__name__)
            fault(launch)
        if not to_the_end:
            wait_until(is_over, 20 * self.venue.slowness)
            time.sleep(rng.choice([0, 0, rng.uniform(0, 1.5)]))
            ending = rng.choice(ENDINGS)
            launch.note("fault", name=ending.__name__)
            ending(launch)

    def hide_a_folder(self, launch: Launch) -> None:
        folder = self.rng.choice(sorted(self.project.root.glob("reads/*/run*")))
        launch.hidden[self.rng.choice([0, 0, 1])] = folder
        launch.note("fault", name="lack_a_mount", hosts=list(launch.hidden), folder=str(folder))

    def launch(self, to_the_end: bool, is_calm: bool = False, overwrite: bool = False) -> None:
        """If the job is refused, the user does as the message says."""
        project, rng = self.project, self.rng
        self.launches += 1
        overwrite |= self.is_overwriting
        line = [str(self.program), *project.arguments(), *["--overwrite"] * overwrite]
        line += ["--mix-callers"] * bool(self.release)
        line += ["--keep-going"] * bool(self.spoilt)
        self.venue.await_caches()
        launch = Launch(self.launches, project, self.record, line, self.shim, self.venue)
        launch.note("launch", overwrite=overwrite, is_calm=is_calm, hosts=launch.host_count)
        if self.spoilt:
            launch.note("fault", name="bad_sample", sample=self.spoilt[0], file=self.spoilt[1].name)
        watcher = launch.destination and Watcher(self.program, launch.destination, launch.note)
        hosts = rng.sample(range(launch.host_count), launch.host_count)
        if not is_calm and len(hosts) > 1 and rng.random() < 0.15:
            if "lack_a_mount" not in self.without:
                self.hide_a_folder(launch)
        elif not is_calm and len(hosts) > 2 and rng.random() < 0.2:
            hosts.pop()
        for host in hosts:
            launch.start(host)
        if launch.hidden:
            # Kills could leave that host as the only one that ever looked.
            wait_until(lambda: not launch.running(), rng.choice([5, 25]))
            launch.kill_all()
        elif not is_calm:
            if rng.random() < 0.1 and "edit_while_running" not in self.without and not self.spoilt:
                wait_until(lambda: launch.share_saved() or not launch.running(), 10)
                launch.note("answer", **project.serial_answer(self.program)._asdict())
                self.note_edit("edit_while_running", project.edit_in_secret())
            self.torment(launch, to_the_end)
        launch.await_end()
        if watcher:
            watcher.stop()
        self.take_stock(launch)
        self.is_finished = 0 in launch.statuses
        # An output that is being replaced takes the same command until it has been.
        self.is_overwriting = overwrite and launch.output.exists() and not self.is_finished
        if 1 in launch.statuses and (
            self.clear_the_way(launch) or not overwrite and launch.has_said("--overwrite")
        ):
            self.launch(to_the_end, is_calm, overwrite=True)

    def clear_the_way(self, launch: Launch) -> bool:
        """Takes away the delivered folders that a refusal names, and says whether it has."""
        names = set(re.findall(r"/(\w+) was made from other inputs", "\n".join(launch.said)))
        found = delivered_folders(launch.destination) if launch.destination else []
        folders = [it for it in found if it.name in names]
        for folder in folders:
            launch.note("in_the_way", sample=folder.name)
            shutil.rmtree(folder)
        return bool(folders)

    def launch_release(self) -> None:
        """The last release begins the campaign. It saves whole samples only, and is killed."""
        assert self.release
        self.launches += 1
        line = [str(self.release), *self.project.arguments()]
        launch = Launch(self.launches, self.project, self.record, line, self.shim, self.venue, "1h")
        launch.note("launch", overwrite=False, is_calm=True, hosts=launch.host_count)
        launch.note("fault", name="upgrade")
        for host in range(launch.host_count):
            launch.start(host)
        share = self.rng.choice([0.1, 0.4, 0.7, 1, 2])
        wait_until(lambda: launch.share_saved() >= share or not launch.running(), 60)
        launch.kill_all()
        # The library misses some of its reading. To count every lane as begun is the stricter.
        launch.reads.write_text("\n".join(self.project.lane_names()))
        self.take_stock(launch)

    def launch_with_a_bad_sample(self) -> None:
        """The job is to fail under `--keep-going`. The user then mends the file."""
        project, sample = self.project, self.rng.choice(self.project.samples)
        answer = project.serial_answer(self.program)
        del answer.folders[sample.name]
        path, whole = project.spoil(sample)
        self.spoilt = sample.name, path
        self.launch(to_the_end=True)
        self.record.add("answer", launch=self.launches, files={"none": ""}, folders=answer.folders)
        self.spoilt = None
        path.write_bytes(whole)
        # If the launch failed before it came to the flaw, this is an edit like any other.
        is_named = any(path.name in it.get("text", "") for it in self.record.events)
        self.note_edit("mend", Edit(sample.lane_names(), takes_overwrite=not is_named))

    def deliver_to(self, name: str) -> None:
        """Chooses a destination in the project, or on another file system."""
        self.project.destination = name
        if self.delivery_rng.random() < 0.3:
            self.project.destination = str(self.venue.other_file_system(name) / "project-delivered")
        self.record.add("deliver", name="beside" if self.project.destination == name else "apart")

    def answers(self, launch: Launch) -> Iterator[Answer]:
        """Until there is an output to tell, either version may have aligned a delivered sample."""
        project, is_finished = self.project, 0 in launch.statuses
        if is_finished and self.release:
            yield project.mixed_answer(self.program, self.release)
        elif (is_finished or launch.destination) and not self.spoilt:
            yield project.serial_answer(self.program)
            if self.release:
                yield project.upgraded_answer(self.program, self.release, None)

    def take_stock(self, launch: Launch) -> None:
        launch.note("reads", aligned=sorted(set(launch.reads.read_text().split())))
        line = [str(self.program), "status", f"{launch.output}.state", "--json"]
        status = subprocess.run(line, capture_output=True, text=True)
        launch.note("status", reply=json.loads(status.stdout or "null"), text=status.stderr)
        for answer in self.answers(launch):
            launch.note("answer", **answer._asdict())
        for output in sorted(self.project.root.glob("out*/checksums.tsv")):
            if output.parent.suffix != ".state":
                line = [str(self.program), "verify", str(output.parent)]
                done = subprocess.run(line, capture_output=True, text=True)
                launch.note("verify", status=done.returncode, text=done.stdout + done.stderr)

    def meddle(self, least_edits: int) -> None:
        steps = [self.edit] * self.rng.choice([least_edits, least_edits, 1, 2, 3])
        steps += [self.do_chore] * self.rng.choice([0, 1, 1, 2])
        for step in self.rng.sample(steps, len(steps)):
            step()

    def finish_a_job(self) -> None:
        for _ in range(self.rng.choice([0, 1, 2, 3])):
            self.launch(to_the_end=False, overwrite=self.rng.random() < 0.15)
            self.meddle(least_edits=0)
        self.launch(to_the_end=True)
        if self.rng.random() < 0.5:
            self.do_chore()
        self.launch(to_the_end=True, is_calm=True)

    def run(self) -> None:
        """The campaign is finished, edited, and finished again: in its place, or by `--reuse`."""
        project, chance = self.project, self.delivery_rng.random
        delivers = "deliver" not in self.without and chance() < 0.75
        if self.release:
            self.launch_release()
            self.meddle(least_edits=0)
        else:
            project.joint_options = {it for it in JOINT_OPTIONS if self.rng.random() < 0.6}
            if delivers:
                self.deliver_to("delivered")
                if "bad_sample" not in self.without and chance() < 0.3:
                    self.launch_with_a_bad_sample()
        self.finish_a_job()
        if self.is_finished:
            if self.rng.random() < 0.5:
                project.reused, project.output = [project.output], "out2"
                takes_folders = bool(project.destination) and chance() < 0.6
                if takes_folders:
                    project.reused = [project.destination]
                self.record.add("reuse", name="folders" if takes_folders else "output")
                if delivers and (not project.destination or chance() < 0.5):
                    self.deliver_to("delivered2")
            self.meddle(least_edits=1)
            self.finish_a_job()
        for root, files in self.originals.items():
            now = digests(root, without=())
            # An edit in place reaches a copy's original by no path, since `cp` makes no links.
            changed = sorted({name for name, _ in now.items() ^ files.items()})
            self.record.add("original", root=str(root), changed=changed)
        self.record.add("end", lanes=project.lane_names())
