"""A script that catches a step's failure gets what a plain loop would, in every launch."""

import os
from pathlib import Path

import logstep
import pytest

SWEEP = """
    def fit(task):
        p, t = task
        if p == 0: {in_map}
        yield t, p
    def total(key, values):
        if values == [0]: raise ArithmeticError("of a reducer")
        return sum(values)
    with logstep.Job("out", threads=2, {options}) as job:
        for p in range(3):
            try: print(p, len(job.run([(p, t) for t in range(30)], map=fit, reduce=total)))
            except logstep.JobFailed as error: print(p, type(error.__cause__).__name__)
        if os.path.exists("stop"): sys.exit(3)
"""
SWEPT = "0 ArithmeticError\n1 30\n2 30\n"
FAILURES = {
    "many tasks": ("raise ArithmeticError(t)", "keep_going=True"),
    "many lines": (r"raise ArithmeticError('a line\n' * 300)", ""),
    "the engine's words": (r"raise ArithmeticError('\nlogstep: the job has changed')", ""),
    "a reducer": ("pass", ""),
}


@pytest.mark.parametrize("failure", FAILURES)
def test_later_steps_run_and_resume_whatever_the_error_says(run, failure):
    in_map, options = FAILURES[failure]
    script = SWEEP.format(in_map=in_map, options=options)
    Path("stop").touch()
    assert run(script, status=3).startswith(SWEPT)
    os.remove("stop")
    said = run(script)
    assert said.startswith(SWEPT) and "step 2 is reused" in said and "step 3 is reused" in said
    assert list(logstep.read("out")) == [(t, 2) for t in range(30)]


@pytest.mark.parametrize("in_map", ["raise ArithmeticError", "pass"])
def test_so_they_do_in_a_serial_run(run, in_map):
    assert run(SWEEP.format(in_map=in_map, options="serial=True")).startswith(SWEPT)


SKIPS = """
    def total(path): yield 0, sum(map(int, open(path).read().split()))
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv, {options}) as job:
        rows = []
        for name in "abc":
            try: rows.append((name, job.run([f"in/{{name}}"], map=total)[0]))
            except {caught}: pass
        if os.path.exists("stop"): sys.exit(3)
        try: job.run(rows)
        except {caught}: pass
"""


def stop_after_skipping(run, skipped, script):
    os.mkdir("in")
    for name, text in {"a": "1 2", "b": "1 9", "c": "5 6", skipped: "x"}.items():
        Path("in", name).write_text(text)
    Path("stop").touch()
    run(script, status=3)
    os.remove("stop")


@pytest.mark.parametrize("caught", ["logstep.JobFailed", "Exception"])
@pytest.mark.parametrize("mended", "ab")
def test_a_mended_input_is_not_skipped_again(run, caught, mended):
    stop_after_skipping(run, mended, script := SKIPS.format(caught=caught, options=""))
    Path("in", mended).write_text({"a": "1 2", "b": "1 9"}[mended])
    said = run(script, status=1)
    assert "JobAborted" in said and "overwrite" in said and not os.path.exists("out")
    run(script, "--overwrite")
    assert list(logstep.read("out")) == [("a", 3), ("b", 10), ("c", 11)]


def test_an_unwatched_job_has_saved_work_though_its_first_step_has_failed(run):
    script = SKIPS.format(caught="logstep.JobFailed", options="unwatched=True")
    stop_after_skipping(run, "a", script)
    assert "with unwatched=True nothing shows" in run(script, status=1)


def test_a_step_that_meets_a_damaged_result_has_not_failed(run):
    said = run(
        """
        with logstep.Job("out", threads=1) as job:
            first = job.run([(0, "some text")])
            with open("out.state/step-1/part-00000", "r+b") as part:
                part.seek(12), part.write(b"??")
            try: job.run(first)
            except logstep.JobFailed: print("it has diverged")
        """,
        status=1,
    )
    assert "JobAborted" in said and "is damaged" in said and "diverged\n" not in said


def test_an_errors_words_do_not_have_its_step_tried_again(run):
    script = """
        def report(task):
            with open("ran", "a") as ran: ran.write("x")
            raise ValueError("the report is read-only, and not writable")
        with logstep.Job("out", threads=1) as job: job.run([1], map=report)
    """
    assert "global array" not in run(script, status=1)
    assert Path("ran").read_text() == "xxxx"


def test_a_step_that_fails_in_a_new_run_is_not_held_to_its_old_inputs(run):
    script = """
        def read(name): yield name, int(open(f"in/{name}").read())
        with logstep.Job("out", threads=1, overwrite=True) as job:
            try: job.run("ab", map=read)
            except logstep.JobFailed: pass
            job.run("a", map=read)
    """
    os.mkdir("in"), Path("in/a").write_text("1"), Path("in/b").write_text("2"), run(script)
    Path("in/a").write_text("55"), Path("in/b").write_text("bad"), run(script)
    assert list(logstep.read("out")) == [("a", 55)]
