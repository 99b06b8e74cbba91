"""A launch whose scripts have all exited is not taken for one that may be paused."""

import os
import random
from pathlib import Path

import pytest

SCRIPT = """
    options = dict(hosts=sys.argv[1], host_index=int(sys.argv[2]), threads=1)
    with logstep.Job("out", overwrite="--overwrite" in sys.argv, **options) as job:
        job.run([0], map=lambda n: [(n, "old")])
"""
EDITED = SCRIPT.replace("old", "new")
# Each script leaves by itself, as for an error that may be its host's.
FAILS = SCRIPT + "        raise OSError"


@pytest.fixture
def launch(start):
    hosts = f"127.{random.randrange(6, 255)}.{random.randrange(256)}.[1-2]"

    def launch(text, *arguments):
        scripts = [start(text, hosts, str(it), *arguments) for it in range(2)]
        said = "".join(it.communicate(timeout=200)[1] for it in scripts)
        return "unheard" if "is out of reach" in said else [it.returncode for it in scripts]

    return launch


def move_to_another_machine():
    os.system("""sed -i 's/"machine":"/&other-/' out.state/lead/terms/*""")


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_overwrite_follows_a_launch_that_was_refused(launch, is_elsewhere):
    assert launch(SCRIPT) == [0, 0]
    assert launch(EDITED) == [1, 1]
    is_elsewhere and move_to_another_machine()
    assert launch(EDITED, "--overwrite") == [0, 0]


def test_and_one_that_has_run_a_step_and_then_failed(launch):
    assert launch(FAILS) == [1, 1]
    move_to_another_machine()
    assert launch(EDITED, "--overwrite") == [0, 0]


@pytest.mark.parametrize(
    "doubt",
    ["rm 1/gone", "touch 1/doors/1", "rmdir 1/doors", "mkdir 1/joined/64; touch -d @1 terms/1"],
)
def test_but_not_one_of_which_a_script_may_be_left(launch, doubt):
    assert launch(FAILS) == [1, 1]
    move_to_another_machine()
    assert os.system(f"cd out.state/lead && {doubt}") == 0
    assert launch(EDITED, "--overwrite") == "unheard"
    Path("out.state/lead/unheard").unlink()
    move_to_another_machine()
    assert launch(EDITED, "--overwrite") == [0, 0]
