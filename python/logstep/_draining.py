"""Taking all items of an iterator, which may change each once it has been taken.

A plain loop uses an item before it asks for the next. `Job.run` takes all first, so a generator
that clears or refills what it has yielded would give other tasks. To copy them would repeat
whatever they share, such as a model or a random generator.
"""

from __future__ import annotations

import pickle
import zlib
from argparse import Namespace
from collections import deque
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import cached_property
from types import MemberDescriptorType, SimpleNamespace
from typing import Any

from ._objects import is_a
from ._own_code import is_own

_IMMUTABLE = frozenset({int, float, complex, bool, str, bytes, type(None)})
_CONTAINERS = dict, list, tuple, set, deque, Namespace, SimpleNamespace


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
                "are taken before any is mapped: yield a copy, or pass `list(tasks)` if that "
                "change does not matter to them"
            )
    return items


def _is_open_to_view(thing: Any) -> bool:
    """Whether its members show all of it. Each is compared once, since items may share them."""
    return isinstance(thing, _CONTAINERS) or is_own(type(thing).__module__)


def _members(thing: Any) -> list[Any]:
    if not _is_open_to_view(thing):
        return []
    if isinstance(thing, dict):
        return [*thing, *thing.values()]
    if isinstance(thing, (list, tuple, set, deque)):
        return list(thing)
    declared = {name: it for cls in type(thing).__mro__ for name, it in vars(cls).items()}
    slots = [name for name, it in declared.items() if isinstance(it, MemberDescriptorType)]
    held = getattr(thing, "__dict__", {})
    # Whoever first asks for a cached property adds it.
    names = [it for it in held if not isinstance(declared.get(it), cached_property)]
    return [*map(held.get, names), *(getattr(thing, it, None) for it in slots if it != "__dict__")]


def _content(thing: Any) -> object:
    """Of an installed package's object. Not all of those pickle."""
    if _is_open_to_view(thing) or is_a(thing, "numpy.memmap"):
        return None
    if is_a(thing, "numpy.ndarray", "numpy.void") and thing.dtype.names:
        # The padding between its fields may be any bytes.
        return [_content(thing[it]) for it in thing.dtype.names]
    with suppress(Exception):
        return zlib.crc32(pickle.dumps(thing))
    with suppress(Exception):
        return len(thing)
    return None
