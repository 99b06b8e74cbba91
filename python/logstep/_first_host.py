"""What a script does under `if job.is_first_host:`, which the next step may need.

Hosts otherwise begin a step without those that are slow to reach it. So once a script has asked which
host is first, the others wait for that one while it shows life. If it is lost they go on, but their
functions may not use a file that it would have written meanwhile.

When steps are reused, it may be far ahead, and have written the same files again. So the others take
its word on whether those have changed.

    runs/first-N              Its sign of life in run N, which `_beat` keeps up until its next job or its end.
    inputs/first-host/        Notes of the files that it writes, each by the line at which it had asked.
    inputs/first-host-lines/  Notes of the lines after which it has started no program, so that those are all.
"""

from __future__ import annotations

import atexit
import json
import os
import secrets
import select
import subprocess
import sys
import time
from contextlib import suppress
from enum import Enum
from fnmatch import fnmatchcase
from pathlib import Path
from types import FrameType
from typing import AbstractSet, Any, Callable, Iterable, NamedTuple

from . import _beat, _engine, _script_reads
from ._errors import JobFailed, warn
from ._guards import Guard
from ._inputs import READ, accesses
from ._notes import Notes
from ._storage import exists, is_file, make_folder, refresh_name, wait_for

_SILENT_SECONDS = 10
# Its script's own code may take any time. In ours it has this long, once another host waits for it.
_STUCK_SECONDS = 30
_LAST_BEAT_SECONDS = 2
_FILES_NOTED = 100
# In place of a line, for a script that has kept the answer from before an earlier step.
_ANYWHERE = "anywhere"
# A longer time between two looks is this host's own pause, and says nothing of the first.
_LOOK_SECONDS = 3
_WATCHED = "watched"


class Phase(str, Enum):
    """Where the first host's script is, as to its latest step."""

    ARRIVED = "arrived"
    COMPARED = "compared"
    PASSED = "passed"
    PUBLISHING = "publishing"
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


class _Sign(NamedTuple):
    beat: int
    state: _State
    date: int


class FirstHostFiles(NamedTuple):
    """The absolute paths of those that only the first host's script writes."""

    # If the step begins without it.
    unready: AbstractSet[str] = frozenset()
    # And patterns for the names of those that it has not been seen to write.
    suspect: AbstractSet[str] = frozenset()
    # If it has got this far, with the changes that it has found. None if it has got further.
    vouched: AbstractSet[str] = frozenset()
    changed: dict[str, str] | None = None

    def check(self, used: set[str]) -> None:
        """After a call, with the files that it has used."""
        suspect = {it for it in used if _matches(it, self.suspect) and is_file(it)}
        if unready := self.unready & used or suspect and _only_its_own([suspect]):
            raise JobFailed(
                f"the first host was lost before this step, and only its script writes "
                f"{min(unready)}: run the script again. The steps before are saved"
            )


class _Script:
    """What outlasts a job, as the answer may."""

    def __init__(self) -> None:
        self.has_asked = False
        # Where it has asked since its last step, by line.
        self.guards: dict[str, Guard] = {}
        # On the first host: the jobs that it has left, and in which it still shows life.
        self.left: list[_Leading] = []
        # On the others: the jobs in which it may, with the newest last, and what it has failed to write.
        self.followed: list[_Following] = []
        self.missed = FirstHostFiles()


_SCRIPT = _Script()


class FirstHost:
    """As one job of a script sees it."""

    def __init__(self, state: str) -> None:
        self._state = state
        # The lines at which this script has asked since its last step.
        self._lines: list[str] = []
        self._role: _Leading | _Following | None = None

    def prepare(self, place: _engine.Place) -> None:
        """Before the first look at storage, in which a first host that hangs must show no life."""
        while place.launch and _SCRIPT.left:
            _SCRIPT.left.pop().end()

    def open(self, place: _engine.Place, run: int) -> None:
        sign = Path(self._state, "runs", f"first-{run}")
        if place.launch and place.is_first:
            self._role = _Leading(sign, self._state, self._latest_line)
        elif place.launch:
            self._role = _Following(sign, self._state, place.start_wait)
            _SCRIPT.followed.append(self._role)

    def close(self, error: BaseException | None) -> None:
        if isinstance(self._role, _Leading):
            self._role.leave(_ending(error))
            _SCRIPT.left.append(self._role)
        elif self._role:
            self._role.is_open = False
        self._role = None

    def asked_in(self, frame: FrameType) -> None:
        line = f"{frame.f_code.co_name}:{frame.f_lineno}"
        _SCRIPT.has_asked, self._lines = True, [*(it for it in self._lines if it != line), line]
        if isinstance(self._role, _Leading):
            self._role.watched.add(line)
        elif line not in _SCRIPT.guards:
            _SCRIPT.guards[line] = Guard(frame)

    def meet(self, step: int, is_finished: Callable[[], bool]) -> FirstHostFiles:
        """Before a step."""
        files = FirstHostFiles()
        self.tell(step=step, changed=None, phase=Phase.ARRIVED)
        if isinstance(self._role, _Leading):
            self._role.note_watched()
        elif self._role and _SCRIPT.has_asked:
            files = self._role.await_first(step, self._lines, is_finished)
        self._lines = []
        if self._role:
            _SCRIPT.guards.clear()
        return files

    def tell(self, **news: Any) -> None:
        """Fields of the first host's state. On another host, this does nothing."""
        if isinstance(self._role, _Leading):
            self._role.tell(**news)

    def _latest_line(self) -> str | None:
        return [_ANYWHERE, *self._lines][-1] if _SCRIPT.has_asked else None


class _Leading:
    def __init__(self, sign: Path, state: str, line: Callable[[], str | None]) -> None:
        self._sign, self._state, self._line = sign, state, line
        self._notes, self._line_notes = _notes_in(state)
        self._noted: set[tuple[str, str]] = set()
        # Since the last step: the lines at which it has asked, and whether a write may have gone unseen.
        self.watched: set[str] = set()
        self._is_blind = False
        self._now = _State(secrets.token_hex(8), 0, None, Phase.PASSED)
        self._file = os.memfd_create("logstep-first-host")
        self.tell()
        command = [sys.executable, "-I", "-S", _beat.__file__, os.getpid(), self._file, sign]
        nowhere = dict.fromkeys(["stdin", "stderr"], subprocess.DEVNULL)
        # This pipe ends when the beat has told that the script has left.
        self._beat, its_end = os.pipe()
        subprocess.call(list(map(str, command)), pass_fds=[self._file], stdout=its_end, **nowhere)
        os.close(its_end)
        sys.addaudithook(self._note_writes)

    def tell(self, **news: Any) -> None:
        self._now = self._now._replace(**news)
        os.pwrite(self._file, f"{json.dumps(self._now)}\n".encode(), 0)

    def leave(self, ending: Phase) -> None:
        self.tell(phase=ending)
        end = select.poll()
        end.register(self._beat)
        end.poll(_LAST_BEAT_SECONDS * 1000)
        os.close(self._beat)
        atexit.register(self._tell_of_failure, os.getpid())

    def end(self) -> None:
        atexit.unregister(self._tell_of_failure)
        os.pwrite(self._file, b"\n", 0)
        os.close(self._file)

    def _tell_of_failure(self, script: int) -> None:
        """As Python exits, of an error after the job."""
        if os.getpid() == script and _ending(getattr(sys, "last_value", None)) == Phase.FAILED:
            with suppress(OSError):
                # The sign may have become that of a later launch.
                if (sign := _read(self._sign)) and sign.state.name == self._now.name:
                    state = json.dumps(self._now._replace(phase=Phase.FAILED))
                    _beat.publish(str(self._sign), sign.beat + 1, state.encode())

    def note_watched(self) -> None:
        lines = () if self._is_blind else sorted(self.watched)
        self.watched, self._is_blind = set(), False
        # Without it, more files are suspect.
        with suppress(OSError):
            for line in lines:
                make_folder(Path(self._state, "inputs"))
                self._line_notes.add([(_WATCHED, line)])

    def _note_writes(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_heeded = event in _script_reads.WRITES and _script_reads.is_listening()
        if not (is_heeded and self._now.phase == Phase.PASSED and (line := self._line())):
            return
        has_room = len(self._noted) < _FILES_NOTED
        self._is_blind |= not has_room or event in ("os.system", "subprocess.Popen")
        with suppress(OSError, TypeError, ValueError):
            written = (path for path, how in accesses(event, arguments) if how != READ)
            pairs = {(line, it) for it in written if not it.startswith(f"{self._state}/")}
            if has_room and (new := pairs - self._noted):
                self._noted |= new
                make_folder(Path(self._state, "inputs"))
                self._notes.add(sorted(new))


class _Following:
    def __init__(self, sign: Path, state: str, start_wait: float) -> None:
        self.is_open = True
        self._sign = sign
        self._notes, self._line_notes = _notes_in(state)
        # The first host may be at work under an earlier answer, and can only show that in an earlier job.
        self._may_be_preparing = _SCRIPT.has_asked
        # A sign that never changes may be that of an earlier launch.
        self._last = _read(sign)
        self._live: _State | None = None
        # For how long this host has been watching, and the times on that clock when it gives up.
        self._watched, self._looked_at = 0.0, time.monotonic()
        self._silent_at = self._start_wait = max(start_wait, _SILENT_SECONDS)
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
        if first:
            _SCRIPT.followed = [it for it in _SCRIPT.followed if it.is_open]
        if not has_compared() and is_finished():
            return FirstHostFiles(vouched=_only_its_own(written.values()))
        if not first or first.step < step:
            return self._go_on_without(step, lines, written)
        self._unmatched.clear()
        _SCRIPT.missed = FirstHostFiles()
        vouched = _only_its_own(written.values() if has_compared() else ())
        return FirstHostFiles(
            vouched=vouched, changed=first.changed if first.step == step else None
        )

    def _go_on_without(
        self, step: int, lines: list[str], written: dict[str, set[str]]
    ) -> FirstHostFiles:
        earlier = self._earlier()
        phases = [it._live.phase for it in (*earlier, self) if it._live]
        if phases[-1:] == [Phase.FAILED]:
            raise JobFailed(f"the first host's script has failed before step {step}")
        could_show_life = self._live or earlier and not earlier[-1]._is_removed()
        if self._may_be_preparing and not could_show_life:
            raise JobFailed(
                "the first host has not begun this job, and may still be making its inputs: do "
                "that inside this job's `with` block, or give a longer start_wait"
            )
        if not self._unmatched:
            warn(f"step {step} begins without the first host, and what only it does is not done")
        self._unmatched.update(lines, [_ANYWHERE])
        watched = self._line_notes.read().get(_WATCHED, set()).intersection(lines)
        suspect = set(_SCRIPT.missed.suspect)
        for line, guard in _SCRIPT.guards.items():
            # Such a name may stand for another file in each round.
            suspect.update(
                name
                for name in guard.patterns()
                if line not in watched or any(_matches(it, {name}) for it in written.get(line, ()))
            )
        missed = set(_SCRIPT.missed.unready).union(*(written.get(line, ()) for line in lines))
        _SCRIPT.missed = FirstHostFiles(missed, suspect)
        unready = _only_its_own([missed, *(written.get(it, set()) for it in self._unmatched)])
        return FirstHostFiles(unready, suspect)

    def _look(self) -> bool:
        """Whether it is lost."""
        self._has_moved()
        earlier = () if self._live else self._earlier()
        if [it for it in earlier if it._has_moved() and not it._is_stuck()]:
            self._silent_at = self._watched + self._start_wait
        has_left = self._live and self._live.phase in (Phase.LEFT, Phase.FAILED)
        return has_left or self._is_stuck() or self._watched > self._silent_at

    def _earlier(self) -> list[_Following]:
        return [it for it in _SCRIPT.followed if it is not self]

    def _has_moved(self) -> bool:
        """Looks at the sign."""
        sign, last, earlier = _read(self._sign), self._last, self._looked_at
        self._looked_at = time.monotonic()
        now = self._watched = self._watched + min(self._looked_at - earlier, _LOOK_SECONDS)
        if not sign or sign == last:
            return False
        self._last = sign
        # A new date alone may come from an earlier launch's script, which has left this job.
        if not last or (sign.beat, sign.state) != (last.beat, last.state):
            if sign.state != self._live:
                self._stuck_at = now + _STUCK_SECONDS
            self._live, self._silent_at = sign.state, now + _SILENT_SECONDS
        return True

    def _is_stuck(self) -> bool:
        in_ours = Phase.ARRIVED, Phase.COMPARED, Phase.PUBLISHING
        return bool(self._live) and self._live.phase in in_ours and self._watched > self._stuck_at

    def _is_removed(self) -> bool:
        return not exists(self._sign if self._last else self._sign.parent)


def _notes_in(state: str) -> tuple[Notes, Notes]:
    inputs = Path(state, "inputs")
    return Notes(inputs / "first-host"), Notes(inputs / "first-host-lines", are_durable=False)


def _read(sign: Path) -> _Sign | None:
    refresh_name(sign)
    # A crash of storage may have left it empty.
    with suppress(FileNotFoundError, ValueError), open(sign) as file:
        beat, state = json.load(file)
        return _Sign(beat, _State(*state), os.fstat(file.fileno()).st_mtime_ns)
    return None


def _ending(error: BaseException | None) -> Phase:
    is_the_hosts = isinstance(error, (OSError, MemoryError, JobFailed))
    return Phase.FAILED if isinstance(error, Exception) and not is_the_hosts else Phase.LEFT


def _matches(path: str, patterns: AbstractSet[str]) -> bool:
    return any(fnmatchcase(os.path.basename(path), it) for it in patterns)


def _only_its_own(written: Iterable[set[str]]) -> set[str]:
    """Without the files that every script writes."""
    return set().union(*written).difference(_script_reads.written())
