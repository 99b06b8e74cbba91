"""The files that a step's functions leave behind, for the script or a later step to find.

Saved tasks do not make them again. So their work no longer holds if a script removes those files on its
way to the step, as one does that begins by clearing its folders. It is free to remove them afterwards.
"""

from __future__ import annotations

import os
import re
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Callable

from . import _script_reads
from ._notes import Notes
from ._storage import exists

# Whoever clears a folder is likely to remove these too.
_FILES_A_WORKER = 3
_FILES_LOOKED_FOR = 100
_LOG = re.compile("(?i)(?<![a-z])logs?(?![a-z])")
_MADE, _REMOVED, _CLEARED = "made", "removed before the step", "removed after it"


class Made:
    """Of one step. Each note says how often the files had been removed before the step."""

    def __init__(self, folder: Path) -> None:
        self._notes, self._room = Notes(folder), _FILES_A_WORKER
        found = self._notes.read()
        self._removals = len(found.get(_REMOVED, ()))
        self._is_cleared = str(self._removals) in found.get(_CLEARED, ())
        if not self._is_cleared and self._has_lost_any(found, _script_reads.has_removed):
            # The next launch will find nothing left to remove.
            self._notes.add([(_REMOVED, str(self._removals))])
            self._removals += 1
        self._tries_seen = _script_reads.tries_at_removal()

    def changes(self) -> dict[str, str]:
        name = "a file that tasks had made and the script then removed"
        return {name: f"{self._removals} times"} if self._removals else {}

    def is_outdated(self) -> bool:
        """Whether another host's script has removed them since this one looked."""
        return len(self._notes.read().get(_REMOVED, ())) > self._removals

    def look_after_step(self) -> None:
        """Once they have gone, other files of their names may come and go."""
        tries, self._tries_seen = self._tries_seen, _script_reads.tries_at_removal()
        if not self._is_cleared and tries != self._tries_seen:
            self._is_cleared = self._has_lost_any(self._notes.read(), lambda _: True)
            # The state folder of a finished job may be read-only.
            with suppress(OSError):
                self._notes.add([(_CLEARED, str(self._removals))] if self._is_cleared else [])

    def has_room(self) -> bool:
        return self._room > 0

    def note(self, paths: list[str]) -> None:
        """In a worker, after a call. These were not there before it."""
        data = (it for it in dict.fromkeys(paths) if not _LOG.search(os.path.basename(it)))
        left = list(islice(filter(os.path.isfile, data), self._room))
        self._notes.add([(f"{_MADE} {self._removals}", it) for it in left])
        self._room -= len(left)

    def _has_lost_any(self, found: dict[str, set[str]], counts: Callable[[str], bool]) -> bool:
        paths = map(os.path.abspath, sorted(found.get(f"{_MADE} {self._removals}", ())))
        return not all(map(exists, islice(filter(counts, paths), _FILES_LOOKED_FOR)))
