"""The environment that a run of the job began with, which every script and worker gets.

The lead keeps it in `script/N.environment`, which only its owner can read. That loses its values
once the output is there, since they may be secrets.
"""

from __future__ import annotations

import os
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Callable, Iterable, Mapping

from . import _descriptors, _lead, _outline, _restart, _salt
from ._errors import JobAborted, warn
from ._runs import folder_in
from ._storage import digest, exists, is_recorded, keep, names_in, recall, refresh_name, revise
from ._watcher import ask

ENVIRONMENT = "the environment"
_SUFFIX = ".environment"
# `logstep undo` leaves this beside it.
_UNDONE = "undone"
_NAMES_SHOWN = 5
# Among the frozen variables: the folder that the state folder then lay in.
_BEGAN_IN = "LOGSTEP_BEGAN_IN"
# Set in a script that has been started again in a frozen environment.
_ENTERED = "LOGSTEP_FROZEN"
_REMEDY = "Undo that, name in host_var= what may differ, or pass overwrite=True to begin again"


class Frozen:
    """Of one run. `salt` is a secret of the state folder, and `host_vars` are the user's."""

    def __init__(self, state: str, run: int, salt: str, host_vars: list[str]) -> None:
        self._file, self._salt = folder_in(state) / f"{run}{_SUFFIX}", salt
        self._host_vars, self._folder = host_vars, os.path.dirname(os.path.abspath(state))
        self._launched = _salt.first_environment()

    def settle(self, is_due: bool, may_renew: Callable[[], bool] | None) -> dict[str, str]:
        """In the lead, before a step, which `is_due` unless it is saved. Returns its settings.

        The first step tells whether this launch's environment may replace an earlier one.
        """
        renewals, frozen = self._read()
        named = _outline.all_words() if may_renew and _restart.is_a_script() else set()
        if may_renew and exists(self._file.with_name(_UNDONE)):
            renewals, frozen = self._take_back(named)
        if frozen is None and is_due:
            self._write(renewals)
        elif may_renew and (differing := self._differences(frozen, named)) and may_renew():
            warn(
                f"the job begins again, since the environment differs in {_listed(differing)}. "
                "Name in host_var= what may differ"
            )
            revise(self._earlier(renewals), [renewals, frozen])
            self._file.with_name(_UNDONE).unlink(missing_ok=True)
            self._write(
                renewals := next(it for it in count(renewals) if not is_recorded(self._earlier(it)))
            )
        return {ENVIRONMENT: str(renewals)} if renewals else {}

    def _take_back(self, named: set[str]) -> tuple[int, dict[str, str] | None]:
        """After `logstep undo`, the earlier command goes on in whichever is most like its own."""
        renewals, frozen = latest = self._read()
        earlier = [recall(it) for it in map(self._earlier, range(renewals)) if is_recorded(it)]
        known = [it for it in (latest, *reversed(earlier)) if it[1] is not None]
        closest = min(known, key=lambda it: len(self._differences(it[1], named)), default=latest)
        if closest is not latest:
            revise(self._earlier(renewals), [renewals, frozen])
            revise(self._file, closest)
        return closest[0], closest[1]

    def _earlier(self, renewals: int) -> Path:
        return self._file.with_suffix(f".{renewals}{_SUFFIX}")

    def enter(self, words: dict[str, set[str]]) -> None:
        """Starts the script again in this environment, unless it is in it.

        Any package may have read any variable by now, and nothing shows whether one in C has. The
        `words` are those of each part of the step.
        """
        if not _restart.is_a_script():
            return
        words = {"the script": _outline.all_words(), **words}
        differing = self._differences(self._read()[1], set().union(*words.values()))
        if not differing:
            return
        parts = {name: part for part, its in words.items() for name in its.intersection(differing)}
        # The user is likely to have meant such a change, so it is not undone in silence.
        if named := [it for it in sorted(parts) if os.environ.get(it) == self._launched.get(it)]:
            changes = "".join(f"\n  {parts[name]}: ${name} has changed" for name in named)
            raise JobAborted(f"the job has changed:{changes}\n{_REMEDY}")
        for name in _outline.strings_in_options() - parts.keys():
            differing.pop(name, None)
        if not differing:
            return
        cause = f"the environment differs in {_listed(differing)}"
        # Two unfinished jobs of one script may have begun in two environments.
        is_first_try = _ENTERED not in self._launched
        if path := _lead.changed_path():
            raise JobAborted(
                f"{cause}, and this script is not started again, since it has changed {path}. "
                + _REMEDY
            )
        if is_first_try and not _descriptors.versions_read() and not _salt.has_started_mpi():
            warn(
                f"{cause}, so the script starts again in the one that the job began with. Name in "
                "host_var= what may differ"
            )
            _lead.replay({**differing, _ENTERED: "1"})
        raise JobAborted(f"{cause}, and this script cannot start again by itself. {_REMEDY}")

    def changed_variables(self, words: dict[str, set[str]], record: Path) -> dict[str, str]:
        """As settings, for the variables that are words of each part of a step.

        The script may have set them itself, and a finished job has no frozen values.
        """
        named: set[str] = set().union(*words.values())
        names = named.intersection(self._shared(os.environ, named))
        now = {name: digest([self._salt, os.environ[name]]) for name in names}
        first = keep(record, now) if any(words.values()) else {}
        differing = (it for it in now.keys() | first.keys() if now.get(it) != first.get(it))
        changed = self._shared(dict.fromkeys(differing, ""), named)
        return {
            f"{part}: ${name}": now.get(name, "unset")
            for part, its_words in words.items()
            for name in its_words.intersection(changed)
        }

    def for_workers(self, words: dict[str, set[str]]) -> dict[str, str | None]:
        """What they must change, as in a notebook. Those that the code names or has set stay."""
        named = set().union(*words.values())
        return {
            name: value
            for name, value in self._differences(self._read()[1], named).items()
            if name not in named and os.environ.get(name) == self._launched.get(name)
        }

    def forget(self) -> None:
        """Of all runs. The state folder of a finished job may be read-only."""
        with suppress(OSError):
            for name in names_in(self._file.parent):
                file = self._file.with_name(name)
                if name.endswith(_SUFFIX) and (record := recall(file))[1] is not None:
                    revise(file, [record[0], None])

    def _differences(self, frozen: dict[str, str] | None, named: set[str]) -> dict[str, str | None]:
        """The frozen values of the variables in which this launch differs, other than by a move."""
        if frozen is None:
            return {}
        if _BEGAN_IN not in frozen and (
            unknown := self._shared(self._launched, named, once_unfrozen=True).keys() - frozen
        ):
            raise JobAborted(
                f"version 0.2.0 began this job, and did not keep {_listed(sorted(unknown))}. If "
                "that has not changed, name it in host_var=. Otherwise choose another output"
            )
        old, new = self._shared(frozen, named), self._shared(self._launched, named)
        began_in = frozen.get(_BEGAN_IN, self._folder)
        return {
            name: old.get(name)
            for name in sorted(old.keys() | new.keys())
            if name not in old
            or new.get(name) not in (old[name], old[name].replace(began_in, self._folder))
        }

    def _shared(
        self, variables: Mapping[str, str], named: Iterable[str], once_unfrozen: bool = False
    ) -> dict[str, str]:
        """Those that are not each host's own."""
        asked = [
            [name, value.encode(errors="replace").decode()]
            for name, value in variables.items()
            if name.isprintable()
        ]
        words = [name for name in variables.keys() & set(named) if name.isprintable()]
        names = ask(
            "shared_variables",
            variables=asked,
            host_vars=self._host_vars,
            words=words,
            once_unfrozen=once_unfrozen,
        )
        return {name: variables[name] for name in names}

    def _read(self) -> tuple[int, dict[str, str] | None]:
        refresh_name(self._file)
        renewals, frozen = recall(self._file) if is_recorded(self._file) else (0, None)
        return renewals, frozen

    def _write(self, renewals: int) -> None:
        # A later step may name any of them.
        values = self._shared(self._launched, named=self._launched)
        revise(self._file, [renewals, {**values, _BEGAN_IN: self._folder}])


def _listed(variables: Iterable[str]) -> str:
    names = [f"${name}" for name in variables]
    return ", ".join(names[:_NAMES_SHOWN]) + " and others" * (len(names) > _NAMES_SHOWN)


def apply(changes: dict[str, str | None]) -> None:
    """Outside the script."""
    for name, value in changes.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
