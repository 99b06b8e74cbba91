"""The jobs that earlier launches of a script have entered.

Above a `with` block, nothing else tells which job is to come. The watcher keeps these jobs' files
while the script clears them there (`python_script/cleared.rs`).

The notes are in `~/.cache/logstep/jobs`, in a fixed number of files. Each has a list of a key and a
launch's jobs, with the latest first. They are written in place, since GlusterFS fails if many hosts
rename onto one name. A lost note never changes an answer.
"""

from __future__ import annotations

import json
import os
import re
import sys
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, ClassVar, Iterator

from . import _restart
from ._errors import JobFailed
from ._own_code import read_sources, source_of
from ._storage import digest
from ._watcher import KNOWN_JOBS, WATCHER, ask, paused

_FILES = 256
_LAUNCHES_A_FILE = 64
_LAUNCHES_EXPECTED = 8
_JOBS_A_LAUNCH = 100


class _Launch:
    # Of this very command, and of any that runs this script from this folder.
    keys: tuple[str, ...] = ()
    jobs: ClassVar[list[dict[str, Any]]] = []


def expect() -> None:
    """At the import."""
    if not (WATCHER.is_watching and _restart.is_a_script() and KNOWN_JOBS.is_absolute()):
        return
    with suppress(OSError, JobFailed), paused():
        script = [os.getcwd(), os.path.abspath(sys.argv[0])]
        words = set(re.findall(rb"\w\w+", b" ".join(map(source_of, read_sources().values()))))
        variables = sorted(it for it in os.environb.items() if it[0] in words)
        _Launch.keys = digest([script, sys.argv[1:], variables]), digest(script)
        for key in _Launch.keys:
            if launches := [jobs for its_key, jobs in _read(key) if its_key == key]:
                ask("expect_jobs", launches=launches[:_LAUNCHES_EXPECTED])
                break


@contextmanager
def putting_back_if_refused() -> Iterator[None]:
    """While the script enters a job."""
    try:
        yield
    except BaseException:
        if _Launch.keys:
            ask("put_back")
        raise


def note(state: str, output: str, run: int) -> None:
    """In the lead, as it enters a job."""
    if len(_Launch.jobs) == _JOBS_A_LAUNCH:
        return
    _Launch.jobs.append({"state": state, "output": output, "working": os.getcwd(), "run": run})
    states = {it["state"] for it in _Launch.jobs}
    for key in _Launch.keys:
        before, others, later = _read(key), [], []
        for its_key, jobs in before:
            if its_key == key and any(it["state"] in states for it in jobs):
                later = [it for it in jobs if it["state"] not in states]
            else:
                others.append([its_key, jobs])
        now = [[key, [*_Launch.jobs, *later][:_JOBS_A_LAUNCH]], *others][:_LAUNCHES_A_FILE]
        with suppress(OSError):
            if now != before:
                KNOWN_JOBS.mkdir(0o700, parents=True, exist_ok=True)
                if _is_the_users_own():
                    _file_of(key).write_text(json.dumps(now))


def _read(key: str) -> list[Any]:
    with suppress(OSError, ValueError):
        if _is_the_users_own():
            return list(json.loads(_file_of(key).read_text()))
    return []


def _is_the_users_own() -> bool:
    """The variable may lead into `/tmp`."""
    return KNOWN_JOBS.lstat().st_uid == os.geteuid()


def _file_of(key: str) -> Path:
    return KNOWN_JOBS / str(int(key, 16) % _FILES)
