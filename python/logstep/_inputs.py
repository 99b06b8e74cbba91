"""The files that a step's tasks name, anywhere within them.

A task may name its output as well as its input, and a resume must not take the one for the other.
So the inputs are the files that were there when the step first began, and those that were added
while the script was not running. The state folder remembers which they are.
"""

from __future__ import annotations

import hashlib
import json
import marshal
import os
import secrets
import stat
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

from ._errors import warn

# Inputs count by their content while there is this little of it, and otherwise by size and date.
# Every host reads them, and a script that writes its own inputs changes their dates.
_CONTENT_BYTES = 16 << 20
_CONTENT_FILES = 1000
_FILES_NAMED = 5


def digest(plain: Any) -> str:
    """Of numbers and strings, and of lists and tuples of those."""
    return hashlib.sha256(marshal.dumps(plain, 2)).hexdigest()[:16]


def stamp(path: str, content_bytes: int = _CONTENT_BYTES) -> str | None:
    """Tells one version of a file from another. None if there is no such file."""
    try:
        status = os.stat(path)
        if not stat.S_ISREG(status.st_mode):
            return None
        if status.st_size <= content_bytes and os.access(path, os.R_OK):
            return hashlib.sha256(Path(path).read_bytes()).hexdigest()[:16]
        return f"{status.st_size} bytes of {status.st_mtime_ns}"
    except (OSError, ValueError):
        return None


def existing(texts: Iterable[Any]) -> Iterator[str]:
    """Those that are paths. Most are mere words or lines, which a look at this folder rules out."""
    here = {"", ".", ".."}
    with suppress(OSError):
        here.update(os.listdir())
    for text in texts:
        if len(text) < 4096:
            text = text if type(text) is str else os.fsdecode(text)
            for path in {text, os.path.expanduser(text)} if text[:1] == "~" else (text,):
                if path.partition("/")[0] in here and path.strip("./") and os.path.exists(path):
                    yield path


def remember(path: Path, value: Any) -> Any:
    """Returns what the first host or launch to get here has stored."""
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_name(f"draft-{secrets.token_hex(8)}")
        with open(draft, "w") as file:
            json.dump(value, file)
            file.flush()
            os.fsync(file.fileno())
        with suppress(FileExistsError):
            os.link(draft, path)
        draft.unlink()
    return json.loads(path.read_text())


def written_by(event: str, arguments: tuple[Any, ...]) -> str:
    """The absolute path of the file that one of Python's audit events writes. Empty for none."""
    if event == "open" and arguments[2] & (os.O_WRONLY | os.O_TRUNC):
        target = arguments[0]
    elif event == "os.rename":
        target = arguments[1]
    else:
        return ""
    return "" if isinstance(target, int) else os.path.abspath(os.fsdecode(target))


class Inputs:
    """One step's input files.

    Args:
        texts: The strings in its tasks.
        folder: Where this step's inputs are remembered.
        ended: A file from when the script last ended. It is absent while it runs, and after a kill.
        own: The job's output and state, which are not inputs even if they lie among them.

    Attributes:
        settings: A digest of all the files, and one for each of the first few that have changed.
    """

    def __init__(self, texts: set[Any], folder: Path, ended: Path, own: tuple[str, ...]) -> None:
        self._folder = folder
        self._first: dict[str, str | None] = {}
        self.settings: dict[str, str] = {}
        if not texts:
            return
        found = {file.path: file for path in existing(texts) for file in _files(path, own)}
        total = sum(file.size for file in found.values())
        limit = _CONTENT_BYTES if len(found) <= _CONTENT_FILES and total <= _CONTENT_BYTES else 0
        now = {} if (folder / "first").exists() else {path: stamp(path, limit) for path in found}
        first_limit, self._first = remember(folder / "first", (limit, now))
        if first_limit != limit:
            now = {}

        written = self._noted("written")
        inputs = self._first.keys() | self._noted("added")
        inputs |= self._added([found[it] for it in sorted(found.keys() - inputs - written)], ended)
        folders = set(map(os.path.dirname, self._first))
        for path in sorted(found.keys() - inputs - written - texts):
            if os.path.dirname(path) in folders:
                warn(f"{path} appeared while the job ran, so it does not count as an input")
                break

        stamps = {path: now.get(path) or stamp(path, first_limit) for path in inputs - written}
        stamps.update((path, self._first[path]) for path in written & self._first.keys())
        changed = sorted(path for path in stamps if stamps[path] != self._first.get(path))
        for path in changed[:_FILES_NAMED]:
            self.settings[f"tasks: {path}"] = stamps[path] or "absent"
        self.settings["tasks: their files"] = digest(sorted(it for it in stamps.items() if it[1]))

    def paths(self) -> dict[str, str]:
        """Each file's path as a task has it, by its absolute path."""
        return {os.path.abspath(path): path for path in self._first}

    def note_writes(self) -> None:
        """In a worker. A file that a function writes is no input, though it was there before."""
        watched = self.paths()

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if path := watched.pop(written_by(event, arguments), None):
                self._note("written", [path])

        if watched:
            sys.addaudithook(hook)

    def _added(self, new: list[_File], ended: Path) -> set[str]:
        """Those that came after the script had ended. Each is judged once, since dates move on."""
        try:
            since = ended.stat().st_mtime_ns
        except FileNotFoundError:
            return set()
        outputs = self._noted("appeared")
        new = [file for file in new if file.path not in outputs]
        self._note("appeared", [file.path for file in new if file.arrived <= since])
        added = [file.path for file in new if file.arrived > since]
        self._note("added", added)
        return set(added)

    def _note(self, kind: str, paths: list[str]) -> None:
        if paths:
            remember(self._folder / f"{kind}-{digest(paths)}", paths)

    def _noted(self, kind: str) -> set[str]:
        notes = self._folder.glob(f"{kind}-*")
        return {path for note in notes for path in json.loads(note.read_text())}


class _File(NamedTuple):
    path: str
    size: int
    # When it came to be at this path, at the latest.
    arrived: int


def _files(path: str, own: tuple[str, ...]) -> Iterator[_File]:
    """Those at or below a path."""
    if os.path.isdir(path):
        whole = os.path.join(os.path.abspath(path), "")
        if f"{os.getcwd()}/".startswith(whole) or whole == f"{tempfile.gettempdir()}/":
            warn(f"a task names the folder {path}, which holds too much else to be checked")
            return
    stack, folders = [(path, 0)], set()
    while stack:
        path, arrived = stack.pop()
        with suppress(OSError):
            status, arrived = os.stat(path), max(arrived, os.lstat(path).st_ctime_ns)
            if stat.S_ISREG(status.st_mode) and not path.startswith(
                ("/proc/", "/sys/", "/dev/std")
            ):
                yield _File(path, status.st_size, arrived)
            elif stat.S_ISDIR(status.st_mode) and (status.st_dev, status.st_ino) not in folders:
                folders.add((status.st_dev, status.st_ino))
                if os.path.abspath(path) not in own:
                    # A folder that was moved here has a new date, but the files in it have not.
                    is_moved = status.st_ctime_ns != status.st_mtime_ns
                    names = sorted(os.listdir(path))
                    stack += [(os.path.join(path, it), arrived if is_moved else 0) for it in names]
