"""The kinds of table that a step takes: how to cut, sort and join each.

A NumPy record array is handled as it is. Every other kind is handled as an Arrow table of plain
values, and its `Layout` turns that back into its own kind for `reduce`.
"""

from __future__ import annotations

import sys
from contextlib import suppress
from typing import Any, Sequence

from . import _table_pandas
from ._objects import is_a
from ._storage import digest
from ._table_schema import Column, Kind, Layout, Schema
from ._table_types import package

# Arrow lacks these types of Polars. They travel as decimals of so many digits, which Polars lacks.
_WIDE_INTEGERS = {"Int128": 39, "UInt128": 40}


def load_packages() -> None:
    """In the script, so that each worker need not."""
    package("numpy")
    if not {"duckdb", "pandas", "polars", "pyarrow"}.isdisjoint(sys.modules):
        # A step on record arrays does without.
        with suppress(ImportError):
            for name in "pyarrow.compute", "pyarrow.parquet":
                package(name)


class Table:
    """Rows, with the kind that the user has given them in.

    The saved sample of a step has one, which is pickled with `Kind` under this module's name.
    """

    def __init__(self, kind: Kind, rows: Any, layout: Layout) -> None:
        self.kind, self.rows, self.layout = kind, rows, layout

    def __len__(self) -> int:
        return len(self.rows)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """One that 4d26361e has saved has no layout."""
        vars(self).update(state if "layout" in state else vars(Table.plain(state["rows"])))

    @staticmethod
    def of(thing: Any) -> Table | None:
        """None unless it is a table."""
        if is_a(thing, "numpy.ndarray") and thing.dtype.names:
            numpy = package("numpy")
            # Another class may convert its values as they are asked for.
            is_plain = type(thing) in (numpy.ndarray, numpy.recarray, numpy.memmap)
            if thing.ndim != 1 or thing.dtype.hasobject or not is_plain:
                raise TypeError(
                    "a record array must be NumPy's own, with one dimension, no mask and no Python "
                    f"objects, unlike this {type(thing).__name__}: use a DataFrame or Arrow"
                )
            return Table.plain(thing)
        if is_a(thing, "polars.DataFrame", "polars.LazyFrame"):
            package("pyarrow")
            frame = collected(thing)
            for name in (name for name, it in frame.schema.items() if str(it) == "Object"):
                raise TypeError(
                    f"the column {name!r} holds Python objects, which would not arrive as they "
                    "are: give it a type of its own, or drop it"
                )
            return _of_arrow(Kind.POLARS, from_polars(frame))
        if is_a(thing, "pandas.DataFrame"):
            return _of_pandas(with_index_as_columns(thing))
        is_other = is_a(thing, "pyarrow.RecordBatchReader", "pandas.Series")
        if hasattr(thing, "__arrow_c_stream__") and not is_other:
            return Table.plain(package("pyarrow").table(thing))
        return None

    @staticmethod
    def plain(rows: Any) -> Table:
        """Of a record array, or of an Arrow table."""
        if not is_a(rows, "numpy.ndarray"):
            return _of_arrow(Kind.ARROW, rows)
        columns = [Column(it, rows.dtype[it], bool(len(rows))) for it in rows.dtype.names]
        heading = rows.dtype, is_a(rows, "numpy.recarray")
        layout = Layout(Kind.NUMPY, columns, bool(len(rows)), heading)
        return Table(Kind.NUMPY, package("numpy").asarray(rows), layout)

    @staticmethod
    def of_earlier_release(kind: Kind, rows: Any) -> Table:
        """As 4d26361e has sent it, with its library's types in Arrow's notes."""
        if kind == Kind.PANDAS:
            return _of_pandas(rows.to_pandas())
        return Table.plain(rows) if kind == Kind.NUMPY else _of_arrow(kind, rows)

    @staticmethod
    def joined(schema: Schema, parts: Sequence[Any]) -> Table:
        """The rows of some of a schema's tables, end to end."""
        layout, parts = schema.layout, list(map(schema.conformed, parts))
        if layout.kind == Kind.NUMPY:
            numpy, dtype = package("numpy"), layout.heading[0]
            # NumPy would copy field by field.
            flat = [numpy.ascontiguousarray(it).view("u1") for it in parts]
            rows = numpy.concatenate([numpy.empty(0, "u1"), *flat]).view(dtype)
        else:
            arrow = package("pyarrow")
            nothing = [arrow.nulls(0, it.type) for it in layout.columns]
            parts = parts or [arrow.Table.from_arrays(nothing, layout.names())]
            rows = arrow.concat_tables(parts).combine_chunks()
        return Table(layout.kind, rows, layout)

    def in_own_kind(self) -> Any:
        if self.kind == Kind.NUMPY:
            return (
                self.rows.view(package("numpy").recarray) if self.layout.heading[1] else self.rows
            )
        if self.kind == Kind.PANDAS:
            return _to_pandas(self.rows, self.layout)
        rows = _to_arrow(self.rows, self.layout)
        return to_polars(rows) if self.kind == Kind.POLARS else rows

    def names(self) -> Sequence[str]:
        return self.layout.names()

    def column(self, name: str) -> Any:
        if name not in self.names():
            raise KeyError(f"`by` names {name!r}, but the table has only {list(self.names())}")
        return self.rows[name]

    def only(self, names: Sequence[str]) -> Table:
        """With just these columns, as keys. Of pandas' intervals it has the two ends."""
        columns = dict(zip(names, map(self.column, names)))
        if self.kind == Kind.NUMPY:
            rows = package("numpy").rec.fromarrays(list(columns.values()), names=list(names))
            return Table.plain(package("numpy").asarray(rows))
        keys = {}
        for name, column in columns.items():
            own = self.layout.columns[self.names().index(name)].own
            if self.kind == Kind.PANDAS and is_a(own.values, "pandas.IntervalDtype"):
                keys[name], keys[f"{name}\0"] = column.flatten()
            else:
                keys[name] = decoded(column)
        return Table.plain(package("pyarrow").table(keys))

    def take(self, indices: Any) -> Table:
        if self.kind != Kind.NUMPY and is_a(indices, "numpy.ndarray"):
            indices = as_indices(indices)
        return Table(self.kind, self.rows.take(indices), self.layout)

    def sorted_by(self, names: Sequence[str]) -> Table:
        """Equal keys keep their order. NaN comes after all numbers, and nulls come last."""
        if self.kind == Kind.NUMPY:
            return self.take(_order_of(list(map(self.column, names))))
        keys = self.only(names).rows
        ascending = [(it, "ascending") for it in keys.column_names]
        return self.take(package("pyarrow.compute").sort_indices(keys, sort_keys=ascending))


def computed(thing: Any) -> Any:
    """What `reduce` has returned, without a query that is yet to run."""
    if is_a(thing, "duckdb.DuckDBPyRelation"):
        return package("pyarrow").table(thing)
    return collected(thing)


def decoded(column: Any) -> Any:
    """An Arrow column, with its values in place of any codes for them."""
    arrow = package("pyarrow")
    if not arrow.types.is_dictionary(column.type):
        return column
    chunks = [it.dictionary_decode() for it in column.chunks]
    return arrow.chunked_array(chunks, column.type.value_type)


def as_indices(numbers: Any) -> Any:
    """Arrow's own conversion would import pandas, which takes longer than most tasks."""
    arrow, numbers = package("pyarrow"), package("numpy").ascontiguousarray(numbers, "i8")
    return arrow.Array.from_buffers(arrow.int64(), len(numbers), [None, arrow.py_buffer(numbers)])


def with_index_as_columns(frame: Any) -> Any:
    return frame.reset_index() if any(frame.index.names) else frame


def digest_of_categories(categories: Any, *, in_order: bool = True) -> str:
    """Arrow's own bytes of equal arrays may differ."""
    texts = list(map(repr, categories.to_pylist()))
    return digest(texts if in_order else sorted(texts))


def _with_layout(kind: Kind, values: list[Any], columns: list[Column], heading: Any) -> Table:
    names = [it.name for it in columns]
    for name in (it for it in names if names.count(it) > 1) if len({*names}) < len(names) else ():
        raise TypeError(f"the table has two columns {name!r}: give each a name of its own")
    rows = package("pyarrow").Table.from_arrays(values, names)
    return Table(kind, rows, Layout(kind, columns, bool(len(rows)), heading))


def _of_pandas(frame: Any) -> Table:
    values, columns = [], []
    for label, series in frame.items():
        array, dtype, categories = _table_pandas.to_arrow(label, series)
        column = Column(str(label), array.type, array.null_count < len(array), dtype)
        if categories is not None:
            known = digest_of_categories(categories, in_order=bool(dtype.is_ordered))
            column = column._replace(categories=categories, categories_digest=known)
        values.append(array)
        columns.append(column)
    return _with_layout(Kind.PANDAS, values, columns, (frame.columns, dict(frame.attrs)))


def _to_pandas(rows: Any, layout: Layout) -> Any:
    columns = [
        _table_pandas.from_arrow(values, it.own)
        if it.categories is None
        else _table_pandas.categorical(values, it.own, it.categories)
        for it, values in zip(layout.columns, rows.columns)
    ]
    frame = package("pandas").DataFrame(dict(enumerate(columns)), copy=True)
    frame.columns, frame.attrs = layout.heading[0].copy(), layout.heading[1]
    return frame


def _of_arrow(kind: Kind, rows: Any) -> Table:
    rows, values, columns = _without_views(rows), [], []
    for field, given in zip(rows.schema, rows.columns):
        array = decoded(given)
        column = Column(field.name, array.type, array.null_count < len(array), field)
        # Polars goes by the values.
        if array is not given and kind == Kind.ARROW and given.num_chunks:
            first, *others = (it.dictionary for it in given.chunks)
            if all(map(first.equals, others)):
                known = digest_of_categories(first)
                column = column._replace(categories=first, categories_digest=known)
        values.append(array)
        columns.append(column)
    return _with_layout(kind, values, columns, rows.schema.metadata)


def _to_arrow(rows: Any, layout: Layout) -> Any:
    arrow, columns = package("pyarrow"), []
    for it, values in zip(layout.columns, rows.columns):
        if arrow.types.is_dictionary(kind := it.own.type):
            values, known = values.combine_chunks(), it.categories
            known = values.unique().drop_null() if known is None else known
            codes = package("pyarrow.compute").index_in(values, known, skip_nulls=True)
            if codes.null_count != values.null_count:
                raise ValueError(
                    f"the column {it.name!r} has a value that is none of its categories"
                )
            codes = codes.cast(kind.index_type)
            values = arrow.DictionaryArray.from_arrays(codes, known, ordered=kind.ordered)
        columns.append(values)
    schema = arrow.schema([it.own for it in layout.columns], layout.heading)
    return arrow.Table.from_arrays(columns, schema=schema)


def from_polars(frame: Any) -> Any:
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


def to_polars(rows: Any) -> Any:
    arrow, polars, wide = package("pyarrow"), package("polars"), {}
    for place, field in enumerate(rows.schema):
        if arrow.types.is_decimal256(field.type):
            is_signed = field.type.precision == _WIDE_INTEGERS["Int128"]
            wide[field.name] = polars.Int128 if is_signed else polars.UInt128
            rows = rows.set_column(place, field.name, rows[place].cast(arrow.large_string()))
    frame = polars.from_arrow(rows)
    return frame.cast(wide) if wide else frame


def collected(frame: Any) -> Any:
    return frame.collect() if is_a(frame, "polars.LazyFrame") else frame


def _without_views(rows: Any) -> Any:
    """A slice of such a column would carry all its strings."""
    arrow = package("pyarrow")
    plain = {"string_view": arrow.large_string(), "binary_view": arrow.large_binary()}

    def without(kind: Any) -> Any:
        if arrow.types.is_dictionary(kind):
            return arrow.dictionary(kind.index_type, without(kind.value_type), kind.ordered)
        return plain.get(str(kind), kind)

    fields = [it.with_type(without(it.type)) for it in rows.schema]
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
