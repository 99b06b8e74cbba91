"""The files that every host's script writes between steps.

A slow host writes one again as the step runs. A late one goes through all the rounds that it has missed,
and so puts earlier versions there. A function that is about to use either waits for the right one.

Each host's version may differ, as when it holds a time. So a host that writes for a step that is saved
already first leaves a sign, until it has caught up: `inputs/behind-RUN/FILE-STEP-RANK`.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, NamedTuple

from . import _script_reads
from ._clock import server_time
from ._errors import JobFailed
from ._storage import (
    digest,
    exists,
    glance,
    is_file,
    likeness,
    make_folder,
    names_in,
    status_of,
    wait_for,
)

_FILES = 100
_HEAD_BYTES = 1 << 16
# For the other host to catch up.
_WAIT_SECONDS = 20


class _File(NamedTuple):
    version: str
    earlier: frozenset[str]
    # If it is written in place, its size and how it starts. Others may have been writing it too.
    in_place: tuple[int, bytes] | None
    # The step before which it was written.
    step: int


class Rewritten:
    """The script keeps it up to date, and each worker checks its calls."""

    def __init__(self, state: str, run: int, rank: int) -> None:
        self._state, self._rank = state, rank
        self._signs = Path(state, "inputs", f"behind-{run}")
        # The paths and steps of this host's.
        self._behind: set[tuple[str, int]] = set()
        self._files: dict[str, _File] = {}
        self._seen: dict[str, _script_reads.Beginning] = {}
        # In a worker: how each last looked that was right, and those that this call has used anyway.
        self._right: dict[str, Any] = {}
        self._wrong: set[str] = set()

    def before_write(self, path: str, step: int) -> None:
        """By the script, on its way to a step."""
        if len(self._behind) < _FILES and is_file(path) and self._is_saved(step):
            self._behind.add((path, step))
            make_folder(self._signs)
            self._sign(path, step).mkdir(exist_ok=True)
            os.utime(self._sign(path, step))

    def update(self, step: int) -> None:
        """Before each step."""
        for path, beginning in list(_script_reads.written().items())[-_FILES:]:
            was, looks = self._files.get(path), glance(path)
            if is_file(path) and looks and beginning != self._seen.get(path):
                earlier = was.earlier | {was.version} if was else frozenset()
                in_place = None if beginning.version else (looks[0], _head(path))
                version = beginning.version or likeness(path)
                self._files[path] = _File(version, earlier, in_place, step)
            elif was and likeness(path) != was.version:
                # Something else has changed it since, such as a step, or the first host.
                del self._files[path]
            self._seen[path] = beginning
        has_caught_up = bool(self._behind) and not self._is_saved(step)
        for path, old in list(self._behind):
            if has_caught_up or path not in self._files or old < self._files[path].step:
                self._behind.remove((path, old))
                with suppress(OSError):
                    self._sign(path, old).rmdir()

    def _is_saved(self, step: int) -> bool:
        return exists(Path(self._state, f"step-{step}"))

    def _sign(self, path: str, step: int) -> Path:
        return self._signs / f"{digest(path)}-{step}-{self._rank}"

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
                or self._is_late_hosts(path, file)
            ):
                return False
            self._right[path] = looks
        return True

    def _is_late_hosts(self, path: str, file: _File) -> bool:
        """Whether one has written it for an earlier step, since this script did."""
        for name in names_in(self._signs) if file.step > 1 else ():
            its_file, step, _ = name.split("-")
            if its_file == digest(path) and int(step) < file.step:
                sign = status_of(self._signs / name)
                if sign and sign.st_mtime_ns >= server_time(self._seen[path].time, sign.st_dev):
                    return likeness(path) != file.version
        return False


def _head(path: str) -> bytes:
    with suppress(PermissionError, FileNotFoundError), open(path, "rb") as file:
        return file.read(_HEAD_BYTES)
    return b""
