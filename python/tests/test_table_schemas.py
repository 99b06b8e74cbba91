"""Drawn tables reach `reduce`, and the files, as their own library would join them, or are refused.

These tests call a step's two halves as workers do, so that they can afford thousands of tables.
"""

import datetime as dt
import math
import os
import pickle
import random
import shutil
import struct
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from logstep import _keys, _table_files
from logstep._calls import Failure
from logstep._table_step import Input, TableStep
from logstep._trail import Trail

OPTIONS = {"by": "k", "ordered": False, "spread": False, "buckets": 4, "write": None}


def shuffled(steps, order):
    """Each task goes to one of the workers' steps. Yields frames, as the engine sorts them."""
    made = {task: list(steps[task % len(steps)].map(task, Trail())) for task in order}
    last = None
    for key, value in sorted(
        (it for task in sorted(made) for it in made[task]), key=lambda it: it[0]
    ):
        yield b"" if key == last else key, value
        last = key


def workers_for(tables, reduce, count, **options):
    os.makedirs("state/inputs", exist_ok=True)
    inputs = Input.all_of(tables, None, None)
    return [TableStep(inputs, reduce, (), "state", **{**OPTIONS, **options}) for _ in range(count)]


def records_of(tables, reduce=None, workers=1, rng=None, **options):
    *mappers, reducer = steps = workers_for(tables, reduce, workers + 1, **options)
    if sampling := reducer.sampling():
        frames = shuffled([sampling], range(sampling.task_count()))
        sampled = [pickle.loads(it)[0] for _, it in sampling.reduce(frames, Trail())]
        for step in steps:
            step.adopt(sampled)
    order = list(range(reducer.task_count()))
    rng and rng.shuffle(order)
    return [it for _, it in reducer.reduce(shuffled(mappers, order), Trail())]


def buckets_of(*arguments, **options):
    return [pickle.loads(it)[0][1] for it in records_of(*arguments, **options)]


def files_of(tables, reduce=None, **options):
    """The folder of a step with `write="parquet"`, after any rewriting."""
    for folder in "first", "second":
        shutil.rmtree(folder, ignore_errors=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LOGSTEP_OUT", "first")
        records = records_of(tables, reduce, write="parquet", **options)
        result = SimpleNamespace(
            _task_count=lambda: 1, _records=lambda _: records, files=Path("first")
        )
        if not (kinds := _table_files.common_types(result)):
            return "first"
        patch.setenv("LOGSTEP_OUT", "second")
        for name in os.listdir("first"):
            _table_files.rewrite(0, [name], (result, kinds))
    return "second"


def refusal_of(*arguments, **options):
    with pytest.raises((TypeError, Failure), match="the (column|key) '") as caught:
        buckets_of(*arguments, **options)
    return str(caught.value)


DAYS = [dt.date(1999, 12, 31), dt.date(2024, 2, 29)]
MOMENTS = [dt.datetime(2020, 1, 1, 2), dt.datetime(1969, 7, 20, 20, 17, 40)]
GRADES = ["low", "moderate", "high"]
TEXTS = ["", "a", "é\0", "chr10", "x" * 40]


# Each list has the values and the type of some columns that must be joined with each other.
ARROW = [
    [
        ([1, -128, None], "int8"),
        ([255, 0], "uint8"),
        ([2**40, None], "int64"),
        ([0.5, math.nan], "f4"),
    ],
    [([2**63 - 1, None], "int64"), ([7, 2**62], "uint64"), ([-1], "int16")],
    [(TEXTS + [None], it) for it in ("string", "large_string", pa.string_view())],
    [([b"\xff", b"", None], "binary"), ([b"ab"], pa.binary(2))],
    [([True, False, None], "bool")],
    [([Decimal("1.25"), None], pa.decimal128(5, 2)), ([Decimal(10**20)], pa.decimal128(30, 0))],
    [(DAYS + [None], "date32")],
    [(MOMENTS + [None], pa.timestamp(it)) for it in ("s", "us", "ns")],
    [(MOMENTS, pa.timestamp(it, "Asia/Tokyo")) for it in ("ms", "us")],
    [([dt.time(1, 2), None], pa.time32("s")), ([dt.time(1, 2, 3, 4)], pa.time64("us"))],
    [([dt.timedelta(1), None], pa.duration(it)) for it in ("s", "us")],
    [([[1, None], [], None], pa.list_(pa.int32())), ([[2**40]], pa.large_list(pa.int64()))],
    [
        ([{"a": 1, "b": "x"}, None], pa.struct({"a": it, "b": pa.string()}))
        for it in ("int8", "int64")
    ],
    [([[("a", 1)], None], pa.map_(pa.string(), pa.int64()))],
    [(GRADES + [None], pa.dictionary(pa.int8(), pa.string())), (TEXTS, "string")],
]
POLARS = [
    [([1, None], pl.Int8), ([2**40], pl.UInt64), ([0.5, math.nan, None], pl.Float64)],
    [([2**100, None], pl.Int128), ([-5], pl.Int64)],
    [(TEXTS + [None], pl.String), (GRADES, pl.Categorical)],
    [(GRADES + [None], pl.Enum(GRADES))],
    [([GRADES[1:], [], None], pl.List(pl.Enum(GRADES)))],
    [([GRADES[1:], TEXTS], pl.List(pl.Categorical))],
    [([True, None], pl.Boolean)],
    [([b"\0", None], pl.Binary)],
    [([Decimal("1.25"), None], pl.Decimal(5, 2)), ([Decimal("0.001")], pl.Decimal(38, 3))],
    [(DAYS, pl.Date)],
    [(MOMENTS, pl.Datetime(it, "Asia/Tokyo")) for it in ("ms", "ns")],
    [([dt.time(1, 2), None], pl.Time)],
    [([[1, 2], None], pl.Array(pl.Int16, 2))],
    [([{"a": "high"}, {"a": None}], pl.Struct({"a": pl.Enum(GRADES)}))],
]
BINS = pd.cut([1], [0, 18, 65, 90]).dtype
TOKYO = list(pd.DatetimeIndex(MOMENTS).tz_localize("Asia/Tokyo"))
PANDAS = [
    [([1, -3], "int8"), ([2**40], "int64"), ([0.5, math.nan], "float32"), ([4, None], "Int32")],
    [([2**60 + 1, None], "Int64"), ([3], "uint8")],
    [(TEXTS + [None], object), (TEXTS + [math.nan], object), (TEXTS + [None], "string")],
    [(["a", "c"], "category"), (["b", "a", None], "category"), (["z"], object)],
    [(GRADES + [None], pd.CategoricalDtype(GRADES, ordered=True))],
    [(GRADES, pd.CategoricalDtype(it)) for it in (GRADES, GRADES[::-1])],
    [([3, None], pd.CategoricalDtype([3, 1])), ([5], "category")],
    [([*BINS.categories, None], BINS)],
    [(TOKYO, pd.CategoricalDtype(TOKYO))],
    [([True, False], bool), ([True, None], object), ([False, None], "boolean")],
    [([b"\xff", None], object)],
    [(DAYS + [None], object)],
    [([dt.time(1, 2, 3, 4), None], object)],
    [([Decimal("1.25"), None], object), ([Decimal(10**20)], object)],
    [(MOMENTS + [None], "datetime64[ns]")],
    [(TOKYO + [None], "datetime64[ns, Asia/Tokyo]")],
    [([dt.timedelta(1), None], "timedelta64[ns]")],
    [([pd.Period("2020-02"), None], "period[M]")],
    [(list(BINS.categories), BINS.categories.dtype)],
    [([[1, 2], []], pd.ArrowDtype(pa.list_(pa.int64())))],
]
NUMPY = [
    [([1, -3], "i1"), ([2**40], ">i8"), ([0.5, math.nan], "f4"), ([True], "?")],
    [(["", "abc"], "U3"), (["é" * 9], "U9")],
    [([b"a"], "S1"), ([b"a\0b"], "S4")],
    [(DAYS, "M8[D]"), (MOMENTS + [None], "M8[us]")],
    [([[1, 2]], "i2"), ([[0.5, 2]], "f8")],
]


def column_of(library, values, kind):
    if library == "pandas":
        if isinstance(kind, pd.ArrowDtype):
            return pd.Series(pd.arrays.ArrowExtensionArray(pa.array(values, kind.pyarrow_dtype)))
        return pd.Series(values, dtype=kind)
    if library == "numpy":
        return np.array(values, kind)
    return pl.Series(values, dtype=kind) if library == "polars" else pa.array(values, kind)


def table_of(library, **columns):
    if library == "numpy":
        dtype = [(name, it.dtype, it.shape[1:]) for name, it in columns.items()]
        return np.rec.fromarrays(list(columns.values()), dtype)
    return {"pandas": pd.DataFrame, "polars": pl.DataFrame}.get(library, pa.table)(columns)


def plain(value):
    """Equal for equal values, with their zones."""
    if isinstance(value, np.ndarray):
        value = value.tolist()
    if isinstance(value, (list, tuple)):
        return tuple(map(plain, value))
    if isinstance(value, dict):
        return plain(list(value.items()))
    if value is None or value is pd.NA or value != value:
        return None
    if type(value) is dt.date:
        value = dt.datetime.combine(value, dt.time())
    return (value, value.utcoffset()) if isinstance(value, dt.datetime) else value


def values_of(table, name):
    column = table[name]
    if isinstance(column, pl.Series):
        return plain(column.to_list())
    if isinstance(column, pd.Series):
        return plain(list(column.array))
    return plain(column.to_pylist() if isinstance(table, pa.Table) else column.tolist())


def rows_of(tables):
    return [row for it in tables for row in zip(*(values_of(it, name) for name in "nkxy"))]


def types_of(table):
    """With the categories, in their order."""
    if isinstance(table, pd.DataFrame):
        kinds = table.dtypes[["x", "y"]]
        return [
            (str(it), list(getattr(it, "categories", ())), getattr(it, "ordered", 0))
            for it in kinds
        ]
    return table.dtype if isinstance(table, np.ndarray) else table.schema


def draw(rng, library):
    """Tables, and whether they all have the same types."""
    lists = {"pandas": PANDAS, "polars": POLARS, "numpy": NUMPY}.get(library, ARROW)
    is_even, tables, first = rng.random() < 0.4, [], 0
    keys = {"pandas": "int64", "polars": pl.Int64, "numpy": "i8"}.get(library, "int64")
    blanks = {"pandas": [float, object], "polars": [pl.Null, pl.String], "numpy": []}
    choices = [rng.sample(it, 1 if is_even else len(it)) for it in rng.choices(lists, k=2)]
    for _ in range(rng.randint(1, 5)):
        count = rng.choice([0, 1, 3, 20, 20, 1100] if tables else [3, 20])
        columns = {
            "n": column_of(library, list(range(first, first := first + count)), keys),
            "k": column_of(library, rng.choices(range(9), k=count), keys),
        }
        for name, choice in zip("xy", choices):
            values, kind = rng.choice(choice)
            columns[name] = column_of(library, [*values, *rng.choices(values, k=count)], kind)
            columns[name] = columns[name][len(values) :]
            if (kinds := blanks.get(library, ["null", "double"])) and not is_even:
                if rng.random() < 0.2 and 2**60 + 1 not in choice[0][0]:
                    columns[name] = column_of(library, [None] * count, rng.choice(kinds))
            if library == "pandas":
                columns[name] = columns[name].reset_index(drop=True)
        tables.append(table_of(library, **columns))
    return tables, is_even


@pytest.mark.parametrize("library", ["pandas", "polars", "arrow", "duckdb", "numpy"])
def test_drawn_tables_arrive_with_their_values_and_one_schema_on_any_cluster(library):
    for seed in range(int(os.environ.get("SEEDS", 120))):
        rng = random.Random(seed)
        tables, is_even = draw(rng, library)
        given = tables
        if library == "duckdb":
            connection = duckdb.connect(config={"threads": 1})
            given = list(map(connection.from_arrow, tables))
            tables = list(map(pa.table, given))
        is_ordered = rng.random() < 0.3
        found = buckets_of(given, None, rng.randint(1, 3), rng, ordered=is_ordered)
        expected = rows_of(tables)
        assert sorted(rows_of(found)) == expected, seed
        assert all(types_of(it) == types_of(found[0]) for it in found), seed
        assert types_of(buckets_of(given)[0]) == types_of(found[0]), seed
        if is_ordered:
            assert rows_of(found) == sorted(expected, key=lambda it: it[1]), seed
        else:
            keys = [key for it in found for key in set(values_of(it, "k"))]
            assert len(keys) == len(set(keys)), seed
            assert all(list(values_of(it, "n")) == sorted(values_of(it, "n")) for it in found), seed
        if is_even and library in ("pandas", "polars", "numpy"):
            assert type(found[0]) is type(tables[0]), seed
            assert types_of(found[0]) == types_of(tables[0]), seed


@pytest.mark.parametrize("library", ["pandas", "polars", "arrow"])
def test_drawn_tables_are_written_as_one(library):
    """Each table is a bucket's, as `reduce` returns it."""
    read = {"pandas": pd.read_parquet, "polars": lambda it: pl.read_parquet(f"{it}/*")}
    for seed in range(int(os.environ.get("SEEDS", 120))):
        tables, _ = draw(random.Random(seed), library)
        if library == "pandas" and any("[pyarrow]" in str(types_of(it)) for it in tables):
            # pandas cannot read its own files of such lists.
            continue
        left = list(tables)
        keys = [pa.table({"k": range(200)})]
        folder = files_of(keys, lambda _: left.pop() if left else None, buckets=5)  # noqa: B023
        assert sorted(rows_of([read.get(library, pq.read_table)(folder)])) == rows_of(tables), seed


@pytest.mark.parametrize(
    "library, one, other",
    [
        ("arrow", (["7"], "string"), ([7], "int64")),
        ("arrow", (["a"], "string"), ([b"a"], "binary")),
        ("arrow", ([2**53 + 1], "int64"), ([0.5], "double")),
        ("arrow", ([2**63], "uint64"), ([-1], "int64")),
        ("arrow", ([Decimal("0.1")], pa.decimal128(2, 1)), ([0.5], "double")),
        ("arrow", (MOMENTS, pa.timestamp("s", "UTC")), (MOMENTS, pa.timestamp("s"))),
        ("arrow", ([dt.datetime.max], pa.timestamp("us")), (MOMENTS, pa.timestamp("ns"))),
        ("polars", (["a"], pl.Enum(["a"])), (["b"], pl.Enum(["b"]))),
        ("polars", (["a"], pl.Enum(["a", "b"])), (["b"], pl.Enum(["b", "a"]))),
        ("polars", ([["a"]], pl.List(pl.Enum(["a"]))), ([["b"]], pl.List(pl.Enum(["b"])))),
        ("pandas", ([2**53 + 1], "int64"), ([0.5], float)),
        ("pandas", (TOKYO, None), ([it.tz_convert("UTC") for it in TOKYO], None)),
        ("pandas", ([pd.Period("2020-02")], "period[M]"), ([601], "int64")),
        ("numpy", (["9999-12-31"], "M8[D]"), (MOMENTS, "M8[ns]")),
        ("numpy", ([2**60 + 1], "i8"), ([1], "u8")),
        ("numpy", (["X"], "U1"), ([1], "i8")),
    ],
)
def test_a_column_that_no_type_holds_is_refused_with_a_task_of_each(library, one, other):
    def table(name):
        values, kind = {"one.csv": one, "other.csv": other}[name]
        keys = np.zeros(len(values), int)
        return table_of(library, k=keys, x=column_of(library, values, kind))

    os.makedirs("state/inputs")
    inputs = Input.all_of(["one.csv", "other.csv"], table, None)
    step = TableStep(inputs, len, (), "state", **OPTIONS)
    with pytest.raises(TypeError, match="the column 'x' is of") as caught:
        list(step.reduce(shuffled([step], [0, 1]), Trail()))
    assert "'one.csv'" in str(caught.value) and "'other.csv'" in str(caught.value)


@pytest.mark.parametrize(
    "objects",
    [
        [DAYS[0], MOMENTS[0]],
        [dt.time(12, tzinfo=dt.timezone.utc)],
        ["a", b"b"],
        [True, 1],
        np.array([1j]),
    ],
)
def test_objects_that_would_arrive_changed_are_refused(objects):
    column = pd.Series(objects, dtype=getattr(objects, "dtype", object))
    assert "'x'" in refusal_of([pd.DataFrame({"k": 0, "x": column})])


@pytest.mark.parametrize("is_ordered", [False, True])
@pytest.mark.parametrize(
    "one, other",
    [
        (["7"], [7]),
        (DAYS, list(map(str, DAYS))),
        (MOMENTS, pa.array(MOMENTS, pa.timestamp("s", "UTC"))),
    ],
)
def test_a_join_of_keys_that_would_not_meet_is_refused(one, other, is_ordered):
    inputs = {"left": [pa.table({"k": one})], "right": [pa.table({"k": other})]}
    said = refusal_of(inputs, lambda *_: 0, ordered=is_ordered)
    assert "(in 'left')" in said and "(in 'right')" in said


@pytest.mark.parametrize("is_ordered", [False, True])
def test_numbers_in_one_table_and_text_in_another_are_objects_as_in_pandas_but_no_keys(is_ordered):
    columns = [[2**60 + 1, 2], ["X", math.nan], [0.5, math.nan], [Decimal("0.1")] * 2, math.nan]
    frames = [pd.DataFrame({"k": [0, 0], "x": it}) for it in columns]
    [found] = buckets_of(frames, ordered=is_ordered, buckets=1, reduce=lambda it: it)
    expected = pd.concat([it.astype({"x": object}) for it in frames], ignore_index=True)
    assert list(map(repr, found.x)) == list(map(repr, expected.x))
    assert "the column 'x' is of" in refusal_of(frames, by="x", ordered=is_ordered)


def test_a_key_without_values_has_no_say_in_a_join():
    inputs = {"left": [pd.DataFrame({"k": [math.nan]})], "right": [pd.DataFrame({"k": ["a"]})]}
    assert sum(buckets_of(inputs, lambda left, right: len(left) + len(right))) == 2


@pytest.mark.parametrize("ordered", [False, True])
def test_categories_that_differ_sort_as_in_pandas_and_may_be_many(ordered):
    names = [[f"g{it:03}" for it in range(first, 300, 3)] for first in (2, 0, 1)]
    frames = [pd.DataFrame({"k": 0, "x": pd.Categorical(it, ordered=ordered)}) for it in names]
    [found] = buckets_of(frames, lambda it: it.x.sort_values().tolist())
    assert found == pd.concat(frames).x.sort_values().tolist()


def test_pandas_keeps_its_labels_its_missing_values_and_the_columns_of_all_tables():
    frames = [
        pd.DataFrame({"k": [0, 0], 2022: 1, "note": pd.Series(["a", math.nan], dtype=object)}),
        pd.DataFrame(),
        pd.DataFrame({2023: [2], 2022: 3, "k": 0}),
    ]
    [found], expected = buckets_of(frames), pd.concat(frames[::2], ignore_index=True)
    pd.testing.assert_frame_equal(found, expected)
    assert found.note.map(str).tolist() == ["a", "nan", "nan"]


@pytest.mark.parametrize("ordered", [False, True])
def test_bins_and_periods_are_keys(ordered):
    ages = np.arange(1, 90)
    for keys in pd.cut(ages, [0, 18, 65, 90]), pd.period_range("2020", periods=89, freq="M"):
        frames = [pd.DataFrame({"k": keys, "x": ages})] * 2

        def total(rows):
            return rows.groupby("k", observed=False).x.sum()

        found = pd.concat(buckets_of(frames, total, ordered=ordered))
        pd.testing.assert_series_equal(found.sort_index(), total(pd.concat(frames)))


def test_files_have_all_the_categories_of_a_key_in_their_order():
    frame = pd.DataFrame({"k": pd.Categorical(GRADES, GRADES, ordered=True), "x": [100, 10, 1]})
    folder = files_of([frame] * 2, lambda it: it.groupby("k", observed=False).sum(), buckets=64)
    found = pd.read_parquet(folder)
    assert found.k.dtype == frame.k.dtype and found[found.k >= "moderate"].x.sum() == 22


def test_files_whose_categories_differ_have_their_values():
    frame = pd.DataFrame({"k": range(200), "x": [f"{it:03}" for it in range(200)]})
    found = pd.read_parquet(files_of([frame], lambda it: it.astype({"x": "category"})))
    assert found.sort_values("x").k.tolist() == list(range(200))


def test_one_of_several_keys_keeps_its_order_or_is_refused():
    frame = pd.DataFrame({"k": 0, "x": pd.Categorical(GRADES, GRADES, ordered=True)})
    arguments, options = ([frame], lambda it: it.x.max()), {"by": ["k", "x"], "buckets": 1}
    if int(pd.__version__.partition(".")[0]) >= 3:
        assert buckets_of(*arguments, **options) == ["high"]
    else:
        assert "the order of its categories" in refusal_of(*arguments, **options)


def test_an_array_that_converts_its_values_is_refused():
    class Converting(np.recarray):
        pass

    rows = np.rec.fromarrays([[1]], names="k").view(Converting)
    with pytest.raises(Failure, match="unlike this Converting"):
        buckets_of([rows])


def test_a_step_goes_on_from_the_pieces_that_4d26361e_has_saved():
    frames = [pd.DataFrame({"k": 0, "x": pd.Categorical([it], GRADES)}) for it in GRADES[:2]]
    rows, sink = pa.Table.from_pandas(frames[0], preserve_index=False), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as stream:
        stream.write_table(rows)
    saved = _keys.encode(0), struct.pack("<xBHI8x", 3, 0, 0) + sink.getvalue().to_pybytes()
    [step] = workers_for(frames, None, 1, buckets=1)
    [(_, record)] = step.reduce(iter([saved, *step.map(1, Trail())]), Trail())
    pd.testing.assert_frame_equal(pickle.loads(record)[0][1], pd.concat(frames, ignore_index=True))


@pytest.mark.parametrize(
    "before, after",
    [
        [pl.DataFrame({"k": 0, "x": pl.Series([it], dtype=pl.Enum([it]))}) for it in "ab"],
        [pd.DataFrame({"k": [0], "x": TOKYO[0].tz_convert(it)}) for it in ("UTC", "Asia/Tokyo")],
        [pd.DataFrame({"k": [0], "x": 1}), pd.DataFrame({"k": [0]})],
        [pa.table({"k": [0], "x": [it]}) for it in (1, "a")],
    ],
    ids=["enum", "zone", "column", "type"],
)
def test_a_table_whose_news_was_lost_with_another_tasks_attempt_is_not_changed(before, after):
    [lost], [step] = (workers_for([it, before], None, 1, buckets=1) for it in (before, after))
    list(lost.map(0, Trail()))
    with pytest.raises(TypeError, match="the column 'x' another type when it was run again"):
        list(step.reduce(iter([*step.map(0, Trail()), *lost.map(1, Trail())]), Trail()))


def sent_by(tables, **options):
    [step] = workers_for(tables, None, 1, **options)
    return [len(value) for _, value in shuffled([step], range(len(tables)))]


def test_the_shuffle_grows_with_the_rows_and_not_with_tasks_times_buckets():
    def frame(task):
        columns = {f"column {it}": np.arange(10.0) for it in range(20)}
        own = pd.Categorical([f"task {task}"] * 10)
        return pd.DataFrame({"k": np.arange(10) + 10 * task, "own": own, **columns})

    few, many = (sent_by(list(map(frame, range(it))), buckets=it) for it in (30, 300))
    assert len(many) < 12 * len(few) and sum(many) < 12 * sum(few)
    assert sum(many) < 1.5 * 3000 * 22 * 8


def test_no_piece_carries_the_categories():
    cells = pd.CategoricalDtype([f"cell {it}" for it in range(20_000)])
    frame = pd.DataFrame({"k": range(100), "x": pd.Categorical.from_codes(range(100), dtype=cells)})
    assert sum(sent_by([frame] * 4, buckets=64)) < 30_000
    assert buckets_of([frame] * 4)[0].x.dtype == cells


@pytest.mark.parametrize("library", ["arrow", "numpy"])
def test_many_rows_for_one_bucket_travel_in_small_pieces(library):
    table = table_of(library, k=np.zeros(1 << 19, int), x=np.arange(1 << 19))
    assert max(sent_by([table])) < 2 << 20
    assert np.array_equal(buckets_of([table])[0]["x"], np.arange(1 << 19))
