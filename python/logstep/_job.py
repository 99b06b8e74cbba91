"""A job: steps that are each saved, and an output that appears when the last is done."""

from __future__ import annotations

import atexit
import os
import sys
from contextlib import suppress
from functools import cached_property, partial
from typing import Any, Callable, Iterable

from . import _engine, _salt, _script_reads, _stops
from ._calls import Step
from ._causes import Causes
from ._dispatcher import workers
from ._errors import JobFailed, reporting_storage, say, warn
from ._fingerprint import texts_in
from ._first_host import FirstHost, Phase
from ._identity import EARLIER, RUN, Identity, version_of
from ._inherited import refuse_lost_pools
from ._keys import Key
from ._life import Lives
from ._made import Made
from ._objects import is_a
from ._outline import Outline
from ._output import Output
from ._presence import Presence
from ._result import LIST, REPAIR, Result
from ._rewritten import Rewritten
from ._runs import Runs
from ._storage import digest, exists, patiently, refresh_name, wait_for
from ._worker import serve

_NOTHING: Any = object()
_CACHE_SECONDS = 4
_TABLES = "pandas.DataFrame", "polars.DataFrame", "dask.dataframe.DataFrame"
# The state folders of the jobs that this script has finished. Its own first host may still be in one.
_FINISHED: set[str] = set()


class Job:
    """Runs steps on this machine, or on every host that runs the same script.

    Use it in a `with` block. When that ends without an error, the folder `output` appears, with the
    last step's pairs for `logstep.read`. Each step is saved in `state`, by default `output.state`,
    so the same script goes on after the last step that finished.

    The other keywords are the command's cluster options, such as `nodes=4`, `memory="2GiB"` or
    `save_every="5m"`. Under `srun` none are needed. With `overwrite=True`, a finished job is run again.
    In an unfinished one, a step that has changed is done again instead of being refused, and so are
    the steps after it.
    """

    def __init__(
        self,
        output: str | os.PathLike[str],
        *,
        state: str | os.PathLike[str] | None = None,
        **cluster_options: Any,
    ) -> None:
        self._output = os.path.abspath(output)
        self._state = os.path.abspath(state or f"{self._output}.state")
        self._options = cluster_options
        self._overwrites = bool(cluster_options.get("overwrite"))
        self._results: list[Result] = []
        # For each of those.
        self._made: list[Made] = []
        self._is_superseded: list[Callable[[], bool]] = []
        self._is_open = False
        self._outline = Outline()
        self._first_host = FirstHost(self._state)
        self._has_worked = False
        # As the latest step that has been reused or launched sees them.
        self._lives: Lives | None = None
        # A step that was reused though it may have gone through a set in another order.
        self._step_of_other_salt: int | None = None

    @property
    def is_first_host(self) -> bool:
        """True in just one of the scripts that were started together, so as to print or write once.

        The next step waits for that script.
        """
        self._first_host.asked_in(sys._getframe(1))
        return self._place.is_first

    @cached_property
    def _place(self) -> _engine.Place:
        return _engine.place(self._options)

    @reporting_storage()
    @_script_reads.paused()
    def __enter__(self) -> Job:
        _stops.heed()
        self._first_host.prepare(self._place)
        patiently(self._begin)
        patiently(lambda: self._first_host.open(self._place, self._run))
        self._presence = Presence(self._state)
        self._rewritten = Rewritten(self._state, self._run, self._place.rank)
        if self._place.launch and not self._was_finished:
            _script_reads.before_emptying[self] = lambda path: self._rewritten.before_write(
                path, len(self._results) + 1
            )
        self._is_open, self._script = True, os.getpid()
        self._series = _engine.Series(self._options)
        return self

    def _begin(self) -> None:
        self._runs = Runs(self._state, self._output)
        self._destination = Output(self._output, self._state, self._runs, self._overwrites)
        self._run = self._runs.choose(
            self._place if self._overwrites else None, self._first_steps_run
        )
        self._destination.leave_view(self._run, self._place)
        self._was_finished = self._run <= self._runs.last_finished()

    @reporting_storage()
    @_script_reads.paused()
    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if os.getpid() != self._script:
            # A fork of the script is on its way out.
            return
        self._is_open = False
        self._series.close()
        self._presence.close()
        _script_reads.before_emptying.pop(self, None)
        self._first_host.tell(phase=Phase.PUBLISHING)
        try:
            self._end(error)
            if error is None and self._place.launch:
                _FINISHED.add(self._state)
        finally:
            self._first_host.close(error)

    def _end(self, error: BaseException | None) -> None:
        self._note_missing_files()
        if self._lives:
            self._lives.mark("script")
            # The script may go on to write a summary beside its tasks' outputs.
            atexit.register(self._lives.mark_exit)
        if isinstance(error, KeyboardInterrupt):
            _stops.stop()
        if isinstance(error, SystemExit) and not error.code and self._results:
            # Nothing tells whether the latest step was meant to be the last.
            raise JobFailed(
                f"the script exits with status 0 inside the `with` block, before {self._output} is "
                "made: leave the block first. Its steps are saved"
            ) from None
        if error is None and self._results:
            try:
                patiently(self._publish)
            except (JobFailed, OSError):
                # A quicker host's script is free to remove the state folder once it has left.
                is_there = self._place.launch and self._destination.is_result(self._results[-1])
                if not (is_there and wait_for(self._runs.is_removed, _CACHE_SECONDS)):
                    raise

    def _note_missing_files(self) -> None:
        """Without that note the next launch may be refused, so one host's is enough."""
        if self._has_worked and self._place.is_first:
            with suppress(OSError, JobFailed):
                for made in self._made:
                    made.note_missing()

    def _first_steps_run(self) -> int:
        first = os.path.join(self._state, "step-1")
        return int(Result(first)._settings[RUN]) if exists(first) else 0

    def _publish(self) -> None:
        self._runs.check_folder()
        # A script that has added a step to a finished job.
        extends = self._was_finished and self._has_worked
        for number, is_superseded in enumerate(self._is_superseded, 1):
            if is_superseded() or extends and self._lives.has_next_run_written(number):
                raise JobFailed(
                    f"another script has done step {number} again in another way, and has written "
                    "over its files while this one ran: run one at a time, with overwrite=True"
                )
        for number, made in enumerate(self._made, 1):
            made.look_after_step()
            if made.is_outdated():
                raise JobFailed(
                    f"another host's script has removed files that the saved step {number} had "
                    "made: pass overwrite=True to do the work again"
                )
        self._destination.publish(self._results[-1], self._run, self._place)
        if self._overwrites:
            self._runs.note_leaving(self._run, self._place)
        if self._was_finished and not self._has_worked:
            remedy = (
                "This host seems to have come late to the launch that made it"
                if self._overwrites
                else "Pass overwrite=True to run the job again"
            )
            warn(
                f"{self._output} is the output of an earlier run. Installed packages, and what "
                f"only other programs read, were not compared. {remedy}"
            )

    @reporting_storage()
    @_script_reads.paused()
    def run(
        self,
        tasks: Iterable[Any],
        *,
        map: Callable[..., Iterable[tuple[Key, Any]]] | None = None,
        combine: Callable[..., Any] | None = None,
        reduce: Callable[..., Any] | None = None,
        shared: Any = _NOTHING,
        chunksize: int | None = None,
    ) -> Result:
        """Runs one step, unless it is saved already.

        Args:
            tasks: A sequence, or an earlier step's result, whose pairs are then the tasks.
            map: `map(task)` yields `(key, value)`. Keys are bytes, strings, integers or tuples of
                those. Values are anything that pickles, and count as they are when yielded.
                Without it, the tasks are the pairs.
            combine: `combine(key, values)` returns one value in place of several that neighbouring
                tasks made, before they travel.
            reduce: `reduce(key, values)` returns the key's value. `values` is a list, in the order
                of the tasks. Without it, every pair is kept.
            shared: Passed to all three as a last argument. Its NumPy arrays are held once on each
                host, and are read-only.
            chunksize: How many items of a sequence a worker takes at once. By default it is 1 for
                up to 16,384 items, 8 for a million, and 79 for a hundred million.

        Raises:
            JobFailed: A function raised an exception on every attempt, uses something that workers
                cannot share, or has changed since work that depends on it was saved. The function's
                exception is its `__cause__`.
            SystemExit: With status 75, once the work is saved, after Ctrl-C or SIGTERM.
        """
        if not self._is_open:
            raise RuntimeError("use the Job in a `with` block")
        if is_a(tasks, *_TABLES):
            raise TypeError(
                "`tasks` is a DataFrame, which would be taken column by column: pass a list of its "
                'rows or slices, such as `table.to_dict("records")`'
            )
        extra = () if shared is _NOTHING else (shared,)
        items = tasks if isinstance(tasks, Result) else list(tasks)
        number = len(self._results) + 1
        folder = os.path.join(self._state, f"step-{number}")
        parts = {"tasks": items, "map": map, "combine": combine, "reduce": reduce, "shared": extra}
        step = Step(items, map, combine, reduce, extra, chunksize)
        patiently(self._runs.check_folder)
        if isinstance(tasks, Result) and (spare := patiently(self._destination.spare_from_step)):
            patiently(lambda: spare(os.path.join(tasks._folder, LIST)))
        first_hosts = patiently(
            lambda: self._first_host.meet(number, lambda: self._run <= self._runs.last_finished())
        )
        if self._place.launch:
            patiently(lambda: self._rewritten.update(number))
        for made in self._made:
            patiently(made.look_after_step)
        lives = patiently(
            lambda: Lives(
                self._state, self._output, self._run, number, lambda: not self._place.launch
            )
        )
        context, code = patiently(lambda: self._context(chunksize, lives)), self._outline.so_far()
        identity = patiently(
            lambda: Identity(
                parts, number, context, code, lives, self._options, first_hosts, self._rewritten
            )
        )
        self._first_host.tell(changed=identity.opened.changed_files(), phase=Phase.COMPARED)

        discards = patiently(lambda: self._look_at_saved(folder, identity, lives))
        if discards and not self._has_worked:
            patiently(lambda: self._refuse_if_in_use(number, folder, identity))
        if self._overwrites:
            is_saved = patiently(lambda: self._holds(folder, identity, explains=True))
        else:
            is_saved = patiently(lambda: exists(folder))
        repair, is_damaged = patiently(lambda: self._repair_of(folder, identity, lives))
        is_saved = is_saved and not is_damaged
        if self._series.must_run(is_saved):
            self._launch(step, identity, folder, lives, is_saved, repair, is_damaged)
            # A client may remember the folder that has just been replaced.
            patiently(lambda: wait_for(lambda: exists(os.path.join(folder, LIST)), _CACHE_SECONDS))
        try:
            result = patiently(lambda: Result(folder, identity.classes, state=self._runs.state))
        except (OSError, ValueError) as error:
            raise JobFailed(
                f"{self._place.name} cannot read the result of step {number}: {error}. Check this "
                f"host's mount. If other hosts cannot read it either, remove {folder} and "
                f"{folder}.state, and run the script again"
            ) from error
        if changes := identity.changes_from(result, but_for_sets=True):
            raise JobFailed(
                f"step {number} is saved in {folder}, but since then {changes}: undo that, choose "
                "another output, or pass overwrite=True to do the work again"
            )
        if result._repair and not result._repair.startswith(f"{result._content} "):
            raise JobFailed(
                f"step {number} was damaged, and has given other pairs when it was done again. Put "
                "back any files that it used as they were. Then remove the folders of this and all "
                f"later steps from {self._state}, and run the script again"
            )
        patiently(identity.draws.check)
        patiently(identity.opened.check_variables)
        if identity.changes_from(result):
            self._step_of_other_salt = number
        if is_saved:
            say(f"logstep: step {number} is reused from {folder}\n")
        self._results.append(result)
        self._made.append(identity.opened.made)
        self._is_superseded.append(identity.is_superseded)
        if self._place.is_first:
            self._presence.show(number)
        self._lives = lives
        self._note_missing_files()
        lives.mark_between_steps(True)
        self._first_host.tell(phase=Phase.PASSED)
        return result

    def _context(self, chunksize: int | None, lives: Lives) -> dict[str, str]:
        """A step may use files that the one before wrote, so equal pairs do not show that it holds."""
        context = {RUN: str(self._run)}
        for last in self._results[-1:]:
            # A repair has written its files again, and may have undone this step's work on them.
            repair = last._repair if last._repair and lives.may_earlier_step_write() else None
            settings = sorted(last._settings.items())
            context[EARLIER] = digest([settings, last._inputs, last._content, repair])
        if chunksize:
            context["tasks: chunksize"] = str(chunksize)
        return context

    def _look_at_saved(self, folder: str, identity: Identity, lives: Lives) -> bool:
        """Whether it is to go, and may be in use. Refuses another build's work on this run, and informs `lives`."""
        try:
            saved = Result(folder)
        except (FileNotFoundError, ValueError):
            return False
        if saved._settings.get(RUN) != str(self._run):
            return self._overwrites and not self._was_finished and self._state not in _FINISHED
        if not _engine.builds().items() <= saved._settings.items():
            remedy = f"remove {self._state}"
            if self._was_finished:
                remedy = f"pass overwrite=True, or else {remedy} and {self._output},"
            raise JobFailed(
                f"{folder} was saved by another build of logstep: use that one, or {remedy} to "
                "start again"
            )
        if self._overwrites and identity.changes_from(saved):
            lives.replaces = version_of(saved._settings, saved._inputs), digest(saved._list)
        return bool(lives.replaces)

    def _refuse_if_in_use(self, number: int, folder: str, identity: Identity) -> None:
        """Before a saved step is discarded. Quicker hosts may have done it again meanwhile."""

        def holds() -> bool:
            refresh_name(folder)
            return self._holds(folder, identity)

        if self._presence.is_shown_after(number) and not wait_for(holds, _CACHE_SECONDS):
            raise JobFailed(
                f"step {number} has changed, but the job in {self._state} is still running, so "
                "overwrite=True leaves it alone: stop it first. If you know that it is dead, as "
                f"after a machine has crashed, delete {self._presence.lock}"
            )

    def _holds(self, folder: str, identity: Identity, *, explains: bool = False) -> bool:
        """If not, the engine decides what to discard, together with the other hosts."""
        try:
            saved = Result(folder)
            saved._check_sizes()
        except (FileNotFoundError, ValueError, JobFailed):
            return False
        changes = identity.changes_from(saved)
        if changes and explains:
            warn(f"step {len(self._results) + 1} no longer holds, since {changes}")
        return not changes

    def _repair_of(self, folder: str, identity: Identity, lives: Lives) -> tuple[str | None, bool]:
        """The step's `REPAIR` setting, and whether that is new because the saved step is damaged.

        The engine then does the step again, once two hosts ask for that. The setting starts with the
        content that the step must have.
        """
        try:
            saved = Result(folder, state=self._runs.state)
        except (FileNotFoundError, ValueError):
            if lives.has_later_step():
                # So this one has been saved before.
                self._refuse_if_rewritten(folder, lives)
            return None, False
        if identity.changes_from(saved):
            return None, False
        if not (saved._confirm_damage() or self._overwrites and saved._incomplete_file()):
            return saved._repair, False
        self._refuse_if_rewritten(folder, lives)
        warn(f"{folder} is damaged, so that step is done again")
        return f"{saved._content} {digest([saved._list, saved._repair])}", True

    def _refuse_if_rewritten(self, folder: str, lives: Lives) -> None:
        if rewritten := lives.rewritten_later():
            raise JobFailed(
                f"{folder} is damaged, and is not done again, since a later step has rewritten "
                f"{min(rewritten)}. Put such files back as they were, remove the folders of this "
                f"and all later steps from {self._state}, and run the script again"
            )

    def _launch(
        self,
        step: Step,
        identity: Identity,
        folder: str,
        lives: Lives,
        is_saved: bool,
        repair: str | None,
        is_damaged: bool,
    ) -> None:
        if self._step_of_other_salt and identity.uses_sets():
            raise JobFailed(
                f"step {self._step_of_other_salt} saw sets in another order than this one would: "
                f"use sorted lists for sets of objects, {_salt.REMEDY}, and pass overwrite=True"
            )
        refuse_lost_pools(identity.packages)
        watch = identity.watch()

        inputs, opened = identity.inputs, identity.opened
        table = inputs.table(set().union(*map(texts_in, it)) for it in step.items_by_task())
        if read := set(_script_reads.paths()):
            lives.note_single_inputs(list(read & inputs.of_single_tasks()))

        spare = patiently(self._destination.spare_from_step)

        def prepare() -> None:
            watch.protect_arrays()
            inputs.listen()
            opened.listen(spare)

        self._lives = lives
        lives.mark_between_steps(False)
        lives.record_date()
        if not is_saved:
            self._has_worked = True
            patiently(self._destination.note_unfinished)
        arguments = [f"--output={folder}", f"--tasks={step.task_count()}"]
        arguments += [f"--setting={name}={value}" for name, value in identity.settings.items()]
        arguments += [f"--setting={REPAIR}={repair}"] if repair else []
        causes = Causes(folder)
        try:
            work = partial(serve, step, watch, identity.draws, inputs, opened, causes, self._state)
            with workers(prepare, work, identity.locks) as at:
                self._series.run_step(
                    [*arguments, f"--workers={at}"],
                    [inputs.digest() or "", table],
                    overwrites=is_damaged,
                )
            causes.forget()
        except JobFailed as error:
            if f"{folder} exists and is not this job's output" in str(error):
                raise JobFailed(
                    f"{folder} has no log to show that it may be replaced, as after serial=True: "
                    f"remove the folders of this and all later steps from {self._state}, and run "
                    "the script again"
                ) from None
            # This host's engine may have woken from a pause to find that the others have finished.
            if is_damaged or not (self._place.launch and self._holds(folder, identity)):
                raise error from causes.find(str(error))
        finally:
            lives.mark("step")
