"""The files and variables that the saved work of logstep 0.1.0 has used.

That release had pages of the files that tasks name, and notes of what functions opened and read.
"""

from __future__ import annotations

import os
import re
from pathlib import Path

from ._storage import digest, names_in, recall, stamp, status_of

_FILES_NAMED = 5
# Its other versions say what a function did with a path, or are of folders that the job adds to.
_COMPARABLE = re.compile(r"[0-9a-f]{16}|\d+ bytes (of|like) .*")
_SAMPLES, _SAMPLE_BYTES = 4, 4096


def changed_files(folder: Path, mapping: str) -> list[tuple[str, str]]:
    """The first few, and any variables, with their new versions. `folder` has a step's records."""
    versions: dict[str, set[str]] = {}
    pages = [int(it[len("files-") :]) for it in names_in(folder) if it.startswith("files-")]
    for page in sorted(pages):
        for _, path, last_seen, version, _ in recall(folder / f"files-{page}")[1]:
            versions[path] = {last_seen} if last_seen and version else set()
    for path, version in _notes(folder / f"opened-{mapping}"):
        versions.setdefault(path, set()).add(version)
    changed = []
    for path, known in sorted(versions.items()):
        # A file that has gone may have been used up.
        if known and all(map(_COMPARABLE.fullmatch, known)) and (status := status_of(path)):
            if not _is_among(path, status, known):
                changed.append((path, digest(stamp(path))))
    return changed[:_FILES_NAMED] + _changed_variables(folder, mapping)


def _changed_variables(folder: Path, mapping: str) -> list[tuple[str, str]]:
    noted = _notes(folder / f"opened-{mapping}-variables")
    now = {name: digest(os.environ.get(name)) for name, _ in noted}
    alike = {name for name, version in noted if version.startswith(now[name])}
    return [(f"${name}", now[name]) for name in sorted(now.keys() - alike)]


def _notes(folder: Path) -> list[tuple[str, str]]:
    names = (it for it in names_in(folder) if it.startswith("note-"))
    return [note for name in names for note in recall(folder / name)]


def _is_among(path: str, status: os.stat_result, versions: set[str]) -> bool:
    size, date = status.st_size, status.st_mtime_ns
    if f"{size} bytes of {date}" in versions or stamp(path) in versions:
        return True
    if not any(it.startswith(f"{size} bytes like ") for it in versions):
        return False
    with open(path, "rb", buffering=0) as file:
        starts = (size * number // (_SAMPLES + 1) for number in range(1, _SAMPLES + 1))
        samples = digest([os.pread(file.fileno(), _SAMPLE_BYTES, start) for start in starts])
    # A file that the script makes has a new date in each launch.
    pattern = rf"{size} bytes like {samples}(, dated {date}|.*, made from .*)?"
    return any(re.fullmatch(pattern, it) for it in versions)
