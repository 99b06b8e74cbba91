"""Knows a script's first job before its `with` block, if the very same command has begun that.

The guard can then keep the code above the block from clearing the files of that job's steps.
A launch leaves `commands/DIGEST` in the state folder, and the next looks for that wherever a word
of its command may lead.
"""

from __future__ import annotations

import os
import re
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import _outline, _restart, _salt
from ._errors import JobFailed
from ._own_code import read_sources, source_of
from ._storage import digest, exists, recall, remember
from ._watcher import WATCHER, ask, paused

_FOLDER = "commands"
# The rest are inputs.
_ARGUMENTS_TRIED = 16


class _Command:
    """As it was at the import."""

    sources: frozenset[str] = frozenset()
    digest = ""


def look_for_job() -> None:
    """At the import."""
    if not (WATCHER.is_watching and _restart.is_a_script()):
        return
    with paused():
        _Command.sources = frozenset(read_sources().values())
        words, variables = _outline.strings_in_options(), _salt.first_environment()
        code = sorted(map(source_of, _Command.sources))
        in_code = set(re.findall(rb"\w{2,}", b" ".join(code)))
        named = sorted(it for it in variables.items() if os.fsencode(it[0]) in in_code)
        _Command.digest = digest([code, sys.argv, named])
        given = [*sys.argv[1:_ARGUMENTS_TRIED], *(value for _, value in named)]
        for word in words | {it.rpartition("=")[2] for it in given}:
            for state in word, f"{word.rstrip('/')}.state":
                with suppress(OSError, ValueError, JobFailed):
                    if exists(note := Path(state, _FOLDER, _Command.digest)):
                        ask("foresee", state=os.path.abspath(state), **recall(note))


def note_job(state: str, options: dict[str, Any], **fields: Any) -> None:
    """In the lead, at its first job. Not if a file or the script might choose a fresh start."""
    command, _Command.digest = _Command.digest, ""
    code = b"".join(map(source_of, _Command.sources))
    has_read = any(it.question == "content" and it.path[-3:] != ".py" for it in WATCHER.seen)
    if command and not (options.get("overwrite") or has_read or b".state" in code):
        with suppress(OSError):
            remember(Path(state, _FOLDER, command), {"working": os.getcwd(), **fields})
