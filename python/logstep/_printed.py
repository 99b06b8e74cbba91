"""What a worker's calls print to stderr."""

from __future__ import annotations

from typing import Any, TextIO

_STDERR_LETTERS = 16 << 10


class Stderr:
    """Stands in for `sys.stderr`, and keeps the end of what passes for `logstep logs`."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._tail = stream, ""

    def write(self, text: str) -> int:
        self._tail = (self._tail + text)[-_STDERR_LETTERS:]
        return self._stream.write(text)

    def take_tail(self) -> bytes:
        tail, self._tail = self._tail, ""
        return tail.encode(errors="replace")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)
