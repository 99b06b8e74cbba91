"""The same Python functions on logstep, multiprocessing, Dask and PySpark. bench/python runs it.

    python_jobs.py make WORKLOAD DATA SEED SCALE    writes the input
    python_jobs.py ENGINE WORKLOAD DATA SCRATCH     prints the answer's digest, and the seconds once up

Only logstep sorts its result, and saves each step durably.
"""

import os
import pickle
import sys
import time
import zlib
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np

CORES = len(os.sched_getaffinity(0))
FILES = 64
CELLS = 64
BLOCK = 1 << 14


def make(workload, folder, seed, scale):
    dice, scale = np.random.default_rng(int(seed)), float(scale)
    for number in range(FILES):
        rows = int(scale * {"binning": 62.5e6, "group-by": 20e6, "pagerank": 5e6}[workload] / FILES)
        if workload == "binning":
            array = dice.beta(2, 5, (rows, 3))
        else:
            uneven = (dice.random(rows) ** 3 * 1e6).astype(int) * 7919 % 10**6
            even = dice.integers(10**6, size=rows)
            array = np.stack([uneven, even] if workload == "group-by" else [even, uneven], axis=1)
        np.save(f"{folder}/{number:02}.npy", array)


def binning(step, files):
    def bin_file(path):
        cells = (np.load(path) * CELLS).astype(np.intp)
        counts = np.bincount(np.ravel_multi_index(cells.T, (CELLS,) * 3), minlength=CELLS**3)
        return enumerate(counts.reshape(CELLS, -1).astype(np.uint32))

    return step(files, bin_file, lambda _, counts: zlib.crc32(np.sum(counts, axis=0)))


def group_by(step, files):
    """A median, so that every value must travel."""
    return step(
        files, lambda path: zip(*np.load(path).T.tolist()), lambda _, it: sorted(it)[len(it) // 2]
    )


def pagerank(step, files):
    """As in examples/python/pagerank.py."""

    def by_block(pages, rows):
        order = np.argsort(pages // BLOCK, kind="stable")
        blocks, starts = np.unique(pages[order] // BLOCK, return_index=True)
        return zip(blocks.tolist(), np.split(rows[order], starts[1:]))

    def read(path):
        edges = np.load(path)
        return by_block(edges[:, 0], edges)

    def scatter(pair):
        block, (edges, ranks) = pair
        yield block, (edges,)
        sources = edges[:, 0] % BLOCK
        shares = (ranks / np.bincount(sources, minlength=BLOCK).clip(1))[sources]
        for target, rows in by_block(edges[:, 1], np.arange(len(edges))):
            yield target, ((edges[rows, 1] % BLOCK).astype(np.uint16), shares[rows])

    def gather(_, messages):
        edges = next(message[0] for message in messages if len(message) == 1)
        shares = (np.bincount(*it, minlength=BLOCK) for it in messages if len(it) == 2)
        return edges, 0.15 + 0.85 * sum(shares)

    graph = step(files, read, lambda _, edges: (np.concatenate(edges), np.ones(BLOCK)))
    for _ in range(10):
        graph = step(graph, scatter, gather)
    # Engines add in different orders. The factor keeps round ranks away from ties in the rounding.
    return step(
        graph, lambda it: [(it[0], it[1][1].max())], lambda _, best: round(best[0] * np.e**7)
    )


def empty(step, _):
    """Twenty rounds."""
    pairs = [(0, 0)]
    for _ in range(20):
        pairs = step(pairs, lambda pair: [pair], lambda _, values: values[0])
    return pairs


def grouped(pairs):
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return groups


@contextmanager
def on_logstep(scratch):
    import logstep

    with logstep.Job(f"{scratch}/out", nodes=CORES, threads=1) as job:
        yield lambda tasks, map, reduce: job.run(tasks, map=map, reduce=reduce), list


def call_map(task):
    return list(MAP(task))


@contextmanager
def on_multiprocessing(_):
    """The parent reduces, as is usual with a Pool."""
    import multiprocessing

    def step(tasks, map, reduce):
        global MAP
        MAP = map
        with multiprocessing.get_context("fork").Pool(CORES) as pool:
            groups = grouped(pair for pairs in pool.imap(call_map, tasks) for pair in pairs)
        return [(key, reduce(key, values)) for key, values in groups.items()]

    yield step, list


@contextmanager
def on_dask(scratch):
    """A shuffle by hand, in buckets that are grouped and pickled before they travel.

    Left to look into the buckets itself, Dask takes several times as long.
    """
    from dask import compute, delayed
    from dask.distributed import Client

    def bucket(task, map):
        buckets = [{} for _ in range(CORES)]
        for key, values in grouped(map(task)).items():
            buckets[key % CORES][key] = values
        return [pickle.dumps(it) for it in buckets]

    def merge(reduce, *buckets):
        groups = defaultdict(list)
        for some in buckets:
            for key, values in pickle.loads(some).items():
                groups[key] += values
        return pickle.dumps([(key, reduce(key, values)) for key, values in groups.items()])

    def step(tasks, map, reduce):
        mapped = [delayed(bucket, nout=CORES)(task, map) for task in tasks]
        return [delayed(merge)(reduce, *column) for column in zip(*mapped)]

    workers = dict(n_workers=CORES, threads_per_worker=1, host="127.0.0.1", local_directory=scratch)
    with Client(dashboard_address=None, **workers):
        yield step, lambda parts: [pair for part in compute(*parts) for pair in pickle.loads(part)]


@contextmanager
def on_pyspark(scratch):
    from pyspark import RDD, SparkConf, SparkContext

    os.environ.update(
        SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_DIRS=scratch, PYSPARK_PYTHON=sys.executable
    )
    settings = {
        "spark.driver.memory": "16g",
        "spark.python.worker.memory": "2g",
        "spark.ui.enabled": "false",
    }

    def step(tasks, map, reduce):
        tasks = tasks if isinstance(tasks, RDD) else spark.parallelize(tasks, len(tasks))
        return (
            tasks.flatMap(map).groupByKey(CORES).map(lambda it: (it[0], reduce(it[0], list(it[1]))))
        )

    with SparkContext(
        f"local[{CORES}]", "rival", conf=SparkConf().setAll(settings.items())
    ) as spark:
        yield step, RDD.collect


def run(engine, workload, folder, scratch):
    workloads = {"binning": binning, "group-by": group_by, "pagerank": pagerank, "empty": empty}
    with globals()[f"on_{engine.lower()}"](scratch) as (step, collect):
        start = time.monotonic()
        pairs = collect(workloads[workload](step, sorted(map(str, Path(folder).glob("*.npy")))))
        seconds = time.monotonic() - start
    print(len(pairs), sum(key * value for key, value in pairs), seconds)


if __name__ == "__main__":
    make(*sys.argv[2:]) if sys.argv[1] == "make" else run(*sys.argv[1:])
