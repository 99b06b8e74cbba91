"""A job: steps that are each saved, and an output that appears when the last is done."""

from __future__ import annotations

import os
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from itertools import count, takewhile
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator

from . import _engine, _exits, _frozen, _lead, _salt, _stops, _table_files, _watcher
from ._calls import PairStep, Step, Tasks
from ._causes import Causes
from ._dispatcher import workers
from ._errors import JobAborted, JobFailed, reporting_storage, say, warn
from ._files import input_places, named_inputs
from ._identity import EARLIER, RESTARTS, RUN, Identity
from ._inherited import refuse_lost_pools
from ._open_files import OpenFiles
from ._outline import Outline
from ._output import Output
from ._own_code import read_sources, source_of
from ._result import LIST, NO_FILES, REPAIR, Result
from ._runs import Runs, folder_in
from ._saved import CACHE_SECONDS, UNHEARD, SavedStep, Verdict, has_work, refuse_if_unheard
from ._script_inputs import ScriptInputs
from ._storage import (
    digest,
    exists,
    is_recorded,
    outlasting,
    patiently,
    recall,
    refresh_name,
    revise,
    wait_for,
)
from ._superseded import Superseded
from ._table_step import Input, TableStep
from ._tables import load_packages
from ._urls import refuse_urls
from ._worker import serve

_NOTHING: Any = object()
# The outputs that this script has put in place, and so may read and replace again. Each has the
# text of the notebook's cell that did, if any.
_PUBLISHED: dict[str, str | None] = {}
# In `assume_unchanged`: the user's word that what unwatched tasks have read and written is as it was.
_UNWATCHED_FILES = "unwatched files"


class Job:
    """Runs steps on this machine, or on every host that runs the same script.

    Use it in a `with` block. When that ends without an error, the folder `output` appears, with the
    last step's pairs for `logstep.read`, and with its tasks' files (see `logstep.out`) in `files`.
    A task may change no other file, apart from those in `$TMPDIR` and in `host_path`.
    Each step is saved in `state`, by default `output.state`,
    so the same script goes on after the last step that finished.

    The other keywords are the command's cluster options, such as `nodes=4`, `memory="2GiB"` or
    `save_every="5m"`. Under `srun` none are needed. With `overwrite=True`, a finished job is run again.
    In an unfinished one, a step that has changed is done again instead of being refused, and so are
    the steps after it. `unwatched=True`, `host_var=[...]` and `host_path=[...]` say what is not to be
    compared between hosts and launches.
    """

    def __init__(
        self,
        output: str | os.PathLike[str],
        *,
        state: str | os.PathLike[str] | None = None,
        **cluster_options: Any,
    ) -> None:
        refuse_urls(output, state)
        self._output = os.path.abspath(output)
        self._state = os.path.abspath(state or f"{self._output}.state")
        # Nothing shows what other cells have changed since, so the work is done again.
        if (cell := _watcher.running_cell()) and _PUBLISHED.get(self._output) == cell:
            cluster_options.setdefault("overwrite", True)
        self._options = cluster_options
        self._as_given = {"output": output, "state": state, **cluster_options}
        self._overwrites = bool(cluster_options.get("overwrite"))
        self._results: list[Result] = []
        # The latest that the script has asked for. A step on tables may take a sample first.
        self._last: Result | None = None
        self._is_open = False
        self._outline = Outline()
        self._has_worked = False
        # How much of what the script has seen has counted for a step.
        self._seen_counted = 0
        # A step that was reused though it may have gone through a set in another order.
        self._step_of_other_salt: int | None = None
        # The latest step, if it has failed for this one of several hosts.
        self._failed: SavedStep | None = None
        # Those that have failed count too, so that a step has one number in every launch.
        self._steps_begun = 0
        self._aborted_by: JobAborted | None = None

    @property
    def is_first_host(self) -> bool:
        """True in just one of the scripts that were started together, so as to print or write once.

        If that script is lost from then on, all exit with status 75. Run them again to go on.
        """
        return _lead.answer_is_first(lambda: self._place)

    @cached_property
    def _place(self) -> _engine.Place:
        return _engine.place(self._options)

    @reporting_storage()
    def __enter__(self) -> Job:
        _stops.heed()
        with _watcher.paused():
            if not self._options.get("unwatched") and (
                self._place.launch or not _watcher.is_a_session()
            ):
                _watcher.watch()
            _lead.guard_script()
            _exits.prepare()
            _watcher.ask("exempt", state=self._state, output=self._output)
            self._lead = _lead.Lead(self._place, lambda: self._end(None))
            if _lead.is_alone():
                self._place = self._place.alone()
            insist = outlasting if self._place.launch else patiently
            insist(self._begin)
            self._series = _engine.Series(self._options, self._lead.earlier_series)
            self._host_paths = list(map(os.path.abspath, self._listed("host_path")))
            assumed = list(map(os.path.abspath, self._listed("assume_unchanged")))
            self._script_inputs = ScriptInputs(
                self._as_given, assumed, self._listed("host_path"), bool(self._place.launch)
            )
            command = digest([_code_digest(), self._script_inputs.arguments()])
            job = {"state": self._state, "output": self._output, "host_paths": self._host_paths}
            job.update(assumed=assumed, trusts_dates=bool(self._options.get("trust_dates")))
            insist(lambda: self._lead.enter(self._run, self._series, command, **job))
            patiently(self._set_out)
            self._lead.stand_by_if_it_may_write()
        salt, host_vars = self._runs.id, self._listed("host_var")
        # Launch scripts number their hosts so. Any other number may be a taxon's.
        if os.environ.get("HOST") == str(self._options.get("host_index")):
            host_vars = [*host_vars, "HOST"]
        self._frozen = patiently(lambda: _frozen.Frozen(self._state, self._run, salt, host_vars))
        self._is_open, self._script = True, os.getpid()
        return self

    def _set_out(self) -> None:
        """Nothing shows whether an unwatched script has just cleared what saved tasks have written."""
        self._lead.set_out()
        is_vouched = _UNWATCHED_FILES in self._listed("assume_unchanged")
        if not self._options.get("unwatched") or is_vouched or self._lead.earlier_run:
            return
        if not (self._lead.leads() and self._has_work()):
            return
        if not self._overwrites:
            self._lead.fail_all(
                f"the job in {self._state} has saved work, but with unwatched=True nothing shows "
                "whether the files that its tasks have read and written are as they were. Pass "
                "overwrite=True to do that work again. If they are, and the script does not clear "
                f'them, pass assume_unchanged="{_UNWATCHED_FILES}"'
            )
        refuse_if_unheard(self._state)
        if not self._runs.last_finished() or self._run_of_steps() in (0, self._run):
            warn(f'the job begins again. To resume it, pass assume_unchanged="{_UNWATCHED_FILES}"')
        revise(self._restarts_record(), self._restarts() + 1)

    def _restarts_record(self) -> Path:
        return folder_in(self._state) / f"{self._run}.restarts"

    def _restarts(self) -> int:
        refresh_name(record := self._restarts_record())
        return int(recall(record)) if is_recorded(record) else 0

    def _folder_of(self, step: int) -> str:
        return os.path.join(self._state, f"step-{step}")

    def _listed(self, option: str) -> list[str]:
        """The values of one that may be given once, or as a list."""
        given = self._options.get(option) or []
        return list(map(os.fspath, given if isinstance(given, (list, tuple)) else [given]))

    def _begin(self) -> None:
        self._runs = Runs(self._state, self._output)
        self._destination = Output(self._output, self._state, self._runs, self._overwrites)
        self._run = self._lead.earlier_run or self._runs.choose(
            self._place if self._overwrites else None, self._run_of_steps
        )
        self._destination.leave_view(self._run, self._place)
        self._was_finished = self._run <= self._runs.last_finished()
        self._earlier_undo = Superseded(self._state).last_undo()

    def _check_may_go_on(self) -> None:
        """Before a step, and before the output. No engine runs then that `logstep undo` could stop."""
        self._runs.check_folder()
        if self._overwrites and Superseded(self._state).last_undo() not in (None, self._earlier_undo):
            raise JobAborted("`logstep undo` has taken this run back")

    @reporting_storage()
    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if os.getpid() != self._script:
            # A fork of the script is on its way out.
            return
        if error is None and self._aborted_by:
            self.__exit__(None, self._aborted_by, None)
            raise self._aborted_by
        if error is None and self._failed:
            with _watcher.paused():
                self._catch_up()
        self._is_open = False
        self._series.close()
        if isinstance(error, SystemExit):
            _exits.expect(error)
        with _watcher.paused():
            self._lead.leave(error)
            with self._lead.standing_by_if_storage_fails():
                self._end(error)

    def _end(self, error: BaseException | None) -> None:
        if isinstance(error, KeyboardInterrupt):
            _stops.stop()
        if isinstance(error, SystemExit) and not error.code and self._last:
            # Nothing tells whether the latest step was meant to be the last.
            raise JobAborted(
                f"the script exits with status 0 inside the `with` block, before {self._output} is "
                "made: leave the block first. Its steps are saved"
            ) from None
        if error is None and self._last:
            try:
                patiently(self._publish)
            except (JobAborted, OSError):
                # A quicker host's script is free to remove the state folder once it has left.
                is_there = self._place.launch and self._destination.is_result(self._last)
                if not (is_there and wait_for(self._runs.is_removed, CACHE_SECONDS)):
                    raise

    def _run_of_steps(self) -> int:
        """The latest that has finished any."""
        undone = Superseded(self._state).after_undo(1)
        folders = filter(exists, [undone] if undone else self._folders_so_far())
        return max((int(Result(it)._settings[RUN]) for it in folders), default=0)

    def _has_work(self) -> bool:
        return any(map(has_work, self._folders_so_far()))

    def _folders_so_far(self) -> Iterable[str]:
        """Of the steps that any launch has begun. That of a step which has failed does not exist."""
        folders = map(self._folder_of, count(1))
        return takewhile(lambda it: exists(it) or exists(f"{it}.state"), folders)

    def _publish(self) -> None:
        self._check_may_go_on()
        # Another command's steps may have written over this one's files.
        leads = self._lead.leads()
        self._destination.publish(self._last, self._run, self._place)
        self._last._publisher = os.getpid()
        _PUBLISHED[self._output] = _watcher.running_cell()
        self._frozen.forget()
        if leads:
            with suppress(OSError):
                Path(self._state, UNHEARD).unlink(missing_ok=True)
                Superseded(self._state).forget()
        if self._overwrites:
            self._runs.note_leaving(self._run, self._place)
        if self._was_finished and not self._has_worked:
            remedy = (
                "This host seems to have come late to the launch that made it"
                if self._overwrites
                else "Pass overwrite=True to run the job again"
            )
            warn(
                f"{self._output} is the output of an earlier run. Installed packages, and "
                f"variables that your code does not name, were not compared. {remedy}"
            )

    def run(
        self,
        tasks: Iterable[Any],
        *,
        map: Callable[..., Any] | dict[str, Callable[..., Any]] | None = None,
        combine: Callable[..., Any] | None = None,
        reduce: Callable[..., Any] | None = None,
        shared: Any = _NOTHING,
        chunksize: int | None = None,
        by: str | Iterable[str] | None = None,
        ordered: bool = False,
        spread: bool | str = False,
        buckets: int | None = None,
        write: str | None = None,
    ) -> Result:
        """Runs one step, unless it is saved already.

        Args:
            tasks: A sequence, or an earlier step's result, whose pairs are then the tasks.
            map: `map(task)` yields `(key, value)`. Keys are bytes, strings, numbers, dates, None
                or tuples of those, and keep their class, such as `bool` or an `IntEnum`.
                Values are anything that pickles, and count as they are when yielded.
                Without it, the tasks are the pairs.
            combine: `combine(key, values)` returns one value in place of several that neighbouring
                tasks made, before they travel.
            reduce: `reduce(key, values)` returns the key's value. `values` is a list, in the order
                of the tasks. Without it, every pair is kept.
            shared: Passed to all three as a last argument. Its NumPy arrays are held once on each
                host, and are read-only.
            chunksize: How many items of a sequence a worker takes at once. By default it is 1 for
                up to 16,384 items, 8 for a million, and 79 for a hundred million.
            by: The column, or the columns, that make this a step on tables. `map(task)` then
                returns DataFrames, Arrow tables or NumPy record arrays, and their rows are cut into
                buckets by those columns. `reduce(rows)` gets one bucket's table, and the result has
                the pairs `(bucket, value)`. If `tasks` is a dict of several inputs, `reduce` gets a
                table of each, and `map` may be such a dict too.
            ordered: The buckets are ascending ranges of keys, and each table comes sorted.
            spread: The name of an input whose very common keys may be reduced in several parts,
                each with all of the other inputs' rows for them. For a single input, it is True.
            buckets: How many. By default there is one for each task, from 64 to 16,384.
            write: With "parquet" or "npy", each bucket's table becomes a file, and its value is the
                name of that in `Result.files`.

        Raises:
            JobFailed: A function has failed on every attempt. Its exception is the `__cause__`.
            JobAborted: The step is refused, as when it has changed since its work was saved, or
                storage or the engine has failed. The job cannot go on in this launch.
            SystemExit: With status 75, once the work is saved, after Ctrl-C or SIGTERM.
        """
        if not self._is_open:
            raise RuntimeError("use the Job in a `with` block")
        if self._aborted_by:
            raise self._aborted_by
        extra = () if shared is _NOTHING else (shared,)
        options = {"ordered": ordered, "spread": spread, "buckets": buckets, "write": write}
        # This may run the user's own code, so it comes before the pause.
        if by is None:
            if any(options.values()) or isinstance(map, dict):
                raise ValueError(f"{', '.join(options)} and a dict of maps are for steps with `by`")
            source = Tasks(tasks, chunksize)
            step, items = PairStep(source, map, combine, reduce, extra), source.source
        elif combine:
            raise ValueError("a step with `by` has no `combine`: aggregate each table in `map`")
        else:
            inputs = Input.all_of(tasks, map, chunksize)
            step = TableStep(inputs, reduce, extra, self._state, by=by, **options)
            items = Input.items_of(inputs)
        parts = {"tasks": items, "map": map, "combine": combine, "reduce": reduce, "shared": extra}
        with self._at_work():
            self._catch_up()
            if isinstance(step, TableStep):
                load_packages()
                if sampling := step.sampling():
                    step.adopt(self._run_step(sampling, {**parts, "reduce": None}, chunksize))
            result = self._run_step(step, parts, chunksize)
            if write == "parquet" and (kinds := _table_files.common_types(result)):
                result = self._run_rewriting(result, kinds)
            self._last = result
            return result

    @contextmanager
    def _at_work(self) -> Iterator[None]:
        """A script that catches every exception would take a step that is refused for one that failed."""
        try:
            with reporting_storage(), _watcher.paused(), self._lead.standing_by_if_storage_fails():
                yield
        except JobAborted as error:
            self._aborted_by = error
            raise

    def _run_rewriting(self, result: Result, kinds: bytes) -> Result:
        others, reduce, shared = _table_files.other_files(result), _table_files.rewrite, (result, kinds)
        names, map = [*result, *others], _table_files.carry if others else None
        parts = {"tasks": names, "map": map, "combine": None, "reduce": reduce, "shared": (shared,)}
        step = PairStep(Tasks(names, None), map, None, reduce, (shared,))
        return self._run_step(step, parts, None)

    def _catch_up(self) -> None:
        """If the script has caught a step's failure, and other hosts have then finished that step."""
        failed, self._failed = self._failed, None
        if failed and patiently(failed.holds):
            warn(f"other hosts have finished step {failed.number}, so this script has to start again")
            _lead.replay({})
            if _lead.changed_path():
                _stops.stop()

    def _run_step(self, step: Step, parts: dict[str, Any], chunksize: int | None) -> Result:
        """Large arrays are compared after each call only if the step cannot do with read-only ones."""
        number = self._steps_begun + 1
        try:
            return self._try_step(number, step, parts, chunksize, lends_arrays=False)
        except JobFailed:
            if not patiently(Causes(self._folder_of(number)).want_writable_arrays):
                raise
        self._catch_up()
        return self._try_step(number, step, parts, chunksize, lends_arrays=True)

    def _try_step(
        self,
        number: int,
        step: Step,
        parts: dict[str, Any],
        chunksize: int | None,
        *,
        lends_arrays: bool,
    ) -> Result:
        items, folder = parts["tasks"], self._folder_of(number)
        patiently(self._check_may_go_on)
        context, code = {**self._context(chunksize), **step.settings}, self._outline.so_far()
        identity = patiently(
            lambda: Identity(
                parts, number, context, code, self._state, self._frozen, self._script_inputs
            )
        )
        ignored = [self._state, self._output, *identity.outputs, *self._listed("host_path")]
        listed = [] if isinstance(items, Result) else items
        places = input_places(listed, ignored)
        seen = _watcher.WATCHER.seen[self._seen_counted :]
        self._spare_old_output(identity, seen)
        self._steps_begun = number
        job, state, overwrites = self._lead.number, self._runs.state, self._overwrites
        saved = patiently(lambda: SavedStep(folder, number, identity, job, places, state, overwrites))
        verdict = self._lead.meet(number, lambda: patiently(lambda: self._judge(saved, seen)))
        if number == 1:
            patiently(lambda: self._frozen.enter(identity.words))
        verdict = patiently(lambda: saved.adopt(Verdict(*verdict), self._lead.is_guest))
        if not saved.is_the_leads(verdict):
            self._lead.stand_by_if_behind()
        if not (saved.is_judged_here or self._options.get("unwatched")):
            patiently(lambda: self._check_inputs(saved, seen, verdict))
        self._seen_counted += len(seen)
        self._script_inputs.pass_step()
        is_saved = patiently(saved.is_reusable) and not verdict.is_damaged
        self._lead.keep_company(self._series.patience(self._place, is_saved))
        if _lead.is_alone():
            self._place = self._place.alone()
            self._series.go_on_alone()
        elif _lead.has_waited_in_vain():
            self._series.wait_no_longer()
        _watcher.ask_of(self._lead.number, "begin_step", step=number)
        if self._series.must_run(is_saved):
            self._launch(step, saved, verdict, is_saved, named_inputs(listed), lends_arrays)
            # A client may remember the folder that has just been replaced.
            patiently(lambda: wait_for(lambda: exists(os.path.join(folder, LIST)), CACHE_SECONDS))
        try:
            result = patiently(lambda: Result(folder, identity.classes, state=self._runs.state))
        except (OSError, ValueError) as error:
            raise JobAborted(
                f"{self._place.name} cannot read the result of step {number}: {error}. Check this "
                f"host's mount. If other hosts cannot read it either, remove {folder} and "
                f"{folder}.state, and run the script again"
            ) from error
        if changes := identity.changes_from(result, but_for_sets=True):
            raise JobAborted(
                f"step {number} is saved in {folder}, but since then {changes}: undo that, choose "
                "another output, or pass overwrite=True to do the work again"
            )
        if result._repair and not result._repair.startswith(f"{result._content} "):
            raise JobAborted(
                f"step {number} was damaged, and has given other pairs when it was done again. Put "
                "back any files that it used as they were. Then remove the folders of this and all "
                f"later steps from {self._state}, and run the script again"
            )
        patiently(identity.draws.check)
        if identity.changes_from(result):
            self._step_of_other_salt = number
        if is_saved:
            say(f"logstep: step {number} is reused from {folder}\n")
            if saved.is_judged_here:
                _engine.clear_up_after(folder)
        if not result._file_names():
            # The state folder of a finished job may be read-only.
            with suppress(OSError):
                result.files.mkdir()
        patiently(lambda: _watcher.ask_of(job, "end_step"))
        result._notes_reading = saved.is_judged_here
        self._results.append(result)
        return result

    def _check_inputs(self, saved: SavedStep, seen: list[_watcher.Seen], verdict: Verdict) -> None:
        """In a follower."""
        if names := saved.inputs_unlike_the_leads(self._script_inputs, seen, verdict):
            self._lead.stand_by_if_behind()
            raise JobAborted(
                f"this script and the first host's have seen different versions of "
                f"{', '.join(names)}: run it again, or name in host_path= what may differ"
            )

    def _context(self, chunksize: int | None) -> dict[str, str]:
        """A step may use what is in `host_path`, so equal pairs before it do not show that it holds."""
        context = {RUN: str(self._run)}
        for last in self._results[-1:]:
            settings = sorted(last._settings.items())
            context[EARLIER] = digest([settings, last._inputs, last._content, None])
        if chunksize:
            context["tasks: chunksize"] = str(chunksize)
        return context

    def _spare_old_output(self, identity: Identity, seen: list[_watcher.Seen]) -> None:
        """Refuses to replace what the step or the script has taken for an input."""
        if spare := patiently(self._destination.spare_from_step):
            paths = [os.path.join(folder, LIST) for folder in identity.outputs]
            if self._output not in _PUBLISHED:
                paths += [it.path for it in seen if it.question == "content"]
            for path in paths:
                patiently(partial(spare, path))

    def _judge(self, saved: SavedStep, seen: list[_watcher.Seen]) -> Verdict:
        """In the lead."""

        def may_renew() -> bool:
            if not self._has_work():
                return True
            if self._overwrites:
                refuse_if_unheard(self._state)
            return self._overwrites

        if self._options.get("serial"):
            saved.discard_if_serial()
        is_due = not self._was_finished or not exists(saved.folder)
        settings = self._frozen.settle(is_due, may_renew if saved.number == 1 else None)
        if saved.number == 1:
            self._frozen.enter(saved.identity.words)
            settings.update({RESTARTS: str(times)} if (times := self._restarts()) else {})
        if not self._options.get("unwatched"):
            settings.update(saved.changed_script_inputs(self._script_inputs, seen))
            if self._host_paths and (refusal := saved.discard_if_cleared()):
                self._lead.outermost().fail_all(refusal)
        vouched = {f"${name}" for name in self._listed("host_var")}
        for path in self._listed("assume_unchanged"):
            vouched.update([os.path.relpath(path), os.path.abspath(path)])
        changed = saved.clearings_and_old_changes()
        settings.update({it: changed[it] for it in changed.keys() - {f"map: {it}" for it in vouched}})
        settings.update(saved.vouched_for(settings, vouched))
        saved.bring_back_if_undone(settings)
        return saved.judge(settings, has_others=bool(self._place.launch))

    def _launch(
        self,
        step: Step,
        saved: SavedStep,
        verdict: Verdict,
        is_saved: bool,
        inputs: list[str],
        lends_arrays: bool,
    ) -> None:
        identity, ask = saved.identity, partial(_watcher.ask_of, self._lead.number)
        if self._step_of_other_salt and identity.uses_sets():
            raise JobAborted(
                f"step {self._step_of_other_salt} saw sets in another order than this one would: "
                f"use sorted lists for sets of objects, {_salt.REMEDY}, and pass overwrite=True"
            )
        refuse_lost_pools(identity.packages)
        folder, watch = saved.folder, identity.watch()
        if not is_saved and patiently(saved.lacks_its_log):
            raise JobAborted(
                f"{folder} has no log to show that it may be replaced, as after serial=True: remove "
                f"the folders of this and all later steps from {self._state}, and run the script again"
            )
        environment = patiently(lambda: self._frozen.for_workers(identity.words))

        def prepare() -> None:
            watch.protect_arrays(lends_all=lends_arrays)
            _frozen.apply(environment)

        if not is_saved:
            self._has_worked = True
            patiently(self._destination.note_unfinished)
            patiently(lambda: ask("note_working", step=saved.number, working=os.getcwd()))
        arguments = [f"--output={folder}", f"--tasks={step.task_count()}"]
        arguments += [f"--setting={name}={value}" for name, value in identity.settings.items()]
        arguments += [f"--setting={REPAIR}={verdict.repair}"] if verdict.repair else []
        arguments += [f"--script-state={self._state}"]
        # Each counts by its pairs and its files, and not by how those lie in its folder.
        results = [*identity.outputs, *(it._folder for it in self._results if it._file_names())]
        arguments += [f"--result={it}" for it in (*results, os.path.join(self._state, NO_FILES))]
        arguments += [f"--input-place={it}" for it in saved.places]
        arguments += [f"--published={self._output}"]
        arguments += ["--replaces"] * bool(patiently(self._destination.spare_from_step))
        lists = {"written": verdict.written, "named-inputs": inputs}
        causes = Causes(folder)
        try:
            unfenced = ["/"] if self._options.get("unwatched") else self._host_paths
            files = partial(OpenFiles, ask("open_changed"), unfenced)
            work = partial(serve, step, watch, identity.draws, causes, self._state, files)
            with workers(prepare, work, identity.locks, not self._options.get("unwatched")) as at:
                overwrites = verdict.is_damaged or saved.overwrites
                self._series.run_step([*arguments, f"--workers={at}"], lists, overwrites=overwrites)
            causes.forget()
        except (JobFailed, JobAborted) as error:
            # This host's engine may have woken from a pause to find that the others have finished.
            if verdict.is_damaged or not (self._place.launch and saved.holds()):
                self._failed = saved if self._place.launch and not verdict.is_damaged else None
                # A task that has met a damaged result is not to blame.
                if isinstance(cause := causes.find(str(error)), JobAborted):
                    raise JobAborted(str(error)) from None
                raise error from cause
        if saved.is_judged_here:
            with suppress(OSError):
                Path(self._state, UNHEARD).unlink(missing_ok=True)


def _code_digest() -> str:
    return digest(sorted(map(source_of, set(read_sources().values()))))
