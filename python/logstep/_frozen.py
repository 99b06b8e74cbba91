"""The environment that a run of the job began with, which all its workers get.

The lead keeps it in `runs/N.environment`, which only its owner can read. That loses its values once
the output is there, since they may be secrets.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path
from typing import Callable, Iterable

from . import _salt
from ._errors import warn
from ._storage import digest, exists, keep, names_in, recall, refresh_name, revise
from ._watcher import ask

ENVIRONMENT = "the environment"
_SUFFIX = ".environment"
_NAMES_SHOWN = 5


class Frozen:
    """Of one run. `salt` is a secret of the state folder, and `host_vars` are the user's."""

    def __init__(self, state: str, run: int, salt: str, host_vars: list[str]) -> None:
        self._file, self._salt = Path(state, "runs", f"{run}{_SUFFIX}"), salt
        self._host_vars = host_vars
        launched = _salt.first_environment().items()
        self._launched = {os.fsdecode(name): os.fsdecode(value) for name, value in launched}

    def settle(self, is_due: bool, may_renew: Callable[[], bool] | None) -> dict[str, str]:
        """In the lead, before a step, which `is_due` unless it is saved. Returns its settings.

        The first step tells whether this launch's environment may replace an earlier one.
        """
        renewals, frozen = self._read()
        if frozen is None and is_due:
            self._write(renewals)
        elif frozen is not None and may_renew and (differing := self._differences(frozen)):
            names = ", ".join(f"${name}" for name in differing[:_NAMES_SHOWN])
            names += " and others" * (len(differing) > _NAMES_SHOWN)
            if may_renew():
                warn(f"the job begins again, since the environment differs in {names}")
                self._write(renewals := renewals + 1)
            else:
                warn(
                    f"the environment differs in {names}, but functions keep the one that the job "
                    "began with. The script itself sees the new one. "
                    "Name in host_var= what may differ"
                )
        return {ENVIRONMENT: str(renewals)} if renewals else {}

    def changed_variables(self, words: dict[str, set[str]], record: Path) -> dict[str, str]:
        """As settings, for the variables that are words of each part of a step.

        The script itself sees this launch's values, so these are compared and not frozen.
        """
        names = self._shared(set().union(*words.values()).intersection(os.environ))
        now = {name: digest([self._salt, os.environ[name]]) for name in names}
        first = keep(record, now) if any(words.values()) else {}
        differing = (it for it in now.keys() | first.keys() if now.get(it) != first.get(it))
        changed = self._shared(differing)
        return {
            f"{part}: ${name}": now.get(name, "unset")
            for part, its_words in words.items()
            for name in its_words.intersection(changed)
        }

    def for_workers(self, words: set[str]) -> dict[str, str | None]:
        """What they must change. Variables that the code names or the script has set stay."""
        frozen = self._read()[1]
        return {
            name: frozen.get(name)
            for name in (self._differences(frozen) if frozen is not None else ())
            if frozen is not None
            and name not in words
            and os.environ.get(name) == self._launched.get(name)
        }

    def forget(self) -> None:
        """Of all runs. The state folder of a finished job may be read-only."""
        with suppress(OSError):
            for name in names_in(self._file.parent):
                file = self._file.with_name(name)
                if name.endswith(_SUFFIX) and (record := recall(file))[1] is not None:
                    revise(file, [record[0], None])

    def _differences(self, frozen: dict[str, str]) -> list[str]:
        names = frozen.keys() | self._launched.keys()
        return self._shared(it for it in names if frozen.get(it) != self._launched.get(it))

    def _shared(self, names: Iterable[str]) -> list[str]:
        """Those that are not each host's own."""
        asked = sorted(name for name in names if name.isprintable())
        return (
            list(ask("shared_variables", names=asked, host_vars=self._host_vars)) if asked else []
        )

    def _read(self) -> tuple[int, dict[str, str] | None]:
        refresh_name(self._file)
        renewals, frozen = recall(self._file) if exists(self._file) else (0, None)
        return renewals, frozen

    def _write(self, renewals: int) -> None:
        values = {name: self._launched[name] for name in self._shared(self._launched)}
        revise(self._file, [renewals, values])


def apply(changes: dict[str, str | None]) -> None:
    """Outside the script."""
    for name, value in changes.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
