"""What must be the same for saved work to count, and for two hosts to work on one step."""

from __future__ import annotations

from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from . import _engine, _salt
from ._common import Watch, in_cache, is_generator, of_packages
from ._draws import Draws
from ._errors import warn
from ._fingerprint import ADDRESSES, SALT, Fingerprint
from ._first_host import FirstHostFiles
from ._inputs import Inputs, existing
from ._life import Lives
from ._opened import Opened
from ._outline import Code
from ._result import Result
from ._rewritten import Rewritten
from ._storage import digest, keep, make_folder, remember, stamp

# Files that only variables name are looked for among so many strings, which must not cost much.
_HINT_TEXTS = 10_000
_HINT_FILES = 100
_HINT_CONTENT_BYTES = 1 << 20

RUN, EARLIER, SCRIPT = "the job's run", "the step before", "the script"
_SUPERSEDED = "writes over its files"
_IN_WORDS = {
    _SUPERSEDED: "another version of it has written over its files",
    RUN: "the job has been started afresh",
    EARLIER: "an earlier step has changed or been done again",
    SCRIPT: "the script has changed above it",
}


class Identity:
    """Of one step, whose `parts` are the arguments of `Job.run`. Warns of what it cannot vouch for.

    Args:
        context: Further settings, for what comes before the step.
        options: The job's, which are free to change.

    Attributes:
        settings: Digests by name, such as `map` or `map: K`. The engine keeps them with saved work.
        classes: The user's own classes that the step can reach.
        packages: The installed packages that it can reach.
        locks: The locks that it can reach, by their variables' names.
        is_superseded: Tells whether another version of it has since begun to write over its files.
    """

    def __init__(
        self,
        parts: dict[str, Any],
        number: int,
        context: dict[str, str],
        code: Code,
        lives: Lives,
        options: dict[str, Any],
        first_hosts: FirstHostFiles,
        rewritten: Rewritten,
    ) -> None:
        self._tasks, self._shared = parts["tasks"], parts["shared"]
        self._prints = {name: Fingerprint(name, part) for name, part in parts.items()}
        prints, tasks = self._prints.values(), self._prints["tasks"]
        self.classes = [cls for it in prints for cls in it.classes]
        self.packages = {module.partition(".")[0] for it in prints for module in it.installed}
        self.locks = [pair for it in prints for pair in it.locks]
        self.settings = {name: value for it in prints for name, value in it.digests.items()}
        self.settings.update({**context, SCRIPT: code.script_digest()})

        notes = Path(lives.state, "inputs", f"step-{number}-{tasks.digests['tasks']}")
        make_folder(notes.parent)
        make_folder(notes)
        texts = set().union(*(it.texts for it in prints))
        named = existing(texts if len(texts) <= _HINT_TEXTS else ())
        paths = sorted({path for _, path in named})[:_HINT_FILES]
        self.inputs = Inputs(tasks.task_texts, paths, notes, lives)

        # A new `reduce` keeps the map's work, and so must keep the notes of what that has used.
        mapping = digest(
            sorted(it for it in self.settings.items() if not it[0].startswith("reduce"))
        )
        if code.modules:
            self.settings.update(_changed_modules(code, notes / f"modules-{mapping}"))
        self.opened = Opened(
            notes / f"opened-{mapping}", self.inputs, lives, first_hosts, rewritten
        )
        self.settings.update(self.opened.changes(paths, options))
        count = partial(lives.times_superseded, version_of(self.settings, self.inputs.digest()))
        if times := count():
            self.settings[_SUPERSEDED] = str(times)
        self.is_superseded = lambda: count() > times

        version = digest(sorted(self.settings.items()))
        self._variables = [pair for it in prints for pair in it.variables]
        self._variables += [("shared", lambda: self._shared[0])] if self._shared else []
        self.draws = Draws(
            notes / f"draws-{version}", self._variables, [it.rewinds for it in prints]
        )

        if hints := self._hints(paths):
            first = remember(notes / f"hints-{version}", hints)
            for name in sorted(hints.keys() & first.keys()):
                if hints[name] != first[name]:
                    warn(f"{name} is not as it was when step {number} began; saved work is kept")
        if (
            any(name.endswith((SALT, ": hash()")) for name in self.settings)
            and not _salt.is_fixed()
        ):
            warn(
                f"step {number} calls hash() or may go through a set, and both differ from process "
                f"to process. To resume it or to use several hosts, {_salt.REMEDY}"
            )

    def uses_sets(self) -> bool:
        return any(name.endswith((SALT, ADDRESSES)) for name in self.settings)

    def changes_from(self, saved: Result, *, but_for_sets: bool = False) -> str:
        """In words, or empty if there are none."""
        changed: dict[str, list[str]] = {}
        differing = [
            name
            for name in sorted(self.settings.keys() | saved._settings.keys())
            if self.settings.get(name) != saved._settings.get(name)
        ]
        if RUN in differing:
            return _IN_WORDS[RUN]
        for part, _, variable in (name.partition(": ") for name in differing):
            is_order = variable == ADDRESSES or variable == SALT and not _salt.is_fixed()
            if part in self._prints and not (but_for_sets and is_order):
                changed.setdefault(part, []).extend([variable] if variable else [])
        if saved._inputs != self.inputs.digest():
            changed.setdefault("tasks", []).extend(self.inputs.changed_files())
        named = " and ".join(
            f"its `{part}` changed" + (f" ({', '.join(variables)})" if variables else "")
            for part, variables in changed.items()
        )
        return named or " and ".join(_IN_WORDS[name] for name in differing if name in _IN_WORDS)

    def watch(self) -> Watch:
        """Over what several tasks can reach."""
        prints = self._prints.values()
        cursors = [pair for it in prints for pair in it.cursors if pair[0] != "tasks"]
        if self._prints["tasks"].repeats_a_generator:
            cursors += self._generators_in_several_tasks()
        cursors += [(name, it) for name, read in self._variables for it in in_cache(read())]
        named = {id(pair[1]) for pair in chain(cursors, *(it.cursors for it in prints))}
        unnamed = {name: it for name, it in of_packages().items() if id(it) not in named}
        cursors = [pair for pair in cursors if not any(it.rewinds.name(pair[1]) for it in prints)]
        doubtful = [pair for pair in cursors if any(it.rewinds.cover(pair[1]) for it in prints)]
        cursors = [pair for pair in cursors if not any(it.rewinds.cover(pair[1]) for it in prints)]
        calls_seed = any(it.rewinds.seeds_globals for it in prints)
        return Watch(self._variables, cursors, doubtful, unnamed, calls_seed)

    def _generators_in_several_tasks(self) -> list[tuple[str, Any]]:
        """The first that it finds."""
        earlier: set[int] = set()
        for task in self._tasks:
            own = [pair for pair in Fingerprint("tasks", task).cursors if is_generator(pair[1])]
            if repeated := [pair for pair in own if id(pair[1]) in earlier]:
                return repeated
            earlier.update(id(generator) for _, generator in own)
        return []

    def _hints(self, paths: list[str]) -> dict[str, str]:
        """A file that has changed while the script ran may be a log, so it refuses nothing."""
        hints = {name: value for it in self._prints.values() for name, value in it.hints.items()}
        if not _salt.is_fixed():
            # An installed package may go through sets too.
            hints[f"{SALT} (set PYTHONHASHSEED=0 to keep it)"] = digest(hash(SALT))
        for path in paths:
            if version := stamp(path, _HINT_CONTENT_BYTES):
                hints[f"the file {path}"] = version
        return hints


def version_of(settings: dict[str, str], inputs: str | None) -> str:
    """The same for a step as for its saved result, however often it has been done."""
    left_out = _SUPERSEDED, *_engine.builds()
    return digest([sorted(it for it in settings.items() if it[0] not in left_out), inputs])


def _changed_modules(code: Code, record: Path) -> dict[str, str]:
    """As settings. Hosts and launches need not load the same modules, and so may use more or less
    of those that they share. So all compare the parts that the first has used."""
    names = code.names_in_use()
    first_names, first = keep(record, [sorted(names), code.module_digests(names)])
    compared, used = code.module_digests(set(first_names)), code.module_digests(names)
    changed = (it for it in sorted(compared.keys() & first.keys()) if compared[it] != first[it])
    return {f"map: the module {name}": used[name] for name in changed}
