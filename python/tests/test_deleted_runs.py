"""What a script's state folder can do without."""

import os
from pathlib import Path

import pytest

SCRIPT = """
    with logstep.Job("out", threads=1) as job:
        job.run([0], map=lambda n: [(n, n)])
        assert os.path.exists("go")
"""


@pytest.fixture(autouse=True)
def half_done(in_a_folder_of_its_own, run):
    run(SCRIPT, status=1), Path("go").touch()


def test_a_refusal_names_its_records_and_the_job_resumes_once_they_are_restored(run):
    os.rename("out.state/script", "backup")
    assert "out.state/script/id is missing" in run(SCRIPT, status=1)
    os.rename("backup", "out.state/script")
    assert "step 1 is reused" in run(SCRIPT)


def test_the_job_resumes_without_any_folder_called_runs(run):
    assert not os.system("find out.state -depth -name runs -exec rm -r {} +")
    assert "step 1 is reused" in run(SCRIPT)


def test_and_with_its_records_under_that_name_as_earlier_releases_have_them(run):
    os.rename("out.state/script", "out.state/runs")
    assert "step 1 is reused" in run(SCRIPT) and not os.path.exists("out.state/script")
