"""Whether the files that a saved step has used are as they were.

The engine has their table. The script's watcher compares that, and allows for what the job
itself has changed since, in a later step or in the script.
"""

from __future__ import annotations

import os
import sys
from collections import Counter
from itertools import islice
from pathlib import PurePath
from typing import Any, Iterable, Iterator, NamedTuple

from ._errors import warn
from ._storage import is_file, status_of
from ._watcher import ask_of

# A setting that has the engine do a step again whose files have changed.
FILES = "its files"
# Those of each host's own folders in which people also keep data.
_LOCAL = "/tmp", "/var/tmp", "/dev/shm", "/var", "/run"
_PLACES = 1000
_MEMBERS = 100
_INPUTS = 1 << 14
_PATH_LETTERS = 1 << 10


class Findings(NamedTuple):
    """The first few paths of each kind."""

    changed: list[str]
    # By the job itself, after the step.
    rewritten: list[str]
    # Whether the step's own tasks have changed any path.
    has_written: bool
    # The first of the rewritten that the step has only read.
    rewritten_input: str | None = None


class Files:
    """Of the job that the watcher knows by a number, with the flags of its `trust`."""

    def __init__(self, job: int, trusts_dates: bool, assumed: list[str]) -> None:
        self._job, self._trust = job, {"trusts_dates": trusts_dates, "assumed": assumed}
        self._assumed = assumed
        # The `input_places` and `named_inputs` of the step that the script is at.
        self.places: list[str] = []
        self.inputs: list[str] = []

    def compare(self, step: int) -> Findings:
        fields = {"step": step, "working": os.getcwd(), "places": self.places, **self._trust}
        return Findings(**ask_of(self._job, "compare", **fields))

    def without_own_changes(self, step: int, paths: list[str]) -> list[str]:
        """Those that are not as the job itself has left them since this step began."""
        return list(ask_of(self._job, "unexplained", step=step, working=os.getcwd(), paths=paths))

    def untouched(self, step: int, paths: list[str]) -> list[str]:
        """In the lead, those that the job has not changed at all since this step began."""
        return list(ask_of(self._job, "untouched", step=step, working=os.getcwd(), paths=paths))

    def undone(self, step: int | None) -> str | None:
        """A path that its tasks, or any, have changed, and the script has then cleared."""
        assumed = self._assumed + ([] if step else open_logs())
        path: str | None = ask_of(self._job, "undone", step=step, assumed=assumed)
        return path

    def moved_on(self, step: int) -> str | None:
        """A path that earlier tasks have left for a step, and that the job has changed since."""
        path: str | None = ask_of(self._job, "moved_on", step=step)
        return path

    def begin(self, step: int, *, is_new: bool) -> None:
        """As the script reaches a step. One that `is_new` voids all that came after it before."""
        ask_of(self._job, "begin_step", step=step, is_new=is_new)

    def changed_from(self, step: int) -> list[str]:
        """What the tasks of this step and all later ones have changed, in order."""
        paths = ask_of(self._job, "changed_from", step=step)
        return [os.fsdecode(bytes(it["Unix"])) for it in paths]

    def note_working(self, step: int) -> None:
        """Before the engine is started."""
        ask_of(self._job, "note_working", step=step, working=os.getcwd())

    def refresh_after(self, step: int) -> None:
        """Returns once this host sees what other hosts' tasks have written."""
        ask_of(self._job, "refresh_after", step=step)

    def settle(self, step: int) -> None:
        """In the lead, once the engine has left a step."""
        ask_of(self._job, "settle_step", step=step)


def open_logs() -> list[str]:
    """The files of `logging`'s handlers."""
    handlers = [it() for it in getattr(sys.modules.get("logging"), "_handlerList", ())]
    return [it.baseFilename for it in handlers if hasattr(it, "baseFilename")]


def input_places(tasks: Iterable[Any], ignored: list[str]) -> list[str]:
    """Where tasks name paths in the likes of `/tmp`, which would otherwise not be compared.

    Each is such a path's folder, or the path itself if it lies right in one of those.
    """
    roots = {*_LOCAL, os.path.abspath(os.environ.get("TMPDIR") or "/tmp")}
    local = tuple(os.path.join(it, "") for it in roots)
    settled = tuple(os.path.join(os.path.abspath(it), "") for it in [".", *ignored])
    places: set[str] = set()
    for name in _names_in(tasks):
        if not name.startswith((*local, "../")) or not name.isprintable():
            continue
        path = os.path.abspath(name)
        place = path if os.path.dirname(path) in roots else os.path.dirname(path)
        is_new = place not in places and path.startswith(local)
        if is_new and not f"{path}/".startswith(settled) and status_of(path):
            if len(places) == _PLACES:
                warn(f"{path} and further inputs are not compared: put them in one folder")
                break
            places.add(place)
    return sorted(places)


def named_inputs(tasks: list[Any]) -> list[str]:
    """The first paths that tasks name. Unless they are small or few, they get no checksum."""
    if not any(map(is_file, _names_in(tasks[:1]))):
        return []
    names = islice(_names_in(tasks), _INPUTS)
    uses = Counter(it for it in names if len(it) < _PATH_LETTERS and it.isprintable())
    # A file that many tasks read is summed only once.
    return [name for name, tasks_naming_it in uses.items() if tasks_naming_it == 1]


def _names_in(tasks: Iterable[Any]) -> Iterator[str]:
    """Tasks that may be paths, and such members of small tuples, lists and dicts."""
    for task in tasks:
        members = task.values() if type(task) is dict else task
        is_record = isinstance(task, (tuple, list)) or type(task) is dict
        for it in members if is_record and len(task) <= _MEMBERS else (task,):
            if isinstance(it, (str, PurePath)):
                yield str(it)
