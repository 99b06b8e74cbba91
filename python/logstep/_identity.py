"""What must be the same for saved work to count, and for two hosts to work on one step."""

from __future__ import annotations

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import _salt
from ._common import Watch, is_generator
from ._errors import warn
from ._fingerprint import ADDRESSES, SALT, Fingerprint
from ._inputs import Inputs, digest, existing, remember, stamp
from ._opened import Opened

# Files that only variables name are looked at for a warning, which must not cost much.
_HINT_TEXTS = 10_000
_HINT_FILES = 100
_HINT_CONTENT_BYTES = 1 << 20


class Identity:
    """Of one step, whose `parts` are the arguments of `Job.run`. Warns of what it cannot vouch for.

    Attributes:
        settings: Digests by name, such as `map` or `map: K`. The engine keeps them with saved work.
        classes: The user's own classes that the step can reach.
        packages: The installed packages that it can reach.
        locks: The locks that it can reach, by their variables' names.
    """

    def __init__(
        self,
        parts: dict[str, Any],
        number: int,
        state: str,
        output: str,
        ended: Path,
        chunksize: int | None,
    ) -> None:
        self._tasks, self._shared = parts["tasks"], parts["shared"]
        self._prints = {name: Fingerprint(name, part) for name, part in parts.items()}
        prints, tasks = self._prints.values(), self._prints["tasks"]
        self.classes = [cls for it in prints for cls in it.classes]
        self.packages = {module.partition(".")[0] for it in prints for module in it.installed}
        self.locks = [pair for it in prints for pair in it.locks]
        self.settings = {name: value for it in prints for name, value in it.digests.items()}
        if chunksize:
            self.settings["tasks: chunksize"] = str(chunksize)

        notes = Path(state, "inputs", f"step-{number}-{tasks.digests['tasks']}")
        texts = set().union(*(it.texts for it in prints))
        paths = sorted(existing(texts))[:_HINT_FILES] if len(texts) <= _HINT_TEXTS else []
        self.inputs = Inputs(
            _with_folders(tasks.task_texts, paths), notes, ended, own=(state, output)
        )
        self.settings.update(self.inputs.settings)
        # A new `reduce` keeps the map's work, and so must keep the notes of what that has read.
        mapping = sorted(it for it in self.settings.items() if not it[0].startswith("reduce"))
        self.opened = Opened(
            notes / f"opened-{digest(mapping)}", self.inputs.paths(), own=(state, output)
        )
        self.settings.update(self.opened.changes())

        built = _built_from(tasks.task_texts, texts, paths) if len(texts) <= _HINT_TEXTS else []
        if hints := self._hints(paths + built):
            first = remember(notes / f"hints-{digest(sorted(self.settings.items()))}", hints)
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

    def changes_from(self, saved: dict[str, str], *, but_for_sets: bool = False) -> str:
        """In words, or empty if there are none."""
        changed: dict[str, list[str]] = {}
        for name in sorted(self.settings.keys() | saved.keys()):
            part, _, variable = name.partition(": ")
            if but_for_sets and (variable == ADDRESSES or variable == SALT and not _salt.is_fixed()):
                continue
            if part in self._prints and self.settings.get(name) != saved.get(name):
                changed.setdefault(part, []).extend([variable] if variable else [])
        return " and ".join(
            f"its `{part}` changed" + (f" ({', '.join(variables)})" if variables else "")
            for part, variables in changed.items()
        )

    def watch(self) -> Watch:
        """Over what several tasks can reach."""
        prints = self._prints.values()
        cursors = [pair for it in prints for pair in it.cursors if pair[0] != "tasks"]
        if self._prints["tasks"].repeats_a_generator:
            cursors += self._generators_in_several_tasks()
        cursors = [pair for pair in cursors if not any(it.rewinds.cover(pair[1]) for it in prints)]
        variables = [pair for it in prints for pair in it.variables]
        variables += [("shared", lambda: self._shared[0])] if self._shared else []
        return Watch(variables, cursors, any(it.rewinds.seeds_globals for it in prints))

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
        """A file that a variable names may as well be a log as an input, so it refuses nothing."""
        hints = {name: value for it in self._prints.values() for name, value in it.hints.items()}
        if not _salt.is_fixed():
            # An installed package may go through sets too.
            hints[f"{SALT} (set PYTHONHASHSEED=0 to keep it)"] = digest(hash(SALT))
        for path in paths:
            if version := stamp(path, _HINT_CONTENT_BYTES):
                hints[f"the file {path}"] = version
        return hints


def _built_from(names: set[Any], texts: set[Any], paths: list[str]) -> list[str]:
    """Files whose paths the code may put together, as `f"bams/{sample}.bam"` or `f"chr{n}.h5"` does.

    Workers do not see what another program or a library in C opens, so this is a guess at it.
    """
    pieces = {text for text in texts if type(text) is str and "\0" not in text}
    endings = tuple(text for text in pieces if re.fullmatch(r"[\w.-]*\.[A-Za-z]\w*", text))
    starts: dict[str, set[str]] = {folder: {""} for folder in ["", *paths]}
    for folder, start in map(os.path.split, pieces):
        starts.setdefault(folder, {""}).add(start)
    found = set()
    for folder in sorted(starts)[:_HINT_FILES] if endings else ():
        with suppress(OSError):
            for name in os.listdir(folder or "."):
                if not name.endswith(endings):
                    continue
                stems = [name[: -len(it)] for it in endings if name.endswith(it)]
                middles = [
                    stem[cut:]
                    for stem in stems
                    for cut in range(len(stem))
                    if stem[:cut] in starts[folder]
                ]
                if any(it in names or it.isdigit() for it in middles):
                    found.add(os.path.join(folder, name))
    return sorted(found)[:_HINT_FILES]


def _with_folders(names: set[Any], paths: list[str]) -> set[Any]:
    """A task may hold a file's bare name, and a variable its folder."""
    joined = set()
    for path in paths if names else ():
        with suppress(OSError):
            joined.update(os.path.join(path, name) for name in os.listdir(path) if name in names)
    return names | joined
