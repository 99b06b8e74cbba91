"""Whether this host sees the same folder for the output as the others do.

The state folder is known to be shared, but a host may lack the output's mount. So each leaves its view
in the state folder as it starts, where that still counts once the host has died.

    views-RUN/LAUNCH.VIEW/HOST

A *view* is `beside` for a folder on the state folder's file system. Any other folder gets a *sign*, a
link to a random word, and that word's digest is the view.
"""

from __future__ import annotations

import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Callable

from ._engine import Place
from ._errors import JobAborted
from ._storage import digest, make_folder, names_in, sync, wait_for

_BESIDE = "beside"


class View:
    """This host's, which it leaves at once."""

    def __init__(self, sign: Path, state: Path, run: int, place: Place) -> None:
        self._sign, self._place = sign, place
        self._folder = state / f"views-{run}"
        self._holds_state = sign.parent.resolve() in state.resolve().parents
        self._view = _BESIDE if sign.parent.stat().st_dev == state.stat().st_dev else _read(sign)
        self._own = f"{place.launch}.{self._view}"
        make_folder(self._folder)
        make_folder(self._folder / self._own)
        (self._folder / self._own / place.name).touch()
        sync(self._folder / self._own)
        # A launch by hand has the name of the one before, in which this host's mount may have differed.
        for rival in self._rivals():
            (self._folder / rival / place.name).unlink(missing_ok=True)

    def confirm(self, seconds: float, is_published: Callable[[], bool]) -> None:
        """Raises JobAborted unless this host may publish. It waits for hosts that are yet to start."""

        def is_settled() -> bool:
            return self._hosts(self._own) > 1 and not self._is_disputed() or is_published()

        if self._holds_state and self._view == _BESIDE or wait_for(is_settled, seconds):
            return
        # No host is believed on its own against another, even one of an earlier launch.
        needed = max([int(self._is_disputed()), *map(self._hosts, self._rivals())]) + 1
        if self._hosts(self._own) < needed:
            if self._hosts(self._own) <= 1:
                self._sign.unlink(missing_ok=True)
            raise JobAborted(
                f"{self._place.name} sees another folder at {self._sign.parent} than other hosts "
                f"do: check its mount. If that is sound, remove {self._folder}. The steps are saved"
            )

    def _is_disputed(self) -> bool:
        """By a host of any launch."""
        others = (it for it in names_in(self._folder) if it.partition(".")[2] != self._view)
        return any(map(self._hosts, others))

    def _rivals(self) -> list[str]:
        """The other views in this launch."""
        launch = f"{self._place.launch}."
        return [it for it in names_in(self._folder) if it.startswith(launch) and it != self._own]

    def _hosts(self, view: str) -> int:
        return len(names_in(self._folder / view))


def _read(sign: Path) -> str:
    while True:
        with suppress(FileExistsError):
            sign.symlink_to(secrets.token_hex(8))
            sync(sign.parent)
        # Unless another host has just published, and removed it.
        with suppress(FileNotFoundError):
            return digest(os.readlink(sign))
