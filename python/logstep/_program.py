"""Finds the `logstep` program."""

from __future__ import annotations

import os
import shutil
import sysconfig
from functools import lru_cache

from ._errors import JobFailed


@lru_cache(maxsize=1)
def program() -> str:
    """The one that was installed with this module, or else the one on the PATH."""
    beside = [sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")]
    found = shutil.which("logstep", path=os.pathsep.join([*beside, os.environ.get("PATH", "")]))
    if found is None:
        raise JobFailed("cannot find the `logstep` program: install the wheel, or set the PATH")
    return os.path.abspath(found)
