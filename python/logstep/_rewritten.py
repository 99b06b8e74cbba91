"""The files that every host's script writes between steps.

A slow host writes one again as the step runs. A late one goes through all the rounds that it has missed,
and so puts earlier versions there. A function that is about to use either waits for the right one.
"""

from __future__ import annotations

import os
from contextlib import suppress
from typing import Any, Callable, NamedTuple

from . import _script_reads
from ._errors import JobFailed
from ._storage import glance, likeness, wait_for

_FILES = 100
_HEAD_BYTES = 1 << 16
# For the other host to catch up.
_WAIT_SECONDS = 20


class _File(NamedTuple):
    version: str
    earlier: frozenset[str]
    # If it is written in place, its size and how it starts. Others may have been writing it too.
    in_place: tuple[int, bytes] | None


class Rewritten:
    """The script keeps it up to date, and each worker checks its calls."""

    def __init__(self) -> None:
        self._files: dict[str, _File] = {}
        self._seen: dict[str, _script_reads.Beginning] = {}
        # In a worker: how each last looked that was right, and those that this call has used anyway.
        self._right: dict[str, Any] = {}
        self._wrong: set[str] = set()

    def update(self) -> None:
        """Before each step."""
        for path, beginning in list(_script_reads.written().items())[-_FILES:]:
            was, looks = self._files.get(path), glance(path)
            if os.path.isfile(path) and looks and beginning != self._seen.get(path):
                earlier = was.earlier | {was.version} if was else frozenset()
                in_place = None if beginning.version else (looks[0], _head(path))
                self._files[path] = _File(beginning.version or likeness(path), earlier, in_place)
            elif was and likeness(path) != was.version:
                # Something else has changed it since, such as a step, or the first host.
                del self._files[path]
            self._seen[path] = beginning

    def start(self) -> None:
        """In a new worker. By now, all hosts that are on time have written."""
        for path, file in self._files.items():
            if file.earlier and file.in_place:
                self._files[path] = file._replace(earlier=file.earlier - {likeness(path)})

    def before_use(self, path: str, is_the_tasks: Callable[[str], bool]) -> None:
        if path in self._files and path not in self._wrong:
            if not wait_for(lambda: self._is_right(path) or is_the_tasks(path), _WAIT_SECONDS):
                self._wrong.add(path)

    def check(self, used: set[str]) -> None:
        """After a call."""
        wrong, self._wrong = self._wrong & used, set()
        if wrong:
            raise JobFailed(
                f"another host's script is still writing {min(wrong)}: write it under "
                "`if job.is_first_host:`, which the step waits for"
            )

    def is_the_scripts(self, path: str) -> bool:
        """Whether all that is in it may have been written by some host's script."""
        file = self._files.get(path)
        return bool(file) and (likeness(path) == file.version or not self._is_right(path))

    def _is_right(self, path: str) -> bool:
        file, looks = self._files[path], glance(path)
        if looks and looks != self._right.get(path):
            size, head = file.in_place or (0, b"")
            stale = file.earlier - {file.version}
            if (
                looks[0] < size
                and head.startswith(_head(path))
                or stale
                and likeness(path) in stale
            ):
                return False
            self._right[path] = looks
        return True


def _head(path: str) -> bytes:
    with suppress(PermissionError, FileNotFoundError), open(path, "rb") as file:
        return file.read(_HEAD_BYTES)
    return b""
