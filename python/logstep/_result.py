"""A step's pairs, on shared storage.

The folder's parts, laid end to end, are a row of records. Each is a length and a CRC-32, of four
bytes each, and the pickled list of some of a key's pairs. `index.json` says where the next step's
tasks start, and what the CRCs of each one's records add up to. The tasks' own files lie in
the folder `files`.
"""

from __future__ import annotations

import json
import os
import pickle
import struct
import time
import zlib
from bisect import bisect_right
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from pathlib import Path
from typing import Any, Iterable, Iterator

from . import _engine, _keys, _watcher
from ._errors import JobAborted, reporting_storage
from ._keys import Key
from ._storage import (
    OwnFolder,
    digest,
    exists,
    forget,
    is_recorded,
    is_trouble,
    recall,
    refresh_name,
    remember,
)

LIST = "checksums.tsv"
FILES = "files"
# A smaller one of those costs little to copy into the output.
LINKED_BYTES = 256 << 10
# An empty folder in the state folder.
NO_FILES = "no-files"
# A setting that has the engine do a damaged step again. It is no part of what the step is.
REPAIR = "the repair"
# Looks at the dates of linked files are never put off until they have taken a tenth of this.
_CREDIT_SECONDS = 60
_HEAD = struct.Struct("<II")
_CRC64_POLYNOMIAL = 0x9A6C9329AC4BC9B5


class Result:
    """The `(key, value)` pairs of a step, in key order.

    They stay on storage, and are read a little at a time. Iterate over them, as often as you
    like, or pass them to the next `Job.run` as its tasks. `len(result)` counts them, and
    `result[key]` looks one up.
    """

    def __init__(
        self, folder: str, classes: Iterable[type] = (), state: OwnFolder | None = None
    ) -> None:
        """A saved step has its `state` folder, and an output has none."""
        self._folder, self._state = folder, state
        # In the lead. A resume then checks the step before its script can come upon any damage.
        self._notes_reading = False
        # In a script that has published it: that process, the dates at which the files that the
        # output may share were last found sound, and until when it pays for its looks at them.
        self._publisher: int | None = None
        self._dates: list[int] | None = None
        self._paid_until = 0.0
        refresh_name(folder)
        self._list, text = self._read_list_and_index()
        self._damage_sign = Path(f"{folder}.damaged-{digest(self._list)}") if state else None
        index = json.loads(text)
        self._sizes = read_list(self._list)
        part_bytes = [size for name, size in self._sizes.items() if name.startswith("part-")]
        self._settings: dict[str, str] = index["settings"]
        self._repair = self._settings.pop(REPAIR, None)
        # In a step of logstep 0.1.0, the digest of the files that its tasks named.
        self._inputs: str | None = index.get("inputs")
        self._content: str = index["content"]
        if self._file_names():
            rows = self._list.split(b"\n")
            self._content += "-" + digest(sorted(it for it in rows if b"\tfiles/" in it))
        # The user's own classes, of which its values may be.
        self._classes = list(classes)
        self._part_starts: list[int] = [0, *accumulate(part_bytes)]
        self._task_starts: list[int] = [*index["task_starts"], self._part_starts[-1]]
        # An output of an earlier version has none.
        self._task_sums: list[int] | None = index.get("task_sums")
        self._pair_count: int | None = index.get("pairs")
        # The first key of each task that a lookup has read, encoded.
        self._first_keys: dict[int, bytes] = {}

    def __bool__(self) -> bool:
        """Even without pairs, since it may have files."""
        return True

    def __iter__(self) -> Iterator[tuple[Key, Any]]:
        for task in range(self._task_count()):
            yield from self._task(task)
        if self._notes_reading:
            self._notes_reading = False
            with suppress(OSError):
                os.mkdir(f"{self._folder}.read")

    def __len__(self) -> int:
        if self._pair_count is None:
            self._pair_count = sum(1 for _ in iter(self))
        return self._pair_count

    def __getitem__(self, key: Key) -> Any:
        """The key's value. Raises KeyError if it has none, and ValueError if it has several."""
        if not (values := self.values_of(key)):
            raise KeyError(key)
        if len(values) > 1:
            raise ValueError(f"{key!r} has {len(values)} values: use `values_of`, or a `reduce`")
        return values[0]

    def __contains__(self, key_or_pair: Any) -> bool:
        with suppress(TypeError):
            if self.values_of(key_or_pair):
                return True
        if isinstance(key_or_pair, tuple) and len(key_or_pair) == 2:
            with suppress(TypeError):
                return key_or_pair[1] in self.values_of(key_or_pair[0])
        return False

    def values_of(self, key: Key) -> list[Any]:
        """All that the key has, in order. It reads only a few pieces of the result."""
        wanted, low, high = _keys.encode_any(key), 0, self._task_count()
        while high - low > 1:
            middle = (low + high) // 2
            if middle not in self._first_keys:
                self._first_keys[middle] = _key_of(self._records(middle)[0])
            low, high = (middle, high) if self._first_keys[middle] < wanted else (low, middle)
        values: list[Any] = []
        # The key's records start in that task or with the next, and may go on for several.
        for records in map(self._records, range(low, self._task_count())):
            low, high = 0, len(records)
            while high - low > 1:
                middle = (low + high) // 2
                low, high = (middle, high) if _key_of(records[middle]) < wanted else (low, middle)
            for pairs in map(pickle.loads, records[low:]):
                if (found := _keys.encode_any(pairs[0][0])) > wanted:
                    return values
                values += [value for _, value in pairs if found == wanted]
        return values

    @property
    def files(self) -> Path:
        """The folder with all that the step's functions have left in `logstep.out()`.

        The script and later steps may read these files, but must not change them. For a step that
        has left none, it is empty. An output without files has no such folder.
        """
        if self._publisher == os.getpid() and self._paid_until < time.monotonic() + _CREDIT_SECONDS:
            self._check_linked_files()
        if self._file_names() or not self._state:
            return Path(self._folder, FILES)
        return Path(self._folder).with_name(NO_FILES)

    def __repr__(self) -> str:
        return f"logstep.read({self._folder!r})"

    def _file_names(self) -> list[str]:
        return [it for it in self._sizes if it.startswith(f"{FILES}/")]

    def _new_dates(self) -> list[int]:
        """Those that show a write to a file which an output may share."""
        names = (it for it in self._file_names() if self._sizes[it] >= LINKED_BYTES)
        made, *dates = (os.stat(Path(self._folder, it)).st_mtime_ns for it in (LIST, *names))
        return [it for it in dates if it >= made]

    def _check_linked_files(self) -> None:
        """A loop over very many files spends only a tenth of its time on this."""
        began = time.monotonic()
        with reporting_storage(), suppress(FileNotFoundError):
            dates = self._new_dates()
            self._paid_until = max(self._paid_until, began) + 10 * (time.monotonic() - began)
            if dates and dates != self._dates:
                try:
                    with _watcher.paused():
                        _engine.verify(Path(self._folder))
                except JobAborted as error:
                    self._paid_until = 0
                    raise self._damage(f"{error}\nIt has been edited through the output") from None
            self._dates = dates

    def _read(self, name: str) -> bytes:
        with open(os.path.join(self._folder, name), "rb") as file:
            return file.read()

    def _read_list_and_index(self) -> tuple[bytes, bytes]:
        """Raises ValueError if either is damaged. The list has the checksums of both."""
        listed, earlier = self._read(LIST), None
        # Another run may replace the folder between the two.
        while listed != earlier:
            index, rows = self._read("index.json"), listed.rpartition(b"#end\t")[0]
            has_index = b"\n%016x\t%d\tindex.json\n" % (_crc64(index), len(index)) in rows
            if has_index and listed == rows + b"#end\t%016x\n" % _crc64(rows):
                return listed, index
            listed, earlier = self._read(LIST), listed
        raise ValueError(f"{self._folder} has a damaged {LIST} or index.json")

    def _check_sizes(self) -> None:
        if path := self._incomplete_file():
            raise JobAborted(
                f"{path} is missing or of the wrong size: remove {self._folder}, and run the "
                "script again"
            )

    def _incomplete_file(self) -> str | None:
        for name, size in self._sizes.items():
            path = os.path.join(self._folder, name)
            if not exists(path) or os.path.getsize(path) != size:
                return path
        return None

    def _damage(self, finding: str, task: int | None = None) -> JobAborted:
        """Leaves a sign for the next launch. Without a `task`, that has to read all the step."""
        remedy = f"remove {self._folder} and {self._folder}.state, and run the script again"
        if self._damage_sign:
            with suppress(OSError):
                remember(self._damage_sign, task)
                remedy = f"run the script again, which does that step again. If not, {remedy}"
        return JobAborted(f"{finding}: {remedy}")

    def _has_been_read(self) -> bool:
        return exists(f"{self._folder}.read")

    def _look_for_damage(self) -> None:
        """Leaves a sign of any."""
        with suppress(JobAborted):
            for task in range(self._task_count()):
                self._records(task)

    def _look_for_damaged_files(self, *, reads_them: bool) -> None:
        """Leaves a sign of any. Whoever reads one checks nothing."""
        if self._file_names() and self._incomplete_file():
            self._damage("")
        elif self._file_names() and (reads_them or self._new_dates()):
            try:
                _engine.verify(Path(self._folder))
            except JobAborted as error:
                if is_trouble(error):
                    raise
                self._damage("")

    def _confirm_damage(self) -> bool:
        """Of which there is a sign. Whoever left that may have read wrongly."""
        if not (self._damage_sign and is_recorded(self._damage_sign)):
            return False
        try:
            if (task := recall(self._damage_sign)) is not None:
                self._records(task)
            else:
                _engine.verify(Path(self._folder))
        except JobAborted as error:
            # An error of storage says nothing of what is stored.
            if isinstance(error.__cause__, OSError):
                raise error.__cause__ from None
            return True
        except FileNotFoundError:
            # Another host has found the step sound.
            return False
        with suppress(OSError):
            forget(self._damage_sign)
        return False

    def _task_count(self) -> int:
        return len(self._task_starts) - 1

    def _task(self, number: int) -> Iterator[tuple[Key, Any]]:
        for record in self._records(number):
            yield from pickle.loads(record)

    def _records(self, task: int) -> list[memoryview]:
        """All are checked before any is used."""
        (start, end), records, total, paths = self._task_starts[task : task + 2], [], 0, []
        while start < end:
            part = bisect_right(self._part_starts, start) - 1
            paths.append(os.path.join(self._folder, f"part-{part:05}"))
            offset = start - self._part_starts[part]
            size = min(end, self._part_starts[part + 1]) - start
            try:
                data, at = self._read_stretch(paths[-1], offset, size), 0
            except JobAborted as error:
                if isinstance(error.__cause__, FileNotFoundError) and exists(self._folder):
                    raise self._damage(f"{error.__cause__.filename} is missing", task) from None
                raise
            while at + _HEAD.size <= len(data):
                length, checksum = _HEAD.unpack_from(data, at)
                record = data[at + _HEAD.size :][:length]
                if not record or zlib.crc32(record) != checksum:
                    break
                records.append(record)
                total, at = total + checksum, at + _HEAD.size + length
            if at != size:
                raise self._damage(f"{paths[-1]} is damaged at byte {offset + at}", task)
            start += size
        if self._task_sums and total % 2**32 != self._task_sums[task]:
            raise self._damage(f"{' or '.join(paths)} is damaged, or is of another run", task)
        return records

    def _read_stretch(self, path: str, offset: int, size: int) -> memoryview:
        with reporting_storage(), open(path, "rb") as file:
            file.seek(offset)
            data, listed = file.read(size), self._read(LIST)
            # A run that has given the same parts differs only in its index.
            is_replaced = listed != self._list and _rows_of_data(listed) != _rows_of_data(self._list)
            is_own = not self._state or self._state.holds(path, os.fstat(file.fileno()))
        if is_replaced or not is_own:
            raise JobAborted(f"another run has replaced {self._folder} while this script read it")
        return memoryview(data)


def _rows_of_data(listed: bytes) -> list[bytes]:
    return [it for it in listed.split(b"\n") if b"\tpart-" in it or b"\tfiles/" in it]


def _key_of(record: memoryview) -> bytes:
    return _keys.encode_any(pickle.loads(record)[0][0])


@lru_cache(maxsize=4)
def _crc64(data: bytes) -> int:
    """CRC-64/NVME, as in `checksums.tsv`."""
    table = list(range(256))
    for _ in range(8):
        table = [it >> 1 ^ _CRC64_POLYNOMIAL * (it & 1) for it in table]
    crc = ones = (1 << 64) - 1
    for byte in data:
        crc = table[crc & 255 ^ byte] ^ crc >> 8
    return crc ^ ones


def read_list(checksums: bytes) -> dict[str, int]:
    """The size of each file that a `checksums.tsv` names."""
    rows = [it.split("\t", 2) for it in checksums.decode().split("\n") if it[:1] not in ("", "#")]
    for parts in (name.split("/") for _, _, name in rows):
        if len(parts) > 1 and parts[0] != FILES or {"", ".", ".."} & {*parts}:
            raise ValueError(f"its {LIST} is not that of a step's result")
    return {name: int(size) for _, size, name in rows}


def read(output: str | os.PathLike[str]) -> Result:
    """The pairs of a finished job's last step, from its output folder.

    They are unpickled, which runs the code of whoever has written that folder.
    """
    return Result(os.path.abspath(output))
