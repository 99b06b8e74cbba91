"""An unchanged job resumes, a mended input costs its own tasks, and no resume mixes two versions."""

import functools
import json
import os
import random
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path
from textwrap import indent

import h5py
import logstep
import pytest
from test_faults import await_true, on_two_hosts, processes_in_this_folder, ran
from test_reruns import write

# Task 0 is saved, and task 1 fails until it may go on.
HALF = """
def mapper(n):
    assert n == 0 or os.path.exists("go")
    yield n, f(n)
with logstep.Job("out", threads=1, keep_going=True) as job:
    print(list(job.run([0, 1], map=mapper)))
"""


class Mixed(Exception):
    """An output has pairs from two versions of something."""


class Stale(Exception):
    """A result that no longer holds has been reused."""


class Refused(Exception):
    """A sound script has failed."""


def stop_edit_and_resume(run, definitions, edit, status=1):
    run(definitions + HALF, status=1)
    assert saved_tasks() == 1
    edit()
    Path("go").touch()
    return run(definitions + HALF, status=status)


def vouching_for(path, script=HALF):
    return script.replace("threads=1", f"threads=1, assume_unchanged={path!r}")


def refuses(said, path):
    """Whether saved work is refused for that path, in a step that is finished or in one that is not."""
    name = re.escape(path)
    unfinished = rf"the job has changed:(\n.*)*?\n +(map: |\S*/)?{name}\b"
    return re.search(rf"since then its `map` changed \((.*, )?{name}\b|{unfinished}", said)


def saved_tasks():
    return json.loads(os.popen("logstep status out.state --json").read() or "{}").get("saved_tasks")


def replace_in(path, old, new):
    write(path, Path(path).read_text().replace(old, new))


@pytest.mark.parametrize(
    "module, use",
    [
        # Nothing names the class or the accessor. The value is in a cache, or in a package.
        ("class M:\n def k(self): return 111\nP = pickle.dumps(M())", "pickle.loads(m.P).k()"),
        ("def k(): return 111\nos.k = k", "os.k()"),
        ("K = 111\nwarm = functools.lru_cache(lambda: os.k)\nos.k = K\nwarm()", "m.warm()"),
        ("K = 111", "'{it.K}'.format(it=m)"),
    ],
)
def test_an_edit_to_a_module_is_refused_however_the_step_reaches_it(run, module, use):
    write("work-packages/m.py", f"import functools, os, pickle\n{module}")
    script = f"sys.path.append('work-packages')\nimport m, pickle\nf = lambda n: {use}"
    edit = lambda: replace_in("work-packages/m.py", "111", "2222")
    assert "map: " in stop_edit_and_resume(run, script, edit).splitlines()[-2]


@pytest.mark.parametrize(
    "script",
    [
        "K = '111'\nos.environ['K'] = K\nf = lambda n: os.path.expandvars('$K')",
        "W = [111]\nf = lambda n: eval('W[0]')",
        # As numexpr and patsy find the variables in a formula.
        "K = 111\nevaluate = lambda it: sys._getframe(1).f_globals[it]\nf = lambda n: evaluate('K')",
        "K = 111\nfit = lambda it: sys._getframe(1).f_globals[it[-1]]\nf = lambda n: fit('y ~ K')",
        "K = 111\nf = lambda n: __import__('__main__').K",
        "K = 111\nlook_up = lambda it: sys._getframe(1).f_globals[it]\nf = lambda n: look_up('K')",
        "D = dict.fromkeys(sorted(['111', '2']) + ['111', '2222'])\nf = lambda n: list(D)",
    ],
)
def test_an_edit_to_the_script_is_refused_however_the_step_reaches_it(run, script):
    run(script + HALF, status=1)
    Path("go").touch()
    assert "JobAborted" in run(script.replace("111", "2222", 1) + HALF, status=1)


@pytest.mark.parametrize("kind", ["numpy.array", "set", "lambda it: argparse.Namespace(k=it)"])
def test_data_that_a_function_finds_by_importing_the_script_is_compared(run, kind):
    script = f"import argparse, numpy\nV = ({kind})([int(sys.argv[1])])\n"
    script += "f = lambda n: __import__('__main__').V" + HALF
    run(script, "1", status=1)
    Path("go").touch()
    assert "map: V" in run(script, "2", status=1)


def test_a_module_that_is_passed_as_data_counts_by_its_variables(run):
    write("config.py", "")
    script = """
        import config
        config.K = sys.argv[1]
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n, it: [(n, it.K)], shared=config)
    """
    run(script, "1")
    assert "its `shared` changed (config.K)" in run(script, "2", status=1)


def test_a_later_step_and_a_reducer_can_be_mended_without_the_loss_of_earlier_work(run):
    script = """
        NODES = 1
        def first(n):
            open("ran", "a").write("first\\n")
            yield n, n
        def second(pair):
            open("ran", "a").write("second\\n")
            yield pair
        def helper(values): return BAD
        def main():
            with logstep.Job("out", nodes=NODES, threads=1, save_every="1ms") as job:
                pairs = job.run([0], map=first)
                print(list(job.run(pairs, map=second, reduce=lambda _, it: helper(it))))
                print(TYPO)
        main()
    """
    run(script, status=1)
    script = script.replace("BAD", "math.prod(values)").replace(
        "NODES = 1", "import math; NODES = 2"
    )
    assert "[(0, 0)]" in run(script, status=1) and ran().count("first") == 1
    before = ran()
    assert run(script.replace("TYPO", "'done'")).count("is reused") == 2 and ran() == before


@pytest.mark.parametrize(
    "use, path",
    [
        ("open(f'.cache/{0}').read()", ".cache/0"),
        ("multiprocessing.Pool(1).map(read, ['d/%d' % 0])", "d/0"),
        ("os.popen('cat d/%d' % 0).read()", "d/0"),
        ("subprocess.check_output(['cat', '%d' % 0], cwd='d%s' % '')", "d/0"),
        ("os.waitpid(os.posix_spawnp('cat', ['cat', 'd/%d' % 0], {}), 0)", "d/0"),
        ("os.popen('cd d && cat %d' % 0).read()", "d/0"),
        ("os.popen('(cd .cache); cd -- d && cat %d' % 0).read()", "d/0"),
        ("os.popen('cd .cache && cd \"../d\" && cat a*').read()", "d/a 0"),
        ("os.popen('cat ~/d/%d' % 0).read()", "d/0"),
        ("os.popen('cat \"$HOME/d/a %d\"' % 0).read()", "d/a 0"),
        ("os.popen('cat d/*').read()", "d/0"),
        ("os.popen('cat d/*').read()", "d/new"),
        ("subprocess.check_output('cat [0]', shell=True, cwd='d%s' % '')", "d/0"),
        ("__import__('ctypes').CDLL(None).open(b'd/%d' % 0, 0)", "d/0"),
        ("os.path.getsize('d/%d' % 0)", "d/0"),
        ("os.stat('d/%d' % 0).st_size", "d/0"),
        ("__import__('pathlib').Path('d/%d' % 0).stat().st_size", "d/0"),
        ("os.lstat('d/%d' % 0).st_size", "d/0"),
        ("stat('d/%d' % 0).st_size", "d/0"),
        ("[it.stat().st_size for it in os.scandir('d%s' % '')]", "d/0"),
        ("subprocess.check_output(['bash', '-eo', 'pipefail', '-c', 'cat d/?'])", "d/0"),
        ("os.listdir('d%s' % '')", "d/new"),
        ("[it.stat().st_size for it in os.scandir() if it.name == 'a']", "a"),
        ("list(os.fwalk('d%s' % ''))", "d/new"),
        ("__import__('glob').glob('e/*')", "e/new"),
        ("[os.listdir('d%s' % ''), os.stat('d%s' % '').st_mode]", "d/new"),
        ("read('d/%s' % 'new')", "d/new"),
    ],
)
def test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it(run, use, path):
    script = (
        "import contextlib, multiprocessing, subprocess\n"
        "from os import stat\n"
        "os.environ['HOME'] = os.getcwd()\n"
        "def read(it):\n with contextlib.suppress(OSError): return open(it).read()\n"
        f"f = lambda n: {use}"
    )
    write(".cache/0", "old"), write("d/0", "old"), write("d/a 0", "old"), write("a", "old")
    said = stop_edit_and_resume(run, script, lambda: write(path, "new"))
    assert refuses(said, path.replace("/new", ""))
    run(script + HALF, status=1)


def test_a_new_output_of_another_job_that_a_function_reads_is_refused(run):
    upstream = "with logstep.Job('model', overwrite=True) as job: job.run([(0, sys.argv[1])])"
    run(upstream, "old")
    script = "f = lambda n: list(logstep.read('model'))"
    assert refuses(stop_edit_and_resume(run, script, lambda: run(upstream, "new")), "model")


# Step 1 makes its files in `work`.
CLEARING = """
    import glob, shutil
    os.makedirs("work", exist_ok=True)
    {before}
    assert not os.path.exists("stop")
    os.makedirs("work", exist_ok=True)
    def make(n):
        work = {folder}
        yield n, open(f"{{work}}/{{n}}", "w").write("x")
    with logstep.Job("out", threads=1) as job:
        made = job.run([0, 1], map=make)
        {between}
        if not os.path.exists("go"): sys.exit(3)
        print(list(job.run([0], map=lambda n: [(n, len(glob.glob(f"{{made.files}}/*")))])))
    {after}
"""
RMTREE = "shutil.rmtree('work')"


@pytest.mark.parametrize(
    "before, between, after",
    [
        (RMTREE, "", ""),
        ("os.system('rm -f work/*')", "", ""),
        ("[*map(os.remove, glob.glob('work/*'))]", "", ""),
        (RMTREE, "os.system('rm -f work/0')", ""),
        (RMTREE, RMTREE, ""),
        (RMTREE, "", RMTREE),
        ("", RMTREE, ""),
    ],
)
def test_a_script_that_clears_a_folder_takes_nothing_from_a_saved_step(run, before, between, after):
    script = functools.partial(CLEARING.format, before=before, between=between, after=after)
    assert "may not change work/" in run(script(folder="'work'"), status=1)
    run(script := script(folder="logstep.out()"), status=3)
    # This launch ends before it reaches the step.
    write("stop", ""), run(script, status=1), os.remove("stop"), write("go", "")
    assert (said := run(script)).startswith("[(0, 2)]") and "step 1 is reused" in said
    assert "is the output of an earlier run" in run(script)


@pytest.mark.parametrize(
    "begin, fill",
    [
        ("open('table', 'w').write('head')", "open('table', 'a').write('row')"),
        ("os.system('echo head >table')", "os.system('echo row >>table')"),
        ("open('new', 'w').write('head'); os.replace('new', 'table')", "open('table', 'a')"),
        ("open('table', 'w').close()", "open('table', 'w').close()"),
        ("shutil.copy(__file__, 'table')", "open('table', 'r+').write('row')"),
        (
            "numpy.lib.format.open_memmap('table', 'w+', float, (2,)).flush()",
            "numpy.load('table', mmap_mode='r+').fill(1)",
        ),
    ],
)
def test_nor_may_tasks_fill_in_a_file_that_it_begins_anew_but_on_the_users_word(run, begin, fill):
    script = f"import numpy, shutil\n{begin}\nf = lambda n: bool({fill})" + HALF
    assert re.search("(may not change|could open) table", run(script, status=1))
    assert not saved_tasks()
    run(script := script.replace("threads=1", "threads=1, host_path=['go', 'table']"), status=1)
    assert saved_tasks() == 1
    has_row = Path("table").read_bytes().rstrip().endswith(b"row")
    os.remove("table"), write("go", "")
    if has_row:
        # The script begins the file anew, without the row that the saved task has added.
        assert "its tasks wrote table" in run(script, status=1)
        os.remove("table")
        script = script.replace("threads=1", "threads=1, assume_unchanged=['go', 'table']")
    run(script)


def test_a_task_that_writes_many_files_still_has_its_reads_noted(run):
    script = """
        def work(folder):
            assert folder == "d0" or os.path.exists("go")
            for n in range(20): open(logstep.out() / f"{folder}-{n}", "w").close()
            yield folder, open("table%d" % 0).read()
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run(["d0", "d1"], map=work)
    """
    write("d0/a", ""), write("d1/a", ""), write("table0", "old")
    run(script, status=1)
    write("table0", "new"), write("go", "")
    assert refuses(run(script, status=1), "table0")


@pytest.mark.parametrize(
    "task, chore", [("more/0", "mv new more"), ("0", "mv new more; touch more/README")]
)
def test_a_folder_that_was_missing_and_is_moved_in_is_a_change(run, task, chore):
    script = f"""
        def work(task):
            with __import__("contextlib").suppress(OSError): yield 0, open("more/%d" % 0 + "/a").read()
        with logstep.Job("out", threads=1) as job:
            job.run([{task!r}], map=work)
            sys.exit(3)
    """
    write("new/0/a", "")
    run(script, status=3)
    os.system(chore)
    assert "more/0" in run(script, status=1)


def test_a_resume_from_another_project_folder_with_more_files_is_refused(run):
    script = FOLDERS.replace('"out"', '"../out"').replace('"go"', '"../go"')
    script = "    os.chdir(os.environ['PROJECT'])" + script.replace("threads=1", "threads=1, host_var='PROJECT'")
    for path in "v1/data/0/a", "v1/data/1/a", "v1/data/more/a":
        write(path, ""), write(path.replace("v1", "v2"), "")
    write("v2/data/0/b", "")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PROJECT", "v1")
        run(script, status=1)
        patch.setenv("PROJECT", "v2"), write("go", "")
        assert "data/0" in run(script, status=1)


def test_an_edit_to_a_file_that_an_earlier_launch_has_rewritten_is_refused(run):
    script = """
        def work(path):
            assert path == "d/0" or os.path.exists("go")
            yield path, open("d/%d" % 1).read()
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run([(0, 0)])
            os.path.exists("go") or open("d/1", "w").write("old")
            job.run(["d/0", "d/1"], map=work)
    """
    write("d/0", ""), write("d/1", "")
    run(script, status=1)
    write("d/1", "new"), write("go", "")
    assert refuses(run(script, status=1), "d/1")


def test_the_size_of_a_file_counts_though_it_is_named_like_a_log(run):
    write("data.log", "first")
    script = "f = lambda n: [it.stat().st_size for it in os.scandir() if 'data' in it.name]"
    assert refuses(stop_edit_and_resume(run, script, lambda: write("data.log", "second")), "data.log")


def test_a_step_is_not_returned_once_the_script_has_made_a_file_that_it_missed(run):
    script = """
        def work(n):
            with __import__("contextlib").suppress(OSError): yield n, open("cache/%d" % n).read()
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=work)
            os.path.exists("cache") or os.system("mkdir cache; touch cache/0")
            sys.exit(3)
    """
    run(script, status=3)
    assert refuses(run(script, status=1), "cache/0")
    assert "is reused" in run(vouching_for("cache", script), status=3)


@pytest.mark.parametrize(
    "script, chore",
    [
        # Tasks read each other's files.
        (
            "tasks = ['d/0', 'd/1']\n"
            "f = lambda path: (open('d/%d' % 1).read(), open(path).read())",
            "chmod -R g+w d",
        ),
        # The script reads a file of each host's own.
        pytest.param(
            *("tasks, f = [0], str\nopen('d/0').read()", "cd .. && mv a old && mv b a"),
            marks=pytest.mark.xfail(strict=True, raises=Refused, reason="it may have used that"),
        ),
        # A wrapper's log lies among the files whose sizes a task asks.
        (
            "tasks = [0]\n"
            "f = lambda n: [it.stat().st_size for it in os.scandir() if it.name.endswith('.dat')]",
            "date >>launches.log",
        ),
    ],
    ids=["chmod", "own copy", "log"],
)
def test_a_job_resumes_after_a_chore_that_changes_no_input(start, run, script, chore):
    for path in "a/d/0", "a/d/1", "a/launches.log", "b/d/0":
        write(path, path)
    script = (
        f"os.chdir('a')\n{script}\n"
        "with logstep.Job('../out', threads=1) as job:\n"
        "    job.run(tasks, map=lambda task: [(0, f(task))])\n"
        "    sys.exit(3)"
    )
    run(script, status=3)
    assert os.system(f"cd a && {chore}") == 0
    if "step 1 is saved" in start(script).communicate(timeout=120)[1]:
        raise Refused


def test_a_fast_clock_of_the_outputs_server_is_not_taken_for_the_projects(run):
    script = """
        with logstep.Job(sys.argv[1], threads=1) as job:
            os.system(f"find {sys.argv[1]}.state -exec touch -d '2 minutes' {{}} +")
            open("table", "w").write("x" * (2 << 20))
            job.run([0], map=lambda n: [(n, open("%sable" % "t").read(1))])
            sys.exit(3)
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as server:
        run(script, f"{server}/out", status=3)
        assert "step 1 is reused" in run(script, f"{server}/out", status=3)


def test_a_file_that_one_task_names_counts_for_the_others_that_read_it(run):
    script = """
        def work(path):
            assert path == "d/0" or os.path.exists("go")
            yield path, open("d/%d" % 1).read()
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run(["d/0", "d/1"], map=work)
    """
    write("d/0", "old"), write("d/1", "old")
    run(script, status=1)
    write("d/1", "new"), write("go", "")
    assert saved_tasks() == 1 and refuses(run(script, status=1), "d/1")


@pytest.mark.parametrize(
    "script",
    [
        "import functools\nf = functools.lru_cache(lambda n: open('tab' + 'le').read())\nf(0), f(1)",
        "TABLE = 'table'\nf = lambda n: TABLE and os.popen('cat $(echo elbat | rev)').read()",
    ],
)
def test_a_link_that_is_turned_to_an_older_file_is_a_change(run, script):
    write("v1", "old"), write("v2", "new"), os.symlink("v1", "table")
    assert refuses(stop_edit_and_resume(run, script, lambda: os.system("ln -sfn v2 table")), "table")


def test_a_host_whose_clock_is_behind_still_notes_the_files_that_it_reads(run, monkeypatch):
    write(
        "site/sitecustomize.py",
        "import time\n"
        "for name in 'time_ns', 'clock_gettime_ns':\n"
        "    setattr(time, name, lambda *it, true=getattr(time, name): true(*it) - 3600 * 10**9)\n",
    )
    monkeypatch.setenv("PYTHONPATH", os.path.abspath("site"), prepend=":")
    write("d/0", "old")
    script = "f = lambda n: open('d/%d' % 0).read()"
    assert refuses(stop_edit_and_resume(run, script, lambda: write("d/0", "new")), "d/0")


# Each task lists its own folder, and one that no task names.
FOLDERS = """
    def work(folder):
        assert folder == "data/0" or os.path.exists("go")
        yield folder, (os.popen(f"ls {folder}/").read(), os.listdir("data/%s" % "more"))
    with logstep.Job("out", threads=1, keep_going=True) as job:
        print(list(job.run(["data/0", "data/1"], map=work)))
"""


@pytest.mark.parametrize("folder", ["0", "more"])
@pytest.mark.parametrize(
    "chore",
    [
        "mv data old; mv new data",
        "mv data old; mv new data; touch data/README",
        "rm -r data; ln -s new data",
        "cp -rn new/. data; cp -r out.state copy; rm -r out.state; mv copy out.state",
        "cp -rn new/. data; find out.state -type f -exec touch {} +",
    ],
)
def test_files_that_came_while_the_job_was_stopped_are_seen_whatever_the_dates(run, chore, folder):
    for top in "data", "new":
        write(f"{top}/0/a", ""), write(f"{top}/1/a", ""), write(f"{top}/more/a", "")
    write(f"new/{folder}/b", "")
    run(FOLDERS, status=1)
    assert saved_tasks() == 1 and os.system(f"{chore}; touch go") == 0
    assert f"data/{folder}" in run(FOLDERS, status=1)


@pytest.mark.parametrize(
    "chore",
    ["cp -r out.state copy; rm -r out.state; mv copy out.state", "ln -sfn d data", "chmod +t d"],
)
def test_an_unchanged_job_resumes_after_a_chore_that_gives_new_dates(run, chore):
    write("d/0/a", ""), write("d/1/a", ""), write("d/more/a", ""), os.symlink("d", "data")
    script = FOLDERS.replace("ls {folder}/", "echo {folder} >>ran; mktemp >&2")
    run(script, status=1)
    assert os.system(f"{chore}; touch go") == 0
    run(script)
    assert ran() == ["data/0", "data/1"]


def test_a_resume_does_not_mix_versions_of_what_only_other_code_reads(run):
    write("d/0", "old")
    script = "f = lambda n: os.popen('find d -type f | xargs cat').read()"
    assert refuses(stop_edit_and_resume(run, script, lambda: write("d/0", "new")), "d/0")


@pytest.mark.parametrize(
    "loss",
    [
        "find out.state -name '*.uses*' -delete",
        "rm -r out.state/inputs",
        # As a purge by age does.
        "rm -r out.state/script/* out.state/inputs/*",
        "rm -r out.state/step-1.state/used/launch-*",
        "rm -r out.state/inputs/step-1-*",
        # As in a copy that was made while the job ran.
        "rm -r out.state/step-1.state/used out.state/witnesses/*",
    ],
)
def test_a_resume_is_refused_if_notes_have_been_deleted(start, run, loss):
    write("d/0", "old")
    script = "f = lambda n: open('d/%d' % 0).read()" + HALF
    run(script, status=1)
    assert os.system(f"{loss} && printf new >d/0 && touch go") == 0
    pairs, said = start(script).communicate(timeout=120)
    if "[(0, 'old'), (1, 'new')]" in pairs:
        raise Mixed
    assert not pairs and re.search("(is|or) missing|cannot read .*/used/", said), said


def test_a_resume_does_not_mix_answers_to_whether_a_file_exists(run):
    script = "f = lambda n: os.path.exists('d%d' % 0)"
    assert refuses(stop_edit_and_resume(run, script, lambda: write("d0", "")), "d0")


@pytest.mark.parametrize(
    "use",
    [
        "os.environ['K']",
        "os.popen('printenv K').read().strip()",
        "dict(os.environ) and os.path.expandvars('$K')",
        "os.popen('printf %s $K').read()",
        "__import__('subprocess').check_output(['bash', '-ec', 'printf $K'], text=True)",
        "os.popen('true || : $((K + 1)); printenv K').read().strip()",
        "'{K}'.format(**os.environ)",
        "next(it for name, it in os.environ.items() if name == 'K')",
        "__import__('string').Template('$K').substitute(os.environ)",
        "list(os.environ) and os.environ['K']",
        "__import__('fnmatch').filter(os.environ, 'K') and os.getenv('k'.upper())",
        "print(os.environ['K'], file=sys.stderr) or os.environ['K']",
    ],
)
def test_a_change_in_a_variable_that_a_function_has_read_is_refused(run, use, monkeypatch):
    monkeypatch.setenv("K", "old")
    script = f"f = lambda n: {use}"
    assert "map: $K" in stop_edit_and_resume(run, script, lambda: monkeypatch.setenv("K", "new"))
    again = script + HALF.replace("keep_going", "overwrite")
    assert run(again).startswith("[(0, 'new'), (1, 'new')]") and "is reused" in run(script + HALF)


@pytest.mark.parametrize("use", ["os.getenv('k'.upper())", "os.popen('sh tool').read().strip()"])
@pytest.mark.parametrize("first, second", [("old", "new"), ("old", None), (None, "new")])
def test_one_that_no_code_names_stays_as_it_was(run, monkeypatch, use, first, second):
    def give(value):
        monkeypatch.setenv("K", value) if value else monkeypatch.delenv("K", raising=False)

    write("tool", "echo $K"), give(first)
    script = f"f = lambda n: {use} or None"
    said = stop_edit_and_resume(run, script, lambda: give(second), 0)
    assert said.startswith(str([(0, first), (1, first)])) and "differs in $K" in said


@pytest.mark.parametrize("is_saved", [False, True])
def test_unless_the_job_is_overwritten_or_has_saved_nothing(run, monkeypatch, is_saved):
    script = "f = lambda n: os.getenv('k'.upper())" + HALF
    script = script.replace("threads=1", f"threads=1, overwrite={is_saved}")
    script = script if is_saved else script.replace("n == 0 or ", "")
    monkeypatch.setenv("K", "old"), run(script, status=1)
    monkeypatch.setenv("K", "new"), write("go", "")
    assert run(script).startswith("[(0, 'new'), (1, 'new')]")


def test_the_frozen_environment_is_private_and_goes_with_the_job(run, monkeypatch):
    def holders():
        files = [it for it in Path().rglob("*") if it.is_file()]
        return [it for it in files if b"hunter2" in it.read_bytes()]

    monkeypatch.setenv("TOKEN", "hunter2")
    script = "f = lambda n: len(os.environ['TOKEN'])" + HALF
    assert "hunter2" not in run(script, status=1)
    assert [it.stat().st_mode & 0o777 for it in holders()] == [0o600] * 2  # With its spare.
    write("go", ""), run(script), run(script)
    assert not holders()


@pytest.mark.parametrize(
    "work",
    [
        "logging.info('launch %s', os.environ['K'])",
        "k = os.getenv('K', '?')\n print(f'{k}: {n}', file=sys.stderr)",
        "with open('ran', 'a') as log: log.write('{}'.format(os.environ.get('K')))",
        "os.environ.pop('K', None)",
        "k = os.environ['K']\n print(k)\n return k",
        "k = os.environ['K']\n return '{k}'.format(**locals())",
        "with open(logstep.out() / str(n), 'w') as it: print(os.environ['K'], file=it)",
        "print(os.putenv('J', os.environ['K']))",
        "with open(logstep.out() / f'{n}.ini', 'a') as it: it.write(os.environ['K'])",
        "import pandas\n k = os.environ['K']\n pandas.DataFrame({'a': ['x']}).query('a == @k')",
        "with __import__('contextlib').redirect_stdout(sys.stderr): print(os.environ['K'])",
    ],
)
def test_a_variable_that_the_code_names_may_differ_only_if_the_user_says_so(run, work, monkeypatch):
    monkeypatch.setenv("K", "old")
    script, edit = f"import logging\ndef f(n):\n {work}", lambda: monkeypatch.setenv("K", "new")
    assert "map: $K has changed" in stop_edit_and_resume(run, script, edit)
    run(script + HALF.replace("threads=1", "threads=1, host_var='K'"))


MADE_FOR_EACH_LAUNCH = [
    "f = lambda n: os.system('echo $K >/dev/null') + os.getpid()",
    "print(open('k').read(), file=sys.stderr)\nf = lambda n: os.getpid()",
]


@pytest.mark.parametrize("script", MADE_FOR_EACH_LAUNCH)
def test_a_change_costs_the_saved_work_only_if_the_user_says_so(run, script, monkeypatch):
    def launch(text, **options):
        write("k", text), monkeypatch.setenv("K", text)
        return run(script + half, **options)

    half = HALF
    # The saved work is not of the version that was seen first.
    launch("first", status=1)
    shutil.rmtree("out.state/step-1.state")
    launch("second", status=1)
    assert saved_tasks() == 1
    Path("go").touch()
    assert "the job has changed" in launch("third", status=1)
    half = HALF.replace("threads=1", "threads=1, host_var='K', assume_unchanged='k'")
    (_, saved), (_, resumed) = eval(launch("fourth").splitlines()[0])
    assert saved != resumed and "is reused" in launch("fifth")


@pytest.mark.xfail(strict=True, raises=Refused, reason="nothing shows that it does not matter")
@pytest.mark.parametrize("script", MADE_FOR_EACH_LAUNCH)
def test_a_job_resumes_by_itself_if_a_change_does_not_matter(start, run, script, monkeypatch):
    write("k", "old"), monkeypatch.setenv("K", "old")
    run(script + HALF, status=1)
    write("k", "new"), monkeypatch.setenv("K", "new"), write("go", "")
    if "the job has changed" in start(script + HALF).communicate(timeout=120)[1]:
        raise Refused


@pytest.mark.parametrize("tasks", ["paths", "[(it, 'b') for it in paths]"])
def test_a_later_steps_input_that_the_script_has_read_can_be_mended_on_the_users_word(run, tasks):
    script = f"""
        paths = [it for it in "ab" if open(it).read(1)]
        with logstep.Job("out", threads=1, keep_going=True) as job:
            job.run([(0, 0)])
            job.run({tasks}, map=lambda task: [(0, int(open(task[0]).read()))])
    """
    write("a", "1"), write("b", "bad")
    run(script, status=1)
    write("b", "2")
    assert refuses(run(script, status=1), "b")
    assert "step 1 is reused" in run(script.replace("threads=1", "threads=1, assume_unchanged='b'"))


def test_a_killed_job_resumes_if_its_commands_patterns_cover_its_own_files(start, run):
    script = """
        os.dup2(os.open("job.log", os.O_WRONLY | os.O_APPEND), 2)
        def work(n):
            os.system(f"ls made/* *.log >/dev/null; [ {n} = 0 ] || touch $LOGSTEP_OUT/{n}")
            while n == 2 and not os.path.exists("go"): os.system("touch paused; sleep 0.01")
            yield n, n
        with logstep.Job("out", threads=1, save_every="100ms") as job:
            print(list(job.run(range(3), map=work)))
    """
    write("made/old", ""), write("job.log", "")
    first = start(script)
    await_true(lambda: os.path.exists("paused") and saved_tasks() == 2)
    first.kill()
    await_true(lambda: not processes_in_this_folder())
    write("go", "")
    run(script := vouching_for("job.log", script)), run(script)
    assert "is reused" in Path("job.log").read_text()


def test_a_function_may_pickle_what_workers_wrap(run):
    script = """
        import pickle
        def f(n):
            yield n, [pickle.loads(pickle.dumps(it)) is it for it in (os.stat, os.fspath)]
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([0], map=f)))
    """
    assert run(script).startswith("[(0, [True, True])]")


def test_variables_that_differ_in_each_launch_do_not_stop_a_resume(run):
    script = """
import subprocess, tempfile
for name in "SLURM_JOB_ID", "MY_SCRATCH_DIR", "TMPDIR", "TEMP", "MARK": os.environ[name] = str(os.getpid())
def f(n):
    os.environ["SLURM_JOB_ID"], os.getenv("MY_SCRATCH_DIR"), os.environb[b"MARK"]
    tempfile.gettempdir(), os.environ.copy(), subprocess.run("true", env={**os.environ, "A": ""})
    os.environ["OWN"] = str(os.getpid())
    return os.environ["OWN"]
"""
    own = "['MY_SCRATCH_DIR', 'MARK', 'OWN']"
    half = HALF.replace("threads=1", f"threads=1, host_var={own}")
    run(script + half, status=1), write("go", ""), run(script + half)


def test_an_edit_to_an_hdf5_file_whose_path_a_function_builds_is_refused(run):
    def make(value):
        with h5py.File("chr0.h5", "w") as file:
            file["v"] = [value]

    script = "import h5py\nf = lambda n: int(h5py.File('chr%d.h5' % 0)['v'][0])"
    make(1)
    assert refuses(stop_edit_and_resume(run, script, lambda: make(2)), "chr0.h5")


def test_hdf5_files_that_the_job_writes_do_not_stop_a_resume(run):
    script = """
import h5py
with h5py.File("table.h5", "w") as file: file["v"] = [1]
def f(n):
    with h5py.File(logstep.out() / f"result{n}.h5", "w") as file: file["v"] = [os.getpid()]
    return int(h5py.File("table.h5")["v"][0])
"""
    # HDF5 has dates in seconds.
    stop_edit_and_resume(run, script, lambda: time.sleep(1), 0)
    assert "is reused" in run(script + HALF)


MADE_BY_THE_SCRIPT = [
    ("numpy.set_printoptions(precision=K)", "len(str(numpy.array([1 / 3]))) - 4"),
    ("with h5py.File('h5', 'w') as it: it['v'] = [K]", "int(h5py.File('h5')['v'][0])"),
    ("numpy.save('large', [K] + [0] * 2**18)", "int(numpy.load('large.npy')[0])"),
]


@pytest.mark.parametrize("setup, use", MADE_BY_THE_SCRIPT)
def test_a_resume_does_not_mix_versions_of_what_the_script_makes_of_a_file(run, setup, use):
    script = f"import h5py, numpy\nK = int(open('k').read())\n{setup}\nf = lambda n: {use}"
    write("k", "1")
    assert "map: k" in stop_edit_and_resume(run, script, lambda: write("k", "2"))
    write("k", "1")
    assert run(script + HALF).startswith("[(0, 1), (1, 1)]")


@pytest.mark.parametrize(
    "setup, use",
    [
        MADE_BY_THE_SCRIPT[0],
        *MADE_BY_THE_SCRIPT[1:],
    ],
)
def test_a_resume_does_not_mix_versions_of_what_the_script_makes_of_an_argument(
    start, run, setup, use
):
    script = f"import h5py, numpy\nK = int(sys.argv[1])\n{setup}\nf = lambda n: {use}{HALF}"
    run(script, "1", status=1)
    Path("go").touch()
    printed, said = start(script, "2").communicate(timeout=120)
    if "[(0, 1), (1, 2)]" in printed:
        raise Mixed
    assert "the job has changed" in said
    assert "sys.argv has changed" in run(script, "1", "unused", status=1)
    vouched = script.replace("threads=1", "threads=1, assume_unchanged='sys.argv'")
    assert run(vouched, "1", "unused").startswith("[(0, 1), (1, 1)]")


@pytest.mark.parametrize("more", ["os.path.exists('d/x')", "len(os.listdir('d'))"])
def test_nor_of_a_setting_that_it_makes_of_a_listing_or_a_test_for_a_file(start, run, more):
    _, use = MADE_BY_THE_SCRIPT[0]
    script = f"import numpy\nnumpy.set_printoptions(precision=1 + {more})\nf = lambda n: {use}{HALF}"
    os.mkdir("d")
    run(script, status=1)
    write("d/x", ""), write("go", "")
    printed, said = start(script).communicate(timeout=120)
    if "[(0, 1), (1, 2)]" in printed:
        raise Mixed
    assert "the job has changed" in said


@pytest.mark.parametrize("is_finished", [False, True])
def test_inputs_that_tasks_name_in_a_folder_for_temporary_files_are_compared(run, is_finished):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        paths = [f"{folder}/a", f"{folder}/b"]
        script = f"""
def mapper(path):
    assert {is_finished} or path.endswith("a") or os.path.exists("go")
    yield path[-1], open(path).read()
with logstep.Job("out", threads=1, keep_going=True) as job:
    print(list(job.run({paths}, map=mapper)))
"""
        write(paths[0], "1"), write(paths[1], "1")
        run(script, status=0 if is_finished else 1)
        write(paths[0], "2"), write("go", "")
        assert refuses(run(script, status=1), paths[0])
        write(paths[0], "1")
        assert run(script).startswith("[('a', '1'), ('b', '1')]")


@pytest.mark.parametrize("megabytes, is_summed", [(2, True), (40, False)])
def test_large_inputs_count_by_their_change_times_and_small_ones_by_content(run, megabytes, is_summed):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run(["a", "b"], map=lambda it: [(it, open(it).read(1))])
    """
    os.system(f"truncate -s {megabytes}M a b"), run(script)
    os.system("cp -p a copy; mv copy a")
    assert is_summed != bool(refuses(run(script, status=0 if is_summed else 1), "a"))
    assert "is reused" in run(script.replace("threads=1", "threads=1, trust_dates=True"))
    os.system("touch -r b date; echo 1<>b; touch -r date b")
    assert refuses(run(script, status=1), "b")


def test_the_jobs_own_options_may_change_among_the_arguments(run):
    script = """
import argparse
parser = argparse.ArgumentParser()
parser.add_argument("k"), parser.add_argument("--threads", default=1)
given = parser.parse_args()
f = lambda n: 0""" + HALF.replace("threads=1", "threads=given.threads")
    run(script, "1", status=1), write("go", "")
    assert "sys.argv has changed" in run(script, "5", "--threads", "2", status=1)
    assert "is reused" not in run(script, "1", "--threads", "2")
    assert "is reused" in run(script, "--threads=3", "1")


def test_arguments_that_name_the_hosts_may_go_with_them(run):
    script = """
f = lambda n: 0
hosts = dict(hosts="127.0.0.1", host_index=sys.argv[2], port=sys.argv[3]) if sys.argv[3:] else {}"""
    script += HALF.replace("threads=1", "threads=1, **hosts")
    run(script, "7", "0", "21873", status=1), write("go", "")
    for others in [[], ["0"], ["7", "1"]]:
        assert "sys.argv has changed" in run(script, *others, status=1)
    assert run(script, "7").startswith("[(0, 0), (1, 0)]")


def test_so_may_a_word_that_turns_one_on(run):
    script = "print(sys.argv)\noverwrites = '--overwrite' in sys.argv\nf = lambda n: 0"
    script += HALF.replace("threads=1", "threads=1, overwrite=overwrites")
    write("go", ""), run(script, "1", "--overwrite", "yes")
    assert "is reused" in run(script, "1")
    assert "(sys.argv)" in run(script, "1", "yes", status=1)


@pytest.mark.parametrize("read", ["os.popen('cat k').read()", "h5py.File('k.h5')['v'][0]"])
def test_nor_of_what_its_programs_or_libraries_have_read(run, read):
    def make(value):
        write("k", str(value))
        with h5py.File("k.h5", "w") as file:
            file["v"] = [value]

    setup, use = MADE_BY_THE_SCRIPT[0]
    make(1)
    script = f"import h5py, numpy\nK = int({read})\n{setup}\nf = lambda n: {use}"
    assert refuses(stop_edit_and_resume(run, script, lambda: make(2)), "k")


def test_a_resume_does_not_mix_versions_of_a_large_file_that_is_made_of_a_variable(
    run, monkeypatch
):
    script = "open('table', 'w').write(os.environ['K'] + 'a' * 2**21)\n"
    script += "f = lambda n: open('table').read(1)"
    monkeypatch.setenv("K", "1")
    assert "$K has changed" in stop_edit_and_resume(run, script, lambda: monkeypatch.setenv("K", "2"))


TWO_VALUES = """
        os.environ["K"] = {}
        def work(n):
            time.sleep(0.02)
            yield os.environ["K"], 0
        with job: job.run(range(100), map=work)
"""


@pytest.mark.parametrize(
    "value",
    [
        "sys.argv[2]",
        "'/' + sys.argv[2]",
    ],
)
def test_hosts_do_not_mix_values_of_a_variable(start, value):
    script = TWO_VALUES.format(value)
    statuses, said = on_two_hosts(start, script)
    assert 1 in statuses and "$K" in said, said
    assert not os.path.exists("out") or len({key for key, _ in logstep.read("out")}) == 1
    shutil.rmtree("out", ignore_errors=True), shutil.rmtree("out.state")
    own = "job = logstep.Job('out', **{**job._options, 'host_var': 'K'})\n        with job:"
    statuses, said = on_two_hosts(start, script.replace("with job:", own))
    assert statuses == [0, 0], said


def test_and_the_step_is_done_again_once_they_have_the_same(start):
    script = TWO_VALUES.format("'1' if os.path.exists('same') else sys.argv[2]")
    script = script.replace("with job:", "job = logstep.Job('out', overwrite=True, **job._options)\n        with job:")
    assert 1 in on_two_hosts(start, script)[0]
    Path("same").touch()
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0] and {key for key, _ in logstep.read("out")} == {"1"}, said


def test_a_large_file_that_each_launch_writes_may_hold_the_time_on_the_users_word(run):
    script = "open('table', 'w').write(f'{time.time():f}' + 'a' * 2**21)\n"
    script += "f = lambda n: open('table').read()[-1]"
    assert refuses(stop_edit_and_resume(run, script, lambda: None), "table")
    run(script + HALF.replace("threads=1", "threads=1, assume_unchanged='table'"))


def test_a_file_of_the_scripts_that_is_edited_while_the_step_runs_is_refused(start, run):
    script = """
        os.k = open("k").read()
        def wait(n):
            open("ran", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            yield n, os.k
        with logstep.Job("out", threads=1) as job: job.run([0], map=wait)
    """
    write("k", "1")
    first = start(script)
    await_true(lambda: os.path.exists("ran"))
    write("k", "2")
    await_true(lambda: write("clock", "") or os.stat("clock").st_mtime > os.stat("k").st_ctime)
    write("go", "")
    assert first.wait(120) == 0 and "its `map` changed (k)" in run(script, status=1)


def test_the_scripts_files_may_have_other_options_and_what_it_has_written_itself(run):
    script = """
import json
options, hosts = json.load(open("options")), open("hosts").read().split()
launches = open("launches").read()
f = abs
try:
""" + indent(
        HALF.replace("threads=1", "threads=options['threads'], hosts=hosts, host_index=0"), " "
    )
    script += "finally: open('launches', 'a').write('x')"
    subnet = f"127.8.{random.randrange(255)}"
    (
        write("options", '{"k": 1, "threads": 1}'),
        write("hosts", f"{subnet}.1\n"),
        write("launches", ""),
    )
    run(script, status=1)
    write("options", '{"k": 1, "threads": 2}'), write("hosts", f"{subnet}.2\n"), write("go", "")
    assert "the script takes up launches" in run(script, status=1)
    assert Path("launches").read_text() == "x"
    script = script.replace("keep_going", "assume_unchanged='launches', keep_going")
    assert run(script).startswith("[(0, 0), (1, 1)]")
    write("options", '{"k": 2, "threads": 2}')
    assert "its `map` changed (options)" in run(script, status=1)


@pytest.mark.parametrize(
    "setup, work",
    [
        ("logging.basicConfig(filename='done')", "logging.error('x')"),
        ("", "os.system('echo x >>done')"),
        ("", "os.system('echo x | tee -a done')"),
    ],
)
def test_tasks_may_add_to_a_file_that_the_script_has_read_if_it_is_a_log_or_a_host_path(run, setup, work):
    script = f"import logging\nopen('done').read()\n{setup}\nf = lambda n: {work}"
    write("done", "")
    if not setup:
        assert "may not change done" in run(script + HALF, status=1)
    script += HALF.replace("threads=1", "threads=1" + ", host_path=['go', 'done']" * (not setup))
    run(script, status=1), write("go", ""), run(script)
    assert "is reused" in run(script)


def test_one_of_many_files_that_tasks_have_read_is_named(run):
    script = """
        with logstep.Job("out", threads=2) as job:
            job.run(range(100), map=lambda n: [(n, open("d/%d" % n).read())])
    """
    for n in range(100):
        write(f"d/{n}", "old")
    run(script), run(script), write("d/99", "new")
    assert "its `map` changed (d/99)" in run(script, status=1)


TEN_FILES = """
    def read(path):
        os.system(f"echo {path} >>ran")
        yield path, int(open(path).read())
    with logstep.Job("out", threads=1, keep_going=True, overwrite=len(sys.argv) > 1) as job:
        print(sum(n for _, n in job.run([f"f{n}" for n in range(10)], map=read)))
"""


@pytest.mark.parametrize("edits", [False, True])
def test_a_mended_input_costs_only_its_own_task_and_an_edited_one_the_step(run, edits):
    for n in range(10):
        write(f"f{n}", "1" if n < 9 else "bad")
    run(TEN_FILES, status=1)
    os.remove("ran")
    write("f9", "1")
    if edits:
        write("f3", "2")
        assert refuses(run(TEN_FILES, status=1), "f3")
    assert run(TEN_FILES, "overwrite").startswith(f"{10 + edits}\n")
    assert sorted(ran()) == [f"f{n}" for n in range(0 if edits else 9, 10)]


@pytest.mark.parametrize("read", ["open(path).read()", "os.popen(f'cat {path}').read()"])
def test_an_input_that_is_replaced_while_the_step_runs_fails_it(start, run, read):
    script = f"""
        def read(task):
            path, n = task
            open("ran", "a").write(f"{{n}}\\n")
            while n == 1 and not os.path.exists("go"): time.sleep(0.01)
            yield {read}, n
        with logstep.Job("out", threads=1, overwrite=True) as job:
            print(list(job.run([("data", n) for n in range(3)], map=read, reduce=lambda _, it: 0)))
    """
    write("data", "old")
    first = start(script)
    await_true(lambda: "1" in ran())
    write("data", "new"), write("go", "")
    assert re.search("data was .* changed while the job ran", first.communicate(timeout=120)[1])
    assert run(script).startswith("[('new', 0)]")


def test_a_sample_that_is_added_after_a_kill_is_not_taken_for_output(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run(["samples"], map=lambda folder: [(0, os.popen(f"ls {folder}/").read())])
            os.kill(os.getpid(), 9)
    """
    write("samples/a/reads", "")
    run(script, status=-9)
    ended = max(it.stat().st_mtime_ns for it in Path("out.state").rglob("*"))
    await_true(lambda: write("clock", "") or os.stat("clock").st_mtime_ns > ended)
    write("samples/b/reads", "")
    assert refuses(run(script, status=1), "samples")


@pytest.mark.parametrize(
    "task, work",
    [
        ("'table'", "with open(path, 'r+b') as file: file.seek(n); file.write(b'x')"),
        ("'results'", "os.system(f'echo x >{path}/{n}')"),
        ("f'results/{n}'", "os.system(f'echo x >{path}')"),
    ],
)
def test_what_tasks_write_in_a_host_path_does_not_stop_a_resume_after_a_lost_engine(start, run, task, work):
    script = f"""
        def work(task):
            path, n = task
            {work}
            open("ran", "a").write(f"{{n}}\\n")
            while n == 5 and not os.path.exists("go"): time.sleep(0.01)
            yield n, 0
        how = dict(save_every="10ms", host_path=["table", "results", "ran", "go"])
        with logstep.Job("out", threads=1, overwrite=len(sys.argv) > 1, **how) as job:
            print(len(list(job.run([({task}, n) for n in range(9)], map=work))))
    """
    write("table", "." * 9), write("results/0", "of an earlier run")
    first = start(script)
    await_true(lambda: "5" in ran() and saved_tasks())
    first.send_signal(signal.SIGKILL)
    await_true(lambda: not processes_in_this_folder())
    # As the script of a host does whose engine has died while the others go on.
    for mark in "ended", "inputs/step-1.ended":
        write(f"out.state/{mark}", ""), os.utime(f"out.state/{mark}", (1, 1))
    Path("go").touch()
    assert run(script).startswith("9\n") and ran().count("0") == 1
    assert run(script, "overwrite").startswith("9\n") and "is reused" in run(script)


def test_a_file_that_a_function_removes_elsewhere_is_not_taken_for_its_input(run):
    script = """
        import shutil
        def work(path):
            os.mkdir(it := os.environ["TMPDIR"] + "/d"), shutil.copy(path, it), shutil.rmtree(it)
            yield 0, 0
        with logstep.Job("out", threads=1) as job: job.run(["data"], map=work)
    """
    write("data", "old")
    run(script)
    write("data", "new")
    assert refuses(run(script, status=1), "data")


def test_a_file_that_is_replaced_after_its_task_gets_the_step_refused(start, run):
    script = """
        def read(path):
            open("ran", "a").write(f"{path}\\n")
            while path == "b" and not os.path.exists("go"): time.sleep(0.01)
            yield path, open(path).read().strip()
        with logstep.Job("out", threads=1, overwrite=len(sys.argv) > 1) as job:
            print(list(job.run(["a", "b"], map=read)))
    """
    write("a", "old"), write("b", "same")
    first = start(script)
    await_true(lambda: "b" in ran())
    write("a", "new"), write("go", "")
    assert "there is no output: a was" in first.communicate(timeout=120)[1]
    assert refuses(run(script, status=1), "a")
    assert run(script, "overwrite").startswith("[('a', 'new'), ('b', 'same')]")


def test_a_module_that_only_the_first_launch_loads_does_not_stop_a_resume(run):
    write("helpers.py", "def f(n): return n\ndef title(): return 'index'")
    write("build.py", "import helpers\nopen(helpers.title(), 'w').close()")
    script = "from helpers import f\nif not os.path.exists('index'): import build"
    assert stop_edit_and_resume(run, script, lambda: None, 0).startswith("[(0, 0), (1, 1)]")


@pytest.mark.parametrize(
    "path, use",
    [
        ("tool.py", "subprocess.check_output([sys.executable, '-m', 'tool'])"),
        ("tool.py", "os.popen(f'{sys.executable} -W ignore -um tool').read()"),
        ("kit/tool/__main__.py", "os.popen(f'{sys.executable} -u -m kit.tool {n}').read()"),
    ],
)
def test_an_edit_to_a_module_that_a_function_runs_as_a_command_is_refused(run, path, use):
    write(path, "print(1)")
    script = f"import subprocess\nf = lambda n: {use}"
    assert refuses(stop_edit_and_resume(run, script, lambda: write(path, "print(22)")), path)


def test_an_edit_to_a_file_that_only_c_opens_is_refused_in_a_later_step_too(run):
    script = "PATH = 'data'\nf = lambda n: PATH and os.popen('cat $(echo dat)a').read()"
    script += HALF.replace("    print(", "    job.run([(0, 0)])\n    print(")
    write("data", "old")
    run(script, status=1)
    write("data", "new"), write("go", "")
    assert refuses(run(script, status=1), "data")


def test_an_edit_to_a_file_that_a_variable_names_is_refused_though_only_c_opens_it(run):
    def make(value):
        with h5py.File("reference.h5", "w") as file:
            file["v"] = [value]

    script = "import h5py\nPATH = 'reference.h5'\nf = lambda n: int(h5py.File(PATH)['v'][0])"
    make(1)
    assert refuses(stop_edit_and_resume(run, script, lambda: make(2)), "reference.h5")
    run(script + HALF, status=1)
    again = script + HALF.replace("keep_going", "overwrite")
    assert run(again).startswith("[(0, 2), (1, 2)]") and "is reused" in run(script + HALF)


def test_a_large_file_that_each_launch_writes_is_refused_only_with_other_data(run):
    script = "open('table', 'w').write(sys.argv[1] * 2**21)\nf = lambda n: open('table').read(1)"
    # Otherwise the argument would be refused before the file.
    script += HALF.replace("threads=1", "threads=1, assume_unchanged='sys.argv'")
    run(script, "a", status=1)
    Path("go").touch()
    assert refuses(run(script, "b", status=1), "table")
    assert run(script, "a").startswith("[(0, 'a'), (1, 'a')]")


def test_logs_that_a_variable_names_do_not_stop_a_resume(run):
    script = (
        "LOGS = 'before', 'during', 'after'\n"
        "log = lambda n: open(LOGS[n], 'a').write(str(os.getpid()))\n"
        "log(0)\n"
        "f = lambda n: os.system(f'echo {LOGS[1]} >&2')\n"
        "import contextlib; stack = contextlib.ExitStack(); stack.callback(log, 2)"
    )
    for name in "before", "during", "after":
        write(name, "")
    half = HALF.replace("with logstep", "with stack, logstep")
    run(script + half, status=1)
    Path("go").touch()
    logged = Path("after").read_text()
    assert "the script takes up after" in run(script + half, status=1)
    assert Path("after").read_text() == logged
    assert "[(0, 0), (1, 0)]" in run(script + vouching_for("after", half))


@pytest.mark.parametrize("use", ["open('d/%d' % 0).read()", "os.listdir('d%s' % '')"])
def test_a_resume_does_not_do_without_what_saved_tasks_have_used(run, use):
    script = f"def f(n):\n try: return {use}\n except OSError: return 'nothing'"
    write("d/0", "old")
    assert refuses(stop_edit_and_resume(run, script, lambda: os.rename("d", "aside")), "d")
    assert refuses(run(script + HALF, status=1), "d")
    shutil.copytree("out.state", "saved")
    os.rename("aside", "d")
    assert "nothing" not in run(script + HALF)
    os.system("rm -r d out out.state && mv saved out.state")
    said = run(script + HALF.replace("keep_going", "overwrite"))
    assert said.startswith("[(0, 'nothing'), (1, 'nothing')]")


@pytest.mark.parametrize(
    "named, setup, work",
    [
        ("logs/log", "", "os.system(f'echo x >> {path}')"),
        ("logs/log", "", "subprocess.run(f'echo x 2>\"{path}\" >&2', shell=True)"),
        ("logs/log", "logging.basicConfig(filename='logs/log')", "logging.error('x')"),
        ("logs", "logging.basicConfig(filename='logs/log'), logging.error('y')", "pass"),
        ("logs/log", "", "os.system(f'echo x | tee -a {path}')"),
    ],
)
def test_a_log_that_all_tasks_name_is_no_input(start, run, named, setup, work):
    script = f"""
        import logging, subprocess
        {setup}
        def work(path):
            {work}
            yield 0, 0
        with logstep.Job("out", threads=1, host_path={None if setup else "logs"!r}) as job:
            job.run(["{named}"] * 2, map=work)
    """
    write("logs/log", "of another job")
    if "changed while the job ran" in start(script).communicate(timeout=120)[1]:
        raise Refused
    assert "is reused" in run(script)


@pytest.mark.parametrize("command", ["grep '>' genes", r"grep \> genes", "grep -e'> genes' genes"])
def test_a_quoted_arrow_does_not_make_an_input_an_output(run, command):
    script = f"""
        with logstep.Job("out", threads=1) as job:
            job.run(["genes"], map=lambda _: [(0, os.popen({command!r}).read())])
    """
    write("genes", ">old")
    run(script)
    write("genes", ">new")
    assert refuses(run(script, status=1), "genes")


def test_a_script_resumes_after_it_has_removed_what_one_step_made_for_another(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            made = job.run([0, 1], map=lambda n: [(n, (logstep.out() / f"made{n}").touch())])
            os.system(f"cp {made.files}/* .")
            job.run(["made0", "made1", "given"], map=lambda path: [(0, open(path).read())])
            os.system("rm -f made*")
    """
    write("given", ""), run(script)
    assert run(script).count("is reused") == 2
    os.remove("given")
    assert refuses(run(script, status=1), "given")


def test_or_after_its_steps_have_handed_a_state_on(run):
    script = """
        def advance(_, before):
            (logstep.out() / "state").write_text((before / "state").read_text() + "x")
            yield 0, 0
        with logstep.Job("out", threads=1) as job:
            folder = __import__("pathlib").Path()
            for n in range(3): folder = job.run([0], map=advance, shared=folder).files
    """
    write("state", ""), run(script)
    assert run(script).count("is reused") == 3 and Path("out/files/state").read_text() == "xxx"
    write("state", "of the user's")
    assert "changed (state)" in run(script, status=1)


def test_a_sample_that_is_added_while_the_script_runs_is_not_taken_for_output(start):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run(["samples"], map=lambda folder: [(0, os.listdir(folder))])
            open("listed", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
    """
    write("samples/a", "")
    first = start(script)
    await_true(lambda: os.path.exists("listed"))
    write("samples/b", ""), write("go", "")
    assert first.wait(120) == 0
    if "is reused" in start(script).communicate(timeout=120)[1]:
        raise Stale


def test_a_resume_adds_to_a_summary_again_only_on_the_users_word(run):
    script = """
        OPTIONS = {"summary": "summary"}
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n, _: [(n, 0)], shared=OPTIONS)
            time.sleep(0.02)
            open(OPTIONS["summary"], "a").write("more")
            os.kill(os.getpid(), 9)
    """
    write("summary", "of another job")
    run(script, status=-9)
    assert "the script takes up summary" in run(script, status=1)
    assert Path("summary").read_text() == "of another jobmore"
    for _ in range(2):
        run(vouching_for("summary", script), status=-9)


def test_a_method_named_eval_does_not_make_every_variable_count(run):
    script = (
        "BEGAN = time.time()\nclass Model:\n def eval(self): return 0\nf = lambda n: Model().eval()"
    )
    stop_edit_and_resume(run, script, lambda: None, 0)


def test_a_file_that_only_the_script_has_open_is_no_input(run):
    script = (
        "notes = open('notes', 'a+')\n"
        "print(os.getpid(), file=notes, flush=True), time.sleep(0.02)\nf = abs"
    )
    assert "the script takes up notes" in stop_edit_and_resume(run, script, lambda: None)
    run(script + vouching_for("notes"))


def test_a_kill_does_not_make_a_later_steps_last_files_inputs_of_an_earlier_one(start, run):
    script = """
        def pack(folder):
            os.system(f"test -e go || {{ touch $LOGSTEP_OUT/packed paused; sleep 600; }}")
            yield 0, 0
        with logstep.Job("out", threads=1) as job:
            job.run(["s/0", "s/1"], map=lambda it: [(0, os.listdir(it))])
            job.run(["s/0", "s/1"], map=pack)
    """
    write("s/0/in", ""), write("s/1/in", "")
    killed = start(script)
    await_true(lambda: os.path.exists("paused"))
    killed.kill()
    await_true(lambda: not processes_in_this_folder())
    write("go", "")
    assert "step 1 is reused" in run(script)
