"""The files that a step's functions use, though no task names them: `open(f"chr{n}.txt")`.

Only running the functions shows which they are. So workers note each with the version that they saw,
and a later launch compares. They see what Python opens or lists, the words of the commands that it runs,
the paths whose size it asks or that it encodes for libraries in C, and what those keep open. They do not
see what else such code finds by itself. The environment's variables are noted likewise.
"""

from __future__ import annotations

import fcntl
import glob
import importlib.util
import os
import re
import shlex
import stat
import sys
import time
import zlib
from contextlib import contextmanager, suppress
from functools import lru_cache
from itertools import filterfalse, islice
from pathlib import Path
from typing import Any, Callable, Iterator

from . import _environment, _inherited, _result, _script_reads
from ._clock import script_began, server_time
from ._errors import JobFailed, warn
from ._first_host import FirstHostFiles
from ._inputs import READ, UPDATED, WRITTEN, Inputs, accesses, own_logs, patterns_in, shell_command
from ._life import Lives
from ._made import Made
from ._notes import Notes
from ._outline import read_sources, source_of
from ._own_code import is_own, is_own_file
from ._rewritten import Rewritten
from ._storage import (
    digest,
    exists,
    glance,
    is_file,
    keep,
    names_in,
    recall,
    remember,
    revise,
    sample,
    stamp,
    status_of,
)

# Smaller files count by their content, and larger ones by size, date and a few samples.
_CONTENT_BYTES = 1 << 20
_DATED = ", dated "
# A large one that the script has just written also has its arguments, and a checksum.
_MADE = ", made from "
_FILES_A_WORKER = 10_000
_FILES_NAMED = 5
_FILES_TOLD = 1000
_WORDS_A_COMMAND = 100
# For the files that programs have named by themselves, and how many entries of a folder each tries.
_SEARCHES_A_WORKER, _ENTRIES_A_SEARCH = 3, 100
_FOLDERS_A_COMMAND = 3
_ENTERED = re.compile(r"""\b(?:cd|pushd)\s+(?:-\S*\s+)*("[^"]+"|'[^']+'|[^\s'";&|)]+)""")
# What lies here belongs to the host, and may differ on the next.
_SYSTEM = "/bin/", "/etc/", "/lib/", "/lib64/", "/opt/", "/run/", "/sbin/", "/usr/", "/var/"
# And so does this, unless the job itself is on that file system.
_LOCAL = "/dev/", "/proc/", "/sys/", "/tmp/"
# These lead to other files in each process. A new worker opens all of the script's by them.
_DESCRIPTORS = "/dev/fd/", "/proc/"
_NO_FILES = *_DESCRIPTORS, "/dev/null", "/dev/std"
# For each audit event that hands paths to code which we cannot watch, the argument that has them.
_HANDED_ON = {
    **dict.fromkeys(["os.system", "sqlite3.connect", "ctypes.dlopen"], 0),
    **dict.fromkeys(["subprocess.Popen", "os.posix_spawn", "os.exec"], 1),
}
_LISTED, _GIVEN, _ABSENT = "listed", "given to other code", "absent"
# The note on a file that one call has used, and that a later one has had to do without.
_MISSED = "missed"
# The note on a folder that a call has listed, and that has changed while the step ran.
_GROWS = "grows"
_LISTING = "a listing "
# Audit events of our own, for a path that is handed to a library in C, and for one whose size is asked.
_USED, _SIZED = "logstep.used", "logstep.sized"
# These call `os.stat` for whoever wants to know more than that a file exists.
_STAT_HELPERS = ("genericpath", "getsize"), ("pathlib", "stat"), ("pathlib", "lstat")
_EVENTS = {
    *("open", "os.truncate", "os.remove", "os.rename", "os.utime", "os.listdir", "os.scandir"),
    _USED,
    _SIZED,
    *_HANDED_ON,
    _result.OUTPUT_READ,
}


class Opened:
    """Of one step.

    Args:
        folder: Where the notes are.
        inputs: The files that tasks name, which are checked already for those tasks.
    """

    def __init__(
        self,
        folder: Path,
        inputs: Inputs,
        lives: Lives,
        first_hosts: FirstHostFiles,
        rewritten: Rewritten,
    ) -> None:
        self._folder, self._inputs, self._lives = folder, inputs, lives
        # The task of the present call. None in a reducer, and in the script.
        self._task: int | None = None
        self._notes = Notes(folder)
        self.made = Made(
            self._record("made"), is_finished=lives.is_run_finished(), is_alone=lives.is_alone()
        )
        self._first_hosts, self._rewritten = first_hosts, rewritten
        self._here = os.path.join(os.getcwd(), "")
        self._devices = os.stat(self._here).st_dev, os.stat(lives.state).st_dev
        self._step_began = time.time_ns()
        self._arrivals = lives.arrivals()
        self._versions = self._notes.read()
        self._environment = _environment.Environment()
        self._variable_notes = Notes(self._record("variables"))
        self._variables = self._variable_notes.read()
        self._variables_in_call: set[str] = set()
        # The versions of what is not as it was first seen.
        self._changed: dict[str, str] = {}
        self._check_input: Callable[[str], None] | None = None
        self._unchecked: set[str] = set()
        self._logs = own_logs()
        # Files that earlier launches have used, and that this one has not found.
        self._gone: set[str] = set()
        self._room = _FILES_A_WORKER
        # What the present call has done to each path.
        self._in_call: dict[str, str] = {}
        # How each looked that it has given to other code, which may read it or write it.
        self._before: dict[str, Any] = {}
        # The content of old files that it has touched or appended to, and those that it has read.
        self._touched: dict[str, str | None] = {}
        self._read: set[str] = set()
        # What it has written that was not there.
        self._new: list[str] = []
        # And what was there.
        self._written: dict[str, None] = {}
        self._searches = _SEARCHES_A_WORKER
        self._has_written = False
        # Those that a worker has from the script.
        self._descriptors: set[int] = set()
        self._is_noting = self._is_in_child = False

    def changes(self, mentioned: list[str], options: dict[str, Any]) -> dict[str, str]:
        """Settings for the files that are not as they were first seen.

        `mentioned` are the paths in the step's code and variables, which a library in C may open.
        `options` are the job's.
        """
        changed = {**self._edits(mentioned), **self._edits_for_script(options)}
        changed.update(self.made.changes())
        for name, versions in sorted(self._variables.items()):
            changed.update(self._change_of_variable(name, versions))
        for path, versions in sorted(self._versions.items()):
            if WRITTEN not in versions and (now := self._change(path, versions)):
                changed[path] = now
        self._arrivals.save()
        self._changed = self._without_waived(changed, mentioned)
        pairs = sorted(self._changed.items())
        settings = {f"map: {name}": version for name, version in pairs[:_FILES_NAMED]}
        if len(pairs) > _FILES_NAMED:
            settings["map: other files that it read"] = digest(pairs)
        return settings

    def changed_files(self) -> dict[str, str]:
        """The new versions of some, by their absolute paths."""
        changed = sorted(self._changed.items())[:_FILES_TOLD]
        return {os.path.abspath(name): version for name, version in changed}

    def _without_waived(self, changed: dict[str, str], mentioned: list[str]) -> dict[str, str]:
        """What does not matter keeps the version of the saved work."""
        in_force, versions, hints = self._in_force(), {}, []
        vouched, theirs = self._first_hosts.vouched, self._first_hosts.changed
        names = sorted({*changed, *in_force, *map(self._name, theirs or ())})
        mendable = self._lives.inputs_of_later_tasks() if names else set()
        # Unless this step's functions may have used them too.
        mendable -= set(map(os.path.abspath, [*mentioned, *self._versions] if mendable else ()))
        for name in names:
            versions[name] = in_force.get(name)
            if (path := os.path.abspath(name)) in vouched:
                versions[name] = versions[name] if theirs is None else theirs.get(path)
                continue
            if versions[name] == changed.get(name) or path in mendable:
                continue
            if exists(waiver := self._lives.waiver(name)):
                hints.append(f"{name} has changed, and is ignored because of {waiver}")
            else:
                versions[name] = changed.get(name)
                hints.append(
                    f"{name} has changed. If no step's answer depends on it, run "
                    f"`mkdir {shlex.quote(str(waiver))}` to go on with saved work"
                )
        for hint in sorted(hints, key=lambda it: "`mkdir " not in it)[:_FILES_NAMED]:
            warn(hint)
        return {name: version for name, version in versions.items() if version}

    def _in_force(self) -> dict[str, str]:
        """The changes with which workers last ran, and so those of any saved work."""
        return recall(record) if exists(record := self._record("in-force")) else {}

    def _change_of_variable(self, name: str, versions: set[str]) -> dict[str, str]:
        if len(versions) > 1 and _environment.may_differ(versions):
            warn(f"functions read ${name}, which differs from host to host, and so is not compared")
            return {}
        now = self._environment.version(name)
        return {f"${name}": now} if now and {now} != versions else {}

    def check_variables(self) -> None:
        """After the step. Hosts that begin together cannot know which of them to compare."""
        for name, versions in sorted(self._variable_notes.read().items()):
            if len(versions) > 1 and not _environment.may_differ(versions):
                waiver = self._lives.waiver(f"${name}")
                if f"${name}" not in self._changed and not exists(waiver):
                    raise JobFailed(
                        f"functions have read ${name}, which differs from host to host. Give all the "
                        "same, and pass overwrite=True. If no answer depends on it, run "
                        f"`mkdir {shlex.quote(str(waiver))}`, and then the script again"
                    )

    def _change(self, path: str, versions: set[str]) -> str | None:
        """Its new version, if it has one. It may go, as long as no call misses it."""
        does_grow, versions = _GROWS in versions, versions - {_GROWS}
        if not versions:
            return None
        status = status_of(path)
        if not status:
            if _MISSED not in versions and _ABSENT not in versions:
                self._gone.add(path)
            return _ABSENT if _MISSED in versions else None
        whole, versions = os.path.abspath(path), versions - {_MISSED}
        if not (now := self._version(whole, status)):
            return None
        is_listing = now.startswith(_LISTING)
        if status.st_mtime_ns >= script_began(status.st_dev) and len(versions) == 1:
            # The script has made it again, as in every launch, so its date says nothing.
            if _is_made_alike(min(versions), now):
                return None
            now = re.sub(rf"{_DATED}\d+|{_MADE}\w+", "", now)
        elif {it.partition(_MADE)[0] for it in versions} == {now.partition(_MADE)[0]}:
            return None
        arrived = self._arrivals.of(whole, status)
        if self._lives.is_rewritten_later(whole, arrived):
            return None
        if self._inputs.covers(whole, None) and self._lives.is_rewritten(whole):
            if not self._lives.changed_while_stopped(arrived, is_lenient=True):
                # The task that names it has written it.
                return None
        if len(versions) == 1 and (is_listing or versions == {_ABSENT}):
            # The job itself adds files. If it has not added this one, that must be remembered.
            is_lenient = does_grow or versions == {_ABSENT}
            if not self._lives.changed_while_stopped(arrived, is_lenient=is_lenient):
                return None
            self._notes.add([(path, now)])
        return now

    def _edits(self, mentioned: list[str]) -> dict[str, str]:
        """The versions of those that have changed while the job was stopped, as no log does."""
        return self._compare(
            "mentioned",
            mentioned,
            self._version,
            lambda _, date: self._was_stopped(date, is_lenient=True),
        )

    def _edits_for_script(self, options: dict[str, Any]) -> dict[str, str]:
        """Of the files that it has read. It may write one itself, but not while it is in this step."""

        def version(path: str, status: os.stat_result) -> str | None:
            if (status.st_dev, status.st_ino) in self._logs:
                return None
            if status.st_size > _CONTENT_BYTES or self._is_local(path, status):
                return self._version(path, status)
            return _script_reads.version(path, options)

        def is_edit(path: str, date: int) -> bool:
            if self._lives.is_rewritten(path):
                return self._was_stopped(date, is_lenient=True)
            # One that differs and is older than the job is this host's own.
            return date >= self._lives.job_began and (
                self._lives.was_in_step(date) or self._was_stopped(date, is_lenient=False)
            )

        # Hosts must agree, whichever files each has read.
        record = self._record("script")
        paths = list(recall(record)) if exists(record) else _script_reads.paths()
        return self._compare("script", paths, version, is_edit)

    def _was_stopped(self, date: int, *, is_lenient: bool) -> bool:
        return not self._lives.was_between_steps(date) and self._lives.changed_while_stopped(
            date, is_lenient=is_lenient
        )

    def _record(self, name: str) -> Path:
        return self._folder.with_name(f"{self._folder.name}-{name}")

    def _compare(
        self,
        record: str,
        paths: list[str],
        version_of: Callable[[str, os.stat_result], str | None],
        is_edit: Callable[[str, int], bool],
    ) -> dict[str, str]:
        """For files that no worker has noted, and of which only a change's date tells who made it."""
        sources = {os.path.abspath(it) for it in read_sources().values()}
        now, is_older, arrivals = {}, {}, {}
        for path in map(os.path.abspath, paths):
            name, status = self._name(path), status_of(path)
            if status and stat.S_ISREG(status.st_mode) and path not in sources:
                if self._is_data(path, name) and (version := version_of(path, status)):
                    now[name] = version
                    is_older[name] = status.st_ctime_ns < script_began(status.st_dev)
                    arrivals[name] = self._arrivals.of(path, status)
        if not now:
            return {}
        first = {name: version for name, version in now.items() if is_older[name]}
        first = keep(self._record(record), first)
        edits = {}
        for name in sorted(now.keys() & first.keys() - self._versions.keys()):
            if now[name] != first[name]:
                # The verdict is kept, since the date will come to fall within the job's life.
                verdict = self._record(digest([record, name, now[name]]))
                if not exists(verdict) and is_older[name]:
                    is_edited = is_edit(os.path.abspath(name), arrivals[name])
                    # The state folder of a finished job may be read-only.
                    if is_edited or not self._lives.is_step_saved():
                        remember(verdict, is_edited)
                if exists(verdict) and recall(verdict):
                    edits[name] = now[name]
        return edits

    def listen(self, check_input: Callable[[str], None] | None) -> None:
        """Outside the script, since a hook cannot be removed. Each path that a call may have read is
        given to `check_input` after it, where the function cannot catch the refusal."""
        self._check_input = check_input

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event not in _EVENTS or self._is_noting:
                return
            if check_input and event != _SIZED:
                uses = _uses(event, arguments)
                self._unchecked.update(path for path, how in uses if how in (READ, _GIVEN))
                if self._is_in_child:
                    self._check_inputs()
            written = [path for path, how in accesses(event, arguments) if how != READ]
            written = [it for it in written if not it.startswith(_NO_FILES)]
            for path in filter(self._is_older_data, written):
                self._lives.note_rewrite(path)
            self._written.update(dict.fromkeys(filter(is_file, written)))
            self._new += [it for it in written if self.made.has_room() and not os.path.exists(it)]
            may_write = event in (*_HANDED_ON, _USED) or not all(map(self._is_the_jobs, written))
            if may_write and not self._has_written:
                self._has_written = True
                self._lives.note_writing()
            if len(self._in_call) >= self._room:
                return
            if (path := _touched_by(event, arguments)) and path not in self._touched:
                self._remember_content(path)
            if command := _shell_command(event, arguments):
                self._variables_in_call.update(_variables_in(command))
            if not (uses := [it for it in _uses(event, arguments) if not self._is_the_jobs(it[0])]):
                return
            caller = getattr(sys._getframe().f_back, "f_globals", {})
            # A result that the script has counts by its pairs, and an import by its module.
            if event == "open" and caller is vars(_result):
                return
            if uses[0][1] == _LISTED and "importlib" in str(caller.get("__name__")):
                return
            if event == "os.scandir" and _may_ask_sizes(caller):
                uses += [(it, _GIVEN) for it in self._entries_of(uses[0][0])]
            for path, how in uses:
                if how == _GIVEN and path not in self._before:
                    self._before[path] = glance(path)
                if how == WRITTEN and not os.path.exists(path) and path not in self._in_call:
                    # A new file is never taken for an input, by its date.
                    continue
                if how == READ:
                    self._read.add(path)
                if how in (READ, _GIVEN) and self._in_call.get(path, READ) == READ:
                    with self._unheard():
                        self._rewritten.before_use(path, self._lives.is_being_rewritten)
                earlier = self._in_call.get(path)
                if how == _GIVEN and earlier in (UPDATED, _LISTED):
                    continue
                if how != READ and earlier != WRITTEN or not earlier:
                    self._in_call[path] = how
            if self._is_in_child:
                self.note()

        def heard(variable: str) -> None:
            self._variables_in_call.add(variable)
            if self._is_in_child:
                self.note()

        sys.addaudithook(hook)
        _environment.listen(heard)
        _report_encoded_paths()
        _report_sizes("stat")
        _report_sizes("lstat")

    def _remember_content(self, path: str) -> None:
        """A file that is only touched, or opened to be locked, is still an input."""
        if self._is_older_data(path) and not self._is_local(path, os.stat(path)):
            with self._unheard():
                self._touched[path] = stamp(path, _CONTENT_BYTES)

    @contextmanager
    def _unheard(self) -> Iterator[None]:
        """For readings that are not the function's."""
        self._is_noting = True
        try:
            yield
        finally:
            self._is_noting = False

    def _entries_of(self, folder: str) -> list[str]:
        """Few enough to leave room for other files."""
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            return [os.path.join(folder, it) for it in names_in(folder)[: self._room // 2]]
        return []

    def start(self) -> None:
        """In a new worker. A fork of it, as in a `Pool`, has no call to wait for the end of."""

        def in_child() -> None:
            self._is_in_child = True
            self._in_call.clear()

        os.register_at_fork(after_in_child=in_child)
        self._descriptors = _inherited.descriptors()
        with self._unheard():
            self._rewritten.start()
        # The engine has accepted them. If this is lost, a waiver may fail to keep the saved work.
        with suppress(OSError):
            if self._changed != self._in_force():
                revise(self._record("in-force"), self._changed)

    def begin_call(self, task: int | None) -> None:
        self._task = task

    def note(self) -> None:
        """After a call that has succeeded. A file that made one fail is free to be mended."""
        self._is_noting = True
        try:
            for path in () if self._is_in_child else self._kept_open():
                self._in_call.setdefault(path, READ)
            self._check_script_files()
            self._check_inputs()
            new = [pair for use in list(self._in_call.items()) if (pair := self._new_note(*use))]
            variables = map(self._note_on_variable, sorted(self._variables_in_call))
            for pair in filter(None, variables):
                self._variable_notes.add([pair])
            self._room -= len(new)
            self._notes.add(new)
            self._arrivals.save()
            self._new += [path for path, before in self._before.items() if before is None]
            found: list[str] = []
            if self._before and self._searches and self.made.has_room():
                self._searches -= 1
                found += self._new_files_beside(list(self._before))
            updated = filterfalse(self._rewritten.is_the_scripts, self._updated())
            self.made.note(self._names(self._new), self._names(found), map(self._name, updated))
            self._new.clear()
            self._written.clear()
            self._in_call.clear()
            self._before.clear()
            self._touched.clear()
            self._read.clear()
            self._variables_in_call.clear()
        finally:
            self._is_noting = False

    def _check_inputs(self) -> None:
        paths, self._unchecked = self._unchecked, set()
        for path in sorted(paths):
            if self._check_input and not path.startswith(_NO_FILES):
                self._check_input(path)

    def _check_script_files(self) -> None:
        used = {path for path, how in self._in_call.items() if how != WRITTEN}
        self._first_hosts.check(used)
        self._rewritten.check(used)

    def _updated(self) -> Iterator[str]:
        """By the present call, which may have opened a file for writing only to lock it."""
        for path in self._written:
            if not self._is_the_jobs(path) and (status := status_of(path)) and self._is_new(status):
                yield path
        for path, was in self._before.items():
            # By its size and date. A `chmod` or a link writes nothing.
            if was and (now := glance(path)) and was[:2] != now[:2]:
                yield path

    def _new_files_beside(self, words: list[str]) -> Iterator[str]:
        """A program is often given only a folder for its files, or how their names begin."""
        for folder in sorted({it if os.path.isdir(it) else os.path.dirname(it) for it in words}):
            status = status_of(folder)
            if status and self._is_new(status) and not self._here.startswith(f"{folder}/"):
                with suppress(OSError), os.scandir(folder) as entries:
                    for entry in islice(entries, _ENTRIES_A_SEARCH):
                        if self._is_new(entry.stat()) and entry.path not in _script_reads.written():
                            yield entry.path

    def _kept_open(self) -> Iterator[str]:
        """What a library in C has opened for reading, and has not closed."""
        for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - self._descriptors:
            with suppress(OSError):
                if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
                    status = os.fstat(descriptor)
                    if stat.S_ISREG(status.st_mode) and status.st_nlink:
                        yield os.readlink(f"/proc/self/fd/{descriptor}")

    def _note_on_variable(self, variable: str) -> tuple[str, str] | None:
        version = self._environment.version(variable)
        if version is None or variable in self._variables:
            return None
        self._variables[variable] = {version}
        return variable, version

    def _new_note(self, path: str, how: str) -> tuple[str, str] | None:
        if how == _GIVEN and (before := self._before.get(path)) != glance(path):
            if before is None or os.path.isdir(path):
                return None
            how = WRITTEN
            if before[2] < server_time(self._step_began, before[3]):
                self._lives.note_rewrite(path)
        path = path if how == WRITTEN else _source_of(path)
        name = self._name(path)
        if name in self._gone and how in (READ, _LISTED) and not status_of(path):
            self._notes.add([(name, _MISSED)])
            raise JobFailed(
                f"{name} is gone, but earlier tasks have used it: put it back, or pass "
                "overwrite=True to do them again"
            )
        known = self._versions.get(name, set())
        if how == _LISTED and _GROWS not in known and self._is_data(path, name):
            if (status := status_of(path)) and self._is_new(status):
                self._versions.setdefault(name, set()).add(_GROWS)
                return name, _GROWS
        known = known - {_GROWS}
        is_settled = WRITTEN in known or known and how not in (WRITTEN, UPDATED)
        if is_settled or not self._is_data(path, name):
            return None
        status = status_of(path)
        is_new = status is not None and self._is_new(status)
        if status is None:
            is_missed = how in (READ, _LISTED) and not path.startswith(_LOCAL[:3])
            version = _ABSENT if is_missed else None
        elif path in self._read and self._is_only_touched(path):
            version = self._touched[path]
        elif how == WRITTEN or how == UPDATED and is_new:
            version = WRITTEN
        elif how == _GIVEN and (status.st_dev, status.st_ino) in self._logs:
            version = WRITTEN
        elif is_new or known or stat.S_ISDIR(status.st_mode) != (how == _LISTED):
            version = None
        else:
            version = self._version(path, status)
        if version is None:
            return None
        if version == _ABSENT or how == _LISTED:
            # Only a date will tell who has changed it.
            self._arrivals.of_folder(os.path.dirname(path))
        self._versions.setdefault(name, set()).add(version)
        return name, version

    def _is_only_touched(self, path: str) -> bool:
        return path in self._touched and self._touched[path] == stamp(path, _CONTENT_BYTES)

    def _name(self, path: str) -> str:
        """A project that is moved keeps its notes."""
        return path[len(self._here) :] if path.startswith(self._here) else path

    def _names(self, paths: list[str]) -> list[str]:
        return [self._name(it) for it in paths if not self._is_the_jobs(it)]

    def _is_data(self, path: str, name: str) -> bool:
        return not (
            self._inputs.covers(path, self._task)
            or name.startswith(_SYSTEM + _DESCRIPTORS)
            or self._is_the_jobs(path)
            # The working folder gets new logs in every launch.
            or self._here.startswith(f"{path}/")
            or not is_own_file(path)
        )

    def _is_the_jobs(self, path: str) -> bool:
        return f"{path}/".startswith(tuple(f"{folder}/" for folder in self._lives.own))

    def _is_new(self, status: os.stat_result) -> bool:
        return status.st_ctime_ns >= server_time(self._step_began, status.st_dev)

    def _is_older_data(self, path: str) -> bool:
        status = None if path.startswith(f"{self._lives.state}/") else status_of(path)
        return bool(status) and stat.S_ISREG(status.st_mode) and not self._is_new(status)

    def _version(self, path: str, status: os.stat_result) -> str | None:
        """None for what another host or launch cannot be expected to find the same."""
        if self._is_local(path, status):
            return None
        if stat.S_ISDIR(status.st_mode):
            return _LISTING + digest(names_in(path))
        if status.st_size <= _CONTENT_BYTES:
            return stamp(path, _CONTENT_BYTES)
        version = f"{status.st_size} bytes like {sample(path, status.st_size)}"
        # It may be this host's own copy, with a date of its own.
        is_elsewhere = status.st_dev not in self._devices
        version += "" if is_elsewhere else f"{_DATED}{status.st_mtime_ns}"
        if _script_reads.was_at_work(status):
            version += f"{_MADE}{digest(sys.argv[1:])} as {_checksum(path, glance(path))}"
        return version

    def _is_local(self, path: str, status: os.stat_result) -> bool:
        return status.st_dev not in self._devices and path.startswith(_LOCAL)


def _report_encoded_paths() -> None:
    """h5py, pysam and their like pass a path through `os.fsencode`, on its way to C.

    They hold that function already. But it looks up `os.fspath` in each call.
    """
    fspath, fsencode = os.fspath, os.fsencode.__code__

    def reporting(path: Any) -> Any:
        path, caller = fspath(path), sys._getframe(1)
        if caller.f_code is fsencode:
            package = str(getattr(caller.f_back, "f_globals", {}).get("__name__"))
            if package not in ("os", "subprocess", "posixpath"):
                sys.audit(_USED, path)
        return path

    _put_in_os("fspath", reporting)


def _report_sizes(function: str) -> None:
    """Of which the user's own code asks. The file then counts as if it had been read."""
    original = getattr(os, function)

    def reporting(path: Any, **options: Any) -> os.stat_result:
        status, caller = original(path, **options), sys._getframe(1)
        module = str(caller.f_globals.get("__name__"))
        while (module.partition(".")[0], caller.f_code.co_name) in _STAT_HELPERS and caller.f_back:
            caller = caller.f_back
            module = str(caller.f_globals.get("__name__"))
        if is_own(module) and not isinstance(path, int) and options.get("dir_fd") is None:
            sys.audit(_SIZED, path)
        return status

    _put_in_os(function, reporting)
    for functions in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
        functions.update([reporting] if original in functions else [])
    # After `from os import stat`.
    for variables in [vars(it) for name, it in list(sys.modules.items()) if it and is_own(name)]:
        variables.update({name: reporting for name, it in variables.items() if it is original})


def _may_ask_sizes(module: dict[str, Any]) -> bool:
    """Of the entries that `os.scandir` gives it, which nothing can watch."""
    source = source_of(str(module.get("__file__"))) if is_own(module.get("__name__")) else b""
    return b".stat()" in source or b".stat(follow_symlinks" in source


def _put_in_os(name: str, function: Callable[..., Any]) -> None:
    """So that it pickles, as the original does for `pool.map(os.stat, paths)`."""
    function.__module__, function.__name__, function.__qualname__ = "os", name, name
    setattr(os, name, function)


def _shell_command(event: str, arguments: tuple[Any, ...]) -> str:
    """Empty if the event starts no shell."""
    if event in ("subprocess.Popen", "os.posix_spawn", "os.exec"):
        return shell_command(arguments[1])
    return os.fsdecode(arguments[0]) if event == "os.system" else ""


def _variables_in(command: str) -> list[str]:
    """In a sum they need no `$`."""
    sums = " ".join(re.findall(r"\(\((?:[^()]|\([^()]*\))*\)\)", command))
    return re.findall(r"\$\{?[#!]?([A-Za-z_]\w*)", command) + re.findall(r"\b[A-Za-z_]\w*", sums)


def _is_made_alike(first: str, now: str) -> bool:
    """A large file may hold the time at which it was written. So its checksum counts only if the
    script has had other arguments."""
    (first, _, first_made), (now, _, now_made) = first.partition(_MADE), now.partition(_MADE)
    is_alike = not (first_made and now_made) or any(
        map(str.__eq__, first_made.split(" as "), now_made.split(" as "))
    )
    return is_alike and first.partition(_DATED)[0] == now.partition(_DATED)[0]


@lru_cache(maxsize=None)
def _checksum(path: str, _glance: Any) -> int:
    """Workers have it from the script, if the code names the file."""
    checksum = 0
    with suppress(PermissionError, FileNotFoundError), open(path, "rb", buffering=0) as file:
        while block := file.read(_CONTENT_BYTES):
            checksum = zlib.crc32(block, checksum)
    return checksum


def _uses(event: str, arguments: tuple[Any, ...]) -> list[tuple[str, str]]:
    """Absolute paths, each with what an audit event does to it."""
    if event in ("open", "os.rename"):
        return accesses(event, arguments)
    if event in ("os.listdir", "os.scandir"):
        how, paths = _LISTED, [_folder_of(arguments[0])]
    elif event == _result.OUTPUT_READ:
        how, paths = READ, arguments
    elif event in (_USED, _SIZED):
        how, paths = _GIVEN, arguments
    elif event in _HANDED_ON:
        how, paths = _GIVEN, _paths_in_command(event, arguments)
    else:
        return []
    # The function may have removed the folder that it is in.
    with suppress(FileNotFoundError):
        return [(os.path.abspath(os.fsdecode(it)), how) for it in paths]
    return []


def _touched_by(event: str, arguments: tuple[Any, ...]) -> str | None:
    """The file that an event may give a new date, or open for writing, and yet leave as it is."""
    if event == "os.utime" or event == "open" and arguments[2] & os.O_APPEND:
        with suppress(FileNotFoundError, TypeError):
            return os.path.abspath(os.fsdecode(arguments[0]))
    return None


def _folder_of(listed: Any) -> Any:
    """It may be given as a descriptor, or not at all."""
    return os.path.realpath(f"/proc/self/fd/{listed}") if isinstance(listed, int) else listed or "."


def _paths_in_command(event: str, arguments: tuple[Any, ...]) -> Iterator[str]:
    """Whatever its words could mean, in each folder that it could be in."""
    given = arguments[_HANDED_ON[event]] or []
    texts = [os.fsdecode(it) for it in (given if isinstance(given, (list, tuple)) else [given])]
    command = " ".join(texts)
    # Not what follows `>`, which the command writes.
    parts = re.findall(r">+\s*\S+|([^\s'\"<>|;&()=:?,]+)", command)
    quoted = re.findall(r"""(?<![^\s=])["']([^"']+)["']""", command)
    words = [*texts, *filter(None, parts), *quoted][:_WORDS_A_COMMAND]
    for module in re.findall(r"\s-[a-zA-Z]*?m\s*([\w.]+)", command) if "python" in command else ():
        words += [module.replace(".", "/") + end for end in (".py", "/__main__.py")]
    folders = [os.fsdecode(arguments[2] or "") if event == "subprocess.Popen" else ""]
    for entered in _ENTERED.findall(command)[:_FOLDERS_A_COMMAND]:
        # A subshell may have come back from the one before.
        folders += [os.path.join(it, _expanded(entered.strip("'\""))) for it in folders]
    for folder in folders:
        yield from (os.path.join(folder, _expanded(it)) for it in words)
        for pattern in patterns_in(_shell_command(event, arguments)):
            matches = glob.iglob(os.path.join(glob.escape(folder), _expanded(pattern)))
            yield from islice(matches, _FILES_A_WORKER)


def _expanded(word: str) -> str:
    return os.path.expanduser(os.path.expandvars(word))


def _source_of(path: str) -> str:
    """An import opens only the compiled copy of a module, if there is one."""
    if path.endswith(".pyc"):
        with suppress(ValueError):
            return importlib.util.source_from_cache(path)
    return path
