"""What scripts do around their steps: redirect, catch, write defaults, move links, and build."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from test_faults import await_true
from test_resumes import Refused
from test_script_files import Spoilt

PRINTS = """
    import contextlib
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        with open("rows", "w") as file, contextlib.redirect_stdout(file):
            print("head")
            job.run(range(2), map=lambda n: [(n, print(n))])
            print("foot")
        job.run([0], map=lambda n: [(n, open("rows").read())])
"""


def test_a_rerun_does_not_erase_what_saved_tasks_have_printed_to_the_scripts_file(run):
    run(PRINTS)
    assert "would remove, empty or make again rows" in run(PRINTS, status=1)
    assert Path("rows").read_text().split() == ["head", "0", "1", "foot"]
    run(PRINTS, "--overwrite")
    assert Path("rows").read_text().split() == ["head", "0", "1", "foot"]


@pytest.mark.parametrize("edit", [("print(n)", "n"), ("threads=1", "assume_unchanged='rows'")])
def test_it_goes_on_if_they_have_printed_nothing_or_only_a_log(run, edit):
    run(script := PRINTS.replace(*edit).replace('open("rows").read()', "n"))
    assert "step 2 is reused" in run(script)


@pytest.mark.parametrize(
    "stream, then",
    [
        ("open(os.devnull, 'w')", "pass"),
        ("open(os.pipe()[1], 'w')", "pass"),
        ("open(os.openpty()[1], 'w')", "pass"),
        ("io.StringIO()", "pass"),
        ("open('rows', 'w')", "sys.stdout.close(); sys.stdout = io.StringIO()"),
    ],
)
def test_tasks_may_print_to_anything(run, stream, then):
    run(f"""
        import io
        def task(n):
            print(n); {then}
            yield n, n
        with logstep.Job("out", threads=1) as job:
            sys.stdout = {stream}
            job.run(range(2), map=task)
    """)


def status_of(script):
    script.communicate(timeout=120)
    return script.returncode


def to_stderr(call):
    script = PRINTS.replace("_stdout", "_stderr").replace("print(n)", call)
    return script.replace('open("rows").read()', "n")


@pytest.mark.parametrize(
    "call",
    [
        "print('row', file=sys.stderr)",
        "sys.stderr.writelines([' row '])",
        "sys.stderr.buffer.write(b' row ')",
        "__import__('subprocess').call(['echo', 'row'], stdout=sys.stderr)",
    ],
)
def test_nor_does_it_erase_what_they_have_printed_to_stderr(run, call):
    run(script := to_stderr(call))
    assert "would remove, empty or make again rows" in run(script, status=1)
    assert Path("rows").read_text().split().count("row") == 2


def test_the_engines_own_messages_there_bar_nothing(run):
    script = to_stderr("time.sleep(0.5)").replace('"w"', '"w", buffering=1')
    run(script), run(script)
    assert "step 1 is reused" in Path("rows").read_text()


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_the_refusal_names_a_way_to_keep_the_work_behind_a_log(run, stream):
    script = f"""
        sys.{stream} = open("log", "w")
        def task(n):
            print("working", file=sys.{stream}), print(n, file=open("ran", "a"))
            yield n, n
        with logstep.Job("out", threads=1) as job:
            job.run(range(2), map=task)
            assert os.path.exists("go")
    """
    run(script, status=1), Path("go").touch()
    said = run(script, status=1) + Path("log").read_text()
    assert "If it is only a log, name it in assume_unchanged=" in said
    run(script.replace("threads=1", "threads=1, assume_unchanged='log'"))
    assert Path("ran").read_text().split() == ["0", "1"] and os.path.exists("out")


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="it is taken for a log")
def test_nor_what_they_have_printed_to_a_descriptor_that_the_script_has_replaced(start, run):
    script = """
        with logstep.Job("out", threads=1) as job:
            os.dup2(os.open("rows", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 1)
            job.run([0], map=lambda n: [(n, print("row"))])
    """
    run(script), status_of(start(script))
    if "row" not in Path("rows").read_text():
        raise Spoilt


SWEEPS = """
    def model(n, p):
        time.sleep(n == p)
        yield n, 1 // (n - p)
    options = dict(threads=1, save_every="100ms", overwrite="--overwrite" in sys.argv)
    with logstep.Job("out", **options) as job:
        for p in -1, 3, 5:
            try: job.run(range(4), map=model, shared=p), print(p, "is sound")
            except Exception: print(p, "diverged")
"""


def test_a_step_that_has_not_run_is_not_taken_for_one_more_that_failed(run):
    said = run(SWEEPS, status=1)
    assert "3 diverged" in said and "5 diverged" not in said and not os.path.exists("out")
    assert "no other step can take its place" in said
    assert "5 is sound" in run(SWEEPS, "--overwrite")


@pytest.mark.xfail(strict=True, raises=Refused, reason="it takes the failed step's number")
def test_that_step_runs_without_overwrite(start):
    if status_of(start(SWEEPS)):
        raise Refused


DEFAULTS = """
    import numpy as np
    if not os.path.exists("digits"):
        with open("draft", "w") as file: file.write("1")
        os.rename("draft", "digits")
    np.set_printoptions(precision=int(open("digits").read()))
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        print(list(job.run([0], map=lambda n: [(n, str(np.array([1 / 3])))])))
        sys.exit(3)
"""


def test_an_edit_of_the_settings_that_the_first_launch_wrote_is_noticed(run):
    run(script := DEFAULTS, status=3)
    assert "step 1 is reused" in run(script, status=3)
    Path("digits").write_text("3")
    assert "digits" in run(script, status=1)
    assert "[0.333]" in run(script, "--overwrite", status=3)
    assert "step 1 is reused" in run(script, status=3)


SETTINGS = """
    import json
    def save(it):
        with open("draft" if "rename" in sys.argv else "digits", "w") as file: json.dump(it, file)
        "rename" in sys.argv and os.rename("draft", "digits")
    if os.path.exists("digits"): settings = json.load(open("digits"))
    else: save(settings := dict(digits=1, threads=1))
    {then}
    __import__("numpy").set_printoptions(precision=settings["digits"])
    options = dict(threads=settings["threads"], overwrite="--overwrite" in sys.argv)
    with logstep.Job("out", **options) as job:
        print(list(job.run([0], map=lambda n: [(n, str(__import__("numpy").ones(1) / 3))])))
        {later}
        sys.exit(3)
"""
STAMPS = "save(dict(settings, at=time.time()))"


@pytest.mark.parametrize("how", ["in place", "rename"])
@pytest.mark.parametrize(
    "then", ["", "save(settings)", "open('digits').read(); save(settings)", STAMPS]
)
def test_so_it_is_if_they_are_not_read_back_or_are_written_back(run, then, how):
    run(script := SETTINGS.format(then=then, later=""), how, status=3)
    for _ in range(2):
        assert "step 1 is reused" in run(script, how, status=3)
    os.system("""sed -i 's/"digits": 1/"digits": 3/' digits""")
    for _ in range(2):
        assert "digits" in run(script, how, status=1)
    assert "[0.333]" in run(script, how, "--overwrite", status=3)


def test_but_an_option_of_the_jobs_may_change_there(run):
    run(script := SETTINGS.format(then="", later=""), status=3)
    os.system("""sed -i 's/"threads": 1/"threads": 2/' digits""")
    assert "step 1 is reused" in run(script, status=3)


def test_and_the_script_may_go_on_to_change_them(run):
    run(script := SETTINGS.format(then=STAMPS, later=STAMPS), status=3)
    for _ in range(2):
        assert "step 1 is reused" in run(script, status=3)


def test_a_large_cache_may_be_touched_or_made_again(run):
    script = """
        if os.path.exists("cache"): open("cache").read(1)
        else: os.system("truncate -s 70M draft; mv draft cache")
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    """
    run(script), Path("cache").touch(), run(script), os.remove("cache"), run(script), run(script)


# It keeps a list of its launches, one of which ends before the step.
LISTS_LAUNCHES = """
    earlier = open("launches").read() if os.path.exists("launches") else ""
    with open("launches", "w") as file: file.write(earlier + "x")
    "--help" in sys.argv and sys.exit(0)
    with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
"""


def test_the_refusal_says_how_to_keep_the_work_if_only_the_script_has_changed_its_file(run):
    run(LISTS_LAUNCHES), run(LISTS_LAUNCHES, "--help")
    assert "name it in assume_unchanged to keep the work" in run(LISTS_LAUNCHES, status=1)
    vouched = LISTS_LAUNCHES.replace("threads=1", "threads=1, assume_unchanged='launches'")
    assert "step 1 is reused" in run(vouched)


@pytest.mark.xfail(strict=True, raises=Refused, reason="a launch is recorded only at its steps")
def test_such_a_script_needs_no_option(start, run):
    run(LISTS_LAUNCHES), run(LISTS_LAUNCHES, "--help")
    if status_of(start(LISTS_LAUNCHES)):
        raise Refused


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="what the job had left has no checksum")
def test_an_edit_is_noticed_if_they_are_written_both_before_a_step_and_after_it(start, run):
    run(script := SETTINGS.format(then=STAMPS, later=STAMPS), status=3)
    os.system("""sed -i 's/"digits": 1/"digits": 3/' digits""")
    if status_of(start(script)) != 1:
        raise Spoilt


LINKS = """
    with logstep.Job("out", threads=1) as job:
        for target in sys.argv[2:]:
            os.symlink(target, "new"), os.replace("new", "link")
            print(*job.run([0], map=lambda n: [(n, open(sys.argv[1]).read())]))
"""


@pytest.mark.parametrize("arguments", ["link a/table b/table a/table", "link/table a b a"])
@pytest.mark.xfail(strict=True, raises=Refused, reason="its new target is taken for edited")
def test_a_script_may_point_a_link_elsewhere_between_steps(start, arguments):
    os.system("mkdir a b; printf a >a/table; printf bb >b/table")
    printed, said = start(LINKS, *arguments.split()).communicate(timeout=120)
    if "two versions" in said:
        raise Refused
    assert printed.startswith("(0, 'a')\n(0, 'bb')\n(0, 'a')\n")


@pytest.mark.parametrize(
    "renew, name", [("", "table"), ("os.system('ln -sfn table link')", "link")]
)
def test_an_edit_behind_a_link_that_stays_is_noticed(start, renew, name):
    os.system("printf a >table; ln -s table link")
    script = start(f"""
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n: [(n, open("link").read())])
            open("paused", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            {renew}
            job.run([0], map=lambda n: [(n, open("{name}").read())])
    """)
    await_true(Path("paused").exists), os.system("printf bb >table; touch go")
    assert "has read two versions" in script.communicate(timeout=120)[1]


@pytest.mark.xfail(strict=True, raises=Refused, reason="its target counts as used and then changed")
def test_a_script_that_writes_a_makefile_and_runs_make_can_be_run_again(start, run):
    script = r"""
        with logstep.Job("out", threads=1) as job:
            with open("Makefile", "w") as file: file.write("sim: sim.c\n\tcc -o $@ $<\n")
            assert os.system("make -s") == 0
            job.run([0], map=lambda n: [(n, os.system("./sim"))])
    """
    Path("sim.c").write_text("int main() { return 0; }"), run(script)
    if "the script has used sim" in start(script).communicate(timeout=120)[1]:
        raise Refused


@pytest.mark.xfail(strict=True, raises=Refused, reason="the script holds the old mount")
def test_a_job_outlasts_a_new_mount_of_its_working_folder(run):
    if os.system("unshare --mount true"):
        pytest.skip("it takes root")
    script = """
        def wait(n):
            open("paused", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            yield n, n
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=wait), job.run([1], map=wait)
    """
    Path("go").touch(), run(script)
    # In a namespace, since other tests' jobs compare their tables of mounts.
    remount = f"""
        mkdir disk place; cp job.py disk; mount --bind disk place
        (cd place; exec timeout 100 {sys.executable} job.py) &
        until test -e disk/paused; do sleep 0.05; done
        umount -l place; mount --bind disk place; touch disk/go; wait
    """
    subprocess.run(["unshare", "--mount", "sh", "-ec", remount], check=True, timeout=200)
    if not os.path.exists("disk/out"):
        raise Refused
