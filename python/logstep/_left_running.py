"""Threads and programs that a worker's call starts, and does not wait for.

A worker is killed with all of them at the end of its step. So a call counts only once they have
ended. If that takes long, it fails. Only pools without work, and daemons, may stay for later calls.
A daemon that works on the call's files is awaited like any other, unless it waits for more work.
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
from pathlib import Path, PurePath
from types import FrameType
from typing import Any

from ._errors import JobFailed, warn

_WAIT_SECONDS = 10.0
_POLL_SECONDS = 0.01
# Linux no longer enforces this limit. Set to a worker's id, it marks all its descendants, even
# orphans in sessions of their own. To adopt those would show them to a function's `os.wait()`.
_RLIMIT_LOCKS = 10
# With an id after it, the watcher has this be there if that has written in `logstep.out()`.
_HAS_WRITTEN = "/.logstep/has-written "
# The numbers of these system calls on x86-64.
_READ, _POLL, _FUTEX = "0", "7", "202"
# The helpers that pools start once: each one's module, its variable, and the attribute with its id.
_HELPERS = [
    ("multiprocessing.resource_tracker", "_resource_tracker", "_pid"),
    ("multiprocessing.forkserver", "_forkserver", "_forkserver_pid"),
    ("joblib.externals.loky.backend.resource_tracker", "_resource_tracker", "_pid"),
    ("loky.backend.resource_tracker", "_resource_tracker", "_pid"),
]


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

    def wait(self, out: Path | None) -> None:
        """After each call, with the folder for its files if it may have used that.

        It counts its looks, so that a pause of the host costs no patience.
        """
        self._wait_for_pools()
        looks = 0
        while work := (
            _unfinished_thread() or self._unfinished_program() or (out and _writing_daemon(out))
        ):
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
                    "executor. To give work up, run it in a daemon thread, or terminate a Pool"
                )
            time.sleep(_POLL_SECONDS)

    def _unfinished_program(self) -> str | None:
        """It looks only if the worker's children have changed since none was left."""
        if (children := _children_so_far()) == self._children:
            return None
        processes = self._descendants()
        staying = _may_stay() if processes else set()
        for process in (it for it in processes if it not in staying):
            if command := _command_of(process):
                return f"`{command:.100}`, which is still running"
        # One may have handed its work to a new one meanwhile.
        if processes and processes != self._descendants():
            return "a program that is still running"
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
    for thread in threading.enumerate():
        # A `multiprocessing.Pool` gives this thread its table of unfinished work.
        if getattr(getattr(thread, "_target", None), "__name__", "") == "_handle_results":
            if any(isinstance(it, dict) and it for it in getattr(thread, "_args", ())):
                return "work in a multiprocessing.Pool"
    return None


def _writing_daemon(out: Path) -> str | None:
    frames = sys._current_frames()
    for thread in threading.enumerate():
        if thread.daemon and (top := frames.get(thread.ident or 0)):
            stack = [it for it, _ in traceback.walk_stack(top)]
            if thread is threading.current_thread() or _awaits_work(thread, stack):
                continue
            held = (it for frame in stack for it in list(frame.f_locals.values()))
            if _has_written(thread.native_id) or any(_lies_in(out, it) for it in held):
                return f"the daemon thread {thread.name}, which works in logstep.out()"
    for child in _multiprocessings_children():
        is_own_daemon = child.daemon and "PoolWorker" not in child.name
        if is_own_daemon and _has_written(child.pid) and child.is_alive():
            if not _is_idle_process(child.pid, out):
                return f"the process {child.name}, which works in logstep.out()"
    return None


def _awaits_work(thread: threading.Thread, stack: list[FrameType]) -> bool:
    """Whether it is a pool's, whose work is known otherwise, or waits for a queue or for tasks."""
    modules = {it.f_globals.get("__name__") for it in stack}
    names = [it.f_code.co_name for it in stack[:2]]
    if modules & {"multiprocessing.pool", "concurrent.futures.thread"}:
        return True
    if names == ["select", "_run_once"]:
        return _is_idle_loop(stack[1].f_locals["self"])
    # A `SimpleQueue` has no frames of its own.
    may_get = "get" in stack[0].f_code.co_names or "multiprocessing.queues" in modules
    is_at_queue = "queue" in modules and names == ["wait", "get"]
    return is_at_queue or (may_get and _is_blocked(os.getpid(), thread.native_id))


def _is_idle_loop(loop: Any) -> bool:
    """Whether all tasks of one of asyncio's, if it has any, wait for queues."""
    if loop._ready or any(not it.cancelled() for it in list(loop._scheduled)):
        return False
    for task in sys.modules["asyncio"].all_tasks(loop):
        inner = task.get_coro()
        while hasattr(getattr(inner, "cr_await", None), "cr_await"):
            inner = inner.cr_await
        if getattr(inner, "__qualname__", "") != "Queue.get":
            return False
    return True


def _is_idle_process(process: int, out: Path) -> bool:
    """Whether it only waits for input, with no child, and no file open in `out`."""
    for name in _names_in(f"/proc/{process}/fd"):
        with suppress(OSError):
            if _lies_in(out.resolve(), os.readlink(f"/proc/{process}/fd/{name}")):
                return False
    threads = _names_in(f"/proc/{process}/task")
    return not _children_of(process) and all(_is_blocked(process, int(it)) for it in threads)


def _is_blocked(process: int, thread: int | None) -> bool:
    """Whether a thread waits for input, or without a limit for a lock, which the GIL's has."""
    with suppress(OSError):
        folder = Path(f"/proc/{process}/task/{thread}")
        number, *arguments = (folder / "syscall").read_text().split()
        is_waiting = number in (_READ, _POLL) or (number == _FUTEX and arguments[3] == "0x0")
        return is_waiting and (folder / "stat").read_bytes().rpartition(b") ")[2].startswith(b"S")
    return False


def _has_written(thread: int | None) -> bool:
    return os.access(f"{_HAS_WRITTEN}{thread}", os.F_OK)


def _lies_in(folder: Path, value: object) -> bool:
    # A proxy may run any code for `isinstance`.
    return issubclass(type(value), (str, PurePath)) and str(value).startswith(str(folder))


def _may_stay() -> set[int]:
    """Pools' processes and helpers, and the daemons of `multiprocessing`, with all below them."""
    staying = [it.pid for it in _multiprocessings_children() if it.daemon]
    for thread in _awaited_threads():
        staying += list(getattr(thread, "processes", None) or ())
    helpers = (getattr(getattr(sys.modules.get(a), b, None), c, None) for a, b, c in _HELPERS)
    return {*_with_descendants(staying), *filter(None, helpers)}


def _multiprocessings_children() -> list[Any]:
    return list(getattr(sys.modules.get("multiprocessing.process"), "_children", ()))


def _command_of(process: int) -> str | None:
    """None once it has ended. In the middle of an `exec`, it has only a name."""
    with suppress(OSError):
        name, _, about = Path(f"/proc/{process}/stat").read_bytes().rpartition(b") ")
        if not about.startswith((b"Z", b"X")) or len(_names_in(f"/proc/{process}/task")) > 1:
            words = Path(f"/proc/{process}/cmdline").read_bytes() or name.partition(b"(")[2]
            return words.replace(b"\0", b" ").decode(errors="replace").strip() or "?"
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
        children += sorted(it.pid for it in _multiprocessings_children())
    return children, resource.getrusage(resource.RUSAGE_CHILDREN)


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


def _names_in(folder: str) -> list[str]:
    """Its process may have ended."""
    with suppress(OSError):
        return os.listdir(folder)
    return []
