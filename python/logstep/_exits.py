"""Leaves the script's exit status in the folder that `LOGSTEP_EXITS` names.

Python does not tell its exit handlers of a `sys.exit`. So the watcher leaves the status of a script
that it watches, and the script only one that it is sure of.
"""

from __future__ import annotations

import atexit
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from ._watcher import WATCHER, ask


class _Exit:
    folder: Path | None = None
    process = 0
    # What the script has last been seen to ask for.
    status = 0


def prepare() -> None:
    """At each job."""
    if _Exit.folder or not (folder := os.environ.get("LOGSTEP_EXITS")):
        return
    _Exit.folder, _Exit.process = Path(folder).absolute(), os.getpid()
    atexit.register(_leave_at_exit)
    if WATCHER.is_watching:
        ask("leave_status_in", folder=str(_Exit.folder))
    else:
        sys.exit = _exit


def expect(request: SystemExit) -> None:
    _Exit.status = status_of(request)


def status_of(request: SystemExit) -> int:
    code = request.code or 0
    return code % 256 if isinstance(code, int) else 1


def leave(status: int) -> None:
    if _Exit.folder and os.getpid() == _Exit.process:
        with suppress(OSError):
            (_Exit.folder / str(status)).touch()


def _exit(status: str | int | None = None, /) -> NoReturn:
    expect(request := SystemExit(status))
    raise request


def _leave_at_exit() -> None:
    if isinstance(getattr(sys, "last_value", None), Exception):
        leave(1)
    elif not WATCHER.is_watching:
        leave(_Exit.status)
