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
from typing import Any, Callable, Iterator, NamedTuple

from ._clock import coarse_time, is_whole_second, script_began, server_time
from ._inputs import READ, accesses, shell_command
from ._own_code import is_own_file
from ._storage import digest, glance, likeness, status_of

_FILES = 1000
# Modules count by their outline, and an earlier result by its pairs.
_OTHERS = "importlib", "_frozen_importlib", "zipimport", "logstep."
_PATHS: dict[str, None] = {}
_REMOVALS = "os.remove", "shutil.rmtree", "os.system", "subprocess.Popen"
WRITES = "open", "os.truncate", "os.rename", "os.system", "subprocess.Popen"
_REMOVED: set[str] = set()
# What it has set out to remove, whether or not anything was there.
_UNWANTED: set[str] = set()
_UNWANTED_PATTERNS: set[str] = set()
# When it last began each file anew.
_EMPTIED: dict[str, Beginning] = {}
# Each is told the path of a file that the script is about to begin anew.
before_emptying: dict[Any, Callable[[str], None]] = {}
_PAUSES: list[tuple[int, int]] = []
_is_listening = True
_tries_at_removal = 0


class Beginning(NamedTuple):
    """Of a file."""

    time: int
    # If it was written under another name, and renamed.
    version: str | None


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
                paths, patterns = _removed_by(event, arguments)
                paths += [path for pattern in patterns for path in glob.glob(pattern)]
                _REMOVED.update(map(os.path.abspath, filter(_has_data, paths)))
                _UNWANTED.update(map(os.path.abspath, paths))
                _UNWANTED_PATTERNS.update(map(os.path.abspath, patterns))

    def on_writing(event: str, arguments: tuple[Any, ...]) -> None:
        if event in WRITES and _is_listening:
            with suppress(OSError, TypeError, ValueError):
                for path in _emptied_by(event, arguments):
                    source = (
                        os.path.abspath(os.fsdecode(arguments[0])) if event == "os.rename" else ""
                    )
                    version = likeness(source) if _EMPTIED.pop(source, None) else None
                    _EMPTIED.pop(path, None)
                    _EMPTIED[path] = Beginning(coarse_time(), version)
                    for tell in list(before_emptying.values()):
                        tell(path)

    sys.addaudithook(hook)
    sys.addaudithook(on_writing)
    sys.addaudithook(on_removal)


def _removed_by(event: str, arguments: tuple[Any, ...]) -> tuple[list[str], list[str]]:
    """Paths, and a shell's patterns."""
    if event in ("os.remove", "shutil.rmtree"):
        return [os.fsdecode(arguments[0])] if arguments[1:] in ((), (-1,), (None,)) else [], []
    words = [arguments[0]] if event == "os.system" else arguments[1]
    found = re.findall(r"\brm\s([^;&|\n]*)", " ".join(map(os.fsdecode, words)))
    words = [it for word in " ".join(found).split() if (it := word.strip("'\""))]
    return [it for it in words if not glob.has_magic(it)], list(filter(glob.has_magic, words))


def _emptied_by(event: str, arguments: tuple[Any, ...]) -> list[str]:
    """The files whose content an event replaces, or that it makes."""
    paths = [path for path, how in accesses(event, arguments) if how != READ]
    if event == "open" and not arguments[2] & os.O_TRUNC:
        return [it for it in paths if arguments[2] & os.O_CREAT and not os.path.exists(it)]
    if event == "os.truncate" and arguments[1]:
        return []
    if event in ("os.system", "subprocess.Popen"):
        command = os.fsdecode(arguments[0]) if event == "os.system" else shell_command(arguments[1])
        appended = re.findall(r">>\s*['\"]?([^\s'\";&|)]+)", command)
        return [it for it in paths if it not in map(os.path.abspath, appended)]
    return paths[-1:]


def _has_data(path: str) -> bool:
    """Not a folder that the script has just made, or has cleared after its steps in an earlier launch."""
    return os.path.isfile(path) or any(files for _, _, files in os.walk(path))


def is_listening() -> bool:
    """Whether the script's own code runs, and not a step."""
    return _is_listening


def written() -> dict[str, Beginning]:
    """The files that it has begun anew, by their absolute paths. The newest is last."""
    return _EMPTIED


def tries_at_removal() -> int:
    """How many calls the script has made that may remove a file."""
    return _tries_at_removal


def has_removed(path: str) -> bool:
    """This absolute path or a folder above it, in this launch."""
    return not _REMOVED.isdisjoint(_with_folders(path))


def has_emptied(path: str, date: int) -> bool:
    """Whether it has begun this file anew, in this launch, since the file had that date."""
    status = status_of(path) if path in _EMPTIED else None
    if not status:
        return False
    return date + 10**9 * is_whole_second(date) < server_time(_EMPTIED[path].time, status.st_dev)


def would_have_removed(path: str) -> bool:
    """Had it been there."""
    return any(
        it in _UNWANTED or any(map(Path(it).match, _UNWANTED_PATTERNS))
        for it in _with_folders(path)
    )


def _with_folders(path: str) -> list[str]:
    return [path, *map(str, Path(path).parents)]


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
