"""What scripts do around their steps: redirect, catch, write defaults, move links, and build."""

import os
import subprocess
import sys
from pathlib import Path

import logstep
import pytest
from test_faults import await_true
from test_resumes import Refused


@pytest.mark.parametrize(
    "stream, then",
    [
        ("open(os.devnull, 'w')", "pass"),
        ("open(os.pipe()[1], 'w')", "pass"),
        ("open(os.openpty()[1], 'w')", "pass"),
        ("io.StringIO()", "pass"),
        ("open('ran', 'w')", "sys.stdout.close(); sys.stdout = io.StringIO()"),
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


@pytest.mark.parametrize("option", ["", "--overwrite"])
def test_a_step_that_has_not_run_is_not_taken_for_one_more_that_failed(run, option):
    said = run(SWEEPS, option)
    assert "3 diverged" in said and "5 is sound" in said
    assert list(logstep.read("out")) == [(n, 1 // (n - 5)) for n in range(4)]


RETRIES = """
    def task(n):
        with open("ran", "a") as ran: ran.write(str(n))
        yield n, n < 2 or os.stat("go") is not None
    with logstep.Job("out", threads=1, keep_going=True) as job:
        try: job.run(range(3), map=task)
        except logstep.JobFailed: {then}
"""


def test_a_step_that_the_script_tries_again_is_another_step(run):
    run(RETRIES.format(then='os.mkdir("go"), job.run(range(3), map=task)'))
    assert list(logstep.read("out")) == [(0, True), (1, True), (2, True)]


def test_but_one_that_a_resume_tries_again_keeps_its_saved_tasks(run):
    run(script := RETRIES.format(then="raise"), status=1)
    os.mkdir("go")
    run(script)
    assert Path("ran").read_text().rstrip("2") == "01"


def test_an_edit_is_noticed_after_a_step_that_follows_a_failed_one(start):
    Path("table").write_text("a")
    script = start("""
        with logstep.Job("out", threads=1) as job:
            try: job.run([0], map=lambda n: 1 / n)
            except logstep.JobFailed: job.run([0], map=lambda n: [(n, open("table").read())])
            open("paused", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            job.run([0], map=lambda n: [(n, open("table").read())])
    """)
    await_true(Path("paused").exists), os.system("printf bb >table; touch go")
    assert "has read two versions" in script.communicate(timeout=120)[1]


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
@pytest.mark.parametrize("then", ["", "save(settings)", "open('digits').read(); save(settings)"])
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


@pytest.mark.parametrize("how", ["in place", "rename"])
@pytest.mark.parametrize("later", ["", STAMPS])
@pytest.mark.parametrize("edits", [False, True])
def test_if_each_launch_changes_them_it_takes_the_users_word(run, how, later, edits):
    run(script := SETTINGS.format(then=STAMPS, later=later), how, status=3)
    if not (later or edits):
        # This launch finds them as the first has made them.
        assert "step 1 is reused" in run(script, how, status=3)
    edits and os.system("""sed -i 's/"digits": 1/"digits": 3/' digits""")
    assert "digits" in (said := run(script, how, status=1)) and "assume_unchanged" in said
    vouched = script.replace("**options", "assume_unchanged='digits', **options")
    assert "step 1 is reused" in run(vouched, how, status=3)


def test_a_large_cache_may_be_touched_or_made_again(run):
    script = """
        if os.path.exists("cache"): open("cache").read(1)
        else: os.system("truncate -s 70M draft; mv draft cache")
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    """
    run(script), Path("cache").touch(), run(script), os.remove("cache"), run(script), run(script)


def test_but_it_may_not_be_edited(run):
    script = """
        if os.path.exists("cache"): open("cache").read(1)
        else: os.system("truncate -s 70M draft; mv draft cache")
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    """
    run(script), os.system("printf 7 | dd of=cache bs=1 seek=5000000 conv=notrunc status=none")
    assert "its `map` changed (cache" in run(script, status=1)


@pytest.mark.parametrize(
    "name, first, status",
    [
        (".labrc", "1", 1),
        (".labrc", None, 1),
        (".config/lab/settings", "1", 1),
        (".config/lab/token", "1", 0),
        (".cache/lab", "1", 0),
    ],
)
def test_a_setting_in_a_hidden_file_at_home_counts(
    run, monkeypatch, tmp_path_factory, name, first, status
):
    # A folder in /tmp is shared only if it holds the output.
    script = f"""
        import json
        with logstep.Job(os.path.expanduser("~/out"), threads=1) as job:
            path = os.path.expanduser("~/{name}")
            json.V = os.path.exists(path) and open(path).read()
            job.run([0], map=lambda n: [(n, json.V)])
    """
    monkeypatch.setenv("HOME", str(home := tmp_path_factory.mktemp("home")))
    (path := home / name).parent.mkdir(parents=True, exist_ok=True)
    first and path.write_text(first)
    run(script), path.write_text("2")
    assert (name if status else "step 1 is reused") in run(script, status=status)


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


LINKS = """
    with logstep.Job("out", threads=1) as job:
        for target in sys.argv[2:]:
            os.symlink(target, "new"), os.replace("new", "link")
            print(*job.run([0], map=lambda n: [(n, open(sys.argv[1]).read())]))
"""


@pytest.mark.parametrize("arguments", ["link a/table b/table a/table", "link/table a b a"])
def test_a_script_may_point_a_link_elsewhere_between_steps(start, arguments):
    os.system("mkdir a b; printf a >a/table; printf bb >b/table")
    printed, said = start(LINKS, *arguments.split()).communicate(timeout=120)
    assert printed.startswith("(0, 'a')\n(0, 'bb')\n(0, 'a')\n"), said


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


def test_a_script_that_writes_a_makefile_and_runs_make_can_be_run_again(run):
    script = r"""
        with logstep.Job("out", threads=1) as job:
            with open("Makefile", "w") as file: file.write("sim: sim.c\n\tcc -o $@ $<\n")
            assert os.system("make -s") == 0
            job.run([0], map=lambda n: [(n, os.system("./sim"))])
    """
    Path("sim.c").write_text("int main() { return 0; }"), run(script)
    assert "step 1 is reused" in run(script)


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
    assert os.path.exists("disk/out")
