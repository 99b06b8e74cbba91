"""Starts the script again from its first line, in the same process and under the same watcher.

That is done for three reasons:

- by `import logstep`, if the script has only imported so far. It is then watched from its start,
  and has the same hashes in every process (see `_salt`);
- at its first step, if the job began in another environment (see `_frozen`);
- if it has caught the failure of a step that other hosts have then finished (see `_job`).

A script that has changed a shared file is not started again.
"""

from __future__ import annotations

import ast
import json
import os
import re
import sys
from contextlib import suppress
from typing import Any

from . import _descriptors, _program, _salt, _watcher
from ._errors import JobAborted
from ._own_code import read_sources, source_of
from ._watcher import WATCHER

_VARIABLE = "LOGSTEP_RESTART"
# As a key of a dict, or as an argument.
_OPTION = re.compile(r"-*unwatched(=.*)?")
# What the script has passed on to itself. It is empty unless it has been started again.
PASSED_ON: dict[str, Any] = json.loads(os.environ.pop(_VARIABLE, "{}"))


def _working_folder() -> str | None:
    with suppress(FileNotFoundError):
        return os.getcwd()
    return None


_PROCESS, _FOLDER = os.getpid(), _working_folder()
# Python forgets it before it runs the exit handlers.
_MAIN_FILE = getattr(sys.modules["__main__"], "__file__", "")


def at_import() -> None:
    """Returns only if there is no need to start again, or if it is too late."""
    sources = list(map(source_of, read_sources().values()))
    if PASSED_ON:
        if "program" in PASSED_ON:
            _program.choose(PASSED_ON["program"])
        WATCHER.address, WATCHER.is_watching = PASSED_ON["watcher"]
        WATCHER.has_missed_code = not WATCHER.is_watching
    else:
        if _wants_watching(sources):
            # If it fails, the job says so.
            with suppress(JobAborted, OSError):
                _watcher.watch()
        seed = _salt.missing_seed()
        if (seed or WATCHER.is_watching) and _salt.can_start_again_unnoticed():
            start_again(seed)
        WATCHER.has_missed_code = not (WATCHER.is_watching and _salt.has_only_imported())
    if WATCHER.is_watching:
        _descriptors.observe()


def _wants_watching(sources: list[bytes]) -> bool:
    """A watch cannot be undone, so it is put off unless the code seems to want one."""
    may_opt_out = any(map(_names_the_option, sources)) or any(map(_OPTION.fullmatch, sys.argv[1:]))
    # `multiprocessing` gives the script a second name, and loads it again in its children.
    is_a_child = getattr(sys.modules.get("__mp_main__"), "__name__", "__main__") != "__main__"
    has_a_job = any(b"Job" in it for it in sources)
    return has_a_job and not (may_opt_out or is_a_child or _watcher.is_a_session())


def _names_the_option(source: bytes) -> bool:
    """Whether code may pass `unwatched=True`. The word in a sentence does not count."""
    if b"unwatched" not in source:
        return False
    try:
        nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        return False
    docstrings = {it.value for it in nodes if isinstance(it, ast.Expr)}
    for node in nodes:
        if isinstance(node, ast.keyword) and node.arg == "unwatched":
            if not isinstance(node.value, ast.Constant) or node.value.value:
                return True
        elif isinstance(node, ast.Constant) and node not in docstrings:
            if isinstance(node.value, str) and _OPTION.fullmatch(node.value):
                return True
    return False


def is_a_script() -> bool:
    """As opposed to a notebook or the like, which has no first line to go back to."""
    is_a_file = os.path.isfile(getattr(sys.modules["__main__"], "__file__", _MAIN_FILE))
    return is_a_file and not _watcher.is_a_session()


def is_possible() -> bool:
    """A fork would do the work of the whole script."""
    return is_a_script() and _FOLDER is not None and _PROCESS == os.getpid()


def start_again(variables: dict[str, str | None], **passed_on: Any) -> None:
    """As it was started, but for some `variables`. Returns only if it cannot."""
    if not os.path.samefile("/proc/self/exe", sys.executable or "/"):
        # A loader or another program runs the interpreter, and the command line is that one's.
        return
    with open("/proc/self/cmdline", "rb") as file:
        command = [os.fsencode(sys.executable), *file.read().split(b"\0")[1:-1]]
    passed_on["watcher"] = WATCHER.address, WATCHER.is_watching
    with suppress(JobAborted):
        passed_on["program"] = _program.program()
    values = {**_salt.first_environment(), **variables, _VARIABLE: json.dumps(passed_on)}
    if _FOLDER:
        os.chdir(_FOLDER)
    os.execve(sys.executable, command, {name: it for name, it in values.items() if it is not None})
