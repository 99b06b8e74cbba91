"""Carries a function's exception from its worker to the script, which may be on another host.

The engine passes on only words. So a worker leaves the exception in a folder beside the step's,
with the first line of its report, by which the script finds it again.
"""

from __future__ import annotations

import os
import pickle
import shutil
from contextlib import suppress
from pathlib import Path

from . import _classes
from ._storage import digest, exists, make_folder, names_in, refresh_name

# A step that goes on after failures may have millions, and its error describes only the first.
_EXCEPTIONS_KEPT = 1000
_WANTS_WRITABLE = ".wants-writable"


class Causes:
    """Of one step's failed calls. An exception that cannot be carried is left out."""

    def __init__(self, step_folder: str) -> None:
        self._folder = Path(f"{step_folder}.errors")

    def leave(self, report: str, error: BaseException) -> None:
        """In a worker."""
        heading = report.partition("\n")[0]
        with suppress(Exception):
            make_folder(self._folder)
            if len(names_in(self._folder)) < _EXCEPTIONS_KEPT:
                draft = self._folder / f".{os.urandom(8).hex()}"
                draft.write_bytes(pickle.dumps((heading, _classes.dumps(error))))
                draft.replace(self._folder / digest(heading))

    def ask_for_writable_arrays(self) -> None:
        """In a worker, whose call may have failed only for want of those."""
        with suppress(OSError):
            make_folder(self._folder)
            (self._folder / _WANTS_WRITABLE).touch()

    def want_writable_arrays(self) -> bool:
        refresh_name(sign := self._folder / _WANTS_WRITABLE)
        return exists(sign)

    def find(self, message: str) -> BaseException | None:
        """The exception of the first call that the engine's message reports."""
        with suppress(Exception):
            names = (name for name in names_in(self._folder) if not name.startswith("."))
            left = dict(pickle.loads((self._folder / name).read_bytes()) for name in names)
            first = min((it for it in left if it in message), key=message.index)
            error: BaseException = pickle.loads(left[first])
            return error
        return None

    def forget(self) -> None:
        """Once the step has succeeded."""
        shutil.rmtree(self._folder, ignore_errors=True)
