"""Rows reach the bucket that their key belongs in, whatever the types of their columns."""

import datetime
import decimal
import math
import random

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from logstep import _keys
from logstep._buckets import Buckets
from logstep._tables import Table
from test_table_schemas import buckets_of

DAY = datetime.date(2020, 2, 29)
MIDNIGHT = datetime.datetime(2020, 2, 29)


def table_of(*columns):
    names = list("abc"[: len(columns)])
    if isinstance(columns[0], np.ndarray):
        return Table.of(np.rec.fromarrays(columns, names=names))
    return Table.of(pa.table(list(columns), names=names))


@pytest.mark.parametrize(
    "columns",
    [
        [
            *(pa.array([1, 0, None], it) for it in ("int8", "uint64", "float32")),
            pa.array([True, False, None]),
            pa.array([1.0, -0.0, -math.nan]),
            pa.array([decimal.Decimal("1.00"), 0, None]),
            np.array([1, 0, math.nan], ">f8"),
        ],
        [
            *(pa.array(["é", "", "ab"], it) for it in ("string", "large_binary", pa.string_view())),
            pa.array(["é", "", "ab"]).dictionary_encode(),
            pa.chunked_array([["x", "é"], ["", "ab"]]).slice(1),
            np.array(["é", "", "ab"]),
            np.array(["é".encode(), b"", b"ab"]),
        ],
        [
            *(pa.array([DAY, None], it) for it in (pa.date32(), pa.date64())),
            *(pa.array([MIDNIGHT, None], pa.timestamp(it)) for it in ("s", "ns")),
            pa.array([MIDNIGHT, None], pa.timestamp("us", "UTC")),
            np.array([DAY, "NaT"], "M8[D]"),
        ],
        [pa.array([datetime.time(1, 2), None], it) for it in (pa.time32("s"), pa.time64("ns"))],
        [pa.nulls(1), pa.array([None], "string"), pa.array([None], "int64")],
    ],
    ids=["numbers", "strings", "dates", "times", "nulls"],
)
def test_equal_keys_of_any_type_share_a_bucket(columns):
    found = {tuple(Buckets([1] * 10_000).of(table_of(it), "a")) for it in columns}
    assert len(found) == 1 and len(set(*found)) == len(columns[0])


@pytest.mark.parametrize("keys", [np.arange(64_000), np.arange(64_000) << 20, np.arange(64e3) / 7])
def test_regular_keys_are_spread_evenly(keys):
    rows = np.bincount(Buckets([1] * 64).of(table_of(keys), "a"), minlength=64)
    assert rows.min() > 850 and rows.max() < 1150


VALUES = {
    "int64": [-(2**63), -1, 0, 2**53, 2**53 + 1, 2**63 - 1, None],
    "float64": [-math.inf, -1e-300, -0.0, 0.0, 0.1, math.inf, math.nan, None],
    "string": ["", "\0", "a", "a\0", "chromosome1", "chromosome10", "é", "\U0001f9ec", None],
    "bool": [False, True, None],
    "date32": [datetime.date.min, DAY, datetime.date.max, None],
    "S12": [b"", b"a", b"chromosome1", b"chromosome10", b"chromosome2", b"\xff"],
    "f4": [-1, 0, 0.5, math.nan],
    "U3": ["", "a", "ab", "é"],
}


def in_order(value):
    return (2, 0) if value is None else (1, 0) if value != value else (0, value)


def test_ranges_of_keys_ascend_and_their_tables_sort_stably():
    for seed in range(300):
        rng = random.Random(seed)
        kinds, make = rng.choice([([*VALUES][:5], pa.array), ([*VALUES][5:], np.array)])
        types = rng.choices(kinds, k=rng.randint(1, 3))
        sample, table = (
            table_of(*(make(rng.choices(VALUES[it], k=rows), it) for it in types))
            for rows in (rng.choice([0, 1, 3, 100]), 200)
        )
        buckets = Buckets.by_ranges(sample, rng.choice([1, 2, 7, 64])).spreading(table, 9)
        found = buckets.of(table, table.names()).tolist()
        keys = [tuple(map(in_order, it)) for it in rows_of(table)]
        assert len(set(zip(keys, found))) == len(set(keys)), seed
        ascending = [bucket for _, bucket in sorted(zip(keys, found))]
        assert ascending == sorted(found) and max(found) < len(buckets.parts), seed
        in_parts = [bucket for _, bucket in set(zip(keys, found)) if buckets.parts[bucket] > 1]
        assert len(in_parts) == len(set(in_parts)), seed
        expected = sorted(rows_of(table), key=lambda it: tuple(map(in_order, it)))
        assert repr(rows_of(table.sorted_by(table.names()))) == repr(expected), seed


def rows_of(table):
    return list(
        zip(
            *(
                table.column(it).tolist()
                if isinstance(table.rows, np.ndarray)
                else table.column(it).to_pylist()
                for it in table.names()
            )
        )
    )


@pytest.mark.parametrize("is_ordered", [False, True])
def test_a_common_key_is_cut_into_parts_of_about_a_fair_share(is_ordered):
    rng = np.random.default_rng(1)
    keys = table_of(np.where(rng.random(20_000) < 0.25, 5000, rng.integers(0, 10_000, 20_000)))
    buckets = Buckets.by_ranges(keys, 64) if is_ordered else Buckets([1] * 64)
    buckets = buckets.spreading(keys, most=100)
    rows = np.bincount(buckets.of(keys, "a"), minlength=len(buckets.parts))
    assert (rows / buckets.parts).max() < 2 * 20_000 / 64


def varied_frame(package, first):
    frame = pl.DataFrame(
        {
            "name": pl.Series([first, None, "z"], dtype=pl.Categorical),
            "kind": pl.Series(["b", "a", "b"], dtype=pl.Enum(["b", "a"])),
            "text": ["x" * 20, None, ""],
            "when": pl.Series([MIDNIGHT, None, MIDNIGHT]).dt.replace_time_zone("UTC"),
            "list": [["a", "b"], [], None],
            "whole": [2**53 + 1, None, 0],
        }
    )
    if package == "polars":
        return frame
    return frame.drop("list", "whole").to_pandas().assign(whole=pd.array([1, None, 0], "Int64"))


@pytest.mark.parametrize("package", ["polars", "pandas"])
def test_a_frames_columns_come_back_as_they_were(package):
    frames = [varied_frame(package, it) for it in "ab"]
    [found] = buckets_of(frames, by="text", buckets=1)
    whole = Table.of(found)
    keys = [it for it in whole.names() if it != "list"]
    assert len(set(Buckets([1] * 10_000).of(whole, keys))) == 4
    assert len(set(Buckets.by_ranges(whole.only(keys), 6).of(whole, keys))) >= 3
    if package == "polars":
        assert found.schema == frames[0].schema and found.rows() == pl.concat(frames).rows()
    else:
        assert list(map(str, found.dtypes)) == list(map(str, pd.concat(frames).dtypes))
        assert list(found.kind.cat.categories) == list(frames[0].kind.cat.categories)
        assert found.astype(str).values.tolist() == pd.concat(frames).astype(str).values.tolist()


def test_what_would_arrive_changed_is_refused():
    for objects in [2**60, None], [{"a": 1}], [(1, 2)]:
        pytest.raises(TypeError, Table.of, pd.DataFrame({"a": pd.Series(objects, dtype=object)}))
    pytest.raises(TypeError, Table.of, pl.DataFrame({"a": pl.Series([{1}], dtype=pl.Object)}))
    large = [np.rec.fromarrays([np.array([2**60 + 1], it)], names="k") for it in ("i8", "u8")]
    pytest.raises(TypeError, buckets_of, large).match("would be rounded")


def test_large_integers_of_two_types_are_compared_exactly():
    buckets = Buckets.by_ranges(table_of(pa.array([2**60, 2**60 + 5])), 2)
    keys = table_of(pa.array([2**60 + 4, 2**60 + 5], "uint64"))
    assert buckets.of(keys, "a").tolist() == [0, 1]


def test_a_pandas_bucket_has_only_its_own_categories_and_a_type_for_all_its_tables():
    frame = pd.DataFrame({"k": pd.Categorical(["a", "b"]), "x": pd.array([1, 2], "Int64")})
    frames = [frame[:1], frame[:1].assign(x=0.5)]
    sums = buckets_of(frames, lambda it: it.groupby("k", observed=False).x.sum().to_dict())
    assert sums == [{"a": 1.5}]


def test_a_pandas_bucket_claims_no_combination_of_categories_that_it_lacks():
    frame = pd.DataFrame({"a": pd.Categorical(["x", "y"]), "b": pd.Categorical([1, 2]), "n": 1})
    options = {"by": ["a", "b"], "buckets": 1}
    [sums] = buckets_of(
        [frame], lambda it: it.groupby(["a", "b"], observed=False).n.sum(), **options
    )
    assert sums.to_dict() == {("x", 1): 1, ("y", 2): 1}


def test_pandas_integers_with_a_null_are_not_rounded_where_the_tasks_types_differ():
    large = 2**60 + 1
    second = pd.DataFrame({"id": pd.array([large, None], "Int64"), "note": ["a", None]})
    for first in (
        pd.DataFrame({"id": pd.array([1], "Int64"), "note": [None]}),
        pd.DataFrame({"id": [1], "note": ["b"]}),
    ):
        ids = buckets_of([first, second], by="note", buckets=1)[0].id
        assert str(ids.dtype) == "Int64" and ids.dropna().tolist() == [1, large]


def test_pairs_keys_sort_as_in_python():
    numbers = [-math.inf, -(10**400), -1e300, -2, -1.5, -1, -1e-300, 0, 1e-300, 0.5, 1, 2**53 + 1]
    late = MIDNIGHT.replace(microsecond=1)
    keys = [*numbers, 1e300, math.inf, math.nan, datetime.date.min, DAY, late, None]
    for ascending in keys, [(first, second) for first in keys for second in (0, None)]:
        encoded = list(map(_keys.encode_any, ascending))
        assert encoded == sorted(set(encoded))
    zones = [datetime.timezone(datetime.timedelta(hours=it)) for it in (0, 2)]
    for equals in (
        [0, 0.0, -0.0, np.float32(0), np.float64(0), np.bool_(0)],
        [math.nan, -math.nan, np.float64("nan")],
        [DAY, MIDNIGHT, np.datetime64(DAY), np.datetime64(MIDNIGHT, "ns")],
        [None, np.datetime64("NaT")],
        [MIDNIGHT.replace(tzinfo=zones[0]), MIDNIGHT.replace(hour=2, tzinfo=zones[1])],
    ):
        assert len(set(map(_keys.encode_any, equals))) == 1
