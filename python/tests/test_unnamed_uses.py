"""A definition that a step may reach without naming it counts for a resume."""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from test_resumes import HALF, saved_tasks

MODEL = "c__main__\nnormalise\n."
LATER_STEP = "    job.run([0], map=lambda n: [(n, str({}))])\n"
BY_A_STRING = "import pydoc\nf = lambda n: pydoc.locate('__main__.' + open('name').read())"


def resume_after(run, script, edited, status):
    Path("model").write_text(MODEL)
    run(script, status=1)
    assert saved_tasks() == 1
    Path("go").touch()
    return run(edited, status=status)


@pytest.mark.parametrize("later", ["", LATER_STEP.format("normalise()")])
@pytest.mark.parametrize("body", ["return 111", "return K"])
def test_a_function_that_a_pickle_names(run, body, later):
    script = f"import pickle\nK = 111\ndef normalise(): {body}\n"
    script += "f = lambda n: pickle.load(open('model', 'rb'))()" + HALF + later
    assert "the definition of" in resume_after(run, script, script.replace("111", "222"), 1)


def test_a_function_that_no_code_uses(run):
    Path("name").write_text("normalise")
    script = f"def normalise(): return 111\n{BY_A_STRING}(){HALF}"
    assert "normalise" in resume_after(run, script, script.replace("111", "222"), 1)


@pytest.mark.parametrize("later", ["", LATER_STEP.format("panel")])
def test_a_table_that_is_found_by_its_name(run, later):
    Path("name").write_text("panel")
    script = "import pandas\ngenes = pandas.DataFrame({'score': [1, 200]})\n"
    script += f"panel = genes[genes.score > 111]\n{BY_A_STRING}.size{HALF}{later}"
    assert "panel" in resume_after(run, script, script.replace("111", "222"), 1)


@pytest.mark.parametrize(
    "edit",
    [
        lambda it: it.replace("111", "222"),
        lambda it: it.replace(LATER_STEP.format("later()"), ""),
        lambda it: it.replace("def unused(): return 0", ""),
        lambda it: it.replace("K = 111", "K = 111\ndef another(): pass"),
    ],
    ids=["later-step", "dropped-step", "removed", "added"],
)
def test_but_other_edits_stay_harmless(run, edit):
    script = "K = 111\ndef later(): return K\ndef unused(): return 0\nf = lambda n: n"
    script += HALF + LATER_STEP.format("later()")
    assert "[(0, 0), (1, 1)]" in resume_after(run, script, edit(script), 0)


def test_a_package_from_pip_install_target_is_not_the_users_own_code(run, monkeypatch):
    shutil.copytree(np.__path__[0], "libs/numpy")
    os.mkdir("libs/numpy-1.dist-info")
    Path("libs/numpy-1.dist-info/RECORD").write_text("numpy/__init__.py,,\n")
    Path("libs/own.py").write_text("K = 111\n")
    monkeypatch.setenv("PYTHONPATH", os.path.abspath("libs"), prepend=":")
    script = "import numpy, own\nassert 'libs' in numpy.__file__\n"
    script += "f = lambda n: int(numpy.sum(numpy.random.default_rng(n).random(3)) + own.K)" + HALF
    run(script, status=1)
    assert saved_tasks() == 1
    Path("go").touch()
    Path("libs/own.py").write_text("K = 2222\n")
    assert "own" in run(script, status=1).splitlines()[-2]
    Path("libs/own.py").write_text("K = 111\n")
    run(script)


@pytest.mark.parametrize(
    "script",
    [
        "K = 111\nimport helper\nf = helper.f",
        "class Motif:\n '111'\nf = lambda n: Motif.__doc__",
        "def g(n: 111): pass\nf = lambda n: g.__annotations__['n']",
    ],
    ids=["from-main", "docstring", "annotation"],
)
def test_what_code_reads_of_the_script_itself(run, script):
    Path("helper.py").write_text("def f(n):\n from __main__ import K\n return K")
    script += HALF + LATER_STEP.format("K")
    assert "has changed" in resume_after(run, script, script.replace("111", "222"), 1)
