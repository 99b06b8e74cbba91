"""Times that can be compared with the dates of files, which come from the file server's clock."""

from __future__ import annotations

import os
import secrets
import time
from contextlib import suppress
from pathlib import Path

_SECOND = 10**9


def coarse_time() -> int:
    """Local files get their dates from CLOCK_REALTIME_COARSE, which is some milliseconds behind."""
    return time.clock_gettime_ns(5)


_script_began = coarse_time()
# For a device, by how much its server's clock is known to be ahead of this host's.
_leads: dict[int, int] = {}


def compare_with_server(folder: Path) -> None:
    """By the date of a new file in one of its folders."""
    # The working folder may be elsewhere. A file without a name leaves it as it is, where one can be had.
    with suppress(OSError):
        _compare(".", os.O_TMPFILE)
    probe = folder / f"draft-{secrets.token_hex(8)}"
    # A host that cannot write runs no work of its own.
    with suppress(OSError):
        _compare(probe, os.O_CREAT)
        probe.unlink()


def _compare(path: str | Path, making: int) -> None:
    before = coarse_time()
    with open(os.open(path, making | os.O_WRONLY, 0o600), "wb") as file:
        after, status = time.time_ns(), os.fstat(file.fileno())
    date = status.st_mtime_ns
    latest = date + _SECOND * is_whole_second(date)
    _leads[status.st_dev] = max(date - after, 0) + min(latest - before, 0)


def is_whole_second(date: int) -> bool:
    """Some file systems keep no more."""
    return date % _SECOND == 0


def server_time(host_time: int, device: int) -> int:
    """Another file system may share the state folder's clock or the host's, so it gets the later
    time. With the earlier, an input could pass for the step's own work."""
    return host_time + _leads.get(device, max([0, *_leads.values()]))


def script_began(device: int) -> int:
    return server_time(_script_began, device)
