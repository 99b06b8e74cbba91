"""The environment's variables that the user's functions read, which a resume must find the same."""

from __future__ import annotations

import os
import re
import sys
from functools import lru_cache
from types import FrameType
from typing import Any, Callable, Iterator

from ._messages import literal_reads
from ._outline import source_of
from ._own_code import is_own
from ._storage import digest

# Those that differ from launch to launch or from host to host by their nature, as for `stream`.
_PASSING = re.compile(
    r"(LOGSTEP_|SLURM|PBS_|LSB_|SGE_|OMPI_|PMIX?_|MPI_|CUDA_VISIBLE|SSH_|XDG_|BASH|OMP_).*"
    r"|_|HOST|PWD|OLDPWD|SHLVL|PATH|LD_LIBRARY_PATH|TERM"
    r"|(.*_)?(JOB|TMP|SCRATCH|GPU|DEVICES|N?CPUS|NSLOTS|THREADS)_*(DIR|NAME|ID)?"
    r"|(.*_)?(HOST|RANK|NODE|TEMP)_*(DIR|NAME|ID)"
    r"|(.*_)?(MY|LOCAL|NODE|WORLD)_(HOST|RANK|NODE|TEMP)"
)
_PATH = ", a path"
# The modules of `getenv`, `get`, `expandvars` and `Template`, which read for their callers.
_GO_BETWEENS = "os", "collections.abc", "posixpath", "string"


class Environment:
    """As the script has it at the start of a step."""

    def __init__(self) -> None:
        self._values = dict(os.environ)

    def version(self, name: str) -> str | None:
        """None if it is not compared. A value may be a secret, so it is not kept."""
        if _PASSING.fullmatch(name):
            return None
        value = self._values.get(name)
        return digest(value) + _PATH * (value or "").startswith("/")


def may_differ(versions: set[str]) -> bool:
    """Whether each host may well have its own value, as it has its own disk."""
    return all(it.endswith(_PATH) for it in versions)


def listen(heard: Callable[[str], None]) -> None:
    """Outside the script. What packages read does not count. Nor does a copy of the whole
    environment, but for the names that the function hints at, or what only goes into a message."""
    # The user's code has come across these names, and may be about to copy their values.
    listed: set[str] = set()

    class Watched(type(os.environ)):  # type: ignore[misc]
        def __iter__(self) -> Iterator[str]:
            is_users = _users_frame() is not None
            for name in super().__iter__():
                listed.update([name] if is_users else [])
                yield name

        def __getitem__(self, name: str) -> Any:
            if type(name) is str and (frame := _users_frame()):
                reads = literal_reads(source_of(frame.f_code.co_filename))
                # One that is also read by its name is judged at that place.
                is_copied = name in listed and (
                    any(name == read for _, read in reads) or not _is_hinted_at(name, frame)
                )
                is_left_out = reads.get((frame.f_lineno, name), is_copied)
                listed.discard(name)
                if not is_left_out:
                    heard(name)
            return super().__getitem__(name)

    os.environ.__class__ = Watched


def _is_hinted_at(name: str, frame: FrameType) -> bool:
    """By a string that the function uses, as `APP_K` is by `"{APP_K}"` or `"APP_"`."""
    code = frame.f_code
    values = [*code.co_consts, *map(frame.f_globals.get, code.co_names)]
    return any(_hints_at(name, it) for it in values if type(it) is str)


@lru_cache(maxsize=10_000)
def _hints_at(name: str, text: str) -> bool:
    is_start = text.endswith("_") and text.strip("_") != "" and name.startswith(text)
    return is_start or text == name or bool(re.search(rf"\{{{re.escape(name)}\b", text))


def _users_frame() -> FrameType | None:
    """That has called a method of `os.environ`. None if a package has."""
    frame = sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__") in (__name__, *_GO_BETWEENS):
        frame = frame.f_back
    return frame if is_own(frame.f_globals.get("__name__")) else None
