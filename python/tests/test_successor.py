"""A script that takes a lost first host's place holds the job to what it has read so far."""

import os
from pathlib import Path

import logstep
import pytest
from test_faults import await_true
from test_lead import ends_of, launch  # noqa: F401

# The first host is lost after the first reading, and the test may edit the table before the second.
SCRIPT = """
    def read(_=0): return [(0, open("table").read())]
    with logstep.Job("out", suspect_after="5s", **options) as job:
        first = list(FIRST)
        IDLE, die(), IDLE
        open("paused", "w").close(), until("go", 600)
        job.run(first + list(SECOND))
"""
BY_TASKS = "job.run([0], map=read)"
READINGS = [(BY_TASKS, BY_TASKS), ("read()", BY_TASKS), (BY_TASKS, "read()")]


@pytest.fixture
def outcome(launch):  # noqa: F811
    def outcome(first, second, text):
        Path("table").write_text("old")
        # The lost host has then not come to record what tasks have read.
        script = SCRIPT.replace("IDLE", "0" if "job" in first else "job.run([(0, 0)])")
        script = script.replace("FIRST", first).replace("SECOND", second)
        scripts = launch("", script=script)
        await_true(lambda: scripts[0].poll() is not None and os.path.exists("paused"))
        text and Path("table").write_text(text), Path("go").touch()
        return ends_of(scripts)

    return outcome


@pytest.mark.parametrize("first, second", READINGS)
def test_an_edit_between_two_readings_stops_the_job(outcome, first, second):
    statuses, said = outcome(first, second, "new")
    assert statuses == [-9, 1, 1] and "has read two versions" in said, said
    assert not os.path.exists("out")


@pytest.mark.parametrize("first, second", READINGS)
def test_but_not_a_change_of_the_successors_own(outcome, first, second):
    extends = "job.run([(0, 0)]) and open('table', 'a').write('+') and "
    statuses, said = outcome(first, extends + second, None)
    assert statuses == [-9, 0, 0], said
    assert [it for _, it in logstep.read("out")] == ["old", "old+"]


def test_the_files_of_a_step_reach_the_next_though_the_first_host_is_lost(outcome):
    makes = "(made := job.run([0], map=lambda n: [(n, (logstep.out() / 'a').write_text('own'))]))"
    statuses, said = outcome(
        makes, "job.run([0], map=lambda n: [(n, open(made.files / 'a').read())])", None
    )
    assert statuses == [-9, 0, 0] and list(logstep.read("out")) == [(0, 3), (0, "own")], said
