"""Keys as bytes that sort as the keys do in Python.

Each starts with a byte for its type. A string or a tuple ends in a zero, which sorts before
anything that could follow instead; a zero within a string is therefore written as 00 ff.
"""

from __future__ import annotations

import datetime
import math
import operator
import struct
from contextlib import suppress
from enum import Enum
from typing import Any, NamedTuple, Tuple, Union

from ._objects import is_a

Key = Union[bytes, str, int, float, datetime.date, None, Tuple["Key", ...]]
_EPOCH = datetime.datetime(1970, 1, 1)


class _Moment(NamedTuple):
    """A date is its midnight."""

    has_zone: bool
    nanoseconds: int
    # In an hour that the clocks repeat or skip, the seconds by which they move.
    shift: int = 0


def encode_any(key: Any) -> bytes:
    """Raises TypeError if it is no key."""
    try:
        return encode(key)
    except TypeError:
        return encode(plain(key))


def encode(key: Any) -> bytes:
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
    if type(key) is float:
        return _encode_float(key)
    if type(key) is _Moment:
        shift = b"\xfe" + encode(key.shift) if key.shift else b""
        return bytes([6 + key.has_zone]) + encode(key.nanoseconds) + shift
    if key is None:
        return b"\x08"
    raise TypeError


def _encode_float(key: float) -> bytes:
    """It sorts among the integers, and is one key with its equal. NaN follows infinity."""
    if not math.isfinite(key):
        return b"\3" if key < 0 else b"\4\xff" + bytes([math.isnan(key)])
    if key.is_integer():
        return encode(int(key))
    (bits,) = struct.unpack(">Q", struct.pack(">d", key))
    return encode(math.floor(key)) + b"\xfe" + struct.pack(">Q", bits ^ (2**64 - 1) * (key < 0))


def _moment_of(key: Any) -> _Moment | None:
    """None for NumPy's and pandas' missing time."""
    if key != key:
        return None
    if not isinstance(key, datetime.date):
        seconds = key.astype("M8[s]")
        rest = (key - seconds).astype("m8[ns]")
        return _Moment(False, int(seconds.astype(int)) * 10**9 + int(rest.astype(int)))
    days = datetime.date.toordinal(key) - _EPOCH.toordinal()
    if not isinstance(key, datetime.datetime):
        return _Moment(False, days * 86400 * 10**9)
    since = datetime.timedelta(days, key.second, key.microsecond, 0, key.minute, key.hour)
    offset, shift = key.utcoffset(), 0
    # Python takes a time that its zone has twice for one key, and for none of another zone.
    if offset is not None and type(key).__eq__ is datetime.datetime.__eq__:
        offset, later = (key.replace(fold=it).utcoffset() or datetime.timedelta() for it in (0, 1))
        shift = int((later - offset).total_seconds())
    microseconds = (since - (offset or datetime.timedelta())) // datetime.timedelta(0, 0, 1)
    return _Moment(offset is not None, microseconds * 1000 + getattr(key, "nanosecond", 0), shift)


def plain(key: Any) -> Any:
    """What an enum, a NumPy integer, a named tuple or the like sorts as. The user gets the key itself."""
    found: Any = None
    if key is None or is_a(key, "numpy.float16", "numpy.float32") or type(key) is float:
        return key if key is None else float(key)
    if isinstance(key, datetime.date) or is_a(key, "numpy.datetime64"):
        return _moment_of(key)
    if isinstance(key, tuple):
        found = tuple(plain(item) for item in key)
    elif isinstance(key, str):
        found = "".join(key)
    elif isinstance(key, bytes):
        found = bytes(memoryview(key))
    elif isinstance(key, float):
        if math.isnan(found := float.__float__(key)):
            return found
    elif is_a(key, "numpy.bool_"):
        found = int(key)
    elif hasattr(type(key), "__index__"):
        with suppress(TypeError):
            found = int(operator.index(key))
    # A class with its own idea of equality would be grouped one way in a task, and another way after.
    if found is None or hash(found) != hash(key) and not isinstance(key, (Enum, tuple)):
        raise TypeError(
            "a key must be bytes, a string, an integer, a float, a date, None or a tuple of those, "
            f"not {key!r}"
        )
    return found
