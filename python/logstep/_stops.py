"""Requests to stop. From its first job on, a script that gets one ends with status 75."""

from __future__ import annotations

import atexit
import os
import signal
import threading
import time
from contextlib import contextmanager
from typing import Any, Callable, Iterator, NoReturn

from ._errors import STOPPED, say
from ._exits import expect

SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU
# By signal, the handler that forks are not to inherit.
_KEPT: dict[int, Any] = {}
# Python drops what a handler raises in a hook of `fork` or in a finaliser, so that is not enough.
_is_requested = False

# In a worker: the signal that it has had.
_heard: int | None = None
# For a node to hang up, if it has had the signal too.
_HANG_UP_SECONDS = 10


def stop() -> NoReturn:
    say("logstep: stopped; run the script again to go on\n")
    expect(request := SystemExit(STOPPED))
    raise request


def heed() -> None:
    """Between steps all work is saved, so the script can stop at once. Its own handlers stay."""
    global _is_requested
    _is_requested = False
    for number in _signals():
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, _stop_now)
            atexit.register(_ignore, number)
            keep_from_children(number)


def leave_to_nodes() -> None:
    """For workers. The nodes save and stop on these signals, and cancel their calls in their own time."""

    def hear(number: int, _: Any) -> None:
        global _heard
        _heard = number

    # With a handler, since programs that a function runs would inherit SIG_IGN.
    for number in SIGNALS:
        signal.signal(number, hear)


def forget_signals() -> None:
    """In a new worker."""
    global _heard
    _heard = None


def why_call_may_be_cut() -> str:
    """After a worker's call. Empty unless the worker has had a signal.

    A scheduler signals every process of a job. A function that reads from a program then sees its
    output end early, and returns as if all were well.
    """
    if not _heard:
        return ""
    time.sleep(_HANG_UP_SECONDS)
    return (
        f"its Python worker got {signal.Signals(_heard).name}, which may have cut the function's "
        "programs short. If one of those runs `kill 0`, start it with start_new_session=True"
    )


def keep_from_children(number: int) -> None:
    """Gives forks the default action in place of the signal's present handler.

    A `Pool` ends its forks with SIGTERM, which may come before one has run its first line.
    """

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])

    def in_child() -> None:
        if signal.getsignal(number) is _KEPT[number]:
            signal.signal(number, signal.SIG_DFL)
        unblock()

    # Only once, or an earlier hook would unblock the signal while the handler is still there.
    if number not in _KEPT:
        os.register_at_fork(
            before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [number]),
            after_in_parent=unblock,
            after_in_child=in_child,
        )
    _KEPT[number] = signal.getsignal(number)


def is_handled_by_script(number: int) -> bool:
    handler = signal.getsignal(number)
    return callable(handler) and handler is not _stop_now


def _stop_now(*_: Any) -> None:
    global _is_requested
    _is_requested = True
    stop()


def _ignore(number: int) -> None:
    """Python is about to exit with the script's own status, and drops its handlers first."""
    if signal.getsignal(number) is _stop_now:
        signal.signal(number, signal.SIG_IGN)


@contextmanager
def diverted(handle: Callable[[int], None]) -> Iterator[None]:
    previous = {number: signal.signal(number, lambda it, _: handle(it)) for number in _signals()}
    try:
        if _is_requested:
            stop()
        yield
    finally:
        for number, handler in previous.items():
            signal.signal(number, handler)


def _signals() -> tuple[int, ...]:
    """Only the main thread can set a handler."""
    return SIGNALS if threading.current_thread() is threading.main_thread() else ()
