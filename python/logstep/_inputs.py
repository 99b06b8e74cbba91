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
from typing import Any, Iterable, Iterator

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


class Inputs:
    """One step's input files.

    Args:
        texts: The strings in its tasks.
        folder: Where this step's inputs are remembered.
        ended: A file from when the script last ended. It is absent while it runs, and after a kill.
        own: The job's output and state, which are not inputs even if they lie among them.
    """

    def __init__(self, texts: set[Any], folder: Path, ended: Path, own: tuple[str, ...]) -> None:
        self._folder = folder
        self._first: dict[str, str | None] = {}
        self.settings: dict[str, str] = {}
        if not texts:
            return
        found = dict(pair for path in existing(texts) for pair in _files(path, own))
        sizes = {path: os.path.getsize(path) for path in found}
        is_small = len(sizes) <= _CONTENT_FILES and sum(sizes.values()) <= _CONTENT_BYTES
        limit = remember(folder / "content-bytes", _CONTENT_BYTES if is_small else 0)
        now = {} if (folder / "first").exists() else {path: stamp(path, limit) for path in found}
        self._first = remember(folder / "first", now)

        notes = {name: json.loads((folder / name).read_text()) for name in _notes(folder)}
        written = {path for name, path in notes.items() if name.startswith("written-")}
        inputs = self._first.keys() | {
            it for name in notes if "added" in name for it in notes[name]
        }
        if new := sorted(found.keys() - inputs - written):
            since = ended.stat().st_mtime_ns if ended.exists() else float("inf")
            if added := [path for path in new if found[path] > since]:
                inputs.update(remember(folder / f"added-{digest(added)}", added))
            folders = set(map(os.path.dirname, self._first))
            beside = [it for it in new if it not in inputs and os.path.dirname(it) in folders]
            if beside := [path for path in beside if path not in texts]:
                warn(f"{beside[0]} appeared while the job ran, so it does not count as an input")

        stamps = {path: now.get(path) or stamp(path, limit) for path in inputs - written}
        stamps.update((path, self._first[path]) for path in written & self._first.keys())
        changed = sorted(path for path in stamps if stamps[path] != self._first.get(path))
        self.settings = {
            f"tasks: {path}": stamps[path] or "absent" for path in changed[:_FILES_NAMED]
        }
        self.settings["tasks: their files"] = digest(sorted(it for it in stamps.items() if it[1]))

    def note_writes(self) -> None:
        """In a worker. A file that a function writes is no input, though it was there before."""
        watched = {os.path.abspath(path): path for path in self._first}

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event == "open" and arguments[2] & os.O_ACCMODE == os.O_WRONLY:
                target = arguments[0]
            elif event == "open" and arguments[2] & os.O_TRUNC or event == "os.rename":
                target = arguments[event == "os.rename"]
            else:
                return
            if not isinstance(target, int):
                if path := watched.pop(os.path.abspath(os.fsdecode(target)), None):
                    remember(self._folder / f"written-{digest(path)}", path)

        if watched:
            sys.addaudithook(hook)


def _notes(folder: Path) -> list[str]:
    return [name for name in os.listdir(folder) if name.startswith(("added-", "written-"))]


def _files(path: str, own: tuple[str, ...]) -> Iterator[tuple[str, int]]:
    """The files at or below a path, each with when it came there at the latest."""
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
                yield path, arrived
            elif stat.S_ISDIR(status.st_mode) and (status.st_dev, status.st_ino) not in folders:
                folders.add((status.st_dev, status.st_ino))
                if os.path.abspath(path) not in own:
                    # A folder that was moved here has a new date, but the files in it have not.
                    is_moved = status.st_ctime_ns != status.st_mtime_ns
                    names = sorted(os.listdir(path))
                    stack += [(os.path.join(path, it), arrived if is_moved else 0) for it in names]
