"""Everyday scripts give the answer of plain Python and resume, or else are refused by name."""

import os
import time
from pathlib import Path
from textwrap import dedent

import pytest

# Each defines `f`, a function of a number. The argument of the script is 21.
ORDINARY = {
    "arguments": "f = lambda n: n * int(sys.argv[1])",
    "options": """
        import argparse
        options = argparse.Namespace(k=int(sys.argv[1]), launch=os.getpid())
        f = lambda n: n * options.k
    """,
    "environment": "from os import environ\nenviron['K'] = '5'\nf = lambda n: environ['K'] * n",
    "setting of a package": """
        import decimal
        decimal.getcontext().prec = 5
        f = lambda n: str(decimal.Decimal(n) / 7)
    """,
    "named tuples": """
        import collections, typing
        Point = collections.namedtuple("Point", "x y")
        class Hit(typing.NamedTuple):
            at: Point
            score: float = 1.0
        f = lambda n: Hit(Point(n, -n))
    """,
    "classes": """
        import abc, dataclasses, enum, functools
        class Strand(enum.Enum): PLUS, MINUS = "+-"
        class Base(abc.ABC):
            @functools.cached_property
            def size(self): return 3
            @classmethod
            def make(cls, n): return cls(n)
        @dataclasses.dataclass(frozen=True)
        class Gene(Base):
            start: int
            strand: Strand = Strand.MINUS
            names: tuple = dataclasses.field(default_factory=tuple)
        KNOWN = {Gene(n, names=(str(n),)) for n in range(9)}
        f = lambda n: (Gene.make(n), Gene(n).size, Gene(n, names=("2",)) in KNOWN)
    """,
    "decorators": """
        import contextlib, functools
        @functools.lru_cache(maxsize=None)
        def fib(n): return n if n < 2 else fib(n - 1) + fib(n - 2)
        @functools.singledispatch
        def show(it): return "?"
        show.register(int, hex)
        @contextlib.contextmanager
        def ten(): yield 10
        def f(n):
            with ten() as more: return show(fib(n + more))
    """,
    "sets and what is made from them": """
        WORDS = set("the quick brown fox jumps over a lazy dog".split())
        LENGTHS = {word: len(word) for word in WORDS}
        f = lambda n: sorted(word for word in WORDS if LENGTHS[word] == n)
    """,
    "deep and circular data": """
        class Node: pass
        nodes = [Node() for _ in range(5000)]
        for n, node in enumerate(nodes): node.n, node.near = n, {nodes[n - 1], nodes[n - 2]}
        f = lambda n: sorted(near.n for near in nodes[n].near)
    """,
    "standard library": """
        import logging, pathlib, re, struct, threading
        LOG, LOCK = logging.getLogger("job"), threading.Lock()
        DIGIT, PAIR, HERE = re.compile("[0-9]"), struct.Struct("<HH"), pathlib.Path("here")
        def f(n):
            LOG.info("task %d", n)
            with LOCK: return DIGIT.findall(str(HERE / str(n))), PAIR.pack(n, n)
    """,
    "open file": """
        open("bytes", "wb").write(bytes(range(251)) * 400)
        FILE = open("bytes", "rb", buffering=0)
        def f(n):
            FILE.seek(n * 1000)
            time.sleep(0.02)
            return FILE.read(3)
    """,
    "database": """
        import sqlite3
        DB = sqlite3.connect(":memory:")
        DB.execute("create table genes as select 7 as start")
        f = lambda n: DB.execute("select start + ? from genes", [n]).fetchall()
    """,
    "handle that a module holds": """
        import h5py
        for name in "19", "38":
            if not os.path.exists(name):
                with h5py.File(name, "w") as file: file["v"] = [int(name)]
        open("ref.py", "w").write("import h5py; DB = h5py.File('19'); f = lambda n: int(DB['v'][0])")
        import ref
        ref.DB, f = h5py.File("38"), ref.f
    """,
    "seeded in each task": """
        import random
        from numpy.random import default_rng, normal, seed
        OWN = random.Random()
        def f(n):
            seed(n), random.seed(n), OWN.seed(-n - 9)
            return normal(), random.random(), OWN.random(), default_rng([1, n]).random()
    """,
    "readers that seek, or go back": """
        import numpy, wave
        with wave.open("sound", "w") as file:
            file.setparams((1, 1, 1, 0, "NONE", "")), file.writeframes(bytes(range(99)))
        SOUND, TEXT = wave.open("sound"), open(__file__)
        f = lambda n: (SOUND.setpos(n), SOUND.readframes(1), TEXT.read(n), TEXT.seek(0))
    """,
    "scipy": """
        import numpy as np
        from scipy import interpolate, sparse, spatial
        from scipy.stats import gamma, norm
        x = np.linspace(0, 9, 500)
        TREE, CURVE = spatial.cKDTree(x[:, None]), interpolate.interp1d(x, x**2)
        MATRIX, FROZEN = sparse.eye(9).tocsr(), gamma(2)
        f = lambda n: [norm.cdf(n), FROZEN.pdf(n), TREE.query([n]), +CURVE(n), MATRIX[n].sum()]
    """,
    "scipy's fits and factors": """
        import numpy as np
        from scipy import interpolate, sparse
        from scipy.sparse.linalg import splu
        x = np.linspace(0, 9, 50)
        SPLINE, LU = interpolate.UnivariateSpline(x, x**2), splu(2 * sparse.eye(50).tocsc())
        f = lambda n: [float(SPLINE(n)), LU.solve(x)[n]]
    """,
    "joblib's object": """
        from joblib import Parallel, delayed
        PARALLEL = Parallel(2, prefer="threads")
        f = lambda n: PARALLEL(delayed(abs)(-it) for it in range(n))
    """,
    "pandas": """
        import pandas as pd
        TABLE = pd.DataFrame({"n": range(8), "kind": pd.Categorical(["a", "b"] * 4), "name": list("stuvwxyz")})
        TABLE["day"] = pd.date_range("2020-01-01", periods=8)
        BY_KIND = TABLE.groupby("kind", observed=True)["n"].sum()
        f = lambda n: (TABLE.iloc[n].to_dict(), BY_KIND["a"])
    """,
    "pool": """
        import multiprocessing
        def square(n): return n * n
        def f(n):
            with multiprocessing.Pool(2) as pool: return pool.map(square, range(n))
    """,
    "OpenMP with a number of threads, in the script too": """
        import ctypes
        def f(n):
            threads = []
            body = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(threads.append)
            ctypes.CDLL("libgomp.so.1").GOMP_parallel(body, None, 2, 0)
            return len(threads)
        f(0)
    """,
    "dask's pool, in the script too": """
        import concurrent.futures, types
        sys.modules["dask.threaded"] = types.SimpleNamespace(default_pool=None, pools={})
        def f(n):
            dask = sys.modules["dask.threaded"]
            dask.default_pool = dask.default_pool or concurrent.futures.ThreadPoolExecutor(1)
            return dask.default_pool.submit(abs, n).result()
        f(0)
    """,
    "joblib, in the script too": """
        from joblib import Parallel, delayed
        f = lambda n: Parallel(2)(delayed(abs)(-it) for it in range(n))
        f(2)
    """,
}

HARNESS = """
with logstep.Job("out", nodes=2, threads=1) as job:
    answer = list(job.run(range(8), map=lambda n: [(n, f(n))]))
assert answer == [(n, f(n)) for n in range(8)], answer
"""


@pytest.mark.parametrize("name", ORDINARY)
def test_the_answer_is_that_of_plain_python_and_a_rerun_reuses_it(run, name, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    script = dedent(ORDINARY[name]) + HARNESS
    assert "logstep: warning" not in run(script, "21")
    assert "step 1 is reused" in run(script, "21")


@pytest.mark.parametrize(
    "setup, use",
    [
        ("import numpy; it = numpy.random.default_rng(42)", "it.normal()"),
        ("import random; it = {'dice': random.Random(1)}", "it['dice'].random()"),
        ("import itertools; it = itertools.count()", "next(it)"),
        ("it = open('job.py')", "it.readline()"),
        ("it = open('log', 'w')", "it.write('lost')"),
        ("import socket; it = [socket.socket()]", "it[0].fileno()"),
        ("import queue; it = queue.Queue()", "it.put(n)"),
    ],
)
def test_what_workers_cannot_share_is_refused_by_name(run, setup, use):
    assert "`it`" in run(f"{setup}\nf = lambda n: {use}{HARNESS}", status=1)
    assert not Path("out").exists()


def test_tasks_may_have_a_generator_each_but_not_share_one(run):
    script = """
        from numpy.random import default_rng
        one = default_rng(0)
        tasks = [[default_rng(n) if sys.argv[1] == "each" else one] * 2 for n in range(4)]
        with logstep.Job(sys.argv[1], threads=2) as job:
            job.run(tasks, map=lambda dice: [(0, dice[0].random())])
    """
    run(script, "each")
    assert "share the random generator in `tasks`" in run(script, "one", status=1)


@pytest.mark.parametrize("kind", ["Sobol", "Halton", "LatinHypercube"])
def test_nor_may_they_share_a_quasi_random_one_unless_they_reset_it(run, kind):
    script = f"""
        from scipy.stats import qmc
        it = qmc.{kind}(1, seed=0)
        def other(thing): return thing and thing.reset()
        with logstep.Job("out", threads=1) as job:
            job.run(range(3), map=lambda n: [(n, other(0) or it.random(2))])
    """
    assert "share the random generator in `it" in run(script, status=1)
    if kind != "LatinHypercube":
        sound = script.replace("it.random", "it.reset().fast_forward(2 * n + 2).random")
        run(sound.replace('"out"', '"sound"'))


class Repeated(Exception):
    """Workers have made the same draws."""


LIBC = "import ctypes; c = ctypes.CDLL(None); "
# Each worker makes that many calls, and is then replaced.
DRAWS = """
    import functools, random, numpy
    calls = iter(range(1, 100))
    logstep._worker._Leaks.are_too_large = lambda _: next(calls) >= {calls}
    it = None
    def kept(make):
        global it
        it = it or make()
        return it
    {setup}
    def draw(n):
        yield 0, {draw}
    with logstep.Job("out", threads=1) as job:
        print(len(set(job.run(range(4), map=draw))))
"""


@pytest.mark.parametrize(
    "setup, draw, calls",
    [
        ("rng = functools.lru_cache(lambda: random.Random(0))", "rng().random()", 2),
        ("rng = functools.lru_cache(None)(numpy.random.default_rng); rng()", "rng().random()", 1),
        ("", "kept(lambda: numpy.random.default_rng(0)).random()", 2),
        ("", "kept(lambda: numpy.random.RandomState(0)).random()", 2),
        ("rngs = {}", "rngs.setdefault(0, random.Random(0)).random()", 2),
        ("both = functools.lru_cache(None)(lambda: (1, random.Random(0)))", "both()[1].random()", 2),
        ("each = functools.lru_cache(None)(lambda: [random.Random(0)])", "each()[0].random()", 2),
        ("import types", "kept(lambda: types.SimpleNamespace(r=random.Random(0))).r.random()", 2),
        ("", "kept(lambda: random.Random(0)).random()", 1),
        ("rng = functools.lru_cache(lambda: random.Random(0))", "rng().random()", 1),
        ("import ctypes", "ctypes.CDLL(None).rand()", 1),
        (LIBC + "c.srand(7)", "[c.random() for _ in range(1 + 99 * n)][0]", 2),
        (LIBC + "c.srand48(7)", "c.lrand48()", 2),
        (LIBC, "kept(lambda: [c.srand(7)]) and [c.rand() for _ in range(1 + 99 * n)][0]", 2),
        (LIBC, "kept(lambda: [c.srand48(7)]) and [c.lrand48() for _ in range(1 + n)][0]", 2),
        ("", "kept(lambda: [random.seed(1)]) and random.random()", 2),
        ("", "kept(lambda: [numpy.random.seed(1)]) and numpy.random.randn()", 2),
        ("", "[kept(lambda: random.Random(0)).random() for _ in range(1 + 999 * n)][0]", 1),
        ("", "kept(lambda: numpy.random.RandomState(0)).random(1 + 999 * n)[0]", 1),
        (
            "def five(): return [*(random.Random() for _ in range(4)), random.Random(0)]",
            *("[each.random() for each in kept(five)][-1]", 2),
        ),
        pytest.param(
            *(LIBC, "kept(lambda: [c.srand(7)]) and c.rand()", 1),
            marks=pytest.mark.xfail(strict=True, raises=Repeated, reason="each task may seed it"),
        ),
        pytest.param(
            *(LIBC, "c.rand_r(kept(lambda: (ctypes.c_int * 1)()))", 2),
            marks=pytest.mark.xfail(strict=True, raises=Repeated, reason="it is like any variable"),
        ),
    ],
)
def test_nor_one_that_each_worker_makes_on_first_use(start, run, setup, draw, calls):
    script = DRAWS.format(setup=setup, draw=draw, calls=calls)
    printed, said = start(script).communicate(timeout=120)
    if printed in ("1\n", "2\n"):
        raise Repeated
    assert "share the random generator in `" in said
    assert "share the random generator in `" in run(script, status=1)


@pytest.mark.parametrize(
    "setup, draw",
    [
        ("", "kept(numpy.random.default_rng).random()"),
        ("", "kept(lambda: random.Random(os.getpid())).random()"),
        ("", "kept(lambda: random.Random(0)).seed(n) or it.random()"),
        ("", "kept(lambda: random.Random(0)) and n"),
        ("rng = functools.lru_cache(lambda n: random.Random(n))", "rng(n).random()"),
        ("rng = functools.lru_cache(lambda: random.Random())", "rng().random()"),
        ("bits = functools.lru_cache(lambda: numpy.random.PCG64(0))", "bits().jumped(n).random_raw()"),
        ("each = functools.lru_cache(None)(lambda: [*map(random.Random, range(4))])", "each()[n].random()"),
        ("def anew(): global it; it = random.Random(0)", "anew() or it.random() + n"),
        (LIBC, "(c.srand(n + 2), c.srand48(n)) and (c.rand(), c.lrand48())"),
        (LIBC, "[c.srand(7), *(c.rand() for _ in range(1 + n))][-1]"),
        (LIBC, "[c.srand48(7), *(c.lrand48() for _ in range(1 + n))][-1]"),
        (LIBC, "kept(c.rand) + n"),
        ("from random import seed", "seed(1) or [random.gauss(0, 1) for _ in range(1 + n)][-1]"),
        ("from numpy.random import seed", "seed(1) or numpy.random.rand(1 + n)[-1]"),
        ("r = numpy.random", "r.seed(n) or r.Generator(r.mtrand._rand._bit_generator).random()"),
        ("", "kept(lambda: [numpy.random.seed(os.getpid())]) and numpy.random.rand()"),
        (LIBC, "kept(lambda: [c.srand(7), c.rand()])[1] + n"),
        (LIBC, "kept(lambda: [c.srand(os.getpid())]) and c.rand()"),
        (LIBC, "kept(lambda: [c.srand48(os.getpid())]) and c.lrand48()"),
    ],
)
def test_but_a_worker_may_keep_one_whose_draws_are_sound(run, setup, draw):
    assert run(DRAWS.format(setup=setup, draw=draw, calls=2)).startswith("4\n")


@pytest.mark.parametrize("kind", [
    "numpy.random.default_rng",
    "numpy.random.RandomState",
])
def test_the_generator_of_an_installed_package_is_renewed_in_each_worker(run, kind):
    Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text(
        f"import random, numpy\n_rng = {kind}()\ndef draw(): return _rng.random()"
    )
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab"
    said = run(DRAWS.format(setup=setup, draw="lab.draw()", calls=1))
    if said.startswith("1\n"):
        raise Repeated
    assert said.startswith("4\n") and "draws from `lab._rng`" in said


def test_so_is_sympys(run):
    Path("site-packages/sympy/core").mkdir(parents=True)
    Path("site-packages/sympy/__init__.py").touch()
    Path("site-packages/sympy/core/random.py").write_text(
        "import random\nrng = random.Random()\ndef draw(): return rng.random()"
    )
    setup = "sys.path.insert(0, os.path.abspath('site-packages')); import sympy.core.random as lab"
    assert run(DRAWS.format(setup=setup, draw="lab.draw()", calls=2)).startswith("4\n")


def test_any_other_of_pythons_is_named_and_tasks_may_seed_it(run):
    Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text("import random\nrng = random.Random()")
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab"
    script = DRAWS.format(setup=setup, draw="lab.rng.random()", calls=2)
    assert "generator in `lab.rng`" in run(script, status=1)
    seeded = script.replace("lab.rng.", "lab.rng.seed(n) or lab.rng.").replace('"out"', '"new"')
    assert run(seeded).startswith("4\n")


def test_one_with_a_seed_of_128_bits_is_left_as_it_is(run):
    Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text(
        "import numpy\nrng = numpy.random.default_rng(1 << 127)\n"
        "def draw(): return rng.bit_generator.jumped().random_raw()"
    )
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab"
    assert run(DRAWS.format(setup=setup, draw="lab.draw()", calls=1)).startswith("1\n")


def test_but_not_if_it_has_a_seed_and_a_module_may_only_pose_as_one(run):
    Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text(
        "import numpy, sys\nrng = numpy.random.default_rng(0)\n"
        "def draw(): return rng.bit_generator.jumped().random_raw()\n"
        # As cffi's do.
        "sys.modules['lab.lib'] = type('Lib', (), {'__class__': type(sys)})()"
    )
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab"
    assert run(DRAWS.format(setup=setup, draw="lab.draw()", calls=1)).startswith("1\n")


@pytest.mark.parametrize("module", ["random", "numpy.random"])
def test_draws_from_a_global_generator_do_not_repeat_and_get_a_warning(run, module):
    said = run(f"""
        import {module}
        {module}.seed(42)
        with logstep.Job("out", threads=3) as job:
            draws = job.run(range(12), map=lambda n: [(time.sleep(0.05) or 0, {module}.random())])
            print(len(set(draws)))
    """)
    assert said.startswith("12\n") and f"warning: a function draws from `{module}`" in said


@pytest.mark.parametrize("first, change", [("0", "it += 1"), ("set()", "it.add(n)")])
def test_a_variable_that_tasks_change_gets_a_warning(run, first, change):
    script = f"it = {first}\ndef f(n):\n    global it\n    {change}\n{HARNESS}"
    assert "warning: a function changes `it`" in run(script)


def test_a_job_may_run_in_a_fork_of_a_program_that_has_used_openmp(run):
    run("""
        import ctypes, threading
        body = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: None)
        ctypes.CDLL("libgomp.so.1").GOMP_parallel(body, None, 2, 0)
        if os.fork(): sys.exit(bool(os.wait()[1]))
        for name in [it for it in sys.modules if it.startswith("logstep")]: del sys.modules[name]
        os.environ["PYTHONHASHSEED"] = "0"
        import logstep
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()
        with logstep.Job("out") as job: job.run([(0, 0)])
    """)


@pytest.mark.parametrize("size", [8, 1 << 20])
def test_an_array_that_all_tasks_share_is_read_only(run, size):
    script = f"import numpy\nit = numpy.zeros({size})\ndef f(n): it[n] += 1\n{HARNESS}"
    assert "read-only in a worker" in run(script, status=1)


def test_a_second_attempt_gets_its_task_as_the_script_has_it(run):
    script = """
        def consume(task):
            item = task.pop()
            if not os.path.exists("failed"):
                open("failed", "w")
                raise OSError
            yield 0, item
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([[1, 2]], map=consume)))
    """
    assert run(script).startswith("[(0, 2)]")


def test_a_daemon_that_a_function_starts_ends_with_the_step(run):
    child = run("""
        import multiprocessing
        def start(_):
            (daemon := multiprocessing.Process(target=time.sleep, args=[600], daemon=True)).start()
            yield 0, daemon.pid
        with logstep.Job("out", threads=1) as job:
            print(dict(job.run([0], map=start))[0])
    """).split()[0]
    deadline = time.monotonic() + 60
    while Path(f"/proc/{child}/cwd").exists():
        assert time.monotonic() < deadline
        time.sleep(0.01)


KEEPS_ITS_FILE = """
    import functools, glob, gzip
    @functools.cache
    def own():
        return {open}(f"rows-{{os.getpid()}}", "wt")
    def write(n):
        own().write(f"{{n}}\\n")
        return []
    with logstep.Job("out", threads=2, host_path=".") as job:
        job.run(range(40), map=write)
    print(sorted(int(row) for name in glob.glob("rows-*") for row in {open}(name)) == [*range(40)])
"""


def test_many_calls_do_not_have_all_objects_searched(run):
    script = """
        import gc
        def search(generation=None, search=gc.get_objects):
            print("searched")
            return search(generation)
        def log(n):
            gc.disable()
            gc.get_objects = search
            with open(f"log{n}", "w") as file: file.write("begun")
            return []
        with logstep.Job("out", threads=1, host_path=".") as job:
            job.run(range(500), map=log)
    """
    # For generators, after calls 1, 2, 4 to 64.
    assert run(script).count("searched") <= 7
    assert {Path(f"log{n}").read_text() for n in range(500)} == {"begun"}


@pytest.mark.parametrize("option", ["host_path='rows'", "unwatched=True"])
def test_a_call_may_not_keep_a_file_open_for_the_next(run, option):
    script = f"""
        def write(n):
            sys.kept = open("rows", "w")
            return []
        with logstep.Job("out", nodes=1, threads=1, {option}) as job:
            job.run(range(2), map=write)
    """
    assert "a function leaves rows open" in run(script, status=1)


@pytest.mark.parametrize(
    "opener",
    [
        "open",
        "gzip.open",
        "__import__('lzma').open",
        "(lambda name, _: __import__('zipfile').ZipFile(name, 'w'))",
        "(lambda name, _: __import__('h5py').File(name, 'w'))",
        "(lambda name, _: open(name, 'w').close() or __import__('h5py').File(name, 'w'))",
    ],
)
def test_a_file_of_any_kind_that_is_left_open_fails_its_call(run, opener):
    script = KEEPS_ITS_FILE.format(open=opener).replace("own().write(", "own(), (")
    assert "close it before the function returns" in run(script, status=1)
    assert '"saved_tasks":0' in os.popen("logstep status --json out").read().replace(" ", "")


@pytest.mark.parametrize(
    "kept",
    [
        "logging.FileHandler('ran')",
        "tempfile.NamedTemporaryFile()",
        "sqlite3.connect('db').execute('select * from t')",
    ],
)
def test_but_a_worker_may_keep_a_log_a_temporary_file_or_a_database(run, kept):
    __import__("sqlite3").connect("db").executescript("create table t as select 7")
    setup = "import logging, sqlite3, tempfile"
    assert run(DRAWS.format(setup=setup, draw=f"kept(lambda: {kept}) and n", calls=2)).startswith("4")


@pytest.mark.parametrize("kind", ["random.Random()", "numpy.random.default_rng(0)"])
def test_a_packages_generator_that_workers_would_repeat_is_refused(run, kind):
    Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text(
        f"import random, numpy\n_rng = [{kind}]\ndef draw(): return _rng[0].random()"
    )
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab"
    script = DRAWS.format(setup=setup, draw="lab.draw()", calls=2)
    assert "share the random generator" in run(script, status=1)


WAVE = (
    "import wave; w = wave.open('a', 'w'); w.setparams((1, 1, 1, 0, 'NONE', '')); "
    "w.writeframes(b'abcd'); w.close(); f = wave.open('a')"
)
TAR = "import tarfile; os.system('seq 4 | split -dl1; tar cf a x0?'); f = tarfile.open('a')"


@pytest.mark.parametrize(
    "setup, use, refusal",
    [
        (
            "import sqlite3; db = sqlite3.connect('db'); db.execute('create table t(x)')",
            "db.execute('insert into t values (1)') and n",
            'host_path="db"',
        ),
        ("rows = numpy.memmap('rows', mode='w+', shape=4)", "rows.fill(n)", "read-only"),
        (
            "from scipy.io import FortranFile; numpy.full(12, 4, 'i4').tofile('a'); f = FortranFile('a')",
            "int(f.read_ints()[0])",
            "share the open file `f`",
        ),
        (WAVE, "f.readframes(1)", "share the open file `f`"),
        (WAVE + "; f.rewind()", "f.readframes(1 - n % 2)", "share the open file `f`"),
        (TAR, "f.next().offset", "share the open file `f`"),
    ],
)
def test_what_the_script_has_opened_is_not_gone_through_by_each_worker(start, setup, use, refusal):
    printed, said = start(DRAWS.format(setup=setup, draw=use, calls=2)).communicate(timeout=120)
    if printed:
        raise Repeated
    assert refusal in said


@pytest.mark.xfail(strict=True, raises=Repeated, reason="it seeks first, as a sound reader does")
def test_nor_is_a_packages_reader_that_remembers_its_place(start):
    Path("a").write_text("abcd"), Path("site-packages").mkdir()
    Path("site-packages/lab.py").write_text(dedent("""
        class Reader:
            def __init__(self): self.file, self.place = open("a", "rb"), 0
            def record(self):
                self.file.seek(self.place)
                self.place += 1
                return self.file.read(1)
    """))
    setup = "sys.path.append(os.path.abspath('site-packages')); import lab; f = lab.Reader()"
    script = DRAWS.format(setup=setup, draw="f.record()", calls=2)
    printed, said = start(script).communicate(timeout=120)
    if printed in ("1\n", "2\n"):
        raise Repeated
    assert "share the open file `f`" in said


@pytest.mark.parametrize(
    "setup, use",
    [
        (WAVE, "f.setpos(n) or f.readframes(1)"),
        (WAVE, "f.rewind() or f.readframes(1 + n)"),
        (TAR, "f.extractfile(f'x0{n}').read()"),
        (TAR, "next(it.offset for it in f if it.name == f'x0{n}')"),
    ],
)
def test_but_each_task_may_go_to_its_own_place_there(run, setup, use):
    assert run(DRAWS.format(setup=setup, draw=use, calls=2)).startswith("4\n")


def test_workers_print_one_after_another_to_a_file_that_the_script_can_read(run):
    setup = "import tempfile; sys.stdout = tempfile.TemporaryFile('w+')"
    script = DRAWS.format(setup=setup, draw="print(n)", calls=2)
    script += "    sys.stdout.seek(0), sys.__stdout__.write(sys.stdout.read())"
    assert sorted(run(script).split()[:5]) == ["0", "1", "1", "2", "3"]


@pytest.mark.parametrize("given", ["{'AC': 3}", "{(1, 2): 3}", "('AC', 'GT')", "[{'a': 1, 'b': 2}]"])
def test_what_only_unpacks_like_pairs_is_refused(run, given):
    script = f"with logstep.Job('out') as job: job.run([0], map=lambda _: {given})"
    assert "`map` must give" in run(script, status=1)


def test_but_an_empty_dict_is_no_pairs(run):
    run("with logstep.Job('out') as job: assert not list(job.run([0], map=lambda _: {}))")


ASKS_TO_WRITE = """
    import ctypes, numpy
    table = numpy.ones({size})
    def read(_):
        first = ctypes.c_double.from_buffer(table)
        {then}
        yield 0, first.value
    with logstep.Job("out") as job: print(list(job.run([0], map=read)))
"""


@pytest.mark.parametrize("size", [1, 1 << 20])
def test_compiled_code_may_ask_for_a_global_array_as_if_to_write_it(run, size):
    assert "[(0, 1.0)]" in run(ASKS_TO_WRITE.format(size=size, then=""))


@pytest.mark.parametrize("size", [1, 1 << 20])
def test_but_may_not_write_it(run, size):
    script = ASKS_TO_WRITE.format(size=size, then="first.value += 1")
    assert "a function changes `table`" in run(script, status=1)
