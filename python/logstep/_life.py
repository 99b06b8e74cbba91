"""Until when a job has been at work, by the file server's clock. What changed later, it did not change."""

from __future__ import annotations

import json
import os
import secrets
import stat
import time
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Callable, Iterable, NamedTuple

from ._clock import coarse_time, is_whole_second, script_began
from ._notes import Notes
from ._storage import digest, exists, names_in, recall, refresh_name, remember, status_of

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
        self.is_alone = is_alone
        self.state, self.own, self._step = state, (state, output), step
        self._between_steps = Path(state, "inputs", "between-steps")
        self._rewrites = Notes(Path(state, "inputs", f"rewrites-{run}"))
        self._single_inputs = Notes(Path(state, "inputs", f"single-inputs-{run}"))
        self._folders = Notes(Path(state, "inputs", f"folders-{run}-{step}"))
        self._superseded = Notes(Path(state, "inputs", f"superseded-{run}-{step}"))
        # The version and the list of a saved result that this launch sets out to replace.
        self.replaces: tuple[str, str] | None = None
        self._run = run
        self.job_began: int = recall(Path(state, "runs", "began"))

    def mark(self, what: str) -> None:
        """`step` when this step's workers have ended, and `script` if it was the script's latest."""
        # Without it, the job seems to have been cut short.
        with suppress(OSError):
            Path(self.state, "inputs", f"{what}-{self._step}.ended").touch()
        self.record_date()

    def record_date(self) -> None:
        """Leaves a file that says what its own date is. It shows if `cp -r` or `touch` renews all."""
        draft = Path(self.state, "inputs", f"draft-{secrets.token_hex(8)}")
        # Without it, an earlier one is left, and so less passes for the job's own doing.
        with suppress(OSError):
            draft.touch()
            date = draft.stat().st_mtime_ns
            draft.write_text(json.dumps(date))
            os.utime(draft, ns=(date, date))
            draft.replace(self._dated(self._step))

    def _dated(self, step: int) -> Path:
        return Path(self.state, "inputs", f"step-{step}.dated")

    def _date_before_renewal(self, step: int) -> int | None:
        """None if the dates of the step's files are as the job has left them."""
        try:
            with open(self._dated(step), "rb") as file:
                text, date = file.read(), os.fstat(file.fileno()).st_mtime_ns
        except FileNotFoundError:
            return None
        # A crash of the storage may have left it empty.
        return int(text) if text.isdigit() and int(text) < date else None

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
        if is_whole_second(self.job_began):
            time.sleep(1)
        while 0 <= marked - coarse_time() < 10**8:
            time.sleep(0.001)

    def is_run_finished(self) -> bool:
        return exists(Path(self.state, "runs", f"{self._run}.finished"))

    def is_step_saved(self) -> bool:
        return exists(Path(self.state, f"step-{self._step}"))

    def was_in_step(self, date: int) -> bool:
        """Whether no script had come back from this step by then."""
        if saved := status_of(Path(self.state, f"step-{self._step}", "checksums.tsv")):
            return date < saved.st_mtime_ns
        # Hosts do not leave a step that fails at the very same moment.
        spread = 0 if self.is_alone() else _SIGN_SECONDS * 10**9
        return date < self._of([self._step], []).date - spread

    def note_rewrite(self, path: str) -> None:
        """This step writes or removes a file that the script or an earlier step may have read."""
        self._rewrites.add([(path, str(self._step))])

    def note_writing(self) -> None:
        """This step writes files, or runs other code that may."""
        remember(self._writing(self._step), None)
        self._superseded.add([self.replaces] if self.replaces else [])

    def times_superseded(self, version: str) -> int:
        """How often another version of the step has begun to write over this one's files."""
        return len(self._superseded.read().get(version, ()))

    def has_next_run_written(self, step: int) -> bool:
        return exists(Path(self.state, "inputs", f"writes-{self._run + 1}-{step}"))

    def may_earlier_step_write(self) -> bool:
        """The one just before."""
        refresh_name(sign := self._writing(self._step - 1))
        return exists(sign)

    def may_next_step_write(self) -> bool:
        return exists(self._writing(self._step + 1))

    def _writing(self, step: int) -> Path:
        return Path(self.state, "inputs", f"writes-{self._run}-{step}")

    def is_rewritten(self, path: str) -> bool:
        """By any step."""
        return path in self._rewriters

    def is_being_rewritten(self, path: str) -> bool:
        """By this step, whose workers may have noted that just now."""
        return str(self._step) in self._rewrites.read().get(path, ())

    def rewritten_later(self) -> list[str]:
        """The files that later steps have written or removed, and that were there before them."""
        return [
            path for path, steps in self._rewriters.items() if max(map(int, steps)) > self._step
        ]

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

    def arrivals(self) -> Arrivals:
        return Arrivals(self._folders, self.job_began)

    def has_later_step(self) -> bool:
        return exists(Path(self.state, f"step-{self._step + 1}.state"))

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
        if self.last()[1].was_cut_short or not self.is_alone():
            time.sleep(_SIGN_SECONDS)

    def _of(self, steps: list[int], marks: list[str]) -> Life:
        recorded = {step: self._date_before_renewal(step) for step in steps}
        steps = [step for step in steps if recorded[step] is None]
        folders = [Path(self.state, f"step-{step}.state") for step in steps]
        worked = _latest(folder / name for folder in folders for name in names_in(folder))
        ended = _latest(
            Path(self.state, "inputs", f"{what}-{step}.ended") for step in steps for what in marks
        )
        ended = max([ended, *filter(None, recorded.values())])
        return Life(max(worked, ended), worked > ended)


class Arrivals:
    """When files came to be as they are at their paths. A folder that is moved, or a link that is
    turned, brings along files whose own dates are older. So each folder's inode is noted."""

    def __init__(self, notes: Notes, job_began: int) -> None:
        self._here, self._job_began = os.path.join(os.getcwd(), ""), job_began
        self._notes, self._inodes = notes, notes.read()
        self._unsaved: list[tuple[str, str]] = []
        self._folders: dict[str, int] = {}

    def of(self, path: str, status: os.stat_result) -> int:
        path = os.path.abspath(path)
        return max(status.st_ctime_ns, self._of_link(path), self.of_folder(os.path.dirname(path)))

    def of_folder(self, folder: str) -> int:
        """Of an absolute path. 0 if nothing shows that it has been moved."""
        # The project may be moved as a whole.
        if self._here.startswith(os.path.join(folder, "")):
            return 0
        if folder not in self._folders:
            # A link may lead back here.
            self._folders[folder] = 0
            self._folders[folder] = max(
                self._moved(folder), self.of_folder(os.path.dirname(folder))
            )
        return self._folders[folder]

    def save(self) -> None:
        # The state folder of a finished job may be read-only.
        with suppress(OSError):
            self._notes.add(sorted(self._unsaved))
            self._unsaved.clear()

    def _moved(self, folder: str) -> int:
        """Each note has an inode, and when that came, since the next look cannot tell."""
        name, status = os.path.relpath(folder, self._here), status_of(folder)
        known = dict(it.split() for it in sorted(self._inodes.get(name, ())))
        inode = str(status.st_ino) if status else "absent"
        if inode not in known:
            known[inode] = str(self._first_seen(name, status, bool(known)) if status else 0)
            self._unsaved.append((name, f"{inode} {known[inode]}"))
        if not status or len(known) == 1:
            return int(known[inode])
        # It may have been moved away and back.
        return max(int(known[inode]), status.st_ctime_ns, self._of_link(folder))

    def _first_seen(self, name: str, status: os.stat_result, is_replacement: bool) -> int:
        # A new entry sets both dates.
        is_moved = is_replacement or status.st_ctime_ns != status.st_mtime_ns
        date = status.st_ctime_ns if is_moved else 0
        date = max(date, self._of_link(os.path.normpath(os.path.join(self._here, name))))
        if is_replacement and date < self._job_began and not name.startswith(".."):
            # Then the working folder itself is another.
            return script_began(status.st_dev) - 1
        return date

    def _of_link(self, path: str) -> int:
        """And of the way to its target. 0 for what is no link."""
        with suppress(FileNotFoundError, NotADirectoryError):
            if stat.S_ISLNK((status := os.lstat(path)).st_mode):
                target = os.path.normpath(os.path.join(os.path.dirname(path), os.readlink(path)))
                way = target if os.path.islink(target) else os.path.dirname(target)
                return max(status.st_ctime_ns, self.of_folder(way))
        return 0


def _latest(paths: Iterable[Path]) -> int:
    return max((it.st_mtime_ns for it in map(status_of, paths) if it), default=0)
