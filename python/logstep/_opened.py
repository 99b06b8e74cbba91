"""The files that a step's functions read, though no task names them: `open(f"chr{n}.txt")`.

Only running the functions shows which they are. So workers note each file with the version that
they saw, and a later launch compares.
"""

from __future__ import annotations

import importlib.util
import json
import os
import secrets
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Container

from . import _result
from ._inputs import digest, stamp, written_by
from ._own_code import is_own_file

# Smaller files count by their content, and larger ones by size and date.
_CONTENT_BYTES = 1 << 20
_FILES_A_WORKER = 10_000
_FILES_NAMED = 5
# What lies here belongs to the host, and may differ on the next.
_SYSTEM = "/etc/", "/lib/", "/opt/", "/run/", "/usr/", "/var/"
_SCRIPT_BEGAN = time.time_ns()
# Stands in place of a version for a file that the step writes, and that so is no input.
_WRITTEN = "written"


class Opened:
    """Of one step.

    Args:
        folder: Where the notes are. Each host appends to a file of its own in each launch.
        named: The absolute paths of the files that tasks name, which are checked already.
        own: The job's state folder, and its output.
    """

    def __init__(self, folder: Path, named: Container[str], own: tuple[str, ...]) -> None:
        self._notes = folder / secrets.token_hex(8)
        self._named, self._own = named, own
        self._here = os.path.join(os.getcwd(), "")
        self._step_began = time.time_ns()
        self._versions: dict[str, set[str]] = {}
        for notes in folder.glob("*"):
            for line in notes.read_bytes().splitlines():
                # A kill may have cut the last line short.
                with suppress(ValueError):
                    path, version = json.loads(line)
                    self._versions.setdefault(path, set()).add(version)
        self._room = _FILES_A_WORKER
        # Whether the present call wrote each file that it opened.
        self._in_call: dict[str, bool] = {}

    def changes(self) -> dict[str, str]:
        """Settings for the files that are not as they were first read. One that is gone is none."""
        changed = {}
        for path, versions in sorted(self._versions.items()):
            now = None if _WRITTEN in versions else stamp(path, _CONTENT_BYTES)
            if now and versions != {now}:
                changed[path] = now
        settings = {f"map: {path}": changed[path] for path in list(changed)[:_FILES_NAMED]}
        if len(changed) > _FILES_NAMED:
            settings["map: other files that it read"] = digest(list(changed.items()))
        return settings

    def listen(self) -> None:
        """Outside the script, since a hook cannot be removed."""

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event not in ("open", "os.rename") or len(self._in_call) >= self._room:
                return
            if getattr(sys._getframe().f_back, "f_globals", None) is vars(_result):
                # An earlier result counts by its pairs, however they are cut into parts.
                return
            # The function may have removed the folder that it is in.
            with suppress(OSError):
                if target := written_by(event, arguments):
                    if os.path.exists(target):
                        self._in_call[target] = True
                elif event == "open" and not isinstance(arguments[0], int):
                    self._in_call.setdefault(os.path.abspath(os.fsdecode(arguments[0])), False)

        sys.addaudithook(hook)

    def note(self) -> None:
        """After a call that has succeeded. A file that made one fail is free to be mended."""
        lines = []
        for path, is_written in list(self._in_call.items()):
            path = path if is_written else _source_of(path)
            # A project that is moved keeps its notes.
            name = path[len(self._here) :] if path.startswith(self._here) else path
            known = self._versions.get(name, set())
            if _WRITTEN in known or known and not is_written or not self._is_data(path, name):
                continue
            if version := self._version(path, is_written):
                self._versions.setdefault(name, set()).add(version)
                lines.append(json.dumps([name, version]) + "\n")
        if lines:
            self._room -= len(lines)
            self._notes.parent.mkdir(parents=True, exist_ok=True)
            with open(self._notes, "ab", buffering=0) as notes:
                notes.write("".join(lines).encode())
        self._in_call.clear()

    def _is_data(self, path: str, name: str) -> bool:
        return not (
            path in self._named
            or name.startswith(_SYSTEM)
            or "/." in f"/{name}"
            or path.startswith(tuple(f"{folder}/" for folder in self._own))
            or not is_own_file(path)
        )

    def _version(self, path: str, is_written: bool) -> str | None:
        """None for a file that another host or launch cannot be expected to find the same."""
        try:
            status = os.stat(path)
            if status.st_dev not in (os.stat(self._here).st_dev, os.stat(self._own[0]).st_dev):
                return None
        except (OSError, ValueError):
            return None
        if is_written:
            return _WRITTEN
        # What the script writes gets a new date in every launch, and what the step writes is output.
        since = _SCRIPT_BEGAN if status.st_size > _CONTENT_BYTES else self._step_began
        return stamp(path, _CONTENT_BYTES) if status.st_ctime_ns < since else None


def _source_of(path: str) -> str:
    """An import opens only the compiled copy of a module, if there is one."""
    if path.endswith(".pyc"):
        with suppress(ValueError):
            return importlib.util.source_from_cache(path)
    return path
