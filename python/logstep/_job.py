"""A job: steps that are each saved, and an output that appears when the last is done."""

from __future__ import annotations

import atexit
import os
import sys
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Callable, Iterable

from . import _engine, _salt, _stops
from ._calls import Step
from ._dispatcher import workers
from ._errors import JobFailed, warn
from ._identity import Identity
from ._inherited import refuse_lost_pools
from ._keys import Key
from ._output import Output
from ._result import Result
from ._worker import serve

_NOTHING: Any = object()


class Job:
    """Runs steps on this machine, or on every host that runs the same script.

    Use it in a `with` block. When that ends without an error, the folder `output` appears, with the
    last step's pairs for `logstep.read`. Each step is saved in `state`, by default `output.state`,
    so the same script goes on after the last step that finished.

    The other keywords are the command's cluster options, such as `nodes=4`, `memory="2GiB"` or
    `save_every="5m"`. Under `srun` none are needed. With `overwrite=True`, a step that has changed is
    done again instead of being refused, and so are the steps that its new result changes.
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
        self._is_open = False
        # Its date tells the files that steps have written from inputs that were added afterwards.
        self._ended = Path(self._state, "ended")
        self._has_worked = False
        # A step that was reused though it may have gone through a set in another order.
        self._step_of_other_salt: int | None = None

    @property
    def is_first_host(self) -> bool:
        """True in just one of the scripts that were started together, so as to print or write once."""
        return self._place.is_first

    @cached_property
    def _place(self) -> _engine.Place:
        return _engine.place(self._options)

    def __enter__(self) -> Job:
        self._destination = Output(self._output, self._state)
        if self._destination.exists() and not any(Path(self._state).glob("step-*")):
            raise JobFailed(f"{self._output} exists and is not this job's output: remove it")
        _stops.heed()
        self._is_open, self._script = True, os.getpid()
        self._series = _engine.Series(self._options)
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if os.getpid() != self._script:
            # A fork of the script is on its way out.
            return
        self._is_open = False
        self._series.close()
        if self._has_worked:
            self._mark_end()
            # The script may go on to write a summary beside its tasks' outputs.
            atexit.register(self._mark_end)
        if isinstance(error, KeyboardInterrupt):
            _stops.stop()
        if isinstance(error, SystemExit) and not error.code and self._results:
            # Nothing tells whether the latest step was meant to be the last.
            raise JobFailed(
                f"the script exits with status 0 inside the `with` block, before {self._output} is "
                "made: leave the block first. Its steps are saved"
            ) from None
        if error is None and self._results:
            self._destination.publish(self._results[-1], self._place if self._overwrites else None)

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
                cannot share, or has changed since work that depends on it was saved.
            SystemExit: With status 75, once the work is saved, after Ctrl-C or SIGTERM.
        """
        if not self._is_open:
            raise RuntimeError("use the Job in a `with` block")
        extra = () if shared is _NOTHING else (shared,)
        items = tasks if isinstance(tasks, Result) else list(tasks)
        number = len(self._results) + 1
        folder = os.path.join(self._state, f"step-{number}")
        parts = {"tasks": items, "map": map, "combine": combine, "reduce": reduce, "shared": extra}
        step = Step(items, map, combine, reduce, extra, chunksize)
        identity = Identity(parts, number, self._state, self._output, self._ended, chunksize)

        is_saved = (
            self._still_holds(folder, identity) if self._overwrites else os.path.exists(folder)
        )
        if self._series.must_run(is_saved):
            self._launch(step, identity, folder, is_saved)
        try:
            result = Result(folder, identity.classes)
        except OSError as error:
            raise JobFailed(
                f"{self._place.name} cannot read the result of step {number}: {error}. Check this "
                f"host's mount. If other hosts cannot read it either, remove {folder} and "
                f"{folder}.state, and run the script again"
            ) from error
        if changes := identity.changes_from(result._settings, but_for_sets=True):
            raise JobFailed(
                f"step {number} is saved in {folder}, but since then {changes}: undo that, choose "
                "another output, or pass overwrite=True to do the step again"
            )
        if identity.changes_from(result._settings):
            self._step_of_other_salt = number
        if is_saved:
            print(f"logstep: step {number} is reused from {folder}", file=sys.stderr)
        self._results.append(result)
        return result

    def _still_holds(self, folder: str, identity: Identity) -> bool:
        """If not, the engine decides what to discard, together with the other hosts."""
        try:
            saved = Result(folder)
            saved._check_sizes()
        except (OSError, ValueError, JobFailed):
            return False
        if changes := identity.changes_from(saved._settings):
            warn(f"step {len(self._results) + 1} no longer holds, since {changes}")
        return not changes

    def _launch(self, step: Step, identity: Identity, folder: str, is_saved: bool) -> None:
        if self._step_of_other_salt and identity.uses_sets():
            raise JobFailed(
                f"step {self._step_of_other_salt} saw sets in another order than this one would: "
                f"use sorted lists for sets of objects, {_salt.REMEDY}, and pass overwrite=True"
            )
        refuse_lost_pools(identity.packages)
        watch = identity.watch()

        def prepare() -> None:
            watch.protect_arrays()
            identity.inputs.note_writes()
            identity.opened.listen()

        if not is_saved:
            self._has_worked = True
            self._ended.unlink(missing_ok=True)
            self._destination.note_unfinished()
        with workers(prepare, partial(serve, step, watch, identity.opened), identity.locks) as address:
            self._series.run_step(
                [
                    f"--output={folder}",
                    f"--workers={address}",
                    f"--tasks={step.task_count()}",
                    *(f"--setting={name}={value}" for name, value in identity.settings.items()),
                ]
            )

    def _mark_end(self) -> None:
        with suppress(OSError):
            self._ended.touch()
