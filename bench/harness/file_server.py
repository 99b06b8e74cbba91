"""A modelled file server, which counts what a job asks of it. See file_server.c."""

import struct
from pathlib import Path

from . import tools

REQUESTS = "opens", "creates", "stats", "listings", "syncs", "renames", "removals"
COUNTS = *REQUESTS, "read_bytes", "written_bytes"


class FileServer:
    """Holds `root`, which must be the job's working folder. With no rate, nothing waits."""

    def __init__(self, root: Path, bytes_a_second: int = 0) -> None:
        tools.need_packages("gcc")
        library, self.words = root / "server.so", root / "server.counts"
        tools.run("cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"))
        self.words.write_bytes(bytes(8 * len(COUNTS)) + struct.pack("2q", bytes_a_second, 0))
        settings = {"LD_PRELOAD": library, "SERVER_ROOT": root, "SERVER_COUNTS": self.words}
        # Goes before the command of each host.
        self.client = ["env", *(f"{name}={value}" for name, value in settings.items())]

    def counts(self) -> dict[str, int]:
        """A read or a write counts as its bytes, and not as a request."""
        values = struct.unpack_from(f"{len(COUNTS)}q", self.words.read_bytes())
        counts = dict(zip(COUNTS, values, strict=True))
        return {"requests": sum(counts[kind] for kind in REQUESTS)} | counts
