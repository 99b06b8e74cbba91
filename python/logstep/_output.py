"""Putting a script's last result in place as its output. Every host may be at this at once."""

from __future__ import annotations

import errno
import hashlib
import os
import secrets
import shutil
import stat
from contextlib import contextmanager, suppress
from functools import lru_cache
from itertools import count
from pathlib import Path
from typing import Callable, Iterator

from . import _engine
from ._errors import JobAborted, warn
from ._result import FILES, LINKED_BYTES, LIST, Result, read_list
from ._runs import Runs
from ._storage import (
    exists,
    look_up_afresh,
    make_folder,
    names_in,
    refresh_name,
    status_of,
    sync,
    wait_for,
)
from ._views import View
from ._watcher import WATCHER

# As long as the engine waits for hosts to start.
_VOTE_SECONDS = 30
# Another host's turn at publishing is overdue after this, and the time to copy and check it at this rate.
_TURN_SECONDS = 5
_TURN_BYTES_A_SECOND = 20e6
_PATHS_KEPT = 1000
# Each file is synced, and storage takes many such calls at once.
_COPYING_THREADS = 16
_ACCESS = "system.", "security."
# Snakemake leaves this in a folder that is a rule's output.
_TIMESTAMP = ".snakemake_timestamp"


class Output:
    """The output folder, as the script found it when the job began.

    Only what was there then may be replaced, and only if the state folder says that the job made it.
    A script that was paused must not undo a later one.
    """

    def __init__(self, path: str, state: str, runs: Runs, overwrites: bool) -> None:
        self._path, self._state, self._runs = Path(path), Path(state), runs
        self._overwrites = overwrites
        self._link = self._state / "published"
        self._path.parent.mkdir(parents=True, exist_ok=True)
        # Whoever replaces an output renames it to a grave, which is named for it and for the run,
        # and keeps its list for good. So the rename of a host that comes late fails.
        self._graves = self._state / "replaced"
        if self._is_apart():
            self._graves = self._path.with_name(f".{self._path.name}.logstep-{runs.id}")
        self._drafts = f".{self._path.name}.logstep-{runs.id}-"
        # Not named for the state folder: a host with a wrong mount over that may leave it too.
        self._sign = self._path.with_name(f".{self._path.name}.logstep-sign")
        self._view: View | None = None
        look_up_afresh(self._path)
        self._found = self._list()
        if self._found and not runs.recognise(_digest(self._found)) or self._is_other_folder():
            raise JobAborted(f"{path} exists and is not this job's output: remove it")
        if overwrites and self._found:
            self._check_has_only_its_own()

    def leave_view(self, run: int, place: _engine.Place) -> None:
        """For whichever hosts live to publish."""
        if not place.is_alone and (self._overwrites or not self._found):
            self._view = View(self._sign, self._state, run, place)

    def note_unfinished(self) -> None:
        """Tells `logstep status` that the script has more to do."""
        self._link.unlink(missing_ok=True)

    def publish(self, last: Result, run: int, place: _engine.Place) -> None:
        """The first rename wins, and all then check what it put there."""
        launch = place.launch if self._overwrites else None
        was_due = self._is_due(last)
        if was_due:
            if not place.is_alone:
                self._view = self._view or View(self._sign, self._state, run, place)
                self._view.confirm(_VOTE_SECONDS, lambda: not self._is_due(last))
            if self._found and self._overwrites:
                self._await_second_host(last, place)
            with self._turn(last, place):
                if self._is_due(last):
                    if self._runs.last_finished() > run:
                        raise JobAborted(f"the job of {self._path} has been run again meanwhile")
                    self._runs.note_output(run, _digest(last._list), launch)
                    try:
                        with _engine.umask_of(last._folder, place):
                            self._put_in_place(last, run, place)
                    except (OSError, JobAborted):
                        # Unless another host has been quicker.
                        if self._is_due(last):
                            raise
        sync(self._path.parent)
        published = Result(str(self._path))
        published._check_sizes()
        if (
            not self._runs.recognise(_digest(published._list))
            or published._content != last._content
        ):
            raise JobAborted(
                f"{self._path} is from another run, with another result: remove it, or pass "
                "overwrite=True, and run this script again"
            )
        if last._repair and published._list != last._list:
            # Whatever has damaged the step may have reached it too.
            try:
                _engine.verify(self._path)
            except JobAborted as error:
                raise JobAborted(
                    f"{error}\nIf {self._path} is damaged too, remove it, and run the script again"
                ) from None
        self._runs.note_finished(run, launch)
        self._empty_graves()
        if place.is_first or was_due:
            self._remove_drafts(run)
        with suppress(OSError):
            self._sign.unlink()
        # Another host has done it, or the state folder of a finished job is read-only.
        with suppress(OSError):
            if self._link.is_symlink() and os.readlink(self._link) != str(self._path):
                self._link.unlink()  # The project has been moved or copied.
            self._link.symlink_to(self._path)

    def spare_from_step(self) -> Callable[[str], None] | None:
        """If the output is to be replaced, gives what refuses it and all in it, by any links and mounts."""
        if not (self._overwrites and self._found):
            return None
        output = os.path.realpath(self._path)

        @lru_cache(maxsize=_PATHS_KEPT)
        def is_output(path: str) -> bool:
            """Another mount of it has another path, and may have another device."""
            if path == output:
                return True
            one, other = status_of(path), status_of(output)
            if not (one and other):
                return False
            return (one.st_ino, one.st_ctime_ns) == (other.st_ino, other.st_ctime_ns)

        @lru_cache(maxsize=_PATHS_KEPT)
        def check(path: str) -> None:
            if not status_of(path):
                return
            # Not by the file itself: a hard link elsewhere outlives the output.
            real = os.path.realpath(path)
            if any(is_output(str(it)) for it in (real, *Path(real).parents)):
                raise JobAborted(
                    f"overwrite=True would delete the input {path} with the old output "
                    f"{self._path}: copy it elsewhere first, or choose another output. If it is "
                    "no input, remove the old output yourself"
                )

        return check

    def is_result(self, last: Result) -> bool:
        return self._list() == last._list

    def _is_due(self, last: Result) -> bool:
        """Whether the name is free, or has an output that is to be replaced."""
        there = self._list()
        return not there or self._overwrites and there == self._found != last._list

    @contextmanager
    def _turn(self, last: Result, place: _engine.Place) -> Iterator[None]:
        """Saves each host from copying the whole output. No harm comes of two at once."""
        patience = _TURN_SECONDS + sum(last._sizes.values()) / _TURN_BYTES_A_SECOND
        turn = None
        for number in () if place.is_alone else count():
            path = self._state / f"publishing-{_digest(last._list)}-{number}"
            with suppress(FileExistsError):
                path.mkdir()
                turn = path
                break
            if wait_for(lambda: not self._is_due(last) or not exists(path), patience):
                if not self._is_due(last):
                    break
        try:
            yield
        finally:
            if turn:
                turn.rmdir()

    def _put_in_place(self, last: Result, run: int, place: _engine.Place) -> None:
        # Nobody else can reach the draft, though it has the mode and ACL of any new folder here.
        draft = self._path.with_name(f"{self._drafts}{run}-{secrets.token_hex(8)}") / "draft"
        draft.parent.mkdir(0o700)
        try:
            draft.mkdir()
            if missing := last._incomplete_file():
                raise last._damage(f"{missing} is missing or of the wrong size")
            folders = {it for name in last._sizes for it in Path(name).parents} - {Path()}
            for folder in sorted(folders):
                (draft / folder).mkdir()
            _copy_files(Path(last._folder), draft, last._sizes)
            if (draft / LIST).read_bytes() != last._list:
                raise JobAborted(f"another run has replaced {last._folder} while this script ran")
            try:
                _engine.verify_copy(draft, last._folder)
            except JobAborted as error:
                raise last._damage(f"{error}\n{last._folder} has been damaged") from None
            self._inherit_access(draft)
            for folder in (*folders, Path()):
                sync(draft / folder)
            if self._overwrites:
                # If all were killed after the rename, all of the next launch would seem late.
                self._runs.note_leaving(run, place)
            if self._overwrites and self._found:
                self._make_room(run)
            os.rename(draft, self._path)
        finally:
            _remove_draft(draft.parent)

    def _remove_drafts(self, run: int) -> None:
        """Those that kills have left. No host needs its own, now that this run is published."""
        # The output's parent may be closed to listing.
        with suppress(PermissionError):
            for name in names_in(self._path.parent):
                its_run = name[len(self._drafts) :].partition("-")[0]
                if name.startswith(self._drafts) and its_run.isdigit() and int(its_run) <= run:
                    _remove_draft(self._path.with_name(name))

    def _inherit_access(self, draft: Path) -> None:
        """From the folder that it replaces. A launch that was killed may have renamed that aside."""
        graves = [self._graves / name for name in self._own_graves()]
        unemptied = [grave for grave in graves if exists(grave / "index.json")]
        for old in [self._path, *unemptied]:
            if exists(old):
                return _engine.copy_access(old, draft)

    def _make_room(self, run: int) -> None:
        _engine.claim(self._graves, self._path)
        if self._list() != self._found:
            return
        self._check_has_only_its_own()
        grave = self._graves / f"{_digest(self._found)}-{run}"
        if not exists(grave):
            try:
                os.rename(self._path, grave)
                self._put_back_if_another(grave)
                warn(f"overwrite=True discards the old {self._path}")
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.EEXIST, errno.ENOENT):
                    raise
            sync(self._graves)
        elif self._list() == self._found:
            raise JobAborted(
                f"{self._path} has been put back since this run set it aside: move it elsewhere, "
                "and run the script again. Its steps are saved"
            )

    def _put_back_if_another(self, grave: Path) -> None:
        """A script that was paused just before its rename has buried whatever had that name by then."""
        if _list_of(grave) != self._found:
            with suppress(OSError):
                os.rename(grave, self._path)
            where = grave if exists(grave) else self._path
            raise JobAborted(f"{where} is not this job's output: move it elsewhere")

    def _is_apart(self) -> bool:
        return self._path.parent.stat().st_dev != self._state.stat().st_dev

    def _await_second_host(self, last: Result, place: _engine.Place) -> None:
        """One host may have a wrong mount, or the script of an earlier run."""
        if place.is_alone:
            return
        votes = self._state / f"votes-{_digest(self._found + last._list)}"
        make_folder(votes)
        (votes / place.name).touch()
        if not wait_for(lambda: len(names_in(votes)) > 1, _VOTE_SECONDS):
            (votes / place.name).unlink(missing_ok=True)
            raise JobAborted(
                f"overwrite=True replaces {self._path} only once two hosts have the same result: "
                "run the script again. Its steps are saved"
            )

    def _own_graves(self) -> list[str]:
        if not exists(self._graves):
            return []
        _engine.claim(self._graves, self._path)
        return names_in(self._graves)

    def _empty_graves(self) -> None:
        """Deletes the files that an old output's own list names, and names what else is there."""
        for name in self._own_graves():
            grave = self._graves / name
            held = _names_below(grave) - {LIST}
            if held and name.startswith(_digest(listed := _list_of(grave))):
                own = held & {*read_list(listed), _TIMESTAMP}
                _engine.remove(grave, sorted(own))
                for extra in sorted(held - own):
                    warn(f"{grave / extra} is kept, since the job did not write it")

    def _check_has_only_its_own(self) -> None:
        extra = _names_below(self._path) - {*read_list(self._found), LIST, _TIMESTAMP}
        if extra and self._list() == self._found:
            raise JobAborted(
                f"overwrite=True would replace {self._path}, but the job did not write "
                f"{min(extra)} in it: move that elsewhere"
            )

    def _is_other_folder(self) -> bool:
        """An empty folder, as a workflow manager makes, is as good as none."""
        if self._path.is_symlink() or self._path.is_file():
            return True
        return not self._found and bool(names_in(self._path)) and not self._list()

    def _list(self) -> bytes:
        refresh_name(self._path)
        return _list_of(self._path)


def _copy_files(source: Path, target: Path, sizes: dict[str, int]) -> None:
    """With the list. Tasks' large files are linked instead, where a copy would get the same access.

    The watcher parts the two before the script writes to such a file. Anybody else's write damages
    the step, which a rerun then does again. So one that others may write is copied, and so is one
    that an earlier output still has.
    """
    shutil.copyfile(source / LIST, target / LIST)
    sync(target / LIST)
    due, names = _access_of(target / LIST), list(sizes)
    is_owners_alone = not (target / LIST).stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH)

    def copy(name: str) -> None:
        if name.startswith(f"{FILES}/") and sizes[name] >= LINKED_BYTES and WATCHER.is_watching:
            # It may be on another file system, or on one without links.
            with suppress(OSError):
                is_shared = (source / name).stat().st_nlink > 1
                if _access_of(source / name) == due and is_owners_alone and not is_shared:
                    os.link(source / name, target / name)
        if not exists(target / name):
            shutil.copyfile(source / name, target / name)
        sync(target / name)

    if len(names) < 2 * _COPYING_THREADS:
        for name in names:
            copy(name)
        return
    # Most scripts are spared this import.
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(_COPYING_THREADS) as threads:
        list(threads.map(copy, names))


def _access_of(file: Path) -> tuple[object, ...]:
    """Its mode, its owners, and the attributes that hold ACLs."""
    status, attributes = file.lstat(), {}
    try:
        attributes = {it: os.getxattr(file, it) for it in os.listxattr(file) if it.startswith(_ACCESS)}
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
    return status.st_mode, status.st_uid, status.st_gid, attributes


def _remove_draft(holder: Path) -> None:
    """Of this user. It is renamed first, so that nobody can publish it half empty."""
    # Another host may be at it too.
    with suppress(OSError):
        status = holder.lstat()
        if stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid():
            unwanted = holder / "unwanted"
            with suppress(FileNotFoundError):
                os.rename(holder / "draft", unwanted)
            if exists(unwanted):
                _engine.remove(unwanted, _names_below(unwanted))
                for below, _, _ in os.walk(unwanted, topdown=False):
                    os.rmdir(below)
            holder.rmdir()


def _names_below(folder: Path) -> set[str]:
    """Its entries, with all but the folders within its `files` in the place of that."""
    names, unread = set(), [(it, it == FILES) for it in names_in(folder)]
    for name, may_hold_files in unread:
        if may_hold_files and not (folder / name).is_symlink() and (folder / name).is_dir():
            unread += [(f"{name}/{it}", True) for it in names_in(folder / name)]
        else:
            names.add(name)
    return names


def _list_of(folder: Path) -> bytes:
    """Empty if there is none."""
    try:
        return (folder / LIST).read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return b""


def _digest(checksums: bytes) -> str:
    return hashlib.sha256(checksums).hexdigest()[:32]
