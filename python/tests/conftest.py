"""The tests expect `logstep` on the PATH, and this package on the PYTHONPATH."""

import compileall
import ctypes
import os
import subprocess
import sys
from collections import defaultdict
from itertools import count
from pathlib import Path
from textwrap import dedent

import pytest

# By these files and variables a test steers its script, so they are no inputs of the job's.
SIGNS = "go ran hold stop failed died dying once paused returned gone pids signs".split()
SWITCHES = "FAIL PAUSE SCRIPT LD_PRELOAD TRIP_FILE TRIP_SIGN TRIP_AT TRIP_SIGNAL".split()
FIRST_LINES = (
    "import functools, logstep, os, sys, time\n"
    "logstep.Job.__init__ = functools.partialmethod("
    f"logstep.Job.__init__, host_path={SIGNS}, host_var={SWITCHES}, assume_unchanged={SIGNS})\n"
)


# Those of scripts/test-packages.sh. Only some scripts get them, since pandas would load Arrow.
FROM_PYPI = str(Path(__file__).parents[2] / "target/test-packages/site-packages")
sys.path.append(FROM_PYPI)


def pytest_configure():
    """Saves what each of some thousands of scripts would spend on starting."""
    compileall.compile_dir(Path(__file__).parents[1] / "logstep", quiet=2)
    # OpenBLAS starts a thread for each core, and each would spin for a while before it sleeps.
    os.environ["OPENBLAS_THREAD_TIMEOUT"] = "4"


def pytest_collection_modifyitems(items):
    """Takes the files in turns. Neighbours go to one process, and some files have only slow tests."""
    counts = defaultdict(count)
    items.sort(key=lambda test: next(counts[test.path]))


def files_in(folder="."):
    """The content of all below it, apart from a script, its signs and its jobs' own folders."""
    paths = {str(it.relative_to(folder)): it for it in Path(folder).rglob("*")}
    left_out = ("out", "job.py", *SIGNS) if Path(folder, "job.py").exists() else ()
    return {
        name: it.is_dir() or it.read_bytes()
        for name, it in paths.items()
        if not name.startswith(left_out)
    }


def plain_environment(steps):
    """In which `import logstep` gives the stand-in of plain Python. Its `steps` leave files in that folder."""
    plain = str(Path(__file__).with_name("plain"))
    return {**os.environ, "PYTHONPATH": plain, "PLAIN_STEPS": os.path.abspath(steps)}


def warnings_in(said):
    """Apart from the one that every rerun of a finished job gets."""
    lines = [line for line in said.splitlines() if "warning" in line]
    return [line for line in lines if "is the output of an earlier run" not in line]


@pytest.fixture(autouse=True, scope="session")
def on_a_loopback_network_of_its_own():
    """Tests that run side by side might otherwise choose the same addresses. It takes root."""
    new_network = 0x40000000
    if ctypes.CDLL(None).unshare(new_network) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def start(tmp_path):
    """Starts a script, as a user would, and kills it at the end of the test."""
    scripts = []

    def start(text, *arguments):
        # A script that was started a moment ago may be reading the file, and must not find it empty.
        (tmp_path / "job.new").write_text(FIRST_LINES + dedent(text))
        (tmp_path / "job.new").replace(tmp_path / "job.py")
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        scripts.append(subprocess.Popen([sys.executable, "job.py", *arguments], **pipes))
        return scripts[-1]

    yield start
    for script in scripts:
        script.kill()


@pytest.fixture
def run(start):
    """Runs a script that must end with `status`, and returns all that it printed."""

    def run(text, *arguments, status=0):
        script = start(text, *arguments)
        out, errors = script.communicate(timeout=120)
        assert script.returncode == status, errors
        return out + errors

    return run
