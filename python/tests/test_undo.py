"""`logstep undo` brings back the steps of a job that changes files, and those files."""

import json
import os
import subprocess
from pathlib import Path

import logstep
import pytest
from test_faults import ran
from test_resumes import Refused

# Each round's task rewrites the file that the one before has made, and the script keeps a table.
ROUNDS = """
    def work(turn):
        print(turn, file=open("ran", "a"))
        before = open("cell").read() if turn else ""
        open("cell", "w").write(f"{before}old{turn}")
        assert turn != int(open("stop").read())
        yield turn, 0
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        open("table", "w").write("head")
        for turn in range(2):
            job.run([turn], map=work)
            open("table", "a").write(" row")
            if open("hold").read() == str(turn): sys.exit(3)
        job.run([0], map=lambda _: [(0, open("cell").read() + open("table").read())])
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
        assert Path("cell").read_text() == "old0old1"


def test_a_file_that_only_the_undone_run_has_made_must_go_first(run):
    steer("1"), run(ROUNDS, status=3), run(ROUNDS.replace("cell", "new"), "--overwrite", status=3)
    undo()
    assert "the run that was undone has written" in run(ROUNDS, status=1)
    os.remove("new")
    assert "step 2 is reused" in run(ROUNDS)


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


def test_an_edit_by_hand_is_not_written_over(run):
    steer("1"), run(ROUNDS, status=3), run(ROUNDS.replace("old{", "new{"), "--overwrite", status=3)
    undo(), Path("cell").write_text("my notes")
    assert "`undo` replaces are kept in" in run(ROUNDS)
    assert [it.read_text() for it in Path("out.state").glob("undone-*/**/cell")] == ["my notes"]


@pytest.mark.parametrize("limit", ["_COPIED_BYTES = 1", "_COPIED_FILES = 0", "_KEPT_FILES = 0"])
def test_a_step_is_not_reused_over_a_file_that_was_too_large_to_copy(run, limit):
    script = f"    logstep._superseded.{limit}" + ROUNDS
    steer("1"), run(script, status=3), run(script.replace("old{", "new{"), "--overwrite", status=3)
    undo()
    assert "cannot be brought back" in run(script, status=1)
    run(script, "--overwrite")
    assert list(logstep.read("out")) == [(0, "old0old1head row row")]


@pytest.mark.xfail(strict=True, raises=Refused, reason="only so much is copied")
def test_undo_brings_back_files_of_any_size(start, run):
    script = "    logstep._superseded._COPIED_BYTES = 1" + ROUNDS
    steer("1"), run(script, status=3), run(script.replace("old{", "new{"), "--overwrite", status=3)
    undo()
    if "cannot be brought back" in start(script).communicate(timeout=120)[1]:
        raise Refused


def test_a_job_is_complete_again_once_its_overwrite_has_been_given_up(run):
    script = """
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            job.run([0], map=lambda n: [(n, 0)])
    """
    stops = script.replace("n: [(n, 0)]", "n, it=os.getpid(): (os.kill(it, 15), time.sleep(600))")
    run(script), run(stops, "--overwrite", status=75), run(script)
    assert json.loads(os.popen("logstep status --json out").read())["state"] == "complete"
