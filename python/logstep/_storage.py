"""Looks at shared storage that never take an error for absence, and notes that all hosts share."""

from __future__ import annotations

import ctypes
import errno
import hashlib
import json
import marshal
import os
import secrets
import stat
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, TypeVar

from ._errors import JobAborted, warn

_ABSENT = errno.ENOENT, errno.ENOTDIR
# What a string that is no path gives, or one that leads where this user may not look.
_NO_INPUT = *_ABSENT, errno.ENAMETOOLONG, errno.ELOOP, errno.EACCES, errno.EINVAL, errno.EILSEQ
# Files count by their content up to this size, and otherwise by size and date.
_CONTENT_BYTES = 16 << 20
WITNESS = "had-"
_SPARE = ".logstep-spare"
# A client that has lost its server passes on the errors of its connection.
_CUT_OFF = (
    errno.ENOLINK,
    errno.ECOMM,
    errno.EREMOTEIO,
    *range(errno.ENETDOWN, errno.EHOSTUNREACH + 1),
)
_TROUBLE = errno.EIO, errno.ESTALE, errno.EROFS, *_CUT_OFF
# Four seconds in all, as in the engine.
_PAUSES = 0.01, 0.1, 0.4, 0.5, 1, 2
_OUTAGE_SECONDS = 120
_SYNC_FILE_RANGE_WRITE = 2
_T = TypeVar("_T")


class OwnFolder:
    """One that has just been claimed. Whoever can write in the folder above may put another in its place."""

    def __init__(self, path: str) -> None:
        self._path, self._owner = path, os.lstat(path).st_uid

    def check(self) -> None:
        os.close(self._open())

    def holds(self, path: str, file: os.stat_result) -> bool:
        """Whether a file that was opened by this path is the one in this folder."""
        folder = self._open()
        try:
            there = os.stat(os.path.relpath(path, self._path), dir_fd=folder)
        finally:
            os.close(folder)
        return os.path.samestat(there, file)

    def _open(self) -> int:
        folder = os.open(self._path, os.O_PATH | os.O_NOFOLLOW)
        status = os.fstat(folder)
        if stat.S_ISDIR(status.st_mode) and status.st_uid == self._owner:
            return folder
        os.close(folder)
        raise JobAborted(
            f"{self._path} is no longer the state folder that this script began with, but a link or "
            "another account's: check this host's mount, and who can write in the folder above"
        )


def patiently(call: Callable[[], _T]) -> _T:
    """Repeats a call for a few seconds while it fails as storage in trouble makes calls fail."""
    for pause in _PAUSES:
        try:
            return call()
        except OSError as error:
            if error.errno not in _TROUBLE:
                raise
        time.sleep(pause)
    return call()


def outlasting(call: Callable[[], _T]) -> _T:
    """As `patiently`, but for minutes. It is for a host that the others can do without meanwhile."""
    deadline, has_warned = time.monotonic() + _OUTAGE_SECONDS, False
    while True:
        try:
            return patiently(call)
        except (OSError, JobAborted) as error:
            if not is_trouble(error) or time.monotonic() > deadline:
                raise
            if not has_warned:
                warn(f"this host waits for its storage: {error}")
            has_warned = True
        time.sleep(_PAUSES[-1])


def is_trouble(error: OSError | JobAborted) -> bool:
    """The `logstep` command gives the number in its message."""
    if isinstance(error, OSError):
        return error.errno in _TROUBLE
    return any(f"(os error {number})" in str(error) for number in _TROUBLE)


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
    """Empty if there is no such folder. A record's spare comes under the name of that record."""
    try:
        names = os.listdir(folder)
    except FileNotFoundError:
        return []
    return sorted({it[1 : -len(_SPARE)] if it.endswith(_SPARE) else it for it in names})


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


def is_file(path: str) -> bool:
    """Unlike `os.path.isfile`, it takes no error of storage for a no."""
    status = status_of(path)
    return status is not None and stat.S_ISREG(status.st_mode)


def stamp(path: str) -> str | None:
    """Tells one version of a file from another. None if there is no such file."""
    status = status_of(path)
    if status is None or not stat.S_ISREG(status.st_mode):
        return None
    if status.st_size <= _CONTENT_BYTES:
        with suppress(PermissionError, FileNotFoundError):
            return hashlib.sha256(Path(path).read_bytes()).hexdigest()[:16]
    return f"{status.st_size} bytes of {status.st_mtime_ns}"


def refresh_name(path: str | Path) -> None:
    """An NFS client remembers what a name led to, or that it was absent, until its folder is opened."""
    with suppress(OSError):
        os.close(os.open(os.path.dirname(path), os.O_RDONLY))


def look_up_afresh(path: Path) -> None:
    """Has the client ask its server whether it still has each name on the way, however long it would
    have cached that. NFS and FUSE do so for a name that is about to be made. None is: a folder cannot be
    linked, which Linux finds only after the lookup."""
    for name in (path, *path.parents):
        with suppress(OSError):
            os.link("/", name, follow_symlinks=False)


def start_writeback(path: Path) -> None:
    """So that a later sync finds little left to do. The file stays in the cache."""
    with open(path, "rb") as file:
        whole = ctypes.c_int64(0), ctypes.c_int64(0)
        ctypes.CDLL(None).sync_file_range(file.fileno(), *whole, _SYNC_FILE_RANGE_WRITE)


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
    # A host that cannot write may still follow the others.
    if not exists(path):
        with suppress(FileExistsError):
            path.mkdir()
            sync(path.parent)


def is_recorded(record: Path) -> bool:
    return exists(record) or exists(_spare_of(record))


def forget(record: Path) -> None:
    for path in _spare_of(record), record:
        path.unlink(missing_ok=True)


def remember(path: Path, value: Any) -> Any:
    """Returns what the first host or launch to get here has stored."""
    if not is_recorded(path):
        make_folder(path.parent)
        draft = path.with_name(f"draft-{secrets.token_hex(8)}")
        draft.write_text(_text_of(value))
        sync(draft)
        with suppress(FileExistsError):
            os.link(draft, path)
            with suppress(OSError):
                _replace(_spare_of(path), value)
        draft.unlink(missing_ok=True)
        sync(path.parent)
        refresh_name(path)
    return recall(path)


def keep(path: Path, value: Any) -> Any:
    """As `remember`, for a record whose loss would hide a change. An empty folder shows the loss."""
    witness = witnesses_of(path.parent) / (WITNESS + path.name)
    if exists(witness):
        require(path)
        return recall(path)
    first = remember(path, value)
    # The record is safe without it.
    with suppress(OSError):
        make_folder(witness.parent.parent)
        make_folder(witness.parent)
        witness.mkdir()
    return first


def witnesses_of(folder: Path) -> Path:
    """For a folder within `inputs`. They are apart from that, so as not to be lost with it."""
    inputs = next(it for it in folder.parents if it.name == "inputs")
    return inputs.with_name("witnesses") / digest(str(folder.relative_to(inputs)))


def require(record: Path) -> None:
    """Refuses a state folder without a record that it is known to have had."""
    refresh_name(record)
    if not is_recorded(record):
        raise JobAborted(
            f"{record} is missing, as after a purge, so changes to the job's inputs could go "
            "unnoticed. Check this host's mount. Then restore it, or remove the state folder to "
            "start again"
        )


def revise(path: Path, value: Any) -> None:
    """In place of what has been stored, if anything. Only its owner can read it."""
    _spare_of(path).unlink(missing_ok=True)
    _replace(path, value)
    with suppress(OSError):
        _replace(_spare_of(path), value)


def _spare_of(record: Path) -> Path:
    """It stands for a record that is damaged or gone."""
    return record.with_name(f".{record.name}{_SPARE}")


def _replace(path: Path, value: Any) -> None:
    draft = path.with_name(f"draft-{secrets.token_hex(8)}")
    draft.touch(0o600)
    draft.write_text(_text_of(value))
    sync(draft)
    try:
        draft.replace(path)
    except FileNotFoundError:
        # NFS sends a rename again if its reply is lost, and the second finds the draft gone.
        if path.read_text() != _text_of(value):
            raise


def recall(path: Path) -> Any:
    try:
        return _read_record(path)
    except (ValueError, FileNotFoundError) as error:
        with suppress(FileNotFoundError, ValueError):
            return _read_record(_spare_of(path))
        if isinstance(error, FileNotFoundError):
            raise
        raise JobAborted(
            f"{path} is damaged: restore it, or remove the state folder to start again"
        ) from None


def _read_record(path: Path) -> Any:
    if not (text := path.read_text()):
        # For a second, GlusterFS may show an empty stub in the place of a file with a new name.
        wait_for(lambda: path.stat().st_mode != stat.S_IFREG | stat.S_ISVTX, 10)
        text = path.read_text()
    # Version 0.2.0 wrote only the JSON.
    checksum, has_checksum, text = text.rpartition("\n")
    if has_checksum and checksum != f"#{digest(text)}":
        raise ValueError(f"{path} has the wrong checksum")
    return json.loads(text)


def _text_of(value: Any) -> str:
    text = json.dumps(value)
    return f"#{digest(text)}\n{text}"


def wait_for(condition: Callable[[], bool], seconds: float) -> bool:
    """Thousands of hosts may do this, so each looks ever less often."""
    began = time.monotonic()
    while not condition():
        waited = time.monotonic() - began
        if waited > seconds:
            return False
        time.sleep(min(0.01 + waited / 4, 2))
    return True
