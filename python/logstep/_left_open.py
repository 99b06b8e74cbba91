"""Files that a worker's calls open for writing, and keep for later calls.

A worker is killed at the end of its step, or with its host. So what a call has written must leave the
worker's buffers before that call counts. A file that only closing would complete fails the call.
"""

from __future__ import annotations

import fcntl
import gc
import io
import os
import select
import stat
import sys
import weakref
from collections import Counter
from contextlib import suppress
from typing import Any

from ._errors import JobFailed
from ._own_code import is_own

_LAYERS = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO
# Their objects add nothing to a file as they close it.
_PLAIN_PACKAGES = {"_io", "builtins", "codecs", "contextlib", "tempfile", "logging", "loguru", "tqdm"}
_TEMPORARY = "/dev/", "/proc/", "/sys/", "/run/", "/tmp/", "/var/tmp/"
_DESCRIPTORS_POLLED = 64
# So many of a worker's files have their holders looked for, and after that ever fewer.
_FILES_TRACED = 16


class LeftOpen:
    """Made in a new worker. The script's own files are not ours to flush."""

    def __init__(self) -> None:
        self._inherited = _written_files(set())
        self._files: dict[int, int] = {}
        self._objects: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        self._holders: Counter[int] = Counter()
        self._has_opened = False
        sys.addaudithook(self._hear)
        # Compiled code opens files unheard, but a new descriptor shows here.
        self._poll = select.poll()
        for descriptor in range(max(map(int, os.listdir("/proc/self/fd"))) + _DESCRIPTORS_POLLED):
            self._poll.register(descriptor, 0)
        self._closed = self._poll.poll(0)
        self._opened_by_python: set[str] = set()
        self._new_files = 0

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        """A look at the descriptors costs a watched worker more than a small call does."""
        if event == "open" and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
            self._has_opened = True
            if isinstance(arguments[0], int):
                self._files.pop(arguments[0], None)
            else:
                self._opened_by_python.add(os.path.basename(os.fsdecode(arguments[0])))

    def flush(self) -> None:
        """After each call."""
        closed, self._closed = self._closed, self._poll.poll(0)
        if not (self._has_opened or self._files or closed != self._closed):
            return
        self._has_opened = False
        files = _written_files(set(self._inherited))
        self._objects = weakref.WeakKeyDictionary(
            {file: it for file, it in self._objects.items() if _descriptor(file) in files}
        )
        new = {it for it, inode in files.items() if self._files.get(it) != inode}
        # A new wrapper refers to the layer below it, or has taken the place of one that has gone.
        holders = self._count_holders()
        new.update(it for it in files if holders[it] != self._holders[it])
        self._search(new)
        self._files, self._holders = files, self._count_holders()
        for file in list(self._objects):
            # Another thread may close it.
            with suppress(ValueError):
                file.flush()
        for descriptor in files:
            if holder := self._unfinished_by(descriptor, is_new=descriptor in new):
                raise JobFailed(
                    f"a function leaves {_path_of(descriptor)} open in {holder}, and a worker never "
                    "closes it, so it would be incomplete: close it before the function returns"
                )
        if not files:
            self._opened_by_python.clear()

    def _count_holders(self) -> Counter[int]:
        """The references to each descriptor's objects."""
        holders: Counter[int] = Counter()
        for file, descriptor in self._objects.items():
            holders[descriptor] += sys.getrefcount(file)
        return holders

    def _unfinished_by(self, descriptor: int, *, is_new: bool) -> str | None:
        """In words, what may have more to write to a file."""
        objects = [file for file, its in self._objects.items() if its == descriptor]
        if not objects:
            return "compiled code" if self._is_written_unheard(descriptor) else None
        self._new_files += is_new
        is_due = self._new_files <= _FILES_TRACED or not self._new_files & self._new_files - 1
        return _wrapper_of(objects) if is_new and is_due else None

    def _is_written_unheard(self, descriptor: int) -> bool:
        """Apart from libraries' scratch files, and SQLite's, which are whole after each commit."""
        path, status = _path_of(descriptor), os.fstat(descriptor)
        # Compiled code may have opened the same file again. Python's own descriptors close on `exec`.
        may_be_pythons = descriptor <= 2 or not os.get_inheritable(descriptor)
        is_pythons = may_be_pythons and os.path.basename(path) in self._opened_by_python
        if _is_scratch(path) or not status.st_nlink or is_pythons:
            return False
        with suppress(OSError):
            if path.endswith(("-wal", "-shm")) or os.pread(descriptor, 6, 0) == b"SQLite":
                return False
        return True

    def _search(self, descriptors: set[int]) -> None:
        """The young objects are few, and come first. A wrapper is younger than the raw file."""
        for generation in range(3):
            found = set()
            for it in gc.get_objects(generation) if descriptors else ():
                if issubclass(type(it), _LAYERS) and (descriptor := _descriptor(it)) in descriptors:
                    self._objects[it] = descriptor
                    found.update([descriptor] if isinstance(it, io.FileIO) else [])
            descriptors = descriptors - found


def _is_scratch(path: str) -> bool:
    return path.startswith(_TEMPORARY) and not path.startswith(os.getcwd() + "/")


def _wrapper_of(files: list[Any]) -> str | None:
    """The class of an installed package's object that holds one of them, and has yet to be closed."""
    holders = gc.get_referrers(*files)
    attributes = [it for it in holders if type(it) is dict]
    for kind in map(type, holders + (gc.get_referrers(*attributes) if attributes else [])):
        package = str(kind.__module__).partition(".")[0]
        is_plain = package in _PLAIN_PACKAGES or "lock" in kind.__name__.lower().replace("block", "")
        if hasattr(kind, "close") and not is_plain and not is_own(kind.__module__):
            return f"a {kind.__name__}"
    return None


def _path_of(descriptor: int) -> str:
    return os.readlink(f"/proc/self/fd/{descriptor}")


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
