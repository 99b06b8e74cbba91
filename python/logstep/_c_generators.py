"""The C library's generators, `rand` and `drand48`, from which compiled code may draw.

Every worker inherits their state. A call that seeds one first is sound. One that goes on from that
state repeats the other workers' draws, and so does one that goes on from a seed which each worker
has set on first use. Only glibc's layout is known.
"""

from __future__ import annotations

import ctypes
from typing import Any

_LIBC = ctypes.PyDLL(None)
_WORDS, _MODULUS = 31, 1 << 32
# The first word of `rand`'s table has its kind, of five, and the place of its cursor.
_KINDS, _USUAL_KIND, _LAG = 5, 3, 3
# It is taken to have been seeded again if it seems to have made more draws than this in one call.
_DRAWS_FOLLOWED = 1 << 22


class CGenerator:
    """The stream that the script has left to its workers, and then the first that one seeds."""

    name = ""
    is_seeded = False

    def state(self) -> Any:
        """It moves on with each draw, and stands still for good once the generator `is_seeded`."""
        raise NotImplementedError

    def seed(self) -> int:
        """Or what stands for it, once it is seeded."""
        raise NotImplementedError

    def mark(self) -> None:
        """Leaves a sign that changes no draw, and that only seeding removes."""
        raise NotImplementedError

    def has_gone_on(self) -> bool | None:
        """From the mark. None if it is still there, and False if it has been seeded again."""
        raise NotImplementedError


def inherited() -> list[CGenerator]:
    """In the script."""
    return [_Rand(), _Rand48()] if hasattr(_LIBC, "gnu_get_libc_version") else []


class _Rand(CGenerator):
    name = "the C library's rand()"

    def __init__(self) -> None:
        self._words, _ = self._marked = _table_of_rand()

    def state(self) -> Any:
        if not self.is_seeded and (words := _table_of_rand()[0]) != self._words:
            self.is_seeded = _stream_of(words) != _stream_of(self._words)
            self._words = self._words if self.is_seeded else words
        return self._words

    def seed(self) -> int:
        return _stream_of(_table_of_rand()[0])

    def mark(self) -> None:
        self._marked = _table_of_rand(turned_by=1)

    def has_gone_on(self) -> bool | None:
        (before, cursor_before), (words, cursor) = self._marked, _table_of_rand()
        if (words, cursor) == self._marked:
            return None
        draws = _draws_between(before, words) if _stream_of(before) == _stream_of(words) else -1
        return draws > 0 and (cursor_before + draws) % _WORDS == cursor


class _Rand48(CGenerator):
    name = "the C library's drand48()"
    # Seeding sets its flag to 1. Any other number means the same to the library.
    _UNSEEDED = 2
    # Seeding also puts this in the lowest of its three words.
    _LOW_WORD = 0x330E
    _FACTOR, _ADDEND, _STATES = 0x5DEECE66D, 11, 1 << 48

    def __init__(self) -> None:
        _LIBC.seed48.restype = ctypes.c_void_p
        earlier = _LIBC.seed48(bytes(6))
        # `struct drand48_data`: the state, the state before that call, an addend, and the flag.
        self._fields: Any = (ctypes.c_uint16 * 8).from_address(earlier - 6)
        ctypes.memmove(self._fields, earlier, 6)
        self._state = self._fields[:3]
        self.mark()

    def state(self) -> Any:
        self.is_seeded |= self._fields[7] != self._UNSEEDED
        if not self.is_seeded:
            self._state = self._fields[:3]
        return self._state

    def seed(self) -> int:
        """It is the true one for up to 65,535 draws."""
        state: int = sum(word << 16 * at for at, word in enumerate(self._fields[:3]))
        inverse = pow(self._FACTOR, -1, self._STATES)
        while state % (1 << 16) != self._LOW_WORD:
            state = (state - self._ADDEND) * inverse % self._STATES
        return state

    def mark(self) -> None:
        self._marked, self._fields[7] = self._fields[:3], self._UNSEEDED

    def has_gone_on(self) -> bool | None:
        if self._fields[7] != self._UNSEEDED:
            return False
        return None if self._fields[:3] == self._marked else True


def _table_of_rand(turned_by: int = 0) -> tuple[list[int], int]:
    """Its words, the oldest first, and its cursor. It is a ring, so a turn has no effect."""
    table = (ctypes.c_uint32 * (1 + _WORDS))(_USUAL_KIND)
    _LIBC.setstate.restype = ctypes.POINTER(ctypes.c_uint32)
    own = _LIBC.setstate(table)
    cursor, kind = divmod(own[0], _KINDS)
    places = range(cursor + _LAG, cursor + _LAG + _WORDS) if kind == _USUAL_KIND else ()
    words: list[int] = [own[1 + at % _WORDS] for at in places]
    if turned_by and words:
        for at, word in zip(places, words):
            own[1 + (at + turned_by) % _WORDS] = word
        cursor = (cursor + turned_by) % _WORDS
        own[0] = cursor * _KINDS + kind
    _LIBC.setstate(own)
    return words, cursor


def _draws_between(earlier: list[int], later: list[int]) -> int:
    """Negative if they are too many. The words' lowest bits show it.

    Each is the exclusive or of two earlier ones, and so also of two that lie twice as far back.
    """
    bits = bytearray(it % 2 for it in earlier)
    wanted, stride = bytes(it % 2 for it in later), 1
    while (draws := bits.find(wanted)) < 0 < len(bits) < _DRAWS_FOLLOWED:
        while len(bits) < 2 * _WORDS * stride:
            far, near = bits[-_WORDS * stride : (_LAG - _WORDS) * stride], bits[-_LAG * stride :]
            both = int.from_bytes(far, "little") ^ int.from_bytes(near, "little")
            bits += both.to_bytes(len(near), "little")
        stride *= 2
    return draws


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
