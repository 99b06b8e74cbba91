"""The C library's generators, `rand` and `drand48`, from which compiled code may draw.

Every worker inherits their state. A call that seeds one first is sound, and one that goes on from
that state repeats the other workers' draws. Only glibc's layout is known.
"""

from __future__ import annotations

import ctypes
from typing import Any

_LIBC = ctypes.PyDLL(None)
_WORDS, _MODULUS = 31, 1 << 32
# The first word of `rand`'s table has its kind, of five, and the place of its cursor.
_KINDS, _USUAL_KIND, _LAG = 5, 3, 3


class CGenerator:
    """The stream that the script has left to its workers."""

    name = ""

    def state(self) -> Any:
        """It moves on with each draw, and stands still for good once the generator is seeded."""
        raise NotImplementedError


def inherited() -> list[CGenerator]:
    """In the script."""
    return [_Rand(), _Rand48()] if hasattr(_LIBC, "gnu_get_libc_version") else []


class _Rand(CGenerator):
    name = "the C library's rand()"

    def __init__(self) -> None:
        self._words, self._is_seeded = _words_of_rand(), False

    def state(self) -> Any:
        if not self._is_seeded and (words := _words_of_rand()) != self._words:
            self._is_seeded = _stream_of(words) != _stream_of(self._words)
            self._words = self._words if self._is_seeded else words
        return self._words


class _Rand48(CGenerator):
    name = "the C library's drand48()"
    # Seeding sets its flag to 1. Any other number means the same to the library.
    _UNSEEDED = 2

    def __init__(self) -> None:
        _LIBC.seed48.restype = ctypes.c_void_p
        earlier = _LIBC.seed48(bytes(6))
        # `struct drand48_data`: the state, the state before that call, an addend, and the flag.
        self._fields: Any = (ctypes.c_uint16 * 8).from_address(earlier - 6)
        ctypes.memmove(self._fields, earlier, 6)
        self._state = self._fields[:3]
        self._fields[7] = self._UNSEEDED

    def state(self) -> Any:
        if self._fields[7] == self._UNSEEDED:
            self._state = self._fields[:3]
        return self._state


def _words_of_rand() -> list[int]:
    """The oldest first."""
    table = (ctypes.c_uint32 * (1 + _WORDS))(_USUAL_KIND)
    _LIBC.setstate.restype = ctypes.POINTER(ctypes.c_uint32)
    own = _LIBC.setstate(table)
    cursor, kind = divmod(own[0], _KINDS)
    words: list[int] = own[1 : 1 + _WORDS] if kind == _USUAL_KIND else []
    _LIBC.setstate(own)
    oldest = (cursor + _LAG) % _WORDS
    return words[oldest:] + words[:oldest]


def _stream_of(words: list[int]) -> int:
    """A number that depends on the seed, and not on how many draws have been made.

    Each word is the sum of two earlier ones. So, as in Cassini's identity for Fibonacci's numbers,
    a draw changes only the sign of the determinant whose rows are successive states.
    """
    series = list(words)
    for _ in words:
        series.append(series[-_WORDS] + series[-_LAG])
    rows, determinant = [series[at : at + _WORDS] for at in range(len(words))], 1
    while pivot := next((row for row in rows if row[0] % 2), None):
        rows.remove(pivot)
        determinant, inverse = determinant * pivot[0] % _MODULUS, pow(pivot[0], -1, _MODULUS)
        rows = [
            [(it - row[0] * inverse * above) % _MODULUS for it, above in zip(row[1:], pivot[1:])]
            for row in rows
        ]
    return min(determinant, _MODULUS - determinant)
