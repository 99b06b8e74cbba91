"""Requests to stop. From its first job on, a script that gets one ends with status 75."""

from __future__ import annotations

import atexit
import os
import signal
import sys
import threading
from contextlib import contextmanager
from typing import Any, Callable, Iterator, NoReturn

SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGUSR1
# The exit status of a job that has saved its work and stopped.
STOPPED = 75


def stop() -> NoReturn:
    print("logstep: stopped; run the script again to go on", file=sys.stderr)
    raise SystemExit(STOPPED)


def heed() -> None:
    """Between steps all work is saved, so the script can stop at once. Its own handlers stay."""
    script = os.getpid()

    def handle(number: int, _: Any) -> None:
        if os.getpid() == script:
            stop()
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)

    def ignore(number: int) -> None:
        """Python is about to exit with the script's own status, and drops its handlers first."""
        if os.getpid() == script and signal.getsignal(number) is handle:
            signal.signal(number, signal.SIG_IGN)

    for number in _signals():
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, handle)
            atexit.register(ignore, number)


@contextmanager
def diverted(handle: Callable[[], None]) -> Iterator[None]:
    previous = {number: signal.signal(number, lambda *_: handle()) for number in _signals()}
    try:
        yield
    finally:
        for number, handler in previous.items():
            signal.signal(number, handler)


def _signals() -> tuple[int, ...]:
    """Only the main thread can set a handler."""
    return SIGNALS if threading.current_thread() is threading.main_thread() else ()
