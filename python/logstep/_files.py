"""Whether the files that a saved step has used are as they were.

The engine has their table. The script's watcher compares that, and allows for what the job
itself has changed since, in a later step or in the script.
"""

from __future__ import annotations

import os
from typing import NamedTuple

from ._watcher import ask_of

# A setting that has the engine do a step again whose files have changed.
FILES = "its files"


class Findings(NamedTuple):
    """The first few paths of each kind."""

    changed: list[str]
    # By the job itself, after the step.
    rewritten: list[str]
    # Whether the step's own tasks have changed any path.
    has_written: bool


class Files:
    """Of the job that the watcher knows by a number, with the flags of its `trust`."""

    def __init__(self, job: int, trusts_dates: bool, assumed: list[str]) -> None:
        self._job, self._trust = job, {"trusts_dates": trusts_dates, "assumed": assumed}

    def compare(self, step: int) -> Findings:
        return Findings(
            **ask_of(self._job, "compare", step=step, working=os.getcwd(), **self._trust)
        )

    def without_own_changes(self, step: int, paths: list[str]) -> list[str]:
        """Those that are not as the job itself has left them since this step began."""
        return list(ask_of(self._job, "unexplained", step=step, working=os.getcwd(), paths=paths))

    def undone(self, step: int) -> str | None:
        """A path that tasks have changed, and the script has then removed or begun anew."""
        path: str | None = ask_of(self._job, "undone", step=step, assumed=self._trust["assumed"])
        return path

    def begin(self, step: int, *, is_new: bool) -> None:
        """As the script reaches a step. One that `is_new` voids all that came after it before."""
        ask_of(self._job, "begin_step", step=step, is_new=is_new)

    def settle(self, step: int) -> None:
        """In the lead, once the engine has left a step."""
        ask_of(self._job, "settle_step", step=step)
