"""A process that runs one step's functions for one thread of a node.

A frame is two lengths of four bytes, a key, and a value. For each call, the node sends a task's number
in eight bytes, or all ones and then frames to reduce, up to an empty one. The worker answers with
frames. The last has no key, and its value is empty or says what went wrong. Before it may come one
with no key, whose value is a zero byte and the end of what the call wrote to `sys.stderr`.
"""

from __future__ import annotations

import socket
import struct
import sys
from typing import Any, BinaryIO, TextIO

from ._calls import Failure, Frames, Step
from ._common import Watch
from ._errors import JobFailed

_LENGTHS = struct.Struct("<II")
_REDUCE = b"\xff" * 8
_BUFFER_BYTES = 1 << 16
_STDERR_LETTERS = 16 << 10


class _Stderr:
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


def serve(node: socket.socket, step: Step, watch: Watch) -> None:
    """Answers calls until one fails or the node hangs up."""
    sys.stderr = stderr = _Stderr(sys.stderr)
    watch.start()
    requests, out = node.makefile("rb", _BUFFER_BYTES), node.makefile("wb", _BUFFER_BYTES)
    problem = b""
    while not problem and (task := requests.read(8)):
        number = int.from_bytes(task, "little")
        try:
            for key, value in (
                step.reduce(_frames(requests)) if task == _REDUCE else step.map(number)
            ):
                out.write(_LENGTHS.pack(len(key), len(value)) + key + value)
            watch.check()
        except (Failure, JobFailed) as error:
            problem = str(error).encode(errors="replace")
        except Exception as error:
            call = ("reduce of", "a part") if task == _REDUCE else ("task", number)
            problem = str(Failure(*call, error)).encode(errors="replace")
        sys.stdout.flush()
        stderr.flush()
        if tail := stderr.take_tail():
            out.write(_LENGTHS.pack(0, 1 + len(tail)) + b"\0" + tail)
        out.write(_LENGTHS.pack(0, len(problem)) + problem)
        out.flush()


def _frames(requests: BinaryIO) -> Frames:
    read, unpack = requests.read, _LENGTHS.unpack
    while True:
        key_bytes, value_bytes = unpack(read(8))
        if not value_bytes:
            return
        yield read(key_bytes), read(value_bytes)
