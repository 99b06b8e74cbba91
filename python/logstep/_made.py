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

from . import _script_reads
from ._notes import Notes
from ._storage import exists

# Whoever clears a folder is likely to remove these too.
_FILES_A_WORKER = 3
_FILES_LOOKED_FOR = 100
# As in `run.log`, `logs/3` or `logfile`, but not in `logits`.
_LOG = re.compile(r"((?<![a-z])log|Log|(?<![A-Z])LOG)(s|file|ging|ger)?(?![a-z])|\.err$")
_MADE, _REMOVED, _CLEARED = "made", "removed before the step", "removed after it"


def _is_log(path: str) -> bool:
    folder, name = os.path.split(path)
    return bool(_LOG.search(name)) or os.path.basename(folder) in ("log", "logs")


class Made:
    """Of one step. Each note says how often the files had been removed before the step."""

    def __init__(self, folder: Path) -> None:
        self._notes, self._room = Notes(folder), _FILES_A_WORKER
        found = self._notes.read()
        self._removals = len(found.get(_REMOVED, ()))
        self._is_cleared = False
        paths = map(os.path.abspath, self._uncleared(found))
        if not all(map(exists, filter(_script_reads.has_removed, paths))):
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
            paths = self._uncleared(self._notes.read())
            gone = [it for it in paths if not exists(it)]
            self._is_cleared = gone == paths
            # The state folder of a finished job may be read-only.
            with suppress(OSError):
                self._notes.add([(f"{_CLEARED} {self._removals}", it) for it in gone])

    def has_room(self) -> bool:
        return self._room > 0

    def note(self, paths: list[str]) -> None:
        """In a worker, after a call. These were not there before it."""
        data = (it for it in dict.fromkeys(paths) if not _is_log(it))
        left = list(islice(filter(os.path.isfile, data), self._room))
        self._notes.add([(f"{_MADE} {self._removals}", it) for it in left])
        self._room -= len(left)

    def _uncleared(self, found: dict[str, set[str]]) -> list[str]:
        """Some of the files, without those that the script has removed after the step."""
        made, cleared = (found.get(f"{it} {self._removals}", set()) for it in (_MADE, _CLEARED))
        return [it for it in sorted(made)[:_FILES_LOOKED_FOR] if it not in cleared]
