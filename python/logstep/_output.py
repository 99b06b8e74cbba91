"""Putting a script's last result in place as its output. Every host may be at this at once."""

from __future__ import annotations

import errno
import os
import secrets
import shutil
import time
from contextlib import suppress
from pathlib import Path

from ._engine import Place
from ._errors import JobFailed, warn
from ._result import Result, read_list, refresh_name

# As long as the engine waits for hosts to start.
_VOTE_SECONDS = 30


class Output:
    """The output folder, as the script found it when the job began.

    Only what was there then may be replaced. A script that was paused must not undo a later one.
    """

    def __init__(self, path: str, state: str) -> None:
        self._path, self._state = path, state
        self._link = Path(state, "published")
        # Whoever replaces the output renames it to this folder, which is never empty again. So the
        # rename of a host that comes late fails, as in the engine's `output/replacement.rs`.
        self._graves = Path(state, "replaced")
        if not _is_on_one_file_system(os.path.dirname(path), state):
            self._graves = Path(path).with_name(f".{Path(path).name}.replaced")
        self._grave = self._graves / str(len(list(self._graves.glob("*/.done"))) + 1)
        self._found = self._list()

    def exists(self) -> bool:
        """An empty folder, as a workflow manager makes, is none."""
        refresh_name(self._path)
        try:
            return bool(os.listdir(self._path))
        except FileNotFoundError:
            return os.path.lexists(self._path)
        except NotADirectoryError:
            return True

    def note_unfinished(self) -> None:
        """Tells `logstep status` that the script has more to do."""
        self._link.unlink(missing_ok=True)

    def publish(self, last: Result, overwriter: Place | None) -> None:
        """The first rename wins, and all then check what it put there."""
        replaces = bool(overwriter and self._found) and self.exists() and not self._holds(last)
        if replaces or not self.exists():
            draft = f"{self._path}.{secrets.token_hex(8)}"
            try:
                shutil.copytree(last._folder, draft, copy_function=_link_or_copy)
                _sync(draft)
                if not _is_copy(draft, last):
                    raise JobFailed(f"{last._folder} has been damaged or replaced: run this again")
                if overwriter and replaces:
                    self._make_room(last, overwriter)
                os.rename(draft, self._path)
            except OSError:
                if (
                    not self.exists()
                    or replaces
                    and self._list() == self._found
                    and not self._holds(last)
                ):
                    raise
            finally:
                shutil.rmtree(draft, ignore_errors=True)
        _sync(os.path.dirname(self._path))
        published = Result(self._path)
        published._check_sizes()
        if published._content != last._content:
            raise JobFailed(
                f"{self._path} is from another run, with another result: remove it, or pass "
                "overwrite=True, and run this script again. Its steps are saved"
            )
        for old in self._graves.glob("*"):
            _empty(old)
        # Another host has done it, or the state folder of a finished job is read-only.
        with suppress(OSError):
            self._link.symlink_to(self._path)

    def _make_room(self, last: Result, place: Place) -> None:
        self._await_second_host(last, place)
        with suppress(FileNotFoundError):
            names = {it for it in os.listdir(self._path) if not it.startswith(".")}
            if self._list() != self._found:
                return
            if extra := names - read_list(self._found).keys() - {"checksums.tsv"}:
                raise JobFailed(
                    f"overwrite=True would replace {self._path}, but the job did not write "
                    f"{min(extra)} in it: move that elsewhere"
                )
            self._graves.mkdir(exist_ok=True)
            try:
                os.rename(self._path, self._grave)
                warn(f"overwrite=True discards the old {self._path}")
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                    raise
        (self._grave / ".done").mkdir(parents=True, exist_ok=True)
        _sync(self._grave)
        _sync(self._graves)

    def _await_second_host(self, last: Result, place: Place) -> None:
        """One host may have a wrong mount, or the script of an earlier run."""
        if place.is_alone:
            return
        votes = Path(self._state, f"votes-{self._grave.name}-{last._content}")
        votes.mkdir(exist_ok=True)
        (votes / place.name).touch()
        deadline = time.monotonic() + _VOTE_SECONDS
        while len(os.listdir(votes)) < 2:
            if time.monotonic() > deadline:
                (votes / place.name).unlink(missing_ok=True)
                raise JobFailed(
                    f"overwrite=True replaces {self._path} only once two hosts have the same result: "
                    "run the script again. Its steps are saved"
                )
            time.sleep(0.1)

    def _holds(self, last: Result) -> bool:
        return _is_copy(self._path, last)

    def _list(self) -> bytes:
        refresh_name(self._path)
        try:
            return Path(self._path, "checksums.tsv").read_bytes()
        except OSError:
            return b""


def _is_on_one_file_system(*paths: str) -> bool:
    return len({os.stat(path).st_dev for path in paths if os.path.exists(path)}) < 2


def _is_copy(folder: str, result: Result) -> bool:
    try:
        copy = Result(folder)
        copy._check_sizes()
    except (OSError, ValueError, JobFailed):
        return False
    return copy._content == result._content


def _empty(grave: Path) -> None:
    """Deletes those files of an old output that its list names."""
    with suppress(OSError):
        # Whoever renamed it may not have lived to do this.
        (grave / ".done").mkdir(exist_ok=True)
        for name in [*read_list((grave / "checksums.tsv").read_bytes()), "checksums.tsv"]:
            (grave / name).unlink(missing_ok=True)


def _link_or_copy(source: str, target: str) -> None:
    try:
        os.link(source, target)
    except OSError:
        shutil.copyfile(source, target)
        _sync(target)


def _sync(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
