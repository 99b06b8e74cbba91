"""What a script does under `if job.is_first_host:`, which the next step may need.

Hosts otherwise begin a step without those that are slow to reach it. So once a script has asked which
host is first, the others wait for that one while it shows life. If it is lost they go on, but their
functions may not use a file that it would have written meanwhile.

When steps are reused, it may be far ahead, and have written the same files again. So the others take
its word on whether those have changed.

    runs/first-N        Its sign of life in run N, which `_beat` keeps up until its next job or its end.
    inputs/first-host/  Notes of the files that it writes, each by the line at which it had asked.
"""

from __future__ import annotations

import ast
import atexit
import json
import os
import secrets
import select
import signal
import subprocess
import sys
import time
from contextlib import suppress
from enum import Enum
from pathlib import Path
from types import FrameType
from typing import AbstractSet, Any, Callable, Iterable, NamedTuple

from . import _beat, _engine, _script_reads, _stops
from ._errors import JobFailed, warn
from ._inputs import READ, accesses
from ._notes import Notes
from ._outline import source_of
from ._stops import STOPPED
from ._storage import exists, make_folder, refresh_name, wait_for

_SILENT_SECONDS = 10
# Its script's own code may take any time. In ours it has this long, once another host waits for it.
_STUCK_SECONDS = 30
_LAST_BEAT_SECONDS = 2
_FILES_NOTED = 100
# In place of a line, for a script that has kept the answer from before an earlier step.
_ANYWHERE = "anywhere"
# A longer time between two looks is this host's own pause, and says nothing of the first.
_LOOK_SECONDS = 3
_STOP_SIGNALS = signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2
_HARMLESS = "print", "len", "sum", "min", "max", "round", "sorted", "list", "dict", "str"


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


class _Script:
    """What outlasts a job, as the answer may."""

    def __init__(self) -> None:
        self.has_asked = False
        # What it had written until then.
        self.written_before: dict[str, _script_reads.Beginning] = {}
        # The files and lines at which it has since its last step, outside any job. There nobody sees
        # what the first host writes.
        self.unseen: set[tuple[str, int]] = set()
        # On the first host: the jobs that it has left, and in which it still shows life.
        self.left: list[_Leading] = []
        # On the others: the jobs in which it may, with the newest last, and what it has failed to write.
        self.followed: list[_Following] = []
        self.missed: set[str] = set()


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
            self._role = _Leading(sign, self._state, self._lines_passed)
        elif place.launch:
            self._role = role = _Following(sign, self._state, place.start_wait)
            _SCRIPT.followed.append(role)
            _script_reads.before_emptying[role] = lambda path: role.note_own(path, self._lines)

    def close(self, error: BaseException | None) -> None:
        if isinstance(self._role, _Leading):
            self._role.leave(_ending(error))
            _SCRIPT.left.append(self._role)
        elif self._role:
            self._role.is_open = False
            del _script_reads.before_emptying[self._role]
        self._role = None

    def asked_in(self, frame: FrameType) -> None:
        line = f"{frame.f_code.co_name}:{frame.f_lineno}"
        if not _SCRIPT.has_asked:
            _SCRIPT.written_before = dict(_script_reads.written())
        _SCRIPT.has_asked, self._lines = True, [*(it for it in self._lines if it != line), line]
        if not self._role:
            _SCRIPT.unseen.add((frame.f_code.co_filename, frame.f_lineno))

    def meet(self, step: int, is_finished: Callable[[], bool]) -> FirstHostFiles:
        """Before a step."""
        files = FirstHostFiles()
        self.tell(step=step, changed=None, phase=Phase.ARRIVED)
        if isinstance(self._role, _Following) and _SCRIPT.has_asked:
            files = self._role.await_first(step, self._lines, is_finished)
        self._lines = []
        if self._role:
            _SCRIPT.unseen.clear()
        return files

    def tell(self, **news: Any) -> None:
        """Fields of the first host's state. On another host, this does nothing."""
        if isinstance(self._role, _Leading):
            self._role.tell(**news)

    def _lines_passed(self) -> list[str]:
        """The others never reach a line that lies under an earlier one's `if`."""
        return (self._lines or [_ANYWHERE]) if _SCRIPT.has_asked else []


class _Leading:
    def __init__(self, sign: Path, state: str, lines: Callable[[], list[str]]) -> None:
        self._sign, self._state, self._lines = sign, state, lines
        self._notes = Notes(Path(state, "inputs", "first-host"))
        self._noted: set[tuple[str, str]] = set()
        self._files: set[str] = set()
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

    def _note_writes(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_heeded = event in _script_reads.WRITES and _script_reads.is_listening()
        if is_heeded and self._now.phase == Phase.PASSED and len(self._files) < _FILES_NOTED:
            with suppress(OSError, TypeError, ValueError):
                written = (path for path, how in accesses(event, arguments) if how != READ)
                files = [it for it in written if not it.startswith(f"{self._state}/")]
                if new := {(line, it) for line in self._lines() for it in files} - self._noted:
                    self._files.update(files)
                    self._noted |= new
                    make_folder(Path(self._state, "inputs"))
                    self._notes.add(sorted(new))


class _Following:
    def __init__(self, sign: Path, state: str, start_wait: float) -> None:
        self.is_open = True
        self._sign = sign
        self._notes = Notes(Path(state, "inputs", "first-host"))
        # What this script has written after each line.
        self._own: dict[str, set[str]] = {}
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
        _SCRIPT.missed.clear()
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
        if not self._live and self._may_be_preparing:
            is_lost = earlier and not earlier[-1]._is_removed()
            if not (is_lost and all(_only_prints(*it) for it in _SCRIPT.unseen)):
                raise JobFailed(
                    "the first host has not begun this job, and may not have made its inputs: run "
                    "the script again. If that host is only slow, give a longer start_wait"
                )
        if not self._unmatched:
            warn(f"step {step} begins without the first host, and what only it does is not done")
        self._unmatched.update(lines, [_ANYWHERE])
        # Some of those every script writes there. Before any line, that is all since it first asked.
        since = _script_reads.written().items() - _SCRIPT.written_before.items()
        self._own[_ANYWHERE] = {path for path, _ in since}
        missed = {it: written.get(it, set()) - self._own.get(it, set()) for it in self._unmatched}
        _SCRIPT.missed.update(*(missed[line] for line in lines))
        return FirstHostFiles(unready=_only_its_own([_SCRIPT.missed]).union(*missed.values()))

    def note_own(self, path: str, lines: list[str]) -> None:
        """This script writes a file, and has asked at those lines since its last step."""
        for line in (*lines, *self._unmatched):
            self._own.setdefault(line, set()).add(path)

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


def _read(sign: Path) -> _Sign | None:
    refresh_name(sign)
    # A crash of storage may have left it empty.
    with suppress(FileNotFoundError, ValueError), open(sign) as file:
        beat, state = json.load(file)
        return _Sign(beat, _State(*state), os.fstat(file.fileno()).st_mtime_ns)
    return None


def _ending(error: BaseException | None) -> Phase:
    if isinstance(error, SystemExit):
        # A handler of a signal exits with 128 and its number. So may a script whose program has failed.
        handled = [it for it in _STOP_SIGNALS if _stops.is_handled_by_script(it)]
        is_signalled = error.code in [128 + it for it in handled]
        return Phase.LEFT if is_signalled or error.code in (None, 0, STOPPED) else Phase.FAILED
    is_the_hosts = isinstance(error, (OSError, MemoryError, JobFailed))
    return Phase.FAILED if isinstance(error, Exception) and not is_the_hosts else Phase.LEFT


def _only_prints(file: str, line: int) -> bool:
    """Whether an `if` asks at that line, and plainly writes no file."""
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source_of(file))):
            if isinstance(node, ast.If) and node.lineno <= line <= node.test.end_lineno:
                parts = [
                    it for part in (node.test, *node.body, *node.orelse) for it in ast.walk(part)
                ]
                return all(map(_is_harmless, parts))
    return False


def _is_harmless(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        files = [
            getattr(it.value, "attr", None) for it in node.keywords if it.arg in ("file", None)
        ]
        return getattr(node.func, "id", None) in _HARMLESS and files in ([], ["stderr"])
    return isinstance(node, ast.Expr) or not isinstance(node, (ast.stmt, ast.NamedExpr))


def _only_its_own(written: Iterable[set[str]]) -> set[str]:
    """Without the files that every script writes."""
    return set().union(*written).difference(_script_reads.written())
