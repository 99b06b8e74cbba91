"""What a script clears above its `with` block is put back if the job then refuses it."""

import os
import re
import stat
import tempfile
from pathlib import Path

import pytest
from test_script_files import Spoilt, chunks, files_here, halted  # noqa: F401

CLEARS = "shutil.rmtree('chunks', ignore_errors=True)"


def spares():
    return [*Path().glob("*.state/cleared")]


@pytest.mark.parametrize(
    "clear",
    [
        CLEARS,
        "os.system('rm -f chunks/*')",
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


def kept_in(said, path):
    return Path(re.search(f"has cleared {path}. .* the old one is (.*)", said)[1])


@pytest.mark.parametrize(
    "replace",
    [
        "cp new/0 chunks/0; rm new/0",
        "mv new/0 chunks/0",
        "rm chunks/0; mv new/0 chunks/0",
        "rm -r chunks; mv new chunks",
    ],
)
def test_nothing_is_put_back_over_what_has_taken_its_place(run, halted, replace):  # noqa: F811
    script = halted(above=f"os.path.exists('stop') and os.system('{replace}')")
    Path("stop").touch(), os.mkdir("new"), Path("new/0").write_text("only copy")
    said = run(script, status=1)
    assert Path("chunks/0").read_text() == "only copy"
    assert os.path.exists("chunks/1") == ("rm -r" not in replace)
    os.remove("stop"), run(script, status=1)
    for path in ["chunks/0"] + ["chunks/1"] * ("rm -r" in replace):
        kept_in(said, path).rename(path)
    assert "step 1 is reused" in run(script)


@pytest.mark.parametrize("add", ["mv new chunks", "cp new chunks; rm new", "mkdir chunks/new"])
def test_nor_beside_it(run, halted, add):  # noqa: F811
    script = halted(above=f"os.path.exists('stop') and os.system('rm chunks/*; {add}')")
    Path("stop").touch(), Path("new").touch()
    assert kept_in(run(script, status=1), "chunks/1").read_text() == "1"
    assert os.listdir("chunks") == ["new"]


@pytest.mark.parametrize(
    "clear", ["touch new; rm chunks/*", "rm chunks/*; touch new", "mv chunks trash; rm -rf trash"]
)
def test_nor_after_a_new_file_elsewhere_but_all_are_kept(run, halted, clear):  # noqa: F811
    script = halted(above=f"os.path.exists('stop') and os.system('{clear}')")
    Path("stop").touch()
    said = run(script, status=1)
    assert not [*Path().glob("chunks/*")]
    os.remove("stop"), run(script, status=1), os.makedirs("chunks", exist_ok=True)
    for path in "chunks/0", "chunks/1":
        kept_in(said, path).rename(path)
    assert "step 1 is reused" in (said := run(script)) and said.startswith("[(0, 2)]")


def test_nor_what_has_only_been_moved(run, halted):  # noqa: F811
    script = halted(above="os.path.exists('stop') and os.rename('chunks', 'backup')")
    Path("stop").touch(), run(script, status=1), os.remove("stop")
    run(script.replace("str(n)", "'new'"), "--overwrite")
    assert Path("backup/0").read_text() == "0" and os.stat("backup/0").st_nlink == 1


def test_a_file_of_the_scripts_is_kept_too(run, halted):  # noqa: F811
    script = halted(above="open('merged', 'w').close()", between="merge()")
    inode = os.stat("merged").st_ino
    assert "the script has used chunks/0" in (said := run(script, status=1))
    assert kept_in(said, "merged").read_text() == "01" and os.stat("merged").st_ino == inode


def test_so_is_what_a_launch_has_cleared_that_was_killed_above_the_block(run, halted):  # noqa: F811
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


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="the job is not found")
def test_and_its_files_are_back(run):
    script = chunks(above=CLEARS).replace('"out"', '"tuo/c/b/a"[::-1]')
    os.makedirs("a/b/c"), run(script, status=1), run(script, status=1)
    if not os.path.exists("chunks/0"):
        raise Spoilt
