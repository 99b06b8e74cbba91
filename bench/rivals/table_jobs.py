"""Tables and arrays on logstep, Dask and PySpark, each as its users would write it.

    table_jobs.py make WORKLOAD DATA SEED SCALE    writes the input
    table_jobs.py ENGINE WORKLOAD DATA SCRATCH     prints the seconds once up
    table_jobs.py check WORKLOAD DATA SCRATCH      prints a digest of what that has written

bench/python runs it. The rivals' clusters are timed on a second, warm run. Only logstep syncs its
result, and reads it back.
"""

import importlib
import os
import shutil
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

CORES = len(os.sched_getaffinity(0))
FILES = 16
RECORD = [("key", "S10"), ("rest", "V90")]
TABLE_WORKLOADS = "table group-by", "join"
DAYS, SIDE = 25, 30
# Each engine loads only its own.
load = importlib.import_module


def make(workload: str, data: Path, seed: int, scale: float) -> None:
    """A fifth of the facts have one key, and a third of the records' keys start alike."""
    np = load("numpy")
    dice = np.random.default_rng(seed)
    if workload == "rechunk":
        shape = (max(DAYS, int(500 * scale)), 360, 720)
        array = new_array(data / "days", shape, (5, *shape[1:]))
        for day in range(0, shape[0], 5):
            array[day : day + 5] = dice.random((5, *shape[1:]), "f4")
    elif workload == "sort":
        for number in range(FILES):
            rows = dice.integers(48, 123, (int(5e6 * scale / FILES), 100), np.uint8)
            rows[dice.random(len(rows)) < 1 / 3, :3] = ord("A")
            rows[:, 10], rows[:, 99] = ord("\t"), ord("\n")
            rows.tofile(data / f"{number:02}")
    else:
        keys, rows = int(4e6 * scale), int(20e6 * scale / FILES)
        for number in range(FILES):
            ranks = (keys * dice.random(rows) ** 3).astype(int) * (dice.random(rows) > 0.2)
            write(data / "fact", number, key=ranks * 7919 % keys, x=dice.random(rows))
        for number, part in enumerate(np.array_split(dice.permutation(keys), 4)):
            write(data / "dim", number, key=part, w=dice.random(len(part)))


def write(folder: Path, number: int, **columns: Any) -> None:
    folder.mkdir(exist_ok=True)
    table = load("pyarrow").table(columns)
    load("pyarrow.parquet").write_table(table, folder / f"{number:02}.parquet")


def new_array(path: Path, shape: tuple[int, ...], chunks: tuple[int, ...]) -> Any:
    return load("zarr").create_array(path, shape=shape, chunks=chunks, dtype="f4", compressors=None)


def series_like(days: Any, path: Path) -> Any:
    return new_array(path, days.shape, (days.shape[0], SIDE, SIDE))


def on_logstep(workload: str, data: Path, scratch: Path) -> Callable[[], None]:
    logstep, np = load("logstep"), load("numpy")
    library = load({"sort": "numpy", "rechunk": "zarr"}.get(workload, "polars"))
    # Imports are left out of every engine's time.
    for name in ("pyarrow.compute", "pyarrow.parquet") if workload in TABLE_WORKLOADS else ():
        load(name)
    facts, dims = (sorted(map(str, data.glob(f"{it}/*"))) for it in ("fact", "dim"))
    result = scratch / "result"

    def totals(rows: Any) -> Any:
        x = library.col("x")
        return rows.group_by("key").agg(n=library.len(), sum=x.sum(), min=x.min(), max=x.max())

    def group_by(job: Any) -> None:
        job.run(facts, map=library.read_parquet, by="key", write="parquet", reduce=totals)

    def join(job: Any) -> None:
        job.run(
            {"fact": facts, "dim": dims},
            map=library.read_parquet,
            by="key",
            spread="fact",
            write="parquet",
            reduce=lambda fact, dim: fact.join(dim, on="key"),
        )

    def sort(job: Any) -> None:
        files = sorted(map(str, data.iterdir()))
        job.run(files, map=lambda it: np.fromfile(it, RECORD), by="key", ordered=True, write="npy")

    def split(first: int) -> Any:
        slab = library.open_array(data / "days", mode="r")[first : first + DAYS]
        for y in range(0, slab.shape[1], SIDE):
            yield from (((y, x), slab[:, y : y + SIDE, x : x + SIDE]) for x in range(0, 720, SIDE))

    def store(corner: tuple[int, int], slabs: list[Any]) -> None:
        (y, x), series = corner, library.open_array(result, mode="r+")
        series[:, y : y + SIDE, x : x + SIDE] = np.concatenate(slabs)

    def rechunk(job: Any) -> None:
        days = series_like(library.open_array(data / "days", mode="r"), result).shape[0]
        job.run(range(0, days, DAYS), map=split, reduce=store)

    def run() -> None:
        steps = {"table group-by": group_by, "join": join, "sort": sort, "rechunk": rechunk}
        with logstep.Job(scratch / "out", memory=f"{2 * CORES}GiB", host_path=result) as job:
            steps[workload](job)

    return run


def on_dask(workload: str, data: Path, scratch: Path) -> Callable[[], None]:
    frames, arrays = load("dask.dataframe"), load("dask.array")
    load("dask").config.set({"distributed.p2p.storage.disk": False})
    client = load("distributed").Client(
        n_workers=CORES,
        threads_per_worker=1,
        memory_limit="4GiB",
        host="127.0.0.1",
        dashboard_address=None,
        local_directory=scratch,
    )
    result = scratch / "result"

    def run() -> None:
        assert client.status == "running"
        if workload == "rechunk":
            days = load("zarr").open_array(data / "days", mode="r")
            slabs = arrays.from_zarr(days, chunks=(DAYS, *days.shape[1:]))
            series = slabs.rechunk((-1, SIDE, days.shape[2]), method="p2p")
            series.store(series_like(days, result), lock=False)
            return
        table = frames.read_parquet(data / "fact")
        if workload == "join":
            table = table.merge(frames.read_parquet(data / "dim"), on="key")
        else:
            table = table.groupby("key").x.agg(["count", "sum", "min", "max"], split_out=2 * CORES)
            table = table.rename(columns={"count": "n"}).reset_index()
        table.to_parquet(result, write_index=False)

    return run


def on_pyspark(workload: str, data: Path, scratch: Path) -> Callable[[], None]:
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost")
    settings = {
        "spark.driver.memory": f"{3 + CORES}g",
        "spark.local.dir": str(scratch),
        "spark.sql.shuffle.partitions": str(8 * CORES),
        "spark.ui.enabled": "false",
    }
    builder = load("pyspark.sql").SparkSession.builder.master(f"local[{CORES}]")
    spark, sql = builder.config(map=settings).getOrCreate(), load("pyspark.sql.functions")
    result = str(scratch / "result")

    def run() -> None:
        if workload == "sort":
            spark.read.text(str(data)).orderBy(sql.substring("value", 1, 10)).write.text(result)
            return
        table = spark.read.parquet(str(data / "fact"))
        if workload == "join":
            table = table.join(spark.read.parquet(str(data / "dim")), "key")
        else:
            totals = (getattr(sql, it)("x").alias(it) for it in ("sum", "min", "max"))
            table = table.groupBy("key").agg(sql.count("x").alias("n"), *totals)
        table.write.parquet(result)

    return run


def check(workload: str, data: Path, scratch: Path) -> object:
    np = load("numpy")
    result = scratch / "result" if (scratch / "result").exists() else scratch / "out/files"
    if workload == "rechunk":
        days, series = (load("zarr").open_array(it, mode="r") for it in (data / "days", result))
        assert np.array_equal(days[:], series[:])
        return series.chunks
    if workload == "sort":
        checksum = 0
        for path in sorted(result.glob("[p0-9]*")):
            rows = np.load(path).tobytes() if path.suffix == ".npy" else path.read_bytes()
            checksum = zlib.crc32(rows, checksum)
        return checksum
    sums = "sum(hash(key, x, w))"
    if workload != "join":
        sums = "sum(hash(key, n::bigint, min, max)), round(sum(sum), 1)"
    return load("duckdb").sql(f"select count(*), {sums} from '{result}/*.parquet'").fetchall()


def main(engine: str, workload: str, data: str, *rest: str) -> None:
    if engine == "make":
        return make(workload, Path(data), int(rest[0]), float(rest[1]))
    scratch = Path(rest[0])
    if engine == "check":
        return print(check(workload, Path(data), scratch))
    engines = {"logstep": on_logstep, "Dask": on_dask, "PySpark": on_pyspark}
    run = engines[engine](workload, Path(data), scratch)
    if engine != "logstep":
        run()
        shutil.rmtree(scratch / "result")
    start = time.monotonic()
    run()
    return print(time.monotonic() - start)


if __name__ == "__main__":
    main(*sys.argv[1:])
