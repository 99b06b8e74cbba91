"""How a step's functions and data reach this host's workers: in one file in memory.

The file is blobs, then a pickled table of where they lie, then the table's offset. NumPy's arrays
are blobs of their own, which every worker maps instead of copying.
"""

from __future__ import annotations

import mmap
import os
import pickle
from typing import Any, Sequence

import cloudpickle

# Arrays want their data aligned.
_ALIGNMENT = 64


class Writer:
    """Holds the file until it is closed."""

    def __init__(self, items: Sequence[Any]) -> None:
        self._file = open(os.memfd_create("logstep-step"), "wb")
        table = [self._add(item) for item in items]
        table_offset = self._file.tell()
        pickle.dump(table, self._file)
        self._file.write(table_offset.to_bytes(8, "little"))
        self._file.flush()
        self.path = f"/proc/{os.getpid()}/fd/{self._file.fileno()}"

    def close(self) -> None:
        self._file.close()

    def _add(self, item: Any) -> list[tuple[int, int]]:
        buffers: list[pickle.PickleBuffer] = []
        pickled = cloudpickle.dumps(item, protocol=5, buffer_callback=buffers.append)
        spans = []
        for blob in [pickled, *(buffer.raw() for buffer in buffers)]:
            self._file.write(bytes(-self._file.tell() % _ALIGNMENT))
            start = self._file.tell()
            spans.append((start, start + self._file.write(blob)))
        return spans


class Reader:
    """A worker's view of the file."""

    def __init__(self, path: str) -> None:
        with open(path, "rb") as file:
            self._bytes = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        self._table = pickle.loads(self._bytes[int.from_bytes(self._bytes[-8:], "little") :])

    def load(self, item: int, *, private: bool = False) -> Any:
        """Arrays in it are read-only, unless they are to be `private` copies."""
        pickled, *buffers = (self._bytes[start:end] for start, end in self._table[item])
        return pickle.loads(pickled, buffers=map(bytearray, buffers) if private else buffers)
