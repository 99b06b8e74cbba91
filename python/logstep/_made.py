"""The files that a step's functions leave behind, for the script or a later step to find.

Saved tasks do not make them again. So their work no longer holds if a script clears its working
folders as it starts.
"""

from __future__ import annotations

import os
from pathlib import Path

from . import _script_reads
from ._messages import is_log
from ._notes import Notes
from ._storage import exists

# Whoever clears a folder is likely to remove these too.
_FILES_A_WORKER = 3
_MADE, _REMOVED = "made", "removed"


class Made:
    """Of one step. Each note says how often the files had been removed before."""

    def __init__(self, folder: Path) -> None:
        self._notes, self._room = Notes(folder), _FILES_A_WORKER
        found = self._notes.read()
        self._removals = len(found.get(_REMOVED, ()))
        for path in sorted(found.get(f"{_MADE} {self._removals}", ())):
            if _script_reads.has_removed(os.path.abspath(path)) and not exists(path):
                # The next launch will find nothing left to remove.
                self._notes.add([(_REMOVED, str(self._removals))])
                self._removals += 1
                break

    def changes(self) -> dict[str, str]:
        name = "a file that tasks had made and the script then removed"
        return {name: f"{self._removals} times"} if self._removals else {}

    def note(self, paths: list[str]) -> None:
        """In a worker, after a call. These were not there before it."""
        paths = paths if self._room else []
        left = [it for it in paths if os.path.isfile(it) and not is_log(os.path.basename(it))]
        self._notes.add([(f"{_MADE} {self._removals}", it) for it in left[: self._room]])
        self._room -= len(left[: self._room])
