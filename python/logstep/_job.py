"""A job: steps that are each saved, and an output that appears when the last is done."""

from __future__ import annotations

import atexit
import os
import secrets
import shutil
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, Iterable

from . import _engine
from ._calls import Step
from ._dispatcher import workers
from ._errors import JobFailed
from ._identity import Identity
from ._inherited import refuse_lost_pools
from ._keys import Key
from ._result import Result
from ._worker import serve

_NOTHING: Any = object()


class Job:
    """Runs steps on this machine, or on every host that runs the same script.

    Use it in a `with` block. When that ends without an error, the folder `output` appears, with the
    last step's pairs for `logstep.read`. Each step is saved in `state`, by default `output.state`,
    so the same script goes on after the last step that finished.

    The other keywords are the command's cluster options, such as `nodes=4`, `memory="2GiB"` or
    `save_every="5m"`. Under `srun` none are needed.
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
        self._results: list[Result] = []
        self._is_open = False
        # Its date tells the files that steps have written from inputs that were added afterwards.
        self._ended = Path(self._state, "ended")
        self._has_worked = False

    def __enter__(self) -> Job:
        if self._has_output() and not any(Path(self._state).glob("step-*")):
            raise JobFailed(f"{self._output} exists and is not this job's output: remove it")
        self._is_open = True
        self._series = _engine.Series(self._options)
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._is_open = False
        self._series.close()
        if self._has_worked:
            self._mark_end()
            # The script may go on to write a summary beside its tasks' outputs.
            atexit.register(self._mark_end)
        if error_type is None and self._results:
            self._publish(self._results[-1])

    def run(
        self,
        tasks: Iterable[Any],
        *,
        map: Callable[..., Iterable[tuple[Key, Any]]] | None = None,
        combine: Callable[..., Any] | None = None,
        reduce: Callable[..., Any] | None = None,
        shared: Any = _NOTHING,
    ) -> Result:
        """Runs one step, unless it is saved already.

        Args:
            tasks: A sequence, or an earlier step's result, whose pairs are then the tasks.
            map: `map(task)` yields `(key, value)`. Keys are bytes, strings, integers or tuples of
                those. Values are anything that pickles, and must not be changed once yielded.
                Without it, the tasks are the pairs.
            combine: `combine(key, values)` returns one value in place of several that neighbouring
                tasks made, before they travel.
            reduce: `reduce(key, values)` returns the key's value. `values` is a list, in the order
                of the tasks. Without it, every pair is kept.
            shared: Passed to all three as a last argument. Its NumPy arrays are held once on each
                host, and are read-only.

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
        identity = Identity(parts, number, self._state, self._output, self._ended)

        is_saved = os.path.exists(folder)
        if self._series.must_run(folder):
            self._launch(Step(items, map, combine, reduce, extra), identity, folder)
        result = Result(folder, identity.classes)
        if changes := identity.changes_from(result._settings):
            raise JobFailed(
                f"step {number} is saved in {folder}, but since then {changes}: undo that, choose "
                f"another output, or remove {self._output} and {self._state} to start again"
            )
        if is_saved:
            print(f"logstep: step {number} is reused from {folder}", file=sys.stderr)
        self._results.append(result)
        return result

    def _launch(self, step: Step, identity: Identity, folder: str) -> None:
        refuse_lost_pools(identity.packages)
        watch = identity.watch()

        def prepare() -> None:
            watch.protect_arrays()
            identity.inputs.note_writes()

        if not os.path.exists(folder):
            self._has_worked = True
            self._ended.unlink(missing_ok=True)
        with workers(prepare, lambda node: serve(node, step, watch)) as address:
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

    def _has_output(self) -> bool:
        """An empty folder, as a workflow manager makes, is none."""
        if os.path.isdir(self._output):
            return bool(os.listdir(self._output))
        return os.path.lexists(self._output)

    def _publish(self, last: Result) -> None:
        """Every host may be at this. The first rename wins, and all then check what it put there."""
        if not self._has_output():
            draft = f"{self._output}.{secrets.token_hex(8)}"
            try:
                shutil.copytree(last._folder, draft, copy_function=_link_or_copy)
                _sync(draft)
                os.rename(draft, self._output)
            except OSError:
                shutil.rmtree(draft, ignore_errors=True)
                if not self._has_output():
                    raise
        _sync(os.path.dirname(self._output))
        published = Result(self._output)
        published._check_sizes()
        if published._content != last._content:
            raise JobFailed(
                f"{self._output} is from an earlier run, with another result: remove it, and run "
                "this script again. Its steps are saved"
            )
        _engine.note_published(self._state, self._output)


def _link_or_copy(source: str, target: str) -> None:
    try:
        os.link(source, target)
    except OSError:
        shutil.copyfile(source, target)
        _sync(target)


def _sync(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
