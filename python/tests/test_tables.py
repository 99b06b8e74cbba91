"""Steps on tables give what one library gives for the whole of them."""

import datetime
import os
import shutil
from pathlib import Path

import logstep
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import FROM_PYPI, files_in

INPUTS = """
    import glob
    facts, dims = (sorted(glob.glob(f"in/{it}-*")) for it in ("fact", "dim"))
    job = logstep.Job("out", **eval(os.environ.get("SCRIPT", "dict(threads=2)")))
"""


@pytest.fixture(autouse=True)
def with_the_tables_packages(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", FROM_PYPI, prepend=":")


@pytest.fixture
def tables():
    """A third of the facts have one key, and some have none. The dimensions' keys are floats."""
    rng, made = np.random.default_rng(1), {}
    keys = np.where(rng.random(9000) < 1 / 3, 7, rng.integers(0, 500, 9000))
    made["fact"] = pa.table({"key": pa.array(keys, mask=keys == 9), "x": np.arange(9000)})
    made["dim"] = pa.table({"key": np.arange(0.0, 600, 2) + 1, "name": list(map(str, range(300)))})
    os.mkdir("in")
    for name, rows in ("fact", 1000), ("dim", 200):
        for start in range(0, len(made[name]), rows):
            pq.write_table(made[name].slice(start, rows), f"in/{name}-{start:04}.parquet")
    return [it.to_pandas() for it in made.values()]


def written():
    names = [name for _, name in logstep.read("out")]
    assert names == sorted(os.listdir("out/files")) and os.system("logstep verify out") == 0
    return pd.concat([pq.read_table(f"out/files/{it}").to_pandas() for it in names])


def assert_same(found, expected):
    assert list(found.columns) == list(expected.columns)
    np.testing.assert_array_equal(found.astype(float), expected.astype(float))


@pytest.mark.parametrize(
    "package, read, total",
    [
        ("polars as p", "p.read_parquet", "rows.group_by('key').agg(p.sum('x'))"),
        ("polars as p", "p.scan_parquet", "rows.lazy().group_by('key').agg(p.sum('x'))"),
        (
            "pandas as p",
            "lambda it: p.read_parquet(it).fillna(-1)",
            "rows.groupby('key').sum().rename(index={-1: np.nan}).rename_axis('key')",
        ),
        (
            "pyarrow.parquet as p",
            "lambda it: p.ParquetFile(it).iter_batches(300)",
            "rows.group_by('key').aggregate([('x', 'sum')]).rename_columns(['key', 'x'])",
        ),
        (
            "duckdb as p",
            "lambda it: p.connect().read_parquet(it)",
            "p.connect().from_arrow(rows).aggregate('key, sum(x)::bigint x')",
        ),
    ],
    ids=["polars", "lazy", "pandas", "arrow", "duckdb"],
)
def test_a_group_by(run, tables, package, read, total):
    run(f"""{INPUTS}
    import numpy as np, {package}
    with job:
        job.run(facts, map={read}, by="key", buckets=5, write="parquet",
                reduce=lambda rows: {total})
    """)
    expected = tables[0].groupby("key", dropna=False, as_index=False).sum()
    assert_same(written().sort_values("key"), expected)


JOIN = f"""{INPUTS}
    import polars as pl
    def join(dim, fact):
        return fact.join(dim.cast({{"key": int}}), on="key", how="left")
    with job:
        inputs = dict(fact=facts, dim=dims)
        job.run(inputs, map=pl.read_parquet, by="key", spread="fact", write="parquet", reduce=join)
"""


def test_a_join_spreads_its_common_key_and_is_the_same_on_any_cluster(run, tables, monkeypatch):
    run(JOIN)
    assert_same(written().sort_values("x"), tables[0].merge(tables[1], how="left"))
    assert max(pq.read_metadata(it).num_rows for it in Path("out/files").iterdir()) < 500
    assert run(JOIN).count("is reused") == 2
    files = files_in("out/files")
    os.system("rm -r out out.state"), monkeypatch.setenv("SCRIPT", "dict(nodes=3, threads=1)")
    run(JOIN)
    assert files_in("out/files") == files


def test_files_of_pandas_fit_together_though_some_buckets_keep_no_row_or_string(run):
    run("""
        import pandas as pd
        rows = pd.DataFrame({"key": range(4), "text": [None, "a", "b", "c"]})
        with logstep.Job("out", threads=1) as job:
            job.run([rows], by="key", write="parquet", reduce=lambda it: it[it.key < 2])
    """)
    assert set(pq.read_table("out/files")["text"].to_pylist()) == {None, "a"}


def test_files_get_one_type_for_each_column_though_pandas_guesses_several(run):
    script = """
        import datetime, decimal, pandas as pd
        def rows(it):
            return it.merge(pd.DataFrame(dict(key=[1, 2], known=[5, 6])), how="left").assign(
                day=[datetime.date(2020, 1, n) if n else None for n in it.key],
                price=[decimal.Decimal(10**n) for n in it.key],
                kind=pd.Categorical([str(n) if n else None for n in it.key]),
            )
        with logstep.Job("out", threads=1) as job:
            job.run([pd.DataFrame(dict(key=range(4)))], by="key", write="parquet", reduce=rows)
    """
    run(script)
    files = [pq.read_table(f"out/files/{name}") for _, name in logstep.read("out")]
    assert len(files) == 4 and all(it.schema == files[0].schema for it in files)
    assert pa.concat_tables(files).sort_by("key").to_pydict() == {
        "key": [0, 1, 2, 3],
        "known": [None, 5, 6, None],
        "day": [None, *(datetime.date(2020, 1, it) for it in (1, 2, 3))],
        "price": [1, 10, 100, 1000],
        "kind": [None, "1", "2", "3"],
    }
    assert run(script).count("is reused") == 2


BY_BUCKET = """
    import datetime, pandas as pd, polars as pl
    def rows(it):
        n = int(it["key"][0])
        return {0}.DataFrame({1})
    with logstep.Job("out", threads=1) as job:
        job.run([{0}.DataFrame(dict(key=range(4)))], by="key", write="parquet", reduce=rows)
"""


@pytest.mark.parametrize(
    "values", [[None, 1, None, 3], [1, 0.5, 2, 2.5], [{"a": 1}, {"b": 2}, {"a": 3}, {"b": 4}]]
)
def test_so_do_those_of_polars(run, values):
    run(BY_BUCKET.format("pl", f"dict(key=[n], v=[{values}[n]])"))
    expected = pa.array(values).to_pylist()
    assert pq.read_table("out/files").sort_by("key")["v"].to_pylist() == expected


@pytest.mark.parametrize("library", ["pd", "pl"])
@pytest.mark.parametrize(
    "columns",
    [
        "dict(key=[n], more=[1]) if n else dict(key=[n])",
        "dict(v=[datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc if n else None)])",
    ],
)
def test_files_that_cannot_be_one_table_are_refused(run, library, columns):
    assert "the same columns" in run(BY_BUCKET.format(library, columns), status=1)
    assert not os.path.exists("out")


def test_the_functions_own_files_are_kept_when_the_tables_are_written_again(run):
    script = """
        import pandas as pd
        def read(n):
            (logstep.out() / "read").mkdir()
            (logstep.out() / "read" / "note").write_text("by map")
            return pd.DataFrame(dict(key=range(4)))
        def rows(it):
            (logstep.out() / f"{it.key[0]}.txt").write_text("by reduce")
            return it.merge(pd.DataFrame(dict(key=[1, 2], known=[5, 6])), how="left")
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=read, by="key", write="parquet", reduce=rows)
    """
    run(script)
    tables = [name for _, name in logstep.read("out")]
    others = {name: it for name, it in files_in("out/files").items() if name not in tables}
    reports = {f"{it}.txt": b"by reduce" for it in range(4)}
    assert len(tables) == 4 and others == {"read": True, "read/note": b"by map", **reports}
    assert run(script).count("is reused") == 2


def test_refused_files_are_not_published_by_a_script_that_goes_on(run):
    run("""
        import contextlib, pyarrow as pa
        with logstep.Job("out", threads=1) as job, contextlib.suppress(TypeError):
            job.run([pa.table(dict(key=range(4)))], by="key", write="parquet",
                    reduce=lambda it: it.rename_columns([str(it["key"][0])]))
    """)
    assert not os.path.exists("out")


@pytest.mark.parametrize(
    "step", ["by='x', reduce=len, map=lambda it: it[1].sort('x')", "reduce=min"]
)
def test_a_step_that_only_meets_polars_tables_fails_once_the_script_has_used_polars(run, step):
    script = f"""
        import polars as pl
        with logstep.Job("out", threads=1) as job:
            first = job.run([0], map=lambda n: [(n, pl.DataFrame(dict(x=range(1000))))])
            first[0].group_by("x").len()
            job.run(first, {step})
    """
    assert "has computed with `polars`" in run(script, status=1)


def test_many_small_values_are_never_too_large_together(run):
    said = run("""
        def values(task):
            yield from ((key, bytes([task]) * size) for key, size in [(0, 1), (1, 10**6), (2, 1)])
            yield from ((1, it.to_bytes(2, "big") * 5000) for it in range(3500 * (task == 1)))
        with logstep.Job("out", threads=1, memory="128MiB") as job:
            result = job.run(range(40), map=values)
        expected = [pair for task in range(40) for pair in values(task)]
        assert list(result) == sorted(expected, key=lambda it: it[0])
        for wanted in range(4):
            assert result.values_of(wanted) == [it for key, it in expected if key == wanted]
        print(len(result))
    """)
    assert said.startswith("3620\n")


def test_the_hour_that_the_clocks_repeat_is_one_key_as_in_python(run):
    said = run("""
        import collections, datetime, zoneinfo
        def hours(fold):
            zone = zoneinfo.ZoneInfo("Europe/Berlin")
            hour = datetime.datetime(2024, 10, 27, 2, tzinfo=zone, fold=fold)
            return [(hour, 1), (hour.astimezone(datetime.timezone.utc), 1)]
        with logstep.Job("out", threads=1) as job:
            found = list(job.run([0, 1], map=hours, reduce=lambda _, it: sum(it)))
        print(len(found), dict(found) == collections.Counter(key for key, _ in hours(0) + hours(1)))
    """)
    assert said.startswith("3 True")


def test_a_masked_array_keeps_its_fill_value_and_its_order_of_bytes(run):
    run("""
        import numpy as np
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n: [(n, np.ma.masked_equal(np.array([1, -9], ">f8"), -9))])
    """)
    found = logstep.read("out")[0]
    assert (found.tolist(), found.filled().tolist(), found.dtype) == ([1, None], [1, -9], ">f8")


def test_integers_of_128_bits_are_keys_and_values(run):
    said = run("""
        import polars as pl
        keys = [2**127 - 1, None, 2**100 + 1, -(2**127), 2**100, 0]
        def rows(_):
            columns = dict(key=keys, x=[2**128 - 1] * 6)
            return pl.DataFrame(columns, schema=dict(key=pl.Int128, x=pl.UInt128))
        with logstep.Job("out", threads=1) as job:
            job.run([0, 1], map=rows, by="key", ordered=True, buckets=3, write="parquet")
        whole = pl.concat([rows(0)] * 2).sort("key", nulls_last=True)
        found = pl.read_parquet("out/files/*")
        print(found.equals(whole) and found.schema == whole.schema)
    """)
    assert said.startswith("True")


def test_polars_has_one_thread_in_each_worker(run):
    run("""
        import polars as pl
        with logstep.Job("out", threads=2) as job:
            job.run([0], map=lambda n: [(n, pl.thread_pool_size())])
    """)
    assert logstep.read("out")[0] == 1


def test_keys_that_are_one_keep_their_values_in_order(run):
    run("""
        def pairs(_): return zip([*(nans := [float("nan"), float("nan")]), *nans], range(4))
        with logstep.Job("out", threads=1) as job: job.run([0], map=pairs)
    """)
    assert [value for _, value in logstep.read("out")] == [0, 1, 2, 3]


def test_a_sort_is_stable(run, tables):
    run(f"""{INPUTS}
    import pyarrow.parquet as pq
    with job: job.run(facts, map=pq.read_table, by="key", ordered=True, write="parquet")
    """)
    assert_same(written(), tables[0].sort_values("key", kind="stable"))
    assert max(pq.read_metadata(it).num_rows for it in Path("out/files").iterdir()) < 500


def test_record_arrays_need_no_arrow_and_one_steps_tables_go_into_the_next(run):
    run("""
        import numpy as np
        sys.modules["pyarrow"] = None
        def rows(n):
            x = np.arange(n, 60_000, 3)
            return np.rec.fromarrays([(x % 7).astype(f"S{n + 1}"), -x], names="name,x")
        with logstep.Job("out", threads=2) as job:
            grouped = job.run(range(3), map=rows, by="name", buckets=2)
            job.run(grouped, by=["name", "x"], ordered=True, buckets=9, write="npy")
    """)
    found = np.concatenate([np.load(it) for it in sorted(Path("out/files").iterdir())])
    assert found.tolist() == sorted((b"%d" % (x % 7), -x) for x in range(60_000))


@pytest.mark.parametrize(
    "arguments, refusal",
    [
        ("[0], map=rows, by='b'", "`by` names 'b', but the table has only ['a']"),
        ("[0], map=rows, by='b', ordered=True", "`by` names 'b'"),
        ("[0], map=lambda n: [(n, n)], by='a'", "`map` must give DataFrames"),
        ("[0], map=lambda n: pa.table(dict(a=[[1]])), by='a'", "the column 'a' cannot be a key"),
        ("[0, 1], map=rows, by='a'", "with the same columns"),
        ("dict(x=[0], y=[]), map=rows, by='a', reduce=min", "the input 'y' has given no table"),
        ("[0], map=rows, by='a', write='npy'", "takes NumPy arrays"),
        ("{0: [0], 1: [0]}, map=rows, by='a', reduce=min", "must be strings"),
        ("[0], map=rows, ordered=True", "are for steps with `by`"),
        ("dict(x=[0], y=[0]), map=rows, by='a', reduce=min, spread='z'", "one of ['x', 'y']"),
    ],
)
def test_what_cannot_be_done_is_refused(run, arguments, refusal):
    script = f"""
        import pyarrow as pa
        def rows(n): return pa.table(dict.fromkeys("ab"[: n + 1], [1]))
        with logstep.Job("out", threads=1) as job: job.run({arguments})
    """
    assert refusal in run(script, status=1)


def test_a_resume_keeps_saved_tasks_but_not_for_other_buckets(run):
    script = """
        import numpy as np
        def rows(n):
            assert n == 0 or os.path.exists("go")
            open("ran", "a").write(str(n))
            return np.rec.fromarrays([np.arange(40_000), np.full(40_000, n)], names="a,b")
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run(range(2), map=rows, by="a", buckets=2, reduce=lambda it: int(it["b"].sum()))
    """
    run(script, status=1), Path("go").touch()
    assert "map: buckets" in run(script.replace("buckets=2", "buckets=3"), status=1)
    run(script)
    assert Path("ran").read_text() == "01" and sum(it for _, it in logstep.read("out")) == 40_000


def test_large_values_travel_in_memory_and_arrive_whole_and_in_order(run):
    said = run("""
        import glob, numpy as np, collections
        SIZES = 5, 65_000, 65_536, 1 << 20, 0
        def values(n):
            buffer = np.zeros(1 << 20, "u1")
            for size in SIZES:
                buffer[:] = n + size % 7
                yield from ((0, buffer[:size]), (0, collections.deque([buffer[:size]])))
        def check(key, values):
            arrays = [it if type(it) is np.ndarray else it[0] for it in values]
            expected = [bytes([n + it % 7]) * it for n in range(4) for it in SIZES for _ in "12"]
            stored = sum(map(os.path.getsize, glob.glob("out.state/*/runs/**", recursive=True)))
            return list(map(bytes, arrays)) == expected, stored < 1 << 20
        with logstep.Job("out", nodes=2, threads=1, save_every="1h") as job:
            print(job.run(range(4), map=values, reduce=check)[0])
    """)
    assert said.startswith("(True, True)")


def test_two_outputs_of_one_step_share_no_file(run):
    script = """
        os.umask(0o22)
        def make(n): yield n, (logstep.out() / "large").write_bytes(bytes(1 << 20))
        with logstep.Job("out", threads=1) as job: job.run([0], map=make)
    """
    run(script), os.rename("out", "kept"), run(script)
    assert not os.path.samefile("out/files/large", "kept/files/large")


@pytest.mark.parametrize("umask, has_own_acl", [(0o22, False), (0o22, True), (0o02, False)])
def test_large_files_are_linked_into_the_output_if_that_opens_nothing(run, umask, has_own_acl):
    script = f"""
        os.umask({umask})
        def make(n): yield n, (logstep.out() / "large").write_bytes(bytes(1 << 20))
        with logstep.Job("project/out", state="state", threads=1) as job: job.run([0], map=make)
    """
    os.mkdir("project"), has_own_acl and os.system("setfacl -dm u:nobody:r project")
    run(script)
    large = Path("project/out/files/large")
    assert large.samefile("state/step-1/files/large") == (umask == 0o22 and not has_own_acl)
    assert ("system.posix_acl_access" in os.listxattr(large)) == has_own_acl
    with large.open("r+") as file:
        file.write("spoilt")
    os.system("rm -r project/out"), run(script)
    assert large.read_bytes() == bytes(1 << 20)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_large_step_is_read_again_for_the_output_only_where_dates_have_moved(run, is_damaged):
    script = f"""
        os.umask(0o22)
        def make(n, _): return (logstep.out() / str(n)).write_bytes(bytes(65 << 20))
        with logstep.Job("out", threads=1) as job:
            files = job.run([(0, 0), (1, 1)], reduce=make).files
            {is_damaged} and os.system(f"echo x | dd of={{files}}/1 conv=notrunc")
    """
    said = run(script, status=int(is_damaged))
    assert ("files/1 has changed" in said) == is_damaged != os.path.exists("out")


LINKED = """
    os.umask(0o22)
    def make(n): yield n, (logstep.out() / "large").write_bytes(bytes(1 << 20))
    with logstep.Job("out", threads=1) as job: result = job.run([0], map=make)
    files = result.files
"""


@pytest.mark.parametrize(
    "edit",
    [
        "open('out/files/large', 'r+').write('x')",
        "os.system('mv out final; echo x >>final/files/large')",
        "os.system('ln out/files/large other; : >other')",
    ],
)
def test_the_script_may_edit_the_output_without_changing_the_steps_files(run, edit):
    run(f"""{LINKED}
    assert os.path.samefile("out/files/large", files / "large")
    {edit}
    assert (files / "large").read_bytes() == (result.files / "large").read_bytes() == bytes(1 << 20)
    """)


@pytest.mark.parametrize("is_edited", [False, True])
def test_anybody_elses_edit_of_the_output_is_noticed_as_it_asks_for_them(start, is_edited):
    os.mkfifo("go")
    script = start(f"""{LINKED}
    print(flush=True), open("go").read(), result.files
    """)
    script.stdout.readline()
    with open("out/files/large", "r+b") as file:
        file.write(bytes([is_edited]))
    Path("go").write_text("")
    said = script.communicate(timeout=120)[1]
    assert ("edited through the output" in said) == is_edited == script.returncode


def test_and_by_a_rerun_however_large_the_step(run):
    script = f"""
    logstep._saved._CHECKED_BYTES = 0{LINKED}
    assert (files / "large").read_bytes() == bytes(1 << 20)
    """
    run(script), os.rename("out", "final")
    with open("final/files/large", "r+") as file:
        file.write("x")
    assert "is damaged" in run(script)


@pytest.mark.parametrize("name", ["zarr.json", "other"])
def test_a_large_chunk_of_a_zarr_array_counts_by_its_content_as_any_file_does(run, name):
    os.makedirs("days/c/0"), Path("days", name).touch()
    Path("days/c/0/0").write_bytes(bytes(2 << 20))
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n: [(n, len(open(f"days/c/0/{n}", "rb").read()))])
    """
    run(script)
    assert "is reused" in run(script)
    Path("days/c/0/0").touch()
    assert "is reused" in run(script)


def test_a_result_has_a_length_and_a_lookup(run):
    run("""
        import datetime
        keys = [*range(2000), 0.5, None, datetime.date(2020, 1, 1), ("a", 1.5), 7]
        with logstep.Job("out", threads=2) as job:
            job.run(keys, map=lambda it: [(it, str(it))], chunksize=500)
    """)
    result = logstep.read("out")
    assert len(result) == result._pair_count == len(list(result)) == 2005
    for key in (*range(8, 2000, 37), 0, 1999, 0.5, None, datetime.date(2020, 1, 1), ("a", 1.5)):
        assert result[key] == str(key) and key in result and (key, str(key)) in result
    assert result.values_of(7) == ["7", "7"] and -1 not in result and (8, "9") not in result
    (
        pytest.raises(ValueError, result.__getitem__, 7),
        pytest.raises(KeyError, result.__getitem__, 2000),
    )


def test_a_notebooks_cell_can_be_run_again(run):
    said = run(
        """
        import builtins, json, types
        builtins.__IPYTHON__, cells = True, []
        shell = types.SimpleNamespace(history_manager=types.SimpleNamespace(input_hist_raw=cells))
        sys.modules["IPython"] = types.SimpleNamespace(get_ipython=lambda: shell)
        def cell(text, value):
            cells.append(text)
            json.V = value
            with logstep.Job("out", threads=1) as job:
                return job.run([0], map=lambda n: [(n, json.V)])
        first, again = cell("one", 1), cell("one", 1)
        print(first[0], again[0], cell("one", 2)[0], flush=True)
        cell("another", 3)
    """,
        status=1,
    )
    assert said.startswith("1 1 2\n") and list(logstep.read("out")) == [(0, 2)]


def test_a_missing_bin_stays_missing_in_the_files(run):
    run("""
        import pandas as pd
        people = lambda n: pd.DataFrame({"age": pd.cut([5, 30, -1], [0, 18, 65]), "n": 1})
        with logstep.Job("out", threads=1) as job:
            job.run(range(2), map=people, by="age", write="parquet", reduce=lambda rows: rows)
    """)
    assert pd.read_parquet("out/files").age.isna().sum() == 2


def test_lost_notes_of_saved_pieces_are_refused_with_a_remedy(run):
    script = """
        import pandas as pd
        def table(n):
            assert n == 0 or os.path.exists("go")
            return pd.DataFrame({"k": [1], "x": [0.5 if n else 1]})
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run(range(2), map=table, by="k", reduce=len)
    """
    run(script, status=1)
    shutil.rmtree("out.state/inputs/tables"), Path("go").touch()
    said = run(script, status=1)
    assert "JobAborted" in said and "remove the state folder" in said
