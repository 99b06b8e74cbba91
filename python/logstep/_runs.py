"""A script's state folder, and which run of the job a launch belongs to.

A *run* lasts from the first step to the output, over any number of launches. A function may depend
on more than logstep can compare, so `overwrite=True` on a finished job begins a new one. Its number is
a setting of every step, and so the engine does each again.

    script/id             Tells this state folder from a later one of the same name.
    script/N.environment  See `_frozen`.
    script/N.begun        A script has set out to run the job again.
    script/N.output-LIST  An output that run N is about to publish, by the digest of its checksums.
    script/N.finished     The launch that has published it.
    script/N.left/RANK    This script of that launch is at its end, so whoever has its rank is a new one.
"""

from __future__ import annotations

import os
import secrets
from pathlib import Path
from typing import Callable

from . import _engine
from ._errors import JobAborted
from ._storage import (
    OwnFolder,
    exists,
    is_recorded,
    make_folder,
    names_in,
    recall,
    refresh_name,
    remember,
    require,
    wait_for,
)


def folder_in(state: str | Path) -> Path:
    """Of those records. Up to 0.2.0 it had the name of the engine's `runs`, which may be deleted."""
    return old if exists(old := Path(state, "runs")) else Path(state, "script")


class Runs:
    """Claims the state folder, before anything in it is read."""

    def __init__(self, state: str, output: str) -> None:
        _engine.claim(Path(state), output)
        self._folder = folder_in(state)
        self.state = OwnFolder(state)
        # The state folder may be moved, alone or with the output.
        self._whole_output = os.path.realpath(output)
        self._output = os.path.relpath(self._whole_output, os.path.realpath(state))
        names = names_in(state)
        if {self._folder.name, "witnesses"} & {*names} and {"step-1.state", "step-1"} & {*names}:
            # No record is older than the id, so a purge by age takes that first.
            require(self._folder / "id")
            require(Path(state, "inputs"))
        elif not self._is_unused(names) and self.is_removed():
            raise JobAborted(f"{state} is neither empty nor a script's state folder: choose another")
        self.id: str = remember(self._folder / "id", secrets.token_hex(8))
        self.check_folder()

    def _is_unused(self, names: list[str]) -> bool:
        """Of the state folder, with these names. Another host may be making the id."""
        others = [it for it in names if not it.startswith(".logstep-draft-")]
        if others != [self._folder.name] or not self._folder.is_dir():
            return not others
        return all(it.startswith("draft-") for it in names_in(self._folder))

    def check_folder(self) -> None:
        self.state.check()
        if not is_recorded(self._folder / "id") or recall(self._folder / "id") != self.id:
            raise JobAborted(
                f"{self._folder.parent} is no longer the state folder that this script began with: "
                "check this host's mount, and run the script again"
            )
        if self._folder.stat().st_dev != self._folder.parent.stat().st_dev:
            raise JobAborted(
                f"{self._folder} is on another file system than the folder around it: check this "
                "host's mount, and run the script again"
            )

    def is_removed(self) -> bool:
        refresh_name(self._folder / "id")
        return not is_recorded(self._folder / "id")

    def choose(self, overwriter: _engine.Place | None, run_of_steps: Callable[[], int]) -> int:
        """The number of the run that this script takes part in."""
        last = self.last_finished()
        sign = self._folder / f"{last + 1}.begun"

        def has_begun() -> bool:
            refresh_name(sign)
            return is_recorded(sign)

        if not last:
            return 1
        if not overwriter:
            # One host may have wished for a new run, and found no other to agree.
            return max(last, run_of_steps()) if has_begun() else last
        # A host that is late cannot tell its own launch from the next. The others can.
        if self._may_be_late(last, overwriter) and not wait_for(has_begun, overwriter.start_wait):
            return last
        remember(sign, None)
        return last + 1

    def last_finished(self) -> int:
        names = (name.partition(".") for name in names_in(self._folder))
        return max((int(number) for number, _, kind in names if kind == "finished"), default=0)

    def note_output(self, run: int, list_digest: str, launch: str | None) -> None:
        remember(
            self._folder / f"{run}.output-{list_digest}", [self._output, launch, self._whole_output]
        )
        # If the others cannot see that note, they will never know the output for their own.
        self.check_folder()

    def recognise(self, list_digest: str) -> bool:
        """Whether the job has put this output in place. Its run is then finished, if it was not yet."""
        for name in names_in(self._folder):
            if name.endswith(f".output-{list_digest}"):
                output, launch, *whole = recall(self._folder / name)
                if output == self._output or whole == [self._whole_output]:
                    self.note_finished(int(name.partition(".")[0]), launch)
                    return True
        return False

    def note_finished(self, run: int, launch: str | None) -> None:
        remember(self._folder / f"{run}.finished", launch)

    def note_leaving(self, run: int, overwriter: _engine.Place) -> None:
        if overwriter.launch:
            make_folder(self._folder / f"{run}.left")
            (self._folder / f"{run}.left" / str(overwriter.rank)).touch()

    def _may_be_late(self, run: int, place: _engine.Place) -> bool:
        is_its_launch = place.launch and place.launch == recall(self._folder / f"{run}.finished")
        return bool(is_its_launch) and not exists(self._folder / f"{run}.left" / str(place.rank))
