"""In a worker, the files and readers that the script has opened, and in which the code may seek.

Each call must do so before it reads, or else leave them where it has found them.
"""

from __future__ import annotations

import io
import sys
from contextlib import suppress
from functools import partial
from typing import Any, Callable

from ._objects import is_a

# The standard library's readers that seek to a place which they remember.
_ARCHIVE = "tarfile.TarFile"
_SOUNDS = "wave.Wave_read", "aifc.Aifc_read", "sunau.Au_read"


def remembers_its_place(thing: Any) -> bool:
    return is_a(thing, _ARCHIVE, *_SOUNDS)


def place_in(reader: Any) -> Any:
    if is_a(reader, _ARCHIVE):
        return reader.offset, reader.firstmember
    # A text file has no position while it is being iterated over.
    with suppress(OSError, ValueError, AttributeError):
        return reader.tell()
    return None


class Sought:
    """Hears each seek in one of them."""

    def __init__(self, variable: str, reader: Any) -> None:
        self.variable, self._reader = variable, reader
        self._before = place_in(reader)
        # Until the call has sought, this is None.
        self._has_read_first: bool | None = None
        if is_a(reader, _ARCHIVE):
            reader.next = partial(self._next_member, reader.next)
        else:
            for method in ("setpos", "rewind") if is_a(reader, *_SOUNDS) else ("seek",):
                setattr(reader, method, partial(self._seek, getattr(reader, method)))

    @staticmethod
    def is_possible(reader: Any) -> bool:
        is_a_file = isinstance(reader, io.IOBase) and not (reader.closed or reader.writable())
        return is_a_file or remembers_its_place(reader)

    def has_gone_on(self) -> bool:
        """After each call. A lazy reader closes the file once it has all of it."""
        before, self._before = self._before, place_in(self._reader)
        has_read_first, self._has_read_first = self._has_read_first, None
        is_closed = getattr(self._reader, "closed", False)
        return has_read_first is not False and self._before != before and not is_closed

    def _seek(self, seek: Callable[..., Any], *place: int, **named: int) -> Any:
        if io.SEEK_CUR not in (*place[1:], named.get("whence")):
            self._note_seek()
        # A file's own method takes no keywords. `whence` sorts last.
        return seek(*place, *map(named.get, sorted(named)))

    def _next_member(self, next_member: Callable[[], Any]) -> Any:
        """The module itself calls that only to search all members, or to go through them."""
        if sys._getframe(1).f_globals.get("__name__") == "tarfile":
            self._note_seek()
        return next_member()

    def _note_seek(self) -> None:
        if self._has_read_first is None:
            self._has_read_first = place_in(self._reader) != self._before
