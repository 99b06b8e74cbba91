"""Looks at shared storage that never take an error for absence, and notes that all hosts share."""

from __future__ import annotations

import errno
import hashlib
import json
import marshal
import os
import secrets
import stat
from contextlib import suppress
from pathlib import Path
from typing import Any

_ABSENT = errno.ENOENT, errno.ENOTDIR
# What a string that is no path gives, or one that leads where this user may not look.
_NO_INPUT = *_ABSENT, errno.ENAMETOOLONG, errno.ELOOP, errno.EACCES, errno.EINVAL, errno.EILSEQ
# Files count by their content up to this size, and otherwise by size and date.
CONTENT_BYTES = 16 << 20


def digest(plain: Any) -> str:
    """Of numbers and strings, and of lists and tuples of those."""
    return hashlib.sha256(marshal.dumps(plain, 2)).hexdigest()[:16]


def exists(path: str | Path) -> bool:
    """Of the job's own files. A link exists, wherever it leads."""
    try:
        os.lstat(path)
    except OSError as error:
        if error.errno in _ABSENT:
            return False
        raise
    return True


def names_in(folder: str | Path) -> list[str]:
    """Empty if there is no such folder."""
    try:
        return sorted(os.listdir(folder))
    except FileNotFoundError:
        return []


def status_of(path: str | Path) -> os.stat_result | None:
    """Of what may be an input. None if it names nothing that a function could read."""
    try:
        return os.stat(path)
    except ValueError:
        return None
    except OSError as error:
        if error.errno in _NO_INPUT:
            return None
        raise


def glance(path: str) -> tuple[int, int, int] | None:
    """Changes whenever the file does, and costs little."""
    status = status_of(path)
    return status and (status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def stamp(path: str, content_bytes: int = CONTENT_BYTES) -> str | None:
    """Tells one version of a file from another. None if there is no such file."""
    status = status_of(path)
    if status is None or not stat.S_ISREG(status.st_mode):
        return None
    if status.st_size <= content_bytes:
        with suppress(PermissionError, FileNotFoundError):
            return hashlib.sha256(Path(path).read_bytes()).hexdigest()[:16]
    return f"{status.st_size} bytes of {status.st_mtime_ns}"


def refresh_name(path: str | Path) -> None:
    """An NFS client remembers what a name led to, or that it was absent, until its folder is opened."""
    with suppress(OSError):
        os.close(os.open(os.path.dirname(path), os.O_RDONLY))


def sync(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        # Some mounts have nothing to sync.
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):
            raise
    finally:
        os.close(descriptor)


def make_folder(path: Path) -> None:
    """Durably. Its parent must exist, or a state folder that was removed would come back."""
    with suppress(FileExistsError):
        path.mkdir()
        sync(path.parent)


def remember(path: Path, value: Any) -> Any:
    """Returns what the first host or launch to get here has stored."""
    if not exists(path):
        make_folder(path.parent)
        draft = path.with_name(f"draft-{secrets.token_hex(8)}")
        draft.write_text(json.dumps(value))
        sync(draft)
        with suppress(FileExistsError):
            os.link(draft, path)
        draft.unlink()
        sync(path.parent)
        refresh_name(path)
    return recall(path)


def recall(path: Path) -> Any:
    return json.loads(path.read_text())


class Notes:
    """Pairs of strings that workers add to. Each host has a file of its own in each launch."""

    def __init__(self, folder: Path) -> None:
        self._file = folder / secrets.token_hex(8)

    def add(self, pairs: list[tuple[str, str]]) -> None:
        if pairs:
            make_folder(self._file.parent)
            with open(self._file, "ab", buffering=0) as file:
                file.write("".join(f"\n{json.dumps(pair)}" for pair in pairs).encode())

    def read(self) -> dict[str, set[str]]:
        """Everybody's, by their first string."""
        found: dict[str, set[str]] = {}
        for name in names_in(self._file.parent):
            for line in self._file.with_name(name).read_bytes().splitlines():
                # A kill may have cut a line short.
                with suppress(ValueError):
                    key, value = json.loads(line)
                    found.setdefault(key, set()).add(value)
        return found
