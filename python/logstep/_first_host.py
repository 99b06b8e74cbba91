"""What a script does under `if job.is_first_host:`, which the next step may need.

Hosts otherwise begin a step without those that are slow to reach it. So once a script has asked which
host is first, the others wait for that one while it shows life. If it is lost they go on, but their
functions may not use a file that it would have written meanwhile.

When steps are reused, it may be far ahead, and have written the same files again. So the others take
its word on whether those have changed.

    runs/first          Its sign of life.
    inputs/first-host/  Notes of the files that it writes, each by the line at which it had asked.
"""

from __future__ import annotations

import json
import os
import secrets
import sys
import threading
import time
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import AbstractSet, Any, Callable, Iterable, NamedTuple

from . import _engine, _script_reads
from ._errors import JobFailed
from ._inputs import READ, accesses
from ._notes import Notes
from ._storage import make_folder, refresh_name, wait_for

_BEAT_SECONDS = 0.5
_SILENT_SECONDS = 10
_FILES_NOTED = 100
# In place of a line, for a script that has kept the answer from before an earlier step.
_ANYWHERE = "anywhere"


class _Sign(NamedTuple):
    # Tells its script from that of an earlier launch.
    name: str
    beat: int
    step: int
    # The new versions of those of its files that have changed for that step.
    changed: dict[str, str]


class FirstHostFiles(NamedTuple):
    """The absolute paths of those that only the first host's script writes."""

    # If the step begins without it.
    unready: AbstractSet[str] = frozenset()
    # If it has got this far, with the changes that it has found. None if it has got further.
    vouched: AbstractSet[str] = frozenset()
    changed: dict[str, str] | None = None

    def check(self, used: set[str]) -> None:
        """After a call, with the files and folders that it has read."""
        if unready := [it for it in self.unready if {it, os.path.dirname(it)} & used]:
            raise JobFailed(
                f"the first host was lost before this step, and only its script writes "
                f"{min(unready)}: run the script again. The steps before are saved"
            )


class FirstHost:
    """As one script sees it."""

    def __init__(self, state: str) -> None:
        self._state, self._sign = state, Path(state, "runs", "first")
        self._notes = Notes(Path(state, "inputs", "first-host"))
        # The lines at which this script has asked since its last step. None if it never has.
        self._lines: list[str] | None = None
        self._role: _Leading | _Following | None = None

    def open(self, place: _engine.Place) -> None:
        if place.launch and place.is_first:
            self._role = _Leading(self._sign, self._notes, self._state, self._latest_line)
        elif place.launch:
            self._role = _Following(self._sign, self._notes, place.start_wait)

    def close(self) -> None:
        if isinstance(self._role, _Leading):
            self._role.close()
        self._role = None

    def asked_at(self, line: str) -> None:
        self._lines = [*(it for it in self._lines or () if it != line), line]

    def meet(self, step: int, is_finished: Callable[[], bool]) -> FirstHostFiles:
        """Before a step."""
        files = FirstHostFiles()
        if isinstance(self._role, _Following) and self._lines is not None:
            files = self._role.await_first(step, self._lines, is_finished)
        self._lines = None if self._lines is None else []
        return files

    def reach(self, step: int, changed: dict[str, str]) -> None:
        """Once this script has compared a step's files. Their paths are absolute."""
        if isinstance(self._role, _Leading):
            self._role.reach(step, changed)

    def _latest_line(self) -> str | None:
        return None if self._lines is None else [_ANYWHERE, *self._lines][-1]


class _Leading:
    def __init__(
        self, sign: Path, notes: Notes, state: str, line: Callable[[], str | None]
    ) -> None:
        self._sign, self._notes, self._state, self._line = sign, notes, state, line
        self._now = _Sign(secrets.token_hex(8), 0, 0, {})
        self._noted: set[tuple[str, str]] = set()
        self._is_open, self._wake = True, threading.Event()
        sys.addaudithook(self._note_writes)
        threading.Thread(target=self._beat, daemon=True).start()

    def reach(self, step: int, changed: dict[str, str]) -> None:
        own = {path: changed[path] for _, path in self._noted if path in changed}
        self._now = self._now._replace(step=step, changed=own)
        self._wake.set()

    def close(self) -> None:
        self._is_open = False

    def _beat(self) -> None:
        draft = self._sign.with_name(f"draft-{self._now.name}")
        for beat in count():
            self._wake.clear()
            if not self._is_open:
                return
            # The others go on without a host that cannot write.
            with suppress(OSError):
                draft.write_text(json.dumps(self._now._replace(beat=beat)))
                draft.replace(self._sign)
            self._wake.wait(_BEAT_SECONDS)

    def _note_writes(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_heeded = event in _script_reads.WRITES and _script_reads.is_listening()
        if (
            is_heeded
            and self._is_open
            and len(self._noted) < _FILES_NOTED
            and (line := self._line())
        ):
            with suppress(OSError, TypeError, ValueError):
                written = (path for path, how in accesses(event, arguments) if how != READ)
                pairs = {(line, it) for it in written if not it.startswith(f"{self._state}/")}
                if new := pairs - self._noted:
                    self._noted |= new
                    make_folder(Path(self._state, "inputs"))
                    self._notes.add(sorted(new))


class _Following:
    def __init__(self, sign: Path, notes: Notes, start_wait: float) -> None:
        self._sign, self._notes = sign, notes
        self._last = self._read()
        # A sign that never changes may be that of an earlier launch.
        self._live_name: str | None = None
        self._due = time.monotonic() + max(start_wait, _SILENT_SECONDS)
        # The lines that this script has passed and the first host's has not, if there are any.
        self._unmatched: set[str] = set()

    def await_first(
        self, step: int, lines: list[str], is_finished: Callable[[], bool]
    ) -> FirstHostFiles:
        self._unmatched.update(lines, [_ANYWHERE])
        wait_for(lambda: self._reached(step) or self._is_lost() or is_finished(), float("inf"))
        sign, written = self._reached(step), self._notes.read()
        if sign:
            self._unmatched.clear()
            changed = sign.changed if sign.step == step else None
            return FirstHostFiles(vouched=_only_its_own(written.values()), changed=changed)
        unready = _only_its_own(written.get(line, set()) for line in self._unmatched)
        return FirstHostFiles(unready=unready)

    def _reached(self, step: int) -> _Sign | None:
        if (now := self._read()) and now != self._last:
            self._last, self._live_name = now, now.name
            self._due = time.monotonic() + _SILENT_SECONDS
        return now if now and now.name == self._live_name and now.step >= step else None

    def _is_lost(self) -> bool:
        return time.monotonic() > self._due

    def _read(self) -> _Sign | None:
        refresh_name(self._sign)
        # A crash of storage may have left it empty.
        with suppress(FileNotFoundError, ValueError):
            return _Sign(*json.loads(self._sign.read_text()))
        return None


def _only_its_own(written: Iterable[set[str]]) -> set[str]:
    """Without the files that every script writes."""
    return set().union(*written).difference(_script_reads.written())
