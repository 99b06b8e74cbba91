"""The script's side of the guard on shared files. `script/guard.rs` has the rules."""

from __future__ import annotations

import atexit
import os
import signal
import sys
import threading
from contextlib import suppress
from typing import Any, Callable, NamedTuple, NoReturn

from . import _exits
from ._errors import STOPPED, JobAborted, JobFailed, say
from ._watcher import WATCHER, ask

# By this the watcher calls a script away from its own code.
_SIGNAL = signal.SIGRTMAX - 3
_LOGGERS = "logging", "loguru"


class Bar(NamedTuple):
    """Why the script may not go on. As `Bar` in guard.rs."""

    why: str
    path: str = ""
    message: str = ""

    def in_words(self) -> str:
        if self.why == "not_first":
            return (
                f"only the first host's script may change {self.path}: do that under "
                "`if job.is_first_host:`, or name in host_path= what is each host's own"
            )
        if self.why == "written":
            return (
                f"the script takes up {self.path}, which an earlier launch has written in place. "
                "That may be cut short, or have rows that this launch would add again. Remove it, "
                "put it back as it was before the job, or name it in assume_unchanged=. To avoid "
                'this, begin such a file with "w" in every launch, or write it under another name '
                "and then rename it"
            )
        return self.message


class _Guarded:
    process: int | None = None


def take_on(leave_own_code: Callable[[Bar], NoReturn]) -> None:
    """Once the script is watched. The function is called in place of a change that is refused."""
    if not WATCHER.is_watching or _Guarded.process is not None:
        return
    _Guarded.process = os.getpid()

    def heed(*_: object) -> None:
        if bar := ask("bar"):
            end_after(lambda: leave_own_code(Bar(**bar)))

    if threading.current_thread() is threading.main_thread():
        signal.signal(_SIGNAL, heed)
        # Python drops its handlers before it closes its files.
        atexit.register(signal.signal, _SIGNAL, signal.SIG_IGN)
    sys.addaudithook(_hear)
    home = os.path.realpath(os.path.expanduser("~"))
    ask("guard", process=os.getpid(), signal=_SIGNAL, working=os.getcwd(), home=home)


def is_guarded() -> bool:
    """Whether this is the watched script itself, and no fork of it."""
    return _Guarded.process == os.getpid()


def end_after(call: Callable[[], NoReturn]) -> NoReturn:
    """Exits as the call asks. None of the script's `finally` blocks runs, or its buffers leave."""
    status = 1
    try:
        ask("end_programs")
        call()
    except SystemExit as request:
        status = _exits.status_of(request)
    except KeyboardInterrupt:
        status = STOPPED
    except (JobAborted, JobFailed, OSError) as error:
        say(f"logstep: {error}\n")
    finally:
        for stream in sys.__stdout__, sys.__stderr__:
            with suppress(OSError, ValueError, RuntimeError):
                if stream:
                    stream.flush()
        _exits.leave(status)
        os._exit(status)


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    """Tells the watcher of each file that a logger opens, which the call does not show."""
    if event != "open" or os.getpid() != _Guarded.process or isinstance(arguments[0], int):
        return
    with suppress(OSError, ValueError, JobAborted):
        caller = str(sys._getframe(1).f_globals.get("__name__"))
        if arguments[2] & os.O_APPEND and caller.startswith(_LOGGERS):
            ask("exempt_log", file=os.path.abspath(os.fsdecode(arguments[0])))
