"""A rerun never returns a stale result, and is not refused for what the job itself has written."""

import os
import py_compile
import shutil
from pathlib import Path

import pytest
from conftest import warnings_in


def write(path, text):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)


@pytest.mark.parametrize(
    "task",
    [
        "('in/a/data', 0)",
        "{'files': [pathlib.Path('in/a/data')]}",
        "types.SimpleNamespace(path=os.path.abspath('in/a/data'))",
        "'in'",
        "'data'",
    ],
)
def test_a_changed_file_is_refused_wherever_a_task_names_it(run, task):
    script = f"""
        import pathlib, types
        with logstep.Job("out", threads=1) as job:
            job.run([{task}], map=lambda _: [(0, open("in/a" + os.sep + "data").read())])
    """
    write("in/a/data", "old")
    run(script)
    write("in/a/data", "new")
    assert "in/a/data" in run(script, status=1).splitlines()[-1]
    write("in/a/data", "old")
    assert "is reused" in run(script)


def test_a_file_that_is_added_to_a_folder_is_refused_until_it_is_removed(run):
    script = """
        with logstep.Job("in/out", threads=1) as job:
            job.run(["in"], map=lambda folder: [(0, os.listdir(folder))])
    """
    write("in/a", "1")
    run(script)
    write("in/b", "2")
    for _ in range(2):
        assert "its `map` changed (in)" in run(script, status=1)
    os.remove("in/b")
    assert "is reused" in run(script)


def test_what_tasks_write_is_not_taken_for_input(run):
    script = """
        HERE = os.getcwd()
        def convert(task):
            source, target, folder, log = task
            os.chdir(logstep.out()), os.mkdir(folder)
            os.system(f"cp {HERE}/{source} {target}; cp {HERE}/{source} {folder}"), os.chdir(HERE)
            with open(logstep.out() / log, "a") as file: file.write("done")
            yield 0, 0
        os.makedirs("copies", exist_ok=True)
        with logstep.Job("out", threads=1) as job:
            job.run([("a", "b", "copies", "log")], map=convert)
        open("copies/summary", "w").write("all done")
    """
    write("a", "1")
    write("log", "started")
    run(script)
    for said in run(script), run(script):
        assert "is reused" in said and not warnings_in(said)


def test_a_bad_file_can_be_mended_while_nothing_is_saved(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([["data"]], map=lambda task: [(0, int(open(task[0]).read()))])))
    """
    write("data", "bad")
    run(script, status=1)
    write("data", "7")
    assert run(script).startswith("[(0, 7)]")
    assert "is reused" in run(script)


COPY = """
    import subprocess
    with logstep.Job("out", state=sys.argv[1], nodes=int(sys.argv[2]), threads=1) as job:
        read = lambda: subprocess.check_output("cat $(echo dat)a", shell=True)
        job.run(range(50), map=lambda n: [(n, read())])
"""


def test_an_earlier_result_counts_by_its_content(run):
    reader = "with logstep.Job('second', threads=1) as job: job.run(logstep.read('out'))"
    for data, nodes, said in ("old", "1", ""), ("old", "3", "reused"), ("new", "1", "`tasks`"):
        write("data", data)
        shutil.rmtree("out", ignore_errors=True)
        run(COPY, f"{data}-{nodes}", nodes)
        assert said in run(reader, status=int(data == "new"))


def test_an_old_output_does_not_pass_for_that_of_another_state_folder(run):
    write("data", "old")
    run(COPY, "first", "1")
    write("data", "new")
    os.mkdir("second")
    assert "is not this job's output" in run(COPY, "second", "1", status=1)
    os.rename("out", "aside")
    run(COPY, "second", "1")
    assert "is not this job's output" in run(COPY, "first", "1", status=1)


@pytest.mark.parametrize(
    "setup, named",
    [
        ("f = functools.update_wrapper(functools.partial(times, k=K), times)", "(f)"),
        ("f = functools.lru_cache(functools.partial(times, k=K))", "(f)"),
        ("f = (lambda k: functools.wraps(abs)(lambda n: n * k))(K)", "(k)"),
        ("f = lambda n: n * int(sys.argv[1])", "(sys.argv[1])"),
        (
            "class A: pass\nclass B(A): k = K\nf = lambda n: A.__subclasses__()[0].k",
            "(class B)",
        ),
        ("f = lambda n: getattr(sys.modules[__name__], 'k'.upper())", "(K)"),
        ("TABLE = [K]\nf = lambda n: globals()['TABLE']", "(K, TABLE)"),
        (
            "import decimal; decimal.getcontext().prec = K\nf = lambda n: decimal.Decimal(n) / 7",
            "(decimal's precision)",
        ),
        ("class Model: k = K\nf = lambda n: n * Model.k", "(class Model)"),
        ("open('data', 'w').write(str(K)); F = open('data')\nf = lambda n: F.seek(0)", "(F)"),
    ],
)
def test_a_refusal_names_what_changed(run, setup, named):
    script = (
        f"import functools\nK = int(sys.argv[1])\ndef times(n, k): return n * k\n{setup}\n"
        "with logstep.Job('out', threads=1) as job: job.run([1], map=lambda n: [(0, f(n))])"
    )
    run(script, "1")
    assert f"its `map` changed {named}" in run(script, "7", status=1)


def test_a_file_that_only_the_code_names_is_refused_even_if_the_script_has_changed_it(run):
    script = COPY.replace("shell=True)", "shell=True) or 'data'")
    write("data", "old")
    run(script + "    open('data', 'w').write('from the script')", "state", "1")
    assert "its `map` changed (data)" in run(script, "state", "1", status=1)
    write("data", "old")
    assert "is reused" in run(script, "state", "1")


@pytest.mark.parametrize(
    "use", ["open(f'chr{n}.py').read()", "importlib.import_module(f'chr{n}').K"]
)
def test_a_changed_file_that_a_function_opened_is_refused_or_read_again(run, use, monkeypatch):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    script = f"""
        import importlib
        with logstep.Job("out", threads=1, overwrite=len(sys.argv) > 1) as job:
            print(list(job.run([1], map=lambda n: [(0, {use})])))
    """
    # The function's import will replace a compiled copy that is out of date.
    write("chr1.py", "")
    py_compile.compile("chr1.py")
    write("chr1.py", "K = 'old'")
    run(script)
    assert "is reused" in run(script)
    write("chr1.py", "K = 'newer'")
    assert "its `map` changed (chr1.py)" in run(script, status=1)
    assert "newer" in run(script, "overwrite")
    assert "is reused" in run(script)
    write("chr1.py", "K = 'old'")
    run(script, status=1)


def test_a_step_is_done_again_when_the_files_that_an_earlier_one_wrote_for_it_change(run):
    script = """
        def make(n):
            with open(logstep.out() / f"made{n}", "w") as file: file.write(sys.argv[1] * 1_000_000)
            yield n, f"made{n}"
        with logstep.Job("out", threads=1, overwrite=True) as job:
            paths = job.run([1], map=make)
            print(list(job.run(paths, map=lambda pair: [(0, open(paths.files / pair[1]).read(3))])))
            sys.exit(3)
    """
    run(script, "old", status=3)
    assert run(script, "new", status=3).startswith("[(0, 'new')]")
    assert run(script, "new", status=3).count("is reused") == 2


@pytest.mark.parametrize("task, path", [("'s'", "in/chrs.txt"), ("1", "in/chr1.txt")])
def test_a_change_in_a_file_whose_path_is_built_for_a_program_is_refused(run, task, path):
    script = f"""
        import subprocess
        def read(it): yield 0, subprocess.check_output(["cat", f"in/chr{{it}}.txt"])
        with logstep.Job("out", threads=1) as job: job.run([{task}], map=read)
    """
    write(path, "old")
    run(script)
    write("in/other.txt", "new")
    assert not warnings_in(run(script))
    write(path, "new")
    assert f"its `map` changed ({path})" in run(script, status=1)


def test_a_change_inside_a_ufunc_is_refused(run):
    script = """
        import numpy
        f = numpy.frompyfunc(lambda n: n + 1, 1, 1)
        with logstep.Job("out", threads=1) as job:
            job.run([1], map=lambda n: [(0, f(n))])
    """
    run(script)
    assert "reused" in run(script)
    assert "its `map` changed (f)" in run(script.replace("n + 1", "n + 2"), status=1)


def test_a_set_that_a_function_goes_through_in_another_order_is_refused(run, monkeypatch):
    script = """
        WORDS = set("abcdefghij")
        with logstep.Job("out", threads=1) as job:
            job.run(["face"], map=lambda text: [(0, [word in text for word in WORDS])])
    """
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    run(script)
    monkeypatch.setenv("PYTHONHASHSEED", "2")
    assert "its `map` changed (the order of sets)" in run(script, status=1)


def test_work_that_depends_on_the_hashes_of_strings_is_not_mixed(run, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    script = "with logstep.Job('out') as job: job.run('ab', map=lambda it: [(hash(it), 0)])"
    assert "PYTHONHASHSEED" in run(script)
    assert "its `map` changed (hash())" in run(script, status=1)


def test_an_empty_output_folder_is_filled_and_one_that_has_lost_a_part_is_refused(run):
    write("data", "old")
    os.mkdir("out")
    run(COPY, "state", "1")
    os.remove("out/part-00000")
    assert "out/part-00000 is missing" in run(COPY, "state", "1", status=1)


def test_a_file_that_the_first_release_has_noted_for_a_step_is_still_compared(run):
    script = """
        with logstep.Job("out", unwatched=True, assume_unchanged="unwatched files") as job:
            job.run(["data"], map=lambda path: [(0, open(path).read())])
    """
    write("data", "1\n"), run(script)
    (records,) = Path("out.state/inputs").glob("step-1-*")
    page = '[16777216, [["data", "data", "4355a46b19d348dc", "4355a46b19d348dc", false]]]'
    write(records / "files-0", page)
    assert "is reused" in run(script)
    write("data", "2\n")
    assert "its `map` changed (data)" in run(script, status=1)


def test_the_padding_of_long_doubles_does_not_count(run):
    script = """
        import numpy
        data = numpy.ones(4, numpy.longdouble)
        if numpy.finfo("g").nmant == 63:
            data.view("u1")[15] = int(os.environb[b"PADDING"])
        first = data[0]
        data[1] = float(os.environb[b"VALUE"])
        with logstep.Job("out") as job:
            job.run([0], map=lambda n: [(n, float(data[n] + first))])
    """
    for padding, value, status in (1, 1, 0), (2, 1, 0), (2, 2, 1):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PADDING", str(padding)), patch.setenv("VALUE", str(value))
            run(script, status=status)


def test_nor_does_the_id_that_xarray_gives_an_open_file(run):
    """The tests do not have that package, so this class has the attributes of its own."""
    manager = "class CachingFileManager:\n def __init__(self): self._args, self._kwargs = ('t.nc',), {}"
    write("site-packages/xarray/backends.py", manager)
    script = """
        sys.path.append("site-packages")
        from xarray.backends import CachingFileManager
        data = CachingFileManager()
        data._manager_id = os.urandom(8)
        with logstep.Job("out") as job:
            job.run([0], map=lambda n: [(n, bool(data))])
    """
    write("t.nc", "old")
    run(script), run(script)
    write("t.nc", "new")
    assert "changed (data" in run(script, status=1)


class Differs(Exception):
    """An unchanged script has been refused."""


@pytest.mark.xfail(strict=True, raises=Differs, reason="a function may use the time")
def test_nor_does_the_time_that_a_model_took_to_fit(start, run):
    script = """
        model = {"slope": 2, "fit_time": time.time()}
        predict = lambda model, n: n * model["slope"]
        with logstep.Job("out") as job:
            job.run([0], map=lambda n: [(n, predict(model, n))])
    """
    run(script)
    if "its `map` changed" in start(script).communicate(timeout=120)[1]:
        raise Differs
