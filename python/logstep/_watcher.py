"""The process that watches this script, `logstep python-script`, and how to ask it for something.

It sees what the script and its programs read and change, and talks to the other hosts' watchers. It
also starts the engine, since whatever a watched script starts is watched too. Each request is a
line of JSON on a connection of its own.
"""

from __future__ import annotations

import builtins
import ctypes
import json
import os
import secrets
import socket
import struct
import subprocess
import sys
import sysconfig
import threading
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Iterator, NamedTuple, NoReturn

from ._errors import STOPPED, JobAborted, say
from ._own_code import is_installed_file
from ._program import program

_PR_SET_PTRACER = 0x59616D61
_LIBC = ctypes.CDLL(None)
# A watched process that looks for this path is let go.
_RELEASE = "/.logstep/release"
_PREFIX_FOLDERS = "bin", "conda-meta", "etc", "include", "lib", "lib64", "libexec", "share", "ssl"
_VERSION = sysconfig.get_python_version()


class Seen(NamedTuple):
    """What the script has learnt about a path. As `Seen` in seen.rs."""

    path: str
    question: str
    answer: str


class _Watcher:
    """There is one for the script and its forks. It outlasts a restart of the script."""

    def __init__(self) -> None:
        self.address: str | None = None
        self.is_watching = False
        # Whether the user's code may have done more than import before the watch began.
        self.has_missed_code = True
        self.seen: list[Seen] = []


WATCHER = _Watcher()


def is_a_session() -> bool:
    """Whether this is a notebook, a shell or a test runner, in which a job is one thing of many."""
    return is_interactive() or "_pytest" in sys.modules


def is_interactive() -> bool:
    return hasattr(sys, "ps1") or hasattr(builtins, "__IPYTHON__")


def running_cell() -> str | None:
    """Its text, in a notebook."""
    shell = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
    cells: list[str] = getattr(getattr(shell, "history_manager", None), "input_hist_raw", [])
    return cells[-1] if cells else None


def watch() -> None:
    """Has this thread watched from now on, with all that it starts."""
    if not WATCHER.is_watching:
        process = ask("process")
        installed = [program(), os.path.dirname(__file__), *_parts_of_python()]
        installed += filter(_holds_packages, sys.path)
        installed += filter(None, [os.environ.get("LOGSTEP_EXITS")])
        fields = {"thread": threading.get_native_id(), "working": os.getcwd(), "ignored": installed}
        # Between two watchers, it could not connect.
        connection = _connect()
        hand_over(process) if _is_started_by_a_script() else allow_tracing_by(process)
        _answer_on(_send_on(connection, "watch", fields))
        WATCHER.is_watching = True


def _is_started_by_a_script() -> bool:
    """By one that is watched. A process can have only one watcher."""
    with suppress(OSError):
        tracer = Path("/proc/thread-self/status").read_bytes().split(b"TracerPid:")[1].split()[0]
        return b"\0python-script\0" in Path(f"/proc/{int(tracer)}/cmdline").read_bytes()
    return False


def _parts_of_python() -> Iterator[str]:
    """Its prefix may hold the project too, as after `python -m venv .`."""
    yield from (sys.executable or program(), sysconfig.get_path("stdlib"))
    for prefix in map(Path, {sys.prefix, sys.base_prefix}):
        is_the_projects = prefix.resolve() == Path.cwd()
        folders = () if is_the_projects else _PREFIX_FOLDERS
        own = (f"lib/python{it}" for it in (_VERSION, _VERSION.replace(".", "") + ".zip"))
        yield from (str(prefix / it) for it in ("pyvenv.cfg", *own, *folders))


def _holds_packages(folder: str) -> bool:
    return bool(is_installed_file(f"{folder}/"))


def allow_tracing_by(process: int) -> None:
    """Under Yama's `ptrace_scope` 1, only an ancestor may trace a process without its leave."""
    _LIBC.prctl(_PR_SET_PTRACER, ctypes.c_ulong(process), 0, 0, 0)


def hand_over(process: int) -> None:
    """Leaves the present watcher for another. No call with a path works until that has attached."""
    allow_tracing_by(process)
    os.access(_RELEASE, os.F_OK)


@contextmanager
def paused() -> Iterator[None]:
    """While logstep is at work, nothing that this thread does is the script's own doing."""
    thread = threading.get_native_id()
    WATCHER.seen += map(Seen._make, ask("pause", thread=thread))
    try:
        yield
    finally:
        ask("resume", thread=thread)


def ask(request: str, **fields: Any) -> Any:
    """Raises OSError for an error of storage, and JobAborted for any other.

    It exits if the launch has lost its driver.
    """
    return _answer_on(send(request, **fields))


def _answer_on(connection: socket.socket) -> Any:
    with connection, connection.makefile("rb") as lines:
        return answer_in(lines.readline())


def ask_of(job: int, action: str, **fields: Any) -> Any:
    """About one of the script's jobs, by the watcher's number for it."""
    return ask("of_job", job=job, action=action, **fields)


def answer_in(line: bytes) -> Any:
    if not line:
        raise JobAborted("the process that watches this script has died: run the script again")
    reply = json.loads(line)
    if reply.get("stops"):
        stop_without_driver()
    if "error" in reply:
        number, message = reply["errno"], reply["error"]
        raise OSError(number, message) if number else JobAborted(message)
    return reply["answer"]


def stop_without_driver() -> NoReturn:
    say(
        "logstep: stopped, since the first host's script was lost, and no other may do its work. "
        "The steps are saved: run the script again to go on\n"
    )
    sys.exit(STOPPED)


def send(request: str, **fields: Any) -> socket.socket:
    """Starts the watcher if need be, and returns the connection on which it answers."""
    return _send_on(_connect(), request, fields)


def _send_on(connection: socket.socket, request: str, fields: dict[str, Any]) -> socket.socket:
    try:
        connection.sendall(json.dumps({"request": request, **fields}).encode() + b"\n")
    except ConnectionError:
        connection.close()
        answer_in(b"")
    return connection


def _connect() -> socket.socket:
    WATCHER.address = WATCHER.address or _start()
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(None)
    try:
        connection.connect(f"\0{WATCHER.address}")
        # Once the watcher has died, anyone can take its address.
        if peer_of(connection)[1] != os.geteuid():
            raise ConnectionRefusedError
    except ConnectionError:
        connection.close()
        answer_in(b"")
    return connection


def peer_of(connection: socket.socket) -> tuple[int, int]:
    """The process at its other end, and the user of that."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return struct.unpack("2i4x", credentials)


def _start() -> str:
    """The command leaves an orphan, since a script may wait for all its children."""
    address = f"logstep-script-{secrets.token_hex(16)}"
    with socket.socket(socket.AF_UNIX) as listener:
        listener.settimeout(None)
        listener.bind(f"\0{address}")
        listener.listen(128)
        command = [program(), "python-script", f"--script={os.getpid()}"]
        nowhere = subprocess.DEVNULL
        subprocess.call(command, stdin=listener.fileno(), stdout=nowhere, stderr=nowhere)
    return address
