"""The script's side of the guard on shared files. `python_script/guard.rs` has the rules."""

from __future__ import annotations

import atexit
import os
import re
import signal
import sys
import threading
from contextlib import suppress
from types import FrameType
from typing import Any, Callable, ClassVar, NamedTuple, NoReturn

from . import _exits
from ._errors import JobFailed, say
from ._questions import asker
from ._watcher import WATCHER, ask

# By this the watcher calls a script away from its own code.
_SIGNAL = signal.SIGRTMAX - 3
_LOGGERS = "logging", "loguru"
_IMPORTERS = "importlib", "_frozen_importlib", "pkgutil", "pkg_resources"
# Each with the name of its pattern.
_SEARCHERS = {"_iglob": "pathname", "glob": "pattern", "rglob": "pattern"}
_RESUME = "a resume runs the script's own code again, but skips the saved steps"
_HINDRANCES = {
    "spent": (
        "the script uses {path}, which the job has since changed, and " + _RESUME + ". Put it back "
        "as it was before the job, or remove it if there was none. If it is only a log, name it "
        'in assume_unchanged=. To avoid this, have the script begin such a file with "w"'
    ),
    "moved_on": (
        "the script has used {path}, which the job has since changed, and " + _RESUME + ". If the "
        "job is not finished, overwrite=True begins it again. If the script can do without that "
        "file, name it or its folder in assume_unchanged=. To avoid this, give each step a folder "
        "of its own, and remove nothing until the job is over"
    ),
    "asked": (
        "the script asks whether {path} is there, which an earlier launch has made, and then may "
        "not do what that launch did. Remove that file, or name it in assume_unchanged= if the "
        "answer does not matter. To avoid this, write each file in every launch, without asking"
    ),
    "cut": (
        "the script takes {path} as it is, but an earlier launch was broken off while it wrote "
        "that. Remove it, or name it in assume_unchanged= if it is whole. To avoid this, write "
        "such a file under another name, and then rename it"
    ),
    "held": "the lost first host may still write to {path}: end it, and run the script again",
    "clears": (
        "the script would remove, empty or make again {path}, which saved tasks have changed, and "
        + _RESUME
        + ". Pass overwrite=True to do them again, or else remove the state folder. If it is only "
        "a log, name it in assume_unchanged=: the saved work is then kept, but what those tasks "
        "wrote there is lost. To avoid this, do not clear a step's files before the step"
    ),
}


class Bar(NamedTuple):
    """Why the script may not go on. As `Bar` in guard.rs."""

    why: str
    path: str = ""
    kind: str = ""
    message: str = ""

    def in_words(self) -> str:
        if self.why == "not_first":
            return (
                f"only the first host's script may change {self.path}: do that under "
                "`if job.is_first_host:`, or name in host_path= what is each host's own"
            )
        if self.why == "stopping":
            return f"{self.path} is kept, since saved tasks have made it"
        return self.message or _HINDRANCES[self.kind].format(path=self.path)


class _Guarded:
    process: int | None = None
    working = ""
    # The ids of the exceptions that it was handling as it removed something, or ran a program.
    tidied_for: ClassVar[set[int]] = set()


def take_on(leave_own_code: Callable[[Bar], NoReturn]) -> None:
    """Once the script is watched. The function is called in place of a change that is refused."""
    if not WATCHER.is_watching or _Guarded.process is not None:
        return
    _Guarded.process, _Guarded.working = os.getpid(), os.getcwd()

    def heed(_: int, frame: FrameType | None) -> None:
        if bar := ask("bar"):
            end_after(lambda: leave_own_code(Bar(**bar)))
        ask("expect", intent=asker(frame))

    if threading.current_thread() is threading.main_thread():
        signal.signal(_SIGNAL, heed)
        # Python drops its handlers before it closes its files.
        atexit.register(signal.signal, _SIGNAL, signal.SIG_IGN)
    sys.addaudithook(_hear)
    home = os.path.realpath(os.path.expanduser("~"))
    ask("guard", process=os.getpid(), signal=_SIGNAL, working=os.getcwd(), home=home)


def is_guarded() -> bool:
    """Whether this is the watched script itself, and no fork of it."""
    return _Guarded.process == os.getpid()


def end_after(call: Callable[[], NoReturn]) -> NoReturn:
    """Exits as the call asks. None of the script's `finally` blocks runs, or its buffers leave."""
    status = 1
    try:
        ask("end_programs")
        call()
    except SystemExit as request:
        status = _exits.status_of(request)
    except KeyboardInterrupt:
        status = _exits.STOPPED
    except (JobFailed, OSError) as error:
        say(f"logstep: {error}\n")
    finally:
        for stream in sys.__stdout__, sys.__stderr__:
            with suppress(OSError, ValueError, RuntimeError):
                if stream:
                    stream.flush()
        _exits.leave(status)
        os._exit(status)


def has_tidied_for(error: BaseException | None) -> bool:
    """Whether the script may have removed files only because of an error, as in a `finally`."""
    while error is not None and id(error) not in _Guarded.tidied_for:
        error = error.__context__
    return error is not None


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    """Tells the watcher what a call is for, where the call itself does not show that."""
    if event in {"os.remove", "os.system", "subprocess.Popen"} and (error := sys.exc_info()[1]):
        _Guarded.tidied_for.add(id(error))
    if event not in {"open", "os.listdir", "os.scandir", "shutil.rmtree"}:
        return
    if os.getpid() != _Guarded.process or isinstance(arguments[0], int):
        return
    if event == "open" and not arguments[2] & os.O_APPEND:
        return
    with suppress(OSError, ValueError, JobFailed):
        path = os.path.abspath(os.fsdecode(arguments[0] or "."))
        caller = str(sys._getframe(1).f_globals.get("__name__"))
        if event == "open":
            if caller.startswith(_LOGGERS):
                ask("expect", intent={"log": path})
        elif event == "shutil.rmtree":
            ask("expect", intent={"clear": path})
        else:
            if path == _Guarded.working and not caller.startswith(_IMPORTERS):
                ask("expect", intent="list")
            if ending := _ending_sought(sys._getframe(1)):
                ask("expect", intent={"search": [path, ending]})


def _ending_sought(frame: FrameType | None) -> str:
    """If `glob` or `pathlib` lists a folder for a pattern, what follows its last wildcard."""
    pattern = None
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in ("glob", "pathlib"):
        if variable := _SEARCHERS.get(frame.f_code.co_name):
            pattern = frame.f_locals.get(variable, pattern)
        frame = frame.f_back
    ending = re.split(r"[]*?/]", pattern)[-1] if isinstance(pattern, str) else ""
    return "" if ending == "." else ending
