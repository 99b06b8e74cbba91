"""The steps that `overwrite=True` does again, kept for `logstep undo` until the output is there.

When one step is done again, so are all later ones. So they are kept together, as they all were at
that moment, in the folder `superseded`:

    step-N, step-N.state    Copies by hard links, with their tasks' files.
    list                    Starts with the number of the first of the steps.
"""

from __future__ import annotations

import os
import shutil
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path

from ._result import LIST
from ._runs import folder_in
from ._storage import exists, recall, refresh_name, revise, sync

_FOLDER = "superseded"


class Superseded:
    """Of the job with this state folder."""

    def __init__(self, state: str) -> None:
        self._state, self._kept = Path(state), Path(state, _FOLDER)
        self._draft, self._undone = self._kept.with_suffix(".draft"), folder_in(state) / "undone"

    def has(self, step: int) -> bool:
        """Whether the saved result is the kept one."""
        lists = [it / f"step-{step}" / LIST for it in (self._state, self._kept)]
        return all(map(exists, lists)) and os.path.samefile(*lists)

    def keep(self, first: int) -> None:
        """The steps from the `first` on."""
        self.forget()
        self.forget_undo()
        self._draft.mkdir(0o700)
        for name in _steps_in(self._state, first):
            _link_tree(self._state / name, self._draft / name)
        revise(self._draft / "list", [first])
        self._draft.rename(self._kept)

    def last_undo(self) -> int | None:
        """The date of the note that `logstep undo` leaves."""
        refresh_name(self._undone)
        with suppress(FileNotFoundError), open(self._undone) as note:
            return os.fstat(note.fileno()).st_mtime_ns
        return None

    def forget_undo(self) -> None:
        self._undone.unlink(missing_ok=True)

    def after_undo(self, step: int) -> str | None:
        """The kept result's folder, if the user has asked for the steps from this one on."""
        if exists(self._undone) and exists(self._kept) and self._first() == step:
            return str(self._kept / f"step-{step}")
        return None

    def bring_back(self) -> None:
        """A launch that is killed leaves this to the next."""
        for name in _steps_in(self._state, self._first()):
            remove_whole(self._state / name)
        for name in reversed(_steps_in(self._kept, self._first())):
            for folder in self._draft, self._state / name:
                remove_whole(folder)
            _link_tree(self._kept / name, self._draft)
            for below, _, _ in os.walk(self._draft):
                sync(below)
            self._draft.rename(self._state / name)
            sync(self._state)
        self.forget()

    def forget(self) -> None:
        for folder in self._kept, self._draft:
            remove_whole(folder)

    def _first(self) -> int:
        return int(recall(self._kept / "list")[0])


def _steps_in(state: Path, first: int) -> list[str]:
    """The names of their folders, with each result before its state."""
    steps = takewhile(lambda it: exists(state / f"step-{it}.state"), count(first))
    names = [f"step-{step}{suffix}" for step in steps for suffix in ("", ".state")]
    return [it for it in names if exists(state / it)]


def _link_tree(source: Path, target: Path) -> None:
    shutil.copytree(source, target, symlinks=True, copy_function=os.link)


def remove_whole(folder: Path) -> None:
    """Nothing is ever half there under its name."""
    unwanted = folder.with_name("unwanted")
    shutil.rmtree(unwanted, ignore_errors=True)
    if exists(folder):
        folder.rename(unwanted)
        shutil.rmtree(unwanted)
