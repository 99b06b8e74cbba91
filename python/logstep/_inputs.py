"""The files and folders that a step's tasks name, anywhere within them.

A task may name its output as well as its input, and a resume must not take the one for the other. So
the state folder has a ledger of the files. Those that are there when the step first begins are inputs.
Each later change is judged once: if it is not the job's own doing, the file has a new version.
"""

from __future__ import annotations

import fcntl
import os
import re
import shlex
import stat
import sys
import tempfile
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

from ._clock import script_began
from ._errors import JobFailed, warn
from ._life import Arrivals, Life, Lives
from ._notes import Notes
from ._storage import (
    CONTENT_BYTES,
    digest,
    exists,
    glance,
    keep,
    names_in,
    recall,
    stamp,
    status_of,
)

# Inputs count by their content while there are this few of them, and `CONTENT_BYTES` in all. Every
# host reads them, and a script that writes its own inputs changes their dates.
_CONTENT_FILES = 1000
_FILES_NAMED = 5
_FOLDER = "a folder"
_SHELLS = "sh", "ash", "bash", "dash", "ksh", "zsh"
_SHELL_WORD = re.compile(r"""(>|<<)?\s*((?:'[^']*'|"(?:\\.|[^"\\])*"|\\.|[^\s'"\\<>|;&()])+)""")
# What a worker has seen a function do to a file. One that it updates is an input too.
READ, UPDATED, WRITTEN = "read", "updated", "written"
# A task's own input that has gone during its call, as with `gzip`.
_USED_UP = "used up"


def existing(texts: Iterable[Any]) -> Iterator[tuple[Any, str]]:
    """Those that are paths, each with its path. Most are mere words, which one listing rules out."""
    here = {"", ".", "..", *_listing(".")}
    for text in texts:
        if len(text) < 4096:
            name = text if type(text) is str else os.fsdecode(text)
            for path in {name, os.path.expanduser(name)} if name[:1] == "~" else (name,):
                if path.partition("/")[0] in here and path.strip("./") and status_of(path):
                    yield text, path


def accesses(event: str, arguments: tuple[Any, ...]) -> list[tuple[str, str]]:
    """The absolute paths that one of Python's audit events concerns, and what it does to each."""
    if event == "open":
        flags = arguments[2]
        is_written = flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL)
        how = WRITTEN if is_written else UPDATED if flags & os.O_RDWR else READ
        paths = arguments[:1]
    elif event == "os.truncate":
        how, paths = WRITTEN, arguments[:1]
    # Not with a `dir_fd`, as in `rmtree`: the name is then one in another folder.
    elif event in ("os.remove", "os.rmdir", "os.mkdir") and arguments[-1] == -1:
        how, paths = UPDATED if event == "os.mkdir" else WRITTEN, arguments[:1]
    elif event == "os.rename" and arguments[2:] == (-1, -1):
        how, paths = WRITTEN, arguments[:2]
    elif event == "os.system":
        how, paths = WRITTEN, _redirected_to(arguments[0])
    elif event == "subprocess.Popen" and (command := shell_command(arguments[1])):
        folder = os.fsdecode(arguments[2] or "")
        how, paths = WRITTEN, [os.path.join(folder, it) for it in _redirected_to(command)]
    else:
        return []
    # The function may have removed the folder that it is in.
    with suppress(FileNotFoundError):
        return [(os.path.abspath(os.fsdecode(it)), how) for it in paths if not isinstance(it, int)]
    return []


def shell_command(program: Any) -> str:
    """What a shell is given with `-c`, as in `env bash -eo pipefail -c TEXT`. Empty if there is none."""
    words = map(os.fsdecode, program if isinstance(program, (list, tuple)) else ())
    has_command = False
    if any(os.path.basename(it) in _SHELLS for it in words):
        for word in words:
            if not word.startswith(("-", "+")):
                return word if has_command else ""
            if re.fullmatch(r"[-+]\w*[oO]\w*|--rcfile|--init-file", word):
                next(words, None)
            has_command |= bool(re.fullmatch(r"-\w*c\w*", word))
    return ""


def _redirected_to(command: str | bytes) -> list[str]:
    """The words that follow `>` or `>>` in a shell's command, up to where it changes its folder."""
    paths = []
    for arrow, word in _SHELL_WORD.findall(os.fsdecode(command)):
        if word in ("cd", "pushd") or word.startswith("#") or arrow == "<<":
            break
        if arrow:
            paths += shlex.split(word)
    return paths


def patterns_in(command: str | bytes) -> list[str]:
    """The words that a shell would expand to files' names."""
    patterns = []
    for arrow, word in _SHELL_WORD.findall(os.fsdecode(command)):
        if word.startswith("#") or arrow == "<<":
            break
        # A bare `*` may be arithmetic, and the working folder gets new logs in every launch.
        if not arrow and word != "*" and re.fullmatch(r"[^'\"\\]*[*?[][^'\"\\]*", word):
            patterns.append(word)
    return patterns


def own_logs() -> set[tuple[int, int]]:
    """The device and inode of the files that this process prints or appends to."""
    logs = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            if descriptor in (1, 2) or flags & os.O_APPEND and flags & os.O_WRONLY:
                status = os.fstat(descriptor)
                logs.add((status.st_dev, status.st_ino))
    return logs


class _Entry(NamedTuple):
    """Of the ledger."""

    # As the file was last seen, or None if it was gone.
    stamp: str | None
    # What saved work depends on. None for a file that is no input.
    version: str | None
    # It came between the beginnings of the job and of the step, as an earlier step's output does.
    is_intermediate: bool = False


class _File(NamedTuple):
    is_folder: bool
    size: int
    # When it came to be as it is at this path, at the latest.
    arrived: int
    inode: tuple[int, int]


_UNKNOWN = _Entry(None, None)


class Inputs:
    """One step's input files. A *root* is a file or folder that a task names.

    Args:
        texts: The strings in the tasks.
        folders: Those that the step's code names.
        notes: The folder for the ledger.
    """

    def __init__(self, texts: set[Any], folders: list[str], notes: Path, lives: Lives) -> None:
        self._folder, self._lives = notes, lives
        self._notes = Notes(notes.with_name(f"{notes.name}-uses"), are_durable=False)
        self._texts, self._folders = texts, folders
        self._here = os.getcwd()
        self._limit, self._pages = CONTENT_BYTES, 0
        self._ledger: dict[str, dict[str, _Entry]] = {}
        self._first: dict[str, str | None] = {}
        # The roots that each string stands for, and that each task names.
        self._roots_of: dict[Any, set[str]] = {}
        self._named: dict[int, set[str]] = {}
        self._namers: dict[str, list[int]] = {}
        # In a worker: what the present call has done to the files in the roots.
        self._in_call: dict[str, set[str]] = {}
        self._noted: dict[str, set[str]] = {}
        self._glances: dict[str, Any] = {}
        self._update(has_just_run=False)
        self._roots_by_path = self._find_roots_by_path()

    def digest(self) -> str | None:
        """None if the tasks cannot name a file."""
        return digest(sorted(self._versions().items())) if self._texts else None

    def changed_files(self) -> list[str]:
        """The first few that are not as they were when the step first began."""
        now = self._versions()
        changed = (
            it for it in now.keys() | self._first.keys() if now.get(it) != self._first.get(it)
        )
        return sorted(changed)[:_FILES_NAMED]

    def covers(self, path: str, task: int | None) -> bool:
        """Whether a change to this absolute path costs the work of a task, or else of a reducer."""
        roots = self._roots_by_path.get(path)
        if roots is None:
            return False
        return task is None or not roots or not self._named.get(task, set()).isdisjoint(roots)

    def _find_roots_by_path(self) -> dict[str, list[str]]:
        """Of the roots and all that is in them, with the roots of which each is an input."""
        found: dict[str, list[str]] = {}
        for root, files in self._ledger.items():
            found.setdefault(os.path.abspath(root), [])
            for path, entry in files.items():
                found.setdefault(os.path.abspath(path), []).extend([root] if entry.version else [])
        return found

    def of_single_tasks(self) -> set[str]:
        """The absolute paths of the files that only one task names. It needs the `table`."""
        roots = [root for root, tasks in self._namers.items() if len(tasks) == 1]
        files = {os.path.abspath(path) for root in roots for path in self._ledger[root]}
        return files if len(self._named) > 1 else set()

    def table(self, texts_of_tasks: Iterable[set[Any]]) -> list[tuple[str, str, int, int]]:
        """For the engine: each root that has inputs, its version, and a range of tasks that name it."""
        versions = {}
        for root, files in self._ledger.items():
            if inputs := sorted((path, it.version) for path, it in files.items() if it.version):
                versions[root] = (
                    inputs[0][1] if inputs[0][0] == root == inputs[-1][0] else digest(inputs)
                )
        for task, texts in enumerate(texts_of_tasks if versions else ()):
            roots = {root for text in texts for root in self._roots_of.get(text, ())}
            self._named[task] = roots & versions.keys()
            for root in self._named[task]:
                self._namers.setdefault(root, []).append(task)
        return [
            (ascii(root)[1:-1] if not root.isprintable() else root, versions[root], start, end)
            for root, tasks in self._namers.items()
            for start, end in _ranges(tasks)
        ]

    def listen(self) -> None:
        """Outside the script, since a hook cannot be removed. A write is noted before it is made."""
        roots = {os.path.abspath(root): root for root in self._ledger}

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            for whole, how in accesses(event, arguments):
                if whole.startswith(f"{self._lives.state}/"):
                    continue
                above = whole
                while above:
                    if above in roots:
                        below = whole[len(above) + 1 :]
                        path = os.path.join(roots[above], below) if below else roots[above]
                        self._in_call.setdefault(path, set()).add(how)
                        self._note([path] if how != READ else [], how)
                    above = above.rpartition("/")[0]

        if roots:
            sys.addaudithook(hook)

    def check_call(self, task: int | None) -> None:
        """In a worker. Fails the call if an input that it has used is no longer the one of the plan."""
        uses = {path: set(hows) for path, hows in self._in_call.items()}
        named = set() if task is None else self._named.get(task, set())
        read = [path for path, hows in uses.items() if READ in hows]
        self._note([path for path in read if path not in self._ledger], READ)
        for path in {*named, *read} & self._glances.keys():
            if self._is_unchanged(path) or self._is_written(path):
                continue
            if path in read or len(self._namers[path]) > 1:
                raise JobFailed(_changed_midway([path]))
            # Only this task names it, and a program that it ran or a library in C has written it.
            whole = os.path.normpath(os.path.join(self._here, path))
            self._note([path], UPDATED if status_of(whole) else _USED_UP)
            self._lives.note_rewrite(whole)
        for root in named - self._glances.keys():
            if len(self._namers[root]) == 1 and not status_of(os.path.join(self._here, root)):
                self._note(list(self._ledger[root]), _USED_UP)
        self._in_call.clear()

    def check_step(self, planned: str) -> None:
        """In a new worker, just before the step's result is sealed."""
        before = self._versions()
        self._update(has_just_run=True)
        if self.digest() != planned:
            now = self._versions()
            changed = [it for it in now.keys() | before.keys() if now.get(it) != before.get(it)]
            raise JobFailed(_changed_midway(changed or ["a file that the tasks name"]))

    def _note(self, paths: list[str], how: str) -> None:
        new = [path for path in paths if how not in self._noted.get(path, ())]
        for path in new:
            self._noted.setdefault(path, set()).add(how)
        self._notes.add([(path, how) for path in new])

    def _note_logs(self, found: dict[str, dict[str, _File]]) -> None:
        """No worker is seen to open a log that it has from the script."""
        inodes = own_logs()
        logs = [path for files in found.values() for path in files if files[path].inode in inodes]
        self._note([path for path in logs if not self._is_written(path)], WRITTEN)

    def _is_unchanged(self, path: str) -> bool:
        whole, (before, expected) = os.path.join(self._here, path), self._glances[path]
        if (now := glance(whole)) != before and stamp(whole, self._limit) != expected:
            return False
        self._glances[path] = now, expected
        return True

    def _is_written(self, path: str) -> bool:
        if not self._noted.get(path, set()) - {READ}:
            self._noted = self._notes.read()
        return bool(self._noted.get(path, set()) - {READ})

    def _versions(self) -> dict[str, str]:
        entries = (pair for files in self._ledger.values() for pair in files.items())
        return {path: entry.version for path, entry in entries if entry.version}

    def _update(self, has_just_run: bool) -> None:
        """Adds a page to the ledger for what has changed, unless another host is first."""
        is_sure = has_just_run
        while self._texts:
            self._read_pages()
            found = self._look()
            self._note_logs(found)
            if not self._pages:
                sizes = [it.size for files in found.values() for it in files.values()]
                is_small = len(sizes) <= _CONTENT_FILES and sum(sizes) <= CONTENT_BYTES
                self._limit = CONTENT_BYTES if is_small else 0
            page, doubts = self._judge(found, has_just_run)
            if self._pages and not page:
                return
            is_changed = any(version and version == now for _, _, now, version, _ in page)
            if self._pages and is_changed and not is_sure:
                self._lives.await_next_sign()
                is_sure = True
                continue
            ours = [self._limit, page]
            if keep(self._folder / f"files-{self._pages}", ours) == ours:
                for doubt in doubts[:_FILES_NAMED]:
                    warn(f"{doubt} while the job ran, so it is taken for the job's own output")
                return self._read_pages()

    def _read_pages(self) -> None:
        while exists(page := self._folder / f"files-{self._pages}"):
            self._limit, entries = recall(page)
            for root, path, *entry in entries:
                self._ledger.setdefault(root, {})[path] = _Entry(*entry)
            self._first = self._first if self._pages else self._versions()
            self._pages += 1

    def _look(self) -> dict[str, dict[str, _File]]:
        """The files of each root, and of each that has gone."""
        for text, root in existing(self._texts):
            self._roots_of.setdefault(text, set()).add(root)
        # A task may hold a file's bare name, and a variable its folder.
        for folder in self._folders:
            for name in self._texts.intersection(_listing(folder)):
                self._roots_of.setdefault(name, set()).add(os.path.join(folder, name))
        # A task that has removed its file still names it.
        for text in self._texts if self._ledger else ():
            if text[:1] == "~" and (root := os.path.expanduser(text)) in self._ledger:
                self._roots_of.setdefault(text, set()).add(root)
        for root in self._ledger:
            folder, name = os.path.split(root)
            for text in self._texts & {root, name if folder in self._folders else root}:
                self._roots_of.setdefault(text, set()).add(root)
        roots = set(self._ledger).union(*self._roots_of.values())
        arrivals = self._lives.arrivals()
        found = {root: dict(_files(root, self._lives.own, arrivals)) for root in sorted(roots)}
        # Tasks may name outputs that are yet to come, and their folders must be known by then.
        parents = {os.path.dirname(it) for it in self._texts} if not self._pages else set()
        for _, parent in islice(existing(parents), _CONTENT_FILES):
            arrivals.of_folder(os.path.abspath(parent))
        arrivals.save()
        return found

    def _judge(
        self, found: dict[str, dict[str, _File]], has_just_run: bool
    ) -> tuple[list[list[Any]], list[str]]:
        """New entries for the ledger, and those changes that only their dates show to be the job's."""
        page, doubts, judge, began = [], [], None, self._lives.job_began
        for root, files in found.items():
            known = self._ledger.get(root, {})
            # Only inputs are worth reading.
            inputs = {it for it in files if not self._pages or known.get(it, _UNKNOWN).version}
            stamps = {path: self._stamp(path, files[path], path in inputs) for path in files}
            changed = [
                path
                for path in sorted(files.keys() | known.keys())
                if stamps.get(path) != known.get(path, _UNKNOWN).stamp
            ]
            own: set[str] = set()
            if changed and self._pages:
                # The signs of life first, so that the notes are complete up to then.
                judge = judge or _Judge(
                    *self._lives.last(has_just_run),
                    self._notes.read(),
                    self._lives.is_step_saved(),
                    self._lives.may_next_step_write(),
                )
                own = {it for it in changed if self._is_rewritten_later(it, files.get(it))}
                others = [it for it in changed if it not in own]
                own |= judge.own_changes(root, others, files, known, doubts)
            for path in changed:
                if path in files and path not in inputs and path not in own:
                    stamps[path] = self._stamp(path, files[path], True)
                version = known.get(path, _UNKNOWN).version if path in own else stamps.get(path)
                is_intermediate = known.get(path, _UNKNOWN).is_intermediate or (
                    not self._pages and files[path].arrived > began
                )
                page.append([root, path, stamps.get(path), version, is_intermediate])
        return page, doubts

    def _is_rewritten_later(self, path: str, file: _File | None) -> bool:
        return self._lives.is_rewritten_later(os.path.abspath(path), file and file.arrived)

    def _stamp(self, path: str, file: _File, is_input: bool) -> str | None:
        if file.is_folder:
            return _FOLDER
        if not is_input:
            return stamp(path, 0)
        self._glances[path] = glance(path), stamp(path, self._limit)
        return self._glances[path][1]


class _Judge(NamedTuple):
    """Tells the job's changes from other people's, by the workers' notes and else by their dates."""

    # Of this step, and of the script from this step on.
    step: Life
    script: Life
    notes: dict[str, set[str]]
    is_step_saved: bool
    may_next_step_write: bool

    def own_changes(
        self,
        root: str,
        changed: list[str],
        files: dict[str, _File],
        known: dict[str, _Entry],
        doubts: list[str],
    ) -> set[str]:
        if self.is_step_saved and not files and all(it.is_intermediate for it in known.values()):
            # The script has cleared up.
            return set(changed)
        has_inputs = any(it.version not in (None, _FOLDER) for it in known.values())
        own = {path for path in changed if self._is_own(root, path, files.get(path), known, False)}
        unseen = [path for path in sorted(own & files.keys()) if not self._is_seen(path)]
        # After a kill, the last second's files come after the last sign of life. That excuses them
        # only where the job's other programs are known to write, or a later step's may.
        is_for_output = bool(unseen) or not has_inputs
        if self.may_next_step_write and self.is_step_saved and not is_for_output:
            late = [it for it in changed if it not in own and it not in known and it in files]
            unseen = [it for it in late if self._is_own(root, it, files[it], known, True)]
            own.update(unseen)
        for path in set(changed) - own:
            is_likely = (
                is_for_output or self._is_seen(path) or path in known and not known[path].version
            )
            if is_likely and self._is_own(root, path, files.get(path), known, True):
                own.add(path)
        if has_inputs:
            doubts += [f"{it} appeared" for it in unseen if it not in known][:1]
            doubts += [f"{it} changed" for it in unseen if known.get(it, _UNKNOWN).version][:1]
        return own

    def _is_seen(self, path: str) -> bool:
        return bool(self.notes.get(path, set()) - {READ})

    def _is_own(
        self, root: str, path: str, file: _File | None, known: dict[str, _Entry], is_lenient: bool
    ) -> bool:
        uses, is_input = self.notes.get(path, set()), bool(known.get(path, _UNKNOWN).version)
        if WRITTEN in uses or file is None:
            return WRITTEN in uses or _USED_UP in uses or not is_input
        if not is_input:
            is_the_scripts = path in known and file.arrived >= script_began(file.inode[0])
            return is_the_scripts or self.script.covers(file.arrived, is_lenient)
        may_be_written = UPDATED in uses or path != root and READ not in uses
        return may_be_written and self.step.covers(file.arrived, is_lenient)


def _changed_midway(paths: list[str]) -> str:
    return (
        f"{', '.join(sorted(paths)[:_FILES_NAMED])} changed while the step ran. If it is an input, "
        "run the script again with overwrite=True. If other programs write it for the tasks, remove it "
        "before the step"
    )


def _ranges(numbers: list[int]) -> Iterator[tuple[int, int]]:
    start = numbers[0]
    for number, following in zip(numbers, [*numbers[1:], -1]):
        if following != number + 1:
            yield start, number + 1
            start = following


def _listing(folder: str) -> list[str]:
    with suppress(PermissionError, NotADirectoryError):
        return names_in(folder)
    return []


def _files(root: str, own: tuple[str, ...], arrivals: Arrivals) -> Iterator[tuple[str, _File]]:
    """The files and folders at or below a path."""
    whole = os.path.join(os.path.abspath(root), "")
    if f"{os.getcwd()}/".startswith(whole) or whole == f"{tempfile.gettempdir()}/":
        warn(f"a task names the folder {root}, which holds too much else to be checked")
        return
    stack, folders = [root], set()
    while stack:
        path = stack.pop()
        status = status_of(path)
        if not status or path.startswith(("/proc/", "/sys/", "/dev/std")):
            continue
        arrived = arrivals.of(path, status)
        if stat.S_ISREG(status.st_mode):
            yield path, _File(False, status.st_size, arrived, (status.st_dev, status.st_ino))
        elif stat.S_ISDIR(status.st_mode) and (status.st_dev, status.st_ino) not in folders:
            folders.add((status.st_dev, status.st_ino))
            if os.path.abspath(path) in own or ".logstep-" in os.path.basename(path):
                continue
            if path != root:
                yield path, _File(True, 0, arrived, (status.st_dev, status.st_ino))
            stack += [os.path.join(path, it) for it in _listing(path)]
