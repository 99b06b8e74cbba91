"""Files that a task was still writing when its job was killed."""

import os
import time
from pathlib import Path

import pytest

SCRIPT = """
    import sqlite3
    def wait():
        open("ran", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.05)
    def make(mode):
        with open("f", mode) as file:
            file.write("a"), file.flush(), wait(), file.write("b")
    def task(n):
        {}
        yield n, open("f").read()
    with logstep.Job("out", threads=1) as job:
        print(list(job.run([0], map=task)))
"""


def killed(start, body):
    process = start(script := SCRIPT.format(body.replace("\n", "\n        ")))
    while not Path("ran").exists():
        assert process.poll() is None, process.communicate()
        time.sleep(0.01)
    process.terminate(), process.communicate(), Path("go").touch()
    return script


@pytest.mark.parametrize(
    "body",
    [
        "os.path.exists('f') or make('w')",
        "os.path.exists('f') or make('w+')",
        "try: make('x')\nexcept FileExistsError: pass",
        "try: open('f').close()\nexcept FileNotFoundError: make('w')",
    ],
)
def test_a_resume_does_not_take_half_a_file_for_the_whole(start, run, body):
    script = killed(start, body)
    assert "f may be only half written" in run(script, status=1)
    os.remove("f")
    assert "[(0, 'ab')]" in run(script)


@pytest.mark.parametrize(
    "body",
    [
        "os.path.exists('f'), make('w')",
        "import pathlib; pathlib.Path('f').unlink(missing_ok=True), make('w')",
        "os.path.exists('f') or open('f', 'w').write('ab'); os.path.exists('go'), wait()",
        "it = sqlite3.connect('db'); it.execute('create table if not exists t(v)')\n"
        "it.execute('insert into t values (1)'), make('w'), it.commit(), it.close()",
    ],
)
def test_but_goes_on_if_it_is_written_again_or_was_whole(start, run, body):
    assert "[(0, 'ab')]" in run(killed(start, body))


def test_or_if_the_user_has_mended_it_and_says_so(start, run):
    script = killed(start, "os.path.exists('f') or make('w')")
    Path("f").write_text("ab")
    assert "assume_unchanged" in run(script, status=1)
    assert "[(0, 'ab')]" in run(script.replace("threads=1", "threads=1, assume_unchanged=['f']"))
