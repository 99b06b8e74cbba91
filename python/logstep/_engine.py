"""The engine, which a script starts for each step."""

from __future__ import annotations

import ctypes
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sysconfig
import time
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

from . import _stops
from ._errors import JobFailed, say

# A step that takes less shows no progress. Otherwise a loop of short ones would fill the screen.
_QUIET_SECONDS = 2
# Hosts leave a step together. One that has not reached the next by then is dead, or can join late.
_LATER_START_WAIT = "2s"
# More than `struct sigaction` has.
_SIGACTION_BYTES = 256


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

    def __init__(self, options: dict[str, Any]) -> None:
        self._file = os.memfd_create("logstep-series")
        self._options = {**options, "series": f"/proc/{os.getpid()}/fd/{self._file}"}
        self._has_begun = False

    def must_run(self, is_saved: bool) -> bool:
        """Whether to launch a step.

        Once a step has run, other hosts may finish the next at any moment. The scripts that a
        launcher has started on one host share an engine, so none may skip a step that another runs.
        """
        return self._has_begun or not is_saved

    def run_step(self, arguments: list[str], inputs: Any, *, overwrites: bool) -> None:
        """Raises SystemExit if the step is stopped, and JobFailed if it fails."""
        with open(os.memfd_create("logstep-inputs"), "w") as file:
            json.dump(inputs, file)
            file.flush()
            table = f"--inputs=/proc/{os.getpid()}/fd/{file.fileno()}"
            options = {**self._options, "overwrite": True} if overwrites else self._options
            arguments = [*arguments, table, *flags(options)]
            self._has_begun = True
            self._options.setdefault("start_wait", _LATER_START_WAIT)
            _run_engine(arguments)

    def close(self) -> None:
        os.close(self._file)


class Place(NamedTuple):
    """Where this script runs, among all that were started together."""

    is_first: bool
    is_alone: bool
    name: str
    # The same for all of them, and seldom for other scripts. None for one that was started alone.
    launch: str | None
    rank: int
    start_wait: float


def place(options: dict[str, Any]) -> Place:
    return Place(**json.loads(_ask("python-host", *flags(options))))


def verify(folder: Path) -> None:
    """Raises JobFailed unless all its files are as its list of checksums says."""
    _ask("verify", folder)


def claim(folder: Path, output: str | Path) -> None:
    """Makes a private folder apart from the output, or refuses one that is not the user's own."""
    _ask("python-folder", "claim", folder, output)


def copy_access(source: Path, target: Path) -> None:
    """The mode, group and ACL of a folder."""
    _ask("python-folder", "copy-access", source, target)


def remove(folder: Path, names: Iterable[str]) -> None:
    """Those that are plain files. It follows no link."""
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
    command, text = [_program(), *arguments], "\n".join(lines).encode()
    answer = subprocess.run(command, input=text, capture_output=True, check=False)
    said = answer.stderr.decode(errors="replace")
    if answer.returncode != 0:
        raise JobFailed(said.strip() or f"`logstep {arguments[0]}` gave {answer.returncode}")
    say(said)
    return answer.stdout


def flags(options: dict[str, Any]) -> list[str]:
    """Cluster options as the command takes them: `save_every="5m"` is `--save-every=5m`."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            words.append(flag)
        elif isinstance(value, (list, tuple)):
            words.append(f"{flag}={','.join(value)}")
        elif value is not None and value is not False:
            words.append(f"{flag}={value}")
    return words


@_keeping_statuses()
def _run_engine(arguments: list[str]) -> None:
    digests = f"--module={_MODULE_DIGEST}", f"--program={_program_digest()}"
    command = [_program(), "python-step", *digests, *arguments]
    started, said, engine, is_stopped = time.monotonic(), [], None, False

    def forward() -> None:
        nonlocal is_stopped
        is_stopped = True
        if engine:
            # Ctrl-C may have reached the engine too, and it takes a second one to mean "quit at once".
            engine.send_signal(signal.SIGTERM)

    with _stops.diverted(forward):
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE) as engine:
            if is_stopped:
                forward()
            for line in engine.stderr or ():
                said = [*said[-200:], line.decode(errors="replace")]
                if (
                    line.startswith(b"logstep: warning:")
                    or time.monotonic() > started + _QUIET_SECONDS
                ):
                    say(said[-1])
            status = engine.wait()
    if status == _stops.STOPPED or is_stopped:
        _stops.stop()
    if status != 0:
        cause = ("\n" + "".join(said)).rpartition("\nlogstep: ")[2].strip()
        raise JobFailed(cause if status > 0 else f"the engine was killed by signal {-status}")


def builds() -> dict[str, str]:
    """The settings by which the engine names the code of a step."""
    return {
        "the build's python digest": _program_digest(),
        "the build's Python module digest": _MODULE_DIGEST,
    }


@lru_cache(maxsize=1)
def _program_digest() -> str:
    """As the script's first step finds it. An upgrade may replace the program later."""
    return _ask("--version").decode().partition("python digest ")[2].split()[0]


@lru_cache(maxsize=1)
def _program() -> str:
    """The one that was installed with this module, or else the one on the PATH."""
    beside = [sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")]
    found = shutil.which("logstep", path=os.pathsep.join([*beside, os.environ.get("PATH", "")]))
    if found is None:
        raise JobFailed("cannot find the `logstep` program: install the wheel, or set the PATH")
    return found
