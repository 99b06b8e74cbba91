"""The answer is that of plain Python, on any cluster."""

import random
import time
from collections import defaultdict
from pathlib import Path

import logstep
import numpy as np
import pytest
from conftest import warnings_in

CLUSTERS = [dict(serial=True), dict(nodes=1, threads=1), dict(nodes=5, threads=2, memory="32MiB")]
dice = random.Random(1)


def text():
    return "".join(dice.choices("\0a\xff\u20ac\ud800\U0001f600", k=dice.randrange(4)))


def number():
    return dice.choice([-1, 1]) * dice.choice([dice.randrange(300), 2 ** dice.randrange(200)])


KEYS = {
    "integers": number,
    "strings": text,
    "bytes": lambda: bytes(dice.choices([0, 1, 255], k=dice.randrange(4))),
    "tuples": lambda: (text(), (number(),) * dice.randrange(3), number())[: dice.randrange(4)],
}


@pytest.mark.parametrize("kind", KEYS)
def test_keys_sort_as_in_python_and_values_keep_the_order_of_their_tasks(kind):
    pairs = [(KEYS[kind](), value) for value in range(5000)]
    expected = defaultdict(list)
    for key, value in pairs:
        expected[key].append(value)
    with logstep.Job("out", nodes=3, threads=1) as job:
        assert list(job.run(pairs, reduce=lambda _, values: values)) == sorted(expected.items())
    assert list(logstep.read("out")) == sorted(expected.items())


@pytest.mark.parametrize(
    "key",
    [
        "n > 1",
        "list(Letter)[n % 2]",
        "Level(n % 2)",
        "np.uint8(200 + n % 2)",
        "np.str_('ab'[n % 2])",
        "Cell(n % 2, Letter.A)",
        "(n > 1, (Level.LOW,))",
        "[True, 1, 0, False][n]",
    ],
)
def test_a_key_keeps_its_class(run, key):
    run(f"""
        import collections, enum, numpy as np
        Letter = enum.Enum("Letter", dict(A="a", B="b"), type=str)
        class Level(enum.IntEnum): LOW, HIGH = 0, 1
        Cell = collections.namedtuple("Cell", "row letter")
        def describe(key, values): return repr(key), type(key).__name__, key is Letter.A, values
        groups = dict()
        for n in range(4): groups.setdefault({key}, []).append(n)
        with logstep.Job("out", nodes=2, threads=1) as job:
            found = job.run(range(4), map=lambda n: [({key}, n)], reduce=describe)
        plain = [describe(*it) for it in sorted(groups.items())]
        assert [it for _, it in found] == plain == [describe(key, it[3]) for key, it in found]
    """)


@pytest.mark.parametrize("key", ["enum.Enum('Kind', 'A').A", "Name('A')", "(0, Name('A'))", "1.5j"])
def test_or_is_refused(run, key):
    script = f"""
        import enum
        class Name(str):
            def __eq__(self, other): return self.lower() == other.lower()
            def __hash__(self): return hash(self.lower())
        with logstep.Job("out", threads=1) as job: job.run([0], map=lambda n: [({key}, n)])
    """
    assert "a key must be" in run(script, status=1)


def test_sums_round_alike_on_any_cluster_through_a_chain_of_combiners():
    def spread(pair):
        for step in (1, 7, 49):
            yield (pair[0] * step) % 97, pair[1] / step

    def add(_, values):
        return sum(values)

    answers = []
    for index, cluster in enumerate(CLUSTERS):
        with logstep.Job(f"out{index}", **cluster) as job:
            pairs = job.run(range(20_000), map=lambda n: [(n, n**0.5)])
            answers.append(list(job.run(pairs, map=spread, combine=add, reduce=add)))
    assert len(answers[0]) == 97 and answers[0] == answers[1] == answers[2]


def test_nothing_in_and_nothing_out():
    with logstep.Job("out", nodes=2, threads=1) as job:
        assert list(job.run(job.run([]))) == []
        assert list(job.run([1, 2], map=lambda _: [], reduce=len)) == []


def test_large_arrays_are_values_and_a_shared_one_is_read_only_and_not_copied():
    def scaled(factor, shared):
        assert not shared["table"].flags.writeable
        assert shared["table"].ctypes.data == address
        yield np.int64(factor % 2), shared["table"] * factor

    table = np.arange(500_000)
    address = table.ctypes.data
    with logstep.Job("out", nodes=2, threads=1, memory="64MiB") as job:
        sums = job.run(
            range(6), map=scaled, reduce=lambda _, it, __: sum(it), shared={"table": table}
        )
        (_, even), (key, odd) = sums
    assert type(key) is np.int64 and (even == 6 * table).all() and (odd == 9 * table).all()


def test_the_scripts_own_classes_travel(run):
    script = """
        from dataclasses import dataclass
        @dataclass
        class Star:
            mass: int
        with logstep.Job("out", nodes=2, threads=1) as job:
            stars = job.run([Star(1), Star(2)], map=lambda star: [("all", star)])
            print(list(job.run(stars, reduce=lambda _, stars: Star(sum(s.mass for s in stars)))))
    """
    said = run(script)
    assert said.startswith("[('all', Star(mass=3))]\n") and not warnings_in(said)
    # A step that is slow shows its progress.
    assert all(line.startswith("logstep: ") for line in said.splitlines()[1:])
    assert run(script).startswith("[('all', Star(mass=3))]\nlogstep: step 1 is reused")


def test_workers_see_what_the_script_has_set_in_its_own_modules(run):
    Path("config.py").write_text("K = 1\nclass Limits: most = 1\n")
    Path("helpers.py").write_text(
        "import threading\n"
        "K, LOCK, UNSET = 1, threading.Lock(), object()\n"
        "def scaled(x, by=UNSET):\n"
        "    with LOCK: yield 0, x * (K if by is UNSET else by)\n"
    )
    said = run("""
        import config, helpers
        def imports(x):
            from config import K, Limits
            yield 0, x * K * Limits.most
        functions = [helpers.scaled, imports, lambda x: [(0, x * getattr(config, "K"))]]
        with logstep.Job("out", nodes=2, threads=1) as job:
            for k in 10, 1:
                config.K = helpers.K = config.Limits.most = k
                print([value for f in functions for _, value in job.run([3], map=f)])
    """)
    assert said.splitlines()[:2] == ["[30, 300, 30]", "[3, 3, 3]"]


def test_the_scripts_classes_keep_their_identity_and_their_present_state_across_launches(run):
    script = """
        import enum
        class Kind(enum.Enum): A = 1
        class Hit:
            def weight(self): return WEIGHT
        WEIGHT = 1
        with logstep.Job("out", nodes=2, threads=1) as job:
            first = job.run([1, 2], map=lambda x: [(x, (Kind.A, Hit()))])
            if os.path.exists("stop"): sys.exit(3)
            assert [kind for _, (kind, _) in first] == [Kind.A, Kind.A]
            WEIGHT = 7
            weigh = lambda _, pairs: [hit.weight() for kind, hit in pairs if kind is Kind.A]
            print(list(job.run(first, reduce=weigh)))
    """
    Path("stop").touch()
    run(script, status=3)
    Path("stop").unlink()
    assert "[(1, [7]), (2, [7])]" in run(script)
    assert "Kind.A" in run("print(list(logstep.read('out.state/step-1')))")


def test_workers_follow_defaults_caches_and_the_environment(run):
    Path("helpers.py").write_text(
        "import functools, os, threading\n"
        "D, K, LOCKED = {'k': 1}, 1, {'k': 1, 'lock': threading.Lock()}\n"
        "@functools.lru_cache\n"
        "def cached(): return K\n"
        "def f(_, d=D): yield d['k'], (cached(), os.environ['K'], LOCKED['k'])\n"
    )
    script = """
        import helpers
        with logstep.Job("out", nodes=1, threads=1) as job:
            for k in 5, 6:
                helpers.D["k"] = helpers.K = k
                os.environ["K"] = str(k)
                helpers.LOCKED["k"] = -k
                assert list(job.run([0], map=helpers.f)) == [(k, (k, str(k), -k))]
    """
    run(script)


def test_workers_draw_random_numbers_of_their_own():
    with logstep.Job("out", nodes=4, threads=1) as job:
        draws = job.run(range(16), map=lambda _: [(time.sleep(0.1) or 0, np.random.rand())])
        assert len({value for _, value in draws}) == 16
