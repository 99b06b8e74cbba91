"""A process that runs one step's functions for one thread of a node.

The worker first sends its process id, in four bytes, and gets one byte once the node watches it.
The next brings a `Bell`. A frame is two lengths of four bytes, a key, and a value.
For each call, the node sends a letter, a number in eight bytes, and a frame with the paths of
the folder for its files and of `$TMPDIR`:

    m  Map this task.
    r  Reduce the frames that follow, up to an empty one. If the bell rings, stop after a key with
       fewer bytes than this, and pass over the others.
    i  Fail with an account of how the worker with this id has died.

The worker answers with frames. The last has no key, and its value is empty or says what went wrong.
Before it may come others with no key: a zero byte and the end of what the call wrote to `sys.stderr`,
a byte of one if the worker asks to be replaced, a byte of two if shared storage is full, a byte
of three and the key after which it has stopped, and a byte of four and the number of a reduce's pairs.
"""

from __future__ import annotations

import errno
import faulthandler
import os
import signal
import socket
import struct
import sys
import time
import traceback
from functools import partial
from typing import BinaryIO, Callable

from . import _stops, _task_files
from ._bell import Bell
from ._calls import Failure, Frames, Step
from ._causes import Causes
from ._common import WANTS_WRITABLE, Watch
from ._dispatcher import Death
from ._draws import Draws
from ._errors import JobAborted, JobFailed
from ._left_running import LeftRunning
from ._open_files import OpenFiles
from ._printed import Stderr
from ._trail import Trail

_LENGTHS = struct.Struct("<II")
_REQUEST = struct.Struct("<cQ")
_BUFFER_BYTES = 1 << 16
_FLUSH_SECONDS = 0.2
_LEAK_BYTES = 128 << 20
_LEAK_SECONDS = 0.02


class _Leaks:
    """What the first call keeps may be a cache. Later calls may add as much again, and no more."""

    def __init__(self) -> None:
        self._at_start, self._limit, self._due = _private_bytes(), 0, 0.0

    def are_too_large(self) -> bool:
        if time.monotonic() < self._due:
            return False
        held, self._due = _private_bytes(), time.monotonic() + _LEAK_SECONDS
        self._limit = self._limit or held + max(_LEAK_BYTES, held - self._at_start)
        return held > self._limit


def serve(
    step: Step,
    watch: Watch,
    draws: Draws,
    causes: Causes,
    state: str,
    open_files: Callable[[], OpenFiles],
    node: socket.socket,
    trail: Trail,
    deaths: dict[int, Death],
) -> None:
    """Answers calls until one fails or the node hangs up."""
    bell = Bell(node)
    faulthandler.enable(2)
    files = open_files()
    sys.stderr = stderr = Stderr(sys.stderr)
    watch.start()
    if watch.calls_seed:
        draws.follow_globals()
    _stops.forget_signals()
    worker = os.getpid()
    # A child of a function's `os.fork()` must not speak for the worker.
    os.register_at_fork(after_in_child=lambda: os.getppid() == worker and _cut_off(node))
    requests, out = node.makefile("rb", _BUFFER_BYTES), node.makefile("wb", _BUFFER_BYTES)
    problem, leaks, left_running = b"", _Leaks(), LeftRunning()
    while not problem and (request := requests.read(_REQUEST.size)):
        kind, number = _REQUEST.unpack(request)
        folders = [requests.read(it) for it in _LENGTHS.unpack(requests.read(_LENGTHS.size))]
        raised, flushed = None, time.monotonic()
        try:
            if kind == b"i":
                raise JobFailed(_account(deaths.get(number), step))
            _task_files.begin_call(*map(os.fsdecode, folders))
            trail.at("the reading of its input")
            task = number if kind == b"m" else None
            if task is None:
                frames = _reduce(step, _frames(requests), trail, bell, key_bytes=number)
            else:
                frames = step.map(task, trail)
            for key, value in frames:
                if len(value) < _BUFFER_BYTES:
                    out.write(_LENGTHS.pack(len(key), len(value)) + key + value)
                else:
                    out.writelines([_LENGTHS.pack(len(key), len(value)) + key, value])
                # Only its records show that a reducer which waits, as for a server, does not hang.
                if task is None and time.monotonic() > flushed + _FLUSH_SECONDS:
                    out.flush()
                    flushed = time.monotonic()
            left_running.wait(_task_files.folder_in_use())
            watch.check(partial(draws.look, task))
            _task_files.end_call()
            files.check()
        except Failure as failure:
            raised, advice = failure.error, watch.advice_on(failure.error)
            problem = f"{failure}{advice}{files.hint}".encode(errors="replace")
            if advice == WANTS_WRITABLE:
                causes.ask_for_writable_arrays()
        except (JobFailed, JobAborted) as error:
            raised, problem = error, str(error).encode(errors="replace")
        except Exception as error:
            raised = error
            call = ("reduce of", "a part") if kind == b"r" else ("task", number)
            problem = str(Failure(*call, error)).encode(errors="replace")
        sys.stdout.flush()
        stderr.flush()
        if os.getpid() != worker:
            os._exit(_status_after(raised))
        problem = _stops.why_call_may_be_cut().encode() or problem
        if raised and not isinstance(raised, JobFailed):
            causes.leave(problem.decode(), raised)
        if tail := stderr.take_tail():
            out.write(_LENGTHS.pack(0, 1 + len(tail)) + b"\0" + tail)
        if leaks.are_too_large():
            out.write(_LENGTHS.pack(0, 1) + b"\1")
        if _has_filled(state, raised):
            out.write(_LENGTHS.pack(0, 1) + b"\2")
        out.write(_LENGTHS.pack(0, len(problem)) + problem)
        out.flush()


def _reduce(step: Step, given: Frames, trail: Trail, bell: Bell, key_bytes: int) -> Frames:
    bell.silence()
    step.pairs_made = 0
    for key, record in step.reduce(given, trail):
        yield key, record
        if len(key) < key_bytes and not step.key_goes_on and bell.has_rung():
            yield b"", b"\3" + key
            break
    yield b"", b"\4" + step.pairs_made.to_bytes(8, "little")
    for _ in given:
        pass


def _has_filled(state: str, error: BaseException | None) -> bool:
    """Whether an error comes of the state folder's disk, and not of a full one of this host's own."""
    if not isinstance(error, OSError) or error.errno not in (errno.ENOSPC, errno.EDQUOT):
        return False
    try:
        room = os.statvfs(state)
    except OSError:
        return False
    # A quota is the account's, on whichever host.
    return error.errno == errno.EDQUOT or room.f_bavail * 100 <= room.f_blocks


def _cut_off(node: socket.socket) -> None:
    nothing = socket.socket(socket.AF_UNIX)
    with nothing:
        os.dup2(nothing.fileno(), node.fileno(), inheritable=False)


def _status_after(error: BaseException | None) -> int:
    """With which Python would end a process that this has reached the top of."""
    if isinstance(error, SystemExit) and isinstance(error.code or 0, int):
        return error.code or 0
    if error:
        traceback.print_exception(type(error), error, error.__traceback__)
    return int(error is not None)


def _account(death: Death | None, step: Step) -> str:
    if death is None:
        return "its Python worker died"
    if not os.WIFSIGNALED(death.status):
        how = f"exited with status {os.WEXITSTATUS(death.status)}"
    else:
        number = os.WTERMSIG(death.status)
        name = next((it.name for it in signal.Signals if it == number), "unnamed")
        how = f"was killed by signal {number} ({name})"
    cause = ". It may have run out of memory" if "SIGKILL" in how else ""
    return f"its Python worker {how} in {step.describe(death.trail)}{cause}"


def _private_bytes() -> int:
    with open("/proc/self/statm", "rb") as file:
        _, resident, shared = map(int, file.read().split()[:3])
    return (resident - shared) * os.sysconf("SC_PAGESIZE")


def _frames(requests: BinaryIO) -> Frames:
    read, unpack = requests.read, _LENGTHS.unpack
    while True:
        key_bytes, value_bytes = unpack(read(8))
        if not value_bytes:
            return
        yield read(key_bytes), read(value_bytes)
