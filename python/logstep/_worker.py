"""The processes that run the script's functions, for as long as its Job is open.

The script starts one dispatcher on its host. That hands each connection from a node to an idle
worker, or forks a new one, so there are as many workers as the nodes have busy threads.

A frame is two lengths of four bytes, a key, and a value. A node first sends a frame with the path of
the step's payload. Then, for each call, it sends a task's number in eight bytes, or all ones and then
frames to reduce, up to an empty one. The worker answers with frames. The last has no key, and its
value is empty or says what went wrong. Before it may come one with no key, whose value is a zero byte
and the end of what the call wrote to `sys.stderr`.
"""

from __future__ import annotations

import array
import ctypes
import importlib
import os
import select
import signal
import socket
import struct
import sys
import threading
from contextlib import suppress
from typing import Any, BinaryIO, NoReturn, TextIO

from ._calls import Failure, Frames, Step

_LENGTHS = struct.Struct("<II")
_REDUCE = b"\xff" * 8
_BUFFER_BYTES = 1 << 16
_PR_SET_PDEATHSIG = 1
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


def dispatch(listener: socket.socket) -> None:
    """Serves until standard input closes, as it does when the script ends or dies."""
    idle: list[socket.socket] = []
    busy: list[socket.socket] = []
    while True:
        ready, _, _ = select.select([sys.stdin, listener, *idle, *busy], [], [])
        if sys.stdin in ready:
            return
        for channel in set(ready) - {listener}:
            (idle if channel in idle else busy).remove(channel)
            if channel.recv(1):
                idle.append(channel)
            else:
                channel.close()
                os.wait()
        if listener in ready:
            with listener.accept()[0] as node:
                # Anyone can reach an abstract socket, and a worker runs what it is sent.
                if _peer(node)[1] == os.getuid():
                    channel = idle.pop() if idle else _fork([listener, node, *busy])
                    rights = array.array("i", [node.fileno()])
                    with suppress(OSError):
                        channel.sendmsg([b"n"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)])
                    busy.append(channel)


def _fork(inherited: list[socket.socket]) -> socket.socket:
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        try:
            for other in [ours, *inherited]:
                other.close()
            _work(theirs)
        finally:
            os._exit(1)
    theirs.close()
    return ours


def _work(dispatcher: socket.socket) -> NoReturn:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    if numpy_random := sys.modules.get("numpy.random"):
        # Or every fork would draw the same numbers.
        numpy_random.seed()
    sys.stderr = stderr = _Stderr(sys.stderr)
    while True:
        _, ((_, _, rights),), _, _ = dispatcher.recvmsg(1, socket.CMSG_SPACE(4))
        with socket.socket(fileno=array.array("i", rights)[0]) as node:
            # A launcher may have bound the script to one core, and lent the node the others.
            with suppress(OSError):
                os.sched_setaffinity(0, os.sched_getaffinity(_peer(node)[0]))
            with suppress(OSError, struct.error):
                _serve(node, stderr)
        dispatcher.send(b"i")


def _serve(node: socket.socket, stderr: _Stderr) -> None:
    in_call, step = threading.Event(), None
    watch = threading.Thread(target=_exit_if_abandoned, args=(node, in_call), daemon=True)
    watch.start()
    with node.makefile("rb", _BUFFER_BYTES) as requests, node.makefile("wb", _BUFFER_BYTES) as out:
        try:
            path = requests.read(_LENGTHS.unpack(requests.read(8))[1]).decode()
            while task := requests.read(8):
                in_call.set()
                problem = b""
                try:
                    step = step or Step(path)
                    number = int.from_bytes(task, "little")
                    frames = step.reduce(_frames(requests)) if task == _REDUCE else step.map(number)
                    for key, value in frames:
                        out.write(_LENGTHS.pack(len(key), len(value)) + key + value)
                except Exception as error:
                    failure = error if isinstance(error, Failure) else Failure("step", path, error)
                    problem = str(failure).encode(errors="replace")
                sys.stdout.flush()
                in_call.clear()
                if tail := stderr.take_tail():
                    out.write(_LENGTHS.pack(0, 1 + len(tail)) + b"\0" + tail)
                out.write(_LENGTHS.pack(0, len(problem)) + problem)
                out.flush()
                if problem:
                    return
        finally:
            node.shutdown(socket.SHUT_RD)
            watch.join()


def _frames(requests: BinaryIO) -> Frames:
    read, unpack = requests.read, _LENGTHS.unpack
    while True:
        key_bytes, value_bytes = unpack(read(8))
        if not value_bytes:
            return
        yield read(key_bytes), read(value_bytes)


def _exit_if_abandoned(node: socket.socket, in_call: threading.Event) -> None:
    """A node cancels a call by hanging up. The function may never return, so its process ends."""
    hangup = select.poll()
    hangup.register(node, select.POLLRDHUP)
    hangup.poll()
    if in_call.is_set():
        os._exit(1)


def _peer(connection: socket.socket) -> tuple[int, ...]:
    """Its process, user and group."""
    return struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))


def main(descriptor: str, *preloaded: str) -> None:
    """Starts the dispatcher. Modules that it has imported cost a worker nothing."""
    # On these the nodes save and stop, and cancel their calls in their own time.
    for stop in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(stop, lambda *_: None)
    for module in preloaded:
        importlib.import_module(module)
    dispatch(socket.socket(fileno=int(descriptor)))
