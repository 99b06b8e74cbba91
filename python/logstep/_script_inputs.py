"""What the script itself has been given: its arguments, its input, and what it has seen of paths.

What it makes of them can reach a step in ways that no fingerprint follows, as a package's setting
does. So they are compared with those of the launch that began the step, and each difference becomes
a setting of the step. Only the job's own options may differ in them.
"""

from __future__ import annotations

import os
import re
import secrets
import sys
import zlib
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from itertools import count, zip_longest
from pathlib import Path
from typing import Any, Callable, Dict, Iterable, Tuple

from . import _descriptors, _restart
from ._errors import JobAborted, warn
from ._own_code import read_sources
from ._storage import digest, is_recorded, keep, refresh_name
from ._watcher import WATCHER, Seen, ask, is_a_session, is_interactive

# The user may name these in `assume_unchanged`, and `sys.stdin` too.
ARGUMENTS = "sys.argv"
EARLY_READS = "reads before import logstep"
CELLS = "notebook"
# Follows the name of a file of the script's own. A launch may change it, and end before a step.
IF_ITS_OWN = " (if only the script changes it, name it in assume_unchanged to keep the work)"
_READ_A_FILE = "To avoid that, read from a file"
_REMEDIES = {
    EARLY_READS: "To avoid that, import logstep first",
    CELLS: "That is your word that no cell has changed a package's settings",
}
# The options that say where a job is and runs. A bare argument may spell one of these.
_PLACES = "output", "state", "hosts", "host_index", "port"
_SWITCHES = {"True": ("yes", "true", "on"), "False": ("no", "false", "off")}
# Starts the last part of the version of a file that is too large for a checksum.
_CHANGE_TIME = ", changed"
# Starts the version of such a file that the script has made.
_SUM = "CRC-32 "
# The hidden names at home that packages renew by themselves: caches and credentials.
_RENEWED = re.compile(
    r"\.(cache|aws|azure|docker|globus|kube|ssh|config/gcloud)/|.*(credential|token|netrc|history)",
    re.IGNORECASE,
)
_FILES_NAMED = 5
_OPTIONS_FILE_BYTES = 1 << 20
_MADE_FILES_SEARCHED = 16
# By question and path.
_Answers = Dict[str, Dict[str, str]]
# For each path, a name for people and its new version.
_Changes = Dict[str, Tuple[str, str]]


class ScriptInputs:
    """Of one job.

    Args:
        options: The keywords of its `Job`, with its output and its state folder as they were given.
        assumed: What the user vouches for.
        host_paths: What may differ, with all below it.
        has_others: Whether other scripts were started with this one.
    """

    def __init__(
        self,
        options: dict[str, Any],
        assumed: Iterable[str],
        host_paths: Iterable[str],
        has_others: bool,
    ) -> None:
        self._has_others, self._id = has_others, secrets.token_hex(8)
        self._options = {name: _spelling(value) for name, value in options.items()}
        self._assumed = {os.path.abspath(it) for it in assumed}
        self._host_paths = tuple(os.path.join(os.path.abspath(it), "") for it in host_paths)
        self._streams_counted: set[str] = set()
        self._warned_of: set[str] = set()
        # What only the first launch, and only this one, has read so far. A thread may read a file
        # before one step in the first, and before a later one now.
        self._unmatched: list[dict[str, str]] = [{}, {}]
        self._next_unmatched = self._unmatched

    def changed_arguments(self, records: Path) -> dict[str, str]:
        """As a setting, which of the lists of arguments that the step has met is this host's."""
        if is_a_session() or os.path.abspath(ARGUMENTS) in self._assumed:
            return {}
        now = [self.arguments(), [self._options.get(it) for it in _PLACES]]
        # With a record of the host's own, no other change can pass for another `host_index`.
        hosts = ["all", *filter(None, [self._options.get("host_index")])]

        def is_like(number: int) -> bool:
            return all(_are_alike(keep(Path(f"{records}-{number}-{it}"), now), now) for it in hosts)

        number = next(filter(is_like, count()))
        return {f"map: {ARGUMENTS}": str(number)} if number else {}

    def changed_inputs(
        self,
        record: Path,
        seen: list[Seen],
        leads: bool,
        not_written: Callable[[list[str]], list[str]],
    ) -> dict[str, str]:
        """As settings, for all that the script has read or `seen` since the step before.

        `not_written` leaves out the paths that it has changed in any launch. It may find those.
        """
        answers = self._answers(seen)
        contents = {path: self._version(path, it) for path, it in answers["content"].items()}
        changed, entries = {}, Path(f"{record}.entries")
        refresh_name(record)
        # Only the lead makes records.
        if leads or is_recorded(entries):
            found = _changed_entries(entries, answers)
            changed.update({path: found[path] for path in not_written(list(found))})
        if leads:
            changed.update(self._edited_since_made(Path(f"{record}.own"), contents, answers))
        if leads or is_recorded(record):
            changed.update(self._changed(record, {**contents, **self._streams()}))
        paths = [
            path
            for path, (name, _) in sorted(changed.items())
            if not {os.path.abspath(path), os.path.abspath(name)} & self._assumed
            and not f"{os.path.abspath(path)}/".startswith(self._host_paths)
        ]
        by_name: dict[str, list[list[str]]] = defaultdict(list)
        for path in paths:
            name, version = changed[path]
            is_named = name in by_name or len(by_name) < _FILES_NAMED
            by_name[name if is_named else "other files"].append([path, version])
        return {f"map: {name}": digest(versions) for name, versions in by_name.items()}

    def _edited_since_made(self, record: Path, now: dict[str, str], answers: _Answers) -> _Changes:
        """Of the files that the first launch has made, and that this one reads as it finds them."""
        refresh_name(record)
        unread = {path: it for path, it in answers["made"].items() if it and path not in now}
        made = {} if is_recorded(record) else {it: _summed(it, unread[it]) for it in unread}
        # To leave out a file's options takes reading it, and a script may write any number.
        few = made if len(made) <= _MADE_FILES_SEARCHED else {}
        both = [made, {path: self._version(path, made[path]) for path in few}]
        first, without_options = keep(record, both) if made or is_recorded(record) else both
        found = {
            path: _summed(path, answers["content"][path]) for path in now.keys() & first.keys()
        }
        edited = self._differing(first, found)
        now = {path: found[path] if found[path].startswith(_SUM) else now[path] for path in edited}
        edited = self._differing({**first, **without_options}, now)
        return {path: (path + IF_ITS_OWN, version) for path, (_, version) in edited.items()}

    def _changed(self, record: Path, now: dict[str, str]) -> _Changes:
        first = keep(record, now) if now or is_recorded(record) else {}
        first, now = {**first, **self._unmatched[0]}, {**now, **self._unmatched[1]}
        both = now.keys() & first.keys()
        self._next_unmatched = [
            {it: each[it] for it in each.keys() - both} for each in (first, now)
        ]
        return self._differing(first, now)

    def _differing(self, first: dict[str, str], now: dict[str, str]) -> _Changes:
        def compared(version: str) -> str:
            trusts_dates = self._options.get("trust_dates") == "True"
            return version.partition(_CHANGE_TIME)[0] if trusts_dates else version

        both = now.keys() & first.keys()
        return {it: (it, now[it]) for it in both if compared(now[it]) != compared(first[it])}

    def _answers(self, seen: list[Seen]) -> _Answers:
        """The latest for each question and path, but the first content: an edit may follow."""
        # Modules count by their outline.
        sources = {os.path.abspath(path) for path in read_sources().values()}
        hidden, here = os.path.expanduser("~/."), os.path.join(os.getcwd(), "")
        # Python lists these for its imports, and each launch may leave a log in them.
        searched = {os.path.abspath(it) for it in (".", *sys.path, *sys.path_importer_cache)}
        answers: _Answers = defaultdict(dict)
        for path, question, answer in seen:
            is_exempt = os.path.normpath(path) in (searched if question == "listing" else sources)
            if path.startswith(hidden) and not path.startswith(here):
                # Packages fill their own folders there, but a file may hold their settings.
                is_of_a_file = question == "content" or answer == "absent" or "bytes" in answer
                is_renewed = _RENEWED.match(path, len(hidden) - 1)
                is_exempt |= question == "listing" or not is_of_a_file or bool(is_renewed)
            if not is_exempt:
                # A project that is moved keeps its record.
                name = path[len(here) :] if path.startswith(here) else path
                if question != "content" or name not in answers[question]:
                    answers[question][name] = answer
        return answers

    def _streams(self) -> dict[str, str]:
        """The versions of inputs without a path. An unknown one differs in each launch."""
        versions = _descriptors.versions_read()
        if _restart.is_a_script():
            versions[EARLY_READS] = None if WATCHER.has_missed_code else "none"
        if is_interactive():
            versions[CELLS] = None
        new = {name: versions[name] for name in versions.keys() - self._streams_counted}
        for name in (it for it, version in new.items() if version is None):
            if os.path.abspath(name) in self._assumed | self._warned_of:
                continue
            self._warned_of.add(os.path.abspath(name))
            word = f'only with assume_unchanged="{name}". {_REMEDIES.get(name, _READ_A_FILE)}'
            if self._has_others:
                raise JobAborted(
                    f"{name} cannot be compared, so this job uses several hosts {word}"
                )
            warn(f"{name} cannot be compared, so this job resumes {word}")
        return {
            name: version or (self._id if name == CELLS else digest(WATCHER.address))
            for name, version in new.items()
        }

    def pass_step(self) -> None:
        """What has counted for one step need not count for those that follow it."""
        self._unmatched = self._next_unmatched
        self._streams_counted.update([EARLY_READS, CELLS, *_descriptors.versions_read()])

    def arguments(self) -> list[str]:
        """Without the likes of `--nodes 4`, `nodes=4` and `--overwrite`, if the job has that."""
        rest, waiting = [], sys.argv[:0:-1]
        while waiting:
            argument = waiting.pop()
            flag, has_value, value = argument.partition("=")
            option = self._options.get(flag.lstrip("-").replace("-", "_"))
            spellings = () if option is None else (option, *_SWITCHES.get(option, ()))
            if not has_value and waiting and waiting[-1] in spellings:
                waiting.pop()
            elif not (value in spellings if has_value else option == "True"):
                rest.append(argument)
        return rest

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


def _summed(path: str, version: str) -> str:
    """For a large file's dates, which say nothing of a cache that is copied or made again."""
    if _CHANGE_TIME in version:
        with suppress(FileNotFoundError, PermissionError), open(path, "rb") as file:
            checksum = 0
            for block in iter(partial(file.read, 1 << 20), b""):
                checksum = zlib.crc32(block, checksum)
            return f"{_SUM}{checksum:08x} of {file.tell()} bytes"
    return version


def _are_alike(first: list[Any], now: list[Any]) -> bool:
    """Of two lists of arguments, each with its `_PLACES`.

    One argument may follow each of those. At the end of the list, it may also come or go with it.
    """

    def split(argument: str | None) -> tuple[str, str | None]:
        return ("", None) if argument is None else argument.rpartition("=")[::2]

    pairs = [(split(old), split(new)) for old, new in zip_longest(first[0], now[0]) if old != new]
    if any(old_name != new_name for (old_name, _), (new_name, _) in pairs):
        return False
    changes = Counter((old, new) for (_, old), (_, new) in pairs)
    return not changes - Counter(zip(first[1], now[1]))


def _changed_entries(record: Path, answers: _Answers) -> _Changes:
    """What has come, gone or changed its size.

    Left out is what either launch had itself changed by now, such as a marker or an earlier output.
    """
    questions = {"status", "listing", *answers} - {"content", "made"}
    now: dict[str, Any] = {it: answers[it] for it in questions}
    if not any(now.values()):
        return {}
    absent = [path for path, status in now["status"].items() if status == "absent"]
    now["own"] = _own_among(absent, now["listing"])
    first = keep(record, now)
    changed = {
        path: (path, answer)
        for question in sorted(questions - {"listing"})
        for path, answer in now[question].items()
        if answer != first.get(question, {}).get(path, answer)
    }
    for folder in now["listing"].keys() & first["listing"].keys():
        old, new = ({*it["listing"][folder].split("/")} - {""} for it in (first, now))
        for entry in [*old - new, *new - old]:
            path = os.path.join(folder, entry.partition("\0")[0])
            changed[path] = folder, entry if entry in new else "absent"
    own = {*first["own"], *_own_among(changed, ())}
    return {path: changed[path] for path in changed.keys() - own}


def _own_among(paths: Iterable[str], folders: Iterable[str]) -> list[str]:
    """Those of the paths, and of the folders' entries, that this launch has changed."""
    here = os.path.join(os.getcwd(), "")
    paths, folders = ([os.path.join(here, it) for it in each] for each in (paths, folders))
    own = ask("own_among", paths=paths, folders=folders) if paths or folders else []
    return [it[len(here) :] if it.startswith(here) else it for it in own]


def _spelling(value: Any) -> str:
    return ",".join(map(str, value)) if isinstance(value, (list, tuple)) else str(value)
