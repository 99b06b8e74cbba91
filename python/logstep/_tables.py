"""The kinds of table that a step takes: how to cut, sort, send and join each.

A NumPy record array is handled as it is. Every other kind is handled as an Arrow table, and is
turned back into its own kind for `reduce`.
"""

from __future__ import annotations

import importlib
import json
import pickle
import struct
import sys
from contextlib import suppress
from enum import IntEnum
from typing import Any, Iterator, Sequence

from ._objects import is_a

# Of a piece: its kind, its input, and the size of the pickled dtype that follows. The rows come
# after that, and are aligned.
_HEADING = struct.Struct("<xBHI8x")
_ALIGNMENT = 16
# The Arrow types from which pandas gets back the same objects.
_KEPT_OBJECTS = "string", "large_", "binary", "null", "bool", "date", "time64", "decimal"
# Arrow lacks these types of Polars. They travel as decimals of so many digits, which Polars lacks.
_WIDE_INTEGERS = {"Int128": 39, "UInt128": 40}


class Kind(IntEnum):
    NUMPY, ARROW, POLARS, PANDAS = range(4)


def package(name: str) -> Any:
    """Only steps on tables need these, so they are imported late."""
    try:
        return importlib.import_module(name)
    except ImportError as error:
        top = name.partition(".")[0]
        raise ImportError(f"a step on such tables needs {top}: `pip install {top}`") from error


def load_packages() -> None:
    """In the script, so that each worker need not."""
    package("numpy")
    if not {"duckdb", "pandas", "polars", "pyarrow"}.isdisjoint(sys.modules):
        # A step on record arrays does without.
        with suppress(ImportError):
            for name in "pyarrow.compute", "pyarrow.parquet":
                package(name)


class Table:
    """Rows, with the kind that the user has given them in."""

    def __init__(self, kind: Kind, rows: Any) -> None:
        self.kind, self.rows = kind, rows

    def __len__(self) -> int:
        return len(self.rows)

    @staticmethod
    def of(thing: Any) -> Table | None:
        """None unless it is a table."""
        if is_a(thing, "numpy.ndarray") and thing.dtype.names:
            if thing.ndim != 1 or thing.dtype.hasobject or is_a(thing, "numpy.ma.MaskedArray"):
                raise TypeError(
                    "a record array must have one dimension, no mask and no Python objects: "
                    "use a DataFrame or an Arrow table"
                )
            return Table(Kind.NUMPY, package("numpy").asarray(thing))
        if is_a(thing, "polars.DataFrame", "polars.LazyFrame"):
            package("pyarrow")
            frame = collected(thing)
            _refuse_objects([name for name, it in frame.schema.items() if str(it) == "Object"])
            return Table(Kind.POLARS, _without_views(_from_polars(frame)))
        if is_a(thing, "pandas.DataFrame"):
            frame = thing.reset_index() if any(thing.index.names) else thing
            rows = package("pyarrow").Table.from_pandas(frame, preserve_index=False, nthreads=1)
            kinds = zip(rows.schema, frame.dtypes)
            held = (it for it, dtype in kinds if dtype.name == "object")
            _refuse_objects([it.name for it in held if not str(it.type).startswith(_KEPT_OBJECTS)])
            return Table(Kind.PANDAS, rows)
        if hasattr(thing, "__arrow_c_stream__") and not is_a(thing, "pyarrow.RecordBatchReader"):
            return Table(Kind.ARROW, _without_views(package("pyarrow").table(thing)))
        return None

    def in_own_kind(self, by: Sequence[str] = ()) -> Any:
        if self.kind == Kind.POLARS:
            return _to_polars(self.rows)
        if self.kind != Kind.PANDAS:
            return self.rows
        return _to_pandas(self.rows, [it for it in by if it in self.names()])

    def names(self) -> Sequence[str]:
        return list(self.rows.dtype.names if self.kind == Kind.NUMPY else self.rows.column_names)

    def layout(self) -> Any:
        """Its columns' names and types."""
        return self.rows.dtype if self.kind == Kind.NUMPY else self.rows.schema

    def column(self, name: str) -> Any:
        if name not in self.names():
            raise KeyError(f"`by` names {name!r}, but the table has only {list(self.names())}")
        return self.rows[name]

    def only(self, names: Sequence[str]) -> Table:
        """With just these columns."""
        columns = list(map(self.column, names))
        if self.kind == Kind.NUMPY:
            rows = package("numpy").rec.fromarrays(columns, names=list(names))
            return Table(self.kind, package("numpy").asarray(rows))
        columns = list(map(decoded, columns))
        return Table(Kind.ARROW, package("pyarrow").Table.from_arrays(columns, list(names)))

    def take(self, indices: Any) -> Table:
        if self.kind != Kind.NUMPY and is_a(indices, "numpy.ndarray"):
            # Arrow's own conversion would import pandas, which takes longer than most tasks.
            arrow, numbers = package("pyarrow"), package("numpy").ascontiguousarray(indices, "i8")
            buffers = [None, arrow.py_buffer(numbers)]
            indices = arrow.Array.from_buffers(arrow.int64(), len(numbers), buffers)
        return Table(self.kind, self.rows.take(indices))

    def sorted_by(self, names: Sequence[str]) -> Table:
        """Equal keys keep their order. NaN comes after all numbers, and nulls come last."""
        if self.kind == Kind.NUMPY:
            return self.take(_order_of(list(map(self.column, names))))
        keys, ascending = self.only(names).rows, [(it, "ascending") for it in names]
        return self.take(package("pyarrow.compute").sort_indices(keys, sort_keys=ascending))

    def pieces(self, stretches: Sequence[tuple[int, int]], input_number: int) -> Iterator[bytes]:
        """The rows from each start to each end, as they travel."""
        if self.kind == Kind.NUMPY:
            dtype = pickle.dumps(self.rows.dtype, 4)
            dtype += bytes(-len(dtype) % _ALIGNMENT)
            heading = _HEADING.pack(self.kind, input_number, len(dtype)) + dtype
            rows = package("numpy").ascontiguousarray(self.rows)
            yield from (b"".join([heading, rows[a:b].view("u1").data]) for a, b in stretches)
            return
        arrow, heading = package("pyarrow"), _HEADING.pack(self.kind, input_number, 0)
        options = arrow.ipc.IpcWriteOptions(use_threads=False)
        for start, end in stretches:
            sink = arrow.BufferOutputStream()
            with arrow.ipc.new_stream(sink, self.rows.schema, options=options) as stream:
                stream.write_table(self.rows.slice(start, end - start))
            yield b"".join([heading, sink.getvalue()])

    @staticmethod
    def from_piece(piece: bytes) -> tuple[int, Table]:
        """With the number of its input. It shares the piece's memory."""
        kind, input_number, dtype_bytes = _HEADING.unpack_from(piece)
        start = _HEADING.size + dtype_bytes
        if kind == Kind.NUMPY:
            dtype = pickle.loads(piece[_HEADING.size : start])
            rows = package("numpy").frombuffer(memoryview(piece)[start:], dtype)
        else:
            arrow = package("pyarrow")
            rows = arrow.ipc.open_stream(arrow.py_buffer(piece).slice(start)).read_all()
        return input_number, Table(Kind(kind), rows)

    @staticmethod
    def joined(tables: Sequence[Table]) -> Table:
        """End to end. A column gets a type that holds the values of all."""
        first = tables[0]
        for other in tables:
            is_alike = other.kind == first.kind and other.names() == first.names()
            if not is_alike:
                raise TypeError(
                    "the tables of one input must be of one kind, with the same columns in the "
                    f"same order. One has {list(first.names())} ({first.kind.name.lower()}), and "
                    f"another {list(other.names())} ({other.kind.name.lower()})"
                )
        parts = [it.rows for it in tables]
        if first.kind != Kind.NUMPY:
            rows = package("pyarrow").concat_tables(parts, promote_options="permissive")
            if rows.schema != first.rows.schema:
                rows = without_outdated_dtypes(rows, first.rows.schema)
            return Table(first.kind, rows.combine_chunks())
        numpy, dtype = package("numpy"), first.rows.dtype
        if any(it.dtype != dtype for it in parts):
            rows = numpy.concatenate(parts)
            for name in (it for it in first.names() if rows.dtype[it].kind == "f"):
                whole = (it[name] for it in parts if it.dtype[name].kind in "iu" and len(it))
                if any(max(int(it.max()), -int(it.min())) > 2**53 for it in whole):
                    raise TypeError(f"the column {name!r} would be rounded: give it one type")
            return Table(first.kind, rows)
        # NumPy would copy field by field.
        return Table(first.kind, numpy.concatenate([it.view("u1") for it in parts]).view(dtype))


def computed(thing: Any) -> Any:
    """What `reduce` has returned, without a query that is yet to run."""
    if is_a(thing, "duckdb.DuckDBPyRelation"):
        return package("pyarrow").table(thing)
    return collected(thing)


def decoded(column: Any) -> Any:
    """An Arrow column, with its values in place of any codes for them."""
    is_coded = package("pyarrow").types.is_dictionary(column.type)
    return column.cast(column.type.value_type) if is_coded else column


def without_outdated_dtypes(rows: Any, was: Any) -> Any:
    """Keeps pandas' notes only on the columns that still have the type that they had."""
    notes = was.pandas_metadata
    if notes is None:
        return rows.replace_schema_metadata()
    same = {old.name for old, new in zip(was, rows.schema) if old.type == new.type}
    notes["columns"] = [it for it in notes["columns"] if it["field_name"] in same]
    return rows.replace_schema_metadata({"pandas": json.dumps(notes)})


def _from_polars(frame: Any) -> Any:
    wide = {name: str(it) for name, it in frame.schema.items() if "Int128" in str(it)}
    for name in (name for name, it in wide.items() if it not in _WIDE_INTEGERS):
        raise TypeError(
            f"the column {name!r} has integers of 128 bits within a {wide[name]}, which Arrow "
            "cannot hold: give them a column of their own, or another type"
        )
    rows = (frame.cast(dict.fromkeys(wide, package("polars").String)) if wide else frame).to_arrow()
    for name, kind in wide.items():
        column = rows[name].cast(package("pyarrow").decimal256(_WIDE_INTEGERS[kind], 0))
        rows = rows.set_column(rows.column_names.index(name), name, column)
    return rows


def _to_polars(rows: Any) -> Any:
    arrow, polars, wide = package("pyarrow"), package("polars"), {}
    for place, field in enumerate(rows.schema):
        if arrow.types.is_decimal256(field.type):
            is_signed = field.type.precision == _WIDE_INTEGERS["Int128"]
            wide[field.name] = polars.Int128 if is_signed else polars.UInt128
            rows = rows.set_column(place, field.name, rows[place].cast(arrow.large_string()))
    frame = polars.from_arrow(rows)
    return frame.cast(wide) if wide else frame


def _to_pandas(rows: Any, keys: Sequence[str]) -> Any:
    """`groupby` gives a row for each category, and for each combination of several keys. So
    that no bucket claims another's, a lone key keeps only its own categories, and others none."""
    for name in keys if len(keys) > 1 else ():
        rows = rows.set_column(rows.column_names.index(name), name, decoded(rows[name]))
    frame = rows.to_pandas()
    for name in (it for it in keys if it in frame and frame[it].dtype.name == "category"):
        frame[name] = frame[name].cat.remove_unused_categories()
    for name, column in zip(frame.columns, rows.columns):
        # Integers with a null would be rounded to floats.
        if package("pyarrow").types.is_integer(column.type) and frame[name].dtype.kind == "f":
            nullable = str(column.type).replace("uint", "UInt").replace("int", "Int")
            dtype = package("pandas").api.types.pandas_dtype(nullable)
            frame[name] = column.to_pandas(types_mapper={column.type: dtype}.get)
    return frame


def _refuse_objects(names: list[str]) -> None:
    if names:
        raise TypeError(
            f"the column {names[0]!r} holds Python objects, which would not arrive as they are: "
            "give it a type of its own, such as Int64, or drop it"
        )


def collected(frame: Any) -> Any:
    return frame.collect() if is_a(frame, "polars.LazyFrame") else frame


def _without_views(rows: Any) -> Any:
    """A slice of such a column would carry all its strings."""
    arrow = package("pyarrow")
    plain = {"string_view": arrow.large_string(), "binary_view": arrow.large_binary()}
    fields = [it.with_type(plain.get(str(it.type), it.type)) for it in rows.schema]
    schema = arrow.schema(fields, rows.schema.metadata)
    return rows if schema == rows.schema else rows.cast(schema)


def starts_of(strings: Any) -> Any:
    """The first eight bytes of each, as numbers in the same order."""
    return strings.astype("S8").view(">u8").astype("u8")


def _order_of(columns: list[Any]) -> Any:
    """That of a stable sort."""
    numpy, first = package("numpy"), columns[0]
    if first.dtype.kind != "S":
        return numpy.lexsort(columns[::-1])
    # Numbers sort several times as fast as strings, and the first eight bytes decide most places.
    starts = starts_of(first)
    order = starts.argsort()
    ties = numpy.diff(starts[order]) == 0
    is_tied = (numpy.append(ties, False) | numpy.append(False, ties))[: len(order)]
    tied = numpy.sort(order[is_tied])
    order[is_tied] = tied[numpy.lexsort([it[tied] for it in columns[::-1]])]
    return order
