"""Pairs of strings that the workers of all hosts add to, and that every script reads.

    note-DIGEST  Some pairs. Workers that note the same share one file.
    merged-N     The names and pairs of many such files, so that only one host has to open those.
    merging-N-K  A host has set about that.

A file gets its name only once it is whole, since a file server may keep a stalled writer's locked. None
is removed, so a reader misses nothing.
"""

from __future__ import annotations

from itertools import count
from pathlib import Path

from ._storage import (
    WITNESS,
    digest,
    exists,
    jot,
    keep,
    names_in,
    recall,
    remember,
    require,
    wait_for,
    witnesses_of,
)

_FEW_FILES = 32
# Another host's turn at merging is overdue after this, and the time to read the files at this rate.
_TURN_SECONDS = 5
_FILES_A_SECOND = 200


class Notes:
    """Saved work depends on durable ones. The others are cheap, and a crash of storage may lose them."""

    def __init__(self, folder: Path, *, are_durable: bool = True) -> None:
        self._folder, self._are_durable = folder, are_durable
        self._found: dict[str, set[str]] = {}
        self._files_read: set[str] = set()
        self._merged: set[str] = set()
        self._pages = 0

    def add(self, pairs: list[tuple[str, str]]) -> None:
        if pairs and not exists(path := self._folder / f"note-{digest(pairs)}"):
            (keep if self._are_durable else jot)(path, pairs)

    def read(self) -> dict[str, set[str]]:
        """Everybody's, by their first string."""
        witnesses = names_in(witnesses_of(self._folder)) if self._are_durable else ()
        witnessed = {it[len(WITNESS) :] for it in witnesses}
        names = {it for it in names_in(self._folder) if it.startswith("note-")}
        # A listing may miss a name that comes as it is made.
        for name in sorted(witnessed - names):
            require(self._folder / name)
        while names - self._files_read:
            page, unread = self._folder / f"merged-{self._pages}", names - self._files_read
            if exists(page) or len(unread) > _FEW_FILES and self._merge(names, page):
                merged, pairs = recall(page)
                self._merged.update(merged)
                self._pages += 1
                self._take(set(merged), pairs)
            else:
                self._take(unread, self._pairs_in(unread))
        return {key: set(values) for key, values in self._found.items()}

    def _merge(self, names: set[str], page: Path) -> bool:
        """Whether this host or another has made the page. No harm comes of two at once."""
        names = names - self._merged
        for turn in count():
            try:
                (self._folder / f"merging-{self._pages}-{turn}").mkdir()
                remember(page, [sorted(names), self._pairs_in(names)])
                return True
            except FileExistsError:
                if wait_for(lambda: exists(page), _TURN_SECONDS + len(names) / _FILES_A_SECOND):
                    return True
            except OSError:
                # The state folder of a finished job may be read-only.
                break
        return False

    def _pairs_in(self, names: set[str]) -> list[list[str]]:
        paths = [self._folder / name for name in sorted(names)]
        kept = [it for it in paths if self._are_durable or it.stat().st_size]
        return [pair for path in kept for pair in recall(path)]

    def _take(self, names: set[str], pairs: list[list[str]]) -> None:
        self._files_read |= names
        for key, value in pairs:
            self._found.setdefault(key, set()).add(value)
