"""Times that can be compared with the dates of files, which come from the file server's clock."""

from __future__ import annotations

import secrets
import time
from contextlib import suppress
from pathlib import Path

_SECOND = 10**9


def coarse_time() -> int:
    """Local files get their dates from CLOCK_REALTIME_COARSE, which is some milliseconds behind."""
    return time.clock_gettime_ns(5)


_script_began = coarse_time()
# By how much the server's clock is known to be ahead of this host's.
_lead = 0


def compare_with_server(folder: Path) -> None:
    """By the date of a new file in one of its folders."""
    global _lead
    probe = folder / f"draft-{secrets.token_hex(8)}"
    # A host that cannot write runs no work of its own.
    with suppress(OSError):
        before = coarse_time()
        probe.touch()
        after, date = time.time_ns(), probe.stat().st_mtime_ns
        # Some file systems keep whole seconds.
        latest = date + _SECOND * (date % _SECOND == 0)
        _lead = max(date - after, 0) + min(latest - before, 0)
        probe.unlink()


def server_time(host_time: int) -> int:
    return host_time + _lead


def script_began() -> int:
    return server_time(_script_began)
