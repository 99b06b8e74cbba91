"""A task writes only into its own folders, and its files count whole and once."""

import os
import re
import shutil
import sqlite3
import subprocess
from pathlib import Path

import logstep
import pytest
from conftest import files_in
from test_faults import await_true, processes_in_this_folder, ran
from test_lead import assert_ends, launch  # noqa: F401
from test_reruns import write

TWO_STEPS = """
    def fit(n):
        print(n, file=open("ran", "a"))
        (logstep.out() / "deep/er").mkdir(parents=True)
        (logstep.out() / f"deep/er/{n}\\tmodel").write_text("old" * 40_000 * n)
        os.system(f'printf {n} >"$LOGSTEP_OUT/{n}.txt"')
        yield n % 2, n
    def gather(key, numbers):
        with open(logstep.out() / f"group{key}", "w") as file: print(numbers, file=file)
        return numbers
    def measure(pair):
        sizes = [(models.files / f"deep/er/{n}\\tmodel").stat().st_size for n in pair[1]]
        (logstep.out() / "of").mkdir()
        (logstep.out() / f"of/{pair[0]}").write_text((models.files / f"group{pair[0]}").read_text())
        yield pair[0], sum(sizes)
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        models = job.run(range(4), map=fit, reduce=gather)
        if os.path.exists("stop"): sys.exit(3)
        job.run(models, map=measure)
"""
ANSWER = {"of": True, "of/0": b"[0, 2]\n", "of/1": b"[1, 3]\n"}


def verifies():
    return subprocess.run(["logstep", "verify", "out"], check=False).returncode == 0


@pytest.mark.parametrize("options", ["serial=True", "nodes=3, threads=2", "unwatched=True"])
def test_a_steps_files_reach_the_next_step_and_the_last_ones_the_output(run, options):
    run(TWO_STEPS.replace("threads=1", options))
    assert list(logstep.read("out")) == [(0, 240_000), (1, 480_000)]
    assert logstep.read("out").files == Path("out/files").absolute()
    assert files_in("out/files") == ANSWER and verifies()
    assert Path("out.state/step-1/files/3.txt").read_text() == "3"
    write("out/files/of/0", "[0, 3]\n")
    assert not verifies()


def test_a_rerun_makes_none_again_and_overwrite_replaces_all(run):
    run(TWO_STEPS)
    assert run(TWO_STEPS).count("is reused") == 2 and len(ran()) == 4
    assert "is kept" not in run(TWO_STEPS.replace('"of', '"by'), "--overwrite")
    assert set(files_in("out/files")) == {"by", "by/0", "by/1"} and verifies()
    assert [it.name for it in Path("out.state/replaced").glob("*/*")] == ["checksums.tsv"]


def test_many_files_are_published(run):
    script = """
        def make(n): yield n, (logstep.out() / str(n)).write_text(str(n))
        with logstep.Job("out", threads=2) as job: job.run(range(100), map=make)
    """
    run(script), run(script)
    assert files_in("out/files") == {str(n): b"%d" % n for n in range(100)} and verifies()


def test_overwrite_deletes_no_file_of_the_users_among_them(run):
    run(TWO_STEPS), write("out/files/of/notes", "mine")
    assert "did not write files/of/notes" in run(TWO_STEPS, "--overwrite", status=1)


@pytest.mark.parametrize(
    "use", ["open('out/files/of/0').read(), job.run([(0, 0)])", "job.run([0], map=read)"]
)
def test_nor_one_that_the_new_run_reads(run, use):
    run(TWO_STEPS)
    script = f"""
        def read(n): yield n, open("out/files/of/0").read()
        with logstep.Job("out", overwrite=True) as job: {use}
    """
    assert "would delete the input" in run(script, status=1) and files_in("out/files") == ANSWER


@pytest.mark.parametrize("damage", ["rm", "truncate -s 1", "sed -i y/0/7/"])
def test_a_step_whose_file_is_damaged_is_done_again(run, damage):
    write("stop", ""), run(TWO_STEPS, status=3), os.remove("stop")
    assert not os.system(f"{damage} out.state/step-1/files/group0")
    assert "is damaged, so that step is done again" in run(TWO_STEPS)
    assert files_in("out/files") == ANSWER


def test_a_file_that_the_script_has_moved_away_is_missed_and_made_again(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            made = job.run([0], map=lambda n: [(n, (logstep.out() / "a").write_text("x"))])
            os.path.exists("go") or os.rename(made.files / "a", "ran")
    """
    assert "files/a is missing" in run(script, status=1) and not os.path.exists("out")
    write("go", ""), run(script)
    assert files_in("out/files") == {"a": b"x"}


def test_another_jobs_output_counts_by_its_files_too(run):
    maker = """
        with logstep.Job("first", overwrite=True) as job:
            job.run([0], map=lambda n: [(n, (logstep.out() / "a").write_text(sys.argv[1]))])
    """
    reader = """
        first = logstep.read("first")
        with logstep.Job("out") as job:
            job.run([0], map=lambda n: [(n, (first.files / "a").read_text())])
    """
    run(maker, "old"), run(reader), run(maker, "old")
    assert "is reused" in run(reader)
    run(maker, "new")
    assert "its `map` changed (first)" in run(reader, status=1)


@pytest.mark.parametrize(
    "step",
    ["map=make", "map=make, chunksize=2", "map=lambda n: [(n, n)], reduce=lambda n, _: make(n)"],
)
def test_two_calls_may_not_use_one_name(run, step):
    script = f"""
        def make(n):
            (logstep.out() / "d").mkdir(), (logstep.out() / NAME).write_text(str(n))
            return [(n, os.listdir(logstep.out() / "d"))]
        with logstep.Job("out", threads=1) as job: job.run(range(2), {step})
    """
    assert "d/same" in run(script.replace("NAME", "'d/same'"), status=1)
    assert not os.path.exists("out")
    shutil.rmtree("out.state"), run(script.replace("NAME", "f'd/{n}'"))
    assert files_in("out/files") == {"d": True, "d/0": b"0", "d/1": b"1"}
    assert "'0', '1'" not in str(list(logstep.read("out")))


@pytest.mark.parametrize("step", ["map=make, chunksize=3", "map=pair, reduce=make"])
@pytest.mark.parametrize(
    "starts", ["os.system(command)", "subprocess.run(command, shell=True, env={**os.environ})"]
)
def test_the_programs_of_each_task_and_key_have_its_folder(run, step, starts):
    script = f"""
        import subprocess
        def pair(n): yield n, n
        def make(n, *_):
            command = 'printf %d >"$LOGSTEP_OUT/%s"' % (n, NAME)
            {starts}
            return [(n, SEEN)]
        with logstep.Job("out", nodes=1, threads=1) as job: job.run(range(3), {step})
    """
    assert "same" in run(script.replace("NAME", "'same'").replace("SEEN", "0"), status=1)
    assert not os.path.exists("out")
    shutil.rmtree("out.state")
    run(script.replace("NAME", "n").replace("SEEN", "os.listdir(logstep.out())"))
    assert files_in("out/files") == {"0": b"0", "1": b"1", "2": b"2"}
    assert re.findall(r"\['.*?\]", str(list(logstep.read("out")))) == ["['0']", "['1']", "['2']"]


KEEPS_A_FOLDER = """
    import multiprocessing
    first_folder = functools.lru_cache(logstep.out)
    pool = functools.lru_cache(lambda: multiprocessing.Pool(1))
    def save(n, folder=None):
        os.makedirs(folder := folder or logstep.out(), exist_ok=True)
        (folder / str(n)).write_text("x")
    def make(n): yield n, {saves}
    with logstep.Job("out", nodes=1, threads=1, {options}) as job: job.run(range(3), map=make)
"""


@pytest.mark.parametrize("saves", ["save(n, first_folder())", "pool().apply(save, [n])"])
@pytest.mark.parametrize("options", ["", "host_path='.'", "unwatched=True"])
def test_no_file_is_lost_in_the_folder_of_an_earlier_call(start, saves, options):
    script = start(KEEPS_A_FOLDER.format(saves=saves, options=options))
    said = script.communicate(timeout=120)[1]
    assert script.returncode == 0, said
    # The attempt is refused, and the next has a new worker.
    assert files_in("out/files") == {"0": b"x", "1": b"x", "2": b"x"}


def test_a_step_that_leaves_no_file_has_an_empty_folder(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            first = job.run([(0, 0)])
            second = job.run([1], map=lambda n: [(n, os.listdir(first.files))])
            print(os.listdir(first.files), *second)
    """
    for _ in range(2):
        assert run(script).startswith("[] (1, [])")


def test_the_script_itself_has_no_such_folder():
    with pytest.raises(RuntimeError, match="for the functions of a step"):
        logstep.out()


def test_each_call_finds_an_empty_folder_for_temporary_files_which_is_thrown_away(run):
    run("""
        import tempfile
        def work(n):
            folder = tempfile.gettempdir()
            yield n, (folder, os.listdir(folder), os.system('echo x >"$TMPDIR/scratch"'))
        with logstep.Job("out", nodes=1, threads=1) as job: job.run(range(3), map=work)
    """)
    folders = [it for _, (it, *rest) in logstep.read("out") if rest == [[], 0]]
    assert len(folders) == 3
    await_true(lambda: not any(map(os.path.exists, folders)))


@pytest.mark.parametrize("options", ["", "unwatched=True"])
@pytest.mark.parametrize(
    "opened",
    [
        "open(path, 'w')",
        "gzip.open(path, 'w')",
        "h5py.File(path, 'w')",
        "numpy.memmap(path, mode='w+', shape=9)",
    ],
)
def test_a_call_fails_that_leaves_one_of_its_files_open(run, opened, options):
    script = f"""
        import gzip, h5py, numpy
        kept = functools.lru_cache(lambda path: {opened})
        def work(n): yield n, id(kept(logstep.out() / "table"))
        with logstep.Job("out", {options}) as job: job.run([0], map=work)
    """
    assert "leaves table open" in run(script, status=1)


HALTS = """
    import sqlite3
    def wait():
        open("ran", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
    def make(f, mode):
        with open(f, mode) as file: file.write("a"), file.flush(), wait(), file.write("b")
    def task(n):
        f = {folder} / "f"
        {body}
        yield n, open(f).read()
    with logstep.Job("out", threads=1) as job: print(list(job.run([0], map=task)))
"""


@pytest.mark.parametrize(
    "folder", ["logstep.out()", "__import__('pathlib').Path(os.environ['TMPDIR'])"]
)
@pytest.mark.parametrize(
    "body",
    [
        "f.exists() or make(f, 'w')",
        "f.exists() or make(f, 'w+')",
        "make(f, 'a')",
        "try: make(f, 'x')\n        except FileExistsError: pass",
        "try: open(f).close()\n        except FileNotFoundError: make(f, 'w')",
        "f.unlink(missing_ok=True), make(f, 'w')",
        "it = sqlite3.connect(f.with_name('db')); it.execute('create table t(v)')\n"
        "        it.execute('insert into t values (1)'), make(f, 'w'), it.commit(), it.close()",
    ],
)
def test_the_half_file_of_a_killed_attempt_is_never_seen(start, run, folder, body):
    first = start(script := HALTS.format(folder=folder, body=body))
    await_true(Path("ran").exists), first.kill()
    await_true(lambda: not processes_in_this_folder()), write("go", "")
    assert "[(0, 'ab')]" in run(script)
    assert files_in("out/files").get("f") == (b"ab" if "out()" in folder else None)


@pytest.mark.parametrize("has_opened", [False, True])
def test_a_task_that_wakes_after_its_step_changes_no_file(launch, has_opened):  # noqa: F811
    script = f"""
    import mmap
    def halt(path):
        "Names its node and its host, and then waits and writes in ways that need no tracer."
        node = open("/proc/self/status").read().split("TracerPid:")[1].split()[0]
        engine = open("/proc/%s/stat" % node).read().split()[3]
        bell, cell = os.open("signs/bell", os.O_RDWR), bytearray(1)
        halted = mmap.mmap(os.open("signs/halted", os.O_RDWR), 0)
        woke = mmap.mmap(os.open("signs/woke", os.O_RDWR), 0)
        if {has_opened}:
            path.write_text("?")
            with open(path, "r+") as file: cell = mmap.mmap(file.fileno(), 1)
        halted[:] = (node + " " + engine).ljust(32).encode()
        os.read(bell, 1)
        cell[:], woke[:] = b"L", b"!"
        return True
    def has_halted(): return open("signs/halted").read().strip()
    def work(n):
        path = logstep.out() / str(n)
        woke = os.environ["HOST"] == "2" and not has_halted() and halt(path)
        while not (woke or has_halted()): time.sleep(0.01)
        path.write_text("late" if woke else "a")
        yield 0, 1
    how = dict(start_wait="120s", suspect_after="5s", host_var="HOST", nodes=1)
    with logstep.Job("out", **how, **options) as job: job.run(range(9), map=work)
    """
    write("signs/halted", " " * 32), write("signs/woke", " "), os.mkfifo("signs/bell")
    scripts = launch("", script=script)
    await_true(lambda: Path("signs/halted").read_text().strip())
    node, engine = Path("signs/halted").read_text().split()
    subprocess.run(["kill", "-STOP", engine, node], check=True)
    assert_ends(scripts[:2], [0, 0], 1)
    with open("signs/bell", "r+b", buffering=0) as bell:
        bell.write(b"!")
    await_true(lambda: Path("signs/woke").read_text() == "!")
    subprocess.run(["kill", "-CONT", node, engine], check=True)
    assert_ends(scripts[2:], [0], 1)
    cells = {str(n): b"a" for n in range(9)}
    assert files_in("out/files") == cells == files_in("out.state/step-1/files")


# Each with the path that the refusal names. `d/a` and `table` are there, and `link` leads to `d`.
CHANGES = [
    ("open(f'd/{n}', 'w').write('x')", "d/0"),
    ("os.path.exists('d/0') or open('d/0', 'x').write('x')", "d/0"),
    ("open('table', 'w').write('row')", "table"),
    ("open('table', 'w').truncate(100 << 20)", "table"),
    ("open('table', 'a').write('row')", "table"),
    ("open('table', 'r+b').write(b'x')", "table"),
    ("open('table').read(), open('table', 'w').write('more')", "table"),
    ("open('table').read(), os.remove('table')", "table"),
    ("os.path.getsize('d/a'), open('d/a', 'a').write('more')", "d/a"),
    ("os.rename('d/a', 'd/b')", "d/"),
    ("os.makedirs('d/logs/align')", "d/logs"),
    ("os.mkdir('scratch'), shutil.copy('table', 'scratch'), shutil.rmtree('scratch')", "scratch"),
    ("os.utime('table')", "table"),
    ("numpy.memmap('table', mode='r+').fill(1)", "table"),
    ("h5py.File('result.h5', 'w').close()", "result.h5"),
    ("sqlite3.connect('db').executescript('pragma journal_mode=wal; create table t(x)')", "db"),
    ("logging.FileHandler('log').emit(logging.makeLogRecord({}))", "log"),
    ("with contextlib.suppress(OSError): open('d/0', 'w')", "d/0"),
    ("os.system('echo old >draft; mv draft chunk')", "draft"),
    ("os.system('echo row >>table')", "table"),
    ("os.system('echo x | tee -a table')", "table"),
    ("os.system('echo | tee link/0')", "/0"),
    ("os.system('echo x 2>d/a >&2')", "d/a"),
    ("os.system('echo | split - $(echo d | rev)/0')", "d/0aa"),
    ("os.system('install -t d table')", "d/table"),
    ("os.system('cp table copy; cp table d')", "copy"),
    ("os.system('ls d/*; touch d/made')", "d/made"),
    ("os.system('chmod +x table')", "table"),
    ("os.system('gzip table')", "table.gz"),
    ("os.system('sed -i s/o/n/ table')", "sed"),
    ("os.system('rm -f d/*')", "d/a"),
    ("os.system('rm -r d')", "d/a"),
    ("multiprocessing.Pool(1).map(os.remove, ['table'])", "table"),
    ("(it := threading.Thread(target=os.remove, args=['table'])).start(), it.join()", "table"),
    ("open(first.files / 'a', 'a').write('more')", "files/a"),
    ("open(first.files / 'a.fai', 'w').write('index')", "files/a.fai"),
]
CHANGING = """
    import contextlib, h5py, logging, multiprocessing, numpy, shutil, sqlite3, threading
    def change(n):
        {}
        yield n, n
    with logstep.Job("out", threads=1) as job:
        first = job.run([0], map=lambda n: [(n, (logstep.out() / "a").write_text("x"))])
        job.run([0], map=change)
"""


@pytest.mark.parametrize("change, path", CHANGES)
def test_any_other_change_fails_the_task_before_it_happens(run, change, path):
    write("d/a", "old"), write("table", "old"), os.symlink("d", "link")
    before, mode = files_in(), os.stat("table").st_mode
    said = run(script := CHANGING.format(change), status=1)
    assert any(path in it for it in re.findall(r"(?:may not change|could open) (\S+)", said)), said
    assert "logstep.out()" in said and "host_path" in said
    assert files_in() == before and os.stat("table").st_mode == mode
    assert files_in("out.state/step-1/files") == {"a": b"x"} and not os.path.exists("out")
    if "first.files" not in change:
        # That is no change of the job's.
        vouched = script.replace("threads=1", "threads=1, host_path='.'")
        assert "step 1 is reused" in run(vouched)
        assert "step 2 is reused" in run(vouched)


def test_a_link_to_a_keys_own_file_is_published_as_a_copy(run):
    run("""
        def train(key, _):
            (folder := logstep.out() / str(key)).mkdir()
            (folder / "last").write_text(str(key))
            (folder / "best").symlink_to(folder / "last")
        with logstep.Job("out", threads=1) as job:
            job.run([(key, None) for key in range(40)], reduce=train)
    """)
    assert all(Path(f"out/files/{key}/best").read_text() == str(key) for key in range(40))


def test_tasks_may_read_a_database_even_by_the_scripts_connection(run):
    sqlite3.connect("db").executescript("create table t as select 7")
    run("""
        import sqlite3
        db = sqlite3.connect("db")
        def ask(n):
            yield n, (db if n else sqlite3.connect("db")).execute("select * from t").fetchone()
        with logstep.Job("out", threads=1) as job: job.run(range(2), map=ask)
    """)
    assert list(logstep.read("out")) == [(0, (7,)), (1, (7,))]


INHERITS = """
    import logging, subprocess
    {above}
    def task(n):
        {write}
        yield n, n
    with logstep.Job("out", threads=1) as job:
        {before}
        job.run(range(2), map=task)
"""


@pytest.mark.parametrize(
    "above, before, write",
    [
        ("", "sys.stdout = open('rows', 'w')", "print('row')"),
        ("", "sys.stdout = open('rows', 'w+')", "print('row')"),
        ("sys.stdout = open('rows', 'a')", "", "sys.stdout.buffer.write(b'row')"),
        (
            "",
            "sys.stdout = open('rows', 'w')",
            "subprocess.call(['echo', 'row'], stdout=sys.stdout)",
        ),
        ("", "os.dup2(os.open('rows', os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 1)", "print('row')"),
        ("logging.basicConfig(filename='rows', filemode='w')", "", "logging.error('row')"),
    ],
)
def test_nor_may_a_task_write_to_a_file_that_the_script_has_open(run, above, before, write):
    script = INHERITS.format(above=above, before=before, write=write)
    assert "may not write to rows" in run(script, status=1) and Path("rows").read_text() == ""
    run(script.replace("threads=1", "threads=1, host_path='rows'"))
    assert Path("rows").read_text().count("row") == 2


@pytest.mark.parametrize(
    "above, write",
    [
        ("logging.basicConfig(filename='rows')", "logging.error('a row')"),
        ("sys.stderr = open('rows', 'w')", "print('a row', file=sys.stderr)"),
        ("sys.stderr = open('rows', 'w')", "sys.stderr.writelines(['a row'])"),
        ("sys.stderr = open('rows', 'w')", "sys.stderr.buffer.write(b'a row')"),
        ("sys.stderr = open('rows', 'w')", "subprocess.call(['echo', 'a row'], stdout=sys.stderr)"),
    ],
)
def test_but_for_a_log(run, above, write):
    run(script := INHERITS.format(above=above, before="", write=write))
    assert Path("rows").read_text().count("a row") == 2
    assert "step 1 is reused" in run(script) + Path("rows").read_text()


def test_a_file_that_it_does_not_write_to_may_be_open(run):
    run(INHERITS.format(above="sys.stdout = open('rows', 'w')", before="print('head')", write="0"))
    assert Path("rows").read_text() == "head\n"


FILLS = """
    open("array", "wb").write(bytes(2))
    def fill(n):
        assert n == 0 or os.path.exists("go")
        with open("array", "r+b") as array: array.seek(n), array.write(b"x")
        yield n, n
    options = dict(threads=1, keep_going=True, overwrite="--overwrite" in sys.argv)
    with logstep.Job("out", unwatched=True, **options) as job: job.run(range(2), map=fill)
"""


@pytest.mark.parametrize("is_finished", [False, True])
def test_an_unwatched_step_is_not_returned_over_files_that_may_have_been_cleared(run, is_finished):
    is_finished and write("go", "")
    run(FILLS, status=int(not is_finished)), write("go", "")
    assert 'assume_unchanged="unwatched files"' in run(FILLS, status=1)
    for _ in range(2):
        assert "is reused" not in run(FILLS, "--overwrite") and Path("array").read_text() == "xx"


def test_unless_the_user_vouches_for_them(run):
    script = FILLS.replace('open("array", "wb").write(bytes(2))', "")
    write("array", ".."), run(script, status=1), write("go", ""), write("array", "?.")
    run(script.replace("**options", "assume_unchanged='unwatched files', **options"))
    assert Path("array").read_text() == "?x"
