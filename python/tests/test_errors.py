"""What a script is told when it, or one of its functions, goes wrong."""

import os
import shutil
import threading
from pathlib import Path

import logstep
import pandas as pd
import pytest


def failure_of(**functions):
    with pytest.raises(logstep.JobFailed) as raised, logstep.Job("out", threads=1) as job:
        job.run(range(3), **functions)
    return raised.value


def test_the_cause_is_the_exception_of_the_task_that_is_reported():
    error = failure_of(map=lambda n: [(n, {0: 0}[n])])
    assert type(error.__cause__) is KeyError
    assert f"map of {error.__cause__.args[0]} raised" in str(error)


def test_so_it_is_of_a_reducer():
    error = failure_of(map=lambda n: [(0, n)], reduce=lambda *_: open("no such file"))
    assert (type(error.__cause__), error.__cause__.filename) == (FileNotFoundError, "no such file")


def test_an_exception_of_the_scripts_own_class_keeps_its_class(run):
    said = run("""
        class BadSample(Exception): pass
        def check(n): raise BadSample(n, "too short")
        try:
            with logstep.Job("out", threads=1) as job: job.run([7], map=check)
        except logstep.JobFailed as error:
            print(type(error.__cause__) is BadSample, error.__cause__.args)
    """)
    assert said.startswith("True (7, 'too short')")


def test_an_exception_that_does_not_pickle_is_still_reported():
    def fail(_):
        raise ValueError(threading.Lock())

    error = failure_of(map=fail)
    assert error.__cause__ is None and "ValueError" in str(error)


def test_a_dataframe_is_refused_as_tasks():
    with pytest.raises(TypeError, match="is a DataFrame"), logstep.Job("out") as job:
        job.run(pd.DataFrame({"a": [1], "b": [2]}), map=lambda it: [(it, 0)])
    assert not os.path.exists("out")


def test_a_script_goes_on_though_its_engine_cannot_exit(run, monkeypatch):
    """Only a file server can hold a process so. A child that keeps its stderr looks the same."""
    Path("bin").mkdir()
    Path("bin/logstep").write_text(
        "#!/bin/sh\n"
        '[ "$1" != python-step ] || tail --pid $PPID -f /dev/null &\n'
        f'exec {shutil.which("logstep")} "$@"\n'
    )
    Path("bin/logstep").chmod(0o755)
    monkeypatch.setenv("PATH", os.path.abspath("bin"), prepend=":")
    run("with logstep.Job('out', threads=1) as job: job.run(job.run([(0, 0)]))")
