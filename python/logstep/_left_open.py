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
import sys
import weakref
from collections import Counter
from contextlib import suppress
from typing import Any

_BUFFERED = frozenset({io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom})


class LeftOpen:
    """Made in a new worker. The script's own files are not ours to flush."""

    def __init__(self) -> None:
        self._inherited = _written_files(set())
        self._files: dict[int, int] = {}
        self._objects: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        self._counts: Counter[int] = Counter()
        self._has_opened = False
        sys.addaudithook(self._hear)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        """A look at the descriptors costs a watched worker more than a small call does."""
        if event == "open" and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
            self._has_opened = True

    def flush(self) -> None:
        """After each call."""
        if not (self._has_opened or self._files):
            return
        self._has_opened = False
        files = _written_files(set(self._inherited))
        for file in list(self._objects):
            if _descriptor(file) not in files:
                del self._objects[file]
        new = {it for it, inode in files.items() if self._files.get(it) != inode}
        # An object that has gone may have another in its place, with the same descriptor.
        self._search(new | (self._counts - Counter(self._objects.values())).keys() & files.keys())
        self._files, self._counts = files, Counter(self._objects.values())
        for file in list(self._objects):
            # Another thread may close it.
            with suppress(ValueError):
                file.flush()

    def _search(self, descriptors: set[int]) -> None:
        """The young objects are few, and come first. A text file is younger than its buffer."""
        for generation in range(3):
            for it in gc.get_objects(generation) if descriptors else ():
                if type(it) in _BUFFERED and (descriptor := _descriptor(it)) in descriptors:
                    self._objects[it] = descriptor
            buffers = (it for it in self._objects.items() if type(it[0]) is not io.TextIOWrapper)
            descriptors = descriptors - {descriptor for _, descriptor in buffers}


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


def _descriptor(file: Any) -> int | None:
    """If it is open."""
    with suppress(OSError, ValueError, AttributeError):
        return file.fileno()
    return None
