"""The engine, which a script starts for each step."""

from __future__ import annotations

import ctypes
import hashlib
import json
import os
import re
import signal
import socket
import subprocess
import time
from collections import deque
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, BinaryIO, Iterable, Iterator, NamedTuple

from . import _stops, _watcher
from ._errors import JobAborted, JobFailed, say
from ._program import program

# A step that takes less shows no progress. Otherwise a loop of short ones would fill the screen.
_QUIET_SECONDS = 2
# Hosts leave a step together. One that has not reached the next by then is dead, or can join late.
_LATER_START_SECONDS = 2
_LATER_START_WAIT = f"{_LATER_START_SECONDS}s"
# More than `struct sigaction` has.
_SIGACTION_BYTES = 256
# Starts the watcher's last line, which has the engine's exit status or minus its signal.
_END = b"\0end "
# As `CALLS_FAILED` in options.rs.
_CALLS_FAILED = 3
_LINES_KEPT = 20


def _module_digest() -> str:
    """Of this module's source, which decides what the bytes of saved keys and values mean."""
    files = sorted(Path(__file__).parent.rglob("*.py"))
    return hashlib.sha256(b"\0".join(file.read_bytes() for file in files)).hexdigest()[:16]


_MODULE_DIGEST = _module_digest()


class Series:
    """Launches a script's steps, until it is closed.

    The hosts meet before the first step that runs. The engine keeps their list in a file of ours, so
    later steps can start without a host that has been lost, whichever it is.
    """

    def __init__(self, options: dict[str, Any], kept: int | None) -> None:
        """`kept` is the file from before the script was started again."""
        self._file = kept or os.memfd_create("logstep-series")
        os.set_inheritable(self._file, False)
        self._options = {**options, "series": f"/proc/{os.getpid()}/fd/{self._file}"}
        self._has_begun, self._is_open = False, True
        if kept:
            self.wait_no_longer()

    def keep(self) -> int | None:
        """As the script starts again."""
        if not (self._is_open and self._has_begun):
            return None
        os.set_inheritable(self._file, True)
        return self._file

    def go_on_alone(self) -> None:
        """The other hosts stand by."""
        self._options.update(hosts=None, host_index=None, port=None, series=None, alone=True)

    def wait_no_longer(self) -> None:
        """For hosts that have not come by now."""
        self._options.setdefault("start_wait", _LATER_START_WAIT)

    def patience(self, place: Place, is_saved: bool) -> float:
        """The seconds for which the next step would wait for another host."""
        return _LATER_START_SECONDS if self._has_begun or is_saved else place.start_wait

    def must_run(self, is_saved: bool) -> bool:
        """Whether to launch a step.

        Once a step has run, other hosts may finish the next at any moment. The scripts that a
        launcher has started on one host share an engine, so none may skip a step that another runs.
        """
        return self._has_begun or not is_saved

    def run_step(self, arguments: list[str], lists: dict[str, Any], *, overwrites: bool) -> None:
        """Raises SystemExit if the step is stopped, and JobFailed or JobAborted if it fails.

        Each of the `lists` is passed in a file, by the flag of its name.
        """
        with ExitStack() as files:
            for name, items in lists.items():
                file = files.enter_context(open(os.memfd_create(f"logstep-{name}"), "w"))
                print(json.dumps(items), file=file, flush=True)
                arguments = [*arguments, f"--{name}=/proc/{os.getpid()}/fd/{file.fileno()}"]
            options = {**self._options, "overwrite": True} if overwrites else self._options
            arguments = [*arguments, *flags(options)]
            self._has_begun = True
            self.wait_no_longer()
            _run_engine(arguments, files.enter_context(open(os.memfd_create("logstep-account"), "rb")))

    def close(self) -> None:
        self._is_open = False
        os.close(self._file)


class Place(NamedTuple):
    """Where this script runs, among all that were started together."""

    is_first: bool
    is_alone: bool
    name: str
    ip: str
    # The same for all of them, and seldom for other scripts. None for one that was started alone.
    launch: str | None
    rank: int
    start_wait: float

    def alone(self) -> Place:
        return self._replace(is_first=True, is_alone=True, launch=None)


def place(options: dict[str, Any]) -> Place:
    return Place(**json.loads(_ask("python-host", *flags(options))))


def has_saved_tasks(state: str) -> bool:
    """Of a step. In doubt, it has, and so has one that may save some at any moment."""
    try:
        status = json.loads(_ask("status", "--json", state))
    except JobAborted:
        return True
    return bool(status["saved_tasks"]) or status["state"] == "running"


def verify(folder: Path) -> None:
    """Raises JobAborted unless all its files are as its list of checksums says."""
    _ask("verify", folder)


def verify_copy(copy: Path, step: str) -> None:
    """The same, but it may spare large files that are links to those of a new `step`."""
    _ask("python-folder", "verify-copy", copy, step)


def claim(folder: Path, output: str | Path) -> None:
    """Makes a private folder apart from the output, or refuses one that is not the user's own."""
    _ask("python-folder", "claim", folder, output)


def copy_access(source: Path, target: Path) -> None:
    """The mode, group and ACL of a folder."""
    _ask("python-folder", "copy-access", source, target)


@contextmanager
def umask_of(step: str, place: Place) -> Iterator[None]:
    """Also denies new files what a step's hosts did. This one may have a login's umask."""
    shared = 0 if place.is_alone else int(_ask("python-folder", "umask", f"{step}.state"))
    own = os.umask(0o077)
    os.umask(own | shared)
    try:
        yield
    finally:
        os.umask(own)


def clear_up_after(step: str) -> None:
    """A launch may have been killed between finishing it and deleting its work."""
    with suppress(OSError, JobAborted):
        if os.listdir(f"{step}.state/runs"):
            _ask("python-folder", "clear-up", f"{step}.state")


def remove(folder: Path, names: Iterable[str]) -> None:
    """Those that are plain files, and the folders that this empties. It follows no link."""
    _ask("python-folder", "remove", folder, lines=names)


@contextmanager
def _keeping_statuses() -> Iterator[None]:
    """If SIGCHLD is ignored, or its handler reaps children, `subprocess` says that all exit with 0."""
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_DFL:
        yield
        return
    # Python would do this only in the main thread. All zeros are the default action.
    default, before = (ctypes.create_string_buffer(_SIGACTION_BYTES) for _ in range(2))
    ctypes.CDLL(None).sigaction(signal.SIGCHLD, default, before)
    try:
        yield
    finally:
        ctypes.CDLL(None).sigaction(signal.SIGCHLD, before, None)
        # For the script's own children that have ended meanwhile.
        with suppress(ChildProcessError):
            if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                os.kill(os.getpid(), signal.SIGCHLD)


@_keeping_statuses()
def _ask(*arguments: str | Path, lines: Iterable[str] = ()) -> bytes:
    command, text = [program(), *arguments], "\n".join(lines).encode()
    answer = subprocess.run(command, input=text, capture_output=True, check=False)
    said = answer.stderr.decode(errors="replace")
    if answer.returncode != 0:
        raise JobAborted(said.strip() or f"`logstep {arguments[0]}` gave {answer.returncode}")
    say(said)
    return answer.stdout


def flags(options: dict[str, Any]) -> list[str]:
    """Cluster options as the command takes them: `save_every="5m"` is `--save-every=5m`."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            words.append(flag)
        elif isinstance(value, (list, tuple)) and name == "hosts":
            words.append(f"{flag}={','.join(value)}")
        elif isinstance(value, (list, tuple)):
            words += [f"{flag}={it}" for it in value]
        elif value is not None and value is not False:
            words.append(f"{flag}={value}")
    return words


def _run_engine(arguments: list[str], account: BinaryIO) -> None:
    arguments = [*arguments, f"--account=/proc/{os.getpid()}/fd/{account.fileno()}"]
    digests = f"--module={_MODULE_DIGEST}", f"--program={_program_digest()}"
    started, said, engine, stop_signal = time.monotonic(), deque(maxlen=_LINES_KEPT), None, 0

    def forward(number: int) -> None:
        nonlocal stop_signal
        # Ctrl-C may have reached the engine too, and it takes a second one to mean "quit at once".
        stop_signal = number if number == signal.SIGTERM else signal.SIGUSR1
        if engine:
            with suppress(OSError):
                engine.send(bytes([stop_signal]), socket.MSG_NOSIGNAL)

    with _stops.diverted(forward), _start(["python-step", *digests, *arguments]) as connection:
        with connection.makefile("rb") as lines:
            _watcher.answer_in(lines.readline())
            engine = connection
            if stop_signal:
                forward(stop_signal)
            while (line := lines.readline()) and not line.startswith(_END):
                said.append(_in_plain_words(line.decode(errors="replace")))
                is_news = line.startswith(b"logstep: warning:") or b"going on from phase" in line
                if is_news or time.monotonic() > started + _QUIET_SECONDS:
                    say(said[-1])
            status = int(line[len(_END) :]) if line else _watcher.answer_in(line)
    if status == _stops.STOPPED or stop_signal:
        _stops.stop()
    if status < 0:
        raise JobAborted(f"the engine was killed by signal {-status}")
    if status > 0:
        # There is no account of wrong options, nor for a script that shares another's engine.
        cause = _in_plain_words(account.read().decode(errors="replace")) or "".join(said).strip()
        raise (JobFailed if status == _CALLS_FAILED else JobAborted)(cause)


def _in_plain_words(line: str) -> str:
    """Some settings are only there once something differs from the first launch."""
    return re.sub(r" was not given, and is now `\w+`", " has changed", line)


def _start(arguments: list[str]) -> socket.socket:
    """By way of the watcher, which takes each byte as the letter of that number."""

    def letters(text: str | bytes) -> str:
        return os.fsencode(text).decode("latin-1")

    # Only the script leaves its status there.
    variables = {name: it for name, it in os.environb.items() if name != b"LOGSTEP_EXITS"}
    umask = Path("/proc/self/status").read_bytes().partition(b"Umask:")[2].split()[:1]
    return _watcher.send(
        "run_engine",
        program=letters(program()),
        arguments=list(map(letters, arguments)),
        environment={letters(name): letters(value) for name, value in variables.items()},
        folder=letters(os.getcwd()),
        umask=int(umask[0], 8) if umask else 0o077,
    )


@lru_cache(maxsize=1)
def _program_digest() -> str:
    """As the script's first step finds it. An upgrade may replace the program later."""
    return _ask("--version").decode().partition("python digest ")[2].split()[0]
