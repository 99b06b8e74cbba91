"""What a worker's calls print.

The script may have pointed `sys.stdout` or `sys.stderr` at a file, which a resume must not empty.
The watcher sees only calls that name a file, so a worker that has printed to one opens it once.
"""

from __future__ import annotations

import os
import stat
from contextlib import suppress
from typing import Any, TextIO

_STDERR_LETTERS = 16 << 10
_OTHER_WAYS_TO_WRITE = "writelines", "buffer", "fileno"


class Stderr:
    """Stands in for `sys.stderr`, and keeps the end of what passes for `logstep logs`."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._tail, self.is_used = stream, "", False

    def write(self, text: str) -> int:
        self._tail, self.is_used = (self._tail + text)[-_STDERR_LETTERS:], True
        return self._stream.write(text)

    def take_tail(self) -> bytes:
        tail, self._tail = self._tail, ""
        return tail.encode(errors="replace")

    def __getattr__(self, name: str) -> Any:
        self.is_used |= name in _OTHER_WAYS_TO_WRITE
        return getattr(self._stream, name)


class Redirection:
    """Of one stream in a new worker."""

    def __init__(self, stream: TextIO) -> None:
        # The file's path, descriptor and offset, until the worker has owned up.
        self._file: tuple[str, int, int] | None = None
        with suppress(OSError, ValueError, AttributeError, TypeError):
            status = os.fstat(descriptor := stream.fileno())
            if descriptor > 2 and stat.S_ISREG(status.st_mode) and status.st_nlink:
                path = os.readlink(f"/proc/self/fd/{descriptor}")
                self._file = path, descriptor, os.lseek(descriptor, 0, os.SEEK_CUR)

    def own_up(self, stream: TextIO | Stderr) -> None:
        """After a call, which has left this `stream` in that one's place."""
        if not self._file:
            return
        path, descriptor, first_offset = self._file
        stream.flush()
        # A function may have closed it.
        with suppress(OSError):
            if os.lseek(descriptor, 0, os.SEEK_CUR) == first_offset:
                return
        with suppress(FileNotFoundError):
            os.close(os.open(path, os.O_WRONLY | os.O_APPEND))
        self._file = None
