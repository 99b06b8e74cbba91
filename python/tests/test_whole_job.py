"""What holds within a step holds across steps too, wherever the job's files lie."""

import os
import signal
import sqlite3
import subprocess
import sys
import venv
from functools import partial
from pathlib import Path
from textwrap import dedent

import logstep
import pytest
from conftest import FIRST_LINES
from test_faults import await_true
from test_lead import ROUNDS, assert_ends, ends_of, launch  # noqa: F401

# The file is edited once there is a sign, while neither a task nor the script has it open.
READS_TWICE = """
    def read(_=0): return [(0, open("table").read())]
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv, {options}) as job:
        first = list({first})
        open("paused", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
        job.run([(0, 0)])
        job.run(first + list({second}))
"""
BY_TASKS = "job.run([0], map=read)"


def edit_midway(start, script, text):
    Path("table").write_text("old")
    started = start(script)
    await_true(Path("paused").exists)
    Path("table").write_text(text), Path("go").touch()
    return ends_of([started])


@pytest.mark.parametrize(
    "first, second", [(BY_TASKS, BY_TASKS), ("read()", BY_TASKS), (BY_TASKS, "read()")]
)
def test_an_input_that_is_edited_between_two_readings_stops_the_job(start, run, first, second):
    script = READS_TWICE.format(first=first, second=second, options="")
    statuses, said = edit_midway(start, script, "new")
    assert statuses == [1] and "has read two versions" in said and "table" in said
    run(script, status=1)
    assert not os.path.exists("out")
    run(script, "--overwrite")
    assert list(logstep.read("out")) == [(0, "new")] * 2


@pytest.mark.parametrize(
    "text, options", [("old", ""), ("new", "assume_unchanged='table'"), ("new", "unwatched=True")]
)
def test_but_not_if_it_is_as_before_or_the_user_says_so(start, text, options):
    script = READS_TWICE.format(first=BY_TASKS, second=BY_TASKS, options=options)
    statuses, said = edit_midway(start, script, text)
    assert statuses == [0], said


@pytest.mark.parametrize("is_own", [False, True])
def test_a_link_may_be_pointed_elsewhere_only_by_the_job(start, is_own):
    Path("a").write_text("old"), Path("b").write_text("new"), os.symlink("a", "table")
    second = "os.system('ln -sf b table') or read() and " * is_own + BY_TASKS
    started = start(READS_TWICE.format(first=f"read() and {BY_TASKS}", second=second, options=""))
    await_true(Path("paused").exists)
    is_own or os.system("ln -sf b table"), Path("go").touch()
    statuses, said = ends_of([started])
    assert (statuses, "has read two versions" in said) == ([int(not is_own)], not is_own), said


def test_nor_is_a_file_edited_that_the_script_has_written(start):
    first = f"open('table', 'w').write('own') and {BY_TASKS}"
    script = READS_TWICE.format(first=first, second=BY_TASKS, options="")
    assert edit_midway(start, script, "new")[0] == [1]


USES_TWICE = """
    import warnings
    def put(path, text="own"): return open(path, "w").write(text)
    def in_a_task(call): job.run([0], map=lambda n: [(n, call())])
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        {before}
        in_a_task(lambda: {use})
        open("paused", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
        {between}
        in_a_task(lambda: {use})
"""
READS = "open('d/a').read()"


def change_midway(start, change, use, before="", between=""):
    os.mkdir("d"), Path("d/a").write_text("old"), Path("tool.py").write_text("print(1)")
    started = start(script := USES_TWICE.format(before=before, use=use, between=between))
    await_true(Path("paused").exists)
    os.system(change), Path("go").touch()
    return script, *ends_of([started])


@pytest.mark.parametrize(
    "parts",
    [
        ("echo new >d/b", "open('d/b').read()", "put('d/b')"),
        ("echo 'print(2)' >tool.py", "os.popen(sys.executable + ' tool.py').read()"),
        ("rm d/a", "os.popen('cat d/a').read()"),
        ("touch d/mask", "os.path.exists('d/mask')"),
        ("touch d/b", "len(os.listdir('d'))"),
        ("touch d/b", "len(os.listdir('d'))", "", "put('d/c')"),
        ("echo more >>d/a", "os.path.getsize('d/a')"),
    ],
)
def test_nor_is_anything_else_changed_that_two_steps_use(start, run, parts):
    script, statuses, said = change_midway(start, *parts)
    assert statuses == [1] and "has read two versions" in said
    run(script, status=1), run(script, "--overwrite")


LISTS = "os.listdir('d')"


@pytest.mark.parametrize("by_tasks", [(0, 1), (1, 0)])
def test_nor_a_folder_that_both_the_script_and_tasks_list(start, by_tasks):
    uses = [f"in_a_task(lambda: {LISTS})" if it else LISTS for it in by_tasks]
    _, statuses, said = change_midway(start, "touch d/b", "0", *uses)
    assert statuses == [1] and "now has the entry b" in said


def test_but_all_may_list_the_folder_of_the_scripts_log():
    os.mkdir("d"), Path("go").touch()
    script = USES_TWICE.format(before=LISTS, use=LISTS, between=LISTS)
    Path("job.py").write_text(FIRST_LINES + dedent(script))
    for _ in range(2):
        assert not os.system(f"{sys.executable} job.py >d/said 2>&1"), Path("d/said").read_text()


def test_nor_a_file_that_the_script_reads_and_then_rewrites(start):
    _, statuses, said = change_midway(start, "echo new >d/a", READS, "", f"put('d/a', {READS})")
    assert statuses == [1] and "has read two versions" in said


@pytest.mark.parametrize(
    "parts",
    [
        (":", READS, "put('d/a')", "put('d/a', 'next')"),
        (":", READS, "", f"put('d/a', {READS} + '+')"),
        (":", READS, "os.link('d/a', 'b')", "put('b')"),
        (":", READS, "held = open('d/a', 'w', 1); print(1, file=held)", "print(2, file=held)"),
        (":", READS, "held = open('d/a', 'w')", "print(2, file=held), held.close()"),
        (":", READS, "", "os.system('mkdir e; echo new >e/a; mv d old; mv e d')"),
        (":", "(os.path.exists('d/b'), os.listdir('d'))", "", "put('d/b')"),
        (":", "os.listdir('d')", "", "os.rename('d/a', 'd/b')"),
        (":", "os.listdir('d')", "", "with logstep.Job('d/inner') as it: it.run([(0, 0)])"),
        ("touch d/b", "0", LISTS, f"{LISTS}, in_a_task(lambda: {LISTS})"),
        (":", LISTS, f"{LISTS}, __import__('logging').basicConfig(filename='d/said')", LISTS),
        ("touch d/a", "os.path.getsize('d/a')"),
        ("touch d/.a.swp", "len(os.listdir('d')) > 0"),
        ("touch slurm-2.out", "os.popen(sys.executable + ' tool.py').read()"),
        ("echo '# A note.' >>job.py", "warnings.warn('mind')"),
    ],
)
def test_but_the_script_may_change_its_own_and_others_may_do_chores(start, parts):
    _, statuses, said = change_midway(start, *parts)
    assert statuses == [0], said


def test_a_damaged_record_of_the_scripts_bars_no_step(run):
    run(script := "with logstep.Job('out') as job: job.run([(0, 0)]), sys.exit(3)", status=3)
    os.truncate("out.state/script/id", 3)
    run(script, status=3)


@pytest.mark.parametrize("damage", ["rm", "sed -i y/0123456789/1234567891/"])
def test_nor_does_one_that_is_gone_or_is_still_json(run, damage):
    script = """
        with logstep.Job("out", threads=1) as job:
            open("table").read(), job.run([(0, 0)])
            sys.exit(3)
    """
    Path("table").write_text("old"), run(script, "word", status=3)
    assert not os.system(f"{damage} out.state/script/* out.state/inputs/*/*")
    for text, status, words in ("old", 3, "step 1 is reused"), ("new", 1, "(table)"):
        Path("table").write_text(text)
        assert words in run(script, "word", status=status)


@pytest.mark.parametrize("damage", ["rm", "sed -i s/114,111/115,111/g", "truncate -s 60"])
def test_damage_to_the_list_of_a_scripts_files_lets_it_add_no_row_twice(run, damage):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)])
            old = open("rows").read()
            open("rows", "w").write(old + "row")
    """
    Path("rows").touch(), run(script)
    assert not os.system(f"{damage} out.state/written/*")
    assert "the script takes up rows" in run(script, status=1) and Path("rows").read_text() == "row"


FILLS_A_TABLE = """
    with logstep.Job("{place}out", threads=1) as job:
        {first}
        job.run([(0, 0)])
        open("{place}table", "a").write("row")
"""


def test_a_script_that_changes_its_folder_adds_no_row_twice(run):
    os.mkdir("results")
    run(script := FILLS_A_TABLE.format(place="", first="os.chdir('results')"))
    assert "the script takes up results/table" in run(script, status=1)
    assert Path("results/table").read_text() == "row"


def test_nor_one_whose_output_lies_among_temporary_files(run, tmp_path_factory, monkeypatch):
    project = tmp_path_factory.mktemp("scratch") / "project"
    project.mkdir(), monkeypatch.setenv("TMPDIR", str(project.parent))
    run(script := FILLS_A_TABLE.format(place=f"{project}/", first=""))
    assert "the script takes up" in run(script, status=1)
    assert (project / "table").read_text() == "row"


@pytest.mark.parametrize("holder", ["TMPDIR", "prefix"])
def test_its_data_is_compared_if_that_does_or_lies_in_pythons_prefix(tmp_path, monkeypatch, holder):
    os.mkdir("data"), os.mkdir("run"), Path("data/table").write_text("old")
    python = sys.executable
    if holder == "TMPDIR":
        monkeypatch.setenv("TMPDIR", str(tmp_path)), monkeypatch.chdir("run")
    else:
        venv.create(".", symlinks=True, system_site_packages=True)
        python = "bin/python"
    Path("job.py").write_text(
        f"import logstep, tempfile\nopen('{tmp_path}/data/table').read()\n"
        "with tempfile.TemporaryDirectory() as it: open(it + '/a', 'a').write('scratch')\n"
        "with logstep.Job('out', threads=1) as job: job.run([(0, 0)])"
    )
    run = partial(subprocess.run, [python, "job.py"], capture_output=True, text=True)
    for _ in range(2):
        assert not (done := run()).returncode, done.stderr
    (tmp_path / "data/table").write_text("new")
    assert "data/table" in run().stderr


def test_only_the_first_host_writes_to_a_file_that_was_opened_above_the_block(launch):  # noqa: F811
    Path("table").write_text("given"), Path("rows").touch()
    script = "    rows = open('rows', 'r+')" + ROUNDS
    scripts = launch("rows.seek(0, 2), rows.write('x'), rows.flush()", script=script)
    assert_ends(scripts, [0, 0, 0], "given")
    assert Path("rows").read_text() == "xx"


@pytest.mark.parametrize("use, rows", [("insert into t values (1)", 2), ("select * from t", 0)])
def test_or_to_such_a_database_which_all_may_read(launch, use, rows):  # noqa: F811
    Path("table").write_text("given")
    # While this is open, the database's log stays.
    ours = sqlite3.connect("db")
    ours.executescript("pragma journal_mode=wal; create table t(x)")
    script = "    db = __import__('sqlite3').connect('db', 120); db.execute('select * from t')"
    scripts = launch(f"db.executescript('{use}')", script=script + ROUNDS)
    assert ("idle" in assert_ends(scripts, [0, 0, 0], "given")) == bool(rows)
    assert len(ours.execute("select * from t").fetchall()) == rows


def test_the_others_go_on_without_a_host_whose_script_and_workers_are_stopped(launch):  # noqa: F811
    script = """
    def work(n):
        if os.environ["HOST"] == "1" and not os.path.exists("signs/stopped"):
            os.symlink(str(os.getpid()), "signs/stopped"), os.kill(os.getpid(), 19)
        while not os.path.lexists("signs/stopped"): time.sleep(0.01)
        yield 0, n
    with logstep.Job("out", start_wait="120s", host_var="HOST", **options) as job:
        job.run(range(9), map=work)
    """
    scripts = launch("", script=script)
    await_true(lambda: os.path.lexists("signs/stopped"))
    scripts[1].send_signal(signal.SIGSTOP)
    assert_ends(scripts[::2], [0, 0], 0)
    scripts[1].send_signal(signal.SIGCONT)
    assert_ends(scripts[1:2], [0], 0)


def test_hosts_that_stand_by_leave_the_first_alone_in_a_long_step(launch):  # noqa: F811
    script = ROUNDS.replace("map=use", "map=lambda it: time.sleep(40 * it) or use(it)")
    said = assert_ends(launch("write(str(turn))", script=script), [0, 0, 0], "round\n1")
    assert "stand idle" in said and "is lost" not in said


def test_nor_is_it_taken_for_lost_while_it_goes_through_its_tasks(launch):  # noqa: F811
    script = ROUNDS.replace("[turn]", "(time.sleep(40 * it * (not host)) or it for it in [turn])")
    said = assert_ends(launch("host or write('0')", script=script), [0, 0, 0], "round\n0")
    assert "is lost" not in said


def test_it_learns_that_they_stand_by_for_a_folder_that_it_has_only_made(launch):  # noqa: F811
    clear = "host and until('d', 600), __import__('shutil').rmtree('d', True), os.mkdir('d')"
    script = ROUNDS.replace("range(2)", "range(1)").replace("**", "start_wait='600s', **")
    Path("table").write_text("given")
    assert_ends(launch(clear, script=script), [0, 0, 0], "given")
