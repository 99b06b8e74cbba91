"""The files that the saved work of logstep 0.1.0 has used. That release kept no table of paths.

It had pages of the files that tasks name, and notes of those that functions opened.
"""

from __future__ import annotations

import re
from pathlib import Path

from ._storage import digest, names_in, recall, stamp, status_of

_FILES_NAMED = 5
# Its other versions are of folders, or of samples of a large file.
_COMPARABLE = re.compile(r"[0-9a-f]{16}|\d+ bytes of \d+")


def changed_files(folder: Path, mapping: str) -> list[tuple[str, str]]:
    """The first few, each with its new version. `folder` has a step's records."""
    versions: dict[str, set[str]] = {}
    pages = [int(it[len("files-") :]) for it in names_in(folder) if it.startswith("files-")]
    for page in sorted(pages):
        for _, path, last_seen, version, _ in recall(folder / f"files-{page}")[1]:
            versions[path] = {last_seen} if last_seen and version else set()
    opened = folder / f"opened-{mapping}"
    for name in (it for it in names_in(opened) if it.startswith("note-")):
        for path, version in recall(opened / name):
            versions.setdefault(path, set()).add(version)
    changed = []
    for path, known in sorted(versions.items()):
        # A file that has gone may have been used up.
        if known and all(map(_COMPARABLE.fullmatch, known)) and (status := status_of(path)):
            by_date = f"{status.st_size} bytes of {status.st_mtime_ns}"
            if by_date not in known and (now := stamp(path)) not in known:
                changed.append((path, digest(now)))
    return changed[:_FILES_NAMED]
