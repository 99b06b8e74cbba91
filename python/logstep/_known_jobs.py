"""Lets a later launch find a script's jobs before it has come to them.

Above a `with` block, nothing tells which job is to come. So the lead leaves a note in the state
folder, for which the watcher searches if the script clears a file. See `python_script/known.rs`.
"""

from __future__ import annotations

import json
import os
import sys
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Iterator

from . import _outline, _restart
from ._errors import JobFailed, warn
from ._storage import digest
from ._watcher import WATCHER, ask, paused

_WORDS = 1000
_PATH_LETTERS = 1000


class _Launch:
    # The notes' names: for this very command, and for any that runs this script.
    notes: tuple[str, ...] = ()
    # The id of its first job.
    first = ""


def expect() -> None:
    """At the import."""
    if not (WATCHER.is_watching and _restart.is_a_script()):
        return
    with suppress(OSError, JobFailed), paused():
        strings = sorted(_outline.all_strings())
        given = [*sys.argv[1:], *(os.environ[it] for it in sorted({*os.environ} & {*strings}))]
        script = os.path.basename(sys.argv[0])
        _Launch.notes = digest([script, given]), digest(script)
        values = (it.rpartition("=")[2] for it in given[: _WORDS // 2])
        words = [*sorted(_outline.strings_in_options()), *values, *strings]
        words = [it for it in words if it.isprintable() and len(it) < _PATH_LETTERS]
        ask("expect_jobs", notes=_Launch.notes, working=os.getcwd(), words=words[:_WORDS])


@contextmanager
def putting_back_if_refused() -> Iterator[None]:
    """While the script enters a job."""
    try:
        yield
    except BaseException:
        for path, place in ask("put_back") if _Launch.notes else ():
            warn(f"the script has cleared {path}. Until the job goes on, the old one is {place}")
        raise


def note(state: str, output: str, run: int, job_id: str) -> None:
    """In the lead, as it enters a job. A lost note changes no answer."""
    _Launch.first, folder = _Launch.first or job_id, Path(state, "commands")
    output, working = (os.path.relpath(it, os.path.realpath(state)) for it in (output, "."))
    text = json.dumps({"output": output, "working": working, "run": run, "first": _Launch.first})
    with suppress(OSError):
        for name in _Launch.notes:
            folder.mkdir(exist_ok=True)
            (folder / name).write_text(text)
