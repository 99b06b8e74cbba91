"""The files that the script itself has read, and those that it has removed.

What it makes of them can reach a step by ways that no fingerprint follows, such as a package's setting
or a file that it writes. So they count, as its source does.
"""

from __future__ import annotations

import glob
import os
import re
import sys
import time
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, Iterator

from ._clock import coarse_time, script_began, server_time
from ._inputs import READ, accesses
from ._own_code import is_own_file
from ._storage import digest, glance

_FILES = 1000
# Modules count by their outline, and an earlier result by its pairs.
_OTHERS = "importlib", "_frozen_importlib", "zipimport", "logstep."
_PATHS: dict[str, None] = {}
_REMOVALS = "os.remove", "shutil.rmtree", "os.system", "subprocess.Popen"
_REMOVED: set[str] = set()
_PAUSES: list[tuple[int, int]] = []
_is_listening = True
_tries_at_removal = 0


def listen() -> None:
    # There packages keep their caches and credentials.
    hidden = os.path.expanduser("~/.")

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and _is_listening and len(_PATHS) < _FILES:
            caller = getattr(sys._getframe().f_back, "f_globals", {}).get("__name__")
            for path, how in () if str(caller).startswith(_OTHERS) else accesses(event, arguments):
                if how == READ and not path.startswith(hidden) and is_own_file(path):
                    _PATHS[path] = None

    def on_removal(event: str, arguments: tuple[Any, ...]) -> None:
        global _tries_at_removal
        if event in _REMOVALS and _is_listening:
            _tries_at_removal += 1
            # The script may have removed the folder that it is in.
            with suppress(OSError, TypeError):
                _REMOVED.update(
                    map(os.path.abspath, filter(_has_data, _removed_by(event, arguments)))
                )

    sys.addaudithook(hook)
    sys.addaudithook(on_removal)


def _removed_by(event: str, arguments: tuple[Any, ...]) -> list[str]:
    if event in ("os.remove", "shutil.rmtree"):
        return [os.fsdecode(arguments[0])] if arguments[1:] in ((), (-1,), (None,)) else []
    words = [arguments[0]] if event == "os.system" else arguments[1]
    found = re.findall(r"\brm\s([^;&|\n]*)", " ".join(map(os.fsdecode, words)))
    return [path for word in " ".join(found).split() for path in glob.glob(word.strip("'\""))]


def _has_data(path: str) -> bool:
    """Not a folder that the script has just made, or has cleared after its steps in an earlier launch."""
    return os.path.isfile(path) or any(files for _, _, files in os.walk(path))


def tries_at_removal() -> int:
    """How many calls the script has made that may remove a file."""
    return _tries_at_removal


def has_removed(path: str) -> bool:
    """This absolute path or a folder above it, in this launch."""
    return not _REMOVED.isdisjoint([path, *map(str, Path(path).parents)])


@contextmanager
def paused() -> Iterator[None]:
    """While logstep is at work, and so in its workers too."""
    global _is_listening
    was_listening, _is_listening = _is_listening, False
    began = time.time_ns()
    try:
        yield
    finally:
        _PAUSES.append((began, coarse_time()))
        _is_listening = was_listening


def was_at_work(status: os.stat_result) -> bool:
    """Whether the script's own code ran at a file's date, and no step."""
    date, device = status.st_mtime_ns, status.st_dev
    pauses = (range(server_time(start, device), server_time(end, device)) for start, end in _PAUSES)
    return date >= script_began(device) and not any(date in pause for pause in pauses)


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
