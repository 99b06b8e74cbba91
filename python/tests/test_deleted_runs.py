"""A script's state folder has a `runs` that is not the engine's."""

import os
from pathlib import Path

import pytest
from test_resumes import Refused

SCRIPT = """
    with logstep.Job("out", threads=1) as job:
        job.run([0], map=lambda n: [(n, n)])
        assert os.path.exists("go")
"""


@pytest.fixture(autouse=True)
def without_runs(in_a_folder_of_its_own, run):
    run(SCRIPT, status=1), os.rename("out.state/runs", "backup"), Path("go").touch()


def test_the_refusal_names_it_and_the_job_resumes_once_it_is_restored(run):
    assert "out.state/runs/id is missing" in run(SCRIPT, status=1)
    os.rename("backup", "out.state/runs")
    assert "step 1 is reused" in run(SCRIPT)


@pytest.mark.xfail(strict=True, raises=Refused, reason="it has the job's first environment")
def test_the_job_resumes_without_it(start):
    if "is missing" in start(SCRIPT).communicate(timeout=120)[1]:
        raise Refused
