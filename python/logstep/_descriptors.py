"""What the script reads from descriptors that it was started with, such as its standard input.

They have no path for the watcher to see. But inotify tells whether one has been read, by whatever
call or child. A file can then be read again, and a pipe whose writer had ended was copied at first
without taking anything from it. What came from any other pipe, or from a terminal, is unknown.
"""

from __future__ import annotations

import ctypes
import fcntl
import os
import select
import stat
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

from ._storage import digest, stamp

_LIBC = ctypes.CDLL(None)
_IN_ACCESS, _IN_ONESHOT = 0x1, 0x80000000
_SPLICE_F_NONBLOCK = 0x2
_F_SETPIPE_SZ, _F_GETPIPE_SZ = 1031, 1032
# `struct inotify_event`, which has no name unless a folder is watched.
_EVENT = struct.Struct("iIII")


class _Input(NamedTuple):
    name: str
    # Inotify's number for it. If that is negative, it may have been read at any time.
    watch: int
    # Of all that it had to give, if that is known.
    version: str | None


class _Inputs:
    def __init__(self) -> None:
        self.inotify = -1
        self.all: list[_Input] = []
        self.watches_fired: set[int] = set()


_INPUTS = _Inputs()


def observe() -> None:
    """From now on."""
    versions = {}
    for descriptor in sorted(map(int, os.listdir("/proc/self/fd"))):
        with suppress(OSError):
            if _is_input(descriptor):
                version = _version(descriptor)
                if version or not _is_leaked(descriptor):
                    versions[descriptor] = version
    if versions:
        _INPUTS.inotify = _LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
    # Only now, since two descriptors may lead to one pipe, and its copy would count as a read.
    for descriptor, version in versions.items():
        path, events = f"/proc/self/fd/{descriptor}", ctypes.c_uint32(_IN_ACCESS | _IN_ONESHOT)
        watch = _LIBC.inotify_add_watch(_INPUTS.inotify, path.encode(), events)
        if watch < 0 or all(it.watch != watch for it in _INPUTS.all):
            name = f"/dev/fd/{descriptor}" if descriptor else "sys.stdin"
            _INPUTS.all.append(_Input(name, watch, version))


def versions_read() -> dict[str, str | None]:
    """Of those that have been read so far, by their names."""
    with suppress(OSError):
        events = os.read(_INPUTS.inotify, 1 << 16)
        _INPUTS.watches_fired.update(watch for watch, *_ in _EVENT.iter_unpack(events))
    read = (it for it in _INPUTS.all if it.watch < 0 or it.watch in _INPUTS.watches_fired)
    return {it.name: it.version for it in read}


def _is_input(descriptor: int) -> bool:
    if os.isatty(descriptor):
        # In the background, it is the shell that reads the terminal.
        return descriptor == 0 and os.tcgetpgrp(0) == os.getpgrp()
    mode = os.fstat(descriptor).st_mode
    is_for_reading = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
    is_given = descriptor == 0 or is_for_reading and os.get_inheritable(descriptor)
    return is_given and (stat.S_ISREG(mode) or stat.S_ISFIFO(mode))


def _is_leaked(pipe: int) -> bool:
    """MPICH's launcher leaves a rank the pipes from which it reads what earlier ranks print."""
    is_named = pipe == 0 or any(it.endswith(f"/fd/{pipe}") for it in sys.argv)
    return not (is_named or {"PMI_RANK", "PMI_ID"}.isdisjoint(os.environ))


def _version(descriptor: int) -> str | None:
    if version := stamp(f"/proc/self/fd/{descriptor}"):
        return f"{version} from {os.lseek(descriptor, 0, os.SEEK_CUR)}"
    return _version_of_pipe(descriptor)


def _version_of_pipe(pipe: int) -> str | None:
    poll = select.poll()
    poll.register(pipe, select.POLLHUP)
    if not poll.poll(0):
        return None
    reader, writer = os.pipe()
    with open(reader, "rb") as copy:
        with open(writer, "wb"):
            size = fcntl.fcntl(writer, _F_SETPIPE_SZ, fcntl.fcntl(pipe, _F_GETPIPE_SZ))
            copied = _LIBC.tee(pipe, writer, ctypes.c_size_t(size), _SPLICE_F_NONBLOCK)
        return f"a pipe with {digest(copy.read())}" if copied >= 0 else None
