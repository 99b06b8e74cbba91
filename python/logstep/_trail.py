"""What a worker is at, in memory that outlasts it, so that a crash can name its input."""

from __future__ import annotations

import marshal
import mmap
from typing import Any

from . import _keys

_BYTES = 4096


class Trail:
    """Made before the worker is forked. A note costs little, since there is one for every key."""

    def __init__(self) -> None:
        self._page = mmap.mmap(-1, _BYTES)
        self.at("its start")

    def at(self, words: str) -> None:
        self._note(marshal.dumps(words))

    def at_item(self, task: int, index: int) -> None:
        self._note(marshal.dumps((task, index)))

    def at_key(self, key: Any) -> None:
        try:
            note = marshal.dumps([key if type(key) in (int, str, bytes) else _keys.plain(key)])
        except ValueError:
            # It holds a date.
            note = b""
        self._note(note if 0 < len(note) <= _BYTES else marshal.dumps([f"{key!r:.200}"]))

    def read(self) -> str | tuple[int, int]:
        """Words, or a task's number and the place of an item in it."""
        note = marshal.loads(self._page[:])
        return f"reduce of the key {note[0]!r:.200}" if type(note) is list else note

    def _note(self, note: bytes) -> None:
        self._page[: len(note)] = note
