"""Which bucket each row of a table goes to. That depends on its key, and on a sample of the input.

Keys that Polars, pandas or DuckDB may take for equal share a bucket, whatever their columns' types:
1 and 1.0, 0.0 and -0.0, a date and its midnight, text and its bytes, and all kinds of NaN and null.
"""

from __future__ import annotations

import math
import zlib
from typing import Any, NamedTuple, Sequence

from ._objects import is_a
from ._table_schema import Kind, check_key
from ._table_types import package
from ._tables import Table, starts_of

_MIXERS = 0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93
# So many rows are hashed at once, which the processor's cache holds.
_BLOCK_ROWS = 1 << 15
# A bucket with more than so many fair shares of the sample is hot.
_HOT_SHARES = 2
_NAN, _NULL = 1, 2


class _Key(NamedTuple):
    """One column, in NumPy."""

    values: Any
    # For each row 0, `_NAN` or `_NULL`. None if all are 0.
    gaps: Any = None
    # If there are any, the `values` are distinct, and these say which each row has.
    codes: Any = None

    def for_rows(self, of_values: Any) -> Any:
        return of_values if self.codes is None else of_values[self.codes]


class Buckets(NamedTuple):
    """How one step cuts its tables. A hot bucket has several *parts*, which are reduced apart.

    Attributes:
        parts: How many each bucket has.
        borders: If the buckets are ranges of keys, the keys at which they start.
        hot: Which of those keys have a bucket to themselves.
    """

    parts: list[int]
    borders: Table | None = None
    hot: Any = None

    @staticmethod
    def by_ranges(sample: Table, count: int) -> Buckets:
        """About `count`, which hold equal shares of a sample of the key's columns."""
        if not len(sample):
            return Buckets([1])
        numpy, sample = package("numpy"), sample.sorted_by(sample.names())
        places = numpy.arange(1, max(count, 2)) * len(sample) // max(count, 2)
        ranks = _ranks(_keys(picked := sample.take(places), sample.names()), picked)
        _, firsts, repeats = numpy.unique(ranks, return_index=True, return_counts=True)
        hot = repeats >= _HOT_SHARES
        return Buckets([1] * (len(firsts) + int(hot.sum()) + 1), picked.take(firsts), hot)

    def spreading(self, sample: Table, most: int) -> Buckets:
        """With up to the `most` parts for each bucket that is hot in a sample."""
        rows = package("numpy").bincount(self.of(sample, sample.names()), minlength=len(self.parts))
        shares = (rows * len(self.parts) / max(len(sample), 1)).tolist()
        parts = [min(math.ceil(it), most) if it > _HOT_SHARES else 1 for it in shares]
        if self.borders is not None:
            # The parts of a range of several keys would not ascend.
            of_one_key = {*self._by_rank()[1::2][self.hot].tolist()}
            parts = [it if bucket in of_one_key else 1 for bucket, it in enumerate(parts)]
        return self._replace(parts=parts)

    def of(self, table: Table, by: Sequence[str]) -> Any:
        """Each row's, in the smallest type, which sorts fastest."""
        if table.kind != Kind.NUMPY:
            table = table.only(by)
            by = table.names()
        numpy, keys, count = package("numpy"), _keys(table, by), len(self.parts)
        small = numpy.min_scalar_type(count)
        if self.borders is not None and len(table):
            columns = dict(zip(table.names(), table.layout.columns))
            for name, border in zip(by, self.borders.layout.columns):
                if columns[name].has_values and border.has_values:
                    check_key(("this task", columns[name]), ("a task of the sample", border))
            return self._by_rank().astype(small)[_ranks(keys, self.borders)]
        # Distinct values are hashed once.
        words = [None if it.codes is None else _words(it.values) for it in keys]
        buckets = numpy.empty(len(table), small)
        for start in range(0, len(table), _BLOCK_ROWS):
            block = slice(start, start + _BLOCK_ROWS)
            mixed = numpy.zeros(len(buckets[block]), "u8")
            for key, known in zip(keys, words):
                word = _words(key.values[block]) if known is None else known[key.codes[block]]
                if key.gaps is not None:
                    word = numpy.where(key.gaps[block], numpy.uint64(1), word)
                mixed += word
                for mixer in _MIXERS:
                    mixed ^= mixed >> numpy.uint64(32)
                    mixed *= numpy.uint64(mixer)
            buckets[block] = (mixed >> numpy.uint64(32)) * numpy.uint64(count) >> numpy.uint64(32)
        return buckets

    def _by_rank(self) -> Any:
        """A key's rank is odd if it equals a border, and even if it lies between two."""
        numpy = package("numpy")
        steps = numpy.stack([numpy.ones(len(self.hot), int), self.hot], 1).reshape(-1)
        return numpy.append(0, steps.cumsum())


def _keys(table: Table, by: Sequence[str]) -> list[_Key]:
    keys = []
    for name in by:
        column = table.column(name)
        key = _of_numpy(column) if is_a(column, "numpy.ndarray") else _of_arrow(column)
        if key is None:
            raise TypeError(
                f"the column {name!r} cannot be a key: `by` takes numbers, strings, bytes, "
                "booleans, dates and times"
            )
        keys.append(key)
    return keys


def _of_numpy(values: Any) -> _Key | None:
    if values.dtype.kind not in "biufmMSU" or values.ndim != 1:
        return None
    missing = package("numpy").isnan(values) if values.dtype.kind in "fmM" else None
    has_gaps = missing is not None and missing.any()
    return _Key(values, missing * package("numpy").uint8(_NAN) if has_gaps else None)


def _of_arrow(column: Any) -> _Key | None:
    arrow, numpy = package("pyarrow"), package("numpy")
    types = arrow.types
    column = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    kind = column.type
    nulls = column.is_null().to_numpy(zero_copy_only=False) if column.null_count else None
    key: _Key | None
    if types.is_null(kind):
        key = _Key(numpy.zeros(len(column)))
    elif str(kind).endswith(("string", "binary")) or types.is_fixed_size_binary(kind):
        key = _of_distinct(column.cast(arrow.large_binary()))
    elif types.is_decimal(kind):
        key = _of_distinct(column)
    elif types.is_time(kind):
        ticks = column.view(arrow.int32() if kind.bit_width == 32 else arrow.int64())
        key = _Key(ticks.fill_null(0).to_numpy().astype(f"m8[{kind.unit}]"))
    elif types.is_integer(kind) or types.is_floating(kind):
        # `to_numpy` would import pandas, and would round integers if there is a null among them.
        letter = "f" if types.is_floating(kind) else "i" if types.is_signed_integer(kind) else "u"
        dtype, end = f"{letter}{kind.bit_width // 8}", column.offset + len(column)
        key = _of_numpy(numpy.frombuffer(column.buffers()[1] or b"", dtype, end)[column.offset :])
    elif types.is_primitive(kind) and not types.is_interval(kind):
        filled = column.fill_null(False) if types.is_boolean(kind) else column
        key = _of_numpy(filled.to_numpy(zero_copy_only=False))
    else:
        return None
    if key is None or nulls is None:
        return key
    return key._replace(gaps=numpy.where(nulls, _NULL, 0 if key.gaps is None else key.gaps))


def _of_distinct(column: Any) -> _Key:
    """Its values become Python's objects, so each is looked at only once."""
    coded = column.dictionary_encode()
    if not len(coded.dictionary):
        return _Key(package("numpy").zeros(len(column)))
    values = coded.dictionary.to_numpy(zero_copy_only=False)
    return _Key(values, codes=coded.indices.fill_null(0).to_numpy())


def _words(values: Any) -> Any:
    """One word for each, which is the same for equal values of any type."""
    numpy = package("numpy")
    if values.dtype.kind in "mM":
        seconds = values.astype(f"{values.dtype.kind}8[s]")
        nanoseconds = (values - seconds).astype("m8[ns]").view("u8")
        word = seconds.view("u8") * numpy.uint64(10**9) + nanoseconds
    elif values.dtype.kind in "SU" or len(values) and isinstance(values[0], bytes):
        texts = _comparable(values, numpy.empty(0, object)).tolist()
        word = numpy.fromiter(map(zlib.crc32, texts), "u8", len(texts))
    else:
        # Adding zero turns -0.0 into 0.0.
        word = numpy.add(values.astype("f8", copy=False), 0.0).view("u8")
    return word


def _comparable(values: Any, others: Any) -> Any:
    """As objects, if NumPy could not compare them with the `others` as they are."""
    if values.dtype.kind == others.dtype.kind or values.dtype.kind not in "SU":
        return values
    if values.dtype.kind == "S":
        return values.astype(object)
    texts = [it.encode("utf-8", "surrogatepass") for it in values.tolist()]
    return package("numpy").array(texts, object)


def _ranks(keys: list[_Key], borders: Table) -> Any:
    """For each row, its place among the distinct `borders`, as `_places` gives that."""
    numpy, ranks, of_borders = package("numpy"), 0, 0
    for key, border in zip(keys, _keys(borders, borders.names())):
        known = border.for_rows(border.values)
        known = numpy.unique(known if border.gaps is None else known[border.gaps == 0])
        width = 2 * len(known) + 1 + _NULL
        # A column counts only where all before it equal a border's.
        of_borders = of_borders * width + _places_with_gaps(border, known)
        ranks = ranks * width + _places_with_gaps(key, known)
        distinct = numpy.unique(of_borders)
        if len(keys) == 1:
            return _places(numpy.arange(width), distinct)[ranks]
        ranks, of_borders = _places(ranks, distinct), _places(of_borders, distinct)
    return ranks


def _places_with_gaps(key: _Key, known: Any) -> Any:
    numpy, last = package("numpy"), 2 * len(known)
    if key.gaps is not None and key.gaps.all():
        # Its values may be of any type.
        return last + key.gaps.astype(int)
    places = key.for_rows(_places(_comparable(key.values, known), _comparable(known, key.values)))
    return (
        places if key.gaps is None else numpy.where(key.gaps, last + key.gaps.astype(int), places)
    )


def _places(values: Any, known: Any) -> Any:
    """Twice the number of `known` values below each, and one more if it is among them."""
    numpy = package("numpy")
    if not len(known):
        return numpy.zeros(len(values), int)
    kinds = {values.dtype.kind, known.dtype.kind}
    if len(kinds) > 1 and kinds <= {*"iuf"} and abs(known.astype(float)).max() >= 2**53:
        # NumPy would compare them as floats.
        values, known = values.astype(object), known.astype(object)
    if kinds == {"S"} and len(values) > len(known):
        return _places_of_bytes(values, known)
    return _searched(values, known)


def _places_of_bytes(values: Any, known: Any) -> Any:
    """Numbers compare several times as fast as strings, and the starts decide most places."""
    places = _searched(starts_of(values), starts_of(known))
    tied = package("numpy").flatnonzero(places & 1)
    places[tied] = _searched(values[tied], known)
    return places


def _searched(values: Any, known: Any) -> Any:
    below = package("numpy").searchsorted(known, values)
    return 2 * below + (known.take(below, mode="clip") == values)
