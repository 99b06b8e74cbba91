"""What a script clears above its `with` block is put back if the job then refuses it."""

import os
import stat
import tempfile
from pathlib import Path

import pytest
from test_script_files import chunks, files_here, halted  # noqa: F401

CLEARS = "shutil.rmtree('chunks', ignore_errors=True)"


def spares():
    return [*Path().glob("*.state/cleared")]


@pytest.mark.parametrize(
    "clear",
    [
        CLEARS,
        "os.system('rm -f chunks/*')",
        "os.system('mv chunks trash; rm -rf trash')",
        "os.system('mkdir -p chunks; echo head >chunks/0')",
        "os.system('mkdir -p chunks; echo head >new; mv new chunks/0')",
    ],
)
def test_a_saved_steps_files_are_back_and_the_step_still_holds(run, halted, clear):  # noqa: F811
    script = halted(above=f"os.path.exists('stop') and {clear}")
    Path("stop").touch(), os.chmod("chunks", 0o750)
    files = files_here()
    for _ in range(2):
        assert "the script would remove, empty or make again chunks/0" in run(script, status=1)
        assert files_here() == files and not spares()
    assert stat.S_IMODE(os.stat("chunks").st_mode) == 0o750
    os.remove("stop")
    assert "step 1 is reused" in (said := run(script)) and said.startswith("[(0, 2)]")


def test_so_is_a_file_of_the_scripts_that_it_could_not_make_again(run, halted):  # noqa: F811
    script = halted(above="open('merged', 'w').close()", between="merge()")
    assert "the script has used chunks/0" in run(script, status=1)
    assert Path("merged").read_text() == "01"


def test_and_what_a_launch_has_cleared_that_was_killed_above_the_block(run, halted):  # noqa: F811
    script = halted(above=f"{CLEARS}; os.path.exists('stop') and os.kill(os.getpid(), 9)")
    files = files_here()
    Path("stop").touch(), run(script, status=-9), os.remove("stop"), run(script, status=1)
    assert files_here() == files


def test_and_what_lies_on_another_file_system(run, monkeypatch):
    script = chunks(above=CLEARS).replace('"out"', repr(os.path.abspath("out")))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        os.symlink(os.path.abspath("job.py"), f"{other}/job.py"), monkeypatch.chdir(other)
        Path("go").touch(), run(script)
        assert "the script would remove" in run(script, status=1)
        assert sorted(os.listdir("chunks")) == ["0", "1"]


@pytest.mark.parametrize(
    "job",
    [
        "f'results/{sys.argv[1]}/out'",
        "os.path.join(os.environ['PLACE'], 'calls' + sys.argv[1])",
        "'out', state='results/1/deep/saved'",
    ],
)
def test_wherever_the_job_lies_and_whatever_its_options(run, monkeypatch, job):
    script = chunks(above=CLEARS).replace('"out"', job)
    os.makedirs("results/1/deep"), monkeypatch.setenv("PLACE", "results/1/deep")
    Path("go").touch(), run(script, "1")
    assert "the script would remove" in run(script, "1", "--threads=1", status=1)
    assert sorted(os.listdir("chunks")) == ["0", "1"]


def test_with_overwrite_they_are_made_again(run, halted):  # noqa: F811
    assert run(halted(above=CLEARS), "--overwrite").startswith("[(0, 2)]") and not spares()


def test_a_script_may_clear_its_state_too(run, halted):  # noqa: F811
    script = halted(above="os.system('rm -rf chunks ou*')")
    for _ in range(2):
        assert run(script).startswith("[(0, 2)]") and not spares()


def test_or_go_on_to_another_job(run):
    script = chunks(above=CLEARS).replace('"out"', "sys.argv[1]")
    Path("go").touch()
    for output in "one", "two":
        assert run(script, output).startswith("[(0, 2)]") and not spares()


@pytest.mark.parametrize("clear", [CLEARS, "os.system('mkdir -p chunks; echo head >chunks/0')"])
def test_a_step_no_longer_holds_if_nothing_leads_to_its_job(run, clear):
    script = chunks(above=f"os.path.exists('stop') and {clear}")
    script = script.replace('"out"', '"tuo/c/b/a"[::-1]')
    os.makedirs("a/b/c"), run(script, status=1), Path("go").touch()
    Path("stop").touch()
    assert "the script then removed or emptied it" in run(script, status=1)
    os.remove("stop")
    assert "the script then removed or emptied it" in run(script, status=1)
    assert run(script, "--overwrite").startswith("[(0, 2)]")
