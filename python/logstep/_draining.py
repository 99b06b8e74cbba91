"""Taking all items of an iterator, which may change each once it has been taken.

A plain loop uses an item before it asks for the next. `Job.run` takes all first, so a generator
that clears or refills what it has yielded would give other tasks. To copy them would repeat
whatever they share, such as a model or a random generator.
"""

from __future__ import annotations

import zlib
from collections import deque
from collections.abc import Collection, Iterable, Sized
from contextlib import suppress
from typing import Any

from ._objects import is_a
from ._own_code import is_own

_IMMUTABLE = frozenset({int, float, complex, bool, str, bytes, type(None)})


def drained(source: Iterable[Any]) -> list[Any]:
    """Raises ValueError if an item is no longer as it was when it came."""
    if isinstance(source, Collection):
        return list(source)
    items: list[Any] = []
    # By id: each object that may change, with its members and its content when it first came.
    first: dict[int, tuple[Any, list[Any], object]] = {}
    for item in source:
        items.append(item)
        waiting = [item]
        while waiting:
            thing = waiting.pop()
            if type(thing) is tuple:
                waiting += thing
            elif type(thing) not in _IMMUTABLE and id(thing) not in first:
                waiting += (members := _members(thing))
                first[id(thing)] = thing, members, _content(thing)
    for thing, members, content in first.values():
        if list(map(id, _members(thing))) != list(map(id, members)) or _content(thing) != content:
            raise ValueError(
                f"`tasks` changes a {type(thing).__qualname__} that it has yielded, but all tasks "
                "are taken before any is mapped: yield a copy, or do not clear or refill it"
            )
    return items


def _members(thing: Any) -> list[Any]:
    if isinstance(thing, dict):
        return [*thing, *thing.values()]
    if isinstance(thing, (list, tuple, set, deque)):
        return list(thing)
    return list(getattr(thing, "__dict__", {}).values()) if is_own(type(thing).__module__) else []


def _content(thing: Any) -> object:
    """As far as that is quick to tell."""
    with suppress(TypeError, ValueError):
        if isinstance(thing, bytearray) or is_a(thing, "array.array"):
            return zlib.crc32(thing)
        if is_a(thing, "numpy.ndarray") and not is_a(thing, "numpy.memmap"):
            return zlib.crc32(thing.tobytes())
        if isinstance(thing, Sized):
            return len(thing)
    return None
