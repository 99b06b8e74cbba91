"""The script's side of leading and following. `script/lead.rs` has the rules.

One of a job's scripts leads: it decides whether each saved step holds. Once any script changes a
shared file, or asks whether it is the first host, the lead is the *driver*, and is never replaced.
Another script that comes to such a change *stands by*: it takes no further part, and ends as the
driver does. If the driver is lost, all exit with status 75.
"""

from __future__ import annotations

import atexit
import os
import signal
import sys
import sysconfig
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Callable, Dict, Iterator, NoReturn, Union

from . import _engine, _exits, _guard, _restart, _stops
from ._errors import STOPPED, JobAborted, JobFailed, warn
from ._guard import Bar
from ._open_files import files_of_loggers
from ._own_code import is_installed_file, is_own_file, read_sources
from ._storage import is_trouble, outlasting, patiently
from ._watcher import WATCHER, ask, ask_of, paused, stop_without_driver

_STOP_SIGNALS = signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU
_WAIT_SECONDS = 2
_OURS = JobAborted, JobFailed
# As `Reached` in lead.rs.
_Reached = Union[str, Dict[str, Any], None]


class _Script:
    """What outlasts a job."""

    def __init__(self) -> None:
        # None until its first job.
        self.leads: bool | None = _restart.PASSED_ON.get("leads")
        # Whether it is the first host.
        self.has_asked = False
        self.has_taken_over: bool = _restart.PASSED_ON.get("has_taken_over", False)
        self.jobs: list[Lead] = []
        self.has_waited_in_vain = False
        # The job in which all other scripts stand by.
        self.alone_since: Lead | None = None
        # Of each job before the restart: the watcher's number for it, its run, and its series.
        self.replayed: list[tuple[int, int, int | None]] = _restart.PASSED_ON.get("jobs", [])
        # The script's standard output, while it goes through what it has printed already.
        self.stdout: int | None = _restart.PASSED_ON.get("stdout")


_SCRIPT = _Script()


def is_first_host() -> bool:
    """True in just one of the scripts that a launcher has started together.

    Use it to print or to write once. With `hosts=`, ask the `Job` instead.
    """
    return answer_is_first(lambda: _engine.place({}))


def answer_is_first(place: Callable[[], _engine.Place]) -> bool:
    """The answer holds for the rest of the launch."""
    if not _SCRIPT.has_asked and _SCRIPT.jobs and _SCRIPT.jobs[-1]._caller[0] == os.getpid():
        job = _SCRIPT.jobs[-1].outermost()
        job._heed(patiently(lambda: ask_of(job.number, "settle_driver")))
    _SCRIPT.has_asked = True
    return place().is_first if _SCRIPT.leads is None else _SCRIPT.leads


def is_alone() -> bool:
    return _SCRIPT.alone_since is not None


def has_waited_in_vain() -> bool:
    """Whether no other script has answered within `start_wait`, nor since."""
    return _SCRIPT.has_waited_in_vain


def _alone_for(company: Any) -> str | None:
    """The path of a `Company::Alone`, as in lead.rs."""
    return company["Alone"] if isinstance(company, dict) else None


def guard_script() -> None:
    _guard.take_on(_leave_own_code)


def _leave_own_code(bar: Bar) -> NoReturn:
    """In place of a change that the guard has refused."""
    job, leaving = _SCRIPT.jobs[-1].outermost(), sys.exc_info()[1]
    with paused():
        if bar.why == "driver_lost":
            stop_without_driver()
        if bar.why != "not_first":
            job.fail_all(bar.in_words())
        if isinstance(leaving, (SystemExit, KeyboardInterrupt, *_OURS)) and not _is_well(leaving):
            # It was only tidying up on its way out.
            raise leaving
        if job._has_ended:
            # It is in an exit handler.
            raise SystemExit(int(hasattr(sys, "last_value") or job._left_with != "end"))
        job.stand_by(bar.in_words(), stopped_at=bar.path)


def _is_well(leaving: BaseException) -> bool:
    return isinstance(leaving, SystemExit) and not leaving.code


class Lead:
    """One job's part in that. A job within another's `with` block goes by the outer one's notes."""

    def __init__(self, place: _engine.Place, publish: Callable[[], None]) -> None:
        self._publish = publish
        self._place, self._caller = place, (os.getpid(), threading.get_ident())
        self._is_open = self._has_ended = False
        mine = [it for it in _SCRIPT.jobs if it._caller == self._caller]
        self._outer = next((it for it in mine if it._is_open), None)
        self.number = self._run = 0
        self._series: _engine.Series | None = None
        self.is_guest = False
        self._left_with: _Reached = "end"
        for job in () if self._outer or is_alone() else mine:
            job._end(waits=True, reached="next_job")
        if is_alone():
            self._place, self._outer = place.alone(), _SCRIPT.alone_since
        # The run that this job had before the restart, and the engine's list of its hosts.
        self.earlier_run: int | None = None
        self.earlier_series: int | None = None
        if len(_SCRIPT.jobs) < len(_SCRIPT.replayed):
            self.number, self.earlier_run, self.earlier_series = _SCRIPT.replayed[len(_SCRIPT.jobs)]

    def enter(self, run: int, series: _engine.Series, command: str, **job: Any) -> None:
        """The keywords are fields of `Description` in job.rs."""
        if self.earlier_run is None:
            place = {**self._place._asdict(), "command": command}
            if self._place.launch and _SCRIPT.leads is not None:
                place["is_first"] = _SCRIPT.leads
            fields = {
                "job": {**job, "run": run, "process": os.getpid(), "working": os.getcwd()},
                "place": None if self._outer else place,
                "has_asked": _SCRIPT.has_asked,
                "logs": files_of_loggers(),
            }
            if (number := ask("enter", has_waited=False, **fields)) is None:
                warn(f"the same command is still running in {job['state']}, so this one waits")
            while number is None:
                time.sleep(_WAIT_SECONDS)
                number = ask("enter", has_waited=True, **fields)
            self.number = number
        self._is_open, self._run, self._series = True, run, series
        if not _SCRIPT.jobs:
            atexit.register(_end_jobs)
        _SCRIPT.jobs.append(self)
        if not self._outer:
            self._heed(ask_of(self.number, "role"))
            self._refuse_early_changes()

    def outermost(self) -> Lead:
        return self._outer or self

    def _refuse_early_changes(self) -> None:
        """Above the first block, no script's watcher knows of the other hosts."""
        path = ask_of(self.number, "changed_early")
        if path and not self._place.is_first:
            message = (
                f"{self._place.name} has changed {path} above the `with` block, though only the "
                "first host's script may. Do that inside the block, under `if job.is_first_host:`, "
                "or name in host_path= what is each host's own"
            )
            if self.is_guest:
                raise JobAborted(message)
            self.fail_all(message)

    def stand_by_if_it_may_write(self) -> None:
        """Through a file that it has opened above the block."""
        if _SCRIPT.leads is False and (path := ask_of(self.number, "opened_early")):
            cause = Bar("not_first", path).in_words()
            _guard.end_after(lambda: self.outermost().stand_by(cause, stopped_at=path))

    @contextmanager
    def standing_by_if_storage_fails(self) -> Iterator[None]:
        """The others can do without a follower. To exit would have a launcher end them too."""
        try:
            yield
        except OSError as error:
            if _SCRIPT.leads is not False or not is_trouble(error):
                raise
            cause = f"its storage has failed: {error}"
            warn(f"{self._place.name} stands idle, since {cause}")
            _guard.end_after(lambda: self.outermost().stand_by(cause, has_missed_work=True))

    def fail_all(self, message: str) -> NoReturn:
        ask_of(self.outermost().number, "fail_all", message=message)
        raise JobAborted(message)

    def set_out(self) -> None:
        """In the lead, refuses a script that has taken up a file of an earlier launch's."""
        if path := ask_of(self.number, "set_out"):
            self.fail_all(Bar("written", path).in_words())

    def leads(self) -> bool:
        """Fails if the job has, or if another command's script has taken it over."""
        return bool(ask_of(self.outermost().number, "role")["leads"])

    def keep_company(self, patience: float) -> None:
        """After a note. If the other scripts have stopped at a change, the lead goes on alone."""
        job = self.outermost()
        if not is_alone():
            patience = min(patience, _WAIT_SECONDS) if has_waited_in_vain() else patience
            company = ask_of(job.number, "company", stopped_at=None, patience=patience)
            _SCRIPT.has_waited_in_vain |= patience >= self._place.start_wait
            _SCRIPT.has_waited_in_vain &= company == "Unheard"
            if not (path := _alone_for(company)):
                return
            _SCRIPT.alone_since = job
            job._has_ended = False
            if _SCRIPT.leads:
                warn(f"the other hosts stand idle, since {Bar('not_first', path).in_words()}")
        if not ask_of(job.number, "role")["leads"]:
            _guard.end_after(lambda: job.stand_by("", has_missed_work=True))

    def stand_by(
        self, cause: str, *, stopped_at: str | None = None, has_missed_work: bool = False
    ) -> NoReturn:
        """Follows the lead's notes to its end. It has not changed the path `stopped_at`."""
        while True:
            fields = {"is_past_step": not has_missed_work, "may_lead": False}
            role = outlasting(partial(ask_of, self.number, "await_note", **fields))
            self._heed(role)
            if "exit" in role["reached"]:
                raise SystemExit(role["reached"]["exit"])
            reached = _unless_failed(role["reached"])
            if reached == "end" and not self._is_open:
                raise SystemExit(0)
            if reached == "end":
                self._is_open = False
                if not has_missed_work:
                    self._publish()
                continue
            company = partial(ask_of, self.number, "company", stopped_at=stopped_at, patience=0)
            if stopped_at and _alone_for(company()):
                _SCRIPT.alone_since = self
            if not is_alone() and reached == "next_job":
                raise JobAborted(f"{self._place.name} has left the job, since {cause}")
            if not (is_alone() or has_missed_work):
                warn(f"{self._place.name} stands idle, since {cause}")
            has_missed_work = True

    def meet(self, step: int, decide: Callable[[], Any]) -> Any:
        """Before a step. Returns what the lead has decided about it."""
        if len(_SCRIPT.jobs) >= len(_SCRIPT.replayed):
            _restore_stdout()
        self._end_stretch()
        job, has_followed = self.outermost().number, _SCRIPT.leads is False
        role = ask_of(job, "await_note", is_past_step=True, may_lead=True)
        self.outermost()._heed(role)
        if has_followed and _SCRIPT.leads:
            # Only a lead records what the step's reads are held against.
            patiently(self.set_out)
            self._end_stretch()
        reached = role["reached"] or ask_of(job, "leave_note", reached={"step": decide()})
        if "step" not in _unless_failed(reached):
            raise JobAborted(f"the first host's script has left the job before step {step}")
        return reached["step"]

    def _end_stretch(self) -> None:
        """Before a step, or as the script exits."""
        try:
            patiently(lambda: ask_of(self.number, "end_stretch", imports=_imports()))
        except JobAborted as error:
            _SCRIPT.jobs[-1].fail_all(str(error))

    def leave(self, error: BaseException | None) -> None:
        """At the end of the `with` block."""
        self._spare_follower(error)
        self._is_open, self._left_with = False, self._reached_by(error)
        if not self._outer:
            ask_of(self.number, "leave_block", reached=self._left_with)

    def _reached_by(self, error: BaseException | None) -> _Reached:
        """What the lead tells the others as it leaves. With None, they take it for lost."""
        if isinstance(error, SystemExit):
            # A signal's handler exits with 128 and its number, and may have removed itself first.
            signals = [it for it in _STOP_SIGNALS if error.code == 128 + it]
            is_handled = any(map(_stops.is_handled_by_script, signals))
            if error.code == STOPPED or is_handled or signals and not _SCRIPT.has_taken_over:
                return None
            return {"exit": _exits.status_of(error)} if error.code else "end"
        if error is None:
            return "end"
        if not isinstance(error, Exception):
            return None
        # Another host may do better. But what has ended two leads in a row would end all.
        if isinstance(error, (OSError, MemoryError, *_OURS)) and not _SCRIPT.has_taken_over:
            with suppress(OSError, JobAborted):
                if not ask_of(self.outermost().number, "has_driver"):
                    return None
        return {"failure": f"{type(error).__name__}: {error}".encode(errors="replace").decode()}

    def _spare_follower(self, error: BaseException | None) -> None:
        """Its error may come of files that the lead was changing. If not, the lead has it too."""
        if not isinstance(error, Exception) or isinstance(error, _OURS):
            return
        found = ask("refused_update")
        bar = found and Bar(**found)
        if bar and bar.why == "not_first":
            job = self.outermost()
            _guard.end_after(lambda: job.stand_by(bar.in_words(), stopped_at=bar.path))
        if bar and bar.why == "driver_lost":
            stop_without_driver()
        if bar:
            warn(bar.in_words())
        if _SCRIPT.leads is False and WATCHER.is_watching and self._has_lead_changed_files():
            cause = f"its script has failed while the first host's changed files: {error!r}"
            _guard.end_after(lambda: self.outermost().stand_by(cause))

    def _has_lead_changed_files(self) -> bool:
        return bool(ask_of(self.outermost().number, "has_changed_files"))

    def stand_by_if_behind(self) -> None:
        """For a follower whose step, or what it has read for that, differs from the lead's."""
        if not self.is_guest and _SCRIPT.leads is False and self._has_lead_changed_files():
            cause = "its step differs from the first host's, perhaps for files that have changed"
            warn(f"{self._place.name} stands idle, since {cause}")
            _guard.end_after(lambda: self.outermost().stand_by(cause, has_missed_work=True))

    def _end(self, *, waits: bool, reached: _Reached = "end") -> None:
        """Before the script's next job, or as it exits."""
        if not (self._has_ended or self._outer):
            self._has_ended = True
            role = ask_of(self.number, "end", waits=waits, reached=reached)
            if waits and self._place.launch:
                self._heed(role)
                _unless_failed(role["reached"])
                if role["leads"] and not role["reached"]:
                    ask_of(self.number, "end", waits=False, reached=reached)
                if reached == "next_job":
                    self.keep_company(self._place.start_wait)

    def _end_well(self) -> None:
        """At the exit. The driver may yet be lost in what this script has left to it."""
        try:
            with paused():
                # The script may have removed the state folder by now.
                with suppress(OSError):
                    self._end_stretch()
                if _SCRIPT.has_asked and _SCRIPT.leads is False:
                    self._end(waits=True)
        except (JobAborted, OSError, SystemExit, KeyboardInterrupt):
            # Python would drop it, and exit with 0.
            _guard.end_after(_raise_again)

    def _heed(self, role: dict[str, Any]) -> None:
        self.is_guest = role["is_guest"]
        if self._place.launch is None or len(_SCRIPT.jobs) < len(_SCRIPT.replayed):
            return
        if role["leads"] and _SCRIPT.leads is False:
            warn(f"the first host is lost, so {self._place.name} takes its place")
            _SCRIPT.has_taken_over = True
        _SCRIPT.leads = role["leads"]


def _imports() -> dict[str, list[str]]:
    """As `Imports` in first_versions.rs."""
    folders = [it for it in (*sys.path, *sys.path_importer_cache) if isinstance(it, str)]
    imports = {
        "sources": list(read_sources().values()),
        "folders": list(filter(is_own_file, folders)),
        "installed": [sysconfig.get_path("stdlib"), os.path.dirname(__file__)]
        + [it for it in sys.path if is_installed_file(f"{it}/")],
    }
    return {
        kind: [os.path.normpath(it) for it in map(str, paths) if it.isprintable()]
        for kind, paths in imports.items()
    }


def _raise_again() -> NoReturn:
    raise  # noqa: PLE0704


def _end_jobs() -> None:
    error = getattr(sys, "last_value", None)
    if (
        error
        and _SCRIPT.jobs[-1]._caller[0] == os.getpid()
        and _SCRIPT.jobs[-1]._left_with == "end"
    ):
        with suppress(JobAborted, OSError), paused():
            _SCRIPT.jobs[-1]._spare_follower(error)
    for job in _SCRIPT.jobs:
        if job._caller[0] == os.getpid():
            if not error and job._left_with == "end":
                job._end_well()
                if job is _SCRIPT.jobs[-1].outermost() and _is_exit_told():
                    continue
            with suppress(JobAborted, OSError):
                job._end(waits=False, reached=job._reached_by(error) if error else job._left_with)


def _is_exit_told() -> bool:
    """Whether the watcher tells the other scripts of it, with its status."""
    return bool(_SCRIPT.leads and _guard.is_guarded())


def _unless_failed(reached: Any) -> Any:
    if isinstance(reached, dict) and "failure" in reached:
        raise JobAborted(f"the first host's script has failed: {reached['failure']}")
    if isinstance(reached, dict) and "exit" in reached:
        raise JobAborted(f"the first host's script has failed: it exits with {reached['exit']}")
    return reached


def changed_path() -> str | None:
    """The first shared path that this script has changed."""
    paths = (ask_of(job.number, "first_change") for job in _SCRIPT.jobs)
    return next(filter(None, paths), None)


def replay(variables: dict[str, str | None]) -> None:
    """Starts the script again, to come back by the saved steps. Returns only if it cannot."""
    if _restart.is_possible() and not changed_path():
        jobs = [(it.number, it._run, it._series and it._series.keep()) for it in _SCRIPT.jobs]
        ask("restart")
        _restore_stdout()
        sys.stdout.flush()
        if not os.isatty(1):
            _silence_stdout()
        role = {"leads": _SCRIPT.leads, "has_taken_over": _SCRIPT.has_taken_over}
        _restart.start_again(variables, jobs=jobs, stdout=_SCRIPT.stdout, **role)
        _restore_stdout()


def _silence_stdout() -> None:
    _SCRIPT.stdout = os.dup(1)
    os.set_inheritable(_SCRIPT.stdout, True)
    with open(os.devnull, "wb") as nowhere:
        os.dup2(nowhere.fileno(), 1)


def _restore_stdout() -> None:
    if _SCRIPT.stdout is not None:
        sys.stdout.flush()
        os.dup2(_SCRIPT.stdout, 1)
        os.close(_SCRIPT.stdout)
        _SCRIPT.stdout = None
