"""The environment's variables that the user's functions read, which a resume must find the same."""

from __future__ import annotations

import os
import re
import sys
from typing import Any, Callable, Iterator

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
# The modules of `getenv`, `get` and `expandvars`, which read a variable for their callers.
_GO_BETWEENS = "os", "collections.abc", "posixpath"


class Environment:
    """As the script has it at the start of a step."""

    def __init__(self) -> None:
        self._values = dict(os.environ)

    def version(self, name: str) -> str | None:
        """None if it is not compared. A value may be a secret, so it is not kept."""
        return None if _PASSING.fullmatch(name) else digest(self._values.get(name))


def listen(heard: Callable[[str], None]) -> None:
    """Outside the script. What packages read, and a copy of the whole environment, do not count."""
    listed: set[str] = set()

    class Watched(type(os.environ)):  # type: ignore[misc]
        def __iter__(self) -> Iterator[str]:
            for name in super().__iter__():
                listed.add(name)
                yield name

        def __getitem__(self, name: str) -> Any:
            frame = sys._getframe(1)
            while frame.f_back and frame.f_globals.get("__name__") in _GO_BETWEENS:
                frame = frame.f_back
            if name in listed:
                listed.discard(name)
            elif type(name) is str and is_own(frame.f_globals.get("__name__")):
                heard(name)
            return super().__getitem__(name)

    os.environ.__class__ = Watched
