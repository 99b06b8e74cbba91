"""Finished steps that `overwrite=True` has done again, kept for `logstep undo`.

Each is a copy by hard links, in `superseded/step-N`, and goes once the job's output is there.
"""

from __future__ import annotations

import os
import shutil
from pathlib import Path

from ._storage import exists, make_folder, sync

_FOLDER = "superseded"
_RESULT, _STATE = "result", "state"


def keep(step: Path) -> None:
    """In place of any earlier one."""
    kept = _place_of(step)
    draft = kept.with_suffix(".draft")
    make_folder(kept.parent)
    _remove(draft)
    for name, folder in _parts(step).items():
        shutil.copytree(folder, draft / name, symlinks=True, copy_function=os.link)
    _remove(kept)
    draft.rename(kept)


def after_undo(step: Path) -> str | None:
    """The folder of the kept result, if the user has asked for such back."""
    result = _place_of(step) / _RESULT
    return str(result) if exists(step.with_name("runs") / "undone") and exists(result) else None


def bring_back(step: Path) -> None:
    """The result comes last, so a launch that is killed meanwhile leaves the rest to the next."""
    kept = _place_of(step)
    _remove(step)
    for name, folder in _parts(step).items():
        if exists(kept / name):
            _remove(folder)
            (kept / name).rename(folder)
            sync(step.parent)
    kept.rmdir()


def forget_all(state: str) -> None:
    shutil.rmtree(Path(state, _FOLDER), ignore_errors=True)


def _place_of(step: Path) -> Path:
    return step.with_name(_FOLDER) / step.name


def _parts(step: Path) -> dict[str, Path]:
    return {_STATE: step.with_suffix(".state"), _RESULT: step}


def _remove(folder: Path) -> None:
    """Nothing is ever half there under its name."""
    unwanted = folder.with_name("unwanted")
    shutil.rmtree(unwanted, ignore_errors=True)
    if exists(folder):
        folder.rename(unwanted)
        shutil.rmtree(unwanted)
