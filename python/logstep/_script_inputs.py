"""What the script itself has been given: its arguments, and the files that it has read.

What it makes of them can reach a step in ways that no fingerprint follows, as a package's setting
does. So they are compared with those of the launch that began the step. Only the job's own options
may differ in them.
"""

from __future__ import annotations

import os
import re
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, Iterable

from ._outline import Code, read_sources, source_of
from ._storage import digest, exists, keep
from ._watcher import is_a_session

# The user may name this in `assume_unchanged`.
ARGUMENTS = "sys.argv"
_READERS_OF_ARGUMENTS = {"argv", "parse_args", "parse_known_args"}
_SWITCHES = {"yes", "no", "true", "false", "on", "off"}
_FILES_NAMED = 5
_OPTIONS_FILE_BYTES = 1 << 20


class ScriptInputs:
    """Of one job. `options` are the keywords of its `Job`, with its output and its state folder."""

    def __init__(self, options: dict[str, Any], assumed: Iterable[str]) -> None:
        self._options = {name: _spelling(value) for name, value in options.items()}
        self._assumed = {os.path.abspath(it) for it in assumed}

    def may_use_arguments(self, code: Code) -> bool:
        """Unless only its `Job` and functions do. If nothing names them, a package may."""
        sources = map(source_of, read_sources().values())
        if is_a_session():
            return False
        is_named = any(b"argv" in source for source in sources)
        return not is_named or not _READERS_OF_ARGUMENTS.isdisjoint(code.names_in_use())

    def changed_arguments(self, record: Path) -> dict[str, str]:
        """As a setting. Every host compares its own."""
        if os.path.abspath(ARGUMENTS) in self._assumed:
            return {}
        now = [it for flag, it in zip(sys.argv, sys.argv[1:]) if not self._is_switch(flag, it)]
        first, its_options = keep(record, [now, [it for it in now if self._is_option(it)]])
        options = {*its_options, *filter(self._is_option, now)}
        first, now = ([it for it in each if it not in options] for each in (first, now))
        return {f"map: {ARGUMENTS}": digest(now)} if now != first else {}

    def changed_files(
        self,
        record: Path,
        reads: list[tuple[str, str]],
        without_the_jobs_changes: Callable[[list[str]], list[str]],
    ) -> dict[str, str]:
        """As settings, for the files that the script has read since the step before."""
        # Modules count by their outline. In hidden files, packages keep caches and credentials.
        sources = {os.path.abspath(path) for path in read_sources().values()}
        hidden, here = os.path.expanduser("~/."), os.path.join(os.getcwd(), "")
        now = {
            # A project that is moved keeps its record.
            path[len(here) :] if path.startswith(here) else path: self._version(path, version)
            for path, version in reads
            if path not in sources and (path.startswith(here) or not path.startswith(hidden))
        }
        first = keep(record, now) if now or exists(record) else {}
        changed = [it for it in sorted(now.keys() & first.keys()) if now[it] != first[it]]
        changed = [it for it in changed if os.path.abspath(it) not in self._assumed]
        changed = without_the_jobs_changes(changed) if changed else []
        settings = {f"map: {name}": digest(now[name]) for name in changed[:_FILES_NAMED]}
        if len(changed) > _FILES_NAMED:
            settings["map: other files"] = digest([[name, now[name]] for name in changed])
        return settings

    def _is_option(self, argument: str) -> bool:
        """Whether it is the name or the value of one of the job's options."""
        name, values = _name_in(argument), self._options.values()
        return name in self._options or argument in values or os.path.abspath(argument) in values

    def _is_switch(self, flag: str, word: str) -> bool:
        """Whether the `word` turns one of the job's options on or off, as in `--overwrite yes`."""
        is_boolean = self._options.get(_name_in(flag)) in ("True", "False")
        return is_boolean and word.lower() in _SWITCHES

    def _version(self, path: str, version: str) -> str:
        """A small file counts without the likes of `nodes: 4`, and the lines of a list of hosts."""
        patterns = [
            rf"\b{re.escape(name)}[\"' \t:=]+{re.escape(value)}(?![\w.])"
            for name, value in self._options.items()
        ]
        if hosts := self._options.get("hosts"):
            patterns.append(rf"^(?:{'|'.join(map(re.escape, {hosts, *hosts.split(',')}))})$\n?")
        with suppress(FileNotFoundError, PermissionError):
            if os.path.getsize(path) <= _OPTIONS_FILE_BYTES:
                pattern = os.fsencode("(?im)" + "|".join(patterns))
                rest, found = re.subn(pattern, b"", Path(path).read_bytes())
                return digest(rest) if found else version
        return version


def _name_in(argument: str) -> str:
    return argument.partition("=")[0].lstrip("-").replace("-", "_")


def _spelling(value: Any) -> str:
    return ",".join(map(str, value)) if isinstance(value, (list, tuple)) else str(value)
