"""Whether a script is at work after a step that `overwrite=True` is about to discard.

The engine knows only of the step itself. So the first host's script locks a byte of `runs/lock` for each
step that it has passed. Some mounts have no locks, but the later steps' heartbeats show life there too.
"""

from __future__ import annotations

import fcntl
import os
import struct
import threading
import time
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from typing import Any, Callable

from ._clock import server_time
from ._storage import exists

# If the server of locks is down, a call may never return.
_LOCK_SECONDS = 2
# A heartbeat is written every second. One that has stood still for long is not watched.
_WATCH_SECONDS, _DEAD_SECONDS = 2, 60


class Presence:
    """In a state folder, whatever the run."""

    def __init__(self, state: str) -> None:
        self.lock = Path(state, "runs", "lock")
        self._state = state
        self._file: int | None = None
        self._is_hung = False

    def show(self, step: int) -> None:
        """That this script has passed a step."""
        self._try(lambda: fcntl.lockf(self._open(), fcntl.LOCK_SH | fcntl.LOCK_NB, 1, step))

    def is_shown_after(self, step: int) -> bool:
        """By another script."""

        def probe() -> int:
            # As `struct flock`. Hosts that ask at once must not meet each other's locks.
            query = struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, step, 1, 0)
            return struct.unpack_from("h", fcntl.fcntl(self._open(), fcntl.F_GETLK, query))[0]

        return self._try(probe) == fcntl.F_RDLCK or self._beats_after(step)

    def close(self) -> None:
        if self._file is not None and not self._is_hung:
            with suppress(OSError):
                os.close(self._file)

    def _open(self) -> int:
        if self._file is None:
            self._file = os.open(self.lock, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        return self._file

    def _try(self, call: Callable[[], Any]) -> Any:
        """None if it fails or hangs, as on a mount without locks."""
        results = [None]

        def run() -> None:
            with suppress(OSError):
                results.append(call())

        if not self._is_hung:
            thread = threading.Thread(target=run, daemon=True)
            thread.start()
            thread.join(_LOCK_SECONDS)
            self._is_hung = thread.is_alive()
        return results[-1]

    def _beats_after(self, step: int) -> bool:
        if not (before := self._heartbeats(step)):
            return False
        date, device = max(before)
        if date < server_time(time.time_ns(), device) - _DEAD_SECONDS * 10**9:
            return False
        time.sleep(_WATCH_SECONDS)
        return self._heartbeats(step) != before

    def _heartbeats(self, step: int) -> list[tuple[int, int]]:
        """The dates and devices of the later steps'."""
        folders = (Path(self._state, f"step-{it}.state") for it in count(step + 1))
        found = []
        for folder in takewhile(exists, folders):
            # An NFS client asks for the date as it opens a file.
            with suppress(FileNotFoundError), open(folder / "heartbeat", "rb") as file:
                status = os.fstat(file.fileno())
                found.append((status.st_mtime_ns, status.st_dev))
        return found
