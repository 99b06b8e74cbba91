"""Until when a job has been at work, by the file server's clock. What changed later, it did not change."""

from __future__ import annotations

import time
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Callable, Iterable, NamedTuple

from ._notes import Notes
from ._storage import digest, exists, names_in, status_of

# Files get their dates from CLOCK_REALTIME_COARSE, which is some milliseconds behind.
file_clock = partial(time.clock_gettime_ns, 5)
SCRIPT_BEGAN = file_clock()
# A leader changes its state folder every second. Workers may outlast the last change by this much.
_SIGN_SECONDS = 2
_UNSEEN_NS = 10 * 10**9


class Life(NamedTuple):
    """The last sign of it."""

    date: float
    # Nobody has marked its end, so it went on for a moment.
    was_cut_short: bool

    def covers(self, date: int, is_lenient: bool) -> bool:
        return date <= self.date + _UNSEEN_NS * (is_lenient and self.was_cut_short)


class Lives:
    """As one step sees them. `own` are the job's state folder and its output."""

    def __init__(
        self, state: str, output: str, run: int, step: int, is_alone: Callable[[], bool]
    ) -> None:
        self._is_alone = is_alone
        self.state, self.own, self._step = state, (state, output), step
        self._between_steps = Path(state, "inputs", "between-steps")
        self._rewrites = Notes(Path(state, "inputs", f"rewrites-{run}"))
        self._single_inputs = Notes(Path(state, "inputs", f"single-inputs-{run}"))
        self._run = run

    def mark(self, what: str) -> None:
        """`step` when this step's workers have ended, and `script` if it was the script's latest."""
        # Without it, the job seems to have been cut short.
        with suppress(OSError):
            Path(self.state, "inputs", f"{what}-{self._step}.ended").touch()

    def mark_between_steps(self, is_between: bool) -> None:
        """There a script shows no sign of life, so nobody can tell when it was killed."""
        with suppress(OSError):
            if is_between:
                self._between_steps.touch(exist_ok=False)
            else:
                self._between_steps.unlink()

    def was_between_steps(self, date: int) -> bool:
        """Whether a script had left a step by then, and none has launched one or exited since."""
        status = status_of(self._between_steps)
        return status is not None and status.st_mtime_ns <= date

    def mark_exit(self) -> None:
        """And waits for a later date, for what the user's next command changes."""
        self.mark("script")
        self.mark_between_steps(False)
        marked = time.time_ns()
        while 0 <= marked - file_clock() < 10**8:
            time.sleep(0.001)

    def is_step_saved(self) -> bool:
        return exists(Path(self.state, f"step-{self._step}"))

    def was_in_step(self, date: int) -> bool:
        """Whether no script had come back from this step by then."""
        if saved := status_of(Path(self.state, f"step-{self._step}", "checksums.tsv")):
            return date < saved.st_mtime_ns
        # Hosts do not leave a step that fails at the very same moment.
        spread = 0 if self._is_alone() else _SIGN_SECONDS * 10**9
        return date < self._of([self._step], []).date - spread

    def note_rewrite(self, path: str) -> None:
        """This step writes or removes a file that the script or an earlier step may have read."""
        self._rewrites.add([(path, str(self._step))])

    def is_rewritten(self, path: str) -> bool:
        """By any step."""
        return path in self._rewriters

    def rewritten_later(self) -> list[str]:
        """The files that later steps have written or removed, and that were there before them."""
        return [path for path, steps in self._rewriters.items() if max(map(int, steps)) > self._step]

    def is_rewritten_later(self, path: str, date: int | None) -> bool:
        """Whether a change comes of a later step, and so leaves this one's result as it is.

        A file that is gone has no date.
        """
        if not any(int(step) > self._step for step in self._rewriters.get(path, ())):
            return False
        if date is None:
            return self.is_step_saved()
        return not self.was_in_step(date) and not self.changed_while_stopped(date, is_lenient=True)

    @cached_property
    def _rewriters(self) -> dict[str, set[str]]:
        return self._rewrites.read()

    def note_single_inputs(self, paths: list[str]) -> None:
        """The script has read these files, and just one of this step's tasks names each."""
        # Without it, they count for the earlier steps too.
        with suppress(OSError):
            self._single_inputs.add([(path, str(self._step)) for path in sorted(paths)])

    def inputs_of_later_tasks(self) -> set[str]:
        found = self._single_inputs.read()
        return {path for path in found if any(int(step) > self._step for step in found[path])}

    def waiver(self, name: str) -> Path:
        """The user makes this to say that no step's answer depends on a file or a variable."""
        return Path(self.state, "inputs", f"ignored-{self._run}-{digest(name)}")

    def job_began(self) -> int:
        return _latest([Path(self.state, "runs", "id")])

    def changed_while_stopped(self, date: int, *, is_lenient: bool) -> bool:
        """Whether this date is later than the script's last sign of life."""
        if self.last()[1].covers(date, is_lenient):
            return False
        self.await_next_sign()
        return not self.last()[1].covers(date, is_lenient)

    def last(self, has_just_run: bool = False) -> tuple[Life, Life]:
        """Of this step, and of the script from this step on."""
        if has_just_run:
            return Life(float("inf"), False), Life(float("inf"), False)
        later = [self._step]
        while status_of(Path(self.state, f"step-{later[-1] + 1}.state")):
            later.append(later[-1] + 1)
        return self._of([self._step], ["step"]), self._of(later, ["step", "script"])

    def await_next_sign(self) -> None:
        """Other scripts may be at work, and have yet to show it."""
        if self.last()[1].was_cut_short or not self._is_alone():
            time.sleep(_SIGN_SECONDS)

    def _of(self, steps: list[int], marks: list[str]) -> Life:
        folders = [Path(self.state, f"step-{step}.state") for step in steps]
        worked = _latest(folder / name for folder in folders for name in names_in(folder))
        ended = _latest(
            Path(self.state, "inputs", f"{what}-{step}.ended") for step in steps for what in marks
        )
        return Life(max(worked, ended), worked > ended)


def _latest(paths: Iterable[Path]) -> int:
    return max((it.st_mtime_ns for it in map(status_of, paths) if it), default=0)
