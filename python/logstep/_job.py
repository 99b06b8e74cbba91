"""A job: steps that are each saved, and an output that appears when the last is done."""

from __future__ import annotations

import os
import secrets
import shutil
import sys
from contextlib import closing
from typing import Any, Callable, Iterable

from . import _classes, _engine, _payload
from ._errors import JobFailed
from ._fingerprint import Fingerprint, file_stamp
from ._keys import Key
from ._result import Result

# A longer sequence has several of its items in each of the engine's tasks.
_MOST_TASKS = 1024
# Hosts leave a step together. One that has not reached the next by then is dead, or can join late.
_LATER_START_WAIT = "2s"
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
        self._workers: _engine.Workers | None = None

    def __enter__(self) -> Job:
        if os.path.lexists(self._output) and not os.path.isdir(self._state):
            raise JobFailed(f"{self._output} exists and is not this job's output: remove it")
        self._workers = _engine.Workers()
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: Any) -> None:
        if self._workers is not None:
            self._workers.close()
            self._workers = None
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
            JobFailed: A function raised an exception on every attempt, or has changed since work
                that depends on it was saved.
            SystemExit: With status 75, once the work is saved, after Ctrl-C or SIGTERM.
        """
        if self._workers is None:
            raise RuntimeError("use the Job in a `with` block")
        extra = () if shared is _NOTHING else (shared,)
        items = tasks if isinstance(tasks, Result) else list(tasks)
        parts = {"tasks": _identity(items), "map": map, "combine": combine, "shared": extra}
        fingerprints = {
            name: Fingerprint(part) for name, part in {**parts, "reduce": reduce}.items()
        }
        settings = {name: it.digest for name, it in fingerprints.items()}
        folder = os.path.join(self._state, f"step-{len(self._results) + 1}")

        if not os.path.exists(folder):
            source, batches = (items, []) if isinstance(items, Result) else (None, _batches(items))
            code = _classes.BY_NAME, fingerprints, (map, combine, reduce, extra)
            environment = os.getcwd(), sys.path, _engine.worker_environment()
            payload = _payload.Writer([environment, code, source, *batches])
            with closing(payload):
                _engine.run_step(
                    [
                        f"--output={folder}",
                        f"--workers={self._workers.address}",
                        f"--payload={payload.path}",
                        f"--tasks={len(batches) if source is None else source._task_count()}",
                        f"--reduce={settings['reduce']}",
                        *(f"--setting={name}={settings[name]}" for name in parts),
                        *_engine.flags(self._options),
                    ]
                )
            self._options.setdefault("start_wait", _LATER_START_WAIT)
        result = Result(folder)
        if changed := [name for name in settings if settings[name] != result._settings.get(name)]:
            raise JobFailed(
                f"step {len(self._results) + 1} is saved in {folder}, but its "
                f"`{'` and `'.join(changed)}` changed since: undo that, choose another output, "
                f"or remove {self._output} and {self._state} to start again"
            )
        self._results.append(result)
        return result

    def _publish(self, last: Result) -> None:
        """Every host may be at this. The first rename wins, and all then check what it put there."""
        if not os.path.exists(self._output):
            draft = f"{self._output}.{secrets.token_hex(8)}"
            try:
                shutil.copytree(last._folder, draft, copy_function=_link_or_copy)
                _sync(draft)
                os.rename(draft, self._output)
            except OSError:
                shutil.rmtree(draft, ignore_errors=True)
                if not os.path.exists(self._output):
                    raise
        _sync(os.path.dirname(self._output))
        if Result(self._output)._settings != last._settings:
            raise JobFailed(
                f"{self._output} is from a script that ended on another step: remove it, and run "
                "this one again. The steps are saved"
            )


def _identity(items: Result | list[Any]) -> Any:
    """What must stay the same for the saved work on these tasks to count."""
    if isinstance(items, Result):
        return items._settings
    return items, [stamp for stamp in map(file_stamp, items) if stamp]


def _batches(items: list[Any]) -> list[list[Any]]:
    size = max(1, -(-len(items) // _MOST_TASKS))
    return [items[start : start + size] for start in range(0, len(items), size)]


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
