"""The files that the script itself has read.

What it makes of them can reach a step by ways that no fingerprint follows, such as a package's setting
or a file that it writes. So they count, as its source does.
"""

from __future__ import annotations

import os
import re
import sys
import time
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, Iterator

from ._inputs import READ, accesses
from ._life import SCRIPT_BEGAN, file_clock
from ._own_code import is_own_file
from ._storage import digest, glance

_FILES = 1000
# Modules count by their outline, and an earlier result by its pairs.
_OTHERS = "importlib", "_frozen_importlib", "zipimport", "logstep."
_PATHS: dict[str, None] = {}
_PAUSES: list[range] = []
_is_listening = True


def listen() -> None:
    # There packages keep their caches and credentials.
    hidden = os.path.expanduser("~/.")

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and _is_listening and len(_PATHS) < _FILES:
            caller = getattr(sys._getframe().f_back, "f_globals", {}).get("__name__")
            for path, how in () if str(caller).startswith(_OTHERS) else accesses(event, arguments):
                if how == READ and not path.startswith(hidden) and is_own_file(path):
                    _PATHS[path] = None

    sys.addaudithook(hook)


@contextmanager
def paused() -> Iterator[None]:
    """While logstep is at work, and so in its workers too."""
    global _is_listening
    was_listening, _is_listening = _is_listening, False
    began = time.time_ns()
    try:
        yield
    finally:
        _PAUSES.append(range(began, file_clock()))
        _is_listening = was_listening


def was_at_work(date: int) -> bool:
    """Whether the script's own code ran at this date, and no step."""
    return date >= SCRIPT_BEGAN and not any(date in pause for pause in _PAUSES)


def paths() -> list[str]:
    """Absolute."""
    return list(_PATHS)


def version(path: str, options: dict[str, Any]) -> str | None:
    """Of a small file's words, without the job's own options, which may differ in each launch."""
    return _version(path, glance(path), _pattern_of(options))


@lru_cache(maxsize=_FILES)
def _version(path: str, _glance: Any, options: bytes) -> str | None:
    with suppress(PermissionError, FileNotFoundError):
        return digest(re.sub(options, b"", Path(path).read_bytes()))
    return None


def _pattern_of(options: dict[str, Any]) -> bytes:
    """Matches the likes of `nodes: 4` and `"memory": "2GiB"`, and each line of a list of hosts."""
    patterns = [
        rf"\b{re.escape(name)}[\"' \t:=]+{re.escape(str(value))}(?![\w.])"
        for name, value in options.items()
    ]
    if hosts := options.get("hosts"):
        names = [str(it) for it in (hosts if isinstance(hosts, (list, tuple)) else [hosts])]
        words = sorted({it for name in names for it in (name, *name.split(","))})
        patterns.append(rf"^(?:{'|'.join(map(re.escape, words))})$\n?")
    return os.fsencode("(?im)" + "|".join(patterns or ["(?!)"]))
