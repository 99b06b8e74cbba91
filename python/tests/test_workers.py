"""Workers that are many, slow, leaky or dead, and the hashes that they see."""

import json
import os
import signal
import sys
import time
from pathlib import Path

import pytest
from conftest import warnings_in
from test_faults import processes_in_this_folder, ran


def status():
    return json.load(os.popen("logstep status out --json"))


@pytest.mark.parametrize(
    "items, chunksize, tasks", [(5000, None, 5000), (40_000, None, 20_000), (9, 4, 3)]
)
def test_a_long_list_is_many_tasks(run, items, chunksize, tasks):
    said = run(f"""
        add = lambda _, values: sum(values)
        with logstep.Job("out", threads=2) as job:
            pairs = [(0, 1)] * {items}
            print(list(job.run(pairs, combine=add, reduce=add, chunksize={chunksize})))
    """)
    assert said.startswith(f"[(0, {items})]") and status()["total_tasks"] == tasks


def test_a_reducer_that_computes_for_long_is_not_taken_for_stalled(run):
    run("""
        def slow(key, values):
            open("ran", "a").write("reduce\\n")
            end = time.monotonic() + 25
            while time.monotonic() < end:
                sum(range(1_000_000))
                time.sleep(0.02)
        os.setsid()  # A session has its own share of the processors, whatever else runs.
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)], reduce=slow)
    """)
    assert (ran(), status()["epoch"]) == (["reduce"], 1)


@pytest.mark.parametrize(
    "arguments, named",
    [
        ("map=lambda it: [(it, crash(it))], chunksize=3", "signal 11 (SIGSEGV) in map of 'b'"),
        ("map=lambda it: [(it, 0)], reduce=crash", "signal 11 (SIGSEGV) in reduce of the key 'b'"),
        ("map=lambda it: os._exit(3) if it == 'b' else []", "status 3 in map of 'b'"),
    ],
)
def test_a_crash_names_its_input_and_its_signal(run, arguments, named):
    script = f"""
        import ctypes
        def crash(name, *_):
            return name == "b" and ctypes.string_at(0)
        with logstep.Job("out", threads=1) as job:
            job.run("abc", {arguments})
    """
    assert named in run(script, status=1)


def test_a_worker_that_leaks_is_replaced_and_one_that_caches_is_not(run):
    said = run("""
        kept = []
        def keep(task, leaks):
            if leaks or not kept:
                kept.append(b"x" * ((40 if leaks else 200) << 20))
            time.sleep(0.02)
            yield os.getpid(), len(kept)
        with logstep.Job("out", threads=1) as job:
            for leaks in True, False:
                most = job.run(range(20), map=keep, reduce=lambda _, v, __: max(v), shared=leaks)
                print([held for _, held in most])
    """)
    assert said.startswith("[5, 5, 5, 5]\n[1]\n")


def test_no_child_of_a_worker_outlives_the_step(run):
    run("""
        import multiprocessing, subprocess
        def serve(started):
            command = "sleep 600 & setsid sleep 600 & sleep 600"
            program = subprocess.Popen(command, shell=True, start_new_session=True)
            started.set(), program.wait()
        def spawn(task):
            started = multiprocessing.Event()
            multiprocessing.Process(target=serve, args=[started], daemon=True).start(), started.wait()
            return []
        with logstep.Job("out", threads=2) as job:
            job.run(range(4), map=spawn)
    """)
    assert not processes_in_this_folder()


NUMBERS_A_SET = """
    WORDS = [f"w{n}" for n in range(50)]
    def number(task):
        yield task, list(set(WORDS))
    with logstep.Job(sys.argv[1], threads=1) as job:
        print(list(job.run([0], map=number)))
"""


def test_a_set_has_the_same_order_in_every_run(run, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    first, second = (run(NUMBERS_A_SET, output).splitlines()[0] for output in ("out", "other"))
    assert first == second and first.startswith("[(0, ['w")
    assert not warnings_in(run(NUMBERS_A_SET, "out"))


@pytest.mark.parametrize("use, status", [("list(set(WORDS))", 1), ("'a' in {'a', 'b'}", 0)])
def test_a_script_that_imports_late_is_not_started_twice_nor_mixes_two_orders(
    monkeypatch, use, status
):
    vouched = ["sys.argv", "reads before import logstep"]

    def run(steps):
        script = "open('ran', 'a').write('script\\n')\nimport logstep, sys\nif 1:" + NUMBERS_A_SET
        script = script.replace("threads=1", f"threads=1, assume_unchanged={vouched}")
        script = script.replace("print(list(", "for _ in sys.argv[2]: print(list(")
        Path("job.py").write_text(script.replace("list(set(WORDS))", use))
        command = f"{sys.executable} job.py out {'x' * steps} 2>said"
        return os.system(f"{command}; status=$?; rm -r out; exit $status") >> 8

    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    assert (run(steps=1), run(steps=1), ran()) == (0, 0, ["script"] * 2)
    assert run(steps=2) == status and "PYTHONHASHSEED=0" in Path("said").read_text()


@pytest.mark.parametrize("read", ["list(sys.stdin)", "[line for line in sys.stdin]"])
def test_a_script_keeps_what_it_read_from_stdin_before_the_import(monkeypatch, read):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    Path("job.py").write_text(f"import sys\nlines = {read}\nimport logstep\nprint(len(lines))")
    assert os.popen(f"seq 3 | {sys.executable} job.py").read() == "3\n"


# Like DuckDB 2, it starts unnamed threads with its default connection, and a query needs them.
DUCKDB = """
import concurrent.futures
__version__, pools = "2.0.1", []
class Connection:
    def close(self): pools.pop().shutdown()
def default_connection():
    if not pools:
        pools.append(concurrent.futures.ThreadPoolExecutor(1)), pools[0].submit(int).result()
    return Connection()
def sql(query): return default_connection() and pools[0].submit(int, query).result(timeout=5)
"""


@pytest.mark.parametrize(
    "before, status",
    [("duckdb.sql(1)", 1), ("duckdb.sql(1), duckdb.default_connection().close()", 0), ("", 0)],
)
def test_workers_do_not_wait_for_the_threads_of_the_scripts_duckdb(run, before, status):
    os.mkdir("site-packages"), Path("site-packages/duckdb.py").write_text(DUCKDB)
    script = f"""
        sys.path.append("site-packages")
        import duckdb
        {before}
        with logstep.Job("out", threads=1) as job: job.run([0], map=lambda n: [(n, duckdb.sql(n))])
    """
    assert ("default_connection().close()" in run(script, status=status)) == status


def test_a_script_without_srun_in_an_allocation_gets_one_warning(run, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NUM_NODES", "4")
    said = run("""
        with logstep.Job("out", threads=1) as job:
            job.run(job.run([(0, 0)]))
    """)
    assert said.count("logstep: warning: 4 hosts are allocated") == 1


def test_a_slow_task_is_not_started_a_second_time(run):
    run("""
        def work(n):
            open("ran", "a").write(f"{n}\\n")
            # Six times as long as it takes to be overdue.
            time.sleep(0 if n else 3)
            yield n, 0
        with logstep.Job("out", threads=2) as job: job.run(range(20), map=work)
    """)
    assert ran().count("0") == 1


@pytest.mark.parametrize("how, most_repeated", [("SIGKILL", 80), ("SIGINT", 0)])
def test_reducers_that_turn_slow_are_saved_as_they_go(run, start, how, most_repeated):
    text = """
        def add(key, values):
            time.sleep(0.1 * (key >= 3000 and not os.path.exists("go")))
            with open("ran", "a") as file: file.write(f"{key}\\n")
            return sum(values)
        with logstep.Job("out", threads=1, save_every="8s") as job:
            pairs = [(key, 1) for key in range(3600)]
            assert list(job.run(pairs, reduce=add, chunksize=1000)) == pairs
    """
    script = start(text)
    while script.poll() is None and not (Path("ran").exists() and "3100" in ran()):
        time.sleep(0.05)
    script.send_signal(getattr(signal, how))
    script.communicate()
    Path("go").touch()
    run(text)
    assert len(ran()) - 3600 <= most_repeated


def test_a_reducer_that_waits_for_each_key_is_not_taken_for_stalled(run):
    said = run("""
        wait = lambda key, values: time.sleep(1)
        with logstep.Job("out", threads=1, save_every="1h") as job:
            job.run([(key, 1) for key in range(24)], reduce=wait)
    """)
    assert "no progress" not in said
