"""The files that every host's script writes between steps.

A slow host writes one again as the step runs. A late one goes through all the rounds that it has missed,
and so puts earlier versions there. No call counts that may have read those.
"""

from __future__ import annotations

import os
from typing import Any, Callable, NamedTuple

from . import _script_reads
from ._errors import JobFailed
from ._storage import glance, likeness, wait_for

_FILES = 100
# For the other host to catch up.
_WAIT_SECONDS = 20


class _File(NamedTuple):
    size: int
    # Whether this is surely the script's own version. Others may have been writing as it looked.
    is_sure: bool
    version: str
    earlier: frozenset[str]


class Rewritten:
    """The script keeps it up to date, and each worker checks its calls."""

    def __init__(self) -> None:
        self._files: dict[str, _File] = {}
        self._seen: dict[str, _script_reads.Beginning] = {}
        # In a worker: how each last looked that was right, and those that this call has opened.
        self._right: dict[str, Any] = {}
        self._in_call: dict[str, Any] = {}

    def update(self) -> None:
        """Before each step."""
        for path, beginning in list(_script_reads.written().items())[-_FILES:]:
            was, looks = self._files.get(path), glance(path)
            if looks and beginning != self._seen.get(path):
                version = beginning.version or likeness(path)
                earlier = was.earlier | {was.version} if was else frozenset()
                self._files[path] = _File(looks[0], bool(beginning.version), version, earlier)
            elif was and likeness(path) not in (was.version, *was.earlier):
                # Something else has changed it since, such as a step.
                del self._files[path]
            self._seen[path] = beginning

    def start(self) -> None:
        """In a new worker. By now, all hosts that are on time have written."""
        for path, file in self._files.items():
            if file.earlier and not file.is_sure:
                self._files[path] = file._replace(earlier=file.earlier - {likeness(path)})

    def before_use(self, path: str, is_the_tasks: Callable[[str], bool]) -> None:
        if path in self._files and path not in self._in_call:
            is_right = wait_for(lambda: self._is_right(path) or is_the_tasks(path), _WAIT_SECONDS)
            self._in_call[path] = self._right.get(path) if is_right else None

    def check(self, read: set[str], used: set[str], is_the_tasks: Callable[[str], bool]) -> None:
        """After a call. Other code that it has `used` files with may have written them itself."""
        in_call, self._in_call = self._in_call, {}
        for path in sorted(used & in_call.keys()):
            is_disturbed = path in read and glance(path) != in_call[path]
            has_versions = bool(self._files[path].earlier - {self._files[path].version})
            is_spoilt = is_disturbed and (has_versions or not self._is_right(path))
            if (is_spoilt or not in_call[path]) and os.path.exists(path) and not is_the_tasks(path):
                raise JobFailed(
                    f"another host's script is still writing {path}: write it under "
                    "`if job.is_first_host:`, which the step waits for"
                )

    def _is_right(self, path: str) -> bool:
        file, looks = self._files[path], glance(path)
        if looks and looks != self._right.get(path):
            stale = file.earlier - {file.version}
            # Each host's version may be of another size, as when it is packed with the time.
            is_short = looks[0] < file.size and not file.is_sure
            if is_short or stale and likeness(path) in stale:
                return False
            self._right[path] = looks
        return True
