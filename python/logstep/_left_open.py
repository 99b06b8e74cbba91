"""Files that a worker's calls open for writing, and keep for later calls.

A worker is killed at the end of its step, or with its host. So what a call has written must leave the
worker's buffers before that call counts.
"""

from __future__ import annotations

import fcntl
import gc
import io
import os
import stat
import weakref
from contextlib import suppress
from typing import Any


class LeftOpen:
    """Made in a new worker. The script's own files are not ours to flush."""

    def __init__(self) -> None:
        self._inherited = _written_files(set())
        self._files: dict[int, int] = {}
        self._objects: list[weakref.ref[Any]] = []

    def flush(self) -> None:
        """After each call."""
        files = _written_files(set(self._inherited))
        # The search looks at every object of the worker's, so it is made only after a change.
        if files != self._files or not all(_descriptor(it()) in files for it in self._objects):
            everything = gc.get_objects() if files else []
            found = [it for it in everything if _descriptor(it) in files]
            self._files, self._objects = files, list(map(weakref.ref, found))
        for reference in self._objects:
            # Another thread may close it.
            with suppress(ValueError):
                if (file := reference()) is not None:
                    file.flush()


def _written_files(but: set[int]) -> dict[int, int]:
    """The inode of each descriptor by which a regular file can be written."""
    files = {}
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - but:
        with suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                status = os.fstat(descriptor)
                if stat.S_ISREG(status.st_mode):
                    files[descriptor] = status.st_ino
    return files


def _descriptor(thing: Any) -> int | None:
    """If it is one of Python's files with a buffer, and is open."""
    if type(thing) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
        with suppress(OSError, ValueError, AttributeError):
            return thing.fileno()
    return None
