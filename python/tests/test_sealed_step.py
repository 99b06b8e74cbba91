"""A launch ends once a step's result is sealed, and before that is in place."""

import os
import shutil
import subprocess
from pathlib import Path

import logstep
import pytest

FAULTS = Path(__file__).parents[2] / "crates/cli/tests/processes/harness/file_faults.c"
SCRIPT = """
    def read(path):
        with open("ran", "a") as ran: ran.write("x")
        yield path, open(path).read()
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        job.run(["in/a"], map=read)
"""


@pytest.fixture(autouse=True)
def killed_at_the_rename(run, monkeypatch):
    os.mkdir("in"), os.mkdir("bin")
    Path("in/a").write_text("old")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "bin/faults.so", FAULTS], check=True)
    fault = "FAULT_CALL=rename FAULT_PATH='*.staging' FAULT=kill FAULT_FIRST=1 FAULT_LAST=1"
    program = shutil.which("logstep")
    Path("bin/logstep").write_text(
        f'#!/bin/sh\n[ "$1" = python-step ] && [ -e hold ] || exec {program} "$@"\n'
        f'{fault} FAULT_LOG=bin/log LD_PRELOAD=bin/faults.so exec setsid {program} "$@"\n'
    )
    Path("bin/logstep").chmod(0o755)
    monkeypatch.setenv("PATH", os.path.abspath("bin"), prepend=":")
    Path("hold").touch()
    run(SCRIPT, status=1)
    os.remove("hold")
    assert Path("ran").read_text() == "x" and not os.path.exists("out.state/step-1")


def test_the_resume_publishes_it(run):
    run(SCRIPT)
    assert list(logstep.read("out")) == [("in/a", "old")] and Path("ran").read_text() == "x"


def test_unless_an_input_has_been_corrected(run):
    Path("in/a").write_text("corrected")
    assert "its `map` changed (in/a)" in run(SCRIPT, status=1)
    run(SCRIPT, "--overwrite")
    assert list(logstep.read("out")) == [("in/a", "corrected")]
