"""The files that a worker has open for writing, where the fence does not see each write."""

from __future__ import annotations

import fcntl
import gc
import os
import stat
import sys
from contextlib import suppress

from ._errors import JobFailed

_REMEDY = (
    "which the script has open. Yield the data, write it in logstep.out(), or name the file in "
    "host_path="
)
_SCRATCH = "/dev/", "/proc/", "/sys/", "/run/", "/tmp/", "/var/tmp/"


class OpenFiles:
    """Made in a new worker.

    No call names an inherited descriptor's file. So one that is for updates is opened again for
    reading, and any other gives way to a file in memory. The file behind `sys.stderr` is a log, and
    stays.

    Args:
        scripts: The shared files that the script is writing.
        unfenced: The files and folders that tasks may change besides their own.
    """

    def __init__(self, scripts: list[str], unfenced: list[str]) -> None:
        self._unfenced = tuple(os.path.join(os.path.realpath(it), "") for it in unfenced)
        files = by_descriptor() if scripts or unfenced else {}
        logs = {files.get(2), files.get(_descriptor_of(sys.stderr))}
        self._diverted: dict[int, str] = {}
        # What may explain why a call has failed.
        self.hint = ""
        for descriptor, path in files.items():
            if path in scripts and path not in logs:
                self._divert(descriptor, path)
        self._inherited = self._written()
        own = {
            it: path for it, path in self._inherited.items() if path not in {*logs, files.get(1)}
        }
        self._untouched = {it: _extent(it) for it in own}

    def check(self) -> None:
        """After a call."""
        if self._diverted:
            sys.stdout.flush()
        for descriptor, path in self._diverted.items():
            if os.lseek(descriptor, 0, os.SEEK_CUR):
                raise JobFailed(
                    f"a function may not write to {os.path.relpath(path)}, {_REMEDY}. It may print "
                    'to stderr, and to a log that `logging` opens with "a"'
                )
        for descriptor in [it for it, extent in self._untouched.items() if _extent(it) != extent]:
            del self._untouched[descriptor]
            # This shows the fence that the step has written there.
            with suppress(FileNotFoundError):
                os.close(os.open(self._inherited[descriptor], os.O_WRONLY | os.O_APPEND))
        if self._left_open():
            gc.collect()
            if left := self._left_open():
                raise JobFailed(
                    f"a function leaves {os.path.relpath(left)} open, and a worker never closes "
                    "it, so it may be incomplete: close it before the function returns"
                )

    def _divert(self, descriptor: int, path: str) -> None:
        mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
        if mode == os.O_RDONLY:
            return
        if mode == os.O_RDWR and descriptor not in (1, _descriptor_of(sys.stdout)):
            other = os.open(path, os.O_RDONLY)
            os.lseek(other, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            self.hint = f"\nA function may only read {os.path.relpath(path)}, {_REMEDY}"
        else:
            other = os.memfd_create("logstep-refused")
            self._diverted[other] = path
        os.dup2(other, descriptor, os.get_inheritable(descriptor))
        if other not in self._diverted:
            os.close(other)

    def _left_open(self) -> str | None:
        """Apart from scratch files, and logs and databases, which are always whole."""
        for descriptor, path in self._written().items():
            is_scratch = path.startswith((*_SCRATCH, os.environ["TMPDIR"]))
            is_whole = path in map(os.path.realpath, files_of_loggers())
            if path in self._inherited.values() or is_whole or _is_sqlites(descriptor, path):
                continue
            if not is_scratch or path.startswith(os.path.join(os.getcwd(), "")):
                return path
        return None

    def _written(self) -> dict[int, str]:
        """The unfenced files that are open for writing, by descriptor."""
        files = {}
        for descriptor, path in by_descriptor().items() if self._unfenced else ():
            if f"{path}/".startswith(self._unfenced):
                with suppress(OSError):
                    if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                        status = os.fstat(descriptor)
                        if stat.S_ISREG(status.st_mode) and status.st_nlink:
                            files[descriptor] = path
        return files


def by_descriptor() -> dict[int, str]:
    """All that this process has open."""
    files = {}
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            files[int(descriptor)] = os.readlink(f"/proc/self/fd/{descriptor}")
    return files


def files_of_loggers() -> list[str]:
    handlers = (it() for it in getattr(sys.modules.get("logging"), "_handlerList", ()))
    names = (getattr(it, "baseFilename", None) for it in handlers)
    return [it for it in names if isinstance(it, str) and it.isprintable()]


def _extent(descriptor: int) -> tuple[int, int] | None:
    """It changes with each write."""
    with suppress(OSError):
        status = os.fstat(descriptor)
        return status.st_size, status.st_mtime_ns
    return None


def _is_sqlites(descriptor: int, path: str) -> bool:
    with suppress(OSError):
        return path.endswith(("-wal", "-shm")) or os.pread(descriptor, 6, 0) == b"SQLite"
    return False


def _descriptor_of(stream: object) -> int:
    with suppress(OSError, ValueError, AttributeError, TypeError):
        return int(stream.fileno())  # type: ignore[attr-defined]
    return -1
