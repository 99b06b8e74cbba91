"""What a script does under `if job.is_first_host:`, which the next step may need.

Hosts otherwise begin a step without those that are slow to reach it. So once a script has asked which
host is first, the others wait for that one while it shows life. If it is lost they go on, but their
functions may not use a file that it would have written meanwhile.

When steps are reused, it may be far ahead, and have written the same files again. So the others take
its word on whether those have changed.

    runs/first          Its sign of life, which `_beat` writes.
    inputs/first-host/  Notes of the files that it writes, each by the line at which it had asked.
"""

from __future__ import annotations

import json
import os
import secrets
import select
import subprocess
import sys
import time
from contextlib import suppress
from enum import Enum
from pathlib import Path
from typing import AbstractSet, Any, Callable, Iterable, NamedTuple

from . import _beat, _engine, _script_reads
from ._errors import JobFailed, warn
from ._inputs import READ, accesses
from ._notes import Notes
from ._storage import make_folder, refresh_name, wait_for

_SILENT_SECONDS = 10
# Its script's own code may take any time. In ours it has this long, once another host waits for it.
_STUCK_SECONDS = 30
_LAST_BEAT_SECONDS = 2
_FILES_NOTED = 100
# In place of a line, for a script that has kept the answer from before an earlier step.
_ANYWHERE = "anywhere"
# A longer time between two looks is this host's own pause, and says nothing of the first.
_LOOK_SECONDS = 3
# The answer may be kept for a later job.
_has_asked = False
# Since its last step, and outside a `with` block, where the first host shows no life.
_has_asked_outside = False


class Phase(str, Enum):
    """Where the first host's script is, as to its latest step."""

    ARRIVED = "arrived"
    COMPARED = "compared"
    PASSED = "passed"
    LEFT = "left"
    # Its own code has raised an error that would have ended the job on one machine too.
    FAILED = "failed"


class _State(NamedTuple):
    # Tells its script from that of an earlier launch.
    name: str
    step: int
    # The new versions of the files that have changed for that step, if it has compared them.
    changed: dict[str, str] | None
    phase: Phase


class FirstHostFiles(NamedTuple):
    """The absolute paths of those that only the first host's script writes."""

    # If the step begins without it.
    unready: AbstractSet[str] = frozenset()
    # If it has got this far, with the changes that it has found. None if it has got further.
    vouched: AbstractSet[str] = frozenset()
    changed: dict[str, str] | None = None

    def check(self, used: set[str]) -> None:
        """After a call, with the files that it has used."""
        if unready := self.unready & used:
            raise JobFailed(
                f"the first host was lost before this step, and only its script writes "
                f"{min(unready)}: run the script again. The steps before are saved"
            )


class FirstHost:
    """As one script sees it."""

    def __init__(self, state: str) -> None:
        self._state, self._sign = state, Path(state, "runs", "first")
        self._notes = Notes(Path(state, "inputs", "first-host"))
        # The lines at which this script has asked since its last step.
        self._lines: list[str] = []
        self._role: _Leading | _Following | None = None

    def open(self, place: _engine.Place) -> None:
        if place.launch and place.is_first:
            self._role = _Leading(self._sign, self._notes, self._state, self._latest_line)
        elif place.launch:
            self._role = _Following(self._sign, self._notes, place.start_wait)

    def close(self, error: BaseException | None) -> None:
        is_the_hosts = isinstance(error, (OSError, MemoryError, JobFailed))
        has_failed = isinstance(error, Exception) and not is_the_hosts
        if isinstance(self._role, _Leading):
            self._role.close(Phase.FAILED if has_failed else Phase.LEFT)
        self._role = None

    def asked_at(self, line: str) -> None:
        global _has_asked, _has_asked_outside
        _has_asked_outside = _has_asked_outside or not self._role
        _has_asked, self._lines = True, [*(it for it in self._lines if it != line), line]

    def meet(self, step: int, is_finished: Callable[[], bool]) -> FirstHostFiles:
        """Before a step."""
        global _has_asked_outside
        files = FirstHostFiles()
        self.tell(step=step, changed=None, phase=Phase.ARRIVED)
        if isinstance(self._role, _Following) and _has_asked:
            files = self._role.await_first(step, self._lines, is_finished)
        self._lines, _has_asked_outside = [], False
        return files

    def tell(self, **news: Any) -> None:
        """Fields of the first host's state. On another host, this does nothing."""
        if isinstance(self._role, _Leading):
            self._role.tell(**news)

    def _latest_line(self) -> str | None:
        return [_ANYWHERE, *self._lines][-1] if _has_asked else None


class _Leading:
    def __init__(
        self, sign: Path, notes: Notes, state: str, line: Callable[[], str | None]
    ) -> None:
        self._notes, self._state, self._line = notes, state, line
        self._noted: set[tuple[str, str]] = set()
        self._now = _State(secrets.token_hex(8), 0, None, Phase.PASSED)
        self._file = os.memfd_create("logstep-first-host")
        self.tell()
        command = [sys.executable, "-I", "-S", _beat.__file__, os.getpid(), self._file, sign]
        nowhere = dict.fromkeys(["stdin", "stderr"], subprocess.DEVNULL)
        # This pipe ends when the beat does.
        self._beat, its_end = os.pipe()
        subprocess.call(list(map(str, command)), pass_fds=[self._file], stdout=its_end, **nowhere)
        os.close(its_end)
        sys.addaudithook(self._note_writes)

    def tell(self, **news: Any) -> None:
        self._now = self._now._replace(**news)
        os.pwrite(self._file, f"{json.dumps(self._now)}\n".encode(), 0)

    def close(self, ending: Phase) -> None:
        self.tell(phase=ending)
        os.close(self._file)
        end = select.poll()
        end.register(self._beat)
        end.poll(_LAST_BEAT_SECONDS * 1000)
        os.close(self._beat)

    def _note_writes(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_heeded = event in _script_reads.WRITES and _script_reads.is_listening()
        has_room = self._now.phase == Phase.PASSED and len(self._noted) < _FILES_NOTED
        if is_heeded and has_room and (line := self._line()):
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
        # A sign that never changes may be that of an earlier launch.
        self._last = self._read()
        self._live: _State | None = None
        # For how long this host has been watching, and the times on that clock when it gives up.
        self._watched, self._looked_at = 0.0, time.monotonic()
        self._silent_at = max(start_wait, _SILENT_SECONDS)
        self._stuck_at = float("inf")
        # The lines that this script has passed and the first host's has not, if there are any.
        self._unmatched: set[str] = set()

    def await_first(
        self, step: int, lines: list[str], is_finished: Callable[[], bool]
    ) -> FirstHostFiles:
        def has_compared() -> bool:
            first = self._live
            return bool(first) and (first.step, first.changed is not None) >= (step, True)

        wait_for(lambda: self._look() or has_compared() or is_finished(), float("inf"))
        first, written = self._live, self._notes.read()
        if not has_compared() and is_finished():
            return FirstHostFiles(vouched=_only_its_own(written.values()))
        if not first or first.step < step:
            if first and first.phase == Phase.FAILED:
                raise JobFailed(f"the first host's script has failed before step {step}")
            if not first and _has_asked_outside:
                raise JobFailed(
                    "the first host has not begun this job, and may still be making its inputs: do "
                    "that inside the `with` block, or give a longer start_wait"
                )
            if not self._unmatched:
                warn(
                    f"step {step} begins without the first host, and what only it does is not done"
                )
            self._unmatched.update(lines, [_ANYWHERE])
            unready = _only_its_own(written.get(line, set()) for line in self._unmatched)
            return FirstHostFiles(unready=unready)
        self._unmatched.clear()
        vouched = _only_its_own(written.values() if has_compared() else ())
        return FirstHostFiles(
            vouched=vouched, changed=first.changed if first.step == step else None
        )

    def _look(self) -> bool:
        """Whether it is lost."""
        sign, earlier, self._looked_at = self._read(), self._looked_at, time.monotonic()
        now = self._watched = self._watched + min(self._looked_at - earlier, _LOOK_SECONDS)
        if sign and sign != self._last:
            if sign[1] != self._live:
                self._stuck_at = now + _STUCK_SECONDS
            self._last, self._live, self._silent_at = sign, sign[1], now + _SILENT_SECONDS
        phase = self._live and self._live.phase
        is_stuck = phase in (Phase.ARRIVED, Phase.COMPARED) and now > self._stuck_at
        return phase in (Phase.LEFT, Phase.FAILED) or is_stuck or now > self._silent_at

    def _read(self) -> tuple[int, _State] | None:
        refresh_name(self._sign)
        # A crash of storage may have left it empty.
        with suppress(FileNotFoundError, ValueError):
            beat, state = json.loads(self._sign.read_text())
            return beat, _State(*state)
        return None


def _only_its_own(written: Iterable[set[str]]) -> set[str]:
    """Without the files that every script writes."""
    return set().union(*written).difference(_script_reads.written())
