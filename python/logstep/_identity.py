"""What must be the same for saved work to count, and for two hosts to work on one step."""

from __future__ import annotations

from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from . import _earlier_release, _salt
from ._common import Watch, in_cache, is_generator, of_packages
from ._draws import Draws
from ._errors import warn
from ._files import FILES
from ._fingerprint import ADDRESSES, SALT, Fingerprint
from ._frozen import ENVIRONMENT, Frozen
from ._outline import Code
from ._result import Result
from ._script_inputs import ScriptInputs
from ._storage import digest, is_recorded, keep, make_folder, remember

RUN, EARLIER, SCRIPT = "the job's run", "the step before", "the script"
RESTARTS = "the job's restarts"
_UNPICKLERS = {"pickle", "_pickle", "cloudpickle", "dill", "joblib", "shelve", "torch"}
_LOADERS = {"load", "loads", "open", "Unpickler"}
_IN_WORDS = {
    RESTARTS: "the job has been begun again",
    ENVIRONMENT: "the job has been given another environment",
    RUN: "the job has been started afresh",
    EARLIER: "an earlier step has changed or been done again",
    SCRIPT: "the script has changed above it",
}


class Identity:
    """Of one step, whose `parts` are the arguments of `Job.run`. Warns of what it cannot vouch for.

    Args:
        context: Further settings, for what comes before the step.

    Attributes:
        settings: Digests by name, such as `map` or `map: K`. The engine keeps them with saved work.
        classes: The user's own classes that the step can reach.
        packages: The installed packages that it can reach.
        locks: The locks that it can reach, by their variables' names.
        outputs: The folders of the other jobs' outputs that it can reach.
        words: Those in the strings of each part's code. Any may name a variable of the environment.
        earlier_release_changes: Finds the changed files of work that logstep 0.1.0 has saved.
        script_files: Where the files are recorded that the script has read on its way here.
        differences: Those settings that say how its arguments and variables differ from the first.
        changed_files: Why its setting `FILES` is new, if it is.
    """

    def __init__(
        self,
        parts: dict[str, Any],
        number: int,
        context: dict[str, str],
        code: Code,
        state: str,
        frozen: Frozen,
        script: ScriptInputs,
    ) -> None:
        self._tasks, self._shared = parts["tasks"], parts["shared"]
        given = {name: Fingerprint(name, parts[name]) for name in ("tasks", "shared")}
        texts = set().union(*(it.expressions for it in given.values()))
        self._prints = {
            name: given.get(name) or Fingerprint(name, part, texts) for name, part in parts.items()
        }
        prints, tasks = self._prints.values(), self._prints["tasks"]
        self.classes = [cls for it in prints for cls in it.classes]
        self.packages = {module.partition(".")[0] for it in prints for module in it.installed}
        self.locks = [pair for it in prints for pair in it.locks]
        self.settings = {name: value for it in prints for name, value in it.digests.items()}
        self.settings.update({**context, SCRIPT: code.script_digest()})

        self.outputs = sorted(set().union(*(it.outputs for it in prints)))
        self.changed_files: list[str] = []

        notes = Path(state, "inputs", f"step-{number}-{tasks.digests['tasks']}")
        make_folder(notes.parent)
        make_folder(notes)
        # A new `reduce` keeps the map's work, and so must keep the records of what that has used.
        mapping = digest(
            sorted(it for it in self.settings.items() if not it[0].startswith("reduce"))
        )
        self.earlier_release_changes = partial(_earlier_release.changed_files, notes, mapping)
        self.script_files = notes / f"read-{mapping}"
        if code.modules:
            self.settings.update(_changed_modules(code, notes / f"modules-{mapping}"))
        names = set().union(*(it.names for it in prints))
        unpickles = not (_UNPICKLERS.isdisjoint(self.packages) or _LOADERS.isdisjoint(names))
        doubted = code.names_in_doubt(unpickles=unpickles or "read_pickle" in names)
        self.settings.update(_changed_definitions(code, doubted, notes / f"doubted-{mapping}"))
        self.differences = script.changed_arguments(notes / f"arguments-{mapping}")
        self.words = {name: it.words for name, it in self._prints.items()}
        self.words["map"] = self.words["map"] | code.words_in_use()
        variables = notes / f"variables-{mapping}"
        self.differences.update(frozen.changed_variables(self.words, variables))
        self.settings.update(self.differences)

        version = digest(sorted(self.settings.items()))
        self._variables = [pair for it in prints for pair in it.variables]
        self._variables += [("shared", lambda: self._shared[0])] if self._shared else []
        self.draws = Draws(notes / f"draws-{version}", self._variables)

        if hints := self._hints():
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
        if FILES in differing:
            changed.setdefault("map", []).extend(self.changed_files)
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
        shown = chain(cursors, unnamed.items(), *(it.cursors for it in prints))
        self.draws.prepare([it for _, it in shown])
        cursors = [pair for pair in cursors if not any(it.rewinds.name(pair[1]) for it in prints)]
        doubtful = [pair for pair in cursors if any(it.rewinds.cover(pair[1]) for it in prints)]
        cursors = [pair for pair in cursors if not any(it.rewinds.cover(pair[1]) for it in prints)]
        doubtful += [pair for it in prints for pair in it.held_files if pair[0] != "tasks"]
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

    def _hints(self) -> dict[str, str]:
        hints = {name: value for it in self._prints.values() for name, value in it.hints.items()}
        if not _salt.is_fixed():
            # An installed package may go through sets too.
            hints[f"{SALT} (set PYTHONHASHSEED=0 to keep it)"] = digest(hash(SALT))
        return hints


def _changed_modules(code: Code, record: Path) -> dict[str, str]:
    """As settings. Hosts and launches need not load the same modules, and so may use more or less
    of those that they share. So all compare the parts that the first has used."""
    names = code.names_in_use()
    first_names, first = keep(record, [sorted(names), code.module_digests(names)])
    compared, used = code.module_digests(set(first_names)), code.module_digests(names)
    changed = (it for it in sorted(compared.keys() & first.keys()) if compared[it] != first[it])
    return {f"map: the module {name}": used[name] for name in changed}


def _changed_definitions(code: Code, doubted: set[str], record: Path) -> dict[str, str]:
    """As settings. They are those that were in doubt for the first host and launch."""
    if not (doubted or is_recorded(record)):
        return {}
    now = code.definitions()
    first = keep(record, {at: {it: its[it] for it in doubted & its.keys()} for at, its in now.items()})
    return {
        f"map: the definition of {module}.{name}".replace("__main__.", "", 1): now[module][name]
        for module in first.keys() & now.keys()
        for name in first[module].keys() & now[module].keys()
        if first[module][name] != now[module][name]
    }
