"""Finds the `logstep` program."""

from __future__ import annotations

import os
import shutil
import sysconfig

from ._errors import JobAborted

_chosen: str | None = None


def program() -> str:
    """The same one throughout a script."""
    return _chosen or choose(_find())


def choose(path: str) -> str:
    """A script that starts again keeps its program, though it may get an earlier PATH."""
    global _chosen
    _chosen = path
    return path


def _find() -> str:
    """The one that was installed with this module, or else the one on the PATH."""
    beside = [sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")]
    found = shutil.which("logstep", path=os.pathsep.join([*beside, os.environ.get("PATH", "")]))
    if found is None:
        raise JobAborted("cannot find the `logstep` program: install the wheel, or set the PATH")
    return os.path.abspath(found)
