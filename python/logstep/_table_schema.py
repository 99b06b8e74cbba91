"""The one schema of an input, which is settled from the layouts of all its tables.

It depends on which sorts of column there are, and on the order in which they first appear. So a
table that has no new sort need not be heard of. See journal/python-table-schemas.md.
"""

from __future__ import annotations

import pickle
from enum import IntEnum
from typing import Any, Hashable, Iterator, NamedTuple, Sequence

from . import _table_pandas, _table_types
from ._objects import is_a
from ._storage import digest
from ._table_types import Unlike, package

# So many different lists of categories show that a column has no one list.
_LISTS_OF_CATEGORIES = 2


class Kind(IntEnum):
    NUMPY, ARROW, POLARS, PANDAS = range(4)


class Column(NamedTuple):
    """Of one table, or of all those of an input."""

    name: str
    # As it travels, with values in place of the codes of any categories.
    type: Any
    has_values: bool
    # As the user has it: a `_table_pandas.Dtype`, or else an Arrow field. None in a record array.
    own: Any = None
    # In an Arrow array, with a digest by which equal lists are known.
    categories: Any = None
    categories_digest: str = ""

    def meaning(self) -> str:
        """What the type that it travels in does not say: a zone, a unit, or an Enum."""
        if isinstance(self.own, _table_pandas.Dtype):
            return " ".join(
                str(getattr(self.own.values, it, "")) for it in ("tz", "freq", "closed")
            )
        return "" if self.own is None else digest(_table_types.all_enum_values(self.own))

    def __str__(self) -> str:
        if isinstance(self.own, _table_pandas.Dtype):
            is_vague = self.own.values.name == "object"
            return f"objects ({self.type})" if is_vague else str(self.own.values)
        if self.own is not None and (values := _table_types.enum_values(self.own)):
            return f"an Enum ({values.decode(errors='replace'):.60})"
        return str(self.type if self.own is None else self.own.type)


class Layout(NamedTuple):
    """All of a table but its values."""

    kind: Kind
    columns: list[Column]
    has_rows: bool
    # Arrow's metadata, pandas' `columns` and `attrs`, or a dtype and whether it is a recarray's.
    heading: Any = None

    def names(self) -> list[str]:
        return [it.name for it in self.columns]


class Heard:
    """The sorts of column that some of an input's tasks have had, each with the lowest one."""

    def __init__(self) -> None:
        self._sorts: dict[Hashable, int] = {}
        self._categories: dict[str, dict[str, int]] = {}

    def is_news(self, layout: Layout, task: int) -> bool:
        """Whether it could change the schema that the tables of this and lower tasks settle."""
        is_news = False
        for sort in self._sorts_of(layout):
            if self._sorts.get(sort, task + 1) > task:
                self._sorts[sort], is_news = task, True
        for column in (it for it in layout.columns if it.has_values and it.categories_digest):
            known = self._categories.setdefault(column.name, {})
            lower = [it for it, first in known.items() if first <= task]
            if column.categories_digest not in lower and len(lower) < _LISTS_OF_CATEGORIES:
                known[column.categories_digest], is_news = task, True
        return is_news

    @staticmethod
    def _sorts_of(layout: Layout) -> Iterator[Hashable]:
        is_recarray = layout.kind == Kind.NUMPY and layout.heading[1]
        yield layout.kind, tuple(layout.names()), layout.has_rows, is_recarray
        for it in layout.columns:
            traits = it.type, it.own, it.has_values, layout.has_rows, it.categories is None
            yield it.name, pickle.dumps(traits, 4)


class Schema:
    """Of tables with these layouts, each with the words for its task, and with the keys `by`.

    Attributes:
        layout: That of any of them, once it conforms.
    """

    def __init__(self, layouts: Sequence[tuple[object, Layout]], by: Sequence[str]) -> None:
        self._layouts, self._by, first = layouts, by, layouts[0][1]
        self._check_names()
        # For each column, the tables that have it.
        self._given: dict[str, list[tuple[object, Layout, Column]]] = {}
        for source, layout in layouts:
            for column in layout.columns:
                self._given.setdefault(column.name, []).append((source, layout, column))
        columns = [self._settle(name, first.kind) for name in self._given]
        self._meanings = {
            (name, it.meaning())
            for name in self._given
            for _, _, it in self._given[name]
            if it.has_values
        }
        has_rows = any(it.has_rows for _, it in layouts)
        self.layout = Layout(first.kind, columns, has_rows, self._heading(columns))

    def witness(self, name: str) -> tuple[object, Column] | None:
        """The first table with values in that column, and its task."""
        return next(((source, it) for source, _, it in self._given[name] if it.has_values), None)

    def check_meanings(self, rows: Any, meanings: Sequence[tuple[str, str]]) -> None:
        """A table may have sent no news because of a task that has since given another."""
        for name, _ in sorted({*meanings} - self._meanings):
            if self.layout.kind == Kind.NUMPY or rows[name].null_count < len(rows):
                raise _unheard(name)

    def conformed(self, rows: Any) -> Any:
        """Those of any of the tables, with the settled columns and types."""
        if self.layout.kind == Kind.NUMPY:
            if rows.dtype == (dtype := self.layout.heading[0]):
                return rows
            result = package("numpy").zeros(len(rows), dtype)
            for column in self.layout.columns if len(rows) else ():
                result[column.name] = self._converted(rows[column.name], column)
            return result
        arrow, has = package("pyarrow"), set(rows.column_names)
        columns = [
            self._converted(rows[it.name], it)
            if it.name in has
            else arrow.nulls(len(rows), it.type)
            for it in self.layout.columns
        ]
        return arrow.Table.from_arrays(columns, self.layout.names())

    def _converted(self, values: Any, column: Column) -> Any:
        is_numpys = self.layout.kind == Kind.NUMPY
        kind = values.dtype if is_numpys else values.type
        if kind == column.type or not is_numpys and values.null_count == len(values):
            return _table_types.converted(values, column.type)
        given = [(source, it) for source, _, it in self._given[column.name] if it.has_values]
        alike = [it for it in given if (it[1].type.base if is_numpys else it[1].type) == kind]
        if not alike:
            raise _unheard(column.name)
        if self.layout.kind == Kind.PANDAS and column.own.mixed:
            return _table_pandas.as_mixed(values, column.type)
        try:
            return _table_types.converted(values, column.type)
        except ValueError as error:
            other = next((it for it in given if it[1].type != alike[0][1].type), given[0])
            raise unlike(alike[0], other, f"as {column.type}, {error}") from None

    def _check_names(self) -> None:
        """pandas leaves the values of an absent column missing."""
        (source, first), *others = self._layouts
        for other_source, other in others:
            is_alike = first.kind == Kind.PANDAS or sorted(first.names()) == sorted(other.names())
            if other.kind != first.kind or not is_alike:
                raise TypeError(
                    "the tables of one input must be of one kind, with the same columns. That of "
                    f"{source} has {first.names()} ({first.kind.name.lower()}), and that of "
                    f"{other_source} {other.names()} ({other.kind.name.lower()})"
                )

    def _settle(self, name: str, kind: Kind) -> Column:
        everyone = self._given[name]
        given = [(source, it) for source, _, it in everyone if it.has_values]
        if not given:
            typed = (
                entry for entry in everyone if entry[1].has_rows and str(entry[2].type) != "null"
            )
            source, _, column = next(typed, everyone[0])
            given = [(source, column)]
        unite = {Kind.NUMPY: _of_numpy, Kind.PANDAS: _of_pandas}.get(kind, _of_arrow)
        if kind == Kind.PANDAS and name not in self._by:
            unite = _of_pandas_or_objects
        columns = [it for _, it in given]
        try:
            column = unite(columns)
        except Unlike:
            one, other = _table_types.first_unlike(columns, unite)
            raise unlike(given[one], given[other], "no type holds both") from None
        if kind == Kind.NUMPY:
            return column
        with_rows = [layout for _, layout in self._layouts if layout.has_rows]
        gaps = [it.own for _, layout, it in everyone if layout.has_rows and not it.has_values]
        gaps += [None] * any(name not in it.names() for it in with_rows)
        if kind == Kind.PANDAS:
            gaps += [None] * any(it.categories is not None and it.own.gaps for it in columns)
            return _with_room_for_gaps(column, gaps)
        return column._replace(own=column.own.with_nullable(True)) if gaps else column

    def _heading(self, columns: list[Column]) -> Any:
        layouts = [it for _, it in self._layouts]
        first, types = layouts[0], [it.type for it in columns]
        if first.kind == Kind.PANDAS:
            labels, attrs = first.heading
            if added := [it.own.label for it in columns[len(labels) :]]:
                labels = labels.append(package("pandas").Index(added))
            return labels, attrs
        is_same = all(old.type == new for old, new in zip(first.columns, types))
        if first.kind != Kind.NUMPY:
            return first.heading if is_same else None
        dtype = package("numpy").dtype(list(zip(first.names(), types)))
        return first.heading[0] if is_same else dtype, all(it.heading[1] for it in layouts)


def check_keys(schemas: Sequence[Schema], by: Sequence[str]) -> None:
    """Those of a join's inputs. A library may take '7' for 7, but they are in different buckets."""
    for name in by:
        given = [found for it in schemas if (found := it.witness(name))]
        for other in given[1:]:
            check_key(given[0], other)


def check_key(one: tuple[object, Column], other: tuple[object, Column]) -> None:
    if _table_types.key_family(one[1].type) != _table_types.key_family(other[1].type):
        raise unlike(one, other, "such keys would not meet")


def unlike(one: tuple[object, Column], other: tuple[object, Column], reason: str) -> TypeError:
    return TypeError(
        f"the column {one[1].name!r} is of {one[1]} in the table of {one[0]}, and of {other[1]} in "
        f"that of {other[0]}, and {reason}: give it one type in `map`"
    )


def _unheard(name: str) -> TypeError:
    return TypeError(
        f"a task has given the column {name!r} another type when it was run again: give that "
        "column one type in `map`, or remove the job's state folder, and run the script again"
    )


def _of_numpy(columns: Sequence[Column]) -> Column:
    return columns[0]._replace(type=_table_types.common_dtype([it.type for it in columns]))


def _of_arrow(columns: Sequence[Column]) -> Column:
    """An order of categories holds only if all have the same."""
    arrow, first = package("pyarrow"), columns[0]
    field = _table_types.common_field([it.own.with_type(it.type) for it in columns])
    kinds = [it.own.type for it in columns]
    if not all(map(arrow.types.is_dictionary, kinds)):
        is_plain = not arrow.types.is_dictionary(first.own.type)
        own = field if is_plain else field.remove_metadata()
        return Column(first.name, field.type, first.has_values, own)
    if _have_the_same_categories(columns) and all(it == kinds[0] for it in kinds):
        return first._replace(own=field.with_type(kinds[0]))
    is_enum = bool(_table_types.enum_values(field))
    if any(it.ordered for it in kinds) and not is_enum:
        return Column(first.name, field.type, first.has_values, field)
    is_wide = is_enum or kinds[0].index_type.bit_width >= 32
    kind = arrow.dictionary(kinds[0].index_type if is_wide else "int32", field.type, is_enum)
    return Column(first.name, field.type, first.has_values, field.with_type(kind))


def _of_pandas(columns: Sequence[Column]) -> Column:
    """As in `concat`, categories that differ give way to their values."""
    arrow, first = package("pyarrow"), columns[0]
    if len({(it.meaning(), it.own.label) for it in columns}) > 1:
        raise Unlike
    kind = _table_types.common_field([arrow.field("", it.type) for it in columns]).type
    if _have_the_same_categories(columns) and len({it.type for it in columns}) == 1:
        if len({it.own.is_ordered for it in columns}) == 1:
            return first
    own = _table_pandas.common_dtype([it.own for it in columns], kind)
    return Column(first.name, kind, first.has_values, own)


def _of_pandas_or_objects(columns: Sequence[Column]) -> Column:
    """As in `concat`, numbers from one table and text from another become objects."""
    try:
        return _of_pandas(columns)
    except Unlike:
        kinds = dict.fromkeys(it.type for it in columns)
        parts = [_of_pandas([it for it in columns if it.type == kind]) for kind in kinds]
    if len({it.own.label for it in parts}) > 1:
        raise Unlike
    marks = tuple(sorted({mark for it in parts for mark in it.own.gaps}))
    dtypes, objects = tuple(it.own for it in parts), package("numpy").dtype(object)
    kind = package("pyarrow").struct([(str(place), it.type) for place, it in enumerate(parts)])
    own = _table_pandas.Dtype(dtypes[0].label, objects, marks or ("nan",), mixed=dtypes)
    return Column(parts[0].name, kind, True, own)


def _with_room_for_gaps(column: Column, gaps: Sequence[_table_pandas.Dtype | None]) -> Column:
    """`gaps` are the same column where it has no values, or None for any other NaN."""
    if column.categories is not None:
        return column
    numpy, own = package("numpy"), column.own
    marks = {mark for it in gaps for mark in (it.gaps if it and it.gaps else ["nan"])}
    own = own._replace(gaps=tuple(sorted({*own.gaps, *marks})))
    if gaps and is_a(own.values, "pandas.IntervalDtype") and own.values.subtype.kind in "iu":
        ends = package("pyarrow").struct(dict.fromkeys(["left", "right"], "float64"))
        intervals = package("pandas").IntervalDtype(float, own.values.closed)
        return column._replace(type=ends, own=own._replace(values=intervals))
    if not (gaps and isinstance(own.values, numpy.dtype) and own.values.kind in "biu"):
        return column._replace(own=own)
    if own.values.kind == "b":
        return column._replace(own=own._replace(values=numpy.dtype(object)))
    if all(it is None or it.values.name.startswith("float") for it in gaps):
        floats = own._replace(values=numpy.dtype(float))
        return column._replace(type=package("pyarrow").float64(), own=floats)
    return column._replace(own=own._replace(values=_table_pandas.nullable(own.values)))


def _have_the_same_categories(columns: Sequence[Column]) -> bool:
    digests = {it.categories_digest for it in columns}
    return len(digests) == 1 and digests != {""}
