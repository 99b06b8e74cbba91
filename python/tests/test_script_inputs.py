"""No resume mixes two versions of a value that the script only turns into a package's setting."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import FIRST_LINES
from test_reruns import write
from test_resumes import HALF, refuses

OLD = "[(0, 'old'), (1, 'old')]\n"


def script(value, *, before="", options=""):
    setting = f"import json\njson.V = {value}\nf = lambda n: json.V.strip()"
    write(
        "job.py", before + FIRST_LINES + setting + HALF.replace("threads=1", options or "threads=1")
    )


def shell(command, status=0):
    command = command.replace("JOB", f"{sys.executable} job.py")
    done = subprocess.run(["bash", "-c", command], capture_output=True, text=True, timeout=120)
    assert done.returncode == status, done.stderr
    return done


def stop(command="JOB"):
    assert "AssertionError" in shell(command, 1).stderr
    write("go", "")


@pytest.mark.parametrize(
    "value, command, name",
    [
        ("input()", "JOB <v", "sys.stdin"),
        ("os.popen('cat').read()", "JOB <<<$(<v)", "sys.stdin"),
        ("open('/dev/stdin').read()", "JOB <<<$(<v)", "sys.stdin"),
        ("open(sys.argv[1]).read()", "JOB /dev/fd/9 9<<<$(<v)", "/dev/fd/9"),
    ],
)
def test_what_it_reads_from_a_descriptor_counts(value, command, name):
    script(value), write("v", "old"), stop(command)
    write("v", "new")
    assert refuses(shell(command, 1).stderr, name)
    write("v", "old")
    assert shell(command).stdout == OLD


def test_a_pipe_that_the_launcher_reads_is_none_of_its_inputs():
    script("os.system('echo >pipe; head -n 1 pipe >&2') or 'old'"), os.mkfifo("pipe")
    stop(command := "exec 8<>pipe 9<pipe; PMI_ID=1 JOB")
    assert shell(command).stdout == OLD


def test_a_script_that_imports_multiprocessing_first_resumes():
    script("'old'", before="import multiprocessing\n"), stop()
    assert shell("JOB").stdout == OLD


def test_an_input_that_it_does_not_read_may_change_and_is_left_for_others():
    script("'old'"), stop("JOB <<<first 9<&0")
    assert shell("{ JOB 9<&0; cat; } <<<second").stdout == OLD + "second\n"


@pytest.mark.parametrize(
    "before, value, command, name",
    [
        ("V = open('v').read()\n", "V", "JOB", "reads before import logstep"),
        # The writer of this pipe never ends.
        ("", "input()", "exec 9<>pipe; cat v >&9; JOB <pipe", "sys.stdin"),
    ],
)
def test_what_cannot_be_observed_takes_the_users_word(before, value, command, name):
    script(value, before=before), write("v", "old\n"), os.mkfifo("pipe"), stop(command)
    said = shell(command, 1).stderr
    assert refuses(said, name) and f'assume_unchanged="{name}"' in said
    script(value, before=before, options=f"threads=1, assume_unchanged='{name}'")
    assert shell(command).stdout == OLD


def test_what_a_package_reads_as_it_is_imported_before_logstep_counts():
    write("site-packages/package.py", "V = open('v').read()"), write("v", "old")
    script("package.V", before="import sys\nsys.path.append('site-packages')\nimport package\n")
    stop(), write("v", "new")
    assert refuses(shell("JOB", 1).stderr, "v")
    write("v", "old")
    assert shell("JOB").stdout == OLD


def test_the_script_runs_in_the_frozen_environment_and_prints_once():
    earlier_job = "with logstep.Job('first', threads=1) as job: print(list(job.run([(0, 0)])))"
    options = "threads=os.environ['THREADS']"
    script(f"os.getenv('k'.upper())\n{earlier_job}", options=options)
    stop("K=old THREADS=1 JOB")
    assert "'none'" in shell("K=new THREADS=none JOB", 1).stderr
    done = shell("K=new THREADS=2 JOB")
    assert done.stdout == "[(0, 0)]\n" + OLD and "differs in $K," in done.stderr


@pytest.mark.parametrize("overwrites", [False, True])
def test_an_upgrade_may_put_logstep_on_another_path(overwrites):
    script("'old'", options=f"threads=1, overwrite={overwrites}")
    shell("mkdir v1 && ln -s $(command -v logstep) v1")
    stop("PATH=$PWD/v1:/usr/bin JOB")
    done = shell("mv v1 v2 && PATH=$PWD/v2:/usr/bin JOB")
    assert done.stdout == OLD and "differs in $PATH" in done.stderr and "host_var=" in done.stderr
    assert ("since the environment has changed" in done.stderr) == overwrites


def test_unless_it_has_used_up_its_input():
    script("input()"), stop("K=old JOB <<<old")
    assert "differs in $K, and this script cannot" in shell("K=new JOB <<<old", 1).stderr


def test_a_variable_that_only_later_code_names_is_not_put_back_in_silence():
    script("'old'")
    write("job.py", Path("job.py").read_text() + "print(os.environ['REPORT'])")
    stop("REPORT=old JOB")
    assert "$REPORT has changed" in shell("REPORT=new JOB", 1).stderr


def test_all_hosts_scripts_run_in_the_first_ones_environment():
    options = "threads=1, hosts='127.9.7.[1-2]', host_index=sys.argv[1]"
    script("os.getenv('k'.upper())", options=options), write("go", "")
    write("job.py", Path("job.py").read_text() + "print(json.V)")
    assert shell("K=old JOB 0 >/dev/null & K=new JOB 1 && wait $!").stdout == OLD + "old\n"


@pytest.mark.parametrize("value, name", [("open('d/v').read()", "d/v"), ("os.listdir('d')", "d")])
def test_a_host_that_starts_after_an_edit_does_not_work_with_the_others(value, name):
    options = "threads=1, hosts='127.9.8.[1-2]', host_index=sys.argv[1], start_wait='10ms'"
    wait = "until [ -e go ]; do : >ran; sleep 0.05; done"
    script(f"str({value})", options=options), write("d/v", "old")
    write("job.py", Path("job.py").read_text().replace("json.V.strip()", f"os.system('{wait}')"))
    edit = "until [ -e ran ]; do sleep 0.05; done; echo new | tee d/v d/w"
    said = shell(f"JOB 0 & {edit}; JOB 1; late=$?; : >go; wait $! && [ $late = 1 ]").stderr
    assert f"different versions of {name}:" in said


def test_an_edit_that_keeps_the_date_of_a_large_file_counts():
    shell("echo old >v; truncate -s 65M v"), script("open('v').readline()"), stop()
    shell("touch -r v date; echo new 1<>v; touch -r date v")
    assert refuses(shell("JOB", 1).stderr, "v")
    shell("echo old 1<>v; touch -r date v")
    script("open('v').readline()", options="threads=1, trust_dates=True")
    assert shell("JOB").stdout == OLD


def test_an_argument_counts_though_an_option_has_its_value():
    script("sys.argv[1]", options="threads=sys.argv[2], nodes=2"), stop("JOB 1 1")
    for arguments in "2 1", "2 2":
        assert refuses(shell(f"JOB {arguments}", 1).stderr, "sys.argv")


@pytest.mark.parametrize(
    "value, chore, name",
    [
        ("os.path.getsize('d/v')", "echo >>d/v", "d/v"),
        ("os.readlink('link')", "ln -sfn ./d link", "link"),
        ("len(os.listdir('d'))", "rm d/v", "d"),
        ("[it.is_dir() for it in os.scandir('d')]", "rm d/v; mkdir d/v", "d"),
        ("os.access('d/v', os.X_OK)", "chmod +x d/v", "d/v"),
        ("os.makedirs('e', exist_ok=True) or os.path.exists('e/v')", "touch e/v", "e/v"),
        ("os.makedirs('e', exist_ok=True) or os.listdir('e')", "touch e/v", "e"),
    ],
)
def test_what_it_has_only_looked_at_counts(value, chore, name):
    write("d/v", ""), os.symlink("d", "link")
    script(f"str({value})"), stop(), shell(chore)
    assert refuses(shell("JOB", 1).stderr, name)
    script(f"str({value})", options=f"threads=1, assume_unchanged='{name}'"), shell("JOB")


@pytest.mark.parametrize(
    "value",
    [
        "open('v', 'a').close() or open('v').read()",
        "os.popen('touch v; cat v').read()",
        "open('v').read()\nwith open('v', 'w') as file: file.write(json.V)",
    ],
)
def test_its_own_write_does_not_hide_an_edit(value):
    script(value), write("v", "old"), shell("JOB", 1), shell("JOB", 1), stop()
    write("v", "new")
    for _ in range(2):
        assert refuses(shell("JOB", 1).stderr, "v")
    write("v", "old")
    assert shell("JOB").stdout == OLD


def test_its_own_markers_and_outputs_are_no_changes(run):
    text = """
        os.listdir("d"), os.listdir()
        os.path.exists("d/out/checksums.tsv"), os.path.exists("d/done")
        if not os.path.exists("d/began"): open("d/began", "w").close()
        if not os.path.exists("d/made"):
            with logstep.Job("d/first", threads=1) as job:
                job.run([(0, 0)]), open("d/made", "w").write("x")
        def work(n):
            assert n == 0 or os.path.exists("go")
            yield n, open(logstep.out() / f"part{n}", "w").write("x")
        with logstep.Job("d/out", threads=1, keep_going=True) as job: job.run([0, 1], map=work)
        open("d/done", "w").close()
    """
    os.mkdir("d"), run(text, status=1), write("go", ""), write("slurm-2.out", "")
    assert "is reused" not in run(text) and "is reused" in run(text)


@pytest.mark.parametrize(
    "before, value, command, name",
    [
        ("V = open('v').read()\n", "V", "JOB", "reads before import logstep"),
        ("", "input()", "exec 9<>pipe; cat v >&9; JOB <pipe", "sys.stdin"),
    ],
)
def test_several_hosts_take_the_users_word_too(before, value, command, name):
    options = "threads=1, hosts='127.9.7.[1-2]', host_index=0, start_wait='10ms'"
    script(value, before=before, options=options)
    write("v", "old\n"), write("go", ""), os.mkfifo("pipe")
    assert f'several hosts only with assume_unchanged="{name}"' in shell(command, 1).stderr
    script(value, before=before, options=f"{options}, assume_unchanged='{name}'")
    assert shell(command).stdout == OLD


def test_so_does_a_notebooks_resume():
    notebook = "import builtins; builtins.__IPYTHON__ = True\n"
    script("open('v').read()", before=notebook), write("v", "old"), stop()
    assert refuses(shell("JOB", 1).stderr, "notebook")
    script("open('v').read()", before=notebook, options="threads=1, assume_unchanged='notebook'")
    assert shell("JOB").stdout == OLD


@pytest.mark.parametrize("first_waits", [False, True])
@pytest.mark.parametrize("read", ["open('v')", "os.popen('cat v')"])
def test_what_a_thread_reads_counts_whether_or_not_a_step_is_running(run, first_waits, read):
    text = f"""
        import json, threading
        def until(sign):
            while not os.path.exists(sign): time.sleep(0.01)
        def load():
            until("signs")
            json.V = {read}.read()
            open("ran", "w").close()
        def meet(n): return [(n, open("signs", "w").close() or until("ran"))]
        with logstep.Job("out", threads=1) as job:
            (thread := threading.Thread(target=load)).start()
            os.path.exists("signs") and thread.join()
            job.run([0], map=meet)
            meet(0), thread.join()
            job.run([0], map=lambda n: [(n, json.V)])
    """
    write("v", "old"), first_waits or write("signs", ""), run(text)
    os.remove("signs"), write("v", "new")
    assert refuses(run(text, status=1), "v")
    write("v", "old"), run(text)


def test_but_not_its_looks_at_a_file_that_a_task_is_writing(run):
    run("""
        import threading
        def until(sign):
            while not os.path.exists(sign): time.sleep(0.01)
        def show_progress():
            until("signs"), open(open("signs").read()).read(), open("ran", "w").close()
        def work(n):
            with open(logstep.out() / "rows", "w", 1) as rows, open("once", "w", 1) as name:
                name.write(str(rows.name)), name.flush()
                print(1, file=rows), os.rename("once", "signs"), until("ran"), print(2, file=rows)
            yield n, n
        with logstep.Job("out", threads=1) as job:
            threading.Thread(target=show_progress).start()
            job.run(job.run([0], map=work))
    """)


@pytest.mark.parametrize(
    "before",
    [
        "# It need not be unwatched.",
        '"""Counts the unwatched films."""',
        "def count():\n    'unwatched'",
        "unwatched = 'films, unwatched'",
        "def later(): return dict(unwatched=False)",
    ],
)
def test_the_word_unwatched_does_not_put_off_the_watch(before):
    script("open('v').read()", before=before + "\n"), write("v", "old"), stop("JOB unwatched.txt")
    assert shell("JOB unwatched.txt").stdout == OLD


@pytest.mark.parametrize(
    "definitions",
    [
        "import inspect\nLEAST = [111]\ndef f(n): return inspect.getmodule(f).LEAST",
        "LEAST = [111]\ndef f(n): return f.__globals__['LEAST']",
        "T = '{LEAST[x]}'\nLEAST = {'x': 111}\ndef f(n): return T.format(**globals())",
        "import pandas\nT = 'x > @LEAST'\nLEAST = 111\n"
        "def f(n): return len(pandas.DataFrame({'x': [200]}).query(T))",
    ],
)
def test_a_constant_counts_that_only_another_variables_text_names(run, definitions):
    run(definitions + HALF, status=1), write("go", "")
    assert "LEAST" in run(definitions.replace("111", "222") + HALF, status=1)


@pytest.mark.parametrize(
    "work",
    [
        "import heapq\nheapq.heapify([2, 1])",
        "import numpy as np\nfrom scipy.spatial import cKDTree\n"
        "tree = cKDTree(np.random.default_rng(0).random((9, 2)))",
        "def square(n): return n * n\ndef later(): return open('v')\nall_ = []\n"
        "for n in range(9): all_.append(square(n))",
    ],
)
def test_nor_need_work_that_reads_nothing(work):
    script("'old'", before=work + "\n"), stop()
    assert shell("JOB").stdout == OLD


@pytest.mark.parametrize(
    "work",
    [
        "import numpy as np\nnp.loadtxt('v')",
        "from numpy import *\ngenfromtxt('v')",
        "from numpy import fromfile as it\nit('v', 'u1')",
        "def first(): return second()\ndef second(): return [*open('v')]\nfirst()",
        "import os\nsorted(['cat v >&2'], key=os.system)",
        "from pathlib import Path\nPath('v').read_text()",
        "import argparse\nargparse.FileType()('v')",
    ],
)
def test_but_work_that_may_read_is_neither_trusted_nor_done_twice(work):
    script("'old'", before=work + "\n"), write("v", "1"), stop()
    assert refuses(shell("JOB", 1).stderr, "reads before import logstep")
