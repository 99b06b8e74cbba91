"""How rows travel: in pieces, each with some of one table's rows for one bucket.

A piece has no names and no types, but the digest of a note that has those. One of many rows is
an Arrow stream. That takes about a hundred bytes for each column, so a table that is cut finely
is laid out row by row instead, and a piece is a stretch of that.
"""

from __future__ import annotations

import base64
import pickle
import struct
from enum import IntEnum
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, NamedTuple

from ._calls import LARGEST_FRAME, dumps
from ._storage import digest, patiently, recall, refresh_name, remember, require
from ._table_schema import Kind, Layout
from ._table_types import package
from ._tables import Table, as_indices

# Of a piece: its form, its input, and the digest of its note.
_HEADING = struct.Struct("<BH8s")
# It aligns the buffers of a stream.
_PADDING = bytes(-_HEADING.size % 16)
# Of a piece of 4d26361e: its kind, its input, and the size of the pickled dtype that follows.
_EARLIER_HEADING = struct.Struct("<xBHI8x")
# After the heading of news: the task, and the place of its item.
_SOURCE = struct.Struct("<QQ")
_ROW_COUNT = struct.Struct("<I")
# A table whose pieces have fewer rows than this is laid out row by row.
_FEW_ROWS = 256


class Form(IntEnum):
    """News has no rows. It tells every bucket of a table's layout."""

    EARLIER, NEWS, RECORDS, STREAM, ROWS = range(5)


class News(NamedTuple):
    note: bytes
    task: int
    item: int


class Notes:
    """Layouts and types, in the state folder. Each is named by its digest, so none is ever stale.

    A list of categories may be far larger than a bucket's rows. A worker reads it only once.
    """

    def __init__(self, state: str) -> None:
        self._folder = Path(state, "inputs", "tables")
        self._stored: set[str] = set()
        self._read: dict[bytes, Any] = {}

    def store(self, note: Any) -> bytes:
        pickled = dumps(note)
        if (name := digest(pickled)) not in self._stored:
            patiently(lambda: remember(self._folder / name, base64.b64encode(pickled).decode()))
            self._stored.add(name)
        return bytes.fromhex(name)

    def read(self, name: bytes) -> Any:
        if name not in self._read:
            refresh_name(self._folder)
            patiently(partial(require, path := self._folder / name.hex()))
            self._read[name] = pickle.loads(base64.b64decode(patiently(lambda: recall(path))))
        return self._read[name]


class Received(NamedTuple):
    """What a bucket has got of one input.

    Attributes:
        rows: In some tables, each with the names and the `Column.meaning` of its columns.
        earlier: The layouts of the pieces that 4d26361e has saved, which sent no news.
    """

    news: list[News]
    earlier: list[Layout]
    rows: list[tuple[Any, list[tuple[str, str]]]]


def news_of(layout: Layout, place: int, task: int, item: int, notes: Notes) -> bytes:
    return _HEADING.pack(Form.NEWS, place, notes.store(layout)) + _SOURCE.pack(task, item)


def cut(
    table: Table, stretches: list[tuple[bytes, int, int]], place: int, notes: Notes
) -> Iterator[tuple[bytes, bytes]]:
    """For each key, the rows from a start to an end."""
    rows = table.rows
    if table.kind == Kind.NUMPY:
        form, types, pack = Form.RECORDS, rows.dtype, _records(rows)
    elif len(rows) < _FEW_ROWS * len(stretches) and None not in map(_width, rows.schema.types):
        form, types, pack = Form.ROWS, rows.schema, _rows(rows)
    else:
        form, types, pack = Form.STREAM, rows.schema, _stream(rows)
    meanings = [(it.name, it.meaning()) for it in table.layout.columns]
    heading = _HEADING.pack(form, place, notes.store((types, meanings)))
    most = max(1, LARGEST_FRAME * len(rows) // max(rows.nbytes, 1))

    def pieces(key: bytes, start: int, end: int) -> Iterator[tuple[bytes, bytes]]:
        piece = pack(heading, start, end)
        if len(piece) <= 2 * LARGEST_FRAME or end - start == 1:
            yield key, piece
        else:
            del piece
            yield from pieces(key, start, (start + end) // 2)
            yield from pieces(key, (start + end) // 2, end)

    for key, start, end in stretches:
        for first in range(start, end, most):
            yield from pieces(key, first, min(first + most, end))


def receive(pieces: Iterable[bytes], input_count: int, notes: Notes) -> list[Received]:
    """For each input, in the order of the pieces."""
    inputs = [Received([], [], []) for _ in range(input_count)]
    for heading, run in groupby(pieces, lambda it: it[: _HEADING.size]):
        form, place, note = _HEADING.unpack(heading)
        if form == Form.EARLIER:
            for place, table in map(read_earlier, run):
                inputs[place].earlier.append(table.layout)
                inputs[place].rows.append((table.rows, []))
            continue
        bodies = [memoryview(it)[_HEADING.size :] for it in run]
        if form == Form.NEWS:
            inputs[place].news.extend(News(note, *_SOURCE.unpack(it)) for it in bodies)
            continue
        types, meanings = notes.read(note)
        if form == Form.RECORDS:
            parts = _from_records(bodies, types)
        else:
            parts = [(_from_rows if form == Form.ROWS else _from_streams)(bodies, types)]
        inputs[place].rows.extend((it, meanings) for it in parts)
    return inputs


def read_earlier(piece: bytes) -> tuple[int, Table]:
    """A piece of 4d26361e, with the place of its input."""
    kind, place, dtype_bytes = _EARLIER_HEADING.unpack_from(piece)
    start = _EARLIER_HEADING.size + dtype_bytes
    if kind == Kind.NUMPY:
        dtype = pickle.loads(piece[_EARLIER_HEADING.size : start])
        rows = package("numpy").frombuffer(memoryview(piece)[start:], dtype)
    else:
        arrow = package("pyarrow")
        rows = arrow.ipc.open_stream(arrow.py_buffer(piece).slice(start)).read_all()
    return place, Table.of_earlier_release(Kind(kind), rows)


_Pack = Callable[[bytes, int, int], bytes]


def _records(rows: Any) -> _Pack:
    flat, size = package("numpy").ascontiguousarray(rows).view("u1").data, rows.itemsize
    return lambda heading, start, end: b"".join([heading, flat[start * size : end * size]])


def _from_records(bodies: list[memoryview], dtype: Any) -> list[Any]:
    """Large ones are copied only once, when they are joined."""
    are_small = sum(map(len, bodies)) < _FEW_ROWS * dtype.itemsize * len(bodies)
    buffers = [memoryview(b"".join(bodies))] if are_small else bodies
    return [package("numpy").frombuffer(it, dtype) for it in buffers]


def _stream(rows: Any) -> _Pack:
    arrow = package("pyarrow")
    options = arrow.ipc.IpcWriteOptions(use_threads=False)
    rows = rows.rename_columns([""] * rows.num_columns)

    def pack(heading: bytes, start: int, end: int) -> bytes:
        sink = arrow.BufferOutputStream()
        with arrow.ipc.new_stream(sink, rows.schema, options=options) as stream:
            stream.write_table(rows.slice(start, end - start))
        return b"".join([heading, _PADDING, sink.getvalue()])

    return pack


def _from_streams(bodies: list[memoryview], schema: Any) -> Any:
    """It shares their memory."""
    arrow = package("pyarrow")
    streams = (arrow.py_buffer(it[len(_PADDING) :]) for it in bodies)
    parts = [arrow.ipc.open_stream(it).read_all() for it in streams]
    return arrow.concat_tables(parts).rename_columns(schema.names)


def _width(kind: Any) -> int | None:
    """The bytes that a value takes in a row, which for a string are those of its length."""
    types = package("pyarrow").types
    if _is_string(kind):
        return 4
    if types.is_null(kind) or types.is_boolean(kind):
        return int(types.is_boolean(kind))
    is_fixed = (
        types.is_primitive(kind) or types.is_decimal(kind) or types.is_fixed_size_binary(kind)
    )
    return kind.bit_width // 8 if is_fixed else None


def _is_string(kind: Any) -> bool:
    return str(kind) in ("string", "large_string", "binary", "large_binary")


def _rows(table: Any) -> _Pack:
    """A piece has a count, its rows' fixed parts, and their strings. A fixed part has a bit for
    each column, which is set unless that is null, and then the values."""
    arrow, numpy, count = package("pyarrow"), package("numpy"), len(table)
    valid, values, strings = [], [], []
    for column in (it.combine_chunks() for it in table.columns):
        width = _width(column.type) or 0
        valid.append(_bits(column.is_valid()))
        if _is_string(column.type):
            strings.append(column := column.cast(arrow.large_binary()))
            lengths = numpy.diff(_buffer(column, "i8", count + 1)).astype("<u4")
            values.append((lengths * valid[-1]).view("u1").reshape(count, width))
        elif arrow.types.is_boolean(column.type):
            values.append(_bits(column)[:, None])
        elif width:
            values.append(_buffer(column, f"V{width}", count).view("u1").reshape(count, width))
    fixed = numpy.hstack([numpy.packbits(numpy.stack(valid, 1), axis=1), *values])
    size, flat = fixed.shape[1], numpy.ascontiguousarray(fixed).reshape(-1).data
    text, starts = memoryview(b""), [0] * (count + 1)
    if strings:
        by_row = numpy.arange(count * len(strings)).reshape(-1, count).T
        joined = arrow.concat_arrays(strings).take(as_indices(by_row.reshape(-1)))
        text = memoryview(joined.buffers()[2] or b"")
        starts = _buffer(joined, "i8", len(joined) + 1)[:: len(strings)].tolist()

    def pack(heading: bytes, start: int, end: int) -> bytes:
        parts = flat[start * size : end * size], text[starts[start] : starts[end]]
        return b"".join([heading, _ROW_COUNT.pack(end - start), *parts])

    return pack


def _from_rows(bodies: list[memoryview], schema: Any) -> Any:
    arrow, numpy = package("pyarrow"), package("numpy")
    widths = [_width(it) or 0 for it in schema.types]
    at = -(-len(widths) // 8)
    size = at + sum(widths)
    ends = [_ROW_COUNT.size + _ROW_COUNT.unpack_from(it)[0] * size for it in bodies]
    flat = b"".join([it[_ROW_COUNT.size : end] for it, end in zip(bodies, ends)])
    fixed = numpy.frombuffer(flat, "u1").reshape(-1, size)
    count, valid = len(fixed), numpy.unpackbits(fixed[:, :at], axis=1)
    values = []
    for width in widths:
        values.append(fixed[:, at : at + width].copy())
        at += width
    strings = [place for place, it in enumerate(schema.types) if _is_string(it)]
    if strings:
        lengths = numpy.hstack([values[it].view("<u4") for it in strings]).reshape(-1)
        starts = numpy.append(0, lengths.cumsum(dtype="i8"))
        text = b"".join([it[end:] for it, end in zip(bodies, ends)])
        buffers = [None, arrow.py_buffer(starts), arrow.py_buffer(text)]
        by_row = arrow.Array.from_buffers(arrow.large_binary(), len(lengths), buffers)
    columns = []
    for place, kind in enumerate(schema.types):
        mask = _bitmap(valid[:, place])
        if place in strings:
            own = numpy.arange(strings.index(place), len(by_row), len(strings))
            buffers = [mask, *by_row.take(as_indices(own)).buffers()[1:]]
            large = arrow.large_string() if str(kind).endswith("string") else arrow.large_binary()
            columns.append(arrow.Array.from_buffers(large, count, buffers).cast(kind))
        elif arrow.types.is_null(kind):
            columns.append(arrow.nulls(count))
        else:
            is_bits = arrow.types.is_boolean(kind)
            data = _bitmap(values[place][:, 0]) if is_bits else arrow.py_buffer(values[place])
            columns.append(arrow.Array.from_buffers(kind, count, [mask, data]))
    return arrow.Table.from_arrays(columns, schema.names)


def _buffer(array: Any, dtype: str, count: int) -> Any:
    """An array's values, or the starts of its strings. Arrow's own way would import pandas."""
    values = package("numpy").frombuffer(array.buffers()[1], dtype, array.offset + count)
    return values[array.offset :]


def _bits(booleans: Any) -> Any:
    numpy = package("numpy")
    bits = numpy.unpackbits(numpy.frombuffer(booleans.buffers()[1], "u1"), bitorder="little")
    return bits[booleans.offset : booleans.offset + len(booleans)]


def _bitmap(bits: Any) -> Any:
    return package("pyarrow").py_buffer(package("numpy").packbits(bits, bitorder="little"))
