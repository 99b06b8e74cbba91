"""Keys as bytes that sort as the keys do in Python.

Each starts with a byte for its type. A string or a tuple ends in a zero, which sorts before
anything that could follow instead; a zero within a string is therefore written as 00 ff.
"""

from __future__ import annotations

import operator
from contextlib import suppress
from enum import Enum
from typing import Any, Tuple, Union

Key = Union[bytes, str, int, Tuple["Key", ...]]


def encode(key: Key) -> bytes:
    """Raises TypeError unless `key` is of just these types, as `plain` makes it."""
    if type(key) is int:
        # Longer numbers lie further from zero, so the length goes first.
        size = (key.bit_length() + 7) // 8
        if key >= 0:
            return (0x0480_0000 + size << 8 * size | key).to_bytes(4 + size, "big")
        return ((0x0480_0000 - size << 8 * size) + key).to_bytes(4 + size, "big")
    if type(key) is str:
        return b"\2%b\0" % key.encode("utf-8", "surrogatepass").replace(b"\0", b"\0\xff")
    if type(key) is bytes:
        return b"\1%b\0" % key.replace(b"\0", b"\0\xff")
    if type(key) is tuple:
        return b"\5%b\0" % b"".join([encode(item) for item in key])
    raise TypeError


def plain(key: Any) -> Key:
    """What an enum, a NumPy integer, a named tuple or the like sorts as. The user gets the key itself."""
    found: Any = None
    if isinstance(key, tuple):
        found = tuple(plain(item) for item in key)
    elif isinstance(key, str):
        found = "".join(key)
    elif isinstance(key, bytes):
        found = bytes(memoryview(key))
    elif hasattr(type(key), "__index__"):
        with suppress(TypeError):
            found = int(operator.index(key))
    # A class with its own idea of equality would be grouped one way in a task, and another way after.
    if found is None or hash(found) != hash(key) and not isinstance(key, (Enum, tuple)):
        raise TypeError(f"a key must be bytes, a string, an integer or a tuple of those, not {key!r}")
    return found
