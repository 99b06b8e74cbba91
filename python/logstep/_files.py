"""The files that a step's tasks name, of which the engine has to be told."""

from __future__ import annotations

import os
from collections import Counter
from itertools import islice
from pathlib import PurePath
from typing import Any, Iterable, Iterator

from ._errors import warn
from ._storage import is_file, status_of

# A setting that has the engine do a step again whose files have changed.
FILES = "its files"
# Those of each host's own folders in which people also keep data.
_LOCAL = "/tmp", "/var/tmp", "/dev/shm", "/var", "/run"
_PLACES = 1000
_MEMBERS = 100
_INPUTS = 1 << 14
_PATH_LETTERS = 1 << 10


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
