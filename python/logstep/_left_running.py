"""Threads and programs that a worker's call starts, and does not wait for.

A worker is killed with all of them at the end of its step. So a call counts only once they have
ended or stand idle, as a pool or a server does. If they go on working for long, the call fails.
"""

from __future__ import annotations

import os
import resource
import signal
import sys
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from ._errors import JobFailed, warn
from ._left_open import is_scratch

_WAIT_SECONDS = 10.0
_POLL_SECONDS = 0.01
# In `/proc/PID/stat`: running, waiting for storage, and waiting for the tracer.
_BUSY = b"R", b"D", b"t"
# Linux no longer enforces this limit. Set to a worker's id, it marks all its descendants, even
# orphans in sessions of their own. To adopt those would show them to a function's `os.wait()`.
_RLIMIT_LOCKS = 10


class _Written(NamedTuple):
    path: str
    closes_on_exec: bool


class LeftRunning:
    """Made in a new worker."""

    def __init__(self) -> None:
        with suppress(OSError, ValueError):
            resource.setrlimit(_RLIMIT_LOCKS, (os.getpid(), resource.getrlimit(_RLIMIT_LOCKS)[1]))
        self._children = _children_so_far()
        # The descendants of processes that a function has killed, as at a time limit.
        self._given_up: set[int] = set()
        self._has_warned = False
        sys.addaudithook(self._hear)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.kill" and arguments[1] in (signal.SIGKILL, signal.SIGTERM):
            self._given_up.update(_with_descendants(_children_of(arguments[0])))

    def wait(self) -> None:
        """After each call. It counts its looks, so that a pause of the host costs no patience."""
        self._wait_for_pools()
        looks = 0
        while work := _unfinished_thread() or self._unfinished_program():
            if (looks := looks + 1) * _POLL_SECONDS > _WAIT_SECONDS:
                raise JobFailed(
                    f"a function has started {work}, and that would be killed with the worker: "
                    "wait for it or end it before the function returns"
                )
            time.sleep(_POLL_SECONDS)

    def _wait_for_pools(self) -> None:
        """Without a limit, as Python does at its exit. A function cannot end their work."""
        due = time.monotonic() + _WAIT_SECONDS
        while any(map(_is_busy_pool, _awaited_threads())):
            if not self._has_warned and time.monotonic() > due:
                self._has_warned = True
                warn(
                    "a function has returned, but its task waits for work that it has left in an "
                    "executor. To give work up, run it in a daemon thread or a multiprocessing.Pool"
                )
            time.sleep(_POLL_SECONDS)

    def _unfinished_program(self) -> str | None:
        """It looks only if the worker's children have changed since all last stood idle."""
        if (children := _children_so_far()) == self._children:
            return None
        processes = self._descendants()
        workers_own = _files_written_by(os.getpid()) if processes else {}
        for process in processes:
            if file := _unfinished_file(process, workers_own):
                return f"a program that still writes {file} (if that is a log, append to it)"
            if _is_busy(process):
                return "a program that is still at work"
        # One may have handed its work to a new one meanwhile.
        if processes and processes != self._descendants():
            return "a program that is still at work"
        self._children = children
        return None

    def _descendants(self) -> list[int]:
        """With the worker's orphans, which are the dispatcher's children."""
        worker = os.getpid()
        found, adopted = _children_of(worker), _children_of(os.getppid())
        for process in set(adopted) - self._given_up - {worker}:
            with suppress(OSError):
                # A setuid program hides its limits.
                if (
                    os.getpgid(process) == worker
                    or resource.prlimit(process, _RLIMIT_LOCKS)[0] == worker
                ):
                    found.append(process)
        # Their ids will be used again.
        self._given_up = {it for it in self._given_up.copy() if _names_in(f"/proc/{it}/task")}
        return _with_descendants(sorted(found))


def _awaited_threads() -> list[threading.Thread]:
    """Those that Python would wait for at its exit."""
    own = threading.current_thread()
    return [it for it in threading.enumerate() if not it.daemon and it is not own]


def _unfinished_thread() -> str | None:
    for thread in _awaited_threads():
        if _is_busy_pool(thread) is not False:
            return f"the thread {thread.name}, which is no daemon (if it is to stay, make it one)"
    return None


def _is_busy_pool(thread: threading.Thread) -> bool | None:
    """None unless it is an executor's. Those stay until Python's exit, with or without work."""
    # The manager of a pool of processes, also of joblib's. It drops an item before its callbacks.
    if (pending := getattr(thread, "pending_work_items", None)) is not None:
        return bool(pending) or "process_result_item" in _stack_of(thread)
    pools = sys.modules.get("concurrent.futures.thread")
    if (queue := getattr(pools, "_threads_queues", {}).get(thread)) is None:
        return None
    if not queue.empty():
        return True
    frame = sys._current_frames().get(thread.ident or 0)
    return frame is not None and frame.f_code is not vars(pools)["_worker"].__code__


def _stack_of(thread: threading.Thread) -> list[str]:
    """The names of the functions that it is in."""
    frame = sys._current_frames().get(thread.ident or 0)
    return [it.f_code.co_name for it, _ in traceback.walk_stack(frame)] if frame else []


def _children_so_far() -> tuple[list[int], resource.struct_rusage]:
    """Those that the worker has, and the cost of those that have ended."""
    children = []
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        children = _children_of(os.getpid())
        # Those of `multiprocessing` may be a fork server's.
        started = getattr(sys.modules.get("multiprocessing.process"), "_children", ())
        children += sorted(it.pid for it in list(started))
    return children, resource.getrusage(resource.RUSAGE_CHILDREN)


def _is_busy(process: int) -> bool:
    for thread in _names_in(f"/proc/{process}/task"):
        with suppress(OSError, IndexError):
            about = Path(f"/proc/{process}/task/{thread}/stat").read_bytes()
            if about.rpartition(b")")[2].split()[0] in _BUSY:
                return True
    return False


def _with_descendants(processes: list[int]) -> list[int]:
    for process in processes:
        processes += _children_of(process)
    return processes


def _children_of(process: int) -> list[int]:
    children: list[int] = []
    for thread in _names_in(f"/proc/{process}/task"):
        with suppress(OSError):
            listed = Path(f"/proc/{process}/task/{thread}/children").read_text()
            children += map(int, listed.split())
    return children


def _unfinished_file(process: int, workers_own: dict[str, _Written]) -> str | None:
    """Apart from logs, and the worker's files that it has merely inherited."""
    files = _files_written_by(process)
    logs = {it.path for it in files.values() if it.path.endswith(".log") or it == files.get("2")}
    for path, closes_on_exec in files.values():
        # If `exec` would have closed the worker's and has not closed this, it was handed over.
        copies = (it for it in workers_own.values() if it.path == path)
        is_inherited = any(closes_on_exec or not it.closes_on_exec for it in copies)
        if not (is_inherited or path in logs or is_scratch(path)):
            return path
    return None


def _files_written_by(process: int) -> dict[str, _Written]:
    """By descriptor. Apart from those that it appends to or updates, as an idle server does."""
    files = {}
    for descriptor in _names_in(f"/proc/{process}/fdinfo"):
        with suppress(OSError, IndexError):
            about = Path(f"/proc/{process}/fdinfo/{descriptor}").read_text()
            flags = int(about.partition("flags:")[2].split()[0], 8)
            if flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY:
                path = os.readlink(f"/proc/{process}/fd/{descriptor}")
                if path.startswith("/") and not path.endswith(" (deleted)"):
                    files[descriptor] = _Written(path, bool(flags & os.O_CLOEXEC))
    return files


def _names_in(folder: str) -> list[str]:
    """Its process may have ended."""
    with suppress(OSError):
        return os.listdir(folder)
    return []
