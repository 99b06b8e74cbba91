"""A step's workers on this host. They are forks of the script, so they see all that it sees.

The script forks one dispatcher, which forks a worker for each connection from a node. When either
end of a connection is gone, it ends the worker and whatever that has started.
"""

from __future__ import annotations

import ctypes
import gc
import os
import secrets
import select
import signal
import socket
import sys
import time
import traceback
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Callable, Dict, Iterator, NamedTuple

from . import _inherited, _stops, _watcher
from ._trail import Trail

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_LIBC = ctypes.CDLL(None)
_DEATHS_KEPT = 1024


class Death(NamedTuple):
    """Of a worker whose node was still connected."""

    status: int
    trail: Trail


Serve = Callable[[socket.socket, Trail, Dict[int, Death]], None]


@contextmanager
def workers(
    prepare: Callable[[], None], serve: Serve, locks: list[tuple[str, Any]], are_watched: bool
) -> Iterator[str]:
    """Yields the abstract socket at which nodes find them. `prepare` runs once, outside the script."""
    address = f"logstep-workers-{secrets.token_hex(16)}"
    limiters = _inherited.thread_limiters()
    _inherited.end_idle_threads()
    loses_polars = _inherited.has_started_pool("polars")
    ours, theirs = socket.socketpair()
    working = os.getcwd()

    def dispatch() -> None:
        ours.close()
        held.close()
        # Only now, since the script's other threads open and close files up to the fork.
        inherited = _inherited.descriptors() - {listener.fileno(), theirs.fileno()}
        # The script's garbage is not to be finalised here, nor its pages copied by a collection.
        gc.freeze()
        _stops.leave_to_nodes()
        # Outside the terminal's own process group, a `print` might otherwise stop the worker.
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)
        _keep_freed_memory()
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        if sys.__stdin__:
            # A function that reads it must fail, and not find it empty.
            sys.__stdin__.close()
        _inherited.limit_threads(limiters)
        if loses_polars:
            _inherited.refuse_polars_tables()
        prepare()
        _Dispatcher(listener, theirs, inherited, serve, are_watched, working).run()

    with ours:
        with theirs, socket.socket(socket.AF_UNIX) as listener:
            listener.bind(f"\0{address}")
            listener.listen(4096)
            sys.stdout.flush()
            sys.stderr.flush()
            with _inherited.holding(locks) as held:
                dispatcher = _fork(dispatch)
        try:
            yield address
        finally:
            ours.shutdown(socket.SHUT_RDWR)
            with suppress(ChildProcessError):
                os.waitpid(dispatcher, 0)
            _enter_again(working)


def _enter_again(working: str) -> None:
    """The working folder of that name, if this process is left in a mount that has been detached."""
    try:
        os.getcwd()
    except OSError:
        with suppress(OSError):
            os.chdir(working)


class _Dispatcher:
    def __init__(
        self,
        listener: socket.socket,
        script: socket.socket,
        inherited: set[int],
        serve: Serve,
        are_watched: bool,
        working: str,
    ) -> None:
        self._listener, self._script, self._are_watched = listener, script, are_watched
        self._inherited, self._serve, self._working = inherited, serve, working
        self._nodes: dict[int, socket.socket] = {}
        self._trails: dict[int, Trail] = {}
        self._dead: dict[int, Death] = {}
        self._unreaped: set[int] = set()
        self._deaths, self._wakeup = socket.socketpair()

    def run(self) -> None:
        """Returns when the script hangs up, as it does at the end of the step or if it dies."""
        # A worker's children may leave its process group. As orphans they then become ours.
        _LIBC.prctl(_PR_SET_CHILD_SUBREAPER, 1)
        self._wakeup.setblocking(False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._wakeup.fileno(), warn_on_full_buffer=False)
        while self._script.fileno() not in (ready := self._wait()):
            for worker, node in list(self._nodes.items()):
                if node.fileno() in ready:
                    self._end(worker)
            if self._deaths.fileno() in ready:
                self._deaths.recv(4096)
                self._reap()
            if self._listener.fileno() in ready:
                self._accept()
        for worker in list(self._nodes):
            self._end(worker)
        # Otherwise one that is still dying would cost a search of all the host's processes.
        for worker in self._unreaped:
            os.waitpid(worker, 0)
        _kill_children()

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                worker, status = ended
                self._unreaped.discard(worker)
                if worker in self._nodes:
                    self._dead[worker] = Death(status, self._trails[worker])
                    self._end(worker)
                if len(self._dead) > _DEATHS_KEPT:
                    del self._dead[next(iter(self._dead))]

    def _wait(self) -> dict[int, int]:
        poll = select.poll()
        for source in self._script, self._listener, self._deaths:
            poll.register(source, select.POLLIN)
        for node in self._nodes.values():
            poll.register(node, select.POLLRDHUP)
        return dict(poll.poll())

    def _accept(self) -> None:
        node = self._listener.accept()[0]
        process, user = _watcher.peer_of(node)
        # Anyone can reach an abstract socket, and a worker unpickles what it is sent.
        if user == os.geteuid():
            trail = Trail()
            worker = _fork(lambda: self._work(node, process, trail))
            self._nodes[worker], self._trails[worker] = node, trail
            self._unreaped.add(worker)
        else:
            node.close()

    def _work(self, node: socket.socket, node_process: int, trail: Trail) -> None:
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for other in (
            self._listener,
            self._script,
            self._deaths,
            self._wakeup,
            *self._nodes.values(),
        ):
            other.close()
        _enter_again(self._working)
        if self._are_watched:
            _watcher.hand_over(node_process)
        with suppress(ConnectionError):
            node.sendall(os.getpid().to_bytes(4, "little"))
            if node.recv(1):
                self._work_for(node, node_process, trail)

    def _work_for(self, node: socket.socket, node_process: int, trail: Trail) -> None:
        _inherited.separate(self._inherited)
        _stops.keep_from_children(signal.SIGTERM)
        # A launcher may have bound the script to one core, and lent the node the others.
        with suppress(OSError):
            os.sched_setaffinity(0, os.sched_getaffinity(node_process))
        self._serve(node, trail, self._dead)

    def _end(self, worker: int) -> None:
        if node := self._nodes.pop(worker, None):
            del self._trails[worker]
            with suppress(OSError):
                os.killpg(worker, signal.SIGKILL)
            with node, suppress(OSError):
                node.shutdown(socket.SHUT_RDWR)


def _fork(work: Callable[[], None]) -> int:
    """The child leads a process group of its own, and never returns into the script."""
    child = os.fork()
    with suppress(OSError):
        os.setpgid(child, 0)
    if child == 0:
        try:
            work()
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    return child


def _kill_children() -> None:
    """And then theirs, which become ours."""
    with suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0]:
                continue
            for stat in (it / "stat" for it in Path("/proc").glob("[0-9]*")):
                with suppress(OSError, IndexError):
                    if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                        os.kill(int(stat.parent.name), signal.SIGKILL)
            time.sleep(0.001)


def _keep_freed_memory() -> None:
    """glibc raises these limits as a process ages. Until then, each large array costs page faults."""
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, 64 << 20)
