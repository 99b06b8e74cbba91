"""The files that a step's functions use, though no task names them: `open(f"chr{n}.txt")`.

Only running the functions shows which they are. So workers note each with the version that they saw,
and a later launch compares. They see what Python opens or lists, and the words of the commands that it
runs. They do not see what those commands, or libraries in C, open by themselves.
"""

from __future__ import annotations

import importlib.util
import os
import re
import stat
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Container

from . import _result
from ._errors import JobFailed
from ._inputs import READ, UPDATED, WRITTEN, accesses
from ._life import SCRIPT_BEGAN, Lives
from ._outline import read_sources
from ._own_code import is_own_file
from ._storage import Notes, digest, exists, glance, names_in, remember, stamp, status_of

# Smaller files count by their content, and larger ones by size, date and a few samples.
_CONTENT_BYTES = 1 << 20
_SAMPLES = 4
_DATED = ", dated "
_FILES_A_WORKER = 10_000
_FILES_NAMED = 5
_WORDS_A_COMMAND = 100
# What lies here belongs to the host, and may differ on the next.
_SYSTEM = "/bin/", "/etc/", "/lib/", "/lib64/", "/opt/", "/run/", "/sbin/", "/usr/", "/var/"
# And so does this, unless the job itself is on that file system.
_LOCAL = "/dev/", "/proc/", "/sys/", "/tmp/"
# These lead to other files in each process. A new worker opens all of the script's by them.
_DESCRIPTORS = "/dev/fd/", "/proc/"
# For each audit event that hands paths to code which we cannot watch, the argument that has them.
_HANDED_ON = {
    **dict.fromkeys(["os.system", "sqlite3.connect", "ctypes.dlopen"], 0),
    **dict.fromkeys(["subprocess.Popen", "os.posix_spawn", "os.exec"], 1),
}
_LISTED, _GIVEN, _ABSENT = "listed", "given to other code", "absent"
# The note on a file that one call has used, and that a later one has had to do without.
_MISSED = "missed"
_LISTING = "a listing "


class Opened:
    """Of one step.

    Args:
        folder: Where the notes are.
        named: The absolute paths of the files that tasks name, which are checked already.
    """

    def __init__(self, folder: Path, named: Container[str], lives: Lives) -> None:
        self._folder, self._named, self._lives = folder, named, lives
        self._notes = Notes(folder)
        self._here = os.path.join(os.getcwd(), "")
        self._devices = os.stat(self._here).st_dev, os.stat(lives.state).st_dev
        self._step_began = time.time_ns()
        self._versions = self._notes.read()
        # Files that earlier launches have used, and that this one has not found.
        self._gone: set[str] = set()
        self._room = _FILES_A_WORKER
        # What the present call has done to each path.
        self._in_call: dict[str, str] = {}
        # How each looked that it has given to other code, which may read it or write it.
        self._before: dict[str, Any] = {}
        self._is_noting = self._is_in_child = False

    def changes(self, mentioned: list[str]) -> dict[str, str]:
        """Settings for the files that are not as they were first seen.

        `mentioned` are the paths in the step's code and variables, which a library in C may open.
        """
        changed = self._edits(mentioned)
        for path, versions in sorted(self._versions.items()):
            if WRITTEN not in versions and (now := self._change(path, versions)):
                changed[path] = now
        settings = {f"map: {path}": changed[path] for path in list(changed)[:_FILES_NAMED]}
        if len(changed) > _FILES_NAMED:
            settings["map: other files that it read"] = digest(list(changed.items()))
        return settings

    def _change(self, path: str, versions: set[str]) -> str | None:
        """Its new version, if it has one. It may go, as long as no call misses it."""
        status = status_of(path)
        if not status:
            if _MISSED not in versions and _ABSENT not in versions:
                self._gone.add(path)
            return _ABSENT if _MISSED in versions else None
        now, versions = self._version(os.path.abspath(path), status), versions - {_MISSED}
        if not now or versions == {now}:
            return None
        is_listing = now.startswith(_LISTING)
        if status.st_mtime_ns >= SCRIPT_BEGAN and len(versions) == 1:
            # The script has made it again, as in every launch, and only its date is new.
            if min(versions).partition(_DATED)[0] == now.partition(_DATED)[0]:
                return None
        if len(versions) == 1 and (is_listing or versions == {_ABSENT}):
            # The job itself adds files. If it has not added this one, that must be remembered.
            if not self._lives.changed_while_stopped(status.st_ctime_ns, is_lenient=not is_listing):
                return None
            self._notes.add([(path, now)])
        return now

    def _edits(self, mentioned: list[str]) -> dict[str, str]:
        """The versions of those that have changed while the job was stopped, as no log does."""
        sources = {os.path.abspath(it) for it in read_sources().values()}
        now, dates = {}, {}
        for path in map(os.path.abspath, mentioned):
            name, status = self._name(path), status_of(path)
            if status and stat.S_ISREG(status.st_mode) and path not in sources:
                if self._is_data(path, name) and (version := self._version(path, status)):
                    now[name], dates[name] = version, status.st_ctime_ns
        if not now:
            return {}
        first = {name: version for name, version in now.items() if dates[name] < SCRIPT_BEGAN}
        first = remember(self._folder.with_name(f"{self._folder.name}-mentioned"), first)
        edits = {}
        for name in sorted(now.keys() & first.keys() - self._versions.keys()):
            # The verdict is kept, since the date of the edit will fall within the job's life.
            verdict = self._folder.with_name(f"{self._folder.name}-{digest([name, now[name]])}")
            if now[name] != first[name] and (
                exists(verdict)
                or dates[name] < SCRIPT_BEGAN
                and not self._lives.was_between_steps(dates[name])
                and self._lives.changed_while_stopped(dates[name], is_lenient=True)
            ):
                edits[name] = remember(verdict, now[name])
        return edits

    def listen(self) -> None:
        """Outside the script, since a hook cannot be removed."""

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if self._is_noting or len(self._in_call) >= self._room:
                return
            if not (uses := _uses(event, arguments)):
                return
            caller = getattr(sys._getframe().f_back, "f_globals", {})
            # An earlier result counts by its pairs, and an import by the module that it finds.
            if (
                caller is vars(_result)
                or uses[0][1] == _LISTED
                and "importlib" in str(caller.get("__name__"))
            ):
                return
            for path, how in uses:
                if how == _GIVEN and path not in self._before:
                    self._before[path] = glance(path)
                if how == WRITTEN and not os.path.exists(path) and path not in self._in_call:
                    # A new file is never taken for an input, by its date.
                    continue
                if how != READ and self._in_call.get(path) != WRITTEN or path not in self._in_call:
                    self._in_call[path] = how
            if self._is_in_child:
                self.note()

        sys.addaudithook(hook)

    def start(self) -> None:
        """In a new worker. A fork of it, as in a `Pool`, has no call to wait for the end of."""

        def in_child() -> None:
            self._is_in_child = True
            self._in_call.clear()

        os.register_at_fork(after_in_child=in_child)

    def note(self) -> None:
        """After a call that has succeeded. A file that made one fail is free to be mended."""
        self._is_noting = True
        try:
            new = [pair for use in list(self._in_call.items()) if (pair := self._new_note(*use))]
            self._room -= len(new)
            self._notes.add(new)
            self._in_call.clear()
            self._before.clear()
        finally:
            self._is_noting = False

    def _new_note(self, path: str, how: str) -> tuple[str, str] | None:
        if how == _GIVEN and (before := self._before.get(path)) != glance(path):
            if before is None or os.path.isdir(path):
                return None
            how = WRITTEN
        path = path if how == WRITTEN else _source_of(path)
        name = self._name(path)
        if name in self._gone and how in (READ, _LISTED) and not status_of(path):
            self._notes.add([(name, _MISSED)])
            raise JobFailed(
                f"{name} is gone, but earlier tasks have used it: put it back, or pass "
                "overwrite=True to do them again"
            )
        known = self._versions.get(name, set())
        is_settled = WRITTEN in known or known and how not in (WRITTEN, UPDATED)
        if is_settled or not self._is_data(path, name):
            return None
        status = status_of(path)
        is_new = status is not None and status.st_ctime_ns >= self._step_began
        if status is None:
            version = _ABSENT if how == READ and not path.startswith(_LOCAL[:3]) else None
        elif how == WRITTEN or how == UPDATED and is_new:
            version = WRITTEN
        elif is_new or known or stat.S_ISDIR(status.st_mode) != (how == _LISTED):
            version = None
        else:
            version = self._version(path, status)
        if version is None:
            return None
        self._versions.setdefault(name, set()).add(version)
        return name, version

    def _name(self, path: str) -> str:
        """A project that is moved keeps its notes."""
        return path[len(self._here) :] if path.startswith(self._here) else path

    def _is_data(self, path: str, name: str) -> bool:
        return not (
            path in self._named
            or name.startswith(_SYSTEM + _DESCRIPTORS)
            or f"{path}/".startswith(tuple(f"{folder}/" for folder in self._lives.own))
            # The working folder gets new logs in every launch.
            or self._here.startswith(f"{path}/")
            or not is_own_file(path)
        )

    def _version(self, path: str, status: os.stat_result) -> str | None:
        """None for what another host or launch cannot be expected to find the same."""
        is_elsewhere = status.st_dev not in self._devices
        if is_elsewhere and path.startswith(_LOCAL):
            return None
        if stat.S_ISDIR(status.st_mode):
            return _LISTING + digest(names_in(path))
        if status.st_size <= _CONTENT_BYTES:
            return stamp(path, _CONTENT_BYTES)
        version = f"{status.st_size} bytes like {_sample(path, status.st_size)}"
        # It may be this host's own copy, with a date of its own.
        return version if is_elsewhere else f"{version}{_DATED}{status.st_mtime_ns}"


def _sample(path: str, size: int) -> str:
    """Of blocks from within a file. Its header may hold the time at which it was written."""
    blocks = []
    with suppress(PermissionError, FileNotFoundError), open(path, "rb", buffering=0) as file:
        for number in range(1, _SAMPLES + 1):
            blocks.append(os.pread(file.fileno(), 4096, size * number // (_SAMPLES + 1)))
    return digest(blocks)


def _uses(event: str, arguments: tuple[Any, ...]) -> list[tuple[str, str]]:
    """Absolute paths, each with what an audit event does to it."""
    if event in ("open", "os.rename"):
        return accesses(event, arguments)
    folder = ""
    if event in ("os.listdir", "os.scandir"):
        how, words = _LISTED, [] if isinstance(arguments[0], int) else [arguments[0] or "."]
    elif event in _HANDED_ON:
        given = arguments[_HANDED_ON[event]] or []
        texts = [os.fsdecode(it) for it in (given if isinstance(given, (list, tuple)) else [given])]
        # Not what follows `>`, which the command writes.
        parts = re.findall(r">+\s*\S+|([^\s'\"<>|;&()=:?,]+)", " ".join(texts))
        quoted = re.findall(r"""(?<![^\s=])["']([^"']+)["']""", " ".join(texts))
        words = [*texts, *filter(None, parts), *quoted][:_WORDS_A_COMMAND]
        words += _modules_run_by(" ".join(texts))
        for entered in re.findall(r"\bcd\s+[\"']?([^\s'\";&|]+)", " ".join(texts))[:1]:
            words += [os.path.join(entered, it) for it in words]
        how, words = _GIVEN, [os.path.expanduser(os.path.expandvars(it)) for it in words]
        if event == "subprocess.Popen":
            folder = os.fsdecode(arguments[2] or "")
    else:
        return []
    with suppress(FileNotFoundError):
        return [(os.path.abspath(os.path.join(folder, os.fsdecode(it))), how) for it in words]
    return []


def _modules_run_by(command: str) -> list[str]:
    """The files that `python -m` would look for in the command's folder."""
    modules = re.findall(r"python[\d.]*(?:\s+-\w+)*?\s+-m\s*([\w.]+)", command)
    return [it.replace(".", "/") + end for it in modules for end in (".py", "/__main__.py")]


def _source_of(path: str) -> str:
    """An import opens only the compiled copy of a module, if there is one."""
    if path.endswith(".pyc"):
        with suppress(ValueError):
            return importlib.util.source_from_cache(path)
    return path
