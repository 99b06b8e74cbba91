"""Values, classes, sets, threads and forks mean in a worker what they mean in the script."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import logstep
import numpy as np
import pandas as pd
import pytest
from test_faults import await_true, ran


def through_a_step(mapper, **functions):
    with logstep.Job("out", threads=1) as job:
        return [value for _, value in job.run([0], map=mapper, **functions)]


def test_a_value_may_have_a_field_named_nbytes():
    (table,) = through_a_step(lambda _: [(0, pd.DataFrame({"nbytes": [1, 2]}))])
    assert list(table.nbytes) == [1, 2]


def test_an_array_keeps_its_order_of_bytes():
    array = np.arange(6, dtype=">i4")
    arrays = [array, array[::2], np.ma.masked_less(array, 2), np.zeros(2, [("a", ">f8")])]
    (got,) = through_a_step(lambda _: [(0, arrays)], reduce=lambda _, values: values[0])
    assert [(it.dtype, it.tobytes()) for it in got] == [(it.dtype, it.tobytes()) for it in arrays]


def test_so_does_a_large_one_and_a_large_value_keeps_the_scripts_classes(run):
    said = run("""
        import enum, numpy as np
        class Kind(enum.Enum): SNP = 1
        big = np.arange(60_000, dtype=">i4")
        def check(key, values):
            (array,), (_, kind) = values
            return array.dtype.str, array.tobytes() == big.tobytes(), kind is Kind.SNP
        with logstep.Job("out", threads=1) as job:
            pairs = [(0, (big,)), (0, (bytes(60_000), Kind.SNP))]
            print(job.run([0], map=lambda _: pairs, reduce=check)[0])
    """)
    assert said.startswith("('>i4', True, True)")


def test_a_value_counts_as_it_was_when_it_was_yielded():
    def refill(_):
        row, array, nested = [0], np.zeros(1), {"row": [0]}
        for n in range(3):
            row[0] = array[0] = nested["row"][0] = n
            yield n, (row, array, nested)

    got = [(row[0], array[0], nested["row"][0]) for row, array, nested in through_a_step(refill)]
    assert got == [(n, n, n) for n in range(3)]


def test_a_script_that_only_reads_gets_values_of_its_own_classes(run):
    script = """
        import enum
        class Kind(enum.Enum): SNP = 1
        if sys.argv[1:]:
            with logstep.Job("out", threads=1) as job: job.run([0], map=lambda n: [(n, Kind.SNP)])
        else:
            print([kind is Kind.SNP for _, kind in logstep.read("out")])
    """
    run(script, "make")
    assert run(script) == "[True]\n"


def test_a_resume_does_not_mix_two_orders_of_a_set_of_objects(run):
    script = """
        class Gene:
            def __init__(self, name): self.name = name
            # As addresses do, this differs from process to process.
            __hash__ = lambda self: HASHES[self.name] if HASHES else 0
        HASHES = dict(zip(sys.argv[1], range(3)))
        GENES = set(map(Gene, "abc"))
        HASHES = None
        def order(n):
            assert n == 0 or os.path.exists("go")
            yield "".join(gene.name for gene in GENES), n
        with logstep.Job("out", threads=1, keep_going=True) as job: job.run([0, 1], map=order)
    """
    run(script, "abc", status=1)
    Path("go").touch()
    assert "the order of sets of objects" in run(script, "cba", status=1)
    run(script, "abc")


@pytest.mark.parametrize(
    "setup, use",
    [
        ("it = {'ids': [open('job.py')]}", "it['ids'][0].readline()"),
        ("it, other = open('job.py'), open('job.py')", "(other.seek(0), it.readline())"),
        ("it = random.Random(1)", "(random.seed(n), it.random())"),
        ("it, other = random.Random(1), random.Random()", "(other.seed(n), it.random())"),
        (
            "it = random.Random(1)\ndef f(): own = random.Random(); own.seed(1); it.random()",
            "f()",
        ),
    ],
)
def test_a_shared_file_or_generator_is_seen_at_any_depth_and_beside_another(run, setup, use):
    step = f"with logstep.Job('out', threads=1) as job: job.run([1], map=lambda n: [(0, {use})])"
    assert "all tasks share" in run(f"import random\n{setup}\n{step}", status=1)


@pytest.mark.parametrize("kind", ["random.Random", "numpy.random.RandomState"])
def test_a_shared_generator_must_itself_be_seeded_before_a_task_draws(run, kind):
    script = f"""
        import copy, numpy, random
        shared = {kind}(1)
        def seed(it, n): it.seed(n)
        def other(n): return seed({kind}(), n), shared.random()
        def late(n): return shared.random(), seed(shared, n)
        def once(n): return n or seed(shared, n), shared.random()
        def sound(n): return seed(shared, n), shared.random(), copy.deepcopy(shared).random()
        f = dict(other=other, late=late, once=once, sound=sound)[sys.argv[1]]
        with logstep.Job(sys.argv[1], threads=1) as job:
            pairs = list(job.run(range(3), map=lambda n: [(n, f(n))]))
        assert pairs == [(n, f(n)) for n in range(3)]
    """
    for way in "other", "late", "once":
        assert "share the random generator in `shared`" in run(script, way, status=1)
    run(script, "sound")


def test_a_file_that_is_closed_just_before_the_fork_does_no_harm(run):
    run("""
        files = [open("job.py") for _ in range(50)]
        os.register_at_fork(before=lambda: [file.close() for file in files])
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    """)


def test_a_lock_that_a_thread_holds_is_free_in_the_workers(run):
    said = run("""
        import threading
        LOCK = threading.Lock()
        LOCK.acquire()
        timer = threading.Timer(1, LOCK.release)
        with logstep.Job("out", threads=1) as job:
            timer.start()
            print(list(job.run([0], map=lambda n: [(n, LOCK.acquire(blocking=False))])))
    """)
    assert said.startswith("[(0, True)]")


@pytest.mark.parametrize("end, status", [("sys.exit(0)", 0), ("sys.exit(3)", 3), ("return", 0)])
def test_a_fork_in_a_function_does_not_answer_for_its_worker(run, end, status):
    said = run(f"""
        def work(n):
            if os.fork() == 0:
                yield n, "child"
                {end}
            yield n, os.WEXITSTATUS(os.wait()[1])
        with logstep.Job("out", threads=1) as job: print(list(job.run([0, 1], map=work)))
    """)
    assert said.startswith(f"[(0, {status}), (1, {status})]")


@pytest.mark.parametrize(
    "before",
    [
        "from sys import stdin as it\nlines = list(it)",
        "import sys\nlines = list(sys.__stdin__)",
        "def read(_): return open(0).readlines()\n@read\ndef lines(): pass",
        "def f(it=open(0).readlines()): pass\nlines = f.__defaults__[0]",
    ],
)
def test_a_script_that_has_done_something_is_not_started_again(monkeypatch, before):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    Path("job.py").write_text(f"{before}\nimport logstep\nprint(len(lines))")
    assert os.popen(f"seq 3 | {sys.executable} job.py").read() == "3\n"


def test_a_script_can_be_started_by_the_dynamic_loader(monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    loader = next(it for it in Path("/proc/self/maps").read_text().split() if "/ld-" in it)
    Path("job.py").write_text("import logstep\nprint('ran')")
    assert subprocess.check_output([loader, sys.executable, "job.py"]) == b"ran\n"


def test_status_0_is_not_given_without_an_output(run):
    script = "with logstep.Job('out', threads=1) as job: job.run([(0, 0)]); sys.exit(0)"
    assert "leave the block first" in run(script, status=1)


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_a_stop_between_steps_gives_75(start, stop):
    script = start("""
        import signal
        # A shell starts its background jobs with Ctrl-C ignored.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)])
            open("ran", "w").write("first")
            while True: time.sleep(0.01)
    """)
    await_true(ran)
    script.send_signal(stop)
    assert script.wait(60) == 75


def test_a_fork_dies_of_a_stop_that_comes_before_its_first_line(run):
    said = run("""
        def fork(_):
            if (child := os.fork()) == 0:
                os._exit(0)
            yield 0, os.waitpid(child, 0)[1]
        # The first of all hooks, as a signal from the parent might be.
        STOPS = []
        os.register_at_fork(after_in_child=lambda: STOPS and os.kill(os.getpid(), 15))
        def stopped(_):
            STOPS.append(1)
            yield from fork(0)
            STOPS.clear()
        # A watcher would take a process that kills itself for one that has crashed.
        with logstep.Job("out", threads=1, unwatched=True) as job:
            print(list(stopped(0)), list(job.run([0], map=stopped)))
    """)
    assert said.startswith("[(0, 15)] [(0, 15)]")
