"""The steps that `overwrite=True` does again, kept for `logstep undo` until the output is there.

When one step is done again, so are all later ones. So they are kept together, as they all were at
that moment, in the folder `superseded`:

    step-N, step-N.state    Copies by hard links.
    history, changes        Copies of the watcher's records, by which those steps are judged.
    files/N                 What their tasks had left in other folders.
    list                    The first of the steps, and the paths and versions of those files.
"""

from __future__ import annotations

import os
import shutil
import stat
import tempfile
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from typing import List, Optional

from ._errors import JobFailed, warn
from ._result import LIST
from ._storage import exists, names_in, recall, revise, sync

_FOLDER = "superseded"
_RECORDS = "history", "changes"
# All hosts wait for this, so the smallest files are copied, and some more get a second name.
# That is of no use if a task writes over them.
_COPIED_BYTES, _COPIED_FILES, _KEPT_FILES = 1 << 30, 1000, 10_000
# A file's kind, size and date. None if it is absent.
_Version = Optional[List[int]]
_NO_FILE = None, [stat.S_IFDIR]


class Superseded:
    """Of the job with this state folder."""

    def __init__(self, state: str) -> None:
        self._state, self._kept = Path(state), Path(state, _FOLDER)
        self._undone = self._state / "runs" / "undone"

    def has(self, step: int) -> bool:
        """Whether the saved result is the kept one."""
        lists = [it / f"step-{step}" / LIST for it in (self._state, self._kept)]
        return all(map(exists, lists)) and os.path.samefile(*lists)

    def keep(self, first: int, paths: list[str]) -> None:
        """The steps from the `first` on, whose tasks have changed the `paths`."""
        self.forget()
        self._undone.unlink(missing_ok=True)
        draft = self._kept.with_suffix(".draft")
        (draft / "files").mkdir(0o700, parents=True)
        for name in _steps_in(self._state, first):
            _link_tree(self._state / name, draft / name)
        for name in (it for it in _RECORDS if exists(self._state / it)):
            shutil.copytree(self._state / name, draft / name)
        versions, room = list(map(_version_of, paths)), _COPIED_BYTES
        files = [(it[1], at) for at, it in enumerate(versions) if it and it[0] != stat.S_IFDIR]
        for rank, (size, number) in enumerate(sorted(files)[:_KEPT_FILES]):
            room, kept = room - size, draft / "files" / str(number)
            try:
                if room < 0 or rank >= _COPIED_FILES or not _is_plain(paths[number]):
                    os.link(paths[number], kept, follow_symlinks=False)
                else:
                    sync(shutil.copy2(paths[number], kept))
            except OSError:
                kept.unlink(missing_ok=True)
        revise(draft / "list", [first, list(zip(paths, versions))])
        draft.rename(self._kept)

    def after_undo(self, step: int) -> str | None:
        """The kept result's folder, if the user has asked for the steps from this one on."""
        if exists(self._undone) and exists(self._kept) and recall(self._kept / "list")[0] == step:
            return str(self._kept / f"step-{step}")
        return None

    def written_over(self) -> str | None:
        """A file of the kept steps that has changed, and of which there is no copy."""
        for number, (path, version) in enumerate(recall(self._kept / "list")[1]):
            places = path, self._kept / "files" / str(number)
            if version not in _NO_FILE and version not in map(_version_of, places):
                return str(path)
        return None

    def bring_back(self, paths: list[str]) -> None:
        """Tasks have changed the `paths` since. A launch that is killed leaves this to the next."""
        first, files = recall(self._kept / "list")
        due = [(at, path, it) for at, (path, it) in enumerate(files) if _version_of(path) != it]
        if strays := sorted(filter(exists, set(paths) - dict(files).keys())):
            raise JobFailed(
                f"the run that was undone has written {strays[0]} ({len(strays)} such paths in "
                "all): move that away, and run the script again"
            )
        for name in _steps_in(self._state, first):
            _remove(self._state / name)
        self._set_aside([path for _, path, _ in due if _version_of(path) not in _NO_FILE])
        for number, path, version in reversed(due):
            _put_back(self._kept / "files" / str(number), Path(path), version)
        for name in _RECORDS:
            self._bring_back_records(name)
        for name in reversed(_steps_in(self._kept, first)):
            draft = self._kept.with_suffix(".draft")
            for folder in draft, self._state / name:
                _remove(folder)
            _link_tree(self._kept / name, draft)
            for below, _, _ in os.walk(draft):
                sync(below)
            draft.rename(self._state / name)
            sync(self._state)
        self.forget()

    def forget(self) -> None:
        for folder in self._kept, self._kept.with_suffix(".draft"):
            _remove(folder)

    def _set_aside(self, files: list[str]) -> None:
        """The user may have edited them."""
        if files:
            folder = tempfile.mkdtemp(prefix="undone-", dir=self._state)
            warn(f"{files[0]} and any other files that `undo` replaces are kept in {folder}")
            for file in files:
                os.makedirs(os.path.dirname(folder + file), exist_ok=True)
                shutil.move(file, folder + file)

    def _bring_back_records(self, folder: str) -> None:
        """Each lead has a file `RUN-TERM` and its spare. Those of the latest are this script's."""
        terms = {it: int(it.split("-")[1]) for it in names_in(self._state / folder) if "-" in it}
        latest = max(map(int, filter(str.isdigit, names_in(self._state / "lead/terms"))), default=0)
        for name in (it for it in terms if terms[it] < (latest or max(terms.values()))):
            kept, record = self._kept / folder / name, self._state / folder / name
            record.write_bytes(kept.read_bytes() if exists(kept) else b"")


def _steps_in(state: Path, first: int) -> list[str]:
    """The names of their folders, with each result before its state."""
    steps = takewhile(lambda it: exists(state / f"step-{it}.state"), count(first))
    names = [f"step-{step}{suffix}" for step in steps for suffix in ("", ".state")]
    return [it for it in names if exists(state / it)]


def _version_of(path: str | Path) -> _Version:
    if not exists(path):
        return None
    found = os.lstat(path)
    kind = stat.S_IFMT(found.st_mode)
    return [kind] if kind == stat.S_IFDIR else [kind, found.st_size, found.st_mtime_ns]


def _is_plain(path: str) -> bool:
    return stat.S_ISREG(os.lstat(path).st_mode)


def _put_back(kept: Path, path: Path, version: _Version) -> None:
    if version is None:
        with suppress(FileNotFoundError):
            path.rmdir()
    elif version[0] == stat.S_IFDIR:
        path.mkdir(parents=True, exist_ok=True)
    else:
        path.parent.mkdir(parents=True, exist_ok=True)
        if _is_plain(shutil.copy2(kept, str(path), follow_symlinks=False)):
            sync(path)


def _link_tree(source: Path, target: Path) -> None:
    shutil.copytree(source, target, symlinks=True, copy_function=os.link)


def _remove(folder: Path) -> None:
    """Nothing is ever half there under its name."""
    unwanted = folder.with_name("unwanted")
    shutil.rmtree(unwanted, ignore_errors=True)
    if exists(folder):
        folder.rename(unwanted)
        shutil.rmtree(unwanted)
