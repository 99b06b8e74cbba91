"""`logstep undo` brings back the steps of a job, with their files."""

import json
import os
import subprocess
from pathlib import Path

import logstep
import pytest
from test_faults import await_true, ran

# Each round's task goes on from the file of the one before, and the script keeps a table.
ROUNDS = """
    def work(turn):
        print(turn, file=open("ran", "a"))
        before = (made.files / "cell").read_text() if turn else ""
        (logstep.out() / "cell").write_text(f"{before}old{turn}")
        assert turn != int(open("stop").read())
        yield turn, 0
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        open("table", "w").write("head")
        made = None
        for turn in range(2):
            made = job.run([turn], map=work)
            open("table", "a").write(" row")
            if open("hold").read() == str(turn): sys.exit(3)
        job.run([0], map=lambda _: [(0, (made.files / "cell").read_text() + open("table").read())])
"""


def steer(hold="", stop="9"):
    Path("hold").write_text(hold), Path("stop").write_text(stop), Path("ran").write_text("")


def undo():
    subprocess.run(["logstep", "undo", "out"], check=True), steer()


@pytest.mark.parametrize("old_hold, old_status", [("1", 3), ("", 0)])
@pytest.mark.parametrize("new", [{"stop": "0"}, {"hold": "0"}, {"hold": "1"}])
def test_undo_brings_back_all_steps_with_their_files(run, old_hold, old_status, new):
    steer(old_hold), run(ROUNDS, status=old_status)
    (
        steer(**new),
        run(ROUNDS.replace("old{", "new{"), "--overwrite", status=3 if "hold" in new else 1),
    )
    undo()
    for _ in range(2):
        assert "step 2 is reused" in run(ROUNDS) and not ran()
        assert list(logstep.read("out")) == [(0, "old0old1head row row")]
        assert Path("out.state/step-2/files/cell").read_text() == "old0old1"


def test_it_brings_back_any_number_of_files_and_none_of_the_undone_runs(run):
    many = ROUNDS.replace(
        "yield turn", "[(logstep.out() / f'old{n}').touch() for n in range(1100)]; yield turn"
    )
    steer("1"), run(many, status=3), run(many.replace("old{", "new{"), "--overwrite", status=3)
    undo()
    assert "step 2 is reused" in run(many) and not ran()
    assert set(os.listdir("out.state/step-2/files")) == {"cell", *(f"old{n}" for n in range(1100))}


def test_the_earlier_command_does_not_go_on_with_the_undone_runs_cache(run):
    script = """
        if "--overwrite" in sys.argv or not os.path.exists("cache"):
            with open("cache", "w") as file: file.write("old")
        os.cached = open("cache").read()
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            job.run([0], map=lambda n: [(n, n)])
            if open("hold").read(): sys.exit(3)
            job.run([0], map=lambda n: [(n, open("cache").read())])
    """
    steer("1"), run(script, status=3)
    run(script.replace('"old"', '"new"'), "--overwrite", status=3)
    undo(), run(script, status=1), os.remove("cache")
    assert "step 1 is reused" in run(script) and list(logstep.read("out")) == [(0, "old")]


def test_a_job_is_complete_again_once_its_overwrite_has_been_given_up(run):
    script = """
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            job.run([0], map=lambda n: [(n, 0)])
    """
    stops = script.replace("n: [(n, 0)]", "n, it=os.getpid(): (os.kill(it, 15), time.sleep(600))")
    run(script), run(stops, "--overwrite", status=75), run(script)
    assert json.loads(os.popen("logstep status --json out").read())["state"] == "complete"


WORDS = """
    word = sys.argv[1]
    def write(n):
        with open("parts/word", "w") as file: file.write(word)
        yield n, word
    own = ["parts", "go", "stop", "paused"]
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv, host_path=own) as job:
        first = job.run([0], map={first})
        if os.path.exists("stop"): sys.exit(3)
        open("paused", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
        {then}
"""


@pytest.mark.parametrize("then", ["job.run(first)", "pass"])
def test_a_script_that_is_between_steps_goes_no_further(start, run, then):
    script = WORDS.format(first="lambda n: [(n, word)]", then=then)
    Path("go").touch(), run(script, "old"), os.remove("go"), os.remove("paused")
    mistaken = start(script, "new", "--overwrite")
    await_true(Path("paused").exists)
    subprocess.run(["logstep", "undo", "out"], check=True), Path("go").touch()
    assert "has taken this run back" in mistaken.communicate(timeout=120)[1]
    assert mistaken.returncode == 1 and list(logstep.read("out")) == [(0, "old")]


def test_the_earlier_command_does_not_go_on_with_the_undone_tasks_files(run):
    then = "job.run(first, map=lambda it: [(it[1], open('parts/word').read())])"
    script = WORDS.format(first="write", then=then)
    os.mkdir("parts"), Path("stop").touch(), Path("go").touch()
    run(script, "old", status=3), run(script, "new", "--overwrite", status=3)
    subprocess.run(["logstep", "undo", "out"], check=True)
    assert "parts/word" in run(script, "old", status=1)
    run(script, "old", "--overwrite", status=3), os.remove("stop")
    assert "step 1 is reused" in run(script, "old")
    assert list(logstep.read("out")) == [("old", "old")]


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="see the README")
def test_undo_brings_back_the_tasks_of_an_unfinished_first_step(run):
    script = """
        def work(n):
            assert n == 0 or "--overwrite" in sys.argv or os.path.exists("go")
            yield n, sys.argv[1]
        overwrite = "--overwrite" in sys.argv
        with logstep.Job("out", threads=1, keep_going=True, overwrite=overwrite) as job:
            job.run(range(2), map=work)
            os.path.exists("go") or sys.exit(3)
    """
    run(script, "old", status=1), run(script, "new", "--overwrite", status=3)
    subprocess.run(["logstep", "undo", "out"], check=True), Path("go").touch()
    assert "going on from phase" in run(script, "old")
