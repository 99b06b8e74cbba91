"""A pandas column as an Arrow one, and back. Its own type goes beside it, so nothing is guessed."""

from __future__ import annotations

import datetime
import decimal
from typing import Any, NamedTuple, Sequence

from ._table_types import package

# A column may hold objects of one of these, which come back from Arrow as they were.
_CLASSES = str, bytes, bool, datetime.date, datetime.time, decimal.Decimal


class Dtype(NamedTuple):
    """What Arrow does not keep of a column."""

    label: Any
    # Of the values, in a categorical column too.
    values: Any
    # The missing values among objects or categories: "None", "nan", "<NA>" or "NaT".
    gaps: tuple[str, ...] = ()
    # None unless it is categorical.
    is_ordered: bool | None = None
    # Objects from tables of unlike types are a struct, which has a field for each of these.
    mixed: tuple[Dtype, ...] = ()


def to_arrow(label: Any, series: Any) -> tuple[Any, Dtype, Any]:
    """The values, their type, and any categories."""
    if series.dtype.name != "category":
        values, gaps = _values_of(label, series)
        return values, Dtype(label, series.dtype, gaps), None
    known = series.cat.categories
    categories, codes = _values_of(label, known)[0], series.cat.codes.to_numpy()
    values = categories.take(package("pyarrow").array(codes, mask=codes < 0))
    gaps = ("nan",) if values.null_count else ()
    return values, Dtype(label, known.dtype, gaps, bool(series.cat.ordered)), categories


def common_dtype(dtypes: Sequence[Dtype], kind: Any) -> Dtype:
    """For their values, once those are of that Arrow type."""
    pandas, numpy, types = package("pandas"), package("numpy"), package("pyarrow").types
    given = [it.values for it in dtypes]
    of_numpy = all(isinstance(it, numpy.dtype) for it in given)
    if all(type(it) is type(given[0]) and it == given[0] for it in given):
        common = given[0]
    elif any(hasattr(it, "pyarrow_dtype") for it in given):
        common = pandas.ArrowDtype(kind)
    elif any(it.name == "object" for it in given):
        common = numpy.dtype(object)
    elif types.is_integer(kind) or types.is_floating(kind):
        common = numpy.dtype(kind.to_pandas_dtype())
        common = common if of_numpy else nullable(common)
    elif isinstance(given[0], pandas.IntervalDtype):
        common = pandas.IntervalDtype(kind[0].type.to_pandas_dtype(), given[0].closed)
    elif types.is_timestamp(kind) or types.is_duration(kind):
        common = next(it for it in given if f"[{kind.unit}" in it.name)
    else:
        common = next(it for it in given if not isinstance(it, numpy.dtype))
    marks = {mark for it in dtypes for mark in it.gaps}
    return Dtype(dtypes[0].label, common, tuple(sorted(marks)))


def nullable(dtype: Any) -> Any:
    """pandas' own type for NumPy's numbers."""
    return package("pandas").array(package("numpy").empty(0, dtype)).dtype


def from_arrow(column: Any, dtype: Dtype) -> Any:
    """A Series of its values."""
    pandas, numpy, kind = package("pandas"), package("numpy"), dtype.values
    if isinstance(kind, pandas.DatetimeTZDtype):
        return column.to_pandas().dt.tz_convert(kind.tz)
    if isinstance(kind, pandas.IntervalDtype):
        # pandas would pass over a null that is not in the ends themselves.
        ends = [it.combine_chunks() for it in column.flatten()]
        column = package("pyarrow").StructArray.from_arrays(ends, ["left", "right"])
    if not isinstance(kind, numpy.dtype):
        return pandas.Series(kind.__from_arrow__(column))
    if kind.name != "object":
        return pandas.Series(column.to_numpy(), dtype=kind)
    if dtype.mixed:
        values = numpy.empty(len(column), object)
        for part, own in zip(column.flatten(), dtype.mixed):
            values[part.is_valid().to_numpy()] = from_arrow(part.drop_null(), own).to_numpy(object)
    else:
        values = column.to_pandas(integer_object_nulls=True).to_numpy(object, copy=True)
    marks = {"nan": numpy.nan, "<NA>": pandas.NA, "NaT": pandas.NaT}
    values[column.is_null().to_numpy()] = marks.get(dtype.gaps[0]) if len(dtype.gaps) == 1 else None
    return pandas.Series(values, dtype=object)


def as_mixed(column: Any, kind: Any) -> Any:
    """Its values in their own field of such a struct."""
    arrow, values = package("pyarrow"), column.combine_chunks()
    parts = [values if it.type == values.type else arrow.nulls(len(values), it.type) for it in kind]
    mixed = arrow.StructArray.from_arrays(parts, fields=list(kind), mask=values.is_null())
    return arrow.chunked_array([mixed])


def categorical(column: Any, dtype: Dtype, categories: Any) -> Any:
    """A Series of such values, with all the categories."""
    pandas, arrow = package("pandas"), package("pyarrow")
    known = pandas.Index(from_arrow(arrow.chunked_array([categories]), dtype), dtype=dtype.values)
    if column.null_count == len(column):
        codes = package("numpy").full(len(column), -1)
    elif arrow.types.is_nested(column.type):
        codes = known.get_indexer_for(from_arrow(column.drop_null(), dtype))
        codes, found = package("numpy").full(len(column), -1), codes
        codes[column.is_valid().to_numpy()] = found
    else:
        codes = package("pyarrow.compute").index_in(column, categories).fill_null(-1).to_numpy()
    if (codes < 0).sum() != column.null_count:
        raise ValueError(f"the column {dtype.label!r} has a value that is none of its categories")
    return pandas.Series(pandas.Categorical.from_codes(codes, known, dtype.is_ordered))


def narrow_keys(frame: Any, by: Sequence[str]) -> list[tuple[Any, Any]]:
    """`groupby` may give a row for each category, and for each combination of several keys. So that
    no bucket claims another's, a lone key keeps only its own categories, and others none unless
    they say how it sorts. Returns the types that keys have now, each with the one that it had."""
    narrowed = []
    for name in (
        it for it in frame.columns if str(it) in by and frame[it].dtype.name == "category"
    ):
        whole = frame[name].dtype
        has_own_order = not whole.categories.is_monotonic_increasing
        # Before version 3, `groupby` gives those rows unless it is told not to.
        is_safe = int(package("pandas").__version__.partition(".")[0]) >= 3
        if len(by) == 1 or has_own_order and is_safe:
            frame[name] = frame[name].cat.remove_unused_categories()
            narrowed.append((frame[name].dtype, whole))
        elif has_own_order and whole.ordered:
            raise TypeError(
                f"the key {name!r} would lose the order of its categories, or else this pandas "
                "would group by combinations of other buckets: name only one column in `by`, or "
                "use the column's `.cat.codes`"
            )
        else:
            frame[name] = without_categories(frame[name])
    return narrowed


def widen_keys(frame: Any, narrowed: Sequence[tuple[Any, Any]]) -> Any:
    """What `reduce` has returned, with the categories that `narrow_keys` has taken."""

    def widened(values: Any) -> Any:
        for own, whole in narrowed if values.dtype.name == "category" else ():
            if values.dtype == own and values.dtype.categories.equals(own.categories):
                return values.set_categories(whole.categories)
        return values

    pandas, frame = package("pandas"), frame.copy(deep=False)
    if isinstance(frame, pandas.Series):
        if frame.dtype.name == "category":
            frame = pandas.Series(widened(frame.array), frame.index, name=frame.name)
    else:
        for place in (it for it, dtype in enumerate(frame.dtypes) if dtype.name == "category"):
            frame.isetitem(place, widened(frame.iloc[:, place].array))
    if isinstance(frame.index, pandas.MultiIndex):
        frame.index = frame.index.set_levels(list(map(widened, frame.index.levels)))
    else:
        frame.index = widened(frame.index)
    return frame


def without_categories(series: Any) -> Any:
    """A categorical one's values. Integers stay such, though some are missing."""
    known, codes = series.cat.categories, series.cat.codes.to_numpy()
    values = known.array
    if known.dtype.kind in "iub" and (codes < 0).any():
        values = package("pandas").array(known.to_numpy())
    return package("pandas").Series(values.take(codes, allow_fill=True), series.index)


def _values_of(label: Any, given: Any) -> tuple[Any, tuple[str, ...]]:
    """Of a Series or an Index, with the `gaps` of its `Dtype`."""
    pandas, arrow, dtype = package("pandas"), package("pyarrow"), given.dtype
    is_numpys = isinstance(dtype, package("numpy").dtype)
    gaps = _check_objects(label, given.to_numpy()) if dtype.name == "object" else ()
    if isinstance(dtype, pandas.DatetimeTZDtype):
        given = pandas.Series(given).dt.tz_convert("UTC")
    elif not (is_numpys or hasattr(dtype, "__from_arrow__")):
        raise TypeError(f"Arrow cannot hold the column {label!r} of {dtype}: give it another type")
    try:
        values = arrow.array(given, from_pandas=True)
    except (arrow.ArrowException, ValueError) as error:
        raise TypeError(
            f"Arrow cannot hold the column {label!r} of {dtype} ({error}): give it another type"
        ) from None
    if isinstance(dtype, (pandas.IntervalDtype, pandas.PeriodDtype)):
        values = values.storage
    return values, gaps


def _check_objects(label: Any, values: Any) -> tuple[str, ...]:
    """Arrow would take them all for the class of the first. Returns the kinds of missing value."""
    numpy, is_missing = package("numpy"), package("pandas").isna(values)
    own = {numpy.str_: str, numpy.bytes_: bytes, numpy.bool_: bool}
    classes = {own.get(it, it) for it in set(map(type, values[~is_missing]))}
    has_zones = classes == {datetime.time} and any(it.tzinfo for it in values[~is_missing])
    if len(classes) > 1 or not classes <= set(_CLASSES) or has_zones:
        names = " and ".join(sorted(it.__name__ for it in classes)) + " with a zone" * has_zones
        raise TypeError(
            f"the column {label!r} holds Python objects ({names}), which would not arrive as they "
            "are: give it a type of its own, such as Int64, or drop it"
        )
    return tuple(sorted(map(str, {type(it): it for it in values[is_missing]}.values())))
