"""The files that a step's functions leave behind, for the script or a later step to find.

Saved tasks do not make them again. So their work no longer holds if a script removes or empties those files
on its way to the step, as one does that begins by clearing its folders, or by writing a table's header.
It is free to do so afterwards.
"""

from __future__ import annotations

import os
import re
import stat
from contextlib import suppress
from itertools import chain, islice
from pathlib import Path
from typing import Iterable

from . import _script_reads
from ._errors import warn
from ._notes import Notes
from ._storage import exists, is_file, status_of

# Whoever clears a folder is likely to remove these too.
_FILES_A_WORKER = 3
_WRITTEN_A_WORKER = 8
_FILES_LOOKED_FOR = 100
# As in `run.log`, `logs/3` or `logfile`, but not in `logits`.
_LOG = re.compile(r"((?<![a-z])log|Log|(?<![A-Z])LOG)(s|file|ging|ger)?(?![a-z])|\.err$")
_MADE, _REMOVED, _CLEARED = "made", "removed before the step", "removed after it"
# By a launch that had got past the step, whoever removed it.
_MISSED = "missed after it"
# Such a note has the date and the size that a call has left the file with, and its name.
_WRITTEN = "written"


def _is_log(path: str) -> bool:
    folder, name = os.path.split(path)
    in_logs = os.path.basename(folder).lower() in ("log", "logs")
    return bool(in_logs or _LOG.search(name) or name.endswith(".out") and _LOG.search(folder))


class Made:
    """Of one step. Each note says how often the files had been removed before the step."""

    def __init__(self, folder: Path, *, is_finished: bool, is_alone: bool) -> None:
        self._notes, self._room = Notes(folder), _FILES_A_WORKER
        found = self._notes.read()
        self._removals = len(found.get(_REMOVED, ()))
        self._is_cleared = False
        # In a worker: the files whose dates it has noted, and those that it has only come across.
        self._written: set[str] = set()
        self._found: set[str] = set()
        # One of the files that are left, if any is. None until the first look.
        self._sample: list[str] | None = None
        missed = found.get(f"{_MISSED} {self._removals}", set())

        def is_removed(name: str) -> bool:
            path = os.path.abspath(name)
            # An earlier launch may have done it, and ended before it got here.
            was_awaited = not is_finished and name not in missed
            return (
                _script_reads.has_removed(path)
                or (was_awaited and _script_reads.would_have_removed(path))
            ) and not exists(path)

        def is_emptied(date: str, size: str, name: str) -> bool:
            if _script_reads.has_emptied(os.path.abspath(name), int(date)):
                return True
            # By a program. On several hosts, it may as well be a task that is rewriting the file.
            status = status_of(name) if is_alone else None
            is_shorter = status and status.st_size < int(size) and status.st_mtime_ns > int(date)
            return bool(is_shorter) and _script_reads.was_at_work(status)

        written = (it.split(" ", 2) for it in found.get(f"{_WRITTEN} {self._removals}", ()))
        lost = [name for date, size, name in written if is_emptied(date, size, name)]
        if lost := lost or list(filter(is_removed, self._uncleared(found))):
            warn(f"the script has removed or emptied {min(lost)}, which tasks had written")
            # The next launch will find nothing left to remove.
            self._notes.add([(_REMOVED, str(self._removals))])
            self._removals += 1
        self._tries_seen = _script_reads.tries_at_removal()

    def changes(self) -> dict[str, str]:
        name = "a file that tasks had made and the script then removed or emptied"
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

    def note_missing(self) -> None:
        """After the step. A later one may use them up, and leave the script nothing to remove."""
        if self._sample is None or not all(map(exists, self._sample)):
            paths = self._uncleared(self._notes.read())
            gone = [it for it in paths if not exists(it)]
            self._notes.add([(f"{_MISSED} {self._removals}", it) for it in gone])
            self._sample = [it for it in paths if it not in gone][:1]

    def has_room(self) -> bool:
        return self._room > 0

    def note(self, new: list[str], found: list[str], updated: Iterable[str]) -> None:
        """In a worker, after a call, of the files that it has made, those that it may have made, and
        older ones that it has written."""
        # What has gone as the step runs was the scratch file of some other call.
        gone = {it for it in self._found if not exists(it)}
        notes = [(f"{_CLEARED} {self._removals}", it) for it in sorted(gone)]
        data = (it for it in dict.fromkeys(new + found) if not _is_log(it))
        left = list(islice(filter(is_file, data), self._room + len(gone)))
        self._room += len(gone) - len(left)
        self._found = self._found - gone | set(left) - set(new)
        notes += [(f"{_MADE} {self._removals}", it) for it in left]
        for name in chain(left, updated):
            if len(self._written) == _WRITTEN_A_WORKER:
                break
            status = None if name in self._written or _is_log(name) else status_of(name)
            if status and stat.S_ISREG(status.st_mode) and status.st_size:
                self._written.add(name)
                looks = f"{status.st_mtime_ns} {status.st_size} {name}"
                notes.append((f"{_WRITTEN} {self._removals}", looks))
        self._notes.add(notes)

    def _uncleared(self, found: dict[str, set[str]]) -> list[str]:
        """Some of the files, without those that the script has removed after the step."""
        made, cleared = (found.get(f"{it} {self._removals}", set()) for it in (_MADE, _CLEARED))
        return [it for it in sorted(made)[:_FILES_LOOKED_FOR] if it not in cleared]
