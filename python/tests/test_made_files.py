"""Files that tasks have made must stay as they were left, unless the job itself changes them."""

import os
from pathlib import Path

import pytest
from test_resumes import HALF, refuses, stop_edit_and_resume
from test_whole_job import change_midway

MAKES = [
    "open(f'chunk{n}', 'w').write('old')",
    "os.system(f'echo old >draft{n}; mv draft{n} chunk{n}')",
    # Too large for a checksum.
    "open(f'chunk{n}', 'w').truncate(100 << 20)",
]
REWRITES = "printf new | dd of=chunk0 conv=notrunc status=none"


@pytest.mark.parametrize("make", MAKES)
def test_a_resume_is_refused_if_another_job_has_rewritten_one(run, make):
    said = stop_edit_and_resume(run, f"f = lambda n: {make}", lambda: os.system(REWRITES))
    assert refuses(said, "chunk0")


@pytest.mark.parametrize("make", MAKES)
def test_so_is_a_finished_step(run, make):
    Path("go").touch(), run(script := f"f = lambda n: {make}" + HALF), os.system(REWRITES)
    assert refuses(run(script, status=1), "chunk0")


@pytest.mark.parametrize("reader", ["open('d/b').read()", "in_a_task(lambda: open('d/b').read())"])
def test_and_a_job_stops_that_reads_it_later(start, reader):
    made = "in_a_task(lambda: put('d/b'))"
    _, statuses, said = change_midway(start, "printf new >d/b", "0", made, reader)
    assert statuses == [1] and "has read two versions" in said


@pytest.mark.parametrize(
    "make, chore",
    [
        (MAKES[0], "cp chunk0 copy; mv copy chunk0"),
        (MAKES[2], "chmod go= chunk0; cp -p chunk0 copy; mv copy chunk0"),
        ("open('chunk0', 'a').write('row')", "echo note >>chunk0"),
    ],
)
def test_but_not_for_a_chore(run, make, chore):
    stop_edit_and_resume(run, f"f = lambda n: {make}", lambda: os.system(chore), 0)


@pytest.mark.parametrize(
    "write",
    [
        "open('table', 'wa'[n]).write('row')",
        "open('table', ['w', 'r+'][n]).write(str(n))",
        "print(n, file=kept(), flush=True)",
    ],
)
def test_nor_if_another_task_has_gone_on_with_it(run, write):
    script = f"""
        kept = functools.lru_cache(lambda: open("table", "w"))
        with logstep.Job("out", nodes=1, threads=1) as job:
            job.run([0, 1], map=lambda n: [(n, {write})])
            job.run([0], map=lambda n: [(n, open("table").read())])
    """
    assert "step 2 is reused" in (run(script), run(script))[1]


def test_nor_if_a_later_step_has_folded_a_databases_log_into_it(run):
    script = """
        import sqlite3
        kept = functools.lru_cache(lambda: sqlite3.connect("db"))
        def fill(n):
            kept().executescript("pragma journal_mode=wal; create table t as select 1")
            yield n, n
        def read(n):
            it = sqlite3.connect("db")
            yield n, it.execute("select * from t").fetchall()
            it.close()
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=fill), job.run([0], map=read)
    """
    run(script)
    assert "step 2 is reused" in run(script)
    # Without that step, the log has all the rows.
    os.system("rm -r db* out*"), run(script := script.replace(", job.run([0], map=read)", ""))
    os.remove("db-wal")
    assert "db-wal" in run(script, status=1)


TWO_STEPS = """
    def note(n):
        with open("rows", "{mode}") as rows:
            rows.write("old")
        yield n, n
    def read(n):
        assert os.path.exists("go")
        yield n, {in_task}
    with logstep.Job("out", threads=1) as job:
        job.run([0, 1], map=note)
        print(list(job.run([0], map=read)), {in_script})
"""
READ = "open('rows').read()"


@pytest.mark.parametrize("mode", "aw")
@pytest.mark.parametrize("edit", ["sed -i s/old/new/ rows", "echo more >>rows"])
def test_a_later_step_may_not_read_an_edit_of_what_several_tasks_have_written(run, mode, edit):
    run(script := TWO_STEPS.format(mode=mode, in_task=READ, in_script=0), status=1)
    os.system(edit), Path("go").touch()
    said = run(script, status=1)
    assert "has read two versions" in said and "rows" in said
    run(script.replace("threads=1", "threads=1, assume_unchanged=['rows']"))


def test_nor_may_the_script(run):
    run(script := TWO_STEPS.format(mode="a", in_task=0, in_script=READ), status=1)
    os.system("sed -i s/old/new/ rows"), Path("go").touch()
    assert "has read two versions" in run(script, status=1)


@pytest.mark.parametrize(
    "use, chore",
    [
        (READ, "cp rows copy; mv copy rows"),
        ("os.path.exists('rows')", "echo note >>rows"),
        ("os.path.exists('rows')", "rm rows"),
        ("open('rows', 'a').write('x')", "echo note >>rows"),
    ],
)
def test_but_it_may_be_copied_or_be_a_log(run, use, chore):
    run(script := TWO_STEPS.format(mode="a", in_task=use, in_script=0), status=1)
    os.system(chore), Path("go").touch()
    run(script), run(script)
